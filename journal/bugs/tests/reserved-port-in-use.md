# A test's server could not listen on its reserved port

- **Found by:** a run of `TestRESTBookmarksOfAnEarlierReleaseKeepTheirRows` on a loaded machine.
- **Symptom:** Once, a released gateway never became ready. Its log was not kept, so the cause below fits that run but is not proven for it.
- **Cause:** A reservation opens a listener and closes it again. A child process that a parallel test forks in between holds a copy until
  its `exec`, and the server then exits with `address already in use`. Beside 8 goroutines that started processes, 293 of 1,500
  reserved ports were refused, for up to 50 ms.
- **Fix:** The listener is shut down before it is closed, which stops every copy. 0 of 6,000 ports were then refused. This needs Linux.
- **Cost:** One system call.
- **Test:** `TestClosedListenerFreesItsPortWhileACopyIsOpen`.
