package roster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/format7"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/member"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/rosterview"
	"vouch/internal/roster/sources"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// The first byte of a checkpoint. The older ones are converted as they are read; see convert.go.
const (
	checkpointFormat    = 15
	checkpointOfFormat7 = 14
	checkpointOfFormat6 = 13
	checkpointOfFormat5 = 12
	checkpointOfFormat4 = 8
	oldCheckpointFormat = 2 // of backups from before there were streams and absences
)

// numbers lists the fields that a checkpoint keeps as plain numbers.
func (p *Producer) numbers(format byte) []*int64 {
	all := []*int64{&p.seal, &p.complete, &p.lateSeal, &p.Through, &p.earliest, &p.heard, &p.Arrived, &p.Returned,
		&p.interval, &p.Foreign, &p.Forgotten, &p.excusedUntil, &p.shownUntil, &p.refusedUntil, &p.importedFrom, &p.importCut}
	if format > checkpointOfFormat7 {
		all = append(all, &p.catchesUpUntil)
	}
	return all
}

func (l *Limits) durations() []*time.Duration {
	return []*time.Duration{&l.Overdue, &l.Down, &l.Retire, &l.Late, &l.Ahead}
}

// Checkpoint encodes all that later records depend on. Replicas give the same bytes at a position.
func (r *Roster) Checkpoint() []byte {
	oneByOne := func(jobs []func()) {
		for _, job := range jobs {
			job()
		}
	}
	return r.DraftCheckpoint(oneByOne).AppendTo(nil)
}

// DraftCheckpoint is the part of Checkpoint during which the roster must not change. It calls run once, which returns when
// it has done all the jobs. It may do them side by side, and call AppendLate meanwhile.
func (r *Roster) DraftCheckpoint(run func(jobs []func())) *CheckpointDraft {
	r.endTail()
	var e rosterview.LabelEncoder
	e.PutByte(checkpointFormat)
	e.PutUvarintStr(r.label)
	e.PutUvarint64(r.position)
	e.PutVarint64(r.clock)
	e.PutVarint64(r.listening)
	e.PutVarint64(r.attended)
	for _, d := range r.limits.durations() {
		e.PutVarint64(int64(*d))
	}
	e.PutUvarint(r.limits.MaxSeries)
	e.PutUvarint(r.limits.MaxLabelBytes)
	e.PutVarint64(int64(r.limits.Wait))
	e.PutVarint64(int64(r.limits.Keep))
	e.PutUvarintStr(r.limits.ByLabel)
	e.PutVarint64(r.pressedUntil[PressureHigh])
	e.PutVarint64(r.pressedUntil[PressureCritical])
	e.PutUvarint64(r.epochFloor)
	rosterview.PutRevisedMinutes(&e.Encbuf, r.minutes)
	rosterview.PutOutages(&e.Encbuf, r.outages)
	rosterview.PutLosses(&e.Encbuf, r.lost)
	e.PutUvarint64(r.doubtFloor)
	r.encodeMoving(&e.Encbuf)
	e.PutUvarintStr(string(r.limits.Members))
	e.PutUvarintStr(string(r.limits.Hosts))
	e.PutUvarintBytes(r.quotas.Checkpoint())
	r.descriptions.encode(&e.Encbuf)
	e.PutUvarint(len(r.producers))
	draft := &CheckpointDraft{head: e.Get(), sections: r.draftProducers(run)}
	e.B = nil
	r.encodePostponed(&e)
	r.encodeHosts(&e.Encbuf)
	r.rivals.Encode(&e.Encbuf)
	r.senderNames.Encode(&e.Encbuf)
	e.PutUvarint(len(r.held))
	for _, b := range r.held {
		e.PutUvarintBytes(b.AppendTo(nil))
	}
	r.encodeReleased(&e.Encbuf)
	for _, p := range r.producers {
		p.madeUp.encode(&e.Encbuf)
		e.PutVarint64(p.excusedFrom)
		e.PutVarint64(p.departedAt)
	}
	draft.tail = e.Get()
	return draft
}

var errDamaged = errors.New("the checkpoint is damaged")

