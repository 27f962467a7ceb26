# A full token could not restart a reconfigured source

- **Found by:** an independent test of the promises, with a fuzzer.
- **How it showed:** `restart_sources` got `token_budget_exceeded`, with the advice to shorten the query, in an interleave of 300 sources and in a time order with a long query.
- **Cause:** The new plan of the source had to keep the whole reserve of the first page. That page weakens methods only until the reserve fits, so a large search has no byte to spare even with the query `*`.
- **Fix:** As a last resort, the new plan needs only the least form of a state, which has no cursor, and may leave out its scope hash. The remaining refusal advises `drop_sources`.
- **Cost:** The size bound of such a token holds for a million rows in each source instead of 268 million. Beyond that, a state that does not fit is refused by name.
- **Tried:** Using the bits that an interleave reserves for the fields of a time order. The worst states need them, since their sources exceed their own reserve by up to 260 bits.
- **Open:** A token that reserves no cursor and few positions, beside a query within about 10 bytes of the limit, has nothing to give up. A reserve for restarts would refuse queries that are accepted now.
  `TestFullTokenWithFewPositionsRestartsReconfiguredSources` is expected to fail.
- **Test:** `TestFullTokenRestartsReconfiguredSources`, `TestWorstStateFitsAfterTheGreatestRenewal`.
