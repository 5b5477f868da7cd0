package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

// unless returns the symptom of a story in which something was told that should not have been, or the other way round.
func (s *story) unless(start string, wantTold bool) error {
	if slices.ContainsFunc(s.heard, func(told string) bool { return strings.HasPrefix(told, start) }) == wantTold {
		return nil
	}
	return fmt.Errorf("told %q; want %q among that: %t", s.heard, start, wantTold)
}

func TestAHostThatDiesBesideANewcomerIsNamedAndPagesNobody(t *testing.T) {
	s := newStory(t, hostDown)
	const old, added = `up{instance="old",job="j"} 1`, `up{instance="new",job="j"} 1`
	s.until(100, 5, old)
	s.until(150, 5, old+"\n"+added)
	s.until(400, 5, added)
	wantTold(t, s.heard)
	answer := must(s.Ask("count(up)", querytest.At(s.Now()), querytest.MinCoverage(0)))
	if named := answer.Certificate.Producers.Absent; len(named) != 1 || named[0].ID != "old" {
		t.Errorf("the answer names %v", named)
	}
}

func TestADeadAgentBesideAProberEndsBeforeFiveMinutesAreOver(t *testing.T) {
	s := newStory(t, hostDown+", for: 5m")
	const agent, prober = `up{instance="a",job="node"} 1`, `up{instance="a",job="probe"} 1`
	s.until(100, 5, agent+"\n"+prober)
	s.until(600, 5, prober)
	wantTold(t, s.heard)
}

func TestADeadAgentPagesBesideAProberThatIsAnotherProgram(t *testing.T) {
	for name, c := range map[string]struct {
		before, after uint16 // the prober's program, if it is there
		pages         bool
	}{
		"another program":                     {2, 2, true},
		"which is upgraded":                   {2, 3, true},
		"an upgrade drops one job":            {1, 2, false},
		"an upgrade gives the job a new name": {0, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, hostDown+", for: 5m")
			for s.second < 100 {
				s.until(s.second+5, 0, "")
				s.pushUpAs("node", 1)
				if c.before != 0 {
					s.pushUpAs("probe", c.before)
				}
			}
			s.Checkpoint()
			s.Restart()
			for s.second < 600 {
				s.until(s.second+5, 0, "")
				s.pushUpAs("probe", c.after)
			}
			if err := s.unless("firing Down", c.pages); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestARenamedJobEndsThoughItsSendersUpgradeOverlapsIt(t *testing.T) {
	for _, c := range []struct {
		joins, stops int64
		pages        bool
	}{{80, 100, false}, {20, 100, true}, {400, 720, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newStory(t, hostDown+", for: 5m")
			for s.second < c.stops+400 {
				s.until(s.second+5, 0, "")
				if s.second <= c.stops {
					s.pushUpAs("old", 1)
				}
				if s.second >= c.joins {
					s.pushUpAs("new", 2)
				}
			}
			if err := s.unless("firing Down", c.pages); err != nil {
				t.Error(err)
			}
		})
	}
}

// pushUpAs pushes from one address, whatever the program.
func (s *story) pushUpAs(job string, program uint16) {
	b := batch.Batch{Producer: "a", Kind: batch.Push, Origin: 7, Program: program}
	b.Samples.Add(labels.FromStrings("__name__", "up", "instance", "a", "job", job), []promql.FPoint{{T: s.Now(), F: 1}}, nil)
	s.Send(&b)
}

func TestAHostThatDiesBehindARefusedSenderPagesOnceTheRefusalEnds(t *testing.T) {
	s := newStory(t, hostDown)
	s.until(100, 5, hostUp)
	s.Limits.HeldUp = holdup.ListOf(holdup.Sender{Producer: holdup.HashOf("h")})
	s.until(600, 5, "")
	wantTold(t, s.heard)
	s.Limits.HeldUp = holdup.ListOf()
	s.until(700, 5, "")
	wantTold(t, s.heard, "firing Down dh at 630")
}

func TestAPushedHostWhoseRemovalARestoreHasLostPagesAsDead(t *testing.T) {
	s := newStory(t, hostDown)
	s.until(60, 5, hostUp+"\n"+`up{instance="removed"} 1`)
	for _, shard := range s.Shards {
		shard.Restored(s.Now() + 60_000)
	}
	s.stopFor(60)
	s.until(300, 5, hostUp)
	wantTold(t, s.heard, "firing Down removed at 150")
}

func TestADeployThatChangesAnUnknownLabelPagesAsADeath(t *testing.T) {
	s := newStory(t, hostDown)
	s.until(100, 5, `up{instance="a",pod="a",job="j",colour="blue"} 1`)
	s.until(200, 5, `up{instance="b",pod="b",job="j",colour="green"} 1`)
	must(0, s.unless("firing Down", true))
}

func TestAnAlertOfADarkHostOutlastsAQuarterOfAnHour(t *testing.T) {
	const dark = `up{instance="dark",depot="e"} 1` + "\n" + `x{instance="dark",depot="e",tenant="t"} 9`
	endings := map[string]string{"it is back": strings.Replace(dark, " 9", " 1", 1), "it is removed": strings.NewReplacer(" 9", " stale", " 1", " stale").Replace(dark)}
	for name, ending := range endings {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, `alert: Hot, expr: x > 5`, `alert: Long, expr: 'min_over_time(x[16m]) > 5'`, `alert: Tenant, expr: sum by (tenant) (x) > 5`,
				`record: r, expr: sum by (depot) (x)`, `alert: Recorded, expr: r > 5`, `alert: Fleet, expr: sum(x) > 5`)
			s.until(60, 5, hostUp+"\n"+dark)
			s.until(1100, 5, hostUp)
			wantTold(t, s.heard[5:], "resolved Fleet at 965") // It has a host left to go by.
			s.until(1101, 1, ending)
			s.until(1115, 5, hostUp) // That was out of turn, so its next scrape on schedule is waited for until it is overdue.
			if len(s.heard) != 10 {
				t.Errorf("told %q", s.heard)
			}
		})
	}
}

