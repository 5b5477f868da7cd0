package main

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/cli/render"
	"vouch/internal/wire/apiv1"
)

func diffRulesCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use: "diff FILE...", Args: arguments(1, -1),
		Short:   "Say which rules `vouch rules sync` would add, change and remove",
		Example: "  vouch rules diff rules/*.yml",
		RunE:    func(cmd *cobra.Command, paths []string) error { return syncRules(cmd, r, paths, false) },
	}
}

func syncRulesCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use: "sync FILE...", Args: arguments(1, -1),
		Short:   "Load the files and delete all others, in one step; files from --rules and those of other teams stay",
		Example: "  vouch rules sync rules/*.yml",
		RunE:    func(cmd *cobra.Command, paths []string) error { return syncRules(cmd, r, paths, true) },
	}
}

func syncRules(cmd *cobra.Command, r *remote, paths []string, apply bool) error {
	change, err := changeToMatch(cmd, r, paths)
	if err != nil {
		return err
	}
	diffs, err := r.DiffRules(cmd.Context(), change)
	if err == nil && apply {
		err = checkEmptyFiles(change.Files, diffs)
	}
	if err == nil && apply {
		err = r.ChangeRules(cmd.Context(), change)
	}
	if err != nil {
		return err
	}
	return show(cmd, r, diffs, render.RuleDiffs)
}

// checkEmptyFiles keeps what a failed command has left in a file, such as nothing or an empty list of objects, from deleting rules.
func checkEmptyFiles(files []apiv1.RuleFileContent, diffs []apiv1.RuleDiff) error {
	var empty []string
	for _, f := range files {
		if !bytes.Contains(f.Content, []byte("groups")) {
			empty = append(empty, f.Name)
		}
	}
	for _, d := range diffs {
		if d.Change == "removed" && (len(empty) == len(files) || slices.Contains(empty, d.File)) {
			return fmt.Errorf("nothing was changed, as rules would be deleted for a file without groups: %s; if that is meant, write `groups: []` in it", strings.Join(empty, ", "))
		}
	}
	return nil
}

// changeToMatch returns the change after which the caller has just these files.
func changeToMatch(cmd *cobra.Command, r *remote, paths []string) (change apiv1.RuleChange, _ error) {
	given, err := readGiven(paths)
	if err != nil {
		return change, err
	}
	loaded, err := ownRules(cmd, r)
	if err != nil {
		return change, err
	}
	if err := errors.Join(nameFiles(given, loaded, true)...); err != nil {
		return change, err
	}
	for _, f := range given {
		change.Files = append(change.Files, apiv1.RuleFileContent{Name: f.name, Content: f.content})
	}
	files, err := r.RuleFiles(cmd.Context())
	for _, f := range files {
		isGiven := slices.ContainsFunc(given, func(g *givenFile) bool { return g.name == f.Name })
		if !isGiven && !f.Local && f.Team == "" {
			change.Delete = append(change.Delete, apiv1.RuleFileName{Name: f.Name})
		}
	}
	return change, err
}

// ownRules leaves out the teams' files that the cluster's admin sees. They are no namesakes of its own.
func ownRules(cmd *cobra.Command, r *remote) (loadedFiles, error) {
	groups, err := r.Rules(cmd.Context())
	return byFile(slices.DeleteFunc(groups, func(g apiv1.RuleGroup) bool { return g.Team != "" })), err
}
