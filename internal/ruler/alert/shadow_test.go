package alert

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler/rule"
)

// The oracle is a twin that was never in the shadow, and is given the same decisions.
func TestTheShadowDecidesAlikeAndThenPagesOnceForWhatFires(t *testing.T) {
	const step, began = 10_000, 1_000_000
	pagedOnLeaving := 0
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		spec := rule.Spec{Name: "A", Expr: "x", For: step * rng.Int64N(3), KeepFiringFor: step * rng.Int64N(3)}
		apply := func(l *Ledger, now int64, r Record) Effects { return l.Apply(l.Position+1, now, &r) }
		load := func(l *Ledger, now int64, shadow bool) Effects {
			file := rule.File{Shadow: shadow, Groups: []rule.Group{{Name: "g", Interval: step, Rules: []rule.Spec{spec}}}}
			e := Edit{Basis: l.Edited(), Put: map[string]rule.File{"f": file}}
			e.Against(l.Rules())
			return apply(l, now, Record{Edit: &e})
		}
		l, twin := NewLedger(), NewLedger()
		load(l, began, true)
		load(twin, began, false)
		id, leaves := l.Rules().Rules[0].ID, began+step*(1+rng.Int64N(30))
		told := map[string]bool{} // that it fires
		for now := int64(began + step); now <= began+40*step; now += step {
			if now == leaves && len(load(l, now-1, false).Notify) > 0 {
				t.Fatalf("seed %d: the edit itself notifies", seed)
			}
			if rng.IntN(5) == 0 { // a restart
				snapshot, _ := json.Marshal(l)
				l = NewLedger()
				if err := json.Unmarshal(snapshot, l); err != nil {
					t.Fatal(err)
				}
				l.Restored()
			}
			d := Decision{Rule: id, After: now - step, Step: now}
			for _, host := range []string{"a", "b", "c"} {
				switch i := (Instance{Labels: labels.FromStrings("host", host)}); rng.IntN(5) {
				case 0:
				case 1:
					d.Unknown, d.Withheld = append(d.Unknown, i.Key()), true
				default:
					d.True = append(d.True, i)
				}
			}
			apply(twin, now, Record{Decisions: Decisions{d}})
			for _, o := range apply(l, now, Record{Decisions: Decisions{d}}).Notify {
				if fires := o.EndedAt == 0; now < leaves || told[o.Key()] == fires {
					t.Fatalf("seed %d: it leaves at %d, and at %d notifies of %+v", seed, leaves, now, o)
				}
				told[o.Key()] = o.EndedAt == 0
				if o.EndedAt == 0 && o.FiredAt < leaves {
					pagedOnLeaving++
				}
			}
			if now < leaves && (l.Outbox.Raised != 0 || l.UnknownRules(now+10*UnknownAfter).Cause != "") {
				t.Fatalf("seed %d: at %d the shadow has something to send: %+v", seed, now, l.Outbox)
			}
			ours, theirs := l.States[id].Alerts, twin.States[id].Alerts
			if len(ours) != len(theirs) {
				t.Fatalf("seed %d: at %d it has %+v, and its twin %+v", seed, now, ours, theirs)
			}
			for i, a := range theirs {
				pages := a.Pages() && now >= leaves
				if ours[i].FiredAt != a.FiredAt || ours[i].Pages() != pages || told[a.Key()] != pages {
					t.Fatalf("seed %d: it leaves at %d, and at %d has %+v for its twin's %+v; told: %v", seed, leaves, now, ours[i], a, told)
				}
			}
		}
	}
	if pagedOnLeaving == 0 {
		t.Error("nothing was firing when a rule left the shadow")
	}
}
