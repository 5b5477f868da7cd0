// Command hashicorp puts the load of shardlog's BenchmarkTraffic on HashiCorp's Raft: three processes and ten groups.
// Each group's leader makes all its appends, which spares it the forwarding that our log does.
//
//	hashicorp wal|bolt idle|steady|kill|pause
package main

import (
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	wal "github.com/hashicorp/raft-wal"
)

const groups, settling = 10, 6 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	if len(os.Args) == 5 {
		member(os.Args[1], os.Args[2], must(strconv.Atoi(os.Args[3])), os.Args[4])
		return
	}
	dir := must(os.MkdirTemp("", "hashicorp"))
	defer os.RemoveAll(dir)
	var members []*exec.Cmd
	for i := range 3 {
		cmd := exec.Command(os.Args[0], os.Args[1], os.Args[2], strconv.Itoa(i), dir)
		cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
		must(0, cmd.Start())
		members = append(members, cmd)
	}
	if signal, ok := map[string]os.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}[os.Args[2]]; ok {
		time.Sleep(settling + 2*time.Second)
		must(0, members[0].Process.Signal(signal))
	}
	_, _ = members[1].Wait(), members[2].Wait()
	time.Sleep(time.Second)
	_, _ = members[0].Process.Kill(), members[0].Wait()
}

// A reader notes the longest time between two entries.
type reader struct {
	mu      sync.Mutex
	last    time.Time
	longest time.Duration
}

func (r *reader) Apply(*raft.Log) any {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.last.IsZero() {
		r.longest = max(r.longest, time.Since(r.last))
	}
	r.last = time.Now()
	return nil
}
func (r *reader) Snapshot() (raft.FSMSnapshot, error) { return nil, raft.ErrNothingNewToSnapshot }
func (r *reader) Restore(io.ReadCloser) error         { return nil }

func open(kind string, self, group int, dir string, fsm raft.FSM) *raft.Raft {
	var all raft.Configuration
	for i := range 3 {
		all.Servers = append(all.Servers, raft.Server{ID: raft.ServerID(fmt.Sprint(i)), Address: raft.ServerAddress(fmt.Sprint("127.0.0.1:", 15000+10*group+i))})
	}
	cfg := raft.DefaultConfig()
	cfg.LocalID, cfg.LogOutput = all.Servers[self].ID, io.Discard
	cfg.HeartbeatTimeout, cfg.ElectionTimeout = 800*time.Millisecond, 800*time.Millisecond // Ours give a leader up after as long.
	dir = filepath.Join(dir, fmt.Sprint(self, "-", group))
	must(0, os.Mkdir(dir, 0o700))
	var store interface {
		raft.LogStore
		raft.StableStore
	}
	if kind == "wal" {
		store = must(wal.Open(dir))
	} else {
		store = must(raftboltdb.NewBoltStore(filepath.Join(dir, "bolt")))
	}
	transport := must(raft.NewTCPTransport(string(all.Servers[self].Address), nil, 3, 2*time.Second, io.Discard))
	r := must(raft.NewRaft(cfg, fsm, must(raft.NewLogCache(64, store)), store, raft.NewDiscardSnapshotStore(), transport))
	must(0, r.BootstrapCluster(all).Error())
	time.AfterFunc(settling/2+time.Second, func() {
		if first := all.Servers[group%3]; group%3 != self {
			r.LeadershipTransferToServer(first.ID, first.Address)
		}
	})
	return r
}

func member(kind, run string, self int, dir string) {
	var rafts [groups]*raft.Raft
	var readers [groups]reader
	start := time.Now().Add(settling)
	for g := range rafts {
		rafts[g] = open(kind, self, g, dir, &readers[g])
	}
	time.Sleep(time.Until(start))
	lasting, before := 10*time.Second, cpuTime()
	if run == "steady" {
		lasting = 30 * time.Second
	}
	data := make([]byte, 50_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var mu sync.Mutex
	acks := []time.Duration{0}
	for _, r := range rafts {
		go func() {
			for next := time.Now(); run != "idle"; time.Sleep(time.Until(next)) {
				next = next.Add(rand.N(2 * time.Second / 40))
				if r.State() == raft.Leader {
					go func(began time.Time) {
						if r.Apply(data[:5000+rand.N(45_000)], 0).Error() == nil {
							mu.Lock()
							defer mu.Unlock()
							acks = append(acks, time.Since(began))
						}
					}(time.Now())
				}
			}
		}()
	}
	time.Sleep(lasting)
	cores := (cpuTime() - before).Seconds() / lasting.Seconds()
	var stall time.Duration
	for g := range readers {
		readers[g].Apply(nil)
		stall = max(stall, readers[g].longest)
	}
	_, peak, _ := strings.Cut(string(must(os.ReadFile("/proc/self/status"))), "VmHWM:")
	mu.Lock()
	slices.Sort(acks)
	fmt.Printf("%s %s member %d: %.3f cores, peak %s kB, %d acks, p50 %v, p99 %v, longest stall %v\n",
		kind, run, self, cores, strings.Fields(peak)[0], len(acks)-1, acks[len(acks)/2], acks[len(acks)*99/100], stall)
	time.Sleep(500 * time.Millisecond) // The others must not see it go.
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
