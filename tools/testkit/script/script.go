// Package script plays tests that are stories in text files. Each line is a command, or a comment after #.
// What follows ----, up to an empty line, is what the command before it is expected to print.
package script

import (
	"flag"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Rewriting spares you editing the scripts, and is off because they could then never fail. Turn it on after a change that you
// meant, and read the difference. Nothing was measured: journal/decisions/testing/roster-scripts.md says why there are scripts.
var rewrite = flag.Bool("rewrite", false, "replace what the scripts expect with what happens")

// Check has a subtest for each file in testdata that matches a pattern. play must return the script as it is given.
func Check(t *testing.T, pattern string, play func(t *testing.T, script string) string) {
	files, _ := filepath.Glob("testdata/" + pattern)
	if len(files) == 0 {
		t.Fatal("there are no scripts")
	}
	for _, file := range files {
		t.Run(strings.TrimPrefix(file, "testdata/"), func(t *testing.T) {
			t.Parallel()
			want, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			switch got := play(t, string(want)); {
			case got == string(want):
			case !*rewrite:
				t.Errorf("it went otherwise; if this is right, use -rewrite:\n%s", got)
			default:
				if err := os.WriteFile(file, []byte(got), 0o644); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

// Perform copies a script to the output, with what each command prints in place of what is expected.
func Perform(output io.StringWriter, script string, do func(command string) string) {
	expected := false
	for line := range strings.Lines(script) {
		if expected = line == "----\n" || expected && line != "\n"; expected {
			continue
		}
		output.WriteString(line)
		if line == "\n" || line[0] == '#' {
			continue
		}
		if result := do(strings.TrimSpace(line)); result != "" {
			output.WriteString("----\n" + result + "\n")
		}
	}
}
