package notify

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"vouch/internal/ruler/alert"
)

const twoDestinations = `
alerting:
  alertmanagers:
    - static_configs: [{targets: [am]}]
    - {static_configs: [{targets: [other]}], alert_relabel_configs: [{target_label: site, replacement: north}]}`

func (w *world) refuseAt(name string, status int, dislikes func(notifier.Alert) bool) {
	am := w.am(name)
	w.change(func() { am.objection, am.dislikes = status, dislikes })
}

func TestARefusedAlertPagesInALesserFormAndHoldsUpNoOther(t *testing.T) {
	isLarge := func(a notifier.Alert) bool {
		return a.Labels.Get("instance") == "odd" && len(a.GeneratorURL)+len(a.Annotations.String()) > 4000
	}
	for name, c := range map[string]struct {
		rule     string
		status   int
		dislikes func(notifier.Alert) bool
	}{
		"a name":        {"x", http.StatusBadRequest, func(a notifier.Alert) bool { return a.Labels.Has("service.name") }},
		"an annotation": {"x", http.StatusForbidden, func(a notifier.Alert) bool { return a.Labels.Get("instance") == "odd" && a.Annotations.Has("a") }},
		"its size":      {strings.Repeat("x", 5000), http.StatusRequestEntityTooLarge, isLarge},
		"a reset":       {strings.Repeat("x", longestLinked), 0, isLarge},
	} {
		inWorld(t, func(w *world) {
			w.load("f", strings.Replace(oneRule, "expr: x", "expr: "+c.rule, 1))
			w.refuseAt("am", c.status, c.dislikes)
			a := w.start("a")
			a.Configure(must(config.Load(`
alerting:
  alert_relabel_configs: [{source_labels: [instance], regex: odd, target_label: service.name, replacement: shop}]
  alertmanagers: [{static_configs: [{targets: [am]}]}]`, quiet)))
			w.firing = func(second int) []string {
				if during(10, 100)(second) == nil {
					return nil
				}
				return []string{"h", "odd", "z"}
			}
			w.expectFiring(10, "10, 10, 10")
			w.expectFiring(100, "")
			for _, got := range w.heard("am", "A") {
				if got.Annotations.Has("vouch_refused") != (got.Labels.Get("instance") == "odd") {
					t.Fatalf("%s: it has sent %+v", name, got)
				}
			}
			if testutil.ToFloat64(a.errors) == 0 || a.mute() != "" {
				t.Errorf("%s: it counts %v errors, and says %q", name, testutil.ToFloat64(a.errors), a.mute())
			}
		})
	}
}

func TestManyRefusedAlertsHoldUpNoLaterPage(t *testing.T) {
	for name, dislikes := range map[string]func(notifier.Alert) bool{
		"in full":       func(a notifier.Alert) bool { return a.Labels.Get("instance") != "h" && !a.Annotations.Has(refusedNote) },
		"in every form": func(a notifier.Alert) bool { return a.Labels.Get("instance") != "h" },
	} {
		inWorld(t, func(w *world) {
			w.refuseAt("am", http.StatusBadRequest, dislikes)
			w.start("a").setWay(way{takes: 100 * time.Millisecond})
			w.firing = func(second int) []string {
				hosts := during(10)(second)
				for i := range 100 {
					hosts = append(hosts, fmt.Sprint("odd", i))
				}
				return hosts
			}
			w.until(13)
			if !slices.ContainsFunc(w.heard("am", "A"), func(a arrival) bool { return a.Labels.Get("instance") == "h" }) {
				t.Errorf("%s: the page has waited for 3 s", name)
			}
			w.until(150)
			w.change(func() {
				held, outbox := len(w.ams["am"].held), w.ledger.Outbox
				if (held == 101) != (name == "in full") || outbox.Receipts.Through() != outbox.Raised {
					t.Errorf("%s: Alertmanager has %d alerts, and the outbox is %+v", name, held, outbox)
				}
			})
		})
	}
}

func TestAnAlertThatIsRefusedInEveryFormIsReportedAndTriedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.refuseAt("am", http.StatusBadRequest, func(notifier.Alert) bool { return true })
		a := w.start("a")
		w.firing = during(10)
		w.until(200)
		if !strings.Contains(a.mute(), `instance="h"`) || testutil.ToFloat64(a.sent) != 0 {
			t.Errorf("it counts %v as sent, and says %q", testutil.ToFloat64(a.sent), a.mute())
		}
		w.refuseAt("am", 0, nil)
		w.expectFiring(270, "10")
		if a.mute() != "" || slices.ContainsFunc(w.heard("am", "A"), func(a arrival) bool { return !a.Annotations.Has("a") }) {
			t.Errorf("it has sent %v, and says %q", w.heard("am", "A"), a.mute())
		}
	})
}

