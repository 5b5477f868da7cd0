package receive

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A scheduled push is sent so long after the start.
type scheduled struct {
	at     time.Duration
	series prompb.TimeSeries
}

// scrapes is what a replica sends of a series from one time to another, with the value that tells it apart.
func (g *gateway) scrapes(metric string, replica int, from, to, interval, lag time.Duration) (pushes []scheduled) {
	for at := from; at < to; at += interval {
		series := sample(g.now+at.Milliseconds(), float64(replica), "__name__", metric, "__replica__", fmt.Sprint(replica), "instance", "h")
		pushes = append(pushes, scheduled{at + lag, series})
	}
	return pushes
}

// play sends each push through a gateway of its own. The log ticks meanwhile, and then each calls watch.
func (g *gateway) play(until time.Duration, watch func(at time.Duration), pushes ...[]scheduled) {
	all := slices.Concat(pushes...)
	slices.SortStableFunc(all, func(a, b scheduled) int { return cmp.Compare(a.at, b.at) })
	for at := time.Duration(0); at < until; at += time.Second {
		for ; len(all) > 0 && all[0].at <= at; all = all[1:] {
			g.handler = Handler(g.cluster, defaults)
			g.write(http.StatusNoContent, "", all[0].series)
		}
		if _, err := g.cluster.Send(g.Context(), nil); err != nil {
			g.Fatal(err)
		}
		watch(at)
		time.Sleep(time.Second)
	}
}

// expectOnce checks that a series has one sample for each interval up to a time. It returns their replicas.
func (g *gateway) expectOnce(metric string, interval, until time.Duration) (replicas []float64) {
	g.Helper()
	saved := g.cluster.Saved()[fmt.Sprintf(`{__name__=%q, instance="h"}`, metric)].Floats
	for i, p := range saved {
		if gap := time.Duration(p.T-saved[max(0, i-1)].T) * time.Millisecond; i > 0 && (gap <= interval/2 || gap > interval*3/2) {
			g.Fatalf("%s has a gap of %v at %d, with an interval of %v", metric, gap, p.T-g.now, interval)
		}
		replicas = append(replicas, p.F)
	}
	if want := int(until / interval); len(saved) < want-1 || len(saved) > want+1 {
		g.Fatalf("%s has %d samples, want about %d", metric, len(saved), want)
	}
	return slices.Compact(replicas)
}

func seconds(rng *rand.Rand, below time.Duration) time.Duration {
	return time.Duration(rng.Int64N(below.Milliseconds())) * time.Millisecond
}

// Replica 1 dies and comes back with what it had not sent, and then replica 2 dies.
func TestAPairIsCountedOnceThroughFailovers(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, rng := newGateway(t), rand.New(rand.NewPCG(seed, 0))
				interval := []time.Duration{time.Second, 5 * time.Second, 10 * time.Second}[seed%3]
				slow, phase, lag := 3*interval, seconds(rng, interval), seconds(rng, 2*time.Second)
				turn := 10 * slow
				var pushes [][]scheduled
				for metric, every := range map[string]time.Duration{"fast": interval, "slow": slow} {
					pushes = append(pushes,
						g.scrapes(metric, 1, 0, turn, every, 0),
						g.scrapes(metric, 2, phase+interval, 3*turn, every, lag),
						g.scrapes(metric, 2, phase+interval, 2*turn, every, lag+seconds(rng, turn)), // retries
						g.scrapes(metric, 1, turn, turn+2*slow, every, turn-2*slow),
						g.scrapes(metric, 1, 2*turn, 4*turn, every, 0))
				}
				g.play(4*turn, func(at time.Duration) {
					if state := g.cluster.Member("h").State; at > turn/2 && state != rosterview.Live {
						t.Fatalf("the producer is %v at %v", state, at)
					}
				}, pushes...)
				for metric, every := range map[string]time.Duration{"fast": interval, "slow": slow} {
					if got := g.expectOnce(metric, every, 4*turn); !slices.Equal(got, []float64{1, 2, 1}) {
						t.Errorf("%s followed the replicas %v", metric, got)
					}
				}
			})
		})
	}
}

