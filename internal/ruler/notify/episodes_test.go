package notify

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/config"
)

// expectFiring compares the starts of the episodes that Alertmanager has as firing, as in "15 apart, 45".
func (w *world) expectFiring(second int, want string) {
	w.t.Helper()
	w.until(second)
	am := w.am("am")
	var all []string
	w.change(func() {
		for _, a := range am.held {
			if a.Name() != "A" || a.Resolved() {
				continue
			}
			text := fmt.Sprint(w.second(a.StartsAt))
			if a.Labels.Has(episodeLabel) {
				text += " apart"
			}
			all = append(all, text)
		}
	})
	slices.Sort(all)
	if got := strings.Join(all, ", "); got != want {
		w.t.Errorf("at %d s, Alertmanager has %q, want %q", second, got, want)
	}
}

// inEachOutage tells a story with an outage of the rules, and with one of Alertmanager.
func inEachOutage(t *testing.T, story func(w *world, outage func(from, to int))) {
	for name, set := range map[string]func(*world, bool){
		"of the rules":    func(w *world, on bool) { w.stalled = on },
		"of Alertmanager": func(w *world, on bool) { w.servers["a"].setWay(way{refused: on}) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.start("a")
				story(w, func(from, to int) {
					w.until(from)
					set(w, true)
					w.until(to - 1)
					set(w, false)
				})
				w.expectListed()
			})
		})
	}
}

func TestEachEpisodeOfAnOutageFiresForAsLongAsItDid(t *testing.T) {
	inEachOutage(t, func(w *world, outage func(from, to int)) {
		w.firing = during(10, 50, 60, 80, 85, 95)
		outage(5, 100)
		w.expectFiring(101, "10 apart, 60 apart, 85")
		for _, a := range w.heard("am", "A") {
			end := map[int]int{10: 50, 60: 80, 85: 95}[w.second(a.StartsAt)]
			if a.fires() && a.Annotations.Get("vouch_ended") != timeText(w.began.UnixMilli()+int64(end)*1000) {
				w.t.Errorf("an episode that ended at %d s is sent as %+v", end, a)
			}
		}
		w.expectFiring(108, "10 apart, 60 apart, 85")
		w.kill("a")
		w.start("b")
		w.expectFiring(118, "10 apart, 60 apart")
		w.expectFiring(138, "10 apart")
		w.expectFiring(141, "")
		w.until(4000)
		if slices.ContainsFunc(w.heard("am", "A"), func(a arrival) bool { return a.fires() && w.second(a.at) > 140 }) {
			w.t.Error("an episode fires again")
		}
	})
}

func TestTheEndOfAnEarlierEpisodeLeavesTheLastFiring(t *testing.T) {
	inEachOutage(t, func(w *world, outage func(from, to int)) {
		w.servers["a"].Configure(must(config.Load(`
alerting:
  alert_relabel_configs: [{action: labelkeep, regex: alertname|instance}]
  alertmanagers: [{static_configs: [{targets: [am]}]}]`, quiet)))
		w.firing = during(15, 30, 45)
		outage(5, 60)
		w.expectFiring(61, "15 apart, 45")
		w.expectFiring(76, "45")
		w.expectFiring(5000, "45")
	})
}

func TestAnEpisodeThatIsOverDoesNotPassForTheRestOfOneThatHadPaged(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.firing = during(10, 30, 45, 55)
		w.until(20)
		w.stalled = true
		w.until(59)
		w.stalled = false
		w.expectFiring(61, "45 apart")
		w.expectFiring(71, "")
	})
}

func TestTheNextEpisodeNeitherCutsALateOneShortNorMakesItPageAgain(t *testing.T) {
	for _, c := range []struct {
		episodes []int
		back     int
		firing   map[int]string
	}{
		{[]int{10, 50, 62, 70}, 60, map[int]string{61: "10", 63: "10 apart, 62", 98: "10 apart", 101: ""}},
		{[]int{10, 100, 105, 110}, 40, map[int]string{104: "10", 106: "105", 128: "105", 131: ""}}, // The first has paged while it fired.
	} {
		inEachOutage(t, func(w *world, outage func(from, to int)) {
			w.firing = during(c.episodes...)
			outage(5, c.back)
			for _, second := range slices.Sorted(maps.Keys(c.firing)) {
				w.expectFiring(second, c.firing[second])
			}
		})
	}
}

func TestEpisodesThatAreSentInTimeHaveOnlyTheAlertsLabels(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.firing = during(10, 11, 12, 50, 51, 52, 2000, 2001, 4000, 4001)
		w.until(4100)
		if slices.ContainsFunc(w.heard("am", "A"), func(a arrival) bool { return a.Labels.Has(episodeLabel) }) {
			t.Error("an episode was set apart")
		}
	})
}
