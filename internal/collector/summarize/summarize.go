// Package summarize has a gateway evaluate the plan over the pushes that pass through it.
//
// Each producer's batches are numbered within a session, which lasts as long as its window here. By
// those numbers the shard can tell from when on the window has held exactly the saved samples. It
// takes partials from then on and repairs the rest, so nothing here is needed for a right answer.
package summarize

import (
	"context"
	"sync"
	"time"

	"vouch/internal/batch"
	"vouch/internal/collector/uplink"
	"vouch/internal/partial"
	"vouch/internal/plan"
)

const (
	fetchers     = 4
	maxFetches   = 1 << 16
	maxProducers = 100_000 // The rest are left to the shards.
	idleFor      = 15 * time.Minute
)

// A Summarizer is an uplink that adds partials to the pushes that it sends.
type Summarizer struct {
	*uplink.Uplink
	fetches chan *window
	scratch sync.Pool

	mu       sync.Mutex // guards the rest
	windows  map[string]*window
	slices   map[plan.ID]*plan.Slice // Producers share these, and their programs.
	programs map[plan.ID]*partial.Program
}

type scratch struct {
	batch   batch.Batch
	frame   partial.Frame
	encoded []byte
}

// New returns a summarizer, which has no plan unless Run is called.
func New(link *uplink.Uplink) *Summarizer {
	return &Summarizer{
		Uplink: link, fetches: make(chan *window, maxFetches), scratch: sync.Pool{New: func() any { return new(scratch) }},
		windows: map[string]*window{}, slices: map[plan.ID]*plan.Slice{}, programs: map[plan.ID]*partial.Program{},
	}
}

// Send is the uplink's.
func (s *Summarizer) Send(ctx context.Context, encoded [][]byte) ([]batch.Verdict, error) {
	out, windows := make([][]byte, len(encoded)), make([]*window, len(encoded))
	for i := range encoded {
		out[i], windows[i] = s.summarize(encoded[i])
	}
	verdicts, err := s.Uplink.Send(ctx, out)
	for i, v := range verdicts {
		if w := windows[i]; w != nil && v.Outcome == batch.Saved && w.tag.Swap(v.PlanTag) != v.PlanTag {
			select {
			case s.fetches <- w:
			default:
				w.tag.Store(0) // The next verdict tries again.
			}
		}
	}
	return verdicts, err
}

// summarize returns the batch as it was if it cannot do better.
func (s *Summarizer) summarize(encoded []byte) ([]byte, *window) {
	x := s.scratch.Get().(*scratch)
	defer s.scratch.Put(x)
	b := &x.batch
	if b.Decode(encoded) != nil || b.Replica != 0 || len(b.Samples.Times) == 0 {
		return encoded, nil
	}
	w := s.window(b.Producer)
	if w == nil {
		return encoded, nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.add(&b.Samples) {
		return encoded, nil
	}
	if w.unbound {
		w.bind(s.share)
	}
	b.Epoch, b.Seq, b.Seal, b.Since = w.session, w.seq, w.newest, w.since
	b.Partials = w.partials(&x.frame, b.Partials[:0])
	w.trim()
	if x.encoded = b.AppendTo(x.encoded[:0]); len(x.encoded) > batch.MaxBytes {
		return encoded, w
	}
	return append([]byte(nil), x.encoded...), w
}

func (s *Summarizer) window(producer string) *window {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.windows[producer]
	if w == nil {
		if len(s.windows) == maxProducers {
			return nil
		}
		w = newWindow(producer)
		s.windows[producer] = w
	}
	w.used = time.Now()
	return w
}

// share binds a slice with the program of the last producer that it was bound for, if that fits.
func (s *Summarizer) share(m plan.Match, w *window) partial.Task {
	s.mu.Lock()
	like := s.programs[m.Slice.ID]
	s.mu.Unlock()
	t := partial.Bind(m, w.names, like)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.programs[m.Slice.ID] = t.Program
	return t
}

// Run fetches plans and drops idle windows until ctx ends.
func (s *Summarizer) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for range fetchers {
		wg.Go(func() {
			for {
				select {
				case w := <-s.fetches:
					s.fetch(ctx, w)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	for tick := time.Tick(idleFor); ; {
		select {
		case <-tick:
			s.sweep()
		case <-ctx.Done():
			return
		}
	}
}

func (s *Summarizer) fetch(ctx context.Context, w *window) {
	var slices []*plan.Slice
	encoded, err := s.Plan(ctx, w.producer)
	if err == nil {
		_, slices, err = plan.Decode(encoded)
	}
	if err != nil {
		w.tag.Store(0)
		return
	}
	s.mu.Lock()
	for i, slice := range slices {
		if s.slices[slice.ID] == nil {
			s.slices[slice.ID] = slice
		}
		slices[i] = s.slices[slice.ID]
	}
	s.mu.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.slices, w.unbound = slices, true
}

func (s *Summarizer) sweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for producer, w := range s.windows {
		if time.Since(w.used) > idleFor {
			delete(s.windows, producer)
		}
	}
	clear(s.slices)
	clear(s.programs)
}
