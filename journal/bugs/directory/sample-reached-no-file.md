# The sample of a share reached no file below many directories

- **Found by:** an independent test of the fix for [a share that fails for every file](failure-of-every-file.md).
- **How it showed:** In a share with 100 directories of users, 25 damaged files refused every page although 100 deeper files were readable. If all files failed, the walk ended with withheld rows.
- **Cause:** The sample was breadth-first, and spent its 64 directories on the first level.
- **Fix:** It is depth-first, and divides the 64 among the subdirectories, down to a depth of 16. A subtree without a file is replaced by its next sibling, within 1,024 listings.
  Without that, a second test showed both faults again in 40 Maildirs whose first subdirectory was empty.
- **Cost:** A share without a readable file has up to 16 times as many directories sampled before the refusal.
- **Test:** `TestSampleReachesTheFilesBelowManyDirectories`, `TestSamplePassesOverEmptyDirectories`
