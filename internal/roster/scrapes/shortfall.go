package scrapes

import "vouch/internal/wire/batch"

// ShortBefore returns the scrapes just before one that are short of their counts, from the turn before them. It finds none unless that one has
// just as many series as it states. Only then does their sender drop none, and have no queue that is behind.
func (j *Judge) ShortBefore(up Column, whole int64) (scrapes batch.Span, found bool) {
	place, known := j.lane.find(up)
	if !known {
		return batch.Span{}, false
	}
	if short, known := j.shortBy(scrape{int32(place), whole}); !known || short != 0 {
		return batch.Span{}, false
	}
	turns := j.lane.targets[place].turns
	scrapes = batch.Span{From: turns.before(whole), To: turns.before(whole)}
	for {
		earlier := turns.before(scrapes.From)
		if short, _ := j.shortBy(scrape{int32(place), scrapes.From}); short <= 0 || earlier == batch.Never {
			return scrapes, scrapes.From < scrapes.To
		}
		scrapes.From = earlier
	}
}

// TurnBefore returns an up's last turn before a time, or batch.Never.
func (l *Lane) TurnBefore(up Column, at int64) int64 {
	if place, known := l.find(up); known {
		return l.targets[place].turns.before(at)
	}
	return batch.Never
}
