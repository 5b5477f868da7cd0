package query_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// A podHost has series that last for podTurns scrapes, a minute apart.
type podHost struct {
	*querytest.Rig
	t    *testing.T
	turn int

	staying map[string]int // further series of that metric, with their first turns
}

const podTurns, seriesOfPod = 40, 20

// scrape sends one turn of a replica, which is 7 s after the last replica's.
func (h *podHost) scrape(replica batch.HAReplica, turn int) {
	var page strings.Builder
	page.WriteString("up{instance='a',job='j'} 1")
	add := func(i any, value string) {
		fmt.Fprintf(&page, "\nx{instance='a',job='j',i='%v',id='%0500d'} %s", i, 0, value)
	}
	for _, i := range slices.Sorted(maps.Keys(h.staying)) {
		if turn >= h.staying[i] {
			add(i, "1")
		}
	}
	for i := 0; i < seriesOfPod && turn <= podTurns; i++ {
		value := "1"
		if turn == podTurns {
			value = "stale"
		}
		add(i, value)
	}
	b := &batch.Batch{Producer: "a", HAReplica: replica}
	for _, series := range querytest.Series(h.t, querytest.Epoch+int64(turn)*60_000+int64(replica)*7000, 0, page.String()) {
		b.Samples.Add(series.Metric, series.Floats, nil)
	}
	if v := h.Send(b); v.Outcome != batch.Saved || v.Refused > 0 {
		h.t.Fatalf("the verdict is %+v", v)
	}
}

// playUntil has the first replica send alone. It reports whether the pod's series are then forgotten.
func (h *podHost) playUntil(turn int) bool {
	for ; h.turn < turn; h.turn++ {
		h.scrape(1, h.turn)
		h.Advance(time.Minute)
	}
	return h.Shards[0].Roster().Members(nil)[0].Series < seriesOfPod
}

func newPodHost(t *testing.T) *podHost {
	return &podHost{Rig: querytest.New(t, 1, querytest.Epoch+8000), t: t}
}

// describe gives an answer about the pod's time, with whom it names.
func (h *podHost) describe(expr string) string {
	a, err := h.Ask(expr, engine.Grid{Start: querytest.Epoch + 60_000, End: querytest.Epoch + 50*60_000, Step: 60_000})
	if err != nil {
		h.t.Fatal(err)
	}
	return fmt.Sprint(a.Value, a.Certificate.Producers.AbsentCount)
}

func TestAnOldRequestThatIsSentAgainRevivesNoSeries(t *testing.T) {
	t.Parallel()
	h := newPodHost(t)
	h.playUntil(180)
	want := h.describe(`sum(x)`)
	h.scrape(1, 3)
	h.playUntil(182)
	if got := h.describe(`sum(x)`); got != want {
		t.Errorf("the answer is\n%s\nand was\n%s", got, want)
	}
}

func TestAReplicasBacklogOfForgottenSeriesCountsOnce(t *testing.T) {
	t.Parallel()
	f := func(stalledAt int, staying map[string]int) {
		t.Helper()
		h := newPodHost(t)
		h.staying = staying
		h.Limits.MaxLabelBytes = 30_000 // So it is heavy.
		for turn := range stalledAt {
			h.playUntil(turn + 1)
			h.scrape(2, turn)
		}
		if !h.playUntil(70) {
			t.Fatal("nothing is forgotten")
		}
		h.playUntil(75)
		const count = `sum(count_over_time(x{%s}[5m]))`
		want := h.describe(fmt.Sprintf(count, ""))
		for turn := stalledAt; turn < 77; turn++ {
			h.playUntil(turn + 1)
			h.scrape(2, turn)
		}
		for range 2 {
			for _, sender := range []string{``, `__sender__=~".*1"`, `__sender__=~".*2"`} {
				if got := h.describe(fmt.Sprintf(count, sender)); got != want {
					t.Errorf("{%s} counts\n%s\nwant\n%s", sender, got, want)
					return
				}
			}
			h.Restart()
		}
	}
	for _, stalledAt := range []int{0, 4} {
		f(stalledAt, nil)
		f(stalledAt, map[string]int{"new": podTurns})
		f(stalledAt, map[string]int{"new": podTurns, "7": 71}) // One comes back.
	}
}

func TestALateSampleOfAForgottenSeriesNamesNobody(t *testing.T) {
	t.Parallel()
	h := newPodHost(t)
	h.staying = map[string]int{"new": podTurns}
	h.playUntil(180)
	late := querytest.Series(t, querytest.Epoch+5*60_000, 0, fmt.Sprintf("x{instance='a',job='j',i='3',id='%0500d'} 1", 0))[0]
	b := &batch.Batch{Producer: "a", HAReplica: 1}
	b.Samples.Add(late.Metric, late.Floats, nil)
	h.Send(b)
	h.playUntil(210)
	var symptom error
	if got := h.describe(`sum(x)`); !strings.HasSuffix(got, " 0") {
		symptom = fmt.Errorf("somebody is named: %s", got)
	}
	testkit.KnownIssue(t, "a-late-sample-of-a-forgotten-series-is-named", symptom)
}
