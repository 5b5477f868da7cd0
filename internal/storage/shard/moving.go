package shard

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/storage"

	"vouch/internal/roster"
	"vouch/internal/roster/moved"
	"vouch/internal/storage/history"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/wire/batch"
)

// ErrMoveEnded means that a day has changed on its way to the bucket, or that another server has taken it over.
var ErrMoveEnded = errors.New("the move has ended")

// An oldBatch is the last that had samples for a day which is over.
type oldBatch struct{ from, at atomic.Int64 }

// SetBucket must come before the first read. A shard that has moved days and no bucket refuses the reads of those.
func (s *Shard) SetBucket(b *history.Bucket, index, shards int) {
	s.bucket, s.owner = b, history.Owner{ProducerLabel: s.label, Index: index, Shards: shards}
}

// Moving may be called from any goroutine, like the next five.
func (s *Shard) Moving() moved.State { return s.roster.Moving() }

// LastOldBatch returns when the last batch for a day that is over came, by the log's clock, and the time of its oldest sample.
func (s *Shard) LastOldBatch() (at, from int64) { return s.old.at.Load(), s.old.from.Load() }

// Reading returns some days, without the samples after a time.
func (s *Shard) Reading(days *moved.Days, through int64) history.Reading {
	shown := bundle.Span{First: math.MinInt64, Last: through}
	if floor := s.floor(); floor > 0 {
		shown.First = floor
	}
	return history.Reading{Bucket: s.bucket, Owner: s.owner, Days: days, Shown: shown}
}

// withMoved adds the moved days to a querier of the disk. If a day moves after this, that querier's guard fails.
func (s *Shard) withMoved(disk storage.Querier, mint, maxt, through int64) storage.Querier {
	days := s.roster.View().Moved()
	if !days.Reach(max(mint, batch.Never) - 1) {
		return disk
	}
	return s.Reading(days, through).Over(disk, mint, maxt)
}

// Cargo returns what this replica has of the day that is moving. pace comes before each series.
// It does without no part of the earlier object, since the new one takes that off the list.
func (s *Shard) Cargo(state moved.State, pace func()) history.Cargo {
	if day := state.Days.On(state.Move.Date); day.GivenUp != moved.Sound {
		day.GivenUp = moved.PutBack
		state.Days = state.Days.With(day)
	}
	return history.Cargo{Reading: s.Reading(state.Days, batch.Forever), Move: state.Move, Disk: s.raw.store, Pace: func() error {
		pace()
		if s.Moving().Move.ID() != state.Move.Begun {
			return ErrMoveEnded
		}
		return nil
	}}
}

// HasOnDisk reports whether this replica has a sample of a day that no object has taken the place of.
func (s *Shard) HasOnDisk(ctx context.Context, d moved.Date) (bool, error) {
	q, err := s.raw.store.Querier(int64(d), d.End()-1)
	if err != nil {
		return false, err
	}
	defer q.Close()
	return history.HasSample(q.Select(ctx, false, nil))
}

// Move applies a step, as the current record.
func (s *Shard) Move(step *moved.Step) error {
	db, stored := s.raw.store.(*rawstore.DB)
	if s.err != nil || !stored {
		return s.err
	}
	state := s.Moving()
	day, isCurrent := state.Days.On(step.Date), step.Move == state.Move.ID()
	isUnderWay, isListed := isCurrent && state.Move != nil, day.Name != "" && day.Name == step.Name
	switch step.Kind {
	case moved.Begin:
		if isCurrent && step.Date.End() <= s.roster.Clock()-roster.LeastKept.Milliseconds() {
			s.begin(step)
		}
	case moved.Upload:
		if isUnderWay && state.Move.Uploaded == nil {
			uploaded := *state.Move
			uploaded.Uploaded, uploaded.Since = step.Object, s.roster.Clock()
			s.setMove(&uploaded)
		}
	case moved.Confirm:
		if isUnderWay && state.Move.Uploaded != nil {
			s.confirm(db, step.Where)
		}
	case moved.Abandon:
		if isCurrent {
			s.setMove(nil)
		}
	case moved.Clear:
		if isListed {
			s.roster.ClearDay(day, step.Through)
		}
	case moved.GiveUp:
		if isListed {
			s.giveUp(day, moved.InDepartures, moved.Day{Date: day.Date})
		}
	case moved.Salvage:
		if isListed && step.Damage > day.GivenUp {
			rest := day
			rest.GivenUp = step.Damage
			s.giveUp(day, step.Damage, rest)
		}
	default:
		s.err = moved.Unknown(step.Kind)
	}
	return s.err
}

