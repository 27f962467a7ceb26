# Gitea omitted all issues or all pull requests with no sign

- **Found by:** an independent test of clients and connectors, on Gitea 1.25.5.
- **How it showed:** Walks, counts and exports ended with 140 of 143 rows for a team that may read only issues, and with 3 after the tracker
  was turned off. The scope named both kinds.
- **Cause:** Gitea narrows its list to the units that the account can read.
- **Fix:** If a reply lacks a kind, the connector asks for that kind alone. After status 404 it refuses the page, if the repository has the unit
  enabled or counts open rows of it.
- **Cost:** Up to two requests for each kind that a reply lacks. An entry that is meant to read one kind needs `request.query.type`.
- **Still open:** A disabled unit with only closed rows looks like one that was never used, since deletions also leave gaps in the numbers. A token
  without `read:repository` gets no description of the repository. Refusing those would refuse every repository that uses one kind.
- **Test:** `TestGiteaListWithAHiddenUnitIsRefused`, `TestOpenIssuesOfADisabledGiteaTrackerAreNotOmitted`, `TestClosedIssuesOfADisabledGiteaTrackerAreNotOmitted`,
  and the expected failure `TestDisabledGiteaTrackerIsListedAsUnsearchable`.

A withheld row for the hidden unit was tried and undone. In every search it would make the exports of each repository without pull requests incomplete. In a search for
`unsearchable:true` alone it was refused, since it has no time and the preset's order declares that every row has one. Weakening that declaration changes how every Gitea search is read.
