package roster

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/rosterview"
	"vouch/internal/roster/sendername"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Before format 6 a producer's senders were merged as they arrived. So each series of such a checkpoint joins the lane of whoever
// sent it last, with its absences. The samples that were held for a standby become batches of that standby, which the next record admits.

// convertProducers reads the producers of an older checkpoint.
func (r *Roster) convertProducers(d *rosterview.LabelDecoder, format byte) {
	var all []*lane.Merged
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		p := r.add(d.Text(), len(r.producers))
		if format == oldCheckpointFormat {
			all = append(all, r.readOldestProducer(p, &d.Decoder))
		} else {
			all = append(all, r.readMergedProducer(p, d.Names(), &d.Decoder, format))
		}
	}
	if format == checkpointOfFormat5 {
		r.decodeHosts(&d.Decoder)
	}
	for d.Len() > 0 && d.Err() == nil { // The producers that have had replicas.
		rest := d.Decoder
		if index := d.Uvarint64(); index < uint64(len(all)) {
			r.readReplicas(r.producers[index], all[index], &d.Decoder, format)
		} else {
			d.Decoder = rest // See AppendLate.
			break
		}
	}
	for i := 0; i < len(all) && d.Err() == nil; i++ {
		if format != checkpointOfFormat5 && r.producers[i].hasSentOnlyHistory() { // Until then an import was kept like a push.
			all[i].TakeForImported()
		}
		r.divide(r.producers[i], all[i])
	}
}

// hasSentOnlyHistory reports whether a producer has never been live, and even its newest sample came later than any sender's usually do.
func (p *Producer) hasSentOnlyHistory() bool {
	return p.state == Absent && p.Arrived == p.heard && p.heard > p.Through+lane.MaxDelay
}

func (r *Roster) readMergedProducer(p *Producer, names []labels.Labels, d *codec.Decoder, format byte) *lane.Merged {
	r.decodeHead(p, d)
	var due int64
	for _, t := range []*int64{&p.seal, &p.complete, &due, &p.lateSeal, &p.Through, &p.earliest, &p.heard, &p.Arrived, &p.Returned, &p.interval, &p.Foreign, &p.Forgotten} {
		*t = d.Varint64()
	}
	merged := p.newMerged(names, due)
	merged.ReadStreams(d)
	p.setAdded(merged.ReadSeries(d))
	r.decodeRefused(p, d)
	failures := d.Count()
	for range failures {
		merged.SetFailure(rosterview.ReadLabels(d), d.Varint64(), d.Varint64())
	}
	merged.ReadAbsences(d)
	p.readOldLists(d)
	if format != checkpointOfFormat5 {
		return merged
	}
	p.excusedUntil = d.Varint64()
	for range 4 { // Until when it was shared and pushed, and the span of the failures that were dropped.
		d.Varint64()
	}
	for range failures {
		const followsScrape = 4
		d.Varint64()
		if d.Byte()&followsScrape != 0 {
			d.Varint64()
		}
	}
	merged.ReadDoubts(d)
	return merged
}

func (r *Roster) readOldestProducer(p *Producer, d *codec.Decoder) *lane.Merged {
	names, err := batch.SeriesList(d.Bytes()).Decode()
	d.Require(err == nil)
	for range 3 { // Its collector must open a new epoch.
		d.Uvarint64()
	}
	p.revisedAt = d.Uvarint64()
	r.setState(p, State(d.UpTo(uint64(Retired))))
	var due int64
	for _, t := range []*int64{&p.seal, &due, new(int64), &p.Through, &p.earliest, &p.heard, &p.Arrived, &p.interval, &p.Foreign, &p.Forgotten} {
		*t = d.Varint64()
	}
	p.complete = p.seal
	merged := p.newMerged(names, due)
	p.setAdded(merged.ReadOldestSeries(d))
	p.readOldLists(d)
	return merged
}

func (p *Producer) readOldLists(d *codec.Decoder) {
	for range d.Count() {
		p.lists.remember(p.decodeList(d), p.columns.size)
	}
}

func (p *Producer) newMerged(names []labels.Labels, due int64) *lane.Merged {
	for _, l := range names {
		p.addColumn(l, column{})
	}
	g := lane.Progress{State: lane.State(p.state), Complete: p.complete, Heard: p.heard, Interval: p.interval,
		Delay: p.delay.Millis(), LateDelay: p.lateDelay.Millis(), LateSeal: p.lateSeal, Untimed: p.untimed}
	return lane.NewMerged(&p.Common, g, p.earliest, due)
}

