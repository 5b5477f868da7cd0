package e2e_test

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/pause"
	"vouch/internal/server/api"
	"vouch/tools/harness"
)

// A shared cluster has the teams ours and zebra. Whatever belongs to one has its name in it.
type shared struct{ secure }

const teamRules = `groups:
- name: TEAM-group
  interval: 1s
  rules:
  - {record: 'total:common', expr: sum(common)}
  - {record: 'TEAM:recorded', expr: common}
  - alert: TEAM_alert
    expr: sum(common) > 0
    annotations: {seen: '{{ range query "common" }}{{ .Labels.instance }} {{ end }}'}
`

func pushOf(t *testing.T, series ...string) []byte {
	var write prompb.WriteRequest
	for _, text := range series {
		matchers, err := engine.ParseSelector(text)
		harness.Must(t, err)
		now := time.Now().UnixMilli()
		one := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: now, Value: 1}}}
		one.Exemplars = []prompb.Exemplar{{Timestamp: now, Labels: []prompb.Label{{Name: "trace_id", Value: "1"}}}}
		for _, m := range matchers {
			one.Labels = append(one.Labels, prompb.Label{Name: m.Name, Value: m.Value})
		}
		write.Timeseries = append(write.Timeseries, one)
		write.Metadata = append(write.Metadata, prompb.MetricMetadata{MetricFamilyName: engine.MetricName(matchers), Help: "Pushed."})
	}
	wire, _ := write.Marshal()
	return snappy.Encode(nil, wire)
}

