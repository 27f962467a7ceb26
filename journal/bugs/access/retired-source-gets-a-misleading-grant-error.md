# The exclusion of a retired source got a misleading error

- **Found by:** an independent test of the grants.
- **How it showed:** After mail-fr was removed, the file was refused with `did you mean "mail-de"?`.
- **Cause:** The error assumed a typing error.
- **Fix:** It also says to remove the exclusion of a retired source. The refusal stays: a node that starts cannot tell the two cases apart, and a reload must not accept a file that a restart refuses.
- **Cost:** None.
- **Test:** `TestGrantWithAnIneffectiveExclusionIsRefused`.
