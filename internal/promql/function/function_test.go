package function_test

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
)

// Each function is called on two buckets of a histogram, and must do to their labels what its traits say.
func TestTraitsAreWhatTheEngineDoes(t *testing.T) {
	var buckets []promql.Series
	for _, le := range []string{"1", "+Inf"} {
		buckets = append(buckets, promql.Series{Metric: labels.FromStrings("__name__", "x", "instance", "h", "le", le), Floats: []promql.FPoint{{T: 1000, F: 1}, {T: 2000, F: 2}}})
	}
	for name, f := range parser.Functions {
		var args []string
		texts := []string{`"written"`, `"v"`, `"instance"`, `".*"`}
		for _, kind := range f.ArgTypes {
			args = append(args, map[parser.ValueType]string{parser.ValueTypeVector: "x", parser.ValueTypeMatrix: "x[1m]", parser.ValueTypeScalar: "0.5", parser.ValueTypeString: texts[0]}[kind])
			if kind == parser.ValueTypeString {
				texts = append(texts[1:], "")
			}
		}
		if name == "info" || name == "histogram_quantiles" { // The last argument is optional.
			args = args[:len(args)-1]
		}
		call, err := engine.Parse(name + "(" + strings.Join(args, ", ") + ")")
		if err != nil {
			t.Fatal(err)
		}
		value, _, err := engine.Eval(t.Context(), call, engine.Grid{Start: 2000, End: 2000}, engine.Input{Raw: engine.Memory(buckets)})
		if err != nil {
			t.Fatalf("%s: %v", call, err)
		}
		results := engine.ToMatrix(value)
		if len(parser.ExtractSelectors(call)) == 0 || name == "scalar" || name == "start_timestamp" {
			continue
		} else if len(results) == 0 {
			if !function.Negates.In(call) && !strings.HasPrefix(name, "histogram_") {
				t.Errorf("%s has no result", call)
			}
			continue
		}
		got := results[0].Metric
		for trait, does := range map[function.Trait]bool{
			function.KeepsName:     got.Has("__name__"),
			function.WritesLabel:   got.Has("written"),
			function.Collapses:     !got.Has("instance"),
			function.MergesBuckets: got.Has("instance") && !got.Has("le"),
		} {
			if trait.In(call) != does {
				t.Errorf("%s gives %s, which the trait %b does not say", call, got, trait)
			}
		}
	}
}
