# `--drop-sources` did not do what the errors advised

Found by an independent test of exports. The flag was refused before the first checkpoint, never finished a time order with
an unsortable source, and made a source that was read to its end "partly exported".

Causes: it required a token, a token does not say who dropped a source, and a drop discards the state of a source.

Fix: an export accepts the member with a query, and ends if its request names the unsortable source. Otherwise a last
checkpoint precedes the error. The command does not drop an exhausted source. Cost: one explanation for a run with a new
drop.

Tests: `TestExportEndsOnceAnUnsortableSourceIsDropped`, `TestSourceThatWasReadToItsEndIsNotDropped`.

Open: an exhausted source whose grant is revoked must be dropped, and a token does not keep that it had ended. The manifest then calls
it partly exported. A flag in the token was not tried. Test: `TestExportKeepsASourceThatEndedBeforeItsGrantWasRevoked`.
