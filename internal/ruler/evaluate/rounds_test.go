package evaluate

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/ruler/whatif"
)

const epoch = querytest.Epoch

func expanded(t *testing.T, text string) string {
	r := &rule.Rule{Spec: &rule.Spec{Name: "A", Annotations: labels.FromStrings("a", text)}}
	e := New(whatif.New(nil), query.Options{}, "")
	return e.instance(t.Context(), r, new(alert.State), promql.Sample{Metric: labels.FromStrings("x", "1", "y", "2")}, epoch, 1<<14).Annotations.Get("a")
}

func TestATemplateThatWouldTakeForEverIsCutShort(t *testing.T) {
	for text, want := range map[string]string{
		`a{{range 1000000}}{{range 1000000}}{{range 1000000}}{{end}}{{end}}{{end}}b`:                                                  "ab…",
		`{{if false}}{{else if true}}{{with 1}}{{range 0}}{{else}}{{range 1000000000000}}{{end}}{{end}}{{end}}{{end}}`:                "…",
		`{{define "t"}}{{if lt (len .) 60}}{{template "t" print . "x"}}{{template "t" print . "x"}}{{end}}{{end}}{{template "t" ""}}`: "it takes too long>",
	} {
		if got := expanded(t, text); !strings.HasSuffix(got, want) {
			t.Errorf("%s gives %q", text, got)
		}
	}
}

func TestATemplateCannotDoubleATextWithoutEnd(t *testing.T) {
	for _, longer := range []string{
		`print $a $a`, `println $a $a`, `printf "%s%[1]s" $a`, `html $a $a`, `js $a $a`, `urlquery $a $a`,
		`reReplaceAll "^" $a $a`, `print $a $a | safeHtml`,
	} {
		if got := expanded(t, `{{$a := "xxxxxxxx"}}{{range 21}}{{$a = `+longer+`}}{{end}}{{len $a}}`); !strings.HasSuffix(got, "more than 4 MiB>") {
			t.Errorf("%s gives %q", longer, got)
		}
	}
	for _, escape := range []string{"urlQueryEscape", "graphLink", "tableLink"} {
		if got := expanded(t, `{{$a := "%"}}{{range 21}}{{$a = print $a $a}}{{end}}{{`+escape+` $a | len}}`); !strings.HasSuffix(got, "more than 4 MiB>") {
			t.Errorf("%s gives %q", escape, got)
		}
	}
}

func TestBoundingItsTextsChangesNoTemplate(t *testing.T) {
	data := template.AlertTemplateData(map[string]string{"x": "1", "y": "2"}, nil, "", promql.Sample{})
	for name := range new(texts).funcs() {
		for _, args := range []string{
			``, `"a <b> & 'é'"`, `1 2.5`, `nil`, `$labels`, `$labels.none`, `$value`, `(safeHtml "<")`, `(toTime 0)`, `(args 1).none`,
			`"%5.1f %s %d" $value $labels.x`, `"(a)(b)" "$2$1" "cabab"`, `"(" "" ""`,
		} {
			for _, text := range []string{"{{" + name + " " + args + "}}", "{{$labels.y | " + name + " " + args + "}}"} {
				want, err := template.NewTemplateExpander(t.Context(), variables+text, "A", data, 0, nil, nil, nil).Expand()
				if err != nil {
					want = fmt.Sprintf("<error expanding template: %s>", err)
				}
				if got := expanded(t, text); got != want {
					t.Errorf("%s gives %q, and in Prometheus %q", text, got, want)
				}
			}
		}
	}
}

func TestATemplateCannotWriteALongTextAgainAndAgain(t *testing.T) {
	const long = `{{$a := printf "%1000000d" 0}}`
	for _, text := range []string{
		long + `{{range 40}}{{$a}}{{end}}`,
		`{{range 1000}}` + strings.Repeat("x", 100_000) + `{{end}}`,
		long + `{{print` + strings.Repeat(" $a", 100) + `}}`,
		long + `{{printf "` + strings.Repeat("%[1]s", 100) + `" $a}}`,
		`{{printf "` + strings.Repeat("%1000000[1]d", 100) + `" 0}}`,
		long + `{{reReplaceAll "" $a (printf "%100d" 0)}}`,
		long + `{{range 7}}{{$a = args $a $a}}{{end}}{{$a}}`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got := expanded(t, text)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; took > 8*maxTemplateText || !strings.HasSuffix(got, "more than 4 MiB>") {
			t.Errorf("%.80s took %d MiB, and gives %.200q", text, took>>20, got)
		}
	}
}

