package roster_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit/script"
)

// TestScripts runs the stories in testdata, whose README lists the commands. Each must also go the same way if the server restarts before every answer.
func TestScripts(t *testing.T) {
	script.Check(t, "*/*.txt", func(t *testing.T, text string) string {
		got := perform(t, text, false)
		if restarted := perform(t, text, true); restarted != got {
			t.Errorf("with restarts it goes otherwise:\n%s", restarted)
		}
		return got
	})
}

func perform(t *testing.T, text string, restarts bool) string {
	var output strings.Builder
	var s *story
	script.Perform(&output, text, func(command string) string {
		if s == nil || command == "anew" {
			s = &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), restarts: restarts, due: map[int][]*batch.Batch{}}
		}
		return s.do(command)
	})
	return output.String()
}

// A story is one in play. Its times are seconds from the start.
type story struct {
	t        *testing.T
	rig      *querytest.Rig
	restarts bool
	now      int
	due      map[int][]*batch.Batch

	// Of the command that is being done:
	options map[string]string
	text    string // after " : "
}

func (s *story) do(line string) string {
	head, text, _ := strings.Cut(line, " : ")
	s.options, s.text = map[string]string{}, text
	words := strings.Fields(head + " 0")
	for _, word := range words[1:] {
		name, setting, _ := strings.Cut(word, "=")
		s.options[name] = setting
	}
	times := s.times(words[1])
	switch words[0] {
	case "anew":
	case "push":
		s.push(times)
	case "until":
		s.runUntil(times[0])
	case "retire":
		s.runUntil(times[0])
		s.rig.Retire("host")
	case "pause":
		for ; s.now < times[0]-1; s.now++ {
			s.due[s.now+2] = append(s.due[s.now+1], s.due[s.now+2]...)
		}
	case "ask":
		var answers []string
		for _, now := range times {
			s.runUntil(now)
			answers = append(answers, s.describe(s.ask(s.number("at", now))))
		}
		return strings.Join(answers, "\n")
	case "named":
		return s.named(times[0], times[len(times)-1])
	default:
		s.t.Fatalf("%q is no command", line)
	}
	return ""
}

func (s *story) must(err error) {
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *story) parse(number string) int {
	n, err := strconv.Atoi(number)
	s.must(err)
	return n
}

func (s *story) number(option string, usual int) int {
	return s.parse(cmp.Or(s.options[option], strconv.Itoa(usual)))
}

// times reads a list such as 10..40/15,50, which is 10, 25, 40 and 50.
func (s *story) times(list string) (times []int) {
	for item := range strings.SplitSeq(list, ",") {
		span, step, _ := strings.Cut(item, "/")
		from, to, _ := strings.Cut(span, "..")
		for t := s.parse(from); t <= s.parse(cmp.Or(to, from)); t += s.parse(cmp.Or(step, "1")) {
			times = append(times, t)
		}
	}
	return times
}

func millis(second int) int64 { return querytest.Epoch + int64(second)*1000 }

func (s *story) push(times []int) {
	for _, t := range times {
		arrival := max(t+s.number("late", 0), s.number("arrives", 0))
		if arrival <= s.now {
			s.t.Fatalf("a push would arrive at %d, and it is %d", arrival, s.now)
		}
		batches := map[string]*batch.Batch{}
		for word := range strings.FieldsSeq(s.text) {
			series, point := s.sample(word, t)
			producer := series.Get(querytest.Label)
			if batches[producer] == nil {
				batches[producer] = s.newBatch(producer)
				s.due[arrival] = append(s.due[arrival], batches[producer])
			}
			batches[producer].Samples.Add(series, []promql.FPoint{point}, nil)
		}
	}
}

func (s *story) newBatch(producer string) *batch.Batch {
	b := &batch.Batch{Producer: producer, Sender: s.options["by"], Origin: uint32(s.number("address", 1))}
	if b.Sender != "" {
		b.HAReplica = batch.HAReplicaOf([]byte(b.Sender))
	}
	if _, exported := s.options["otlp"]; exported {
		b.Stream = 1
	}
	return b
}

