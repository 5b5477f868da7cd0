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
