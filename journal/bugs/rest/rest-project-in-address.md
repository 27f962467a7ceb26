# A search continued in another project of a REST source

- **Found by:** an independent test of exports and the operator's tools.
- **How it showed:** `url` changed from `/projects/alpha` to `/projects/beta` under a checkpoint. The export had 2,000 rows of one and 1,000 of the other, as complete. `key` and `folder_token` did the same.
- **Cause:** An address and a credential must not void a position, and these settings can be either.
- **Fix:** The name after a segment such as `projects`, and a parameter such as `folder_token`, form the source's scope. A new walk stores its hash in an optional
  column of the plan, which released nodes ignore, so stored tokens open and the format stays. A gateway adds the scope to the format of a new stream.
- **Cost:** Up to two bytes of a token for each REST source with a scope. A proxy prefix of that form, such as `/teams/legal`, counts as a scope. A released gateway refuses
  a stream with a scope that a new one began.
- **Test:** `TestProjectInAnAddressOrUnderTheNameOfACredentialIsPinned`, `TestOnlyTheScopeInAURLIsPinned`, `TestChangeOfTheProjectInAURLIsRefused`, `TestGatewayStreamWithoutAScopeHashContinues`

## Still open
`TestProjectInAnUnlabelledSegmentOrAKeyIsPinned` is expected to fail. Let `url` change from `/alpha` to `/beta`. In one history these are two projects. In the other, one
project got a new proxy prefix, and its rows were edited to those that beta has in the first. The entries, the token and every reply are equal. The first must be refused and
the second must continue, so no rule serves both. The same holds for a rotated `key`.

A gateway does not notice the first scope of an entry, since a stream without one has the format of a released gateway, which must continue.
