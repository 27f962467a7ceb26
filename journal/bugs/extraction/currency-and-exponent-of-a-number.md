# The currency code and the exponent of a number were not searched

- **Found by:** an independent test of the connectors and file formats.
- **How it showed:** A cell that shows `CHF 1,250.00` did not match `CHF`, and `9.88E+07` was read as `98760000.0000E+`.
- **Cause:** The digit mask dropped every token in brackets, and had no exponent.
- **Fix:** It keeps the currency of `[$CHF-807]`, and formats exponents.
- **Test:** `TestSearchesTheCurrencyAndTheExponentOfANumber`.
