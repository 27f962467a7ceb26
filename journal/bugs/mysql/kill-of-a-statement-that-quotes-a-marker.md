# A login ended the statement of another client

- **Found by:** an independent test of the fixes of the database connectors.
- **How it showed:** A client with the same user quoted the comment of a slow statement from `SHOW PROCESSLIST`, and lost its connection. No release had the bug.
- **Cause:** [Every thread with the marker in its text](abandoned-statements-exhaust-connections.md) was killed.
- **Fix:** The marker holds the id of its connection, and a thread must have both.
- **Cost:** A statement of the login has no marker, and ends by its timeout.
- **Test:** `TestStatementThatQuotesAMarkerIsNotEnded`.
