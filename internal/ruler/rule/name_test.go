package rule

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func TestLabelsThatMayReadTheName(t *testing.T) {
	for text, want := range map[string]bool{
		`page.`: false,
		`{{ $labels.team }}-{{ .Labels.depot | toUpper }}`: false,
		`{{ index $labels "service.name" }} {{ $value }}`:  false,
		`{{ $labels.__name__ }}`:                           true,
		`{{ index .Labels "__name__" }}`:                   true,
		`{{ range $labels }}x{{ end }}`:                    true,
		`{{ . }}`:                                          true,
	} {
		if got := (&Spec{Labels: labels.FromStrings("l", text)}).LabelsMayReadName(); got != want {
			t.Errorf("%s: %v", text, got)
		}
	}
}
