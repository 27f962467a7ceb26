# A field that the list and a detail fill lost the listed value

- **Found:** An independent test of the presets. A word in the description was found only in issues without comments.
- **Cause:** The row had the member twice, and the last one counts. Without an entry in `response.fields`, the listed value was not read at
  all.
- **Fix:** The listed value starts the array. At the default path it is taken only if it suits the field, since a count of comments often
  has that name.
- **Test:** `TestFieldOfTheListAndOfADetailHasBothValues`.
