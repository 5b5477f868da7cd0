package rosterview_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
	"vouch/internal/roster/rosterview"
)

// presenceFrom has each producer's changes from a time on, but for those that are of no interest.
func presenceFrom(v *rosterview.View, position uint64, since int64, absentees bool) map[string]string {
	all := map[string]string{}
	v.Presence(position, since, 10_000, absentees, func(c *rosterview.Catalog, changes []rosterview.Change) {
		for i, change := range changes {
			from, until := max(change.At, since), int64(2*rostertest.Start)
			if i+1 < len(changes) {
				until = changes[i+1].At
			}
			if from < until && (change.State == rosterview.Absent || change.State == rosterview.Live && !absentees) {
				all[c.ID] += fmt.Sprintf("%v %d-%d; ", change.State, from-rostertest.Start, until-rostertest.Start)
			}
		}
	})
	return all
}

func TestAViewThatBeginsLateKnowsWhoWasPresent(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r, limits := roster.New("instance"), roster.DefaultLimits()
		limits.Retire = 2 * time.Minute
		whole, late := rosterview.NewMirror("instance"), rosterview.NewMirror("instance")
		follow := func(m *rosterview.Mirror) {
			deltas, _ := r.View().Deltas(nil, m.Position())
			for _, d := range deltas {
				if err := m.Apply(d); err != nil {
					t.Fatal(err)
				}
			}
		}
		var sends [6]bool
		for step := range int64(300) {
			now := rostertest.Start + 5000*step
			r.Begin(r.Position()+1, now)
			r.Tick(limits, false)
			for host := range sends {
				if sends[host] = sends[host] != (rng.IntN(15) == 0) || host == 0; sends[host] && step > 0 {
					rostertest.PushDescribed(r, now, labels.FromStrings("__name__", "m", "instance", fmt.Sprint("h", host)))
				}
			}
			r.Publish()
			follow(whole)
			if rng.IntN(30) == 0 {
				restarted, err := roster.Restore("instance", r.View().Prelude().AppendTo(r.AppendSilences(r.AppendLate(r.Checkpoint(), 0), nil)))
				if err != nil {
					t.Fatal(err)
				}
				r = restarted
				r.Publish()
			} else if rng.IntN(30) == 0 {
				late = rosterview.NewMirror("instance")
			}
			follow(late)
			since, absentees := now-rng.Int64N(rosterview.CutLife.Milliseconds()), rng.IntN(2) == 0
			want := presenceFrom(whole.Roster(), r.Position(), since, absentees)
			for i, v := range []*rosterview.View{r.View(), late.Roster()} {
				if got := presenceFrom(v, r.Position(), since, absentees); !maps.Equal(got, want) || v.LacksItsPast() || v.Remembers() > max(since, rostertest.Start) {
					t.Fatalf("seed %d, step %d: view %d remembers from %d, and has\n%v, want\n%v", seed, step, i, v.Remembers()-rostertest.Start, got, want)
				}
			}
		}
	}
}

func TestAViewThatLacksItsPastPassesThatOn(t *testing.T) {
	r, rng := roster.New("instance"), rand.New(rand.NewPCG(1, 0))
	for range 10 {
		churn(r, rng)
	}
	r, err := roster.Restore("instance", r.Checkpoint())
	if err != nil {
		t.Fatal(err)
	}
	r.Publish()
	m := rosterview.NewMirror("instance")
	snapshot, _ := r.View().Deltas(nil, 0)
	if err := m.Apply(snapshot[0]); err != nil || !r.View().LacksItsPast() || !m.Roster().LacksItsPast() {
		t.Errorf("a view takes its past for known: %v", err)
	}
}
