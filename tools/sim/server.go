package sim

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/roster/evidence"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/mirror/mirrortest"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

const (
	turnEvery    = 100 // how often a server looks at its logs
	compareEvery = 64  // positions
)

// A server does for its shards what a store does, without goroutines or a real clock.
type server struct {
	waited bool // for summaries, in this query. Its mirrors would have caught up with their holders meanwhile.
	*world
	machine
	index     int
	name      string
	disks     []disk
	summaries map[*log][][]byte // all that it has saved
	replicas  []*replica        // by shard; nil while it is down
	engine    *query.Engine

	lag      int64 // how old a record is when it gets to see it
	paused   bool  // it neither reads nor writes the log, but does answer
	unheard  bool  // its reports of progress are lost
	plan     *plan.Plan
	queries  []plan.Query // of that plan
	complete []plan.Query // those of them that it has once reported as backfilled
}

// A replica is one opening of a server's copy of a shard.
type replica struct {
	server  *server
	log     *log
	disk    disk
	raw     shard.Raw
	effects []evidence.Effect // of the record in hand
	core    *shard.Shard
	mirror  *mirrortest.Mirror // if not nil, queries read the shard through it, as on a server that does not hold it

	plan         *plan.Plan
	caughtUp     bool
	opened       uint64        // the position of the checkpoint that it started from
	jobs         [4]*slabs.Job // under way, by their kind
	subscription *slabs.Subscription
	ticked       int64 // when it sent its last tick
	ticking      bool  // it has yet to see that tick
	confirmed    int64 // when it sent the last one that it has seen
	holders      lease.Holders
	held         []held
}

// held is verdicts that wait for other servers to publish a position.
type held struct {
	call     *call
	verdicts []batch.Verdict
	hold     lease.Hold
	after    uint64
}

func newServer(w *world, index int) *server {
	s := &server{world: w, index: index, name: fmt.Sprint("server-", index), plan: w.plan, replicas: make([]*replica, w.shards)}
	for i := range w.shards {
		if w.realStore && index == w.setup.servers-1 {
			s.disks = append(s.disks, &realDisk{dir: filepath.Join(w.dir, fmt.Sprint("shard-", i))})
		} else {
			s.disks = append(s.disks, new(memoryDisk))
		}
	}
	s.start()
	w.every(int64(index)*7, turnEvery, s.turn)
	return s
}

// start opens the shards from their checkpoints.
func (s *server) start() {
	s.startClock()
	for i, d := range s.disks {
		raw, checkpoint, err := d.open()
		s.must(err)
		r := &replica{server: s, log: s.logs[i], disk: d, raw: raw, core: shard.New(producerLabel, raw)}
		if checkpoint != nil {
			r.core, err = shard.Restore(producerLabel, raw, checkpoint)
			s.must(err)
			r.opened = r.core.Position()
			s.reached["restored"]++
		}
		r.core.OnEffect = r.noteEffect
		r.core.Summaries().AuditEvenly()
		r.core.Summaries().Stopwatch = s.newStopwatch()
		r.subscription = r.core.Summaries().Subscribe()
		for other := range s.setup.servers { // A tick that the checkpoint covers may have given a lease.
			if name := fmt.Sprint("server-", other); name != s.name {
				r.holders.Ticked(name, s.monotonic())
			}
		}
		r.loadSummaries()
		s.replicas[i] = r
		if (s.index+i)%2 == 1 {
			r.mirror = mirrortest.New(producerLabel, r.holder)
			s.must(r.mirror.CatchUp(r.core))
		}
	}
	s.complete = nil
	s.engine = query.New(query.Config{ProducerLabel: producerLabel, Shards: s.shards, History: fmt.Sprint(s.history),
		Distant: mirrortest.Client(func(i int) *shard.Shard { return s.replicas[i].holder() }).Read, Plan: func() *plan.Plan { return s.plan },
		Saw: func(string, plan.Query, bool) {}, Budget: exact.NewBudget(exact.Config{}),
		Now: s.clock.Now, Summarize: s.serveReaders, ManyReturning: s.manyReturning})
}

func (s *server) stop() {
	for i, r := range s.replicas {
		s.replicas[i] = nil
		if r != nil {
			s.count(r.core.Summaries().Counts())
			s.must(r.disk.close())
		}
	}
}

func (s *server) up() bool                 { return s.replicas[0] != nil }
func (s *server) monotonic() time.Duration { return duration(s.now - origin) }

func (s *server) leased() bool {
	return !slices.ContainsFunc(s.replicas, func(r *replica) bool { return r == nil || s.now >= r.confirmed+lease.Term.Milliseconds() })
}

func (s *server) shards(context.Context) (cores []shard.Reader, err error) {
	if !s.leased() {
		return nil, refusal.New(refusal.Unavailable, "%s holds no lease", s.name)
	}
	for _, r := range s.replicas {
		if r.mirror != nil {
			cores = append(cores, r.mirror)
		} else {
			cores = append(cores, r.core)
		}
	}
	return cores, nil
}

