package alert

import "github.com/prometheus/prometheus/model/labels"

// Alerts carry their producers' labels, so a producer chooses how large they are. The ledger has to fit in
// memory and in a snapshot, and so it bounds its history by bytes. No later decision depends on that history.
const (
	maxEndedBytes = 64 << 20
	maxRunsBytes  = 16 << 20 // of one rule
)

// Size estimates the bytes of the decision in a record, before that is compressed.
func (d *Decision) Size() (bytes int) {
	for i := range d.True {
		bytes += d.True[i].Size()
	}
	for _, key := range d.Unknown {
		bytes += textSize(key)
	}
	return bytes + textSize(d.Refused)
}

// Size estimates the bytes of the instance in a record or a snapshot, before that is compressed.
func (i *Instance) Size() int {
	return labelsSize(i.Series) + labelsSize(i.Labels) + labelsSize(i.Annotations)
}

func labelsSize(all labels.Labels) (bytes int) {
	all.Range(func(l labels.Label) { bytes += textSize(l.Name) + textSize(l.Value) })
	return bytes
}

// textSize allows for JSON's quotes, and for the six bytes that it takes to escape a character.
func textSize(text string) int {
	bytes := len(text) + len(`"",`)
	for _, c := range []byte(text) {
		if c < ' ' || c == '<' || c == '>' || c == '&' || c == '"' || c == '\\' {
			bytes += 5
		}
	}
	return bytes
}

// trimRuns forgets the oldest runs that do not fit. Their steps can then no longer be checked against late samples.
func (s *State) trimRuns() {
	for i, bytes := len(s.Runs)-1, 0; i >= 0; i-- {
		bytes += labelsSize(s.Runs[i].Series)
		if bytes > maxRunsBytes {
			s.Since = max(s.Since, s.Runs[i].To)
			s.Runs = s.Runs[i+1:]
			return
		}
	}
}

// trimEnded forgets the alerts that ended first, until the rest are few, small and recent enough. An unsent one is never too old.
func (l *Ledger) trimEnded() {
	for len(l.Ended) > 0 {
		first := l.Ended[0]
		full := len(l.Ended) > maxEnded || l.endedBytes > maxEndedBytes
		owed := l.Outbox.owes(first)
		if !full && (owed || first.EndedAt >= l.Now-keepEnded) {
			return
		}
		if owed {
			l.Outbox.overflow(l.Position)
		}
		l.Ended = l.Ended[1:]
		l.endedBytes -= first.Size()
	}
}
