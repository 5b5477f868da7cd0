package publish_test

import (
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/publish"
)

var oneWorldIn = flag.Int("one-in", 211, "try one world in so many, which should be a prime; 1 tries all, in seven minutes")

// choices yields ways of choosing one number below each bound.
func choices(bounds ...int) iter.Seq[[]int] { return choicesAmong(*oneWorldIn, bounds...) }

// choicesAmong yields one in so many of those ways.
func choicesAmong(stride int, bounds ...int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		total := 1
		for _, b := range bounds {
			total *= b
		}
		for n := 0; n < total; n += stride {
			choice, rest := make([]int, len(bounds)), n
			for i, b := range bounds {
				choice[i], rest = rest%b, rest/b
			}
			if !yield(choice) {
				return
			}
		}
	}
}

// A failover is a counter that two replicas read, of which the first goes away. Times are in seconds.
type failover struct {
	phase     int64    // of the second replica
	slow      [2]int64 // from a scrape's beginning to its reading
	skew      int64    // of the second replica's clock
	reset     int64    // or 0
	step      int64    // from one increment to the next
	outage    int      // see scrapes
	histogram bool
	earlier   int64 // a reset before the other, or 0
}

func (w failover) scrapes(lane int, t int64) bool {
	switch w.outage {
	case 1: // One scrape is lost.
		return lane == 1 || t != 310
	case 2: // The first replica is back after a while, and then the second dies.
		return lane == 0 && (t <= 300 || t > 330) || lane == 1 && t < 350
	}
	return lane == 1 || t <= 300
}

func (w failover) read(t int64) (s publish.Sample) {
	s.F = float64(1e6 + t/w.step)
	for _, reset := range []int64{w.earlier, w.reset} {
		if reset != 0 && t >= reset {
			s.F = float64((t - reset) / w.step)
		}
	}
	if w.histogram {
		low := float64(int64(s.F) / 2)
		s.H = &histogram.FloatHistogram{Count: s.F, Sum: s.F, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{low, s.F - low}}
	}
	return s
}

func (w failover) messages() (all []message) {
	for lane := range 2 {
		for t := int64(lane) * w.phase; t < 600; t += 10 {
			if w.scrapes(lane, t) {
				s := w.read(t + w.slow[lane])
				s.T = (t + int64(lane)*w.skew) * second
				all = append(all, message{(t + w.slow[lane]) * second, publish.Lane(lane), 0, s})
			}
		}
	}
	return all
}

func countFalls(samples []publish.Sample) (n int) {
	for i := 1; i < len(samples); i++ {
		if samples[i].F < samples[i-1].F {
			n++
		}
	}
	return n
}

func TestNoFailoverFakesAReset(t *testing.T) {
	t.Parallel()
	slow, skews := []int64{0, 4, 9}, []int64{-60, -23, -3, 0, 3, 23, 60}
	var worlds, gaps, failed int
	for c := range choices(10, 3, 3, 7, 34, 2, 3, 2) {
		w := failover{int64(c[0]), [2]int64{slow[c[1]], slow[c[2]]}, skews[c[3]], int64(min(c[4], 1) * (143 + 7*c[4])), int64(1 + 44*c[5]), c[6], c[7] == 1, 0}
		p := newProducer(named("x_total"))
		p.play(w.messages())
		faults := p.faults()
		if countFalls(p.published(0)) > min(c[4], 1) {
			faults = append(faults, "a reset is faked")
		}
		calm := w.reset == 0 && w.skew == 0 && w.slow == [2]int64{}
		if calm && len(p.named()) > 0 {
			faults = append(faults, "a calm failover is named")
		}
		worlds++
		if len(p.named()) > 0 {
			gaps++
		}
		if len(faults) > 0 {
			if failed++; failed <= 5 {
				t.Errorf("%+v: %v, named for %v", w, faults, p.named())
			}
		}
	}
	t.Logf("%d worlds, %d with a named gap, %d failed", worlds, gaps, failed)
}

func TestAFailoverAfterResetsFakesNoneAndHidesNothingThatIsInOrder(t *testing.T) {
	t.Parallel()
	skews, between := []int64{0, 0, -23, -3, 3, 23, 60}, []int64{0, 25, 40, 70, 100, 140}
	for c := range choices(10, 7, 33, 6, 2, 16) { // The last only makes the choice denser.
		w := failover{phase: int64(c[0]), skew: skews[c[1]], reset: int64(150 + 7*c[2]), step: 1, outage: c[4]}
		w.earlier = w.reset - between[c[3]]
		p := newProducer(named("x_total"))
		p.play(w.messages())
		if faults := p.faults(); faults != nil || countFalls(p.published(0)) > 1+min(c[3], 1) {
			t.Errorf("%+v: %d falls, and the faults %v", w, countFalls(p.published(0)), faults)
		}
		if w.skew == 0 && len(p.named()) > 0 {
			t.Errorf("%+v is named for %v", w, p.named())
		}
	}
}

func TestAnUntypedCounterIsNoGaugeAfterSomeRestarts(t *testing.T) {
	w := failover{phase: 8, skew: 9, earlier: 200, reset: 250, step: 1}
	p := newProducer(named("x"))
	p.play(w.messages())
	if falls := countFalls(p.published(0)); falls != 2 {
		t.Errorf("two resets show as %d", falls)
	}
}

