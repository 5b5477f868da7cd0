package roster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/roster/member"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/quota"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

const (
	// maxSeriesBytes bounds the labels of one series.
	maxSeriesBytes = 16 << 10
	// maxLabels bounds their number, since comparing two series takes time by its square.
	maxLabels = 256
	// seriesOverhead is what a series is charged besides its labels.
	seriesOverhead = 64
	// retiredLabelBytes is the most that a retired producer keeps in memory for long. It is some twenty ordinary hosts' worth.
	retiredLabelBytes = 1 << 20
)

// Limits are the limits that a shard applies. They reach it through the log, so replicas agree.
type Limits struct {
	Overdue time.Duration // this long after a sample was due, it is no longer waited for
	Down    time.Duration // for this long, what is missing counts against coverage
	Retire  time.Duration // silent for this long, a producer is no longer named
	ByLabel string        `json:",omitempty"` // other values of those three, between semicolons; see CheckByLabel

	// Members names the labels that tell apart the sources of one producer, and Hosts those that do so too for the producer "".
	Members, Hosts member.Labels

	Wait  time.Duration // summaries wait for a sender whose usual delay is up to this
	Late  time.Duration // the oldest sample that is taken
	Ahead time.Duration // the newest
	Keep  time.Duration // how long samples are kept, and so absences; 0 for ever

	MaxSeries     int // of one producer, that have not ended
	MaxLabelBytes int // of one host's producers, in all the series that the roster has

	Pressure  Pressure    `json:",omitempty"` // on the server that ticks
	FullHosts FullHosts   `json:",omitzero"`  // likewise
	HeldUp    holdup.List `json:",omitempty"` // by that server, or by the word of its gateways
	Quotas    quota.List  `json:",omitempty"` // of that server
}

// Pressure is how short of memory a server is. The worst of a shard's owners counts.
type Pressure uint8

// The pressures.
const (
	PressureNone     Pressure = iota
	PressureHigh              // ended series are forgotten early
	PressureCritical          // and everybody's new ones are refused
)

// pressureLife is how long one tick's pressure lasts.
const pressureLife = 5000

func (r *Roster) under(p Pressure) bool { return r.clock < r.pressedUntil[p] }

// DefaultLimits are those of the public interface.
func DefaultLimits() Limits {
	return Limits{Overdue: 10 * time.Second, Down: 15 * time.Minute, Retire: 24 * time.Hour, Wait: 45 * time.Second,
		Late: 24 * time.Hour, Ahead: time.Minute, MaxSeries: 200_000, MaxLabelBytes: 64 << 20,
		Members: member.Default, Hosts: member.DefaultHosts}
}

// An override gives other times to the producers that have a series which its selector matches.
type override struct {
	matchers []*labels.Matcher
	rosterview.Times
}

// CheckByLabel says what is wrong with ByLabel, whose settings are like
//
//	{job="batch"} overdue=2m down-after=1h retire-after=2h
func (l Limits) CheckByLabel() error {
	_, err := l.overrides()
	return err
}

// overrides ends with one that matches everything.
func (l Limits) overrides() (all []override, err error) {
	usual := l.times()
	for line := range strings.FieldsFuncSeq(l.ByLabel, func(r rune) bool { return r == ';' }) {
		o, bad := parseOverride(strings.TrimSpace(line), usual)
		if bad != nil {
			err = fmt.Errorf(`%q: %w; write it like '{job="batch"} overdue=2m down-after=1h retire-after=2h'`, strings.TrimSpace(line), bad)
			continue
		}
		all = append(all, o)
	}
	return append(all, override{Times: usual}), err
}

func parseOverride(line string, usual rosterview.Times) (o override, err error) {
	end := strings.LastIndex(line, "}") + 1
	if o.matchers, err = parser.NewParser(parser.Options{}).ParseMetricSelector(line[:end]); err != nil {
		return o, err
	}
	o.Times = usual
	fields := map[string]*time.Duration{"overdue": &o.Overdue, "down-after": &o.Down, "retire-after": &o.Retire}
	for setting := range strings.FieldsSeq(line[end:]) {
		name, text, _ := strings.Cut(setting, "=")
		d, err := model.ParseDuration(text)
		if fields[name] == nil || err != nil {
			return o, fmt.Errorf("%q is not one of the three times", setting)
		}
		*fields[name] = time.Duration(d)
	}
	if o.Overdue <= 0 || o.Down < o.Overdue || o.Retire < o.Down {
		return o, errors.New("overdue must be more than 0, down-after at least that, and retire-after at least that")
	}
	return o, nil
}

