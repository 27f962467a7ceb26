# A cached list of partitions hid a new mailbox

- **Found:** A review of the manual. A search within a minute of another missed a mailbox that was created between them.
- **Cause:** Each node kept the list for a minute, whatever the age of the walk.
- **Fix:** A request without a cursor lists the partitions anew. A cursor holds a digest of that list, and a node whose own list differs
  lists them again. A record of an unknown partition does too.
- **Cost:** One request for every 999 users at the start of each search and each range. Concurrent searches do not share it.
- **Test:** `TestNewMailboxIsSearchedAtOnce`.
