package pinned

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
)

// A Definition is what a recording rule says.
type Definition struct {
	Name     string
	Expr     string
	Labels   labels.Labels `json:",omitzero"`
	Interval int64
	// Offset is its group's query_offset.
	Offset int64 `json:",omitempty"`
	// Sent marks a rule that nobody wrote. It pins what was sent under a name whose rules have a retention.
	Sent      bool  `json:",omitempty"`
	Retention int64 `json:",omitempty"`
	// Within is the selector of the team whose rule it is, if any. It says which rules share the retention.
	Within string `json:",omitempty"`
	// Unshared is false for a Sent rule from format 6, which serves the rules of all teams at once.
	Unshared bool `json:",omitempty"`
}

// ID is the same for definitions that differ at most in their offset, their retention, and who shares that. They have the same steps.
func (d *Definition) ID() uint64 {
	b := binary.AppendVarint(make([]byte, 0, 1024), d.Interval)
	b = strconv.AppendBool(b, d.Sent)
	b = binary.AppendUvarint(b, d.Labels.Hash())
	b = append(append(b, d.Name...), 0xff)
	return xxhash.Sum64(append(b, d.Expr...))
}

// A Term is the time for which one version of a rule has its name. It is replaced, never changed.
type Term struct {
	Definition
	Began int64 // when the rule was loaded
	// It has the steps after After, and up to Until. Until is 0 while the rule is loaded.
	After, Until int64 `json:",omitempty"`
	// Rules has, once it has ended, the rule and all that it read, in their order. That is dropped when it is Closed,
	// which says that no step of it can be evaluated any more.
	Rules  []Definition `json:",omitempty"`
	Closed bool         `json:",omitempty"`
	Read   *Read        `json:",omitempty"` // takes the place of Rules

	Blocks []Block `json:",omitempty"`
	// Samples have come for the steps from Revised on, which are to be evaluated again; it is 0 if none have. RevisedAt is the position
	// of the last record that said so. Watched has a position for each shard, up to which somebody has looked for such samples.
	Revised   int64    `json:",omitempty"`
	RevisedAt uint64   `json:",omitempty"`
	Watched   []uint64 `json:",omitempty"`
	// Unchecked is the first of those steps that nobody has read the new samples for, or 0.
	Unchecked int64 `json:",omitempty"`
	// Erased are the steps whose samples a deletion may have taken, until their blocks have been checked. It moves RevisedAt too.
	Erased Steps `json:",omitzero"`
	// Unmarked are the groups of which that deletion may have taken only a stale marker.
	Unmarked Groups `json:",omitempty"`
	// Missed are the steps that lack samples which came after they were pinned, in order. They are named for good.
	Missed []Steps `json:",omitempty"`
}

// A Read says which samples a term's steps read: those of some selectors, from so long before a step to so long after.
type Read struct {
	Selectors   []string
	Back, Ahead int64
}

// Steps are those from one time through another. The zero value has none.
type Steps struct{ From, To int64 }

// Empty reports whether there are none.
func (s Steps) Empty() bool { return s.From > s.To || s.To == 0 }

// Within returns those that are also among some others.
func (s Steps) Within(o Steps) Steps { return Steps{max(s.From, o.From), min(s.To, o.To)} }

// With returns the fewest that have both these and some others.
func (s Steps) With(o Steps) Steps { return Steps{earliest(s.From, o.From), max(s.To, o.To)} }

// HasMissed reports whether it has all of some steps among those that are missed.
func (t *Term) HasMissed(steps Steps) bool {
	return slices.ContainsFunc(t.Missed, func(missed Steps) bool { return steps.Within(missed) == steps })
}

// joined returns the same steps in order, in spans that are apart by more than an interval.
func joined(all []Steps, interval int64) (spans []Steps) {
	for _, s := range slices.SortedFunc(slices.Values(all), func(a, b Steps) int { return cmp.Compare(a.From, b.From) }) {
		if last := len(spans) - 1; last >= 0 && s.From <= spans[last].To+interval {
			spans[last].To = max(spans[last].To, s.To)
		} else {
			spans = append(spans, s)
		}
	}
	return spans
}

