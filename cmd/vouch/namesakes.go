package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"vouch/internal/ruler/rule"
	"vouch/internal/wire/apiv1"
)

// Rule files are namesakes if they share a base name, as teamA/alerts.yml and teamB/alerts.yml do. A wrong name for one
// either ends another team's pages, or leaves its own last version running beside it, which pages falsely and doubles
// what it records. Yet one file is applied from many checkouts, so its path as it was typed does not identify it.

// A givenFile is a rule file that a command is to load.
type givenFile struct {
	path, absolute string
	content        []byte
	rules          map[string]bool // nil if it has a mistake, which the server will report
	name           string          // in the cluster
}

// loadedFiles has the names of the rules in each of the cluster's files.
type loadedFiles map[string]map[string]bool

func byFile(groups []apiv1.RuleGroup) loadedFiles {
	files := loadedFiles{}
	for _, g := range groups {
		for _, r := range g.Rules {
			if files[g.File] == nil {
				files[g.File] = map[string]bool{}
			}
			files[g.File][r.Name] = true
		}
	}
	return files
}

// readGiven reads each file once, however many patterns have matched it.
func readGiven(paths []string) (files []*givenFile, err error) {
	for _, path := range paths {
		f := &givenFile{path: filepath.Clean(path)}
		if f.absolute, err = filepath.Abs(path); err != nil {
			return nil, err
		} else if slices.ContainsFunc(files, func(other *givenFile) bool { return other.absolute == f.absolute }) {
			continue
		} else if f.content, err = os.ReadFile(path); err != nil {
			return nil, err
		}
		if parsed, err := rule.Parse(f.content); err == nil {
			f.rules = map[string]bool{}
			for _, g := range parsed.Groups {
				for _, r := range g.Rules {
					f.rules[r.Name] = true
				}
			}
		}
		files = append(files, f)
	}
	return files, nil
}

// lacks returns the rules that would go if the file replaced one that had these.
func (f *givenFile) lacks(had map[string]bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(had)), func(name string) bool { return f.rules[name] })
}

// follows reports whether the file passes for a new version of one that had these rules. If it lacks most of them,
// it is more likely another team's.
func (f *givenFile) follows(had map[string]bool) bool {
	return len(had) > 0 && 2*len(f.lacks(had)) <= len(had)
}

// nameFiles gives each file its name in the cluster, and returns an error for each that it would be unsafe to load under it.
func nameFiles(files []*givenFile, loaded loadedFiles, replace bool) (errs []error) {
	byBase := map[string]*namesakes{}
	for _, f := range files {
		base := filepath.Base(f.path)
		if byBase[base] == nil {
			byBase[base] = &namesakes{base: base, loaded: loaded}
		}
		byBase[base].given = append(byBase[base].given, f)
	}
	for _, name := range slices.Sorted(maps.Keys(loaded)) {
		if n := byBase[filepath.Base(name)]; n != nil {
			n.names = append(n.names, name)
		}
	}
	for _, base := range slices.Sorted(maps.Keys(byBase)) {
		n := byBase[base]
		for _, f := range n.given {
			f.name = n.choose(f)
		}
		left := slices.DeleteFunc(slices.Clone(n.names), n.taken)
		for _, f := range n.given {
			if err := n.check(f, left, replace); err != nil {
				errs = append(errs, err)
			}
		}
	}
	return errs
}

// namesakes are the files of one base name, in a command and in the cluster.
type namesakes struct {
	base   string
	given  []*givenFile
	names  []string // that are loaded
	loaded loadedFiles
}

func (n *namesakes) taken(name string) bool {
	return slices.ContainsFunc(n.given, func(f *givenFile) bool { return f.name == name || f.path == name })
}

// choose keeps the name that a file's last version has. A new file gets its base name, or its path if it comes with a namesake.
func (n *namesakes) choose(f *givenFile) string {
	if n.loaded[f.path] != nil {
		return f.path
	}
	followsBase := f.follows(n.loaded[n.base]) && !n.taken(n.base)
	if name := n.sameFolders(f); name != "" && (!followsBase || f.follows(n.loaded[name])) {
		return name
	} else if followsBase || len(n.given) == 1 {
		return n.base
	}
	return f.path
}

// sameFolders returns the loaded name whose last folders are the file's, if neither matches another as well, or else "".
func (n *namesakes) sameFolders(f *givenFile) (best string) {
	most := 0
	for _, name := range n.names {
		if common := commonFolders(f.absolute, name); common > most {
			best = name
			most = common
		} else if common == most {
			best = ""
		}
	}
	if slices.ContainsFunc(n.given, func(other *givenFile) bool { return other != f && commonFolders(other.absolute, best) >= most }) {
		return ""
	}
	return best
}

// commonFolders counts the folders that two paths have in common, from their files upwards.
func commonFolders(a, b string) (n int) {
	for {
		a, b = filepath.Dir(a), filepath.Dir(b)
		if filepath.Dir(a) == a || filepath.Base(a) != filepath.Base(b) {
			return n
		}
		n++
	}
}

// check refuses a file that may replace the wrong one, or run beside its last version. The command leaves the loaded files in left as they are.
func (n *namesakes) check(f *givenFile, left []string, replace bool) error {
	if f.rules == nil {
		return nil
	}
	had := n.loaded[f.name]
	unsure := func(other string) error {
		return fmt.Errorf("cannot tell whether %s is a new version of the loaded %s; if it is, apply it by that path or delete that one, and if not, apply both in one command or rename it",
			f.path, other)
	}
	for _, other := range left {
		follows := f.follows(n.loaded[other])
		// The name of a file that is known by its base name does not say in which folder it was.
		mayBeBase := other == n.base && (had == nil || f.name != f.path && (follows || !f.follows(had)))
		if had == nil && follows || mayBeBase {
			return unsure(other)
		}
	}
	// Many teams have a folder such as rules/, so folders alone are too little for --replace to go by.
	if byFolders := f.name != f.path && f.name != f.absolute && f.name != n.base; byFolders && !f.follows(had) {
		return unsure(f.name)
	}
	if had != nil && !replace && !f.follows(had) {
		return fmt.Errorf("%s would replace the loaded %s, and lacks most of its rules: %s; rename it to keep both, or give --replace",
			f.path, f.name, strings.Join(f.lacks(had), ", "))
	}
	return nil
}
