package apiv1

// A Basis is for the next change of the declared sets, or of the rule files. That change is refused if another overtakes it.
type Basis struct {
	Basis uint64 `json:"basis"`
}
