package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"vouch/internal/server"
)

// Rewriting spares you editing the tables, and is off because the test could then never fail. Turn it on after changing a flag.
// Nothing was measured, and the journal has no entry on it.
var rewrite = flag.Bool("rewrite", false, "rewrite the tables of docs/configuration.md")

func walk(cmd *cobra.Command, visit func(*cobra.Command)) {
	visit(cmd)
	for _, child := range cmd.Commands() {
		walk(child, visit)
	}
}

// shellWords takes a quoted string for one word.
var shellWords = regexp.MustCompile(`'[^']*'|\S+`)

func TestEveryCommandHasExamplesThatParse(t *testing.T) {
	walk(rootCommand(), func(cmd *cobra.Command) {
		if !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for line := range strings.Lines(cmd.Example) {
			line = regexp.MustCompile(` (&&|>) .*| --credentials \S+`).ReplaceAllString(line, "")
			used, args, err := rootCommand().Find(shellWords.FindAllString(line, -1)[1:])
			if err == nil {
				err = used.ParseFlags(args)
			}
			if err == nil {
				err = used.ValidateArgs(used.Flags().Args())
			}
			if err != nil {
				t.Errorf("%s: %v", strings.TrimSpace(line), err)
			}
		}
	})
}

func TestTheDocsHaveEveryFlag(t *testing.T) {
	const path, mark = "../../docs/configuration.md", "<!-- The rest is written by: go test ./cmd/vouch -rewrite -->\n"
	t.Setenv("VOUCH_SERVER", "")
	t.Setenv("VOUCH_CREDENTIALS", "")
	var tables strings.Builder
	shared := map[string]bool{}
	table := func(title string, flags *pflag.FlagSet) {
		var rows string
		flags.VisitAll(func(f *pflag.Flag) {
			_, usage := pflag.UnquoteUsage(f)
			value := "`" + strings.Trim(f.DefValue, "[]") + "`"
			if strings.Contains("`` `0` `0s` `false`", value) {
				value = ""
			}
			if row := fmt.Sprintf("| `--%s` | %s | %s |\n", f.Name, value, usage); !f.Hidden && !shared[row] {
				rows += row
				shared[row] = !strings.HasPrefix(title, "vouch ")
			}
		})
		if rows != "" {
			fmt.Fprintf(&tables, "\n### %s\n\n| flag | default | meaning |\n| --- | --- | --- |\n%s", title, rows)
		}
	}
	asks := &cobra.Command{}
	newRemote(asks)
	table("The whole cluster: `server` and `up`", tuningFlags(new(server.Defaults())))
	table("Every command that asks a cluster", asks.PersistentFlags())
	walk(rootCommand(), func(cmd *cobra.Command) { table(cmd.CommandPath(), cmd.LocalFlags()) })

	text, err := os.ReadFile(path)
	prose, had, _ := strings.Cut(string(text), mark)
	if *rewrite && err == nil {
		err = os.WriteFile(path, []byte(prose+mark+tables.String()), 0o644)
	} else if had != tables.String() {
		t.Errorf("%s is out of date; run: go test ./cmd/vouch -rewrite", path)
	}
	if err != nil {
		t.Fatal(err)
	}
}
