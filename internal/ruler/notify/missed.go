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
		for some := range slices.Chunk(all, episodesInList) {
			var text strings.Builder
			for _, m := range some {
				e := m.episode
				fmt.Fprintf(&text, "%.*s from %s to %s\n", longestLabels, e.Labels.String(), timeText(e.FiredAt), timeText(e.EndedAt))
			}
			part++
			c.addList(all[0].episode.Raised, part, len(some), text.String())
		}
	}
	if c.outbox.Overflow > 0 {
		c.addList(c.outbox.OverflowAt, 0, c.outbox.Overflow, "They were too many to keep. Graph the rules' expressions to see them.")
	}
}

func (c *composer) addList(raised uint64, part, episodes int, description string) {
	sentAt, owed := c.firstSent(raised)
	if sentAt <= c.now-listFor {
		return
	}
	list := alert.Alert{FiredAt: sentAt, Instance: alert.Instance{
		Labels: labels.FromStrings(labels.AlertName, alert.MissedName, "severity", "ticket", "list", fmt.Sprintf("%d.%d", raised, part)),
		Annotations: labels.FromStrings(
			"summary", fmt.Sprintf("Alerts that fired and ended before Alertmanager could be told: %d.", episodes),
			"description", description,
			"runbook_url", c.externalURL+"/runbook/"+alert.MissedName,
		),
	}}
	c.addBuiltin(list, sentAt+listFor).owed = owed
}
