# A search continues in another project of a REST source (open)

- **Found by:** an independent test of exports and the operator's tools.
- **How it showed:** `url` changed from `/projects/alpha` to `/projects/beta` under a checkpoint. The export had 2,000 rows of one and 1,000 of the other, as complete. `key` and `folder_token` did the same.
- **Cause:** An address and a credential must not void a position, and these settings can be either.
- **Fix:** Not tried. Pinning them would void every stored token of such a source, and later ones at each new reverse proxy or key. The scope cannot show the path, which can hold a secret.
- **Cost:** None.
- **Test:** `TestProjectInAnAddressOrUnderTheNameOfACredentialIsPinned` is expected to fail.
