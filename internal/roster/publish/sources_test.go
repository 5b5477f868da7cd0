package publish_test

import (
	"slices"
	"testing"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// pushes returns a lane's values of a target's first counter, with no up.
func pushes(lane publish.Lane, from, until, every int64) []message {
	return slices.DeleteFunc(scrapes(lane, from, until, every), func(m message) bool { return m.column != 0 })
}

func TestSourcesThatWriteByTurnsConflict(t *testing.T) {
	f := func(name string, scraper bool, other []message, want bool) {
		t.Helper()
		p, first := newTarget(), scrapes(0, 0, 200, 10)
		p.senders[1] = &batch.Batch{Producer: "h"}
		if !scraper {
			first, p.senders = pushes(0, 0, 200, 10), [2]*batch.Batch{{Producer: "h", Stream: 1}, {Producer: "h", Stream: 2}}
		}
		p.play(append(first, other...))
		if p.hasConflict() != want || len(p.values(0)) != 20+len(other) {
			t.Errorf("%s: named for %v, %d published", name, p.named(), len(p.values(0)))
		}
		from := other[0].T
		if scraper && want { // Two pushes into a scraped series are strays, which are no conflict.
			from = other[2].T
		}
		for at := from; want && at < 200*second; at += second {
			if p.isClean(0, at) {
				t.Fatalf("%s: clean at %d, named for %v", name, at, p.named())
			}
		}
	}
	f("two resources", false, pushes(1, 53, 200, 10), true)
	f("a slower resource", false, pushes(1, 53, 200, 60), true)
	f("a successor", false, pushes(1, 203, 400, 10), false)
	f("a pusher beside a scraper", true, pushes(1, 53, 200, 10), true)
	f("one stray push", true, pushes(1, 53, 54, 10), false)
}

func TestALateValueIsNamedUntilItIsPublished(t *testing.T) {
	for phase := int64(1); phase < 10; phase++ {
		for _, until := range []int64{200, 210, 230} {
			p := newTarget()
			p.play(append(scrapes(0, 0, 200, 10), heldUp(scrapes(1, 20+phase, until, 10), 190, 250)...))
			for p.now < 400*second {
				p.record(p.now+second, nil)
			}
			if values := p.values(0); p.changes > 0 || values[len(values)-1].T <= (until-20)*second {
				t.Errorf("%d s apart, until %d: %d clean answers change, and %v is published", phase, until, p.changes, values[19:])
			}
		}
	}
}

func (p *producer) hasConflict() bool {
	for _, host := range p.mirror.Roster().Members(nil) {
		if slices.ContainsFunc(host.Catalog.Absences(), func(a *absence.Absence) bool { return a.Reason == absence.Conflict }) {
			return true
		}
	}
	return false
}
