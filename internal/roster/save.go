package roster

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A Store keeps a shard's samples.
type Store interface {
	// Put adds a sample, which readers must not see before the record is published. An error refuses that sample. It gets
	// labels only if there is no reference, or once it has returned storage.ErrNotFound for the reference.
	Put(storage.SeriesRef, labels.Labels, *Sample) (storage.SeriesRef, error)
	// Read returns the samples of up to LookUpSeries series, with all that have been put: for each, those after its own time
	// and through a common one. They last until the next call. It may fill in the references that are zero.
	Read(names shape.List, refs []storage.SeriesRef, after []int64, through int64) ([]promql.Series, error)
	// DeleteSamples removes one sample of each of some series, by its time. Another may then be put there.
	DeleteSamples(series []labels.Labels, times []int64) error
}

// A RowStore is a Store that can also take many floats of one time at once.
type RowStore interface {
	// AppendRow is Put for the series whose references are first plus the number of each bit that is set in others.
	// It takes nothing, and reports false, if any of those has lapsed.
	AppendRow(first storage.SeriesRef, others uint64, t int64, floats []float64) bool
	// Reserve returns the reference of a series, which may have no sample yet.
	Reserve(labels.Labels) storage.SeriesRef
	// Prefetch asks for the memory that a row with a reference will need: first without deeper, and a little later with it.
	Prefetch(ref storage.SeriesRef, deeper bool)
}

// Attach gives the roster its store, and whom to tell of each effect, or nil. It must come before the first record.
// An effect's columns last only for the call.
func (r *Roster) Attach(store Store, onEffect func(evidence.Effect)) {
	r.store = store
	r.rows, _ = store.(RowStore)
	r.onEffect = onEffect
}

// SetRetained says, before each record, before what time no store shows a sample, and from what time on every replica's has all. Zero is no bound.
// No decision on what is published rests on an older sample, which one replica may have dropped and another not.
func (r *Roster) SetRetained(floor, wholeFrom int64) { r.floor, r.wholeFrom = floor, wholeFrom }

// Err is the first error from reading the store. The roster is of no use after that.
func (r *Roster) Err() error { return r.err }

func (r *Roster) readSaved(names shape.List, refs []storage.SeriesRef, after []int64, through int64) []promql.Series {
	saved, err := r.store.Read(names, refs, after, through)
	if err != nil {
		r.err = cmp.Or(r.err, err)
		return make([]promql.Series, len(after))
	}
	return saved
}

// A change is what has happened to the producer in hand since it was last concluded.
type change struct {
	born     []int32
	unjudged []lane.Event // see putoff.go
	from     int64        // the oldest sample that has been published, or unrevised
	revises  bool         // an answer that has been given may change
	mayWait  bool         // see lane.Outcome
	drains   bool         // likewise
	steady   bool         // all of the batch was
	reviewed bool
}

// save stores a batch's new samples: in the published series if they go straight there, and otherwise in their sender's own.
func (in *intake) save() {
	p := in.producer
	refuse := func(s *Sample, err error) {
		in.refuseKnown(s, err.Error())
		in.unsaved = append(in.unsaved, *s)
	}
	if p.splice == nil {
		in.roster.displaceMarkers(p, in.samples, refuse)
		in.roster.publishSamples(p, in.sender, in.samples, refuse)
	} else if in.roster.days != nil && in.isHistory() {
		in.offerBesideBucket(refuse)
	} else {
		in.offer(refuse)
	}
	if len(in.unsaved) > 0 {
		lane.Sort(in.unsaved)
		in.samples = slices.DeleteFunc(in.samples, func(s Sample) bool {
			_, unsaved := slices.BinarySearchFunc(in.unsaved, s, lane.Compare)
			return unsaved
		})
	}
}

// publishSamples adds to the published series those of some samples whose places are vacant. They are in order, and have been looked up there.
func (r *Roster) publishSamples(p *Producer, from *sender, samples []Sample, refuse func(*Sample, error)) {
	if len(samples) == 0 {
		return
	}
	if from == nil || !r.intake.notePiece(nil) {
		r.noteLate(p, nil, samples)
	}
	span := batch.Span{From: batch.Forever, To: batch.Never}
	for own := range lane.BySeries(samples) {
		column := own[0].Series
		saved := noSamples
		for i := range own {
			if err := r.put(p, &p.columns.refs, "", &own[i]); err != nil {
				refuse(&own[i], err)
			} else {
				saved = saved.with(own[i].T, own[i].T)
			}
		}
		if saved == noSamples {
			continue
		}
		had := p.columns.bounds.At(column)
		p.recatalog = p.recatalog || saved.first < had.first || p.Ended(column) // A catalog says when each series began and ended.
		p.columns.bounds.Set(column, had.with(saved.first, saved.last))
		span = batch.Span{From: min(span.From, saved.first-1), To: max(span.To, saved.last)}
	}
	if span.From < span.To {
		r.notePublished(p, from, r.columnsOf(samples), span)
	}
}

