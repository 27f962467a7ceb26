# Mail without a Message-ID in an export of 474762e got no original

- **Found by:** an independent test of upgrades.
- **How it showed:** Dovecot held 20 such mails, most with an irregular header. 474762e exported them, and `--originals` of 7bad3e9 took 10 for other messages.
- **Cause:** Time and subject identify such a mail. 474762e used the arrival if it could not read the Date, and decoded some subjects differently.
  One malformed header line also hid the Date from the comparison.
- **Fix:** In an export that this release began, the subject may also be its reading of the downloaded header. If only later releases read the Date,
  the text and the attachment names are compared instead of the time.
- **Cost:** In such an export of a restored folder, two mails with such Dates and equal subjects, texts and attachment names are not told apart.
  A mail with such a Date whose text the releases read differently is still reported as missing.
- **Test:** `TestMailWithoutMessageIDOfTheFirstReleaseGetsItsOriginal`
