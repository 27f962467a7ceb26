# An export that ends on an earlier node shows a credential, and is incomplete

- **Found by:** an independent test of the [redaction of earlier scopes](upgrade-redacts-a-scope-during-an-export.md).
- **How it showed:** An export with `request.path: /{api_token}/c` began on a later node and was resumed on `7bad3e9`. It had all 30,000 rows. Its manifest showed the
  token in `scope`, and said that the scope had changed. With a last run on a later node, it was complete and redacted.
- **Cause:** Only a placeholder in the final scope is used for redaction, and here that scope has none.
- **Fix:** Open, and not attempted. The command and the page would have to redact the final scope by the placeholders of the earlier ones.
- **Cost:** None.
- **Test:** `TestExportThatEndsOnANodeThatShowsACredentialIsComplete`, which is expected to fail.
