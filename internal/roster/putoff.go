package roster

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// Adding a producer's lanes up takes a pass over all its series, and a Prometheus sends one scrape in hundreds of pieces. So that is
// put off until enough samples have come to pay for it, or for two seconds. The old verdict stays true meanwhile:
//
//	a value that carries its series on           the seal does not rise, and what was named stays named
//	a first sample, a return or a stale marker   the seal stays below it
//	such a one in a backlog                      its series is named from there on
//
// Only new series reach the catalog at once, since a query must find a producer in order to wait for it.

const (
	// longestWait is for how long pieces are gathered, unless they make a whole scrape sooner.
	longestWait = 2000
	// Each adding up of a backlog leaves a new catalog, with an absence for each queue, which every reader must hear of and every
	// replica keep. So while it drains that is done only every longestDrain, or once no piece has come for longestLull.
	longestDrain, longestLull = 40_000, 5000
	// Until then, answers withhold the steps that the backlog has filled. So it is also done before the backlog has come furthestDrain further.
	furthestDrain = 45_000
	// A producer with no more than modestSeries is added up at once, if putting that off would lower its seal or name a series.
	modestSeries = 1024
	// furthestFall is how far behind the clock a seal may be lowered, besides the producer's usual delay.
	furthestFall = 20_000
)

// A postponement is a producer's wait to be added up.
type postponement struct {
	until    int64               // unless another piece of a backlog comes first,
	latest   int64               // and then no longer than this
	through  int64               // nor once the producer has a sample after this
	unjudged []*Absence          // one at most; replaced, never changed
	excuse   *rosterview.Excuse  // nil until it has been worked out
	restored *rosterview.Catalog // what readers had at the checkpoint, until the first publication after that
}

func (r *Roster) isWaiting(p *Producer) bool {
	return p.postponed != nil && r.clock < p.postponed.until
}

// isDraining reports whether a producer waits for nothing but more of its backlog.
func (p *Producer) isDraining() bool {
	return p.postponed != nil && p.postponed.latest > p.Clock+longestWait
}

// keepsWaiting is isWaiting for the timers, which also end a wait once the seal could move.
func (r *Roster) keepsWaiting(p *Producer) bool {
	if !r.isWaiting(p) || p.splice != nil && p.splice.Due() <= r.clock && !p.isDraining() {
		return false
	}
	return !slices.ContainsFunc(p.Lanes, func(l *lane.Lane) bool { return l.MayBeWhole() || p.isDraining() && l.ReviewIsDue() })
}

// putOff follows a piece. It only publishes what is due, and reports whether that will do for now.
func (r *Roster) putOff(p *Producer) bool {
	// A scrape is shown by the time that its last piece is acknowledged. That needs no new verdict while the old one leaves no answer clean.
	in := &r.intake
	completes := p.splice != nil && len(in.batch.Samples.Times) > 0 && p.splice.HasWholeTurn(in.sender.number, slices.Min(in.batch.Samples.Times))
	if completes && !p.splice.IsNamedThroughout() {
		return false
	} else if completes {
		r.review(p, in.sender, in.sender.HasUnreviewedNews())
	}
	r.decideAndNote(p, completes)
	if !p.Changed || p.postponed != nil && (!r.isWaiting(p) || p.newestStored() > p.postponed.through) {
		return false
	}
	exposed := slices.DeleteFunc(r.change.unjudged, p.isBeyondSeal)
	if len(exposed) > 0 && p.columns.size <= modestSeries {
		return false
	}
	if p.postponed == nil {
		p.postponed = &postponement{latest: r.clock + longestDrain - int64(p.Index)*397%(longestDrain/2)} // They must not all end together.
		p.postponed.through = p.newestStored() + furthestDrain - int64(p.Index)*397%(furthestDrain/3)
	}
	if !r.change.drains {
		p.postponed.latest = min(p.postponed.latest, r.clock+longestWait)
	} else if straggles := r.change.from < p.Through-furthestDrain; straggles { // Through does not tell how far its queue has come.
		p.postponed.latest = min(p.postponed.latest, r.clock+longestLull)
	}
	p.postponed.until = min(p.postponed.latest, r.clock+longestLull)
	if len(exposed) > 0 {
		r.coverUnjudged(p, exposed)
	}
	if p.splice != nil {
		p.complete, _ = p.splice.Hold(p.complete, batch.Never)
	}
	return true
}

