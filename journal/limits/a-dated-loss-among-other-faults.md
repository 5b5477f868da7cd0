# A kubelet's lost sample can be clean among other faults (a limit)

**How it showed.** A simulated Prometheus lost one request in ten, sent one in six again, stalled one in twenty, and replaced containers meanwhile. In 180 runs, 17 of 14,031 lost samples were in no gap.

**Found by.** Running [the count](../decisions/completeness/dated-series.md) on more seeds than its tests use.

**Causes, and what each fix gave on those runs.**

| cause | fix | left |
| --- | --- | --- |
| A sample that was dated after its turn was put down to a clock that is ahead. When the count then fell behind, the gap began after the loss. | The gap begins one sample earlier. | |
| A container's first sample was held up, and was taken for the current turn's. | It is taken for an earlier turn's if nothing in its request is newer than that turn. | 2, with the first |
| A container's last sample was lost, and its ending was judged by its uneven timestamps. | The ending is judged by its count. | 1 |
| An agent's first sample of a container was within 50 ms of a turn, so the series was not yet counted. | A lost request also names the series that have only one sample. | found on other seeds |

Going by the first sample's age alone named a healthy kubelet in 77 of 180 answers, since a container can be measured two intervals before it is first scraped.

After those, about one in 5,000 was left. The simulation had also stopped counting a container's losses from before its first arrival, which were 2% of all.

**What closed it.** Each fix above had made the count cleverer, and each new seed misled it another way. But a lost request nearly always shows in some other series. So that now overrules the count, as it already did for an agent.

| cause | fix |
| --- | --- |
| A backlog or a late `up` made the count fit. | A hole in any series that the scrape dates names all of that target's dated series. |
| Several samples in a row passed for the turn before theirs. | If the last one's turn was in doubt, the gap begins five minutes earlier. |
| A container's first or second sample was lost, or it came after the loss had shown. | A lane remembers 16 losses, and names the series that begin near one. |
| Part of a scrape was sent again, and stood in for the next. | A repeat vouches for nothing where another count shows a loss. |
| The count was not trusted yet, and the timestamps began the gap an interval too late. | Such a count names an uneven gap too. |
| The `up` was held up for over five minutes and given up, which stopped the count. | The count goes on until the `up` has a stale marker. |
| The series was given up during a loss of over five minutes. | The hole in its `up` names it to the end, for up to 15 minutes. |

The first three together took 663 clean losses of 31,896 to 6, all of containers that never arrived. Those cannot be asked for by their labels, and a query of the metric names the host.
With all, 1,400 runs from 10 to 60 s had 5 clean of 120,968. Half of those runs had no series that a scrape dates, and the rest had no clean loss.

**What it costs.** Without losses, nothing: with churn alone, the same 276 of 27,156 answers name a server, an agent or a pair, and with stalls or resent requests under 0.1% more do.
If one request in 30 is lost, a server is named in 18% of answers where it was in 16%, and for more of its containers. A pair with one such replica is named in 15% where it was in 11%, though the other lacks nothing.

**What is left** are two limits. The five above were one small request that was sent again before a loss, which [a healthy repeat looks just like](../bugs/open/a-pushed-target-with-its-own-timestamps-is-named.md).
The other is a lost request that had only a new container's first samples, and so leaves a hole in no series.

**A lost first sample** now shows in the scrape's count. If the scrape with which a dated series begins meets its count, and those just before it are short, they are a loss for the series that are new.
With 16 queues, six containers and one request in 15 lost, 4 of 186 lost samples were clean, and now none is. In twelve worlds without losses, the same 2,766 of 56,520 answers name the kubelet as before.
It costs two more passes over a kubelet's labels for each scrape in which a container begins. A sender that drops a series in just the scrape before, and none after, is named in vain.
The count shows nothing if it is always short: under `write_relabel_configs`, or from an agent that drops repeats. It is not asked for targets that date no samples, which has not been tried.

**Test.** `TestALossBesideAnotherFaultIsNamed`, `TestEveryLossAmongOtherFaultsIsNamed`, `TestALossThatOutlastsItsSeriesIsNamedToItsEnd`, `TestAContainersLostFirstSampleIsNamedThoughNothingElseIsLost` and `TestTheScrapesBeforeAContainersFirstAreNamedIfTheyAreShort`.
`TestALostFirstSampleBesideDroppedSeriesIsCleanLikeALaterStart` has the twins of what is left.

**Why not the safe answer.** Each new container of a sender that drops series would be named for the scrape before its first.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. It was never acknowledged, and its series had never been seen. Its twin holds with a later start.