func (c shared) push(t *testing.T, holder string, series ...string) string {
	status, reply := c.as(t, holder).do("POST", c.Push[0]+"/api/v1/write", pushOf(t, series...), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
	return fmt.Sprint("HTTP ", status, " ", reply)
}

// vouch runs a command, a team's through the gateway, and returns its output and its error.
func (c shared) vouch(t *testing.T, holder string, args ...string) string {
	server := c.Push[0]
	if holder == "admin" {
		server = c.Query[0]
	}
	argv := slices.Concat([]string{harness.Vouch()}, args, []string{"--server", server, "--credentials", filepath.Join(c.Credentials, holder)})
	output, err := harness.Run(t, argv...)
	return fmt.Sprint(output, " error: ", err)
}

const noError = "error: <nil>"

func (c shared) await(t *testing.T, holder, expr string, parts ...string) {
	t.Helper()
	harness.Eventually(t, func() error {
		_, reply := c.as(t, holder).do("GET", c.Push[0]+"/api/v1/query?query="+url.QueryEscape(expr), nil)
		return lacks(reply, parts...)
	})
}

func newShared(t *testing.T) shared {
	c := shared{secure{Cluster: harness.Up(t, "--secure", "--shards", "2", "--slow-query", "1ms")}}
	certs(t, c.Credentials, "--teams", "ours,zebra,unmade")
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	for _, team := range []string{"ours", "zebra"} {
		own := strings.NewReplacer("TEAM", team).Replace
		harness.Eventually(t, func() error { return lacks(c.vouch(t, "admin", "teams", "set", team, own(`{team="TEAM"}`)), noError) })
		harness.Eventually(t, func() error {
			return lacks(c.push(t, own("teams/TEAM/write"), own(`dead{team="TEAM",instance="TEAM-dead"}`)), "HTTP 204")
		})
		senders.Go(func() {
			for pause.For(t.Context(), 500*time.Millisecond) {
				c.push(t, own("teams/TEAM/write"), strings.Fields(own(`up{team="TEAM",job="TEAM-job",instance="TEAM-host"} TEAM_total{team="TEAM",job="TEAM-job",instance="TEAM-host"}
					common{team="TEAM",job="TEAM-job",instance="TEAM-host",TEAM_label="1"} pods{team="TEAM",instance="both",pod="TEAM-pod"}`))...)
			}
		})
		rules := harness.File(t, "alerts.yml", own(teamRules))
		harness.Eventually(t, func() error { return lacks(c.vouch(t, own("teams/TEAM/admin"), "rules", "apply", rules), noError) })
		c.as(t, own("teams/TEAM/admin")).gets(200, "PUT", c.Push[0]+own("/api/v1/plan/sets/TEAM-set"), []byte(own(`{"queries":[{"expr":"sum(TEAM_total)","step":"1s"}]}`)))
	}
	return c
}

func TestTeamsShareACluster(t *testing.T) {
	t.Parallel()
	c := newShared(t)
	for _, team := range []string{"ours", "zebra"} {
		c.await(t, "teams/"+team+"/read", `ALERTS`, team+"_alert")
		c.await(t, "teams/"+team+"/read", `total:common`, `"team":"`+team, `"1"]`)
		c.await(t, "teams/"+team+"/read", "sum("+team+"_total)", `"source":"summary"`, `"1"]`)
		c.await(t, "teams/"+team+"/read", `dead # min_coverage=0`, `"absent":[{"id":"`+team+`-dead"`)
	}
	t.Run("the log of queries", c.testQueryLog)
	t.Run("every route", c.testEveryRoute)
	t.Run("the cluster's failing rule", c.testSharedFailure)
	t.Run("writing", c.testWriting)
	t.Run("usage and drop", c.testDrop)
	t.Run("rules sync", c.testSync)
	t.Run("gRPC", c.testGRPC)
	t.Run("X-Scope-OrgID", c.testTenants)
	t.Run("Mimir's paths", c.testMimirsPaths)
	t.Run("Mimir's ruler", c.testMimirsRuler)
	t.Run("limits", c.testLimits)
	t.Run("a new selector", c.testNewSelector)
	t.Run("retiring", c.testRetiring)
}

// The rule fails for want of one series on the right, and its error quotes both teams'.
func (c shared) testSharedFailure(t *testing.T) {
	rules := harness.File(t, "cluster.yml", `groups: [{name: g, interval: 1s, rules: [
  {record: joined, expr: up * on () group_left common},
  {record: above, expr: joined or up}]}]`)
	harness.Must(t, lacks(c.vouch(t, "admin", "rules", "apply", rules), noError))
	for _, expr := range []string{"joined", "above"} {
		c.await(t, "admin", expr+" # min_coverage=0", "duplicate series", "zebra-host")
		harness.Eventually(t, func() error {
			_, reply := c.as(t, "teams/ours/read").do("GET", c.Push[0]+"/api/v1/query?min_coverage=0&query="+expr, nil)
			if strings.Contains(reply, "zebra_label") {
				t.Errorf("%s shows the other team's series: %s", expr, reply)
			}
			return lacks(reply, "duplicate series", "ours-host")
		})
	}
	harness.Must(t, lacks(c.vouch(t, "admin", "rules", "delete", "cluster.yml"), noError))
}

// A probe is a request that would show zebra to a reader of the whole cluster, if the route has anything to show.
type probe struct {
	params, body, shows string
	status              int // if not 200
}

func idleGroup(team string) string {
	return "{name: x, rules: [{alert: " + team + "_idle, expr: common < 0}]}"
}

func teamProbes() map[string][]probe {
	var instants, ranges []probe
	for _, expr := range []string{`{__name__=~".+"}`, `common`, `pods`, `dead`, `total:common`, `{__name__=~".+:recorded"}`, `ALERTS`, `{__name__=~"ALERTS|up"}`,
		`vouch_producer_up`, `common{__sender__=~".*"}`, `common * on () {__name__=~"up|pods"}`} {
		params := "min_coverage=0&certificate=full&query=" + url.QueryEscape(expr)
		instants = append(instants, probe{params: params, shows: "ours"})
		ranges = append(ranges, probe{params: fmt.Sprintf("%s&step=1&start=%d&end=%d", params, time.Now().Unix()-200, time.Now().Unix()), shows: "ours"})
	}
	var reads []probe
	for _, kind := range []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS} {
		read, _ := (&prompb.ReadRequest{Queries: []*prompb.Query{{StartTimestampMs: time.Now().Add(-time.Minute).UnixMilli(), EndTimestampMs: time.Now().UnixMilli(),
			Matchers: []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_RE, Name: "__name__", Value: ".+"}}}}, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind}}).Marshal()
		reads = append(reads, probe{body: string(snappy.Encode(nil, read)), shows: "ours"})
	}
	plain, all := []probe{{shows: "ours"}}, probe{params: "match[]=" + url.QueryEscape(`{team=~".+"}`), shows: "ours"}
	return map[string][]probe{
		"query": instants, "query_range": ranges, "query_exemplars": {{params: "query=common", shows: "ours"}}, "format_query": {{params: "query=up"}},
		"series": {all}, "labels": {plain[0], all}, "label/{name}/values": {plain[0], all}, "read": reads,
		"/federate": {{params: all.params + "&match[]=total:common&match[]=ALERTS&min_coverage=0", shows: "ours-dead"}},
		"gaps":      {{params: "match=dead", shows: "ours-dead"}},
		"metadata":  plain, "status/cardinality": plain, "status/buildinfo": {{}}, "targets": plain, "fleet": plain, "teams": plain,
		"status/config": {{}}, "status/flags": {{}}, "status/tsdb": plain,
		"rules/diff": {{body: `{"delete":[{"name":"alerts.yml"},{"name":"@zebra/alerts.yml"}]}`, shows: "ours_alert"}},
		"usage":      plain, "queries": plain, "drops/effect": {{params: "match=common", shows: "ours_alert"}},
		"fleet/overview": {{params: "by=team", shows: "ours"}},
		"plan":           {{}}, "plan/basis": {{}}, "plan/sets": plain, "plan/explain": {{body: `{"queries":[{"expr":"total:common"},{"expr":"{__name__=~'.+'}"}]}`}},
		"GET plan/sets/{name}": plain, "PUT plan/sets/{name}": {{body: `{"queries":[]}`}}, "DELETE plan/sets/{name}": {{}},
		"rules": plain, "alerts": {{shows: "ours-host"}}, "alerts/overview": plain, "rules/basis": {{}}, "GET rules/files": {{shows: "alerts.yml"}},
		"POST rules/files": {{body: `{"files":[{"name":"empty","content":""}]}`}}, "PUT rules/files/{name}": {{}}, "DELETE rules/files/{name}": {{}},
		"GET rules/files/{name}": plain, "config/rules": plain, "GET config/rules/{namespace}": plain, "GET config/rules/{namespace}/{group}": plain,
		"POST config/rules/{namespace}":   {{body: idleGroup("ours"), status: 202}},
		"DELETE config/rules/{namespace}": {{status: 404}}, "DELETE config/rules/{namespace}/{group}": {{status: 404}},
	}
}

