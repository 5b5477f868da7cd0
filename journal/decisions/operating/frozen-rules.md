# A killed server's tail is applied by its own rules

> Current. Why `roster/format7` keeps the old merging of senders, and when it goes.

## The problem

The raw store has no log of its own. What a server has published since its last checkpoint, up to three minutes, comes back only when the shard's log is applied again.
Format 8 gives each turn to one sender, where format 7 had a leader for each metric. So after a kill and an upgrade, [other scrapes were shown](../../bugs/fixed/operating/an-upgrade-changes-an-unruly-pairs-last-minutes.md) than before.

## Options

The counts are of 400 [generated hosts](../../runs/upgrade-from-0.5.md), after a kill.

| option | lines | outcome |
| --- | --- | --- |
| The new rule, with each metric as a target of its old leader | 160 | 43 hosts had other samples or values. Calm pairs and plain failovers were the same. |
| Refuse a tail, and ask for a clean stop of 0.5 | a few | Not built. The old binary may be gone by then. |
| A frozen copy of the roster's own files and of `publish` | 14,000 | Not built. It would also keep the rules for one sender. |
| The old `publish`, and its search for unshown series | 4,000 | No value differed. But 18 hosts gained or lost a warning, since the new rule weighed the lanes' absences. |
| **That, and the old weighing** | 4,450 | Chosen. No value differs, and two hosts' warnings do. One of those does under the old rule too. |

## How it is joined

A producer with several senders has a `format7.Splice` during the tail, and an idle one of today's that shares its schedule. The lanes are today's. The short cut for steady samples is off for such producers, which makes their tail slower to apply; that was not measured.
At the conversion record the old verdict is kept for the past, and the Splice is encoded and read like any older checkpoint's. So a stopped server and a killed one take the same way.

Two things changed the past even after a clean stop. A stale marker that was waiting in the checkpoint was published under the seal, and now goes just after it. And a metric's new owner filled a turn that answers had covered.

## What goes with format 7

`roster/format7`, `roster/tail.go`, `publish/idle.go`, `Lane.Counted`, and each use of `Producer.former`.
