package collector

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/collector/shardtest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// serve returns the address of a server that lasts as long as the test.
func serve(t *testing.T, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func target(t *testing.T, scrapes *atomic.Int64) string {
	return serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintf(w, "# HELP scrapes_total Scrapes.\n# TYPE scrapes_total counter\nscrapes_total %d\n", scrapes.Add(1))
	}))
}

func writeFile(t *testing.T, path, format string, args ...any) string {
	if err := os.WriteFile(path+".new", fmt.Appendf(nil, format, args...), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(path+".new", path); err != nil {
		t.Fatal(err)
	}
	return path
}

// start runs a collector until stop is called or the test ends.
func start(t *testing.T, cfg Config) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		if err := Run(ctx, cfg); err != nil {
			t.Error(err)
		}
	})
	stop = func() {
		cancel()
		wg.Wait()
	}
	t.Cleanup(stop)
	return stop
}

var eventually = testkit.Within(time.Minute)

// expectEveryScrape checks that a target's counter is saved as 1, 2, 3 and on. Its last scrape may have been cut off.
func expectEveryScrape(t *testing.T, cluster *shardtest.Cluster, series string, scrapes int64) {
	t.Helper()
	saved := cluster.Saved()[series].Floats
	for i, p := range saved {
		if p.F != float64(i+1) && !value.IsStaleNaN(p.F) {
			t.Fatalf("%s is saved as %v", series, saved)
		}
	}
	if int64(len(saved)) < scrapes-1 {
		t.Errorf("%d of %d scrapes of %s are saved", len(saved), scrapes, series)
	}
}

const fileJob = `
global: {scrape_interval: 1s, external_labels: {depot: d7, job: ignored}}
scrape_configs: [{job_name: j, file_sd_configs: [{files: [targets.yml], refresh_interval: 1s}]}]`

func TestScrapedTargetsAreSavedAndSignOffOnlyWhenRemoved(t *testing.T) {
	t.Parallel()
	var kept, removed atomic.Int64
	dir, cluster := t.TempDir(), shardtest.New(t, "host")
	const line = "- {targets: [%q], labels: {host: %s, instance: i}}\n"
	keptLine := fmt.Sprintf(line, target(t, &kept), "kept")
	writeFile(t, filepath.Join(dir, "targets.yml"), keptLine+line, target(t, &removed), "removed")
	stop := start(t, Config{
		Servers: []string{"http://" + serve(t, cluster)}, Dir: dir, ConfigFile: writeFile(t, filepath.Join(dir, "scrape.yml"), fileJob),
	})
	eventually(t, "both are live", func() bool {
		return cluster.Member("kept").State == rosterview.Live && cluster.Member("removed").State == rosterview.Live
	})

	writeFile(t, filepath.Join(dir, "targets.yml"), "%s", keptLine)
	eventually(t, "the removed one signs off", func() bool {
		return slices.ContainsFunc(cluster.Admitted(), func(a shardtest.Admission) bool { return a.Kind == batch.Retire && a.Producer == "removed" })
	})
	if state := cluster.Member("kept").State; state == rosterview.Retired {
		t.Errorf("the other is %v", state)
	}
	stop()
	for host, scrapes := range map[string]int64{"kept": kept.Load(), "removed": removed.Load()} {
		expectEveryScrape(t, cluster, fmt.Sprintf(`{__name__="scrapes_total", depot="d7", host=%q, instance="i", job="j"}`, host), scrapes)
		if state := cluster.Member(host).State; (state == rosterview.Retired) != (host == "removed") {
			t.Errorf("%s is %v", host, state)
		}
	}
	var described []string
	for _, a := range cluster.Admitted() {
		for _, m := range a.Metadata {
			described = append(described, m.Metric+" "+m.Type)
		}
	}
	if !slices.Contains(described, "scrapes_total counter") || !slices.Contains(described, "up gauge") {
		t.Errorf("the metadata is %q", described)
	}
}

func staticConfig(t *testing.T, cluster *shardtest.Cluster, interval, address string) Config {
	dir := t.TempDir()
	return Config{Servers: []string{"http://" + serve(t, cluster)}, Dir: dir, ConfigFile: writeFile(t, filepath.Join(dir, "scrape.yml"), `
scrape_configs: [{job_name: j, scrape_interval: %s, static_configs: [{targets: [%q], labels: {instance: i, host: h}}]}]`, interval, address)}
}

