package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// An exportWorld is a flapping target whose scraper cannot send for a while. Each scrape is one request, and they overtake each other.
type exportWorld struct {
	every    int64
	exported bool   // by OTLP
	behind   bool   // its series have another instance than its up, as a Pushgateway's do
	turns    string // an x for each scrape that fails, and a dot for any other
	order    []int  // in which the turns of the backlog arrive
}

const exportsCut = 10

func (w exportWorld) time(turn int) int64 { return epoch + 437 + int64(turn+1)*w.every }

func (w exportWorld) send(s *scene, turn int) {
	owner := "{instance='a',job='j'}"
	if w.behind {
		owner = "{instance='b',job='pushed'}"
	}
	lines := []string{"up{instance='a',job='j'} 0", "scrape_samples_post_metric_relabeling{instance='a',job='j'} 0"}
	if w.turns[turn] == '.' {
		lines = []string{"up{instance='a',job='j'} 1", "scrape_samples_post_metric_relabeling{instance='a',job='j'} 2", "x" + owner + " 1", "y" + owner + " 1"}
	} else if w.turns[turn-1] == '.' {
		lines = append(lines, "x"+owner+" stale", "y"+owner+" stale")
	}
	for _, id := range []string{"a", "b"} {
		b := &batch.Batch{Producer: id}
		for _, series := range querytest.Series(s.t, w.time(turn), 0, strings.Join(lines, "\n")) {
			if series.Metric.Get("instance") == id {
				b.Samples.Add(series.Metric, series.Floats, nil)
			}
		}
		if w.exported {
			b.Stream = 7
		}
		if len(b.Samples.Times) > 0 {
			s.Send(b)
		}
	}
	s.MatchFailures()
}

func (w exportWorld) await(s *scene, turn int) {
	s.Advance(time.Duration(max(w.time(turn)+100-s.Now(), 0)) * time.Millisecond)
}

// misnamed is nil if just the failed scrapes are named.
func (w exportWorld) misnamed(s *scene) error {
	var named strings.Builder
	for turn := range len(w.turns) - 1 {
		a, err := s.Ask(`sum(x)`, querytest.At(w.time(turn)+w.every/2), querytest.MinCoverage(0))
		if err != nil {
			s.t.Fatal(err)
		}
		named.WriteString(map[bool]string{true: "x", false: "."}[len(a.Certificate.Producers.Absent) > 0])
	}
	if !strings.HasPrefix(w.turns, named.String()) {
		return fmt.Errorf("%+v\nfailed %s\nnamed  %s", w, w.turns, named.String())
	}
	return nil
}

func FuzzAFailureIsNamedInWhateverOrderItsScrapesArrive(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 8))
		w := exportWorld{every: []int64{2000, 15_000}[rng.IntN(2)], exported: rng.IntN(3) > 0, behind: rng.IntN(2) == 0, turns: strings.Repeat(".", exportsCut-2)}
		for len(w.turns) < backlogDrains {
			w.turns += strings.Repeat("x", 1+rng.IntN(3)) + strings.Repeat(".", 1+rng.IntN(6))
		}
		w.turns += strings.Repeat(".", 20)
		for turn := exportsCut; turn < backlogDrains; turn++ {
			w.order = append(w.order, turn)
		}
		held := w.order[:[]int{3, 10, len(w.order)}[rng.IntN(3)]] // by consumers that are backing off
		rng.Shuffle(len(held), func(i, j int) { held[i], held[j] = held[j], held[i] })
		w.order = slices.Concat(held[:1], w.order[len(held):], held[1:])
		s, waiting, slow := newScene(t), w.order, rng.IntN(2) == 0
		for turn := range w.turns {
			w.await(s, turn)
			for ; turn >= backlogDrains && len(waiting) > 0 && !(slow && len(waiting) <= backlogEnds-turn); waiting = waiting[1:] {
				w.send(s, waiting[0])
			}
			if turn < exportsCut || turn >= backlogDrains {
				w.send(s, turn)
			}
		}
		if err := w.misnamed(s); err != nil {
			t.Error(err)
		}
	})
}

func TestAFlappingPushgatewayIsNamedOnlyWhereItFailed(t *testing.T) {
	for _, w := range []exportWorld{{behind: true}, {exported: true}, {behind: true, exported: true}} {
		t.Run(fmt.Sprintf("behind=%t,exported=%t", w.behind, w.exported), func(t *testing.T) {
			w.every, w.turns = 15_000, "........"+strings.Repeat("xx...", 8)+strings.Repeat(".", 60)
			s := newScene(t)
			for turn := range w.turns {
				w.await(s, turn)
				w.send(s, turn)
			}
			err := w.misnamed(s)
			if w.behind && w.exported {
				testkit.KnownIssue(t, "a-flapping-pushgateway-is-named-too-long", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAProgramsOwnUpOfZeroKeepsNoSeriesFromEnding(t *testing.T) {
	s := newScene(t)
	const always = "up{instance='a',job='j',dep='cache'} 0\nqueue{instance='a',job='j',q='0'} 1"
	s.senders["a"] = &sender{series: always + "\nqueue{instance='a',job='j',q='1'} 1", every: 5, stream: 1}
	s.until(60)
	s.senders["a"].series = always
	s.until(150)
	s.wantNamed(`sum(queue)`, 140, false)
}
