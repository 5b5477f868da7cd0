package api

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/control"
)

// A Set is the queries declared under one name.
type Set struct {
	Queries []Declared `json:"queries"`
}

// A Declared query is one that will keep coming.
type Declared struct {
	Expr  string   `json:"expr"`
	Step  Duration `json:"step,omitzero"`
	Range Duration `json:"range,omitzero"` // none for an instant query

	// What its clients will ask for. Only the sketch that these call for is kept, so a set may read
	// back with other figures that call for the same.
	ErrorKind     certificate.ErrorKind `json:"error_kind,omitempty"`
	MaxError      *float64              `json:"max_error,omitempty"`
	MinConfidence *float64              `json:"min_confidence,omitempty"`
}

func (d Declared) variant() (_ plan.Variant, valid bool) {
	b := plan.Variant{}.Accepted()
	b = certificate.Bound{Kind: cmp.Or(d.ErrorKind, b.Kind), Bound: *cmp.Or(d.MaxError, &b.Bound), Confidence: *cmp.Or(d.MinConfidence, &b.Confidence)}
	known := b.Kind == certificate.Relative || b.Kind == certificate.Rank
	return plan.VariantFor(b), known && b.Bound >= 0 && b.Confidence >= 0 && b.Confidence <= 1
}

func declared(q plan.Query) Declared {
	d := Declared{Expr: q.Expr, Step: Duration(q.Step), Range: Duration(q.Range)}
	b := q.Variant.Accepted()
	if q.Variant != (plan.Variant{}) {
		d.ErrorKind, d.MaxError, d.MinConfidence = b.Kind, &b.Bound, &b.Confidence
	}
	return d
}

// A Duration is written as Prometheus does, and read as that or as seconds.
type Duration time.Duration

// MarshalJSON implements json.Marshaler.
func (d Duration) MarshalJSON() ([]byte, error) { return json.Marshal(model.Duration(d)) }

// UnmarshalJSON implements json.Unmarshaler.
func (d *Duration) UnmarshalJSON(text []byte) error {
	s := strings.Trim(string(text), `"`)
	if s == "" || s == "null" {
		return nil
	}
	parsed, err := ParseDuration(s)
	*d = Duration(parsed)
	return err
}

// A Version is the plan that a change resulted in.
type Version struct {
	Version uint64 `json:"version"`
}

// SetList names the declared sets, in order.
type SetList struct {
	Sets []SetSize `json:"sets"`
}

// SetSize says how many queries a set has.
type SetSize struct {
	Name    string `json:"name"`
	Queries int    `json:"queries"`
}

// Explanations has one entry for each query asked about.
type Explanations struct {
	Queries []query.Explanation `json:"queries"`
}

func readQueries(c *call) ([]plan.Query, error) {
	var set Set
	if err := c.decode(&set); err != nil {
		return nil, err
	}
	if set.Queries == nil {
		return nil, badRequest(`the body must be like {"queries": [{"expr": "sum(up)", "step": "15s", "range": "1h"}]}`)
	}
	queries := make([]plan.Query, len(set.Queries))
	for i, d := range set.Queries {
		queries[i] = plan.Query{Expr: d.Expr, Step: cmp.Or(time.Duration(d.Step), plan.BaseStep), Range: time.Duration(d.Range)}
		if queries[i].Step < time.Millisecond {
			return nil, badRequest("query %d: the step must be at least 1ms", i+1)
		}
		var valid bool
		if queries[i].Variant, valid = d.variant(); !valid {
			return nil, badRequest("query %d: error_kind must be relative or rank, max_error at least 0, and min_confidence from 0 to 1", i+1)
		}
	}
	return queries, nil
}

func putSet(ctx context.Context, c *call, b *Backend) error {
	queries, err := readQueries(c)
	if err != nil {
		return err
	}
	version, err := b.Control.Put(ctx, c.r.PathValue("name"), queries)
	if err != nil {
		return changeFailed(err)
	}
	return c.sendJSON(Version{version})
}

func deleteSet(ctx context.Context, c *call, b *Backend) error {
	version, err := b.Control.Delete(ctx, c.r.PathValue("name"))
	if err != nil {
		return changeFailed(err)
	}
	return c.sendJSON(Version{version})
}

func changeFailed(err error) error {
	if isA[control.Invalid](err) {
		return badRequest("%v", err)
	}
	return certificate.Refuse(certificate.Unavailable, "%v", err)
}

func listSets(_ context.Context, c *call, b *Backend) error {
	if !b.Control.Ready() {
		return errStarting
	}
	sets, list := b.Control.Sets(), SetList{Sets: []SetSize{}}
	for _, name := range slices.Sorted(maps.Keys(sets)) {
		list.Sets = append(list.Sets, SetSize{name, len(sets[name])})
	}
	return c.sendJSON(list)
}

func getSet(_ context.Context, c *call, b *Backend) error {
	if !b.Control.Ready() {
		return errStarting
	}
	name := c.r.PathValue("name")
	queries, ok := b.Control.Sets()[name]
	if !ok {
		return notFound("no set is named %q; GET /api/v1/plan/sets lists them", name)
	}
	set := Set{Queries: make([]Declared, len(queries))}
	for i, q := range queries {
		set.Queries[i] = declared(q)
	}
	return c.sendJSON(set)
}

func rollout(ctx context.Context, c *call, b *Backend) error {
	r, err := b.Engine.Rollout(ctx)
	if err != nil {
		return err
	}
	return c.sendJSON(r)
}

func explain(ctx context.Context, c *call, b *Backend) error {
	queries, err := readQueries(c)
	if err != nil {
		return err
	}
	all := Explanations{Queries: make([]query.Explanation, len(queries))}
	for i, q := range queries {
		if err := ctx.Err(); err != nil {
			return err
		}
		all.Queries[i] = b.Engine.Explain(ctx, q)
	}
	return c.sendJSON(all)
}
