package ruler

import (
	"fmt"
	"testing"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/wire/batch"
)

func TestATargetThatHasOnlyBeenImportedPagesNobodyAfterARestore(t *testing.T) {
	s := newStory(t, hostDown, hostDead, depotDark)
	s.until(60, 10, hostUp)
	for _, old := range querytest.Series(t, s.Now()-600_000, 15*time.Second, `up{instance="gone",depot="e"} 1x5`+"\n"+`up{instance="h",depot="d",job="old"} 1x5`) {
		b := batch.Batch{Producer: old.Metric.Get("instance"), Imported: true}
		b.Samples.Add(old.Metric, old.Floats, nil)
		s.Send(&b)
	}
	for ; s.second < 100; s.second += 10 { // The backup has yet to decide these steps.
		s.Advance(10 * time.Second)
		s.Push(querytest.Series(t, s.Now(), 0, hostUp)...)
	}
	s.second += 60
	for _, shard := range s.Shards {
		shard.Restored(s.Now() + 60_000)
	}
	s.Jump(s.Now() + 60_000)
	s.Restart()
	s.until(400, 10, hostUp)
	wantTold(t, s.heard)
}

func TestTimeThatARestoreHasLostIsNoOutageOfTheServers(t *testing.T) {
	for _, dated := range []bool{true, false} {
		t.Run(fmt.Sprint("the first record has a time: ", dated), func(t *testing.T) {
			s := newStory(t, `alert: Down, expr: 'label_replace(vouch_server_up, "instance", "$1", "server", "(.*)") == 0', for: 2m`)
			members := []string{"dead", "first", "left", "slow"}
			s.cfg.Members = func() []string { return members }
			run := func(until int64, servers ...string) {
				for s.second < until {
					for _, name := range servers {
						s.record(alert.Record{Server: name, Able: true, Members: members})
					}
					s.until(s.second+1, 0, "")
				}
			}
			run(10, members...)
			run(200, "first", "left", "slow")

			members = append(members, "new")
			s.second += 600
			s.Jump(s.Now() + 600_000)
			s.breaks = []uint64{s.ledger.Position}
			if !dated {
				s.apply(shardlog.Entry{Position: s.ledger.Position + 1, Data: statelog.EncodeQuickly(&entry{})})
			}
			run(820, "first")
			must(0, s.Ruler.load(statelog.EncodeQuickly(s.ledger)))
			run(1000, "first", "new", "slow")
			wantTold(t, s.heard, "firing Down dead at 135", "firing Down left at 925")
		})
	}
}

func TestAServerThatWasNeverHeardStaysDownThroughARecovery(t *testing.T) {
	s := newStory(t, `alert: Down, expr: 'label_replace(vouch_server_up, "instance", "$1", "server", "(.*)") == 0', for: 2m`)
	members := []string{"dead", "first"}
	s.cfg.Members = func() []string { return members }
	for s.second < 400 {
		if s.second == 200 {
			s.second += 30
			s.Jump(s.Now() + 30_000)
			s.breaks = []uint64{s.ledger.Position}
		}
		s.record(alert.Record{Server: "first", Able: true, Members: members})
		s.until(s.second+1, 0, "")
	}
	wantTold(t, s.heard, "firing Down dead at 125")
}

// The alert has fired again since the backup, and is still true. Its host has yet to reach the restored cluster.
func TestARestoreResolvesNoAlertOfAHostThatHasYetToSendAgain(t *testing.T) {
	s := newStory(t, `alert: Hot, expr: load > 0`, `alert: Always, expr: vector(1)`)
	s.record(alert.Record{Members: []string{"a"}})
	s.until(30, 5, `load{instance="h"} 1`)
	s.until(60, 5, `load{instance="h"} 0`)
	s.second += 30
	for _, shard := range s.Shards {
		shard.Restored(s.Now() + 30_000)
	}
	s.Jump(s.Now() + 30_000)
	s.Restart()
	s.breaks = []uint64{s.ledger.Position}
	s.record(alert.Record{})
	s.until(135, 0, "")
	if _, state := s.named("Hot"); len(s.ledger.Ended) != 1 || !state.Withheld {
		t.Fatalf("%d alerts have ended, and the rule's state is %+v", len(s.ledger.Ended), state)
	}
	for _, a := range s.firstPost() {
		if a.Name() == "Hot" {
			t.Errorf("nothing is known of the host, and the backup's resolution of %v is sent", a.Labels)
		}
	}
	s.until(200, 5, `load{instance="h"} 0`)
	if alerts := s.firstPost(); len(alerts) != 1 || !alerts[0].ResolvedAt(time.UnixMilli(s.Now())) {
		t.Errorf("the host is back and cool, and the post is %v", alerts)
	}
}

// The marker of the old series was acknowledged after the backup. Its last value is still in the lookback beside its successor's.
func TestASeriesWhoseMarkerARestoreHasLostPagesNobody(t *testing.T) {
	s := newStory(t, `alert: Two, expr: 'count(leader == 1) > 1'`, `alert: Much, expr: 'sum(leader) > 1.5'`, `alert: Some, expr: 'sum(leader) * sum(load) > 0'`)
	s.until(100, 5, `leader{instance="h",name="old"} 1`+"\n"+`load{instance="h"} 0`)
	s.second += 30
	for _, shard := range s.Shards {
		shard.Restored(s.Now() + 30_000)
	}
	s.Jump(s.Now() + 30_000)
	s.Restart()
	s.until(250, 5, `leader{instance="h",name="new"} 1`+"\n"+`load{instance="h"} 0`)
	s.until(600, 5, `leader{instance="h",name="new"} 1`+"\n"+`load{instance="h"} 1`)
	wantTold(t, s.heard, "firing Some at 255")
}
