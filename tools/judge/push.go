package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"
	"net/http"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang/snappy"
)

// Ledger records when a host's scrapes were first sent and when they were acknowledged.
type Ledger struct {
	end atomic.Int64 // the first scrape that the host did not live to make

	mu          sync.Mutex
	preloaded   int // this many were acknowledged before any query; sent and acked start after them
	sent, acked []time.Time
	troubles    []Millis    // late acknowledgements and replays
	holds       [][2]Millis // when a fault kept something back: from the time of its samples, until it was let go
}

func (l *Ledger) locked(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

func (l *Ledger) countBy(times *[]time.Time, t time.Time) (n int) {
	l.locked(func() { n = l.preloaded + sort.Search(len(*times), func(i int) bool { return (*times)[i].After(t) }) })
	return n
}

func (l *Ledger) sentBy(t time.Time) int  { return l.countBy(&l.sent, t) }
func (l *Ledger) ackedBy(t time.Time) int { return l.countBy(&l.acked, t) }

// hold records that a fault keeps back samples of time t, until release is called.
func (l *Ledger) hold(t Millis) (release func()) {
	var i int
	l.locked(func() { i, l.holds = len(l.holds), append(l.holds, [2]Millis{t, forever}) })
	return func() { l.locked(func() { l.holds[i][1] = now() }) }
}

// heldUntil says until when faults kept back any of the host's samples up to time t, or those of its senders.
func (h *Host) heldUntil(t Millis) (until Millis) {
	scan := func(l *Ledger) {
		l.locked(func() {
			for _, hold := range l.holds {
				if hold[0] <= t {
					until = max(until, hold[1])
				}
			}
		})
	}
	scan(&h.Ledger)
	for _, feed := range h.feeds {
		scan(&feed.stalls)
	}
	return until
}

// heardBy is false of a successor until its first scrape is acknowledged.
func (h *Host) heardBy(t time.Time) bool { return h.first == 0 || h.ackedBy(t) > h.first }

// Producers sends every host's scrapes, and acts out the workload's faults.
type Producers struct {
	fleet   *Fleet
	urls    []string
	client  *http.Client
	faults  [][]*Fault // by host id
	senders []*sender

	historyEnd Millis
	liveSince  Millis
	zero       atomic.Int64          // the time that the faults' `at` counts from; 0 before there is one
	draining   atomic.Bool           // nobody holds requests back any more
	stats      atomic.Pointer[Stats] // nil outside a measured phase
}

func newProducers(w *Workload, f *Fleet) (*Producers, error) {
	p := &Producers{fleet: f, client: newClient(), faults: make([][]*Fault, len(f.hosts)), historyEnd: f.epoch + w.History}
	for i, fault := range w.Faults {
		hosts, err := f.match(fault.Match)
		if err != nil {
			return nil, err
		}
		if len(hosts) == 0 {
			logf("warning: fault %d (%s) matches no host at this scale", i, fault.Kind)
		}
		order := func(h *Host) uint64 { return mix(^h.key, uint64(i)) }
		slices.SortFunc(hosts, func(a, b *Host) int { return cmp.Compare(order(a), order(b)) })
		if fault.Count > 0 {
			hosts = hosts[:min(len(hosts), fault.Count)]
		} else if fault.Hosts != nil {
			hosts = hosts[:min(len(hosts), scaled(float64(len(hosts)), *fault.Hosts))]
		}
		for _, h := range withSuccessors(hosts) {
			if fault.Kind == "dead" && fault.Ago > 0 {
				h.end.Store(int64(f.scrapedBy(h, p.historyEnd-fault.Ago)))
			} else {
				p.faults[h.id] = append(p.faults[h.id], fault)
			}
		}
	}
	return p, p.addSenders(w.Senders)
}

// preload sends the history in batches, all hosts in step, until it has caught up with the clock
// or, close to it, gains on it no more.
func (p *Producers) preload(parent context.Context) error {
	f := p.fleet
	const batch, mostSamples = 20, 400_000
	for until, before := f.epoch, Millis(math.MaxInt64); ; {
		behind := now() - until
		if behind <= f.interval || behind < batch*f.interval && behind >= before {
			return nil
		}
		until, before = until+min(behind, batch*f.interval), behind
		ctx, cancel := context.WithTimeout(parent, 5*time.Minute)
		parallel(len(f.hosts), 128, func(i int) {
			h := f.hosts[i]
			until := min(until, p.cutOffSince(h))
			for f.scrapedBy(h, until) > h.preloaded && ctx.Err() == nil {
				to := min(f.scrapedBy(h, until), h.preloaded+1+mostSamples/(1+f.seriesCount(h)))
				p.deliver(ctx, f.encode(h, h.preloaded, to), h.id)
				h.preloaded = to
			}
		})
		err := ctx.Err()
		cancel()
		if err != nil {
			return fmt.Errorf("preloading: %w", err)
		}
	}
}

// cutOffSince says when in the history a fault began to keep a host's scrapes back. For most hosts that is forever.
func (p *Producers) cutOffSince(h *Host) Millis {
	since := Millis(forever)
	for _, f := range p.faults[h.id] {
		if f.Kind == "cutoff" && f.Ago > 0 {
			since = min(since, p.historyEnd-f.Ago)
		}
	}
	return since
}

// start runs the live scrapes until ctx ends.
func (p *Producers) start(ctx context.Context, wg *sync.WaitGroup) {
	p.liveSince = now()
	for i, s := range p.senders {
		for n, q := range s.queues {
			wg.Go(func() { p.runQueue(ctx, wg, s, q, i*len(s.queues)+n) })
		}
	}
	for _, h := range p.fleet.hosts {
		if h.feeds == nil {
			wg.Go(func() { p.run(ctx, wg, h, nil) })
		}
		for _, feed := range h.feeds {
			wg.Go(func() { p.run(ctx, wg, h, feed) })
		}
	}
}

// run makes a host's scrapes, and gives them to the feed's sender or, if that is nil, pushes them.
func (p *Producers) run(ctx context.Context, wg *sync.WaitGroup, h *Host, feed *feed) {
	url := h.id
	for k := h.preloaded; k < int(h.end.Load()); k++ {
		due := p.fleet.timeOf(h, k)
		early := due > now()
		if !sleepUntil(ctx, due.Time()) {
			return
		}
		if early {
			p.stats.Load().observe("scrape_lag", time.Since(due.Time()))
		}
		if _, dead := p.strikes(h, "dead", k, due); dead {
			h.end.Store(int64(k))
			return
		}
		delay, _ := p.strikes(h, "late", k, due)
		p.holdWhile(ctx, &h.Ledger, due, func(at Millis) bool {
			_, cut := p.strikes(h, "cutoff", k, at)
			return cut || at < due+delay
		})
		if ctx.Err() != nil {
			return
		}
		if feed != nil {
			p.enqueue(ctx, feed, k)
			continue
		}

		body, sent := p.fleet.encode(h, k, k+1), time.Now()
		h.locked(func() { h.sent = append(h.sent, sent) })
		url = p.deliver(ctx, body, url)
		if ctx.Err() != nil {
			return
		}
		h.locked(func() {
			h.acked = append(h.acked, time.Now())
			if now()-due > p.fleet.interval/3 {
				h.troubles = append(h.troubles, now())
			}
		})
		p.stats.Load().observe("push_ack", time.Since(sent))

		if delay, replay := p.strikes(h, "replay", k, due); replay {
			p.replay(ctx, wg, h, body, url+1, delay)
		}
	}
}

// holdWhile keeps back samples of time t for as long as a fault says, or until the drain.
func (p *Producers) holdWhile(ctx context.Context, l *Ledger, t Millis, held func(at Millis) bool) {
	if !held(now()) {
		return
	}
	defer l.hold(t)()
	for ctx.Err() == nil && !p.draining.Load() && held(now()) {
		next := now() + 1000 // Thousands of dark hosts that each looked 20 times a second took a core.
		if !held(next) {
			next = now() + 50
		}
		sleepUntil(ctx, next.Time())
	}
}

func (p *Producers) replay(ctx context.Context, wg *sync.WaitGroup, h *Host, body []byte, url int, delay Millis) {
	wg.Go(func() {
		if sleepUntil(ctx, (now() + delay).Time()) {
			h.locked(func() { h.troubles = append(h.troubles, now()) })
			status := 0
			for i := 0; i < len(p.urls) && status == 0; i++ {
				status, _ = p.post(ctx, body, url+i)
			}
			p.stats.Load().count("replays", outcome(status))
		}
	})
}

// strikes says whether a fault of this kind hits scrape k at time t, and with what delay.
func (p *Producers) strikes(h *Host, kind string, k int, t Millis) (delay Millis, hit bool) {
	for i, f := range p.faults[h.id] {
		if f.Kind != kind || !p.inForce(f, t) {
			continue
		}
		dice := mix(mix(^h.key, uint64(k)+1<<32), uint64(i))
		if f.Share == nil || unit(dice) < *f.Share {
			delay, hit = max(delay, fromSeconds(f.Delay.draw(mix(dice, 0)))), true
		}
	}
	return delay, hit
}

func (p *Producers) inForce(f *Fault, t Millis) bool {
	zero := Millis(p.zero.Load())
	lastsFrom := func(from Millis) bool { return f.For == 0 || t < from+f.For }
	switch {
	case f.Ago > 0:
		return zero == 0 || lastsFrom(zero)
	case f.At != nil:
		return zero != 0 && t >= zero+*f.At && lastsFrom(zero+*f.At)
	}
	return t >= p.liveSince && lastsFrom(p.liveSince)
}

// deliver retries until 2xx or the end of ctx, and returns the URL number to stick to.
func (p *Producers) deliver(ctx context.Context, body []byte, url int) int {
	for wait := 50 * time.Millisecond; ; wait = min(2*wait, 2*time.Second) {
		status, reply := p.post(ctx, body, url)
		if status/100 == 2 || ctx.Err() != nil {
			return url
		}
		if status == 0 {
			url++
		}
		p.stats.Load().count("push_retries", outcome(status))
		logOnce("push: "+outcome(status), reply)
		sleepUntil(ctx, time.Now().Add(wait))
	}
}

// post returns status 0 if there was no reply.
func (p *Producers) post(ctx context.Context, body []byte, url int) (status int, reply string) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, "POST", p.urls[url%len(p.urls)], bytes.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	req.Header.Set("Content-Type", "application/x-protobuf")
	req.Header.Set("Content-Encoding", "snappy")
	req.Header.Set("X-Prometheus-Remote-Write-Version", "0.1.0")
	resp, err := p.client.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text)
}

