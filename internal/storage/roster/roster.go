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
	"vouch/internal/storage/roster/absence"
	"vouch/internal/storage/roster/evidence"
	"vouch/internal/storage/roster/lane"
	"vouch/internal/storage/roster/publish"
	"vouch/internal/storage/roster/quota"
	"vouch/internal/storage/roster/sources"
	"vouch/internal/storage/roster/via"
	"vouch/internal/wire/batch"
)

const (
	// CutLife is how long a published position can still be read.
	CutLife = 15 * time.Minute
	// outageGap is a silence of the whole log. Servers tick more often, so it means that we were away.
	outageGap = 2500
	// sweepEvery is how often the timers of all producers are looked at.
	sweepEvery = 250
	// tidyEvery is how often old series and old history are dropped.
	tidyEvery = 60_000
)

// State is a producer's state in the roster.
type State uint8

// The states. Down is Absent for long enough, and is only ever reported.
const (
	Absent State = iota
	Live
	Retired
	Down
)

func (s State) String() string { return [...]string{"absent", "live", "retired", "down"}[s] }

// A Roster is the producers of one shard.
type Roster struct {
	label        string
	limits       Limits
	overrides    []override      // of the limits
	noted        absence.Builder // absences of the producer in hand
	position     uint64
	clock        int64
	pressedUntil [PressureCritical + 1]int64 // by pressure
	listening    int64                       // timers count from here at the earliest
	outages      []batch.Span                // the last few times that it was not listening; replaced, never changed
	minutes      []revisedMinute             // see revisedminutes.go
	wholeFrom    int64                       // see SetWholeFrom
	epochFloor   uint64                      // at least the time of the last restore. Every new epoch is above it
	doubtFloor   uint64                      // likewise of the last Doubt, which is no restore otherwise
	horizon      int64                       // see Horizon
	lost         losses                      // see lost.go
	importCut    int64                       // the latest of the producers'
	producers    []*Producer
	restsUntil   []int64 // by producer; see sweep.go
	shapes       shape.Pool
	entries      shape.Arrays[catalogEntry]
	rivals       publish.Rivals
	log          lane.Log      // see tellLanes
	held         []batch.Batch // see convert.go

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

	hosts     map[string]usage
	fullUntil map[uint64]int64 // by the hashes in FullHosts
	quotas    quota.Set
	emptiedAt int64 // see releaseEmptied
	total     usage
	standIn   *Producer // or nil; see standInFor

	descriptions descriptions

	witnessRoom    int // what is left for the producers that have yet to be tidied; see witnesses
	refusedBytes   int // see maxRefusedBytes
	refusal        atomic.Pointer[Refusal]
	publishedLost  atomic.Pointer[losses]
	shownImportCut atomic.Int64
	bornAt         atomic.Uint64
	deletedAt      atomic.Uint64 // the position of the last deletion, published or not
	deletionsNoted atomic.Uint64 // rises with each deletion, and again when that is published
	lendsFrom      atomic.Uint64 // the first position since which all late batches were noted, and nothing was deleted
	lateWanted     uint64        // another replica may borrow as of this position, or a later one
	savedSilences  []batch.Span  // see AppendSilences

	// Since the last Publish.
	touched  []*Producer
	revised  []Revision
	deleting []deletion
	turns    []batch.Turn // see elsewhere.go
	items    []published  // its memory, for the next

	mu           sync.RWMutex           // guards what follows, and the published fields of each Producer
	largeHosts   map[string]int         // their bytes, for FindFullHosts
	senderNames  map[string]*senderName // by their stored names
	byID         map[string]*Producer
	metadata     metadataSet
	published    []published // by producer
	changes      changeLog   // of those that other selectors may now match
	transitions  changeLog   // of those that did anything but carry on
	sharedScopes sharedScopes
	forgotten    int64 // the newest sample of any series that is in no catalog any more
	publications []publication
	oldest       uint64     // the first position that can still be read
	lateBytes    int        // of all producers
	newEndings   int        // since boundUndos last looked
	forgotAt     uint64     // the last at which series were forgotten
	revisions    []Revision // only appended to, or cut from the front
	orphans      []Revision // in no order: those that may be of series which have been forgotten since
	unlisted     uint64     // the last position whose revisions may be missing there
	deletions    []deletion // never empty once there is a publication
	shownOutages []batch.Span
	shownMinutes []revisedMinute
	feeds        via.Feeds // these two have locks of their own
	listeners    via.Listeners
	deltas       deltaLog
	index        index
	unsteady     map[*Producer]struct{} // absent, or in another state at some position that is kept
}

