package sim

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/cut"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/refusal"
	"vouch/tools/sim/oracle"
)

// A panel is a query that recurs.
type panel struct {
	plan.Query
	judged oracle.Judged
}

// An exchange is a request with its answer.
type exchange struct {
	query.Request
	oracle.Answer
	at      int64
	history int
}

func (x exchange) String() string {
	g := x.Grid
	return fmt.Sprintf("%s from %s to %s by %s, min_coverage %v, source %s, at positions %v: %s", x.Expr, clock(g.Start), clock(g.End),
		duration(g.Step), x.MinCoverage, x.Options.Source, x.Positions, x.summary())
}

// cut is empty if the certificate has none.
func (x exchange) cut() cut.Cut {
	c, _ := cut.ParseAny(x.Answer.Cut)
	return c
}

// summary is the certificate, in short.
func (x exchange) summary() string {
	at := func(seconds float64) string { return clock(int64(math.Round(seconds * 1000))) }
	text := "source=" + string(x.Answer.Source)
	if x.Refused != "" {
		text = "refused=" + string(x.Refused)
	}
	if x.Answer.Cut == "" {
		return text
	}
	text += fmt.Sprintf(" plan=%d watermark=%s required=%d repaired=%d", x.Plan, at(x.Watermark), x.Producers.Required, x.Producers.Repaired)
	for _, a := range x.Producers.Absent {
		text += fmt.Sprintf("\n%s: %s through %s", a.State, a.ID, at(a.Through))
	}
	for _, w := range x.Withheld {
		text += fmt.Sprintf("\nwithheld: %s from %s to %s", labels.FromMap(w.Labels), at(w.From), at(w.To))
	}
	return text
}

// request is what a dashboard or a rule would ask now.
func (w *world) request(p panel) query.Request {
	req := query.Request{Expr: p.Expr, Grid: engine.Grid{Start: w.now, End: w.now}, Options: query.Defaults()}
	step := p.Step.Milliseconds()
	if p.Range > 0 {
		end := w.now - w.now%step
		req.Grid = engine.Grid{Start: end - p.Range.Milliseconds(), End: end, Step: step}
	}
	req.Full, req.Encode = true, []byte{}
	return req
}

func (s *server) query(req query.Request) exchange {
	s.waited = false
	answer, err := s.engine.Query(context.Background(), req)
	if _, refused := errors.AsType[*refusal.Error](err); err != nil && !refused {
		s.fail("%s on %s: %v", req.Expr, s.name, err)
	}
	x := exchange{req, oracle.Answer{Positions: s.positions(), Certificate: answer.Certificate, Values: oracle.ValuesOf(answer.Value)}, s.now, s.history}
	x.CatchesUp = x.cut().Served != nil
	if err == nil && req.Encode != nil {
		x.Values, err = decode(answer.Data)
		s.must(err)
	}
	return x
}

// ask puts a request to a server, and holds what comes back to the oracle.
func (s *server) ask(p panel, req query.Request) exchange {
	x := s.query(req)
	switch x.Refused {
	case "", refusal.Stale, refusal.Incomplete:
	default:
		if s.leased() && (x.Refused != refusal.Unplanned || req.Source != certificate.Summary) {
			s.fail("%s refused %s", s.name, x)
		}
		return x
	}
	g, grain := req.Grid, p.Step.Milliseconds()
	if !slices.Contains(s.queries, p.Query) {
		for _, other := range s.queries { // It may be served by another panel's summaries.
			grain = max(grain, other.Step.Milliseconds())
		}
	}
	caution, wrong := s.oracle.Check(oracle.Query{Expr: req.Expr, Judged: p.judged, Start: g.Start, End: g.End, Step: g.Step, Now: s.now, Grain: grain,
		MaxStaleness: req.MaxStaleness.Milliseconds(), MinCoverage: req.MinCoverage}, x.Answer)
	if wrong != nil {
		s.fail("%v\n%s answered %s", wrong, s.name, x)
	}
	if caution != nil {
		s.noteCaution(fmt.Errorf("%w\n%s answered %s", caution, s.name, x))
	}
	if x.Plan != s.plan.Version {
		s.fail("%s runs plan %d, and answered %s", s.name, s.plan.Version, x)
	}
	if x.Answer.Source == certificate.Exact && req.Source == certificate.Auto && slices.Contains(s.complete, p.Query) && !tooDemanding(x, grain) {
		s.fail("%s left its summaries for %s\n%+v", s.name, x, x.Checks)
	}
	s.reached[string(x.Answer.Source)+string(x.Refused)+" answers"]++
	s.reached["groups withheld"] += x.WithheldCount
	for _, a := range x.Producers.Absent {
		s.reached["named as "+a.State]++
	}
	return x
}

