# A euro sign doubled the text of a message

Found by an independent test of the fixes to mail, files and REST.

A correct ISO-8859-15 body with `500 €` was in `text` twice, the second time with `500 ¤`. The guard against wrong charset labels added the
Windows-1252 reading whenever it differed. It is left out if only currency signs differ, since it then adds no match. The fix has no cost.

Test: `TestSecondCharsetReadingNeedsAnotherWord`.
