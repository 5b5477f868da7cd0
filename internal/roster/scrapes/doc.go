// Package scrapes decides, for all that one sender has said of one producer, what it means that a series has stopped.
//
// # The problem
//
// A series gets a stale marker when it ends, and also when its target's scrape fails. Only the target's up tells the two
// apart, and that may arrive before the marker, after it, hours later or never. A marker that is mistaken for an
// ending makes a failing host a clean zero.
//
// # Facts are kept, and verdicts derived
//
// A Lane keeps two sets of facts, each of which only grows by union:
//
//	a timeline for each target   the outcome of every scrape: OK, Failed or Removed. A target is one series of up
//	a break for each marker      the time from the marker until its series' next sample
//
// A verdict is a function of one break and of the timelines. So nothing is ever repaired when a sample comes late: the
// verdict is derived again. It follows the timeline from the marker on, until something proves that the series has ended:
//
//	up    1  1  0  0  1  1        1  1  1  1        1  1  ·  ·  1        1  1  s  ·  ·  ·  ·  0  0  1
//	x     5  5  s  ·  5  5        5  5  s  ·        5  5  s  ·  ·        5  5  s  ·  ·  ·  ·  ·  ·  5
//	named       └────┘            never                   └────┘                              └────┘
//	      a failure               an ending         the up is lost       removed, and back failing
//
// A series belongs to the target whose up shares its timestamps. Labels choose among several such, and stand in
// for timestamps that have yet to come; see members.go.
//
// # What must hold
//
//  1. A series ends only on proof: a scrape that succeeded without it, its target's removal, or a sender that has no up at all.
//     A case that nobody has thought of therefore names too much, and is never clean.
//  2. Verdicts depend on the set of facts, and not on their order, batching or repetition, nor on checkpoints.
//  3. Memory is bounded. Facts that are dropped leave verdicts that name more, and never less.
//  4. A value of a series that has no break costs nothing here, and a healthy scrape costs one comparison.
//
// The package has no clock and knows no other sender. Whether a series is overdue after a value is the roster's
// business, as is what several senders' verdicts add up to. All times are Unix milliseconds.
package scrapes
