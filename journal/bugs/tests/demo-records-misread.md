# `demo --records` misread five forms of file

- **Found by:** an independent test of the operator's tools.
- **How it showed:** Windows-1252, a member with an accent and members that differ in case missed matches. An empty id, and file names that differ in case, failed later.
- **Cause:** Missing checks, and an ASCII pattern.
- **Fix:** Any letter may be in a name, and source names are unique whatever their case. The other three are errors with the file and the line.
- **Cost:** None.
- **Test:** `TestReadErrorsNameTheLine`, `TestMemberNameWithAnAccentIsSearchable`, `TestRecordFilesThatDifferInCaseGetDistinctNames`
