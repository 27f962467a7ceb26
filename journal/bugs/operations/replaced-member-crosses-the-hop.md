# A row that came through the owner had a member twice

- **Found by:** an independent test of a cluster under faults.
- **Symptom:** A row with an undeclared member that a constant or alias replaces had both values on every node but the owner.
- **Cause:** `SetMember` leaves the old member in the JSON, which the receiving node parses again.
- **Fix:** The hop carries the member count, and the receiver drops the replaced members. The JSON itself is unchanged, because positions hold its hash.
- **Cost:** One byte for each matching row between nodes.
- **Test:** `TestReplacedMemberDoesNotCrossTheHop`, `TestDropReplacedMembersRestoresTheMembersOfSetMember`.
