package slabs

import (
	"cmp"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/plan"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/codec"
)

// The writer streams its slabs to the other replicas, in order, and with them the position that it has served.
// So they need not work out what is due. Each asks for what follows the last that it had:
//
//	request  dialect, incarnation, number of the next slab, learned views that have been read...
//	reply    dialect, incarnation, number of the first slab, served, stepped,
//	         a bit for each producer whose partials were enough, slabs...

// A replica that falls further behind than this, in milliseconds or in bytes, asks for what it lacks, view by view.
const outboxLife, outboxBytes = 10_000, 64 << 20

// forOutbox is less than outboxBytes in a small shard.
func (b Budget) forOutbox() int { return int(min(outboxBytes, b.ShardBytes/4)) }

// An outbox has the newest slabs that this replica has computed.
type outbox struct {
	incarnation uint64 // tells its numbers from those of any other
	news        pause.Signal

	mu    sync.Mutex // guards the rest
	first uint64     // the number of posts[0]
	posts []post
	bytes int
	room  int // 0 is outboxBytes
}

type post struct {
	slab  []byte
	clock int64
	first bool // its steps have not been computed before, so collectors may have helped
}

func (o *outbox) post(p post) {
	o.mu.Lock()
	o.posts = append(o.posts, p)
	o.bytes += len(p.slab)
	o.mu.Unlock()
	o.expire(p.clock)
	o.news.Raise()
}

func (o *outbox) resize(room int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.room = room
}

func (o *outbox) size() int64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return int64(o.bytes)
}

func (o *outbox) expire(clock int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	isOverfull := func() bool { return o.bytes > cmp.Or(o.room, outboxBytes) && len(o.posts) > 1 } // The newest must get out.
	for len(o.posts) > 0 && (o.posts[0].clock < clock-outboxLife || isOverfull()) {
		o.bytes -= len(o.posts[0].slab)
		o.posts[0] = post{}
		o.posts = o.posts[1:]
		o.first++
	}
}

// from returns the posts from a number on, as far as they are kept and fit in a reply, and the number of the first.
func (o *outbox) from(number uint64) (first uint64, posts []post, all bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	first = min(max(number, o.first), o.first+uint64(len(o.posts)))
	posts = o.posts[first-o.first:]
	n := 0
	for bytes := 0; n < len(posts) && bytes <= maxReply; n++ {
		bytes += len(posts[n].slab)
	}
	return first, slices.Clone(posts[:n]), n == len(posts)
}

// announce has the other replicas told at once of what has been served and stepped.
func (s *Summaries) announce() {
	var w slabWriter
	w.begin(s.Served(), false)
	w.add(entry{mark: served})
	s.outbox.post(post{slab: w.end(), clock: s.Clock()})
}

// dialectWithFirst begins a reply that has Stepped.First.
var dialectWithFirst = dialect + " first"

// Stream appends the reply to a Subscription's request. If there is nothing new, it first calls wait, which
// may be nil, with a channel that is closed once there is.
func (s *Summaries) Stream(dst, request []byte, wait func(news <-chan struct{})) ([]byte, error) {
	d := codec.NewDecoder(request)
	if d.Text() != dialect {
		return nil, ErrDialect
	}
	incarnation := d.Be64()
	next := d.Uvarint64()
	for d.Len() > 0 && d.Err() == nil {
		var id plan.ID
		d.Fill(id[:])
		if v := s.open(id); v != nil {
			v.use(s.Clock())
		}
	}
	news := s.outbox.news.Next()
	if incarnation != s.outbox.incarnation {
		next = 0
	} else if _, posts, _ := s.outbox.from(next); len(posts) == 0 && wait != nil {
		wait(news)
	}

	served, stepped := s.Served(), s.Stepped() // Before the posts, which then include all that these stand for.
	first, posts, all := s.outbox.from(next)
	if !all {
		served = 0
		stepped = Stepped{}
	}
	e := encoding.Encbuf{B: dst}
	withFirst := s.TellsFirst()
	if withFirst {
		e.PutUvarintStr(dialectWithFirst)
	} else {
		e.PutUvarintStr(dialect)
	}
	e.PutBE64(s.outbox.incarnation)
	e.PutUvarint64(first)
	e.PutUvarint64(served)
	stepped.Encode(&e, withFirst)
	var helped []byte
	if slices.ContainsFunc(posts, func(p post) bool { return p.first }) {
		helped = s.Helped()
	}
	e.PutUvarintBytes(helped)
	for _, p := range posts {
		e.PutBytes(p.slab)
	}
	return e.Get(), d.Err()
}