// A publication is the shard at a published position.
type publication struct {
	position    uint64
	clock       int64
	importCut   int64
	transitions int // the end of the log of transitions
}

// New returns an empty roster. label is the producer label's name.
func New(label string) *Roster {
	r := &Roster{label: label, forgotten: batch.Never, change: change{from: unrevised}, lateWanted: math.MaxUint64,
		byID: map[string]*Producer{}, metadata: metadataSet{}, hosts: map[string]usage{}, fullUntil: map[uint64]int64{}, largeHosts: map[string]int{},
		unsteady: map[*Producer]struct{}{}, senderNames: map[string]*senderName{}}
	r.descriptions = descriptions{mu: &r.mu, set: r.metadata, heard: map[batch.Metadata]int64{}}
	r.setLimits(DefaultLimits())
	return r
}

// Begin moves to the next log record, and declares absent whoever is overdue by its time.
func (r *Roster) Begin(position uint64, logTime int64) {
	before := r.clock
	r.position = position
	r.admitHeld()
	r.clock = max(r.clock, logTime)
	if r.clock > before {
		r.endLost()
	}
	if r.clock-before > outageGap {
		r.listening = r.clock
		r.noteOutage(before)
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
	}
	if r.clock/tidyEvery != before/tidyEvery || r.lateBytes > maxLateBytes {
		r.trimLate(maxLateBytes)
	}
}

// Tick adopts a server's limits. A refusing server has turned batches away whoever sent them, which is nobody's silence.
func (r *Roster) Tick(limits Limits, refusing bool) {
	for level := PressureHigh; level <= min(limits.Pressure, PressureCritical); level++ {
		r.pressedUntil[level] = r.clock + pressureLife
	}
	r.noteFullHosts(limits.FullHosts)
	r.noteHoldUps(limits.HeldUp)
	r.hearQuotas(limits.Quotas)
	limits.Quotas = ""
	limits.HeldUp = ""
	limits.Pressure = PressureNone
	limits.FullHosts = FullHosts{}
	r.setLimits(limits)
	if refusing {
		r.listening = r.clock
		r.noteOutage(r.clock - outageGap)
		r.tellLanes()
	}
}

// tellLanes must follow each change to what lanes know of their shard.
func (r *Roster) tellLanes() {
	r.log = lane.Log{Position: r.position, Clock: r.clock, Listening: r.listening, Outages: r.outages, Restored: int64(r.epochFloor),
		Wait: r.limits.Wait.Milliseconds(), Late: r.limits.Late.Milliseconds(), Ahead: r.limits.Ahead.Milliseconds(), MaxSeries: r.limits.MaxSeries,
		NoShortcuts: r.log.NoShortcuts}
}

// Position is that of the current record.
func (r *Roster) Position() uint64 { return r.position }

// LogTime is the latest time of any record so far.
func (r *Roster) LogTime() int64 { return r.clock }

// Keep is the retention of the last tick, or zero for ever.
func (r *Roster) Keep() time.Duration { return r.limits.Keep }

// Clock is the log's time.
func (r *Roster) Clock() int64 { return r.clock }

// Producers lists everyone who has sent a batch, by Producer.Index, until another takes that over.
func (r *Roster) Producers() []*Producer { return r.producers }

// Touched lists the producers that have changed since the last Publish.
func (r *Roster) Touched() []*Producer { return r.touched }

// indexFor returns that of a producer of which nothing is left within the retention, or else the next. Without this, pods that
// come and go would fill the memory for good. It tries only a few, and the same ones on every replica.
func (r *Roster) indexFor(id string) int {
	const tries = 32
	first, before := xxhash.Sum64String(id), r.clock-r.limits.Keep.Milliseconds()-2*lane.MaxGap
	for i := uint64(0); r.limits.Keep > 0 && i < min(tries, uint64(len(r.producers))); i++ {
		p := r.producers[(first+i*2654435761)%uint64(len(r.producers))]
		if max(p.heard, p.Through) < before && p.state == Retired && p.columns.size+len(p.absences)+len(p.verdict) == 0 {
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
		r.charge(old, usage{})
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
	p.override = len(r.overrides) - 1
	r.classify(p, p.Labels.List)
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
	p.state, p.recatalog = s, p.recatalog || p.hasRecentRefusals()
	r.touch(p)
}
