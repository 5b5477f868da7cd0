// Command vouch-host is one simulated host of Tallowmere Logistics, with its collector.
// `vouch up --hosts N` starts N of them.
package main

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"vouch/internal/wire/access"
	"vouch/tools/fleet"
)

func main() {
	syscall.Umask(0o077) // Whatever we or a library write is private to its owner.
	index := flag.Int("index", 0, "which host this is; it decides the name, depot and service")
	dir := flag.String("dir", "", "folder for the collector's spool (required)")
	servers := flag.String("servers", "http://127.0.0.1:9090", "the cluster's URLs, separated by commas")
	var credentials *access.Credentials
	flag.Func("credentials", "this host's `folder` from vouch certs", func(folder string) (err error) {
		credentials, err = access.Load(folder)
		return err
	})
	flag.Parse()
	if *dir == "" || *index < 0 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := fleet.NewHost(*index).Run(ctx, *dir, strings.Split(*servers, ","), credentials, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "vouch-host:", err)
		os.Exit(1)
	}
}
