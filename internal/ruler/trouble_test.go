package ruler

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

func (s *story) pushFrom(origin uint32, host string, t int64) {
	b := batch.Batch{Producer: host, Kind: batch.Push, Origin: origin}
	b.Samples.Add(labels.FromStrings("__name__", "up", "instance", host), []promql.FPoint{{T: t, F: 1}}, nil)
	s.Send(&b)
}

func TestOnlyTheHostsThatWaitBehindARefusedPushAreSparedAPage(t *testing.T) {
	const stuck, free = 1, 3
	s := newStory(t, hostDown, hostDead)
	for second := int64(5); second <= 300; second += 5 {
		s.until(second, 5, hostUp)
		if second <= 50 {
			s.pushFrom(stuck, "earlier", s.Now())
		}
		if second <= 70 {
			s.pushFrom(stuck, "waiting", s.Now())
			s.pushFrom(free, "elsewhere", s.Now())
		}
		switch second {
		case 75:
			s.Limits.HeldUp = holdup.ListOf(holdup.Sender{Origin: stuck, StuckAt: uint32(s.Now() / 1000)})
		case 200:
			s.Limits.HeldUp = ""
		}
	}
	wantTold(t, s.heard, "firing Dead earlier at 75", "firing Down earlier at 86", "firing Dead elsewhere at 95", "firing Down elsewhere at 105",
		"firing Down waiting at 230", "firing Dead waiting at 230")
}

func TestASenderThatCatchesUpAfterOurOutageIsNotDead(t *testing.T) {
	f := func(outage, scrapesPerTurn int64, wantNamed bool) {
		t.Run("", func(t *testing.T) {
			s := newStory(t, hostDown, hostDead)
			sent, named := s.Now(), false
			for turn := range 100 {
				if turn == 12 {
					s.second += outage
					s.Jump(s.Now() + outage*1000)
				}
				s.until(s.second+5, 5, hostUp)
				for n := int64(0); n < scrapesPerTurn && sent < s.Now(); n++ {
					sent += (5 * time.Second).Milliseconds()
					s.pushFrom(1, "slow", sent)
				}
				answer, _ := s.Ask(`up{instance="slow"}`, querytest.At(s.Now()))
				named = named || answer.Certificate.Producers.AbsentCount > 0
			}
			wantTold(t, s.heard)
			if named != wantNamed {
				t.Errorf("after %d s, at %d times its rate, it was named: %t", outage, scrapesPerTurn, named)
			}
		})
	}
	f(100, 2, false)
	f(100, 1, true) // Answers cannot wait for one that gains nothing,
	f(400, 2, true) // nor for long.
}

// The refusals never end. A rule that can match the refused hosts waits three minutes for them, and no other rule waits at all.
func TestAHostThatDiesWhileManyAreRefusedPages(t *testing.T) {
	for name, isCollected := range map[string]bool{"collected": true, "pushed": false} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, hostDown, hostDead, `alert: Own, expr: 'up{depot="d"} == 0'`)
			send := s.Push
			named := "firing Dead dead at 125"
			if isCollected {
				send = s.Collect
				named = "firing Dead dead at 115"
			}
			for second := int64(5); second <= 400; second += 5 {
				s.until(second, 5, hostUp)
				if second <= 100 {
					send(querytest.Series(t, s.Now(), 0, `up{instance="ead",depot="d"} 1`)...)
				}
				for i := range 20 {
					host := fmt.Sprint("refused", i)
					if second <= 60 {
						send(querytest.Series(t, s.Now(), 0, fmt.Sprintf(`up{instance=%q} 1`, host))...)
					} else if second == 65 {
						s.Limits.HeldUp += holdup.ListOf(holdup.Sender{Producer: holdup.HashOf(host), Awaited: true})
					}
				}
			}
			wantTold(t, s.heard, named, "firing Own dead at 135", "firing Down dead at 256")
		})
	}
}
