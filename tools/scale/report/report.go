// Package report turns the merged record of a run into tables and plots.
package report

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"vouch/tools/scale/check"
	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

const (
	mib, gib = 1 << 20, 1 << 30
	// grace is how long after a fault the p99 may take to come back, and slow is what it must come back under.
	grace = time.Minute
	slow  = 0.1
	// mostTried is how many producers a view may be tried with, for each that feeds it.
	mostTried = 10
)

// A Report is a record with the checker's verdict on it.
type Report struct {
	*record.Record
	Verdict check.Verdict
	servers servers
	whole   record.Span
}

// New checks the record's answers, which takes a while. The marks are of faults that came from outside.
func New(r *record.Record, marks ...record.Mark) *Report {
	rep := &Report{Record: r, Verdict: check.Answers(r), servers: serversOf(r), whole: record.Span{To: r.TickOf(r.End())}}
	rep.Verdict.Broken = append(rep.Verdict.Broken, r.Broken...)
	if tried, matched := rep.servers.searches(); tried > mostTried*matched {
		rep.Verdict.Broken = append(rep.Verdict.Broken, fmt.Sprintf("index: views were tried with %.0f producers, of which %.0f fed them", tried, matched))
	}
	r.Marks = slices.Concat(r.Marks, marks, rep.servers.outages(r.End()))
	event := func(name string, at, lasts time.Duration) {
		if at > 0 {
			r.Marks = append(r.Marks, record.Mark{Name: name, From: r.Start.Add(at), To: r.Start.Add(at + lasts)})
		}
	}
	event("plan rolls out", r.Rollout, world.RolloutSpread)
	event(fmt.Sprintf("%d collectors restart", (r.Fleet().Size+38)/40), r.Restart, time.Second)
	event("incident", r.Incident, world.IncidentLasts)
	event("depot is cut off", r.Cutoff, r.CutoffFor)
	slices.SortFunc(r.Marks, func(a, b record.Mark) int { return cmp.Or(a.From.Compare(b.From), b.To.Compare(a.To)) })
	return rep
}

// Markdown writes the tables.
func (r *Report) Markdown(w io.Writer) {
	f := r.Fleet()
	expressions := map[string]bool{}
	for _, d := range f.Dashboards() {
		for _, p := range d.Panels {
			expressions[p.Expr] = true
		}
	}
	for _, rule := range f.Rules() {
		expressions[rule.Expr] = true
	}
	fmt.Fprintf(w, "Scale %v, seed %d: %d hosts, %d dashboards and %d rules, with %d distinct expressions, on %d servers, for %v.\n",
		r.Scale, r.Seed, f.Size, len(f.Dashboards()), len(f.Rules()), len(expressions), len(r.servers), r.Duration)
	for _, write := range []func(table){r.queries, r.faults, r.tail, r.slowest, r.costs, r.correctness} {
		fmt.Fprintln(w)
		write(table{w})
	}
	fmt.Fprintln(w)
	for _, line := range r.Verdict.Broken[:min(20, len(r.Verdict.Broken))] {
		fmt.Fprintf(w, "    %s\n", line)
	}
}

type table struct{ io.Writer }

func (t table) head(cells ...string) {
	fmt.Fprintf(t, "| %s |\n|%s\n", strings.Join(cells, " | "), strings.Repeat(" --- |", len(cells)))
}

func (t table) row(name, format string, args ...any) {
	fmt.Fprintf(t, "| %s | %s |\n", name, fmt.Sprintf(format, args...))
}

