# A phrase matched across the plain and the HTML part of a mail

- **Found by:** an independent test of queries and matching.
- **How it showed:** `privileged W/5 kickback` certainly matched a mail that begins with one word and ends with the other, so its `NOT` lost that mail.
- **Cause:** The alternatives are joined into one value, so the end of the first was next to the start of the second.
- **Fix:** The readings of the row hold the offset of the join, and the matcher divides the value there. The value itself is unchanged, because ledgers hash it.
- **Cost:** Stored searches lose these false matches too. Beyond 16 joins in a field, the rest is read whole.
- **Test:** `TestOnlyAlternativePartsHaveABoundaryBetweenThem`, `TestNoTermMatchesAcrossABoundaryInAnyRowSize`