func (c shared) testEveryRoute(t *testing.T) {
	routes, probes := api.New(api.Config{Registry: prometheus.NewRegistry()}).Routes(), teamProbes()
	ours, nobody := c.as(t, "teams/ours/admin"), anonymous(t, c.Cluster)
	for _, team := range []string{"ours", "zebra"} {
		own := c.as(t, "teams/"+team+"/admin")
		own.gets(202, "POST", c.Push[0]+"/prometheus/config/v1/rules/x", []byte(idleGroup(team)))
		defer own.gets(202, "DELETE", c.Push[0]+"/prometheus/config/v1/rules/x/x", nil)
	}
	for _, pattern := range slices.Sorted(maps.Keys(routes)) {
		method, path, hasMethod := strings.Cut(pattern, " ")
		if !hasMethod {
			method, path = "GET", pattern
		}
		route := strings.TrimPrefix(path, "/api/v1/")
		name := map[string]string{"label/{name}/values": "team", "plan/sets/{name}": "ours-set", "rules/files/{name}": "alerts.yml"}[route]
		if method == "PUT" || method == "DELETE" {
			name = url.PathEscape("@zebra/" + strings.Replace(name, "ours", "zebra", 1))
		}
		path = regexp.MustCompile(`\{\w+\}`).ReplaceAllLiteralString(strings.TrimSuffix(path, "{$}"), cmp.Or(name, "x"))
		if !routes[pattern] {
			status, reply := ours.do(method, c.Query[1]+path, nil)
			if _, public := nobody.do(method, c.Query[1]+path, nil); status != 403 && reply != public {
				t.Errorf("%s knows nothing of teams, and gives one %d %.200s", pattern, status, reply)
			}
			continue
		}
		tries := slices.Concat(probes[route], probes[method+" "+route])
		if tries == nil {
			t.Errorf("%s is open to teams; give it a probe", pattern)
		}
		for _, p := range tries {
			c.tryAsOurs(t, method, path, p)
		}
	}
	c.as(t, "teams/zebra/read").gets(200, "GET", c.Push[0]+"/api/v1/rules", nil, "zebra_alert")
	c.as(t, "teams/zebra/read").gets(200, "GET", c.Push[0]+"/api/v1/plan/sets/zebra-set", nil, "zebra_total")
	for _, made := range []string{"rules/files/@zebra%2Falerts.yml", "plan/sets/@zebra%2Fzebra-set"} {
		ours.gets(200, "DELETE", c.Push[0]+"/api/v1/"+made, nil)
	}
	ours.gets(403, "GET", c.Push[0]+"/metrics", nil)
	c.as(t, "teams/ours/read").gets(403, "PUT", c.Query[0]+"/api/v1/rules/files/x", nil)
	c.as(t, "teams/ours/write").gets(403, "GET", c.Query[0]+"/api/v1/labels", nil)
	c.as(t, "teams/ours/write").gets(403, "POST", c.Query[0]+"/internal/v1/batches", nil)
	c.as(t, "teams/unmade/read").gets(403, "GET", c.Push[0]+"/api/v1/labels", nil, "there is no team")
}

