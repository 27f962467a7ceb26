# Verifying a tagged export changed its manifest

Found by an independent test of exports. While a row stayed withheld, each rerun added an empty pass to a manifest that may have been signed.

Fix: a pass of tagged rows that adds no row and changes no missing one is discarded.

Tests: `TestRerunOfAReviewThatRepairsNothingChangesNoFile`, `TestRerunOfTaggedRowsThatAreStillWithheldKeepsTheManifest`.
