// Package sim runs Vouch's core in one goroutine, on a simulated clock, network and log, and holds
// every answer to an oracle. Collectors' sequencers and spools, shards, leases and the query
// engine are the real ones. All that happens follows from a seed, or from a script in testdata:
//
//	go test ./tools/sim -run Seeds -seeds 10000
//	go test ./tools/sim -run Seeds -first 417 -seeds 1 -v     one seed again, with its story
//	go test ./tools/sim -run OnRaft -seeds 4000              a quarter as many, on the real log
//	go test ./tools/sim -run TestReturns -seeds 1000         a fifth as many, of hosts that return with backlogs
//	go test ./tools/sim -run Scripts -rewrite
//	go test ./tools/sim -run Fleets -fleets 1000                troubled producers, held to all that they produced
//
// All times are milliseconds.
package sim

import (
	"container/heap"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/storage/shard"
	"vouch/tools/sim/oracle"
)

const (
	second = int64(1000)
	minute = 60 * second
	// origin is when every world starts.
	origin = 1_800_000_000 * second

	producerLabel = "instance"
)

var discard = slog.New(slog.DiscardHandler)

// A setup is what stays the same for the life of a world.
type setup struct {
	seed            uint64
	shards, servers int
	limits          shard.Limits
	realStore       bool       // the last server keeps its samples in the real raw store
	dir             string     // for that, and for spools
	manyReturning   func() int // as in query.Config
}

// A world is a cluster, its producers and its clients.
type world struct {
	setup
	random *rand.Rand
	// summaryRandom is apart, so that a seed means the same events however summaries are computed.
	summaryRandom *rand.Rand
	skips         []byte
	stopwatches   uint64 // how many have been made
	now           int64
	events        events
	oracle        *oracle.Oracle
	witness       *fleet // if not nil, it judges in the oracle's place

	history int      // counts restores
	raft    *raftLog // nil if the logs commit at once
	logs    []*log
	servers []*server
	hosts   []*host
	plan    *plan.Plan
	planned []plan.Query

	story   []string
	reached map[string]int // how often each rare thing happened
	caution error          // the first answer that was too cautious
}

// A failure ends a world's run, by way of a panic.
type failure string

func newWorld(s setup) *world {
	r := s.limits
	w := &world{setup: s, random: rand.New(rand.NewPCG(s.seed, 0)), now: origin, reached: map[string]int{},
		plan: plan.Build(0, nil, producerLabel, nil),
		oracle: oracle.New(s.shards, oracle.Limits{Overdue: r.Overdue.Milliseconds(), Down: r.Down.Milliseconds(),
			Retire: r.Retire.Milliseconds(), Late: r.Late.Milliseconds(), Ahead: r.Ahead.Milliseconds()})}
	w.summaryRandom = rand.New(rand.NewPCG(s.seed, 2))
	for i := range s.shards {
		w.logs = append(w.logs, &log{world: w, shard: i, digests: map[uint64]uint64{}})
	}
	for i := range s.servers {
		w.servers = append(w.servers, newServer(w, i))
	}
	w.steerClocks()
	w.every(0, second, w.steerClocks)
	return w
}

// play runs what happens in a world, closes it, and returns the first broken promise.
// It goes on after an answer that is only too cautious, and returns that if nothing worse follows.
func (w *world) play(happenings func()) (err error) {
	defer func() {
		if r := recover(); r != nil {
			f, ok := r.(failure)
			if !ok {
				panic(fmt.Sprintf("seed %d at %s: %v", w.seed, clock(w.now), r))
			}
			err = fmt.Errorf("at %s: %s", clock(w.now), f)
		}
		for _, s := range w.servers {
			s.stop()
		}
	}()
	happenings()
	return w.caution
}

func (w *world) fail(format string, args ...any) { panic(failure(fmt.Sprintf(format, args...))) }

// noteCaution keeps the first answer that is too cautious. The world goes on, since something worse may follow.
func (w *world) noteCaution(err error) {
	if w.caution == nil {
		w.caution = fmt.Errorf("at %s: %w", clock(w.now), err)
	}
}

func (w *world) must(err error) {
	if err != nil {
		w.fail("%v", err)
	}
}

func (w *world) tell(format string, args ...any) {
	w.story = append(w.story, clock(w.now)+" "+fmt.Sprintf(format, args...))
}

// clock writes a time as minutes and seconds since the origin.
func clock(t int64) string {
	if t < origin {
		return "-" + clock(2*origin-t)
	}
	t -= origin
	return strings.TrimSuffix(fmt.Sprintf("%d:%02d.%03d", t/minute, t%minute/second, t%second), ".000")
}

func duration(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

func (w *world) between(least, most int64) int64 { return least + w.random.Int64N(most-least+1) }
func (w *world) chance(p float64) bool           { return w.random.Float64() < p }
func pick[T any](w *world, list ...T) T          { return list[w.random.IntN(len(list))] }

func (w *world) after(delay int64, do func()) {
	w.events.count++
	heap.Push(&w.events, event{w.now + delay, w.events.count, do})
}

// every repeats something for as long as it returns true.
func (w *world) every(first, interval int64, do func() bool) {
	w.after(first, func() {
		if do() {
			w.every(interval, interval, do)
		}
	})
}

func (w *world) run(span int64) {
	end := w.now + span
	for len(w.events.queue) > 0 && w.events.queue[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// freeze lets time pass with every machine suspended, which is how a run gets to be a day long.
func (w *world) freeze(span int64) {
	w.tell("everything is suspended for %s", duration(span))
	w.now += span
	for i := range w.events.queue {
		w.events.queue[i].at += span
	}
}

type event struct {
	at    int64
	order int
	do    func()
}

type events struct {
	queue []event
	count int
}

func (e *events) Len() int      { return len(e.queue) }
func (e *events) Swap(i, j int) { e.queue[i], e.queue[j] = e.queue[j], e.queue[i] }
func (e *events) Push(x any)    { e.queue = append(e.queue, x.(event)) }

func (e *events) Less(i, j int) bool {
	a, b := e.queue[i], e.queue[j]
	return a.at < b.at || a.at == b.at && a.order < b.order
}

func (e *events) Pop() any {
	last := e.queue[len(e.queue)-1]
	e.queue = e.queue[:len(e.queue)-1]
	return last
}
