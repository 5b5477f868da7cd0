package roster

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/roster/publish"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

var queueSeeds = flag.Int("queue-seeds", 60, "how many targets TestQueuesThatStall plays")

const queuedInterval, queuedTurns = 15_000, 22

// A queuedSample is one that every replica sends.
type queuedSample struct {
	hadAt  int64 // when some replica last owed it
	series labels.Labels
	promql.FPoint
	owed     int           // by so many replicas
	previous *queuedSample // of its series, unless that is a marker
	heard    bool
}

type queuedPiece struct {
	arrives int64
	replica batch.HAReplica
	samples []*queuedSample
	again   bool
}

// queuedScrapes returns a target's scrapes, in which a few series are replaced, or leave and come back.
func queuedScrapes(rng *rand.Rand, series int) (scrapes [queuedTurns][]*queuedSample) {
	for i := range series {
		var previous *queuedSample
		name := labels.FromStrings("__name__", "up", "instance", "h", "job", "j")
		rename := func(turn int) {
			name = labels.FromStrings("__name__", fmt.Sprint("m", i/8, "_total"), "instance", "h", "job", "j", "n", fmt.Sprint(i, "-", turn))
		}
		if i > 0 {
			rename(0)
		}
		for turn := range queuedTurns {
			at := start + int64(turn)*queuedInterval
			if i%10 == 1 && previous != nil && turn < queuedTurns-4 && rng.IntN(12) == 0 {
				scrapes[turn] = append(scrapes[turn], &queuedSample{series: name, FPoint: promql.FPoint{T: at, F: math.Float64frombits(value.StaleNaN)}, previous: previous})
				previous = nil
				if rng.IntN(3) == 0 {
					continue
				}
				rename(turn)
			}
			previous = &queuedSample{series: name, FPoint: promql.FPoint{T: at, F: float64(1 + i*turn)}, previous: previous}
			scrapes[turn] = append(scrapes[turn], previous)
		}
	}
	return scrapes
}

// queuedPieces sends the first few scrapes whole and from no replica, and the rest through queues that stall, alone or all at once.
func queuedPieces(rng *rand.Rand, scrapes [queuedTurns][]*queuedSample, replicas int) (pieces []queuedPiece) {
	const queues = 8
	whole := 6 * rng.IntN(2)
	frozen := start + rng.Int64N(2*queuedTurns*queuedInterval)
	if rng.IntN(4) == 0 {
		frozen = scrapes[whole][0].T + rng.Int64N(5000)
	}
	var free [2][queues]int64
	for turn, scrape := range scrapes {
		at := scrape[0].T
		if turn < whole {
			pieces = append(pieces, queuedPiece{arrives: scrapes[whole-1][0].T + 100, samples: scrape})
			continue
		}
		for replica := range replicas {
			var queued [queues][]*queuedSample
			for _, s := range scrape {
				queue := labels.StableHash(s.series) % queues
				queued[queue] = append(queued[queue], s)
			}
			for queue, samples := range queued {
				arrives := max(free[replica][queue], at+rng.Int64N(5000))
				if rng.IntN(100) == 0 && turn < queuedTurns-4 {
					arrives += rng.Int64N(40_000)
				}
				if frozen < arrives && arrives < frozen+20_000 {
					arrives = frozen + 20_000 + rng.Int64N(3000)
				}
				piece := queuedPiece{arrives: arrives, replica: batch.HAReplica((replicas - 1) * (replica + 1)), samples: samples}
				pieces = append(pieces, piece)
				if rng.IntN(20) == 0 {
					piece.arrives += rng.Int64N(1000)
					piece.again = true
					pieces = append(pieces, piece)
				}
				free[replica][queue] = piece.arrives + rng.Int64N(500)
			}
		}
	}
	for _, piece := range pieces {
		for _, s := range piece.samples {
			s.owed += int(bit(!piece.again))
		}
	}
	slices.SortStableFunc(pieces, func(a, b queuedPiece) int { return cmp.Compare(a.arrives, b.arrives) })
	return pieces
}

// A queuedShard is a roster with all its samples.
type queuedShard struct {
	*Roster
	onRead  func()
	mayWait int64 // how long a sample may be named and not shown, once every replica has sent it
	saved   map[labels.Labels][]promql.FPoint
}

func newQueuedShard() *queuedShard {
	s := &queuedShard{saved: map[labels.Labels][]promql.FPoint{}, onRead: func() {}}
	s.open(New("instance"))
	return s
}

func (s *queuedShard) open(r *Roster) {
	put := func(_ storage.SeriesRef, l labels.Labels, x *Sample) (storage.SeriesRef, error) {
		s.saved[l] = append(s.saved[l], promql.FPoint{T: x.T, F: x.F})
		return 0, nil
	}
	remove := func(l labels.Labels, t int64) {
		s.saved[l] = slices.DeleteFunc(s.saved[l], func(p promql.FPoint) bool { return p.T == t })
	}
	s.Roster = r
	s.Attach(testStore{put: put, remove: remove, saved: func(l labels.Labels) []promql.FPoint { s.onRead(); return s.saved[l] }}, nil)
	s.Publish()
}

