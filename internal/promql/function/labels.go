package function

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Passes returns the argument from whose series a call's results have a label unchanged, or nil if that is not certain.
func Passes(c *parser.Call, label string) parser.Expr {
	switch {
	case (Negates | Selects).In(c):
		return nil
	case WritesLabel.In(c) && Names(c.Args[1], label):
		return nil
	case MergesBuckets.In(c) && label == labels.BucketLabel:
		return nil
	}
	for _, arg := range c.Args {
		if t := arg.Type(); t == parser.ValueTypeVector || t == parser.ValueTypeMatrix {
			return arg
		}
	}
	return nil
}

// Names reports whether an argument, which may be nil, is a label's name in quotes.
func Names(argument parser.Expr, label string) bool {
	switch e := argument.(type) {
	case *parser.ParenExpr:
		return Names(e.Expr, label)
	case *parser.StepInvariantExpr:
		return Names(e.Expr, label)
	case *parser.StringLiteral:
		return e.Val == label
	}
	return false
}
