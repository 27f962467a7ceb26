# A catch-up appended mail that the export had

Found by independent tests of exports and of operations. After `constants: {custodian: dana}` it appended a whole mailbox. After a new scope it appended each mail without a Message-ID that an
earlier release had exported.

Cause: the header hash included the custodian. And in a rescoped source the content hashes were compared, which cover other fields for a row without a UIDVALIDITY.

Fix: the custodian only pairs moves, and a mail with a known id needs only the same header.
A stored Go ledger of 0.7.0 keeps its hashes, so a mail is also compared by its header without a custodian. That covers a custodian that is added. One that changes stays open: the ledger has no
hash of the Message-ID alone, and a match by the content hash would drop a repeated notice that reuses its UID in a restored folder.

Tests: `TestKnownMailIsNotAddedAfterAChangeOfItsSource`, `TestEarlierLedgerKnowsMailThatHasGainedACustodian`, and the expected failure `TestEarlierLedgerKnowsMailWhoseCustodianHasChanged`.
