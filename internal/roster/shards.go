package roster

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/wire/batch"
)

// The Prometheus Operator's shards divide their targets, and may divide one host's. A series that two of them record for that host,
// such as a sum by instance, is then two different totals under one name. Showing either would be a clean part of the whole.

// nameShardConflicts follows a batch that its lane has taken. A series with an up is no conflict: two shards that scrape one target are handing it over.
func (in *intake) nameShardConflicts() {
	r, p, times := in.roster, in.producer, in.batch.Samples.Times
	if !p.Shared || len(times) == 0 {
		return
	}
	for other := range p.lanes {
		if !r.senderNames.AreOfOtherShards(in.sender.Name, other.Name) {
			continue
		}
		sent := batch.Span{From: slices.Min(times) - 1, To: slices.Max(times)}
		for _, column := range in.columns {
			if column < 0 || !other.Has(column) || other.IsUp(column) || (spliceSource{r, p}).Target(column) != column {
				continue
			}
			if both := sentByBoth(in.sender.Lane, other.Lane, column, sent); both.From < both.To {
				r.noted.Add(absence.Extent{Cause: Gap, Span: both, Reason: absence.Conflict}, column)
			}
		}
	}
}

// sentByBoth returns the steps that show a series' samples of some span, while another lane has that series too.
func sentByBoth(own, other *lane.Lane, column int32, sent batch.Span) batch.Span {
	shownUntil := func(l *lane.Lane, last int64) int64 {
		s := l.Standing(column)
		if s.Marker && s.Last <= last {
			return s.Last - 1
		}
		return min(s.Last, last) + cmp.Or(s.Interval, lane.FirstInterval)*3/2
	}
	return batch.Span{From: max(sent.From, other.Standing(column).First-1), To: min(shownUntil(own, sent.To), shownUntil(other, batch.Forever))}
}
