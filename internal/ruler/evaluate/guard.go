package evaluate

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"text/template/parse"
)

const (
	// These trim the space before them, of which there is some only if the action after them has trimmed it.
	askInLoop     = "{{- if vouchOutOfRounds}}{{break}}{{end}}"
	askInTemplate = "{{- vouchTakeRound %d}}"

	askBeforeText = "{{vouchWriteBytes %d}}"
	askToWrite    = " | vouchWrite"
	askToKeep     = " | vouchKeep"
)

// restOfAction finds the end of a pipeline, which may have a last bar with nothing after it.
var restOfAction = regexp.MustCompile(`(?s)^((?:"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'|` + "`[^`]*`|[^\"'`]" + `)*?)[\s|]*(?:\s-)?\}\}`)

// guarded returns a template that means the same as variables and then text, while it has rounds and bytes left.
// It must be expanded under the same name, since a template may define and call its own.
func guarded(name, text string) (string, error) {
	g := guard{text: variables + text, asks: map[int]string{}}
	main := parse.New(name)
	main.Mode = parse.SkipFuncCheck
	trees := map[string]*parse.Tree{}
	if _, err := main.Parse(g.text, "", "", trees); err != nil {
		return "", err
	}
	depths := map[*parse.Tree]int{}
	for _, tree := range trees {
		depths[tree] = g.visit(tree.Root)
	}
	for tree, depth := range depths {
		if g.calls {
			g.askFirst(tree.Root.Pos, fmt.Sprintf(askInTemplate, depth))
		}
	}
	var out strings.Builder
	copied := 0
	for _, at := range slices.Sorted(maps.Keys(g.asks)) {
		out.WriteString(g.text[copied:at])
		out.WriteString(g.asks[at])
		copied = at
	}
	return out.String() + g.text[copied:], nil
}

// A guard gathers what is to be put into a template, by position.
type guard struct {
	text  string
	asks  map[int]string
	calls bool // some template is called
}

func (g *guard) askFirst(at parse.Pos, ask string) { g.asks[int(at)] = ask + g.asks[int(at)] }

func (g *guard) askAfter(pipe *parse.PipeNode, ask string) {
	if at := int(pipe.Pos); at >= len(variables) {
		g.asks[at+restOfAction.FindStringSubmatchIndex(g.text[at:])[3]] = ask
	}
}

// visit returns how deeply a list is nested.
func (g *guard) visit(list *parse.ListNode) (depth int) {
	branch := func(b *parse.BranchNode) {
		depth = max(depth, g.visit(b.List), g.visit(b.ElseList))
		g.askAfter(b.Pipe, askToKeep)
	}
	for i := 0; list != nil && i < len(list.Nodes); i++ {
		switch n := list.Nodes[i].(type) {
		case *parse.TextNode:
			g.askFirst(n.Pos, fmt.Sprintf(askBeforeText, len(n.Text)))
		case *parse.ActionNode:
			if len(n.Pipe.Decl) == 0 {
				g.askAfter(n.Pipe, askToWrite)
			} else {
				g.askAfter(n.Pipe, askToKeep)
			}
		case *parse.TemplateNode:
			g.calls = true
			if n.Pipe != nil {
				g.askAfter(n.Pipe, askToKeep)
			}
		case *parse.RangeNode:
			branch(&n.BranchNode)
			g.askFirst(n.List.Pos, askInLoop)
		case *parse.IfNode:
			branch(&n.BranchNode)
		case *parse.WithNode:
			branch(&n.BranchNode)
		}
	}
	return depth + 1
}
