# Prometheus's compliance suites

> Prometheus's suites for remote write and for alerts, and each failure explained.

Vouch passed 144 of the 205 cases for a remote-write receiver, and none of the four groups for an alert generator. We added exemplars and `--plain-notifications`, and kept as the default
that a rule does not take a silent series for one that has ended. It now passes all 205 cases, and all four groups with `--plain-notifications --min-coverage 0`, but none of the four with its defaults.

The suites are those of `prometheus/compliance` at `67b8327`, run against `vouch up` with three servers and a gateway. An earlier run found that Prometheus passes 203 of the 205.

## The alert generator

The suite pushes series for 37 minutes, and checks the rules API, the series `ALERTS` and the notifications. It ends its series without stale markers, and expects them to drop out of rules after five minutes.
To Vouch that is a producer that has gone missing, which is the very thing that it is built to treat differently.

| flags | groups that passed, in each run | why the others failed |
| --- | --- | --- |
| `--plain-notifications --min-coverage 0` | 4 | |
| the same, with `--overdue 2s` | 4, and 4 | |
| `--plain-notifications --overdue 2s` | 3 | missing, ticket |
| `--plain-notifications` | 3, and 0 | missing and ticket; then late |
| none | 0 | notifications, late |

| failure | what happens | what we did |
| --- | --- | --- |
| notifications | Ours have `vouch_*` annotations, are sent again every 30 s, and are valid for an hour. The suite wants no other annotations, a minute, and four minutes | `--plain-notifications`. It is not the default, because an outage of Vouch would then resolve every alert |
| `ALERTS` a second behind | An instant query of it was moved back to the shards' clock, though it is in no shard | Fixed for all |
| missing | A pending alert whose series has stopped stays pending, as unknown. The suite wants it gone | Kept. `--min-coverage 0` gives Prometheus's behaviour |
| ticket | `VouchRulesUnknown` fires for those rules, and the suite expects no alerts but its own | Kept. The run also showed that plain notifications repeated it every 3 s, which is fixed |
| late | When a series stops, the step waits `--overdue` for its next sample, and the suite allows `lastEvaluation` to be only 5 s more than an interval old | Kept. It happens only if the sample was due just before a step, so it depends on when the suite starts |

The one run of the first row could have met that last failure too, and only missed it by its timing. So add `--overdue 2s` for a result that does not depend on that.
