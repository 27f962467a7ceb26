# People, samples, expressions and productions

## The problem
A trial matter on five real servers could not be finished. `custodian:` found 6 of one person's 14 rows, 50 chosen ids exported as 97 rows because an id matches in every source, a number
could not be searched by its form, and no output could be loaded into a review platform. The engine stores nothing, so each remedy had to live in the query or in the client. The rejected options below were weighed on paper.

## People
The first page appends the identifiers to the query, as `WITH {"dana":["dweiss"]}`, and the token holds that text. An edit of the file then changes no open search, and `/v1/explain` shows who was
searched. Replacing `person:dana` by an OR would have lost the name, which a source's own field `person` needs, and could not say "equals" for one field and "contains" for another. A hash of the file in the
token would have voided every bookmark at each edit.

A keyword is compared whole, and so is a display name if the identifier is one word. `participants:dana` matches words, which would give the login `dana` every Dana.

## Samples
A row is in the sample if SHA-256 of `SEED:SOURCE:ID` is below the share. It is slower than xxh3, but another party can repeat it in one line of any language.

## Expressions
Package `regexp` has no DFA. Two tests run before it: the longest required literal, and runs of the bytes that the expression can consume. On 4 kB of prose, `\b\d{3}-\d{2}-\d{4}\b` is read at 2,150 MB/s
and `kick.?back` at 800. `[a-z]{2}\d{2}( ?\d{4}){4}` gains nothing, and is read at 36 MB/s. A lazy DFA would close that gap.

The lattice of possible matches spells normalized words, and an expression needs the punctuation. So its program runs over the alternatives of the raw text, and a seeded test compares that with
`regexp` on each enumerated reading. Calling every row with alternatives a possible match would have returned most HTML mail.

`^` and `$` matched at the edges of the passages of a shortened row. No marker at a cut is safe for every expression, so the row names the anchored expressions that its whole text lacks.

## The review file
Two reviewers can tag one row. "The later edit wins" depends on their clocks and drops a privilege call silently, and a plain union restores every removed tag. An edit that descends
from the other replaces it, and otherwise the row gets both and the tag `conflict`. [review-merge.md](review-merge.md) has the design.

The export asks for up to 500 ids in one query, where a request for each row would take a round trip each, and a scan each in a source that cannot select by id. Such a source is transferred once
if it would need more than four scans.

## The load file
A production is derived from an ordinary export with originals, so resuming, repeats, the identity checks of originals and catch-up exist once. Natives are hard links to the originals. One `syncfs` for each
checkpoint replaces two `fsync` calls for each document. Readers disagree on whether a doubled `þ` is an escape, so a value's `þ` is written as `Þ`, which a search treats as the same letter.

## The guide on real servers
A model that had built none of this followed [the guide](../../docs/guides/matter.md) on 5,681 planted rows in nine sources: PostgreSQL, OpenSearch, MinIO and Gitea read directly, and MariaDB, a directory and
three Dovecot accounts behind a gateway. A third of the mails had an attachment, in 13 formats that included MSG, `winmail.dat` and RTF. It tagged rows with the review file, and not on the web page.

The hits and unique hits of four terms equalled the planted ones, for two people with five identifiers each, and so did the hits in each type of source. The export had exactly the 979 expected rows. A production
of 490 tagged rows was killed and resumed, and its 551 natives matched their hashes. A catch-up added the two files that were written afterwards.

It found one fault: `fedsearch check` read a gateway's pages with a second iterator, and so reported three false faults and over 50 pieces of false advice for printed entries. `--by custodian` gave
eight lines for the two people. Summing them by the people file would count a row twice that has two identifiers of one person, as each mail of Graph does, so the guide says how to get a person's total.
