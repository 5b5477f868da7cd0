package consensus_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"vouch/internal/log/consensus"
)

// eachSeed runs a story on a few clusters.
func eachSeed(t *testing.T, founders int, story func(w *world, m []*member)) {
	t.Parallel()
	for i := range max(1, *seeds/10) {
		w := started(t, *firstSeed+i, founders)
		story(w, slices.Clone(w.Members))
	}
}

// idle lets time pass without the load.
func (w *world) idle(ms int64) {
	for end := w.now + ms; w.now < end; w.now++ {
		for i := 0; i < len(w.events[w.now]); i++ {
			w.events[w.now][i]()
		}
		delete(w.events, w.now)
	}
}

func replicaOfX(m *member) consensus.Replica { return m.Node.Status(0).Replicas[m.Config.Name] }

// startWithCheckpoints starts the members, whose readers have saved x up to the positions given, and the rest nothing.
func (w *world) startWithCheckpoints(saved map[*member]uint64, members ...*member) {
	for _, m := range members {
		m.Config.Checkpointed = []string{"x"}
	}
	w.start(members...)
	w.idle(3 * second)
	for _, m := range members {
		m.Do(func(n *consensus.Node) { n.SetCheckpoint(0, consensus.Checkpoint{Saved: saved[m], Applied: saved[m]}) })
	}
	w.idle(second)
}

// damageX stops a member, and damages entries of x in the middle of its log. It returns the last position before them.
func (w *world) damageX(m *member) (sure uint64) {
	w.stop(m)
	sound := m.Disk.Snapshot()
	for share := 0.6; share > 0; share -= 0.01 {
		m.Disk = sound.Snapshot()
		m.Disk.DamageAt(len(m.Disk.Segments())/2, share)
		m.Start()
		r := replicaOfX(m)
		m.Node = nil // It has written nothing.
		if r.Damaged > r.Sure {
			return r.Sure
		}
	}
	w.t.Fatal("no entry of x was hit")
	return 0
}

// leaveOnly has all but the last member lose their disks, after some seconds of entries. It returns the last position of x.
func (w *world) leaveOnly(m []*member) uint64 {
	w.run(5 * second)
	w.idle(2 * second)
	last := replicaOfX(m[2]).Position
	w.wipe(m[0], m[1])
	w.stop(m[2])
	return last
}

func TestARecoveryGoesOnFromACheckpointThatIsPastEveryLog(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		was, saved := m[0].Node.History(), w.leaveOnly(m)+7
		w.startWithCheckpoints(map[*member]uint64{m[1]: saved}, m...)
		if loss := w.recover(m[0])[0]; loss.Survivor != "b" || loss.Kept != saved {
			w.t.Fatalf("with a checkpoint at %d on b, the plan has %+v", saved, loss)
		}
		w.settle()
		if n := m[1].Node; !n.Inherits(was, "x", saved) || n.First(0) <= saved || !slices.Equal(n.Breaks("x"), []uint64{saved}) {
			w.t.Errorf("the log begins at %d and breaks at %d, and the checkpoint is at %d", n.First(0), n.Breaks("x"), saved)
		}
	})
}

func TestALogThatBeginsAfterEveryCheckpointGoesBackToTheBest(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		w.await("x is trimmed", func() bool { return replicaOfX(m[2]).Base.Position > 10 })
		w.stop(m...)
		w.startWithCheckpoints(map[*member]uint64{m[0]: 3, m[2]: 5}, m...)
		if losses := w.recover(m[0]); len(losses) != 1 || losses[0].Survivor != "c" || losses[0].Kept != 5 {
			w.t.Fatalf("the plan has %+v", losses)
		}
		w.idle(3 * second)
		if first := m[2].Node.First(0); first != 6 {
			w.t.Errorf("the log begins at %d", first)
		}
		w.settle()
	})
}

func TestARecoveryWaitsForWhatReadersHave(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		last := w.leaveOnly(m)
		w.startWithCheckpoints(nil, m...)
		for _, c := range []consensus.Checkpoint{consensus.UnknownCheckpoint, {Saved: last, Applied: last + 1}} {
			m[2].Do(func(n *consensus.Node) { n.SetCheckpoint(0, c) })
			w.idle(second)
			if losses, err := m[0].Node.PlanRecovery(nil); err == nil || !m[2].Node.WantsCheckpoint(0) {
				w.t.Errorf("with %+v, the plan has %+v", c, losses)
			}
		}
	})
}

