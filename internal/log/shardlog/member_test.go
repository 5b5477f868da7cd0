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
	"syscall"
	"testing"
	"time"

	"vouch/internal/log/consensus"
	"vouch/internal/log/placement"
)

// The fault tests run each member in a process of its own: this test binary,
// started again with a Config in memberEnv, and driven over a socket.
const memberEnv = "SHARDLOG_TEST_MEMBER"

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
	cfg.Logger = slog.New(slog.NewTextHandler(os.Stderr, nil)).With("member", cfg.Name)
	cfg.Founding = new(Founding)
	cfg.Founding.Order() // No test empties all its members.
	for ; ; cfg.ConsentToRecovery = false {
		if err := serveOneHistory(cfg); err != nil {
			return err
		}
	}
}

func serveOneHistory(cfg Config) error {
	l, err := Open(context.Background(), cfg)
	if err != nil {
		return fmt.Errorf("%s cannot open: %w", cfg.Name, err)
	}
	defer l.Close()
	cfg.Logger.Info("open")
	go l.Balance(context.Background(), noStateMachines{})
	ln, err := net.Listen("unix", socketPath(cfg))
	if err != nil {
		return err
	}
	defer ln.Close()
	server := rpc.NewServer()
	if err := server.Register(&Remote{l}); err != nil {
		return err
	}
	go server.Accept(ln)
	<-l.Superseded()
	return nil
}

// noStateMachines is for a log from which nothing is built.
type noStateMachines struct{}

func (noStateMachines) Ready(_, _ string) bool  { return true }
func (noStateMachines) Busy(string) bool        { return false }
func (noStateMachines) Amend(*placement.Health) {}

// Remote is a member's Log, as net/rpc wants it.
type Remote struct{ log *Log }

type Request struct {
	Stream        string
	Data          []byte
	Member        Member
	Without       []string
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
		p, _, err := r.log.readOwn(ctx, r.log.streams[req.Stream], at)
		if err != nil {
			return err
		}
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

func (r *Remote) Votes(_ Request, votes *bool) error {
	*votes = r.log.Votes()
	return nil
}

func (r *Remote) Recover(req Request, _ *bool) error {
	_, err := r.log.Recover(req.Without)
	return err
}

func (r *Remote) Rival(_ Request, rival *string) error {
	*rival = r.log.Rival()
	return nil
}

func (r *Remote) Join(req Request, joined *placement.Map) (err error) {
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

// Overview is a member's view of where the replicas should be, and where they are.
type Overview struct {
	Placement placement.Map
	Replicas  map[string]map[string]consensus.Replica // By stream and member.
}

func (r *Remote) Overview(_ Request, s *Overview) error {
	*s = Overview{r.log.Placement(), map[string]map[string]consensus.Replica{}}
	for name := range r.log.streams {
		s.Replicas[name] = r.log.Stream(name).Replicas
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
