package e2e_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"

	"vouch/internal/cli/importer"
	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
)

const dayMs = 24 * 3600_000

var staleMarker = math.Float64frombits(value.StaleNaN)

// A pastSeries has so many samples at an interval, and then a stale marker.
type pastSeries struct {
	labels              labels.Labels
	first, every, count int64
	float               func(i int64) float64
	histogram           func(i int64) *histogram.FloatHistogram // if float is nil
}

// writePast has Prometheus's own library make a block of some series.
func writePast(t testing.TB, dir string, all []pastSeries) {
	w, err := tsdb.NewBlockWriter(slog.New(slog.DiscardHandler), dir, 1000*dayMs)
	harness.Must(t, err)
	defer w.Close()
	for _, s := range all {
		var ref storage.SeriesRef
		to := w.Appender(t.Context())
		for i := int64(0); i < s.count && err == nil; i++ {
			if s.float != nil {
				ref, err = to.Append(ref, s.labels, s.first+i*s.every, s.float(i))
			} else {
				ref, err = to.AppendHistogram(ref, s.labels, s.first+i*s.every, nil, s.histogram(i))
			}
		}
		_, unmarked := to.Append(ref, s.labels, s.first+s.count*s.every, staleMarker)
		harness.Must(t, errors.Join(err, unmarked, to.Commit()))
	}
	_, err = w.Flush(t.Context())
	harness.Must(t, err)
}

// digestOf has, for each series in a folder of blocks, the count and a hash of its samples. It leaves out what chunks choose: empty buckets and hints at resets.
func digestOf(t testing.TB, dir string) map[string][2]uint64 {
	source, err := importer.Open(dir)
	harness.Must(t, err)
	defer source.Close()
	q, err := source.Querier(math.MinInt64, math.MaxInt64)
	harness.Must(t, err)
	defer q.Close()
	all := map[string][2]uint64{}
	var it chunkenc.Iterator
	set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchNotEqual, "__name__", ""))
	for set.Next() {
		var count uint64
		var bits []byte
		it = set.At().Iterator(it)
		for kind := it.Next(); kind != chunkenc.ValNone; kind, count = it.Next(), count+1 {
			bits = binary.AppendVarint(append(bits, byte(kind)), it.AtT())
			if kind == chunkenc.ValFloat {
				_, v := it.At()
				bits = binary.AppendUvarint(bits, math.Float64bits(v))
			} else {
				_, h := it.AtFloatHistogram(nil)
				h = h.Copy().Compact(0)
				bits = fmt.Appendf(bits, "%x %v", math.Float64bits(h.Sum), []any{h.CounterResetHint == histogram.GaugeType, h.Schema, h.Count, h.ZeroThreshold, h.ZeroCount,
					h.PositiveSpans, h.PositiveBuckets, h.NegativeSpans, h.NegativeBuckets, h.CustomValues})
			}
		}
		harness.Must(t, it.Err())
		all[set.At().Labels().String()] = [2]uint64{count, xxhash.Sum64(bits)}
	}
	harness.Must(t, set.Err())
	return all
}

func wantDigest(t testing.TB, dir string, want map[string][2]uint64) {
	t.Helper()
	got := digestOf(t, dir)
	for name := range want {
		if got[name] != want[name] {
			t.Fatalf("%s has the count and hash %v, want %v", name, got[name], want[name])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("there are %d series, want %d", len(got), len(want))
	}
}

// threeDays has every kind of sample. Its second day is more than the sockets between a server and an export can hold.
// Long labels make it so, since millions of samples take minutes under the race detector.
func threeDays(began int64) (all []pastSeries) {
	rng := rand.New(rand.NewPCG(1, 0))
	odd := []float64{math.NaN(), math.Inf(-1), math.Copysign(0, -1), math.SmallestNonzeroFloat64, math.Float64frombits(0x7ff8000000000123)}
	for name, s := range map[string]pastSeries{
		"plain":  {float: func(i int64) float64 { return float64(i % 1000) }},
		"odd":    {float: func(int64) float64 { return odd[rng.IntN(len(odd))] }},
		"gauges": {histogram: func(i int64) *histogram.FloatHistogram { return tsdbutil.GenerateTestGaugeFloatHistogram(i % 7) }},
		"custom": {histogram: func(i int64) *histogram.FloatHistogram {
			return tsdbutil.GenerateTestCustomBucketsFloatHistogram(i % 500)
		}},
		"growing": {histogram: func(i int64) *histogram.FloatHistogram {
			n := i%50 + 1
			return &histogram.FloatHistogram{Schema: int32(i / 50 % 3), Count: float64(n), Sum: 0.1 * float64(n),
				PositiveSpans: []histogram.Span{{Length: uint32(n)}}, PositiveBuckets: slices.Repeat([]float64{1}, int(n))}
		}},
	} {
		s.labels, s.first, s.every, s.count = labels.FromStrings("__name__", name, "instance", "steady", "Zone", "é|\n"), began, 60_000, 3*1440-1
		all = append(all, s)
	}
	for i := range 1500 {
		all = append(all, pastSeries{labels: labels.FromStrings("__name__", fmt.Sprint("bulk_", i%3), "instance", fmt.Sprint("10.0.0.", i/30, ":9100"), "k", fmt.Sprint(i%30), "pad", strings.Repeat("x", 8000)),
			first: began + dayMs, every: 15_000, count: 19, float: func(int64) float64 { return rng.NormFloat64() }})
	}
	return all
}

// A holdingFront passes requests on. It holds the first reply that is longer than a megabyte, between two of its frames or inside one.
type holdingFront struct {
	url           string
	held, release chan struct{}
	once          sync.Once
}

func startHoldingFront(t *testing.T, server string) *holdingFront {
	target, err := url.Parse(server)
	harness.Must(t, err)
	f, proxy := &holdingFront{held: make(chan struct{}), release: make(chan struct{})}, httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, 0)
	proxy.Transport = &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			err = conn.(*net.TCPConn).SetReadBuffer(256 << 10)
		}
		return conn, err
	}}
	proxy.ModifyResponse = func(resp *http.Response) error {
		resp.Body = &heldBody{ReadCloser: resp.Body, front: f, ctx: resp.Request.Context()}
		return nil
	}
	listener := httptest.NewServer(proxy)
	t.Cleanup(listener.Close)
	f.url = listener.URL
	return f
}

