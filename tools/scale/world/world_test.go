package world

import (
	"math"
	"strings"
	"testing"
	"time"
)

func TestTheWholeFleetIsTheTarget(t *testing.T) {
	f := NewFleet(1, 1)
	expressions := map[string]bool{}
	for _, r := range f.Rules() {
		expressions[r.Expr] = true
	}
	if len(expressions) != 20_000 {
		t.Errorf("%d distinct rules", len(expressions))
	}
	viewers := map[Scope]int{}
	for _, d := range f.Dashboards() {
		viewers[d.Scope]++
		for _, p := range d.Panels {
			expressions[p.Expr] = true
		}
	}
	if hottest := viewers[Scope{"service", "service-0"}]; len(f.Dashboards()) != 3000 || len(expressions) < 30_000 || hottest < 150 {
		t.Errorf("%d dashboards, %d distinct expressions, and %d viewers of the hottest", len(f.Dashboards()), len(expressions), hottest)
	}
	var restarting, cut, stalled int
	for _, h := range f.Hosts(All) {
		now := time.Unix(1_800_000_000, 0)
		for count, is := range map[*int]bool{&restarting: h.Restarts(), &cut: h.Depot == f.CutDepot(), &stalled: h.StalledUntil(Schedule{}, now).After(now)} {
			if is {
				*count++
			}
		}
	}
	if len(Metrics)+1 != 225 || restarting != 1000 || cut < 70 || cut > 130 || stalled < 50 || stalled > 200 {
		t.Errorf("%d series a host; %d hosts restart, %d are cut off and %d are stalled", len(Metrics)+1, restarting, cut, stalled)
	}
}

func TestAnIncidentSilencesARegionAndOpensARush(t *testing.T) {
	f, s := NewFleet(1, 1), Schedule{Start: time.Unix(1_800_000_000, 0), Duration: time.Hour, Incident: time.Minute}
	silenced := func(after time.Duration) (n int) {
		for _, h := range f.Hosts(All) {
			if f.Silenced(h, s, s.Start.Add(after), 0) {
				n++
			}
		}
		return n
	}
	if before, dark, limping, after := silenced(0), silenced(2*time.Minute), silenced(200*time.Second), silenced(5*time.Minute); before > 200 || dark < 5500 || limping < 500 || limping > 1500 || after > 200 {
		t.Errorf("%d, %d, %d and %d hosts are silent", before, dark, limping, after)
	}
	rush := f.Rush()
	for _, d := range rush {
		if last := d.Panels[len(d.Panels)-2].Expr; !strings.Contains(last, d.fill("$")) {
			t.Fatalf("%s is not about %v", last, d.Scope)
		}
	}
	if len(rush) != 2000 {
		t.Errorf("the rush has %d dashboards", len(rush))
	}
}

func TestCountersFallOnlyWhenTheyReset(t *testing.T) {
	h, resets := NewFleet(1, 1).Host(17), 0
	for i := range Metrics {
		s := h.Series(&Metrics[i])
		for scrape := int64(3e8); scrape < 3e8+programLife; scrape++ {
			switch v := s.Value(scrape); {
			case math.IsNaN(v):
				t.Fatalf("%s%v is NaN", s.Name, s.labels)
			case s.kind <= gauge || v >= s.Value(scrape-1):
			case (scrape+s.offset)%s.life == 0:
				resets++
			default:
				t.Fatalf("%s%v falls at %d", s.Name, s.labels, scrape)
			}
		}
	}
	if resets < 80 {
		t.Errorf("only %d resets in a program's life", resets)
	}
}

func TestSharesCoverEverythingOnce(t *testing.T) {
	next := 0
	for i := range 7 {
		for n := range (Share{i, 7}).Of(100) {
			if n != next {
				t.Fatalf("share %d has %d, not %d", i, n, next)
			}
			next++
		}
	}
	if next != 100 {
		t.Errorf("the shares end at %d", next)
	}
}
