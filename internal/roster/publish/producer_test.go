package publish_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/roster"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// The times of these tests count from start.
const (
	start    = 1_800_000_000_000
	second   = 1000
	interval = 10 * second
)

var stale = math.Float64frombits(value.StaleNaN)

// A message is a sample on its way.
type message struct {
	arrives int64
	lane    publish.Lane
	column  int32
	publish.Sample
}

// A producer is a roster with one host, whose senders are replicas. Only real lanes can say what is whole, late or failing.
type producer struct {
	names       []labels.Labels
	kind        model.MetricType
	restart     bool            // from a checkpoint, before each batch
	senders     [2]*batch.Batch // what each lane's batches begin as, if it is no replica
	afterRecord func()
	older       bool // its records are of format 7

	roster   *roster.Roster
	mirror   *rosterview.Mirror
	position uint64
	now      int64
	stored   map[labels.Labels][]publish.Sample
	sent     [2][32][]publish.Sample // by lane and column
	reads    int
	changes  int // the values that were published for a time of which an answer had been clean, but for a series' first two, which nobody awaits
}

func newProducer(series ...labels.Labels) *producer {
	p := &producer{names: series, stored: map[labels.Labels][]publish.Sample{}, mirror: rosterview.NewMirror("instance")}
	p.open(roster.New("instance"))
	return p
}

func (p *producer) open(r *roster.Roster) {
	p.roster = r
	r.Attach(p, nil)
	r.Publish()
}

func named(metric string, more ...string) labels.Labels {
	return labels.FromStrings(append(more, model.MetricNameLabel, metric, "instance", "h")...)
}

func senderOf(lane publish.Lane) string { return fmt.Sprintf("replica-%08x", lane+1) }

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

func (p *producer) Put(_ storage.SeriesRef, l labels.Labels, s *roster.Sample) (storage.SeriesRef, error) {
	sample := s.Sample
	sample.T -= start
	if i := slices.Index(p.names, l); i >= 0 && !sample.IsMarker() && place(p.stored[l], sample.T) > 1 && p.isClean(int32(i), sample.T) {
		p.changes++
	}
	p.stored[l] = insert(p.stored[l], sample)
	return 0, nil
}

func (p *producer) Read(names shape.List, _ []storage.SeriesRef, after []int64, through int64) ([]promql.Series, error) {
	p.reads++
	found := make([]promql.Series, names.Len())
	for i := range found {
		for _, s := range p.stored[names.At(i)] {
			if t := start + s.T; t <= after[i] || t > through {
				continue
			} else if s.H != nil {
				found[i].Histograms = append(found[i].Histograms, promql.HPoint{T: t, H: s.H})
			} else {
				found[i].Floats = append(found[i].Floats, promql.FPoint{T: t, F: s.F})
			}
		}
	}
	return found, nil
}

func (p *producer) DeleteSamples(series []labels.Labels, times []int64) error {
	for i, l := range series {
		p.stored[l] = slices.DeleteFunc(p.stored[l], func(s publish.Sample) bool { return start+s.T == times[i] })
	}
	return nil
}

func (p *producer) published(i int32) []publish.Sample { return p.stored[p.names[i]] }

func (p *producer) values(i int32) []publish.Sample {
	return slices.DeleteFunc(slices.Clone(p.published(i)), publish.Sample.IsMarker)
}

// play delivers messages. Those of one lane and time that arrive together are one batch.
func (p *producer) play(messages []message) {
	compare := func(a, b message) int {
		return cmp.Or(cmp.Compare(a.arrives, b.arrives), cmp.Compare(a.lane, b.lane), cmp.Compare(a.T, b.T))
	}
	slices.SortStableFunc(messages, compare)
	for len(messages) > 0 {
		n := 1
		for n < len(messages) && compare(messages[0], messages[n]) == 0 {
			n++
		}
		for p.now+2*second < messages[0].arrives {
			p.record(p.now+2*second, nil)
		}
		p.record(messages[0].arrives, messages[:n])
		messages = messages[n:]
	}
}

func (p *producer) record(now int64, messages []message) {
	if p.restart && messages != nil {
		p.restore()
	}
	p.now, p.position = now, p.position+1
	p.roster.ExpectOlder(p.older)
	p.roster.Begin(p.position, start+now)
	if !p.older {
		p.roster.Converted()
	}
	p.roster.Tick(roster.DefaultLimits(), false)
	if messages != nil {
		p.admit(messages)
	}
	p.roster.Publish()
	deltas, _ := p.roster.View().Deltas(nil, p.mirror.Position())
	for _, d := range deltas {
		must(p.mirror.Apply(d))
	}
	if p.afterRecord != nil {
		p.afterRecord()
	}
}

