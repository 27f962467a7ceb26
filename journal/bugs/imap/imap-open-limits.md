# Open bugs of the IMAP source

The id was found by an independent test of the operator's tools, and the other comes from the project's manual.

- **An interleave cannot continue exactly after moves into many finished folders,** so it [reads the mailbox again](imap-mailbox-read-again.md). To go on exactly, the cursor must give the last read UID of
  every finished folder. With more folders than it has bits, two histories share a cursor and a final server, and need different rows.
- **A bare UID opens another message after a new UIDVALIDITY** (`TestIDOfReplacedFolderOpensNoOtherMessage`). The request for the old message equals that for the
  new one. On Dovecot and Cyrus, both messages have the id `1`; a source of all folders has the UIDVALIDITY in its ids, and answers `not_found`.
  Other ids would break stored exports and tokens. Exports compare the Message-ID before they save an original.

## Why the id cannot be checked
The id of a message in a source of one folder is its UID, in the manual and in the rows of stored tokens. Take two histories:

1. The folder has the UIDVALIDITY 1 and the message A with UID 1. A user stores its link. The folder is replaced by one with the UIDVALIDITY 2 and the message B with UID 1.
2. The folder has always had the UIDVALIDITY 2 and the message B. A user stores its link.

Both links are the same request. The configuration and every reply of the server are equal too, and a node keeps no state. The first must be refused and the second must
open B, so no node can answer both. Only other ids separate them, and those would give one message different ids in the exports of two releases. A `url` that ends in `/*` has such ids.