// Touch reports whether a block has some of them.
func (s Steps) Touch(b Block) bool { return s.From <= b.To && b.From <= s.To }

// IsRevised reports whether samples may have come for a block.
func (t *Term) IsRevised(b Block) bool { return t.Revised != 0 && t.Revised <= b.To }

// Through is the last step that is pinned, or 0. The term may be nil.
func (t *Term) Through() int64 {
	if t == nil {
		return 0
	}
	return lastStep(t.Blocks)
}

// HasPast reports whether some of its steps are pinned, or those of a term that it succeeds were.
func (t *Term) HasPast() bool { return len(t.Blocks) > 0 || t.After > 0 && t.Retention > 0 }

func lastStep(blocks []Block) int64 {
	if len(blocks) == 0 {
		return 0
	}
	return blocks[len(blocks)-1].To
}

// unexpired returns the blocks that have a step from a time on.
func unexpired(blocks []Block, from int64) []Block {
	for len(blocks) > 0 && blocks[0].To < from {
		blocks = blocks[1:]
	}
	return blocks
}

// A Serial names a term. None has 0.
type Serial uint64

// Terms are replaced, never changed. Each method that takes a record of the log returns them as it leaves them.
type Terms map[Serial]*Term

// with changes a copy of one term, if that is there.
func (all Terms) with(serial Serial, change func(*Term)) Terms {
	all = maps.Clone(all)
	all.change(serial, change)
	return all
}

func (all Terms) change(serial Serial, change func(*Term)) {
	if old := all[serial]; old != nil {
		all[serial] = new(*old)
		change(all[serial])
	}
}

// A Change is what an edit of the rules does to their terms. Its writer works it out, so applying it takes no
// analysis of PromQL, in which two builds might differ.
type Change struct {
	End       map[Serial][]Definition `json:",omitempty"` // with their Rules
	Resume    []Serial                `json:",omitempty"`
	Retention map[Serial]int64        `json:",omitempty"`
	Begin     []Beginning             `json:",omitempty"`
}

// A Beginning is that of a term. One that Succeeds another has the steps after the edit.
type Beginning struct {
	Definition
	After    int64 `json:",omitempty"`
	Succeeds bool  `json:",omitempty"`
}

// Empty reports whether it changes nothing.
func (c *Change) Empty() bool { return len(c.End)+len(c.Resume)+len(c.Retention)+len(c.Begin) == 0 }

// Edit applies the change in the record at a position and time.
func (all Terms) Edit(c *Change, position uint64, now int64) Terms {
	next := Terms{}
	maps.Copy(next, all)
	for serial, rules := range c.End {
		next.change(serial, func(t *Term) { t.Until, t.Rules = now, rules })
	}
	for _, serial := range c.Resume {
		next.change(serial, func(t *Term) { t.Until, t.Rules, t.Closed, t.Read = 0, nil, false, nil })
	}
	for serial, retention := range c.Retention {
		next.change(serial, func(t *Term) { t.Retention = retention })
	}
	maps.DeleteFunc(next, func(_ Serial, t *Term) bool { return t.Until != 0 && t.Retention == 0 })
	serial := Serial(position << 24)
	for _, b := range c.Begin {
		t := &Term{Definition: b.Definition, Began: now, After: b.After}
		if b.Succeeds {
			t.After = now
		}
		for next[serial] != nil {
			serial++
		}
		next[serial] = t
	}
	return next
}

// An Addition lists a file in a term.
type Addition struct {
	Term Serial
	// It is void after its file's deadline, by which servers may have deleted that.
	Deadline int64
	Block    Block
	// Replaces is the file whose steps it has taken over, if any. It is void unless that is still there, or else unless
	// its steps are new. So the first of several servers wins.
	Replaces string `json:",omitempty"`
	// Watched is the term's, as far as the writer has got.
	Watched []uint64 `json:",omitempty"`
}

