# Rows that arrived after a short last page refused a healthy REST source

- **Found:** An independent test of the paging core. The error advised changing a correct `max_page_size`.
- **Cause:** A short page and a following page with rows passed for a clamped limit.
- **Fix:** The page is read up to three times before it is refused.
- **Cost:** Up to four more requests before a true refusal.
- **Test:** `TestRowsThatArriveAfterAShortLastPageAreRead`.
