package querytest

import (
	"context"
	"errors"
	"math"

	"vouch/internal/roster/moved"
	"vouch/internal/storage/backup/place"
	"vouch/internal/storage/history"
)

// A hookedPlace lets a test delay or fail each read of the rig's bucket.
type hookedPlace struct {
	place.Place
	rig *Rig
	ctx context.Context
}

func (p hookedPlace) Within(ctx context.Context) place.Place { return hookedPlace{p.Place, p.rig, ctx} }

func (p hookedPlace) ReadAt(name string, into []byte, offset int64) error {
	if hook := p.rig.BeforeRead.Load(); hook != nil {
		if err := (*hook)(p.ctx); err != nil {
			return err
		}
	}
	return p.Place.ReadAt(name, into, offset)
}

func (r *Rig) newBucket() *history.Bucket {
	return history.New(history.Config{Location: r.t.TempDir(), Timeout: BucketTimeout, Open: func(ctx context.Context, location string) (place.Place, error) {
		folder, err := place.Of(ctx, location)
		return hookedPlace{folder, r, ctx}, err
	}})
}

// Step gives a shard a record with a step of a move, and returns the state that leaves.
func (r *Rig) Step(index int, step moved.Step) moved.State {
	r.t.Helper()
	s := r.Shards[index]
	s.SetBucket(r.Bucket, index, len(r.Shards))
	s.Begin(s.Position()+1, r.Now())
	r.must(errors.Join(s.Move(&step), s.Publish()))
	return s.Moving()
}

// Upload takes a move that has begun as far as its check.
func (r *Rig) Upload(index int, state moved.State) moved.State {
	r.t.Helper()
	object, err := r.Shards[index].Cargo(state, func() {}).Upload(r.t.Context(), history.Lineage{Cluster: "c", History: "h"}.NameOf(index, state.Move))
	r.must(err)
	return r.Step(index, moved.Step{Kind: moved.Upload, Move: state.Move.Begun, Object: &object})
}

// MoveDays takes to the bucket the days before a time that have samples on the disk, or have been deleted from. It counts the moves.
func (r *Rig) MoveDays(before int64) (moves int) {
	r.t.Helper()
	for i, s := range r.Shards {
		first := min(r.stores[i].FirstFrom(math.MinInt64), s.Moving().Days.Earliest(), before)
		for date := moved.DateOf(first); date.End() <= before; date = moved.Date(date.End()) {
			has, err := s.HasOnDisk(r.t.Context(), date)
			r.must(err)
			if days := s.Moving().Days; !has && (days == nil || days.ErasuresOf(days.On(date)) == nil) {
				continue
			}
			state := r.Upload(i, r.Step(i, moved.Step{Kind: moved.Begin, Move: s.Moving().Move.ID(), Date: date, WithoutStandby: r.WithoutStandby}))
			r.must(s.Cargo(state, func() {}).Check(r.t.Context()))
			if r.Step(i, moved.Step{Kind: moved.Confirm, Move: state.Move.Begun}).Days.On(date).Name != state.Move.Uploaded.Name {
				r.t.Fatalf("shard %d has not listed %s", i, date)
			}
			moves++
		}
	}
	return moves
}
