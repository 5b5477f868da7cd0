# The judge after a failed run

> Current. How the judge explains 500,000 refusals in seconds and bounds its memory, and why its senders never went back to a gateway.

## The problem

After a failed run of the whole fleet, the judge took nine minutes to explain the refusals, and then ran out of 32 GiB. No heap profile of that run exists.
So the benchmarks in `tools/judge/verdict_test.go` build such a run's ledgers for all of `rush.yaml`. All figures are from three cores of a shared machine.

## Time

For each refusal, every host of every operand had its ledger searched under a lock, and several times if it might be catching up. Each expression looked through all hosts for its operands.

| change | before | after |
| --- | --- | --- |
| An index of hosts by label, and operands found once for each selector. The report with 5,000 refusals, which is mostly that and a fixed cost | 13.4, 14.2, 11.7 s | 7.9, 8.9, 9.2 s |
| With it, refusals in the order that they were sent, and a host's *standing* kept until its ledger has more to say. 500,000 refusals | stopped unfinished at 170 s | 23 s, and 30 s under the profiler |
| Exact sums gather their terms by group, and not in a map of every point. Eight false answers about 800,000 series, one run each | 177 s | 56 s |

Withheld groups are indexed too, since each point was compared with all of them. That was found by reading, and not timed.
Each replacement is held to the plain version on random input, in `same_test.go`. At full size, old and new gave the same count of each cause for the 5,000 refusals.

Two ways were only thought through. Stopping as soon as enough hosts are held back helps only excused refusals, so it is kept but does not suffice.
Sharing one verdict among refusals of the same second would change verdicts.

## Memory

I guessed that explaining had taken the memory. The old code held under 2 GB there. Three other things add up:

- The heap could grow to five times what was in use, with no limit. It now has a soft one of 14 GiB.
- One check of the whole fleet holds a gigabyte or more, and each core ran one. They now share 7 GiB by an estimate. With eight of them on eight threads, 3.9 GB were in use, and the process kept under a limit of 10 GiB.
  One that needs more than that, such as a fine subquery over the whole fleet, runs alone and is not bounded.
- Tens of thousands of sampled answers were kept parsed. They are now kept as compressed text, and parsed again if they are checked. This was not measured by itself.

## Cores during a run

| alternated three times | before | after |
| --- | --- | --- |
| a scrape into its sender's queues, with each host listing its families | 142, 154, 149 µs; 227 allocations | 122, 108, 127 µs; 46 |
| a reply of 65 KB, with its buffer used again | 344, 288, 287 µs; 154 KB allocated | 240, 221, 246 µs; 8 KB |
| the whole judge on 0.7 of `teams.yaml`, against a stub with replies of 10 KB | 1.53, 1.78, 1.61 cores | 1.53, 1.56, 1.57 |

The scrape's figures include a short cut for encoding labels, which I then took out without timing it alone. The whole gained little.
What is left is flat: a third makes scrapes, 14% is snappy, 10% system calls and 6% the parser.

## The gateway that stayed idle

A queue moved to the next URL when it got no reply, and never back. So the uneven load after a gateway's death was the senders' doing.
Prometheus behind a TCP balancer does the same, as it keeps its connections. To spread each push, or to go back on a timer, would have been kinder than that, and would hide the fault.
But a real sender does move when the server closes its connection, and the judge did not. Now each queue has its own connection, and takes the balancer's next URL after `Connection: close`.
