package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"vouch/internal/cli/render"
	"vouch/internal/ruler"
	"vouch/internal/wire/apiv1"
)

func rulesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "rules", Args: arguments(0, 0),
		Short:   "Load Prometheus rule files, and see their alerts",
		Example: "  vouch rules\n  vouch rules apply examples/rules/*.yml",
	}
	r := newRemote(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		groups, err := r.Rules(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd, r, groups, render.Rules)
	}
	var replace, shadow bool
	apply := &cobra.Command{
		Use: "apply FILE...", Args: arguments(1, -1),
		Short:   "Load all the files or none, each under its base name, or its path if two share one; rules that stay keep their alerts",
		Example: "  vouch rules apply examples/rules/*.yml",
		RunE: func(cmd *cobra.Command, paths []string) error {
			files, err := readGiven(paths)
			if err != nil {
				return fmt.Errorf("%w\nNo file was loaded", err)
			}
			before, unlisted := ownRules(cmd, r)
			if err := errors.Join(nameFiles(files, before, replace)...); err != nil {
				return fmt.Errorf("%w\nNo file was loaded", err)
			}
			var names []string
			contents := map[string][]byte{}
			for _, f := range files {
				if unlisted != nil && (!replace || f.name != filepath.Base(f.path)) { // A namesake's name depends on what is loaded.
					return fmt.Errorf("cannot see which rules the files would replace: %w", unlisted)
				}
				names = append(names, f.name)
				contents[f.name] = f.content
			}
			put, verb := r.PutRuleFiles, "Loaded"
			if shadow {
				put, verb = r.PutInShadow, "Loaded into the shadow:"
			}
			if err := put(cmd.Context(), contents); err != nil {
				return fmt.Errorf("%w\nThe files are loaded all together or not at all", err)
			}
			if after, err := r.Rules(cmd.Context()); err == nil {
				defer warnOfDropped(cmd.ErrOrStderr(), names, before, byFile(after))
			}
			return showFiles(cmd, r, verb, names)
		},
	}
	// This lets one command rename or remove most of a file's rules. It is off because another team's file of the same name would
	// then remove them, and their pages. Turn it on when you mean them to go. Nothing was measured: journal/bugs/fixed/access/apply-replaced-rules-in-silence.md.
	apply.Flags().BoolVar(&replace, "replace", false, "replace a file of the same name even if most of its rules would go")
	// The shadow is for trying rules on real samples. It is off because a loaded rule is expected to page. Nothing was measured: journal/decisions/operating/shadow.md.
	apply.Flags().BoolVar(&shadow, "shadow", false, "decide their alerts, but notify nobody")
	cmd.AddCommand(apply, diffRulesCommand(r), syncRulesCommand(r), testRulesCommand(r), &cobra.Command{
		Use: "delete NAME", Args: arguments(1, 1),
		Short:   "Remove a file's rules, and resolve their alerts",
		Example: "  vouch rules delete fleet.yml",
		RunE: func(cmd *cobra.Command, names []string) error {
			files, err := r.RuleFiles(cmd.Context()) // The API takes a deletion of nothing for one that is sent again.
			if err != nil {
				return err
			} else if !slices.ContainsFunc(files, func(f apiv1.RuleFile) bool { return f.Name == names[0] }) {
				return fmt.Errorf("no rule file is named %q; `vouch rules --json` gives each group's file", names[0])
			}
			if err := r.DeleteRules(cmd.Context(), names[0]); err != nil {
				return err
			}
			return showFiles(cmd, r, "Deleted", names)
		},
	}, &cobra.Command{
		Use: "get NAME", Args: arguments(1, 1),
		Short:   "Print a loaded file's rules, as a file that can be applied",
		Example: "  vouch rules get fleet.yml",
		RunE: func(cmd *cobra.Command, names []string) error {
			content, err := r.RuleFile(cmd.Context(), names[0])
			if err != nil {
				return err
			}
			return show(cmd, r, string(content), func(w io.Writer, text string) {
				// A terminal is kept from control characters, which would spell out the line ends of Windows.
				fmt.Fprint(w, strings.ReplaceAll(text, "\r\n", "\n"))
			})
		},
	}, &cobra.Command{
		Use: "corrections", Args: arguments(0, 0),
		Short:   "List the decisions that late samples have contradicted",
		Example: "  vouch rules corrections --json",
		RunE: func(cmd *cobra.Command, _ []string) error {
			corrections, err := r.Corrections(cmd.Context())
			if err != nil {
				return err
			}
			return show(cmd, r, corrections, render.Corrections)
		},
	})
	return cmd
}

// warnOfDropped names the rules that went when files were replaced.
func warnOfDropped(w io.Writer, files []string, before, after loadedFiles) {
	for _, file := range files {
		had := before[file]
		has := after[file]
		maps.DeleteFunc(had, func(name string, _ bool) bool { return has[name] })
		if len(had) > 0 {
			fmt.Fprintf(w, "vouch: %s has replaced a file of that name, and no longer has these rules: %s. If you meant to keep both files, rename one and apply them again.\n",
				file, strings.Join(slices.Sorted(maps.Keys(had)), ", "))
		}
	}
}

func showFiles(cmd *cobra.Command, r *remote, verb string, names []string) error {
	return show(cmd, r, names, func(w io.Writer, names []string) {
		for _, name := range names {
			fmt.Fprintf(w, "%s %s.\n", verb, name)
		}
	})
}

func alertingFlags(f *pflag.FlagSet, s *ruler.Settings) {
	f.Var(listFlag{&s.Files, filepath.Abs}, "rules", "Prometheus rule `files`, as patterns; they are reloaded when they change")
	f.Var(listFlag{&s.Alertmanagers, func(url string) (string, error) { return url, nil }}, "alertmanager", "`URLs` of the Alertmanagers to notify")
	f.Var(pathFlag{&s.ConfigFile}, "alerting-config", "a Prometheus configuration `file`, for its alerting section, external_labels, evaluation_interval and rule_query_offset")
	// With this and --min-coverage 0, Vouch passes all four groups of Prometheus's suite for alert generators, and with its defaults none.
	// It is off because an outage of Vouch would then resolve every alert, and pages would not name the missing hosts. Turn it on for that
	// suite, or for a receiver that takes nothing else: journal/checks/compliance.md.
	f.BoolVar(&s.Plain, "plain-notifications", false, "notify just as Prometheus does: with no vouch_* annotations, and alerts that resolve 4 minutes after Vouch falls silent")
	f.StringVar(&s.ExternalURL, "external-url", "", "the `URL` that notifications link to (default: the sending server's)")
}

// A listFlag may be repeated or have commas. Unlike pflag's, it prints as it is set, so `up` can pass it on.
type listFlag struct {
	items   *[]string
	resolve func(string) (string, error)
}

func (l listFlag) String() string { return strings.Join(*l.items, ",") }
func (listFlag) Type() string     { return "list" }

func (l listFlag) Set(text string) error {
	for item := range strings.SplitSeq(text, ",") {
		item, err := l.resolve(item)
		if err != nil {
			return err
		}
		*l.items = append(*l.items, item)
	}
	return nil
}

// A pathFlag means the same file from any folder.
type pathFlag struct{ value *string }

func (p pathFlag) String() string { return *p.value }
func (pathFlag) Type() string     { return "path" }

func (p pathFlag) Set(text string) (err error) {
	*p.value, err = filepath.Abs(text)
	return err
}
