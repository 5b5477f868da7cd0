# A page can repeat, linger or resolve falsely (open)

**How it showed.** That follows a restart, a late episode, new external labels, or relabelling that makes two alerts equal.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. The notifier forgets what each destination was told, and relabels after it has compared.

**Fix.** None yet.

**Test.** None yet.
