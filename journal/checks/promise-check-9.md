# The ninth independent check of the promises, as the roster's write side was replaced

> The check as the roster's write side was replaced, on 14 seeds and with pairs under load, with what still fails.

Somebody who wrote none of the product's code ran the recorder, the judge and some trials by hand. The builds were changing meanwhile, so **this check must be repeated after the last fixes.**
Other work shared the machine, whose load was between 15 and 63 on 32 cores. Each process had `GOMAXPROCS=3` or 4. No seed was run twice, and no breach was let pass.

Of the recorder's ten runs from seed 9005 on, eight passed. In none was an acknowledged sample found lost. The judge's run with pairs failed three times, and passed once, on the last build.

## The recorder's changes

Four sentences of the interface are new, and the recorder follows them. [This is the patch](recorder-0.4.patch), which somebody else has read.

- **Senders.** Each audit also asks for `ha{__sender__!=""}[1h]`. Each replica must have one series there, with all that it had acknowledged and nothing that it did not send.
- **A recorded name is its rule's last step.** The time of a point is rounded down to a multiple of the rule's interval before its window is worked out.
- **Remote write never gets a 429.** One breaks P83.
- **A 200 from OTLP that rejects points** acknowledges none, and is a breach wherever a 400 was.

Version 0.3.0 fails the first two (seed 9000), as it should.

## The recorder's runs

Unless the table says otherwise, there were three founders and three minutes of faults.

| seed | build | options | faults | samples acknowledged | breaches |
| --- | --- | --- | --- | --- | --- |
| 9001 | the roster's branch, early | two minutes | 34 | not noted | 1; recorded names were not yet built |
| 9002 | before the new roster | two minutes | 31 | 45,373 | 2; senders were not yet built |
| 9003 | the same | a short retention, 320 s | 99 | 46,653 | senders and the 503 were not yet built |
| 9004 | the same | a restore | 51 | 108,789 | 3; senders were not yet built |
| 9005 | the roster's branch | | 54 | 53,799 | none |
| 9006 | the same | a short retention, 240 s | 61 | 38,917 | none |
| 9007 | `0c1cb4ab` | six founders | 41 | 52,665 | none |
| 9008 | `0c1cb4ab` | a restore | 47 | 114,164 | 3, 4, 5 |
| 9009 | `a4e65ce4` | | 36 | 54,950 | none |
| 9010 | `a4e65ce4` | five founders, 1,100 more declared queries | 41 | 53,027 | none |
| 9011 | `a4e65ce4` | four founders, a short retention, 320 s | 70 | 47,305 | none |
| 9012 | `30efb980` | a recovery | 37 | 54,782 | 2 |
| 9013 | `30efb980` | four founders | 49 | 52,900 | none |
| 9014 | `61af7893` | six founders | 51 | 54,273 | none |

1. **New, and fixed:** two late samples a few milliseconds after a pusher's first made its first second a gap (P46 and P48). The first three times had outvoted twenty regular gaps.
2. **Still a breach of P86 as it is written:** of two episodes in one outage, the earlier [did not page](../bugs/fixed/alerts/two-episodes-in-one-catch-up.md). All five such episodes were listed in `VouchAlertsMissed`, which the recorder does not count.
3. **A limit:** [pushed series whose markers a restore had lost](../bugs/fixed/completeness/a-restore-loses-a-pushed-marker.md) stayed absent (P57). The recorder's pushers send no count, so most runs with a restore will go on failing.
4. **The recorder's own fault:** it held the first cluster's audit of senders to the restored cluster's history. That was mended, and the same record then passed this check.
5. **[Traced later](untraced-failures.md), and as promised:** a pod that ended 5 s after the restore was not named, in one answer whose window reached back into the lost time (P35). The answer did warn of that time.

## The judge

Each run was `fleet.yaml --scale 0.05 --senders 1000 --pairs` on three servers, with `--declare --ruler` but for the second.

| build | load | outcome |
| --- | --- | --- |
| `296189fd` | 20 | **Failed:** 40 wrong answers, and 2 samples missing from the default view. No page was lost. The cluster took 3.8 cores. |
| `286b894f`, with 3 minutes of history and a tenth of the queries | up to 63 | **Failed:** 8 wrong answers. Ingest fell behind after 50 s, and never caught up. Of 15,992 series, 1,816 lacked a sample that a replica had sent. |
| `a4e65ce4` | 50 | **Failed:** 1.5% of the scrapes were taken, and the run was stopped before its checks. |
| `61af7893` | 50 | **Passed:** no wrong answer, lost sample or lost page. It took 4.06 cores and 5.1 GiB. |
| 0.3.0, at the same time | 50 | Passed, with 4.37 cores and 3.4 GiB. |

- **Two replicas that both stalled within one scrape each seemed to lack the other's series,** so neither's sample was published. [The enumeration](../decisions/testing/worlds.md#what-it-missed) now has that case.
- **A pair's backlog sustained itself.** One server took 0.46 cores, and 3.9 after its gateway had been frozen for 20 s, since every late piece walked its whole producer.
  With that mended, half of the time went on reading samples back from disk, mostly to recognize pushes that had timed out and were sent again. One run that kept up does not show that this is over.

## Trials by hand

These held: a pair with the Operator's labels through a failover; an upgrade from 0.3.0 under a running pair, with no alert, reset or hole; deletion for all senders; remote read by sender; and the refusal of a pushed `__sender__`.
Two real Prometheus servers with node_exporter held through a failover and a relabelling, in each of three runs. That is now `TestARealPairSurvivesAFailoverAndARelabelling`. An earlier run failed, on a build that did not yet know `prometheus_replica`.

- The values of `__sender__` could not be listed. That is fixed.
- [Two pairs that share their replica names](../bugs/fixed/pairs/pairs-that-share-their-names.md) are withheld once each has lost a different replica.
- A `topk` that each of a pair records, and in which they choose different series, is now and then withheld.

## New seeds of the simulation

The default seeds pass. Of 400 new ones from 40000000, **10 fail**, as do 2 of 240 new fleets. Four of the ten were read. In each, pushes carry on the series of a collector that is cut off, and the oracle expects them not to count.
Whether the oracle or the roster is right there was not settled. None of the twelve is a wrong value or a lost sample: they are about who is required, named or withheld.

## Tests that were replaced

The lists of replaced tests were read, with the changes to the alerts' tests and to the simulation's oracle, and most proofs that two worlds send the same. Three changes are weaker, each within a bound:
a page comes one step later where a host dies during a deploy; a marker without an `up` is named until the next good scrape; and senders that catch up after an outage may hold the watermark for 3 minutes.
The limit about [a sign-off soon after a move](../bugs/fixed/completeness/a-sign-off-soon-after-a-move.md) pins its answer, but compares no bytes.
[A jittery pusher that slows down](../bugs/open/a-jittery-pusher-that-slows-by-a-half.md) has no twin, since later samples tell, so it stays a known issue.
