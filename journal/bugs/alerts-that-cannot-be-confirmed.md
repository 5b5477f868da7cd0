# A few missing hosts sway an alert that cannot be confirmed in time (open)

**How it showed.** One host of six was cut off while the exact path was busy, and a rule on a drop of 5% paged.

**Cause.** [Confirming an alert](one-hosts-gap-sways-a-minimum.md) reads raw samples. If that is refused, takes 10 s, has waited 30 s for a worker or needs over 2 million samples of the missing series, the step is decided on the samples that there are. A fleet-wide rule on 40,000 hosts may always be beyond that, which has not been measured.

**Fix.** None yet. Leaving such a step unknown is worse: a large fleet always lacks a host, so its largest rules could never page for a true drop. A fix must work out the missing hosts' share from summaries.

**Test.** `TestOneMissingHostRaisesNoAlertThoughTheExactPathIsBusy` in `internal/ruler`, which is expected to fail.