// notePublished follows the storing of samples in some published series. from is nil if the roster has decided on them.
func (r *Roster) notePublished(p *Producer, from *sender, columns []int32, span batch.Span) {
	if span.From+1 < p.earliest || span.To > p.Through {
		r.touch(p)
	}
	p.earliest = min(p.earliest, span.From+1)
	p.Through = max(p.Through, span.To)
	if from == nil || r.intake.batch.Kind != batch.Sequenced { // No collector's partials have them.
		p.Foreign = max(p.Foreign, span.To)
	}
	late := span.From < p.seal || p.state != Live
	r.change.from = min(r.change.from, span.From+1)
	r.change.revises = r.change.revises || late
	r.tell(p, evidence.Effect{Kind: evidence.Published, Columns: columns, Span: span, Late: late})
}

// put stores a sample under a sender's name, or in the published series if that is empty, and keeps the reference up to date.
func (r *Roster) put(p *Producer, refs *references, sender string, s *Sample) error {
	if s.Found != lane.Vacant {
		return nil
	}
	if sender != "" && refs.lacksBlockOf(s.Series) {
		r.reserveHidden(p, refs, sender, s.Series)
	}
	known := refs.at(s.Series)
	ref := known
	err := storage.ErrNotFound
	if ref != 0 {
		ref, err = r.store.Put(ref, labels.EmptyLabels(), s)
	}
	if err == storage.ErrNotFound {
		ref, err = r.store.Put(0, p.storedName(s.Series, sender), s)
	}
	if err == nil && ref != known {
		refs.set(s.Series, ref)
	}
	return err
}

// reserveHidden has the store number all of a target's hidden series in the order of their columns, whichever piece comes first.
// Only then is a scrape stored, and read, as a few long rows.
func (r *Roster) reserveHidden(p *Producer, refs *references, sender string, column int32) {
	if r.rows == nil || p.splice == nil {
		return
	}
	names := p.Labels.With(labels.Label{Name: engine.SenderLabel, Value: sender})
	for _, i := range slices.Sorted(slices.Values(p.splice.TargetOf(column))) {
		if refs.at(i) == 0 && !p.Ended(i) {
			refs.set(i, r.rows.Reserve(names.At(int(i))))
		}
	}
}

func (p *Producer) storedName(column int32, sender string) labels.Labels {
	if sender == "" {
		return p.name(column)
	}
	return publish.Hidden(p.name(column), sender)
}

// lookUpPublished puts some samples in order, and finds what the published series have in their places.
func (r *Roster) lookUpPublished(p *Producer, samples []Sample) {
	lane.Sort(samples)
	doubtful := false
	for i := range samples {
		s := &samples[i]
		s.Doubtful = s.T <= max(p.columns.last(s.Series), p.Forgotten)
		s.SameHole = false
		s.Found = lane.Vacant
		doubtful = doubtful || s.Doubtful
	}
	if doubtful {
		search(samples, r.publishedOf(p))
	}
}

// publishOwn is for the samples that the roster itself has decided on. One that the store will not take is named.
func (r *Roster) publishOwn(p *Producer, samples []Sample) {
	for i := range samples {
		if s := &samples[i]; s.IsMarker() {
			r.change.unjudged = append(r.change.unjudged, lane.Event{Column: s.Series, T: s.T})
		}
	}
	if p.splice == nil {
		p.endGatherings()
	}
	r.lookUpPublished(p, samples)
	if p.splice == nil {
		p.madeUp.addMarkers(samples)
	} else { // It knows its own markers, and publishes over no others.
		r.makeWay(p, samples)
	}
	r.publishSamples(p, nil, samples, func(s *Sample, _ error) { r.noteEpisode(s.T, s.T+rosterview.Lookback).Series.Add(s.Series) })
}

func (r *Roster) columnsOf(samples []Sample) []int32 {
	r.columns = r.columns[:0]
	for i := range samples {
		if i == 0 || samples[i].Series != samples[i-1].Series {
			r.columns = append(r.columns, samples[i].Series)
		}
	}
	return r.columns
}

func (r *Roster) tell(p *Producer, e evidence.Effect) {
	e.Position = r.position
	e.Producer = p.Index
	if r.onEffect != nil {
		r.onEffect(e)
	}
}
