package shard

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/plan"
	"vouch/internal/roster"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

// A Need says which shards a read cannot do without, while some cannot be confirmed as current.
type Need struct {
	All       bool
	Producers []string // if not All: the read can match no others

	// Timely wants the samples after the watermark too. They are acknowledged without waiting for the holders of leases.
	Timely bool
	// Unconfirmed takes the needed shards as they are, rather than fail.
	Unconfirmed bool
}

// Includes reports whether one of so many shards is needed.
func (n Need) Includes(index, shards int) bool {
	for _, p := range n.Producers {
		if batch.ShardOf(p, shards) == index {
			return true
		}
	}
	return n.All
}

// MayMatch reports whether the read can match a producer.
func (n Need) MayMatch(producer string) bool { return n.All || slices.Contains(n.Producers, producer) }

// Omitted stands in for a shard that a read does without. It has no producer, and holds back no watermark.
var Omitted Reader = newOmitted()

// NoPosition is Omitted's position, which no log reaches.
const NoPosition = math.MaxUint64

type omitted struct{ roster *rosterview.View }

func newOmitted() omitted {
	r := roster.New("")
	r.Begin(NoPosition, batch.Forever)
	r.Publish()
	return omitted{r.View()}
}

func (omitted) Position() uint64                     { return NoPosition }
func (omitted) Served() uint64                       { return NoPosition }
func (omitted) Stepped() slabs.Stepped               { return slabs.Stepped{} }
func (o omitted) Roster() *rosterview.View           { return o.roster }
func (omitted) Status() Status                       { return Status{} }
func (omitted) Budget() slabs.Budget                 { return slabs.DefaultBudget() }
func (omitted) Weigh(plan.ID) (int64, string)        { return 0, "" }
func (o omitted) At(uint64, int64) storage.Queryable { return o }
func (o omitted) Latest() storage.Queryable          { return o }

func (omitted) Querier(int64, int64) (storage.Querier, error) { return storage.NoopQuerier(), nil }

func (omitted) Evaluate(context.Context, Evaluation) (promql.Matrix, annotations.Annotations, error) {
	return nil, nil, nil
}
