# Anonymous refusals above a rate left no trace in the audit log

- **Found by:** a review of the fix that added these refusals to the log.
- **How it showed:** After 1,000 searches with a bad token, the log recorded 10 a second and did not show that there were more.
- **Cause:** The rate limit dropped the other lines.
- **Fix:** Refusals above the rate wait for one line for each action and outcome, which has `refusal_count`. No response precedes its line, so a kill loses no count.
- **Cost:** During a flood, a refusal waits up to 100 ms for each action and outcome in use. A shared line has only the first caller's address.
- **Test:** `TestRefusalsBeforeAuthenticationAreAuditedWithoutTheirText`.
