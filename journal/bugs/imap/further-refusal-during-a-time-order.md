# A time order passed over a briefly refused folder

- **Found by:** an independent test of the fixes to IMAP.
- **How it showed:** One folder was refused for good. While a second was refused for two pages, a time order passed 19 of its 30 messages, after a withheld row. 0.7.0 refused those pages and then delivered all.
- **Cause:** Every cursor with a digest [continued after an interruption row](imap-refusal-ends-during-a-time-order.md), although the end of the further refusal restores that digest.
- **Fix:** The page is refused if a subset of the present refusals has the cursor's digest. All subsets of up to 12 folders and mailboxes are tried, and beyond that the 2,048 smallest and largest.
- **Cost:** A further refusal that never ends needs a restart of the source, as it does in a walk that has met none.
- **What remains:** The walk continues after the row if its position is among copies of which a delivered one is now refused, or if a mailbox with a refused folder is now refused as a whole.
- **Test:** `TestTimeOrderThatHasMetARefusalWaitsForTheEndOfAFurtherOne`.
