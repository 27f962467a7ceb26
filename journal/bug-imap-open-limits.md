# Open bugs of the IMAP source

Each has a test in internal/source/imap that is expected to fail. The id was found by an independent test of the operator's tools, the last one
while fixing large messages, and the others come from the project's manual.

- **Moves into many finished folders end an interleave** (`TestWalkSurvivesMovesIntoManyFolders`). To go on, the cursor must give the last read UID of
  every finished folder. With more folders than it has bits, two histories share a cursor and a final server, and need different rows.
- **A moved copy is skipped or repeated in a time order** (`TestMovedCopyComesOnce`). The cursor follows the copy in folder B. Either A's copy was delivered
  and C's is then deleted, or A had none and C's is then moved there. The cursor and the server are equal, and only the second history needs another row.
- **The digest of withheld dates has 7 bits** (`TestDigestSeparatesAllSetsOfWithheldDates`). The cursor cannot grow, since a node's stored entry for a
  gateway bounds it. A change from or to no withheld date is always noticed.
- **`server_search: text` and `trust_server_dates` lose matches** (`TestServerSearchOfTextLosesNoMatch`, `TestTrustedServerDatesLoseNoMatch`). Markup can split
  a word anywhere, and nothing tells which dates a server failed to read. The only fix is to download what the server would exclude, which is the default.
- **A bare UID opens another message after a new UIDVALIDITY** (`TestIDOfReplacedFolderOpensNoOtherMessage`). The request for the old message equals that for the
  new one. Other ids would break stored exports and tokens. Exports compare the Message-ID before they save an original.
- **A query that does not read the body shows a malformed part as the server describes it** (`TestRowOfHeaderQueryShowsMalformedPart`). No match depends on that.
  BODYSTRUCTURE has no sign of the fault, so the fix is a second round trip for nearly every page and bookmark, or the download of every attachment. Neither was built.
