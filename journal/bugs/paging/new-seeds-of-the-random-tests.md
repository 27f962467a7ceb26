# New seeds of the random tests refused healthy sources

- **Found by:** the random tests of the engine, with 8,000 new seeds and those that an independent test had listed.
- **How it showed:** Four healthy sources were refused on every attempt, and two cycles got `source_changed` instead of `cursor_loop`.
- **Cause:** In seeds 8811630 and 7740136, each page passed the same empty replies again, because its token dropped that progress. In 8810305, a restart had reset the count of
  consumed rows without a time, and a smaller key after them passed for a loop. In 8810151, the row after the anchor had the 16-bit hash of its predecessor.
- **Fix:** Every time order extends a scan whose token would not advance. A restarted run does not suspect that loop, a search that ends with its reply forgets the predecessor,
  and the last refusal of a position looks for a cycle.
- **Cost:** That refusal reads up to 32 further replies.
- **Test:** The known seeds of those tests.
