# A chain of `PRE` ignored its order

- **Found by:** an independent test of queries and matching.
- **How it showed:** `approve PRE/5 payment PRE/5 audit` certainly matched "approve the audit and then the payment", so its `NOT` lost that row.
- **Cause:** The outer operator accepted a match of either operand of the inner one.
- **Fix:** In `Grammar7` nested `PRE` operators are a `PatternChain`, whose operands must follow each other.
- **Test:** `TestChainOfPreKeepsItsOrderInAnyGrouping`
