# Groups, signing keys and the sign-in of the command line

## Groups

Only the ID token was read. Okta puts groups in UserInfo, Keycloak puts roles in the access token, and Entra replaces the
claim by a marker above 200 groups. The node now takes the first of these that has the claim. A union would cost every
sign-in a further request, and would make a grant hard to explain.

For Entra it calls `/me/getMemberObjects`, which needs only `User.Read`; `getMemberGroups` needs `GroupMember.Read.All`.
The host comes from the provider's UserInfo endpoint, because the marker may name the retired Azure AD Graph.

The three providers are tested against a mock of each habit, not against the services. The npm package `oidc-provider`
was run once: groups came from UserInfo, and an export of 87 s outlived a session of 60 s by a renewal.

## Signing keys

`oidc.RemoteKeySet` fetches again only when a token names an unknown key, and verified tokens were cached until they
expired. So a withdrawn key stayed trusted. Replacing that object on a timer would lock everyone out whenever the provider is
down. The node fetches the set itself, each 30 s while it has traffic, and a cached identity names the set that verified it.
An outage keeps the last keys.

## `fedsearch login`

| Option | Result |
| --- | --- |
| The device flow at the provider | Not built: it needs a second, public client and an access token that is a JWT for this audience, and cannot ask Microsoft Graph. |
| The node shows a code to paste | Not built: anyone could send a user such a link and ask for the code. |
| **The node as an authorization server with a loopback redirect** | No registration, the same groups as in a browser, and no state. A code cannot be marked as used, so it lasts two minutes and needs its PKCE verifier. |

## Idle connections

21,000 idle connections against a limit of 20,000 descriptors, one run each:

| Version | Descriptors | `/healthz` | Search | Peak memory |
| --- | --- | --- | --- | --- |
| 474762e | 20,000 | timeout | timeout | 424 MiB |
| closes the longest-idle connections | 7,401 | 0.7 ms | 83 ms | 256 MiB |

A limit in the listener would have left the probe waiting behind the idle clients. A shorter idle timeout would race with
the requests of balancers.
