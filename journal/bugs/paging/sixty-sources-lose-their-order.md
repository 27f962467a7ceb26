# Of 60 ordered sources, some were read as unordered

- **Found by:** an independent test of the reader of one source.
- **How it showed:** A search for one word listed 12 sources as unverified in a token that was 40% full, and one deletion voided the bookmark.
- **Cause:** The plan gave up keys in order to reserve the longest cursor of every source.
- **Fix:** The sources keep their order if their least positions fit. A token that is really full drops ids and estimates, and only then cursors. Dropping cursors first took 8 times the requests at a depth of 1,500 rows for each source.
- **Cost:** For 100 pages of 60 sources with cursors of 24 bytes in `newest`, a one-word query took 3,616 requests instead of 4,658, and one of 291 characters 5,616 instead of 4,758.
- **Test:** `TestSixtyOrderedSourcesKeepTheirKeys` and `TestSixtyOrderedSourcesKeepTheirCursorsBesideALongQuery`.
