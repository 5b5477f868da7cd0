package receive

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/roster/via"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

func TestARefusedUpFailsHoweverManyTargetsOtherTeamsHaveThere(t *testing.T) {
	for _, teams := range []int{1, 200} {
		for _, up := range []float64{0, 1} {
			synctest.Test(t, func(t *testing.T) {
				g := newTeamsGateway(t)
				g.cluster.SetTeams(`{k="v"}`)
				g.write(http.StatusNoContent, "", sample(time.Now().UnixMilli()-123, 1, "__name__", "load", "instance", "a", "job", "j", "k", "v", "n", "0"))
				for n := range 200 {
					target := via.TeamsTarget(via.Team(fmt.Sprintf(`{k="%d"}`, n%teams)), uint64(n)<<32)
					b := batch.Batch{Producer: "a", Turns: []batch.Turn{{Target: target, At: time.Now().UnixMilli() - 1761, Binds: true, Unsaved: true}}}
					if _, err := g.cluster.Send(t.Context(), [][]byte{b.AppendTo(nil)}); err != nil {
						t.Fatal(err)
					}
				}
				for range 10 {
					g.scrapeWithForeignUp(1, "a", 1, 1)
				}
				stopped := g.scrapeWithForeignUp(up, "a", 1, math.Float64frombits(value.StaleNaN))
				for range 6 {
					g.scrapeWithForeignUp(up, "a", 0, 0)
				}
				if named := g.cluster.NamedAt("a", stopped+10_000); named != (up == 0) {
					t.Errorf("beside %d teams, with an up of %g, whether it is named is %t", teams, up, named)
				}
			})
		}
	}
}

// scrapeNamesake pushes a scrape of a target that only one label tells from another.
func (g *gateway) scrapeNamesake(label, is string, up float64, load ...float64) {
	g.pushHealthy(3)
	now := time.Now().UnixMilli() - 123
	for _, v := range load {
		g.write(http.StatusNoContent, "", sample(now, v, "__name__", "load", "instance", "a", "job", "j", "k", "v", label, is))
	}
	g.write(http.StatusForbidden, "only team", sample(now, up, "__name__", "up", "instance", "a", "job", "j", label, is))
}

func TestATeamsTargetFailsBesideItsNamesake(t *testing.T) {
	for _, up := range []float64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			g := newTeamsGateway(t)
			g.cluster.SetTeams(`{k="v"}`)
			for n := range 80 {
				g.scrapeNamesake("path", "other", 1, 1)
				switch {
				case n < 10:
					g.scrapeNamesake("path", "one", 1, 1)
				case n == 10:
					g.scrapeNamesake("path", "one", up, math.Float64frombits(value.StaleNaN))
				default:
					g.scrapeNamesake("path", "one", up)
				}
			}
			if named := g.cluster.NamedAt("a", time.Now().UnixMilli()-20_000); named != (up == 0) {
				t.Errorf("with an up of %g, whether it is named is %t", up, named)
			}
		})
	}
}

func TestAnotherTeamDoesNotEndTheSeriesOfADeadSenderWhoseUpIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTeamsGateway(t)
		g.cluster.SetTeams(`{k="v"}`, `{k="theirs"}`)
		for n := range 100 {
			if n < 10 {
				g.scrapeWithForeignUp(1, "a", 1, 1)
			} else {
				g.pushHealthy(5)
			}
			b := batch.Batch{Producer: "a", Confined: true}
			b.Samples.Add(labels.FromStrings("__name__", "load", "instance", "a", "job", "j", "k", "theirs"), []promql.FPoint{{T: time.Now().UnixMilli() - 761}}, nil)
			if _, err := g.cluster.Send(t.Context(), [][]byte{b.AppendTo(nil)}); err != nil {
				t.Fatal(err)
			}
		}
		for team, want := range map[string]bool{"v": true, "theirs": false} {
			if g.cluster.NamedFor(labels.MustNewMatcher(labels.MatchEqual, "k", team), "a", time.Now().UnixMilli()-20_000) != want {
				t.Errorf("for k=%s, whether it is named is not %t", team, want)
			}
		}
	})
}

