# Mail had a wrong or an unstable rank in a time order

| Found by | Fault | Fix |
| --- | --- | --- |
| an independent test of the connectors | `-05:00`, `GMT-0500`, `CET` and `PM` in a Date were ignored, so the time was hours off. | They are read. |
| an independent test of upgrades | A bookmark of 474762e skipped mail whose Date only later releases could read. | A request names the `KeyRules` of its walk, also to a gateway. |
| the project's manual | Moving mail without a Message-ID changed its rank within its second. | A hash of its header ranks it. That costs a round trip where such mail exists. |
| the project's manual | Mail was skipped if the server withheld its Date, but not its arrival, for part of a walk. | The cursor's digest covers it, so the page is refused until the change is undone or the source is restarted. |

Each fix changes keys, so a stored walk keeps the rules, and the faults, of its release. A gateway of an earlier release ignores the rules.

A withheld Date allows nothing better than a refusal: whether the message was delivered depends on what the server answered earlier, which a cursor of
fixed size cannot hold for every message.

Tests: `TestParseDate`, `TestStoredWalkKeepsItsTimes`, `TestWalkKeepsTheKeyRulesOfItsPosition`, `TestWithheldDateSkipsNoMessage` and `TestDovecot/MovedTies`.
