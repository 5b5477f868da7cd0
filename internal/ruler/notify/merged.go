package notify

import (
	"context"
	"slices"
)

// If Alertmanager has not heard that an episode is over, it takes the next for more of the same, and pages nobody. It then keeps the
// first one's start. The log does not say who has heard an ending, so a link that is not sure asks. It sends such an episode under
// episodeLabel too, for as long as that lasts.

// mayMerge returns those of some messages that follow an episode of whose end the link has not told the Alertmanager.
func (l *link) mayMerge(due []*message) []*message {
	return slices.DeleteFunc(slices.Clone(due), func(m *message) bool {
		last := l.told[m.key]
		knows := !last.answeredAt.IsZero() && (last.startsAt == m.startsAt || last.endsAt != 0 && last.endsAt <= m.startsAt)
		return m.follows == nil || knows || l.notifier.cfg.Plain
	})
}

// findMerged follows their post. It also finds those that another server has begun to send in that way.
func (l *link) findMerged(ctx context.Context, posted []*message) {
	if len(posted) == 0 {
		return
	}
	starts := map[string]int64{}
	for _, a := range l.to.heldAlerts(ctx, l.client) {
		starts[keyOf(a.Labels)] = a.StartsAt.UnixMilli()
	}
	for _, m := range posted {
		start, held := starts[m.key]
		if _, begun := starts[m.apart().key]; begun || held && start < m.follows.EndedAt {
			l.merged[m.key] = m.startsAt
		}
	}
}

func (l *link) addMerged(wanted map[string]*message) {
	for key, start := range l.merged {
		if m := wanted[key]; m != nil && m.startsAt == start {
			second := *m
			second.identity, second.follows, second.displaces, second.owed, second.unsent = m.apart(), nil, nil, false, false
			wanted[second.key] = &second
		} else if l.role >= follower {
			delete(l.merged, key)
		}
	}
}
