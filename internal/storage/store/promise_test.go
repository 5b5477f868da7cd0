package store

import (
	"testing"
	"time"

	"vouch/internal/storage/mirror"
)

func TestAReadNeedsEveryPromiseFromBeforeItAndNoOther(t *testing.T) {
	var p promises
	const given = 2 * mostPromises
	for n := range uint64(given) { // Position 10 at 1 s, 20 at 2 s, and so on.
		p.add(10*n+10, time.Duration(n+1)*time.Second)
		p.add(10*n, time.Duration(n+1)*time.Second)
	}
	for asked := range uint64(given + 1) {
		at := time.Duration(asked) * time.Second
		if asked > 0 && p.areKept(10*asked-1, at) {
			t.Fatalf("position %d will do at %s", 10*asked-1, at)
		}
		if isToldApart := asked > given-mostPromises; isToldApart && !p.areKept(10*asked, at) {
			t.Fatalf("position %d will not do at %s", 10*asked, at)
		}
	}
}

func TestAMirrorThatOwesAPositionTurnsToTheOwnerThatHasIt(t *testing.T) {
	const promised = 10 * time.Second
	for name, c := range map[string]struct {
		owner     string
		position  uint64
		since, at time.Duration
		turns     bool
	}{
		"its owner is slow":      {"slow", 69, 0, promised + longestOwed, true},
		"it is only just behind": {"slow", 69, 0, promised + longestOwed/2, false},
		"it has the position":    {"slow", 70, 0, promised + longestOwed, false},
		"its feed is new":        {"slow", 69, promised, promised + longestOwed, false},
		"the asker feeds it":     {"asker", 69, 0, promised + longestOwed, false},
	} {
		w := &watcher{handle: new(handle), Shard: mirror.Frozen(mirror.Config{}, nil, c.position)}
		abandoned := false
		w.feed.Store(&feed{c.owner, c.since, func(error) { abandoned = true }})
		w.handle.promises.add(70, promised)
		w.turnIfBehind("asker", c.at)
		if next := w.ahead.Load(); abandoned != c.turns || (next != nil) != c.turns {
			t.Errorf("%s: abandoned %v, for %v", name, abandoned, next)
		}
	}
}
