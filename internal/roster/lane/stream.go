package lane

import (
	"slices"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A stream is what a collector or an OTLP resource has said about itself. The queues of remote write say nothing, which is
// why each series is also judged on its own.
type stream struct {
	heard int64 // the log time of its last news

	epoch, seq, nonce uint64  // of a collector
	opened            int64   // the log time at which its epoch began, or 0 if that is not known
	since             int64   // the lane has all of this epoch's scrapes after it, as far as they are sealed. It is 0 until the first
	sealed            int64   // what the collector has promised
	held              int64   // see batch.Batch.Held
	failing           []int64 // see batch.Batch.Failing
	place             uint32  // a hash of its host and its folder, or 0
	running           bool    // see batch.Batch.Running

	machine batch.Machine
	contest contest

	splits bool // an OTLP resource's requests have proved not to be whole exports
}

// collector returns nil for a sender that pushes.
func (l *Lane) collector() *stream {
	if l.Sender.Kind != evidence.Collector {
		return nil
	}
	return l.stream
}

// OwesGoodbye reports whether the sender is a collector that has said that it goes on. If it is silent, it has died or is cut off.
func (l *Lane) OwesGoodbye() bool { return l.stream != nil && l.stream.running }

// FellSilentInOutage reports whether a collector's silence began while the log was not listening, so that no goodbye could come.
func (l *Lane) FellSilentInOutage() bool {
	heard := l.stream.heard
	hidesGoodbye := func(outage batch.Span) bool {
		return heard < outage.To && outage.From < heard+l.Times.Overdue.Milliseconds()
	}
	return l.state != Live && slices.ContainsFunc(l.Outages, hidesGoodbye)
}

// Opened is the log time at which a collector's epoch began, or 0.
func (l *Lane) Opened() int64 { return l.stream.opened }

// Sequence returns a collector's epoch, and the number of its last batch in that. The lane may be nil.
func (l *Lane) Sequence() (epoch, seq, nonce uint64) {
	if l == nil || l.stream == nil {
		return 0, 0, 0
	}
	return l.stream.epoch, l.stream.seq, l.stream.nonce
}

// OpenEpoch gives a collector an epoch above floor, unless its nonce has already had one.
func (l *Lane) OpenEpoch(nonce, floor uint64, place batch.Machine) {
	c := l.stream
	if c.nonce == nonce && c.epoch != 0 {
		return
	}
	c.epoch = max(c.epoch, floor) + 1
	c.seq = 0
	c.since = 0
	c.nonce = nonce
	if l.GoesBy(format.CollectorsHavePlaces) {
		c.place = uint32(place >> 32)
	}
	c.opened = l.Clock
	l.Foreign = max(l.Foreign, l.Through) // Another stream's partials may still count a sample that was refused as too far ahead.
}

// join comes first for a collector's batch. Its seal says only that it has nothing more to send, which after a restart or
// a freeze is not to say that it missed no scrape. So its series are then held to their intervals until each has had another sample.
func (in *Intake) join() {
	b, c := in.batch, in.collector()
	if c == nil {
		return
	}
	in.hearFailing()
	in.noteUntaken()
	overdue := in.Times.Overdue.Milliseconds()
	if b.Kind == batch.Resend || b.Seq == 1 || in.Clock > max(c.heard, in.listening())+overdue {
		// Another sender may have kept the producer live. This one's series must not be given up before their first scrape.
		in.Returned = max(in.Returned, in.Clock-1)
	}
	if b.Kind == batch.Sequenced && (b.Seq == 1 || b.Seal > c.sealed+overdue) {
		for _, s := range in.all {
			s.flags |= unsealed
		}
	}
}

// advance moves a collector's stream past a batch, and notes what the collector says that it has lost.
func (in *Intake) advance() {
	b := in.batch
	c := in.stream
	c.seq = b.Seq
	c.heard = in.Clock
	if running := b.Running && in.GoesBy(format.CollectorsSayGoodbye); running != c.running {
		c.running = running
		in.Changed = true
	}
	c.held = 0
	if b.Held <= MaxDelay { // Beyond that it is no delay, but a collector that is stuck.
		c.held = max(b.Held, 0)
	}
	if b.Seal <= in.Clock+in.Ahead { // Else its samples were refused: it is not complete.
		c.sealed = max(c.sealed, b.Seal)
	}
	in.hearSeal()
	in.noteUntaken()
	in.hearMachine()
	for _, lost := range in.fewSpans(b.Lost) {
		if lost.From < batch.Never || lost.To >= batch.Forever {
			continue
		}
		in.Foreign = max(in.Foreign, lost.To)
		for i, s := range in.all {
			if s.status != ended || s.last > lost.From {
				in.noted.Add(absence.Extent{Cause: absence.Gap, Span: lost}, i)
			}
		}
	}
}

// fewSpans joins a batch's lost spans if they are many, since each costs a pass over the producer's series. That names
// more and never less. A collector sends one.
func (l *Lane) fewSpans(lost []batch.Span) []batch.Span {
	const most = 8
	if len(lost) <= most {
		return lost
	}
	all := batch.Span{From: batch.Forever, To: batch.Never}
	for _, s := range lost {
		if s.From >= batch.Never && s.To < batch.Forever {
			all = batch.Span{From: min(all.From, s.From), To: max(all.To, s.To)}
		}
	}
	return []batch.Span{all}
}
