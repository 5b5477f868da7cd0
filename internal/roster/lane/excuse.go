package lane

import (
	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
)

// MarkersWithin is how long a sender may take to deliver stale markers that it has written.
const MarkersWithin = 10_000

// RemovalWait is how long after a scrape was due a target that has been removed looks dead. Prometheus
// writes its stale markers 1.1 intervals after that.
func RemovalWait(interval int64) int64 { return interval + interval/10 + MarkersWithin }

// A Silent is a series that may have fallen silent.
type Silent struct {
	Column int32
	Target bool  // it is an up. Otherwise it counts only if no up is silent
	Until  int64 // when its silence can no longer be innocent, or 0 for a collector's, which says what it has done
	Fresh  bool  // it has had only one sample. Otherwise its target may have been removed
}

// Silences visits the ups that are silent or, unless onlyUps, also the other series that are waited for. History has none.
func (l *Lane) Silences(onlyUps bool, visit func(Silent)) {
	wanted := l.all
	if onlyUps {
		wanted = func(yield func(int32, *series) bool) {
			for i := 0; i < len(l.upList) && yield(l.upList[i], l.at(l.upList[i])); i++ {
			}
		}
	}
	for i, s := range wanted {
		target := s.has(isUp) && (s.status == overdue || s.status < overdue && l.state != Live)
		if s.imported() || !target && s.status >= overdue {
			continue
		}
		interval := max(s.usual(0), min(s.interval(), MaxInterval))
		silent := Silent{Column: i, Target: target, Until: s.last + s.delay.millis() + interval}
		switch {
		case l.Sender.Kind == evidence.Collector:
			silent.Until = 0
		case l.isRemovedByPartner(i):
			silent.Until = s.last + MaxGap
		case interval == 0:
			silent.Until = s.last + s.lastDelay.millis() + MaxInterval + l.Times.Overdue.Milliseconds()
			silent.Fresh = true
		case l.Sender.Kind != evidence.Export: // OTLP has no markers to wait for.
			silent.Until += RemovalWait(interval)
		}
		visit(silent)
	}
}

// StoppedInPart reports whether a series stopped coming within some time, without a marker, while others have had a later turn.
func (l *Lane) StoppedInPart(within batch.Span) bool {
	for _, s := range l.all {
		if s.status > overdue || s.imported() {
			continue
		}
		interval, came := max(s.usual(0), s.interval()), s.last+s.delay.millis()
		stoppedThen := came <= within.To && came+interval > within.From
		if stoppedThen && s.last+interval/2 < l.newest {
			return true
		}
	}
	return false
}

// IsTooFarBehind reports whether answers have waited long enough for a sender that the cluster goes on refusing.
// While they wait, no rule that it could match is decided, not even for another host.
func (l *Lane) IsTooFarBehind() bool { return l.Clock > l.newest+l.interval+maxCatchUp }