func TestARecoveryNamesTheEntriesThatItBlanks(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		w.trimming = false
		was, last := m[0].Node.History(), w.leaveOnly(m)
		sure := w.damageX(m[2])
		m[2].Start()
		trimmed := replicaOfX(m[2]).Base.Position // The load may have trimmed x as the cluster began, which a reader does only once it has saved that.
		m[2].Node = nil
		w.startWithCheckpoints(map[*member]uint64{m[2]: trimmed}, m...)
		if loss := w.recover(m[0])[0]; loss.Blanked != sure+1 || loss.Kept != last {
			w.t.Fatalf("with damage after %d of %d, the plan has %+v", sure, last, loss)
		}
		w.settle()
		if n := m[2].Node; n.Blanks("x")[sure] == 0 || n.Inherits(was, "x", sure+1) {
			w.t.Errorf("the blanks are %v, or the survivor keeps a state that the others cannot reach", n.Blanks("x"))
		}
	})
}

func TestDamageThatACheckpointCoversCostsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		wait    int64
		through int
	}{
		"at once":                         {0, 2},
		"at once, through another":        {0, 0},
		"once the log has trimmed itself": {5 * second, 2},
		"then, through another":           {5 * second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(w *world, m []*member) {
				w.trimming = false
				was, last := m[0].Node.History(), w.leaveOnly(m)
				sure := w.damageX(m[2])
				m[2].Config.Checkpointed = []string{"x"}
				w.start(m...)
				w.idle(2 * second)
				m[2].Do(func(n *consensus.Node) { n.SetCheckpoint(0, consensus.Checkpoint{Saved: last - 1, Applied: last - 1}) })
				w.idle(c.wait)
				if c.through != 2 {
					w.idle(second / 4) // Until the next report.
				}
				if _, err := m[c.through].Node.PlanRecovery(nil); err != nil && strings.Contains(err.Error(), "of x;") { // No checkpoint covers the others.
					w.t.Fatal(err)
				}
				if loss := w.recover(m[c.through])[0]; loss.Blanked != 0 || loss.Kept != last {
					w.t.Fatalf("the plan has %+v", loss)
				}
				w.settle()
				if n := m[2].Node; len(n.Blanks("x")) > 0 || !n.Inherits(was, "x", last-1) || n.First(0) <= sure+1 {
					w.t.Errorf("the log begins at %d, so the others would replay the damage after %d", n.First(0), sure)
				}
			})
		})
	}
}

// loseTheOtherCopies leaves the only copy of some entries of x on a, damaged. The stream still has its majority.
func (w *world) loseTheOtherCopies(m []*member) (last uint64) {
	w.trimming = false
	w.stop(m[2])
	w.run(8 * second)
	w.idle(2 * second)
	last = replicaOfX(m[0]).Position
	w.wipe(m[1])
	w.damageX(m[0])
	return last
}

func TestALogThatIsStuckOnDamageCanBeRecovered(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		w.loseTheOtherCopies(m)
		w.start(m...)
		if loss := w.recover(m[2])[0]; loss.Survivor != "a" || loss.Blanked == 0 {
			w.t.Errorf("the plan has %+v", loss)
		}
		w.settle()
	})
}

func TestALogSkipsDamageThatACheckpointCovers(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		w.startWithCheckpoints(map[*member]uint64{m[0]: w.loseTheOtherCopies(m)}, m...)
		w.await("x is whole", func() bool { return len(m[0].Node.Health().Whole["x"]) == 3 })
	})
}

func TestAPeerSuppliesAnEntryThatItDoesNotKnowToBeCommitted(t *testing.T) {
	w := started(t, 1, 3)
	a, b, c := w.Members[0], w.Members[1], w.Members[2]
	w.idle(8 * second)
	w.stop(c)
	acked := false
	a.Propose(0, consensus.Proposal{Kind: consensus.Append, Data: []byte("last of its term")}, second, func(consensus.Result) { acked = true })
	for i := 0; !acked && i < second; i++ {
		w.idle(1)
	}
	w.stop(b)
	for range 2 { // The damage is not to be in the last file.
		w.idle(3 * second)
		w.stop(a)
		w.start(a)
	}
	w.stop(a)
	sound, hit := a.Disk.Snapshot(), false
	for share := 0.999; !hit && share > 0; share -= 0.001 {
		a.Disk = sound.Snapshot()
		a.Disk.DamageAt(len(a.Disk.Segments())-2, share)
		a.Start()
		hit, a.Node = replicaOfX(a).Sure < replicaOfX(a).Position, nil
	}
	if !acked || !hit {
		t.Fatal("the entry was not committed, or not damaged")
	}
	for range 2 {
		w.stop(a)
		w.start(a, c)
		w.idle(5 * second)
	}
	w.start(b)
	w.settle()
}

