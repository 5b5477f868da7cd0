// Package harness runs Vouch's real binaries, and other programs beside them, for tests.
// Everything that it starts ends with the test.
package harness

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"testing"
	"time"
)

// Timeout is how long anything may take. It is there to end a test that hangs, not to time one.
const Timeout = 2 * time.Minute

var binaries string // the folder that Main builds into

// Main is a package's TestMain. If the tests have the race detector, so do the binaries.
func Main(m *testing.M) {
	if binaries = os.Getenv("VOUCH_BUILT"); binaries != "" {
		os.Exit(m.Run())
	}
	runBuilt(m, build)
}

// Built is the environment variable that spares a test which runs itself again from building the binaries twice. ./test sets it too.
func Built() string { return "VOUCH_BUILT=" + binaries }

func runBuilt(m *testing.M, build func() error) {
	var err error
	if binaries, err = os.MkdirTemp("", "vouch-bin"); err == nil {
		err = build()
	}
	code := 1
	if err == nil {
		code = m.Run()
	} else {
		fmt.Fprintln(os.Stderr, "cannot build the binaries:", err)
	}
	os.RemoveAll(binaries)
	os.Exit(code)
}

func build() error {
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return goBuild("-race")
	}
	return goBuild()
}

func goBuild(flags ...string) error {
	args := append([]string{"build", "-buildvcs=false", "-o", binaries + "/"}, flags...)
	cmd := exec.Command("go", append(args, "vouch/cmd/...")...)
	cmd.Stderr = os.Stderr
	return cmd.Run()
}

// Vouch is the path of the binary under test.
func Vouch() string { return filepath.Join(binaries, "vouch") }

// InCI reports whether this is a run of continuous integration, which leaves out nothing that it could check.
func InCI() bool { return os.Getenv("CI") != "" }

// Skip ends a test that cannot be run here. In CI that is a failure.
func Skip(t testing.TB, format string, args ...any) {
	t.Helper()
	if InCI() {
		t.Fatalf(format, args...)
	}
	t.Skipf(format, args...)
}

// Installed finds a program. Without it the test is skipped, except in CI, where it fails.
func Installed(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		Skip(t, "%s is not installed: %v", name, err)
	}
	return path
}

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually tries until there is no error, and ends the test with the last one if that never is.
func Eventually(t testing.TB, try func() error) {
	t.Helper()
	err := try()
	for deadline := time.Now().Add(Timeout); err != nil && time.Now().Before(deadline); err = try() {
		time.Sleep(100 * time.Millisecond)
	}
	Must(t, err)
}

// File writes a temporary file and returns its path.
func File(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	Must(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

// Run runs a program to its end, and returns all that it printed.
func Run(t testing.TB, argv ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput()
	return string(output), err
}

// A Program runs in the background.
type Program struct {
	cmd  *exec.Cmd
	log  string
	done chan struct{}
}

// Start starts a program, which is stopped when the test ends.
func Start(t testing.TB, argv ...string) *Program {
	t.Helper()
	log, err := os.Create(filepath.Join(t.TempDir(), filepath.Base(argv[0])+".log"))
	Must(t, err)
	defer log.Close()
	p := &Program{cmd: exec.Command(argv[0], argv[1:]...), log: log.Name(), done: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	Must(t, p.cmd.Start())
	go func() {
		p.cmd.Wait() // The outcome is in ProcessState.
		close(p.done)
	}()
	t.Cleanup(func() {
		p.Stop(syscall.SIGTERM)
		review(t, p.log)
	})
	return p
}

// Output is all that the program has printed so far.
func (p *Program) Output() string {
	text, _ := os.ReadFile(p.log)
	return string(text)
}

// Running reports whether the program has yet to end.
func (p *Program) Running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Signal signals the program, and does not wait for it to end.
func (p *Program) Signal(signal syscall.Signal) { p.cmd.Process.Signal(signal) }

// Stop signals the program, if it is running, and returns its exit code: -1 if a signal ended it.
func (p *Program) Stop(signal syscall.Signal) int {
	p.cmd.Process.Signal(signal)
	p.cmd.Process.Signal(syscall.SIGCONT)
	defer time.AfterFunc(Timeout, func() { p.cmd.Process.Kill() }).Stop()
	<-p.done
	return p.cmd.ProcessState.ExitCode()
}

// review fails the test if a log shows a race or a panic, and prints its end if the test has failed.
func review(t testing.TB, log string) {
	text, _ := os.ReadFile(log)
	for _, mark := range []string{"WARNING: DATA RACE", "panic: ", "panic serving", "fatal error: "} {
		if _, rest, found := bytes.Cut(text, []byte(mark)); found {
			t.Errorf("%s has: %s%.6000s", filepath.Base(log), mark, rest)
			return
		}
	}
	if t.Failed() {
		t.Logf("%s ends with:\n%s", filepath.Base(log), text[max(len(text)-2000, 0):])
	}
}
