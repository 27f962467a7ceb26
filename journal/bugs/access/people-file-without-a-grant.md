# A user without any grant could read the people file

- **Found by:** an independent test of the operator's tools and access control.
- **How it showed:** `GET /v1/people` gave names and private addresses to any account of the provider, with no audit line.
- **Cause:** The file belongs to no source, so no check of grants covered it. The explanation of a colleague's token with every source dropped showed the identifiers of its people too.
- **Fix:** Both need a grant of at least one source. A lookup that finds people and a refused one are audited.
- **Test:** `TestPeopleFileNeedsAGrantAndIsAudited`.
