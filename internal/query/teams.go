package query

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/roster/rosterview"
)

// A team's answer can lack what is another's: behind a rule of the cluster's, or where a limit has refused series that nobody
// knows. Its certificate counts those, and says how far they are complete, but has none of their names.

const (
	othersProducer    = "(not the team's)"
	unlistedProducers = "(several producers)"
)

// EntryOf returns what a certificate says of a producer.
func EntryOf(p rosterview.Absentee) certificate.Absent {
	state, only := p.Describe()
	return certificate.Absent{ID: p.ID, Through: certificate.Seconds(max(p.Through, 0)), State: state, Labels: only, Member: p.Member, Advice: p.Advice()}
}

// entryFor is EntryOf for whoever asks.
func (a *question) entryFor(p rosterview.Absentee) certificate.Absent {
	entry := EntryOf(p)
	t := a.req.team
	if t == nil {
		return entry
	}
	if strings.Contains(p.ID, rosterview.AndOthers) {
		return nameless(entry, unlistedProducers)
	}
	if t.Owns(entry.Labels) {
		return entry
	}
	if !entry.Labels.IsEmpty() || !t.Owns(p.Catalog.Common) {
		return a.entryOfShared(p, entry)
	}
	return entry
}

// entryOfShared keeps only the names that some series of the team has.
func (a *question) entryOfShared(p rosterview.Absentee, entry certificate.Absent) certificate.Absent {
	shown := nameless(entry, othersProducer)
	visit := func(series labels.Labels) {
		shown.ID, shown.Advice = entry.ID, entry.Advice
		if hasAll(series, entry.Labels) {
			shown = entry
		}
	}
	own := rosterview.NewSelector(a.req.team.Matchers)
	own.Active(p.Catalog, visit)
	for _, m := range p.Missing {
		own.Missing(p.Catalog, m.Of, visit)
	}
	return shown
}

func hasAll(series, some labels.Labels) bool {
	all := true
	some.Range(func(l labels.Label) { all = all && series.Get(l.Name) == l.Value })
	return all
}

// pinnedEntryFor is entryFor for a producer that an archive lacks, whose series are no longer known.
func (a *question) pinnedEntryFor(entry certificate.Absent) certificate.Absent {
	switch {
	case a.req.team != nil && strings.Contains(entry.ID, rosterview.AndOthers):
		return nameless(entry, unlistedProducers)
	case a.readsBeyondTeam() && !a.req.team.Owns(entry.Labels):
		return nameless(entry, othersProducer)
	}
	return entry
}

func nameless(entry certificate.Absent, as string) certificate.Absent {
	return certificate.Absent{ID: as, Through: entry.Through, State: entry.State}
}

// readsBeyondTeam reports whether a team's query reads a rule that is not confined to its series.
func (a *question) readsBeyondTeam() bool {
	if a.req.team != nil && a.query.rules != nil {
		for r := range a.query.rules.Rules {
			if r.Within != a.req.team.Selector {
				return true
			}
		}
	}
	return false
}

// mayLackOthers reports whether a team's answer may lack a producer that is not the team's alone. Its absent ones must be listed.
func (a *attempt) mayLackOthers() bool {
	if a.req.team == nil {
		return false
	}
	if slices.ContainsFunc(a.answer.Certificate.Producers.Absent, func(p certificate.Absent) bool { return p.ID == othersProducer || p.ID == unlistedProducers }) {
		return true
	}
	if !a.readsBeyondTeam() {
		return false
	}
	for p := range a.completeness.Absent {
		if !a.req.team.Owns(p.Catalog.Common) {
			return true
		}
	}
	return false
}

// hideOthersGroups takes the labels off the withheld groups that may be another team's.
func (a *attempt) hideOthersGroups() {
	withheld := a.answer.Certificate.Withheld
	if len(withheld) == 0 || !a.readsBeyondTeam() || !a.mayLackOthers() {
		return
	}
	for i, w := range withheld {
		if !a.req.team.Owns(labels.FromMap(w.Labels)) {
			withheld[i].Labels = map[string]string{}
		}
	}
}