func TestFailedReadsCostNoEntry(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		w.trimming = false
		w.idle(3 * second)
		for _, each := range m {
			each.Disk.Failing = true
		}
		for range 20 { // x fills files and is trimmed, so the first is due to go with the entries of y in it.
			m[0].Propose(0, consensus.Proposal{Kind: consensus.Append, Data: make([]byte, 40<<10)}, second, func(consensus.Result) {})
			m[0].Propose(0, consensus.Proposal{Kind: consensus.Trim, Position: 1 << 40}, second, func(consensus.Result) {})
			w.idle(second)
		}
		if files := m[0].Disk.Segments(); files[0].ID != 1 || len(files) > 12 {
			w.t.Errorf("only the file that cannot be read should stay, and there are %v", files)
		}
		if losses, err := m[0].Node.PlanRecovery(nil); !errors.Is(err, consensus.ErrNothingLost) {
			w.t.Errorf("failed reads are taken for damage: %+v, %v", losses, err)
		}
		for _, each := range m {
			each.Disk.Failing = false
		}
		w.settle()
		w.stop(m...)
		w.start(m...)
		w.settle()
	})
}

// recoverAtOnce has each of some members begin a recovery before it hears of the others'.
func (w *world) recoverAtOnce(members []*member, plan func(m *member, losses []consensus.Loss) []consensus.Loss) {
	w.idle(5 * second)
	for _, m := range members {
		losses, err := m.Node.PlanRecovery(nil)
		if err != nil {
			w.t.Fatal(err)
		}
		m.Do(func(n *consensus.Node) { n.Recover(plan(m, losses)) })
	}
}

func TestRecoveriesThatBeginAtOnceKeepTheSurvivor(t *testing.T) {
	plans := map[string]func(*member, []consensus.Loss) []consensus.Loss{
		"alike": func(_ *member, losses []consensus.Loss) []consensus.Loss { return losses },
		"each different": func(m *member, losses []consensus.Loss) []consensus.Loss {
			return losses[:1+strings.Index("abc", m.Config.Name)]
		},
	}
	for name, plan := range plans {
		for _, who := range [][]int{{0, 1}, {0, 2}, {1, 2}, {0, 1, 2}} {
			t.Run(fmt.Sprint(name, who), func(t *testing.T) {
				eachSeed(t, 3, func(w *world, m []*member) {
					was, last := m[0].Node.History(), w.leaveOnly(m)
					w.start(m...)
					var asked []*member
					for _, i := range who {
						asked = append(asked, m[i])
					}
					w.recoverAtOnce(asked, plan)
					w.idle(5 * second)
					if losses, err := m[0].Node.PlanRecovery(nil); err == nil && name != "alike" { // The winner left out a stream.
						m[0].Do(func(n *consensus.Node) { n.Recover(losses) })
					}
					w.settle()
					if !m[2].Node.Inherits(was, "x", last) {
						w.t.Errorf("the survivor's entries up to %d are not in %s", last, m[2].Node.History())
					}
				})
			})
		}
	}
}

func TestAStreamMovesOffThreeDeadOwners(t *testing.T) {
	eachSeed(t, 6, func(w *world, m []*member) {
		w.stop(m[3:]...)
		w.idle(3 * second)
		w.recover(m[1], "d", "e", "f")
		for _, dead := range m[3:] {
			w.leave(m[0], dead)
		}
		w.settle()
	})
}

func TestOwnersThatARecoveryDidWithoutAreReplacedOneAtATime(t *testing.T) {
	story := func(w *world, m []*member) {
		gone := m[len(m)/2:]
		var without []string
		for _, dead := range gone {
			without = append(without, dead.Config.Name)
		}
		w.stop(gone...)
		w.idle(3 * second)
		w.recover(m[0], without...)
		for i, dead := range gone {
			if i == len(gone)-1 { // Every stream has two owners by now.
				w.progress(w.running()...)
			}
			w.join(m[0])
			w.leave(m[0], dead)
			w.await(dead.String()+" is removed", func() bool { return m[0].Node.Placement().HasRemoved(dead.Config.Name) })
		}
		w.settle()
	}
	for _, founders := range []int{3, 5, 6} {
		t.Run(fmt.Sprint(founders), func(t *testing.T) { eachSeed(t, founders, story) })
	}
}

func TestAMoveOffADeadMemberOutlastsARebootOfItsDestination(t *testing.T) {
	for delay := int64(0); delay < 1000; delay += 250 {
		w := started(t, *firstSeed, 3)
		a, dead := w.Members[0], w.Members[1]
		w.stop(dead)
		late := w.join(a)
		w.leave(a, dead)
		w.awaitMove(a)
		w.run(delay)
		late.CutPower()
		w.start(late)
		w.settle()
	}
}

// firstMark returns the position of the first empty entry of a stream, or zero.
func (w *world) firstMark(m *member, stream int) uint64 {
	for from := uint64(1); ; {
		entries, _ := m.Read(stream, from)
		if i := slices.IndexFunc(entries, func(data []byte) bool { return len(data) == 0 }); i >= 0 {
			return from + uint64(i)
		} else if len(entries) == 0 {
			return 0
		}
		from += uint64(len(entries))
	}
}

