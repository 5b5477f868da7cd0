package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"vouch/internal/roster/moved"
	"vouch/internal/sched/meter"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/history"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logrecord"
	"vouch/internal/storage/store/logwriter"
)

// Any owner of a shard may take a day to the bucket, and the log lets one of them at a time. A server uploads one day, and checks
// one, at a time. Package history has the steps.

const (
	movePoll = 100 * time.Millisecond
	// importPause is how long no batch must have come for a day, or for an earlier one, before it moves. An import goes forward in time.
	importPause = 10 * time.Second
	// mostBuried bounds the days that have moved and are still in a replica's files, since each slows the reads of old time.
	mostBuried = 32
	// checkerWait is how long the third owner leaves an object to the second.
	checkerWait = 10 * time.Minute
	// A day is tried again after these. One that fails its check leaves an object behind each time, and so gets the longest.
	firstMoveBackoff, moveBackoff, checkBackoff = time.Second, 5 * time.Minute, 6 * time.Hour
)

// A backoff says when something that has failed is tried again.
type backoff struct{ wait, until time.Duration }

func (b *backoff) fail(longest time.Duration) {
	b.wait = min(max(2*b.wait, firstMoveBackoff), longest)
	b.until = now() + b.wait
}

func (b backoff) holds() bool { return b.wait > 0 && now() < b.until }

// A mover is what the uploading goroutine remembers of a shard.
type mover struct {
	seen   *moved.Move // the last, until it has been found ended
	bucket backoff
	days   map[moved.Date]backoff
	empty  map[moved.Date]time.Duration // until when those are taken to have nothing on the disk
}

// whileMoving returns the replica's parts if it may take a step now.
func (r *replica) whileMoving() (*shard.Shard, *rawstore.DB, bool) {
	core, db := r.core.Load(), r.db.Load()
	isOwner := slices.Contains(r.store.cfg.Log.Owners(r.stream), r.store.cfg.Name)
	return core, db, core != nil && db != nil && isOwner && r.serving() && core.Halt() == ""
}

// step appends one, and returns its position once the core has applied that.
func (r *replica) step(ctx context.Context, core *shard.Shard, step moved.Step) (uint64, error) {
	position, err := r.store.appendStep(ctx, r.stream, step)
	if err == nil && !awaitPosition(ctx, core, &r.advanced, position, logwriter.AppendWait) {
		err = errNotHere
	}
	return position, err
}

func (s *Store) appendStep(ctx context.Context, stream string, step moved.Step) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, logwriter.AppendWait)
	defer cancel()
	record := logrecord.Record{Flags: logrecord.IsMoveStep | logrecord.FromMirror, Time: s.cfg.Clock.Now().UnixMilli(), Step: &step} // It must not move the producers' timers.
	return s.cfg.Log.Append(ctx, stream, record.AppendHeader(nil))
}

// moveNext begins a move and uploads its object, if a day is due and nobody else is at it.
func (r *replica) moveNext(ctx context.Context) {
	core, db, may := r.whileMoving()
	if !may {
		return
	}
	state := core.Moving()
	r.mover.follow(state)
	due := r.dueDays(core, db, state.Days)
	isGivenUp := func(d moved.Date) bool { return state.Days.On(d).GivenUp != moved.Sound }
	r.bucket.noteBacklog(len(slices.DeleteFunc(slices.Clone(due), isGivenUp)), state.Days)
	if m := state.Move; m != nil && !r.isForsaken(m) || r.mover.bucket.holds() || db.Buried() > mostBuried {
		return
	}
	date, found, err := r.firstToMove(ctx, core, state.Days, due)
	if found {
		err = r.move(ctx, core, db, moved.Step{Kind: moved.Begin, Move: state.Move.ID(), Date: date, By: r.store.cfg.Name, WithoutStandby: r.store.cfg.History.WithoutStandby})
	} else if state.Move != nil {
		_, err = r.step(ctx, core, moved.Step{Kind: moved.Abandon, Move: state.Move.Begun})
	}
	if err == nil || errors.Is(err, shard.ErrMoveEnded) {
		r.mover.bucket = backoff{}
	} else if ctx.Err() == nil {
		r.mover.bucket.fail(time.Minute)
		r.bucket.noteTrouble(r, "cannot move a day to the bucket", date, err)
	}
}

// follow holds back a day whose move has come to nothing, whoever has tried it.
func (m *mover) follow(state moved.State) {
	if ended := m.seen; ended != nil && ended.Begun != state.Move.ID() {
		if state.Days.On(ended.Date).Clean >= ended.Begun {
			delete(m.days, ended.Date)
		} else if ended.Uploaded != nil {
			m.holdBack(ended.Date, checkBackoff)
		} else {
			m.holdBack(ended.Date, moveBackoff)
		}
	}
	m.seen = state.Move
}

