package tile

import (
	"cmp"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
)

// A Kind is what a note says.
type Kind uint8

// The kinds.
const (
	Failed  Kind = iota // the rule with the Labels fails, with the error in Text
	LeftOut             // the selector in Text does without sent series that may be copies
	Doubted             // and those with the Labels may well be none
	Pinned              // the name in Text is read from its pinned steps
	Lacking             // the name in Text has lost the steps from Since to Until
	Short               // the steps of the name in Text, from Since to Until, have lost samples to the retention
	Absent              // a producer was when the steps were pinned
	Unknown             // the results with the Labels are computed from a rule that fails
	Cause               // see Basis
)

// A Note is something that holds of some steps, and of all that is computed from them.
type Note struct {
	Kind         Kind
	Text         string
	Labels       labels.Labels
	Absent       certificate.Absent
	Since, Until int64
	Hash         uint64
	OverLimit    bool // a step has Failed for its size, which says nothing of its results
}

// A Noted is a note on the steps from one time to another.
type Noted struct {
	Note
	From, To int64
}

// JoinNotes makes one of the spans of a note that overlap or adjoin.
func JoinNotes(all []Noted, step int64) (joined []Noted) {
	slices.SortStableFunc(all, func(a, b Noted) int { return cmp.Compare(a.From, b.From) })
	last := map[Note]int{}
	for _, n := range all {
		if i, seen := last[n.Note]; seen && n.From <= joined[i].To+step {
			joined[i].To = max(joined[i].To, n.To)
		} else {
			last[n.Note] = len(joined)
			joined = append(joined, n)
		}
	}
	return joined
}

// A Basis has, for each step, a hash of all that its value depends on besides the saved samples: the absences that a
// reading makes up for, and the withheld steps that a range leaves out. Those change without a revision. So they are worked
// out for each request, from the rosters, and a step that was evaluated on another basis is not used.
type Basis []basisEdge

// A basisEdge has the hash from a time on.
type basisEdge struct {
	from int64
	hash uint64
}

// BasisOf also returns the steps that have one.
func BasisOf(notes []Noted) (b Basis, steps []Span) {
	for _, n := range notes {
		if n.Kind == Cause {
			b = append(b, basisEdge{n.From, n.Hash}, basisEdge{n.To + 1, -n.Hash})
			steps = append(steps, Span{n.From, n.To})
		}
	}
	slices.SortFunc(b, func(x, y basisEdge) int { return cmp.Compare(x.from, y.from) })
	for i := 1; i < len(b); i++ {
		b[i].hash += b[i-1].hash
	}
	return b, steps
}

func (b Basis) at(step int64) uint64 {
	if i := sort.Search(len(b), func(i int) bool { return b[i].from > step }); i > 0 {
		return b[i-1].hash
	}
	return 0
}

// FirstDifference returns the first time from one on at which two bases differ.
func (b Basis) FirstDifference(o Basis, from int64) int64 {
	first := int64(Forever)
	for _, edge := range slices.Concat(b, o) {
		if t := max(edge.from, from); t < first && b.at(t) != o.at(t) {
			first = t
		}
	}
	return first
}
