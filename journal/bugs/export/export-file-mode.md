# An existing empty output stayed readable by others

Found by an independent test of exports. After `touch FILE`, the rows had mode 0644.

Cause: the mode applied only on creation. Fix: the command sets it before it writes. No cost.

Test: `TestExistingEmptyOutputBecomesPrivate`.
