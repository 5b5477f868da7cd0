package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/sched/ration"
	"vouch/internal/storage/slabs"
)

// A shard's replicas agree, from their inventories, on one that is its writer. No answer depends on that agreement: if two
// take themselves for the writer, work is done twice, and if none does, each soon finds the other silent.

const (
	// streamWait is how long the writer keeps a request for news when it has none.
	streamWait = time.Second
	// silentAfter is how long a replica goes on waiting for a writer that sends inventories, but whose stream it cannot get.
	// One that is only slow still replies.
	silentAfter = 4 * time.Second
	copyTimeout = 3 * time.Second
)

// A refusedConnection shows that a writer has died, sooner than its inventory expires.
type refusedConnection struct {
	name string
	at   time.Duration
}

// order lists this replica and the others that are in touch, with the writer first. Releases that cannot use
// each other's summaries each have a writer of their own.
func (s *summarizer) order() []string {
	names := slices.DeleteFunc(s.store.likelyWriters(s.handle.index, s.store.cfg.Name), s.store.directory.HasOtherDialect)
	if dead := s.refusedBy.Load(); dead != nil && now()-dead.at < silentAfter {
		slices.SortStableFunc(names, func(a, b string) int { return trueFirst(a != dead.name, b != dead.name) })
	}
	return names
}

// likelyWriters orders a shard's replicas that are in touch, and some more.
// One that follows the log goes before one that does not, and likewise one that has its history.
func (s *Store) likelyWriters(index int, more ...string) []string {
	replicas := s.directory.InTouch(index)
	names := slices.AppendSeq(more, maps.Keys(replicas))
	slices.Sort(names)
	names = slices.Compact(names)
	preferred := preferredWriters(index, func(shard int) []string { return s.cfg.Log.Owners(s.handles[shard].stream) })
	place := func(name string) uint { return uint(slices.Index(preferred, name)) } // A replica that is leaving comes last.
	slices.SortStableFunc(names, func(a, b string) int {
		return cmp.Or(trueFirst(replicas[a].Serving, replicas[b].Serving), trueFirst(replicas[a].Filled, replicas[b].Filled), s.slowLast(a, b),
			cmp.Compare(place(a), place(b)))
	})
	return names
}

// preferredWriters orders a shard's owners. It does not depend on who is alive, so a death moves only the dead server's shards,
// and those go to each of the other owners in turn.
func preferredWriters(shard int, owners func(shard int) []string) []string {
	own := owners(shard)
	if len(own) < 2 {
		return own
	}
	turn := 0
	for earlier := range shard {
		if slices.Index(owners(earlier), own[0]) == 0 {
			turn++
		}
	}
	others := slices.Sorted(slices.Values(own[1:]))
	turn %= len(others)
	return slices.Concat(own[:1], others[turn:], others[:turn])
}

func (s *summarizer) setWriting(so bool) {
	s.computing.Store(so)
	s.summaries.Tend(!so, s.store.coresForShard())
}

// followWriter takes the writer's stream, and has this replica write whenever it is the first, or the first is silent.
func (s *summarizer) followWriter(ctx context.Context) {
	subscription := s.summaries.Subscribe()
	var writer string
	var heard time.Duration
	for isWriting := false; ctx.Err() == nil; {
		if first := s.order()[0]; first != writer && !(isWriting && s.keeps(writer)) {
			writer = first
			heard = now()
		}
		own := writer == s.store.cfg.Name
		s.setWriting(own || now()-heard >= silentAfter)
		isWriting = true
		if own {
			pause.Beat(ctx, roundEvery)
		} else if err := s.takeNews(ctx, writer, subscription); err == nil {
			heard = now()
		} else {
			isWriting = false
			s.logger.Debug("cannot follow the summaries' writer", "peer", writer, "err", err)
			if errors.Is(err, syscall.ECONNREFUSED) {
				s.refusedBy.Store(&refusedConnection{writer, now()})
			}
			pause.For(ctx, lookEvery/2)
		}
	}
}

// keeps is true of a shard's usual writer while a backlog is short of cores. Replicas then look slow or behind by turns, and a new writer
// would be no better off. It would first have to bind all the views, and read all their windows, on the cores that the backlog lacks.
func (s *summarizer) keeps(writer string) bool {
	return s.store.cfg.Turns.Rations().Bounds(ration.Rounds) && slices.Index(s.store.cfg.Log.Owners(s.stream), writer) == 0
}

func (s *summarizer) takeNews(ctx context.Context, writer string, subscription *slabs.Subscription) error {
	reply, err := s.post(ctx, writer, "stream", subscription.Request(), silentAfter)
	if err != nil {
		return err
	}
	return subscription.Take(reply, func(position uint64) { s.reach(ctx, position) })
}

func (s *summarizer) post(ctx context.Context, name, path string, request []byte, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.store.exchange(ctx, name, http.MethodPost, fmt.Sprintf("shards/%d/%s", s.handle.index, path), request)
}

func (s *summarizer) reach(ctx context.Context, position uint64) {
	awaitPosition(ctx, s.core, &s.advanced, position, streamWait)
}

// askWriter takes what the writer has of the work, and leaves to it what it is going to compute.
func (s *summarizer) askWriter(ctx context.Context, work *slabs.Work) {
	if writer := s.order()[0]; writer != s.store.cfg.Name {
		s.adopt(ctx, writer, "extents", work.Request(), work)
		work.LeaveToWriter()
	}
}

// askOthers is for a writer. They may have computed these steps for a query, or have kept them while this replica was away.
func (s *summarizer) askOthers(ctx context.Context, work *slabs.Work) {
	for _, name := range s.order() {
		if name != s.store.cfg.Name && !work.Empty() {
			s.adopt(ctx, name, "extents", work.Request(), work)
		}
	}
}

// adopt leaves the work as it was if it fails.
func (s *summarizer) adopt(ctx context.Context, name, path string, request []byte, work *slabs.Work) {
	reply, err := s.post(ctx, name, path, request, copyTimeout)
	if err == nil {
		err = work.Adopt(reply, func(position uint64) { s.reach(ctx, position) })
	}
	if err != nil {
		s.logger.Debug("cannot copy summaries", "peer", name, "err", err)
	}
}

var replies = sync.Pool{New: func() any { return new([]byte) }}

// serveSummaries has reply append to a buffer that is used again.
func serveSummaries(w http.ResponseWriter, req *http.Request, r *replica, reply func(t *slabs.Summaries, dst, request []byte) ([]byte, error)) {
	buffer := replies.Get().(*[]byte)
	defer replies.Put(buffer)
	exchanges(func(_ context.Context, request []byte) (_ []byte, err error) {
		core := r.core.Load()
		if core == nil {
			return nil, errNotHere
		}
		*buffer, err = reply(core.Summaries(), (*buffer)[:0], request)
		return *buffer, err
	})(w, req)
}

func serveExtents(w http.ResponseWriter, req *http.Request, r *replica) {
	serveSummaries(w, req, r, (*slabs.Summaries).Reply)
}

func serveStream(w http.ResponseWriter, req *http.Request, r *replica) {
	serveSummaries(w, req, r, func(t *slabs.Summaries, dst, request []byte) ([]byte, error) {
		if !r.computing.Load() {
			return nil, errors.New("this replica does not compute the shard's summaries")
		}
		return t.Stream(dst, request, func(news <-chan struct{}) { pause.Until(req.Context(), news, streamWait) })
	})
}
