# A failed export advised steps that cannot work

- **Found by:** an independent test of the operator's tools.
- **How it showed:** The command advised `--restart-sources` for a retired source, and a rerun after `invalid_token`.
- **Cause:** `ListLostSources` took every `source_reconfigured`, and the rerun was the default advice.
- **Fix:** It leaves out retired sources. After `invalid_token` the command names the token key.
- **Cost:** None.
- **Test:** `TestExportAdvisesOnlyWhatCanResolveItsFailure`.