func TestARolledBackVolumeWhoseOnlyWitnessIsEmptiedMarksWhereTheLogForks(t *testing.T) {
	for seed := range uint64(24) {
		w := newWorld(t, seed, 3)
		w.trimming = false
		w.start(w.Members...)
		w.settle()
		order := w.Rand.Perm(3) // Whoever leads must mark it.
		a, b, c := w.Members[order[0]], w.Members[order[1]], w.Members[order[2]]
		w.stop(c)
		w.run(int64(seed%2) * second)
		rollBack := oldSnapshotAndReboot(a)
		w.run(2 * second)
		rollBack()
		w.wipe(b)
		acknowledged := w.known[w.readers[a].history]
		clear(w.known)
		w.startInAnyOrder(a, b, c)
		w.await("it has heard from all", func() bool { return !a.Node.Status(0).Replicas[a.Config.Name].Unverified })
		w.run(int64(seed%3) * 20)
		w.stop(a) // The next process must know as much.
		w.start(a)
		w.settle()
		for stream := range streams {
			mark := w.firstMark(a, stream)
			if mark == 0 {
				t.Fatalf("%s has lost entries, and has no mark", streams[stream])
			}
			for position, data := range w.known[a.Node.History()].data[stream] {
				if was, ok := acknowledged.data[stream][position]; ok && was != data && position < mark {
					t.Fatalf("%s@%d was used again, before the mark at %d", streams[stream], position, mark)
				}
			}
		}
	}
}

func TestAMemberThatWasThereToTheEndIsWitnessEnough(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.trimming = false
	w.start(w.Members...)
	w.settle()
	a, b, c := w.Members[0], w.Members[1], w.Members[2]
	c.CutPower()
	w.run(5 * second)
	w.stop(a)
	w.wipe(b)
	w.start(a, b, c)
	w.settle()
	if mark := w.firstMark(a, 0); mark != 0 {
		t.Errorf("there is a mark at %d", mark)
	}
}

func TestRebootsAndLostDisksAtOtherTimesLeaveNoMark(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.trimming = false
	w.start(w.Members...)
	w.settle()
	for _, m := range w.Members {
		for _, each := range w.Members {
			each.CutPower()
		}
		w.startInAnyOrder(w.Members...)
		w.settle()
		w.wipe(m)
		w.start(m)
		w.settle()
	}
	if mark := w.firstMark(w.Members[0], 0); mark != 0 {
		t.Errorf("there is one at %d", mark)
	}
}

func TestTheEmptiedSourceOfAMoveIsNotReadyUntilItsDestinationVotes(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		late := w.join(m[0])
		w.await("the new member is counted", func() bool { return !m[0].Node.Placement().Member(late.Config.Name).Joining })
		w.leave(m[0], m[1])
		for !m[0].Node.Placement().Streams[0].Moving() {
			w.run(1)
		}
		late.Freeze()
		w.run(second)
		w.wipe(m[1])
		w.start(m[1])
		w.run(10 * second)
		if m[1].Node.Votes() {
			w.t.Error("it says that the next disk may be replaced, and x has two replicas")
		}
		late.Thaw()
		w.settle()
	})
}

// The snapshot of the machine is the frozen member, and its first life after that is a twin with the same disk.
func TestAMachineThatIsRolledBackWithItsMemoryWaitsForItsWitness(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		a, b, c := m[0], m[1], m[2]
		w.stop(c)
		w.run(second)
		a.Freeze()
		twin := w.Add("a", a.Config.Placement)
		twin.Disk, twin.Config.TrustVolume = a.Disk.Snapshot(), true
		w.Blocked = func(_, to *member) bool { return to == a }
		w.start(twin)
		w.progress(twin, b)
		w.run(second)
		twin.CutPower()
		b.CutPower()
		w.Blocked = nil
		a.Thaw()
		a.Do((*consensus.Node).Wake)
		w.start(c)
		w.expectNoAcks(c)
		w.start(b)
		w.settle()
	})
}

func TestAClockThatWasOnlySetAheadDoesNotWaitForADeadMember(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		w.stop(m[2])
		m[0].Do((*consensus.Node).Wake)
		w.run(second)
		m[0].Do((*consensus.Node).NeverSlept)
		w.progress(m[0], m[1])
	})
}

