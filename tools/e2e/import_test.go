package e2e_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// oldBlocks has promtool write six hours of three hosts from a time on. One has a hole, and one a counter that resets.
func oldBlocks(t *testing.T, from time.Time) string {
	var text strings.Builder
	for _, metric := range []string{"sorted_total", "queue"} {
		for host := range 3 {
			for i := range 6 * 120 {
				if host != 1 || i < 100 || i > 140 {
					fmt.Fprintf(&text, "%s{instance=\"old-%d\",job=\"sorter\"} %d %d\n", metric, host, i*(host+1)%1000, from.Unix()+int64(30*i+host))
				}
			}
		}
	}
	dir := t.TempDir()
	if output, err := harness.Run(t, harness.Installed(t, "promtool"), "tsdb", "create-blocks-from", "openmetrics", harness.File(t, "old.txt", text.String()+"# EOF\n"), dir); err != nil {
		t.Fatal(err, output)
	}
	return dir
}

func startPrometheus(t *testing.T, dir, config string) (*harness.Program, string) {
	address := testkit.Address(testkit.Ports(t))
	return harness.Start(t, harness.Installed(t, "prometheus"), "--web.listen-address", address, "--storage.tsdb.path", dir,
		"--config.file", harness.File(t, "prometheus.yml", config)), "http://" + address
}

// resultOf is the result of a query that has one.
func resultOf(t *testing.T, base, path string, params url.Values) (result []any) {
	t.Helper()
	harness.Eventually(t, func() error {
		reply, err := harness.Do(t.Context(), "GET", base+"/api/v1/"+path+"?"+params.Encode(), nil)
		var body struct{ Data struct{ Result []any } }
		if err != nil || json.Unmarshal([]byte(reply.Text), &body) != nil || len(body.Data.Result) == 0 {
			return fmt.Errorf("%s of %s: %v %.500s", params, base, err, reply.Text)
		}
		result = body.Data.Result
		return nil
	})
	return result
}

// A stallingFront stands before a server, and keeps an import from ending: a whole one is over in a tenth of a second.
// The first request after the import has written its bookmark is saved, but neither that nor any later one is answered.
type stallingFront struct {
	url, bookmark     string
	server            *httputil.ReverseProxy
	stalling, stalled atomic.Bool
	released          atomic.Bool // it names the real servers, so the next import goes to those
}

func startStallingFront(t *testing.T, server, bookmark string) *stallingFront {
	target, err := url.Parse(server)
	harness.Must(t, err)
	f := &stallingFront{bookmark: bookmark, server: httputil.NewSingleHostReverseProxy(target)}
	listener := httptest.NewUnstartedServer(f)
	f.url = "http://" + listener.Listener.Addr().String()
	listener.Start()
	t.Cleanup(listener.Close)
	return f
}

func (f *stallingFront) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, noBookmark := os.Stat(f.bookmark)
	switch {
	case r.URL.Path == "/internal/v1/cluster" && !f.released.Load():
		f.describeAsOnlyServer(w, r)
	case r.URL.Path == "/internal/v1/batches" && noBookmark == nil:
		if f.stalling.CompareAndSwap(false, true) {
			f.server.ServeHTTP(httptest.NewRecorder(), r)
			f.stalled.Store(true)
		}
		_, _ = io.Copy(io.Discard, r.Body) // Only then is the client's end noticed.
		<-r.Context().Done()
	default:
		f.server.ServeHTTP(w, r)
	}
}

func (f *stallingFront) describeAsOnlyServer(w http.ResponseWriter, r *http.Request) {
	reply := httptest.NewRecorder()
	r.Header.Del("Accept-Encoding")
	f.server.ServeHTTP(reply, r)
	var description map[string]any
	if err := json.Unmarshal(reply.Body.Bytes(), &description); err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	description["servers"] = []string{f.url}
	delete(description, "owners")
	maps.Copy(w.Header(), reply.Header())
	w.Header().Del("Content-Length")
	_ = json.NewEncoder(w).Encode(description) // It fails only if the client has gone.
}

func (f *stallingFront) hasStalled() error {
	if !f.stalled.Load() {
		return errors.New("the import has sent nothing since it wrote a bookmark")
	}
	return nil
}

