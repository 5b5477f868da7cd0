package query

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query/archive"
	"vouch/internal/wire/refusal"
)

// The metrics that the cluster makes up itself. They have no producer, so they hold back no
// watermark, and only a selector with exactly their name sees them.
const (
	Alerts             = "ALERTS"
	ProducerAbsent     = "vouch_producer_absent"
	ProducerIncomplete = "vouch_producer_incomplete"
	ProducerUp         = "vouch_producer_up"
	ServerUp           = "vouch_server_up"
)

var errBuiltin = errors.New("it reads the cluster's own state, which no producer has")

// Derived is the series that nobody sends: those of recording rules, and the cluster's own.
type Derived interface {
	// Expand replaces the recorded names in a query.
	Expand(ctx context.Context, expr string) (string, error)
	// Archived replaces just the recorded names that have no archive. archives is nil if the query then mentions none that has.
	Archived(ctx context.Context, expr string) (expanded string, archives archive.Set, err error)
	// ArchiveFile is an archive.Loader.
	ArchiveFile(ctx context.Context, name string) ([]byte, error)
	// Salvage expands a query that has failed without the recording rules that fail, where others record
	// the same name, and has a warning for each. try evaluates a query at the same times.
	Salvage(expr string, try func(expr string) error) (expanded string, warnings []string, err error)
	// Builtin has the samples of the cluster's own metrics.
	Builtin() storage.Queryable
	// List returns the series of both kinds that the selectors match from start to end, and all their names.
	List(ctx context.Context, selectors [][]*labels.Matcher, start, end int64) (storage.Queryable, error)
}

// Failed reports whether an error of Query is the expression's own, so that asking again cannot help.
func Failed(err error) bool {
	_, refused := errors.AsType[*refusal.Error](err)
	return err != nil && !refused && !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded)
}

// salvage answers a request that has failed, if a recording rule is to blame whose namesakes are sound.
func (e *Engine) salvage(ctx context.Context, req Request, failed *Answer, failure error) (*Answer, error) {
	expanded, warnings, err := e.derived.Salvage(req.Expr, func(expr string) error {
		probe := Request{Expr: expr, Grid: req.Grid, Options: req.Options, Quiet: true}
		probe.MinCoverage = 0
		_, err := e.answer(ctx, probe)
		return err
	})
	if refused, ok := errors.AsType[*refusal.Error](err); ok {
		failed.Certificate.Refused = refused.Reason
		return failed, err
	} else if err != nil || len(warnings) == 0 {
		return failed, failure
	}
	req.Expr = expanded
	answer, err := e.answer(ctx, req)
	first := 0
	if answer.Certificate.Certified != nil { // The word that it is not certified stays ahead.
		first = 1
	}
	answer.Warnings = slices.Insert(answer.Warnings, first, warnings...)
	return answer, err
}

// Derive lets queries see derived series. It must come before any other call.
func (e *Engine) Derive(d Derived) { e.derived = d }

// IsBuiltin reports whether a name is of one of the cluster's own metrics.
func IsBuiltin(name string) bool {
	return name == Alerts || name == ProducerAbsent || name == ProducerIncomplete || name == ProducerUp || name == ServerUp
}

func (e *Engine) expand(ctx context.Context, expr string) (string, error) {
	if e.derived == nil {
		return expr, nil
	}
	return e.derived.Expand(ctx, expr)
}

// builtins counts the selectors on the cluster's own metrics, and on archives.
func builtins(expr parser.Expr) (n int) {
	for _, matchers := range parser.ExtractSelectors(expr) {
		if name := engine.MetricName(matchers); IsBuiltin(name) || strings.HasPrefix(name, aliasPrefix) {
			n++
		}
	}
	return n
}

func (q *prepared) onlyBuiltin() bool { return q.builtins > 0 && q.builtins == len(q.selectors) }
