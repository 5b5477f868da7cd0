package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

// Each kind of rule on presence, and the seconds within which it pages for a dead host whose sender can be heard. HOST is the host's name.
var presenceRules = []struct {
	name, expr string
	within     int64
}{
	{"Down", `up{depot="HOST"} == 0`, 45},
	{"FewUp", `sum(up{depot="HOST"}) < 1`, 45},
	{"Dead", `vouch_producer_absent{depot="HOST"}`, 45},
	{"Dark", `max by (depot) (vouch_producer_up{depot="HOST"}) == 0`, 45},
	{"NoData", `absent_over_time(requests{depot="HOST"}[1m])`, 70},
	{"NoRate", `absent(rate(requests{depot="HOST"}[1m]))`, 70},
	{"NotScraped", `time() - timestamp(up{depot="HOST"}) > 60`, 70},
	{"FewScrapes", `count_over_time(up{depot="HOST"}[4m]) < 38 and count_over_time(up{depot="HOST"}[1h]) > 48`, 70},
	{"NoQuorum", `(count(last_over_time(requests{depot="HOST"}[1m])) < 1) or absent_over_time(up{depot="HOST"}[1m])`, 70},
}

// A trouble keeps one sender's pushes out for some time. during is called for each of its seconds that is a multiple of five.
type trouble struct {
	during      func(s *story, since int64)
	stopsOthers bool
}

const (
	troubledOrigin, otherOrigin = 1, 3
	troubleFrom, troubleTo      = 300, 390
)

func refusing(sender holdup.Sender) func(*story, int64) {
	return func(s *story, _ int64) { s.Limits.HeldUp = holdup.ListOf(sender) }
}

func (s *story) stopFor(seconds int64) {
	s.second += seconds
	s.Jump(s.Now() + seconds*1000)
}

var troubles = map[string]trouble{
	"all servers are down, and the sender is slow to try again": {stopsOthers: true, during: func(s *story, since int64) {
		if since == 0 {
			s.stopFor(65)
		}
	}},
	"another shard is lost": {during: func(s *story, since int64) {
		refusing(holdup.Sender{Origin: troubledOrigin, StuckAt: uint32(s.Now()/1000 - since)})(s, since)
	}},
	"its gateway is dead": {during: func(s *story, since int64) {
		refusing(holdup.Sender{Origin: troubledOrigin, StuckAt: uint32(s.Now()/1000 - since), Stranded: true})(s, since)
	}},
	"its team is over its limit": {during: refusing(holdup.Sender{Origin: troubledOrigin})},
	"a gateway is overloaded":    {during: refusing(holdup.Sender{Origin: troubledOrigin, Awaited: true})},
	"all servers restart while it is refused": {stopsOthers: true, during: func(s *story, since int64) {
		refusing(holdup.Sender{Origin: troubledOrigin})(s, since)
		if since == 40 {
			s.stopFor(35)
		}
	}},
}

// Two hosts are behind the troubled sender, and one of them dies in the trouble. So does a host of another sender.
func TestNoTroubleOfTheClusterPagesAHealthyHostOrHidesADeadOne(t *testing.T) {
	for name, trouble := range troubles {
		for _, sharesName := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/members=%t", name, sharesName), func(t *testing.T) { crossTrouble(t, trouble, sharesName) })
		}
	}
}

type crossedHost struct {
	name     string
	instance string
	origin   uint32
	diesAt   int64 // in seconds, or 0
	sent     int64 // likewise
}

// push sends the scrapes that the host has had since its last push.
func (h *crossedHost) push(s *story) {
	for ; h.sent < s.second && (h.diesAt == 0 || h.sent < h.diesAt); h.sent += 5 {
		b := batch.Batch{Producer: h.instance, Kind: batch.Push, Origin: h.origin}
		at := s.Now() - (s.second-h.sent-5)*1000
		add := func(metric string, value int64) {
			b.Samples.Add(labels.FromStrings("__name__", metric, "instance", h.instance, "depot", h.name, "cluster", h.name), []promql.FPoint{{T: at, F: float64(value)}}, nil)
		}
		add("requests", h.sent)
		add("up", 1)
		s.Send(&b)
	}
}

