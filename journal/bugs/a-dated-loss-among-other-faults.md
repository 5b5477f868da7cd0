# A kubelet's lost sample can be clean among other faults (open)

**How it showed.** A simulated Prometheus lost one request in ten, sent one in six again, stalled one in twenty, and replaced containers meanwhile. In 180 runs, 17 of 14,031 lost samples were in no gap.

**Found by.** Running [the count](../dated-series.md) on more seeds than its tests use.

**Causes, and what each fix gave on those runs.**

| cause | fix | left |
| --- | --- | --- |
| A sample that was dated after its turn was put down to a clock that is ahead. When the count then fell behind, the gap began after the loss. | The gap begins one sample earlier. | |
| A container's first sample was held up, and was taken for the current turn's. | It is taken for an earlier turn's if nothing in its request is newer than that turn. | 2, with the first |
| A container's last sample was lost, and its ending was judged by its uneven timestamps. | The ending is judged by its count. | 1 |
| An agent's first sample of a container was within 50 ms of a turn, so the series was not yet counted. | A lost request also names the series that have only one sample. | found on other seeds |

Going by the first sample's age alone named a healthy kubelet in 77 of 180 answers, since a container can be measured two intervals before it is first scraped.

**What is left.** Before the last fix, 180 new runs had 5 clean losses of 13,654. After it, another 180 had none of 13,904. One older case that was traced had a request that was sent again beside a loss, which [a healthy repeat looks just like](a-pushed-target-with-its-own-timestamps-is-named.md). The rest were not traced.

**Test.** `TestALossBesideAnotherFaultIsNamed`. `TestEveryLossAmongOtherFaultsIsNamed` is expected to fail.
