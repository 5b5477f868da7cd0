package roster

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A backloggedQueue has some series of one target, and sends several of their scrapes at a time when it is behind.
type backloggedQueue struct {
	series     []labels.Labels
	next, free int64
}

func backloggedQueues(queues int, counted bool) []backloggedQueue {
	all := make([]backloggedQueue, queues)
	for i := range 90 {
		name := labels.FromStrings("__name__", "m_total", "instance", "h", "job", "j", "n", fmt.Sprint(i))
		if i == 7 {
			name = labels.FromStrings("__name__", "up", "instance", "h", "job", "j")
		} else if i == 8 && counted {
			name = labels.FromStrings("__name__", "scrape_samples_post_metric_relabeling", "instance", "h", "job", "j")
		}
		all[i%queues].series = append(all[i%queues].series, name)
		all[i%queues].next = start + 123
	}
	return all
}

// request loses a scrape, has a stale marker, or will be sent again, each once in so many times.
func (q *backloggedQueue) request(rng *rand.Rand, now int64, seldom int) *batch.Batch {
	b, first := &batch.Batch{Producer: "h"}, q.next
	turns := min(1+rng.Int64N(4), (now-q.next)/queuedInterval+1)
	for _, name := range q.series {
		var points []promql.FPoint
		for turn := range turns {
			points = append(points, promql.FPoint{T: first + turn*queuedInterval, F: 88})
			if rng.IntN(100*seldom) == 0 {
				points[turn].F = math.Float64frombits(value.StaleNaN)
			}
		}
		b.Samples.Add(name, points, nil)
	}
	q.next += turns * queuedInterval
	q.next += map[int]int64{0: queuedInterval, 1: -queuedInterval, 2: -5 * queuedInterval}[rng.IntN(seldom)]
	q.next = max(q.next, start+123)
	return b
}

func TestShortcutsChangeNothingInABacklog(t *testing.T) {
	for seed := range uint64(*queueSeeds / 4) {
		rng, s, twin := rand.New(rand.NewPCG(seed, 0)), newQueuedShard(), newQueuedShard()
		twin.log.NoShortcuts = true
		queues, seldom := backloggedQueues(1+int(seed%3), seed%2 == 0), 20<<(seed%5*2)
		for now := int64(start); now < start+1200_000; now += 2000 {
			s.Begin(s.position+1, now)
			twin.Begin(s.position, now)
			stall := rng.Int64N(400_000) * int64(bit(rng.IntN(150) == 0))
			for i := range queues {
				q := &queues[i]
				q.free = max(q.free, now+stall*rng.Int64N(4)/3)
				if q.next > now || q.free > now || rng.IntN(8) == 0 {
					continue
				}
				b := q.request(rng, now, seldom)
				_, got, gotAfter := s.Admit(b)
				if _, want, after := twin.Admit(b); got != want || gotAfter != after {
					t.Fatalf("seed %d at %d: the verdict is %+v after %d, want %+v after %d", seed, now-start, got, gotAfter, want, after)
				}
			}
			s.Publish()
			twin.Publish()
			got, _ := s.View().Deltas(nil, s.position-1)
			want, _ := twin.View().Deltas(nil, s.position-1)
			if !bytes.Equal(got[0], want[0]) || s.position%8 == 0 && !bytes.Equal(s.Checkpoint(), twin.Checkpoint()) {
				t.Fatalf("seed %d: the replicas differ at %d", seed, now-start)
			}
		}
		if !maps.EqualFunc(s.saved, twin.saved, func(a, b []promql.FPoint) bool { return fmt.Sprint(a) == fmt.Sprint(b) }) {
			t.Fatalf("seed %d: the replicas have other samples", seed)
		}
		for position := s.position; position > s.view.Oldest()+20; position -= 20 {
			if !slices.Equal(s.shownAt(position, queues[0].series), twin.shownAt(position, queues[0].series)) {
				t.Fatalf("seed %d: the masks of position %d differ", seed, position)
			}
		}
	}
}

