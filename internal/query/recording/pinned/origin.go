package pinned

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// An Origin says what a block was made of, so that it can tell what has come or gone since. The zero value is that of one of which that is not known.
type Origin struct {
	Rule uint64 // a hash of the selectors behind its rule
	// By are labels that the rule passes on from its samples, and across whose values it never computes.
	By      []string
	Samples Counts // in the time that the steps read
	Losses  []Loss

	// Formats 6 and 7 have these instead: the samples of each selector, and the points that outlived some of theirs.
	Inputs []int64
	Kept   []struct{ Series uint64 }
}

// A Group is the series, among both a rule's samples and its results, that have the same values in the labels of [Origin.By].
type Group uint64

// GroupOf returns that of a series.
func GroupOf(series labels.Labels, by []string) Group {
	return Group(labels.StableHash(series.MatchLabels(true, by...)))
}

// wholeRule is the only group if there are no labels to go by.
var wholeRule = GroupOf(labels.EmptyLabels(), nil)

// Groups are some of a rule's. If wholeRule is among them, they stand for all.
type Groups []Group

// mostGroups are told apart.
const mostGroups = 256

// With returns them and some more.
func (all Groups) With(more ...Group) Groups {
	for _, g := range more {
		if !all.Have(g) {
			all = append(slices.Clip(all), g)
		}
		if len(all) > mostGroups {
			all = Groups{wholeRule}
		}
	}
	return all
}

// Have reports whether one is among them.
func (all Groups) Have(g Group) bool {
	return slices.Contains(all, g) || slices.Contains(all, wholeRule)
}

// Counts are of samples.
type Counts map[Group]int64

// A Loss says that some groups have had samples deleted. At its steps the block is their last copy, and cannot be evaluated again.
type Loss struct {
	Steps Steps
	Left  Counts // of each of those groups, in the time that the steps read
}

// upgraded returns the origin of a block with some steps in the present form.
func (o Origin) upgraded(steps Steps) Origin {
	if o.Inputs == nil {
		return o
	}
	now := Origin{Rule: o.Rule, Samples: Counts{}}
	for _, samples := range o.Inputs {
		now.Samples[wholeRule] += samples
	}
	if o.Kept != nil {
		now.Losses = []Loss{{steps, Counts{wholeRule: now.Samples[wholeRule]}}}
	}
	return now
}

// Equal reports whether two origins of one block say the same.
func (o Origin) Equal(other Origin) bool {
	sameLoss := func(a, b Loss) bool { return a.Steps == b.Steps && maps.Equal(a.Left, b.Left) }
	return maps.Equal(o.Samples, other.Samples) && slices.EqualFunc(o.Losses, other.Losses, sameLoss)
}

// AsOneGroup returns the origin of the same block, with nothing to tell its groups apart.
func (o Origin) AsOneGroup() Origin {
	total := func(all Counts) Counts {
		one := Counts{}
		for _, samples := range all {
			one[wholeRule] += samples
		}
		return one
	}
	one := Origin{Rule: o.Rule, Samples: total(o.Samples)}
	for _, loss := range o.Losses {
		one.Losses = append(one.Losses, Loss{loss.Steps, total(loss.Left)})
	}
	return one
}

// WithLoss returns the origin with a loss of some groups at some steps, unless it has that.
func (o Origin) WithLoss(steps Steps, groups []Group) Origin {
	loss := Loss{steps, Counts{}}
	for _, g := range groups {
		if !o.hasLost(g, steps) {
			loss.Left[g] = 0
		}
	}
	if len(loss.Left) > 0 {
		o.Losses = append(slices.Clip(o.Losses), loss)
	}
	return o
}

// WithLossOfAll is WithLoss for a block whose groups cannot be counted any more.
func (o Origin) WithLossOfAll(steps Steps) Origin {
	return o.AsOneGroup().WithLoss(steps, []Group{wholeRule})
}

// HasLost reports whether the block is the last copy of a point, or of the lack of one.
func (o Origin) HasLost(at Place) bool {
	return len(o.Losses) > 0 && o.hasLost(GroupOf(at.Series, o.By), Steps{at.Step, at.Step})
}

func (o Origin) hasLost(g Group, steps Steps) bool {
	return slices.ContainsFunc(o.Losses, func(loss Loss) bool {
		_, has := loss.Left[g]
		return has && steps.Within(loss.Steps) == steps
	})
}
