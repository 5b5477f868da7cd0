package alerts_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"vouch/internal/sched/pause"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// incidentRules are the same for both systems. The service takes 100 requests a second.
const incidentRules = `
groups:
  - name: shop
    interval: 15s
    rules:
      - {alert: Errors, expr: 'sum by (job) (rate(requests_total{code="500"}[1m])) > 10'}
      - {alert: Ratio, expr: 'sum by (job) (rate(requests_total{code="500"}[1m])) / sum by (job) (rate(requests_total[1m])) > 0.1'}
      - {alert: Slow, expr: 'histogram_quantile(0.9, sum by (job, le) (rate(seconds_bucket[1m]))) > 1'}
      - {alert: Dropped, expr: 'sum by (job) (rate(requests_total[1m])) < 70', for: 15s}
      - {alert: Peak, expr: 'max by (job) (load) > 50', for: 15s}
      - {alert: Busy, expr: 'load > 50', for: 15s}
      - {alert: Down, expr: 'up == 0', for: 15s}
`

const (
	incidentWarmUp = 45 * time.Second
	incidentLasts  = 270 * time.Second
)

// An incident happens to the ten pods p0 to p9, and goes on until the test ends.
type incident struct {
	name     string
	old, new func(i int, p *pod) // new, if not nil, is for ten more pods, q0 to q9
	pages    []string            // those that are called for
	outage   bool                // pods that should be there are missing, so a page that says so is true
	scraped  bool                // Prometheus scrapes the pods, and is not pushed to
	// collected says that a collector scrapes them for Vouch too, so that nothing is pushed.
	collected bool
	befalls   func(*systems) // what happens to the two systems themselves, from the incident's start
}

var failingPages = []string{"Errors", "Ratio", "Slow"}

func firstHalf(change, otherwise func(*pod)) func(int, *pod) {
	return func(i int, p *pod) {
		if i < 5 {
			change(p)
		} else if otherwise != nil {
			otherwise(p)
		}
	}
}

func goDark(p *pod)      { p.cutOff = after }
func scaleDown(p *pod)   { p.runs, p.noUp = before, true }
func roll(i int, p *pod) { p.runs.to = 5 * float64(i) }

func lateAndBusy(delay time.Duration) func(int, *pod) {
	return func(i int, p *pod) {
		p.delay = delay
		if i == 9 {
			p.busy = after
		}
	}
}

var incidents = []incident{
	{name: "errors", old: func(_ int, p *pod) { p.failing = after }, pages: failingPages},
	{name: "traffic drops", old: func(_ int, p *pod) { p.idle = after }, pages: []string{"Dropped"}},
	{name: "a rolling deploy", old: roll, new: func(i int, p *pod) { p.runs.from = 5*float64(i) - 15 }},
	{name: "a rolling deploy of a bad version", old: roll, pages: failingPages,
		new: func(i int, p *pod) { p.runs.from, p.failing = 5*float64(i)-15, always }},
	{name: "a scale-down by half", old: firstHalf(scaleDown, func(p *pod) { p.doubled, p.noUp = after, true })},
	{name: "a scale-down that overloads the rest", pages: append([]string{"Peak", "Busy p9"}, failingPages...),
		old: firstHalf(scaleDown, func(p *pod) {
			p.doubled, p.failing, p.noUp = after, after, true
			if p.name == "p9" {
				p.busy = after
			}
		})},
	{name: "a scale-down with stale markers", old: firstHalf(func(p *pod) { p.runs, p.marks = before, true }, func(p *pod) { p.doubled = after })},
	{name: "new targets that are scraped every 2 minutes", old: func(int, *pod) {}, new: func(_ int, p *pod) { p.runs, p.every = after, 2*time.Minute }},
	{name: "all samples are lost for 90 s", old: func(_ int, p *pod) { p.lost, p.noUp = span{0, 90}, true }, outage: true},
	{name: "half are cut off for 45 s", old: firstHalf(func(p *pod) { p.cutOff = span{0, 45} }, nil), outage: true},
	{name: "half go dark", old: firstHalf(goDark, nil), outage: true},
	{name: "half go dark, and the rest fail", old: firstHalf(goDark, func(p *pod) { p.failing = after }), pages: failingPages, outage: true},
	{name: "the failing half goes dark", old: firstHalf(func(p *pod) { p.failing, p.cutOff = after, span{90, after.to} }, nil), pages: failingPages, outage: true},
	{name: "half go dark, and traffic drops", pages: []string{"Dropped"}, outage: true,
		old: firstHalf(func(p *pod) { p.cutOff, p.idle, p.noUp = after, after, true }, func(p *pod) { p.idle = after })},
	{name: "a host dies with its collector", pages: []string{"Down p0"}, outage: true, scraped: true,
		old: func(i int, p *pod) {
			if i == 0 {
				p.runs = before
			}
		}},
	{name: "all are 30 s late, and one gets busy", old: lateAndBusy(30 * time.Second), pages: []string{"Peak", "Busy p9"}},
	{name: "all are 3 minutes late, and one gets busy", old: lateAndBusy(3 * time.Minute), pages: []string{"Peak", "Busy p9"}},
	{name: "the collector restarts, and is later killed", old: func(int, *pod) {}, scraped: true, collected: true, befalls: (*systems).restartScrapers},
	{name: "a restore loses 90 s", old: func(int, *pod) {}, befalls: (*systems).restore},
}

