# The first full run of the tests for 0.6

> What the whole suite found after the fixes of wrong answers, and the one checker that changed for it.

A first attempt was given up: the disk took 300 ms for a sync, under a load of 300 to 480. The second ran on `9ee50cd7`, on 24 cores that other work shared, with its data in memory. It took 1,543 s, and four stages failed.

| failure | cause | what was done |
| --- | --- | --- |
| Three tests of `storage/store` | Its servers keep real time, and ran beside the linters and the largest packages. They passed alone. | The package runs with the other real servers. No test changed. |
| The past after an upgrade, in four hosts | The comparison took some named answers for clean. | Its author had mended that meanwhile. It then passed four times under the race detector. |
| Two seeds of the simulation | A silent host whose clock had run ahead passed for one that went after the time asked for. The cause is by reading. | An answer about the present spares nobody. Both pass. |
| Seed 17 on Raft | [A series that was pushed once held a watermark.](../bugs/fixed/completeness/a-single-late-sample-held-the-watermark.md) | Fixed in the roster. |
| The fault scenario `twins` | Below. | The checker changed. |

## `twins`

A host's collector is paused, and a second begins. The first has some scrapes in hand, so a step between its last batch and the second's first scrape lacks the host, and is rightly withheld.
The checker allowed that only after the host's newest sample, which is by then the second's. It broke `withheld` in 2 of 8 further runs, each with the pause about 4 s after a step, and the second's first scrape just after the next.
Version 0.5 passed 20 of 20. We suppose that its start put the pause earlier between two steps, and did not show that.

The checker now allows it up to the second collector's first scrape, in answers that name a gap, and only where it already allowed that gap for scrapes in hand. The three failed records then passed.
A second reader found a first form too wide, since it did not ask whether anything was unsent. This one follows that reader's advice, and has not been read again.
The first failure was [slightly different](../bugs/open/a-gap-begins-before-its-collectors-seal.md).

## Pages while servers fail

`TestTheWebhookHearsEveryBeatOnceWhileServersFail` failed three times of five while four ran on three cores, beside the run above: an emptied server was still backfilling after two minutes. Its load changes the plan every second.
It passed three times of three on eleven cores. Starvation is the likely cause, and is not proved.

## The next run

On `359dfd24`, on a quiet machine, the new `match[]` of `/api/v1/rules` took 397 MiB outside a request's budget. It had a parser of its own, and now shares that of the other routes.
It also found [two processes with a clean sum](../bugs/fixed/completeness/two-resources-in-one-millisecond.md).
