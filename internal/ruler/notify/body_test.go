package notify

import (
	"strings"
	"testing"

	"vouch/internal/ruler/alert"
)

func TestAnAlertIsSentHoweverLongItsExpression(t *testing.T) {
	for _, length := range []int{1, longestLinked, 6 << 20} {
		a := (&Config{Server: unreadyServer{}}).body(&message{episode: &alert.Occurrence{Expr: strings.Repeat("/", length)}}, 0)
		if link := a.Annotations.Get("vouch_answer"); max(len(link), len(a.GeneratorURL)) > 1<<20 || (link != "") != (length <= longestLinked) {
			t.Errorf("%d bytes give links of %d and %d", length, len(link), len(a.GeneratorURL))
		}
	}
}
