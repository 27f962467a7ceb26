# Parts of an Outlook item were neither searched nor listed

- **Found by:** an independent test of the connectors and file formats.
- **How it showed:** The Reply-To address of an item without a transport header matched nothing, nor did the members of a distribution list. In an RTF body, `kickback{\super 1}` did not match `kickback`.
- **Cause:** Those addresses are only in binary entry ids, which were not read. The runs of an RTF body were joined without their styles.
- **Fix:** One-off entry ids give the header `Reply-To` and the members. A body with a tracked change, a footnote mark or a change of style inside a word is written again with its styles, so the text of such an item has it twice.
- **Test:** `TestSearchesTheReplyAddressOfAnOutlookItemWithoutATransportHeader`, `TestSearchesTheMembersOfAnOutlookDistributionList`, `TestSeparatesASuperscriptInTheRTFBodyOfAnOutlookItem`, `FuzzOutlookEntryList`.
