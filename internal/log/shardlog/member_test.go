package shardlog

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/rpc"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"vouch/internal/log/shardlog/layout"
	"vouch/internal/wire/apiv1"
)

// The fault tests run each member in a process of its own: this test binary,
// started again with a Config in memberEnv, and driven over a socket.
const memberEnv = "SHARDLOG_TEST_MEMBER"

// stallEnv names a part of a message. The goroutine that logs it stalls for longer than NATS waits for a leader.
const stallEnv = "SHARDLOG_TEST_STALL"

func stall(_ []string, a slog.Attr) slog.Attr {
	if part := os.Getenv(stallEnv); part != "" && a.Key == slog.MessageKey && strings.Contains(a.Value.String(), part) {
		time.Sleep(6 * time.Second)
	}
	return a
}

func TestMain(m *testing.M) {
	if settings := os.Getenv(memberEnv); settings != "" {
		log.Fatal(runMember(settings))
	}
	os.Exit(m.Run())
}

func socketPath(cfg Config) string { return filepath.Join(filepath.Dir(cfg.Dir), cfg.Name+".sock") }

func runMember(settings string) error {
	go func() { // Do not outlive the test.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	var cfg Config
	if err := json.Unmarshal([]byte(settings), &cfg); err != nil {
		return err
	}
	cfg.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{ReplaceAttr: stall})).With("member", cfg.Name)
	l, err := Open(context.Background(), cfg)
	if err != nil {
		return fmt.Errorf("%s cannot open: %w", cfg.Name, err)
	}
	cfg.Logger.Info("open")
	go l.Balance(context.Background(), noKeepers{})
	ln, err := net.Listen("unix", socketPath(cfg))
	if err != nil {
		return err
	}
	if err := rpc.Register(&Remote{l}); err != nil {
		return err
	}
	rpc.Accept(ln)
	return nil
}

// noKeepers is for a log from which nothing is built.
type noKeepers struct{}

func (noKeepers) Ready(_, _ string) bool { return true }
func (noKeepers) Busy(string) bool       { return false }

// Remote is a member's Log, as net/rpc wants it.
type Remote struct{ log *Log }

type Request struct {
	Stream        string
	Data          []byte
	Member        Member
	From, Through uint64
	Timeout       time.Duration
}

func (r Request) context() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), r.Timeout)
}

func (r *Remote) Append(req Request, position *uint64) (err error) {
	ctx, cancel := req.context()
	defer cancel()
	*position, err = r.log.Append(ctx, req.Stream, req.Data)
	return err
}

func (r *Remote) Read(req Request, entries *[]Entry) (err error) {
	ctx, cancel := req.context()
	defer cancel()
	*entries, err = readThrough(ctx, r.log, req.Stream, req.From, req.Through)
	return err
}

// ReadOwn is Read with no help from peers. It waits for the replica to be whole.
func (r *Remote) ReadOwn(req Request, entries *[]Entry) error {
	ctx, cancel := req.context()
	defer cancel()
	for at := req.From; at <= req.Through; at = req.From + uint64(len(*entries)) {
		p := r.log.readReplica(r.log.streams[req.Stream], at)
		*entries = append(*entries, p.entries...)
		if len(p.entries) == 0 {
			if err := r.log.pause(ctx, 50*time.Millisecond); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Remote) Trim(req Request, _ *bool) error {
	ctx, cancel := req.context()
	defer cancel()
	return r.log.Trim(ctx, req.Stream, req.From)
}

// Snapshot compacts the stream's Raft log, as NATS does by itself every 8 MB.
func (r *Remote) Snapshot(req Request, _ *bool) error {
	return r.log.broker.running.Load().JetStreamSnapshotStream("$G", req.Stream)
}

func (r *Remote) Status(_ Request, status *apiv1.LogStatus) error {
	*status = r.log.Status()
	return nil
}

func (r *Remote) Join(req Request, joined *layout.Layout) (err error) {
	ctx, cancel := req.context()
	defer cancel()
	*joined, err = r.log.Join(ctx, req.Member)
	return err
}

func (r *Remote) Leave(req Request, _ *bool) error {
	ctx, cancel := req.context()
	defer cancel()
	return r.log.Leave(ctx, req.Member.Name)
}

// Survey is a member's view of where the copies should be, and where they are.
type Survey struct {
	Layout   layout.Layout
	Replicas map[string][]Replica
	Voters   int // Of the metadata's Raft group.
}

func (r *Remote) Survey(_ Request, s *Survey) error {
	*s = Survey{Layout: r.log.Layout(), Replicas: map[string][]Replica{}}
	for name := range r.log.streams {
		s.Replicas[name] = r.log.Replicas(name)
	}
	if meta := metaNode(r.log.broker.running.Load()); meta != nil {
		s.Voters = meta.ClusterSize()
	}
	return nil
}

// LimitFiles fails every write that would take a file past req.Through bytes.
func (r *Remote) LimitFiles(req Request, _ *bool) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	limit.Cur = min(req.Through, limit.Max)
	return syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)
}
