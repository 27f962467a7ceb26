# After an outage, a large interleave outgrew its token

- **Found by:** an independent test of the merge and the token at their size limits.
- **How it showed:** 600 sources timed out on one page. Later pages of healthy sources were refused for good. With 1,000 hung sources, that page took 93 times `source_timeout`.
- **Cause:** A deferred source that had timed out took a whole state, where 3 bits are reserved. The deferred sources were also asked only a few at a time.
- **Fix:** A full token forgets the timeouts outside the window. A page with failures is refused by name if it has started more sources than every later token can hold. Each timeout asks two further waiting sources.
- **Cost:** If 600 sources hang, a page still takes several timeouts.
- **Test:** `TestInterleaveContinuesAfterAllItsSourcesHaveTimedOut`.
