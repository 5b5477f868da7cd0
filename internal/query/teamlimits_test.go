package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/roster"
	"vouch/internal/roster/quota"
	"vouch/internal/wire/batch"
)

// overLimit has the shards refuse a selector's new series, as they do for a team that is at its --max-series.
func (s *scene) overLimit(selector string) {
	s.Limits.Quotas = quota.Encode(quota.Basis{}, []quota.Quota{{Kind: quota.Team, Selector: selector, Why: "it has too many"}})
}

func TestOneTeamsRefusedSeriesNameNobodyInAnothersAnswer(t *testing.T) {
	s := newScene(t)
	shared := &sender{series: "pod{instance='a',namespace='b'} 1", every: 5}
	s.senders["shared"] = shared
	s.overLimit(`{namespace=~"ci-.*"}`)
	s.until(30)
	shared.series += "\npod{instance='a',namespace='ci-first'} 1"
	s.until(50)
	s.wantNamed(`count(pod{namespace=~"ci-.*"})`, 45, true)
	s.want(`count(pod{namespace="b"})`, 45, "1")
	var builds strings.Builder
	for build := range 3000 {
		fmt.Fprintf(&builds, "\npod{instance='a',namespace='ci-%d',name='%d'} 1", build/10, build)
	}
	shared.series += builds.String()
	s.until(65)
	var many strings.Builder
	for label := range 200 {
		fmt.Fprintf(&many, "a%d='v',", label)
	}
	shared.series += "\npod{" + many.String() + "instance='a',namespace='ci-wide'} 1"
	s.until(80)
	for range 2 {
		for _, at := range []int{60, 75} {
			s.wantNamed(`count(pod{namespace="b"})`, at, false)
			s.wantNamed(`count(pod{namespace=~"b.*"})`, at, false)
			for _, lacking := range []string{``, `namespace="ci-7"`, `namespace=~"c.*"`, `namespace!="b"`} {
				s.wantNamed(`count(pod{`+lacking+`})`, at, true)
			}
		}
		s.Checkpoint()
		s.Restart()
	}
}

func TestASeriesThatHasEndedDoesNotComeBackBeyondItsTeamsLimit(t *testing.T) {
	const series = "x{instance='a',namespace='b'} "
	s, pusher := newScene(t), &sender{}
	s.until(10)
	s.send(pusher, 5, series+"1")
	s.send(pusher, 10, series+"stale")
	s.until(400) // Until its marker is known to be no failure's, it keeps its room.
	s.overLimit(`{namespace="b"}`)
	s.until(420)
	if s.send(pusher, 415, "y{instance='a',namespace='b'} 1") == 0 {
		t.Fatal("a new series is taken")
	}
	if s.send(pusher, 420, series+"1") == 0 {
		t.Error("the series is open again")
	}
	if s.send(pusher, 5, series+"1")+s.send(pusher, 7, series+"1") > 0 {
		t.Error("a sample from before its end is refused")
	}
	s.until(440)
	s.wantNamed(`sum(x)`, 420, true)
}

func TestATeamAtItsLimitKeepsTheRoomOfSeriesThatFailOrEndBriefly(t *testing.T) {
	const up, x = "up{instance='a',job='j',namespace='b'} ", "\nx{instance='a',job='j',namespace='b'} "
	s, pusher := newScene(t), &sender{}
	for at := 5; at <= 200; at += 5 {
		if at != 55 { // That one follows the marker at once.
			s.until(at + 5)
		}
		scrape := up + "1" + x + "1"
		if at == 50 {
			scrape = up + "1" + x + "stale"
		} else if at == 100 {
			scrape = up + "0" + x + "stale"
		} else if 100 < at && at < 180 {
			scrape = up + "0"
		}
		if s.send(pusher, at, scrape) > 0 {
			t.Fatalf("the scrape at %d is refused", at)
		}
		s.overLimit(`{namespace="b"}`)
	}
}

