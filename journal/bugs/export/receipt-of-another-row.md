# Rows got the originals of other rows after a catch-up was started again

Found by an independent test of the operator's tools. The manifest said `complete`, and the verification passed.

Cause: the receipt of a download named only a row number, which the next pass gave to another row.

Fix: a receipt has the hash of its row. One of an earlier release counts only for a row that no catch-up has appended.

Test: `TestReceiptOfAnAbandonedCatchUpGivesNoRowAnotherOriginal`.
