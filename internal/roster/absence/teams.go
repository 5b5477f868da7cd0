package absence

import (
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/team"
)

// maxTeamsBytes bounds the selectors that one description keeps.
const maxTeamsBytes = 4096

// teams are those that some series belong to, in the order of their selectors. Nil says that a series may be anybody's.
// Values cannot tell that, since a team may have more of them than are kept.
type teams []owner

type owner struct {
	selector string
	matchers func() ([]*labels.Matcher, error)
}

func ownerOf(selector string) owner {
	return owner{selector, sync.OnceValues(func() ([]*labels.Matcher, error) { return team.ParseSelector(selector) })}
}

func (o owner) is(other owner) bool { return o.selector == other.selector }

// onlyTeam takes "" for series of no known team.
func onlyTeam(selector string) teams {
	if selector == "" {
		return nil
	}
	return teams{ownerOf(selector)}
}

func (t teams) with(selector string) teams {
	if t == nil || slices.ContainsFunc(t, owner{selector: selector}.is) {
		return t
	}
	return t.union(onlyTeam(selector))
}

func (t teams) union(o teams) teams {
	if t == nil || o == nil {
		return nil
	}
	both := slices.Concat(t, o)
	slices.SortFunc(both, func(a, b owner) int { return strings.Compare(a.selector, b.selector) })
	both = slices.CompactFunc(both, owner.is)
	size := 0
	for _, each := range both {
		size += len(each.selector)
	}
	if size > maxTeamsBytes {
		return nil
	}
	return both
}

// IsOfOtherTeams reports whether the series belong to teams that have none which a selector matches.
func (u *Unlisted) IsOfOtherTeams(selector []*labels.Matcher) bool {
	return u.teams != nil && !slices.ContainsFunc(u.teams, func(o owner) bool {
		matchers, err := o.matchers()
		return err != nil || !team.Apart(matchers, selector)
	})
}

// MatchingWithin is Matching for series that also match a team's selector, unless that is "".
func MatchingWithin(matchers []*labels.Matcher, selector string) *Unlisted {
	more, _ := team.ParseSelector(selector) // Without them, it stands for more.
	u := Matching(slices.Concat(matchers, more))
	u.teams = onlyTeam(selector)
	return u
}
