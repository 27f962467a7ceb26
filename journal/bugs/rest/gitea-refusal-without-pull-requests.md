# Gitea is refused for an account that reads only issues, although no pull request exists

- **Found by:** an independent test of clients and connectors, on Gitea 1.25.5.
- **How it showed:** Such an entry worked with 7bad3e9. It now gets `invalid_response` until `request.query.type` is `issues`, as the error says.
- **Cause:** The [check for hidden units](gitea-hidden-unit.md) refuses a unit that is enabled and that the account cannot read.
- **Attempt:** The account's replies were compared before and after a pull request was opened and closed. The repository's counters omit closed rows, and
  the new number gives status 404, like an unused one. Gaps in the numbers do not show the newest rows. Only the endpoints for labels and comments differed,
  through a missing permission check and status 500, on which a connector cannot rely.
- **Still open:** Accepting the first repository would omit the closed pull requests of the second with no sign, so the refusal stays.
- **Test:** the expected failure `TestGiteaAccountForIssuesReadsARepositoryWithoutPullRequests`.
