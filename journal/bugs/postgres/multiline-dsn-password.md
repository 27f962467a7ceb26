# A password in a `dsn` of several lines was not quoted

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** `password=${SECRET}` before a line end was refused if the value had a space.
- **Cause:** Only spaces were recognized around the parameter.
- **Fix:** Any white space is, also around `=` and for `sslpassword`.
- **Cost:** None.
- **Test:** `TestPasswordInAMultilineDSNIsQuoted`