func TestHistoryComesInFromPrometheusAndGoesOutByRemoteRead(t *testing.T) {
	t.Parallel()
	began := time.Now().Add(-10 * 24 * time.Hour).Truncate(time.Hour)
	dir := oldBlocks(t, began)
	source, sourceURL := startPrometheus(t, dir, jobs("recent", exporter(t))) // That is only in its write-ahead log.
	resultOf(t, sourceURL, "query", url.Values{"query": {"count_over_time(parcels[1m]) > 2"}})
	answersFrom := func(base string, first, last int64) (all []any) {
		for _, expr := range []string{"sum by (job) (queue)", "sum(resets(sorted_total[1h]))", `count_over_time(queue{instance="old-1"}[6h])`} {
			all = append(all, resultOf(t, base, "query_range", url.Values{
				"query": {expr}, "start": {fmt.Sprint(began.Unix() + first)}, "end": {fmt.Sprint(began.Unix() + last)}, "step": {"60"}, "min_coverage": {"0"},
			}))
		}
		return all
	}
	answers := func(base string) []any { return answersFrom(base, 15, 7*3600) }
	beforeHole := func(base string) []any { return answersFrom(base, 15, 45*60) }
	afterHole := func(base string) []any {
		return resultOf(t, base, "query_range", url.Values{
			"query": {"sum by (job) (queue)"}, "start": {fmt.Sprint(began.Unix() + 80*60)}, "end": {fmt.Sprint(began.Unix() + 355*60)}, "step": {"60"},
		})
	}
	want, wantWhole := answers(sourceURL), append(beforeHole(sourceURL), afterHole(sourceURL))
	source.Stop(syscall.SIGTERM)

	// Each shard is on only three of four servers, so every server has to read some from others.
	c, bookmark := harness.Up(t, "--nodes", "4", "--shards", "4"), filepath.Join(t.TempDir(), "bookmark")
	command := []string{"import", dir, "--bookmark", bookmark}
	front := startStallingFront(t, c.Query[0], bookmark)
	throughFront := append([]string{harness.Vouch(), "--server", front.url}, command...)
	interrupted := harness.Start(t, throughFront...)
	harness.Eventually(t, front.hasStalled)
	if code := interrupted.Stop(syscall.SIGKILL); code != -1 {
		t.Fatalf("the import ended by itself, with status %d", code)
	}
	harness.Must(t, lacks(interrupted.Output(), "0%: "))
	front.released.Store(true)
	output, err := harness.Run(t, throughFront...)
	harness.Must(t, errors.Join(err, lacks(output, "Carrying on from", "Imported")))
	if _, err := os.Stat(bookmark); err == nil {
		t.Error("the bookmark is still there")
	}
	succeeds(t, c, append(command, "--match", "queue"), "Imported 2119 samples")

	// A default read has the history on both sides of its hole, and warns of one across it.
	_, strict := startPrometheus(t, t.TempDir(), fmt.Sprintf("remote_read: [{url: %q, read_recent: true}]", c.Push[0]+"/api/v1/read"))
	if got := append(beforeHole(strict), afterHole(strict)); !reflect.DeepEqual(got, wantWhole) {
		t.Errorf("a default read gives\n%.1000v\nand Prometheus answered\n%.1000v", fmt.Sprint(got), fmt.Sprint(wantWhole))
	}
	across, err := harness.Do(t.Context(), "GET", fmt.Sprintf("%s/api/v1/query?query=queue[2h]&time=%d", strict, began.Unix()+2*3600), nil)
	harness.Must(t, err)
	harness.Must(t, lacks(across.Text, "some producers lack samples in that time (old-1)"))

	// The history has a hole, and the last target stopped with its Prometheus.
	_, reader := startPrometheus(t, t.TempDir(), fmt.Sprintf("remote_read: [{url: %q, read_recent: true}]", c.Push[0]+"/api/v1/read?min_coverage=0"))
	for _, base := range append(c.Query, reader) {
		if got := answers(base); !reflect.DeepEqual(got, want) {
			t.Errorf("%s answers\n%.1000v\nand Prometheus answered\n%.1000v", base, fmt.Sprint(got), fmt.Sprint(want))
		}
	}
	resultOf(t, reader, "query", url.Values{"query": {"count_over_time(parcels[1h]) > 2"}})

	// Hosts that ended without stale markers are named until they are retired, and the hole even then.
	if reply, err := harness.Do(t.Context(), "POST", c.Query[0]+"/api/v1/producers/retire?producer=old-0&producer=old-1&producer=old-2", nil); err != nil || reply.StatusCode != 200 {
		t.Fatal(err, reply.Text)
	}
	for after, named := range map[int64]int{3600: 1, 5 * 3600: 0} {
		if reply, err := c.Ask(0, "sum(queue)", "time", fmt.Sprint(began.Unix()+after)); err != nil || reply.Certificate.Producers.AbsentCount != named {
			t.Errorf("%d s in, want %d named: %v %s", after, named, err, reply.JSON)
		}
	}
}

