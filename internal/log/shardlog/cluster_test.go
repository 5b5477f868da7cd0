package shardlog

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"vouch/internal/log/placement"
	"vouch/tools/testkit"
)

// process is one member, which a test may start and kill many times.
type process struct {
	t      testing.TB
	cfg    Config
	socket string
	cmd    *exec.Cmd
	output *lockedBuffer // The whole cluster's.
}

type lockedBuffer struct {
	mu sync.Mutex
	b  bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.b.Write(p)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.b.String()
}

func (p *process) start() {
	settings, err := json.Marshal(struct {
		Name, Dir                       string
		Members                         []Member
		Joined                          *placement.Map
		Streams                         []string
		ConsentToRecovery, UnsafeNoSync bool
	}{p.cfg.Name, p.cfg.Dir, p.cfg.Members, p.cfg.Joined, p.cfg.Streams, p.cfg.ConsentToRecovery, p.cfg.UnsafeNoSync})
	must(p.t, err)
	must(p.t, os.RemoveAll(p.socket))
	p.cmd = exec.Command(os.Args[0])
	p.cmd.Env = append(os.Environ(), memberEnv+"="+string(settings))
	p.cmd.Stderr = p.output
	_, err = p.cmd.StdinPipe()
	must(p.t, err)
	fmt.Fprintln(p.output, "=== start", p.cfg.Name)
	must(p.t, p.cmd.Start())
}

func (p *process) signal(s syscall.Signal) {
	fmt.Fprintln(p.output, "===", s, p.cfg.Name)
	must(p.t, p.cmd.Process.Signal(s))
}

func (p *process) pause()  { p.signal(syscall.SIGSTOP) }
func (p *process) resume() { p.signal(syscall.SIGCONT) }

func kill(processes ...*process) {
	for _, p := range processes {
		p.signal(syscall.SIGKILL)
	}
	for _, p := range processes {
		_ = p.cmd.Wait() // It reports the signal.
		p.cmd = nil
	}
}

func start(processes ...*process) {
	for _, p := range processes {
		p.start()
	}
}

func (p *process) call(method string, req Request, reply any) error {
	req.Timeout = cmp.Or(req.Timeout, timeout)
	return p.invoke(method, req, reply)
}

func (p *process) invoke(method string, req, reply any) error {
	client, err := rpc.Dial("unix", p.socket)
	if err != nil {
		return err
	}
	defer client.Close()
	return client.Call("Remote."+method, req, reply)
}

func (p *process) votes() (votes bool) { return p.call("Votes", Request{}, &votes) == nil && votes }

func (p *process) awaitVote() {
	p.t.Helper()
	eventually(p.t, p.cfg.Name+" votes", p.votes)
}

var eventually = testkit.Within(timeout)

// cluster is a set of members, and the record of all that they acknowledged.
type cluster struct {
	t         testing.TB
	members   []*process
	output    *lockedBuffer
	stopLoad  func()
	nextEntry atomic.Uint64

	mu      sync.Mutex
	acks    map[string]map[uint64]uint32 // The checksum at each position of each stream.
	ackedBy map[[2]string]int            // How many, by member and stream.
	forks   []string                     // Positions that were acknowledged twice.
	trimmed map[string]uint64
}

var faultStreams = []string{"x", "y"}

func newCluster(t testing.TB, n int, streams ...string) *cluster {
	root, err := os.MkdirTemp("", "shardlog") // Short, for the sockets in it.
	must(t, err)
	c := &cluster{
		t: t, output: new(lockedBuffer), stopLoad: func() {},
		acks: map[string]map[uint64]uint32{}, ackedBy: map[[2]string]int{}, trimmed: map[string]uint64{},
	}
	for _, s := range streams {
		c.acks[s] = map[uint64]uint32{}
	}
	for _, cfg := range testConfigs(t, n, streams...) {
		cfg.Dir = filepath.Join(root, cfg.Name)
		c.members = append(c.members, &process{t: t, cfg: cfg, socket: socketPath(cfg), output: c.output})
	}
	t.Cleanup(func() {
		kill(slices.DeleteFunc(slices.Clone(c.members), func(p *process) bool { return p.cmd == nil })...)
		c.stopLoad()
		output := c.output.String()
		if t.Failed() || bytes.Contains([]byte(output), []byte("DATA RACE")) {
			t.Errorf("the members' output:\n%s", output)
		}
		must(t, os.RemoveAll(root))
	})
	return c
}

