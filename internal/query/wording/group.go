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

type candidate struct {
	certificate.Group
	others map[string]bool // the label's values among the complete producers
}

// findGroup returns the label that most of the missing have, and no complete producer. Of several it takes the broadest, which has the fewest other values.
func findGroup(report *rosterview.Completeness, missing int) *certificate.Group {
	var complete []labels.Labels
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
		for i := range all {
			if g := &all[i].Group; p.Common.Get(g.Name) == g.Value {
				include(g, &p)
			}
		}
	}
	best := slices.MinFunc(all, func(a, b candidate) int {
		return cmp.Or(b.Count-a.Count, len(a.others)-len(b.others), strings.Compare(a.Name, b.Name))
	})
	if best.Count <= missing/2 {
		return nil
	}
	best.All = len(complete) <= mostCompared
	best.Others = len(complete) > 0
	return &best.Group
}

func propose(report *rosterview.Completeness, missing int, complete []labels.Labels) (all []candidate) {
	tried := map[labels.Label]bool{}
	place := 0
	try := func(l labels.Label) {
		if tried[l] || strings.HasPrefix(l.Name, "__") {
			return
		}
		tried[l] = true
		others := map[string]bool{}
		for _, common := range complete {
			if common.Get(l.Name) == l.Value {
				return
			}
			others[common.Get(l.Name)] = true
		}
		all = append(all, candidate{certificate.Group{Label: l}, others})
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

func include(g *certificate.Group, p *rosterview.Absentee) {
	state, _ := p.Describe()
	if g.Count > 0 && g.State != state {
		state = "missing"
	}
	g.State = state
	g.Since = max(g.Since, missingSince(p))
	g.Count++
}

func missingSince(p *rosterview.Absentee) int64 {
	since := batch.Never
	for _, m := range p.Missing {
		since = max(since, m.From+1)
	}
	return since
}
