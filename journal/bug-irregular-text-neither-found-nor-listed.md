# Four irregular texts are neither found nor listed

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** Searches miss a word in PDF cells that touch, a word with a letter spacing of 0.8 em, a Punycode domain in its Unicode form, and a cut encoded word.
- **Cause:** Touching cells are drawn like two runs of one word. The other three have no second reading.
- **Fix:** Open. Splitting at every text object would match fragments of ordinary words. The other three were not attempted.
- **Cost:** None.
- **Test:** `TestIrregularTextIsFoundOrListed`, which is expected to fail.
- **Also open, with no fix tried:** A phrase across a page break with a line height above 2.5, unencoded Japanese in a folded subject, undeclared code page 850, and a phrase over spans of which only some separate words are in the same test. The `Keywords` header of an IMAP message is in no field: `TestKeywordsHeaderIsSearched`.