func TestAnEpisodeThatEndsWhileItIsRefusedIsSentLater(t *testing.T) {
	inWorld(t, func(w *world) {
		w.refuseAt("am", http.StatusBadRequest, func(notifier.Alert) bool { return true })
		a := w.start("a")
		w.firing = during(10, 30)
		w.until(100)
		if tries := testutil.ToFloat64(a.errors); tries > 30 {
			t.Errorf("it has been posted %v times", tries)
		}
		w.refuseAt("am", 0, nil)
		w.until(300)
		w.expect("am", "A", "fires 120, ends 140")
	})
}

func TestADestinationThatIsDownMakesNoOtherPageTwice(t *testing.T) {
	inWorld(t, func(w *world) {
		w.alerting = twoDestinations
		other := w.am("other")
		w.change(func() { other.way.refused = true })
		w.firing = during(10, 20)
		for _, until := range []int{100, 200, 300} {
			w.start("a")
			w.until(until)
			w.kill("a")
			w.change(func() { other.way.refused = until < 200 })
		}
		w.expect("am", "A", "fires 10, ends 20")
		w.expect("other", "A", "fires 200, ends 210")
	})
}

func TestADestinationThatDiscoveryHasEmptiedIsStillOwed(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.start("a")
		w.until(1)
		alerting := must(config.Load(strings.Replace(twoDestinations, "static_configs: [{targets: [other]}]", "file_sd_configs: [{files: [none.json]}]", 1), quiet))
		a.configuring.Lock() // Configure would start a real discovery.
		a.alerting = alerting
		a.relink()
		a.configuring.Unlock()
		w.firing = during(10, 20)
		w.until(50)
		if !strings.Contains(a.mute(), "discovered") {
			t.Errorf("it says %q", a.mute())
		}
		a.takeDiscovered(sourcesOf(alerting), discovered{"1": {{Targets: []model.LabelSet{{model.AddressLabel: "other"}}}}})
		w.until(100)
		w.expect("am", "A", "fires 10, ends 20")
		w.expect("other", "A", "fires 50, ends 60")
	})
}

func TestNoOutageShortensAnEpisode(t *testing.T) {
	for _, back := range []int{13, 22, 25, 40} {
		inEachOutage(t, func(w *world, outage func(from, to int)) {
			w.firing = during(10, 50)
			outage(5, back)
			w.expectFiring(back+38, "10")
			w.expectFiring(back+41, "")
		})
	}
}

func TestAReloadEndsAlertsUnderTheirOldLabels(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.start("a")
		w.firing = during(10, 50)
		w.until(20)
		a.Configure(must(config.Load("global: {external_labels: {site: north}}\n"+oneAlertmanager, quiet)))
		w.expectFiring(21, "10")
		w.expectFiring(51, "")
	})
}

func TestAlertsThatRelabellingMakesEqualAreOne(t *testing.T) {
	inWorld(t, func(w *world) {
		w.alerting = strings.Replace(oneAlertmanager, "{", "{alert_relabel_configs: [{action: labeldrop, regex: instance}], ", 1)
		w.start("a")
		w.firing = func(second int) []string {
			return [][]string{nil, {"old"}, {"new", "old"}, {"new"}, nil}[min(second/20, 4)]
		}
		w.until(200)
		w.expect("am", "A", "fires 20, ends 80")
	})
}

func TestAListOfMissedEpisodesIsRoutedAsTheyWouldHaveBeen(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.labels = map[string]labels.Labels{
			"p": labels.FromStrings("severity", "page", "team", "db"),
			"q": labels.FromStrings("severity", "page", "team", "db"),
			"r": labels.FromStrings("severity", "ticket", "team", "web"),
		}
		w.firing = func(second int) []string { return [][]string{nil, {"p", "q", "r"}, nil}[min(second/10, 2)] }
		w.stalled = true
		w.until(1000)
		w.stalled = false
		w.until(1002)
		var got []string
		for _, list := range w.heard("am", alert.MissedName) {
			got = append(got, fmt.Sprint(list.Labels.MatchLabels(false, "alertname", "list"), strings.Count(list.Annotations.Get("description"), "\n")))
		}
		slices.Sort(got)
		if want := []string{`{instance="r", severity="ticket", team="web"} 1`, `{severity="page", team="db"} 2`}; !slices.Equal(slices.Compact(got), want) {
			t.Errorf("the lists are %q, want %q", got, want)
		}
	})
}

