// Package rulebook works out what follows from the text of recording rules. It reads no samples.
//
// A [Book] has all the rules, and [Book.Bind] finds those that each selector of an expression can match. A thousand SLOs record
// the same name, and budget{service="a"} is bound to the one rule that has that label. The [Query] then knows the saved samples
// behind it, through any number of rules: their selectors, whose producers it must wait for, and their [Reach] in time.
//
// A [Rule] is one version. That is a hash of its text and of the versions that it reads, and a new book takes over the rules
// that are the same. So whatever is kept for a rule outlasts the edits of others. Rules that read one another form a cycle,
// and change their versions together.
//
// [ChangeOf] says what an edit does to the terms of the rules whose steps are pinned.
package rulebook
