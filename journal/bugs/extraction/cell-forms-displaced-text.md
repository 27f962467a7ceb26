# The other forms of cells and the values of charts took the memory of the text

- **Found by:** an independent test of the displayed numbers.
- **How it showed:** With a `memory_limit` of 64 MiB, a search missed the last rows of a ledger of 45,000 rows, and a workbook with ten charts of 20,000 points was `too large`. Version 0.7.0 read both whole.
- **Cause:** The alternatives of cells kept up to half of a file's memory. The values of each chart stayed reserved until the end of the file.
- **Fix:** A part that runs out of memory first drops the alternatives of its cells. A chart releases its values at its end.
- **Cost:** None. A file that lacks alternatives is still listed as `too large`. With four formatted cells in a row, that holds for 40,000 rows at 64 MiB and for 100,000 at 128 MiB, but not for 140,000 at the default.
- **Test:** `TestAlternativesOfCellsYieldTheirMemoryToText`, `TestChartsDoNotAccumulateTheMemoryOfTheirValues`
