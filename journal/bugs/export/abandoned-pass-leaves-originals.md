# A pass that was set aside left originals behind, or could not start again

Found by an independent test of catch-ups under kills.

- The originals of the abandoned rows stayed among those of the export, unlisted and under row numbers that the next pass gave to other rows.
- A malformed checkpoint counted as that of a pass only beside a spool. A kill after the spool was moved left an export that `--catch-up` refused.

Fix: the downloads for row numbers beyond the manifest are moved too, and a malformed checkpoint beside a manifest is set aside.

Tests: `TestRefusedPassLeavesNoOriginalAmongThoseOfTheExport`, `TestCatchUpSetsARefusedPassAsideAndStartsAgain`.
