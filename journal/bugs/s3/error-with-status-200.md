# An error in XML or JSON was searched in place of an object

- **Found by:** a review of the documented limits.
- **How it showed:** A download had status 200 and a proxy's error as its body. The object matched nothing, and was not listed.
- **Cause:** Only a web page or an empty body counted as a substitute.
- **Fix:** In a new walk, a body is withheld if it has another size than the listing, no header with the object's version, and either a declared length or an XML or JSON type. An error that has such a header still passes for a replaced object. A store that decompresses an object streams it without a length, so that is still searched.
- **Test:** `TestErrorWithStatus200IsNotSearchedAsTheObject`.