// Add applies an addition.
func (all Terms) Add(add *Addition, now int64) Terms {
	if now > add.Deadline {
		return all
	}
	return all.with(add.Term, func(t *Term) {
		if i := slices.IndexFunc(t.Blocks, func(b Block) bool { return b.File == add.Replaces }); i >= 0 {
			if overlaps := i+1 < len(t.Blocks) && t.Blocks[i+1].From <= add.Block.To; !overlaps {
				t.Blocks = slices.Clone(t.Blocks)
				t.Blocks[i], t.Watched = add.Block, add.Watched
			}
		} else if add.Replaces == "" && add.Block.From > t.Through() {
			t.Blocks = append(slices.Clip(t.Blocks), add.Block)
			t.Watched = add.Watched
		}
	})
}

// A Revision says that samples have come or gone for a term's pinned steps, or that those have been evaluated again or cannot be, or that it is closed.
type Revision struct {
	Term      Serial
	From      int64    `json:",omitempty"`
	Watched   []uint64 `json:",omitempty"`
	Erased    Steps    `json:",omitzero"`
	Missed    []Steps  `json:",omitempty"`
	Unchecked int64    `json:",omitempty"`
	Unmarked  Groups   `json:",omitempty"`
	// Done is the term's RevisedAt when the work began. It is void if more samples have been reported since.
	Done uint64 `json:",omitempty"`
	// Closes is the term's Until. It is void if the term has been resumed since.
	Closes int64 `json:",omitempty"`
	Read   *Read `json:",omitempty"`
}

// Revise applies a revision.
func (all Terms) Revise(v *Revision, position uint64) Terms {
	return all.with(v.Term, func(t *Term) {
		switch {
		case v.Missed != nil:
			t.Missed = joined(slices.Concat(t.Missed, v.Missed), t.Interval)
		case v.From != 0 || v.Erased != Steps{}:
			t.Revised = earliest(t.Revised, v.From)
			t.Unchecked = earliest(t.Unchecked, v.Unchecked)
			t.Erased = t.Erased.With(v.Erased)
			t.Unmarked = t.Unmarked.With(v.Unmarked...)
			t.RevisedAt = position
			t.Watched = v.Watched
		case v.Watched != nil: // What the watch had found was nothing.
			t.Watched = v.Watched
		case v.Closes != 0 && v.Closes == t.Until:
			t.Closed = true
			t.Rules, t.Read = nil, v.Read
		case v.Done == t.RevisedAt:
			t.Revised, t.Unchecked, t.Erased, t.Unmarked = 0, 0, Steps{}, nil
		}
	})
}

// earliest takes 0 for no time.
func earliest(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// Expire drops what is older than its retention. oldest returns the first time that a retention still keeps.
func (all Terms) Expire(oldest func(retention int64) int64) Terms {
	for serial, t := range all {
		from := oldest(t.Retention)
		if t.Until != 0 && t.Until < from {
			all = maps.Clone(all)
			delete(all, serial)
		} else if rest := unexpired(t.Blocks, from); len(rest) < len(t.Blocks) {
			all = all.with(serial, func(t *Term) {
				t.Blocks = rest
				t.Missed = slices.DeleteFunc(slices.Clone(t.Missed), func(s Steps) bool { return len(rest) > 0 && s.To < min(from, rest[0].From) })
			})
		}
	}
	return all
}

// Bytes is the size of all the files.
func (all Terms) Bytes() (total int64) {
	for _, t := range all {
		for _, b := range t.Blocks {
			total += b.Size
		}
	}
	return total
}

// Files lists them, in order.
func (all Terms) Files() (names []string) {
	for _, t := range all {
		for _, b := range t.Blocks {
			names = append(names, b.File)
		}
	}
	slices.Sort(names)
	return names
}

// First returns the earliest step that is pinned, or math.MaxInt64.
func (all Terms) First() int64 {
	first := int64(math.MaxInt64)
	for _, t := range all {
		if len(t.Blocks) > 0 {
			first = min(first, t.Blocks[0].From)
		}
	}
	return first
}
