package vitals

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// A patient is one server of three, of which only the disks are timed.
type patient struct {
	judge   Judge
	disks   [3]Window
	verdict string
	changes int
}

func (p *patient) pass(seconds int, own, first, second time.Duration) {
	for range seconds {
		var signs []Signs
		for i, took := range []time.Duration{own, first, second} {
			p.disks[i].Add(took)
			signs = append(signs, Signs{Disk: p.disks[i].Close()})
		}
		verdict := p.judge.Verdict(p.verdict, signs[0], signs[1:])
		if verdict != p.verdict {
			p.changes++
		}
		p.verdict = verdict
	}
}

func TestWhoIsSlow(t *testing.T) {
	for what, c := range map[string]struct {
		seconds            int
		own, first, second time.Duration
		want               string
	}{
		"one disk of three":       {6, 800 * ms, 3 * ms, 3 * ms, "disk"},
		"a little, for long":      {12, 120 * ms, 3 * ms, 3 * ms, "disk"},
		"all three":               {60, 800 * ms, 700 * ms, 600 * ms, ""},
		"two of three":            {60, 800 * ms, 3 * ms, 600 * ms, ""},
		"thirty times, but quick": {60, 30 * ms, ms, ms, ""},
		"one stall":               {2, time.Minute, 3 * ms, 3 * ms, ""},
	} {
		var p patient
		p.pass(20, 3*ms, 3*ms, 3*ms)
		p.pass(c.seconds, c.own, c.first, c.second)
		if p.verdict != c.want {
			t.Errorf("%s: the verdict is %q", what, p.verdict)
		}
		p.pass(windowSeconds+leastRest, 3*ms, 3*ms, 3*ms)
		if p.verdict != "" || c.want == "" && p.changes > 0 {
			t.Errorf("%s: afterwards it is %q, and has changed %d times", what, p.verdict, p.changes)
		}
	}
}

func TestAServerAtTheLimitStaysSlow(t *testing.T) {
	var p patient
	for range 20 {
		p.pass(60, 100*ms, 3*ms, 3*ms)
		p.pass(60, 70*ms, 3*ms, 3*ms)
	}
	if p.changes != 1 {
		t.Errorf("the verdict has changed %d times", p.changes)
	}
}

func TestAServerThatIsSlowOnlyAtWorkIsTriedLessAndLessOften(t *testing.T) {
	var p patient
	for range 3600 {
		if p.verdict == "" {
			p.pass(1, 800*ms, 3*ms, 3*ms)
		} else {
			p.pass(1, 3*ms, 3*ms, 3*ms)
		}
	}
	if tries := p.changes / 2; tries < 5 || tries > 8 {
		t.Errorf("it was tried %d times in an hour", tries)
	}
	p.pass(leastRest, 3*ms, 500*ms, 500*ms)
	if p.verdict != "" {
		t.Error("it rests on while the others are slow")
	}
}
