# Uncertain text

## The problem
Text often has several readings: `CORP\tsmith` is an account or holds a tab, a PDF cell may continue on the next page, `fee²` is one
word or two. The extractor searched a further reading by appending a copy of it, with some context, to the text or to
`attachment_text`. A copy is indistinguishable from the text, and its context is finite, so six expected-failure tests stayed:

- `audit NOT smith` dropped the mail, because the copy had `smith`. The rules that avoided such copies then hid `4711` in `TOTAL\r4711`.
- `invoice NOT attachment_text:invoice` dropped a mail without attachments, because its body held `&amp;`.
- A phrase that needed two readings, or reached beyond the 10 words or 64 bytes of context, was missed.
- A reading that is usually wrong, such as a break between two touching PDF cells, could not be added at all, since it would lose rows
  under NOT. One attempt at table cells across pages had found 113 true pairs and added 8,934 false ones.

Concordance load files, MT940 statements and rewritten links failed for the same reason: each needed one more kind of copy.

## The decision
A text is a value and a list of alternatives, each of which replaces one byte range (`reading.Text`). An optional break, an optional
join, an escape, an omitted footnote mark and a jump over a footer are all of that one form. A term is true if the value has it, unknown
if another combination has it, and otherwise false. The matcher already had that three-valued logic for unreadable numbers, with NOT as
`true - x`, so nesting, the mark in `unsearchable_parts` and the split of a filter needed nothing new. The split pushes an inexact
predicate only outside NOT, which a seeded test now checks for all three values.

**Matching.** `match.lattice` is a graph whose paths spell the normalized words of every reading. A trie of all needles runs over it
once, with wildcards as loops. A proximity is a shortest path in words. A seeded test compares the result with the plain matcher on each
enumerated reading. Rows without alternatives never build a lattice.

**In a row.** The connector, which knows the filter, keeps for each predicate that is only possible one passage of about 256 bytes with
its alternatives, in the member `alternative_readings`. A peer relays the member. A gateway relays it if the node has a filter of its own.
The engine removes it on delivery. If the passages exceed a quarter of `max_row_bytes`, the row says instead that every term on the
field is possible, so it never fails the source.

**Encodings** are found by `encoded.FindAlternatives`, window by window, and only if the filter reads the field. It applies one layer,
searches the result again, and maps the findings back to the source, so nested encodings need no rules of their own.

## Options that were rejected
These were weighed on paper and not built.

| Option | Why not |
| --- | --- |
| Keep the copies, in a member that NOT ignores | It fixes the two NOT faults and leaves the bounded context. Five nearby HTML edges already needed 30 copies. |
| Markers inside the text | Every function that cuts, trims or displays a text would have to know them, and a source could send them. |
| Offsets into the row's own value | A shortened row, an alias and an array each change the offsets. A passage stands alone. |
| Only a verdict for each predicate in the row | The smallest row, but the connector and the engine must then name predicates alike, across aliases, pattern guards and a gateway. |
| A lattice of words | An optional break inside a word multiplies the words, quadratically in a letter-spaced line. |
| Finding encodings in the matcher, for every source | No filter of PostgreSQL or OpenSearch is a superset of that, short of reading every row. |

## What it costs
Each figure is the median of five alternating runs of d9fd47e2 and the new code on one core of a shared AMD EPYC, at a load average of
20 to 70. The runs of one version differ by up to 50%, so only the large changes are significant.

| Benchmark | Before | After |
| --- | --- | --- |
| `match.BenchmarkScan`, 19 queries on rows without alternatives | 1 | 0.83 to 1.06 |
| `extract.BenchmarkReadFile`, 10 formats of 100,000 lines | 1 | 0.56 to 0.96 |
| `extract.BenchmarkSearchMessage`: a plain body of 4 kB | 68 µs | 68 µs |
| a plain attachment of 1 MiB | 45 ms | 42 ms |
| an HTML body of 20 kB with footnote marks | 5.7 ms | 3.2 ms |
| a body of 4 kB with an escape in every tenth word | 0.89 ms | 0.43 ms |
| an attachment of 1 MiB with as many | 125 ms | 217 ms |

The first version made the plain body 54% slower, because it split the lines three times and tested every byte for a delimiter. A row
buffer of the right size pays for the rest of the scan. An attachment with alternatives is matched twice, once for
`matched_attachments`.

The first version also had no bound on the alternatives. A file of 15 MiB in which every line may continue the previous one took 32 s
and 2 GB, since no window could end. Such a field is now a possible match for every term.

