package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"vouch/tools/testkit"
)

// Playing the bugs shows that the oracle's excuses hide none of them. It is off because each takes a build. Turn it on after
// changing the oracle: journal/checks/mended-checks.md.
var seeded = flag.Bool("seeded", false, "see each bug in testdata/seeded caught, and not just that it applies")

// A patch changes one file, and begins by naming the test that must fail, and what that must say.
var caughtBy = regexp.MustCompile(`(?m)^Caught in (\S+) by "(.+)"\.\n\n--- a/(\S+)$`)

func TestEverySeededBug(t *testing.T) {
	t.Chdir("../..")
	testkit.EachSeededBug(t, "tools/sim/testdata/seeded", caughtBy, func(t *testing.T, patch string, match []string) {
		if !*seeded {
			return
		}
		test, symptom, source := match[1], match[2], match[3]
		output, err := exec.Command("go", "test", "-overlay", overlayWith(t, source, patch), "-run", "^"+test+"$", "./tools/sim").CombinedOutput()
		if err == nil || !strings.Contains(string(output), symptom) {
			t.Errorf("%s should fail with %q:\n%.2000s", test, symptom, output)
		}
	})
}

// overlayWith returns a file for go's -overlay, in which a source file is patched.
func overlayWith(t *testing.T, source, patch string) string {
	patched, overlay := filepath.Join(t.TempDir(), "patched.go"), filepath.Join(t.TempDir(), "overlay.json")
	if output, err := exec.Command("patch", "-o", patched, source, patch).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	text, _ := json.Marshal(map[string]any{"Replace": map[string]string{source: patched}}) // Strings cannot fail.
	if err := os.WriteFile(overlay, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return overlay
}
