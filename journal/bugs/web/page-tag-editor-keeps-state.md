# The tag editor kept an unsent tag and the button of an unused one

Found by an independent test of the web page.

- **Cause:** its elements outlast a row, and the list of tags only grows so that their keys stay.
- **Fix:** another row clears the text, and hides the buttons of unused tags.
- **Test:** "the next row has neither…" in web/test/browser/controls.test.js.
