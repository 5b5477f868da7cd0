package notify

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler/alert"
)

// If Alertmanager has not heard that an episode is over, it takes the next for more of the same, and pages nobody. It then keeps the
// first one's start. The log does not say who has heard an ending, so a link that is not sure asks. It sends such an episode under
// episodeLabel too, for as long as that lasts. But it is enough that one replica has told the two apart, since that one has paged.

// A merger is an episode that an Alertmanager has taken for the one before.
type merger struct {
	start int64
	begun bool // it is being sent under episodeLabel
}

// mayMerge returns those of some messages that follow an episode of whose end the link has not told the Alertmanager.
func (l *link) mayMerge(due []*message) (unsure []*message) {
	for _, m := range due {
		if last := l.told[m.key]; l.isNext(last, m) && !last.endedBefore(m) {
			unsure = append(unsure, m)
		}
	}
	return unsure
}

// isNext reports whether a message may be the first that the Alertmanager hears of a further episode.
func (l *link) isNext(last word, m *message) bool {
	return m.follows != nil && !l.notifier.cfg.Plain && (last.answeredAt.IsZero() || last.startsAt != m.startsAt)
}

func (w word) endedBefore(m *message) bool {
	return !w.answeredAt.IsZero() && w.endsAt != 0 && w.endsAt <= m.startsAt
}

// noteAccepted judges the others, once the Alertmanager has them. Rules that catch up may have left it no time to notice the end.
// That is no matter if the episode takes over a page that has only just been raised.
func (l *link) noteAccepted(last word, m *message) {
	if !l.isNext(last, m) || !last.endedBefore(m) {
		return
	}
	shown, lasted := time.Since(last.newsAt), m.startsAt-last.endsAt // the time between the two
	isCaughtUp := m.follows.ResolvedAt > m.startsAt && shown.Milliseconds() < lasted/2
	switch {
	case m.displaces == nil && shown.Milliseconds() < min(moment, lasted-moment):
		l.merged[m.key] = merger{start: m.startsAt}
	case m.displaces == nil && isCaughtUp:
		l.hurried = append(l.hurried, hurried{m, shown})
	default:
		l.destination.noteDistinct(m)
	}
}

// A hurried is an episode that was posted much sooner after the last one's end than it came.
type hurried struct {
	*message
	after time.Duration
}

// judgeHurried sends them apart, unless the Alertmanager has surely had time to notice those ends. To page twice is the safe mistake.
func (l *link) judgeHurried(ctx context.Context) {
	if len(l.hurried) == 0 {
		return
	}
	needs := l.to.flushesWithin(ctx, l.client)
	for _, h := range l.hurried {
		if h.after < needs {
			l.merged[h.key] = merger{start: h.startsAt}
		} else {
			l.destination.noteDistinct(h.message)
		}
	}
	l.hurried = nil
}

// lateEnding is how long after an episode's end another server may have taken over, and told of that end.
const lateEnding = alert.Silence

// holdLateEndings takes out the endings that the link is late with, and of which it has yet to ask. Whether the next episode pages by
// itself depends on when the Alertmanager first heard such an ending, from any server. Once the link has posted it, the list cannot tell.
func (l *link) holdLateEndings(due []*message, now int64) (rest, late []*message) {
	rest = slices.DeleteFunc(due, func(m *message) bool {
		isOver := m.episode != nil && m.episode.EndedAt != 0 && !m.owed && !m.unsent
		if !isOver || l.notifier.cfg.Plain || now-max(m.shownUntil, m.episode.ResolvedAt) < lateEnding {
			return false
		}
		if _, asked := l.heardOver[m.key]; asked || l.told[m.key].hasDelivered(m) {
			return false
		}
		late = append(late, m)
		return true
	})
	if len(late) > 0 { // Only new pages go ahead of the question, and the rest go together after it.
		rest = slices.DeleteFunc(rest, func(m *message) bool { return !m.owed })
	}
	return rest, late
}

