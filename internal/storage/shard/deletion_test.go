package shard_test

import (
	"testing"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// expiredRaw is a raw store from which the retention has dropped everything.
type expiredRaw struct{ *rawstore.DB }

func (expiredRaw) Horizon() int64 { return start }

func TestADeletionReachesSummariesThatHaveOutlivedTheirSamples(t *testing.T) {
	db, _, err := rawstore.Open(rawstore.Config{Dir: t.TempDir(), ProducerLabel: label})
	must(0, err)
	defer db.Close()
	s, span := shard.New(label, expiredRaw{db}), batch.Span{From: start - 1000, To: start}
	s.Begin(1, start)
	s.Begin(2, start)
	must(0, s.Delete(must(engine.ParseSelector(`orders{customer="secret",depot=~"d.*"}`)), span))
	must(0, s.Publish())
	for selector, want := range map[string]bool{`orders`: true, `{job="shop",depot="d1"}`: true, `orders{customer="other"}`: false, `parcels`: false} {
		deleted := s.Roster().Deleted([]rosterview.Selector{rosterview.NewSelector(must(engine.ParseSelector(selector)))}, 1)
		if (deleted == span) != want {
			t.Errorf("the summaries of %s are out of date for %v", selector, deleted)
		}
	}
}
