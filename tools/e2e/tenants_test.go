package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/server/api"
	"vouch/tools/harness"
)

const tenantHeader = "X-Scope-OrgID"

func (c shared) testTenants(t *testing.T) {
	ask := func(holder, method, url string, body []byte, headers ...string) string {
		status, reply := c.as(t, holder).do(method, url, body, headers...)
		return fmt.Sprint("HTTP ", status, " ", reply)
	}
	for _, base := range []string{c.Query[1], c.Push[0]} {
		query := base + "/api/v1/query?query=common"
		for _, holder := range []string{"read", "admin", "teams/ours/read"} {
			if reply := ask(holder, "GET", query, nil, tenantHeader, "ours"); lacks(reply, "HTTP 200", "ours-host") != nil || strings.Contains(reply, "zebra") {
				t.Errorf("%s reads %s", holder, reply)
			}
		}
		if reply := ask("read", "GET", query, nil, "THANOS-TENANT", "ours"); lacks(reply, "HTTP 200", "ours-host") != nil || strings.Contains(reply, "zebra") {
			t.Errorf("a tenant of Thanos reads %s", reply)
		}
		harness.Must(t, lacks(ask("read", "GET", query, nil, "THANOS-TENANT", "ours", tenantHeader, "zebra"), "HTTP 403", "must name one team"))
		for tenant, why := range map[string]string{"anonymous": "there is no team", "ours|zebra": "must name one team", "": "must name one team"} {
			harness.Must(t, lacks(ask("read", "GET", query, nil, tenantHeader, tenant), "HTTP 403", why, tenantHeader))
		}
		harness.Must(t, lacks(ask("teams/ours/read", "GET", query, nil, tenantHeader, "zebra"), "HTTP 403", "team ours's token"))
		harness.Must(t, lacks(ask("read", "GET", query, nil, tenantHeader, "ours", "Vouch-Team", "zebra"), "HTTP 403", "different teams"))
		harness.Must(t, lacks(ask("write", "GET", query, nil, tenantHeader, "ours"), "HTTP 403", "needs a read"))
		harness.Must(t, lacks(ask("admin", "GET", base+"/metrics", nil, tenantHeader, "ours"), "HTTP 403", "whole cluster"))
		harness.Must(t, lacks(ask("read", "GET", base+"/-/ready", nil, tenantHeader, "anonymous"), "HTTP 200"))
		for pattern, isForTeams := range api.New(api.Config{Registry: prometheus.NewRegistry()}).Routes() {
			if method, path, _ := strings.Cut(pattern, " "); !isForTeams && strings.HasPrefix(path, "/api/v1/") {
				url := base + strings.NewReplacer("{", "", "...}", "", "}", "").Replace(path)
				harness.Must(t, lacks(pattern+": "+ask("admin", method, url, nil, tenantHeader, "ours"), "HTTP 403"))
			}
		}
	}

	push := func(holder, tenant string, series ...string) string {
		return ask(holder, "POST", c.Push[0]+"/api/v1/write", pushOf(t, series...), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy", tenantHeader, tenant)
	}
	const own, foreign = `of_tenant{team="ours",instance="t1"}`, `of_tenant{team="zebra",instance="t2"}`
	harness.Must(t, lacks(push("write", "ours", own), "HTTP 204"))
	harness.Must(t, lacks(push("teams/ours/write", "ours", own), "HTTP 204"))
	harness.Must(t, lacks(push("write", "ours", own, foreign), "HTTP 400", "t2", "only team ours"))
	// A sender keeps its samples while the header cannot be honoured.
	harness.Must(t, lacks(push("write", "anonymous", foreign), "HTTP 503", "knows no team", tenantHeader))
	harness.Must(t, lacks(push("write", "ours|zebra", foreign), "HTTP 503", "must name one team"))
	harness.Must(t, lacks(push("teams/ours/write", "zebra", foreign), "HTTP 503", "team ours's token"))
	harness.Must(t, lacks(push("hosts/mine", "ours", `of_tenant{team="ours",instance="mine"}`), "HTTP 503", "a host's token"))
	harness.Must(t, lacks(push("read", "ours", own), "HTTP 403"))
	otlp := `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"of_tenant","gauge":{"dataPoints":[{"asInt":"1","timeUnixNano":"1","attributes":[{"key":"team","value":{"stringValue":"zebra"}}]}]}}]}]}]}`
	harness.Must(t, lacks(ask("write", "POST", c.Push[0]+"/v1/metrics", []byte(otlp), "Content-Type", "application/json", tenantHeader, "ours"), "HTTP 403", "only team ours"))
	harness.Must(t, lacks(push("write", "ours", `of_mimir{instance="t3"}`), "HTTP 204"))
	c.await(t, "teams/ours/read", `count(count_over_time(of_mimir{team="ours"}[1h])) # min_coverage=0`, `"1"]`)
	c.await(t, "read", `count(count_over_time(of_tenant[1h])) # min_coverage=0`, `"1"]`)
}
