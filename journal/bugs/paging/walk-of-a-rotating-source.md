# The walk of a source that rotates with each request does not end

- **Found by:** a test of REST sources that change between requests.
- **How it shows:** Before each request the first row expires and a new one arrives. Every page has new rows, but the walk never reaches the end.
- **Cause:** Replies overlap by one row, so after a shift the next one lacks the anchor. The replay finds it near the end of the same reply as before,
  and gains only as many rows as have expired. With opaque cursors, the request for a cursor inside the first reply never matches that reply.
- **Open:** No fix was built. For offsets, the overlap would have to grow with the last shift. For opaque cursors, a shifted prefix could be accepted by its last row.
- **Test:** `TestWalkOfARotatingSourceEnds` is expected to fail.