// others returns the other servers' copies that were opened no later than this one.
func (r *replica) others() (all []*replica) {
	for _, s := range r.server.world.servers {
		if o := s.replicas[r.log.shard]; o != nil && o != r && o.opened <= r.opened {
			all = append(all, o)
		}
	}
	return all
}

// holder returns the copy that the mirror reads from: if it can, one that is a little ahead of it.
func (r *replica) holder() *shard.Shard {
	for _, o := range r.others() {
		ahead := o.core.WorkingRoster().Clock() - r.core.WorkingRoster().Clock()
		if !r.server.waited && ahead > 0 && ahead < 2*second && o.plan == r.plan && !o.core.Status().Backfilling {
			return o.core
		}
	}
	return r.core
}

// feed brings the mirror to this copy's position, with deltas from as many copies as it can.
func (r *replica) feed() {
	for _, o := range r.others() {
		if at := o.core.Position(); at > r.mirror.Position() && at <= r.core.Position() {
			r.server.must(r.mirror.CatchUp(o.core))
			r.server.reached["mirrors fed by a peer"]++
		}
	}
	r.server.must(r.mirror.CatchUp(r.core))
}

func (s *server) positions() (all []uint64) {
	for _, r := range s.replicas {
		all = append(all, r.core.Position())
	}
	return all
}

// adopt takes up the newest plan. The shards follow at their next turn.
func (s *server) adopt() {
	s.plan, s.queries = s.world.plan, s.planned
	s.complete = slices.DeleteFunc(slices.Clone(s.complete), func(q plan.Query) bool { return !slices.Contains(s.queries, q) })
}

func (s *server) turn() bool {
	if !s.up() || s.paused {
		return true
	}
	filled := true
	for _, r := range s.replicas {
		r.tick()
		r.follow()
		r.release()
		r.summarize()
		filled = filled && r.plan == s.plan && !r.core.Status().Backfilling
	}
	if filled {
		s.complete = s.queries
	}
	return true
}

func (r *replica) tick() {
	if now := r.server.now; now >= r.ticked+second && !r.ticking && !r.log.down {
		r.ticked, r.ticking = now, true
		r.log.append(&record{writer: r})
	}
}

// follow reads what the server's lag lets it see of the log.
func (r *replica) follow() {
	s, from := r.server, r.core.Position()
	var ours []held
	for i, rec := range r.log.unread(r) {
		if rec.time > s.now-s.lag {
			break
		}
		position := from + uint64(i) + 1
		if r.mirror != nil { // Or a long catch-up would outrun the deltas, and a snapshot end its cuts.
			s.must(r.core.Publish())
			r.feed()
		}
		r.effects = nil
		h := r.apply(position, rec)
		r.log.inspect(position, r)
		if rec.writer == r {
			ours = append(ours, h)
		}
		if position%compareEvery == 0 {
			s.must(r.core.Publish())
			r.log.compare(r.core)
		}
	}
	s.must(r.core.Publish())
	if r.mirror != nil {
		r.feed()
	}
	for _, other := range s.world.servers {
		if peer := other.replicas[r.log.shard]; peer != nil && other != s && !s.unheard {
			peer.holders.Published(s.name, r.core.Position())
		}
	}
	for _, h := range ours {
		h.hold = r.holders.Hold()
		if h.call != nil {
			r.held = append(r.held, h)
		} else {
			r.confirmed, r.ticking, r.caughtUp = r.ticked, false, true
		}
	}
}

func (r *replica) apply(position uint64, rec *record) held {
	s, h := r.server, held{call: rec.call}
	if slices.Contains(r.log.breaks, position-1) {
		r.core.Restored(rec.dated)
	}
	r.core.Begin(position, rec.dated)
	if rec.call == nil {
		r.core.Tick(s.limits, rec.refusing)
		if rec.writer.server != s {
			r.holders.Ticked(rec.writer.server.name, s.monotonic())
		}
		return h
	}
	var b batch.Batch
	for _, encoded := range rec.call.encoded {
		s.must(b.Decode(encoded))
		v, after, err := r.core.Admit(&b)
		s.must(err)
		h.verdicts, h.after = append(h.verdicts, v), max(h.after, after)
	}
	r.log.agree(position, h.verdicts)
	return h
}

func (r *replica) release() {
	s := r.server
	r.held = slices.DeleteFunc(r.held, func(h held) bool {
		at := r.holders.ReleaseTime(h.hold, h.after)
		if at > s.monotonic() {
			return false
		}
		if at > 0 && at > s.monotonic()-duration(turnEvery) {
			s.reached["leases waited out"]++
		}
		s.acknowledge(h.call, h.verdicts)
		return true
	})
}

func (s *server) checkpoint() {
	for _, r := range s.replicas {
		if r != nil && r.core.Position() > 0 {
			r.saveSummaries()
			s.must(r.disk.save(r.core.Position(), r.core.Checkpoint()))
		}
	}
}
