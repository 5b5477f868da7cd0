package shardlog

import (
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"vouch/internal/log/placement"
	"vouch/tools/testkit"
)

// TestMembership runs each scenario on processes under load. Afterwards each stream
// must be on its three owners alone, and each must have every acknowledged entry.
func TestMembership(t *testing.T) {
	slots := make(chan struct{}, 5) // As in TestFaults.
	var wg sync.WaitGroup
	for name, scenario := range changes {
		wg.Go(func() {
			slots <- struct{}{}
			defer func() { <-slots }()
			t.Run(name, func(t *testing.T) {
				cl := newCluster(t, scenario.founders, "w", "x", "y", "z")
				start(cl.members...)
				cl.startLoad()
				cl.progress(3, cl.members...)
				left := scenario.run(cl, cl.members)
				settled := cl.awaitSettled(left...)
				cl.progress(3, left...)
				cl.stopLoad()
				cl.check("Read", left...)
				for stream := range cl.acks {
					cl.checkStream("ReadOwn", stream, cl.named(settled.Stream(stream).Owners...)...)
				}
			})
		})
	}
	wg.Wait()
}

// Each scenario returns the members that should be left. Of six founders, the
// first three hold w, y and the placement, and the others x and z.
var changes = map[string]struct {
	founders int
	run      func(cl *cluster, m []*process) []*process
}{
	"two join and two founders leave": {3, func(cl *cluster, m []*process) []*process {
		cl.trimmed["x"] = 5
		must(cl.t, m[0].call("Trim", Request{Stream: "x", From: 5}, new(bool)))
		d, e := cl.join(m[0], "d"), cl.join(m[1], "e")
		cl.leave(d, m[0])
		cl.leave(d, m[1])
		cl.awaitSettled(m[2], d, e)
		kill(m[0])
		m[0].wipe() // With no memory, and a list of members of which one is left.
		m[0].start()
		eventually(cl.t, "a is turned away", func() bool { return strings.Contains(cl.output.String(), "a cannot open: "+ErrRemoved.Error()) })
		return []*process{m[2], d, e}
	}},
	"one of three is replaced": {3, func(cl *cluster, m []*process) []*process {
		kill(m[1])
		if err := m[0].call("Leave", Request{Member: Member{Name: "b"}}, new(bool)); err == nil {
			cl.t.Error("the cluster agreed to shrink to two")
		}
		d := cl.join(m[0], "d")
		cl.leave(m[0], m[1])
		cl.awaitSettled(m[0], m[2], d)
		expectNoCalls(cl.t, m[1].cfg.self().Addr)
		return []*process{m[0], m[2], d}
	}},
	"one of three is replaced after another was killed in mid-write": {3, func(cl *cluster, m []*process) []*process {
		kill(m[1], m[2])
		m[2].tearWrite()
		left := cl.replace(m[1], m[0], m[2])
		cl.expectNoDamage()
		return left
	}},
	"one of three is replaced while another has a damaged entry": {3, func(cl *cluster, m []*process) []*process {
		cl.fill(m[0])
		cl.progress(5, m...)
		kill(m[1], m[2])
		m[2].damage(segments, flipBit)
		return cl.replace(m[1], m[0], m[2])
	}},
	"the destination of a move is lost for good": {3, func(cl *cluster, m []*process) []*process {
		d := cl.enrol(m[0], "d")
		d.start()
		cl.awaitMove(m[0])
		kill(d)
		cl.leave(m[0], d)
		return m
	}},
	"the source of a move is lost for good": {4, func(cl *cluster, m []*process) []*process {
		cl.leave(m[0], m[3])
		cl.awaitMove(m[0])
		kill(m[3])
		return m[:3]
	}},
	"the leader is lost for good once the destination votes, but has nothing": {4, func(cl *cluster, m []*process) []*process {
		cl.awaitSettled(m...) // d now leads x, which will go to c.
		m[2].pause()
		cl.leave(m[0], m[3])
		time.Sleep(1500 * time.Millisecond)
		kill(m[3])
		m[2].resume()
		return m[:3]
	}},
	"a owner that was to stay is lost for good as a move begins": {3, func(cl *cluster, m []*process) []*process {
		d := cl.enrol(m[0], "d")
		d.start()
		var s Overview
		eventually(cl.t, "a move is decided", func() bool {
			s = Overview{}
			return m[0].call("Overview", Request{}, &s) == nil && s.Placement.Uses("d")
		})
		kill(cl.members...)
		moving := s.Placement.Streams[slices.IndexFunc(s.Placement.Streams, placement.Stream.Moving)]
		lost := cl.named(moving.Owners...)[0]
		left := slices.DeleteFunc(slices.Clone(cl.members), func(p *process) bool { return p == lost })
		start(left...)
		d.awaitVote()
		cl.leave(d, lost)
		return left
	}},
	"a removed member comes back on a disk from before": {4, func(cl *cluster, m []*process) []*process {
		restore := m[3].backUp(true)
		cl.leave(m[0], m[3])
		cl.awaitSettled(m[:3]...)
		kill(m...)
		restore()
		start(m...)
		time.Sleep(3 * time.Second)
		return m[:3]
	}},
	"a founder is wiped after the others have left": {3, func(cl *cluster, m []*process) []*process {
		d, e := cl.join(m[0], "d"), cl.join(m[0], "e")
		cl.leave(d, m[1])
		cl.leave(d, m[2])
		cl.awaitSettled(m[0], d, e)
		kill(m[:3]...)
		m[0].wipe()
		m[0].start()
		return []*process{m[0], d, e}
	}},
	"the destination of a move is wiped": {3, func(cl *cluster, m []*process) []*process {
		d := cl.enrol(m[0], "d")
		d.start()
		cl.awaitMove(m[0])
		kill(d)
		d.wipe()
		d.start()
		return append(m, d)
	}},
	"all are killed in mid-move": {4, func(cl *cluster, m []*process) []*process {
		cl.leave(m[0], m[3])
		cl.awaitMove(m[0])
		kill(m...)
		start(m...)
		return m[:3]
	}},
	"one returns with a disk from before a change": {4, func(cl *cluster, m []*process) []*process {
		restore := m[0].backUp(false)
		e := cl.join(m[0], "e")
		cl.leave(e, m[1])
		cl.awaitSettled(m[0], m[2], m[3], e)
		kill(m[0], m[1])
		restore()
		m[0].start()
		return []*process{m[0], m[2], m[3], e}
	}},
	"of six, all are killed and one of each three stays dead": {6, func(cl *cluster, m []*process) []*process {
		kill(m...)
		start(m[1], m[2], m[4], m[5])
		cl.progress(3, m[1], m[2], m[4], m[5])
		start(m[0], m[3])
		return m
	}},
	"of six, an old disk waits for its own two and not for a majority": {6, func(cl *cluster, m []*process) []*process {
		kill(m[5])
		restore := m[4].backUp(false)
		cl.progress(10, m[3], m[4])
		m[3].pause()
		kill(m[4])
		restore()
		start(m[4], m[5])
		holdsBack(cl, m[4])
		m[3].resume()
		return m
	}},
	"two that took over the replicas are wiped and joined by force": {3, func(cl *cluster, m []*process) []*process {
		d, e := cl.join(m[0], "d"), cl.join(m[0], "e")
		cl.leave(d, m[1])
		cl.leave(d, m[2])
		cl.awaitSettled(m[0], d, e)
		cl.stopLoad()
		cl.check("ReadOwn", m[0])
		kill(d, e)
		for _, p := range []*process{d, e} {
			p.wipe()
			p.cfg.ConsentToRecovery = true
		}
		start(d, e)
		cl.startLoad()
		return []*process{m[0], d, e}
	}},
	"of six, two of one three are wiped and joined by force": {6, func(cl *cluster, m []*process) []*process {
		cl.stopLoad()
		cl.checkStream("ReadOwn", "x", m[5])
		cl.checkStream("ReadOwn", "z", m[5])
		kill(m[3], m[4])
		for _, p := range m[3:5] {
			p.wipe()
			p.cfg.ConsentToRecovery = true
		}
		start(m[3], m[4])
		cl.startLoad()
		return m
	}},
	"of six, two of one three are moved to new disks": {6, func(cl *cluster, m []*process) []*process {
		kill(m[3], m[4])
		m[3].backUp(false)()
		m[4].backUp(false)()
		start(m[3], m[4])
		return m
	}},
}

