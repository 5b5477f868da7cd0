# A known conflict lapsed while one sender's request was ahead of the others'

**How it showed.** Three agents behind one address each pushed `localhost:9102` with a value of 10. The sum was refused as a conflict, and a few seconds later was a clean 10.

**Found by.** `TestDifferentSourcesAreNeverOneCleanSeries`, in one run of many.

**Cause.** A conflict reached two periods past its last proof, which was 4 s. A Prometheus lets a request fill for 5 s. So the first agent to send had samples beyond the conflict, evenly spaced like those of a lone sender.
Any stall of the others did the same for longer. Conflicts that counters or second values had shown lapsed likewise, and a second value named only its own series.

**Fix.** Every proof goes to the target's witness. That carries the conflict on to the lane's newest sample until one sender has been heard alone for a period and 30 s, or a period and five minutes under a loopback name.
Time in which nobody is heard does not count. Only three samples within a period renew that: with any sample out of turn, as before, a busy sender would never be clean again.
Under a loopback name, two requests whose times interleave are now a proof too. Agents that were evenly spaced were otherwise never seen.

Five minutes for every name would withhold a whole fleet for that long whenever an old and a new Prometheus overlap.

**Tests.** `internal/query/conflictlapse_test.go`. Without the fix about a dozen of its cases lapse. With it none does, nor did any of 3,000 further triples of agents. The test with real agents passed 12 times in a row.

**Cost.** A conflict outlasts its second sender by those times.

## A longer stall

After that time the sum was clean and short again, though the other sender had only stalled. A review of the known limits found that.

The conflict now stops counting against coverage then, but stays named until `--retire-after`, or until the host is retired by hand. Some cases end sooner, so that a rollout does not make a fleet warn for a day.
If a counter rose through the senders' last turns, they had read one target, and it ends as before. So it does if one step back of a clock explains it, which a seed of the simulation demanded. If they overlapped for under five minutes, it is named for 15 more.

`TestTheSenderOfAConflictIsNamedHoweverLongItStalls` shows that. It replaces a test that pinned the lapse.
