package lane

import (
	"github.com/prometheus/common/model"

	"vouch/internal/roster/evidence"
)

// Grade is the weakest among the lane's series.
func (l *Lane) Grade() evidence.Grade {
	switch {
	case l.Sender.Kind == evidence.Collector, l.Sender.Kind == evidence.Import:
		return evidence.Attested
	case !l.HasUp(), l.habits.Irregular(): // No up vouches for the timestamps of a series that its target dates.
		return evidence.Inferred
	case l.allScraped, l.Labels.IsCommon(model.JobLabel):
		return evidence.Scraped
	}
	shapes := l.Labels.Shapes()
	scraped := map[string]bool{}
	for up := range l.ups.All {
		scraped[shapes[up].Get(model.JobLabel)] = true
	}
	all := true
	for i := range int32(len(l.places)) {
		if !l.Has(i) || scraped[shapes[i].Get(model.JobLabel)] {
			continue
		}
		if l.peek(i).status != ended {
			return evidence.Inferred
		}
		all = false
	}
	l.allScraped = all
	return evidence.Scraped
}
