package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"vouch/internal/batch"
)

// verdictWait outlasts a dead node's lease, so that a revision's first attempt can succeed.
const verdictWait = 8 * time.Second

// ErrOverloaded means that no batch was taken, because their shards are behind or are reopening.
var ErrOverloaded = errors.New("this server is taking no batches for now; retry shortly, or use another server")

// Submit puts batches through their shards' logs, each producer's in the order given, and returns
// a verdict for each. That is Unknown for a batch that had none in time, or that was turned away
// while others were taken. Submit does not keep its argument.
func (s *Store) Submit(ctx context.Context, encodedBatches [][]byte) ([]batch.Verdict, error) {
	verdicts := make([]batch.Verdict, len(encodedBatches))
	byShard := make([][]int, len(s.replicas))
	for i, encoded := range encodedBatches {
		index, err := s.route(encoded)
		if err != nil {
			verdicts[i] = invalid(err)
			continue
		}
		verdicts[i].Outcome = batch.Unknown
		byShard[index] = append(byShard[index], i)
	}

	tickets := make([]ticket, len(encodedBatches))
	var taken, turnedAway bool
	for index, chosen := range byShard {
		if len(chosen) > 0 {
			ok := s.replicas[index].writer.enqueue(encodedBatches, chosen, tickets)
			taken, turnedAway = taken || ok, turnedAway || !ok
		}
	}
	if turnedAway && !taken {
		return nil, ErrOverloaded
	}

	// Once the time is up, await still returns the verdicts that are ready.
	ctx, cancel := context.WithTimeout(ctx, verdictWait)
	defer cancel()
	for index, chosen := range byShard {
		for _, i := range chosen {
			if verdict, ok := s.replicas[index].await(ctx, tickets[i]); ok {
				verdicts[i] = verdict
			}
		}
	}
	return verdicts, nil
}

func (s *Store) route(encoded []byte) (shard int, err error) {
	if len(encoded) > maxBatchBytes {
		return 0, fmt.Errorf("the batch has %d bytes and the limit is %d; split it", len(encoded), maxBatchBytes)
	}
	producer, err := batch.ProducerOf(encoded)
	return batch.ShardOf(producer, len(s.replicas)), err
}

func invalid(err error) batch.Verdict {
	return batch.Verdict{Outcome: batch.Invalid, Detail: err.Error()}
}

// await returns a batch's verdict once it may be given.
func (r *replica) await(ctx context.Context, t ticket) (verdict batch.Verdict, ok bool) {
	if t.parcel == nil {
		return verdict, false
	}
	select {
	case <-t.parcel.done:
	case <-ctx.Done():
	}
	select {
	case <-t.parcel.done:
	default:
		return verdict, false
	}
	if t.parcel.decisions == nil {
		return verdict, false
	}
	d := t.parcel.decisions[t.slot]
	return d.verdict, d.after == 0 || r.peers.awaitRelease(ctx, t.parcel.hold, d.after)
}
