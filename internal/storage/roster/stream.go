package roster

import (
	"slices"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
)

// maxStreams bounds a producer's streams. Beyond it, the one that has been silent longest makes room.
const maxStreams = 64

// A stream is a sender that says who it is: a collector, or a resource that exports by OTLP. The queues of
// remote write do not, which is why each series is also judged on its own.
type stream struct {
	id    batch.Stream
	heard int64 // the log time of its last news

	epoch, seq, nonce uint64  // of a collector
	opened            int64   // the log time at which its epoch began, or 0 if that was before format 5
	sealed            int64   // what the collector has promised
	held              int64   // see batch.Batch.Held
	failing           []int64 // see batch.Batch.Failing
	beside            uint64  // the streams that came after it or have run side by side with it, which it never speaks for; see streamBit

	exports bool // it is an OTLP resource, and no collector
	splits  bool // its requests have proved not to be whole exports
}

func streamBit(number uint8) uint64 { return 1 << (number - 1) }

// findStream returns the number by which series refer to a batch's stream, or 0 and nil. A collector draws its
// ID and a resource's is a hash, so the two may have the same.
func (p *Producer) findStream(b *batch.Batch) (uint8, *stream) {
	for i := range p.streams {
		if p.streams[i].id == b.Stream && p.streams[i].exports == (b.Kind == batch.Push) {
			return uint8(i + 1), &p.streams[i]
		}
	}
	return 0, nil
}

func (r *Roster) addStream(p *Producer, b *batch.Batch) (uint8, *stream) {
	i := len(p.streams)
	if i < maxStreams {
		p.streams = append(p.streams, stream{})
	} else {
		quietest := slices.MinFunc(p.streams, func(a, b stream) int { return int(a.heard - b.heard) })
		i = slices.IndexFunc(p.streams, func(c stream) bool { return c.heard == quietest.heard })
		p.eachOf(uint8(i+1), func(_ int32, s *series) { s.stream, s.flags = 0, s.flags|unsealed })
		for n := range p.streams {
			p.streams[n].beside &^= streamBit(uint8(i + 1))
		}
	}
	// None that was here before has taken this one's place.
	for n := range p.streams {
		p.streams[n].beside |= streamBit(uint8(i + 1))
	}
	p.streams[i] = stream{id: b.Stream, heard: r.clock, sealed: batch.Never, exports: b.Kind == batch.Push}
	return uint8(i + 1), &p.streams[i]
}

// eachOf visits the series whose newest sample came by a stream.
func (p *Producer) eachOf(stream uint8, visit func(int32, *series)) {
	for i := range p.series {
		if p.series[i].stream == stream {
			visit(int32(i), &p.series[i])
		}
	}
}

// collectorOf returns nil for a series that was pushed.
func (p *Producer) collectorOf(s *series) *stream {
	if s.stream == 0 || p.streams[s.stream-1].exports {
		return nil
	}
	return &p.streams[s.stream-1]
}

// join finds the stream of an intake's batch. A collector's seal says only that it has nothing more to
// send, which after a restart or a freeze is not to say that it missed no scrape. So its series are then
// held to their intervals until each has had another sample.
func (r *Roster) join(in *Intake) {
	p, b := in.Producer, in.batch
	if b.Kind == batch.Push && b.Stream == 0 || p.ID != b.Producer { // A stand-in has no streams.
		return
	}
	if in.number, in.stream = p.findStream(b); in.stream == nil && len(b.Samples.Times) > 0 {
		in.number, in.stream = r.addStream(p, b)
	}
	r.hearFailing(in)
	back := b.Kind == batch.Resend || b.Kind == batch.Sequenced && (b.Seq == 1 || r.clock > max(in.stream.heard, r.listening)+p.times.Overdue.Milliseconds())
	if back { // Another stream may have kept the producer live. This one's series must not be given up before their first scrape.
		p.returned = max(p.returned, r.clock-1)
	}
	if b.Kind != batch.Sequenced {
		return
	}
	if b.Seq == 1 || b.Seal > in.stream.sealed+p.times.Overdue.Milliseconds() {
		p.eachOf(in.number, func(_ int32, s *series) { s.flags |= unsealed })
	}
	if p.lastCollector != b.Stream { // This collector's partials lack what another has sent.
		p.lastCollector, p.foreign = b.Stream, max(p.foreign, p.through)
		for n, other := range p.streams { // The last request of one that has died may have been held up, and its seal shows that.
			if b.Seq > 1 && other.heard >= in.stream.heard && other.sealed+other.held > in.stream.opened {
				in.stream.beside |= streamBit(uint8(n + 1))
			}
		}
	}
}

// leaveOut marks the series that an OTLP export does not have. They end a moment after they were due,
// in case this request was only a part of the export.
func (r *Roster) leaveOut(in *Intake) {
	p := in.Producer
	for i := 0; p.interval == 0 && i < len(in.Samples); i++ { // This may be the export that shows it.
		p.interval = p.series[in.Samples[i].Series].usual(0)
	}
	if !in.news || !in.stream.exports || in.stream.splits || in.unsure || p.interval == 0 {
		return
	}
	oldest := in.Span(func(*Sample) bool { return true }).From
	every, first := batch.Forever, p.interval // the interval of the exports, and that of a series with one sample
	if quickest := in.quickest(); quickest != 0 {
		every, first = quickest, max(first, min(quickest, maxInterval))
	}
	var had absence.Set // A series whose sample was refused has not been left out.
	for place := 0; in.refused > 0 && place < len(in.series); place++ {
		if from, to := in.batch.Samples.Bounds(place); in.series[place] >= 0 && from < to {
			had.Add(in.series[place])
		}
	}
	p.eachOf(in.number, func(i int32, s *series) {
		if s.last > oldest || had.Has(i) || s.status == ended || s.has(leftOut) {
			return
		} else if usual := s.usual(0); usual*2/3 > every && oldest < shortOf(s.last, usual) { // It is slower, and not due yet.
			return
		}
		s.flags |= leftOut
		gap, long := oldest-s.last, p.times.Overdue.Milliseconds()
		if hasRoom(gap, s.interval()) {
			long = 0
		}
		// One late export makes the next gap short.
		drifts := s.gaps[1] != 0 && s.interval() <= maxInterval && !s.skips(gap, long)
		if gap > s.usual(first)*3/2 && !drifts { // The exports before this one are missing, and may have had it.
			r.noted.Add(s.missing(Overdue, oldest), i)
		}
	})
}
