// Package compare asks a Prometheus and Vouch the queries of dashboards and rule files, and says where they disagree.
//
// Both are asked about the same steps. A point that differs may be asked again in a fairer way (see level.go), and
// the report then says so. Alerting rules are replayed from their expressions, so neither side need have loaded them.
package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"vouch/internal/cli/client"
	"vouch/internal/cli/planfile"
	"vouch/internal/ruler/rule"
)

const (
	// atOnce is few, since the Prometheus is in production.
	atOnce = 3
	// recordedSteps is how many steps of a recording rule are compared, spread over the range.
	recordedSteps = 240
)

// A Verdict is the outcome for a panel, a rule or an episode.
type Verdict string

// The verdicts.
const (
	Same      Verdict = "same"
	Withheld  Verdict = "withheld" // Vouch has left results out and said so, and the rest is the same
	Failed    Verdict = "failed"   // one side gave no answer
	Different Verdict = "different"
)

// Verdicts are in order from best to worst.
var Verdicts = []Verdict{Same, Withheld, Failed, Different}

func worse(a, b Verdict) Verdict {
	return Verdicts[max(slices.Index(Verdicts, a), slices.Index(Verdicts, b))]
}

// A Report is the outcome of a comparison.
type Report struct {
	Time    model.Time      `json:"time"` // at which the ranges end
	Counts  map[Verdict]int `json:"counts"`
	Items   []*Item         `json:"items"`
	Skipped []string        `json:"skipped,omitempty"`
	Notes   []string        `json:"notes,omitempty"`
}

// Err is nil only if something was compared, and all that was is the same.
func (r Report) Err() error {
	switch {
	case r.Counts[Different] > 0:
		return errors.New("some panels or rules differ")
	case r.Counts[Failed] > 0:
		return errors.New("some panels or rules could not be compared")
	case slices.ContainsFunc(r.Items, func(it *Item) bool { return !it.Compared }):
		return errors.New("some panels or rules could not be compared, since Vouch withholds them whole; `vouch status` says which hosts are missing")
	case !slices.ContainsFunc(r.Items, func(it *Item) bool { return it.Points > 0 }):
		return errors.New("nothing was compared, since neither side has any result; check the files, --time and --match")
	}
	return nil
}

// An Item is a panel or a rule.
type Item struct {
	Kind    string  `json:"kind"` // "panel", "record" or "alert"
	File    string  `json:"file"`
	Name    string  `json:"name"`
	Verdict Verdict `json:"verdict"`
	Points  int     `json:"points"` // that either side has
	// Compared is false if Vouch has withheld all of it, at every step.
	Compared    bool         `json:"compared"`
	Differences []Difference `json:"differences,omitempty"`
	Episodes    []Episode    `json:"episodes,omitempty"`
	Notes       []string     `json:"notes,omitempty"`
}

// A Difference is all the points of one series that differ. It has the values of the first.
type Difference struct {
	Query      string     `json:"query"`
	Series     string     `json:"series"`
	Points     int        `json:"points"`
	From       model.Time `json:"from"`
	To         model.Time `json:"to"`
	Prometheus string     `json:"prometheus"`
	Vouch      string     `json:"vouch"`
}

func (it *Item) note(texts ...string) {
	for _, text := range texts {
		if !slices.Contains(it.Notes, text) {
			it.Notes = append(it.Notes, text)
		}
	}
}

// A Comparison says what to compare with what.
type Comparison struct {
	Prometheus *Prometheus
	Vouch      client.Client
	End        model.Time
	RuleRange  time.Duration
	Tolerance  float64           // relative, on top of an answer's declared error
	Match      []*labels.Matcher // selects that Prometheus's series in Vouch
	Sender     string            // that Prometheus's name, if it is one of a pair

	recordedByBoth map[string]bool
	loaded         map[string][]loadedRule // by name
	added          model.LabelSet          // the labels that series have only in Vouch
	checks         []check
	report         Report
}

type check struct {
	item    *Item
	queries []string
	run     func(context.Context, *Item) error
}

func (c *Comparison) addCheck(kind, file, name string, queries []string, run func(context.Context, *Item) error) {
	c.checks = append(c.checks, check{&Item{Kind: kind, File: file, Name: name, Verdict: Same}, queries, run})
}

