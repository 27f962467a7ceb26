# A draining process dropped the first request of each unused connection

- **Found by:** an independent test of a cluster under faults.
- **Symptom:** SIGTERM on one of two gateway replicas made a node name the source with `unreachable`.
- **Cause:** `http.Server.Shutdown` keeps a connection without a request for 5 s, and closes it without a reply when one arrives. A read used up its attempts on such warm connections.
- **Fix:** The drain closes them before `Shutdown`, so the client sees that they are closed before it sends.
- **Cost:** None.
- **Test:** `TestDrainClosesAnUnusedConnectionOnceItWouldGetNoReply`.
