package notify

import (
	"cmp"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler/alert"
)

// episodeLabel tells an episode from the others of its alert.
const episodeLabel = "vouch_episode"

// These are in milliseconds of the cluster's time.
const (
	// longestReplay is Alertmanager's usual group_interval.
	longestReplay = 5 * 60_000
	// An episode that has been over for longer is only listed. Nobody is paged for history.
	replayWithin = 15 * 60_000
	// No Alertmanager notices a state that lasts less than a moment.
	moment = 1000
)

func (c *composer) messageOf(e *alert.Occurrence) *message {
	m := &message{status: status{e.FiredAt, e.EndedAt}, identity: c.identities.of(e.Labels), episode: e, shownUntil: e.EndedAt}
	m.sentAt, m.owed = c.firstSent(e.Raised)
	if last, found := c.putOff.find(e); found {
		m.sentAt, m.unsent = cmp.Or(last.sentAt, c.now+c.lag), last.sentAt == 0
	}
	return m
}

func (c *composer) addEnded(e *alert.Occurrence) {
	m := c.messageOf(e)
	if m.dropped {
		return
	}
	longOver := e.Held || m.sentAt-e.ResolvedAt > replayWithin
	// It lasts for as long as it would have. Alertmanager pages nobody for an alert that it has
	// known only as resolved, for less than its group_wait, or only between two flushes of its group.
	inFull := m.sentAt + min(e.EndedAt-e.FiredAt, longestReplay)
	if longOver {
		c.missed = append(c.missed, m)
	} else if m.overWhenSent() || inFull > max(e.EndedAt, e.ResolvedAt)+moment {
		m.shownUntil = max(e.EndedAt, inFull)
	}
	if e.Held {
		return
	}
	// Another alert had the same labels at the same time, or has left them to this one.
	if other := c.messages[m.key]; other != nil && (!other.precedes(m) || other.goesOnAs(m)) {
		m.shownUntil = max(m.shownUntil, other.shownUntil)
	}
	if m.shownUntil > c.now { // Alertmanager brings the end of a firing alert forward only if it is told of one that is past.
		m.endsAt = m.shownUntil
	}
	recent := max(m.shownUntil, e.ResolvedAt) > c.now-resendEnded
	// Without rules nothing confirms the ledger, so another server may know of a new episode.
	m.repeated = recent && !c.pending[keyOf(e.Labels)] && !c.noRules
	c.place(m)
}

// place adds the next episode of an alert. Alertmanager has room for one under the alert's labels, so where two
// would run into one another there, one that is over is set apart.
func (c *composer) place(m *message) {
	earlier := c.messages[m.key]
	switch {
	case earlier == nil:
	case earlier.episode.EndedAt == 0 && earlier.startsAt <= m.startsAt: // Of those that fire, the oldest speaks, in whatever order they come.
		earlier.owed = earlier.owed || m.owed
		return
	case !earlier.precedes(m):
		m.owed = m.owed || earlier.owed
	case earlier.keepsItsLabelsFrom(m):
		c.setApart(m)
		return
	case earlier.isCutShortBy(m):
		m.displaces = earlier.episode
		if !earlier.goesOnAs(m) {
			earlier.owed = m.owed
			c.setApart(earlier)
		}
	}
	if earlier != nil && earlier.key == m.key && earlier.overBy(m.startsAt-moment) {
		m.follows = earlier.episode
	}
	c.messages[m.key] = m
}

// setApart makes an episode an alert of its own, by giving it one more label. Routes and silences match it as before.
// The label comes after relabelling. Without it, the episode's end would resolve the next one.
func (c *composer) setApart(m *message) {
	if m.shownUntil <= c.now-resendEnded {
		return
	}
	m.identity, m.follows = m.apart(), nil
	c.messages[m.key] = m
}

func (m *message) apart() identity {
	name := time.UnixMilli(m.startsAt).UTC().Format(time.RFC3339Nano)
	return identityOf(labels.NewBuilder(m.labels).Set(episodeLabel, name).Labels())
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

// goesOnAs reports whether the next episode keeps this one's page open for the rest of its time.
// This one was sent while it fired, so under a label of its own it would page twice.
func (m *message) goesOnAs(next *message) bool {
	return m.isCutShortBy(next) && !m.overWhenSent() && !m.keepsItsLabelsFrom(next)
}

// keepsItsLabelsFrom reports whether the next episode is over, and Alertmanager had this one as firing until that was sent.
func (m *message) keepsItsLabelsFrom(next *message) bool {
	if m.sentAt >= next.sentAt || !next.overWhenSent() {
		return false
	}
	if m.isCutShortBy(next) {
		return next.episode.ResolvedAt <= next.sentAt // Else that has gone out under these labels already.
	}
	return next.sentAt < m.episode.ResolvedAt+moment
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
		ending := &message{status: status{m.displaces.FiredAt, m.displaces.EndedAt}, identity: m.identity, episode: m.displaces}
		if last.status != ending.status || last.answeredAt.IsZero() {
			endings = append(endings, ending)
		}
	}
	return endings
}
