# An error in XML or JSON was searched in place of an object

- **Found by:** a review of the documented limits.
- **How it showed:** A download had status 200 and a proxy's error as its body. The object matched nothing, and was not listed.
- **Cause:** Only a web page or an empty body counted as a substitute.
- **Fix:** In a new walk, any body is withheld that has another size than the listing and no header with the object's version. An error that has such a header still passes for a replaced object. An object that Google Cloud Storage decompresses [has `Last-Modified`](https://github.com/ArroyoSystems/arroyo/issues/786), which the mock of that case now sends too.
- **Test:** `TestErrorWithStatus200IsNotSearchedAsTheObject`.
