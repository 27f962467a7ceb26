# An old timeout made a node name a source that had recovered

- **Found by:** a series of runs of `e2e/promises` on two shared cores.
- **How it showed:** About 6 s after a hang had ended, a page named the source with `timeout` after 133 ms of silence.
- **Cause:** Only a reply to the node itself ended the short timeout. It lasted for 5 s without a request, and for pages with `allow_incomplete` for ever, so the first reply that was slightly late failed.
- **Fix:** A read waits for at least as long as the outage had gone unconfirmed when it was sent.
- **Cost:** On a node that seldom reads a source that is still hanging, a new search waits up to `source_timeout` again.
- **Test:** `TestEarlierTimeoutDoesNotCutShortASourceThatHasRecovered`.

The promise checker could also reject a right result: a request that hangs outlasts the fault by up to 5 s, and the checker allowed 3 s.
It records those requests, and accepts a later `timeout` only if the page took at least as long as the last of them was past.
