package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// A patch in testdata begins by naming the scenario and the check that must catch it.
var caughtBy = regexp.MustCompile(`(?m)^Caught in (\S+) by (\S+)\.$`)

// runSeeded applies each patch to a copy of the source, and fails unless the result is caught.
func runSeeded(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("seeded", flag.ExitOnError)
	s, err := suiteFlags(flags, args)
	if err != nil {
		return err
	}
	patches, err := filepath.Glob("tools/faults/testdata/*.patch")
	if len(patches) == 0 {
		return errors.Join(errors.New("no patches: run this in the repository's root"), err)
	}
	for _, name := range flags.Args() {
		if !slices.Contains(patches, "tools/faults/testdata/"+name+".patch") {
			return fmt.Errorf("there is no seeded bug %q: see tools/faults/testdata", name)
		}
	}
	failures := make([]error, len(patches))
	var running sync.WaitGroup
	for i, patch := range patches {
		name := strings.TrimSuffix(filepath.Base(patch), ".patch")
		if flags.NArg() > 0 && !slices.Contains(flags.Args(), name) {
			continue
		}
		port := <-s.ports
		running.Go(func() {
			defer func() { s.ports <- port }()
			if err := s.catch(ctx, name, patch, port); err != nil {
				failures[i] = fmt.Errorf("%s: %w", name, err)
			}
		})
	}
	running.Wait()
	_ = os.Remove(s.dir) // It stays if a failure left something in it.
	return errors.Join(failures...)
}

func (s *suite) catch(ctx context.Context, name, patch string, port int) error {
	text, err := os.ReadFile(patch)
	if err != nil {
		return err
	}
	match := caughtBy.FindStringSubmatch(string(text))
	if match == nil {
		return errors.New(`the patch must have a line "Caught in SCENARIO by CHECK."`)
	}
	scenario, check, dir := match[1], match[2], filepath.Join(s.dir, name)
	if err := buildPatched(ctx, dir, patch); err != nil {
		return err
	}
	report, _ := s.play(ctx, filepath.Join(dir, "vouch"), filepath.Join(dir, scenario), scenario, port) // It is meant to fail.
	caught := regexp.MustCompile(`BROKEN ` + check + `: .*\n.*`).FindString(report)
	if caught == "" {
		return fmt.Errorf("not caught by %s; see %s\n%s", check, dir, report)
	}
	fmt.Printf("caught %-22s in %-12s %.300s\n", name, scenario, caught)
	return os.RemoveAll(dir)
}

func buildPatched(ctx context.Context, dir, patch string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := command(ctx, ".", "cp", "-r", "go.mod", "go.sum", "cmd", "internal", "docs", "examples", patch, dir); err != nil {
		return err
	}
	if err := command(ctx, dir, "patch", "-p1", "-i", filepath.Base(patch)); err != nil {
		return err
	}
	return command(ctx, dir, "go", "build", "-trimpath", "-o", "vouch", "./cmd/vouch")
}
