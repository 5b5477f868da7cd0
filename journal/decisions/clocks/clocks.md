# One time for the cluster

> Current. One time for the cluster, which a wrong wall clock cannot move.

One wrong wall clock, even for seconds, could mute every page for an hour, refuse timely pushes for good, or turn a host's scrapes into a clean zero.
We chose one clock for the whole cluster, which runs on monotonic time and on which wall clocks only vote. With one server down and another ten minutes
slow, clean answers had been up to 111 s stale; now the worst lag in that test was 15 s, and no push was refused.

[`internal/clock`](../../../internal/clock/doc.go) teaches how it works, and [clocks.md](../../../docs/clocks.md) says what each kind of wrong clock costs.

## What there was

Four notions of the present. Shards took the median of the stores' clocks, and of two the earlier, "which does no lasting harm". The logs of alerts and plans took their leader's
clock. Queries, rules and retention took their own machine's, and so did collectors. Each of the three bugs was in a different one.

## The options

Only the last was built. The others were ruled out by a case that they cannot get right, so they have no numbers.

| option | the case |
| --- | --- |
| The median everywhere | Two clocks have none. The earlier one passes stale answers, and the later one ruins a log whose time never goes back. |
| Let the logs' times go back | A shard has by then declared producers absent and certified steps in the false future. Undoing that touches every invariant, and does nothing for a slow clock. |
| Stop a server whose clock disagrees | With another server down that stops the cluster, though it knew the time a moment ago. |
| Count the collectors' clocks too | A host's token would then move the cluster's time. |
| An interval, with its early end for records and its late end for staleness | It serves through a little more, but every caller must choose an end, and "too far ahead" needs a second, retryable verdict. A single flag for doubt is checked in two places of the store. |
| **Monotonic time, steered by a majority** | With no majority it keeps its course, so two servers that disagree lose nothing. |

## Decisions within it

- **Readings travel with the probes of peers**, four times a second, and not through the log. So they work before the log has a majority, and their round trip is known.
- **A healthy server goes by its own wall clock**, if that is within 250 ms of the majority. Steering by the measured median would have added the network's jitter to every timestamp.
- **A restart keeps the course.** A server saves its time beside the machine's uptime every 10 s. After a reboot that is still a time known to have passed, which exposes a clock that was reset.
- **A jump of most clocks is followed only after it has lasted** as long as it is large, or a minute. That is what protects a server that is alone. Meanwhile a jump ahead means refusing,
  because if it is true, answers are stale. A jump back does not, because a late "now" only makes the checks stricter.
- **Collectors are witnesses against a jump, and have no vote.** They can keep the cluster in doubt, and never move its time ([why](../../bugs/fixed/clocks/a-jump-of-the-servers-alone-was-followed.md)).
- **Time never goes back.** A cluster that was truly ahead waits when it is corrected. That is the price of the second option above, and we would rather pay it in a rare case than carry that code.
- **A collector trusts only the servers.** A reply bounds the time between its stamp and one round trip later, so a slow reply moves nothing. What was scraped before the first reply, by a clock that then proves over 10 s wrong, is dropped.
- **The alerts on clocks carry no times**, and go past the log. An `endsAt` from a slow clock would resolve the very alert that reports it.

## Wrong guesses

- We thought that subtracting the skew from a scrape's timestamp would do. The reproduction still failed: to align timestamps, Prometheus's scrape loop remembers the latest time that it has seen, and after a
  step back dates every scrape there. Our own first test passed over this, because it allowed its last ten seconds to be empty. Alignment is now off in the library, and done on the cluster's time,
  since the store leaves out evenly spaced timestamps.
- We first told the loop's timestamps from a target's by their age. The timestamp of `up` tells them apart exactly.

## How it is tested

`internal/clock` plays 50 seeds of steps, stops and reboots, in which a server must be right or in doubt. Every seed of the simulation steps one server's clock and the hosts', under an oracle that knows only the true time.
`tools/clocks` runs real processes, built with an overlay on Go's `time` package, beside a real Alertmanager. All six of its tests fail on the code before this, and the simulation fails if `Now` returns the wall clock. A test in `docs` fails on a timestamp that is taken straight from `time.Now`.

Once, by hand, the fault suite's `alerts-kill`, `alerts-kill-all` and `second-failure` ran while the clocks of one server and of every collector were stepped every 4 s, by between -10 minutes and 2 days.
All three passed, with 8,235 answers checked, none of which named an absent producer.

## What is left

- A process [cannot start](../../bugs/open/a-clock-outside-its-certificates.md) while its clock is outside its certificate's validity.
- A host that is suspended while the cluster is out of reach dates its scrapes too early until the next reply, since its monotonic clock stood still.
- The scrape loop drops a target's own timestamps if they are ten minutes ahead of the host's wall clock, right or not.
