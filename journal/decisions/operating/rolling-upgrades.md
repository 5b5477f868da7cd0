# Upgrades that roll, and roll back until they are finalized

> Current. Two releases serve together from format 8 on.

## The problem

The upgrades to 0.4, 0.5 and 0.6 [each stopped all servers](format-6.md). An operator who went back lost all that had come since the backup: 11 minutes in a trial, and three days for a fault that shows on the third.
The [first design that rolled](upgrades.md) raised the format by itself, so its way back closed with the last restart. And the logs hid differences: a shard's record with an unknown flag decoded without error,
an undecodable one was skipped, the plan and the alerts skipped what they could not read, and all JSON, the placement's too, dropped unknown fields.

## The design

A build serves in two formats at most. It writes the older, by the older rules, until `vouch upgrade finalize`. [Package format](../../../internal/wire/format/doc.go) has the steps. Only the chosen options were built.

| question | chosen | the others, and why not |
| --- | --- | --- |
| How many numbers? | One. | Three, for protocol, files and rules, would all rise at the same moment. |
| Where is the order kept? | In each server's `server.json`, as two numbers that only rise: the format that it has consented to, and the one that it writes. Probes pass them on. | The placement's log: a lone server has none, and an old binary must be refused before it opens the log. |
| Who drives it? | Nobody. The first consent is the order, and each server writes the new format once it has heard all consent, or one that writes it. | A coordinator leaves a half-finalized cluster when it is killed. |
| When do a log's rules change? | At its first record of the new format. Checkpoints and snapshots keep the highest that they have met. | A record of its own needs somebody to see to it that every log gets one. Ticks come every second anyway. |
| What does the greeting say? | The format that its sender writes. Each side hangs up on one that it cannot serve in. | A range adds nothing, since nobody writes a format before all know it. |
| What do collectors write? | The release's older format. | With the newer, Helm's rollout would leave a host absent for the whole trial. |
| A record that cannot be read? | It stops the replica, or the server if it is of the plan, the alerts or the placement. | Skipping what looks malformed: a later encoding looks the same. The price is that a bug which writes such a record stops the cluster. |

Unknown fields are excused in records from before format 8, where they can only be fields that were given up.

Consent is about service, and safety does not rest on it. The command looks at all members, and one may go back just after that. The cluster then stays in the old format, and finishes when that member is upgraded.
A member that consents and returns on an empty folder and the old release is refused by its peers' probes and greetings, and would stop at the first new record.

## Clusters with no release to go back to

A new cluster writes the format in its name from its first record. Waiting for consents would let it take its first samples by the old rules. A founder on the last release is refused, and says why.

A cluster of 0.5 or before is converted, and never ran 0.6. The rules that mend a conversion run on every replica after it, so they need format 9 at that very record.
Each of its servers says that it skips a release, and a majority of those counts as the order, even if the rest is not heard. At first each consented as it started, which [let one old folder finalize](../../bugs/fixed/operating/one-old-folder-finalized-the-upgrade.md). The converter applies the old tail by the rules of 8, and the rest by the format in use, which its checkpoint carries to the others.
To stay in 8 until the operator finalizes would have kept a way back to a release that the cluster never had, at the price of torn and doubled scrapes.

A backup of format 8 restores into format 8, since that may be somebody's way back.

## Readiness

`/-/ready` waited for the backfill, but not for the newest steps, nor for the cluster to count the server's replicas as whole. In one restart of ten, the server was ready while `vouch status` said that the next must not stop.
A replica that opens now counts as [returning](../replication/zones.md) until it has summarized as far as a whole one. If all its peers are ready, a server is ready only once all its replicas are whole.

Releases with different engines cannot use each other's summaries. A replica used to wait 4 s for such a writer, after each change of writers. Each dialect now has its own.

## Measured

For 0.6, `tools/upgrades` built the next release from a patch: its one gate rounded values down, and it shared no summaries with that one. It now begins on the binary of 46ae9285.
Three servers go forward, back (one by a kill), forward again, and are finalized. Each of the ten restarts begins as soon as `/-/ready` of the last allows.
A gateway takes a sample of each series every second, and 100 panels a second that must come from summaries, clean and right. All ran on three cores.

| series, panels | readiness and writers | panels failed | p99 | slowest |
| --- | --- | --- | --- | --- |
| 240, 20 | as before, twice | 0 of 2,150; 0 of 2,131 | 258 ms; 232 ms | 269 ms; 711 ms |
| 240, 20 | new | 0 of 2,054 | 17 ms | 75 ms |
| 3,000, 400 | as before | 0 of 3,966 | 294 ms | 625 ms |
| 4,000, 900 | as before | 0 of 10,185 | 313 ms | 830 ms |
| 4,000, 900 | new | 0 of 14,088 | 288 ms | 430 ms |

No sample was lost, and checkpoints of one position were equal on replicas of both releases, and after the gate. As a control, the patch's rule was applied without its gate: the checkpoints differed, and the test failed.
The changes to readiness and to writers were measured only together.

We expected the old readiness to fail panels here, as it had at half the fleet, and it did not. With 6,000 series and 2,500 panels the cores were overloaded before the first restart, which shows nothing.

## What is not shown

- The roll at half the fleet was not repeated, so the manual still asks for a minute between restarts on a busy cluster. The writer still moves back to a restarted server, whose first step is cold.
- No gate of the plan or of the alerts has been run. Nor does a test still roll between releases whose summaries differ.
- The new rules first run after finalizing. Going back covers the binary, and not them.
- Running replicas do not compare their verdicts.
