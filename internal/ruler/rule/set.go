package rule

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// An ID names a rule by what Prometheus keeps state by: its file, group, name and labels. A rule
// whose expression, durations or annotations are edited stays the same rule.
type ID uint64

// A Rule is a Spec in its place.
type Rule struct {
	*Spec
	ID    ID
	File  string
	Group *Group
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
}

// NewSet takes ownership of files.
func NewSet(files map[string]File) *Set {
	s := &Set{Files: files, Alerting: map[ID]*Rule{}, Recording: map[string][]*Rule{}}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		for i := range files[name].Groups {
			g := &files[name].Groups[i]
			for j := range g.Rules {
				s.add(&Rule{Spec: &g.Rules[j], File: name, Group: g})
			}
		}
	}
	return s
}

func (s *Set) add(r *Rule) {
	s.Rules = append(s.Rules, r)
	if r.Records {
		s.Recording[r.Name] = append(s.Recording[r.Name], r)
		return
	}
	r.ID = ID(xxhash.Sum64(fmt.Appendf(nil, "%q %q %q %s", r.File, r.Group.Name, r.Name, r.Labels)))
	for s.Alerting[r.ID] != nil { // Twins are told apart by their order.
		r.ID++
	}
	s.Alerting[r.ID] = r
}

// With returns the set with some files replaced and others removed.
func (s *Set) With(put map[string]File, remove []string) *Set {
	files := map[string]File{}
	maps.Copy(files, s.Files)
	maps.Copy(files, put)
	for _, name := range remove {
		delete(files, name)
	}
	return NewSet(files)
}