// setLimits gives every producer its times anew if those may have changed.
func (r *Roster) setLimits(l Limits) {
	old := r.limits
	r.limits = l
	r.tellLanes()
	sameMembers := l.Members == old.Members && l.Hosts == old.Hosts
	if r.overrides != nil && sameMembers && l.ByLabel == old.ByLabel && l.times() == old.times() {
		return
	}
	r.overrides, _ = l.overrides() // A server does not start with a bad one.
	for _, p := range r.producers {
		r.reclassify(p)
	}
}

// reclassify is classify for all of a producer's series, as if they were new.
func (r *Roster) reclassify(p *Producer) {
	if p.tenants.dividedBy != "" {
		p.recatalog = true
		r.touch(p)
	}
	p.override = len(r.overrides) - 1
	r.forgetTenants(p)
	r.classify(p, p.Labels.List)
}

// classify gives a producer the times of the first override that matches any of its series, given the new ones.
func (r *Roster) classify(p *Producer, names shape.List) {
	for i, o := range r.overrides[:p.override] {
		open, possible := names.Open(nil, o.matchers)
		if possible && slices.ContainsFunc(names.Shapes(), func(l labels.Labels) bool { return engine.Matches(open, l) }) {
			p.override = i
			break
		}
	}
	t, members := r.overrides[p.override].Times, member.For(p.ID, r.limits.Members, r.limits.Hosts)
	divided := p.tenants.dividedBy
	r.findTenants(p, names)
	if t != p.Times || members != p.Members || divided != p.tenants.dividedBy {
		p.Times = t
		p.Members = members
		p.recatalog = true
		r.touch(p)
	}
}

func labelBytes(l labels.Labels) int { return int(l.ByteSize()) + seriesOverhead }

const memoryIsFull = "a server's memory is full, so no new series are taken; raise --memory, add servers or drop series"

// overLimit says why a producer cannot have another series, or returns "". ending is how many it is about to end.
func (r *Roster) overLimit(p *Producer, l labels.Labels, ending int) string {
	switch {
	case l.ByteSize() > maxSeriesBytes:
		return fmt.Sprintf("its labels take more than %d KiB", maxSeriesBytes>>10)
	case l.Len() > maxLabels:
		return fmt.Sprintf("it has more than %d labels", maxLabels)
	case r.under(PressureCritical):
		return memoryIsFull
	case r.overProducersLimit(p, l, ending, tenantsShare{}) == "":
		return ""
	}
	return r.overTeamsPart(p, l, ending)
}

// overProducersLimit leaves some of the producer's series out of the count.
func (r *Roster) overProducersLimit(p *Producer, l labels.Labels, ending int, without tenantsShare) string {
	room, ofHost := r.limits.MaxLabelBytes+without.bytes-labelBytes(l), r.hosts.HostOf(p.ID).Bytes
	switch {
	case p.Active()-ending-without.series >= r.limits.MaxSeries:
		return fmt.Sprintf("its producer already has %d series, the limit; drop some or raise it", p.Active()-ending)
	case p.bytes > room:
		return fmt.Sprintf("its producer's labels already take %d KiB, the limit; drop some series or raise it", p.bytes>>10)
	case ofHost > room || ofHost <= r.limits.MaxLabelBytes && r.hosts.IsFull(p.ID, r.clock):
		return fmt.Sprintf("the labels of its host's ports already take %d KiB, the limit; drop some series or raise it", r.limits.MaxLabelBytes>>10)
	}
	return ""
}

// laneBytes is what a producer is charged for having series in more than one lane.
func (p *Producer) laneBytes() int {
	if !p.Shared {
		return 0
	}
	copies := -p.columns.size
	for s := range p.lanes {
		copies += s.Len()
	}
	const placeBytes = 4 // Each lane has a place for every series, whether it sends that or not.
	return max(copies, 0)*seriesOverhead + max(len(p.Lanes)-publish.MaxLanes, 0)*p.columns.size*placeBytes
}

func (l Limits) times() rosterview.Times {
	return rosterview.Times{Overdue: l.Overdue, Down: l.Down, Retire: l.Retire}
}

// longestSpool bounds how old a collector's spooled samples may be under a long retention. Older ones come of a wrong clock.
const longestSpool = 30 * 24 * time.Hour

// LateFor is the age of the oldest sample that is taken from a batch. An import and a collector's spool may
// be the only copy of their samples, and so may reach back as far as the retention.
func (l Limits) LateFor(b *batch.Batch) time.Duration {
	kept := cmp.Or(l.Keep, math.MaxInt64)
	switch {
	case b.Imported:
		return kept
	case b.Kind == batch.Resend:
		return max(l.Late, min(kept, longestSpool))
	}
	return l.Late
}
