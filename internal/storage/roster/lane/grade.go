package lane

import (
	"github.com/prometheus/common/model"

	"vouch/internal/storage/roster/evidence"
)

// Grade is the weakest among the lane's series.
func (l *Lane) Grade() evidence.Grade {
	switch {
	case l.Sender.Kind == evidence.Collector, l.Sender.Kind == evidence.Import:
		return evidence.Attested
	case !l.HasUp():
		return evidence.Inferred
	case l.Labels.IsCommon(model.JobLabel):
		return evidence.Scraped
	}
	shapes, scraped := l.Labels.Shapes(), map[string]bool{}
	for up := range l.ups.All {
		scraped[shapes[up].Get(model.JobLabel)] = true
	}
	for i, s := range l.all {
		if s.status != ended && !scraped[shapes[i].Get(model.JobLabel)] {
			return evidence.Inferred
		}
	}
	return evidence.Scraped
}
