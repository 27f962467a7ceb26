# REST read a Unix time with an exponent as 1970

- **Found:** An independent test of the presets, with `1.709280001E9`.
- **Cause:** The fraction was cut to nine digits, which removed the exponent or any other suffix.
- **Fix:** `unix` and `unix_ms` parse the whole text as an exact decimal number.
- **Test:** `TestTimesAreReadExactlyOrKeptAsUnreadable`.