func TestNoNameOrNestingLetsATemplateEscapeItsCount(t *testing.T) {
	const deep = 200
	for text, want := range map[string]string{
		`{{define "\x00"}}x{{end}}{{range 100000000}}{{end}}`:                                     "…",
		strings.Repeat("{{if 1}}", deep) + `{{template "A" $}}` + strings.Repeat("{{end}}", deep): "it takes too long>",
	} {
		if got := expanded(t, text); !strings.HasSuffix(got, want) {
			t.Errorf("%.80s gives %q", text, got)
		}
	}
}

func TestCountingItsRoundsChangesNoTemplate(t *testing.T) {
	for text, want := range map[string]string{
		`{{range $k, $v := $labels}} {{$k}}={{$v}}{{end}}`:                                        " x=1 y=2",
		"{{range 2 -}} \n a {{- end}}|{{range 2}} \n {{- .}} {{end}}":                             "aa|0 1 ",
		`{{range 2}}{{/* c */}} {{.}}{{end}}|{{range 2}} {{- /* c */}} {{.}}{{end}}`:              " 0 1| 0 1",
		`{{range 2}}}{ {{- .}}{{end}}{{range 2}}{{end}}{{range 0}}a{{else}}b{{end}}`:              "}{0}{1b",
		`{{define "t"}} é{{range .}}{{.}}{{end}}{{end}}{{block "u" 2}} {{template "t" .}}{{end}}`: "  é01",
		"{{`}}`}}{{\"\\\"}}\" -}} {{'}'}}{{1|}}{{-1}}{{(args 1).none}}{{toDuration 1}}":           `}}"}}1251-1<no value>1s`,
		`{{if 0}}a{{else if (args 1).none}}b{{else}}{{with $x := $labels.x}}{{$x}}{{end}}{{end}}`: "1",
		`{{define "empty"}}{{end}}{{template "empty"}}a range`:                                    "a range",
	} {
		if got := expanded(t, text); got != want {
			t.Errorf("%s gives %q, and not %q", text, got, want)
		}
	}
}

func TestATemplateMayGoThroughWhatItsQueriesReturn(t *testing.T) {
	d := querytest.New(t, 2, epoch)
	var owners strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&owners, "owner{instance=\"cmdb\",host=\"h%04d\",team=\"t%d\"} 1\n", i, i)
	}
	d.Push(querytest.Series(t, epoch, 0, strings.TrimSpace(owners.String()))...)
	e := New(whatif.New(d.Engine), query.Defaults(), "")
	f := func(text, want string) {
		t.Helper()
		r := &rule.Rule{Spec: &rule.Spec{Name: "A", Labels: labels.FromStrings("team", text)}}
		got := e.instance(t.Context(), r, new(alert.State), promql.Sample{Metric: labels.FromStrings("host", "h2999")}, epoch, maxDecisionBytes/4/500)
		if team := got.Labels.Get("team"); team != want {
			t.Errorf("among 500 results, %s gives %q, and not %q", text, team, want)
		}
	}
	const lookUp = `{{range query "owner" | sortByLabel "host"}}{{if eq .Labels.host $labels.host}}{{.Labels.team}}{{end}}{{end}}`
	f(lookUp, "t2999")
	f(lookUp+"/"+lookUp, "t2999/t2999")
	f(`{{$all := query "owner"}}{{range $all}}{{range $all}}{{end}}{{end}}`, "…")
	f(`{{range 1000000}}{{range query "owner"}}{{end}}{{end}}`, "…")
}

func TestAnAnnotationIsCutToItsRoom(t *testing.T) {
	r := &rule.Rule{Spec: &rule.Spec{Name: "A", Annotations: labels.FromStrings("list", "{{ range 1000 }}host {{ end }}")}}
	e := New(whatif.New(nil), query.Options{}, "")
	if list := e.instance(t.Context(), r, new(alert.State), promql.Sample{}, epoch, 100).Annotations.Get("list"); len(list) > 200 {
		t.Errorf("with room for 100 bytes, an annotation has %d", len(list))
	}
}

