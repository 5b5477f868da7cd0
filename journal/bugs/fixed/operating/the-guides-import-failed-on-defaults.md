# The guide's import failed where both retentions were the default

**How it showed.** As a lead: step 4 of the guide to moving over would exit with 1 for any Prometheus that has run for 15 days.

**Found by.** An independent test of imports.

**Cause.** The command [now fails if it leaves samples out](an-import-left-samples-out-or-took-too-many.md). Prometheus deletes only whole blocks, of up to a tenth of its retention, and so has more than 15 days.

**Fix.** The guide starts the servers with `--retention 17d`, and says why.

**Not chosen.** A `--from` that a shell computes differs in each run, so an interrupted import would begin anew. A margin in the command would leave samples out unasked again.

**Cost.** Two more days on the disks.

**Test.** `TestTheGuidesRetentionHoldsAllThatAPrometheusHas` in `docs`.