// Replica 1 dies after some scrapes. Its only long gap may be a pause, which may cost the other only the samples before its own interval is known.
func TestLongIntervalsAreCountedOnce(t *testing.T) {
	f := func(interval, phase time.Duration, scrapes int) {
		t.Run(fmt.Sprint(interval, " ", phase, " ", scrapes), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, death := newGateway(t), time.Duration(scrapes)*interval
				end := death + 4*interval
				g.play(end, func(time.Duration) {}, g.scrapes("x", 1, 0, death, interval, 0), g.scrapes("x", 2, phase, end, interval, 0))
				if got := g.expectOnce("x", interval, end); !slices.Equal(got, []float64{1, 2}) {
					t.Errorf("it followed the replicas %v", got)
				}
			})
		})
	}
	f(5*time.Minute, 2*time.Minute, 4)
	f(10*time.Minute, 4*time.Minute, 4)
	f(10*time.Minute, 7*time.Minute, 4)
	f(20*time.Minute, 8*time.Minute, 1)
	f(20*time.Minute, 15*time.Minute, 2)

	t.Run("a pause", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const interval, pause = 15 * time.Second, 20 * time.Minute
			g := newGateway(t)
			g.play(pause+2*time.Minute, func(time.Duration) {},
				g.scrapes("x", 1, 0, pause+1, pause, 0), g.scrapes("x", 2, pause+10*time.Second, pause+time.Minute, interval, 0))
			if x := g.cluster.Saved()[`{__name__="x", instance="h"}`].Floats; len(x) < 2+2 {
				t.Errorf("x is saved as %v", x)
			}
		})
	})
}

func TestReplicasThatReplayAnOutageSideBySideAreCountedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, rng := newGateway(t), rand.New(rand.NewPCG(1, 0))
		const interval, outage = 15 * time.Second, 30 * time.Minute
		g.now -= outage.Milliseconds()
		pushes := [][]scheduled{g.scrapes("x", 1, 0, outage, interval, 0), g.scrapes("x", 2, 4*time.Second, outage, interval, 0)}
		for _, replica := range pushes {
			var at time.Duration
			for i := range replica {
				at += seconds(rng, time.Second)
				replica[i].at = at
			}
		}
		g.play(2*time.Minute, func(time.Duration) {}, pushes...)
		g.expectOnce("x", interval, outage)
	})
}

func TestHolesAreFilledByTheOtherReplica(t *testing.T) {
	const interval, end = 2 * time.Second, 2 * time.Minute
	f := func(name string, pushes func(g *gateway) [][]scheduled) {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newGateway(t)
				g.play(2*end, func(time.Duration) {}, pushes(g)...)
				g.expectOnce("x", interval, end)
			})
		})
	}
	f("the leader misses two scrapes", func(g *gateway) [][]scheduled {
		return [][]scheduled{g.scrapes("x", 1, 0, 20*time.Second, interval, 0), g.scrapes("x", 1, 24*time.Second, end, interval, 0),
			g.scrapes("x", 2, 700*time.Millisecond, end, interval, 0)}
	})
	f("a lone replica sends out of order", func(g *gateway) [][]scheduled {
		return [][]scheduled{g.scrapes("x", 1, 0, 20*time.Second, interval, 0), g.scrapes("x", 1, 20*time.Second, 30*time.Second, interval, time.Minute),
			g.scrapes("x", 1, 30*time.Second, 40*time.Second, interval, 30*time.Second), g.scrapes("x", 1, 40*time.Second, end, interval, 0)}
	})
	f("a newcomer overtakes the leader's backlog", func(g *gateway) [][]scheduled {
		return [][]scheduled{g.scrapes("x", 1, 0, 20*time.Second, interval, 0), g.scrapes("x", 1, 20*time.Second, end, interval, 80*time.Second),
			g.scrapes("x", 2, 80700*time.Millisecond, end, interval, 0)}
	})
}

func TestSeriesThatTheLeaderLacksAreNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		const interval, end = 5 * time.Second, time.Minute
		unreachable := g.scrapes("x", 1, 0, end/2, interval, 0)
		unreachable[len(unreachable)-1].series.Samples[0].Value = math.Float64frombits(value.StaleNaN)
		g.play(end, func(time.Duration) {}, unreachable,
			g.scrapes("up", 1, 0, end, interval, 0),
			g.scrapes("x", 2, 3*time.Second, end, interval, 0),
			g.scrapes("other_pairs", 3, time.Second, end, interval, 0),
			g.scrapes("other_pairs", 4, 2*time.Second, end, interval, 0))
		g.expectOnce("up", interval, end)
		g.expectOnce("other_pairs", interval, end)
		// Replica 1 has the turn, and ends x at 25 s. The other's second scrape after that is at 33 s.
		for at := int64(34_000); at < 55_000; at += 1000 {
			if !g.cluster.NamedAt("h", g.now+at) {
				t.Errorf("the host is not named at %d", at)
			}
		}
	})
}