func (s *queuedShard) record(t *testing.T, now int64, piece *queuedPiece) {
	s.Begin(s.position+1, now)
	if piece != nil {
		b := batch.Batch{Producer: "h", HAReplica: piece.replica}
		for _, sample := range piece.samples {
			b.Samples.Add(sample.series, []promql.FPoint{sample.FPoint}, nil)
		}
		if _, v, _ := s.Admit(&b); v.Outcome != batch.Saved || v.Refused > 0 {
			t.Fatal(v)
		}
	}
	s.Publish()
}

// shows also holds for a marker if a change of hands has ended its series a millisecond before. Only an answer for that millisecond can tell.
func (s *queuedShard) shows(sample *queuedSample) bool {
	return slices.ContainsFunc(s.saved[sample.series], func(p promql.FPoint) bool {
		return p.T == sample.T || (p.T == sample.T-1 && value.IsStaleNaN(p.F) && value.IsStaleNaN(sample.F))
	})
}

var errStillWaits = errors.New("every replica has had this acknowledged, and answers lack it")

// checkUnshown holds what a mirror says against a sample that is not published.
func (s *queuedShard) checkUnshown(p rosterview.Member, isLive bool, sample *queuedSample) error {
	describe := func() string {
		return fmt.Sprintf("%v %v of %d, at %d with a seal of %d, %v", sample.series, sample.F, sample.T-start, s.clock-start, p.Seal-start, p.State)
	}
	if sample.owed > 0 {
		sample.hadAt = s.clock
	} else if s.clock >= sample.hadAt+s.mayWait && (sample.T <= p.Seal || !isLive) {
		return fmt.Errorf("%w: %s", errStillWaits, describe())
	}
	// A series that only one replica has begun is not yet in the other's view. And a second sample may come at any time.
	expected := sample.previous != nil && sample.previous.owed == 0 && (sample.heard || sample.previous.previous != nil)
	if sample.T > p.Seal || !expected {
		return nil
	}
	column, _ := s.producers[0].Find(sample.series)
	if !slices.ContainsFunc(p.Catalog.Absences(), func(a *Absence) bool { return a.Lacks(column, sample.T) }) {
		return fmt.Errorf("clean answers lack %s", describe())
	}
	return nil
}

// TestQueuesThatStall holds every position to the promises, for senders that split each scrape and lose nothing. A second
// replica of the shard restarts now and then, takes no shortcut for steady series, and must publish the same bytes.
func TestQueuesThatStall(t *testing.T) {
	seeds := []uint64{165, 261, 619, 741, 845, 979, 1069, 1351, 1389, 1741, 4527} // They once failed.
	for seed := range uint64(*queueSeeds) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := playQueues(t, seed); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAPairsNewSeriesIsShownOnceBothReplicasHaveSentIt(t *testing.T) {
	if err := playQueues(t, 743); err != nil {
		t.Error(err)
	}
}

// playQueues returns the first value for which its producer is named though all have sent it. Anything else fails the test.
func playQueues(t *testing.T, seed uint64) (waits error) {
	rng := rand.New(rand.NewPCG(seed, 0))
	series := 100
	if seed%20 < 2 {
		series = 1100
	}
	scrapes := queuedScrapes(rng, series)
	s, twin, mirror := newQueuedShard(), newQueuedShard(), rosterview.NewMirror("instance")
	twin.log.NoShortcuts = true
	replicas := 1 + int(seed%2)
	if replicas > 1 { // A scrape that both have torn waits until one has it whole, or for two turns' waits.
		s.mayWait = 2 * publish.TurnWait
	}
	var unshown []*queuedSample
	turn := 0
	record := func(now int64, piece *queuedPiece) {
		s.record(t, now, piece)
		twin.record(t, now, piece)
		own, _ := s.View().Deltas(nil, s.position-1)
		if twins, _ := twin.View().Deltas(nil, s.position-1); !bytes.Equal(own[0], twins[0]) {
			t.Fatalf("at %d, a replica that has restarted publishes something else", now-start)
		}
		if err := mirror.Apply(own[0]); err != nil {
			t.Fatal(err)
		}
		for ; turn < queuedTurns && scrapes[turn][0].T <= now; turn++ {
			unshown = append(unshown, scrapes[turn]...)
		}
		unshown = slices.DeleteFunc(unshown, s.shows)
		for _, sample := range unshown {
			shown := mirror.Roster().Members(nil)[0]
			isLive := mirror.Roster().IsLive(shown.ID)
			if err := s.checkUnshown(shown, isLive, sample); errors.Is(err, errStillWaits) && !isLive {
				waits = cmp.Or(waits, err)
			} else if err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, piece := range queuedPieces(rng, scrapes, replicas) {
		for s.clock != 0 && s.clock+1000 < piece.arrives {
			record(s.clock+1000, nil)
		}
		for _, sample := range piece.samples {
			sample.heard = true
			sample.owed -= int(bit(!piece.again))
		}
		record(piece.arrives, &piece)
		if rng.IntN(30) == 0 {
			restored, err := Restore("instance", twin.Checkpoint())
			if err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(s.Checkpoint(), twin.Checkpoint()) {
				t.Fatalf("at %d, the replicas' checkpoints differ", s.clock-start)
			}
			restored.log.NoShortcuts = true
			twin.open(restored)
		}
	}
	for range max(3, s.mayWait/1000) {
		record(s.clock+1000, nil)
	}
	if len(unshown) > 0 {
		t.Fatalf("%v of %d is never published", unshown[0].series, unshown[0].T-start)
	}
	return waits
}
