# Pushing keywords and words to stores that fold differently

The engine compares text after full Unicode case folding and normalization. `lower()`, `ILIKE`, an analyzer and IMAP's
SEARCH each do something else, and a match that the store drops cannot be restored.

## Options

| option | why not |
| --- | --- |
| Push nothing. | Safe, but a rare word then moves the whole table over the WAN. |
| `lower(column) = term` | Loses `Straße` for `strasse` and decomposed accents, and depends on the locale. |
| The same, OR the value has a non-ASCII character. | Safe, but it filters nothing in French or Japanese data, and is never exact. |
| **List every spelling of the term.** | Chosen. |

The first three were rejected on paper. Folding works character by character unless marks are reordered, so the values
that equal a term are a small regular language: `karl` has two spellings besides ASCII case, one with the Kelvin sign.
Package `spelling` derives it from the matcher's own folding. Keyword equality becomes exact in PostgreSQL, even under
NOT, and `café` and `送金` are pushed like ASCII words. A term with two marks on one letter is left to the engine.

A property test compares the patterns with the matcher on small alphabets of difficult characters. It found that
U+0345, a mark that folds to a letter, can start a word after it has been reordered. That character and the variation
selectors, which the matcher ignores, are now a separate condition that accepts the row.

## What the real servers showed

- **Dovecot's FROM and TO see only what its address parser accepted.** Rows first took their addresses from a lenient
  parser of ours. On the SpamAssassin public corpus the server then missed 91 of 25,617 pairs of address and message.
  `HEADER To` searches the raw header and finds such an address, but go-imap always shortens it to `TO`. Rows now take
  their addresses from the server's envelope, and a header that the envelope does not cover goes into the text. The
  server misses 0 of 25,531.
- **Body search loses matches.** For five words Dovecot missed 3 of 2,919 matches. It searches the HTML source, in which
  a tag can split a word. `server_search: text` is therefore off by default.
- **An imported mailbox defeated the date filter.** A message without a valid Date header has its arrival time, so the
  first criteria were "sent in range OR arrived in range". The test mailbox's arrival dates are later than its Date
  headers, and `time>2002-09-30` returned all 6,046 messages for 931 matches. With "and has no valid sent date" it
  returns 997. A server that reads a Date header that we reject can now omit that message from the range of its arrival
  (connector-review.md narrows this).
  On the corpus, Dovecot's SORT and our parser put all messages in the same order.
- **OpenSearch 3.5 did not answer** within six minutes during a walk by a `date_nanos` field whose missing values sorted
  as the smallest long. Missing values of that type now sort as 0.

## HTML

`k3a/html2text` was read and not used. It puts no space between table cells or `div` elements, which joins words, and
drops everything after a `head` that is not closed. The tokenizer of `golang.org/x/net/html` needs 50 lines around it.

## Fragments in OpenSearch

A zero-width space splits a word into several terms, so the cluster also returns the documents whose terms could be fragments of the word, in up to 12
more passes over the term dictionary. Those documents are few for a word or a name, and were 5 to 12% of an index of English tickets for a list of 20 to 44
words or numbers.
