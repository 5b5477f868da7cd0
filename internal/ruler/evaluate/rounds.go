package evaluate

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"text/template"
	"text/template/parse"
	"time"

	"github.com/prometheus/prometheus/promql"
	promtemplate "github.com/prometheus/prometheus/template"

	"vouch/internal/team"
)

// Nothing can interrupt a Go template, and one that lists the dead hosts for each dead host would hold up its rule's page.
// So each round of a loop, and each call of another template, is made to ask first. They are counted and not timed, which
// gives every server the same labels.

const (
	// A template may take leastRounds, and one more for so many bytes that its instance has room for.
	leastRounds, bytesPerRound = 200, 16
	// It may also go so many times through the largest result of its queries. That costs about as much as the query did.
	passes = 3

	// These trim the space before them, of which there is some only if the action after them has trimmed it.
	askInLoop     = "{{- if vouchOutOfRounds}}{{break}}{{end}}"
	askInTemplate = "{{- vouchTakeRound}}"
)

// rounds are what is left to one expansion.
type rounds struct {
	ctx     context.Context
	left    int // negative once one has been refused
	largest int // of its queries' results
}

// query runs a template's query, and adds the rounds that it takes to look something up in the result.
func (r *rounds) query(e *Evaluator, within string) promtemplate.QueryFunc {
	return func(ctx context.Context, expr string, at time.Time) (promql.Vector, error) {
		expr, err := team.ConfineTo(within, expr)
		if err != nil {
			return nil, err
		}
		result, err := e.templateQuery(ctx, expr, at)
		if r.left >= 0 && len(result) > r.largest {
			r.left += passes * (len(result) - r.largest)
			r.largest = len(result)
		}
		return result, err
	}
}

func (r *rounds) funcs() template.FuncMap {
	spent := func() bool {
		r.left--
		if r.ctx.Err() != nil {
			r.left = -1
		}
		return r.left < 0
	}
	return template.FuncMap{"vouchOutOfRounds": spent, "vouchTakeRound": func() (string, error) {
		if spent() {
			return "", errors.New("it takes too long")
		}
		return "", nil
	}}
}

// countRounds returns a template that means the same as text while it has rounds left.
func countRounds(text string) string {
	if !strings.Contains(text, "range") && !strings.Contains(text, "template") {
		return text
	}
	main := parse.New("\x00")
	trees := map[string]*parse.Tree{}
	main.Mode = parse.SkipFuncCheck
	if _, err := main.Parse(text, "", "", trees); err != nil {
		return text // Its expansion says so.
	}
	asks := map[int]string{}
	var visit func(*parse.ListNode)
	visit = func(list *parse.ListNode) {
		for i := 0; list != nil && i < len(list.Nodes); i++ {
			var branch parse.BranchNode
			switch n := list.Nodes[i].(type) {
			case *parse.RangeNode:
				branch = n.BranchNode
				asks[int(n.List.Pos)] = askInLoop
			case *parse.IfNode:
				branch = n.BranchNode
			case *parse.WithNode:
				branch = n.BranchNode
			}
			visit(branch.List)
			visit(branch.ElseList)
		}
	}
	for _, tree := range trees {
		visit(tree.Root)
		if tree != main {
			asks[int(tree.Root.Pos)] = askInTemplate
		}
	}
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(asks))) {
		text = text[:at] + asks[at] + text[at:]
	}
	return text
}
