# Two addresses after a minus were read as a list with no notice

- **Found by:** a comparison of queries with 62fbb870.
- **How it showed:** `-a@x` above `b@x` excluded both, where 0.7.0 required the second. Seven lines of words, and `-draft` above two words, are refused, where 0.7.0 joined them by AND.
- **Cause:** A pasted column has the same form.
- **Fix:** The pair is still a list, and has a notice that says how to require the second address.
- **Tried and undone:** Reading lines in lower case, and a pair whose minus starts a line, as 0.7.0 did. A pasted column of up to twenty words then found nothing, and `-alice` above `bob` and `carol` returned the rows to exclude.
  Such text has two readings, so it stays refused. The error names the position, and the changelog has the step.
- **Test:** `TestPastedColumnIsAList`, `TestBrokenListIsRefusedAtItsFault`
