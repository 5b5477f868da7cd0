package web

import (
	"encoding/json"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
)

// A word is something for the editor to colour and complete.
type word struct {
	Kind string `json:"kind"`           // function, aggregation or keyword
	Hint string `json:"hint,omitempty"` // a function's arguments
}

// vocabulary comes from the parser's own tables, so the editor knows what the server knows.
func vocabulary() ([]byte, error) {
	words := map[string]word{}
	for _, text := range parser.Keywords() {
		words[text] = word{Kind: "keyword"}
	}
	for item, text := range parser.ItemTypeStr {
		if item.IsAggregator() {
			words[text] = word{Kind: "aggregation"}
		}
	}
	for name, f := range parser.Functions {
		arguments := make([]string, len(f.ArgTypes))
		for i, t := range f.ArgTypes {
			arguments[i] = parser.DocumentedType(t)
		}
		words[name] = word{"function", "(" + strings.Join(arguments, ", ") + ")"}
	}
	return json.Marshal(words)
}