func (in incident) pods() (all []pod) {
	for prefix, change := range map[string]func(int, *pod){"p": in.old, "q": in.new} {
		for i := 0; i < 10 && change != nil; i++ {
			p := pod{name: fmt.Sprint(prefix, i), phase: time.Duration(i) * podEvery / 10, runs: always}
			change(i, &p)
			all = append(all, p)
		}
	}
	return all
}

// An outcome is what one system's webhook heard of an incident.
type outcome struct {
	heard         map[string]page // the pages that were called for
	wrong, missed []string
	named         *page // the first that says who is missing
	start         time.Time
}

func (in incident) judge(p *pager, start time.Time) outcome {
	o := outcome{heard: map[string]page{}, start: start}
	for _, each := range p.all() {
		name := strings.TrimSpace(each.Labels["alertname"] + " " + each.Labels["instance"])
		namesMissing := each.Labels["alertname"] == "Down" || strings.Contains(each.Annotations["summary"], "Missing: p0")
		switch _, repeated := o.heard[name]; {
		case each.heard.Before(start), each.Labels["severity"] == "ticket":
		case !slices.Contains(in.pages, name) && each.Status == "resolved": // Its firing has been counted.
		case slices.Contains(in.pages, name) && each.Status == "resolved":
			o.wrong = append(o.wrong, "resolved "+name)
		case repeated:
		case slices.Contains(in.pages, name):
			o.heard[name] = each
		case namesMissing && in.outage && o.named == nil:
			o.named = &each
		case !(namesMissing && in.outage) && !slices.Contains(o.wrong, name):
			o.wrong = append(o.wrong, name)
		}
	}
	o.missed = slices.DeleteFunc(slices.Clone(in.pages), func(name string) bool { return !o.heard[name].heard.IsZero() })
	return o
}

// String is three cells of the table: the false pages, the missed ones, and when the others came.
func (o outcome) String() string {
	var delays []string
	for name, p := range o.heard {
		delays = append(delays, fmt.Sprintf("%s %.0f", name, p.heard.Sub(o.start).Seconds()))
	}
	slices.Sort(delays)
	if o.named != nil {
		delays = append(delays, fmt.Sprintf("*%s %.0f*", o.named.Labels["alertname"], o.named.heard.Sub(o.start).Seconds()))
	}
	return strings.Join(o.wrong, ", ") + " | " + strings.Join(o.missed, ", ") + " | " + strings.Join(delays, ", ")
}

// systems are the two that are compared.
type systems struct {
	t     *testing.T
	vouch *harness.Cluster
	flags []string // of `vouch up`

	prometheus, collector restartable
}

type restartable struct {
	*harness.Program
	argv []string
}

func (r *restartable) start(t *testing.T) { r.Program = harness.Start(t, r.argv...) }

// restartScrapers does to the collector and to Prometheus what an upgrade would, and then a crash.
func (s *systems) restartScrapers() {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		for _, scraper := range []*restartable{&s.collector, &s.prometheus} {
			scraper.Stop(signal)
			scraper.start(s.t)
		}
		pause.For(s.t.Context(), 100*time.Second)
	}
}

// restore backs both systems up, lets them run on, and then replaces them by their backups.
func (s *systems) restore() {
	ours, theirs := filepath.Join(s.t.TempDir(), "backup"), s.t.TempDir()
	_, err := s.vouch.Vouch("backup", ours)
	harness.Must(s.t, err)
	data := &s.prometheus.argv[slices.Index(s.prometheus.argv, "--storage.tsdb.path")+1]
	s.prometheus.Signal(syscall.SIGSTOP)
	err = os.CopyFS(theirs, os.DirFS(*data))
	s.prometheus.Signal(syscall.SIGCONT)
	harness.Must(s.t, err)

	pause.For(s.t.Context(), 90*time.Second)
	s.prometheus.Stop(syscall.SIGKILL)
	*data = theirs
	s.prometheus.start(s.t)
	s.vouch.Crash()
	s.vouch.Renew(append(s.flags, "--restore", ours)...)
}

