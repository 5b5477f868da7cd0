package e2e_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/batch"
	"vouch/internal/testkit"
	"vouch/tools/harness"
)

// A caller holds one folder of credentials, and uses them with nothing of Vouch's.
type caller struct {
	t             *testing.T
	tls           *tls.Config
	authorization string
}

func contentOf(t *testing.T, path ...string) []byte {
	content, err := os.ReadFile(filepath.Join(path...))
	harness.Must(t, err)
	return bytes.TrimSpace(content)
}

// anonymous trusts the cluster, and has nothing to show it.
func anonymous(t *testing.T, c *harness.Cluster) caller {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(contentOf(t, c.Credentials, "read", "ca.crt"))
	return caller{t: t, tls: &tls.Config{RootCAs: roots}}
}

func (c caller) withToken(folder ...string) caller {
	c.authorization = "Bearer " + string(contentOf(c.t, filepath.Join(folder...), "token"))
	return c
}

// withCertificate shows it whether or not the other end asks for one like it.
func (c caller) withCertificate(folder ...string) caller {
	dir := filepath.Join(folder...)
	cert, err := tls.X509KeyPair(contentOf(c.t, dir, "tls.crt"), contentOf(c.t, dir, "tls.key"))
	harness.Must(c.t, err)
	c.tls = c.tls.Clone()
	c.tls.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &cert, nil }
	return c
}

// do returns status 0 if there is no reply.
func (c caller) do(method, url string, body []byte, headers ...string) (status int, reply string) {
	req, err := http.NewRequestWithContext(c.t.Context(), method, url, bytes.NewReader(body))
	harness.Must(c.t, err)
	for pair := range slices.Chunk(append(headers, "Authorization", c.authorization), 2) {
		req.Header.Set(pair[0], pair[1])
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}, Timeout: harness.Patience}
	resp, err := client.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text)
}

func (c caller) gets(want int, method, url string, body []byte, parts ...string) string {
	c.t.Helper()
	status, reply := c.do(method, url, body)
	if status != want {
		c.t.Fatalf("%s %s: got %d %.300q, want %d", method, url, status, reply, want)
	}
	harness.Must(c.t, lacks(reply, parts...))
	return reply
}

// isHeardAt reports whether a port of the log says anything after the handshake.
func (c caller) isHeardAt(port int) bool {
	conn, err := tls.Dial("tcp", testkit.Address(port), c.tls)
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(harness.Patience))
	fmt.Fprint(conn, "hello\r\n\r\n")
	line, _ := bufio.NewReader(conn).ReadString('\n')
	return line != ""
}

func certs(t *testing.T, dir string, flags ...string) {
	t.Helper()
	if output, err := harness.Run(t, append([]string{harness.Vouch(), "certs", "--dir", dir}, flags...)...); err != nil {
		t.Fatal(err, output)
	}
}

func remoteWrite(metric string, instances ...string) []byte {
	write := prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{MetricFamilyName: metric, Help: "Pushed."}}}
	for _, instance := range instances {
		write.Timeseries = append(write.Timeseries, prompb.TimeSeries{
			Labels:  prompb.FromLabels(labels.FromStrings("__name__", metric, "instance", instance), nil),
			Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}},
		})
	}
	wire, _ := write.Marshal()
	return snappy.Encode(nil, wire)
}

