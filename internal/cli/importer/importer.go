// Package importer copies a Prometheus's history into a cluster.
//
// It goes through time in slices, and sends each producer's samples of a slice as a push that may be as
// old as the retention. A slice may have one sample of a slow series, so the importer, which can look ahead, tells the
// shard each series' interval. Sending a sample again changes nothing, so any slice may be repeated.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"golang.org/x/sync/errgroup"

	"vouch/internal/collector/receive"
	"vouch/internal/collector/uplink"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

const (
	// batchSamples is a few milliseconds of a shard's time.
	batchSamples    = 50_000
	producersAtOnce = 128
	// maxFailing is how many times of failures a shard takes from one batch.
	maxFailing = 64
	// timeout outlasts an election, or a restart.
	timeout = 2 * time.Minute
)

var everySeries = labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, "")

// A Job says what to import.
type Job struct {
	From, To int64 // both included
	Cut      bool  // From is later than was asked for, because of the retention
	Asked    int64 // that, if it is Cut
	Matchers []*labels.Matcher
	Labels   map[string]string // for each series that lacks them, like Prometheus's external labels

	ReplicaLabels receive.ReplicaLabels // as the gateways have them
}

// Within returns the part of a job that begins no sooner than the oldest time that a cluster takes.
func (j Job) Within(oldest int64) Job {
	if oldest > j.From {
		j.Asked, j.From, j.Cut = j.Wanted(), oldest, true
	}
	return j
}

// Wanted is the time from which it was asked for.
func (j Job) Wanted() int64 {
	if j.Cut {
		return j.Asked
	}
	return j.From
}

// Progress is how far a job has come.
type Progress struct {
	Through int64  `json:"through"` // every sample up to here has been saved or refused
	Saved   int    `json:"saved"`   // now or before
	Refused int    `json:"refused"`
	Why     string `json:"why,omitempty"` // the first were refused
	// Expired is the time before which it has left samples out for the cluster's retention, or 0 if it has not.
	Expired int64 `json:"left_out_before,omitempty"`
}

// Plus adds another job's counts.
func (p Progress) Plus(other Progress) Progress {
	return Progress{max(p.Through, other.Through), p.Saved + other.Saved, p.Refused + other.Refused, cmp.Or(p.Why, other.Why), max(p.Expired, other.Expired)}
}

// Run does what is left of a job after some progress, and reports each further slice. The link must be connected.
func Run(ctx context.Context, from storage.Queryable, link *uplink.Uplink, job Job, p Progress, report func(Progress)) (Progress, error) {
	group, ctx := errgroup.WithContext(ctx)
	read := make(chan *slice) // So the next is read while one is sent.
	start := max(job.From, p.Through+1)
	group.Go(func() error {
		defer close(read)
		err := newReader(from, job, link.ProducerLabel()).each(ctx, start, job.To, func(s *slice) error {
			select {
			case read <- s:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		if err != nil {
			return fmt.Errorf("cannot read Prometheus's samples: %w", err)
		}
		return nil
	})
	group.Go(func() error {
		for s := range read {
			next, err := deliver(ctx, link, s.producers, p)
			if err != nil {
				return err
			}
			next.Through = s.end
			p = next
			report(p)
		}
		return nil
	})
	err := group.Wait()
	return p, err
}

func deliver(ctx context.Context, link *uplink.Uplink, producers map[string]*history, p Progress) (Progress, error) {
	var mu sync.Mutex // guards p
	sending, ctx := errgroup.WithContext(ctx)
	sending.SetLimit(producersAtOnce)
	for _, producer := range slices.Sorted(maps.Keys(producers)) {
		sending.Go(func() error {
			return producers[producer].inBatches(func(encoded []byte, samples int) error {
				v, err := send(ctx, link, encoded)
				if v.Outcome == batch.Invalid || v.Refused > samples {
					v.Refused = samples
				}
				mu.Lock()
				defer mu.Unlock()
				p.Saved, p.Refused, p.Why = p.Saved+samples-v.Refused, p.Refused+v.Refused, cmp.Or(p.Why, v.Detail)
				return err
			})
		})
	}
	err := sending.Wait()
	return p, err
}

// send waits for as long as the cluster says that it is busy: an import makes way for live samples.
func send(ctx context.Context, link *uplink.Uplink, encoded []byte) (batch.Verdict, error) {
	backoff := uplink.Backoff{First: 100 * time.Millisecond, Limit: 4 * time.Second}
	for heard := time.Now(); ; {
		verdicts, err := link.Send(ctx, [][]byte{encoded})
		switch {
		case err == nil && (verdicts[0].Outcome == batch.Saved || verdicts[0].Outcome == batch.Invalid):
			return verdicts[0], nil
		case errors.Is(err, uplink.ErrOverloaded), err == nil && verdicts[0].Outcome == batch.Busy:
			heard = time.Now()
		case link.Denied() != nil:
			return batch.Verdict{}, link.Denied()
		case time.Since(heard) > timeout:
			return batch.Verdict{}, errors.Join(fmt.Errorf("the cluster has taken nothing for %s", timeout), err)
		}
		if !pause.For(ctx, backoff.Next()) {
			return batch.Verdict{}, ctx.Err()
		}
	}
}
