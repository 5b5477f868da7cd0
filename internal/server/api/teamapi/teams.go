package teamapi

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/server/api/ruleapi"
	"vouch/internal/team"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
)

func (a *handler) listTeams(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	if err := b.ConfirmPlan(ctx); err != nil {
		return err
	}
	all := []apiv1.TeamStatus{}
	for _, t := range b.Control.Policy().Teams() {
		if c.Sees(t.Name) {
			all = append(all, apiv1.TeamStatus{Team: t.Team, Series: a.seriesOf(t.Name)})
		}
	}
	return c.SendData(map[string]any{"teams": all})
}

func putTeam(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	var definition apiv1.Team
	if err := c.Decode(&definition); err != nil {
		return err
	}
	definition.Name = c.R.PathValue("name")
	if err := b.ConfirmPlan(ctx); err != nil {
		return err
	}
	change := team.Change{Put: &definition}
	policy, err := b.Control.Policy().With(change)
	if err != nil {
		return call.BadRequest("%v", err)
	}
	asTeam := team.With(withoutBasis(ctx), policy.Team(definition.Name))
	outdated, err := outdatedRules(asTeam, b)
	if err != nil {
		return ruleapi.RulesChanged(c, err)
	}
	if err := b.Control.ChangePolicy(ctx, change); err != nil {
		return call.ChangeFailed(err)
	}
	if len(outdated) > 0 { // If this fails, sending the request again finds the same files.
		err = b.Ruler.PutAgain(asTeam, outdated)
	}
	return ruleapi.RulesChanged(c, err)
}

// outdatedRules returns the files that the context's team loaded under another selector. It fails if one does not fit the new.
func outdatedRules(ctx context.Context, b *dispatch.Backend) (sources map[string][]byte, _ error) {
	l, err := b.Ruler.Current(ctx)
	if err != nil {
		return nil, err
	}
	t := team.Of(ctx)
	sources = map[string][]byte{}
	for _, r := range l.Rules().Rules {
		if file := l.Files[r.File]; file.IsSeenBy(t) && r.Within != t.Selector {
			sources[r.File] = file.Source
		}
	}
	_, err = b.Ruler.ParseAll(ctx, sources)
	return sources, err
}

func deleteTeam(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	l, err := b.Ruler.Current(ctx)
	if err == nil {
		err = b.ConfirmPlan(ctx)
	}
	if err != nil {
		return err
	}
	if t := b.Control.Policy().Team(c.R.PathValue("name")); t != nil {
		for _, name := range slices.Concat(slices.Sorted(maps.Keys(l.Files)), slices.Sorted(maps.Keys(b.Control.Sets()))) {
			if strings.HasPrefix(name, t.Prefix()) {
				return call.BadRequest("team %s still has %s; delete its rule files and plan sets first", t.Name, name)
			}
		}
	}
	return changePolicy(ctx, c, b, team.Change{Delete: c.R.PathValue("name")})
}

func changePolicy(ctx context.Context, c *call.Call, b *dispatch.Backend, change team.Change) error {
	if err := b.Control.ChangePolicy(ctx, change); err != nil {
		return call.ChangeFailed(err)
	}
	return c.SendData(struct{}{})
}

// withoutBasis is for a change to the rules that follows from one to the plan's stream, whose basis means nothing there.
func withoutBasis(ctx context.Context) context.Context { return access.WithBasis(ctx, math.MaxUint64) }
