# Redmine custom fields that hold ids were neither searched nor listed

- **Found:** An independent test of the presets, with a key/value list and a file field.
- **Cause:** The API gives only an id, and only an administrator can read the format of a field.
- **Fix:** An issue with a custom value that is a positive integer lists those fields in `unsearchable_parts`.
- **Cost:** Labels and files are still not searched. Integer and Boolean fields are listed too, unless the entry narrows the path.
- **Test:** `TestRedmineCustomFieldThatMayHoldAnIDIsListed`.
