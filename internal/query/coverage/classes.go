package coverage

import (
	"cmp"
	"maps"
	"slices"

	"vouch/internal/roster/rosterview"
)

// A group is one result of the operand.
type group struct {
	pattern Pattern
	hash    uint64
	results *group   // that has the same results, and no mark such as sideLabel. It is mostly the group itself
	own     bool     // of one producer
	blind   bool     // see blindLabel
	classes []*class // that count producers
	alone   *class   // of those that feed no other; nil until it is needed

	row  int32  // on the desk, if that has it there
	seen uint64 // the classification's visit at which it was last counted
	dark uint64 // the one at which it was last withheld at every step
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

func (c *class) noteLacks(some bool, producers int) {
	if some {
		c.lacking += producers
	}
}

// countIn has a class's groups take account of it.
func (c *class) countIn() *class {
	for i := 0; !c.counts && i < len(c.groups); i++ {
		c.groups[i].classes = append(c.groups[i].classes, c)
	}
	c.counts = true
	return c
}

// A classification has an operand's groups, and the classes of its producers.
type classification struct {
	groups  []*group
	sorted  int // so many of the first groups are in the order of their patterns
	byHash  map[uint64]*group
	classes map[uint64]*class // by the sum of their groups' hashes
	visit   uint64

	textBytes, followedBytes int64 // of the groups' labels, and of the footprints

	// These only save time.
	known    map[part]*class                    // of the absentees' parts that no footprint has
	followed map[*rosterview.Catalog]*footprint // of the absentees
	alike    map[uint64]*footprint              // by a hash of their cells, those that several may share
}

func newClassification() classification {
	return classification{byHash: map[uint64]*group{}, classes: map[uint64]*class{}, known: map[part]*class{}, followed: map[*rosterview.Catalog]*footprint{}, alike: map[uint64]*footprint{}}
}

func (all *classification) size() int {
	return len(all.groups) + len(all.classes) + len(all.known) + len(all.followed) + len(all.alike)
}

// shed drops what no count rests on.
func (all *classification) shed() {
	all.known, all.followed = map[part]*class{}, map[*rosterview.Catalog]*footprint{}
	all.alike, all.followedBytes = map[uint64]*footprint{}, 0
	maps.DeleteFunc(all.classes, func(_ uint64, c *class) bool { return !c.counts })
}

// sortGroups spares each query the sorting of what it withholds.
func (all *classification) sortGroups() {
	byPattern := func(a, b *group) int { return a.pattern.compare(b.pattern) }
	newer := slices.SortedFunc(slices.Values(all.groups[all.sorted:]), byPattern)
	for n, g := range slices.Backward(newer) { // It has n others to come before it.
		i, _ := slices.BinarySearchFunc(all.groups[:all.sorted], g, byPattern)
		copy(all.groups[i+n+1:], all.groups[i:all.sorted])
		all.groups[i+n], all.sorted = g, i
	}
	all.sorted = len(all.groups)
}

func (t *producerCount) find(p part) *class {
	return t.classWith(t.appendGroups(make([]*group, 0, 32), p)...)
}

// remember is for the parts that no footprint has.
func (t *producerCount) remember(p part) *class {
	c := t.known[p]
	if c == nil {
		c = t.classify(p)
		t.known[p] = c
	}
	return c
}

func (t *producerCount) classify(p part) *class {
	var groups []*group
	f := t.fleet.of(p.catalog)
	for i := range t.sources {
		t.each(&t.sources[i], p, f, func(pattern Pattern) { groups = append(groups, t.group(pattern)) })
	}
	return t.classWith(groups...)
}

// group does not keep the pattern.
func (t *producerCount) group(p Pattern) *group {
	hash := p.hash()
	g := t.byHash[hash]
	if g == nil {
		_, blind := p.find(blindLabel)
		g = &group{pattern: unmarked(p), hash: hash, own: t.owns(p), blind: blind}
		t.byHash[hash], t.groups = g, append(t.groups, g)
		g.results = g
		if len(g.pattern) < len(p) {
			g.results = t.group(g.pattern)
		}
		for i := 0; i < len(p) && !t.picks; i++ { // Otherwise they are the catalogs'.
			t.textBytes += int64(len(p[i].Name) + len(p[i].Value) + 2)
		}
	}
	return g
}

// classOf returns the class that counts for one group alone.
func (all *classification) classOf(g *group) *class {
	if g.alone == nil {
		g.alone = all.classWith(g).countIn()
	}
	return g.alone
}

// classWith takes groups in any order, and some of them twice. It changes the list, and does not keep it.
func (all *classification) classWith(groups ...*group) *class {
	all.visit++
	var hash uint64
	distinct := groups[:0]
	for _, g := range groups {
		if g.seen != all.visit {
			g.seen, hash, distinct = all.visit, hash+g.hash, append(distinct, g)
		}
	}
	c := all.classes[hash]
	if c == nil {
		c = &class{groups: slices.Clone(distinct)}
		slices.SortFunc(c.groups, func(a, b *group) int { return cmp.Compare(a.hash, b.hash) })
		all.classes[hash] = c
	}
	return c
}
