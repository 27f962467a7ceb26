# Previous before a tie with an unreadable time repeats the run

- **Found by:** an independent test with random REST sources. `dfc307c` has the bug too.
- **How it shows:** On an unchanged source, a walk uses Previous inside a run of ties and goes on. When a reply holds a tie with an unreadable time, the run comes again from its first row, with `may_repeat`. No row is lost.
- **Cause:** That row breaks the run's order by id. The position then needs the digest of the consumed ties, which a turn does not keep.
- **Open:** No fix was tried. Both directions of a turn would have to carry that digest, and the token has no field for it.
- **Test:** `TestTurnBeforeAnUnreadableTieRepeatsNoRow` is expected to fail.
