# Rules in the shadow

> Current. A file in the shadow is decided like any other, and its alerts enter the outbox only at their first step after it has left.

The guide's move let untried rules page people. [`vouch compare`](comparing.md) replays the past, but not how a loaded rule decides while hosts are missing.

| way | |
| --- | --- |
| a label that Alertmanager routes nowhere | It needs a change to Alertmanager, and taking the label off makes other rules, whose `for` starts anew. |
| the notifier skips such rules | The outbox would take the episodes for sent. What ended in the shadow would be resolved or listed once the file had left. |
| reuse `Alert.Held` | An alert that ends while held is listed in `VouchAlertsMissed`, which pages. |
| **a flag on the file, and one on each alert that fired there** | On leaving, the alert becomes held, and is raised by the code for a rule that has caught up. One that ends with the flag is in `ALERTS` and nowhere else. |

Nothing was measured: a step tests two more booleans. Both fields are new in format 8 and left out when false, so there is no gate. An older server refuses the request's unknown field, and loads nothing.

- A file that notifies cannot be put into the shadow. Somebody who tries an edit with `--shadow` would otherwise silence the original.
- A rule in the shadow does not count for `VouchRulesUnknown`.
- A change of a team's selector reads its files again, in two places. Both keep the flag.
- At first recording rules and `ALERTS` had no shadow, which [changed live pages](../../bugs/fixed/alerts/a-shadow-file-changes-live-pages.md).
- The alert keeps its true start. So if it ends just after leaving, it is shown for up to five minutes, like any that was sent late.
