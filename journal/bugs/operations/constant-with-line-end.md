# A constant with a line end or a shell default matched nothing

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `custodian:dana` gave no rows for `dana` from a CRLF environment file, a YAML block or `${NAME:-dana}`.
- **Cause:** The value was taken literally.
- **Fix:** White space around a constant is dropped. Shell expansions other than `${NAME}` are an error in every setting.
- **Cost:** A literal `${A-B}` must be written `$${A-B}`.
- **Test:** `TestConstantLosesItsLineEnd`, `TestShellExpansionsAreRefused`
