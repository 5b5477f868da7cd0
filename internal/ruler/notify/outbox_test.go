package notify

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/config"

	"vouch/internal/ruler/alert"
)

func TestAnAlertThatBeganAndEndedInAnOutageIsSentAsFiring(t *testing.T) {
	inEachOutage(t, func(w *world, outage func(from, to int)) {
		w.firing = during(10, 100)
		outage(0, 300)
		w.until(500)
		heard := w.heard("am", "A")
		if first := heard[0]; first.EndsAt.Sub(first.at).Round(time.Second) != 90*time.Second || w.second(first.at) > 300 {
			w.t.Errorf("an alert of 90 s is sent as %+v", first)
		}
		if last := heard[len(heard)-1]; w.second(last.EndsAt) != 100 {
			w.t.Errorf("afterwards, it is sent as %+v", last)
		}
	})
}

func TestAnEpisodeThatWasSentIsNotRaisedAgainByTheNextServer(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.start("b")
		w.firing = during(10, 11)
		w.until(11)
		w.kill("a")
		w.until(100)
		w.expect("am", "A", "fires 10, ends 11")
		w.expectListed()
	})
}

func TestAnAlertThatBeginsAndEndsJustAfterTheNotifyingServerDiesIsSentAsFiring(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.start("b")
		w.firing = during(11, 12)
		w.until(10)
		w.kill("a")
		w.until(100)
		w.expect("am", "A", "fires 14, ends 15")
	})
}

// Alertmanager never brings the end of a firing alert forward, unless it is told of one that is past.
func TestAnAlertThatWasMadeToLastIsResolvedWhenItsTimeIsUp(t *testing.T) {
	for _, caughtUp := range []int{230, 948} {
		for _, takesOver := range []bool{false, true} {
			inWorld(t, func(w *world) {
				w.start("a")
				w.firing, w.stalled = during(10, 50), true
				w.until(caughtUp - 1)
				w.stalled = false
				w.until(caughtUp + 10)
				if takesOver {
					w.kill("a")
					snapshot := must(json.Marshal(w.ledger))
					w.ledger = alert.NewLedger()
					must(0, json.Unmarshal(snapshot, w.ledger))
					w.ledger.Restored()
					w.start("b")
				}
				w.until(caughtUp + 100)
				w.expect("am", "A", fmt.Sprintf("fires %d, ends %d", caughtUp, caughtUp+40))
			})
		}
	}
}

func TestAnAlertThatEndedLongBeforeItsRuleCaughtUpIsSent(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.firing, w.stalled = during(10, 120), true
		w.until(1200)
		w.stalled = false
		w.until(1210)
		w.kill("a")
		w.start("b")
		w.until(2000)
		w.expect("am", "A", "")
		w.expectListed(w.line("h", 10, 120))
		for _, list := range w.heard("am", alert.MissedName) {
			if w.second(list.EndsAt) != 1801 {
				t.Fatalf("the list is sent as %+v", list)
			}
		}
	})
}

func TestAnAlertThatEndedLongBeforeAlertmanagerCameBackIsListed(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.start("a")
		a.setWay(way{refused: true})
		w.firing = during(10, 120)
		w.until(1200)
		a.setWay(way{})
		w.until(1300)
		if slices.ContainsFunc(w.heard("am", "A"), arrival.fires) {
			t.Error("it pages")
		}
		w.expectListed(w.line("h", 10, 120))
	})
}

func TestMoreEpisodesThanTheLedgerKeepsAreAllResolvedOrCounted(t *testing.T) {
	const hosts = 20_100
	for _, away := range []bool{false, true} {
		inWorld(t, func(w *world) {
			a := w.start("a")
			a.setWay(way{refused: away})
			w.firing = func(second int) (all []string) {
				for i := 0; second == 1 && i < hosts; i++ {
					all = append(all, fmt.Sprint(i))
				}
				return all
			}
			w.until(2)
			a.setWay(way{})
			w.until(3)
			fired := len(slices.DeleteFunc(w.heard("am", "A"), func(a arrival) bool { return !a.fires() }))
			lists := w.heard("am", alert.MissedName)
			if !away && (fired != hosts || len(w.heard("am", "A")) != 2*hosts || len(lists) > 0) {
				t.Errorf("%d fired among %d, with the lists %v", fired, len(w.heard("am", "A")), lists)
			}
			if away && (fired != 20_000 || len(lists) != 1 || !strings.HasSuffix(lists[0].Annotations.Get("summary"), ": 100.")) {
				t.Errorf("%d fired, with the lists %v", fired, lists)
			}
		})
	}
}

