# Consumed ties that moved behind an unread one hid it

- **Found by:** an independent test of ties.
- **How it showed:** Of three rows with one time, the third never came.
- **Cause:** An offset resumed at the anchor, and the declared order of ids was trusted for the rows before it.
- **Fix:** A short run is read from its start. So is one of up to 10 replies if its anchor has shifted or is gone. The first version asked for that start again after a stored replay had found it, and left pages refused; the position now records the check.
- **Cost:** A replay of the run after each such change.
- **Test:** `TestConsumedTiesThatMoveBehindAnUnreadOneHideNone`. `TestFalselyDeclaredOrderOfTiesHidesNoRow` is expected to fail.
- **Proof:** Let a first page read at most n rows from either end of a run of more than 2n ties. Source H orders them by id, as it declares. Source F has the same rows, and row 0 in the middle
  of the run. After that page, F moves row 0 to the front, and H gains row 0 there. All replies of both agree, before and after. Row 0 is unchanged in F and must come. In H it was inserted behind the
  position and must not, and H is promised no repeats after 8 ties. So only a first page that reads every whole run can be right for both, and a run has no bound.
