package rulebook

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/tile"
)

// A Book is all recording rules, with what each reads. It never changes.
type Book struct {
	ID    uint64  // no other has the same
	Rules []*Rule // those that are loaded, in their order
	Terms map[pinned.Serial]*Rule

	index     index
	loaded    map[uint64]*node // by their definitions' IDs
	versions  map[uint64]*Rule
	parsed    map[string]*parsed
	volatile  func([]*labels.Matcher) bool
	unstarted int64

	longestDelay int64 // of any rule

	needs, earlierNeeds *sync.Map // *textNeeds by the texts of queries, in this book and in the one before
}

var books atomic.Uint64

// parsed is what follows from a rule's expression alone.
type parsed struct {
	expr      parser.Expr
	selectors [][]*labels.Matcher // as eachSelector visits them
}

// A node is a rule while its book is put together.
type node struct {
	pinned.Definition
	*parsed // nil if its text is gone
	order   int
	serial  pinned.Serial
	term    *pinned.Term
	after   int64
	reads   [][]*node // by selector
	meaning uint64    // a hash of its text and that of the loaded rules that it reads
	rule    *Rule

	visited, lowest int // for finding cycles
}

// Contents are what a book is made of.
type Contents struct {
	Rules []pinned.Definition
	Terms pinned.Terms
	// Edited is when the rules last were. It stands for the time at which one was loaded, if that has no term yet.
	Edited int64
	// Volatile reports whether a selector's samples can change without a revision.
	Volatile func([]*labels.Matcher) bool
}

// New takes over from an earlier book, which may be nil, the rules that are the same.
func New(c Contents, earlier *Book) *Book {
	b := &Book{
		Terms: map[pinned.Serial]*Rule{}, loaded: map[uint64]*node{}, versions: map[uint64]*Rule{}, parsed: map[string]*parsed{},
		ID: books.Add(1), volatile: c.Volatile, unstarted: c.Edited,
	}
	earlier = cmp.Or(earlier, &Book{needs: new(sync.Map)})
	b.needs = new(sync.Map)
	b.earlierNeeds = earlier.needs
	loaded := b.loadedNodes(c, earlier)
	ended := b.endedNodes(c.Terms, earlier)
	all := slices.Concat(ended, loaded)
	b.index = newIndex(all)
	link(loaded, b.index)
	eachCycle(all, func(members []*node) { b.finish(members, earlier) })
	for _, n := range all {
		b.longestDelay = max(b.longestDelay, n.rule.Delay())
		if n.term != nil {
			b.Terms[n.serial] = n.rule
		}
		if !n.rule.Ended() && !n.Sent {
			b.Rules = append(b.Rules, n.rule)
		}
	}
	return b
}

// Find returns the loaded rule with a definition, or nil.
func (b *Book) Find(d pinned.Definition) *Rule {
	if n := b.loaded[d.ID()]; n != nil {
		return n.rule
	}
	return nil
}

// Names returns those that have steps, in order.
func (b *Book) Names() []string { return b.index.names }

func (b *Book) newNode(d pinned.Definition, order int, earlier *Book) *node {
	p := cmp.Or(b.parsed[d.Expr], earlier.parsed[d.Expr])
	if p == nil {
		if expr, err := engine.Parse(d.Expr); err == nil { // Edits are checked.
			p = &parsed{expr: expr}
			EachSelector(expr, engine.Grid{}, func(s Site) { p.selectors = append(p.selectors, s.Matchers) })
		}
	}
	b.parsed[d.Expr] = p
	return &node{Definition: d, parsed: p, order: order}
}

func (b *Book) loadedNodes(c Contents, earlier *Book) (all []*node) {
	archived := c.Terms.Archived()
	for _, d := range withSent(c.Rules, c.Terms) {
		id := d.ID()
		if twin := b.loaded[id]; twin != nil { // This rule would only repeat its results.
			twin.Retention = max(twin.Retention, d.Retention)
			twin.Offset = min(twin.Offset, d.Offset)
			continue
		}
		b.loaded[id] = b.newNode(d, len(all), earlier)
		b.loaded[id].after = archived[d.Name]
		all = append(all, b.loaded[id])
	}
	for serial, t := range c.Terms {
		if n := b.loaded[t.ID()]; n != nil && t.Until == 0 {
			n.serial = serial
			n.term = t
		}
	}
	return all
}

// endedNodes returns one for each term that has ended. It reads the rules as they were then.
func (b *Book) endedNodes(terms pinned.Terms, earlier *Book) (all []*node) {
	serials := slices.SortedFunc(maps.Keys(terms), func(x, y pinned.Serial) int {
		return cmp.Or(cmp.Compare(terms[x].Until, terms[y].Until), cmp.Compare(x, y))
	})
	byID, archived := map[uint64][]pinned.Serial{}, terms.Archived()
	for _, serial := range serials {
		byID[terms[serial].ID()] = append(byID[terms[serial].ID()], serial)
	}
	for _, serial := range serials {
		t := terms[serial]
		if t.Until == 0 {
			continue
		}
		own := &node{Definition: t.Definition, serial: serial, term: t}
		var then []*node
		for i, d := range t.Rules {
			n := b.newNode(d, i, earlier)
			n.after = archived[d.Name]
			n.serial = servingAt(t.Until, byID[d.ID()], terms)
			if d.ID() == t.ID() {
				own = n
				n.serial = serial
			}
			n.term = terms[n.serial]
			then = append(then, n)
		}
		past := newIndex(slices.Concat(endedBefore(t.Until, then, all), then))
		link(then, past)
		all = append(all, own)
	}
	return all
}

