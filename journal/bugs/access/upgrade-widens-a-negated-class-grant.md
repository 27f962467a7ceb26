# An upgrade widened a grant with `[!f]`

- **Found by:** a review of the fix for negated classes.
- **How it showed:** `mail-[!f]*` grants `mail-fr` under `dfc307c`. The next version granted `mail-de` instead, without a sign.
- **Cause:** The undocumented form changed its meaning, and a file does not say for which release it was written.
- **Fix:** A grant in which `[!` adds a source is refused. The error gives both spellings that all releases read alike.
- **Cost:** Such a file needs one edit before the upgrade; `fedsearch check` reports it.
- **Test:** `TestGrantThatAnUpgradeWouldWidenIsRefused`.