// AbandonMove comes where the log may have lost records. Whatever became of the move there is not known here.
func (s *Shard) AbandonMove() { s.setMove(nil) }

func (s *Shard) setMove(m *moved.Move) {
	if m != nil || s.Moving().Move != nil {
		s.roster.SetMove(m)
	}
	s.raw.watch(m)
}

// begin first stores all that has been admitted, so that whatever is stored from here on ends the move.
func (s *Shard) begin(step *moved.Step) {
	if s.AdmitGathered() == nil {
		s.err = s.raw.flush()
	}
	s.setMove(&moved.Move{Date: step.Date, Begun: s.roster.Position(), Since: s.roster.Clock(), By: step.By, WithoutStandby: step.WithoutStandby,
		Departures: s.roster.Departures(step.Date.End())})
}

func (s *Shard) confirm(db *rawstore.DB, where string) {
	if s.AdmitGathered() == nil {
		s.err = s.raw.flush()
	}
	s.endMoveIfWritten()
	m := s.Moving().Move
	if s.err != nil || m == nil {
		return
	}
	s.roster.ListDay(moved.Day{Date: m.Date, Object: *m.Uploaded, Listed: s.roster.Position(), Clean: m.Begun}, where)
	s.setMove(nil)
	db.Bury(bundle.Span{First: int64(m.Date), Last: m.Date.End() - 1})
	db.NoteMoved()
	s.err = errors.Join(s.roster.Depart(m.Departures, m.Date.End()), s.roster.Err())
}

// giveUp lists what is left of a day. It names the loss for as far back as the object's departures told of, unless those are sound.
func (s *Shard) giveUp(day moved.Day, damage moved.Damage, rest moved.Day) {
	lost := day.Date.Span()
	if damage == moved.InDepartures && day.Departures.Bytes > 0 {
		lost.From = min(lost.From, day.Reach)
	}
	s.endMoveDuring(day.Date.Span())
	rest.Listed = s.roster.Position()
	s.roster.ListDay(rest, s.Moving().Days.Where)
	s.roster.Lose(lost)
}

// endMoveDuring comes before any change to the samples of a span.
func (s *Shard) endMoveDuring(span batch.Span) {
	if m := s.raw.watched; m != nil && m.Date.Meets(span) {
		s.setMove(nil)
	}
}

// endMoveIfWritten is the last line of defence, since a sample that was stored unnoticed would be dropped with its day.
func (s *Shard) endMoveIfWritten() {
	if s.raw.hasWritten {
		s.setMove(nil)
	}
}

// mayTakeOld is false if a batch has samples for a moved day, and its server has not compared them with the day's present object.
// It goes by the batch alone, and not by what of that is stored, so all replicas end a move alike.
func (s *Shard) mayTakeOld(b *batch.Batch) bool {
	oldest := s.roster.OldestTaken(b)
	if !b.MayBeOld() && s.raw.watched == nil || len(b.Samples.Times) == 0 {
		return true
	}
	span := batch.Span{From: max(oldest, slices.Min(b.Samples.Times)) - 1, To: slices.Max(b.Samples.Times)}
	if days := s.Moving().Days; len(days.During(span)) > 0 && b.Plan != days.Changed {
		return false
	}
	if span.From < int64(moved.DateOf(s.roster.Clock())) {
		s.old.from.Store(span.From + 1)
		s.old.at.Store(s.roster.Clock())
	}
	s.endMoveDuring(span)
	return true
}