// decodeStart reads a checkpoint as far as its losses.
func (r *Roster) decodeStart(label string, d *rosterview.LabelDecoder) (format byte, limits Limits, _ error) {
	format = d.Byte()
	if !slices.Contains([]byte{checkpointFormat, checkpointOfFormat7, checkpointOfFormat6, checkpointOfFormat5, checkpointOfFormat4, oldCheckpointFormat}, format) {
		return 0, limits, fmt.Errorf("the checkpoint has format %d, and this version of Vouch reads %d", format, checkpointFormat)
	}
	if had := d.Text(); had != label {
		return 0, limits, fmt.Errorf("the data was saved with producer label %q, which cannot change to %q", had, label)
	}
	r.position, r.clock, r.listening = d.Uvarint64(), d.Varint64(), d.Varint64()
	if format > checkpointOfFormat6 {
		r.attended = d.Varint64()
	}
	limits = DefaultLimits()
	for _, field := range limits.durations() {
		*field = time.Duration(d.Varint64())
	}
	limits.MaxSeries = d.Uvarint()
	if format != oldCheckpointFormat {
		limits.MaxLabelBytes, limits.Wait, limits.Keep, limits.ByLabel = d.Uvarint(), time.Duration(d.Varint64()), time.Duration(d.Varint64()), d.Text()
		r.pressedUntil[PressureHigh], r.pressedUntil[PressureCritical] = d.Varint64(), d.Varint64()
		r.epochFloor = d.Uvarint64()
	}
	if format >= checkpointOfFormat5 {
		r.minutes = rosterview.ReadRevisedMinutes(&d.Decoder)
		r.outages = rosterview.ReadOutages(&d.Decoder)
		r.lost, r.doubtFloor = rosterview.ReadLosses(&d.Decoder), d.Uvarint64()
	}
	if format > checkpointOfFormat7 {
		r.decodeMoving(&d.Decoder)
	}
	return format, limits, nil
}

// Restore returns the roster that wrote a checkpoint, not yet published.
func Restore(label string, checkpoint []byte) (*Roster, error) {
	r := New(label)
	d := rosterview.LabelDecoder{Decoder: codec.NewDecoder(checkpoint), Pool: &r.shapes}
	format, limits, err := r.decodeStart(label, &d)
	if err != nil {
		return nil, err
	}
	sinceFormat5 := format >= checkpointOfFormat5
	sinceFormat6 := format >= checkpointOfFormat6
	if sinceFormat6 {
		limits.Members = member.Labels(d.Text())
		limits.Hosts = member.Labels(d.Text())
		d.Require(r.quotas.Restore(d.Bytes()) == nil)
	}
	r.setLimits(limits)
	r.descriptions.decode(&d.Decoder, format)
	if sinceFormat6 {
		r.decodeProducers(&d, format)
	} else {
		r.convertProducers(&d, format)
	}
	if d.Err() != nil {
		return nil, errDamaged
	}
	r.decodeReleased(&d.Decoder, format)
	for _, p := range r.producers {
		if format > checkpointOfFormat6 {
			p.madeUp.decode(&d.Decoder, p.columns.size)
			p.excusedFrom = d.Varint64()
		}
		if format > checkpointOfFormat7 {
			p.departedAt = d.Varint64()
		}
		r.classify(p, p.Labels.List)
		r.account(p)
		p.Changed = p.postponed != nil
		if format <= checkpointOfFormat7 && p.former == nil {
			r.convertSplice(p)
		}
	}
	r.findImportCut()
	r.listVacancies()
	r.decodeLate(&d, sinceFormat6)
	if sinceFormat5 && d.Len() > 0 {
		r.savedSilences = rosterview.ReadOutages(&d.Decoder)
	}
	if format > checkpointOfFormat6 && d.Len() > 0 {
		r.view.SetPrelude(rosterview.ReadPrelude(&d.Decoder))
	}
	if d.End() != nil {
		return nil, errDamaged
	}
	return r, nil
}

// AppendSilences adds, behind what AppendLate has, a few times of which the log has no record at all. They are for
// the store to judge receipts by, and are here so that they go wherever the checkpoint does.
func (r *Roster) AppendSilences(checkpoint []byte, spans []batch.Span) []byte {
	e := encoding.Encbuf{B: checkpoint}
	rosterview.PutOutages(&e, spans)
	return e.Get()
}

// SavedSilences returns those of the checkpoint that the roster was restored from.
func (r *Roster) SavedSilences() []batch.Span { return r.savedSilences }

