# Irregular texts were neither found nor listed

- **Found by:** independent tests of connectors, extraction and queries.
- **How it showed:** Searches missed the texts below.
- **Cause:** Each had only one reading.
- **Fix:**

  | Text | Added reading |
  | --- | --- |
  | PDF cells that touch | Two words, if the second text object starts a capitalized word or a number. |
  | Letter spacing of 0.7 em or more | One word, for three or more glyphs with equal gaps. |
  | A line height above 2.5 at a page break | [Single lines are joined](pdf-interrupted-phrases.md). |
  | A Punycode domain | A new query matches both forms, in grammar 4. |
  | A truncated encoded word | It is decoded. |
  | Unencoded Japanese in a folded subject | The subject keeps its line feed, across which a search matches. |
  | Undeclared code page 850 | The passages in that code page, if all their bytes are plausible there. |
  | HTML elements of which only some separate words | Every combination of up to 5 nearby edges. |
- **Cost:** More text in notes, `links` and `rendered_text`. `Donald` matches a `McDonald` that is drawn in two text objects.
- **Test:** `TestIrregularTextIsFoundOrListed`
- **No fix is possible** for the touching cells `fee` and `ding`. They have the same operators as the word `feeding` in two runs (the sample `runs.pdf`), which `ding` must not match.
