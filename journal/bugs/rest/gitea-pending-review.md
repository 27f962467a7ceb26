# A pull request with a pending review matched every word

- **Found:** An independent test of the connectors, on Gitea 1.25.5.
- **Cause:** The total counts the drafts of other users, and the shortfall counted as withheld content.
- **Fix:** `total_is_estimate` in a detail. An empty page then stands for at least one row that is not listed.
- **Cost:** One request for each such draft.
- **Test:** `TestGiteaReviews`.
