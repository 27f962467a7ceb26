# A long reply that fell silent on the owner's path named a healthy source

- **Found by:** an independent test of the fleet.
- **How it showed:** One reply stopped after its first rows. A page on the owner was [redirected](silent-owner-path-names-a-source.md) and served, but a page on any other node failed with `timeout` after twice `source_timeout`.
- **Cause:** The owner had already sent a chunk of the first attempt, so it dropped the rows of the redirected one and waited for a second timeout.
- **Fix:** The owner ends such a read as interrupted and marks its path as failed. The other node repeats the read, which then goes through a relay.
- **Cost:** A source that hangs in the middle of a reply on every path is still named after twice `source_timeout`, where 62fbb870 took one.
- **Test:** `TestForwardedReplyThatFallsSilentIsRepeatedThroughAnotherNode` and `TestForwardedReplyThatFallsSilentOnTwoPathsNamesTheSource`.
