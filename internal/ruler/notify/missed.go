package notify

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler/alert"
)

const (
	// listFor is how long a list of missed episodes fires, in milliseconds. That outlasts the usual group_wait and group_interval.
	listFor = 10 * 60_000
	// A list is at most about 30 KB.
	episodesInList = 100
	longestLabels  = 240
)

// addLists names the episodes that Alertmanager cannot be sent as firing. Alertmanager notifies nobody of a change
// in annotations, so each post's episodes get a list with a label of its own.
func (c *composer) addLists() {
	byPost := map[int64][]*message{}
	for _, m := range c.missed {
		if m.sentAt > c.now-listFor {
			byPost[m.sentAt] = append(byPost[m.sentAt], m)
		}
	}
	for _, all := range byPost {
		part := 0
		for _, alike := range byRulesLabels(all) {
			for some := range slices.Chunk(alike, episodesInList) {
				var text strings.Builder
				shared := labels.NewBuilder(some[0].Labels)
				for _, e := range some {
					fmt.Fprintf(&text, "%.*s from %s to %s\n", longestLabels, e.Labels.String(), timeText(e.FiredAt), timeText(e.EndedAt))
					without(some[0].Labels, e.Labels).Range(func(l labels.Label) { shared.Del(l.Name) })
				}
				part++
				c.addList(shared, all[0].episode.Raised, part, len(some), text.String())
			}
		}
	}
	if c.outbox.Overflow > 0 {
		c.addList(labels.NewBuilder(labels.FromStrings("severity", "ticket")), c.outbox.OverflowAt, 0, c.outbox.Overflow, "They were too many to keep. Graph the rules' expressions to see them.")
	}
}

// byRulesLabels groups episodes by the name and the labels that their rules gave them, in the order in which they come.
func byRulesLabels(all []*message) (groups [][]*alert.Occurrence) {
	places := map[string]int{}
	for _, m := range all {
		key := keyOf(without(m.episode.Labels, m.episode.Series))
		if _, has := places[key]; !has {
			places[key] = len(groups)
			groups = append(groups, nil)
		}
		groups[places[key]] = append(groups[places[key]], m.episode)
	}
	return groups
}

// without leaves out the labels that others has with the same value.
func without(all, others labels.Labels) labels.Labels {
	rest := labels.NewBuilder(all)
	others.Range(func(l labels.Label) {
		if all.Get(l.Name) == l.Value {
			rest.Del(l.Name)
		}
	})
	return rest.Labels()
}

// addList gives a list the labels that its episodes share, so that it reaches whom they would have.
func (c *composer) addList(shared *labels.Builder, raised uint64, part, episodes int, description string) {
	sentAt, owed := c.firstSent(raised)
	if sentAt <= c.now-listFor {
		return
	}
	list := alert.Alert{FiredAt: sentAt, Instance: alert.Instance{
		Labels: shared.Set(labels.AlertName, alert.MissedName).Set("list", fmt.Sprintf("%d.%d", raised, part)).Labels(),
		Annotations: labels.FromStrings(
			"summary", fmt.Sprintf("Alerts that fired and ended before Alertmanager could be told: %d.", episodes),
			"description", description,
			"runbook_url", c.externalURL+"/runbook/"+alert.MissedName,
		),
	}}
	c.addBuiltin(list, sentAt+listFor).owed = owed
}
