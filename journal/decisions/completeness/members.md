# Several sources in one producer, and silences that are no loss

> Current. Several sources in one producer, and silences that are no loss.

One `instance` can hide several sources, and many pushers fall silent while healthy, so answers were clean when a cluster was dark and withheld when nothing was wrong.
A producer's series are now counted by *member*, and a silence is excused only on evidence that its sender gives.
Each case has a test beside its look-alike that is a real loss, in `internal/query/members_test.go` and `pushers_test.go`.

## Members

A member is a producer's series with one value of `--member-labels`, and of `--host-labels` too if they have no `instance`. Absence and coverage count members.

Making each member a producer of the roster would have been simpler to explain. But a collector's partials and seal are for a whole producer, so summaries would have lost them.
So members are derived when reading, from the labels of the series in each absence. Limits are still by producer.

## Silences

[absence.md](../../../docs/absence.md#silences-that-are-no-loss) has the cases. These were the choices:

- **A changed label, or an event-driven series.** The excuse is derived from a lane's absences and lives, so no series has state for it. It is still named, since it may be a loss.
- **A finished OTLP job.** A service that dies before its third export looks the same, and is retired after five minutes too.
- **A new pod.** The gateway passes on the interval of its job. A table in the shard would have needed a place in checkpoints, and seen only that shard's pods.
- **A pod that leaves.** Prometheus sends its markers 1.1 intervals late. Without a wait, 79 of 80 answers warned on a healthy fleet in the prototype. With it none did in the reproduction,
  and the lag had a median of 33 s and a maximum of 47 s, where the prototype had 12 s without. Holding the seal would have refused impatient requests as stale, so the pod is a late sender, which those name.
- **Samples that are dated back.** The collector's note of each scrape shows that nothing was missed between two timestamps.

## Evidence

The certificate gives the weakest grade among the producers that it counts as complete. A count for each grade would say more, but the question that people have is whether anything was guessed.
