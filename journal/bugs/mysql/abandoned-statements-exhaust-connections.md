# A locked table took every connection of the server

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** During `LOCK TABLES`, 4 sources took all 151 connections within 10 s, and other clients were refused.
- **Cause:** The pool closed an abandoned connection and opened another, while the server kept the thread until the statement's timeout.
- **Fix:** The next login of the user finds the abandoned statements in `SHOW PROCESSLIST` by a random comment, and kills their threads. Other logins wait up to a second for it.
  `lock_wait_timeout` is the source's timeout. The same run now peaks at 66 threads, two of them the test's own. A closed connection that kept its slot would have stalled
  the source for 30 s after each dead link, and a `KILL` by connection id could hit another client after a restart. PostgreSQL already cancels its statements.
- **Cost:** A login after an abandoned statement takes two more round trips. Sources with different users do not end each other's statements.
- **Test:** `TestAbandonedStatementIsEndedByTheNextLogin`, also on MySQL 9.