func TestASecureClusterGivesEachCallerOnlyItsDue(t *testing.T) {
	t.Parallel()
	c, foreign := harness.Up(t, "--secure", "--hosts", "2"), t.TempDir()
	certs(t, c.Credentials, "--hosts", "mine")
	certs(t, foreign, "--servers", "server-0=127.0.0.1")
	const hosts = `count(up{job="tallowmere"})`
	awaitValue(t, c, 0, 2, hosts)
	as := func(t *testing.T, folder string) caller { return anonymous(t, c).withToken(c.Credentials, folder) }
	writers := func(t *testing.T, metric, want string) {
		t.Helper()
		as(t, "read").gets(200, "GET", c.Query[1]+"/api/v1/label/instance/values?match[]="+metric, nil, `"data":`+want)
	}

	t.Run("routes", func(t *testing.T) {
		nobody, reader := anonymous(t, c), as(t, "read")
		token := strings.TrimPrefix(reader.authorization, "Bearer ")
		callers := map[string]caller{
			"read": reader, "write": as(t, "write"), "admin": as(t, "admin"), "host": as(t, "hosts/mine"),
			"gateway": as(t, "gateways/gateway-0"), "member": nobody.withCertificate(c.Credentials, "servers/server-1"),
			"basic": {t, nobody.tls, "Basic " + base64.StdEncoding.EncodeToString([]byte("grafana:"+token))},
		}
		unknown := map[string]caller{
			"nobody": nobody, "another cluster's admin": nobody.withToken(foreign, "admin"),
			"a reader who has promoted itself": {t, nobody.tls, "Bearer admin" + strings.TrimPrefix(token, "read")},
		}
		f := func(allowed, base string, routes ...string) {
			t.Helper()
			for _, route := range routes {
				method, path, _ := strings.Cut(route, " ")
				for name, who := range callers {
					status, reply := who.do(method, base+path, nil)
					if may := slices.Contains(strings.Fields(allowed), name); may == (status == 403) || status == 0 || status == 401 && (may || name != "member") {
						t.Errorf("%s as %s: %d %.200s", route, name, status, reply)
					}
				}
				for name, who := range unknown {
					if status, reply := who.do(method, base+path, nil); status != 401 {
						t.Errorf("%s as %s: %d %.200s", route, name, status, reply)
					}
				}
			}
		}
		f("read basic admin member", c.Query[0], "GET /api/v1/query?query=up", "POST /api/v1/query_range", "POST /api/v1/series", "GET /api/v1/labels",
			"POST /api/v1/label/job/values", "GET /api/v1/metadata", "GET /api/v1/rules", "GET /api/v1/alerts", "GET /api/v1/plan",
			"POST /api/v1/plan/explain", "GET /api/v1/plan/sets", "GET /api/v1/fleet", "GET /api/v1/status/cluster", "GET /metrics")
		f("admin member", c.Query[0], "PUT /api/v1/plan/sets/x", "DELETE /api/v1/plan/sets/x", "POST /api/v1/producers/retire",
			"PUT /api/v1/rules/files/x", "DELETE /api/v1/rules/files/x", "POST /-/reload", "GET /debug/pprof/heap", "GET /api/v1/../../debug/pprof/heap")
		f("write gateway host member", c.Query[0], "POST /internal/v1/batches", "GET /internal/v1/cluster", "GET /internal/v1/plan?producer=mine")
		f("write gateway member", c.Query[0], "GET /internal/v1/plan?producer=host-0", "GET /internal/v1/plan")
		f("member", c.Query[0], "GET /internal/v1/store/0")
		delete(callers, "member")
		f("write gateway host", c.Push[0], "POST /api/v1/write", "POST /v1/metrics")

		if status, reply := callers["admin"].do("GET", c.Query[0]+"/api/v1/labels", nil, "Vouch-Forwarded", "1"); status != 403 {
			t.Errorf("a request that claims to be forwarded: %d %s", status, reply)
		}
		for _, base := range []string{c.Query[0], c.Push[0]} {
			nobody.gets(200, "GET", base+"/-/ready", nil)
			nobody.gets(400, "GET", strings.Replace(base, "https", "http", 1)+"/-/ready", nil, "HTTPS")
		}
	})

	t.Run("only members reach the log", func(t *testing.T) {
		nobody := anonymous(t, c)
		outsiders := map[string]caller{
			"no certificate": nobody, "a gateway's": nobody.withCertificate(c.Credentials, "gateways/gateway-0"),
			"another cluster's": nobody.withCertificate(foreign, "servers/server-0"),
		}
		for _, port := range []int{c.Port + 200, c.Port + 250} {
			if !nobody.withCertificate(c.Credentials, "servers/server-1").isHeardAt(port) {
				t.Errorf("port %d does not answer a member", port)
			}
			for name, who := range outsiders {
				if who.isHeardAt(port) {
					t.Errorf("port %d answers %s", port, name)
				}
			}
		}
		for name, who := range outsiders {
			if status, reply := who.do("GET", c.Query[0]+"/internal/v1/store/0", nil); status != 0 && status != 401 {
				t.Errorf("the store answers %s: %d %s", name, status, reply)
			}
		}
	})

	t.Run("a host's batches", func(t *testing.T) {
		host, url := as(t, "hosts/mine"), c.Query[0]+"/internal/v1/batches"
		encode := func(kind batch.Kind, epoch uint64, producer, instance string) []byte {
			b := batch.Batch{Producer: producer, Kind: kind, Epoch: epoch, Seq: 1}
			b.Samples.Add(labels.FromStrings("__name__", "batched", "instance", instance), []promql.FPoint{{T: time.Now().UnixMilli()}}, nil)
			return batch.AppendRequest(nil, [][]byte{b.AppendTo(nil)})
		}
		for kind := range batch.Retire + 1 {
			for _, victim := range []string{"host-0", ""} {
				host.gets(403, "POST", url, encode(kind, 1, victim, "host-0"), "writes only producer")
			}
		}
		as(t, "write").gets(403, "POST", url, encode(batch.Retire, 0, "host-0", "host-0"), "admin token")

		mixed := slices.Concat(encode(batch.Push, 0, "host-0", "host-0"), encode(batch.Push, 0, "mine", "mine"), encode(batch.Push, 0, "mine", "host-0"))
		harness.Eventually(t, func() error {
			status, reply := host.do("POST", url, mixed)
			v, err := batch.DecodeVerdicts([]byte(reply))
			if err != nil || v[0].Outcome != batch.Invalid || v[1].Outcome != batch.Saved || v[2].Outcome != batch.Invalid {
				return fmt.Errorf("%d %+v %v", status, v, err)
			}
			return nil
		})
		writers(t, "batched", `["mine"]`)
	})

	t.Run("pushes", func(t *testing.T) {
		url := c.Push[0] + "/api/v1/write"
		anonymous(t, c).gets(401, "POST", url, remoteWrite("pushed", "nobody"))
		as(t, "read").gets(403, "POST", url, remoteWrite("pushed", "reader"))
		as(t, "hosts/mine").gets(403, "POST", url, remoteWrite("pushed", "host-0", "mine", ""), `not "host-0"`, `not ""`, "the rest is saved")
		as(t, "hosts/mine").gets(204, "POST", url, remoteWrite("own", "mine"))
		as(t, "write").gets(204, "POST", url, remoteWrite("pushed", "any"))
		writers(t, "pushed", `["any","mine"]`)

		const otlp = `{"resourceMetrics":[{"resource":{"attributes":[{"key":"service.instance.id","value":{"stringValue":%q}}]},` +
			`"scopeMetrics":[{"metrics":[{"name":"otlp","gauge":{"dataPoints":[{"timeUnixNano":"%d","asInt":"1"}]}}]}]}]}`
		for instance, want := range map[string]int{"mine": 200, "host-0": 403} {
			body := fmt.Appendf(nil, otlp, instance, time.Now().UnixNano())
			if status, reply := as(t, "hosts/mine").do("POST", c.Push[0]+"/v1/metrics", body, "Content-Type", "application/json"); status != want {
				t.Errorf("OTLP for %s: %d %s", instance, status, reply)
			}
		}
		writers(t, "otlp", `["mine"]`)
	})

	t.Run("command line", func(t *testing.T) {
		refused := func(why string, args ...string) {
			t.Helper()
			if output, err := harness.Run(t, append([]string{harness.Vouch()}, args...)...); err == nil || lacks(output, why) != nil {
				t.Errorf("vouch %q: %v, %s", args, err, output)
			}
		}
		read, clear := filepath.Join(c.Credentials, "read"), "http://"+testkit.Address(c.Port)
		succeeds(t, c, []string{"plan", "delete", "x", "--credentials", filepath.Join(c.Credentials, "admin")}, "has no set")
		succeeds(t, c, []string{"status", "--credentials", read}, "server-2")
		refused("needs an admin token", "plan", "delete", "x", "--server", testkit.Address(c.Port), "--credentials", read)
		refused("--credentials", "status", "--server", c.Query[0])
		refused("never sent in the clear", "status", "--server", clear, "--credentials", read)
		refused("not one of the cluster's servers", "status", "--server", c.Push[0], "--credentials", read)
		refused("unknown authority", "status", "--server", c.Query[0], "--credentials", filepath.Join(foreign, "admin"))
		refused("needs a token that writes", "collector", "--listen", "127.0.0.1:0", "--servers", c.Query[0], "--credentials", read)
		refused("not a server's", "server", "--dir", t.TempDir(), "--credentials", filepath.Join(c.Credentials, "gateways/gateway-0"))
		refused("another server's", "server", "--dir", t.TempDir(), "--name", "a", "--members", "a=10.0.0.1:9090,b=10.0.0.2:9090",
			"--credentials", filepath.Join(c.Credentials, "servers/server-0"))
		refused("stop the collector that uses it", "collector", "--servers", c.Query[0], "--dir", c.Process("host-0").Dir,
			"--config", filepath.Join(c.Process("host-0").Dir, "scrape.yml"), "--credentials", filepath.Join(c.Credentials, "hosts/host-0"))
	})

	t.Run("a server recovers and refuses a revoked token", func(t *testing.T) {
		c.Kill("server-2")
		harness.Must(t, os.RemoveAll(c.Process("server-2").Dir))
		revoked := strings.Split(string(contentOf(t, c.Credentials, "read", "token")), ".")[1]
		harness.Must(t, os.WriteFile(filepath.Join(c.Credentials, "servers/server-2/revoked"), []byte(revoked+"\n"), 0o600))
		c.Restart("server-2")
		awaitValue(t, c, 2, 2, hosts)
		harness.Eventually(t, func() error {
			_, reply := anonymous(t, c).do("GET", c.Query[2]+"/-/ready", nil)
			return lacks(reply, "ready\n")
		})
		awaitValue(t, c, 2, 2, hosts)
		as(t, "read").gets(401, "GET", c.Query[2]+"/api/v1/labels", nil, "revoked")
	})
}

