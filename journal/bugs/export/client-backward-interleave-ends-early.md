# A backward iteration of an interleave ended without an error

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** `IteratePagesBackward` yielded the page at row 51 and ended, as if that were the first.
- **Cause:** A page of an interleave has neither a previous token nor a reason, like the first page of a time order.
- **Fix:** If such a page has a positive offset, the client asks for the order, and fails in an interleave.
- **Cost:** One explanation in that case.
- **Test:** `TestBackwardIterationFailsInTheMiddleOfAnInterleave`.
