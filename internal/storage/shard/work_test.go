package shard_test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

const (
	giantSeries   = 16_000
	giantInterval = 10_000
	calmScrapes   = 5
	playedScrapes = 4
)

// A story is what happens to a giant target after some calm scrapes.
type story struct {
	churns  bool // one series in 20 is replaced at each scrape
	flaps   bool // one in 20 is in every other scrape
	fails   bool // two scrapes fail
	grows   bool // it gains half as many series again
	metrics int  // if not four
	behind  bool // the scrapes are a backlog
	stalls  bool // half of the first replica's queues do
	retried bool // each piece comes twice
}

var stories = map[string]story{
	"calm":     {},
	"churn":    {churns: true},
	"flapping": {flaps: true},
	"failure":  {fails: true},
	"growth":   {grows: true},
	"backlog":  {behind: true, churns: true},
	"retries":  {retried: true, churns: true},
}

// TestAPieceCostsNothingForItsProducersOtherSeries counts every statement that is executed, and every byte that is allocated, so that
// it finds a walk wherever one is. The same samples come in few pieces and in many.
func TestAPieceCostsNothingForItsProducersOtherSeries(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "counting")
	build := exec.Command("go", "test", "-c", "-o", binary, "-covermode=count", "-coverpkg=vouch/internal/storage/...,vouch/internal/promql/shape,slices,maps")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t.Run("the other replica supplies half of a scrape", func(t *testing.T) {
		t.Parallel()
		w := countWork(t, binary, "stall", 2, 2)
		if each := w.statements / (giantSeries * playedScrapes); each > giantSeries {
			t.Errorf("a sample takes %d statements; most are in\n%s", each, w.busiest())
		}
	})
	for senders := 1; senders <= 2; senders++ {
		for name := range stories {
			t.Run(fmt.Sprintf("%s/senders=%d", name, senders), func(t *testing.T) {
				t.Parallel()
				const few, many = 50, 400
				extra := countWork(t, binary, name, senders, many).less(countWork(t, binary, name, senders, few))
				pieces := (many - few) * playedScrapes * senders
				t.Logf("one more piece takes %d statements and %d bytes", extra.statements/pieces, extra.bytes/pieces)
				if extra.statements/pieces > giantSeries || extra.bytes/pieces > 2*giantSeries {
					t.Errorf("that is enough for a walk; most are in\n%s", extra.busiest())
				}
			})
		}
	}
}

// work is what one process has done.
type work struct {
	statements, bytes int
	byBlock           map[string]int
}

func countWork(t *testing.T, binary, story string, senders, pieces int) work {
	t.Helper()
	profile := filepath.Join(t.TempDir(), "profile")
	play := exec.Command(binary, "-test.run=^TestAGiantIsAdmitted$", "-test.coverprofile="+profile)
	play.Env = append(os.Environ(), fmt.Sprintf("GIANT=%s %d %d", story, senders, pieces))
	out, err := play.CombinedOutput()
	w := work{byBlock: map[string]int{}}
	if _, unread := fmt.Sscanf(string(out), "allocated %d", &w.bytes); err != nil || unread != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for line := range strings.Lines(string(must(os.ReadFile(profile)))) {
		var block string
		var statements, runs int
		if _, err := fmt.Sscan(line, &block, &statements, &runs); err == nil {
			w.byBlock[block] += statements * runs
			w.statements += statements * runs
		}
	}
	return w
}

func (w work) less(other work) work {
	rest := work{w.statements - other.statements, w.bytes - other.bytes, map[string]int{}}
	for block, n := range w.byBlock {
		rest.byBlock[block] = n - other.byBlock[block]
	}
	return rest
}

func (w work) busiest() string {
	var text strings.Builder
	blocks := slices.SortedFunc(maps.Keys(w.byBlock), func(a, b string) int { return w.byBlock[b] - w.byBlock[a] })
	for _, block := range blocks[:12] {
		fmt.Fprintln(&text, w.byBlock[block], block)
	}
	return text.String()
}

