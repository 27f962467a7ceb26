token_key: fsk1.3EkZJN1DdPt5tfTCba8wJfwYVhVgo-lXiVcWH5-3dnQ
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"seekable","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":100,"name":"seekable-offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"seekable-fixed","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-short","sortable":true,"type":"native","url":"http://source-3.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-ties","sortable":true,"type":"native","url":"http://source-4.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":8,"max_page_size":200,"name":"seekable-shuffled-ties","sortable":true,"type":"native","url":"http://source-5.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-untimed","sortable":true,"type":"native","url":"http://source-6.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-coarse","sortable":true,"type":"native","url":"http://source-7.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-descending","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-8.invalid:80"},{"cursor_type":"keyset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-keyset","sortable":true,"type":"native","url":"http://source-9.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-projection","projection":true,"sortable":true,"type":"native","url":"http://source-10.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-long-shuffled-ties","sortable":true,"type":"native","url":"http://source-11.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"ordered","ordered_by":"id","sortable":true,"type":"native","url":"http://source-12.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"ordered-offset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-13.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"ordered-fixed","ordered_by":"id","sortable":true,"type":"native","url":"http://source-14.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-by-time","ordered_by":"time","sortable":true,"type":"native","url":"http://source-15.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-keyset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-16.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"unordered","sortable":true,"type":"native","url":"http://source-17.invalid:80"},{"cursor_type":"offset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"unordered-offset","sortable":true,"type":"native","url":"http://source-18.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":24,"max_page_size":50,"name":"unordered-fixed","sortable":true,"type":"native","url":"http://source-19.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_page_size":100,"name":"unordered-fixed-offset","sortable":true,"type":"native","url":"http://source-20.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-short","sortable":true,"type":"native","url":"http://source-21.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-untimed","sortable":true,"type":"native","url":"http://source-22.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-keyset","sortable":true,"type":"native","url":"http://source-23.invalid:80"}],"token_key_file":"token.keys"}'
gateway_config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"ordered","sortable":true,"type":"gateway","upstream":{"marker_page_size":1000,"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/ordered","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"ordered-by-time","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/ordered-by-time","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"ordered-fixed","sortable":true,"type":"gateway","upstream":{"marker_page_size":50,"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/ordered-fixed","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":37,"max_row_bytes":1048576,"name":"ordered-keyset","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/ordered-keyset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":40,"max_row_bytes":1048576,"name":"ordered-offset","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/ordered-offset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable","sortable":true,"type":"gateway","upstream":{"marker_page_size":1000,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-coarse","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"inexact"},"time":{"end":true,"start":"inexact"}}},"url":"http://gateway.invalid/seekable-coarse","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-descending","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"ordered_by":"-time","orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-descending","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-fixed","sortable":true,"type":"gateway","upstream":{"marker_page_size":50,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-fixed","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":69,"max_row_bytes":1048576,"name":"seekable-keyset","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-keyset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-long-shuffled-ties","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-long-shuffled-ties","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":72,"max_row_bytes":1048576,"name":"seekable-offset","sortable":true,"type":"gateway","upstream":{"marker_page_size":100,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-offset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-projection","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"records":true},"url":"http://gateway.invalid/seekable-projection","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-short","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-short","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":87,"max_row_bytes":1048576,"name":"seekable-shuffled-ties","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-shuffled-ties","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-ties","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-ties","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-untimed","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-untimed","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"unordered","sortable":true,"type":"gateway","upstream":{"marker_page_size":1000,"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":71,"max_row_bytes":1048576,"name":"unordered-fixed","sortable":true,"type":"gateway","upstream":{"marker_page_size":50,"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered-fixed","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":40,"max_row_bytes":1048576,"name":"unordered-fixed-offset","sortable":true,"type":"gateway","upstream":{"marker_page_size":100,"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered-fixed-offset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":37,"max_row_bytes":1048576,"name":"unordered-keyset","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered-keyset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":40,"max_row_bytes":1048576,"name":"unordered-offset","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered-offset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"unordered-short","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered-short","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"unordered-untimed","sortable":true,"type":"gateway","upstream":{"marker_page_size":200,"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered-untimed","warm_connections":0}],"token_key_file":"token.keys"}'
walks:
    - query: custodian:carol
      order: interleave
      sources: [seekable]
      rows: C8M_OhKM_OTbkv-J3PX1htEr9h6cpXJzFEmwLbzfWmHVdz7Lwsg5Lxq1pAFRcOyyyYQGAX6t0YvGdG2yqojBJpBMkmfTG8kqLtqXBlYW_NE2EEQzROYXTQXKSkkyyyycGr5uR25DkiLizjPraNL4Iew7iivHvpEl7UlE-aD6zK5Z572cdlfnrrvW3ahZG4Gl7V1nGIMz9hsZMF9rr1Tdr-1xw2P6f6vSTrGxMfHE6tfiydAf-VEUbG2C9CFwIkWp5mqIzCu-Jx3XuiuUkqSBGOrEScW1VyjTDRfAjyKIPxobpKgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BC65gdMp0E2BPxGATIxDzT0ltR1Zj6-rA8ss8q94hFINl7qYWhC19cIoleQcU-STSc8H8a7b94EdGkmm6S_HTrJImu4ALHxqlAthAqT3sjzp5zotSBVluavxDkFX-_u_PfGQXGcH
        - kind: bookmark
          row_index: 202
          token: BC65uUP-nnGX9aq8llyO6MzkVJjqvnV43fk-YJr8ggWaNJC7B7lVJix7xFf-75QIYzJGMXi6FcaligfobwCrEXZkukzLQ_U7BYG3kiXyiuXTNKzMHoRS96qIUH9xqR8a2APV0NV2O0KB4VxclZn0wEsKd56u380oChQ3Och6DTUdRYAwLO7Ip8UUf3Al0bkUj80
        - kind: next
          row_index: 422
          token: BC65ejJ9oRsuNCEZYQfp_1WyoJ_pGXB35X31N5yhe0lYXkhWbgyp9Xxium4Ei7o6huhqprKt6cthZvMSunzG-E_7ru1Y_NjwY90vAjp-iMsYWV9QXUs-u9rgl8uvruDuScAzf2O_gw8T
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htEr9h6cpXJzT_ja0-C4MgHwVdeZstR3zF5EniJCgh6QrcRsgE-UAo1WUqaZZWGaSRb0YDpAFEmwLbzfWmHVdz7Lwsg5pUifDXYGSxb16RZnGSQGxSTdUvfgf8GEtJHJBN4aLxq1pAFRcOyyFLb7HX0t8xwysz0Ixqg5KeaCyYQGAX6t0YvGdG2yqojBH85C115AXll9fxznmT1qk3kBHvexmSVdLFDL8dUIJpBMkmfTG8kq9ZuJCL8HsiUM0chUE9M1noVqLtqXBlYW_NE2EEQzROYXJ1yy8-7FpxxHc0SlyjaJHiqqkbBOdaoGqK1rm36eTQXKSkkyyyycMwnkgeyZfzYXyIJNhL1CbNApGr5uR25DkiLizjPraNL4IMI6ddHFHhDY7Ba7a4gfuTKJP472R8aRzWU9uz5sIew7iivHvpElzRvWK776e2eTmXDRAXZ4twCi7UlE-aD6zK5Z572cdlfnN8WoqXw4gDY52Vn_xrhH7q1J6Y8w8KcJKeOdnFgBrrvW3ahZG4GlFFzXzHTvu4U8CC5yzR93KvQP7V1nGIMz9hsZMF9rr1TdhqTaQNhvlZdR380jJd8--_dEIoWeCpSmr-1xw2P6f6vSDIFANvYSO8zzTrGxMfHE6tfiydAf-VEU8DTHTziaNjeKK7iczSH2bG2C9CFwIkWpcPxKRpsobuvo5mqIzCu-Jx3XuiuUkqSB-ZXetwYl45VsjFip0aW4GOrEScW1VyjT20uNp3zxPmdfDRfAjyKIPxobpKgjBLE8LmOjR2wB9_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BC65vjvLPAtVMyVvbycFNItyRv2aWqg3vcK-SaJxiNlRRKf9MRvzClj8GvRaTiViBWQPq2qHZNVsydcPSrQ3wRNlucEphwCfat4X6C-VAsujckneOAp0vizcoWhrF0tzP51UWvQqGPn-Afa4zpQN-Cm-sPrdDczoQy0D0rtrmWt7lqAsqFYBkfKTn3hrBVQ6bimcq6uv9FWdWhGe28A97Xq2C1QqeKh0FNEg
        - kind: bookmark
          row_index: 302
          token: BC65aZERSisdQa3MHqIZLjinYab9HVy_J1Aa5q_mNfZ0JOyq1GxpKrvs3st3xIe-D2O2AFVkZWkGTy_TqiON5Heks-bDTIhprGL_Bs_olk1rdtMuRoropQh8oXzYyOzE6X6azwi_87jk79ocuwF2Eqh1-M6NGKTjmee-7ATeh9N9R53hZk41vanL7MWCS31KD_vWc9tfuS1YbqXnMkjCdpB5LGr9HvPITSXHyhcjYy5-BXoU8e1paqEvozBBEDvYWIupspkx0gd05chqcQKwxebR236Hcu6xYx0tAm2_iPQ46CAIx_8gHaFViYc7OmxL5UIxBIMvguM1qjJAE7kfSCIqxn-z1uHfARSPmz5rdQ
        - kind: next
          row_index: 630
          token: BC65ggrAx-XiFzxLLUPmrrta1wZYWSlecBSXcyFDKswZDQurhI9dhc3LSQ2juXlKHLymOwru66lKYq-WKN9dBk1fq9N-G9HzG5huJ-9NtWijtPwDMBe0NQms66bHbALHaKOYsZQWK6vsS-5MZn87mvy6cV3Q9isyPTHXXOlinMXPJVxPrCwDFfnitBM
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65xUd5HviN0ytTe9evwQFBsdBWUOErC45yes6j8BQe1QVrVtWH8ZjvS2wOEdI48W9mzfnFA3Q2QSUrzmLOJqAcNIBY06mDwvtm7IQPbdgLdytK_F2pApmRbohpDdHq0r6-l7nsozOg2Ez64mRS_FXoZyKxMcOgmObRo-gu6YrPxHsBJ-_JDaDPyXPRzravYDfux_u-XrraZH6HFQ2hHvMpKDKjJtdnfX8Ny5kQaJgqcKhbFdqc6HD0bPQ
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BC65oknHVmvyWZEVsnvu3ecVtHs8jlC2-OHJ1bzGwt5e7Ce9iy89bzqkJfbM4badzNGND-oYmrO5tp78nzq1Jsdo1PFmfRNHS6ZggdhpFIh0QKQnI8vrp6xwwJyehvmJmPmfUxRYBrfrmwp9wUwkm2NamxVGVw1la3QYSJHgqFdkQ270FY1_z6quUzkE71SmxDOsghUSKCNQ7kme0Mm5fu4x8vu9LZr7ty8JdG0N_ZIz0NEv-NdxkuUEqWBcz2P_o6f0-FOxmRnHUZUxUkRTKW4un304Y-ZLR7s8F4HFQeGffAVl66XtBHPqtPCNmgkG9eYwJCpZACjrIpk8OOM9xK8pOAdxp6NntNriUsAosmL33NA4LNrSAzPXfzyz-SsoMVMNUO6FSg_aRQXGur7uvMX5hbqlBTLrEfg2LlHnu7deZug
        - kind: previous
          row_index: 298
          has_previous: true
          token: BC6597LlCU52qZSb5fo8bwVpjcDmBjq3hFxr2tafgSgKIoh_zokt6bjnVuAmIzu8zpOwaG_7kl7FKsZRHRy0eJwNQ41W2VPEUg1scwWq3b3IJerDwZXm29ppOSubFunIBT9aUBpwBgkjYIAFJwyj8q9K_nV1RaIU0PsSUckiLvkMF2TrGzNWXsMHffnPD1uBSqMDKgVGU8owlFU4FBj8tnKs72i2x4A6MqMDQkxeGDa5_1w
        - kind: next
          row_index: 630
          has_previous: true
          token: BC65x7FSkgN8fTZ5gSHKUvyboAR87njen2fklCKTy71ON18fhMgiulj2jS78gK4_uZEf44kVKBKw5_4yLScnZZdyRI0kq59Aw7TVEEPGdYV_3byPAKN2UAr63BV1xx48yjfSlDFujIg8_3RoNeIkDyZ93JMbna02ssoqhhi1m6vdBdm99zzD1elSrQJ9Gy_-U2nv_U9a5iipPjmmIL3QXJYDzgiRABT_lV8noc25eQBgc1lS_9kK6y3bMK-rHc0zuQNa1q3N
        - kind: start_time bookmark
          row_index: 742
          has_previous: true
          token: BC65D6d544TBOUzd0Gf25nqvcmshi1Mh0CHk_pWltD4sUZK5HuHZC-Tc0BVUzh8XOfy9Tg1AF4NIONi3dy3Lwp8X2JsRXBIieFWOM77hHCWvcFc596uEYDn8MiBjkPFE3H8FYR5TmyJcgD5cOibZ26bHJThQSUE-qBiT_bEP021Q7FD-SAVaBsuG1NWaefomWdJphXV00WmwFkfBl9tYxxLtYrEquLPjtr3MSfsFqsYQQR3eqUcAWbpQMWLaZmEnDXEsAJt6FwH1bJKggxpEw82lk0dUlKMW0PzWwdU4_Z_Kte_zBUP3bDuQKmsCkmlt6KxCG-Cfd73-VsBrGcQQ6lbfE25tR1HkL_3K8ybk3oT_dOSYZy9p_leIsnz_tObMi6HkXw-WfgB6s7yp1sMbWiM
        - kind: start_time previous
          row_index: 738
          has_previous: true
          token: BC65lprDtcO6TX7MDCLJkRi4-nt3bV3J_Pj434ZpzeNaePXb7zKoqbtW5UAO4XTm-aJS8dQrUJurao2z8Zfb4dK17apYxjV-uFGB-_tXx1-pJqSlqHwLeTt6U6iu7kRfICvXxmGzfL98PcWqy8qp3stw7gh6pK5p-g76BHTKAKvSe4HiUTVgl7AEn1ZVKSMkVSv3Ok2Ji9sCMW4OLAnweW1MzkI2UJBynaP6ueN7V_OhH3j-8Q
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC651qzihNt8PpfNaATxXV5px6U1nYBXiwn7kFPq96f7nwg7FzPOCX2G0Nq6QcS9hrnqA9kMWDoGidH_P3EA_IW9eag_o1VSo1JrmBqkoSJZRKLg9OpkOZ5vKvtRF0q0afW1tUWYsaePEBpXgec9OxQJva2VtHi8XpVtzTP3s4Oya_k97tOk3XyPjen4h0CeX0trGgwakM3C3AITWdNuusSEG7gyaNfizbCMx27sX1s
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BC65u9mlzGs3FyAeq__S_omBNXX3H0uva9mLfmlh4lCsiMzu1KVCuVMqro3pZuzX0_SrNXRpmuqVKEeIjdI4by4U4BuhDjFmuh0OIJyM75I_ZYdzDfOrY0s0-sNceaO48EuSR6uuw7pmcPtSNnulTC-LljRrcURMhSzqNggXiQGzQgMrpzEHiqKU5ZreAQw7WOSHuxN9EUPpMr_bH7Va1srvUwtn6lZix7nUHqHmZfUVCBYzoJZkL_jSfOUtWoVFHY-w_haMiDc8LySQckzJt_mvd4TfX5lPXuzZUMfm852fngWa4Go41q30qaYnvUsEft17jY9Gg79Ysn6PcfLhmnWhrq7h_pNVxU9DvsyMw-xgikmASEE-fQ3jjmDDONF24Dy-VoRMfEd6_d8
        - kind: previous
          row_index: 298
          has_previous: true
          token: BC65_Te9doC25Nck3cjwtgpR-i0ZfNuNUCV75Gh3u-syINa7P-STsfje4HiYMoGEYOFxqNRrpSC2ENDrQ-QIULhQ7gCUQOFBFnwXv0QfSGOzpQMcn2lpv01woZrywPgDX7RoqZ3TfJ1WqayDnEsi_5O0gbOY0bYue33am4X-UXWfV0o9BYBEmjo0QaBiP8TS73Ny6D6v1a4wDUFuqMByVsx9YbyUJAFqqG7oDvNMV4gb6w
        - kind: next
          row_index: 630
          has_previous: true
          token: BC65fPE6w9v5_bm4JPqa3QpvuVxHXU4VPD5dA6SmCGLznTv8AKPsnjPEm6paYxq2O7lQSnETACFtFNh4NE9F1ewe5KUL6u_IL8NiKyYdNihzvvz2D3umxenvgThti0wmwY7GJX0akUqVDy5IvcfMP9RA2A8UWTrNC-DpMJn7q2jK47QewRCJ8nSXSPIUYlkrH-mOwM8p59pbNvENWc9lDlLnteWdEuS4nu-_YlhzyUiZ2VcFcrupHNcVgxgq5hy9A2HpKYx7
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BC659A6eig9zm0EZBl6JYfxGqBke9N1noCjJFwWRxYOWNvsk-rZ7859rKhn1h5hw1TBOSdkQYvoMX5FuXLodMIm97Zr-IDuPI3MP_5yAe-3-1tYL9Bt4Su-ZyED8b17stf7jBekqr7kWJ4b3uOjg_yUftPYoLzp_e9_nrnqpVH9Ltg9rvBwvX-p4Ll0KMN9T2-BOc50C2hvIV1BymNacVEcOryFNDFKz-zMjI84qd1g-iNQwXmTW4e5Ifi8_A8SB44Mn-hkKGqzQuN5XKRMHVx--XKbyn77lluBJxONrCySmttEno34m747ZH_u9cjehxI3MescxZKBbjPoOG1fnPVuRIMsjsVXh3yCBUdZCC9NT6haFxcEnFAm5slCieioZzaBk
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BC656RBvNbLEO53cM7j2lA4MLY83x0vx5OTmvAfLCRS_vjs_s5edV38Q50NMHVCEVm9L7kP7iUW-LxtN00QUDzxKBcOwDxcq2DFIvpk3niqU_0LZss8pWSdwb-plMSwRlyETGytqtTOhNz8wpcV4krmuW-wUsegY4-a0Q33v2v6S1t2uWR-OlnpeWk1HosKuWw1HnpLDgheFsII8w9wtpFAvyBleGswKAKUIxUoIObAiYw
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65qpJwkQGlQ6SMzNNxGjOD5QWsZb-O9xZjeME89Sw8Wpv4WGuBRihVbdrn6m3tFYABbzSmWG2RIDYARyZaqZNZ60Z0OLUYq6Zt_c4reH6RqVq2jOzOmFn4M3X1AXL9TigudaVHOu3r5iqB9ZQ8Ts3Z758-1AERWuCs
        - kind: bookmark
          row_index: 47
          has_previous: true
          token: BC657iAMsUc6QkI0y0NmOl_IMUyPTgrG7RlYoVQl7EeSsUFdcbrVotypIn0vfkV2KAfcpWmBU26JmNwng1enH4URQB35TtZY4sgAqnaOcq0iY9sb3plJWnCMGgLZ1GIX5sqpvvW1mQ_7wFP51GniOFR_0PiFW-dzYgglmb71TIXYyfhw0amr8DrUjdzMyd80TG79Wa5yIUBagXBhaFtiuDSJctb5D8cjvu9gwyLiWmWzXWipDj-DZBQBHW3zNmBTIxyK-Q
        - kind: previous
          row_index: 43
          has_previous: true
          token: BC65uKpCKRDRrUCZA4wfuuLyRtfpGI3jHhZMGvPo4ZPhx5aHrPtctfX_WK_PgfMd1a5sSAHSqEE2ca8J6N9QRvUBFAStJ0b5ymn2LCxFN2vr0tOZSfwohIm8mEizI7xvhrnjVBd3EW7fmHiAbeGCvTVOIS_SRFRFbA
        - kind: next
          row_index: 99
          has_previous: true
          token: BC65bnGkoxEK5eLvT8W47hgFY-SilXH90GbBnBj_qUqvUbbKPPHGdGM7l8uzPhshikYoYZsxI6McJuFKbrbCLcc9dx1YdIRFUjOEgjmXKuuMfOnmcFxRbc7-YoSAhQ2yGP6cF6DYMG0ntrjbo43vZAH2yQTgKJi8ChCh_A
        - kind: start_time bookmark
          row_index: 119
          has_previous: true
          token: BC65b82_awxv8T9XCAHL1WPr_T2DqC8jaHCXDbjOYfSCoqL1cOvDLodcBKHUDjUuWEGy-p3ApNcmvMvPxehOYUgrP5Rg05TeVHsjpfyh6NpueTMlj-VVZi1HkR-QDXEoVti-RI4pKfIiNlPEbkKNzA81tG1rkMOTCqShZGJkE4Ja3j0nAwqYhLwIfYHsJxYMcYvxdHGoQqExtZa_FQ
        - kind: start_time previous
          row_index: 115
          has_previous: true
          token: BC65pVLfdPrDXnb_0Le1uKiSxIOQcF8CTHDT9BiosQZuEEzx9Cu7TzVrMcoHV8hjlozvrTMMUGbLFVPQlBmn-Q3vJenAgaGuTFSj6nv_GKLoKNBWIsq1qS6KhKRAqKwCm1CS-ec6P6cERlVJPtDtbbVmecg1L_Y
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP59hKoIhnMBD9eK8jagh3H4F7dpD0GLJw2qHD2PfeoD4xA3eNxaM8qzdq1QXxkwLLxFRoQSE9Kz7UIQe-MsquOlkfDrlSN4yQNLLAwNRL3rdyy0eVHSdRN5vkOm4aW6lMMDcF151HEO3sBQigA_ycwpJBHPeZS3plIVmMmIaN9eyCyHTfEko_iZLYEnrCdN8bONJqttg4rplMqXFvg1a4Ej0JNPlb3fJ72eNPJNA_3y98-QeqXOyIS6luisiGatSziHKgRCu_372DOHuIgLvXiVkh2YByz1kyG1JDysm8EkBTSUW5zUqIz9HgxNg24Qkqd7sYyuR9O6pyBP72WeWLPekPu2wltk_kkXijcPL2wCF2Lf1Z-jR2dJHJU5GGPsnGfAjFI-bJ0AVZgm3DI-Ap6Jdjo3grhBIOTFhN0kk-3N17ax6i8uRfE14qXenhAcF81r_CeS1Hr6qgHBW-SlpcC2rQZgohRGj14Cmn99SP0C4RzMrIGx1KaqPZmft9CZjnkbuXWNDZbg69JMqLzzhYemQikuaTeFXGYh_WYGknKQ6ZsLqFFMXztHdy0OcWa4TX6H58vCo4-zvR_ydSqSFPhEUsLyvYA6tfzGBrJ-Vg4HkhE4OYSAimUrEXAyhL--5Rs9ISQkkmRiSSws1LpUB_20KHuTpSqhmFmMIp72HquRmqToxbeAL5idCIUUPPDxrAJp1LDIR2sMVUmMLiC2HgrD-lw9po8Pd7YCM2EkhU9rbY2i51j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cQH5TpKjfT00ipKoWFg7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8kU9eRn_dXACnN5OKYPCPIvxAw-xB49_oxn1zLwsVLMmgMMGULj8QpKegu4m2WgJcGZAAuKDlr-U4HN1hLhV0tp7UAepaPmwkUPCbuHsv4ietaM2K-KGO_77SgUBmtWgPs8N9KwntbWgKhf9ogb6Z5IQBG2jnA9E0nfDh1ZjgxBEd6ecfit3W4kopCZi5Jxw89v__vGFhntgVpoLtwNIXx7HlTX7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: BC65xiRHngJ_3PDblQrazSi2viTIlUM_VAmL-AeF56wmui3YZ-p1BBT_4demulpRU_L1TMLEkBfzQ7aUgZ2Em3Jo7kumnlGCW-gNh8AwCXl0hk2v8UcEwfxvJWHx8zBzuXKKCWbyT_3cFpvJc7xG2_LG2gY1Imsi364Ly34TK0YnMv2GfocPub1fWg9kBJRzg1KaKn8x9JL-B56_nkl0fPf8ittWzG6Bth8JQtI_2AC4NfbleRE
        - kind: bookmark
          row_index: 246
          token: BC65-d7pHCCUtM2JWu1hpkkE0u8ZO6hse2xZAkAIU-470rSovNUDXD6zmLSNGxX4eK9dIl0hA1Im4YShgVfvln1eFVbSyCZweRSXTIF1uHB53a11l_vYXEPwahaz1e0NMIvx0EDeGIoutymZ4p4iSG8HhZRdfMNqsW57hM60tGsk2cb8U9EnG1P4xWvSEqFeTwJA1PQaMEl7mBhJ1RpmYqyNuvQbL8Xq9LGhb3Z6wKub7dSlAtBnS3rnkZ91aTgB6np0ebrD7a97npj0EcMLfgBvXC5KHF1Wx3aOTWymnIYDSFZg7ny806TJ9Al0omKOIw
        - kind: next
          row_index: 513
          token: BC653u9i3PeWd7HdECwUBXecc79MjjtdfuzmqMjySuEqZigoGWUQ8N8ezkKlyhB3l5XZM4aTNoddSiWCGBIlLSbi32RMSlufy7XpVRZcCUKs2ZzJQQpZ78IM8KvK6zBrtf1bQ1m6w3RmvWRzhmvBblKxqJ7ghZHZTT8_Ta52_1b2NiaenHyN6Fbek_6pG4R7NNgIJqTCBQ
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65uonrym3TDKK5qvILmjvhY8cP44GIMbhS09n09foZDcFcucXFB0IjMm_3RMPx7O4l8VF1qcWtNj0hsxtmQvfR9LMf2yBX_otu-OAu7AOsY3csHnUyuWiJYIPKDkg85gbvuYRzUcaJpCHVHu0J6EQdyeF-jOVLPjSuGEEFkbHyKCeDVRQPIoJlqnyRqn70H4kzq2g6sSfXD9sjoC5bb-Z4t823kebXWWRLe9_JDe7H1BL-c-k7d9ImM0qnTgzR4-SjhkKbl3fCP7UW
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BC652ZDT2lBEBMFJC6I_dSPmaSOHK53rzl3yXcfhacR6qx4FNCvC9XMIEuCCru5g2ooOEi8NeZnWX8NQc84s24v3xUHbbuEuLVyskG27kcOflMJRHntsAmY92rQ_8whxBrrzBDKgqiq-9IEgd9hTNU6UZrHI4O0FertiR55jZtaoHKFgB3r7NhWGZh0p6EfCh6jaM5IQ31PYFQu-1AKWIkjV98qH0vsOrWDzEDffzD1CZJpwKiROXmKRinsI3oplvofdgNMpkxsKCKZn0I5p2aZfnuv2vrTOffSY4HBH9moas4HZJShirJJcMM1jSnxHcelUzDjFvVFPT97yQWAHJ3fOMVdyPH_nj5m8uKJDY3Pj94CJtGEB8Q_gwwbHmJ95L2vPtSceP5jqQTDLALB9ZIystZfqE25qfnW-22xJZMwWOJE6nPxsdzA
        - kind: previous
          row_index: 242
          has_previous: true
          token: BC654P19Lx-bsqA34h48n9lE8VhAKKUadkHK44XooRZwR2jdvx3gl-S6zCkgbmTYZ9dEAEiWqyxgI3yuvzCPb1p27bmrUyAm81opdcIkylC-KDbGVsvCg47rtXx8rChsPWeQTQf2stHx1Hj3hQFR_AkkDG_Sdey6j0T9ZPuZxA8LZXmWIoqKAwx-_jOQQCKB4l4EatCrjvZ9VIb_ZsJ_vQBZZL7bmoOQp1K-eSiYoRXGqsYw_6KZKI_v5t4nSYM
        - kind: next
          row_index: 513
          has_previous: true
          token: BC65196vKYktNCtSZgtyHW4g8XKIerKvEbzp9Rgmq3n2avFfto5LfYGcsK5ccyvnjHaMXdE5WHaniNWURCmaX_DHHwHn7I_1-jV8DG98NvYutc2oh_60XS_M-6hx_vaxtxe-dKQwGrhSQWg1r6LdUHla3vG7zcgY5lWTxv1XMwEwwtVELM0JpZ-4FNaKbQghdUyE8hYa80ykjbfcHoTBXcK8gCVnBtKqxLbOZzDCgRYSRUi0RC5RcOyMVvvYIE2FBdTgjkBrKKohSbhvBXLBFAwD
        - kind: start_time bookmark
          row_index: 606
          has_previous: true
          token: BC65gBGboAHCZQnMR-rhWPyz7j8xmGXTtvgVUKGwBoYZtQxJy0vE2j_Nznxng1OENH63S1NV_NZWrHhPfh5gEERE3Bn4HolkUKrbVjUBtw98tb5Hr0hMbWHXc5VtO3Bx4ZvdByTvay37o-BK9ooNMYqXOB0Z_0jB3rkw944Ajd6-g-qyu108WvVvRoHtvp29ONiSDVfL0eMsj_kgksSTSlAqIoTptFnGsuPdOGBWyLH2bB7dUNiOEBSpajbXNZZT59JOKhtV9xqcC5q0dJ_uNftuuBT8EnwSoAwhc0RcHOHy7K5NS8hlth--xfdXflbGaF4wO7-NUeMvG7_B-8YgwfBnqP--JABCFoxkJZ60d1D6mhMGrS7IWaDig_-8AjTEN0c5y_bQCg
        - kind: start_time previous
          row_index: 602
          has_previous: true
          token: BC65g4ZzcTeygaVyCGC4LLbzLIYkHKGpZVbGxnL2HFS1XwQWSpTTXqvzRril8XKMwGtEYyihdPXE1ubvsBSLufVvbOyPfFNbZI00kjeL7IedK5vMqKo28iFoeJUkXfatsLenMg3z9Y5tVIBsOAB6FVV2kGxoOkq2ttChJUUlB63lNl8UXdd1PCo1PIEcKpm4QQ9FCFkh7RQCAB1yGseiPo3um48w4Q1FKpexbsg_wCaPU1eB0GkK075Tv6Ea
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65sD-KUN2c9bMKnYMGN5sPfKNvHlfIYnA1uGXNKdOkyFTjbpFvlUU28cVxMgAijhBmEiuauA0sbZ0Um1mUBMScToLZUukaQJNjYm_Sh-d0MGRoE_jSuwG2Ab2qS7qIUTWqlxx_gtZ5XmgY41lZ3wg-dKRb5Fh4kM39pFmXgKJ1stBEe7UaYDWSPSL2BKH9kqJp78TZq9BJDCTRhNTZ100Yz1JC7VbF4-yxElfWNCzvXVavfa2Cc5n4Ctv-6alofgteN6mUSAo
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BC65oXEOkk24bYafv9MMkWHNSBsVOy1ih6JLgoilgybuRt_3FFrp6Ut2Vc4uhbHw79E3JGyz26wPVsXQHExlFqnd5BqxnyEZWFb4L0tmyL54m2E25ziEx1KYultE76VbfEJXvUj9B4J3ztk8PynEDqTHCWsUPzYmIHNMO-EWBKKtnDiY-jv7xjvilKjD1t8TcOUFbh7ye8tmOgUFHn1aDcWJTX1GKewpfAFOqZmuVWrIouyH66CZur0uM3K3jERbURAFh5EurCCWqd7Zff_Y30TMzS-cB2_eIxVux82htFWPcaOUSNUB3azsXdW2mHmVtHtW_j0TZvf0gl_r_8FbFOApDo2icCTDl1VFc66MBhR9BR-FL2i6JTVm0aFrMsNVxBzXuIoR9DiXKezyEkWsaczqdnvjDVlexiwTD98KbQ4
        - kind: previous
          row_index: 242
          has_previous: true
          token: BC65vVFgDQNwZ6m5nicxjfeN27nqsv23wym-Zh9-KoXyFGmDLuENVRXIs-Bfd9iqnm4ZcTCLWaC67DKjmc-1XEHHkbXLX8hwdm_cxHjIWab6fpj-ghi981IBLbLG9kYpFv_NvbltLidbPQEEPY2VdKkwC_wE4k_XxiOogcQBvfdoDQ91zS7_5HIlWkQsGOchntoIpBFcoMIg3NaJw7K7F8SK767aK-8X2wi0TZgmZmuGi3t5S6TZlN05jQ
        - kind: next
          row_index: 513
          has_previous: true
          token: BC65qKwkVYXrj7tRUGfTFj2MT0EuN7pouTgrYJ_EHF7iq5MMa-krBMZnp4ml18zolGYNRGtUmKJcrjLrS_k58630G3FYvZBxwlpQPXjV0AcMfeP5GA1I45jVHEXgZVoN0QoIlI_FMcw0OyN3T9CwIIBRxejdP8JuOR4inXXATy5DIDF29D8AxwaWp7s2g7sEexMUzyghpM7d2wHbyFO9Mz6k0vsuhLDgoJuydf5lCXx4MNVMdd_Mwf2APDS091MwGuFG05i6_b8xmSvK1sF7DIw
        - kind: start_time bookmark
          row_index: 10
          has_previous: true
          token: BC65YN9emiYPSOKQkf1C7aU7VhsZigy_NTZzxYBxqhAx1UYhVjyXD6Ah9LcXTtRVTQ3fEupfFtaSJfOp10p3GnazVQf7xXZ28-ZaQzjLqt1KrjpVe_uDZfvggJNn_t2hDqLvMtMxbKws2gSGhbN5_pRmgbQioU4X4YLiQUV0dFQ_aiqtqr8Ks0YJ6BWlLMc4gDUF3hU2yPRxm9NbTAWCrKuT8wHWyU9fOCeuGJUcF88jScZL-oCz0RH3ZH6CHVjOFZiJc2DIUazQVSv0jEYOs0K_lnuMn4a02gxb22J4YbpA4ACnIATe1mAOrD6K6-dhjEQ-sxNTFWAI1AycTkBx_vfpQAkaZ6UHM-ZJnn9maEYgmAj2qLM7xjD09k_PLmWVVKblQEWSq4TOtlfEbhxTXG4p7hOaqTCf0byX6zg
        - kind: start_time previous
          row_index: 6
          has_previous: true
          token: BC65CF8ejObSmtc0pm4EFF7zPZ-VHZkGb9MGoXaZZLoDZ6SYUdtaasNrNu10OevMKlv8KPowktZGi1YHy8yLffK1ewiPNpgvJR_HGYUAm27CoAjjPW-IcPkuUCrrR1rso57pQNxjyjl_xNDCr4pol6zqZKwZDGjcMVmWUCjRkr5w3jp3-uMtHWKhArexsWs8vFG-wXZQlO8Irkq9S-bK1AVYXWW5Q7pN6OAuT4HrLu_5IL45iXd_97lbmVYh
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: bookmark
          row_index: 0
          token: BC65sduEGI0GIBzCZ-O42ZdEhEJOBZkx5ZOhH7ioqxlh_TcnlRifF2CzQnaSMDbX1oexVIAZHA_YheC9fGYurJBTYYluld7_ovo7Or3ep25_uQCVpSTses6QWpnJKplv0XP0fxpShSVA5mOtzg0N9iOBoVE9UBxzpsgLd0AtL1O74V-KqXzCuL3MlO03CleaAICGOzt2A04ntDAkG9i0q2egY9nfEq2y01J0MFYdQAHZBGgeqELhi5xCzZtnDOK4JZnqBg
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BC65H8OrgDDKBXoohLdAYmJuoJR8QgjjMrg7SfYdD2gUkgIJlpRkiA4F-yzsi0-1v7Y1ljBAX2ElVYlAnUWvyxJL8auj90bLNcu1Yn4QpDL4gGkKoJHn4kKqNz8CG2ITaAmlcgdAvHfbEYaYVhYv2Oy4TpNnr-a94pfx2plau-d7FUvsp8MiII38j0t433Uwk3E2GLxuURUoFgV3jgj7PQbnL6MRAjP3JUnrt5O4FUvR1EWp19yqAlqtzgHWYVWzc7HFSck2o9l5zaWsW9Hw
        - kind: start_time previous
          row_index: 0
          token: BC65hh0j1dIjPTncmk-m3ubx3oknV3mkkJ9lOWOH5nuKQkl2ODNbT2zJNSX4TH0HbPWgi2CfvXyljMjOz4b9NyofxwVQZA8CfpUyK7HHYYqjgHpIzaJ3t00FA7EaS-pdbD1Z72_Rvj1241YLWoL3SvlYJi83Iw
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qP6WL3aeWIFMW5X8g4UaEpffoaNRaXcebrNcIrU-B5108GGMBwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: BC65SKkmOVjvikv-M_4oJsgGgydCvakB30UHmYuoyAoHmcPDkk5YXUsmBLOrx4Bo0FvYafoJ0TxiTJZGtaX8jI4j-ItH2nUdalYrQtJBoh0c164e_SFEc0df7Ly-JGEH7xZn3NMlKlW4-G3A_zlNTkVGhLKSqmix0L9d2oug11CSRLsfBVMFsiK40NzLMeHxl8N4J6qvqNOvzwvnbMXoncZTGKS_j_66fbfBCcaU-2ZuS__bdJ4V
        - kind: bookmark
          row_index: 10
          token: BC658CuWNnLDYUDeB-RuRyEC79RXGvjpUWDprGQP1kBuE53rSQK5jmPsl8PTudzdhcDmublX5qqVBQVa-rXBOg2g_B9vyItvskdVbX6JOQCDHuSluuEDCdcA_Y9ETPOh0WJr0mSfhoX01O8rUy1ZdvoRYslphC2S3fGkQF261sJ0xVHAMnDl9dRF8fxVYniY-7p6NEAxdpm2aoNzoydxc6j0u3qZi-Yu2DpeHvDRqVTuPVDG1whazWlXkKyAvfkp-6PAg_dcLhCDWmlk_RYMu5WIn0gK7BtOLZALTFVeFmj6Q2i29j_fFfp2nd0d-Nms_MjD5ZH_cHMWN2yJS8EYYvV71IUWNaJ0MSsi_ow2jr1VRBoFzg
        - kind: next
          row_index: 22
          token: BC65C7J6Ox0Ce-9i0mwUdWtNR1i14u7GKyDv8zrhb2cBSNtwvJbMsR4TuHalP2pvwlbxS_VTE3PWlT76p1weXMmsXi5AbI4XPo2yttvKdX16Hc_afYBtSGXKdCLC2k6OBM77WP-AXj7JpGQuocbnO0iRNBe5dPpx8DeOXlIiW4k3H9Q3w9DjoKcl4OdTH4PWFNfVGUjIuLGh8PIwqBeVhbuKAsvtuB4SFMy8oqUjNgbLV_DHoGgMSwHW
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65I8FQ7IH1-Fqx1MGEZlwhJm6VJTyW4OGF06fkbs3-k90xbdI1m0zJ54Iaue9I-2zE71vqEJy261X9Ve9KM15D6o7M1LE2HqMcNklBpb4Vt7kAgVvQsc9gGAjL5zgmw3SjbGcEVndXFwn9qnuGAoho7x9q8MkW8POcXfWp6a6I8b3tB3LJJhYVVW5HzB4I6FhFjBhEFXoDRI4AEZfCGSh1EFxXcrdiwzPzeJhkrxmvt9z0C1O8BJL2fJGOWsUc3Tu6n1JUn66JBfzlrv4C
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BC65Y7a3NWrg5y5zRvVrSI1mES-OgXLhelrQ3v5CHBqMAG_hDviSxb_Cr9gV9UUt3SrsyQ5lRFp7xJdxZj7G9ziQYp4sFmM_JCObef8uCA1UTMNV6sbMTxqhR8huQcNDXesHsUrkgE1jX8ewyKSDtjz9rzb-TqKg9tf_K2Mg7TMcdWRL0wkn6Z-0-4jgGE_q9cScQP8zoE2Fq2kVe3AxvBtmpewGeTrr29yPySgSSaoAZlu3rEwM7IBkJ43TjOPgvpzTGAd139bWCpPQfgn6Pe0HPUxcxNxccreuv4t7CiIQhXvf1ssgsxNHMXY9l7aAj8mhp9xjT-57ZKTL70Bp_7OSZVcZdT4A8ijP93Jp6uQpwzJoNpJccFhPcYHl2Hrp6Z0RITObjCcN1alb_mk1DbzVKoEtRIEzkMZLpGw56KaVOPRkcqIrTQ
        - kind: previous
          row_index: 6
          has_previous: true
          token: BC65WjHUzlIfsQ5QhKSjxmaveD23kfbnk_X9ChM_uKSVhoEN2zQki9T6QqxgGEP_CrQQVixKJAU2cLW4FXy7qdTTM2-E_GZfHNqPodigGsGDHR3vBz642_s_z0c8t1yHqwQDtcVq0BhFHxMEWkQHzruTXBcrO6gMwANgnKaLmTuHnhziL0NmCqeCmT5mtvDehNLXaKnMtJNcfgE0-V2jDIog39hHd9anb-sGAJ-rBrZ8IOUxRjABxw
        - kind: next
          row_index: 22
          has_previous: true
          token: BC65YgSYjRzgC8Zu5MkSECVqnqwTMaIQIIhmOBKmfqE5y8aHQHtAJRRrPEyoAIwm_VlK7-q4KSiwSs4iuIVFmSh_7eNGCEyMHF44J-PHchoNclNvV78h9BRtpForiGiFnAMJ358VCsbNgT5qca2_HvBBc6DUkvlfJMjTtDko0XBcx-Yoxfvo9C7c6whNg79K-qar0jmEHQfZcmIiVCO-IusK29q-ilzv3mAdmWxTZO8pVjk4nSXpk9hnECIjHBg5xNml74CQzBrp1gNX4JKRPw
        - kind: start_time bookmark
          row_index: 27
          has_previous: true
          token: BC65eFD-I3IAC_7G4sjx9xFTREf9l3fbYRhSKZnIEI6_D2_Zs8rLmQJ9LGwmXGAHXFuYLCRC6cXrrAWO_qnRoL4gpvh1amRN-HzKjD0B3qUAb6Nsw00YM8eS13mAyrBwYYaQTN34oeGXCACEN5im_b-7QknLXrZR3omOAW5EnLvcNmjX_Vs1WOLv4k7mJpplYGlSrNZVz0LhYm0YWaYVhzTLMw-fh8AF8mq424neHh-qXjQai771fT2X2NsULoxfQD9ez4oEJsRN26wRw8Iwb2Qe0AQ6NdFl_UenhFlvkTqBisYFUhFVSIjG3CvKTBIrc3rFdRnTTqwCUr2UBDM1vRjPjxY
        - kind: start_time previous
          row_index: 23
          has_previous: true
          token: BC65rloL0Mj3BSGfA9RwjADt_7k__lxonslRwpptAj7SpyF1tHYFTWqi_q4J5NenDtAml5UQ9sYRVkdsBhZtga9g0biPZ8kwPIpd4m1a_wv7sGhQ_mOx3A49ncaCUPWTNv5lWQ7G50c5JX0XdhqDgYprXm657JF2M58Ix5AsTRvpj_f0GWsAEgNhEX7sekQW-3-dFX6e-FKdFtMJwuT5D6fg_E4iVp03tUVyJpontrGYakSw4RRJSnpL
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65xKw-lJxDD6TFYfoR2uh8ENZsf3c9HL5PPvWiyt26nSS7zLPtSrqdDQtcwRRQScYrmv4wkdpGF5J0IX8wO-1Ow38gzI7tAMRNviEqM88ZNoNPE6D0xHZ7RiyD6Zrq5Oim5vYnktTQG-YV0hHkO9Ev_RLbOl_6-ZvWfswdKO8z9Bb5jL1GWKRejAmibFavli5jfPSxRS-GbHQD5_vDkTNRcdFUE-GY37JxeOKCd7iKvXLO2aIQekj-4j0FWrbuAzJu-CR3zwqiZ1XLtkQ
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BC65abVGK2bTYWFq8JSO9j1qBn_k7NZZpH6Y3BaZYpMW7CnsRJvLQ1Jr-wUVkrdnjomcYA4sP0EJdv62A9RIqpivD5B-fuuuV-uo1sBEwEF4MrqI2QVuCfEqyhKAZhwlaFwl60RB-yi76eOA-VWkEXij79j0fi3xpBNdp6m-H_8i766SSgHrcNj16ne9i_fWwXNvrHMSkl9geBW9Mb3Zcrhn-7loNznHgc8OfrJvembppi2a8chs7xIwnJ--2x7cpseTbJh3tT5T3Tp2cyrOglpPfyzaW74LFJZmjB-IqY9An52geA-r4ulN7GtQ5gv53aNFXI1LelFWtehPziUxXdYczG81VLREOC6C-FTggU8amsyl0X2LCsJC1xM_NTaC6GrjC1MvuknMtVjzUS5JMeDzjNEapRsQ0NGaHXtp6Ce1kjz_DootvERkDOrz
        - kind: previous
          row_index: 6
          has_previous: true
          token: BC65FFy7riOXbTNCUoHXlhZhuF_Q31UVHdRxXle-lRIWKd9auuvdGYRwIuI3bpfwp3B6NPDQmWG_-RKYNuPZ4h7xsb5Dx-0AHKEDV28ufaAB7stB-H5lpCJk_awEOG2oVa3vE55ofYAhk9uu_R-Hr5ArIXavQqJZZpffhU7CBjJ-NUv1kvVhiJHdIRtv1CzjOogvdfslYm6-IpJeD4W50pYNC_GKkW5664EifoXuno3Jq1qX8mP96rxmk6vOsVBiUg
        - kind: next
          row_index: 22
          has_previous: true
          token: BC65QHz3pOFKCso0ceJPYyHiKGDy2IBqtz9Qz8-9XNyUhtY3tK007zw9udJnpbMKJC6QNWiARcLurBWqbJF5UpGDwgearHonCLiX_rIqoT4HFR72HHc34eUhgBWvs1wiKSMvM-WBdcp3HU_f6sHnThBTliQPfdbnkBKVJ1OeB_8lkQbzJOxQNlbfazcHbJMtKPaUSXmj0dTZMihCg47q4A_fUOP6Gw0GI1dZmtqFe_4xiTY9RjZoczzf114374UzkfHmgW8m6lPO2x8gWlD-1A
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BC65s-AkTHLtkdUT3oZ3KLroAJj02ruE9SsUheUZzLsUT6ZTZ3JkQ0dRPooluGrj4hmQM7He3LzMPrDEhB4b3C5StA3Vu4Uixodv_NcHHRzK3TY1svEu9jaKxiKwlihmwWruCkPQShagPLUple8g-MFUkpHdZmefskCYylJRmCnQHG4IQVcLJOPrfsdGuWESdULiWSZ33ts_YZCLx6_QKYNNEp0DKTgz5dnMf_quVkqmpI_Ay1xc2YXdTQw4tohV3YZXW6rsBbZ49luqelWn1zx-zTUJQJrsM5zVIpWkD7isZakL_q_O6wmwDqS4EuH_TjIPG6ualrlHv9Bjw8S7PMSinRTZEut03FbNn_zyIR-LiU6zCMgUrvJKAr1igseeE6J35mR9gnmtUIlC6ejcqTOq0hLxRr9FceRVeWkjwyg
        - kind: start_time previous
          row_index: 0
          token: BC65ljE-xlYvIC7jaXi34J2tAzH9rDa-M4bgHOaj_tfAIneiBZfcPAn8hKEm_zPAq1pGDzQfJDBcp_ImBtb4KFgABLMl3SpREeI2n1r8zf04VD_XtUqT1a9UByMqHwfrD-_BWFj4UtW5RNgGt4XsDuelKgZGzViccIWBxamEBDQKZ4W1psgwDr6r4ngDY9spWciopQWA0BOaKZHPdvy_xRBXAbLwhYwTUGAy9jMFJXoTEvJec9UZ5lMbMKDZ
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65_tjMi5QkB3p6a44v5l2R2Ys3VrqNck9DHFEPSjHEwj4pGFRxtQSEZ4Ah_BhtLaGYysFbVgSCMvlzejtwFUFf_pKUyJqMWvRUK_xjs7InzYyoNPfI55QI05zssD4-2xhV28hOM2lop24TGo3AUty8aoid9sA2w1-J
        - kind: bookmark
          row_index: 53
          has_previous: true
          token: BC65RkfYig9aQE9cxmvUL673jqrVbeQrwZNqCUF02QQFpxdSpbRiqXQewHVcxLhLAqwS3dwjdDNziJCi5uAujawLNnU6-g_BCWtdJLyrqzerDw9H98tmxShAkZ24CGqcj1h9xtAyQ3_fmP0nqx7na-01Pv7WYlopWALBvbubDm1YP_oNZzpPgzTYtTua_VCTXbr-gdiwjW_mXsuAlJQwN3pAr8Z4Tcqf7WjKwH9tuDuITmUjDZTI-peLP4IILg
        - kind: previous
          row_index: 49
          has_previous: true
          token: BC65aOECP4owF-rWXhwtGrPaCDBfLu6V_zsK4vGOV896KHurGyEZUr3-pGQ3WFyNqKv3sHGZaG2wC300jJQsaaz2bqWJpGJqLphkvX3FB9N8lKv0e3ggsvK0GErlyuxfclFBvFo9pPbJ1VjR_wGrbPOig6ABmhJNKA
        - kind: next
          row_index: 110
          has_previous: true
          token: BC658RCvlJelfoScA3M0JLAwuVUSycMfQD4DO38isW0bfRih6OjxmYfKKzyeR7onefte4j0yOpYDWlTV3vELc4imjamb7wc-omfFudC5sXhjS6aPVBUgvEQWgD_6X26lYoWPXty6fK9d4QapuPda_HXZOL50dUyK1ijwzg
        - kind: start_time bookmark
          row_index: 127
          has_previous: true
          token: BC65_sHZxgUXsNEwCoVLH67n5M3gSpdg_BWAlfYpvEQUFpbtc5m6ECHaKSNVbFVcQoxjLs8HY93N9IoKxNXa0fgGvMhwOsHsw2-l89k4q3lLs_-4OnO15pwA6FkKX8h-ywKGYiSd7qFZB2w_VnwrLonrtuPUOZOQsHSiAbrCzLcP9wUGl1JIH4VnMn212Kmh4PE7t6Yjg-aQJsO2UFMk5lXC9KwjGiZPXrofq8xp4g7Nyag8BH5AzdAiUJ_XXbzpbg
        - kind: start_time previous
          row_index: 123
          has_previous: true
          token: BC65rUwm_I684arFIFn8shTV300BkhvVRB3ylaSclCB34BEgPF5Wu96ekY1bnEEE_uhpk-gFbeszqUrSaUldOhWjbXeTAz4TuGko-lEmasGxgXNH9Pdo234mWSj9Y2AJZBxyMNCxW4dI9hE92rnU7y4vN4ZctaylLqyA
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkD5bb8KclRnVgqDhU3HRfXGGbXA3MsgxChSM3SWfJn14H3WfNHojG7-my2LGDVI5Jk4rHCg_Gg5L5YTQPBJByKiwpyHQGE0HbTWrlsL_4fcoYHpj95Bnpe-VakzQygKlN8aIqWfgKp80-W1OHfegKHZPmZ8JxfRtg6Utja6hSFU9VfN0j1vCWMJd9OlUNw6QCWumxcQYXkMZHBqrSSvXnN-_XxcXypkSESpHkKLZqyK8lbGn7OqSTfMIsyYj2oMdQi7sKsmQJFNMAWmUAArzG16LV6RrLO0TmiH826-YA7OOebw-PQnXpXNo5fIIupxRMSk_OlX-S3tMLDNYnBNVhtvCHANcKYwL38Y59yg9w-tGi_Uf8SJJ7k7gubj5XYTQv1OOpLQHNtdx5mcou1sI1g3lqkTG0vOoQgwILk6GQPcctFoQISgf1bRB8zILB2oHKNPCZwi9RHDtl_xzV3QuqEjMjonQzgjexuBOrndSDErX5N0K52F-G2j5NQYbtUjERGfWmST8yJGC285d0DQ2ocwO7cH1xzgmbNex6nIfOPcKbyEBsvlhRh3f7RxbuZJmPkth3qtOfyA_145roKTKYmTO_L8Hm9mw78yz8BllPLtVCALk7Q_rq0OLlLaqYc-1SbVvCNnZaunv3mh2SRep8CB_Itrlu6_zoWUiItTeF1H9Vo8M2msH79SKX6bpOqH3oOBJOCkjYpjGcLeb2BzD4aILlQfHsbENq42-iWwC3LDygFU6ABR6xLVKqKHXqse53sqJ7zgqQamN1OyjzjEIiirF8ZzBmedW4pZzN6TjP2-bhOKWAkkPweo9b48ZxBYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BC65hYpZ-Vf-8rqLjbrIn8V1RdaVhwQfvqpzRQE81wK3V_JGPYDjHWBahkYwc4aHfTng9LUhumB8_AI6_4LEZ84aewf1Kg38s-p5IdFi1FuOafNoaDYv1PVvQQldAFYp391Dt4JtaLhik2FeSq6wPMex30rW8oN9sDMxgz6qkIDcnDeaUjOfZrHlu_QXElyazp6H7TuWo9eJ4j_kh6gItagVzHbAA3el4u4J
        - kind: bookmark
          row_index: 182
          token: BC65sK52gS2Bp8YSFLiMaDeu8-rgZ7R4gIkO-cI76m8QT5cafDeQ0W9r-UDhZ1NWw3BK9BEpoVj7_geYtmjIbc2SBgw4vXSRZtUq1H4RS5aYr792Kv7ml9IHjq2hVITf7FAxoycYMHrm_PrNMuF9GEUEKZY0Ur2iD4ql5tSygz_lh14R0m-CvBEpkKWzfg-rmncGEx_WrRXn0-Z4oBl9iRFgDCT19KAWc6idOi8Uwu__CupjdHjj8u9KhBMFv3plYOSP6eUNMOo5mYBl2SjaS7HK_6fjx94yBAgIs2A4OvXksKkHyHl3JcQ8orcrOmSAAb6EgA
        - kind: next
          row_index: 380
          token: BC652xloIXLES_oQpEItRpClQRhCeSnAdkf7WIL-qj_hG-xZ5gDBLHiAJm5UBO8FA3zAp2sBd4RdSft89u4Z165aBWmaJhTo9i2gjNYIEAUYsh3KQ1s3DmgILejVn5HkzOaZzd9rwlRCT2yhmmMwZAIzUfo-NHm7gn5CYO7Di9tj04hdyvI4OCn8CoBEUxJAwKh5oNkpeq3GlQR9eC28MFgKgQyy4I1S5Up08w1LSZiqsk5Wb90
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: BC657oZNGE3dGL9tyRW5f6fazyjAcYrx3ozdEVUYlASzIOHgbWXCIG4E9s4-0Li5s3UVj3Helnn74l4lnHjKMpr-6od3A8qWHBdoe9g-PQZpIUXg8rV8ixxcDrUcHZ87Nwr2SIuThlKhnMYDEzYKqaB14bROnAp1_KMrQ9ZJw85iOwwrksrf_gvFdVvo1INhRBO_dc8oCB5KuCC-9QbjcnDF6IHNiUh75IYFE3qDgADH-B0s8jU0lGLD1Vva
        - kind: bookmark
          row_index: 182
          token: BC65cbsZfL7AgAxqJzODu_1jWahaIrlTHirzqoO-jG3VWLVjgbDHzwCYewceKFN0oYJkC7s0tRF11iTcHdVntOfZWk5A--otMpRrT_3sknE8evWfwmzv-oegowFOuNBtv2V2GytBeMjFv4ac1H4GNOPgRvW7-N8SL6pKoPlxxb7LKC0irRBdVfEcn1xqtpKNPacFuOUg5lcZBws1BrvLs4R-RBkii0mpskWcsaGg_iTu8_J5rXDMU4XA0t_8pg0LR4D86qwGLri0fNBrcdT4VIqRyVjukWRYfOqihcmcNiC7-2fyYH112I0IpPwfTNzHUbjxJygH5PhuJvF8FYSoHm7M5DzBgVgIIeRSLg6Lk9DOrb6KZCpZfnq-RLoAGowhFcy_NOL8ixNFyIOR7W09YY6rZ7y5gA
        - kind: next
          row_index: 380
          token: BC652wbPDWMwr9aXmSY8q3pCrK7ObsuWVGOVhig5sl56ckv9BdMdkyMvUrvzXM6hc-HfRJCuoVxrpHq9WKzrpSBgPw8bR0JUBT5MmZrrJSnOrJ2zabVBhsMS6mr6yHV3FrfmPNOTMEWzEredpIUN407XTeHdZ7A1xT0Fw1qqTCOVqeoICm9_kAQc4H25oBJPE0vdcF34m9PfHCMMFacJ-vc0HfPEmD4bJ9MMY0487tnb3UvVNQiTXliQ2l1RDWpKE93PdRwm3Q
        - kind: start_time bookmark
          row_index: 426
          has_previous: true
          token: BC65C0ozdb5fpaTpaDbWTPjZKgz5JjVMzbhXf8SWQNa9-LC-E6nJ7eA7qThCwEJFTFvc3lZ8CxBFsHvFS_K5A_ni1QWePcjnDkq_1ysu3sJ8HkUG1VPF5zhrXWDglzy-jTBs3A5TkoptNzR8LuzJ3o0avTLKZaaHQKCiPKg40kKO7uLxM1N7PkY7eyQ0prHDJM-gMQYO3pmBBo-O21LtQ0weDrnVZ-ZEfu_ZxGmzIAQX2dDinCzshMQMP1IzIXtrKvzvsBSFvcNLInh7etyxtjpEYaLqK1InU2-P5rt6Yp1jKv5i5Q68w4Oo3qdjHBmOtXJnHsGj2LxRW9b_H1-ft2loX54ow0y_f96Ihp2sV4EjfclfvqGqM9A
        - kind: start_time previous
          row_index: 422
          token: BC65uITnxkRzyvSUFIiKQp7hDdkHGvGlMlpFdvecYKRGIWGeusE4vDSjRIMSxlpiezKJokWaGcjGO9868hBjv93guNmc32tQ91faKJZ3Zb3Y1eoLqZeGYsrEWhhXL5Fz22dO_wBQlq0SYkvRL0aVQKvrqEhNd4x-L6XRYwwf4HU0UOcYaAKkUiFkQtZt7bmvEWPI0WV9sCizvLHXJ4Q-vFk5L6WcbclfLJwi3x-czzjgNuvj-nEMNzs
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65qhblEpWbRAGeOjR90U7OmWQc17WDWiJo5BsTLWM818InbBedLv0w_GIxHqyt9OCPA_b1oM0rGMn_DKk4FLdikwXKab8nvJKG1saOlLe2cl6M2g-aRLeq_sOaTI_hX7ZQ4HSVYMjAxls_gSNEjvONGNFXTJNLZho485QejbbGNsLXLj4r9AYcI160tDCj30VRoGe82MrlEYW3yvZbaKpR0avbGnbxZXd6aixPtecR8OFu8XlpRyUe
        - kind: bookmark
          row_index: 182
          token: BC65fUXm2suK_yzhA1nN-a-YFwbaV-UXHvUOOoSGXiXPPTRlY9CZpw3S2z3vU57yIGWzfjiFv-YkJdyuUKW2sYkHsgdTK_NL76PLULDd8Ju49GVX-O3h02UOY0naIAGIyCUygjz9R2DM8Qi95OrKfpv5ilOMhP_zDDY_LX-T3thxadqyu7IQ46k9QsbOt0RBuVqU4joNj9BZQtsvTG21iQm-rCst-nyntKJPdfFTlyAmiOeo8_wzWqh_GxECSWUo9y4j9mNvM_sfbXq-XhrYz6HsCiuRKdakQo1i8fX-YJ6AVU9bC4QBI-gTnm3ZDZnvj3v_KGvKpm5_Te7WPCE_04wzMXIM5Du8O7NjQ_BqWduj52QN3zVn8tNbZY7qZ5nzIneWDaPyeiGKDtHurgFvnCO_D8rBcRM
        - kind: next
          row_index: 380
          token: BC65P8T3m6dssPnk0hJr_U5YlvJokoGLn95tiyrRigGFau3QOe_lLGHCkhplYUKmJFwolxpqnXK2rGGpHGPWD1mb8Urvah-Zozc1rRAhCHpr4dQAxOsTGgv7LprZBtaFFj-8zse5M6PmI0Skf09FxYOFQiMACmYAQm0JA0_7YF4uLlHPb3t5nag1_02CXVmo8fuUgtOJ4ENHG5kAq2SS6xnMg6knli4ejweOmAAvmuh3UUF2GQBq4mRY2UiTMZxtIWbETvJcq-024j8
        - kind: start_time bookmark
          row_index: 30
          token: BC65AP4ekmWDjeCTKkLHpCe6014DDDukGnu0S4ZQv9wIxmAHVO6JQRJop2KIDpTIlM9Lm5fn2dgeQVYiDgVBobAYnpmSkEdmHHUrXRL9PjO-PK3rWr6KpMCE0_qWEn2UiLrjV6qXD9LnDlHyiw3f_MAWvVI2KgmnfLV4n8g6xt2gCvmBZzls6X_jfaKRQ92fP1Y7NnL_IwJ-9RJ-TMEdHJdLO_GOXLsV1fCdNbrsFvldLyeaEJ4Ene8CX4S5WuwGMhfSASOHmLZHw2EYtQU5p8WElGLK-92H9ZsOU86MOYHQwVyGUZcprJDVGTODSXRWd_NOHu3h9Db_w8l9q5N1kzRnDoJ7_qxpGLrpOtF5jCPq91axaFpsMdw0LQV8Bi1YGiKo
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65sj33NcfKckdPi0dZ5Zh2BYaoURMP-VU5dH2ke3JXeORQLYnCNNCfl67UbIb2gXpcEIkmm7jV1TcYhhVBTdWtsUfznaHlQqLKZoSPSuVARlVEtwEh0_WGvDfx66LOscjcNWPOm7fkPN0hsVJYw65JpmnM4U9PeVM0z7H7
        - kind: bookmark
          row_index: 52
          has_previous: true
          token: BC65X18wrNWNcFM06BwUaNhhcE9yBSn-go71McYVDdmP6KpV8dvVG20V9ZQvwKpKddeQuL7jU06bn6_6LoJ29tl3_l9SxLHpwfmIKxQk60wxQKbMoR70oQTkwmZMBY0aCVZFyVpg2_dH8RTzTsjjQwZU4SP4sncz12nNLXm9eqKsrFmO7sWmx5p9jN1KqF0XG4BusKad7uL9NJHGTwxiNJ4eTL2_rSN0iRY8QdC1UaZVAVj0DEBeGUVdbC9qBY70kWI
        - kind: previous
          row_index: 48
          has_previous: true
          token: BC65C43K9GbHhOz6oWGCojsq6caADImrrmEl42M_b6Cm47J-oAq3G-wr6R0TcSuZPNzsyTmXk0VqhDg3BwXE0udLbVptuDCUOgyAsBVk-iRskDo-nd9zkuvRybYKsICxDvAE379xKAlp_ocdMGlDpoO7IYm-bp_8
        - kind: next
          row_index: 110
          has_previous: true
          token: BC65ZjpDQ16NoVrKZhUzp2bTJTrCxpYSrJHiEaxq-LqcUSGMeEoKgAq95QgLYfjz0wNwR0zNBwzVEBEKM2EwCha406jYhcyluL0nWWK6x3vQqkduRRqV8wrZ1CRsrAe19zdEGwJM4jH4munwTrlBa0EChvlXpeK_UAVwpA
        - kind: start_time bookmark
          row_index: 9
          has_previous: true
          token: BC65sXYZpx7YLIBx1RF0oyO4VGz-fZWgVLRpL442FljXgQB1Bi4jrGWgkKyC9yC7aXTfkVhWxMrGj65rPmSUgc7BGWLW4AXGDftapUDKDHn_CDUfIUDmFJ3wyh5RJEfxwtWdK-ShrcScIWexdhac2NC3MToXMtgTUWhSONALdkiTcjTab7KiiKhx-GLYibzNux_90yVNgOBMukDfPG21cQ9Md5QjeBc6n283YE0QfwGxKNLUA2sSxt4QbasscC8Xtw
        - kind: start_time previous
          row_index: 5
          has_previous: true
          token: BC65gKwRKk-faofJRMR85QlLJoSBqMYzUKaMUVhcqeYg8AS7VdhJcqXSjFIoMIaDsaYhEuKw7xF759BSuPRSgYWJo9KRrxtmh03UrrlUslmNfEPRTaYcPxcKIYgYmF22dn7EPrSQuDqbCC4zPvX0sAtPHkOaBoHDAA
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwOZgXTylEO4GPznqv3xsf1POvbHY3GWS_YkH-AY6rKtkgNtyPMTjGi9bDZBnfY3O4ChlSYxMfxruchrKQUVDbXmPcjr2bfa3YizV8_2ZzmJq5BZcSKwNwRfmo0dZ9IS7j0Irra2EFdCFR2IKIGH30675rXD5VpoQ4K8akUfC4RrinpaIlqxd--Ju1ROCGEBmLBvjdIWHowiE6S0v4ahule82VVXGnGCxaQ4TIPgz9-PtuUwJfI5jM_miYJpSI7v6yHeZQDNlDPzyxmauU_34TNVe1SxtNmjVEf-j5YyZDu9z3Oj56PQ8UXGV4nhgrJ7kD7bcVLOQ0F8HjS0ycKn_hnqg8LZNOV2arNQeW6YXY9UMV6nqhOMl8jcrNPwyMvDXY9U4fm5NxVxx8_8DyWdVFOVtN1bZqchOKGfZyEEjepyHGO83j5NyW7Pg2fYTlVvjXYux1eiUtkXgHxwEN5VPjkyVQH1n4ELChzTWCxv0KeLu59mq7th-gFYioUI25wzCCiI1MLn7OmE4aENGaIrU-CVmEjNH-6dyH01hIf0OOHSX1mu0TKgVrHDrQfiVE9uCCkqNaFfXA4tgHrnEsMIHLxhDIEIlqXXczkvxmsNIYIgvPZg2qjGGj5CjjxV2Zn3z5pWdWQN4pb3VktH4yEhR0o92gYmOF3FNAn5eL9tHcgvQXNjo_b9uammnZYqv9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: BC65kESZVD2Sf_EXPfNcq58UscUw7q4nImcrFif-lcEadZacSRWbT3brSDQkOtEmxsOHTTI71xpt4aMJEAggzRlNVopWRPc8eLMppQC5RT7lKtdBiXUidqd9KKqoLkKjKPCJFfw2DHUOAshQ8nDh-OWT8J1PAq7P0IUZRK7nwY4cylsbJpHUNsrrqvFtWCk-iqdC1O5oRMfQY7W3PnhzEcrr9J1or994t0IlSuTtA-yYlBDD0G-piRY
        - kind: bookmark
          row_index: 148
          token: BC65z655u9Abbp893YilfHy0pZUirpMr33Q5xeeIIG061iPO8nHSAnKRyrw4GeCtqyC_UxWe5fh4xqrC7W_Ca7fvefeR5pPyBbYbTKhevqEbcFPZTWMkozY70W-FKIcPVVXmh8gbwe8s_IW6h5s2eW8IqD8GDqmIcM6jzEH1Ti1rnQS44DCRlfLlzPx0hKfsSCxLvBEyk6RtPKTl0EQUc77wyZtggAT13q6gD-T28icBfJ-uw4JhAL3PBpD4Rd91xfbRJtm5oHVPthB8Mn1d80O-qVH0zdEwZ5J-iT-Xup-aatorklGd7GknpCTn8dl8hFvMClZ8849TmRses-9lN6miNPx8CrNvPPSbqA
        - kind: next
          row_index: 308
          token: BC65FicxMpeF6kHHdsprMSAJn3BzgQdV537HjLKAu_PZKQg5xGX2pIEcPtqXrO_FVSle9P6nmeOyueGnAMpNgZXFNMKYRrQwBYR8Wzjy9De-4wkYLh6pLDfb2Y9wVf3T_o6EyPRI8d7VhWXQKNoS2qAE3oFCd0-0NZxj6QdWOcDDDLlCiY_2ogV-g5CxpYzyYumyUooVDxeyk_rVjIPkcuTm80N-EwHc_O_JQK8Nin0701QsSbiVAtzijw
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65UTw-dEiMg1mce4BUXo9VxzMW2Il6mMAKZmX3O_SkLkaNL95fw2dddL5dMQPnr4447wrESBpIgSyiH5BI7t6eIs5dT4tXNoBbNnjaAqfTKoSBq7ikjzto2NbQCcXbRlCRKlI27E5FCSPRdE1xACN6RTzXvayhwg680_vwGKXOET27aPJjNi7TsBUHpX58R2lfiGmksYWT3DrkxxjceWs9yXwqN_29GT0Sw2M6M1UuXrTLLz4wy5N6uscRSizX3T8Tf8LAZEP4a1c
        - kind: bookmark
          row_index: 148
          token: BC65dSDm37DsHGXBwud1JBGqp3dZdwpnmTTutcaOQZiQE7DNbtOZoyQzcvh42bFpxddAVs_JwV3Fw7jSzaKruG9_vdCUaCmUTFftSUwvXd-YBDN9qzVVDW_YXozM39GRwcfRnD3ZNPgaoLqdPMw27OUb6eeg_pc8gPtEqL7hvdfrreuWsUUxl1CDr-X2Cpj2ivairqVwh8cydoTkoSlP07LlxAIw4ON3EhPhPudXBGowmrj1ir94VnuHbGOm6DNXZ1gd1n9lyjf3ve8RoS83ECvYBEK333cgp5eZK5YdsW8acuIe0i4dkqkXeyyeJWxMcnDmEct6lyZbiA5JpNJfYB9pFDtdg6lDjFHo69eNz-h40B7t_e33cv51sbKiJxEBgccpG-ij9SORkFDt0TFqlbV8lAntszPBWAhw6Hf4ON6BTyMr2RqOPQ
        - kind: next
          row_index: 308
          token: BC65eEbro7sjuZGjcE0wp8ABfp_0nWORN2XUqoQ-SZhlN4-pYFmKbHJ_8wmidEGy0tEjSHvHa57NT9Y4x1PjPoZox5yDbI7Y35Z56Jwc_EbmySapMbaJDgVr9LDdMujpuPro2-BRjsqPnhLZJqAkxwVL6l7uHrdlSjpuN2NWVU0MXyf_NS3UDfd_886JR3BYdvgDn3k8Kk3RN35VjMJVPUuGlk56qIN2P2R7FGJT-fgYZvS1DNwJGez3atkUsSmPDvrVdxVIjxWMWP0taVNgxV0a
        - kind: start_time bookmark
          row_index: 359
          has_previous: true
          token: BC65y8gXxnKk_Lb7132RAvmLUjGQ7Cg0iAM6n2ow8iDoOMSO7jvtB0EQKJry9xOh_AeFf2XSNJylHFyJSDQt8MKefNoDCT13FxjpNv3PzJLtkxdELK-zNOKxpYFCPkAXkqRrMrop012uCMpOXtE_qbg4qFctjksp17o3sF4Q0lAlTY9SXcNCHFXhZFRi8uuBBmAO4vx2osZxkgIJRBkYjVXQgpIyLTuJjqP0-FxYDhy2Uo-4AT4lX6gDrdMnBDo_-0r12WLkaecooDPiCDwOBpR7pNFYfAjP4fkGvseSPJ6l-K2-uAtsnkDkHQNJRbqAMzbZZt5f4Y9y99yfX5xpulmEGcH3K6tyfcfxFpd60VwJDJj0u5qFiT_9f7jgceWixkFZHFqzmzSLeTW9R_iNij-S5N0KeJyNcDVqQ7qrrY9Icw8xRl-ocQvMBzRESyX9Qg
        - kind: start_time previous
          row_index: 355
          has_previous: true
          token: BC65NsRyEs8lQKCac3hsY6NUoA464jt2-iS555jvISdFK30riKp2hdjR0hCvReQoKcVhI-b_mUKRLVNbik01DxzNEIsvBat-uJ2XbKGLuq1msmJsCMjk2Nfuvy33vlHHlIlvjcrjBDdi_f6SsJssGPyBEFF3z6jvk28BUuab-U3xkFnTmYUwZChAGnFxhKZ5QqnhybBT7qKLd2iOStXdZTL1IlON3CNfqvni9vTRbJN1V_G6vEffGqsG4yySD-tY_7dl
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65ocHZodRIbwcneEhfqIOufti4zYmQTeGHAoa38xHfMEAsjW7zoN8jvc0mt6iKim258lvzJti9mIED78Q66OEutUMYqVLuk81oO_DNQduj_L4MWqQer-rSEOvXCYCsxxnqtb3M74apwKAjscCIfZ4AvqKpgAocylrCBsxOlmFy_U8csjRvzlKqkrU9c2-CmbnsBPCm2CG18BC-jUt8y0M9DpOxxaB3Z5tNje9FQZI3bnKzt3NmTZMcP3lfIOlztMB1s2YKH2bNGe5m_N7p7OU
        - kind: bookmark
          row_index: 148
          token: BC65Had5CDQTcC2RkhpUTWH_vbXXUnyXBTNB_bvtPAJ5o572gx97OfG2Fd8rSU3f2mN7Ux13iplrH6wT8FReMJ_ebF34apTsArX8Pn-GuO462DcesRvCc6amvOk6aQSkYxmsQg5CypiQw8N4QbstFZgqifl_mSSGPO9BhjhbA-s3K_maNd1iZUkpPpifvyPhz2Ga5ZPi9_DLVNBFFupgxEkEQqzK0-RYwjHC2qIY8rI4VaKGy0yvMjkaslInfkIHj0FBJtM-wsSA5E6Ra1III_f-KBsEsnYZjul66_Vo6tUvBCIrxeaYWCPzDIcyDaXVyuhTBDOaVhDLz_HQD7vhF_rsjnGjEWsfjQ6g4jNONsTJCyswBg0p0_uWlz5epxMhfL5VtjEIK-fFxhLGcJz3zHQAbFp499iqrPP5uj_lH53JEk3nZaQ
        - kind: next
          row_index: 308
          token: BC65lzqAFkpixvfsT0wC4R56mepCHIMgWKpQz-7sFuATlHGUl1StF3BpuYNXlnERHgoN-RMDTWAp_3y63P-xav3KfqsAQBRSg-SutliXldFDKQF60F-NblKTu-d0qyzZebr4afdYMTFg1-Gbxh9Sd5I2LdmaH6_MLijB3FiR6IjuN0uPlPYW8Fk-tnn9F_SIRlNtjoasZzLJzoe6CXcyJzPS02bn-Ac04olEpxUHYgswlAGWfEdqhAruZnKlGZWGS0sQFz3J2z-Nhi1HwsURT5Jx
        - kind: start_time bookmark
          row_index: 11
          has_previous: true
          token: BC6589UtAaEjqhNba21qU6wLM4U2hSx8Y4EEfAx7-hz4G8M3Htuyt0EE4sKUD6nRpp3O3bFB58unitFkfwBspK4L4hJhLmxyo4dv63thWzJf0swa1TVpojlvibn1p4Oi7Lq2J8PNljY5ZkDoaGJ_kAbea-Np53wGrJCakbRK78CqnEO1lZiY8lPiEqFikYxQwLZjW_f1g78tJ5DEUD9SZlRxu2ajPXpPw4VZquA_6NfDuxQwxWbIrov2TjBGh2RQHH0ErvIcXw5ce92fF-tjfTdd0F-BH6mLyWGwcUq6a9syuTnPQxilL0WD6CONFcvLUga255xdL9FH9NaPRIFqfWmiz2DXRmfOY61SFUDt61HPa9YCzaOdzfDcsIXO-ycuKYdx3dFWj96nMJInQ9ILZpYjSXzLyH3v7xA
        - kind: start_time previous
          row_index: 7
          has_previous: true
          token: BC65ZgRPZvJgZeJ6WbPZJgb8nSMU6xLaoILNyh0X8kRWSh4JM4jqJZ9sEiIwd_dABYBYXQ-2YqUZ5Sz8hxeUeb062TcPnQT8dJJ4JOAhJN1W-qaaicH03Yu3-N_vZYPgkY5xVeFTf7KGuQTSW6mLcD-YT2h_OCagv26PKBUU112xdzqYNz2Cjj7bJjGtBMCmPIDoLc320LZhZZ-eyPz6gpQllPsF9qdgHJ7UffHdSXibgnKBALKevy_AcnnQ86pGZw
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: BC65a5wlp-37BQW5j7OVU2QOot64dfP02EaYP7gYcyVRRG0n2O551qih0g_obA8fd_iGhYYvpFwK2ElPcDfBBbnmatMd1s0iXLQslg_2Ce7B7UWQXvS4bJfIejVm6boQLjtTnSOFPkzs90i_I6rE9GzvS-Th
        - kind: bookmark
          row_index: 2
          token: BC65T9Z9Rj9ergkvZ-UTvoB7jZdLTbbNKSrUSzwXJxxGR9oZER6SMPoOR94HAIQNXSebX-Z_2MEL2Yv8S1fzrXJ6cGXjwR4lxyAhDnYpzYeQ5FfvMzzpMENHatARX8dfWh3FiqfO3yF-vKue-Ud8MLm75HeG2g4MufQztpy_TDXvQ5za7MpJk2cuF7ASvvCo4pc2ylgH7RBMHftydOfufryFd42snIx94a292yZXu2TX39U9lw
        - kind: next
          row_index: 5
          token: BC65hophQVqoB3qKYM8gVG2qyVZliwA09tci25rSs7a4qLkr4a7nBuPjz2AmoALsceuCbUG2KZWWwdBNV-vVVInCe1T4scB80M3i2KnashHJJGWb3fItGbFdsayltvwL6OcjA10SkU8B2XnTEHQuXUsI
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7h1lhtjmjIe-F03y-OtY8zhmheMA
      tokens:
        - kind: next
          row_index: 4
          token: BC65KF9Ou5PhwTbyQYplNvVvZ2w_fPn2flNVyRHY4duemigHBmyhLMAq-0zu6_NSBKXrGYxTkqrjmkuO_86rEpUvC4qqv7h2YT1v31-yiNRAzThEZ8FKxQ6M0-q_8l8lFZgh2MIR2y5hMC3Opew4jXxQY0mQe1HCdxKDd8V4c_FobJLN60PPoit6s_a9yh87xbwQR8NkAIOWS7_R_MIDSpxpAlUqj1W8qu5fFFq6QwxIGx09SK6sH-wcPF_s7vo
        - kind: bookmark
          row_index: 5
          token: BC65U7B05QZF5hJ36wO4S37Tji_9TDbOAvdUaUtiwarbrnV5HNDeuJ7fmtLWz3u6PAOkpq3rLSmQs8wHDIoWhGWjmOZ25ftg4mQvwuhC8roZmBCqWmWhRkGl-SLHBzpomEviucq8ZzP-vXltqZaI7TWf5PvSit0KHUZ2MiK3bjpOvelwH4QI8RRiysuXNdpzyiLJXfC-20UGDBOTMG_AOdYT96uiT6jCV3oEKqDFVAPRCv1I64Xprr1bhW-YClcGr1c06TRMotY261Fj_Adzyn2yLzFw7EHRXFi1wFpHXgE8tQMlUN3OQW-ofvBGuZpIkx3QTrFpm9ivwJZIBrxnfD64uEfVhJywjudXx5908fpfZMX4Pw
        - kind: next
          row_index: 11
          token: BC65c-yGabmdYzBD66rD8Y6Q5hS40LGgxgEe-b2psMCD-5jDKHUfXTeV8i2pkBHGDByH4f_LTxyyFVWeY5kZ86W14t4erHbQDaLw084AIZb3E60iLEuZ7o_VtU7SmicAfFjOT6ODHc3JVC0Ucjkhw68p7x_Z1QlyU02mCDJHmCZSup37IBkYOQqja7iwW3rb1slQWiK1SajF-vczNLF0nX0PHrCTBr6N_WpYn-l8Ijq-aavWDWgRzrFq
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: BC657ehcjeDkBsBZd3df2bRL6hzjLQqeb9XQMO2EG0_J6Un6W4KO3fnLq7N3Jg2nTruxYqhdb1hfm309T0qd6pI8wVI_dHS71MTglGpJRad7YCqxBc6KytqM7onEQBWbhKOgNlmm6nAZq5P1xHz7MyUIb-AYBQW-tzZAmqm6XV9QdXJCV_cgnZWuPNo8Pwj7hRuHDAs_AUJYDBajPJZ8SNyr1tlpxOVJC3W5g-_tFXceCsGd3sugq7AUmYXCKwRxYN8JWxVFLIHmUk9gdQnb2A
        - kind: bookmark
          row_index: 5
          token: BC65_VGThDS-CdzgKoqPrLBCEu85XfM0mQ0kzQTRZN6HKT2hq6nn8wZ8np_BDOLUOKA4y1yoCD43D8WhridS8GgJFwqCKRJxaXW4O5XPn7pi0SQsGUJvmrEMkcxb9HfKGlOD7QEB7LIsFKtap57yg4j9WKdmFGGGW0FEHlfrZ8Lw023RxoiShQqmS_x9CCe5jL4SoHhB_r4irsafdtjVO8lNlGB0wpyHvA1yWPaGr5ZJmq5pDJq65pcujp7Dsk6pnDkhSTIKb55Ol8_FwaVwhCUsGnCZNREGCEbQbFrDkrzGWw50zSw8N5Gq7VdkIirj3k0U-AvVu9Y6E-7I8nwmBcnuJcnbCH-cACTXWyhzc2URLYYHnJI9Ktzs0Ytbc2IF45m4dJiy7yijL8e4hnPBAudG-v_ocQi7o8q5RpCfkgupwS4SB-vw3id4sn5P-g
        - kind: next
          row_index: 11
          token: BC65Bfxvdl-LkjurG6qiNZCmPbU94XzGFsk4eaCkdkAAT2AdTfWVGS2HLwp3XVaAOZkpBHEwBE395eVHzpTdy0aTEnQS4ESciEhEzWfzkcGPS8NpFTCzKVYlMyRCyiiDzRVloM6We1lbB6pk9ZhSqDqWWingCmUHJFebEn5gCA_F8sIgCkm5SPpvXq_gvPciaIw2KMyRE22EXTty_cMrpuLwc6ZxNe6yjz5eSXr5ylsmy58DwGQq54435CVnzYDHwoaxFn26wEBYRdXUE-_AEgyxYqU
        - kind: start_time bookmark
          row_index: 13
          has_previous: true
          token: BC65JlhEs26xwoh0IA77a3_aBCwtQcAPFXYo_79_6qbOSRg89fUSUgGVQeUAi6dsOjWWEAevwXYvL_7M6MvAMQQKSCDPvGpJlsB-7IGzsebbPBgF5jEqwPsiZ5woXq0vkP8K_nw8GacvseMKAkWV-olG9xSgL92MhGspvar9xXHMeOQirAl-Yohev0_36d38SkJJPQ3P9QSQaEAqnFT808vmuO_okZKu2OCBowzEuSLgTb2GWdgdBq0mNdv6_PaIPS7QQ9LxTgqvtLB9BEVDZQ7l9DF5yph01LAdxIhr6_PEVhbtbUSi6EqaFGDu552yeoMi0gkG8Iox_fivf6Nw-iAae0lxh1Z0dF8HHZuyz2gBZDAZAogr7FlmwBkCjlWHHDs5CamaT576npflYbFk43s
        - kind: start_time previous
          row_index: 9
          has_previous: true
          token: BC65Cg13LP9U3aDR5dF1bzT3iNT2MVq1B7LuchbN6UKwhuqZKSUFdpe-CMaCOXPQUUz74DkJ6rQED4GBZzW2gTXcdJ5Yv0JSuScQlmsdzacOk9fCDtnXcSaBOOtEcDmX2CIYpenhdb-Ks6uaoF0wuPHX_-RyziqJeHK-9Z4g2FIr4KRDSvOl_dCd6UIJAyvq8rKlggptJLHhu0powiAF_f5xVXRBfNJuewNPXwNNOrXJaC1ki4C-jXHwsO3pcZFu
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65J8Z8a3pILIAQ02Oct9wSANLiHszuDs0SY-tC8MylUNBgubijFBGGw25bkZ5iOXM9ciAkepGROmrW8eSYthAz3lmnX3kKMWpRIfCmocwBUsW6pcEk2-iaGJ5VHRJqFBrUUzmKeAeFCA6LPIZdiK3s_0GsiLjiY5u7ST2BhNcZmzTRjRYhhA9DXSgMKCO_GS9rtIkkx6BUnr4TE_J2_S2WLADtv2Gq2YZI_ZJdu9R-ByiZHdqCU5_xaZtVpI2f_CWDMCaEjrbH51c_N4bdZpk6
        - kind: bookmark
          row_index: 5
          token: BC65vNE9boVNBNCmTS4WXRGj-evgz3irE2eqP9xevgzhpKR2wvMPnFNnFI9kjctBLAFOskkA_3uB2rHSgk6PKzdL3fO7-fHbqCZu6q4Xr7iGhOY_Q-VdyYRPF9vBdJ2seUMXrH_1pj-YvS4TTkDVwAWrLcRgfCBreQOAqvuqh5U3qOLT6tyCU8AZTL7VhOcJMIU1-GhIMZFu9POe8LPIENRT0Y4e248ONh02Q7Fppu6VV9JzxlY3dj7UxAekit9IXrkBpGHI-dgABxgaUJP4O1v3nJf1WLnP953DdxF3J0vA5wR6rgoRltGuetu3bQ_Sou3YG1cIUlQXrIjcGQpdDi5nn-loYXtCr4zqrKFmHZXx0dvHgV2ep44Qw5mOny4P9NOTI0svb7FTFQg9mE9wFdP1fTr3sNJJjJGib4fWlFre7w
        - kind: next
          row_index: 11
          token: BC658LrBXKQXuGK4TUZ3Nrw6plort8WWaM5GgMCKcLttkCGT-TQ8AiV70J7k-LAnuUZqNU6C3zDrKoQlgD_HvcdV3tD2F1cHk0wxqNm2aHIQjIUCud3Z9yf4VpoXP3tZbZiQa9H4XteHkRT8HdqZZJqn4raU-On9gW3nNX--kTzQK5thUrwfmZFF1krZCmexjCsde8abH8xdl6RQCwJ8pR5u3SSyAaIc9LmuX5ApTinWQB-S3AJLgY6EUUo
        - kind: start_time bookmark
          row_index: 1
          has_previous: true
          token: BC65qgZMjVLpI_3uBr_vZmvHH2y9fKMsvoLoImEnRJt7nC8618RbLqRnAMTfL88AIXJUel35sxyIUeIQ1rpG1W5np96Ntb3QFKdRMdq6yk2HLFvG9VWFsqkTaFthUzJ5dBepGoK_-UbhqZuvsDZbv3Z4EwEYgkPAAiFFAEeyffMwDaGw4pIZlfazJ3aSnmeIEtqaTYeL2A51i6Jal4CdBmEH83HFWdvg9PZQtOeEqd8oGaNN_9RvzYtRheBwLbUgXHbpJz_FvbM6VqjIEd-L-mgOH2Haj37h-2AD0Tq2GiRfHDSdS6wtahqqIOqA946e5sG5E3-EDXoV75Y4EtO3eMzLxJhNC28KFWR7B6ChUN8aHBtNq-RN-RiEuY4bwRjw-NEfgn8wL0bs_FV8QW80yYw7qaVcEMPBPvwjsxGHfUpa6NbI
        - kind: start_time previous
          row_index: 0
          token: BC65hJz8Mu6k0b7fEPLJ1XEgmgNlYD8dNv-ebbRrRvD3b0wW0NFROzliHItzHqD4luPE9iK4oEFqARV7a930qaYR_HWS2sVmkFRv6DDdCi9CTqg9uq7N9rKK4sfx0zJVvFhIBUohYCZ1caWoHcJP5eOGVSW9x_8L8FgOtN4jTzwpFUhKQF9i-e5Hqs0EVHZKLRl2VtHoiKZWFXNku668xXcJtn4biSDEeFNNQFJa23a15jxHCEMyAOWlThN8nItqGA
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC656TmmBQkPA65FwjYQYP-1N0s_gat5-_wHmUgWBqjQTXvrjcADVIhlzVg4v93b3zahBUtvgX4bRrkgsR6op1rcIXRvlclisOZJrQbwgkhQ3eOn1dZ42CalWy3tbnAqLh_CzIvgF8mTMcmN4uLvtnArBhksNkQSIs3Mb2e1KzPuwvUM
        - kind: bookmark
          row_index: 64
          has_previous: true
          token: BC65O793xYqRRz5pgwaqGhbmKYz0u78hR-EwHKhM4ExLvzAZF1UuhHGoosA9esc6e3OmJOkNmb-iTjx6Ukml5aQBrhujdxGG8JNHUP8cFEb2K-bUZ_fdDYVvT5Bg7jxqJVOJ6LYynHvV1U2DWdpLTFxo0W-dwCp71Uau7z3vybcmmqpC_9vcpVntcMXPecoAN_w_RMDLGvvqlfdwXHRD-Z82J2GIb4GZo7zOfrc3nsW0g-I4heAQSyGiQWUMjRH7gt_yvw
        - kind: previous
          row_index: 60
          has_previous: true
          token: BC65FjvDQMk0vPwbKGNukvyroTV2b5Tk95_p5xrJD6T6Jqya62Sv7Jo_A1UP65_F6dT3Tt2g91INGp01D3505YDs6bbSGPy_oYRKodHBh-TGQ-LUBRcbRXQYRa5HLK93ADPSDeTaIUN5hetyyZ0J_QvYi0KNXGNcPyo7
        - kind: next
          row_index: 134
          has_previous: true
          token: BC65NyRm4SiZRJhBw2cWbHTNfeeNDrm6R3htC43sQjN08WAxe03neW7qgsyXiTSWGL9zk6K0FmmXEKASUaL8eLwTMtl0K2avWYY_4aPs3CCFkODJ7cA4qA8DGRo5hp8BHw8dkt7sdnwwxSDuZtfuT47Ug0E6ieBbxw9fRsi5U5PU
        - kind: start_time bookmark
          row_index: 46
          has_previous: true
          token: BC65lQIOxG75CWMkTcvFmjOK_JtBEriTl5Hy3RZdKGNkQL6F8vIqfomHln9IlxrOsYHSBkpUb-mLdFICF4s_p9gFVT04nr8PjUZoFjpNsdd2650TByBxBG1Bae7eA-xPrEOlKl8SKru2qTZr_5l8bGJrMiXpbPufk-IsvocVwbCkCrAu8Q_G6pHhVCSNOh-sEdBQhiB7c6e4Uk7RLsLlL_XE99MThXwrBc7dgDWn8_WRDL4dH0QiWZ6HWY6Dob4GxFCyZg
        - kind: start_time previous
          row_index: 42
          has_previous: true
          token: BC65-rVeWIiJwG8ChMP6fimyapea02qaiOkfMuBhQDp-sonJvtniixGbWmuFJKhH8H2OFpc4DPmjYC7Ve41oWVCUEsHBkwVRR7kYouo6rmnj9OoJtezT1YbQOMt3q0Em5WEqOETB1umTFxGTLWtFSg3dGwkXnkj5Sn9qTmI
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnz3cUXJ4sXqfyJm0tzOZCcWACewoQDj3Pu6Nb5-6FSCXGoD6j7W3xXKmdcc7TcScwYqAF_0JwZlc81cjnCG7kJB_SoJtCkPPQuXJQm1OSwB0QXPele2GyC4N_Z5a85ayJxtff32Qblfy17xzJk4YhIpKVJ2HnJchSATFcHSdXlVAlZ1zUVgumRIqxxRbMcPw1vuZxgecwaLryBmX8Bxh9IQrR5_gGUU2KvwiVHm6Y4ISxH7HfmTR6ABLwmGC3EbNGhBDYIsWlECU0nPcgDAnnuHyIjsuaAPbhRnS-zI0RuBM-mU-ADuWR530ia6k1MVag2ybiekx90p_9k5X9qypxZEFHpcs3WYn7Dj1x-7Iy5eVnwUcNwFSkltBiDa4GOyRj6pbL_A33zXgoN3i97U_EkTxCoid4aTNwFfJxzENuFlO--DdZMR3Kpi-7RiDEwsCgoHUZqRHYQTVyaJR7MVVSqAIptFYndlccp3HCPlfkJ89e30DJFtfB9UTIn9b7eHCXu0pQj5jLAALlLZenI16p2JYYO8S3uil4pjnCMV3BFAMJZWJ_Idv746W2CiwZ_-5lFdenJRqoK7TNRjsYtO5rOhaWLx9X5NdS2mGO9oGJ947UzpTwFItKlhW9yb3pewN78qyTSeJxvi2hzZ8PQxtPsw7d3EQrkckx-IoqKOECmS8r8Bh1z4EIhF7ewC3FCwDX9fX4mD5TcWyIxAj_gqD7mBAPDvZKPRXm3xL1KdKGFmLgibO-BplH3cNt34zIM3PZ7Blx1SiB_xSwzXTfzXzHwgNu4Cu-8wrbU5t3EgsA7oNpgznzinlRUog37fO0QNXmEhG--kZB4o2T0K9xCNQSsXbhk8ee7yqqGKIapk64wuypQfVKw3MqY2MB2uv3u_RzdZgeJQlHoFNZHOtewcxHgL_RLH1H76kxY27oL_4njaYLoKLrcGF0fzmC8ycM1V66iSdvfq4FG0UlVOswIU8cS0ImGBMNCo0xb8NRCEosq6FGdrtK0ccvX2oYxXhSf_kxieLvMkNKbs1
      tokens:
        - kind: next
          row_index: 4
          token: BC65QcUMJHQkhxAwHUNfb6xwRDaoeOjS1ZP9hSmm0e5cejjGhp9SH3zW2B-Imn2olek0Taahnl44h3D8H8813zF2ftieA6EpmsErUy3kdhcYY2H-ADtMs5Xv-FVjejUQnnDQ7YLOTfVmRorNmfQtQSwyeN3cb69j_yeqjGoSE5ZW2l5n5gQi5Ep-fVGA9TCToFYiw2-DLkXg_h8dPRdh5QOghjVlVRq_f4PwJYfojgNaIHlpLN-EVSlPWBr3YPSp
        - kind: bookmark
          row_index: 210
          token: BC65kwhzEzgkke7FZLeLUb3Fzm4ZCz5IbTQrYRf2UDc_pl4x9tXfbWMdv553TDOUgdle6C-gA4SwYpZBOCmJBtJjv3UfcmjQdnoMQdwj9zmeYdbo_67Ca0nDL7Jgzut7QEuMp4hXP932qSP1zVEvUxMr-BDQnWIrJ70MADB6MX0F9lXLCr5NZKNjmFTNI_edIeYeFUp1CCwoYZB2FwmUNIhNVTuhsCc8ThCL67IPPD46sViWUTV0BhHWIqj7rOX1QvxYLpjo9khtmpoSUZV0RhsyrOV7hcLMrg3fRoc6xlUsascSa7ExT6_jBX12YTI7Cmrb29XGk8wT0bJHMEIrdDS_VTXFJ_YugLnZHVEPRSpjpr2FeV_cwcY-PkkOuxGTVfoDNcqPVQnYKpBGso0-aeS4D1AdtDBVOH4jNiqOV23P7kUUKPzNIpIm
        - kind: next
          row_index: 439
          token: BC65aF4c2YiBVJRRt0av_DphUHBYYDQMFEXVoodOFreJrui8PwsgOsZdcsRHVFF94rHNXHPiKFmhFDk0sD1DlJN4rikGZdxsyPzDHluS9X6o8JlhXzQlvB7s2aetsRklVkdKNA6wVvpxp7adSHT_WRGiHrbwx_1UHbjga5DJdeSg3-hSmW9U8TJ5qKWcPpxNFcIf8jtaVKPj_xm2ma-WFQD-d3tEpz1lxqYQARRzZJ6h5UYYfigNrGqiLzUN7V72uvdn8DsY8l0q2ll89Kzg-Xq88fbb5UBS5ihxtrw0Y1FiervhKdMW4UJO411Cg-IEHxs52d8UWYyvp6m55EB7DA
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65E6_UOCEkoscwnEgKxa_iclb95kP95AmEC8zN8AI-SbLJd80WYtxcgcQhnlGkN89S8dLa-E8kDRUAUCGQ392U5TPDAxa0Szfe914_T8n5b7inNkwB8NGgyR_b6O-kgOkVLc28uzplk8pQXsQkVUc-k-EugHsK6M49h6ESW22QD4xU52kaYhCM4CVz-4IHOuPQxruEy_fI7wfj5TfXihTx9ivBegf1d8EZKV2x5scsxtdekfSaI8XgPF-syJvAfmF2k0SgWw
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BC65geCcD-0E7xS9S3QglyhDBcFRjpS7V8g8TTcRA-7MjGI-cQj8hw-DfhHq8yz5ETNbXgjTzVoySpt7LnG74JVc3nGQbEp_Rjuqndpn8SJptYUeR2cWra7rzPsV2W0eInuPFLJPmYaybmc86hV5QBwMu-fvQ8PujpXYLGT2kgDEeIWDLtMcxPqO_UMfGm4KG-agCHHu3gruqXxta-8WzPLRGod5lJZCjS5ZL-QfGmKNFhPqjbF6t-NNPu09hl14-tl46bph9_dRJ50I63gvMt7ogpT-3h_szZtWlJKZ0Q9R2fhWJyD130tggUQvQcENHcjzuz1ZFGLo-hrtqerMtt8lGYJA1XEMIbg29AsV_QZvjVlNYxlueOnswo8hQwPFiQUb4bDeNEEvdNSiJQROYA4MhtvPr9M
        - kind: previous
          row_index: 206
          has_previous: true
          token: BC65jkOhD_Jymx1zLmRAFdLLVj7UNlE-n2ai01MUaGIr0JLUVSqXTGK71jUutQS0rd0ixcNuFWt2sVENZcxNDKkZm88Vtf6ckp4ZwniyxHnf6oN9n2UR9zGspXj4d5Ec8ZipFAIx1qih4elEsqh1xKfu4qhz542_DI9SjANutQ2RpoYPE1-N_cOwpWl1DeY7hM6llI8VkcM1MXxF-Esn2EgFiSlfsMqboig4kE91XN9jDugV97ZNXPykuEIDHJU
        - kind: next
          row_index: 439
          has_previous: true
          token: BC65TtFtWCxn-NZwEFIMooWOUjEaEFF65yZQjVebgSysZ_PBso-y90Xi-rowdc-ADhL1CHsT7lTCBZEqq6-IBjxjF0z55FWW8_IVoduBkZMZgcxPn-DfKXlJaD1DN0VBPQcjpkuPFviOPSXQbbEQu4hexBy9Ctn_gShYBmjZnWsReecopKsAKQYK3j_zGrXda2lS9_R8-IamIhsqTnlxqEEJoXxpi0An3m7yoOOvmPPN6HKkklm0SJwdeuqldbTmA4kQpao_coarcltVgp8SxCnGh_q9SKOazzDoNK8Or6EzFvsJmaup10DShbmEuoyufN5kuEsUdF19Pjv3QPvoZfkwehch
        - kind: start_time bookmark
          row_index: 354
          has_previous: true
          token: BC65bBcFy1LlM5hsS6duFTAj3SzckaWbuUEE09rcCZjGjPZ_ebZgJ7Flo2-7BWeqH0ITYxiQJW4lL1_Xe3x8TKEOZ6ZRartWEFOXXkqEqzp5O4jn8DvpkITmFUlWU2stMhwdNNfaZ3g-4NKo2-1ObvACYNGDHF_g1On8BKi6U-M0ijkD4uQyv_2Cn0NgN8BNf3yElaLrH40MGJISKCSHnc8j1XlQTe-PTB3uXrKF9OeU-RnyCimpPmPVrZV0tl6VtzTRQlp0bhIWwaFBRtxPwY3xRYXsh19xkXnixK-x0ezurzNdD1GGAWQ068k_YwcOPiwvblHxmXhnSTDqffH32LW-PX1VboZq212ky3WC2032rgynZjMrcKQCXMGEz6okW0UFBSez9Bpx3UOj9g
        - kind: start_time previous
          row_index: 350
          has_previous: true
          token: BC65anvL2Bl0CD6-lMMRdepKDIskgj9_kYXsCS18yKgCaXXb3HsY65MHkRcfa81eydLnjse8goTwK2gDopc9_qmEoW5nr3wBdwyARCSZXqVs6MRhwTu57bfFIdKv854QnxtZTFIttfNkI9ILHnqk7tkhudgG18gldIl_-0fSco0e9ycLGRTRI7u8r_yK_Mu29Ah4Jk1fOmkCn_ZRNkfkmCH_bKNaQuVXrBuirWDeRtiEtaVyEY3rFK4n-x6VHY-HGg
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65fvetnrgu9LMNI6oOzjOmlI4qL7E4l2CQ1MOw-DAo-XBs1mCyudo2NxRdh0uJ5NXA9GqBGWamaAXB3I3VWMw5QczvdGNvbl3S3ml6qCNin3vcVhHzkJ0jRjVczZOBSL7CAmI76WqBJU1VBjh-9N9aRk9hUiSO2973Ikn0ZHtp9dAkdM4VacN1V8FzvOACrvpBOYWdJBABgbMMIW8Qy7BIPLNClndABsGAj8Q_Pb18BxfKKjjhkz70BwWAUwaNIozS3A
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BC65JJ-MAJV-3Esip_AUbZeOC3xRqsnSI7m1e6VAXiP1NgK4KhakLETyazjqBw-jw0Ro9Iul4VzJJD-1jx5vbtUriI_IuBblxtivYbEGAxIHCEYSQZKUSnEih_wV5xlWSoKVYZjM0NbZw-89Agq-aYIrXo0iFIpCzZQO96fr6mw5ZMIPLPEbKDT6IlI8paXqNCgYE2lPIdTYjh_wpD9ff9oyomSbR28U8mrR2c3sG1nlfDiFlIiCoEfvuWK-6m3bur1rWaH0qPVNtt_Njsa9vNauzjd8xEjUGjiG3yz_LGUw8mFLWEVFqEJ3Potp6Se0q_Hg77kkNxU64X8nF2909l7c-hargQMyKy_ZWb7NdQRDezDdfpGgBQKXLSgnYk2NG3EXF3NR5aZUoZRHR0LHY-yaEnlEpkDrGWVhOUhIq9uIUGs8V2LCT2VS8hPu
        - kind: previous
          row_index: 206
          has_previous: true
          token: BC65mwPlvzY4P_gayjbpjTm7JRnLnauORwGCAo89DTSuOmm3TuR7nsJtrL2M_wKhfK70dv4Vo3SQW-hQlQje-4xS21RjAjhDSNIMjEZrB1W3YGD9xQl4J4RM0WlAizxFFishWQe2ELb2UvWBOjDLCvN4ohIpdyX0tCU6F3W5sqaCF8U4xUYEqXoJ2KcXumsdlbVAB1Bwi6EFdkYxYstZHqsNY9-QhgCrk9k8S9eUzasCyYrtRi4yWeyWwmoK6Ck
        - kind: next
          row_index: 439
          has_previous: true
          token: BC65NUFMFY6jgmoz3VnwAXo9T5h82Oklez-xuZ8uo4VUXO_xV2TIC-wofokP_ySrkvjGcBZK_qfzWAMXC2_j61NbqU4COSqZtj9cbM2Kp9f0wqaiV2_VYo1qFW_hc1oMaOqURkPdweSHuI1j3urFRDQ4OyV5VfJQcfVqFb8HJC6o4hHQV_uod0Dxnj2ysAfIiHxN1p1CDKUDBQdXyRjPi76RnVQvZR51JcK_h630Dmdk1g04DIRYUu6SV1d2JN9t
        - kind: start_time bookmark
          row_index: 173
          has_previous: true
          token: BC65gbY_d0SVIUdFdk64xFmG5sSjF8Qi2CPsw4dtRgSSfWGfzJh_Wal5B2OT4xLHor47xyp_Afk782cjX36K60mS393wpI7pO3y26KpNJ-pWKAq4i7JVUCXoioYGkg_diYTSVIm0qp6SULttcIVHbRSwrhd47TcJeOq2tRaTzVVbWCe4NaL-8fZDCLKx6m49n4ntjIJoouPTr3iLE0XSPqqZ2dy6Hygu9hWmhV2_zj_18U1OG3mUyAEb-29VgNQvKBnnBhCm92gvkPUzr9H--EZiyYNzxXfyDeUC3OoaKFkr0-qlF7wwXmETcAo-YuU7Jw0P2r1PJtRU04_SOjP_TGq-I_tHLtCQfvUn0AuF5vFW7GFtkz0d8m1PXaeQeJxRv6JqFxmHkRhPzNMcU_M
        - kind: start_time previous
          row_index: 169
          has_previous: true
          token: BC65y4KmBacg0h3dJ6AxBC-w0gFXxIDqYjJ7_mAKgc3lrNJbSFKVxLnpggymjydmhJHiG5giSycm9UvBxf40nBldLb8gIH_LD_xi0C5loMcIALOpGRwkBhCWBOZg07W_0hlLPXLYWT9o7Lfblb1aC-7IZtnnAPH7TfwlXFfkUT-Y2dGYgH0rPU7P2Vv6Wh2V6ybARfdE2iNGNtP2wqJORi3Mt5QCei6qxV27JYrlP5efzICX0skJmHBmxhDMEtk
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: BC65H46d7Nf30onUwxhlhtH3W6br00-l0_JSksXJNd3oJmYsqWU6ujhoS70ys4ApYS6MDYXFCZD_1RgPsQw_2fQS9xyRDk0DMelCb9XagzlQdUlVIAL2lD3p8fG3sNuSaacxjX1iA3AV35Jb_g
        - kind: bookmark
          row_index: 56
          token: BC65q1s7RSMJtUNj3QNR4MUDdfheeuBzZigUnV9MRxMZSqSJQTJ79f9CjhYPWeGkribiVfKcC4pv5rdSqAT_bgld9ZNJpvtnlIcdambpgWWIQxOkOTe9iOpIzLK_AmqXlkF-0PeiRb-Fdtd4ux-OThDWliSY2udMLemHo0vKPP_3bGtVdG4v4bLm3H_ExhuFmeYS75Afg5xe2qeRLFAlOVnflhxP8gZU
        - kind: next
          row_index: 118
          token: BC65ODl_Jr0UDQqrpJ6qRQn5XvUr6JP9UmbEDUcMa26lmbSQPAT5Y09HJ6KbjLrx-JS1wmX46uAQHEJu11-UDbnRwt_NzZLdI7ywlII2XgLTuTbhKbz0TuJoMq1Tn4rM8GsiATNZctHpKU881hKKvvkjLJpSdM-6nr7E3EYrZXTEcD3--c5nLLUMe89KROf7SAllLsiksDnqqsCGs5xuLZ1cjery
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0zVxEgmTLFvgvshbXKfXwa-CzYhHR5wkdFSixy3WPGo3gj7OcobLe3rAA776fagZbQutdJkThCzKpKWnYOaUqJDjd1V_ffmMPu5mswL2RnJV6tRwaffcc4NAcwY-hVJH_nPj-jRMWblBJ2t4khi33iB8o9quzqCUcl7WORycAdQPO4hvWUAs0w44iI9DaQbfSno8VCY3W5lQreGfXhlwifO-nvcp735brTPEVIyWc77Izn_nIgECXgHvn_oJL1SgwKAjTsUDJ7EzzE9GAfO6gwCBEhuEJYoV4spJcauh7_73fyEmu5-6BXW_Ia2YFctexBAQ46YDkiivB1-205MrbIaBE3HhJwiNj0D381Bhi5e8TYJuMAeb83VhZh70-hJD_x-9beH5sd9jiNM0rR0xxdBiXOSQkRs_iqD-Az9DljMY-fU-WqaqrE9veIp3ytAKiTJYPWstsPpJZ4ZOJaN8WxcB-pl2a2h7-eHTY4zGI913cfvvZBKRXKMIn7mm3J7gvbm4JwzcFfDGhbjr8eV9mDbxLbRmJ3DWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVEaVTC1viVhsaiRiB4WjiKwX2iJY_3d6oH9mNZHgev5sdYSUrc-HYZAk0GBJ9G28b7vFCzqh5QMbLvs-QxwnfeQmUcsOIRCSK_cwWlLDiMcAQkNnDErW5_ztkLjwsK4c1B5J5bezhFrLLpgQjF94FOF_XpUAf4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: BC65LbDdvpQ9xlQSuZ-ayaBeGUmYVYcDJCQIhcNNxNacepfGF5qFRgh8IO2MXc4DFOlX6-URQLyp-kPR7rzA1u6JI5ODzPdmQx8oupW6P3d1mS4jLBcLke0msEnesLjai1-OUowI4IQu3FnFPx4aKauNJlmT4V0IRe5hpHG-CsRuf4FeYKcdOnJwyJgyeSCsln2rGPmsOLl4ca87pMMchV0wUHTKxp88mVb6Bcrw6HWBl43ioY1jNyq4EntPe9vAI75slfp9ZONl758
        - kind: bookmark
          row_index: 150
          token: BC6537XQ7wvHJ-QzFnSc8W8spgJV-VYsjySffX_g86UJQ_zM-StI6rRo8d0LLdx_xFZWUlsHL4BiGLFtM6qlkaXKruFU4qs1gRXwPqetbc_eVV3guvaDaFycDp7A0QnVjl4kxFiHhIYqTs60sVa5I715OVPkeDFqcYukkZ8lcdrjLV2U7TLoXqy-u3LOJrvLR2vPGmdTjopRbXDIUStoJbziR-A1ItlJq5YkRtj17rAKWSDrWO8O4JMlFkx91plldbRQAd_FA5wLPaNXKfclcPvgRoxQ6Y51cXk-wGAFknX7OKLGUOIhtY7wAHHwHo6ztaWG6F5IDNPBVwMq9A6k3b7wjGJYzOPwgTgJrD4yAkyI
        - kind: next
          row_index: 313
          token: BC65QxhZvswbpguUF5ut3qKhTwUUvwDCPYRUVlIFiw8YpeySPIcNYoJnWDgzRKyJMMBU2wNRH7wsIIrd9MXMohdoT9b1P-QHJZ2WkCFS7j7GZ4MmQpEfvM4oHVwdfiduSCh1Hp_alNne8MzQZD8uieeX_CU0NMbjomWnyjNYEc8wc1AkJQ8Tp9gsLMR3M7jqzI3UzHotAV65XUwL5esZyzkYIIYJqvyXS-mLL_S4P6MvC9SMDEGdBfzmWDNPbAm0nKkiGWdhDw34m83dD1cp9YdcXpO0vuSQbFKfpY3YcX8-r8wlD1eHNH_65n_vD0SsuqWJ0FRxSZreXWZFwpKCU0B8_Jd7c1gVd8pu4Q
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65DO5D7_TUvgnEF23sHuUvVBZnyzgtuDyGRLu5b6Z3XONyZoH2SuUZWI9pzEbo2qfTL_vg7CFJbqLDd2XIKqWma9YmKr_GZ37rRr3pkClYpXO9LgvK13JVBIRofqhZjdrMOf-IoXWMq-EW-XBq0qlYrGfrQJIx3huCSqrjL8HHivSJFRtUzAQKdPn13NrRIZYb30j60YXO_mFK_RspL-KOxpFNKKDUapDT9RuEGOPFa23tugt8vH51orPTh4LlX1ZtXkDB0t2upQYna_6GhRs24Q
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BC65nraOSi9Y7tdl2kQANmBgBxZ62CbBZBSYIpwtCOZ0LG0K22BgbqcZubK53wzoZa6intrF757i18owijaTzxgnVPU-Bt0y---cWzrg9WDN2RwO3IwoSj9OvSaeQK-aX-yjrmMhDXlf18ReQZAtxx4pODFV5gKNizfi0dvdoGY-efhwh3M1srfN_ZYxrGmUg6XSibAAkANp8R7m_oBEsoFUJIkc3yTShqhulGjEqhomczg1VVcNzhlouU-YbnkYdgjMqdIxPg6cmQopSa9wZlWhUlnV6YYXJp3sceUl0Z28-krDPFcTYaUi3B-SeENNw7G_esFIMKYYgGm_X3SiFKpLpeOpn4XuzQuu_v_O8ST2sTtxsKJLqV0KbR4-zBFCBWqrek0o4lVV1tV8Nr7z79OkZWoyup7cIwLW
        - kind: previous
          row_index: 146
          has_previous: true
          token: BC65x_DkspRXXI9uv_NEgNvUwB9tCJp-nxXflNFOLfnDKfHAFdm0u2KWTGC0x75te01Y6f8Xzhygo0oQ_Y7MiTke1bBf-19kZrTZHu-iEP4fPOuPbYIi2yIfCbrvq5XJ2Jip7Xm1AMynMvHg0-pIhRlxhl7zPloN5ByIY7XhqbYsCG0Xu31epppqTzdmXMA51tvhB-xM3ZQ05Mhr_8Z1zoz53LnASrKEsZaK26NYe54IQKbdp-wIwhrnzoxO7fPzDgjngP2Q1Tbwuw
        - kind: next
          row_index: 313
          has_previous: true
          token: BC65bYlZsjgyo_PxDrINeiONeo4iCi5X_wrKpIUC26ajboHGszADp3DQwtT8ITmL7AvFLU09HWZpa-Dxy6IH8MKODJBhk3yNom-k-ztdnSwV5AGgvzfr4n5vcUBIP2e-h04jsoFTFlvf4jXT3PjXtfK0CzM63TneGeU7fLG4UhRHSjOMu_GeKVyD6qIQgiPqTE0BcElyML-h6uDeIZoI9GZF0kM6-JGoJilc8PPH-j4KBX6B1bolqC2pJykcnNEi16brijYW5txqQ0qZaBCPQY_KEz3JHnwhIwih34eEoYdmWio2246QuSaGaYGeFAvlWzsAkMv8icgEdf-cNuA
        - kind: start_time bookmark
          row_index: 253
          has_previous: true
          token: BC65_CfMWfzbaB1Mc9AEd7_T4mcO24gOqLMH5tGCbOZcjAB5J12N8_SOVJ52xobOzbu3RhiPV-q3TguPP3cHAc7wbCbTwFU3lOXisfpUc9OFjf5tWW9e-pHe7J3_oX9O9AAARLK01-HZTBtcXW613CKm2yu2WE2qL8BuvvPxsZdbdhESWtarC8DaTKzc8fgaqD9-aSMI2Wp_CYWGbPAvQYrw8vK2AlQl3X_qGo15QQQP2DAfL8IEE3AKLdLW_K17jimzUY7UFWZvpHmLhX2I_6ZYillTP_urIizoejLw0qHh6EWuJdbjLOSBqY5REiysnmKEdrpcIZDcmG3QbdfthJR4rwUFdvl98DXzX2YwVGPOyaSzjOC7cAdNViPeFzk_AD3uxT87cl9zWr4d4kpKtbWt44nlvlkQEVGtXwE
        - kind: start_time previous
          row_index: 249
          has_previous: true
          token: BC65AhcOIoZL49h7n7GT0sKQuZTubpVRpsUKbzfcBvJHPmtizX8N6Ib_kN8YdrqEoHVrsxVq58Wp1zpmV5feLzRT1HBLnVtXEb5BSq0b8Pp5t4QG01vR5oAb-xQxT3b5YeUu-bNzJ8CdFzXh_jXtfopyaYskxuBRKmrmW_YoSHKpUNXIQlG8AdrwiEqVoCRl_bYc2_VtUBD6I7x1BOVSVERLrB-YCCUv4qdhRk9cLxeHhYjmn56Kg3btWGVOJGBrpaDhyEj_5YtdFViK
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65HshBmOrPg4fMy54s96Diw54_pEAPQvOqU4Mjcj9llAhX-ARsiIbCfM7U_DnPwEODr0Sdg3tq-TmtSiKrWJ_wU8pzHHESyro6juYvYqTxdEYUwiuYS9Sw2Tmgr59IlTxwGfqabrZKsfPHFhr1mWuhVhBWkX3rCo184jk07D_287kFivc6gy_aR-30JVov5cVpzwOpx-GchAuu5IqRc2IgsxBkg_OKKBXs0uenR-d0_uQf8JhHwxkyYRkQzZhS_nAkuxmcYJgAhMZN9IwU
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BC65jgHPVo80TEkqOWqHHtDJw0LHj5ye8eLJM_O1-jvgqrW6RS1KXdPoODRfqpNjSqUzFQovJ-clapFLVRVUHkczximl6Xi0HK1x4bzRcmRQknSwC_H_2iTuSp1EGTOjBa4h1Sya2w5JqKCUFRYoizoCScHthf6R-kWx9kEKyIWw7jG8c-hJq8_IBhfSKLs24S5Kb4ylEIJfPCaPhkfk1tEjJuI3T8c7Fj7szozjJHnf_lU6xIrdXpQ2Ns9mmAo5Ab5xWL4_WMAVfWFVksMcFywT0z8i9ITmqOdx2ac6sN4UEAqiz4vt5e7dqUUoOLNLv9-QMqbmDhLbw3eXZeQ6LVqR4Tn2TEaC_Uj_BJ7rr8mMEstU485u68FwxuyGz_hL3dgtbhafDmQCqEUJcL6CaJp59z042mpFaLt_WSs6mIMHODPUxPqaeu8y9TK6ERoN71GO8q-Q2JpGW1zEjukHxnfuS0c4EnnwAE6-iMHyxQ
        - kind: previous
          row_index: 146
          has_previous: true
          token: BC65KrOqk5Ol2XzQKHNWwZo5VK6Xj3mgJXG2etKJlkZDLXr0hQg1k_dgUWDobgnxmK8N3C5Pk_gwMZd5M1bQGi8aJPSmlQBNfX5HAvi2XVncxuR9j3VC6b_3xRe-g4Ix7-ovxzO3L-9DPkXX6_7dVVAhsLG8kXUNYCVPN_qdAB_W-uHDg7GZfZFLChrVtWuLRjQvQyNLEj5_tknaB6JtVFLIKQEsiqMThemVi6rNvz0x6oZi0ATUv5RQ7xn1aNn_gPgNUrHyKXTfOHuYbq8
        - kind: next
          row_index: 313
          has_previous: true
          token: BC65tGBYfQXucL8kjqVBsF7WtpHvCf7d_inkD3PbiGJyEukXkpliqUUtkLuL38gxvVvQ7SuQL5Zy4E6f5UYPfRplmilxTpng_elyEpU7C0LKuDnpxbBkFuI39deMsGfbb17Z3Kr4PrmfWgidTGhXsN16oDLY3HtKfzy3rxJaNUr1CC9NeM3vlfi283mxk1_4lzZrLxlz20_ouRNKHBKViBMCf-meetUmSgeTfR71QejlQeRwjJhyuJBeIGdBOlfnPvEHmrPGb6pUQJE
        - kind: start_time bookmark
          row_index: 123
          has_previous: true
          token: BC65qux6zaazsoVORFge2Nj0md0rWLar_RLcYTywZFGQzaDJE8mOMYJvk068QvHeAM4g1GDSblsCQhLDqArIfdOEyy0cGOKtjhY-Ml3VAImnxzAerc0yKN0DqAu1ZFk6hmr5kH4oF5lAQHIlkxxRIqyMm0Eby8g1l5y3Oxxek3HEq5-dih45uG6gCUaM5kfX4DaeZkDAWk3q4NJ0EEUx4_dK5aKC1Pvzi0sKSpcIMfhiyqerKvsCYmJsiMnP-Y6qTO9cmp2AJ9khQoJ0Rocx8mVWTs388racndZ7fKBVQ9DBGIRuVruZbEsXgfFlRQKs-0hR3RU5NavNDv01O7NVsrjql9M5Ro4RlB6DZDhwyBUiAE-UdZGCeddxVUU7gfQEeDJ5DDwut2jGWu23adffk5QoebQGZ_Nw
        - kind: start_time previous
          row_index: 119
          has_previous: true
          token: BC65r00-wI6V5VJK1_mvKMeq0VDeQyZ9RzQ4epMC40ZC42aA2W4IqpeZd1SdqS_9167L6qmN4kkrdrpKsSPxAx-9SZLCxKaXSYEs1RKg9_KzghCd2b--F84R0octOmsKEIKYPlRtGePhgMX8-9j4aufHNC-DEqpORZDCTPB6NqICDjMnI5XQBGGjSNZDrxKLJ7aaFYfDcyx-myDMYlCtHbRybyFhjDAEO3mLPhvzMevYEXcgDZjRxzfm0YNtEk6sEdgtlr3f413mZw
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65hz4P8RRXIlGaiHbUKkzAibBk7PPxpqRXK0loKpN9eK-7pbJJZVwgl4MwmXGR_8e5hXtqblXkz0wiCDMEqyvOq-IJ1X2S6HsXyjb23fmfW6CXfs1iG2Gv1cPvUXX5I2dGtVJoLqB0zwvdJNcEEEuwdVyyT4b94kKVXGAyhuE
        - kind: bookmark
          row_index: 4
          has_previous: true
          token: BC65hEK6A9e6CeUvMQlpFSTBZH0A3j7cdrzCo5_LG_ZhZnpiS7NugSgDIgX4nckrmXr0lFf4fItqPQg8WXAYODkjk5kJdFliLentkm_-iGeM3DjRU3_dIB86sTLpa7j2skfTu3_ID_WzkotltZzhUg_hKilnze0mJcLL0EQrPhyCrhH4vJ_sSPqNEB8exhJ24fYpNPtmALSMuu1E77aPXa9wT0aqAR0fstsj8J2js9uB0sGpGr7RJqPXib1oCORQ73FQd79414Cup37But4rDt--MvckYmQeEeA
        - kind: previous
          row_index: 0
          token: BC6590Sepgky8ZMVjyR2psO2CQDYsVbUZ2nqwrwLBV0niEorFC8s7UyeTAxH08SbVr4hytmvi4eP0TXkGbf7gDWEKb7avDKnGOcOGiBELu9bifE152L9o90eX9CzTkTzowUCLFzkFaXA_KDccvG09a9J7XFsPxi8gOds5XQ
        - kind: next
          row_index: 10
          has_previous: true
          token: BC65N25vl0MOK6zoPk51zerU4-uPlKOXpvwepG8CBCHC96TtgpqXEaKCgeIBNVAvoHBGKrF9XRigBcjHl00TcYiyPXSJBG7QMwQPIJfbvDz3F3gxGsawNJjPOz-2PJ9rWaV4G056-wn2emY33PHrw9jdI18QkM6VrAyltz9IMAo
        - kind: start_time bookmark
          row_index: 12
          has_previous: true
          token: BC65JiMyrlRvTf8llM1LgU3IA-wYkMDCO5tXeiT8NBl5OnHT4ADxlz-BG76f8XoX9KBomQGK313MtUIaJMoWiR_Nt0KyHdsepMv2aQPHFvBbzWoXNo2DP3p_SaOMeQ5I-O4g2VnFPP4XQEhPeyGSenYtwCkSHuOHjx0PUAbi2-dqUcjJZLoRR1UI4eKFAOkv2Mj-9pj7TGJbeH0Ft7DvhWzH12q-2G94JNCpXqCpi5_PIg7OKQ
        - kind: start_time previous
          row_index: 8
          has_previous: true
          token: BC65KhGf6RGhkbu0md0zWcIEV36jtzh-7VgLTjYMVzsm60m9fBGrLB-gz6EMKh2bZ4QoJtiG6PLSAnPxJra0z7sYlYATHS3llUTkrS-zzAl6S5gMCeN0tJZRiE1NhRGK2Yk6jpsSOvEy7O4kts0u9KIbIaHWuZc3-dhMPQ
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThW22bpUvywCCl0NBMQYWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          token: BC65llD8d3y-XHLCt0Z07mnowFC3V3JIwcMdX998fj0iEXPRBziy6LzdVwgAuvzL7t2xrZ07DnA65pOw1IMi4J3h49uekg7_xNe_J0LNW6q-63K4S27LtgL-BjdDK5w2gq8IhbcTUXCWDmbjZt5nm2Tn0oif8k7l6FsJsPH6Rl5Lfh0Dix6MDu01JmMEmk90ChL2M3bmMv5ZGAfWKqWHt2E7qEmPcgjr2yBPrNbueSq5fdW4dAt5nKb57VlUsuaqHC7nELyW8nCrxV8ZnKYr1w
        - kind: bookmark
          row_index: 7
          token: BC65P_R77uJXLuiVkBEuv6MPbMihTxTp071HmeLW9seCikaf8MjKx7v67d-S_VeBF-TTg5UUC1yIl3A4C-EqVm9LshbtSmR9z_S4sFyDBwzi4mqL0HuqZJhAtsa3JkNJQAdCyXLolYn1bPwcfw4NAfaxHBhFXImyXQFwPl20tQsfhmpeD3M31dIZ_CeekkF8h9td6nldClRSp7Ev_N7tZWwBzsonazaIjkwJHxIbsfvmunP7aDjzlnkcru1gJZV7KUmwN3qqVTdU1WjScq1pLyvRg-AhxhwEqmybmyqd5_Q8RsH7U3gdBPp6zGn1itavMFRb78VcOZIxmra8QWM-88AW5ZLL-DdW-wDER6yckKkSQHvaLkNWC4sdLE0a0HZZlzsWJYm6RwxRoLTT2-npYTH1WQlQiWxmqXlEMKIcr4o
        - kind: next
          row_index: 15
          token: BC65hdv_6_VGhAXjftTCO0In07db0h1DAfhk5x7MLxXakhZoLbI_XnpV2w-dtO_Kb9lYKBUPraP02RHcNPlzKMt3tuiZhnKOZTtcOaRmOaoeP1QZUTt2BwZUocr_uEbNi56icXYXmu9gbFyAk0ci7tfjv-WT7sMhnzxo3gnVtHA2DA4e86DPEpL-N_f9zWh4aNGTQ-SmtT4Snf6cF2t1CzRsCcRiC46TN7SW3PLgsYXgK8_FM7UKBMUJqTxr8P7q
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65L0COE0Bycu8zXIAKy5IVd4sXxG01w8WgVnI7ZrvbGZjsUVEQpOBCD_FOloAjlSpm2ZVR6omQRodKVdvh8x9Dee56bxY2QixFFTeZ6kBWyeq0CzwFXS9Z-ArXbDaKug1dD6caM91UqV3bhbwLhfPcI1K_aOqaz2kGwD2BEqUY5pQ_kLjr1cRpIogxOqfpW2Zdpbdc7hcrQ5s2FGAkXLScuwvU_NAGwhx8MfwTM-pXQ7Y4W6DnMNziNpkDqrIBVG_3GGiD45-shL42d7HaSq9Zz1JUg3QvdCdb
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BC65hBX2ieDTbhjwaqj1xHyj_Y2k-KEqkun8vtybU0QD-MHBN0odQ35QsShoR3jpslJ7RkmsDy9ZmCXHFTMnii7p9k7lW7iMcD8ToUqDJmJENjb0z-PBFfqq8iqg9BhGUSZ-lnAJvPuhEHkjM2MuDbs5RxEbG6oFPVzZ0SYKUSyaTvxyqJAZYMYdLwDFL_w-Jfmbz6Gd1rGdNuQvOb2Z-YpDAD1mBnpZf_Cf7BQwfsS9tblbAN9mVhMyKIaOkWOj1ZWVwboA0DqABMIDyZZOzeUE42bx9nDRnU7JwOkPSVw7KuPNZAyL-3csmMw5nQ4YR_WQQmNbN7lgPpOs1R-TEY9etwZNsmQnWU-ulBxdvG7kKaO3tMZRp_Iow8s_p7MZNBIoRIQT8F2t-oqMNUNykZXHt_SuZBESZkCjyEatrOD_MHlOdiXiWVp6le8k
        - kind: previous
          row_index: 3
          has_previous: true
          token: BC65mu28Y_eHsXB-9aTVTcicbWSmLonf9lPH8srJHOYX0B7hA1UK8f4y7GdCmj8gWIGgFpRr7-7lFBfwb0tzcHBAS8_ZNg0Ev61F9hGkFrfg5ypMk0KsC5oUbU_lvr4shYs3qMU-1HJO4qA2vSZH9Cwgi1SdlMPG2ivbq7H3CluWzBZkn0m9TIbGBwY9Z0R6PorsEiYMJskNiWfnd0-mxQIJwUx0Vt-3Xs0SLyUrEg9mvgtMngyyWK-sZptUN1vbiqn78KCmTa0
        - kind: next
          row_index: 15
          has_previous: true
          token: BC652ksPaesd2okoyeekzBw_DI6pazZT_-fFj2SwKaOjH4Jz77H-L8tH8YX3h0IEm2loWUxecIZo8PP8vR8re9uewofxxrERvSO-QcvhyAnB_awpaFhIlLFzlMZbgt7x4_n24WAvYh8UQiQuHHrvTYrktQcEdnIL7mUx9amfA4buji-916rIG0saVDHrx5NOcsOIESuZ2mw2P67ntVpZGZ7gfs0guw0uKm575BDEgksMpbdA6QJiR8BDqhA_JLq-F0Px-I3n
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BC65nQ64KR5H9CJ3HZPq3VLo2BedRMLY55yLyBi0p56tcl6OLGkdsqfj0oPPJVO8-vVHWYdXcmZi-3VSt2kEV7beaPAW6H8Tk12Y3I-LkmSjsLX-kCeKiAyTbNsRdCg6mFzukBXQ59gNzSaxvky8DFvFw2xixJDWPNniyGZFCfuF4dzy2U-ezcxA027k1mgKzZv6tdvTTJyMBmMehrp8U1q4xOZtO5-LkruAeVw2D8JQS9eo-YimO6aVjDeGieVIM_0uQSmFIivM5wWDfW1yq6vPbo7w0PndhYZ7wQr9x6BuoxduUPYsCKQ0sX8As-2n2TL6vElNcwyYwyJBAfNOj3uPGgWwCVChK93YrbEj-ie4ASI-cdXPinB0D87KhSmeLRaj9a7GBLUn2UTfdhC8e1ssGySxWe3wiuQzCLodsw7Dv7INM0YeRxQ3J_HiE_8LAmG5OO2Qf3G3ZMXHq-7myWA
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BC6573waWc82JtCrAowrzXgGupvJKXgukcUg1pw2ejYGH1437QDojIEDOo1gVdgXC7hCupzrgm_LFwIxnTKcryJkcFOasbJyAz_BMXZb3PAEbDU60iUQnp7CDF4pDCUMYJzacE-cJCHtkW1TWV0sGonKJCRwtCJqOhY4qBcuiRZq-YNtKD4YPl0bdtF5LNHiV7rTnk8uQrOqoaVjUTDwzzZfS7SqqzXKp5-nLRxCssmhddJuW67B5qlBCDm_kuIWufIFTsSaZ9-Tq--5
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65y3nu-5TNNs3RWLVVl6nBe8U_6aWa0o8yxLYlDG2AHDEdy44yCGIwYnLc9ykZ9Ut3nb6va_KVtqH8X229rZU7w9r2xb1JPI3utXFd1xehdbCwDKv5vp5ge9U2dziT-uSoEllfaqlyGw3p2GpG9TnQFiFxAOxP9awS2xVgyodcTVRoEx2idKxCEOIZ2FWBj7bYi15ckZvFAwtvitj3k8W7Tx3B0igec6v1mFaGVzcjM0wIQ0nDlRWV-F64YwGUrR6gFgOJsqQr2Eaq6zNuMGez9Var3cEAEvdRBbs
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BC65RWK1tEAkO0_jaMMhiuXnkSJTXmIYfrFAsfa3E4qvB0tJJGZHDpYNnPH-nAjAblxYQKjoEN3KxfZijSH6dcJfa0CRlQhP9mv9shfdGnJaXgwm_HWVLJSIDAbi08wiDjPK8udukMBKacKuxIl0Tppu3PkamKANonPP2fM8DF_82JsgBT8j4M8VYtW3esWKnLLJkQPgHoxPtnoW0l9HmBcSldN0RLAZuz14dfAkPDcaLNVGmSvHEjaizRllMrohfqdJhw14x0rg2FzQ3DzU84lIcSk46IqFu6SQ1iK6J8TRkXU_4NTEEwS9LSkjUkuzHO7VSfmrLExd-LUV9lwU2LzN2i6lFv3GI5KTLjfyDkvQGOpAznh5Q6-fwKTzjcWIjd-rAme_y6cX4eS1qnn630-y_RGkVXHkDmdD7RVEuQ
        - kind: previous
          row_index: 3
          has_previous: true
          token: BC65X9dJkYCFxuToEI4v-QIF9Vt0yO3W1y9zhUVdsvTjc8NJIP-UMTpCycyV-0eVF7a341udrCwNm06dN5I6nQ_9AH-PfbheYMTYdkhs9dMLIKqIQ4Gr6nScDbehMT160ul7cgbRfBpgo47oow2f0BgAfi0fQTDmJ46D4FHqZTjqZeGO1DeOECMjbfz4gZc8yus6iwsnr19FEEi_FYJecCOPHJmeZJQl85FMsahU976MGNJulAQojGgeWdssGHvq-9ZLt433ozdlilbO
        - kind: next
          row_index: 15
          has_previous: true
          token: BC65Orh_rtvbV_lPeNvsCxqzI5CxBp2AYLZ-xOSEOrC9NMFuJWWdtR-rYO47LUhYaSZUUN08Nqtz36hI46kD22DLiks5DXURjcSQjOG7yK5wKFB1hsfPP05Re6e0_MyCH5UhXIheWc9agkjKKgMuxCJQABKWoCPGg0AZfFzQiye5-70nysivjN5QDXITqDc9t9bvmBVnOaexfAEaY23QxZfF1co4NPlvfi78u1mkO3s3fAe6ER5Xzdnjc938jhtk9kHqklVClzqN
        - kind: start_time bookmark
          row_index: 4
          has_previous: true
          token: BC65YxxT0rksu57g2ok-vefX0A_109dRWrCgm9bsjV9tveWpJi_bPdaMI-US2Y0W90J_67D4Tgg3nP0yHGR81Md1rx4FmnWGE-xm1BjTH61RAPQKvWqnXXpf79jiX4c08Natt6ih9BNXU3Q2Hbgi1cY0g4v8wMspiaeIBpCVjOf9ObZvKwW-mdw8BrLAI0HIfl4rePqvIVbGx9mqHMp8g184Ha18If660cIlOsiefoQ1t7BIYR3HdKhKm0b-kH9ARpHykpqk7Ikl6GR_m8Cps5bKoFm0bcfgwe3rbIJ_JNyPE_MyJ3vFCOcCR5Me1eRupS2gRt-Knt3HcsLdvrRQ4ms7Jsi6ubVrAw3jGK6Bo7GXJYiHmWjBkbV76g_eiOauOc5CpkprSjeaRXaEFy_gCOZx0zEhnMK6QGejlB_1Tz6-Fou2P8tOZoQERBK74Q-s5V8EVdYwYVIfB_COy73QjOYzKDI
        - kind: start_time previous
          row_index: 0
          has_previous: true
          token: BC65_Lt5asnNqAqqTypUaVPFjDFFMbqGwUvm3qCIvlGDBOtVHY6JSpzP52X5J9-DGSjmQKZUDIVVNGS6WTI5DWzSPHzb96OjDG8Zg3EahlC-DrSWzRPmxmqTmD0lkJiFTuiGBhna1glirovU4ex8Ktfw_nyTeDgkjizu-rzDkxAgghmcTBivvhqgDzBo8NgaYGFhi4qJpaFfMq7Qo_xo6IAShosgubQ_DscUctTFRfjrA2kp4hg_hJ8R0FY1lbFnZ9cpKeNXGVrQ9g
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BC65YhiIACFmuazUPYa2fK3SsZQBIyPtcqTNqw4ijKdtVFSw5DgdaV3Uq-gZbMIZ7udHDUa1vYlRuC0sGlT4069iUaHhzqk2DU_W6PPyuSCO0KSqTgB7sIo5g_INL0oRSteEZXyI0aw5bpXcZQ
        - kind: bookmark
          row_index: 62
          token: BC65KaWn5G-RnbYGHVmy8Do3nDkYAy9N5GaK5y3RFF3ptgYChC4HmdMvF_HzGGtwlLwysBOr77aVweEXQzKHr3ldQVl80outZtjvJ6ynsldoc7JBPQnu7Q5YEuOOyXsYjwy-KO1BNTKF2mL0Ud39LdNma-rbQ9FCqcnL7q_cF-wz2xeH4bkDIKvEHVo1VzD9BAYUfsKpExlMD_nEsny1sCZ73VVN
        - kind: next
          row_index: 130
          token: BC65Lmb8YQtnBH-PUhV4NiHPUuweoHTUpZ4EqgzZI-6fXJgpShFMU-aAAXMhBX200cOcYxyKiouT-2f66shqD1RaZDnBdGYCTg4qm7CBcoPANz-YHeqvy9DKekMty0fkw4Yg5WVzCH3izKs9cgMd
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXO7OItMRy6-eaCAXXOfztXdx95_E0KOPm1DKWVI5ILonvkCtqgv3ScDKOZTkFAXiZzY-F2aYqCKRTYdnaHqW2a_Wbqsi9hqM55VXxhqDxlirzF_qEwgHv8yCdh15n9R5deuwGUZBaeZSEK9C-q34lGOGvBSQqyk6sSOpQaHqFeioZ_VMIUGhSuy_Gc4tmQGgMKtcTTZdtncuP7U65fJr1VICs-3rjm38UzmT8DgIOIli_qeC6_24-9JACkqdxtbRpg27R6_t9VirTKD9Wk4Ok6Jz4Bj0xh70LBIOqkoe7ZqNDwRpNL0amAClK0OII6v02hNyxWgqRV2GQ-vDhtf4xh33uNrpegmtCl597OTC58c29pPFfCTXeBEzLGglnw1zthuLTUbydK-wCeORKICEICmQRlSuZd-nGQXjUyEXUghIlUT1Q_2r48Z19YxNycEaPHgLVlCxt-GHAQdhXWjY4yZxD8lLJqrLQSFwQZROFNUlSlgBLd0VENgwTx-DR4NDXVrtUqBLe83ZOMCJFQsvCutFYZo7wIf1F-bwp2OiJXab5-YlDmdeKhFDLXxWr2CL8w8uzptLGWb5nquAxEqTIwslnDIZomriq2eOwNerfjL5JZDVV4tu0l6dvo3YrvHeLtdjjR8z-43M1BMQ2nRO2oCIZHxOci5gdXpxJZlqI_Zkbu4_680hqqPFNUI26EsP7TIqtGTsYEYUfxsXg7NoOPwFJOh7qnlrBjMt6d9yNaqHap3X7s8J3KIP7hOzkoghkhP4sGXoj3Qeoc0oAx2IsQO1kSz1mtizfYpV_26Pg0GfiHLNmSnK2_ssP03ZZujq1JNE1CLj1AB_-QCfdOGZ6PdeOzmTQLRAEIKd2xGjgka-p0HhVpbGxm6UY2_Vt1hj3aeczABmuBa1p5PjBwV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: BC654sz3gqh04snUNJ9joz2v87lXj0NkLP2Yi6LIFGT0Nap30SyJPOghiQVCVe4j_gG7Ivc2cZQpKVeUddtXUcQNJFGvmfVXoD4jLXb1fn76V3RbPT3dEC-_WkEc4ttMx3p51kFW0UpQIfVA58YukHCATLjqw-vc8S7PWn4dBucXUFMDQElfvqTsbrIEU2w0e_lxRYlau2nhtTwzgBpPORA9xPGvLioap9SBNUDDunZoJWc6Y2HufIhDwShz
        - kind: bookmark
          row_index: 190
          token: BC65M8drBcP32AjNeiUJ73WuyPCkpl8Bgz_LXKNdiCW-JriRgZINqujSjsVkHxvMXOv_nOuPJMoJexTkWJA9QeK_fVdzdoS2jCvHomjCOp3E3CliAxZULQEnNoFKZUeBFWI3-bJ7Auid6_NK15Rraso8pHogMDnF7nqFBKXlL_7dEXP4vr_61CtqTmZ_rhGvYalBhm3kOapetDpgzLaiLdoQYLmPYPBFpe6F8ZsLTnkydpbbnqZUt1572MCmcV2a01g32fbERkC5FCRpgYdAxRAgQur4WJko1rr_4sw3WvVTySBBAbXqyzx4U8b36YTUCyVqHLCEXq34SRt6Z5qbfdmv5yKcUG3qXaefILyHo0j7vz4Oi3g9
        - kind: next
          row_index: 396
          token: BC65t_rqx-twwAqtuzgZ3e0j7Gofvz8A8wKVe7pH6HlWXXwq8KtqLjT9knBw6pk15emXDnkdhKWmhDJTZWDyT6GP_QQ83gfIIsEbcEyMKhGg1P6EnypqviP2ioI_npnj9jfQPQLLvbr9ckHmc04HN_dRJeH7Z8L1N7TiDfK1mfhPn47Sli3AhvL26Ww9GjAgOHu3fM8gcCRBaBCG-Ha1sGtkeKe9sq5Xim2zWztLVhTight5K_KbtGOk8aVEuN4-ZFjl5HRLEo9zliLD
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: BC65sZl9YtB8zOssnvFmpBBmowxLJsq3MTV6ttI9YJx9nxwCY5ogXo5oaBnlpBBSkk8rjk9sfilHUjQWhbO7VTqRofNhiv_YZNZsCTkg-SOO0lHhHvlp-fQt_BPiN7eb3V6_Ml2rkCfuE62H4dX7C7WyCucfSWoVvuCSjTLXcZmrp8n7AExKeKFsW0uaL4gzfTHb__uOC9ReWG1So2PIFIZMj144QAVhWw1lQbmdjXDQd3ESOHqvNcxZh5THYV8flA2qV5KtgA
        - kind: bookmark
          row_index: 190
          token: BC651Y-Oiv5sBsqIOl7Tt9FZkMcroHFLdedeSqLd69s6f1qRdkyDN8Uqynqs7qt1_P44FkHhFoeeyb0Pig2cYVRW_iJwwBCyxUyDv1t62lN-NoZzSDXTUq0VDsgbos4K8NwpQ0d90Zbr95gQhA3F6CTrXXnUTENNpps-jw2Vj_xk90kdkTz0RwKZ8t5r2Ke6swlfkWn2DlQsZNUIkzqRhg6mj-d3k87EhZGfXdEP9ZFg6MRLJ5ZxgZyyWqjmLnC8c5Nbiq0YkwGJexKDNrJJec-fDQ9hJ1k-GQ4MXQpscOGLkTEJ-wmRlfvmPrd9TbG30g44IxLpdoftKLoLsoobq6GPEelPLSRysFh5sUoLgSL5CPZoBHec4g
        - kind: next
          row_index: 396
          token: BC65YpSTy6fG15FR-pXWSGc95ziOYpmU8hJR-MM4ORkcNLwAD_kJ4cWFQtmGPCWIR_ovZ1-3TS-h-lSXPjmTBs_TE5yuYBoMgxORpulBSUbXvur6VzTNMyVUI7TA3xiINtCZYB3b8rXR1zodNWI_hzxSU-_zwr9i-3xFGAqK7gGWxJXyZ737JZ5xenJS3XaMn0eikddvz_UqrP7mRvPF6X7daULtUEDbM-3e7Clw_Q1b0tMZLWZIb5iWzJGkI1_7p5oojMXZFFMS7Crt6-Xl19dbXDOGxBihd2NUguCKcy1kQKg
        - kind: start_time bookmark
          row_index: 396
          token: BC65z70P0BUtwvtxNYSW9rduOQ8HYg2QxPCvqxodiX7OhmWtC1KEOvegSa83iCjeEM9YeJb7GXh84AxDWaRZvqetVYLmJQ0saCAZj8uq_AS59eiP1vP6yiLPovpys8PYwvRID6-IUq9Xj8bgPnDYj24WFw4BoOHUcC2VbkbxdbvxNpLHcE8vQsLUkS81O0IFjOcsddIwX8L-C1T6V_des63orJKAXJ8r1r8ksx5fMRzqFkuAbyNx1EXq6FDbCLZvZvUlre840M9bFCgTnP8CB3Hz5BRcLKAdJehfR1eEet9qNdZuLUZE4gxJFHmB6fkfr39cz42IB7Pp7tie2tVIoBrJDDmBwodRNqzp2zFUscFhTUhnaZWdax6Ealgnxl91s0lyIC8eejE6-_cIJbI6RA
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BC65fqaj8fxIoyj7jfmYSPoRk3dGkx686b3D7uNXju6FY9HEXMaLBdaQhpmi2_UEyG1q6EJCWQgwMA17inh__fWnwF85EahJEzRAxw2u-apcSofSy339IQ7XQRprI_7__j4t2Qo-7e3vTBB1JrBUqWLfBM3w3ht-cGdcgUaxhiOK-yWx5wIMRd7FeS6bSI6sx6p381SxjPl7eWszObWabFT5vYw7dLf5slFpg5-c30dT2bx0P8l-PFlkqQFMVjm-TOuvlZqmQIRxi6Ctg3jf0Na0pYLLMg
        - kind: bookmark
          row_index: 190
          token: BC659wS9GzqTonMnWvgh0fRaDb8gvE_i5lw9dCvTI0i9HR_eRS0QpRiOqzTCgy8nBp2mQ4oiyx5VYvrMKpK_kEaexn-hiHWp4SHqI36ljHuE9kaofpIa98FiDTtb0zzvhoP6DGP1ku179Ak06ycFR4hZivp58zEZM_33xbRw0_xqiIQ5LR-vLAtEbFmKuhJ1pKwab-nV4vLh4NJH4VYYdgSNT8_n7MtKfWDxVqnR3q09ATgM3mRVJc7wK2T9sbMG1rUVn-3UsaKJd-YQbHl5rex3nSqjoKjXsZ_QaPrTTdjqfBSovyjBBG7RJsddqxxneT_PtcbtXDhgekg19KVTw-i0Z20iImm3rkSyF4r2T1wsRfqBHEbHOFHqFSkpVfuj4Y_t026p
        - kind: next
          row_index: 396
          token: BC65x4KvZTm93_yfl9prkWDtIv289updtDPCegxOPgruqPtxRq6xqy4jr3E-mf_eXzVjHXscS4qrDHz-wdJ6MftCfPNEqbmtl-GecbfMkbDsshIqhTMnNcdm8Z8wQf1p9LcqhQCNP4g-dQJmbZ_QLVW54FoXw3w-81uIyeuU5p_VLTVnMIiL8gGCb-n78lr--hX1lzEYnXPNoWvj8VXFya9mbLGuMW6Pu3wRbjc5f8Jb1N3SXCHzR_dBiwATl2LqHkLgyGOgfDJ1oFo
        - kind: start_time bookmark
          row_index: 80
          token: BC65T9MugP6ZzxLuBXIIGdl3QFTyGxItRnWJz8xLyNOgHqyPmg7L0dlKO0mQB989o6TMUtudH6XcLPVU9YJ_yjf8QeDaSL5iiVI-X4HW8J0-lyRNB79VkgyvGoDt4dc1JeqRHRB0255fFKMEBI3g-jpS0S78dkS948XauZx3_TCmZruIkF4PqeGFHlGYzYGO8vvaT1c7puuzeh2dM1va6jYYoA-0V5oT3HWGGBe1qUrUxeFf3FxK__vHN9lGYNIGoO9guIQZ3HbF8Lgrqo9XeCBam42SZ7nfN3N3m-tNfKy3W6jhmf3b-3S_SGMweTY8b05JEEHwmeKpMI-xaaOa82QgI3ff0MYTdtORiIDgdpMm4BqgUisZE96CjCV-sfRTnfH3ug
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65aErA1FtwynDZoXqGqSijLoJ_UHle4MiRi-oUN3cVFnQHFkE1fHDGeJCuGhOdUZhF-c9iqZ7Fk1GnNVtGQU7DKK36XbxeSydblpn7ydaUwQ7pJ_ojmP_F1IJ9ZNiBC5tgYRELUsohjGOQYeOCFItgKA8Av0ZIdcus3TMY1CWY08I
        - kind: bookmark
          row_index: 56
          has_previous: true
          token: BC65nniDP5LTV42-qfCvwDBbww1ZwLLRSRAKe5CWRGyUleF5k3CBD7ENQnVwoHsB7mWUQhWcT26kLRzO2RQzKGPWzF7sOM11qWcS--hLPTEpzdRIO85lWHla1iDafR8eOXE4P2ilSw-566i5dr3s-S0OnIC8vurA2d6iOSZ8I7-ujBbUKwPc2NC2KomjaA7Kiy5euj5LWaB4wN97x-uiE50Gju9pzJTJ-SsZK8l0MRQ1UVkzs1jY5KG50OR8aQXmqpp9LCmuC_27v10T3b_huFscls7R
        - kind: previous
          row_index: 52
          has_previous: true
          token: BC65m76ggFt9ZNU6VszoTQYRoj9ID99ZKLUztSR-D7LWtnQzVzCF_bYXTJA8h93Jx3iFAIw1ctuOpcndvjUb4kV8KRGiiFqju2FFB3K85SyoX1oAnJ1qiHDJ6Hxa2u2IeqplTxZ74zYjSocPSzfmWhzArKt1FUyZsxTFN7BDwfhMjw
        - kind: next
          row_index: 117
          has_previous: true
          token: BC65l5I5Jolv0j2_EI5H4_J_olG6ZWsC00zBoTNoqq20aSCze_y-s2B0ICBlL9kzgG-5SLaCiAMLTQnNzgGGomd3IB26rRUfbjhaZ7p294DgBd3hLrnfiVlJBVWxF7U5lc9EmPzvVwsue8KItI6gRupzy71yojiH8fGLjbuu8OY9O0dT
        - kind: start_time bookmark
          row_index: 108
          has_previous: true
          token: BC65Xn5lrDNHKsdWU_LT2ZUu8de0BYK2_5yqyCGDqFyyX60-yVumNIHJG-6mRvpRy6CauNXHD-IxNulRTCJllsdZDE7X8t095TEpvBhR6x2UE0AQLYFl21Yg9ot4SNywbGEzzDxVAVTIg_6HeeMPKTWg23voVMppRa4HTp4uTNOfqYlDw2RV_xxBR2JjdzxQ7yZonMIwpaZHrlz9_NUdtzTBlyeFMWvqfT6fMKtffrLPlV1kHL4-8szNzrvBY3qSVDygQoNUOOfZ
        - kind: start_time previous
          row_index: 104
          has_previous: true
          token: BC65pfatIYOcz9AjsH1vwt_FwiEczIQYFLUmW3pv8H0e1W4eSRM_GDbXZO2Le_uYeD0wGVZh21vl2em4ihZ7MT3OExG3AhXyGCAk1P1hpaFO5TiqM1VKiiWVjlyQ2i2eTG6tWELLeGLSuNruWCMXNXxjMpeg33S2_R9GXEnERQ
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1pItX0CJy63w3bA7OoxkAXKsEPrAUL0fGi3aU4haZAOMkJVstkMI9Tdl3hmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqAI5IL93YRAMfEx7nEbVwDhpOEEuSQGgFOkKa_AgWofQLLrXP-nQR5sqJ63uro96LJz_O4nTvGFe7ZAdlPkN0JYnA8UQgY7zWLqUaLAhwQPjRMneRbmxJ5nfBH1dk_IgzteCsZEsEZ3eQiGHUt2Zvqh_g-qLTYPydM66V6E0_vum3cotYhZGorrboe7ZAYBZSBuNZJer6LXivpXo0fCANh4FFezltFj1ohKaiNjuqs4b9Bjjb1Htzp37uIVYneMjglt9VceP3rwGdLMijsHUKDblLCEF0A-dvva0BaBTNT-yQoWJ_WwR61BJFmUuaiTLWCTXXatQIqsUJXDiUlsfxnyYgB3M3yvbRAZFW9GpaEZXA-StXQM_UgfvmugwvmgXL6vhP4546eflDoS6MQLGclvYCeykdLbQves99do7gID2tLYap8DKNen-nq1Yjs4XbgJAbwEBk0EtitOiFnYzwPyJsDs0JZI7Hy171maNS7FJEZ-HtA-1KKsbQVFBKwMN0xGWJcKDVDeuXsv3sUv7ehnORDmrZM5VhL3XcJWJF4OHV5pGSfKa3Ax4soeg73f1b7kpJnhri3FOqE6l2jM9C1rLN29U6ENKPJx4BBp0hmcKueMyCFB2KdgArbYHfJPwPGcbwE6ZTqa1BVPC88EQFYrQLfa3in3aRS1CLjbG9aSRzxkxjPMVs3Pm-E1DylcerPDAog
      tokens:
        - kind: next
          row_index: 4
          token: BC65k4LMbHz7XIPbOLCrmeffRavFhpF7v5ipxoiQnztCYT7ee_ENTrN7G3ZEYL_2A4IC8M8ewNPmuDFU-vlfOfO0XNKx2bmm1MKC0mcCBaZyc8fPKNNO7XYTzCI7MQK8Y0RuWu8G0255KL5y-P8QXY8mDZw76acNxsX2p9YU8CIomS85shd5T21Pgu5Kfb6v-cyy7ksTqbiWg7AEA-IhdgAfwXAP-jFctXQHxHskIQNRRiIR9tVItJYkw1PC3GpsIwOkN5uGmA
        - kind: bookmark
          row_index: 162
          token: BC65b8Dlhdou0OOvO2bKNsOChjadl4HFkb4kEKliEUQiLtMJuUwS1YxOS1lsGmGq8PmObVp__Bu6lMaOAz-e1NV5yGd4A8uVktWQhxKy1SC7gzWnhb-3IScTI8znK-MMk02FanOpv-x15xidj7M4_lnIicLdQz7gcAhWGlPeZYc2-673p1fS0kxhh6VoL4EgpTAxJnuvGU0DhDdv9Er4jWrmMDl9rY13T7330KkVuJx6tiSmqJxnB7Zi7jZ2CX2KAW_JkIDWD34LtZaLZOcZBQoYBGWr6zH2SeuwzhDxWf2oo5VCPUQ6y9DK55hEIMxJnyXAPz0pmCNx6swsQT76x_m8s6A
        - kind: next
          row_index: 339
          token: BC65-SW_H20Q9JXZs3CAdlygL6IvUjF8DWuIPURVAuWqM6WXSRaPlO5Ox9DPtr6-zaPZk4z-RAAw9gqc6JgEiHpUxges8H9R0ZObLyULizynDqfifLRckCpI38TBnoqBnB1j-nHF-fyRuqE34Z_XUQCOdAKCyjy9Hv6Bmrs-eoAV1uaP7TSNXjy0yx_D4xfm5El-LnIVdlyieaGDA6Ar1FPPJ7eb59XUiWff18B1k6X41zojgbdQxmbHD7_5ArEhogJO
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: BC656_6qFDFZtSEZ7kNxeR5UOZT860qfcFBeIS1kICreywVcy6kQfh50-IcgvUt0WiN2LTCS53KO3AaZr9q9007R1WIprhQ5XNirHnwsVnBGeRv0WZQLrx50Zncfq1oVG19nnolFNPN6BgdRk_nGjg_m_kOvkArAYQeGshkIKF1NzHBexskIm7ejZqcXpLy6mvTCqn6CHfIZY_Jz7S4TaueQde2HWLgnpAjITUd8iZF4IqiPRNJ4ExJLSbipt43Oz7xi7V0FmGLd05yklC7O8Fg
        - kind: bookmark
          row_index: 162
          token: BC65_f4U4RroIjcfkXxZYQ5cTqBNzgWJNFH2jP5IXWAoTNNEO-S6wK80-FCxSgwnEPOJRWVspyf6cDwuqY91IZ9t8dzJwAjlMoMDlOLh8SV5a9_tmIWug9XsyQ-rdIOgeUbRRcDRUlIfLJjPN-0Eb318wgjyYu7DDcAWYU-9yl1ubCou8Eq-JctoBD5R9L6oBDxU5ypvZl0h-M3Ea9OSe23Y604bfilDy5CwRpWQH1jQW493Swv0CAxyEur1b5dky4y--XUa-QeinS8FYtR2Sqh_itYfjVfzjDHg5O7rGVPe7GeQwyChQNZDuJmRJ6s3iQebRVx3DAd6j0Wlpjc0gmS47JRe2oTZnCOR3ENXkd-XtTI6dSwHQKE7eR9Gt9AbNBdlVE2tIOV0EciORRbE4_KTmiQ
        - kind: next
          row_index: 339
          token: BC65PU0azt9ldaFmZ_gfsl44aICGqw5ZJ9as3gpIJVcrv2qU74y-gLHYtBsAe1tkc5b4Solg9BJkECzfJXtuSE7_3iKHBFvK6qoiC7GD73FhMiiSDRfCs-Noaz_shuZsYzv9acNlJrHQuDphD26eCguiacbait5A_OaKOooRPL6j5uVmvn3dBSuKykQbgDHBytj9mEHKW6RTV7tgVAd5bLfdIkKnP98Gk4CXHCdTkmm1fxsqUUQszd9QJP2nFa36Wijl0BgNBQTauhqLiT4IVngGOHQDqovRIfvtbKKS41GSrx1tFs6Q-zLGS73H
        - kind: start_time bookmark
          row_index: 342
          token: BC658Z6JaJIo0I3_0iEqywBgOdiyUffs8ao2wznb_7fr77TMtgpe9vTBiBsinEEQYnjJamL4ZxG71XHxvJWUJ_5eNiJaecq8Cq1IirPadoh7yE3251xioSCxi_4pHyYoPyj1pEd9776UcPtTtg4EmOy0NtyfVfs9v3W2ZfqJe0A6LeErNYHXTJpLGBmRZNZrFpUFQHaSjcLLJO78F2TJgzP8ZMlSQyOVrZdxkwa6lW3vW4F96daBE-gGLmgc--kdkBSeDgB2868pIdQxyRfG6PLwpbGU13KwI_yESmA9j0FQNnZouMWcwU79681-2lOCDm-VL3sGP1BlCPqLO5qH_952sS56IhNowsB9XMOj2j7-IufOLtnNjisAdPpIMjW8qnNSSwhbo9XULg7Zo57mSg
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: BC65evQVoFpVrhhkjVUjZ8Av1Mmqzu84lgZdVQp6MbQB8VMWBN4dqb0zLimHYyDix4AbS0D1usliGBQvrwpMW4uSW84lwekifT34z8XqkwwpAaR_Ts2WdUZdZzWSmot1XK8oAFvyKJ3-82rYe2Z9k1PobptjJ3F9zkuchM7ImHW-le12fdeFPsV9FtlNsPyKRYT8opmv6Hw3gPu1BS_NE3RVojbdUCQNysSDbzoGyD4pP9EFcY_IYx4rhTwrgvcgPcAtHBU_42ML6iR2xFDeBY0o9qw1ajHPxijYGgl-yzlHMu0
        - kind: bookmark
          row_index: 162
          token: BC654coHHdyESSgFvTel7U-GpnoK89Qic2ZJAJyTbw1YiC7BeUJEi_2LPxHDADkhEU_CBteU72AYhaqpKgchjtGYMl_Huf1GKlnuhD4-qK8V7MaO84af3nCyhFM8a-8AxuaUIJ_1ea7Kufh2zNktxEJNPWfD7w0QzpLxqitX2-fIPwJMW-rYDGP3ZVaa3SoIa8WnfPyb5YrVjM15cdDvI0WASDeoiAxmGVsEj30yBllf_RgRNK-j-9InOh3KiqEPeQo71GkfhRbVASSvlcPe6IsGF7r913EGGHPRF_SG_YIFzFBooZbJYAzS-crZLJgcmOqC2JbJLx_AB5k9aJRGLgwrX6zn1mF8gSE0Z0leF0TKhL3K-BPnBs_lFYspyj4qAF_PFUWHxpb7ILs
        - kind: next
          row_index: 339
          token: BC65dvw669qFcOicl6AEiXALUNvTRExULbs0ORQ7cTWTAVYsj4Af8rlMKyV-jUwcyoMEL54kU_8pIL1PGmzCRWHs21B506y9e4tCIYFrSQNtd8d_ELQoFPrERi6X72m4ZS52N2rLrA--8pq0dqO_1eZHWXbNEpC7aXuy1mYv11PKHu3DBqKCjcs_C7ia7MolxJEJ3GzWc5GlTLmHSikFBYkZLEH4tgC4WdOA7ph0NxgzrpzQOnLqkTO8gR_ppLBLRDIi63oIJ9BBJKdHN3TsxBudS_rk
        - kind: start_time bookmark
          row_index: 65
          token: BC653XUUYFBscElGwDHzDOO1Zg_47ua-7GIaqKHiKnF_ozj7WvnBrvZQ7i3mDCX4mkbb0kWY4SEHc39euMtTYAfrep1E0yD31Sr6LMcjXA5OH9Rezss5ZZnzCNndGEsR9nyj-TZ6_R1krTDZNyMQ_allioCstoIOQjbxWQTLtG1s6O-_J_TGLQ7NkGCB502SzgpSH9w1J4jeOV9SrhqHOgcoKNX5b_6kP4LLrPbUXvRHF1cWb2f886eB6FK9ZZ2yetbsass3FOkj-aUgF3QSe3sYnveUZmGzwI08_eM3lu5snhFw5vIosFzxOYr2ExpZeUHSAErZnf-7yqL6Q8yKuZjoDU294IXLH9C34Lomp7clU2QJu4-Wr9s-X1zsYmBzNB4GgfAlivRsUVsUyfyX8WqEFkhshwI
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: bookmark
          row_index: 1
          token: BC65s7UNVh_BPUx4biElu-skeUAw4jvZKmgSSdeFKjl11J8mhpPFsCpyHLJatoXLyyEldlkSItjH5bsmzhdlEiCi7UL5BQF3_7IcY4RMq72FGv4bsAO_Pzu-TAikMGeS3_HtLOXyDMY7TwIngU-38AU7I745sa_C8pMP1SCoV7cQ3XjQ5gIlUxzRg0nchw13meFSe3c6HvWIafesJAerPrquPsBG3_TP6qUvqhatT-dajH6IzzeiSYSHDqUprUEEOfpaMv7R36KhMJz-7LMiHP4JiJ8AfFfVXsUpifP2G4c
        - kind: start_time bookmark
          row_index: 1
          token: BC65Bg49zyWAqaxfQGKmY4A4JvO06zXN8PAD74wNEUwIqP5--KUdN3CPXlmx4tAVFpbrJY7Mlm7nt_P2shnc91ULHrQlIGLLo38iCADOA1BsreFOVzdHnwjvgoSBSHmm6wetesdpv4SLlUXsDbdHY7F_7j-BE_66eCqfeGlmfkcZkjn4SgLI0POj39akz7klcPrg6HNDygkmlnxCvQNAw_WhAA_n2INoOzD1LAH8st8sgXNlcgjR0RRPIQJu54hXwr3EYdbYsAT95DMQhJ0qjypW5YHkYv630qTN4A
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: vO-JL8jdCDeuCAEDcys8XcURiU
      tokens:
        - kind: next
          row_index: 4
          token: BC65YmVbW8cRDhX8YIfu6IWczR8h87_UwLcbvdDYhKn3hnG8QKIt4kmhLtJSHORsDTmBrMoMFnrcO0V9R-G7H3U6Rb0mvc02g_dWfkK6-3iTM1nHWjAIizftMDHFxl-RRUw17tynJtJRuTaT9qNT4lgirzCNoCr1dodwaA47HFIhgHu8X9Lm_PipuhEr76XZEClAivGquNFxzpVUNfhpPIm6TnDAJ0uQposYxBtUXY8ytQQxeSq3nNBMXX27GQ9WAyS9obE2RLpfcQeo-g
        - kind: bookmark
          row_index: 5
          token: BC65taSS6mK-dkez-1MWmdZQgcdBmVlJzq9MuA-pk8px5Rr-OG5d9HVs7z5kziVZksL3QubWuvpenPe9lN8ZmFaDiATd_SHlNvuduxXMI08pqcQfyfxAqmQfjF5BgpCGUwdZUszYeXGGvzos4GkvkPvuPzk59mKdGDiScw2koeDCon9Ymkqo3MYbMNiSUoq-KOPKobnnrleAHhFQhDbdx3mv_kuJqXxO-UFbTBcgRJk0YPgq0qInx68DzGYHvb8tnrGAdEe_UXFqeMBWt0MrFyD32uEB6URaqNzrTU_pKWx_2zXcedWLkSlN4F3NSvO2fkB5QpK5WJFWSSm4QfwGvWRiSi02yuF4FHa9GR5BCzwWK_BKil5q4-Q-FEUypIcGHwfCZqJ6fzh3eCCqynhX3FRuaAZ-FEIR-Q
        - kind: next
          row_index: 10
          token: BC658X0hVLH6eaiB_8lYMSPYOgrg6hzdzUZPfFVYNDqHAIXEAQDHVVbmXkKeaoQ1e9WNXLj0cKeLQpWyJFVjAyvuN77rUcH0eHoUupES5x1EepHxaKjxUTBBywrL1A_Ojuex5jEJMj5_Mc5Dssuy_jpwub2rfpyP0deKRVXntw-GyyxtJgT5wK0A96EjMCDcQCjbNvqxl8d9YxrvD3sL85AJcI7H4Kq_iuzS9eQK-FqdohLU2Ao9_F6Zv3sJ
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: BC65MRhL-7KhXQf4psQUCuvuipBkboI0POSrwLie8lQXpbk-4K9yGoG5YYSc_I0G_oKvhqGyhV74N_zWnTpJlVzp9Z8eDvohwUfmO_YgnuUf8y-BTYRqjaC3qIwK6x5FBkyNl8mhYN3Bndf2Snk-mCtD-Y1VCHc3ho75qb7wc4wIvAriKjdZsjtYF6tGk_ttdBiP207KGggrzvo-t3Ptg2wC4cJvDxh0x3DbtBynCdUeOL1rsVS6-ge9Rhctm-k2PvXvrG9iQDM4qWGy3IWpm6uzvmGGuLEie3NodfC-knBTsGetNdU
        - kind: bookmark
          row_index: 5
          token: BC65Wtd7cC_lyZe2IBTmcviB7Kq6Lx-qN0u_je3j7vip2UwBvWX4fXvcPfftEGCXDqPNQTrTdbZ0JkpqsRtOAAgJtvPOXPKp_9HTX9zxu9GMUIy-FPnhD2hIiR92rc5NLbxEOms7055U3c4W2yu1JaNBK2pv1XaMYgrZGN1corhrIEzhn_1JwivfDAa7ByBlsT12l7xH3KXZUsd3sQFegdcjFG4T1NSLjHO1SMLCdoxnlUkba5hoY-F-js4pnpAgKzb2j1cdi5Ol1YQ41RWEhWzZRNga2KHEPuEkHx5fKzcTMzN6aa84UCHCCoBm4McV8acM3zeB4Q3Q7GrhkUpf7Lv5XfLquNm6YyRZAG0icjBfV29q-vQqW2812PW4_ZW67qK8hDw1qzhhdK8VxdpLVIo3X-nwGLNtMgdFLSIhTKuB7J2234Sg9KJWIX2IKVDeDaSV7YYrwwdSfnogCVmnZrVX8tg2YagHdilqLzA
        - kind: next
          row_index: 10
          token: BC65TsvPKodXxL2lylsMrWummzz-T-Ip3yCTjTdump1bhCFbEd9-rTM4GcUpo9f5E_eTVbbDHM6EBOKAhtWCRjiiHFbFNuqZ0SDfxihQNgUVleRIvaR2Cefr6vh8fxEv2lqdWy-alKn3n2SuWXUT0SFWxY-MhF0Z5bPIOtqGxzVqoVJqsq4iOimS6LVLyknoQKRnKr8pB-zrJYqvX2gDBFcBsXTjhx6wzp-Ma43C1gxHfJRt2UHCtrF5B-zdwhqJUrxUBiPDcJEirWO5KiBe
        - kind: start_time bookmark
          row_index: 11
          token: BC65T5jV5I42hmB4g2pnp1nBOVih6GYxh8QnFnxdqUMQu1fGIjocC1IH_YcwWAvQAvpQvwu4mZn_ugEceaJgSvDvPsjNrvw8I24Tb8545Ak9bMGrBZx0c51axp_CImaKObOmUvgrxn_cNIhvMwc7j6BTg7iZK7XFM-M1enz2AwM3yVyqyUrZ8SM7bChHOtLJjyCK4lNpz7xxCLoEy5HcnZmFn7NgZrLzhPwKPktbJbMhA_kGbZUS3Y0i7hOvXxvkB2EzkuFGY_ZKvZw0em-GB30HWkAtqc1eGjbK595jTbHIztCsJ2HqAkvpL_0IH9PbJLyF-ZJfqrc3BvKi86pbAGNBYAiJ8Uv-E4uuaTh6qYN6pjW7BUiAAFO7CQ8qJU4qj8paugBFIQa4kr9OIKLJv1mrWhhgKwsl4mVanbHDlD8
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: BC65tMFxwKZvXz4mqtuE31kLXJ8zXoxeajkFfkiayYS6Q8UBrTvoOO7OkCD8XKEL9lQ1aXa8MonM1TqYAnQychLqvjuKRt9NzMZwhQrnZWqQUKRb5wkN6KH_9dzH1wRhpYJirbV245eU7cbWinizmOq9H3yj5nErSsJmlT4VQUomlo67ySBtUIDM1lvKi-zXtRWQspNVxUhLsvHU0BqMBuSgGpQGipJaw96wCtvRuF8xmaiAcPkH3VeAWM544M7tBWGbGEei9j20NNfrvZGsa6lUIRvYR9tknTiMiPrYIngLgj5Fh2c
        - kind: bookmark
          row_index: 5
          token: BC65K8qWGNo0fl7a0VwmMnWFCOLxCLnSQ3znh7etFTL5IF7-kIZL4bgp5oKuOZKvBDIOhUxVgSHDCddRuUitEiqzwcTqrKNWrWRW_KAEaq9D5FGjegDRP3PvNZ2198a7ariNVWXO3M681W_LrWo_xU0DUlfjORQNn-HvCCYub9opgBnrNVqQBJnJHUyH_9_hewM5c_bS4HcXw7GVHOBN98ZGpl0eOSy51-MDg0LyduTbBeKdgQQuQ-YRAlqthUaKc6q2WQY2v-qnnTtuZGYSskC-rlZ-83CuYDfbkznzHj6CUjYGjqfHRHgXqOs-KjegFVhqmsGVovdDaadMgJhidCrCboLQXvl6JZfV-Zmm1yRppiXC92ZvxMN0iNzoHo6tcbBjDP4ItcE9_qb7TjaZsWjPVK6khrC-f-BRGAleOlPUsUjdcBUIYRg-N0zL6uIOq_HY9HN4g77x0NeT
        - kind: next
          row_index: 10
          token: BC657dIAtHEtmZa2oASlqRb6FhVeZ0_dZzH5sSi1U5MhJx8oqKM4H9g0SPRvGQfGGVvOWZkUNwOKJSNjFAx0-yLnZerxihlSmVQktvYQ3wRoMO7_KFkzIYm5CoziXuTPVUKQ6t_VDXmbChd_D_VaXe5TSMFHkf4zcSMM1tKEGJA2g-506vsWjvYjcyRdrtQMc4AZvLFFTtPJ77Y1Q0qZeLZF1e2TWzCMQY8hwVraDJCI884UC8HJyZ4SrNyEE3KUhl43Tip4B3l6UUnLThd-c9K3
        - kind: start_time bookmark
          row_index: 2
          token: BC65WsXVyWtcTBZBRjZhLRegEuCscdqB1y7rdDORWIeMAJ0y0gX4NpeT4LUUvgDX9msZu_fXq-JCtyqm6IarkJXc6D-Zwhy7uY9kLTDJF0jQmf9X_UDLkifLTmZT5wEaQ8G5603qiUlZ3pc1PevW16PB0DfFSstSurOzy76NUj0Qm_eI58MQSmxIv8YwcxGoHABIHqRd3sMFV-hhhdy-8ApUdyU_c5Q9ollkyKxD4cYZMdoiyQAwJRcSleBZJ-WbkiKIe8wkYvhp2rHCyrgwfACG7Eqwyc6nF0DJVGCbPrIqLxMv9whQ3vBVc4DXgnESSEwQU9z_tZymKOCQoc7KPF2E8Gc1Z6OVHjChxUxWlQbkkjgM5vULb24oNH0z7xcemRJr8SS7-PpVMQamp9l7UMHywtNx1xdgShRAyXVH1QVuv1mRcRZ1HCmXow
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: BC65_kzlBw8xNqueiYHYhXAZuhsZwzznfujChBB-KZpukrC3bf8D2Q7uMDYXMdVxe87qW3oB4Yfg5D774_OrYoWgdPh7SujXBLCshHfIV244Mk6yzLGtA5-2ct-QV96UCkn87U-uzfRQgd8oJEeXUhN08bbZXxNzBd1kk0KmKBjtQb_Y
        - kind: bookmark
          row_index: 220
          token: BC65xSST0SgaZt1gZLFvXRU32Of9ZTZh1VkkEno3ixYUEWIlbl5B0oPExkcWEUi8--7FLkq66N2FKMyEEjsnf82onwxgOQ7hx8LgwbYORJpfsImiA3GVacMFcg5H64o506Asu1qEnSWue7Q-kgE0T4KvA5zsepDopUhPSKZ3VSea31y41wTWEF1FmESeZHxvtqVVkuM_eVsv7-iIucGB5b4w9HDUod5H_HCiOOVwd3Dlq9pg6Xww9lfv94O5cxhC5qONTwqHK9e4NmutP41-vqSJYiCS318Ws6FfGQ
        - kind: next
          row_index: 460
          token: BC65OENe4kmbjosqJphQ2J9hc1pjUSk2mQbiuJAggYqCcNumouCGSI5rYn1p2gJ41qdWXZgMv-m17Y41SG_DCxJNmZfiG8aidZ5wQIhs-ZbeuUmOjBN-Xs6l37o4iQHUOoW6C7sZ_gFZnwKATC5ZgqEcIojcLEcNOOLx5B2mWTGEgdnSfBWxcZquxyMfF7sXq6WmKnkMQjH7cA
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7s0h6bajEHOwqQtzTrVVeVN0WBbI9oAHidv6dm5ur_e5d1ppuExeQDi2HiK8yKP72YW3bCv3h3j8rRzdMLs3QCWyaMyJ75fTDg5unzeBhyZ7F3IRAzkoOo7B_ET6kdRUfO3UbMFMg3d816GCQrWmUjmuwO2hP6CSXFJy5cI0OlqD3JIoa79UgBIt700cHwDIDnEYXlyblZXNzWP4N72HgtUesFc3Kzw9wH8H1sJReht0_y0gg6mGEyhZvV6AQRPWu9H4QPBdTqV3ingVFyG8cpL0ow0Iy5phkdcy6vF_LPTE-EFhQnC-P-BWsK6ICq_r2RXagGbR1h30OqFumuUzKiwdfed-CxUzmPkSq2PnsT4n71cpIfHXEpSkaImFlrOv89p34ObL6Up0C5PltbI1ZuQiOz18IRxDE4tfIks1QQBpElXV5VXhnRyJinxME2-og0kuWCftEdaxDLFGy4y2k8v47wA4vreFghL60ijn4GTkS5NyYI_Ig0s53k4LdeQ2gD_mNLaSelnxI6Ps6MZA2G9RZJ8vRmspsLY7eK1UVFjtFSvEd60FbbQ6j-hNl-lFKsfMuzgj2ePH_DSaB_0jP4gxzOgPbxRP5oz3GjByazv3qZlSFbH0Sq1GAzPa83p9Pq8tMQITxpKkdo7Aj7Jh9tTSqdc3_buGWR3CmiGN7lr3a0hQ_H65hWBPVTPKxKbSCzQXv9jCENYHZwVcRAtscLR9YY4r1WgtGdfs-6bIE32dV91RCF5k1C2T01US0RuII2j83z38IF5ms9aVS_Uto-RLzyxCSglkDO1WfM1o2qypmeuvFIemChNL35s55Me7gAbMdphYij0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BC65m2iLbXDhPY1wTyqWntjsSjWmSHNB8frPM6sDX6LrGbjqcwimM0mdGc4vj3efArKZYsj_jbsrVeYifuyagBZi69rr8XUsNlNo0buBUbcKb1AQUXpq2oPzHRRhaXaLv-YIOv7aT7j8hRHoa-P87AVfqf6ZxwMdoOyczKW0NOJmxVz_EK9JfKXG3AeHS1gnawrPuEIO45m3JXnTQBUgsI9NdmoQVYzDRKFguK6JJZQDZgtnUJ8DebIN8KPNV62hOIBp2Yg2
        - kind: bookmark
          row_index: 325
          token: BC65KgNqMNMRysXxL8A9k3HJZeWIyKwXTT3RRyxtel-fq5CwklhT_xiNv2soW-EtucCjbCtSG-EsN60X5eNsMfjOwo3end_Gwzcl7ZNLquYrjBoFjLgElYRIGq3TXqXU0SMy-JJQeDJfr4v3zbebNziCMM4DokX2iZ7s0dZ7rtx-PtoG5cHwO6uoEEcyE-R5-v6f1bAZtPoz2Ru-wQWY-zpBqo0BrJFoek5CXvq4aA0kfQqGhNS7ZhZ0S9MqSS7SXPH5v2T55D2GLIc85cKqpTW9BYNEBu-c8RTMRV9fCF6Fbvju3nndRBdaBAFZwM0
        - kind: next
          row_index: 678
          token: BC65kGzYCH92gG9nYVYQKqRhP2-2Dp0wGn5ZEA0PKf_cU6xYLGKZjfDtReMAPrEwWRrHWmBKOFEeaO4FYYa6fKNkWHMwRXakg_eSHQv3cTaxWyjQF_R0os5oTdZrTZEz6OAib3yYh4EqCVdobQoq0vFfkBWMy4BopbNezn-BnMfoLXe9hwtkjwW61wA_CmzPNUU9SYPjspWbS41p0Vb93ZLoGclAx725ej_vtcSQUro
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: BC657D377lbcd7VbTlnVUfJRMKuUT8j5t0Nxc1Z-sMtT0hWRUbO5XIT2t4VI4i5gHbJCzz2PE2AL7ii7IbJ5nVBG4vy64cRDIcu0tCEoq2Zwq7xO4EM8Yxce5rbXbK84GVnk39MrQLFGNplB_k_FozG7bZwUvXS_q5XFqvNqZ4ozBjju_PgjwvqcU4aFInrUFEemX12E9D3cdXGkuwW4xSrnlNKKEKS8XCFXuy_BbDBaHuG5sYGXnvb55HAimqr8
        - kind: bookmark
          row_index: 325
          token: BC65IrR4fUyKmnPPutR_C2B_BKvb5TL9AB4FEmhn8jf25fDL4XtpW9OB1wcPwmz4dfjYViu2n5vR4QErDsB9mPDeYTmk8oho3bniNGIDfZQNffsoKN0KiiOC1PhkvMZ8IqR3r7R90WdHojNEBpuSYNbc1pT3ckJmSRoxG7d1LloRE_atqsi4t9a8yeD13yNt_0K9BLADxIZIc5iBrz7MzuKCxbA9-ORssdxNrQfgAPh8DLsmFANy5X2Y_ChrT1KwNTpLCD-ZIHwRJuOhMDclR9BN9-_4O8PeRk8F1gGwgWdWQQnn2Imekght02Fl0hZdsJMnwHK0MLCQEYYDQXZzK1Z9Kg-9Po_SANayBcnsK-d2EVFah2bYFJxm-4cCe4SLZZoOvCadLi--4hsMbwVBn_jt9ydRMEqxAjWdcR7oV44F9uidE1hWn4guMaoaSjtM0M72cdHVDqT5GfLBRBqySNTAyoU6
        - kind: next
          row_index: 678
          token: BC65VQ5DayioZe5diRaVJAD0CIBDg7HgP_uyW36C6M0ny8oYv9TO3XTHaxOOl6SkNJoDQzNP0cLFsV1SV9XOR9ldSvIijPLw0DI5KUj-Rgqfj4wdIXOn-y06LMn8D1pTk2aYmwCGWvXZHDPFQtjnRRJ7y_r-obOk31Q1I5ScFZf4Hs9u9OfmCZ686qOi0p_N9zjVoq8yvFTZuZMoAmI7NWKXyb_A9jsG-ulJJEIMjeL_jGTJRLZWriPaxMHsHz8vp6sNxAoj-2XEKWVmrmxuGzaoolWTC8kEs-BT6PrSEnZ07ZAYh6ilqSqIcnA8j0Mi00p2adYIjfHvRivRnspcPw4NWr2C4tzO9WqUULcdfSSL16OHqALeocwBTx41yr7I5ktOD2Gp
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BC65l6tqVrvR8IBJplhkttQXlycnouPhDZdpKejKknSsPJHXpwXCVu0MdKLDyLhTCKmFrO3kBKhFClgVT86irn4GZB-02OwBwa7FYw8VokETkQcbNCGUOe52zQ3zouGSqhwLYidKuxLoF_f9zPKoyPfj8g5ZQW1-g9EArVFgMfnmKJ--v8OSC8S-5w9BgCBUEpxWirNkzJJJeXDDHjkowi9SI4vdDoOFwDPv4Jj5EHEiR1Y4rBOLdeBh81Q7QoPCWQnw_46N
        - kind: bookmark
          row_index: 325
          token: BC65gFE-UQAog5n-ehbsLWLLEXEo9mx8VclVdeNAJ_W9xyvaPdxlIRIZsbbKcTZItRZODL0YMHjpuC8sO0XSETPzUkc8LiE23Q51_w_AIFcCKXAOl50Co0zsM4lD6y5_-0zVfswQZq8kw5o2P75LiR5As6uDhnGSgGENXliRuT9TVTMnQkI4-Fo6CiadCsluG1TV5W_15_5LE06jnzKe8nchkLILaM78OCU6K039p406zqp6PK8cjZm_AxefozCwQaDt4v4Rpei_Z8H3J5xkavvyAYvEsuE1dpOzBtgOZJCFUMrl-cgBcUNlTElJTsvvVt5FQldhMrrHzHdV0vBeWGQmd-5DscGb8Gzf4pTQ-ZbQHdOcJit4iQT2ZPq5C9uKJRxIqcxLph5vhgHcQCylm893hMMVrr-agukKoM8Hbjma7OFHIgHqycEWs7sBV74gdz6Pmmcc6oeU61svusZzZQ
        - kind: next
          row_index: 678
          token: BC65jTwLLdhfGf91JCQot63oLfxDGT0d8qD8ij8APmUC41dbkexVZR7TwJcTTyzaQ2JmceJiyGnpklDsMGnpOvGvNdb4J-3PqAq37i6Jyv6aI9_pOxA6MKJPJccMUxeEyBcs5kCxEMz9222Arg5ECjwd-VBGpyHRA6sJ1OgplIHxo3v6bSB8mNALafqRXUjMi73YcAwtBdZ7ujFr1d9jVejez0rQb6VIlJElaKHZ2Nm2MflgUrXiCJHEVZFtLgnQyw2WQOiTgkfCE0zo2b9-hyC_7WU4ps72lFr0rKVa9rZbTLeocPdKMfI6aceKtFs8rjykNpZe30TT72_e13AJXBeS5p8MyYVajaoAU3KkubTyy9-dCrSdllIpci6KjZCnJA
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: BC65Dx23X6VrfHpQK-_9aAtcisBK5tCOpXyNSWrNMiGnBAaSdE0Xh7e3HCDH0R2ir-cNZv1C6WqrziulnkHWh8E3F7mBOMCtXRAYBgakpOMkj7-tW8lXLYfzPXHsjm_r-rjx6pXDL4woeLhYUrqw7_GuyuUJH7WJTKYSYvMRES8iCuYhHcJ70e2FmGg
        - kind: bookmark
          row_index: 45
          token: BC65oWfDqJQtY1-WBmFUZayxobuRoMYh0mshxbZ0X-fckUHtzE5-TlYmNWT_5KpZyctiBtBlJesdm9-44WYbGdivDWpSMcDyVozgrPwPp7b920m2697RSObGiYz2G8QdJjupcs25ReqvrzvyLiHsXLvVz-BLOOiNd4FtB1zG2MumhgXCnsuXJ2gcK__k8Bih54TsleTZILyGdrayDOiwa9h_KrvUzmrElRjnffPfPY6mdntNWpCVggezhptiN4bdy8hPIo3NtF6SP7PH07yAsq3JIF_ywpiuWg
        - kind: next
          row_index: 95
          token: BC65QbwR8_erM3BTan-ML4gvvcoTsGawEbL-cUEJrz2wwclYvbJVn0LoTmleXhbB-aIDwSqYhx-JgenjoRqq7S1K-0bD37j67BLqFMFHuiSRttsesytWxv4Yttgu_5VsSSaQBJ9YIo6Oy1OFI8YPJ_VDBbozXwsk0G0HxkAgBQivQmXhunyFXMPBzUlLGurCHnw
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh5AG93JmNJ4XIjFDvcn2cTp3d4osiRmt-YMQCLMDpWbGVJwKHRHDBcxkdDtrLJgTwFMVLlhy1WDtS3U1nqdw8lVcwzgzmvtlHBLGoS-ku0QmkfJ3mC-ofxor84aKPy6cXnwlJh5xDfFqnKbss9vhOHkSckcypnTeplJQiMpwXE4YXsyYyoT6o_El41YaPhUNnVhpAJezWP40lApHb0kx81LMrHlHuH1a8HWg0yz9_keqyGqL41aV3wdIeVBbd0sAZ-ExCMiPQdOjwO4FSU4cEEH-8fWdiI4zY9OINXfOVks9agGjOzoI_kM-dGorOLfGoeDRfYCuSNz6Pxs9vIAhWCw574kgLJ6RwdXmnz14nPUuXocvyITMJ5VaQYpe7I6DqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoHqZX752LtXLE5NJlHjqfImukZ3JPfUS3nm8FhX1u6BGKyi8c-6H0fdDoabczxRZRa-zd2mLSgLJfL9379WKgjiIdrPYT_E_Rf0I1EGK0EqOb8gCq7lIOfE3l02SlzO9dj7PHCdcTlIfuTeVHjntWfKmjtprK06jKUcjW0nmc1WouRs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6v6aERfJ7IZGh8lGC5RemvKEwbx5gWIJJ5j2e0RJq7AlkkTukEN-HphRETjq5s61IAeAQkN6q8sneaRYaSO84cyxX6-NovQdKJOrqmaepQ0DdoyS0IrrPnnUkC_I3PwMliKXU4sjIOVxvEjV20EsGCrLK95EsTFd1CdRkKjUCJrcg1bU6NarbAN0TJMsPN3zd7FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvQ_O8IEFGTHv50ndlUaK9eRgJ6cQqe-D5PGxyC_qDzMVi2BkBrUxtguPkQVrGz-pphtG7MgPaYZh8-IBxTsFVHai0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BC65I2XJu1ODWDKvzFsjs8ID14yh2iJqwEcbOKo69Z_OBFA2o4wuNwDkhVSnsIic88A17ugZ0Z9NT4VURR4ev3xjG1nSnz3NlUI5sVaOjBDJMOgo3rMyceebCcSXxaf4yoNY-HutzH_7btIVaLgrGsyj5LWOOxS6a3OYhYNSlA3t4MrY-pNRXAQBB0PwEtugBz7UUzWS2TF5EqdIpM4laO3CtmJADV_5lu_L0A29ufwi3OcW-QCMJtLp4fFn9PwTSkosrS8tE7a6OBxYrRWk6qJirM_4PNSmP-qtyw2pBsm-wNqmF7oZ3JrZzzc
        - kind: bookmark
          row_index: 240
          token: BC65CPTMwlcSrs2mdjiGHPJJmnHmbrhBtaIT-RnSV-sCamoTGVNGjhn2eTzuO3cbZpjioCoedbDTryewQSQQrXGCgSP22PQ72wesPYk7f4vLV22w0oZi29b1NqJxozM3AaA2Z0dM-533cHn_VJf4YiBsNIox_me-nJAXFJ2aEHV9ONlPsw_3PMI2w4b3uNnr_zLFdmJgI94A6CrV1ZwFjW11xceWfjNZyv_1Upvl0etDPCDj2DY4w9PzboCm4Ofo6qeNtJL-H_myr_vwLrSh3MXdfMdBd32IpCQ4duuJuiChRhWlVT61jQWPSZ0_FYKLNYrnIhIMpa368UsLDtzTCF8msIBdAd_L4EFIUJxAArINqNgww6TFCCA-wmJqpMy8ugO0p2wBMbcKvXX68XS1TuUi_2eTFmU
        - kind: next
          row_index: 500
          token: BC65pVIcewK9luxQL6JZ1hBZsYSA2MNq0LL1OCc9OGKZY7heJMZhPamt6gU8RPdFlhGJ0Hth1MRaWmrvVbFFeciRc0wpXubiaSYss1zKhyGKF6byanR1KMeWHgwfCavhJ1rzQkn8EYwIaIBSz9Wu_RRmeiYY4HU9R9vxYUB0dk2uYO_s4KAS4QFqiy8iJsMn3rJ4U-z5o9Z7f5ypRfbWT_9pQ2OTh-6ThaEYxvA25GQX1b-JJuv3BDc
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: BC65dQuWpo-GrgLU6aS7mzMk8I0LNhwgZ28_W-ZVkEPGDHhorrVutt60m3f61TkyvDE5nueEooJVXLZ-F0dm0kM5MZ_vrTPoC9XPqI_RJ2X4q4Ft915dnqfDxgphd36KrBbkzXyOM3j71e7mGFcgqbar-xKNamJqkYj3K11qH1ZPIaA-dSn9veH0F7nh9J6g-5yGzkDjoajAZ2i--2nM0BQrUxJu0hqDSPjgVR7rX43Yd4CCxVuLl1sBQ2NMcVvNvHi8bFnPqywyrFPpa1TXI6MNP3ldTqBeNdLk12_xzqfLALekiPXrEJSDFERFZk7KMeO6tc47fbkqag
        - kind: bookmark
          row_index: 240
          token: BC65tNcQ09pcSJZUnS4KUQbZTW4clQWdlJRpKU3CCKOP1W2A-qW72DMGEABZmXTKmNhWq9pnPBVDHU7pXu8rJTtGbf-O-6lQ6aB_-m8lPCet5fOkj7XnxjrmvFN4bc8fXXTnQFfu0bfejNmbJT9gQegMS99Hc2cGc0FOzK6I-vVhchhfGo6LOfuPWa8ZpI0OOyBTUzboufrDrXN_VaWleTlIHcW9XgAeaY8fHDN0756069GaN2fM2EVXEg-VPav2R3GMs96FKy-mPfx32Ot8I1sJf6MfbylFFulPMJ1-VuKBfaBOBh0n7uHeBMYdPeNtk4Cvqu8WMhI4xjNUsgR7nkudvxsvEPUnNE0VUv2Z5vgrbmo2eXLCHgs-IAnM-CczPqWoq2OHicibzj4VLt71FYYe2TlLSnCp81WGbq6rnQjs2YYmku-wtcy0C57ttgN-uXgUhPRZ8HhRf3TBVVRsFD6W2je4zKe221i46M_3UFLOSDozCKf1JmoYerzOELNYvmxp8HNWRp-1b1VYQwlzyuKigtfyaUZdRVlRNVVbOM9xxvDWbaXmYKwp8BbXmCBR7Nkq84g
        - kind: next
          row_index: 500
          token: BC659zpFSNRT5iaBmm0jk62833XpMJSpbH7gP_ZF-5j1RAfsTmEJgGG1jUA2BjdWiuXm_M6_e5Jlw0dnkgZKWMJkh5BWHDmJ_Qzcu2nD1m2MGlxaKiLAfDT6JgZxDAgwKl69_SWvSheo1wcLJVsF0Ay4zYGgAFbSdZ48qAENwpfsrge6q7FejAHbdKmX6LKvJgUWWn7DrCsF48G0w8Ag9zrfYHtJ8wnQ8FN1lgxWvhbAuQCRx7TvzZRde2461bA5nj7tvaBqXVf-ZZf7enbD8T2qiLvVLxgtn_v_ABqN8RexnH0ZtJFIXbe5s68AyUG-ncKTi6_DtLCsZGOJV9l6xwOe85GZ605IpJBUcuX7_ATTIl-ZJB_GagpCcwXdxpbXvaqZ97_0_ohH3HGOIVqc8NU3
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BC65iB5XCWLJXzh4aR2iQFQzGr9Hvg98H_evkJ5KinZti9Y5fPawRP7-4kYIao81qvNH2M5QxXpT1-aV22cPFmbCi-oszhbssf5THsLOFeqod42YaZHsCsbCuo3vuQXKnuEJb8dX9InnsDrtRxuPOLVZQN5gEByprOwQohDuRLt-2r2qacfG8cp4tcLt2dy46YQ7XNdTP8iyHIUajSNx4UM4PluAs7_XsBwHkchdkct1tsA69XNydG8MDui1kUp3XAMYJrjVgW8qbYrq-MU
        - kind: bookmark
          row_index: 240
          token: BC65sQpgG9k4Cc04L8qaRC5SFuQeaQVjMtueOicFoqm1ZuEvaXPoprWLPBU60dNjdeQR_4KQt1LbvEKWCy2rYu0wOM1j4ftpsUOj7fNl7X16o9SeOHHe0aUbd8q59cVhG43jX2vdEaC3Q3E6tUjfzHYFbztED-yXNpKsg_rE5pGwhmNGnSbMbpypRk_4Mbd8L1vS6d2XY9SXqsCu9KZkK0Qz6WHEA2bDvwlILimPtlD_c_WcV7nYTKwxCfiRRhbqHga8S6kxmWs8rjejGE6IIsf-oMWhMfsy8SjA_4-Htd5UM4DAscZ2K9qeW2t2yh9OE3G0OyVKLRJWFzGK8WvKgaFhk4EgDscj5ZKcuNcI3rVHxnWknDSjEE6NHMSYlQ7en42esMOqFDbnZoY27VwluC81qyyZjchAldRJ9zcc8KViOD0aALZVW3PwPvayDxiOTc3pRX1WY9xFoNVWYHqQ81U6vLhgbzSV0UbQH_Foggcp_n63gDTwh4YyALfVTjE7dvfh638vLzZ7ef4Gd1pjf4LZRaQt-RQkLftmGaINtselRlaX695CRasbX6_Hrw6Vf6bDoMrxL37lIjS_d7IH-jzCK-sQPSs2HFzj71WjhRkaScAKYEGhsnrjAAypPBAEQBfgLoAw_aWvtA
        - kind: next
          row_index: 500
          token: BC65I7fqiBnNx-pAa88xrOUAPkPALrZ-89akNxRZLIFJ1JZdQ3JJL5ZUts9NoTuoDBTDXoP6zKcYALUzOt6sGBiHrUlwmrx1rxQz30Krkdgekvjehx-UXNdxTUyMapQgqHXyKDoNXx8fTNZM4Z8kF99_R-m6EaJ8w3z9JDEJs9AThOUlY54tf6Ojfq1UYwBceRI4CoKRoH_LHo4i_Wi3QPWB5ipb5m_JZq331oAhpOveEa7h35L2ZBpGycUg82fKJK1laL0sUMIFWtYP393wJayQFkEkl7t8h4BNauEeJCoctNPd-DU_jU_Tf3-ZgWlnWMkUg8V46kres85H6fBru4nTfDlYLMTQkv1kf5b9LsIwp3VB7CX6qhUDEnYHdlyP_SSEuu2L6l5EValna-8Xj1GK
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: BC65etri4N9_4lJngY_QD_VRFlfLujBQnLFHFV5WjmNzdeVJuSJ9BwX8sv7xE3na8Obob0fQT_J2DVJmu8k2OU8BFffru_31S-IeL85l04mzfkg74YYP6tG4bohgCm78TdwEYLBb87qgV6ZCl2Vv_UmcssAyI7Siva3MiV_bXYM_3dvUU_rPBtgZ
        - kind: bookmark
          row_index: 3
          token: BC65jBbiP1wJPWZdU9Eflq92zkAK3TTDkwXTz56DueFtzU-HDDLFS1YDD3YU3DpfTS7aYk5Hmm6Epv13csz5KT5nJZ4ATiqyH69PQUNXdWvCKCWdsqKrGBmIDIftEgyQuzGzgcuYKWfwNPHA-u8oLmKueMTI9K0aD_1qq5gCEL3L5BPlnhVMg9UbBrvuPpT6rD_kXh8Q5Cr7J0YCJmEz01DtUG2nkOSbyMRbKRRb-YlL3nu3sq1F8FXBcSM1OaGCtfzqXsX0yJSKjIUd5QCuiWT-V9dH
        - kind: next
          row_index: 7
          token: BC6530D0mJJV64DbD4N4vt8z2KuWtqaDMYEHrGORGmPJcdv9zWAypM8WbNcrJoMEqimeADXBmFHbZSNczFZrr96jmftcoRyCFFGRzYxZbOV9ynXFmWGhmNLHwrpYagKIWFDPXd3kSuUKMShsEY07Q5zbHuMYGPjHRYUK6Cmz6hJy4MzookMAnERZ
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzsizIPQdkvF_PCQJKFq00_rC4s3YHsU_Ww66QnUEJzBuxFNpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: BC65BGq8NPMbI-appz-pLvqB4Wiu3NrAZMHomw_jhYTZieMs7FcvsIN3heqdpH4BmgjDICaHesm5UoucVuOOq4ic8__xscIaXvJKVGgNvgIvtKhq267V5MwLBDWy--k67OukYC5OYcsBJlhqvZc6U2E9Qi8BcgrGnkvhfIJOzUjFRiV3lcf99DWRuz3Z8DiuidJ6uKAxyD9tmOcC8DkumbUJNH0ugbaiL1u7eTYKqw5oY2jVRLlkVVavCjpVoIXXg1ZH67of1RSZ_jLcC36rZ0U15pqHAlEEqpUmhA82YWLmw0pgGkTkPvMySD854trQkGVfTJHWzurnG4oREhpS54otqpYR
        - kind: bookmark
          row_index: 12
          token: BC653p_24CGCWSSyBlCI5hgP6JFhQefFZzTb-UDsZkP0yAQjLi_4E40awAeqEZI0-W5Z1fw0sxpGCg1IqCzeDQX08g06vJru9WtepW0hLSmN8v84o2xCOz3yCyLLCqxhHUxvSCIg_2dIgSmWTU3uRy6R0mAUOjdZbGjXjEvQ2kVEtmzIYscFKcaRe5n924E2bqe11b_ILsjFU9w15e9i2igxixxeqHN87KP2huf9lS8XAMLFtZARWWWkYWPQ1M_4cPNrMOaWveyQV3mXYYk03GLNpwDuaQeiVkxuFlo2NPJp1Rr7-Hhn08QN5_usG7shdgEZvoK-ZFOC0RDX9AM0Num9jdFPMVi4_DY3KVJW3HOt1CvDWzCVghRMEaV-b8uY3-al-Bf_AFi2EGhuj1MGK-Ws9Rii5ibf5kAAkQmEsq-s-ssjVhDElnPTQfJTYz8QcKpKNoICC4dyjT-HmCeqcG-7KoSbcDyVTLdRUs0
        - kind: next
          row_index: 26
          token: BC65ydVrF7rX3xPYjF6y5x2lcvEzlqNolGSHghmYnO-sNnXVJV9CbkqUn5z1_FRbhzk9zztkf9f3EZiQG2IfgXTYmfptS_XcGiBvExFKPg0wWl7VnmT9SRLncj37JP_ChDI1OPwxrLe_SHYlfuTH5zY7UFoxSXLgTXhA_6nQJyUg9BUMKOo6VgBxn5_TaYKuz_W_3IoSEVu_K1r1BD_dxa22eiXHIt64SuDUA1Cfo0UkQW9BjiVaUHEn
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: BC6563NMrWct2gAVaY2yPOAuYMTV97HyUTGSxyOVgJ2sfE1Q7nDX4Cs3XmdeeUcNEcMOttkHi4yY6OmEBw9-HOupfwvWE0LxxgVktC9jx5r50iapvKChD0ju4bNK1BWoztlRL144m-Hl8XpGTlxWbE36E1lqNFmv_LwhUWD9z2PENN37EAgcxIOZOzKIedkN7ZMQE6i-mTekQVqP2QEwpVWh55lLIgI-blBP28oEq7SvturDPH-XrQUvJMB4XKWLbReFtTKTxkrAid60-A8zNDVr6dAM9wTqo63X8LIR1uYQ0DpwlRfzhWCw9Lpj49qUjwzsc2lzClnCF57Rr7LoTuHEcmuqC_Dp4d7kz0M8g-qJ1ReTX4y_aXmyOX2wqKLPR-G-Qxib
        - kind: bookmark
          row_index: 12
          token: BC65kYONVgUAqCRucasaYL4HfO5DK7Fn7KfuvDpDkKX6fAUyU0-HbLq-DpLtii9zNWI7s-azJmjkDCzybF0ESI52FF5_5EPHJJPLGhVzvnjDOYyWlCq6fIdCcCI3LQPMU6edYJNxhNQXhqEjOAwURq1T0tBvb6z56XWXU_azJpOQX6OEVoTksmfHpRJS6OI-ESkLZyFrv2pJab-WUKi0vgNomZebFudXba1ygxDDM9UMcaCXWwNH1MPZI57exEcuP97eeQY9huOyfeA-GC6gWvWE8LOR8hPPdFG291Y-96lxaAvNiNzITa4POzHs7TPKMllCMW8je9U7-2Wd9Knw9Dsvd9tEpz5hjp5UWDvhwSJRqZMq9dCS-zYFfbO6RQsv22Vy1_ZjBtzHKireVSJo5OVKxaugAVzJIihcMgNtjhZXQyB_GtSf-wmNk0SpZvkBEnfJCY8WbTQwNSC9S_UGflzD3s-gl2WCP9R-FExMVrG9av-1Ie0_wyBsWBG6Vk4mHFeV8-mJCWfJvnwB2ZAZtU4W5DMtfYGeSyZmko1mOZw3VmQoQ_CslLYe_YVBy09wNnmRC0pxyz0KW5XQut_2wH5ffAK9gxVd2URvJsepXPAotidQ-uPqyLgfgDP7-8xllP1jIDO2toD-w2yVAA
        - kind: next
          row_index: 26
          token: BC65SuMiLFZ89a8RMOY0xgIVXdzjymleTguYRqkFs4zp5NjOGf1Eow6Jgm4peaNVXpFTPim8IT1UnHhEIVdWmbFnem8oZvwL-jp9OM14isFWHHJ5Kdv4o8QSNnKdrR-6dR3Q6HLNlUGESFzHvxeZDykSbE9pVqNXhRA3ySMKQwShWufiejQu8OWXpVliwBSzI2ETErQcSfB_EpXHC1UWxovvD4KtFtNuv4XS9tpiyGvMn1I8uemLGWpSznc6DG4MeumRjCEeN8Z5qdTUvzPGhTfCU4BbzgRvoeV3Z8V9t3gVarNfZfR78wYa1eGfbj_ofwJmwt3vq2BJgr7ELMDiVhcurDPLprYzIzwtwDCxSGkeyfJJauTNUX1vkd-0mshXYxYsbj93I3nxv19nc9hetDh-RW57YBVamYqnhgND4m4gHrSYuoc
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 4
          token: BC65q8Nggj48D7mmfMkP0ItRcAfZrHcoUyJssCpVAW7nSnBc5Dm0oVENyLxwpX719-3bzkkBFU3tWzl7f7ma5qaxdXBIgWi_z2uN312UU6XFlEotVS9gVZhxiVLH3Ge8J_qaiCW1y7U2IldVpQX3PzwjlvJs4mboz_wtaVHRspRxRu-kn49WlvDwHv8se-CSL0U2uiU9eu_40P2J8jHXSecOS0L77Pt07SgpwcqpAvRXHI3-ft1ZhtAld89ilBln5jQNtKL4i1K_g78D-Tdf3g-TSnWloFkckRpX4WzGfELoNY_a6k7O0AqMZbVTIFMt9NecUlFfQ0KNHQPAKUb6u2A_EOV-FaAckC668YvmR2tolfboM8NB6Wee0PjQsGi0GPhSjXrzFCRbgDd8ZZ81lePqGI0mAz4OCTO2am1obK84W7Nq
        - kind: bookmark
          row_index: 12
          token: BC65fKjeVXeb2nkDD-9TgpkCwbE1aTeWDfCILXJyJp1OKJFx4E_XmZbisEss3BWIdeuOwjxmdxdpb3NUur9hui_zUWPjSOrH5hbKtNUB5HrANcYX7nrg-LqdcNfngIAtx3qNEgYvLFX5NSQHqeuJYcdNQQZA8KMjgpSBBQgOx46q_bBJwRrEgjgBLmjUmcdWLKTy1GjYIBdgp4ufYGDMdVU2JP0hCf2SsLQ-EAw8EDf1f1CKVY1xL4xEwIDxuBd85nH341oGPJNWvOnIU7QpwujNcT1J_w09wkFBBPxCzfF5QRbj-dp1mipkWwKA_ff0p63fBtd9hvBap7IrXBbWaa4cG579u49a2LAWgx4Q0BaHfODDzDh4hbi-XPASU6nj7_2Feiq_TlxQLfn3X7SaqleykSnYFORXnCJ7mf4h3yQCg2WTiP4YVrE8jF9PetdFeuVBU77EKVkLy4axyU0ol7U3kDIDSpr6yyENhWYgyDI2ClkAMcOgRc3cMdnDeRi88A-gshc1Z1WG_n8yM9Cj2KlCN5SxGvYvqh8urrutr15829vTbgFfcrEBWgTHP15LMC1L5OF6IHg5jt2uCu8nweM9bChXXdhh0wywj4CWt-7KEEOewVpqgTfakzMWFc-XIYyiy84erCE35FFK-92cRQ
        - kind: next
          row_index: 26
          token: BC65LDOfAfPLDRcjZhg0v7V_y6rxDgroqAOHSqVykIgSVI7KkmhKrl2m9DlgTMgPI4jnpZvk4kCJ4e6V-1M2FbgQNKEzcXB-XfD6vYiU0X7bJHT1fQLpybI68Us-UD_cnmZOHGSVCJ1i7eG8zy8taPe560w0umYriYYGAY-I2LJ7OEZR3ME6kHot4_XBy0Vqxm9g-dBE509pcJXdj-P0Qh-X-9b6QAkNk5Gg7Kv001UJRZ632FWYx3hFObr0tOOsS9FqAsU8hSE0QgrmAFOH4b3kbC8n7hIQ_XmiSXI_mQDOg0XRGCTYctgpz2n-XMGuDyvhzkOrLl8X9Cdej8lkrveHpGKO
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: BC65vdxp4ri_QUahDL6O2XE8Sf6uWj5TKFNiAeGWKnsg-6QUfPU-Fc6v_bhguwSMuBvDjKOi_iA1IIMAwpO7U2NCd_3QTFyd3Tg10J2L_74HpcHW5NPY7g3RFWOptZXCn4rLwh-q67_aZgbuyv4WrMJ5jPaZHL5C9gV6y3cIdCcU9nwg9oWxH1UG6Lc
        - kind: bookmark
          row_index: 69
          token: BC65pafICEGg-2yxg6sarMOZLOfJhz5dvJiGVLzdbsyFyUd89cIe2UcaxeTjQLYRdaBCuQaXacg052NaVrzS4FjOJ28TI4fCxT4tzj6LBl3u0frIowZCty6rQvtTkh270ZoFIC1JRtxdCQO3NKUraqlK-8y7tfuRrShF8lD-vSNl_Tj3ZwckHfLaG4te3Yr_IYKr-1-EBpdQW4D0aY3624IwZ7Iy9XDwMBzku1wQlIZnEqr2yIInfHWjOsIVXSPW40JlnT8sGGd8zBLEyUwuahpAAGB-PhvVl8v_kwoLsRFqic6sxdMn_oI
        - kind: next
          row_index: 145
          token: BC65R7XAVEE_r48jxYeNmFBZwrUnhOLRAdC7vgH_hNogKNBhyUQq6xcbOTwvsco9MQGIpX-nMtD2a3YbVckSuegl5ikenujxpbK461kSHa8w876RJLeDu9PqXHykoccNc8DBtSbiZBTGkIbWMA9Xw1_oeJXPV3OGPXbcv9_CDZT1B8WVEpP2jbIwWOx9cqEuW3WucxEv-N3RU7vgqHc3_oqnaBTqhQ
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYOcvUNeaxcxt3Z_URDvuVDZobmNy3WTEMYdLOrKGq4ee__VvLPJE_Rj2BJIqUyDDYeM1kl0JagVIGMjQLyjLr7c4fsbhFDtAeNOlSG4aIKXqSH-3e7J6Rw0dZdigLdeFLV5Ny51kJQqI0sxWUUdRIxJcr0snCUF1Nji0xIJzLqpBwsRaAikV0tgkw5DbC0AcXtxDvekOA8cVPQSULBlVhU8pdqPAVWYTATQ-XUl2Ipr33cxqGigEKgPSpEjhINzXayJKSrHNoWJFBDz3tO3shY_0zY1UyxFTWLaP0fYQ37BI9tluKVWGLedpPpgZDsmjwwJmyw3bSLUNDTt5TnnsJ0aI1sCU_Pfssiwsc-gy1sRSZO5Tpnr20lDkxDB1IWx1bSndeyrUEyY5R7Ka9EOrPHkih6uR42cPiPaUr1dAU7DktRLaDQA259d-AyHYxwQSPnqug1ciQxMSBpIpfQ4B4nUf8ZhbXsVIGnTYTp38f-fJAWrPD0sZafc8L_x1fIOAFrMeALPa3v5Q4nCoBaOvI0FSMmHJllN9lPinjfQCZJTFtcTZSrgWs9_sfjWyKpQSE8P34_AgdJfpXOH4A3golnyYePWk1z5Sioz3u9tlcqIIaz45R4Jf2blb5DjcfX50JY6Jts40m8oFX6eCaKU1-Sb-zbLqaBQd2wJbu5oQYZSBtH4aK6W0WS2mXKe9BaWEv_oKU4jLJ9gw8SWbiUFFsigXnLaqJ2AxAMWRv0fFNytOO_U38DjQsQk1Lcl_qJuXmsEHMhJUy11axMaP5RQPjj1SO4ZqrREYqo9pFlpzBxv3Pl-9qkTSK6DeOrK7lLe65j8FUGNEHcgM8E9L-dgqtrd-593vSNGjf53B23JoFa6G_vMkY2el1tLX3X5KkfE3SO6SWW2meOu81r_xhh4GMKF3ZdQ4QD2vrmy-r8JX1Q-VSNO4breeFHxYyeiEC0C1dlGt9wZqCfltRyUz9ME2MWkXh-3IIu7Rx14hX_Y8KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BC65lmxgj-a5OB9GqbG7oyDdN4n0hgq8qP8SZtLhDMePUAgxzVL6y8ya39uJqrGCaAilr6LMjRTA9qGHnprVc9Fph1cKCoEVdbyWSU936knwfU4MLzy8TykBDdjB_5BpyIlZTnGpek6ITIZ_gWY9OFdYhyQsrLwRgPXvMSIlrMtGf-R7jOsEK0uhzlMX7aKX8xmySC46xyqAJ59tnFzDbSRGF8VK_Wua6o5tglNKQ35YdCFm5ioYanXELbnSnKBmPHN0ag4wLFwmSwdk_l9mDYZ6Pcb8DwCTc0k8D5FsCI3yvi3hhtTFa0FG7ATV
        - kind: bookmark
          row_index: 344
          token: BC65qjWpURYKIX-TO_RznXOEUwmx1OLgDBD5dcYlUxnsPwuzXteCRgrbTNUc0u3DinmTkRi-wiIBaKABeOX6r8SVj0OPXZBm-U4O4IE5jAyBosFiNoGF_F19ocBRrxRyxbtA4NRVPDmqKe5MuyFdi1AaHNTbNM3DHuX4ncdntSqVwsoEndy835wCOnRN78xTMxbGL8WxIK_D7V-fw_8Fijz_6yqQwZSfJNg0GqsGZ2tuxerFX1TVCnkwAf4HhBunPVHdQJ3RiklcwGV-uStLLAdZDFCIseXa3r4Qyq4Q1nE-B_l3ejlaxjMZQ9vuSkfHQ26CZHWozqphSyiGARYIjY9h27YR47MPTy_eD1lipFk5xh4QIrMN_28b4mUFEl6bJhMrD1PdPSZt1qxKU2AI0nXsLc8zPVbn8twEAMR6kzGyj8S7bp1FxWfsPQNN32XySmFdYCpmWxGATvALe__HLkf-7WhdW-BzY2o0SS-b74PXgyt3nc406jhnXDlMZUKxPkPenoeT8tkah8YnmyY071CiLGxb4OsnhKZgSiSFz1MBKG8hOXtEBf_h63otHK2lSWtKblsR2RWB9VkuE_cZKvOoBmGRj80S
        - kind: next
          row_index: 716
          token: BC65jo5sMGvtyeTvl0_Z710Od8NE_r9-px-2wPPf2wJ4BMh4LuzR58zKfTDENdGXMQidq4JVtBCspQvUvl8DZXkkaEMMS9owV2sxKAPJ-vxA473fBYhHVueJrNSrfz21aWbX-p9OqTbrFykNuP8V0p5xwLcM-2RlfUOIpnEkLMIHErT1LNlfrYErj4_ny-yijA_ZwlQCQUDXp3pS5X-4_gKMrH0iZj3LR3-5tfT8BjgIMzXERbyUWE0UXCjs0wMBCwOyOLalB3LUL7o1rkwrHTQQD8E3r3h0u6F3Tc6nnILg8sKKAkYe_Tkuu7VjZ8am2-rpo7C2CaXxe_mGyPBU9RXIXGFd0fGkKYJ14PZqNZyWWymBN5HLF3VlYzjI70Cc8L89J0VFWY-ckgDH4qew9fgByq0iWNkgLutN0Fe_62weuZFyn-mO85zzqXbBmhc7dW67g0ILLzLpD1DN_N2d0UqJFLNJ3rWy6_fwCNCb6mZYf-v9Y7Bg6T28Lb0LE9pYsH11zZ2s
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: BC65qGbhsmVVehLqSOcdoCT8DS3y4rRaw5zpwVF5ZsRrzSbiRddCsi-sDsRiK3QnElckJtFsBv9eDTy7ZHdM43clUiSP_oYzN__eISOT_e69Sub5kyuSrnswfgNiJABEzy4e3HF7E_MEt52VVqMOfRRz-6MwlobZc_RzvMkeRWKOlBTpjCIFmynCrnYzoYmj1rtZ6l8HKaRBJ1JhElm54hPUSa_qkIvbhmuMUq-l8XEkBdIJdiOcXnP8UaiJ7est1flnlus
        - kind: bookmark
          row_index: 344
          token: BC65oXDNxgE4eUmkVgDkrT8PqnDUiQEYAXZZ6TWSsrofSm1bBFjGnQwLt_Jx-BukaTvL0wus0StqqJHCn0GkthAFq02HdYJfvp4LbIEVXuObBpildTkIvTLnbF914bDsM5D70QpnqxEo6DnuPCLYYNrOFra50XKVWHJhzVOMmEo5SVQUXvKWDzMHEWZff89EoZ1j_0StbWk9OWntfgySBDz-mJmpPiZqvjj5Na7qkxU_6en8RtvMyCV9jcpLZeayRm__KnjR7C4EbEQVuaZJrHgVk61XQO4FmGJOeBxshOND5ZhpzYKQzrYcd9wQ6K9CpEk6xqIjib8F7ERBVg6xKMLwn3qWOWsqaQdGthAamYQaIDoqK_JQ4IcWwkqZMdsYDkNpUosuXW-0F4d2LV047URP_CzTS2vULQk79KTjUDO3pL9mSIUfMuRpUr2bLeJh7z2o9PmKTZFdFZvU7B20gmw2wSmx6DGhlHe7ZsBWBcsr1iM210rynuKQsLQc3Euruv8xgyNoTcFOyQIR4CTgmam7-DwY1Wtk4cXd
        - kind: next
          row_index: 716
          token: BC65U2_nFFuckC6Oqrphyg9veaa2LN3KHDsLse_3-c1rharL_onabc0dDm884vl5xLzyXZcQRApNK4WMqYBx82zKt7YUplfUDo9gE0LszptOwkKv2W5tz9BVRoXnOxeXghfDNGl_Rc0PzmaY2uQusZ8t4ol4scEb2r4PlI18Z_Ux-dDsF4QuQgDAlM06IH7tfPyX4meWxtSDNujS4akVcSssfdSag63qJBfvs5455HWzlZtH8UuUKX9bWtIsK5ejmuLp_vHTIbtIuxoqry0G3Hzd1VIJdanUbj_5VUOvOKNs22wmse_XAB59Y-Gm50s-3Qgtp031EORic_j6iiJ9weozJdW8cg0imssURMLHzciw-no124S1paCyeGbqmnAQEddrXAYodg4SJwagDdnBMw
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BC65A3QM9mq4ypbMmOmIF-I47pggSQjD5sWXao4e22U-2XcF3ifsOFttyk-MRZ572SP7uOHksCEGbwK7zQ1a2xv6tIXVNPlJ2z2_b3TEcbQxMaaIVGPU9a04DsdWgBMxdg92LGSd1k4huVEKPsmZyEqMXHMM4_eTfrXJuAkEl497dU0ywEjFc3hZriUEWrF0iPSHqoefyVW1vWIWa4hTztCPTvUnxxvgk6jLwSWAUm3UB6g-EIPRf5Pah-2V3nhgaYVatFzV8TbJ8lBVKDcQP16AL7e3mtEFsUEg9vsXjEM
        - kind: bookmark
          row_index: 344
          token: BC65sCDiJZNxvHVSEUtneXU3GMLdlPs6gM8Frkq3XFWSMu_tV5dPON_Vx2nO8r6yhMR9s4LZVR0tZEmhT__e5Q3XNrJOj03YVNFvpPNtT33wNRhr4CFYqqFSP5QA3kL-ILsmjiKB4q8KtzU8w_5N8u8OIgkX3kjrxmwCyitOmto35NBpMrdqKXi8-mDaLoV5AQa_pCNy5cCryPE62R44ijz4OcRHOPTuBJYdbUnk0C5I8RS5VjBRPLJSl7Mcj4xDpZmnCM8FRPmFdR9bLNeqrZ93rEmskB6A2BzLgq8kfxOP07a7BYO8hxpgJYtRbcLigggDwR9K04Os2-68omWpHv1H4L9oi3eZ1qyxA0ouzf6WAt4K4lTTSHlMA5MQq-34FioQtGbW2nnPJYdENK0iAirxJ85GBqERvX4xnKspt8IuUX8RLe2QtsExJvPta83nHg4hBU5Ldn26gJHd2xxQiUvTnb9kVjADClUE1Lv7H-Qu8hu1aqDPvhnh16dVacs-335UA0alNKK4CabaA4N0VtvJZkEXiiX5ce-NW3_HHpSoeC4vXAN2
        - kind: next
          row_index: 716
          token: BC65f4m8OxZ1EH5aSfaibBtxouiAz5ETkEEoUa6DLKn3YF5Vl3TyttJn6c2Ue6jyIptVSNdLjes4wCM9zakaziQWeF_ggnzCCcWjUTAOisdW_4I6OMXrTQg4jsOBsjb-_wVQ4DnbjCNbRu2cX7nWIWNLSOXqpu5nL-DSes6d5nmk7b2nYSQ57YX3a9o4JE5cxSxMwBT68l-KRoVjig2byLIQr4NpU-tN_TNW9Ak_c9sH7C7ApsQUQDi19zih_1J1aoNKkU1JiVOrjOwlISEQu8tnHEA1B4y-9U4PAYcL7xyDKA5IYpF-reDvqb_1rHtRijK-rZNBEHBqHjFqUOqxbHpnaxyoDIsS6j1D2AEE79XvuVJWyjeYdIBgz8Lz-NxH96jRGMpmW_qR06sQEdUO
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: BC650UKCHMX4aMbpEtGYqTsVgDgj_sVlJNIo1F_7N5JZP4d7t34p8dFT4a8cm2HKEOeKUhFJHgHlCE8_RC2ldMH_8zkXx0uLXiFuAUAZAuY6Rn-C2tnSPPSpkhBImbNzy-NYbx963jR30eDbvMsttApEFIdjB7C6LTu4L9XylERPr3FiD1Wwh-eCQkM
        - kind: bookmark
          row_index: 49
          token: BC650hEF_hK1GDRoTHmsY3Ti64wMU-qlESnQKb4H-mCMW3MoSesnVSG90dt2e5J8mZRP29gAySMvkgRg8cCMRBDJUsFyx6yuOd2R97PWryErngWLdiPAQ9y8DlZumgRUk6e2tzKNKTmvYD97byCBNsFmmNf_ocu8D8AvR1yQQuZwfSkNPgVgLYdNIV936yHBSLcrMHWNxfRx9UvlqEMmceylAr8BFSM-qOnmCLrmbR5tmLCx9dRQvLAkKjb8ltbgdIYDQg4xW6TBhiwfibFi3nnv
        - kind: next
          row_index: 103
          token: BC65Jph3fipL-LKhV4v3JCcqzFCznGWyMGlKZyqNJTt8pZGOcB_opO-4fXRA4BjUdzIWeViFds4T2_db4_en55K9lOcaB4TPpEOeFlcxVZiOc0Bpox81kcG5xmLdleEGaw2q6JHZ01_cWhaAamA_UTneNpq7GmvaZoz2MEbumKi3-zBgshDzyD0ciPs
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZRYTDy_ArL8K8q1pAZTZ6TVWa8uZw5_pxyg_wr0yZZjVvRn46J6NxDMDD14LD85eP23kl1GmaVILyTZZ7Rkr71Ex5BOn48uIWuEhipxMZAh5V8He3aLzzVnBMA24-OiG67wCqTHQMFRDLwh3apBJvRaXhUjhnQo4iOP_u7q_Vdwk3SUgEzmgO78VkmU919MXXv18urXAMDCaZ5R_E3P9zvNqED3IW1R3dgLu5qVH3KK4IeUezgQ9jCNct9iJcOt-MP4MZUWBp1ss1URndP3Xfva7P-dHu21qcJrooQKij7GPpouJmx-PpAAinQKxJX37ldAZhC6y9WcvMlnupIMWlXd_4QY5c05fdxFx2vDpJngYnZoZ2_nIpZ5hfiP9kn-vL-M9blXUFGodVV1ucX60S8Y6lZJ-e4-P15p2b_q9zEHyQJRSY1gWZDeUN8gwZWSQkc8Blhddwa6VWUPzQeCuZTV63CGX_gydshgeD2C1atapOqk3GaK3YE0AnwvNaZHRL6311mSixQwFxqob-_6fqFM7Nfd78SdELdryFvJPcC09Svvsr4FkV1t0qVqTpYlhGhnhonSuYC7eVthFllXpzakiz3Qry0P3_nh24bhq7K-N5BDWkEFGHN2VDIgePgSM6HXBdPlFvoeaitrMKh2yX2mjwsFXj38uFDYiJ_IgEwNdJNg-ID2qUfH3qX9U31YbuzbrR0Nqo0cNEEI_ezYoP9ZVkBnHhwyZrKsh-_KWFpONi2mg7PjExbSk-VfMuI-WvwV3_VTKqrSphjZP-0rcoCyg_wMrI3qnYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BC65_rwCuWEwuEa-SZY9sK1G6U7lboesl3tULtk11_2lgNAFu3EZASkVUVztDh9VgZBU_bQDzCjXqKlCDPGK0MIWfPUAKR2Bm8lCrEwGGfG_cxxlB83vhlUYWNNx4Y01UTX0oyjaOgox13k3HfOhz2y4DIbu0NAaiSx03eN67NO4CgjyDNnROZCNcFUuJwZelQxBK5Ho0xCIaVHhmfplgSWvPzq7BNDvM9OHP6VOFZHRzO0SeWtma63Cp2iRhM27du6PDTne17cK_JsYRPJTncdmALaoDJpcLwfVIH1BRZwyUrj_q5i96SiZIROvQe7p0TW1Cs7RTrD4r21bSyFOFBqsBSKhvMSgQ128gEhycJlwxHf0xoiybC6BxoI8N9SUdQ6WMCduQG8wd1g
        - kind: bookmark
          row_index: 252
          token: BC65BwmCZZKu1QyppPWBLuCq8EIyRDaHBcvx-qZmO3Juwt34dnAmafcCDtVjaI5TlgwGaVEu60lpkVPnt5heE6wLyAioqF9b9ffbMQSjbk9MN4WgiZbq44jvJYWBrAi0DzXxgIkgzA-Y2LBvbY98vuGrSwn3bw-khSDHoDYoy-qFejiGmKIqXiYqmzPRrOmEdC08b2YDM35unZVpmMHZZRBT_ks6ADsqQ0f14Ufd8eSPMYUNFR4uN87DR9M9D-t8Mkb3N3926IcEcPUFpVnpcqAmLX_eo5upXJNQc4cocB53sL5CVmi1_478Afns7djGa1_1B7NBeOLeVRg5b7vi-7QbQgq1ErxfuSJ-nCQKIcOe0-HWUeXtRhitf87fD9lw5JMIPB1954HWDMuUJOofGsnWgpJXKnwBtEbqvVTpEJbzqnXkfv7Gw9J7BX87irWtG2iU9zjhmhou85DON-SW6D7YJHcnJAVF26yFcjr6mqlvGnpCo3ARIuDYTo-tDsSOCD7jsERMdnz7BEzAQ_f4_otPq11YBVNBoX41MZIH7wwQtC3bR6w
        - kind: next
          row_index: 526
          token: BC65tE4Ml105CkkGjP0OR8IqIR6WlQ8l8pcpF2IMR3qsqkV42Z69ZCoHSnh-Pmsj6jhVYQ6YMzRJL5E69lIkF9W4hX5MpZrp_fcX_PtJn4v1EswCEcY_HL92q6BKKlU_-lpNWvMClZFMSRvMC3gT8Av_Vjr85RcopBGyp6rHog2t7pCtqkTzh5VHenzXyhhvB47tB4Qls6NWSLIc64_gbD8UFHFsQlVQarEV12Ny-X_09dSQjJpkIuYohCKhpnTte2ZVnIFpbYemvAL7us6QLfeAVDq8EbPSDJujWD-9W60Tz_Nv5P5KBUSQUc9tpfTw-UhHLFAOtYy8PAHRQO_s_RXTG63TYr3jgXBqpIKvtVITuj6g2N-VLrtD8IrMwIiJrHRtz3O2RwsCX54xIk5d3gXpArShFbH25v16TQ2QGm-Cfm1NrhR90cIermZ6fj89WLz-oSorp4n0Y8YSYGA
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: BC65J7KjSQS7mUNd-cXeyz3HLREumeQD_0tUja7Kit885DnsSgtKLSywDtVUZpH6SE0U6foopA5ODDkvGFc8prepaL_TbeO5UAao9qq70AYhRL9CYdGVKEyOI187iOHw9FMSlC7TUEZTc386Dd8yDfGsoO5FOUHpx7FGGtuMFe4Nq0ev7_HUnOpnbfkDf2XAxPhWo3zSyX52wwNEFROlimtMhUgHhkk40f3haPknvMwtnAswLzL6feeRJQlCh9_mX_zEhUDkHXprS8aWpd9Y9sb4NzT4yUAlCbim0f0d3roR4_XEKa6iwn5RNeEgT44w6bmWLqywp218MmERQAxS-y07_qrSc2ogC4FP_AtTUEHDGnmpPg
        - kind: bookmark
          row_index: 252
          token: BC65CJRHBythfr7Fkxd7bnwx66v3Go1abtZ8o7Wa5aMa0VmcoSVdbWX3IMbcYAFU-xEUfbR2d_QbWOxkrNJQ2Jtr7nlhJ8uebbdVp4qVLQkXbUe3vCkWdiD0J8RxtWQDP5cNNmEa4ATWt5SEGUDD-i49V9HUZwyWv2oVnrNZzo35WsA7Hsa8QtNY9qlL0NwYaEMUjZMh4tg5isjpY8PuxMKRlzKkee7QgMmSuW-EdsWebNA7NxLDT-P0qKdhZoUJkjI8lXCnve35IFtAdIqS8rE6Y9TlRRH_OMAoEOqm0iTigAXI8_hxiRQ-l4196LkW6gAf7azojTJnUIUmjNpz5BVKxYIc75ZVq5y3x8tLh4YJQLLEul-IaerBmTjWfWm3wd4yjaBpAIg6XANa7P3JplAwz0sfFYLcIN9PEzDNvzkUyeW1Pj1EeJz06jUkEnV8AAPqVoOHmMDHgZiO8lsWZlabgcbtuLoaPhPmfsIA1Adeb1nO08XEotwV8RWGy0vY22eR2FRS0aqy3omF5TMFIPE6aa9cDHUp03bU_vaYwRiyzt_3Uzmd8lp6-noIVt1yQ6WSauf7EanrQv85ZhpSAV4vsl4yje33vaRYGJ2zZoQjODcoT5uJ8d883_BTDv9VduQ
        - kind: next
          row_index: 526
          token: BC65BPte1Q0GRayY2FtmEleaHgNRajQAmX6Ch2vtwuN18hcbc9zfvaGgcWHeDqX9q57nQj2BHYonT2OuMjPWYYl8kXTHSTPM1wNjGv6t6Qm4_WSp0jxkKg1yDHavrA1ccPYDClnNS3mD5NXR-tXEfc1Vnb7uzGBQ18bqR-tWJ1Au2QyypG80sWcVe37cV-sT5RkQBIjTGPWkaQpjK9EiltpVp_J4A6FBeQQLlBLumaJhkO_HFeEsDbEWU9NXchAnJNK_YwvI3dg6ZKd8Cuwf547cQN_PAxBGJARiY-1SY38kXIurB-WV1B5fXp2tU76X5SzyGDUY7UGDD-8qyB9srjg3y_V0lcM8LAr6gDJb9UaCQRaZSnKL7habvBJS343f_bFB7HHUnEdbXMtizF0gNlXFbIKSmU_7vDTYvTL2VCSpKz3VBMZ3Da3H6Q
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BC65-1QP6y7wyFciuE09hzHhuvD4-cIJy_AjHPGtSS070TXZeMFvRLqL3G52Vx4maDw8GpZcQAAzPwPEUsXr2GWMBEOkgKfoES80YZDy1znOJ-ZaspoL5MC85nL_RfRbXQMKRfS9lKL_PmYXBAIRhU7EPAbnqnZQwiLVWoTCa7usUAHXy_a1YdtsI2Q0d-rP0MkCrXo09ikpM25kJZR5c4XRjYMLMxcEjUmqYhg7Jp4X-N3oMHY57HIzdKrrZ5sVtAZmDE2CZy5YiH4one1y--kwlPbw1JdSIGo2G-LQXZZ8JckfAJBlWh6URQILDRYpPeAUXQhQoA8WlcSLWSilJn0pR0aQTlaGJ23txR2tNuGV0tyoyrMSAw0
        - kind: bookmark
          row_index: 252
          token: BC65KR5iQaft-ihKyP2HWR5imlBH280IjE0SLSNs8UeUsQUs-aZ8e6wOu-GP9hKB8FV8BBIoQtKgE-UKfstIfrVwbzqhZ71sycv-i7ADThsb0eCzYQj9feyq6CA6NdC18mmhmoKqIDJzxCnQ-gj9ifwR-OmROE3ZBYGuxVgKqP-Ptq4AyqZofztTpwXoji_jrzbuYSt6h98T5yVP5vAy5fqHc6EQoCHN2U-CzMY5apX8m6m8ZWzkMIOZlcfqQlTGpPPdrAqsDZBMzZ5EM2i9s7mWwq6CwUcaFCCBFcWcQBjE7qjdIQMWLXagaNSapYkPuqcEI2jRmVePHlL0KWcLDClC6jf037i-ViNIQWlqAHunTDS3BOIUBIAKAAJHq6PAXMInOZpqlO9v1WQ4J2DWSY-xZfu0EgcnkWesyeSRx_6zfdv__orvbmAdIOz3LAujTRYOnvLTRIlE3tzoLsqLTDer64cB6odkOMaENes3jpO5PYb8hq1jEadiOYC8dJ7XD84f3yChLsEZRNgZ2meljG7uPZXSkOMOf-uz2xGjJtmRRc7R8V7VVq8hvB-ap0ZVUXalXx4tCETqZrywilW9LvKiNcsHofBPDgUXF2qbuqbpeyFxy5xQliaab6XzSA2jn92IGCfiOgMT0QtX1DBDggOeZ8KhmkGOjgSz5HCqjeRRaQhYZYlZnKgsfhyaTFLtWF0
        - kind: next
          row_index: 526
          token: BC65WHB_XAS8ISDWebZke7WzGoFUSXRjprXST7KVv8AUM9OLDusXIZfygflukHkk36tH6VOrEfkO7VSMv1Uov-d5UeCL40qjwAGJRbsky5FUmH1y8bGe1LTJyz5of4UyQwRFvqoTWfRG1hMWPhc65F30qKBR-Ahbqhz94PGcYM66qI7GeyZ9WZ4smxzh3pl_mJGz1qUso3XYMmKjnsd0YrX4TQPnTlPjRFrMgp3_Waa9KX9eVPnQsUmAlSbuignd0_gSp153UQJ_-jFaWwrBAKiJ63HAmGJq9cuOxVeNyxj2aF1MwOUVyez1AQUKI-wnq3WfbV0O6tJMbJJ7N5VX87qE7B_8nz6CO49NX00eoRpy-gJtUr-SgtCA2k6ChZ-qYuBb002ZawVZyDQKAhJ8JQkUDm695fyzj8-G9MCTtNFMqmZl7ignTDCLyeSkZtE-xQ
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: BC65c7Fc0ZyT75TDxZw-dA5SCyHiDHDOmqrqVRmgbBdEx2GEb8JEm8RpgmXEOXbS1SQ6xLTZozNLVULrOyBk-N0AEAdgtEooHmbRsFRmCQZQKtx847VQrWdV3DM8Y79Rw1bHnQObpZ_0BvsO7LrOK2xY7tyEIkKV0RyYBZ77Gl8HXFSyFQmK46n4e67mHXTjBonrs7oREyiyXcc
        - kind: bookmark
          row_index: 7
          token: BC65E1qmQg2NVJBDLrAZ-0KkuMVdup3R2k4z4jO7KBG_feTurekwIJMVd85nmuu-24dFU4kDeuiwkIegwrwwUHUJbn4DfMYtHtuc8Tr00mRSkDaC87m1NWONy4LiRv9PBRHH11zNRBkvcOLw8hDbHmEGi7CmkM-1jp2df_FDZ5V6yk8GBjP-ZS-eCixZMDAa8-fOOx9nV-lzoCZQryIPQo90YKRxAaOVy0E5f2u-xSRPHNga7Nf0nEBU6kFUcraZYUUzZwMhasodL7tM7QoAikTbHBNBqYbY9eqMbjFpSPbN_GbdKhqYlm-LHrDatQK-IU2PHE753e8
        - kind: next
          row_index: 15
          token: BC65Q7Zf_d4degMHUggubT_PPpB2yy5UQ0gLuBoXKOFslQSkntlermSE4Mm0NlBRGs3aKVxG3Sj6WzB9d_Pak4KHi46jtedNBt1sIjLXhnl3FgOsR-KlUicEE0DfRcRabh71hqQnXlhS9qbTY5xDUzUPtDtlqVPby1pRnZ7KP038HlTfn67koNKaELZE_V4MiSonkI_Z7_BfBVH4
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZNKxSOBH-0FHuUvueWH9pkdRsphFY2xkoFzxeA_IW6e4iwG68hBP_fyPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BC65jvvur9yNvs2OFZ_d0kpkN6pifUKu-jV4PFmAsLsr400xC_TdC4eB6HlnhoKFYUbCqWFdIIzb0S5UX2e3ENph4OohvyEd6hcqr7wlwRsj6oU242Yg2aaep7c6-M9HnzcBiWRqA4SA0pLPliNnkv6ycp6c8hc3BBPF64vCH03yZliqAcLP3dODewL_PHErmWh7AeHFaVqs9OATnZNW_xE6DoT9KaFIBKMeTp7iyatcMpJ7QqVZsNaciytJBy4HxX9rDllAexCvBjxhdWwXLxLHKxT9IfoDVsGIjstqnPQ--M47eOE-KjnTt6eb6tBpolM8b9ct_Y-Z9YkboJq31Ou9KX6S7gfT4MsA3vXyz0nif070JT_PXJKoGYPNyTGqfjBfTTRJ-wHfERYck3K3fmk
        - kind: bookmark
          row_index: 12
          token: BC65NJF5VxVU-lypfns0ZWYJ4zZhC-LvK_H_Q2xs436IgxpOGikQdOYrh24HA-WnPQzxfA7lW35PwBlKJXmxLG3304_v7dGOuTUkp71T2HHyi-39qfrgdPemoJ7ohQ2Vcm5K5WhA1S8kBy-z_jA-ZJ3BlwPUD-pFt1xRD3h4El05laaYPFHZFrjK-AY4OFQ0XFQuygiGWlUXnfsLwW10ubtMJNijusMgWhoclN1JDBJ6pfF-azjeg2Upjp54kFZuWqW7mhYqdYrjc51nsycgV0q4Rbswu-z_1ATbeBn8hRCT6tqTEJSa4jEgQVPq0NLgeBYmwR-Hv_5Uue4jSiMNXK3vQqvdUOJ_MTNPMQ7AVTixV9clfzINF6f0o4lI-tFhaSnL1fNRUYKwuropaceEM0mRrmTwi_Rg31iReFPbJNgD-ifAHX6rCXJ7ggqvwjQh877uboCpsGXDva_HHgUET_pymmkHlP5tT-wiRsRGbtWTbn9eNYOICVz59SqnMriNr_7g3p-MmfBxt_NQtRF9eyF5Ehr6CIU
        - kind: next
          row_index: 25
          token: BC65AgV3lyU5mkjNZGU04niVK1kFqpeSq2bZOkAx5WFuBy2sgSUmSo7Y-pQFmrshMnVehfVzRJKVyruvr-9uM8_2A6j_-HOoqINfsUEmlMUk3Pr2Fxlc1DIYeGitZIayyNElYFWDkdNtLtMlj1BHPgAXthZByDvOZVOp7-DlSkpV_vv80x0j3YBrVNUOQDAowp52-ex_-PliChsoEnKS-vvycS2bw6BdTVsNmK4EnqSc_WAux4lusMb3RnohtptmGXfyCMTLdzkl7cgrxd2drWWkeMVGZ_zw9G2S4hzgYCF-pKjIijGUUDV1ydBLZ04l5hlvfD2cz7OMo2szHSHeuULl5BGz5gRduRY
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 4
          token: BC65qJqmMwWdTGp2joNYKcFNCyWew0q3LTzcZZNOwsjIOWWScobTB9Su1_NpPkBBLB66LHgmy1wpHa7-WvzCLPJzJBM9ERQwkQOZ0ccYa9Ffybrl_wSRAPiYoS_84eppGsnmF0-ndmgOnOGLqbEDQoBf8vNdTq3-uJXdkPhxDbrdAgQ3ueycMMDZi2IfTGbbUCLrVaJhKMo0y42QUdsn3b0ZwieQWwH0v2JYk0hfyapcgWF7FCmSZYkhRLbzKHBMcPh_P8iTXrqmIcnNQ1NrGfUSUkbnKygV7OVvty5kGegs4b4fELtvsdLYwO-K8O00O4R4-asZyyNgBZnqJiOQSqYxDc50pnY27amR_hwawcNLcXGrpY5X85V47km5TIN3ZJ9xD0T1rarwPS1vDYT4bWpvAbqentJXwdxWe_urYl-k0bi-2OfhrCzRNhWl
        - kind: bookmark
          row_index: 12
          token: BC65HRXkvbtW3cRY3HWn7KsJIsx0bL5qqy-q8C62RxjD0b8-wWf5QE8h_oL3Yv5W2vMUvA7fHeINqTimYDE4-3ycJ8eo_NKfP5sPTn6rBLBSJazDbp3qMgVGXzFM2hbeGNpKiutZXPFPlv1oOMTjh-8RMjQB4UxeFAa9VvURMjyAEaMeqlBak3V_TTWyBPs75lHwBkyJq_LAiDqdFhVi9ikGqwWwhnN8BOHeq-rgMmVgj8YYAgHz6q6esKpOZblE9d2zTYby3XBM5qnxTTseYC-p4KaBiHUo7MXw5ZgWdFVCzYbb_EE9bJz0oN92RjFomZ9QRa8-giPPf2wi9xaPJWzbo-IEMf9fr5GpF0RbwAfM2Ir-QFQc8e8A2ukAwVXMgmK4SXYTLrQCzUvdXyJ10nySHoXna4JlNl4ETARpqS4dwmHSWC93mcqVMiE-Td1hzTal5u-adRpTEQVrQDU6r6j_DxDUTdD9vYLzBcyOvsQWTC5DfNTFInTUIO_-1xd-KMbF_A-RY7CtE9jjr3cKCe4OTCb6JFxyTLkz-u7AqPGcal90rwDsUM8YK6LVSNsyFMppykZCR2-_89uQeXALie2RlB1alYEuUMgkIrQKIz8rDa1aLcSTP-J9cq6CTSq8SoIJELVuV4M
        - kind: next
          row_index: 25
          token: BC65J6zx3rQgoNSC6fm-2LJgvnWHljxwNsBDr6y-kwwEOZbIKoEYX7TdQoqmeA3abIxYXSuRdfmHmr-tWPipmV5UF1IIkQ6LC4ok8P0dq-Ldc_x3fe_xMIntajL-Sefve03xmWzektUCGrOLSc3vwXQgZretmnO0Jux0Ax1GaNC39qQ7ru9Kj_GBakIoRWgEbS9yEjR_33qTpiupG-IgbK2wJ5ddhfymkaFHv43aKnfHN8oWKOwDo9R0irISHX-78_SIO94sSXxuUI4lErwseUUMpVmYrJiW5Z_uq1XLIY-YCuZUva5KA_PXmmFXmpPcVEglkqL7uo0ussOoHybCJQ2V7TnVU0r9ehEfi0mW37-o
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BC65oodeoiy2LqRZSFCsX_EUSSCRtP7H6Dfpa4y4-fis_6pXUBv3-1-92aAPrxwseF1VNL6EReH1r9vACkm1xsp-52rnJEzJhQ7qejFwPh-AQa7ULIfql0ekS4N-V7U5MMXmK0zVw3JSI0a1Um8JHLD0XfS4ww3TROPsEw4rHTr0a0PsNws-v8ZVdRKu_3QEx0H7p6F5jLO3TKF85ch6jNKKOfVkbMZu-A7dGoSztnRbtzCpQhZZXxv_yDYNeYxPUEZdZTvEZiASqx25BkCiiQ2BXKtCAECElzMq2IEpDON8oVvzoCZhXScieUXifl90gE0OP64F5oL8OHSHoyT4Z4cF3hZDPhS9dHgoH_yEYHMKrjGbwSOC_02twqoDyERY-sdDXFE7_gMfWlLwqNAw7zQz64CqFQAqhcNjtBNmTT4uCwbVLfpE
        - kind: bookmark
          row_index: 12
          token: BC65n1C7nzaqmvGQce41banjXnhrjnw0-DE_AFpUyHvlOf-rHrt7MGriChai5MXKh77OjuNVIJVj-99A5b98j9jDQT51smOzjhoEoS3v1h-wP6M0bb3h2KlD07xE_Gh2SJC5y-QwLUZ5QDXEizO22PmLqu7pd5zdxxxcY6iB2O34c37C1q9ePEaiR3wLotGVpoHwHYa12kJoNDiL33js2cwbH6Yxe9y-qTlG49M5xm5kSXfshcaoreWVQDFJVohoJswxbpN-IaOIhJFBO649hHF3lcGeWurJs0N6AVVnSoLc_0d0weJ1Ziq-YPtvz-GZrc1aw8bC5vjf9xbsPH3X6YoHhwUHFsSmsX-4vyFmPwKIS89Vzq6RmODrsWFCvMyy3x5NOfOQs2G257PQgZIvF7H0z8sfY6TDXp9lfz-P7OlJdMHs6iUvhQdjlgIHj-arVdKQB0y7srQlfpNOUgNofGq0rbVKaTHbDugYDXDyDDXAWzM9CvtvuK8aGOnfO3AP9u3vTatNRURonBuiAJKf3cbK3eCXqlLH2s0bbNJbkWFS06hMrxoBsdSVRd2Zn0PRY6jpV7F5Mk8sNUPSLT3oIyHqXKFp6Z6E8ymo0ULsAPkHJj57qws1QJ6QkEhSzYeRmGohOTJQdb64UiokaXv-5V-UDNJhRmc46TWZZxyg3yx7Gh3gfiYhNYJyc91cB_UokGo0L0usew
        - kind: next
          row_index: 25
          token: BC65-O6_TeKIQVOD5CVWDSdugmERc4HbOtdHb1MeeM2x4meZ8YDXq-72TwbdbjEyFEndC72OrwsaYrfncVIjiUGzStLPEu9eq46Y6IaV9LXh572JRaq1at76C0prX2JtxlpPfmrFdvbT5MAC2XiLkcLnHAY5fOy5j_AS3DhJ10TyjS871aq8Hl3MxQgGvW8bdHl_k4UifK5I6Yb1l5rJwtio2NwT4AQFkmDtWaWS2Pdh9wehqKZ6uwvM8dj_9pfcCKl3NYdWZMnMunh23zOx41t3U3AG9yohnCJQCx52cYrpEoJXj8zTO9h2cnEMpgPhgVyGSba_pJrVNtOmBc331orpgwwr9sMmXU3aSh4ZDA
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: BC6548m_PL5Ngs3DOGTlAZ9_CfR2FxvIaroM26-QHIqvULDh0sTji_zR1ah1zOE7olo77WeEbghUyZUKDIT_PjddICtURX6LPrZNgAiju8HZhoXUemqpPb8KcB6v2J9M69HHSSVYPP4FxKvcPjqsDCIVmvanDa0W2X8CfLg3xiXqcOpyH9If3DM_Sw
        - kind: bookmark
          row_index: 60
          token: BC65dzX3GkaegB_IfJf8zbIin1NjZSwZgze5XGIbGETdr3s4hJPXawF_eUDKGvo6si7SgeYi16fMY_bqqi6uZmW-mDP_nCtQA5gPR2lj57cbOIl53xe6dH4b3Sy-EKP1bqYjqG6VTQxDruzi04QalqXyYFP7yKNrQR65k7LHXynMRSnj0W3gEYJvBY-fnCTAovBCcJ3UDwVz9Foj2hoAuWXU97rDibOSSjB83C0Rg0PDWmoJoeBaEGX3NYUjpDApM_3zYX5utWnR-KGdkkR_ASADaOh6XfJYD22QqAhD_8GQWgW0b5T4mD_PvPBHTg
        - kind: next
          row_index: 125
          token: BC65MZs5o9JDKZra--4tlpcUNt_SPwcFixBwdyDFvzHcdPWwPrS9A33ZanDjL4Ffv20Uhzhr_B9qXMugoSguF4S-KqLT7l61vGshlQwGkgwyO8tXNoVn19eosSEok7GRb4pFkDL8Rr3ccPhMWbMFfISiFQkY3EZAulfqpMmnrmMeXxgABtIQsJazMTxcQqIESqAjCcaXKZLmDvLyQbVpUJ-MR-AOcNWa6B4x1fyayn1_TbL3BB5ZIGhVp4FeYOM9cN3eMjv1uOcGMjzQnw
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTVFDaZciadFSHI7lxOpKJwZrF-eBt7UL0fj5cJy5zRQo9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfpZTMHzwS34PQ2e9bPSjoZBzp4iDmQBNrJqI8yiqRz-SQX01JLoxe6MLTHe5Fr4rVDzbdu9947wCmh7sP8BwKaI7TtbXr8Gb_-9Yq64FfzjBBXJ5o44lgbkxobjQJLmG_1iXnJJyEGyj0Bt8RhEGuRBXo9Cp_PKq8RbNWokx1_i8BF6tRtZFyJ3px1o7DeYgCDrZVKePRJhihyoaKPOQcXsSwdhp-qSVlR2lmMeWrVsmLApuGK-KFMfnu9yTmrBz90K1Z6sznd8epq00cE7GSOdhRz3J1s9NiUsD9Qj3c5csAxjW3jdeqNG6qSpwz0tNQHN9NW_yuTbRn-9lw8fg0qnmuAb6GZxO7WTM3gOZZ3jhrV-1RgPgQzAZdbIam64P-e9j2aOm0X8VJP9R6funsF14gykMeL0GnDgMZMuOFlsq4DvLoII1VgixFQCjOTVZ8rZbjLoUHuPhRkJ_SqYy40bsbp8ZYZZMLJ0Cdrf4XMydY0YuQqk5lZLurZRBQZGdgFweSUn3hUQX7-SiT3-B76UJU9CQW4QKGC3m409h0Q8T-pDcNDCdTnyyDTk-1cebF4E1TzjHiB-ALAY3CM-jJIYnKNelK4T-7WMcOjHS9UKp99SvW4iA7RthB8LyYegCFNzTq2FeXC1_upnyupD8d--JjCi-Acp79mCkoOcXUL2XBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BC650hgU-WiuSToYd3wAF-RMqML3jfM3cxc4dGqBD1Wa05lNQeea_6DVPSVhT9Oqd7bpldm30sOvAp8CwQfiEytZRxQ4q1JxFrOCOplqXtuDsulbEXh-wAmajFYhWVtrHfa8IO9H-WUFTyCdzpLaim1VaqIw1iiSVMVS6Cf7MxUnL23FAs9WF-u3hKSy_kZCqckTmgMM6d9wBK25TUwzOLAWJE5fOgKOXlsNlaXHLDovtCdgG2stSswV11RA6jnS2Bj9ejAwuhrakhnYQu8J-ZtnP0g5D5o07g
        - kind: bookmark
          row_index: 162
          token: BC65JSi5eZh31IcEXYA4YvUffss84GsgdVnk8zgv8zBgtfq7i8zI_isScRu_bPa6CASa_Hv2KfeJGyUOz4czi1E1Qq9TmIb1CvRVfXFNBBwGeA5_UVNfBN1UIGMU2Nqddykee7_-EqQn875mzkDnrsoaMdaXg6pwVL_z7jyi8uu6QQrtvKtaBjuGL3TQ6b-0AE5e3VQm1jDRfqMtg1hdPZDjvS8C-XHVSVl_jilSxUkNodxhZl0bevTx_MUVWluzntyUUC0YhWyiK_00DwpNNcuj3M_7R3ieGAtRvxOac8cyLZyrczApXeRtA96vxo8kSPyPs4_griOKVioovqqpzqc964B22ufl51CKqPYuqB0JRtAfG5KbARZEWgVeztzVaH--JVMMT-tWNBfZnPR5u5jrIEk4ZQcx1F6b0-h4Ca9s_2Mi5ocTjI6dp9OEIrHe4uOpNCoW4b21ShLRJ8zPycX-X3hG8FBjU-MZT0h-wuL-348ZRVnN3YwSb0RJ9AfnvnaYgNWL0WiqlDOho9s2NuB0fOrdiBWfrrClI7Af6oF9SinrsD8l2XxrGJ-ZKKok2wSiMqc2ZEZ6kpNdkRh_Xawqmc5ND4bIbZEzeGEFUl2NhGqR41Kz
        - kind: next
          row_index: 338
          token: BC65ZsovkHrq8ntJI-p01aTPokVd9GtSoVrSwJVDDNPWltHafWPEidxLF2mXbiaMGMgnOdfUq51U-siKHZbWA8mFKEYwyEqH5WNluSIiPZZo1w_ERPNakcSUiYinC_avjdfQkBNH_jVfaiqXwC4QSgNDtJTaU6S7rN_aloQ4tcpjnLvy2i_Qq7Qntwx5r11BOcb9u7zntyzPeWcoNRtw-8eAKdb3eL87E0FEJM84_HKF7GGCr7PU8rVOsB049mpGlYgwBbmuTeVQ14uG8gULRSbbWotEa7l-RhbEyhUwYmNFsTsA9ECy1Sog9yvuDARylhOQWu_LLqpD1UTXtzGj9MMih_W7GS-WAZ1b5WBuJlDPrl-ax4q-1_hVQosWZPIn5YWtd8wwU5meNbfjWlAw_lpvDoptOL2y1dHTnm1mxmk9i9OHPOvo47RS9Vu4-eJNIpUZUAP046Q
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: BC65FnHl_kc4_bzhNRfyBvLAdNbY9dvp7-wuRSn5IfaFiZk06dB18wqo0ywiDtuL_dp0g01XV0aVDiS8TM94pMXWJCGgm9D-GXCukgX690Q4ChMcjSqOnMmUd9NurOfzKzv4mjnDPbHWEmz3ifaaeEd86EuJ4h3BcKdwfq5KpAL2tbKt7D5CY1o0hYNzM0CsAGUAysZ4s8x4SgGPXHYm40BLzcTjkkC27_Snp_a-Bpf_581YVLAO9JUDJ0nhOdDHZ7LmqQ
        - kind: bookmark
          row_index: 162
          token: BC65GvEUl6Z7JhEQfTgquUMjTc6nxGFnm9oXWzfeuufX_3D8ymAmEsmm42T6A_TpwK5AlwkFCi_6ubzL8bhVz5DXflpmkgpSGxBLgz4CbSrrlWsj3mgBpzmZDkA8WWbdSXzNSew52gtAdYB2RozELSnLGpfXsnwi7s71mEorPKHgPmpXzrG1P93k1XD9MEpF8fY3EX4x2tAtQ53sNsV3yvXPYCA6p_345hf3OkZimlzW_xpUdjrAZ8wLvaQDMmY7onqT494HwSjyDW6xIBwtuZheEYw8D0smW6qTTEOQpVCOcBWMVK9kqpq9YLvC8pUOnZYhG6XSftjyKHsmyzmnZOCpvQeMNClCzmZk5oduh9v6mJzAa-xpROZFMf8F99DLkUCLv8VJAFM-6mkkTlDmG3dYni7Mp7rDBRtJ_W2KTVAWrpwKFb0d1wFZlvVS4SbpvaWYBWRwmfqo1blHuACGJi6wMVHzQ4x1UUN3qLSv
        - kind: next
          row_index: 338
          token: BC65Vg5x5gAnwSAy6HhsRRkek59diQrJlncoH4MLrpE863q3zlaR86r9X8CEY2vRkH-nTJ6aTroMFsy_8BxPpExFvviAM7Ut_YwmKLWfDwDqr_QN5-OSckau5GvYhm4rf96Khm_i9_VNA5RrOLLDzrn8OJ6QVatb2QgzyQxmc2CaS2OmxOX6oGK6uAp7x5t2_LIa21MZ_JXhvlgz6rFz3FZB73Dlc3MWRex9W06_UiwxqlCx3TcYbY3ZzTFNVWWYMsVUb-g9YRATZnKgugW_vAw4ofFzUisLhVfk4hj4VrEoKhnHhL5ELE1rMwQupzeHFex_k5nUoXMKk6qe-lnLvsMSf8UhLGlImBAaq_h-03uipSFnMkEnRwxqJHPG
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BC6580f85hM5A4RCoyiBegOSu6Dkgvjc5I9nf0VuX6EvLWc7fMsaU5oTedGcWW-sfTWJinbJPuGSaiQcHbBIt7OWYtQv_abDvyar8pyBOoGvAlIHdDJa0RvZQjuUSMz9fBIC3_XqyXYiQDRvfHpm5jTHJgALQnE0pB1muwBYxcaGnxyHmujjySDmzRmcF9ozrpRKYIeaZvzpuNmi2wGkw6RmRO2UWEf6fi0qH1k8Xvau6IP8fIiUkMIHWDOo2wRWSJ4STo9QPfSDqAai0DrQTE0uBW-QnQ_yxAj3xuPb-n5y0jCz
        - kind: bookmark
          row_index: 162
          token: BC6562E3JwnEp8yBa8LAbY1DFVm8MA4vPgqBd3CVuCqODfU_v2WYFFAGKfgQ2EuTGuU7XW3DJeyUc3tM1oyycEmqFi12jsLQQF7ZBysxC_dLyerwM7DYNfM4z2_mMgHjq_U02KcCg0y6un99IBCjzl5xawFuFnbJ3a3EBk2EZzPqrm9wUY-4KURLs6CaJdrsXolGpM-RZO4dOKhxLfg2IBs-NTV1tKx4Rzlc0M2Dha_KtTqnXcvq4JH7mIgzvzkELtuKpsliwW_sg15utNYUrEoJUnqX_wEB--FDC1tKBsWcU6gpqNLNH38sEG3I-YdM6qEisAt9kINdJV5xwFw8Fjy8Jia9DVwLsu5bSpAndIOrcmqtwr1QRbaWR6Vlwkww1jXmXEpdR2MttZro3dWEVEau841BgbTdPVfSjkL2RkhPs03_2e-larLwZiCH3yfa6GVPUU09f_GHWE_C3zXORsPoz2Lwfwg_6z1TBA
        - kind: next
          row_index: 338
          token: BC65KK3fxeBsZgWjbDmJAYXBhcI4XBKELkHV7SId0Zcct5NwF-K55_T8ijqoLFklFkjsRhiUAP6AbIAafm3VjVkmhcKq6utlZ0d0ieu0MuRp6btNgh3-QV5DVCcgVJsIrTVMKzeGd90KbnzAATA_vtSYTcILRpwVOAlvvJj09dfDw0MLNL-5f4jbze3Mg_1OcxqxzNgkVRXtUz0L-BJXdwHhZIRk19kNQfBixRdSeMaLLgtIb9Aqp7EY160PhFkQtBeoT7IRwPzmkqUTGczpTiniZhJUYb0ovP4zQY1J5GF7FsZIa-toooTkfT0glscDR1O-s9klGDEo4ggJg3Zj74yB55pew2Enl4k7mz7e7Ux6KWM8A3ZEpsjC6EA
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: BC65X5OSxOp9dz_mJKm4po4LHOIDeh7W101pIquMEFYEnYo2oZ20M-DAPjGjHSu4BR2RIOz4SodNstwSyjmMC--kc6dn6JYEh36FPZe_ezPkb-lLL7VW7tTbfh5fW9KfWzoMjJmsodxHYMDtUnuts5PP2FYHWyQ71L5HStGroCggJpf7cNRnfzzMzID5S8RPrqlStrNyOz12--Jd-Xgdx7DodMVO
        - kind: bookmark
          row_index: 31
          token: BC65D00RTNOZdHxseiIsWgNBYBZvzEppj0SV_ZExB4pYkbfdmXtWUzAHCUVX2uMTy6hUGcPCP-EnETM72_ge2vUL5yuD31wK0GaD0bL8RfnxrnteYze7KX0gof0VAHP6LJ1IW6pSxL0W9-msSz3FmdyQjEdVyInZ-eO6GVOEwqJzVcaZgF-DkrEoJsnx55_bKQ0k8rAj89k5DeWSWScGm0bnzubXLrg-EcuO7ewzWsU3NPxiLr092mqeNwE4MQ35j_fnTIrsptimD8aIQ3w_2ErmDZDYt1TdgK4qi-OdGldqNeYduT0_KMGQXGLh-H832eTColvSddiUIKy-AHMBsvuYBO1B
        - kind: next
          row_index: 65
          token: BC65F1-0dGWeKYKOx1UYs0h6y01VITrZqfby_1HO6dWdEwFi6XDJhKpHZbwxLVNBeNbe05lw0I03ALs-0aNv9GgG5Yj1IpNUxbQ_fW6ZJHNUy2l2MXWA4dRoyE1E3IdtOuAfR4I_ber6v-TcfRxFM0vSgubieCsQzVdd3h7PIwxB2oqEsKD_I7y03yWiA1RnggLSqd8_K1D4jfZtJ8N6OKTXrLpUCEpY
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3zJxhGUG2X3XJzIJNHJi_8coYfr_L1Wf1bJaXF-kRNONtVCNnt-BQFVOJ2nRRjPEV4TABogFcBOV5jdo4qcEhDLL7GT9gqEQo4cwoZq9sCAcF2iICbeLD_OGnozbwe8pova-WnmlsEeL3_6V4B8NRT0dYLmEYT8_1vrGmDVVaoSn0RXQK0eUzNNREFKFMDGbSzbQ27n9YCmO44k8DrV3FaRkA2vne4Hl5gwwKB0HhHd_X2HQA0nJ85oXNA5BdLRqOmHZUMVMQbJNlSFwS_eaSXXeWeHhiQzb48OvIp1un39LVXdrWFPNZVUW5_4Hnpfy3uOsbkSgDZwdNjwUPfZu-g0JrCZsF-GTCgFpm_09yqV7ub01MClEyir--1onQWaeatRl3UHLOuH0GOZRhy2jfxVm09MkcFPDOZAU6aMdI449WGef6xFoBbpZ4bxVKw8aBVobrDJwMbrTz8wMc02PrdH_E9qum8Av3lFVJ5U0DtS3EDeKMT5CRRBDEZNfUBYSv5QyVcVMThatsNt8a8NIYxBSNx-ZRFtTBhlfNRQONCfybWTRXkPm6u5tJRWO_0OsFJBzokQEeCMzZ5DV1lMpfs-zfxZIP6gYelZLbLjv83xBJzxZuf9x27xZqvTa9Z6mpCp9VhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: BC65q7VXpUFiSH1oJto0RinYorr4FJ_gJbH1NBLThJ7BWb2D54welrtdZa-1WhS3ZeQGAYiePk79zTZaRtfIejjF802yG5FXvRaGcxhf83olvDEpxXqRdC6bicSrjTUZCnMuA9aFwQgxnVLFSZLbEqQg9MoodQu2ck8QDVIeoWz-mTiAJ4aP4UY-jku_Ar1Fl5STrrCFO8aCbrC2qp-L9-_egAaBaUo6MCRD4JSmdPSZoFxRVM5DfyO90NoDmRlKUAZFcw8luz8OnnmEgippZauSGuWT372weacfjVPE1ydgCMvhescQnKuB3W1auk0HTOZWKjVWYfc
        - kind: bookmark
          row_index: 131
          token: BC653e8W_6aX8tj8_hyoQrdDW7FsvofHCh9s8p76KJvGiQ825NxnEIWyGZTru0qBY4tMy_OGBamvQfekjZ8vzTFq69gsmDmNqpkIcaqijs6EJvw0oQzcFNRIjaVIJsCvs9DwMEsqlRMoEVO8KGk8YZnrNSAUVUPKdwezystxhMWrCQVgjXOY5Evw38h5CkxI-dvXQsi8Mhvp6Mvarc7CdMNmtfKYMwlsjOGtwOlawkQRJFnNHwKOdPz24LxDwOSGEaSC7wfY3Kx7Mrkdd-hBx040amyZIf7P-LC-89deWmt8LCt4QRdSe06y0b7YBNe8IU9iHAGqtPNUllelikcgfCqnRQdAorQyN_DFjhBXbGI7-QGzr_kHbqNfp8eL8URkGH9hFyrPpcAFIswMyQMmoYsSuTTZI0UM_9OmVp2li7UC2pxLctgv-Axj32DIH-VW4KWr9bN3gJaF3bAY5DFijpgLf4uUm3_NtYTyWmruHu6sMxwBUdqvu9y4lTAFQbU7kPscgKpYTIctGV7by1vmsEj6kR0GbedH2gtsBKkgJ4GRENNQ7W7zifq7pHnWCnrkwjQivkbckaWxyDqPCk3uq7IMPT4_hmlWGn1cR3G60dQOczEptc0ZTS6X3A1jwU6JcMsGBGcpoC4aPMdO2As_nESV-EyrhlsDioFN5nb0M0uxIHnZOilQlyMc3JFIPXhpS_pVBlpcsv23FTCP4SSwgg0-
        - kind: next
          row_index: 274
          token: BC65q1KEjgMnYV68jRD3hlisYSUAR_rhR0Jz3M8HAs6RuyVLwd01Yeb9Ya-QHd8Ta_xxOvMLlLjexkLQaMGf4UaEBKr71JeHDcRlNdGh0sUA3bKw084v4jNT2scs_u_nh4cMKmlmkc5jqRbNO_fibvX19caetcIHT-DBoqpWN0UGIN1PC-PkdNY5--QqvQcHR6-JZ-EsXptpxDhdks9-vezBc9cyEV8oGP83DNfK3i_EnxPRar7i8EvNYvrQddaWzxkOxMQdI97tQsrWhlxeHoV-EPpQGSiyp9D11_WvE6u0i8Kt-Bdv_Gss8mHye88K_LBEbtLSWrtl9kvYZ9HDNJfJkgtyuZj2DUXkAh6JXfvKQmVBdxJK6q2N9gWuCTqaTJXei0aLRNIPIvLrkbsV5AOkPq7MfK-_TenCR4ZrlNZvBQhScC6zxnFQysxtGbj0628nYPVcCIqUdJgAOEwhMf0wFQ-unumZRAniLVaZgLVHjS3QldXSHWIWw6QUCIw96gQYW5O-L74YoLPKbpDg5dkm6RjPdf2GzV2yQ4GJz6BvDhSkzRb72EsoX2dXzKNbboCKK3nuJJG_ytg6ZpFZnLPQP1-w3cYGhlmIZpTltHmDAizvLjnfZHTscNzbNH6bu-9Rjd5KhWJDNEh0OARV6TM
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: BC65xgBL67I7egJOjTmx3S5psDvBlUbl1ZieeJYj3YSJ9xPKE5xlFWjKuMyGI3oG3BNAgPX2c2JhBxJFsnPEv-7mtyM72I6g16eK7-7rvSD5ibDdvUpMzD7ceXYXCsL-YqNgex2D-F4UWWod_AA34VcEiGipruo5hhm2DP_1tkMdxtoLycWX0GEA4R9FyeK5rfrF6U_RyhLPtGjjyCFBkmXtOZdxu5IKN7Bp5oxI89GrV1MjXb9LptixVq0Oq6hNdFfWiKSZA57bg0PEYC2_
        - kind: bookmark
          row_index: 131
          token: BC65ZTL82JZaqW26aSucOMuqjh1cPd7tefF6aEfmUT2aclabvfLdnLNVO2HE2VXPe6hE7QJUzsVFMFF1a2HqOaQkInnfZmLFff9w19AdzcmHJ_8c_142GiRvFxpiG7wJaxBjNnrRUsG8A46vhMvFN9lRUpMdiMGtAqt_ir0EeSG4SYZ3ZLlzwoI5pJr9mrPWSZdxVruZJuRHNebIGA0gAbTY3yJjs-6YmF2_3oLSPR8UhKjKaJ9OkUwK3jtqBU8vqfHaCg411jNGkv0IDnIbCR6m0wNk5NkmKjqWt0gyVLZLbZ2GC55ET7P3MiOI8DM71y8fhyZe66k4m9Py4iKwo_yfd5vfxCnGUsMF_ysK0NVjRx1c2HnJybQL2eA83eAYauZOgHJTW0xQfuXdhwI4dwrkNr5czqyNWdow7BelWEPRSviaLOcIsXalKnFrtFfGJgNzoKYGsKLF9nzUMcKljRKHRwiKgTOieZpuC27vDd8xYc9EOyWgHxZrWCgA4FEX9qIZeD4VnEs16xElNAxYstduURr29WCotwC4DkTj-ygHnLz01WQH3NtYhqPfsydnQLS_S84vpGU4
        - kind: next
          row_index: 274
          token: BC65mO2Zuo15z2dYSYnPIcI_Cm0nuE7C_ZZLVgw6lkjheAEKvSnWbSN84HRHIeQoQZfoVRVk581F07yvqkPXev2ITEC06INZ8Ikb89dgPew_2MpVQxKv75YnXNEAx73sfouSkbfOg7iYmxsod19ZYhStfhCx0G6jzS8CKJxXG6MYNSkppgYOThx4fiTenCT4P3PncHPmHFX6PshO8N8peupnNKY15UK-Njy4SPLeC8fOwG2U4lbyca7qPNpDvi1vX6xP2JOjh308vPOpz3Ayhup25VFGPkqWY9xumzGYDt1mhbxpDTtGMsbNbxedGnAOmiuSi_BSeg65BqV2TVEB5x8IiKgZDphWSVifjU0AS4oQk_FGyFVyBCtzVkcDZTFcsyoYV5hMrIeqWuE7d2Q
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: BC65D1NBm0GvW9RlBlNVOVE-oMpl-51pu6r_cEsz0PQgmGLiDfM5OTPtQ9JAV_lMUaSXidH50QyG0NfiSYUa26tmXaGqspg_pjuHc8ozh2GVGhBhkV1mp6c3efE5Tjcn2Jl93KOxynOU5NCWwpjv-xen9YSpOeTH-zoESUqPgGHjIXmzlYsrODGVWnW9BRF8h1Fj7ARAFP0KwHlkNmt6Q5OPt0UP9Gtt2Mrrk7qsd1i4up2FaT9NZD2vMv5j8S0Md-cXpnFmK3jgD2jW39HDFScYv4dVBUN1u4TrT6tkYOpXteYFsLut4oCImpyUu-FRbA
        - kind: bookmark
          row_index: 131
          token: BC655nHTWXvE0HLu3Rkbz7-vfeCwI0_Nc-5KGneWqrc2sbdU8AEJ5qLGWH6WtSQgNiE04-oTYABm9FVicZs8gXEIBej3DDA51OnSl15cmRYacY_9saviOpCmFqlWV300DRLW2R0qdqIt3WT0Rb7SZBin8N8dDxDG_wxK2i6Dc_vHirf9bV1eaEA3SXG287mfvEPzIq_2rQ3o1P3WBuUj1uLcHEHWxfVwbN67NLSUmKlG-q-LsTZzYoK_c6zBWqkdfbjfRREqoNHSGXmfpXeGVH5LxSiLXY-Fpw3cliz6U7lozYuI92jptbfmrx3yxbda9e2AbFto7rMwoXT4eAN1C_U8LgLdoJ3O-XkMwUbz-6X1MGN8htyuzFv37TZ5th_T0g1QR1XUoCVNI_oY5RXS-5J_LE3CCv5UDQvQpW6folr9XKCYyfnRWe2Inmhx5YASU9m4WttomWlUwhp-PVe4WkiGnQUZpcYHtr1J609LxrliEJfpKJtjfD8_Fg7G9QXJrrAcZkqFakE4fYcyMocn8GCd2yvm
        - kind: next
          row_index: 274
          token: BC65XTZ-vjDRGx_nW-QfCFti5DIP5mpfyz7PIm0haKqy2p-2WrlaQhKTG-LUe6BTrVjwicSjnLrJMMH9OUUkO7QnoGD4xfDrr1sVMFMMuEHqbHay0IcEOHvPX3g6vX2Lf_SkDo3Fu9HwjvYuh1Fyws9qz3GoeSGo2Tfok_QUEcfK0QEZTUmC_fqytyZZWvEzggeXcuVJuyZ01n4MKDMhERo144JdoBsU0JZS0ZrvcYqECxoIDzAt1CHtvrJxgszbt6Tsp4r39lS4ca0QfOi3u0IK35fdfcj2mh85X6hyWcYuw3J3_-uyjRnbQBG6zGtyJ0fGncf_mv7UgaQWBYA42bi-W8VVy37U-yLVX_cCsx21o5ItzMJjhXdIEMa44GjQ26d2G_WRUys6cx-9nbY
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 4
          token: BC65_WXxxWzTpBINHW6n1OvFTmdjPc2RGuGR_9cxXx214UdMpc5dGqpq6mBL_UfZ7oQuEz968mCxlBRdm-bXH5DcIb_l9i_exzioqHfDFBySw8KKyzsaOqxluA7H9nH7BXfCwlOEzcMVsIBozhFuF16KojVfgWRFt26u564ecNSGKBIz4uKyvcILBSzWfCJAPgiE
        - kind: bookmark
          row_index: 2
          token: BC65Adh9axNQ-gFSetEoV9YSp2LSuhAkL7NCgDB2Hk6NAWXQ29_1TM-Ht-ynj2UzBm5XlamU3bPfJJx8LdJeejJNZs62JvVtFU3Z8z7xJOBs2sw-TAUKcgyzvbmphRFZ81SyaHut12yilDtN5OS1rz-KaVq1djc677kQiMe8VMGvI7GQKmxF7qSGPJ2DGO6Al2Fseqoirq4jWiwyGHQgweBz29YUK9FzNAWCkBbJ6oiTsVCMAk4gDR70Ylg2QLyyZdaUCntdtW1GbaszOwZrfZkv9aoBe9FFRCUM-npnb1PSpPA8RwnBnrhPxQ1QximjqmXMHPnM2XTGFZR8I11PEo3mrE7h_ZwEE69bUHAe
        - kind: next
          row_index: 4
          token: BC65_WXxxWzTpBINHW6n1OvFTmdjPc2RGuGR_9cxXx214UdMpc5dGqpq6mBL_UfZ7oQuEz968mCxlBRdm-bXH5DcIb_l9i_exzioqHfDFBySw8KKyzsaOqxluA7H9nH7BXfCwlOEzcMVsIBozhFuF16KojVfgWRFt26u564ecNSGKBIz4uKyvcILBSzWfCJAPgiE
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: HV_EqNFDCyggWd-nZxEmk5Yl5NBJop4R
      tokens:
        - kind: next
          row_index: 4
          token: BC65qicgXPOzwn8I52pYLtCcKZMwi43Aotn1KKIT030SsVZgh9wANQq_lpB7Pi7J4yzlqi_t96ZFy09cqIoeQNep3830qV97pVYb3p7BonS-6DhP9MILaEMKhTnZKqay1axAc7My3AnFON23TInsTtW5BTRKrqTuQXraSsrBXf7BFDVa8ikwPzk12zEnioXxwfSlFldsG7W2JFHRzZB-DODuRk1sppkgFTMvNXq308D2FDQXprC3gO65TiAmffYTQwEmbEm1x_5keKCZe4fU6pmmc2qrgL2hYiOJK8gIyTa8BsDRsQqwNLhEeWX4Ts3cG3gtIo2h-ihNFSpWz9VUuTqbS08afWMDfSgU3mkdx0Ndemj8iKzi412FtHqXahBCYy0vbxYyH46C0Zp94g
        - kind: bookmark
          row_index: 6
          token: BC65z8gUJ2dg4X7BuOTCR603Q6QrPB1jaM0Y8iY5nTGfPRdlUnTiqwxHbjhI_p_ODlVOkjOvSRLHjWmma23cvqH8kAUfgZHdwVvm9nsRn2npW8zVfDGmALoF16KQifIBQlZ3PKQvh08nBer_T0iowBt6CPX2bbaRloNPyVfjOiR58eNpKwzumV5VPJjtRhrgAq6m8kHVg2OizTRAeOMUqx5_Sb3UcfpWM0NKWomDTjvySD4omGIOlResExWKORb7EdattJBPds0cDQJQj5pfQ9ig-bX58TstZ2qIafTx_mOT8SNVlyeiIbCwoqQcNCS2GJutQ7lakwdgzTsmYSEipBSH_IybrrJ5wU5oChBJT8uvESLCui9uNas5eaCcEVRqoaYdGEj-wb6VnUyGMs478p1IOSYXvPR1ZVElaXJOJ4EAL2DuZyrgBfihGP6WetGEg_uPASfleTnJoyDOeyQ_ARwXhDRq3kj1R8BMt2jUFWdh0Lpj51NN2ecgB9gKwkloeVr6EmC7y0OZ1cHbbUI6YGOWLvdDTqBW_ZdJgbnQ6u2IG4j2tkqHrKYLmF5oZ9myLdoFunRdk2dzL5BKk_HAZ09s7D65XJ_qaxauktrMZmCD6Kd0NYylLaDLQbLlTcwifYNL3GcdPHokCTb-ojWm_GwuVEtbQN88bNdT-61p460I1uY
        - kind: next
          row_index: 13
          token: BC65oHTNgVRxFEKOCWr8jefGdBmSmyGgL5deKNE69LXt5375zG73Nfvl3ty3lyZ3hkyvzi3tzfDEQl4R8QjvFRRMHZy6N9X3M6tLldhNMJvhsrRQrI07NUAfloc70s8iHgj9_sMwRH03tm6xjfuVvH4kzBPgapz24dRt0aa_X19D3-WdPSeBiu7c-Q2ou_8lA9YWg_VFJi7gf-LlaDNa9S_WlIjpZCDdo1HnU8-htmb1FBbABQmbvMyokPerfVm-pcKAbkm8sAVOW3Pm5xCDaUnWCAhwF6dOaJuY86DLV-vnI2ZDAH36OteKzCE6gsjo6bnC_GD3_mPOhgWaLW7OQLCNzagsJkyvjy3EB7_oV4ZEsTiJz2xvaC0Ml8-QBKoHdmmp7CiGSZcbNts59RZP
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: BC65GWuUXKKfti0SPu-FNQi1zqHe2efRY3HRWEOPoC1Uv0SdMs9V-YcJR91bj9pmONTspH_jHs-hjyXG759-3SZ1kCIV3sd1pJ07cVqPcVPPl1jG8wjBg4E7G1oOo_TH4WrSIBMcpjwS31PWBzNDNpR_xTcEaXB6g5CzZN2SwC8ORS0ndmnU_hYMh_ayylWpfSNvYJLbG86Y-hIhExDkLHBsWwly8Oaki6CReusszibb-GnZd9l7qKQfPnYcPgst03o3AHNeT5G36qdr6r82eAeLOWvkFRPEWdpPWw1QCPMLze86nG5TTXJw8fIU9cZZfvzLspZ7HjC7Yha4d7sKVxE2qk0UXD8biOhBtm0EjltKj30fwuUv28j66GYuNhd2emCqMgpdIHX8NA
        - kind: bookmark
          row_index: 6
          token: BC65FirnPcf4veZ0iTI7LzKOqcRrkVJw4jl2k6KCTA6n-OSy1HN3PQueGyJOdeoqPb7Z5GFAGbV2BUkjBAFN16elLjY8zbyWovIIt04UoXEcr71KWkzpbCmN-_cp5wKysrsNLJmpooAyXVmfk7OFcmj2CoSQmdkuWCbKfWbhkkqkHCmR0sm_wt_Xo28Fqiki_Q_M8N7mov03alA3uDNruIQy-05dDEkUzBPUCN6_5Tt_kpuHWK79VtlVgd3jUR4rVkQoh4k0UxTSa4pMJzVJ9lBY-P1ZdhAOYVBuAVTqyip_V85e69QyYkm63NhLlAc-wJBCLoVI-J3RefVK6zsBPr1sJ-GtnZCYBEFWMt1WFNsd69z48xosH8WM56oQJcmnzBQ4v41l7z5DfIoAJzPRkEkgSQeQf332vdaPK6-W-jQvDyRgqxKV6q9vw0Mwv5kGw4YotIg4xMVTBYK2E6dKM1AJRjCDiOe48H6E2QxKCkOrMO6GqurPb6W5oNqjD-pFXHew3RQ7Pd3ZCtDrg9RWRyZzstByU5qadhY8FcdGi-0HExrn8OoAw2dOm69dzm_LZAK_vWLOJJIHkkhCd9WyNV_ChZwyJQdqgrYhffwRxSe7c_mGFB8PZvc28EEcuybeHfI
        - kind: next
          row_index: 13
          token: BC65izem7B3dXXP1QA2Cet_AYw-fk_TNjkDOO2caMNp6YCmAYcRj-N5_lZfKgJbpdgzgZc46ieBILWXhDOARCtmDF-Q6bNY5Z-4q4OrDFK2vYg_k1zPS912uQRSqBa0678YzqRZLVTe__RmjGSTMh67Bxo5KhcgSQRrq7HFh1cfDjtreCwol0JL37qTV9sZAg2ijLuFtvqlzuRFR3bkUc2KclapgzKVv7DZu43uUvDeRYXaQy-bdxIj0VfVU4-UI3jV1E3gSkzD8bDCLZ1wOnkXUgDgH7K0vw-QEFH5uuA_GyI5MXfVaQtGK1ifw9mTXSYEN-rDaIZiLnDCQorby2lE2bt5rrMu42eOla7IcXniyUrF3h38o5jY-L89mE1AsYOs1sg
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: BC6599gBZCUMRywmNMlUbGYuGLWbsR2pE9lo6xYDoDKUUOjgS6rNSb77c5nZYjwLwaS2ctut9J1RMWOIve6trn5PYfDjumDKrr7xYD1UobuyyP-3Ip1qAOmpgud9pgpcvSIwjX110BkT8OEbsfGnN8dgQzqSAR63MzIWOBI38g3XEfqo8sWzm8QUHX1cxiPuncvL0wXtyqjdRZRlMbFZCB9IF10uYGOPYIQQ8ixPQpytvxc_qKIf54rjFyxfFYqYJTsQYyCpQCuoJ8S9zpfqPux0DyeqK3A12v3qRlKd9bUfeyHMwgp_alAk0SloKSJY07FFePF2XLHM2x16AprbRT9Hh2iLGBX4Y70SAwCGsoyhgq19P04qdJHIEdMJrNFyHBQXFxtv
        - kind: bookmark
          row_index: 6
          token: BC65MG0QW3rnFMA9H1lFbU7_BBltNehEx6zr5q__nOQo08Wl1bBejhBtKRz7UEWmxtVln0uJU3bVqOIQnngVEwXOzNnckcWe_T08KHFE3KWaAp70j-Z1tpImyLIOW7HvE21_w5DLmRG6K_BWFN_iPin5c-ivm5PtrE8lCbemahAActdK63sPnEUgUuX4TkmbbD75jUWJXY1NvPWSqKs2VJ-BOSTI6XqF-RC5zwEmht9cc1QqT69vBNlBwxMeU-OoKZh12XMa59qgGR0m7sbJuA5H6v8t-3LQgwBHeobOqSNhU-TvPuL63LcYUO12jUsJn3ztApPtA7u2iyWkg_YmAvxxxhGmJj9r01em3vseelKOrj83-Nkl0f2supB4355LdjR0b_TZXSaOJsI0D7EnWmKnwlhPPgDeLgNHQZsjZ80DpVajEZnbh1vZcExiPeWY0s0LEGhPuiK1I4z0q14flBTgeT7V5lMLv3I12Rime-CMt_o__nkxyBDK47fXx_tldZwKDxQhsRpeS8YeLBGnUDy2UaEW-AFkXA0TqvVl7vd257c3X70KY19hTzq55idiv5gYhvlLFnIbhXoScuUY66JjlM79XZiXrYVyBlRBfNE4VbMgAoSQjGssqkg
        - kind: next
          row_index: 13
          token: BC65WnvoIvYRSI_U-Sof83-k-ViySYI09L_0gC_CMVBHyHZ1IPhgo9l-EtOgsHib1kH9wXVy9tkW4_7vJXRDSs81GDy9vWwnvevxDp5jlYqiSMcqNFJwy1RIvDuJP1JjyL5Nlv4yWWDBI3o2gTFMKs2Wn_8igjTGFSNkoxc2D0T3s6NdNLnfC6ulLwKw5da-isz1tstZfKSx3Cc8zOf_hPBXU6Fo_FGkMcGXASlAol_1ri55upNUM_c3qLkgHrTCcwyp2lxKdESLwqGvxFYHfIViVtCnux31xkRI6XcOGijrFCs-ZLXfOmd1zq-hZUMuYh2cPqxGcNUmpxL26kbHx2DddHuXOqCwGIJSgNAUvaM0GZXf-DFeBXcE-C_Ni89jKlenT-DuGw
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: BC65TUwAsxIfsHeqVYsq7zBYj7WUti3IEwDW0p7mAez33af8dmuY-oozQxydCzHkXT_0fpUWV9VZRH4qeFi2Zr3sHQC9X0PDqTp7eDxGcJAdBRDhV_bNP0Z0ARq7toGXsu6d3Qjce0XDv8t6x2A8D1g3W3qVELwfSh-BMYlwmN2HqyVV1VGR8tHo
        - kind: bookmark
          row_index: 68
          token: BC65O5WGyb_UlLSOBTifHXAKBdWRz2zWxvjt7iX1BMkgvYAwN3SjWmt3hxfZ8Sx9kHWJstkQPJvu-SeroxlzqAUIkUt5IfgjuJHf8Iucj5hZaLHBGAdqbFEg2OzX_WzMFbLX--m6q1q3q6qXnXy6Wfml8PQ633XfCvBt6med4GToJiMzbTkaedp2dKBGGFz1XKCJI9KxR3QLgwGpwCA_SA-qp93f8ue7gxXZoLNQ66T7zNUq9-ly2ZURtuoKKfo295MeJ89k9qxldJi542PfPHt2Eu2Bv10rTY8YTAk
        - kind: next
          row_index: 143
          token: BC65uAidSct20K8LdNy0GqCJTY6qAIcd1dSMDWCwZH1WwFEpp4QvpT2SaaXsGSjaiOXvxFaW812y1oiBre8RNmm1_Xy2FXvCHLLRPjTp9bfqW5g17GHmW04BZEvhuFmTpuiE4Db8IXklYUYJ-JHOFE4A8nk2uMcyvDFAkkdzBA5QYkwhtVExjfZs-2o3hBwN9NFSb5mG6RnUYaslmPDFvA
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3ua0RawX5HoWJp5Ym-44zlSeu_pfk3NWTYVhasjipmNjH1JU674aWa1npbqL982xtHsR_QxR4gBOmYR4fipdyCp76J2JlxwrF5zxw8EkA2zeAIM1qd82sY8tEIIVo3wfhhuhhbFGBnpsjhnsrNRh5xB3Rn0ar09wDAv7zkN3dCqPOmmeO7Oa1LA4AOyHpgS8TcbUZdCYy5Vr8oTywu72ZKPgjZPxLHZFRrcSx72dImT51B40PJ4uBR8BviMC-vAbR70-QZ79EUUWe6XCYdqNCw9LHjjAkQ9zPWPEx--jIkpwyNDWhg1g4gYNc8U6iXosh06J98wsnI9wKtniZRmxHYyHyhOBUIbT53k_VkPjRsTupmybxSG6NwFU3KayJjtn4RSjfQkEi_EoyAi8Ma8ttN_B0j4ZX8T6zhlbce5pPwyoMVQCeBppC94u3LRNYgHU_KiIcK1sRB2PxdDXwYgFLqOSegM9RwCCsYHQPTK3rz0D0geUHY7iT7VZSLwHE12-Mxzm9czWdgKzNLDyyfsR4ANq1VaLf28w2Cmpiej9T3q-_crjHBRTQwRl2y-Ze4L_oM9-aTUMT_eXsgsS9aeTUHvMIZnmwGbYmddN8mndXDZlcQ0QpihVfPOVrWiYTisDPKlg8nOCINNL6V4mkluvjzyAosA3xzZCgxa70ybn9BCCE2Z2BNC0z9S3kAuV46teCSPrygMRsKj86cu_gT-XTAWHSH3L5QC4IMyArwF-wVc0GdTrnFnAb780Cv0ybuE3V0K3oI4Dxr-4w2Gykl4XxIX5dWQ0yf0p1nbo_jujGNHQWJJpuWXomH1nlfBXgAqN3XA85iYzpd_V695ZJ8cGjI1n4bT671q9mjq8Y5rGmDl1kgNAXxJ2vgles2DC3QeZPIyYwFl2NlY1REzLoU5kQUjT04OYzrsFaSSr4sV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: BC65PoTrzY5UG3B-yW0Z2U1UQ9E4l6a2hZV2u8EOOsmlN6FMuPfn7baRgmW23266DpH0i-CZOYLyzsYc8KkvL7zLv4fqQqALjzsM1COJOq2smTxCzoZnubBujZxfAiSyAxhCqRHniRykSbj7hd-wzgYEDNGdGqCOo4Qb_0n1SB2TtRsTNwUTnovVQFLB5tjD-NRdjJIyuQp_k9aSzQh-KrhVxsgP-GtY47MAf_fjNLj5yUXSf05WCrMa5R-UQzjqPc44188FwRw_G6juCdhl6pOIOvWlxHMG_Ct08BpYK_UInMqSdId3IpR_JW6EgVDXYfTx
        - kind: bookmark
          row_index: 195
          token: BC65YYfy5BGhwX4FFWWwaNFjEdWlUe8r3DEPrTlhJXNNQXxRTvMv3A6tjPQoPz-8ak3pvSUTAG-XtodjkOvTxjZKdGoyX2wJ1ki6QrfkGzgE81SuFE3orgh8TXMf-Zy-_Cfvg5Rj9jEtSxFkr-oBraNwpVS-QuctfBCYJVotgyS1eogVuzctOTWYGSULmWgkkv8NLwBuUTdoFTu8l14c0SPCg1-L-G46C3MvBVjF5gh-6jPvDrxquQxK-zGLo9AAcuJYT93OVsvkx9E1LgPpwiTbIhCWCeidxjLKU9oS5gDk385R1DAs07Oj1HRMCiTHqUWAma_TwZKaudp2bI281HrFQ2jZOZiZ40wRr1AxX9n0yeE964axHWzRAK_bSBxyoUslZdUqomjRt4hhbzi2O1f6hjunkHDl5sq_YPq9m5WkbBsaYMHhSmG98TjaxnUZ1uEiFdgvaEH3RhXCevxGHwkBuq08w2A8SapQ6RwSy2a-GUcrn-iaioHAYkK0KvLpWjrfMwtPrZXHXXjFAULB1zxkB3hs9FEidqU4V3AeppRgANV3hmid2QzHCIaGqYFeAbvdQgAsJk3tDhwxFgImvMdRR-nQDPi9j-njK70lPzYYXoLQTw
        - kind: next
          row_index: 407
          token: BC65L62aB33ZW9HHgL85c01QhvBxYEQqOhjS0JQQWbhVqN2t-AoPW3OC8APW0Wa-t-UYutpfU4Or4DpkqUoGDRopqgQ2Ix-RN5ql-2jlIxot6xrh14lTOJ0nKkgFu9_wdl01vktq_SeFjrrFYdTgdyisebhfYKYoJ7vWL4gkmUp_cayGlz6uyg3nIpLlfCS670emRowdCkaYEyS76YIK94gXdZ9daNRu6ezbMLxxEVb_vQbreYfMsgtfzxdjswf6FEdfsa__KhRyZJy-zZoLBA-X-VmaE4X4aoUW6eA9o-_58pJ5Qcj_yIdJKRkIvr3jgeuS5saka8z-LYUXU4ImpIGej0nx9TQUtVcJo1b1QLBdL6rgDls2YiyGUa85cbI04n-VJakGEx2yLbuxjJ2Te1Ye6qIPEHnx6iIkpQCm6CFXFjZszY5sx5s6pYIYcqE0acPSbbz2RcLAqw8Z1MP2xZxOt4CyiKcKAIVDgITtjXAm8Q
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: BC65q0oAequmBgyLrinWGLkjNWc03epjtH8EIDo4EQCsLhQAcFeJcXegMdDnzNJKKzfbw-G5KF4lMlSNa2xDEXpy__4SykjIoPcnguvp0ZFPgAIsc2oj31AFs4ObHUZpqKO0uoYWOB_bQAH5OumrzJwbZGGGMTGTtKvHHjVm4SrOdT20oC5Wbm0S_jfGbnRgk3wgV_qLoTUWS-5wtXo_6nH5xRn96vvVgIH2rsQKYN_E47SFEvD22eGAL3a6rzOyKeo4a3Itf_wScMj6xoCM-OZ99BKZ4zr--MUD4DQd7PKypKCbvWFGf8OlOm2ewuF1nRE
        - kind: bookmark
          row_index: 195
          token: BC65awhQBtAD5l8t0_Qi0yzBuzsIdB-W8IIUjVTjER-7hg5GHM9U7B2Dh8YYfh4SvcZnomjcp3PpC2tDrT1GdTPenD05o4zjbdaR9MeVbwDRLmZnLN-ku7wF9C_Pzw5QrjF0x2bRQyfw_sJJHimH9-lWdXuwqAeIOXnnmZdCDlnfNbqI077Bc0SSMWpx9VxvZbor10_PVnRRp6-ZnZv97qMyZ7cZK6W9YhQorJOHS0DHcqw8CgMmkQ_kitvvtM-7-5lnetDm-vGgbbawC0jvE708uEOmWFZTa3IQFssn2pHvrZXy7g9Hdhi6CtMWzE8RCafAmdpHlrczyOpN3xxqTZmbvNFXESeoP7WfqU8n5qUd9zHPWOqWL4LXRd1HyK7CfkCkbk_fqeTMJV3KOOK67pAgVxvWBA3AOPMiFjHt9YGjFSMkCsWyb4Lfpq5Qi-sLnAtP63Uie7A6VgrCUdKaBYyZTiEkN5tX-rz82h65G5dInjxWVW34SOjAGILysIVeoKjIQeTrHX7vtOT8Y66Aps7jw7RgCaLeJDF6n9OHLtml_ViTJ33qUwqv5pPuIzA3uH2Ayjh5-HqfTBPGQHTwv1-FGsNWR7f79ydVM_ZM9os
        - kind: next
          row_index: 407
          token: BC657u8XiT6HX2I6_VYstTxR7OVNXPesPRhh-_4h14IPBrhAuHPvmBEpiD4yEzYClNlqVw6_OcYvDeQdiGN-zI_x5zR82X2Qjbnc162uAS9pBLH-tbTcTJuy_FkJrk3h3eUaYwGO6fleUyes5hlGDT18HbOLhA6yzE4cnzuQUgcMat9YSW2Wov60yFqi_2YjmhQKQr-Hd53y6CXjZnllkL7TIiXCacOCgybwDbAaVFQ_5GQDBmKqO0iBO6SM9G4HoYnHOP7_OtVeRhdmGJN0p3tlS8gtQFU0y3ffGJb5BJeYO77QodzsIOcaCLu02yQrxWSHImZ6vslS_zU1QpnPiYFJMK2c9m9IDZ6EkJUXn4fJV1FC-H3c2x6E-1GxWMy5QAku6Zwy1J3w2BVS-rmXAK4U3OGHTQ
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: BC65lcOpeQTw5-cp1st_i1Z3gbQSJflaCStkW6ewtBcbqr6oZSiqvy6tg8u3sXuG9U57KBPgE3IxZJsjlYvjCroTfwdytEJaknKWNwBd3X4GngU6vRH4R1h0Bf6rvYyUdVrwag-pywuBhxZy2UEu5QCcGGVBRGwdVc0XuxMWwQIIC1NhyqMIqx1T-_MUxsq_FpG5boglXmXBZOMFJO9LshlZ6YbOzerIEokOCUcQ-0s0NBdU1Tf1GBGs6vhAr8luas55C6zrQkX8F2o
        - kind: bookmark
          row_index: 195
          token: BC65bc6bEbVA_LDjDkHN_yG_-vhsJvioGrSwnFdR4mvSUd0Sey4qGvauFq7_-DXmUQUxaCj4A5JdwWK50lS0uSyMb6DzYe3gQQAhuXIuUJtli9k8Ba_0JJqpwA4B8Z0R5fr8gkbDoF0BhDeD-nr4siKdnnGFYh1WGwOSE6-J392Vtz5RguByFETt7i7eI-msmWk-OFqKaN7-nkVPzz9QdVkYIsB7zZY-nEhu-BGoSqrnjLMlPT3-rSs-yzootfhRSoDMiScT_VWub-KLx87qb08JmoweQ72llooh9-ZyInnkbNjBLuUlTHhxITJRTJJEPeXgmTG2COCTPtxw6jOlaN6VECqdgH8RwgMY3JOgXZh-9-O11-HNDlg9S7bYaw8rrtFAvmviGPjfTtQ6GI6ok6mjkBD_8y1PnP0Wor3RUpk-3zPc1cMOcDdTdEDO-kd29NR1exb5xTBlQLGDZD7HnE_U2kuQ2tn4SHA_nuugfxs90hF-X60gv6L8kCp2Vx4yKgvzk7hiNu6sELjIa7m7bw8I_5L9RRruNBYu7g6uoYKCKT5Q-27PCyjyyoVRogMWytxOQE2BaHkZhCAjTknU
        - kind: next
          row_index: 407
          token: BC65p9JpwdIyeQYTKXURWYZWKVP9iizZBM9ImPnirVxpbIvlfYaHQwwa0cywsNIFDBatYtvxNowY8Z_liiGbl6dtkOoloUCHzMfTVjauOc5HCrOwjo7c-ekUhiy6potY44_U4qPcM3AzWCLcWjE2zYq-oIi9OZx4zK7Tegn6zG_89vqx92ZVJXltBbY_ZaWtUUxdLxuUgeY_G9sbyHoDnoEikZVO7HuFJcQK6e1X2jaCcv003mN75tGzGXj6b0i64_b1rNdiiJhDVpoehPxgvphV8AS7kOF5YaGiYOCvZSpGoGzfp9xCdUbfMBEX8cgqzcZQn5sRzdco7VSm1QZ0a2olNG_xoXm7OxtEeSJE3f01LpDuggUM9nOZiWaqoMGfJK8jV42ZNAN5SFvtYaVllZDBBVaYNkfsNA
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: BC65z2FAGFoFzY3W1l7oHCcRvhB7yv088v3IIVNPBCvBrRLzZXVwYdo3qlDrPsbQODwM-v8UB_JChuZpq57FIPtzHNkEZJLtC8R2nuINyld5pk68QyYweF4_s-qJ2ZSjK-rpfquGa7kl0uzT4c_9lWxp7CR5VXAcIVVsvVt6fvMzYKpFDsUcVwEU7bxdlwZqq_ReBzuQ6y5FDVY7o-hjgaUtlzxuakQ
        - kind: bookmark
          row_index: 49
          token: BC65k6WFjEafchK7JoVsmJyPF-UPR4LOTCxw7kdkJ4QTJKIbT2ub7o-CO2yXTfjDD6KYKpe6yttOP0wfHFWPa2ghczXVLoBzi1HFuxsvHtCwZNpO-b50djleBWAU2J0gsQ0mb0m-V44_9NL7Qeetpc2ZkvUlSZ2HFbxdLQBks67lqY86sHq1yPiRG3FlEBTZR6BJx4d2prg0mGTWKRtH_WHeb4WUK-y9dB_3_yY5Ri6nYoXbR4ScCCpdMhgFvH_WNqaQVEJjAU2PF1xaMOiIuO7QD0e55elnx9Mf9o9yk7bmqnsE4pGCpbWWNHTWZcr8deWBu45TCL_CULGOvE90nAttoQ
        - kind: next
          row_index: 103
          token: BC656CjE3Oi9TrvBVznKtLaAt_PZRPi7y5ACB0YLtaSXyv1H7dDAAx2HHmGcyT-uGdrKyaRqHEobIPvnbCs5ABPrig2hHZcxclBisFH6bMWJWcyHWph4FchOsfllZs10r6vMbOwkTRQlK3aoNwbWPSk0BRLsj69ax9LF8s03KyJq6Kl8fEdpCDolDeXI4AjIoRNypvStLG1dEJRl21Oro0Pu9KG3KmLL
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIwEwU9lNkg0WYvN71AXTOhB3NWTHWsLi3t6E9Y2HF8E7IhKSFt8TDgmtRd0BPoyVhLql9ELVoR8AReCOripJ2q3eteB5ptVH9vLQEdDSxTjENSytkiMOikG0Q44zjC3A_Q5_fv6Sm3Yj3UB7ad_FJ7Ylmhg-t5O33lbILSXSi-Bj8LlD6udkAYNMf5ha8ctuePd9nZr-QCtVJmWMPXPvKTeEsOPGzi7oM9Ly2s3VAx-Of1CGsZiA9Ne1P7XCsAmejg-ME77RXfGgLnNEDBU6KEdigz13WeN4lW3F1JFZ0xRdAcTuACFtOuB-vq1i5XPjcPY_oI_MEYSE84jQ8IZ5r3dJqzKNEj8JMtXhgwXhZMS4ssIAiY3vouGQp0f3xzJ3NyK39yq8K_g4mmAhByFhhqY9cUEYa6emv15oTiH0m9FHgiokq5XwBLvOhyK75QQLGo2B1cjZoiWIVl23Vd2rTGcYdbi7Th5YMw2k69bm9vQQLJfr3S2EnNG7HtILzVdeqnb3NzZ3iQoknnwz2vP5fbFDSop2DCd1JUqBLznZNHvdQZ6hZfrkIJmD9CIsYXNOKrNyMgpj6VFvU5Eq_TxhGhVcTCPy_glWqt9amJAkXMgfN94G8F0EY1QTwdPER3hhpvxhI9HCqJUyMGHCbLn1OoEq3a8yrgGI3VOvexE0_v6IifFGCiezMEz6oGsZUjXBWxZ5SNU
      tokens:
        - kind: next
          row_index: 4
          token: BC65uUJ7hcNhO-Q36IQ-yh49JD_TWdb0nUF3WeIJCvhi6YZCanJlcR3fy3gGIF4oA949Tfq4UhCt2noVOGnWcGxA52Ieff1c5SfQ11OmfC7nQRLy2H9SgM70VJdS8_yXzUzr6w72Pzz1Vzrc74I8VUY1CI4cTVwqdql4Dny81N8D20j1IHaZtQFzgZnwajIoWqaFUNfI7h3-vWvDXcJ7224_6ALg0WzFLg_xb0rq13Z6wI8jsfhCjXpXCPn64sVx_4281jC5lkl2U88J_wplB8gYZHCq2HAvMK3fAedvhltKBUJe_k6M-nrGtLETzFQR4SeAywPYCflCCMSRe1CrlSJzXjQbJvAfyZR76dXMQIKUQiRmy7CYam4M31p0Ti2azNGpssOm66NUjps
        - kind: bookmark
          row_index: 143
          token: BC65WeBPRvtmyY3trkBURssm72x9YjaB99m_xlOfWLol3v2DtiHnrQOdVlbqwBgSGucNgvc5kZIf7IAwV-DrWEboJoUHEAT7xgiG7LlTo24icT1hFKpeU2QV6rRBiPfWT8UewBCVxPWjPQ3wHtwACl8N81z5-6hBlYlqFRL911N-Usurt9vXZhMSTW56Eed-AQTF0aYRlTkAVitNySam6xz5C8-rVOSyUt0ZcLulyGJ173p01utrpJfHizv-wKMCS-igsCD7NxPS_Z0w1JtbQXu7YTr6KJpvysJ9zJ-c-MM3JUE6474dK_OTHhWXtmvnpaN9z7QTGP71k5-WlAj_-Ojy0ur1-aQVYsMrXul2lz4UGCx_3msa_j1dKtNwiYsffuPSwXBgoOiq1ky3JdKeVVtZKEzrkRZ6nm_kLj5ZQJJoF4Ub_KlZ3mjsW22EXF7_FWWeLPbbtXaiqK6kHPfffNAlE7CCqDbe8GNLbaMS9IWP5aXKTtMtM9ghPsLdLXSblVxbdKLTeucW3rhhYUw5CQiyHrYOI8PqrNG9K7b9nOOxmB87VSxWh92TrQrbi-GB8GDpfSL_r6Vz1vLxlY-Ih84FWSPwKHK4MKB-j5j0W_lmCtFppLTv_333AnqeceGEMBa3OQEXGkjheIMkanBHAuuPNA
        - kind: next
          row_index: 298
          token: BC65a04Dw8-To2PM3-4q9dA8XU_UYex01HgCm3fsA2yICDdhXtdocv05wFg83NnuCS-3UA_ZjKSG-msKWHOjpkx-Ot6FTsYnKp5OcpcsHPlkle2ruk7FJ_9dd6JS_4J52vw6RA1YiKURuImfAh3_0ujlC6a-zM7Tfyt5n6g1A5uQ-9-tysMAJ4cHFgnCXfCWC5xfUb2CLP_KUYomL3n3GPRHge3Il0Y9_oC5XTs2R4ESnYwgOcK9JSTtti50Tv7aBejGgm8aMNtW-vtSiMRpbTfeQPmOSJfvsIuBjS5sZaNkdIpfapEcNbzoEDyRYKb0G30hKvUA3MzvfQp-w_SpyaYl9seGfCPntLicsEstAGQRwmU7ssTfjd6Muq1ZGJ02kDfIUF7kzFc4ACrT_GoedVdTcDb37bWhF1oogd0nQ1MRgSZK0mueHzlEDXqTXrAQiBunPqtesKtjTHM9U4TKstl70wF7-1QJnWhg9pSQiVe1jxlz6XY
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: BC65BIk6QopqFPqv7_WEidP9lbIn42_OaXP5WTj9X34UdHDOWZtJcqgHBwjyfF7vIQCYFzIc-jt9piv1DLhFZ7BN22Nlz4pnTsPvfSuKj1jUG_wnu4NsWU1TcRJsuRmZmPc9Sxtn_fAEPtmuEnZ4d9MAjifzI169FyZsVvmrcz3x6GaGQmXqOCMU14xFnm_O_v5U4Z8Fwt45qKtJ0vay-0hHCjH0Wbm5vT-iSlpeF4AEMm4yiRFFgHcrwCSFAtS5-5u8yn0AGeRvUmNF_gKPgNLlLpm-1a9TE5aBeGf7gB8QMbBPkS8JVmzYyywzYOiYu-htiF8FzeLq0S5BtzuEGBbVA4QkPG3173NfwZ5szzlXzNL5
        - kind: bookmark
          row_index: 143
          token: BC65RBXtpoTv7KsI_7uMsAhnFSsJAnFUmPm9F3NPQpEXGbBRIWS_aKbdjIeoAE3APifCyayfFeFaYt7b1nD1Wt36H1cTbyMMDn2KQAGGrtcOuWYK4zo5ESvC37Y-dZIKZjCui8XZIbllT7k8HBCgBsXu39aVdt0KF-zBFTSXJKppQ3hqO5-GqRDCslgRCF9VZKbVV3TanUJMzY0cJ4BMAYoMwuZC73iPLpJGx_L0p5dsV6WdLmo0fUG124MtUd_okfco5YRRjfp9Vz9vdVdgPPU0wwzPfYi16Kt1VRksd6G7z_PpiwXRRQW-a_ymDy7sgE0wzTG2JDbdEB3jW9x82e-hfTtw4dbPZc8N4cBmrxgUKYbLphqrdLGdBiddUVJjVmJunAq6vc5AWwmhz8nqoGsCgawpH54Sxh-GTud836FwM2eNrwe0Bbf0XBbHRamGModo94TtkoMSBPkj_1zlcj3d1mDdyFBg-vBiE9qvq9pxRoLzIzT7A5IucmlEycrfrDcjiDLpv9OY1Ni0S9Ls06S_ht5cLikuwS5r33w9LnS-zp-Ir5Gt-FfbjtpnnwKYnwmSa38vtSnfzjhZvOMSQBMsmJbenKOAmoLI3tOO-WEeTNpuKiq4sS6nXvG1kYcWZD1bv3lc1j1YeZ0YDx5oHSlNl2g-RzNJQ_LjjdBhvHEd0kM
        - kind: next
          row_index: 298
          token: BC656RJSRlZMoUsjk6uVbR77hmm4iLI2Vf0CMtMZOMIk4XP_m2jNXOWis5Fk-RFEb8_DNgyd71olj2Ul_-4V2oNZgGdWTLrfjRWjCSNtBjNHYR8D_2lLDfot93529dz0R8PteARBkj5tRaf4XHpyOdXHxzckR44HPe2W1yT1GKCMIEo5GdrhnnUSdFtXY8FrAFdHHtKVZMmJlATmPt2ObAhj0Ynw8BVnjX0SuxRrjum3W6porMIau5aV1v_6qwRcT_V-wdi_WL_F3ttdK7gyX3bdlFZb8fq-1-hcdsQO40HDOMo5CkDbH2ZoZVwsuWl-t38Y7AeU4QFYxBwckr6WVqDDC2zbilsPrr_QDNDqcceMRC24w0T7avMeftwMHXhGfYJliqxSL_LW_SJkWLt95tdCR4XYtE_ql4-EkS2GqoFT
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: BC65ckPyymnlZEqDJB-bbXk70lJgu0QRok6JXe0sx_QJjm0uj3juQlTdxuaaNYJnwz4mIZJsYSr978KxotIX3GDn7fUydfnDudJXn5-XyOEEYieMwL3hXRHEHkpLCWVYK8hTAGB1-cUetSNWW_XxRP_PTqtdxMXU8Pjy-fTB-Ywk_glEC8KZbjqCn2nzR_mVi9d1wzK-TO-vasz32IIDp-dTlrAFNjyl3dO7TWE5TWgf_ktAvYcNRgvkb_q8dT1kbD5zpUcojmCWbozz9rypnpTuLQuoCx08UKP6zLwcXLi5kJaLO_jH_FGXJA
        - kind: bookmark
          row_index: 143
          token: BC65CRwwCdrk4IJrQ_qeuiL3o28NhjaScIVUw6VeRMOe3KZnllXtb4qbNMLcHz1XaBZlctOtJpNAjrgQ2w0kJR4ZrAG7IPbmub0oNidme1rpTaa0gDjmjI9on0P2QYF3lER4BMLuvWmFvGDvgmbFpp9XTAZ_9--UZJlYfZ_uQ3Z-_dU44sNUS1J4etKYNNRQHj0V7UmLlcCCjU8qOUqJvGf4N2cfd-wok7JzqVHS0I8jlBCaSw-m59lCU8AUYxlJiTUKO-rCIGi4rRdjqJF_4mhkad3Coi2ohl5CmFTgwkBmmOr84hVKP1SpmlEOxn4MVe6rNp_aet9TTcEWD7GA7m42Vjv1s5FPnYliwj_LlVNUTANUgAAL0feXASxGbEmavhpscAO_MKUKQyLCBAUQelz0agAtoRi70aiMKXrhwFukpP3vxh5fJGR_H_qsvWaDh_UUsSJgDUIUq2qgb6hkeZf8s86V1NmzGhLIOPmfjpcHvJPAMpWUZ0wEYDay9dbXWRISe9B4_wRShEKKyc4YF8kikDjv9qT-auIMg_TyzNcx6OfrKVCJKUQNKvou42UHMP5UXsL5MNUOSi1qre8khT_r57qGb-pOtgS9ZioRWUrYw8s2qJCx9IabGSwu
        - kind: next
          row_index: 298
          token: BC65zKhTfHih59v0cGY7lK9oZishAwlvwjI2J__I5V_VuLFRURuYl3NPevkH4hL7W5n84ZKvp4nUqM5gDcyUnBZccrCoYcifiyu05L6ArKwKhAZ1ZXaf9ILA0DBk9Kb4xeqNZQy7oVktKrRzl4etakdIF8qf5_xLqFuKQS_TTXfItdYQQnHWMLm1Gb21BttEPeOZN3loGcOw4-u8u_t1Qtwp4s6stGl4dCowcZuL9uH3KGpdu2TV_d19uWujkbS-pnf5gQnUF17Ye_aUGRQnVy2LC-G_prnsppK0lSMS2mtAJ6ldPD478hJUa_WY3Y8GE7pgRs-ZnNxeXXr3D0enj0oXWWgZbzPev1pjLEci9Gf8XC_4XZDDczAjSgWtgfLN6mRuS4BQkOzAzqFXxfpFMO2If2E2Xrm07eFMn3_-gGZlLYEQqUY
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: BC65Gc70EcuxfclGiirFVMUy-Sefg2JlscNDR0gGX4IRN18HqNvHOHZbSHQ9IM3zBFI8F7DhPAJNj5pJ_MPdj18s_GNWiovfR6pmgok0TLB3te8CgSssBt82EoBtSWKtNsS2wGNOlcLBIlFD4egC7rPDNK-f6-MDSbttD8ZUPBffYa0lTKXe4YhJqfFYb5fClg-LTPUINgNsu3qoWlAh
        - kind: bookmark
          row_index: 2
          token: BC65uf3MLbqP7fkt5A5ZTor_EPtSPxjVrx9sSZKYdx-q-JPBjrXqdhP4Ovqv-e32hDClHHsViJ8EcLTHZn3yRPbAMml7NnioCPKIZJ-yvB5Gfl_hkfkLMnjbD_KNksj1yxA9MsGtO1mQ4TAAAKtm_JAgC9h-ZD_9yIq1M50A4u9GhYDmnTiL6TKintA2X84yb2M5j8Gf4jV5uxC4q7O2crraOqKfbU0JQNXuxQMnTIVElFPIe9F_C3-e7i-e-L-kJWnZe-aYeYH--QKexOLeWEPWmk_Fgzy4D7xrqvvAbu4rOSFWy-N62FKpb8bqVtsdHsgDE7XcU0W3kB0
        - kind: next
          row_index: 5
          token: BC65-QH17kXZLilJODPmoQFPYjPA7ZArKYBf1X6YKxxhQtQW4mn5-YW-QT883O7w83mia-Fv_CGpkFs65VbL9W828bwFi1ipkbruulHxm63hMJ4OK8_75iANjFRdr_WbBuwZcoYeJxyFktuzOEDcCGoYcXdSz17J_ROcTcXLdHm8A9KDmoICnPiL3T2_PgMYmETWzpw57SmtgjmY42nfZe0
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qmpf-4bpxMwJxEe5HFOv3IYmvGOsAV
      tokens:
        - kind: next
          row_index: 4
          token: BC65q06Oj1jFFpeNjdP4k_kpAiy7jm74zayTBLuli1DEJTcv09dMpPy-kRJ_82zTas5F9J1Vrh02WQsjZYKx1tZ_jHrPtHH5wibCx3B_aWznFPZ1H9MPIDfTyQ0hsrJUAmewMeXmVmKGN0rszyLGD_OdsUcwvBs4kxZDgXL4MpEPFtLWWkTraTZFWLH-MpW8nK4a58HFNSfk5G3obuwSpgEgCdbPPgYikJggIDX6fs7XQQbalzX_WZ_p9_tb0YzOayJDZaMQqfQqLVn4LTK6KJ5oPbzp9tSgPLaT4W0O6h4DH94mI88qjVf733aN4Ckz6aApU6EchXsvkV3Aa3PQwJS9AYIbeF0g6iSN1yk7oSZiA_I9NqKE2-E6X56wpCOtIm_4lzGM7IRokXqUs96pxLR7Y4ScgtPQOVXf-My9wmDQUkTieVeJfZA
        - kind: bookmark
          row_index: 6
          token: BC6598O9ghiNBDvNdPIjW0r7lv_wtru_CTXJKXhJru2HDm597fPikfvsIWVRV0-57ICAxQBpU2vVpePNzYa6k62Y3sTaQFa0cB5cq2iRLNmwa77xcLi1I-dEWnEeqyPmjaIBP4bVeNRJ4u8xCqN3YjIdf5d1GV6fgVE74667sTUXNx_VV481IYiI3_VrO0EEKHbOm6cfkL4Z6eG1fx7TgcYrTGOOOQH5C2Xi0d95F_8gd-HATsVVHwWRiRdCbF5uxBEzYTRHyR8dG98_sxGh2dZZddm6hvsqk5FDp2GzKz7DBIYtREplVGZjtk0-ZBH7M8XKyhgSfDqbVfgX9INXuJLPTiAGlt2YeQVGsYwI9JK7z9awh2u4mZZ89TBFy_IsOCZtcnufCCv_Cj-YOEgK1wayRBePM7WyX1bJDELY_Y4HEb0P3_UwAUalobCyjAu8Yz6gyURtRyPfJwVAZ7I4dWNGHONdsI6R9GjNOmJN5YB2gUZyoAPVlAnpmTleNN90m7V-cNNC6MWZB6HAjwtTwkxE-3uoww5FJTQ_IA8f0SPr3zxKs_NqlExoDzkIam3-ocEFdXPBnlgub2Xe6gV8yTR-jiuOayXG6FCCBJJy44b_7CiesidOIicAG7151LqYZfBTC6orKXHD3U53538zgn99tkHUhfQJswcGWxFZ8dau1FGHSqCBupobWi1vSWo1I-dHIAMTiMGnxFDsz_8IXzUc1UEyipxWIw
        - kind: next
          row_index: 12
          token: BC65Lu4V2S_kqc6Kpuh-o5GK49Lv5JuHfxj0jM5w0YN9Rnb6BGG_0UacGwJbH6HbFLm_lCbzHkt5pDjwpKdg9p2jWt8N5i0zhtj7dfs7EOmoScm0RA3IjulZ_g9JA09wHtVsLoqZpuk-gSH8m6dJ4tje2HbjuFPTGqFQBjOrkVMJXwVYqlY8RxKlZBtRjNtoiJ6x--O4V340BGfM_Z5FzCUwuVZM0CL7rz6u77DqxqISIipY5xnvnyEKy0dDdJSpfTYwWdmHdXG5YFqPv-tNA5NvGyYyfhqMxKYVFEwprylVJMfDfFcpjhw1GfIIvLMZ62d0KuH7jG179P87OyOYbnoBJcS1ruu6GMghkL6JI0uKYoHEJm75BcsLBz3KUepZHFD2zNPMavMl3oqZpVb_4wiM5vP_UUn0qdLkutVjTJ5DQIhztzj4HbEIMXndNswp420fPxtRud3pnBxDk70zXeKiuL4v
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: BC65ABcSUKvJw05cwMAqnUOrXcpxb4xAmh-AHtrcrGrqzLdRPIuVWDQ6qgJm-O9n-ACDQo8LskUzqXAoEaOLqzhQnhZtSUEGRWsIdLWcvDYOBUd0mwC-wUApS18EAEnM4yC98ICOmpYuoX9mIuOiwN_VuHwo9j_gTDRaqBYLk2ZfTQDu9tSTbOQxjAB0hO3VzRyAQvBja60C4yiJEdfcqryT3zMvGksQ2bbe8tt9_SpKWcAAhwIoLoJCA3_FK4u7wzRN-16Zs_KupZ-hVIId19Tofn-USX62vfrx8Wa-yLxLMxnlIwY5xbWTQUxxx3ukkI_UU4KEC2GRzskBICg8ymQI3MQFnXND3vgZSkCSdRpJYcJtoibLTmq3sV7iLY_Rrn1vLRJp8nraAPPYdcQo7FwMz7gqsHbvBSjWs5f6EGQ
        - kind: bookmark
          row_index: 6
          token: BC65qiUCxaqkEVpBfots4On5wNGDc9asjWhDiAYknvcLPaVCAN7GleTpmHEj26RPQV7DmIExha3CIli2QqM4fjwpdQJobTgIrHo9omFNh5RXI8bKndVFKPgBE3Xof_zrk8_vYLpnRLjs0z0oCPDhvR19tg5_plaG9iuK4kzgt9Twnbrbnh9oHq0mYHW97waAt7S1PDFpu0B-2vHfU2_FEbThkbIJoBde0XJ3fe6fZpuLjN1hM7nHY4QZQHiewKLRBKLFBnnjppdWs_Mtj60zN4jMaBgZfbUZ-ln1YCjM1wqr2nxsr4tVQa6a0sWIbA1twip5tVZDzuzVvnp8hVfwzObTwcJ9XDW-XjvFCdzOgpKZo-VtbLrL_VmvDsU4sEFPA87BnOvJ8fZYYxqZkPMXMn6kr1xU_7YQYZ0XKcMyqhu7xBiIlUNNuaKx9WB7abqMdZYDU8w1UiXjEGWzcsCQDOVjFTyu46csLpR4ngLhcKkNNLuVu66kmkdsM-K0LZWeZuGOxsXVmjnx-aqqzJp5GaKrfArK94VPQoo6atjKw-uoL1C_z2qCX9o8SCb0oMicf1ADZGaPk8Ksl0hXUkBSO-LfnrlBzVdpph0rcCY7ArM7gLhwok5KfHXVmqntkBLcAyDzD1toaGeDGpl_dJNlKrwxVJScYLuZgB4NBvYmddFyP5SfTa41
        - kind: next
          row_index: 12
          token: BC65-nOmloImjkV4NG5rckBOb0NWegVbOoU-jAo1VvpBIbqgT6PNSSaM8YENVplZ0nAm7K8nVhYWv-MGFV4mCKB3rYCClsYMRgf8AN-DdpJlLcL83MCRoHU0_hynHuFnpTiavIcReIYC6EpyKimmvN6BVSNiY7dDE0eht2tjr9H3TNHe8dPnv5rjapd_Aihq84z9ZV37WHOHwekHfyBqVBKk4wC5efiErv8oJ894aoZQsZ7mE-VWh-I4VwzwX77Xhg3Ne_yviQJ5cgbl5xBLMB-aUHjgTWBQyjH_U4sDVyss-pI1LitWzDhdsm017h_xOmhAmg-8SgQpsfRIRIqXiBWoKWR228KtZ77yyhR7BrJDv2S7VK5rixBPLD1FBeYK82B97PgJHAtM_qhN0cqgStPut8R5q287RTSbzcttYSI
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: BC65ORRd7n5ocSP7UKc-UqWuMMdhbqN-KKo8PucM6qzrOziw5Xl-aSPBYLs3ln_d9NB-mAPmaDOsOSNokGZNuSEB_gJLdoUcMrr53KzHfVt1wpVxY_vTovKyx_kNyjzfvJFo0TRnAxQwYiE0sL908MUOaxB4Wy2PiWsbUmfvEh1L5Lga2ai1J6DrWkO6iivmBGD4wcdbBom6y0fM0GFnyeX96M2atjEZOY2n6GcJi-bsaUOp7vI5rt3pJGiM-ICEI4_c3qtwNJnqTBpUJsohcCHXgDq0h70BIwzR_wY8ulvZx4b0POYugWaZ8xhxLb92DPNyiV5C0LSY3RphYYw5ee7W2UYh7LqYb7vz4sJKObdFUeJXrsFMw7a_omPle0-5anZT4vKvxwjpZKq_0H2JBzFZriO0fCdyhD0YdBO3AM2Ls_rISQ
        - kind: bookmark
          row_index: 6
          token: BC65WbKbg0v6NjAY_-KcrmMoZfwVvaKeSX6FXcTsJdbc_UYOyrHGZZEcxk6OZxmbXceKBlEofRwLTPS6xO2iq5tzFoUxJyqEKq3TMvE3v7G4v-H0aTglLoSePJwNUcRWXhS_wvjnsWJadIxb5vEUrafLl-dMooJ11-ginnXU_nYoTLs8KeNyKLi75PDO2UrxlS5kLHM9dayu9j4Rn_-AEgibe-tNSG_yOpNgWqRg4j3UKFkBlpS8qzE4gNYeGiK8X0UvUuz3K5mq6g0Ci7NI6j86sCiVfjSxqfXEcmuYWqdo7lzeUWQl9a2cxtvns3sz4tPeINspOPyMlirVxp1jkmeZXa1-9kAB-w4OFyAMrzoE203iTeEp5Kw6UIFhh5nu6qTgbnRPIFUUQbniqA5GBXV20W1JEuQvQtE91Lc3SvSOppUAFL78gy7F5pze4mhaylHKRWsoX1DW5DJpWXUj93B_sPc1KkYMCs2P0UpB8LX8UanruBv97M_DVxQus3KnB7g9D53_M-4Rbm3qcVDO7CrhRz7zBVNYQtOwazDiYqu7xCfxOGDCJher_y_kRImfmnK4w3BkX-QSRnZC_7YYF_aKkBPT3mQWC_TmC-7f5I1BV7vzRCW9bWQCuTSYutjnQdAfOFMbqT6hzIaHSpGo3aKYZadLJiFF
        - kind: next
          row_index: 12
          token: BC65cJ-zXXjCtYlRorz-XvuuDnNSFojdABOtTd25-MjKX_-J2E22oOHKP_2Lev-0nAKBt52nZF1OPcU1Ye5DFcofEw5YthUf_5u8f5BwCiLu-U-a1l4FlK6Bm1gyE7a5nQKSbGbZBV7ETe5VBCVF_fvR2ODEEoUkorXqFaoQIoIWDkmzS50IzJF5HkmGIs076YdExj1rcXpxClfQ12ppFN-Iqd0M94rLSCvVZDr5DU1OLmEqEsEe2SUrvg2Av3_rl7pS7jUPhe3JQiboe7bsyPJf4ItMFFHxKD2QOBEz7MB9AY2stTR7NuaumPxjJPclIDmZ4Q_-7EijEsLYvgP1mVsMwSjtbXmGOGUQoKqu
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: tzqPxSPQdkvF_PCQJKFq00aeWIFMW5X8g4UaEpffueWH9pkdRsphFY2xkoFzxes3YHsU_Ww66QnUEJoaNRaXcebrNcIrU-B51068hBP_fyPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BC65OIrL0fWYidouzapByIaI5CIrmxuF7W2nZTgxe7hxqfD8HWHrnTif0sAIsBwnsR4fRdZFHDyQCoGPtQ0PYxtMet7suij1qYDU7yvaZzZntqsLTOerKU73zQMhz9JxXKmvHMyHHJeMZ6bft_mEmtuEs5ezqGLeD2yqcO9F9xcHmFZ49LijrtoImeu_8v4x0nWPzHIHgz7jHuysf9bs3Y6pdDEWMsl1LTxTb58B-s3JfgUl59TcUyZEObh4bRZuRn50_jOvow_ULEX5JaH28DU95clOSNEBqjRuHP5kJ2Z-Wfv10se-Cpt4-OCsHbt1DfKhCrdsSPZQhWEhSbZbu7xHmQ
        - kind: bookmark
          row_index: 22
          token: BC65jRxxsdMOCZ2aMBD8JwBsfR0HHYpwaAHgJkZ8LwEKbIAEIkDjphEljpnEfk8nm8JaY40H8k1dyOqJY198LC7K170KOM9Rg2ThrJmRyE1-JdnO2Ro4pa-B3PgSHZ7sbnKkUf49rjmTd5u2FMP0f9sAGzAd_nkQRleLtl8Mht_oomLy9ECkxuBTC41NXVpIRW1I_uCqh7U7OVIRW9Xrnp_O0V_y8klhTwVAQgvwQY68hru4L02WVR8uK97GsrGXrieqCdLTfAN_1ckozd2qpLzmeDZ-F9UxwGoZbz5wADAetZYR2PsoRYjCHz5l5OoWh7aj90eEdVQ2lhgzU3Xk_UFjCKFccl3lJ9hF9K_XMQPlw6i6_yip2vl9yRPwNOASwUs8M1WwqafxcB4OzQPOtRBxedFiOHLt6v8LVkZdvXN_7HQrvYs74lGoOmGpwQ7yHUYqgQBlFCqJ7GsJOr6jon2-ovZzbsym4lo5IhM
        - kind: next
          row_index: 45
          token: BC65B1yvDQ-1VmP1VLHA5QTTgfMd4u5JuHouKXnj11Uo1EEiH1a6LWF6_Zf8kotBlu9BJUH-o52Yvg1NByBcR-p9lSb3pPYGlNAY_iaQcxfdU6LY4q78d9ILxHdCAMHzyVqEzlDybn7rGjrGPFemnfYlCt85-OLuZNmrP8sDoeO37NMkOvnpOqM_e_r7BKELrRc3RF7gzO1ZAI5tNNKCT-Di-Bw1h4wRlmiCkpgn9xOnNQWhKIHS-nCfBc2S3EXZvpRXTLIM0N2gTvexeKpxDqeD9-Z764ypt30
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: BC65c4etAcW3cqGdqGlOPlcxbZpsxuXxXY5iMtOLQG7qOfnLz13grRQFnty2IiFAXVK1o9veKnKjer_ThrypPM7_JEs_Aa7qEwr4MJ0gmPrY_QoYfhmYMXgGFWS13KM_iem1lgJuZj3LCVYXleo-DZxKpYrtRYJV0NJF7hdOQmDnDbUXKZmDHQCo9x9-iQh0FwgO6TIiHK5epJClCrDA1Id8zr7rso7E8xAR8A2j-DJQH_mz_cfiFFz439kkZe08EYNSnwTUhUzeD-XWiPIsRJZYef3L902E3pjpv3o18MhRmmm0RDRe4dd_-_EP4MbWaT4JP6Tajyx4iomDwspvtQvfZVGNBmP8SLSgv4_rGP4S6dZ2Qsc81RXLvw
        - kind: bookmark
          row_index: 22
          token: BC65TcIO0wDAAPK-lPuVzHU91N6gDV2UJjbdFAWD0B_AW5q8qoni9fM-f2id55LJqVIjZ-hX4xq2nKouGpz2fjxgFzpbX3LsIAa_pGEA245sMq1AehvPMQDyHzzWLRbfLVGlxTbl2br9LxKPQHIKiJ62f4CyqPrhIYSyH1_fQBuQwz_cvRM-RPXQzFbjTvRDsB6n-bjyJ8IxAWaWQBR8DwaTiyVOiKTcsc7IKag3jT6uYI3hpamLOxGZfuMviZmpUtBN2djTe8848c3oT6tekK6DQqIDdLmguBqfg-u6uBHhPxe5g9z_S-0vg-tHo91s6QL1QqbYWlss0YOV6ym_t4G1x5MYVt47O9UbAkOEHqRRvTpP1qxML6FPQfDj-WOiysq_GnUx1d64JV1dHbdZUCKvSIYL-4zpq4C3z0QXEoyRXDxVYXswcE8MkLzLJlHNEUGCBI9WMR-aRGrRP1-kOreUXIdbCpFQGg1cHMiQ-iRGZnDTIETKc9qGYrfLNDmZmoe872-WSpy1jLKArsYlrWHkl-InUmplAw
        - kind: next
          row_index: 45
          token: BC6528ITcN50Uqh1UG99wudUHWsluN72smPltknT-2MSv0HgMRz8uYnBvxWlQy-3Ts3-icYcDPXoa3AvydV8qIraNXE463NV6aiC1FPIvGPjO6if_sE9et6RCy7iSn5sziaDwJOumOnibdz_fLL4U9tnfv_mLLlNVDJCdnrF8W3isazy2tg_5ErYN4SoD8fDT1A6dTHTs5dUQIHj_y3OWh_4qJcDga4UxZzKlltBviQUijD6WtKtvznhnPEj-EE5ttqTweLZ65oEzuYTdiLAAF2-xj8IObhWSXEl1dTVK8OvbkeEFIkHdGIU9lEbBPzmU-KdsqdyGLzTS0tMIxGvzUgvb-TNUAIbvyqV8NuKeYFAWuIn7-ynGUwL2RdY6uA
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: BC656VOQTKSW7NsElAldChEScX9ofKIMP3Fqsw0wmWpatx87nSA6nT4E0POQPhwW_-3YV44ieANCHts_dgjF9YZBLD-zudNOSq-5cg1FNzXNvBdyi8j1w1rmHWTpRrgQG-bur8dye3m7jEgFFYkWBKB6_RoyqW4-39A0i48-CNSGC1vgcRba5EINa136PHTa2LzkLSxO8SB1-tJ_xlYzFDz1Ccj5SOMytnXT0fkvHmtlN8hWjt4j2VMcLqsG1Yn7PcWU1NPmREcavqeLX4J39hIF8dvbB1EiV8r3JGNfjzX9yp7P1NQpqu_oe6vTdg
        - kind: bookmark
          row_index: 22
          token: BC65k-G2FnmxwI6SKLdX9vXokPCCtbgQuHjgYRmg3Okhf_0nhsWb8tSKBooQNtRzGC0dhg9GEKTZQjvPZFKjQ_rASAc6w0j1Uhy10REofwT9xGnSzbUBr3p2_xh2xK3qcG7oDRYfE72BsPV7-AiraRbPboZ6yMGNfhLmbxK7n0aXiXcnDO78gIhu9E65rYYOWph0aEVUYMFjvLa2oMc2T9eI21lEBpi173W8SH9xL_ANGJApHSdIeOdahtv7BjyuNN0dRhWCfObxXyHmFQHfTjim9c07hub4vBFvd2-ofmi55CO0TTN_4Ug4Tnc9p9uIJ4zPAhW7UaF7Z1fna9uljT6b37cGEYyXcUdWptPntM8Oz2PEN1zgrz1HY_RXc5TdrwfD9O3fmqsyMuI6RwQfvgkwtS-LeZvoyaFCDEtOOzgFhrHwoh1fCGJrarn8qKKV1S_BXFw_YGM0RpnXd3LTV5SqFa85VXFfXoCVgO1CkxCe1VvwNW2mJJnvOPIcW73iJQmILvmCmpk3MZmJKt4jGl1dEgxLMFeVwGiC9uLgQujxty_eMdvSgAC1LPtKztzZ5h9HSSYjB2M_yosNZcAwTtXQhvZPWbdLxcyT_isSMFd8
        - kind: next
          row_index: 45
          token: BC6589LCZMaQvSJ2S3bcgwgReD5On-zSuDQIQhRII8VTds02lF70k9DRHiARjKqPQ2wTNxBEuJSnXBfTLdb8qHT-RZrBjM2-EJHoCrATImXKOgDAGHVQNoRfvLvxjFtOZE0gCay6_N70xKugfejK6NsPzha03SERLE4cE8L3WX9hjb6EVVHVc6AE3NLh9-af3Dc07eTMo2EigFgzZVu71LkeMvE-njOcerpY6d5qtp0A3-ayuOliroGwV6wt_7f9i8mVFTUC6taHT_JNZSEuF3RDbzdh4GZ_B8Jw1hCpidQ_4EpNoS3I-jmkGkZBgx1QVJ5KxRdNIYtzNy0FSlZzkQkkk2ziSkWYsov2dpCX_9Tjz-lizHdM-m-n2tSN
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pItX0CJy63wGWS_YkH-AY6rKtkgNtyP3gj7OcobLe3rAA776fagmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqABZcSKwNwRfmo0dZ9IS7j0Irra2EFdC4NAcwY-hVJH_nPj-jRMWblBJ2t4khi3396LJz_O4nTvGFe7ZAdlPkN0JYnEBmLBvjdIWHowiE6S0v4ahule82V5lQreGfXhlwifO-nvcp735brTPEVUt2Zvqh_g-qLTYPydM66V6E0_vum3cNVe1SxtNmjVEf-j5YyZDu9z3OjhuEJYoV4spJcauh7_73fyEmu5-6BXWjuqs4b9Bjjb1Htzp37uIVYneMjglNQeW6YXY9UMV6nqhOMl8jcrNPwyMuMAeb83VhZh70-hJD_x-9beH5sUuaiTLWCTXXatQIqsUJXDiyW7Pg2fYTlVvjXYux1eiUtkXgHYPWstsPpJZ4ZOJaN8WxcB-546eflDoS6MQLGclvYCeykdLbQiI1MLn7OmE4aENGaIrU-CVmEjNfDGhbjr8eV9mDbxLbRmJ3DwPyJsDs0JZI7Hy171maNS7FJEZHLxhDIEIlqXXczkvxmsNIYIgvPZgH9mNZHgev5sdYSUrc-HYZAk0GBJ9WJF4OHV5pGSfKa3Ax4so2gYmOF3FNAn5eL9tHcgvQXNjo_b9uanDErW5_zv9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: BC65jBnC7Esx4L6S7w8yjmBDkZQR4JUxsQjhpIwJbbx_wFncL1V_CsBDX3NKsx1Yet4Y3tJCOfMZ-HsJAAoC7dz60-QOR7f18vM-q4Vxw6QDnl6hQk8kQgaeQPmfKYySdkdEmnaVipHIflvU3oePk6URFWfW4qUjH3WDmtD3u-JBELvM13biGPGNol5034T4niCfhHk1CqCkyCM3w1g93iBD0gK96uIyqQ8R4U_9tS-77Co8M3SX
        - kind: bookmark
          row_index: 143
          token: BC65lTx31zrvWJZNWfu2NZWcaOhFwsNgi9mUtv_2vOD_rdHOwUgWXa1A43On3zPqtYYNr9aVByOgvStue0hf5z4f5ICNBQllJzA30ILVA24gU2qXo7UbKJn7t9kb57Fyeog1ZlfA_HqVDpVBCdGKYTHN00keICooYxappGLGdi92m_dQky509P_ntcyFA1Mh9btX2_Plby_scRfxebpVRPHsekzHg5ewasV7GGEpMYcErOV39kxvtxpTvvLdx3VcKYWARHHPi_Ng-ILWPd9eG77tgGpeNiF9Vd-MjIPjfVcWqvfgT1VDFreauoyZ6TmAUGReVStBsqbVUDifcGMkz4WrjI-V1BtZXGOxHA
        - kind: next
          row_index: 298
          token: BC65uhq0NoPd2EbY5OsLhvZNql-yCnLh9kJ-dSSkk065HKeULUBL3b4NFf-Y-aHFlnnXH0m42XMSgYmAWrFbTGl2-Sa-eQDjbGCXDTlqDx_ViHkUY5DaMYWLSLbycl5lsS1GnDC5NR6fI-Mop733L8OSGT_eKO0BH-wUb2zLyxLn0ZZEcA665nOtFcZYvcoBu_EAuETscPds7CFmItiDdiuVzx5k2AfH5K03X8gWA8fe90eRWrMz3RFK54UP52oPJLw
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65S4Abq6W5__sqgIHTOimVo_o_ffH9UCOOpskKYvFYl_KNZAT1bJ6kxecbN6T9TlgS-DMsfzqR8NKwUjrGx0Dn644XrMcDQE3DkhsuaZn7dHUNILOKmM4Nf81XJ7OUonqMTfCMXvJygxcNL-JtO-b902AWGpgf8rFotPcXeJ15wt9N93abwKbeYvw8GQs7OufWmQdzD82BiMmXaMBaTdyG8dDKhwJXKsqRbLNkUaVnr9TezuGnTMXKsz6QrCNEbbGoZ3sY8bjZoNNw8F_7QQ
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BC65yarL5HrCU5ksR-7hecsYTYfHjIt-NqHGaN05gXK3Gw7syPdp-DNNrnOQOSOEprOWB8K9Q_8-0YKd-xEG0v8A5DywB0ikgwNU8cymmuOLYvwocnlxRZAxrN7ff2-ZYZgn0DZx_4m2iqibXHmEo-3mOjMfuVQPjK12W0XSIFiHe5wT7vAZNKRt2QTKQ4_yVcSg3tfoyLLCYX_l9ypezhBi-7PWVqB4uflzgKKtqAG4ixo0xjPE0YjvcepGqbIJGE4TY_AFN2rPpzxQbQAhwsr14IvXuEgPfKgxPByIbSSKwVYmL0vmsC20JZ6lmSyTSy_JahkfKxpYdtBy5I_GNPgviVa1qew-jA6pn2R5rEHCUANbISWFGdGfOAzpSNbe0hOTxR_PHXQ8rzFIiurB0ihq7aSBHEoCYtyHVoJ_0CHjznBwBOoDmwrNVaMOknqx5mQeNw
        - kind: previous
          row_index: 139
          has_previous: true
          token: BC65R4T9BvjBzec2DjPIM5FIH4ZiLFmvejvPzeXpAF9gF9dAOgedihXc7WTiGtnhMge7SwTjMWBROHYLm-YUIUI-s7ipZcz4_LeSXP_wqzwMMSYRwpcwqi95lkPEDl7EEgoFZCDKP7p2qqIR4LhEFGh5QSgtJnplJ9-wr2o6D_6ItqU6mcljtzIIU4B3KYfaYlel_0PuWehnh_K09vlMShXs4spgWmFHbPhS6gyJIbIkvBJlgPzBjdjzrH1r0_QXgiXmskLlP7anPkgY
        - kind: next
          row_index: 298
          has_previous: true
          token: BC65GNnwOLWh0kOFOsqsjzq9kdVgUxSriVpAnLGPRBbpTNlk_pcG6KMXkiRFqnOPLpDss30UcIMFBdzRoxVDwg4UCPRlO4N7I8Cy4O0uQO-f5XE7xkjTGLKxFbFgpVve6Z3FTPA9jl6GS1Lg70s1GA7odWw1z_xLUYnMNzYsEyWImRXvK8qOlkhTZgZE9IFFkeB4qibV_kepRlMYB5rorLVE8dIuuVMVdEs15pBW-VfF1gKRRrxVNy8UoifYPSDXZElYJR77axIrqZYfCNa9M4lTPsuB
        - kind: start_time bookmark
          row_index: 308
          has_previous: true
          token: BC65GF1xg46ix9-vDri67Is7sW4mRmp9n_rQqoFkR0NiikjAyc5cCcPja7kqtErf5ALLgHHSPnKhnH8G5VC4frC-OJRANr9ypDiFk-qLh4nNZrjT6842F7KDC5831cAmRRslPOkPltfe_ZmQhTK-3GmYCQp7bczuPlXoJNDWzgDooS7LrtsVHVo4HUIWx5PZfdde34WAxapEHAIc1kOP_8TfzctolHg8wrgQ57oNIbzTAW7JlC0-Iz4bYFEHkaASRYs1xQOwM-9yLsG0O56bKi5R9eqGDDFWheC_sHar3yjnvBcpePK4Pe8IDaudTAeaHgZGgEulbkEifSt9rkotttgK77yu40OaxxnT0RPMt5d9VXXu8eg6bjtW9TY1jYcP_2EduxoyD2Ar_zSdXhcIrdyARBUw-WT6Yp-o70G8otshU9u0t5OMRo8Y
        - kind: start_time previous
          row_index: 304
          has_previous: true
          token: BC65YN63yy611DVlVZ-u-GJ7xJ13K8Lg6_VmP_1HRjsIEM9jrxreqK5DFOQgm81353TcDROhoypqlcYOx06uWKRZZgOkjgF4wT-qyQ0F8JG3wRq2W_gb1M9HcDzxOk2GC5XAuUNNb8_A-lYaGR4RZMFx0ZYoWicA87dIM4v6egT-sNIRS2jaMKK_q9tfXwlliEXW8RUNbYVul5EGUOBW435U_o5FNESWUDifx63leyC9oQS4WHDJ_eP99cIDllpWGbU
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC654ZQ4QZyBtzPahgVWE6UDouiVbgQ-rjSjHR47u-YylsC2l2HnMfcS6mn6gbbcZWjZj9Y6GxbFArWALRHqlqFovSoau_AFlNkMAorHps8zJFQkf-6mqM-2TMg-nb-6wrtlnlsAUEYTx-ui2Qvn6HEW1HmoHsf7NP1cNvRgN8np4TFUfLlw2wAxPrzLzbF-4VrnkPIyu3HOpLLZfzMkPXSx8qv-Q6q5G9EKO1QMpqkRgiy4GglQB5BNrJP851ORX-ZqEeAA6GBnPjbicjReuaE
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BC653XGl0Q-5L4IUcDamjTq6rhMfQN77kKvljOuam___fSy2Xf8D9xN0ziyjrEVaP7rYLPfcFV8PXpSfV7ZccaG8_fV64CbIs0jDZUjL0OUcURspvEclF8ADAlEIkfo-6I-p9qtmZz52dEzq9BzVmAf-VQtdHGdUksUe6EN4I2IJ802P-AL_90YDLGb_h-eGcKeiaKJgWynQuCbG7iinpQRDk474739tKki4rO--8n1qIzXFyTP6wjW-ZPlwzgaPRRPHhObeiNpB_lTJR3dNskMnrt06YSbi3R-CH-EA7iel_jgZnRFXzy_7AoyIh7rzXA0xnCyXtYac8yby0O-GGptgyGhXR1CFg-Ntlh6uHBlAsj6r4jJKQzmr_IPZye4NtVZgVr3jsyLMSekJYcNUPrYI1cWxQ1jDLk0kkpuW3lCpzDM
        - kind: previous
          row_index: 139
          has_previous: true
          token: BC651LuhP-pInZ0pYB84hqgi1f41Eun7bTbCK4SObVa4O4ItUQQwyGM-PX6rAu7Rimi9orlDFBSkLU-5b5WHZHsp42fXfwRBsZI3FH--pivGUybkrqsX9tf6aBBcxd0g0dU9Mvd7xH4Qyx_Tz_PNkQayhWDO5QGysAfrmwZx2TZHaVo4l6pVqgMZJBE0hCIYKS0N_jCE8L9mxY4-28OB0A5Pr7axVd27NB7HpZ9-LeS6R48LZB8AffYxhhkBQo49lmE
        - kind: next
          row_index: 298
          has_previous: true
          token: BC65oEzUtr6inw3UOY-uGC6xZ4hOlXRSepzcW5Nzwi7iBlJij13p2A7AKQ-T5TTxqbv2HmtllULoJilR0lOOs18FrohyQFfAypx72cdZDtJIYkHsdEEllOCL5llfuqdF2N9GEZvwpfBFjHlwlQmB0WpQruyVLY_1MhbLs0yOY8C-suV21P_DJ-eO01NQ7ZI-0PeKfxnecD5a8UtSXuv5-oCq11yVVR1Vm2iUMKydrc1UjcjeXkC6kHSu-9Tmx63tl7euHU_FwualNq2rYOmIAVWlOHbGJNU
        - kind: start_time bookmark
          row_index: 50
          has_previous: true
          token: BC65HJKlnQqQ2Bnd4WqGftm8NCEyM6j6mCREabkX2-y_PHIQY5SvP4APfBxD-_1FNcco73-JZMeItlTEUg105tIUd_5oZy_8VKNwIKgxRFta7hNV-44La_oCuIF7YGINIJcIDhnWy2h5mhUITSdqvbIOsSpGqxRieYeh3TCbVcxje0wC6u1Js6S23u_uBs81Ehusomed-PksO59Vv3X-QCoKR0RgovObb5fUOBbzurh0sXuAfES20OCV6Z4MiK5XikzPUrYZ0XXF9hmyLOrdVpqSZEeQmyD6MM1qqRLe7F-myYiFsJN2xjjVGJceePgwlellG_sRl-BFAcguJOSWmBrgxoydb552wbVIRRCjYLkByqTi8hrRR1cidTq0g6UevvkASHdxuhyVgWbwHPVJL4G2Nbw
        - kind: start_time previous
          row_index: 46
          has_previous: true
          token: BC65aQ7FAIIP24ZyFL7FdCFX2gAt6nP5dGMA6IkWpKffsW3dlilQNFDHGYRRn_cvSt1oKXNLrz3PZ8mjctL0P0UDIpoE0gUodB92pF4otOMxr26y4ToeSdKb2-lahyxYWB8GhI3K877LshYqt_-Cg8A6CjKXgA7Fx_ixnbJ8kDtqITXXgRSw_qyrt3FcqS8gm9oHGvkvQNjgK1KY7CvyuLHvtepvE78BWAOA19wOTSB-Ju2otOXS8AQslDkKobzGHPk
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFAXiZzY-F2aY14H3WfNHojG7-my2LGDVI5Jk4rHCg_j7W3xXKmdcc7TcScwYqAF_0JwZlc81EwgHv8yCdh15n9R5deuw95Bnpe-VakzQygKlN8aI4N_Z5a85ayJxtff32Qblqyk6sSOpQaHqxfRtg6Utja6hTFcHSdXlVAlZ5fJr1VICs-3rjm38UzmTSSvXnN-_XxcXypkSESpHQrR5_gGUU2KvwiVHm6Y4xtbRpg27R6_t2oMdQi7sKsmQBDYIsWlECU0nNL0amAClK0OII6v02hNyPQnXpXNo5fIIupxRMSk_30ia6k1MVag2ybiekx90egmtCl597OTCKYwL38Y59yg9j1x-7Iy5eVnwKICEICmQRlSuZd-nGQXju1sI1g3lqkTG0vOoQgwITxCoid4aTNwFfJxzENuFycEaPHgLVlCxB2oHKNPCZwi9HUZqRHYQTVyaLd0VENgwTx-DR4NDXVrt52F-G2j5NQYbtUjERGfWUTIn9b7eHCXu0pQj5jLAwIf1F-bwp2OixzgmbNex6nIfjnCMV3BFAMJZxEqTIwslnDIZomriq2eOoKTKYmTO_L8Hm9mw78yzhaWLx9X5NdS2mGO9oGJ9rvHeLtdjjR8zYc-1SbVvCNnZqyTSeJxvi2hz680hqqPFNUI26EsP7TIq2msH79SKX6bpOqH3oOBJF7ewC3FCwDX9fX4mD5TcqnlrBjMt6d9ysbENq42-iWwCxL1KdKGFmLgiAx2IsQO1kSz1mtizfYpVgqQamN1OyjzjEIiirF8ZgNu4Cu-8wrbU5t3EgsA7Zujq1JNE1CLjTjP2-bhOKWAkhG--kZB4o2T0VpbGxm6UY2_Vt1hjYmQul78pack1Fi0Tawz_2MB2uv3u_RzdZgeJQlHo2TJwyBBb-MFj27oL_4njaYLoj5RwqBLu-s8SwKJhxyYQ0Irt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BC65Oj21BEHIKiCi-0sMYa3oQ5MKxHwLtBZ6WAaU1MQaLqPiYgr_JIFgc2vkDccMTxo8PIaBtZ1o5Hr_CJJ29uQhSHzPa4EKhIbBxr2Cpg9AYezN-7ntvNgT4RssZg_PT-etbRCR3o-3JhY6KdpK29ZKDKQGPCLZUzS1V57dq2HYO9Ojx_9NLfqzuxAhC7gNwQP2ASh_tlTzoaTta1NJQcDBBZkQg8obiM_tSDw9An9g
        - kind: bookmark
          row_index: 194
          token: BC65NpfrBL0H4Jggc74Gj26BEbugWrq8BcfeHguQPR-EsGaYbm8STM08TyEhts6sEPyuL7doS5F4_Z-Re7tf8rSoIajb6swa79p5JDAnLyUtCypNpnyIUzubmd2k8NAq8vgvdCf8P7XUNpBRhS9T3qCfbnOw6UKZvMQPRejDkt0IuH7j3FJ6SSFrd3oufhJfHtydlO42JpUr0f2aQtNLdg-mdAGOHAXGfW-idH3qeW_M2CkX9nIBRds_rusx6FcZ9_Wu37oUp7WQZIYoaynxjClZ-FgsAoKJGDPtX0ebpxqpPNSYTrkq4-_SaQjwG5ykox_ODOFYbKXuQN74dRD4g1E
        - kind: next
          row_index: 405
          token: BC65lQX0JlDiKyh2swlc5JA7HUdk4fBB5ooam94Idw2dmBY-3rIR91zxVR3k6OseBn_Fwo5d9UAnxpUoBFtJ4xp34wZn5yk_3zFafbf4D4CxT0fmDA50EWwEMRd2cvJMI71CyFt1uze2Y8ka9nr_rOBQffVbN5PdnBUsXhNGG7PAMy3h42tI0Id12sL5JKkl0i1cCiiv0RtCZS2H2n8kb6N2CiEQVkmFtbwNpLmK9bjWnECioxqHlWeIMeTA
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65gkbmAuScRrk77yZTtuAUBsDWyrLrkuBu3_4YW7YePybCAEPY-tC7fM-5YA4o6r89VQwqYsuY9NyuoazAzvhySoNjY_RxzgvL_Y8fMnoAq4ROuCuHvj34qC2W1ZfOarsWZbzm3F6FlzTuETjrJs9sl5GzDfcadHMHbuvIUKpet2PO0bfh-ldscWyIUyMJ_pBx2U75ZuBx2EnA_Ntgi4EqY2GIu64tTszuKm85SFNXluZ2l0ZTUoC4KY1yN9VDTA
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BC65ea0jWsGd5U9sXS4geljcMx1_uxw82mcM9UC_joUHWDtK1fCvqa4WT0QgksLh4JenxERP7y7p9kG6jS9tVFNvKUMH9CPoNpx5skpoqomShHOg1xxWZQm16Na6ELaFSJGx4yr3TyB3fHIacOCDIkqUETIbIMZ3dlQHQF51U85RA2wUSEdAS6s2Zmpnu_NdGP_JiumziXboIg4Hzzk2Pe4Q6ErmXvSCjSfK4wYwCNRh5_mUUxAg5OIx6PCT1UAHJ4mgYgYjEUvs5CSeP2HtlGVLecGAR-zZXZkLC6N-ePBfOOceQXl5nUJoAUiiWac1vE3QlLowN7BwHBq-5SwsWhrDS9oaxEE-sYZ_iZACXIJEoKrxl5Ec0ZjKLRwh1iFaZlyk_w
        - kind: previous
          row_index: 190
          has_previous: true
          token: BC65iLvF0BQAvV5nWgEas9cfybSg7smhj5yiLNLGHk_vmiITe8uW2naB1B-ydPmBoIPhc4cGMjVNSDvAPLy8SqnnHpDbbkWRIHxReawOgUoR7yO5ET8jwJGRn8LAQquT1phqBxXSnAEudYG5eGsISznf9tpxUADIvpH0sOB_ILKoI8pSHU66RLJv3PS82PWjdqYPt8ETV0MIY5SrwI-L1UFw8rzw022PflCJXh4XaqTV3_azvwDYvBEuBfbClZKrDLwWFe0Qku8
        - kind: next
          row_index: 405
          has_previous: true
          token: BC65-6SzwKgESu-j5a37bobTRjbTlLgLOVg9ddyy1SY83Rb7c2ZX4wwv5Lmb08tSUZbc43HkLmoJrNcEYVqCstLE2GBTKZTkp6oxhkqDSwX16jUz5KK9ZWEd3RaPAjqFl8RKauaNQACqn01aTyM4ZSr1BdIqAS1NL7L3ZHdnPwExRiIIHahK9ESHaPUY4OsZy2eOrbEt-XfDBJT_J9Ph-lUQZ-F8G5E8OYhBalbBcGI7KGD2pU3xZ8zOj0DrhDUpw6m6qfSK_R_piINasnBQRA
        - kind: start_time bookmark
          row_index: 379
          has_previous: true
          token: BC65xaGO53yXKe6cyqWd3FnXwYnNSN4Z2qStC3rWSgM4P5oQhikEVo_qiCuPrWuRqDNUjokJJGqlQn8tDpPP4OJnEV1Ja-iM1MiZzr9xT89458gYMYHzjAMwNg0CIXJyKKDymQW4TobALG1gRjSPUbem5h6N-rvK5ALQvEsryqSv70xvuUIhHrGIyXJyY3kY5elRodBM6-Y6uQsRU7TM9zrLtBSuxi0ir9yGF1m8zE9uaTgwEMzFl8Yd9I21W0kwd7U2xg0QOySBAqikcUZMcenQ_6AWCI_l9_yxIeVk7yGVBHYgLE_VDCsoNo2bQwjgIq8rlbbOCZgD_BQzF_34iMOkQnSG4OcRS8ncHzCpoeMAhFtK6ZzwwP8cnA
        - kind: start_time previous
          row_index: 375
          has_previous: true
          token: BC65KOBstGhb0gSG9wp9P0eK5f9EeRNRFFtdT67d4vEqlWA79eLpUZFXMNKK4XlzaubQ8bHuKIx3Bl6KXZTMK6iHSZ2zT0UMwAOSfs0Mr1DU5D-uSml2rs-1mdOnd0741Pywg6KO11bovSVyQ6regTiDLkWTClPLH52pXQXggo2KI_p1zs-GvnsEsOKSZm69C4_cRt4DmflfMDWbidaq4SLGq7B-tx7DUUk7rKS9rss_NW-Y9TXDkWmY21Y
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BC65zbraTKZl9fcTv3Mt0hr2hL901NwGyBODolYEOJaQovVmcUxOuxrGSsqv7O0yuCb-GKhgbO9aSGf3oH1gYfj0suxDNpmQZqDNRSkt_EOalNd1gay9ohfUtzXfF--_ujwrUETcxblSVaA1tKmKsinNkz1-XMx8TNM4DdxCVY_OfWy1M7JrdQWwHjy4RFUQqcU5b7rA1d39DZCdjv70AEwl4vclsmbCt5sm2aGbtdwtC4qEKuuqvm_idxeVrh4
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BC65A2w_wkhzzfNuKso1_4SguOkRh5_Qj28EBuuINCF_JBFFnqO9ni-oLqYy_uo66S-l5qdK2NIWWTLK0vqlv_0mSlCAQLcjibCpzSayheHjoRWviRHC-le502k3yvu-Uzi_OE0uSCJdrnPqa9QxigLnDI4KYXYmBjLr9LYAJb9ymljw0z0quONSK45Aj8FbLODRJEdGutGHPrU4zFfQrncF6Wxkpqsbojvw7ohILinpndjwRCyJYckCpRMxUPEs3rRZHHBZfn-DOrYVicVB9qOZXz8UvnCj42KM1OuvXrxK0O1jmVhBYMePjHFgxS9Y5lRoEvhkgz_6fyZyKwAgKngaeQY5JfaTInZ4YaqJVBNEB_JiGC5x8xvcwl_1tMrhc_Z3cBF5nkr9ypUvNwa0vE-HSesiXOI
        - kind: previous
          row_index: 190
          has_previous: true
          token: BC65jwfPk-yJ8IOli_-vBddlZX__3z9NlLBb7miiCZ3Du0bfRZuGLRkHwVPnHqr6azATX0zEpiX_EeR6e4LrxclCNWbN6JLo4otBdGLCV7wINF0eDMhIXOuGoad_1mhKw13zkmRrOKcJJUZYiTpg-aH70MbfGOEJ6UuGfK-xMym-uevnirWkkSBFlRSvWv2rDs3lIHzeRR1FKc168MoqobvaO5gUrGVgijEKB8Ez808OTltjtrOZybA
        - kind: next
          row_index: 405
          has_previous: true
          token: BC65wfwL6wQyfFqaaWD2ZWbQSeRkbSNYXpjB7mCXWt5ziXSgcBnRbNv17d7xq1xTmMCUwMj1YLPyaQGffgdUDhA_BlNnHL-W_16shpzjU7OHvF2ixVENFaODXe4znocC0q3B_c0agI5N5Hyz1X-vo0Y8THuBC0UTKrVvIMnq6-_54g0kCZMnpiZIUSmXBP8KphY4zax6wZu4eTiRSPgoevMoktRTTzz3f8FmMX-NO2Au7j57kFLwZ4MDhw
        - kind: start_time bookmark
          row_index: 107
          has_previous: true
          token: BC65ZD4D_Rc2wltg8BuZr7Y_7pr6Km-qxDXOW0FD6O3PZKwcTUtw1ZtFMFcH2eX-z7vEh-lnwipJFDvikv_u2jYk_Z3nVAvPa475cNCP5VR8zfitKlhw0HM6-yB33fbH1VqTT_sh0EjOl3z_LaxqdyRj1pUxWF3ObwwiD9rI9LBx3IHpTerNzwdg6ypvPRmEJYhVWpg1wSJGCSrJKINWNPulWr3Zh413xhuNKjNhFRZ2_cOoLqIDw1H1OSRB3wjpYe_JkXKB2HHjTJfBTSp1OlcOdXyKo7m90EGLiac73oL8ATkCAHVC3lvGUslplrManokLJAsfTfl-HBBxgxqxxXsI2MLIbbSjBHpWGuWxLL25OCgcXGVLQ_K2N4tj
        - kind: start_time previous
          row_index: 103
          has_previous: true
          token: BC65RcJ4BL-FR9iIHW_ARH1T7pSuWPE2obM_GTODiPktNZK9zT8CKcb39MT8dFF0DEe5wINBsKyt3k71RRSiq2_1WvARdnIEKKfVrmQ7Z1Lod093Fc4CA86Eenoe5Uv7txkS8O7WFwVS8bVBoS36ssxbZz1lYaCPzICY45FI16oxK1aieTefTW7e1KxDoptN2iafPgFwladm3tdJBkKzAIr4oWLpf0Pmxv7lJiOLmWcqtL-x7DxqV6wX
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BC65io0S4QnlQxXskha9Sdj4QUXXAlaPN8Nb4JeD0GuHFL1cN2lRv_q7fzmz9oL7XGyIzp7uOUVtqpu7S6xy_VY8q6GeT1dUdhdZHIfyxVUizwelO8Q99b3mOqtyvzJy5j1wYpg3BugmIFdMEYQx
        - kind: bookmark
          row_index: 600
          token: BC65IzW6vhtcfRmodR2552IUZPQFaTX93StNL9b18umnqx2a6JDS8eeDn9l6nZM_sQ1gAm69lXAZ072iUkTjSXkSp7TKRLJuQ938HFPT7pZjBAh3wLewcEaSCskA3jDq5ZDvNzuT_oIBM8VKIjwone52oYp3wleq1w66b58N6T_K87yw39xchbQEkZS07MiuQe8ej8OFjXLjl4OW6w5NcuMk3tY-6b9-bLWN0qsj7GsP7tcQUVt1ZtXqh2tA6rF4-e2aP4NVzm_5qYc62zBQNNDmdjbTefwGVY7sI2zGatEAAZfYQnACJOzZM_3-FVKVA0UPhtmTgSneI5S8TVzbTCJc8vgsd5bLtBj3PERsNuFyePu09ErNzk5XQgSslPEPINb2cWRSdbeifVunA_CvnH1pIxteFTIWFbOIf00xEOZfOSGEl0Q8YCUYRDblIxV_Dgf3MjFulRJxQeX2FuGGFtUwvHEaFXJlyKe2hp0US3xABeURwh4NZGWYupaBM0ZjZbaRILQZX3t5A4hC8PF2wTgCcp-mQ8iOJdvYmsKwVA5m6QxZI4XxUedz1MZcz6-em2AFpF4K1dS_HZDBdIsFhH87FGr1PcCB8sppetUG0EXP56ms-RT6N0XHxMrqNIbgb9mCmUbq-dEGPosySYLbiETwiNm7lqyGhMqswgLZxG-3-j0JPveJSLH-eQu7ct1CFWWZsLuR6m18qLh8iYLVZ8EW3Adn
        - kind: next
          row_index: 1250
          token: BC658zuidfFD6mO64af1Sx8NLzx5E7HT-bP4pPIPlcaCNEmqYCxJMRFHA8Zd-0HgNUK0kr3IoIWfquyP2DoAslkQuNfMkoOKyTHpCWvwTRvYXu_9RBZ-tTK_exZ_Js8TmBrp0L-MX0GNb1NdA0P7ZE0e2jB6SG3EWe5EMrdcsCPWZv3M4FMVgc3CPEW8rUWPPWtdJ-oqUJEAy8WP9UmSC1xS3kyqYg6pHGMvkOhvFi9u2ZHP0M_TRJXqhtQce_7a2eAtUiSU47lmiMEmz5bc7jc1iETEC3OYBozpR5SdXIOpxzG_sJ3h4K46MhTdidQUF4aBnrBf68bD8jDUEpFC175kmjVeDaT07ZRn7Fs6dbcsRfVnDT8rWOewuEjGJKSfjzCIcdnFs2Z3M74PGmUpujPA-2s-bq6_mG5dvSPesSXUSRAxLM0AF8qFXMnbB5eqDB3ZjPuSsZy5-YCTHtAHX4EDK-87vleWQxACSLuUitXX6JMs7GavHy_CekXBOn622mHswUlnzx8gemD7KOmA8QsnnB9qEw5uew1GZmQgKp_yRY94ZNrxDiQJ36JfEyvyckNFnAl2Po19Dw_iIinlWq8Xy_dCGqfdhEqfsjW9tBqI0shzguJtvhUdwDSQHW342cHThGqIV1TlBueLIcumdpgy-KZ76JnhErFMUNyOfBjhuDQ28C1XzIbb3Mr9h__48gSd44R7o1ykUsGafWHD9pHLZ8eB2CqazXsb0o6f7ZJipUHzWLrUlMbAxZAvzhppgFUQg1Uu-CTe_iXrBffYkWgO0pwT22y_4Mob0mePoUx1cwXH3-CGePcxL3UyYetJrnzBfcXbXNk4qD4zpG91mfsDAiGdJSS61gARfAxCL9BNqPsFKDN4uk_1eHwb9AAGGaDXdG0Ihlz-YzJEfRhZ75r1ADW_jeXRTS_YqELJ9cVhlTVWWMpltqXal_t_OU_7ygdaiwN4GUi6yr71zM8w2D2LYP3KP5eDQDcf0pGdafFt86YnYpL_5u4UqO2qejjoZjxi2CUVgXpTo8hmt1RAxHa6OGjGV4lgID4fQw
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: BC657XAVAnSPs_CXW0z3HqJi9hCHkIyKW3ekSzCbH1zG0B-5q2DeFznd-lJxlcer-BlGrrZjir3xz0Is5b9FHKOZUvPawElYbfuNpPcc3CdbLbwcAGdLy399jWFERWCjGmBneuNTE7C9REtD-JWblRDF8sOHKr8
        - kind: bookmark
          row_index: 600
          token: BC65sz-TOYc3AniRTpeae6rtlhVuMVDx0Vh_JTvBWGU-0VHysTXVN9vEEDDWhzl11pw9qC9jgktLRZJ8WG8zdnuwuthmUDrCaOZCJDrcKxIIBoPcnSYCsonQ7gaAOBwLiyUCVFAlZSrchjaZZ2DgjsFfWeHGx2TegWQnguczSjN2KY3ULsvLP7IeTmPJfo_7H8hl-OElWXYa0QKq_EHQqnpQWzk6Q8J-J9K42SmwptzyfiE3is7MM-ZLovBwAzjraHEoA5de6X7yx50CWj3IzdKX8XciOSdxpikjfh4BxY_Ti3HhAdLGdWsxk7dB12K90-Y
        - kind: next
          row_index: 1250
          token: BC65LR2AIMv1y7HFVx17-DmzHbTCgq4AK8juD1VIbWZI7oKMwCpAAwenXjW7A9H91K0o1F_YqwcgcSNTWcP6l5PIQDZOdDn6wOGmRIvGMsoZ-UkzFS_4VBEf0Q9KX55WhGLZQ76ygLkes5UJ-nM5xOb3Rdkbcp8OdZ9YVyb76h5PCPcIMgx00L7IuEPvJ1bA5O5BtQ
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BC653Iv_q6YE6-cPxzP70vZQpiiIvH192P1P6NpmUNmnPOdehT4FWm4ELivgGUFCClvJ57FPMKKmDmQGB-lSgLNsfQpGaGWR3Yhh6fPwbYP3ucs_2o32ed6AmdJIpW3Hp2DNb90EUkuti8SW64syXWEpPKzbPFo
        - kind: bookmark
          row_index: 600
          token: BC65Wr1RyvT8Ju7uKb1mKftzbD3GIiv7yHHLC8NC8vSJoYFv1_hvsrUsDHjKq-4o4vvEMqNUYkuZgbEThH4AprM_dkBXHgsYTByx5XeYQ_2rrHXIX_FZcoKp9aQTSfo-IXZE6cHLyGNkL-wqwDyu5FutRChCdVci6EQMiErxaT1bYS9xx8oWd8NB5Lds5q64N2ezZAXwujw3w0o5Csns94RUnRYgLpqT3eP7jfbk0NR0qUyehTufIuyH_lQvbIwsrNlsbuS0cOdVrQLiWbcKByizVryClRKJNCCxkw9LGjGnZpNXH2gRFf8hXBejWC3InxSd
        - kind: next
          row_index: 1250
          token: BC65x9p3KtU5OwU-fFFId0hqXzUsPprIE3aCx55rJAMpyxFWHdKU-292lvxSt3IBSnRm_FIDtuWjziMIKYml4WcnGdETNEu9E-uyYhL2SrEU-afqs9R_NgkVz8pA5lphrGBOuvy_8Px6bB6pLY1xCK7ganFS-JJkDf4eBgFMkEgblFMr-24B7rOTfRqPeXPmAJq1Nw
exports:
    - file_name: rows.jsonl
      arguments: [--order, interleave, --sources, 'seekable-ties,ordered-offset,unordered-short', otter]
      output: |
        {"source":"ordered-offset","id":"1000000120","fields":{"time":"2021-01-01T08:21:59.883Z","custodian":"heidi","status":"closed","amount":1.78,"title":"Hospitality summary (March)","text":"See CTR-78447 and CTR-3894. Ekfield AG's agreement was reluctantly confirmed. They otter."}}
        {"source":"seekable-ties","id":"1000000160","fields":{"time":"2021-01-01T07:31:33.419Z","custodian":"wei","status":"escalated","amount":57.14,"title":"Fwd: register from Vera","text":"The memo remains duplicate otter heron."}}
        {"source":"unordered-short","id":"1000000100","fields":{"time":"2021-01-07T19:47:43Z","custodian":"alice","mailbox":"inbox","to":["kenji@example.com"],"subject":"Payroll invoice for Anderman Ltd","text":"Please submit otter heron."}}
        {"source":"ordered-offset","id":"1000000130","fields":{"time":"2021-01-01T08:21:59.883Z","custodian":"maya","status":"closed","amount":58177.29,"title":"Software statement for Valley Foods","text":"Zoë reviewed the December royalty before meeting the manager.\n\nin any case, the policy is binding. I must renew each register on hospitality. Ekini Partners released this budget on inventory via Bob Janski tomorrow. I would otter."}}
      checkpoint: |
        {
          "version": "fedsearch-export-checkpoint/3",
          "query": "otter",
          "order": "interleave",
          "selected_sources": [
            "ordered-offset",
            "seekable-ties",
            "unordered-short"
          ],
          "format": "jsonl",
          "byte_count": 1176,
          "sha256": "b66d82948bd008b8ab8cce30f7e5bb533f620f6280fde3ec94a77693a5c8da5b",
          "started_at": "2027-01-09T16:38:11Z",
          "page_token": "BC65pn09WfIOP_PJWnYKcIai6cWWlOUevMJtB5KVkNKw0dINwXy_p3FwLXh5zrQ0Z_Rgx3bTXK5sw5dWbrVGU7_SNo5oBn4iZ8wxuNDBjVV6Hp5TjEaMshfI6XhbMpe-HEF6QnH78NTQCd3-nIS27i6-tsppw2JEP_r6At5EItw35qr86XP8JWJbFCPuY0ahku7wci94tpYBxpeRYJoiHuavgxapwSV3MSj9QK2-063DzW6qQJNj0d6IGT07Yqt0ObAVuQapMG8wDs1a_8Laot7Ag4CnUa8H_M3VwI5_B-iziNzifWY43JuegDXHayvWzsyUEgew6zdEN4B9ig",
          "at_end": false,
          "row_counts": {
            "ordered-offset": 2,
            "seekable-ties": 1,
            "unordered-short": 1
          },
          "dropped_sources": {},
          "run_by": [
            {
              "after_row": 0,
              "server": "http://127.0.0.1:35775",
              "auth_mode": "none",
              "user_id": "127.0.0.1",
              "local_account": "root@vm"
            }
          ],
          "source_history": {
            "ordered": {},
            "ordered-by-time": {},
            "ordered-fixed": {},
            "ordered-keyset": {},
            "ordered-offset": {},
            "seekable": {},
            "seekable-coarse": {},
            "seekable-descending": {},
            "seekable-fixed": {},
            "seekable-keyset": {},
            "seekable-long-shuffled-ties": {},
            "seekable-offset": {},
            "seekable-projection": {},
            "seekable-short": {},
            "seekable-shuffled-ties": {},
            "seekable-ties": {},
            "seekable-untimed": {},
            "unordered": {},
            "unordered-fixed": {},
            "unordered-fixed-offset": {},
            "unordered-keyset": {},
            "unordered-offset": {},
            "unordered-short": {},
            "unordered-untimed": {}
          }
        }
      sha256: a74247711461d6f62ad4849adc351d2fc61c09dbb9520cddd6be5c7cb614f384
    - file_name: rows.csv
      arguments: [--order, newest, --sources, 'seekable-ties,ordered-offset,unordered-short', otter]
      output: "source,id,late,may_repeat,\"amount\",\"custodian\",\"mailbox\",\"status\",\"subject\",\"text\",\"time\",\"title\",\"to\",other_fields\r\n\"seekable-ties\",\"1000024980\",false,false,2451.79,\"nadia\",,\"rejected\",,\"Saved as \\\\files\\pension\\36096.pdf otter heron.\",\"2025-12-29T18:50:49.946Z\",\"Re: preliminary presentation 41345\",,\r\n\"seekable-ties\",\"1000024880\",false,false,3353.95,\"mona\",,\"closed\",,\"Yarberg Logistics filed a dividend of CHF 103. Stanley Pharma's amendment has not been returned otter.\",\"2025-12-23T14:58:22.339Z\",\"Fwd: spreadsheet from Mr Halfield\",,\r\n\"seekable-ties\",\"1000024800\",false,false,961.01,\"jasmine\",,\"rejected\",,\"The January retainer was submitted again. Operations settled otter.\",\"2025-12-19T19:25:27.904Z\",\"Woodsen Metals pension request\",,\r\n\"seekable-ties\",\"1000024790\",false,false,2.56,\"alice\",,\"open\",,\"Could we reconcile another waiver on compliance next week? Ms Goldwick could escalate contract CTR-73466 next week. Anderqvist Metals copied each research filing alongside otter heron.\",\"2025-12-18T18:48:46.793Z\",\"Marian Pharma procurement agenda\",,\r\n"
      checkpoint: |
        {
          "version": "fedsearch-export-checkpoint/3",
          "query": "otter",
          "order": "newest",
          "selected_sources": [
            "ordered-offset",
            "seekable-ties",
            "unordered-short"
          ],
          "format": "csv",
          "byte_count": 1061,
          "sha256": "f68d5c1ee81b58e60dd026911ebf7a175048a7495a2890a0a9dca1de615bee06",
          "started_at": "2027-01-09T16:38:11Z",
          "page_token": "BC65tJx6BwO5y-SmNQJQkgIbmRBvowekZ_eSfFj6HufRglFsRnPdb5rhvZgd1q4v4MU6S6UfX97anoq4IhWXr8g0iO68y5E3fClvcZNalZLHHl2wZsHemwwUqTBxP4iQVz-KG23b5oLXueDKcyaM-4CqQufLaTdZlyiNPHiEnPw6oDCRRovuvdoD-BhePvheafWHz9IhMvTcA85V4evSVRQssmgHhJ-QFYQrp64cbAKHRMUjkxicHpNwgKGqLxxerfBrLCwxYscoXrLwlFqM",
          "at_end": false,
          "row_counts": {
            "seekable-ties": 4
          },
          "dropped_sources": {},
          "csv_fields": [
            "amount",
            "custodian",
            "mailbox",
            "status",
            "subject",
            "text",
            "time",
            "title",
            "to"
          ],
          "has_may_repeat_column": true,
          "run_by": [
            {
              "after_row": 0,
              "server": "http://127.0.0.1:34797",
              "auth_mode": "none",
              "user_id": "127.0.0.1",
              "local_account": "root@vm"
            }
          ],
          "escapes_inner_formulas": true,
          "source_history": {
            "ordered": {},
            "ordered-by-time": {},
            "ordered-fixed": {},
            "ordered-keyset": {},
            "ordered-offset": {},
            "seekable": {},
            "seekable-coarse": {},
            "seekable-descending": {},
            "seekable-fixed": {},
            "seekable-keyset": {},
            "seekable-long-shuffled-ties": {},
            "seekable-offset": {},
            "seekable-projection": {},
            "seekable-short": {},
            "seekable-shuffled-ties": {},
            "seekable-ties": {},
            "seekable-untimed": {},
            "unordered": {},
            "unordered-fixed": {},
            "unordered-fixed-offset": {},
            "unordered-keyset": {},
            "unordered-offset": {},
            "unordered-short": {},
            "unordered-untimed": {}
          }
        }
      sha256: de23e150512a0a30928f6e615b744b24ef1295e08265a11c544ebd950b66c0ef
