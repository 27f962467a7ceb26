# Concurrent exports of large mails with colors exceed `memory_limit`

- **Found by:** an independent test of [decoded copies](proximity-between-mail-passages.md).
- **How it showed:** Four concurrent exports read 60 mails of colored logs of up to 1 MB from Dovecot, on 32 busy cores, with the default of 512 MiB. The peak resident
  memory was 511 to 561 MiB, and above the limit in 5 of 6 runs. With 7bad3e9 it was 481 to 525 MiB, and above in 2 of 6. No export failed.
  Without the colors, or with `GOMAXPROCS=4`, it was below 500 MiB in every run.
- **Cause:** Not established. The live heap was at most 295 MB, so the excess is probably garbage. An IMAP request is charged three times the size of a message,
  and the passages and the copy of its body get no further charge once they are extracted.
- **Fix:** Open, and not attempted. A higher charge would refuse exports that now succeed.
- **Cost:** None.
- **Test:** None. The peak depends on the timing of the garbage collector, so a test that is expected to fail would sometimes pass.
