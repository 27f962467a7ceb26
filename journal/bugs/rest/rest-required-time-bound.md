# A REST API that requires a time bound was refused

- **Found:** An independent test of the changes to the REST connector. Release 311a144 answers rightly.
- **Cause:** The test of range conditions sends a request without bounds, and its 400 failed the page.
- **Fix:** A probe that the API rejects is no evidence of a fault.
- **Cost:** The range conditions of such an API are not tested.
- **Test:** `TestAPIThatRequiresATimeBoundIsSearched`.
