package e2e_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/collector/receive"
	"vouch/internal/sched/memory"
	"vouch/internal/server/api"
	"vouch/internal/storage/remoteraw"
	"vouch/internal/wire/access"
	"vouch/tools/harness"
)

// A costlyInput is under a megabyte, and would take a hundred to parse.
type costlyInput struct{ name, params, contentType, body string }

// costlyInputs has a regular expression in every place from which some route reads one, and YAML of many nodes.
func costlyInputs(method string) []costlyInput {
	type object = map[string]any
	pattern := strings.Repeat("a.", 230_000)
	selector := `x{a=~"` + pattern + `"}`
	var all []costlyInput
	for _, name := range []string{"query", "match", "match[]"} {
		form := url.Values{name: {selector}, "start": {"1"}, "end": {"2"}, "step": {"1"}}.Encode()
		if method == "POST" {
			all = append(all, costlyInput{name: name, contentType: "application/x-www-form-urlencoded", body: form})
		} else {
			all = append(all, costlyInput{name: name, params: form})
		}
	}
	if method == "GET" || method == "DELETE" {
		return all
	}
	addJSON := func(name string, value object) {
		body, _ := json.Marshal(value)
		all = append(all, costlyInput{name: name, body: string(body)})
	}
	addJSON("a set", object{"queries": []object{{"expr": selector}}})
	addJSON("a team", object{"selector": selector})
	addJSON("a peer's expression", object{"Expr": []byte(selector)})
	addJSON("a peer's matcher", object{"Latest": true, "Matchers": []object{{"Type": labels.MatchRegexp, "Name": []byte("a"), "Value": []byte(pattern)}}})
	for name, file := range map[string]string{
		"a rule":         "groups: [{name: g, rules: [{alert: a, expr: '" + selector + "'}]}]",
		"many actions":   withTemplate(strings.Repeat("{{1}}", 80_000)),
		"many arguments": withTemplate("{{print" + strings.Repeat(" 1", 200_000) + "}}"),
		"nested actions": withTemplate(strings.Repeat("{{if 1}}", 26_000) + strings.Repeat("{{end}}", 26_000)),
		"many nodes":     "groups: [" + strings.Repeat("a,", 230_000) + "]",
		"empty rules":    "groups: [{name: g, rules: [" + strings.Repeat("{},", 45_000) + "]}]",
		"equal keys":     "{" + strings.Repeat("a,", 1500) + "}",
		"aliases":        "groups: [&g {name: g, rules: [" + strings.Repeat("{},", 1000) + "]}" + strings.Repeat(",*g", 50) + "]",
	} {
		all = append(all, costlyInput{name: name, body: file})
		addJSON(name, object{"files": []object{{"name": "f", "content": []byte(file)}}})
	}
	read, _ := (&prompb.ReadRequest{Queries: []*prompb.Query{{EndTimestampMs: 1, Matchers: []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_RE, Name: "a", Value: pattern}}}}}).Marshal()
	return append(all, costlyInput{name: "a remote read", body: string(snappy.Encode(nil, read))})
}

func withTemplate(text string) string {
	return "groups: [{name: g, rules: [{alert: a, expr: x, annotations: {a: '" + text + "'}}]}]"
}

// costlyPushes has many of each thing that a gateway keeps, names or refuses one by one.
func costlyPushes() map[string][]costlyInput {
	const many = 10_000
	var ups, series, descriptions prompb.WriteRequest
	var resources []string
	for i := range many {
		n, now := strconv.Itoa(i), []prompb.Sample{{Timestamp: time.Now().UnixMilli()}}
		ups.Timeseries = append(ups.Timeseries, prompb.TimeSeries{Samples: now,
			Labels: prompb.FromLabels(labels.FromStrings("__name__", "up", "instance", "mine:"+strconv.Itoa(i%500)), nil)})
		series.Timeseries = append(series.Timeseries, prompb.TimeSeries{Samples: now,
			Labels: prompb.FromLabels(labels.FromStrings("__name__", "y", "instance", "mine", "team", "ours", "n", n), nil)})
		descriptions.Metadata = append(descriptions.Metadata, prompb.MetricMetadata{MetricFamilyName: n, Help: n})
		resources = append(resources, `{"scopeMetrics":[{"metrics":[{"name":"z","gauge":{"dataPoints":[{"asInt":"1"}]}}]}]}`)
	}
	all := map[string][]costlyInput{receive.OTLPPath: {
		{name: "many resources", contentType: "application/json", body: `{"resourceMetrics":[` + strings.Join(resources, ",") + `]}`},
		{name: "empty resources", contentType: "application/x-protobuf", body: strings.Repeat("\x0a\x00", 200_000)},
	}}
	for name, write := range map[string]*prompb.WriteRequest{"many ups": &ups, "many series": &series, "many descriptions": &descriptions} {
		wire, _ := write.Marshal()
		all[receive.RemoteWritePath] = append(all[receive.RemoteWritePath], costlyInput{name: name, contentType: "application/x-protobuf", body: string(snappy.Encode(nil, wire))})
	}
	return all
}

