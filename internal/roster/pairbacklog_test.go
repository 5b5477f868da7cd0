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

// A pairDay has twenty scrapes of a hundred series, each in ten pieces from either replica.
type pairDay struct {
	behind  int64 // how far the slowest queue is
	heldUp  bool  // the cluster is the cause of that
	hadAGap bool  // both have missed a scrape before
	alone   bool  // the second replica has died before
}

func TestAPunctualPairReadsNothing(t *testing.T) {
	for _, day := range []pairDay{{}, {hadAGap: true}, {alone: true}} {
		if reads := day.reads(); reads > 0 {
			t.Errorf("%+v: series are read %d times", day, reads)
		}
	}
}

func TestAPairsBacklogReadsLittleMoreThanItShows(t *testing.T) {
	const shown = 20 * 100
	for _, day := range []pairDay{{behind: 60_000}, {behind: 60_000, heldUp: true}} {
		if reads := day.reads(); reads > shown*3/2 {
			t.Errorf("%+v: series are read %d times for %d samples", day, reads, shown)
		}
	}
}

func (d pairDay) reads() (reads int) {
	const first, counted = start + 50_000, start + 200_000
	s, sent := newSplitTarget(), [20]int64{}
	for at := int64(first); at < counted+200_000; at += 10_000 {
		if at == counted {
			s.onRead = func() { reads++ }
		}
		for piece := range 20 {
			s.until(at + int64(piece)*100)
			due := at
			if at >= counted { // Each queue is behind by another time.
				due -= d.behind * int64(2+piece*7%5) / 6
			}
			for ; first+sent[piece] <= due; sent[piece] += 10_000 {
				isMissed, isDead := d.hadAGap && sent[piece] == 60_000, d.alone && piece%2 == 1 && sent[piece] >= 60_000
				if !isMissed && !isDead {
					s.sendAs(batch.HAReplica(1+piece%2), piece/2, first+sent[piece], 1)
				}
			}
		}
		if d.heldUp && at >= counted { // A log that is far behind has few ticks.
			s.holdUpUntil(s.clock+1, at-d.behind)
		}
	}
	return reads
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

func TestABacklogsScrapeIsShownWithItsLastPiece(t *testing.T) {
	const dark, interval, ahead = 200_000, 10_000, 3
	s := newSplitPair()
	s.until(s.clock + dark)
	ending := splitTarget{s.queuedShard, s.series[len(s.series)-1:]}
	s.series = s.series[:len(s.series)-1]
	for replica := range batch.HAReplica(2) {
		ending.sendAs(1+replica, 0, pairedUntil, math.Float64frombits(value.StaleNaN))
	}
	for at := int64(pairedUntil - ahead*interval); at < pairedUntil+dark; at += interval {
		s.until(s.clock + 1)
		for piece := range 10 { // Some queues are a few scrapes ahead of the rest.
			for replica := range batch.HAReplica(2) {
				s.sendAs(1+replica, piece, at+int64(piece%(ahead+1))*interval, 1)
			}
		}
		s.Publish()
		for _, series := range s.series {
			if !slices.Contains(s.saved[series], promql.FPoint{T: at, F: 1}) {
				t.Fatalf("both replicas have sent all of %d, and %v is not shown", at-start, series)
			}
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
