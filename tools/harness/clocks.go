package harness

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// Go reads the clock without the C library, so faketime cannot reach it, and Linux's time namespaces leave
// the wall clock alone. So these binaries are built from the unchanged source, with an overlay on package time.
const (
	overlayFile = "overlay.json"
	readsClocks = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	skewedTime  = `package time

import "sync/atomic"

var SkewSeconds atomic.Int64
`
	// skewedMain watches a file beside the process's --dir, which therefore outlasts a restart.
	skewedMain = `package main

import (
	"fmt"
	"os"
	"slices"
	"time"
)

func init() {
	i := slices.Index(os.Args, "--dir")
	if i < 0 {
		return
	}
	look := func() {
		var seconds int64
		text, _ := os.ReadFile(os.Args[i+1] + ".skew")
		if _, err := fmt.Sscan(string(text), &seconds); err == nil {
			time.SkewSeconds.Store(seconds)
		}
	}
	look()
	go func() {
		for range time.Tick(20 * time.Millisecond) {
			look()
		}
	}()
}
`
)

// MainWithClocks is Main for tests that call SetClock.
func MainWithClocks(m *testing.M) { runBuilt(m, buildWithClocks) }

// SetClock steps the wall clock of the process that has this --dir, or will have, to so far ahead of the true time.
func SetClock(t testing.TB, dir string, ahead time.Duration) {
	t.Helper()
	Must(t, os.WriteFile(dir+".skew", fmt.Appendln(nil, int64(ahead/time.Second)), 0o644))
}

func buildWithClocks() error {
	folders, err := exec.Command("go", "list", "-f", "{{.Dir}}", "time", "vouch/cmd/vouch").Output()
	if err != nil {
		return err
	}
	timeDir, mainDir, _ := strings.Cut(strings.TrimSpace(string(folders)), "\n")
	source, err := os.ReadFile(filepath.Join(timeDir, "time.go"))
	if err != nil || !bytes.Contains(source, []byte(readsClocks)) {
		return errors.Join(errors.New("time.Now is not as expected; adapt readsClocks to this version of Go"), err)
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for path, content := range map[string]string{
		filepath.Join(timeDir, "time.go"):   strings.Replace(string(source), readsClocks, readsClocks+"\tsec += SkewSeconds.Load()\n", 1),
		filepath.Join(timeDir, "skew.go"):   skewedTime,
		filepath.Join(mainDir, "skewed.go"): skewedMain,
	} {
		overlay.Replace[path] = filepath.Join(binaries, filepath.Base(path))
		err = errors.Join(err, os.WriteFile(overlay.Replace[path], []byte(content), 0o644))
	}
	text, _ := json.Marshal(overlay) // Strings cannot fail.
	list := filepath.Join(binaries, overlayFile)
	if err := errors.Join(err, os.WriteFile(list, text, 0o644)); err != nil {
		return err
	}
	// Every package is compiled again, which would take too long with the race detector.
	return goBuild("-overlay", list)
}
