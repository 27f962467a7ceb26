# Foreign syntax in quotes or with spaces was text

- **Found by:** a test with inputs from public bug reports.
- **How it showed:** `"wire transf!"` and `wire w/ 5 agent` counted 0 with no sign.
- **Cause:** Both are also prose, so neither was refused.
- **Fix:** They have a `query_reading` notice, which in a term report names the term.
- **Test:** `TestTermsThatMayBeMisreadHaveANoteOnEveryPage`
- **Still open:** The term counts 0 beside its notice. A refusal or a certain second reading would break `"act now!"` and `lunch w/ 5 guests`, and the matcher has no term that is only possible. `TestTextThatMayBeAnOperatorOrAListNumberMatchesInBothReadings` shows it.
