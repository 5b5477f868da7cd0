package shape

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	// maxCommon bounds how often a sender can have a set rebuilt, which is once for each common label that it breaks.
	maxCommon = 24
	// generationBytes bounds what a pool keeps alive of shapes that nobody uses any more.
	generationBytes = 1 << 20
	entryBytes      = 48
)

// seed keeps senders from choosing labels that collide.
var seed = maphash.MakeSeed()

// A Pool lets sets share their shapes. It remembers those that were asked for lately, so under churn the
// usual ones stay and those of a single pod go. The zero value is ready. It is for one goroutine, as are its sets.
type Pool struct {
	young, old map[labels.Labels]labels.Labels
	bytes      int // of the young
	builder    labels.ScratchBuilder
	shapes     Arrays[labels.Labels]
}

// Share returns labels equal to the given ones, of which it keeps nothing.
func (p *Pool) Share(shape labels.Labels) labels.Labels {
	shared, known := p.young[shape]
	if known {
		return shared
	}
	shared, known = p.old[shape]
	if !known {
		shared = shape.Copy()
	}
	if p.young == nil || p.bytes > generationBytes {
		p.young, p.old, p.bytes = map[labels.Labels]labels.Labels{}, p.young, 0
	}
	p.young[shared], p.bytes = shared, p.bytes+entryBytes+int(shared.ByteSize())
	return shared
}

// split returns a shape that lasts until the next call.
func (p *Pool) split(series labels.Labels, common []labels.Label) (shape labels.Labels, hasAll bool) {
	hasAll = Split(&p.builder, series, common)
	p.builder.Overwrite(&shape)
	return shape, hasAll
}

// A Set is a list that series are added to. The metric name always stays in the shapes, as do the labels that
// describe a metric: all that start with two underscores.
type Set struct {
	List
	pool  *Pool
	slots []int32 // a hash table of places in the list, plus one; nil until it is needed
	used  bool    // since the last Rest
}

// NewSet returns an empty set.
func NewSet(pool *Pool) Set { return Set{pool: pool} }

// Find returns the place of a series.
func (s *Set) Find(series labels.Labels) (place int32, found bool) {
	shape, hasAll := s.pool.split(series, s.common)
	if !hasAll || s.Len() == 0 {
		return -1, false
	}
	place = *s.slot(shape) - 1
	return place, place >= 0
}

// slot returns the one that a shape has, or would get.
func (s *Set) slot(shape labels.Labels) *int32 {
	if s.slots == nil {
		s.rehash()
	}
	s.used = true
	for i := maphash.Comparable(seed, shape); ; i++ {
		if slot := &s.slots[i&uint64(len(s.slots)-1)]; *slot == 0 || labels.Equal(s.shapes[*slot-1], shape) {
			return slot
		}
	}
}

// Add appends a series that the set does not have, and returns its place.
func (s *Set) Add(series labels.Labels) int32 {
	if s.Len() == 0 {
		series.Range(func(l labels.Label) {
			if len(s.common) < maxCommon && !strings.HasPrefix(l.Name, "__") {
				s.common = append(s.common, labels.Label{Name: strings.Clone(l.Name), Value: strings.Clone(l.Value)})
			}
		})
	}
	shape, hasAll := s.pool.split(series, s.common)
	if !hasAll {
		s.narrow(series)
		shape, _ = s.pool.split(series, s.common)
	}
	s.shapes = append(s.shapes, s.pool.Share(shape))
	s.List = s.indexed()
	if !hasAll || 4*s.Len() > 3*len(s.slots) {
		s.rehash()
	}
	*s.slot(shape) = int32(s.Len())
	return int32(s.Len() - 1)
}

func (s *Set) rehash() {
	s.slots = make([]int32, 1<<bits.Len(uint(4*s.Len()/3)))
	for i, shape := range s.shapes {
		*s.slot(shape) = int32(i + 1)
	}
}

// Rest frees the hash table if nothing has been looked up since the last call. A sender names its series only when they change.
func (s *Set) Rest() {
	if !s.used {
		s.slots = nil
	}
	s.used = false
}

// Without returns the set that adding all but some of the series would give.
func (s *Set) Without(drop func(i int) bool) Set {
	var shapes []labels.Labels
	for i, shape := range s.shapes {
		if !drop(i) {
			shapes = append(shapes, shape)
		}
	}
	return SetOf(s.pool, listOf(s.common, shapes))
}

// SetOf returns the set that adding each of a list's series would give. It may keep the list.
func SetOf(pool *Pool, l List) Set {
	s := NewSet(pool)
	for i := range l.Len() {
		s.Add(l.At(i))
		if slices.Equal(s.common, l.common) { // The others cannot narrow that, so they keep the shapes that readers hold.
			s.List = l
			s.slots = nil
			break
		}
	}
	return s
}

// narrow moves the common labels that a new series lacks into the shapes of the others.
func (s *Set) narrow(series labels.Labels) {
	has := func(l labels.Label) bool { return series.Get(l.Name) == l.Value }
	moved := slices.DeleteFunc(slices.Clone(s.common), has)
	s.common = slices.DeleteFunc(slices.Clone(s.common), func(l labels.Label) bool { return !has(l) })
	s.shapes = slices.Clone(s.shapes)
	s.index = nil
	for i, shape := range s.shapes {
		s.shapes[i] = s.pool.Share(Join(&s.pool.builder, shape, moved))
	}
}
