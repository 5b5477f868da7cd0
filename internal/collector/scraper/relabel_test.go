package scraper

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/scrape"
)

// loopOfTeam returns a loop of the target h with a label for its team. It has yet to be listed.
func (s *site) loopOfTeam(team string, interval time.Duration, more ...string) *loop {
	set := labels.FromStrings(append(more, "instance", "h", "job", "j", "team", team,
		"__address__", "h", "__metrics_path__", "/", "__scrape_interval__", interval.String())...)
	return &loop{site: s, target: scrape.NewTarget(set, s.job, nil, nil), interval: interval}
}

func TestTwoTargetsOfOneURLEachPassTheirSeriesToTheirOwnSuccessor(t *testing.T) {
	for _, teams := range [][2]string{{"a", "b"}, {"b", "a"}, {"c", "d"}} {
		withSite(t, func(s *site) {
			s.job.ServiceDiscoveryConfigs = discovery.Configs{discovery.StaticConfig{}}
			const turn = 5 * time.Second
			byTurns := func(first, second *loop) {
				s.list(first.target, second.target)
				first.interval, second.interval = turn, turn
				time.Sleep(2 * time.Second)
				for range 4 {
					first.run(1, "x")
					second.run(1, "x")
				}
			}
			old := map[string]*loop{"a": s.loopOfTeam("a", 2*turn), "b": s.loopOfTeam("b", 2*turn)}
			byTurns(old["a"], old["b"])
			begins := time.Now().Add(2 * time.Second)
			byTurns(s.loopOfTeam(teams[0], 2*turn, "rack", "r"), s.loopOfTeam(teams[1], 2*turn, "rack", "r"))
			ends := map[string]time.Duration{}
			for team, l := range old {
				all := s.cluster.Saved()[l.named("x").String()].Floats
				ends[team] = time.UnixMilli(all[len(all)-1].T).Sub(begins)
			}
			// If labels do not tell which is whose, one series must still end as each begins.
			if ends[teams[0]] != 0 || min(ends["a"], ends["b"]) != 0 || max(ends["a"], ends["b"]) != turn {
				t.Errorf("%v begin at 0s and %v, and the old series end at %v", teams, turn, ends)
			}
		})
	}
}

func TestAFailingTargetWhoseLabelsChangeStaysNamedUntilItRecoversOrGoes(t *testing.T) {
	restart := func(s *site) {
		s.stop()
		s.start()
	}
	// Each gives the target other labels, and returns its new loop.
	changes := map[string]func(s *site, relabel func(team string) *loop) *loop{
		"once": func(_ *site, relabel func(string) *loop) *loop { return relabel("b") },
		"twice": func(_ *site, relabel func(string) *loop) *loop {
			relabel("b").fail(2)
			return relabel("c")
		},
		"twice before a scrape": func(_ *site, relabel func(string) *loop) *loop {
			relabel("b")
			return relabel("c")
		},
		"and back": func(_ *site, relabel func(string) *loop) *loop {
			relabel("b").fail(2)
			return relabel("")
		},
		"in a restart": func(s *site, relabel func(string) *loop) *loop {
			restart(s)
			return relabel("b")
		},
		"before a restart": func(s *site, relabel func(string) *loop) *loop {
			relabel("b").fail(2)
			restart(s)
			return relabel("b")
		},
	}
	for name, change := range changes {
		for _, interval := range []time.Duration{2 * time.Second, 15 * time.Second} {
			for _, kind := range []string{"plain", "dated", "tracked"} {
				for _, end := range []string{"recovers", "recovers at once", "goes"} {
					t.Run(fmt.Sprint(name, "/", interval, "/", kind, "/", end), func(t *testing.T) {
						withSite(t, func(s *site) {
							s.job.ServiceDiscoveryConfigs = discovery.Configs{discovery.StaticConfig{}}
							s.job.TrackTimestampsStaleness = kind == "tracked"
							relabel := func(team string) *loop {
								l := s.loopOfTeam(team, interval)
								s.list(l.target)
								time.Sleep(interval * 3 / 5)
								return l
							}
							succeed := func(l *loop, scrapes int) {
								for range scrapes {
									x := exposed{name: "x"}
									if kind != "plain" {
										x.stamp = time.Now().UnixMilli() - 300
									}
									l.scrape(1, []exposed{x})
								}
							}
							l := relabel("")
							succeed(l, 5)
							failed, minute := time.Now().UnixMilli(), int(time.Minute/interval)
							l.fail(3)
							l = change(s, relabel)
							if end != "recovers at once" {
								l.fail(8 * minute)
							}
							// The loop's own series would have it named in any case, so this asks about x alone.
							x := labels.MustNewMatcher(labels.MatchEqual, "__name__", "x")
							for step := failed + 1000; step < time.Now().UnixMilli()-1000; step += 1000 {
								if !s.cluster.NamedFor(x, "h", step) {
									t.Errorf("it is not named %d ms into its failure", step-failed)
									break
								}
							}
							if end == "goes" {
								s.list()
								time.Sleep(time.Minute)
							} else {
								succeed(l, minute)
							}
							s.expectNamed("h", "")
						})
					})
				}
			}
		}
	}
}

