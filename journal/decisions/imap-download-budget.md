# A daily download budget for Gmail

## Problem

A search for a word downloads every message that its other terms leave, and nothing is cached. Google suspends an account that exceeds its IMAP
bandwidth (support.google.com/a/answer/2751577). Copies of Google's table, such as sharingsupport.cloudhq.net/gmail-bandwidth-limits, give
2,500 MB of downloads a day; Google's own table was not available to check. One search of a large mailbox, or a few of a small one, could lock
its owner out. Each label also showed its messages again, which multiplied the downloads.

## Options

| Option | Why it was or was not chosen |
| --- | --- |
| Let Gmail search the words (`X-GM-RAW`). | Its index is no superset of our matches, so it would lose rows. |
| Count the bytes in the token. | It is exact for one walk and needs no state, but users, counts and repeated searches each start at zero. |
| Refuse a walk on its first page if the whole mailbox exceeds the limit. | It refuses a common word that fills its page from 50 messages, and allows ten scans of 1 GB. |
| Count the bytes of each account in the process that reads it, and reserve each download by its sizes. | Chosen. In a fleet with `peers` one node holds all connections of an account, so its count covers all users. |
| Share the count between nodes, or store it. | It would survive a restart, but a node keeps no state, and a lost count costs no row. Not built. |

## Design

- The socket's bytes are counted, so headers, keys and retries count too. 25 hourly slots cover any 24 hours, since Google does not say when its day starts.
- A download first fetches `RFC822.SIZE`, and reserves the sum while it runs. That costs one round trip, and the prefetch beside the search is off. Only accounts with a budget pay this.
- The first estimate was the sum of the sizes. A test with 20 messages of 99 kB received 3.3 MB, because the second FETCH of a message repeats its first 64 KiB. The estimate now adds that.
- The default is 2,000 MB, which leaves 500 MB to the owner's clients and to downloads whose size is unknown beforehand. Scans may use 90% of it.
- The refusal is `overlong_page`. `rate_limited` is retried, and lowers the request rate of all mailboxes of the source.

## Labels

A search reads All Mail, Trash and Spam. Removing the labels from the listing would have broken stored bookmarks: a cursor holds sums over all
folders of its walk, and ids and locators name label folders. So the labels stay in the walk, which passes over them without a search.
A query on `folder` or `id` still reads them, since `folder:INBOX` would otherwise find nothing.
