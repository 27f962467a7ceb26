# An escape in a subject hid its word

- **Found by:** the list of known issues.
- **How it showed:** `zürich` found `Z&uuml;rich` in a file and in the body of a mail, and not in its subject.
- **Cause:** The subject was a member without further readings.
- **Fix:** It has the readings of a body, also in the raw screen and in the filter on fetched headers.
- **Cost:** The screen decodes every subject. Stored searches gain these possible matches too.
- **Still open:** A column of a database or a `native` source has no such readings, since no filter of those sources is a superset of them.
- **Test:** `TestSameTextGivesTheSameHitsInASubjectABodyAndAFile`, `TestEscapeInASubjectIsAPossibleMatch`
