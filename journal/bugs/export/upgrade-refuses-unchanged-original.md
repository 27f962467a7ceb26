# After an upgrade, unchanged mail was taken for another message

- **Found by:** an independent test of upgrades.
- **Symptom:** `--originals` on an export of `311a144` reported each mail without a Message-ID as missing if its Date had `-05:00` or `PM`.
- **Cause:** The row's time follows the date rules of its walk, and that of `/v1/records` the current ones.
- **Fix:** The times also count as equal if earlier rules read the downloaded Date header as the row's time.
- **Cost:** None.
- **Test:** `TestAnotherMessageUnderTheIDOfARowIsNotItsOriginal`.
