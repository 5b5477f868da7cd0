# The failures that nobody had traced

> What lay behind the failing seeds of the recorder and the simulation, and the checks that are strict again.

After the roster's write side was replaced, two seeds of the recorder, a dozen of the simulation and one fault scenario failed for no known reason, and [several checks were weaker](changed-checks-7.md) than before.
Any of those could hide a wrong answer. One did: [a pusher with no schedule](../bugs/fixed/completeness/a-pusher-with-no-schedule-hid-a-death.md). No acknowledged sample was lost.

## The recorder

**Seed 9306 was the recorder's fault.** A series began and ended while its collector was cut off. The collector's folder was emptied, and 67 s later an old copy of it came back, with that spool.
All 33 answers that broke a promise were given before the spool arrived, when the cluster had never heard of the series. It had named the target's other series for that time.
The recorder took every scraped series to be known from the start. If a series counts as known only from the first read that has it, wherever a read well after its last value had none of it, the record passes.

Once the spool had come, the series was named until the collector's next scrape, though the emptied collector's scrapes had lacked it for a minute. That names too much, and is left.
A first attempt ended the series at the other lane's scrape in the review. It changed nothing, since the collector sends a marker of its own, so the gap is noted on intake.
`TestASeriesThatOnlyAnOldSpoolHasIsNamedUntilItsMarker` holds that the old value is never in a clean answer.

**Seed 9008 is as promised.** A pod lacked a sample that a restore had lost, and then marked its only series stale. That retires it, and a retired producer is not named at later steps, [whatever their windows](suspicions.md).
The answer warned of the lost time. The record is gone, so this is from the report's line and from reading `lastConcerned`.

## The simulation

These are the first 400 seeds and 240 fleets from 40000000, by their last digits.

| seeds | what it is |
| --- | --- |
| 027 | The wrong answer. It showed only once the oracle had stopped failing that seed earlier, for a copy. |
| 022, 170, 203, 209, 327; 085 on the real log | The oracle's fault. Pushed copies of a cut-off collector's scrapes make its series complete until their next turn. |
| 248, 275; 088 with restores; 091 on the real log | Too much is withheld. One pusher's counter is reset near an uneven gap of its `up`, which passes for two schedules. Only the first two were read. |
| 083 | A retired host that gets stray pushes is called absent, where the oracle wants down. |
| 166 | One step is withheld after a suspension, between two collectors' first scrapes. |
| 056 with restores | One query is refused as stale, 18 s after a restore. The next is answered. Why the watermark waits was not found. |
| untidy fleets 071, 076, 164, 183 | Too much is named or withheld. They were not traced. |

Of the next 1,600 seeds, and 400 each with restores and on the real log, 37 failed. The 13 whose symptom could be a wrong answer were looked at.

- One was the wrong answer again.
- Three were faults of the stricter oracle, which are mended.
- In three (653; 437 with restores; 572 on the real log), a push of half a scrape got the other half a stale marker, after the collector had been retired. The oracle does not allow that marker.
- In six, a host with stray pushes is named, and the oracle wants another state or count.

The other 24 name, withhold or refuse too much. So about one new seed in seventy still fails.

A seed stops at its first failure, which can hide a worse one. So the failing seeds were played again without the checks on states, counts, freshness and naming too much, and with that marker allowed.
Five still stopped: 407, 1398, 1551, 1600 and 1801. In each, a silent collector's host gets stray pushes and is named, but counts as required or complete for longer than the oracle allows.

Two of them show a group that the oracle wants withheld. They were traced, and so was a later draw.

| seed | what it is |
| --- | --- |
| 1551 | Wrong. One pushed scrape made the host untimed, so it counted as complete for a minute, though its collector had shown an interval of 15 s. A series is no longer untimed while another live sender has timed it. `TestOnePushedScrapeCompletesASilentCollectorsHostForOneInterval` has it. |
| 1398 | The oracle's fault, [since mended](changed-checks-8.md#the-simulations-oracle-of-senders). The one step that is shown has a pushed value 1.2 s old, at an interval of 5 s, and the steps on both sides are withheld. The pusher had sent an `up` with timestamps of its own, so it is a scraper for the cluster and not for the oracle. |
| 92, without its skips | Wrong, and clean. A collector was cut off after its first scrape, and somebody pushed 45 s later. Any time under a minute after a first sample passed for the step between two senders. A collector's silence now does so only if another's interval allows it. `TestAPushDoesNotMakeGoodTheSilenceAfterACollectorsFirstScrape` has it. The seed now stops later, at 5 s that stay named as a conflict once the spool has come. |

The five seeds that had been dropped are back. One passes. The other four end at a limit, and each must end with just that symptom.

## Checks that are strict again

| check | what it now demands | what that found |
| --- | --- | --- |
| the simulation's hidden samples | They are looked for in the first step's window too, and may leave a hole of at most 1.55 intervals, unless their own sender's turn moved as far. | nothing |
| its excuse for a counter's reset | The fall must be near the hidden sample. | nothing |
| a shard's own markers | One follows a value, and its scrape is sealed or comes from a spool. It need not be the newest sample, since another sender may have a later one. | nothing new |
| the fault suite's two collectors | Every scrape is whole under its sender, and a shown series lacks neither end. | nothing |
| the excuse for a finished OTLP job | It counts the resource's saved exports. | nothing |
| spools without notes | The test's cluster takes the notes away again. | Two failures, both of a first imitation that sent what no collector does. |

The excuses for a clash and for a disputed ending are as wide as they were, and so are the judge's.

## The upgrade

The scenario upgraded a collector before its servers, and demanded that nobody be absent. Such a collector cannot send, so it is rightly absent.
`upgrade` now keeps to the documented order, and upgrades both gateways. `upgrade-early` has the wrong order, and demands that the collectors say why and lose nothing.
