# Some mail files were read as plain text

- **Found by:** an independent test of mail, and a review of the known bugs.
- **Symptom:** Encoded bodies of an .emlx file, and of mail with bare CR line ends, were neither found nor listed.
- **Cause:** Neither starts with a header that the parser accepts.
- **Fix:** The byte count and the property list are read apart from the message, and line ends are converted.
- **Cost:** One copy of a file with such line ends.
- **Test:** `TestReadsMailWithAByteCountOrBareCarriageReturns`.
