package load

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"vouch/tools/faults/produced"
	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
)

// troubledQueries are asked for each job, so that one job's trouble does not keep another's answers from being clean.
var troubledQueries = []string{
	`level{job=%q}`,
	`sum(level{job=%q})`,
	`sum by (depot) (count_over_time(level{job=%q}[10s]))`,
	`sum(sum_over_time(rows{job=%q}[10s]))`,
	`sum(sum_over_time(level{job=%q}[1h]))`,
}

// WithTroubled runs a script while those queries are asked, and then notes each answer that what was produced does not
// bear out. The jobs that collectors scrape begin with "scraped".
func (l *Load) WithTroubled(ctx context.Context, jobs []string, script func(*Troubled)) {
	f := &Troubled{Ledger: produced.New(), load: l, outages: map[string][][2]int64{}}
	f.tap = &produced.Tap{Ledger: f.Ledger, Gateway: l.gateways[0]}
	var stop context.CancelFunc
	f.ctx, stop = context.WithCancel(ctx)
	defer f.running.Wait()
	defer stop()

	var exprs, declared []string
	for _, job := range jobs {
		for i, q := range troubledQueries {
			exprs = append(exprs, fmt.Sprintf(q, job))
			if i > 0 {
				declared = append(declared, fmt.Sprintf(`{"expr": %q, "step": "5s", "range": "2m"}`, exprs[len(exprs)-1]))
			}
		}
	}
	if e := l.Put(ctx, l.server(0)+"/api/v1/plan/sets/troubled", fmt.Appendf(nil, `{"queries": [%s]}`, strings.Join(declared, ","))); !e.OK() {
		l.record.Note(record.Unsettled, "", failure(e).Error())
	}
	asking, stopAsking := context.WithCancel(ctx)
	var asker sync.WaitGroup
	began := time.Now()
	asker.Go(func() { f.ask(asking, exprs) })
	script(f)
	stopAsking()
	asker.Wait()
	f.judge(ctx, began)
}

func (f *Troubled) ask(ctx context.Context, exprs []string) {
	const step, span = 5000, 120_000
	var mu sync.Mutex
	every(ctx, 40*time.Millisecond, func(ctx context.Context, n int) {
		round, now := n/len(exprs), time.Now().UnixMilli()
		a := produced.Answer{Expr: exprs[n%len(exprs)], Start: now, End: now, MinCoverage: []float64{0.9, 0, 1}[round%3], MaxStaleness: 60_000}
		path, params := "query", fmt.Sprintf("time=%.3f", float64(now)/1000)
		if round%2 == 1 {
			a.Start, a.End, a.Step = now-now%step-span, now-now%step, step
			path, params = "query_range", fmt.Sprintf("start=%d&end=%d&step=%d", a.Start/1000, a.End/1000, step/1000)
		}
		e := exchange(ctx, f.load.client, queryTimeout, http.MethodGet, fmt.Sprintf("%s/api/v1/%s?%s&certificate=full&min_coverage=%v&query=%s",
			f.load.server(n+round), path, params, a.MinCoverage, url.QueryEscape(a.Expr)), nil)
		if e.Status != 0 {
			a.Asked, a.Returned, a.Body = e.Sent.UnixMilli(), e.Done.UnixMilli(), []byte(e.Body)
			mu.Lock()
			defer mu.Unlock()
			f.answers = append(f.answers, a)
		}
	})
}

func (f *Troubled) judge(ctx context.Context, began time.Time) {
	l, end := f.load, time.Now()
	sleep(ctx, 4*workload.Interval*time.Millisecond) // The last scrapes are on their way.
	var dump record.Exchange
	if err := await(ctx, func() error {
		all := fmt.Sprintf(`{__name__=~"level|up",job=~"scraped.*"}[%ds]`, int(time.Since(began).Seconds())+60)
		if dump = l.Get(ctx, l.server(0)+"/api/v1/query?min_coverage=0&query="+url.QueryEscape(all)); !dump.OK() {
			return failure(dump)
		}
		return nil
	}); err != nil {
		l.record.Note(record.Unsettled, "", err.Error())
		return
	}
	f.enterScrapes(dump.Reply(), end.UnixMilli()+workload.Interval)
	for _, a := range f.answers {
		if err := f.Ledger.Check(a); err != nil {
			l.record.Add(record.Event{At: time.UnixMilli(a.Asked), Kind: record.Misjudged, Detail: err.Error()})
		}
	}
	tally := f.Ledger.Tally()
	l.record.Note(record.Tallied, "", tally.String())
	for _, name := range []string{produced.Clean, produced.Withheld, "named as absent", "named as failing", "named as limited", "named as gap"} {
		if tally[name] == 0 {
			l.record.Note(record.Misjudged, "", "no answer was "+name)
		}
	}
}
