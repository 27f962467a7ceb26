# Queries that found nothing

## Problem

Queries that investigators type every day gave 0 rows and no hint: `wire W/5 transfer`, `tr?nsfer`, `custodian:alice,bob`,
`time>=2024-01-31 09:00`, a bare address. The parser took each unknown operator for a word. Three constraints shaped the fix:
bookmarks hold the query as text, an `exact` source implements only the released rules, and a scan has about 330 ns a row.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| New operators at a source | A predicate carries a superset in the released operators, and `Split` pushes that. | Extending the protocol: every source and gateway would have to be upgraded first. |
| Zero-width characters, CJK line breaks, `İ` | A second reading of the value, matched besides the first, on fields with `pushdown: none`. | Replacing the reading: `wire` would stop matching `wire`, U+200B, `transfer`. Applying it to pushed fields: no filter of the released operators is then a superset, so no word could be pushed. |
| Accents | Opt-in, with `~`. | By default: the same loss of every pushed word, and `café` would match `cafe`, against the released rules. |
| `1250000` | Also the phrase `1,250,000`, which every source can apply exactly. | A number scanner in the engine: it would stop `250000` from matching `1,250,000`, but leave a residual on exact sources. |
| A bare name | Display names are text fields. An address adds equalities on the address fields. A phrase reads the words of addresses only where the text is scanned anyway. | Words in every address field: on an `exact` source it turns `zebra` into a scan. |
| A time or number that cannot be read | The row is delivered, with `unsearchable_parts`. | Failing the page: one row would block all others. |
| `trans!`, `a XOR b` | Refused, with what to write. | Reading `!` as `*`: `urgent!` would silently mean more. |
| Constants | A connector wrapper folds them before each request. | Binding them in the plan: the token would have to hold their values. |

## Measurements

`go test ./internal/query/match -bench . -cpu 1` on an idle AMD EPYC virtual machine, before (c1105b7) and after, in turn, five
runs each. Cells are ns a row, parsing included: the best run, then the worst.

| Query | Before | After |
| --- | --- | --- |
| one word, 1 in 500 | 363 / 533 | 373 / 424 |
| 100 keywords | 345 / 357 | 346 / 382 |
| 100 words | 519 / 615 | 531 / 606 |
| 100 phrases | 582 / 749 | 587 / 709 |
| 100 pairs | 1,565 / 1,800 | 1,572 / 1,964 |
| `ze?ra` | | 402 / 465 |
| `wire NEAR/5 transfer` | | 973 / 1,130 |
| `~zebra` | | 1,065 / 1,244 |
| `*bra` | | 1,270 / 1,677 |
| 100 proximities | | 2,039 / 2,656 |
| 100 words with `~` | | 1,365 / 1,722 |
| parse, bind, split and compile 100 phrases, µs | 165 / 254 | 231 / 354 |

What each change did alone:

- The first version matched `~` terms as patterns, with one search of the normalized text for each. 100 of them took 31,000 to
  52,000 ns a row on a loaded machine. As a rule of ordinary needles, behind the signature, they took 1,630 on the idle one.
- Testing every non-ASCII value for something to repair cost the 100 words about 5%. `splitWords` now notes it in passing; with
  the second pass moved out of `textNode.evaluate`, the difference fell to 2%.
- Two slices for each term's spellings made preparation 1.6 times as slow, with 1,064 allocations for 664. Storage inside the
  term restored the count and left 1.3 to 1.4 times.
- One word stayed 5% slower, and no profile showed where. Padding the value with one copy, for three appends, left 3%.

A wrong guess: giving keywords the Turkish `i` of a query as a second spelling. `İpek` then found `ipek` but not the reverse, so
keywords keep the released rule and need `~`.

## Pasted lists of addresses

Addresses on consecutive lines were joined by AND and matched nothing, and Outlook's `Name <address>; ...` was an error. A
stored token holds its query as text, so changing the grammar would have changed the rows of old bookmarks.

| Option | Why not |
| --- | --- |
| Convert the list in the web page | The CLI and the API would keep the fault. |
| A third grammar, named in the token | It needs a new token format, which a rollback cannot open, and it freezes the heuristics for names for ever. |
| Rewrite a new query into the second grammar, and store the result | Chosen. The heuristics can still improve. |

The first version parsed a copy of the query that was padded to its typed length, so that error positions stayed right, and
stored a compact copy. A fuzz test that compares the two found a difference within 2 s: a comma between digits after the list.
Now only the stored text is parsed, and error positions are mapped back.

The start of the first display name is ambiguous: in `kickback Dana Weiss <dana@x>`, dropping `kickback` widens the search and
keeping `Dana Weiss` narrows it. A first word that is lower case, or is the value of a field that does not name people, is
refused unless the address contains it. A capitalized term before a name is still taken as part of the name, which only
widens the search, and the page shows the rewritten query.

Matching a pattern against the whole rest of the query for each token took 356 ms for 64 KiB of mailboxes. Bounding the slice
brought that to 18 ms (`BenchmarkParseLongestLists`, shared machine).