func outcome(status int) string {
	if status == 0 {
		return "no reply"
	}
	return fmt.Sprint("HTTP ", status)
}

// drain ends the holding back, and waits until every scrape up to t is acknowledged.
// It returns how many were not.
func (p *Producers) drain(ctx context.Context, t Millis) (pending int) {
	p.draining.Store(true)
	for deadline := time.Now().Add(time.Minute); sleepUntil(ctx, time.Now().Add(100*time.Millisecond)); {
		if pending = p.fleet.owed(t, time.Now()); pending == 0 || time.Now().After(deadline) {
			break
		}
	}
	return pending
}

// owed counts the scrapes up to t that were not acknowledged by a time.
func (f *Fleet) owed(t Millis, by time.Time) (n int) {
	for _, h := range f.hosts {
		n += max(0, f.scrapedBy(h, t)-h.ackedBy(by))
	}
	return n
}

var scratch = sync.Pool{New: func() any { return new([2][]byte) }}

// encode makes the remote write 1.0 request for a host's scrapes [from, to).
func (f *Fleet) encode(h *Host, from, to int) []byte {
	bufs := scratch.Get().(*[2][]byte)
	defer scratch.Put(bufs)
	req, replica := bufs[0][:0], ""
	if h.feeds != nil {
		replica = h.feeds[0].replica
	}
	series := f.encodeSeries(bufs[1], h, from, to, replica, func(_ track, series []byte) {
		req = append(appendField(req, 1, len(series)), series...)
	})
	bufs[0], bufs[1] = req, snappy.Encode(series[:cap(series)], req)
	return bytes.Clone(bufs[1])
}

