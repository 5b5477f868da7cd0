package e2e_test

import (
	"fmt"
	"net/url"
	"reflect"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"vouch/tools/harness"
)

func (c shared) testMimirsPaths(t *testing.T) {
	for i, path := range []string{"/api/v1/push", "/api/v1/receive"} {
		push := pushOf(t, fmt.Sprintf(`by_alias{team="ours",instance="alias-%d"}`, i))
		for holder, want := range map[string]int{"read": 403, "write": 204} {
			status, reply := c.as(t, holder).do("POST", c.Push[0]+path, push, "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy", tenantHeader, "ours")
			if status != want {
				t.Errorf("%s as %s: %d %s", path, holder, status, reply)
			}
		}
	}
	c.await(t, "read", `count(count_over_time(by_alias[1h])) # min_coverage=0`, `"2"]`)
	for _, base := range []string{c.Query[1], c.Push[0]} {
		c.as(t, "teams/ours/read").gets(200, "GET", base+"/prometheus/api/v1/query?query=common", nil, "ours-host")
		c.as(t, "read").gets(200, "GET", base+"/prometheus/federate?match[]=common", nil, "zebra-host")
		c.as(t, "write").gets(403, "GET", base+"/prometheus/api/v1/query?query=common", nil)
		c.as(t, "read").gets(403, "POST", base+"/prometheus/api/v1/admin/tsdb/delete_series?match[]=common", nil)
	}
}

func (c shared) testMimirsRuler(t *testing.T) {
	const namespace, group = "mixins/node 1%", `name: disks/and 100% more
evaluation_delay: 1m
labels: {severity: page}
rules:
- alert: FromMimir
  expr: |
    common
      < 0
`
	admin, all := c.as(t, "teams/ours/admin"), c.Push[0]+"/prometheus/config/v1/rules"
	own := all + "/" + url.PathEscape(namespace)
	one := own + "/" + url.PathEscape("disks/and 100% more")
	read := func(text string) (v any) {
		harness.Must(t, yaml.Unmarshal([]byte(text), &v))
		return v
	}
	admin.gets(200, "GET", all, nil, "{}") // The team's other files are not this API's to delete.
	admin.gets(404, "GET", own, nil)
	c.as(t, "teams/ours/read").gets(403, "POST", own, []byte(group))
	for bad, why := range map[string]string{"groups: []": "one rule group", "{name: g, rules: [{alert: A, expr: '('}]}": "parse", "{name: g, source_tenants: [zebra]}": "source_tenants"} {
		admin.gets(400, "POST", own, []byte(bad), why)
	}
	admin.gets(202, "POST", own, []byte(group))
	admin.gets(200, "GET", c.Push[0]+"/prometheus/api/v1/rules?file[]="+url.QueryEscape(namespace), nil, "FromMimir")
	admin.gets(200, "GET", c.Push[0]+"/prometheus/api/v1/status/buildinfo", nil, `"ruler_config_api":"true"`)
	admin.gets(200, "GET", c.Push[0]+"/api/v1/rules", nil, url.PathEscape(namespace)+"/") // as vouch rules knows it
	listed := map[string]any{namespace: []any{read(group)}}
	for url, want := range map[string]any{all: listed, own: listed, one: read(group)} {
		if got := admin.gets(200, "GET", url, nil); !reflect.DeepEqual(read(got), want) {
			t.Errorf("%s gives\n%s", url, got)
		}
	}
	c.as(t, "teams/zebra/admin").gets(404, "DELETE", own, nil)
	admin.gets(202, "POST", own, []byte("{name: second, rules: []}"))
	admin.gets(202, "DELETE", one, nil)
	admin.gets(404, "GET", one, nil)
	admin.gets(200, "GET", own, nil, "second")
	admin.gets(202, "DELETE", own, nil)
	admin.gets(200, "GET", all, nil, "{}")

	c.prints(t, "teams/ours/read", []string{"rules", "get", "alerts.yml"}, strings.ReplaceAll(teamRules, "TEAM", "ours"), noError)
	c.prints(t, "teams/ours/read", []string{"rules", "get", "@zebra/alerts.yml"}, "no rule file is named")
}

func (c shared) testRetiring(t *testing.T) {
	const match = `{team="zebra",instance=~"zebra-.*"}`
	c.prints(t, "admin", []string{"retire", "--match", match, "--dry-run"}, "Would retire 1 producer:\n  \"zebra-dead\"\n", noError)
	c.prints(t, "teams/zebra/admin", []string{"retire", "--match", match}, "needs an admin token")
	c.prints(t, "admin", []string{"retire", "--match", "{"}, "match")
	c.prints(t, "admin", []string{"retire", "--match", match}, "Retired 1 producer", noError)
	harness.Eventually(t, func() error {
		return lacks(c.vouch(t, "admin", "retire", "--match", match, "--dry-run"), "no producer that matches")
	})
	c.prints(t, "admin", []string{"retire", "ours-dead"}, "Retired 1 producer", noError)
	c.prints(t, "admin", []string{"retire", "never-seen"}, "cannot retire")
}
