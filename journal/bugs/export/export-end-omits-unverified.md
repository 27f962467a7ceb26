# An export did not name the unverified sources of its last rows

Found by an independent test of the core. Without `summary=true`, a short export of an unordered source ended with a bare `end`.

Cause: only checkpoints named them, and the last rows have none. Fix: the last line has the summary if any source was unverified. No cost.

Test: `TestEndLineNamesTheUnverifiedSourcesOfTheLastRows`.
