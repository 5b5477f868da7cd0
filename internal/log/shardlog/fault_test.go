package shardlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/record"
)

// TestFaults runs each scenario on three processes under load. Afterwards all
// three must take appends again, and hold every acknowledged entry themselves.
func TestFaults(t *testing.T) {
	// Scenarios mostly wait for timers, so more of them run at once than -parallel allows.
	slots := make(chan struct{}, 8)
	var wg sync.WaitGroup
	for name, scenario := range scenarios {
		wg.Go(func() {
			slots <- struct{}{}
			defer func() { <-slots }()
			t.Run(name, func(t *testing.T) {
				cl := loadedCluster(t)
				scenario(cl, cl.members[0], cl.members[1], cl.members[2])
				cl.progress(5, cl.members...)
				cl.check("Read", cl.members...)
				cl.check("ReadOwn", cl.members...)
			})
		})
	}
	wg.Wait()
}

func loadedCluster(t *testing.T) *cluster {
	cl := newCluster(t, 3, faultStreams...)
	start(cl.members...)
	cl.startLoad()
	cl.progress(5, cl.members...)
	return cl
}

// TestAnOldDiskForksTheLogWithoutTheGuard is the control of the scenarios below.
func TestAnOldDiskForksTheLogWithoutTheGuard(t *testing.T) {
	t.Parallel()
	cl := loadedCluster(t)
	a, b, c := cl.members[0], cl.members[1], cl.members[2]
	b.cfg.UnsafeNoSync, c.cfg.UnsafeNoSync = true, true // They then trust their disks.
	loseTheOnlyWitness(cl, a, b, c, func() func() { return b.backUp(false) })
	cl.progress(10, b, c)
	if len(cl.forked()) == 0 {
		t.Fatal("no position was acknowledged twice, so the scenario proves nothing about the guard")
	}
	t.Logf("%d positions were acknowledged twice", len(cl.forked()))
}

// loseTheOnlyWitness leaves some acknowledged entries on a and b alone, pauses a,
// and restarts c and b, whose disk has been spoiled. prepare runs before the
// entries are written, and returns what spoils the disk.
func loseTheOnlyWitness(cl *cluster, a, b, c *process, prepare func() (spoil func())) {
	kill(c)
	spoil := prepare()
	cl.progress(10, a, b)
	a.pause()
	kill(b)
	spoil()
	start(b, c)
}

// holdsBack checks that b gets no vote for longer than every wait of the guard and an election.
func holdsBack(cl *cluster, b *process) {
	cl.t.Helper()
	time.Sleep(6 * time.Second)
	if b.votes() {
		cl.t.Fatal("a member with a bad disk votes, with nobody to vouch for it")
	}
}

func secondFailure(prepare func(b *process) (spoil func())) func(cl *cluster, a, b, c *process) {
	return func(cl *cluster, a, b, c *process) {
		loseTheOnlyWitness(cl, a, b, c, func() func() { return prepare(b) })
		holdsBack(cl, b)
		a.resume()
	}
}

// fill writes enough that damage to the middle of a file is far from its end.
func (c *cluster) fill(through *process) {
	for range 10 {
		must(c.t, c.append(through, "x", 100_000, timeout))
	}
}

// flipAt flips a bit a share of the way through a file.
func flipAt(share float64) func(*os.File, int64) error {
	return func(f *os.File, size int64) error { return flipBit(f, int64(2*share*float64(size))) }
}

const (
	segments = "*.wal"
	sentinel = "stamp"
)

