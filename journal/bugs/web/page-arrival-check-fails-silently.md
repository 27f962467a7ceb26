# A failed check for arrivals looked like one that had found nothing

Found by an independent test of the fix for hidden arrivals, before its release. When a request of the check failed, the last page had no notice.
The notice of a successful check also said "behind your position" of a row that had arrived after the last row.

- **Cause:** the check had no state for a failure.
- **Fix:** a notice says that it has not finished, and offers to continue it. The other notice names no position.
- **Test:** "a check whose source fails is reported as unfinished" in web/test/browser/arrival-check.test.js.
