package rosterview_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

func selector(pairs ...string) rosterview.Selector {
	var matchers []*labels.Matcher
	for pair := range slices.Chunk(pairs, 2) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, pair[0], pair[1]))
	}
	return rosterview.NewSelector(matchers)
}

func describe(absent []rosterview.Absentee, complete []*rosterview.Catalog) (lines []string) {
	for _, a := range absent {
		state, only := a.Describe()
		lines = append(lines, fmt.Sprint(a.ID, a.State, a.Through, a.Delay, a.Gone, state, only, a.Missing))
	}
	var ids []string
	for _, c := range complete {
		ids = append(ids, c.ID)
	}
	slices.Sort(ids)
	return append(lines, ids...)
}

// The scopes last, and share shared scopes, while they are read at new and old positions with all sorts of demands.
func FuzzACompletenessIsThatOfItsNaiveTwin(f *testing.F) {
	for seed := range uint64(24) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		fleet, calm := rostertest.New(rng, 1, 3+rng.IntN(60)), 20+rng.IntN(300)
		r := fleet.Rosters[0]
		queries := [][]rosterview.Selector{
			{selector()}, {selector("__name__", "up")}, {selector("__name__", "x")}, {selector("__name__", "z")}, {selector("code", "500")},
			{selector("__name__", "y", "depot", "d1")}, {selector("instance", "h1"), selector("code", "201")},
		}
		var scopes []*rosterview.Scope
		for _, q := range queries {
			scopes = append(scopes, rosterview.NewScope(q))
		}
		for step := range 300 + 900*(seed%8/7) { // Series are forgotten only after a quarter of an hour.
			fleet.Step(calm)
			for i := rng.IntN(6); i > 0 && (step < 300 || step > 800); i-- {
				q, position := rng.IntN(len(queries)), r.Position()-min(r.Position()-1, []uint64{0, 0, 0, 1, 2, 40}[rng.IntN(6)])
				compare(t, rng, r, queries[q], scopes[q], position, fleet.Now)
			}
		}
	})
}

func compare(t *testing.T, rng *rand.Rand, r *roster.Roster, q []rosterview.Selector, scope *rosterview.Scope, position uint64, now int64) {
	d := rosterview.Demand{Reads: batch.Span{From: now - rng.Int64N(400_000)}, Time: now - rng.Int64N(20_000), Staleness: 60_000}
	d.Reads.To = d.Reads.From + 1 + rng.Int64N(now-d.Reads.From+1)
	if position > 150 && rng.IntN(10) == 0 {
		d.Staleness = rng.Int64N(30_000)
	}
	var got rosterview.Completeness
	got.Reset()
	if _, err := r.View().Read(scope, position, d, &got); err != nil {
		t.Fatal(err)
	}
	want := r.View().NaiveRead(q, position, d)
	if rng.IntN(3) > 0 {
		windows := batch.Span{From: d.Reads.From + rng.Int64N(d.Reads.To-d.Reads.From), To: d.Reads.To}
		first := windows.From + rng.Int64N(windows.To-windows.From)
		got.Narrow(windows, first)
		want.Narrow(windows, first)
	}
	slices.SortFunc(want.Absent, func(a, b rosterview.Absentee) int { return strings.Compare(a.ID, b.ID) })
	after := position - rng.Uint64N(min(position, 30))
	g := fmt.Sprintln(got.Watermark, got.Required, got.Repaired, got.Unsummarized, got.Count(), r.View().FirstRevised(scope, after),
		describe(slices.Collect(got.Absent), slices.Collect(got.Complete())))
	w := fmt.Sprintln(want.Watermark, want.Required, want.Repaired, want.Unsummarized, len(want.Absent), r.View().NaiveFirstRevised(q, after),
		describe(want.Absent, want.Complete))
	if g != w {
		t.Fatalf("%v at %d of %d, %+v:\n got %s\nwant %s", q, position, r.Position(), d, g, w)
	}
	if n := got.Graded; n[0]+n[1]+n[2] != got.Required || slices.Min(n[:]) < 0 {
		t.Fatalf("%v at %d: %d are required, but by grade %v", q, position, got.Required, n)
	}
	if got.Watermark >= d.Time && position == r.Position() && !r.View().Await(scope, position, d.Time, d.Staleness) && !strings.Contains(g, "absent") {
		t.Fatalf("%v at %d: a rule would wait, though it is complete", q, position)
	}
}

