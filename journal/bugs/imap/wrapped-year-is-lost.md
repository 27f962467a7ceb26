# Dovecot hid mail that is dated after 2105

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** Such a mail was missing from time orders and date ranges if its folder had a full-text index, or its Date field also had a usual year.
- **Cause:** Dovecot stores the date modulo 2^32 seconds. The key for such mail asked that the field has no usual decade, and with `fts_xapian` no key on that field accepts a message, not even a negated one.
- **Fix:** The key asks for the decade that Dovecot has stored, and names the years up to 2261 that wrap into one. A second search finds the messages whose Date field the server searches by
  substring, and all others are read. A year after 2261 is still missed if a comment has the decade into which it wraps. An exact key would need 790 substrings.
- **Cost:** Two more searches in the same round trip for a period without an end, such as the first page of `newest`. In a folder with an index, that period reads the Date field of every message.
- **Test:** `TestDateThatDovecotWrapsIsFound`.
