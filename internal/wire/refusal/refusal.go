// Package refusal is the error by which any layer declines a request, and says what to do about it.
// The API turns it into a status code and `certificate.refused`.
package refusal

import "fmt"

// Reason is why a query was refused.
type Reason string

// The reasons.
const (
	Stale       Reason = "stale"
	Incomplete  Reason = "incomplete"
	Accuracy    Reason = "accuracy"
	Unplanned   Reason = "unplanned"
	CutExpired  Reason = "cut_expired"
	Unavailable Reason = "unavailable"
	Overloaded  Reason = "overloaded"
)

// An Error is the error for a query that cannot be answered as asked.
type Error struct {
	Reason  Reason
	Message string // what happened and what to do
	Final   bool   // retrying cannot help
	Lagging bool   // this server lacks a cut, or summaries for a part of the plan, which other replicas may have
}

func (r *Error) Error() string { return r.Message }

// New makes a refusal that a retry may overcome.
func New(reason Reason, format string, args ...any) *Error {
	return &Error{Reason: reason, Message: fmt.Sprintf(format, args...)}
}

// ForLag marks a refusal as Lagging.
func (r *Error) ForLag() *Error {
	r.Lagging = true
	return r
}

// ForGood marks a refusal as one that a retry cannot overcome.
func (r *Error) ForGood() *Error {
	r.Final = true
	return r
}
