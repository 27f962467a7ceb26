# A time order over partitions was refused behind nested gateways

- **Found by:** an independent test of the switch between two fleets. Release 0.7.0 has the bug too.
- **Symptom:** A healthy `rest` source with `partitions` got `source_reconfigured` from the second page of `oldest` or `newest` on.
- **Cause:** Such a source reports a stream format only for a range, so the first page pins none. An outer gateway holds only a hash of the inner format, and asks which formats the inner gateway accepts. That list lacked the one without a format.
- **Fix:** The list has it for a source that may omit its format.
- **Cost:** None.
- **Test:** `TestPartitionedSourceIsReadThroughNestedGateways`.
