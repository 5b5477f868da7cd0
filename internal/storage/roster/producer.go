package roster

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
)

const maxSeriesLists = 4

// These bound the witnesses of a producer, for an exporter or two, and those of a shard. Pods come and go without end.
const witnessBytesOfOne, witnessBytesOfAll = 128 << 10, 4 << 20

// A Producer is one value of the producer label.
type Producer struct {
	ID    string
	Index int

	state    State
	seal     int64 // summaries may hold it up to here, and answers may have covered as much
	complete int64 // what readers see as its seal: less, while a series that was not waited for catches up
	due      int64 // when more was to be expected
	arrivalStats
	through   int64 // its newest saved sample
	earliest  int64 // its oldest
	heard     int64 // the log time of its last news
	arrived   int64 // the same until it is first live, and from then on just before that
	returned  int64 // when it last became live, or just before one of its collectors came back
	interval  int64 // the shortest usual interval among its series
	foreign   int64 // the newest sample that the collector's epoch and the shard may disagree on
	forgotten int64 // the newest sample of any series that the roster has dropped

	excusedUntil    int64 // its silence may be a server's doing; see TurnedAway
	sharedUntil     int64 // the newest sample that has shown a second scraper, or 0; see misfit.go
	pushedUntil     int64 // the same, if one of the two pushes
	streams         []stream
	lastCollector   batch.Stream // the collector that sent its last sealed batch
	names           shape.Set
	series          []series
	lists           []seriesList    // newest last
	failures        []failure       // each target's in order
	droppedFailures batch.Span      // covers those that were too many to keep
	unexplained     absence.Builder // see unexplained.go
	away            []awayTime      // see away.go
	absences        []*Absence      // the closed ones; replaced, never changed
	rhythms         []rhythm        // by series; nil until a pushed one has jittered
	counts          []scrapeCount   // by series; nil until a pushed one has had timestamps of its own
	haState
	refused []refusedSeries // in order

	// The rest follows from the above, or is not in checkpoints.
	times        times
	override     int    // where in the roster's overrides they come from
	active       int    // series that have not ended
	bytes        int    // see labelBytes
	charged      usage  // to its host; see account
	missingUntil int64  // the end of the last of its absences
	revisedAt    uint64 // the position of its last revision
	generation   uint64 // counts changes to names
	renumbered   uint64 // counts the times that names lost some
	touched      bool
	recatalog    bool
	repaired     bool

	history        history // published, guarded by the roster's lock, like the next three
	lastTransition uint64  // the position at which its state last changed
	undos          []catalogUndo
	rebuilt        atomic.Pointer[rebuiltCatalog] // the last that was made from those
	late           lateLog
}

// An arrivalStats is what a producer's last review found out about how its series arrive.
type arrivalStats struct {
	delay     centis // the longest usual delay of those that hold its seal
	lateDelay centis // the same of those that are delayed,
	lateSeal  int64  // and how far they are complete
	untimed   bool   // it is absent, and its interval is not known yet
	lacking   bool   // some series is overdue, delayed or failing
	partly    bool   // the up of one of its targets is overdue
}

// A seriesList is a list of the producer's series that batches refer to by digest.
type seriesList struct {
	digest batch.Digest
	series []int32
}

func newProducer(id string, index int, shapes *shape.Pool) *Producer {
	return &Producer{ID: id, Index: index, names: shape.NewSet(shapes), recatalog: true, repaired: true,
		seal: batch.Never, complete: batch.Never, due: batch.Never, missingUntil: batch.Never, arrivalStats: arrivalStats{lateSeal: batch.Forever},
		through: batch.Never, earliest: batch.Forever,
		foreign: batch.Never, forgotten: batch.Never, haState: haState{handover: batch.Never}}
}

// Names returns the labels of the producer's series, and a number that changes when they do.
func (p *Producer) Names() (names shape.List, generation uint64) { return p.names.List, p.generation }

// AppendRefs appends what the raw store last gave for each of Names from one place up to another, or zero.
func (p *Producer) AppendRefs(refs []storage.SeriesRef, from, to int) []storage.SeriesRef {
	for i := from; i < to; i++ {
		refs = append(refs, p.series[i].ref)
	}
	return refs
}

