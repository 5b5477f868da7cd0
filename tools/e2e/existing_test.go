package e2e_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"

	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// These tests are of what people have before they come to Vouch.

const ruleObject = `apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {name: cluster}
spec:
  groups:
  - name: g
    rules:
    - {alert: Down, expr: up == 0, for: 5m}
`

func (c shared) testSync(t *testing.T) {
	first, second := harness.File(t, "alerts.yml", ruleObject), harness.File(t, "alerts.yml", strings.Replace(ruleObject, "5m", "1m", 1))
	extra := harness.File(t, "extra.yml", "groups: [{name: h, rules: [{record: extra, expr: up}]}]")
	c.prints(t, "admin", []string{"rules", "sync", first, extra}, "0 changed, 0 removed", noError)
	for _, left := range []string{"", "{apiVersion: v1, kind: List, items: []}"} { // by a kubectl that has failed
		c.prints(t, "admin", []string{"rules", "sync", harness.File(t, "all.yml", left)}, "nothing was changed")
		c.prints(t, "admin", []string{"rules", "sync", harness.File(t, "alerts.yml", left), extra}, "nothing was changed")
	}
	changes := []string{"Down is changed\n  - for: 5m\n  + for: 1m\n", "extra is removed", "0 rules added, 1 changed, 1 removed"}
	c.prints(t, "admin", []string{"rules", "diff", second}, changes...)
	c.prints(t, "admin", []string{"rules", "sync", second}, noError)
	c.prints(t, "admin", []string{"rules", "diff", second}, "0 rules added, 0 changed, 0 removed")
	c.prints(t, "teams/ours/read", []string{"rules", "diff", second}, "1 rule added, 0 changed, 3 removed")
}

// exportByGRPC starts a gateway. The function that it returns exports a gauge for each instance, and gives the reply.
func exportByGRPC(t *testing.T, security credentials.TransportCredentials, flags ...string) func(authorization string, instances ...string) string {
	port := testkit.Ports(t)
	harness.Start(t, append([]string{harness.Vouch(), "collector", "--listen", testkit.Address(port), "--otlp-grpc", testkit.Address(port + 1)}, flags...)...)
	conn, err := grpc.NewClient(testkit.Address(port+1), grpc.WithTransportCredentials(security))
	harness.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	return func(authorization string, instances ...string) string {
		request := pmetricotlp.NewExportRequest()
		for _, instance := range instances {
			resource := request.Metrics().ResourceMetrics().AppendEmpty()
			resource.Resource().Attributes().PutStr("service.instance.id", instance)
			metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
			metric.SetName("by.grpc")
			point := metric.SetEmptyGauge().DataPoints().AppendEmpty()
			point.SetTimestamp(pcommon.NewTimestampFromTime(time.Now()))
			point.SetIntValue(7)
		}
		var options []grpc.CallOption
		if len(instances) > 1 {
			options = append(options, grpc.UseCompressor(gzip.Name))
		}
		headers := append([]string{"authorization"}, strings.Split(authorization, "\n")...) // Further lines are names and values.
		reply, err := pmetricotlp.NewGRPCClient(conn).Export(metadata.AppendToOutgoingContext(t.Context(), headers...), request, options...)
		if err != nil {
			return err.Error()
		}
		return fmt.Sprint("rejected ", reply.PartialSuccess().RejectedDataPoints())
	}
}

func (c shared) testGRPC(t *testing.T) {
	certs(t, c.Credentials, "--hosts", "mine")
	host := c.as(t, "hosts/mine")
	export := exportByGRPC(t, credentials.NewTLS(host.tls), "--servers", c.Query[0], "--credentials", filepath.Join(c.Credentials, "gateways/gateway-0"))
	harness.Eventually(t, func() error { return lacks(export(host.authorization, "mine"), "rejected 0") })
	c.await(t, "read", "by_grpc # min_coverage=0", `"instance":"mine"`, `"7"]`)
	harness.Eventually(t, func() error { return lacks(export(host.authorization, "mine", "other"), "rejected 1") })
	harness.Must(t, lacks(export(host.authorization, "other"), "PermissionDenied", "writes only producer"))
	harness.Must(t, lacks(export("", "mine"), "Unauthenticated"))
	harness.Must(t, lacks(export(c.as(t, "teams/zebra/write").authorization, strings.Repeat("x", 33<<20)), "ResourceExhausted", "too large"))
	c.await(t, "teams/zebra/read", "unheard_of # min_coverage=0", "a push that was too large")
	c.await(t, "teams/ours/read", "unheard_of", `"absent_count":0`)
	harness.Must(t, lacks(export(c.as(t, "teams/ours/write").authorization, "mine"), "PermissionDenied", "only team ours"))
	tenant := c.as(t, "write").authorization + "\nx-scope-orgid\n"
	harness.Must(t, lacks(export(tenant+"ours", "of-tenant"), "rejected 0"))
	c.await(t, "read", `by_grpc{instance="of-tenant"} # min_coverage=0`, `"team":"ours"`)
	harness.Must(t, lacks(export(tenant+"nobody", "mine"), "Unavailable", "knows no team"))
}

func TestAnExportByGRPCIsToBeSentAgainWhileTheClusterIsAway(t *testing.T) {
	t.Parallel()
	export := exportByGRPC(t, insecure.NewCredentials(), "--servers", "http://"+testkit.Address(testkit.Ports(t)))
	harness.Eventually(t, func() error { return lacks(export("", "a"), "Unavailable", "has not been reached yet") })
}

func TestPrometheusClientsLearnTheSettings(t *testing.T) {
	t.Parallel()
	config := harness.File(t, "prometheus.yml", "global: {scrape_interval: 20s, external_labels: {site: north}}")
	c := harness.Up(t, "--nodes", "1", "--shards", "1", "--retention", "30d", "--alerting-config", config)
	api := promClient(t, c.Push[0])
	harness.Eventually(t, func() error { return writeNew(t, c, "one") })
	harness.Eventually(t, func() error {
		settings, _ := api.Config(t.Context())
		flags, _ := api.Flags(t.Context())
		tsdb, _ := api.TSDB(t.Context())
		return lacks(fmt.Sprintf("%s %s %+v", settings.YAML, flags, tsdb), "scrape_interval: 20s", "site: north", "storage.tsdb.retention.time:30d", "NumSeries:1 ", "{Name:instance=new Value:1}")
	})
}
