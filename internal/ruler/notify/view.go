package notify

import (
	"slices"

	"vouch/internal/ruler/alert"
)

// A role says what a server sends, besides its own alerts.
type role uint8

const (
	blind    role = iota // it lacks the rules or the time, or its ledger may be behind: nothing
	cutOff               // it has long been blind, and nobody else seems to decide: that rules are unknown
	follower             // another server notifies: only corrections of its own posts
	standIn              // all the live servers before it are mute: everything
	first                // everything
)

// A view is what a link needs of the ledger at one moment.
type view struct {
	role       role
	now        int64
	lost       alert.Span
	outbox     alert.Outbox
	noRules    bool
	labellings alert.Labellings

	ended    []*alert.Occurrence // oldest first
	firing   []*alert.Occurrence
	pending  map[string]bool // by keyOf; only for plain notifications
	unknown  alert.UnknownRules
	mismatch *alert.Mismatch
}

func (n *Notifier) roleIn(l *alert.Ledger, current bool) role {
	if len(l.States) == 0 { // There are no heartbeats then, so every server says that the alerts have ended.
		return first
	}
	if !current {
		if n.alone.Load() {
			return cutOff
		}
		return blind
	}
	live, _ := l.Live()
	place := slices.Index(live, n.cfg.Name)
	speaks := func(name string) bool { return l.Servers[name].Mute == "" }
	switch {
	case place == 0:
		return first
	case place > 0 && !slices.ContainsFunc(live[:place], speaks):
		return standIn
	}
	return follower
}

// look reads the ledger. A follower needs its alerts only while it is correcting.
func (n *Notifier) look(correcting bool) (v view) {
	_, current := n.cfg.Server.Unconfirmed() // First, so that the ledger is at least as new.
	n.cfg.Server.ReadLedger(func(l *alert.Ledger, now int64) {
		v = view{role: n.roleIn(l, current), now: now, lost: l.Lost, noRules: len(l.States) == 0}
		if v.role == blind || (v.role == follower && !correcting) {
			return
		}
		v.unknown = l.UnknownRules(now)
		if v.role != cutOff {
			v.takeAlerts(l, n.cfg.Plain)
		}
	})
	return v
}

func (v *view) takeAlerts(l *alert.Ledger, plain bool) {
	v.outbox = l.Outbox
	v.labellings = l.Labellings
	v.mismatch = l.Mismatch
	for _, e := range l.Ended {
		if e.FiredAt == 0 || e.Shadow {
			continue
		}
		sentAt, sent := l.Outbox.Receipts.SentAt(e.Raised)
		lapsed := sent && max(e.ResolvedAt, e.EndedAt) < v.now-validFor && sentAt < v.now-resendEnded
		switch {
		case lapsed:
		case l.KnownOver(e):
			v.ended = append(v.ended, e)
		case !sent || sentAt > l.Lost.From: // To list it resolves nothing.
			listed := *e
			listed.Held = true
			v.ended = append(v.ended, &listed)
		}
	}
	v.pending = map[string]bool{}
	for id, s := range l.States {
		for i := range s.Alerts {
			if a := &s.Alerts[i]; a.Pages() {
				v.firing = append(v.firing, alert.OccurrenceOf(l.Rules().Alerting[id], *a))
			} else if plain {
				v.pending[keyOf(a.Labels)] = true
			}
		}
	}
}
