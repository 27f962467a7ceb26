# A table's row lost its phrases at a page break

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** In a row of four cells, no phrase across the break was found.
- **Cause:** Only the last two paragraphs of a page were joined with the first two of the next.
- **Fix:** The last blocks of each left-aligned column are also joined with the first ones of that column on the next page.
- **Cost:** Up to four more pairs of lines for each column and page. Only lines within three baselines of the edge are joined.
  With the other new readings, the extracted text of two technical manuals grew by 21% and 32%.
- **Test:** `split_row.pdf` in `TestIrregularTextIsFoundOrListed`.
