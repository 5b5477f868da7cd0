package stage

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/tools/worlds/world"
)

const plannedStep = 5

// cutLife is for how long a cut is promised to repeat its answer.
const cutLife = 15 * 60

func (s *stage) plannedExpr() string { return "sum(" + s.selector(s.Metric()) + ")" }

// selector leaves a neighbour's series out.
func (s *stage) selector(metric string, matchers ...string) string {
	if s.Beside != 0 {
		matchers = append(matchers, world.Neighbours[s.Beside]+`!="other"`)
	}
	return metric + "{" + strings.Join(matchers, ",") + "}"
}

// asksAt picks every third second around the scripts, which meets each turn at another distance, and fewer in a long tail.
func (s *stage) asksAt(t int) bool {
	if t > s.Horizon()-s.Tail+10 {
		return t <= s.Horizon() && t%21 == 0
	}
	return t >= s.Begin()-1 && t%3 == 0
}

// knowsAllQueues is false until each that has been held from the start has made a request. Nobody can name what has left no trace.
func (s *stage) knowsAllQueues(now int) bool {
	return !slices.ContainsFunc(s.Senders, func(by world.Sender) bool { return by.Held != 0 && now <= by.Held+max(by.UpLag, -by.UpLag) })
}

func (s *stage) askLive(now int) {
	s.record.Live = append(s.record.Live, s.instants(now)...)
	read, cut := s.read(now, "")
	s.record.Reads = append(s.record.Reads, read)
	s.cuts = append(s.cuts, cut)
	s.compareSources(now)
}

func (s *stage) askHistory() {
	r := &s.record
	_, longest := s.Intervals()
	for t := range s.Horizon() + 1 {
		if !s.asksAt(t) {
			continue
		}
		r.History = append(r.History, s.instants(t)...)
		if t%2 == 0 {
			a, err := s.ask(fmt.Sprintf("count_over_time(%s[%ds])", s.selector(s.Metric()), 4*longest), t, "")
			r.Windows = append(r.Windows, world.Window{From: t - 4*longest, To: t, Clean: caveat(a, err) == ""})
		}
	}
	if len(s.Senders) > 1 {
		s.askLiveAgain()
	}
	for i := range s.cuts {
		s.readAgain(i)
	}
	s.compareSources(s.now())

	names := fmt.Sprintf(`__name__=~"%s|up"`, s.Metric())
	a, err := s.ask(s.selector("", names)+"[1h]", s.Horizon(), "")
	s.must(err)
	r.Published = s.samplesBySender(a)[""]
	a, err = s.ask(s.selector("", names, `__sender__!=""`)+"[1h]", s.Horizon(), "")
	s.must(err)
	r.Lanes = s.samplesBySender(a)
	if s.Beside != 0 {
		a, err = s.ask(fmt.Sprintf(`%s{%s="other",i="0"}[1h]`, s.Metric(), world.Neighbours[s.Beside]), s.Horizon(), "")
		s.must(err)
		r.Neighbours = s.samplesBySender(a)[""]
	}
}

// askLiveAgain asks about each time for which a clean answer was given.
func (s *stage) askLiveAgain() {
	type question struct {
		metric string
		at     int
	}
	answers := map[question][]world.Sample{}
	for _, a := range s.record.History {
		answers[question{a.Metric, a.At}] = a.Samples
	}
	for i, a := range s.record.Live {
		q := question{a.Metric, a.At}
		if _, asked := answers[q]; !asked && a.Caveat == "" {
			answers[q] = s.instant(a.Metric, a.At).Samples
		}
		s.record.Live[i].Finally = answers[q]
	}
}

// readAgain repeats one of the record's reads at its cut, unless that may have expired.
func (s *stage) readAgain(i int) {
	first := &s.record.Reads[i]
	if s.cuts[i] != "" && s.Restart == 0 && first.Now >= max(s.Restore, s.Delete) && s.now() < first.Now+cutLife {
		again, _ := s.read(first.Now, s.cuts[i])
		first.AtCut = append(first.AtCut, again)
	}
}