// tryAsOurs goes by a token and by the header, at a server and at the gateway.
func (c shared) tryAsOurs(t *testing.T, method, path string, p probe) {
	for holder, header := range map[string]string{"teams/ours/admin": "zebra", "admin": "ours"} {
		for _, base := range []string{c.Query[1], c.Push[0]} {
			harness.Eventually(t, func() error {
				status, reply := c.as(t, holder).do(method, base+path+"?"+p.params, []byte(p.body), "Vouch-Team", header)
				if inflated, err := snappy.Decode(nil, []byte(reply)); err == nil {
					reply = string(inflated)
				}
				if strings.Contains(reply, "zebra") {
					t.Fatalf("%s %s?%s as %s shows another team: %s", method, path, p.params, holder, reply)
				}
				if status != cmp.Or(p.status, 200) && status != 422 || !strings.Contains(reply, p.shows) {
					return fmt.Errorf("%s %s?%s as %s: %d %.500s", method, path, p.params, holder, status, reply)
				}
				return nil
			})
		}
	}
}

func (c shared) testWriting(t *testing.T) {
	const theirs = `known{team="zebra",instance="w"}`
	harness.Must(t, lacks(c.push(t, "teams/zebra/write", theirs), "HTTP 204"))
	for range 2 {
		harness.Must(t, lacks(c.push(t, "teams/ours/write", theirs), "HTTP 403", "only team ours"))
		harness.Must(t, lacks(c.push(t, "teams/ours/write", `mixed{instance="v"}`, `mixed{team="ours",instance="v"}`, `mixed{team="zebra",instance="v"}`), "HTTP 400", "only team ours"))
	}
	c.as(t, "read").gets(200, "GET", c.Push[0]+"/api/v1/series?match[]=mixed", nil, `"data":[{"__name__":"mixed","instance":"v","team":"ours"}]`)
	harness.Must(t, lacks(c.push(t, "teams/ours/admin", `x{team="ours"}`), "HTTP 403"))
	harness.Must(t, lacks(c.push(t, "teams/unmade/write", `x{team="unmade"}`), "HTTP 503", "vouch teams set"))
	forged := harness.File(t, "forged.yml", "groups: [{name: g, rules: [{alert: A, expr: up, labels: {team: zebra}}]}]")
	harness.Must(t, lacks(c.vouch(t, "teams/ours/admin", "rules", "apply", forged), "does not match the team's"))
}

