# `--drop-sources` did not do what the errors advised

Found by an independent test of exports. The flag was refused before the first checkpoint, never finished a time order with
an unsortable source, and made a source that was read to its end "partly exported".

Causes: it required a token, a token does not say who dropped a source, and a drop discards the state of a source.

Fix: an export accepts the member with a query, and ends if its request names the unsortable source. Otherwise a last
checkpoint precedes the error. The command does not drop an exhausted source. Cost: one explanation for a run with a new
drop.

Tests: `TestExportEndsOnceAnUnsortableSourceIsDropped`, `TestSourceThatWasReadToItsEndIsNotDropped`.

An exhausted source whose grant was revoked had to be dropped, and a token does not keep that a dropped source had ended. The manifest
called it partly exported. An export now leaves such a source in the token and treats it as retired, so it is neither read nor described.
Cost: a program must repeat `drop_sources` with the later checkpoints, as both clients do, or it gets `forbidden` again.
Tests: `TestExportKeepsASourceThatEndedBeforeItsGrantWasRevoked`, `TestExportNeverReadsASourceWhoseGrantWasRevoked`.
