package importer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// sawtooth draws a series of one host that falls at every 20th of its scrapes.
func sawtooth(scrapes, phase int64, timeOf func(turn int64) int64, name ...string) promql.Series {
	s := promql.Series{Metric: labels.FromStrings(append([]string{"instance", "h", "job", "node", "__name__"}, name...)...)}
	for turn := range scrapes {
		s.Floats = append(s.Floats, promql.FPoint{T: timeOf(turn), F: float64(1000 + (turn+phase)%20)})
	}
	return s
}

func onTurn(turn int64) int64 { return began + turn*step }

func upFor(scrapes int64) promql.Series {
	up := sawtooth(scrapes, 0, onTurn, "up")
	for i := range up.Floats {
		up.Floats[i].F = 1
	}
	return up
}

// falling draws gauges and counters, of which some fall at each scrape. Half have timestamps of their own.
func falling(scrapes int64) []promql.Series {
	rng := rand.New(rand.NewPCG(1, 0))
	dated := func(turn int64) int64 { return onTurn(turn) + 1 + rng.Int64N(9000) }
	all := []promql.Series{upFor(scrapes)}
	for phase := range int64(20) {
		id := string(rune('a' + phase))
		for _, metric := range []string{"bytes", "cpu_total"} {
			all = append(all, sawtooth(scrapes, phase, onTurn, metric, "id", id), sawtooth(scrapes, phase, dated, "container_"+metric, "id", id))
		}
	}
	return all
}

func (m move) expectShown(all []promql.Series) {
	m.t.Helper()
	m.Advance(time.Minute)
	answer, err := m.Ask(`{job="node"}[2h]`, querytest.At(m.end), querytest.MinCoverage(0))
	check(m.t, err)
	shown := map[string][]promql.FPoint{}
	for _, s := range engine.ToMatrix(answer.Value) {
		shown[s.Metric.String()] = s.Floats
	}
	for _, s := range all {
		if got := shown[s.Metric.String()]; !slices.Equal(got, s.Floats) {
			m.t.Errorf("%s has %d samples, want %d", s.Metric, len(got), len(s.Floats))
		}
	}
}

func TestAFallBetweenTwoSlicesIsImported(t *testing.T) {
	all := falling(64)
	late := sawtooth(64, 8, onTurn, "late_total") // The scrape before its reset ends a slice, and began late.
	late.Floats[31].T += 900
	all = append(all, late)
	movedInSlices(t, shortestSlice, all, nil).expectShown(all)
}

func TestAFallBeforeRemoteWriteBeganHidesNothing(t *testing.T) {
	all := falling(64)
	for _, first := range []int64{42, 48} { // The second begins a slice.
		movedInSlices(t, shortestSlice, all, querytest.Between(all, onTurn(first)-1, batch.Forever)).expectShown(all)
	}
}

func TestAGaugeThatFellBetweenAnImportAndANewSenderLosesNothing(t *testing.T) {
	m := moved(t, []promql.Series{upFor(98), sawtooth(98, 0, onTurn, "bytes")}, nil)
	later := func(turn int64) int64 { return onTurn(turn) + 4000 }
	live := []promql.Series{upFor(110), sawtooth(110, 0, later, "bytes")}
	for turn := int64(100); turn < 110; turn++ {
		live[0].Floats[turn].T = later(turn)
		m.Advance(time.Duration(later(turn)+200-m.Now()) * time.Millisecond)
		m.Push(querytest.Between(live, later(turn)-1, later(turn)+1)...)
	}
	m.Advance(time.Minute)
	answer, err := m.Ask("bytes[1h]", querytest.At(later(109)), querytest.MinCoverage(0))
	check(t, err)
	if shown := len(engine.ToMatrix(answer.Value)[0].Floats); shown != 108 {
		t.Errorf("%d of 108 samples are shown", shown)
	}
	answer, err = m.Ask("bytes[90s]", querytest.At(later(106)), querytest.MinCoverage(0))
	check(t, err)
	if answer.Certificate.Producers.AbsentCount > 0 {
		t.Errorf("the live samples are named: %+v", answer.Certificate.Producers)
	}
}
