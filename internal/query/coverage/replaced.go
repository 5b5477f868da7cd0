package coverage

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

const (
	// handover is how far apart an old pod's last sample and a new pod's first may be in one deploy.
	handover = 2 * 60_000
	// generation is the least time between the first samples of two producers that did not start together.
	generation = 15_000
	// longestDeploy bounds how far back pods are paired for the sake of later ones.
	longestDeploy = 30 * 60_000
)

// personal matches the labels that a deploy may change: those of a pod, its machine or its version.
// A label that is not known here keeps an absentee counted as missing, which is the safe mistake.
var personal = regexp.MustCompile(`(?i)(^|[_.])((instance|pod|node|host|replicaset|task|alloc|image|build)(_?name|[_.]name|[_.]u?id)?` +
	`|container[_.]id|ip|address|uid|pid|version|revision|generation|hash|sha|commit|(image|git|build)[_.]?tags?|digest|chart|start[_.]time)$`)

// ofPod matches the labels that show a producer to be a pod, or the like. A scheduler may start its successor anywhere, so
// those that ofPlace matches are personal to it too. A host in one zone takes the place of none in another.
var (
	ofPod   = regexp.MustCompile(`(?i)(^|[_.])((pod|replicaset|task|alloc)(_?name|[_.]name|[_.]u?id|[_.]arn)?|container[_.]id)$`)
	ofPlace = regexp.MustCompile(`(?i)(^|[_.])(zone|az|rack|node_?pool|node_?group|instance[_.]type|host[_.]type)$`)
)

// A Replacement is a new producer that has taken the place of an absent one.
type Replacement struct {
	By *rosterview.Catalog
	// From is when the absentee ceased to be missed. It is batch.Never if one followed the other closely.
	From int64
}

// IsOfPod reports whether a scheduler has started the successor, which is then no sign of a fault.
func (r Replacement) IsOfPod() bool { return isPod(r.By) }

func isPod(c *rosterview.Catalog) (is bool) {
	for _, job := range c.Jobs() {
		job.Range(func(l labels.Label) { is = is || ofPod.MatchString(l.Name) })
	}
	return is
}

// gone returns the time after which a replaced producer counts neither for nor against. It stays complete for as long as it
// lacks nothing, or being excused would withhold more than being missed.
func (r Replacement) gone(a *rosterview.Absentee) int64 {
	excused := max(a.Through, r.From)
	complete := a.Gone
	for _, m := range a.Missing {
		if m.To > excused {
			complete = min(complete, m.From)
		}
	}
	if a.State == rosterview.Retired { // It lacks nothing more because it has left.
		complete = excused
	}
	return min(a.Gone, max(excused, complete))
}

// excuse returns the absentee as one that is gone from the time that it was replaced.
func (r Replacement) excuse(a rosterview.Absentee) rosterview.Absentee {
	if a.Gone == batch.Forever {
		return a
	}
	a.Gone, a.Missing = r.gone(&a), slices.Clone(a.Missing)
	for i := range a.Missing {
		a.Missing[i].To = min(a.Missing[i].To, a.Gone)
	}
	return a
}

// Excuse returns a completeness report in which those who have been replaced count against no group.
func Excuse(r *rosterview.Completeness, replacements map[string]Replacement) *rosterview.Completeness {
	if len(replacements) == 0 {
		return r
	}
	return r.With(func(a *rosterview.Absentee) *rosterview.Absentee {
		if a.State != rosterview.Live && len(a.Missing) > 0 {
			if by, ok := replacements[a.Key()]; ok {
				return new(by.excuse(*a))
			}
		}
		return a
	})
}

// mayBeReplaced is false if nobody is new enough, as in most outages.
func mayBeReplaced(r *rosterview.Completeness) bool {
	newest := batch.Never
	silent := batch.Forever
	for _, list := range r.Lists {
		newest = max(newest, list.Newest)
		silent = min(silent, list.FirstSilent)
	}
	return newest >= silent-handover
}

// Replacements pairs silent producers, by ID, with the newcomers that replaced them. Each newcomer
// stands for one, and only for one with the same jobs and labels, of an older generation, which it has outlived.
// So growth in another service excuses nobody, and neither do the hosts that a dead one started beside.
func Replacements(r *rosterview.Completeness, producerLabel string) map[string]Replacement {
	return pair(r, producerLabel, func(*rosterview.Absentee) bool { return false })
}

