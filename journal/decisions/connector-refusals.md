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
A closed index under a pattern still refuses its source, and the failure names it. A row that stands for it, as for a mailbox, was weighed on paper and not built. The documents of all indexes share one order, so
an index has no position of its own, and the row could only come at one end of the walk. An index that closes after that end would lose its documents with no sign, unless each position held the set of closed
indexes and the page was refused on a change. That is today's refusal again. Excluding the index in `index` searches the others, and the scope of each manifest then states the exclusion.
