package e2e_test

import (
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

const secureHosts = `count(up{job="tallowmere"})`

// A secure cluster has two hosts, and credentials for a third, "mine".
type secure struct {
	*harness.Cluster
	foreign string // the folder of another cluster's credentials
}

func TestASecureClusterGivesEachCallerOnlyItsDue(t *testing.T) {
	t.Parallel()
	c := secure{harness.Up(t, "--secure", "--hosts", "2"), t.TempDir()}
	certs(t, c.Credentials, "--hosts", "mine")
	certs(t, c.foreign, "--servers", "server-0=127.0.0.1")
	awaitValue(t, c.Cluster, 0, 2, secureHosts)
	t.Run("routes", c.testRoutes)
	t.Run("only members reach the log", c.testLog)
	t.Run("a host's batches", c.testBatches)
	t.Run("pushes", c.testPushes)
	t.Run("command line", c.testCommandLine)
	t.Run("commands through a gateway", c.testCommandsThroughAGateway)
	t.Run("credentials change without a restart", c.testRenewal)
	t.Run("a server recovers and refuses a revoked token", c.testRecovery)
}

func (c secure) as(t *testing.T, folder string) caller {
	return anonymous(t, c.Cluster).withToken(c.Credentials, folder)
}

func (c secure) wantWriters(t *testing.T, metric, want string) {
	t.Helper()
	c.as(t, "read").gets(200, "GET", c.Query[1]+"/api/v1/label/instance/values?match[]="+metric, nil, `"data":`+want)
}

func (c secure) testRoutes(t *testing.T) {
	nobody, reader := anonymous(t, c.Cluster), c.as(t, "read")
	token := strings.TrimPrefix(reader.authorization, "Bearer ")
	callers := map[string]caller{
		"read": reader, "write": c.as(t, "write"), "admin": c.as(t, "admin"), "host": c.as(t, "hosts/mine"),
		"gateway": c.as(t, "gateways/gateway-0"), "member": nobody.withCertificate(c.Credentials, "servers/server-1"),
		"basic": {t, nobody.tls, "Basic " + base64.StdEncoding.EncodeToString([]byte("grafana:"+token))},
	}
	unknown := map[string]caller{
		"nobody": nobody, "another cluster's admin": nobody.withToken(c.foreign, "admin"),
		"a reader who has promoted itself": {t, nobody.tls, "Bearer " + withClaimsOf(token, c.as(t, "admin").authorization)},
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
		"POST /api/v1/rules/files", "PUT /api/v1/rules/files/x", "DELETE /api/v1/rules/files/x", "POST /-/reload", "GET /debug/pprof/heap", "GET /api/v1/../../debug/pprof/heap")
	f("write gateway host member", c.Query[0], "POST /internal/v1/batches", "GET /internal/v1/cluster", "GET /internal/v1/plan?producer=mine")
	f("write gateway member", c.Query[0], "GET /internal/v1/plan?producer=host-0", "GET /internal/v1/plan")
	f("member", c.Query[0], "GET /internal/v1/store/0")
	delete(callers, "member")
	f("write gateway host", c.Push[0], "POST /api/v1/write", "POST /v1/metrics")
	f("read basic admin", c.Push[0], "GET /api/v1/query?query=up", "POST /api/v1/query_range", "GET /api/v1/plan", "POST /api/v1/plan/explain")
	f("admin", c.Push[0], "PUT /api/v1/plan/sets/x", "DELETE /api/v1/plan/sets/x", "POST /api/v1/producers/retire")
	reader.gets(200, "GET", c.Push[0]+"/api/v1/query?query=1", nil, `"certificate"`)

	if status, reply := callers["admin"].do("GET", c.Query[0]+"/api/v1/labels", nil, "Vouch-Forwarded", "1"); status != 403 {
		t.Errorf("a request that claims to be forwarded: %d %s", status, reply)
	}
	for _, base := range []string{c.Query[0], c.Push[0]} {
		nobody.gets(200, "GET", base+"/-/ready", nil)
		reader.gets(404, "GET", base+"/graph", nil)
		nobody.gets(400, "GET", strings.Replace(base, "https", "http", 1)+"/-/ready", nil, "HTTPS")
	}
}

// withClaimsOf keeps a token's header and signature.
func withClaimsOf(token, other string) string {
	fields := strings.Split(token, ".")
	fields[1] = strings.Split(other, ".")[1]
	return strings.Join(fields, ".")
}

func (c secure) testLog(t *testing.T) {
	nobody := anonymous(t, c.Cluster)
	outsiders := map[string]caller{
		"no certificate": nobody, "a gateway's": nobody.withCertificate(c.Credentials, "gateways/gateway-0"),
		"another cluster's": nobody.withCertificate(c.foreign, "servers/server-0"),
	}
	for _, port := range []int{c.Port + 200, c.Port + 201} {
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
}

func (c secure) testBatches(t *testing.T) {
	host, url := c.as(t, "hosts/mine"), c.Query[0]+"/internal/v1/batches"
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
	c.as(t, "write").gets(403, "POST", url, encode(batch.Retire, 0, "host-0", "host-0"), "admin token")

	mixed := slices.Concat(encode(batch.Push, 0, "host-0", "host-0"), encode(batch.Push, 0, "mine", "mine"), encode(batch.Push, 0, "mine", "host-0"))
	harness.Eventually(t, func() error {
		status, reply := host.do("POST", url, mixed)
		v, err := batch.DecodeVerdicts([]byte(reply))
		if err != nil || v[0].Outcome != batch.Invalid || v[1].Outcome != batch.Saved || v[2].Outcome != batch.Invalid {
			return fmt.Errorf("%d %+v %v", status, v, err)
		}
		return nil
	})
	c.wantWriters(t, "batched", `["mine"]`)
}

func (c secure) testPushes(t *testing.T) {
	url := c.Push[0] + "/api/v1/write"
	anonymous(t, c.Cluster).gets(401, "POST", url, remoteWrite("pushed", "nobody"))
	c.as(t, "read").gets(403, "POST", url, remoteWrite("pushed", "reader"))
	c.as(t, "hosts/mine").gets(400, "POST", url, remoteWrite("pushed", "host-0", "mine", ""), `not "host-0"`, `not ""`, "the rest is saved: ")
	c.as(t, "hosts/mine").gets(204, "POST", url, remoteWrite("own", "mine"))
	c.as(t, "write").gets(204, "POST", url, remoteWrite("pushed", "any"))
	c.wantWriters(t, "pushed", `["any","mine"]`)

	const otlp = `{"resourceMetrics":[{"resource":{"attributes":[{"key":"service.instance.id","value":{"stringValue":%q}}]},` +
		`"scopeMetrics":[{"metrics":[{"name":"otlp","gauge":{"dataPoints":[{"timeUnixNano":"%d","asInt":"1"}]}}]}]}]}`
	for instance, want := range map[string]int{"mine": 200, "host-0": 403} {
		body := fmt.Appendf(nil, otlp, instance, time.Now().UnixNano())
		if status, reply := c.as(t, "hosts/mine").do("POST", c.Push[0]+"/v1/metrics", body, "Content-Type", "application/json"); status != want {
			t.Errorf("OTLP for %s: %d %s", instance, status, reply)
		}
	}
	c.wantWriters(t, "otlp", `["mine"]`)
}

func (c secure) testCommandLine(t *testing.T) {
	refused := func(why string, args ...string) {
		t.Helper()
		if output, err := harness.Run(t, append([]string{harness.Vouch()}, args...)...); err == nil || lacks(output, why) != nil {
			t.Errorf("vouch %q: %v, %s", args, err, output)
		}
	}
	read, clear := filepath.Join(c.Credentials, "read"), "http://"+testkit.Address(c.Port)
	succeeds(t, c.Cluster, []string{"plan", "delete", "x", "--credentials", filepath.Join(c.Credentials, "admin")}, "has no set")
	succeeds(t, c.Cluster, []string{"status", "--credentials", read}, "server-2")
	refused("needs an admin token", "plan", "delete", "x", "--server", testkit.Address(c.Port), "--credentials", read)
	refused("--credentials", "status", "--server", c.Query[0])
	refused("never sent in the clear", "status", "--server", clear, "--credentials", read)
	refused("not one of the cluster's servers", "status", "--server", c.Push[0], "--credentials", filepath.Join(c.Credentials, "admin"))
	refused("unknown authority", "status", "--server", c.Query[0], "--credentials", filepath.Join(c.foreign, "admin"))
	refused("needs a token that writes", "collector", "--listen", "127.0.0.1:0", "--servers", c.Query[0], "--credentials", read)
	refused("not a server's", "server", "--dir", t.TempDir(), "--credentials", filepath.Join(c.Credentials, "gateways/gateway-0"))
	refused("another server's", "server", "--dir", t.TempDir(), "--name", "a", "--members", "a=10.0.0.1:9090,b=10.0.0.2:9090",
		"--credentials", filepath.Join(c.Credentials, "servers/server-0"))
	refused("stop the collector that uses it", "collector", "--servers", c.Query[0], "--dir", c.Process("host-0").Dir,
		"--config", filepath.Join(c.Process("host-0").Dir, "scrape.yml"), "--credentials", filepath.Join(c.Credentials, "hosts/host-0"))
}

func (c secure) testRenewal(t *testing.T) {
	nobody, reader, mine := anonymous(t, c.Cluster), c.as(t, "read"), c.as(t, "hosts/mine")
	member := nobody.withCertificate(c.Credentials, "servers/server-1")
	refuses := func(who caller, method, url, why string) {
		t.Helper()
		harness.Eventually(t, func() error {
			status, reply := who.do(method, url, nil)
			return lacks(fmt.Sprint(status, reply), "401", why)
		})
	}
	flags := []string{"--renew", "servers/*,gateways/*,hosts/*", "--valid-for", "90d"}
	for _, holder := range []string{"hosts/mine", "hosts/host-0", "gateways/gateway-0"} {
		flags = append(flags, "--revoke", filepath.Join(c.Credentials, holder, "token"))
	}
	certs(t, c.Credentials, flags...)
	for _, port := range []int{c.Port, c.Port + 100, c.Port + 200} {
		harness.Eventually(t, func() error {
			conn, err := tls.Dial("tcp", testkit.Address(port), member.tls)
			if err != nil {
				return err
			}
			defer conn.Close()
			if expires := conn.ConnectionState().PeerCertificates[0].NotAfter; time.Until(expires) > 90*24*time.Hour {
				return fmt.Errorf("port %d still shows the certificate that expires at %s", port, expires)
			}
			return nil
		})
	}
	for _, server := range c.Query {
		refuses(mine, "POST", server+"/internal/v1/batches", "revoked")
	}
	refuses(mine, "POST", c.Push[0]+"/api/v1/write", "revoked")

	// The gateway and the host go on, which they can do only with their new tokens.
	harness.Eventually(t, func() error {
		status, reply := c.as(t, "hosts/mine").do("POST", c.Push[0]+"/api/v1/write", remoteWrite("renewed", "mine"))
		return lacks(fmt.Sprint(status, reply), "204")
	})
	awaitValue(t, c.Cluster, 0, 2, fmt.Sprintf(`count(timestamp(up{job="tallowmere"}) > %d)`, time.Now().Unix()+1))
	reader.gets(200, "GET", c.Query[0]+"/metrics", nil, "\nvouch_credentials_expiry_timestamp_seconds ")

	certs(t, c.Credentials, "--hosts", "brief", "--valid-for", "1s")
	refuses(c.as(t, "hosts/brief"), "POST", c.Query[0]+"/internal/v1/batches", "expired")
	c.as(t, "hosts/brief").gets(503, "POST", c.Push[0]+"/api/v1/write", nil, "expired") // Its sender then keeps the samples.
}

func (c secure) testRecovery(t *testing.T) {
	c.Kill("server-2")
	harness.Must(t, os.RemoveAll(c.Process("server-2").Dir))
	certs(t, c.Credentials, "--revoke", filepath.Join(c.Credentials, "read/token"))
	c.Restart("server-2")
	awaitValue(t, c.Cluster, 2, 2, secureHosts)
	harness.Eventually(t, func() error {
		_, reply := anonymous(t, c.Cluster).do("GET", c.Query[2]+"/-/ready", nil)
		return lacks(reply, "ready\n")
	})
	awaitValue(t, c.Cluster, 2, 2, secureHosts)
	c.as(t, "read").gets(401, "GET", c.Query[2]+"/api/v1/labels", nil, "revoked")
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
