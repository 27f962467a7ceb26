# A search found nothing while Dovecot finished its full-text index

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** 17 of 10,861 searches by `message_id` gave no row, with no sign.
- **Cause:** The probe that the server searches by substring ran before the index was committed, and the search after it.
- **Fix:** The probe runs again after the search, and only a message that passes both can be excluded.
- **Cost:** One more pass over the headers of the searched messages, in the same round trip. It was not measured.
- **Test:** `TestIndexThatIsBuiltDuringASearchExcludesNoMatch`.