To find lost matches, d9fd47e2 extracted 646 files from the machine's documentation and Go modules (26 PDF, 120 each of HTML, XML, JSON,
YAML and Markdown). Its copies held 802 words and pairs of words that the new displayed text lacks, counting up to 151 a file. All are
possible matches. A first limit of four blocks before a page break had lost two of them.

A wrong guess now costs a marked row and no longer a lost one, so the guards against guesses are gone: `C:\temp` is a possible match for
`emp`. A party with only a name is a possible match for every address, so such mail appears, marked, in every search for one.

At first the lattice of a window was not charged to the memory account, took up to about 60 MB at its bound of 100,000 alternatives, and a field ran for
2 to 4 s whatever the context. Charging alone would let one hostile mail fail every page on a small node. So a window now halves until it has at most 12,000
alternatives, a `match.Guard` charges 600 bytes for each, and it tests the context before each window.

## The decoding before the matcher
That guard left the decoding of a message unbounded. A probe of 58 hostile shapes measured the live heap and the longest CPU time between two tests of the context, on a loaded machine.
Each message had 4 MB, or a header of 1 MiB. The limit on a body is 16 MiB.

| Input | Before | After |
| --- | --- | --- |
| HTML with a tag in each word | 228 MB, 1.7 s | 22 MB, 0.08 s |
| 48 enclosed messages in quoted-printable | 175 MB, 1.8 s | 15 MB, 0.05 s |
| UTF-8 that is labelled Latin-1 | 132 MB, 1.1 s | 25 MB, 0.11 s |
| Empty lines | 129 MB, 0.2 s | 26 MB, 0.16 s |
| Malformed quoted-printable lines | 30 MB, 6.0 s; another shape exceeded 20 s | 33 MB, 0.22 s |
| Unclosed `<param>` in `text/enriched` | over 20 s, since the search was quadratic | 11 MB, 0.10 s |
| An address field of opening parentheses | 50 MB, 1.4 s | 3 MB, under 0.01 s |
| A stored row of 1 MiB with markup in each word, in the matcher | up to 414 MB allocated, 1.3 s | up to 30 MB, 0.36 s |

A `reading.Budget` of 4 MiB and twice the size of the document now pays for alternatives, links, decoded containers and malformed lines. It charges the request, and tests its context. Whether it is
exhausted depends only on the document. Charging without a bound would again let one mail fail every page, and cutting the text would lose matches.

So a text beyond its budget gets one alternative, `reading.Unlisted`, that makes every term a possible match. A flag on `reading.Text` would have had to pass through every function that joins or trims one.
Six regular expressions that ran over whole texts became loops, and seeded tests compare those with the expressions. The text fields of a REST row now have a guard too.

What remains: a header of 1 MiB takes up to 0.7 s without a test of the context, and about 13 MB outside the account. The markup of a stored row is bounded,
but not charged. A body in HTML or in a legacy charset peaks at up to eight times its size, of which three to five and a half are charged.

## A second set of inputs
About 100 new files and mails, with one to three queries each, were tried through a directory source. Most misses were of four kinds, and each became alternatives:

| Kind | Inputs | Rule |
| --- | --- | --- |
| A phrase is interrupted | link targets in plain mail, wiki markup in files, numbered lines, subtitle cues, page breaks | The range may be a space. That makes no new word, so the raw screen needs no hazard. The wiki rules are those of package `markup`. |
| A word is cut or touches a code | a hyphen at a line end, QIF, MARC, SEPA tags, repeated XML elements, overstriking | An optional join or break. |
| Further escapes | TeX, HL7 bytes, `%u`, `\u{}`, printer codes, UTF-8 read as Windows-1252 | A decoding. All 64 hazard bits were in use, so the classes of three hazards were widened. |
| An address holds another | SRS, BATV, DMARC rewriting, subaddresses, guests of Entra | `FieldReadings.Addresses` makes the inner one a possible match. |

Adding the inner address to the row was rejected, because a row would show a recipient that the header lacks, and NOT would lose the mail for a wrong guess. Unwrapping in the matcher
was rejected too, because the filters of PostgreSQL and OpenSearch are no superset of it. So those sources do not have this rule.

Before a shortcut for JSON was added, `BenchmarkFindAlternatives` went from 0.68 ms to between 0.88 and 1.19 ms for 100 kB of prose, and from 6.4 ms to between 10.0 and 10.9 ms for a JSON log.
These are single runs on a loaded machine. A mail that the raw screen rejects does not pay this.

The carriage control characters of a report are still missed without a sign. [A later fix](../bugs/extraction/undeclared-encodings-and-layouts.md) has the other inputs of that set.