// without leaves out the scrapes that are sent in some spans of seconds, given by their ends.
func without(pushes []scheduled, spans ...time.Duration) []scheduled {
	return slices.DeleteFunc(pushes, func(p scheduled) bool {
		i, _ := slices.BinarySearch(spans, p.at/time.Second+1)
		return i%2 == 1
	})
}

func TestEveryHoleIsFilledHoweverLateTheOtherReplicaSends(t *testing.T) {
	const interval, end = 4 * time.Second, 4 * time.Minute
	for name, lacks := range map[string][]time.Duration{
		"two holes":          {20, 100, 140, 160},
		"many short holes":   {20, 24, 40, 44, 48, 52, 56, 60, 64, 68, 72, 76, 100, 108},
		"it begins later":    {0, 160},
		"it has one scrape":  {0, 236},
		"it has two scrapes": {0, 120, 124, 236},
		"its scrapes fail":   {40, 100},
	} {
		for _, phase := range []time.Duration{300 * time.Millisecond, interval / 2, 3 * time.Second} {
			t.Run(fmt.Sprint(name, " ", phase), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					g := newGateway(t)
					followed := without(g.scrapes("x", 1, 0, end, interval, 0), lacks...)
					if name == "its scrapes fail" {
						failed := g.scrapes("x", 1, 40*time.Second, 41*time.Second, interval, 0)
						failed[0].series.Samples[0].Value = math.Float64frombits(value.StaleNaN)
						followed = append(followed, failed...)
					}
					g.play(2*end+time.Minute, func(time.Duration) {}, followed, g.scrapes("x", 2, phase, end, interval, end))
					saved := g.cluster.Saved()[`{__name__="x", instance="h"}`].Floats
					values := slices.DeleteFunc(saved, func(p promql.FPoint) bool { return value.IsStaleNaN(p.F) })
					// A scrape in the second half of an interval comes before the hole, at a time of which answers were clean. Its turn stays named.
					got, want := len(values), int(end/interval)
					for i := 1; i < len(values) && phase >= interval/2; i++ {
						gap, due := time.Duration(values[i].T-values[i-1].T)*time.Millisecond, values[i-1].T+interval.Milliseconds()
						if gap == interval*3/2 || gap > interval*3/2 && gap <= 2*interval && g.cluster.NamedAt("h", due) {
							got++
						}
					}
					// With only two scrapes, the first replica has seemed to be slow, and to lack nothing between them.
					for at := 124 * time.Second; name == "it has two scrapes" && at < 236*time.Second; at += interval {
						if g.cluster.NamedAt("h", values[0].T-phase.Milliseconds()+at.Milliseconds()) {
							got++
						}
					}
					if lacks[0] == 0 && phase > interval/2 { // Its last scrape before the other's first stands for that turn too.
						want--
					}
					if got < want || len(values) > want+1 || len(saved) > len(values)+1 {
						t.Errorf("%d values and %d markers are saved for %d scrapes", len(values), len(saved)-len(values), want)
					}
				})
			})
		}
	}
}

func TestAHoleThatBothReplicasHaveDoesNotKeepALaterOneOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		g.play(70*time.Second, func(time.Duration) {},
			without(g.scrapes("x", 1, 0, time.Minute, time.Second, 0), 10, 16, 30, 34),
			without(g.scrapes("x", 2, 300*time.Millisecond, time.Minute, time.Second, 0), 10, 16))
		if got := len(g.cluster.Saved()[`{__name__="x", instance="h"}`].Floats); got < 54 || got > 55 {
			t.Errorf("%d samples are saved for 54 scrapes", got)
		}
	})
}

