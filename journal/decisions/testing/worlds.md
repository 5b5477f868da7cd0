# Enumerating small worlds

> Current. Every small world of a few senders, held to an oracle, and which still get wrong answers.

## The problem

Half of the fixes to the roster bred another bug, and the known issues went from 29 to 87. Each fix had a test, but a test has only the cases that its author thought of.
[The simulation](simulation.md) draws faults at random, and had no pair of replicas at all. Most bugs took two senders doing different things within one interval.

## What was built

`tools/worlds` has one target and up to three senders. Each sender follows a script of a few turns: it succeeds, fails, is down, removes the target, relabels it, loses a request or drops a series.
Settings add delays, stalls, clock skew, pieces, restarts and restores. A family is every combination of some of those.

- `world` derives the messages by what Prometheus 2.42 was recorded to send. For example, the markers of a removed target come 1.1 intervals late, and not at all if the process has stopped by then.
- `stage` plays them to the real gateway, shards and query engine, on a fake clock. Collectors are the real sink, streams and spool, and an import is the real importer.
- `check` sees only the world and the record, and a test shows that it imports nothing of Vouch's. Its author wrote none of the roster.

A clean answer that lacks a series is excused only by a twin: another world, found by search, that has sent the same by then and in which the answer is right.

## Options

| choice | tried or weighed | outcome |
| --- | --- | --- |
| What to enumerate | A model of the rules passed all 12,960 worlds of a pair, and 466,560 with three turns. Without the rule of one sender's view it failed 489, and without inherited failure 490. | The real code. Its first wiring of those same rules failed a quarter of the worlds, and a tenth once failures were named. |
| Where to enter | Batches given to the shard would test no gateway, and would change with every new field. | Remote write. It is about a tenth of the CPU time. |
| How to run a collector | Prometheus's scrape loops take their phase from the host name, so a world would differ between machines. | The stage plays discovery and the loops, through `scraper.Manual`. |
| Many worlds in one shard | It would share the ticks. But failures are matched across producers by time, so worlds would affect each other. | One rig for each. Opening it is a tenth of the time, and queries are three fifths. |
| Any twin as an excuse | A dead sender has for a while sent what one that removed its target has, so nearly every clean zero would be excused. | Only a twin in which the sender never took the series up again. |

A world takes 8 ms of CPU, so the 12,960 of a pair take half a minute on four cores.

## What it found

The counts here are from before [the check of one view](../pairs/one-view.md), which has the later ones. Of all 12,960 worlds of a pair, 5,463 have a wrong answer in 0.3.0, and 456 at `30efb980`. In all but two of those, a replica relabels the target.
Most [show both sets of labels for some seconds](../../bugs/fixed/pairs/a-pair-that-differs-and-falters.md), and 63 lack the series. In every world that was played, each acknowledged sample can now be read under its sender, and no counter is falsely reset.

These are the wrong worlds among 500 of each family, the same in both builds:

| family | 0.3.0 | `30efb980` |
| --- | --- | --- |
| single | 15 | 2 |
| pair | 226 | 19 |
| turns | 218 | 22 |
| endings | 70 | 7 |
| losses | 56 | 0 |
| stalls | 0 | 0 |
| neighbours | 106 | 10 |
| intervals | 2 | 0 |
| unlabelled | 123 | 0 |
| moved | 278 | 11 |
| unequal | 244 | 14 |
| trio | 214 | 37 |
| collectors | 359 | 22 |
| imports | 355 | 20 |
| counters | 15 | 0 |
| pieces | 154 | 22 |
| via | 116 | 0 |
| lapses | 316 | 8 |
| restores | 103 | 3 |
| again | 195 | 21 |
| summaries | 157 | 3 |
| all 10,500 | 3,322 | 221 |

A zero there is no proof. Run in full a little earlier, `via` had 23 wrong worlds of 10,432, and `losses` had 3 among 2,600. The default run now asserts a sample of every family. `turns` has 1.5 million worlds, and has only been sampled.

The first model's oracle found 2,196 wrong worlds of the pair in 0.3.0. This one finds more, since it also asks for `up`, holds a replica that is down to still have its target, and checks how old a shown value is.

In the new roster, each of these was found before it was merged:

- **The verdict asked whether some sender had a step, and not whether that sample was published.** Every sliver that the publisher failed to name was clean: 193 of 3,072 worlds. The roster now checks what is shown.
- The hosts behind a Pushgateway that was removed stayed absent for good.
- A lapse made past steps clean, with a value from before the silence.
- A second, healthy target with one more label made a failure pass for an ending.
- The first scrape of a Prometheus without a replica label was shown beside a replica's, since its `up` comes last in the request.

## Where the oracle was wrong

