# A search for an address missed that person's Jira issues

- **Found:** An independent test of the connectors that have only mocks.
- **Cause:** The preset mapped only the display names of users.
- **Fix:** The four party fields hold the address too. A user whose address is hidden makes the issue a possible match for every address on that field.
- **Cost:** Such a field is an array where it was a string. On a site that hides most addresses, a search for one returns most issues, labelled "may not match".
  A search that began with 0.7.0 or earlier keeps its rows, and so has only the names.
- **Test:** `TestJiraFindsAPartyByAddress`, `TestJiraPartyWithAHiddenAddressMayMatchEveryAddress`, `TestJiraWalkOfFormat6HasOnlyNames`.

Resolving the address by Jira's user search would narrow such a result, and was rejected on paper. Its documentation says that it returns only active users, that it matches prefixes
and names, and that an account without the permission gets an empty list. It does not say that a hidden address matches. So no reply proves that a party has another address.