// newestStored is the time of the producer's newest sample, be that published or hidden.
func (p *Producer) newestStored() int64 { return max(p.Through, p.late.keptAt(p.Position)) }

// isBeyondSeal reports whether every answer that covers an event names its producer.
func (p *Producer) isBeyondSeal(e lane.Event) bool { return e.T > p.complete }

// noteUnjudged takes the events of a sender's piece. A standby's mean nothing for answers, unless those may yet show them.
func (r *Roster) noteUnjudged(p *Producer, from *sender, events []lane.Event) {
	for _, e := range events {
		if p.splice == nil || !p.splice.IsRivals(from.number, e.Column) || p.splice.MayShow(from.number, e.Column, e.T) {
			r.change.unjudged = append(r.change.unjudged, e)
		}
	}
}

// coverUnjudged keeps answers from being clean where some events under the seal may have made them wrong.
func (r *Roster) coverUnjudged(p *Producer, events []lane.Event) {
	before := batch.Forever
	for _, e := range events {
		before = min(before, e.T-1)
	}
	r.holdAcks(p)
	if p.state == Live && before > r.clock-furthestFall-p.delay.Millis() {
		p.complete = before
		return
	}
	named := &Absence{Extent: absence.Extent{Cause: Gap, Span: batch.Span{From: before, To: unbounded}}}
	for _, old := range p.postponed.unjudged {
		named.From = min(named.From, old.From)
		named.Series = slices.Clone(old.Series)
	}
	for _, e := range events {
		named.Series.Add(e.Column)
	}
	p.postponed.unjudged = []*Absence{named}
	p.recatalog = true
	r.tell(p, evidence.Effect{Kind: evidence.Named, Late: true})
}

// unjudgedAbsences are those that last until the producer is added up.
func (p *Producer) unjudgedAbsences() []*Absence {
	if p.postponed == nil {
		return nil
	}
	return p.postponed.unjudged
}

// currentExcuse is excuse, which takes a pass too, and so is worked out once for each wait.
func (p *Producer) currentExcuse() rosterview.Excuse {
	if p.postponed == nil {
		return p.excuse()
	}
	if p.postponed.excuse == nil {
		p.postponed.excuse = new(p.excuse())
	}
	return *p.postponed.excuse
}

// encodePostponed writes the waits, and those parts of their producers' catalogs that lag. Every replica must publish the same.
func (r *Roster) encodePostponed(e *rosterview.LabelEncoder) {
	for _, p := range r.producers {
		if p.postponed == nil {
			continue
		}
		e.PutUvarint(p.Index + 1)
		p.postponed.encode(&e.Encbuf)
		shown := cmp.Or(r.view.CatalogOf(&p.trail), p.postponed.restored)
		e.PutByte(bit(shown != nil))
		if shown != nil {
			draft := p.draft()
			draft.EncodeLag(e, shown)
		}
	}
	e.PutUvarint(0)
}

func (w *postponement) encode(e *encoding.Encbuf) {
	e.PutVarint64(w.until)
	e.PutVarint64(w.latest)
	e.PutVarint64(w.through)
	absence.AppendAll(e, w.unjudged, nil)
	e.PutByte(bit(w.excuse != nil))
	if w.excuse != nil {
		e.PutUvarint32(w.excuse.Until)
		e.PutByte(bit(w.excuse.Fresh))
	}
}

func (r *Roster) decodePostponed(d *rosterview.LabelDecoder) {
	for place := d.UpTo(uint64(len(r.producers))); place > 0; place = d.UpTo(uint64(len(r.producers))) {
		p := r.producers[place-1]
		w := &postponement{until: d.Varint64(), latest: d.Varint64(), through: d.Varint64(), unjudged: absence.ReadAll(&d.Decoder, nil, p.columns.size)}
		if d.Byte() != 0 {
			w.excuse = &rosterview.Excuse{Until: d.Uvarint32(), Fresh: d.Byte() != 0}
		}
		if d.Byte() != 0 && d.Err() == nil {
			draft := p.draft()
			w.restored = draft.DecodeLag(d)
		}
		p.postponed = w
	}
}
