package team

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/apiv1"
)

// These bound what each tick of a shard carries.
const maxTeams, maxDrops = 500, 200

// A Policy is a cluster's teams and drops. It never changes. The zero value has none.
type Policy struct {
	teams map[string]*Team
	drops []apiv1.Drop
}

// Team returns nil for a name that no team has.
func (p *Policy) Team(name string) *Team { return p.teams[name] }

// Confining returns the name of the team whose matchers a selector has, or "".
func (p *Policy) Confining(selector []*labels.Matcher) string {
	for name, t := range p.teams {
		if t.isAmong(selector) {
			return name
		}
	}
	return ""
}

// Teams lists them by name.
func (p *Policy) Teams() (all []*Team) {
	for _, name := range slices.Sorted(maps.Keys(p.teams)) {
		all = append(all, p.teams[name])
	}
	return all
}

// Definitions is Teams, as they are sent and saved.
func (p *Policy) Definitions() []apiv1.Team {
	all := []apiv1.Team{}
	for _, t := range p.Teams() {
		all = append(all, t.Team)
	}
	return all
}

// Drops lists them, the oldest first.
func (p *Policy) Drops() []apiv1.Drop { return append([]apiv1.Drop{}, p.drops...) }

// A Change has one of its fields.
type Change struct {
	Put    *apiv1.Team `json:",omitempty"`
	Delete string      `json:",omitempty"` // a team's name
	Drop   *apiv1.Drop `json:",omitempty"`
	Undrop string      `json:",omitempty"` // a drop's selector
}

// With returns the policy after a change, or says why that cannot be made.
func (p *Policy) With(c Change) (*Policy, error) {
	next := &Policy{teams: map[string]*Team{}, drops: p.Drops()}
	maps.Copy(next.teams, p.teams)
	delete(next.teams, c.Delete)
	next.drops = slices.DeleteFunc(next.drops, func(d apiv1.Drop) bool { return d.Selector == readable(c.Undrop) })
	if c.Drop != nil && !p.HasDrop(readable(c.Drop.Selector)) {
		drop := *c.Drop
		drop.Selector = readable(drop.Selector) // Format 6 did not see to that.
		next.drops = append(next.drops, drop)
	}
	if c.Put != nil {
		if err := next.put(*c.Put); err != nil {
			return nil, err
		}
	}
	if len(next.teams) > maxTeams || len(next.drops) > maxDrops {
		return nil, fmt.Errorf("a cluster may have %d teams and %d drops; delete one, or join several with a regular expression", maxTeams, maxDrops)
	}
	return next, nil
}

// HasDrop takes a selector as Selector writes it.
func (p *Policy) HasDrop(selector string) bool {
	return slices.ContainsFunc(p.drops, func(d apiv1.Drop) bool { return d.Selector == selector })
}

func (p *Policy) put(definition apiv1.Team) error {
	t, err := New(definition)
	if err != nil {
		return err
	}
	for _, other := range p.Teams() {
		if other.Name != t.Name && !Apart(t.Matchers, other.Matchers) {
			return fmt.Errorf("a series could match both %s and team %s's %s; give teams different values of one label", t.Selector, other.Name, other.Selector)
		}
	}
	p.teams[t.Name] = t
	return nil
}

type savedPolicy struct {
	Teams []apiv1.Team
	Drops []apiv1.Drop
}

// MarshalJSON implements json.Marshaler.
func (p *Policy) MarshalJSON() ([]byte, error) {
	return json.Marshal(savedPolicy{p.Definitions(), p.drops})
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Policy) UnmarshalJSON(text []byte) error {
	var saved savedPolicy
	if err := json.Unmarshal(text, &saved); err != nil {
		return err
	}
	*p = Policy{drops: saved.Drops}
	for i := range p.drops {
		p.drops[i].Selector = readable(p.drops[i].Selector)
	}
	for _, definition := range saved.Teams {
		t, err := restored(definition)
		if err != nil {
			return err
		}
		if p.teams == nil {
			p.teams = map[string]*Team{}
		}
		p.teams[t.Name] = t
	}
	return nil
}
