package alert

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// MissedName is that of the alert which lists episodes that were over before they could be sent.
const MissedName = "VouchAlertsMissed"

// keepReceipts outlasts everything that depends on when an episode was sent.
const keepReceipts = 30 * 60_000

// A Receipt says that Alertmanager has accepted every episode that was raised up to a position of the stream.
type Receipt struct {
	Position uint64
	At       int64
}

// Receipts are in order of position. A list is only appended to, or cut from the front.
type Receipts []Receipt

// Through is the position up to which every episode has been sent.
func (rs Receipts) Through() uint64 {
	if len(rs) == 0 {
		return 0
	}
	return rs[len(rs)-1].Position
}

// After returns the receipts that reach beyond a position.
func (rs Receipts) After(position uint64) Receipts {
	first, _ := slices.BinarySearchFunc(rs, position+1, func(r Receipt, p uint64) int { return cmp.Compare(r.Position, p) })
	return slices.Clip(rs[first:])
}

// SentAt says when the episodes that were raised at a position were first accepted. A time over keepReceipts ago may be too late.
func (rs Receipts) SentAt(raised uint64) (at int64, sent bool) {
	if raised == 0 {
		return 0, true
	}
	if later := rs.After(raised - 1); len(later) > 0 {
		return later[0].At, true
	}
	return 0, false
}

// With adds a receipt, unless it says nothing new.
func (rs Receipts) With(r Receipt) Receipts {
	if r.Position <= rs.Through() {
		return rs
	}
	for len(rs) > 1 && rs[1].At < r.At-keepReceipts {
		rs = rs[1:]
	}
	return append(rs, r)
}

// An Outbox says which firing episodes Alertmanager has yet to accept: those whose Alert.Raised is after the last receipt.
// The episodes themselves are in the ledger's States and Ended.
type Outbox struct {
	Raised   uint64   `json:",omitempty"` // the position of the newest episode
	Receipts Receipts `json:",omitempty"`
	// Overflow counts unsent episodes for which Ended had no room, and OverflowAt is the position at which it last rose.
	Overflow   int    `json:",omitempty"`
	OverflowAt uint64 `json:",omitempty"`
}

func (o *Outbox) owes(e *Occurrence) bool { return e.Raised > o.Receipts.Through() }

// overflow notes an episode that is forgotten before it was sent.
func (o *Outbox) overflow(position uint64) {
	if o.OverflowAt <= o.Receipts.Through() {
		o.Overflow = 0
	}
	o.Overflow++
	o.OverflowAt = position
	o.Raised = position
}

// noteReceipts comes after a record's decisions. A cluster without an Alertmanager owes nothing to one that it is given later.
func (l *Ledger) noteReceipts(receipts Receipts) {
	if !l.HasAlertmanager() {
		receipts = Receipts{{l.Outbox.Raised, l.Now}}
	}
	for _, r := range receipts {
		if r.Position <= l.Outbox.Raised {
			l.Outbox.Receipts = l.Outbox.Receipts.With(r)
		}
	}
}

// HasAlertmanager reports whether any server is meant to notify, be it live or not.
func (l *Ledger) HasAlertmanager() bool {
	for _, s := range l.Servers {
		if s.Notifies {
			return true
		}
	}
	return false
}

// KnownOver reports whether an alert that has ended may be resolved. One that ended before a restore or a recovery may have
// fired again in the time that was lost, and Alertmanager would take the old end for that episode's. So its rule must
// first decide a later step in full, and find it false.
func (l *Ledger) KnownOver(e *Occurrence) bool {
	s := l.States[e.Rule]
	if s == nil || max(e.EndedAt, e.ResolvedAt) > l.Lost.From {
		return true
	}
	if s.Last <= l.Lost.To || s.UnknownSince != 0 {
		return false
	}
	return !slices.ContainsFunc(s.Alerts, func(a Alert) bool { return labels.Equal(a.Labels, e.Labels) })
}