func (p *Producer) setAdded(positions []uint64) {
	p.columns.added = nil
	for i, position := range positions {
		p.columns.added = p.columns.added.Add(int32(i), position)
	}
}

// readReplicas reads which replica each of a producer's series followed, and the others' samples.
func (r *Roster) readReplicas(p *Producer, merged *lane.Merged, d *codec.Decoder, format byte) {
	d.Uvarint32()                                      // the leader
	for range 2 + bit(format == checkpointOfFormat5) { // the times of its handovers
		d.Varint64()
	}
	for i := range p.columns.size {
		merged.SetReplica(i, d.Uvarint32())
		if format == checkpointOfFormat5 {
			d.Byte()
		}
	}
	for range 4 * d.Count() { // The scrapes that format 4 knew a series to have missed.
		d.Varint64()
	}
	var held batch.Batch
	if !d.Require(held.Decode(d.Bytes()) == nil) {
		return
	}
	byReplica := map[batch.HAReplica][]Sample{}
	for i, t := range held.Samples.Times {
		column := d.Uvarint32()
		replica := batch.HAReplica(d.Uvarint32())
		if !d.Require(uint64(column) < uint64(p.columns.size) && replica != 0) {
			return
		}
		s := Sample{Series: int32(column), Sample: publish.Sample{T: t, F: held.Samples.Floats[i]}}
		if held.Samples.Histograms != nil {
			s.H = held.Samples.Histograms[i]
		}
		byReplica[replica] = append(byReplica[replica], s)
	}
	for _, replica := range slices.Sorted(maps.Keys(byReplica)) {
		r.held = append(r.held, p.batchOf(replica, byReplica[replica]))
	}
}

func (p *Producer) batchOf(replica batch.HAReplica, samples []Sample) batch.Batch {
	b := batch.Batch{Producer: p.ID, Kind: batch.Push, HAReplica: replica}
	lane.Sort(samples)
	for some := range lane.BySeries(samples) {
		b.Samples.SeriesList = b.Samples.SeriesList.Append(p.name(some[0].Series))
		for _, s := range some {
			b.Samples.Append(s.T, s.F, s.H)
		}
		b.Samples.Ends = append(b.Samples.Ends, uint32(len(b.Samples.Times)))
	}
	return b
}

// divide gives a producer its lanes. There is no store to read yet.
func (r *Roster) divide(p *Producer, merged *lane.Merged) {
	r.setAbsences(p, merged.Divide(func(who evidence.Sender) *lane.Lane {
		if p.senderOf(who) == nil && len(p.senders) >= publish.MaxLanes-1 {
			who = evidence.Sender{Kind: evidence.Anonymous}
		}
		if s := p.senderOf(who); s != nil {
			return s.Lane
		}
		return p.addLane(lane.New(&p.Common, who, sendername.Stored(who), p.interval)).Lane
	}))
	for s := range p.lanes {
		for i := range p.columns.size {
			if s.Has(int32(i)) {
				p.columns.bounds.Set(int32(i), bounds{s.Standing(int32(i)).First, s.Standing(int32(i)).Last})
			}
		}
	}
	p.shownUntil = p.Through
	if p.Shared {
		p.splice = publish.Merged(spliceSource{r, p}, p.columns.size, &r.rivals)
	}
	p.verdict = p.judgeLanes(p.weigh())
}

// admitHeld comes before the clock moves, or their senders would seem to be late.
func (r *Roster) admitHeld() {
	for i := range r.held {
		r.tellLanes()
		r.admit(&r.held[i], true)
	}
	r.held = nil
}

// convertSplice follows the reading of a checkpoint from before format 8.
func (r *Roster) convertSplice(p *Producer) {
	if p.splice != nil {
		r.keepGaps(p, p.unshownGaps, p.Through, nil)
		p.shownUntil = max(p.shownUntil, min(p.Through, p.complete))
		p.splice.ByMetric(max(p.seal, min(p.Through, p.Clock)))
	}
}

// Converted comes after Begin of each record that is not of an older format. From the first on, each target has one owner.
func (r *Roster) Converted() {
	for i := 0; !r.converted && i < len(r.producers); i++ {
		if p := r.producers[i]; p.splice != nil && p.splice.IsByMetric() {
			r.rejoin(p)
			r.keepPast(p, onlyIn(p.formerVerdict, slices.Concat(p.absences, p.verdict)))
			p.formerVerdict = nil
		}
	}
	r.converted = true
}
