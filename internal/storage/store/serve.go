package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"strconv"
	"time"

	"vouch/internal/log/placement"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/mirror"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// PathPrefix is where a Store must be mounted for its peers to reach it, as must remoteraw.PathPrefix.
const PathPrefix = "/internal/v1/store/"

const (
	// A peer's cut came from some replica a moment ago, so ours has it or soon will. If not, another has.
	readPositionWait = 10 * time.Millisecond
	rawWait          = 300 * time.Millisecond

	maxPeerBody = 64 << 20
)

var errNotHere = errors.New("this server has no current replica of that shard")

func (s *Store) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+PathPrefix+"shards/{shard}/snapshot", s.ofShard(serveSnapshot))
	mux.HandleFunc("GET "+PathPrefix+"shards/{shard}/backup", s.ofShard(serveBackup))
	mux.HandleFunc("POST "+PathPrefix+"shards/{shard}/lend", s.ofShard(serveRepair))
	mux.HandleFunc("POST "+PathPrefix+"shards/{shard}/prefetch", s.ofShard(servePrefetch))
	mux.HandleFunc("GET "+PathPrefix+"shards/{shard}/feed", s.ofShard(serveFeed))
	mux.HandleFunc("POST "+PathPrefix+"shards/{shard}/extents", s.ofShard(serveExtents))
	mux.HandleFunc("POST "+PathPrefix+"shards/{shard}/stream", s.ofShard(serveStream))
	mux.HandleFunc("GET "+PathPrefix+"shards/{shard}/views", s.ofShard(serveViews))
	mux.HandleFunc("POST "+PathPrefix+"shards/{shard}/exemplars", s.ofShard(serveExemplars))
	mux.HandleFunc("GET "+PathPrefix+"shards/{shard}/survey", s.ofShard(serveSurvey))
	mux.HandleFunc("POST "+PathPrefix+"summaries", s.serveSummaries(readPositionWait, (*mirror.Responder).Reply))
	mux.HandleFunc("POST "+PathPrefix+"held", s.serveSummaries(heldWait, s.replyOnceBuilt))
	mux.HandleFunc("POST "+PathPrefix+"batches", s.serveBatches)
	mux.HandleFunc("POST "+PathPrefix+"batches/refusing", s.serveBatchesWhileRefusing)
	mux.Handle(remoteraw.PathPrefix, remoteraw.NewHandler(func(ctx context.Context, index int, position uint64) (*shard.Shard, error) {
		if core := s.replicaAt(ctx, shard.Place{Shard: index, Position: position}, rawWait); core != nil {
			return core, nil
		}
		return nil, errNotHere
	}, exact.Config{Turns: s.cfg.Turns, IdleSlots: runtime.GOMAXPROCS(0) - 1, Idle: s.cfg.Spare.Idle}, s.rawReads.Hanging)) // Not the --exact-* flags: under small ones, a query's reads would crowd each other out.
	return mux
}

func (s *Store) ofShard(serve func(http.ResponseWriter, *http.Request, *replica)) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		index, err := strconv.Atoi(req.PathValue("shard"))
		if err != nil || index < 0 || index >= len(s.handles) {
			http.Error(w, "want a shard of this cluster", http.StatusBadRequest)
			return
		}
		serve(w, req, s.handles[index].replica)
	}
}

// exchanges serves one body for another.
func exchanges(serve func(ctx context.Context, request []byte) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		body, err := codec.ReadAll(http.MaxBytesReader(w, req.Body, maxPeerBody), req.ContentLength, maxPeerBody)
		if err == nil {
			body, err = serve(req.Context(), body)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header()["Content-Length"], w.Header()["Content-Type"], w.Header()["Date"] = []string{strconv.Itoa(len(body))}, nil, nil
		w.Write(body)
	}
}

// replicaAt returns this node's replica of a shard if that reaches a position in time. It needs no lease:
// the peer's cut has one.
func (s *Store) replicaAt(ctx context.Context, p shard.Place, wait time.Duration) *shard.Shard {
	if p.Shard < 0 || p.Shard >= len(s.handles) {
		return nil
	}
	r := s.handles[p.Shard].replica
	if core := r.core.Load(); core != nil && awaitPosition(ctx, core, &r.advanced, p.Position, wait) {
		return core
	}
	return nil
}

func (s *Store) serveBatches(w http.ResponseWriter, req *http.Request) {
	exchanges(func(ctx context.Context, request []byte) ([]byte, error) {
		encoded, err := batch.SplitRequest(request)
		if err != nil {
			return nil, err
		}
		verdicts, err := s.submit(ctx, encoded, submitOptions{Haste: Haste{Promptly: req.URL.RawQuery == "promptly"}})
		return batch.AppendVerdicts(nil, verdicts), err
	})(w, req)
}

// serveBatchesWhileRefusing takes batches from a store whose gateways are turning senders away.
func (s *Store) serveBatchesWhileRefusing(w http.ResponseWriter, req *http.Request) {
	s.pauseAbsence()
	s.serveBatches(w, req)
}

func serveFeed(w http.ResponseWriter, req *http.Request, r *replica) {
	after, err := strconv.ParseUint(req.FormValue("after"), 10, 64)
	core := r.core.Load()
	if err != nil || core == nil || !r.serving() && !r.handle.lacksMajority() { // Nobody has a better feed then.
		http.Error(w, fmt.Sprintf("%v, or after=POSITION is missing", errNotHere), http.StatusServiceUnavailable)
		return
	}
	// It ends when the mirror hangs up, as it does soon after this replica stops publishing.
	ctx, cancel := context.WithCancel(req.Context())
	defer cancel()
	defer context.AfterFunc(r.store.closing, cancel)()
	_ = mirror.Feed(ctx, stallWriter{w}, core, after, len(r.store.cfg.Log.Members())-placement.Replicas, r.awaited.Next)
}

func serveViews(w http.ResponseWriter, req *http.Request, r *replica) {
	core := r.core.Load()
	if core == nil || !r.serving() {
		http.Error(w, errNotHere.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Write(plan.Encode(core.Views(req.FormValue("producer"))))
}