// TestAGiantIsAdmitted plays one story.
func TestAGiantIsAdmitted(t *testing.T) {
	var name string
	var senders, pieces int
	must(fmt.Sscan(cmp.Or(os.Getenv("GIANT"), "churn 1 50"), &name, &senders, &pieces))
	db := openRaw(t)
	defer db.Close()
	g := giant{t: t, shard: shard.New(label, db), now: start, senders: senders}
	played := stories[name]
	played.stalls = name == "stall"
	if played.behind && senders > 1 { // There, a new series or a marker still takes a pass over its own metric.
		played.metrics = 400
	}
	g.metrics = played.metrics
	for n := -calmScrapes; n < 0; n++ {
		g.scrape(n, 1)
	}
	g.story = played
	for g.behind && g.now < start+300_000 {
		g.record(1000)
	}
	for n := range playedScrapes {
		g.scrape(n, pieces)
	}
	for range 3 { // Whatever was put off counts too.
		g.record(1000)
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	fmt.Println("allocated", stats.TotalAlloc)
}

// A giant is a target with four metrics, and the replicas that scrape it.
type giant struct {
	story
	t       *testing.T
	shard   *shard.Shard
	now     int64
	senders int
}

func (g *giant) record(after int64, batches ...*batch.Batch) {
	g.now += after
	g.shard.Begin(g.shard.WorkingRoster().Position()+1, g.now)
	for _, b := range batches {
		if v, _, err := g.shard.Admit(b); err != nil || v.Outcome != batch.Saved || v.Refused > 0 {
			g.t.Fatal(v, err)
		}
	}
	must(0, g.shard.Publish())
}

// scrape takes one interval. Each replica's pieces take two seconds, and have a record each.
func (g *giant) scrape(n, pieces int) {
	turn := int64(giantInterval / g.senders)
	for sender := range g.senders {
		at := start + int64(n+calmScrapes)*giantInterval + int64(sender)*turn
		all := make([]batch.Batch, pieces)
		for l, f := range g.samples(n) {
			piece, _ := bits.Mul64(labels.StableHash(l), uint64(pieces)) // So the order is the same for any number of them.
			all[piece].Samples.Add(l, []promql.FPoint{{T: at, F: f}}, nil)
		}
		end := g.now + turn
		for i := range all {
			all[i].Producer = "giant"
			all[i].HAReplica = batch.HAReplica((g.senders - 1) * (sender + 1))
			if g.stalls && sender == 0 && i%2 == 0 {
				continue
			}
			g.record(2000/int64(pieces), &all[i])
			if g.retried {
				g.record(0, &all[i])
			}
		}
		for g.now < end {
			g.record(500)
		}
	}
}

// samples yields what a Prometheus sends for one scrape.
func (s story) samples(n int) func(func(labels.Labels, float64) bool) {
	marker := math.Float64frombits(value.StaleNaN)
	name := func(i, life int) labels.Labels {
		return labels.FromStrings("__name__", fmt.Sprint("m", i%cmp.Or(s.metrics, 4)), "pod", fmt.Sprint(i, "-", life), "job", "kube", label, "giant")
	}
	up := labels.FromStrings("__name__", "up", "job", "kube", label, "giant")
	return func(yield func(labels.Labels, float64) bool) {
		series := giantSeries
		if s.grows {
			series += giantSeries / 2
		}
		failed := s.fails && n < 2
		for i := range series {
			switch special := i%21 == 0; {
			case failed && n == 0, s.flaps && special && n%2 == 0:
				yield(name(i, 0), marker)
			case failed:
			case s.churns && special:
				yield(name(i, n), marker)
				yield(name(i, n+1), 1)
			default:
				yield(name(i, 0), 1)
			}
		}
		if failed {
			yield(up, 0)
		} else {
			yield(up, 1)
		}
	}
}
