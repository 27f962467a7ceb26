# A CSV held formulas when it was opened with another separator

Found by an independent test of exports. With only the semicolon set, LibreOffice evaluated `=1+1` from the text `x;=1+1;y`.
A CSV also lost the first of two members with one name, and did not mark U+0085.

Cause: quotes protect a text only from a reader that splits at the comma.

Fix: an apostrophe also precedes a trigger after a semicolon, tab, `|` or line break, and `=` at the start of a word. The fix
was tested by splitting the file, not in a spreadsheet. Cost: such texts differ from their source until they are restored as
docs/reference/cli.md describes. A resumed file keeps the rule with which it began, so the checkpoint has version 3.

An independent test of the upgrade confirmed that a program which restores texts by the rule of 311a144 reads the added apostrophes as
text, also in ordinary mail. No file serves both readers: that rule fixes every byte of a text after its first.

Tests: `TestCSVHasNoFormulaUnderAnotherSeparator`, `TestCSVKeepsBothMembersOfOneNameAndMarksEveryControlCharacter`.
