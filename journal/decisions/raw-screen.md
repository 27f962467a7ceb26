# A scan tests the raw bytes of a message

## Problem

A scan for a rare word extracted every message and then rejected 499 of 500. [That ran at 49 MB/s a core](imap-one-round-trip.md#scans), with a flat profile:
73 µs, 121 allocations and 29 kB for a message of 3.8 kB. The target was 150.

The roofline for such a message is about 10 µs, or 380 MB/s: 3 to 4 µs in `read`, two passes of a vector search, the header lines, and a cursor and an id for each
message. Dovecot itself needs 23 to 45 µs for `BODY.PEEK[]`, depending on the load of the host, so three connections supply 250 to 490 MB/s.

Figures without a source in [a separate entry](format-6-figures.md#a-word-in-mail) are CPU time of the connector on a loaded machine, where they vary by about 15%.

## Options

| Option | Result |
| --- | --- |
| Make the extraction faster | Not built. No function had more than 8% of the profile, and an estimate ended at 95 MB/s. |
| Test the raw bytes only if a body has none of `< = & % \` | Not built. It would serve the generated benchmark, and almost no real message. |
| Repeat each decoder in a streaming form | Not built. Decodings nest six layers deep, so this is the extraction again. |
| **Follow a superset of all readings, and give up at a hazard** | Chosen. |

## The design

Almost every reading deletes punctuation, line breaks, digits or tags, or decodes one escape. `match.SourceScan` runs the shift-and automaton of the screen so that any of
those may vanish. It does not know which rule would delete them, so a new rule for joining lines needs no change here.

What remains is an escape that appears only after a deletion, as in `%4<b>1`, and the few encodings that replace whole runs, such as base64 in a link. `outline.Scanner` is a second
automaton of 64 bits, which finds the start of any of those under the same deletions. It also finds the texts that make a part unsearchable. After a hazard, and for any attachment, the
message is extracted as before. The row of a rejected message is the same on both paths.

| Step | Plain mail, MB for each CPU second | SpamAssassin corpus |
| --- | --- | --- |
| Before | 52 | 27 |
| The raw screen, and one section for each message | 112 | 29 |
| An AVX2 search for the first three bytes of a pattern, in both automata | 137 | 29 |
| The end of a plain tag is certain, and `>` alone deletes nothing | 132 | 35 |
| Pooled literals, a parser for the usual Date, and INTERNALDATE parsed on demand | 165 | 40 |
| Bodies of up to 1 MiB, and regular quoted-printable lines decoded directly | | 44 |
| `\n`, `\t` and escapes of letters are followed | | 44 |

One section instead of `HEADER` and `TEXT` also saves Dovecot a third of its time: 590 ms instead of 929 for 20,000 messages. Without BODYSTRUCTURE it would be 523, but
each large message would need a further round trip.

## Wrong guesses

- The first hazard automaton let every `>` continue the text before any earlier `<`, and treated `>` as deletable. `<font size=5>Click` then held the escape `=5C`, and 555 HTML messages with a
  quarter of the bytes were extracted anyway.
- Following escapes of letters, with other refinements, moved 78 messages to the fast path. It gained nothing that could be measured, and was removed after it failed the test.

The differential test generates messages from about 140 pieces, takes the words of random readings as terms, and compares the screen with the row. It found four holes, which are closed:

| Input | Cause |
| --- | --- |
| `&#159;bra\xdf` in HTML without a charset | The character of a reference is also read again in Mac Roman. |
| `<!--<a@b>bra\` | The text and the links of a document in a comment were joined by a line break, which a reading could delete. A space now precedes it. |
| `==00DF` | An escape cleared the hazard that the sign before it had started. |
| `bra%48bra` in a padded line | A record of fixed width may break after the digit of the escape. Such an escape is a hazard again. |

Review found a fifth: a boundary with a colon is a valid header field. The final code passed on 4.2 million further generated messages, and an earlier version on the corpus and on 150 s of fuzzing.

## What stands in the way

Through a gateway the target is missed: plain mail ran at 105 to 123 MB for each CPU second in [the published runs](format-6-figures.md#a-word-in-mail), at `e63a7e23`. Those count each message once,
although the pages of a walk overlap, and their host was slow: it took 1.7 times as long as an earlier one for the same PDF benchmark. A gateway that scanned 20,000 messages for an absent word gave 153 on the loaded machine.
In its profile, reading the responses takes 42%, the screen 23%, and the engine 2%.

A later profile of the connector alone, at 159 MB for each CPU second on a loaded machine, was as flat. Its largest avoidable cost, the allocation of the lists of a response, was 4%, and was left.

In the corpus, about 87% of the messages and 70% of the bytes are rejected raw. The rest takes over half of the CPU: HTML with hazards, double-byte charsets and attachments. That profile is flat again.
A page of 25,000 such messages in 0.5 s on four cores needs about 80 MB/s a core. A message with an image always takes the extraction, since its row needs the reason why it is unread.

One folder is read on three connections, and each request of 4,096 messages waits for the previous one. More cores therefore help only until Dovecot's three processes are the limit.

A rule that is added to `encoded` or `htmltext` must stay within the steps in the comment of package `outline`, or add a hazard. All 64 bits are in use, and the differential test sees a new
rule only if its pieces include one that triggers it.
