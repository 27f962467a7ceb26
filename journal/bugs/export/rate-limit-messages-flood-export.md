# Retry messages flooded an export of originals

- **Found by:** an independent test of exports.
- **Symptom:** With the default `user_limits`, 8,000 mails gave 972 messages.
- **Cause:** Each of the concurrent downloads reported each status 429.
- **Fix:** The command reports that status once a minute.
- **Cost:** None.
- **Test:** `TestRepeatedRateLimitIsReportedOnce`.
