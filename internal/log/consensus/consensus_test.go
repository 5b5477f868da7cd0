package consensus_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"vouch/internal/log/consensus"
	"vouch/internal/log/consensus/consensustest"
)

var (
	seeds     = flag.Uint64("seeds", 40, "how many random runs to make")
	firstSeed = flag.Uint64("seed", 1, "the first of them")
)

// TestScenarios runs each story on a few seeds. Afterwards all members must be whole, with all that was acknowledged.
func TestScenarios(t *testing.T) {
	for name, s := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for i := range max(1, *seeds/15) {
				w := started(t, *firstSeed+i, s.founders)
				s.run(w, slices.Clone(w.Members))
				w.settle()
			}
		})
	}
}

// loseTheOnlyWitness leaves some acknowledged entries on a and b alone, freezes a, and restarts c and b, whose
// disk has been spoiled. prepare runs before the entries are written, and returns what spoils the disk.
func loseTheOnlyWitness(w *world, m []*member, prepare func(b *member) (spoil func())) {
	a, b, c := m[0], m[1], m[2]
	w.stop(c)
	spoil := prepare(b)
	w.progress(a, b)
	w.run(second)
	a.Freeze()
	w.stop(b)
	spoil()
	w.start(b, c)
}

func secondFailure(prepare func(b *member) (spoil func())) func(*world, []*member) {
	return func(w *world, m []*member) {
		loseTheOnlyWitness(w, m, prepare)
		w.expectNoAcks(m[1], m[2])
		if _, err := m[2].Node.PlanRecovery(nil); err == nil || !strings.Contains(err.Error(), "hear from a") {
			w.t.Fatalf("a recovery without the only witness: %v", err)
		}
		m[0].Thaw()
	}
}

// expectNoAcks waits for longer than every timer.
func (w *world) expectNoAcks(members ...*member) {
	w.run(10 * second)
	for _, m := range members {
		if w.readerOf(m).acks[0] > 0 {
			w.t.Fatalf("%s acknowledges, with nobody to vouch for its disk", m)
		}
	}
}

func oldCopy(b *member) func() {
	old := b.Disk.Copy()
	return func() { b.Disk = old }
}

func oldSnapshot(b *member) func() {
	old := b.Disk.Snapshot()
	return func() { b.Disk = old }
}

func oldSnapshotAndReboot(b *member) func() {
	restore := oldSnapshot(b)
	return func() { b.CutPower(); restore() }
}

func TestAnOldSnapshotForksTheLogIfTheVolumeIsTrusted(t *testing.T) {
	w := started(t, 1, 3)
	w.control, w.Members[1].Config.TrustVolume = true, true
	loseTheOnlyWitness(w, w.Members, oldSnapshotAndReboot)
	w.run(10 * second)
	if len(w.forks) == 0 {
		t.Fatal("no position was acknowledged twice, so the scenarios prove nothing about the wait after a reboot")
	}
}

func TestAnOldDiskForksTheLogWithoutTheGuard(t *testing.T) {
	w := started(t, 1, 3)
	w.control, w.Members[1].Config.Trusting, w.Members[2].Config.Trusting = true, true, true
	loseTheOnlyWitness(w, w.Members, oldCopy)
	w.run(10 * second)
	if len(w.forks) == 0 {
		t.Fatal("no position was acknowledged twice, so the scenarios prove nothing about the guard")
	}
}

func (w *world) moveToNewDisks(members ...*member) {
	w.stop(members...)
	for _, m := range members {
		m.Disk = m.Disk.Copy()
	}
	w.start(members...)
}

func (w *world) awaitMove(observer *member) {
	w.await("a replica is on its way", func() bool {
		for stream, s := range observer.Node.Placement().Streams {
			if s.Moving() && observer.Node.Status(stream).Replicas[s.To].Last.Index > 0 {
				return true
			}
		}
		return false
	})
}

// loseMajority leaves c, which lags, with the only disk. It returns the others' as they were.
func (w *world) loseMajority(a, b, c *member) (old [2]consensustest.Disk) {
	w.stop(c)
	w.progress(a, b)
	w.stop(a, b)
	old = [2]consensustest.Disk{a.Disk.Snapshot(), b.Disk.Snapshot()}
	w.wipe(a, b)
	return old
}

