# The manifest named sources that its caller may not read

Found by a review of the documents. Cause: it copied every `no_access` entry of the explanation.

Fix: the manifest holds only `no_access_source_count`, and is still incomplete. Cost: a program that read those entries must
read the count.

Test: `TestManifestIsCompleteOnlyIfEverySelectedSourceWasSearched`.
