package partial

import (
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/summary"
)

// A Task is a view bound to the series of one producer that feed it.
type Task struct {
	View *plan.View
	Binding
}

// A Binding is all that follows from the series' labels. It never changes, and serves every grid and
// threshold of a view.
type Binding struct {
	*Program
	Groups *Groups // nil if only the engine can evaluate the program
}

// A Program is the part of a binding that hosts of one kind have in common.
type Program struct {
	Series []int32 // as in plan.Match
	// Annotations are the annotations that follow from the labels alone, if the samples are floats.
	Annotations []Annotation

	kernel  kernel
	reads   []read
	groupOf []int32 // for each of the kernel's outputs
}

// Groups are those that a program's outputs fall in.
type Groups struct {
	keys   []string
	hashes []uint64 // of the keys
	items  []uint64 // for each output, in a distinct count
}

// Key encodes a group's labels. Groups are told apart by their keys.
func Key(group labels.Labels) string { return cells.Key(group) }

// LabelsOf decodes a key. It reports false for labels that no series could have.
func LabelsOf(key string) (labels.Labels, bool) { return cells.LabelsOf(key) }

// A Binder makes bindings, and has equal ones share their memory. The zero value is ready, and any
// goroutine may use it.
type Binder struct {
	mu       sync.Mutex
	programs map[plan.ID][]*Program // the last few of each definition
	groups   map[string]*Groups
}

const recentPrograms, maxRemembered = 4, 1 << 14

// Bind settles everything that depends on labels only, so that a step costs just arithmetic.
func (b *Binder) Bind(m plan.Match, series []labels.Labels) (bound Binding) {
	// As in Frame.Evaluate, a bug must not end the process. The engine can do without a binding.
	defer func() {
		if recover() != nil {
			Panics.Add(1)
			bound = Binding{Program: &Program{Series: m.Series}}
		}
	}()
	p := &Program{Series: m.Series}
	c := compiler{all: series, fed: m.Series, until: time.Now().Add(baseTime + compileTime*time.Duration(len(m.Series)))}
	k := c.compile(m.View.Def.Expr)
	if k == nil {
		return Binding{Program: p}
	}
	p.kernel, p.reads, p.Annotations = k, c.reads, c.annos
	outputs := make([]labels.Labels, k.width())
	for i := range outputs {
		outputs[i] = k.labels(i, series)
	}
	g := new(Groups)
	g.keys, p.groupOf, g.items = groupOutputs(m.View.Def.Merge, outputs)
	return Binding{b.shareProgram(m.View.Def.ID, p), b.shareGroups(g)}
}

// Fits reports whether a binding that was made for one producer's list serves the same series of another's too.
// Hosts of one kind differ only in the values of labels that all of a host's series have. Those cannot change how
// its series pair up or fall into groups, so they matter only to a matcher, and where they name a group.
func (b Binding) Fits(def *plan.Definition, own, other shape.List, series []int32) bool {
	differing, alike := own.Differences(other, series)
	if !alike || !slices.Equal(series, b.Series) || def.Merge.Kind == summary.Distinct || slices.Contains(differing, labels.BucketLabel) {
		return false
	}
	for _, name := range differing {
		matched := func(matchers []*labels.Matcher) bool {
			return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == name })
		}
		named := func(key string) bool { return strings.Contains(key, name) }
		if slices.ContainsFunc(def.Selectors, matched) || b.Groups != nil && slices.ContainsFunc(b.Groups.keys, named) {
			return false
		}
	}
	return true
}

func groupOutputs(merge plan.Merge, outputs []labels.Labels) (keys []string, groupOf []int32, items []uint64) {
	positions := map[string]int32{}
	for _, l := range outputs {
		key := Key(merge.Group(l))
		if _, known := positions[key]; !known {
			positions[key], keys = int32(len(keys)), append(keys, key)
		}
		groupOf = append(groupOf, positions[key])
		if merge.Kind == summary.Distinct {
			items = append(items, merge.Item(l))
		}
	}
	return slices.Clip(keys), groupOf, items
}

func (b *Binder) shareProgram(def plan.ID, p *Program) *Program {
	b.mu.Lock()
	recent := b.programs[def]
	b.mu.Unlock()
	if i := slices.IndexFunc(recent, func(o *Program) bool { return reflect.DeepEqual(o, p) }); i >= 0 {
		return recent[i]
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.programs == nil || len(b.programs) == maxRemembered {
		b.programs = map[plan.ID][]*Program{}
	}
	b.programs[def] = append([]*Program{p}, recent[:min(len(recent), recentPrograms-1)]...)
	return p
}

func (b *Binder) shareGroups(g *Groups) *Groups {
	const longest = 4 << 10
	all := strings.Join(g.keys, "\xff\xff") // No key has two such bytes in a row, short of a label of 16 KiB.
	shareable := g.items == nil && len(g.keys) > 0 && len(all) < longest
	b.mu.Lock()
	defer b.mu.Unlock()
	if known := b.groups[all]; known != nil && shareable {
		return known
	}
	for _, key := range g.keys {
		g.hashes = append(g.hashes, hashKey(key))
	}
	if b.groups == nil || len(b.groups) == maxRemembered {
		b.groups = map[string]*Groups{}
	}
	if shareable {
		b.groups[all] = g
	}
	return g
}