// Find returns a series' position in Names.
func (p *Producer) Find(l labels.Labels) (int32, bool) { return p.names.Find(l) }

func (p *Producer) name(series int32) labels.Labels { return p.names.At(int(series)) }

func (p *Producer) addSeries(l labels.Labels, s series) int32 {
	p.count(l, s)
	return p.names.Add(l)
}

// count takes a series, but for its name.
func (p *Producer) count(l labels.Labels, s series) {
	p.series = append(p.series, s)
	p.bytes += labelBytes(l)
	if s.status != ended {
		p.active++
	}
	p.generation++
	p.recatalog = true
}

func (p *Producer) setStatus(s *series, to status) {
	switch {
	case s.status == to:
		return
	case s.status == ended:
		p.active++
	case to == ended:
		p.active--
	}
	s.status, p.recatalog = to, true
}

// Awaited returns its seal if queries wait for it, and batch.Forever if they do not.
func (p *Producer) Awaited() int64 {
	if p.state == Live {
		return p.seal
	}
	return batch.Forever
}

// State is never Down.
func (p *Producer) State() State { return p.state }

// Saved bounds the times of its saved samples.
func (p *Producer) Saved() batch.Span { return batch.Span{From: p.earliest - 1, To: p.through} }

// Forgotten is the time up to which it has samples in series that are no longer in Names.
func (p *Producer) Forgotten() int64 { return p.forgotten }

// Renumbered counts the times that Names has lost some.
func (p *Producer) Renumbered() uint64 { return p.renumbered }

// VouchesAfter returns the time after which the saved samples are exactly those that the producer's
// collector has sent in its current epoch, so that its partials over them count.
func (p *Producer) VouchesAfter() int64 { return p.foreign }

// SetRepaired records whether the cluster, rather than a collector, computed its latest partials.
func (p *Producer) SetRepaired(repaired bool) { p.repaired = repaired }

// tidy drops what a producer no longer needs, and ends the series that no news will come to end.
func (r *Roster) tidy(p *Producer) {
	// The producer sends nothing more if the failure that is over was another's, or if its target was removed.
	recovered := slices.ContainsFunc(p.failures, func(f failure) bool { return !f.open() })
	waits := func(s series) bool {
		unread := s.status < overdue && s.has(stale) && s.replica != 0 // See isApart.
		return s.status == overdue || s.status == failing && recovered || unread
	}
	if p.state == Absent && slices.ContainsFunc(p.series, waits) {
		r.review(p, false)
	}
	r.forget(p)
	r.account(p)
	r.expireFailures(p)
	r.expireUnexplained(p)
	r.trimAway(p)
	r.expireRefused(p)
	r.expireAbsences(p)
}

// expireAbsences drops those that lie well beyond the retention. The samples around one can outlast it, since a file goes
// only with its newest sample. So Horizon passes it first, and early enough for every server to hear of that.
func (r *Roster) expireAbsences(p *Producer) {
	if r.limits.Keep == 0 {
		return
	}
	const notice = 3600_000
	before := r.clock - r.limits.Keep.Milliseconds() - maxGap
	for _, a := range p.absences {
		if a.To < before+notice {
			r.horizon = max(r.horizon, a.To+1)
		}
	}
	if expired := func(a *Absence) bool { return a.To < before }; slices.ContainsFunc(p.absences, expired) {
		r.setAbsences(p, slices.DeleteFunc(slices.Clone(p.absences), expired))
	}
}

// Horizon is the time before which absences may have been dropped since the roster was opened, or zero. The raw store must keep it.
func (r *Roster) Horizon() int64 { return r.horizon }

