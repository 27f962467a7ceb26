# `request.body` sent 0123 as 83

- **Found:** An independent test of the configuration. The search read the rows of another matter.
- **Cause:** The YAML library decoded the body. It also rounded long numbers, and turned a date into a timestamp.
- **Fix:** Numbers and dates are sent as written. A number with a leading zero is refused, since it may mean a number or a string.
- **Cost:** Such an entry must be edited. An unquoted date is sent without a clock time.
- **Test:** `TestRequestBodyIsSentAsWritten`.
