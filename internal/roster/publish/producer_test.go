package publish_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

const (
	second   = 1000
	interval = 10 * second
	ahead    = 60 * second
)

var (
	stale  = math.Float64frombits(value.StaleNaN)
	always = batch.Span{From: batch.Never, To: batch.Forever}
)

// A message is a sample on its way.
type message struct {
	arrives int64
	lane    publish.Lane
	column  int32
	publish.Sample
}

type storedKey struct {
	column int32
	sender string
}

// A producer is the least that a Splice needs around it: a store, and each lane's interval and delay.
type producer struct {
	keepsDelays bool // as a lane does through a backlog

	names   []labels.Labels
	senders []publish.Sender
	kind    model.MetricType
	restart bool // from a checkpoint, before each message

	splice    *publish.Splice
	rivals    publish.Rivals
	stored    map[storedKey][]publish.Sample
	sent      [3][4][]publish.Sample // by lane and column
	delays    [3][4]int64
	named     [4][]batch.Span
	conflicts []batch.Span
	reads     int
	sealed    int64 // the furthest that the seal has been
	revisions int   // samples that were published at or before that
}

func newProducer(series ...labels.Labels) *producer {
	p := &producer{names: series, stored: map[storedKey][]publish.Sample{}, sealed: batch.Never,
		senders: []publish.Sender{{Name: "a", Scrapes: true}, {Name: "b", Scrapes: true}, {Name: "c", Scrapes: true}}}
	p.splice = publish.New(p, 0, len(series), &p.rivals)
	return p
}

func named(metric string, more ...string) labels.Labels {
	return labels.FromStrings(append(more, model.MetricNameLabel, metric)...)
}

func (p *producer) Labels(i int32) labels.Labels { return p.names[i] }
func (p *producer) Target(i int32) int32         { return i }

func (p *producer) Group(i int32) uint64 {
	return xxhash.Sum64String(p.names[i].Get(model.MetricNameLabel))
}
func (p *producer) Metric(i int32) string { return p.Labels(i).Get(model.MetricNameLabel) }

func (p *producer) Type(int32) model.MetricType             { return p.kind }
func (p *producer) Sender(lane publish.Lane) publish.Sender { return p.senders[lane] }

func (p *producer) Standing(lane publish.Lane, i int32) publish.Standing {
	sent := p.sent[lane][i]
	if len(sent) == 0 {
		return publish.Standing{Last: batch.Never}
	}
	last := sent[len(sent)-1]
	s := publish.Standing{First: sent[0].T, Last: last.T, Delay: p.delays[lane][i], Marker: last.IsMarker(), Open: !last.IsMarker()}
	for j := max(1, len(sent)-2); j < len(sent); j++ {
		s.Interval = min(sent[j].T-sent[j-1].T, cmp.Or(s.Interval, batch.Forever))
	}
	return s
}

func (p *producer) EndedBy(publish.Lane, int32, int64) bool { return false }

func (p *producer) Read(i int32, sender string, span batch.Span) []publish.Sample {
	p.reads++
	all := p.stored[storedKey{i, sender}]
	return slices.Clone(all[place(all, span.From+1):place(all, span.To+1)])
}

func place(samples []publish.Sample, t int64) int {
	i, _ := slices.BinarySearchFunc(samples, t, func(s publish.Sample, t int64) int { return cmp.Compare(s.T, t) })
	return i
}

func insert(samples []publish.Sample, s publish.Sample) []publish.Sample {
	i := place(samples, s.T)
	if i < len(samples) && samples[i].T == s.T {
		panic(fmt.Sprint("two samples at ", s.T))
	}
	return slices.Insert(samples, i, s)
}

func (p *producer) store(i int32, sender string, s publish.Sample) {
	p.stored[storedKey{i, sender}] = insert(p.stored[storedKey{i, sender}], s)
	if sender == "" && s.T <= p.sealed {
		p.revisions++
	}
}

// makeWay removes a marker from a value's place, if no lane has sent that marker.
func (p *producer) makeWay(d publish.Decision) {
	isThere := func(s publish.Sample) bool { return s.T == d.T && s.IsMarker() }
	for _, sent := range p.sent {
		if d.IsMarker() || slices.ContainsFunc(sent[d.Column], isThere) {
			return
		}
	}
	p.stored[storedKey{d.Column, ""}] = slices.DeleteFunc(slices.Clone(p.published(d.Column)), isThere)
}

func (p *producer) published(i int32) []publish.Sample { return p.stored[storedKey{i, ""}] }

