# Checks that were changed, fifth reading

> And for those of the last fixes, of which two tests of discovery and those of slow moves had been weakened.

These are the changes since `79cd8899`. Each row is the verdict of a tester who did not write the change. Changes that only add cases or follow a new signature are left out.

| check | verdict |
| --- | --- |
| `TestASourceOnTheNetworkHasAnsweredOnlyIfItAloneCanHaveFoundATarget`, which was removed | **Weaker.** Its replacements ask more of one source, but none had a job with two. A collector that took any one source's answer for the job's passed all of the scraper's tests. `TestOneSourcesAnswerDoesNotStandForAnothers` now catches that. |
| `TestATargetThatDiscoveryDroppedWhileItsCollectorWasDownEnds` | **Weaker.** Its source had yet to answer while the file was missing, so the missing file decided nothing. It now answers first. |
| `TestAFileThatDiscoveryCannotReadIsAFailure` and `TestASourceOnTheNetworkThatAnswersWithNoTargetsHasAnswered` | As strict. The first has two more cases. |
| The oracle, for [a producer with nothing saved](../bugs/fixed/testing/the-oracle-overlooked-a-producer-with-nothing-saved.md) | Looser, and rightly. It permits a name or a withheld step, only for a producer that has had samples refused or lost and none saved. Every demand for a name is as it was, so it excuses no clean answer. |
| [The simulated collector's unreached targets](../bugs/fixed/testing/the-simulated-collector-told-of-no-unreached-target.md) | As strict. The model was wrong. It now says so when the real scraper does, and in fewer streams. It draws no random number, so each seed has the same faults. |
| The seeds that were put with known issues | As strict. None was among those that had to pass, and each may fail only with its own symptom. They are open bugs, and some are new ones. |
| The twin in the roster's `naive_test.go` | As strict. It gains the rule that the real code gained, which only names more. It shares `isBlindGap` with that code, so only the scraper's tests of moves check that. |
| `TestNoLackSwaysTheseFormsOfRule` | As strict. The form that was fixed is now a passing test with the same hosts, and one that is still swayed has its place. |
| The ruler's two tests of late alerts | As strict, with the same times and demands. One no longer passes the firing occurrence, since the ended one now says when it was raised. |
| The ruler's `desk` | As strict. It notes a rule's last step, as the scheduler does. The tests of stand-ins run the real scheduler. |
| The `finishing` exporter of `tools/absence` | **A narrower workload,** with the same demands. A pod whose export is cancelled has lost a sample, so the test was wrong to call it healthy. That loss can still be clean, which is [a known issue](../limits/losses-that-look-healthy.md) with an expected failure, though no test now has the real SDK cause it. The change does not explain [the stall that was seen with it](../bugs/fixed/completeness/healthy-pods-lost-an-export.md). |
| `TestAHolderWhoseReadsHangIsNotWaitedFor` | As strict. It raced with itself for the one place in a queue. Its wait takes no simulated time, and its limits are the same. |
| `Lost` in `shardtest` | As strict. It now gives an epoch, as a real cluster does, so a stream can open while it lasts. |
| The tests of a removal that a restore has lost | Weaker, since [the fix that they showed was undone](../bugs/fixed/alerts/a-restore-loses-a-removal.md). Its simplest case is now expected to fail, and a passing test has the story that the fix broke. None is older than that fix. |
| `TestARuleFileFromAnotherCheckoutIsNotLoadedBesideItsLastVersion` | As strict. One case is reversed on purpose: `--replace` no longer lets the command guess a name, and a new test demands that refusal. |
| `forSlowMoves`, whose three expected failures are now plain | **Weaker.** Every first scrape was put off by 100 ms as they became plain, since one of them still failed at the old times. Only three of its cases needed that, and they are [a known issue](../bugs/fixed/completeness/a-next-sender-that-fails-leaves-a-short-hole.md) with an expected failure. All the others have their old times again, and pass. |
| `TestAPushedTargetThatFailsUnderNewLabelsIsNamed` | Stricter. It was rewritten as it became plain, and its old script passes too. |
| The test of a resolution from before a restore | One case is reversed on purpose: the resolution is sent once its rule has caught up. A new case demands that it is not sent before. |
| The scraper's `hides` | Stricter. A name for `up` alone no longer excuses a hidden series. |
| `TestTwoRecoveriesThatHaveRemovedEachOtherKnowOfEachOther` | Stricter. All six members must know, after a restart too. The test carries the new questions between them itself, and one in `shardlog` has the real network do so. |
| `TestASlowFirstReplyLeavesNoScrapeMisdated` | Stricter. Its old case is one of sixteen. |
| The other expected failures that are now plain: a move to a slower Prometheus, a failing target that leaves one, a tracked target that fails as it moves, and late samples of other jobs | As strict. Each has the same script, and its symptom is now an error. |
| The tests of a draft's records, of receipts, of changes that were given up and of a block's times | As strict. Their setup is now shared, or has more cases. |

No seeded bug and no script of CI has changed, and nothing was added under "Not promised" in [the guarantees](../../docs/guarantees.md).
