# A deferred unordered source repeats its first rows without a mark

- **Found by:** an independent test of the engine, on the seed 6200062 of `TestChangesInDeferredSources`. It also fails on 521ee719.
- **How it shows:** An unordered source loses its first three rows and gains one before its position while it is deferred. It delivers one further page, and then its three delivered matches again without `may_repeat`. The pages list it as unverified.
- **Open:** The cause was not isolated, and no fix was tried.
- **Test:** `TestDeferredUnorderedSourceThatChangesMarksItsRepeats` is expected to fail.
