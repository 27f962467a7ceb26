# A printed entry read a part of its scope as a variable

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A gateway had `prefix: $${x}/`. A node refused the printed entry with "the environment variable x is not set".
- **Cause:** `--print-sources` wrote the scope without the escapes of a configuration file.
- **Fix:** It escapes each `${` that a node would replace or refuse.
- **Cost:** None.
- **Test:** `TestPrintedEntryKeepsAScopeWithTheSyntaxOfAVariable`.
