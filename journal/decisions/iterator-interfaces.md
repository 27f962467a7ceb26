# The interfaces of the iterators and of the site request

**Status:** this entry describes the interfaces as they were fixed before the work began. Every request now runs on them, and `Start` and `Continuation` have
changed since; `engine/iterator` has the present types. [The horizon](horizon.md) has the figures of the forecast.

## The problem

One reader, `engine/scan`, serves every kind of source, and 12 packages read the 52 fields of its position. Three pieces of work must replace it side
by side: the iterators, the token, and the gateway. They need boundaries that none of them has to reopen. Four requirements shape those:

1. A source that only waits must cost no goroutine, timer or copied state. Scheduling, the HTTP client, the policy and stack growth are 33 to 44% of a page.
2. A page reads about 5 of 60 sources, or 58 of 1,000, and must not decode the others.
3. A gateway must run the same reader, to the end of a demand, and the order of rows must not depend on which sources have one.
4. The same token must give the same page, whatever arrives first.

## The iterator

| Option | Why not, or why |
| --- | --- |
| `ReadBatch(ctx, demand)`, which blocks | It is the easiest to write, since a replay is a loop. But it needs a goroutine for each source that is read, and another for each parallel request. That is the present cost, and reusing goroutines gained nothing. |
| The same inside `iter.Pull` | A switch is cheap, but each source still has a stack that grows. |
| **A state machine without I/O: `PlanReads` and `AcceptReply`** | Chosen. A driver may start with one goroutine a read, and later complete reads from their connection's reader, with no change to any iterator. Tests need no clock. The cost is that a replay or a bisection must keep its state in fields. |

`PlanReads` returns the whole list of reads that the iterator wants, and not only the new ones. So a range that is split again, or an offset that has shifted,
needs no separate call to cancel. Replies are accepted in the planned order, which makes the batches independent of timing by construction.

Matching, retries and the limit on rows stay in the driver, which builds a `Reply` while the rows stream in. They are the same for every kind of source.

## The continuation

An interface with `AppendEncoding(maxByteCount)` would let the token ask each iterator to shorten its state. But the node cannot do that for a source behind a
gateway, and it would decode every source on every page. So a continuation is two strings: a `Position`, which is required, and a `Hint`, which anyone may drop.
The cost is the rounding to bytes and two lengths, about 2 bytes for each source that keeps one. The frontier makes up for that: a seekable source without a
continuation starts at `Start.Key`.

The first byte of a position names its kind. An iterator that meets another kind must convert it or refuse it. That is how `read_mode: sequential` can keep a bookmark.

## Checkpoints in a batch

The merge can stop after any scanned row, but a gateway cannot send a continuation for each of 25,000 rows. It sends one after each match, one before a match that
follows more than 16 other rows, and one at the end. `GetContinuation` returns the last one that does not pass the row asked for. A resume may then scan some rows
again, none of which matched.

The interleave counts scanned rows in its turns. So the token must also store how many consumed rows follow the checkpoint, and the merge must not count those
twice, for the turn or as unread rows. If one of them has come to match meanwhile, it is delivered. With that rule the order is the same with and without a gateway.

## The site request

- **Filters are bound on the node,** and a request holds each distinct one once. Sending the query's text would be smaller, but aliases, constants and the pinned
  fields are the node's, and the gateway would need every grammar.
- **Frames are per source,** with a last frame for each. A reply that is cut off fails only the sources without one, and a failure keeps the source's name.
- **A stream ends by counts:** its demands and `MaxReplyCount`. So a second execution gives the same frames, which hedging on another replica relies on.
- **The encoding is `base/structcodec`,** behind one version byte. It was avoided across the WAN because releases were mixed; the site protocol has one version, and a test
  ties that to the layout. JSON would make the node parse each row a second time. The codec gained a plain copy for byte slices, and a bound on the memory that its input can claim.
- The reply is a plain byte stream, so compression and parity stripes fit below it.

## What is left open

- `MergedMatchCount` is declared for first pages of a time order. Whether a merge at the gateway pays must be measured.
- A term report needs a list of terms in the request and a set of terms in each match.
- `Key` is an alias of `position.Key`, and moves when that package is deleted.
