# The last row after hidden ones was taken for a repeated last page

- **Found by:** an independent test that compared random REST APIs with 62fbb870, which lost these rows too.
- **How it showed:** An API that answers offsets beyond the end with its last page lost the last row after 21 hidden ones, with `max_page_size: 20`. An API that lowers the limit lost the rows directly after a hidden run.
- **Cause:** Rows beyond an empty reply counted as repeats if a much greater offset gave them too, which holds for the real last page as well. And the request beyond an empty reply assumed that the API had examined the whole limit.
- **Fix:** Such rows are repeats only if the first page or one shortly before the empty reply has them. The offsets between the two replies are then read at the distance that the later reply proves.
- **Cost:** Up to 16 further requests, sent together, and a few for the earlier pages, after a run of hidden rows that fills a reply.
- **Tests:** `TestLastRowAfterHiddenOnesIsNoRepeatOfTheLastPage`, `TestRequestBeyondHiddenRowsSkipsNoRowUnderALoweredLimit`.