func TestAHostThatLeftEarlierDoesNotKeepAnothersAlert(t *testing.T) {
	const healthy, lagging = `x{instance="w0",job="j",queue="a"} 1`, `x{instance="w1",job="j",queue="b"} `
	for name, before := range map[string]string{"before the alert": "1", "during it": "9"} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, `alert: Lag, expr: max by (job) (x) > 5`)
			s.until(60, 5, hostUp+"\n"+healthy+"\n"+lagging+before)
			s.until(1000, 5, hostUp+"\n"+lagging+"9")
			s.until(1005, 5, hostUp+"\n"+lagging+"stale")
			s.until(1030, 5, hostUp)
			wantTold(t, s.heard[1:], "resolved Lag at 1005")
		})
	}
}

func TestAnAlertOfAFailingTargetEndsOnceItIsPresumedDown(t *testing.T) {
	const up, x = "\n" + `up{instance="off"} `, "\n" + `x{instance="off"} `
	s := newStory(t, `alert: Hot, expr: x > 5`)
	s.until(60, 5, hostUp+up+"1"+x+"9")
	s.until(65, 5, hostUp+up+"0"+x+"stale")
	s.until(1000, 5, hostUp+up+"0")
	wantTold(t, s.heard[1:], "resolved Hot off at 965")
}

func TestAnAlertOfAReplacedHostIsNotKeptForAnotherThatIsDown(t *testing.T) {
	s := newStory(t, `alert: Hot, expr: 'max_over_time(x[16m]) > 5'`)
	s.until(60, 5, hostUp+"\n"+`x{instance="old",job="j"} 9`)
	s.until(1100, 5, `x{instance="new",job="j"} 1`)
	wantTold(t, s.heard[1:], "resolved Hot old at 1020")
}

// A gateway of 0.3 kept the label, and a newer one takes it for the replica's name.
func TestAPairWhoseReplicaLabelBeginsToBeTakenOffPagesNobody(t *testing.T) {
	s := newStory(t, hostDown)
	s.until(60, 5, `up{instance="a",job="j",prometheus_replica="0"} 1`)
	for s.second < 200 {
		s.until(s.second+5, 5, "")
		b := batch.Batch{Producer: "a", Kind: batch.Push, HAReplica: batch.HAReplicaOf([]byte("0"))}
		b.Samples.Add(labels.FromStrings("__name__", "up", "instance", "a", "job", "j"), []promql.FPoint{{T: s.Now(), F: 1}}, nil)
		s.Send(&b)
	}
	if err := s.unless("firing Down", false); err != nil {
		t.Error(err)
	}
}

func TestTheLastValuesOfBriefPodsAreTakenForReportsAndCanPage(t *testing.T) {
	s := newStory(t, `alert: Many, expr: 'sum(m) > 250'`)
	for pod := range int64(6) {
		s.until(60*pod+60, 5, fmt.Sprintf(`m{job="j",instance="p%d"} 100`, pod))
	}
	wantTold(t, s.heard, "firing Many at 136")
}

func TestAnotherRulerSeesADarkDepotOnlyWithoutMinCoverage(t *testing.T) {
	s := newStory(t, hostDown)
	s.until(60, 5, hostUp+"\n"+`x{instance="dark",depot="e"} 9`)
	s.until(120, 5, hostUp)
	const expr = "sum by (depot) (x) > 0"
	answer := must(s.Ask(expr, querytest.At(s.Now())))
	if strings.Contains(answer.Value.String(), `"e"`) || answer.Certificate.Producers.AbsentCount != 1 {
		t.Errorf("the answer is %v and names %v, want the depot withheld and its host named", answer.Value, answer.Certificate.Producers.Absent)
	}
	if answer := must(s.Ask(expr, querytest.At(s.Now()), querytest.MinCoverage(0))); !strings.Contains(answer.Value.String(), `"e"`) {
		t.Errorf("with min_coverage=0 the answer is %v, want the depot as in Prometheus", answer.Value)
	}
}

func TestALongWindowKeepsADarkHostsAlert(t *testing.T) {
	s := newStory(t, `alert: Hot, expr: 'min_over_time(x[20m]) > 5'`)
	s.until(60, 5, hostUp+"\n"+`up{instance="dark",depot="e"} 1`+"\n"+`x{instance="dark",depot="e"} 9`)
	s.until(2300, 5, hostUp)
	wantTold(t, s.heard[1:])
}
