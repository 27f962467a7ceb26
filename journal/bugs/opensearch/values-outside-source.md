# On Elasticsearch, a field outside `_source` matched nothing

- **Found by:** an independent test with mocks that follow the vendors' documents.
- **How it showed:** A field with `script` in its mapping, and every field of an index with `index.mapping.source.mode: disabled`, gave no row and no sign. An object in `index_options` refused the whole source.
- **Cause:** The connector took a value for absent unless it had found in the mapping why `_source` lacks it.
- **Fix:** A scripted field is read through `fields`, like a runtime field. A hit without `_source` fails the page, whatever setting has caused that. `index_options` may have any type.
- **Test:** `TestFieldThatAScriptFillsAtIndexTimeIsSearched`, `TestHitWithoutSourceIsRefused`.
