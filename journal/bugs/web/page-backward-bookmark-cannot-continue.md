# "Continue without it" did nothing on the address of a previous page

Found by an independent test of the web page. The same refusal came again, and the review could not go on.

- **Cause:** the address held a backward token, which the server never continues without a source.
- **Fix:** the page asks for the preceding page, whose next token reads the same rows forward, and bookmarks that. A Previous from the server therefore takes two requests in sequence. The first page has no such token; it and stored backward addresses say so and offer the first page.
- **Test:** "the address of a page that Previous has reached…" in web/test/browser/paging.test.js.
