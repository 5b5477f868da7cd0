package ruler

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
)

func TestPresenceHasTheLabelsThatAHostHasNow(t *testing.T) {
	for name, before := range map[string]string{"added": "", "changed": `,depot="north"`} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, depotDark)
			const relabelled, other = `up{instance="a",depot="south",job="j"} 1`, `up{instance="b",depot="south",job="k"} 1`
			s.until(30, 5, `up{instance="a",job="j"`+before+`} 1`)
			s.until(35, 5, `up{instance="a",job="j"`+before+"} stale\n"+relabelled)
			s.until(90, 5, relabelled+"\n"+other)
			s.until(200, 5, relabelled)
			wantTold(t, s.heard)
			s.until(240, 5, "")
			wantTold(t, s.heard, "firing Dark south at 220")
		})
	}
}

func TestCopiesOfRecordedSeriesThatStopAreNoDeadHost(t *testing.T) {
	f := func(total string, want ...string) {
		t.Run(total, func(t *testing.T) {
			s := newStory(t, hostDead, `record: "job:x:sum", expr: sum(x)`)
			s.until(60, 5, hostUp+"\n"+total+" 1")
			s.until(150, 5, hostUp)
			wantTold(t, s.heard, want...)
		})
	}
	f("job:x:sum")
	f("only_sent", "firing Dead at 85")
}

func TestTheExampleRulesPageForHostsThatDieBehindALiveScraper(t *testing.T) {
	s := newStory(t, `alert: Never, expr: never`)
	s.load("fleet", string(must(os.ReadFile("../../examples/rules/fleet.yml"))))
	scrapes := func(north0, south int) string {
		return fmt.Sprintf("up{instance=\"0\",depot=\"north\"} %d\nup{instance=\"1\",depot=\"north\"} 1\n"+
			"up{instance=\"2\",depot=\"south\"} %[2]d\nup{instance=\"3\",depot=\"south\"} %[2]d", north0, south)
	}
	s.until(30, 5, scrapes(1, 1))
	s.until(50, 5, scrapes(0, 0))
	s.until(100, 5, scrapes(1, 1))
	wantTold(t, s.heard)
	s.until(200, 5, scrapes(0, 0))
	slices.Sort(s.heard)
	wantTold(t, s.heard, "firing DepotFailing south at 150", "firing HostFailing north0 at 165", "firing HostFailing south2 at 165", "firing HostFailing south3 at 165")
}

func TestMachinesThatAreTakenForReplacedAreListed(t *testing.T) {
	f := func(label string, want int) {
		t.Run(label, func(t *testing.T) {
			s := newStory(t, hostDown)
			up := func(name string) string { return fmt.Sprintf(`up{instance=%q,job="j",%s=%[1]q} 1`, name, label) }
			s.until(100, 5, up("old"))
			s.until(150, 5, up("old")+"\n"+up("new"))
			s.until(300, 5, up("new"))
			got := replacedAlerts(s.whatIf.Replacements(s.Readers()), "")
			if len(got) != want || want > 0 && !strings.Contains(got[0].Annotations.Get("summary"), "old") {
				t.Errorf("the alerts are %+v", got)
			}
		})
	}
	f("node", 1)
	f("pod", 0)
}

func TestARestartedServerSaysFromWhenItKnowsWhoWasUp(t *testing.T) {
	s := newStory(t, hostDead)
	s.until(15, 1, hostUp+"\n"+`up{instance="dies"} 1`)
	s.until(60, 1, hostUp)
	before := s.Now()
	s.until(70, 1, hostUp)
	s.Restart()
	s.until(80, 1, hostUp)
	past := must(s.Ask("sum(vouch_producer_up)", querytest.At(before)))
	if past.Value.String() != "" || !strings.Contains(fmt.Sprint(past.Warnings), "only from") {
		t.Errorf("before the restart: %v, with the warnings %q", past.Value, past.Warnings)
	}
	if now := must(s.Ask("sum(vouch_producer_up)", querytest.At(s.Now()))); !strings.Contains(now.Value.String(), "=> 1 ") || len(now.Warnings) > 0 {
		t.Errorf("after it: %v, with the warnings %q", now.Value, now.Warnings)
	}
}

// The disk of the host that is 90 s behind is full from 200 s to 300 s, by when those samples arrive. Its other gauge never stands still.
func TestAHostThatIsSteadilyBehindHasItsAlertsDecidedOnItsSamples(t *testing.T) {
	s := newStory(t, `alert: Full, expr: disk > 90`, `alert: Long, expr: 'max by (instance) (disk) > 90', for: 30s`,
		`alert: Still, expr: 'changes(moves[1m]) == 0 and moves offset 2m'`)
	for second := int64(5); second <= 400; second += 5 {
		s.until(second, 5, fmt.Sprintf("disk{instance=\"timely\"} 10\nmoves{instance=\"timely\"} %d", second%2))
		used := 10
		if second >= 200 && second < 300 {
			used = 99
		}
		s.Push(querytest.Series(t, s.Now()-90_000, 0, fmt.Sprintf("up{instance=\"slow\"} 1\ndisk{instance=\"slow\"} %d\nmoves{instance=\"slow\"} %d", used, second%2))...)
	}
	wantTold(t, s.heard, "firing Full slow at 201", "firing Long slow at 231", "resolved Full slow at 301", "resolved Long slow at 301")
}

func TestTheOthersLeaveASignForAServerThatIsAway(t *testing.T) {
	s := newStory(t, hostDown)
	s.cfg.Members = func() []string { return []string{"a", "b"} }
	s.until(5, 5, hostUp)
	gone := s.Now()
	signAt := func(second int64) (signs []string) {
		for s.second < second {
			s.until(s.second+5, 5, hostUp)
			s.ledger.Servers["a"], s.ledger.Servers["b"] = alert.Server{Heard: s.Now()}, alert.Server{Heard: gone}
			s.noteExcused(s.Readers())
		}
		for _, a := range s.ownAlerts() {
			decided := must(time.Parse(time.RFC3339, a.Annotations.Get(alert.WatermarkNote)))
			signs = append(signs, fmt.Sprint(a.Labels.Get("server"), " is away, and this is recent: ", s.Now()-decided.UnixMilli() < 10_000))
		}
		return signs
	}
	wantTold(t, signAt(80))
	wantTold(t, signAt(110), "b is away, and this is recent: true")
	wantTold(t, signAt(400), "b is away, and this is recent: true")
}
