# Merging tags and notes

## Problem

Tabs and colleagues edit one row without seeing each other, and exchange files in any order. A list of the last 50 revisions of the whole entry could
not tell a removed tag from one that was never set, and each merge made a new revision, so two merges of the same pair disagreed.

## Design

The tags, the note and the members of other programs are three multi-value registers (web/static/assets/model/register.js). Each has a vector clock and the
versions that no edit has replaced. A merge joins registers and makes no edit, so it is commutative, associative and idempotent. The tag `conflict` and a
combined note are only how several versions are shown. The next edit replaces all of them.

A line of the file has the shown values where `export --review` reads them, and the registers in `history`. A digest reveals that another program has
changed a value. Such a change, like a line without history, is named by its hash, so it is the same edit in every browser.

The browser's log holds changes of one tag or of the note, and each applies to the records before it. That needs no lock between tabs, and the append of
a closing tab waits for no read.

| Option | Why not |
| --- | --- |
| A register for each tag | "responsive" and "not responsive" would merge without a conflict. |
| The tag `conflict` for notes that differ | It would stop the production of a row on whose tags the reviewers agree. The menu lists such rows instead. |
| All revisions in a list | It grows with each pause in typing. A clock grows with each page load that edits the row. |

A line of 0.7.0 has one history for tags and note. So a colleague's note in such a file conflicts with a concurrent change of the tags, which errs on the safe side.