func TestTwoRecoveriesThatBothWentOnKnowOfEachOther(t *testing.T) {
	eachSeed(t, 6, func(w *world, m []*member) {
		sides := [][]*member{m[:3], m[3:]}
		w.Blocked = func(from, to *member) bool { return slices.Contains(sides[0], from) != slices.Contains(sides[0], to) }
		w.idle(3 * second)
		for i, side := range sides {
			others := sides[1-i]
			w.recover(side[0], others[0].String(), others[1].String(), others[2].String())
			for _, other := range others {
				w.leave(side[0], other)
			}
		}
		w.progress(m...)
		w.run(10 * second)
		w.Blocked = nil
		w.run(3 * second)
		if m[0].Node.Rival() == "" || m[3].Node.Rival() == "" {
			w.t.Error("a side takes itself for the whole cluster")
		}
		w.stop(m[4], m[5])
		w.run(5 * second)
		if rival := m[0].Node.Rival(); rival != "" {
			w.t.Errorf("%s, which can acknowledge nothing, still stops the others", rival)
		}
	})
}

// Each side's new groups are too thin to take anything, but the group that it has kept goes on.
func TestTwoRecoveriesThatEachKeptAStreamKnowOfEachOther(t *testing.T) {
	for name, sides := range map[string]string{"with all its owners": "000111", "with most of them": "001110"} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 6, func(w *world, m []*member) {
				side := func(each *member) byte { return sides[slices.Index(m, each)] }
				w.Blocked = func(from, to *member) bool { return side(from) != side(to) }
				w.run(5 * second)
				keepers := []*member{m[0], m[3]} // By stream.
				for _, keeper := range keepers {
					var without []string
					for _, other := range m {
						if side(other) != side(keeper) {
							without = append(without, other.String())
						}
					}
					w.recover(keeper, without...)
				}
				w.run(10 * second)
				var histories []consensus.History
				for _, each := range m {
					histories = append(histories, each.Node.History())
				}
				w.Blocked = nil
				w.run(10 * second)
				for i, each := range m {
					if each.Node.History() != histories[i] || each.Node.Rival() == "" {
						w.t.Fatalf("%s leaves its side, or takes that for the whole cluster", each)
					}
				}
				w.stop(m[0], m[1]) // They may have all the entries of their side.
				w.run(10 * second)
				w.stop(m[2:]...)
				w.startInAnyOrder(m...)
				w.run(20 * second)
				for i, each := range m {
					if each.Node.History() != histories[i] {
						w.t.Fatalf("%s has changed sides, and may have been the only copy of a stream on its own", each)
					}
					stream := i / 3
					acked := w.known[histories[3*stream]].acked[stream]
					if acked == 0 || side(each) == side(keepers[stream]) && !each.Node.Inherits(histories[i], streams[stream], acked) || each.Node.Rival() == "" {
						w.t.Fatalf("after a restart, %s gives up what was acknowledged up to %d, or takes its side for the whole cluster", each, acked)
					}
				}
			})
		})
	}
}

// The emptied member must not change sides, as the dead one may come back with all that theirs has acknowledged.
func TestARecoveryThatWaitsForARivalSaysWhatToDo(t *testing.T) {
	for name, comesBack := range map[string]bool{"the dead one comes back": true, "its side is emptied": false} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(w *world, m []*member) {
				dead, rival, emptied := m[0], m[1], m[2]
				w.cutOff(&[]*member{rival})
				w.wipe(emptied)
				w.start(emptied)
				w.idle(3 * second)
				w.recover(rival, "a", "c")
				w.recover(dead, "b")
				w.progress(dead)
				w.wipe(emptied)
				w.start(emptied)
				w.await("it has its side's history", emptied.Node.Joined)
				w.stop(dead)
				w.Blocked = nil
				w.run(10 * second)
				if _, err := emptied.Node.PlanRecovery([]string{"a"}); err == nil || !strings.Contains(err.Error(), "b is running in another recovery") {
					w.t.Fatalf("the operator is told: %v", err)
				}
				if comesBack {
					w.start(dead)
					w.run(5 * second)
					if _, err := dead.Node.PlanRecovery(nil); !errors.Is(err, consensus.ErrNothingLost) {
						w.recover(dead)
					}
					w.progress(dead, emptied)
				} else {
					w.wipe(emptied)
					w.start(emptied)
					w.progress(rival, emptied)
				}
			})
		})
	}
}

// One disk is bad at a time. The last has seen writes of a's that are from before a's own disk was replaced, and caught up.
func TestAnOldDiskDoesNotCondemnOneThatHasLongCaughtUp(t *testing.T) {
	for name, c := range map[string]struct {
		save    func(*member) func()
		restart bool
	}{"a copy": {oldCopy, false}, "a copy that has restarted since": {oldCopy, true}, "a snapshot": {oldSnapshotAndReboot, false}} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(w *world, m []*member) {
				a, b := m[0], m[1]
				restoreA := c.save(a)
				w.run(40 * second)
				restoreB := oldCopy(b)
				for _, spoil := range []func(){func() { w.wipe(a) }, restoreA} {
					a.CutPower()
					spoil()
					w.start(a)
					w.settle()
					w.run(2 * second)
				}
				if c.restart {
					w.stop(a)
				}
				w.stop(b)
				restoreB()
				w.start(a, b)
				w.settle()
			})
		})
	}
}

