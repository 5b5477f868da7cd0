package roster

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/hostload"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/moved"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/quota"
	"vouch/internal/roster/rosterview"
	"vouch/internal/roster/sendername"
	"vouch/internal/roster/sources"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

const (
	// outageGap is a silence of the whole log. Servers tick more often, so it means that we were away.
	outageGap = 2500
	// sweepEvery is how often the timers of all producers are looked at.
	sweepEvery = 250
)

// A Roster is the producers of one shard.
type Roster struct {
	view         *rosterview.View
	label        string
	limits       Limits
	overrides    []override      // of the limits
	noted        absence.Builder // absences of the producer in hand
	position     uint64
	clock        int64
	pressedUntil [PressureCritical + 1]int64 // by pressure
	listening    int64                       // timers count from here at the earliest
	attended     int64                       // when an owner that could hear senders last ticked
	outages      []batch.Span                // the last few times that it was not listening; replaced, never changed
	minutes      []rosterview.RevisedMinute
	floor        int64             // see SetRetained
	wholeFrom    int64             // likewise
	epochFloor   uint64            // at least the time of the last restore. Every new epoch is above it
	doubtFloor   uint64            // likewise of the last Doubt, which is no restore otherwise
	horizon      int64             // see Horizon
	lost         rosterview.Losses // see lost.go
	importCut    int64             // the latest of the producers'
	days         *moved.Days       // see moving.go
	vacancies    []vacancy         // likewise
	moving       atomic.Pointer[moved.State]
	producers    []*Producer
	restsUntil   []int64 // by producer; see sweep.go
	shapes       shape.Pool
	entries      shape.Arrays[rosterview.CatalogEntry]
	rivals       publish.Rivals
	log          lane.Log      // see tellLanes
	held         []batch.Batch // see convert.go
	converted    bool          // likewise
	inTail       bool          // the record is of an older format; see tail.go
	hasFormer    bool          // some producer has a former Splice

	store    Store
	rows     RowStore // the same, if it is one
	onEffect func(evidence.Effect)
	err      error

	// For the batch in hand. They keep their memory for the next.
	intake                     intake
	separation                 sources.Separation // of the batch in hand
	learner                    lane.Intake
	change                     change
	straight, kept             []Sample
	straightPlaces, keptPlaces []int32
	gatherer
	ahead     lookAhead
	steadyRow steadyRow
	columns   []int32
	refs      []storage.SeriesRef

	hosts       *hostload.Ledger
	senderNames sendername.Book
	quotas      quota.Set
	standIn     *Producer // or nil; see standInFor

	descriptions   descriptions
	refusedOfTeams map[string]uint64 // see TakeRefusedOfTeams

	witnessRoom   int           // what is left for the producers that have yet to be tidied; see witnesses
	refusedBytes  int           // see maxRefusedBytes
	lendsFrom     atomic.Uint64 // the first position since which all late batches were noted, and nothing was deleted
	lateWanted    uint64        // another replica may borrow as of this position, or a later one
	savedSilences []batch.Span  // see AppendSilences

	// Since the last Publish.
	awaited bool // see holdAcks
	touched []*Producer
	revised []rosterview.Revision
	turns   []batch.Turn // see elsewhere.go

	mu        sync.RWMutex // guards what follows, and the late batches of each Producer. It is taken before the view's
	byID      map[string]*Producer
	lateBytes int // of all producers
}

// New returns an empty roster, which goes by the newest rules. label is the producer label's name.
func New(label string) *Roster {
	r := &Roster{label: label, view: rosterview.New(label), change: change{from: unrevised}, lateWanted: math.MaxUint64,
		byID: map[string]*Producer{}, hosts: hostload.New(), log: lane.Log{Format: format.Current}}
	r.descriptions = descriptions{set: rosterview.MetadataSet{}, heard: map[batch.Metadata]int64{}}
	r.setLimits(DefaultLimits())
	return r
}

// Begin moves to the next log record, and declares absent whoever is overdue by its time.
func (r *Roster) Begin(position uint64, logTime int64) {
	before := r.clock
	r.position = position
	if !r.inTail {
		r.endTail()
	}
	r.admitHeld()
	if logTime > before+outageGap { // By the new clock, their senders would seem to be that late.
		r.tellLanes()
		r.AdmitGathered()
	}
	r.clock = max(r.clock, logTime)
	if r.clock > before {
		r.endLost()
	}
	if r.clock-before > outageGap {
		r.pauseSince(before)
	}
	r.tellLanes()
	if r.clock/sweepEvery != before/sweepEvery {
		r.sweep()
	}
	if r.clock/tidyEvery != before/tidyEvery {
		r.witnessRoom = witnessBytesOfAll
		for _, p := range r.producers {
			if r.needsTidying(p, before) {
				r.tidy(p)
			}
			r.shortenName(p)
		}
		r.descriptions.trim()
		r.expireSenderNames()
		r.freeScratch()
	}
	if r.clock/tidyEvery != before/tidyEvery || r.lateBytes > maxLateBytes {
		r.trimLate(maxLateBytes)
	}
}

