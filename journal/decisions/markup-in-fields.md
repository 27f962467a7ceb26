# Markup in the fields of a source

## The problem

Only the REST connector converted HTML. In PostgreSQL, OpenSearch and native sources, `zürich` missed `Z&uuml;rich`, and `"wire transfer"` missed
`<strong>wire</strong> transfer` and `wire&nbsp;transfer`. Wiki markup was missed everywhere. Nothing showed the miss.

## Where the text is read

| Option | Result |
| --- | --- |
| Each connector converts the value | Not built. It changes what a row shows, and needs code in four connectors. |
| A wrapper adds readings to each row | Not built. The stored text would be the certain reading, so `NOT strong` would drop `<strong>wire</strong>`. The matchers inside connectors would not see the readings. |
| The matcher renders the value | Chosen. The displayed text is certain, the stored text is possible, and the row is unchanged. |

A trait of the field turns it on. A token pins its schema, so an older walk keeps its rows, also under `NOT`. A gateway gets one flag for each request, and applies
it to the fields that its own configuration marks, so the printed entries did not change.

The reader is not the HTML converter of mail. A store's filter has to be wider than every reading, and that needs a grammar small enough to bound with a few
expressions (`internal/query/markup/expressions.go`). Seeded tests compare the pushed search with the matcher on both real servers.

## PostgreSQL

Markup between words only widens the gaps of a phrase. The rows with markup inside a word are found by one constant expression, so a partial index can list them,
and the trigram lookup stays valid for all others. Those rows are searched for the letters of one word in their order.

- The first expression used lookaheads to exclude block tags and `&nbsp;`, and ran on every row. On 50,000 rows, one scan for a word took 1.8 s instead of 0.5 for plain text,
  and 10 s instead of 0.8 for HTML. Written as character classes, behind a guard that shares the existing pass, it costs what the table shows.
- With the operator `~` in the partial index, a lookup in plain text took 107 to 157 ms. The function `textregexeq` hides the expression from the trigram index, and gives 52 to 61 ms.
- The probe for a partial index had accepted a trigram index that returns every row. A table without the new index would have been read whole in one statement.
- Stripping the markup with `regexp_replace` was not built: no index could serve it, and the server would have to cut the text exactly as the reader does.

## OpenSearch

The analyzer ends a term at markup, as it does at a zero-width space, so the existing search for fragments applies. A letter may also be the term of a reference.
Fragments are no longer adjacent, though. Requiring only their presence would return every text with "I" and "to" for `Ito`, and a phrase with slop has no
bound that holds for every tag. So the query accepts scattered short fragments only beside a term such as `b` or `span`, and the reader joins short fragments only in a text
that has such a term. The test of every split found one hole in the first version: the analyzer keeps the underscore of Textile's `_]` on the fragment before it.

## Cost

`scripts/test-connectors -run xxx -bench Markup -benchtime 1x -count 3 ./internal/connector/postgres`, and likewise for `opensearch`, walks one search to its end over 20,000
rows of about 500 bytes of words, with the engine's filter. `markup: false` sends the filter of d9fd47e2. `html` has a tag after about every third word, and `references` also has
`Z&uuml;rich` in every row. `list20` is an OR of 20 rare words. The times are three runs in milliseconds, on 24 cores of an AMD EPYC with a load average of 200 to 600 from other jobs,
so only large ratios mean anything. The rows that a store sends do not depend on that load.

