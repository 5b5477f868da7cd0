package evaluate

import (
	"fmt"
	"net/url"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"text/template"

	"github.com/prometheus/prometheus/util/strutil"
)

const (
	// maxTemplateText is the longest text that a template may write, or one of its functions return.
	maxTemplateText = 4 << 20
	// maxTemplateBytes bounds all that one expansion makes. A list that is built with print is made anew for each item.
	maxTemplateBytes = 256 << 20
)

var (
	errLongText  = fmt.Errorf("it makes a text of more than %d MiB", maxTemplateText>>20)
	errManyTexts = fmt.Errorf("it takes more than %d MiB in all", maxTemplateBytes>>20)
)

// texts counts the bytes of one expansion.
type texts struct{ made, written int }

// funcs replace the functions of Go and Prometheus that can lengthen a text again and again.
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
		"urlQueryEscape": ofText(url.QueryEscape),
		"graphLink":      ofText(strutil.GraphLinkForExpression), "tableLink": ofText(strutil.TableLinkForExpression),
		"printf": func(format string, args ...any) (string, error) {
			return t.make(formattedBytes(format, sizeOf(args...)), func() string { return fmt.Sprintf(format, args...) })
		},
		"reReplaceAll": func(pattern, with, text string) (string, error) {
			re := regexp.MustCompile(pattern) // A template makes an error of a panic.
			bytes, references := 0, strings.Count(with, "$")
			rest := re.ReplaceAllStringFunc(text, func(match string) string {
				bytes += len(with) + references*len(match)
				return ""
			})
			return t.make(bytes+len(rest), func() string { return re.ReplaceAllString(text, with) })
		},
	}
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
func formattedBytes(format string, args size) int {
	const widestArgument = 1_000_000 // in fmt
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
