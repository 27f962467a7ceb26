# Deletions hid arrivals from the page

Found while fixing the page's change notice. Ten rows arrived behind the position and ten that were read were deleted. The last page said "120 rows in total" with no notice.

- **Cause:** the page compared only the number of rows with the count.
- **Fix:** if the tab has shown every page and the count shows no arrival, the last page reads the search again and reports a row that was not shown.
- **Cost:** one more read of the search, at 1,000 rows a request, for each count that its last page is shown with. The audit log has those requests.
- **Tests:** "arrivals are reported although…" and "Recount reports one arrival…" in web/test/browser/changed-rows.test.js. The random steps assert that the notice never comes on unchanged sources.

It is open for a review that resumes from a bookmark, with an expected failure in that file. A bookmark does not say which rows came before it.
A checksum of them in the address would, but then each opening of a last page would download every row, and the audit log would list rows that its user never saw. That was not built.
