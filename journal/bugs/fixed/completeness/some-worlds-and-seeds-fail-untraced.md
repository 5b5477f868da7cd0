# Three worlds and six seeds failed, for four causes

**How it showed.** A clean answer lacked a series of a Pushgateway that was removed and came back. One that a pair had removed stayed named. In the simulation, a series was ended without cause, and an answer changed at its cut.

**Found by.** A developer, with new worlds and seeds.

| case | cause | fix |
| --- | --- | --- |
| Seed 7700427: a withheld group's coverage went from 0 to 0.5 at one cut. | Whether forgotten series are looked up went by what the roster had forgotten by now. | It goes by what had been forgotten at the cut. |
| Seed 7700410: a series was ended. | One stray became a collector's oldest sample. A second, two intervals after that, then passed for a copy of a scrape, which lacked the other series. | A copy must also be in step with the newest sample. |
| `replica:fr,lag=25 replica:fr,phase=7 via=1 count=1`: named for good. | The late replica's failure was relayed as outlasting the other's removal. It turned out to have ended before, which nobody was told. | Its end is relayed then too. |
| `pusher:rrf,uplag=4` and `rro,uplag=-4`, with `wide=2 count=1 via=1`: clean without a series. | The oracle lacked a twin. For those 4 s the sender has sent just what it sends for a Pushgateway that is back without its groups. | The oracle plays that twin, and excuses an answer only while the samples are the same. |

To hold answers in the last case would hold every query at each new target, since nothing says whose series it has. It is the limit of [a target between two senders](../../../limits/a-target-between-two-senders.md).
Seed 7700070 was [the oracle's](../testing/four-seeds-fail-unsafely.md). In 7700000, 7700129 and 7700376, [a host is named that lacks nothing](../../open/a-disturbed-host-is-named-for-too-long.md).

**Test.** `TestWhatIsForgottenLaterChangesNoAnswerAtACut`, `TestStraysThatKeepAScheduleOfTheirOwnEndNoSeries`, `TestAFailingPushgatewayThatAPairHasRemovedIsNamedNoMore` and `TestAPushgatewayThatReturnsIsNamedAsSoonAsItCannotBeEmpty`.
