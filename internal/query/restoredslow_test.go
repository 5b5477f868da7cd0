package query_test

import "testing"

func TestAQueueThatStillSendsItsBacklogAfterARestoreKeepsItsSeries(t *testing.T) {
	const slow = `x{instance="a",k="2"} 10`
	s := restoredScene(t, keptSeries+"\n"+slow, 130)
	for n := range 3 {
		s.until(135 + 40*n)
		s.send(&sender{}, 105+5*n, slow)
	}
	s.until(250)
	s.want(`sum(x)`, 245, `incomplete; a absent {k="2"}`)
}

func TestASlowSeriesWithOneSampleInTheBackupIsCleanFromItsSecond(t *testing.T) {
	const slow = `slow{instance="a"} 10`
	s := newScene(t)
	s.senders["quick"] = &sender{series: keptSeries, every: 5}
	s.until(20)
	s.send(&sender{}, 20, slow)
	s.until(32)
	s.ShardOf("a").Restored(fromStart(34))
	s.Jump(fromStart(34))
	s.until(140)
	s.send(&sender{}, 140, slow)
	s.until(200)
	s.want(`sum(slow)`, 195, "10")
}
