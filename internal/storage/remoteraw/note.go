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

// A note is one of the engine's annotations. It has the methods by which Prometheus merges its own
// and points them at a place in the query.
type note struct {
	Text   string       // which tells it from others
	Detail string       // as it is shown, less the place
	Start  posrange.Pos // in the expression that was sent, until place is called
	Info   bool

	query string
}

// newNote takes apart an annotation on the one-line expression text.
func newNote(annotation error, text string) *note {
	n := &note{Text: annotation.Error(), Start: -1, Info: errors.Is(annotation, annotations.PromQLInfo)}
	if placed, ok := annotation.(interface{ SetQuery(string) }); ok {
		placed.SetQuery(text)
	}
	n.Detail = annotation.Error()
	if at := strings.LastIndex(n.Detail, " (1:"); at >= 0 {
		var column posrange.Pos
		if _, err := fmt.Sscanf(n.Detail[at:], " (1:%d)", &column); err == nil {
			n.Detail, n.Start = n.Detail[:at], column-1
		}
	}
	return n
}

// place moves the note from the text that was sent to where expr has the same node.
func (n *note) place(expr parser.Expr, sent string) {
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

func (n *note) Error() string {
	if n.query == "" || n.Start < 0 {
		return n.Text
	}
	return fmt.Sprintf("%s (%s)", n.Detail, posrange.PositionRange{Start: n.Start}.StartPosInput(n.query, 0))
}

func (n *note) Unwrap() error {
	if n.Info {
		return annotations.PromQLInfo
	}
	return annotations.PromQLWarning
}

func (n *note) SetQuery(query string) { n.query = query }
func (n *note) Merge(error) error     { return n }