// sample reads a word such as x, x{job="other"}, x=stale or x@12.
func (s *story) sample(word string, t int) (labels.Labels, promql.FPoint) {
	end := strings.IndexByte(word, '}') + 1
	rest, number, _ := strings.Cut(word[end:], "=")
	rest, date, _ := strings.Cut(rest, "@")
	series, err := parser.NewParser(parser.Options{}).ParseMetric(word[:end] + rest)
	s.must(err)
	set := labels.NewBuilder(series).Set("instance", cmp.Or(series.Get("instance"), "host")).Set("job", cmp.Or(series.Get("job"), "node"))
	if strings.Contains(word, `job=""`) {
		set.Del("job")
	}
	t = s.parse(cmp.Or(date, strconv.Itoa(t)))
	point := promql.FPoint{T: millis(t), F: float64(t)}
	switch series.Get("__name__") {
	case "up":
		point.F = 1
	case "samples":
		set.Set("__name__", "scrape_samples_post_metric_relabeling")
	}
	switch {
	case number == "stale":
		point.F = math.Float64frombits(value.StaleNaN)
	case strings.HasPrefix(number, "t"):
		point.F += float64(s.parse(number[1:]))
	case number != "":
		point.F = float64(s.parse(number))
	}
	return set.Labels(), point
}

func (s *story) runUntil(end int) {
	if end < s.now {
		s.t.Fatalf("it is %d, and cannot become %d", s.now, end)
	}
	for s.now < end {
		s.now++
		s.rig.Jump(millis(s.now))
		for _, b := range s.due[s.now] {
			if v := s.rig.Send(b); v.Outcome != batch.Saved || v.Refused > 0 {
				s.t.Fatalf("a push at %d gets %+v", s.now, v)
			}
		}
		s.rig.MatchFailures()
	}
	if s.restarts {
		s.rig.Restart()
	}
}

func (s *story) ask(at int) *query.Answer {
	a, err := s.rig.Ask(s.text, querytest.At(millis(at)), querytest.From(certificate.Exact), querytest.MinCoverage(0),
		func(r *query.Request) { r.MaxStaleness = time.Duration(s.number("staleness", 60)) * time.Second })
	s.must(err)
	return a
}

// describe gives an answer's values, whom it names, and the earlier time that it is about if it has had to wait.
func (s *story) describe(a *query.Answer) string {
	var values []string
	switch v := a.Value.(type) {
	case promql.Vector:
		for _, sample := range v {
			values = append(values, strings.TrimPrefix(fmt.Sprintf("%s=%v", briefly(sample.Metric), sample.F), "="))
		}
	case promql.Matrix:
		for _, series := range v {
			var floats []float64
			for _, point := range series.Floats {
				floats = append(floats, point.F)
			}
			values = append(values, fmt.Sprintf("%s=%v", briefly(series.Metric), floats))
		}
	}
	slices.Sort(values)
	text := fmt.Sprintf("%d: %s, %s", s.now, cmp.Or(strings.Join(values, " "), "empty"), cmp.Or(states(a), "clean"))
	if watermark := int(a.Certificate.Watermark - float64(querytest.Epoch/1000)); watermark < s.number("at", s.now) {
		text += fmt.Sprint(", as of ", watermark)
	}
	return text
}

// briefly leaves out the labels that a script need not give.
func briefly(series labels.Labels) string {
	set := labels.NewBuilder(series).Del("__name__", "instance")
	if series.Get("job") == "node" {
		set.Del("job")
	}
	return series.Get("__name__") + strings.TrimSuffix(set.Labels().String(), "{}")
}

func states(a *query.Answer) string {
	var all []string
	for _, p := range a.Certificate.Producers.Absent {
		all = append(all, p.State)
	}
	return strings.Join(all, " ")
}

// named asks about each second of a span, and tells in which the answer names somebody.
func (s *story) named(from, to int) string {
	var spans []string
	state, since := "", from
	for t := from; t <= to+1; t++ {
		next := ""
		if t <= to {
			next = states(s.ask(t))
		}
		if next == state {
			continue
		}
		if state != "" {
			spans = append(spans, fmt.Sprintf("%s %d..%d", state, since, t-1))
		}
		state, since = next, t
	}
	return cmp.Or(strings.Join(spans, ", "), "never")
}
