# The ids of tagged rows reached the audit log

- **Found by:** an independent test of the operator's tools and access control.
- **How it showed:** `export --review` looks rows up by `id:(...)`, and the log held that query with every file path.
- **Cause:** Only the routes of single records hashed their id.
- **Fix:** Every audited query and term has the hash in place of each value of `id:`. The replacement works on tokens and not on the syntax tree, because the query of a refused request is audited too. A fuzzer checks that it hides no other term.
- **Test:** `TestAuditLogHoldsNoIDOfAQuery`, `FuzzReplaceIDValuesKeepsOtherTerms`.