func TestOnlySigningOffLeavesStaleMarkers(t *testing.T) {
	t.Parallel()
	for _, signOff := range []bool{false, true} {
		var scrapes atomic.Int64
		cluster := shardtest.New(t, "instance")
		cfg := staticConfig(t, cluster, "1s", target(t, &scrapes))
		cfg.SignOff = signOff
		stop := start(t, cfg)
		eventually(t, "it is live", func() bool { return cluster.Member("i").State == rosterview.Live && len(cluster.Saved()) > 0 })
		stop()
		for name, series := range cluster.Saved() {
			if marked := value.IsStaleNaN(series.Floats[len(series.Floats)-1].F); marked != signOff {
				t.Errorf("with SignOff %v, %s is saved as %v", signOff, name, series.Floats)
			}
		}
		if state := cluster.Member("i").State; (state == rosterview.Retired) != signOff {
			t.Errorf("with SignOff %v, it is %v", signOff, state)
		}
	}
}

// With honor_labels, a target's up belongs to another producer than its series do.
func TestAFailingTargetDoesNotEndTheProducersThatItSpeaksFor(t *testing.T) {
	t.Parallel()
	var failing atomic.Bool
	address := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		if failing.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		}
		fmt.Fprintln(w, `x{instance="other"} 1`)
	}))
	dir, cluster := t.TempDir(), shardtest.New(t, "instance")
	const job = "scrape_configs: [{job_name: j, scrape_interval: 1s, honor_labels: true, static_configs: [{targets: [%q]}]}]"
	start(t, Config{Servers: []string{"http://" + serve(t, cluster)}, Dir: dir, ConfigFile: writeFile(t, filepath.Join(dir, "scrape.yml"), job, address)})
	eventually(t, "it is live", func() bool { return cluster.Member("other").State == rosterview.Live })
	failing.Store(true)
	eventually(t, "it is named", func() bool { return cluster.Named("other") == "failing" })
	failing.Store(false)
	since := time.Now().UnixMilli()
	eventually(t, "it is back", func() bool { return cluster.Member("other").Through > since })
	if state := cluster.Named("other"); state != "failing" {
		t.Errorf("afterwards, the failure is named as %q", state)
	}
}

// withClusterAway returns a configuration with one target, and the count of its scrapes.
func withClusterAway(t *testing.T) (Config, *shardtest.Cluster, *atomic.Int64) {
	scrapes := new(atomic.Int64)
	cluster := shardtest.New(t, "instance")
	cluster.SetFault(shardtest.Away)
	return staticConfig(t, cluster, "1s", target(t, scrapes)), cluster, scrapes
}

func TestScrapingStartsWithoutTheClusterAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	cfg, cluster, scrapes := withClusterAway(t)
	stop := start(t, cfg)
	eventually(t, "it scrapes", func() bool { return scrapes.Load() >= 3 })
	stop()

	cluster.SetFault(shardtest.None)
	stop = start(t, cfg)
	eventually(t, "it seals", func() bool {
		return slices.ContainsFunc(cluster.Admitted(), func(a shardtest.Admission) bool { return a.Kind == batch.Sequenced })
	})
	stop()
	expectEveryScrape(t, cluster, `{__name__="scrapes_total", host="h", instance="i", job="j"}`, scrapes.Load())
}

func TestAWrongGuessAtTheProducerLabelNeverReachesTheCluster(t *testing.T) {
	t.Parallel()
	var scrapes atomic.Int64
	cluster := shardtest.New(t, "host")
	cluster.SetFault(shardtest.Away)
	start(t, staticConfig(t, cluster, "1s", target(t, &scrapes)))
	eventually(t, "it scrapes", func() bool { return scrapes.Load() >= 2 })
	spooled := time.Now().UnixMilli()
	cluster.SetFault(shardtest.None)
	eventually(t, "the host is live", func() bool { return cluster.Member("h").State == rosterview.Live })
	eventually(t, "what was scraped by the guess is saved", func() bool {
		up := cluster.Saved()[`{__name__="up", host="h", instance="i", job="j"}`].Floats
		return len(up) > 0 && up[0].T < spooled
	})
	for _, a := range cluster.Admitted() {
		if a.Producer != "h" {
			t.Errorf("a batch came for producer %q", a.Producer)
		}
	}
}

