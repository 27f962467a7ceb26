# Empty replies with new cursors gave empty pages almost without end

- **Found by:** a review of the documented limits.
- **How it showed:** A walk reported `cursor_loop` only after 1,048,576 empty replies.
- **Cause:** They shared a bound with the replies of a replay, which must allow for any depth.
- **Fix:** Outside a replay, 10,000 empty replies are a loop if the next 32 are empty too. From the 64th on, each request has the greatest limit, so that a
  source that applies the limit before its filter gets as far as it can.
- **Cost:** A healthy source with a longer run is refused. Up to any bound, it answers as an endless one does.
- **Test:** `TestEndlessEmptyRepliesAreRefusedWithinAThousandPages`, `TestEmptyReplies`.
