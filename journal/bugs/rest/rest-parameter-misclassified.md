# REST parameters were pinned or exempted by the wrong names

- **Found by:** an independent test of the pinned settings.
- **Symptom:** After a change of `spaceKey`, `project_key` or a parameter in `url`, a bookmark ended without its 30 remaining rows. A new
  `passwd`, `alf_ticket` or `timeout` voided it.
- **Cause:** Every name that ends in `key` passed for a credential, few other spellings did, and all of `url` passed for an address.
- **Fix:** Names are split into words and matched against narrower lists. The query of `url`, headers that name a scope, lists of searched
  fields and the order of a sort list are pinned.
- **Cost:** A name that can be a credential or a filter, such as `user` or `session_id`, is pinned.
- **Test:** `TestParameterIsPinnedUnlessItIsACredentialOrALimit`.
