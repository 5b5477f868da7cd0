package slabs_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

var everyKind = []string{`sum by (n) (rate(x[1m]))`, `max by (n) (x)`, `min(x)`, `count(x > 50)`, `stddev(x)`, `x > 90`, `sum by (instance) (x)`, `count_values("v", x)`}

// pushRandomly has some of 200 hosts send a sample each.
func (f fleet) pushRandomly(rng *rand.Rand, hosts int, at int64) {
	var text strings.Builder
	for _, host := range rng.Perm(200)[:hosts] {
		fmt.Fprintf(&text, "x{instance=\"r%d\",n=\"r%d\"} %d\n", host, host%7, rng.IntN(100))
	}
	f.Push(querytest.Series(f.t, at, time.Second, text.String())...)
}

func (f fleet) scrapeRandomly(rng *rand.Rand) {
	f.pushRandomly(rng, 200, f.Now()+12_000)
	f.scrape()
}

func panels(exprs []string) (all []plan.Query) {
	for _, expr := range exprs {
		all = append(all, panel(expr))
	}
	return all
}

func TestJobsOnSeveralCoresGiveWhatTheSamplesDo(t *testing.T) {
	f, rng := newFleet(t), rand.New(rand.NewPCG(1, 1))
	f.summaries().SetHelp(slabs.Help{Turns: turns.New(4, 4, nil)})
	f.summaries().LetWorkTake(time.Millisecond)
	f.SetPlan(panels(everyKind)...)
	for round := range 12 {
		f.scrapeRandomly(rng)
		if round < 6 {
			continue
		}
		f.Backfill()
		f.pushRandomly(rng, 20+rng.IntN(90), f.Now()-(1+rng.Int64N(3))*step-1000+int64(round))
		for _, expr := range everyKind {
			f.expectRight(expr)
		}
	}
	if c := f.summaries().Counts(); c.Repairs == 0 || c.Rebuilds == 0 {
		t.Errorf("the counts are %+v", c)
	}
}

// Late samples and new steps come in turn, with no round in between. So a view's stale steps hold at many positions.
func TestOneJobRepairsStepsOfManyPositions(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, rng := newFleet(t, panels(everyKind)...), rand.New(rand.NewPCG(seed, 3))
			for range 6 {
				f.scrapeRandomly(rng)
			}
			f.Backfill()
			for turn := range int64(16) {
				f.scrapeRandomly(rng)
				err := f.summaries().NewSteps().Do()
				f.pushRandomly(rng, 1+rng.IntN(20), f.Now()-(1+rng.Int64N(4))*step-1000+turn)
				if turn%8 == 7 { // At the other checks, the readers mend.
					err = errors.Join(err, f.summaries().Round().Do())
				}
				if err != nil {
					t.Fatal(err)
				}
				for i := 0; turn%4 == 3 && i < len(everyKind); i++ {
					f.expectRight(everyKind[i])
				}
			}
		})
	}
}

func TestALateProducerIsEvaluatedAfreshOnceHoweverManyPositionsItsStepsHave(t *testing.T) {
	const expr = `sum(sum_over_time(x[5m]))`
	f := newFleet(t, panel(expr))
	for i := range int64(3) {
		f.pushLate(1, 5*step+1000+i)
		f.scrape()
		if err := f.summaries().NewSteps().Do(); err != nil {
			t.Fatal(err)
		}
	}
	if n := f.round(); n != 1+3 {
		t.Errorf("it took %d evaluations, want one as it is and one for each of three positions", n)
	}
	f.expectRight(expr)
}

