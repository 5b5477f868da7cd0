package sim

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/roster/evidence"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// verdictWait is how long a sender waits before it takes a batch's fate as unknown.
const verdictWait = 8 * second

// A log is one shard's records. They are committed at once, unless the world has a raftLog.
type log struct {
	*world
	shard   int
	records []*record
	breaks  []uint64 // the positions that it was restored or recovered to
	down    bool
	full    bool              // servers turn batches away, and say so in their ticks
	digests map[uint64]uint64 // of the checkpoint that the first replica had at a position
}

type record struct {
	id        uint64 // in the raftLog
	dated     int64  // by the clock of its writer
	time      int64
	writer    *replica
	refusing  bool
	call      *call // nil in a tick
	decided   []batch.Verdict
	inspected bool
}

// A call is batches of one producer, on their way to a verdict.
type call struct {
	encoded [][]byte
	batches []*batch.Batch
	reply   func([]batch.Verdict) // with nil if none came
	lossy   bool                  // the verdicts do not reach the sender
	done    bool
}

func (l *log) append(r *record) {
	if l.down {
		return
	}
	r.dated, r.time, r.refusing = r.writer.server.clock.Now().UnixMilli(), l.now, l.full
	if l.raft != nil {
		l.raft.propose(l.shard, r)
	} else {
		l.commit(r)
	}
}

// commit goes by the time at which the record was sent, as a shard does, and that never goes back.
func (l *log) commit(r *record) {
	if n := len(l.records); n > 0 {
		r.time = max(r.time, l.records[n-1].time)
	}
	l.records = append(l.records, r)
	l.oracle.Record(l.shard, r.time, r.refusing)
}

// unread returns the records that a replica can read next.
func (l *log) unread(r *replica) []*record {
	if l.raft != nil {
		return l.raft.visible(r)
	}
	return l.records[r.core.Position():]
}

// send takes batches to any server, and calls reply once. They may still arrive after that.
func (w *world) send(encoded [][]byte, over link, reply func([]batch.Verdict)) {
	c := &call{encoded: encoded, reply: reply, lossy: w.chance(over.lostAcks)}
	for _, e := range encoded {
		b := new(batch.Batch)
		w.must(b.Decode(e))
		w.must(w.oracle.Sent(b))
		if w.witness != nil {
			w.witness.sent(b)
		}
		c.batches = append(c.batches, b)
	}
	if over.cut {
		w.after(second, func() { c.finish(nil) })
		return
	}
	deliver := func() {
		r := cmp.Or(over.to, w.entry()).replicas[batch.ShardOf(c.batches[0].Producer, w.shards)]
		if r == nil || r.log.down || r.log.full {
			c.finish(nil)
		} else {
			r.log.append(&record{writer: r, call: c})
		}
	}
	w.after(over.delay+w.between(1, 40), deliver)
	if w.chance(over.echoes) {
		w.after(w.between(50, 40*second), deliver)
	}
	w.after(over.delay+verdictWait, func() { c.finish(nil) })
}

// entry chooses a server for a request. Senders learn to avoid one that is not keeping up.
func (w *world) entry() *server {
	s := pick(w, w.servers...)
	for _, other := range w.servers {
		if !s.leased() && other.leased() {
			s = other
		}
	}
	return s
}

// A link is a sender's network.
type link struct {
	to               *server // nil for any
	cut              bool
	delay            int64
	lostAcks, echoes float64 // chances; an echo is a request that arrives again, much later
}

func (c *call) finish(verdicts []batch.Verdict) {
	if !c.done {
		c.done = true
		c.reply(verdicts)
	}
}

// acknowledge gives a call its verdicts.
func (w *world) acknowledge(c *call, verdicts []batch.Verdict) {
	for i, v := range verdicts {
		if v.Outcome == batch.Saved {
			w.oracle.Acknowledged(c.batches[i])
			if w.witness != nil {
				w.witness.acked(c.batches[i], v)
			}
		}
	}
	if c.lossy {
		verdicts = nil
	}
	w.after(1, func() { c.finish(verdicts) })
}

// inspect shows the oracle what a record has stored, on the first replica to apply it.
func (l *log) inspect(position uint64, first *replica) {
	r := l.records[position-1]
	if r.inspected {
		return
	}
	r.inspected = true
	if l.witness != nil {
		l.witness.stored(first.stored())
		return
	}
	stored := first.stored()
	for _, e := range first.effects {
		if e.Kind == evidence.Erased {
			l.must(l.oracle.Erased(first.core.WorkingRoster().Producers()[e.Producer].ID, e.Span, position, stored))
		}
	}
	l.must(l.oracle.Stored(l.shard, position, stored))
}

// agree shows the oracle the first verdicts on a record, and holds other replicas' to those.
func (l *log) agree(position uint64, verdicts []batch.Verdict) {
	r := l.records[position-1]
	for i, v := range verdicts {
		v.PlanTag = 0
		if i == len(r.decided) {
			r.decided = append(r.decided, v)
			if l.witness == nil {
				l.must(l.oracle.Decided(r.call.batches[i], position, v))
			}
			l.reached[outcomes[v.Outcome]]++
		} else if v != r.decided[i] {
			l.fail("replicas of shard %d disagree at position %d: %+v and %+v", l.shard, position, r.decided[i], v)
		}
	}
}

var outcomes = map[batch.Outcome]string{batch.Saved: "saved", batch.UnknownSeriesList: "unknown layout", batch.Gap: "gap", batch.Fenced: "fenced"}

// compare holds a replica's checkpoint to the one that another had at the same position.
func (l *log) compare(core *shard.Shard) {
	digest := xxhash.Sum64(core.Checkpoint())
	if first, ok := l.digests[core.Position()]; ok && first != digest {
		l.fail("replicas of shard %d have different checkpoints at position %d", l.shard, core.Position())
	} else if ok {
		l.reached["checkpoints compared"]++
	}
	l.digests[core.Position()] = digest
}
