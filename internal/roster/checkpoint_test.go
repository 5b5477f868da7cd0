package roster

import (
	"bytes"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// exercise applies a few records of each kind, and reads the roster as a query would.
func exercise(r *Roster, now int64) {
	for i, kind := range []batch.Kind{batch.Open, batch.Sequenced, batch.Push, batch.Push, batch.Resend} {
		t := now + int64(i)*20_000
		b := batch.Batch{Producer: "a", Kind: kind, Epoch: 1, Seq: 1, Seal: t, Lost: []batch.Span{{From: t - 9, To: t}}, Metadata: []batch.Metadata{{Metric: "x"}}}
		b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a"), []promql.FPoint{{T: t, F: 1}}, nil)
		r.Begin(r.Position()+1, t)
		admit(r, &b, testStore{})
		r.Publish()
	}
	scope := rosterview.NewScope([]rosterview.Selector{rosterview.NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "x")})})
	_, _ = r.View().Read(scope, r.Position()-1, rosterview.Demand{Reads: batch.Span{From: 0, To: now}}, new(rosterview.Completeness)) // It may have expired.
	scope.Size(r.View())
	for _, m := range r.View().Members(nil) {
		_ = m.State.String()
	}
}

// FuzzRestore holds that whatever Restore accepts is a roster that works, and that it loses nothing.
func FuzzRestore(f *testing.F) {
	const now = 1_800_000_000_000
	r := New("instance")
	f.Add(r.Checkpoint())
	exercise(r, now)
	f.Add(r.Checkpoint())
	f.Fuzz(func(t *testing.T, checkpoint []byte) {
		r, err := Restore("instance", checkpoint)
		if err != nil {
			return
		}
		r.Publish()
		again, err := Restore("instance", r.Checkpoint())
		if err != nil {
			t.Fatalf("its own checkpoint is refused: %v", err)
		}
		again.Publish()
		exercise(r, now+100_000)
		exercise(again, now+100_000)
		if !bytes.Equal(r.Checkpoint(), again.Checkpoint()) {
			t.Fatal("a roster and its restored copy have drifted apart")
		}
	})
}
