# Unread rows are counted in the scan that finds the matches

## The problem

A manifest listed the matches, and said nothing of the encrypted or scanned files that the query could not read.

## Options

| Option | Result |
| --- | --- |
| A second search for `unsearchable:true` | Rejected. It downloads every file again, and describes another moment. |
| Totals in the page token | Rejected. Fifteen counters would reduce the number of sources in every token. |
| **A delta with each checkpoint of an export** | Chosen. The client stores its sum with the checkpoint, so a resumed export counts each row once. A count has room for totals in its own checkpoint. |

A gateway drops the rows that do not match, so it sends each unread one as a progress marker with the number of its reason. The reasons are a closed set,
which reveals no content. Markers count as rows of the stream, so a walk that began before token format 6 gets none, and reports the source as unknown.

Where a source applies a filter to a text that may lack a part, the unread rows never arrive. The result then names the source in `unknown_sources` and gives
no total, because a lower bound would read as a certificate.
