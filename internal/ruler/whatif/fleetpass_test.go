package whatif_test

import (
	"testing"
	"time"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/whatif"
	"vouch/internal/storage/shard"
)

// A slowShard takes time over each pass that begins on it.
type slowShard struct {
	shard.Reader
	began func()
}

func (s slowShard) Position() uint64 {
	s.began()
	return s.Reader.Position()
}

func TestAPassOverTheFleetIsOfUseHoweverLongItTakes(t *testing.T) {
	rig := querytest.New(t, 1, querytest.Epoch)
	now, passes := time.UnixMilli(rig.Now()), 0
	e := whatif.New(query.New(query.Config{ProducerLabel: querytest.Label, Budget: rig.Budget, Now: func() time.Time { return now }}))
	shards := []shard.Reader{slowShard{rig.Shards[0], func() {
		passes++
		now = now.Add(3 * time.Second)
	}}}
	for range 5 {
		e.Replacements(shards)
	}
	if passes != 1 {
		t.Errorf("five callers in a row made %d passes", passes)
	}
	now = now.Add(10 * time.Second)
	e.Replacements(shards)
	if passes != 2 {
		t.Errorf("ten seconds later there have been %d passes", passes)
	}
}
