package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Target is the system under test, as cluster.json describes it.
type Target struct {
	Query, Push []string
	Processes   []*Process

	dir    string // where cluster.json is
	client *http.Client
	turn   atomic.Uint64
}

type Process struct {
	Name, Role, Dir string
	Pid             int
	Argv            []string

	mu    sync.Mutex
	child *exec.Cmd // set if the judge restarted it
}

// connections limits a client's connections to each URL, to spare file descriptors; further requests queue.
var connections = 2048

func newClient() *http.Client {
	return &http.Client{Transport: &http.Transport{MaxConnsPerHost: connections, MaxIdleConnsPerHost: connections,
		DisableCompression: true}}
}

func newTarget(o *Options) (*Target, error) {
	t := &Target{client: newClient()}
	if o.Cluster == "" {
		if o.Write == "" || o.Read == "" {
			return nil, errors.New("give --cluster, or --write and --read")
		}
		t.Push, t.Query = []string{o.Write}, []string{o.Read}
		for _, pid := range o.Pids {
			t.Processes = append(t.Processes, &Process{Name: fmt.Sprint(pid), Pid: int(pid)})
		}
		return t, nil
	}
	text, err := os.ReadFile(o.Cluster)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, t); err != nil {
		return nil, err
	}
	if len(t.Query) == 0 || len(t.Push) == 0 {
		return nil, errors.New("cluster.json needs a query and a push URL")
	}
	for i := range t.Push {
		t.Push[i] += "/api/v1/write"
	}
	t.dir, err = filepath.Abs(filepath.Dir(o.Cluster))
	return t, err
}

// call sends a request to the query URLs in turn, moving on to the next if the connection fails.
func (t *Target) call(ctx context.Context, method, path, contentType string, body []byte) (status int, reply []byte, err error) {
	first := t.turn.Add(1)
	for i := range uint64(len(t.Query)) {
		var req *http.Request
		var resp *http.Response
		base := t.Query[(first+i)%uint64(len(t.Query))]
		if req, err = http.NewRequestWithContext(ctx, method, base+path, bytes.NewReader(body)); err != nil {
			break
		}
		req.Header.Set("Content-Type", contentType)
		req.Header["Idempotency-Key"] = nil // Not sent; lets net/http retry on a connection that closed while idle.
		if resp, err = t.client.Do(req); err != nil {
			continue
		}
		reply, err = io.ReadAll(resp.Body)
		resp.Body.Close()
		if err == nil {
			return resp.StatusCode, reply, nil
		}
	}
	return 0, nil, err
}

// Answer is a query and what came back.
type Answer struct {
	Query
	Sent, Done time.Time
	Failure    string // why there is no data, if there is none
	Reply
	suspicion float64 // how near to trouble it was
}

type Reply struct {
	Status, ErrorType, Error string
	Data                     json.RawMessage
	Warnings, Infos          []string
	Certificate              *Certificate
}

func (t *Target) ask(ctx context.Context, q Query, timeout Millis) *Answer {
	form, path := url.Values{"query": {q.Expr}, "certificate": {"full"}}, "/api/v1/query"
	if q.Brief {
		form.Del("certificate")
	}
	if q.Step == 0 {
		form.Set("time", q.End.String())
	} else {
		path += "_range"
		form.Set("start", q.Start.String())
		form.Set("end", q.End.String())
		form.Set("step", q.Step.String())
	}
	for name, v := range q.Params {
		form.Set(name, v)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout.Duration())
	defer cancel()
	a := &Answer{Query: q, Sent: time.Now()}
	status, body, err := t.call(ctx, "POST", path, "application/x-www-form-urlencoded", []byte(form.Encode()))
	a.Done = time.Now()
	switch {
	case err != nil && ctx.Err() != nil:
		a.Failure = "timeout"
	case err != nil:
		a.Failure, a.Error = "connection error", err.Error()
	case json.Unmarshal(body, &a.Reply) != nil:
		a.Failure, a.Reply = outcome(status)+" unreadable", Reply{Error: string(body)}
	case a.Certificate != nil && a.Certificate.Refused != "":
		a.Failure = "refused " + a.Certificate.Refused
	case status != http.StatusOK || a.Status != "success":
		a.Failure = outcome(status) + " " + a.ErrorType
	}
	return a
}

// callJSON is call with JSON both ways. The reply is not read if it is nil.
func (t *Target) callJSON(ctx context.Context, method, path string, body []byte, reply any) error {
	status, text, err := t.call(ctx, method, path, "application/json", body)
	if err != nil {
		return err
	}
	if status/100 != 2 {
		return fmt.Errorf("%s %s: HTTP %d: %.300s", method, path, status, text)
	}
	if reply == nil {
		return nil
	}
	return json.Unmarshal(text, reply)
}

// putPlan replaces the judge's plan set.
func (t *Target) putPlan(ctx context.Context, pollers []*poller) (version int64, err error) {
	type entry struct {
		Expr  string `json:"expr"`
		Step  string `json:"step"`
		Range string `json:"range,omitempty"`
	}
	entries, seen := []entry{}, map[entry]bool{}
	for _, p := range pollers {
		for _, panel := range p.panels {
			e := entry{Expr: panel.Expr, Step: panel.Step.promQL()}
			if !panel.Instant {
				e.Range = panel.Range.promQL()
			}
			if !seen[e] {
				entries, seen[e] = append(entries, e), true
			}
		}
	}
	body, _ := json.Marshal(map[string]any{"queries": entries})
	var put struct{ Version int64 }
	err = t.callJSON(ctx, "PUT", "/api/v1/plan/sets/judge", body, &put)
	return put.Version, err
}

