# The words of distant URLs formed a phrase

- **Found by:** an independent test of the fixes to text extraction.
- **How it showed:** `a%2520wire other words transfer%2520b` matched `"wire transfer"`, and a phrase in a link with spaces was missed.
- **Cause:** Only the words with nested escapes were decoded again, one after another.
- **Fix:** The text between them is kept, and a link is one word.
- **Cost:** A longer text for a line with several such URLs.
- **Test:** `TestFurtherReadingsLoseNoRowUnderNot/distant_urls.txt`, `TestFurtherReadingsHideNoMatch/link_with_spaces.html`
