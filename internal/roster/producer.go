package roster

import (
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/format7"
	"vouch/internal/roster/hostload"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/rosterview"
	"vouch/internal/roster/sources"
	"vouch/internal/wire/batch"
)

// A Producer is one value of the producer label.
type Producer struct {
	ID    string
	Index int
	pieceState
	lane.Common

	state    State
	seal     int64 // summaries may hold it up to here, and answers may have covered as much
	complete int64 // what readers see as its seal: less, while a series that was not waited for catches up
	arrivalStats
	partly bool // the up of one of its targets is overdue

	earliest int64 // its oldest sample
	released int64 // the newest sample of any lane that has been released
	heard    int64 // the log time of its last news
	interval int64 // the shortest usual interval among its series

	catchesUpUntil int64        // answers may name it for its return until then
	refusedUntil   int64        // see sealRetired
	shownUntil     int64        // what was unshown up to here is among its absences
	awayForgotten  int64        // its lanes do not know when series were away up to here; see settleAway
	excusedFrom    int64        // from then until
	excusedUntil   int64        // its silence may be a server's doing; see trouble.go
	lastCollector  batch.Stream // the collector that sent its last sealed batch

	columns columnTable
	senders []*sender   // by the numbers of their lanes; nil where one has been released
	past    *sharedPast // or nil; see alone.go
	scopes  sources.Scopes
	origins origins
	madeUp  madeUpLedger

	postponed *postponement // nil unless it waits to be added up

	reborn                  map[int32]uint32 // by column, the end of the newest pause that is forgotten; see forgetEarlierLives
	departedAt              int64            // the log time at which it left for a bucket, or 0; see moving.go
	importedFrom, importCut int64            // see noteImport
	absences                []*Absence       // the closed ones that are no lane's; replaced, never changed
	refused                 []refusedSeries  // in order

	verdict     []*Absence // what its lanes add up to
	unshownGaps []*Absence // the end of that list, which is from unshown.go

	// The rest follows from the above, or is not in checkpoints.
	override     int // where in the roster's overrides its times come from
	tenants      tenants
	numbered     []publish.Lane // those of Lanes
	bytes        int            // see labelBytes
	charged      hostload.Usage // to its host; see account
	missingUntil int64          // the end of the last of its absences
	generation   uint64         // counts changes to its labels
	renumbered   uint64         // counts the times that they lost some
	touched      bool
	recatalog    bool
	addedUp      bool // since its last catalog
	repaired     bool

	trail      rosterview.Trail
	late       lateLog
	publishers atomic.Pointer[publishers]
}

// A pieceState is all that a piece needs of its producer if it is gathered, in few cache lines.
type pieceState struct {
	revisedAt     uint64          // the position of its last revision
	splice        *publish.Splice // nil while it has one sender
	former        *format7.Splice // see tail.go
	formerVerdict []*Absence      // the last of that, until Converted
	lists         seriesLists
	gatherings    [2]gathering // as many as a pair needs
}

func newProducer(id string, index int, shapes *shape.Pool) *Producer {
	common := lane.Common{Producer: id, Revived: true, Labels: shape.NewSet(shapes), Through: batch.Never, Foreign: batch.Never, Forgotten: batch.Never}
	return &Producer{ID: id, Index: index, trail: rosterview.Trail{ID: id, Index: index}, Common: common, recatalog: true, repaired: true, earliest: batch.Forever,
		released: batch.Never, awayForgotten: batch.Never, seal: batch.Never, complete: batch.Never, missingUntil: batch.Never, arrivalStats: arrivalStats{lateSeal: batch.Forever}}
}

func (p *Producer) addColumn(l labels.Labels, c column) int32 {
	p.countColumn(c, labelBytes(l))
	return p.Labels.Add(l)
}

// countColumn is addColumn, but for the labels.
func (p *Producer) countColumn(c column, bytes int) {
	p.columns.add(c)
	if p.splice != nil {
		p.splice.AddColumn()
	}
	if p.former != nil {
		p.former.AddColumn()
	}
	p.bytes += bytes
	p.generation++
	p.recatalog = true
}

// AppendRefs appends what the raw store last gave for each of Names from one place up to another, or zero.
func (p *Producer) AppendRefs(refs []storage.SeriesRef, from, to int) []storage.SeriesRef {
	for i := from; i < to; i++ {
		refs = append(refs, p.columns.refs.at(int32(i)))
	}
	return refs
}

// Names returns the labels of the producer's series, and a number that changes when they do.
func (p *Producer) Names() (names shape.List, generation uint64) { return p.Labels.List, p.generation }

// Find returns a series' position in Names.
func (p *Producer) Find(l labels.Labels) (int32, bool) { return p.Labels.Find(l) }