func TestSummariesFollowAnImportBeneathLiveSeries(t *testing.T) {
	t.Parallel()
	const expr = "sum(queue)"
	dir, c := oldBlocks(t, time.Now().Add(-7*time.Hour)), harness.Up(t, "--nodes", "1", "--max-late", "10m", "--overdue", "10m", "--max-staleness", "10m")
	for host := range 3 {
		series := labels.FromStrings("__name__", "queue", "instance", fmt.Sprint("old-", host), "job", "sorter")
		harness.Must(t, harness.Write(t.Context(), c.Push[0], harness.Sample{Labels: series, T: time.Now().UnixMilli() - 30_000}, harness.Sample{Labels: series, T: time.Now().UnixMilli()}))
	}
	_, err := c.Server(0).PutSet(t.Context(), "queues", apiv1.Set{Queries: []apiv1.Declared{{Expr: expr, Step: apiv1.Duration(time.Minute), Range: apiv1.Duration(8 * time.Hour)}}})
	harness.Must(t, err)
	end := time.Now().Add(-2 * time.Minute).Truncate(time.Minute).Unix()
	points := func(source string) (text string) {
		harness.Eventually(t, func() error {
			reply, err := c.Ask(0, expr, "start", fmt.Sprint(end-7*3600), "end", fmt.Sprint(end), "step", "60", "source", source)
			if err == nil {
				text = reply.Data.Series.String()
			}
			return err
		})
		return text
	}
	before := points("summary")
	succeeds(t, c, []string{"import", dir, "--bookmark", filepath.Join(t.TempDir(), "bookmark")}, "Imported 4238 samples")
	if summary, exact := points("summary"), points("exact"); summary != exact || summary == before {
		t.Errorf("summaries give\n%.500s\nand raw samples\n%.500s", summary, exact)
	}
}

func TestAnImportLeavesOutWhatIsBeyondTheRetentionAndNeedsTheWriteToken(t *testing.T) {
	t.Parallel()
	dir, c := oldBlocks(t, time.Now().Add(-51*time.Hour)), harness.Up(t, "--nodes", "1", "--retention", "2d", "--secure")
	certs(t, c.Credentials, "--hosts", "old-0")
	command := []string{"import", dir, "--label", "site=north,job=other", "--bookmark", filepath.Join(t.TempDir(), "bookmark"), "--credentials"}
	if output, err := c.Vouch(append(command, filepath.Join(c.Credentials, "hosts/old-0"))...); err == nil || lacks(output, "needs the write token") != nil {
		t.Errorf("as a host: %v %s", err, output)
	}
	command = append(command, filepath.Join(c.Credentials, "write"))
	if output, err := c.Vouch(command...); err == nil || lacks(output, "beyond the cluster's --retention", "Imported") != nil {
		t.Errorf("without --from: %v %s", err, output)
	}
	awaitValue(t, c, 0, 3, `count(queue{site="north",job="sorter"})`, "time", fmt.Sprint(time.Now().Add(-46*time.Hour).Unix()))
	succeeds(t, c, append(command, "--from", fmt.Sprint(time.Now().Add(-47*time.Hour).Unix())), "Imported")
}

