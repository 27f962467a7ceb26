# A Message-ID found no message in Graph

- **Found:** An independent test of the connectors. `message_id:a@b` and `message_id:<a@b>` found the message only in IMAP.
- **Cause:** Graph's value has angle brackets, which a query drops unless they are quoted.
- **Fix:** In query grammar 4, a value of `message_id` also matches in angle brackets. Stored tokens keep their grammar, and so their rows.
  A first fix put both forms into the row; an independent test of it found that an array breaks programs that read the documented string.
- **Cost:** Such a token has format 5. A field with `pushdown` is still compared as it is.
- **Test:** `TestGraphMessageIDIsFoundWithAndWithoutBrackets`, `TestOnlyGrammar4AddsBracketsToAMessageID`.
