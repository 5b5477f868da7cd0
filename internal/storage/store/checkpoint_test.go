package store

import (
	"slices"
	"testing"
	"time"

	"vouch/internal/storage/rawstore"
)

func TestABurstBringsTheNextCheckpointForward(t *testing.T) {
	db, _, err := rawstore.Open(rawstore.Config{Dir: t.TempDir(), ProducerLabel: "instance"})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	c := newCheckpointer(&replica{store: &Store{cfg: Config{CheckpointEvery: 8 * time.Hour}}}, db, nil)
	for _, samples := range []int{leastBurst, leastBurst + 1, 0, leastBurst + 1} {
		c.schedule()
		c.samples += samples
		if err := c.startIfDue(); err != nil {
			t.Fatal(err)
		}
		if wait := c.due - now(); (wait < 2*time.Hour) != (samples > leastBurst) {
			t.Errorf("after %d samples, it is due in %v", samples, wait)
		}
	}
}

func TestSoDoesABackfillButNotTheStepsAfterIt(t *testing.T) {
	db, _, err := rawstore.Open(rawstore.Config{Dir: t.TempDir(), ProducerLabel: "instance"})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	c := newCheckpointer(&replica{store: &Store{cfg: Config{CheckpointEvery: 8 * time.Hour}}}, db, nil)
	for _, then := range []struct {
		bytes   int64
		isEarly bool
	}{{1000, false}, {10 << 20, true}, {12 << 20, false}, {40 << 20, true}} {
		c.schedule()
		c.replica.summarized.Store(then.bytes)
		if err := c.startIfDue(); err != nil {
			t.Fatal(err)
		}
		if wait := c.due - now(); (wait < 2*time.Hour) != then.isEarly {
			t.Errorf("with %d bytes of summaries, it is due in %v", then.bytes, wait)
		}
	}
}

func TestSomeOwnerOfEachShardHasLittleToReplay(t *testing.T) {
	const period = 2 * time.Minute
	owners, began := []string{"a", "b", "c"}, time.Unix(1_800_000_007, 0)
	for shard := range 16 {
		var saves []time.Time
		for i, name := range owners {
			for at := began.Add(time.Duration(i) * 17 * time.Second); at.Before(began.Add(time.Hour)); {
				wait := untilPhase(at, checkpointPhase(shard, owners, name), period)
				if wait < period/2 || wait >= period*3/2 {
					t.Fatalf("%s waits for %v", name, wait)
				}
				saves = append(saves, at.Add(wait))
				at = at.Add(wait + 30*time.Millisecond) // It starts a little late.
			}
		}
		slices.SortFunc(saves, time.Time.Compare)
		for i := len(owners); i < len(saves)-len(owners); i++ {
			if gap := saves[i].Sub(saves[i-1]); gap > period/3+time.Second {
				t.Fatalf("no owner saves shard %d for %v", shard, gap)
			}
		}
	}
}
