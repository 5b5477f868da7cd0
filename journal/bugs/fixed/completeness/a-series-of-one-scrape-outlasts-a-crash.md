# A series of one scrape outlasted its sender's crash

**How it showed.** A lone Prometheus crashes twice, and between those has a series in just one scrape. Once it is back, a count has that series beside its successor, until a whole scrape proves the ending. As a rule the answer warns, but an alert is decided on it.
That is so for 3 of 3,600 senders that keep crashing: the seeds 1149, 1230 and 1434, each for its second replica.

**Found by.** Playing each replica of [a pair that keeps crashing](../pairs/a-pair-that-keeps-crashing-can-page.md) alone.

**Cause.** With one sample a series has no interval, so its absence only warns. [It takes that of its `up`](../../../limits/one-sample-withholds-nothing.md), but in two of those the `up` of that scrape was lost too. In the third, the `up` has only holes for steps, and the answer does not warn.

**Fixed on the way.** More were wrong for five minutes, and clean. A series that seems dated gets no made-up marker, and two things made a plain one seem so. A thaw had it counted as dated, though its last sample has the time of an `up`.
Or that `up` was lost, and the steps before it were holes, which show no schedule. `TestASeriesThatOnlySeemedDatedEndsWhenItsSenderIsBack` has both.

Then 9 of 600 were left. A series took its `up`'s pace only once it was late, which the holes put off, and not if a thaw had made that pace tiny.
Taking it as the series becomes overdue left 6 of 1,200. Taking it at the next scrape left 7 of 3,600, and passing over a thaw's step 3.

**Fix.** It was no limit: in every such world, the sender's samples have the times of its turns. Each rule below takes a series' pace from its `up` where its own says nothing, so none ends a series, and none needs a flag or a threshold.
Mending the three seeds was not enough, since more seeds showed rarer kinds of the same fault.

| rule | wrong senders after it |
| --- | --- |
| none | 24 of 16,000 |
| A series with one sample takes its `up`'s pace at any later scrape, and also if that `up` has lost the turn of just its time. | 4 of 16,000 |
| It does so at its second sample too, if its sender's interval may be made of holes. A last sample on a lost turn shows that a series is not dated, though it was counted as such. | 2 of 40,000 |
| Being overdue no longer puts that off until the next look for proofs. A series that began while its `up` was held to a former interval has no longer one. One that only seemed dated is named for the scrapes before its end. | 4 of 50,000 new ones |
| A lost turn is found on the schedule from before a thaw too, by the rule that proofs already had. | 0 of 80,000 new ones |

Three of the four in the second row were worse than the known ones: the series seemed dated, got no marker, and was counted for five minutes in clean answers.

Taking the pace at any later scrape in every lane made a relabelled Pushgateway's series count twice in `tools/worlds`. So the early rules hold only while some `up` of the sender is held to a former interval, or the series has borrowed one.
With that, 80,000 further senders were all right, and 3,534 worlds of a new seed had the same verdicts as before.

A wrong guess: that a sample within the slack of a jittery `up`'s turn should count as of that scrape. It mended nothing, and would have named a healthy kubelet for a few of its ended containers.

**Test.** `TestASenderThatKeepsCrashingNeverPagesForAReplacedSeries` has the seeds that failed, and plays more by `-fault-seeds`.
