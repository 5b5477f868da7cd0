package scraper

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/clock"
)

// A collector must not end the targets that it finds in a copy of another's folder. So each target's file has a home, which
// stays the same for as long as the folder is in the same place. Either of two signs shows that:
//
//   - the host's name and the folder's path, which outlast a reboot;
//   - the kernel's boot and the folder's inode, which outlast a container. Each new pod has another host name.
//
// A file beside the folder has the home, and both signs as of the last start.

func homeOf(dir string) uint64 {
	host, _ := os.Hostname() // Without it, the path still tells.
	return homeOn(host, clock.ReadUptime().Boot, dir)
}

func homeOn(host, boot, dir string) uint64 {
	dir, _ = filepath.Abs(dir)
	byName := xxhash.Sum64String(host + dir)
	byInode := inodeSign(boot, filepath.Dir(dir))

	var home, hadName, hadInode uint64
	path := dir + ".home"
	text, _ := os.ReadFile(path) // It is missing at the first start.
	_, err := fmt.Sscan(string(text), &home, &hadName, &hadInode)
	sameInode := byInode != 0 && byInode == hadInode
	if err != nil || byName != hadName && !sameInode {
		home = byName
	}
	_ = os.WriteFile(path, fmt.Appendln(nil, home, byName, byInode), 0o600) // If this fails, so will saving targets, which warns.
	return home
}

// inodeSign is 0 if it cannot be had.
func inodeSign(boot, dir string) uint64 {
	var stat syscall.Stat_t
	if boot == "" || syscall.Stat(dir, &stat) != nil {
		return 0
	}
	return xxhash.Sum64String(fmt.Sprint(boot, stat.Dev, stat.Ino))
}
