# Browser tests depended on timing

Found by running the browser tests on two starved cores and with `RANDOM_DELAY_MILLISECONDS`. The page was right in each case.

| Cause | Fix |
| --- | --- |
| A test aborted a request before the route that was to hold it had seen it. The route then held the next request. | `holdRequest` reports the interception, and the test waits for it. |
| Chromium's limit on history updates ended between two moves, which gave one more history entry. | The test ignores the updates itself. Another test keeps the real limit, and waits for the last address. |
| A test checked that a row is in view before the total and the Export button had appeared, which move the rows in a narrow window. | It waits for both first. |
| A test changed a source or the clock while a prefetch was in flight, and expected Next to repeat that request. | `waitUntilPrefetched` waits until the page has read the response. |
| A test took exact hits for the answer to the source panel's request, but the search's count also supplies them. | It waits until the panel is not busy. |
