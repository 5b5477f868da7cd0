// Faults holds Vouch to the promises in docs/guarantees.md, from outside, while its processes fail.
//
//	go run ./tools/faults [-short | -long] [SCENARIO...]   run scenarios, each on a cluster of its own
//	go run ./tools/faults list                             describe them
//	go run ./tools/faults drive -servers URLS -gateways URLS   load, record and check a cluster elsewhere
//	go run ./tools/faults check RECORD                     check a record again
//	go run ./tools/faults seeded [BUG...]                  show that each bug in testdata is caught
//
// It imports nothing from the system under test. Scenarios that cut the network or fill a disk need
// root, ip and nft, and are skipped without them, which is a failure if CI is set.
// Those that cut the power also need mkfs.ext4 and loop devices.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"vouch/tools/faults/check"
	"vouch/tools/faults/record"
)

var errBroken = errors.New("a promise was broken")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := dispatch(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "faults:", err)
		os.Exit(1)
	}
}

func dispatch(ctx context.Context, args []string) error {
	if len(args) == 0 {
		return runSuite(ctx, nil)
	}
	switch args[0] {
	case "list":
		for _, s := range scenarios {
			fmt.Printf("%-20s %s\n", s.name, s.about)
		}
		return nil
	case "drive":
		return drive(ctx, args[1:])
	case "check":
		if len(args) != 2 {
			return errors.New("give the path of one record")
		}
		return judge(args[1])
	case "seeded":
		return runSeeded(ctx, args[1:])
	case playCommand:
		return play(ctx, args[1:])
	case floodCommand:
		return flood(ctx, args[1:])
	default:
		return runSuite(ctx, args)
	}
}

// judge checks a record and prints the report.
func judge(path string) error {
	r, err := record.Read(path)
	if err != nil {
		return err
	}
	report := check.Run(r)
	fmt.Print(report)
	if len(report.Broken) > 0 {
		return errBroken
	}
	return nil
}
