# A moved message was lost or repeated after `start_time` or Previous

An independent test of the core found this in a recorded history with Dovecot. After `start_time`, a page ended between two copies of a
message, and the undelivered copy was moved to an earlier folder. It never came. If the last message of a page was moved, it came again
without `may_repeat`. Previous pages, several mailboxes and gateways had the same faults.

**Cause.** Such a walk reads every source by ranges. The position dropped the connector's cursor and kept the hashes of the ids of its ties.
A move changes the id, so the verifier took it for a deletion and an insertion.

**Fix.** For a source with `Capabilities.HasMovableTies`:

- The position keeps the row's cursor, so Next behaves as it does without `start_time`.
- A position without a cursor comes from a change of direction, an earlier release or a full token. If its ties do not match their digest,
  they come again with `may_repeat`.
- If a page has not read to the end of the run in which it starts, the reversed position holds the digest of the 16 nearest ties.

The capability is derived from the schema and the order of ties, so no gateway entry has to be printed again. No format changed.
Graph requests immutable ids, so a move does not change its rows' ids.

**Cost.** After `start_time` or Previous, a token holds a cursor and a range origin for each such source. A page that may start among that source's ties
requests at least 16 messages from it. A deletion among the ties at a change of direction also repeats them with the mark.

**Many copies.** A copy was still lost if, at a change of direction, it was moved across 16 or more copies of the same message. A row now says whether its next row is a copy of it.
The digest extends to the first row after the copies if the reply has that row, and a digest of copies alone is trusted only if it covers the run from its start.
So an unchanged mailbox repeats a second with the mark if a page starts among 16 or more copies, and its reply ends among them.
An earlier attempt distrusted every digest that covers only a part of the run. Then 4 of 48 seeds of `TestRandomMovesDuringNavigation` had pages of an unchanged mailbox without an unmarked row.

**Mail without copies.** A move at a change of direction repeated the mail of that second with the mark, because the position had only hashes of ids. The cursor of a message without copies holds its time,
its identity, and a location that follows all others in its direction. That location tells the direction, so the connector now turns such a cursor around, and the reversed position keeps it.
Such a token is longer by that cursor, and a Previous page checks the digest of refusals as a Next page does.

**What remains.** Among copies, a change of direction still has no cursor, so a move there repeats that second with the mark. The order is trusted if such a position has no usable digest either: a reply
ended inside the run after fewer than 16 ties, the token is at its least detail, or over 1,000 ties were consumed.

**Tests.** `TestRandomMovesDuringNavigation`, `TestCopyMovedAcrossATurnIsDelivered`, `TestMoveAmongManyCopiesAtAnyTurnLosesNone`, `TestMessageMovedAtATurnIsNotRepeated`.
