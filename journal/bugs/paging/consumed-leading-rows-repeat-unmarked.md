# Consumed leading rows repeated without the mark

- **Found by:** new seeds of `TestChangesAroundRunsOfHiddenTimes`.
- **How it showed:** A row whose time the source leaves out came twice (seeds 91008721, 92013081, 92031615). So did a reordered tie (92019797).
- **Cause:** An inserted time before such a row gives it a later key, and only rows that were consumed with an inferred key turned the marks on. A reply that starts with such a row does not show where the ties start, so only the anchor was compared.
- **Fix:** Consumed leading rows turn the marks on too. The digest is compared whenever the reply holds enough ties.
- **Cost:** After a change at the position, later rows without a time are marked in a source that has leading rows.
- **Test:** Those seeds
