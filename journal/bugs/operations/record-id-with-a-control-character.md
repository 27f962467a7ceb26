# A record whose id has a control character could not be opened

- **Found by:** an independent test of the API.
- **How it showed:** `/v1/records` gave `invalid_request` for an id that a search had returned, from a source that cannot fetch by id.
- **Cause:** Such a source is searched for `id:VALUE`, and a query cannot hold a control character.
- **Fix:** The lookup searches for a pattern of the id's ASCII words. It already compared each result's id bytewise.
- **Cost:** One page for each other id that the pattern matches. Many of them lead to `lookup_limit`.
- **Test:** `TestEveryIDOfASearchOpensItsRecord`.