func (w *world) startInAnyOrder(members ...*member) {
	for _, i := range w.Rand.Perm(len(members)) {
		w.start(members[i])
		w.run(w.Rand.Int64N(3) * w.Rand.Int64N(2*second))
	}
}

var scenarios = map[string]struct {
	founders int
	run      func(w *world, m []*member)
}{
	"acks are back soon after one is killed or frozen": {3, func(w *world, m []*member) {
		for i, victim := range m {
			others := slices.Delete(slices.Clone(m), i, i+1)
			for limit, harm := range []func(){victim.Stop, victim.Freeze} {
				w.run(4 * second)
				harm()
				if took := w.timeAcks(others...); took > []int64{500, 1500}[limit] {
					w.t.Errorf("acks took %d ms to come back", took)
				}
				victim.Thaw()
				w.start(victim)
				w.settle()
			}
		}
	}},
	"the leader's disk stops": {3, func(w *world, m []*member) {
		w.run(4 * second)
		m[0].SyncTime = 1 << 40
		w.run(second)
		w.progress(m[1], m[2])
		w.stop(m[0])
		m[0].SyncTime = 3
		w.start(m[0])
	}},
	"all disks are slow, and one is killed": {3, func(w *world, m []*member) {
		m[1].SyncTime, m[2].SyncTime = 900, 900
		w.stop(m[0])
		w.progress(m[1], m[2])
		m[1].SyncTime, m[2].SyncTime = 3, 3
		w.start(m[0])
	}},
	"all lose power, and one stays dead": {3, func(w *world, m []*member) {
		for _, each := range m {
			each.Config.TrustVolume = true
		}
		for i := range m {
			for _, each := range m {
				each.CutPower()
			}
			others := slices.Delete(slices.Clone(m), i, i+1)
			w.start(others...)
			w.progress(others...)
			w.start(m[i])
			w.settle()
		}
		if strings.Contains(w.log.String(), "level=WARN") {
			w.t.Error("a power cut was taken for damage")
		}
	}},
	"all lose power, and two cannot tell whether their volumes were rolled back": {3, func(w *world, m []*member) {
		for _, each := range m {
			each.CutPower()
		}
		for range 2 { // A second start does not make the disks any surer.
			w.stop(m[1], m[2])
			w.start(m[1], m[2])
			w.expectNoAcks(m[1], m[2])
		}
		if s := m[1].Node.Status(0); s.Majority || !slices.Equal(s.Missing, []string{"a"}) || len(s.Rebooted) != 2 || s.Emptied != nil {
			w.t.Errorf("the status is %+v", s)
		}
		for _, loss := range w.recover(m[1], "a") {
			if !slices.Equal(loss.Lost, []string{"a"}) {
				w.t.Errorf("the plan has %+v", loss)
			}
		}
		w.run(second)
		w.progress(m[1], m[2])
		w.start(m[0])
	}},
	"all lose power, and one its disk": {3, func(w *world, m []*member) {
		for _, each := range m {
			each.CutPower()
		}
		w.wipe(m[0])
		w.startInAnyOrder(m...)
	}},
	"one is wiped and another dies as it catches up": {3, func(w *world, m []*member) {
		w.wipe(m[1])
		w.start(m[1])
		w.run(w.Rand.Int64N(second))
		w.stop(m[0])
		w.run(3 * second)
		w.start(m[0])
	}},
	"each is wiped as soon as the last votes": {3, func(w *world, m []*member) {
		for _, each := range m {
			w.wipe(each)
			w.start(each)
			w.await("it votes", func() bool { return each.Node.Joined() && each.Node.Votes() })
		}
	}},
	"one of two is wiped": {2, func(w *world, m []*member) {
		for _, each := range m {
			w.wipe(each)
			w.start(each)
			w.settle()
		}
	}},
	"all are moved to new disks":       {3, func(w *world, m []*member) { w.moveToNewDisks(m...) }},
	"a lone member is moved":           {1, func(w *world, m []*member) { w.moveToNewDisks(m...) }},
	"of six, two of a three are moved": {6, func(w *world, m []*member) { w.moveToNewDisks(m[3], m[4]) }},
	"two are moved, and the third lags": {3, func(w *world, m []*member) {
		w.stop(m[0])
		w.progress(m[1], m[2])
		w.moveToNewDisks(m[1], m[2])
		w.start(m[0])
	}},
	"two come back as copies, of which one is known to be old": {3, func(w *world, m []*member) {
		loseTheOnlyWitness(w, m, oldCopy)
		w.moveToNewDisks(m[0])
		w.expectNoAcks(m...)
		if losses := w.recover(m[2]); losses[0].Survivor != "a" {
			w.t.Errorf("the plan has %+v", losses)
		}
	}},
	"second failure: an empty disk": {3, secondFailure(func(b *member) func() { return func() { b.Disk = consensustest.Disk{} } })},
	"second failure: an old copy":   {3, secondFailure(oldCopy)},
	"second failure: an old snapshot of the volume": {3, func(w *world, m []*member) {
		old := m[1].Disk.Snapshot()
		w.run(2 * second) // c must have written down a later count of b.
		secondFailure(func(b *member) func() { return func() { b.Disk = old } })(w, m)
	}},
	"second failure: a snapshot that only the absent one knows to be old": {3, secondFailure(oldSnapshot)},
	"second failure: such a snapshot, and a reboot":                       {3, secondFailure(oldSnapshotAndReboot)},
	"all are damaged in different places": {3, func(w *world, m []*member) {
		w.trimming = false
		for _, each := range m { // Each starts new files, so that the damage of the next is later in the log.
			w.run(2 * second)
			w.stop(m...)
			w.start(m...)
			w.settle()
			w.run(3 * second)
			each.Disk.DamageAt(len(each.Disk.Segments())-2, 0.5)
		}
		w.stop(m...)
		w.start(m...)
	}},
	"two join and two founders leave": {3, func(w *world, m []*member) {
		d, _ := w.join(m[0]), w.join(m[1])
		w.leave(d, m[0])
		w.leave(d, m[1])
	}},
	"one of three is replaced": {3, func(w *world, m []*member) {
		w.stop(m[1])
		w.join(m[0])
		w.leave(m[0], m[1])
	}},
	"the destination of a move is lost for good": {4, func(w *world, m []*member) {
		w.leave(m[0], m[3])
		w.awaitMove(m[0])
		e := w.join(m[0])
		w.stop(m[2])
		w.leave(e, m[2])
	}},
	"the source of a move is lost for good": {4, func(w *world, m []*member) {
		w.leave(m[0], m[3])
		w.awaitMove(m[0])
		w.stop(m[3])
	}},
	"all are killed in mid-move": {4, func(w *world, m []*member) {
		w.leave(m[0], m[3])
		w.awaitMove(m[0])
		w.stop(m...)
		w.start(m...)
	}},
	"a recovery, whatever the order, and then the old disks return": {3, func(w *world, m []*member) {
		if _, err := m[0].Node.PlanRecovery(nil); !errors.Is(err, consensus.ErrNothingLost) {
			w.t.Fatalf("a recovery of a healthy cluster: %v", err)
		}
		old := w.loseMajority(m[0], m[1], m[2])
		w.startInAnyOrder(m...)
		w.expectNoAcks(m...)
		for _, loss := range w.recover(m[w.Rand.IntN(3)]) {
			if loss.Survivor != "c" || !slices.Equal(slices.Sorted(slices.Values(loss.Lost)), []string{"a", "b"}) {
				w.t.Errorf("the plan has %+v", loss)
			}
		}
		w.settle()
		w.stop(m[0], m[1])
		m[0].Disk, m[1].Disk = old[0], old[1]
		w.start(m[0])
		w.run(3 * second)
		w.start(m[1])
		w.await("they follow the new history", func() bool { return m[1].Node.History() == m[2].Node.History() })
		w.recover(m[2]) // They have lost the new one.
	}},
	"a recovery by consent, whatever the order": {5, func(w *world, m []*member) {
		was, kept := m[0].Node.History(), m[2].Node.Committed(0)
		w.loseMajority(m[0], m[1], m[2])
		m[0].Config.Consent, m[1].Config.Consent = true, true
		w.startInAnyOrder(m[:3]...)
		w.settle()
		if n := m[3].Node; n.History() == was || !n.Inherits(was, "y", 1<<40) || !n.Inherits(was, "x", kept-10) || n.Inherits(was, "x", kept+10) {
			w.t.Errorf("the history went from %s to %s, with breaks at %d", was, n.History(), n.Breaks("x"))
		}
	}},
	"a recovery by consent, while the survivor still leads one stream": {3, func(w *world, m []*member) {
		w.run(5 * second)
		w.wipe(m[1], m[2])
		m[1].Config.Consent, m[2].Config.Consent = true, true
		w.start(m[1], m[2])
	}},
	"a recovery without two machines": {3, func(w *world, m []*member) {
		w.loseMajority(m[0], m[1], m[2])
		w.start(m[2])
		w.recover(m[2], "a", "b")
		w.expectNoAcks(m[2]) // One disk is too few.
		w.join(m[2])
		w.join(m[2])
		w.leave(m[2], m[0])
		w.leave(m[2], m[1])
	}},
	"the survivor restarts before it hears of the recovery": {3, func(w *world, m []*member) {
		w.loseMajority(m[0], m[1], m[2])
		w.start(m...)
		w.run(3 * second)
		w.recover(m[0])
		w.stop(m[2])
		w.start(m[2])
		w.run(3 * second)
		if losses := w.recover(m[1]); losses[0].Survivor != "c" {
			w.t.Errorf("the second recovery has %+v", losses)
		}
	}},
	"a restore, and then a disk from before it": {3, func(w *world, m []*member) {
		w.stop(m...)
		old := m[0].Disk.Snapshot()
		w.wipe(m...)
		for _, each := range m {
			each.Config.Cluster, each.Config.Bases = w.readers[each].history.Cluster, map[string]uint64{"x": 7, "y": 9}
		}
		w.startInAnyOrder(m...)
		w.settle()
		restored := m[1].Node.History()
		w.stop(m[0])
		m[0].Disk = old
		w.start(m[0])
		w.settle()
		if m[0].Node.History() != restored || !slices.Equal(m[0].Node.Breaks("x"), []uint64{7}) {
			w.t.Errorf("it is in %s, not in %s", m[0].Node.History(), restored)
		}
	}},
}

