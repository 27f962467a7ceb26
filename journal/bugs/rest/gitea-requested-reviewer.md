# A requested reviewer was a `comment_author`

- **Found:** An independent test of the connectors, on Gitea 1.25.5.
- **Cause:** A request is an entry in the list of reviews.
- **Fix:** The preset leaves out the entries with the state `REQUEST_REVIEW`.
- **Test:** `TestGiteaReviews`.