func TestPrometheusWritesWithATokenOverTLS(t *testing.T) {
	t.Parallel()
	prometheus := harness.Installed(t, "prometheus")
	c, address := harness.Up(t, "--secure", "--nodes", "1"), testkit.Address(testkit.Ports(t))
	certs(t, c.Credentials, "--hosts", "mine")
	config := fmt.Appendf(nil, "global: {scrape_interval: 1s}\nscrape_configs: [{job_name: self, static_configs: [{targets: [%q], labels: {instance: mine}}]}]\nremote_write:\n", address)
	for via, auth := range map[string]string{
		"bearer": "authorization: {credentials_file: DIR/write/token}",
		"basic":  "basic_auth: {username: any, password_file: DIR/hosts/mine/token}",
		"reader": "authorization: {credentials_file: DIR/read/token}",
	} {
		config = fmt.Appendf(config, `
  - url: %s/api/v1/write
    %s
    tls_config: {ca_file: DIR/write/ca.crt}
    queue_config: {batch_send_deadline: 200ms}
    write_relabel_configs: [{target_label: via, replacement: %s}]`, c.Push[0], auth, via)
	}
	p := harness.Start(t, prometheus, "--web.listen-address", address, "--storage.tsdb.path", t.TempDir(),
		"--config.file", harness.File(t, "prometheus.yml", strings.ReplaceAll(string(config), "DIR", c.Credentials)))
	awaitValue(t, c, 0, 2, `count(count_over_time(up{via=~"bearer|basic"}[1m]) >= 3)`)
	harness.Eventually(t, func() error { return lacks(p.Output(), "403 Forbidden", "this is a read token") })
	awaitValue(t, c, 0, 1, `absent(up{via="reader"})`)
}

