package tables

import (
	"slices"
	"sync"

	"vouch/internal/promql/plan"
)

// A producerIndex finds the producers that a new view can have, by the labels that all their series share. In an
// incident thousands of views are new, and most are about one depot or one host.
type producerIndex struct {
	mu      sync.Mutex
	byLabel map[string]*postings
}

// postings are the producers by their value of one label, with "" for those that have none or several.
type postings struct {
	byValue map[string][]*producer
	seen    int // of the producers' changes
}

// candidates returns at least the producers that feed a view. Like changedProducers.since, it returns how many changes that covers.
func (t *Tables) candidates(view *plan.View) (found []*producer, horizon int64, seen int, err error) {
	found, horizon, seen = t.roster.since(-1)
	t.index.mu.Lock()
	defer t.index.mu.Unlock()
	for i, name := range view.Def.Lifted {
		list, err := t.postingsOf(name)
		if err != nil {
			return nil, 0, 0, err
		}
		changed, _, _ := t.roster.since(list.seen)
		if with, without := list.byValue[view.Values[i]], list.byValue[""]; len(with)+len(without)+len(changed) < len(found) {
			found = slices.Concat(with, without, changed)
		}
	}
	return found, horizon, seen, nil
}

// postingsOf makes them afresh once many producers have changed. The caller holds the index's lock.
func (t *Tables) postingsOf(label string) (*postings, error) {
	const mostChanged, mostLabels = 64, 64
	if list := t.index.byLabel[label]; list != nil {
		if changed, _, _ := t.roster.since(list.seen); len(changed) <= mostChanged {
			return list, nil
		}
	}
	all, horizon, seen := t.roster.since(-1)
	list := &postings{byValue: map[string][]*producer{}, seen: seen}
	for _, p := range all {
		if p == nil {
			continue
		}
		series, err := t.seriesOf(p, horizon)
		if err != nil {
			return nil, err
		}
		value := series.common.Get(label)
		list.byValue[value] = append(list.byValue[value], p)
	}
	if t.index.byLabel == nil || len(t.index.byLabel) > mostLabels {
		t.index.byLabel = map[string]*postings{}
	}
	t.index.byLabel[label] = list
	return list, nil
}
