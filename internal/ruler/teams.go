package ruler

import (
	"cmp"
	"context"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/sched/meter"
	"vouch/internal/team"
)

// Teams and rules are in different logs. So a file can be loaded under a selector that its team no longer has.

// teamOf returns a rule's team as it is now, or nil if the rule is the cluster's.
func (r *Ruler) teamOf(each *rule.Rule) *team.Team {
	if each.Within == "" {
		return nil
	}
	name, _, _ := strings.Cut(strings.TrimPrefix(each.File, "@"), "/")
	if t := r.cfg.Control.Policy().Team(name); t != nil {
		return t
	}
	return team.Within(each.Within)
}

// ownerOf returns the team that has a series now, or nil.
func (r *Ruler) ownerOf(series labels.Labels) *team.Team {
	for _, t := range r.cfg.Control.Policy().Teams() {
		if t.Owns(series) {
			return t
		}
	}
	return nil
}

// followTeams confines each team's files to its present selector.
func (r *Ruler) followTeams(ctx context.Context) error {
	if len(r.outdated(r.rules.Load())) == 0 {
		return nil
	}
	var putOff error
	err := r.edit(ctx, func(old *rule.Set) alert.Edit {
		e := alert.Edit{Put: map[string]rule.File{}}
		if putOff = r.cfg.Control.Confirm(ctx); putOff != nil { // The files may be newer than this server's teams.
			return e
		}
		for name, t := range r.outdated(old) {
			source := old.Files[name].Source
			file, err := r.Defaults().ParseFor(ctx, t, source)
			if meter.IsStopped(err) {
				putOff = err
				continue
			} else if err != nil {
				r.cfg.Logger.Error("a rule file does not fit its team's new selector, and its rules are stopped; correct it and load it again", "file", name, "err", err)
				file = rule.File{Team: t.Name, Source: source}
			}
			file.Shadow = old.Files[name].Shadow
			e.Put[name] = file
		}
		return e
	})
	return cmp.Or(putOff, err)
}

// outdated returns the teams of the files that were loaded under another selector, by the files' names.
func (r *Ruler) outdated(rules *rule.Set) map[string]*team.Team {
	teams := map[string]*team.Team{}
	for _, each := range rules.Rules {
		if t := r.teamOf(each); t != nil && t.Name != "" && t.Selector != each.Within {
			teams[each.File] = t
		}
	}
	return teams
}

// RulesByTeam counts the rules that each team has loaded. Like Ledger, it may be behind.
func (r *Ruler) RulesByTeam() map[string]int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	counts := map[string]int{}
	for _, f := range r.ledger.Files {
		for _, g := range f.Groups {
			counts[f.Team] += len(g.Rules)
		}
	}
	return counts
}
