package rig

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
)

// BuildRelease returns the vouch of a commit, which calls itself by that. It builds it from the repository's history, once for each user.
func BuildRelease(ctx context.Context, commit string) (binary string, _ error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(cache, "vouch-releases", runtime.Version(), commit)
	binary = filepath.Join(dir, "vouch")
	if _, err := os.Stat(binary); err == nil {
		return binary, nil
	} else if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	source, err := os.MkdirTemp(dir, "source")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	const script = `git -C "$(git rev-parse --show-toplevel)" archive -o "$1/source.tar" "$0" && cd "$1" && tar -xf source.tar &&
		go build -buildvcs=false -trimpath -ldflags "-X main.release=$0" -o vouch ./cmd/vouch`
	if output, err := exec.CommandContext(ctx, "sh", "-c", script, commit, source).CombinedOutput(); err != nil {
		return "", fmt.Errorf("cannot build %s, which needs a clone with the whole history: %w\n%s", commit, err, output)
	}
	return binary, os.Rename(filepath.Join(source, "vouch"), binary)
}
