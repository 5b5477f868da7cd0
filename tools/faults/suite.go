package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"vouch/tools/faults/rig"
)

// A suite runs scenarios side by side, each in a process of its own so that it can have its own network.
type suite struct {
	dir      string
	long     bool
	isolated bool
	ports    chan int // the first port of each cluster that may run now
}

// suiteFlags parses args with the flags that every run of scenarios has.
func suiteFlags(flags *flag.FlagSet, args []string) (*suite, error) {
	s := &suite{isolated: canIsolate()}
	flags.StringVar(&s.dir, "dir", "", "`folder` for records, logs and data, kept if a scenario fails (default: a temporary one)")
	parallel := flags.Int("parallel", min(6, max(2, runtime.NumCPU())), "clusters at once")
	port := flags.Int("port", 25000, "the first port; each cluster takes 300, unless it has its own network")
	err := flags.Parse(args)
	s.ports = make(chan int, *parallel)
	for i := range *parallel {
		if s.isolated {
			i = 0
		}
		s.ports <- *port + i*rig.Ports
	}
	if err == nil && s.dir == "" {
		s.dir, err = os.MkdirTemp("", "vouch-faults-")
	}
	if err == nil {
		s.dir, err = filepath.Abs(s.dir)
	}
	return s, err
}

func runSuite(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("faults", flag.ExitOnError)
	// The short list fits into continuous integration, and is off because it leaves most faults untried. Turn it on for a quick check.
	// The long outage tests a backfill of ten minutes (26,317 answers in one run), and is off for the time it takes. Turn it on before a
	// release. Neither gain was measured otherwise: journal/decisions/testing/fault-suite.md.
	short := flags.Bool("short", false, "run only the scenarios of continuous integration")
	long := flags.Bool("long", false, "cut the depot off for ten minutes")
	vouch := flags.String("vouch", "", "the `binary` to test (default: build ./cmd/vouch)")
	s, err := suiteFlags(flags, args)
	if err != nil {
		return err
	}
	s.long = *long
	chosen, err := choose(flags.Args(), *short)
	if err != nil {
		return err
	}
	if *vouch == "" {
		*vouch = filepath.Join(s.dir, "vouch")
		if err := command(ctx, ".", "go", "build", "-o", *vouch, "vouch/cmd/vouch"); err != nil {
			return err
		}
	}

	failures := make([]error, len(chosen))
	var running sync.WaitGroup
	for i, scenario := range chosen {
		if scenario.needsRoot && !s.isolated {
			fmt.Printf("SKIP %s: it needs root, ip and nft\n", scenario.name)
			if os.Getenv("CI") != "" {
				failures[i] = fmt.Errorf("%s was skipped, which CI does not allow", scenario.name)
			}
			continue
		}
		port := <-s.ports
		running.Go(func() {
			defer func() { s.ports <- port }()
			dir, start := filepath.Join(s.dir, scenario.name), time.Now()
			report, err := s.play(ctx, *vouch, dir, scenario.name, port)
			verdict := "ok  "
			if err != nil {
				verdict, failures[i] = "FAIL", fmt.Errorf("%s failed: its record and logs are in %s", scenario.name, dir)
			} else {
				failures[i] = os.RemoveAll(dir)
			}
			fmt.Printf("%s %s (%.0f s)\n%s", verdict, scenario.name, time.Since(start).Seconds(), report)
		})
	}
	running.Wait()
	if err := errors.Join(failures...); err != nil {
		return err
	}
	_ = os.Remove(filepath.Join(s.dir, "vouch")) // Tidy up only what is ours.
	_ = os.Remove(s.dir)
	return nil
}

func choose(names []string, short bool) ([]scenario, error) {
	var chosen []scenario
	for _, name := range names {
		i := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no scenario %q: try faults list", name)
		}
		chosen = append(chosen, scenarios[i])
	}
	if len(names) == 0 {
		chosen = slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool { return short && !s.short })
	}
	slices.SortStableFunc(chosen, func(a, b scenario) int { return b.seconds - a.seconds })
	return chosen, nil
}

// play runs one scenario in a child process, and returns what it printed.
func (s *suite) play(ctx context.Context, vouch, dir, scenario string, port int) (string, error) {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", playCommand, "-vouch", vouch, "-dir", dir, "-port", strconv.Itoa(port),
		"-long="+strconv.FormatBool(s.long), "-isolated="+strconv.FormatBool(s.isolated), scenario)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if s.isolated {
		cmd.SysProcAttr.Unshareflags = namespaces
	}
	output, err := cmd.CombinedOutput()
	return string(output), err
}

const namespaces = syscall.CLONE_NEWNET | syscall.CLONE_NEWNS

func canIsolate() bool {
	cmd := exec.Command("sh", "-c", "ip link set lo up && nft add table ip faults")
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: namespaces}
	return cmd.Run() == nil
}

func command(ctx context.Context, dir string, argv ...string) error {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir = dir
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(argv, " "), err, output)
	}
	return nil
}