// expectNoCalls fails if the cluster still dials a removed member, whose address another cluster may come to use.
func expectNoCalls(t testing.TB, addr string) {
	time.Sleep(3 * time.Second)
	ln, err := net.Listen("tcp", addr)
	must(t, err)
	time.AfterFunc(3*time.Second, func() { ln.Close() })
	if conn, err := ln.Accept(); err == nil {
		conn.Close()
		t.Error("a removed member's address is still being dialled")
	}
}

// enrol makes a new member known to the cluster. It takes load once it is started.
func (c *cluster) enrol(through *process, name string) *process {
	self, joined := Member{Name: name, Addr: testkit.LogAddress(c.t)}, new(placement.Map)
	through.awaitVote()
	must(c.t, through.call("Join", Request{Member: self}, joined))
	cfg := Config{Name: name, Dir: filepath.Join(filepath.Dir(through.cfg.Dir), name), Members: []Member{self}, Joined: joined, Streams: through.cfg.Streams}
	p := &process{t: c.t, cfg: cfg, socket: socketPath(cfg), output: c.output}
	c.stopLoad()
	c.members = append(slices.Clip(c.members), p)
	c.startLoad()
	return p
}

func (c *cluster) join(through *process, name string) *process {
	p := c.enrol(through, name)
	p.start()
	p.awaitVote()
	return p
}

