package decide

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/alert"
	"vouch/internal/wire/batch"
)

// A View is a rule's results at one time, in one reading.
type View struct {
	Results   promql.Vector
	Short     coverage.Index                  // the groups that lack too many producers
	Unknown   coverage.Index                  // those that rest on what no reading can supply
	OneWindow bool                            // and that is the same share of all the rule's windows
	OneScrape bool                            // or a result needs none of it, if its host is complete
	Unscathed func(labels.Labels, int64) bool // or its one host has lost nothing. It may be nil
	Undecided Set                             // the results that depend on whether some sent series are copies
	Away      []reading.Lack
	Unheard   bool        // some of the missing senders could not have been heard
	Down      bool        // some are presumed down
	Reach     int64       // how long before a step the samples may be that it reads
	Immovable bool        // their samples cannot be moved forward, so there is no reading Resumed
	Late      *batch.Span // how far those have got that are merely late, if any are
	// Reached has those of the times that a whole group may have reached, in order, if KnowsReached.
	Reached      []int64
	KnowsReached bool
	// Unmade says that the reading could not be made. It then says of no series that the rule is true, or that it is false.
	Unmade bool
	// Settled says that every reading but Heard has these results.
	Settled bool
	// ReadsNoUp says that it makes no difference whether a missing host counts as up. So Unreachable has the results of CarriedOn.
	ReadsNoUp bool
	// CountsRareEvents says that a counter's window is long enough for events that show no pace, and that the reading Paceless can tell.
	CountsRareEvents bool
	// Named says that results which differ only in their metric's name may be different alerts.
	Named bool

	// These are worked out when first asked for.
	results   Set
	producers map[string]bool
	stopped   *View                     // with those of Away that are not merely late
	groups    map[string]coverage.Index // of Away, by the names of a result's labels. From is when the first went
}

// A Set has series. The zero value is empty.
type Set map[string]bool

// Add puts a series in the set.
func (s *Set) Add(series labels.Labels) {
	if *s == nil {
		*s = Set{}
	}
	(*s)[string(series.Bytes(nil))] = true
}

// Has reports whether a series is in the set.
func (s Set) Has(series labels.Labels) bool { return len(s) > 0 && s[string(series.Bytes(nil))] }

// alertOf returns what tells a result's alert from others. Both sides of `load > 50 or up == 0` give the same one.
func (v *View) alertOf(series labels.Labels) labels.Labels {
	if v.Named {
		return series
	}
	return engine.DropName(series)
}

func (v *View) has(series labels.Labels) bool {
	if v.results == nil {
		for _, result := range v.Results {
			v.results.Add(v.alertOf(result.Metric))
		}
	}
	return v.results.Has(v.alertOf(series))
}

// Disputed returns the results that only one of two views has.
func Disputed(a, b *View) promql.Vector {
	return slices.DeleteFunc(slices.Concat(a.Results, b.Results), func(s promql.Sample) bool { return a.has(s.Metric) && b.has(s.Metric) })
}

func (v *View) doubts(series labels.Labels) (found bool) {
	v.Unknown.Covering(series, func(coverage.Withheld) { found = true })
	return found
}

// says reports whether the rule is known to be true, or known to be false, for a series.
func (v *View) says(series labels.Labels, holds bool) bool {
	return !v.Unmade && v.has(series) == holds && !v.doubts(series)
}

func (v *View) surelyHas(series labels.Labels) bool { return !v.Unmade && v.has(series) }

// share returns the least coverage among the groups that fall short and that a series is computed from, or 1 if there is none.
func (v *View) share(series labels.Labels) (least float64, short bool) {
	least = 1
	v.Short.Covering(series, func(w coverage.Withheld) {
		least = min(least, w.Coverage)
		short = true
	})
	return least, short
}

func (v *View) partial(series labels.Labels) *alert.Partial {
	if share, short := v.share(series); short {
		return &alert.Partial{Coverage: share}
	}
	return nil
}

func (v *View) isAway(producerLabel, producer string) bool {
	if v.producers == nil {
		v.producers = map[string]bool{}
		for _, lack := range v.Away {
			v.producers[lack.Series.Get(producerLabel)] = true
		}
	}
	return producer != "" && v.producers[producer]
}

// firstAwayFrom returns when the first series went that may be in a result's group, since none of its labels says otherwise.
// The hosts that serve one tenant are no sample of those that served another.
func (v *View) firstAwayFrom(result labels.Labels) (went int64, any bool) {
	var names []string
	engine.DropName(result).Range(func(l labels.Label) { names = append(names, l.Name) })
	v.groupsBy(names).Covering(result, func(group coverage.Withheld) {
		if !any || group.From < went {
			went = group.From
		}
		any = true
	})
	return went, any
}

// onlyLateIn returns the time up to which a result's group has its samples, if all that it lacks is merely late.
func (v *View) onlyLateIn(result labels.Labels) (through int64, only bool) {
	if v.stopped == nil {
		v.stopped = &View{Away: slices.DeleteFunc(slices.Clone(v.Away), func(l reading.Lack) bool { return l.Late })}
	}
	through, lacks := v.firstAwayFrom(result)
	_, stopped := v.stopped.firstAwayFrom(result)
	return through, lacks && !stopped
}

func (v *View) groupsBy(names []string) coverage.Index {
	key := strings.Join(names, "\xff")
	if index, ok := v.groups[key]; ok {
		return index
	}
	var groups []coverage.Withheld
	places := map[string]int{}
	for _, lack := range v.Away {
		own := lack.Series.MatchLabels(true, names...)
		place, ok := places[string(own.Bytes(nil))]
		if !ok {
			place = len(groups)
			places[string(own.Bytes(nil))] = place
			groups = append(groups, coverage.Withheld{From: lack.Since})
			own.Range(func(l labels.Label) { groups[place].Pattern = append(groups[place].Pattern, l) })
		}
		groups[place].From = min(groups[place].From, lack.Since)
	}
	if v.groups == nil {
		v.groups = map[string]coverage.Index{}
	}
	v.groups[key] = coverage.NewIndex(groups)
	return v.groups[key]
}
