# Redmine lost an hour of issues when daylight saving time ended

- **Found:** An independent test of the presets, on Redmine 5.0.4 with `TZ=Europe/Berlin`. Two walks had 0 and 4 of 12 issues.
- **Cause:** Redmine stores local times. A bound in the first 02:00 to 03:00 excludes rows of the second.
- **Fix:** The preset widens all time bounds by an hour.
- **Cost:** Each request in a time order passes up to an hour of issues again, at one request for every 100. An interleave of token format 1
  with a time bound keeps its rows, but may order them differently.
- **Test:** `TestRedmineBoundsAtTheEndOfDaylightSavingTime`.
