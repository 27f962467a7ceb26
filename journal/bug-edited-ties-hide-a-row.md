# Consumed ties that moved behind an unread one hid it

- **Found by:** an independent test of ties.
- **How it showed:** Of three rows with one time, the third never came.
- **Cause:** An offset resumed at the anchor, and the declared order of ids was trusted for the rows before it.
- **Fix:** A short run is read from its start. So is one of up to 10 replies if its anchor has shifted or is gone. The first version asked for that start again after a stored replay had found it, and left pages refused; the position now records the check.
- **Cost:** A replay of the run after each such change.
- **Test:** `TestConsumedTiesThatMoveBehindAnUnreadOneHideNone`. `TestFalselyDeclaredOrderOfTiesHidesNoRow` is expected to fail. After 8 rows of `1 … 199 0`, the source serves `0 1 … 199`. An honest source that gains row 0 answers every later request alike, and needs no repeat. Only reading each whole run ahead would tell them apart.
