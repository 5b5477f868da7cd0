package roster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

// A splitTarget has 100 series, which come in ten pieces.
type splitTarget struct {
	*queuedShard
	series []labels.Labels
}

func newSplitTarget() splitTarget {
	s := splitTarget{newQueuedShard(), []labels.Labels{labels.FromStrings("__name__", "up", "instance", "h")}}
	for i := range 99 {
		s.series = append(s.series, labels.FromStrings("__name__", "x", "instance", "h", "n", fmt.Sprint(i)))
	}
	for at := int64(start); at < start+50_000; at += 10_000 {
		s.until(at)
		push(s.Roster, at, s.series...)
	}
	s.until(start + 50_000)
	s.open(s.Roster)
	return s
}

func (s splitTarget) until(now int64) {
	for s.clock < now {
		s.Publish()
		s.Begin(s.position+1, max(start, s.clock+500))
	}
}

// holdUpUntil lets time pass, while the cluster keeps the pushes waiting that have got to stuckAt.
func (s splitTarget) holdUpUntil(now, stuckAt int64) {
	for s.clock < now {
		s.until(s.clock + 1)
		stuck := holdup.Sender{StuckAt: uint32(stuckAt / 1000), Awaited: true}
		anybody := stuck
		anybody.Producer = holdup.Any
		s.noteHoldUps(holdup.ListOf(stuck, anybody))
	}
}

func (s splitTarget) send(piece int, at int64, value float64) batch.Verdict {
	return s.sendAs(0, piece, at, value)
}

func (s splitTarget) sendAs(replica batch.HAReplica, piece int, at int64, value float64) batch.Verdict {
	b := batch.Batch{Producer: "h", HAReplica: replica}
	for i := piece; i < len(s.series); i += 10 {
		b.Samples.Add(s.series[i], []promql.FPoint{{T: at, F: value}}, nil)
	}
	_, v, _ := s.Admit(&b)
	return v
}

func TestPiecesAreStoredTogetherOrInTime(t *testing.T) {
	s := newSplitTarget()
	for piece := range 10 {
		if len(s.saved) > 0 {
			t.Fatalf("%d series are stored before piece %d", len(s.saved), piece)
		}
		s.send(piece, start+50_000, 1)
	}
	if seal := s.producers[0].complete; len(s.saved) != 100 || seal < start+50_000 {
		t.Fatalf("after the last piece, %d series are stored, and the seal is at %d", len(s.saved), seal-start)
	}
	s.until(start + 60_500)
	s.send(3, start+60_000, 1)
	s.until(start + 60_500 + longestGathering)
	if got := s.saved[s.series[3]]; len(got) != 2 {
		t.Errorf("a piece whose scrape has stalled has left %v", got)
	}
}

// A backlog's pieces are revisions, so each must be stored by the end of its record, and its verdict must wait for that.
func TestLatePiecesOfOneRecordAreStoredTogether(t *testing.T) {
	s := newSplitTarget()
	s.until(start + 110_000)
	for piece := range 7 {
		if v := s.send(piece, start+50_000, 1); v.Outcome != batch.Saved || len(s.saved) > 0 || s.producers[0].revisedAt != s.position {
			t.Fatalf("piece %d gets %+v, and waits for position %d of %d; %d series are stored", piece, v, s.producers[0].revisedAt, s.position, len(s.saved))
		}
	}
	s.Publish()
	if len(s.saved) != 70 || s.View().LastRevision() != s.position {
		t.Errorf("%d series are stored, and the last revision is %d of %d", len(s.saved), s.View().LastRevision(), s.position)
	}
}

func TestPiecesThatAnswersWaitForAreGatheredAfterAnOutage(t *testing.T) {
	s := newSplitTarget()
	s.Publish()
	s.Begin(s.position+1, start+140_000)
	for piece := range 10 {
		if len(s.saved) > 0 {
			t.Fatalf("%d series are stored before piece %d", len(s.saved), piece)
		}
		s.send(piece, start+50_000, 1)
		s.Publish()
		s.Begin(s.position+1, s.clock+100)
	}
	if len(s.saved) != 100 {
		t.Errorf("%d series are stored", len(s.saved))
	}
}

func TestALagThatTheClusterCausesIsNoUsualDelay(t *testing.T) {
	for _, heldBack := range []bool{false, true} {
		s := newSplitTarget()
		for at := int64(start + 50_000); at < start+120_000; at += 10_000 {
			s.until(at + 60_000)
			for piece := range 10 {
				s.send(piece, at, 1)
			}
			s.until(s.clock + 1000)
			s.noteHoldUps(holdup.ListOf(holdup.Sender{Awaited: heldBack}))
		}
		if p := s.producers[0]; (p.lateDelay == 0) != heldBack {
			t.Errorf("held back: %v; the producer is %v, with a usual delay of %d ms", heldBack, p.state, p.lateDelay.Millis())
		}
	}
}

