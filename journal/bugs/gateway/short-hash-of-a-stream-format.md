# A gateway misses 1 change of its settings in 65,536 (open)

- **Found by:** a reading of the token format. A series of 187 values of one constant then had two with the same hash.
- **How it shows:** A bookmark continues after that change of the constant at the gateway, although its query reads it.
- **Cause:** A stream format has 20 bits, of which 4 are the class and flags.
- **Attempt:** With 32 bits the test passes, but `TestMaxSourceCountsWithACatalog` fails: its limits of 107 and 50 sources fall to 100 and 47. The width also decides the slots of a window, and so the row order of stored
  interleaves, and tokens of format 6 would need a layout of their own. It was discarded. Further bits that only a token with space holds would avoid that, but need a third part of the format in every nested gateway. That was not built.
- **Test:** `TestGatewayRefusesASettingWithTheSameShortHash`, expected to fail.
