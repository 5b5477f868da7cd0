package function

import (
	"maps"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
)

func TestTheTableHasJustTheParsersFunctions(t *testing.T) {
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(parser.Functions)), slices.Sorted(maps.Keys(traits))) {
		if _, known := traits[name]; known != (parser.Functions[name] != nil) {
			t.Errorf("%s is in only one of the parser and the table", name)
		}
	}
}