| PostgreSQL 15 | `markup: false` | default | Rows sent |
| --- | --- | --- | --- |
| plain, scan, word | 208, 216, 213 | 229, 223, 203 | 1 / 1 |
| plain, scan, phrase | 226, 216, 201 | 245, 336, 226 | 0 / 0 |
| plain, scan, list20 | 463, 454, 461 | 502, 582, 559 | 2 / 2 |
| plain, lookup, word | 44, 42, 49 | 59, 61, 52 | 1 / 1 |
| plain, lookup, phrase | 27, 28, 35 | 83, 67, 66 | 0 / 0 |
| plain, lookup, list20 | 49, 63, 59 | 68, 77, 78 | 2 / 2 |
| html, scan, word | 319, 312, 332 | 1975, 1672, 1653 | 1 / 1 |
| html, scan, phrase | 343, 329, 332 | 1758, 1752, 1690 | 0 / 0 |
| html, scan, list20 | 2218, 1612, 2117 | 3464, 3863, 3449 | 2 / 2 |
| html, lookup, word | 49, 44, 51 | 112, 122, 110 | 1 / 1 |
| html, lookup, phrase | 40, 52, 48 | 120, 110, 100 | 0 / 0 |
| html, lookup, list20 | 57, 62, 56 | 123, 117, 122 | 2 / 2 |
| references, scan, word | 346, 339, 317 | 877, 966, 814 | 1 / 1 |
| references, scan, phrase | 260, 329, 355 | 837, 860, 823 | 0 / 1 |
| references, scan, list20 | 2193, 2381, 1907 | 7611, 4405, 6498 | 2 / 20000 |
| references, lookup, word | 42, 49, 42 | 1227, 1282, 826 | 1 / 1 |
| references, lookup, phrase | 38, 44, 63 | 1213, 1216, 1442 | 0 / 1 |
| references, lookup, list20 | 38, 40, 37 | 6799, 10340, 12184 | 2 / 20000 |

Where more than 10,000 rows have markup inside a word, the lookup gives way to a scan. That is the worst case, and it affects any table whose accented letters are references.
The lookups in `references` were timed before the change to `textregexeq`.

| OpenSearch 3.5 | `markup: false` | default | Rows sent |
| --- | --- | --- | --- |
| plain, word | 884, 520, 624 | 338, 673, 680 | 1 / 1 |
| plain, phrase | 342, 314, 823 | 748, 395, 252 | 0 / 0 |
| plain, list20 | 1672, 1981, 807 | 3618, 2871, 1781 | 2 / 2 |
| html, word | 1182, 898, 914 | 855, 1086, 702 | 1 / 1 |
| html, phrase | 964, 776, 267 | 367, 261, 928 | 0 / 0 |
| html, list20 | 2496, 1964, 2152 | 2970, 1648, 2419 | 2 / 4 |
| references, word | 276, 173, 135 | 285, 583, 419 | 1 / 1 |
| references, phrase | 387, 394, 355 | 430, 580, 360 | 0 / 0 |
| references, list20 | 905, 679, 350 | 801, 1695, 650 | 2 / 4 |

These times are mostly noise. The corpus has random words, so it does not show what short names cost in an index of real HTML.

In the engine, `go test -bench Markup ./internal/query/match` rejects a row of about 500 bytes in 0.6 µs instead of 0.16 if it is plain, in 50 µs instead of 3.6 if it is HTML, and in 106 µs if
a tag splits one of its words. That is one run on the same busy machine.

## References without a semicolon

A browser decodes `Z&#252rich` and `wire&nbsptransfer`, and the reader did not. They are now a possible reading, since a URL can have the same characters. PostgreSQL sends every row that has one.
OpenSearch indexes the reference and the rest of the word as one term, such as `252rich`, so the query has one more expression for the terms that start with a reference to a letter of its words.

One expression for all words would have selected each document with `200mg`. At first a reference to an ASCII character, and names such as `&quot`, were therefore not decoded directly before a letter, since `100k`
and `quota` are ordinary terms. That missed `&quotpayoff`. They are decoded now, and the query tells them from ordinary terms by what follows:

| Reference | The term that the query accepts |
| --- | --- |
| One that ends a word, such as `&quot` or `&#39` | The name or the number, and at least two letters of the word. With one letter, `note` would select its document for every word that starts with e. |
| `&lt`, `&gt`, `&shy` | The name as an optional prefix of each fragment. With `lt` in the first group, a list of 199 words selected 15 of 1,000 generated rows, and now selects 3. |
| A letter of the word | Its code, followed by a letter of the word. |

Three cases are still not decoded: a numeric reference to a letter from U+0E00 on that is neither Latin nor Greek, and one to a rare format character, directly before a word character; and any reference directly before a decimal separator and a digit.

## Markers at the start of a line

`h2.` and `bq.` broke a phrase across two lines of a ticket, and counted as words under `NOT`. They are removed from the displayed text. The other markers of Textile, such as `p.`, and the language of a fenced block of code
can be plain text, so a phrase may only pass over them. The test for markup in a JSON string now also looks at the start of each line. That did not measurably change the 0.25 µs of a plain row.
