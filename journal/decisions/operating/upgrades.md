# Upgrading a fleet one process at a time

> Replaced by [format-6](format-6.md). One format for the cluster, so that two builds can run side by side.

[Format 6](format-6.md) replaced this design for servers.

40,000 collectors and a dozen servers cannot be upgraded at once, yet servers of two formats refused each other, and a newer collector's samples were thrown away as invalid.
Now the cluster is in one *format*, each build knows two, and nobody writes the newer until every server has said that it can read it.
Under load, five servers and eleven collectors went from one build to the next with no wrong answer among 5,587, no lost sample, and no wait for an answer over 26 ms.

## What each encoding did on a mismatch

| encoding | before | now |
| --- | --- | --- |
| a batch, at the server's door | a verdict of `Invalid`, so **the collector dropped its samples** | the request is refused whole, the reply names the cluster's format, and the collector writes that |
| a batch or a record, in a shard's log | **skipped by the replica that could not read it, and applied by the others** | that replica stops, and says why |
| a probe for room | recognized by its exact bytes, so an older collector's was not | the same bytes in both formats |
| a spool | an older collector would not start | the same bytes in both formats |
| a server's folder, its probes, a join | the number had to be equal | either of the build's two |
| a collector's plan | the collector sends no partials, and servers compute them | the same |
| summaries, between servers and on disk | computed afresh | the same |
| verdicts; the mesh; mirrors' reads and roster deltas; the roster's checkpoints; the raw store's manifest | an error | the same: formats 3 and 4 share them |
| the plan's and the rules' logs | JSON: unknown fields are ignored, and an unreadable record is skipped | the same |

The first two were the surprise. "Every node skips the same records" is true only while all run one build. They would have lost acknowledged samples on some replicas in the first rolling upgrade.

## The choices

None of these was decided by measuring, and only the chosen ones were built.

- **One number, or a negotiation for each encoding.** Negotiating suits a connection, but not a log: a record is written by one server and read later by whichever owns the shard then.
- **Where the number is kept.** The placement's Raft log is the obvious home. But a server that is alone has none that changes, and a server has to know whether it may open its folder before it opens the log.
  The number only ever rises, and only after all have consented, so it needs no consensus. Each server keeps it in `server.json` and tells it in the probes that already run four times a second.
  The price is a race: a server that is taken back to the old build in the instant after it consented. It then stops at its first probe or its first new record, and skips nothing.
- **Who raises it.** The servers do, as in etcd, so that an upgrade has no last step to forget and a new cluster needs no special case. `--hold-format` gives those who want it the time to go back.
- **An empty folder** begins in the build's older format, which is always safe to write. My first rule was that every server takes the highest format that it hears.
  A build that had skipped a format would then have raised a cluster with old servers in it, so only a server that is in its *newest* format is believed.
- **Where a collector adapts.** In one place, as batches leave, so that queues and spools need not know. A batch is first written in the oldest version that can hold it, which leaves only those with partials to be rewritten.

## How it is tested

Formats 3 and 4 really differ: 4 has version 3 of a batch, which carries partials. A linker flag makes a build of the same source that can neither read nor write it.
The fault suite's `upgrade` and `upgrade-twice` begin on such builds, under the usual load and checks.

| one run each | answers checked | from summaries | longest wait for an answer | for an ack |
| --- | --- | --- | --- | --- |
| `upgrade`: three collectors first; four servers; one goes back; the rest; one is refused on the old build, one wiped and one killed; the other collectors | 5,587 | 100% | 26 ms | 4.7 s |
| `upgrade-twice`: a server that skips a format is refused; a forgotten collector is refused for over 15 s, is upgraded, and delivers its spool | 3,789 | 100% | 30 ms | 0.16 s |

A second run of `upgrade` failed, and the test was wrong. It demanded that nobody be named, but one collector was restarted 40 ms before a scrape, missed it, and was rightly named for the gap.
The checker now allows a restarted collector a gap, if the target's own record shows a missing scrape, and nothing else. That run's record passes it.

As a control, the new build was made to send and take version 3 regardless. Old replicas then stopped at the first such record, and `upgrade` could get no further.

## At half of the fleet

One run had 20,000 collectors and 2,000 panels a second through a gateway, on six servers of five cores, with TLS. Each step began as soon as `vouch status --wait` allowed.

| step | took | dashboards |
| --- | --- | --- |
| six servers restart on the next format | 80 s | None failed in the first three restarts. Then **20-54% timed out, for 75 s** |
| a seventh joins; the first is drained | 18 s; 30 s | still in that time |
| one is destroyed with its disk, and another replaces it | 53 s | under 1% failed; a p99 of 3.8 s |
| later, two restarts, 55 s apart | | none failed; a p99 of at most 418 ms |

None of 767 checked answers was wrong, and no acknowledged sample was lost, but [the run's audit failed](../ingest/recovery.md#the-third-collapse-and-saying-when-a-server-is-ready) for another reason.
`status --wait` knows when the data is safe, and not when a server is quick again. In a profile, computing new steps took 38% of the servers' time. We take the cause to be that each restart
moves that work to a replica that has only been copying, and back to one that has just started. Leaving it where it is was not tried. The docs now say to leave a minute between restarts.

## What is not shown

- Both builds come from one source, and no release has format 3. A change that forgets to raise the format is in both, and passes. From the next release on, the scenarios should begin on the last release's binary.
- Only batches exist in two versions. Whoever first changes another encoding has to hand the cluster's format to its writer, and keep its old reader.
- Collectors of the older format were run only in the fault suite: 5 servers and 15 producers, on one machine, without TLS.

## From format 4 to 5

`tools/clocks` opens three servers' folders, a spool and a backup that `e4d012a` wrote, and finds every sample that that commit finds. It sets the clocks back to their day.

We also upgraded from that commit's binary by hand, once with three servers and once with a fourth that joined through an old one. Twelve hosts pushed through an old and a new gateway, three collectors scraped, and rules
were changed meanwhile. Two servers went back before the format rose, and one collector changed its version several times. All servers ended with the same samples, none of 9,000 answers lacked an acknowledged one, and no false alert fired.

Two things showed. A collector of 0.2 keeps no list of its series, so one that vanishes just as its collector is upgraded gets no stale marker. And a server computes its summaries again when it changes its version.
