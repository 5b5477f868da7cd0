package notify

import (
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler/alert"
)

// These are in milliseconds of the cluster's time.
const (
	resendEvery = 30_000
	resendEnded = 15 * 60_000 // as in Prometheus
	// validFor is how long Alertmanager keeps an alert firing with no word from us. Prometheus's four
	// minutes would let an outage of Vouch resolve everything.
	validFor = 3600_000
	// Plain notifications follow Prometheus's specification of an alert generator. Each alert is sent again on its own time.
	plainResendAfter = 60_000
	plainValidFor    = 4 * 60_000
	// The alert on unknown rules may come from a server that nobody can take over from, so it lapses sooner.
	unknownValidFor = 4 * resendEvery
	// catchUpWithin is how long the rules have to catch up after a restore, before they are reported as stalled.
	catchUpWithin = 30_000
)

// A status is what Alertmanager must hear at once when it changes.
type status struct {
	startsAt int64
	endsAt   int64 // 0 while the alert fires until further notice
}

// A message is what Alertmanager should hold for one set of labels.
type message struct {
	status
	identity

	episode *alert.Occurrence // of a rule,
	builtin *alert.Alert      // or else this

	sentAt   int64 // when the episode was first accepted, or now
	owed     bool  // no Alertmanager of the destination has accepted it
	unsent   bool  // nor has this one, though a receipt may say so; see putOff
	repeated bool  // it is sent again from time to time

	shownUntil int64             // when an episode that is over stops being sent as firing
	follows    *alert.Occurrence // the last episode, if that has kept these labels, and ended a while before this one
	displaces  *alert.Occurrence // the episode that was still to be shown under these labels

	// own is set for an alert that a server raises by itself. That bears no times, which may be just what is wrong.
	// Alertmanager dates it by its own clock, and ends it when it has not been repeated for its resolve_timeout.
	own bool
}

// An identity is an alert's labels as they are sent, which are all that Alertmanager knows it by.
type identity struct {
	labels  labels.Labels
	key     string
	dropped bool // by relabelling
}

func identityOf(sent labels.Labels) identity { return identity{labels: sent, key: keyOf(sent)} }

// identities relabels an alert only when it is new, and not at each look.
type identities struct {
	to           *alertmanager
	used, before map[string]identity // by keyOf the alert's own labels
}

func (ids *identities) of(own labels.Labels) identity {
	key := keyOf(own)
	id, known := ids.before[key]
	if !known {
		sent, kept := ids.to.labelsOf(own)
		id.dropped = !kept
		if kept {
			id = identityOf(sent)
		}
	}
	ids.used[key] = id
	return id
}

// beginLook forgets the alerts that the last look did not have.
func (ids *identities) beginLook() {
	ids.before, ids.used = ids.used, make(map[string]identity, len(ids.used))
}

func keyOf(l labels.Labels) string { return string(l.Bytes(nil)) }

// A composer works out the messages of a view. It has no clock and no network.
type composer struct {
	view
	externalURL string
	lag         int64             // how long the next post is expected to take
	receipts    [2]alert.Receipts // the destination's: in the ledger, and from this server, which may be ahead
	identities  *identities
	putOff      putOff

	messages map[string]*message
	missed   []*message
}

func (c *composer) compose() map[string]*message {
	c.messages = make(map[string]*message, len(c.ended)+len(c.firing))
	for _, e := range c.ended {
		c.addEnded(e)
	}
	// These come last. To Alertmanager, equal labels are one alert, which must not resolve while any rule has it.
	for _, e := range c.firing {
		if m := c.messageOf(e); !m.dropped {
			m.repeated = true
			c.place(m)
		}
	}
	c.addLists()
	if c.unknown.Cause != "" {
		c.addBuiltin(c.unknown.Alert(c.externalURL), 0)
	}
	if c.mismatch.Fires(c.now) {
		c.addBuiltin(c.mismatch.Alert(c.externalURL), c.mismatch.Until)
	}
	return c.messages
}

// firstSent says when the destination first accepted what was raised at a position. If it is still owed, that is when the next post arrives.
func (c *composer) firstSent(raised uint64) (at int64, owed bool) {
	at = c.now + c.lag
	owed = true
	for _, receipts := range c.receipts {
		if then, sent := receipts.SentAt(raised); sent {
			at = min(at, then)
			owed = false
		}
	}
	return at, owed
}

func (c *composer) addBuiltin(a alert.Alert, endsAt int64) *message {
	m := &message{status: status{endsAt: endsAt}, identity: c.identities.of(a.Labels), builtin: &a, repeated: true}
	if !m.dropped {
		c.messages[m.key] = m
	}
	return m
}
