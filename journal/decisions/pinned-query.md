# A gateway binds the pinned query

## Problem

A node sent each bound filter as JSON, and the gateway decoded it with the fields of its current file. That derived again whether a predicate is lenient and reads markup, so a change of the
file changed the rows of open searches. The JSON also repeated each term for every field, and exceeded the size of a request.

## Decision

- **A request holds the inputs of the binding:** the query's text and grammar once, and the pinned fields once for each distinct filter. The gateway calls the node's `Bind`, `CheckFields` and `SplitFilter`.
- **Further conjuncts travel whole,** such as the ranges of a bookmark or the months of a count. The node finds them by subtracting the bound query from the filter of the stream, so no caller can forget one.
- **What an entry does not say is covered by the stream format.** No entry says whether a field has markup, and one without `upstream` takes every pushdown for exact. The gateway adapts those fields to its source, and
  hashes each difference.
- **A setting that is pinned late has a second hash.** A token of an earlier revision may match either. If it matches only the one without the setting, its pages list the source as unverified.

## Options that lost

| Option | Why not |
| --- | --- |
| Adding the missing flags to the JSON | The request stays too large, and the next flag is forgotten again. |
| Printing `markup` in the entry, and trusting the pinned trait | Stored entries and tokens have the trait on every text field, also where the source lacks it. |
| Refusing stored tokens of a source with `markup: false` or `document_dates: false` | Most of them began with the setting, and are right. |
| Asking the source for its format before an empty stream ends | It costs a request, and the pinned format already shows that the stream was not empty. |
