package alerts_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/common/model"

	"vouch/internal/cli/client"
	"vouch/tools/harness"
)

// The old site has one node exporter that is found by DNS and one by HTTP, and a sorter that the test can break.
// Two CPUs of each are kept, so that the test costs the same on every machine.
const (
	oldPrometheus = "http://10.0.0.8:9090"
	oldConfig     = `
global: {scrape_interval: %s, evaluation_interval: %[1]s, external_labels: {site: north}}
rule_files: [rules/*.yml]
alerting: {alertmanagers: [{static_configs: [{targets: [%q]}]}]}
scrape_configs:
  - job_name: node
    dns_sd_configs: [{names: [nodes.example.com.], type: A, port: 9100, refresh_interval: 5s}]
    http_sd_configs: [{url: "http://10.0.0.9:8000/targets", refresh_interval: 5s}]
    metric_relabel_configs: [{source_labels: [cpu], regex: "[2-9]|..+", action: drop}]
  - job_name: sorter
    static_configs: [{targets: ["10.0.0.9:8000"]}]
`
	oldRules = `
groups:
  - name: site
    interval: %s
    rules:
      - record: instance:memory:bytes
        expr: max by (instance) (node_memory_MemTotal_bytes)
      - record: job:memory:bytes # It has no instance, so Prometheus sends it as a producer of its own.
        expr: sum by (job) (node_memory_MemTotal_bytes)
      - alert: MemoryWasAdded # It needs both the history and new samples, and fires all through the move.
        expr: max_over_time(node_memory_MemTotal_bytes[1h]) > 1.02 * max_over_time(node_memory_MemTotal_bytes[3h] offset 20h)
        for: 2s
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} now has {{ $value | humanize1024 }}B"}
      - alert: NoMemory
        expr: instance:memory:bytes < 1
      - alert: SorterDown
        expr: up{job="sorter"} == 0
        for: 2s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is down"}
`
	historyInterval = 15 * time.Second
)

var (
	nodes  = []string{"10.0.0.11:9100", "10.0.0.12:9100"}
	panels = []string{
		`sum by (instance) (rate(node_cpu_seconds_total{mode="idle"}[5m]))`,
		`1 - node_memory_MemFree_bytes / node_memory_MemTotal_bytes`,
		`avg(max_over_time(node_load1[10m]))`,
		`sum(increase(node_cpu_seconds_total{mode="idle"}[6h]))`,
		`count_over_time(node_load1[1h])`,
		`count by (job) ({__name__=~"node_.+"})`,
	}
)

// TestMovingOverByTheGuide runs the commands of docs/moving.md, as they stand there. With -long, it scrapes every 15 s.
func TestMovingOverByTheGuide(t *testing.T) {
	if !ownNetwork(t, "curl", "prometheus", "promtool", "prometheus-node-exporter", "prometheus-alertmanager") {
		return
	}
	s := startOldSite(t)
	for _, node := range nodes {
		s.pager.await(t, "firing MemoryWasAdded  "+node)
	}
	drillBefore, alertsBefore, upBefore := s.drill(), s.alerts(false), s.targets(oldPrometheus, s.history)
	pagedBefore := len(s.pager.all())

	s.follow(1)
	s.follow(2)
	harness.Must(t, os.CopyFS(filepath.Join(s.dir, "etc/certs/write"), os.DirFS(filepath.Join(s.dir, "certs/write"))))
	s.follow(3)
	s.targets(gateway, s.history)
	s.follow(4)
	s.follow(5)
	harness.Eventually(t, func() error {
		if output := s.run("vouch rules --json --server https://10.0.0.1:9090 --credentials certs/read"); strings.Count(output, `"firing"`) < 3 {
			return fmt.Errorf("the alerts do not fire in Vouch: %s", output)
		}
		return nil
	})
	s.follow(6)
	questions := s.askPrometheus()
	s.compare(questions)

	s.follow(7)
	if upAfter := s.targets(gateway, time.Now()); upAfter != upBefore {
		t.Errorf("the collector scrapes %s, and Prometheus scraped %s", upAfter, upBefore)
	}
	if drillAfter := s.drill(); drillAfter != drillBefore {
		t.Errorf("when the sorter broke, Vouch paged\n%s\nand Prometheus had paged\n%s", drillAfter, drillBefore)
	}
	s.await("Alertmanager's alerts", alertsBefore, func() string { return s.alerts(true) })
	s.compare(questions)
	harness.Eventually(t, func() error {
		reply, err := s.query(gateway, url.Values{"query": {"sum(node_memory_MemTotal_bytes)"}})
		if err == nil && (len(reply.Warnings) > 0 || reply.Certificate.Producers.Required != len(nodes)) {
			err = fmt.Errorf("the newest answer is not clean: %v %+v", reply.Warnings, reply.Certificate)
		}
		return err
	})
	s.await("the producers", "3 live, 1 retired", func() string { // Any other would page as a dead host.
		fleet := s.run(`curl -fsS --cacert certs/read/ca.crt -H "Authorization: Bearer $(cat certs/read/token)" https://10.0.0.1:9090/api/v1/fleet`)
		return fmt.Sprintf("%d live, %d retired", strings.Count(fleet, `"state":"live"`), strings.Count(fleet, `"state":"retired"`))
	})
	for _, page := range s.pager.all()[pagedBefore:] {
		if page.Labels["job"] == "node" || page.Labels["alertname"] == "NoMemory" {
			t.Errorf("the move caused the page %q", page)
		}
	}
}

