package engine

import (
	"context"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"vouch/internal/sched/meter"
)

// Parsing and planning cannot be interrupted, recurse, and take time by the square of an expression's
// depth or worse. And parsing compiles regular expressions, in which [ab]{1000} is a thousand
// instructions. So an expression's size is checked first, on the tokens alone.
const (
	maxOperations = 600 // Kubernetes's usual rules come to 557, once their recorded names are replaced.
	maxTokens     = 20_000
	// maxText has room for a list of 40,000 hosts' names, four times.
	maxText = 8 << 20
	// maxInflation is how much larger than their text the regular expressions may come out.
	maxInflation = 50_000

	// What compiling takes, for each unit of size.
	compileWork, compileBytes = 16, 100
	// pairWork is for each pair of operations.
	pairWork = 50
	// A Unicode class, such as \pL, is a table. A range that ignores case is tried rune by rune.
	classSize, foldedRangeSize = 100, 2000
	// largeText is the size from which only a few expressions are parsed at once.
	largeText = 32 << 10
)

// largeParses bounds the memory of parses in progress, whoever asked for them.
var largeParses = make(chan struct{}, 2)

// parseWithin checks the size of a text, and calls parse when there is room.
func parseWithin[T any](text string, parse func(string) (T, error)) (none T, _ error) {
	cost, err := ParseCost(text)
	if err != nil {
		return none, err
	}
	if cost.Bytes > CompileCost(largeText).Bytes {
		largeParses <- struct{}{}
		defer func() { <-largeParses }()
	}
	return parse(text)
}

// CompileCost is what a plain regular expression of some length takes, and at most keeps.
func CompileCost(length int) meter.Cost {
	return meter.Cost{Bytes: compileBytes * int64(length), Work: compileWork * int64(length)}
}

// ParseCost is what it takes to parse an expression, and then to plan or print it. It fails for one that
// is too large to parse. Anything else that is wrong is left for the parser to say.
func ParseCost(text string) (none meter.Cost, _ error) {
	if len(text) > maxText {
		return none, fmt.Errorf("the expression is longer than %d MiB; split it", maxText>>20)
	}
	lexer := parser.Lex(text)
	operations := 0
	inflation := 0
	inBraces := false
	var item, previous parser.Item
	for range maxTokens {
		previous = item
		lexer.NextItem(&item)
		switch {
		case item.Typ == parser.EOF || item.Typ == parser.ERROR:
			cost := CompileCost(len(text) + inflation)
			cost.Work += int64(operations * operations * (pairWork + len(text)/500))
			return cost, nil
		case item.Typ == parser.COMMENT:
			item = previous
		case item.Typ == parser.LEFT_BRACE || item.Typ == parser.RIGHT_BRACE:
			inBraces = item.Typ == parser.LEFT_BRACE
		case item.Typ == parser.STRING && (!inBraces || previous.Typ == parser.EQL_REGEX || previous.Typ == parser.NEQ_REGEX):
			// Outside braces it may be the pattern of a label_replace.
			pattern, _ := strutil.Unquote(item.Val)
			inflation += PatternSize(pattern) - len(pattern)
			if inflation > maxInflation {
				return none, fmt.Errorf("the expression's regular expressions would compile to more than %d instructions beyond their text; use fewer counted repeats and Unicode classes, or split it", maxInflation)
			}
			if inBraces && liveWildcards(pattern) > maxLiveWildcards {
				return none, fmt.Errorf("a selector's regular expression could follow more than %d wildcards and repeats at once; use fewer, or list literal values", maxLiveWildcards)
			}
		case !inBraces && (item.Typ.IsOperator() || item.Typ == parser.LEFT_PAREN || item.Typ == parser.LEFT_BRACKET):
			operations++
			if operations > maxOperations {
				return none, fmt.Errorf("the expression has more than %d operators, parentheses and ranges; split it, or select with a regular expression", maxOperations)
			}
		}
	}
	return none, fmt.Errorf("the expression has more than %d tokens; split it", maxTokens)
}

// ChargeParse charges a text's ParseCost to the context's meter. It comes before a request's Parse.
func ChargeParse(ctx context.Context, text string) (meter.Cost, error) {
	cost, err := ParseCost(text)
	if err == nil {
		err = meter.Charge(ctx, cost)
	}
	return cost, err
}

// ParseFor is Parse for a request, whose meter it charges first.
func ParseFor(ctx context.Context, text string) (parser.Expr, error) {
	if _, err := ChargeParse(ctx, text); err != nil {
		return nil, err
	}
	return Parse(text)
}

// Examine is ParseFor for a request that may have many texts, and keeps none of their trees. It ends with the request.
func Examine(ctx context.Context, text string) (parser.Expr, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	cost, err := ChargeParse(ctx, text)
	if err != nil {
		return nil, err
	}
	defer meter.Of(ctx).Refund(cost.Bytes)
	return Parse(text)
}

// Costly reports whether a regular expression takes more to compile or to match than a plain list of its length would.
func Costly(pattern string) bool {
	return PatternSize(pattern) > len(pattern) || liveWildcards(pattern) > maxLiveWildcards
}

var counted = regexp.MustCompile(`\{[0-9][0-9,]*\}`)

// PatternSize is about the number of instructions that a regular expression compiles to, and at least its length.
func PatternSize(pattern string) int {
	extra := classSize * (strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`))
	if strings.Contains(pattern, "(?") && strings.Contains(pattern, "[") {
		extra += foldedRangeSize * wideRanges(pattern)
	}
	if extra > maxInflation || !strings.Contains(pattern, "{") || !counted.MatchString(pattern) {
		return len(pattern) + extra
	}
	if len(pattern) > largeText { // Even its syntax would take too long. Each repeat may be of all before it.
		return len(pattern) + maxInflation + 1
	}
	re, err := syntax.Parse(pattern, syntax.Perl|syntax.DotNL)
	if err != nil {
		return len(pattern) + extra
	}
	return max(len(pattern), instructions(re)) + extra
}

// wideRanges counts the hyphens that may begin a range beyond ASCII.
func wideRanges(pattern string) (n int) {
	for i := range len(pattern) - 1 {
		if pattern[i] == '-' && (pattern[i+1] >= 0x80 || strings.HasPrefix(pattern[i+1:], `\x{`)) {
			n++
		}
	}
	return n
}

func instructions(re *syntax.Regexp) int {
	n := 1
	if re.Op == syntax.OpLiteral {
		n = len(re.Rune)
	}
	for _, sub := range re.Sub {
		n += instructions(sub)
	}
	if re.Op == syntax.OpRepeat { // The parser keeps the product of nested counts to a thousand.
		n *= max(re.Min, re.Max, 1)
	}
	return n
}
