package rig

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// Suspend is Pause for a whole machine, whose monotonic clock stands still until wake while its wall clock goes on.
func (r *Rig) Suspend(p *Process) (wake func()) {
	r.Pause(p)
	began := time.Now()
	return func() {
		r.try(p.setBack(time.Since(began)))
		r.Resume(p)
	}
}

// setBack changes the monotonic clock of a paused process, by raising the time from which Go counts it.
func (p *Process) setBack(by time.Duration) error {
	program, err := elf.Open(p.Binary)
	if err != nil {
		return err
	}
	defer program.Close()
	symbols, err := program.Symbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "time.startNano" })
	if i < 0 {
		return errors.Join(errors.New("the binary has no symbol time.startNano"), err)
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", p.cmd.Process.Pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	start, at := make([]byte, 8), int64(symbols[i].Value)
	if _, err := memory.ReadAt(start, at); err != nil {
		return err
	}
	binary.NativeEndian.PutUint64(start, binary.NativeEndian.Uint64(start)+uint64(by))
	_, err = memory.WriteAt(start, at)
	return err
}

// FailReads has strace give EIO for each read of the files that a server now has under some patterns, until mend. No byte changes.
func (r *Rig) FailReads(p *Process, patterns ...string) (mend func()) {
	r.record.Note("fail reads", p.Name, strings.Join(patterns, " "))
	args := []string{"-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"}
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(filepath.Join(p.dir, pattern))
		if len(paths) == 0 { // With none at all, every socket would fail too.
			r.try(fmt.Errorf("%s has no %s", p.Name, pattern))
			return func() {}
		}
		for _, path := range paths {
			args = append(args, "-P", path)
		}
	}
	return r.tamper(p, "reads", "INJECTED", args...)
}

// tamper has strace change some of a process's calls until mend. The trace must then have the proof that it has.
func (r *Rig) tamper(p *Process, calls, proof string, args ...string) (mend func()) {
	var trace strings.Builder
	cmd := exec.Command("strace", append([]string{"-f", "-qq", "-p", strconv.Itoa(p.cmd.Process.Pid)}, args...)...)
	cmd.Stderr, cmd.SysProcAttr = &trace, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		r.try(err)
		return func() {}
	}
	return func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = cmd.Wait() // The trace says whether it has worked.
		r.record.Note("mend "+calls, p.Name, "")
		if !strings.Contains(trace.String(), proof) {
			r.try(fmt.Errorf("strace has changed no %s of %s: %.200s", calls, p.Name, trace.String()))
		}
	}
}
