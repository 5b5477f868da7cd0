package rig

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// With these, ext4 stops at once, and writes neither its journal nor any data that was not synced.
const (
	shutDown   = 0x8004587d // EXT4_IOC_SHUTDOWN
	noLogFlush = 2
)

// GiveDisks gives each of the processes, before it first starts, a file system that can lose its power.
func (r *Rig) GiveDisks(processes ...*Process) {
	for _, p := range processes {
		r.try(os.MkdirAll(p.dir, 0o755))
		r.command("", "mkfs.ext4", "-q", p.dir+".img", "1g")
		r.mount(p)
	}
}

func (r *Rig) mount(p *Process) { r.command("", "mount", "-o", "loop", p.dir+".img", p.dir) }

// CutPower kills processes that were given disks, and loses what they had not synced.
func (r *Rig) CutPower(processes ...*Process) {
	r.Kill(processes...)
	for _, p := range processes {
		r.record.Note("cut power", p.Name, "")
		r.try(halt(p.dir))
	}
	for _, p := range processes {
		r.try(unix.Unmount(p.dir, 0))
		r.mount(p)
	}
}

// Reboot empties the machine's shared memory for all processes that start from now on, as a reboot does.
func (r *Rig) Reboot() {
	r.record.Note("reboot", "", "")
	r.command("", "mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
}

// Snapshot copies the whole disk of a stopped process, and returns what rolls it back once the process is stopped again.
func (r *Rig) Snapshot(p *Process) (rollBack func()) {
	image := p.dir + ".img"
	copyDisk := func(note, from, to string) {
		r.record.Note(note, p.Name, "")
		r.try(unix.Unmount(p.dir, 0))
		r.command("", "cp", "--sparse=always", from, to)
		r.mount(p)
	}
	copyDisk("snapshot", image, image+".old")
	return func() { copyDisk("roll back", image+".old", image) }
}

// halt refuses any file system but one that is mounted at dir itself, since it would stop the machine's own just as well.
func halt(dir string) error {
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Stat(dir, &own), unix.Stat(dir+"/..", &parent)); err != nil || own.Dev == parent.Dev {
		return errors.Join(errors.New(dir+" is not a disk of its own"), err)
	}
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return unix.IoctlSetPointerInt(int(f.Fd()), shutDown, noLogFlush)
}
