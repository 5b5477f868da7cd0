# Checks that were changed, third reading

Each row is the verdict of somebody who did not write the change.

| check | verdict |
| --- | --- |
