# Words in rewritten links, wrapped YAML and Git logs were missed

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `Falcon` missed `Project%2520Falcon` in a link that a mail filter had rewritten. `Zürich` missed octal escapes, and a YAML string that was wrapped inside the word.
- **Cause:** Percent escapes were decoded once, and the other two forms not at all.
- **Fix:** Up to four levels of percent escapes are decoded, as are octal bytes, `\U` and continued lines.
- **Cost:** Such a line is repeated once more.
- **Test:** `rewritten_link.*`, `continued.yaml` and `octal.log` in `TestIrregularTextIsFoundOrListed`.
