# An account with a number or a capital was read as an escape

- **Found by:** an independent test of the fixes to text extraction.
- **How it showed:** `CORP\r123456` matched `123456`, and `CORP\rSmith` matched `smith`, so the negations omitted the mail.
- **Cause:** The pattern of an account required a lower-case letter after `\r`.
- **Fix:** It accepts any ASCII letter or digit, and the underscore.
- **Cost:** Outside JSON, `TOTAL\r4711` no longer matches `4711` unless its line has another escape. It has the form of an account, so no rule serves both.
  `TestReturnAfterCapitalsHidesNoMatch` is expected to fail.
- **Test:** `TestFurtherReadingsLoseNoRowUnderNot/numbered_account.eml`