func (r *Roster) decodeProducers(d *rosterview.LabelDecoder, format byte) {
	var check shape.Checker
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		p := r.add(d.Text(), len(r.producers))
		p.Labels = shape.SetOf(&r.shapes, d.List())
		p.Labels.Share()
		d.Require(check.IsValid(p.Labels.List))
		r.decodeProducer(p, &d.Decoder, format)
	}
	r.decodePostponed(d)
	r.decodeHosts(&d.Decoder)
	r.rivals.Decode(&d.Decoder)
	r.senderNames.Decode(&d.Decoder)
	r.held = make([]batch.Batch, d.Count())
	for i := range r.held {
		d.Require(r.held[i].Decode(bytes.Clone(d.Bytes())) == nil)
	}
}

func (r *Roster) encodeReleased(e *encoding.Encbuf) {
	for _, p := range r.producers {
		e.PutByte(bit(p.awayForgotten != batch.Never)<<1 | bit(p.released != batch.Never))
		if p.awayForgotten != batch.Never { // Format 8 never has that.
			e.PutVarint64(p.awayForgotten)
		}
		if p.released == batch.Never {
			continue
		}
		e.PutVarint64(p.released)
		for s := range p.lanes {
			e.PutVarint64(s.earlier)
		}
	}
}

func (r *Roster) decodeReleased(d *codec.Decoder, format byte) {
	for _, p := range r.producers {
		if format == checkpointOfFormat6 && p.schedule() != nil { // It does not say, so any sample may be a released lane's.
			p.released = max(p.Through, p.late.keptAt(r.position))
		}
		if format <= checkpointOfFormat6 {
			continue
		}
		has := d.Byte()
		if has&2 != 0 {
			p.awayForgotten = d.Varint64()
		}
		if has&1 != 0 {
			p.released = d.Varint64()
			for s := range p.lanes {
				s.earlier = d.Varint64()
			}
		}
	}
}

func (p *Producer) encode(e *encoding.Encbuf) {
	for _, n := range []uint64{p.revisedAt, uint64(p.lastCollector), uint64(p.delay), uint64(p.lateDelay)} {
		e.PutUvarint64(n)
	}
	e.PutByte(byte(p.state)<<3 | bit(p.untimed)<<1 | bit(p.partly))
	for _, t := range p.numbers(checkpointFormat) {
		e.PutVarint64(*t)
	}
	p.columns.encode(e)
	p.encodeReborn(e)
	e.PutUvarint(len(p.refused))
	for _, s := range p.refused {
		rosterview.PutLabels(e, s.labels)
		if s.team != "" {
			e.PutVarint64(teamFollows)
			e.PutUvarintStr(s.team)
		}
		e.PutVarint64(s.first)
		e.PutVarint64(s.last)
	}
	absence.AppendAll(e, p.absences, nil)
	e.PutUvarint(len(p.lists.all))
	for _, l := range p.lists.all {
		e.PutUvarintBytes(l.digest[:])
		e.PutUvarint(len(l.columns))
		columns := e.B // Through e, each would take a write barrier.
		for _, i := range l.columns {
			columns = binary.AppendUvarint(columns, uint64(i))
		}
		e.B = columns
		e.PutUvarint64(l.used)
		e.PutUvarint64(l.saved[0])
		e.PutUvarint64(l.saved[1])
	}
	e.PutUvarint(len(p.senders))
	for _, s := range p.senders {
		e.PutByte(bit(s != nil))
		if s != nil {
			s.Encode(e)
			e.PutVarint64(s.mixedUntil)
			e.PutByte(bit(s.spare))
			e.PutUvarint64(uint64(s.machine))
			s.witnesses.Encode(e)
		}
	}
	p.scopes.Encode(e)
	p.origins.encode(e)
	if p.Shared {
		p.splice.Encode(e)
		e.PutVarint64(p.late.keptAt(p.Position))
	}
	p.encodePast(e)
	for i := range p.gatherings {
		p.gatherings[i].encode(e)
	}
	// The verdict went by the intervals of its time, so working it out again could give another.
	absence.AppendAll(e, p.verdict, p.closedInLanes())
	e.PutUvarint(len(p.unshownGaps))
}

