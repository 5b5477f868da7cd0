# A step exists from its offset until its samples expire

> Current. What a group's `query_offset` and the retention do to the steps of a recording rule.

A step is a cache of its rule's expression. So it appeared as soon as the watermark had reached it, and was evaluated for as long as anybody asked. Prometheus records it
once, `query_offset` later, and keeps it. A tester built three setups from public bug reports, and each gave a wrong answer on one real server.

| setup | gave | Prometheus |
| --- | --- | --- |
| `increase(x[1w])`, read with `offset 2w`, scaled to minutes | under 300, and a page | 1,200 |
| samples 100 s late, `query_offset: 2m` | a 503 for every instant query | 150 |
| a `smoothed` rate, `query_offset: 40s` | under 90, and a page | 100 |

## Steps whose samples expire

- *Archive every rule.* That keeps the values, but an edit could no longer mend a rule's past, and every answer older than a day would be unverifiable. Turned down on paper.
- *Treat them as an archive's lost steps.* Any window over such a step is withheld. A 30-day error budget on 15 days of retention would then be refused for good, where Prometheus makes do.
- *Withhold the step, and leave it out of ranges.* Chosen. Before the horizon a rule has no steps, so `or vector(0)` no longer gives zeros there.

A range needs evidence only if it ends at such steps, or if they are over a tenth of it. Otherwise each query of 1,000 SLOs would judge 1,000 rules, from the day on which the retention is first reached.

A window that is longer than the retention was short when its step was new. Its steps are shown while they have nine tenths of the retention, which is how much Prometheus's own blocks vary.
My first version stopped there, and `r / r offset 2w` as a recording rule passed for such a window. So a rule that does not fit is also withheld wherever its selectors end at short steps.

## The offset

- *Add it to each selector.* That is what users can do by hand. But the past would be shifted, and each layer of rules would add the offset again.
- *Hold the query's watermark back by it.* No answer would ever change. But the watermark would be further behind than `max_staleness`, and raw series in the same panel would be held back too.
- *Let the last recorded step stand,* as Prometheus does. Chosen. The price is Prometheus's too: a later query for the same time sees a later step. The answer's `infos` say so, and a `cut` repeats it.

A rule waits as long as those that it reads, so it still sees their same step, and its tiles do not depend on when they were evaluated.
I also narrowed the completeness report to the recorded steps, to spare late senders their warning, and took that out again: a producer that is absent now is named in every answer.

`TestARecordedStepKeepsItsValueOrIsWithheldAsItsSamplesExpire` and `TestARecordedNameWithAQueryOffsetIsAsInPrometheus` draw their windows and delays from a seed. The second compares with Prometheus's own rule engine.
