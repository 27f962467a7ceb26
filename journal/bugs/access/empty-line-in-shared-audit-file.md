# Nodes that share an audit file wrote an empty line

- **Found by:** an independent test of the operator's tools.
- **How it showed:** The file of three nodes had an empty line.
- **Cause:** A file grows in steps during one write. A node took the start of another's line for the fragment of a failed write, and terminated it.
- **Fix:** A node first waits up to 200 ms for the line to end. A lock would let a paused node stall the others.
- **Cost:** 200 ms, once for each real fragment. A write that stalls for longer can still be followed by an empty line.
- **Test:** `TestLineThatAnotherProcessIsWritingIsNotTerminated`.
