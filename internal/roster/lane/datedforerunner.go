package lane

import (
	"cmp"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// The timestamp of a dated series says nothing of its scrape: each new container of a kubelet begins between two turns. So a
// dated newcomer is a forerunner only if an old series of its metric has not been measured since, and one of these holds:
//
//   - It has arrived too late for the target's last scrape, and too soon for its next.
//   - It has all the labels that the old series does not owe to its target. The exception is one that may be a part of the old,
//     as a container is of its pod: it only adds labels that the metric has had before, and is another measurement,
//     which one of the target's scrapes can have had.

// replacementsByDatedForerunners returns the targets that have such a forerunner.
func (l *Lane) replacementsByDatedForerunners() (all []replacement) {
	if len(l.upList) > mostBegun {
		return nil
	}
	j := l.judge()
	for up := range l.ups.All {
		s := l.at(up)
		if !s.remoteWritten() || s.last == batch.Never || l.Clock > s.heardAt()+overlapsFor {
			continue
		}
		target := replacement{up: up, lastScrape: s.last}
		succeeded := false
		if !s.isAwaitedPush() {
			target.lastScrape, _, succeeded = j.Succession(up)
		}
		if !succeeded && target.lastScrape != batch.Never && l.hasDatedForerunner(target) {
			all = append(all, target)
		}
	}
	return all
}

func (s *series) isOpenPush() bool {
	return s.last != batch.Never && s.status <= overdue && !s.has(stale)
}

func (l *Lane) hasDatedForerunner(target replacement) bool {
	if l.keepsTurnsOf(target) {
		return false
	}
	n := l.newcomersOf(target)
	if n == nil {
		return false
	}
	for i := range l.all {
		value, _, shown := l.lastStretch(i, target.lastScrape)
		if shown && value <= n.newest && n.maySucceed(i, value) && l.mayBeDatedBy(target, i, value) {
			return true
		}
	}
	return false
}

// keepsTurnsOf reports whether every series of the lane has its newest sample at a target's turn, as in most lanes.
func (l *Lane) keepsTurnsOf(target replacement) bool {
	interval := cmp.Or(l.at(target.up).interval(), batch.Forever)
	return !l.hasAny(func(s *series) bool { return s.last != target.lastScrape && (s.last-target.lastScrape)%interval != 0 })
}

// A metricWord is a metric, and a label name or value that one of its series has.
type metricWord struct{ metric, word string }

// newcomers are the dated series of a target's job that have begun, or come back, since its last scrape.
type newcomers struct {
	lane      *Lane
	target    replacement
	newest    int64 // of their samples
	byValue   map[metricWord][]int32
	outOfTurn map[string]int32    // by metric: one that has arrived between two scrapes
	oldNames  map[metricWord]bool // nil until it is needed
}

// newcomersOf returns nil if there are none.
func (l *Lane) newcomersOf(target replacement) (n *newcomers) {
	for i, s := range l.all {
		if s.last == target.lastScrape || !l.isNewcomer(i, target) || l.isScrapeTime(s.last) || !l.areSiblings(i, target.up) {
			continue
		}
		if n == nil {
			n = &newcomers{lane: l, target: target, newest: batch.Never, byValue: map[metricWord][]int32{}, outOfTurn: map[string]int32{}}
		}
		n.newest = max(n.newest, s.last)
		metric := l.metric(i)
		l.Labels.Shapes()[i].Range(func(label labels.Label) {
			key := metricWord{metric, label.Value}
			n.byValue[key] = append(n.byValue[key], i)
		})
		if l.arrivedOutOfTurn(s, l.at(target.up)) {
			n.outOfTurn[metric] = i
		}
	}
	return n
}

func (l *Lane) isNewcomer(i int32, target replacement) bool {
	s := l.at(i)
	up := l.at(target.up)
	young := s.first == s.last || s.first > target.lastScrape || s.gaps[1] == 0 && up.gaps[1] != 0
	if !young && !l.scrapes.PausedAt(i, min(target.lastScrape, s.last-1)) {
		return false
	}
	const rounding = 500
	return !s.has(isUp) && s.isOpenPush() && s.heardAt() >= min(up.heardAt(), target.lastScrape-rounding)
}

// arrivedOutOfTurn reports whether a series was last heard when nothing of a target's was on its way.
func (l *Lane) arrivedOutOfTurn(s, target *series) bool {
	return target.heardAt()+l.Times.Overdue.Milliseconds() < s.heardAt() && l.arrivedBeforeNextTurn(s, target)
}

func (l *Lane) arrivedBeforeNextTurn(s, target *series) bool {
	nextTurn := min(target.last, target.heardAt()-l.Times.Overdue.Milliseconds()) + target.interval()
	return s.heardAt()+oneRound < nextTurn
}

// maySucceed reports whether a newcomer may be an old series under other labels, given when that was last measured.
func (n *newcomers) maySucceed(old int32, measured int64) bool {
	l := n.lane
	if next, found := n.outOfTurn[l.metric(old)]; found && l.isCounted(old) && l.cameAfter(next, old, measured) {
		return true
	}
	for _, next := range n.candidatesFor(old) {
		if l.cameAfter(next, old, measured) && n.keepsOwnLabels(next, old) && (l.at(next).last == measured || !n.mayBePartOf(next, old)) {
			return true
		}
	}
	return false
}

// cameAfter reports whether a newcomer came later than an old series, which has not been measured since.
func (l *Lane) cameAfter(next, old int32, measured int64) bool {
	newer := l.at(next)
	isBack := l.scrapes.PausedAt(next, newer.last-1) && !l.scrapes.PausedAt(old, measured-1)
	return measured <= newer.last && (isBack || int32(newer.added-l.at(old).added) > 0 && measured <= newer.first)
}

// candidatesFor returns the newcomers that have the rarest of the values of an old series' own labels.
func (n *newcomers) candidatesFor(old int32) []int32 {
	metric := n.lane.metric(old)
	rarest := n.byValue[metricWord{metric, metric}]
	n.lane.Labels.Shapes()[old].Range(func(label labels.Label) {
		if len(rarest) == 0 || n.isOfTarget(label) {
			return
		}
		if with := n.byValue[metricWord{metric, label.Value}]; len(with) < len(rarest) {
			rarest = with
		}
	})
	return rarest
}

// isOfTarget goes by the value alone, since metric_relabel_configs can copy a target's label to another name.
func (n *newcomers) isOfTarget(label labels.Label) (found bool) {
	n.lane.Labels.Shapes()[n.target.up].Range(func(own labels.Label) { found = found || own.Value == label.Value })
	return found
}

// keepsOwnLabels allows for the prefix that a scraper gives to a label whose name the target has too.
func (n *newcomers) keepsOwnLabels(next, old int32) bool {
	name := n.lane.Labels.Shapes()[next]
	kept := true
	n.lane.Labels.Shapes()[old].Range(func(label labels.Label) {
		if !kept || name.Get(label.Name) == label.Value || n.isOfTarget(label) {
			return
		}
		bare := strings.TrimPrefix(label.Name, model.ExportedLabelPrefix)
		kept = name.Get(bare) == label.Value || name.Get(model.ExportedLabelPrefix+label.Name) == label.Value
	})
	return kept
}

func (n *newcomers) mayBePartOf(next, old int32) bool {
	l := n.lane
	if n.isOfNoTurn(l.at(next)) {
		return false
	}
	part, whole := l.Labels.Shapes()[next], l.Labels.Shapes()[old]
	fits := true
	whole.Range(func(label labels.Label) { fits = fits && part.Get(label.Name) == label.Value })
	part.Range(func(label labels.Label) {
		fits = fits && (whole.Has(label.Name) || n.isOldName(l.metric(old), label.Name))
	})
	return fits
}

// isOfNoTurn reports whether a newcomer was measured after its target's last scrape, and has arrived before the next.
func (n *newcomers) isOfNoTurn(s *series) bool {
	up := n.lane.at(n.target.up)
	return n.lane.habits.IsTooNewFor(s.last, n.target.lastScrape) && n.lane.arrivedBeforeNextTurn(s, up)
}

// isOldName reports whether a metric had a label before the newcomers came.
func (n *newcomers) isOldName(metric, name string) bool {
	if n.oldNames == nil {
		n.oldNames = map[metricWord]bool{}
		l := n.lane
		for i, s := range l.all {
			if s.isOpenPush() && !l.isNewcomer(i, n.target) {
				metric := l.metric(i)
				l.Labels.Shapes()[i].Range(func(label labels.Label) { n.oldNames[metricWord{metric, label.Name}] = true })
			}
		}
	}
	return n.oldNames[metricWord{metric, name}]
}
