# Open: two parts of an Outlook item are neither searched nor listed

- **Found by:** an independent test of the connectors and file formats.
- **How it shows:** The Reply-To address of an item without a transport header matches nothing. In an RTF body, `kickback{\super 1}` does not match `kickback`.
- **Cause:** The address is only in the binary property 0x004F, which `addParties` does not read. `readRichText` joins the runs without their styles.
- **Attempt:** None yet.
- **Test:** `TestSearchesTheReplyAddressOfAnOutlookItemWithoutATransportHeader` and `TestSeparatesASuperscriptInTheRTFBodyOfAnOutlookItem` are expected to fail.
