package usage

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/apiv1"
)

// failureCheck is Vouch's own use of up. Nothing else tells the stale markers of a failed scrape from those of series that have ended.
var failureCheck = apiv1.Reader{Kind: apiv1.CheckReader, Name: "naming the targets whose scrapes fail", Expr: "up"}

// hidesFailures reports whether a drop can take a target's up and leave other series of it, and whether it does so today.
func hidesFailures(producers []rosterview.Member, matchers []*labels.Matcher) (ever, now bool) {
	if !takesName(matchers, failureCheck.Expr) {
		return false, false
	}
	byName := !engine.TakesAnyName(matchers)
	for _, p := range producers {
		names := p.Catalog.Names()
		open, possible := names.Open(nil, matchers)
		var ups, left []int
		for i := 0; possible && i < names.Len(); i++ {
			if shape := names.Shapes()[i]; !engine.Matches(open, shape) {
				left = append(left, i)
			} else if shape.Get(model.MetricNameLabel) == failureCheck.Expr {
				ups = append(ups, i)
			}
		}
		const mostCompared = 1 << 20
		if len(ups) > 0 && (byName || len(ups)*len(left) > mostCompared) {
			return true, true
		}
		for _, place := range ups {
			up := names.At(place)
			for _, i := range left {
				if names.Get(i, model.JobLabel) == up.Get(model.JobLabel) && scrapes.Agree(up, names.At(i)) {
					return true, true
				}
			}
		}
	}
	return byName, false
}
