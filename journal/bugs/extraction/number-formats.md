# A number format hid the value or the displayed text of a cell

- **Found by:** an independent test of mail, and a review of the known bugs.
- **Symptom:** `12500` was missed under `00000000` and `#,##0.00 CHF`. `(202) 555-0147` was missed under a telephone format.
- **Cause:** A cell had one reading, and any D, H or Y made its format a date.
- **Fix:** A section with a digit placeholder is a number. Both the value and the displayed digits are searched, also in OpenDocument.
- **Cost:** A further line of text for each reading of a formatted cell.
- **Test:** `TestSearchesANumberAsItsValueAndAsDisplayed`.