func (c *cluster) leave(through, leaver *process) {
	must(c.t, through.call("Leave", Request{Member: Member{Name: leaver.cfg.Name}}, new(bool)))
}

// replace starts the killed member again, and has a new one take over from the lost one. It returns those that are left.
func (c *cluster) replace(lost, running, killed *process) []*process {
	killed.start()
	killed.awaitVote()
	time.Sleep(2 * time.Second) // It must have told the others what it makes of its disk.
	d := c.join(running, "d")
	c.leave(running, lost)
	return []*process{running, killed, d}
}

func (c *cluster) named(names ...string) []*process {
	return slices.DeleteFunc(slices.Clone(c.members), func(p *process) bool { return !slices.Contains(names, p.cfg.Name) })
}

// awaitMove returns once some stream has a replica at the destination of its move, and still one at the source.
func (c *cluster) awaitMove(observer *process) {
	c.t.Helper()
	eventually(c.t, "a replica is on its way", func() bool {
		var s Overview
		return observer.call("Overview", Request{}, &s) == nil && slices.ContainsFunc(s.Placement.Streams, func(stream placement.Stream) bool {
			return stream.Moving() && s.Replicas[stream.Name][stream.To].ID != 0
		})
	})
}

// awaitSettled returns once these are all the members, by each one's own word, and
// each stream has whole replicas on its owners alone, of which the first leads.
func (c *cluster) awaitSettled(members ...*process) placement.Map {
	c.t.Helper()
	var s Overview
	defer func() {
		if c.t.Failed() {
			c.t.Logf("the last survey: %+v", s)
		}
	}()
	for _, p := range members {
		eventually(c.t, p.cfg.Name+" sees the cluster settled", func() bool {
			s = Overview{}
			if p.call("Overview", Request{}, &s) != nil || s.Placement.Due() > 0 || !slices.Equal(c.named(s.Placement.Voters()...), members) {
				return false
			}
			return !slices.ContainsFunc(s.Placement.Streams, func(stream placement.Stream) bool {
				replicas := s.Replicas[stream.Name]
				return len(replicas) != placement.Replicas || slices.ContainsFunc(stream.Owners, func(name string) bool {
					r := replicas[name]
					return !r.Whole || len(r.Conf.Voters) != placement.Replicas || r.Leading != (name == stream.Owners[0])
				})
			})
		})
	}
	return s.Placement
}
