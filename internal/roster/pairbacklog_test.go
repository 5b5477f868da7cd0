package roster

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

func TestAPairsBacklogReadsNoMoreSamplesThanItsPunctualScrapes(t *testing.T) {
	if err := excessReadsOfBacklog(true); err != nil {
		t.Error(err)
	}
}

func TestAPairThatIsBehindByItselfReadsNoMoreSamples(t *testing.T) {
	if err := excessReadsOfBacklog(false); err != nil {
		t.Error(err)
	}
}

// excessReadsOfBacklog compares a pair that is up to a minute behind with a punctual one. heldUp says that the cluster is the cause.
func excessReadsOfBacklog(heldUp bool) error {
	readsOf := func(behind int64) (reads int) {
		s, sent := newSplitTarget(), [20]int64{}
		for at := int64(start + 50_000); at < start+400_000; at += 10_000 {
			if at == start+200_000 {
				s.onRead = func() { reads++ }
			}
			for piece := range 20 {
				s.until(at + int64(piece)*100)
				due := at
				if at >= start+200_000 { // Each queue is behind by another time.
					due -= behind * int64(2+piece*7%5) / 6
				}
				for ; start+50_000+sent[piece] <= due; sent[piece] += 10_000 {
					s.sendAs(batch.HAReplica(1+piece%2), piece/2, start+50_000+sent[piece], 1)
				}
			}
			if heldUp && at >= start+200_000 && behind > 0 { // A log that is far behind has few ticks.
				s.holdUpUntil(s.clock+1, at-behind)
			}
		}
		return reads
	}
	if punctual, late := readsOf(0), readsOf(60_000); late > 2*punctual+100 {
		return fmt.Errorf("series are read %d times, and %d times if the same scrapes are punctual", late, punctual)
	}
	return nil
}

// pairedUntil is the first turn that a newSplitPair has not sent.
const pairedUntil = start + 200_000

// newSplitPair has a target that replica 1 leads, and replica 2 stands by for.
func newSplitPair() splitTarget {
	s := newSplitTarget()
	for s.clock < pairedUntil {
		s.sendWhole(s.clock, 1, 2)
		s.until(s.clock + 10_000)
	}
	return s
}

func (s splitTarget) sendWhole(at int64, replicas ...batch.HAReplica) {
	for _, replica := range replicas {
		for piece := range 10 {
			s.sendAs(replica, piece, at, 1)
		}
	}
}

func TestAFailoverIsAsQuickAfterAHoldUp(t *testing.T) {
	slowFailover := func(heldUpFor int64) error {
		const promised, tick = 7500, 500
		s := newSplitPair()
		s.holdUpUntil(pairedUntil+heldUpFor, pairedUntil)
		free := s.clock
		for next := int64(pairedUntil); !slices.Contains(s.saved[s.series[3]], promql.FPoint{T: pairedUntil, F: 1}); s.until(s.clock + tick) {
			for ; next <= s.clock; next += 10_000 {
				s.sendWhole(next, 2)
			}
			if s.clock > free+25_000 {
				t.Fatal("the standby does not take over")
			}
		}
		if took := s.clock - free; took > promised+2*tick {
			return fmt.Errorf("the standby takes over after %d ms", took)
		}
		return nil
	}
	for _, heldUpFor := range []int64{0, 5000} {
		if err := slowFailover(heldUpFor); err != nil {
			t.Error(err)
		}
	}
}

func TestAPairsBacklogLeavesFewCatalogsThoughSeriesEndInIt(t *testing.T) {
	const scrapes, interval = 50, 10_000
	s, catalogs := newSplitPair(), map[*rosterview.Catalog]bool{}
	all := s.series
	s.until(s.clock + 600_000)
	for at := int64(pairedUntil); at <= s.clock; at += interval {
		s.until(s.clock + 1000)
		if at < pairedUntil+scrapes*interval {
			s.series = s.series[:len(s.series)-1]
			ending := splitTarget{s.queuedShard, all[len(s.series):][:1]}
			for replica := range batch.HAReplica(2) {
				ending.sendAs(1+replica, 0, at, math.Float64frombits(value.StaleNaN))
			}
			catalogs[s.view.Members(nil)[0].Catalog] = true
		}
		s.sendWhole(at, 1, 2)
	}
	if len(catalogs) > 2+scrapes*interval/furthestDrain {
		t.Errorf("%d scrapes have left %d catalogs", scrapes, len(catalogs))
	}
	s.until(s.clock + longestWait + 1000)
	for n := range scrapes {
		ended := all[len(all)-1-n]
		if last := s.saved[ended][len(s.saved[ended])-1]; last.T != pairedUntil+int64(n)*interval || !value.IsStaleNaN(last.F) {
			t.Errorf("%v ends with %v", ended, last)
		}
	}
}
