package upgrades_test

import (
	"syscall"
	"testing"
	"time"
)

func TestAFinalBackupNamesALossOnceARestoredClusterHasServed(t *testing.T) {
	s, _, backup := startMoving(t)
	began := time.Now().Unix() - 1
	s.vouch("backup", backup, "--final")
	s.killServers()
	s.restore()
	served := s.awaitSamplesAfter(time.Now())
	s.awaitWarning(false, began, served)

	s.collector.Stop(syscall.SIGKILL) // Its receipts would show the loss too.
	s.killServers()
	s.restore()
	s.vouch("status", "--wait", "1m")
	s.awaitWarning(true, began, served)
}
