package rule

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// An ID names a rule by what Prometheus keeps state by: its file, group, name and labels. A rule
// whose expression, durations or annotations are edited stays the same rule; see Successors.
type ID uint64

// A Rule is a Spec in its place.
type Rule struct {
	*Spec
	ID    ID
	File  string
	Group *Group
	// Home picks an alerting rule's server. It is the same for the rules of a small family, and else the ID.
	Home ID
	// Shadow is its file's, if it is an alerting rule.
	Shadow bool

	hash   ID // its ID, unless another rule has taken that
	family ID
	shift  *shift
}

// Next returns the rule's first step after t. Steps are the multiples of its interval.
func (r *Rule) Next(t int64) int64 { return t - t%r.Group.Interval + r.Group.Interval }

// Place says where the rule is written.
func (r *Rule) Place() string {
	return fmt.Sprintf("%s: line %d: group %q, rule %q", r.File, r.Line, r.Group.Name, r.Name)
}

// A Set is all of a cluster's rules. It never changes.
type Set struct {
	Files     map[string]File
	Rules     []*Rule // by file name, then as written
	Alerting  map[ID]*Rule
	Recording map[string][]*Rule // by name

	byFile map[string][]*Rule
}

// NewSet takes ownership of files.
func NewSet(files map[string]File) *Set { return newSet(files, nil) }

// newSet is given the rules of the files that an earlier set had too.
func newSet(files map[string]File, unchanged map[string][]*Rule) *Set {
	s := &Set{Files: files, Recording: map[string][]*Rule{}, byFile: make(map[string][]*Rule, len(files))}
	familySizes := map[ID]int{}
	total := 0
	for name, file := range files {
		rules := slices.Clone(unchanged[name])
		if rules == nil {
			rules = rulesOf(name, file)
		}
		for _, r := range rules {
			familySizes[r.family]++
		}
		s.byFile[name] = rules
		total += len(rules)
	}
	s.Alerting = make(map[ID]*Rule, total)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		rules := s.byFile[name]
		for i, r := range rules {
			if r.Records {
				s.Recording[r.Name] = append(s.Recording[r.Name], r)
			} else {
				rules[i] = s.addAlerting(r, familySizes[r.family])
			}
		}
		s.Rules = append(s.Rules, rules...)
	}
	return s
}

func rulesOf(name string, file File) (all []*Rule) {
	for i := range file.Groups {
		g := &file.Groups[i]
		for j := range g.Rules {
			r := &Rule{Spec: &g.Rules[j], File: name, Group: g}
			if !r.Records {
				r.hash = ID(xxhash.Sum64(fmt.Appendf(nil, "%q %q %q %s", name, g.Name, r.Name, r.Labels)))
				r.family = familyOf(r.Expr)
				r.Shadow = file.Shadow
				r.shift = new(shift)
			}
			all = append(all, r)
		}
	}
	return all
}

// addAlerting returns the rule with its ID and its home. It is a copy if those are new, since an earlier set may have the rule.
func (s *Set) addAlerting(r *Rule, familySize int) *Rule {
	id := cmp.Or(r.KeptID, r.hash)
	for s.Alerting[id] != nil { // Namesakes begin in their order.
		id++
	}
	home := id
	if familySize <= largestFamily {
		home = r.family
	}
	if r.ID != id || r.Home != home {
		r = new(*r)
		r.ID = id
		r.Home = home
	}
	s.Alerting[id] = r
	return r
}

// With returns the set with some files replaced and others removed. A rule that stays just as it was keeps its address.
func (s *Set) With(put map[string]File, remove []string) *Set {
	files := map[string]File{}
	maps.Copy(files, s.Files)
	maps.Copy(files, put)
	for _, name := range remove {
		delete(files, name)
	}
	unchanged := maps.Clone(s.byFile)
	for name := range put {
		delete(unchanged, name)
	}
	return newSet(files, unchanged)
}
