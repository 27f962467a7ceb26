# `fedsearch check` failed every source behind an upgraded gateway

- **Found by:** an independent test of the upgrade from the fourth version.
- **How it showed:** Working entries were faults, at a step of the upgrade where the nodes would refuse new entries.
- **Cause:** The check compared the entry with the gateway's description, which has new optional members.
- **Fix:** An entry that differs only by those members gets advice.
- **Cost:** None.
- **Test:** `TestOutdatedEntryIsDiagnosed`.
