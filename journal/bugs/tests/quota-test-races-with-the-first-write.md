# The test of a full browser store raced with the page's first write

- **Found by:** a run of `.ci/run`.
- **How it showed:** The tag was stored despite the quota, so the test waited in vain for "Tags are not saved".
- **Cause:** Probably the page opened its database before the test had lowered the quota. Chromium then keeps the earlier free space.
- **Fix:** The test sets a small quota before the page loads, lowers it after the search, and requires that a larger write fails. Its assertions on the page are unchanged.