type heldBody struct {
	io.ReadCloser
	front *holdingFront
	ctx   context.Context
	read  int
}

func (b *heldBody) Read(p []byte) (int, error) {
	if b.read > 1<<20 {
		b.front.once.Do(func() {
			close(b.front.held)
			select {
			case <-b.front.release:
			case <-b.ctx.Done():
			}
		})
	}
	n, err := b.ReadCloser.Read(p)
	b.read += n
	return n, err
}

// startHeldExport returns once an export is in the middle of its large day. goOn lets it end, and returns its output and its status.
func startHeldExport(t *testing.T, server, dir string) (_ *harness.Program, goOn func() string) {
	front := startHoldingFront(t, server)
	export := harness.Start(t, harness.Vouch(), "export", dir, "--server", front.url)
	select {
	case <-front.held:
	case <-time.After(harness.Timeout):
		t.Fatal("no long reply has come: ", export.Output())
	}
	return export, func() string {
		close(front.release)
		harness.Eventually(t, func() error { return lacks(fmt.Sprint(export.Running(), export.Output()), "false") })
		return fmt.Sprint(export.Output(), "status ", export.Stop(syscall.SIGKILL))
	}
}

func importInto(t testing.TB, c *harness.Cluster, dir string) {
	output, err := c.Vouch("import", dir, "--bookmark", filepath.Join(t.TempDir(), "bookmark"))
	harness.Must(t, errors.Join(err, lacks(output, "Imported")))
}

