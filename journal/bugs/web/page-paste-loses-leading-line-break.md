# A paste lost its leading line break

Found by a review of the query box. An address that was pasted with a line break after another was joined to it by AND.

- **Cause:** only line breaks inside the pasted text were kept, and the input turns the others into spaces.
- **Fix:** a leading line break is kept too. It costs nothing.
- **Test:** "an address that is pasted after a line break extends the list" in web/test/browser/input.test.js.