func TestNoRouteTakesMoreMemoryThanARequestMay(t *testing.T) {
	t.Parallel()
	const size = memory.Size(512 << 20)
	c := shared{secure{Cluster: harness.Up(t, "--secure", "--nodes", "1", "--shards", "1", "--memory", size.String())}}
	certs(t, c.Credentials, "--teams", "ours", "--hosts", "mine")
	harness.Eventually(t, func() error { return lacks(c.vouch(t, "admin", "teams", "set", "ours", `{team="ours"}`), noError) })
	counter := regexp.MustCompile(`\ngo_memstats_alloc_bytes_total (.+)`)
	allocated := func(node string) int64 {
		total, err := strconv.ParseFloat(counter.FindStringSubmatch(c.as(t, "read").gets(200, "GET", node+"/metrics", nil))[1], 64)
		harness.Must(t, err)
		return int64(total)
	}
	const pushBytes = 160 << 20 // A gateway has no --memory, and this is one decoder's bound.
	pushes := costlyPushes()
	try := func(holder string, from caller, node, method, path string, inputs []costlyInput) {
		for _, in := range inputs {
			before := allocated(node)
			status, reply := from.do(method, node+path+"?"+in.params, []byte(in.body), "Content-Type", in.contentType)
			took := allocated(node) - before
			if took <= size.Requests()/2 || pushes[path] != nil && took <= pushBytes {
				continue
			}
			// What it has accepted would count against the later ones.
			t.Fatalf("%s %s took %d MiB for %s from %s, and gave %d %.200s", method, node+path, took>>20, in.name, holder, status, reply)
		}
	}
	routes := api.New(api.Config{Registry: prometheus.NewRegistry()}).Routes()
	proxied := map[string]bool{}
	for _, pattern := range slices.Sorted(maps.Keys(routes)) {
		method, path, _ := strings.Cut(regexp.MustCompile(`\{\w+\}`).ReplaceAllString(pattern, "x"), " ")
		if !strings.HasPrefix(path, "/api/") {
			continue
		}
		inputs := costlyInputs(method)
		try("admin", c.as(t, "admin"), c.Query[0], method, path, inputs) // A lesser token reaches the same handlers, or none.
		if routes[pattern] {
			try("a team", c.as(t, "teams/ours/admin"), c.Query[0], method, path, inputs)
		}
		if kind := fmt.Sprint(method, access.IsRead(httptest.NewRequest(method, path, nil))); !proxied[kind] && routes[pattern] { // A gateway tells no more apart.
			proxied[kind] = true
			for _, holder := range []string{"admin", "teams/ours/admin"} {
				try(holder, c.as(t, holder), c.Push[0], method, path, inputs)
			}
		}
	}
	for path, inputs := range pushes {
		for _, holder := range []string{"write", "teams/ours/write", "hosts/mine"} {
			try(holder, c.as(t, holder), c.Push[0], "POST", path, inputs)
		}
	}
	for _, operation := range []string{"evaluate", "samples", "series", "names", "values"} {
		try("a peer", anonymous(t, c.Cluster).withCertificate(c.Credentials, "servers/server-0"), c.Query[0], "POST", remoteraw.PathPrefix+operation, costlyInputs("POST"))
	}
}

func TestATeamCannotUseUpTheLimitOfAnothersProducer(t *testing.T) {
	t.Parallel()
	c := shared{secure{Cluster: harness.Up(t, "--secure", "--nodes", "1", "--shards", "1", "--max-series", "3")}}
	certs(t, c.Credentials, "--teams", "ours,zebra")
	push := func(team, metric string) error {
		return lacks(c.push(t, "teams/"+team+"/write", fmt.Sprintf(`%s{team=%q,instance="ours-host"}`, metric, team)), "HTTP 204")
	}
	for _, team := range []string{"ours", "zebra"} {
		harness.Eventually(t, func() error {
			return lacks(c.vouch(t, "admin", "teams", "set", team, fmt.Sprintf(`{team=%q}`, team)), noError)
		})
		harness.Eventually(t, func() error { return push(team, "first") })
	}
	harness.Must(t, push("zebra", "second"))
	harness.Eventually(t, func() error { return push("ours", "second") })
}
