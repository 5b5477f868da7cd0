package evaluate

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"reflect"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"text/template"

	"github.com/prometheus/prometheus/util/strutil"
	"golang.org/x/text/cases"
	"golang.org/x/text/language"

	"vouch/internal/promql/engine"
)

const (
	// maxTemplateText is the longest text that a template may write, or one of its functions return.
	maxTemplateText = 4 << 20
	// maxTemplateBytes bounds all that one expansion makes. A list that is built with print is made anew for each item.
	maxTemplateBytes = 256 << 20
	// These are sizes of regular expressions. Compiling a usual one is not counted, since a loop may do that for each host.
	maxTemplatePattern, usualTemplatePattern = 50_000, 1000
)

var (
	errLongText     = fmt.Errorf("it makes a text of more than %d MiB", maxTemplateText>>20)
	errLargePattern = errors.New("its regular expression is too large")
	errManyTexts    = fmt.Errorf("it takes more than %d MiB in all", maxTemplateBytes>>20)
)

// texts counts the bytes of one expansion.
type texts struct{ made, written int }

// funcs replace the functions of Go and Prometheus that make a text as long as the one they are given.
// A loop that doubles a variable would otherwise exhaust the memory long before its rounds.
func (t *texts) funcs() template.FuncMap {
	ofAny := func(f func(...any) string) any {
		return func(args ...any) (string, error) {
			return t.make(sizeOf(args...).bytes, func() string { return f(args...) })
		}
	}
	ofText := func(f func(string) string) any {
		return func(text string) (string, error) { return t.make(len(text), func() string { return f(text) }) }
	}
	return template.FuncMap{
		"print": ofAny(fmt.Sprint), "println": ofAny(fmt.Sprintln),
		"html": ofAny(template.HTMLEscaper), "js": ofAny(template.JSEscaper), "urlquery": ofAny(template.URLQueryEscaper),
		"toUpper": ofText(strings.ToUpper), "toLower": ofText(strings.ToLower), "title": ofText(title), "stripDomain": ofText(withoutDomain),
		"urlQueryEscape": ofText(url.QueryEscape),
		"graphLink":      ofText(strutil.GraphLinkForExpression), "tableLink": ofText(strutil.TableLinkForExpression),
		"printf": func(format string, args ...any) (string, error) {
			return t.make(formattedBytes(format, args), func() string { return fmt.Sprintf(format, args...) })
		},
		"match": func(pattern, text string) (bool, error) {
			re, err := t.compile(pattern, text, regexp.Compile)
			return err == nil && re.MatchString(text), err
		},
		"reReplaceAll": func(pattern, with, text string) (string, error) {
			re, err := t.compile(pattern, text, mustCompile)
			if err != nil {
				return "", err
			}
			bytes, references := 0, strings.Count(with, "$")
			rest := re.ReplaceAllStringFunc(text, func(match string) string {
				bytes += len(with) + references*len(match)
				return ""
			})
			return t.make(bytes+len(rest), func() string { return re.ReplaceAllString(text, with) })
		},
	}
}

// compile judges a pattern first, since each counted repeat is written out in compiling. The time to match a text counts as bytes.
func (t *texts) compile(pattern, text string, by func(string) (*regexp.Regexp, error)) (*regexp.Regexp, error) {
	const stepsPerByte = 4
	size := engine.PatternSize(pattern)
	if size > maxTemplatePattern {
		return nil, errLargePattern
	}
	if err := t.take(int(engine.CompileCost(max(0, size-usualTemplatePattern)).Bytes) + size*len(text)/stepsPerByte); err != nil {
		return nil, err
	}
	re, err := by(pattern)
	if err == nil && matchingBytes(re) > 4*maxTemplateText {
		return nil, errLargePattern
	}
	return re, err
}

// mustCompile gives the error that Prometheus gives, since a template makes one of a panic.
func mustCompile(pattern string) (*regexp.Regexp, error) { return regexp.MustCompile(pattern), nil }

func title(text string) string {
	return cases.Title(language.AmericanEnglish, cases.NoLower).String(text)
}

// withoutDomain cuts the host of an address at its first dot, unless it is an IP address.
func withoutDomain(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		host = address
	}
	switch name, _, _ := strings.Cut(host, "."); {
	case net.ParseIP(host) != nil:
		return address
	case port == "":
		return name
	default:
		return net.JoinHostPort(name, port)
	}
}

// matchingBytes is the most that a match takes: each instruction may have a thread, with the bounds of every group.
func matchingBytes(re *regexp.Regexp) int {
	tree, _ := syntax.Parse(re.String(), syntax.Perl) // It has compiled before.
	program, _ := syntax.Compile(tree.Simplify())
	return len(program.Inst) * program.NumCap * 8
}

// make refuses a text beforehand if an estimate, which may be a few times too high, is far beyond the limit.
func (t *texts) make(estimate int, f func() string) (string, error) {
	if estimate > 4*maxTemplateText {
		return "", errLongText
	}
	text := f()
	if len(text) > maxTemplateText {
		return "", errLongText
	}
	return text, t.take(len(text))
}

func (t *texts) take(bytes int) error {
	if t.made += bytes; t.made > maxTemplateBytes {
		return errManyTexts
	}
	return nil
}

func (t *texts) write(bytes int) error {
	if t.written += bytes; t.written > maxTemplateText {
		return errLongText
	}
	return nil
}

// A size is about what some values take when they are printed.
type size struct{ bytes, values int }

func sizeOf(values ...any) (s size) {
	for _, v := range values {
		s.add(reflect.Indirect(reflect.ValueOf(v))) // Deeper pointers are printed as addresses.
	}
	return s
}

// add stops at what nothing may print, since maps that share their parts can stand for any number of values.
func (s *size) add(v reflect.Value) {
	if s.bytes > 4*maxTemplateText {
		return
	}
	s.values++
	switch v.Kind() {
	case reflect.String:
		s.bytes += v.Len()
	case reflect.Interface:
		s.add(v.Elem())
	case reflect.Map, reflect.Slice:
		s.bytes += len("map[]")
		for key, value := range v.Seq2() {
			s.add(key)
			s.add(value)
		}
	case reflect.Struct:
		for _, field := range v.Fields() {
			s.add(field)
		}
	default:
		s.bytes += 8
	}
}

var formatVerb, formatWidth = regexp.MustCompile(`%[^a-zA-Z%]*.?`), regexp.MustCompile(`\d+|\*`)

// formattedBytes estimates the result of Sprintf.
func formattedBytes(format string, values []any) int {
	args := sizeOf(values...)
	var widestArgument int64
	for _, value := range values {
		if v := reflect.ValueOf(value); v.CanInt() || v.CanUint() {
			if width := v.Convert(reflect.TypeFor[int64]()).Int(); max(width, -width) <= 1_000_000 { // fmt takes no other.
				widestArgument = max(widestArgument, width, -width)
			}
		}
	}
	bytes := len(format) + args.bytes
	for _, verb := range formatVerb.FindAllString(format, -1) {
		if strings.Contains(verb, "[") { // It may go back to any argument.
			bytes += args.bytes
		}
		for _, text := range formatWidth.FindAllString(verb, -1) {
			width, _ := strconv.ParseInt(text, 10, 26) // What is out of range is the largest.
			if text == "*" {
				width = widestArgument
			}
			bytes += min(int(width)*args.values, maxTemplateBytes)
		}
	}
	return bytes
}
