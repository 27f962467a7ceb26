# Each wildcard walked the other readings of a text by itself

- **Found by:** an independent test of the limits.
- **How it showed:** A report with 100 suffix wildcards over a JSON file of 12 MB was still running after 80 s.
- **Cause:** Words share one automaton for the readings of a field, but each wildcard had its own, which read every window.
- **Fix:** One pass finds the terms of all patterns on a field, and a pattern is evaluated only if the text has those that it requires. The report ends after 2 s.
- **Test:** `TestWildcardsShareOnePassOverTheReadings`.
