# A source that had ended counted as partly exported after its grant returned

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A source ended, lost its grant and was named in `--drop-sources`. The grant returned before the last run, and the manifest called all 50 of its rows a partial export.
- **Cause:** The node keeps an ended source only while the caller may not read it. The command kept one only if the checkpoint did not yet list it as dropped.
- **Fix:** The command also checks the dropped sources of the checkpoint, and keeps those that the token shows as exhausted.
- **Cost:** One explanation for each resume of an export with a dropped source.
- **Test:** `TestEndedSourceIsNotDroppedAfterItsGrantReturns`.
