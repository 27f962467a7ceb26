# Open bugs of the IMAP source

Each has a test in internal/source/imap that is expected to fail. The id was found by an independent test of the operator's tools,
and the other comes from the project's manual.

- **Moves into many finished folders end an interleave** (`TestWalkSurvivesMovesIntoManyFolders`). To go on, the cursor must give the last read UID of
  every finished folder. With more folders than it has bits, two histories share a cursor and a final server, and need different rows.
- **A bare UID opens another message after a new UIDVALIDITY** (`TestIDOfReplacedFolderOpensNoOtherMessage`). The request for the old message equals that for the
  new one. On Dovecot and Cyrus, both messages have the id `1`; a source of all folders has the UIDVALIDITY in its ids, and answers `not_found`.
  Other ids would break stored exports and tokens. Exports compare the Message-ID before they save an original.