// spareAndLoseADisk has the first member reboot while a joining one is silent, so that it gives up its vote. The second's disk is then lost.
func spareAndLoseADisk(t *testing.T, seed uint64) (w *world, spared *member) {
	w = newWorld(t, seed, 3)
	w.trimming = false
	w.start(w.Members...)
	w.settle()
	a, b, late := w.Members[0], w.Members[1], w.join(w.Members[0])
	w.leave(a, w.Members[2])
	w.await("the move has begun", func() bool { return slices.Contains(a.Node.Placement().Streams[0].Group(), late.Config.Name) })
	w.stop(late)
	w.run(second)
	a.CutPower()
	w.start(a)
	w.await("it has given up its vote", func() bool { return a.Node.Status(0).Replicas[a.Config.Name].Former != 0 })
	w.stop(b)
	w.wipe(b)
	return w, a
}

func TestAReplicaThatWasSparedAfterARebootVotesAgainIfAnotherDiskIsLost(t *testing.T) {
	for seed := range uint64(8) {
		w, _ := spareAndLoseADisk(t, seed)
		w.start(w.Members...)
		w.settle()
	}
}

// stall says so if a member gets no more acknowledgements for the first stream.
func (w *world) stall(m *member) error {
	w.run(20 * second)
	before := w.readerOf(m).acks[0]
	w.run(10 * second)
	if w.readerOf(m).acks[0] == before {
		return errors.New("the log waits for a recovery")
	}
	return nil
}

func TestAReplicaThatWasSparedVotesAgainThoughItRestarts(t *testing.T) {
	for seed := range uint64(8) {
		w, spared := spareAndLoseADisk(t, seed)
		w.run(second)
		if seed%2 == 0 {
			w.stop(spared)
		} else {
			spared.CutPower()
		}
		w.start(w.Members...)
		if err := w.stall(spared); err != nil {
			t.Fatal(err)
		}
		w.settle()
	}
}

func TestAnOldDiskDoesNotCondemnASnapshotThatHasCaughtUpAndRestarted(t *testing.T) {
	w := started(t, 1, 3)
	a, b := w.Members[0], w.Members[1]
	restoreA := oldSnapshotAndReboot(a)
	w.run(40 * second)
	restoreB := oldCopy(b)
	for _, spoil := range []func(){func() { w.wipe(a) }, restoreA} {
		a.CutPower()
		spoil()
		w.start(a)
		w.settle()
		w.run(2 * second)
	}
	w.stop(a, b)
	restoreB()
	w.start(a, b)
	if err := w.stall(a); err != nil {
		t.Fatal(err)
	}
	w.settle()
}

func TestARecoveryGoesOnThoughItsSurvivorRestartsBeforeItHears(t *testing.T) {
	for name, c := range map[string]struct{ gone, rebooted, wiped bool }{
		"": {rebooted: true}, "without one": {gone: true}, "after a reboot, once all are back": {gone: true, rebooted: true}, "but not on an empty disk": {wiped: true},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(w *world, m []*member) {
				survivor, asked := m[0], m[1]
				w.stop(m[1], m[2])
				w.wipe(m[1], m[2])
				w.start(asked)
				var without []string
				if c.gone {
					without = []string{m[2].Config.Name}
				} else {
					w.start(m[2])
				}
				w.run(5 * second)
				survivor.Freeze()
				was := asked.Node.History()
				kept := w.recover(asked, without...)[0].Kept
				if c.rebooted {
					survivor.CutPower()
				} else {
					w.stop(survivor)
				}
				if c.wiped {
					w.wipe(survivor)
					w.start(survivor)
					w.expectNoAcks(asked)
					return
				}
				w.start(survivor)
				w.run(100)
				w.stop(survivor)
				w.start(survivor)
				if c.gone && c.rebooted {
					w.expectNoAcks(survivor)
					w.stop(survivor) // The next process must know as much.
					w.start(survivor)
					w.expectNoAcks(survivor)
					w.start(m[2])
				} else if c.gone {
					w.await("the survivor leads", func() bool { return survivor.Node.Status(0).Replicas[survivor.Config.Name].Leading })
					w.start(m[2])
				}
				w.settle()
				if !survivor.Node.Inherits(was, streams[0], kept) {
					w.t.Errorf("less than %d is kept", kept)
				}
			})
		})
	}
}

