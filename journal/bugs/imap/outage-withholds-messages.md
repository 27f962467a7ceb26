# An outage of the server passed as withheld messages

- **Found by:** an independent test of the fix for [one unavailable message](unavailable-message.md).
- **How it showed:** While a server answered `NO [UNAVAILABLE]` to every FETCH, a walk passed both messages of a small folder as withheld. An outage of 8 commands withheld 6 of 6 messages.
- **Cause:** A folder with fewer than three messages, or on a server with `UIDONLY`, was not probed. The probe followed the last attempt, so it missed an outage that had just ended.
- **Fix:** After that code, a probe also precedes the last attempt, for dates too. It covers a small folder, then up to three other folders, and uses UIDs where the server requires them.
- **Cost:** An unavailable message takes one more round trip. If it is the only message that can be probed, the source is `rate_limited`.
- **Test:** `TestOutageOfAnyLengthWithholdsNoMessage`, `TestUnavailableMessageOfASmallFolderIsWithheld`.
