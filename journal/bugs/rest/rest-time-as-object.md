# A REST time that is a JSON object failed every comparison

- **Found:** An independent test of the changes to the REST connector.
- **Cause:** An object has no scalar text, so it counted as no time instead of an unreadable one.
- **Fix:** The row keeps its JSON text, which satisfies every comparison that is not pushed.
- **Cost:** None.
- **Test:** `TestTimeThatIsAnObjectSatisfiesComparisons`.
