package apiv1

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