func TestAReplicaThatJoinsAfterAResetCanTakeOver(t *testing.T) {
	all := failover{reset: 250, step: 1}.messages()
	p := newProducer(named("x_total"))
	p.play(slices.DeleteFunc(all, func(m message) bool { return m.lane == 1 && m.T < 300*second }))
	if len(p.published(0)) != 60 || len(p.named()) > 0 {
		t.Errorf("%d of 60 scrapes are published, and %v is named", len(p.published(0)), p.named())
	}
}

func TestOnlyWhatMayBeACounterIsHeldToItsSeam(t *testing.T) {
	f := func(metric string, kind model.MetricType, wobbles, wantNamed bool) {
		t.Helper()
		var all []message
		for turn := range int64(30) {
			v := float64(100 + turn)
			if wobbles {
				v = float64(100 + turn%2)
			}
			if turn < 20 {
				all = append(all, punctual(0, 0, turn*10, v))
			}
			all = append(all, punctual(1, 0, turn*10+7, v-50))
		}
		p := newProducer(named(metric))
		p.kind = kind
		p.play(all)
		if len(p.named()) > 0 != wantNamed {
			t.Errorf("%s of type %q is named for %v", metric, kind, p.named())
		}
	}
	f("x", "", false, true)
	f("x", "", true, false)
	f("x", model.MetricTypeGauge, false, false)
	f("x", model.MetricTypeCounter, true, true)
	f("x", model.MetricTypeSummary, false, false)
	f("x_count", model.MetricTypeSummary, true, true)
	f("x_bucket", "", true, true)
	f("up", "", false, false)
}

func TestAStandbyThatMissedAResetCanTakeOver(t *testing.T) {
	t.Parallel()
	skews, between := []int64{0, 0, -23, -3, 3, 23, 60}, []int64{25, 40, 70}
	for c := range choices(10, 7, 20, 3, 3, 2, 16) { // The last only makes the choice denser.
		w := failover{phase: int64(c[0]), skew: skews[c[1]], reset: int64(150 + 7*c[2]), step: 1, outage: c[4]}
		w.earlier = w.reset - between[c[3]]
		isMissed := func(m message) bool {
			return m.lane == 1 && m.arrives < w.reset*second && (m.arrives > (w.earlier-10)*second || c[5] == 1)
		}
		p := newProducer(named("x_total"))
		p.play(slices.DeleteFunc(w.messages(), isMissed))
		if faults := p.faults(); faults != nil || countFalls(p.published(0)) > 2 {
			t.Errorf("%+v: %d falls, and the faults %v", w, countFalls(p.published(0)), faults)
		}
		if w.skew == 0 && len(p.named()) > 0 {
			t.Errorf("%+v is named for %v", w, p.named())
		}
	}
}

func TestAStandbyThatHasNoSignOfAResetCanTakeOver(t *testing.T) {
	all := failover{phase: 3, reset: 280, step: 1}.messages()
	p := newProducer(named("x_total"))
	p.play(slices.DeleteFunc(all, func(m message) bool { return m.lane == 1 && m.T < 300*second }))
	if len(p.named()) > 0 {
		t.Errorf("%d of 60 scrapes are published", len(p.published(0)))
	}
}

// Each untyped gauge is flat but for a few steps, as most of a real target's are. By itself it passes for a counter.
func TestASureCounterShowsTheOrderOfScrapesForTheUntypedSeries(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 3))
		series, steps := []labels.Labels{named("up"), named("cpu_total"), named("packets")}, map[int32][2]int64{}
		for len(series) < 20 {
			steps[int32(len(series))] = [2]int64{150 + rng.Int64N(50), 190 + rng.Int64N(30)}
			series = append(series, named(fmt.Sprint("gauge", len(series))))
		}
		phase, skew := 1+rng.Int64N(9), int64(seed%2)*25
		var all []message
		scrape := func(lane publish.Lane, t, read int64) {
			all = append(all, punctual(lane, 0, t, 1), punctual(lane, 1, t, float64(read)), punctual(lane, 2, t, float64(read)))
			for i := int32(3); int(i) < len(series); i++ {
				v := 10.0
				if steps[i][0] <= read && read < steps[i][1] {
					v++
				}
				all = append(all, punctual(lane, i, t, v))
			}
		}
		for t := int64(50); t < 300; t += 10 {
			if t <= 200 {
				scrape(0, t, t)
			}
			scrape(1, t+phase, t+phase-skew)
		}
		p := newProducer(series...)
		p.play(all)
		if falls := countFalls(p.published(2)); falls > 0 || (skew == 0) != (p.named() == nil) {
			t.Errorf("seed %d: the untyped counter falls %d times, and %v is named", seed, falls, p.named())
		}
	}
}

// Lane 0 is a collector's first folder, and lane 1 the one that took its place for a while. Each sees a reset that the other misses.
func TestACollectorThatGetsAnOlderFolderBackIsShown(t *testing.T) {
	for _, last := range []int64{0, 330} { // the time of the second reset, if any
		var all []message
		for at := int64(100); at < 500; at += 5 {
			lane, count := publish.Lane(0), at
			if at >= 250 && at <= 320 {
				lane = 1
			}
			if last != 0 && at > last {
				count -= last
			} else if last != 0 && at > 280 {
				count -= 280
			}
			if at <= 320 || at >= 345 {
				all = append(all, punctual(lane, 0, at, float64(count)))
			}
		}
		p := newProducer(named("x_total"))
		p.play(all)
		var symptom error
		if shown := len(p.published(0)); shown < len(all) {
			symptom = fmt.Errorf("%d of %d scrapes are published", shown, len(all))
		}
		if isLimit := last != 0 && len(p.named()) > 0; symptom != nil && !isLimit { // After two resets, a fast clock would look the same.
			t.Error(symptom)
		}
	}
}
