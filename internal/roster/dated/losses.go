package dated

import (
	"slices"

	"vouch/internal/wire/batch"
)

// mostLosses is how many a sender's record keeps.
const mostLosses = 16

// A Loss is some scrapes of which a request has not come.
type Loss struct {
	Reach batch.Span // the times for which that request may have had a measurement
	// Doubts says that no count is believed for those times. Otherwise the loss only concerns the series that were too new to be counted.
	Doubts bool
}

// LossOf returns that of the scrapes in a span, which begins at the turn before them.
func LossOf(scrapes batch.Span, habits *Habits) Loss {
	reach := batch.Span{From: scrapes.From - clockSlack, To: scrapes.To + clockSlack}
	if habits.DropsRepeats() { // No later scrape makes up for it.
		reach.To = scrapes.To + Oldest
	}
	return Loss{Reach: reach, Doubts: true}
}

// MayPrecede reports whether a series may have lost its first or second scrape to it, given the oldest sample that has come.
// No count shows that, since nothing says which scrape had that sample.
func (l Loss) MayPrecede(first int64) bool {
	return l.Reach.From-Oldest <= first && first <= l.Reach.To+2*Oldest
}

// Losses are a sender's latest, for the series that have yet to arrive.
type Losses []Loss

// Touch reports whether any of them may be of some scrapes.
func (all *Losses) Touch(scrapes batch.Span) bool {
	return slices.ContainsFunc(*all, func(l Loss) bool { return l.Reach.From < scrapes.To && scrapes.From < l.Reach.To })
}

// Add reports whether a loss is news.
func (all *Losses) Add(l Loss) bool {
	if slices.Contains(*all, l) {
		return false
	}
	if len(*all) == mostLosses {
		*all = slices.Delete(*all, 0, 1)
	}
	*all = append(*all, l)
	return true
}