func (in incident) run(t *testing.T) (vouch, prometheus outcome) {
	ours, theirs := startPager(t), startPager(t)
	s := &systems{t: t, flags: []string{"--nodes", "1", "--alertmanager", "http://" + ours.address}}
	c := harness.Up(t, s.flags...)
	start, pods := time.Now().Add(incidentWarmUp), in.pods()
	if in.collected { // Scrapes bring no history, so the rules' windows must fill first.
		start = start.Add(time.Minute)
	}
	address, rules := testkit.Address(testkit.Ports(t)), harness.File(t, "shop.yml", "groups: []")
	config, urls := fmt.Sprintf("rule_files: [%q]\n", rules), []string{c.Push[0], "http://" + address}
	if in.scraped {
		scrapes := scrapeConfig(t, pods, start, in.collected)
		config, urls = config+scrapes, urls[:1]
		if in.collected {
			s.collector.argv = []string{harness.Vouch(), "collector", "--servers", c.Query[0], "--dir", t.TempDir(), "--config", harness.File(t, "collector.yml", scrapes)}
			s.collector.start(t)
			urls = nil
		}
	}
	s.vouch, s.prometheus.argv = c, prometheusArgv(t, address, theirs, config)
	s.prometheus.start(t)
	awaitReady(t, "http://"+address)

	var pushers sync.WaitGroup
	t.Cleanup(pushers.Wait)
	for _, p := range pods {
		for _, url := range urls {
			pushers.Go(func() { p.push(t.Context(), url, start) })
		}
	}
	pause.For(t.Context(), time.Until(start.Add(-podEvery))) // The history is in by then.
	harness.Must(t, c.Server(0).PutRules(t.Context(), "shop", []byte(incidentRules)))
	harness.Must(t, os.WriteFile(rules, []byte(incidentRules), 0o644))
	_, err := harness.Do(t.Context(), "POST", "http://"+address+"/-/reload", nil)
	harness.Must(t, err)
	if in.befalls != nil && pause.For(t.Context(), time.Until(start)) {
		in.befalls(s)
	}
	pause.For(t.Context(), time.Until(start.Add(incidentLasts)))
	if in.befalls != nil { // A system that has not come back sends no false page either.
		awaitReady(t, "http://"+address)
		if reply, err := c.Ask(0, "load", "source", "exact"); err != nil || len(reply.Data.Series) != len(pods) {
			t.Errorf("in the end, Vouch answers %+v, %v", reply, err)
		}
	}
	return in.judge(ours, start), in.judge(theirs, start)
}

// check holds Vouch to no false page that Prometheus does not send, and to a timely page for each that is true.
func (in incident) check(t *testing.T, vouch, prometheus outcome) {
	isOwn := func(name string) bool { return !slices.Contains(prometheus.wrong, name) }
	if len(vouch.wrong) > len(prometheus.wrong) || slices.ContainsFunc(vouch.wrong, isOwn) {
		t.Errorf("the false pages are %q, and those of Prometheus %q", vouch.wrong, prometheus.wrong)
	}
	for _, name := range in.pages {
		ours, paged := vouch.heard[name]
		theirs, both := prometheus.heard[name]
		latest := vouch.start.Add(2 * time.Minute)
		estimate := name == "Ratio" || name == "Slow"
		if paged && both && !(estimate && ours.Annotations["vouch_partial"] != "") {
			latest = theirs.heard.Add(time.Minute)
		}
		switch {
		case !paged && name == "Dropped" && vouch.named != nil: // The missing pods could explain it.
			ours = *vouch.named
		case !paged:
			t.Errorf("%s is missed", name)
		case estimate && ours.Annotations["vouch_absent"] != "none" && in.new == nil && ours.Annotations["vouch_partial"] == "":
			t.Errorf("%s does not say that it is partial: %v", name, ours.Annotations)
		}
		if ours.heard.After(latest) {
			t.Errorf("%s came %s too late", ours, ours.heard.Sub(latest))
		}
	}
}

// TestIncidents prints the table of README.md, in twelve minutes:
//
//	go test ./tools/alerts -long -run Incidents -parallel 10 -timeout 20m -v
func TestIncidents(t *testing.T) {
	if !*long {
		t.Skip("it takes minutes; give -long")
	}
	rows := make([]string, len(incidents))
	t.Cleanup(func() { t.Log("\n" + strings.Join(rows, "")) })
	for i, in := range incidents {
		t.Run(in.name, func(t *testing.T) {
			t.Parallel()
			vouch, prometheus := in.run(t)
			rows[i] = fmt.Sprintf("| %s | %s | %s |\n", in.name, prometheus, vouch)
			in.check(t, vouch, prometheus)
		})
	}
}
