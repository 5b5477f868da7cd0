package promapi

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/server/api/call"
	"vouch/internal/wire/refusal"
)

// A Prometheus has sent the results of its rules, and has then stopped with no stale markers. The hosts' samples go on.
func TestAReadDoesNotMissWhatTheClustersOwnSeriesReplace(t *testing.T) {
	const copies = "same{instance='%[1]s',site='north'} 2\nmarked{instance='%[1]s',site='north'} 1\nALERTS{alertname='Busy',instance='%[1]s',site='north'} 1\n" +
		"ALERTS_FOR_STATE{alertname='Busy',instance='%[1]s',site='north'} 1\n"
	for stopped, refused := range map[string]string{
		"":                                   "",
		"other{instance='a',site='north'} 1": `{instance="a"}`,
		"ALERTS{alertname='Other',instance='a',site='east'} 1": `{instance="a"} ALERTS`,
		"same{instance='a',site='edge'} 1":                     `same above {instance="a"}`,
	} {
		s := site{Rig: querytest.New(t, 2, querytest.Epoch), t: t}
		s.load(`{record: same, expr: 2 * load}, {record: marked, expr: 'max by (instance) (load)'}, {record: above, expr: sum(same)}, {alert: Busy, expr: load > 99}`)
		for round := range 44 {
			var text strings.Builder
			for _, host := range []string{"a", "b", "c"} {
				fmt.Fprintf(&text, "load{instance='%s',site='north'} 1\n", host)
				if round < 12 {
					fmt.Fprintf(&text, copies, host)
				}
			}
			if round < 12 {
				text.WriteString(stopped)
			}
			s.Advance(15 * time.Second)
			s.Push(querytest.Series(t, s.Now(), 0, text.String())...)
		}
		for _, match := range []string{`same`, `marked`, `above`, `ALERTS`, `{instance="a"}`, `same{__sent__=""}`, `ALERTS{__sent__=""}`} {
			matchers, _ := engine.ParseSelector(match)
			at, err := s.Engine.Select(t.Context(), [][]*labels.Matcher{matchers}, "", 1)
			if err != nil {
				t.Fatal(err)
			}
			want := slices.Contains(strings.Fields(refused), match) || strings.Contains(match, "__sent__")
			for _, minutes := range [][2]int64{{0, 11}, {0, 5}, {4, 11}} {
				_, _, err = at.Certify(t.Context(), matchers, querytest.Epoch+minutes[0]*60_000, querytest.Epoch+minutes[1]*60_000, query.Defaults())
				if want != (err != nil) || want && call.Classify(err).Refused != refusal.Incomplete {
					t.Errorf("once the copies and %q have stopped, a read of %s for the minutes %v ends with %v", stopped, match, minutes, err)
				}
			}
		}
	}
}
