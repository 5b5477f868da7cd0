// Command judge drives a metrics store through remote write and the Prometheus HTTP API, measures
// it, and checks its answers. See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type Options struct {
	Cluster, Write, Read, Oracle string
	KeepWrong, Alertmanager      string
	Pids, Loads                  []float64
	Params                       map[string]string
	Peer, Declare, Recorded      bool
	Ruler                        bool
	Check                        int
	Brief                        float64
	CheckTime, Settle            time.Duration
}

func main() {
	o := &Options{Loads: []float64{1}, Params: map[string]string{}}
	workload := flag.String("workload", "", "the workload `file`, see WORKLOAD.md")
	scale := flag.Float64("scale", 1, "multiplies hosts, dashboards and rules")
	flag.Func("query-load", "multiplies the query side (default 1; 0 is ingest only). A list like 0,0.5,1 measures\n"+
		"each in turn over one preload, and stops after one in which a tenth of the queries fail", numbers(&o.Loads))
	history := flag.Duration("history", -1, "overrides the workload's history")
	duration := flag.Duration("duration", -1, "overrides the workload's duration")
	senders := flag.Int("senders", -1, "put this many `hosts` behind each Prometheus-like sender; with 0, each host pushes for itself")
	// Pairs show what a standby's samples cost, and the ruler how late pages come. Both are off because a peer has no such thing, and
	// the figures would not compare. Turn them on to measure Vouch as it is run. They are no gain, and journal/decisions/testing/worlds.md has a run with both.
	pairs := flag.Bool("pairs", false, "make each sender a pair, told apart by __replica__")
	flag.BoolVar(&o.Ruler, "ruler", false, "load the rules into the target's ruler, in place of sending them as queries, and time its pages")
	flag.StringVar(&o.Alertmanager, "alertmanager", "", "with --ruler, be the target's Alertmanager at this `host:port`, in place of polling for pages")
	// This finds a mistake in a workload without a cluster, and is off since nothing is then run. Nothing was measured, and the journal has no entry on it.
	validate := flag.Bool("validate", false, "check and describe the workload, then exit")
	flag.StringVar(&o.Cluster, "cluster", "", "the target's cluster.json `file`")
	// Declaring measures Vouch with its plan ready, and is off so that it must learn the queries, as after a plain install. Turn it on to leave
	// learning out. A peer, such as Prometheus, has no certificates, so turn that on to measure one; it is off because Vouch must have them.
	// No gain was measured for either. journal/runs/baseline.md has a run that declares, and docs/performance.md has those of a peer.
	flag.BoolVar(&o.Declare, "declare", false, "PUT the recurring queries as a plan set, and wait for it")
	flag.BoolVar(&o.Peer, "peer", false, "do not require certificates (implied by --write)")
	flag.StringVar(&o.Write, "write", "", "the full remote write `URL`")
	flag.StringVar(&o.Read, "read", "", "the `URL` that /api/v1/query is under")
	flag.Func("pids", "the target's process ids, with commas", numbers(&o.Pids))
	flag.Func("param", "`name=value` to send with every query; may be repeated", func(s string) error {
		name, value, _ := strings.Cut(s, "=")
		o.Params[name] = value
		return nil
	})
	flag.IntVar(&o.Check, "check", 500, "answers to check for each query load: this many at random, and as many suspects")
	flag.DurationVar(&o.CheckTime, "check-time", 2*time.Minute, "start no further check after this long")
	flag.StringVar(&o.Oracle, "oracle", "engine", "for peers: Prometheus's `engine`, or self (the target's own later nocache answer)")
	flag.DurationVar(&o.Settle, "settle", 0, "wait this long before the audit and the checks")
	flag.Float64Var(&o.Brief, "brief", 0, "the share of queries that take the brief certificate, as real clients do; only the others are drawn for checking")
	flag.IntVar(&connections, "connections", connections, "the most connections to each URL")
	flag.StringVar(&o.KeepWrong, "keep-wrong", "", "save each wrong answer whole in this `folder`")
	rules := flag.String("recording-rules", "", "write a Prometheus rule `file` for the recurring queries, then exit")
	// This gives a peer the benefit of recording rules. It is off because they must be loaded first. Turn it on for a fair comparison with a
	// Prometheus that has them. The journal has no entry on it, and docs/performance.md has the figures.
	flag.BoolVar(&o.Recorded, "recorded", false, "query those rules' series instead")
	jsonPath := flag.String("json", "", "also write the report to this `file` (- for only JSON, on stdout)")
	flag.Func("pprof", "serve the judge's own profiles at this `host:port`, to see whether it holds up the run", serveProfiles)
	flag.Parse()
	if !oneOf(o.Oracle, "engine self") || flag.NArg() > 0 || *workload == "" || o.Alertmanager != "" && !o.Ruler {
		flag.Usage()
		os.Exit(2)
	}

	w, err := loadWorkload(*workload, *scale)
	exitOn(err)
	if *history >= 0 {
		w.History = Millis(history.Milliseconds())
	}
	if *duration > 0 {
		w.Duration = Millis(duration.Milliseconds())
	}
	if *senders >= 0 {
		w.Senders.Hosts = *senders
	}
	if *pairs && w.Senders.Hosts == 0 {
		exitOn(errors.New("--pairs needs senders"))
	}
	w.Senders.Pairs = w.Senders.Pairs || *pairs
	r, err := newRun(w, o)
	exitOn(err)
	if *validate {
		fmt.Println(r.report.Workload)
		return
	}
	if *rules != "" {
		exitOn(os.WriteFile(*rules, []byte(recordingRules(r.fleet.pollers(w, slices.Max(o.Loads)))), 0o644))
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	exitOn(r.execute(ctx))

	text, err := json.MarshalIndent(r.report, "", " ")
	exitOn(err)
	if *jsonPath == "-" {
		fmt.Printf("%s\n", text)
	} else {
		r.report.print(os.Stdout)
		if *jsonPath != "" {
			exitOn(os.WriteFile(*jsonPath, text, 0o644))
		}
	}
	os.Exit(r.report.exitCode())
}

func (r *Report) exitCode() int {
	switch {
	case r.Wrong > 0:
		return 1
	case len(r.Problems) > 0:
		return 2
	}
	return 0
}

// run is one execution of a workload against a target.
type run struct {
	w         *Workload
	o         *Options
	fleet     *Fleet
	producers *Producers
	target    *Target
	eventful  [][2]Millis // the times around events

	beaconHosts []*Host
	paged       atomic.Pointer[Ruler] // hears what is sent to --alertmanager

	mu     sync.Mutex
	report Report
}

func newRun(w *Workload, o *Options) (r *run, err error) {
	r, w.stages = &run{w: w, o: o}, len(o.Loads)
	if r.fleet, err = newFleet(w, now()); err != nil {
		return nil, err
	}
	if r.producers, err = newProducers(w, r.fleet); err != nil {
		return nil, err
	}
	if r.report.Workload, err = r.fleet.describe(w, slices.Max(o.Loads)); err != nil {
		return nil, err
	}
	if n := len(r.producers.senders); n > 0 {
		r.report.Workload += fmt.Sprintf("; %d senders of %d queues", n, w.Senders.Queues)
	}
	if o.Ruler {
		r.report.Workload += "; rules in the ruler"
		err = r.addBeacons()
	}
	return r, err
}

func (r *run) certified() bool { return r.o.Cluster != "" && !r.o.Peer }

func (r *run) fail(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Problems = append(r.report.Problems, fmt.Sprintf(format, args...))
}

func (r *run) execute(ctx context.Context) (err error) {
	if r.target, err = newTarget(r.o); err != nil {
		return err
	}
	defer r.target.stopRestarted()
	for _, e := range r.w.Events {
		if _, err := r.target.find(e.Target, 0); err != nil && oneOf(e.Do, "kill pause wipe") {
			return err
		}
	}
	var instances struct{ Data []string }
	if r.target.callJSON(ctx, "GET", "/api/v1/label/instance/values", nil, &instances) == nil && slices.Contains(instances.Data, "host-0") {
		return errors.New("the target already has samples from host-0; start it empty")
	}
	if r.o.Alertmanager != "" {
		stop, err := r.serveAlertmanager()
		if err != nil {
			return err
		}
		defer stop()
	}
	logf("%s", r.report.Workload)
	start := time.Now()
	r.producers.urls = r.target.Push
	if err := r.producers.preload(ctx); err != nil {
		return err
	}
	r.report.PreloadSeconds = time.Since(start).Seconds()
	logf("history preloaded")

	var wg sync.WaitGroup
	live, stopProducers := context.WithCancel(ctx)
	defer stopProducers()
	r.producers.start(live, &wg)
	var stages []*Stage
	var idle *StageReport
	for _, load := range r.o.Loads {
		st, report, err := r.stage(ctx, load)
		if err != nil {
			return err
		}
		stages, r.report.Stages = append(stages, st), append(r.report.Stages, report)
		queries := total(report.Counts["queries"])
		if load == 0 {
			idle = report
		} else if idle != nil && queries > 0 {
			report.CPUMsPerQuery = 1000 * (report.CPUSeconds - idle.CPUSeconds) / float64(queries)
		}
		logf("%s", report.headline())
		if 10*total(report.Counts["failures"]) > queries {
			break
		}
	}
	end := now()
	if len(r.w.Fleet.Turnover) > 0 && end > r.fleet.epoch+r.w.horizon() {
		r.fail("preloading and planning took so long that the turnover of hosts had ended")
	}
	r.report.Unacknowledged = r.producers.drain(ctx, end)
	sleepUntil(ctx, time.Now().Add(r.o.Settle))
	r.report.Audit = r.audit(ctx, end)
	stopProducers()
	wg.Wait()

	logf("checking")
	deadline := time.Now().Add(r.o.CheckTime)
	for i, st := range stages {
		r.check(ctx, st, time.Until(deadline)/time.Duration(len(stages)-i))
		st.ruler.check(ctx, r.o.CheckTime/time.Duration(4*len(stages)))
		report := r.report.Stages[i]
		report.fill(st.stats)
		r.report.Wrong += st.stats.wrong
		checked := report.Counts["checked_uniform"]
		if r.certified() && st.load > 0 && r.o.Check > 0 && total(checked) == checked["unchecked"]+checked[undecided] {
			r.fail("no answer could be checked at query load %g", st.load)
		}
	}
	audit := r.report.Audit
	if r.certified() {
		if audit.Lost+audit.Duplicated > 0 {
			r.report.Wrong++
		}
		if audit.Failure != "" && audit.Query != "" {
			r.fail("audit: %s", audit.Failure)
		}
		if r.report.Unacknowledged > 0 {
			r.fail("%d scrapes were never acknowledged", r.report.Unacknowledged)
		}
	}
	return ctx.Err()
}

func numbers(into *[]float64) func(string) error {
	return func(list string) error {
		*into = nil
		for text := range strings.SplitSeq(list, ",") {
			v, err := strconv.ParseFloat(text, 64)
			if err != nil || v < 0 {
				return errors.New("want numbers with commas between")
			}
			*into = append(*into, v)
		}
		return nil
	}
}

// sleepUntil returns false if ctx ended first.
func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(t)):
		return ctx.Err() == nil
	}
}

// parallel calls f(0) to f(n-1), in that order, on a number of goroutines.
func parallel(n, workers int, f func(int)) {
	var next atomic.Int64
	var wg sync.WaitGroup
	for range workers {
		wg.Go(func() {
			for i := int(next.Add(1)); i <= n; i = int(next.Add(1)) {
				f(i - 1)
			}
		})
	}
	wg.Wait()
}

func logf(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

var logged sync.Map

func logOnce(what, detail string) {
	if _, seen := logged.LoadOrStore(what, true); !seen {
		logf("first %s: %.400s", what, strings.TrimSpace(detail))
	}
}

func exitOn(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "judge:", err)
		os.Exit(2)
	}
}
