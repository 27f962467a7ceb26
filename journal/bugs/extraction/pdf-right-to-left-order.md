# Hebrew and Arabic lines of a PDF had the wrong order

- **Found by:** an independent test of connectors, and a review of the known bugs.
- **Symptom:** A phrase across a Latin word was missed. Hebrew that is stored in logical order was reversed.
- **Cause:** Every line was taken for a left-to-right paragraph in visual order.
- **Fix:** Both base directions are searched. Final letters show whether a line is in visual order; without that evidence, both orders
  are searched.
- **Cost:** Up to three readings of such a line.
- **Test:** `TestOrdersRightToLeftLines`.
