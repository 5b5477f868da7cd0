package shardlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"vouch/internal/log/consensus"
	"vouch/tools/testkit"
)

// timeout bounds every wait in these tests. It detects a hang, not slowness.
const timeout = 90 * time.Second

func testContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func testConfigs(t testing.TB, n int, streams ...string) []Config {
	var members []Member
	for i := range n {
		members = append(members, Member{Name: string(rune('a' + i)), Addr: testkit.LogAddress(t)})
	}
	var configs []Config
	for _, m := range members {
		configs = append(configs, Config{Name: m.Name, Dir: t.TempDir(), Members: members, Streams: streams})
	}
	return configs
}

// openAll opens a cluster inside this process.
func openAll(t testing.TB, configs []Config) []*Log {
	ctx := testContext(t)
	logs, errs := make([]*Log, len(configs)), make([]error, len(configs))
	var wg sync.WaitGroup
	for i, cfg := range configs {
		cfg.Founding = new(Founding)
		defer cfg.Founding.Order()()
		wg.Go(func() {
			if logs[i], errs[i] = Open(ctx, cfg); errs[i] == nil {
				t.Cleanup(func() { logs[i].Close() })
			}
		})
	}
	wg.Wait()
	must(t, errors.Join(errs...))
	return logs
}

func readThrough(ctx context.Context, l *Log, stream string, from, through uint64) (all []Entry, err error) {
	for from <= through {
		entries, err := l.Read(ctx, stream, from)
		if err != nil {
			return nil, fmt.Errorf("at %d: %w", from, err)
		}
		all, from = append(all, entries...), from+uint64(len(entries))
	}
	return all, nil
}

func TestEveryMemberReadsWhatAnyAppended(t *testing.T) {
	t.Parallel()
	for _, n := range []int{1, 2, 3, 5} {
		t.Run(strconv.Itoa(n), func(t *testing.T) {
			t.Parallel()
			ctx, configs := testContext(t), testConfigs(t, n, "s")
			logs := openAll(t, configs)
			want := [][]byte{[]byte("one"), {}, bytes.Repeat([]byte("large"), 200_000), []byte("four"), []byte("five")}
			for i, data := range want {
				position, err := logs[i%n].Append(ctx, "s", data)
				if err != nil || position != uint64(i+1) {
					t.Fatalf("append %d: position %d, %v", i+1, position, err)
				}
			}
			for _, l := range logs {
				l.Close()
			}
			for _, l := range openAll(t, configs) {
				got, err := readThrough(ctx, l, "s", 1, uint64(len(want)))
				must(t, err)
				for i, e := range got {
					if e.Position != uint64(i+1) || !bytes.Equal(e.Data, want[i]) {
						t.Errorf("%s: entry %d has position %d and %d bytes", l.cfg.Name, i+1, e.Position, len(e.Data))
					}
				}
				if l.Status().Replicas != min(3, n) {
					t.Errorf("%d replicas", l.Status().Replicas)
				}
			}
		})
	}
}

func TestFirstBootWaitsForTheLastMember(t *testing.T) {
	t.Parallel()
	cl := newCluster(t, 3, "x")
	a, b, c := cl.members[0], cl.members[1], cl.members[2]
	start(c, a)
	holdsBack(cl, c) // For all they know, b holds a log that they have lost.
	kill(a)
	start(b, a)
	cl.startLoad()
	cl.progress(3, a, b, c)
	cl.check("ReadOwn", a, b, c)
}

func TestOneOfTwoOrFiveRejoinsWithAnEmptyDisk(t *testing.T) {
	t.Parallel()
	for _, n := range []int{2, 5} {
		t.Run(strconv.Itoa(n), func(t *testing.T) {
			t.Parallel()
			cl := newCluster(t, n, faultStreams...)
			start(cl.members...)
			cl.startLoad()
			cl.progress(3, cl.members...)
			kill(cl.members[0])
			cl.members[0].wipe()
			cl.members[0].start()
			cl.progress(3, cl.members...)
			cl.check("Read", cl.members...)
		})
	}
}

