# Loop guards

## Problem

A source can loop under ever new cursors, across requests and nodes. A token has about 12 bytes a source to notice, and a guard
must not refuse a healthy walk of 100 million rows.

## Long cycles

Brent's algorithm compares every row with one stored hash. At 32 bits, 100 million comparisons raise a false alarm in 2% of
walks, and the alarm cannot be confirmed by asking again, because the stored row has no cursor. Forty-eight bits did not fit.

Storing the *extreme* hash of the epoch instead (after Nivasch's cycle detection) changes the arithmetic. A new row can be
confused with the running extreme only if it is nearly as extreme, which happens about ln n times in n rows. Stored as a
floating-point code with 27 significant bits, that is about 250 × 2⁻²⁷ = 2 × 10⁻⁶ for the whole walk, in 32 bits.

The bound on where duplicates began was first claimed from the second epoch on. A property test showed that the first epoch
includes the rows before the cycle, so it holds only from the third.

## Short cycles

The hashes of the last row, the first row and the starts of the last two replies catch what sources commonly get wrong, before a
duplicate. They are short, so a match is only a suspicion: the stream reads on for up to five replies and looks for a true
duplicate. The first version recorded a reply's start again each time a page resumed inside it, which pushed out the older start;
at page sizes 1 and 7 a two-page cycle then delivered a duplicate.

## A bad cursor in the token

A reply can hold good rows and a cursor that leads back. The page is served, and the token is poisoned: it stayed refused after
the source was fixed. The end-to-end tests found this.

- *Replay from the start*, as for an expired cursor. It costs the depth of the walk before a still-looping source can even be
  reported, and with `allow_incomplete` it would hold up every other source. Not built.
- *Read on from the bad cursor* until the last consumed row comes by again (chosen). It costs the length of the cycle and needs
  no token state. The last request ends exactly at that row, so a source that still loops gives its bad cursor again.

`run-ahead-cursor.md` has the guard that catches every cycle before a duplicate.

## A cursor that leads back once

A reply that holds the anchor's short hash, from a source that does not loop, is either an overlap or chance. The first fix
restarted the stream to find out. With short replies that replay crossed a page boundary, the next page met the same chance match
and restarted again, and a walk over 68 healthy sources never ended. The repeated independent check found it. The replay is now only
a question, asked within one step: is the row at the anchor's row count a different one with the same short hash? The position
moves only if it is not.

After a two-page cycle was repaired, a token with 16-bit hashes still delivered the two pages again: the probe found no cycle any
more, and one short hash was not trusted. Both reply starts and the anchor in sequence now count as proof.

What remains is a cycle that leads back to the middle of a reply, by more rows than the next reply holds. No stored hash is in that
reply, so its rows repeat before the error.
