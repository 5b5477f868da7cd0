package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"vouch/tools/testkit"
)

// A Disk is a small file system that only its test sees.
type Disk struct {
	Dir string
	t   testing.TB
}

// NewDisk mounts one in the namespace of a process that does nothing else. Others reach it through that process.
func NewDisk(t testing.TB, mib int) Disk {
	t.Helper()
	dir, argv := t.TempDir(), []string{"unshare", "--mount"}
	if os.Geteuid() != 0 {
		argv = append(argv, "--map-root-user")
	}
	const script = `mount -t tmpfs -o size="$1"m tmpfs "$0" && echo ready && exec sleep 1d`
	holder := Start(t, append(argv, "sh", "-c", script, dir, fmt.Sprint(mib))...)
	Eventually(t, func() error {
		if !holder.Running() {
			Skip(t, "cannot mount a small disk: %s", holder.Output())
		}
		if !strings.Contains(holder.Output(), "ready") {
			return errors.New("the disk is not mounted yet")
		}
		return nil
	})
	return Disk{fmt.Sprintf("/proc/%d/root%s", holder.cmd.Process.Pid, dir), t}
}

// Fill takes all but so many MiB, in place of what an earlier call took.
func (d Disk) Fill(leftMiB int64) {
	d.t.Helper()
	filler, err := os.OpenFile(filepath.Join(d.Dir, "filler"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	Must(d.t, err)
	defer filler.Close()
	info, err := filler.Stat()
	Must(d.t, err)
	var disk syscall.Statfs_t
	Must(d.t, syscall.Statfs(d.Dir, &disk))
	more := int64(disk.Bavail)*int64(disk.Bsize) - leftMiB<<20
	if more < 0 {
		Must(d.t, filler.Truncate(max(0, info.Size()+more)))
	} else if _, err := filler.Write(make([]byte, more)); !errors.Is(err, syscall.ENOSPC) { // A server may have taken some since.
		Must(d.t, err)
	}
}

// UpOnDisks is Up for three servers, each on a disk of its own.
func UpOnDisks(t testing.TB, mib int, flags ...string) (*Cluster, []Disk) {
	t.Helper()
	disks := []Disk{NewDisk(t, mib), NewDisk(t, mib), NewDisk(t, mib)}
	c := &Cluster{Port: testkit.Ports(t), t: t}
	c.newFolder()
	for i, d := range disks {
		Must(t, os.Mkdir(filepath.Join(d.Dir, "data"), 0o700))
		Must(t, os.Symlink(filepath.Join(d.Dir, "data"), filepath.Join(c.Dir, fmt.Sprint("server-", i))))
	}
	c.ResumeWith(flags...)
	return c, disks
}