// forget drops the series that have ended and are too old to get another sample without our noticing. A
// producer with many labels loses them as soon as no cut or cached point can depend on them, and so does
// everybody while memory is short. For one that is retired, far fewer count as many.
func (r *Roster) forget(p *Producer) {
	recent := r.clock - CutLife.Milliseconds()
	horizon, heavy := recent-max(r.limits.Late, p.times.Retire).Milliseconds(), p.bytes > r.limits.MaxLabelBytes/4 || r.under(PressureHigh) && p.worthForgetting(recent)
	heavy = heavy || p.state == Retired && p.complete <= recent && p.bytes > retiredLabelBytes
	heavy = heavy || (r.hostOf(p.ID).bytes > r.limits.MaxLabelBytes/4 || r.isFull(p.ID)) && p.worthForgetting(recent)
	old := func(s series) bool { return s.status == ended && (s.last < horizon || heavy && s.heardAt() < recent) }
	// One that was retired just now may only have been cut off by our outage, and no backlog can fill an absence of unlisted series.
	if !heavy && p.state == Retired && p.complete > recent || !slices.ContainsFunc(p.series, old) {
		return
	}
	names, all, places, holding := p.names.List, p.series, make([]int32, len(p.series)), r.holding(p)
	witnesses := r.witnesses(p, old)
	goes, some := func(i int) bool { return old(all[i]) && !holding.Has(int32(i)) && !witnesses.Has(int32(i)) }, false
	for i := range all {
		some = some || goes(i)
	}
	if !some {
		return
	}
	p.names, p.series, p.lists, p.active, p.bytes = p.names.Without(goes), nil, nil, 0, 0
	for i, s := range all {
		places[i] = -1
		if goes(i) {
			p.forgotten = max(p.forgotten, s.last)
		} else {
			places[i] = int32(len(p.series))
			p.count(names.At(i), s)
		}
	}
	p.renumberHeld(names)
	var absences []*Absence
	for _, a := range p.absences {
		absences = append(absences, a.Renumber(places, names))
	}
	r.setAbsences(p, absences)
	for i, a := range p.unexplained {
		p.unexplained[i] = &Absence{Extent: a.Extent, Series: a.Renumber(places, names).Series}
	}
	p.renumberAway(places)
	p.renumberRhythms(places)
	p.renumberCounts(places)
	p.override = len(r.overrides) - 1
	r.classify(p, p.names.List)
	p.generation++
	p.renumbered++
}

// witnesses picks the old series that a producer keeps after all, because nothing else would show that it fed their metric's
// groups at old steps. That is one for each metric and job, the one that lasted longest, unless a series that stays had taken over from it.
func (r *Roster) witnesses(p *Producer, old func(series) bool) (kept absence.Set) {
	if r.witnessRoom < witnessBytesOfOne || r.under(PressureHigh) || r.isFull(p.ID) {
		return nil
	}
	type kind struct{ metric, job string }
	kindOf := func(i int) kind {
		l := p.names.Shapes()[i]
		return kind{l.Get(model.MetricNameLabel), l.Get(model.JobLabel)}
	}
	longest := map[kind]int{}
	for i, s := range p.series {
		if !old(s) || s.last <= s.first || r.limits.Keep > 0 && s.last < r.clock-r.limits.Keep.Milliseconds() {
			continue
		} else if j, known := longest[kindOf(i)]; !known || s.last-s.first > p.series[j].last-p.series[j].first {
			longest[kindOf(i)] = i
		}
	}
	for i, s := range p.series {
		if j, known := longest[kindOf(i)]; known && !old(s) && s.first <= p.series[j].last+startingTogether {
			delete(longest, kindOf(i))
		}
	}
	room := min(r.limits.MaxLabelBytes/8, witnessBytesOfOne)
	for _, i := range slices.Sorted(maps.Values(longest)) {
		if size := labelBytes(p.name(int32(i))); size <= room {
			kept.Add(int32(i))
			room, r.witnessRoom = room-size, r.witnessRoom-size
		}
	}
	if kept != nil { // Queries look at each producer that has any, so there must not be many.
		r.witnessRoom -= witnessBytesOfOne / 8
	}
	return kept
}

// worthForgetting reports whether a quarter of the series had ended by a time. Forgetting keeps the whole old
// catalog for a CutLife, so doing it for a few series every minute would take more memory than it frees.
func (p *Producer) worthForgetting(by int64) bool {
	n := 0
	for i := range p.series {
		n += int(bit(p.series[i].status == ended && p.series[i].heardAt() < by))
	}
	return 4*n >= len(p.series)
}
