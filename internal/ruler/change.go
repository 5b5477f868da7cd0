package ruler

import (
	"cmp"
	"context"
	"maps"

	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/team"
)

// PutAll is Put for several files, by their names: all or none. They must be one edit, since a rule may read what another
// file records. Between two edits that name could be missing, and an empty result would resolve alerts or be archived.
// For the same reason it can remove files too. If the context has a team, the files are that team's.
func (r *Ruler) PutAll(ctx context.Context, contents map[string][]byte, remove ...string) error {
	return r.put(ctx, contents, remove, outOfShadow)
}

// PutInShadow is PutAll for files whose alerts notify nobody. It refuses to change anything that is live.
func (r *Ruler) PutInShadow(ctx context.Context, contents map[string][]byte, remove ...string) error {
	return r.put(ctx, contents, remove, intoShadow)
}

// PutAgain is PutAll for files that are read anew, and stay in the shadow or out of it.
func (r *Ruler) PutAgain(ctx context.Context, contents map[string][]byte) error {
	return r.put(ctx, contents, nil, whereTheyWere)
}

// A placing says whether files go into the shadow.
type placing uint8

const (
	outOfShadow placing = iota
	intoShadow
	whereTheyWere
)

func (r *Ruler) put(ctx context.Context, contents map[string][]byte, remove []string, where placing) error {
	if t := team.Of(ctx); t != nil { // Its selector may have changed while the files were on their way.
		ctx = team.With(ctx, cmp.Or(r.cfg.Control.Policy().Team(t.Name), t))
	}
	files, err := r.ParseAll(ctx, contents)
	if err != nil {
		return err
	}
	if err := r.checkTeamsRoom(team.Of(ctx), files, remove); err != nil {
		return Invalid{err}
	}
	r.weigher.learn(files)
	change := func(old *rule.Set) alert.Edit {
		for name, f := range files {
			f.Shadow = where == intoShadow || (where == whereTheyWere && old.Files[name].Shadow)
			files[name] = f
		}
		return alert.Edit{Put: files, Remove: remove}
	}
	return r.editIf(ctx, change, func(ctx context.Context, before *alert.Ledger, after *rule.Set) error {
		if where == intoShadow {
			if err := r.checkShadow(before, after, files, remove); err != nil {
				return Invalid{err}
			}
		}
		return r.checkRoom(ctx, before, after)
	})
}

// checkTeamsRoom lets edits that race pass the limit a little.
func (r *Ruler) checkTeamsRoom(t *team.Team, put map[string]rule.File, remove []string) error {
	if t == nil {
		return nil
	}
	before := r.Ledger().Files
	after := map[string]rule.File{}
	maps.Copy(after, before)
	maps.Copy(after, put)
	for _, name := range remove {
		delete(after, name)
	}
	_, had := shareOf(t, before)
	rules, bytes := shareOf(t, after)
	return cmp.Or(t.CheckRules(rules, "rules"), t.CheckBytes(had, bytes, "rule files"))
}

func shareOf(t *team.Team, files map[string]rule.File) (rules, bytes int) {
	const fileBytes = 512 // even if it is empty
	for _, f := range files {
		if f.IsSeenBy(t) {
			bytes += fileBytes + f.TextBytes()
			for _, g := range f.Groups {
				rules += len(g.Rules)
			}
		}
	}
	return rules, bytes
}