func TestABacklogThatDrainsSlowlyIsNoUsualDelay(t *testing.T) {
	for _, c := range []struct {
		name   string
		takes  [2]int64 // for 10 s of samples, by turns
		learns bool
	}{
		{"a drain at 1.7 times the live rate", [2]int64{6000, 6000}, false},
		{"one that stalls", [2]int64{2000, 12_000}, false},
		{"a sender that stays late", [2]int64{10_000, 10_000}, true},
		{"one that jitters", [2]int64{6000, 14_000}, true},
	} {
		s := newSplitTarget()
		s.until(start + 170_000)
		learned := false
		for scrape := range int64(12) {
			for piece := range 10 {
				s.send(piece, start+50_000+scrape*10_000, 1)
			}
			s.until(s.clock + c.takes[scrape%2])
			learned = learned || s.producers[0].state == Live
		}
		if learned != c.learns {
			t.Errorf("%s: the producer has been live: %v", c.name, learned)
		}
	}
}

func TestAStandbyThatIsHeldUpStillTakesOverFromADeadLeader(t *testing.T) {
	for _, behind := range []int64{0, 60_000} {
		s := newSplitTarget()
		for at := int64(start + 50_000); at <= start+260_000; at += 10_000 {
			for piece := range 20 {
				isLeaders, died := piece < 10, at >= start+200_000
				if !died {
					s.until(at + int64(piece)*100)
				} else {
					s.until(start + 200_000 + behind)
					s.holdUpUntil(at+behind+int64(piece)*100, at)
				}
				if !isLeaders || !died {
					s.sendAs(batch.HAReplica(1+piece/10), piece%10, at, 1)
				}
			}
		}
		if got := s.saved[s.series[3]]; !slices.Contains(got, promql.FPoint{T: start + 220_000, F: 1}) {
			t.Errorf("%d ms behind, the series ends at %d", behind, got[len(got)-1].T-start)
		}
	}
}

func TestASecondValueForAGatheredSampleIsRefused(t *testing.T) {
	s := newSplitTarget()
	verdicts := []batch.Verdict{s.send(3, s.clock, 1), s.send(3, s.clock, 2), s.send(3, s.clock, 1), s.send(3, s.clock, 2)}
	for n, want := range []int{0, 10, 0, 10} {
		if verdicts[n].Refused != want {
			t.Errorf("push %d gets %+v", n, verdicts[n])
		}
	}
	if got := s.saved[s.series[3]]; !slices.Equal(got, []promql.FPoint{{T: s.clock, F: 1}}) {
		t.Errorf("the series has %v", got)
	}
}

func TestARetryReadsNoSamples(t *testing.T) {
	s := newSplitTarget()
	s.Attach(testStore{saved: func(l labels.Labels) []promql.FPoint { t.Fatalf("%v is read", l); return nil }}, nil)
	for piece := range 20 {
		s.send(piece/2, s.clock, 1)
	}
}

// Every position must hide just the pieces that were stored after it.
func TestMasksHideLaterPieces(t *testing.T) {
	for seed := range uint64(8) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), newQueuedShard()
		stored := map[uint64]map[labels.Labels]int{}
		for _, piece := range queuedPieces(rng, queuedScrapes(rng, 100), 1+int(seed%2)) {
			s.record(t, piece.arrives, &piece)
			stored[s.position] = map[labels.Labels]int{}
			for l, points := range s.saved {
				stored[s.position][l] = len(points)
			}
		}
		for position, had := range stored {
			mask, _ := s.Mask("h", position)
			for l, points := range s.saved {
				hidden, _ := mask.Hidden(l)
				for n, p := range points {
					if shown := p.T <= mask.ThroughOf(l) && !hidden.Has(p.T); shown != (n < had[l]) {
						t.Fatalf("seed %d: at position %d, %v of %d is shown: %v", seed, position, l, p.T-start, shown)
					}
				}
			}
		}
	}
}

func TestAPairWhoseFirstScrapeStallsLosesNoValue(t *testing.T) {
	if err := valuesLostByPair(t, 103, 100); err != nil {
		t.Error(err)
	}
}

func TestAValueThatBothReplicasSendLateBesideANewSeriesIsShown(t *testing.T) {
	if err := errors.Join(valuesLostByPair(t, 261, 1100), valuesLostByPair(t, 743, 100)); err != nil {
		t.Error(err)
	}
}

func valuesLostByPair(t *testing.T, seed uint64, series int) (symptom error) {
	rng, s := rand.New(rand.NewPCG(seed, 0)), newQueuedShard()
	scrapes := queuedScrapes(rng, series)
	for _, piece := range queuedPieces(rng, scrapes, 2) {
		for s.clock != 0 && s.clock+1000 < piece.arrives {
			s.record(t, s.clock+1000, nil)
		}
		s.record(t, piece.arrives, &piece)
	}
	for _, sample := range slices.Concat(scrapes[:]...) {
		if sample.F > 0 && !slices.Contains(s.saved[sample.series], sample.FPoint) {
			symptom = errors.Join(symptom, fmt.Errorf("%v lacks its value of %d", sample.series, sample.T-start))
		}
	}
	return symptom
}
