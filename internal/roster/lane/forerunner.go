package lane

import (
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/roster/publish"
)

// A relabelled target's new series can come before its new up, by another queue. Such a forerunner has begun between two turns of
// a target whose series of the same metric have the timestamps of its scrapes. A series that the target has only added begins
// at a turn, and one that the target dates is of a metric that has other timestamps.

// successionsByForerunners returns the targets that have a forerunner.
func (l *Lane) successionsByForerunners() (all []succession) {
	if len(l.upList) > mostBegun {
		return nil
	}
	for up := range l.ups.All {
		if s := l.at(up); !s.isAwaitedPush() || s.last >= l.newest {
			continue
		}
		if since, found := l.forerunnerOf(up); found {
			all = append(all, succession{up, since})
		}
	}
	return all
}

// forerunnerOf returns the time of a target's forerunner.
func (l *Lane) forerunnerOf(up int32) (at int64, found bool) {
	begun := l.begunOutOfTurn(up)
	if begun == nil {
		return 0, false
	}
	target := l.at(up)
	for i, s := range l.all {
		if s.last != target.last || !s.isAwaitedPush() {
			continue
		}
		next, alike := begun[l.name(i).Get(model.MetricNameLabel)]
		// Until a target's interval is known, any time may be its turn.
		if alike && (target.gaps[0] != 0 || publish.DifferByAddedLabels(l.name(next), l.name(i))) {
			return l.at(next).last, true
		}
	}
	return 0, false
}

// begunOutOfTurn returns, for each metric, a series of a target's job that has begun since its last scrape, at no target's turn.
func (l *Lane) begunOutOfTurn(up int32) (byMetric map[string]int32) {
	target := l.at(up)
	for i, s := range l.all {
		if s.last <= target.last || s.first <= target.last && !l.scrapes.PausedAt(i, target.last) {
			continue
		}
		if s.has(isUp) || !s.isAwaitedPush() || !target.isBetweenTurns(s.last) || !l.areSiblings(i, up) {
			continue
		}
		explains := func(own int32) bool { return l.at(own).isAwaitedPush() && !l.at(own).isBetweenTurns(s.last) }
		if slices.ContainsFunc(l.upsOf(i), explains) {
			continue
		}
		if byMetric == nil {
			byMetric = map[string]int32{}
		}
		byMetric[l.name(i).Get(model.MetricNameLabel)] = i
	}
	return byMetric
}

// isBetweenTurns reports whether a time is after an up's last scrape, and too soon for its next.
func (s *series) isBetweenTurns(t int64) bool {
	return s.last < t && t <= shortOf(s.last, s.usual(FirstInterval))
}
