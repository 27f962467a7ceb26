# A manifest certified the sources that `source:` excludes as searched

Found by an independent test of the web page. `source:mail-09 invoice` gave 60 searched sources, one of which was down.

Cause: a source without a possible match starts as exhausted, which counted as searched.

Fix: such a source has the status `excluded`. Manifests list it as left out and stay complete, and pages and counts do not count it as selected.

Tests: `TestSourceThatTheQueryExcludesIsNotCalledSearched`, `TestSourceThatTheQueryExcludesIsLeftOutOfACompleteExport`.
