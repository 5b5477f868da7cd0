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
	key string

	episode *alert.Occurrence // of a rule,
	builtin *alert.Alert      // or else this

	sentAt   int64 // when the episode was first accepted, or now
	owed     bool  // no Alertmanager of the destination has accepted it
	repeated bool  // it is sent again from time to time

	shownUntil int64             // when an episode that is over stops being sent as firing
	apart      bool              // see setApart
	displaces  *alert.Occurrence // the episode that was set apart to make room for this one

	// own is set for an alert that a server raises by itself. That bears no times, which may be just what is wrong.
	// Alertmanager dates it by its own clock, and ends it when it has not been repeated for its resolve_timeout.
	own bool
}

func keyOf(l labels.Labels) string { return string(l.Bytes(nil)) }

// A composer works out the messages of a view. It has no clock and no network.
type composer struct {
	view
	externalURL string
	lag         int64          // how long the next post is expected to take
	receipts    alert.Receipts // the destination's, which may be ahead of the ledger's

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
		m := c.messageOf(e)
		m.repeated = true
		c.place(m)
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
	for _, receipts := range []alert.Receipts{c.outbox.Receipts, c.receipts} {
		if then, sent := receipts.SentAt(raised); sent {
			at = min(at, then)
			owed = false
		}
	}
	return at, owed
}

func (c *composer) addBuiltin(a alert.Alert, endsAt int64) *message {
	m := &message{status: status{endsAt: endsAt}, key: keyOf(a.Labels), builtin: &a, repeated: true}
	c.messages[m.key] = m
	return m
}