const gateway = "https://10.0.0.4:9190"

// An oldSite is a Prometheus with all that surrounds it.
type oldSite struct {
	t          *testing.T
	dir        string
	interval   time.Duration
	history    time.Time // its end
	prometheus *harness.Program
	pager      *pager
	broken     atomic.Bool
}

func startOldSite(t *testing.T) *oldSite {
	s := &oldSite{t: t, dir: t.TempDir(), interval: 2 * time.Second, pager: startPager(t)}
	if *long {
		s.interval = historyInterval
	}
	t.Chdir(s.dir)
	t.Setenv("PATH", filepath.Dir(harness.Vouch())+":"+os.Getenv("PATH"))
	s.run("ip address add 10.0.0.0/24 dev lo && echo nameserver 10.0.0.9 >resolv.conf && mount --bind resolv.conf /etc/resolv.conf")
	s.serveDiscovery()
	for _, node := range nodes {
		harness.Start(t, "prometheus-node-exporter", "--web.listen-address", node, "--web.disable-exporter-metrics",
			"--collector.disable-defaults", "--collector.cpu", "--collector.meminfo", "--collector.loadavg")
	}
	var targets []map[string]string
	for _, expr := range panels {
		targets = append(targets, map[string]string{"expr": expr})
	}
	dashboard, _ := json.Marshal(map[string]any{"title": "Nodes", "panels": []any{map[string]any{"type": "timeseries", "targets": targets}}})
	s.write("dashboards/nodes.json", string(dashboard))
	s.write("etc/rules/site.yml", fmt.Sprintf(oldRules, s.interval))
	s.write("etc/prometheus.yml", fmt.Sprintf(oldConfig, s.interval, s.pager.address))
	s.write("day.txt", s.pastDay())
	s.run("promtool tsdb create-blocks-from openmetrics --max-block-duration 18h day.txt data")
	// --storage.remote.flush-deadline must stay long: when Prometheus adds queues, it drops what the old ones do not send in that time.
	s.prometheus = harness.Start(t, "prometheus", "--config.file", "etc/prometheus.yml", "--storage.tsdb.path", "data",
		"--web.listen-address", "10.0.0.8:9090", "--web.enable-admin-api", "--web.enable-lifecycle")
	t.Cleanup(func() { s.prometheus.Stop(syscall.SIGKILL) }) // After a failure, it would wait that long for a gateway that is gone.
	return s
}

func (s *oldSite) serveDiscovery() {
	packets, err := net.ListenPacket("udp", "10.0.0.9:53")
	harness.Must(s.t, err)
	s.t.Cleanup(func() { packets.Close() })
	go dns.ActivateAndServe(nil, packets, dns.HandlerFunc(func(w dns.ResponseWriter, question *dns.Msg) {
		reply := new(dns.Msg).SetRcode(question, dns.RcodeNameError)
		if record, _ := dns.NewRR("nodes.example.com. A 10.0.0.11"); question.Question[0].Name == record.Header().Name {
			reply.Rcode, reply.Answer = dns.RcodeSuccess, []dns.RR{record}
		}
		w.WriteMsg(reply)
	}))
	listener, err := net.Listen("tcp", "10.0.0.9:8000")
	harness.Must(s.t, err)
	s.t.Cleanup(func() { listener.Close() })
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/targets" {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, `[{"targets": [%q]}]`, nodes[1])
		} else if s.broken.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		} else {
			fmt.Fprintln(w, "parcels 7")
		}
	}))
}