// This is the recovery that a reboot takes while another owner is gone for good.
func TestARecoveryAfterARebootGoesOnThoughItsSurvivorRestartsBeforeItHears(t *testing.T) {
	w := started(t, 1, 3)
	survivor, asked := w.Members[0], w.Members[1]
	w.idle(2 * second)
	w.stop(w.Members[2])
	w.idle(2 * second)
	survivor.CutPower()
	w.start(survivor)
	w.idle(5 * second)
	survivor.Freeze()
	agreed := w.recover(asked, "c")
	if loss := agreed[0]; loss.Survivor != "a" {
		t.Fatalf("the plan has %+v", loss)
	}
	w.stop(survivor)
	w.start(survivor)
	if w.stall(asked) != nil { // The command then repeats it, if the plan is the same.
		for _, again := range w.recover(asked, "c") {
			if !slices.ContainsFunc(agreed, func(l consensus.Loss) bool {
				return l.Stream == again.Stream && l.Survivor == again.Survivor && l.Kept == again.Kept && l.Blanked == again.Blanked
			}) {
				t.Errorf("%+v is not among %+v", again, agreed)
			}
		}
	}
	w.progress(survivor, asked)
}

// The survivor's volume goes back to before the recovery, so it seems to have missed that. Only the member that was not waited for knows better.
func TestARecoveryIsNotRepeatedWithoutAMemberThatMayHaveComeBack(t *testing.T) {
	for name, keep := range map[string]func(*member) func(){"a snapshot": oldSnapshotAndReboot, "in place": oldSnapshot, "a copy": oldCopy} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(w *world, m []*member) {
				survivor, asked, back := m[0], m[1], m[2]
				w.stop(asked, back)
				w.wipe(asked, back)
				w.start(asked)
				w.run(5 * second)
				restore := keep(survivor)
				w.recover(asked, back.Config.Name)
				w.start(back)
				w.settle()
				history, last := back.Node.History(), replicaOfX(back).Position
				w.stop(survivor, asked)
				w.wipe(asked)
				w.run(5 * second)
				w.start(asked)
				w.run(3 * second)
				w.stop(back)
				restore()
				w.start(survivor)
				w.idle(20 * second)
				w.stop(survivor)
				w.start(survivor)
				w.idle(20 * second)
				w.start(back)
				w.idle(10 * second)
				if !back.Node.Inherits(history, streams[0], last) {
					w.t.Fatalf("with no operator, the log has given up what was acknowledged up to %d", last)
				}
				if loss := w.recover(asked)[0]; loss.Kept < last {
					w.t.Errorf("an operator's recovery keeps %d of %d", loss.Kept, last)
				}
				w.settle()
			})
		})
	}
}

// The survivor of x has really missed the recovery. That of y has not, and only seems to since its volume was rolled back.
func TestASurvivorDoesNotRepeatAnothersRecoveryWithoutAMember(t *testing.T) {
	eachSeed(t, 6, func(w *world, m []*member) {
		ofX, ofY, asked, back := m[0], m[3], m[4], m[5]
		w.wipe(m[1], m[2], asked, back)
		w.start(m[1], m[2], asked)
		w.run(5 * second)
		restore := oldSnapshotAndReboot(ofY)
		ofX.Freeze()
		w.recover(asked, back.Config.Name)
		w.stop(ofX)
		w.start(back)
		w.run(10 * second)
		history, last := back.Node.History(), back.Node.Status(1).Replicas[back.Config.Name].Position
		w.stop(ofY, back)
		w.wipe(asked)
		restore()
		w.start(ofX, ofY, asked)
		w.idle(20 * second)
		w.start(back)
		w.idle(10 * second)
		if !back.Node.Inherits(history, streams[1], last) {
			w.t.Fatalf("with no operator, the log has given up what was acknowledged up to %d", last)
		}
		if loss := w.recover(asked)[1]; loss.Kept < last {
			w.t.Errorf("an operator's recovery keeps %d of %d", loss.Kept, last)
		}
		w.settle()
	})
}

func TestTheSourceOfAMoveIsNamedIfItsRebootStopsTheLog(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		late := w.join(m[0])
		w.await("the new member is counted", func() bool { return !m[0].Node.Placement().Member(late.Config.Name).Joining })
		w.leave(m[0], m[1])
		for !m[0].Node.Placement().Streams[0].Moving() {
			w.run(1)
		}
		late.Freeze()
		w.run(second)
		source := m[slices.IndexFunc(m, func(each *member) bool { return each.Config.Name == m[0].Node.Placement().Streams[0].From })]
		others := slices.DeleteFunc(m, func(each *member) bool { return each == source })
		w.stop(others[1])
		source.CutPower()
		w.start(source)
		w.run(5 * second)
		if s := others[0].Node.Status(0); s.Majority || !slices.Equal(s.Rebooted, []string{source.Config.Name}) {
			w.t.Errorf("the majority is %v, and %v have rebooted", s.Majority, s.Rebooted)
		}
	})
}

