package roster

import (
	"cmp"

	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
)

// A target called localhost is another one on every host, whatever a replica label says. So such a name is held to more than unlabelled.go asks.

// compareMachines names a target called localhost while a pusher and another sender mean different machines by that.
// Collectors among themselves can do better; see lane/contest.go.
func (in *intake) compareMachines() {
	own := in.sender
	own.machine = in.batch.Machine
	for other := range in.producer.lanes {
		collectors := own.Sender.Kind == evidence.Collector && other.Sender.Kind == evidence.Collector
		if other.machine == 0 || other.machine.SharesHost(own.machine) || collectors {
			continue
		}
		for samples := range in.witnessed {
			column, span := samples[0].Series, lane.SpanOf(samples)
			theirs := other.Standing(column)
			if theirs.First <= span.To && (theirs.Open || theirs.Last > span.From) {
				span.To += 2 * cmp.Or(max(theirs.Interval, own.Standing(column).Interval), lane.FirstInterval)
				in.nameWitnessed(column, conflictIn(span))
			}
		}
	}
}