func crossTrouble(t *testing.T, trouble trouble, sharesName bool) {
	hosts := []*crossedHost{
		{name: "healthy", instance: "a", origin: troubledOrigin},
		{name: "behind", instance: "b", origin: troubledOrigin, diesAt: troubleFrom + 20},
		{name: "elsewhere", instance: "c", origin: otherOrigin, diesAt: troubleFrom},
	}
	if sharesName {
		hosts[2].instance = "a"
	}
	var rules []string
	for _, h := range hosts {
		for _, r := range presenceRules {
			rules = append(rules, fmt.Sprintf("alert: %s_%s, expr: '%s'", r.name, h.name, strings.ReplaceAll(r.expr, "HOST", h.name)))
		}
	}
	s := newStory(t, rules...)
	for _, h := range hosts {
		h.sent = -20
		h.push(s)
	}
	for s.second < troubleTo+120 {
		s.until(s.second+5, 5, hostUp)
		troubled := s.second >= troubleFrom && s.second < troubleTo
		for _, h := range hosts {
			if !troubled || h.origin != troubledOrigin {
				h.push(s)
			}
		}
		s.Limits.HeldUp = ""
		if troubled {
			trouble.during(s, s.second-troubleFrom)
		}
	}
	for _, h := range hosts {
		heardFrom := h.diesAt
		if h.origin == troubledOrigin || trouble.stopsOthers || sharesName {
			heardFrom = troubleTo
		}
		for _, r := range presenceRules {
			i := slices.IndexFunc(s.heard, func(told string) bool { return strings.HasPrefix(told, "firing "+r.name+"_"+h.name+" ") })
			var at int64
			if i >= 0 {
				must(fmt.Sscan(s.heard[i][strings.LastIndex(s.heard[i], " "):], &at))
			}
			if h.diesAt == 0 && i >= 0 {
				t.Errorf("%s paged for the healthy host at %d", r.name, at)
			} else if h.diesAt != 0 && (at < h.diesAt || at > heardFrom+r.within) {
				t.Errorf("%s paged at %d for the host %q, which died at %d", r.name, at, h.name, h.diesAt)
			}
		}
	}
}

func TestADeadGatewayPagesAndExcusesOnlyHostsThatFellSilentWithIt(t *testing.T) {
	f := func(silentFrom int64, wantAlerts int, wantPages ...string) {
		t.Run(fmt.Sprint(silentFrom), func(t *testing.T) {
			s := newStory(t, hostDown)
			gone := holdup.Gateway{Name: "g", Missed: time.Minute}
			host := crossedHost{name: "d", instance: "a", origin: troubledOrigin, diesAt: silentFrom}
			for s.second < 180 {
				s.until(s.second+5, 5, hostUp)
				host.push(s)
				if s.second == 105 {
					gone.Heard = uint32(s.Now()/1000 - 5)
					s.Limits.HeldUp = holdup.ListOf(holdup.Sender{Origin: troubledOrigin, StuckAt: gone.Heard, Stranded: true})
				}
			}
			wantTold(t, s.heard, wantPages...)
			if got := gatewayAlerts([]holdup.Gateway{gone}, s.Readers(), ""); len(got) != wantAlerts {
				t.Errorf("the gateway's alerts are %+v", got)
			}
		})
	}
	f(100, 1)
	f(60, 0, "firing Down da at 95")
	f(115, 0, "firing Down da at 150") // It had found another gateway, or only one server misses this one.
}

func TestAGatewayThatDiesWithTheServersExcusesItsHostsAfterwards(t *testing.T) {
	s := newStory(t, hostDown)
	host := crossedHost{name: "d", instance: "a", origin: troubledOrigin, diesAt: 100}
	for s.second < 100 {
		s.until(s.second+5, 5, hostUp)
		host.push(s)
	}
	s.stopFor(60)
	started := uint32(s.Now()/1000 - 2)
	s.until(163, 5, hostUp)
	s.Limits.HeldUp = holdup.ListOf(holdup.Sender{Origin: troubledOrigin, StuckAt: started, Stranded: true})
	s.until(250, 5, hostUp)
	wantTold(t, s.heard)
	s.Limits.HeldUp = ""
	s.until(300, 5, hostUp)
	wantTold(t, s.told, "firing Down da")
}

func TestAGatewayThatGoesRenewsOnlyTheExcuseOfAHostThatWasWaitingForIt(t *testing.T) {
	strandedAt := func(s *story, second int64) holdup.List {
		return holdup.ListOf(holdup.Sender{Origin: troubledOrigin, StuckAt: uint32(s.Now()/1000 - s.second + second), Stranded: true})
	}
	f := func(name string, until int64, heldUp func(*story) holdup.List, wantPages ...string) {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, hostDown)
			host := crossedHost{name: "d", instance: "a", origin: troubledOrigin, diesAt: 100}
			for s.second < until {
				s.until(s.second+5, 5, hostUp)
				host.push(s)
				s.Limits.HeldUp = heldUp(s)
			}
			wantTold(t, s.heard, wantPages...)
		})
	}
	f("it is missed now and then", 280, func(s *story) holdup.List {
		if s.second%20 != 5 {
			return ""
		}
		return strandedAt(s, s.second-3)
	}, "firing Down da at 160")
	f("it is heard now and then", 280, func(s *story) holdup.List {
		if s.second%20 == 0 {
			return ""
		}
		return strandedAt(s, s.second/20*20)
	}, "firing Down da at 170")
	f("servers miss it in turns", 760, func(s *story) holdup.List {
		return strandedAt(s, s.second/20*20-20) + strandedAt(s, s.second/20*20)
	}, "firing Down da at 750")
	f("it dies after a long refusal", 280, func(s *story) (list holdup.List) {
		if s.second <= 205 {
			list = holdup.ListOf(holdup.Sender{Origin: troubledOrigin})
		}
		if s.second >= 205 {
			list += strandedAt(s, 200)
		}
		return list
	})
}
