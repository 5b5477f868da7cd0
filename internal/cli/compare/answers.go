package compare

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/cli/client"
	"vouch/internal/promql/engine"
	"vouch/internal/query/verify"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/refusal"
)

// A point has Vouch's value as its Summary, and Prometheus's as its Exact.
type point = verify.Difference

// A question is one query, as each side is asked it.
type question struct {
	ofPrometheus, ofVouch string
	tolerance             float64
}

// An outcome is how two answers compare. Its series lack the labels that only Vouch has.
type outcome struct {
	end        model.Time // the time of an instant query may have moved back
	points     int
	compared   bool // not all is withheld, at some step
	prometheus model.Matrix
	series     map[string]model.Metric // of both sides, by their names in points
	differing  []point
	excused    []point // they differ because Vouch has withheld something
	withheld   []withholding
	notes      []string
}

// A withholding leaves out the results with some labels, from one time through another.
type withholding struct {
	labels   model.Metric
	from, to model.Time
}

func (w withholding) has(t model.Time) bool { return w.from <= t && t <= w.to }

func (o *outcome) withholds(series model.Metric, t model.Time) bool {
	return slices.ContainsFunc(o.withheld, func(w withholding) bool {
		for name, value := range w.labels {
			if series[name] != value {
				return false
			}
		}
		return w.has(t)
	})
}

func timeOf(seconds float64) model.Time { return model.Time(math.Round(seconds * 1000)) }

// askVouch returns an answer, or a refusal for lack of producers. It waits out a short overload.
func (c *Comparison) askVouch(ctx context.Context, expr string, g grid) (*client.Reply, error) {
	const tries = 5
	params := url.Values{"query": {expr}, "certificate": {"full"}, "time": {g.end.String()}}
	if g.step > 0 {
		params = url.Values{"query": {expr}, "certificate": {"full"}, "start": {g.start.String()}, "end": {g.end.String()}, "step": {model.Duration(g.step).String()}}
	}
	for try := 1; ; try++ {
		reply, err := c.Vouch.Query(ctx, params)
		if err != nil {
			return nil, err
		}
		switch refused := reply.Certificate.Refused; {
		case reply.Err() == nil || refused == refusal.Incomplete:
			return reply, nil
		case refused != refusal.Overloaded || try == tries || !pause.For(ctx, time.Second):
			return nil, fmt.Errorf("no answer from Vouch to %s: %w", expr, reply.Err())
		}
	}
}

// ask puts a question to both sides.
func (c *Comparison) ask(ctx context.Context, q question, g grid) (*outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	ours, err := c.askVouch(ctx, q.ofVouch, g)
	if err != nil {
		return nil, err
	}
	if watermark := timeOf(ours.Certificate.Watermark); g.step == 0 && ours.Err() == nil && watermark > 0 {
		g.end = min(g.end, watermark) // Vouch has answered for that time.
		g.start = g.end
	}
	theirs, warnings, err := c.Prometheus.query(ctx, q.ofPrometheus, g)
	if err != nil {
		return nil, fmt.Errorf("no answer from Prometheus to %s: %w", q.ofPrometheus, err)
	}
	o, err := c.judge(q, g, theirs, ours)
	for _, w := range warnings {
		o.notes = append(o.notes, "Prometheus: "+w)
	}
	return o, err
}

// judge compares two answers.
func (c *Comparison) judge(q question, g grid, theirs model.Matrix, ours *client.Reply) (*outcome, error) {
	cert := ours.Certificate
	o := &outcome{end: g.end, prometheus: theirs, series: map[string]model.Metric{}, notes: ours.Warnings}
	for _, w := range cert.Withheld {
		group := model.Metric{}
		for name, value := range w.Labels {
			group[model.LabelName(name)] = model.LabelValue(value)
		}
		o.withheld = append(o.withheld, withholding{c.bare(group), timeOf(w.From), timeOf(w.To)})
	}
	watermark := timeOf(cert.Watermark)
	if ours.Err() != nil {
		o.withheld = []withholding{{from: model.Earliest, to: model.Latest}}
		o.notes = append(o.notes, "Vouch: "+ours.Error)
	} else if 0 < watermark && watermark < g.end {
		o.withheld = append(o.withheld, withholding{from: watermark + 1, to: g.end})
		o.notes = append(o.notes, "Vouch has left off the steps after its watermark.")
	}
	for t := g.start; t <= g.end && !o.compared; t = t.Add(max(g.step, time.Millisecond)) {
		o.compared = !o.withholds(nil, t)
	}
	c.makeBare(theirs, o.series)
	c.makeBare(ours.Data.Series, o.series)

	allowed := certificate.Bound{Kind: certificate.Relative, Bound: q.tolerance}
	if cert.Error.Kind == certificate.Relative {
		allowed.Bound += cert.Error.Bound
	}
	v, err := verify.Answer(q.ofVouch, certificate.Certificate{Error: allowed}, ours.Data.Series, func(string) (model.Matrix, error) { return theirs, nil })
	if err != nil {
		return o, err
	}
	if v.WorstError > q.tolerance && cert.Error.Kind == certificate.Relative {
		o.notes = append(o.notes, fmt.Sprintf("Vouch's summaries are up to %.2g%% off, and declare %.2g%%.", 100*v.WorstError, 100*cert.Error.Bound))
	}
	o.points = v.Points
	isRanking := ranks(q.ofVouch)
	for _, p := range v.Differences {
		leftOut := p.Summary == verify.Missing && o.withholds(o.series[p.Series], p.Time)
		// In a ranking, another result takes the place of one that is withheld.
		movedUp := isRanking && p.Exact == verify.Missing && slices.ContainsFunc(o.withheld, func(w withholding) bool { return w.has(p.Time) })
		if leftOut || movedUp {
			o.excused = append(o.excused, p)
		} else {
			o.differing = append(o.differing, p)
		}
	}
	return o, nil
}

func ranks(query string) (found bool) {
	expr, _ := engine.Parse(query)
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if a, ok := node.(*parser.AggregateExpr); ok && (a.Op == parser.TOPK || a.Op == parser.BOTTOMK) {
			found = true
		}
		return nil
	})
	return found
}

// bare returns a series without the labels that it has got on its way to Vouch.
func (c *Comparison) bare(series model.Metric) model.Metric {
	series = series.Clone()
	for name, value := range c.added {
		if series[name] == value || name == engine.SenderLabel && series[name] == value+engine.WithImport {
			delete(series, name)
		}
	}
	return series
}

// makeBare does that to an answer, and enters its series in byName.
// A series keeps its labels if the answer has another without them, or one of the two would hide the other.
func (c *Comparison) makeBare(answer model.Matrix, byName map[string]model.Metric) {
	has := map[string]bool{}
	for _, s := range answer {
		has[s.Metric.String()] = true
	}
	for _, s := range answer {
		if bare := c.bare(s.Metric); !has[bare.String()] {
			s.Metric, has[bare.String()] = bare, true
		}
		byName[s.Metric.String()] = s.Metric
	}
}
