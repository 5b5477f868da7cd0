package consensus_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/log/consensus"
)

// The founders of a cluster that has grown lose their disks, and come and go. While nothing reaches them, nobody gives an order.
// Once a call of the living cluster reaches any one of them, an operator gives orders too, and the replies may not get out.
func TestEmptiedFoundersNeverBeginASecondCluster(t *testing.T) {
	for i := range *seeds {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := started(t, seed, 3)
			w.Delay = 1 + w.Rand.Int64N(40)
			founders, cluster := slices.Clone(w.Members), w.Members[0].Node.History().Cluster
			caller := w.join(founders[0])
			w.settle()
			w.run(w.Rand.Int64N(second))
			var reached *member
			w.Blocked = func(from, to *member) bool { return (from == caller) != (to == caller) && to != reached }
			w.wipe(founders...)
			for step := range 24 {
				if step == 12 {
					reached = founders[w.Rand.IntN(len(founders))]
					w.run(second)
				}
				switch m := founders[w.Rand.IntN(len(founders))]; w.Rand.IntN(4) {
				case 0:
					w.wipe(m)
				case 1:
					m.Ordered = reached != nil
				default:
					w.start(founders...)
				}
				w.run(w.Rand.Int64N(1 << w.Rand.IntN(13)))
				for _, m := range w.running() {
					if in := m.Node.History().Cluster; in != "" && in != cluster {
						w.fail("%s is in a second cluster", m)
					}
				}
			}
			w.Blocked = nil
			w.start(founders...)
			w.await("all are back in the first cluster", func() bool {
				return !slices.ContainsFunc(w.Members, func(m *member) bool { return m.Node.History().Cluster != cluster })
			})
		})
	}
}

func TestFoundersSayWhatTheyWaitForUntilAnOrderFindsThemAll(t *testing.T) {
	for asked := range 3 {
		w := newWorld(t, uint64(asked), 3)
		m := w.Members[asked]
		waitsFor := func(want string) {
			t.Helper()
			w.run(2 * second)
			if got := m.Node.WaitsFor(); !strings.Contains(got, want) || m.Node.History() != (consensus.History{}) {
				t.Fatalf("%s waits for %q, and not %q", m, got, want)
			}
		}
		absent := w.Members[(asked+1)%3]
		absent.Config.RedialTime = 3 * time.Second
		w.Members[2].Ordered = false
		w.start(w.Members...)
		w.run(10 * second)
		waitsFor("run `vouch init`")
		w.stop(absent)
		m.Ordered = true
		waitsFor("no word from the founder " + absent.String())
		w.start(absent)
		waitsFor(absent.String() + " is listening for a living cluster")
		m.Ordered = false // The operator has given up.
		w.run(10 * second)
		waitsFor("run `vouch init`")
		m.Ordered = true
		w.settle()
	}
}

func TestAMemberOnTheDiskOfAnotherClusterStopsAndSaysSo(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		w.stop(m...)
		old := m[2].Disk
		w.wipe(m...)
		m[0].Ordered = true
		w.start(m...)
		w.settle()
		m[2].CutPower()
		m[2].Disk = old
		w.start(m[2])
		w.idle(3 * second)
		if err := m[2].Node.Err(); err == nil || !strings.Contains(err.Error(), "is of the cluster") {
			w.t.Fatal("its error is", err)
		}
	})
}

// Two founders stop before they hear of the founding. One disk at most is lost, so no operator is needed.
func TestAFoundingOutlastsTwoRestartsAndOneLostDisk(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(t, seed, 3)
		first, others := w.Members[0], w.Members[1:]
		first.Ordered = true
		w.start(w.Members...)
		for first.Node.History() == (consensus.History{}) {
			w.idle(1)
		}
		w.stop(others...)
		w.idle(2 * second)
		isEmptied := seed%3 > 0
		if isEmptied {
			w.wipe(others[seed%2])
		}
		w.startInAnyOrder(others...)
		w.settle()
		if warns := strings.Contains(w.log.String(), "nobody can tell"); warns && !isEmptied {
			t.Errorf("seed %d: no disk is lost, and answers warn", seed)
		}
	}
}
