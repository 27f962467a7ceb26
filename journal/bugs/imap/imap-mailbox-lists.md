# Mailboxes that were not searched

- With `mailboxes_prefix`, the list of mailboxes was kept for a minute, so a page could omit a new one and be complete. The project's own
  manual said so. Each page and count lists them, at the cost of a round trip. A bookmark or a record needs none if its mailboxes are known.
  Test: `TestNewMailboxIsSearchedAtOnce`.
- An independent test of the operator's tools found that a null `mailboxes` or an empty `mailboxes_file` counted as absent, so the master user's own
  account was searched. A trailing comment or a no-break space became part of a name. Empty settings, and lines with separators, are refused; comments and
  invisible characters are removed. Tests: `TestInvalidConfiguration` and `TestMailboxesFileHasCommentsAndInvisibleCharacters`.
