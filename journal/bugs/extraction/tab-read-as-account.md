# An escaped tab was read as a Windows account, and a quoted account was not

- **Found by:** an independent test of the fixes to text extraction.
- **How it showed:** `ERROR\tkickback` missed `kickback`, and `'CORP\rsmith'` matched `smith`.
- **Cause:** The pattern of an account accepted `\t`, and required spaces around it.
- **Fix:** It accepts only `\r`, anywhere outside JSON.
- **Cost:** `CORP\tsmith` matches `smith`, since it has the form of an escape. `TestEscapesInAMailLoseNoRowUnderNot/account.eml` is expected to fail.
- **No fix:** `CORP\tsmith` and `ERROR\tkickback` differ only in the meaning of their words. A query and its negation are complements, so each reading loses
  one of the two mails from one of them. Accepting `\t` in the pattern was the first version, and hid the match.
- **Test:** `TestFurtherReadingsHideNoMatch/tab_after_capitals.eml`, `TestFurtherReadingsLoseNoRowUnderNot/quoted_accounts.eml`
