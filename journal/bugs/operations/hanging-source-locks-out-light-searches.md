# Pages behind a hanging source locked other searches out

- **Found by:** a test that failed now and then under CPU load.
- **How it showed:** `TestHangingSourceLeavesRoomForTheSameCallersOtherSearches` got `overloaded` in 16 of 60 runs on starved cores, and in 4 of 60 at 311a144.
- **Cause:** The waiting pages were admitted up to about 231 MiB. The capacity then fell to between 177 and 197 MiB for their connections, so the reserve for light accounts, which counts from the capacity, was used up.
- **Fix:** The cheap pages of each account may hold an equal part of 2% of `memory_limit`, whatever the capacity.
- **Cost:** A little more memory on a node whose capacity has fallen.
- **Test:** `TestLightAccountIsAdmittedAfterTheCapacityFallsBelowHeldLeases`. The first test then passed 48 of 48 starved runs.