// A Subscription is a replica's place in its writer's stream. It is for one goroutine.
type Subscription struct {
	s                 *Summaries
	incarnation, next uint64
}

// Subscribe returns one that has had nothing. It can go from one writer to another.
func (s *Summaries) Subscribe() *Subscription { return &Subscription{s: s} }

// Request asks for what is new.
func (sub *Subscription) Request() []byte {
	var e encoding.Encbuf
	e.PutUvarintStr(dialect)
	e.PutBE64(sub.incarnation)
	e.PutUvarint64(sub.next)
	sub.s.mu.Lock()
	defer sub.s.mu.Unlock()
	for _, id := range sub.s.inUse {
		e.PutBytes(id[:])
	}
	sub.s.inUse = nil
	return e.Get()
}

// Take installs what a reply brings, and keeps none of its memory. It calls await, which may be nil, with a position that this replica has yet to reach.
func (sub *Subscription) Take(reply []byte, await func(position uint64)) error {
	s, d := sub.s, codec.NewDecoder(reply)
	theirs := d.Text()
	if theirs != dialect && theirs != dialectWithFirst {
		return ErrDialect
	}
	incarnation := d.Be64()
	first := d.Uvarint64()
	position := d.Uvarint64()
	stepped := decodeWithoutFirst(&d)
	if theirs == dialectWithFirst {
		stepped.First = d.Uvarint64()
	}
	helped := d.Bytes()
	if d.Err() != nil {
		return d.Err()
	}
	if incarnation != sub.incarnation || first != sub.next {
		defer sub.noteGap()
	}
	sub.incarnation = incarnation
	sub.next = first
	s.SetHelped(helped)
	reached := true
	err := eachSlab(d.Rest(), func(one slab) bool {
		reached = s.reach(one.position, await)
		if reached { // Otherwise it comes again.
			sub.takeSlab(one)
			sub.next++
		}
		return reached
	})
	if err == nil && reached && s.reach(max(position, stepped.Position), await) {
		s.takeStepped(stepped)
		sub.serve(position)
	}
	return err
}

func (sub *Subscription) takeSlab(from slab) {
	for first := range from.all {
		if first.mark == served {
			sub.serve(from.position)
			return
		}
		break
	}
	if from.newStep {
		from.entries = slices.Clone(from.entries)
	}
	sub.s.counts.copied.Add(uint64(sub.s.editor.install(from)))
}

func (sub *Subscription) serve(position uint64) {
	if position > sub.s.Served() {
		sub.s.serve(position) // Readers need not wait for the sweep.
		sub.s.editor.sweep(position, nil)
	}
}

// reach reports whether a position has been published, if need be after a call of await.
func (s *Summaries) reach(position uint64, await func(position uint64)) bool {
	if await != nil && position > s.Now().Position {
		await(position)
	}
	return position <= s.Now().Position
}

// noteGap has History ask for whatever the stream has not brought.
func (sub *Subscription) noteGap() {
	s, clock := sub.s, sub.s.Clock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.views.inOrder() {
		if v.eager(clock) {
			v.fallBehind()
			v.missed = true
		}
	}
	s.schedule.historyAt = 0
	s.wake(History)
}

// HasGap reports whether History has yet to make up for something that the stream has not brought.
func (s *Summaries) HasGap() bool {
	clock := s.Clock()
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.views.inOrder(), func(v *view) bool { return v.missed && v.behind && v.eager(clock) })
}
