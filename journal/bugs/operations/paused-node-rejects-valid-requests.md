# A paused or starved node answered valid requests with 400

- **Found by:** `TestFreshNodeStaysWithinMemoryLimit` on one core, at nice 12 beside three busy loops.
- **How it showed:** 56 of 100 callers got `connection reset` while they read a response. A node that was stopped for 11 s, while 100 new
  connections sent valid requests, gave 74 a plain 400 and reset 26. No client retries a 400.
- **Cause:** The 10 s for a header passed while the request lay unread in the socket. net/http had read 14 bytes to detect HTTP/2, and parsed those as the request line.
- **Fix:** The deadline is renewed once for each request if the socket has unread input. Otherwise the connection is closed without a status. The stopped
  node now serves all 100. The timeout of a body had the same fault: a node gave `invalid_request` and now gives `overloaded`. A gateway gave an empty reply
  with status 200, and now closes the connection.
- **Cost:** A client that keeps sending can take 20 s for a header.
- **Test:** `TestHeaderThatArrivedDuringAPauseIsServed`, `TestIncompleteHeaderIsClosedWithoutAStatusAtItsTimeout`, `TestTimeoutOfABodyCanBeRetried`,
  `TestTimeoutOfABodyClosesTheConnection`.