// TestRandomFaults harms the network and the processes without limit. Only one disk is spoiled at a time,
// but others may be down meanwhile, so that the spoiled one is at times all that a majority could be made with.
func TestRandomFaults(t *testing.T) {
	run := []uint64{107, 144, 2239, 7100832, 7100971, 22001200, 22001378, 22010860} // These once failed.
	for i := range *seeds {
		run = append(run, *firstSeed+i)
	}
	for _, seed := range run {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := started(t, seed, 3+int(seed%3))
			for range 3 {
				w.storm()
			}
		})
	}
}

// TestRandomRebootsInMidMove has a member reboot again and again while replicas move and another is silent, beside one bad disk.
func TestRandomRebootsInMidMove(t *testing.T) {
	run := []uint64{1238, 14678} // These once failed.
	for i := range *seeds {
		run = append(run, *firstSeed+i)
	}
	for _, seed := range run {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := started(t, seed, 3+int(seed%2))
			members := w.running()
			pick := func() *member { return members[w.Rand.IntN(len(members))] }
			victim := pick()
			spoil := w.spoiler(victim)
			late := w.join(members[0])
			w.leave(members[0], members[1+w.Rand.IntN(len(members)-1)])
			members = append(members, late)
			w.Loss, w.Delay = 0.2*w.Rand.Float64(), 1+w.Rand.Int64N(150)
			w.run(w.Rand.Int64N(1500))
			w.stop(pick())
			rebooted := pick()
			w.note("cut power", rebooted)
			rebooted.CutPower()
			w.start(rebooted)
			w.run(1900 + w.Rand.Int64N(2500)) // It gives up its vote after two seconds.
			for steps, spoilAt := 5, w.Rand.IntN(3)+3; steps > 0; steps-- {
				if steps == spoilAt {
					w.stop(victim)
					spoil()
				}
				switch w.Rand.IntN(4) {
				case 0:
					w.stop(rebooted)
					w.start(rebooted)
				case 1:
					w.note("cut power", rebooted)
					rebooted.CutPower()
					w.start(rebooted)
				default:
					w.harm(pick(), pick())
				}
				w.run(w.Rand.Int64N(1 + w.Rand.Int64N(2*second)))
			}
			w.calm(members)
		})
	}
}

