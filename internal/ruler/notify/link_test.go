package notify

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/config"

	"vouch/internal/ruler/alert"
)

func (s *server) mute() string {
	var heartbeat alert.Record
	s.Report(&heartbeat)
	return heartbeat.Mute
}

func (w *world) senders(name string) (all []string) {
	for _, a := range w.heard("am", name) {
		all = append(all, a.from)
	}
	return slices.Compact(all)
}

func TestTheNotifyingServerRetriesAndReportsUnknownRules(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.start("a")
		a.setWay(way{refused: true})
		w.firing = during(1)
		w.until(1)
		a.setWay(way{})
		w.until(10)
		w.start("b")
		w.stalled = true
		w.until(200)
		w.stalled = false
		w.until(210)
		w.expect("am", "A", "fires 2")
		w.expect("am", "VouchRulesUnknown", "fires 131, ends 201")
		if heard := w.heard("am", "A"); len(heard) < 7 || len(heard) > 8 || !slices.Equal(w.senders("A"), []string{"a"}) {
			t.Errorf("in 210 s, the alert is sent %d times, by %v", len(heard), w.senders("A"))
		}
	})
}

func TestPlainNotificationsAreAsPrometheusSendsThem(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a", plain)
		w.firing = during(15)
		w.until(150)
		heard := w.heard("am", "A")
		if len(heard) != 3 {
			t.Fatalf("it is sent %d times", len(heard))
		}
		for i, a := range heard {
			if w.second(a.at.Add(-time.Duration(i)*lookEvery)) != 15+60*i || a.Annotations.String() != `{a="b"}` || a.EndsAt.Sub(a.at).Round(time.Second) != 4*time.Minute {
				t.Errorf("post %d is %+v", i, a)
			}
		}
	})
}

func TestAnAlertIsNotResolvedWhileAnotherRuleFiresIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.load("new", oneRule)
		w.firing = during(5)
		for i, file := range []string{"f", "new"} {
			w.until(20 + 20*i)
			w.load(file, "groups: []")
		}
		w.until(100)
		w.expect("am", "A", "fires 5, ends 40")
		w.expectListed()
	})
}

func TestAServerThatCannotNotifySaysSoUntilItCan(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.start("a")
		a.setWay(way{refused: true})
		w.firing = during(1)
		w.until(100)
		if !strings.Contains(a.mute(), "refused") {
			t.Errorf("it says %q", a.mute())
		}
		a.setWay(way{})
		w.until(102)
		if a.mute() != "" || len(w.heard("am", "A")) == 0 {
			t.Errorf("it says %q, and has sent %v", a.mute(), w.heard("am", "A"))
		}
	})
}

func TestTheFirstServerThatCanNotifyDoes(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a").setWay(way{refused: true})
		b := w.start("b")
		w.start("c")
		w.firing = during(1)
		w.until(50)
		b.Configure(must(config.Load("", quiet)))
		w.until(55)
		if got := w.senders("A"); !slices.Equal(got, []string{"b", "c"}) {
			t.Errorf("it is sent by %v", got)
		}
	})
}

// The server before it has just failed to get through. A first post that hung for a while would arrive after that one's later words.
func TestAServerThatBeginsToStandInSendsAnEmptyPostFirst(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a").setWay(way{refused: true})
		w.start("b")
		w.firing = during(1)
		w.until(50)
		if empty := w.am("am").empty; empty != 1 || len(w.heard("am", "A")) == 0 {
			t.Errorf("it has sent %d empty posts, and %v", empty, w.heard("am", "A"))
		}
	})
}

// For a minute, a post hangs until the way is open again or it is given up. The alert ends and fires again meanwhile.
func TestAnAlertmanagerThatIsBackHearsNothingOutOfDate(t *testing.T) {
	for back := 70; back < 82; back++ {
		inWorld(t, func(w *world) {
			a := w.start("a")
			w.firing = during(1, 20, back-1)
			w.until(10)
			a.setWay(way{opensAt: w.began.Add(time.Duration(back) * time.Second)})
			w.until(back + 2)
			w.expect("am", "A", "fires 1")
			if heard := w.heard("am", "A"); w.second(heard[len(heard)-1].StartsAt) != back-1 {
				t.Errorf("2 s after it is back at %d, it has heard %+v", back, heard)
			}
		})
	}
}

// A stand-in's last post is held up for 5 s. Meanwhile the first server, which can notify again, says that the alert has ended.
func TestAPostThatIsHeldUpBrieflyIsNotTheLastWord(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.start("a"), w.start("b")
		a.setWay(way{refused: true})
		w.firing = during(1, 5, 11, 13)
		w.until(10)
		b.setWay(way{opensAt: w.began.Add(16 * time.Second)})
		w.until(11)
		a.setWay(way{})
		w.until(25)
		if heard := w.heard("am", "A"); heard[len(heard)-1].from != "b" {
			t.Errorf("the last word is %+v", heard[len(heard)-1])
		}
		w.expect("am", "A", "fires 2, ends 5, fires 12, ends 13, fires 16, ends 16")
	})
}

func TestANewAlertmanagerIsSentAllThatFires(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.start("a")
		w.firing = during(1, 50)
		w.until(10)
		a.Configure(must(config.Load("global: {external_labels: {site: north}}\n"+strings.Replace(oneAlertmanager, "[am]", "[new]", 1), quiet)))
		w.until(60)
		w.expect("am", "A", "fires 1")
		w.expect("new", "A", "fires 10, ends 50")
		if got := w.heard("new", "A")[0].Labels; got.Get("site") != "north" {
			t.Errorf("its labels are %s", got)
		}
	})
}

func TestRulesThatCatchUpAtOnceAfterARestorePageNobody(t *testing.T) {
	for caughtUp, want := range map[int]string{200: "", 300: "fires 221, ends 301"} {
		inWorld(t, func(w *world) {
			w.start("a")
			w.until(10)
			w.kill("a")
			time.Sleep(3 * time.Minute)
			w.ledger.Break()
			w.stalled = true
			w.until(191)
			w.start("a")
			w.until(caughtUp)
			w.stalled = false
			w.until(400)
			w.expect("am", "VouchRulesUnknown", want)
		})
	}
}

func TestARecoveryWithdrawsNoPageForRulesThatAreStillStalled(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		w.until(10)
		w.stalled = true
		w.until(200)
		w.change(w.ledger.Break)
		w.until(400)
		w.expect("am", "VouchRulesUnknown", "fires 131")
		heard := w.heard("am", "VouchRulesUnknown")
		for i := 1; i < len(heard); i++ {
			if heard[i].at.After(heard[i-1].EndsAt) {
				t.Errorf("it lapses at %d", w.second(heard[i-1].EndsAt))
			}
		}
	})
}