func TestTheLargestEntryIsReplicatedAndFetched(t *testing.T) {
	t.Parallel()
	ctx, logs := testContext(t), openAll(t, testConfigs(t, 3, "s"))
	data := make([]byte, MaxEntry+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	if _, err := logs[0].Append(ctx, "s", data); err == nil {
		t.Error("an entry over the limit was taken")
	}
	_, err := logs[0].Append(ctx, "s", data[1:])
	must(t, err)
	for i, l := range logs {
		entries, err := l.Read(ctx, "s", 1)
		must(t, err)
		var fetched page
		eventually(t, "a peer serves it", func() bool {
			fetched, _ = l.fetch(ctx, logs[(i+1)%3].cfg.Name, l.streams["s"], 1, maxFetchGrace)
			return len(fetched.entries) > 0
		})
		if !bytes.Equal(entries[0].Data, data[1:]) || !bytes.Equal(fetched.entries[0].Data, data[1:]) {
			t.Errorf("%s read something else", l.cfg.Name)
		}
	}
}

func TestTrimNeverSkipsOrReusesAPosition(t *testing.T) {
	ctx, configs := testContext(t), testConfigs(t, 1, "s")
	l := openAll(t, configs)[0]
	for range 5 {
		_, err := l.Append(ctx, "s", []byte("entry"))
		must(t, err)
	}
	for _, step := range []struct{ before, first uint64 }{{0, 1}, {1, 1}, {3, 3}, {2, 3}, {100, 6}} {
		must(t, l.Trim(ctx, "s", step.before))
		if first, err := l.First(ctx, "s"); err != nil || first != step.first {
			t.Fatalf("after a trim before %d, the first is %d (%v), want %d", step.before, first, err, step.first)
		}
	}
	l.Close()
	l = openAll(t, configs)[0]
	if _, err := l.Read(ctx, "s", 5); !errors.Is(err, ErrTrimmed) {
		t.Errorf("reading a trimmed entry: %v", err)
	}
	if position, err := l.Append(ctx, "s", nil); err != nil || position != 6 {
		t.Errorf("the next position is %d (%v), want 6", position, err)
	}
}

func TestCloseEndsAWaitingRead(t *testing.T) {
	l := openAll(t, testConfigs(t, 1, "s"))[0]
	time.AfterFunc(50*time.Millisecond, func() { l.Close() })
	if _, err := l.Read(testContext(t), "s", 1); !errors.Is(err, ErrClosed) {
		t.Errorf("Read: %v", err)
	}
}

func TestALoneMemberRefusesADiskItCannotTrust(t *testing.T) {
	ctx, configs := testContext(t), testConfigs(t, 1, "x")
	l := openAll(t, configs)[0]
	_, err := l.Append(ctx, "x", make([]byte, 100_000))
	must(t, err)
	l.Close()
	refuses := func(cfg Config, want string) {
		t.Helper()
		if _, err := Open(ctx, cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Open: %v, want %q", err, want)
		}
	}
	grown := testConfigs(t, 3, "x")[0]
	grown.Dir = configs[0].Dir
	refuses(grown, "belongs to")
	(&process{t: t, cfg: configs[0]}).damage(segments, flipBit)
	refuses(configs[0], "no other replica")
	was := l.History()
	configs[0].ConsentToRecovery = true
	l = openAll(t, configs)[0]
	if _, err := l.Append(ctx, "x", nil); err != nil || l.History() == was {
		t.Errorf("with consent, it is in the history %s, as before, or cannot append: %v", l.History(), err)
	}
}

// The peer is slow because its lock is held, as it would be by a slow disk.
func TestAMemberWithNoReplicaOutwaitsSlowPeers(t *testing.T) {
	t.Parallel()
	ctx, logs := testContext(t), openAll(t, testConfigs(t, 4, "s"))
	_, err := logs[3].Append(ctx, "s", []byte("entry"))
	must(t, err)
	for _, l := range logs[:3] {
		l.mu.Lock()
		time.AfterFunc(3*(fetchWait+fetchGrace)/2, l.mu.Unlock)
	}
	if entries, err := logs[3].Read(ctx, "s", 1); err != nil || string(entries[0].Data) != "entry" {
		t.Errorf("it read %v, %v", entries, err)
	}
}

// One stream is never trimmed, and has an entry in every file.
func TestTheFilesShrinkAsTheStreamsAreTrimmed(t *testing.T) {
	t.Parallel()
	ctx, configs := testContext(t), testConfigs(t, 1, "busy", "idle")
	l := openAll(t, configs)[0]
	for i := range 20 {
		_, err := l.Append(ctx, "idle", []byte{byte(i)})
		must(t, err)
		position, err := l.Append(ctx, "busy", make([]byte, 4<<20))
		must(t, errors.Join(err, l.Trim(ctx, "busy", position)))
	}
	eventually(t, "the old files are gone", func() bool {
		_, err := l.Append(ctx, "busy", nil)
		files, _ := filepath.Glob(filepath.Join(configs[0].Dir, segments))
		return err == nil && len(files) <= 2
	})
	l.Close()
	entries, err := readThrough(ctx, openAll(t, configs)[0], "idle", 1, 20)
	must(t, err)
	for i, e := range entries {
		if !bytes.Equal(e.Data, []byte{byte(i)}) {
			t.Errorf("entry %d is %v", e.Position, e.Data)
		}
	}
}

func TestAMemberWaitsForAFileThatItCannotRead(t *testing.T) {
	t.Parallel()
	configs := testConfigs(t, 1, "x")
	must(t, openAll(t, configs)[0].Close())
	cfg := configs[0]
	must(t, os.Mkdir(filepath.Join(cfg.Dir, "00000009.wal"), 0o700)) // Every read of a folder fails.
	ctx, cancel := context.WithCancel(testContext(t))
	cfg.ConsentToRecovery, cfg.Dispensable = true, func() bool { cancel(); return false }
	if _, err := Open(ctx, cfg); !errors.Is(err, context.Canceled) || !errors.Is(err, consensus.ErrUnreadable) {
		t.Errorf("Open: %v, want it to wait for the disk", err)
	}
	cfg.Dispensable = func() bool { return true }
	openAll(t, []Config{cfg})
}
