package publish

import "github.com/prometheus/prometheus/model/labels"

// This file is for package format7, which decides in a Splice's place while an older log's tail is applied.

// Idle returns a Splice that is never offered a sample, and only reads by a schedule.
func Idle(source Source, schedule *Schedule, columns int) *Splice {
	return newSplice(source, new(Rivals), schedule, columns)
}

// SetDue sets the Due of an idle Splice.
func (s *Splice) SetDue(due int64) { s.due = due }

// NewSchedule gives all to one sender.
func NewSchedule(first string) *Schedule { return newSchedule(first) }

// Assign gives a sender the published samples of a series from one time until before another.
func (s *Schedule) Assign(series labels.Labels, sender string, from, until int64) {
	s.assign(series, sender, from, until)
}

// Has reports whether two senders are rivals.
func (r *Rivals) Has(a, b string) bool { return r.has(a, b) }

// Add makes them so.
func (r *Rivals) Add(a, b string) { r.add(pairOf(a, b)) }
