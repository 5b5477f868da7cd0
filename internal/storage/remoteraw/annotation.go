package remoteraw

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
)

// An annotation is one of the engine's annotations. It has the methods by which Prometheus merges its own
// and points them at a place in the query.
type annotation struct {
	Text   string       // which tells it from others
	Detail string       // as it is shown, less the place
	Start  posrange.Pos // in the expression that was sent, until place is called
	Info   bool

	query string
}

// newAnnotation takes apart an annotation on the one-line expression text.
func newAnnotation(anno error, text string) *annotation {
	n := &annotation{Text: anno.Error(), Start: -1, Info: errors.Is(anno, annotations.PromQLInfo)}
	if placed, ok := anno.(interface{ SetQuery(string) }); ok {
		placed.SetQuery(text)
	}
	n.Detail = anno.Error()
	if at := strings.LastIndex(n.Detail, " (1:"); at >= 0 {
		var column posrange.Pos
		if _, err := fmt.Sscanf(n.Detail[at:], " (1:%d)", &column); err == nil {
			n.Detail = n.Detail[:at]
			n.Start = column - 1
		}
	}
	return n
}

// place moves the note from the text that was sent to where expr has the same node.
func (n *annotation) place(expr parser.Expr, sent string) {
	reparsed, err := engine.Parse(sent)
	if err != nil {
		return
	}
	if i, ours := slices.Index(starts(reparsed), n.Start), starts(expr); i >= 0 && i < len(ours) {
		n.Start = ours[i]
	}
}

func starts(expr parser.Expr) []posrange.Pos {
	all := []posrange.Pos{expr.PositionRange().Start}
	engine.EachChild(expr, func(child *parser.Expr) { all = append(all, starts(*child)...) })
	return all
}

func (n *annotation) Error() string {
	if n.query == "" || n.Start < 0 {
		return n.Text
	}
	return fmt.Sprintf("%s (%s)", n.Detail, posrange.PositionRange{Start: n.Start}.StartPosInput(n.query, 0))
}

func (n *annotation) Unwrap() error {
	if n.Info {
		return annotations.PromQLInfo
	}
	return annotations.PromQLWarning
}

func (n *annotation) SetQuery(query string) { n.query = query }
func (n *annotation) Merge(error) error     { return n }
