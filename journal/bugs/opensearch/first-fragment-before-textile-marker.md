# A word was missed if Textile's `_]` followed its first letters inside a term

- **Found by:** a seeded comparison of the pushed filter with the matcher, on a real server.
- **How it showed:** `stand` missed `x.st_]and`, with no sign. It took a short first fragment, another word or a reference before it in the same term, and that marker after it.
- **Cause:** The analyzer keeps the underscore in the term. Every expression for a fragment allowed for it, except those for a first fragment that only common letters follow.
- **Fix:** Those expressions accept the underscore too. A walk that began before token format 7 keeps its query, because the turns of an interleave count hits.
- **Cost:** None was measured.
- **Test:** `TestWordInsideALongTermIsFound`.
