# A deep run of unordered ties was not checked

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it showed:** A consumed and an unread tie swap in a run of 4,000. After 101,000 other rows the unread one was lost; after 10,000 it came. The source was listed as unverified.
- **Cause:** `NeedsRunCheck` omitted the replay of the run if opaque cursors had to pass over 100,000 rows to reach it, or if the run had already repeated that many.
- **Fix:** Every run is checked. Beyond 100,000 rows, a reader that has entered the run itself keeps the cursor before it, and replays from there.
- **Cost:** A page that starts inside such a run and reaches its end replays all earlier rows, since a token has no third cursor. An export of 200,000 rows, half of them in
  runs of 4,000, takes 738 requests instead of 662. Without the kept cursor it took 4,452. A run that changes during every pass repeats up to 255 times, and is then refused.
  A gateway keeps no cursor between requests, so its exports are quadratic too: 100 runs of 2,000 in replies of 1,000 take 12,286 requests instead of 4,149.
  Paging through 3 runs of 2,000 after 104,000 rows, in replies of 100, takes 6,723 requests instead of 2,851, and 321 `recovering` pages instead of none.
- **Test:** `TestSwapInADeepRunOfUnorderedTiesLosesNoRow`, `TestExportChecksDeepRunsFromTheirStart`, `TestSecondSwapInARunOfOverAHundredThousandTiesLosesNoRow`.
  The models' sources are too small to keep that cursor, so seven of the fuzzers also ran with `minRunStartRows` at 0 and `-first-seed 1200000 -seeds 6000`.
