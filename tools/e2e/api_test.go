package e2e_test

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

func TestHTTPAPI(t *testing.T) {
	t.Parallel()
	c, ctx := harness.Up(t, "--nodes", "1", "--max-staleness", "45s"), t.Context()
	at := time.Now().Add(-2 * time.Minute).Truncate(time.Minute)
	var samples []harness.Sample
	for i, depot := range []string{"ashgrove", "saltmarsh", "wick fen"} {
		series := labels.FromStrings("__name__", "parcels", "instance", fmt.Sprint("host-", i), "depot.name", depot)
		samples = append(samples, harness.Sample{Labels: series, T: at.UnixMilli(), V: float64(i + 1)})
	}
	harness.Must(t, harness.Write(ctx, c.Push[0], samples...))
	when := fmt.Sprintf("&min_coverage=0&time=%d", at.Unix())
	awaitValue(t, c, 0, 6, "sum(parcels)", "min_coverage", "0", "time", fmt.Sprint(at.Unix()))

	// expect makes a request like "POST /path body", whose reply must have all the parts.
	expect := func(request string, status int, parts ...string) {
		t.Helper()
		words := append(strings.SplitN(request, " ", 3), "")
		reply, err := harness.Do(ctx, words[0], c.Query[0]+words[1], []byte(words[2]), "Content-Type", "application/x-www-form-urlencoded")
		harness.Must(t, err)
		if err := lacks(reply.Text, parts...); err != nil || reply.StatusCode != status {
			t.Errorf("%s: want HTTP %d, got %d with %.300s\n%v", request, status, reply.StatusCode, reply.Text, err)
		}
	}
	const certified = `,"certificate":{`

	expect("GET /api/v1/query?query=1%2B1&time=4", 200, `{"status":"success","data":{"resultType":"scalar","result":[4,"2"]}`, certified, `"max_staleness":45`)
	expect("POST /api/v1/query?max_staleness=1m30s query=sum(parcels)"+when, 200, `,"6"]`, `"max_staleness":90`, `"infos":[`)
	expect("POST /api/v1/query stats=all&source=exact&query=sum(parcels)"+when, 200, `,"6"]}],"stats":{"timings":{"execTotalTime":`, `},"samples":{"totalQueryableSamples":`, `}}},`, certified)
	expect("POST /api/v1/query query=parcels&limit=2"+when, 200, "truncated")
	expect(fmt.Sprintf("POST /api/v1/query query=parcels&min_coverage=0&lookback_delta=5s&time=%d", at.Unix()+10), 200, `"result":[]`)
	expect("GET /api/v1/query_range?query=time()&start=1970-01-01T00:00:01Z&end=2&step=500ms", 200, `"values":[[1,"1"],[1.500,"1.5"],[2,"2"]]`)
	for _, bad := range []string{
		"query", "query?query=sum(", "query?query=%zz", "query?query=up&time=noon", "query?query=up&source=cache", "query?query=up&max_error=NaN",
		"query?query=up&timeout=-1", "query?query=up&limit=-1", "query?query=up&cut=nonsense", "query_range?query=up&start=1&end=2",
		"query_range?query=up&start=2&end=1&step=1", "query_range?query=up&start=1&end=2&step=0", "query_range?query=up&start=0&end=1e300&step=1",
		"query_range?query=up[1m]&start=1&end=2&step=1",
	} {
		expect("GET /api/v1/"+bad, 400, `{"status":"error","errorType":"bad_data","error":"`, certified)
	}
	expect("POST /api/v1/query source=summary&query=max(parcels)"+when, 503, `"errorType":"unavailable"`, `"refused":"unplanned"`)
	expect("POST /api/v1/query query="+url.QueryEscape("parcels + on() parcels")+when, 422, `"errorType":"execution"`, certified)
	expect("POST /api/v1/query timeout=0.000000001&query=parcels"+when, 503, certified)

	expect("GET /api/v1/labels", 200, `"data":["__name__","depot.name","instance"]`)
	expect("POST /api/v1/labels match[]=nothing", 200, `"data":[]`)
	expect("GET /api/v1/label/U__depot_2e_name/values?limit=2", 200, `"data":["ashgrove","saltmarsh"]`, "truncated")
	expect("GET /api/v1/label/__sender__/values", 200, `"data":["anonymous"]`)
	expect(`POST /api/v1/series match[]=parcels{instance="host-2"}&match[]={instance="host-2"}`, 200, `"data":[{"__name__":"parcels","depot.name":"wick fen","instance":"host-2"}]`)
	expect("GET /api/v1/series?match[]=parcels&end=1000", 200, `"data":[]`)
	expect("GET /api/v1/series", 400, "match[]")
	expect(`POST /api/v1/series match[]={a=""}`, 400, "matches every series")
	expect("GET /api/v1/format_query?query=sum(a)by(b)", 200, `"sum by (b) (a)"`)
	expect("GET /api/v1/rules", 200, `"groups":[]`)
	expect("GET /api/v1/query_exemplars?query=up", 200, `"data":[]`)

	expect(`PUT /api/v1/plan/sets/a {"queries":[{"expr":"sum(parcels)","step":30,"range":"1h"}]}`, 200, `{"version":`)
	expect(`PUT /api/v1/plan/sets/a {"queries":[{"expr":"up"},{"expr":"sum("}]}`, 400, "query 2")
	expect(`PUT /api/v1/plan/sets/a {"queries":[{"query":"up"}]}`, 400, "unknown field")
	expect(`PUT /api/v1/plan/sets/a {}`, 400, "must be like")
	expect(`PUT /api/v1/plan/sets/vouch-rules {"queries":[]}`, 400, "follows the rules")
	expect("DELETE /api/v1/plan/sets/vouch-rules", 400, "follows the rules")
	expect("GET /api/v1/plan/sets/a", 200, `{"queries":[{"expr":"sum(parcels)","step":"30s","range":"1h"}]}`)
	expect("GET /api/v1/plan", 200, `"active":`, `"rolling_out":`, `"backfilling":`)
	expect(`POST /api/v1/plan/explain {"queries":[{"expr":"sum(x)"},{"expr":"sum("}]}`, 200, `"source":"summary"`, `"source":"invalid"`)
	expect("DELETE /api/v1/plan/sets/a", 200, `{"version":`)
	expect("GET /api/v1/plan/sets/a", 404, "no set is named")
	expect("GET /api/v1/plan/sets", 200, `{"sets":[]}`)

	expect("POST /api/v1/producers/retire", 400, "required")
	expect("POST /api/v1/producers/retire producer=host-1", 200)
	expect("GET /api/v1/fleet?state=retired", 200, `"retired":1`, `"producers":[{"id":"host-1"`)
	expect("POST /internal/v1/batches junk", 400, "cannot read the batches")
	expect("POST /api/v1/write", 404, "gateway")
	expect("GET /api/v1/status/cluster", 200, `"replicas":1`, `"state":"ready"`)
	expect("GET /metrics", 200, `vouch_query_failures_total{reason="unplanned"} 1`)
	expect("GET /debug/pprof/goroutine?debug=1", 200, "goroutine profile")

	long := c.Query[0] + "/api/v1/query_range?query=time()&start=0&end=1000&step=1"
	plain, err := harness.Do(ctx, "GET", long, nil)
	harness.Must(t, err)
	if plain.ContentLength != int64(len(plain.Text)) || plain.Header.Get("Content-Encoding") != "" {
		t.Errorf("a reply of %d bytes has the headers %v", len(plain.Text), plain.Header)
	}
	zipped, err := harness.Do(ctx, "GET", long, nil, "Accept-Encoding", "br, gzip")
	harness.Must(t, err)
	unzip, err := gzip.NewReader(strings.NewReader(zipped.Text))
	harness.Must(t, err)
	text, err := io.ReadAll(unzip)
	harness.Must(t, err)
	harness.Must(t, lacks(string(text), `[1000,"1000"]]`, certified))
}

