package apiv1

// A RuleDiff is an item of /api/v1/rules/diff.
type RuleDiff struct {
	Change string   `json:"change"` // "added", "removed" or "changed"
	File   string   `json:"file"`
	Group  string   `json:"group"`
	Name   string   `json:"name"`
	Before []string `json:"before,omitempty"` // the fields that differ, each like "for: 5m"
	After  []string `json:"after,omitempty"`
}
