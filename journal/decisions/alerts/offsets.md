# A rule with offsets is asked earlier

> Current. A step waits only for the times that its selectors read.

## The problem

A cloud provider's samples come 100 s late, so the rule reads them with `offset 2m`. A step waited until its hosts had reached the step's own time, and paged 97 s after Prometheus.

## Options

| option | outcome |
| --- | --- |
| Add the offset to the watermark of a rule's query | Not built. Shards compute a step once the hosts have reached it, so every such step would go to raw samples, also with prompt hosts. And `vouch_answer` would give another answer, since a client's query stops at the true watermark. |
| Do that for clients too | Not built. A watermark says how far producers are complete. |
| **Ask an equal query at an earlier time** | Kept. Summaries, readings and late hosts then work as for `query_offset`, and the engine knows nothing of it. |

`engine.Shift` takes the least offset out of every selector, and gives the time back to `time()`, `hour()` and `predict_linear`. A subquery gives up its own offset first, and the rest must be a multiple of its step.
The shift is a multiple of the step on which the rule's summaries are kept, which is [15 s if need be](../../bugs/fixed/alerts/an-offset-under-an-interval-waits-twice.md). It is at most 15 minutes, since summaries must keep that much more.

A negative offset shifts the other way, so the step waits for what it reads. That goes only as far as the group's `query_offset`: Prometheus waits no longer, and `unless x offset -1h` must not delay a page by an hour.

## What is left

- A rule that also reads the present has no shift. It waits for all its hosts that are late by under `max_staleness`, as any rule does. Later ones are not waited for, and it pages on time.
- An offset inside a recording rule does not move the alerts that read it. Put it in the alert.
- Rules with `info()`, `start()`, `end()`, or an `@ end()` in a subquery are not shifted.

## What went wrong on the way

The generated test of `Shift` found that under `timestamp()` an `@` overrides the offset. The test against Prometheus's rule engine first paged too early, because the tests' own scheduler had never needed to look at the clock.
An independent test on real processes then raised `VouchSummaryWrong` on a healthy cluster: the canary asks a request again as the engine saw it, which was shifted a second time. See `TestItAgreesWithARuleThatIsShifted`.

`FuzzARuleWithAnOffsetPagesWhenPrometheusDoes` has twelve spellings. Eleven paged late by their hosts' delay, and all now page in the same second as Prometheus.