func TestNoTeamsUseUpAProducersLimitsAndAllTogetherAboutDoubleThem(t *testing.T) {
	for name, limit := range map[string]func(*roster.Limits){
		"series": func(l *roster.Limits) { l.MaxSeries = 10 },
		"labels": func(l *roster.Limits) { l.MaxLabelBytes = 1100 },
	} {
		t.Run(name, func(t *testing.T) {
			s, pusher := newScene(t), &sender{}
			limit(&s.Limits)
			s.Limits.Quotas = quota.EncodeWithTeams(quota.Basis{}, nil, []string{`{namespace="a"}`, `{namespace="b"}`, `{namespace="c"}`})
			s.until(10)
			s.Limits.Quotas = quota.Encode(quota.Basis{}, nil)
			var taken []int
			for _, team := range []string{"a", "b", "c", "a"} {
				var text strings.Builder
				for i := range 30 {
					fmt.Fprintf(&text, "x{instance='a',namespace='%s',n='%d%02d'} 1\n", team, len(taken), i)
				}
				taken = append(taken, 30-s.send(pusher, 10, strings.TrimSpace(text.String())))
				s.Checkpoint()
				s.Restart()
			}
			if !slices.Equal(taken, []int{10, 10, 1, 0}) {
				t.Errorf("the teams got %v series in turn", taken)
			}
		})
	}
}

func TestATeamCannotUseUpTheLimitOfAnothersHost(t *testing.T) {
	s, pusher := newScene(t), &sender{}
	s.Limits.MaxLabelBytes = 1100
	s.Limits.Quotas = quota.EncodeWithTeams(quota.Basis{}, nil, []string{`{namespace="a"}`, `{namespace="b"}`})
	s.until(10)
	for n, team := range []string{"a", "b"} {
		taken := 0
		for port := range 200 {
			taken += 1 - s.send(pusher, 10, fmt.Sprintf("x{instance='h:%d',namespace='%s'} 1", 1000*n+port, team))
		}
		if taken == 0 || taken > 100 {
			t.Errorf("%s gets %d series", team, taken)
		}
		s.Checkpoint()
		s.Restart()
	}
}

func TestATeamsPushgatewayFailsOnlyItsOwnTeamsSeries(t *testing.T) {
	for _, c := range []struct {
		ups, outcome string
		named        bool
	}{{"a", "0", true}, {"a", "1", false}, {"b", "0", false}, {"nobody", "0", false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newScene(t)
			s.Limits.Quotas = quota.EncodeWithTeams(quota.Basis{}, nil, []string{`{namespace="a"}`, `{namespace="b"}`})
			push := func(confined bool, at int, text string) {
				series := querytest.Series(t, fromStart(at)-123, 0, text)[0]
				b := batch.Batch{Producer: series.Metric.Get("instance"), Confined: confined}
				b.Samples.Add(series.Metric, series.Floats, nil)
				s.Send(&b)
			}
			for at := 5; at <= 100; at += 5 {
				s.until(at)
				value, up := "1", "1"
				if at >= 60 {
					value, up = "stale", c.outcome
				}
				if at <= 60 {
					push(true, at, "x{instance='worker',namespace='a'} "+value)
					push(true, at, "y{instance='host',namespace='nobody'} "+value)
					push(false, at, "y{instance='stranger'} "+value)
				}
				push(true, at, "up{instance='gateway',namespace='"+c.ups+"'} "+up)
				s.MatchFailures()
			}
			s.wantNamed(`sum(x)`, 90, c.named)
			s.wantNamed(`sum(y)`, 90, false)
		})
	}
}

func TestOneTeamsSeriesDoNotEndAnothersSilentUp(t *testing.T) {
	for goesOn, named := range map[string]bool{"a": true, "b": false} {
		t.Run(goesOn, func(t *testing.T) {
			s := newScene(t)
			s.Limits.Quotas = quota.EncodeWithTeams(quota.Basis{}, nil, []string{`{namespace="a"}`, `{namespace="b"}`})
			for at := 15; at <= 600; at += 15 {
				s.until(at)
				text := "x{instance='a',job='j',namespace='" + goesOn + "'} 1"
				if at <= 60 {
					text += "\nup{instance='a',job='j',namespace='b'} 1"
				}
				b := batch.Batch{Producer: "a", Confined: true}
				for _, series := range querytest.Series(t, fromStart(at), 0, text) {
					b.Samples.Add(series.Metric, series.Floats, nil)
				}
				s.Send(&b)
			}
			s.wantNamed(`up`, 580, named)
		})
	}
}