func TestABacklogFromWhenScrapesWereRarerIsCountedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		const change, end = 5 * time.Minute, 6 * time.Minute
		g.play(2*end, func(time.Duration) {},
			g.scrapes("x", 1, 0, change, 30*time.Second, 0), g.scrapes("x", 1, change, end, 5*time.Second, 0),
			g.scrapes("x", 2, 12*time.Second, change, 30*time.Second, end))
		if got := len(g.cluster.Saved()[`{__name__="x", instance="h"}`].Floats); got != 10+12 {
			t.Errorf("%d samples are saved for 22 scrapes", got)
		}
	})
}

// The pair begins to push after two minutes. The history is that of the replica that is not followed, and fills the other's hole.
func TestAnImportOfOneReplicaIsCountedOnce(t *testing.T) {
	for _, age := range []time.Duration{0, 3 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			const interval, paired, end = 2 * time.Second, 2 * time.Minute, 4 * time.Minute
			g.play(end, func(time.Duration) {}, without(g.scrapes("x", 1, paired, end, interval, 0), 150, 170))
			time.Sleep(age)
			for part := range slices.Chunk(g.scrapes("x", 2, 700*time.Millisecond, end, interval, 0), 25) {
				b := batch.Batch{Producer: "h", Imported: true}
				for _, p := range part {
					b.Samples.Append(p.series.Samples[0].Timestamp, 2, nil)
				}
				b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "h"), nil, nil)
				if _, err := g.cluster.Send(t.Context(), [][]byte{b.AppendTo(nil)}); err != nil {
					t.Fatal(err)
				}
			}
			if got := g.expectOnce("x", interval, end); !slices.Equal(got, []float64{2, 1, 2, 1}) {
				t.Errorf("it has the replicas %v", got)
			}
		})
	}
}

// Each replica loses scrapes, alone or in runs, and is now and then cut off, after which it sends its backlog in order.
func TestEveryScrapeOfAPairIsSavedOnceWhateverEachLoses(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 17, 26, 44, 51, 60, 104, 151, 211, 225, 226, 232, 283, 580, 1076, 2471} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, rng := newGateway(t), rand.New(rand.NewPCG(seed, 1))
				const interval, end = 4 * time.Second, 4 * time.Minute
				var sent [2][]scheduled
				for i := range sent {
					var lostUntil, cutUntil time.Duration
					lossy := 3 + rng.IntN(30)
					for n, p := range g.scrapes("x", i+1, seconds(rng, interval), end, interval, 0) {
						if rng.IntN(30) == 0 {
							cutUntil = max(cutUntil, p.at+seconds(rng, time.Minute))
						}
						if n > 3 && p.at < end-10*interval && rng.IntN(lossy) == 0 {
							lostUntil = p.at + 1 + seconds(rng, 5*interval)*time.Duration(rng.IntN(2))
						}
						if p.at >= lostUntil {
							sent[i] = append(sent[i], scheduled{max(p.at, cutUntil), p.series})
						}
					}
				}
				g.play(end+2*time.Minute, func(time.Duration) {}, sent[0], sent[1])
				saved := g.cluster.Saved()[`{__name__="x", instance="h"}`].Floats
				for i := 1; i < len(saved); i++ {
					if gap := saved[i].T - saved[i-1].T; gap < interval.Milliseconds()*45/100 {
						t.Errorf("the scrape at %d is saved twice", saved[i].T-g.now)
					}
				}
				for _, p := range slices.Concat(sent[:]...) {
					at := p.series.Samples[0].Timestamp
					if !slices.ContainsFunc(saved, func(s promql.FPoint) bool { return max(s.T-at, at-s.T) <= interval.Milliseconds()*3/4 }) {
						t.Fatalf("the scrape at %d is lost", at-g.now)
					}
				}
			})
		})
	}
}

// times lists when a series' saved samples were scraped, in seconds, with an s after each stale marker.
func (g *gateway) times(metric string) (times []string) {
	for _, p := range g.cluster.Saved()[fmt.Sprintf(`{__name__=%q, instance="h"}`, metric)].Floats {
		times = append(times, fmt.Sprint((p.T-g.now)/1000))
		if value.IsStaleNaN(p.F) {
			times[len(times)-1] += "s"
		}
	}
	return times
}

