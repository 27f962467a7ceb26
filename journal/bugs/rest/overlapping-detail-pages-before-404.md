# Overlapping pages of a REST detail counted as complete before a 404

Found by an independent test of the fixes to mail, files and REST.

Pages with the comments 1, 2 and 2, 4 lack comment 3. The row was listed as unsearchable if an empty page followed, but not if a 404 or 416 did, because
that end skipped the test for repeated ids. `addDetail` applies it to both ends. The fix has no cost.

Test: `TestOverlappingPagesOfADetailAreListedAfterAnEndStatus`.
