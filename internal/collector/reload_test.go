package collector

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/collector/shardtest"
	"vouch/tools/testkit"
)

func hasMarker(cluster *shardtest.Cluster, series string) bool {
	return slices.ContainsFunc(cluster.Saved()[series].Floats, func(p promql.FPoint) bool { return value.IsStaleNaN(p.F) })
}

// The library rolls such a scrape back, but remembers the series before the bad line as seen.
func TestAScrapeThatFailsHalfwayLacksAllOfItsSeries(t *testing.T) {
	t.Parallel()
	var broken atomic.Bool
	cluster := shardtest.New(t, "instance")
	start(t, staticConfig(t, cluster, "1s", serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintln(w, "x 1")
		if broken.Load() {
			fmt.Fprintln(w, "{ bad")
		}
	}))))
	const x = `{__name__="x", host="h", instance="i", job="j"}`
	eventually(t, "it is scraped", func() bool { return len(cluster.Saved()[x].Floats) > 0 })
	broken.Store(true)
	eventually(t, "it is failing", func() bool { return hasMarker(cluster, x) && cluster.Named("i") == "failing" })
}

func TestAJobCanBeDeletedWithItsCertificate(t *testing.T) {
	t.Parallel()
	secure := httptest.NewTLSServer(http.NotFoundHandler())
	secure.Close()
	dir, cluster := t.TempDir(), shardtest.New(t, "instance")
	ca := writeFile(t, filepath.Join(dir, "ca.crt"), "%s", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}))
	const job = `
global: {scrape_interval: 1s, external_labels: {__replica__: a}}
scrape_configs: [{job_name: %s, tls_config: {ca_file: %q}, static_configs: [{targets: [%q], labels: {instance: i}}]}]`
	address := target(t, new(atomic.Int64))
	cfg := Config{
		Servers: []string{"http://" + serve(t, cluster)}, Dir: dir, Status: testkit.Address(testkit.Ports(t)),
		ConfigFile: writeFile(t, filepath.Join(dir, "scrape.yml"), job, "old", ca, address),
	}
	start(t, cfg)
	const up = `{__name__="up", instance="i", job="old"}`
	eventually(t, "it is scraped, and saved without the replica label", func() bool { return len(cluster.Saved()[up].Floats) > 0 })

	if err := os.Remove(ca); err != nil {
		t.Fatal(err)
	}
	writeFile(t, cfg.ConfigFile, job, "new", "", address)
	resp, err := http.Post("http://"+cfg.Status+reloadPath, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		t.Fatalf("the reload got %s", resp.Status)
	}
	eventually(t, "the old job's series end", func() bool { return hasMarker(cluster, up) })
}
