package lane

import (
	"strings"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// Two collectors that scrape one up are taken to read one target, and only one of them is published. But localhost:9100 is
// another target on every host. So while two machines use such a name, both lanes are missing, and the collectors are asked to choose others.

// A contest is a time in which another collector has meant another machine by the producer's name.
type contest struct {
	from  int64 // the steps after it are missing
	since int64 // the log time at which it began, or 0 if there is none
}

// hearMachine follows each of a collector's sealed batches.
func (in *Intake) hearMachine() {
	in.stream.machine = in.batch.Machine
	contested := false
	for _, other := range in.Lanes {
		if other != in.Lane && in.contests(other) {
			from := max(in.stream.since, other.stream.since)
			in.beginContest(from)
			other.beginContest(from)
			contested = true
		}
	}
	if !contested {
		in.endContest()
	}
}

func (l *Lane) contests(other *Lane) bool {
	theirs := other.collector()
	if theirs == nil || other.isSilent() {
		return false
	}
	if own := l.stream.machine; own == 0 || theirs.machine == 0 {
		// An older collector does not say. Then it takes that very name, and more than the moment in which one follows the other.
		host, _, _ := strings.Cut(l.Producer, ":")
		if host != "localhost" || theirs.heard <= l.stream.opened {
			return false
		}
	} else if own == theirs.machine {
		return false
	}
	for up := range l.ups.All {
		if other.Has(up) && l.at(up).goesOn() && other.at(up).goesOn() {
			return true
		}
	}
	return false
}

func (l *Lane) beginContest(from int64) {
	if l.stream.contest.since == 0 {
		l.stream.contest = contest{from, l.Clock}
		l.Changed = true
	}
}

func (l *Lane) endContest() {
	if l.stream != nil && l.stream.contest.since != 0 {
		l.addContest(&l.noted, l.Clock)
		l.stream.contest = contest{}
	}
}

func (l *Lane) addContest(to *absence.Builder, until int64) {
	if l.stream == nil || l.stream.contest.since == 0 {
		return
	}
	e := absence.Extent{Cause: absence.Gap, Span: batch.Span{From: l.stream.contest.from, To: until}, Reason: absence.Conflict}
	for i, s := range l.all {
		if s.status != ended || s.last > e.From {
			to.Add(e, i)
		}
	}
}

// IsAmbiguous reports whether the collector is to rename its target. Both have been heard since the contest began, so neither has merely replaced the other.
func (l *Lane) IsAmbiguous() bool {
	outlasts := 0
	for _, other := range l.Lanes {
		if c := other.collector(); c != nil && c.contest.since != 0 && c.heard > c.contest.since {
			outlasts++
		}
	}
	return outlasts >= 2 && l.stream.contest.since != 0
}