// pastDay gives each series of the real exporters a day that leads up to its present value, as OpenMetrics.
func (s *oldSite) pastDay() string {
	const samples = int(24 * time.Hour / historyInterval)
	var scrape harness.Response
	harness.Eventually(s.t, func() (err error) {
		scrape, err = harness.Do(s.t.Context(), "GET", "http://"+nodes[0]+"/metrics", nil)
		return err
	})
	s.history = time.Now().Truncate(time.Second)
	var text []byte
	dropped := regexp.MustCompile(`cpu="([2-9]|\d\d+)"`)
	for _, m := range regexp.MustCompile(`(?m)^(\w+)(?:\{(.*)\})? (\S+)$`).FindAllStringSubmatch(scrape.Text+"up 1\n", -1) {
		if dropped.MatchString(m[2]) {
			continue
		}
		now, _ := strconv.ParseFloat(m[3], 64)
		for n, node := range nodes {
			name := m[1] + "{" + strings.TrimPrefix(m[2]+`,job="node",instance="`+node+`"} `, ",")
			for i := range samples {
				share := 0.9 + 0.05*math.Sin(float64(i)/100+float64(n))
				if m[1] == "up" {
					share = 1
				} else if strings.HasSuffix(m[1], "_total") {
					share = 0.5 + (float64(i)+math.Sin(float64(i+n))/2)/float64(2*samples)
				}
				text = strconv.AppendFloat(append(text, name...), now*share, 'g', 12, 64)
				text = strconv.AppendInt(append(text, ' '), s.history.Add(time.Duration(i+1-samples)*historyInterval).Unix(), 10)
				text = append(text, '\n')
			}
		}
	}
	return string(append(text, "# EOF\n"...))
}

func (s *oldSite) write(name, content string) {
	harness.Must(s.t, errors.Join(os.MkdirAll(filepath.Dir(name), 0o755), os.WriteFile(name, []byte(content), 0o644)))
}

