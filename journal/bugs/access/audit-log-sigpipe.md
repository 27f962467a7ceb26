# A node died when the reader of its output exited

- **Found by:** an independent test of the operator's tools.
- **Symptom:** With `audit_log: stdout`, the next search ended the node with signal 13.
- **Cause:** Go ends a process on EPIPE at descriptors 1 and 2 unless SIGPIPE is handled.
- **Fix:** Nodes and gateways handle it. The write fails, and the request is refused.
- **Cost:** None.
- **Test:** `TestNodeOutlivesTheReaderOfItsOutput`.
