package consensus_test

import (
	"slices"
	"testing"

	"vouch/internal/log/consensus"
)

// cutOff parts some members from all the others, and from any that join later unless they are added.
func (w *world) cutOff(side *[]*member) {
	w.Blocked = func(from, to *member) bool { return slices.Contains(*side, from) != slices.Contains(*side, to) }
	w.idle(3 * second)
}

// heal ends a partition. As in package shardlog, each listens only to its own members.
func (w *world) heal() {
	w.Blocked = func(from, to *member) bool {
		return to.Node != nil && to.Node.Placement().Member(from.String()) == nil
	}
}

// ask lets time pass, in which members ask their outsiders. Whoever of that name is among those given answers.
// It returns those that have had a rival at any time.
func (w *world) ask(ms int64, answering []*member) (stopped []*member) {
	for end := w.now + ms; w.now < end; w.run(consensus.TickEvery.Milliseconds()) {
		for _, m := range w.running() {
			for _, outsider := range m.Node.OutsidersToAsk() {
				for _, other := range answering {
					if other.String() == outsider.Addr && other.Running() {
						m.Node.HearOutsider(outsider.Name, other.Node.Standing())
					}
				}
			}
			if m.Node.Rival() != "" && !slices.Contains(stopped, m) {
				stopped = append(stopped, m)
			}
		}
	}
	return stopped
}

func (w *world) recoverWithout(through *member, others []*member) {
	var without []string
	for _, other := range others {
		without = append(without, other.String())
	}
	w.recover(through, without...)
}

func (w *world) remove(through *member, others []*member) {
	for _, other := range others {
		w.leave(through, other)
	}
	w.await("they are removed", func() bool {
		return !slices.ContainsFunc(others, func(m *member) bool { return !through.Node.Placement().HasRemoved(m.String()) })
	})
	w.run(second)
}

// expectRivals fails unless just these members have one, once all have had the time to ask.
func (w *world) expectRivals(members ...*member) {
	w.t.Helper()
	w.ask(7*second, w.Members)
	for _, m := range w.running() {
		if rival := m.Node.Rival(); (rival != "") != slices.Contains(members, m) {
			w.t.Fatalf("the rival of %s is %q", m, rival)
		}
	}
}

// splitForGood has each half of six members recover without the other, and remove it.
func (w *world) splitForGood(m []*member) {
	w.cutOff(new(m[:3]))
	w.recoverWithout(m[0], m[3:])
	w.recoverWithout(m[3], m[:3])
	w.remove(m[0], m[3:])
	w.remove(m[3], m[:3])
	w.progress(m...)
	w.heal()
}

func TestTwoRecoveriesThatHaveRemovedEachOtherKnowOfEachOther(t *testing.T) {
	eachSeed(t, 6, func(w *world, m []*member) {
		w.splitForGood(m)
		w.expectRivals(m...)
		w.stop(m...)
		w.start(m...)
		w.expectRivals(m...)
		w.stop(m[4], m[5]) // The one that is left can acknowledge nothing.
		w.expectRivals(m[3])
		w.progress(m[:3]...)
	})
}

func TestRivalsThatWereNoFoundersAreFoundToo(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		m = append(m, w.join(m[0]), w.join(m[0]), w.join(m[0]))
		w.settle()
		w.cutOff(new(m[:3]))
		w.recoverWithout(m[3], m[:3])
		w.remove(m[3], m[:3])
		w.stop(m[1], m[2]) // The founders have most of every stream, and now lose that.
		w.wipe(m[1], m[2])
		w.start(m[1], m[2])
		w.idle(3 * second)
		w.recoverWithout(m[0], m[3:])
		w.remove(m[0], m[3:])
		w.heal()
		w.expectRivals(m...)
	})
}

// The two that have kept their majority need no recovery, so the third one's history descends from theirs.
func TestARecoveryKnowsOfAMajorityThatHasGoneOnAndRemovedIt(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		side := []*member{m[2]}
		w.cutOff(&side)
		w.join(m[0])
		w.remove(m[0], m[2:])
		w.recoverWithout(m[2], m[:2])
		side = append(side, w.join(m[2]))
		side = append(side, w.join(m[2]))
		w.remove(m[2], m[:2])
		w.heal()
		w.expectRivals(side...)
	})
}

func TestRemovedMembersThatComeBackStopNobody(t *testing.T) {
	for name, recovered := range map[string]bool{"on their old disks": false, "from a rival that has not removed the others": true} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 6, func(w *world, m []*member) {
				w.cutOff(new(m[:3]))
				w.recoverWithout(m[0], m[3:])
				if recovered {
					w.recoverWithout(m[3], m[:3])
					w.run(5 * second)
				}
				w.stop(m[3:]...)
				w.remove(m[0], m[3:])
				w.heal()
				w.start(m[3:]...)
				if stopped := w.ask(20*second, m); slices.ContainsFunc(m[:3], func(each *member) bool { return slices.Contains(stopped, each) }) {
					w.t.Errorf("%v have had a rival", stopped)
				}
			})
		})
	}
}

// They may not hear the cluster, and so go on among themselves.
func TestOldDisksThatAreStillCutOffStopNobody(t *testing.T) {
	eachSeed(t, 6, func(w *world, m []*member) {
		w.cutOff(new(m[:3]))
		w.recoverWithout(m[0], m[3:])
		w.remove(m[0], m[3:])
		w.expectRivals()
	})
}

// To the log, a cluster that is restored from a backup of this one is another too.
func TestAnotherClusterAtTheAddressesOfRemovedMembersStopsNobody(t *testing.T) {
	eachSeed(t, 6, func(w *world, m []*member) {
		other := newWorld(t, w.Rand.Uint64(), 6)
		other.Members[0].Config.Cluster = m[0].Node.History().Cluster
		other.start(other.Members...)
		other.settle()
		other.splitForGood(other.Members)
		w.splitForGood(m)
		if stopped := w.ask(7*second, other.Members); stopped != nil {
			w.t.Errorf("%v have had a rival", stopped)
		}
	})
}