func (p *producer) admit(messages []message) {
	b := batch.Batch{Producer: "h", HAReplica: batch.HAReplica(messages[0].lane + 1)}
	if sender := p.senders[messages[0].lane]; sender != nil {
		b = *sender
	}
	if p.kind != "" {
		b.Metadata = []batch.Metadata{{Metric: p.names[0].Get(model.MetricNameLabel), Type: string(p.kind)}}
	}
	for _, m := range messages {
		if m.H != nil {
			b.Samples.Add(p.names[m.column], nil, []promql.HPoint{{T: start + m.T, H: m.H}})
		} else {
			b.Samples.Add(p.names[m.column], []promql.FPoint{{T: start + m.T, F: m.F}}, nil)
		}
		p.sent[m.lane][m.column] = insert(p.sent[m.lane][m.column], m.Sample)
	}
	if _, v, _ := p.roster.Admit(&b); v.Outcome != batch.Saved || v.Refused > 0 {
		panic(fmt.Sprint("a batch is not saved: ", v))
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (p *producer) restore() {
	saved := p.roster.Checkpoint()
	restored, err := roster.Restore("instance", saved)
	must(err)
	p.open(restored)
	if !bytes.Equal(saved, restored.Checkpoint()) {
		panic("a checkpoint does not come back as it was")
	}
}

// named returns the times for which answers name the host, for any series.
func (p *producer) named() (spans publish.Spans) {
	for _, host := range p.mirror.Roster().Members(nil) {
		for _, a := range host.Catalog.Absences() {
			if a.Cause != absence.Delayed {
				spans = spans.With(batch.Span{From: a.From - start, To: a.To - start})
			}
		}
	}
	return spans
}

// columnOf returns the roster's number for a series, or one that no series has.
func (p *producer) columnOf(catalog *rosterview.Catalog, i int32) int32 {
	for column := range catalog.Names().Len() {
		if catalog.Names().Get(column, model.MetricNameLabel) == p.names[i].Get(model.MetricNameLabel) && labels.Equal(catalog.Names().At(column), p.names[i]) {
			return int32(column)
		}
	}
	return int32(len(p.names))
}

// isClean reports whether an answer about a series at a time names nobody.
func (p *producer) isClean(i int32, t int64) bool {
	return p.isFreeOf(i, t, func(*absence.Absence) bool { return true })
}

// mayPage reports whether an alert would be decided on that answer. An absence that is untimed only warns.
func (p *producer) mayPage(i int32, t int64) bool {
	return p.isFreeOf(i, t, func(a *absence.Absence) bool { return !a.Untimed })
}

func (p *producer) isFreeOf(i int32, t int64, matters func(*absence.Absence) bool) bool {
	for _, host := range p.mirror.Roster().Members(nil) {
		names := func(a *absence.Absence) bool {
			return matters(a) && a.From < start+t && start+t <= a.To && a.Series.Has(p.columnOf(host.Catalog, i))
		}
		return p.mirror.Roster().IsLive(host.ID) && t <= min(host.Seal-start, p.now-1) && !slices.ContainsFunc(host.Catalog.Absences(), names)
	}
	return false
}

// countReplaced holds an answer that may page to one of the series from a column on, of which each replaces the last.
func (p *producer) countReplaced(first int32, t int64) error {
	count := 0
	for i := first; int(i) < len(p.names); i++ {
		if n := place(p.published(i), t+1); n > 0 && !p.published(i)[n-1].IsMarker() {
			count++
		}
	}
	for i := first; count != 1 && int(i) < len(p.names); i++ {
		if !p.mayPage(i, t) {
			return nil
		}
	}
	if count != 1 {
		return fmt.Errorf("count: at %d, the answer for %d has %d series of which there is always one", p.now, t, count)
	}
	return nil
}

// faults checks what must hold in any world.
func (p *producer) faults() (faults []string) {
	named := p.named()
	for i := range int32(len(p.names)) {
		values, owners := p.values(i), p.roster.Owners(p.names[i])
		for j := 1; j < len(values); j++ {
			a, b := values[j-1].T, values[j].T
			if b-a < interval*4/10 && owners.At(start+a) != owners.At(start+b) {
				faults = append(faults, "a scrape is published twice")
			} else if b-a > 2*interval && !named.Has((a+b)/2) {
				faults = append(faults, "a hole is not named")
			}
		}
		for lane := range publish.Lane(len(p.sent)) {
			kept := slices.Clone(p.stored[publish.Hidden(p.names[i], senderOf(lane))])
			for _, s := range p.published(i) {
				if owners.At(start+s.T) == senderOf(lane) {
					kept = append(kept, s)
				}
			}
			slices.SortFunc(kept, func(a, b publish.Sample) int { return cmp.Compare(a.T, b.T) })
			isSame := func(a, b publish.Sample) bool { return a.T == b.T && a.SameValue(b) }
			if !slices.EqualFunc(p.sent[lane][i], slices.CompactFunc(kept, isSame), isSame) {
				faults = append(faults, "a lane's samples are not what it sent")
			}
		}
	}
	return slices.Compact(faults)
}
