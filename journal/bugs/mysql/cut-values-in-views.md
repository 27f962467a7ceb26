# A view lost the end of a long value

- **Found by:** a test with inputs from public bug reports.
- **How it showed:** A word after byte 1,024 of a `GROUP_CONCAT` was not found, with no sign. A function whose result exceeded `max_allowed_packet` gave NULL.
- **Cause:** The server reports both only as warnings, which nothing read.
- **Fix:** The session raises `group_concat_max_len` to 1 GiB. Every round trip also reads `SHOW WARNINGS`, and those that mean a loss refuse the page. The server keeps only its first
  `max_error_count` warnings, which a reader may not raise on MySQL, so a view that causes many others can hide one. Such a reply lists the source as unverified. A refusal
  would end every view that is merely noisy, and windows small enough for 1,024 warnings would multiply its round trips.
- **Cost:** One more statement in each round trip.
- **Test:** `TestMariaDB/CutValues`, also on MySQL 9, and `TestReplyWithDiscardedWarningsIsUnverified`.
