# A declared contract for REST sources

## Problem

A REST API can withhold rows without a sign: a result cap, public rows for a revoked token, a range that omits rows without a time, a
Gitea unit that is turned off, a mailbox that Graph refuses. The connector guessed at each during a search. Its probes had about 750
lines and a cache in each process, and still missed caps of unsortable APIs, caps of an unusual size and false filters beyond one
page. They also cost healthy sources: the last page of a ranked list of 600 rows took 63 requests. Which part of an address selects
rows, and which is a secret, was guessed from its spelling, and both guesses failed in both directions.

## Decision

An entry declares `response.max_results`, `request.credentials_check` and `null_keys`, and optionally `scope_id` and Gitea's `units`.
Without the first two its source is unverified. `fedsearch check` runs the probes, once, and prints the lines.

### The end of a list

One request remains: the next key, or the start of the opposite order. Further requests only confirm a contradiction. The last page of
that ranked list now takes at most 2 requests (`TestLastPageTakesAtMostTwoRequests`).

| Option for an opaque cursor with a row beyond its end | Result |
| --- | --- |
| Read the list again at every end that the times do not explain | Exact up to 10,000 rows, but it needs a cache, and costs healthy ranked lists a pass. Removed. |
| Refuse | A cursor that reads a snapshot looks the same after any arrival, so a healthy walk in `oldest` would never end. |
| List the source as unverified | Tried first. An undeclared source has that flag on every page anyway, so a walk that had seen the cap ended with 100 of 170 rows and no sign. Kept for a declared source. |
| Read the list again only after that contradiction | Chosen for an undeclared source. |

The test of a denied range stays at run time only under `paging.may_deny_ranges`, which the ServiceNow preset sets. An account can lose
that right after `check` has run, and the preset would then end silently after one reply.

### Rows without a time

With a declaration, they are one run of ties before or after all times, so the existing cursor for ties serves them. Without one, time
paging sends no bound, and the cursor's offset counts from the first row. The offset was always only a hint, so one cursor is valid
under every setting, and no migration exists. One bit says that the last row had no time: such a cursor stays with offsets, because
a declaration added later ranks that row elsewhere, and the rows before it came again. 2,000 rows in shuffled ties take at most 42 requests for 40 pages in that mode.

Treating the whole undeclared list as one run, without any time, would have been simpler. It was not built, because it loses rows of
an API that reorders ties, which the times and the tie set prevent. So an undeclared row without a time still takes its rank from the row
before it. No bound is derived from that rank.

### The address

A new search pins the whole address and all constant parameters. `scope_id` replaces that hash, and its default value is the hash, so
an operator can declare it afterwards and keep the bookmarks. A token stores 14 bits as before, and is accepted under the declared,
the derived or the earlier hash, so the token format did not change for this.

One rule on names remains: a parameter with the name of a credential is exempt. `credentials` cannot express a key in a query, and
released configurations rotate such keys. Pinning them would void every bookmark at each rotation. The price is that a parameter
such as `project_token` can select other rows unnoticed, as another account under `credentials` can.

A scope shows the description, the host and an id. Redacting the path by the names of its variables leaked every secret with another name.

### Refused partitions

Every refused partition is a row of every search, unless the listing shows that it is empty. The earlier rule, a row only for a
licensed user, passed over shared mailboxes, which have no licence. Tenants have many guests, so those get no row.

### Graph's limits

`limits` applies to a whole source, and `pipeline_depth` to one page, so neither can express 4 requests for each of many mailboxes. The
connector has a limiter for each partition, shared by the process.

| Option for 10,000 requests in 10 minutes | Result |
| --- | --- |
| A sliding window | It allows the most, but one scan can then block a mailbox for minutes. Not built. |
| A token bucket whose burst and refill sum to the quota | Chosen. With a burst of a quarter, the sustained rate is 12.5 a second instead of 16.7, and no wait is long. |

### What a preset searches

Jira asks for `*all` fields. ServiceNow returns either all columns or a list, and only a list can name `opened_by.user_name`, which
released queries use. A request for each record would turn 1 request into 501, so a second list by ids takes 11 for 500 rows. Neither
preset has been run against its live service. What a preset does not read is stated in its scope.
