package query_test

import (
	"testing"

	"vouch/internal/wire/batch"
)

func TestATargetIsNamedBetweenItsTwoSenders(t *testing.T) {
	const scrape = "up{instance='a',job='j'} 1\nx{instance='a',job='j'} 1"
	scrapes := func(replica batch.HAReplica, from, to int64) stint {
		return stint{series: scrape, from: from, to: to, every: 10_000, as: batch.Batch{HAReplica: replica}}
	}
	removes := func(replica batch.HAReplica, at int64) stint {
		return stint{series: "up{instance='a',job='j'} stale\nx{instance='a',job='j'} stale", from: at, to: at, every: 1, as: batch.Batch{HAReplica: replica}}
	}
	for name, c := range map[string]struct {
		then []stint
		want string
	}{
		"it moves":                    {[]stint{scrapes(2, 127_000, 1200_000)}, "incomplete; a gap"},
		"to a sender without a label": {[]stint{scrapes(0, 127_000, 200_000)}, "incomplete; a gap"},
		"it is added much later":      {[]stint{scrapes(2, 157_000, 200_000)}, "0 series"},
		"a pair has it again":         {[]stint{scrapes(2, 13_000, 93_000), removes(2, 103_000), scrapes(2, 123_000, 200_000), scrapes(1, 130_000, 200_000)}, "0 series"},
	} {
		t.Run(name, func(t *testing.T) {
			s := sendAll(t, arrivals(t, append(c.then, scrapes(1, 10_000, 100_000), removes(1, 110_000))))
			s.want(`sum(x)`, 120, c.want)
			s.want(`sum(x)`, 100, "1")
			s.want(`sum(x)`, 160, "1")
		})
	}
}