func TestEachDestinationGetsAnEpisodeAndOneOfItsReplicasIsEnough(t *testing.T) {
	inWorld(t, func(w *world) {
		alerting := must(config.Load(`
alerting:
  alertmanagers:
    - static_configs: [{targets: [am, replica]}]
    - {static_configs: [{targets: [team]}], alert_relabel_configs: [{action: keep, source_labels: [instance], regex: h}]}`, quiet))
		replica, team := w.am("replica"), w.am("team")
		w.change(func() { replica.way.refused, team.way.refused = true, true })
		w.start("a").Configure(alerting)
		w.firing = during(10, 20)
		w.until(50)
		w.change(func() { replica.way.refused = false })
		w.until(100)
		w.expect("am", "A", "fires 10, ends 20")
		if slices.ContainsFunc(w.heard("replica", "A"), arrival.fires) {
			t.Error("the replica pages again")
		}
		w.kill("a")
		w.change(func() { team.way.refused = false })
		w.start("b").Configure(alerting)
		w.until(200)
		w.expect("team", "A", "fires 100, ends 110")
	})
}

// Servers die and are cut off, the rules stall, and posts are refused or hang.
func FuzzEveryEpisodeArrivesAndTheLastWordIsTrue(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Add(uint64(124)) // A post is held up for longer than its episode lasts.
	f.Fuzz(func(t *testing.T, seed uint64) {
		inWorld(t, func(w *world) {
			w.checkEpisodes(seed, w.flapUnder(seed, w.harm))
		})
	})
}

// flapUnder lets the alerts of three hosts come and go under harm, and then mends it. It returns when each changed.
func (w *world) flapUnder(seed uint64, harm func(*rand.Rand)) map[string][]int {
	const end = 1500
	rng := rand.New(rand.NewPCG(seed, 0))
	changes := map[string][]int{}
	for _, host := range []string{"p", "q", "r"} {
		for at := 2 + rng.IntN(50); at < end; at += 1 + rng.IntN(1<<rng.IntN(9)) {
			changes[host] = append(changes[host], at)
		}
	}
	w.firing = func(second int) (hosts []string) {
		for _, host := range []string{"p", "q", "r"} {
			if during(changes[host]...)(second) != nil {
				hosts = append(hosts, host)
			}
		}
		return hosts
	}
	w.start("a")
	for second := 0; second < end; second += 1 + rng.IntN(1<<rng.IntN(8)) {
		w.until(second)
		harm(rng)
	}
	w.mend()
	w.until(end + 500)
	return changes
}

func (w *world) harm(rng *rand.Rand) {
	name := []string{"a", "b", "c"}[rng.IntN(3)]
	s, am := w.servers[name], w.am("am")
	bad := []way{{}, {}, {refused: true}, {opensAt: time.Now().Add(time.Duration(rng.IntN(20_000)) * time.Millisecond)}}[rng.IntN(4)]
	switch choice := rng.IntN(7); {
	case s == nil:
		w.start(name)
	case choice == 0 && len(w.servers) > 1:
		w.kill(name)
	case choice == 1:
		s.setWay(bad)
	case choice == 2:
		w.change(func() { am.way = bad })
	case choice == 3:
		w.stalled = !w.stalled
	case choice == 4 && s.stale == nil:
		s.cutOff()
	default:
		w.change(func() { s.stale = nil })
	}
}

func (w *world) mend() {
	am := w.am("am")
	w.change(func() {
		w.stalled, am.way = false, way{}
		for _, s := range w.servers {
			s.way, s.stale = way{}, nil
		}
	})
}

func (w *world) listedWhenLongOver(host string, from, to int) bool {
	for _, list := range w.heard("am", alert.MissedName) {
		if list.fires() && strings.Contains(list.Annotations.Get("description"), w.line(host, from, to)) {
			return w.second(list.StartsAt)-to >= replayWithin/1000
		}
	}
	return false
}

func (w *world) checkEpisodes(seed uint64, changes map[string][]int) {
	for host, seconds := range changes {
		heard := slices.DeleteFunc(w.heard("am", "A"), func(a arrival) bool { return a.Labels.Get("instance") != host })
		for episode := range slices.Chunk(seconds, 2) {
			sent := slices.ContainsFunc(heard, func(a arrival) bool { return a.fires() && w.second(a.StartsAt) == episode[0] })
			if !sent && (len(episode) == 1 || !w.listedWhenLongOver(host, episode[0], episode[1])) {
				w.t.Errorf("seed %d: the episode %v of %s never arrived", seed, episode, host)
			}
		}
		heard = slices.DeleteFunc(heard, func(a arrival) bool { return a.Labels.Has(episodeLabel) && a.Resolved() })
		if fires := len(seconds)%2 == 1; len(heard) > 0 && heard[len(heard)-1].fires() != fires {
			w.t.Errorf("seed %d: the last word on %s is %+v", seed, host, heard[len(heard)-1])
		}
	}
}
