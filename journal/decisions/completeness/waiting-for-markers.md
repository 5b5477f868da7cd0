# Waiting for a pod's stale markers

> Current. What clean answers cost in age, while pods come and go.

## The problem

Prometheus writes the markers of a removed target 1.1 intervals after their time. Until then the pod looks dead, so on a healthy fleet whose pods come and go, most answers carried a warning.

## The options

`TestPodsThatComeAndGo` has Prometheus 2.42 replace one of 20 pods every 10 s for ten minutes, and asks 2,400 times. A target without the label `pod` is not waited for, so one build shows both of the first two options.
These are two runs, the second on a machine whose load was near 100 on 32 cores. No answer was refused in any.

| option | interval | clean | median age, s | worst age, s | a dead pod paged after, s |
| --- | --- | --- | --- | --- | --- |
| name it when it is overdue | 15 s | 50%, 49% | 15, 16 | 29, 30 | 16, 26 |
| | 30 s | 9%, 7% | 15, 14 | 29, 30 | 41 in the second |
| **wait, as for a late sender** | 5 s | 100%, 100% | 12, 13 | 24, 25 | 16, 11 |
| | 15 s | 100%, 100% | 21, 22 | 34, 35 | 36 in the second |
| | 30 s | 100%, 100% | 36, 35 | 49, 50 | 56 in the second |

So the wait costs 6 s at an interval of 15 s, and 21 s at 30 s. A warning on half of all answers would not be read, so we pay that.

Three more were only reasoned:

- **Hold the seal.** The ages would be the same, but every request with a `max_staleness` under them would be refused. As a late sender, the pod is named for such a request alone. `TestWaitingForAPodsMarkersMakesNoRequestStale` tries three intervals, three delays and four bounds at every second.
- **Wait at any interval.** At a minute, the worst age would be over 80 s, and so beyond the default bound. Those pods would be named anyway, and their answers be older too.
- **End a silent pod that has a successor.** It costs no age. But a pod whose sender has died in a deploy would be left out of a clean answer.

## What went wrong

The first run had the pod die halfway, and counted the answers that rightly named it: 52 to 60% were clean. It also raised `VouchSummaryWrong`, and [the canary was right](../../bugs/fixed/alerts/a-removed-pod-was-taken-out-twice.md).
The first of the two runs above still had that bug, so some of its clean answers were wrong. The reproductions that came before this test had asked only whether answers were clean.
