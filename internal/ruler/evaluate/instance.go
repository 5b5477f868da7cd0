package evaluate

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
)

// variables are those that Prometheus gives a rule's templates.
const variables = "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}"

// longestError is in characters. An error may quote any text.
const longestError = 2000

// instance gives the annotations so many bytes together, since a template that lists the dead hosts for each of them must not fail its rule.
func (e *Evaluator) instance(ctx context.Context, r *rule.Rule, s *alert.State, result promql.Sample, step int64, room int) alert.Instance {
	failed, refused, options := false, false, e.options
	expand := func(text string) string {
		if !strings.Contains(text, "{{") {
			return text
		} else if simple, ok := expandSimply(text, result); ok {
			return strings.ToValidUTF8(simple, "\uFFFD")
		}
		data := template.AlertTemplateData(result.Metric.Map(), *e.externalLabels.Load(), e.externalURL.String(), result)
		rounds := rounds{ctx: ctx, left: leastRounds + room/bytesPerRound}
		text, err := guarded(r.Name, text)
		if err == nil {
			expander := template.NewTemplateExpander(ctx, text, r.Name, data, model.Time(step-e.Shift.By), rounds.query(e, r.Within, options), e.externalURL, nil)
			expander.Funcs(rounds.funcs())
			expander.Funcs(rounds.texts.funcs())
			text, err = expander.Expand()
		}
		if len(text) > maxTemplateText { // Numbers were only estimated.
			err = errLongText
		}
		refused = refused || rounds.refused
		if rounds.left < 0 {
			failed = true
			text += "…"
		}
		if err != nil {
			failed = true
			return fmt.Sprintf("<error expanding template: %.*s>", longestError, err)
		}
		return strings.ToValidUTF8(text, "\uFFFD") // As the record's JSON would, and the key must not change on the way.
	}
	names := labels.NewBuilder(result.Metric).Del(model.MetricNameLabel)
	notes := labels.NewScratchBuilder(r.Annotations.Len())
	name := func(l labels.Label) {
		names.Set(l.Name, cutTo(expand(l.Value), len(l.Value)+maxTemplateText/r.Labels.Len()))
	}
	r.Labels.Range(name)
	if failed { // A query in a template may be refused for a moment. Other labels would resolve the alert, and raise another.
		if i := slices.IndexFunc(s.Alerts, func(a alert.Alert) bool { return labels.Equal(a.Series, result.Metric) }); i >= 0 {
			names.Reset(s.Alerts[i].Labels)
		} else if refused { // No route matches an error, and the host that is missing may be just what the page is about.
			options.MinCoverage = 0
			r.Labels.Range(name)
			options = e.options
		}
	}
	r.Annotations.Range(func(l labels.Label) {
		notes.Add(l.Name, cutTo(expand(l.Value), len(l.Value)+room/r.Annotations.Len()))
	})
	return alert.Instance{
		Series: result.Metric, Labels: names.Set(labels.AlertName, r.Name).Labels(), Annotations: notes.Labels(),
		Value: strconv.FormatFloat(result.F, 'e', -1, 64),
	}
}

func cutTo(text string, bytes int) string {
	if len(text) <= bytes {
		return text
	}
	return strings.ToValidUTF8(text[:bytes], "") + "…"
}

func (e *Evaluator) templateQuery(ctx context.Context, expr string, at time.Time, options query.Options) (promql.Vector, error) {
	answer, err := e.engine.Query(ctx, query.Request{Expr: expr, Grid: engine.Grid{Start: at.UnixMilli(), End: at.UnixMilli()}, Options: options, Quiet: true})
	return vectorOf(answer), err
}
