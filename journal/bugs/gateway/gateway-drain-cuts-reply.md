# A gateway's drain cut a healthy reply

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A reply of 45 s failed with `unreachable` after SIGTERM.
- **Cause:** The drain allowed for `source_timeout`, although a reply may take a minute.
- **Fix:** It allows for the longest reply.
- **Cost:** A drain can take 56 s longer.
- **Test:** `TestDrainFinishesAReplyThatExceedsTheSourceTimeout`.
