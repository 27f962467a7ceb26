# A capitalized term before a pasted name is dropped

- **Found by:** the list of known bugs.
- **How it showed:** `Kickback Dana Weiss <dweiss@x.example>` returns every row of the address.
- **Cause:** Nothing in the text tells it from a name of three words, such as `Anna Dana Weiss`.
- **Fix:** Open. Refusing the form would refuse most pasted names. No row is lost, unless the list is negated.
- **Cost:** None.
- **Test:** `TestCapitalizedTermBeforeANameIsKept` is expected to fail
