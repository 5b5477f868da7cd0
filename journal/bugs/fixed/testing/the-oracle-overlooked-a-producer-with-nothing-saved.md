# The simulation's oracle overlooked a producer whose only sample was refused

**How it showed.** In two seeds of `TestSeeds`, a host had sent nothing but one sample, which was too old. Seed 29001852 failed because a step was withheld for it, with `min_coverage=1`. Seed 29001621 failed because it was named as `limited` until it was retired, which a suspension had put off by a quarter of an hour.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** Vouch was right: [a refused sample](../../../../docs/absence.md#refused-samples) counts against its group, and goes on missing if its producer falls silent. The oracle allowed for both, but found a producer's groups and its silences from its saved series, and this one had none.

**Fix.** For a producer with nothing saved, the oracle takes the groups from the refused samples, and the silence from the last batch until the retirement. That only permits a name or a withheld step, and excuses no clean answer.

**Test.** The seeds, in `TestSeedsThatFoundBugs`.

**Cost.** None.
