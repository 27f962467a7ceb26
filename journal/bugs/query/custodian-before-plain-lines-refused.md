# `custodian:dana` before two plain lines was refused

- **Found by:** an independent test of the fixes of queries.
- **How it showed:** The lines `custodian:dana`, `kickback` and `bribe` were refused as a pasted list, and so was a passage of seven lines. Release 0.7.0 joined them with AND.
- **Cause:** A pasted column of custodians has the same form, and only the number of lines counted.
- **Fix:** A line of words in lower case after the field, or a mean of over four words to a line and between commas, gives a notice in place of the refusal.
- **Cost:** The column `custodian:alice`, `bob`, `carol` has only that notice. Seven short lines, and `-draft` before two plain lines, stay refused, since a list is their likelier reading.
- **Test:** `TestCustodianBeforeTwoPlainLinesKeepsItsMeaning`, `TestBrokenListIsRefusedAtItsFault`
