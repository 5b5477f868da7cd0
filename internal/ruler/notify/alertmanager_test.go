package notify

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/targetgroup"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"vouch/internal/query/reading"
	"vouch/internal/ruler/alert"
)

func alertmanagerAt(scheme string, address any) *alertmanager {
	text := fmt.Sprintf("alerting: {alertmanagers: [{scheme: %s, static_configs: [{targets: [%q]}]}]}", scheme, address)
	return alertmanagersOf(must(config.Load(text, quiet)), nil)[0]
}

func TestTargetsAndAlertsAreRelabelledAsInPrometheus(t *testing.T) {
	all := alertmanagersOf(must(config.Load(`
global: {external_labels: {site: north, team: all, __replica__: a}}
alerting:
  alert_relabel_configs: [{action: labeldrop, regex: __replica__}]
  alertmanagers:
    - path_prefix: am
      static_configs: [{targets: ["a:1", "a:2"]}, {targets: ["b:1"], labels: {retired: "yes"}}]
      relabel_configs:
        - {action: drop, source_labels: [retired], regex: "yes"}
        - {source_labels: [__address__], regex: "(.*):.*", target_label: __address__, replacement: "$1:9093"}
      alert_relabel_configs: [{action: drop, source_labels: [alertname], regex: Quiet}, {source_labels: [site], target_label: zone}]`, quiet)), nil)
	if len(all) != 1 || all[0].url.String() != "http://a:9093/am/api/v2/alerts" {
		t.Fatalf("the Alertmanagers are %+v", all)
	}
	_, keepsQuiet := all[0].labelsOf(labels.FromStrings("alertname", "Quiet"))
	sent, kept := all[0].labelsOf(labels.FromStrings("alertname", "A", "team", "db"))
	if keepsQuiet || !kept || sent.String() != `{alertname="A", site="north", team="db", zone="north"}` {
		t.Errorf("it keeps Quiet: %v, and %s: %v", keepsQuiet, sent, kept)
	}
}

// Only a reset shows that the kernel has given the post up too.
func TestAPostThatIsGivenUpIsNotLeftToTheKernel(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	to := alertmanagerAt("http", listener.Addr())
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	failed := make(chan error)
	go func() { failed <- to.post(ctx, must(newClient(to.cfg)), emptyPost) }()
	conn := must(listener.Accept())
	defer conn.Close()
	must(conn.Read(make([]byte, 1)))
	giveUp()
	if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) || <-failed == nil {
		t.Errorf("the connection ends with the error %v", err)
	}
}

// HTTP/2, which Alertmanager speaks over TLS, would keep the connection, with the post in it.
func TestAPostThatIsGivenUpTakesItsConnectionAlong(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	closed := make(chan struct{})
	endpoint := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		giveUp()
		<-r.Context().Done()
	}))
	endpoint.EnableHTTP2 = true
	endpoint.Config.ConnState = func(_ net.Conn, s http.ConnState) {
		if s == http.StateClosed {
			close(closed)
		}
	}
	endpoint.StartTLS()
	defer endpoint.Close()
	if alertmanagerAt("https", endpoint.Listener.Addr()).post(ctx, endpoint.Client(), emptyPost) == nil {
		t.Fatal("it was answered")
	}
	select {
	case <-closed:
	case <-time.After(time.Minute):
		t.Error("the connection stays open")
	}
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

type unreadyServer struct{}

func (unreadyServer) ReadLedger(func(*alert.Ledger, int64))            {}
func (unreadyServer) Unconfirmed() (time.Duration, bool)               { return time.Hour, false }
func (unreadyServer) NeverReady() bool                                 { return true }
func (unreadyServer) Asked(e *alert.Occurrence) (string, reading.Kind) { return e.Expr, reading.Gone }
func (unreadyServer) OwnAlerts() []alert.Alert                         { return nil }

func TestNotifyingBeginsWhenTheCAFileComes(t *testing.T) {
	posted := make(chan string, 100)
	endpoint := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			posted <- string(must(io.ReadAll(r.Body)))
		}
	}))
	defer endpoint.Close()
	ca := filepath.Join(t.TempDir(), "ca")
	text := fmt.Sprintf("alerting: {alertmanagers: [{scheme: https, tls_config: {ca_file: %q}, static_configs: [{targets: [%q]}]}]}", ca, endpoint.Listener.Addr())
	s := server{Notifier: New(Config{Server: unreadyServer{}, Logger: quiet})}
	s.Configure(must(config.Load(text, quiet)))
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { s.Run(ctx) })
	for !strings.Contains(s.mute(), "CA") && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	must(0, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: endpoint.Certificate().Raw}), 0o644))
	select {
	case body := <-posted:
		if !strings.Contains(body, "VouchRulesUnknown") {
			t.Errorf("it posts %s", body)
		}
	case <-ctx.Done():
		t.Errorf("it posts nothing, and says %q", s.mute())
	}
}