// Replica 2 takes over with one sample. Nothing follows the next sample of replica 1 to show the interval.
func TestALoneSampleAfterAHandoverIsSaved(t *testing.T) {
	for _, next := range []time.Duration{60 * time.Second, 70 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			const interval = 10 * time.Second
			g.play(7*time.Minute, func(time.Duration) {}, g.scrapes("x", 1, 0, 41*time.Second, interval, 0),
				g.scrapes("x", 2, 49500*time.Millisecond, 50*time.Second, interval, 0), g.scrapes("x", 1, next, next+1, interval, 5*time.Second))
			if got, want := g.times("x"), []string{"0", "10", "20", "30", "40", "49", fmt.Sprint(next.Seconds())}; !slices.Equal(got, want) {
				t.Errorf("saved %v, want %v", got, want)
			}
		})
	}
}

func TestALoneSampleInTheVeryMillisecondOfTheSealIsShownOrNamed(t *testing.T) {
	for _, next := range []time.Duration{60 * time.Second, 70 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			const interval = 10 * time.Second
			g.play(7*time.Minute, func(time.Duration) {}, g.scrapes("x", 1, 0, 41*time.Second, interval, 0),
				g.scrapes("x", 2, 49*time.Second, 50*time.Second, interval, 0), g.scrapes("x", 1, next, next+1, interval, 5*time.Second))
			first := g.cluster.Saved()[`{__name__="x", instance="h"}`].Floats[0].T
			if got := g.times("x"); !slices.Contains(got, "49") && !g.cluster.NamedAt("h", first+49_001) {
				t.Errorf("saved %v, and the turn after 40 is not named", got)
			}
		})
	}
}

// With one sample from each replica, only a day's wait tells that they are not of one scrape. The series has long ended by then.
func TestASeriesIsNotForgottenWithItsHeldSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		for turn := range int64(28 * 6) {
			now := time.Now().UnixMilli()
			g.write(http.StatusNoContent, "", sample(now, 1, "__name__", "y", "instance", "h"))
			if replica, ok := map[int64]string{0: "1", 12: "2"}[turn]; ok {
				g.write(http.StatusNoContent, "", sample(now, 1, "__name__", "x", "instance", "h", "__replica__", replica))
			}
			for range 10 * 60 / 2 {
				time.Sleep(2 * time.Second)
				_, _ = g.cluster.Send(t.Context(), nil)
			}
		}
		if got := g.times("x"); !slices.Equal(got, []string{"0", "7200"}) {
			t.Errorf("saved %v", got)
		}
	})
}

// Replica 2 scrapes a series once more than replica 1, and sends that sample together with its marker.
func TestASeriesThatOutlastsTheFollowedReplicasMarkerEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		marker := math.Float64frombits(value.StaleNaN)
		followed := g.scrapes("x", 1, 0, 31*time.Second, 10*time.Second, 0)
		followed[3].series.Samples[0].Value = marker
		other := g.scrapes("x", 2, 33*time.Second, 34*time.Second, time.Minute, 11*time.Second)
		other[0].series.Samples = append(other[0].series.Samples, prompb.Sample{Timestamp: g.now + 43_000, Value: marker})
		g.play(time.Minute, func(time.Duration) {}, followed, other)
		if got, want := g.times("x"), []string{"0", "10", "20", "30s", "33", "43s"}; !slices.Equal(got, want) {
			t.Errorf("saved %v, want %v", got, want)
		}
	})
}

// Both replicas get a longer interval. Until each has shown it, that looks like a failover, which can add a sample for each.
func TestAPairWhoseIntervalIsRaisedIsCountedOnce(t *testing.T) {
	const interval, change, scrapes = 15 * time.Second, 2 * time.Minute, 20
	for _, raised := range []time.Duration{25 * time.Second, 30 * time.Second, time.Minute} {
		for _, phase := range []time.Duration{4 * time.Second, 11 * time.Second, raised / 2, raised - 10*time.Second} {
			t.Run(fmt.Sprint(raised, " ", phase), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					g, end := newGateway(t), change+scrapes*raised
					g.play(end+time.Minute, func(time.Duration) {},
						g.scrapes("x", 1, 0, change, interval, 0), g.scrapes("x", 1, change, end, raised, 0),
						g.scrapes("x", 2, 4*time.Second, change, interval, 0), g.scrapes("x", 2, change+phase, end, raised, 0))
					if got, want := g.times("x"), int(change/interval)+scrapes; len(got) < want || len(got) > want+2 {
						t.Errorf("%d samples are saved for %d scrapes: %v", len(got), want, got)
					}
				})
			})
		}
	}
}

