package team

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
)

// maxConfinedBytes bounds the texts that are remembered for one team.
const maxConfinedBytes = 2 << 20

var errInfo = errors.New("info() reads series that no selector names, so a team cannot use it; join with target_info instead")

// ConfineFor returns a query in which every selector also has the team's matchers. It charges the context's meter.
func (t *Team) ConfineFor(ctx context.Context, query string) (string, error) {
	if t == nil {
		return query, nil
	}
	if confined, known := t.confined.get(query); known {
		return confined, nil
	}
	confined, err := t.rewrite(ctx, query)
	if err == nil {
		err = t.check(ctx, confined)
	}
	if err != nil {
		return "", err
	}
	t.confined.put(query, confined)
	return confined, nil
}

// rewrite inserts into the text, since not every expression means the same once it is printed.
func (t *Team) rewrite(ctx context.Context, query string) (string, error) {
	expr, err := engine.Examine(ctx, query)
	if err != nil {
		return "", err
	}
	var starts []int
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if s, ok := node.(*parser.VectorSelector); ok && !t.isAmong(s.LabelMatchers) {
			starts = append(starts, int(s.PosRange.Start))
		}
		return nil
	})
	slices.Sort(starts)
	var written strings.Builder
	copied := 0
	for _, start := range starts {
		length, hasBraces := beforeMatchers(query[start:])
		written.WriteString(query[copied : start+length])
		copied = start + length
		if hasBraces {
			written.WriteString(t.Selector[1:len(t.Selector)-1] + ",")
		} else {
			written.WriteString(t.Selector)
		}
	}
	return written.String() + query[copied:], nil
}

// beforeMatchers takes a text that begins with a selector. It returns the length up to its opening brace, or else that of its name.
func beforeMatchers(text string) (length int, hasBraces bool) {
	var first parser.Item
	lexer := parser.Lex(text)
	lexer.NextItem(&first)
	next := first
	if first.Typ != parser.LEFT_BRACE {
		lexer.NextItem(&next)
	}
	for next.Typ == parser.COMMENT {
		lexer.NextItem(&next)
	}
	if next.Typ == parser.LEFT_BRACE {
		return int(next.Pos) + 1, true
	}
	return min(len(first.Val), len(text)), false
}

// check is what safety rests on, so that it does not rest on rewrite.
func (t *Team) check(ctx context.Context, confined string) error {
	expr, err := engine.Examine(ctx, confined)
	if err != nil {
		return err
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if s, ok := node.(*parser.VectorSelector); ok && !t.isAmong(s.LabelMatchers) {
			err = errors.New("a selector cannot be confined to the team; add " + t.Selector + " to it")
		}
		if function.Selects.In(node) {
			err = errInfo
		}
		return err
	})
	return err
}

// isAmong reports whether some matchers include all of the team's.
func (t *Team) isAmong(matchers []*labels.Matcher) bool {
	for _, own := range t.Matchers {
		same := func(m *labels.Matcher) bool { return m.Type == own.Type && m.Name == own.Name && m.Value == own.Value }
		if !slices.ContainsFunc(matchers, same) {
			return false
		}
	}
	return true
}

// confinedTexts spares a panel's refresh the parsing.
type confinedTexts struct {
	mu    sync.RWMutex // guards the rest
	texts map[string]string
	bytes int
}

func (c *confinedTexts) get(query string) (confined string, known bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	confined, known = c.texts[query]
	return confined, known
}

func (c *confinedTexts) put(query, confined string) {
	const entryBytes = 64
	size := entryBytes + len(query) + len(confined)
	if size > maxConfinedBytes {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.texts == nil || c.bytes+size > maxConfinedBytes {
		c.texts = map[string]string{}
		c.bytes = 0
	}
	c.texts[strings.Clone(query)] = strings.Clone(confined)
	c.bytes += size
}

// ConfineTo is ConfineFor for a caller that has only the team's selector, or "" for no team.
func ConfineTo(ctx context.Context, selector, query string) (string, error) {
	if selector == "" {
		return query, nil
	}
	matchers, err := engine.ParseSelector(selector)
	if err != nil {
		return "", err
	}
	t := &Team{Matchers: matchers}
	t.Selector = selector
	return t.ConfineFor(ctx, query)
}
