package plan

import (
	"encoding/json"
	"fmt"
	"math"
	"runtime"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// wireFormat changes with the meaning of a partial: a collector that does not understand it
// sends none, and is repaired.
const wireFormat = 3

type wirePlan struct {
	Format  int
	Version uint64
	// Processor is the server's kind. Another kind rounds some functions otherwise, and an answer must have the same
	// bits from partials as from raw samples.
	Processor string `json:",omitempty"`
	Views     []wireView
}

type wireView struct {
	Expr      string
	Merge     Merge
	Step      int64
	Op        parser.ItemType `json:",omitempty"`
	Threshold uint64          `json:",omitempty"` // as bits, since JSON has no NaN
}

// Encode writes the part of a plan that one collector is sent.
func Encode(version uint64, slices []*View) []byte {
	w := wirePlan{Format: wireFormat, Version: version, Processor: runtime.GOARCH}
	for _, s := range slices {
		w.Views = append(w.Views, wireView{s.Text, s.Def.Merge, s.Def.Step, s.Filter.Op, math.Float64bits(s.Filter.Threshold)})
	}
	text, err := json.Marshal(w)
	if err != nil {
		panic(err) // Every field is a string or an integer.
	}
	return text
}

// Decode reads what Encode wrote. IDs are worked out afresh from the content, so a view that
// the two sides read differently matches nothing on the server.
func Decode(text []byte) (version uint64, slices []*View, err error) {
	var w wirePlan
	if err := json.Unmarshal(text, &w); err != nil {
		return 0, nil, fmt.Errorf("cannot read the plan: %w", err)
	}
	if w.Format != wireFormat {
		return 0, nil, fmt.Errorf("the plan has format %d, not %d; run the servers' version of Vouch here", w.Format, wireFormat)
	}
	if w.Processor != "" && w.Processor != runtime.GOARCH {
		return w.Version, nil, nil
	}
	shared := map[ID]*Definition{}
	for _, s := range w.Views {
		expr, err := engine.Parse(s.Expr)
		if err == nil {
			expr, err = engine.Resolve(expr, engine.Grid{})
		}
		if err != nil {
			return 0, nil, fmt.Errorf("cannot read %q in the plan: %w", s.Expr, err)
		}
		if s.Step <= 0 || constant(expr) || expr.Type() != parser.ValueTypeVector {
			return 0, nil, fmt.Errorf("%q at a step of %d ms is no definition", s.Expr, s.Step)
		}
		part := newPart(expr, s.Merge, Filter{s.Op, math.Float64frombits(s.Threshold)})
		slices = append(slices, part.On(s.Step, shared))
	}
	return w.Version, slices, nil
}
