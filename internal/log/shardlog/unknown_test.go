package shardlog

import (
	"encoding/json"
	"errors"
	"testing"

	"vouch/internal/log/consensus"
	"vouch/internal/log/placement"
	"vouch/internal/wire/format"
)

func TestAMemberStopsAtAPlacementThatItDoesNotKnowAndAgainAtEachStart(t *testing.T) {
	t.Parallel()
	ctx, configs := testContext(t), testConfigs(t, 3, "s")
	logs := openAll(t, configs)
	next := struct {
		placement.Map
		Future bool
	}{logs[0].Placement(), true}
	next.Version++
	data, err := json.Marshal(next)
	must(t, err)
	go logs[0].propose(ctx, consensus.PlacementStream, consensus.Proposal{Kind: consensus.AppendAt, Position: next.Version, Data: data})
	for range 2 {
		stopped := make(chan *Log, len(logs))
		for _, l := range logs {
			go func() {
				select {
				case <-l.Superseded():
					stopped <- l
				case <-l.life.Done():
				}
			}()
		}
		select {
		case l := <-stopped:
			if err := l.Err(); !errors.Is(err, format.ErrNewer) {
				t.Fatalf("%s stops with %v", l.cfg.Name, err)
			}
		case <-ctx.Done():
			t.Fatal("no member has stopped")
		}
		for _, l := range logs {
			l.Close()
			if l.Placement().Version == next.Version {
				t.Errorf("%s has taken a part of the placement", l.cfg.Name)
			}
		}
		logs = logs[:0]
		for _, cfg := range configs {
			l, err := Open(ctx, cfg)
			if errors.Is(err, format.ErrNewer) {
				return
			}
			must(t, err)
			t.Cleanup(func() { l.Close() })
			logs = append(logs, l)
		}
	}
}