// decodeProducer takes one that has its labels.
func (r *Roster) decodeProducer(p *Producer, d *codec.Decoder, format byte) {
	r.decodeHead(p, d)
	for _, t := range p.numbers(format) {
		*t = d.Varint64()
	}
	var c column
	series, commonBytes := p.Labels.Len(), int(p.Labels.Common().ByteSize())
	for _, own := range p.Labels.Shapes() {
		c = decodeColumn(d, c)
		p.countColumn(c, commonBytes+labelBytes(own))
	}
	p.decodeReborn(d)
	r.decodeRefused(p, d)
	r.setAbsences(p, absence.ReadAll(d, nil, series))
	for range d.Count() {
		list := p.decodeList(d)
		list.used = d.Uvarint64()
		list.saved = savedBatches{d.Uvarint64(), d.Uvarint64()}
		p.lists.remember(list, p.columns.size)
	}
	p.senders = make([]*sender, d.UpTo(publish.LaneNumbers))
	for n := range p.senders {
		if d.Byte() != 0 {
			p.senders[n] = p.decodeSender(d, publish.Lane(n), format)
		}
	}
	p.scopes = sources.DecodeScopes(d, series)
	p.origins = decodeOrigins(d, series)
	p.Shared = len(p.senders) > 1
	if p.Shared {
		r.decodeSplice(p, d, format)
		p.late.kept = []keptMark{{through: d.Varint64()}}
	}
	p.decodePast(d)
	for i := range p.gatherings {
		p.gatherings[i].decode(d, series)
	}
	p.verdict = absence.ReadAll(d, p.closedInLanes(), series)
	p.unshownGaps = p.verdict[len(p.verdict)-int(d.UpTo(uint64(len(p.verdict)))):]
	d.Require(p.Shared || !slices.Contains(p.senders, nil))
	p.listLanes()
	r.showElsewhere(p)
}

func (p *Producer) decodeSender(d *codec.Decoder, number publish.Lane, format byte) *sender {
	s := &sender{Lane: lane.Decode(d, &p.Common), number: number, earlier: batch.Never}
	if format <= checkpointOfFormat7 { // How far it had published, and made good what others lacked.
		d.Varint64()
		d.Varint64()
	}
	s.mixedUntil = d.Varint64()
	if format <= checkpointOfFormat7 { // The lanes that had all of its series.
		d.Uvarint64()
	}
	s.spare, s.machine = d.Byte() != 0, batch.Machine(d.Uvarint64())
	s.witnesses = sources.DecodeWitnesses(d, p.columns.size)
	s.contested = s.witnesses.AnyHeld()
	return s
}

func (r *Roster) decodeSplice(p *Producer, d *codec.Decoder, format byte) {
	if format > checkpointOfFormat7 {
		p.splice = publish.Decode(d, spliceSource{r, p}, p.columns.size, &r.rivals)
		return
	}
	r.setFormer(p, format7.Decode(d, formerSource{spliceSource{r, p}}, p.columns.size, &r.rivals))
}

func (r *Roster) decodeHead(p *Producer, d *codec.Decoder) {
	p.revisedAt = d.Uvarint64()
	p.lastCollector = batch.Stream(d.Uvarint32())
	p.delay = rosterview.Centis(d.Uvarint())
	p.lateDelay = rosterview.Centis(d.Uvarint())
	head := d.Byte()
	p.untimed = head&2 != 0
	p.partly = head&1 != 0
	d.Require(State(head>>3) <= Retired)
	r.setState(p, State(head>>3))
}

// teamFollows is no time of a refusal, and so can stand before a refused series' team.
const teamFollows = batch.Never

func (r *Roster) decodeRefused(p *Producer, d *codec.Decoder) {
	for range d.Count() {
		s := refusedSeries{labels: rosterview.ReadLabels(d), first: d.Varint64()}
		if s.first == teamFollows {
			s.team, s.first = d.Text(), d.Varint64()
		}
		s.last = d.Varint64()
		p.refused = append(p.refused, s)
		r.refusedBytes += labelBytes(s.labels)
	}
}

func (p *Producer) decodeList(d *codec.Decoder) (list seriesList) {
	copy(list.digest[:], d.Bytes())
	for range d.Count() {
		i := d.Uvarint64()
		d.Require(i < uint64(p.columns.size))
		list.columns = append(list.columns, int32(i))
	}
	return list
}

func (p *Producer) closedInLanes() (all []*Absence) {
	for s := range p.lanes {
		all = append(all, s.Absences()...)
	}
	return all
}