func TestAnImportThatAnArchiveCannotTakeInIsRefusedOrNamed(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "1")
	from := time.Now().Add(-70 * time.Hour).Truncate(time.Hour)
	blocks := oldBlocks(t, from)
	bring := func(flags ...string) (string, error) {
		return harness.Run(t, append([]string{harness.Vouch(), "import", blocks, "--server", c.Query[0], "--bookmark", filepath.Join(t.TempDir(), "bookmark")}, flags...)...)
	}
	want := func(expr string, texts ...string) (text string) {
		t.Helper()
		harness.Eventually(t, func() error {
			reply, err := c.Ask(1, expr, "time", fmt.Sprint(from.Add(5*time.Minute).Unix()))
			if err != nil {
				return err
			}
			text = string(reply.JSON)
			return lacks(text, texts...)
		})
		return text
	}
	if output, err := bring("--label", "site=north"); err != nil {
		t.Fatal(err, output)
	}
	harness.Must(t, c.Server(0).PutRules(t.Context(), "sites.yml",
		[]byte(`groups: [{name: g, interval: 5m, rules: [{record: hosts, expr: count by (site) (queue), labels: {vouch_retention: 400d}}]}]`)))
	harness.Eventually(t, func() error {
		if reply, err := c.Ask(0, "hosts", "time", fmt.Sprint(from.Add(5*time.Minute).Unix())); err != nil || reply.Certificate.Verifiable == nil {
			return fmt.Errorf("the step is not archived (%v)", err)
		}
		return nil
	})
	until := fmt.Sprint(from.Add(10 * time.Minute).Unix())
	_, err := harness.Do(t.Context(), "POST", c.Query[0]+"/api/v1/admin/tsdb/delete_series?"+url.Values{"match[]": {`queue{instance="old-0"}`}, "end": {until}}.Encode(), nil)
	harness.Must(t, err)

	again := []string{"--label", "site=north", "--label", "copy=2", "--until", until}
	if output, err := bring(again...); err == nil || lacks(output, `"hosts"`, "have been deleted", "--allow-gaps") != nil {
		t.Fatalf("an import into the site that has lost samples gives %v: %s", err, output)
	}
	want(`count(queue)`, `"2"]`)
	if output, err := bring("--label", "site=south", "--until", until); err != nil {
		t.Fatal(err, output)
	}
	const missed = `"id":"history that came after it was archived"`
	if reply := want(`sum(hosts)`, `"6"]`); strings.Contains(reply, missed) {
		t.Errorf("another site's import is named: %s", reply)
	}
	if output, err := bring(append(again, "--allow-gaps")...); err != nil {
		t.Fatal(err, output)
	}
	want(`count(queue)`, `"8"]`)
	want(`sum(hosts)`, `"6"]`, missed)
}

func TestAnImportOfAPairsOtherReplicaIsRefusedWhereItWouldCountTwice(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "1", "--nodes", "1")
	from := time.Now().Add(-30 * time.Hour)
	first, second := oldBlocks(t, from), oldBlocks(t, from.Add(5*time.Hour+11*time.Second))
	command := func(dir string, flags ...string) []string {
		return append([]string{"import", dir, "--bookmark", filepath.Join(t.TempDir(), "bookmark")}, flags...)
	}
	succeeds(t, c, command(first), "Imported")
	succeeds(t, c, command(first), "Imported")
	fails(t, c, command(second), "nothing is imported", "would count")
	succeeds(t, c, command(second, "--from", fmt.Sprint(from.Add(6*time.Hour).Unix())), "Imported")
	succeeds(t, c, command(second, "--label", "site=south"), "Imported")
	reply, err := c.Ask(0, `count_over_time(queue{instance="old-0",site=""}[2h])`, "time", fmt.Sprint(from.Add(7*time.Hour+20*time.Second).Unix()))
	harness.Must(t, errors.Join(err, lacks(string(reply.JSON), `"240"]`)))
}

func TestTheStatusNamesAnImportedMetricThatALiveHostLacks(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1", "--shards", "2")
	importInto(t, c, oldBlocks(t, time.Now().Add(-6*time.Hour-2*time.Minute)))
	harness.Eventually(t, func() error {
		live := harness.Sample{Labels: labels.FromStrings("__name__", "queue", "instance", "old-0", "job", "sorter"), T: time.Now().UnixMilli()}
		harness.Must(t, harness.Write(t.Context(), c.Push[0], live))
		status, err := c.Vouch("status")
		return errors.Join(err, lacks(status, "absent, as in sorted_total "))
	})
}
