# A name of three words after a detached `=` was refused

- **Found by:** an independent test of the fixes to queries.
- **How it showed:** `to = Priya Anand Sharma <asharma@x.example>` was refused as ambiguous, although `to:` took the same text.
- **Cause:** The check for a search term before a full name exempted only a selector with a colon.
- **Fix:** It exempts both selectors. There is no cost.
- **Test:** `TestEverySelectorTakesAListOfNamesAndAddresses`
