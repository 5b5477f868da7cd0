# A slow drain is no usual delay

> Current. An absent sender that is far behind, and makes up ground, learns no delay.

## The problem

A series' usual delay rose if two samples in a row came about equally late, to within half an interval. A backlog that comes at under twice the live rate passes that test, and [the whole fleet's](../../runs/where-the-bad-days-time-goes.md) came at 1.7 times.
Its hosts were then live, with delayed series. They no longer [caught up together](../summaries/catching-up.md), their verdicts were no longer put off, and each piece changed what every query must name.
A gateway's word that the cluster is holding a sender back was meant to prevent this. It takes pressed servers and two seconds, and one pair of samples is enough to learn.

## What we weighed

| option | |
| --- | --- |
| Name any host as catching up that is far behind, and was lately away | `38ccf351` and `7445dcb4`, reverted. It also held back senders that are always late |
| Learn the delay, and publish that the host is still returning | Not built. The roster and the readers would still follow each piece |
| Learn nothing while any series has gained | A Prometheus's pushes jitter by seconds, so some series always has, and a late sender would stay absent for good |
| **Learn nothing while the lane beats its own best** | Chosen |

Each batch that brings a lane's newest sample says when the backlog would end, if it gained a second in four from then on. A batch that says an earlier time than any before is a gain.
The lane learns no delay for an interval and `--overdue` after one. A steady sender has none, and jitter gives only a few, early on.

**The first version applied to any absent lane.** A world of two replicas that become 25 s late, with dated series, then stayed absent for longer. So a drain now begins only beyond the delay that summaries wait for, 45 s by default.
A sender that is less late is judged exactly as before. One that drains to a lasting delay is named for up to an interval and `--overdue` longer.

A backlog that gains less than a second in four from its start is still learned, unless a gateway says that the cluster is to blame.

**Test.** `TestABacklogThatDrainsSlowlyIsNoUsualDelay`.
