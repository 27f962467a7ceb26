# Consecutive large rows without a match were refused

- **Found by:** an independent test of the limits.
- **How it showed:** A native source with 12 consecutive rows of 4 MB gave `overlong_page`, although a row that does not match may have 16 MiB.
- **Cause:** The bound on a reply allowed one such row.
- **Fix:** It allows that size for every row. The engine still ends a reply after 32 MiB of rows, and asks for fewer.
- **Cost:** A faulty source with fixed pages can send 16 times as much before it is refused. A node holds one of its rows at a time.
- **Test:** `TestEveryRowOfAReplyMayBeOversized`.
