package apiv1

import "github.com/prometheus/prometheus/model/labels"

// Gaps says what a selector's samples lack between two times, at one cut. Its times are Unix milliseconds, as those of remote read are.
type Gaps struct {
	Cut   string `json:"cut"`
	Taken int64  `json:"taken"` // the time of the cut
	// Watermark is how far all producers are complete, but for the gaps.
	Watermark int64 `json:"watermark"`
	// Earliest is a time before which there is no sample, and KeptFrom one before which the retention has taken some, or 0.
	Earliest int64 `json:"earliest"`
	KeptFrom int64 `json:"kept_from"`
	// Within is the selector of the team that asks, if one does.
	Within string `json:"within,omitempty"`
	Gaps   []Gap  `json:"gaps"`
	// Copies counts the sent series that are left out, and are no gap, since the cluster has the recording or alerting rule whose results they copy.
	Copies int `json:"copies,omitempty"`
}

// A Gap is a time for which samples are missing, or may be. Both ends are included.
type Gap struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
	// Producer, State and Labels are as in a certificate. A gap for which nobody can be named has Why in their place.
	Producer string        `json:"producer,omitempty"`
	State    string        `json:"state,omitempty"`
	Labels   labels.Labels `json:"labels,omitzero"`
	Why      string        `json:"why,omitempty"`
}
