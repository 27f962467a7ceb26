# A short walk exceeds the bound on requests

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it shows:** A walk of each of the seeds 218 and 408 sends about 1.6 times its bound, where `TestRequestBound` allows 1.5.
- **Cause:** [range-planner.md](../../decisions/range-planner.md) lists three causes.
- **Open:** No further fix was tried. `TestKnownMissesOfTheRequestBoundDoNotGrow` keeps the excess from growing.
- **Test:** `TestEveryWalkKeepsTheRequestBound` is expected to fail.
