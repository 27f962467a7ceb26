# Another API version or spelling of a REST url voided positions

- **Found by:** an independent test of [the pinned project](rest-project-in-address.md).
- **How it showed:** A bookmark got `source_reconfigured` after `/drive/v2beta` became `/drive/v3`, `/repos/a/v1` became `/repos/a/v2`, `project` became `Projects`, or `@` became `%40`.
  Another name after `repository` or `companies` was not noticed. Both happened directly and behind a gateway.
- **Cause:** The hash covered the segments as written, and the patterns lacked these forms.
- **Fix:** It covers the singular noun in lower case and the decoded name, without a version.
- **Cost:** None. No release has stored the earlier hash.
- **Test:** `TestScopeInAURLIgnoresSpellingAndAPIVersion`
- **Open:** `TestAddressOrCredentialInTheFormOfAScopeIsNotPinned` is expected to fail. `/teams/legal`, `/account/2.0` and `wiki_token` can each select rows too, and the entry does not say
  whether they do. They stay refused, because the alternative is an export that mixes two projects.
