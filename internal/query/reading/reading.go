package reading

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// A Kind says what is assumed of the missing series.
type Kind uint8

// The kinds.
const (
	// None is what a client gets: the saved samples, less the groups that lack too much.
	None Kind = iota
	// Saved assumes nothing, but that the `up` of a silent target is 0.
	Saved
	// Gone has each missing series end at the turn that it missed.
	Gone
	// CarriedOn has it go on as it was going, and its host count as up. A gap that is over is joined up.
	CarriedOn
	// Unreachable has it go on too, but its host count as down.
	Unreachable
	// LeftOut is Unreachable, except that the series which are missing at [Reading.At] have no past either.
	LeftOut
	// Survivors is a much larger fleet, of hosts like those that have not been missing for [SurvivorsAfter] at [Reading.At].
	Survivors
	// Fuller is Gone, with much more in each window.
	Fuller
	// Emptied is Gone, with nothing to add up in any window.
	Emptied
	// Heard is Gone, except that the series of senders that the cluster could not have heard go on, even in questions of presence.
	Heard
	// Resumed is Unreachable, except that hosts which are presumed down are at [Reading.At] as they were [Reading.Then], even in questions of presence.
	Resumed
	// Paceless is Unreachable, except that a silent counter with too few rises to show a pace is at [Reading.At] as it last was.
	Paceless
)

// SurvivorsAfter is how long a host must have been missing to be no survivor. Most that are merely late are back by then.
const SurvivorsAfter = 45_000

// A Reading is one assumption about the samples that are missing. The zero value is a client's.
type Reading struct {
	Kind
	// At is the step that the kinds from Unreachable on are about. A reading is for one query alone unless this is 0.
	At int64
	// Then is for Resumed. The hosts that have fallen silent since its start are as at its end, or as they last were before it.
	Then batch.Span
}

// For returns the reading that a selector gets, and its matchers without the mark that says so. One that is
// asked whether its series are there gets None, since a dead host must be able to page.
func (r Reading) For(matchers []*labels.Matcher) (Reading, []*labels.Matcher) {
	if !IsMarked(matchers) {
		return r, matchers
	}
	return Reading{}, slices.DeleteFunc(slices.Clone(matchers), isMark)
}

// Lasting returns the nearest reading whose steps are the same for any query, so that they can be kept.
func (r Reading) Lasting() Reading {
	switch r.Kind {
	case Unreachable, LeftOut, Survivors, Heard, Resumed, Paceless:
		return Reading{Kind: CarriedOn}
	case Fuller, Emptied:
		return Reading{Kind: Gone}
	}
	return Reading{Kind: r.Kind}
}

// About returns the reading of the same kind for a step.
func (r Reading) About(step int64) Reading {
	if r.Kind >= Unreachable {
		r.At = step
	}
	return r
}

// OfUp returns the reading for a recording rule that selects `up`. Which hosts that counts depends on what else the query reads.
func (r Reading) OfUp() Reading {
	if r.Kind == CarriedOn {
		r.At = -1
	}
	return r
}

// mark is on a label that no series has, so a store that does not know it passes over it.
var mark = labels.MustNewMatcher(labels.MatchEqual, "__saved__", "")

func isMark(m *labels.Matcher) bool { return m.Name == mark.Name }

// A Lack is a series that is missing at [Reading.At].
type Lack struct {
	Series labels.Labels
	Since  int64
	Late   bool // its samples keep coming, with a delay
}
