# A reply that was cut four times changed the rows of a complete page

- **Found by:** an independent test of the gateways.
- **Symptom:** One token gave 22 or 15 rows on a page that ended with `scan_limit`. No row was lost.
- **Cause:** After three replays the node asked for the remainder, which starts a new iterator and counts the replies without a match from zero.
- **Fix:** A page replays its request for as long as new batches arrive, and the gateway omits the matches that the node has. After seven replays without a new batch, the source is named.
- **Cost:** Each replay reads the source again. A link that always cuts a reply after the same short time now fails a page with a long scan, which it used to serve in parts. Exports still ask for the remainder.
- **Test:** `TestReplyThatIsCutAgainAndAgainChangesNoPage`, `TestReplyThatIsCutSeveralTimesIsAskedForFromItsStart`, `TestReplyThatIsAlwaysCutAtTheSameBatchFailsItsStream`.
