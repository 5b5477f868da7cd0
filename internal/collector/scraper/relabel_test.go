package scraper

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/model/labels"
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