// Replica 2 is followed. Replica 1 scrapes just under half an interval earlier, and its pushes come late.
func TestAPairHasNoTwoSamplesWithinHalfAnInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, phase, end = 10 * time.Second, 4840 * time.Millisecond, 3 * time.Minute
		g := newGateway(t)
		g.play(2*end, func(time.Duration) {}, g.scrapes("x", 1, 0, end, interval, 40*time.Second), g.scrapes("x", 2, phase, end, interval, 0))
		if got := g.times("x"); len(got) != int(end/interval) {
			t.Errorf("%d samples are saved for %d scrapes: %v", len(got), end/interval, got)
		}
	})
}

// The same after a hole that both have. Replica 1 comes back just under half an interval before replica 2, but sends that scrape last.
func TestAPairHasNoTwoSamplesWithinHalfAnIntervalAfterAHole(t *testing.T) {
	const interval, phase, hole = time.Second, 488 * time.Millisecond, 20 * time.Second
	for _, length := range []time.Duration{2 * interval, 3 * interval, 10 * interval} {
		synctest.Test(t, func(t *testing.T) {
			g, back, end := newGateway(t), hole+length, 2*hole+length
			g.play(4*end, func(time.Duration) {}, g.scrapes("x", 2, phase, hole, interval, 0), g.scrapes("x", 2, back+phase, end, interval, 0),
				g.scrapes("x", 1, 0, hole, interval, 2*interval), g.scrapes("x", 1, back, end, interval, end))
			if got, want := g.times("x"), int(2*hole/interval); len(got) != want {
				t.Errorf("after a hole of %v, %d samples are saved for %d scrapes: %v", length, len(got), want, got)
			}
		})
	}
}

// The followed replica is cut off some scrapes after the change, and the other takes over. Its last samples come late.
func TestAPairsBacklogIsCountedOnceAfterItsIntervalIsRaised(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, raised, change, cut, end = 5 * time.Second, time.Minute, time.Minute, 6 * time.Minute, 10 * time.Minute
		g := newGateway(t)
		g.play(3*end, func(time.Duration) {}, g.scrapes("x", 1, 0, change, interval, 0), g.scrapes("x", 1, change, cut, raised, 0),
			g.scrapes("x", 1, cut, cut+2*raised, raised, end), g.scrapes("x", 2, 2*time.Second, change, interval, 0), g.scrapes("x", 2, change+40*time.Second, end, raised, 0))
		if got, want := g.times("x"), int(change/interval+(end-change)/raised); len(got) < want || len(got) > want+2 {
			t.Errorf("%d samples are saved for %d scrapes: %v", len(got), want, got)
		}
	})
}

// Replica 2 has filled a hole, so the series has had samples from both.
func TestAPairsSecondValueForATimeIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t)
		g.play(2*time.Minute, func(time.Duration) {}, without(g.scrapes("x", 1, 0, time.Minute, 5*time.Second, 0), 30, 35),
			g.scrapes("x", 2, time.Second, time.Minute, 5*time.Second, 0))
		second := prompb.WriteRequest{Timeseries: []prompb.TimeSeries{sample(g.now+10_000, 7, "__name__", "x", "__replica__", "1", "instance", "h")}}
		w := httptest.NewRecorder()
		g.handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/api/v1/write", bytes.NewReader(compress(&second))))
		if x := g.cluster.Saved()[`{__name__="x", instance="h"}`].Floats; len(x) != 12 || x[2].F != 1 {
			t.Errorf("x is saved as %v", x)
		}
		if w.Code != http.StatusBadRequest {
			t.Errorf("a second value got %d", w.Code)
		}
	})
}

// Replica 2 began three hours before the one that is followed, and was cut off for all that time.
func TestAPairsOldBacklogIsSavedAlsoFromBeforeItsFirstSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, age, end = time.Minute, 3 * time.Hour, 5 * time.Minute
		g := newGateway(t)
		backlog := g.scrapes("x", 2, 20*time.Second-age, end, interval, 0)
		for i := range backlog {
			backlog[i].at = end
		}
		g.play(2*end, func(time.Duration) {}, g.scrapes("x", 1, 0, end, interval, 0), backlog)
		g.expectOnce("x", interval, age+end)
	})
}
