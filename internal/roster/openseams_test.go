package roster_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

func TestARuleWhoseJobIsChangedOnOneReplicaCountsOnce(t *testing.T) {
	got := tell(t, "push 5..100/5 by=a : up samples=1 x", "push 7..100/5 by=b : up samples=1 x",
		`push 13..58/5 by=a : host:rate{job="old"}`, `push 63 by=a : host:rate{job="old"}=stale`, `push 63..100/5 by=a : host:rate{job="new"}`,
		`push 16..100/5 by=b : host:rate{job="old"}`, "ask 90 : count(host:rate)")
	testkit.KnownIssue(t, "a-rule-whose-job-changes-counts-twice", testkit.SymptomIf(strings.HasPrefix(got, "90: 2, clean"), "%s", got))
}

// A datedSeam is a target that dates its counter, and is scraped every 30 s. Its history is imported, and a live sender carries on.
type datedSeam struct {
	measured     []int // the times at which the target reads its counter
	ends, goesOn int   // the import's last scrape, and the first live one
	reset        int   // or 0
}

// play returns the answer for the time around the seam, and whether that lacks a sample.
func (d datedSeam) play(t *testing.T) (answer string, hides bool) {
	s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
	defer s.rig.Close()
	var sent []int
	scrape := func(at, arrives int) {
		next, _ := slices.BinarySearch(d.measured, at)
		dated, count := d.measured[next-1], d.measured[next-1]+1000
		if d.reset != 0 && dated >= d.reset {
			count = dated - d.reset
		}
		sent = append(sent, dated)
		s.do(fmt.Sprintf("push %d arrives=%d : up samples=1 x_total@%d=%d", at, arrives, dated, count))
	}
	for at := d.ends - 570; at <= d.ends; at += 30 {
		scrape(at, d.ends+1)
	}
	for _, b := range s.due[d.ends+1] {
		b.Imported = true
	}
	for at := d.goesOn; at < 900; at += 30 {
		scrape(at, at)
	}
	s.runUntil(900)
	s.text, s.options = "x_total[180s]", nil
	got := s.ask(d.ends + 90)
	return s.describe(got), slices.ContainsFunc(sent, func(dated int) bool {
		isShown := slices.ContainsFunc(got.Value.(promql.Matrix)[0].Floats, func(p promql.FPoint) bool { return p.T == millis(dated) })
		return d.ends-90 < dated && dated <= d.ends+90 && !isShown
	})
}

// readings returns times that are from least to most seconds apart.
func readings(seed uint64, least, most int) []int {
	rng, times := rand.New(rand.NewPCG(seed, 1)), []int{1}
	for times[len(times)-1] < 900 {
		times = append(times, times[len(times)-1]+least+rng.IntN(most-least+1))
	}
	return times
}

func TestNoDatedSampleIsHiddenWhereAnImportEnds(t *testing.T) {
	const entry = "a-dated-sample-after-an-import-is-hidden"
	t.Run("at a reset", func(t *testing.T) {
		answer, hides := datedSeam{measured: readings(0, 9, 14), ends: 603, goesOn: 637, reset: 620}.play(t)
		testkit.KnownIssue(t, entry, testkit.SymptomIf(hides, "%s", answer))
	})
	t.Run("in a clean answer", func(t *testing.T) {
		answer, hides := datedSeam{measured: readings(30, 20, 39), ends: 629, goesOn: 670}.play(t)
		testkit.KnownIssue(t, entry, testkit.SymptomIf(hides && strings.Contains(answer, "clean"), "%s", answer))
	})
}

// The pushes of two scrapes are lost, and with them a new result's second and third samples.
func TestALossAfterAResultsFirstSampleIsNamed(t *testing.T) {
	const scrapes = "push 2..52/5,67..130/5 by=b : up samples=1 x"
	got := tell(t, scrapes, "push 53,68..130/5 by=b : total", "ask 130 at=75 : total[25s]")
	if withColon := tell(t, scrapes, "push 53,68..130/5 by=b : a:total", "ask 130 at=75 : a:total[25s]"); !strings.Contains(withColon, "gap") {
		t.Errorf("a name with a colon has %s", withColon)
	}
	testkit.KnownIssue(t, "a-young-results-loss-is-clean", testkit.SymptomIf(strings.Contains(got, "clean"), "%s", got))
}