// tooDemanding reports whether all that kept an answer from summaries was the width of a sketch's
// interval, a sender that it would not wait for, or an instant that had to be fresher than their newest step.
func tooDemanding(x exchange, step int64) bool {
	watermark := int64(math.Round(x.Watermark * 1000))
	tooOld := x.Grid.Step == 0 && min(x.Grid.End, x.at)-(watermark-watermark%step) > x.Request.MaxStaleness.Milliseconds()
	return !slices.ContainsFunc(x.Checks, func(c certificate.Check) bool {
		return !c.OK && (c.Name != "accuracy" || !strings.HasPrefix(x.Expr, "quantile")) && (c.Name != "fresh" || !tooOld) &&
			(!strings.Contains(c.Detail, "usual delay") || x.Producers.AbsentCount == 0)
	})
}

// reaches reports whether a server can be asked for a cut without waiting.
func (s *server) reaches(x exchange) bool {
	for i, r := range s.replicas {
		if !s.leased() || x.history == s.history && r.core.Position() < x.Positions[i] {
			return false
		}
	}
	return true
}

// again asks for an earlier answer at its cut. Only its age, a restart or a deletion excuses a difference.
func (s *server) again(x exchange, source certificate.Source) exchange {
	req := x.Request
	req.Cut, req.Source = x.Answer.Cut, source
	y := s.query(req)
	if x.history != s.history {
		if y.Refused != refusal.CutExpired {
			s.fail("%s took a cut from before a restore: %s", s.name, y)
		}
		s.reached["cuts of another history"]++
		return y
	}
	expired := s.now-x.at > rosterview.CutLife.Milliseconds() || s.oracle.HasWithdrawn(x.Expr, x.Grid.End, x.Positions)
	for i, r := range s.replicas {
		expired = expired || r.opened > cmp.Or(x.cut().ServedOf(i), x.Positions[i])
	}
	if expired && y.Refused == refusal.CutExpired {
		s.reached["cuts expired"]++
		return y
	}
	tolerance := 1.02 * (x.Error.Bound + y.Error.Bound)
	same := func(a, b float64) bool {
		return math.Float64bits(a) == math.Float64bits(b) || math.IsNaN(a) && math.IsNaN(b) || math.Abs(a-b) <= tolerance*math.Abs(a)
	}
	if !maps.EqualFunc(x.Values, y.Values, same) || x.Refused != y.Refused || x.Watermark != y.Watermark || x.Producers.Required != y.Producers.Required ||
		!slices.Equal(x.Producers.Absent, y.Producers.Absent) || !reflect.DeepEqual(x.Withheld, y.Withheld) {
		s.fail("an answer of %s changed on %s:\nfirst %s\n%v\nthen  %s\n%v", clock(x.at), s.name, x, x.Values, y, y.Values)
	}
	s.reached["cuts repeated from "+string(y.Answer.Source)]++
	return y
}

// decode reads the API's JSON.
func decode(text []byte) (oracle.Values, error) {
	var data struct {
		Result []struct {
			Metric map[string]string
			Value  *[2]json.RawMessage
			Values [][2]json.RawMessage
		}
	}
	if err := json.Unmarshal(text, &data); err != nil {
		return nil, fmt.Errorf("cannot read %s: %w", text, err)
	}
	values := oracle.Values{}
	for _, s := range data.Result {
		name := labels.FromMap(s.Metric).String()
		if s.Value != nil {
			s.Values = append(s.Values, *s.Value)
		}
		for _, p := range s.Values {
			t, badTime := strconv.ParseFloat(string(p[0]), 64)
			v, badValue := strconv.ParseFloat(string(p[1][1:len(p[1])-1]), 64)
			point := oracle.Point{Series: name, T: int64(math.Round(t * 1000))}
			if _, twice := values[point]; twice || badTime != nil || badValue != nil {
				return nil, fmt.Errorf("a point is unreadable or repeated in %s", text)
			}
			values[point] = v
		}
	}
	return values, nil
}

// declare makes a new plan, which each server hears of within a time.
func (w *world) declare(panels []panel, within int64) {
	w.planned = nil
	for _, p := range panels {
		w.planned = append(w.planned, p.Query)
	}
	w.plan = plan.Build(w.plan.Version+1, w.planned, producerLabel, w.plan)
	for _, s := range w.servers {
		w.after(w.between(0, within), s.adopt)
	}
}
