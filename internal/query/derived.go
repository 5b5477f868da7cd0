package query

import (
	"errors"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
)

// The metrics that the cluster makes up itself. They have no producer, so they hold back no
// watermark, and only a selector with exactly their name sees them.
const (
	Alerts         = "ALERTS"
	ProducerAbsent = "vouch_producer_absent"
	ProducerUp     = "vouch_producer_up"
	ServerUp       = "vouch_server_up"
)

var errBuiltin = errors.New("it reads the cluster's own state, which no producer has")

// Derived is the series that nobody sends: those of recording rules, and the cluster's own.
type Derived interface {
	// Expand replaces the recorded names in a query.
	Expand(expr string) (string, error)
	// Builtin has the samples of the cluster's own metrics.
	Builtin() storage.Queryable
	// Listing has the names and labels of both kinds.
	Listing() storage.Queryable
}

// Derive lets queries see derived series. It must come before any other call.
func (e *Engine) Derive(d Derived) { e.derived = d }

// IsBuiltin reports whether a name is of one of the cluster's own metrics.
func IsBuiltin(name string) bool {
	return name == Alerts || name == ProducerAbsent || name == ProducerUp || name == ServerUp
}

func (e *Engine) expand(expr string) (string, error) {
	if e.derived == nil {
		return expr, nil
	}
	return e.derived.Expand(expr)
}

// builtins counts the selectors on the cluster's own metrics.
func builtins(expr parser.Expr) (n int) {
	for _, matchers := range parser.ExtractSelectors(expr) {
		if IsBuiltin(engine.MetricName(matchers)) {
			n++
		}
	}
	return n
}

func (q *prepared) onlyBuiltin() bool { return q.builtins > 0 && q.builtins == len(q.selectors) }
