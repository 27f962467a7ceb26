# The exit of an owner cut downloads and blamed the source

- **Found by:** independent tests of faults and of access.
- **Symptom:** After SIGTERM, a download through the owner was cut after 5 s. After a kill, the answer was 502 `invalid_response`.
- **Cause:** Requests of peers got only `source_timeout` to end, and the failure of a link was taken for one of the source.
- **Fix:** They get the same `source_timeout` + 30 s as clients. A failed link is 503 `overloaded`.
- **Cost:** An owner may take 30 s longer to exit.
- **Test:** `TestDrainingOwnerServesADownloadForLongerThanSourceTimeout`, `TestDownloadThroughAKilledOwnerBlamesNoSource`.
