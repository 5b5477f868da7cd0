package shardlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"
)

// patience bounds every wait in these tests. It detects a hang, not slowness.
const patience = 90 * time.Second

func testContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var takenPorts sync.Map

// freeAddr returns an address whose port, and the guard's above it, are free.
// They lie below the ephemeral range, so no connection takes them while a member is down.
func freeAddr() string {
	free := func(port int) bool {
		if _, taken := takenPorts.LoadOrStore(port, true); taken {
			return false
		}
		ln, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
		return err == nil && ln.Close() == nil
	}
	for {
		if port := 21000 + rand.N(8000); free(port) && free(port+50) {
			return "127.0.0.1:" + strconv.Itoa(port)
		}
	}
}

func testConfigs(t testing.TB, n int, streams ...string) []Config {
	var members []Member
	for i := range n {
		members = append(members, Member{Name: string(rune('a' + i)), Addr: freeAddr()})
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
			var reference []Entry
			for _, l := range openAll(t, configs) {
				got, err := readThrough(ctx, l, "s", 1, uint64(len(want)))
				must(t, err)
				if reference == nil {
					reference = got
				}
				for i, e := range got {
					if e.Position != uint64(i+1) || !bytes.Equal(e.Data, want[i]) || e.Time != reference[i].Time || time.Since(time.UnixMilli(e.Time)).Abs() > time.Hour {
						t.Errorf("%s: entry %d has position %d, time %d and %d bytes", l.cfg.Name, i+1, e.Position, e.Time, len(e.Data))
					}
				}
				if l.Copies() != min(3, n) {
					t.Errorf("%d copies", l.Copies())
				}
			}
		})
	}
}