// play delivers each message as a batch of its own, and runs the timers until nothing waits.
func (p *producer) play(messages []message) {
	slices.SortStableFunc(messages, func(a, b message) int { return cmp.Compare(a.arrives, b.arrives) })
	for _, m := range messages {
		p.deliver(m)
	}
	p.runUntil(batch.Forever - 1)
	for i, span := range p.splice.Unpublished {
		p.named[i] = append(p.named[i], span)
	}
	p.named[0] = append(p.named[0], p.conflicts...)
}

func (p *producer) deliver(m message) {
	p.runUntil(m.arrives)
	if p.restart {
		p.restore()
	}
	sender := p.senders[m.lane].Name
	if p.splice.Offer(m.lane, m.column, m.T, m.IsMarker(), m.arrives) {
		sender = ""
	}
	p.store(m.column, sender, m.Sample)
	p.sent[m.lane][m.column] = insert(p.sent[m.lane][m.column], m.Sample)
	if !p.keepsDelays {
		p.delays[m.lane][m.column] = max(0, m.arrives-m.T)
	}
	p.settle(m.arrives)
}

func (p *producer) runUntil(now int64) {
	for p.splice.Due() <= now {
		p.settle(p.splice.Due())
	}
}

func (p *producer) settle(now int64) {
	for _, d := range p.splice.Settle(now, ahead, nil) {
		switch d.Action {
		case publish.Publish:
			p.makeWay(d)
			p.store(d.Column, "", d.Sample)
		case publish.Withhold:
			p.named[d.Column] = append(p.named[d.Column], d.Span)
		case publish.Conflict:
			p.conflicts = append(p.conflicts, d.Span)
		case publish.Fill:
			var rest []batch.Span
			for _, s := range p.named[d.Column] {
				rest = append(rest, batch.Span{From: s.From, To: min(s.To, d.Span.From)}, batch.Span{From: max(s.From, d.Span.To), To: s.To})
			}
			p.named[d.Column] = slices.DeleteFunc(rest, func(s batch.Span) bool { return s.From >= s.To })
		}
	}
	p.sealed = max(p.sealed, min(p.splice.Hold(), now-1))
}

func (p *producer) checkpoint() []byte {
	var e encoding.Encbuf
	p.rivals.Encode(&e)
	p.splice.Encode(&e)
	return e.Get()
}

func (p *producer) restore() {
	saved := p.checkpoint()
	d := codec.NewDecoder(saved)
	p.rivals = publish.Rivals{}
	p.rivals.Decode(&d)
	p.splice = publish.Decode(&d, p, len(p.names), &p.rivals)
	if err := d.End(); err != nil || !bytes.Equal(saved, p.checkpoint()) {
		panic(fmt.Sprint("a checkpoint does not come back as it was: ", err))
	}
}

func (p *producer) isNamed(i int32, t int64) bool {
	return slices.ContainsFunc(p.named[i], func(s batch.Span) bool { return s.From < t && t <= s.To })
}

// shows reports whether an instant query at t would find a series.
func shows(samples []publish.Sample, t int64) bool {
	i := place(samples, t+1)
	return i > 0 && !samples[i-1].IsMarker()
}

// covers reports whether a series has a value for the turn at t, and one for the next.
func covers(samples []publish.Sample, t int64) bool {
	i := place(samples, t+1)
	return shows(samples, t) && i < len(samples) && !samples[i].IsMarker() && samples[i].T-samples[i-1].T <= interval*3/2
}

// faults checks what must hold in any world.
func (p *producer) faults() (faults []string) {
	for i := range int32(len(p.names)) {
		published, owners := p.published(i), p.splice.Schedule().Of(p.names[i])
		values := slices.DeleteFunc(slices.Clone(published), publish.Sample.IsMarker)
		for j := 1; j < len(values); j++ {
			if a, b := values[j-1].T, values[j].T; b-a < interval*45/100 && owners.At(a) != owners.At(b) && p.senders[1].Scrapes {
				faults = append(faults, "a scrape is published twice")
			}
		}
		for lane := range publish.Lane(len(p.sent)) {
			sent := p.sent[lane][i]
			if !slices.EqualFunc(sent, p.splice.Sent(lane, i, always), func(a, b publish.Sample) bool { return a.T == b.T && a.SameValue(b) }) {
				faults = append(faults, "a lane's samples are not what it sent")
			}
			for _, s := range sent {
				for t := s.T; t < s.T+interval && covers(sent, t); t += second {
					recent := shows(published, t) && t < published[place(published, t+1)-1].T+2*interval
					if !recent && !p.isNamed(i, t) && covers(sent, s.T-1) { // A lane's first value of a series is let pass.
						faults = append(faults, "a lane has a series that is neither shown nor named")
					}
				}
			}
		}
	}
	return slices.Compact(faults)
}
