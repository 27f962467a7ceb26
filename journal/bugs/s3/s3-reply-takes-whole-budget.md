# One reply took the whole memory budget and refused itself

- **Found by:** a test of the fix for tagged PDFs at six memory limits.
- **Symptom:** On an idle node of 300 MiB, a search over four large PDFs got `overloaded` at every attempt.
- **Cause:** Parallel extractions grew until the limiter refused one. The reply went on with fewer, but its account kept the peak,
  so no memory was left for its rows.
- **Fix:** While a reply reads several objects at once, `boundedAccount` limits it to the memory for one file. The REST
  connector also extracts in parallel, so the extractor itself repeats a file alone if the running ones exceed that bound together.
- **Cost:** A reply reduces its parallelism at 40% of `memory_limit` instead of 55%. A large file may be parsed twice.
- **Test:** `TestParallelExtractionLeavesMemoryForTheRows`, `TestParallelFilesNeedTheMemoryOfOnlyOne`.