func TestHistoryGoesOutAsBlocks(t *testing.T) {
	t.Parallel()
	began, source := (time.Now().UnixMilli()/dayMs-4)*dayMs, t.TempDir()
	writePast(t, source, threeDays(began))
	want := digestOf(t, source)
	// Each shard is on only three of four servers, and their memory makes the large day many pages.
	c := harness.Up(t, "--nodes", "4", "--shards", "4", "--memory", "512MiB")
	importInto(t, c, source)

	t.Run("Prometheus reads them, and an import gives the same bits", func(t *testing.T) {
		dir := t.TempDir()
		output, err := harness.Run(t, harness.Vouch(), "export", dir, "--server", c.Push[0])
		harness.Must(t, errors.Join(err, lacks(output, "Exported 51600 samples", "in 3 blocks")))
		wantDigest(t, dir, want)
		other, again := harness.Up(t, "--nodes", "1"), t.TempDir()
		importInto(t, other, dir)
		succeeds(t, other, []string{"export", again}, "in 3 blocks")
		wantDigest(t, again, want)
		testPrometheusReads(t, dir, began)
	})
	t.Run("an interrupt", func(t *testing.T) {
		dir := t.TempDir()
		for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
			export, _ := startHeldExport(t, c.Query[0], dir)
			output, _ := c.Vouch("export", dir)
			harness.Must(t, lacks(output, "another export"))
			harness.Eventually(t, func() error { return lacks(export.Output(), "%: ", "at block 2 of") })
			if status := export.Stop(signal); status == 0 || len(digestOf(t, dir)) != 5 {
				t.Fatalf("after %s, the status is %d, or the folder has more than the first day: %s", signal, status, export.Output())
			}
		}
		output, err := c.Vouch("export", dir, "--match", "plain")
		harness.Must(t, lacks(fmt.Sprint(output, err), "other arguments", "exit status 1"))
		succeeds(t, c, []string{"export", dir}, "Carrying on", "in 3 blocks")
		wantDigest(t, dir, want)
	})
	t.Run("a full disk", func(t *testing.T) { testExportToAFullDisk(t, c, want) })
	t.Run("a server dies", func(t *testing.T) {
		dir, key := t.TempDir(), apiv1.Hash("/api/v1/read")
		chosen := slices.MaxFunc(c.Query, func(a, b string) int {
			return cmp.Compare(apiv1.Weight(key, apiv1.Hash(a)), apiv1.Weight(key, apiv1.Hash(b)))
		})
		name := fmt.Sprint("server-", slices.Index(c.Query, chosen))
		_, goOn := startHeldExport(t, chosen, dir)
		c.Kill(name)
		c.Restart(name)
		harness.Must(t, lacks(goOn(), "broken off", "status 0"))
		wantDigest(t, dir, want)

		dir = t.TempDir() // A gateway most likely asks the same one, and then another.
		_, goOn = startHeldExport(t, c.Push[0], dir)
		c.Kill(name)
		harness.Must(t, lacks(goOn(), "status 0"))
		wantDigest(t, dir, want)
		c.Restart(name)
	})
	t.Run("a deletion", func(t *testing.T) {
		dir := t.TempDir()
		succeeds(t, c, []string{"status", "--wait", "1m"})
		_, goOn := startHeldExport(t, c.Query[0], dir)
		reply, err := harness.Do(t.Context(), "POST", c.Query[1]+"/api/v1/admin/tsdb/delete_series?match[]="+url.QueryEscape(`{k=~"0|29"}`), nil)
		harness.Must(t, errors.Join(err, lacks(fmt.Sprint(reply.StatusCode, reply.Text), "204")))
		harness.Must(t, lacks(goOn(), "broken off", "again, since some of its samples were deleted", "status 0"))
		maps.DeleteFunc(want, func(name string, _ [2]uint64) bool {
			return strings.Contains(name, `k="0"`) || strings.Contains(name, `k="29"`)
		})
		wantDigest(t, dir, want)
	})
}

func testPrometheusReads(t *testing.T, dir string, began int64) {
	promtool := harness.Installed(t, "promtool")
	output, err := harness.Run(t, promtool, "tsdb", "analyze", dir)
	harness.Must(t, errors.Join(err, lacks(output, "Series: 5")))
	harness.Must(t, os.Mkdir(filepath.Join(dir, "wal"), 0o700)) // An old promtool dumps no folder without.
	output, err = harness.Run(t, promtool, "tsdb", "dump", "--match", "plain", dir)
	harness.Must(t, errors.Join(err, lacks(output, fmt.Sprint("} 999 ", began+3999*60_000))))
	_, base := startPrometheus(t, dir, "")
	for expr, want := range map[string]string{
		`sum(count_over_time({__name__="bulk_1"}[3d]))`: fmt.Sprint(500 * 19),
		`histogram_count(growing offset 1d)`:            "30",
		`absent(plain) + absent(growing)`:               "2", // Their stale markers are there.
	} {
		got := resultOf(t, base, "query", url.Values{"query": {expr}, "time": {fmt.Sprint((began+3*dayMs)/1000 - 1)}})
		harness.Must(t, lacks(fmt.Sprint(got), " "+want+"]"))
	}
}

// testExportToAFullDisk has room for the first block and a part of the second, and makes more once the export has failed.
func testExportToAFullDisk(t *testing.T, c *harness.Cluster, want map[string][2]uint64) {
	disk, copied := t.TempDir(), t.TempDir()
	unshare := []string{"unshare", "--mount"}
	if os.Geteuid() != 0 {
		unshare = append(unshare, "--map-root-user")
	}
	if output, err := harness.Run(t, append(unshare, "mount", "-t", "tmpfs", "tmpfs", disk)...); err != nil {
		harness.Skip(t, "cannot mount a small disk: %v %s", err, output)
	}
	const script = `mount -t tmpfs -o size=70m tmpfs "$1" && ! "$0" export "$1" --server "$3" && ls "$1"/*/meta.json | wc -l &&
		mount -o remount,size=200m "$1" && "$0" export "$1" --server "$3" && cp -r "$1"/. "$2"`
	output, err := harness.Run(t, append(unshare, "sh", "-c", script, harness.Vouch(), disk, copied, c.Query[0])...)
	harness.Must(t, errors.Join(err, lacks(output, "no space left on device", "carries on\n1\nCarrying on", "in 3 blocks")))
	wantDigest(t, copied, want)
}

