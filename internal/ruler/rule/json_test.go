package rule

import (
	"testing"
)

func TestJSONMayEscapeAnEmoji(t *testing.T) {
	const fire = `\ud83d` + `\uDD25`
	const groups = `{"groups": [{"name": "g", "rules": [{"alert": "` + fire + ` \\ud83d \u00e9", "expr": "x"}]}]}`
	for _, text := range []string{groups, "\ufeff" + groups, `{"apiVersion": "monitoring.coreos.com/v1", "kind": "PrometheusRule", "spec": ` + groups + `}`} {
		file, err := Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		if got := file.Groups[0].Rules[0].Name; got != "\U0001F525 \\ud83d é" {
			t.Errorf("%s has the name %q", text, got)
		}
	}
}
