# A panic while matching a row ended the process

- **Found by:** a reading of the code during a test of the limits. No input is known that causes one.
- **How it showed:** In a test, a panic in the consumer of a pooled connection's rows, or in the goroutine of a file, ended the process.
- **Cause:** Only the goroutine that calls a connector recovered. SQL and IMAP operations, files, REST details and attachments run in others.
- **Fix:** Those defer `source.RecoverPanic`. The request fails, and its connection is closed.
- **Test:** `TestPanicOfYieldFailsOneRequestAndClosesItsConnection`, `TestPanicWhileAFileIsMatchedFailsOneRequest`.
