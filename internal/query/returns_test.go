package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// flickering is one replica's scrapes of a host whose series are each there for four scrapes, and away for as many.
func flickering(replica batch.HAReplica, from int64, isDown func(at int64) bool) (all []stint) {
	const series, every = 40, 2000
	for at := from; at < 700_000; at += every {
		var page strings.Builder
		page.WriteString("up{instance='a',job='j'} 1\nload{instance='a',job='j'} 1")
		for k := range int64(series) {
			isThere := func(at int64) bool { return (at+k*1000)/(4*every)%2 == 1 }
			if isThere(at) {
				fmt.Fprintf(&page, "\nwaiting{instance='a',job='j',k='%d'} 1", k)
			} else if at > from && !isDown(at-every) && isThere(at-every) {
				fmt.Fprintf(&page, "\nwaiting{instance='a',job='j',k='%d'} stale", k)
			}
		}
		if !isDown(at) {
			all = append(all, stint{series: page.String(), as: batch.Batch{HAReplica: replica}, from: at, to: at, every: 1})
		}
	}
	return all
}

// The series return far more often than the lanes remember. Then one replica is in trouble, and the past is judged again.
func TestAPairsTroubleNamesNoPastInWhichSeriesCameAndWent(t *testing.T) {
	for _, trouble := range []string{"restart", "backlog"} {
		for troubled := range batch.HAReplica(2) {
			t.Run(fmt.Sprint(trouble, troubled), func(t *testing.T) {
				from, never := []int64{10_000, 10_700}, func(int64) bool { return false }
				isDown := func(at int64) bool { return trouble == "restart" && 640_000 < at && at < 646_000 }
				own := arrivals(t, flickering(troubled+1, from[troubled], isDown))
				for n, a := range own {
					if trouble == "backlog" && 30_000 < a.at {
						own[n].at = max(a.at, 660_000)
					}
				}
				sent := append(own, arrivals(t, flickering(2-troubled, from[1-troubled], never))...)
				slices.SortStableFunc(sent, func(a, b arrival) int { return int(a.at - b.at) })
				a, err := sendAll(t, sent).Ask("waiting[590s]", querytest.At(fromStart(630)), querytest.MinCoverage(0))
				if err != nil {
					t.Fatal(err)
				} else if named := a.Certificate.Producers.Absent; len(named) > 0 {
					t.Errorf("it names %.600s", fmt.Sprint(named))
				}
			})
		}
	}
}
