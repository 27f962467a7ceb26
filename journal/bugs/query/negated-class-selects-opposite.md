# `[!f]` selected the opposite sources, and a grant ignored its exclusions

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `mail-[!f]*` searched or granted only `mail-fr`. The grant `["mail-*", "-mail-fr"]` included `mail-fr`.
- **Cause:** `path.Match` negates a class only with `^`, and grants did not use the package that reads lists of sources.
- **Fix:** `[!` negates a class, and grants use `namepattern`. A list of exclusions alone grants nothing.
- **Cost:** A stored exclusion begins to apply. A grant that `[!` would widen [is refused](../access/upgrade-widens-a-negated-class-grant.md).
- **Test:** `TestNegatedClassSelectsTheOtherNames`, `TestExclusionNarrowsAGrantAndGrantsNothingAlone`.
