package fleetapi

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
)

const (
	// lateAfter is how far a live producer's seal may lag. A collector seals every five seconds.
	lateAfter = 7 * time.Second
	// namedLaggards is how many of those who hold the watermark are named.
	namedLaggards = 5
)

// A fleetState is a roster's state, with the incomplete and the late told from the live. The gravest is the lowest.
type fleetState uint8

const (
	absent fleetState = iota
	incomplete
	late
	down
	live
	retired
)

var fleetStateNames = [...]string{absent: "absent", incomplete: "incomplete", late: "late", down: "down", live: "live", retired: "retired"}

func fleetStateOf(m *rosterview.Member, now int64) fleetState {
	switch {
	case m.State == rosterview.Absent:
		return absent
	case m.State == rosterview.Down:
		return down
	case m.Lacking != "":
		return incomplete
	case m.State == rosterview.Retired:
		return retired
	case now-m.Seal > lateAfter.Milliseconds():
		return late
	}
	return live
}

// FleetOverview is the data of /api/v1/fleet/overview. Its size does not grow with the fleet's.
type FleetOverview struct {
	Now    float64  `json:"now"`
	Labels []string `json:"labels"` // that the fleet can be grouped by

	// These cover the producers that pass `match` and `search`.
	FleetGroup
	Laggards   []apiv1.Producer `json:"laggards"` // the late producers, the one at the watermark first
	Groups     []FleetGroup     `json:"groups"`   // the gravest first
	GroupCount int              `json:"group_count"`

	// These must be in a `state` too.
	Producers     []apiv1.Producer `json:"producers"` // the gravest first, and then the furthest behind
	ProducerCount int              `json:"producer_count"`
}

// A FleetGroup counts the producers that have one value for a label.
type FleetGroup struct {
	Value     string         `json:"value,omitempty"`
	States    map[string]int `json:"states"`
	Watermark float64        `json:"watermark"` // the lowest seal of the live and the late, or 0 if there are none
}

type fleetCounts struct {
	counts    [len(fleetStateNames)]int
	watermark int64
	waits     bool // for some producer
}

func (t *fleetCounts) add(m *rosterview.Member, s fleetState) {
	if m.State == rosterview.Live && m.Series > 0 && (!t.waits || m.Seal < t.watermark) {
		t.waits = true
		t.watermark = m.Seal
	}
	t.counts[s]++
}

func (t *fleetCounts) group(value string) FleetGroup {
	g := FleetGroup{Value: value, States: map[string]int{}, Watermark: certificate.Seconds(max(t.watermark, 0))}
	for s, n := range t.counts {
		g.States[fleetStateNames[s]] = n
	}
	return g
}

// A fleetFilter is the part of the fleet that a client wants to see.
type fleetFilter struct {
	by                         string
	matchers                   []*labels.Matcher
	timer                      *meter.Timer // for the matchers, or nil
	search                     string
	states                     []string
	offset, groupOffset, limit int
}

func (v fleetFilter) admits(m *rosterview.Member) bool {
	return strings.Contains(m.ID, v.search) && v.timer.Tick() && engine.Matches(v.matchers, m.Labels)
}

type memberState struct {
	*rosterview.Member
	fleetState fleetState
}

// overview takes members in the order of their IDs.
func (v fleetFilter) overview(members []rosterview.Member, now int64) FleetOverview {
	var (
		whole            fleetCounts
		groups           = map[string]*fleetCounts{}
		names            = map[string]bool{}
		listed, laggards []memberState
	)
	for i := range members {
		m := memberState{&members[i], fleetStateOf(&members[i], now)}
		m.Labels.Range(func(l labels.Label) { names[l.Name] = true })
		if !v.admits(m.Member) {
			continue
		}
		whole.add(m.Member, m.fleetState)
		if v.by != "" {
			value := m.Labels.Get(v.by)
			if groups[value] == nil {
				groups[value] = &fleetCounts{}
			}
			groups[value].add(m.Member, m.fleetState)
		}
		if m.fleetState == late {
			laggards = append(laggards, m)
		}
		if len(v.states) == 0 || slices.Contains(v.states, fleetStateNames[m.fleetState]) {
			listed = append(listed, m)
		}
	}
	delete(names, model.MetricNameLabel)
	return FleetOverview{
		Now: certificate.Seconds(now), Labels: append([]string{}, slices.Sorted(maps.Keys(names))...),
		FleetGroup: whole.group(""), Laggards: gravestProducers(laggards, 0, namedLaggards),
		Groups: gravestGroups(groups, v.groupOffset, v.limit), GroupCount: len(groups),
		Producers: gravestProducers(listed, v.offset, v.limit), ProducerCount: len(listed),
	}
}

// gravestProducers leaves the live in order, or they would change places at every seal.
func gravestProducers(all []memberState, offset, limit int) []apiv1.Producer {
	slices.SortStableFunc(all, func(a, b memberState) int {
		if a.fleetState == b.fleetState && a.fleetState != live {
			return cmp.Compare(a.Seal, b.Seal)
		}
		return cmp.Compare(a.fleetState, b.fleetState)
	})
	shown := []apiv1.Producer{}
	for _, m := range call.Page(all, offset, limit) {
		shown = append(shown, describeProducer(m.Member, fleetStateNames[m.fleetState]))
	}
	return shown
}

func gravestGroups(groups map[string]*fleetCounts, offset, limit int) []FleetGroup {
	type named struct {
		value string
		*fleetCounts
	}
	all := make([]named, 0, len(groups))
	for value, t := range groups {
		all = append(all, named{value, t})
	}
	slices.SortFunc(all, func(a, b named) int {
		return cmp.Or(slices.Compare(b.counts[:live], a.counts[:live]), cmp.Compare(a.value, b.value))
	})
	shown := []FleetGroup{}
	for _, g := range call.Page(all, offset, limit) {
		shown = append(shown, g.group(g.value))
	}
	return shown
}

func fleetOverview(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
	p := c.Params()
	if _, err := call.ChargeParse(ctx, "match", p.Get("match")); err != nil {
		return err
	}
	v := fleetFilter{
		by: p.Get("by"), matchers: call.Param(&p, "match", nil, engine.ParseSelector), search: p.Get("search"), states: p.Values["state"],
		offset: call.Param(&p, "offset", 0, call.ParseLimit), groupOffset: call.Param(&p, "group_offset", 0, call.ParseLimit), limit: call.PageSize(&p),
	}
	for _, state := range v.states {
		if !slices.Contains(fleetStateNames[:], state) {
			p.Reject("state", "%q is not one of %q", state, fleetStateNames)
		}
	}
	if p.Err != nil {
		return p.Err
	}
	members, err := b.Producers(ctx, c)
	if err != nil {
		return err
	}
	if meter.MayBeSlow(v.matchers) {
		v.timer = meter.NewTimer(ctx)
	}
	overview := v.overview(members, b.Clock.Now().UnixMilli())
	if err := v.timer.Err(); err != nil {
		return err
	}
	return c.SendData(overview)
}
