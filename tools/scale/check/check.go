// Package check holds a run's record against Vouch's promises. Its oracle is Prometheus's engine
// over the samples that the hosts' ledgers say are saved. It shares no code with the servers.
package check

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/errgroup"

	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

// A Verdict says how much was checked, and what was wrong. Each line of Broken starts with its check's name.
type Verdict struct {
	Answers, NearFaults, WithAbsent, WithWithheld, Values int
	Broken                                                []string
}

// An answer is one that is being checked.
type answer struct {
	*record.Answer
	view
	expr parser.Expr
}

// Answers checks every answer in a whole run's record.
func Answers(r *record.Record) (v Verdict) {
	fleet := r.Fleet()
	if len(r.Ledgers) != fleet.Size {
		return Verdict{Broken: []string{fmt.Sprintf("record: it has the ledgers of %d hosts, not %d; fetch every machine's part", len(r.Ledgers), fleet.Size)}}
	}
	producers := producersOf(r)
	var (
		mu    sync.Mutex // guards v
		group errgroup.Group
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range r.Answers {
		group.Go(func() error {
			a := &r.Answers[i]
			err := checkAnswer(a, producers)
			mu.Lock()
			defer mu.Unlock()
			v.count(a)
			if err != nil {
				v.Broken = append(v.Broken, fmt.Sprintf("%v; in the %s answer of %s at %.1f s, with the watermark %d, to %s",
					err, a.Certificate.Source, a.Server, a.Asked.Sub(r.Start).Seconds(), a.Certificate.Watermark, a.Expr))
			}
			return nil
		})
	}
	group.Wait()
	if v.Answers == 0 {
		v.Broken = append(v.Broken, "record: it has no answer to check")
	}
	slices.Sort(v.Broken)
	return v
}

func producersOf(r *record.Record) (all []*producer) {
	fleet := r.Fleet()
	for i := range r.Ledgers {
		all = append(all, &producer{fleet.Host(r.Ledgers[i].Host), &r.Ledgers[i]})
	}
	return all
}

func (v *Verdict) count(a *record.Answer) {
	v.Answers++
	v.WithAbsent += min(1, a.Certificate.Producers.AbsentCount)
	v.WithWithheld += min(1, a.Certificate.WithheldCount)
	if a.NearFault {
		v.NearFaults++
	}
	for _, s := range a.Data.Result {
		v.Values += len(s.Values)
	}
}

func checkAnswer(recorded *record.Answer, producers []*producer) error {
	expr, err := parser.NewParser(parser.Options{}).ParseExpr(recorded.Expr)
	if err != nil {
		return fmt.Errorf("record: %w", err)
	}
	a := &answer{Answer: recorded, expr: expr, view: view{through: map[string]int64{}}}
	for _, absent := range a.Certificate.Producers.Absent {
		a.through[absent.ID] = int64(absent.Through)
	}
	selectors := parser.ExtractSelectors(expr)
	for _, p := range producers {
		if slices.ContainsFunc(selectors, p.matches) {
			a.feeders = append(a.feeders, p)
		}
	}
	for _, check := range []func() error{a.certificate, a.named, a.values, a.withheldRightly} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

// aboutPresence reports whether the query selects only `up`.
func (a *answer) aboutPresence() bool {
	return !slices.ContainsFunc(parser.ExtractSelectors(a.expr), func(matchers []*labels.Matcher) bool {
		return !slices.Equal(metricsOf(matchers), []*world.Metric{&world.Up})
	})
}
