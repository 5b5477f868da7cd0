package importer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

var histories = flag.Uint64("histories", 20, "how many random histories to import")

// A randomHistory is one target's scrapes. Its series come and go, and some scrapes fail or are lost.
type randomHistory struct {
	all     []promql.Series
	lacking [][]bool // by series, then step
}

const randomSteps, randomSeries = 70, 3

func drawHistory(t *testing.T, random *rand.Rand, steps int) randomHistory {
	const calm = 5 // steps at either end, which show the interval
	ups := slices.Repeat([]string{"1"}, steps)
	for n := calm; n < steps-calm-3; n++ {
		if random.IntN(12) == 0 {
			n += copy(ups[n:], slices.Repeat([]string{[]string{"0", "_"}[random.IntN(2)]}, 1+random.IntN(3))) + 3
		}
	}
	h, text := randomHistory{}, "up{instance='h',job='j'} "+strings.Join(ups, " ")
	for i := range randomSeries {
		value := []string{"1", "{{count:1 sum:1 buckets:[1]}}"}[random.IntN(2)]
		values, lacking := slices.Repeat([]string{"_"}, steps), make([]bool, steps)
		there, marked, since := true, false, 0
		for n, up := range ups {
			if up == "1" && n >= since+calm && n < steps-calm && ups[n-1] == "1" && random.IntN(8) == 0 {
				there, since = !there, n
			}
			lacking[n] = there && up != "1"
			if there && up == "1" {
				values[n], marked = value, false
			} else if up != "_" && !marked {
				values[n], marked = "stale", true
			}
		}
		text += fmt.Sprintf("\nqueue{instance='h',job='j',i='%d'} %s", i, strings.Join(values, " "))
		h.lacking = append(h.lacking, lacking)
	}
	t.Log(strings.ReplaceAll(text, "{{count:1 sum:1 buckets:[1]}}", "h"))
	h.all = scraped(t, text)
	if random.IntN(2) == 0 { // Scrapes are a little late, but each has one time.
		late := random.Perm(steps)
		for _, s := range h.all {
			for i, p := range s.Floats {
				s.Floats[i].T += 10 * int64(late[(p.T-began)/step]%randomSteps)
			}
			for i, p := range s.Histograms {
				s.Histograms[i].T += 10 * int64(late[(p.T-began)/step]%randomSteps)
			}
		}
	}
	return h
}

func (m move) names(series, n int) bool {
	a, err := m.Ask(fmt.Sprintf("count(queue{i='%d'})", series), querytest.At(began+int64(n)*step+step/2), querytest.MinCoverage(0))
	check(m.t, err)
	return a.Certificate.Producers.AbsentCount > 0
}

// check demands that each series is named at just the steps that it lacks. Unless exact, it may be named at more.
func (h randomHistory) check(m move, exact bool) {
	for i, lacking := range h.lacking {
		for n, lacks := range lacking[:len(lacking)-1] {
			if named := m.names(i, n); named != lacks && (lacks || exact) {
				m.t.Errorf("series %d at step %d: named is %t", i, n, named)
				break
			}
		}
	}
}

func TestRandomHistoryIsNamedWhereItLacksSamples(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint("imported ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			h := drawHistory(t, random, randomSteps)
			h.check(imported(t, h.all, []int64{randomSteps - 5, randomSteps - 2, 1000}[random.IntN(3)]), true)
		})
		t.Run(fmt.Sprint("a backlog ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			h, end := drawHistory(t, random, randomSteps), int64(began+(randomSteps-1)*step+1000)
			m := move{querytest.New(t, 1, end+1000), t, end}
			from := began + []int64{-1, 3 * step}[random.IntN(2)]
			m.Push(querytest.Between(h.all, batch.Never, from)...)
			m.Push(querytest.Between(h.all, end-5*step, end)...)
			m.Jump(end + random.Int64N(2)*3*time.Hour.Milliseconds() + 1000)
			queues := [][]promql.Series{h.all}
			if random.IntN(2) == 0 {
				queues = [][]promql.Series{h.all[:2], h.all[2:]}
			}
			for sent := []int64{from, from}[:len(queues)]; slices.Min(sent) < end; m.Jump(m.Now() + 30_000) {
				q := random.IntN(len(queues))
				through := sent[q] + step*(1+random.Int64N(20))
				m.Push(querytest.Between(queues[q], sent[q], through)...)
				sent[q] = through
			}
			h.check(m, false)
		})
	}
}