func (r *Report) queries(t table) {
	each := func(name string, figure func(...record.Span) string) {
		t.row(name, "%s | %s | %s", figure(r.whole), figure(r.healthy()), figure(record.Span{From: r.healthy().To, To: r.whole.To}))
	}
	quantiles := func(histogram string, unit float64) func(...record.Span) string {
		return func(spans ...record.Span) string {
			h, failed := r.Histogram(histogram, spans...).Finite()
			if math.IsNaN(failed) {
				return ""
			}
			text := fmt.Sprintf("%.1f / %.1f / %.1f", unit*h.Quantile(0.5), unit*h.Quantile(0.99), unit*h.Quantile(0.999))
			if failed > 0 {
				text += fmt.Sprintf("; **%.2f%% failed**", 100*failed)
			}
			return text
		}
	}
	share := func(part, of string) func(...record.Span) string {
		return func(spans ...record.Span) string {
			return fmt.Sprintf("%.3f%%", 100*r.Sum(part, spans...)/r.Sum(of, spans...))
		}
	}
	t.head("p50 / p99 / p99.9 of what did not fail", "the whole run", "steady", "from the first fault on")
	for _, name := range []string{record.Dashboard, record.Undeclared, record.Rush, record.SentLate, record.OneOff, record.Poke, record.Ruinous} {
		each(name+", ms", quantiles(name, 1000))
	}
	each("dashboards that failed, other than as incomplete", share(record.Spoiled, record.Refreshes))
	each("watermark age, s", quantiles(record.WatermarkAge, 1))
	each("ack, ms", quantiles(record.Ack, 1000))
	each("panels answered, of those not really cut off", func(spans ...record.Span) string {
		return fmt.Sprintf("%.3f%% of %.0f", 100*r.answered(spans...), r.Sum(record.Asked, spans...)-r.Sum(record.Excused, spans...))
	})
	each("refused, being really cut off", share(record.Excused, record.Asked))
	each("answers from summaries", share(record.Summarized, record.Answered))
	each("their producers that the servers summarized", share(record.Repaired, record.Required))
	each("panels sent to another server", share(record.MovedOn, record.Asked))
	t.row("failed", "%s | | ", strings.Trim(fmt.Sprint(r.Failures(r.whole))[len("map"):], "[]"))
}

func (r *Report) answered(spans ...record.Span) float64 {
	return r.Sum(record.Answered, spans...) / (r.Sum(record.Asked, spans...) - r.Sum(record.Excused, spans...))
}

// roundAt returns the 15 s around a tick. Work comes in steps of that length, so a shorter time would show only its phase.
func (r *Report) roundAt(tick int) record.Span {
	from := max(0, min(tick-1, r.whole.To-3))
	return record.Span{From: from, To: from + 3}
}

// around returns a fault's time and its grace.
func (r *Report) around(m record.Mark) record.Span {
	return record.Span{From: r.TickOf(m.From), To: min(r.TickOf(m.To.Add(grace))+1, r.whole.To)}
}

func (r *Report) calm() (spans []record.Span) {
	from := 0
	for _, m := range r.Marks {
		s := r.around(m)
		spans, from = append(spans, record.Span{From: from, To: s.From}), max(from, s.To)
	}
	return append(spans, record.Span{From: from, To: r.whole.To})
}

// healthy is the time before the first fault, or if the run begins with one, the first calm after that.
func (r *Report) healthy() record.Span {
	calm := r.calm()
	return calm[max(0, slices.IndexFunc(calm, func(s record.Span) bool { return s.To > s.From }))]
}

// faults gives each the number of seconds, in ticks, that were bad from its start until a minute after its end.
func (r *Report) faults(t table) {
	t.head("fault", "from, s", "to, s", "dashboard p99, ms", "answered", "seconds under 99% answered", "seconds with a p99 over 100 ms", "the last ended at, s")
	for _, m := range r.Marks {
		s := r.around(m)
		var unanswered, slowed, last float64
		for tick := s.From; tick < s.To; tick++ {
			one := record.Span{From: tick, To: tick + 1}
			if r.answered(one) < 0.99 {
				unanswered += one.Seconds()
			}
			if r.Histogram(record.Dashboard, r.roundAt(tick)).Quantile(0.99) > slow {
				slowed, last = slowed+one.Seconds(), record.Span{To: one.To}.Seconds()
			}
		}
		t.row(m.Name, "%.0f | %.0f | %.1f | %.3f%% | %.0f | %.0f | %.0f", m.From.Sub(r.Start).Seconds(), m.To.Sub(r.Start).Seconds(),
			1000*r.Histogram(record.Dashboard, s).Quantile(0.99), 100*r.answered(s), unanswered, slowed, last)
	}
}

