# A known conflict lapsed while one sender's request was ahead of the others' (open)

**How it showed.** Three agents behind one address each pushed `localhost:9102` with a value of 10. The sum was refused as a conflict, and a few seconds later was a clean 10.

**Found by.** `TestDifferentSourcesAreNeverOneCleanSeries`, in one run of many.

**Cause.** A conflict reached two periods past its last proof, which was 4 s. A Prometheus lets a request fill for 5 s. So the first agent to send had samples beyond the conflict, evenly spaced like those of a lone sender.
Any stall of the others did the same for longer. Conflicts that counters or second values had shown lapsed likewise, and a second value named only its own series.

**Fix.** Every proof goes to the target's witness. That carries the conflict on to the lane's newest sample until one sender has been heard alone for a period and 30 s, or a period and five minutes under a loopback name.
Time in which nobody is heard does not count. Only three samples within a period renew that: with any sample out of turn, as before, a busy sender would never be clean again.
Under a loopback name, two requests whose times interleave are now a proof too. Agents that were evenly spaced were otherwise never seen.

Five minutes for every name would withhold a whole fleet for that long whenever an old and a new Prometheus overlap.

**Tests.** `internal/query/conflictlapse_test.go`. Without the fix about a dozen of its cases lapse. With it none does, nor did any of 3,000 further triples of agents. The test with real agents passed 12 times in a row.

**Cost.** A conflict outlasts its second sender by those times. One that stalls for longer sends what one that was stopped does, which is a limit.

**Reopened.** This was listed as a limit. Equal bytes show only that two histories get the same answer, and not that it must be this one.
