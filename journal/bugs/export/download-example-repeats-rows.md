# The download example repeated rows and rounded numbers

Found by an independent test of exports. A second run of `docs/examples/download.py` beside the first appended the rows again, and `12345678901234567.89` was written as a float.

Cause: the script had no lock, and parsed numbers.

Fix: it locks its output before it reads the checkpoint, and keeps the text of each number. On Windows it has no lock.

Test: `TestDownloadExampleRefusesASecondRunAndKeepsNumbers`.
