package coverage_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
	"vouch/internal/ruler/whatif/whatiftest"
)

// Of 100 hosts, those with the version 1 are all dark, and so are two of the four with 2, one of the two with 3, and two of the rest.
func TestEachValueThatIsCountedHasItsOwnCoverage(t *testing.T) {
	versions := map[int]int{0: 1, 1: 1, 2: 2, 3: 2, 4: 3, 7: 2, 8: 2, 9: 3}
	f := playing(t, 10, func(at int, say func(string, ...any)) {
		for i := range 100 {
			for part := 0; part < 2 && (i > 6 || at < 5); part++ {
				say(`version{instance="h.%d",part="%d",rack="r%d"} %d`, i, part, min(i/2, 1), versions[i])
			}
		}
	})
	want := func(expr string, least float64, want string) {
		t.Helper()
		f.Declare(plan.Query{Expr: expr, Step: step, Range: 30 * time.Minute})
		var named [][]certificate.Absent
		for _, source := range []certificate.Source{certificate.Auto, certificate.Exact} {
			a, err := f.Ask(expr, querytest.At(f.Now()), querytest.MinCoverage(least), querytest.From(source))
			named = append(named, a.Certificate.Producers.Absent)
			if got := describe(a, err); got != want || err == nil && (a.Certificate.Source == certificate.Summary) != (source == certificate.Auto) {
				t.Errorf("%s with min_coverage %g, from %s:\n got %s\nwant %s", expr, least, a.Certificate.Source, got, want)
			}
		}
		if !slices.Equal(named[0], named[1]) {
			t.Errorf("%s names %v from summaries, and %v from exact data", expr, named[0], named[1])
		}
	}
	want(`count_values("v", version)`, 0.9, "0=184 3=4 -1 -2")
	want(`count_values("v", version)`, 0.5, "0=184 2=8 3=4 -1")
	f.want(`count_values("v", version)`, 0, "0=184 1=4 2=8 3=4")
	f.want(`count_values without (instance, part, rack) ("v", version) > 0`, 0.9, "0=184 3=4 -1 -2")
	want(`count_values("v", version == 1)`, 0.9, "refused: incomplete")
	f.want(`count_values("v", max by (rack) (version))`, 0.9, "3=1 -1")
	want(`max_over_time(count_values("v", version)[2m:15s])`, 0.9, "0=184 3=4 -1 -2")
	f.want(`sum(count_values("v", version))`, 0.9, "all=200")

	g := engine.Grid{Start: epoch + 4*step.Milliseconds(), End: epoch + 5*step.Milliseconds(), Step: step.Milliseconds()}
	f.Declare(plan.Query{Expr: `count_values("v", version == 1)`, Step: step, Range: 30 * time.Minute})
	for _, source := range []certificate.Source{certificate.Auto, certificate.Exact} {
		if got := describe(f.Ask(`count_values("v", version == 1)`, g, querytest.From(source))); got != "1=4 -1" {
			t.Errorf("the graph from %s is %s", source, got)
		}
	}
	for range 2 { // The second is from the results cache.
		if a, err := f.Ask(`count_values("v", version == 1)`, g, func(r *query.Request) { r.Encode = []byte{} }); err != nil || strings.Count(string(a.Data), `"4"`) != 1 {
			t.Errorf("got %s, %v", a.Data, err)
		}
	}
	if a, err := whatiftest.Ask(t, whatif.New(f.Engine), reading.Gone, `count_values("v", version)`, querytest.At(f.Now())); err != nil || len(a.Withheld) != 2 {
		t.Errorf("a rule is held back from %v, %v", a.Withheld, err)
	}
}

func TestCountingValuesFromSummariesAloneReadsNoRawSamples(t *testing.T) {
	f := newFleet(t)
	for expr, want := range map[string]string{
		`count_values("v", x{depot="big"})`:                     "refused: unplanned",
		`count_values("v", x{depot="well"})`:                    "1=2",      // Nobody is missing.
		`count_values without (instance) ("v", x{depot="big"})`: "1,big=20", // Its summaries have each series.
	} {
		f.Declare(plan.Query{Expr: expr, Step: step})
		if got := describe(f.Ask(expr, querytest.At(f.Now()), querytest.From(certificate.Summary))); got != want {
			t.Errorf("%s: got %s, want %s", expr, got, want)
		}
	}
}

func TestJudgingCountsCopiesNoLabelForEachPoint(t *testing.T) {
	f := playing(t, 10, func(at int, say func(string, ...any)) {
		for i := range 4 {
			if i > 1 || at < 5 {
				say(`version{instance="h.%d"} %d`, i, i/2)
			}
		}
	})
	const steps, nameBytes = 500, 40_000
	expr, g := `count_values("`+strings.Repeat("v", nameBytes)+`", version)`, engine.Grid{Start: f.Now() - steps, End: f.Now(), Step: 1}
	allocated := func(least float64) (bytes int64, withheld int) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		a, err := f.Ask(expr, g, querytest.From(certificate.Exact), querytest.MinCoverage(least))
		runtime.ReadMemStats(&after)
		if err != nil {
			t.Fatal(err)
		}
		return int64(after.TotalAlloc - before.TotalAlloc), len(a.Withheld)
	}
	unjudged, _ := allocated(0)
	if judged, withheld := allocated(0.5); withheld == 0 || judged > unjudged*5/2 {
		t.Errorf("it withholds %d groups, and takes %d MiB against %d", withheld, judged>>20, unjudged>>20)
	}
}