// Beside the faults of FuzzEveryEpisodeArrivesAndTheLastWordIsTrue, one alert is taken only bare and one never, and another destination comes and goes.
func FuzzNoAlertOrDestinationHoldsUpAnother(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		inWorld(t, func(w *world) {
			w.alerting = twoDestinations
			w.refuseAt("am", []int{http.StatusRequestEntityTooLarge, http.StatusBadRequest}[seed%2], func(a notifier.Alert) bool {
				return a.Labels.Get("instance") == "p" || (a.Labels.Get("instance") == "q" && a.Annotations.Has("a"))
			})
			other := w.am("other")
			changes := w.flapUnder(seed, func(rng *rand.Rand) {
				w.harm(rng)
				w.change(func() { other.way.refused = rng.IntN(2) == 0 })
			})
			delete(changes, "p")
			w.checkEpisodes(seed, changes)
		})
	})
}

func TestARestartWithNewLabelsEndsAlertsUnderTheirOldOnes(t *testing.T) {
	configs := []string{
		oneAlertmanager,
		"global: {external_labels: {site: north}}\n" + oneAlertmanager,
		strings.Replace(oneAlertmanager, "{", "{alert_relabel_configs: [{source_labels: [instance], regex: '(h)', target_label: host}], ", 1),
		strings.Replace(oneAlertmanager, "[{", "[{alert_relabel_configs: [{action: labeldrop, regex: instance}], ", 1),
	}
	for i, before := range configs {
		for _, successor := range []string{"a", "b"} {
			inWorld(t, func(w *world) {
				w.alerting = before
				w.start("a")
				w.firing = during(10, 50)
				w.until(20)
				w.kill("a")
				w.alerting = configs[(i+1)%len(configs)]
				w.start(successor)
				w.expectFiring(49, "10, 10")
				w.expectFiring(51, "")
			})
		}
	}
}

func TestAnEpisodeAfterARestartEndsNothingUnderTheOldLabels(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.firing = during(30, 50)
		w.until(20)
		w.kill("a")
		w.alerting = "global: {external_labels: {site: north}}\n" + oneAlertmanager
		w.start("a")
		w.until(60)
		heard := w.heard("am", "A")
		if len(heard) == 0 || slices.ContainsFunc(heard, func(a arrival) bool { return !strings.Contains(fmt.Sprint(a.Labels), "north") }) {
			t.Errorf("Alertmanager has heard %v", heard)
		}
	})
}

func TestAServerThatDiesBeforeItsReceiptHasItsEpisodeSentAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.firing = during(10, 11)
		w.until(10)
		w.kill("a")
		w.until(20)
		w.start("b")
		w.until(30)
		if !slices.ContainsFunc(w.heard("am", "A"), func(a arrival) bool { return a.fires() && a.from == "b" }) {
			t.Error("the next server cannot know of the post, so it must send the episode too")
		}
	})
}

func TestEachOfTwoEpisodesThatMeetAtAlertmanagerPagesOnce(t *testing.T) {
	for name, outageFrom := range map[string]int{"the first ends in an outage": 20, "the first is being replayed": 5} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a := w.start("a")
				w.firing = during(10, 40, 70-outageFrom)
				pages := map[string]int{} // the start with which each set of labels first fired
				for second := range 80 {
					a.setWay(way{refused: outageFrom <= second && second < 60})
					w.until(second)
				}
				for _, got := range slices.Backward(w.heard("am", "A")) {
					if got.fires() {
						pages[got.Labels.String()] = w.second(got.StartsAt)
					}
				}
				want := []int{10, 70 - outageFrom}
				if replayed := outageFrom < 10; replayed {
					want = []int{10, 10} // A limit: both pages name the old episode.
				}
				if starts := slices.Sorted(maps.Values(pages)); !slices.Equal(starts, want) {
					t.Errorf("the pages are for the episodes from %v, want %v", starts, want)
				}
			})
		})
	}
}