func TestOnlyAnAlertmanagersAnswerCountsAsADelivery(t *testing.T) {
	refusesAlerts := func(_ *http.Request, body string) int {
		if body == "[]" {
			return http.StatusOK
		}
		return http.StatusBadRequest
	}
	for name, c := range map[string]struct {
		answer    func(r *http.Request, body string) int
		says      string
		delivered bool
	}{
		"an invalid alert":                {refusesAlerts, `"invalid label set: invalid name \"a.b\""`, false},
		"a list that cannot be parsed":    {refusesAlerts, `{"code":400,"message":"parsing alerts body"}`, false},
		"a proxy that dislikes some text": {refusesAlerts, "<html>400 Bad Request</html>", false},
		"one that does not say why":       {refusesAlerts, "", false},
		"a port that wants TLS":           {func(*http.Request, string) int { return http.StatusBadRequest }, `"use TLS"`, false},
		"a redirect that drops the alerts": {func(r *http.Request, _ string) int {
			if r.URL.Path == "/moved" {
				return http.StatusOK
			}
			return http.StatusMovedPermanently
		}, "", false},
		"a redirect that keeps them": {func(r *http.Request, _ string) int {
			if r.URL.Path == "/moved" {
				return http.StatusOK
			}
			return http.StatusPermanentRedirect
		}, "", true},
	} {
		client := &http.Client{Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
			var body []byte
			if r.Body != nil {
				body = must(io.ReadAll(r.Body))
			}
			return &http.Response{StatusCode: c.answer(r, string(body)), Header: http.Header{"Location": {"/moved"}}, Body: io.NopCloser(strings.NewReader(c.says)), Request: r}, nil
		})}
		if err := alertmanagerAt("http", "nobody").post(t.Context(), client, []byte("[{}]")); (err == nil) != c.delivered {
			t.Errorf("%s: the outcome is %v", name, err)
		}
	}
}

// The oracle is Prometheus's own notifier.
func FuzzPagesGoWherePrometheusSendsThem(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		oneOf := func(options ...string) string { return options[rng.IntN(len(options))] }
		group := func(host string) string {
			return fmt.Sprintf(`{targets: ["%s:1", "%[1]s"], labels: {%s %s}}`, host, oneOf("", "__scheme__: https,", "__scheme__: http,"), oneOf("", "__alerts_path__: /own/alerts"))
		}
		cfg := must(config.Load(fmt.Sprintf("alerting: {alertmanagers: [{%s %s static_configs: [%s, %s], relabel_configs: [%s]}]}",
			oneOf("", "scheme: https,"), oneOf("", "path_prefix: am,", "path_prefix: /a/b/,"), group("a"), group("b"),
			oneOf("", "{target_label: __scheme__, replacement: https}", "{source_labels: [__alerts_path__], target_label: __alerts_path__, replacement: /x$1}",
				"{source_labels: [__scheme__], regex: https, action: keep}", "{source_labels: [__address__], regex: b, target_label: __address__, replacement: b/c}")), quiet))

		theirs := notifier.NewManager(&notifier.Options{}, model.UTF8Validation, quiet)
		must(0, theirs.ApplyConfig(cfg))
		targets := make(chan map[string][]*targetgroup.Group)
		var running sync.WaitGroup
		defer running.Wait()
		defer theirs.Stop()
		running.Go(func() { theirs.Run(targets) })
		for range 2 { // It takes the second once it has applied the first.
			targets <- map[string][]*targetgroup.Group{"config-0": cfg.AlertingConfig.AlertmanagerConfigs[0].ServiceDiscoveryConfigs[0].(discovery.StaticConfig)}
		}
		var got, want []string
		for _, u := range theirs.Alertmanagers() {
			want = append(want, u.String())
		}
		for _, to := range alertmanagersOf(cfg, nil) {
			got = append(got, to.url.String())
		}
		if !slices.Equal(got, want) {
			t.Errorf("seed %d: pages go to %q, want %q", seed, got, want)
		}
	})
}

func TestAnAddressThatRelabellingSpoilsIsReported(t *testing.T) {
	inWorld(t, func(w *world) {
		w.alerting = strings.Replace(oneAlertmanager, "static_configs", "relabel_configs: [{target_label: __address__, replacement: 'http://am'}], static_configs", 1)
		if says := w.start("a").mute(); !strings.Contains(says, "http://am") {
			t.Errorf("it says %q", says)
		}
	})
}