func TestATargetThatDatesItsSamplesIsNotCountedTwiceWhenItsLabelsChange(t *testing.T) {
	for _, tracks := range []bool{false, true} {
		withSite(t, func(s *site) {
			s.job.ServiceDiscoveryConfigs, s.job.TrackTimestampsStaleness = discovery.Configs{discovery.StaticConfig{}}, tracks
			old, renamed := s.loopOfTeam("a", 15*time.Second), s.loopOfTeam("b", 15*time.Second)
			for _, l := range []*loop{old, renamed} {
				s.list(l.target)
				time.Sleep(2 * time.Second)
				for range 5 {
					l.scrape(1, []exposed{{name: "x", stamp: ago(3 * time.Second)}})
				}
			}
			saved := s.cluster.Saved()
			before, begins := saved[old.named("x").String()].Floats, saved[renamed.named("x").String()].Floats[0].T
			if last := before[len(before)-1]; !value.IsStaleNaN(last.F) || last.T != begins {
				t.Errorf("the old series' last point is %v, %d ms after the new one's first", last.F, last.T-begins)
			}
			s.expectEverNamed("h", "")
		})
	}
}

func TestADatedSeriesEndsThoughItsNewLabelsHaveHadSeveralScrapesSinceARestart(t *testing.T) {
	withSite(t, func(s *site) {
		s.job.ServiceDiscoveryConfigs = discovery.Configs{discovery.StaticConfig{}}
		run := func(team string) *loop {
			l := s.loopOfTeam(team, 2*time.Second)
			s.list(l.target)
			for range 10 {
				l.scrape(1, stamped(time.Second, "x"))
			}
			return l
		}
		old := run("a")
		s.stop()
		s.start()
		run("b")
		if all := s.cluster.Saved()[old.named("x").String()].Floats; !value.IsStaleNaN(all[len(all)-1].F) {
			t.Error("the old series is still counted")
		}
	})
}

func TestADatedSeriesIsThereOnceItsLabelsHaveChangedBack(t *testing.T) {
	withSite(t, func(s *site) {
		s.job.ServiceDiscoveryConfigs = discovery.Configs{discovery.StaticConfig{}}
		var l *loop
		x := exposed{name: "x", stamp: ago(time.Second)}
		for _, team := range []string{"a", "b", "a"} {
			l = s.loopOfTeam(team, 15*time.Second)
			s.list(l.target)
			time.Sleep(2 * time.Second)
			for range 3 {
				l.scrape(1, []exposed{x})
			}
		}
		var symptom error
		all := s.cluster.Saved()[l.named("x").String()].Floats
		if value.IsStaleNaN(all[len(all)-1].F) && !s.cluster.NamedAt("h", ago(10*time.Second)) {
			symptom = errors.New("it is clean and absent")
		}
		if symptom != nil {
			s.Error(symptom)
		}
	})
}

func TestANewNameKeepsWhatTheTargetsLabelsDidNotGive(t *testing.T) {
	of := func(pairs ...string) *target {
		return &target{identity: identity{labels: labels.FromStrings(pairs...)}}
	}
	old, renamed := of("job", "j", "team", "a", "dropped", "d"), of("job", "j", "team", "b", "dropped", "d", "rack", "r")
	got := old.nameUnder(renamed, labels.FromStrings("job", "honored", "team", "a", "own", "o"))
	if want := labels.FromStrings("job", "honored", "team", "b", "own", "o", "rack", "r"); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
