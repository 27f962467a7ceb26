# A gateway in front of another stated the scope of its entry

- **Found by:** a reading of the code by the author of the earlier fix.
- **How it showed:** The inner gateway searched `beta/`, and the manifest stated `alpha/`.
- **Cause:** `/describe` answered from the outer gateway's file alone.
- **Fix:** With `current_scope`, it asks the inner gateway, and fails if that does not answer. `fedsearch check` still compares the printed entry.
- **Cost:** One round trip for each gateway in the chain.
- **Test:** `TestGatewayAsksTheGatewayBehindItForItsScope`.
