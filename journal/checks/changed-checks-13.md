# A second reading of the checks that changed after `f56e8339`

> A new test that failed at random, three checks that were tightened, and what the new twins show.

Somebody who wrote none of the changes read each line that was changed or deleted in a test or a promise. No oracle or fault scenario had changed.
A finding comes from reading unless it says that something was run. **One test failed at random, and three were tightened.**

## Tests that might fail at random

The tests that were new or changed after `0502bb33` ran under `-race` on four crowded cores, at least 14 times each and mostly 30.

`TestACopyWaitsForTheReplicaThatKeepsMostButNotForEver` failed 6 times of 130, by its own fault. Its replicas took checkpoints every 300 ms, so two could trim the log before the third had started.
That one was then refilled from the best, and lacked nothing. The test now takes those checkpoints itself, and demands the same. It then passed 300 times of 300.

No other failed. That includes 130 runs of `TestSummariesAreComputedOnceAndOutliveTheirServer` and 100 of `TestCopiesComeFromTheReplicaThatHasDroppedLeast`. The timed tests of `tools/shortfalls` were not run.

## Tightened

| check | what it had lost |
| --- | --- |
| `TestAStepCountsACopyAlikeInEveryRange` | Its results changed every 26 steps, and not every 6, so none came back within a lookback. It now plays both, and also compares the steps that have no point. |
| `TestAnImportDuringADeletionInventsNoArchivedPoint` | It no longer asked for a sum, so the false 100 could pass if it was withheld. Such a point must now be gone at `min_coverage=0`. |
| `TestAStandbysBacklogRevisesNoAnswerIfItsLeaderIsCutOffToo` | With its fix, both replicas came back later than in the case that had shown the bug. It now plays that case too, which passes. |

## Looser, within the promises or a known issue

| check | verdict |
| --- | --- |
| a copy of a rule's result | It is hidden for five minutes after the result, where the test had wanted it back within 90 s. The manual says so. |
| an OTLP series that ended in lost time | A whole series had to be clean, and now must warn for five minutes. It must name nobody, and be clean afterwards. The manual says so. |
| a label that siblings have | Its kubelet's clock is now ahead from the start. A healthy one that is first ahead in that request is now named, which is [the fix's cost](../limits/relabelled-dated-series-before-their-up.md). |
| a late replica's queues | One of its two worlds now passes, with seven like it. Another joins the one that is expected to fail. That fails on `0502bb33` too, as does the new world of a late queue. Both were run. |
| `TestManyServersShareRoundsOfEchoesAndOutlastTheirHub` | It failed once on a busy machine. Servers leave a hub alone after one slow answer, for about as long as its queries took. It now asks until rounds are shared, for up to 90 s. The bound on questions is unchanged. |
| `TestAResentSampleOfTheLostTimeKeepsNoSeriesAbsent` | It is expected to fail, since its fix was undone. That came after the second reading. |
| the manual | A pair's answers stay half an interval older while one replica is dead. A dark host's alert can end by an edit, an archive can withhold an import's point, and a narrowed team cannot shorten its older archive. |

## As strict, or stricter

| check | verdict |
| --- | --- |
| `TestSummariesAreComputedOnceAndOutliveTheirServer` | It waits for a checkpoint before it stops the server, since that is when summaries are saved. It demands the same. |
| a pair's failover | The manual promises 7.5 s again, and the 20 s are a known issue. |
| a cut-off collector's twins | They now compare times of arrival too. |
| the seeded bugs, the live heap, a pair's backlog, the order of exports, a refused `up` | Their code has only moved. |
| the other tests that were expected to fail | Each demands the same or more. |

## Claims that no fix is possible

| claim | verdict |
| --- | --- |
| [a federation](../bugs/open/a-federation-at-another-interval-is-a-conflict.md); [a first sample beside dropped series](../limits/a-dated-loss-among-other-faults.md) | They stand. The twins send equal bytes at equal times throughout. The first leaves out the federating target's own series, which might tell. |
| [a first piece](../limits/first-piece-before-its-up.md); [a raised interval](../limits/a-raised-interval-leaves-a-hole.md) | They stand for the time that they claim: until the `up`, and for 29 s after the markers. Bytes and times are equal until then. |
| [a late queue](../bugs/fixed/pairs/a-late-queue-revises-an-answer.md); [a collector that is cut off](../limits/a-late-sender-of-an-ended-series.md) | Samples and their times of arrival are equal until the answer. Seals are not compared. The safe answer is possible, and would name healthy hosts. |
| [a label that siblings have](../limits/relabelled-dated-series-before-their-up.md) | It stands, narrowly. One request is compared, and is equal only if a clock is set right just as the label changes. |
| [a clock that is slow in two boots](../limits/the-only-witness-is-gone.md) | **It is an argument.** Both records are written by hand, and are equal by arithmetic. It shows that no one correction is right for both, and is not about the scrapes that are dropped. |

## The known issues

Two bugs that had shown on real processes were not listed: [a new label's hole](../limits/a-new-label-leaves-a-hole.md) and [a conflict after a long gap](../bugs/open/a-long-gap-makes-an-old-reset-a-conflict.md). Both now have tests.
Two that had been narrowed had no test for what is left, and now do: a slow catch-up on two episodes, and a point that a later import adds to an archive.
