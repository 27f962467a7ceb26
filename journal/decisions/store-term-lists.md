# Lists of 20 to 200 terms in PostgreSQL and OpenSearch

A list of 20 rare terms over 400,000 rows timed out in PostgreSQL, and from 10 terms OpenSearch returned every document. Rows have 60
words in about 500 bytes. All figures are from a shared 32-core machine with a load average of 10 to 25.

## Result

`-bench TermLists`, the mean of two walks to the end, on loopback. Each returns the matches and no other row.

| terms | PostgreSQL with the indexes | PostgreSQL without | OpenSearch |
| --- | --- | --- | --- |
| 1 | 0.04 s | 5.1 s | 0.43 s (cold JVM) |
| 20 | 0.07 s | 11.3 s | 0.25 s |
| 200 | 0.48 s | 14.1 s | 0.46 s |

The walk without indexes is a series of bounded statements.

## PostgreSQL: testing a row

Seconds for 50,000 rows, in `psql`:

| condition | 1 term | 20 | 200 |
| --- | --- | --- | --- |
| one expression, boundaries in each branch | 0.51 | 1.95 | over 6 |
| boundaries factored out | 0.51 | 3.16 | over 6 |
| no boundaries | 0.50 | 3.92 | over 6 |
| split at spaces only, `unnest`, `= ANY` | | | 1.31 |
| **split at every separator, `jsonb ?\|`** | | | 1.28; 1.73 with a comma after one word in eight |

Factoring was expected to help, and did the opposite. The split does not depend on the number of terms, and is used from 12. Lists
of prefixes or of words outside ASCII still take the expression, so without indexes they are slow, though bounded.

## PostgreSQL: ending in time

| option | why not |
| --- | --- |
| A shorter `statement_timeout`, then a smaller range | The end of a reply would depend on a clock. |
| Let 1 row in 256 through by a hash of its id | The `OR` disables the trigram index, and multiplies the rows of a rare word. |
| A fixed number of rows | Rows of 100 KB take 200 times as long. |
| **A running sum of rows and bytes** | Chosen. The window function took 0.12 s for 50,000 rows, with the start of `psql`. |

## PostgreSQL: using the index

One index scan for each term took 0.06, 0.11 and 0.61 s for 1, 20 and 200 terms. A short scan comes first, so that a common term
does not pay for a lookup, and at most 10,000 candidates are taken.

The first version looked up the term's whole expression, and 100 phrases such as `"first5 last5"` took over 30 s. `pg_trgm` takes a character
above U+07FF for a wildcard, so the spellings with the ligatures fi and st leave "first" without a trigram, and the server reads
the whole index and rechecks every row: over 6 s for one word, against 5 ms for "transfer". The limit on candidates does not
bound that. A lookup is now only a run of letters that the index reads, so what the server fetches is what it counts. A further
partial index holds the rows with ligatures, so that the run can span them.

Which indexes exist is asked of the planner with `EXPLAIN`, not read from the catalog, so that views and partitions work.

## OpenSearch

A scan of the term dictionary costs about 50 ms, whatever the expression. For 200 words:

| words in one expression | 1 | 10 | 20 | 50 | 100 |
| --- | --- | --- | --- | --- | --- |
| ms, second run | 5,951 | 707 | 521 | 269 | 166 |

An expression may have 1,000 characters. Leaving out the upper case of ASCII letters, which the analyzer removes, fits several times
as many words. The time of a search is not bounded: it grows with the dictionary.
