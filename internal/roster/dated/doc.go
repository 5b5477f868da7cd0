// Package dated judges a series that a Prometheus pushes with its target's own timestamps. It has no clock, and knows one sender.
//
// # The problem
//
// A kubelet measures each container every 10 to 30 s, and a scrape sees only the latest measurement. So the gaps between
// such a series' samples say nothing of losses, nor of when the next is due.
//
// # Scrapes are counted
//
// A Prometheus server pushes the series once for each scrape, even if that only repeats its last sample. So a Count holds the
// times that the series is heard against the Turns of its up:
//
//	up       0     15     30     45     60     75
//	x       -4     12     12      ·     58     71
//	behind   0      0      0      1      1      0     the scrape of 45 s is lost, and 0 to 60 s is named
//
// A count that is behind may be a backlog or a loss. That is named at once, and taken back if the count catches up.
//
// A Prometheus in agent mode drops repeats, which its Habits show. A scrape that brings nothing is then taken for a repeat if
// a kubelet could still have had the last sample, unless something else of that scrape is known to be lost.
//
// # A count can be misled
//
// Nothing says which scrape had a sample. So a backlog, a late up or a request that is sent again can make a count fit though a scrape is lost.
// A Loss that any other series shows therefore overrules it. If that series has the scrapes' own timestamps, all of the target's dated series
// are named. If it is counted too, those are named that are new, or that only a repeat has vouched for.
//
// # What must hold
//
//  1. A series is complete only up to its newest sample, unless waiting for the next would make answers stale; see Count.Complete.
//  2. A count speaks only for a series that has fitted it. Any other, such as a recording rule's, is judged by its timestamps.
//
// All times are Unix milliseconds.
package dated
