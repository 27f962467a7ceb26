# A search that named a retired source could not be repeated

Found by an independent test of the page. "Search again" ended at "The request is not valid", with no action. So did a click on a month.

- **Cause:** the server names an unknown source only in the text of its refusal, so the page had no source to offer an action for.
- **Fix:** after such a refusal the page compares the selection with `/v1/sources`, names each missing source, and offers "Search without it". That costs one request.
- **Tests:** the last three in web/test/browser/consistency.test.js.