var scenarios = map[string]func(cl *cluster, a, b, c *process){
	"each is killed in turn": func(cl *cluster, a, b, c *process) {
		for _, p := range [][]*process{{a, b, c}, {b, c, a}, {c, a, b}} {
			kill(p[0])
			cl.progress(3, p[1:]...)
			cl.check("Read", p[1:]...)
			p[0].start()
			p[0].awaitVote()
		}
	},
	"each is paused in turn": func(cl *cluster, a, b, c *process) {
		for _, p := range [][]*process{{a, b, c}, {b, c, a}, {c, a, b}} {
			p[0].pause()
			time.Sleep(3 * time.Second) // Its connections are dropped by then.
			cl.progress(3, p[1:]...)
			cl.check("Read", p[1:]...)
			p[0].resume()
			cl.progress(3, p[0])
		}
	},
	"all are killed": func(cl *cluster, a, b, c *process) {
		for range 2 {
			kill(a, b, c)
			start(a, b, c)
			cl.progress(30, a, b, c)
		}
		cl.expectNoDamage()
	},
	"all are killed in mid-write": func(cl *cluster, a, b, c *process) {
		kill(a, b, c)
		for _, p := range cl.members {
			p.tearWrite()
		}
		start(a, b)
		cl.progress(1, a, b)
		cl.expectNoDamage()
		c.start()
	},
	"all are killed and one stays dead": func(cl *cluster, a, b, c *process) {
		kill(a, b, c)
		start(a, b)
		cl.progress(5, a, b)
		cl.check("Read", a, b)
		c.start()
	},
	"all are killed and one is wiped": func(cl *cluster, a, b, c *process) {
		kill(c)
		cl.progress(10, a, b)
		kill(a, b)
		b.wipe()
		start(b, c, a)
	},
	"all are moved to new disks": func(cl *cluster, a, b, c *process) {
		kill(a, b, c)
		for _, p := range cl.members {
			p.backUp(false)()
		}
		start(a, b, c)
	},
	"one is wiped after a trim": func(cl *cluster, a, b, c *process) {
		cl.progress(10, a, b, c)
		cl.trimmed["x"] = 30
		must(cl.t, a.call("Trim", Request{Stream: "x", From: 30}, new(bool)))
		cl.progress(1, a, b, c)
		kill(b)
		b.wipe()
		b.start()
		b.awaitVote()
		err := b.call("Read", Request{Stream: "x", From: 29, Through: 29}, new([]Entry))
		if err == nil || !strings.Contains(err.Error(), ErrTrimmed.Error()) {
			cl.t.Errorf("reading a trimmed entry: %v", err)
		}
	},
	"all are killed after a trim, and one stays dead": func(cl *cluster, a, b, c *process) {
		cl.progress(10, a, b, c)
		cl.mu.Lock()
		cl.trimmed["x"] = uint64(len(cl.acks["x"]))
		cl.mu.Unlock()
		must(cl.t, a.call("Trim", Request{Stream: "x", From: cl.trimmed["x"]}, new(bool)))
		kill(a, b, c)
		start(a, b)
		cl.progress(5, a, b)
		cl.check("ReadOwn", a, b)
		c.start()
	},
	"one is wiped and another dies as it catches up": func(cl *cluster, a, b, c *process) {
		kill(b)
		b.wipe()
		b.start()
		eventually(cl.t, "b is let in", func() bool { return strings.Count(cl.output.String(), "msg=open member=b") > 1 })
		kill(a)
		time.Sleep(3 * time.Second)
		a.start()
	},
	"two are wiped, and recovered": func(cl *cluster, a, b, c *process) {
		cl.stopLoad()
		cl.check("ReadOwn", a)
		kill(b, c)
		b.wipe()
		c.wipe()
		start(b, c)
		holdsBack(cl, b)
		must(cl.t, b.call("Recover", Request{}, new(bool)))
		cl.startLoad()
	},

	"second failure: an empty disk": secondFailure(func(b *process) func() { return b.wipe }),
	"second failure: an old copy":   secondFailure(func(b *process) func() { return b.backUp(false) }),
	"second failure: a bit flipped in its last write": secondFailure(func(b *process) func() {
		return func() { b.damage(segments, b.flipLastFinishedWrite) }
	}),
	"second failure: its log cut short": secondFailure(func(b *process) func() {
		return func() { b.damage(segments, cutToATenth) }
	}),
	"second failure: an old snapshot of the volume": func(cl *cluster, a, b, c *process) {
		restore := b.backUp(true)
		time.Sleep(4 * time.Second) // c must have recorded a later count of b.
		secondFailure(func(*process) func() { return restore })(cl, a, b, c)
	},
	"second failure: a snapshot that only the absent one knows to be old": secondFailure(func(b *process) func() { return b.backUp(true) }),

	"bits flip in every file, then in the stamp": func(cl *cluster, a, b, c *process) {
		for _, files := range []string{segments, sentinel} {
			kill(b)
			b.damage(files, flipBit)
			b.start()
			b.awaitVote()
		}
	},
	"bits flip in the entries of all three while all are down": func(cl *cluster, a, b, c *process) {
		cl.fill(a)
		cl.progress(5, a, b, c)
		kill(a, b, c)
		for i, p := range cl.members {
			p.damage(segments, flipAt(0.2*float64(i+1)))
		}
		start(a, b, c)
	},
	"bits flip in the entries of two and the third lags": func(cl *cluster, a, b, c *process) {
		cl.progress(2, c)
		kill(c)
		cl.progress(2, a, b)
		kill(a, b)
		for _, p := range []*process{a, b} {
			p.damage(segments, func(f *os.File, _ int64) error { return flipBit(f, 6000) })
		}
		start(a, b, c)
	},
	"bits flip in what only two have": func(cl *cluster, a, b, c *process) {
		kill(c)
		cl.fill(a)
		cl.progress(5, a, b)
		kill(a, b)
		a.damage(segments, flipAt(0.3))
		b.damage(segments, flipAt(0.6))
		start(a, b, c)
	},
	"a bit flips in entries that nobody reads": func(cl *cluster, a, b, c *process) {
		cl.fill(a)
		b.damage(segments, flipBit)
		eventually(cl.t, "b finds and repairs them", func() bool { return strings.Contains(cl.output.String(), "repaired entries") })
	},
	"a bit flips in a long entry that is then read": func(cl *cluster, a, b, c *process) {
		must(cl.t, cl.append(a, "x", 3<<20, timeout)) // Too long to stay in memory.
		cl.progress(3, b)
		b.damage(segments, flipBit)
		cl.check("Read", b)
	},
	"a peer stalls as one with a hole starts": func(cl *cluster, a, b, c *process) {
		cl.fill(a)
		cl.progress(5, a, b, c)
		kill(c)
		a.pause()
		c.damage(segments, flipBit)
		c.start()
		cl.progress(3, b, c)
		cl.check("ReadOwn", c)
		a.resume()
	},
	"a disk takes no writes for a while": func(cl *cluster, a, b, c *process) {
		must(cl.t, b.call("LimitFiles", Request{Through: 1}, new(bool)))
		eventually(cl.t, "b notices", func() bool { return strings.Contains(cl.output.String(), "takes no writes") })
		cl.progress(5, a, c)
		must(cl.t, b.call("LimitFiles", Request{Through: math.MaxUint64}, new(bool)))
	},
}

