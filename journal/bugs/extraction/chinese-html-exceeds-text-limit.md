# A mailbox of Chinese HTML mail exceeded the text limit

- **Found by:** an independent test of the fixes to extraction.
- **How it showed:** An mbox of 4,000 mails with a span around each number, as Outlook writes them, was listed as `too large`.
- **Cause:** The edges of those spans were read in every combination, which made the text almost nine times as long.
- **Fix:** An edge beside a script without spaces is left out, since a search matches there either way.
- **Cost:** A Chinese phrase that is typed with a space does not match where only some of its spans separate words. Korean keeps its combinations, up to 16 KiB for each mail.
- **Test:** `TestElementsInUnspacedTextHaveNoMixedReadings`
