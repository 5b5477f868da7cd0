package query_test

import (
	"slices"
	"testing"

	"vouch/internal/wire/batch"
)

func TestATargetThatMovesIsCleanLikeOneThatIsGoneUntilItsNextScrape(t *testing.T) {
	const scrape = "up{instance='a',job='j'} 1\nx{instance='a',job='j'} 1"
	gone := []stint{
		{series: scrape, from: 10_000, to: 100_000, every: 10_000, as: batch.Batch{HAReplica: 1}},
		{series: "up{instance='a',job='j'} stale\nx{instance='a',job='j'} stale", from: 110_000, to: 110_000, every: 1, as: batch.Batch{HAReplica: 1}},
	}
	moved := arrivals(t, append(gone, stint{series: scrape, from: 127_000, to: 200_000, every: 10_000, as: batch.Batch{HAReplica: 2}}))
	s := alikeWorlds(t, arrivals(t, gone), slices.DeleteFunc(moved, func(a arrival) bool { return a.at >= 127_000 }))
	s.until(126)
	s.want(`sum(x)`, 120, "0 series")
}

func TestAnExportThatAShutdownCancelsIsCleanLikeALateTimer(t *testing.T) {
	exports := stint{series: "x{instance='a'} 1", from: 10_000, to: 100_000, every: 10_000, as: batch.Batch{Stream: 1}, lost: turn(100_000)}
	last := stint{series: exports.series, from: 100_400, to: 100_400, every: 1, as: exports.as}
	unhurried := exports // Its timer is 400 ms late, so that the shutdown comes first and cancels nothing.
	unhurried.to, unhurried.lost = 90_000, nil
	s := alikeWorlds(t, arrivals(t, []stint{exports, last}), arrivals(t, []stint{unhurried, last}))
	s.until(105)
	s.want(`sum(count_over_time(x[30s]))`, 102, "3")
}
