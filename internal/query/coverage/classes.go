package coverage

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"maps"
	"slices"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A group is one result of the operand.
type group struct {
	pattern Pattern
	hash    uint64
	own     bool     // of one producer
	blind   bool     // see blindLabel
	classes []*class // that count producers
	alone   *class   // of those that feed no other; nil until it is needed
}

// A class is the producers that feed the same groups. All the hosts of a service have the same
// histogram buckets, so they are counted once, and not for each bucket.
type class struct {
	groups   []*group
	members  int // that have been counted
	aside    int // members, counted or not, that are in a timeline instead
	young    int // members that are not complete at some steps, since they began later
	lacking  int // absentees that are missing at some step
	down     int // outages; see down.go
	timeline timeline
	counts   bool // its groups have it among their classes. Otherwise it only stands for those groups
}

// steady is how many are known to be complete at every step, but for those that the timeline takes off.
func (c *class) steady() int { return max(0, c.members-c.aside) }

func (c *class) has(g *group) bool {
	_, found := slices.BinarySearchFunc(c.groups, g, func(a, b *group) int { return cmp.Compare(a.hash, b.hash) })
	return found
}

func (c *class) hasAll(other *class) bool {
	return c == other || !slices.ContainsFunc(other.groups, func(g *group) bool { return !c.has(g) })
}

// countIn has a class's groups take account of it.
func (c *class) countIn() *class {
	for i := 0; !c.counts && i < len(c.groups); i++ {
		c.groups[i].classes = append(c.groups[i].classes, c)
	}
	c.counts = true
	return c
}

// A classification has an operand's groups, and the class of each part of a producer.
type classification struct {
	groups  []*group
	byHash  map[uint64]*group
	classes map[uint64]*class
	sheds   int

	// These only save time.
	known  map[part]*class // of the absentees' parts, since hosts that flap come again
	signed map[signature]*class
}

// A signature is the same for parts that feed the same groups.
type signature struct {
	hash    uint64              // of what sign gives, or of the places of the series
	catalog *rosterview.Catalog // that has those places
}

func newClassification() classification {
	return classification{byHash: map[uint64]*group{}, classes: map[uint64]*class{}, known: map[part]*class{}, signed: map[signature]*class{}}
}

func (all *classification) size() int { return len(all.classes) + len(all.known) + len(all.signed) }

// shed drops what no count rests on. Under a backlog, each piece that arrives makes a new part.
func (all *classification) shed() {
	all.sheds++
	clear(all.known)
	clear(all.signed)
	maps.DeleteFunc(all.classes, func(_ uint64, c *class) bool { return !c.counts })
}

func (t *producerCount) find(p part) *class {
	if c := t.known[p]; c != nil {
		return c
	}
	key, ok := t.signatureOf(p)
	if c := t.signed[key]; ok && c != nil {
		return c
	}
	c, timeless := t.classify(p)
	if ok && timeless {
		t.signed[key] = c
	}
	return c
}

func (o *operand) signatureOf(p part) (_ signature, ok bool) {
	text, picksLabels := o.sign(make([]byte, 0, 512), p)
	if picksLabels {
		return signature{hash: maphash.Bytes(seed, text)}, true
	}
	isLack := p.missed != batch.Span{}
	if !isLack || p.absence.HasUnlisted() {
		return signature{}, false
	}
	for i := range o.sources {
		o.sources[i].selector.MissingPlaces(p.catalog, p.absence, func(place int) { text = binary.AppendUvarint(text, uint64(1+place)) })
		text = append(text, 0)
	}
	return signature{maphash.Bytes(seed, text), p.catalog}, true
}

// classify also reports whether the class is the same whatever time the part has missed.
func (t *producerCount) classify(p part) (_ *class, timeless bool) {
	p.timed = new(bool)
	_, patterns := t.feeds(p, t.fleet)
	groups := make([]*group, len(patterns))
	for i, pattern := range patterns {
		groups[i] = t.group(pattern)
	}
	slices.SortFunc(groups, func(a, b *group) int { return cmp.Compare(a.hash, b.hash) })
	return t.classWith(groups...), !*p.timed
}

func (t *producerCount) group(p Pattern) *group {
	hash := p.hash()
	if t.byHash[hash] == nil {
		_, blind := p.find(blindLabel)
		t.byHash[hash] = &group{pattern: unmarked(p), hash: hash, own: t.owns(p), blind: blind}
		t.groups = append(t.groups, t.byHash[hash])
	}
	return t.byHash[hash]
}

func (t *producerCount) remember(p part) *class {
	c := t.known[p]
	if c == nil {
		c = t.find(p)
		t.known[p] = c
	}
	return c
}

// classOf returns the class that counts for one group alone.
func (all *classification) classOf(g *group) *class {
	if g.alone == nil {
		g.alone = all.classWith(g).countIn()
	}
	return g.alone
}

// classWith takes groups by their hashes.
func (all *classification) classWith(groups ...*group) *class {
	text := make([]byte, 0, 256)
	for _, g := range groups {
		text = binary.LittleEndian.AppendUint64(text, g.hash)
	}
	hash := maphash.Bytes(seed, text)
	if all.classes[hash] == nil {
		all.classes[hash] = &class{groups: slices.Clone(groups)}
	}
	return all.classes[hash]
}
