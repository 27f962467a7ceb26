# Some REST parameters were classified wrongly for bookmarks

Found by an independent test of the fixes to mail, files and REST.

After a new value of `client_id`, `credit_limit` or `filter[token]`, a bookmark lost 30 of 30 rows and reported the end. A new `serviceKey`, `admin_key` or
`AWSAccessKeyId` voided it. The name patterns took the former for credentials or page sizes, and lacked the latter.

A name below a condition is pinned, as is a `client_id` without a `client_secret`, and `limit` after an unknown word. The cost is that a page size named
`filter[limit]`, or a lone `client_id` that is a credential, voids bookmarks when it changes.

Test: `TestParameterIsPinnedUnlessItIsACredentialOrALimit`.
