# A short walk exceeds the bound on requests

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it shows:** A walk of seed 218 sends 379 requests, where `TestRequestBound` allows 355.
- **Cause:** [range-planner.md](../../decisions/range-planner.md) lists three causes.
- **Open:** No further fix was tried. `TestKnownMissesOfTheRequestBoundDoNotGrow` keeps the excess from growing.
- **Test:** `TestEveryWalkKeepsTheRequestBound` is expected to fail.