// ask reads raw samples, withholds nothing, and takes any watermark.
func (s *stage) ask(expr string, t int, cut string) (*query.Answer, error) {
	return s.cluster.rig.Ask(expr, querytest.At(s.millis(t)), lenient(certificate.Exact, cut))
}

func lenient(source certificate.Source, cut string) querytest.Option {
	return func(r *query.Request) {
		r.Source = source
		r.Cut = cut
		r.MinCoverage = 0
		r.MaxStaleness = 3 * time.Minute
		r.Quiet = true
	}
}

func (s *stage) watermark(a *query.Answer) int {
	return s.seconds(int64(math.Round(a.Certificate.Watermark * 1000)))
}

func caveat(a *query.Answer, err error) string {
	if err != nil {
		return "refused: " + err.Error()
	}
	var named []string
	for _, p := range a.Certificate.Producers.Absent {
		named = append(named, p.ID+" "+p.State)
	}
	if len(named) == 0 && len(a.Warnings) > 0 {
		return fmt.Sprintf("%.40s...", a.Warnings[0]) // The rest may say how long a loss is known to have lasted, which grows.
	}
	return strings.Join(named, ", ")
}

func (s *stage) instants(t int) []world.Answer {
	if s.NoUp == 1 {
		return []world.Answer{s.instant(s.Metric(), t)}
	}
	return []world.Answer{s.instant(s.Metric(), t), s.instant(world.Up, t)}
}

func (s *stage) instant(metric string, t int) world.Answer {
	a, err := s.ask(s.selector(metric), t, "")
	answer := world.Answer{Now: s.now(), Metric: metric, At: t, Caveat: caveat(a, err)}
	if err != nil {
		return answer
	}
	answer.At = min(t, s.watermark(a))
	for _, sample := range a.Value.(promql.Vector) {
		answer.Samples = append(answer.Samples, world.Sample{Series: seriesOf(sample.Metric), T: answer.At, V: int(sample.F)})
	}
	slices.SortFunc(answer.Samples, byTime)
	return answer
}

// read asks about a time ahead of now, since a watermark may lie there.
func (s *stage) read(now int, cut string) (_ world.Read, atCut string) {
	const ahead = 30
	a, err := s.ask(s.selector(s.Metric())+"[1h]", now+ahead, cut)
	read := world.Read{Now: now, Caveat: caveat(a, err)}
	if err != nil {
		return read, ""
	}
	read.Watermark = min(now+ahead, s.watermark(a))
	read.Samples = s.samplesBySender(a)[""]
	return read, a.Certificate.Cut
}

func (s *stage) samplesBySender(a *query.Answer) map[string][]world.Sample {
	all := map[string][]world.Sample{}
	for _, found := range a.Value.(promql.Matrix) {
		sender, series := found.Metric.Get("__sender__"), seriesOf(found.Metric)
		for _, p := range found.Floats {
			all[sender] = append(all[sender], world.Sample{Series: series, T: s.seconds(p.T), V: int(p.F)})
		}
	}
	for _, samples := range all {
		slices.SortFunc(samples, byTime)
	}
	return all
}

func byTime(a, b world.Sample) int {
	if order := cmp.Or(a.T-b.T, a.Series.Index-b.Series.Index); order != 0 {
		return order
	}
	return cmp.Compare(a.Series.String(), b.Series.String())
}

func (s *stage) compareSources(now int) {
	if s.Planned == 0 {
		return
	}
	grid := engine.Grid{Start: s.millis(10 * plannedStep), End: s.millis(now - now%plannedStep), Step: plannedStep * 1000}
	summarized, err := s.cluster.rig.Ask(s.plannedExpr(), grid, lenient(certificate.Summary, ""))
	if err != nil {
		s.record.Summaries = append(s.record.Summaries, world.Summary{Now: now, Summarized: caveat(summarized, err)})
		return
	}
	exact, err := s.cluster.rig.Ask(s.plannedExpr(), grid, lenient(certificate.Exact, summarized.Certificate.Cut))
	s.must(err)
	s.record.Summaries = append(s.record.Summaries, world.Summary{
		Now:        now,
		Summarized: summarized.Value.String() + " " + caveat(summarized, nil),
		Exact:      exact.Value.String() + " " + caveat(exact, nil),
	})
}
