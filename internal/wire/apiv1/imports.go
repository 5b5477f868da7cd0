package apiv1

import "github.com/prometheus/prometheus/model/labels"

// ImportProbePath takes an ImportProbe. It gives, for each series, the times of some samples that imports have brought.
const ImportProbePath = "/api/v1/import/probe"

// An ImportProbe has some series that are about to be imported, and their span of time in Unix milliseconds.
type ImportProbe struct {
	Series []labels.Labels `json:"series"`
	From   int64           `json:"from_ms"`
	To     int64           `json:"to_ms"`
	// Optional asks instead which of these labels the cluster has those series without, from any sender.
	Optional []string `json:"optional,omitempty"`
}

// MostProbed bounds its series.
const MostProbed = 128

// ImportGapsPath lists FixedSteps for the samples from start to end. A POST of ArchivedSteps has those named as a gap.
const ImportGapsPath = "/api/v1/import/gaps"

// ArchivedSteps are some steps of a recording rule's archive. Their times are Unix milliseconds, and both are included.
type ArchivedSteps struct {
	Archive uint64 `json:"archive,string"`
	From    int64  `json:"from_ms"`
	To      int64  `json:"to_ms"`
}

// FixedSteps are archived steps that cannot take in further samples.
type FixedSteps struct {
	ArchivedSteps
	Rule string `json:"rule"`
	Why  string `json:"why"`

	// A step reads the samples of the Selectors from Back before it to Ahead after it.
	Selectors []string `json:"selectors"`
	Back      int64    `json:"back_ms"`
	Ahead     int64    `json:"ahead_ms"`
	// If there are Groups, it is fixed only for the series whose labels of By have one of those hashes.
	By     []string `json:"by,omitempty"`
	Groups []uint64 `json:"groups,omitempty"`
}
