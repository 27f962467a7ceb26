# The data labels of a chart were not formatted

- **Found by:** an independent test of the guide to a matter.
- **How it showed:** `$2.3M` was missed in a presentation.
- **Cause:** Only the cached values were read.
- **Fix:** Each value is also read in the format of its cache and of its labels, with the shares of a pie chart and the dates of an axis. The data style of an OpenDocument chart is converted to a format code. Charts of the binary formats still give only their values.
- **Cost:** None.
- **Test:** `TestSearchesTheLabelsOfAChart`, `TestSearchesTheLabelsOfAnOpenDocumentChart`