func TestWithoutCredentialsANodeStaysOnLoopbackUnlessOpen(t *testing.T) {
	t.Parallel()
	port, credentials := testkit.Ports(t), t.TempDir()
	everywhere := fmt.Sprint(":", port)
	certs(t, credentials, "--hosts", "mine")
	for _, args := range [][]string{
		{"server", "--dir", t.TempDir(), "--listen", everywhere},
		{"server", "--dir", t.TempDir(), "--name", "a", "--members", "a=10.0.0.1:9090,b=10.0.0.2:9090"},
		{"collector", "--listen", "0.0.0.0" + everywhere},
		{"collector", "--listen", everywhere, "--servers", "https://127.0.0.1:1", "--credentials", filepath.Join(credentials, "hosts/mine")},
	} {
		if output, err := harness.Run(t, append([]string{harness.Vouch()}, args...)...); err == nil || lacks(output, "--credentials", "--open") != nil {
			t.Errorf("vouch %q: %v, %s", args, err, output)
		}
	}
	for _, args := range [][]string{{"server", "--dir", t.TempDir()}, {"collector"}} {
		node := harness.Start(t, slices.Concat([]string{harness.Vouch()}, args, []string{"--listen", everywhere, "--open"})...)
		harness.Eventually(t, func() error {
			_, err := harness.Do(t.Context(), "GET", "http://"+testkit.Address(port)+"/-/ready", nil)
			return err
		})
		node.Stop(syscall.SIGTERM)
	}
}
