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

## What stands in the way

On an idle machine, a search for a word now serves [0.38 to 0.42 times the other product's pages](peer-comparison.md#after-the-cheaper-word-and-the-fingerprint), and a page costs the sources 257 to 263 ms instead of 832.

The constructor of `RegexpQuery` still has 80% of a shard's samples. No query type finds a word inside a term without an automaton, and none defers its compilation until the query cache has missed. Parity needs a request
of about 2 ms, or one small automaton. That would have to give up words in terms such as `example.com`, or split words, and a missed row is the worse fault.
