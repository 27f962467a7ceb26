# The header and the footer of handouts were lost

- **Found by:** an independent test of the connectors and file formats.
- **How it showed:** A word in them matched nothing.
- **Cause:** Every placeholder of a master was taken for a prompt, but no slide repeats these two.
- **Fix:** Headers and footers of masters and layouts are searched.
- **Test:** `TestSearchesTheHeaderAndTheFooterOfHandoutsAndNotes`.
