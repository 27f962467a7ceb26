# Tagged PDFs exceeded memory_limit

- **Found by:** an independent test of files.
- **Symptom:** Four searches over PDFs that Chromium printed took a node of 512 MiB to over 900 MiB. On an idle node of 128 MiB, one
  such file got `overloaded` at every attempt.
- **Cause:** An object was charged 768 bytes. pdfcpu retains its read buffer of 1 KiB and a map for each dictionary: 83 MiB live for 34
  MiB charged. The limiter took the difference for foreign memory and lowered its own limit.
- **Fix:** `estimateObjectMemory` counts buffers, dictionaries, names and references. That file is charged 101 MiB, and the four
  searches peak at 480 MiB.
- **Cost:** A small node lists more PDFs as `too large`.
- **Test:** `TestReservesTheMemoryOfParsedObjects`.
