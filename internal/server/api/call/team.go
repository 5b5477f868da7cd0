package call

import (
	"slices"
	"strings"

	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/team"
)

// Team is nil unless the call is on behalf of one.
func (c *Call) Team() *team.Team { return team.Of(c.R.Context()) }

// Sees takes the name of a team, or "" for what is no team's.
func (c *Call) Sees(team string) bool { return c.Team() == nil || c.Team().Name == team }

func (c *Call) Rules(l *alert.Ledger) []*rule.Rule {
	t := c.Team()
	if t == nil {
		return l.Rules().Rules
	}
	return slices.DeleteFunc(slices.Clone(l.Rules().Rules), func(r *rule.Rule) bool { return !l.Files[r.File].IsSeenBy(t) })
}

// OtherTeam names the team that a file belongs to, unless that is the caller.
func (c *Call) OtherTeam(f rule.File) string {
	if c.Team() != nil {
		return ""
	}
	return f.Team
}

// StoredName is the cluster's name for the rule file or the set in the path.
func (c *Call) StoredName() string { return c.Team().Prefix() + c.R.PathValue("name") }

// ShownName is the caller's name for one.
func (c *Call) ShownName(stored string) string { return strings.TrimPrefix(stored, c.Team().Prefix()) }
