package usage

import (
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
)

// maxValues is how many of a label's values are remembered. With more, it is taken to have any.
const maxValues = 100

// A loss is some series of one metric, which go or change.
type loss struct {
	metric   string            // "" for any that the matchers take
	matchers []*labels.Matcher // that hold for all of them, and for any that may yet come
	recorded bool
	later    bool // there are none now

	series int
	values map[string]map[string]int // how many have each, by label; nil if that is not known
}

func (l *loss) add(series labels.Labels) {
	l.series++
	series.Range(func(label labels.Label) {
		if l.values[label.Name] == nil {
			l.values[label.Name] = map[string]int{}
		}
		if len(l.values[label.Name]) <= maxValues {
			l.values[label.Name][label.Value]++
		}
	})
}

// lacks reports whether it is certain that none of today's series passes a matcher.
func (l *loss) lacks(m *labels.Matcher) bool {
	if l.values == nil || len(l.values[m.Name]) > maxValues {
		return false
	}
	without := l.series
	for value, series := range l.values[m.Name] {
		if m.Matches(value) {
			return false
		}
		without -= series
	}
	return without == 0 || !m.Matches("")
}

// concerns reports whether a reader could ever read the series, and whether it may do so today.
func (l *loss) concerns(r *Reader) (ever, now bool) {
	for _, matchers := range r.selectors {
		if (l.metric == "" || takesName(matchers, l.metric)) && !team.Apart(matchers, l.matchers) {
			ever = true
			now = now || !l.later && !slices.ContainsFunc(matchers, l.lacks)
		}
	}
	return ever, now
}

// Effect says what would change if the series that some matchers select were no longer taken.
func Effect(producers []rosterview.Member, matchers []*labels.Matcher, readers Readers) apiv1.DropEffect {
	effect := apiv1.DropEffect{Selector: team.Selector(matchers), Changed: []apiv1.Changed{}}
	byMetric := map[string]*loss{}
	for _, p := range producers {
		effect.Series += addLosses(byMetric, p.Catalog, matchers)
	}
	effect.Metrics = len(byMetric)
	index := readers.index()
	var losses []*loss
	for _, metric := range slices.Sorted(maps.Keys(byMetric)) {
		losses = append(losses, byMetric[metric])
	}
	if blinds, now := hidesFailures(producers, matchers); blinds {
		effect.Changed = append(effect.Changed, apiv1.Changed{Reader: failureCheck, Later: !now})
	}
	losses = append(losses, &loss{matchers: matchers, later: true}) // A counter of errors may not exist until it matters.
	changed := follow(losses, index)
	for _, later := range []bool{false, true} {
		for _, place := range slices.Sorted(maps.Keys(changed)) {
			if changed[place].Later == later {
				effect.Changed = append(effect.Changed, changed[place])
			}
		}
	}
	effect.ChangedCount = len(effect.Changed)
	return effect
}

// addLosses includes the series that have ended, since their like may come again. It counts the others.
func addLosses(byMetric map[string]*loss, c *rosterview.Catalog, matchers []*labels.Matcher) (active int) {
	open, possible := c.Names().Open(nil, matchers)
	if !possible {
		return 0
	}
	for i, shape := range c.Names().Shapes() {
		if !engine.Matches(open, shape) {
			continue
		}
		metric := shape.Get(model.MetricNameLabel)
		if byMetric[metric] == nil {
			byMetric[metric] = &loss{metric: metric, matchers: matchers, values: map[string]map[string]int{}}
		}
		byMetric[metric].add(c.Names().At(i))
		if c.IsActive(i) {
			active++
		}
	}
	return active
}

// follow returns the readers of some losses by their places, and those of the recording rules among them, and so on.
func follow(losses []*loss, index readerIndex) map[int]apiv1.Changed {
	changed := map[int]apiv1.Changed{}
	for ; len(losses) > 0; losses = losses[1:] {
		l := losses[0]
		for _, place := range index.of(l.metric) {
			r := index.all[place]
			ever, now := l.concerns(r)
			before, known := changed[place]
			isNews := ever && !known || now && before.Later
			if !isNews {
				continue
			}
			change := apiv1.Changed{Reader: r.shown(), Later: !now}
			if l.recorded {
				change.Via = l.metric
			}
			changed[place] = change
			if r.Kind == apiv1.RecordingReader {
				losses = append(losses, recordedBy(r, !now))
			}
		}
	}
	return changed
}

func recordedBy(r *Reader, later bool) *loss {
	l := &loss{metric: r.Name, recorded: true, later: later}
	r.Labels.Range(func(label labels.Label) {
		l.matchers = append(l.matchers, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
	})
	return l
}
