package tables

import (
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/plan"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/tables/block"
	"vouch/internal/wire/codec"
)

// The writer streams all that it computes to the other replicas, in order, and with it the position that it has served.
// So they need not work out what is due. Each asks for what follows the last that it had:
//
//	request  dialect, incarnation, number of the next post, learned views that have been read...
//	reply    dialect, incarnation, number of the first post, posts, newest position, served, summarized,
//	         a bit for each producer whose partials were enough, records...

const (
	// A replica that falls further behind than this, in milliseconds or in bytes, asks for what it lacks, table by table.
	outboxLife, outboxBytes = 10_000, 32 << 20
	postBytes               = 128
)

// A post is one extent, or only the state of a table, or with neither a reason to send the header.
type post struct {
	view   plan.ID
	shed   bool
	extent extent
	clock  int64
}

// An outbox has the newest posts. It is guarded by Tables.mu.
type outbox struct {
	incarnation uint64 // tells its numbers from those of any other
	first       uint64 // the number of posts[0]
	posts       []post // appended to or replaced, and never changed
	bytes       int
	news        pause.Signal
}

// post needs the lock, like the next.
func (t *Tables) post(p post) {
	o := &t.outbox
	p.clock = t.clock()
	o.posts = append(o.posts, p)
	o.bytes += postBytes + len(p.extent.Data)
	if o.bytes > outboxBytes {
		o.expire(p.clock)
	}
}

// announce has the other replicas told at once of what has been served and summarized.
func (t *Tables) announce() {
	t.post(post{})
	t.outbox.news.Raise()
}

func (o *outbox) expire(clock int64) {
	n := 0
	for ; n < len(o.posts) && (o.posts[n].clock < clock-outboxLife || o.bytes > outboxBytes*3/4); n++ {
		o.bytes -= postBytes + len(o.posts[n].extent.Data)
	}
	if n > 0 {
		o.first += uint64(n)
		o.posts = append([]post(nil), o.posts[n:]...)
	}
}

// Stream appends the reply to a Subscription's request. If there is nothing new, it first calls wait, which
// may be nil, with a channel that is closed once there is.
func (t *Tables) Stream(dst, request []byte, wait func(news <-chan struct{})) ([]byte, error) {
	d := codec.NewDecoder(request)
	if d.Text() != dialect {
		return nil, errDialect
	}
	incarnation, next := d.Be64(), d.Uvarint64()
	for d.Len() > 0 && d.Err() == nil {
		var view plan.ID
		d.Fill(view[:])
		if tb, _ := t.open(view, t.clock()); tb != nil {
			tb.use(t.clock())
		}
	}
	news := t.outbox.news.Next()
	if incarnation != t.outbox.incarnation {
		next = 0
	} else if _, posts := t.postsFrom(next); len(posts) == 0 && wait != nil {
		wait(news)
	}
	return t.appendPosts(dst, next), d.Err()
}

// postsFrom returns those from a number on, as far as they are kept, and the number of the first.
func (t *Tables) postsFrom(number uint64) (uint64, []post) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	o := &t.outbox
	number = min(max(number, o.first), o.first+uint64(len(o.posts)))
	return number, o.posts[number-o.first:]
}

func (t *Tables) appendPosts(dst []byte, from uint64) []byte {
	served, summarized := t.Served(), t.summarized.Load() // Before the posts, which then include all that these stand for.
	first, posts := t.postsFrom(from)
	bytes := 0
	for i, p := range posts {
		if bytes > maxReply {
			posts, served, summarized = posts[:i], 0, 0
			break
		}
		bytes += len(plan.ID{}) + len(p.extent.Data)
	}
	newest := served
	for _, p := range posts {
		newest = max(newest, p.extent.position)
	}
	e := encoding.Encbuf{B: dst}
	e.PutUvarintStr(dialect)
	e.PutBE64(t.outbox.incarnation)
	for _, n := range []uint64{first, uint64(len(posts)), newest, served} {
		e.PutUvarint64(n)
	}
	e.PutVarint64(summarized)
	var helped []byte
	if bytes > len(posts)*len(plan.ID{}) {
		helped = t.helpedBits()
	}
	e.PutUvarintBytes(helped)
	var joiner block.Joiner
	for _, p := range posts {
		if p.extent.Data != nil {
			putRecord(&e, p.view, tableState(bit(p.shed)), []extent{p.extent}, &joiner)
		} else if p.shed {
			putRecord(&e, p.view, shed, nil, &joiner)
		}
	}
	return e.Get()
}

func (t *Tables) helpedBits() []byte {
	producers, _, _ := t.roster.since(-1)
	bits := make([]byte, (len(producers)+7)/8)
	for i, p := range producers {
		bits[i/8] |= bit(p != nil && p.helped.Load()) << (i % 8)
	}
	return bits
}

// A Subscription is a replica's place in its writer's stream. It is for one goroutine.
type Subscription struct {
	t                 *Tables
	incarnation, next uint64
}

// Subscribe returns one that has had nothing. It can go from one writer to another.
func (t *Tables) Subscribe() *Subscription { return &Subscription{t: t} }

// Request asks for what is new.
func (s *Subscription) Request() []byte {
	var e encoding.Encbuf
	e.PutUvarintStr(dialect)
	e.PutBE64(s.incarnation)
	e.PutUvarint64(s.next)
	s.t.mu.Lock()
	defer s.t.mu.Unlock()
	for _, view := range s.t.inUse {
		e.PutBytes(view[:])
	}
	s.t.inUse = nil
	return e.Get()
}

// Take stores what a reply brings. It first calls await, which may be nil, with the position that this replica must have reached.
func (s *Subscription) Take(reply []byte, await func(position uint64)) error {
	t, d := s.t, codec.NewDecoder(reply)
	if d.Text() != dialect {
		return errDialect
	}
	incarnation, first, posts := d.Be64(), d.Uvarint64(), d.Uvarint64()
	newest, served, summarized, helped := d.Uvarint64(), d.Uvarint64(), d.Varint64(), d.Bytes()
	if d.Err() != nil {
		return d.Err()
	}
	if await != nil {
		await(newest)
	}
	if newest > t.now.Load().position { // The same posts come again.
		return nil
	}
	producers, _, _ := t.roster.since(-1)
	for i, p := range producers[:min(len(producers), 8*len(helped))] {
		if p != nil {
			p.helped.Store(helped[i/8]>>(i%8)&1 == 1)
		}
	}
	err := eachRecord(d.Rest(), func(view plan.ID, state tableState, extents []extent) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if tb := t.tables[view]; tb != nil {
			t.adopt(tb, state, extents)
		}
	})
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if incarnation != s.incarnation || first != s.next {
		t.noteGap()
	}
	s.incarnation = incarnation
	s.next = first + posts
	t.serve(served)
	t.summarized.Store(max(t.summarized.Load(), summarized))
	return nil
}

// noteGap has History ask for whatever the stream has not brought. The caller holds the lock.
func (t *Tables) noteGap() {
	clock := t.clock()
	for _, tb := range t.tables {
		if tb.eager(clock) {
			tb.fallBehind()
			tb.missed = true
		}
	}
	t.schedule.historyAt = 0
	t.wake(History)
}
