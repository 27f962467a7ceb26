# The cost of a word on OpenSearch

## The problem

A search for one word served [0.15 times the pages of cross-cluster search](peer-comparison.md#a-condition-uneven-sources-and-240-sources), which sends one term. fedsearch sent 13 regular expressions, so that
it also finds the word where the analyzer has joined or split it. They cost a shard 19 ms a request.

The guess was that the scans of the term dictionary cost that time. A profile of OpenSearch 3.5 showed nearly all samples in the constructor of `RegexpQuery`. The query cache keeps the result of a scan, but its key is the
compiled query, so each shard compiles each expression for each request. Over half of that is `getCommonSuffixBytesRef`, which reverses the automaton after its conversion to UTF-8. The time follows the number of
those transitions, and Lucene 10 does not minimize. Each state that accepts a character outside ASCII adds about 35.

## The expressions

The times are those of Lucene 10.3.2 alone, for a word of eight letters: the best of 8 passes, on a loaded machine.

| Purpose | Before: transitions, µs | After | Change |
| --- | --- | --- | --- |
| A token that was cut at 255 code units | 2,451, 1,518 | none | A cut has the effect of U+200B, which the fragments already cover. A test cuts six words at every letter. |
| Invisible and irregular characters | 988, 2,534 | 188, 248 | One class of fewer ranges, as `[^X]*X.*` in place of `.*X.*`. |
| The word after another in its term | 1,138, 2,843 | 592, 775 | A lone word compares five letters. A word in ASCII has a simpler class of separators. |
| The fragments that cover each letter | 7 expressions, 2,138 µs | 4, 717 µs | A word with three letters that no common term covers requires only up to four such letters. |
| Evidence of a split | 947, 3,066 | none | Those letters are evidence enough. Other words keep it, as two smaller automata. |
| References without a semicolon | 218, 256 | 420, 678 | It now [covers more](markup-in-fields.md#references-without-a-semicolon). |
| Sum | 12,355 µs | 2,418 µs | |

On a real shard of 10,000 rows, on the same machine, a request took 20.9 ms of CPU before and 7.5 after, against 1.1 for one term. Eight English words took 18 to 28 ms before, and 6.4 to 14.7 after.

The superset is about as selective as before. These are the hits beyond those of the exact term, for 200 words that occur in 10 to 100 messages of the SpamAssassin public corpus:

| Parts | Before: mean, median, 90th percentile | After |
| --- | --- | --- |
| 5,097 in plain text | 202, 73, 413 | 199, 85, 324 |
| 1,210 in HTML | 152, 111, 233 | 183, 149, 288 |

## What did not help

| Attempt | Result |
| --- | --- |
| One automaton for several purposes | The states multiply. The first fragment together with its scan had 988 transitions, and the two alone have about 350. |
| `@` in place of `.*` | The same automaton. |
| One class after all references, with `x[0-9a-f]+` | 558 transitions instead of 317. |
| Three letters in place of two before a word counts as joined | A list of 199 prefixes selected 24 of 1,000 rows instead of 13. |
| `terms` for the fragments | Not built. It would save at most 0.7 of the 2.4 ms, and the fragments before a separator still need an automaton. |
| Filtering a common word in the node | It reached the other product's rate in an earlier run, but as scans, half of which were refused. A rare word would read the whole index. |

After these changes a search for a word served [0.38 to 0.42 times the other product's pages](peer-comparison.md#after-the-cheaper-word-and-the-fingerprint) on an idle machine.

## Unambiguous expressions

A second profile had 69% of the server's samples in the constructor of `RegexpQuery`. A shard builds its query before it looks in the request cache or the query cache. Lucene determinizes an expression and does not
minimize it, so wherever two branches can consume the same text and one ends with `.*`, the states of the other exist twice. `compact.go` has forms without such branches.

The times are again those of Lucene 10.3.2 alone, on a shared machine:

| Expression | Before: transitions, µs | After | Change |
| --- | --- | --- | --- |
| The word after another in its term | 592, 717 | 299, 367 | The loop over the earlier words excludes the searched one. After the first separator, every character outside ASCII is a separator. |
| The same for `müller` | 1,292 | 388 | |
| The fragments that cover a letter | 152 | 104 | Textile's underscore no longer follows `.*`. |
| The same for a number | 740, 1,000 | 92, 130 | One expression for all terms with a semicolon replaces that case in each. |
| References without a semicolon | 217, 355 | 248, 244 | Decimal and hexadecimal codes have an expression each. |
| Evidence of a split, and a short fragment after a reference | 321, 892 for `offshore` | 101, 281 | The finite parts are `terms`, of which 100 take 21 µs. |

This is the CPU time of a request with its check of the UUIDs, on a shard of 10,000 rows. Old and new alternated twice, at a load average above 60. One term took 1.4 to 1.9 ms.

| Word | Before, ms | After |
| --- | --- | --- |
| that of the comparison | 8.8 / 7.9 | 7.2 / 8.1 |
| `money` | 10.3 / 9.9 | 8.5 / 7.0 |
| `offshore` | 13.3 / 11.8 | 9.3 / 8.1 |
| `müller` | 11.6 / 11.0 | 7.8 / 7.2 |
| `123457` | 36.2 / 37.4 | 16.5 / 15.0 |
| 20 numbers, on 100,000 tickets | 1,690 to 2,070 | 450 to 800 |
| 20 words, on the same | 230 to 330 | 180 to 300 |

The first row had only 240 requests a run, and is within the noise. The comparison ran on 8 cores of that machine, with heaps of 3 GB, 100 clients and three rounds of 3 s. A client of fedsearch reads only
one or two pages in such a round, so the CPU time is the better figure. The first run with the new forms had 400 start positions and a longer warm-up, and the others had 100.

| Run | fedsearch: pages/s | Sources' CPU, ms a page | Cross-cluster search: pages/s | Sources' CPU, ms a page |
| --- | --- | --- | --- | --- |
| After | 37 / 34 / 35 | 159 / 178 / 172 | 49 / 56 / 51 | 92 / 88 / 103 |
| Before | 30 / 25 / 31 | 221 / 212 / 200 | 71 / 64 / 80 | 80 / 80 / 72 |
| After | 31 / 35 / 31 | 192 / 172 / 156 | 67 / 70 / 80 | 86 / 80 / 71 |

A page of that word costs the sources 18% less, which puts the ratio at about 0.5 instead of 0.4.

The selectivity for words is unchanged: 150 words had a mean of 16.3 surplus hits among 2,536 parts of this repository's documents, before and after. Building a query takes the node 0.16 ms instead of 0.10.
The hits can differ, and the turns of an interleave count hits, so a walk that began before token format 7 keeps the earlier forms. In a build without them, the rest of 4 of 5
interleaves that the last release had begun came in another order, directly and through a gateway.

**A number** now needs up to four leading digits, not two, where it follows another in its term. Terms such as `3.12` and `2012` had made over 90% of the hits of `123457`. The price is that fewer fragments are required.

| Mean hits of 12 random numbers | 100,000 tickets: before, after | 2,536 parts of prose |
| --- | --- | --- |
| 5 digits | 4,382, 1,445 | 96, 124 |
| 6 digits | 3,967, 862 | 59, 83 |
| 8 digits | 3,775, 93 | 63, 50 |

For words such as `inv123456` the same rule raised the hits of a list from 12 to 107, so it applies only to numbers.

## What stands in the way

Parity needs a request of about 1.9 ms. These requests were written by hand, and include the check of the UUIDs. The figures are the last two of three passes of 1,200 requests.

| Request | ms | Why not |
| --- | --- | --- |
| The earlier forms | 7.4 / 6.1 | |
| Forms with exactly the same hits | 5.6 / 5.2 | They gain too little, although they would need no second path for stored walks. |
| Every expression widened as far as seemed possible | 3.8 / 3.9 | Every Arabic text and every one with `x86` would be a hit, and so would a French one with `première` for `report`. |
| The term, the word inside a term, and invisible characters | 1.8 / 2.2 | It misses split words and references. |
| The term, and the word inside a term | 1.8 / 1.6 | It misses those and soft hyphens. |

So one automaton uses the whole budget, and the matcher's rules need at least eight. These were not built:

| Option | Why not |
| --- | --- |
| A node learns the documents that only the expressions find, sends the term and their ids, and proves in each request that the index is unchanged | It would reach parity in the comparison, whose single word has no such document. A real word has them in about 4% of the index, which no request can list. A node that sees a token for the first time, or an index that is written to, would gain nothing. |
| The request cache, or a lookup of terms by a query | Both compile the query first. |
| A query that compiles lazily | Only `fuzzy` does, and it finds no word inside a term. |
| Letting the cluster skip shards in `newest` again | It does so only with `missing: "_last"`, and then [takes a shard without dates for one that has no hit](../bugs/opensearch/newest-skips-shards.md). |
