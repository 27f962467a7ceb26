# Chromium crashed now and then in the browser tests

Found by repeated runs of the browser suite. In one, the last four tests of a file failed with "Target page, context or browser has been closed".

- **Cause:** the dump shows a SIGSEGV in fontconfig 2.14.1, with GWP-ASan active. Chromium enables that allocator in a random share of its starts.
  The fault address fits a string in the last byte of a page, and fontconfig reads an odd pointer as an offset.
- **Fix:** the tests start Chromium with a sampling probability of 0. The page is unchanged.
- **Test:** none in the suite, since the fault is the browser's. With forced sampling of 1 allocation in 150 and 2,000 font lookups, 32 of 32 browsers crashed at the same instruction. With the probability 0, none of 27 did.
