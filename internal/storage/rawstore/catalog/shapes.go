package catalog

import (
	"hash/maphash"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// A kubelet's series each have a pod's name, and so a shape of their own. But those shapes are made of few different labels.
// So each label, name and value, is spelled once, as a symbol, and a shape is the numbers of its symbols:
//
//	text      __name__ rss  pod a  __name__ cpu
//	symbols   0             1      2
//	shapes    0 1 | 2 1
//
// None of it has a pointer for the garbage collector to follow.

// A shape is a place in a shapeList.
type shape uint32

// vacant is the shape of a slot whose series has been dropped. No other ever takes the slot.
const vacant shape = 0

// A symbol says where a label is in a text.
type symbol struct {
	start       int
	name, value uint32 // lengths
}

// A shapeList is only appended to, so any goroutine may read a copy.
type shapeList struct {
	text    string
	symbols []symbol
	numbers []uint32 // of symbols, shape by shape
	ends    []int    // by shape, among those
	hashes  []uint32 // by shape
}

func (l *shapeList) len() int { return len(l.ends) }

func (l *shapeList) symbolsOf(s shape) []uint32 {
	if s == vacant {
		return nil
	}
	return l.numbers[l.ends[s-1]:l.ends[s]]
}

func (l *shapeList) label(number uint32) labels.Label {
	s := l.symbols[number]
	text := l.text[s.start:]
	return labels.Label{Name: text[:s.name], Value: text[s.name:][:s.value]}
}

// get returns the value of one of a shape's labels, or "".
func (l *shapeList) get(s shape, name string) string {
	for _, number := range l.symbolsOf(s) {
		if label := l.label(number); label.Name == name {
			return label.Value
		}
	}
	return ""
}

// each visits a shape's labels in order.
func (l *shapeList) each(s shape, visit func(labels.Label)) {
	for _, number := range l.symbolsOf(s) {
		visit(l.label(number))
	}
}

// join returns a shape's labels together with some others, which are in order.
func (l *shapeList) join(b *labels.ScratchBuilder, s shape, others []labels.Label) labels.Labels {
	b.Reset()
	l.each(s, func(own labels.Label) {
		for ; len(others) > 0 && others[0].Name < own.Name; others = others[1:] {
			b.Add(others[0].Name, others[0].Value)
		}
		b.Add(own.Name, own.Value)
	})
	for _, other := range others {
		b.Add(other.Name, other.Value)
	}
	return b.Labels()
}

func (l *shapeList) equal(s shape, to labels.Labels) bool {
	numbers, seen, same := l.symbolsOf(s), 0, true
	to.Range(func(label labels.Label) {
		same = same && seen < len(numbers) && l.label(numbers[seen]) == label
		seen++
	})
	return same && seen == len(numbers)
}

// A shapeTable adds to a shapeList, and finds shapes in it.
type shapeTable struct {
	shapeList
	spelling         strings.Builder
	byLabel, byShape hashTable
}

func newShapeTable() *shapeTable {
	return &shapeTable{shapeList: shapeList{ends: []int{vacant: 0}, hashes: []uint32{vacant: 0}}}
}

// seed keeps senders from choosing labels that collide.
var seed = maphash.MakeSeed()

func hashOf[T comparable](v T) uint32 { return uint32(maphash.Comparable(seed, v)) }

// find returns vacant for labels that it does not have.
func (t *shapeTable) find(l labels.Labels) shape {
	hash := hashOf(l)
	for s := range t.byShape.probe(hash) {
		if t.hashes[s] == hash && t.equal(shape(s), l) {
			return shape(s)
		}
	}
	return vacant
}

// intern is find, but adds the labels if it must. It keeps nothing of them.
func (t *shapeTable) intern(l labels.Labels) shape {
	if s := t.find(l); s != vacant {
		return s
	}
	before, start := t.symbolsOf(shape(t.len()-1)), len(t.numbers)
	l.Range(func(label labels.Label) {
		if place := len(t.numbers) - start; place < len(before) && t.label(before[place]) == label { // Neighbours differ in few labels.
			t.numbers = append(t.numbers, before[place])
		} else {
			t.numbers = append(t.numbers, t.numberOf(label))
		}
	})
	return t.endShape(hashOf(l))
}

// endShape makes one of the numbers since the last.
func (t *shapeTable) endShape(hash uint32) shape {
	s := uint32(t.len())
	t.ends = append(t.ends, len(t.numbers))
	t.hashes = append(t.hashes, hash)
	t.byShape.add(s, func(s uint32) uint32 { return t.hashes[s] })
	return shape(s)
}

func (t *shapeTable) findSymbol(label labels.Label) (number uint32, ok bool) {
	for number := range t.byLabel.probe(hashOf(label)) {
		if t.label(number) == label {
			return number, true
		}
	}
	return 0, false
}

// numberOf is findSymbol, but adds the label if it must.
func (t *shapeTable) numberOf(label labels.Label) uint32 {
	if number, ok := t.findSymbol(label); ok {
		return number
	}
	number := uint32(len(t.symbols))
	t.symbols = append(t.symbols, symbol{len(t.text), uint32(len(label.Name)), uint32(len(label.Value))})
	t.spelling.WriteString(label.Name)
	t.spelling.WriteString(label.Value)
	t.text = t.spelling.String()
	t.byLabel.add(number, func(number uint32) uint32 { return hashOf(t.label(number)) })
	return number
}

// only returns a table of some of the shapes, in their order after the vacant one, and of no symbols but theirs.
func (l *shapeList) only(shapes []shape) *shapeTable {
	t := newShapeTable()
	renumbered := make([]uint32, len(l.symbols)) // plus one
	for _, s := range shapes {
		for _, old := range l.symbolsOf(s) {
			if renumbered[old] == 0 {
				renumbered[old] = t.numberOf(l.label(old)) + 1
			}
			t.numbers = append(t.numbers, renumbered[old]-1)
		}
		t.endShape(l.hashes[s])
	}
	return t
}
