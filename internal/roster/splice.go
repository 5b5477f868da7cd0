package roster

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// A spliceSource shows a producer to its publish.Splice.
type spliceSource struct {
	roster   *Roster
	producer *Producer
}

func (s spliceSource) Clock() publish.Clock {
	return publish.Clock{Format: s.roster.Format(), Now: s.roster.clock, Ahead: s.roster.limits.Ahead.Milliseconds()}
}

func (s spliceSource) Labels(column int32) labels.Labels { return s.producer.name(column) }

func (s spliceSource) Member(column int32) uint64 {
	l := s.producer.name(column)
	hash, _ := l.HashForLabels(nil, model.JobLabel, batch.SenderShardLabel)
	return hash + s.producer.Members.Key(l)
}

func (s spliceSource) Metric(column int32) string {
	return s.producer.Labels.Shapes()[column].Get(model.MetricNameLabel)
}

func (s spliceSource) Type(column int32) model.MetricType {
	kind := model.MetricTypeUnknown
	for _, m := range s.roster.descriptions.set[s.Metric(column)] {
		if kind != model.MetricTypeCounter && (m.Team == "" || m.Team == s.roster.quotas.TeamOf(s.producer.name(column))) {
			kind = model.MetricType(m.Type)
		}
	}
	return kind
}

func (s spliceSource) Sender(number publish.Lane) publish.Sender {
	l := s.producer.senders[number]
	pushes := l.Sender.Kind == evidence.Export || l.Sender.Kind == evidence.Anonymous && !l.Scrapes()
	g := l.Progress()
	return publish.Sender{Name: l.Name, Scrapes: !pushes, Collects: l.Sender.Kind == evidence.Collector, Exports: l.Sender.Kind == evidence.Export,
		Imports: l.Sender.Kind == evidence.Import, Claimed: l.IsClaimed(), Live: g.State == lane.Live, Heard: g.Heard, Complete: min(g.Complete, g.LateSeal)}
}

func (s spliceSource) IsTooSeldom(number, other publish.Lane, column int32) bool {
	return s.lane(number).IsTooSeldomFor(s.lane(other), column)
}

func (s spliceSource) Lanes() []publish.Lane { return s.producer.numbered }

// lane is nil if it has been forgotten.
func (s spliceSource) lane(number publish.Lane) *lane.Lane {
	if int(number) >= len(s.producer.senders) {
		return nil
	}
	return s.producer.senders[number].orNil()
}

func (s spliceSource) Standing(number publish.Lane, column int32) publish.Standing {
	return s.lane(number).Standing(column)
}

func (s spliceSource) Complete(number publish.Lane, column int32) int64 {
	return s.lane(number).CompleteOf(column)
}

func (s spliceSource) Unheld() (seal, lateSeal int64) {
	seal, lateSeal = batch.Forever, batch.Forever
	for from := range s.producer.lanes {
		if g := from.Progress(); g.State == lane.Live && !from.spare {
			seal, lateSeal = min(seal, s.producer.awaitedOf(from)), min(lateSeal, g.LateSeal)
		}
	}
	return seal, lateSeal
}

func (s spliceSource) Claim(number publish.Lane) *publish.Claim {
	return s.producer.senders[number].claim()
}

func (s spliceSource) Failures(number publish.Lane, up int32) []batch.Span {
	return s.lane(number).Failures(up)
}

func (s spliceSource) Stored(column int32) batch.Span {
	stored := s.producer.columns.bounds.At(column)
	return batch.Span{From: stored.first - 1, To: stored.last}
}

func (s spliceSource) Forgotten() batch.Span {
	return batch.Span{From: s.producer.earliest - 1, To: s.producer.Forgotten}
}

func (s spliceSource) Kept() int64 { return max(s.roster.wholeFrom, s.roster.surelyKept()) }

func (s spliceSource) Publish(points []publish.Point) {
	samples := make([]Sample, len(points))
	for i, point := range points {
		samples[i] = Sample{Series: point.Column, Sample: point.Sample}
	}
	s.roster.publishOwn(s.producer, samples)
}

func (s spliceSource) Name(column int32, span batch.Span, reason absence.Reason) {
	gap := absence.Extent{Cause: Gap, Span: span, Reason: reason}
	if reason == absence.Guessed { // It warns, and counts against no group.
		gap = absence.Extent{Cause: Gap, Span: span, Untimed: true}
	}
	s.roster.noted.Add(gap, column)
	s.roster.holdAcks(s.producer)
}

