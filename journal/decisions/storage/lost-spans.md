# Lost spans, backups and readiness

> Current. Damage that is no loss, and a loss that must not keep a restore from being ready.

A trial flipped one bit on a server that was down while the others dropped their oldest files. The cluster paged for lost data, the backup was called whole, and its restore was not ready after two minutes. There were three faults.

**Expired samples were called lost.** A peer reported the time before its horizon as a hole, and a time that is a hole everywhere is lost.
Leaving the hole out of the reply would have been wrong too: the first peer's empty answer would then count, though the second may still have the samples.
So the reply keeps the hole and adds the horizon. What is still open after all peers, and lies before some peer's horizon, has expired, and the replica raises its own horizon so that answers warn.

**A backfill that needed a lost span never ended,** and readiness waits for the backfill. Moves had a special case for that. A second one for readiness would have left a third for the plan's rollout, and a job that fails again for ever.
Now the steps that read a lost span are stored as failed, like those of an expression that fails. Queries of those steps go to raw samples, which refuse if they need the span, and all other steps have their summaries.
It is coarse: a job marks all the steps that it read for that producer at once.

**The backup said that it had everything.** Refusing it would leave a cluster with one lost span without backups for the whole retention. It now says how many spans it lacks.
