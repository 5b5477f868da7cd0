# A second reading of the checks that changed with format 7

> The checks that changed with format 7, three that were restored, and two bugs that had passed for limits.

Somebody who wrote none of the changes read each line that was changed or deleted in a test, an oracle or CI since `7b64f192`.
A finding comes from reading unless it says that something was run. **Three checks were restored, and two bugs are open again.**

## Restored

| test | what it had lost |
| --- | --- |
| `TestThePlansBudgetIsAFlagAndOutlastsARestart` | All of it, since a new file took the name of its own. Nothing else tested the flag. |
| `TestHistoryComesInFromPrometheusAndGoesOutByRemoteRead` | Its Prometheus read with `min_coverage=0`. It passes with the default, also if the read comes 45 s later. Under load its last read, of a target that had just stopped, was refused once, so that one keeps the parameter. |
| `TestSendersCatchUpWithinTwoMinutesThoughCoresAreShort` | The 3 s that each ack took at first. Eight runs pass with them. Its new model charges a lone push what the old one did. |

## Looser, within the promises

| check | verdict |
| --- | --- |
| the bulk fleet's oracle | Shards' cuts may lie any distance apart among samples in flight. It still demands one cut for each shard, where one for each producer is promised, and every acknowledged sample. Its shortcut can only reject. |
| the simulation's oracle | It has [three new allowances](../bugs/fixed/testing/four-seeds-fail-unsafely.md). A producer whose newest samples are hidden may be down that much sooner. The new marker needs its exact time and a sign-off. Mere caution still fails a seed. |
| `mayBeBackEmpty` in the worlds | It needs a removed Pushgateway, and a twin with the same samples so far. Such clean answers are [a known issue](../limits/a-target-between-two-senders.md). Questions are skipped only in the new worlds with held queues. |
| `TestRemoteReadIsNeverPartialInSilence` | A host that is presumed down is named in the header, where the read was refused. A query would not withhold either. But a Prometheus ignores that header, which the README now says of such hosts too. |
| a recovery after a reboot | **It passes by recovering twice,** which was its symptom. The command now does that, and the test demands the same plan. A client of the HTTP API must do it itself. |
| an ended series at its team's limit | It waits 400 s for 10 s, since a series that may be failing keeps its room. Another test holds it to that. |
| a dead gateway beside another at one address | It is missed only if their senders' producers differ. Without a witness, as from an old gateway, it is not. |
| a team's push at another's limit | It may be retried. The bug refused it for good. It also passed 25 runs without retries, but a new team may take a few seconds to be in force. |
| another ruler's alert on a dark depot | A refusal now passes, since the last value was too stale to give. An answer without that alert still fails. |
| the archives of old formats | Two hosts may be named as silent since their last round. The values are compared as before. |
| the promise check's recorder | Its only change is `min_coverage=0` on remote reads, so it demands every sample as before. It does not check when a default read is refused. |

## As strict, or stricter

| check | verdict |
| --- | --- |
| a held batch | It lets the lease lapse before the second node stops. The ack must still come with no majority. |
| the layered rules' fuzzing | The stand-in for the writers does more, and there is one more seed. The comparison is the same. |
| conflicts that lapse; a late sender's twin; a marker beside a value; a founding; the routes' memory | Stricter: each demands a name or a bound where it had an excuse. A conflict must still end, though later. |
| `TestVariables`, `TestWhatADropChanges`, the 400 of a push that is saved in part, a late alert's end | Each follows a fix, and is still exact. |
| `wire/access`, `publish/producer_test.go` | The changes are names and helpers. A clock that is far behind must now work, and one that is far ahead has its own expected failure. |
| the other tests that were expected to fail | Each demands the same or more, in its place or under another name. A wrong guess at the producer label is now mended, and tested as that. |
| five seeded bugs; CI | They seed the same faults, and were not run for this reading. CI gains Helm and three scenarios. |

## Claims that nothing can be done

| claim | verdict |
| --- | --- |
| [a young start with an old total](../limits/a-young-start-with-an-old-total.md) | It stands. A truthful program sends the same bytes, and naming it would make a healthy fleet warn. |
| [a push with only foreign series](../bugs/fixed/ingest/a-foreign-push-stops-a-vmagent.md) | **Open again.** Its twin has the wrong token, and so has nothing saved. A sender whose other pushes are saved differs, and stays stuck. |
| [an import straight after a deletion](../bugs/fixed/recording-rules/an-import-straight-after-a-deletion-invents-points.md) | **Open.** It was a remark in a closed entry. A run gave 105 for 5, and the log does tell the two events apart. |

The other such claims are parts of bugs that are still open.
