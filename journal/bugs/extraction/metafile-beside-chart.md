# A chart hid a pasted metafile

- **Found by:** an independent test of mail.
- **Symptom:** An EMF in a DOCX that also has a chart was neither searched nor listed.
- **Cause:** One EMF was ignored as a preview for each embedded file.
- **Fix:** An EMF is a preview only if every reference to it lies in an object that also refers to an embedded file.
- **Cost:** A preview that only a VML drawing refers to is listed.
- **Test:** `TestListsAMetafileUnlessItIsAPreview`.
