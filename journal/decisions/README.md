# Design decisions

Each entry states a problem, the options that were tried with their figures, and the choice. An entry describes the code at the time
of writing; [the manual](../../docs/README.md) describes the product. [`../bugs`](../bugs) has the bugs, by area.

| Entry | Subject |
| --- | --- |
| [admission](admission.md) | Admission by CPU lag |
| [baseline](baseline.md) | The baseline |
| [binary-office-formats](binary-office-formats.md) | DOC, XLS, PPT, RTF, MSG and TNEF |
| [bounded-prefetch](bounded-prefetch.md) | Bounded prefetch |
| [bounds](bounds.md) | Bounds: whom a merge of thousands of streams must ask |
| [connector-locators](connector-locators.md) | Locators of S3, OpenSearch and REST |
| [connector-pushdown](connector-pushdown.md) | Pushing keywords and words to stores that fold differently |
| [connector-refusals](connector-refusals.md) | When one request of a reply fails |
| [connector-review](connector-review.md) | Reading the connectors against their systems |
| [connector-round-trips](connector-round-trips.md) | Round trips of the connectors |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes after 311a144 cost on the main workloads |
| [costly-sources](costly-sources.md) | A costly source at a site |
| [directory-and-mysql](directory-and-mysql.md) | The sources `directory` and `mysql` |
| [export-manifest](export-manifest.md) | Item hashes, originals and the manifest |
| [export-memory](export-memory.md) | The memory of concurrent exports |
| [fail-safe-extraction](fail-safe-extraction.md) | Files that were neither searched nor listed |
| [fair-memory](fair-memory.md) | Memory on a fresh node, and fairness between callers |
| [fixed-routing](fixed-routing.md) | Routing by a fixed rule |
| [fleet-runs](fleet-runs.md) | The fixed routing rule on 200 machines |
| [forecast](forecast.md) | One round trip on uneven federations |
| [format-1-figures](format-1-figures.md) | Figures of token format 1 |
| [format-6-figures](format-6-figures.md) | The first figures of token format 6 |
| [frontier](frontier.md) | A frontier, a window and a catalog: 1,000 sources in one token |
| [gateway-parity](gateway-parity.md) | A gateway that changes nothing but speed |
| [gateway-replicas](gateway-replicas.md) | Replicas of a gateway |
| [gateway](gateway.md) | Gateway: reporting progress without breaking the order |
| [gray-failures](gray-failures.md) | Slow and failing connections, hosts and peers |
| [unusable-ids](unusable-ids.md) | Rows with an unusable id, and other open limits of the stores |
| [hedging](hedging.md) | Hedging |
| [horizon](horizon.md) | The horizon: whom the next page of a time order asks |
| [imap-download-budget](imap-download-budget.md) | A daily download budget for Gmail |
| [imap-folders](imap-folders.md) | IMAP: whole accounts, large folders, and servers that answer differently |
| [imap-one-round-trip](imap-one-round-trip.md) | IMAP: a page in one round trip, many mailboxes, and the CPU of a scan |
| [imap-refused-folders](imap-refused-folders.md) | A refused folder or mailbox is a row |
| [imap-round-trips](imap-round-trips.md) | IMAP: one round trip for a bookmark, two for the next page |
| [interleave-of-deferred-gateway-sources](interleave-of-deferred-gateway-sources.md) | The interleave of deferred sources can differ through a gateway |
| [intermittent-tests](intermittent-tests.md) | Tests that fail now and then, and the time of the checks |
| [iterator-interfaces](iterator-interfaces.md) | The interfaces of the iterators and of the site request |
| [late-pages](late-pages.md) | Late pages of sources that are read directly |
| [longer-reads](longer-reads.md) | Longer reads for short replies and insertions |
| [late-scan-pages](late-scan-pages.md) | Late pages of scans over uneven sources |
| [ledger](ledger.md) | A ledger in the clients |
| [liveness](liveness.md) | Every bookmark of a source at rest continues |
| [load-generator](load-generator.md) | A load generator that does not distort the p99 |
| [loop-guards](loop-guards.md) | Loop guards |
| [markup-in-fields](markup-in-fields.md) | Markup in the fields of a source |
| [matter-terms](matter-terms.md) | People, samples, expressions and productions |
| [navigation](navigation.md) | Counts, start times and the previous page |
| [ocr](ocr.md) | OCR at a gateway |
| [old-tokens](old-tokens.md) | Old tokens are converted once |
| [page-cpu](page-cpu.md) | The CPU time and the memory of a page |
| [packet-loss](packet-loss.md) | Stripes against packet loss and slow start |
| [page-profile](page-profile.md) | The profile of a page |
| [pasted-lists](pasted-lists.md) | White space in a pasted list |
| [peer-comparison](peer-comparison.md) | fedsearch beside cross-cluster search, Trino and postgres_fdw |
| [pinned-query](pinned-query.md) | A gateway binds the pinned query |
| [positions](positions.md) | A position is a key |
| [progress-counter](progress-counter.md) | One counter makes every walk end |
| [promise-check](promise-check.md) | Checking the promises on live sources |
| [pushdown-and-compensation](pushdown-and-compensation.md) | Pushdown and compensation |
| [query-language](query-language.md) | Queries that found nothing |
| [range-iterator](range-iterator.md) | Keyed streams: the range iterator and the keyset iterator |
| [range-planner](range-planner.md) | A bound on the requests of a scan |
| [raw-screen](raw-screen.md) | A scan tests the raw bytes of a message |
| [real-machines](real-machines.md) | What real machines showed |
| [real-mail](real-mail.md) | Walking real mail |
| [release-comparison](release-comparison.md) | This version beside the releases |
| [request-path](request-path.md) | The request path of a node |
| [rest-connector](rest-connector.md) | The REST connector |
| [rest-contract](rest-contract.md) | A declared contract for REST sources |
| [rest-details](rest-details.md) | Comments and attachments of REST rows |
| [rest-positions](rest-positions.md) | Positions in REST sources |
| [roofline](roofline.md) | The roofline |
| [row-list](row-list.md) | A bookmark is a list of rows |
| [row-parsing](row-parsing.md) | Row parsing and matching |
| [run-ahead-cursor](run-ahead-cursor.md) | The run-ahead cursor |
| [s3-document-dates](s3-document-dates.md) | A file matches a date range by its own dates |
| [s3-positions](s3-positions.md) | Positions in a bucket |
| [scheduler](scheduler.md) | One scheduler for each source |
| [sequential-iterator](sequential-iterator.md) | The cursor reader and the sequential iterator |
| [sign-in](sign-in.md) | Groups, signing keys and the sign-in of the command line |
| [simulator](simulator.md) | Simulator |
| [site-overload](site-overload.md) | Overload through gateways |
| [site-reply](site-reply.md) | What a site's reply holds, and when it is sent |
| [site-request](site-request.md) | A site is one request |
| [slow-start](slow-start.md) | Slow start, and the connections of a large fleet |
| [direct-windows](direct-windows.md) | Congestion windows of sources that are read directly |
| [source-contract](source-contract.md) | A source declares where its rows without a time sort |
| [source-health](source-health.md) | Source health |
| [source-owners](source-owners.md) | Source owners |
| [source-transport](source-transport.md) | Transport to native sources |
| [store-term-lists](store-term-lists.md) | Lists of 20 to 200 terms in PostgreSQL and OpenSearch |
| [store-values](store-values.md) | Values and rows that PostgreSQL and OpenSearch lost |
| [term-report](term-report.md) | The term report is one filter |
| [text-extraction](text-extraction.md) | Text of files |
| [time-orders](time-orders.md) | Time orders |
| [token-layout](token-layout.md) | Token layout |
| [turn-rule](turn-rule.md) | The turn rule |
| [uncertain-text](uncertain-text.md) | Uncertain text |
| [unread-rows](unread-rows.md) | Unread rows are counted in the scan that finds the matches |
| [verifier](verifier.md) | One verifier decides which rows are new |
| [web-ledger](web-ledger.md) | The web page's ledger |
| [web-page](web-page.md) | The web page |
| [where-the-time-goes](where-the-time-goes.md) | Where the time goes on 200 nodes |
| [word-queries-on-opensearch](word-queries-on-opensearch.md) | The cost of a word on OpenSearch |
