package remoteraw

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/exact"
)

// Bits prints everything about a series.
var Bits = bits

// Held is how many bytes of replies the client accounts for.
func (c *Client) Held() int64 { return c.held.Load() }

// BudgetOf returns a handler's budget.
func BudgetOf(h http.Handler) *exact.Budget { return h.(*handler).budget }

// Requests returns a valid request for each operation.
func Requests(position uint64, g engine.Grid, m *labels.Matcher, expr string) map[string][]byte {
	body, _ := json.Marshal(request{Position: position, Through: g.End, From: g.Start, To: g.End,
		Matchers: encodeMatchers([]*labels.Matcher{m}), Name: []byte(m.Name), Expr: []byte(expr), Condense: true, Grid: g})
	all := map[string][]byte{}
	for _, op := range []operation{opSamples, opSeries, opNames, opValues, opEvaluate} {
		all[string(op)] = body
	}
	return all
}

// Damaged reports whether a reply is malformed, rather than a result or an owner's error.
func Damaged(reply, request []byte) bool {
	_, err := parse(reply, request)
	return errors.Is(err, errDamaged)
}
