package ruler

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/tools/testkit"
)

func expanded(t *testing.T, text string) string {
	r := &rule.Rule{Spec: &rule.Spec{Name: "A", Annotations: labels.FromStrings("a", text)}}
	e := newEvaluator(Config{}, labels.EmptyLabels())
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
	var symptom error
	if got := expanded(t, `{{$a := "x"}}{{range 25}}{{$a = print $a $a}}{{end}}{{len $a}}`); got == fmt.Sprint(1<<25) {
		symptom = fmt.Errorf("it has made a text of %s bytes", got)
	}
	testkit.KnownIssue(t, "a-rule-file-made-to-swell", symptom)
}

func TestCountingItsRoundsChangesNoTemplate(t *testing.T) {
	for text, want := range map[string]string{
		`{{range $k, $v := $labels}} {{$k}}={{$v}}{{end}}`:                                        " x=1 y=2",
		"{{range 2 -}} \n a {{- end}}|{{range 2}} \n {{- .}} {{end}}":                             "aa|0 1 ",
		`{{range 2}}{{/* c */}} {{.}}{{end}}|{{range 2}} {{- /* c */}} {{.}}{{end}}`:              " 0 1| 0 1",
		`{{range 2}}}{ {{- .}}{{end}}{{range 2}}{{end}}{{range 0}}a{{else}}b{{end}}`:              "}{0}{1b",
		`{{define "t"}} é{{range .}}{{.}}{{end}}{{end}}{{block "u" 2}} {{template "t" .}}{{end}}`: "  é01",
		`{{define "empty"}}{{end}}{{template "empty"}}a range`:                                    "a range",
	} {
		if got := expanded(t, text); got != want {
			t.Errorf("%s gives %q, and not %q", text, got, want)
		}
	}
}

func TestATemplateMayGoThroughWhatItsQueriesReturn(t *testing.T) {
	d := newDesk(t, epoch)
	var owners strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&owners, "owner{instance=\"cmdb\",host=\"h%04d\",team=\"t%d\"} 1\n", i, i)
	}
	d.Push(querytest.Series(t, epoch, 0, strings.TrimSpace(owners.String()))...)
	e := newEvaluator(d.cfg, labels.EmptyLabels())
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
