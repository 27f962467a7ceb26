# A client that read 32 KiB/s was disconnected

- **Found by:** an independent test of the overload guards.
- **Symptom:** A download ended after 4.2 MB, although the client read almost four times the documented minimum.
- **Cause:** Linux wakes a blocked writer only when a third of the send buffer is free, and the buffer grows to 4 MiB, so one
  write outlasted its deadline.
- **Fix:** The listener sets `TCP_NOTSENT_LOWAT` to 64 KiB. Bytes in flight are not limited.
- **Cost:** More write calls for a large response; not measured.
- **Test:** `TestWriteDoesNotRunFarAheadOfTheClient`.
