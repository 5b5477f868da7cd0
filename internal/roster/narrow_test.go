package roster

import (
	"bytes"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

func pushedBy(producers ...string) *Roster {
	r := New("instance")
	for t := int64(1_800_000_000_000); r.Position() < 5; t += 15_000 {
		r.Begin(r.Position()+1, t)
		for _, id := range producers {
			b := batch.Batch{Producer: id, Kind: batch.Push}
			b.Samples.Add(labels.FromStrings("__name__", "x", "instance", id), []promql.FPoint{{T: t, F: 1}}, nil)
			admit(r, &b, testStore{})
		}
		r.Publish()
	}
	return r
}

func narrowed(t *testing.T, r *Roster, to ...string) *Roster {
	t.Helper()
	r, err := Restore("instance", r.Checkpoint())
	if err != nil {
		t.Fatal(err)
	}
	checkpoint, err := r.Narrow(func(id string) bool { return slices.Contains(to, id) }, " too")
	if err == nil {
		r, err = Restore("instance", checkpoint)
	}
	if err != nil {
		t.Fatal(err)
	}
	r.Publish()
	return r
}

func TestANarrowedRosterIsOneThatNeverHadTheOthers(t *testing.T) {
	if !bytes.Equal(narrowed(t, pushedBy("a", "b", "c", "d"), "b", "d").Checkpoint(), pushedBy("b", "d").Checkpoint()) {
		t.Error("their checkpoints differ")
	}
}

func TestEveryPartOfARosterKeepsTheStandIn(t *testing.T) {
	r := pushedBy("a", "b")
	id := r.standInFor("c").ID
	if kept := narrowed(t, r, "b").standIn; kept == nil || kept.ID != id+" too" {
		t.Errorf("the stand-in is %v", kept)
	}
}
