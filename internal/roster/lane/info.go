package lane

import (
	"github.com/prometheus/common/model"

	"vouch/internal/wire/batch"
)

func (l *Lane) isInfo(i int32) bool { return l.metric(i) == batch.InfoName }

// isGatewaysInfo reports whether a series' times are only those of its export's first and last points, which say nothing of scrapes.
func (l *Lane) isGatewaysInfo(i int32) bool { return l.exportsScrapes() && l.isInfo(i) }

// endWithResource is for a series that is late. It ends a target_info that has no other series of its job left to describe, and reports whether it has.
// A gateway or an exporter makes that up beside whatever else it sends, stale markers too, so it is never owed by itself.
func (v *review) endWithResource(i int32) bool {
	if v.collector() != nil || v.at(i).status == overdue && !v.proves || !v.isInfo(i) {
		return false
	}
	job, described := v.Labels.Get(int(i), model.JobLabel), false
	for other, s := range v.all {
		if v.Labels.Get(int(other), model.JobLabel) != job || v.isInfo(other) {
			continue
		} else if s.status != ended && !s.has(stale) {
			return false
		}
		described = described || s.last > v.at(i).last-oneRound
	}
	if described {
		v.setStatus(v.at(i), ended)
	}
	return described
}
