package upgrades_test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"vouch/tools/harness"
)

func TestAFinalBackupNamesALossOnceARestoredClusterHasServed(t *testing.T) {
	s, _, backup := startMoving(t)
	began := time.Now().Unix() - 1
	s.vouch("backup", backup, "--final")
	s.killServers()
	t.Run("it is not restored where its claim would stand", func(t *testing.T) { testRestoreReadOnly(t, backup) })
	s.restore()
	served := s.awaitSamplesAfter(time.Now())
	s.awaitWarning(false, began, served)

	s.collector.Stop(syscall.SIGKILL) // Its receipts would show the loss too.
	s.killServers()
	s.restore()
	s.vouch("status", "--wait", "1m")
	s.awaitWarning(true, began, served)
}

func testRestoreReadOnly(t *testing.T, backup string) {
	unshare := []string{"unshare", "--mount", "--net"}
	if os.Geteuid() != 0 {
		unshare = append(unshare, "--map-root-user")
	}
	if output, err := harness.Run(t, append(unshare, "mount", "--bind", "-o", "ro", backup, backup)...); err != nil {
		harness.Skip(t, "cannot mount the backup read-only: %v %s", err, output)
	}
	const script = `mount --bind -o ro "$1" "$1" && exec timeout 20 "$0" server --shards 2 --restore "$1" --dir "$2"`
	if output, err := harness.Run(t, append(unshare, "sh", "-c", script, harness.Vouch(), backup, t.TempDir())...); err == nil || !strings.Contains(output, "cannot --restore: the backup is final") {
		t.Errorf("the server has not refused: %v\n%s", err, output)
	}
}