func TestASimpleTemplateIsExpandedAsInPrometheus(t *testing.T) {
	pieces := []string{
		``, `a `, `{`, `}}`, `{{`, `{{$labels.x}}`, `{{ $labels.none }}`, `{{ $labels._x1 }}`, `{{ $labels.1 }}`, `{{ $labels.x.y }}`, `{{ $labels. }}`,
		`{{- $labels.x }}`, `{{ $labels.x | title }}`, `{{ $value }}`, `{{ $value -}}`, `{{ $value | humanizePercentage }}`,
		`{{$value|printf "%.2f"}}`, `{{ printf "%.0e" $value }}`, `{{ "}}" }}`,
	}
	values := []float64{0, 0.123456789, -3, 1e21, 123456789, 1e-7, math.NaN(), math.Inf(-1)}
	simple := 0
	for i, first := range pieces {
		for j, second := range pieces {
			text := first + second
			result := promql.Sample{Metric: labels.FromStrings("x", "<é>", "_x1", "b"), F: values[(i+j)%len(values)]}
			got, ok := expandSimply(text, result)
			if !ok {
				continue
			}
			simple++
			data := template.AlertTemplateData(result.Metric.Map(), nil, "", result)
			if want, err := template.NewTemplateExpander(t.Context(), variables+text, "A", data, 0, nil, nil, nil).Expand(); got != want || err != nil {
				t.Errorf("%s gives %q, and in Prometheus %q (%v)", text, got, want, err)
			}
		}
	}
	if simple < 100 {
		t.Errorf("only %d are simple", simple)
	}
}

func BenchmarkATemplate(b *testing.B) {
	for name, text := range map[string]string{"simple": "{{ $labels.x }} is at {{ $value }}", "other": "{{ $labels.x }} is at {{ $value | humanize }}"} {
		r, e := &rule.Rule{Spec: &rule.Spec{Name: "A", Annotations: labels.FromStrings("a", text)}}, New(whatif.New(nil), query.Options{}, "")
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				e.instance(b.Context(), r, new(alert.State), promql.Sample{Metric: labels.FromStrings("x", "1")}, epoch, 1<<14)
			}
		})
	}
}

func TestWhatATemplateMakesForArgumentsCounts(t *testing.T) {
	for _, f := range []string{"toUpper", "toLower", "title", "stripDomain"} {
		text := `{{$a := printf "%1000000s:80" "aB"}}{{range 260}}{{$kept := $a}}{{end}}{{eq ""` + strings.Repeat(" ("+f+" $a)", 10) + `}}`
		if got := expanded(t, text); !strings.HasSuffix(got, "256 MiB in all>") {
			t.Errorf("%s gives %.200q", f, got)
		}
	}
	for text, want := range map[string]string{
		`{{$p := "` + strings.Repeat("(a?)", 2000) + `"}}{{reReplaceAll $p "$1" "aaa"}}`:               "is too large>",
		`{{$p := "` + strings.Repeat("a{0,800}", 500) + `"}}{{match $p "x"}}`:                          "is too large>",
		`{{$p := "` + strings.Repeat("a{0,800}", 500) + `"}}{{reReplaceAll $p "" "x"}}`:                "is too large>",
		`{{range 1000}}{{match "` + strings.Repeat("a{900}", 10) + `" "x"}}{{end}}`:                    "in all>",
		`{{match "^a{2}" "aab"}} {{match "^a{3}" "aab"}}`:                                              "true false",
		`{{printf "%.*f / %.*f (%*d)" 2 1.0 2 2.0 3 4}}`:                                               "1.00 / 2.00 (  4)",
		`{{stripDomain "a.b:80"}} {{stripDomain "a.b"}} {{stripDomain "1.2.3.4:80"}} {{title "aB c"}}`: "a:80 a 1.2.3.4:80 AB C",
	} {
		if got := expanded(t, text); !strings.HasSuffix(got, want) {
			t.Errorf("%.80s gives %.200q", text, got)
		}
	}
}
