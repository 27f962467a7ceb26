# A list of 20 terms timed out on OpenSearch (in part)

- **Found by:** an independent test of connectors.
- **How it showed:** On 300,000 tickets and a busy machine, 20 numbers, 20 UUIDs or 31 words gave `timeout`, where dfc307c took 0.3 to 2 s.
- **Cause:** The search for words that a zero-width space has split scanned the term dictionary 32 times in each request.
- **Fix:** Only words that common terms cover get those scans, and at most 12 in all. A request takes about half as long, and the three searches end, after 36, 2 and 51 s. The index keeps no trace of such a space, so the fragments must still be searched.
- **Cost:** 15 to 40% more documents reach the engine for a list.
- **Test:** `TestListOfNumbersScansTheTermDictionaryFewTimes`; `TestListOfNumbersTakesFewExpressions` is expected to fail.

## A failed attempt: shared expressions
All words shared their fragment expressions in four groups, with no clauses of their own. The index had 300,000 generated tickets, each with numbers, an amount, a date and a UUID.
The figures are for OpenSearch 3.5 on an overloaded machine, in three alternating runs.

| List | One request, current | Hits, current | One request, shared | Hits, shared |
| --- | --- | --- | --- | --- |
| 20 numbers | 2.3 to 3.2 s | 109,695 | 1.5 to 1.6 s | 188,576 |
| 20 UUIDs | 2.6 to 3.3 s | 155 | 1.3 to 1.6 s | 13,426 |
| 31 words | 1.7 to 1.9 s | 49,451 | 0.9 to 1.1 s | 116,062 |

A request takes about half as long, but a walk needs 1.7 to 14 times as many, so the change was dropped. The fragments cannot be left out: `3.12`, U+200B, `3457` matches
123457, and has the same terms and positions as `3.12 3457`. `regexp_queries: false` avoids the expressions, and reads every document.

## A second attempt: unambiguous expressions
The expressions for a number took six times as long to compile as those for a word. With [other forms](../../decisions/word-queries-on-opensearch.md#unambiguous-expressions), a request for 20 numbers on 100,000 tickets
takes 0.45 to 0.8 s of the server's CPU instead of 1.7 to 2.1, against 0.25 s for 20 words. It still has 279 expressions, and every one of those tickets is a hit, as it was before. A number is also searched with
grouped digits, as in `123,457`, and a list pools those groups of two or three digits. Separate clauses for them would take 41 expressions a number.
