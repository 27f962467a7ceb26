# Next moved, arrow keys did nothing, and controls covered text

Found by an independent test of the web page. On a phone, a notice left room for fewer than two rows, and long tags left the screen.

- **Cause:** the toolbar wrapped by the length of its text, an open row kept every arrow key, and its controls and the phone's header were fixed over the content.
- **Fix:** the width of the paging controls is independent of their text, an arrow key that cannot scroll moves on, and a phone scrolls as a whole.
- **Test:** web/test/browser/controls.test.js.
