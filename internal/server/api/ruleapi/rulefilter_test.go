package ruleapi

import (
	"cmp"
	"net/url"
	"strings"
	"testing"

	"vouch/internal/ruler/rule"
	"vouch/internal/server/api/call"
)

func TestRulesAreFilteredAndPagedAsInPrometheus(t *testing.T) {
	file, err := rule.Parse([]byte(`groups:
- {name: a, labels: {team: yard}, rules: [{alert: A1, expr: x}, {record: a2, expr: x}]}
- {name: b, rules: [{alert: B1, expr: x, labels: {team: billing}}]}
- {name: c, rules: [{alert: C1, expr: x}, {alert: C2, expr: x, labels: {team: yard, severity: page}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	all := rule.NewSet(map[string]rule.File{"f": file}).Rules
	for query, want := range map[string]string{
		``:                                      "A1 a2 B1 C1 C2 |",
		`match[]={team="yard"}`:                 "A1 a2 C2 |",
		`match[]={team="yard",severity="page"}`: "C2 |",
		`match[]={team=~"b.*"}&match[]={severity="page"}`: "B1 C2 |",
		`match[]={team=""}`:                   "matches every series",
		`group_limit=1`:                       "A1 a2 | B1 | C1 C2 |",
		`group_limit=3&type=Alert`:            "A1 B1 C1 C2 |",
		`group_limit=1&match[]={team="yard"}`: "A1 a2 | C2 |",
		`group_limit=0`:                       `"group_limit"`,
		`match[]={`:                           `"match[]"`,
		`group_next_token=x`:                  "needs a group_limit",
		`group_next_token=x&group_limit=1`:    "is gone",
	} {
		values, _ := url.ParseQuery(query)
		var got []string
		for more := true; more; {
			p := call.Params{Values: values}
			f, _ := readRuleFilter(t.Context(), &p) // Its error is in p too.
			page, next, err := f.page(t.Context(), all, func(name string) string { return name })
			if err = cmp.Or(p.Err, err); err != nil {
				if !strings.Contains(err.Error(), want) {
					t.Errorf("%s: %v", query, err)
				}
				break
			}
			for _, r := range page {
				got = append(got, r.Name)
			}
			got, more = append(got, "|"), next != ""
			values.Set("group_next_token", next)
			if text := strings.Join(got, " "); !more && text != want {
				t.Errorf("%s: got %q, want %q", query, text, want)
			}
		}
	}
}
