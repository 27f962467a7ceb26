# A click was lost if the total arrived while the button was down

A browser test of clicks failed now and then in CI. A loop that recorded the mouse events showed the rows 27 pixels lower at the release.

- **Cause:** a total with remarks takes more lines and moves the rows, and a browser sends no click to a row that the pointer has left.
- **Fix:** a release at the position of the press opens the pressed row, wherever that is by then.
- **Test:** "a click opens its row although the total moves the rows…" in web/test/browser/review.test.js.