// ReplacementsForPages is Replacements less the machines whose collectors fell silent without stopping in order. Those have died, whoever was added.
func ReplacementsForPages(r *rosterview.Completeness, producerLabel string) map[string]Replacement {
	return pair(r, producerLabel, func(a *rosterview.Absentee) bool { return a.OwesGoodbye() && !isPod(a.Catalog) })
}

func pair(r *rosterview.Completeness, producerLabel string, hasDied func(*rosterview.Absentee) bool) map[string]Replacement {
	if !mayBeReplaced(r) {
		return nil
	}
	var leavers []*rosterview.Absentee
	since := batch.Forever
	for _, list := range r.Lists {
		for _, a := range list.Absentees {
			if a.Gone != batch.Forever && r.Names(a) {
				leavers, since = append(leavers, a), min(since, firstSuccessor(a))
			} else if a.State == rosterview.Retired && !a.OnlyUnlisted { // A pod that signed off has used up its successor too.
				leavers = append(leavers, a)
			}
		}
	}
	// Those that signed off earlier in the same deploy must find their own successors, or they would take the others'.
	departed := r.Departed(since - longestDeploy)
	leavers = append(leavers, departed...)
	first := since
	for _, a := range leavers {
		if a.Through >= since-longestDeploy {
			first = min(first, firstSuccessor(a))
		}
	}
	pool := newPool(r, departed, first, producerLabel)
	if len(pool.kinds) == 0 {
		return nil
	}
	// In an outage nearly all are of kinds that have no newcomer, and need not be sorted.
	leavers = slices.DeleteFunc(leavers, func(a *rosterview.Absentee) bool {
		return max(a.Through+handover, a.Gone) < first || !pool.mayHaveFor(a) || hasDied(a)
	})
	slices.SortFunc(leavers, func(a, b *rosterview.Absentee) int {
		return cmp.Or(cmp.Compare(a.Through, b.Through), cmp.Compare(a.Key(), b.Key()))
	})
	found := map[string]Replacement{}
	for _, a := range leavers {
		if by := pool.take(a, a.Through+handover); by != nil {
			found[a.Key()] = Replacement{by, batch.Never}
		}
	}
	for _, a := range leavers {
		if _, done := found[a.Key()]; done || a.State == rosterview.Retired {
			continue
		}
		if by := pool.take(a, a.Gone); by != nil {
			found[a.Key()] = Replacement{by, by.Born - 1}
		}
	}
	return found
}

// firstSuccessor is the earliest time at which a producer can have started in order to replace a.
func firstSuccessor(a *rosterview.Absentee) int64 {
	return max(a.Through-handover, a.Born/2+a.Through/2, a.Born+generation) + a.Delay // A late sender only seems to have begun earlier.
}

// contradicts reports whether no series that has all the common labels can fit the pattern. A label that
// they lack decides nothing: code="200" is common to a new pod's series only until its first error.
func (p Pattern) contradicts(common labels.Labels) bool {
	return slices.ContainsFunc(p, func(l labels.Label) bool { return common.Has(l.Name) && common.Get(l.Name) != l.Value })
}

// rulesOut reports whether a successor can never feed a group that its absentee did.
func (p Pattern) rulesOut(absentee, successor *rosterview.Catalog) bool {
	return slices.ContainsFunc(p, func(l labels.Label) bool {
		return Pattern{l}.contradicts(successor.Common) && !shareAnother(l, absentee, successor)
	})
}

// setsApart reports whether the pattern has a label that some series of an absentee has, and none of its successor, such as
// service="db" on a host of another service. code="500" does not, if they both have code="200" in the same metric.
func (p Pattern) setsApart(absentee, successor *rosterview.Catalog) bool {
	return slices.ContainsFunc(p, func(l labels.Label) bool {
		with := having(l.Name, l.Value)
		return with.Has(absentee) && !with.Has(successor) && !shareAnother(l, absentee, successor)
	})
}

// shareAnother reports whether, in a metric in which an absentee has a label, both have the same other value of it.
func shareAnother(l labels.Label, absentee, successor *rosterview.Catalog) (share bool) {
	metrics := map[string]bool{}
	having(l.Name, l.Value).All(absentee, func(series labels.Labels) { metrics[series.Get(model.MetricNameLabel)] = true })
	for metric := range metrics {
		ofMetric := having(model.MetricNameLabel, metric)
		values := map[string]bool{}
		ofMetric.All(absentee, func(series labels.Labels) { values[series.Get(l.Name)] = true })
		ofMetric.All(successor, func(series labels.Labels) { share = share || series.Has(l.Name) && values[series.Get(l.Name)] })
	}
	return share
}

func having(name, value string) rosterview.Selector {
	return rosterview.NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, name, value)})
}
