# One sender a turn

> Current. Why each scrape of a target is shown from one sender, what the first build got wrong, and what it took to mend that.

## The decision

It is in the product. The first build, `f818b404`, was kept out: 235 of 23,434 enumerated worlds had a wrong answer, and the old rule had 203 of those right. It also named a healthy Pushgateway. [The tester's runs](../../checks/promise-check-15.md) have that.

Two invariants took most of those away, each checked in one place. Before, every copy and every wait had to foresee its consequences.

| what was added | what it holds | entry |
| --- | --- | --- |
| The ledger | Each target records the times that a clean answer has covered, and no rival gets one. | [What a backlog may fill](seal-of-turns.md) |
| The audit | What is published is read, and named wherever the owner alone would show something else. | [Where turns end](endings-of-turns.md) |
| Speakers for dated series, and a named seam after a troubled import | | [Dated series and imports](dated-series-in-turns.md) |

The rest went one cause at a time. These are seeds that nothing had been tuned for, each at its first try, of 24,654 worlds. They have two new families, for kubelets on plain days and for targets that are new to both replicas.

| seed | commit | a wrong answer | only a named hole that stays unfilled | named needlessly |
| --- | --- | --- | --- | --- |
| 9001 | just before `3edc582b` | 1 | 0 | 263 |
| 9002 | `111dfab4` | 2 | 1 | 232 |
| 9003 | `111dfab4` | 2 | 4 | 287 |
| 9004 | `7aaf1df2` | 0 | 0 | 266 |
| 9005 | `833bf0b2` | 0 | 0 | 451 |

The oracle gained excuses on the way, each with a second reader. The widest is that a hole need not be filled if a clean answer has covered it: 53 worlds of one seed pass only by that.

What was missed:

- **The recorder still finds hidden scrapes,** in 9 of 20 new seeds. Their times are named. [The tester's check](../../checks/promise-check-16.md) has the kinds.
- **It is larger, and dearer in trouble.** A punctual pair costs under half of what it did, but a failover 1.6 times as much: see [the figures](cost-of-turns.md).
- **Both runs of the judge with a fleet of pairs failed.** One [found samples left out](../../bugs/fixed/pairs/the-judge-finds-a-pairs-samples-left-out.md), and the other [never got ready](../../bugs/open/a-large-fleet-of-pairs-does-not-catch-up.md). They came last, and should have come before the merge. [What it took](a-fleet-of-pairs.md) to mend them.
- A killed server of format 7 leaves a tail, and the new rule changed the past of 43 of 400 hosts when it applied that. So the old rule is frozen in `roster/format7`, about 4,450 lines, with which none differs.

The first full run of the tests after the merge found what its authors had not run: eleven pinned seeds of the simulation, a pass over a producer's series for each piece, and an import beside a live Prometheus that took 13 minutes under the race detector.
Each of that import's turns read every series of its target again. As one run, the same day of two hosts takes 3 s in place of 36, without the detector.

All that follows describes the first build.

## The problem

[Each metric had a leader](publishing.md), each sample had a wait of its own, and the seal was a guess at what those waits would publish.
So a backlog could change a clean answer, and even a healthy pair showed two metrics of one target from different replicas. Each repair had added a rule.

| option | why, or why not |
| --- | --- |
| Go on series by series | It fills the most holes. But a clean answer can change, or be neither replica's. |
| **One sender a turn** | Both are ruled out where the rule holds, and readers do not change. It names more when both replicas are in trouble. |
| Choose when reading | It needs the same election, and puts that into summaries, cuts and remote read. |
| Drop the standby, as Mimir does | It loses acknowledged samples. |

`publish/doc.go` has the rule. Where samples are stored, and where two lanes may meet in a counter, stay [as they were](publishing.md).
Collectors did not change: the shard holds its seal before a turn that a collector has left out, or names it.

## What it has bought

The enumerated worlds have about an eighth of the wrong answers that they had. Calm, rolling restarts, crashes and failed scrapes are right, and name nobody.

`BenchmarkAdmit*` on an idle machine, in ns for each sample. These are medians of three runs, from before the last repairs.

| | before | after |
| --- | --- | --- |
| one sender, whole scrapes | 74 | 64 |
| a pair | 285 | 119 |
| one sender, in 50 pieces | 146 | 169 |
| a pair, in 50 pieces | 333 | 202 |
| the minute after a failover | 3,482 | 4,324 |
| the minute after both have stalled | 8,053 | 8,034 |

One sender's ranges overlap in both rows. A pair's series costs 3.7 times a single sender's, or 2.4 in pieces, where the aim was 2.5. A failover is a quarter dearer.

## What it has not

- **It is not smaller.** The aim was 1,500 lines for 3,600. About 4,300 came and as many went, and `publish` has grown from 3,750 to 4,700. The rule itself is short. Endings, dated series, series without an `up`, imports and the finding of targets are not. The old rule stays besides, until format 7 goes.
- **Some worlds are wrong that the old rule had right.** Both senders are in trouble in nearly all of them.
- **A series ends when the owner ends it,** and not when both have. It is named from the rival's second scrape.
- A scrape that both have torn stays named, and an `up` of 0 that was shown stays.
- A lowered interval leaves one seam as wide as a step of the old one, and a raised one can gain two scrapes.
- A sender that thaws scrapes out of turn, and no lane awaits the pieces of the early scrape that follows. An answer is then torn for about a second, as it is with that sender alone.

`publish` has two random tests of pairs with three queues each. Their default seeds pass. Of 1,500 with `-fault-seeds`, 3 were wrong though neither replica is alone, all by such an early scrape. In 201 more, one replica is wrong alone too, which that test does not judge.
Of 200 with `-drain-seeds`, one counted a replaced series twice. In 18, an interval stayed named though a replica had it.

## Wrong guesses

- **Taking a torn scrape back** would let a rival's backlog replace it. But each is a deletion, which ends cuts and repairs summaries. It was not built.
- **A step of up to an interval and a half lacks nothing** was at first applied over failures and removals too, which hid them. So was the step after a target's first scrape, by a guessed interval, which hid a minute.
- **Two `up`s of one job and member are two targets** split a target whenever a replica was relabelled. They must now be scraped side by side.
- **A lane's word that a series is dated** rests on one sample. After a thaw it took a plain series out of its turns, and hid a scrape. The splice now looks for the `up`.
- **Nothing waits for a standby** was wrong for one that had owned the target, and still had a queue behind. Real Prometheus servers showed that, and no enumerated world did.
- **An ending that a lane has from the other's marker needs no marker of its own** left a replaced series beside its successor.
- **Naming whatever only a rival has** named each target that a pair removed, for the time between its replicas' turns.

## The enumerated worlds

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

So the aim, that all pass, was missed. The rule before passes 203 of the 235.
All 1,104 worlds of calm, rolling restarts, crashes, failed scrapes, restarts of the target and cuts pass, and name nobody. Of 300 random pairs in `tools/pairs`, 15 changed a clean answer before, and none does now.
Of 600 new seeds of the simulation, 13 fail where 12 did. Each of the 13 names a host needlessly or by the wrong state, and none was traced to its end. Three of the 12 had a wrong or hidden sample.

Three older tests now accept a named turn where they had a clean one, which is the price of never changing an answer.
A standby's scrape in the second half of an interval does not fill the hole after it (`TestEveryHoleIsFilledHoweverLateTheOtherReplicaSends`).
A series that only the standby has is named, and not shown (`TestSeriesThatTheLeaderLacksAreNotLost`). Two pairs with the same names and no `up` lose one turn as they are told apart (`TestTwoPairsWithTheSameNamesAreNotWithheld`).

Wrong guesses:

- A world was at first excused if any of its senders alone had a failure of the same kind. That hides a real change beside a harmless one, so the change itself must be the same.
- Needless naming was at first counted where all senders fall silent later. Such a host is named in every answer, since a backlog may be for any time.
- The worlds did not find what broke most often while the rule was built: imports of dated series, collectors that lose their folders, and stray pushes. The simulation and the collector's tests did.
