package receive

import (
	"bytes"
	"math"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/collector/otlpwire"
	"vouch/internal/roster/rosterview"
	"vouch/internal/roster/scrapes"
	"vouch/internal/roster/via"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
)

// newTeamsGateway takes every push as one of the team that has k="v".
func newTeamsGateway(t *testing.T) *gateway {
	g := newGateway(t)
	inner := Handler(clusterWithTeam{g.cluster}, defaults)
	g.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		inner.ServeHTTP(w, access.WithGrant(r, access.Grant{Role: access.Write.OfTeam(), Producer: "ours"}))
	})
	return g
}

// pushHealthy lets some seconds pass, in which the cluster is seen to listen.
func (g *gateway) pushHealthy(seconds int) {
	for range seconds {
		time.Sleep(time.Second)
		g.write(http.StatusNoContent, "", sample(time.Now().UnixMilli(), 1, "__name__", "x", "instance", "healthy", "k", "v"))
	}
}

func TestATeamsOversizedPushIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTeamsGateway(t)
		resource := field(1, field(1, field(1, []byte(instanceAttribute)), field(2, field(1, []byte("large")))))
		metrics := field(2, bytes.Repeat(field(2), otlpwire.MaxPoints+1))
		g.post(OTLPPath, field(1, resource, metrics), http.StatusRequestEntityTooLarge, "too large", "Content-Type", protobufType)
		g.pushHealthy(5)
		for value, want := range map[string]bool{"v": true, "theirs": false} {
			if g.cluster.NamedFor(labels.MustNewMatcher(labels.MatchEqual, "k", value), "large", time.Now().UnixMilli()-4000) != want {
				t.Errorf("for k=%s, whether it is named is not %t", value, want)
			}
		}
	})
}

func (g *gateway) pushForeign() (status int) {
	body := compress(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{sample(g.now, 1, "__name__", "x", "instance", "a", "k", "theirs")}})
	reply := httptest.NewRecorder()
	g.handler.ServeHTTP(reply, httptest.NewRequest(http.MethodPost, RemoteWritePath, bytes.NewReader(body)))
	return reply.Code
}

func TestAPushWithOnlyForeignSeriesIsForbidden(t *testing.T) {
	g := newTeamsGateway(t)
	for range 3 {
		if status := g.pushForeign(); status != http.StatusForbidden {
			t.Errorf("it gets a %d", status)
		}
	}
}

func TestAForeignPushAmongSavedOnesDoesNotStopAVmagent(t *testing.T) {
	g := newTeamsGateway(t)
	g.write(http.StatusNoContent, "", sample(g.now, 1, "__name__", "x", "instance", "a", "k", "v"))
	if first, again := g.pushForeign(), g.pushForeign(); first != http.StatusForbidden || again != http.StatusBadRequest {
		t.Errorf("it gets a %d, and then a %d", first, again)
	}
}

func TestAFailureIsNamedThoughATeamMayNotWriteItsUp(t *testing.T) {
	marker := math.Float64frombits(value.StaleNaN)
	for name, c := range map[string]struct {
		up    float64
		named bool
	}{"it fails": {0, true}, "its series ends": {1, false}, "it is removed": {marker, false}} {
		for _, apart := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				g := newTeamsGateway(t)
				scrape := func(up float64, load ...float64) int64 {
					time.Sleep(2 * time.Second)
					now := time.Now().UnixMilli()
					all := []prompb.TimeSeries{sample(now, up, "__name__", "up", "instance", "a", "job", "j"), sample(now, 1, "__name__", "up", "instance", "foreign")}
					for _, v := range load {
						all = append(all, sample(now, v, "__name__", "load", "instance", "a", "job", "j", "k", "v"))
					}
					if apart || load == nil {
						g.write(http.StatusNoContent, "", all[2:]...)
						g.write(http.StatusForbidden, "only team", all[:2]...)
					} else {
						g.write(http.StatusBadRequest, "only team", all...)
					}
					return now
				}
				for range 10 {
					scrape(1, 10)
				}
				stopped := scrape(c.up, marker)
				for i := 0; i < 10 && !value.IsStaleNaN(c.up); i++ {
					scrape(c.up)
				}
				if g.cluster.NamedAt("a", stopped+1000) != c.named {
					t.Errorf("%s, apart=%t: whether it is named is not %t", name, apart, c.named)
				}
				var back int64
				for range 10 {
					back = scrape(1, 10)
				}
				if g.cluster.NamedAt("a", back) || g.cluster.Named("foreign") != "" || len(g.cluster.Saved()) != 1 {
					t.Errorf("%s, apart=%t: somebody is named in the end, or more is saved than load: %v", name, apart, g.cluster.Saved())
				}
			})
		}
	}
}

// scrapeWithForeignUp pushes a scrape of the target a, and returns its time. Its first series are under an instance, with one value.
func (g *gateway) scrapeWithForeignUp(up float64, instance string, series int, v float64) int64 {
	g.pushHealthy(5)
	now := time.Now().UnixMilli() - 123
	var all []prompb.TimeSeries
	for n := range series {
		all = append(all, sample(now, v, "__name__", "load", "instance", instance, "job", "j", "k", "v", "n", strconv.Itoa(n)))
	}
	g.write(http.StatusNoContent, "", all...)
	g.write(http.StatusForbidden, "only team", sample(now, up, "__name__", "up", "instance", "a", "job", "j"),
		sample(now, up*float64(series), "__name__", scrapes.CountName, "instance", "a", "job", "j"))
	return now
}

