package harness

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

var patchedFile = regexp.MustCompile(`(?m)^\+\+\+ b/(\S+)`)

// BuildPatched builds vouch as MainWithClocks has, but with a patch and as a release of some name. The source stays as it is.
func BuildPatched(patch, release string) (binary string, _ error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", err
	}
	diff, err := os.ReadFile(patch)
	if err != nil {
		return "", err
	}
	var overlay struct{ Replace map[string]string }
	if text, err := os.ReadFile(filepath.Join(binaries, overlayFile)); err != nil || json.Unmarshal(text, &overlay) != nil {
		return "", fmt.Errorf("cannot read the overlay of MainWithClocks: %w", err)
	}
	dir := filepath.Join(binaries, release)
	for _, name := range patchedFile.FindAllStringSubmatch(string(diff), -1) {
		source, patched := filepath.Join(strings.TrimSpace(string(root)), name[1]), filepath.Join(dir, name[1])
		overlay.Replace[source] = patched
		if output, err := exec.Command("install", "-D", source, patched).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%w: %s", err, output)
		}
	}
	apply := exec.Command("patch", "-p1", "-d", dir)
	apply.Stdin = strings.NewReader(string(diff))
	if output, err := apply.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%s no longer applies, so adapt it: %w: %s", patch, err, output)
	}
	text, _ := json.Marshal(overlay) // Strings cannot fail.
	list := filepath.Join(dir, overlayFile)
	if err := os.WriteFile(list, text, 0o644); err != nil {
		return "", err
	}
	return filepath.Join(dir, "vouch"), goBuild("-overlay", list, "-ldflags", "-X main.release="+release, "-o", dir+"/")
}
