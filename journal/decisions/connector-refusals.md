# When one request of a reply fails

## An object that S3 refuses
An object whose download was refused became unsearchable, and one that gave `NoSuchKey` counted as deleted. If the refusal later passed, the
object was neither found by the search nor listed by `unsearchable:true`, and the export still said that it was complete.

| option | outcome |
| --- | --- |
| Refuse the page | One object with its own access rule would block the bucket for ever. |
| Confirm the refusal | Built first. A refusal must occur four times, and another object must be readable afterwards. One that lasted about 200 ms and then ended was still missed, and any longer wait only moves that limit. |
| Count the refused rows in the token | Not built. A count names no row, and it would have to pass through the owner, the gateway, the merge and the bookmark. |
| **Return the object as a possible match** | Chosen, after it had been rejected because results would hold rows that do not match. The confirmation stays, to keep such rows rare. |

The row names its missing fields in `unsearched_fields`, and the matcher assumes the best case for them. The mark is in the row and not in
`source.Row`, so the owner, the gateway and a count need no code for it. The cost is that a permanently refused row appears in every search
that it could match, also in a walk that an earlier release began. Causes that are known to last are exempt, since they can
cover most of a source: archived objects, the calendar entries of Exchange, and attachments that redirect to a store. A detail that is refused for every row is
not: "every row of this reply" depends on the page size, and also describes a short outage.

Looking for the same kind elsewhere found these:

- Exchange's notice has its own sender and no date, so the filter on headers dropped it from every search by person or date.
- In a time order, a message without any date ranked in 1970. A date range lost it, and so did a refusal that began or ended between two pages.
  The cursor now holds 7 bits of a digest of those messages, so 1 change in 126 among several such messages goes unnoticed.
- Status 500 for one row's content blocked the source for ever.

## Replies that a clock shortened
S3 and REST ended a reply after half of the timeout, and S3 also when memory was refused. The reply then depended on timing. Both now finish
the reply: the timeout measures silence, and a lack of memory only lowers the number of downloads in flight.

That made a reply of up to 1,000 requests all or nothing. The first fix retried each request three times inside the connector, which hid the 429
replies from the scheduler. The connector now reports each of them, and the scheduler paces the rest of the reply.

Mock servers 100 ms away, with a token bucket that the configuration does not declare; one run each:

| source | retries alone | with the report |
| --- | --- | --- |
| 1,500 objects, 200 requests a second | no row after 67 s and 29,108 requests | 8.4 s, 1,891 requests |
| 200 details, 20 a second, no `Retry-After` | no row after 67 s and 3,013 requests | 9.6 s, 221 requests |
| the same with `Retry-After: 1` | 18.7 s, 514 requests | 10.0 s, 221 requests |

## A reply without its array of rows
APIs that encode Protocol Buffers answer `{}` for an empty list, and others send an error with status 200. A reply counts as empty if it is
`{}` or has one of the declared paging members. The presets, whose APIs always send the array, refuse such a reply.

## Mailboxes that Graph does not serve
Graph gives one error for mailboxes that are on-premises, inactive or unlicensed, and any tenant may have such users. Refusing every search
would block the source, and a row for each in every search, which was tried, would give a hybrid tenant thousands and shift stored walks. So a
mailbox has a row if the query names it or reads `unsearchable`, or if the directory says that Graph should serve it. Every page carries a notice.
A passing refusal of a synchronized or a shared mailbox cannot be told from a permanent one, and is covered only by that notice.

## A closed index of OpenSearch
One closed index under a pattern or an alias refused its whole source. The documents of all indexes share one order, so an index has no position of its own, and a row for it can only come at one end of the
walk. That had been the reason not to build one: an index that closes after that end would lose its documents with no sign.

| option | outcome |
| --- | --- |
| Search the open indexes by their names | Not built. It would drop the filter of an alias, and an account may have the permission only for the alias. |
| Exclude the index, as in `cases-*,-cases-2019` | On OpenSearch 3.5 an exclusion applies only to the expansion of a wildcard. After a plain alias it is an unknown index. It is used for a read block, which `ignore_unavailable` does not cover. |
| **`ignore_unavailable`, only while the mappings show a closed index** | Chosen. Without a known closed index the search is strict, as before. |

That parameter would also hide a second index that closes later. So each such search must reach the expected number of shards, and the check of the UUIDs follows it even without a condition, in the same round trip.
The mappings show a closed index by the setting `verified_before_close`, which needs no further request or permission. An index that is closed without that setting still refuses the source.

One row, `(unread)`, names all those indexes. A row for each would put a thousand rows before every search of a cluster that closes its old indexes. It has no time and no searched field.

The set is part of the stream format, so a walk during which it changes is refused until the change is undone or the source is restarted. A token with a catalog and a frontier has no space for that format, and a walk from a
start time does not pass the row. Every page that is read beside an unreadable index therefore also lists the source as unverified.

An alias without a wildcard still refuses its source if one of its indexes has a read block. An unassigned shard stays a failure, since it is an outage.

The test of this found that a canceled request counted as the cluster's refusal of `_msearch`. The next page then took two round trips, and every later one did if the cancellation met the detection.