// startLoad keeps appending to every stream through every member, up or not.
func (c *cluster) startLoad() {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	c.stopLoad = func() { cancel(); writers.Wait() }
	for _, p := range c.members {
		for stream := range c.acks {
			writers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(40 * time.Millisecond) {
					_ = c.append(p, stream, 2000, 5*time.Second) // Only what is acknowledged counts.
				}
			})
		}
	}
}

func (c *cluster) append(p *process, stream string, size int, timeout time.Duration) error {
	data := make([]byte, size)
	rand.Read(data)
	copy(data, fmt.Sprintf("%16d", c.nextEntry.Add(1)))
	var position uint64
	if err := p.call("Append", Request{Stream: stream, Data: data, Timeout: timeout}, &position); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, taken := c.acks[stream][position]; taken {
		c.forks = append(c.forks, fmt.Sprintf("%s@%d", stream, position))
	}
	c.acks[stream][position] = crc32.ChecksumIEEE(data)
	c.ackedBy[[2]string{p.cfg.Name, stream}]++
	return nil
}

// progress waits until each member has had n more entries acknowledged on every stream.
func (c *cluster) progress(n int, members ...*process) {
	c.t.Helper()
	c.mu.Lock()
	before := maps.Clone(c.ackedBy)
	c.mu.Unlock()
	for _, p := range members {
		for stream := range c.acks {
			key := [2]string{p.cfg.Name, stream}
			eventually(c.t, fmt.Sprint(key, " makes progress"), func() bool {
				c.mu.Lock()
				defer c.mu.Unlock()
				return c.ackedBy[key] >= before[key]+n
			})
		}
	}
}

func (c *cluster) forked() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.forks)
}

// check reads every stream on each member, by the method Read or ReadOwn. They
// must agree, and hold every acknowledged entry, once, at its position.
func (c *cluster) check(method string, members ...*process) {
	c.t.Helper()
	if forks := c.forked(); len(forks) > 0 {
		c.t.Fatalf("acknowledged twice: %v", forks)
	}
	for stream := range c.acks {
		c.checkStream(method, stream, members...)
	}
}

func (c *cluster) checkStream(method, stream string, members ...*process) {
	c.t.Helper()
	c.mu.Lock()
	acks := maps.Clone(c.acks[stream])
	c.mu.Unlock()
	req := Request{Stream: stream, From: max(1, c.trimmed[stream]), Through: slices.Max(slices.Collect(maps.Keys(acks)))}
	var reference []Entry
	for _, p := range members {
		var entries []Entry
		if err := p.call(method, req, &entries); err != nil {
			c.t.Fatalf("%s of %s on %s: %v", method, stream, p.cfg.Name, err)
		}
		entries = entries[:req.Through-req.From+1]
		if reference == nil {
			reference = entries
		}
		seen := map[string]bool{}
		for i, e := range entries {
			sum, acked := acks[e.Position]
			id, want := string(e.Data[:16]), reference[i]
			if e.Position != req.From+uint64(i) || acked && sum != crc32.ChecksumIEEE(e.Data) || seen[id] ||
				!bytes.Equal(e.Data, want.Data) {
				c.t.Fatalf("%s@%d on %s is wrong: position %d, entry %s, acknowledged %t, seen before %t",
					stream, req.From+uint64(i), p.cfg.Name, e.Position, id, acked, seen[id])
			}
			seen[id] = true
		}
	}
}
