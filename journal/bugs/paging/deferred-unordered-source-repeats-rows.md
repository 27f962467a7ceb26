# A deferred unordered source repeated its first rows without a mark

- **Found by:** an independent test of the engine, on the seed 6200062 of `TestChangesInDeferredSources`. It also fails on 521ee719.
- **How it showed:** A source that was read again from its start continued after its first row instead of row 72. The same fault could skip rows.
- **Cause:** The first row had the anchor's 16-bit hash by chance. An equal hash of the content counted as 7 further bits, but that of a row which does not match covers only its time, and the source had none.
- **Fix:** The content counts only if no row nearby has the same hash.
- **Cost:** In a full token, a scan of a source without distinct times recognizes an anchor without its neighbors only within 4 rows of its index. After a greater shift, the source restarts with marks or is refused.
- **Test:** `TestDeferredUnorderedSourceThatChangesMarksItsRepeats`.
