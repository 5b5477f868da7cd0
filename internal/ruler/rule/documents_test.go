package rule

import (
	"strings"
	"testing"
	"time"
)

func document(group, expr string) string {
	return "groups:\n- name: " + group + "\n  rules:\n  - alert: A\n    expr: " + expr + "\n"
}

func TestEveryDocumentOfAFileIsLoaded(t *testing.T) {
	text := "---\n" + document("a", "x") + "---\n# nothing\n---\n" + document("b", "y") + "---\n"
	for _, saved := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n")} {
		f, err := Parse([]byte(saved))
		if err != nil || len(f.Groups) != 2 {
			t.Fatalf("got %+v, %v", f, err)
		}
		if second := f.Groups[1].Rules[0]; second.Expr != "y" || second.Line != 13 {
			t.Errorf("the second rule is %+v", second)
		}
	}
	if f, err := Parse([]byte("---\n---\n" + document("a", "x"))); err != nil || len(f.Groups) != 1 {
		t.Errorf("after an empty document: %+v, %v", f, err)
	}
}

func TestAMistakeInALaterDocumentRefusesTheFile(t *testing.T) {
	for second, want := range map[string]string{
		document("a", "y"):   `8:9: the file has another group named "a"`,
		document("b", "y +"): "7:1: in the YAML document that starts here",
		"kind: ConfigMap\n":  "this is a ConfigMap",
		"groups: [\n":        "yaml: line 7",
	} {
		if _, err := Parse([]byte(document("a", "x") + "---\n" + second)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", second, err, want)
		}
	}
}

func TestGroupsThatSayNothingGoByTheGlobalSettings(t *testing.T) {
	text := document("a", "max_over_time(x[5m:])") + "- {name: b, interval: 5s, query_offset: 0s, rules: []}\n"
	f, err := Defaults{Interval: 30 * time.Second, Offset: time.Minute}.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	if g := f.Groups[0]; g.Interval != 30_000 || g.Offset != 60_000 || g.Rules[0].Expr != "max_over_time(x[5m:30s])" {
		t.Errorf("the group that says nothing is %+v", g)
	}
	if g := f.Groups[1]; g.Interval != 5000 || g.Offset != 0 {
		t.Errorf("the group with settings of its own is %+v", g)
	}
}
