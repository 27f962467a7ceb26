# A capitalized term before a pasted name is dropped

- **Found by:** the list of known bugs.
- **How it showed:** `Kickback Dana Weiss <dweiss@x.example>` returned every row of the address.
- **Cause:** Only an address with the whole given name as a word counted as evidence of where the name starts.
- **Fix:** `dweiss`, `d.weiss`, `weissd` and `danaweiss` count too, and the query is refused with the way to write it.
- **Cost:** A name of three words is refused if its address omits the first word, and that word is not in a short list of titles and given names.
- **Test:** `TestCapitalizedTermBeforeAFullNameIsRefused`
- **Same cause:** With an address such as `legal@x.example`, only the meaning of the word tells `Kickback Dana Weiss` from `Kiran Dana Weiss`. That form is refused too,
  so such a name needs quotes or a field. Tests: `TestCapitalizedTermBeforeANameIsKept`, `TestCapitalizedWordThatTheAddressDoesNotExplainIsRefused`.
- **Same cause:** `Kickback Dana <dana@x.example>` is refused too, since the address starts with the second word and has no sign of the first. So
  `Dana Weiss <weiss@x.example>` needs quotes or a field. Tests: `TestCapitalizedTermBeforeANameOfOneWordIsKeptOrRefused`, `TestNameOfTwoWordsThatItsAddressExplainsIsAccepted`.
- **Open:** `Kickback Dana <legal@x.example>` has the form of `Dana Weiss <legal@x.example>`, which `TestCapitalizedWordThatTheAddressDoesNotExplainIsRefused` requires to
  be accepted. `TestCapitalizedTermBeforeANameThatItsAddressLacksIsKeptOrRefused` is expected to fail.