func TestASlowTargetsSamplesNeverArriveUnderASeal(t *testing.T) {
	t.Parallel()
	cluster := shardtest.New(t, "instance")
	hanging := serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	start(t, staticConfig(t, cluster, "3s", hanging)) // so a scrape is in flight at every boundary
	eventually(t, "three scrapes have timed out", func() bool {
		return len(cluster.Saved()[`{__name__="up", host="h", instance="i", job="j"}`].Floats) >= 3
	})
	seal := batch.Never
	for _, a := range cluster.Admitted() {
		if len(a.Samples.Times) > 0 && slices.Min(a.Samples.Times) <= seal {
			t.Errorf("batch %d has samples at %v, under the seal %d", a.Seq, a.Samples.Times, seal)
		}
		seal = max(seal, a.Seal)
	}
}

func TestAGatewayIsReadyOnceItCanForward(t *testing.T) {
	t.Parallel()
	cluster := shardtest.New(t, "instance")
	cluster.SetFault(shardtest.Away)
	port := testkit.Ports(t)
	cfg := Config{Servers: []string{"http://" + serve(t, cluster)}, Listen: testkit.Address(port), Status: testkit.Address(port + 1)}
	start(t, cfg)
	status := func(resp *http.Response, err error) int {
		if err != nil {
			return 0
		}
		defer resp.Body.Close()
		return resp.StatusCode
	}
	ready := func() int { return status(http.Get("http://" + cfg.Listen + "/-/ready")) }
	eventually(t, "it says that it is not ready", func() bool { return ready() == http.StatusServiceUnavailable })
	eventually(t, "it is healthy", func() bool { return status(http.Get("http://"+cfg.Status+"/-/healthy")) == http.StatusOK })
	cluster.SetFault(shardtest.None)
	eventually(t, "it is ready", func() bool { return ready() == http.StatusOK })

	var wg sync.WaitGroup
	for host := range 50 {
		wg.Go(func() {
			wire, _ := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
				Labels:  []prompb.Label{{Name: "__name__", Value: "x"}, {Name: "instance", Value: fmt.Sprint(host)}},
				Samples: []prompb.Sample{{Timestamp: time.Now().Add(time.Duration(host%2) * time.Hour).UnixMilli()}},
			}}}).Marshal()
			got := status(http.Post("http://"+cfg.Listen+"/api/v1/write", "", bytes.NewReader(snappy.Encode(nil, wire))))
			if want := []int{http.StatusNoContent, http.StatusBadRequest}[host%2]; got != want {
				t.Errorf("host %d got %d, want %d", host, got, want)
			}
		})
	}
	wg.Wait()
	if saved := len(cluster.Saved()); saved != 25 {
		t.Errorf("%d series are saved", saved)
	}

	if got := status(http.Post("http://"+cfg.Status+"/api/v1/write", "", nil)); got != http.StatusNotFound {
		t.Errorf("a push to the status port got %d", got)
	}
	eventually(t, "its metrics say so", func() bool { // A reply is counted after it is sent.
		resp, err := http.Get("http://" + cfg.Status + "/metrics")
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		page, _ := io.ReadAll(resp.Body)
		return !slices.ContainsFunc([]string{`pushes_total{code="400"} 25`, `batches_total{outcome="decided"} 50`, "connected 1"},
			func(line string) bool { return !bytes.Contains(page, []byte("vouch_collector_"+line+"\n")) })
	})
}