// servingAt returns the one of some terms that has a time, or 0.
func servingAt(time int64, serials []pinned.Serial, terms pinned.Terms) pinned.Serial {
	for _, serial := range serials {
		if t := terms[serial]; t.After < time && time <= cmp.Or(t.Until, tile.Forever) {
			return serial
		}
	}
	return 0
}

// endedBefore returns the terms that had ended by a time, and whose names some rules may read.
func endedBefore(time int64, rules, ended []*node) (found []*node) {
	read := map[string]bool{} // The empty name stands for a pattern.
	for _, r := range rules {
		for i := 0; r.parsed != nil && i < len(r.selectors); i++ {
			read[engine.MetricName(r.selectors[i])] = true
		}
	}
	for _, n := range ended {
		if n.term.Until < time && (read[n.Name] || read[""]) {
			found = append(found, n)
		}
	}
	return found
}

// link finds what some rules read. A selector that takes any name would put every rule that reads its own in a cycle with
// it, whether or not their labels ever match. So it sees no rule that has such a selector behind it.
func link(nodes []*node, among index) {
	readers := map[*node][]*node{}
	var found []*node
	for _, n := range nodes {
		for i := 0; n.parsed != nil && i < len(n.selectors); i++ {
			n.reads = append(n.reads, among.match(n.selectors[i]))
			if engine.TakesAnyName(n.selectors[i]) {
				found = append(found, n)
				continue
			}
			for _, input := range n.reads[i] {
				readers[input] = append(readers[input], n)
			}
		}
	}
	unseen := map[*node]bool{}
	for i := 0; i < len(found); i++ {
		if !unseen[found[i]] {
			unseen[found[i]] = true
			found = append(found, readers[found[i]]...)
		}
	}
	for n := range unseen {
		for i, matchers := range n.selectors {
			if engine.TakesAnyName(matchers) {
				n.reads[i] = slices.DeleteFunc(n.reads[i], func(input *node) bool { return unseen[input] || input.Sent })
			}
		}
	}
}

func (n *node) inputs(yield func(*node) bool) {
	for _, nodes := range n.reads {
		for _, input := range nodes {
			if !yield(input) {
				return
			}
		}
	}
}

// written reports whether it is a rule of the files, and not one that is kept for its past.
func (n *node) written() bool { return !n.Sent && (n.term == nil || n.term.Until == 0) }

// eachCycle visits the sets of rules that read one another, each after all that it reads, by Tarjan's algorithm. Most have one member.
func eachCycle(all []*node, visit func(members []*node)) {
	var stack []*node
	count := 0
	var descend func(n *node)
	descend = func(n *node) {
		count++
		n.visited = count
		n.lowest = count
		bottom := len(stack)
		stack = append(stack, n)
		for input := range n.inputs {
			if input.visited == 0 {
				descend(input)
			}
			if input.rule == nil {
				n.lowest = min(n.lowest, input.lowest)
			}
		}
		if n.lowest == n.visited {
			members := slices.SortedFunc(slices.Values(stack[bottom:]), byOrder)
			stack = stack[:bottom]
			visit(members)
		}
	}
	for _, n := range all {
		if n.visited == 0 {
			descend(n)
		}
	}
}

func byOrder(a, b *node) int { return cmp.Compare(a.order, b.order) }

// finish makes the rules of nodes that read one another, or of one that is in no cycle.
func (b *Book) finish(members []*node, earlier *Book) {
	meaning, version := hashesOf(members)
	cyclic := len(members) > 1 || slices.Contains(slices.Concat(members[0].reads...), members[0])
	var made []*Rule
	for i, n := range members {
		steps := b.stepsOf(n, cyclic)
		n.meaning = Hash(meaning, uint64(i))
		n.rule = &Rule{Definition: n.Definition, Term: n.serial, Version: Hash(version, uint64(i), uint64(steps.From)), Steps: steps, Order: i}
		made = append(made, n.rule)
	}
	known := func(r *Rule) *Rule { return cmp.Or(b.versions[r.Version], earlier.versions[r.Version]) }
	isNew := slices.ContainsFunc(made, func(r *Rule) bool { return known(r) == nil })
	for _, n := range members {
		if !isNew {
			n.rule = known(n.rule)
		} else if cyclic {
			n.rule.Cycle = made
		}
	}
	for _, n := range members {
		if isNew && n.parsed != nil {
			n.rule.Query = b.ruleQuery(n)
		}
		b.versions[n.rule.Version] = n.rule
	}
}

// cycleHistory is how long before it was loaded a rule that reads itself has its first step.
const cycleHistory = 24 * 3600_000

func (b *Book) stepsOf(n *node, cyclic bool) tile.Span {
	t := cmp.Or(n.term, &pinned.Term{Began: b.unstarted})
	steps := tile.Span{From: max(n.after, t.After) + 1, To: cmp.Or(t.Until, tile.Forever)}
	if cyclic {
		steps.From = max(steps.From, t.Began-cycleHistory)
	}
	return steps
}

// hashesOf returns one of the text behind some nodes, and one of all that their steps depend on.
func hashesOf(members []*node) (meaning, version uint64) {
	for _, n := range members {
		meaning = Hash(meaning, n.ID())
		version = Hash(version, n.ID(), uint64(n.Offset), uint64(n.Retention), uint64(n.serial), uint64(n.after))
		if n.term != nil {
			version = Hash(version, uint64(n.term.Until))
		}
		for input := range n.inputs { // In any order, so that a file may be renamed.
			if input.rule == nil {
				continue
			}
			version += input.rule.Version
			if input.written() {
				meaning += input.meaning
			}
		}
	}
	return meaning, version
}

// Hash returns one of some words.
func Hash(words ...uint64) uint64 {
	b := make([]byte, 0, 64)
	for _, word := range words {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return xxhash.Sum64(b)
}
