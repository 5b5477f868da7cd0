// Package absence_test holds the built binaries to what docs/absence.md says of clean answers and of absence,
// as somebody would who has read only that.
package absence_test

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/cli/client"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// A trial is one test's use of a cluster, which it shares with others that have other producers and metrics.
// Its times are seconds from its start.
type trial struct {
	*testing.T
	*harness.Cluster
	start time.Time
}

// trials runs tests side by side, however few of them may be parallel: they do little but wait.
func trials(t *testing.T, c *harness.Cluster, all map[string]func(trial)) {
	var running sync.WaitGroup
	defer running.Wait()
	for name, run := range all {
		running.Go(func() { t.Run(name, func(t *testing.T) { run(trial{t, c, time.Now().Truncate(time.Second)}) }) })
	}
}

func (t trial) time(second int) time.Time { return t.start.Add(time.Duration(second) * time.Second) }

func (t trial) now() int { return int(time.Since(t.start).Seconds()) }

func (t trial) until(second int) { pause.For(t.Context(), time.Until(t.time(second))) }

// plan has these queries answered from summaries, where they can be.
func (t trial) plan(exprs ...string) {
	var set apiv1.Set
	for _, expr := range exprs {
		set.Queries = append(set.Queries, apiv1.Declared{Expr: expr})
	}
	_, err := t.Server(0).PutSet(t.Context(), fmt.Sprintf("%x", exprs[0])[:10], set)
	harness.Must(t, err)
}

// samples gives each series a value at every so many seconds, from one time up to another.
func (t trial) samples(from, to, every int, v float64, series ...string) (all []harness.Sample) {
	for _, text := range series {
		set, err := parser.NewParser(parser.Options{}).ParseMetric(text)
		harness.Must(t, err)
		for at := from; at <= to; at += every {
			all = append(all, harness.Sample{Labels: set, T: t.time(at).UnixMilli(), V: v})
		}
	}
	return all
}

// write sends samples in the order of their times, and again until they have a verdict.
func (t trial) write(ctx context.Context, samples ...[]harness.Sample) (err error) {
	all := slices.Concat(samples...)
	slices.SortStableFunc(all, func(a, b harness.Sample) int { return int(a.T - b.T) })
	for {
		err = harness.Write(ctx, t.Push[0], all...)
		if err == nil || strings.HasPrefix(err.Error(), "HTTP 400") || !pause.For(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

func (t trial) push(samples ...[]harness.Sample) {
	t.Helper()
	harness.Must(t, t.write(t.Context(), samples...))
}

// keep pushes a 1 for each series every second from a time on, so much later, until the test ends.
func (t trial) keep(from, late int, series ...string) {
	var pushing sync.WaitGroup
	t.Cleanup(pushing.Wait)
	pushing.Go(func() {
		for at := from; pause.For(t.Context(), time.Until(t.time(at+late))); at++ {
			_ = t.write(t.Context(), t.samples(at, at, 1, 1, series...)) // A test may want some refused.
		}
	})
}

// live gives the series a history from a time on, and keeps them going.
func (t trial) live(from int, series ...string) {
	t.push(t.samples(from, 0, 1, 1, series...))
	t.keep(1, 0, series...)
}

// ask returns a reply of some server, which may be a refusal. params are like min_coverage=1.
func (t trial) ask(expr string, params ...string) *client.Reply {
	t.Helper()
	return t.askServer(len(expr)%len(t.Query), expr, params)
}

func (t trial) askServer(server int, expr string, params []string) *client.Reply {
	t.Helper()
	form, err := url.ParseQuery(strings.Join(params, "&"))
	harness.Must(t, err)
	form.Set("query", expr)
	reply, err := t.Server(server).Query(t.Context(), form)
	harness.Must(t, err)
	return reply
}

func (t trial) at(second int) string { return "time=" + strconv.FormatInt(t.time(second).Unix(), 10) }

// gist is a reply's values or its refusal, then whom it names, and then the groups that it withholds.
func gist(r *client.Reply) string {
	var values []string
	for _, s := range r.Data.Series {
		values = append(values, fmt.Sprint(float64(s.Values[0].Value)))
	}
	slices.Sort(values)
	parts := []string{strings.Join(values, " ")}
	if r.Status != "success" {
		parts[0] = string(r.Certificate.Refused)
	} else if values == nil {
		parts[0] = "nothing"
	}
	for _, a := range r.Certificate.Producers.Absent {
		parts = append(parts, strings.TrimSuffix(fmt.Sprint(a.ID, " ", a.State, " ", a.Labels), " {}"))
	}
	slices.Sort(parts[1:])
	if n := r.Certificate.WithheldCount; n > 0 && r.Status == "success" {
		parts = append(parts, fmt.Sprint(n, " withheld"))
	}
	if (len(parts) > 1) != (len(r.Warnings) > 0) && r.Status == "success" {
		parts = append(parts, fmt.Sprintf("but the warnings are %q", r.Warnings))
	}
	return strings.Join(parts, "; ")
}

func (t trial) differs(expr, want string, params []string) error {
	return errors.Join(t.differsFrom("source=auto", expr, want, params), t.differsFrom("source=exact", expr, want, params))
}

func (t trial) differsFrom(source, expr, want string, params []string) (err error) {
	for server := range t.Query {
		if got := gist(t.askServer(server, expr, append(params, source))); got != want {
			err = errors.Join(err, fmt.Errorf("%s %q, %d s after the start, with %s on server %d:\n got %s\nwant %s", expr, params, t.now(), source, server, got, want))
		}
	}
	return err
}

// want compares the gist of a query, from both sources and on every server.
func (t trial) want(expr, want string, params ...string) {
	t.Helper()
	if err := t.differs(expr, want, params); err != nil {
		t.Error(err)
	}
}

// patience is ample for a producer to become overdue or to catch up, and for the next step of a planned query.
const patience = 45 * time.Second

// await is want for what takes a while to become so. It waits for every server, since a write that is
// not yet acknowledged, or the passing of a deadline, shows on one before it does on another.
func (t trial) await(expr, want string, params ...string) {
	t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if t.differs(expr, want, params) == nil {
			return
		}
	}
	t.want(expr, want, params...)
}

// wantByNextStep is want for raw samples, and await for summaries, which answer at the last step of their grid.
func (t trial) wantByNextStep(expr, want string, params ...string) {
	t.Helper()
	if err := t.differsFrom("source=exact", expr, want, params); err != nil {
		t.Error(err)
	}
	t.await(expr, want, params...)
}
