# A catch-up with a refused checkpoint had to be repaired by hand

Found by a comparison of the manual with the known issues. The user had to delete two files and cut the export to `byte_count`.

Fix: `--catch-up` verifies the export against its manifest, moves the checkpoint, the spool and any later bytes of the output to a new directory, and starts the pass again. A pass whose item list was already replaced is published first.
Nothing is deleted, since the spool can hold rows that no source has any longer.

Tests: `TestCatchUpSetsARefusedPassAsideAndStartsAgain`, `TestRefusedPassChangesNoFileWithoutCatchUpOrInAChangedOutput`, `TestRefusedPassThatHasCommittedIsPublished`.