// failWithForeignUp has that target succeed for a while, and then fail for two minutes. It returns a time in the middle of those.
func (g *gateway) failWithForeignUp(instance string, series int) int64 {
	for range 10 {
		g.scrapeWithForeignUp(1, instance, series, 1)
	}
	stopped := g.scrapeWithForeignUp(0, instance, series, math.Float64frombits(value.StaleNaN))
	for range 24 {
		g.scrapeWithForeignUp(0, instance, 0, 0)
	}
	return stopped + 60_000
}

func TestAPushgatewaysRefusedUpSpeaksForItsTeamsSeries(t *testing.T) {
	for selector, want := range map[string]bool{`{k="v"}`: true, `{job="j"}`: false} {
		synctest.Test(t, func(t *testing.T) {
			g := newTeamsGateway(t)
			g.cluster.SetTeams(selector)
			if g.cluster.NamedAt("worker", g.failWithForeignUp("worker", 2)) != want {
				t.Errorf("if its series are those of %s, whether they fail is not %t", selector, want)
			}
		})
	}
}

func TestAProducerIsLiveForAsLongAsItsRefusedUpComes(t *testing.T) {
	for _, series := range []int{2, 200} {
		synctest.Test(t, func(t *testing.T) {
			g := newTeamsGateway(t)
			want := func(when string, state rosterview.State) {
				if got := g.cluster.Member("a").State; got != state {
					t.Errorf("with %d series, it is %v %s", series, got, when)
				}
			}
			if failing := g.failWithForeignUp("a", series); g.cluster.Watermark() < failing {
				t.Error("its failure holds the watermark")
			}
			want("while it fails", rosterview.Live)
			g.pushHealthy(60)
			want("after its sender's death", rosterview.Absent)
			g.scrapeWithForeignUp(0, "a", 0, 0)
			want("after its sender's return", rosterview.Live)
		})
	}
}

// scrapeOneSeries has that target succeed for a minute, and state a count. It returns the time of the last scrape.
func (g *gateway) scrapeOneSeries(stated float64) int64 {
	var now int64
	for range 12 {
		g.pushHealthy(5)
		now = time.Now().UnixMilli() - 123
		g.write(http.StatusBadRequest, "only team", sample(now, 1, "__name__", "load", "instance", "a", "job", "j", "k", "v", "n", "0"),
			sample(now, 1, "__name__", "up", "instance", "a", "job", "j"), sample(now, stated, "__name__", scrapes.CountName, "instance", "a", "job", "j"))
	}
	return now
}

func TestATargetWithARefusedUpMayComeBackWithFewerSeries(t *testing.T) {
	for stated, named := range map[float64]bool{1: false, 2: true} {
		synctest.Test(t, func(t *testing.T) {
			g := newTeamsGateway(t)
			g.cluster.SetTeams(`{k="v"}`)
			g.failWithForeignUp("a", 2)
			if g.cluster.NamedAt("a", g.scrapeOneSeries(stated)) != named {
				t.Errorf("with 1 of %g samples, whether it is named is not %t", stated, named)
			}
		})
	}
}

func TestAnotherTeamsRefusedUpDoesNotSpeakForARemovedTarget(t *testing.T) {
	marker := math.Float64frombits(value.StaleNaN)
	for _, theirsIsSaved := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			g := newTeamsGateway(t)
			g.cluster.SetTeams(`{k="v"}`, `{k="theirs"}`)
			var removed int64
			for n := range 24 {
				switch {
				case n < 10:
					g.scrapeWithForeignUp(1, "a", 1, 1)
				case n == 10:
					removed = g.scrapeWithForeignUp(marker, "a", 1, marker)
				default:
					g.pushHealthy(5)
				}
				b := batch.Batch{Producer: "a", Confined: true}
				now := time.Now().UnixMilli() - 1761
				b.Samples.Add(labels.FromStrings("__name__", "load", "instance", "a", "job", "j", "k", "theirs"), []promql.FPoint{{T: now}}, nil)
				turns := batch.Batch{Producer: "a", Turns: []batch.Turn{
					{Target: via.TeamsTarget(via.Team(`{k="theirs"}`), 0), At: now, Outcome: batch.ScrapeFailed, Binds: true, Unsaved: true}}}
				if theirsIsSaved {
					b.Samples.Add(labels.FromStrings("__name__", "up", "instance", "a", "job", "j", "k", "theirs"), []promql.FPoint{{T: now}}, nil)
					turns.Turns = nil
				}
				if _, err := g.cluster.Send(t.Context(), [][]byte{b.AppendTo(nil), turns.AppendTo(nil)}); err != nil {
					t.Fatal(err)
				}
			}
			if g.cluster.NamedFor(labels.MustNewMatcher(labels.MatchEqual, "k", "v"), "a", removed+20_000) {
				t.Errorf("it is named beside a failing target whose up is saved: %t", theirsIsSaved)
			}
		})
	}
}
