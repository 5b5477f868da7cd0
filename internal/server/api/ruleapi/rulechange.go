package ruleapi

import (
	"context"

	"vouch/internal/ruler/rule"
	"vouch/internal/sched/meter"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/yamlfile"
)

// maxRuleFiles is the most in one request.
const maxRuleFiles = 100_000

// A ruleChange is an apiv1.RuleChange with the cluster's names for its files.
type ruleChange struct {
	contents map[string][]byte
	remove   []string
	shadow   bool
}

func readRuleChange(c *call.Call) (*ruleChange, error) {
	var counted struct{ Files, Delete call.ItemCount }
	if err := c.Count(&counted); err != nil {
		return nil, err
	} else if files := counted.Files + counted.Delete; files == 0 || files > maxRuleFiles {
		return nil, call.BadRequest(`the body must be like {"files": [{"name": "alerts.yml", "content": "<base64>"}]}, with 1 to %d files`, maxRuleFiles)
	}
	var change apiv1.RuleChange
	if err := c.Decode(&change); err != nil {
		return nil, err
	}
	contents := map[string][]byte{}
	var remove []string
	for i, f := range change.Files {
		name := c.Team().Prefix() + f.Name
		if _, twice := contents[name]; twice || f.Name == "" || f.Content == nil { // Any could drop rules by a slip.
			return nil, call.BadRequest("file %d needs a name of its own and a content", i+1)
		}
		contents[name] = f.Content
	}
	for _, f := range change.Delete {
		name := c.Team().Prefix() + f.Name
		if contents[name] != nil {
			return nil, call.BadRequest("%.256q is both given and deleted; choose one", f.Name)
		}
		remove = append(remove, name)
	}
	return &ruleChange{contents, remove, change.Shadow}, nil
}

func putRuleFiles(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	change, err := readRuleChange(c)
	if err != nil {
		return err
	}
	if err := chargeYAML(ctx, change.contents); err != nil {
		return err
	}
	put := b.Ruler.PutAll
	if change.shadow {
		put = b.Ruler.PutInShadow
	}
	return RulesChanged(c, put(ctx, change.contents, change.remove...))
}

func chargeYAML(ctx context.Context, contents map[string][]byte) error {
	if err := meter.Charge(ctx, yamlCost(contents)); err != nil {
		return call.ChangeFailed(err)
	}
	return nil
}

// yamlCost is for reading files one after another.
func yamlCost(contents map[string][]byte) (cost meter.Cost) {
	const parsingWork = 30 // for each byte of a file
	for _, content := range contents {
		cost.Bytes = max(cost.Bytes, yamlfile.TreeBytes(content))
		cost.Work += parsingWork * int64(len(content))
	}
	return cost
}

// diffRuleFiles says what putRuleFiles would do. Any reader may ask, so it is metered.
func diffRuleFiles(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	change, err := readRuleChange(c)
	if err != nil {
		return err
	}
	l, err := b.Ruler.Current(ctx)
	if err != nil {
		return err
	}
	cost := yamlCost(change.contents)
	if err := meter.Of(ctx).Admit(ctx, cost.Work); err != nil {
		return err
	} else if err := meter.Charge(ctx, cost); err != nil {
		return err
	}
	files, err := b.Ruler.ParseAll(ctx, change.contents)
	if err != nil {
		return RulesChanged(c, err)
	}
	for name, f := range files {
		f.Shadow = change.shadow
		files[name] = f
	}
	diffs := rule.Diff(l.Rules(), l.Rules().With(files, change.remove))
	for i := range diffs {
		diffs[i].File = c.ShownName(diffs[i].File)
	}
	return c.SendData(map[string]any{"rules": diffs})
}
