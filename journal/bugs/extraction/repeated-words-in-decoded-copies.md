# Decoded words that appear twice lengthen a proximity

- **Found by:** an independent test of [decoded copies](context-of-escaped-lines.md).
- **How it showed:** `Zürich NEAR/2 Köln` missed three XML elements with escapes, of which the middle one had two lines. `Zürich NEAR/6 Köln` missed a mail
  with an escaped line between the words that ended in a backslash. 7bad3e9 found both, because it left out the lines without escapes.
- **Cause:** Each XML value gets its own copy, directly after its decoded lines, so these stand twice between the adjacent values. A continued line is
  decoded both as it is written and joined, and the copy holds both forms.
- **Fix:** Open, and not attempted. Without copies of XML values, a phrase from a plain line into an escaped one is missed. With one form of a continued line,
  the phrases of the other form are missed.
- **Cost:** None.
- **Test:** `values.xml` and `continuation.eml` in `TestMatchesBeyondTheContextOfAFurtherReading`, which is expected to fail.
