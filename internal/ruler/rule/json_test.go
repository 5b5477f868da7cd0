package rule

import (
	"testing"

	"vouch/tools/testkit"
)

func TestJSONMayEscapeAnEmoji(t *testing.T) {
	_, err := Parse([]byte(`{"groups": [{"name": "g", "rules": [{"alert": "A", "expr": "x", "annotations": {"a": "\ud83d` + `\udd25"}}]}]}`))
	testkit.KnownIssue(t, "ordinary-files-are-refused", err)
}
