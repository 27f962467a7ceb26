# Pushdown and compensation

## Problem

A source applies each predicate exactly, loosely (a superset), or not at all. What it does not apply, the engine must,
on rows that have crossed the WAN: with a filter that keeps 1 row in 500, a page of 50 reads 25,000 rows instead of 50.
Filtering again removes extra rows but cannot restore a dropped one, so every pushed filter must be a superset.

## Options

Take `custodian` as exact, `label` as inexact and `amount` as not pushable. The table shows what each rule pushes.
The rules were compared by these results, not timed: the cost is the ratio of rows fetched.

| Query | 1. All or nothing | 2. Whole conjuncts | 3. Relax each predicate |
| --- | --- | --- | --- |
| `custodian:alice amount>5` | nothing | `custodian:alice` | `custodian:alice` |
| `(custodian:alice amount:5) OR (custodian:bob label:x)` | nothing | nothing | `custodian:alice OR (custodian:bob AND label:x)` |
| `NOT (custodian:alice OR amount:5)` | nothing | nothing | `NOT custodian:alice` |
| `NOT (custodian:alice -label:x)` | nothing | nothing | `NOT custodian:alice OR label:x` |

Rule 3 was chosen. It moves each NOT down to the predicates, then replaces by true every predicate that the source
cannot apply, and every negated inexact one. AND and OR are monotonic, so the result is a superset. It takes one pass
and never adds a predicate.

Conjunctive normal form would make some residuals smaller, but it can grow exponentially, and a list of 100 pairs of
names is an ordinary query. It would fetch no fewer rows.

The residual keeps each conjunct that was not pushed exactly, in its original form. A conjunct that was pushed exactly
is not checked again, so a scan need not fetch its fields.

## Decisions that follow

- **The output is part of the token format.** A cursor is valid only with the filter that produced it, and a token holds
  the query as text. So `Bind` and `Split` keep the operands in the order typed, and do not remove duplicates, merge
  ranges or use statistics. `internal/query/testdata/split.txt` pins their output. The matcher reorders and merges
  freely, because no source sees its work.
- **A source's missing field is a false predicate.** Constant folding then removes sources that cannot match, with no
  request, and leaves `NOT missing:x` true.
- **Dates become half-open intervals at bind time,** so no connector needs to know that a date is a whole UTC day.
- **Numbers stay decimal text** from the query to the source and to the comparison. A float64 would merge ids above 2^53.
- **Lower-case `or` is an error.** As a word, `alice or bob` silently finds almost nothing. As an operator,
  `profit and loss` silently drops a word. An investigator would notice neither.

## Evidence

`TestSplitPreservesFilterWithInexactSources` draws 3,000 filters and pushdown assignments. For all 32 truth assignments,
with inexact predicates that also give false positives, it checks that pushed AND residual equals the filter, and that
no inexact predicate lies under a NOT.

Parsing, binding, splitting and compiling for one schema took 7 to 9 µs for `custodian:alice zebra time>=2024-03-01` and
200 to 250 µs for 100 phrases in two text fields (`go test ./internal/match -bench Prepare`, three runs on a shared AMD
EPYC machine). Fixed-size tables for each text field had made the first allocate 9.5 KB; sized by the number of terms,
it allocates 4.5 KB.