func (m *mover) holdBack(d moved.Date, longest time.Duration) {
	if m.days == nil {
		m.days = map[moved.Date]backoff{}
	}
	b := m.days[d]
	b.fail(longest)
	m.days[d] = b
}

// isForsaken reports whether nobody will upload a move's object. If it is this server's, that has been restarted or has given up.
func (r *replica) isForsaken(m *moved.Move) bool {
	_, isServing := r.store.directory.Replicas(r.handle.index)[m.By]
	return m.Uploaded == nil && (m.By == r.store.cfg.Name || !isServing)
}

// dueDays returns, oldest first, those that may have samples on the disk and are old enough, and then those that have been deleted from.
func (r *replica) dueDays(core *shard.Shard, db *rawstore.DB, days *moved.Days) (due []moved.Date) {
	const most = 1000
	cfg := &r.store.cfg
	// A leap of the clock may be a mistake, and the day still the present.
	before := min(cfg.Clock.Now().Add(-cfg.Clock.Leapt(cfg.History.Local)).UnixMilli(), core.Roster().Time()) - cfg.History.Local.Milliseconds()
	if days != nil {
		before = max(before, days.Until)
	}
	from := int64(math.MinInt64 / 2)
	if floor := db.Floor(); floor > 0 {
		from = floor
	}
	maps.DeleteFunc(r.mover.empty, func(_ moved.Date, until time.Duration) bool { return until < now() })
	for from = db.FirstFrom(from); from < int64(moved.DateOf(before)) && len(due) < most; from = db.FirstFrom(moved.DateOf(from).End()) {
		if _, isEmpty := r.mover.empty[moved.DateOf(from)]; !isEmpty {
			due = append(due, moved.DateOf(from))
		}
	}
	for i := 0; days != nil && len(days.Erasures) > 0 && i < len(days.List); i++ {
		if d := days.List[i]; len(days.ErasuresOf(d)) > 0 && !slices.Contains(due, d.Date) {
			due = append(due, d.Date)
		}
	}
	return due
}

// firstToMove passes over the days that turn out to need no move. The date of an error is that which it is about.
func (r *replica) firstToMove(ctx context.Context, core *shard.Shard, days *moved.Days, due []moved.Date) (_ moved.Date, found bool, err error) {
	at, from := core.LastOldBatch()
	isImporting := core.Roster().Time() < at+importPause.Milliseconds()
	for _, date := range due {
		if r.mover.days[date].holds() || isImporting && date.End() > from {
			continue
		}
		if found, err = r.needsMove(ctx, core, days, date); err != nil {
			r.mover.holdBack(date, moveBackoff)
		}
		if found || err != nil {
			return date, found, err
		}
	}
	return 0, false, nil
}

// needsMove has a day cleared if it was due only for deletions of series that it does not have.
// One that is given up keeps its object, its erasures and its samples on the disk, until all of that object can be read again.
func (r *replica) needsMove(ctx context.Context, core *shard.Shard, days *moved.Days, date moved.Date) (bool, error) {
	const emptyFor = time.Minute
	day := days.On(date)
	if day.GivenUp != moved.Sound {
		if damage, err := r.survey(ctx, day.Name); err != nil {
			return false, err
		} else if damage != moved.Sound {
			r.mover.holdBack(date, checkBackoff)
			return false, nil
		}
	}
	if has, err := core.HasOnDisk(ctx, date); has || err != nil {
		return has, err
	}
	if r.mover.empty == nil {
		r.mover.empty = map[moved.Date]time.Duration{}
	}
	r.mover.empty[date] = now() + emptyFor
	if days == nil || len(days.ErasuresOf(day)) == 0 {
		return false, nil
	}
	if erased, err := core.Reading(days, math.MaxInt64).IsErased(unmetered(ctx), day); erased || err != nil {
		return erased, err
	}
	_, err := r.step(ctx, core, moved.Step{Kind: moved.Clear, Date: date, Name: day.Name, Through: days.Erasures[len(days.Erasures)-1].Position})
	return false, err
}

// unmetered lifts the limits of a query, which a whole day is beyond.
func unmetered(ctx context.Context) context.Context {
	return &meter.Context{Context: ctx, Meter: meter.Meter{Limit: meter.Cost{Bytes: math.MaxInt64, Work: math.MaxInt64}}}
}

