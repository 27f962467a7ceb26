# `count` and `search` did not name unverified sources

Found by an independent test of exports. `count` never printed them, and `search` dropped those of the empty pages that it
passed.

Fix: both print them all. No cost.

Test: `TestSearchAndCountNameEveryUnverifiedSource`.
