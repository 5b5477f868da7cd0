package evaluate

import (
	"cmp"
	"context"
	"errors"
	"text/template"
	"time"

	"github.com/prometheus/prometheus/promql"
	promtemplate "github.com/prometheus/prometheus/template"

	"vouch/internal/query"
	"vouch/internal/team"
)

// Nothing can interrupt a Go template, and one that lists the dead hosts for each dead host would hold up its rule's page.
// So each round of a loop, and each call of another template, is made to ask first. They are counted and not timed, which
// gives every server the same labels.

const (
	// A template may take leastRounds, and one more for so many bytes that its instance has room for.
	leastRounds, bytesPerRound = 200, 16
	// It may also go so many times through the largest result of its queries. That costs about as much as the query did.
	passes = 3
	// stackPerLevel is the bytes that a call of a template may take for each level of its nesting.
	stackPerLevel = 2 << 10
	// bytesPerLabel is what a map takes for one. A template gets a map for each series of a query.
	bytesPerLabel = 64
)

// rounds are what is left to one expansion.
type rounds struct {
	refused bool // some query got no answer
	texts
	ctx     context.Context
	left    int // negative once one has been refused
	largest int // of its queries' results
}

// query runs a template's query, and adds the rounds that it takes to look something up in the result.
func (r *rounds) query(e *Evaluator, within string, options query.Options) promtemplate.QueryFunc {
	return func(ctx context.Context, expr string, at time.Time) (promql.Vector, error) {
		metered, done := e.engine.MeteredAtOnce(ctx)
		expr, err := team.ConfineTo(metered, within, expr)
		done()
		if err == nil && e.Shift.Rewrite != nil {
			expr, err = e.Shift.Rewrite(expr)
		}
		if err != nil {
			return nil, err
		}
		result, err := e.templateQuery(ctx, expr, at.Add(time.Duration(e.Shift.By)*time.Millisecond), options)
		r.refused = r.refused || err != nil
		if r.left >= 0 && len(result) > r.largest {
			r.left += passes * (len(result) - r.largest)
			r.largest = len(result)
		}
		bytes := 0
		for _, s := range result {
			bytes += bytesPerLabel*(1+s.Metric.Len()) + int(s.Metric.ByteSize())
		}
		return result, cmp.Or(err, r.take(bytes))
	}
}

func (r *rounds) funcs() template.FuncMap {
	spent := func() bool {
		r.left--
		if r.ctx.Err() != nil {
			r.left = -1
		}
		return r.left < 0
	}
	return template.FuncMap{
		"vouchOutOfRounds": spent,
		"vouchTakeRound": func(depth uint32) (string, error) {
			if spent() || r.take(int(depth)*stackPerLevel) != nil {
				return "", errors.New("it takes too long")
			}
			return "", nil
		},
		"vouchWriteBytes": func(bytes uint32) (string, error) { return "", r.write(int(bytes)) },
		"vouchWrite":      func(v any) (any, error) { return v, r.write(sizeOf(v).bytes) },
		"vouchKeep":       func(v any) (any, error) { return v, r.take(sizeOf(v).bytes) },
	}
}