// hasAllOf fails if this replica has dropped some of a day for want of room, since another may still have that.
func hasAllOf(db *rawstore.DB, date moved.Date) error {
	if lacks := db.Usage().LacksBefore; lacks > max(int64(date), db.Floor()) {
		return fmt.Errorf("this replica has dropped samples from before %s", time.UnixMilli(lacks).UTC().Format(time.RFC3339))
	}
	return nil
}

func (r *replica) move(ctx context.Context, core *shard.Shard, db *rawstore.DB, begin moved.Step) error {
	if err := hasAllOf(db, begin.Date); err != nil {
		r.mover.holdBack(begin.Date, checkBackoff)
		return err
	} else if err := r.saveList(ctx, core); err != nil { // A sweep may take the objects of a history without lists.
		return err
	}
	position, err := r.step(ctx, core, begin)
	state := core.Moving()
	if err != nil || state.Move.ID() != position {
		return err
	}
	r.mover.seen = state.Move
	name := r.store.lineage().NameOf(r.handle.index, state.Move)
	r.logger.Info("uploading a day", "day", begin.Date, "object", name)
	task := r.store.cfg.Turns.Task(turns.OneOff)
	object, err := core.Cargo(state, task.Yield).Upload(unmetered(ctx), name)
	task.Stop()
	next := moved.Step{Kind: moved.Upload, Move: position, Object: &object}
	if err != nil {
		next = moved.Step{Kind: moved.Abandon, Move: position}
	}
	_, unlogged := r.step(ctx, core, next)
	if uploaded := core.Moving().Move; uploaded.ID() == position {
		r.mover.seen = uploaded
	}
	return errors.Join(err, unlogged)
}

// checkNext confirms or abandons a move whose object another owner has uploaded.
func (r *replica) checkNext(ctx context.Context) {
	core, db, may := r.whileMoving()
	if !may || r.checks.holds() {
		return
	}
	state := core.Moving()
	m := state.Move
	if m == nil || m.Uploaded == nil || !r.isToCheck(m, core.Roster().Time()) {
		return
	}
	err := hasAllOf(db, m.Date)
	if m.WithoutStandby && !r.store.cfg.History.WithoutStandby {
		err = fmt.Errorf("%s has --object-store-skip-standby, and this server has not", m.By)
	}
	isHopeless := err != nil
	if err == nil {
		task := r.store.cfg.Turns.Task(turns.OneOff)
		err = core.Cargo(state, task.Yield).Check(unmetered(ctx))
		task.Stop()
	}
	switch {
	case core.Moving().Move.ID() != m.Begun || ctx.Err() != nil: // What it has read meanwhile means nothing.
		return
	case err == nil:
		r.checks = backoff{}
		r.confirm(ctx, core, m)
		return
	case isHopeless || errors.Is(err, history.ErrDiffers) || errors.Is(err, history.ErrDamaged):
		_, _ = r.step(ctx, core, moved.Step{Kind: moved.Abandon, Move: m.Begun}) // If that is lost, the check fails again.
	}
	r.checks.fail(time.Minute)
	r.bucket.noteTrouble(r, "the object that "+m.By+" has uploaded has not passed its check, so the day stays on the disks", m.Date, err)
}

func (r *replica) confirm(ctx context.Context, core *shard.Shard, m *moved.Move) {
	_, err := r.step(ctx, core, moved.Step{Kind: moved.Confirm, Move: m.Begun, Where: r.store.cfg.History.Bucket.Location()})
	if err == nil && core.Moving().Days.On(m.Date).Name == m.Uploaded.Name {
		r.logger.Info("a day has moved to the bucket", "day", m.Date, "object", m.Uploaded.Name, "samples", m.Uploaded.Samples, "bytes", m.Uploaded.Bytes, "uploader", m.By)
	}
}

// isToCheck reports whether this server is the first owner after the uploader that serves, or has waited long enough for that one.
// Only a server that is all of its cluster checks its own object.
func (r *replica) isToCheck(m *moved.Move, clock int64) bool {
	cfg := &r.store.cfg
	if m.By == cfg.Name {
		return len(cfg.Log.Members()) == 1
	}
	owners, serving := cfg.Log.Owners(r.stream), r.store.directory.Replicas(r.handle.index)
	for i, first := 1, slices.Index(owners, m.By); i <= len(owners) && clock < m.Since+checkerWait.Milliseconds(); i++ {
		name := owners[(first+i)%len(owners)]
		if _, serves := serving[name]; serves && name != m.By {
			return name == cfg.Name
		}
	}
	return true
}

// poll is inTurn without a pause between shards, since each step of a move waits for the one before.
func (s *Store) poll(ctx context.Context, chore func(*replica, context.Context)) {
	for pause.For(ctx, movePoll) {
		for _, t := range s.handles {
			chore(t.replica, ctx)
		}
	}
}
