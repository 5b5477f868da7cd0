# A renamed job paged for good if its sender's upgrade overlapped it

**How it showed.** A Prometheus 3 replaced a 2 at one address, with 20 s of overlap and a new name for the job. `up == 0` went on firing for the old job, and sums stayed refused.

**Found by.** An independent test of [the fix for a dead agent beside a prober](../../../limits/a-dead-agent-beside-a-prober.md), which had caused it.

**Cause.** Any overlap made another program a second sender.

**Fix.** It may be the successor if it began in the old `up`'s last five minutes, and in the second half of its life.

**Cost.** An agent that dies so soon after a prober first appears at its address passes for upgraded. After a longer overlap the old job still pages until it is retired: it sends what a dead agent does beside a prober.

**Test.** `TestARenamedJobEndsThoughItsSendersUpgradeOverlapsIt`.
