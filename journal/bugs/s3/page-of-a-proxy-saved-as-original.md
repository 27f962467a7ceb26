# The page of a proxy was saved as the original of an object

Found by `TestOutputHasEachItemOrSaysThatItLacksIt`. A download that was answered with status 200 and a sign-in page became the native and the text of a complete production.

Cause: a search recognized such a reply by its length and its lack of a version, but the request for an original did not.

Fix: both use `isSubstitute`. It costs no request.

Test: `TestPageOfAProxyIsNotTheOriginalOfAnObject`.