func (s spliceSource) Read(column int32, sender string, span batch.Span) []publish.Sample {
	return s.ReadAll([]int32{column}, sender, span)[0]
}

func (s spliceSource) ReadAll(columns []int32, sender string, span batch.Span) [][]publish.Sample {
	all := make([][]publish.Sample, len(columns))
	if whole := s.roster.wholeFrom; whole != 0 && span.From < whole {
		span.From = whole - 1
	}
	if span.From >= span.To {
		return all
	}
	first, last := slices.Min(columns), slices.Max(columns)
	names := s.producer.Labels.Slice(int(first), int(last)+1)
	if sender != "" {
		names = names.With(labels.Label{Name: engine.SenderLabel, Value: sender})
	}
	refs, after := make([]storage.SeriesRef, names.Len()), slices.Repeat([]int64{span.To}, names.Len())
	known := s.producer.refsOf(sender)
	for _, column := range columns {
		refs[column-first], after[column-first] = known.at(column), span.From
	}
	saved, count := s.roster.readSaved(names, refs, after, span.To), 0
	for _, column := range columns {
		count += len(saved[column-first].Floats) + len(saved[column-first].Histograms)
	}
	room := make([]publish.Sample, count)
	for n, column := range columns {
		all[n] = fillWithPoints(room, &saved[column-first])
		room = room[len(all[n]):]
	}
	return all
}

// fillWithPoints returns the part of some room that then has a series' points, in order, or nil.
func fillWithPoints(room []publish.Sample, saved *promql.Series) []publish.Sample {
	count := len(saved.Floats) + len(saved.Histograms)
	if count == 0 {
		return nil
	}
	samples := room[:count:count]
	for n, point := range saved.Floats {
		samples[n].T, samples[n].F = point.T, point.F
	}
	for n, point := range saved.Histograms {
		samples[len(saved.Floats)+n] = publish.Sample{T: point.T, H: point.H.Copy()}
	}
	if byTime := func(a, b publish.Sample) int { return cmp.Compare(a.T, b.T) }; !slices.IsSortedFunc(samples, byTime) {
		slices.SortFunc(samples, byTime)
	}
	return samples
}

// refsOf returns those that are known of a sender's hidden series, or of the published ones if it is empty.
func (p *Producer) refsOf(sender string) *references {
	if sender == "" {
		return &p.columns.refs
	}
	for s := range p.lanes {
		if s.Name == sender {
			return &s.hidden
		}
	}
	return new(references)
}

// sentBy looks up what one sender has sent. It reads many series at once, since a retry that costs much more than the push
// would keep an overloaded server overloaded.
func (r *Roster) sentBy(p *Producer, from *sender) lookUp {
	if p.splice == nil {
		return r.publishedOf(p)
	}
	return func(first int32, after []int64, through int64) []promql.Series {
		var published, hidden lookUps
		var owners []publish.Owners
		for i, t := range after {
			if r.wholeFrom != 0 && t < r.wholeFrom {
				t = r.wholeFrom - 1
			}
			if t >= through {
				continue
			}
			column := first + int32(i)
			hidden.add(i, p.storedName(column, from.Name), 0, t)
			its := p.splice.Owners(column)
			for name := range its.During(batch.Span{From: t, To: through}) {
				if name == from.Name {
					published.add(i, p.name(column), p.columns.refs.at(column), t)
					owners = append(owners, its)
					break
				}
			}
		}
		all := make([]promql.Series, len(after))
		for n, saved := range hidden.read(r, through) {
			addPoints(&all[hidden.places[n]], saved, func(int64) bool { return true })
		}
		for n, saved := range published.read(r, through) {
			addPoints(&all[published.places[n]], saved, func(t int64) bool { return owners[n].At(t) == from.Name })
		}
		return all
	}
}

// lookUps are stored series that are to be read together, each with its place in a result.
type lookUps struct {
	places []int
	names  []labels.Labels
	refs   []storage.SeriesRef
	after  []int64
}

func (l *lookUps) add(place int, name labels.Labels, ref storage.SeriesRef, after int64) {
	l.places = append(l.places, place)
	l.names = append(l.names, name)
	l.refs = append(l.refs, ref)
	l.after = append(l.after, after)
}

func (l *lookUps) read(r *Roster, through int64) []promql.Series {
	if l.places == nil {
		return nil
	}
	return r.readSaved(shape.Of(l.names...), l.refs, l.after, through)
}