func (c shared) testLimits(t *testing.T) {
	set := func(flags ...string) {
		harness.Must(t, lacks(c.vouch(t, "admin", append([]string{"teams", "set", "zebra"}, flags...)...), noError))
	}
	n := 0
	newSeriesGets := func(holder, team string, parts ...string) {
		t.Helper()
		harness.Eventually(t, func() error {
			n++
			return lacks(c.push(t, holder, fmt.Sprintf(`leak{team=%q,instance="leaky-%d"}`, team, n)), parts...)
		})
	}
	set("--max-series", "1", "--max-exact-samples", "1")
	newSeriesGets("write", "zebra", "HTTP 400", "team zebra", "--max-series")
	c.await(t, "teams/zebra/read", fmt.Sprintf(`leak{instance="leaky-%d"} # min_coverage=0`, n), `"state":"limited"`)
	c.await(t, "teams/ours/read", `leak`, `"absent_count":0`)
	newSeriesGets("teams/ours/write", "ours", "HTTP 204")
	harness.Eventually(t, func() error {
		_, reply := c.as(t, "teams/zebra/read").do("GET", c.Push[0]+"/api/v1/labels", nil)
		return lacks(reply, "team zebra", "--max-exact-samples")
	})
	set("--max-series", "0", "--max-exact-samples", "0", "--max-samples", "1")
	newSeriesGets("teams/zebra/write", "zebra", "HTTP 503", "team zebra", "--max-samples")
	set("--max-samples", "0")
	newSeriesGets("teams/zebra/write", "zebra", "HTTP 204")
}

func (c shared) testNewSelector(t *testing.T) {
	harness.Must(t, lacks(c.vouch(t, "admin", "teams", "set", "ours", `{team=~"ours|zebra"}`), "could match both"))
	harness.Must(t, lacks(c.vouch(t, "admin", "teams", "set", "ours", `{team=~"ours|more"}`), "alerts.yml", "keep that label"))
	tried := harness.File(t, "tried.yml", "groups: [{name: g, rules: [{alert: Tried, expr: tried}]}]")
	harness.Must(t, lacks(c.vouch(t, "teams/ours/admin", "rules", "apply", "--shadow", tried), noError))
	harness.Must(t, lacks(c.vouch(t, "admin", "teams", "set", "ours", `{team="renamed"}`), noError))
	c.as(t, "teams/ours/read").gets(200, "GET", c.Push[0]+"/api/v1/rules?file[]=tried.yml", nil, `tried{team=\"renamed\"}`, `"shadow":true`)
	harness.Must(t, lacks(c.vouch(t, "teams/ours/admin", "rules", "delete", "tried.yml"), noError))
	c.as(t, "teams/ours/read").gets(200, "GET", c.Push[0]+"/api/v1/rules", nil, `sum(common{team=\"renamed\"})`)
	harness.Must(t, lacks(c.vouch(t, "admin", "teams", "delete", "ours"), "still has"))
	harness.Must(t, lacks(c.vouch(t, "teams/ours/admin", "rules", "delete", "alerts.yml"), noError))
	harness.Must(t, lacks(c.vouch(t, "teams/ours/admin", "rules", "delete", "empty"), noError))
	harness.Must(t, lacks(c.vouch(t, "teams/ours/admin", "plan", "delete", "ours-set"), noError))
	harness.Must(t, lacks(c.vouch(t, "admin", "teams", "delete", "ours"), noError))
	c.await(t, "teams/ours/read", "up", "there is no team")
	certs(t, c.Credentials, "--renew", "teams/zebra/*")
}
