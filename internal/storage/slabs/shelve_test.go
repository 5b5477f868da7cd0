package slabs_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/slabs/shelf"
)

var shelvedKinds = everyKind[:3]

// newShelvedFleet has ten minutes of steps, of which the older half is on the shelf.
func newShelvedFleet(t *testing.T) (fleet, *shelf.Shelf) {
	f, to := newFleet(t), shelf.New(t.TempDir())
	for i := range 32 {
		f.scrape()
		if i == 16 {
			f.Declare(panels(shelvedKinds)...)
		}
		f.Backfill()
	}
	before := f.summaries().Status().Bytes
	f.shelve(to)
	if all, inMemory := f.summaries().Status().Bytes, f.summaries().MemoryBytes(); all != before || inMemory > before*3/4 {
		t.Fatalf("of %d bytes there are %d, with %d in memory", before, all, inMemory)
	}
	return f, to
}

func (f fleet) shelve(to *shelf.Shelf) {
	if err := f.summaries().Shelve(to); err != nil {
		f.t.Fatal(err)
	}
}

// expectGraphs asks for nearly all the steps of each view, and holds them to the exact answer.
func (f fleet) expectGraphs(from certificate.Source) {
	f.t.Helper()
	g := engine.Grid{Start: f.Now() - 38*step, End: f.Now() - step, Step: step}
	for _, expr := range shelvedKinds {
		got, err := f.Ask(expr, g)
		want, exactErr := f.Ask(expr, g, querytest.From(certificate.Exact))
		if err != nil || exactErr != nil {
			f.t.Fatal(expr, err, exactErr)
		}
		if got.Certificate.Source != from || !maps.Equal(querytest.Flatten(got.Value), querytest.Flatten(want.Value)) {
			f.t.Fatalf("%s is %v from %s, want %v from %s", expr, got.Value, got.Certificate.Source, want.Value, from)
		}
	}
}

func TestShelvedStepsAreReadRepairedAndExpired(t *testing.T) {
	f, to := newShelvedFleet(t)
	f.expectGraphs(certificate.Summary)
	rng := rand.New(rand.NewPCG(1, 3))
	for i := range int64(30) {
		f.scrape()
		if i%6 == 0 {
			f.pushLate(rng.IntN(10), (20+rng.Int64N(16))*step+1000+i)
		}
		f.Backfill()
		f.shelve(to)
		f.expectGraphs(certificate.Summary)
	}
	if f.summaries().Counts().Repairs == 0 {
		t.Error("nothing was repaired")
	}
	f.SetPlan()
	if bytes := f.summaries().MemoryBytes(); bytes != 0 {
		t.Errorf("without views, it counts %d bytes", bytes)
	}
}

func TestABackfillIsShelvedAtOnceButForItsNewestSteps(t *testing.T) {
	f := newFleet(t)
	for range 70 {
		f.scrape()
	}
	long := panels(shelvedKinds)
	for i := range long {
		long[i].Range *= 2
	}
	f.Declare(long...)
	f.shelve(shelf.New(t.TempDir()))
	if all, inMemory := f.summaries().Status().Bytes, f.summaries().MemoryBytes(); inMemory > all/3 {
		t.Errorf("%d of %d bytes are in memory", inMemory, all)
	}
	for range 6 {
		f.expectGraphs(certificate.Summary)
		f.scrape()
		f.Backfill()
	}
}

func TestShelvedStepsAreSaved(t *testing.T) {
	f, _ := newShelvedFleet(t)
	var file bytes.Buffer
	if err := f.summaries().Save(&file, "", noHorizon); err != nil {
		t.Fatal(err)
	}
	f.RestartWith(func(s *slabs.Summaries) { _, _ = s.Load(file.Bytes(), "") })
	f.expectGraphs(certificate.Summary)
	if c := f.summaries().Counts(); c.Evaluated != 0 {
		t.Errorf("the counts are %+v", c)
	}
}

func TestStepsThatAShelfLosesComeFromSamplesAndAreComputedAgain(t *testing.T) {
	f, to := newShelvedFleet(t)
	to.Close()
	f.pushLate(1, 25*step+1000)
	f.expectGraphs(certificate.Exact)
	for range 6 {
		f.scrape()
		f.Backfill()
	}
	f.expectGraphs(certificate.Summary)
}
