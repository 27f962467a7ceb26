# A deferred unordered source lost rows to a chance match of its anchor

- **Found by:** new seeds of the random tests of the engine.
- **How it showed:** After deletions before the position, 20 to 36 unchanged rows were missing. The source was listed as unverified.
- **Cause:** A full token holds 16 bits of the anchor's hash. Another row had those bits at or near the expected index, and was accepted although the same reply held the anchor.
- **Fix:** A row with other content at the expected index gives way to an unedited one with the hash. A shifted row without known neighbors counts only if no other row of the window has the hash.
- **Open:** A chance match is still accepted if the window lacks the anchor, or if it is at the expected index with the same byte of the content hash. To doubt that would mark or refuse unchanged sources.
- **Test:** The seeds 9002921 and 9007590 of `TestChangesInDeferredSources`.
