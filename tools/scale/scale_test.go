package main

import (
	"bytes"
	"encoding/xml"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"vouch/tools/harness"
	"vouch/tools/scale/api"
	"vouch/tools/scale/check"
	"vouch/tools/scale/record"
	"vouch/tools/scale/report"
)

// The test's own binary is the program, if it is given a command.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
		return
	}
	harness.Main(m)
}

// TestASmallFleet runs twelve hosts as if on two machines, through every event, and then spoils
// the record in each way that the checker should notice.
func TestASmallFleet(t *testing.T) {
	t.Parallel()
	runSmallFleet(t, harness.Up(t, "--nodes", "1", "--gateways", "0"), "0")
}

// TestASmallFleetThatPushes does the same through a gateway, with TLS and three one-off queries a second.
func TestASmallFleetThatPushes(t *testing.T) {
	t.Parallel()
	r := runSmallFleet(t, harness.Up(t, "--nodes", "1", "--secure"), "10000")
	isExact := func(a record.Answer) bool { return a.Certificate.Source == "exact" && strings.Contains(a.Expr, "ms]") }
	if !r.Ledgers[0].Pushes || !slices.ContainsFunc(r.Answers, isExact) {
		t.Error("nobody pushed, or no one-off answer was checked")
	}
}

// runSmallFleet has the hosts push if the cluster has gateways.
func runSmallFleet(t *testing.T, c *harness.Cluster, oneOffs string) *record.Record {
	dir, out := t.TempDir(), t.TempDir()
	credentials := ""
	if strings.HasPrefix(c.Query[0], "https") {
		credentials = filepath.Join(c.Dir, "credentials")
	}
	start := func(command string, flags ...string) *harness.Program {
		return harness.Start(t, slices.Concat([]string{os.Args[0], command, "-scale", "0.0003", "-credentials", credentials}, flags)...)
	}
	finish := func(programs ...*harness.Program) {
		for _, p := range programs {
			for deadline := time.Now().Add(2 * harness.Timeout); p.Running() && time.Now().Before(deadline); {
				time.Sleep(100 * time.Millisecond)
			}
			if p.Stop(syscall.SIGKILL) != 0 {
				t.Fatal(p.Output())
			}
		}
	}
	shares := []string{"0/2", "1/2"}
	for _, share := range shares {
		start("hosts", "-servers", c.Query[0], "-share", share, "-dir", dir, "-history", "2m", "-pace", "30", "-spread", "0", "-gateways", strings.Join(c.Push, ","))
	}
	finish(start("prepare", "-servers", c.Query[0]))

	run := []string{
		"-start", strconv.FormatInt(time.Now().Unix()+2, 10), "-duration", "25s", "-out", out,
		"-cutoff", "1s", "-cutoff-for", "20s", "-restart", "2s", "-rollout", "3s",
	}
	programs := []*harness.Program{start("meter", append(run, "-server", c.Query[0], "-dir", filepath.Join(c.Dir, "server-0"))...)}
	for _, share := range shares {
		programs = append(programs,
			start("load", append(run, "-servers", c.Query[0], "-share", share, "-gateways", strings.Join(c.Push, ","), "-checks", "400", "-one-offs", oneOffs)...),
			start("watch", append(run, "-servers", c.Query[0], "-share", share, "-dir", dir)...))
	}
	finish(programs...)

	read := func() *record.Record {
		r, err := record.Read(out)
		harness.Must(t, err)
		return r
	}
	rep := report.New(read())
	var text, plot bytes.Buffer
	rep.Markdown(&text)
	rep.SVG(&plot)
	harness.Must(t, xml.Unmarshal(plot.Bytes(), new(struct{})))
	if v := rep.Verdict; len(v.Broken) > 0 || v.Values == 0 || v.WithAbsent == 0 || len(rep.Readings) == 0 || len(rep.Slow) == 0 {
		t.Fatal(text.String())
	}
	for _, s := range spoilers {
		t.Run(s.name, func(t *testing.T) {
			r := read()
			r.Answers = slices.DeleteFunc(r.Answers, func(a record.Answer) bool { return !s.suits(a) })
			r.Answers = r.Answers[:min(len(r.Answers), 10)]
			if len(r.Answers) == 0 {
				harness.Skip(t, "this run drew no answer of that kind")
			}
			for i := range r.Answers {
				s.spoil(&r.Answers[i])
			}
			if broken := check.Answers(r).Broken; len(broken) != len(r.Answers) || slices.ContainsFunc(broken, func(line string) bool { return !strings.HasPrefix(line, s.check) }) {
				t.Errorf("%s should fail for each of %d answers, but: %q", s.check, len(r.Answers), broken)
			}
		})
	}
	t.Run("hosts that are back after a gap are not named", func(t *testing.T) {
		r := read()
		i := slices.IndexFunc(r.Answers, func(a record.Answer) bool {
			return isSum(a) && !strings.Contains(a.Expr, "offset") && a.Certificate.Producers.Required > a.Certificate.Producers.AbsentCount
		})
		if i < 0 {
			harness.Skip(t, "this run drew no answer of that kind")
		}
		r.Answers = r.Answers[i : i+1]
		for i, l := range r.Ledgers {
			lost := r.Fleet().Host(l.Host).ScrapeAt(slices.Max(r.Answers[0].Steps))
			r.Ledgers[i].Saved = []record.Scrapes{{From: l.Saved[0].From, To: lost - 2}, {From: lost + 1, To: lost + 1}}
		}
		if broken := check.Answers(r).Broken; len(broken) != 1 || !strings.Contains(broken[0], "never came") {
			t.Errorf("named should fail for %s, but: %q", r.Answers[0].Expr, broken)
		}
	})
	if credentials != "" { // This process has none.
		return rep.Record
	}
	t.Run("a scrape is lost, and another was never sent", func(t *testing.T) {
		r := read()
		r.Ledgers[0].Saved[0].From--
		r.Ledgers[1].Saved[0].From++
		harness.Must(t, check.Audit(t.Context(), c.Query, r, 1))
		for _, l := range r.Ledgers[:2] {
			if name := r.Fleet().Host(l.Host).Name; !strings.Contains(strings.Join(r.Broken, "\n"), "saved: "+name+" ") {
				t.Errorf("the audit did not miss anything of %s: %q", name, r.Broken)
			}
		}
	})
	return rep.Record
}