func (s *oldSite) run(command string) string {
	s.t.Helper()
	output, err := exec.CommandContext(s.t.Context(), "bash", "-c", command).CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

var guide, _ = os.ReadFile("../../docs/moving.md")

// follow does what the code blocks of one step say. Only the folders differ, since there is one machine.
func (s *oldSite) follow(step int) {
	s.t.Logf("step %d, after %s", step, time.Since(s.history).Round(time.Second))
	_, section, found := strings.Cut(string(guide), fmt.Sprintf("\n## %d. ", step))
	section, _, _ = strings.Cut(section, "\n## ")
	if !found {
		s.t.Fatalf("the guide has no step %d", step)
	}
	for _, block := range regexp.MustCompile("(?s)```(\\w+)\n(.*?)\n```").FindAllStringSubmatch(section, -1) {
		if block[1] == "yaml" {
			s.write("etc/prometheus.yml", s.run("cat etc/prometheus.yml")+block[2])
			continue
		}
		for command := range strings.SplitSeq(block[2], "\n") {
			command = strings.NewReplacer("/etc/prometheus", "etc", "/var/lib/prometheus", "data", "/var/lib/vouch", s.t.TempDir()).Replace(command)
			switch {
			case strings.HasPrefix(command, "vouch server "), strings.HasPrefix(command, "vouch collector "):
				harness.Start(s.t, strings.Fields(command)...)
			case strings.HasPrefix(command, "vouch query "): // The guide says to wait for this one.
				harness.Eventually(s.t, func() error { return exec.Command("bash", "-c", command).Run() })
			case command == "systemctl stop prometheus":
				s.await("the collector's targets that are up", "3", func() string {
					reply, _ := harness.Do(s.t.Context(), "GET", "http://127.0.0.1:9191/api/v1/targets", nil)
					return fmt.Sprint(strings.Count(reply.Text, `"health":"up"`))
				})
				s.prometheus.Stop(syscall.SIGTERM)
			default:
				s.t.Logf("$ %s\n%.1500s", command, s.run(command))
			}
		}
	}
}

func (s *oldSite) await(what, want string, got func() string) {
	s.t.Helper()
	harness.Eventually(s.t, func() error {
		if got := got(); got != want {
			return fmt.Errorf("%s are\n%s\nand should be\n%s", what, got, want)
		}
		return nil
	})
}

// describe leaves out the annotations that Vouch adds.
func describe(p page) string {
	own := maps.Clone(p.Annotations)
	maps.DeleteFunc(own, func(name, _ string) bool { return strings.HasPrefix(name, "vouch_") })
	return fmt.Sprintln(p.Labels, own)
}

// drill breaks the sorter and mends it, and returns what the pager heard.
func (s *oldSite) drill() (heard string) {
	for _, status := range []string{"firing", "resolved"} {
		s.broken.Store(status == "firing")
		harness.Eventually(s.t, func() error {
			for _, p := range slices.Backward(s.pager.all()) {
				if p.Labels["alertname"] == "SorterDown" && p.Status == status {
					heard += status + " " + describe(p)
					return nil
				} else if p.Labels["alertname"] == "SorterDown" {
					break
				}
			}
			return fmt.Errorf("SorterDown is not %s", status)
		})
	}
	return heard
}

// alerts returns Alertmanager's alerts about the nodes, and perhaps only those that Vouch was the last to send.
func (s *oldSite) alerts(fromVouch bool) string {
	var all []struct{ Labels, Annotations map[string]string }
	reply, err := harness.Do(s.t.Context(), "GET", "http://"+s.pager.address+"/api/v2/alerts?filter=job%3D%22node%22", nil)
	harness.Must(s.t, errors.Join(err, json.Unmarshal([]byte(reply.Text), &all)))
	var lines []string
	for _, a := range all {
		if !fromVouch || a.Annotations["vouch_source"] != "" {
			lines = append(lines, describe(page{Labels: a.Labels, Annotations: a.Annotations}))
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

// query asks Prometheus or the gateway, as Grafana would.
func (s *oldSite) query(base string, form url.Values) (reply client.Reply, err error) {
	path := "/api/v1/query"
	if form.Has("step") {
		path += "_range"
	}
	argv := []string{"curl", "--silent", "--show-error", "--fail-with-body", "--data", form.Encode(), base + path}
	token, _ := os.ReadFile("certs/read/token")
	if base == gateway {
		argv = append(argv, "--cacert", "certs/read/ca.crt", "--user", "grafana:"+strings.TrimSpace(string(token)))
	}
	output, err := harness.Run(s.t, argv...)
	if err = errors.Join(err, json.Unmarshal([]byte(output), &reply)); err != nil {
		return reply, fmt.Errorf("%v of %s: %v %.1000s", form, base, err, output)
	}
	return reply, nil
}

// ask returns the series of an answer by their labels, less the external one that remote write adds.
func (s *oldSite) ask(base string, form url.Values) (map[string][]model.SamplePair, error) {
	reply, err := s.query(base, form)
	series := map[string][]model.SamplePair{}
	for _, one := range reply.Data.Series {
		delete(one.Metric, "site")
		series[one.Metric.String()] = one.Values
	}
	return series, err
}

// targets lists the three targets, once each has had a good scrape after a time.
func (s *oldSite) targets(base string, after time.Time) (list string) {
	harness.Eventually(s.t, func() error {
		series, err := s.ask(base, url.Values{"query": {"up == 1 and timestamp(up) > " + seconds(after)}})
		list = fmt.Sprint(slices.Sorted(maps.Keys(series)))
		if err == nil && len(series) != 3 {
			err = fmt.Errorf("%s has only the targets %s", base, list)
		}
		return err
	})
	return list
}

func seconds(t time.Time) string { return model.TimeFromUnixNano(t.UnixNano()).String() }

// A question is a range query, and Prometheus's answer to it.
type question struct {
	form url.Values
	want map[string][]model.SamplePair
}

// askPrometheus asks for each panel over the past day, and over the minutes since, which reached Vouch in two ways.
func (s *oldSite) askPrometheus() (questions []question) {
	// Prometheus 3, whose engine Vouch has, leaves out a sample at the very start of a window, and Prometheus 2 does not.
	// So the steps are at a millisecond of the second that no sample has.
	now := time.Now()
	s.targets(oldPrometheus, now) // It now has every scrape that began before.
	scrapes, err := s.ask(oldPrometheus, url.Values{"query": {"up[25h]"}})
	harness.Must(s.t, err)
	end := now.Truncate(time.Second).Add(-time.Second)
	for slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(scrapes))...), func(p model.SamplePair) bool {
		return int64(p.Timestamp)%1000 == end.UnixMilli()%1000
	}) {
		end = end.Add(time.Millisecond)
	}
	past := end.Add(-end.Sub(s.history).Truncate(time.Minute) - time.Minute)
	add := func(ours, theirs string) {
		for _, form := range []url.Values{
			{"start": {seconds(past.Add(-23 * time.Hour))}, "end": {seconds(past)}, "step": {"600"}},
			// A scrape that a busy machine has missed would be withheld here, where Prometheus shows the one before.
			{"start": {seconds(past)}, "end": {seconds(end)}, "step": {"3"}, "min_coverage": {"0"}},
		} {
			form.Set("query", theirs)
			want, err := s.ask(oldPrometheus, form)
			if err != nil || len(want) == 0 {
				s.t.Fatalf("Prometheus has no answer to %v: %v", form, err)
			}
			form.Set("query", ours)
			questions = append(questions, question{form, want})
		}
	}
	for _, expr := range panels {
		add(expr, expr)
	}
	// Prometheus has not recorded the past day. A subquery gives the rule's last step.
	add("instance:memory:bytes + 0", fmt.Sprintf("last_over_time(max by (instance) (node_memory_MemTotal_bytes)[1m:%s])", s.interval))
	return questions
}

// compare waits for the samples that are on their way. Vouch rounds a sum once, so the last digits may differ.
func (s *oldSite) compare(questions []question) {
	s.t.Helper()
	same := func(a, b model.SamplePair) bool {
		return a.Timestamp == b.Timestamp && math.Abs(float64(a.Value-b.Value)) <= 1e-12*math.Abs(float64(b.Value))
	}
	defer func() {
		if s.t.Failed() {
			s.traceScrapes()
		}
	}()
	for _, q := range questions {
		harness.Eventually(s.t, func() error {
			got, err := s.ask(gateway, q.form)
			if err == nil && !maps.EqualFunc(got, q.want, func(a, b []model.SamplePair) bool { return slices.EqualFunc(a, b, same) }) {
				err = fmt.Errorf("to %v, Vouch answers\n%.3000s\nand Prometheus answered\n%.3000s", q.form, fmt.Sprint(got), fmt.Sprint(q.want))
			}
			return err
		})
	}
}

// traceScrapes says which of Prometheus's scrapes Vouch lacks, and where they went missing.
func (s *oldSite) traceScrapes() {
	samples := func(base, node, matcher string) (map[string][]model.SamplePair, client.Reply) {
		query := fmt.Sprintf(`{job="node",__name__=~"node_.+|up",instance=%q%s}[1h]`, node, matcher)
		reply, err := s.query(base, url.Values{"query": {query}, "min_coverage": {"0"}})
		if err != nil {
			s.t.Log(err)
		}
		all := map[string][]model.SamplePair{}
		for _, one := range reply.Data.Series {
			delete(one.Metric, "site")
			delete(one.Metric, "__sender__")
			all[one.Metric.String()] = append(all[one.Metric.String()], one.Values...)
		}
		return all, reply
	}
	for _, node := range nodes {
		scraped, _ := samples(oldPrometheus, node, "")
		published, reply := samples(gateway, node, "")
		received, _ := samples(gateway, node, `,__sender__=~".*"`)
		certificate, _ := json.Marshal(reply.Certificate)
		s.t.Logf("Prometheus has %d series of %s, and Vouch shows %d, with the certificate %s", len(scraped), node, len(published), certificate)
		for name, all := range scraped {
			for _, sample := range all {
				isDue := float64(sample.Timestamp)/1000 <= reply.Certificate.Watermark
				if isDue && !slices.Contains(published[name], sample) {
					s.t.Logf("Vouch does not show %s %v. Saved under __sender__: %t", name, sample, slices.Contains(received[name], sample))
				}
			}
		}
	}
	metrics, _ := harness.Do(s.t.Context(), "GET", oldPrometheus+"/metrics", nil)
	unsent := regexp.MustCompile(`(?m)^prometheus_remote_storage_samples_(failed|dropped|pending).*|.*component=remote.*`)
	s.t.Logf("Prometheus says of its sending:\n%s", strings.Join(unsent.FindAllString(metrics.Text+s.prometheus.Output(), -1), "\n"))
}