// Two replicas send ten minutes of two teams' hosts, one of which misses a minute.
func TestAnExportCountsAPairOnceListsGapsAndKeepsToItsTeam(t *testing.T) {
	t.Parallel()
	c := shared{secure{Cluster: harness.Up(t, "--secure", "--nodes", "1", "--shards", "2")}}
	certs(t, c.Credentials, "--teams", "ours,zebra")
	began := time.Now().Add(-15 * time.Minute).Truncate(time.Minute).UnixMilli()
	for _, team := range []string{"ours", "zebra"} {
		harness.Eventually(t, func() error {
			return lacks(c.vouch(t, "admin", "teams", "set", team, fmt.Sprintf(`{team=%q}`, team)), noError)
		})
	}
	for turn := range int64(40) {
		for offset, replica := range []string{"a", "b"} {
			var write prompb.WriteRequest
			for _, team := range []string{"ours", "zebra"} {
				for _, name := range []string{"up", "parcels"} {
					if team == "ours" || turn < 20 || turn > 23 {
						series := labels.FromStrings("__name__", name, "__replica__", replica, "instance", team+"-host", "job", "j", "team", team)
						write.Timeseries = append(write.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(series, nil), Samples: []prompb.Sample{{Timestamp: began + turn*15_000 + int64(offset)*4000, Value: 1}}})
					}
				}
			}
			body, _ := write.Marshal()
			c.as(t, "write").gets(204, "POST", c.Push[0]+"/api/v1/write", snappy.Encode(nil, body))
		}
	}
	rules := harness.File(t, "rules.yml", `groups: [{name: g, interval: 1m, rules: [{record: 'all:parcels', expr: 'sum(parcels)'}]}]`)
	harness.Must(t, lacks(c.vouch(t, "teams/ours/admin", "rules", "apply", rules), noError))
	export := func(holder, dir string, more ...string) string {
		argv := []string{harness.Vouch(), "export", dir, "--until", fmt.Sprint(began/1000 + 38*15 - 1), "--server", c.Query[0], "--credentials", filepath.Join(c.Credentials, holder)}
		output, err := harness.Run(t, append(argv, more...)...)
		return fmt.Sprint(output, " error: ", err)
	}
	counts := func(dir string) (all []string) {
		for name, digest := range digestOf(t, dir) {
			all = append(all, fmt.Sprint(name, digest[0]))
		}
		slices.Sort(all)
		return all
	}

	ours, all := t.TempDir(), t.TempDir()
	harness.Must(t, lacks(export("teams/ours/read", ours), noError))
	if got, want := strings.Join(counts(ours), " "), `{__name__="all:parcels", team="ours"}10 {__name__="parcels", instance="ours-host", job="j", team="ours"}38 `+
		`{__name__="up", instance="ours-host", job="j", team="ours"}38`; got != want {
		t.Errorf("the team's export has %s, want %s", got, want)
	}
	harness.Must(t, lacks(export("teams/ours/read", t.TempDir(), "--match", `{__name__!="",__sent__=""}`), "Exported 76 samples", noError))
	harness.Must(t, lacks(export("read", ours), "credentials that see", "exit status 1"))
	harness.Must(t, lacks(export("teams/ours/read", t.TempDir(), "--match", `{team="zebra"}`), "no samples", noError))
	harness.Must(t, lacks(export("write", t.TempDir()), "needs a read", "exit status 1"))
	for range 2 {
		harness.Must(t, lacks(export("read", all), "Gap from", `"zebra-host" (gap)`, "--allow-gaps", "exit status 1"))
	}
	harness.Must(t, lacks(export("read", all, "--allow-gaps"), "Gap from", noError))
	harness.Must(t, lacks(fmt.Sprint(counts(all)), `{__name__="parcels", instance="zebra-host", job="j", team="zebra"}34`))

	// At one sample a second, a minute's worth is saved up. The first block overdraws that, and the next must wait.
	harness.Must(t, lacks(c.vouch(t, "admin", "teams", "set", "zebra", "--max-exact-samples", "1"), noError))
	slow := t.TempDir()
	limited := harness.Start(t, harness.Vouch(), "export", slow, "--allow-gaps", "--block-length", "5m", "--server", c.Push[0], "--credentials", filepath.Join(c.Credentials, "teams/zebra/read"))
	harness.Eventually(t, func() error { return lacks(limited.Output(), "Trying again", "--max-exact-samples") })
	if blocks, _ := filepath.Glob(filepath.Join(slow, "*", "meta.json")); len(blocks) != 1 {
		t.Errorf("within its limit, the team has got %d blocks", len(blocks))
	}
	harness.Must(t, lacks(c.vouch(t, "admin", "teams", "set", "zebra", "--max-exact-samples", "0"), noError))
	harness.Eventually(t, func() error { return lacks(limited.Output(), "Exported ") })
}
