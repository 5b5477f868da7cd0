# Power loss and partitions on separate machines

> Power loss and partitions on separate machines.

A killed process leaves its unsynced writes with the kernel, so no test on one machine shows that an acknowledgement waits for the disk.
We ran the fault suite's load on separate virtual machines, and cut their power and their network.
No promise broke in five runs, while a sixth with syncing turned off broke the one about saved samples 567 times.

## The problem

A killed process leaves its unsynced writes with the kernel, so no test on one machine can tell whether an ack waits
for fsync. Nor had the log's guard ever met a power cut, or TLS a real network.

## What was run

Commit `e736226`, on four virtual machines: three servers of 2 cores, and one of 4 for two gateways, nine collectors and
`faults drive`. A power loss killed a machine's programs without closing their connections and dropped its unsynced
writes. Every run began on empty folders, had the suite's whole load ([fault-suite.md](../decisions/testing/fault-suite.md)) and was made once.
The machines' network is tunnelled and their processors vary up to twofold, so the times are rough.

All links had TLS and credentials from `vouch certs`. The driver needs no flag for that: `SSL_CERT_FILE` names `ca.crt`,
the admin and write tokens are the passwords in its URLs, and `-vouch` names a script that gives each collector its own.

| run | faults | answers checked | from summaries | longest wait: answer, ack | broken |
| --- | --- | --- | --- | --- | --- |
| power, 185 s | one server for 10-12 s, 4 times; all three for 3 s, 4 times | 8,303 | 88.8% | 5.5 s, 5.6 s | none |
| power in catch-up, 140 s, 30 pushers | all three while one was still rejoining, 3 times, once from an empty disk; then all again as they started | 6,015 | 84.8% | 11.0 s, 20.1 s | none |
| partitions, 175 s | 15 s each: one from its peers; one from everyone; one cannot send; one cannot hear; a cut that moves over all three without healing. Then one link for 20 s | 8,585 | 99.7% | 1.5 s, 6.1 s | none |
| slow disk, 120 s | each server in turn for 30 s, at 100, 20 and 300 operations a second (an fsync takes about ten) | 6,246 | 100% | 40 ms, 4.4 s | none |
| wiped, 125 s | all 8 logs trimmed; one loses power and its disk, and installs 8 checkpoints from its peers; then another loses power for 15 s | 6,478 | 100% | 0.5 s, 5.1 s | none |
| **control**, 50 s | `--unsafe-no-sync`; the disks are flushed once, and 10 s later all three lose power | 2,558 | 90.3% | 5.5 s, 5.4 s | **`saved` 567, `values` 883, `cut` 76, `plans` 2** |

The runs with partitions, slow disks and the wiped server had `-one-lost`, so they demanded 10 s, 95% and nobody absent.
The two with power cuts demanded no progress, since they have no majority at times. No answer in any run named a producer
absent, and no server panicked or exited unasked. After all three lost power in the first run they were ready 2.2 to 2.5 s
from their start, with no operator. The five clean records also pass the checker as it was tightened afterwards.

## What did not go as planned

- **The first power run missed the catch-up.** All three were to lose power 0.7 s after one had started, but it was ready
  in 0.2 s. So the second run holds the returning server's link to 1 Mbit/s, and its logs show that it was never ready in time.
- **The first control lost too much to be checked.** It had the first power run's schedule. It survived each single loss, but
  after the first loss of all three, every stream's blocks were empty on every server, with over 500 pushes acknowledged.
  The servers never became ready again, and NATS logged `catchup aborted, no leader` without end. With no server to read from, the
  checker cannot name lost samples, so that run was stopped. The second flushes once, to have something to come back to.
- **Nothing notices what the control lost.** Its cluster came back, handed out plan versions 11 and 12 again, and certified
  answers without ten seconds of acknowledged samples. When all three forget together there is no witness: only fsync protects against that.

## Not shown

The load is light (15 or 39 producers) and each run is short, so no power cut met a compaction, and few can have met a
checkpoint being written. Lost writes were whole blocks of 4 KiB, never torn ones. The gateways and collectors never lost power.
The servers' memory was not measured.

# Again, with the raw store and more than three servers

By someone who had written none of the system. Commit `bf87d72`: three clusters side by side on 16 virtual machines, for 5.4 core-hours, each run once, without TLS.
The first two had servers of 2 cores, 18 collectors and 18 pushers with the suite's whole load, and `drive -steady 40`: 200,000 samples a second more, audited by count and sum on every server.