// Between two saves, views leave the plan and come back, and samples come late or are deleted, with or without a repair.
func TestAFileOfManySavesIsRightWhereverItIsCutOff(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			exprs := everyKind[:3]
			f, rng := newFleet(t, panels(exprs)...), rand.New(rand.NewPCG(seed, 2))
			var file bytes.Buffer
			err := f.summaries().Save(&file, "", noHorizon)
			for range 8 {
				if rng.IntN(2) == 0 {
					f.scrape()
				}
				f.SetPlan(panels(exprs[rng.IntN(2):])...)
				f.pushLate(rng.IntN(10), step+3001+rng.Int64N(10_000))
				if rng.IntN(6) == 0 {
					f.Delete(fmt.Sprintf(`x{n="%d"}`, 2+rng.IntN(8)), batch.Span{From: f.Now() - 3*step, To: f.Now() - 2*step})
				}
				if rng.IntN(3) > 0 {
					f.Backfill()
				}
				err = errors.Join(err, f.summaries().SaveChanges(&file, noHorizon))
			}
			if err != nil {
				t.Fatal(err)
			}
			f.SetPlan(panels(exprs)...)
			for end := file.Len(); end > 0; end -= file.Len() / 8 {
				f.RestartWith(func(s *slabs.Summaries) { _, _ = s.Load(file.Bytes()[:end], "") })
				for _, expr := range exprs {
					f.expectRight(expr + " # min_coverage=0")
				}
			}
		})
	}
}

func TestASaveAppendsOnlyWhatIsNewAndARestartComputesNothing(t *testing.T) {
	const expr = `sum by (instance, n) (x)`
	f := newFleet(t, panel(expr))
	for range 30 {
		f.scrape()
	}
	f.Backfill()
	var file bytes.Buffer
	err := f.summaries().Save(&file, "", noHorizon)
	whole := file.Len()
	f.scrape()
	f.pushLate(1, 2*step+1000)
	f.Backfill()
	err = errors.Join(err, f.summaries().SaveChanges(&file, func() int64 { return 77 }))
	if err != nil || file.Len()-whole > whole/4 {
		t.Errorf("after %d bytes, a few steps took %d: %v", whole, file.Len()-whole, err)
	}
	f.RestartWith(func(s *slabs.Summaries) {
		if horizon, err := s.Load(file.Bytes(), ""); horizon != 77 || err != nil {
			t.Errorf("the horizon is %d: %v", horizon, err)
		}
	})
	f.Backfill()
	f.expectRight(expr)
	if c := f.summaries().Counts(); c.Evaluated != 0 {
		t.Errorf("the counts are %+v", c)
	}
}

func TestAnOldCutIsMendedFromTheLateProducersAlone(t *testing.T) {
	f := newFleet(t, panel(`sum(x)`))
	g := engine.Grid{Start: f.Now() - 5*step, End: f.Now() - step, Step: step}
	ask := func(cut string) (querytest.Numbers, certificate.Certificate) {
		a, err := f.Ask(`sum(x)`, g, func(r *query.Request) { r.Cut = cut })
		if err != nil {
			t.Fatal(err)
		}
		return querytest.Flatten(a.Value), a.Certificate
	}
	want, first := ask("")
	budget := slabs.DefaultBudget()
	budget.ShardBytes = 16 << 10 // That leaves no room for what a repair replaces.
	f.summaries().SetBudget(budget)
	f.pushLate(1, 3*step+1000)
	f.Backfill()
	f.scrape()
	f.Backfill()
	before := f.summaries().Counts().Mended
	got, second := ask(first.Cut)
	if n := f.summaries().Counts().Mended - before; !maps.Equal(got, want) || n != 1 || second.Source != certificate.Summary {
		t.Errorf("after %d evaluations it has %v from %s, want %v", n, got, second.Source, want)
	}
	if f.expectRight(`sum(x)`) != 0 {
		t.Error("the old cut has replaced the repaired steps")
	}
}

func TestAReadAllocatesNothing(t *testing.T) {
	f := fleet{querytest.New(t, 1, epoch), t}
	f.Declare(panel(`sum(x)`))
	for range 4 {
		f.Backfill()
		f.scrape()
	}
	var x slabs.ReadResponse
	req := requestFor(`sum(x)`, f.Now()-2*step)
	n := testing.AllocsPerRun(100, func() {
		x.Reset()
		_ = f.summaries().Read(req, f.Shards[0].Position(), &x)
	})
	if n != 0 || len(x.Blocks) != 1 {
		t.Errorf("it took %v allocations to get %+v", n, x)
	}
}