// freeScratch gives up the memory that batches have left for the next. One of a giant producer's history leaves tens of megabytes.
func (r *Roster) freeScratch() {
	r.intake = intake{}
	r.learner = lane.Intake{}
	r.steadyRow = steadyRow{}
	r.straight = nil
	r.kept = nil
}

// Tick adopts a server's limits. With pauses, it has turned senders away and cannot say which, so nobody's silence counts.
func (r *Roster) Tick(limits Limits, pauses bool) {
	for level := PressureHigh; level <= min(limits.Pressure, PressureCritical); level++ {
		r.pressedUntil[level] = r.clock + pressureLife
	}
	r.hosts.NoteFull(limits.FullHosts, r.clock, r.clock+pressureLife)
	r.noteHoldUps(r.backdated(limits.HeldUp))
	r.HearQuotas(limits.Quotas)
	limits.Quotas = ""
	limits.HeldUp = ""
	limits.Pressure = PressureNone
	limits.FullHosts = FullHosts{}
	r.setLimits(limits)
	if pauses {
		r.pauseAbsence()
	}
}

// tellLanes must follow each change to what lanes know of their shard.
func (r *Roster) tellLanes() {
	r.log = lane.Log{Format: r.log.Format, Position: r.position, Clock: r.clock, Listening: r.listening, Outages: r.outages, Restored: int64(r.epochFloor),
		Wait: r.limits.Wait.Milliseconds(), Late: r.limits.Late.Milliseconds(), Ahead: r.limits.Ahead.Milliseconds(), MaxSeries: r.limits.MaxSeries,
		NoShortcuts: r.log.NoShortcuts, OnEnd: r.log.OnEnd, TeamOf: r.log.TeamOf}
	r.tellLanesOfTeams()
}

// Format is the one whose rules the roster goes by.
func (r *Roster) Format() int { return r.log.Format }

// SetFormat takes that of the log. It is no part of the roster's checkpoint.
func (r *Roster) SetFormat(to int) { r.log.Format = to }

// View is what the roster has published. Any goroutine may read it.
func (r *Roster) View() *rosterview.View { return r.view }

// Position is that of the current record.
func (r *Roster) Position() uint64 { return r.position }

// LogTime is the latest time of any record so far.
func (r *Roster) LogTime() int64 { return r.clock }

// Keep is the retention of the last tick, or zero for ever.
func (r *Roster) Keep() time.Duration { return r.limits.Keep }

// OldestTaken is the time before which a batch's samples are refused for their age.
func (r *Roster) OldestTaken(b *batch.Batch) int64 {
	oldest, _, _ := r.timesTaken(b)
	return oldest
}

// Clock is the log's time.
func (r *Roster) Clock() int64 { return r.clock }

// Producers lists everyone who has sent a batch, by Producer.Index, until another takes that over.
func (r *Roster) Producers() []*Producer { return r.producers }

// Touched lists the producers that have changed since the last Publish.
func (r *Roster) Touched() []*Producer { return r.touched }

// indexFor returns that of a producer of which nothing is left within the retention, or that has left for a bucket, or else the next. Without this, pods that
// come and go would fill the memory for good. It tries only a few, and the same ones on every replica.
func (r *Roster) indexFor(id string) int {
	const tries = 32
	if index, found := r.firstVacant(); found {
		return index
	}
	first := xxhash.Sum64String(id)
	before := r.clock - r.limits.Keep.Milliseconds() - 2*lane.MaxGap
	for i := uint64(0); r.limits.Keep > 0 && i < min(tries, uint64(len(r.producers))); i++ {
		p := r.producers[(first+i*2654435761)%uint64(len(r.producers))]
		if max(p.heard, p.Through) < before && p.isEmpty() {
			return p.Index
		}
	}
	return len(r.producers)
}

func (r *Roster) add(id string, index int) *Producer {
	p := newProducer(id, index, &r.shapes)
	p.Log = &r.log
	if index == len(r.producers) {
		r.producers = append(r.producers, p)
		r.restsUntil = append(r.restsUntil, 0)
	}
	old := r.producers[index]
	if old != p {
		r.ahead.drop(old)
		r.charge(old, hostload.Usage{})
		if old == r.standIn {
			r.standIn = nil
		}
		r.producers[index], r.touched = p, slices.DeleteFunc(r.touched, func(t *Producer) bool { return t == old })
		for s := range old.lanes { // Its collector may yet wake up, and must not find its epoch given out again.
			epoch, _, _ := s.Sequence()
			r.epochFloor = max(r.epochFloor, epoch)
			r.tellLanes()
		}
	}
	r.reclassify(p)
	r.account(p)
	r.touch(p)
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.byID, old.ID)
	r.byID[id] = p
	return p
}

func (r *Roster) touch(p *Producer) {
	r.wake(p)
	if !p.touched {
		p.touched, r.touched = true, append(r.touched, p)
	}
}

func (r *Roster) setState(p *Producer, s State) {
	if p.state == s {
		return
	}
	p.departedAt = 0
	p.state, p.recatalog = s, p.recatalog || p.hasRecentRefusals()
	r.touch(p)
}

// Forgotten is [Producer.Forgotten] of any producer. It is for the goroutine that applies the log.
func (r *Roster) Forgotten(id string) int64 {
	if p := r.byID[id]; p != nil {
		return p.Forgotten
	}
	return batch.Never
}
