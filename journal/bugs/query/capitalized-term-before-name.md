# A capitalized term before a pasted name is dropped

- **Found by:** the list of known bugs.
- **How it showed:** `Kickback Dana Weiss <dweiss@x.example>` returned every row of the address.
- **Cause:** Only an address with the whole given name as a word counted as evidence of where the name starts.
- **Fix:** `dweiss`, `d.weiss`, `weissd` and `danaweiss` count too, and the query is refused with the way to write it.
- **Cost:** A name of three words is refused if its address omits the first word, and that word is not in a short list of titles and given names.
- **Test:** `TestCapitalizedTermBeforeAFullNameIsRefused`
- **Same cause:** With an address such as `legal@x.example`, only the meaning of the word tells `Kickback Dana Weiss` from `Kiran Dana Weiss`. That form is refused too,
  so such a name needs quotes or a field. Tests: `TestCapitalizedTermBeforeANameIsKept`, `TestCapitalizedWordThatTheAddressDoesNotExplainIsRefused`.
- **Open:** `Kickback Dana <dana@x.example>` has the form of `Dana Weiss <weiss@x.example>`, so the term is dropped.
  `TestCapitalizedTermBeforeANameOfOneWordIsKeptOrRefused` is expected to fail.
- **Attempt:** Two words were refused if the address started with the second and had no sign of the first. That also refused every mailbox whose
  address is a surname, and was undone. Test: `TestPastedMailboxWithANameOfTwoWordsIsAccepted`.
