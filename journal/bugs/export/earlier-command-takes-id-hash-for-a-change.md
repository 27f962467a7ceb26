# The hash of the ids made a catch-up of 0.7.0 append edited rows

Found by an independent test of the upgrade. On the new nodes, the command of 0.7.0 saw a changed scope in every database and REST source. A running export ended as incomplete, and a catch-up appended
each edited row again, in a production under a new control number. No rerun removes those.

Cause: [the hash](catch-up-misses-redefined-ids.md) was at the end of the scope, which that release compares.

Fix: the hash follows the host without a space, where the command and the web page of 0.7.0 take it for a part of the address. A member of its own in the API lost, since each stored scope of a checkpoint,
a manifest and a gateway's reply would need one too.

Cost: the Go client of 0.7.0 compares whole scopes. A program that is not rebuilt with the present one gets edited rows again from a catch-up, with `may_repeat`.

Test: `TestIDHashIsInThePartOfAScopeThatVersion070DoesNotCompare`.
