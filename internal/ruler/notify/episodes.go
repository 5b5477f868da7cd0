package notify

import (
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler/alert"
)

// episodeLabel tells an episode from the others of its alert.
const episodeLabel = "vouch_episode"

// These are in milliseconds of the cluster's time.
const (
	// An episode is late if it is first sent so long after its step, or is over by then.
	lateAfter = 15_000
	// longestReplay is Alertmanager's usual group_interval.
	longestReplay = 5 * 60_000
	// An episode that has been over for longer is only listed. Nobody is paged for history.
	replayWithin = 15 * 60_000
	// No Alertmanager notices a state that lasts less than a moment.
	moment = 1000
)

func (c *composer) messageOf(e *alert.Occurrence) *message {
	m := &message{status: status{e.FiredAt, e.EndedAt}, key: keyOf(e.Labels), episode: e, shownUntil: e.EndedAt}
	m.sentAt, m.owed = c.firstSent(e.Raised)
	return m
}

func (c *composer) addEnded(e *alert.Occurrence) {
	m := c.messageOf(e)
	longOver := e.Held || m.sentAt-e.ResolvedAt > replayWithin
	late := m.sentAt-e.FiredAt > lateAfter || m.overWhenSent()
	if longOver {
		c.missed = append(c.missed, m)
		if e.Held {
			return
		}
	} else if late {
		// It lasts for as long as it would have. Alertmanager pages nobody for an alert that it has
		// known only as resolved, or only between two flushes of its group.
		m.shownUntil = max(e.EndedAt, m.sentAt+min(e.EndedAt-e.FiredAt, longestReplay))
	}
	if other := c.messages[m.key]; other != nil && !other.precedes(m) { // Another rule gave the same labels at the same time.
		m.shownUntil = max(m.shownUntil, other.shownUntil)
	}
	if m.shownUntil > c.now { // Alertmanager brings the end of a firing alert forward only if it is told of one that is past.
		m.endsAt = m.shownUntil
	}
	recent := max(m.shownUntil, e.ResolvedAt) > c.now-resendEnded
	// Without rules nothing confirms the ledger, so another server may know of a new episode.
	m.repeated = recent && !c.pending[m.key] && !c.noRules
	c.place(m)
}

// place adds the next episode of an alert. Alertmanager has room for one under the alert's labels, so where two
// would run into one another there, one that is over is set apart.
func (c *composer) place(m *message) {
	earlier := c.messages[m.key]
	switch {
	case earlier == nil:
	case !earlier.precedes(m):
		m.owed = m.owed || earlier.owed
	case earlier.isCutShortBy(m):
		earlier.owed = m.owed
		c.setApart(earlier)
		m.displaces = earlier.episode
	case m.overWhenSent() && earlier.isResolvedWith(m):
		c.setApart(m)
		return
	}
	c.messages[m.key] = m
}

// setApart makes an episode an alert of its own, by giving it one more label. Routes and silences match it as before.
func (c *composer) setApart(m *message) {
	if m.shownUntil <= c.now-resendEnded {
		return
	}
	m.apart = true
	m.key = keyOf(labels.NewBuilder(m.episode.Labels).Set(episodeLabel, m.episodeName()).Labels())
	c.messages[m.key] = m
}

// episodeName is the value of episodeLabel, or "" for a message that has none.
func (m *message) episodeName() string {
	if !m.apart {
		return ""
	}
	return time.UnixMilli(m.startsAt).UTC().Format(time.RFC3339Nano)
}

func (m *message) overWhenSent() bool { return m.overBy(m.sentAt) }

func (m *message) precedes(next *message) bool { return m.overBy(next.startsAt) }

func (m *message) overBy(t int64) bool { return m.episode.EndedAt != 0 && m.episode.EndedAt <= t }

// isCutShortBy reports whether the next episode is sent while this one is still to be shown as firing.
func (m *message) isCutShortBy(next *message) bool {
	shown := next.sentAt - m.sentAt
	left := m.shownUntil - next.sentAt
	return shown >= 0 && left > min(shown, moment)
}

// isResolvedWith reports whether Alertmanager had this episode as firing until just when the next was sent.
func (m *message) isResolvedWith(next *message) bool {
	return m.sentAt < next.sentAt && next.sentAt < m.episode.ResolvedAt+moment
}

// endingsBefore returns the resolutions that must be posted ahead of some messages. Alertmanager would merge an episode
// into one that it has been sent late under the same labels, and keep that one's start.
func (l *link) endingsBefore(due []*message) (endings []*message) {
	for _, m := range due {
		last, told := l.told[m.key]
		toldOfAnEarlier := told && last.startsAt < m.startsAt
		if !m.owed || m.displaces == nil || !toldOfAnEarlier {
			continue
		}
		ending := &message{status: status{m.displaces.FiredAt, m.displaces.EndedAt}, key: m.key, episode: m.displaces}
		if last.status != ending.status || last.acceptedAt.IsZero() {
			endings = append(endings, ending)
		}
	}
	return endings
}
