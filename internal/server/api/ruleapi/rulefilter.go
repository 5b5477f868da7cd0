package ruleapi

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/ruler/rule"
	"vouch/internal/server/api/call"
)

// A ruleFilter is what Prometheus's parameters choose of the rules.
type ruleFilter struct {
	kind                 string
	names, groups, files []string
	selectors            [][]*labels.Matcher // of the rules' own labels
	groupLimit           int                 // 0 for all
	token                string              // of the first group
}

// readRuleFilter also returns the error of any parameter that has been read before.
func readRuleFilter(ctx context.Context, p *call.Params) (f ruleFilter, err error) {
	f = ruleFilter{
		kind: strings.ToLower(p.Get("type")), names: p.Values["rule_name[]"], groups: p.Values["rule_group[]"], files: p.Values["file[]"],
		groupLimit: call.Param(p, "group_limit", 0, parseGroupLimit), token: p.Get("group_next_token"),
	}
	if f.kind != "" && f.kind != "alert" && f.kind != "record" {
		p.Reject("type", "it must be alert or record")
	}
	if f.token != "" && f.groupLimit == 0 {
		p.Reject("group_next_token", "it needs a group_limit")
	}
	f.selectors, err = p.Selectors(ctx)
	return f, err
}

func parseGroupLimit(text string) (int, error) {
	if n, err := strconv.Atoi(text); err == nil && n > 0 {
		return n, nil
	}
	return 0, errors.New("it must be a whole number above 0")
}

// page returns the rules that the filter chooses, and the token of the next page if there is one. shown gives a file's name as the client knows it.
func (f ruleFilter) page(ctx context.Context, all []*rule.Rule, shown func(file string) string) (page []*rule.Rule, next string, _ error) {
	tokenOf := func(r *rule.Rule) string {
		digest := sha256.Sum256([]byte(r.File + ";" + r.Group.Name))
		return hex.EncodeToString(digest[:])
	}
	if f.token != "" {
		first := slices.IndexFunc(all, func(r *rule.Rule) bool { return r.Spec == &r.Group.Rules[0] && tokenOf(r) == f.token })
		if first < 0 {
			return nil, "", call.BadRequest(`invalid parameter "group_next_token": its group is gone; begin again without it`)
		}
		all = all[first:]
	}
	groups := 0
	for _, r := range all {
		if err := ctx.Err(); err != nil { // A pattern may be slow.
			return nil, "", err
		} else if !f.takes(r, shown(r.File)) {
			continue
		}
		if len(page) == 0 || page[len(page)-1].Group != r.Group {
			if groups++; f.groupLimit > 0 && groups > f.groupLimit {
				return page, tokenOf(r), nil
			}
		}
		page = append(page, r)
	}
	return page, "", nil
}

func (f ruleFilter) takes(r *rule.Rule, file string) bool {
	isAmong := func(wanted []string, v string) bool { return wanted == nil || slices.Contains(wanted, v) }
	selects := func(matchers []*labels.Matcher) bool { return engine.Matches(matchers, r.Labels) }
	isOfKind := f.kind == "" || r.Records == (f.kind == "record")
	return isOfKind && isAmong(f.names, r.Name) && isAmong(f.groups, r.Group.Name) && isAmong(f.files, file) &&
		(f.selectors == nil || slices.ContainsFunc(f.selectors, selects))
}
