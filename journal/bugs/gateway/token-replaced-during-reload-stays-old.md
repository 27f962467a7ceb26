# A gateway token that was replaced during a reload stayed old

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After the rotation, every source of the site failed with status 401 until the node was restarted.
- **Cause:** The client read the token, and the key of the pool was computed from a second read. Each later reload shared the client with the old token.
- **Fix:** The key covers each file as it was before and after the client has read it.
- **Cost:** None.
- **Test:** `TestClientThatHasReadAReplacedTokenIsNotShared`.
