package rulebook

import (
	"slices"
	"sync/atomic"

	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/tile"
	"vouch/internal/team"
)

// A Rule is one version of a recording rule: its text, and the versions of the rules that it reads. Books share it.
type Rule struct {
	pinned.Definition
	Term pinned.Serial // 0 if it has none
	// Query is nil if its text is gone, so that it has only its pinned steps.
	Query *Query

	// Prepared is for a Source to keep what it knows of the rule.
	Prepared atomic.Value
	// ReadAt is when a client last read its newest steps, and Kept the last step that was evaluated before anybody asked.
	ReadAt, Kept atomic.Int64

	Version uint64
	Steps   tile.Span // that are its own
	Order   int       // of its place in its cycle
	Cycle   []*Rule   // all that read one another, in the order of their files; nil if it does not read itself

	team atomic.Pointer[team.Team]
}

// Team returns the one whose series the rule may make, or nil if it is the cluster's.
func (r *Rule) Team() *team.Team {
	if r.Within != "" && r.team.Load() == nil {
		r.team.Store(team.Within(r.Within))
	}
	return r.team.Load()
}

// ReadsItself reports whether the rule is in a cycle.
func (r *Rule) ReadsItself() bool { return r.Cycle != nil }

// IsPinned reports whether its steps are to be.
func (r *Rule) IsPinned() bool { return r.Retention > 0 || r.ReadsItself() }

// ReadsRevised reports whether some rule behind it has pinned steps that are yet to be evaluated again.
func (r *Rule) ReadsRevised(terms pinned.Terms) bool {
	return r.Query.HasTerms && slices.ContainsFunc(r.Query.behind(), func(input *Rule) bool {
		t := terms[input.Term]
		return t != nil && t.Revised != 0 && input.IsPinned() && !input.ReadsItself()
	})
}

// Ended reports whether the rule has been edited or deleted, and is kept for its past.
func (r *Rule) Ended() bool { return r.Steps.To < tile.Forever }

// Volatile reports whether its samples can change without a revision, so that no step may be kept.
func (r *Rule) Volatile() bool {
	is := func(member *Rule) bool { return member.Query.volatile || member.Query.bySender }
	return is(r) || slices.ContainsFunc(r.Cycle, is)
}

// Sees returns the last step of another rule that this one may read at a step. The rule is nil for a client's query.
func (r *Rule) Sees(other *Rule, step int64) int64 {
	switch {
	case !r.InCycleWith(other):
		return tile.Forever
	case other.Order < r.Order:
		return step
	}
	return step - 1
}

// SeesEarlierStepOf reports whether the other rule is evaluated only after this one, at each step.
func (r *Rule) SeesEarlierStepOf(other *Rule) bool { return r.Sees(other, 0) < 0 }

// InCycleWith reports whether two rules read one another. The first may be nil.
func (r *Rule) InCycleWith(other *Rule) bool {
	return r != nil && r.ReadsItself() && other.ReadsItself() && r.Cycle[0] == other.Cycle[0]
}

// Memory is how far before its own step a rule of a cycle reads the steps of that cycle, but for the step before.
func (r *Rule) Memory() (far int64) {
	for _, u := range r.Query.Uses {
		if u != nil && slices.ContainsFunc(u.Rules, r.InCycleWith) {
			far = max(far, u.Lag.Far)
		}
	}
	return far
}

// Carries reports whether a change at some time can change all of the rule's later steps. It can if it reaches a step of a cycle that is not pinned yet.
func (r *Rule) Carries(time int64, terms pinned.Terms) bool {
	return r.Query.hasCycle && slices.ContainsFunc(r.Query.behind(), func(input *Rule) bool {
		return input.ReadsItself() && time > terms[input.Term].Through()
	})
}
