# Scope hashes lowered the number of sources in a search

- **Found by:** the tester of the paging core, as a changed order near the size bound; measured by an independent tester.
- **How it showed:** 60 seekable sources with different scopes and a query of 100 addresses were refused in the time orders, and 9 lost their class in `interleave`. With `*`, 110 fitted instead of 122.
- **Cause:** The hashes do not compress, and added about 220 bytes to the plan of 60 sources.
- **Fix:** The first page leaves them out if the walk then fits without a weaker class or a deferred source, or would otherwise be refused.
- **Cost:** Such a walk notices no change of scope, as in `7bad3e9`; `TestFullTokenKeepsItsScopeHashes` is expected to fail. A walk that weakens classes in any case keeps the hashes, and can weaken more.
- **Test:** `TestScopeHashesLowerNoSourceCount`.
