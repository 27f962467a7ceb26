# When one request of a reply fails

## An object that S3 refuses
An object whose download was refused became unsearchable, and one that gave `NoSuchKey` counted as deleted. If the refusal later passed, the
object was neither found by the search nor listed by `unsearchable:true`, and the export still said that it was complete.

| option | outcome |
| --- | --- |
| Refuse the page | One object with its own access rule would block the bucket for ever. |
| Return the object as a match of every word | The results would hold rows that do not match, and stored walks would change. |
| **Confirm the refusal** | Chosen. Codes that name a passing cause are retried and then refuse the page. Any other refusal must occur four times, and another object must be readable afterwards. `NoSuchKey` means a deletion only if a new listing agrees. |

A refusal of one object that outlasts the four requests and then ends is still missed. Closing that gap needs a count of the unsearchable
rows that a walk has scanned.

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
would block the source, and a row for each in `*` would shift stored walks. So a search that names one is refused, `unsearchable:true` gives a
row for each, and every page carries a notice.
