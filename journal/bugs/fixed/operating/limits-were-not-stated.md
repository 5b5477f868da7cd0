# Some limits on input were not stated

**How it showed.** About twenty limits were only in their errors: among them 500 teams, 200 drops, 200,000 alerting rules, 50,000 results of a rule, and 200,000 histograms in a push.

**Found by.** A developer, who compared the constants in the code's refusals with the documents.

**Cause.** Each was added with its refusal, and not with a line in a table.

**Fix.** The tables of the API, rule files and overload have them, as do the pages on teams and operating.

**Test.** None. Nothing compares such constants with the documents.