func (p *Producer) name(series int32) labels.Labels { return p.Labels.At(int(series)) }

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
func (p *Producer) Saved() batch.Span { return batch.Span{From: p.earliest - 1, To: p.Through} }

// Renumbered counts the times that Names has lost some.
func (p *Producer) Renumbered() uint64 { return p.renumbered }

// VouchesAfter returns the time after which the saved samples are exactly those that the producer's
// collector has sent in its current epoch, so that its partials over them count.
func (p *Producer) VouchesAfter() int64 { return p.Foreign }

// SetRepaired records whether the cluster, rather than a collector, computed its latest partials.
func (p *Producer) SetRepaired(repaired bool) { p.repaired = repaired }

// needsTidying is true only once an hour of a producer that has long retired, since a day's pods can be many times those that are alive.
// before is the time of the last record.
func (r *Roster) needsTidying(p *Producer, before int64) bool {
	settled := r.clock - cutLife.Milliseconds() - 5*tidyEvery
	gone := p.state == Retired && max(p.complete, p.heard) < settled
	plain := p.splice == nil && len(p.absences)+len(p.verdict)+len(p.refused) == 0
	hourOf := func(t int64) int64 { return (t/tidyEvery + int64(p.Index)) / 60 }
	if hourOf(before) != hourOf(r.clock) {
		return true
	}
	if p.isDraining() { // A whole shard's would be added up in one record.
		return false
	}
	return !gone || !plain || r.hasJustAged(p) || p.columns.size > 0 && r.isHeavy(p, settled)
}

// tidy drops what a producer no longer needs, and ends the series that no news will come to end.
func (r *Roster) tidy(p *Producer) {
	if mayDropSplice := p.splice != nil && len(p.Lanes) == 1; mayDropSplice || p.state != Live { // Otherwise it would only tear a scrape.
		r.admitGathered(p)
	}
	for s := range p.lanes {
		if s.HasUndecided() {
			r.review(p, s, false)
		}
	}
	if p.hasEndings() { // Their markers must be stored before their series can be forgotten.
		r.conclude(p)
	}
	p.settleExcuses(r.clock - cutLife.Milliseconds())
	p.settleAbsences(r.clock - cutLife.Milliseconds())
	if p.former != nil {
		r.tidyFormer(p)
	}
	r.settleUnshown(p, r.clock-cutLife.Milliseconds())
	r.settleTerms(p)
	r.forget(p)
	pauses := p.seriesPauses()
	for s := range p.lanes {
		s.Tidy()
		s.hidden.compact()
	}
	p.columns.refs.compact()
	p.columns.bounds.Compact()
	p.Labels.Rest()
	p.forgetEarlierLives(pauses, r.clock)
	r.expireRefused(p)
	r.expireAbsences(p)
	r.releaseIdle(p)
	r.releaseDeparted(p)
	r.account(p)
	if p.Changed || r.change.reviewed || p.hasEndings() {
		r.conclude(p)
	}
	r.admitExposed(p)
	p.dropSplice()
	r.rest(p)
	if p.state == Retired && max(p.complete, p.heard) < r.clock-cutLife.Milliseconds() {
		p.lists = seriesLists{}
	}
	for s := range p.lanes {
		s.Shrink()
		if s.HasUp() && !s.contested { // Others stood in for an up that had yet to come.
			s.witnesses = s.witnesses.Only(s.IsUp)
		}
	}
}

func (p *Producer) hasEndings() bool { return slices.ContainsFunc(p.Lanes, (*lane.Lane).HasEndings) }

// expireAbsences drops those that lie well beyond the retention. The samples around one can outlast it, since a file goes
// only with its newest sample. So Horizon passes it first, and early enough for every server to hear of that.
func (r *Roster) expireAbsences(p *Producer) {
	if r.limits.Keep == 0 {
		return
	}
	const notice = 3600_000
	before := r.clock - r.limits.Keep.Milliseconds() - lane.MaxGap
	expire := func(all []*Absence, set func([]*Absence)) {
		for _, a := range all {
			if a.To < before+notice {
				r.horizon = max(r.horizon, a.To+1)
			}
		}
		if expired := func(a *Absence) bool { return a.To < before }; slices.ContainsFunc(all, expired) {
			set(slices.DeleteFunc(slices.Clone(all), expired))
		}
	}
	expire(p.absences, func(rest []*Absence) { r.setAbsences(p, rest) })
	for s := range p.lanes {
		expire(s.Absences(), s.SetAbsences)
	}
	if schedule := p.schedule(); schedule != nil && (r.clock/tidyEvery+int64(p.Index))%60 == 0 { // It takes a pass, so once an hour will do.
		schedule.Expire(before)
	}
}

// Horizon is the time before which absences may have been dropped since the roster was opened, or zero. The raw store must keep it.
func (r *Roster) Horizon() int64 { return r.horizon }
