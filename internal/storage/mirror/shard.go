// Package mirror lets a server answer for the shards that other servers hold.
//
// A shard's roster is small and every query needs it, so it is pushed: an owner feeds its deltas
// to a Shard here, and cuts, watermarks and coverage stay local. Summaries are large and each query
// needs a few, so they are pulled: a Client asks the owners for read responses at the cut, which they
// merge before they send. Raw samples are pulled too, by package remoteraw.
//
// A mirror says nothing of how current it is. That takes a lease, which is the store's business.
package mirror

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/plan"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
)

// Config describes the mirror of one shard.
type Config struct {
	Index         int
	ProducerLabel string
	Budget        slabs.Budget
	Raw           *remoteraw.Client
	Status        func() shard.Status // of the owners
}

// A Shard is a shard.Reader. One goroutine applies deltas to it.
type Shard struct {
	cfg      Config
	mirror   *rosterview.Mirror
	roster   atomic.Pointer[rosterview.View]
	position atomic.Uint64

	served  atomic.Uint64
	stepped atomic.Pointer[slabs.Stepped] // nil until it has been fed one
}

// New returns a mirror at position 0, where it cannot be read.
func New(cfg Config) *Shard {
	s := &Shard{cfg: cfg, mirror: rosterview.NewMirror(cfg.ProducerLabel)}
	s.roster.Store(s.mirror.Roster())
	return s
}

// Frozen returns a mirror of a roster that has stopped, for the cuts that it still keeps.
func Frozen(cfg Config, r *rosterview.View, position uint64) *Shard {
	s := &Shard{cfg: cfg}
	s.roster.Store(r)
	s.position.Store(position)
	return s
}

// Apply publishes a delta. After an error, nothing has changed.
func (s *Shard) Apply(d rosterview.Delta) error {
	err := s.mirror.Apply(d)
	s.roster.Store(s.mirror.Roster())
	s.position.Store(s.mirror.Position())
	return err
}

func (s *Shard) Position() uint64         { return s.position.Load() }
func (s *Shard) Roster() *rosterview.View { return s.roster.Load() }
func (s *Shard) Status() shard.Status     { return s.cfg.Status() }
func (s *Shard) Budget() slabs.Budget     { return s.cfg.Budget }

// Served is that of the owner that feeds it.
func (s *Shard) Served() uint64 { return s.served.Load() }

// Stepped is likewise that owner's.
func (s *Shard) Stepped() slabs.Stepped {
	if p := s.stepped.Load(); p != nil {
		return *p
	}
	return slabs.Stepped{}
}

// Weigh counts nothing, as this server keeps none of the shard's summaries.
func (s *Shard) Weigh(plan.ID) (bytes int64, overBudget string) { return 0, "" }

func (s *Shard) At(position uint64, through int64) storage.Queryable {
	return s.cfg.Raw.At(s.cfg.Index, position, through)
}

func (s *Shard) Latest() storage.Queryable { return s.cfg.Raw.Latest(s.cfg.Index, s.Position()) }

func (s *Shard) Evaluate(ctx context.Context, e shard.Evaluation) (promql.Matrix, annotations.Annotations, error) {
	return s.cfg.Raw.Evaluate(ctx, s.cfg.Index, e)
}

// Raw returns the client through which its raw samples are read. A mirror in a test may have none.
func (s *Shard) Raw() *remoteraw.Client { return s.cfg.Raw }