func TestAServerWithoutItsPeersRefuses(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--gateways", "0")
	_, err := c.Ask(0, "up")
	harness.Must(t, err)
	// Frozen peers accept connections and say nothing, so a forwarded query could hang on them.
	for _, name := range []string{"server-1", "server-2"} {
		harness.Must(t, syscall.Kill(c.Process(name).Pid, syscall.SIGSTOP))
	}
	harness.Eventually(t, func() error {
		reply, err := harness.Do(t.Context(), "GET", c.Query[0]+"/api/v1/query?query=up", nil)
		harness.Must(t, err)
		return lacks(reply.Status+reply.Text, "503", `"refused":"unavailable"`)
	})
	awaitValue(t, c, 0, 2, "1+1")
	ready, err := harness.Do(t.Context(), "GET", c.Query[0]+"/-/ready", nil)
	harness.Must(t, err)
	harness.Must(t, lacks(ready.Status+ready.Text, "503", "waiting for a majority"))

	harness.Must(t, syscall.Kill(c.Process("server-1").Pid, syscall.SIGCONT))
	harness.Eventually(t, func() error {
		_, err := c.Ask(0, "up")
		return err
	})
}

func TestACutOutlivesOneServersRestart(t *testing.T) {
	t.Parallel()
	c := harness.Up(t)
	at := time.Now().Add(-time.Minute).Unix()
	write := func(host string) {
		sample := harness.Sample{Labels: labels.FromStrings("__name__", "parcels", "instance", host), T: at * 1000, V: 1}
		harness.Must(t, harness.Write(t.Context(), c.Push[0], sample))
	}
	write("a")
	first, err := c.Ask(1, "sum(parcels)", "time", fmt.Sprint(at))
	harness.Must(t, err)
	write("b")

	pid := c.Process("server-1").Pid
	harness.Must(t, syscall.Kill(pid, syscall.SIGTERM)) // It leaves a checkpoint from after the cut.
	harness.Eventually(t, func() error { return lacks(fmt.Sprint(syscall.Kill(pid, 0)), syscall.ESRCH.Error()) })
	c.Restart("server-1")
	harness.Eventually(t, func() error { // Until then it passes every query on.
		ready, err := harness.Do(t.Context(), "GET", c.Query[1]+"/-/ready", nil)
		if err != nil {
			return err
		}
		return lacks(ready.Status, "200")
	})
	awaitValue(t, c, 1, 1, "sum(parcels)", "time", fmt.Sprint(at), "cut", first.Certificate.Cut)
}