// Add takes in the panels and rules of one file.
func (c *Comparison) Add(file string, found planfile.Found) {
	for _, why := range found.Skipped {
		c.report.Skipped = append(c.report.Skipped, file+": "+why)
	}
	for _, p := range found.Panels {
		var queries []string
		for _, q := range p.Queries {
			queries = append(queries, q.Expr)
		}
		c.addCheck("panel", file, cmp.Or(p.Title, queries[0]), queries, func(ctx context.Context, it *Item) error { return c.panel(ctx, it, p) })
	}
	for _, g := range found.Groups {
		for _, r := range g.Rules {
			c.addRule(file, r, time.Duration(g.Interval)*time.Millisecond)
		}
	}
}

func (c *Comparison) addRule(file string, r rule.Spec, interval time.Duration) {
	kind, run := "alert", c.alert
	if r.Records {
		kind, run = "record", c.record
	}
	c.addCheck(kind, file, r.Name, []string{r.Expr}, func(ctx context.Context, it *Item) error { return run(ctx, it, r, interval) })
}

// Len is the number of panels and rules.
func (c *Comparison) Len() int { return len(c.checks) }

// Run compares all that was added, after Prepare, and calls done after each panel and rule.
func (c *Comparison) Run(ctx context.Context, done func()) (Report, error) {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, k := range c.checks {
		group.Go(func() error {
			if err := k.run(ctx, k.item); err != nil {
				k.item.Verdict = worse(k.item.Verdict, Failed)
				k.item.note(err.Error())
			}
			done()
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return Report{}, fmt.Errorf("the comparison was interrupted: %w", err)
	}
	r := c.report
	r.Time, r.Counts = c.End, map[Verdict]int{Same: 0, Withheld: 0, Failed: 0, Different: 0}
	for _, k := range c.checks {
		r.Items = append(r.Items, k.item)
		r.Counts[k.item.Verdict]++
	}
	if replica := c.Prometheus.replica(); replica != "" && c.Sender == "" && r.Counts[Different] > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("This Prometheus is one of a pair, and Vouch may show the other's scrapes. To compare with its own, give --sender %s.", replica))
	}
	return r, nil
}

func (c *Comparison) panel(ctx context.Context, it *Item, p planfile.Panel) error {
	var failure error
	for _, q := range p.Queries {
		failure = cmp.Or(failure, c.values(ctx, it, q.Expr, gridTo(c.End, time.Duration(q.Range), time.Duration(q.Step))))
	}
	return failure
}

func (c *Comparison) record(ctx context.Context, it *Item, r rule.Spec, interval time.Duration) error {
	return c.values(ctx, it, r.Expr, gridTo(c.End, c.RuleRange, interval*max(1, c.RuleRange/interval/recordedSteps)))
}

// values compares every point of a query.
func (c *Comparison) values(ctx context.Context, it *Item, expr string, g grid) error {
	o, err := c.measure(ctx, expr, g, func(point) bool { return true })
	if err != nil {
		return err
	}
	it.take(o)
	for i, p := range o.differing { // They are in order of series, and then of time.
		if i == 0 || p.Series != o.differing[i-1].Series {
			it.Differences = append(it.Differences, Difference{Query: expr, Series: p.Series, From: p.Time, Prometheus: p.Exact, Vouch: p.Summary})
		}
		d := &it.Differences[len(it.Differences)-1]
		d.Points, d.To = d.Points+1, p.Time
		it.Verdict = Different
	}
	return nil
}

// take notes all of an outcome but its differences.
func (it *Item) take(o *outcome) {
	it.Points += o.points
	it.Compared = it.Compared || o.compared
	it.note(o.notes...)
	if len(o.withheld) > 0 {
		it.Verdict = worse(it.Verdict, Withheld)
	}
}

// A grid is the steps of a range query, or with no step the time of an instant one.
type grid struct {
	start, end model.Time
	step       time.Duration
}

// stepsAtOnce keeps a replay's queries about as large as a panel's.
const stepsAtOnce = 1000

// pieces yields a range in parts of so many steps.
func (g grid) pieces(yield func(grid) bool) {
	for start := g.start; start <= g.end; start = start.Add(stepsAtOnce * g.step) {
		if !yield(grid{start, min(g.end, start.Add((stepsAtOnce-1)*g.step)), g.step}) {
			return
		}
	}
}

// gridTo puts a range on the multiples of its step, as Grafana and rules do. With no span it is an instant.
func gridTo(end model.Time, span, step time.Duration) grid {
	if span <= 0 || step < time.Millisecond {
		return grid{start: end, end: end}
	}
	end -= end % model.Time(step.Milliseconds())
	return grid{end.Add(-span.Truncate(step)), end, step}
}
