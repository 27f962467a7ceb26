# The term report is one filter

## The problem
Parties negotiate lists of hundreds of terms by their hit counts. One count for each term downloaded all mail again: 20 terms took 38.5 s,
against 8.7 s for their OR. Unique hits needed a further scan each, and 200 proximity terms did not fit in a token.

## The decision
The terms are one node of the bound filter, `query.KindTermList`, beside the scope. It accepts a row if any term does, so connectors, peers and gateways treat it
like any residual filter. A counted match carries the indexes of its terms and its custodian in place of its time (`Matcher.SummarizeRow`).

Connectors skip work once a row's result is decided, which would lose the other terms. So `AssumeValues` never calls a term list certain while a term reads
unknown content, and `rowfit` keeps the passage of every term. The first child of the node names the custodian's field, so that projections and aliases keep it with no code of their own.

The token holds only the scope. The checkpoint holds the token, the terms with their people, and the counts, encrypted as a whole. At first the terms were a suffix of the
ordinary checkpoint. A test cut that off, and the rest resumed as a count of the scope, with wrong numbers. A checkpoint that outgrows a request gives way to the last one that fitted, so the size of a
report bounds only the work that an interruption loses.

| Option, weighed on paper | Why not |
| --- | --- |
| The client counts an export of the OR | Every match crosses the network whole, and a shortened row does not decide each term. |
| The client keeps the counts, and lines carry differences | A source that is recounted must take its share back, and each client would need that logic. |
| The checkpoint holds only a hash of the terms | An edit of the people file would change a report at its next resume. |

## What each change gained
The terms are 500 words, phrases, proximities and prefixes. These figures are single runs on a shared machine with a load average of about 30. [A separate entry](format-6-figures.md#a-matter) has those of a quiet one.

| Source | One term | Change | 500 terms |
| --- | --- | --- | --- |
| Dovecot, 6,046 mails of the SpamAssassin corpus | 0.46 s | first version | 3.2 to 3.7 s |
| | | rows share the compiled predicates (`query.Memoize`) | 0.79 s |
| PostgreSQL, 300,000 rows without an index | 3.2 s | first version, which pushed the union | 25.1 s |
| | | the words are left to the engine | 5.5 to 6.0 s |

The matcher was expected to be the bottleneck, and was not. It normalizes each field once, finds the needles of all terms in that pass, and evaluates only the terms that own a
needle that it found. The time went into the search for possible matches, which compiled the predicates and their trie again for each message that had another reading.

PostgreSQL tested 1, 4, 12, 40 and 120 absent terms in 3.8, 5.3, 12.6, 8.5 and 11.3 s, and sent all rows in 3.6 s. So a report with more than three text predicates pushes
them only if an index finds them. That transfers the table, which is the wrong choice on a link that is slower than the server's 6 MB/s. A gateway avoids that.

A head of 8 bytes instead of 4 in the filter before the needles made no difference that this machine could show. A match is still read twice, once to accept it and once to list its
terms. That is a quarter of the node's CPU if every row matches.
