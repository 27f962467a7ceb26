# A deep run of unordered ties is not checked

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it shows:** A consumed and an unread tie swap in a run of 4,000. After 101,000 other rows the unread one is lost; after 10,000 it comes. The source is listed as unverified.
- **Cause:** `NeedsRunCheck` omits the replay of the run if opaque cursors must pass over 100,000 rows to reach it.
- **Open:** No fix was tried. Without that bound, each long run costs a read of all earlier rows.
- **Test:** The deeper case of `TestSwapInADeepRunOfUnorderedTiesLosesNoRow` is expected to fail.
