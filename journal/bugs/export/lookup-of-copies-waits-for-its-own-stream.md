# An export of copied mail stalled at the user's limit of requests

Found by an independent test of exports. With `user_limits.max_concurrency: 1`, an export of 7,500 mails in three equal folders had not ended after 100 s, where it took 2 s before.

Cause: [the lookup of a mail's earlier ids](moved-mail-is-exported-twice-unmarked.md) waited for the request that the export's own stream held. A lookup that gave up marked unchanged copies with `may_repeat`.

Fix: if the node refuses such a lookup as `overloaded`, the export closes its stream, repeats the lookup, and continues from the token of that batch.

Test: `TestExportClosesItsStreamForALookupThatTheNodeRefuses`.
