# An escaped tab was read as a Windows account, and a quoted account was not

- **Found by:** an independent test of the fixes to text extraction.
- **How it showed:** `ERROR\tkickback` missed `kickback`, and `'CORP\rsmith'` matched `smith`.
- **Cause:** The pattern of an account accepted `\t`, and required spaces around it.
- **Fix:** It accepts only `\r`, anywhere outside JSON.
- **Cost:** `CORP\tsmith` matches `smith`, since it has the form of an escape. `TestEscapesInAMailLoseNoRowUnderNot/account.eml` is expected to fail.
- **Test:** `TestFurtherReadingsHideNoMatch/tab_after_capitals.eml`, `TestFurtherReadingsLoseNoRowUnderNot/quoted_accounts.eml`
