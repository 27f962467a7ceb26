# HTML joined or split words that a browser does not

- **Found by:** an independent test of mail, and one of connectors.
- **Symptom:** Words were joined across `<del>`, `<ins>`, styled spans and zero-width spaces. A line end in the source split a Japanese
  or Thai word.
- **Cause:** Only the name of an element decided whether it ends a word, and every line end became a space.
- **Fix:** An element that a style may set apart has both readings. A changed line is read before and after its changes. A line end
  inside unspaced text is kept.
- **Cost:** Such lines are repeated in the text.
- **Test:** `TestWritesBothReadingsOfAnUncertainBoundary`, `TestKeepsALineEndOnlyInsideUnspacedText`.