func (s *queuedShard) shownAt(position uint64, series []labels.Labels) (shown []bool) {
	mask, _ := s.Mask("h", position)
	for _, name := range series {
		hidden, _ := mask.Hidden(name)
		for _, p := range s.saved[name] {
			shown = append(shown, p.T <= mask.Through && !hidden.Has(p.T))
		}
	}
	return shown
}

// Each catalog is a transition for every reader, and is kept for a cutLife.
func TestABacklogInPiecesLeavesFewCatalogsAndThenNoAbsence(t *testing.T) {
	t.Run("alone", func(t *testing.T) { drainBacklogInPieces(t, 0) })
	t.Run("pair", func(t *testing.T) { drainBacklogInPieces(t, 0, 1) })
}

func drainBacklogInPieces(t *testing.T, replicas ...batch.HAReplica) {
	const interval, pieces = 10_000, 10
	s, catalogs := newSplitTarget(), map[*rosterview.Catalog]bool{}
	send := func(piece int, at int64) {
		for _, replica := range replicas {
			s.sendAs(replica, piece, at, 1)
		}
	}
	for range 5 * (len(replicas) - 1) {
		for piece := range pieces {
			send(piece, s.clock)
		}
		s.until(s.clock + interval)
	}
	stopped := s.clock
	next := slices.Repeat([]int64{stopped}, pieces)
	s.until(s.clock + 600_000)
	drain := func() {
		s.until(s.clock + 1000)
		for piece := range next {
			if isHeldUp := next[0] < stopped+int64(piece)*interval; next[piece] <= s.clock && !isHeldUp {
				send(piece, next[piece])
				next[piece] += interval
			}
		}
		s.Publish()
		shown := s.view.Members(nil)[0]
		catalogs[shown.Catalog] = true
		for i := range s.series {
			lacks := func(a *Absence) bool { return a.Lacks(int32(i), next[i%pieces]) }
			if next[i%pieces] <= shown.Seal && !slices.ContainsFunc(shown.Catalog.Absences(), lacks) {
				t.Fatalf("at %d, clean answers lack a sample of %v", s.clock-start, s.series[i])
			}
			longThere := slices.Min(next) - interval - 60_000
			lacksOld := func(a *Absence) bool { return a.Lacks(int32(i), longThere) }
			if shown.Seal < longThere || slices.ContainsFunc(shown.Catalog.Absences(), lacksOld) {
				t.Fatalf("at %d, answers withhold %d, though every queue is a minute further", s.clock-start, longThere-start)
			}
		}
	}
	for range 50 {
		drain()
	}
	if len(catalogs) > 2+50*interval/furthestDrain {
		t.Errorf("50 scrapes have left %d catalogs", len(catalogs))
	}
	for slices.Min(next) <= s.clock {
		drain()
	}
	s.until(s.clock + longestWait + 1000)
	if p := s.view.Members(nil)[0]; !s.view.IsLive(p.ID) || len(p.Catalog.Absences()) > 0 {
		t.Errorf("it has caught up, and is %v with %d absences", p.State, len(p.Catalog.Absences()))
	}
}

// A mirror is otherwise sent a position within 100 ms, and reports it within a second. A sender whose acks take so long never catches up.
func TestAMirrorKnowsOfEveryPositionThatAnAckWaitsFor(t *testing.T) {
	rng, s, mirror := rand.New(rand.NewPCG(1, 0)), newQueuedShard(), rosterview.NewMirror("instance")
	queues, unrevised := backloggedQueues(3, false), 0
	for now := int64(start); now < start+1200_000; now += 2000 {
		s.Begin(s.position+1, now)
		var after uint64
		if q := &queues[rng.IntN(len(queues))]; q.next <= now {
			_, _, after = s.Admit(q.request(rng, now, 20))
		}
		s.Publish()
		deltas, _ := s.View().Deltas(nil, mirror.Position())
		if err := mirror.Apply(deltas[0]); err != nil {
			t.Fatal(err)
		}
		if got := mirror.Roster().LastAwaited(); got < after {
			t.Fatalf("an ack waits for position %d, and the mirror knows only of %d", after, got)
		}
		unrevised += int(bit(mirror.Roster().LastRevision() < after))
	}
	if unrevised == 0 {
		t.Error("every ack has waited for a revision")
	}
}