// The two may have gone on by themselves after a change of voters of which the others know only the beginning.
func TestTwoDisksThatAreLostAsTheVotersChangeForkNothing(t *testing.T) {
	for i := range 3 * *seeds {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newWorld(t, seed, 3).loseTwoDisksAsTheVotersChange(seed)
		})
	}
}

func (w *world) loseTwoDisksAsTheVotersChange(seed uint64) {
	w.start(w.Members...)
	if seed%3 > 0 { // Otherwise the change is the founding.
		w.settle()
	}
	switch other := w.Members[1+w.Rand.IntN(2)]; seed % 3 {
	case 1:
		w.join(w.Members[0])
		w.leave(w.Members[0], other)
	case 2:
		w.moveToNewDisks(other)
	}
	w.Delay = 1 + w.Rand.Int64N(40)
	changes := func(m *member) bool {
		conf := m.Node.Status(0).Replicas[m.Config.Name].Conf
		return len(conf.Outgoing) > 0 || seed%3 == 0 && len(conf.Voters) == 3
	}
	for end := w.now + 10*second; w.now < end && !slices.ContainsFunc(w.running(), changes); {
		w.run(1)
	}
	m := slices.Clone(w.Members)
	w.Rand.Shuffle(len(m), func(i, j int) { m[i], m[j] = m[j], m[i] })
	for _, sound := range m[2:] {
		w.run(w.Rand.Int64N(2 * w.Delay))
		w.stop(sound)
	}
	w.run(w.Rand.Int64N(2 * second))
	w.wipe(m[0], m[1])
	m[0].Ordered = seed%3 == 0 // The two may have had all that there was of the founding.
	w.start(m...)
	w.run(5 * second)
	through := w.running()[0]
	if _, err := through.Node.PlanRecovery(nil); !errors.Is(err, consensus.ErrNothingLost) {
		w.recover(through)
	}
	w.settle()
}

func TestARecoveryKeepsWhatWasCommittedUpToThePositionThatItStates(t *testing.T) {
	for _, seed := range []uint64{151, 1525, 2485} { // The survivor's last entries were never committed.
		newWorld(t, seed, 3).loseTwoDisksAsTheVotersChange(seed)
	}
}

// A member has resumed, and votes for no worse log than the best. The disk with that is then found to be old, and cannot stand.
func TestALogThatWaitsForABadDisksEntriesCanBeRecovered(t *testing.T) {
	eachSeed(t, 3, func(w *world, m []*member) {
		own := func(m *member) consensus.Replica { return m.Node.Status(0).Replicas[m.Config.Name] }
		best := m[slices.IndexFunc(m, func(each *member) bool { return own(each).Leading })]
		others := slices.DeleteFunc(slices.Clone(m), func(each *member) bool { return each == best })
		w.stop(others...)
		best.Propose(0, consensus.Proposal{Kind: consensus.Append, Data: []byte("its own")}, second, func(consensus.Result) {})
		w.run(second / 2)
		restore := oldSnapshot(best)
		w.moveToNewDisks(best, others[0])
		w.run(second)
		w.Blocked = func(from, to *member) bool { return from == others[1] && to == best } // So it does not resume too.
		w.start(others[1])
		w.await("one has resumed", func() bool { return own(others[0]).Floor != consensus.Point{} })
		w.stop(best)
		restore()
		w.Blocked = nil
		w.start(best)
		w.run(5 * second)
		if others[1].Node.Status(0).Majority {
			w.t.Error("the log is said to have its majority")
		}
		w.recover(others[1])
		w.settle()
	})
}

func TestAFoundingGoesOnThoughItsFirstVoterLosesItsDisk(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.start(w.Members...)
	first, other := w.Members[0], w.Members[1]
	for end := w.now + 10*second; w.now < end && len(replicaOfX(other).Conf.Voters) == 0; {
		w.run(1)
	}
	w.wipe(first)
	w.start(first)
	w.run(20 * second)
	w.settle()
}

func TestAFoundingGoesOnThroughAnyOneLostDiskOrAnyRestarts(t *testing.T) {
	for i := range *seeds {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 3+int(seed%3))
			w.Delay = 1 + w.Rand.Int64N(40)
			w.start(w.Members...)
			for w.Members[0].Node.History() == (consensus.History{}) {
				w.run(1)
			}
			w.run(w.Rand.Int64N(1 << w.Rand.IntN(11)))
			m := slices.Clone(w.Members)
			w.Rand.Shuffle(len(m), func(i, j int) { m[i], m[j] = m[j], m[i] })
			if seed%2 == 0 {
				m = m[:1]
				w.wipe(m...)
			} else {
				m = m[:1+w.Rand.IntN(len(m))]
				w.stop(m...)
			}
			w.run(w.Rand.Int64N(3 * second))
			w.start(m...)
			w.settle()
		})
	}
}
