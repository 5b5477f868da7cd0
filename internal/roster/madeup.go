package roster

import (
	"cmp"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// Vouch makes up two kinds of sample: a gateway's zero at the start of an OTLP counter, and the roster's stale marker for a series
// that has ended without one. Each is a claim that nothing was sent for its time, so it gives way to whatever shows otherwise, in
// whichever order the two come. Masks hide only additions, so one that is already stored goes by a deletion.

// A startZero is one that a gateway has put before a point.
type startZero struct {
	Sample
	point int64 // its time
}

// weighMadeUp settles what a batch's samples mean for those that were made up before, and then which of its own start zeros are to be stored.
func (in *intake) weighMadeUp() {
	p := in.producer
	if in.zeros == nil && !slices.ContainsFunc(in.samples, func(s Sample) bool { return s.T <= p.madeUp.through }) {
		return
	}
	lane.Sort(in.samples)
	slices.SortFunc(in.zeros, func(a, b startZero) int {
		return cmp.Or(lane.Compare(a.Sample, b.Sample), cmp.Compare(a.point, b.point))
	})
	in.zeros = slices.CompactFunc(in.zeros, func(a, b startZero) bool { return lane.Compare(a.Sample, b.Sample) == 0 })
	in.zeros = slices.DeleteFunc(in.zeros, func(z startZero) bool { return p.madeUp.repeat(z.Series, z.T, z.point) })
	in.retractRefuted()
	in.zeros = slices.DeleteFunc(in.zeros, func(z startZero) bool { return !in.hasRoomFor(z) })
	made := make([]madeUp, len(in.zeros))
	for i, z := range in.zeros {
		in.samples = append(in.samples, z.Sample)
		made[i] = madeUp{column: z.Series, lane: in.sender.number, t: z.T, point: z.point}
	}
	p.madeUp.add(made)
}

// hasRoomFor reports whether a zero's time is free, and its series only rises from there to its point.
// Otherwise an earlier process was still counting after that start, and its total would count again.
func (in *intake) hasRoomFor(z startZero) bool {
	p := in.producer
	var between []publish.Sample
	if z.T <= max(p.columns.last(z.Series), p.Forgotten) {
		between = spliceSource{in.roster, p}.Read(z.Series, "", batch.Span{From: z.T - 1, To: z.point})
	}
	stored, hasPoint := len(between), false
	i, _ := slices.BinarySearchFunc(in.samples, z.Sample, lane.Compare)
	for ; i < len(in.samples) && in.samples[i].Series == z.Series && in.samples[i].T <= z.point; i++ {
		between = append(between, in.samples[i].Sample)
		isSecondValue := stored > 0 && between[stored-1].T == z.point && !in.samples[i].SameValue(between[stored-1])
		hasPoint = in.samples[i].T == z.point && !isSecondValue
	}
	slices.SortStableFunc(between, func(a, b publish.Sample) int { return cmp.Compare(a.T, b.T) })
	return hasPoint && between[0].T > z.T && publish.Falls(between) == nil
}

// retractRefuted deletes the made-up samples that are in the way of a batch's, which are in order. One that is now sent is made up no longer.
func (in *intake) retractRefuted() {
	p := in.producer
	source := spliceSource{in.roster, p}
	var doomed retraction
	settled := false
	for i := range in.samples {
		s := &in.samples[i]
		for m := range p.madeUp.covering(s.Series, s.T) {
			if s.T > m.t && publish.Falls(append([]publish.Sample{s.Sample}, source.Read(s.Series, "", batch.Span{From: s.T, To: m.point})...)) == nil {
				continue
			}
			for _, sender := range p.homesOf(m) {
				for _, there := range source.Read(s.Series, sender, batch.Span{From: m.t - 1, To: m.t}) {
					if m.is(there) && !(s.T == m.t && s.SameValue(there)) {
						doomed.add(p.storedName(s.Series, sender), m.t)
					}
				}
			}
			m.settled, settled = true, true
		}
	}
	if settled {
		p.madeUp.drop(func(m madeUp) bool { return m.settled })
	}
	in.roster.retract(p, doomed)
}

// homesOf returns the senders under which a sample may be stored, of which the published series' is empty.
func (p *Producer) homesOf(m *madeUp) []string {
	if p.splice == nil || m.isMarker() || int(m.lane) >= len(p.senders) || p.senders[m.lane] == nil {
		return []string{""}
	}
	return []string{"", p.senders[m.lane].Name}
}

// displaceMarkers looks up the samples that are new to their lane, but whose places the roster may have filled with its own stale markers.
// It is for those that the ledger does not have.
func (r *Roster) displaceMarkers(p *Producer, samples []Sample, refuse func(*Sample, error)) {
	var unsure []Sample
	var places []int
	for i := range samples {
		if s := &samples[i]; s.T <= p.columns.last(s.Series) && !s.Doubtful {
			unsure = append(unsure, *s)
			places = append(places, i)
		}
	}
	if unsure == nil {
		return
	}
	r.lookUpPublished(p, unsure)
	r.makeWay(p, unsure)
	for n, i := range places {
		samples[i].Found = unsure[n].Found
		if samples[i].Found == lane.Conflicts && samples[i].T >= r.wholeFrom { // Replicas must agree on a refusal.
			refuse(&samples[i], errors.New(secondValue))
		}
	}
}

// makeWay deletes the published stale markers that are in the places of some values, which have been looked up.
func (r *Roster) makeWay(p *Producer, samples []Sample) {
	var doomed retraction
	for i := range samples {
		s := &samples[i]
		if s.Found == lane.Conflicts && slices.ContainsFunc(spliceSource{r, p}.Read(s.Series, "", batch.Span{From: s.T - 1, To: s.T}), publish.Sample.IsMarker) {
			doomed.add(p.name(s.Series), s.T)
			s.Found = lane.Vacant
		}
	}
	r.retract(p, doomed)
}

// A retraction is some stored samples of one producer, each by its series and its time.
type retraction struct {
	series []labels.Labels
	times  []int64
}

func (d *retraction) add(series labels.Labels, t int64) {
	d.series, d.times = append(d.series, series), append(d.times, t)
}

func (r *Roster) retract(p *Producer, d retraction) {
	if d.times == nil {
		return
	}
	span := batch.Span{From: slices.Min(d.times) - 1, To: slices.Max(d.times)}
	r.Delete(d.series, span)
	r.err = cmp.Or(r.err, r.store.DeleteSamples(d.series, d.times))
	r.change.revises = true
	r.change.from = min(r.change.from, span.From+1)
	r.tell(p, evidence.Effect{Kind: evidence.Erased, Span: span, Late: true})
}
