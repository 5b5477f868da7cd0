package notify

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"go.yaml.in/yaml/v3"
)

// The server that notified before, or this one before its restart, may have sent an alert under other labels. Alertmanager
// would keep that firing for an hour. So servers write in the log how they label alerts, and an end is sent in each of those ways.

type labelling struct {
	External map[string]string
	Relabel  []*relabel.Config
}

func labellingOf(a *alertmanager) string {
	text, _ := yaml.Marshal(labelling{a.external.Map(), a.relabel}) // It is plain data.
	return string(text)
}

// identitiesBy returns nil for a labelling that this version cannot read.
func identitiesBy(text string) *identities {
	var l labelling
	isInvalid := func(c *relabel.Config) bool { return c == nil || c.Validate(model.UTF8Validation) != nil }
	if yaml.Unmarshal([]byte(text), &l) != nil || slices.ContainsFunc(l.Relabel, isInvalid) {
		return nil
	}
	return &identities{to: &alertmanager{external: labels.FromMap(l.External), relabel: l.Relabel}}
}

// addFormerEndings adds the resolutions under the labellings that this server does not have. They page nobody where the alert is unknown.
// But another sender may have those labels now, so they are only for the episodes that had begun when this server first looked.
func (l *link) addFormerEndings(wanted map[string]*message, c composer) {
	l.firstLook = cmp.Or(l.firstLook, c.now)
	known := l.former
	l.former = map[string]*identities{}
	for text := range c.labellings {
		if slices.ContainsFunc(*l.notifier.links.Load(), func(own *link) bool { return own.labelling == text }) {
			continue
		}
		c.identities = known[text]
		if c.identities == nil {
			c.identities = identitiesBy(text)
		}
		if c.identities == nil {
			continue
		}
		l.former[text] = c.identities
		c.identities.beginLook()
		for key, m := range c.compose() {
			isOver := m.episode != nil && m.endsAt != 0 && m.endsAt <= c.now
			if isOver && m.startsAt <= l.firstLook && wanted[key] == nil && !l.identities.of(m.episode.Labels).dropped {
				m.owed, m.repeated = false, false
				wanted[key] = m
			} else if last, told := l.told[key]; told && wanted[key] == nil && last.startsAt != m.startsAt {
				delete(l.told, key) // Another server may be sending the next episode under these labels.
			}
		}
	}
}
