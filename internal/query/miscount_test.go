package query_test

import (
	"fmt"
	"testing"
)

// One queue of a Prometheus stalls with the series x. The lane has as many series as the scrapes state, but only because it has one that they do not count.
func TestASeriesThatAScrapeDoesNotCountStandsInForNoStalledOne(t *testing.T) {
	const of, stalls = "{instance='a',job='j'} ", 100
	away := func(from, to int, marked bool) func(int) (string, int) {
		return func(at int) (line string, counted int) {
			if at == from && marked {
				return "y" + of + "stale", 0
			} else if from <= at && at < to {
				return "", 0
			}
			return "y" + of + "1", 1
		}
	}
	for name, other := range map[string]func(at int) (line string, counted int){
		"it is away for three scrapes":   away(110, 125, true),
		"it is away for one":             away(110, 115, true),
		"it is back after a minute":      away(40, 110, true),
		"it is away without a marker":    away(110, 125, false),
		"a Collector adds a target_info": func(int) (string, int) { return "target_info" + of + "1", 0 },
		"a sender adds any other series": func(int) (string, int) { return "scrape_quality" + of + "1", 0 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			for at := 5; at <= stalls+280; at += 5 {
				s.until(at)
				line, counted := other(at)
				if at < stalls {
					line += "\nx" + of + "1"
				}
				s.pushScraped("a", at, fmt.Sprint("up", of, "1\nz", of, "1\nscrape_samples_post_metric_relabeling", of, 2+counted, "\n", line))
				if at > stalls+20 && !t.Failed() {
					s.wantNamed(`sum(x)`, at-5, true)
				}
			}
		})
	}
}
