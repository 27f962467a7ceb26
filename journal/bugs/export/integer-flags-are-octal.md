# `--first-number 00000021` started at 17

Found by an independent run of the guide for a matter. Two volumes shared four control numbers.

Cause: pflag parses every integer flag with base prefixes.

Fix: the root command wraps each integer flag of every command in a decimal parser. Cost: `0x10` and `1_000` are refused.

Test: `TestEveryIntegerFlagIsDecimal`.
