package stream

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"vouch/internal/collector/spool"
	"vouch/internal/wire/batch"
)

const (
	// An epoch outlasts an outage of up to maxWait, and the wait for a turn after it. A new one would have the
	// shard summarize the producer until its longest window had passed, just when there is least to spare.
	maxWait       = 20 * time.Minute
	maxQueueBytes = 32 << 20
	// maxUnspooledWait applies once the spool is full, so that its limit bounds all the queues together.
	maxUnspooledWait = 2 * time.Minute
	// spoolAfter is how long a batch may wait for its verdict before it is copied to disk.
	spoolAfter = 3 * time.Second
	// probeAfter is how old the oldest batch must be for the queue to be more than a server should have to refuse.
	probeAfter = 2 * period
	// maxRequestBytes is where a request stops taking further batches.
	maxRequestBytes = 512 << 10
	// knownSeriesLists is how many of a producer's series lists its shard remembers.
	knownSeriesLists = 4
)

// An outbox holds a producer's unacknowledged batches, and decides what to send next. It has no
// clock and no network. Its rules:
//
//  1. An epoch's batches wait in the queue, in order. Those that wait long are copied to the spool,
//     and joined unless they have been sent.
//  2. Whenever the sequence cannot go on, the epoch is abandoned: the queue moves to the spool and
//     becomes the backlog, which is sent as plain samples. No sequence number is ever used twice.
//  3. No seal is sent while there is a backlog, and the first one after it reports what was lost.
//  4. The producer signs off only when its targets are gone, nothing is waiting and nothing lost is unreported.
//  5. A backlog or a long queue is sent only if the last request got through. Until then, it probes.
type outbox struct {
	producer string
	spool    *spool.Queue
	place    batch.Machine // of the spool, or 0
	random   *rand.Rand
	logger   *slog.Logger

	// scraping is set by the stream while more batches are to come.
	scraping bool
	// stopped means that no more are to come only because the collector is stopping. Its targets are still there.
	stopped bool
	// restates means that the producer is to sign off once more, since a restore may have lost that.
	restates bool
	// era changes whenever an epoch is abandoned, even one that was never granted.
	era uint64

	nonce       uint64
	epoch       uint64 // 0 until Open is answered
	seq         uint64 // of the last batch acknowledged
	queue       []queued
	sent        int // how many of the queue have been in a request, and so have their sequence numbers
	backlog     bool
	welcome     bool           // the last request got through
	suspect     bool           // the last request of the backlog was called invalid, perhaps only for its token
	seriesLists []batch.Digest // that the shard should know, oldest first

	reopenAt  time.Time // after being fenced
	fenceWait time.Duration
	warnedAt  time.Time
}

type queued struct {
	batch   batch.Batch
	cutAt   time.Time
	bytes   int
	spooled bool
	divided bool // it is one of several that were cut together
}

// A Request is batches of one kind, to be sent together.
type Request struct {
	Encoded [][]byte

	kind    batch.Kind
	probe   bool
	era     uint64
	segment uint64 // of the spool, for a Resend
}

func newOutbox(producer string, q *spool.Queue, random *rand.Rand, logger *slog.Logger) *outbox {
	return &outbox{producer: producer, spool: q, random: random, logger: logger, nonce: newNonce(random), backlog: !q.Empty()}
}

func newNonce(random *rand.Rand) uint64 { return random.Uint64() | 1 }

// diverting reports whether new batches go to the backlog, where partials are of no use.
// An epoch that is in use is never diverted from, even if the clock goes back to before reopenAt.
func (o *outbox) diverting(now time.Time) bool {
	return o.backlog || o.epoch == 0 && now.Before(o.reopenAt)
}

func (o *outbox) add(batches []batch.Batch, now time.Time) {
	waiting := 0
	for _, q := range o.queue {
		waiting += q.bytes
	}
	if o.seq == 0 && len(o.queue) == 0 {
		batches[0].Lost = o.spool.Lost()
	}
	for _, b := range batches {
		o.queue = append(o.queue, queued{batch: b, cutAt: now, bytes: memoryBytes(&b), divided: len(batches) > 1})
	}
	switch waited := now.Sub(o.queue[0].cutAt); {
	case o.diverting(now):
		o.divert() // none of the queue has been sent, so a granted epoch is still unused
	case waited > maxWait || waiting > maxQueueBytes || waited > maxUnspooledWait && o.spool.Lost() != nil:
		o.abandon()
	case waited > spoolAfter:
		o.persist()
		o.joinUnsent()
	}
}

