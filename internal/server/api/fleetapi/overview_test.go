package fleetapi

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/rosterview"
	"vouch/internal/server/api/apitest"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
)

const overviewAt = 1_000_000_000

// largeFleet has 40,000 hosts in 400 depots. Depot 7 is dark, and three hosts elsewhere are in trouble.
func largeFleet() []rosterview.Member {
	members := make([]rosterview.Member, 40_000)
	for i := range members {
		id := fmt.Sprintf("host-%05d", i)
		members[i] = rosterview.Member{ID: id, State: rosterview.Live, Seal: overviewAt - 3000, Series: 200,
			Labels: labels.FromStrings("instance", id, "depot", fmt.Sprintf("d%03d", i/100), "job", "node")}
		if i/100 == 7 {
			members[i].State, members[i].Seal = rosterview.Absent, overviewAt-60_000
		}
	}
	members[20_000].Seal, members[30_000].Seal = overviewAt-8000, overviewAt-9000
	members[5].State, members[5].Seal = rosterview.Down, 1
	return members
}

func TestFleetOverviewPutsTroubleFirstAndStaysSmall(t *testing.T) {
	ids := func(producers []apiv1.Producer) (all []string) {
		for _, p := range producers {
			all = append(all, p.ID+" "+p.State)
		}
		return all
	}
	members := largeFleet()
	o := fleetFilter{by: "depot", offset: 99, limit: 5}.overview(members, overviewAt)
	if s := o.States; s["live"] != 39_897 || s["late"] != 2 || s["absent"] != 100 || s["down"] != 1 || o.Watermark != o.Now-9 {
		t.Errorf("the whole is %+v", o.FleetGroup)
	}
	if got := ids(o.Laggards); !slices.Equal(got, []string{"host-30000 late", "host-20000 late"}) {
		t.Errorf("the watermark is held by %q", got)
	}
	if got := ids(o.Producers); !slices.Equal(got, []string{"host-00799 absent", "host-30000 late", "host-20000 late", "host-00005 down", "host-00000 live"}) {
		t.Errorf("the page has %q", got)
	}
	if g := o.Groups; o.GroupCount != 400 || g[0].Value != "d007" || g[0].Watermark != 0 || g[1].Value != "d200" || g[3].Value != "d000" {
		t.Errorf("%d groups begin with %+v", o.GroupCount, g)
	}

	dark := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "depot", "d00[07]")}
	o = fleetFilter{matchers: dark, search: "5", states: []string{"down"}, limit: 5}.overview(members, overviewAt)
	if o.States["absent"] != 19 || o.States["live"] != 18 || o.ProducerCount != 1 || len(o.Laggards) != 0 {
		t.Errorf("filtered, it is %+v", o)
	}

	text, err := json.Marshal(fleetFilter{by: "instance", limit: call.DefaultPage}.overview(members, overviewAt))
	if err != nil || len(text) > 20_000 {
		t.Errorf("a group for each host takes %d bytes, %v", len(text), err)
	}
}

func BenchmarkFleetOverview(b *testing.B) {
	members := largeFleet()
	for _, by := range []string{"depot", "instance"} {
		b.Run(by, func(b *testing.B) {
			for b.Loop() {
				fleetFilter{by: by, limit: call.DefaultPage}.overview(members, overviewAt)
			}
		})
	}
}

func TestAReportOfTinyItemsIsRefusedBeforeItIsDecoded(t *testing.T) {
	for _, item := range []string{"{}", "null"} {
		list := "[" + strings.Repeat(item+",", 400_000) + item + "]"
		apitest.RefusesEarly(t, "a report", []byte(list), new(handler).hearScrapeErrors)
	}
}

func TestTheFleetIsChargedForItsEscapes(t *testing.T) {
	apitest.ChargesEscapes(t, map[string]func(context.Context, *call.Call, *dispatch.Backend) error{"fleet": fleet, "overview": fleetOverview})
}