func (r *Report) costs(t table) {
	s, from, to, hosts := r.servers, r.Start, r.End(), float64(r.Fleet().Size)
	perSecond := func(name string) float64 { return r.Sum(name, r.whole) / r.whole.Seconds() }
	t.head("load and cost", "")
	t.row("taken in", "%.0f samples/s in %.0f requests/s, with %.0f replays in all",
		perSecond(record.Acked)*float64(len(world.Metrics)+1), perSecond(record.Requests), r.Sum(record.Replays, r.whole))
	t.row("asked", "%.0f panels/s, with %.1f MiB/s of replies", perSecond(record.Asked), perSecond(record.ReplyBytes)/mib)
	t.row("rule steps", "%.1f decided a second, of %.1f due; %.0f skipped; %.1f exact evaluations a second",
		s.shared(metric("vouch_rule_steps_decided_total"), from, to), float64(len(r.Fleet().Rules()))/world.Refresh.Seconds(),
		math.Ceil(s.shared(metric("vouch_rule_steps_skipped_total"), from, to)*r.Duration.Seconds()), s.rate(metric("vouch_rule_exact_evaluations_total"), from, to))
	t.row("from complete to decided", "p50 at most %v s, p99 at most %v s", s.decisionQuantile(0.5, from, to), s.decisionQuantile(0.99, from, to))
	t.row("servers' cores", "%.2f, and %.2f with all else on their machines", s.rate(cpu, from, to), s.rate(machineCPU, from, to))
	began, ended := from.Add(time.Duration(r.healthy().From)*record.Tick), from.Add(time.Duration(r.healthy().To)*record.Tick)
	t.row("the same, steady", "%.2f, and %.2f", s.rate(cpu, began, ended), s.rate(machineCPU, began, ended))
	taken := s.rate(metric("vouch_shard_partials_taken_total"), began, ended)
	t.row("partials that came from collectors, steady", "%.1f%%", 100*taken/(taken+s.rate(metric("vouch_shard_partials_repaired_total"), began, ended)))
	tried, matched := s.searches()
	t.row("producers that views were tried with", "%.1f for each that fed them", tried/matched)
	t.row("servers' resident memory, steady", "%s", s.peakText(resident, began, ended))
	t.row("their peak resident memory", "%s", s.peakText(resident, from, to))
	t.row("less mapped files", "%s", s.peakText(private, from, to))
	t.row("their machines' network", "%.1f MiB/s in, %.1f out", s.rate(received, from, to)/mib, s.rate(sent, from, to)/mib)
	t.row("their peak disk", "%s", s.peakText(disk, from, to))
	t.row("its growth, logs included", "%.0f GiB a day, with %.1f MiB/s written", s.rate(disk, from, to)*86400/gib, s.rate(written, from, to)/mib)
	t.row("a host, with its exporter", "%.2f%% of a core; %.1f MiB private; %.0f B/s up and %.0f down",
		100*perSecond(record.HostCPU)/hosts, perSecond(record.HostMemory)/hosts/mib, perSecond(record.BytesUp)/hosts, perSecond(record.BytesDown)/hosts)
}

func (r *Report) correctness(t table) {
	v := r.Verdict
	t.head("checked", "")
	t.row("answers", "%d, with %d values; %d drawn near faults, %d with absent producers, %d with withheld groups", v.Answers, v.Values, v.NearFaults, v.WithAbsent, v.WithWithheld)
	t.row("audited", "%.0f samples; %.0f of %d hosts in full; %.0f had more still to deliver",
		r.Sum(record.Audited, r.whole), r.Sum(record.AuditedHosts, r.whole), r.Fleet().Size, r.Sum(record.Behind, r.whole))
	var ahead, behind, doubt time.Duration
	for _, s := range r.Skews {
		ahead, behind, doubt = max(ahead, -s.Least), max(behind, s.Most), max(doubt, s.Most-s.Least)
	}
	t.row("clocks, against the first server's", "up to %d ms ahead and %d behind; each known to within %d", ahead.Milliseconds(), behind.Milliseconds(), doubt.Milliseconds())
	t.row("broken promises", "**%d**", len(v.Broken))
}
