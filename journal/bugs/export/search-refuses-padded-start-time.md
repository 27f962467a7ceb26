# The search command refused its own token after a start time with whitespace

- **Found by:** an independent comparison of the search command with the last release.
- **Symptom:** `--order newest --start-time " 2024-03-01"` gave the first page, and was refused once `--page-token` was added.
- **Cause:** The server trims `start_time`, and the command's comparison with the token's start time did not.
- **Fix:** The command trims the value before the comparison.
- **Cost:** None.
- **Test:** `TestSearchRefusesAStartTimeThatItsTokenLacks`.