Left alone a shard is checkpointed every two minutes, so each server was asked for a piece of a backup every second. That brought checkpoints, merges and trims every few seconds.
Most cuts were **aimed**: a watcher froze the server as it created a manifest's draft, wrote a segment over 2.5 times the size of the last (taken for a merge) or deleted one, and then its power went.

| run | faults | result |
| --- | --- | --- |
| one of four lost, 310 s, `-one-lost` | power three times: in a merge and silently, in a checkpoint and for 49 s, as a segment was deleted. Four partitions of 15 s: from its peers, each way alone, from everyone | **Passed.** 17,310 answers, 99.75% from summaries, nobody absent; waits of 0.5 s for an answer and 6.2 s for an ack; 62 million steady samples exact. Eight checkpoints came from peers, behind trimmed logs |
| five, 310 s | one server's power three times; all five's six times, one as a server installed checkpoints and one with four of them in merges | **Failed.** They were ready within 4 s of starting after the first two losses of all, and **never after the third** |
| **control**: four, 70 s, `--unsafe-no-sync` | the disks are flushed, and 10 s later all lose power | Lost data, as it must: `saved` 437, `values` 2,329, `cut` 215, `withheld` 32, `plans` 2 |

**The failure** is in [bugs.md](../bugs/fixed/before-0.4/bugs.md): a trim had deleted all that NATS had synced of one shard's stream, on all three holders. The run was stopped after 4.5 minutes of that.
With no server to read from, its answers and samples were never checked, so **it says nothing of the raw store under a loss of all**.
The frequent trims made it likelier, but any trim past a Raft snapshot opens the same window, until the kernel writes the rest back.

Also seen: twice, a server took the unsynced end of a stream for damage ("a record is cut short") and logged an error, and one of them rebuilt its whole log from its peers. That costs time only, and was fixed later ([bugs.md](../bugs/fixed/before-0.4/bugs.md)).

## After the fix

The run of five was made once more on `2ed606e`, with the same load and schedule, for 1.6 core-hours. **It passed**: 14,291 answers checked, and every server had exactly the 62 million steady samples.
The aimed cuts met five checkpoints, five merges and a server that was installing its peers' checkpoints.

**The bug came again, and the fix met it.** After the third loss of all, two holders of one shard were empty and skipped to their snapshots. The cluster was ready 18 s after its start, against 3 to 7 s
the other times. The longest waits were 26.5 s for an answer and 28.5 s for an ack, and 186 answers named producers absent; this run demands no progress.
The false alarm of damage came nine times, and caused one rebuild.

## Again, on Raft

Commit `1c1d4b0`, on three servers of 2 cores and a machine for `faults drive`, without TLS, with 50,000 more samples a second. In 150 s, all three servers lost power three times and one did once more.
One was cut off from its peers, one could hear and not send, and all three were cut off from one another.
Of 7,945 answers none broke a promise, and no acknowledged sample was lost. The longest waits were 4.0 s for an answer and 8.7 s for an ack.

The control was the same build without its log's `fdatasync`. One power loss took the logs of all three. One server refused to start, since its samples were of a cluster that its log no longer knew, and the others waited for it.
So the power losses do drop what is not synced. This control never came back, so it does not show, as the first did, that the checker would count the lost samples. The seeded bug `no-fsync` covers that on one machine.

## With reboots, and a control that comes back

Commit `8dd31d7`, on the same kind of machines, with 50,000 more samples a second, each run once. Each power loss now also emptied the machine's shared memory, as a reboot does, so that [the wait after one](../decisions/replication/old-snapshots.md) was in play.

| run | faults | result |
| --- | --- | --- |
| 200 s | power of one server; of all three, twice; one cut off; one unable to send; one cut off while the other two lose power and return 10 s apart; all cut off from one another | **Passed.** 9,191 answers checked, nobody named, and every steady sample there. The longest wait was 18.6 s, while a rebooted server waited for the other. |
| **control**, 60 s | `--unsafe-no-sync`; the disks are flushed, and 10 s later all three lose power | The cluster came back, and **the checker counted the loss**: `saved` 771, `values` 1,769, `named` 10,853, `withheld` 441, `cut` 169, `plans` 3. |

The first run also showed that every power cut took the files of summaries, which were not synced. That changed no answer, but a large cluster would have had to compute them all again, so now they are.
