package api

import (
	"context"
	"maps"
	"slices"
	"strings"

	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
)

func (a *API) listTeams(ctx context.Context, c *call, b *Backend) error {
	if err := confirmPlan(ctx, b); err != nil {
		return err
	}
	all := []apiv1.TeamStatus{}
	for _, t := range b.Control.Policy().Teams() {
		if c.sees(t.Name) {
			all = append(all, apiv1.TeamStatus{Team: t.Team, Series: a.SeriesOf(t.Name)})
		}
	}
	return c.sendData(map[string]any{"teams": all})
}

// teamsForGateway confirms nothing, since gateways ask all the time.
func (a *API) teamsForGateway(c *call) error {
	b := a.Node.Backend()
	if b == nil || !b.Control.Ready() {
		return errStarting
	}
	return c.sendJSON(b.Control.Policy().Definitions())
}

func putTeam(ctx context.Context, c *call, b *Backend) error {
	var definition apiv1.Team
	if err := c.decode(&definition); err != nil {
		return err
	}
	definition.Name = c.r.PathValue("name")
	if err := confirmPlan(ctx, b); err != nil {
		return err
	}
	change := team.Change{Put: &definition}
	policy, err := b.Control.Policy().With(change)
	if err != nil {
		return badRequest("%v", err)
	}
	asTeam := team.With(withoutBasis(ctx), policy.Team(definition.Name))
	outdated, err := outdatedRules(asTeam, b)
	if err != nil {
		return rulesChanged(c, err)
	}
	if err := b.Control.ChangePolicy(ctx, change); err != nil {
		return changeFailed(err)
	}
	if len(outdated) > 0 { // If this fails, sending the request again finds the same files.
		err = b.Ruler.PutAll(asTeam, outdated)
	}
	return rulesChanged(c, err)
}

// outdatedRules returns the files that the context's team loaded under another selector. It fails if one does not fit the new.
func outdatedRules(ctx context.Context, b *Backend) (sources map[string][]byte, _ error) {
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

func deleteTeam(ctx context.Context, c *call, b *Backend) error {
	l, err := b.Ruler.Current(ctx)
	if err == nil {
		err = confirmPlan(ctx, b)
	}
	if err != nil {
		return err
	}
	if t := b.Control.Policy().Team(c.r.PathValue("name")); t != nil {
		for _, name := range slices.Concat(slices.Sorted(maps.Keys(l.Files)), slices.Sorted(maps.Keys(b.Control.Sets()))) {
			if strings.HasPrefix(name, t.Prefix()) {
				return badRequest("team %s still has %s; delete its rule files and plan sets first", t.Name, name)
			}
		}
	}
	return changePolicy(ctx, c, b, team.Change{Delete: c.r.PathValue("name")})
}

func changePolicy(ctx context.Context, c *call, b *Backend, change team.Change) error {
	if err := b.Control.ChangePolicy(ctx, change); err != nil {
		return changeFailed(err)
	}
	return c.sendData(struct{}{})
}
