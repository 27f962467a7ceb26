# Base64 in short lines was not decoded

- **Found by:** a review of the known bugs.
- **Symptom:** A file that was folded after 8 characters was neither searched nor listed.
- **Cause:** A run continued only after a line of 40 characters.
- **Fix:** A second pass decodes blocks of shorter lines of one width.
- **Cost:** One more pass over each text.
- **Test:** `TestDecodesBase64OfAnyLineWidth`.
