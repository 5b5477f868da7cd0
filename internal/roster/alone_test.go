package roster

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// A pairedTarget is scraped every 10 s. Replica 2 is 4 s after replica 1.
type pairedTarget struct {
	*queuedShard
	series []labels.Labels
	limits Limits
}

func newPairedTarget() *pairedTarget {
	target := &pairedTarget{queuedShard: newQueuedShard(), limits: DefaultLimits()}
	target.limits.Late = time.Hour
	target.series = []labels.Labels{labels.FromStrings("__name__", "up", "instance", "h"), labels.FromStrings("__name__", "x", "instance", "h")}
	return target
}

func (s *pairedTarget) send(replica batch.HAReplica, at int64) batch.Verdict {
	b := batch.Batch{Producer: "h", HAReplica: replica}
	for _, l := range s.series {
		b.Samples.Add(l, []promql.FPoint{{T: at, F: 1}}, nil)
	}
	_, v, _ := s.Admit(&b)
	return v
}

func (s *pairedTarget) scrape(minutes int, replicas ...batch.HAReplica) {
	for range 30 * minutes {
		s.Begin(s.position+1, max(start, s.clock+2000))
		s.Tick(s.limits, false)
		for _, replica := range replicas {
			if s.clock%10_000 == int64(replica-1)*4000 {
				s.send(replica, s.clock)
			}
		}
		s.Publish()
	}
}

func TestASpliceGoesOnceOneSenderIsLeft(t *testing.T) {
	s := newPairedTarget()
	s.scrape(10, 1, 2)
	s.scrape(80, 2)
	s.series = append(s.series, labels.FromStrings("__name__", "new", "instance", "h"))
	s.scrape(1, 2)
	restored, err := Restore("instance", s.Checkpoint())
	if err != nil {
		t.Fatal(err)
	}
	s.open(restored)
	if p := s.producers[0]; p.splice != nil || len(p.senders) != 1 {
		t.Fatalf("it still has %d lanes, or a splice", len(p.senders))
	}
	checkOwners := func() {
		t.Helper()
		x, fresh := s.Owners(s.series[1]), s.Owners(s.series[2])
		if x.At(start) != "replica-00000001" || x.At(s.clock) != "replica-00000002" || fresh.At(s.clock) != "replica-00000002" {
			t.Errorf("x was %s's and is %s's, and the new series is %s's", x.At(start), x.At(s.clock), fresh.At(s.clock))
		}
	}
	checkOwners()

	s.Begin(s.position+1, s.clock)
	s.Tick(DefaultLimits(), false)
	shown := len(s.saved[s.series[1]])
	s.series = s.series[:2]
	s.send(2, start+64_000)
	if now := len(s.saved[s.series[1]]); now != shown {
		t.Errorf("a replay of a scrape that the other had supplied has made %d samples of %d", now, shown)
	}
	s.series = s.series[:3]
	s.scrape(1, 1, 2)
	checkOwners()
	if now := len(s.saved[s.series[1]]); now != shown+6 {
		t.Errorf("a minute of the pair has added %d samples", now-shown)
	}
}

func TestAFailoverAfterAnOlderLogChangesTheOwner(t *testing.T) {
	s := newPairedTarget()
	s.ExpectOlder(true)
	s.scrape(2, 1, 2)
	s.ExpectOlder(false)
	s.scrape(3, 2)
	if x := s.Owners(s.series[1]); x.At(start) != "replica-00000001" || x.At(s.clock) != "replica-00000002" {
		t.Errorf("x was %s's and is %s's", x.At(start), x.At(s.clock))
	}
}

func TestAFullServerTakesNoFurtherReplicaUntilItIsNeeded(t *testing.T) {
	s := newPairedTarget()
	s.scrape(1, 1)
	s.limits.Pressure = PressureCritical
	s.scrape(1, 1)
	if v := s.send(2, s.clock); v.Refused != 2 || !strings.Contains(v.Detail, "--memory") {
		t.Errorf("a standby gets %+v", v)
	}
	s.scrape(1)
	if v := s.send(2, s.clock); v.Refused != 0 {
		t.Errorf("once the other is silent, it gets %+v", v)
	}
}

func TestAFullServerTakesKnownSeriesFromAFurtherReplica(t *testing.T) {
	s := newPairedTarget()
	s.scrape(1, 1)
	s.limits.Pressure = PressureCritical
	s.scrape(1, 1)
	var symptom error
	if v := s.send(2, s.clock); v.Refused > 0 {
		symptom = errors.New(v.Detail)
	}
	testkit.KnownIssue(t, "a-full-server-refuses-a-further-replica", symptom)
}
