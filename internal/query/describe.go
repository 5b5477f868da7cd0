package query

import (
	"vouch/internal/query/wording"
	"vouch/internal/wire/refusal"
)

// describeMissing words the warning, or the failure, for a person. The certificate's producers must be filled in.
func (a *attempt) describeMissing(failure *refusal.Error) {
	if !a.req.isClients() || a.evidence.Missing == 0 && !a.evidence.Blank {
		return
	}
	c := &a.answer.Certificate
	withheld := a.evidence.Blank && failure != nil && failure.Reason == refusal.Incomplete
	if !a.mayLackOthers() {
		a.missingGroup = a.query.selectorState.Wording.Group(a.completeness, c.Producers, withheld, &a.wordingBudget, a.now)
	}
	if withheld {
		failure.Message = wording.Withheld(a.evidence.WhyBlank(), a.missingGroup, c.Names(), a.quoted, a.now)
	}
}