// persist copies the queue's samples to the spool, with what is needed to read their stale markers.
func (o *outbox) persist() {
	for i := range o.queue {
		q := &o.queue[i]
		if span := SpanOf(&q.batch.Samples); !q.spooled && span.From < span.To {
			plain := batch.Batch{Producer: o.producer, Kind: batch.Resend, Stream: o.spool.Stream(), Samples: q.batch.Samples, Failing: q.batch.Failing}
			plain.Partial = q.divided
			o.spool.Append(plain.AppendTo(nil), span)
		}
		q.spooled = true
	}
}

// SpanOf covers samples and their notes. From is after To if there are none.
func SpanOf(s *batch.Samples) batch.Span {
	span := batch.Span{From: batch.Forever, To: batch.Never}
	for _, t := range s.Times {
		span = batch.Span{From: min(span.From, t-1), To: max(span.To, t)}
	}
	for _, n := range s.Notes {
		span = batch.Span{From: min(span.From, n.T-1), To: max(span.To, n.T)}
	}
	return span
}

func (o *outbox) divert() {
	o.persist()
	o.queue, o.sent, o.backlog = nil, 0, !o.spool.Empty()
	o.era++
}

func (o *outbox) abandon() {
	o.divert()
	if o.epoch != 0 {
		o.nonce = newNonce(o.random)
	}
	o.epoch = 0
	o.seq = 0
	o.seriesLists = nil
}

// next returns the request to send, or nil if there is none for now.
func (o *outbox) next(now time.Time) *Request {
	req := o.choose(now)
	if req == nil || len(req.Encoded) == 0 { // The latter if the spool cannot be read just now.
		return nil
	}
	o.welcome = false
	return req
}

func (o *outbox) choose(now time.Time) *Request {
	hasNews := o.scraping || o.restates || len(o.queue) > 0
	if o.epoch == 0 && hasNews && !now.Before(o.reopenAt) {
		host, _ := os.Hostname() // Without it, the collector is known by its number alone.
		return o.single(batch.Batch{Kind: batch.Open, Seq: o.nonce, Sender: host, Machine: o.place})
	}
	hasWaitedLong := o.epoch != 0 && len(o.queue) > 0 && now.Sub(o.queue[0].cutAt) > probeAfter
	if !o.welcome && (o.backlog || hasWaitedLong) {
		return &Request{probe: true, Encoded: [][]byte{batch.Probe(o.producer)}}
	}
	if o.backlog {
		if id, encoded, ok := o.spool.Oldest(); ok {
			return &Request{kind: batch.Resend, Encoded: joinSpooled(o.producer, o.spool.Stream(), encoded), segment: id}
		}
		o.backlog = false
	}
	switch {
	case o.epoch == 0:
		return nil
	case len(o.queue) > 0:
		return o.sequenced()
	case !o.scraping && !o.stopped && o.spool.Lost() == nil:
		return o.single(batch.Batch{Kind: batch.Retire, Epoch: o.epoch})
	}
	return nil
}

func (o *outbox) single(b batch.Batch) *Request {
	b.Producer, b.Stream = o.producer, o.spool.Stream()
	return &Request{kind: b.Kind, Encoded: [][]byte{b.AppendTo(nil)}, era: o.era}
}

func (o *outbox) sequenced() *Request {
	req := &Request{kind: batch.Sequenced, era: o.era}
	known := slices.Clone(o.seriesLists)
	for i, size := 0, 0; i < len(o.queue) && size < maxRequestBytes; i++ {
		b := o.queue[i].batch
		b.Stream = o.spool.Stream()
		b.Nonce = o.nonce
		b.Epoch = o.epoch
		b.Seq = o.seq + 1 + uint64(i)
		if slices.Contains(known, b.Samples.Digest) {
			b.Samples.SeriesList = nil
		}
		known = withSeriesList(known, b.Samples.Digest)
		req.Encoded = append(req.Encoded, b.AppendTo(nil))
		size += len(req.Encoded[i])
	}
	o.sent = max(o.sent, len(req.Encoded))
	return req
}

func withSeriesList(known []batch.Digest, digest batch.Digest) []batch.Digest {
	if digest == (batch.Digest{}) || slices.Contains(known, digest) {
		return known
	}
	return append(known[max(0, len(known)-knownSeriesLists+1):], digest)
}