func TestASeedReplaysItsRun(t *testing.T) {
	var logs [2]string
	for i := range logs {
		w := started(t, 7, 4)
		w.storm()
		logs[i] = w.log.String() + w.describe()
	}
	if logs[0] != logs[1] {
		t.Errorf("two runs differ:\n%s\n%s", logs[0], logs[1])
	}
}

// storm is one change of members or loss of a majority at most, and one bad disk, among many lesser faults.
func (w *world) storm() {
	members := w.running()
	pick := func() *member { return members[w.Rand.IntN(len(members))] }
	switch w.Rand.IntN(6) {
	case 0:
		members = append(members, w.join(pick()))
	case 1:
		if len(members) > 3 {
			w.leave(members[0], members[1+w.Rand.IntN(len(members)-1)])
		}
	case 2:
		var owners []*member
		for _, i := range w.Rand.Perm(len(members)) {
			if slices.Contains(members[0].Node.Placement().Streams[0].Owners, members[i].Config.Name) {
				owners = append(owners, members[i])
			}
		}
		w.loseMajority(owners[0], owners[1], owners[2])
		w.startInAnyOrder(owners...)
		w.run(2 * second)
		w.recover(pick())
		w.settle()
	}
	victim := pick()
	spoil := w.spoiler(victim)
	for steps, spoilAt := 10, w.Rand.IntN(10); steps > 0; steps-- {
		if steps == spoilAt {
			w.stop(victim)
			spoil()
		}
		w.harm(pick(), pick())
		w.run(w.Rand.Int64N(1 + w.Rand.Int64N(3*second)))
	}
	w.calm(members)
}

