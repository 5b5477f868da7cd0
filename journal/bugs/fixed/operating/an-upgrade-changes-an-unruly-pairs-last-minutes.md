# An upgrade changed the last minutes of an unruly pair

**How it showed.** Of 400 hosts that version 0.5 had written, 47 had another past once a killed server was upgraded, and 3 after one that was stopped. All had senders that failed, lagged or relabelled. The hundred that were calm, or had a replica restart or die, were the same.

**Found by.** The test of upgrades on generated worlds.

**Cause.** What was published since the last checkpoint exists only as log records. Those were applied again by the new rule, of one sender a turn, with each metric as a target that its old leader owns. That gave what the old rule gave only in the plain cases.

**Fix.** [The old rule is kept, frozen,](../../../decisions/operating/frozen-rules.md) for the records of an older format.

**Test.** `TestThePastOfGeneratedWorldsIsTheSameAfterAnUpgrade`.
