package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
)

// checkpointBytes of log call for a checkpoint before its time.
const checkpointBytes = 256 << 20

// So does a burst, such as a history or a backlog, which a restart would otherwise take as long to replay. That is more than
// burstPerSeries samples for each series, and leastBurst in all. A new series costs as much as samplesPerBirth.
const (
	burstPerSeries, leastBurst = 40, 2_000_000
	samplesPerBirth            = 25
)

// And so does a backfill that has doubled the summaries, and added leastBackfill bytes: a restart would compute it again.
const leastBackfill = 1 << 20

// A checkpointer saves a shard now and then. The follower calls its methods, right after Publish,
// and pauses only while the roster is drafted: its labels are encoded, and the disk work is done, beside it.
type checkpointer struct {
	summaries summaryFile // belongs to the checkpoint that is being saved,
	size      int         // as do the bytes of the last one's roster
	replica   *replica
	db        *rawstore.DB
	core      *shard.Shard

	due      time.Duration
	logBytes int        // applied since the last one was started
	samples  int        // likewise
	series   int        // that there were then
	steps    int64      // likewise, as in replica.summarized
	hurried  bool       // due has been brought forward
	saving   chan error // nil unless one has been started and its outcome not yet taken
}

func newCheckpointer(r *replica, db *rawstore.DB, core *shard.Shard) checkpointer {
	c := checkpointer{replica: r, db: db, core: core}
	c.schedule()
	return c
}

// checkpointPhase says at what part of each period a replica saves. A shard's owners take turns, so after a power cut one of them has a third
// of a period to replay at most, and can take samples while the others still do. A server's shards are spread out too.
func checkpointPhase(shard int, owners []string, name string) float64 {
	_, phase := math.Modf(float64(shard)*math.Phi + float64(max(0, slices.Index(owners, name)))/float64(max(1, len(owners))))
	return phase
}

// untilPhase is the wait from a time until the first with a phase that is at least half a period away.
func untilPhase(t time.Time, phase float64, period time.Duration) time.Duration {
	past := (time.Duration(t.UnixNano()) + period/2 - time.Duration(phase*float64(period))) % period
	return period/2 + (period-past)%period
}

func (c *checkpointer) schedule() {
	cfg := &c.replica.store.cfg
	c.due = now() + untilPhase(cfg.Clock.Now(), c.replica.phase, cfg.CheckpointEvery)
	c.logBytes = 0
	c.samples = 0
	c.series = int(c.db.Series())
	c.steps = c.replica.summarized.Load()
	c.hurried = false
}

func (c *checkpointer) hurryAfterBurst() {
	series := int(c.db.Series())
	work := c.samples + samplesPerBirth*max(0, series-c.series)
	isBackfilled := c.replica.summarized.Load() > 2*c.steps+leastBackfill
	if !c.hurried && (isBackfilled || work > max(leastBurst, burstPerSeries*series)) {
		soon := c.replica.store.cfg.CheckpointEvery / 8
		c.due = min(c.due, now()+soon/2+rand.N(soon))
		c.hurried = true
	}
}

// startIfDue also returns the error of an earlier checkpoint, after which the shard must be reopened.
func (c *checkpointer) startIfDue() error {
	if len(c.saving) > 0 {
		return c.wait()
	}
	c.hurryAfterBurst()
	if c.saving != nil || now() < c.due && c.logBytes < checkpointBytes && !c.wanted() {
		return nil
	}
	if err := c.start(); !errors.Is(err, rawstore.ErrBusy) {
		return err
	}
	return nil
}

func (c *checkpointer) wanted() bool {
	position := c.replica.wanted.Load()
	return position > 0 && position <= c.core.Position() && position > c.replica.checkpointed()
}

func (c *checkpointer) start() error {
	mark, err := c.db.Mark()
	if err != nil {
		return err
	}
	working := c.core.WorkingRoster()
	var late []byte
	draftLate := func() {
		late = working.AppendLate(nil, c.replica.trimmed.Load())
		late = working.AppendSilences(late, c.replica.silences.all())
	}
	var prelude []byte
	draftPrelude := func() { prelude = working.View().Prelude().AppendTo(nil) }
	draft := working.DraftCheckpoint(func(jobs []func()) { runOnHalfTheCores(append([]func(){draftLate, draftPrelude}, jobs...)) })
	state := rawstore.State{Position: c.core.Position(), Format: c.core.Format(), Halt: c.core.Halt()}
	saving := make(chan error, 1)
	go func() {
		c.summaries.save(c.replica, c.core.Summaries())
		c.replica.saveExemplars(c.core, state.Position)
		state.Data = draft.AppendTo(make([]byte, 0, c.size+c.size/8))
		state.Data = append(append(state.Data, late...), prelude...)
		c.size = len(state.Data)
		err := mark.Save(state)
		if err == nil {
			c.replica.addCheckpoint(state.Position)
		}
		saving <- err
	}()
	c.saving = saving
	c.schedule()
	return nil
}

// runOnHalfTheCores leaves the others to queries and to the other shards.
func runOnHalfTheCores(jobs []func()) {
	var next atomic.Int64
	work := func() {
		for i := next.Add(1); i <= int64(len(jobs)); i = next.Add(1) {
			jobs[i-1]()
		}
	}
	var helpers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0)/2, len(jobs)) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
}

// wait returns the outcome of the checkpoint that was last started, if it has not been taken yet.
func (c *checkpointer) wait() error {
	if c.saving == nil {
		return nil
	}
	defer func() { c.saving = nil }()
	return <-c.saving
}

// last takes a checkpoint at shutdown. Nothing is lost without it, but the next start is slower.
func (c *checkpointer) last() {
	err := c.wait()
	if err == nil && c.core.Position() > c.replica.checkpointed() {
		err = errors.Join(c.start(), c.wait())
	}
	if err != nil {
		c.replica.logger.Warn("stopping without a last checkpoint; the log will be replayed", "err", err)
	}
}

// checkpointed returns the position of the checkpoint on disk, or zero.
func (r *replica) checkpointed() uint64 {
	_, newest := r.checkpointRange()
	return newest
}

// checkpointRange returns the positions of the oldest checkpoint remembered and the newest.
func (r *replica) checkpointRange() (oldest, newest uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.checkpoints) == 0 {
		return 0, 0
	}
	return r.checkpoints[0], r.checkpoints[len(r.checkpoints)-1]
}

func (r *replica) addCheckpoint(position uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checkpoints = append(r.checkpoints, position)
	if len(r.checkpoints) > graceCheckpoints+1 {
		r.checkpoints = slices.Delete(r.checkpoints, 0, 1)
	}
}

// resetCheckpoints starts the history again from what was found on disk. Its first entry stands
// for the older checkpoints that we know nothing of, so that our restart costs no peer its grace.
func (r *replica) resetCheckpoints(position uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checkpoints = []uint64{0, position}
}