// calm ends all faults. The cluster must then settle by itself.
func (w *world) calm(members []*member) {
	w.note("calm")
	w.Blocked, w.Loss, w.Delay = nil, 0, 3
	for _, m := range members {
		m.Thaw()
		m.SyncTime = 3
	}
	w.start(members...)
	w.settle()
}

func (w *world) spoiler(m *member) func() {
	switch w.Rand.IntN(4) {
	case 0:
		return func() { w.wipe(m) }
	case 1:
		old := m.Disk.Copy()
		return func() { w.note("old copy", m); m.Disk = old }
	case 2:
		restore := []func(*member) func(){oldSnapshot, oldSnapshotAndReboot}[w.Rand.IntN(2)](m)
		return func() { w.note("old snapshot", m); restore() }
	}
	return func() {
		w.note("damage", m)
		m.Disk.DamageAt(w.Rand.IntN(len(m.Disk.Segments())+1), w.Rand.Float64())
	}
}

func (w *world) harm(m, other *member) {
	switch w.Rand.IntN(12) {
	case 0:
		w.stop(m)
	case 1:
		w.note("cut power", m, other)
		m.CutPower()
		other.CutPower()
	case 2:
		w.note("freeze", m)
		m.Freeze()
	case 3:
		w.note("cut off", m)
		w.Blocked = func(from, to *member) bool { return from == m || to == m }
	case 4:
		w.note("one way", m, other)
		w.Blocked = func(from, to *member) bool { return from == m || to == other }
	case 5:
		w.Loss, w.Delay = 0.3*w.Rand.Float64(), 1+w.Rand.Int64N(300)
		w.note(fmt.Sprint("loss ", w.Loss, ", delay ", w.Delay))
	case 6:
		m.SyncTime = 1 + w.Rand.Int64N(2*second)
		w.note(fmt.Sprint("syncs take ", m.SyncTime), m)
	case 7:
		w.note("heal")
		w.Blocked, w.Loss, w.Delay = nil, 0, 3
	default:
		m.Thaw()
		other.Thaw()
		w.start(m, other)
	}
}
