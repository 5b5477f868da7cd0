package query

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/coverage"
	"vouch/internal/query/forms"
	"vouch/internal/query/wording"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/roster"
)

// A selectorState is what the queries with the same selectors know about their producers. Rules that differ
// in a window or a threshold have the same, and so do a panel and every one-off variation on it.
type selectorState struct {
	selectors []roster.Selector
	scopes    atomic.Pointer[[]*roster.Scope] // by shard
	coverage  coverage.Cache
	wording   wording.Memory
}

func (a *selectorState) scopesFor(shards int) []*roster.Scope {
	for {
		known := a.scopes.Load()
		if known != nil && len(*known) >= shards {
			return *known
		}
		scopes := make([]*roster.Scope, shards)
		for i := range scopes {
			scopes[i] = roster.NewScope(a.selectors)
		}
		a.scopes.CompareAndSwap(known, &scopes)
	}
}

// selectorStates finds them by their selectors. One lives as long as some prepared query has it.
type selectorStates struct {
	mu     sync.Mutex
	byText map[string]weak.Pointer[selectorState]

	// A lookup has no prepared query, but a dashboard's variables repeat theirs. So the latest are kept here.
	lookedUp [64]*selectorState
	next     int
}

// ofLookup is like of. It keeps no selectors that may be large.
func (all *selectorStates) ofLookup(selectors [][]*labels.Matcher) *selectorState {
	var ready []roster.Selector
	for _, matchers := range selectors {
		ready = append(ready, roster.NewSelector(matchers))
	}
	if len(selectors) != 1 || meter.MayBeSlow(selectors[0]) {
		return &selectorState{selectors: ready}
	}
	state := all.of(ready)
	all.mu.Lock()
	defer all.mu.Unlock()
	if !slices.Contains(all.lookedUp[:], state) {
		all.lookedUp[all.next] = state
		all.next = (all.next + 1) % len(all.lookedUp)
	}
	return state
}

func (all *selectorStates) of(selectors []roster.Selector) *selectorState {
	text := forms.Digest(fmt.Sprint(selectors))
	all.mu.Lock()
	defer all.mu.Unlock()
	a := all.byText[text].Value()
	if a == nil {
		if all.byText == nil {
			all.byText = map[string]weak.Pointer[selectorState]{}
		}
		a = &selectorState{selectors: selectors}
		all.byText[text] = weak.Make(a)
	}
	return a
}

func (all *selectorStates) sweep() {
	var live []*selectorState
	all.mu.Lock()
	for text, pointer := range all.byText {
		if a := pointer.Value(); a != nil {
			live = append(live, a)
		} else {
			delete(all.byText, text)
		}
	}
	all.mu.Unlock()
	for _, a := range live {
		a.coverage.Sweep()
	}
}
