# One passing fault left an export or a production incomplete for good

Found by independent tests of exports and of a whole matter. A catch-up appended the row of a refused folder, which no later pass could remove. A production never downloaded a missing native again,
and ignored `--list-copies` once finished. A tagged export with `--allow-incomplete` never asked a failed source again.

Cause: each took its finished state for final.

Fix: a pass appends no such row, since its source is unchecked anyway, and a stored one no longer counts once a pass has read its source whole. A rerun of a production appends a late native as a new family,
so that control numbers stay, and lists it in `replacements`. A rerun of a tagged export looks up its missing rows in a pass. A read-only copy, or a rerun without a node, is only verified.

A pass also appends the served version of a withheld row, marked `may_repeat`. The withheld one then no longer counts, nor does one that the pass finds missing.

Tests: those in passing_faults_test.go.
