package store

import (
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
