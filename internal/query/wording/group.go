// Package wording describes a partial answer for somebody who has been woken by it.
//
// A list of hosts says little at night. What helps is the label that they share, the value over the rest, and the way out:
//
//	All 4 producers with zone="z0" are failing since 03:02 UTC. Over the saved samples, the result is 3.2.
//	Add zone!="z0" to leave them out, or the comment `# min_coverage=0` to see everything.
//
// None of this changes what is named or withheld. Finding the label takes a pass over the missing producers, so a [Memory]
// keeps it for the next answer, and a [Budget] has large fleets go without it while they change too fast.
package wording

import (
	"cmp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

const (
	// mostCompared is how many of the complete producers are looked at, to see that a label is not theirs too.
	mostCompared = 256
	// proposers is how many of the missing, evenly spaced, propose their labels.
	proposers = 8
)

// findGroup returns the label that most of the missing have, and no complete producer. Of several it takes the broadest, which has the fewest other values.
func findGroup(report *rosterview.Completeness, missing int) *certificate.Group {
	complete := make([]labels.Labels, 0, mostCompared+1)
	for c := range report.Complete() {
		complete = append(complete, c.Common)
		if len(complete) > mostCompared {
			break
		}
	}
	all := propose(report, missing, complete)
	if len(all) == 0 {
		return nil
	}
	for p := range report.Described {
		state := ""
		for i := range all {
			g := &all[i]
			if p.Common.Get(g.Name) != g.Value {
				continue
			} else if state == "" && g.State != mixed {
				state, _ = p.Describe()
			}
			include(g, state, missingSince(&p))
		}
	}
	best := slices.MinFunc(all, func(a, b certificate.Group) int {
		if a.Count != b.Count {
			return b.Count - a.Count
		}
		return cmp.Or(valuesAmong(complete, a.Name)-valuesAmong(complete, b.Name), strings.Compare(a.Name, b.Name))
	})
	if best.Count <= missing/2 {
		return nil
	}
	best.All = len(complete) <= mostCompared
	best.Others = len(complete) > 0
	return &best
}

// valuesAmong counts the values that a label has.
func valuesAmong(all []labels.Labels, name string) int {
	values := map[string]bool{}
	for _, l := range all {
		values[l.Get(name)] = true
	}
	return len(values)
}

func propose(report *rosterview.Completeness, missing int, complete []labels.Labels) (all []certificate.Group) {
	tried := map[labels.Label]bool{}
	place := 0
	try := func(l labels.Label) {
		if tried[l] || strings.HasPrefix(l.Name, "__") {
			return
		}
		tried[l] = true
		if !slices.ContainsFunc(complete, func(common labels.Labels) bool { return common.Get(l.Name) == l.Value }) {
			all = append(all, certificate.Group{Label: l})
		}
	}
	for p := range report.Described {
		if place%max(1, missing/proposers) == 0 {
			p.Common.Range(func(l labels.Label) {
				if l.Value != p.ID {
					try(l)
				}
			})
		}
		place++
	}
	return all
}

// mixed is the state of a group whose producers are in several.
const mixed = "missing"

func include(g *certificate.Group, state string, since int64) {
	if g.Count > 0 && g.State != state {
		state = mixed
	}
	g.State = state
	g.Since = max(g.Since, since)
	g.Count++
}

func missingSince(p *rosterview.Absentee) int64 {
	since := batch.Never
	for _, m := range p.Missing {
		since = max(since, m.From+1)
	}
	return since
}
