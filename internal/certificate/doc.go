// Package certificate holds the checks that an answer must pass, and the record of them that travels with it.
//
// # The problem
//
// The code that makes an answer is large, cached and concurrent, and a mistake in it gives a plausible number. If that code also
// declared its answers good, a path that forgot a check would pass. So it only gathers [Evidence], and one small, pure function decides.
//
// # An example
//
// A query needs 8 shards, and a bug has the server read only 7. The evidence says Needed: 8, Consulted: 7, so the check fails, and
// the answer does not leave. Had the bug skipped the counting too, the evidence would be zero, and that also fails.
// docs/certifying.md follows a whole query, and lists the eight checks.
//
// # What must hold
//
//  1. Each check needs something to have been counted or set, so evidence that nobody gathered passes nothing.
//  2. A check that fails gives a refusal, whose text says what to do.
//  3. Whatever a certificate names or withholds is also in a warning, where a client that knows nothing of Vouch shows it.
package certificate
