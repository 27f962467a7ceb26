# Row parsing and matching

## Problem

A page with a 1-in-500 filter reads up to 40,000 rows of 500 bytes and has 25 ms of CPU, network included: 625 ns a
row. Every row must be validated, because its bytes go into our reply unchanged. The aim was to leave half of that
to the network: about 330 ns a row, or 1.5 GB/s.

## Method

One core of an AMD EPYC (Zen 5) virtual machine that other jobs shared; whole runs varied by a factor of two. So each
figure here is the sum, over batches of 128 rows just copied into a buffer, of the best of 25 timings. Repeats agreed
within 10%. `go test ./internal/match -bench Scan` runs the same queries without that filter and from main memory;
under load it gave figures 1.2 to 3 times these. Cells are ns a row for two inputs:

- **generated**: 32,000 simulator mail rows, mean 502 bytes, with some escapes and non-ASCII text;
- **mail**: 23,318 excerpts of the SpamAssassin public corpus, mean 456 bytes, with many `\n` escapes.

## Parsers

| Parser | Gives | Generated | Mail |
| --- | --- | --- | --- |
| `bytes.IndexByte` over the row (the floor) | nothing | 29 | 26 |
| `encoding/json.Valid` | validity | 1,719 | 1,460 |
| `gjson.ValidBytes` 1.21 | validity | 445 | 468 |
| `jx.Decoder`, `ObjBytes` and `Raw` | validity, members | 411 | 476 |
| `sonic.Valid` 1.15 | validity | 192 | 193 |
| `sonic.Valid`, then `Get` of the id and of one field | validity, two members | 406 | 421 |
| `record.Parse` | validity, all members, the row's end | 191 | 165 |

The libraries were given each row's end, which a reply does not supply. Only sonic is fast enough to validate, and
finding members then takes further passes. So `record` has its own single pass, fuzzed against `encoding/json`.

| Step of `record.Parse` | Generated | Mail |
| --- | --- | --- |
| strings searched 8 bytes at a time in a register | 248 | 349 |
| values searched with AVX2, skipping `\n`, `\r` and `\t` without a branch | 228 | 195 |
| members stored field by field (a composite literal stalled store forwarding) | 212 | 190 |
| names read byte by byte | 198 | 182 |
| a path without calls for `"name":` and `,` | 184 | 170 |

The byte loop for names was the surprise. Names repeat, so its branches are predicted and the processor runs ahead,
while a wider search puts its result on the dependency chain. That chain, one search for each string value, is the
likely remaining cost; no cycle counters were available to confirm it.

## Matchers

The cells include parsing. A bare word is sought in two text fields.

| Design | `zebra` | 100 words | 100 phrases |
| --- | --- | --- | --- |
| A. normalize every value, then find all terms in one pass | 1,317 / 1,312 | 2,120 / 1,893 | 2,129 / 1,863 |
| B. hash every word of the raw JSON into a signature; A only if that is inconclusive | 1,036 / 1,236 | 1,040 / 1,268 | 1,082 / 1,249 |
| C. as B, but an AVX2 filter on the first four bytes picks the words to hash | 330 / 319 | 494 / 475 | 548 / 477 |
| C without AVX2 (`-tags purego`, and other architectures) | 984 / 1,191 | 1,990 / 1,967 | 2,200 / 2,117 |

B is commit cebb89a, and 0eb9cde replaced it; its row includes the first, slower parser. It was estimated at one cycle
a byte and took several: about 80 words a row, each with a dependent hash and two loads. C hashes almost nothing for a
few terms. Without AVX2, C is slower than B for long lists, so a NEON version is the next step if ARM nodes matter.

| Other queries, design C | Generated | Mail |
| --- | --- | --- |
| `custodian:clara` | 232 | 221 |
| 100 keywords | 288 | 304 |
| `time<2001-01-02` | 285 | 260 |
| `text:zebra` | 290 | 275 |
| `the zebra` | 421 | 388 |
| `"wire transfer"` (8% of generated rows match) | 489 | 321 |
| 100 pairs, `(john smith) OR ...` | 1,425 | 529 |
| `the` (67 to 80% of rows match) | 1,394 | 1,004 |

- Three-valued evaluation lets the absent `zebra` decide `the zebra` before `the` is confirmed.
- A merged test of the last names before the 100 pairs gained 2,096 to 1,425 and 1,984 to 529. Generated rows still
  visit the pairs often, because the simulator's surnames resemble the query's.
- Rejecting a keyword by its first byte gained 17 to 36 ns.
- A row that really contains the term pays for normalization, about 1 µs. A page delivers few such rows. So does a
  row whose text has `ß` or a decomposed accent, and any non-ASCII row when a term has no ASCII letter.

## Inputs that JSON leaves open

A refused row blocks its source on every retry, so only rows that cannot be delivered are refused.

| Input | Decision |
| --- | --- |
| invalid UTF-8 | accepted; it separates words, and is written as U+FFFD. Only delivered rows pay for the check |
| an unpaired surrogate escape | accepted, and delivered unchanged |
| a repeated name | the last value counts, as in the JSON parsers of clients |
| an id that is not a string | refused: converting a number would guess at the row's identity |
| more than 200 levels | refused, to bound the recursion |
