package receive

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/roster/via"
	"vouch/internal/wire/batch"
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

func TestARefusedUpFailsOnUnderNewLabelsWithoutAMarker(t *testing.T) {
	for _, revisions := range []int{1, 50} {
		synctest.Test(t, func(t *testing.T) {
			g := newTeamsGateway(t)
			g.cluster.SetTeams(`{k="v"}`)
			for range 10 {
				g.scrapeRevision(0, 1, 1)
			}
			g.scrapeRevision(0, 0, math.Float64frombits(value.StaleNaN))
			var now int64
			for n := range 150 {
				now = g.scrapeRevision(1+n*revisions/150, 0)
			}
			if !g.cluster.NamedAt("a", now-10_000) {
				t.Errorf("after %d changes of labels, its failure is clean", revisions)
			}
		})
	}
}

// A target's Prometheus pauses, and a namesake begins meanwhile. Once the first is heard again, it alone speaks for its series.
func TestANamesakeEndsNothingOfATargetWhoseSenderIsPaused(t *testing.T) {
	for seed := range uint64(16) {
		synctest.Test(t, func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			g := newTeamsGateway(t)
			g.cluster.SetTeams(`{k="v"}`)
			fails, pauses := seed%4 != 0, 12+rng.IntN(5)
			begins, resumes := pauses+rng.IntN(3), pauses+[]int{0, 4, 10, 70, 200}[rng.IntN(5)]
			othersUp := float64(min(rng.IntN(4), 1))
			old := labels.MustNewMatcher(labels.MatchEqual, "cluster", "old")
			for n := range resumes + 65 { // A series that a recovery lacks is named for five minutes anyway.
				switch {
				case pauses <= n && n < resumes:
					g.pushHealthy(3)
				case n < 10 || !fails:
					g.scrapeNamesake("cluster", "old", 1, 1)
				case n == 10:
					g.scrapeNamesake("cluster", "old", 0, math.Float64frombits(value.StaleNaN))
				default:
					g.scrapeNamesake("cluster", "old", 0)
				}
				if n < begins {
					g.pushHealthy(3)
				} else {
					g.scrapeNamesake("cluster", "new", othersUp, make([]float64, int(othersUp))...)
				}
				isOverdue := pauses+5 < n && n < min(resumes, pauses+40)
				if isOverdue && !g.cluster.NamedFor(old, "a", time.Now().UnixMilli()-15_000) {
					t.Fatalf("seed %d: %d scrapes into the pause, its series is not named", seed, n-pauses)
				}
			}
			if named := g.cluster.NamedFor(old, "a", time.Now().UnixMilli()-20_000); named != fails {
				t.Errorf("seed %d: paused for %d scrapes, whether it fails is %t, and whether it is named %t", seed, resumes-pauses, fails, named)
			}
		})
	}
}
