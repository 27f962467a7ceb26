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

**Still open.** A copy is lost if, at a change of direction, it is moved across 16 or more copies of the same message
(`TestCopyMovedAcrossATurnAndSixteenCopiesIsDelivered`). The order is also trusted if the position has neither a cursor nor a usable digest: a reply
ended inside the run after fewer than 16 ties, the token is at its least detail, or over 1,000 ties were consumed. A digest of the whole run would make each page
download the rest of that run. A reversible cursor among copies needs a bit for its direction, which the cursor and a gateway's entry have no space for.

An attempt made the verifier distrust every digest that covers only a part of the run. The copy then came, but 4 of 48 seeds of `TestRandomMovesDuringNavigation` failed:
pages of an unchanged mailbox had no unmarked rows. It was dropped, since long runs of ties are far more common than 17 copies.

The marked repeat is open too (`TestMessageMovedAtATurnIsNotRepeated`). The position has only hashes of ids, to which a moved message and a new one of that second look the same.

**Tests.** `TestRandomMovesDuringNavigation`, `TestCopyMovedAcrossATurnIsDelivered`.
