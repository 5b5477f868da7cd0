package rule

import (
	"context"
	"fmt"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"vouch/internal/sched/meter"
	"vouch/internal/wire/yamlfile"
)

// Defaults are what the global section of a prometheus.yml gives to the groups that say nothing else.
// They are zero for a cluster that has no such file.
type Defaults struct {
	Interval time.Duration // evaluation_interval, which is also the step of a subquery that names none
	Offset   time.Duration // rule_query_offset
}

// Parse checks a rule file for a cluster that has no Defaults.
func Parse(content []byte) (File, error) { return Defaults{}.Parse(content) }

// Parse checks a rule file, and returns the groups of all its YAML documents.
// Its error has a line for each mistake, which starts with where it is.
func (d Defaults) Parse(content []byte) (File, error) { return d.read(context.Background(), content) }

// read is Parse, and charges the context's meter for each expression.
func (d Defaults) read(ctx context.Context, content []byte) (File, error) {
	content = yamlfile.FromJSON(content)
	roots, unreadable := yamlfile.Documents(content)
	if err := checkKeys(roots); err != nil {
		return File{}, err
	}
	if err := settleAliases(roots); err != nil {
		return File{}, err
	}
	if err := chargeDecoding(ctx, roots); err != nil {
		return File{}, err
	}
	if len(roots) == 0 {
		roots = []*yaml.Node{{}} // It is empty, or Prometheus says what is wrong.
	}
	r := fileReader{Defaults: d, file: File{Sizes: map[string]Size{}}, named: map[string]bool{}, objects: map[string]string{}}
	documents, err := r.ruleDocuments(roots)
	if err != nil {
		return File{}, err
	} else if r.file.Namespace != "" {
		r.file.Source = content
	}
	for _, root := range documents {
		if root == roots[0] { // Prometheus reads this one from the file itself, and so knows its lines.
			if err := r.add(ctx, content, root); err != nil {
				return r.file, err
			}
			continue
		}
		text, err := yamlfile.Marshal(root)
		if err == nil {
			err = r.add(ctx, text, root)
		}
		if meter.IsStopped(err) {
			return File{}, err
		} else if err != nil {
			place := at(root) + "in the YAML document that starts here: "
			return File{}, fmt.Errorf("%s%s", place, strings.ReplaceAll(err.Error(), "\n", "\n"+place))
		}
	}
	return r.file, unreadable
}

// A fileReader gathers the groups of one file.
type fileReader struct {
	Defaults
	file     File
	named    map[string]bool   // the groups so far
	objects  map[string]string // the Object of each group that has one
	repeated int               // bytes of groups' labels that have been copied to their rules
}
