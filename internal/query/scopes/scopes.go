// Package scopes shares what is known about producers among the queries that have the same selectors.
package scopes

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
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
)

// A State is what the queries with the same selectors know about their producers. Rules that differ
// in a window or a threshold have the same, and so do a panel and every one-off variation on it.
type State struct {
	Selectors []rosterview.Selector
	scopes    atomic.Pointer[[]*rosterview.Scope] // by shard
	Coverage  coverage.Cache
	Wording   wording.Memory
}

func (a *State) ByShard(shards int) []*rosterview.Scope {
	for {
		known := a.scopes.Load()
		if known != nil && len(*known) >= shards {
			return *known
		}
		scopes := make([]*rosterview.Scope, shards)
		for i := range scopes {
			scopes[i] = rosterview.NewScope(a.Selectors)
		}
		a.scopes.CompareAndSwap(known, &scopes)
	}
}

// States finds them by their selectors. One lives as long as some prepared query has it.
type States struct {
	mu     sync.Mutex
	byText map[string]weak.Pointer[State]

	// A lookup has no prepared query, but a dashboard's variables repeat theirs. So the latest are kept here.
	lookedUp [64]*State
	next     int
}

// OfLookup is like Of. It keeps no selectors that may be large.
func (all *States) OfLookup(selectors [][]*labels.Matcher) *State {
	var ready []rosterview.Selector
	for _, matchers := range selectors {
		ready = append(ready, rosterview.NewSelector(matchers))
	}
	if len(selectors) != 1 || meter.MayBeSlow(selectors[0]) {
		return &State{Selectors: ready}
	}
	state := all.Of(ready)
	all.mu.Lock()
	defer all.mu.Unlock()
	if !slices.Contains(all.lookedUp[:], state) {
		all.lookedUp[all.next] = state
		all.next = (all.next + 1) % len(all.lookedUp)
	}
	return state
}

func (all *States) Of(selectors []rosterview.Selector) *State {
	text := forms.Digest(fmt.Sprint(selectors))
	all.mu.Lock()
	defer all.mu.Unlock()
	a := all.byText[text].Value()
	if a == nil {
		if all.byText == nil {
			all.byText = map[string]weak.Pointer[State]{}
		}
		a = &State{Selectors: selectors}
		all.byText[text] = weak.Make(a)
	}
	return a
}

func (all *States) Sweep() {
	var live []*State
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
		a.Coverage.Sweep()
	}
}