// awaitPlan waits until as many replies in a row as there are nodes say active and backfilled.
func (t *Target) awaitPlan(ctx context.Context, version int64) error {
	for ready := 0; ready < len(t.Query); {
		var plan struct {
			Active      int64
			Backfilling bool
		}
		err := t.callJSON(ctx, "GET", "/api/v1/plan", nil, &plan)
		ready++
		if err != nil || plan.Active < version || plan.Backfilling {
			ready = 0
			if !sleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
				return fmt.Errorf("plan %d is not active and backfilled: %+v, %v", version, plan, err)
			}
		}
	}
	return nil
}

// find picks the process with this name, or one with this role, or all whose names fit a pattern like server-*.
func (t *Target) find(name string, dice uint64) ([]*Process, error) {
	var found []*Process
	prefix, all := strings.CutSuffix(name, "*")
	for _, p := range t.Processes {
		if (p.Name == name || p.Role == name || all && strings.HasPrefix(p.Name, prefix)) && p.Pid > 1 && len(p.Argv) > 0 {
			found = append(found, p)
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("an event needs process %q from --cluster", name)
	}
	if all {
		return found, nil
	}
	return []*Process{found[dice%uint64(len(found))]}, nil
}

// wholeRole says whether no other process has the role of the first of these.
func (t *Target) wholeRole(some []*Process) bool {
	return !slices.ContainsFunc(t.Processes, func(p *Process) bool { return p.Role == some[0].Role && !slices.Contains(some, p) })
}

// disrupt kills, pauses or wipes a process, and undoes that after e.For or when ctx ends.
func (t *Target) disrupt(ctx context.Context, e Event, p *Process) error {
	pid := p.pid()
	cmdline, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	_, args, running := strings.Cut(string(cmdline), "\x00")
	if !running || !strings.HasSuffix(strings.Join(p.Argv, "\x00")+"\x00", args) || args == "" && len(p.Argv) > 1 {
		return fmt.Errorf("pid %d is not running the argv of %s", pid, p.Name)
	}
	if e.Do == "pause" {
		if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
			return err
		}
		if e.For == 0 {
			<-ctx.Done()
		}
		sleepUntil(ctx, (now() + e.For).Time())
		return syscall.Kill(pid, syscall.SIGCONT)
	}
	if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
		return err
	}
	restartAt := (now() + e.For).Time()
	for _, rss := usage(pid); rss > 0; _, rss = usage(pid) {
		time.Sleep(10 * time.Millisecond)
	}
	if e.Do == "wipe" {
		dir, _ := filepath.Abs(p.Dir)
		if !strings.HasPrefix(dir, t.dir+"/") {
			return fmt.Errorf("will not wipe %q, which is not below cluster.json", p.Dir)
		}
		if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o755)); err != nil {
			return err
		}
	}
	if e.For == 0 && e.Do == "kill" {
		return nil
	}
	sleepUntil(ctx, restartAt)
	log, err := os.OpenFile(filepath.Join(t.dir, p.Name+".restarted.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.Argv[0], p.Argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.child = cmd
	return nil
}

func (p *Process) pid() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.child != nil {
		return p.child.Process.Pid
	}
	return p.Pid
}

// stopRestarted ends the processes that the judge started, which nobody else knows of.
func (t *Target) stopRestarted() {
	for _, p := range t.Processes {
		if p.child != nil {
			p.child.Process.Signal(syscall.SIGTERM)
			force := time.AfterFunc(20*time.Second, func() { p.child.Process.Kill() })
			p.child.Wait()
			force.Stop()
		}
	}
}

// usage reads a process's CPU seconds and resident bytes; both are 0 once it is gone.
func usage(pid int) (cpu, rss float64) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0, 0
	}
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	field := func(n int) float64 { // numbered as in proc(5)
		v, _ := strconv.ParseFloat(fields[n-3], 64)
		return v
	}
	return (field(14) + field(15)) / 100, field(24) * float64(os.Getpagesize())
}

// meter follows processes, across restarts, until a time. It returns each one's CPU seconds and
// the peak of their summed RSS, and gives each reading of the two sums to tell.
func meter(ctx context.Context, processes []*Process, until time.Time, tell func(cpu, rss float64)) (cpu map[string]float64, peak float64) {
	cpu, last := map[string]float64{}, map[int]float64{}
	for _, p := range processes {
		last[p.pid()], _ = usage(p.pid())
	}
	for time.Now().Before(until) && sleepUntil(ctx, time.Now().Add(min(200*time.Millisecond, time.Until(until)))) {
		used, total := 0.0, 0.0
		for _, p := range processes {
			pid := p.pid()
			if seconds, rss := usage(pid); rss > 0 {
				cpu[p.Name] += seconds - last[pid]
				used += seconds - last[pid]
				last[pid], total = seconds, total+rss
			}
		}
		tell(used, total)
		peak = max(peak, total)
	}
	return cpu, peak
}