func TestAnEpisodeThatAlertmanagerHasMergedPagesApartUntilItEnds(t *testing.T) {
	for _, killedAt := range []int{55, 80, 0} {
		inWorld(t, func(w *world) {
			a := w.start("a")
			w.firing = during(10, 40, 50, 100)
			w.until(20)
			a.setWay(way{refused: true})
			w.until(55)
			if killedAt != 55 {
				a.setWay(way{})
			}
			if killedAt != 0 {
				w.until(killedAt)
				w.kill("a")
				w.start("b")
			}
			w.expectFiring(99, "10, 50 apart")
			w.expectFiring(115, "")
		})
	}
}

func TestAnEpisodeAfterAnEndingThatAnotherServerHasSentPagesOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.start("a")
		w.start("b")
		w.firing = during(10, 50, 60)
		w.until(20)
		a.setWay(way{refused: true})
		w.until(60)
		a.setWay(way{})
		w.expectFiring(70, "60")
	})
}

func TestAReplicaThatReturnsDoesNotPageAgainForWhatAnotherHasPaged(t *testing.T) {
	for _, succeeded := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.alerting = "alerting: {alertmanagers: [{static_configs: [{targets: [am, other]}]}]}"
			w.start("a")
			w.firing = during(10, 40, 50)
			w.until(20)
			away := w.am("am")
			w.change(func() { away.way = way{refused: true} })
			w.until(55)
			if succeeded {
				w.kill("a")
				w.start("b")
			}
			w.until(80)
			w.change(func() { away.way = way{} })
			w.expectFiring(99, "10")
		})
	}
}

// catchUpOnTwoEpisodes has rules that were stalled decide on an episode's end, and after a pause on the next one's start.
func (w *world) catchUpOnTwoEpisodes(pause time.Duration) {
	w.start("a")
	w.firing = during(10, 40, 50)
	w.until(20)
	w.stalled = true
	w.until(60)
	backlog := w.decide()
	for _, steps := range [][]alert.Decision{backlog[:25], backlog[25:]} {
		w.apply(alert.Record{Decisions: steps})
		w.servers["a"].Wake()
		time.Sleep(pause)
	}
	w.stalled = false
	w.until(80)
}

func TestAnEpisodeThatRulesCatchUpOnSlowlyIsSentApartUnlessAlertmanagerHasFlushed(t *testing.T) {
	for config, want := range map[string]string{
		"not YAML: [":                 "50, 50 apart",
		"route: {receiver: pager}":    "50, 50 apart",
		"route: {group_interval: 2s}": "50",
		"route: {group_interval: 2s, routes: [{}, {routes: [{group_interval: 1m}]}]}": "50, 50 apart",
	} {
		t.Run(config, func(t *testing.T) {
			inWorld(t, func(w *world) {
				am := w.am("am")
				w.change(func() { am.config = config })
				w.catchUpOnTwoEpisodes(2500 * time.Millisecond)
				w.expectFiring(86, want)
				w.firing = during()
				w.expectFiring(100, "")
			})
		})
	}
}

func TestAnEpisodePagesIfRulesCatchUpOnItJustAfterTheLastOnesEnd(t *testing.T) {
	inWorld(t, func(w *world) {
		w.catchUpOnTwoEpisodes(100 * time.Millisecond)
		w.expectFiring(81, "50, 50 apart")
		w.firing = during()
		w.expectFiring(100, "")
	})
}

func TestAnEpisodePagesThoughTheReplicaThatHeardTheLastOnesEndHasDied(t *testing.T) {
	inWorld(t, func(w *world) {
		w.alerting = "alerting: {alertmanagers: [{static_configs: [{targets: [am, other]}]}]}"
		w.start("a")
		w.firing = during(10, 40, 50)
		w.until(20)
		away, dies := w.am("am"), w.am("other")
		w.change(func() { away.way = way{refused: true} })
		w.until(45)
		w.change(func() { dies.way = way{refused: true} })
		w.until(60)
		w.change(func() { away.way = way{} })
		w.expectFiring(70, "10, 50 apart")
	})
}

func TestAnAlertThatFlapsAtEveryStepIsNotSentApart(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a").setWay(way{takes: 50 * time.Millisecond})
		w.firing = during(10, 20, 21, 30, 31)
		w.expectFiring(25, "21")
		w.expectFiring(40, "31")
	})
}

func TestASuccessorEndsWhatWasSentApartThoughALaterEpisodeFires(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.start("a")
		w.firing = during(10, 40, 50, 80, 85, 130)
		w.until(20)
		a.setWay(way{refused: true})
		w.until(55)
		a.setWay(way{})
		w.expectFiring(70, "10, 50 apart")
		w.kill("a")
		w.until(100)
		w.start("b")
		w.expectFiring(200, "")
	})
}