// A spoiler makes an answer of the kind that suits it wrong, in a way that one check must find.
type spoiler struct {
	name, check string
	suits       func(record.Answer) bool
	spoil       func(*record.Answer)
}

var spoilers = []spoiler{
	{"a sum is off by one bit", "values", isSum, func(a *record.Answer) { newest(a).V = math.Nextafter(newest(a).V, math.Inf(1)) }},
	{"a series is missing", "values", isSum, func(a *record.Answer) { a.Data.Result = a.Data.Result[1:] }},
	{"a point is after the watermark", "values", isSum, func(a *record.Answer) { newest(a).T = a.Certificate.Watermark + 1 }},
	{"a sketch is beyond its bound", "values", func(a record.Answer) bool {
		return a.Certificate.Error.Kind == "relative" && hasPoints(a) && newest(&a).V > 0
	}, func(a *record.Answer) { newest(a).V *= 1.03 }},
	{"the answer is stale", "fresh", isSum, func(a *record.Answer) { a.End = int64(a.Certificate.Watermark) + 61_000 }},
	{"one absent host is not named", "named", countsEachOnce, func(a *record.Answer) {
		a.Certificate.Producers.Absent = a.Certificate.Producers.Absent[1:]
		a.Certificate.Producers.AbsentCount--
	}},
	{"no absent host is named", "named", hasSilent, func(a *record.Answer) { a.Certificate.Producers.Absent, a.Certificate.Producers.AbsentCount = nil, 0 }},
	{"acknowledged samples of the absent are left out", "named", hasAbsent, func(a *record.Answer) { a.Certificate.Producers.Absent[0].Through -= 30_000 }},
	{"a complete group is withheld", "withheld", isSum, func(a *record.Answer) {
		t := api.Millis(a.Asked.UnixMilli() - 60_001)
		a.Certificate.Withheld, a.Warnings = append(a.Certificate.Withheld, api.Withheld{From: t, To: t}), []string{"withheld"}
	}},
}

func hasPoints(a record.Answer) bool {
	return len(a.Data.Result) > 0 && len(a.Data.Result[0].Values) > 0
}
func hasAbsent(a record.Answer) bool { return a.Certificate.Producers.AbsentCount > 0 }

// hasSilent leaves out a host that is back after a gap. That one is also counted among the required, so no count would miss it.
func hasSilent(a record.Answer) bool {
	return slices.ContainsFunc(a.Certificate.Producers.Absent, isSilent)
}

func isSilent(p api.Absent) bool { return p.State == "absent" && len(p.Labels) == 0 }

func countsEachOnce(a record.Answer) bool {
	return hasAbsent(a) && !slices.ContainsFunc(a.Certificate.Producers.Absent, func(p api.Absent) bool { return !isSilent(p) })
}

func isSum(a record.Answer) bool {
	return strings.HasPrefix(a.Expr, "sum by") && strings.HasSuffix(a.Expr, ")") && hasPoints(a)
}

func newest(a *record.Answer) *api.Point {
	points := a.Data.Result[0].Values
	return &points[len(points)-1]
}
