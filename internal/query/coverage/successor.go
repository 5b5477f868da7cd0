package coverage

import "vouch/internal/roster/rosterview"

// MayHaveSuccessor is false if an absentee has no part in [Replacements], since nobody was born after a time.
func MayHaveSuccessor(a *rosterview.Absentee, newest int64) bool { return firstSuccessor(a) <= newest }
