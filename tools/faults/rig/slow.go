package rig

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SlowDisk has each of a process's syncs take longer, until mend. It needs strace.
func (r *Rig) SlowDisk(p *Process, by time.Duration) (mend func()) {
	r.record.Note("slow disk", p.Name, by.String())
	return r.tamper(p, "syncs", "DELAYED", "-e", "trace=fsync,fdatasync", "-e", fmt.Sprint("inject=fsync,fdatasync:delay_enter=", by.Microseconds()))
}

// SlowProcessor lets a process run for only a tenth of each period, until mend.
func (r *Rig) SlowProcessor(p *Process, period time.Duration) (mend func()) {
	r.record.Note("slow processor", p.Name, period.String())
	ctx, stop := context.WithCancel(context.Background())
	var throttling sync.WaitGroup
	throttling.Go(func() {
		for ctx.Err() == nil {
			_ = p.cmd.Process.Signal(syscall.SIGSTOP) // If it has ended, its watcher says so.
			time.Sleep(period - period/10)
			_ = p.cmd.Process.Signal(syscall.SIGCONT)
			time.Sleep(period / 10)
		}
	})
	return func() {
		stop()
		throttling.Wait()
		r.record.Note("mend processor", p.Name, "")
	}
}

// ShareOneCore has some processes run on the same core, until mend.
func (r *Rig) ShareOneCore(all ...*Process) (mend func()) {
	var ours, one unix.CPUSet
	_ = unix.SchedGetaffinity(0, &ours) // It fails only on a bad argument.
	for core := 0; one.Count() == 0; core++ {
		if ours.IsSet(core) {
			one.Set(core)
		}
	}
	move := func(to *unix.CPUSet) {
		for _, p := range all {
			r.record.Note("cores", p.Name, strconv.Itoa(to.Count()))
			threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.cmd.Process.Pid)) // If it has ended, its watcher says so.
			for _, thread := range threads {
				id, _ := strconv.Atoi(thread.Name())
				_ = unix.SchedSetaffinity(id, to) // The thread may have ended.
			}
		}
	}
	move(&one)
	return func() { move(&ours) }
}

// SlowLink drops some percent of the packets of a server's connections, both ways, until Heal.
func (r *Rig) SlowLink(p *Process, percent int) {
	r.record.Note("slow link", p.Name, fmt.Sprint(percent, "% loss"))
	served := fmt.Sprintf("meta l4proto tcp ct original proto-dst { %d, %d }", p.ports[HTTP][0], p.ports[Log][0])
	for _, its := range []string{fmt.Sprint("ct mark ", p.group), served} {
		r.command(fmt.Sprintf("add rule ip faults drops %s numgen random mod 100 < %d drop\n", its, percent), "nft", "-f", "-")
	}
}
