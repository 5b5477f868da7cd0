package alert

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// MissedName is that of the alert which lists episodes that were over before they could be sent.
const MissedName = "VouchAlertsMissed"

// keepReceipts outlasts everything that depends on when an episode was sent.
const keepReceipts = 30 * 60_000

// A Receipt says that Alertmanager has accepted every episode that was raised up to a position of the stream, but for those that were reported as refused.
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

// A Destination names the Alertmanagers that are sent the same alerts.
type Destination uint64

// An Outbox says which firing episodes Alertmanager has yet to accept: those whose Alert.Raised is after the last receipt.
// The episodes themselves are in the ledger's States and Ended.
type Outbox struct {
	Raised   uint64   `json:",omitempty"` // the position of the newest episode
	Receipts Receipts `json:",omitempty"` // of the slowest destination
	// ReceiptsOf has each destination's own, if there are several.
	ReceiptsOf map[Destination]Receipts `json:",omitempty"`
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

// News returns what a heartbeat has to add to the outbox, given a server's receipts for each of its destinations.
func (o *Outbox) News(each map[Destination]Receipts) (slowest Receipts, of map[Destination]Receipts) {
	slowest = slices.MinFunc(slices.Collect(maps.Values(each)), func(a, b Receipts) int { return cmp.Compare(a.Through(), b.Through()) })
	if len(each) > 1 {
		of = map[Destination]Receipts{}
		for d, receipts := range each {
			if news := receipts.After(o.For(d).Through()); len(news) > 0 {
				of[d] = news
			}
		}
	}
	return slowest.After(o.Receipts.Through()), of
}

// For returns what a destination has accepted. None is owed more than the slowest is.
func (o *Outbox) For(d Destination) Receipts {
	own := o.ReceiptsOf[d]
	if own == nil {
		return o.Receipts
	}
	return append(slices.Clip(own), o.Receipts.After(own.Through())...)
}

// noteReceipts comes after a record's decisions. A cluster without an Alertmanager owes nothing to one that it is given later.
func (l *Ledger) noteReceipts(r *Record) {
	o := &l.Outbox
	ofAll := r.Receipts
	if !l.HasAlertmanager() {
		ofAll = Receipts{{o.Raised, l.Now}}
	}
	if len(r.ReceiptsOf) > 0 || (len(ofAll) > 0 && len(o.ReceiptsOf) > 0) {
		next := map[Destination]Receipts{}
		for d, own := range o.ReceiptsOf {
			// A destination that the servers no longer have is forgotten once the others' receipts say as much.
			if at, sent := o.Receipts.SentAt(own.Through()); !sent || at >= l.Now-keepReceipts {
				next[d] = own
			}
		}
		for d, news := range r.ReceiptsOf {
			next[d] = o.extend(slices.Clip(o.For(d)), news)
		}
		o.ReceiptsOf = next
	}
	o.Receipts = o.extend(o.Receipts, ofAll)
}

func (o *Outbox) extend(receipts, news Receipts) Receipts {
	for _, r := range news {
		if r.Position <= o.Raised {
			receipts = receipts.With(r)
		}
	}
	return receipts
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