// A Prometheus that has restarted sends no marker for it.
func TestARefusedCountEndsASeriesThatAWholeScrapeLacks(t *testing.T) {
	for stated, named := range map[float64]bool{1: false, 2: true} {
		synctest.Test(t, func(t *testing.T) {
			g := newTeamsGateway(t)
			g.cluster.SetTeams(`{k="v"}`)
			for range 10 {
				g.scrapeWithForeignUp(1, "a", 2, 1)
			}
			if g.cluster.NamedAt("a", g.scrapeOneSeries(stated)) != named {
				t.Errorf("with 1 of %g samples, whether it is named is not %t", stated, named)
			}
		})
	}
}

// scrapeRevision pushes a scrape of a target whose up alone has a label.
func (g *gateway) scrapeRevision(revision int, up float64, load ...float64) int64 {
	g.pushHealthy(5)
	now := time.Now().UnixMilli() - 123
	for n, v := range load {
		g.write(http.StatusNoContent, "", sample(now, v, "__name__", "load", "instance", "a", "job", "j", "k", "v", "n", fmt.Sprint(n)))
	}
	g.write(http.StatusForbidden, "only team", sample(now, up, "__name__", "up", "instance", "a", "job", "j", "revision", fmt.Sprint(revision)))
	return now
}

func TestARefusedUpFailsHoweverOftenItsLabelsHaveChanged(t *testing.T) {
	marker := math.Float64frombits(value.StaleNaN)
	for _, marked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			g := newTeamsGateway(t)
			g.cluster.SetTeams(`{k="v"}`)
			for n := range 3 * 40 {
				g.scrapeRevision(n/3, 1, 1)
				if marked && n%3 == 2 {
					g.scrapeRevision(n/3, marker, 1)
				}
			}
			g.scrapeRevision(40, 1, 1)
			stopped := g.scrapeRevision(40, 0, marker)
			for range 6 {
				g.scrapeRevision(40, 0)
			}
			if !g.cluster.NamedAt("a", stopped+10_000) {
				t.Errorf("marked=%t: its failure is clean", marked)
			}
		})
	}
}

func TestARefusedUpRecoversUnderNewLabelsWithoutAMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		marker := math.Float64frombits(value.StaleNaN)
		g := newTeamsGateway(t)
		g.cluster.SetTeams(`{k="v"}`)
		for range 10 {
			g.scrapeRevision(1, 1, 1, 1)
		}
		g.scrapeRevision(1, 0, marker, marker)
		failed, now := g.scrapeRevision(1, 0), int64(0)
		for range 80 {
			now = g.scrapeRevision(2, 1, 1)
		}
		if then, still := g.cluster.NamedAt("a", failed), g.cluster.NamedAt("a", now); !then || still {
			t.Errorf("whether it is named is %t for the failure, and %t now", then, still)
		}
	})
}

func TestATeamsFailureStaysNamedIfANamesakeBeginsWhileItsSenderIsPaused(t *testing.T) {
	for _, paused := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			g := newTeamsGateway(t)
			g.cluster.SetTeams(`{k="v"}`)
			for n := range 90 { // A series that a recovery lacks is named for five minutes anyway.
				switch {
				case n < 10:
					g.scrapeNamesake("cluster", "old", 1, 1)
				case n == 10:
					g.scrapeNamesake("cluster", "old", 0, math.Float64frombits(value.StaleNaN))
				case paused && 15 <= n && n < 25:
					g.pushHealthy(3)
				default:
					g.scrapeNamesake("cluster", "old", 0)
				}
				if n < 15 {
					g.pushHealthy(3)
				} else {
					g.scrapeNamesake("cluster", "new", 1, 1)
				}
			}
			var symptom error
			if !g.cluster.NamedAt("a", time.Now().UnixMilli()-20_000) {
				symptom = errors.New("the failure is clean")
			}
			if paused {
				testkit.KnownIssue(t, "a-namesake-takes-over-a-paused-failure", symptom)
			} else if symptom != nil {
				t.Error(symptom)
			}
		})
	}
}
