package alert

import (
	"maps"
	"slices"
	"sort"

	"vouch/internal/ruler/rule"
)

// maxHistory bounds a History, in bytes. It has 15 minutes of about 25,000 rules at 15 s.
const maxHistory = 32 << 20

// A History has what the latest records have changed in a ledger, as far as the cluster's own series show that. A copy is a snapshot.
type History struct {
	changes []*change // oldest first
	size    int
}

// A change is how things were before a record.
type change struct {
	position   uint64
	now, began int64
	lost       Span
	members    Members
	rules      *rule.Set
	ended      []*Occurrence
	lasts      []lastStep // of the rules that it may have moved on

	writer  string
	server  Server
	servers map[string]Server // nil if only the writer's has changed

	ends []*Occurrence // by the record
	size int
}

type lastStep struct {
	rule rule.ID
	step int64
}

// Apply is that of a ledger, with a Break first if need be. It keeps the changes of so many milliseconds.
func (h *History) Apply(l *Ledger, position uint64, logTime int64, r *Record, afterBreak bool, keep int64) Effects {
	const ofChange, ofStep, ofRule = 400, 16, 256 // bytes, roughly
	c := &change{position: l.Position, now: l.Now, began: l.Began, lost: l.Lost, members: l.Members, rules: l.rules, ended: slices.Clip(l.Ended), size: ofChange}
	server, known := l.Servers[r.Server]
	if afterBreak || r.Edit != nil || r.Server != "" && !known {
		c.servers = maps.Clone(l.Servers)
	} else {
		c.writer, c.server = r.Server, server
	}
	if r.Edit != nil {
		c.size += ofRule * len(l.rules.Rules)
		for id, s := range l.States {
			c.lasts = append(c.lasts, lastStep{id, s.Last})
		}
	}
	c.lasts = slices.Grow(c.lasts, len(r.Decisions))
	for i := range r.Decisions {
		if id := r.Decisions[i].Rule; l.States[id] != nil {
			c.lasts = append(c.lasts, lastStep{id, l.States[id].Last})
		}
	}
	if afterBreak {
		l.Break()
	}
	effects := l.Apply(position, logTime, r)
	c.ends = effects.ended
	c.size += ofStep * len(c.lasts)
	for _, e := range c.ends {
		c.size += e.Size()
	}
	h.changes, h.size = append(h.changes, c), h.size+c.size
	h.trim(l.Now - keep)
	return effects
}

// trim drops a good many changes at once, as it has to copy the others: a snapshot may be reading the list.
func (h *History) trim(oldest int64) {
	const slack = 60_000
	if h.size <= maxHistory && (len(h.changes) < 2 || h.changes[1].now >= oldest-slack) {
		return
	}
	rest := h.changes
	for h.size > maxHistory*7/8 || len(rest) > 1 && rest[1].now < oldest {
		h.size, rest = h.size-rest[0].size, rest[1:]
	}
	h.changes = slices.Clone(rest)
}

// At returns the rules, alerts and servers of a ledger as they were at a position, or nil if that is not kept.
// Of an earlier state it has only the last step, and which alerts were pending or firing since when.
func (h History) At(newest *Ledger, position uint64) *Ledger {
	if position >= newest.Position {
		return newest
	}
	first := sort.Search(len(h.changes), func(i int) bool { return h.changes[i].position > position }) - 1
	if first < 0 {
		return nil
	}
	then := h.changes[first]
	l := &Ledger{Position: then.position, Now: then.now, Began: then.began, Lost: then.lost, Members: then.members, rules: then.rules, Ended: then.ended,
		States: map[rule.ID]*State{}, Servers: maps.Clone(newest.Servers)}
	for id := range l.rules.Alerting {
		l.States[id] = &State{}
		if s := newest.States[id]; s != nil {
			l.States[id] = &State{Last: s.Last, Alerts: slices.Clone(s.Alerts)}
		}
	}
	for _, c := range slices.Backward(h.changes[first:]) {
		c.undo(l)
	}
	for _, s := range l.States {
		s.Alerts = slices.DeleteFunc(s.Alerts, func(a Alert) bool { return a.ActiveAt > s.Last })
		for i := range s.Alerts {
			if s.Alerts[i].FiredAt > s.Last {
				s.Alerts[i].FiredAt = 0
			}
		}
	}
	return l
}

func (c *change) undo(l *Ledger) {
	if c.servers != nil {
		l.Servers = maps.Clone(c.servers)
	} else if c.writer != "" {
		l.Servers[c.writer] = c.server
	}
	for _, last := range c.lasts {
		if s := l.States[last.rule]; s != nil {
			s.Last = last.step
		}
	}
	for _, e := range c.ends {
		if s := l.States[e.Rule]; s != nil {
			s.Alerts = append(s.Alerts, e.Alert)
		}
	}
}
