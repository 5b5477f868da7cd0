package guard

import (
	"errors"
	"log/slog"
	"os"
	"syscall"
	"testing"
)

func TestRunningOutOfDescriptorsIsNotDamage(t *testing.T) {
	g := &Guard{cfg: Config{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, ledger: ledger{Disk: sound}}
	var limit syscall.Rlimit
	if err := errors.Join(os.MkdirAll(DataDir(g.cfg.Dir)+"/jetstream/$SYS/_js_", 0o777), syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit),
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max})); err != nil {
		t.Fatal(err)
	}
	starved := g.inspect()
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if again := g.inspect(); !errors.Is(starved, syscall.EMFILE) || again != nil || g.ledger.Disk != sound || g.holed {
		t.Errorf("inspecting gave %v and then %v, and left the disk %s, holed %t", starved, again, g.ledger.Disk, g.holed)
	}
}
