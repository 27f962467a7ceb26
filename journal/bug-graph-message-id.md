# A Message-ID found no message in Graph

- **Found:** An independent test of the connectors. `message_id:a@b` and `message_id:<a@b>` found the message only in IMAP.
- **Cause:** Graph's value has angle brackets, which a query drops unless they are quoted.
- **Fix:** The field holds both forms, so that stored queries with quoted brackets keep their rows.
- **Cost:** `message_id` is an array in the rows of this preset.
- **Test:** `TestGraphMessageIDIsFoundWithAndWithoutBrackets`.
