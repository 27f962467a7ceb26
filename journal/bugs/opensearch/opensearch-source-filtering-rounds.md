# `source_filtering` rounded numbers

- **Found by:** the list of known bugs.
- **How it showed:** `invoice:4711.10` missed its document, whose row showed `4711.1`.
- **Cause:** The cluster parses a filtered `_source`, and writes its fractions as doubles.
- **Fix:** The search resumes without filtering before the first hit with a fraction. A document too long for that lists the field in `unsearchable_parts`.
- **Cost:** A second request and whole documents, for a page with a fraction.
- **Test:** `TestIrregularDocuments/SourceFiltering`
