package rosterview

import (
	"reflect"
	"slices"
)

func (r *View) HasForgotten() bool { return r.forgotAt > 0 }

func (r *View) Candidates(s Selector) []int32 { return r.candidates([]Selector{s}) }

// MembersOf gives what NaiveMembers does.
func (r *View) MembersOf(s *Scope) [2][]int32 {
	s.refresh(r)
	return [2][]int32{s.producers(), s.onlyUnlisted}
}

// Unshared returns a scope that shares nothing with any other, and has never been read.
func (r *View) Unshared(selectors []Selector) *Scope {
	s := NewScope(selectors)
	s.refresh(r)
	if s.sharedScope != nil {
		s.sharedScope = &sharedScope{producers: s.producers()}
	}
	return s
}

func (c *Catalog) HasEntriesOf(other *Catalog) bool { return slices.Equal(c.entries, other.entries) }

func (r *View) HasMetadataOf(other *View) bool { return reflect.DeepEqual(r.metadata, other.metadata) }

func (r *View) CatalogAt(producer int, position uint64) *Catalog {
	return r.published[producer].catalogAt(position)
}

// Past returns what is kept of a producer: its history, and how many old catalogs, of which some are whole.
func (r *View) Past(producer int) (history []byte, catalogs, whole int) {
	p := r.published[producer].Producer
	for _, undo := range p.undos {
		if undo.forgets() {
			whole++
		}
	}
	return p.history.entries, len(p.undos), whole
}
