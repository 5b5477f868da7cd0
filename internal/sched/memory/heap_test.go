package memory

import (
	"slices"
	"testing"
	"time"
)

func TestReadersCannotBringAServerToRefuseSeries(t *testing.T) {
	const size = Size(1 << 40) // so that the test's own heap is nothing
	percent := size.heap() / 100
	for _, c := range []struct {
		series, caches int64
		refuses        bool
	}{{35, 35, false}, {45, 35, true}, {55, 0, false}, {55, 10, true}} {
		k := HeapMonitor{Size: size, Account: func() Account { return Account{} }}
		k.kept.Store((c.series + c.caches) * percent)
		k.caches.Store(c.caches * percent)
		if got := k.Pressing() > size.HardLimit(); got != c.refuses {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}

func TestSetsAndRulesLeaveLessRoomForSeries(t *testing.T) {
	const size = Size(1 << 40)
	percent := size.heap() / 100
	for defined, refuses := range map[int64]bool{0: false, 30: true} { // The same bytes are first those of learned queries and their patterns.
		k := HeapMonitor{Size: size, Account: func() Account {
			return Account{Summaries: 10 * percent, Plan: 20 * percent, Shared: 10 * percent, Defined: defined * percent}
		}}
		k.kept.Store((25 + 40) * percent)
		k.caches.Store(k.Account().caches())
		if got := k.Pressing() > size.HardLimit(); got != refuses {
			t.Errorf("with %d%% for sets and rules: got %t", defined, got)
		}
	}
}

func TestARequestCountsUntilACollectionHasRunWithoutIt(t *testing.T) {
	var p requestPeak
	for i, c := range []struct{ collections, held, want int64 }{{1, 0, 0}, {1, 500, 500}, {2, 0, 500}, {2, 7, 500}, {3, 0, 7}, {4, 0, 0}} {
		if got := p.note(float64(c.collections), c.held); got != c.want {
			t.Errorf("at look %d: %d, want %d", i, got, c.want)
		}
	}
}

func TestServersCollectTogetherWheneverTheyStarted(t *testing.T) {
	const step = 15 * time.Second
	minute := time.Unix(1_800_000_000, 0)
	for _, c := range []struct {
		gib     float64
		started time.Duration
		want    []int // seconds into the minute
	}{
		{7, 0, []int{10, 25}},
		{2, 4 * time.Second, []int{10, 25}},
		{1.2, time.Second, []int{2, 10, 17, 25}},
		{0.1, 9 * time.Second, []int{10, 13, 17, 21, 25, 28}},
	} {
		p := pacer{step: step, looked: minute.Add(c.started)}
		var got []int
		for now := p.looked; now.Before(minute.Add(2 * step)); now = now.Add(lookEvery) {
			if p.isOnBeat(now, c.gib*(1<<30)) {
				got = append(got, int(now.Sub(minute).Seconds()))
			}
			p.looked = now
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("with %g GiB it collects at %v s, want %v", c.gib, got, c.want)
		}
	}
}
