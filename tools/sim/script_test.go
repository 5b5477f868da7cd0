package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/collector/stream"
	"vouch/internal/promql/plan"
	"vouch/internal/roster"
	"vouch/internal/wire/batch"
	"vouch/tools/sim/oracle"
	"vouch/tools/testkit/script"
)

// TestScripts runs the stories in testdata, whose README lists the commands.
func TestScripts(t *testing.T) {
	script.Check(t, "*.txt", func(t *testing.T, text string) string {
		s := &story{world: newWorld(setup{shards: 2, servers: 2, limits: roster.DefaultLimits(), realStore: true, dir: t.TempDir()}),
			answers: map[string]exchange{}, folders: map[string]string{}}
		perform := func() { script.Perform(&s.output, text, func(line string) string { return s.do(parseCommand(line)) }) }
		if err := s.playAs(t.Name(), perform); err != nil {
			t.Fatalf("%s\n%v", &s.output, err)
		}
		return s.output.String()
	})
}

type story struct {
	*world
	output  strings.Builder
	panels  []panel
	answers map[string]exchange
	folders map[string]string // the spools of killed collectors
	acks    []string
}

// A command is a line: a verb, words, options such as a=b, and after " : " some PromQL.
type command struct {
	verb, text string
	words      []string
	options    map[string]string
}

func parseCommand(line string) command {
	head, text, _ := strings.Cut(line, " : ")
	fields := strings.Fields(head)
	c := command{verb: fields[0], text: text, options: map[string]string{}}
	for _, f := range fields[1:] {
		if name, value, ok := strings.Cut(f, "="); ok {
			c.options[name] = value
		} else {
			c.words = append(c.words, f)
		}
	}
	return c
}

func (s *story) do(c command) string {
	switch c.verb {
	case "collector", "pusher":
		for _, id := range c.words {
			s.addHost(&host{id: id, depot: cmp.Or(c.options["depot"], "d0"), pushes: c.verb == "pusher", load: 10,
				interval: s.span(cmp.Or(c.options["every"], "5s")), troubles: troubles{spoolBytes: int64(s.number(c.options["spool"]))}}, second)
		}
	case "twin":
		const ownSpools = 100 // They are numbered from here.
		h := s.host(c.words[0])
		s.addHost(&host{id: h.id, depot: h.depot, load: h.load, interval: h.interval, spools: ownSpools}, second)
	case "plan":
		s.panels = append(s.panels, s.panel(c))
		s.declare(s.panels, 0)
	case "until":
		s.run(s.instant(c.words[0]) - s.now)
	case "suspend":
		s.freeze(s.instant(c.options["until"]) - s.now)
	case "limit":
		s.limits.MaxLabelBytes = int(s.number(c.options["label-bytes"]))
	case "send":
		s.sendSample(c)
	case "acks":
		acks := cmp.Or(strings.Join(s.acks, "\n"), "none")
		s.acks = nil
		return acks
	case "query", "again":
		return s.query(c)
	case "log":
		for _, l := range s.logs {
			l.down = c.words[0] == "down"
		}
	default:
		for _, name := range c.words {
			if strings.HasPrefix(name, "server-") {
				s.change(s.server(name), c)
			} else {
				s.alter(s.host(name), c)
			}
		}
	}
	return ""
}

func (s *story) change(server *server, c command) {
	switch c.verb {
	case "cut-off", "reconnect":
		server.paused = c.verb == "cut-off"
	case "checkpoint":
		server.checkpoint()
	case "restart":
		server.stop()
		server.start()
	default:
		s.fail("a server cannot %s", c.verb)
	}
}

func (s *story) alter(h *host, c command) {
	switch c.verb {
	case "cut-off", "reconnect":
		h.link.cut = c.verb == "cut-off"
	case "churn":
		h.churned = true
	case "kill":
		h.dead = true
		if !h.pushes {
			s.folders[h.id] = h.collectors[0].dir
			h.collectors[0].kill(s.now - unspooled)
		}
	case "restart":
		if c.options["spool"] == "cut-short" {
			s.must(cutShort(s.folders[h.id], 5))
		}
		h.restart(s.folders[h.id])
	case "set":
		s.set(h, c.options)
	default:
		s.fail("a host cannot %s", c.verb)
	}
}

func (s *story) set(h *host, options map[string]string) {
	for name, value := range options {
		switch name {
		case "clock":
			h.skew = s.span(value)
		case "split":
			h.split = s.span(value)
		case "plan-delay":
			h.planDelay = s.span(value)
		case "lost-acks":
			h.link.lostAcks = s.number(value)
		case "load":
			h.load = s.number(value)
		default:
			s.fail("a host has no %s", name)
		}
	}
}

func (s *story) sendSample(c command) {
	l, err := parser.NewParser(parser.Options{}).ParseMetric(c.text)
	s.must(err)
	sample := stream.Sample{Labels: l, T: s.instant(c.options["at"]), F: s.number(c.options["value"])}
	s.send(encode(l.Get(producerLabel), batch.Push, []stream.Sample{sample}), link{to: s.servers[0]}, func(verdicts []batch.Verdict) {
		ack := "no verdict"
		if verdicts != nil {
			ack = cmp.Or(verdicts[0].Detail, "saved")
		}
		s.acks = append(s.acks, ack)
	})
}

func (s *story) panel(c command) panel {
	p := panel{plan.Query{Expr: c.text, Step: 15 * time.Second, Range: duration(s.span(cmp.Or(c.options["range"], "0s")))}, oracle.Loosely}
	if !strings.Contains(c.text, "/") && !strings.Contains(c.text, "offset") && !strings.Contains(c.text, " or ") && !strings.Contains(c.text, "up") {
		p.judged = oracle.Groups
	}
	return p
}

func (s *story) query(c command) string {
	var x exchange
	server, source := s.server(cmp.Or(c.options["on"], "server-0")), certificate.Source(cmp.Or(c.options["source"], "auto"))
	if c.verb == "again" {
		x = server.again(s.answers[c.words[0]], source)
	} else {
		req := s.request(s.panel(c))
		req.Source, req.MinCoverage = source, s.number(cmp.Or(c.options["min_coverage"], "0.9"))
		x = server.ask(s.panel(c), req)
		s.answers[c.options["as"]] = x
	}
	points := slices.SortedFunc(maps.Keys(x.Values), func(a, b oracle.Point) int { return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.T, b.T)) })
	var text strings.Builder
	for i, p := range points {
		if i == 0 || p.Series != points[i-1].Series {
			text.WriteString("\n" + p.Series)
		}
		fmt.Fprintf(&text, " %.6g@%s", x.Values[p], clock(p.T))
	}
	return strings.TrimSpace(text.String() + "\n" + x.summary())
}

func (s *story) host(id string) *host {
	return s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return h.id == id })]
}

func (s *story) server(name string) *server {
	return s.servers[slices.IndexFunc(s.servers, func(s *server) bool { return s.name == name })]
}

func (s *story) span(text string) int64 {
	d, err := time.ParseDuration(text)
	s.must(err)
	return d.Milliseconds()
}

// instant reads what clock writes.
func (s *story) instant(text string) int64 {
	return origin + s.span(strings.Replace(text, ":", "m", 1)+"s")
}

func (s *story) number(text string) float64 {
	f, err := strconv.ParseFloat(cmp.Or(text, "0"), 64)
	s.must(err)
	return f
}
