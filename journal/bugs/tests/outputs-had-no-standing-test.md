# Nothing compared the outputs of a search, or failed one item at each of their steps

Independent tests found the same two causes again and again in the clients: a second path that derives again what the first knew, and completeness as the default. `e2e/outputs` now tests both.

The test of omission found [the attachments](../export/production-never-repairs-attachments.md), [the tagged exports](../export/review-keeps-a-passing-fault.md) and [the page of a proxy](../s3/page-of-a-proxy-saved-as-original.md).
The test of parity found no difference in 35 queries. Two are intended: a count does not report withheld content that its query does not read, and a catch-up does not know the unread rows of a source that it could not check.

Each of these mutations failed a test with the default seed:

| Mutation | Test |
| --- | --- |
| Withheld rows leave an export complete, in the command or on the web page. | omission |
| A stream without its last line succeeds. | omission |
| A failed original is not recorded. | omission |
| The natives of a production are not verified. | lost files |
| The unread rows of the batches are not summed. | parity |
| The manifest lacks the notices. | parity |
| A production lacks the text of a ticket. | parity |
| The web page does not count unsearchable rows. | parity |

Not covered: IMAP folders, which need a real server, and the web page's check for new rows.
