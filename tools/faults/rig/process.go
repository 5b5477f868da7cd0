package rig

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"vouch/tools/faults/record"
)

// A Process is a server or a collector, through all its restarts.
type Process struct {
	Name   string
	URL    string // if it listens
	Binary string // that it is next started from

	args  []string
	dir   string
	group uint32                // tells its connections from others'
	ports [Everything + 1][]int // those that serve each traffic

	cmd     *exec.Cmd
	ended   chan struct{}
	excused atomic.Bool
}

// Running reports whether the process was started and has not ended.
func (p *Process) Running() bool {
	select {
	case <-p.ended:
		return false
	default:
		return p.cmd != nil
	}
}

// Excuse lets the process exit with an error until it is next started. A panic is never excused.
func (p *Process) Excuse() { p.excused.Store(true) }

// Start starts those of the processes that are not running. Each gets two cores.
func (r *Rig) Start(processes ...*Process) {
	for _, p := range processes {
		if !p.Running() {
			r.try(r.start(p, false))
		}
	}
}

// StartExcused starts a process that is meant to exit with an error.
func (r *Rig) StartExcused(p *Process) { r.try(r.start(p, true)) }

// Log is all that the process has written, through all its restarts.
func (p *Process) Log() string {
	text, _ := os.ReadFile(p.dir + ".log") // There is none before its first start.
	return string(text)
}

func (r *Rig) start(p *Process, excused bool) error {
	log, err := os.OpenFile(p.dir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.Binary, p.args...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "GOTRACEBACK=crash")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if r.isolated {
		cmd.SysProcAttr.Credential = &syscall.Credential{Gid: p.group}
	}
	r.record.Note(record.Started, p.Name, "")
	if err := cmd.Start(); err != nil {
		return err
	}
	p.cmd, p.ended = cmd, make(chan struct{})
	p.excused.Store(excused)
	go r.watch(p, cmd, p.ended)
	return nil
}

// watch records how a process ends, and its peak memory. GOTRACEBACK makes a panic end in SIGABRT.
func (r *Rig) watch(p *Process, cmd *exec.Cmd, ended chan struct{}) {
	defer close(ended)
	_ = cmd.Wait() // The state says it all.
	state := cmd.ProcessState
	r.record.Add(record.Event{At: time.Now(), Kind: record.Memory, Subject: p.Name, Bytes: state.SysUsage().(*syscall.Rusage).Maxrss << 10})
	if !p.excused.Load() || state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGABRT {
		r.record.Note(record.Crashed, p.Name, fmt.Sprintf("%v: see %s.log", state, p.dir))
	}
}

// Kill sends SIGKILL to all of the processes at once, and waits until they are gone.
func (r *Rig) Kill(processes ...*Process) { r.end(syscall.SIGKILL, processes) }

// Stop is like Kill, with SIGTERM.
func (r *Rig) Stop(processes ...*Process) { r.end(syscall.SIGTERM, processes) }

func (r *Rig) end(signal syscall.Signal, processes []*Process) {
	for _, p := range processes {
		p.Excuse()
	}
	r.signal(signal, record.Killed, processes)
	for _, p := range processes {
		select {
		case <-p.ended:
		case <-time.After(time.Minute):
			r.try(fmt.Errorf("%s is still running a minute after it was %v", p.Name, signal))
		}
	}
}

// Pause freezes the processes. Their connections stay open.
func (r *Rig) Pause(processes ...*Process) { r.signal(syscall.SIGSTOP, record.Paused, processes) }

// Resume undoes Pause.
func (r *Rig) Resume(processes ...*Process) { r.signal(syscall.SIGCONT, record.Resumed, processes) }

func (r *Rig) signal(signal syscall.Signal, event string, processes []*Process) {
	for _, p := range processes {
		r.record.Note(event, p.Name, signal.String())
		if p.cmd != nil {
			_ = p.cmd.Process.Signal(signal) // If it has ended already, watch has recorded that.
		}
	}
}

// command runs a system tool.
func (r *Rig) command(input string, argv ...string) {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdin = strings.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		r.try(fmt.Errorf("%s: %w: %s", strings.Join(argv, " "), err, output))
	}
}

// AddFlags gives the process further ones from its next start.
func (p *Process) AddFlags(flags ...string) { p.args = append(p.args, flags...) }
