package query_test

import (
	"fmt"
	"testing"
)

// The same chart in several places gives each a Pushgateway with one job and instance.
func TestAPushgatewaysFailureIsNamedBesideItsNamesakes(t *testing.T) {
	for _, label := range []string{"cluster", "region"} {
		for _, sites := range []int{2, 3} {
			for failing := range sites {
				for _, othersBegin := range []int{5, 50, 130} {
					t.Run(fmt.Sprint(label, sites, failing, othersBegin), func(t *testing.T) {
						s := newScene(t)
						s.senders["z"] = &sender{series: "x{instance='z'} 0", every: 5}
						scrape := func(from, to int, up, x string) {
							for at := from; at < to; at++ {
								site, up, x := at%5, up, x
								if site != failing {
									up, x = "1", "1"
								}
								text := fmt.Sprintf("up{instance='pushgateway',job='j',%s='%d'} %s", label, site, up)
								if x != "" {
									text += fmt.Sprintf("\nx{instance='h%d',%s='%[1]d'} %[3]s", site, label, x)
								}
								s.until(at)
								if site == failing || site < sites && at >= othersBegin {
									s.send(&sender{}, at, text)
									s.MatchFailures()
								}
							}
						}
						scrape(5, 100, "1", "1")
						s.wantNamed(`sum(x)`, 90, false)
						scrape(100, 105, "0", "stale")
						scrape(105, 150, "0", "")
						s.Restart()
						scrape(150, 200, "0", "")
						s.want(`sum(x)`, 190, fmt.Sprintf("incomplete; h%d absent", failing))
						scrape(200, 260, "1", "1")
						s.want(`sum(x)`, 250, fmt.Sprint(sites))
						scrape(260, 265, "1", "stale")
						scrape(265, 330, "1", "")
						s.want(`sum(x)`, 320, fmt.Sprint(sites-1))
					})
				}
			}
		}
	}
}

// scrapeGateway has a Pushgateway with some labels scraped every 5 s, beside the others of a scene.
func (s *scene) scrapeGateway(from, to int, labels, up, series string) {
	for at := from; at < to; at += 5 {
		s.until(at)
		s.send(&sender{}, at, "up{instance='pushgateway',job='j',"+labels+"} "+up+"\n"+series)
		s.MatchFailures()
	}
}

// A Prometheus that restarts sends no markers.
func TestAPushgatewayWhoseLabelIsRolledBackIsOneTarget(t *testing.T) {
	const kept, ending = "x{instance='h',n='1'} 1", "\nx{instance='h',n='2'} "
	s := newScene(t)
	s.scrapeGateway(6, 60, "v='a'", "1", kept+ending+"1")
	s.scrapeGateway(61, 90, "v='b'", "1", kept+ending+"1")
	s.scrapeGateway(91, 150, "v='a'", "1", kept+ending+"1")
	s.scrapeGateway(151, 155, "v='a'", "1", kept+ending+"stale")
	s.scrapeGateway(156, 220, "v='a'", "1", kept)
	s.want(`sum(x)`, 210, "1")
}

func TestAFailingNamesakeStaysNamedUnderNewLabels(t *testing.T) {
	for was, is := range map[string]string{"region='1'": "region='1',team='t'", "cluster='1',v='a'": "cluster='1',v='b'"} {
		t.Run(is, func(t *testing.T) {
			s := newScene(t)
			s.scrapeGateway(6, 20, was, "1", "x{instance='h'} 1")
			s.senders["other"] = &sender{series: "up{instance='pushgateway',job='j',region='2',cluster='2'} 1\nx{instance='z'} 1", every: 5}
			s.scrapeGateway(21, 100, was, "1", "x{instance='h'} 1")
			s.scrapeGateway(101, 105, was, "0", "x{instance='h'} stale")
			s.scrapeGateway(106, 150, was, "0", "")
			s.scrapeGateway(149, 150, is, "0", "")
			s.scrapeGateway(151, 155, was, "stale", "")
			s.scrapeGateway(154, 300, is, "0", "")
			s.want(`sum(x)`, 290, "incomplete; h absent")
		})
	}
}