func (c *cluster) expectNoDamage() {
	c.t.Helper()
	if strings.Contains(c.output.String(), "damaged") || strings.Contains(c.output.String(), "before it votes") {
		c.t.Error("a crash was taken for damage")
	}
}

// tearWrite leaves what a kill does in the middle of a write: the start of a record that is longer than the file.
func (p *process) tearWrite() {
	paths, _ := filepath.Glob(filepath.Join(p.cfg.Dir, segments))
	content, err := os.ReadFile(slices.Max(paths))
	must(p.t, err)
	must(p.t, os.WriteFile(slices.Max(paths), append(content, content[:20]...), 0o600))
}

func (p *process) wipe() { must(p.t, os.RemoveAll(p.cfg.Dir)) }

// backUp copies the member's directory, and returns what puts the copy in its
// place. A copy asVolume keeps the sentinel file's inode, like a snapshot of a device.
func (p *process) backUp(asVolume bool) (restore func()) {
	if p.cmd != nil {
		p.pause()
		defer p.resume()
		time.Sleep(100 * time.Millisecond) // Let its last system calls end.
	}
	backup := p.cfg.Dir + ".backup"
	must(p.t, os.CopyFS(backup, os.DirFS(p.cfg.Dir)))
	if asVolume {
		must(p.t, os.Remove(filepath.Join(backup, sentinel)))
		must(p.t, os.Link(filepath.Join(p.cfg.Dir, sentinel), filepath.Join(backup, sentinel)))
	}
	return func() {
		p.wipe()
		must(p.t, os.Rename(backup, p.cfg.Dir))
	}
}

func (p *process) damage(pattern string, harm func(f *os.File, size int64) error) {
	paths, err := filepath.Glob(filepath.Join(p.cfg.Dir, pattern))
	if len(paths) == 0 {
		p.t.Fatalf("no file matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		must(p.t, err)
		info, err := f.Stat()
		must(p.t, err)
		if info.Size() > 0 {
			must(p.t, harm(f, info.Size()))
		}
		must(p.t, f.Close())
	}
}

func flipBit(f *os.File, size int64) error {
	var b [1]byte
	if _, err := f.ReadAt(b[:], size/2); err != nil {
		return err
	}
	b[0] ^= 4
	_, err := f.WriteAt(b[:], size/2)
	return err
}

// flipLastFinishedWrite first drops a write that the kill has interrupted. That one was never acknowledged,
// so damage to it is a torn write like any other, and rightly costs no vote.
func (p *process) flipLastFinishedWrite(f *os.File, size int64) error {
	counted, err := os.ReadFile(filepath.Join(p.cfg.Dir, sentinel))
	must(p.t, err)
	trailer := binary.AppendUvarint([]byte{2}, binary.BigEndian.Uint64(counted)) // See consensus/disk.go.
	for records := record.NewReader(f, 0); ; {
		r, err := records.Next()
		if err != nil {
			return flipBit(f, 2*size-2) // An earlier file.
		}
		if data, _ := io.ReadAll(r); bytes.HasPrefix(data, trailer) {
			return errors.Join(f.Truncate(records.Offset()), flipBit(f, 2*records.Offset()-2))
		}
	}
}

func cutToATenth(f *os.File, size int64) error { return f.Truncate(size / 10) }
