# `?` was no wildcard in a path

- **Found by:** an independent test of queries and connectors.
- **How it showed:** `path:Archive/202?` matched nothing, and the keyword `Wei?` missed `Weiß`.
- **Cause:** Any `/` or `=` made a value a URL, and keywords lacked the reading of `ß` as one letter.
- **Fix:** Only a scheme or a parameter makes a URL, and both kinds of field share that reading. New searches use a third grammar, which their tokens name, so stored bookmarks keep their filters.
- **Cost:** None.
- **Test:** `TestQuestionMarkIsAWildcardInAPath`