// addPoints copies the wanted points of one series to those times of another that have none.
func addPoints(to *promql.Series, from promql.Series, wanted func(t int64) bool) {
	for _, point := range from.Floats {
		if f, _, _, filled := placeOf(to, point.T); !filled && wanted(point.T) {
			to.Floats = slices.Insert(to.Floats, f, point)
		}
	}
	for _, point := range from.Histograms {
		if _, h, _, filled := placeOf(to, point.T); !filled && wanted(point.T) {
			to.Histograms = slices.Insert(to.Histograms, h, promql.HPoint{T: point.T, H: point.H.Copy()})
		}
	}
}

// offer is save for a producer that has several senders.
func (in *intake) offer(refuse func(*Sample, error)) {
	r := in.roster
	p := in.producer
	from := in.sender
	straight := r.straight[:0]
	kept := r.kept[:0]
	for _, note := range in.batch.Samples.Notes {
		if column := in.columns[note.Series]; note.Kind == batch.Stamped && column >= 0 {
			p.splice.Date(column)
		}
	}
	offering := p.splice.Offering(from.number)
	for i := range in.samples {
		s := &in.samples[i]
		var goesStraight bool
		if p.former == nil {
			goesStraight = offering.Offer(s.Series, s.Sample)
		} else {
			goesStraight = r.offerToFormer(p, from, s)
		}
		if goesStraight {
			straight = append(straight, *s)
		} else {
			kept = append(kept, *s)
		}
	}
	r.lookUpPublished(p, straight)
	for i := range straight {
		if s := straight[i]; s.Found == lane.Conflicts { // Another sender has that very time.
			s.Found = lane.Vacant
			kept = append(kept, s)
		}
	}
	r.publishSamples(p, from, straight, refuse)
	r.straight = straight
	in.keep(kept, refuse)
	r.kept = kept
}

// grant lets the splice take a whole scrape at once.
func (in *intake) grant() {
	r, p, samples := in.roster, in.producer, &in.batch.Samples
	if p.splice == nil || p.former != nil || in.sender == nil || len(samples.Times) == 0 {
		return
	}
	first, last := in.at, in.at
	if in.at == batch.Never {
		first, last = slices.Min(samples.Times), slices.Max(samples.Times)
	}
	if r.isTimely(in.batch, first, last) {
		p.splice.Grant(in.sender.number, in.columns, samples)
	}
}

// keep stores some of a batch's samples in their sender's own series.
func (in *intake) keep(samples []Sample, refuse func(*Sample, error)) {
	r := in.roster
	p := in.producer
	from := in.sender
	if len(samples) == 0 {
		return
	}
	lane.Sort(samples)
	span := lane.SpanOf(samples)
	for i := range samples { // That was of all its samples, of which the one before may have been published.
		samples[i].SameHole = samples[i].SameHole && len(r.straight) == 0
	}
	if !in.notePiece(from) {
		r.noteLate(p, from, samples)
	}
	r.noteKept(p, span.To)
	for i := range samples {
		s := &samples[i]
		if err := r.put(p, &from.hidden, from.Name, s); err != nil {
			refuse(s, err)
		}
	}
	if in.batch.Kind == batch.Sequenced { // The collector's partials have them.
		p.Foreign = max(p.Foreign, span.To)
	}
	r.tellKept(p, r.columnsOf(samples), span)
}

func (r *Roster) tellKept(p *Producer, columns []int32, span batch.Span) {
	late := span.From < p.seal || p.state != Live
	if late {
		r.holdAcks(p)
	}
	r.tell(p, evidence.Effect{Kind: evidence.Kept, Columns: columns, Span: span, Late: late})
}

// decide publishes what has waited and is now due, and the stale markers of the series that lanes have ended without one.
// The turns of targets are decided only with turns, for which the lanes must have been reviewed.
func (r *Roster) decide(p *Producer, turns bool) (settled publish.Verdict) {
	if p.former != nil {
		r.decideAsFormerly(p)
		return settled
	}
	var markers []Sample
	for s := range p.lanes {
		for _, e := range s.TakeEndings() {
			if p.splice != nil {
				p.splice.End(s.number, e.Column, e.T, e.Hearsay)
			} else {
				markers = append(markers, Sample{Series: e.Column, Sample: publish.Sample{T: e.T, F: math.Float64frombits(value.StaleNaN)}})
			}
		}
	}
	switch {
	case markers != nil:
		r.publishOwn(p, markers)
	case p.splice != nil && turns:
		settled = p.splice.Settle(p.Changed)
		p.Changed = p.splice.TakeChanged() || p.Changed
	case p.splice != nil:
		p.splice.SettleEndings()
	}
	return settled
}
