# An export with a `source:` term became incomplete during the upgrade

Found by an independent test of the upgrade. The command of 0.7.0 takes the status `excluded` of a present node for a source that was left out, and a rerun with the present command kept that.

Fix: a rerun withdraws that reason, as it does for [a reworded scope](earlier-command-takes-reworded-scope-for-a-change.md). It now corrects the manifest of a production too.

A catch-up of that command lists such a source as unchecked, and its manifest keeps no sign of the exclusion. Only another catch-up corrects that, as the guide to upgrading says.

Test: `TestRerunWithdrawsAnExcludedSourceAsAReason`.
