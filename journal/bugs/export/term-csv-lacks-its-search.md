# The CSV of a term report did not say what it had counted

Found by an independent test. The file is handed on, but its scope, its sources and its time were only on the screen. So was a source that had been left out.

Fix: four last columns hold them, in the command and on the web page. Only the first row has values, since 1,000 source names in each of a million rows would take gigabytes.

Cost: a program that reads the columns by position must ignore the last four.

Tests: `TestTermCSVWithoutHitsStatesItsSearch`, `TestCountCommandPrintsATermReport`, `web/test/unit/review.test.js`.
