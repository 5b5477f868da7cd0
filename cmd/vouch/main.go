// Command vouch is a Prometheus-compatible metrics pipeline whose answers come with a certificate.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"vouch/internal/cli/render"
	"vouch/internal/wire/format"

	"github.com/spf13/cobra"
)

func main() {
	syscall.Umask(0o077) // Whatever we or a library write is private to its owner.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(runCommand(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

func runCommand(ctx context.Context, args []string, stdout, stderr io.Writer) (status int) {
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(render.Harmless(stdout))
	root.SetErr(render.Harmless(stderr))
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "vouch:", err)
		return 1
	}
	return 0
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "vouch",
		Short: "Metrics for large fleets, with a certificate on every answer",
		Long: `Vouch takes Prometheus and OpenTelemetry metrics and answers PromQL. Recurring queries are
answered from summaries, and every answer says how fresh, complete and accurate it is.`,
		Example: `  vouch up --dir data --hosts 20
  vouch query 'sum by (region) (rate(http_requests_total[1m]))'`,
		Version:      version(),
		SilenceUsage: true, SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	root.AddGroup(&cobra.Group{ID: "run", Title: "Run Vouch:"}, &cobra.Group{ID: "ask", Title: "Ask a cluster:"})
	root.AddCommand(upCommand(), serverCommand(), initCommand(), collectorCommand(), certsCommand(), checkCommand(), queryCommand(), verifyCommand(), compareCommand(), statusCommand(), drainCommand(), removeCommand(), recoverCommand(), planCommand(), rulesCommand(), backupCommand(), importCommand(), exportCommand())
	root.AddCommand(teamsCommand(), usageCommand(), dropSeriesCommand(), retireCommand(), queriesCommand(), upgradeCommand(), resumeCommand(), giveUpCommand())
	completeFlags(root)
	return root
}

// release is set by the linker, in packaging/release. Any other build goes by its commit.
var release string

func releaseName() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}

func version() string {
	return fmt.Sprintf("%s, formats %d to %d", releaseName(), format.Oldest, format.Current)
}

// arguments accepts from least to most arguments, or any number from least if most is negative.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || most >= 0 && len(args) > most {
			return fmt.Errorf("cannot use the arguments %q; usage: %s", args, cmd.UseLine())
		}
		return nil
	}
}

// hangups receives each SIGHUP, which then no longer ends the process.
func hangups() <-chan os.Signal {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	return signals
}
