# A shortened reply after the first ended the walk

- **Found by:** a reading of the check of the first reply.
- **How it showed:** Behind a proxy that lowered `size` to 3 in searches with `search_after`, a walk ended as complete with 18 of 132 rows.
- **Cause:** Any short reply meant the end. The count of such a search includes the hits before the cursor, so only a first reply can be compared with it.
- **Fix:** A later reply with hits always has a cursor, and only an empty one ends the stream. A second search inside the same request, forward or in the opposite order,
  would add a round trip to every page that resumes near the end of a source. A proxy that empties a reply is still not noticed.
- **Cost:** With two sources and a round trip of 100 ms, a page that resumed near the end of one source sent 3 requests instead of 2, in the same time. A page in which a source ended
  took 0.2 to 0.4 s instead of 0.1 s, for the empty search and the reload of the mapping after it. A walk whose last page is full gains an empty page.
- **Test:** `TestShortenedLaterReplyEndsNoWalk`.
