# Ties that broke their declared order between two replies blocked a walk

- **Found by:** seeds 94001366 and 94018377 of `TestChangesAroundRunsOfHiddenTimes`.
- **How it showed:** After the deletion of the anchor, every retry failed with `source_changed` or `cursor_loop`.
- **Cause:** No single reply contradicted the order, so each replay took the later reply for a shift or for a cursor that leads back.
- **Fix:** The replay reads its range again. If the earlier tie comes first and neither reply has changed, the order counts as broken.
- **Cost:** A probe of up to 1,000 rows, and two requests. A break deeper in the range is still refused.
- **Test:** Those seeds
