package query

import (
	"fmt"
	"sync"
	"sync/atomic"
	"weak"

	"vouch/internal/query/coverage"
	"vouch/internal/storage/roster"
)

// A selectorState is what the queries with the same selectors know about their producers. Rules that differ
// in a window or a threshold have the same, and so do a panel and every one-off variation on it.
type selectorState struct {
	selectors []roster.Selector
	scopes    atomic.Pointer[[]*roster.Scope] // by shard
	coverage  coverage.Cache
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
}

func (all *selectorStates) of(selectors []roster.Selector) *selectorState {
	text := digest(fmt.Sprint(selectors))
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
