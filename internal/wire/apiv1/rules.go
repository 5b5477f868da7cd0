package apiv1

import (
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// A RuleGroup is Prometheus's.
type RuleGroup struct {
	Name     string  `json:"name"`
	File     string  `json:"file"`
	Rules    []Rule  `json:"rules"`
	Interval float64 `json:"interval"`
	Limit    int     `json:"limit"`
	Evaluation
	Team string `json:"team,omitempty"` // that it belongs to, unless that is who asks
}

// An Evaluation is a rule's last step, or the oldest of a group's.
type Evaluation struct {
	Seconds float64   `json:"evaluationTime"`
	Last    time.Time `json:"lastEvaluation"`
}

// A Rule is Prometheus's.
type Rule struct {
	Type      string        `json:"type"`
	Name      string        `json:"name"`
	Query     string        `json:"query"`
	Labels    labels.Labels `json:"labels"`
	Health    string        `json:"health"`
	LastError string        `json:"lastError,omitempty"`
	Evaluation
	*Alerting
}

// Alerting is what only an alerting rule has. Its last four fields are Vouch's own.
type Alerting struct {
	State         string        `json:"state"`
	Duration      float64       `json:"duration"`
	KeepFiringFor float64       `json:"keepFiringFor"`
	Annotations   labels.Labels `json:"annotations"`
	Alerts        []Alert       `json:"alerts"`

	Server       string    `json:"server"`
	UnknownSince time.Time `json:"unknownSince,omitzero"`
	LostSteps    Steps     `json:"lostSteps,omitzero"` // the last that were missed, and lay beyond the retention
	Shadow       bool      `json:"shadow,omitempty"`   // nobody is notified
}

// Steps are a rule's from one to another, both included.
type Steps struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// An Alert is Prometheus's, but for its last field.
type Alert struct {
	Labels          labels.Labels `json:"labels"`
	Annotations     labels.Labels `json:"annotations"`
	State           string        `json:"state"`
	ActiveAt        time.Time     `json:"activeAt"`
	KeepFiringSince time.Time     `json:"keepFiringSince,omitzero"`
	Value           string        `json:"value"`

	UnknownSince time.Time `json:"unknownSince,omitzero"`
}

// A Correction says that late samples contradict a rule's decisions on one series.
type Correction struct {
	Rule    string        `json:"rule"`
	Series  labels.Labels `json:"series"`
	From    time.Time     `json:"from"`
	To      time.Time     `json:"to"`
	Was     string        `json:"was"`
	Is      string        `json:"is"`
	FoundAt time.Time     `json:"foundAt"`
}

// A RuleFile is a name that rules were loaded under.
type RuleFile struct {
	Name  string `json:"name"`
	Rules int    `json:"rules"`
	Local bool   `json:"local"`          // from --rules
	Team  string `json:"team,omitempty"` // that it belongs to, unless that is who asks
}

// RuleChange is rule files that are loaded together, or not at all.
type RuleChange struct {
	Files  []RuleFileContent `json:"files"`
	Delete []RuleFileName    `json:"delete,omitempty"`
	Shadow bool              `json:"shadow,omitempty"` // the files' alerts notify nobody
}

// A RuleFileName is a file that a RuleChange removes.
type RuleFileName struct {
	Name string `json:"name"`
}

// RuleFileContent is a rule file as it is on a disk.
type RuleFileContent struct {
	Name    string `json:"name"`
	Content []byte `json:"content"` // in base64, since a JSON string would alter bytes that are not UTF-8
}
