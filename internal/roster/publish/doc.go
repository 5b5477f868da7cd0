// Package publish makes one series out of what several senders say about it. It has no clock, disk or network.
//
// # The problem
//
// A pair of Prometheus servers, or two collectors during a move, scrape one target at times of their own. Showing all
// their samples would double every count, and make counters fall that were never reset. Dropping one sender's would
// lose what was acknowledged, and leave a hole when the other dies.
//
// So each sender has a lane, and queries read a published series that is spliced from the lanes. For each metric of a
// target, one lane leads, and writes straight into the published series. Any other lane's sample is stored in a hidden
// series, which has the label __sender__, and waits. If the leader supplies that scrape, the wait is over. If not, the sample is
// copied into the published series.
//
// # An example
//
// Both replicas scrape a counter every 10 s, and a leads:
//
//	100    a sends 1008    straight into the published series
//	106    b sends 1006    hidden, and waits for a's turn at 110
//	117.5  a is silent     1006 would pass for a reset, which neither saw. It is withheld, and the hole is named
//	       b sent 1016     at 116, which waits for a's turn at 120
//	127.5  a is silent     1016 is published, and b leads
//
// values.go decides on values, seam.go on where two lanes may meet in a counter, markers.go on stale markers, and holes.go on what is named.
// Senders that do not scrape are nobody's rivals: all their samples are published, and conflict.go names what they write by turns.
//
// # What must hold
//
//  1. Every sample is in its sender's hidden series, or in the published one at a time that the Schedule gives to its sender.
//  2. A published series has each scrape from one sender, and only grows, but that a value replaces a marker which the splice has made up.
//  3. The published series of one metric and target are all series that some one sender has. Where that fails, the
//     roster finds it from the Breaks and Comparisons, and names the time.
//  4. A published counter falls no more often than it was reset.
//  5. Between two successive values of a lane, the published series has a value too, or that time is named.
//  6. While the leader is punctual, a sample costs no read and no pass over other series.
//
// All times are Unix milliseconds. A Splice is for one goroutine, and its Schedule for any.
package publish
