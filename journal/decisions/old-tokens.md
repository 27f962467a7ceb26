# Old tokens are converted once

## The problem

Users hold tokens of formats 1 to 5, and gateway cursors in seven layouts. The old reader kept them working by emulation: flags in the plan and in the
position selected earlier behaviour on every page. The iterators have none of the inference on which those positions rest, and a gateway no longer sends
the stream of matches and progress markers that they count.

## The decision

`token/legacy` decodes a token once, keeps what proves its position, and drops the rest. A replay starts again, counted marks become marks of all
rows. A row list was dropped at first, so a stored first page of `newest` showed other rows after arrivals. It is now transcoded, unless its
previous page starts inside a run of ties, which the list holds as a difference from what only the old encoder can predict. The plan still holds what decides the rows and their order: the grammar, the turn rule of format 1, and the rules by
which connectors derive keys. Those rules do not fold into one version number, because walks that passed through several releases combine them freely.

No conversion can replace these flags of the plan. They select the rows and the keys that a connector returns on every later page, and not a form of the position.

## Positions behind a gateway

The first guess was that the gateway's cursor is the position. Most positions have none: a seekable source stores a key and its ties, and a deferred
source a count and an anchor. Both count matches and markers, and the anchor can be the hashed id of a marker.

| Option | Result |
| --- | --- |
| Pass the key and the ties on as they are. | Not built. The count and the digest differ from the source's whenever the gateway filters, so unchanged rows would come again. |
| The gateway reads the consumed rows again, and counts those that were matches or markers. | Chosen. It costs one pass inside the site, once. It also replaces the node's probes for the order in which an earlier gateway had read its source. |

What failed on the way, each found by a stored or a drawn sample:

- **Trying every plausible marker interval.** With a wrong interval, a moved anchor can land on the stored count. 3 of 22 full tokens lost one row that way.
  A stream format now selects the one interval, but only if the earlier gateway wrote it: a page that reads a source without consuming a row gives the token a new one.
- **Comparing the count where a walk has turned around.** It is only a lower bound there. Ordered ties are found by their anchor.
- **Opening turns for deferred sources.** A count and an anchor take 2 bytes beside the count, and the gateway's new continuation can take 16. 3 of 59 full
  tokens then exceeded 4 KB. Such a source now waits for its slot if the token is full or the gateway may filter. A gateway that does not filter has no markers, so its turns stay as they were.
- **Trusting the count in a cursor of format 1.** That release did not count the rows of a source with its own keyset cursors. They are counted again.

## Rows without a time

The old reader probed whether such rows end a stream, and if so delivered them after all other sources. At first the new one delivered those of an undeclared source
where they stand, which changed the order of the stored `newest` samples with such a source. A flag in converted plans restored it, and then became the rule of
the merge for every walk: a row without a time that follows one with a time ends the order.

Dropping all that a position had inferred was wrong too, as a second set of stored tokens showed. A source with exact ranges now implies that such rows come last
in `newest`. Where they had led it, they came again unmarked. Where ranges had passed over them in `oldest`, `read_mode: sequential` lost them. A position now
keeps those two facts.

Previous could be kept for a converted walk over an undeclared source, by reading it from the start. It is refused instead, since rows that end both orders
would appear before the first page. A stored previous-page token still opens.

## Evidence

Besides the stored samples, the five released binaries drew 4,038 walks over changing sources, half of them through a gateway, and each was continued with three
configurations. None lost a row. One of format 1 showed that a moved anchor was accepted as the first row, which the reader now rejects.
A further 203 tokens that were as full as their release accepts, and 198 checkpoints of counts, continued correctly.

## Limits

- A keyset position of format 1 with only 12 bits of its anchor and no cursor restarts its source, with marks.
- The conversion has about 2,000 lines, not the 1,200 that were planned. A third of them serve gateways.

## What each stored part becomes

| Stored | Becomes |
| --- | --- |
| The plan | The same plan, with the grammar, the turn rule and the `source.KeyRules` with which the walk began. |
| A key and its ties, an anchor, or a keyset cursor | A continuation of the same kind, with the cursor as its hint. |
| The progress of a replay | Nothing. The search for the position starts again. |
| Marks for some rows of a stream without a key | Marks for all its remaining rows. |
| Where the rows without a time were inferred to be | Where that contradicts the default of a source with exact ranges, the position keeps it: those rows have passed, or a filter reads them at the end, also with `read_mode: sequential`. |
| The row list of a bookmark | The same list, unless the page starts inside a run of ties or is an interleave through a gateway. Such a page is merged once, and gets a new bookmark. |
| A position behind a gateway | A continuation of `KindGatewayCursor`, which the gateway converts when it first reads from it. |

An earlier gateway sent its matches and some progress markers, and a token counts those. If the token holds the gateway's cursor, the new
gateway decodes that. Otherwise it reads the consumed rows once more, and counts the rows that were matches or markers up to the anchor. If they have
changed, it marks the rows that come again. In an interleave that defers sources, such a source has no turn until it has a slot, if the gateway may filter or the token is full.
