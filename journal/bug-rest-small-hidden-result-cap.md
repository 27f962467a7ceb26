# A hidden result cap of under 100 rows ends a REST walk

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it shows:** A sortable API that serves 50 of its 170 rows gives a complete walk.
- **Cause:** The end of a list is tested only from `minResultCap` rows on.
- **Open:** No fix was tried. A lower bound costs further requests at the end of every short list.
- **Test:** `TestHiddenResultCapBelowAHundredRowsIsRefused` is expected to fail.
