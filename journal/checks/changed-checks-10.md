# A second reading of the checks that changed with turns, episodes and the split packages

> The tests that changed with the turns, the episodes and the split packages, two faults of the fault suite, and what the shorter manual had lost.

A fault test may be replaced only by one as strict, and a limit needs two worlds that send the same bytes. Somebody who wrote none of the changes compared every test function from `6404b27c` to `c396b1e5`, wherever it had moved.
A finding comes from reading unless it says that something was run. No check of a value or a loss is weaker. **One bound on cost is looser, and three rules of scheduling went with their tests.**

## Weaker, or gone

| test | verdict |
| --- | --- |
| a backlog in pieces leaves few catalogs | **Looser:** 13 catalogs for 4. It also demands now that nothing is withheld a minute behind the slowest queue, which four catalogs cannot give. |
| four tests of the turns' strict order | The order is gone, and four tests hold the weights to 40 ms. **Nothing tests any more that a brief task overtakes all.** |
| exact queries rest for a backfill, and in an overload; summaries stand back | The rests are gone. The weights are tested for four classes, but **not that alerts keep their pace in an overload**, which `alerts-flood` checks only from outside. |
| nothing is learned in an overload | It went with the behaviour. |
| the simulation's seeds | `./test` plays 40 for 300, and 20 fleets for 60. CI plays all of them, where it played 40 and 20. |

## As strict, or stricter

| test | verdict |
| --- | --- |
| those that moved with the roster's view, the store's parts and the API's routes | Only names changed. The six swelling bodies and five lists keep their bounds. The stand-in for `KeptUp` has a test of the real one beside it. |
| two tests of episodes in one catch-up | Stricter: each episode must fire, where it could be listed. The fuzz test keeps its seeds, and takes a list only after 15 minutes. |
| `forgotten_series.txt` | The watermark is 15 s later. The oracle still checks the value, and now again after the host's return. That rests on the oracle, since the value is 7 at both times. |
| a pair's dropped series; the program's fuzzing; a long rate's reads | Stricter: a plain test, 20 seeds for 12, and 2.1 reads for 2.3. |
| the gate's passes | The counts follow new constants. The test of a crowd sets the old ones. |
| nine seeded bugs | Each makes the same edit in the moved code. But a run showed that `cache-keeps-deleted` had done nothing since the results cache got a call of its own for deletions. It now takes that out too. |
| two reproductions that no longer compile | `TestDecisionsThatFollowAVoidOneAreVoid` with `TestAnEditDuringACatchUpLosesNoEvidence`, and `TestAJobThatIsRemovedWithoutMarkersIsNotDownForEver`, have their assertions. |

[The last reading](changed-checks-9.md) gave no verdict on four files. Since `d8b5a065`:

- `shard/weeks_test.go` still compares a frame that asks the store with one that has every sample, on the same questions, and now compares failures too.
- `helm/rules_test.go` still demands the one ConfigMap's name, and gains a test of several.
- `scale/partials_test.go` has only new names.
- `receive/bench_test.go` is harder, since requests end elsewhere at each turn. But it collects garbage between turns, outside the timing, so its figures cannot be compared with older ones.

## Two claims that the recorder is wrong

Both records were read, and both claims stand. The recorder is unchanged.

- **A sample that nobody sent (P2), at a disaster.** It is in a push that began 64 ms before the read ended, and got its 503 just after the servers were lost. The recorder drops such a push from the first cluster's record.
- **A lost sample that is not named (P35), after a restore.** An extra sample lay 49 ms from the lost turn. The twin shows that a punctual sender can send the same bytes, and that the answer still warns of the lost time.

## Two faults of the fault suite

The checker changed these, and somebody else read each change.

- **Late samples in flight had one order across shards.** A query that waits for a repair cuts each shard by itself, and only one cut for each producer is promised. Four starved runs failed `values` so.
  The order is now for each shard, and acknowledged samples are demanded as before. The bulk fleet's oracle already had that, but allows it only for 2 s. That limit stays, so a longer wait can still fail it, as in at least one of the four.
- **The raw samples were read back a second too early,** once, in `many-alerts`. A selector without a name also waits for the rules, so the reply's watermark was short of the run's end. The dump now waits for that, and is checked as before.

## Fewer readings for a firing alert

A firing alert that is true with the missing hosts gone now takes no second reading, if its group is short. Every branch that this skips gave true or unknown, and both keep it firing. So no alert fires or resolves otherwise.
Where it used to be unknown, its value now follows the hosts that are left, and it no longer counts towards `VouchRulesUnknown`.

## The shorter manual

Every line that `94aa2248` removed from the changelog and the pages was read. One sentence had become wrong: it sent every request that names a late sender to raw samples.
About twenty limits, reasons and steps were put back. Among them are that a pair's counter falls only if a replica saw it fall, that two pushers of a target need a replica label, and that the new `vouch plan` needs upgraded servers.
