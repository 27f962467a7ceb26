# Four rare forms of text were neither found nor listed

- **Found by:** an independent test of connectors.
- **Symptom:** They were text after an unclosed `<style>`, `Köln` in Mac Roman, a word with `text/richtext` markup, and the `name` of a
  part with another `filename`.
- **Cause:** Each reader kept only its first interpretation.
- **Fix:** The other interpretation is added to the text.
- **Cost:** None.
- **Test:** `TestReadsTheTextAfterAnUnclosedStyleSheet`, `TestSearchesRareFormsOfMailAndText`.
