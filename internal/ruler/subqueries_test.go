package ruler

import (
	"testing"
	"time"

	"vouch/internal/query/querytest"
)

func TestASubqueryOfSamplesBesideARecordedNameIsAnsweredBetweenItsSteps(t *testing.T) {
	const minute = 60_000
	d := newDesk(t, epoch+10*minute)
	d.Push(querytest.Series(t, epoch, 5*time.Second, `x{instance="a"} 1x120`+"\n"+`x{instance="b"} 3x120`)...)
	d.load("rules", `groups: [{name: g, interval: 5s, rules: [{record: r, expr: 'sum(x)'}]}]`)
	for _, step := range []string{"1m", "15s", "7s"} {
		for at := int64(epoch + 8*minute); at < epoch+9*minute; at += 13_000 {
			d.wantValues(`min_over_time((max(x) / r)[5m:`+step+`])`, at, "", 0.75)
		}
	}
}
