# A search for an address gave no row and no sign in Redmine, Gitea and ServiceNow

- **Found:** A search for the same mistake after [Jira's](jira-party-address.md). Public bug reports added that `participants:` missed the caller of an incident.
- **Cause:** These APIs name a party by a login or a name, and the ServiceNow preset mapped only two users of a record.
- **Fix:** ServiceNow's `other_parties` has the other users, with their addresses. A query that compares an address with a party field of these presets gets the notice `no_addresses`.
  An independent test found that notice in a phrase with a lone `@`, which no longer counts as an address.
- **Cost:** ServiceNow's list asks for 27 more columns. A gateway's entry must be printed again to have the field and the notice.
- **Test:** `TestSearchByAddressNamesAPresetWithoutAddresses`, `TestServiceNowFindsEveryPartyOfARecord`.

Making each row a possible match, as for a hidden address in Jira, would return all of these sources for every address.