- It demanded a series between one scrape loop's end and the next one's start, and one that only a lost request had ever carried.
- It did not let a collector show a removed target's last values until its scrape loop has ended, as a Prometheus does.
- It demanded a series of a target that had only ever failed. The twin is a target with no series.
- It held a sender that is down to a series which another's good scrape had shown to be gone.

## What it missed

**Two healthy replicas that both stall in the middle of one scrape lost a sample from the default view.** [The judge](../../../tools/judge/README.md) found that, with pairs on real processes.
All delays here were constant, and both replicas' pieces came in the same order. The family `stalls` now has it. After the fix, 3 of 500 still name a gap there.
The enumeration also says nothing of cost, and the same run showed that a pair's backlog saturates a server.

It has no OTLP, native histograms, samples that the target dates, limits, deletions or alerts. A collector chooses the moment of its batches at random, so its worlds do not repeat exactly.

## The other oracles

"Exactly once" now means each sample once under its sender, and each scrape once in the default view.

- **`tools/sim`** keeps each sender's samples. After every record it reads what the shard has stored, and checks that all of it was sent, that nothing has changed, and that a sample with no rival is shown at once. Answers are held to the shown samples.
  It allows more names than it did: a conflict, a series that only one of two collectors has ended, and a value that is held back at a seam. A push into a collector's series no longer counts as a sign of life.
- **`tools/faults`** used to excuse any lost scrape of a host with two collectors. Each must now be under its own sender on every server, and so must every sample of a pair's standby.
- **The recorder's** changes are in [the ninth check](../../checks/promise-check-9.md).

## One sender a turn

The oracle got four checks for several senders, and families for what the first ones lacked: plain days at 15 s and 60 s, cuts, two jobs on a host, series without an `up`, dated series, pauses of the log and checkpoints.

| check | what it demands | what it excuses |
| --- | --- | --- |
| `changed` | Each clean answer is asked again at the end, and has the same values. | An import, a deletion or a restore. Also the very change that one sender makes when the same world is played with it alone. |
| `mixed` | No two senders share a scrape, and a clean answer is one sender's page. | An answer that one sender alone gets too. |
| `unfilled` | A whole scrape is shown if it fits a named hole. | A clean answer for that time before it came, or a counter that may be out of order. |
| `slow-takeover` | 10 s after a punctual whole scrape has come, it or its turn's other is shown. | A watermark that the sender alone would hold too. |

One check became weaker, as the rule has it. A series may be missing once the sender that has the turn has ended it, until a rival's second scrape of it after that. A target may be missing once that sender has removed it, if the rival does so at its next turn.

These are the same 23,434 worlds under the same oracle (`-family all -several -sample 770 -seed 5902`), on a seed that nothing was tuned for. The rule before had its stopgap.

| worlds in which | the rule before | one sender a turn |
| --- | --- | --- |
| some answer is wrong | 1,763 | 235 |
| a clean answer changes | 921 | 57 |
| a scrape is no one sender's | 939 | 10 |
| a clean answer lacks a series | 7 | 101 |
| a value is shown past its turn | 6 | 67 |
| a series is there twice, or after its end | 0 | 21 |
| a sample is not under its sender | 36 | 0 |
| a named hole stays unfilled | 174 | 103 |
| a takeover is slow | 2,306 | 82 |
| a host is named needlessly | 464 | 282 |
| of those, though one sender had everything | 39 | 76 |

So the aim, that all pass, was missed. The rule before passes 203 of the 235, which are [a known issue](../../bugs/open/two-senders-in-several-troubles.md).
All 1,104 worlds of calm, rolling restarts, crashes, failed scrapes, restarts of the target and cuts pass, and name nobody. Of 300 random pairs in `tools/pairs`, 15 changed a clean answer before, and none does now.
Of 600 new seeds of the simulation, 13 fail where 12 did. Each of the 13 names a host needlessly or by the wrong state, and none was traced to its end. Three of the 12 had a wrong or hidden sample.

Three older tests now accept a named turn where they had a clean one, which is the price of never changing an answer.
A standby's scrape in the second half of an interval does not fill the hole after it (`TestEveryHoleIsFilledHoweverLateTheOtherReplicaSends`).
A series that only the standby has is named, and not shown (`TestSeriesThatTheLeaderLacksAreNotLost`). Two pairs with the same names and no `up` lose one turn as they are told apart (`TestTwoPairsWithTheSameNamesAreNotWithheld`).

Wrong guesses:

- A world was at first excused if any of its senders alone had a failure of the same kind. That hides a real change beside a harmless one, so the change itself must be the same.
- Needless naming was at first counted where all senders fall silent later. Such a host is named in every answer, since a backlog may be for any time.
- The worlds did not find what broke most often while the rule was built: imports of dated series, collectors that lose their folders, and stray pushes. The simulation and the collector's tests did.