func TestABadConfigurationSaysWhatToDo(t *testing.T) {
	servers := []string{"http://127.0.0.1:1"}
	for want, cfg := range map[string]Config{
		"nothing to do":        {Servers: servers},
		"name at least one":    {Listen: "127.0.0.1:0"},
		"is not a URL":         {Servers: []string{"localhost:9090"}, Listen: "127.0.0.1:0"},
		"folder for the spool": {Servers: servers, ConfigFile: "scrape.yml"},
		"scrape configuration": {Servers: servers, ConfigFile: "missing.yml", Dir: t.TempDir(), Listen: "127.0.0.1:0"},
	} {
		if err := Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// A full disk or a power cut would leave a file that is written in place empty.
func TestARestartDoesNotWriteTheProducerLabelAgain(t *testing.T) {
	t.Parallel()
	var scrapes atomic.Int64
	cfg := staticConfig(t, shardtest.New(t, "host"), "1s", target(t, &scrapes))
	path, written := writeFile(t, filepath.Join(cfg.Dir, labelFile), "host"), time.Unix(1e9, 0)
	if err := os.Chtimes(path, written, written); err != nil {
		t.Fatal(err)
	}
	start(t, cfg)
	eventually(t, "it scrapes", func() bool { return scrapes.Load() > 0 })
	if info, err := os.Stat(path); err != nil || !info.ModTime().Equal(written) {
		t.Errorf("it was written again: %v", err)
	}
}

func TestADamagedLabelFileDoesNotCostTheSpool(t *testing.T) {
	t.Parallel()
	var scrapes atomic.Int64
	cluster := shardtest.New(t, "instance")
	cluster.SetFault(shardtest.Away)
	cfg := staticConfig(t, cluster, "1s", target(t, &scrapes))
	stop := start(t, cfg)
	eventually(t, "it scrapes", func() bool { return scrapes.Load() >= 3 })
	stop()
	spooled := time.Now().UnixMilli()
	for _, file := range []string{labelFile, checkedLabelFile} {
		writeFile(t, filepath.Join(cfg.Dir, file), "instalce")
	}
	cluster.SetFault(shardtest.None)
	start(t, cfg)
	eventually(t, "the host is live", func() bool { return cluster.Member("i").State == rosterview.Live })
	if up := cluster.Saved()[`{__name__="up", host="h", instance="i", job="j"}`].Floats; len(up) == 0 || up[0].T > spooled {
		t.Errorf("nothing is saved from before %d: %v", spooled, up)
	}
}

func TestTheLabelOutlastsDamageToEitherOfItsFiles(t *testing.T) {
	for _, file := range []string{labelFile, checkedLabelFile} {
		dir := t.TempDir()
		if err := rememberLabel(dir, "host"); err != nil {
			t.Fatal(err)
		}
		text, _ := os.ReadFile(filepath.Join(dir, file))
		text[len(text)-1] ^= 1
		writeFile(t, filepath.Join(dir, file), "%s", text)
		if got := recallLabel(dir); got != "host" {
			t.Errorf("with %s damaged, the label is %q", file, got)
		}
	}
}

// A collector that starts without the cluster loses its scrapes until that is back, unless it has the right label.
func TestTheLabelOutlastsDamageToBothOfItsFiles(t *testing.T) {
	dir := t.TempDir()
	for _, label := range []string{"instance", "host"} {
		for at := range len(withChecksum(label)) {
			for _, plain := range []string{"X" + label[1:], ""} {
				checked := []byte(withChecksum(label))
				checked[at] ^= 1
				writeFile(t, filepath.Join(dir, checkedLabelFile), "%s", checked)
				writeFile(t, filepath.Join(dir, labelFile), "%s", plain)
				if got := recallLabel(dir); got != label {
					t.Errorf("with %q and %q, the label is %q", checked, plain, got)
				}
			}
		}
	}
	writeFile(t, filepath.Join(dir, checkedLabelFile), "%s", withChecksum("host")[:sumLength+2])
	writeFile(t, filepath.Join(dir, labelFile), "hos\xf4")
	if got := recallLabel(dir); got != "host" {
		t.Errorf("with one file cut short and a bit flipped in the other, the label is %q", got)
	}
}

func TestALabelThatAnOperatorHasWrittenIsTaken(t *testing.T) {
	dir := t.TempDir()
	writeFile(t, filepath.Join(dir, labelFile), "host\n")
	if got := recallLabel(dir); got != "host" {
		t.Errorf("the label is %q", got)
	}
}

func TestTheLabelOutlastsBothOfItsFilesBeingZeroed(t *testing.T) {
	recalled := func(label string) error {
		dir := t.TempDir()
		writeFile(t, filepath.Join(dir, checkedLabelFile), "%s", make([]byte, len(withChecksum(label))))
		writeFile(t, filepath.Join(dir, labelFile), "%s", make([]byte, len(label)))
		if got := cmp.Or(recallLabel(dir), "instance"); got != label {
			return fmt.Errorf("it goes by %q, and not by %q", got, label)
		}
		return nil
	}
	if err := recalled("instance"); err != nil {
		t.Error(err)
	}
}