// askOfEndings notes which of those the Alertmanager has heard already. If its list cannot be read, that is none, since to page twice is the safe mistake.
func (l *link) askOfEndings(ctx context.Context, late []*message) {
	if len(late) == 0 {
		return
	}
	starts, err := l.to.firingStarts(ctx, l.client, l.to.keptLabels())
	if l.heardOver == nil {
		l.heardOver = map[string]bool{}
	}
	for _, m := range late {
		start, fires := starts[m.key]
		l.heardOver[m.key] = err == nil && !fires
		// Another server has sent an episode that this one's ledger lacks yet, and the old end would replace that.
		if isOvertaken := fires && start.UnixMilli() > m.episode.EndedAt; isOvertaken {
			l.told[m.key] = word{message: m, answeredAt: time.Now(), settled: true, refusals: l.told[m.key].refusals}
		}
	}
}

// isNews reports whether a message that was just accepted has changed what the Alertmanager holds.
func (l *link) isNews(last word, m *message) bool {
	if heard, asked := l.heardOver[m.key]; asked && !m.owed {
		return !heard
	}
	return m.owed || last.message != nil && !last.hasDelivered(m)
}

func (w word) hasDelivered(m *message) bool { return !w.answeredAt.IsZero() && w.status == m.status }

// findMerged follows their post. It also finds those that another server has begun to send in that way.
func (l *link) findMerged(ctx context.Context, posted []*message) {
	if len(posted) == 0 {
		return
	}
	starts := map[string]int64{}
	openApart := map[string][]heldAlert{}                        // by the keys of their alerts. A replay ends by itself
	held, _ := l.to.heldAlerts(ctx, l.client, l.to.keptLabels()) // Without the list, no episode is known to be merged.
	for _, a := range held {
		starts[keyOf(a.Labels)] = a.StartsAt.UnixMilli()
		if a.Labels.Has(episodeLabel) && time.Until(a.EndsAt) > longestReplay*time.Millisecond {
			key := keyOf(labels.NewBuilder(a.Labels).Del(episodeLabel).Labels())
			openApart[key] = append(openApart[key], a)
		}
	}
	for _, m := range posted {
		l.adoptEarlier(m, openApart[m.key])
		start, isHeld := starts[m.key]
		if _, begun := starts[m.apart().key]; begun || isHeld && start < m.follows.EndedAt {
			l.merged[m.key] = merger{m.startsAt, begun}
		} else if isHeld {
			l.destination.noteDistinct(m)
		}
	}
}

// adoptEarlier notes the episodes before m that another server has sent apart as if the link had told of them. So it ends them.
func (l *link) adoptEarlier(m *message, open []heldAlert) {
	for _, a := range open {
		earlier := &message{status: status{startsAt: a.StartsAt.UnixMilli()}, identity: identityOf(a.Labels), episode: m.follows}
		if _, told := l.told[earlier.key]; !told && earlier.startsAt < m.startsAt {
			l.told[earlier.key] = word{message: earlier}
		}
	}
}

func (l *link) addMerged(wanted map[string]*message) {
	if l.role >= follower {
		l.destination.keepDistinct(wanted)
	}
	for key, merged := range l.merged {
		if m := wanted[key]; m != nil && m.startsAt == merged.start && (merged.begun || !l.destination.isDistinct(m)) {
			l.merged[key] = merger{merged.start, true}
			second := *m
			second.identity, second.follows, second.displaces, second.owed, second.unsent = m.apart(), nil, nil, false, false
			wanted[second.key] = &second
		} else if l.role >= follower {
			delete(l.merged, key)
		}
	}
}

func (a *destination) noteDistinct(m *message) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.distinct == nil {
		a.distinct = map[string]int64{}
	}
	a.distinct[m.key] = max(a.distinct[m.key], m.startsAt)
}

func (a *destination) isDistinct(m *message) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.distinct[m.key] == m.startsAt
}

func (a *destination) keepDistinct(wanted map[string]*message) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.distinct, func(key string, _ int64) bool { return wanted[key] == nil })
}
