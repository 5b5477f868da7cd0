package api

import (
	"context"

	"vouch/internal/ruler/rule"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/apiv1"
)

// maxRuleFiles is the most in one request.
const maxRuleFiles = 100_000

// ruleChange reads an apiv1.RuleChange, and returns the cluster's names for its files.
func (c *call) ruleChange() (contents map[string][]byte, remove []string, _ error) {
	var counted struct{ Files, Delete itemCount }
	if err := c.count(&counted); err != nil {
		return nil, nil, err
	} else if files := counted.Files + counted.Delete; files == 0 || files > maxRuleFiles {
		return nil, nil, badRequest(`the body must be like {"files": [{"name": "alerts.yml", "content": "<base64>"}]}, with 1 to %d files`, maxRuleFiles)
	}
	var change apiv1.RuleChange
	if err := c.decode(&change); err != nil {
		return nil, nil, err
	}
	contents = map[string][]byte{}
	for i, f := range change.Files {
		name := c.team().Prefix() + f.Name
		if _, twice := contents[name]; twice || f.Name == "" || f.Content == nil { // Any could drop rules by a slip.
			return nil, nil, badRequest("file %d needs a name of its own and a content", i+1)
		}
		contents[name] = f.Content
	}
	for _, f := range change.Delete {
		name := c.team().Prefix() + f.Name
		if contents[name] != nil {
			return nil, nil, badRequest("%.256q is both given and deleted; choose one", f.Name)
		}
		remove = append(remove, name)
	}
	return contents, remove, nil
}

func putRuleFiles(ctx context.Context, c *call, b *Backend) error {
	contents, remove, err := c.ruleChange()
	if err != nil {
		return err
	}
	return rulesChanged(c, b.Ruler.PutAll(ctx, contents, remove...))
}

// diffRuleFiles says what putRuleFiles would do. Any reader may ask, so it is metered.
func diffRuleFiles(ctx context.Context, c *call, b *Backend) error {
	const parsedBytes, parsingWork = 100, 30 // for each byte of a file
	contents, remove, err := c.ruleChange()
	if err != nil {
		return err
	}
	l, err := b.Ruler.Current(ctx)
	if err != nil {
		return err
	}
	var cost meter.Cost
	for _, content := range contents {
		cost.Bytes = max(cost.Bytes, parsedBytes*int64(len(content)))
		cost.Work += parsingWork * int64(len(content))
	}
	if err := meter.Of(ctx).Admit(ctx, cost.Work); err != nil {
		return err
	} else if err := meter.Charge(ctx, cost); err != nil {
		return err
	}
	files, err := b.Ruler.ParseAll(ctx, contents)
	if err != nil {
		return rulesChanged(c, err)
	}
	diffs := rule.Diff(l.Rules(), l.Rules().With(files, remove))
	for i := range diffs {
		diffs[i].File = c.shownName(diffs[i].File)
	}
	return c.sendData(map[string]any{"rules": diffs})
}