// A scope remembers the places of only a few series. Here it selects more, and those that are missing are anywhere among them.
func TestAnAbsenceOfOneAmongManySelectedSeriesIsSeen(t *testing.T) {
	rng, r, now := rand.New(rand.NewPCG(1, 0)), roster.New("instance"), int64(rostertest.Start)
	queries := [][]rosterview.Selector{{selector("__name__", "x")}, {selector("__name__", "y"), selector("code", "58")}}
	scopes := []*rosterview.Scope{rosterview.NewScope(queries[0]), rosterview.NewScope(queries[1])}
	for step := range 200 {
		now += 2000
		r.Begin(r.Position()+1, now)
		r.Tick(roster.DefaultLimits(), false)
		for host := step % 5; host < 10; host += 5 {
			var series []labels.Labels
			for code := range 60 {
				if step < 20 || code != (7*host+step/20*13)%90 {
					series = append(series, labels.FromStrings("__name__", []string{"y", "x", "x", "z"}[code%4], "code", fmt.Sprint(code), "instance", fmt.Sprint(host)))
				}
			}
			rostertest.Push(r, now, series, rostertest.One)
		}
		r.Publish()
		for i, q := range queries {
			compare(t, rng, r, q, scopes[i], r.Position(), now)
		}
	}
}

// The served position and the cuts move on, and now and then back, as they do in a drain.
func TestAScopeThatFollowsTheServedPositionReadsAsANewOne(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	fleet, q := rostertest.New(rng, 1, 80), []rosterview.Selector{selector("__name__", "x")}
	r, scope, served, catchingUp := fleet.Rosters[0], rosterview.NewScope(q), uint64(1), 0
	read := func(s *rosterview.Scope, position uint64) string {
		d := rosterview.Demand{Reads: batch.Span{From: fleet.Now - 300_000, To: fleet.Now}, Time: fleet.Now, Staleness: 60_000, Served: served}
		got := rosterview.Completeness{Watermark: batch.Forever}
		_, err := r.View().Read(s, position, d, &got)
		return fmt.Sprintln(err, got.Watermark, got.Required, got.Repaired, describe(slices.Collect(got.Absent), slices.Collect(got.Complete())))
	}
	for step := range 400 {
		fleet.Step(40)
		for i := 0; step > 30 && i < 2; i++ {
			position := r.Position() - []uint64{0, 0, 0, 1, 3}[rng.IntN(5)]
			if rng.IntN(3) == 0 {
				served = r.Position() - 4 - rng.Uint64N(16)
			}
			got, want := read(scope, position), read(r.View().Unshared(q), position)
			if got != want {
				t.Fatalf("at %d of %d, served to %d:\n got %s\nwant %s", position, r.Position(), served, got, want)
			}
			catchingUp += strings.Count(want, rosterview.CatchingUp)
		}
	}
	if catchingUp == 0 {
		t.Error("nobody was ever catching up")
	}
}

func TestAnOldCutDoesNotSeeAMemberWhoseSeriesWereForgottenAndCameAgain(t *testing.T) {
	r, limits, q := roster.New("instance"), roster.DefaultLimits(), []rosterview.Selector{selector("__name__", "x")}
	limits.Late, limits.Retire = time.Minute, time.Minute
	x, scope, now := []labels.Labels{labels.FromStrings("__name__", "x", "instance", "a")}, rosterview.NewScope(q), int64(rostertest.Start)
	for step := range 1400 {
		now += 2000
		r.Begin(r.Position()+1, now)
		r.Tick(limits, false)
		if step == 0 || step == 1399 {
			rostertest.Push(r, now, x, rostertest.One)
		}
		for _, id := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} { // With fewer, the scope would start afresh.
			rostertest.Push(r, now, []labels.Labels{labels.FromStrings("__name__", "y", "instance", id)}, rostertest.One)
		}
		r.Publish()
		if step == 0 {
			scope.Size(r.View())
		}
	}
	compare(t, rand.New(rand.NewPCG(1, 0)), r, q, scope, r.Position()-1, now)
}

func TestReadersShareASharedScopeWhileTheRosterMovesOn(t *testing.T) {
	fleet := rostertest.New(rand.New(rand.NewPCG(1, 0)), 1, 60)
	r, d := fleet.Rosters[0], rosterview.Demand{Reads: batch.Span{From: batch.Never, To: batch.Forever}, Time: batch.Forever, Staleness: 60_000}
	positions := make(chan uint64, 8)
	var readers sync.WaitGroup
	for _, name := range []string{"x", "up"} {
		q := []rosterview.Selector{selector("__name__", name)}
		scope := rosterview.NewScope(q)
		for range 2 {
			readers.Go(func() {
				for position := range positions {
					got := rosterview.Completeness{Watermark: batch.Forever}
					_, err := r.View().Read(scope, position, d, &got)
					r.View().FirstRevised(scope, position)
					want := r.View().NaiveRead(q, position, d)
					if err != nil || got.Watermark != want.Watermark || got.Required != want.Required || len(slices.Collect(got.Absent)) != len(want.Absent) {
						t.Errorf("%s at %d: %+v, %v, want %+v", name, position, got, err, want)
					}
				}
			})
		}
	}
	for range 300 {
		fleet.Step(100)
		for range 4 {
			positions <- r.Position()
		}
	}
	close(positions)
	readers.Wait()
}
