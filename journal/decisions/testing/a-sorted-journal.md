# The journal is sorted into folders, and its indexes are generated

> Current. Where an entry goes, and why closing a bug edits no list by hand.

**The problem.** The journal had 385,000 words in two flat folders. Reports of checks lay among the decisions, nothing said which decisions still held, and the bugs' index was one ungrouped list of 842 lines.
Everybody added to the same two indexes by hand. A review of the design found this.

**Options.**

| option | why, or why not |
| --- | --- |
| Flat folders, and indexes by subject | No link breaks, but a folder of 840 files still tells a reader nothing. |
| Folders, and an index in each | Closing two neighbouring bugs deletes neighbouring lines, which git cannot merge. A union merge would bring both lines back. |
| **Folders, and indexes only where lines are added** | Chosen. The known issues already list open bugs and limits. The other indexes merge by union, and their order is not checked. |

A bug's path now changes when it is closed. So names of entries are unique, and `go test ./docs -rewrite` mends links by the name.
Each old index line became the third line of its entry. Where the bugs' index had another title for an entry, the entry ends with it.

**What is rough.** A script gave the fixed bugs their areas, by the words of the title and the package of the first test. Some will fit another area better.
A decision is marked as replaced where it, or a later entry, says so. Nobody read all the others against today's code.