// encodeSeries emits each series of those scrapes as a TimeSeries message, made in a buffer that it returns.
func (f *Fleet) encodeSeries(series []byte, h *Host, from, to int, replica string, emit func(track, []byte)) []byte {
	for _, fam := range f.families {
		for _, sp := range f.spans(h, fam, from, to) {
			for i := range fam.streams {
				src := f.source(h, fam, &fam.streams[i])
				for part, slots := range fam.streams[i].series {
					series = series[:0]
					for _, s := range slots {
						series = appendLabel(series, s.name, s.value(&sp))
						if replica != "" && s.name == "__name__" {
							series = appendLabel(series, "__replica__", replica)
						}
					}
					for k := sp.from; k < sp.to; k++ {
						t := uint64(f.timeOf(h, k))
						series = append(appendField(series, 2, 10+varintSize(t)), 1<<3|1)
						series = binary.LittleEndian.AppendUint64(series, math.Float64bits(src.at(&sp, part, k)))
						series = binary.AppendUvarint(append(series, 2<<3), t)
					}
					emit(newTrack(h, fam, &fam.streams[i], part, &sp), series)
				}
			}
		}
	}
	return series
}

func appendLabel(b []byte, name, v string) []byte {
	b = appendField(b, 1, fieldSize(len(name))+fieldSize(len(v)))
	b = append(appendField(b, 1, len(name)), name...)
	return append(appendField(b, 2, len(v)), v...)
}

// appendField starts a length-delimited protobuf field.
func appendField(b []byte, number byte, size int) []byte {
	return binary.AppendUvarint(append(b, number<<3|2), uint64(size))
}

func fieldSize(size int) int  { return 1 + varintSize(uint64(size)) + size }
func varintSize(v uint64) int { return (bits.Len64(v|1) + 6) / 7 }
