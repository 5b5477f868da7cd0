package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestACheckpointThatStaysUnreadableIsReplacedByAPeers(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, eager)
	c := nodes[2]
	saved := c.save("host-", 8)
	c.stop()
	manifests, _ := filepath.Glob(filepath.Join(c.cfg.Dir, "*", "manifest"))
	if len(manifests) == 0 {
		t.Fatal("found nothing to damage")
	}
	for _, path := range manifests { // Reading a process's unmapped memory fails with EIO.
		must(t, errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path)))
	}
	c.start()
	c.wantAtOnce(saved)
	if aside, _ := filepath.Glob(filepath.Join(c.cfg.Dir, "*", "damaged")); aside != nil {
		t.Errorf("a failed read was taken for damage: %v", aside)
	}
}
