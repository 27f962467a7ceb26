# A later version of an object was saved as a row's original

- **Found by:** an independent test of exports.
- **Symptom:** An object was overwritten between its row and its download. The saved file did not match the query, and the manifest was complete.
- **Cause:** Only mail was compared with its row.
- **Fix:** After the download, the command compares the object's size and time with the row's, and reports a difference as a missing original. Two uploads of one size within a second cannot be told apart.
- **Cost:** One more request, and one listing at the store, for each object: 1,500 small objects took 31 s instead of 14 s at the default `user_limits`. After a bucket is copied to another store, its originals need a new export.
- **Test:** `TestOverwrittenObjectIsNotTheOriginalOfItsRow`.
