token_key: fsk1.f1ONXZ0VkdQM7ft-DGy8UQ5kAG_o0pVblzSWYfcSi4I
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
          token: BJkQ98k997c1JpCIHLlVbq-_gzHcYyO552lY2dWBgOx-aGXN879zAWnUF-Akg2wKx5bbsKvpIdGatFOFucl1heNy7zuJiNxr4e4VRFfph56Kn0BRhpM2De7mZgscieLaHSKvdvmN
        - kind: bookmark
          row_index: 202
          token: BJkQR2WIM8O1S1WSbseTfz-BaZL53CfPRep2DyepMq1WAk_IBzKbIWU_Y2C5TAocRCxB21kZJ-vtXT1VIgPW-zpcDEu3mlt4dZbyZxN-NC13DvE31lm6W8-0kQpxoIMZ1QT7U25-9G2DRAdeQTSf59PfDF5Q__pBbqlgFjBqOr_9q718qwo20qCR4DizrrgI00s
        - kind: next
          row_index: 422
          token: BJkQ3jFHLl7W0lxeY-YtvLv-xiVn35SZC80Pqnbd3caNcm9l4yR-xBuhpaxilrRkaxb9DUi9w5zrckK8BmRO_GJpb-bJ5NEN4mYzlogKACIu78lP3-zzAfSJieOKoza9qVTJECsINSKh
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htEr9h6cpXJzT_ja0-C4MgHwVdeZstR3zF5EniJCgh6QrcRsgE-UAo1WUqaZZWGaSRb0YDpAFEmwLbzfWmHVdz7Lwsg5pUifDXYGSxb16RZnGSQGxSTdUvfgf8GEtJHJBN4aLxq1pAFRcOyyFLb7HX0t8xwysz0Ixqg5KeaCyYQGAX6t0YvGdG2yqojBH85C115AXll9fxznmT1qk3kBHvexmSVdLFDL8dUIJpBMkmfTG8kq9ZuJCL8HsiUM0chUE9M1noVqLtqXBlYW_NE2EEQzROYXJ1yy8-7FpxxHc0SlyjaJHiqqkbBOdaoGqK1rm36eTQXKSkkyyyycMwnkgeyZfzYXyIJNhL1CbNApGr5uR25DkiLizjPraNL4IMI6ddHFHhDY7Ba7a4gfuTKJP472R8aRzWU9uz5sIew7iivHvpElzRvWK776e2eTmXDRAXZ4twCi7UlE-aD6zK5Z572cdlfnN8WoqXw4gDY52Vn_xrhH7q1J6Y8w8KcJKeOdnFgBrrvW3ahZG4GlFFzXzHTvu4U8CC5yzR93KvQP7V1nGIMz9hsZMF9rr1TdhqTaQNhvlZdR380jJd8--_dEIoWeCpSmr-1xw2P6f6vSDIFANvYSO8zzTrGxMfHE6tfiydAf-VEU8DTHTziaNjeKK7iczSH2bG2C9CFwIkWpcPxKRpsobuvo5mqIzCu-Jx3XuiuUkqSB-ZXetwYl45VsjFip0aW4GOrEScW1VyjT20uNp3zxPmdfDRfAjyKIPxobpKgjBLE8LmOjR2wB9_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BJkQ488g3FO_fuVulthmE1JhRJwzm-98oLKxkmnM9CwqNCqE4Ed4V-RtthZedCnYDbHLZZHy2D6DbxUi_kTLe_EdfNHUT-uVZerk2L-tfEqWL4SNrlXIVjL-QKUxtq7LZMJipcP91dDy0Bl4uXesYUUYggJ_2SV4yEZyM3xy3hMNPHc39PJZjUugZDkr3uDuMXaKldhxwT9xUGFBUX_CIzxGR3Z1ljKTUstb
        - kind: bookmark
          row_index: 302
          token: BJkQ95iaRPJgkYr5lclsf4HXtn173b5EOUSDwsO2JxP1xVRVGSz8SnHTFmT7pK4An8KCacmZkcQ8v_e1JNl3RDUivNkAOyiyGsAYFEluwrWx9Wa0FC569mOEGLnvJfiG0eAjoxxhjb6cC2FcQ8vGhn2sCu6uGQIfCWOZ24H5Zs1QQ9g5pgM6b5qPBZQ_udAXGMopZKuo0CpApXOaRoLlE7RZaaH8YyKOpgiTfzRlR31_O7y6ANmfqhuP8HuYXon3DLIt9sZNeM1i9wCKio8MQKl-zJN7RNYfaLHBBNCXXJADy_nTlYU9Xzb4YcaSBOnuJr4RhdDSCmhK6QZrU_mNoTNB-dG61Q4cAshYTHuv9g
        - kind: next
          row_index: 630
          token: BJkQ_-Cpwo4Juk6_pyTqfXz0mnqSJAgZxlo0Yz-q9YY1fDekmken00APn1i7kJbVCBHqTJcYeeDC7qswW0OTWPsG72UIp8MqPQKsh4f8PbcuHFpew2hIu-ELW5qI7PYKUfpitYWn68m4_mrvE_MBC1K99mI2vX4jIkyJwDw4IrLma1CuLLfJYSsYCNI
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQBIFymA-EQQMv0wUaAah4_CVx-D-FI7eY0gNpFfPaY7uHIrIpwPSfdY04gcLkrsvN5pCDYFHuA5dBWOmE80IMLtFa43LnnCXCX_gdZeMrtcJZax0_OmieJaf6DXSbysIPR-XQ31b_TkRhFkJif_OmDdY-zr-lXsGe34eNTfn1JKbFFgaKP61rN4huy78qMCWVnO0eQj7y-WZhpNLdoEj5mgi7xTZ_8v3INIJlEVW66u-1hFgObyF9otQ
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BJkQ5f4DNtXKqOr1MRoS2zvWxOdEwLFKEFFf6WI5BIolegvFN_kqfIA9bFagfd6jEDZLISfZoW4oveOHQ4IP99iORoqpI5B3xT3ZP4bDpkJ7QVKyb4fPfv6uHR1V16E8m21BiID-ff5zOrTlLUQwqjocof7ZkvpnOaay2oOKmQB5Z608rn2RN7G44VRpzLHkYWeiWmvVw87D7Yuph-bMXpK_l6m09q0NyRme14iIuZroA_eGT0IeDqxFtSPezd-VIDHC002xybzHN9nqtiJbGDyBsyL6sU4F4uQooZL5qL8S6N89IAS65HA2TpZJjNr4FScW6P-RyrJ5nEBtNFgrNhVzs_slHfetb1_URtCKvP2fbr1hQ2PRywDru2BQYs4y8vHjEM-wIHbjB8k-RL99wleU8IgY6Yd1dTjXeklOx58qGGw
        - kind: previous
          row_index: 298
          has_previous: true
          token: BJkQfD2XopIgQ6i16amYgXTvU8JHhsHOD2J0HHJZNlI9dyh5rWE4P6qjE2vz2jBxFkMANUgGzZ3JsIJLcG7Elqhq1hWfU4CkaTkP27w_7MyvxpiU49M0FkB8tKvUi4YuWPdkv3E7bbpBNx4_IEH30fkSy505XFupnlzexH3To51v8akbGcbEscD9V5F1oA0yjaBiIG_V9iYdKAqZttlTxcZShJ6ptXAuutVIwko5Yhap2zY
        - kind: next
          row_index: 630
          has_previous: true
          token: BJkQd2J8D10n2I7khTlGwGz7sms4C1kdCWOUkXgBRKPq_yPCxfOh_Y8xKnxlYYGC_qjxS3kshs_P81p02gowXgt9IoOiKX-yw2ljaLVSfGfNwCbVcOrKJ3lQgAop1dh_kXydSvVM9INvpseYNMryuXbY1-j6GhardRDb5c1fNtpaACbGeIk4uigRiCt-m6H5xgDBSM1P9aek-4WjrSYs9Qz9GpbsYdcmYaWAZzkSJcif0qjx0Qqj8Z_f6TkRBGSHZ3PvS9Jp
        - kind: start_time bookmark
          row_index: 742
          has_previous: true
          token: BJkQXMyjw1MTBHOzCo1akfj7EIR71D9UtOo6T5cASZa96SO36bAPquolS8-V3aIUbs1H-_8ItaADQ1zkTXHTBk3woyDAtdCVugrj7xtgo5g3F9shtUC8ACqvq_Wd8xBva17Oj4pqCgNDOoNXmX3bZEmwQopnmRJjzEJ110RrFD28Mq_hDb4UkmwzlJeLPHs3JCGTFBijd5_ixzWhg8ph5P0d1yy-aYQoV4NRn_u4aDj0-WEUqTf6Mz_6k-jtfjT4L6jc1o57Lf73AwSMumC9RY78d9zYGre59k_V79vagDhIsMfKHBf2JEzkuZlAjAYbcf5V22axVdWhYdHNvrwUtfcCj0oKsyBv4xBLys1P1X9CukH3ieGZxu0uJ9jR6k6Ro7WH3PNObKdt8lRXAWeDth8
        - kind: start_time previous
          row_index: 738
          has_previous: true
          token: BJkQ1RXqhPUGLbWGPkyvK1zSeRvsPli47vk62A3J_Hz1A9jftrQe0TsrR-2obtSATPwi-sNAz4EkgOiFqfCgIZ79aBVd2Ym5x9ediGubU00NSXGfP4c91M1kNuz_hgp5n6dhubVoVaY3CohQfR8OdIkIENL5ndKwq6ywsxfA-oBxqhmB2ItmQ_A-BjZ_kMhI5aiNmiOV0joItxuwkwRVGWF-5bkIdhlB9CIxUzZwAYonP1Ttww
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQimUlSdA8hjD7UDtWj9lRe_ky3uoVh9w3c1WDv8c0WzdMIspN0ALB2zTiSaJNTwTQsibdDdMQxYk0fmh2V9tYHYUqRS8fxe4BZ69lLAzfor9bshUP-4AY2ISHR6ZLGmZUwz087VBm0BaghCb_nTI7oAT5rVlT1GQN9ezeR2k5BECpc8EbbGzG6ddyxOskEXKOVa37zO5bHTgUYk-mZqX8MPx16T0Koyab8Dy-_ps
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BJkQbpbpMVJMn-ebbnlD4QSqh7zM_INrXea9s_syoytyaTtrjdrJBqzjRJLzI5O-32141a3P1gSNhxT4W_vegF8bzwVt2Hr425SaV1SHNvPrZPl1s4wrRsMzCO_xjsoy-XAzHzImpWqQxvlpWpt8YMiWlRNq-Hx2Z7OiZBoJVEvI3lYQvlgw8MuyjMRbaAJhh5xIUeeLfedxqKaDdV4n7viegvOm3F64i0jbJBP8gsX4f6VRr71aM9Z5feUCDZfys9pFRi1UJanpPsY2qA-7c09aox-yk-PRbQR3cfIyMmJL2DrhAGJBSAy5L4v_67rQ1tlRYvEJjVqNcROmq5XysXnkWZk5m0l_T0rPCJ0hq3HCYfGzhwrls6jZKsTVLN45l-axuEqTFqnKEw4
        - kind: previous
          row_index: 298
          has_previous: true
          token: BJkQOaOGLc8P0r8LVxRYn--qwXzs7r7ARec6Wb-Y0cK3em9Lp3i8sZURQt6Um4iLFqWHBHKRsWoMg3I1LzroLCdNELZL-1LK2eHCmv8jyCs0tDYmcPG4Yw6LQnYcqPWTiP3if4CbABBvvrzMOEKdBZi6asHNfQNb9fbpOXTutnkW1NMLQgp2GTV4rtOmqan__CaFpmAOT_gSOb8gVR2tdFMBvIDlXbGcG4zxgpm_-851CA
        - kind: next
          row_index: 630
          has_previous: true
          token: BJkQdbahL776YXTrQt_5_ys300Zch8RyNUGdM_l6yxGlVGiPBS2wNsSPPIKd9r-VrDCrdiyoEKLYhvm2z_12LZjhTIZ404oPXlK1kxI0a31oz-ibW75bqg86OL2Ry_fKdkEjqtjkqp_DUo_8UcuQqDROQtXbNYFeVpS7NJmF1mOGZ3eF_SWno-whKLbgGT7zPB_5_nf06RCFtY8-XGgNDQz3hxzfgN28JkAao8yuntrwEchI6ojHeDAAd2kXxce6Jmp-0g1Y
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BJkQReOi48BtLkiiQAB_c1B3xp_QIftaUwbaAeU-oC4TJKGIgw2Se5pwJBBf1DRcHMd3FYG2ZBVWSgcSw0-NlVcLrmdl7fRXdLC3Fk4-nq_6Or9yymMQwGZfjnNzietGyDVNqosJv5XhbLplQsKqt2yxQZ0InG8XWISCaVsU0BKJhTFLR-v5iEaTaQE7z6Ft9MnRsi2zWg6f915AlWUB_P8v0dhyTn114OSJeD9wq3SRf6NqWD9sTLHkZX3DAbA_Afn9fZBmoC39kd685uSRQrprxfjR7RgtmtzpLkXKauEyrZeeySlKZ5OMRc5AEHbi-B-FQO4uZW21e0DlIc_xRwphZj1LzGX8-w97Ul_2pL-PH0ychMIR89hxp0veWqn4ZKXS
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BJkQTsyDRoRz2bFbPV6iSwQGWnnbxbp9fqnT4F924kemlLeRe1_tKq_Pv0Tn-_eZ883pZLP7TT5Z2FGJHC9i64fDwVF-Jpc6CpqijuLtDwrnYiZo0YVVLl69iirSBIE0G28XvGv3Um47yyOBSUNHVBOGxgXVxXFgddFGTMkAqDZkWPeVHa8Ied8rorwt6fj5iLE-qnJyXgQeVLVlPQtwCmyxGP0B-SeaNAOM1sQmid3CWQ
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQRPN4hb3XKLSSqpzQifpCGuZlAV5u8jo3VV10XUsKi3MkciA0Uug7NXRcQiSOKMw67USamBJgAR5GKBrEuc2r0UDu34-z24O_k5WLt4wKvWbJLNJsU9bsDI9mXykiwZSCrtKVeB7dJxpwAshXIsjGPSIM1sB0uNpm
        - kind: bookmark
          row_index: 47
          has_previous: true
          token: BJkQFO664SkbtpCvGHrCsrF3IPAVQ5W4yP8YQcz0A4VSPmx5oj2yznET306rYyeQkRGOpYMDxSAVN0a4YkORaSPEEkUK-dTo2Z8pSe8dKnSC5DyOHIP9Z-pjX-bqPYOADCai_3DdAJI3k8TnkuhWMRxFEMnNr3tFwi3E6FpYOofZPeoGDeIjZ720mVcj5YoWBnC8KtW8o0CjT8uB7vFJcy3M8TbZbtbbT37ALOk51MjLX9anWMAKTIPKWp2X3A5f_PKOyg
        - kind: previous
          row_index: 43
          has_previous: true
          token: BJkQ169lck4yism-bHAJsbQZMl2W24ypFdTOKiu2rzPkWQK9WNJtk7U8K64ksHkxO00T5RgyxutHatCGmf9MQnThYJQAu216PomRG_4vtxRLah5SQzxyrGRN2HHvZ_LaMGBKyUEKhiT-hO356isM1wN93XAQuqtQYQ
        - kind: next
          row_index: 99
          has_previous: true
          token: BJkQbp_aOU9qENOpB8ovnyg6LFyFcwu7hRXGL04w6K69o8bemMPWyrNRvnRiyMMZ48q3OlAfICHihZH3Qe-ji-Lwnxz7E_3ajZp_QKL0V0HRtzZgfNI97kOTc3tzFVYw64XnoFNPWFC1yDEMiN0nxuKFj2JZuHA1QFO05w
        - kind: start_time bookmark
          row_index: 119
          has_previous: true
          token: BJkQZe8KpUCeL8st8U0VsRw2WXWyi4exwdcvMHZ47UexHZSrwy0q5FhxgcwZAluV2MUJwOP8rroMD2ScBRKQrVM7xxLItSILPq12N4tfM993Hw2fJXYk-eAHXV6-xL_dk-ZRad70aA4auIToD-LxJa04hXZ-Cxbb_Asah9lcvo5xGCbyewviyOgICeX0rhe-SO-1bTF4aZhFExMzEg
        - kind: start_time previous
          row_index: 115
          has_previous: true
          token: BJkQ0lA7r9cjBDUpYQcmNhn6cV2jDJV3gfeE64DwgJ_GKcPjMDEn5IbqHvgt-qAUveI4HdpSVri9BnEMDVNKQ6ibSDYNG_UpBzoDVtcsUS7JYC-sATjk_HQ--LPMp3bANKxebrcjnRCTf_OJBx6l7cxbYvIDIOc
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP59hKoIhnMBD9eK8jagh3H4F7dpD0GLJw2qHD2PfeoD4xA3eNxaM8qzdq1QXxkwLLxFRoQSE9Kz7UIQe-MsquOlkfDrlSN4yQNLLAwNRL3rdyy0eVHSdRN5vkOm4aW6lMMDcF151HEO3sBQigA_ycwpJBHPeZS3plIVmMmIaN9eyCyHTfEko_iZLYEnrCdN8bONJqttg4rplMqXFvg1a4Ej0JNPlb3fJ72eNPJNA_3y98-QeqXOyIS6luisiGatSziHKgRCu_372DOHuIgLvXiVkh2YByz1kyG1JDysm8EkBTSUW5zUqIz9HgxNg24Qkqd7sYyuR9O6pyBP72WeWLPekPu2wltk_kkXijcPL2wCF2Lf1Z-jR2dJHJU5GGPsnGfAjFI-bJ0AVZgm3DI-Ap6Jdjo3grhBIOTFhN0kk-3N17ax6i8uRfE14qXenhAcF81r_CeS1Hr6qgHBW-SlpcC2rQZgohRGj14Cmn99SP0C4RzMrIGx1KaqPZmft9CZjnkbuXWNDZbg69JMqLzzhYemQikuaTeFXGYh_WYGknKQ6ZsLqFFMXztHdy0OcWa4TX6H58vCo4-zvR_ydSqSFPhEUsLyvYA6tfzGBrJ-Vg4HkhE4OYSAimUrEXAyhL--5Rs9ISQkkmRiSSws1LpUB_20KHuTpSqhmFmMIp72HquRmqToxbeAL5idCIUUPPDxrAJp1LDIR2sMVUmMLiC2HgrD-lw9po8Pd7YCM2EkhU9rbY2i51j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cQH5TpKjfT00ipKoWFg7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8kU9eRn_dXACnN5OKYPCPIvxAw-xB49_oxn1zLwsVLMmgMMGULj8QpKegu4m2WgJcGZAAuKDlr-U4HN1hLhV0tp7UAepaPmwkUPCbuHsv4ietaM2K-KGO_77SgUBmtWgPs8N9KwntbWgKhf9ogb6Z5IQBG2jnA9E0nfDh1ZjgxBEd6ecfit3W4kopCZi5Jxw89v__vGFhntgVpoLtwNIXx7HlTX7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: BJkQCvQ_G6N7ihS1TvMip8HjqT5Iey06E_U5Wo0vRHC2p_7bERp7PQ7z2GVk_xk5ppEkhbzQyZ14b0ylMb5hVQBMof1lKIbnnX2kWZQJw5QAxxt4jxI0hGrawDf3RAnN2PkY5FhVTpA5nMYgf_o0h0NwQENc-TMmsmFihGr4URVQsSoewgST-fys0VRJZ7kS5uns9eq4B41B6ehGdCeAF44nXxy88hSJYbT7G95l2i0VW-yAcUw
        - kind: bookmark
          row_index: 246
          token: BJkQR-nIdG_tUETuCnddV6YFxpjHPz2IRYko4_t24ZlCAFjiEzC_7fHoaIhFr1Z-iSbrjjLqigXABGkemPmgsc2d8wbbpagVWd5DlecijuTVZWcqhUT4IckWeoazeTpWpYu3v-HTvrmKhlAVSmWk76Vx2zTk9xpO1i3wD5TNL17OFw_1fLt5fljZdvJ9m1y5KB8DqfFFmapNjqnw_Q4u6N8L7mNIAiVTp9btOfIGVeVvYoInnL5rSyI-AhL4K5Lcf6viCOqbqX_BW-zgjgeqrH4_OXGuu05qd3IaKXYMXZOL5IQpmF8wTxz7Y4TrvOH1BA
        - kind: next
          row_index: 513
          token: BJkQ8KGxz-7QdmHrm3YPMRTUecMnsRBrA9gaWFZKR2-EGO_lwSjPhW-DwUt7qAsMzK55EVHD2gpYN4xeZrRfHQLiQ4sYzlU1m-R-b1cyCZKgbSYnaVCyGoSzAABRx7-WVK4QBy1xsGmg3lKjy8iiVQDNC4fBtLiAeui3U6z_hg3eXmalyLAvJVOuy9bKkR2CrDMNB1QyRA
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQ4Js3VZw5xjJ5K9_k8fGZF00N214yabE---P7Oi3G0TRMJka8i_sTfFj7IbovzNM2HGfqgt5QNMHF1NePswY_1ug4kTPWASaF8uxXA8WTgQ70qKhXZyIpBMcsBqx9C-emslkMIuRUCKuOVu3ZkERHmr0xHw2bUF8tXkuzYXYR_4w6FLY8WkKa7I81MSMD_gfuZaTK8XDx-z4iIAVVsqzSmu75uGzoRjTx7hMofmyshPNa6CzYv3HvV7Zkd4zA2L0Bpa_fFzBazNYY
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BJkQD1GytGVjdwD1JDPxigXAaKTPoTAjt2TvkM2-XjWtSl7khYabpL1gP9Z3G50gMtiSdvryIkEkYAwAFnC1df6ByvmaMWUxNSAFBsJDLEYrRnTQI0SWap3MNOkW5iVug3ZXqgVWDHC5vNEisn7dTZV4w_1co9UIDSWwG8T9LEqieLYT-Mc7Olx9oh-GHAqESsUa736N2FC4KM8qT1dfzwBjjPr3TxaVIeZgsAfXNcNrCt5fIZONIw3wu_BVmk_J6C6puooD35-fKwB_45l3CTZqrXrHRy_h8qkyMSxPAgB-S_55f_mfGMjWJ1xRi0TmlkbdVk6DubFCglMl-a3W9kPKiMwoSMRQBU5wpEVbqUYndOfL3JHfYHp8TE9krBCZKtBDkSn_PdjyMVgQSe7-Haz_J_XNUNrNVsObetxqiv4IKf73c2ycq9c
        - kind: previous
          row_index: 242
          has_previous: true
          token: BJkQEpguUum2N68lAPZF6HWKP-sqhlag23gdvwkwSPrVBECuM4Hihgp-UFb4lZSvTZslFFQRpjrVORtCmwbl0ZjQFudT1pVlWpiSKuBT6HBqBuBMfD7_U3uN1zvT9nre69SUuM8vXB01bSMsB86S31DHfvPyWKdvAiyV4ikhXtISITp6XGaHhlIj0qE6om9fSZxNnmXBNDTE5tLSEZ6RV3qOVk_4qKS6KrtPbKfhSDn13PRsw9cN7azXxJgJndY
        - kind: next
          row_index: 513
          has_previous: true
          token: BJkQNwpc3EgbbKW89jSlFSUehS37cx4xi-CiKIA9uhcwcuDVULYLW7wwxmhaLOJaN9IAhOU9EN8v4D4829pWuL0TvcTs7KaGxiR4eIexvxKldbAtdhpZqR1_YsdywGZwBxMb3PAe3cJgqi8wzlzxz-xYqr0-Eqw2jOpAu4pmjOFGMLnO8H4IPCMISAVvg6U931vX09YyQLs0iA_EQlMQO7Z99IQclNqEmZ6kO5bns2BSSflXKReOqhht1OEp_hRcAU3LrSpxNcx3PuACormBavS3
        - kind: start_time bookmark
          row_index: 606
          has_previous: true
          token: BJkQbYVFsDpNDYZJZXeUI7Tn92r6B2cp0nELsNrj7S8LjhbV5aDVP3tN21J5MhDO6MmZbIgJf16MQ-QxLaTb2XTD0z-VSBN43QJ6RzHcnnR7RFiX5yRgzfY3AmrcjaFISfPlaKdq6REH0M8H64vcwHSYEAxPOW-4r6pzcia0wbY8xPX6Ue5MaU3ZE3s9ezsl6ZU46uvyB4YDyW00AEzaqaAjz5j7KLAAB6PGnmEa_mVyZ9xqWr2FeizbOsAnL0ZOVRUeYB2Gysy0kC5TwBDDRQuN8m1wgj7w3G4k4STMhKV0skUvwuubqfVsNTpigOZOnZD8ekxRfox_5DCkM4LjvKD3ZRkPhdeKjWngT2_9c5X4BSjyvRZwwUpTGHEpMevbNXrpaXpn6Q
        - kind: start_time previous
          row_index: 602
          has_previous: true
          token: BJkQ8CMYjuCxU5a566cFaHFQ0IFwP4-rPPeWtQ0_XCCCx_QMh8cFbu5m6HUxKUH0TKqhO0I64GLxHmNXI5Kl-DiIpVD5OynC7KOPAW_bsoruA7oOPz0Px8qu-aROmIn_JQV1pWyCfDTes6yT-TmqAb1pRt0tZUKjBinIO-NZneD6kXHIFFLI5mdilIoVL0NXV66w7ARygJgg4vHzwee0xvB8yacGb2t9T02tG-xlulpxbA7YhUQuFGAydl-P
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQKz-HoFEFkeVMUyFqaG04bbp8DbNRISYyGIg6rJHaqMc_Kgu50a2AkgfPCpynnUrOFCAhOt5XjGd9wv1fXxP-qKZ5foR7pOGST8mHFgXH5fFPh62buyYamIe25R2z_XNWtiEFu6KqLv1f7rB4A23SLdVV7Pzij7HcyvplIZuwgs7ARmiVdBMTFxoxhkYLZUjQK3it5IEplwngxQt83WwK5gCYj-smjSdZq9ebpJPSfGVDXTNfyRuj2jLNP1-3KQHP-oOaZhI
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BJkQ3rYZmUksSPS46MjGjem5cRFhq_XMoIYWEcyBJaGWYR8fNwtCzYJHEGOYkVPFMoz7ycpvag0MGTmqcr1XIyrczmfno-9Jw7cUSgyBjbTA0A2bQlvKa0XTJmty5ADGFmv2Uf13SZxT7nj8-lCGbkc74POFrykUPgPE33hdDEC-lGP9NKqiOTwtL2lsRx23uS9XFGuZNS1oat8djgALBdmFmNaAqrY5jPbMSdSCjO0erfCHssPmRs8Sate0IhwpGwI93mUip8Pva6WyvF3baJiApOLNOBir3rOCA3YDz3d1bbh0M2On7uV-scqhelfTrRxb-Cx_pxm-OJ-qN_2BTltWceXHKRpKRP6ruN92o7-z-he3XhTVM2Tqkk5xaKIOYhWkNbMlph3h-_BTBYah1JZXVkXPTlp0vdMvhVqxbnI
        - kind: previous
          row_index: 242
          has_previous: true
          token: BJkQpDWDjjFj_IDbVxEHoZUMQktRx4lL0j2ghvhoGXZSIOHku2sRHGeW4ctKo521WL_wyajTTUDLsu-H4BX1ObZc-KKDhBCX9-tvgcE5fg6TRNy6kSgflFk45ZXwc4VWDY_RT5PxfkhwJTULJOixvkNdqe5YWxS9flU8qS8Ees86KBr4Qq0WXtPib_Bjs9yZ3byhlZwGHPIEONpu39-qfSXsc5wgqmUAGI93vi6Fs04vudBhY-_oAFm9eQ
        - kind: next
          row_index: 513
          has_previous: true
          token: BJkQxaG9LDHWZStJMgwYlNWWV-qHnva5Lb9bgRTrnVun_Yk9XPtKnX18n18OdsX-m01pgb-93KQWwaPiAcRn-oLTIEpy3S_zIKeMd-PRov7xU6Eq_gIF6bEKAqXL5NPK8wUG-HzxlOcOzwYM-s8bOpmgCkVEWKXnyVznRKpbYvt5CX0yFBMB023BtkXK1Sm8MZlahl5T6YaikFYXNIlWvEbAeahDZ2r2A7HEW9BOfA5gzbrei9pz_ddMeRSqBo81j1dMhXwg1I2fT-96fTIhiKA
        - kind: start_time bookmark
          row_index: 10
          has_previous: true
          token: BJkQ0Dj9lQH9bAIaFddwxjnLdx706bR8_GpIv9ieL06ruSlyqbVTTsmPyxueiP5t8-_JIuXfro6pCjXd_9GHYsw7aGlVwnteR6SBGQG8DKMjdNWBzQ1JDCj8Pe6ZI8oQ-M10SQPU0KILrJsUrfaEioMwpjznqrv_oC3iEybS-wEpbDk7hMeui8fcOOz6vhuRzWDtvQacFSwG8WXhFTCua3GMcBfD_tijsQA1GmnDO9PlaCuXYYo7kXAwRZItyXjgNCtj9oXcO43iLGbO_4d1FOdvZKnQgD-J6quHiZO7eGcucbCXa0p5BkUQKN-OjLTr08cWh6MUZo9Idnydq_x5iqHBh_mFHQS-kcJmeVi_rXf9NmULKwu0Pm4H4XbVE83RIttmDXQfitDagzNX5Ni02LaFQ0ZWfq7UXlvtR6I
        - kind: start_time previous
          row_index: 6
          has_previous: true
          token: BJkQsMQbIze_NZtnQyPaMRpeWl99SkrbhypbJDKxZ1xT-lD9ruJom3pN6Y58QtDkoxiu0gGnI0zILs0U7xwAO5Y0qCurThJB4iGOW0ia04nTbo1t-IXmnsC__m0dys_nWJk-SrlUNYWaR5cX4TYMZUt6NdmEUipXfeuTvL5UmkgMrAaECAW4-K3Nbi1wjr8rMUyuRh7bCN6CsSS_k7K78oIPubupoXfpNNBczFyIDz1en3pgXX9kcWGEzYBJ
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: bookmark
          row_index: 0
          token: BJkQuM31AIRjlMHlkao02sttBckciPhoPLpc9AZl_EBenxEmWacG95npOfupC0IUjnM34Kxhj540SyArFtwSzCWemzcQ1iFBB5LtvpFup0Nvc9vMhq4HdlV8lfkekx-NIWoMqQDznCaeHoK94fF_vDZ5eNGF4cDfNQ6P1yWg86fgZnmX9DbqwJ-wH2pEthREN19qadgXLyVzsNUFNZaM8YKPw2qqUT1qZm0WNr8vgEmtEohwy1ETxfRtTH_0s636Zf-dqw
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BJkQEz9y2_UE8GG2CS7c31QzfXw28qQgESDg_28cH8uzl-iuSV0ybEnNZMJI9FrsaCeqWuM_aKcfQ7YrMy21GknAxppmWAXMaBkq8F8BxynwzK5uY7bdanyRDSEFarY9NL_T5BOhvC29nqZbwynq2ORsZ4-aB90ElkVlWVltzIMZZT510tt8Sjfc-kBtwo9IxOFdA6rR6xlIrSPv9ybGaQDHAdVio7TyvxKzxVtNgNLEz4j_zus_N31jJmHk2wD_79v29FZ208V6Sv9k4iYF
        - kind: start_time previous
          row_index: 0
          token: BJkQ5U4Wm6nlm8b3VAliLz6u-jsNOPDrauAEolcZLGvLHjkqSgRLZLOjqDU4PMLz5ZOU41jQA17YnHzqreDX0e9o-pUjcvmVOk3gKKADFiwIoOdb3NKgTn7Q053wCP_-y1WqN91DsVWbIzH_UFJBINBdudeHIw
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qP6WL3aeWIFMW5X8g4UaEpffoaNRaXcebrNcIrU-B5108GGMBwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: BJkQxQ77iOMlQrjIwBiq-KbGiTV9t5YPTNsobSFwkaACxk_-P3DypvhaTGy7G5WbcVFYwSs5KJzyRxOp40iVv5bmZFV7dzupdxdNlmtVGw3uLCVB6VtvOfIvPV1zEjSyiTGDfLr1VpPEHbWNtU29JmpwEHGiPfbXptUlJRLgkg_-IVqTb7B05oTK2gPr0dIR3rnEQ7KtJD_hAQ4ctsPUvPx0_Db86w8ci9OlRYc_yR2GelbgAaU0
        - kind: bookmark
          row_index: 10
          token: BJkQLpLcxbpKoSegWIgcKGV9Q64nRO4T4JVrdktU2yaB5NIiOCrvvTZi-47Qbzxs3c7rCxrJlWPrYdWC0uf1R_71y9cD6aphLtuPLyxB0XLvCCl8WGTlXxdTN_8HAQWbhqDpdhF2_hUZsKOK_wMuQ79JJ-QItsL7PqyxVE4k8ahO_nI39HcU7tIDQPwhrAn9YmUFtWCP9L7TY4DdEU7c8vPOjdMpWoVjmS-NMNrOfJIsPAHMIYioUtIJnNrhb_TViYg7FzVHKu5Oij0U7S2uVTOoqUb_fqq7afXzdUy3Y_kYFe6nUKcchUgr5QEkY6o9KFDWxkDCa6Fxc9uXWFGg_VpTttnwaRURkv8yOEEdY_4evbbABQ
        - kind: next
          row_index: 22
          token: BJkQA_uiwF0BqLQyA-XWkoKcvRWPC7A8GSP-CKocAvKrdIrKNPMibniXJNgT0RuuQwZVhQTjwTBSxqFYN7mnMhusOGTfTuvu_fvpdAe9p4d2tsARCNLfYhhwjzY5mg2dUKjs-8xkyWv-HQXs6OJ460U3IVjedHRB4rb1R9lPjq_zTXzvrIodEuAzg5MWDcNQn8tfV3Nd-BROc09IBF4YdXRgg6UwHVXhIwdRP85vkc007N3sg3pYut1f
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQ1i_wEYNiN3uLjBHxqTkJ_WvGN7olGMo2pOCh_ayIJYJHXQwgMbkybyWGza6tRqq-6reUYUWF4wf4mo1TdQpzEqQVn2mH95eaBs4m_PjwRPsyn3NjApc8EHYrKmeBpHNNOsOneOg9NOY0NISpmeJzZEcQR91u8ZMGUnRfbJwMlmONtXV_S9GMIXXl60vSs4iokjM2a9nxRXlvYX-y0hABDkqVB8C4tFU6aRIX178yRNcDVhIN739on7Lebquj3EiQnQ4xsOclcR5l4s9Z
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BJkQVHdRQLdcyNLEvGfBrHJ5k6k4tGptcmq3Z39gCuQWQeK9hSzSb78metgL0uTAVeWDJUKoHMHbZ1qr0oNpf_9TJhYA6UCcEBomt-kfm2uTjEogqx2fTvMrdc95-wiNhQAg1GFTDy5Z5rr4eBWjrdndk0iZp4qMkCq6gzUmuIFdiisbxm67jQC1wsNLuhzJzoLIENA42KdlMRX_rvGEOFK4ygCsM9DzLMkzZB3ceq3_Rty3DoUHo0Dp7Sp7V_xCULXeCL1jGQj_fLe2l6Pki2g6q0xBex-v3JBmuZYG9vMhJvHc5v3O6vkKwuSnNJgbgC0gGKshPSfdy8PWqjRY0Bx3z4PIg0cqSf9TVLDw4WuFXopSAx23O6YmcXmde3sTlLGqUkyXq14MB96pDm3tDoB1fJJZd8JXOfsMfxJFoDZjgZh-pQnn1w
        - kind: previous
          row_index: 6
          has_previous: true
          token: BJkQ83vSInaCO2ESnRZkoz0gb5webiOQSU6S--L2Q8we6dA3NDl2LVB9vsSyVopye1sQK0leciR1H3csK8hdIbByDbUXF9sWnJEHSM7dswtFa60uYypHw28jvcVOj2BVsN5RwLJ7CxsRP0o-F2moh7jVIvnPsOneQo50NH3UFwZGixz8emhnhFo4FZwA9yzZbTyrCXwJKocCnWNEHHLMz_nidaeB_J6OFEYJMvgOu6NmsLXp8r5XKQ
        - kind: next
          row_index: 22
          has_previous: true
          token: BJkQcsYZ7KtL9o5wR7tpHqjrt6BtJFNP0ipQZtaNqk-3qe-dM0Y_NZ7TyLwogAfVkPPK_CjdKyOB_mwRNL542v5jOHTJwohVQGmRtf9IrMOw221JzQ_HMc-qWxJ0W25vI_DKRUim8GW1DblAKoms30lLmSQGuoYP6GHmvj858XQ-7Tlv2ggGimGPHCZ8LDD9mUo3Z0B3ZbjeoIXQ-jgTMTG4AUO5Mb2_gmIdr2q6qwTEh3mpKWaAx8TTaqNKcgElbHX0uBFnvoFjaYAG_fsn2A
        - kind: start_time bookmark
          row_index: 27
          has_previous: true
          token: BJkQlePB1JZ9IOVvSeWO2MjEYNLQn-FdLb_1JDkIdRfgeNSDUv3TapvNP_hlel9mS2o7ArGvi89JO8xBLvIqfxV488YA7DriGFnkw-dllMgQ80Ux51USLxE0COUajKudKldNHoOoMs74fmuY4goWjtLnrTg66EbOGXq6g3AcAfzwMIM_4YZN3SupQJ8qeF2nilVn3nU_lcEraqjhCK4U_rs8VZJSMZDPvoR2Zg78sJP7R349C3C_M7ckbvb8RgKEnHYSRc_jLjzItYx_nr1Ul4epbXeDrqfUALl-PqMjHZrUJ0j7OywIkVm9keujMUuuD8hfLL2H2toto_FhKZ9mbBtDDWk
        - kind: start_time previous
          row_index: 23
          has_previous: true
          token: BJkQMrOOLzFlUGIPDJ1OcXacfKH7FbqF7Ix5WLJEM8deILNhluWc8u_UMGXVMJ0q9zzCfj1TNkTiP0zTvtruPpJfOTgSioCxULORPi5E-vd0tSB5UW5VNHkEpYj4yK50t7sd806kkBzzw1G5p8-mvjRAKg3oxtLu-Sq3qIWb9ClYhJex5um0eBUZhoBr4uR394-Wua6dQJINUzFOmUM3s0QZIziKfeixPzPAA7h60755B5BPiIx03T3G
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQifscOrvCjbSu4LSofnLAmVIJ007N3cvWVMN13XBcs2oUePi3r8CvXA5_9fegM_kzCUUs8N0VjAyX96AjscLi-_FD80bA9KD05QIFrhALmG8CRcRuaBCI3uJ-mf73iBkCN61CRBCNLDgsB4qIRb96MSJbEdy6QxOLFV2npF80dfmgTuZYBmkl4admJnnq07SeuQrZMc8Zjz8uXD2aKiO4O-UO5d0nh7SkJr9SlQrnckqfD6HduskmZQc12_YizClF8nrODRekbcZSx_Y
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BJkQmOOxda1D3Yp6Kb8Qq7kLlxsTh6WElfdzqJod4DrLLxeYZGMlLfuoBfEnB5MZJTsvcKhrGtwwMfaCwuJRurGFq5u10rvkstt9Z9bTrlHSxjgtqVYill2p_pVbf3m9DPzfNpbcLKMM6hu7Hb0mwyUmLdNfhDTAd14uZEfkPY0bm4eYhv4NgnbF8z0jVMRZ2hUa0TGVAhvxRJx8xLiUhwwcpt7fzg5Tkz4-3dtAlm4yFHYCOANQu260ZAqa-OT_CDaQqXJ0IWIh3znEiF3R49gWGHLxh6mbRyq2iikHTTKC1yFL39SFlEXVIC2YCD1-o5akprFWbye9xs42Y2tTNCPTElekj1QI32SechASMk_92fAHMby128VBKIXA5lTA-KR2-7_EW7gAQiWEwHFgv-Ad-zF3t4r5Io3TSJxoaRYNjawgoZA63fheqbmW
        - kind: previous
          row_index: 6
          has_previous: true
          token: BJkQOTS2pQ6jV3h5ZvYvv97gw9X9Nf_-CVN__FM1yW4oQnNV8Ut5N9_mH-CYqVDKv3rNqppkIz36ROTUeBCAJD1OXtyVb7Gj5EbAbt_3M7_FymJ3AmTqjtvWqna9M_Dzlso9zwCedAbsNPdnVHSsW9zKLnxhuS1sDd-1dbDCYMj_6OsIntdbuLZbVIThOu3MQmUxF4ErBInI9YLxIW1wywmXnF-KaWUCqKmnyEpaHvegAZH-c8PLki8yebK35JYvnw
        - kind: next
          row_index: 22
          has_previous: true
          token: BJkQ5p_mxy3Hy3KuRLH0C37dd-XMhfb3dDGxYaxcCqgvxsT35KBNsAo2YnR0EcvjjYGYFKXnvzvPXcxoQNgq82Fzgm4uvmHT6sofTr-qSOKuo5zhaEBmwwGKku7UI1nYzFTSz5R5HPlnM3o2yJlej9k5fLLYDbG-2YoDWiuRgDnrgnZIW3fO0VDJibi6Ji_3b8S1AiWfVVsafs2YkWPGoj9LzCvSkP3Tm4Uja1MlfT8UKRasRcDJy54C8kBG88BMULv6AegaInnrjjj5EEkFJQ
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BJkQj_fRkx36EyX3sOrnvVG1ZuFW18AKBWuCIbhhVEKcKpp9Z2jrSScGqCD3D2U_rl37N1DrPoW1Hu0csLsqrgKy4ND1ScTcs9HRanxeTXRkjvOTMhHTk_cUmM7vkTJlamn6MhVRtzwCNpdRe6vjGXyGa0D6UGDXsXkQYyaTXymxeKc6EmQicwrtkX2zXCIc-5pYwqkB2-A6NVOUUB9zbIsUsNiDePVa1BffIeRSj9Seyio5J_KXuZEf0ZBVe0WBnz1435M80fsdj8T6QlN19V1BKbtggeM3KNP4dHJZi3coag7t3rHKEmzJn4Oob6SkiZk-tvmpYR_haZGBUskgKd8DItKlA_EF8iEJW_BNXoDyfBKfuxb0ABzC1SjUp-KZEDUElKOCAZoIJwvMQUsNsLO3wPG5YH_PqPL3BOlVuWw
        - kind: start_time previous
          row_index: 0
          token: BJkQjQB529owXRBtQNZKMEjSYx_hJMPCd56tzQ6KtWQEDjm6xqSjQDA1HbdIC34Vi3YbsPb-fS8E2-AahcGvt2i1wxhjkZXLlQ8Fl-c9pP1zu8meEInEuULbS0abw00VzMiyxBTomV0tv2VEhQvT1cKe4dNcsrZYdLqtVY4mfoMp41YzYa5kHEn1hix7fGknTmbhuiNcR8rtUrEg99sQPSrw-uAZ1_J_vamQTxCIqw7ysmC7OHjMzuTMdbj8
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQOfsA8cG11W5M8FB8F435jduEOKnoyqt2sTK837Ohqlr2cI_dNzGsGzDueiNNMeSBUhVllFyOjud0C2fkV7wEXp_yMvWTKh1DycmlAv4D-41EBx5olvBhyxGFGy2PsCkml3pjFnmV7KUm-xUCbnf8Pf9kRXoX9sq7
        - kind: bookmark
          row_index: 53
          has_previous: true
          token: BJkQtZM4BRkCnCzKNVceIZK5McdXQGYzlqHNUs8RMygeK19O6iy1w85u7xG6cCRteRtv8dR5mNX4LYfyVIWqn1AkRNGxblqxLE-Ip82ypFzN0jPPTz4XNkhP2gqhUwQfVYCJfAgHDKo8tnYsykKxfS-98gdYILXTXY5Xbp8K7fEIXpzh8ClwtD7O9OpPOJ9c7_Ujm2jjP1dGWVsnSCbd7UG-C-0hwrsYeO_b9lVwJTgQvfFstJJ9H20NL1Od-g
        - kind: previous
          row_index: 49
          has_previous: true
          token: BJkQy647cizHIzZeFM0Uhp9XsRVucismYe5I-thjOo6tcRJjPYDxz4g6kn-yNCINERvnBkN51Q1ctIKfDbrt-66wQXOZU1O6HG2jT72-2_lXcsHn0ShnDBkzuSrJB9DIzfXQyXY1ExzsybAI8HzMfA05U-M5YvC7iA
        - kind: next
          row_index: 110
          has_previous: true
          token: BJkQUyloMSQeDFZnNru8HMgDntarNaBUpXK3i58sPzNXyKy7VPzAQIfRqptCIYeEfSDaYsEaftAviI5NZ79um7Ez4bCEZTh5PYwbCl4Wf8fXK8ONlbaAiyjErpIG8ewlsv76PUoEzL-wCiNR3Ag_O37I9YhSEfzS0NXZ-w
        - kind: start_time bookmark
          row_index: 127
          has_previous: true
          token: BJkQganSMTObg0iQDdLkhmZPlj2B9wo8OxSQPt7UKhoFRVsI0d4PMV7ROaAFxYgywQzHEOdmJaC1fmfA6q2BCqW3mPiCb_EdRTyIusgqPVuDSll9-f6kAfnviOmvtxDi1kIfA-saGPWlg_VtBRrX74ELMWHvnx8sjsy2TWvyLjHPr3gYRh0U9WtJ7vcsqn__oLwi9eg-11tA_u8_Ij6a-9uNAD6e8l9zdWx1QW6SxiSOD2OMe68HIAw6jbPJGJSaIA
        - kind: start_time previous
          row_index: 123
          has_previous: true
          token: BJkQjrIdql1b9Il3ho_-0QopyzJHvDIwW7JQei9dUnINV5ffzI7aWoWMAcAOWHS1-a1UT28jI7J-64k6o7CaeBrI9hvi9YgTyiZArCEJrorVdIG41jgfmLngQ0lCy-roNTniIXrPkNetEO4D5_PdXGtW7dfJCL_G0Z7O
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkD5bb8KclRnVgqDhU3HRfXGGbXA3MsgxChSM3SWfJn14H3WfNHojG7-my2LGDVI5Jk4rHCg_Gg5L5YTQPBJByKiwpyHQGE0HbTWrlsL_4fcoYHpj95Bnpe-VakzQygKlN8aIqWfgKp80-W1OHfegKHZPmZ8JxfRtg6Utja6hSFU9VfN0j1vCWMJd9OlUNw6QCWumxcQYXkMZHBqrSSvXnN-_XxcXypkSESpHkKLZqyK8lbGn7OqSTfMIsyYj2oMdQi7sKsmQJFNMAWmUAArzG16LV6RrLO0TmiH826-YA7OOebw-PQnXpXNo5fIIupxRMSk_OlX-S3tMLDNYnBNVhtvCHANcKYwL38Y59yg9w-tGi_Uf8SJJ7k7gubj5XYTQv1OOpLQHNtdx5mcou1sI1g3lqkTG0vOoQgwILk6GQPcctFoQISgf1bRB8zILB2oHKNPCZwi9RHDtl_xzV3QuqEjMjonQzgjexuBOrndSDErX5N0K52F-G2j5NQYbtUjERGfWmST8yJGC285d0DQ2ocwO7cH1xzgmbNex6nIfOPcKbyEBsvlhRh3f7RxbuZJmPkth3qtOfyA_145roKTKYmTO_L8Hm9mw78yz8BllPLtVCALk7Q_rq0OLlLaqYc-1SbVvCNnZaunv3mh2SRep8CB_Itrlu6_zoWUiItTeF1H9Vo8M2msH79SKX6bpOqH3oOBJOCkjYpjGcLeb2BzD4aILlQfHsbENq42-iWwC3LDygFU6ABR6xLVKqKHXqse53sqJ7zgqQamN1OyjzjEIiirF8ZzBmedW4pZzN6TjP2-bhOKWAkkPweo9b48ZxBYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BJkQtP3XrxpURt2aZrvjWkjJQlaK1RNEFIPVZbzVTX_DbrbfABtsL3CZJ2EkIZNDRcnkRe5H9IKZSTn0pqkemAFbFDlS54BD4mMsyKCj8YRcsMVNWr0e-fL7QXDRavJolARNHfZnzlcZt7GL2P4xJ-Sc0NRD8h8VeSHOImWshVJU3id_l3jCc4xqfDOYrkSsuHBQmY7NHtIMkzzT8WzgOmY8xZiMLRHbDHK9
        - kind: bookmark
          row_index: 182
          token: BJkQwKwa4A120-8eL3CMyw2SoAAbOr5W3OWW-MwCsua7FCHZ_-urNlnrNCu2A8aXVkbe5uhsp8klovUWFpLUQ3wxSNtyTVIjcr4VKCMx3neRJLQuq-0uIigjj5-lMG-NqpIK0KL9b7_w9Oo-Bto30W9fZr1h9gGuNy15uSZhx3ucZm02itRUvZ3FEu5H2B4ynh5rwnYkIdYP_WREO26rE-Nz1_UVaUqKheXQShgYm3RYBgn113ks6Zma3dvvzjCcZD_2LxoiSqljtW9Xc6r-zL-MIaNueEawANhFiMG2Hi6VnYm1neSaa1LujKc7BYiPvR0JfA
        - kind: next
          row_index: 380
          token: BJkQSkN2ukz2EKlhepwvN6OI-R63B54hTZSQMi5HyplvzcVsiLklQcNUGJPCpO37H3W0LanC9MAauStzI4Wqo7VagXbCGiiWm0wzIqcVfwH47ng-sQzye6An_eOBPOvqSXhImSGoYAVpaxpXbootk5lf-SfEILwUKuHa4eKSClp-9PXiFfB55EXGRvzAeeZtJH5fmG-evRyogfqByTobA8lXuyyGhjmKismYxCszU-6gND9tygk
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: BJkQeo4Z3x3IaVUFJrI7jMAUdmaA6Pa_VXiKXgL11bB0o5i7TgwRmcCyuhqrhsr7LuA5F9xtcIp6tvHPE0uc5IiqnIKr-yfZutT2owO_Bpel-cYdSbJzMCLC3UvmnObj3c0ejB-sjGW6JMFpftJ_2NI__RKV6_xUnW0yZ-RNRDB8PneBCzIoCV6pfdDCisQk-MkJ9cMRkWMaG67qMpfCfIVFBI9h4RlJObagDTN4WMYTZzUPbkkeiDtYz8UK
        - kind: bookmark
          row_index: 182
          token: BJkQkYx4H6DnbzF0YvPYwYkIDk7vbmbqKxGlwb7Z153eVQMBPO-IhrHTaXBBQ4ReMaRi92GGdwJ1ciDNQsmHAXDtDwRYUlLZdsnii2lBpA53bDjswXS0ust_MwKwZ92E7E36-6WbivfqITQE7qHRgm7VtmJs2vloWv4TG0m7fYDY9suFZuXKF_Ij2e3UW0aVEN9hB7R2UdQT73A6xTaH_4jbbyvborVjv1VLiLU5WU4L2WyQdtxqHPXxamkT3CkFC-OGN5pOcprnpE5DkEv4gQPbuqMA-kHR-HEo5vQWNtjS7aEOg3m569R863h0zMEIpKElLPCIg1ThpZUDJnJP0WXuLvLXnz8ojNpJK4fox1xpoUTFz2ger4FlM8kxL3CLtHlPK0EFF9VYmJ_51brAyNtZiA6LIA
        - kind: next
          row_index: 380
          token: BJkQk8pxHqdljy9auOo8GxkzRPI-5NZe8MRj2DVS6uN6PdfLUor6w4ZJhfY5foZ8Z_qwH-AoR1OQtnEoL5Wu9rbprK50STHVmthOrJJ3K8q8c2DfP-P7y_Vkz-FUO1E1smYze0kE3z-V4PhSPZ4eMRCkTdOhtyN3cs4OZANxY1hnDy5r7KgpgNLMS8kflOvGskzPEiPyvx_DFdcfv3B6Sw1D4dOVXt6wQqOQaBJPhzuEE8X79HmWn5n464gqVS8Dg6y5NLFcdw
        - kind: start_time bookmark
          row_index: 426
          has_previous: true
          token: BJkQCBQnErdoWhhrXQaSqNBSdkBflzvKkmAXkc27MEgAx-ksY2QVXh4diwnrCcp8OPua8OGFRIF8j0KlHmJxeTkYLEgVZ87ulU1-nu-V8aZQe3dAbYPYzo2TThvoW_GO2Q4AcRKUiD8uuqAQeuJKsDOiJesxRFBYHuF5-YhLPurLskgVmkhaZaSq-0R5XNIWecvx4NfXUnKeMAIV2x-TK7IzqGifdz0gbzJt7XRCPfVhVIxwcmoYgUEco3wqIAYs1Ke3vuj1kV6gwrVl0Eg-wjT2O7VCh_PUuZnpFNmy4AJRMq8aDWik5_Cd2wksMkE_rtVTAY-lIxyfkuK6C7rF1FAb8Fp36QkIddwnfFsRHkCVF6e6iV35J88
        - kind: start_time previous
          row_index: 422
          token: BJkQCRAyZ2fjTYoGW-czmlGKdBXFh2k1o4dZOPPOmnkwbayMw5Gp9xsh4AtyqrxVF_2iRn3BY2WM--ObFX1ZGItYZilRbhL1kGqr8lr_U1FvHVJzE22UTtNGpE6d9X4Gbw95kySPL1LZxk6iu93TxkIKNUY3IolYCQtPYMzfvoQHldfKE1RfGOvuWcXqH7qNb3BfTqNCYocm2j_2dkyetcXfLTkb5r2pEZzFQm2SI0FSP79QILjmYGs
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQvcEfhBddhlr7aPpOjnfQbuCP4xRj2QBa7ZxgmpK0btO4uB-N3Zg7-XE9EVWHbtblzU8XycMA4WE8o7WUneEQWcsevnDKcLjWbaLBR349btF5phiwbTRBxEEVK46jWr5zYFH-ompJPh3MuZMrWmnCl3LgR5Av6Sv5X5pnkqPGKtqfzozeJuaKKXXqGjH8Adpzp0By6s0iRAkBvQtU0kPA17IYGErLTW5aQ1xRwEbYHFcfVLoqdPib
        - kind: bookmark
          row_index: 182
          token: BJkQ-f4kfLOGomxz9cOwtdctSrOqZ1xdmFr3ateEzeN9o7A_24P4ItzG0OScLmhzZLIhYTc0EJTSrfD6-KOjGx3sJbC-S3mDOT37IRNRhJCOLkxvMhjKveG5cd-rxa2rTcBvpmrLyWaI8qRCILkcmorp4Y2UDTtLWFAKq08CjaoqEMq6XJDYyZ1WAeKUmrWns-4qVD7DOoOkQa9l9KqwQoKslSm6m1Wft-5fhsA-s1_R5UeRDReDhly_VX9aV1E-OxvHoHdRj-DbSIAHoOuZysee3dhy6PYXgyMvBN_g1r4T_49gEPqrwkrSNJJenlsJ3cyxl_0nNmd1L6go4aL6ai4tuG3DoF3kQvxb3dsqzs0-RRg0OxwRKWQGMq0vXehQL9EsSE4nCw4_Eq3Pfr6UhoInv6G2OsI
        - kind: next
          row_index: 380
          token: BJkQX1QCaGrp_ZhgS6iG7LKgrVJ_iaT6uefZo2MCgt20P0ntkGUUeSaQvSv7m55vKoE5taqUzYVG0ILHbuREb2Be9da9-K9n7Y32dMOdjRr3AswHLgUz96WjE7ihBXM2ZRBsio8aP06Nb7osc9ADIT6jJ5IHxkL1TQocWP4RqWSYdueCs7RPi-5sUYDhPWayP8Ou1oIgHFoZZfFCprCc908SeKrg7w_XsWPGeucndKGFHt452fW-snQ4Jx7LRodJHEA_KiU-7O7MIr0
        - kind: start_time bookmark
          row_index: 30
          token: BJkQAlJsN8-tvYlu_evjcy7IISpNd0fzSLEeoDrDpumPzVOqUXbW17kQ4QnReS5Oy8Nf2g9rirV5g4xETE2K107WSDnYHn5hhdFrGpRcX3YSdrLGc4tlvrrRl7SiOie_6mlyL6R0I21ua4ku0ASONv7cMSp5zqbajOnDp3XhsSdQShg0wYaj8CZaSct4DFA9QkLFLErZ_AjVX0z2UA8jTdx8hZYyg6nqf5Gi53s81w1M80ByGcZFWD94pORq2wHbY3nsbysghV-giMmfrs4OVXCmBF5ObMVrgKmZPYtSEdi3JAQKLe_m74W82ivqfkj50btWR2GBbLEzbaHt33X1dar5Ed_pdT1iWvxwDcUf3eNhMmZl3puHpmVc4pythpzhFiN1
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQLDVmTC6GP0uXyR60N4OKQAvbw_-fNwD3nSnXOObs_ObFqFb7bbzPubI4BsgVszLwOHog1pyS2bU6CJFi7vrol8HBHWDxyNoDTaM9U9_Ods__rXkXSxeEcaUOdjGsc0z1wwikAPBTxum4xrlTXTeEEeniiaeUif-XQCCE
        - kind: bookmark
          row_index: 52
          has_previous: true
          token: BJkQUs8vsSHLaLUtB9ZOV4aC3DAxay4ahctdhZjT82meEyOdX1NCOXOIOScYdSICmM0-mwVAypE0Q7lwWF4Ap33hcOPgFESkXtATje46C4fcbABg1dxaSNvugJEzpin9PT6MiIyRXZAxqSsympGPZeJ5aYtr9JQVH6D-jih3rka9ignD3dJhxA9HOFNPNiehEPtnBxm4_4ehHyGv8V4mqOJhQfwi9MG_0snKo7TFJKWiVTKBAUsDbZvS8XdRrm9WxN8
        - kind: previous
          row_index: 48
          has_previous: true
          token: BJkQel7srNssu3CI9g19MTEyDSblFrCTR5IicrWWDvoOs4ap9P7YTiEUfL7tbAntaa8G89Ag-YuPwHuXWH1n5ClykYZpYaMeJIoAJHcmvaXR13gPScS-pK--H3byaT_40ODvTcihGwCH0lK0nzytOyfgnaHdjXQe
        - kind: next
          row_index: 110
          has_previous: true
          token: BJkQ8AhGSxUFWeKbuE5XvThu3SwsKhe0YoxiDP_1kktJUK93CXctaJkhWK56IQhQz5rYoQhOB6YIvA92yVEkTQ40BILJjPTEhmhQ7vkOADBo4uawK53qPViLLShNp9Z6BYeIXg0vssNYAd9B369OCdjUE4eFgIYF2ajULQ
        - kind: start_time bookmark
          row_index: 9
          has_previous: true
          token: BJkQUfwuGQBsmf72n85SMGX-3aYIjKkgOBvu97ec0V45dXJ8GjATACaILHB2c8kOp3qB2ncST_M6dn-cJE6-hvlgvVX1JKWoVcV4qh6TkOm-6wJ0zGRHprZ8h0KOZGQl93CRX6Y6IsTHyBx5pd8KS_pBeYPnLYpvKW0WcFA91qQr7zZVmXUstPTNb1FDVFt9-HXt6B8SZMIp3Z9GnS_mzOGBqULA3oN9ZFCXgk87yKGHRALC_wBzpAGs6cSXDgUOzQ
        - kind: start_time previous
          row_index: 5
          has_previous: true
          token: BJkQKFS--z_eUTKcXOSkYxHDb0U-v21-mhE6YtM7gBntDJWhkUoq0z9u65lliMJFwWv7JXfjCWLpQQ8Im9rczuzZWftGeKIyInYCOA7e9VW4rpm4YKKgfirQeTcCglXLrgU6DdSVkNkiL_Tag4yd0vluJiBKU7brJg
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwOZgXTylEO4GPznqv3xsf1POvbHY3GWS_YkH-AY6rKtkgNtyPMTjGi9bDZBnfY3O4ChlSYxMfxruchrKQUVDbXmPcjr2bfa3YizV8_2ZzmJq5BZcSKwNwRfmo0dZ9IS7j0Irra2EFdCFR2IKIGH30675rXD5VpoQ4K8akUfC4RrinpaIlqxd--Ju1ROCGEBmLBvjdIWHowiE6S0v4ahule82VVXGnGCxaQ4TIPgz9-PtuUwJfI5jM_miYJpSI7v6yHeZQDNlDPzyxmauU_34TNVe1SxtNmjVEf-j5YyZDu9z3Oj56PQ8UXGV4nhgrJ7kD7bcVLOQ0F8HjS0ycKn_hnqg8LZNOV2arNQeW6YXY9UMV6nqhOMl8jcrNPwyMvDXY9U4fm5NxVxx8_8DyWdVFOVtN1bZqchOKGfZyEEjepyHGO83j5NyW7Pg2fYTlVvjXYux1eiUtkXgHxwEN5VPjkyVQH1n4ELChzTWCxv0KeLu59mq7th-gFYioUI25wzCCiI1MLn7OmE4aENGaIrU-CVmEjNH-6dyH01hIf0OOHSX1mu0TKgVrHDrQfiVE9uCCkqNaFfXA4tgHrnEsMIHLxhDIEIlqXXczkvxmsNIYIgvPZg2qjGGj5CjjxV2Zn3z5pWdWQN4pb3VktH4yEhR0o92gYmOF3FNAn5eL9tHcgvQXNjo_b9uammnZYqv9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: BJkQQAlzJKPuuVAgLS30fPldtGpnfQ6EOD0AxUtOuIcAeTGUuKASQQHm32HcPUBAN4tf2jvVtqLQWsTN2b0L2f61OqSbcyLAKuKYwwFce3mtGFT_W_cQ-7W5i7wBGBakAJT5NhM5plvFKW9h7_2PABJYRl118plVtq4F2RKJY-9XKTvxrfYg7XI-Xqh2BAlZMGuMX26hSW6xzRxtvVqGmXRmdZ0LraXfPaP8-W3clRK1x8_6CStTcNY
        - kind: bookmark
          row_index: 148
          token: BJkQTY4N1IDCUzmovfuLtd65QRbB6QA5xeQp2LAwMdCit2dbnEjhlEPQhJekTLnI_M76kdZAQT_oA53bJVUbnjjyCAlQnU0Gt1H5pxrYok9lth_XNcCf1xaykanYGdrJdORtRgGx0RkilxjraUjEFbVDK4CAWDgDyR_eh5Aa4VQxNu9hL_hC69eAxI5OrBI7gH7tQIQUQOziNYQWSNe31to_FrqQ1mYTwswllAzIhdmhJionMe5DRr1BNdW-M7-2ksiy7vWh8mE_-b3cdYuLn-mamy_ySmfVtJQ_rRYfsUBDueupXVVe4FC56ntinrlKLfOit_0eC8xZgW4YuftxYT-lFjl1XLgqSx-Mhg
        - kind: next
          row_index: 308
          token: BJkQ3b7ZYLImhJKm5QflvJqEW_ItKK1zzSZ42Hfz4SuZ_8sOzo5d8S93fV3in4ziWVBxB8vEv2TI5-KGdYUBWQoFNbKH9Nqqxy_Uxx-RqA9emUW9NZTmshuhyIkd8krok9AevQqA7x_096js9r4SO3L5lVuXKolt87zyps_kUtE_XoLtWFJ5NDKBPYyBR_vrCjvGAZKLsgqys5Dm-0ZVtgf9brMJbDfzywsVFLf7JCH2Q8MMssJP0kiEsg
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQ2JdTetlm5iKxyxROUFKYzwj-O9YDIHyodBUg8GUNsqxoh6Qp8FQnsxqhY7M4IYvW3w664kF5uPTfbmWumY0bELFSA6duD7439Pib7vYzdvyM9KcCxgaapDMvrwxT3bDqFz8cWGxY5Z91P1UEkIoVZSUL2CMGQgfnWTaxMR7kWaOa8nGhPr9LIV_7gF-OTzSTT8E_3sS3e0Z2p3aNNYDRyRTcTmkdWDF6VoOtnTncGAmPzjyt7mxaZHcvFE0WH0e4M2zOQpbC2p0
        - kind: bookmark
          row_index: 148
          token: BJkQKJJAgEVzEeweLeQvMmtSXRbR1v5L-I8UXMFLWKr51gb4i8F6lCUaMpFsbFM9MoJNW1gM56n8oPfthdiS7-gypnGpogCPy78ysR31gFbaOStdel-0a72VV2EPBWoUCmZjSLA03W-QP4OKX2bsM7mhwZoJVjH7ZhqDvMfI6Z2QLd9V0nNm077RR4OukU7ME9s4C-T06JoalwD82IuUV9Kip-Y7GdLU3R18E3bIzfdmlVheKgVCkEgAsxB2XjceNqXGqtOtn_nUu43qLJGdvKRI3Zc5FV10X_nCnYU0yfKPKFlnBjLGreKhPNRYD5feAyWgODnittzXpY2nOnKv7zOwnyYxd4CQzvt47prpTBkAkp-v88AYt8-W_FyTqsFtpUwbzvsvcz9nBi1kdRC_tYM4ABsxgXnYxWh1-LBvJ9EasH6MBPRK8w
        - kind: next
          row_index: 308
          token: BJkQtb19VqqyTMGC8Vzo8K_HVC5vIribPrH51tQoXHOn-5fmO7xMGEutaBsNqey8MPA4iSCQHW-WXUQKhlZBY1S5R4tnVBAo5t8VIgl2WOMNWJt1iQo657aeAsVF1EqV_DLE9rRv6dsLpiX_r28utC8cw17OhbmeR0FTibi-VZf4HTMDsWJbgj502cucEx4KWneKs8Fe9b4iLOxK2TPuilSp6_ighr9MzNC51Wlo1Kh0bs-Q1WBKKHTk06DJNQ9yx9h0NTu8bjCzhHSDoujNad5L
        - kind: start_time bookmark
          row_index: 359
          has_previous: true
          token: BJkQ4Srhc_6SVGIGCLZf5VRHfac6naJZdcteMDHDEyM02dU4eCMENpDirzyUQy0Krq6yBbUxaWYFYh7L5jBi4azUG4UHJjPlv1Qq6JsW1-D5aNcR-ymFmiEo9UU5VItKRrB3JrLERXcL05qsfWDxgSuK4WnVq_RWzkheIR1eCxCwTs50lp94ObxJQUQUSugzgbxvwYrsdE5RK5RcfV1oT3epxb5MJzNvdvk7Vj-sffBuDYFTKfLv1O03itDMTCmJ1__1i9o8DAnALQNSyyG2krYZPbZVPw2UIDfIDwAM1uhgggNCnbk0lW2u6pJb51egUC5NPWeZi-JZu2xkd0m6rLcKakT2QwPuGVDBDb8ZX98-NWV-3fnrnzswnsmFVwmTXqu4nKG9mvI9aMfQU_0Ai4_-g0qaJJhdqPpDCI1tRhK_ebxNKci1KRbP001_yHYgww
        - kind: start_time previous
          row_index: 355
          has_previous: true
          token: BJkQu_4WOAHmfr6kSedrRkLG094WJO3ST7adS3rN9LOJ_sEs5d4OXQ9e_OcRf99a4bUrbfK32Ka-AgpvLxd-XVhm8K2jHm7Z080yMHZ_dL4b6RDzHKdikGTe7Wb7P0uFdCnx1V4Oct1kEhlgqBNGCVS0tH6WWETg5fwnYURDv3Q9jAKf1r4NC8GvkwOJTYQPaVOdjKbwFkddfSUciG9Mid5f_fLiF8oNOKD4rwjzTv7w4tNjqwZlrd4UfRM9bVaKBDy1
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQrb8dEgUXublddNCrlikObD6KCZ73zAtdNRFKFSS7hqxN91A-x9PSk7o9vDxTTKNKnvUFgfrryjUwCB1Xy0gybGModlhQ73S6jKQ5kxv_xyrCKpCXA6-f9iOHVNePwgRdZY1h__IShlKLViVSZDyInxIEZQYoPzWipDGqeIlKD9qmzXycFpKyO6-sNNQJwpgurzvwEwvy2Cr2DhDhklZzQ4P7rYZEwGE3ATcSTyHm2qSe0CsI7cmeVDjNCaSEqn10DjlZ4o6J1h2bdx3WjRA
        - kind: bookmark
          row_index: 148
          token: BJkQ4PMm2tvgNXy_7-jXV1dr837f9PTjM2pqtcu7TpUNRr_bNXPiIiPlTshhnfpWLdgCkT7hw8ygHy2ulTgmq_ETHHZbRnd1BZKz8xLs8jNPtoNSZXRa_8jbUeBBbPoUsqg6Gg0_2azEEir6N8b_QKHHhGFkb00jptSGGK17JMUbnjQu95FqqvebxJ1HCHAiavman4y61UzrWBSUI8EwpccDqRUWBkWPeqZCCTG-WIT4VDQgmTJ7IC3EkFKM2tbB0WDCyuPeo3Fc3wsk0XPncFOwbJArg1OIS0v219fml6t3wrCiUOFCaubfBPwfmkYI67lGsRzpwqkP80EJuJP_W9qp4RL5fx9n19o5UJ5M86uBZPIBPsmo24_UVezt4W075EZqcgk0g7QxNgKvKpXnZIdMrpf4eRHAZoWpEVKG58oZg3VzCLk
        - kind: next
          row_index: 308
          token: BJkQVBPM5iAIeDGOeA2h_KEY3NzQAPwLCtNmexQajvjjQJKVUftJnyxzF9nuuBpSmI6GsSkqJaK1B83TxN4z_pCvYPGt5d-4PelQ1Xm7owIOITTgKHj0GLq1bPj1JjGdLBoZA0kPPjRn9sIsGApzD-6QuDetSvTi5MW2LSgXR2XpJTnWOwC9RCFg-Ev8TaC1Xz5zpKJB4rzER-nqiG3JNUby6OMLaJu8Dk1cp1dJAfc8z_jBk55ggJD0VkHmsRY0CSHU1mVGz7u3fHaCeRyobppO
        - kind: start_time bookmark
          row_index: 11
          has_previous: true
          token: BJkQ_jrDxRk-MJoH-CYwZQ_AKZw6KvY-1VYBWYj8M3Tus_Kmh-7Os6jEFaIm0S79ca2IhayAz--HmNqTQ3Z3Pd9SQJuo4FUSLTT7uBxqhIqt4zCCWsIeC3yy2-NN3JsDANmvP-uuflWyZvtU3OpaxIb8yS-oc6WXoPKfQUeAdsN5F8RhBihKfZFWHh4nwXNIdkOxOJAwdioaI4CwAEI_7Ia6hPDs2K-EUojiWghR7KazfH5yh4mlMaNLZ-IfJMK-HT5mnG0r5i6nxNllsPOrxVlQqMC8uxHWIIcT91Lcz2tBllSqp97gQ4f2IoSOja5wTyIdfqQb__mcJYjtDdo0rFqhpX_GW8hZd0zxrZ6T9VzjPHyajsTB44DY2j7V0NytW_x5xFA5cioma1dRV_rdy2_O_BqeETmm2H8
        - kind: start_time previous
          row_index: 7
          has_previous: true
          token: BJkQfEhCp64D7eE02iqDWx2X9wYe5VzGGh02RoJxtHur90HAznPhbc5qeseUs1Hl4F5w5bZ1HiB38rDr8TO9emzJJ1QyZiEJXF_K4bz8UDOHYCrL6ZNAtMmzRl9LqUsJCUs0ZzhTG65AO-7nICri-lgNpRk1KtZSfjxqteTaEcQOLCjpvauPhJbHa4zoleU1yIGc_ykP2DRE5v52i1wA6Xa71Sdfxx5sQO03A9hIk2ihWD2ql_zjBi8yi3SzjEpsYg
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: BJkQYVnFtF_Dsq7-NFS_KUP4A6Zwbr5xJPYZQ-9NMpYq3VjwtWF5xRRlUKp8kThJ1u-AMBZsHHlUIWsdscGmFYnnDIVIUjVdgMQ-5Wa48iSm1YUk57x_bkAhIuJojSvyKH-L9WFEd80DcN6J6MLwBbsXekej
        - kind: bookmark
          row_index: 2
          token: BJkQS30EBJf6NrVgS2IIvC__5aZQiNc_aUTtK0JyRe2Ui-vN5FHb1-3U9pUifS6l53uMwQ6VSQWHOjx0lSxvpqXo6cvqEWecpETGfR23-MvmtqSzlmgKlm4IAkpH5XPGFjzulTj9n4Xl9IttrLbuIVM9bnZR8fz0INCTN-_1QVZvINNZhlcbJRnm_7tkTx-ZgUl60CHRmhg5GbkgrYxSW_0XHt9qZ2ylvz3jA6MepbAm39FMAQ
        - kind: next
          row_index: 5
          token: BJkQym2RRWQ76JsSSGgBH7cyqBlVGU12cWOScVNeTe43u813cP0ait2YtVda6ntHVByoszlcwzKbNgKBAHSdYiX3fnu8T6Kkz4Fael7RuYSDi4DFfZAtt_KCgmF9l4-Pxr86RYzmgRZ98UxZpLE76bTT
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7h1lhtjmjIe-F03y-OtY8zhmheMA
      tokens:
        - kind: next
          row_index: 4
          token: BJkQuEtiQYroyc7Z6YVafVf-fkmULQXxo1c-PLJKs0MWw8FuTuLgoy3tOowN3C0ooo0mIJRjHXdebtUB8zYL7GnOctlcSmpBHvaAv-2aJEwKFSFqmUtnxgY8odBhRHjIR1ROhYBG2CFmtDgTs2vO7bv1SLRtMOdN8YL8HJU6_tZ5_e_6s_-11UQf00PILKFyByFVhk1JcomgqQKB-qMsi_5PqaypCOeQCCLud851k2ZtTrPTE_kloExA9MtzRHQ
        - kind: bookmark
          row_index: 5
          token: BJkQjLFHZKX_MYTdLVYvsB8RDmfOpT2-yTHhbV8ilz1rV7Zivk-wj9dQl6RSmGL94GsDgRSXjy6UARxHGl1tcvzDlSo5AM5uPdzbKDrH-BON9rfpKVrvP9sPzKcZ3BD_ABpjNoq4v5dGnt0jfGojFhzNKaxjr4n2jJs2rRvfNGNnOvHHF5vTLjt5CtlG1798I7laLSrb-HgHG10F57yu3tUw58Sj64jXH1FrdEdR5Om788gjpwo4jPwLqWZRKcuy3-L3jY1JEvDjw7ETC8sn68cj_JkbM1ahvmNhGacIZ_wufkItjb6dSUQBCafZLhLPbQUx-OMO8bpnVLv7dbvtI7UNUp5lj4kW_sEIiEZE-TCeQrEyHA
        - kind: next
          row_index: 11
          token: BJkQoA6w8Nk3KX2ffM4HhPiFVnnICThHkijaHjhgJuJ4xe_4JNahlW68uhdUmV5oqb47cfDBYn0h7CMojBeflST2lclWoLO7yPkFf3uLLV63MDmPRNLcdmwVRkQ4nVqWfnXhhJwC5Aqo5FJ6a6eJKIcZRjT6RPVahFprIkMyR7I9f8IsZAvKSCRakox5MKrVw8nhvaK6eavQLLc-LFHmtoRTYMDF5-m_OQXRWI6rkPwHXL8dvFwN79Sz
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: BJkQcYRNYwlJrKIIuFvjMxARO9sEvRtXBE5tnDlkPY_MpRxpOY3RF8qeB8VKhY82r7aMr02-su9NglWUtZAMQhvXUn91A6S7lXOm3BbCVgCwUoVR2WTHDEUanCYB_jknA7jHlq8xREYAW-CjSCwreZyrTTWGd828L4jA89hONmE7UWK_HZlHGBTdsftt_1yAGkiUy4jQFpQPBLvccjmTtq8qN1hCfb7MOkSnoj0u2MTxo1051Iq4pUDL9xpwRfV6Ytiwzo1PUcsybcBnM9kh4Q
        - kind: bookmark
          row_index: 5
          token: BJkQjeuK3J_oBLwnWdtjL3bOCYc6BvJO4E7Abq63x8EbtRhi4LroF3G8gYXPM7YECFbxWfpHTjXfcSmyrypUhpRzwM05QuXHclQHSse8JP6HaqflRr5HGpbp4H_pNLGu0jcDqqeGR7lfFZyyc5H8ABy6gLycwLn1_4GV30kgZidEMu6RODzq9mKqLa52vJZmODOnfN1hX3Z43NlthpZmKIcyoeIzS0zgY4DJvcoWtRDXFt9UxhtkEajrnzfTMeUjuZa2JQf_xxtyarx3UYNHukU42cvIZkfLgqMKyWIzaIbcjMkL5IiWOoYry29jSiLw45Eg171uu7mPNUZrhJIHshuR_Bcfvw6mhZJ5OhTFU5mGwaab-OrLkygPfH0lXcTBOTOX0TKvgF3pyx0RvwUIoJiWIuiqo6MUogoWtOLrZgVyI_eoE5eIfV-cSKcCsA
        - kind: next
          row_index: 11
          token: BJkQ-oicbpp7M5_2xnwmsc9p0Hey1occfw7fnHV4I-3NKYuz1aJX4tY2Z50A8qvppxNLWgBDIuU7x1AxomxyV-3tZqY-PuxD5ALyG9Z-AuDisaCZrV8pGbQizXaGo4wyrhVctswazt80azCtpSx8jyzfn6PRjljl_Ui4f9qASXEugFKA_-7eSDyscLr4y7FS2MXaYeq_pYZjDFCQWyxcXtTqKOi8cLCkENuxsP_XiKhxYjj7g4etcFzictTZOxojJfH7McAn1nGz1d_f8h2ytZvXWSc
        - kind: start_time bookmark
          row_index: 13
          has_previous: true
          token: BJkQAou8WU9E32h1MHT8DX6b4TPB4Xa8l73xXVfL_37MF0osEqYj7XeOC4oldfNmYvBfrVDYaMpMmRi27CHGkx24Id52HF8CgSQZX8v2-r7C9Ge_ZkdhVpgZp-ynUsm7HLpPX3U6_A0jHhZgxl8E8qIJLeIBw3XU8agDDJ5IMw0Hkb4c0YNXGVy2Zik-8VFIwNBYkRCNYRKYKHfH1AUMJFO7HvzOCsgLrPzZBhybNfUoCNEuwGsWIASfZeFuxcVuHBjVCy3ItLIqsB2H4l-pmU4dQ2Eo2U0NJqPUqMFBYq12lByEhQw9FepybM0rDpYTYoj98Sf9y-1IyPVF6g85Im4O_Bvl4_qHidCPNuYMjG35z0sOMeKmuthmciQPtLCel9H5tQXSgCZgY7n3JPf88aQ
        - kind: start_time previous
          row_index: 9
          has_previous: true
          token: BJkQE5zc_opQKMT5qXRNVuSGoHAOyLloUGeBm4EJzZ8vauUnpNr4OQRAdeOmTiA-HoDla7MQ3P1FOeeb9bpRD4_nkgBEkvcUyAIeSnsH0Swjkxj9FPTWCoYoBtci6_YO_2_zxiay4KVpTUpab0lPtAuqNILLQEJOOZ1ps3VG10iBx0QD8UVIdckIhROOqVueiKkywuoCgv1cTRtYNBi34zFpULzOcZHjHCK24gyyn9cWI2csJxDEa_SD-JnZY1DB
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQNfc0lBiEGjGhd4r50zjPwBs9SnazjZ218h5_zbOTE2NxILm_NMR4VNnSwwMLmrU15WLH2j0P8vlJ54LNOXwY5fWwOQ-T1zKo6dihDyL-SQ76GHmfKjKrg56klkwE1rv-i10CjNNXW4I0m7OhSM9kA-m5PM_EM1F50n5qUAPDcSPv2LhlmH3L6JeM7_9YCbpSWhgZ8VWcAEwzKDHEMnvDKFlp7RQ-zezmXMkUegG3YT2ZgY7g3s8QgvbEaMdv0Yg59GGCizAcKgxnvxMq5BcZ
        - kind: bookmark
          row_index: 5
          token: BJkQ7MF5UCpyt5rKKiMT-dOapDFHNIw5ZRwQ-r7sNZzsT1RYYf8sENvk7C6E6cloPb4N0KAZNbcClIWtslnroZX9-Md0JoMHDszYAlEvinBoVkZZvsw1McvOadSJSLndshtRUNtz6KuJXuXjDuDKIbkNIJG43masCo0BYsv82HQil_OZneqLttiIKLyBto0FmzVnPwnseDMPqgTALq_4QmYqBbMa2K2ob5AYL8I9aqxqTWhqPCxDR20Uz0CXfF5p-nUq8jBNd0fFyRsKc0nvMMSB0f3fB2W2UiFyPCwyIPBEP8R3dkkV7LsxYxO7YQVz-6T0GXclRKjtFxM8gQMESiF1hZOXfraYd4riKhSZO1fvgMoTmK04j0_wbSlzo0ZEuwZSq3D2PF7kf17AkL916llhEHslqLARKICqzqW-0gS8lg
        - kind: next
          row_index: 11
          token: BJkQ9ps84xDAxIr7QkgC9Ltft7oepa_zhFEuRgeoOl-1Whtvh6MeaxY1U67qokBABqLTeKslOeB7l1mcbcxJqZaRZUy8QLaUUi-AuBwMMa2yqeDfT3jbaUZKyYwRoYbrz38tZMqwV-ei9KNa7Nxu6WHi5PdnyNwQ-OOBopvKtrS-wF5TObNU7-LeEVbLabvYfBYrNHxQYhUqzG7N1_7u-rfN5pF4TZYl7RwuTjjHtj3bIbW5gzfsMJ088s0
        - kind: start_time bookmark
          row_index: 1
          has_previous: true
          token: BJkQ1AqSQ7TAq32nhvPdGgu2xD4-jcSyzIqzTp6D-1rXpjiH-pdrjYP33Suy7b-GPFan-e9oAdVih-yCj5bMrTS7rQh1ysf1OXIUW6CPqMK6dFSCnKHCvyfRuVEOEC3tuV-hy8qsbZmIrvuuEdKoV0DWwm1E9qle0mp0AB19peZatQp6_ELV55Rvsz53GDJBLPTWjRt8kovbWwE_gRfx13rMCfA6GAJdCT1772T5zsfJl4CK4h6p1PM5tHyuwNkwY5ooR9Jt6BPHYvc1hV6yYeMDlAetDXTulhON4zEuQUufNd6N2Aqd-pBNtbdSgaodOFT0T3OSZTbCY8h-aZAUKuLKB7AwgbZH-QSNQtojOxLevbks70idZSnj3YaBKlbakwAHg5IQLZR1u_rOTuSKZe6T9ayuPiVhXvqgPXuph0ewTVHk
        - kind: start_time previous
          row_index: 0
          token: BJkQ_4ECqW1Mrt-0zGrVDOucPBRrI4qRz_RSAxHfvJ9J2JyacuEwlAVVJGpNYdhvyT0d-HiMdHzHLYJ35gK-J9t16yzTnQqFF2u6a1Glpsopf1f3I39xnITFv72Pu_LsyledvlZMZlQfLmhbwTPS8w8K8uTrHQfbNKlm4Y6hBKgzQ5Rg38JstYtdv6vswKVGUKjYW9gE6oqCIuLuqx4rwkcAsFUFE9J_RhL6AApa_9U0Zbyf0fTXF5DzjG88sAG9jw
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQXGDyp4dKG8XRQJPVNTmkaXv50qypndF8pM0EBJxWbenVzt2fuqPs27D9YajItXmvcNhFuJXrByTp5yjmM7pX-G7H1JwvnKuxudPj1WAe2nnaCtq_H2c7JhAHA09G9obYs_5AP3pIXd6GT8-3Bi5b79SHmIyCPlz666CUHdaMe6K1
        - kind: bookmark
          row_index: 64
          has_previous: true
          token: BJkQGoFgRpAicH5aOqCT9NYnhxqNXormDJ6ffnEXInJuNNdyXVFxUqv8B67FvYXUZnofipX7nHNrPvNeoJdor_ix2coxSH6VSFK2q0zg2FHmSu3fzZicJAo_gNqzCX1Gml1ukMYlKeLZizK-hdERsnsPHQ2_lKLf-bdjK85mwH30qrul0a3_VGS3NdunujTH2u9pvwkik5sAoBpdFV4Ox3D8re5gL6VCKibXtWGUidGfgGOvAsJOhjHJPOK_OKgMUgSQAQ
        - kind: previous
          row_index: 60
          has_previous: true
          token: BJkQu86ULFF72FKHwkYF07KnJmwkUyEPg6xDo1XUYe3BfPzde7nLYrfRyl7CUZ7n2Z57x25YgHmkANS5r-aSrJldBnP7uWn5k8aYE2HdRMcJSe82_d2i4IAILfAsOE9P7vhErT2q8HTR1937Zdu2VladKkcikCEVvaTG
        - kind: next
          row_index: 134
          has_previous: true
          token: BJkQbin9SVgaJcmbH6NKTgX6_feaEwqRixPp06Dv9KMDGrS6f50R7BT6AVYMxMpAgrfytwfUnYKsdSWnQkQitHg6xYoGc5_y9gx4Q0u8T4habQdhtonxlOrFquax9frjteHWDxawpQCfzI9qdgOdR6H7rpqo2J60cDvp5nXB8nlJ
        - kind: start_time bookmark
          row_index: 46
          has_previous: true
          token: BJkQjToUPNNGcvAHtrYZN61e4dflESXPm3wxK-RQ6Qdy73PUqtJ8FQLsy0d5J05FD6UxcoNeaFup5a4PBjw4TLNqtc0ZMLeYlbg7PpzxQxgecLLNy6P4wa2rQfH0XOfd9yz3Z1up6VeyRLm0vVoCxUn7FyMMlPAGpTq2V5XULO8iiT_exsAP80k2cw55xquaFbTB66qeweVC_hCvQeH62rYaPZrcNYE_YI03uYRapFLn4WuJ92jw9Eh9PuvD0kle6HUm-g
        - kind: start_time previous
          row_index: 42
          has_previous: true
          token: BJkQpU1bZdL8_mV2kglmd05k5PR0rewhi2T__K4wBjDQv0QiKigxwICHerjJWp28sfNtb6S5EpaGl0bixCuMUQAqW-yXcphF_EuN-6XT9LOjH9gsiHFqmveHCYWwTMFdfBgkLkHxtITg-sdpGaL7_d_vIKCObsXCMrC3aQI
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnz3cUXJ4sXqfyJm0tzOZCcWACewoQDj3Pu6Nb5-6FSCXGoD6j7W3xXKmdcc7TcScwYqAF_0JwZlc81cjnCG7kJB_SoJtCkPPQuXJQm1OSwB0QXPele2GyC4N_Z5a85ayJxtff32Qblfy17xzJk4YhIpKVJ2HnJchSATFcHSdXlVAlZ1zUVgumRIqxxRbMcPw1vuZxgecwaLryBmX8Bxh9IQrR5_gGUU2KvwiVHm6Y4ISxH7HfmTR6ABLwmGC3EbNGhBDYIsWlECU0nPcgDAnnuHyIjsuaAPbhRnS-zI0RuBM-mU-ADuWR530ia6k1MVag2ybiekx90p_9k5X9qypxZEFHpcs3WYn7Dj1x-7Iy5eVnwUcNwFSkltBiDa4GOyRj6pbL_A33zXgoN3i97U_EkTxCoid4aTNwFfJxzENuFlO--DdZMR3Kpi-7RiDEwsCgoHUZqRHYQTVyaJR7MVVSqAIptFYndlccp3HCPlfkJ89e30DJFtfB9UTIn9b7eHCXu0pQj5jLAALlLZenI16p2JYYO8S3uil4pjnCMV3BFAMJZWJ_Idv746W2CiwZ_-5lFdenJRqoK7TNRjsYtO5rOhaWLx9X5NdS2mGO9oGJ947UzpTwFItKlhW9yb3pewN78qyTSeJxvi2hzZ8PQxtPsw7d3EQrkckx-IoqKOECmS8r8Bh1z4EIhF7ewC3FCwDX9fX4mD5TcWyIxAj_gqD7mBAPDvZKPRXm3xL1KdKGFmLgibO-BplH3cNt34zIM3PZ7Blx1SiB_xSwzXTfzXzHwgNu4Cu-8wrbU5t3EgsA7oNpgznzinlRUog37fO0QNXmEhG--kZB4o2T0K9xCNQSsXbhk8ee7yqqGKIapk64wuypQfVKw3MqY2MB2uv3u_RzdZgeJQlHoFNZHOtewcxHgL_RLH1H76kxY27oL_4njaYLoKLrcGF0fzmC8ycM1V66iSdvfq4FG0UlVOswIU8cS0ImGBMNCo0xb8NRCEosq6FGdrtK0ccvX2oYxXhSf_kxieLvMkNKbs1
      tokens:
        - kind: next
          row_index: 4
          token: BJkQDPLFTFK5cOAqjwDz6KI5mizZGGge775FxgT0S9T7tnk3QQerwH-BjfecT-I7Hgsvt9_aHGGteoXEqpklfXg79G0-Krv-18NRU2vqs3DnRC7_8Eg0BWHZOk4Jq_dOnQGE9PLDT7sE52qwhaKZeFLZf2LMOVpwkBpboAnqnj_fSDNPadiRL-U_y6TLl8t5ZHn4M9hIKiSslKie_9pqekWSdqBlgmbz84IPzXq9eUpiKZ7XrD9539YynlW0NERj
        - kind: bookmark
          row_index: 210
          token: BJkQD2GcDL7F9ewkUlGHK0_Yas7CSNMzOBGNdse5uErtF_Y8Jk5bMGT2_kE7d19gy4kExp7Oxiyk8ytsdYjQLY9DOyy7BZJN0M96GmeDAHyNrGTjUi6KpVjoGELTXtOzctLMnlW5CoucUJ3nk6_RKOsd1eA-w4gpeAL0ezKMns2be1SMNlQI8Mae-FNnHh6SObEr3zXCoIc4e5bYTKH0GkzR0f7apJqmQjYFV9oPZuF8g8Yj9EL-JmEScj1BMGXMCfTlDFiTXUf0rSWCxw7rctBVVPb2etv2Y0Jxuf_iid6qoBOgAxhkz7fE5Tw1yNHmdl1DixLsfEL9wk2VVOXFqIw767LrRJdvKR5cXnVjHTtGfNwMPTXDL90JvJEKdV1tcaj3V278aXaVz3TCZxQGSO32JW70A17S6E2MlR86Knla-bV8a_XdU_5p
        - kind: next
          row_index: 439
          token: BJkQQDt_gRpto0VYveI-5co7i2ou7Rsl9EcHON3RkgoJfj5j3lVboI2o4u2dwx-72kfjuOw-r0ELpgOwy2vR0G9y0NaJneEWAHzO46L1i114lqtsD6yLvUUNAoJH0e8gGs3f40fPQcwPQ88Ll3A1l4kfZ3le4qbnrE0NKEL51LZvC1vRiUGAHsBD3OYR8VRIBUBvU_tmcTDv-wY1h_UqtxVJYJwmRgUIvjTS90YPDy-vioMF3cdTvuoipXiMPsm5xOw06iobqQa3yM0tkhlK9KqodKJG1bjfldY5s__8Rs_ldiYBqSxmP1yb1d246zRC232IKREWWEsmWpR1ZTtA5A
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQpBQUbtBW058ptRyg0pL-4Gk1MgyqcUUWRnqUwoXd2Ul3j_9B90qe8KUpCOZVDrMtGN2jUX8HENxszynHzKSLkBbsod5h_BRVRt0ANEW12QAtYkubS0u6dxQuPlu8xeV_N8HhvZ6dxHkQszZoIItVb66zmlwkl6z0Nftowyd3T3DGtoRFZDBTj9RKUBUGls1dtQcrZEJic8qQnEnooXBj_4UP-7yQQExOPT8Pd4s5sla4wAKD5UNv8kqsfkH5ZixfLwHvPA
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BJkQDubdIkJAoCLyqkLsnw86oNIP63qz7UUuoy4Cby94O3XjremgGK-RhjHLPjkwhTh18TiwjjNSHVVfqhcY9zPom07oSsLkBLJ_zGIZW0cwUgapFzI8csRh-U-bMyz_bVnVGMqNfQVBsf56Kj8CCIrfkIRq5yCO7GkYTMThA_tw3yQah5aB_fVEJZXLSXGRkWJER0r22sKWm0KhvoOE8mYW4k4mOM_6k4pXw8Y85KLiu1rE-8Z6K9Ig8G29wAYj5btuiKGG9ZF2cJmrlMn8oylG14MpXZG9f0qvC_of8EbDhUHYPVTGYETPfyekBRmYt3S-mmavt_hxiIACVzgNy5cX9KL0tCuYLoq9HP_vdD9am5_infZCusOXdT67hsbxR_YGXXAiH0fHu-dFAERS6AndtxX5new
        - kind: previous
          row_index: 206
          has_previous: true
          token: BJkQJk9tUBNSIqhBd_aRik9f0aLr7DDR8qFoFB6TTLLvX7iItKzYP8ewxZ1KA4frTidi52IiyCQ-OFpH6VpmVkicComI5qPxCgdIjQFtuHNgsgh6aK-f_vVJBrUEGIPUFKzZYNo_wIsEyuHBa_rKxP4TlaZzWWduP6U3GfEvZs8wJkM4zALCmLmvwBX6xUyHJRvJAZ_cXLEUo6d1zNfB9MTFBxSAyVQ_u-bpd9SjNU8uHMug1UUks6fkGC2jW5w
        - kind: next
          row_index: 439
          has_previous: true
          token: BJkQRLmePeMlDN9AgJizE2FZ-RQNhyqEqAdjjD3xzvHaLspuDwtjB5Wjeq_XK5eUxxeT6RIteANJgDE5vmIYXDchGViNqUFhDYIZnT1xhLkUzaUqj5sepBcDYj18BGEzeB_lsq8XX4ngRWMKgWp-0FQ9XASFtKtIZaC_gsHnaIYKuNXS4o7cJhLW1KNv-GLOR68vPGO03CbuvtxjZ9Kr_msRoaC_S7LBtSdrjQ1C2WVOiT48aelYBxqY8n40rO7TGjd0GboMmfj29Qv1PIpJmngr8zrZ2iHzhmJ3iKbSSU8TDTF8cBtZqHicdvmR44ftG9StdthV31yzyoflRhuK-q5FeBnm
        - kind: start_time bookmark
          row_index: 354
          has_previous: true
          token: BJkQ52hJj1Bap6X-DuMM5VwsPpihYA457LSe9gJGoiibQqBP3fAmF1nyRLOplXom-3OJPwm72Q_bz8Dlh7sdGmb9pHIjmZi4RKEr4aizWkKP22SUw9XiAJq6ejFGjcOHcvt969RiRK4s_Z45UoaDdCUt0eq75Rva1B6iyrA8b1qRQewAt3YffHKnovYh0m0T7oQ1gISKYv23-AqW2M-eSP8MPzFD_aDbxFPuNlN4YuUtNMvDE3jhekQ1ZJw00Ql2rUqshqJU8hqd8EGXv6BvwHKSe4WepeEykhrcb2NIrpmTO1o2Gt6v5dzjvy9LGYHV2cNycYU0k2gI9pDpwulyrvyGhIDINO7TnE813t3VJOpvSMlu7-IT27XfrpKfG2Kpi4PO7XUqBATDEQ8SuA
        - kind: start_time previous
          row_index: 350
          has_previous: true
          token: BJkQi5hhTzX7p8JPSocRPufZw4oSYQ-Eaoaeo1h-zcs6gKH2yagWIr3H_4ctlrszFq69GIi4OSk9uuTmMVcXgRch0qSs9TRcDEDup0s6BW-wCEyIxZgdY3YuOOGdETlWB_uEMkOjpIRPd89_u-93640_3c_d-I3cYmm4OnXJ2TFlIjBCDCCa6xcY64X1Ez3r2jW9Z6Kf6AerO_1KHP9EheGKdBd6n2Fraf_tWYxSxux83wO7gZTkZFHpHe6zCywkxQ
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQ2nMiLPAKJhUI0FoZAFblq7RrpxrW7eqonT9rYWvca_8Ce6MAQeSFNimWcpyjkgwzZ_JpxrCRWsJYRI1MnAq_RXiwtsNR8eTyhScWmoj9g8C1IzkSuWBJjNPp1T-4VTYgnslf8mslMP3DlUEtaUe4qWiziyggeJ2eggLnNcO9vY6gq6ilHDRG4-Tdev6PpKJyRmiEcvXMPLxLUTOXfc2HA7bJwPquuSroJt0fEJP73Y-UGgbcEop4MZolRj7vpw6wcg
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BJkQn622kcrEfY7xI3dt-iWZRaacal2B2W_fS9M7qvFwA-pwq9XD20aKEts_57nK7vB3b3vMEwk60T2GNSYcKmAFOF0N7tX-tapa8bUh0e_iDx3M6H23swqBa4UyzW7eu9IZAmK9sWBtWR_pPHZ1mis7lHsG8XQlzbszLJvjT-07wYlheUFfn1Wd70gPDoocSp7TvSfMbxiVZlPH6tusJee5pctz-ANICQAiq_r7whOXETvqFkhy4FmROkdOck795IOmrgnXD-xz4VfhxeorYYfPY9EeXMI5cBSyuo4DYRuI6rdj4A69Qd_w3eTJSN1H9tEkexqY3KTRezwmjj8A_Ao5torwNO3uMBLB4J9VQ7dSXc9dsYvbVgzHsGL35naDGmm-V93fU4a3n8WIxCDLLrCKip3JRgLLVaO1qO2zZsmXqu3zMA_v7bQMXwXt
        - kind: previous
          row_index: 206
          has_previous: true
          token: BJkQi38NKQA990SOaxdr5qXcF7IP5i7NCzdhF7JR9IQCMQjC5bqxlYhuYHksoiIqT2dpxytNRu74l7_sBlQ0mE8dy-qUGvO77cQ_6j2qcAYopzCKx5CYZPK-_A8K8s3UDzveaAXd4oelbLL5i8LhlEVFCiTzvuggduN_qzXbyRfJ1V9TVmm_n3MAoSk4-ndsQSIyk84mdo5Fga0hUH-vi3HRO-tFBACjQ5be3HssxIOsOVCwH-iOxIfPAcRSNLI
        - kind: next
          row_index: 439
          has_previous: true
          token: BJkQwv7J3w5R2i6VtClfClClb0tSKZE0YU3FUAIteVMuPR22TYJUZmj-0RAJyQCbaaAEOEHAA3KewMC6mUAESNlqDKc6LCgJsMlombr_YNRltrzyUaoCOovkdohnDsmh1ehb_IY4e7CeVrcxnd4AwNg8xUkdGpAirDQfHE_acHhD3SBK0bvJztNQMp_7t9hmMOKvJfYuGymQjTDLgGvhDKmQ3U_vLrzPEoBdeQxG3xT5zNghde_IhdPPEw7qKZ_P
        - kind: start_time bookmark
          row_index: 173
          has_previous: true
          token: BJkQUmEX5adN1pPk-BTNe5CH_Hip54LjZMZtw9GjGlNNcUXGRmIl0v4JmX0V-jDUTzetvVVr94ZsHyVuG3ieQleD85MwQOjO8xxDAxTP4sajRRm4JM1BZ0WFUygwIwuks3mTcasRX6bM0y1R0tGEjzSrZi70eXO9N85j5sldwYogYEyMvZRI6K5wHlkdqf9Fxjc5bO78fFp72bxnMYuivzfjaRLNPVPlO4UDEpXlPT-gglypTW6k39quHtap-0pHCoXoHtFWdrOCcrlHZ7APm3oYtWvFaRh-Vz5ODs4-q2OOvqyrp2qV_FGaRr4Kyg0qIy3oN5Mz6gYgZLUt3OcrKFXi2bW53DxJbHdjB66pCcV4F_bTvf9kQ7WMQqs6V_BDHW2V_uwfD1tEeOoL6fw
        - kind: start_time previous
          row_index: 169
          has_previous: true
          token: BJkQdHwh0-PyaKO6PVTYctU3_yEhPHXU-DWO7yR6MkJ29RQY720QXVUWGJSw1DJzUC7sMW8iqEOmV9EG8b7vBfuBXRu79bPiRwdTCW5cfeHGvJ2l4AwOIsapnE-Ql8ik-iYnFgZbh0zvxtpSsE2b4UxlrUZ_xg4D6O4fSx4nH7llgAVUoQPcV-axKFDW7S3H4dq4hOPbGOWGwIx5Mfi7yRLTC6jrBAHW2Rpx93CkrE_SjulRRJ-zlTUwAT9Qkqg
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: BJkQTVcXxc09cN9vOxjajdKVCkXZmSLS5_8GCV6NLxlKY0pzT77Y6OsL2szwIygy49D_My-9FNxHUHxvX6_dvpsxbMwRh-1h8G7NncYRdyeCRwwvoWXNWrlL0ZmOTn_gbpda7KV0frJPidh_gg
        - kind: bookmark
          row_index: 56
          token: BJkQG5HFR8mGT2_B38xb1Fxk_3UOoyuMa9qF_h6pzqRHrS9aeg6iKjwfPNrSv4R05vHIECBCXEKSjBnPzB8pIuYyMfcOFjI_v2SMNLFZpl6oID_MUyTC8GuW8AfQqkUFIy0mx0VcZc6XpeDd2yoqy6m-VbTJCPtDEz-NxUWRdbzx-5Z01dFet6zYnuanQ58oitJFADiHr1eRNRlzs0XjjFWx0o0D7FDZ
        - kind: next
          row_index: 118
          token: BJkQbn8eVoinqohvxqhEXInnhxES2hmxMyiWaLrXYGeDmhH6NysOpNsOK65yw5E4zBx9ZpjdaouiDQ1cfOdEteP5-YKNGwaxnKJQlgksSQIk5Jkz_Y9xiXIBUn4bO2TBM1-qibevXVGiRo1rlZ3zdXWARYQfzFqRMaA1oyI0QiiI4Pjqo3naxje0iDBKgJDXXArNuY-cZd_02Jd3d-5Gxpn6g_Zc
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0zVxEgmTLFvgvshbXKfXwa-CzYhHR5wkdFSixy3WPGo3gj7OcobLe3rAA776fagZbQutdJkThCzKpKWnYOaUqJDjd1V_ffmMPu5mswL2RnJV6tRwaffcc4NAcwY-hVJH_nPj-jRMWblBJ2t4khi33iB8o9quzqCUcl7WORycAdQPO4hvWUAs0w44iI9DaQbfSno8VCY3W5lQreGfXhlwifO-nvcp735brTPEVIyWc77Izn_nIgECXgHvn_oJL1SgwKAjTsUDJ7EzzE9GAfO6gwCBEhuEJYoV4spJcauh7_73fyEmu5-6BXW_Ia2YFctexBAQ46YDkiivB1-205MrbIaBE3HhJwiNj0D381Bhi5e8TYJuMAeb83VhZh70-hJD_x-9beH5sd9jiNM0rR0xxdBiXOSQkRs_iqD-Az9DljMY-fU-WqaqrE9veIp3ytAKiTJYPWstsPpJZ4ZOJaN8WxcB-pl2a2h7-eHTY4zGI913cfvvZBKRXKMIn7mm3J7gvbm4JwzcFfDGhbjr8eV9mDbxLbRmJ3DWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVEaVTC1viVhsaiRiB4WjiKwX2iJY_3d6oH9mNZHgev5sdYSUrc-HYZAk0GBJ9G28b7vFCzqh5QMbLvs-QxwnfeQmUcsOIRCSK_cwWlLDiMcAQkNnDErW5_ztkLjwsK4c1B5J5bezhFrLLpgQjF94FOF_XpUAf4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: BJkQ0Fd0SFAKi-KGf3s0xpJNXRDQitDORGO30IgJCb8CEeFAof-oWYlV7Y_iVoidKfZii9fpjZiwLHQRb98j2-7FzvoLloMwYHh58XtzlbzAVYcH4YDrYM_n0ax3slcrbtNDSXCvzFUZ4OaAX5mrUM2nhs-PP99_ns3z-a8KyLmTNzBvW6J0FcSJ2U6JWbCPUcGDeuDyij5V28yRT4RsmKLEl8LTQ2Um_PBj8QUyMFeRYAp9bKXQIb5HaC5vOkYfWHnPY2MiIw85snU
        - kind: bookmark
          row_index: 150
          token: BJkQCEzWAp-Z6Cs7tjsFNf0HvTy95nsNZu3pRPWM8vAG403xctfsd0YjcQQ346WeKHLYpYso7831rAQ_7Sc1ouZiFUl0rlyLoW6MWZ_hXfBN_GfBrBVAxqUCFTQ0aURevt8cNBhlTuung3kkahPXhnZYpMMruvoZEA-5htedandOqxlPulZ8UaruBKfXTuNzWdPv0GmDD6Nk_WHMWyyQKNWBjvklzwc3QOS9225lCvIZtFR3ErYlpV5RC4N_Tydt4-geY_V8dgSKZUyGPPvCTis6p6_qGqUZ7FgqpcDEYmBPfLPJ95xCMtnll2tm6Z8x3a19SWtQgOJ3XX3nIcSuuyuT8u7MBbQPwa06ho-Km2wM
        - kind: next
          row_index: 313
          token: BJkQryC9NQ4ufGHoV_BM_n1km56H-rtxhhOLbI8Y0XnEw4kB6yggGw3rxr2BguVDJeFAIs173_BMYd7I7W0e_flfea7FeUquImKSGbbvexAhpxpYGUhLfEj2HxMNOdCsWRBtCJG9jDtd26XRRipbua3qrUClL5HOWFeeM4of_vZxS8-aLTJjsF9Cv-KubchefTlK996jIZPavD-77Z3ye1wRZmrlQnzxQSjxeY1fGrK5Xd8LrE6oElmQxmGeFSH4kciZlinF8FhuwTfU8YO7L3Y-yAIVZCPfQ7HFr9GWwy6EzZKAz8TYT4NNIEzX7y2__Ko1FtqsmayVOlkIdUXp71CAlJqZc12FNuQpZQ
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQSl-ZMPrXrVApV-sOC92boRUQZ2bC9MSbFVUZVIEhe7Gw_AFReCL2xeNUrlGrDdibelWixTM2GoFeg1A4myFT0_iZUNZGO8pauEodMCud8NUiFbmQ_HtefLUPDpcPd865oEjd14yhWwhdH3Ddzn3wGDeuZ6KKDdL7SoPQ7IHdWhxjSTcYnOKCjKOlxyWXTMXGjCBy9I-OYoQ1M899oPtV5GLSugYCjM91E3sr1ZEfHXv8OEF-G5TX98h1_LCj2pejwDINHbZLd7Qh4xmtvKdGVw
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BJkQ5_C-c-qq_3QycxkD8B0_bzW697wH_USUzbsQ7eEZITYJ4pHparMAT_XC3XM5w6DmU3GgMkNbiVR4qlD2pzGyKEgj1PnPrnmNRanDViX85FBLxY6zI3RCrAGLV2CQHv6GzgX1sgjMP_o-rPzer_piWor-8H3-9_PwJUstCB6DWqP7ucTxHpER7UmzrfDPHrOz42nlOCeoEeknETopvD404Ls9gnr5aUizjXpAa795KQsfMd7TVMZUYRC8zfxHoO1FJR5qd1x95JhjseMvSlLt1zoZeB0nTu50AEG1vEQDV_quAf9wnF4OtGSQv4rCYaxrEM7BsPSttVbnFTqqeF0FRhiip5A63FCfNpLa-EHfl6rnnHxZ5xVOEIZR9Zak5es-YrZWCBb9K7_5xincGRCfVvf-BOTtPFB2
        - kind: previous
          row_index: 146
          has_previous: true
          token: BJkQGwvS5wirntK-McCyHOJ7fjJ0A84UmjgBE7ma9a57ViWtC86Mv3eCZoJWrCxUea_yU5_EBzx0QdrU9IUzwMi4-Jj34RAHrD2VEU-mj8LmhEc9kZVFsu2TPAR2MBK8MqDKj8r8gKGCS5mP57zdtpwHAheCzyinWe7z81h64B7g5pZfFx1ILqoDwkYFz2o-NICXrXx4ykDjfVW6EqP71WMla0QgYkbjOLkO-hQO6iM9dsmlU3iI6PBZt5e-6OH18jHVM1okzsqA1g
        - kind: next
          row_index: 313
          has_previous: true
          token: BJkQdvCVJrYFFQYx_gpaUVom7Mj-njYD9-lqSHrXO_lfpam0v1iedJJwHYQwFXc8vLtFxuN6fw09M3sVJq5unsSQBRbGyR6_oKFOeAEfnLLew9ct6_6TdT8DCZOYMXXoMv8YKK2fWZXLGSUYINLs2MHVeHzsLWcXaqoklqWxmjqYEGTrtOMLCLg8YWNMA6wODcC-VFJLgxLYsk12jT2_iIWQl_hs39hyX9SUrDqmsAVbQh-08A7BUYe7jJ1wmjM6cYy89fGAphqePIU7sAFSXEPHXaweyWtjmhY1c4sw9AKQ7REToe7oLmFcWYKVt0KCjd1bbF7dyIE9kfHQIf4
        - kind: start_time bookmark
          row_index: 253
          has_previous: true
          token: BJkQYNRHETu3QK2_UVXs4tCf-fKbYfeMlrY22bX2pW-aW2ZH79NAR8a0QHX9zgPF-sYotsuKc-cCAp9C02j8-___Anoz0MjcKxGhgRPY6swKIDcHNaqKJhptM73Ck8hbcZWx8cXj135N4hfIXoxF6tAIcQZElMSwWQ45odKAd6GYmN3vm7ncaux4vQnZmjwKNxWyuwq5337l4pi1CQ4DiiyzdBLPRwYTaXqjGPls4mnBq2jg5S6a8IAxlAlFEuCDXpTVpbrl3UulcqIKBqlyqt_1fA-9vWp5qQsXDouVIeevHqcV_x30rv-Vcur1-IDO9bmNoGhdU3hNpmzALGokG0nk12t7Ns6aVorQaSbmh1Co1QKJz5WZ-RBE8PXvZTMkYwHaad75rdmP1ddDIcZvAX-WFKuqzuZ9WsdxBAw
        - kind: start_time previous
          row_index: 249
          has_previous: true
          token: BJkQ-e8MoBx6Dciti9uuGJqxcH8Du182VKOSVyGpvof5eItJhv5sxFHCpFRpWvy4T4MQ7xiHrkRVkC3MmEUszpP-uk6dYz3VLSy2VCYKG1WlK4cMoxNIsK6jEFyVtPRQ7xRLr4IKSvMaGEWoS9DaOon8L5oDqZs3PJcxG6iFCmUffvm5uixBla-o4cNpGp1u6dEzJ_zR1fVikaJnVRKfy88-8hGz_CF7GBtwIhBMp6p4xYP0_I3vVro4yVZi_xfNbXhPy4Suv4oioVMU
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQBaYe0A18axBicPuDHRSdYIIztSEmFyAz-uvcnWewpWvgjqAexFoyIcCn1jGVRNLkf2xp_68okxudmo7Y6BqQ47-bTMFl2eXGrQvOIocFLagi1vFiDMBGMhiuFVcUbAS2TmVfizcA-vV1p-sOksEkI_s_ZIoxDT6veBQBYE_9r-UESts4MvP3ZGDysXFhES3UkMhnC_o8rH7O5JY2nXKaT-jzVSCfNfxCoxdXzGZsuEQGl5x4TYNk08z3_cHPwKobG78VkDmoqwypNx2k
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BJkQQiEbxEveHicPGIF0SgRzLF-lQIjedHMvKhXGEy6-K1rOMqUs_OK4xcxlFNzKrK9diRQbhhBnJ6h6B5hmB20OWbqLzVcybgQ37MaBmGYo0C3593DQRB8urHckZO_4XqMnGsdSuIuwpq45BoMCUhFpKqPlMLBNUY70rq-NYXD0csy_gQSUcNv9vkq29Wc1CIekyyEqnAkYHjWpK-7DT6PAEANmdgcBV5bi7IibycfWnkNrj_LuiNM4yS3XufRnp77-E25_kEeatFYIdaTZaHqXIVwXV8KRkUD-fh8cA_jKwQeh_vN_b-kQF8czf534I-R_Si4qVL51JARZU0a7CwkvYU39qONsN_h14EDlTrDMXtoW9LnHf-DsM4ZV0KtE6uLVQ_4iGQhEPjU8a9bjOsB7bw-q5N5SVnR1YSSCnt8I6_quZ0fK9C9V-GmjYSq0YLHLICyhjZrGqHgnnK-WdkWQiaH5UG6yWOSY-yql8A
        - kind: previous
          row_index: 146
          has_previous: true
          token: BJkQVcdTGeXDCusprLXNpUgObVKid2eMg-ok5dggpoq2BtsfiV8Tn6PehkyvHPdqljtwhM6rTjp1v4JXF2QFCxsAfN2Gy1TGwtNURjqmuqQvaGcm6TPAZkuxqfqWh_tGOcAezurXUUZtDUaevTs7yvKPlMGBmpQFMXaHeMjMDeqo9HViz3n1dLQnw317hxmaljf_K1hDsPAwcsJH8T5EKpyOlxMKUCdAN0WG1-ZS8Rz54WFGHgd0SpU_-IyoqAdeRec7Z5n0tNqmpACaa5Q
        - kind: next
          row_index: 313
          has_previous: true
          token: BJkQ065jNhlkeIxK3mVBA2I09j1gEGzNKhYqjUrxTlR-RIHMU-6Z9qJ-MmuJvCBwawILhCbYagTIe7cQYRxYF7co3aWU14Sq4TdzzfSiPyyoDBavHdbwspSl5PMTJVnxLl-auPmuTE2SUGzPSKiicaMBNj9_vTgw0P0OMnzhkZyZ9Fb2ezmWeK0_rm6_Ayaj8CIlhrmgxNvNdMTWIWt1jDD680zK633ol1zUXse1rxfSQhTv_R31DsTsYnTZV0yBHaPiLIlgTpUifhk
        - kind: start_time bookmark
          row_index: 123
          has_previous: true
          token: BJkQwyLtQ9jfxLRMfl57dVCwP33FwtRTM5rt_4XJxUPOwvHCQMjgGAYZVgHOjQHKSd0uYAKFNzIqFd_wFKfU8oPdm9K9dO5MbSA25a_QdWGLiMrVQbs6r81-KQPdfhGeaGvfAAbrs4Nilfwox2uM3K9fftNFAzp-JpNoohK_P6EYji04Vw5Na2l_ZCHCOYhVvyQNhWd3Gqg1_Wsdlvj5HyA_zhgJ5WkUgqgyE6jQS989HX_9aFf8Lz_9PAbsTEnbvhMkrGCdkGcrAj8doSb1FSsBwwi_Eu90F_ZZuJf4I_cCwy_ANJ2udEpJFD7BAuO3Wl56nC1xnqZA4Rznk5YaQKw_HAGwtKqmYDjfeY86hvLdqCx81Fe0YvuJ0o-Re7iujvwq2nNKV_LBi-Jm6y0JoaMTd5o0nQIF
        - kind: start_time previous
          row_index: 119
          has_previous: true
          token: BJkQUoipmyzzzQmKg_oykwmrbogvP7jfVdiwcl7u2SWGuXzP5Cacr7WOjVcBg43gAGiTOq9299VaG2DJSimNLQ5JZv1kbQCj6LbFzTmHhZ1wEq2wGrczIggJEYIUeDvmfjnbVAdfMBBSaJJ4y5QZLmJ02bSm-u-XzJpGxmY3hmDTXzKmplglcj8u9vAXHdwt1iBNfff0KQPxltLRI2QnJvsmsw8kIERWBFYE9ZSXWeY6yib1ZvS6r7lDGrfYl28X9BwaWg313tQHXA
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQ437u2f8yXvhItyXJMjgvDtuPuM7Y9f2EQuPT3jbWYVVIQwGk66tfpvMEiQELPkD4M-9wYLZB9nJCgMV8TwFAtA-BRj0jCYC9sjUpe9AhrOlSJQVUBephN4nl7AeKIaX74zZjSK9KlxRCTaTya0obCHC1LBf34-32gN7jkYM
        - kind: bookmark
          row_index: 4
          has_previous: true
          token: BJkQy9cs_mEalr-14DrIMbW2oqcXdXWN6nGQk7sf1agoDwastFZsgdBiq9-xwIjcxMFHY9JPGZPUE9SkXUw-z0wNKtx8Xq7NtmdwaiY9k8usfCUEsSt_-xDV2w2sIjRMVo0TyMfv-J-lnJhPamCWuT-4a3x7OrT5qdp34RtiphN_Ueo1_zNGkCeazzmjH8jzmi1Ei7Qd-jfVKJgNH_LAAaQw2ca-QHCqqdrW-0xqudoSnGqP3NidPxYGtB0yc9Bug6o45bzoL2IKK3Cb_UwaXS1qxV97MlQTTEI
        - kind: previous
          row_index: 0
          token: BJkQf1msWmV5DBrSaKp89a-Z_13lcLyoit1mj1wYsX8ax1f8SWZQ5qaOuaUfwwKJSsoS_jc4oqLR_r2-dkAMTMy-wdCga-qQFAQkFVgQylfntD6ICgBP6fX6utKXJpZ3P5_BfrceX2I1zeT8dHe18kDOnyCi6sp6eIe_UTI
        - kind: next
          row_index: 10
          has_previous: true
          token: BJkQrx-SrAL_4QC98jJP9-23ZrLSqWPSo52Gh5ERvelCKKHSup2HTTrxFwKcxRvLmpRSdGuH5CuR70dOsUiQiNp4KvV7TsjCgoxU7pELDJILgfxeJD_m9-m_q4cc47r9cYnNuDPu1BS6ytjf0fJEawrS6nyhno3omwj6hbv2r4M
        - kind: start_time bookmark
          row_index: 12
          has_previous: true
          token: BJkQ690CjsSxUDHvqhbz_ygaZxYvYbILZDTgtZWQGmV8wSCBobrqWb0aCtOG57JWKq4T4EtvAGgmFgjJypOUA0SFcwEBWfvWrm0Jyhtk9z2TxfA59vgXNX26PMbhDKNtnGh12-LeqNkmAJZJYH7gUVm2J59fSPdb15zSIxgapajAYxpdcB7JC8ayw0FNUJkYbmUkB2ot2837CVQklac5wI71ZQj8VwOLB2DLA8iyxJOVLCqGkQ
        - kind: start_time previous
          row_index: 8
          has_previous: true
          token: BJkQxIt4R53iBxGDkabBdohUEGXhi3IMGG6KS7Aj7fkJk2uu2JqSt9JgRfuaUZGXaALHH5nrrwD-7sMSTp_0YsRmVMyJEDrP4Rt4BxMmXLT7fQqi-dHDPmOI9HoelUgMHfITKBidBKfLmbAMJcCZ8D-yp0COReJpfs-JrQ
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThW22bpUvywCCl0NBMQYWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          token: BJkQ8_WfoWJHBPqXGu1TZiRj-p-jS7fy3G8JNTSYu7I5ipFOM6hzorq34imeUnYQ_EGDxLldzB7xBxZGhN1b0EWkQfJAK0i9pogKKpx3h3HpOSRk9VWowsNHmKODONgOxeDC4MoMFCNJBM8TvCC3tshewbhYChzNyL6nauUH4hj7xFRF42WLD_zJqboeb33y4o8BIaQMk7sIY0WBiFG0w0gJF9QqLXuhHEf1CLN768YfVxeoUh32RHcII6P_Rp3kXEoslRlp6t_LIz04gEBwFw
        - kind: bookmark
          row_index: 7
          token: BJkQy3AhGhuJIGJctODnknmZrvWjkca-18ZP3Oh-N7fl6z35DN-u3FPGEV-uEqjSurXZ0CU-mZ8ICOa_SH6eA0mLojNM6q1tExsPL0hKTk6zI-LCzBIb39UugZeu9qCdGQ1qs-wBdSKRjiy1FuGRkAx0mY13Pobe2omHTBQ2hT0fSVeq-ivA1q_0LziOD--mr9ek-5X_7Ihma6ONwF_VjZqtUjZUYyQwEs62P-nuz27iFTQ80hOwk8kxF4VXN9P4Fe_u2WNFXTiOMyBtx7RxT-pyPd0eCWQ-0yn7vnc6HYz8COdVkLgJVLUBoCRqzEVzvNMWYm5P7RhqEgxwDdX9eNUbWo0C5_CGzZBHFDBLuyOkh5VFAUkn6DWl3h0GxUHA4K208PFSqCDwGSrT83UKp4_pLltmqZbN29mJFxgM6d0
        - kind: next
          row_index: 15
          token: BJkQpNX4SxedYUwa6ACwAuxhUM-XMPk4lxz3jyzJqxHNDek6sscWfXVzuKmuEoC8DLxwm2Jde7pODQdVR8eI_Wz3z7qpgz6lKx98c0iiOAIJ0FDmhDY3-id-07L1vM5lD6t1bV_VC2jsCqQCK8eP7h-rT9d4XlL9TTuQ6NrRjYXcFI3RyUtBQm0FYCvzH-ZY6c0b1J7MrfO10XO1hY-TH8Y4SVwU5vVPSVRPgYa-t92iALHQHcRCeZfmCWSz8POI
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQwmFnu0heIwN2US7_yl_wnqGjMlehzNVHCPp-EK5MNQmvkM8OPAXLxg8CNQw7dVXE4UDnOx6UUeWvoPWnY7Iem75Rbnu7MlQPIjENvPwJIkx1LsV0gOFiKHydySV6Muu_3Q_HSmK0Av0RlmBKwVhQV2VlrlERH_jNDN5vlps96AUu2nHp-VYSbd-uwxzhbZZTPyeeIX1khW5U7EtBjbHair4zMctXHNBk8Dc1K4LdvK1Ot6qbIfYGWUqPTmWE3kiQMCkyzjmrSMvohRtSdlzsWtKRD1Gow2GI
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BJkQQsWsQifjtGg6HwZUT2Whg_9nB-WfpdFvtBm4JRDdHkbXcTD9ktYH6I_Uq9bK3_yAv24DXc4GXALi-2GJYG444hnX0A6pbmXFy2tbi7ejZPOd6N_NmiVSkDGWLa0axIk52WNImwCglm0FIkBQj_wPGxgYB-pI4-44YTXJNI5LEce8cDjj3oGnoVGqSrtxXzpcfiSWkjBusBW0E8uuWBliPM8jpi3TwFmPj0CZSVAVam8pL-DWti4sJNAegeskfTUM-Bw90N1wP-Wj5mFvote2iOL9fe5kFR2foPabhQJAymKGNPgL4wxxqBOD0KWSTb9W2G-EzRs_LjimfRaPVWMWChm9NYyhg0RFfiVZOfKa33zpkzOt2pzKqYWgTn8WJ6qj-QCbm25Cg20DJdBrG4xywAInLO1niLkX5KYk0P2WEUzBs8V-tg4Ew16N
        - kind: previous
          row_index: 3
          has_previous: true
          token: BJkQj6m5lJT19TlGpCRdv0Bq9zqTPfring-TLpSFIafnggC04qzkUG-UBUESYTWHRuQ4TVntvRAgrMx1pgVPmZHlsTZAfkmj367XZVQ6kF6eeD2sijyFW4gfYobastkHZVXACbuZ3cFdbbpquM8D1poM2izeaatcmG3MNnHCcnuTXZQPVHk5Le3rexvQR4sLZOVzd_2Vh4euTOoaQkm0GqVia0-Ctx34C1kkrAyGFxaczN4qnngmrTD2NfJ2pGGnvKnx4evZ6Vk
        - kind: next
          row_index: 15
          has_previous: true
          token: BJkQyxjtRzdyrFcm-9mrF9vYI6yKmrTpIgMdxjLFHakTK5zjyd4sInMubPHPlErqD34LAArv1-3P0MwNc_EbGAXAnaKlDjfXc0RCSZCiZPfoEJlugm66k0vwO_fIK0uYm-IVyJ6-Q_XE9GLbpXlYq_v9S-H32RxmRhvGPi53Dw3ryxyxhQGfCD3dBRzfIbmvWPCB2dpN92MZ1rp51nvIE1yum4k5DtFJ97vRQC74FfN4It1XvVXSCORcHHS5Zlq1tfTwFT_2
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BJkQTAmOCdqQuP01dE7QUD_-qd8Affj-LmfHgJwzWtFWy-BHtJkOHlPi9LMIkD91Nax7pOzDYKE6VaUIYRMmeKiT-eqT1vCgKcq7QSFih67a2nCOBFw8_LTLw175uh3xbjmXy585IqtKdNATNJ-pw0i21URg0cliuMeqam8AsBJ53gQ-aMtf2Bcy-XYSo8CdnvuXAdJYR_pw0C-zCtmFVHAv_5-vI7B2dyljthqCb8zpZPnl0nIgG7BXXdk4Se1kdYdzBQkn12V_DsPiUK1lR8JrjFcCzdOCBU_iSDkvkMp77YhUGgl6IWT6xj8Wl-7UxVXNTIzAoGwdV0evfmI9czRrfzzGKVti3IjBMTkVni0ablR4bx670574Wlm42idKG4ogh-Ua7g3b8wr3Jjq0X3W3q8BUOUqZJWEN8Vf8Vb6lsrkq2I2N0e_lC0QWVM4eJlyu1Tj5I8lshfDc_DM48cI
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BJkQ6eMugwd9Q2098IcnNl7j0UoqPFUzOBF_C00OnX_GJY9fB9mGTO42F-hKmneKHVVKXf7MjFwXVBhCv6FgLAse7LUQ3fSZf9bcSn4UEUpnG716UiRYKA9jirgcQPd1M0C8lX9acpA1GQrjbyKFbdQe0nZVTGh4rHeaMIjkrlOQHsxkapXLZb6N1WRebVzkSirUnNWhYzgo3IxU7tf_DzZnmVAwq05GYf5NIjjkaF4lZs_DZaziOyXoLrDzTkrfuUw9vkWTE2ZKU8SJ
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQEpikPiP6l-rxPBfVlK8COdptqXcOc5UKktqsdnPdHr4cQKqUGweHrxmil1GQxP3lv1fVR4bmH_pY45y9Q5D5H0XfMjhpNYUX7UvH1M5al05doLBQC2WRHIiOc29xYM1MctpkDDKTEjE3dBRt7libvb9pzDdcJ5g1klGfy2UkJmlBQzqUG7TkNzw-47_lJUARsU3fviD5TBO862ETRiF6KcbM6Wh2WneEwYDzAvAFfrYgw6xXjpWp8iiYzpg5h9UdZ-rm8jOQMPX5ysCkYCeNysWQbcWkeSmQRnc
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BJkQgx5ei_cxQDIBswOjln6o3ndD5BcnFGQ7S2J04sGszg7INbAybclGD5WvybjtBj3TCfAlYw8hdlsE9CDNROdYLq0UayrglWtESd8bq1U_CImowrr7LY69Ucz-_j3UKqLJjl0-elbkIb8i_Nf4CrKIH_mAoBFEkylQk7-m28aQyj791UNJN7Z-5_F8T7UsBajlze-ISF3XExHbnNmr6WQ0cKBOhwYyjRegKBW_FrJc4x8gWh-mEkJV2SUQAHnxXo26MT11RPTnrRiaVYjbqq3UUyiqpJnL2eK0CeMxh0Zp0ebugKQQW6lAFCRSjSfNXdPyp2iBn0QJ_Fm5YlUwwfwM6yPX9zi_MpwcvZmn5x6wIWOvbFBN2oye58KPA-DNpKGFCMi-WRZOJoxySnXe_psDPT01rsHvIUBviC_htQ
        - kind: previous
          row_index: 3
          has_previous: true
          token: BJkQVEh3isN3sKxqgpU87pXgqcRrOxoETf3eddtXAd0tg-GamWgppR19BEjrAR_dUYcN5_-DV3Ng35h-2bux9fdwv5Y1UdO_RSnd30ykOZyg5gQw8aDTS7LUfE7-cd7vrKnwdfZv_ljjXS4SEowbXl3Xtr1yrRY-pxRvfeWib6zTGIoj2BBrU5-i71eB5XY2BhnBvkqL93TEt8j-uzlJuFsgMdLIRSOqngHR7VYrIKnRuvG9vfcwmYvYprTJp867nfPe5PmeDcTEPB9R
        - kind: next
          row_index: 15
          has_previous: true
          token: BJkQmanbqevWikaLffNsl3gp_RPqsButoA8faU-gIRmpYc6hxipayFBU13THF-FJscgq36z2qqRFkRYyvxvCf3-zgGNz4NJZKQMjzYcQ08SQnC3lYt7p6e-w2A4KlMeUmWv2hS_5mgglH4fwqHWN5519VfwEYfnl9uLVzxjhmfmH7qOPquhd28H-VIRivkim7sfvCyUyhrUUgigNhn70vQucRp9oDKu8DFcLudY06JYfCYfVfc6YpH6OoaD6hSdv9EMrqoD7qroi
        - kind: start_time bookmark
          row_index: 4
          has_previous: true
          token: BJkQqGzV8bxOaUBylkd1NregO6iC6ikmoqxVfSS9EOyllUIPFXWQfYZNjp35TeDkELOpsgmqJkjE3myxRpUz3dTq3e5Mrz5-Cql0koIACz9RjbYubknB3uiv-Gy_lVHiOVsGaQKVJZ4eojAWPLHlcxmXYT6R2aeLPpJ-QaSNBchUaL_P28ljj_0C_b_trFoDQf5fC-3Zl7U6onyY53MAv8puL3xlmxQgjDwKPdFwPr4fpOiy_PQYteCuAGnjh2SInBYlXH1TEt-okktjEAPUkCIM5MRGveF4g9NJTrXH5YezoktpaVpUoZxdd4rIskbGRI6jerJOVaBY7baIHo8alCkH2PRPSVT6WgUsf9MUVX3vX97Z0t32BwFZhWxxbii2csFaPN8xsGoEh7PMDeKDNUMGeYE-thk7pxCEmySKBm1719NrHR3_Q9xmqFCv4TZsP-0O0Q51Xtj-ycJ5TO99ddU0LBg
        - kind: start_time previous
          row_index: 0
          has_previous: true
          token: BJkQFH0bf0wUVyQhCS6aIJiQh3HXg-ywPvUy3EZhMQmIZa_6YC7TQVXsIO0nFpzOUIXCd5X4tT1GOEPTTobNGx8gs01KyXY12TGt-yx_aIjUR7Aw_T3fX42lBLJYZfmMn73zTPwWVTnzIxQ8vK6bhny1cup7sm91l_V_DHi1ecFWeg1Ef1hpFX_AyZsPGbAhf2CkJZIgsYP0ZzX36q_fps1tMnZd5LN0BbiYdqhq4KUWT_-pL5-yQfa0ON9tnzbRMaNB6e4uYUmTKw
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BJkQuD1uO_MZ8OIwQwNSIuUDgA3mpySCZLJtve6Rzp1yVzWMmkcMOeiJMxJH30rtR17SH6RgZr2ZxtbDvywQnOafruX5IxSdhaUnu1D74pOk2W_jYCzu0ZqWwAKB-B05cDB6s8GnB0VTOkQdZw
        - kind: bookmark
          row_index: 62
          token: BJkQzhcEfNBCLl_vqBzlEGnr-eu4MgrVr9H_OvgTclQnH3DLtZ8AdaYTigyoBNqQjBW6L1ibil8pWiOxQU9GTfdZNap2GJeKyk3D-CMQnYeuFVT-c7iSrLTaZ7Rt9blIC-HHZg6ORBFEg6nncdPJ3Trx-cRb7SuQdahDAmub2uqdiYaCQiFQLkCOwhMOkuYb7MCSuKKTnLDkSr0gcrbFWXbKFRcr
        - kind: next
          row_index: 130
          token: BJkQmevG2UD75qlrLT65az4eGpz24AXJ1cRhw3ml_0nnfYnt3BD2H33Q2B-0nXdq47NMQNp6L6736CEQ4VjcFZ2VLQ1Ga7lqCvHZ46OkGI3f-YUcjV-8qlxMdXtDMaV7C2yFDmnWSaETAjaQXuF2
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXO7OItMRy6-eaCAXXOfztXdx95_E0KOPm1DKWVI5ILonvkCtqgv3ScDKOZTkFAXiZzY-F2aYqCKRTYdnaHqW2a_Wbqsi9hqM55VXxhqDxlirzF_qEwgHv8yCdh15n9R5deuwGUZBaeZSEK9C-q34lGOGvBSQqyk6sSOpQaHqFeioZ_VMIUGhSuy_Gc4tmQGgMKtcTTZdtncuP7U65fJr1VICs-3rjm38UzmT8DgIOIli_qeC6_24-9JACkqdxtbRpg27R6_t9VirTKD9Wk4Ok6Jz4Bj0xh70LBIOqkoe7ZqNDwRpNL0amAClK0OII6v02hNyxWgqRV2GQ-vDhtf4xh33uNrpegmtCl597OTC58c29pPFfCTXeBEzLGglnw1zthuLTUbydK-wCeORKICEICmQRlSuZd-nGQXjUyEXUghIlUT1Q_2r48Z19YxNycEaPHgLVlCxt-GHAQdhXWjY4yZxD8lLJqrLQSFwQZROFNUlSlgBLd0VENgwTx-DR4NDXVrtUqBLe83ZOMCJFQsvCutFYZo7wIf1F-bwp2OiJXab5-YlDmdeKhFDLXxWr2CL8w8uzptLGWb5nquAxEqTIwslnDIZomriq2eOwNerfjL5JZDVV4tu0l6dvo3YrvHeLtdjjR8z-43M1BMQ2nRO2oCIZHxOci5gdXpxJZlqI_Zkbu4_680hqqPFNUI26EsP7TIqtGTsYEYUfxsXg7NoOPwFJOh7qnlrBjMt6d9yNaqHap3X7s8J3KIP7hOzkoghkhP4sGXoj3Qeoc0oAx2IsQO1kSz1mtizfYpV_26Pg0GfiHLNmSnK2_ssP03ZZujq1JNE1CLj1AB_-QCfdOGZ6PdeOzmTQLRAEIKd2xGjgka-p0HhVpbGxm6UY2_Vt1hj3aeczABmuBa1p5PjBwV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: BJkQsPyljXkEbyZpIBU7fXOYsDVY26zxj9VIYvUhlYPO-4g2D4fsGw8jEm9kOBl5ApdVLsLshQmcskwluJbd06e1FetsuUwkT_ifRmD-BzIVHkQkksmMVoqYvjTL0fQS-lZhIQTFuJCenCVGg-DRJbq8VFncu6ZRXE6QZ66VWX6cdfQMuLS2rjUhXvyIdn8_dgdh0dJYV4I_GegJ7hRHgUTvvF3iGIiGmL3gCMnSF_ea_gvgUfuvGD2AXNo7
        - kind: bookmark
          row_index: 190
          token: BJkQGXFU8CPNbth1PEMLbfsCy6stZrhTg9d57ouOS_-34tpcisGrt00mK_IVNFxy-CCjzw3e_TNLOL03xqdIo74GNMjCBeQzD0Gjb7Q1W3JS1S8tYLchs9_l2MMQnTE0fuRK5VcEBbfWFGKTzR-tB3wRXPR2ESLdY3LRdCKmNyiIsT8BjN1KSVj5dXlBVYKmrSQC2eXt_25wnpc3JppdxE9MsZ4rUyA1hs3bW9ayoZFB-dyyc2mum8jO6IMlI0Vhs-TE8Tpno5BSZu3dAw8_ACPYG4KlVjxIv3KeemfKzZBg7DBF52IDUcI-RYiUREu6izALmeTRlREwIzVtEYVbIIsaBcSFlAhYBFHgGwT-RrBnlKDlbNOd
        - kind: next
          row_index: 396
          token: BJkQs9cwWUnYEeT_7WcNaxepAaXpjFIgBwpqN2r_iGRfiuOgybEwFHpqoLISSDjEwZ-RbV-Rxaa1jDyycWuLxwkgK8HVjBI--Q4bkDaePM9gKjMjJlvwtomJPa2O6vTxhDD5BJQuv_1EFeQUrhh4fLTGBEXHTX7KqKjGyI73OEpc8-Fg9aJgpOVUiaqlpEg27HzHFlcM8fOcQNPFY4LgmdYSCtaYyjVUoaVtY3_R1oQknZJoNADaXt-2GY0wts2pKWNPJd_yFYmQFzGD
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: BJkQQ_5crcwNVd95nDYcbKeFS8PxqfCJkg8kz3onEOU243EvrZr2MzTQp71-1-f8HH9Nq40CHcS_sBKorRnD64_kJx_UIYj6eo_tRSMv6HDl_ia3u3R8o7_L_SizYAepHln-h-KCQpxswzctO90rMFNxOFqtxqwTbwKXSLn7SgBg94m8vxCy6kbuz4BM8j1JE5GflhiaLQRc2TAfTW_sIoTkSaFYIS8CVmC7u5KFKvBkNjD0v6bNxT1vQCfmVhvLKxWC-PvdEw
        - kind: bookmark
          row_index: 190
          token: BJkQVbKM0-4QbdT_V67UOrpIFp8hZnsIYza_pkIbIc91ipQtYClMiYRyzc6_EY4OL1GTzvtEbaxwxeDJ-_uqlpPMRi4i8uxj2ENCzdVkmNT_BCHEFf6ev8o3a2-V8sKhAz-hrPmaKdWATYpG1JlxzqMDiOxpbi1rulvA9syOxErj_mRKWMZsejcHv5SwcVRTwZRrqUz_vgTTrIIShNOYEZRt5Z_GDYEtNMUwyH-9wkTH3_NilA9iQqjB-NBMRDb5Jdt065wFTDm9TpitcrDX0JGYKjmLaRNgVy-LZgCz2zRSblkSvL3BZd_6A2lzcKGFz4mHe2wQupczD5hRuwQXdex0_pR6iUGW2qdMPz364BpMvMqWwIW-4Q
        - kind: next
          row_index: 396
          token: BJkQx6TNZzEmkvcthrxdI0kbGaCbQkY0gBXQcOuyBYyaxueoy_3huJZsFDye_UW365xvlqlwtYFHV6c85-AaTRrbs9qAfo3ndbO1PLnfzhpbRjxd55tLq3U9QNmjzDw7uJDsKu9WlQRg1K9nH6AcRAXEjJdm1X9EEJmRiA8IINS1WTeh2qMDENS9Ftg7Wd_Sl3Yyb2F9szFC9bspYv0WMvs5vNLZxghFniywfcE3cfp82WMjm0FWBDe8GOSnZJobtm-Y61xMjjonH8Gr8cBM_xH9DY4DzVtBTMLwCFNec-422fY
        - kind: start_time bookmark
          row_index: 396
          token: BJkQ1E_aBVFBM89HRGhu_B7C2K3xmmqkqlAhdy_5kxpTcvkK6cyYHSmv6R2bJ1JrRY1g1vPzZi-hLbAu_wdmJSA0hnbgix8_Hop2Y4m6cN2vfXOFW_s4VmOflobh43yAbttyDvDYxlxY6NUJuq6am4OBRNthdYPgiFn1wTx5t8yDAU3edfbu0nA4EVjh3nfrhZHchwJ2pV5g5gzRFvxRaw2M9i1lzEFdcOA6qPbsDAI7LPu1N9M_mel5UYpFPYmOAZg9hiV5TCjJrlzoy-u5ciOfTvlcYcib9mDDIBowQSbQy_UCQNwx8hgziZT7UfW0po5k8zXGsXvgnb-csAudnoyFH1ZMCZt3sNolIl4Ci5CnsO0JDe8Gm2Sz2YdtOiHg19nskYhhN5Frz5SXM8G9ZA
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BJkQuSXNSZh8sO-Htju_bCw8VoKUIGbAo8qWAG0YeIjncNWJhu70hwikZtWFuveHknuIg1aVSlKrbyn6I_OnbWnkM2CkTPSfvdP6lDHYhpZfOBop-o0jt9Pzh6d3SYkkWO9ns-hbz3Kl7bwtHuy7nEh7g0F1EZbAAQvbMXQohW3vYB3rsSUe1FtztXN8inge4CXNdvV2rqSCO7HzQvk5ckXt76ZeBWYvze-136SZdUC2Yx2_hBnNksiV5_ih39gZU3qzhZP_9nwuwJOuMqsZkKgzPscFmw
        - kind: bookmark
          row_index: 190
          token: BJkQNEGQ_pjcqAGGxmBv3-N-wLCIO98CRlRg9OzGET47rf8KAK0QOsmHgiF8psULaXrOFU7VmxTJTDQlnOd2okWf48Qknr-QGnGQ86_zzXcnzyvEcdadl3RSDee9f5DSltgF0YOLUnLSu0fjUkSCs704EnjHmntlr6PvGtwENmQTtlm_aMdJatu0VhREj5z9oWJn1rDuAS8zJ0YHxqMmFWyq_RGEnET8p7bFkq6bmjfM6fdi3njI_wNuEDJiyhA6jszR5tZrtPnmtuW38FPQSH521dlrMIY4OZQGQ7Aps4XKQyy3RhwP0lyosqKzHEqmyZQe-Ko1cuhlCNDSWZDhQ6l3kIYpQbgvuZraC2DcKQ97EC-tHkS90GRN_O_bJSuUD6WBJYu2
        - kind: next
          row_index: 396
          token: BJkQRivLfy11VlUxn8Xt01wJpjbcg3g0ouqyebD6vDHqHFvdActIxPWraMQJmzM8cPUjv5HCeN2HvQ9DDQdOpEApEsEw-7QLHGJyVIhEE8qQdkmkfgPyfcyaX0lLCEgXJAo2iNrW1TI4ttIyAQi8DChcJX08o-ZCHs05dEXSzJHqppol5lYXrEuRp-jpGp_243X5VhaaxNHZYpNpwst3G_Nwd5gdMu9rQQDfI7WaPNxptB2W2BS7ulA0FGCswSeO90tMcGSWCVlkfSU
        - kind: start_time bookmark
          row_index: 80
          token: BJkQli0EgJDj_q7epfoY77VD5WRLoQYj-GMPP0yQ1Dhfyb72fKXjq0KFUuj1g5f7GLs0iXwBfGcqUVWjH0BgDizB6Ml5wSPZpixNAt1F2SxekB3OsVwsSgXW_U5tqJFalhi6lAPRAi9bKGol9lBMUEtL8-v28lNtsWl4ISHwi0ZUZnfwM4I-uBshlu_NYCfPEcUjiJtWg0QewmXOE_9HKkdr7nGPQ3Z5KrcxSxoLRv3JSLB6egBH8wTWt1F9m9McAcvrt4NWyyJqhYcrQ_dnlo53M3Y2xbMmOQkdsJt0KaGKI59Rdd6eB-x_BPtEPerTRnDu0QSgFGRCEtDnvnlsTH-Bq4S9sXH-N83R91-6JGr8mioSh_NBo0a3U8H0B8nOBX3f9g
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQywfGaKpGQwn4EsT83zwbW6nea4Ye_GdZKzTLsO6LedyEL2gOGLmSz-Dw8g8dKizYRw3SU39XDImVdYbJEfUXqF8vmn4rPiQ75gpVzcoma8JDYxcvVxnARrELrnKkYMbxM9O7csgbJnLl3VDbFc_HsjdDq3IRmXj5_2RayPXtQJ4
        - kind: bookmark
          row_index: 56
          has_previous: true
          token: BJkQmA2ZuY8TCWgoECPKOmuP7iCDVi6RbK-qOYez2S886mQPCjLvFgCjU0Tgn20brBngQUEtHnkkdr7UigjeR8rbqsM-1D5w4z87tz5GOsWxUCE37ddWHk6vNEsW_0MO_JMwnaJMgLZ5olKAWT2_Ly46ciCMHTQy3Cr7ksjlF-IaYEe3ME7yRpIlqx22C0ZsJvC6xA9BIsFrv48raZSHVExnOBnwk6ywSm_MxDffU6efdb6wf0t98KYC-653eau16j8s0kGZNOS-caf_9YTvDZ3Oysga
        - kind: previous
          row_index: 52
          has_previous: true
          token: BJkQcFpYroUie9EHJYWOSzYBX8lNqSPqk1hgPC-_5duEk0nspC4x8bGX3Bac0bnq2GoCJVQaATL0_Ynl-A6sXRRGQJUubRo_YKUhebSFdGIg3QQs2tVMy7NYjktWHi0WnpR5CqHN8-6AgJiZR0CHOE-FHWVZgv_DhcR6fsDFOOIhBA
        - kind: next
          row_index: 117
          has_previous: true
          token: BJkQY4miV2i9tSxIkRXsUmwtpuCjuhQl0IgjYZLnyQlqpOaGL0LiDY_fKAxDBWSbpgg3Tj62WeikiYMeZcqzkl_eLN_lUyfBphKj-PDWxyAE1Itk3h-_N6mYLS-NhRaKjOIwAO46uCclc5w6oT9LpB4knHbz0gpy9dW1s07Fz5MqaaMv
        - kind: start_time bookmark
          row_index: 108
          has_previous: true
          token: BJkQNij21v1VVogELmFRHyEaBC1m2f2nmgQNP3l_npSx91M182lgQ25s2FPWNQRZuMJU7UVByphR9DU8b4h4V2Hq5VXTvMyNfd8OGvlhNqG7UhRaPeUo843zRw68MO5x6CihF_AJxDGEZruIjjtQ_00s6ACF0sL5kVmWhybppBQ3k98qC8nA38Pj1HgS1clg9x_ktxAoSPsf9DKeBj5ZZEUoQhvE_2PtC6C027I3KA3YlDtUmC5qE9EFRNMgA80nAlMkKFDz_kgD
        - kind: start_time previous
          row_index: 104
          has_previous: true
          token: BJkQiRRqsbS7PFdhVLpsm4QANZetjhAJkJlgjCiIfd1ZxXAlhUN0_f5UqWtlCI8ZgvQInjiUT8cYGKJgSPAetCd4X18OCpdQ5-iCaq5LIXLWi8GtFIJy9kX0H0xtnmW3pEqEOZh4mrwdRUMm7Bg3tjuYQJ0huNiCNprNu6cRzg
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1pItX0CJy63w3bA7OoxkAXKsEPrAUL0fGi3aU4haZAOMkJVstkMI9Tdl3hmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqAI5IL93YRAMfEx7nEbVwDhpOEEuSQGgFOkKa_AgWofQLLrXP-nQR5sqJ63uro96LJz_O4nTvGFe7ZAdlPkN0JYnA8UQgY7zWLqUaLAhwQPjRMneRbmxJ5nfBH1dk_IgzteCsZEsEZ3eQiGHUt2Zvqh_g-qLTYPydM66V6E0_vum3cotYhZGorrboe7ZAYBZSBuNZJer6LXivpXo0fCANh4FFezltFj1ohKaiNjuqs4b9Bjjb1Htzp37uIVYneMjglt9VceP3rwGdLMijsHUKDblLCEF0A-dvva0BaBTNT-yQoWJ_WwR61BJFmUuaiTLWCTXXatQIqsUJXDiUlsfxnyYgB3M3yvbRAZFW9GpaEZXA-StXQM_UgfvmugwvmgXL6vhP4546eflDoS6MQLGclvYCeykdLbQves99do7gID2tLYap8DKNen-nq1Yjs4XbgJAbwEBk0EtitOiFnYzwPyJsDs0JZI7Hy171maNS7FJEZ-HtA-1KKsbQVFBKwMN0xGWJcKDVDeuXsv3sUv7ehnORDmrZM5VhL3XcJWJF4OHV5pGSfKa3Ax4soeg73f1b7kpJnhri3FOqE6l2jM9C1rLN29U6ENKPJx4BBp0hmcKueMyCFB2KdgArbYHfJPwPGcbwE6ZTqa1BVPC88EQFYrQLfa3in3aRS1CLjbG9aSRzxkxjPMVs3Pm-E1DylcerPDAog
      tokens:
        - kind: next
          row_index: 4
          token: BJkQuaK3f15UgQHpwdDvF4EixF1LC2CKiVqlN68S6AjF-uwvZhTA1AtlQMQauIqi3UGK1CM6r0PuvUdHFhBTj_aYyBjmAGF0M0DH8qGiV5qoqEIr8BXZWz8j5cw6E3yfs1JJMiqBC86n_4b-ZL9aywkRz_fgDYm07wlu_mnn4d7VcjvOKhaLj6uk7UyktKkQ2nefZv0YgVKa0hMWk9q1JFBxAAqKiSXqj89Pv8HWO709fCg5B3dTTO-ms4Y6N939EPOGMVOkoA
        - kind: bookmark
          row_index: 162
          token: BJkQfBudLZ7J-tQFLH_5Gu-gOx6L8JLwgzpw4DDImX036oWu2L9I4zESaM7fJ1SJ8hokcdrrI2ossvxmIrl_e8ApFkeFwWqePITdvwG58gZ4HUX7R1VxYL2ujkpie_bAtr1xmhQryKW455VOv4fdjC39VqYkQbKpVuV2bjIzUtaWMBEXB3UedHe3jo6D9DVt2mh7v_I_dutMuFAKKvLGIz8xyCJFokobhzRJOHq2-efhSd8HxemXaJ_c5s7dpi34G-U8l3SiCaaoLuLD7eUYjJnGVwengrLdx0erro1CyUrS5AqGZKNlJM-Ae-NWIr50vsEhWDi4xJCBMOa3bMMk2HYe5_k
        - kind: next
          row_index: 339
          token: BJkQ5CwutQFfRc2GoZeva-nVATduCtnpz16YE7967HPIKYPTpbsIstTOtHEQhvy_qHA6t8Ilt5c1xaGLa7Sh2GRwXE6YRmp6_bIDecPAjKdgw9sG94djalCmaHFrCgeL7y5JVf2DnmlSSRYpi0zyI1q13lZ-LUUPuSf7a9c8F3FfdXajIvEV-tlAotcF58OVQHOG_mEX6izDXjeifMnCFSrc530tFcuPMJ3THYteufJyNBQRs-iLiCxBo70iWi1TF-ep
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: BJkQCiwsZ6v9Ml1BiGnRPT1eu-9KB9C7YiXL1Xl3pgvlJIhF1zf4-y8jLGXSvW-yqJuq_jgRDiG0OabZIMs2wQPnklsYcU4bAHmA7bKF0vc-bWxbpIqhcnygZtJVGNTGbsG_vsSmoApwr5EUVBXE9tuWSMN_r9ER4U3ncLSuN90NPFXJXJyDQd2cRoysa73OR8mHekdMC9Layb5FTxdEajDJV6lgZCigszz1krh_VLiYc3uQQmxCUgiIPQPd29I4byQrU-IsYGFBZfeGWHzVObk
        - kind: bookmark
          row_index: 162
          token: BJkQWHKn2nfDpDQIM4EFwKidI7wtdUQTH5idCipky-pEsFGXyx7Fx3c37RxkYLWy2M3VLagMk7O030jmM4_IyzSCir8eKaSn-WMOsFRBA5j5bkKN6Et4wUEEJlebiKx0HT7bEg1Q3Af2SZhat0a30hU36wyqnG_J5ICfuvXsc-hwZoIGFpPr_PdHYvBJuOG2XOERmhsJpbJAkL7F2fP_CPx39HEdAlE99gXKs-dqj0cGK4XfbXfV-sWyGjTWETwlXFGWfenCs30VfyWUCGrnrXbQ-Z8-0uOfzOhCLAcnrMgOvyVjcMlHady0pIZJJxx09WauJc8lN7ddHK58y95EYrGl_J8NOEWek-FwuLXx-4baN2Q5cv1u4neLBedYd8K-TUKGhX6hkqYuulXTyaQioq19rPc
        - kind: next
          row_index: 339
          token: BJkQr7uhH0QujYndhCPz31BRqGAjm6hJJPPdId46jtFs1pZDtyCmxGpVMT1fF6AMy_AZWktpLoS9UCNjGOEQSRaNJ_5oqSwhuw5-11y2lryuidamt5FqiN39U6EH38QVyfquNoc2riIfz1dKX6ehcpYZVbiDjd1c-9zE95xUhHYwJjdukDAk1kyYOtMtUe3vGYt6-DmI3T9gcVNDGtkM0LpJ_HGJXITMD-rHBdBykyvjFeqhJH6bE4cWybxTFTDUo7cQY0gJqMu-PKYS09Gj3B7PzEx7wgYdUSMpcWmt2dsynET9Wn-hlQfTrpqy
        - kind: start_time bookmark
          row_index: 342
          token: BJkQdVWlEoM0Cj8K7bpye6kQywM-2lP4B2VETEq6or6BQrMOpvIXDAv7SCZY4Lbev1pT2Q3VowWZDk-g2NsXaa2jVYkNH9ju2M5KwWl-_3ggGaEyTANNDHlVWZNg9AdxDdvDtND4Zvz-dyybYfqZ--oH7Z0hwf56Bar4UWD6qQhkJmqBq2iqwCBOb1bXQcWW134p6OQe8NO5iXnsfBPDby5SgB-thqSausAHieNOsiP3hePO30vkEEIVtMiOG-KEiPKqyLwACJD8COUnkOk32fAjfymN1tA8oA6OovlPmid6VDEgjDf2T4Rp4HIKtjXyJFAb8vGsf2acOlHcAmCtjgDubZfcxGFqujs8XRn0XEfb1xMJ-0oRh1Dl3ALG2d2OYHovfBmfvG0HBFsc5wQ-lQ
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: BJkQr0Be-dBMwMSNXHA1DdstFwqF3FwTF-Nvtq6iC4xeL46Wd573N0mLSvQnkC65k7ScgQPUO2CFNzFfCRcDF0Svg5cWJFCEaUNU7v5saPctQ_qfsK68KOucgCKDxGBeymT9YeV2CFjsp4f7bG_pTNf_L7lu095SPBxWhXLsoNTBhkGFmgvGO5XAnN_5c2hlvGomsN1v3qIVTckphhpTEn-JxupPtHAUWe4ieYhbCHMBexjk-ffyy5N-Lk6w1RZ7-sg2Y_GC2NAiL-2vDbeTxYxwutk2ayKfM0WYShKzG7MaWKU
        - kind: bookmark
          row_index: 162
          token: BJkQpxoHl8i3DIaCNpxXn0Ce2Fizv6eEZ-HGBCGX5YHU3X5ZjOLsYqyTPtZFx4PF0eQWfCX8askNgXZsGdlxe3c-D2LRZJsFCPzRn1Aoxy-L1nwvcuAZ_sNy8GZUDeObvhfF4FvSg1uJapvSfaawwJKsL0AerZPh8aHuOkKWAH3OtzqGdU2ADnOnlJDaAWTcBSmT3H5aq-UX5Bh1lffa94n9gFG5MDStfSBKo8F_W-ik2ahaq41B_7aHPt619Zfa25QgdYE9rri8oCA-x1u-AxpBbUHW0Fe3nTYH4ttGaIV2EiMIHr8QRZFyn2Hw3Nkfsn_SScrHSdCq5aLCgcLrwix4b7OfVXR51SfpE_Xw6w_GJ-kRdJRoqCv5vIZZdEYWYX4WS6Qw3LPG_r8
        - kind: next
          row_index: 339
          token: BJkQm1kB2DdJ81Tzt0Z8G2CrNr85i4EGgdkn09pJCFh7A478SXb7G0BRJgvH1EylU_GXDX3wtA6To5XsQCgngTTkHso4rxcQINHPSMRyNTD2wx_HMsoS04hQSeMkA5FQpnlAAx8eaL-Olk-uzOeGq1itvtEUeKHsgAesNCscgdXB7ZREpCHqHWbepOCALgukL7fsPfR8yO3Ok8oYJN9MtFAouAuvF9sk0tYAaP-07EyBOdi-PQg_Xy6qDVuyhIpA1UX-pdIH74hpn9_xqcIyL4Yut608
        - kind: start_time bookmark
          row_index: 65
          token: BJkQns4WL1g7O-dT-sv95CB2BJNCNLtqKslbW1sLUB8ic8NiLUZ6tvoMiTZcEyPmfhQiRYB7OVCRIGoVy2LivkQKQ-ZO2BdoxBSlR3Q-OWdzQEYF7e7cG1QEMhhPGVJ5QZxxATpdP0CK7fpJC5GvTGn0zig5t_7CZno9k5regDkK_3l3Nv5VyOxlNJW2Gbrb0D-dr-mwCNdpXUAoWVOdmtGIMMoDkEbKOCc_aEfP-zx6wEwifuwWmf3X5d4YCv0WmQVonBeDtAvvV9ng8oxi44sMi80Ik3c-VWFVEAx3K-irLAaDKx5X-VzhKDpYo26PUEPzLG48KkzucZfGSSuJLwGmMg6H-aSzEiW2ZAqAraAXdMYDNIM8mAXpu3Up0qYD5qfAgvKyJ3wRC82e92SWOEJSQg0ETO8
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: bookmark
          row_index: 1
          token: BJkQBgF0p58usjNjTx2a8Yyydx2u7zjBeeaPnqthcfWGh2DHtTxUHD9FHXszzwDnrsGWDKojXdxOWGcLQuu_Zfh2_sMpO8V1-yvOoA_mcp25zR04ffUaIrbrPRmaoGcnbJ7JeZQotYI3HxRvz7rUSZQAN45Jpxr0EW1ii4C1PH0R8fnlD1CgrFW5hDFG0DmlxdNHWToq86zRi6GKGH3vTqfHZaG3tWJkB3wd2x6MOM_cYZL7G7S-QdweXDLkckdZiXgY6NlLN4tKHVioHj7_HNwosbyDhdQVO3wTrSKyC7g
        - kind: start_time bookmark
          row_index: 1
          token: BJkQIcKntEz9Ug0zPeJlCkGbOXEW7hqe93C-wt_OKdxojKccMU6Q-ncpB1ISDHEV05JoWpqfmZdDpf_mPRDptxcVCcyin0d7YCpIae6VusfERVb60iNbMpXYbuzjFgesWBBlnwgTUET32iqeZBJ_md66CpZAS_CvmqYbr1L45rBEkNZ3ZTEF7D2IjIbZGJeRRafmgCjkZQfCPEQFye6Gm0VMFBeueRbDeq4emFpFr2e2I2ilPTTej2K03cxQQLQ4KGkFyLAf2ttbFzHOHDAEIFovGCnYn4PLCJ569g
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: vO-JL8jdCDeuCAEDcys8XcURiU
      tokens:
        - kind: next
          row_index: 4
          token: BJkQ8UTjKf5tFppera7JfOw8HoV5bfmygah-korU_-xfo4r4xNuEHvWTEOR7tibr0mtAkiiIp8hPc01973Obvzf56h1ewXizHlMs_ZBx1bhy7op2bWIf0peYFc0z5p7Oh-VumnPdClW4X-Gde2_dOZmDl1Y1V38B3nsJZbXKgsq1BtIlisug8Gg3HmX0YYjU-tPPNlDOQJhjk1JEadT4KQXTEOtFzeP3FX4J4FA4QItV5QUVhRY2pFEOFJUMEgq0grZ4kHlMMwi8P0y6hw
        - kind: bookmark
          row_index: 5
          token: BJkQs0B885BSGAlyZxuZlbOnP1H_hPcwZZ2aKQKaf9q_8K6NVvWsi8phdsAdh1V8BBZw_CHNb3zX77bhN49uP9Q3TyPJWkLlEMb2QxXOzrqdHP_o1Z4Kyrv3ueTvrGvWIRZHlBTDhq6Sf8a-DLMXXaB0Ak-5Jg48JC1q4x5xJ0PwnhF3rlQLmmAG8Uzc-bn3SJABVekG2sFxCIe7onQ3J_H99igIOvUNfuL_gDo8TvrF2ANbAFLCh_6XxjP5rGT-cpam9M7IDza-A5UABt8iLvzP1LRICslv-yVZnljUmppxfxLb5E6w9Pwr1uwpNzBY0lg2h5y-mQnTVFYeTaw8aZiD73TTgYBCsnEL15MN-pV5kpn_7a5RobLs-K_DjvVOLBrVy7aoni3cojnM9ync_hagIdT4AeafHg
        - kind: next
          row_index: 10
          token: BJkQ3DxdhbeUQtlnOUf94TaO-Nqs2XXXSjLJcbZBWiF2Wmb7JuT79jAQKI9y7nptb2sgHahWJrJYAOskzT-1X6DIPP2z2wCK7o7l9xTyPgxTWQaq1g6SEBeqSjAkOD2DMSoyhQOFFjEawCvlWb5ASYqswJhjW7-o5QsKLW-tVgNIzCCknb6EtTS6Ol60D2DJYnZSPVm-i1TOBx6lO7qTkvc0uBSd-r2TABMBjVZD_cUxJIsXy7oVbmp1jaAE
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: BJkQb4tgw7jEmazA7J9P7xDz1B_qa0K3QYMTVhp8-SzS49kCdGLYxYzM6Ze0_7tnpBcU9E033eVWb-znnckAhwBnj2IyZ5wl9xveJurnTnEhEcpyxQayd_Dpyt6jdYYe6vk4B9VrbSEXpjr6Gi9jTTzTGTKm6NOTxRbLVUmridf9fWLW0_CBWvpv9bn4Y_dFDLzd5WZgW-ZWwf0n36eFuwlGdcrYk_zxLIgVyqiBgHJ65OFbXJQ5e9E4uFD3BwK_PCbadBx7fschWXHNNUepNUqYT4OHNoh2buLBTR4b-PjAQhtvI_Q
        - kind: bookmark
          row_index: 5
          token: BJkQSr_atSSEvPEfY3G679sbjptXVD6fuuRtJtUb8K0IqmEO1Qp3kw2mqZUUNKo_bPmHqwL9TBVlpCfNCxKvbaf6Odf453n6zP2bd9U74IwvflZG5M5f82IgRZSMfz6J3QZz_JbyYGPOQg7na997yEvtzZbTw_ama1Ktl-IxObO1v5YHbbnfNsc2Aa56Z5IesiaVMQCpjftSXM-OkanZTJsrvnWCUMZurTHTuuaJ8WLp7_dIYrFNsb0RsgabBXVjyMxXO_whsasSF0np3NJP6UHLZx9Iuw0FIh2NSQRcUXSAs8Uxn5I5p6jeyGZRlce9B3mS_pMMvlrumkG0uXDBdkmbr-EvCvzzsOOVIafr0j_pYxCLPwharg4nglKYOHtCdmzTRJuFJTLsseeqkd2a163tQ85Zy0-LYPu1WPJMAuvZAxYLf6dm3Dtouvl2lN0Y5Mmi88Qq7Oz16pNhh606cPtH4HrA1L5Tp9W7b5c
        - kind: next
          row_index: 10
          token: BJkQx_XwjHcJbN3iH4C3Sjh9xulHvc8sfmpWPNxOAik9Ktlr2_CfNyIhc_CYu3EHzQ02p84547zZGZUr1ibcNIhD3TMQWDqOn-2jKxNc_UBUoJcsSGIoOs44QXiQHALWvUy18rVcH_JDwPObGcTBIRH7tV7_d1gzb6NaSpgkNPGBirFODUpkgD6oPeYSb4Y4hxgHGn4WrGo0x43VWpZBR0BO1sYTnsuk2Tt4slHAFJbHBuq_1_tH-NUEy6VBzfqJO9iHsft6MoB3dihON21J
        - kind: start_time bookmark
          row_index: 11
          token: BJkQZrtieUkI5GwwKBEo3B9d3diFCbEIhbJ1JVMYim6eEQ39K5-iiIzb44A7cxzCphYLh8Zd8mqbhT2GcXoRx9uuZkKW4PKLRPBV79K3dxpPy2t3oqyf2tCuGJlTjAJLygJxBDC5pqe24VZCuGMAli5VyqmI6GtWs7ew15WcMxMVNlLrO_OUpBkQuG0j3OT2u2y-GQ2Gc121oi_oN_cUeTDWzPnsurU7VmpAdQ0mduKSkcNU-FGTj9WKAqxsfSyXIX7yEW7MN0unDHusMliAN_YYtgAw792wquJi1gW9bCE61qb26xzfg-x9Msdgbm0I71O0Id2-igxr1kdj8Mz1ZKNYsgkZYL-FVMRcc6w31Qzq6ehZkNzBBeOiZvKzbaInGCYKTsulgF8vFjgK6cESLSkoxMKsrRTNJByaWSILoAg
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: BJkQlA-JguDT4HHbY6qAOQx11kPw6dZG_MlRTvH0xBxSddTiv3A5jQldSAevbXo1FxNNa12_MtCRrq75csxou1WiScH3RXA6I0QfbdnLIa2wVuDIHbhnDs8Xr8K8j_OC9xS_3yHAXcjK-qPFz4ixpIKpKWTiK3i7YdToKaSmHc1g-tJvGnBkNEGXbUJfA3qAF0v3GYJaFFbCX3F_iR5RCGgJkS_dgihn6k4NpETsvA2BkWG3hFb4sdtTbPRhNgT60zfkFYkWvai417wUe9DElsYG6I9pLaUKk0kjE4be2oQXxD38ixw
        - kind: bookmark
          row_index: 5
          token: BJkQtgBJYz6qr6BL0_ROJc-qJ5DCkLSKeMs-fgnIXhHDqNd2UAf8jwG8DN-4L7vaPt-f5CE9BZiurhMrNFsMBPqcmE8p3ViCPkwXtJTNup1f289WfD2JH4s7mUIz0AwldOtZHOGrCrLbvLZE0n_BjuMqfKcHzUNC2EWmd8CNFHG4I_W1QWmCGFcFte99nVwZ9ZiWGsor4LRwdcXP3crpwElbTcIjIicEqcwt1qyeoVeBWxXHSyudUe9MGgSJXxpGHxiXEFZU04WzE89x5K1FST1FNkmwKNfMmOy7XBBljEy1lsSYvb9S4KTzj2G4tgmc6nuVjTF4it5UKN0LcO1X_wNH72RxrCHuZRZqWuKIS5LHVU4R_1CawRiWwANh3ka-QlgAviZTU3EQmtCvihmcKYPQ4MwELwekgsJz6oRKWTs6XLMmQY4PZkAlGv34acWV7CMwbgtKWxopemlE
        - kind: next
          row_index: 10
          token: BJkQtOq5vo8I0b1YVE75a3c97UhMphgKFZv-WW1zvy3osWbtSUo5ZHTWw5vsFCQ0Ad1a43SNuO5efTjwIsFJLB8x4Od7n9goNvjb0HCd_LHDtaqyDq1eFywTkC7c-5QSsQi6h9wp7EwtFIHGEwhPyLUnDiihlT9_QCq3Us6k6zDWjWTyM-eYIB2ujM0z7-ArEQ-qPgvAhNrlgstnGWImfkoJp331yr6LUimsA2DqCkI6MsMOoMEljQCwT_pq0k9e3khdB3KOb1vmBW1Y1p6IdFQo
        - kind: start_time bookmark
          row_index: 2
          token: BJkQEHglfLzEvTBOt_E8VmRt8NuxD1NPF8UH78tzindjxcmFwl7ISDAFahIRy2dJJGfdOIw2RKgBDUMzoytZeusBiSnmLb_kVnYgp-CGo5aoEpMoj8ab4FTsY14eXcw-u06udKxdjAAWLqEr-OnGlswhSpgkxT4LD9eQ8HS6ej6KQzWrardE2mgT-UkNoXBllp6j4mzmYa59Mwgn8yozk2IP6bODcbNzPSSk048rQJ2DTy1yjnKkbMCH0zq-u8cBTntgjc4DwLIaeTuvwYZpb6yFueE0c-YICJJpVo4YFrZRkDv4F64NiRBDY0kAacoZB8xdvnO2uK3bbHXxAj_Rp_HMO_bDLOxGMKg9mSduyB3LKsx7J7Tr3PbyaiGUWQuHrd_kn6iIcemkUITBgbLFqXhVhnRQp-cPZSxGA8PRku_hlhUNxFfEiLbijg
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: BJkQCg6d3bSMM5l3wl-cMRcZJWORi5SEpj84HlDlSZCki6bn6NG5paYQWPpGyZ_eapRU6qyrG0xTUPZZzerL7ZVzVAkDyzJ7ZrlBwMejGWck6l_BG-BXwYqvibEMLkbvWdHH7nEBt6HIPYXRA-nApUXKpNgmdtrplR34_v0IienOHDwD
        - kind: bookmark
          row_index: 220
          token: BJkQiZWwVHNZUZxXXqn4cCU2IONuwfhioz9i48X9IT4xUq93Yx_JTGYcdm2E-5_zXqd071Q9nLpmjHbQ7VVYYIAGUVSrdATsfUY955ph1WpJU97QJdUVUrqsI1P_lbleCCraRYOvnpCgt8D5yHZXpCty-MHjlU-UEKgfkg2rPXTSRTO4SuWHntwfnH7eJqaFtDfg7UytGwrlRCV2gI5V2cG4fXFayCUF3hROILbqSnLODUlBfzjCyHp9es8uobG-VScgLp56KO82HOdjABzcEXC99acNnom9HLHa3g
        - kind: next
          row_index: 460
          token: BJkQsbwa5xXHSdctmyfyvEBj0XzUyyENrVElwx91ELOuN6O1dDgboxl95fqgOC3ua8Wm1C65iWHiexpw4UPCbWVoK55i4a0IyjOyHWpK3E086PYChx783Su-RwzfPytBiMepQIRkDEUO_wWZkFFLj51G3VvtVGnGxUFbpe7TNlYIAc9wYrHBAlzxulzNq8UjuBqzokqI1EtJXw
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7s0h6bajEHOwqQtzTrVVeVN0WBbI9oAHidv6dm5ur_e5d1ppuExeQDi2HiK8yKP72YW3bCv3h3j8rRzdMLs3QCWyaMyJ75fTDg5unzeBhyZ7F3IRAzkoOo7B_ET6kdRUfO3UbMFMg3d816GCQrWmUjmuwO2hP6CSXFJy5cI0OlqD3JIoa79UgBIt700cHwDIDnEYXlyblZXNzWP4N72HgtUesFc3Kzw9wH8H1sJReht0_y0gg6mGEyhZvV6AQRPWu9H4QPBdTqV3ingVFyG8cpL0ow0Iy5phkdcy6vF_LPTE-EFhQnC-P-BWsK6ICq_r2RXagGbR1h30OqFumuUzKiwdfed-CxUzmPkSq2PnsT4n71cpIfHXEpSkaImFlrOv89p34ObL6Up0C5PltbI1ZuQiOz18IRxDE4tfIks1QQBpElXV5VXhnRyJinxME2-og0kuWCftEdaxDLFGy4y2k8v47wA4vreFghL60ijn4GTkS5NyYI_Ig0s53k4LdeQ2gD_mNLaSelnxI6Ps6MZA2G9RZJ8vRmspsLY7eK1UVFjtFSvEd60FbbQ6j-hNl-lFKsfMuzgj2ePH_DSaB_0jP4gxzOgPbxRP5oz3GjByazv3qZlSFbH0Sq1GAzPa83p9Pq8tMQITxpKkdo7Aj7Jh9tTSqdc3_buGWR3CmiGN7lr3a0hQ_H65hWBPVTPKxKbSCzQXv9jCENYHZwVcRAtscLR9YY4r1WgtGdfs-6bIE32dV91RCF5k1C2T01US0RuII2j83z38IF5ms9aVS_Uto-RLzyxCSglkDO1WfM1o2qypmeuvFIemChNL35s55Me7gAbMdphYij0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BJkQaOJLecH66M_xkSQN6y-PiwjLkjNqIe-pKMc_gnNKFfXHwc6OJO-Znxh5xJL9nl5OXZZI6mHC-7EBIzZsQKALYcLUaMeydFfo7qRKfNVKVl0GxytJ9AvRU39_SyYt9jRudtbVSeodGaMJQYhjDkHdaBy-HC9kMENRTsj-p7buJ2d0PJqB0mxQv6rax34AtN48_Zxi2ZHKiuFxAo8v7AqMWhbUiNhvH9HV5rrhDijlbqbwtDKOfPsUosH_8d6rhXSZJ2m7
        - kind: bookmark
          row_index: 325
          token: BJkQloWvdoXabFj4xF5-44iD2HNjH5YZNL5ZI16lSEObVkXzThmra5ZwDQ8TZiV75QnB9rUNyvz_RXOQhjsjSudtKP85yuALifWjFD0IdU2p-qKaWieuVtdubSZKUIebSqxTu1w2nCOfy0LR6TTlz_yYpdLHIepGEWykswfP_XhqbBGi3VNQCHdp1guH6QEKx4Gvyg7CVOByYtB7cNe4G5Kg6-FTKkDVIZXQr3vsRviKgnjW6cPckEGGGbnk02LsSkFqCrvAfX_iUX1lbEqI0QmFBKLpi46NylUt_jl5SPSPKurjEFwE-vr-pif6b28
        - kind: next
          row_index: 678
          token: BJkQ1poqjthNivNoiQAWhUW-vOAjcby-8w2OJDIWh51QkLVU_-Dwvm6yY3WB7jq2eg3zezVBsORKX_GcLraQtzuuud0TYxyMg8qT45K4o9aRdj3nxQ0H2VGL4k5TmFFi5R1JREFj2W2t6q9tdjXY_HLhBoiWYzpiXGy0ZsYr38OeMXyRozzvTOQ6fDmke9k_JfDZtZAEbP6YV5rTiYylz8veyDAl226ICeiJz_sN3io
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: BJkQTYgtWvEYwkXU5l9L8zAkuyV_fCEzHFn9OPJO3Z0DzGSZ3HMRIsxU-8g7H86k_UmzZscy-aXKKGm1YNGyGBrlyI-qlHwWL1NfHkHLSsMu2JVzMhgVeGRP3GUPROBtuLTYhtsrHaU2qOz-LG4-1k6ZxMwZxrBZ6BuyNfg5m7oMYf-YO5DhivnBgZsc-BzovJHcl5JV827zkSW3EB0hwACtVeJOgtMRYHjCMKzph4KcgVYETq2oqY17OSb8TSJX
        - kind: bookmark
          row_index: 325
          token: BJkQcHlZTOuuTF92Ad_giAbzA3Awwz8qR8dSROpCnDNRC1UBki-NnuS3zbNaLftV76s-jLviMw_VBDedEBRU83pbYirEnSthcrDoFhUpleYzobPghStaO28jh3pX9Fz8KXIqT8iMRw0NbB_49sfVFplb8YlUSyIGED1eG344W0EK_jYHxlqUv7Wmtg_spM7CNAAAZpVob_FzDOn8cx-kKajvFIrBXvHwlgEDpElI5NhCFbfUI_CAOALJzgKtDpalNgixVqgalQsrEZWCfLsckigGjRF59iirjSQMRvlB-q1Wmof0Vec2hOK1IB4P1T-305u3XnStTUDKONOhRe_fyAgWqU0Oe0Y7Z0vTNPG8eTOMkRHXsucEKdWYTuBK7rd_yOw46m4B5D5J1bRqeXnaQ7gOZRY2ZNCAIl_vaDbrV31tiKq-AXLGRtW60bIjuxXMgKCn9Z2bu0F5KkWVaHlvfN8CRLEr
        - kind: next
          row_index: 678
          token: BJkQM8PFFrtTNoyfC8t1uGVV_1mSV86JM8OKTN4LjC1w2BmfLom6o41PTzUuJQZ6FIoUgwfbumZo1o-NVK4JEVVzl4w_r4nfvJSa1t66_IW_0GvPBTwyexpilG_BXphk8eYRvxSZvONP0EuHQmWgh2vyEaLmpBqx86agLIwtPylSMB9iBvMzqMPr8QK13LK6KsTzADN67KF7v_OJF61yMGWkSNmiypFHsn4GXzPHpd2dGtC0cqDhwMNN_dlZomf9jY3zAxPVTvl1wV62WieBR0kyI5qqys0U1RTv6uXf_Y3GvswxBAxxTyL_DYmj1vub0hx-W62l2KXQgN-sRPKvImpXupQYDRxGbGzYifdA7cFVM6i2fxf3EwcB09Y_BDGzSnAWD8KH
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BJkQLLY6bPzaRG2l6q-yIVA1KT63r-yveWszwu-yrugwr_jDTqMQV15q0P1jIoEYlzzMTXz6iv8jL7qY_iVHyWSyM-qGIZRRVfWL8kWV7s1XkxRtpXSpjAOahWbRY5ZXxZMf90OURzn74xXDKZ_HSF0nZu8pl8BhLZMnFuMX65KQprk01fNGAIz6dOser-n6v9hy02Eq5R2t5_aYnxk9_aPFh8KPkqghPY4xh2DaT-ISKAlFyCWDlErJ9NLEnJPlKr8iF8pC
        - kind: bookmark
          row_index: 325
          token: BJkQTkVY7aRTr_N4WXVPtj9sf_A2an9i0rJJahRXgsLXyYN1C_09khfdylN-nLpkv8UETi8trjVj2hzMYi_woP4o0cfL9vBTx8MOrqIwSbUvBYJvgJm1FhfyC0z3ILQH4f8qPk0cSxGaVE3K7UwAt0RLzeLj3pPcVdnI9_JSmScmCEPHM2dokuSKO5UqY38xdS_q9FhS2d0Fxr8F6k62fQUnyWhOu0U7v7tlHW5mTPKi2Qf_muSWlRcXpPKC5rFD38rDZ_9uD9rJZgoke0nOt6D8Mn_gp6NUezTRgi9oUE45MTKKLloxmJqFAlb5BQIPZE6tC3PNxSKhgNnMiBdTZ7TxfmPVLZTBd6J6EEs5uZiov4wPCyTJt7NFzizWkstE9S-CQVGyrT_U45fbGz-y2HAVCB-4Ujv2oIy3SDTwib27gUnMpYrMtTdgQ7FlNqwKH5RdOfoxdrv8oQVjb3EhSQ
        - kind: next
          row_index: 678
          token: BJkQg-oEawpKxsGjH0FB_Yd04auzJ_MqS-45AzVl07pbre-JvAoREEOj8WbPvQ19QKRAFtnoBAEKK1rAEkjKUlwj1Kj2Owcy4OfH5q6FuW8_tifKk9LsY81luuTbsm6JiP7DiZA7kfVqxkFrV3FLIcjkII513F__jUaAG-XFLVbauEXbwobm1qjM-3YrlOyGTKtANe7GXn3X-ocYG7P2NYaktdXCNxcqBSgATu9KFd16eLa3uebvv1tGrd5H8M4alRC2jRdbbUGv-_D1IeqXwiR7Igs8oCpu5NUFVjN9DMQ4nhaF3dtcODWG-849-871tejy4S-fZdWhjVrjM5Oz-eC-QGsGChiTBGF-LceBodBBD0ZFl8c602E_hymrN8AM1A
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: BJkQhSJdcRVnVcRM82FneSMb5BKASfNjGrCuPWEkZXZMEnWJjnWpx7ZCFa_CxNR6SKfmp14b6idUj2pgVsdw41G1fALkoHO4V83L5PMZs3ZTz26vYKTVij-L3lJn8y2FXg8o5B8fVBG1NfuITpyncGAT4oLX0u7RfxVgh_yQJL-0dDQQBC4sHE8zEfg
        - kind: bookmark
          row_index: 45
          token: BJkQQdeWzeeDiv9uYevE5oxLm_PxD4uiRn_XTYkdX_4CzHQTLZn_R2nj2QOhqXaXvT26Kz2dgCqPMjfRB4B7kIlacQnWq39Wwywuij8hke9-zifHRL3nwQdXApzqsxH-aJaW0PBOOdrGVAFd-q3hcCaQGq2q3f1U1X1cBXDW8HGWAdB5rAEkFVrMAfZdO9ElAz7IyY_pZfC9qxumYCU5us48MimFxT0tMJPQ6JIBFFatd2Mu6RfnJw505XRMsjymhPeS3csUym25W96VJ4oZHZ_GcTeDnAtj-w
        - kind: next
          row_index: 95
          token: BJkQbzqgkNA-_NKmGRjeeW1LmsOVpR2evBvJNczlOWwAz8cMwORYQToYCT8ZCwLUD5Axd64zvihZS5d52tzBlEsbatln6dEpk0z8sHYe7fsWov-6_1haN4lmfQdpKDvcv5lmSEErzI2Bv-xlKMeLbc5TD0YKS7MF-uoZdV0oJRo_mirus82lDH0K8bjRgKkljaY
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh5AG93JmNJ4XIjFDvcn2cTp3d4osiRmt-YMQCLMDpWbGVJwKHRHDBcxkdDtrLJgTwFMVLlhy1WDtS3U1nqdw8lVcwzgzmvtlHBLGoS-ku0QmkfJ3mC-ofxor84aKPy6cXnwlJh5xDfFqnKbss9vhOHkSckcypnTeplJQiMpwXE4YXsyYyoT6o_El41YaPhUNnVhpAJezWP40lApHb0kx81LMrHlHuH1a8HWg0yz9_keqyGqL41aV3wdIeVBbd0sAZ-ExCMiPQdOjwO4FSU4cEEH-8fWdiI4zY9OINXfOVks9agGjOzoI_kM-dGorOLfGoeDRfYCuSNz6Pxs9vIAhWCw574kgLJ6RwdXmnz14nPUuXocvyITMJ5VaQYpe7I6DqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoHqZX752LtXLE5NJlHjqfImukZ3JPfUS3nm8FhX1u6BGKyi8c-6H0fdDoabczxRZRa-zd2mLSgLJfL9379WKgjiIdrPYT_E_Rf0I1EGK0EqOb8gCq7lIOfE3l02SlzO9dj7PHCdcTlIfuTeVHjntWfKmjtprK06jKUcjW0nmc1WouRs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6v6aERfJ7IZGh8lGC5RemvKEwbx5gWIJJ5j2e0RJq7AlkkTukEN-HphRETjq5s61IAeAQkN6q8sneaRYaSO84cyxX6-NovQdKJOrqmaepQ0DdoyS0IrrPnnUkC_I3PwMliKXU4sjIOVxvEjV20EsGCrLK95EsTFd1CdRkKjUCJrcg1bU6NarbAN0TJMsPN3zd7FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvQ_O8IEFGTHv50ndlUaK9eRgJ6cQqe-D5PGxyC_qDzMVi2BkBrUxtguPkQVrGz-pphtG7MgPaYZh8-IBxTsFVHai0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BJkQmLGwBeSY8vSNf3WOqYo1Siu5dBnMZb063mWoIr30ph7S3hsSlxT-25L1nXDxcFrAyaEUYbjyVw629_4wHnGMbzR9kzUJfGZB1gZPFFuWUc4kLF68a7g9W2GTivMG9u1Z1eyKeUJ4irQ3ChUT87liW-c3ahdpT0PIaHN8ZnwCy4ynjUzACLRldlb0wL3zbQ-enPtlL6Aakws-mGfe3OnV3N6mB7a9KHEIXoRJ_u8jJC_1ty8wTjz3tDEucd5u4tBBsuREPNJprpsJ1CvfHb9zKM0BaZrmHx4nf5vfqTVY8GK1kJdhdz3TPeI
        - kind: bookmark
          row_index: 240
          token: BJkQIRTUE_ahres93qUw7tefkGWBvzyqT1ibZVAZ4PZDO1WBjStagw_XJ_V-ivC0Zd92qJRFM6aZtRFLEXYjYPe6AX6FmJgCVOqqnlPbIKgOXWa54tfZ3tfQ18SIeet4s2nTN66q-ORdq9D-PMsrScsb6AxbsDsXVsaXsjVTKDVRNsYc3LXSCtR5e1TpLNXg-0vSg9c-LaC8NC-wgtVvMdz8LtcDOu4RumTn3PR5VX8RnD_gLlnsKPSLpWszBPvzjhLYI5qNCBZ0Q-5azLFC6m80SrMi32J5KBhBBBti_3fAhb7ZB1J9b-wdoYB_OdltI0BbS1_UrkChixqYnF3eBWfkOWHrjRbESpFrnLBFlypFjgXbRQHa4EMKMQlGkDS0mS5s4utmbRGQmSJ4MFQCOfpv2XGxQkI
        - kind: next
          row_index: 500
          token: BJkQ0zyVSc1dGztQI8vkxskC3un6Z1M-gJFg1m6fqrUqLlbjI1a5B3x_KGLghwq06_mCqIi8FRXJomaB0Bzr3fYSng677wiyTH6NaPXFll6yhLKMY7NgFfYCmKZ05RegNWZHUMeAaPByZMhq1oBziVqvmxRiyGXqTq2LxbWJe-qFGCt9hleR_zHjKbNe6vMRnGzf4fdVh2U7RzwyQ3j80-h9OHVPsX5Qjt__LlN-B03ybTUlKtF8LCg
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: BJkQn3Oh7pDFvj6BC7_zlSsOjpg0E3TvGL6Fj2c-4EroKHlL6M5Z13QdCzBOLV3BoVLu0qkLyGrmxCyW-B_u7itbbtRAid_akc_C_nucTNZyJEhboAq7dZcjL-T2loROTmP3Bs4lqF4H7VcjcvgX-GkRF8o4t3ykBwBiXXUiMRcGYIpd8DsIsNY5nmpN4dGutk1a2uaYr6Sjm0ByfLT4MSeTIXfmhKvQPiXFjVeD0yyu8poACTvfuqki3wDuDv03KsSAUN3xOcbwGIAn1AxLNL0724dCGdsHRLUBSmn15vLh-w-WHo1wGhamqK32IJtpEQLr3TbaRN_-4w
        - kind: bookmark
          row_index: 240
          token: BJkQcIEsswfk1Dt3oqr4cTHzyJjBskU7ywnsyFVlZ-Ss5U6_JUV6gdec5DjJvARLMcJbb_BHLqFcY_5KK7d4w94ZHchvh9gnU6HHe9gtWRUzsvtRgA3NNIww62Vb7AE9YK2-7kgg-UYH9l3iYJh_9mfSVpm4hNsNC5SHVg5zHDGdOOl1inSP0xOL5_Rpuv-AIraSFOTmc6dyW9arlKWoAh2hEDSf2wNFyJQO4jWbB_bNh16MBjLJpez9utVQPyly9X1lQ_R2NyuopGJ81CiJlKytLvd7yfDggz4Yvb6NaXAF11z0g2JtRTiFFJuUQWdrjjEGWofH3VvVJyoUp0cjkRj-bBjMlfgD9ft24kNqQ2j4R5X_9asiyiW_FgloC4KL2csZ-Mac_YlheRVd9WocujLo5hHvSHRZDILKP2xX--yVKantcu7phmoF89t8eNr8iHFM-9uBluVuDD_en1XIxrPaRlc6JsGDzvChHQrh0eFChrrsMq04olXVpm2nvJFzpvNjkkBKCkonXg7sRqICwsFoKfPNb1VasMyc7MevcoUnORUKP_S3eQpoLsejHiTZgKRdHtA
        - kind: next
          row_index: 500
          token: BJkQG7BqatCMexTj_8PBPiNf36NDVqqKqGEWujs4Y6A4Ymr0uU2hK2e8KXGPZORmgGbZep77zIZh1AUaeq75wEKQQKcxOlgqs3jzCisbD1iYU0KIrswrAdZAEAWYerpFA8KmJdcdoT7Cc5rL4Y7hB0qTZ_wcqYKoYHNK_hmoGcNvVFUh1nyZ5FsTuoQePBBCbeb8_qe-n2giPsWtJvMc_mCHpj0OWRglwLGWs0Tt45G5nY4_j7ALJEysTRdyb8gvccdzWrnb_1IlXG22nnSXKgFAyz8dxgGCVv5XUAupDwPW46R9ecMEyrZA0OPIocUi6QsF3U-9B5b8vkhJXmzNE0DeVIwj37XGOQczuqaP7Y_Eh-E-3fCY43x7Y7reJD3c7nGOqf0yKs1Pb47grL2AS0iv
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BJkQckJw9WvUYWW-94o181qLbyHnGL6QbyBBCw4BKyq0bx_XphKK62zjgYgoW4bqrbVa15VyQjvR_yH9hlmUq1uIfrOmjW2jE5PS4EHcDA5l6onhxQzhSnM60-PhQgewE4dAejsd2kt33dE7W3jCXNTPudUyYOd6aopYG4S9CceKzj0XaAJMczDq92nOiXLYbl8YQThwwVlQAQJrHZgYi7j8y-K7MlgonvxyCRbwKMo8ceoSi3xmhfp7LJsIp8fOnz15MtaVegpHcqYDRL8
        - kind: bookmark
          row_index: 240
          token: BJkQZn5aQ1m9SrMNkpA2rdXBVpXr7Oz9SZNCXZvz68XOpHc-LacCHPz9asTKIIzLAp5mETKfPXZ0z_s2jmVmJyWTNOoWYGfBP9STPuJ_4IC6nz8MNc-mUXBYp_0krMxn7vEda__V0EJXAPsBV_zXhv-mtKrJmzNSK_W4qFYOWzJdCj8QN3puxn3gGmt90kCyWpZnI_YcRALIwZiV8mGsE359a6PprBPbwLcV3ECkziVpTMSDtvu2Jll5SloF-ClRBvihYV_1fk1QZN389gMSNe7TZqsHKEzudexMSsyUe386qazlR0O124WZI_Ax9Kj220JOq3irOxHaiZ-0qJpIgf5EKg-bXXvyPlJL0XYwKl776yiGQy4nGXjUwjOz-JGmTmkoiypI3F9EIOj8OEhhUTT69N79uyDrvNnly_mLizqssX32iTDvaqDvmGAPTWzclkyc72TEdkOwHMw4S_tGrQXdZHFYIT2MYac3mULQeU6kPYe4SeWCpWOVxODdGxU0TLISto5ezBlohOp_rkTSwTjm6gKhHh6l41T_OC27-qWLkmdxY2kABEbgcXGwXH3YXphUBMHfNflvWoPUN2Qws_tXZiBRdn7cPxFe_OTSZikH9J_sN67RqXO3nxSZomwyJqaY90tBZgWfPw
        - kind: next
          row_index: 500
          token: BJkQ0OffbrioT-V7W0VIeBRPn1dXQ_cSj-GFvSn9brapSQMBB7x5cHKOa9zUoKsyh2Rd6hzc7cFWDhJNUukQGgCuojuq3MDRFHecAkv4xNwHOqaKgMkZ7cd5xr7XJqXZd7HqbkKzHjtj5zj-C9Onu7Ma2NUDGz9HMyErLiAeMJEpGmI2s_q3iLGGF8IuHAWOBCA-tKZ38Y_0Kd5A2HmZaMY8BX_UJCz6EToZx-tPbGzioizIceK3eixWhhS3mFuLG496Nbf4q2dqRn0Ci8kRtCtI9In0gN7yj6qIg3woM-SPfEk6PIRJLhFiKRdcW3tMTokRCVP77bxjFAUGHTJdlFJNwBdGfmQPSWwpXkAJSB_DdNqblWsgHLauVKCLUqk5Rz4smCj0aEUdL9phDSIXRc7B
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: BJkQtOZ1q7uGhGmZGT7sidKgenJx6e-kw6TDNufJPy6AEyXv2CGxSjMC-zGaYrwu7uGrMxeQSRs1CC9pjfGSkZdMD6eI3Tke0HlXwYKkkjWSF5G64AabDI71wxAzHYeVY0HUfxJ6IQiGH6AyQX14xcwJnbr1DR3vAHigFvenEaM4KanQ1i_f68ib
        - kind: bookmark
          row_index: 3
          token: BJkQa2ZI74QwKCdqFniF-PAyQvuM4HzT7oldwZk8q5LDlS_45spISl3WD2eG0j0Bh9dY5aLMBSJUFv8bphK-aCOwKDOjqfdAivDZjdBD6akduNrCI5HSHFlII7IqrUTlOUtHziL8366-saKafFtMBBu00DZ7uNQTiEezEm28jbkdhnhuduBhWoW4huyKWY0pXudI7ekBzHwpjl8Qhgs_uN0M1wIOf9BYrRzO1DsWNDPXqucdU50lqEDjwMnr20T5-_QoZBTl3AShzvKx59-NGIYiEP74
        - kind: next
          row_index: 7
          token: BJkQC4rb-XYj9-r8DOK80yzZGEPJBADTKxcBwoUgw0juQOalpuhtyXyq-2Fp_y3COXO2dcCsq-uNuy1UuprXZ0Q2JOhEgFo3-jgUaMntVxxU4VWnwfYnlZkHGlFAcyAW1dMqnjYzlGZo9sCXJ3DatHtMxEZPhgJ3aNz4DhwjWbFdsOmhB-8Egyk1
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzsizIPQdkvF_PCQJKFq00_rC4s3YHsU_Ww66QnUEJzBuxFNpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: BJkQE9V2PdHLE2VI-zV5IoUzLo78OxJQb9FOBBX92zt41itGn8XPYRJqx9FgZpIHFw9k_3LOqXsiiErn2lWwa5ogAi08f8ghHMUhyNIgjQoPaL7kTSCMbhKFl7fpv69YrTz-FzkKSrk9xZiIouXDdaOUiyoNSf_MIxeIWT2UzDGuWkAOsLb0STi4IZfeUKVql2tpybBcvgnXqCIdyMR7w7BPV6G79kJalTDWT7BFNanB34Fe439grz0o9H2Qv_E5LLtT9QXx7bGoTXNMePk7MbhSHIJKrRGVX3LzU7_mDNbS4PoutpFgizbWF-u8EhqXWA8G3F_3c9rF3EcUUbBcbyE6GOi4
        - kind: bookmark
          row_index: 12
          token: BJkQoDtwaM3-E4oBWCbX3TWNS_1tjPGEoAi4Ns8U810X_TLdJ4Q209G56xSd1L8-Kjh-4IjlhSltzQziFvGOEpdkEDMP5hNq_sYKzdEUI63AZtO6Ki9F4OUsadh8Iuec071DEJHVdw1Ropzl3WHsJZwA3FVh_6Y91ajzaHBRmmI3Gx7a0nleBgb6lTnlLnGDwPpsBISDsmjj2GcPyd4bhk_IU96H-ozQgyoiuzftST_dpNpoKue36awTuLSeuF6tkrnc-7ISzvRFnvomsCcXpEMK7QsLat7MypRkxj3k2eSwsuA5YyqcbwNDhqkl8qTlKoX8T6zFud1pEf5ThhL4x88rRqfaJEn9Y1njkMXrqonBkmYOC3P4_Nh1-yc33JmRQU5YUfutIXUjix6Mtn30rjWjG5MyppaWZvKjCgRmNcmR-CL3LLfERjgzzBYE0aiE-rdBwD2lDJz9XgQGdd0RgoOnT2oA8EsnCb1dyLY
        - kind: next
          row_index: 26
          token: BJkQSpCD7uzDPq7NvtlvhQ0fnaCeiBm5mc47OsSMGpoilSHCWs1_t2PigNkEZnBiuIy-363maHe28NqqfXZBcjrEx4Pg4mKUPZtd7K52Hz4q4Ba_qpoqDTqgJakTEp6boLPSPf1mYKJGtqCmmjqRjUkhs4sqdeikeROiaJs66_4-uHSxPw_LjEqxNSvZyDXTFjg8ipBeWstO1hbWiwIvrS0GFV8yaPoQhq9TrlW8VkvDTwtRf9wejpFw
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: BJkQxGisKbU8Ubxx9F8eYllR2B7exzt1zGlN_EVbg27iGillx395HOdR0OY-6ZXjI6oIIgKCuiAaq9wAzMzI3239Ip-x3jWobhDK6CZUcRYJfPzOd2E6MpySSlgaLoUE5ffTgYqJN2QUKHke9BS0zMsYr7-WFkZUwj4fQZPrGnGETs3UPr06zq3ZgW3PASkHv-ZbBcbHlZQR18CYdT1BIxe5H4wCCVDkRWB1fkG6DDAaAh5RQp70zbBdAGj3aJbIPVkapnUuVJWD-WorfYP9JkxsXZJj4MnuK3Wfbpo017JDzFoRu4B0qNBuOKzzacTdcrhi2Ec_5Ri_8S-Qc1dOiIB5_IGI0aCyhH20W9MPHiB9lQ-M21IqdszZ_o5XjPj-EBrE1HaS
        - kind: bookmark
          row_index: 12
          token: BJkQLiGjD-cZAi6OKeOS9y8RbWp4rzbvKkXZrj4i0HCBoUunEEFZV-YurUnu4Xzq7S8_Z9wPIEQbrZdGPrq2lq01WeJrLJaJIJczfq1qHClcd5t2n3q0GcevQGNSvp3MHkz1D-78MVdUoYALbTszxE6ZPnkHLjkgCl6mIeBbu_6QU4a291-nWTn1KR36NWMAV2SU0pVMyIGiD8OyRWPxCUT0OqAjN33yZTz3IIZY2MYMct3bJiP-Oph2Xk4QjmyqiKqOtFFezUvTMVXKlhJ78gC8vdW-v5gPbNuty3LjMro33P9VGL0KbKaa4pg4i3Pm2GD3zl1zRQJxjOqw_l9BTv21ADfycmql_VgJ6L2Za-nmeo3-rjEOumT2tcZCqVlUW6Feh3u4l0KE6Nsmvi4mRgh7SApmj_0Bnt__jQbzQNFjyhGtS13H31j888xgIJUTZ-Nj7eaWhs_O4iH5zJOk2KOLiyG8eLSUSasP4Tncj7dHbwokGUOWnXYmxhMAb9sy0vtXhIKSdur4qR8pdslnkf6KKfJvq1rinuFOs90Y1wMjJrdbHYhVdOqFGjp_bZFlJfKDhU6ufvbCyJ5oCIsUEBE8QvkzJ-g3we-5SzPLIPLyffgDADjNVuyx0uFoFLnfOPf5NbVIrP9DlW0Dow
        - kind: next
          row_index: 26
          token: BJkQbBcLhlUNpxYZmKsz9hyrLHmISsPWeJi3TQqFFxAxR3Wcv7HDbFtYVYMvXJKmOy--m1tIJJPvwaqo6Fd4Msz1VCPbEG_vHDUhpX2nrkhfI9DlfxUzUUjNHbX-hDxmyeQEEEitkg0QKp4U6MRjJi-fkgWg8tsIHwMQZJfujunZekW72ARemDUeoyaoPW7agin8vTyB0pyR53liC_YpZGLyZCSorodKCvWt-dZXtBDdwkmYVean_gueq56lrMV-O2f1otb9YVQlsmpUtyiuny3bn-YuoW0muUJBRYsI7GWX-fPLkkJpIoFvb1dbTYj_4EIQqxes3tQODSORfk_284bJOUhoqLQHJ-dkv-ZbjAEfCgvNuQSr6kh8qI_322eK_Q3-EM5JuY7QFZPCsbbVamJnCUcsDC5moke9zqtMeirFkcBwIwI
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 4
          token: BJkQUPlWwBoAKaBWbxx5m9kAuTxLmVInpMhmizPEq2ZXmrW6sRc-aOwuZDt8guS29sy2WJTjktYvybLAMRAA_GJyxSBtv1su1hTzrFxwFOMnwTB8_VIeNubDP97sb_AwppXJSAWLM2yZJBMFC6J3t84lPMIINXg46Fd1oVE5Nusx4Xxf6EuVvEVa6IUqfxKSHT673C3caESOA8OuaUllXdIlj8TJu6lpOVetA89OmpcYNgRUy0L9ZsMnFAe9hnvVIeVMG9UTc6uACQHenwMhxSWi3JKhFU-unoNKdut0AfSo0i3an40TSsKlsCUSNjCm9zHkKvD27EeVioIBriOGCz-nfgcpd3OhqN3lmjEjD0Fr7gx2Q8A3n-xMx5xrA0Wd-LrnJbjZhZGRpAoFlp9FwwLnE2bvhpjBjOELQrR5aA9G2sP5
        - kind: bookmark
          row_index: 12
          token: BJkQS7-4coAfZpQEyJJyn8N31fSjx1RmAfafXAT-rlHgiGTtO9d_gWbVVSAdnLY1CFxkIrCYdR4Ax3bha-NPgcWkMqcabTpW86kSUFnm9IvuWJ7FTpJbZm1HWVkSl3Wz5Pcold8ga--NyWU7Ncp-c1M2twvmKMStMhtfrB2wfkGBZ43GO1tyYbObWWnwQp2gfQYEBgE12nKEoqPILGb2tqKbmnq3ZT_Q58JggrASQZKKI2Uw81X7ch9jdhcf3mPcxRX2sdupH-KJ2aPWfnVz1maTj7lEobZK1kh6gCAXgnrhWsuCrvTHg_4CeKXWqiAeGgtMoqcCAOQJHweFsRekzKElibCSWy8bb8_65z9sDC14k96WUPYS0137Tai-71pRSytjOdkTxH7I5oKoCnmM8FvZpYL1X7GY3dKAt84hbSQi_5xcwgNsrHqDu9O5J7M34ovnDTAAdlr4aX_syhWhH684ZvB4TMnoM5mTW352t6sbgrkbtl-lTGvzDzdNLLTl_5nu3LSRl1GbO4ezhUFr2KMceXaTt2VsN6YrE76vvPxkJK8JgyJnqRCENvww9hZQX_g1ll1cb5YLcb-EwrIjj4m9gh23h1YJyFDuvXmCYnbV_lBBS4MAcoHRIk8Fkzj1zna2MbV-0HVn9FS3J2cf-A
        - kind: next
          row_index: 26
          token: BJkQEcChqmueMoEuU5xjWIHI4mbgKTa2nnuG2Ofpke2f7R7p_JJWWcveAIuRW65fFtjwCkrUyYBaXLoBc3tsh0Y4NF8dbivZMEUb7h9KhOH0ullN-TKNjW8a_NLLWZP1tnKy-ZSdKeanKp5hMj96OJLYHrZHHt-5YXmd8_IpAMO0vJOXkHVLp0DFOYr_8ze2-ce4FB0mwJjQEsr19EOWyojnm05gZLLCmU-bC-sFSRkcWE_d8Oskc95Vf2cTi3VD0-3TjgcH_xLAG4cL8YWfUaJ_qoSc3Eq4FCR_RLBbxmeihGGkQRA_OyJMvewftScByQg80jYsswD_MDj9OCfiWNerdbw0
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: BJkQSrjRkV0V1kwapntKsiEz-_FlzemjPd1-UYLz_tfiFaiB1Z_TW3LJGLY-6y9Yg32a0GnfsY6XaBLK7iCGeHoQ1La7GjjwN_v8dmW94wc0azAQLy-o0EYAPzGu9MiHXUO0BOVf2lRHqWeh2JGiL7KBKsh94njeXKM6X4VbVoY1t1PYXZ6nJu07OS8
        - kind: bookmark
          row_index: 69
          token: BJkQc_t-kvrd7RuV2NewTXgAl-XSAVQ9wrKqpoL470xThpOyW_pIhpyj5KhXBbLjJ6SAngF_VYxYRUyROZPXBt0prHkMcBNKIZH0odoPdYAGyyxZ5Dag-ay4TYACbCdllThn2TglXkThAoRezPRkN_EUYSLaUg6ajmkBeKbidjmkL6nOFmPd3sa0BOONT8XDgLFvksg8VSzP5jZqKwG-iqXhkvm2SiUnr1FmNQMAgF3osXdXFNycQ_fCq7Z-l--qi_k4lBE3lnCj-981awN15hgDDbQUMUYhjumSUPqfWBfs1VAfBgrxxNA
        - kind: next
          row_index: 145
          token: BJkQt-u7ZdHXhxYjZ8nUVfOzg29gsqM9Fwq9CcJICKxNTyx46TI7FtWGSu5_98r0Hqk5E7yTVpuEx-VguAWvrvvBk6IpRb_tR28M85KJ0pAWcVQnTBTGnU5Oy_W0suhNOSFl5fEYVkTdLPeIK7FG2O3QNbI-bFlucnQl8K94oj0NtfM8sVbfDpRvtILUUTLpUqeIz2mma6uPqrfIPrGDBAEpeJ04ow
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYOcvUNeaxcxt3Z_URDvuVDZobmNy3WTEMYdLOrKGq4ee__VvLPJE_Rj2BJIqUyDDYeM1kl0JagVIGMjQLyjLr7c4fsbhFDtAeNOlSG4aIKXqSH-3e7J6Rw0dZdigLdeFLV5Ny51kJQqI0sxWUUdRIxJcr0snCUF1Nji0xIJzLqpBwsRaAikV0tgkw5DbC0AcXtxDvekOA8cVPQSULBlVhU8pdqPAVWYTATQ-XUl2Ipr33cxqGigEKgPSpEjhINzXayJKSrHNoWJFBDz3tO3shY_0zY1UyxFTWLaP0fYQ37BI9tluKVWGLedpPpgZDsmjwwJmyw3bSLUNDTt5TnnsJ0aI1sCU_Pfssiwsc-gy1sRSZO5Tpnr20lDkxDB1IWx1bSndeyrUEyY5R7Ka9EOrPHkih6uR42cPiPaUr1dAU7DktRLaDQA259d-AyHYxwQSPnqug1ciQxMSBpIpfQ4B4nUf8ZhbXsVIGnTYTp38f-fJAWrPD0sZafc8L_x1fIOAFrMeALPa3v5Q4nCoBaOvI0FSMmHJllN9lPinjfQCZJTFtcTZSrgWs9_sfjWyKpQSE8P34_AgdJfpXOH4A3golnyYePWk1z5Sioz3u9tlcqIIaz45R4Jf2blb5DjcfX50JY6Jts40m8oFX6eCaKU1-Sb-zbLqaBQd2wJbu5oQYZSBtH4aK6W0WS2mXKe9BaWEv_oKU4jLJ9gw8SWbiUFFsigXnLaqJ2AxAMWRv0fFNytOO_U38DjQsQk1Lcl_qJuXmsEHMhJUy11axMaP5RQPjj1SO4ZqrREYqo9pFlpzBxv3Pl-9qkTSK6DeOrK7lLe65j8FUGNEHcgM8E9L-dgqtrd-593vSNGjf53B23JoFa6G_vMkY2el1tLX3X5KkfE3SO6SWW2meOu81r_xhh4GMKF3ZdQ4QD2vrmy-r8JX1Q-VSNO4breeFHxYyeiEC0C1dlGt9wZqCfltRyUz9ME2MWkXh-3IIu7Rx14hX_Y8KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BJkQDttdUx_oaWnDz3o_wJd4s-PdhQ70KBN5taLfIP9WrTTa31MHiGHI0cncIf-PkULA_qcXFiV4zyGFlsBzUCQ9ntoB0sxux-5sE7RnorqOf4rnMS-6gMhyP3FNN6VPTGE0SQD3Ec7f52ssti_GD5KjG7_bpSfTwZrkgOABAUEjtDaKIuI5NQtyPtw-ydMyXp15PGHFj_q8zI2xQfpUquTo1wQUJsnq8H-9KU91uXgJ7zY_ugMzH1CCX5r2W41z8DSoI2xt7WaFGKfNrkAgfo4fk6ds9xWBuRkKkt8qK0Cb_6dxz_Jo3ow-g2vR
        - kind: bookmark
          row_index: 344
          token: BJkQ3WA73XqZamHbXY9njphTWj07r3-OXVG1P3hq1364xboF31KE-SCFYj87WEudL8RhYhcn9vcvz5FyC1aUlxVQrz-IJr7W1OyhgQ_0RpgaZWkEJWs9heQhtMxX1TlU1d3AhhM3ac7iuy2HzBuqhIermC8ePOplh16AFWV_SuydFRLVaPNslaxu1YSCx9BbLhtcg35PYiHqgxzX81pYGgxX3SsCz7WpPiP2nAdQ-5J85QNMuBEHZIlkp41ZeNMmYS-dofkSlhE2SCH9kUzJrZ9vk7IQhcp6bjqqJ-iQf5pBFqJIgBBwP5ZcrnKcsko-ZVpK9b1_VaztmHym2CUqco3v1d2bPbKyhDUheroZMskMuq-TQOwfZMBfWmLDr_YQKVCxvlaXxT9IxRAz4XUEsNteoMR7v3RP_tFoNFGwtmhkD3JEM3znTM5cEvoXmTvmqgEwfc59ao4w2xgrfK9iBYgcakTTHuXI8Oa59lPzympi2mbH9-JgQPCWidDxOp7B5zgGUd8B7BLvRu7huHvimzB2W9n_788WIkoHqZ1oxHjcHjau4S-IYV2W-4kaK906uyUvAxW67qDhAdjLPT7WDgtg2WjgIgsZ
        - kind: next
          row_index: 716
          token: BJkQaiXYWPaXgQ_yDnmchv2iO5JHrchpYKzW9pRG1RIMPeQhN954L5125fr29dla7UK_GybHkzkHs4aFdeI1IiWp1asE-NgSzX0omnwEb6meqzOAnZM_5jbdLL63FjEfU2k9OZmsgWke5_Ule4MuVtuDWeg7pYYpUWYyl5iu38D6_uEZc-_DBND8M1MoIYB9ld-LEH7b-WuHkQbEAMwNgTE2hGaF6ORskfMt4Uq9VvOxFx4FyWQQLNILoauuCRpkPpECKjFpdd6ExiA-y-Ks5KHfdWxGidrkb6s1vEzzc6H3W-TJH0uVy8-sbwHrJIQKkDtm9Q4KTlL209c7T-LazLe9w8H4cvSCjXWcRv6n6FQeGkzyCLMgx7BBF_mlmPVoqcYNUWiP_hKHM0RFC-wi2gnA2RSt7e_arCoI_zQi0TQ5usMBxOqhLr1IC6GnIWer-MSyKciOAZpNOgst3Aao-9sUEwTqHoetO-q89x7n6Ud1VrP8jMzC44bn63eAF_ifWmQStvz_
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: BJkQm8VYRtMwLveamdyNVXQgcit_eGMx99JJeTbq7DahI7ibbvisrS4hByR7JPPB-71f-bS0FVfTjRhoam2w_E7JH8UTLZnGXwrb-IF-Flzg6KBgPs-HjHGTZ93fMtBhxhOvU9PTyK5nEcymik3BjV8ij52KAhAm-MUqWVQG7plbLH0U4Y2Ebk9ZDVzqC-ILztFa0uhY4t6cYUvPcdoKo6q7z-HAvtIDZy4IGU3LqGg8yaMzR8H5cng70QIp_eocNX1sEBc
        - kind: bookmark
          row_index: 344
          token: BJkQb9dQHXzibRA3RMSBFoWnQwVMJIY3ttvCGMiMs7uegbyN-w0STvB2_-zHiT1R4NJKRyv16eyXF0sm0FxlWZGEaYZoUZxjIvFH_crhDHYgJpEbF4ks5agyeB8goN08Ie5ZvCmcWU-xLIip5BNh8tQSSz6DZ-vgMvTXIegoAukYfa3pBin8J9hWT6oqzzxxb5njJew0sZ1ZEtwslxD7th4SswCjlaHuSgG35iKwYcQShry5oWa0oLlUJCQ8cnqb3WDTqDUidIr6RJDmN7i-eiLimVmTZ6rvsdL-1UuEdrt3nY_UgD4OIlox-C0HA-d0-nb-TSfr8BHbVwtqeprRgTYeHv-8dujhKW50wcZ9DxteeKRNFwnXmrD1GvYR7LitE7iI9oQ_yoXilf8L5r-MacgweYTQdLZILj90w1AwbL37VfBkqGqOINH6rhI3CWdmjrp-w-FqEKemn4ZyKt-Moy5TCgBpguQ3vT2m7jsnM0JQpYucWHldAEED4soyXGmhGcWEeYs1br53S108FsHprhWWNQaUXMNPgLfH
        - kind: next
          row_index: 716
          token: BJkQ__8TgsAw-AsS4fw1T3GXYSi6tuZmZWYtFljS8iKs5zmQFS4HRwLBRw2LZN9YXBf00OgFDH3nTD6-cZ6hpMfKWUKUYagcOC3pqK-6KbWWWxaYawD14nkGcgxMXaizWPutj0FbQfaMvUPr_XrdkKYGVaKSEchiHeYnljvOzbe6MsryAEArKQtXcytdfyQbng04YNTF0iHy2VropvmgT46RYTvmjV2Tq6jov81qUvRhke1XKbvLHkpd9tbtsta3akhAtPHKwAAcLuORx6E8bYU_wMZhoGyKllgav1q1BRDRvmc-O5bPEyLiDynq__EuMrKmGltRPK5sRaC9LFKO40O2PPoI1BU6jNAbMsf6UPmIl8sHAxU59XbMlIbqQlMDAab7518A9B1rLdz7Jptv4A
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BJkQU2cifX6aswXNe1bU_DE3KAUZ2CvbOdgk74wjcgHNKoQlr_Pg9fYxczCFg_fH6jW2Ul0pYGA-bS_qSW95to6vIS5c6CdSj9fXLUVNrJDg_-OG_b7xUI49eAYjBeXI3EOFl-Zhoa1T2EZUeIdiApma1f_7g9E_-d_NaPux-G1zwTt7BCIaJYNojfSwc6oAV5M4kNUUkHrU-AMjuct8Ilgsff8tX-kTANGE40Wc-AkS8TmCKFlnrUmAtU907UkU3rLg3vqunYXxyKOm0MBtZHiRGYl3iYfeWyX7cHNq2CY
        - kind: bookmark
          row_index: 344
          token: BJkQ169NQ61I6s7X_uwgrLn-eTjbaff3d3Hl4YYM6zpDud3ULdZs-mbMfOVxsosGm8EQpE5uSc3yJ64KQMAxek9akOescV3dn4ywwK0s8b3ioVFh46kC6gJXKiRprWWk6pBs3gfbX-ZSpLifCyH4gjaAWI2UwxoHmQJZ78Tua2v6X4sBiilC80BrWZSLm4ixad7MEa97jrh0TxfvmmmLB98XlkMOIiBM4UE4eoUqiZSWEScCWzTCbDq-MwSnaPFY41oay6OLdcGX21jZwtVLJbccdbLCFOzraMuDiIwwZf2TFD_5AKSaUpcsecW5AXaDWV1BMmdYdzEp4ZdcUi6lZP_DwyEM9vQi5lte862yW9eVwcheR5Qpo9QeOOmYMymurp3QA7R3NVtC5WYZTRh827XSi-7CtwbUMdKpLb-Upzwq1KyGwdU0Lj5Mdp4P79WaE0F9ZPPhPWyTlV7Np0hBJqiXI0XDxF_JbRz1KN0IYpNz-8kvbGeF8Mt-7z1xxhUFIFI_gVVjignJ9nzptQMoqIvttkcLpm94XEguEpHWMX-IxIsCRXpj
        - kind: next
          row_index: 716
          token: BJkQ7loaI7WMLm8o4ldXR-m57QTYTCHXV2xeHmsiA2PmC24fVyL9fpPypJtmnQoikVeg8esMi1NdsWwJoMe_JUaUHaMwKKBPHdQMaKLQgRnCyhQpLXtGzhG1Ld_-YkTfN1mXj9hPojNcf-EXuWaahQszZUIubCGM57IodF7ARRUnNJE7WKtrm51K54NBeGxJ18x4fKQfPAFsLyVTUaeoSaidnED01QGBGi2hZK6dhr7vlu7PLnNZHJAEylfkTRJXEYruutgjo8238Z0ZnM8f3YWEm1a7iLiKwMxjmBibQ8XNbxaJ0UiCJmbf-WpQWczjKW8bb11WbQrd_-_sgcyNOsn8HlnOTIAYLsr_O2nPe6PR29INtRW0hqUwOFw4J6aPS6ERuwolqVwWqQgfWtWl
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: BJkQQYPfV-_t6o5tvnpVLdUFajbQTY_5el_JkzG776Hs1uFL2vYkTjyIXMLqRk6DvJjCP-qlUUps-C1ROZOdqsj2qqnsustodKQVQ4Vu1i0K-j028_qjU6gdPwZKAXIAag3ry4X4N2ACpaa6bOu_ki-LCk8pJf4D-FWTb3_DGmbVL3xYY21vqlznX9Q
        - kind: bookmark
          row_index: 49
          token: BJkQOFX0LgTs9Su4EckwPWpXXZro7PyG1txMNQkLRSMwFzGS1eTB7Ea88wvFEUClJQ7CGZ8ghSSAv2bOZCPRm-58pp1haZ8HhaAwjpkw7-XvApiG8SnkG0Xm9hvVx9vVEVlWRj8Pa3cFWSzguKj4vsM5ftep3jvQ6Rx5sYmzusDPqb73ZxLFz4Ci-YCTw7O_zlM6sT-Y3ZfIPikAVi-2G3cdeo4B4Ix9WyOAV-sGkjpig3UiiU8uH2lx3voba-m3phWcXDhGLg0KUVEBim4Ns-Z0
        - kind: next
          row_index: 103
          token: BJkQat-HKgiPBncJWwhjZtJOS47N8xa7rXJaHzz5MpoAgpVCaV4SUfIoEVi3clxx2e-kYJsFtS1DYNayPKwv1bm80yMK6MJp2tG1Pz0YwxOv1R8sKaPtnE1dlAF1w7xlzbma_Vtrzpwq8ajnUaDXC_50MSpFb0-nJCUVwJmfVuS3m1yacZ5VgF6v-2E
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZRYTDy_ArL8K8q1pAZTZ6TVWa8uZw5_pxyg_wr0yZZjVvRn46J6NxDMDD14LD85eP23kl1GmaVILyTZZ7Rkr71Ex5BOn48uIWuEhipxMZAh5V8He3aLzzVnBMA24-OiG67wCqTHQMFRDLwh3apBJvRaXhUjhnQo4iOP_u7q_Vdwk3SUgEzmgO78VkmU919MXXv18urXAMDCaZ5R_E3P9zvNqED3IW1R3dgLu5qVH3KK4IeUezgQ9jCNct9iJcOt-MP4MZUWBp1ss1URndP3Xfva7P-dHu21qcJrooQKij7GPpouJmx-PpAAinQKxJX37ldAZhC6y9WcvMlnupIMWlXd_4QY5c05fdxFx2vDpJngYnZoZ2_nIpZ5hfiP9kn-vL-M9blXUFGodVV1ucX60S8Y6lZJ-e4-P15p2b_q9zEHyQJRSY1gWZDeUN8gwZWSQkc8Blhddwa6VWUPzQeCuZTV63CGX_gydshgeD2C1atapOqk3GaK3YE0AnwvNaZHRL6311mSixQwFxqob-_6fqFM7Nfd78SdELdryFvJPcC09Svvsr4FkV1t0qVqTpYlhGhnhonSuYC7eVthFllXpzakiz3Qry0P3_nh24bhq7K-N5BDWkEFGHN2VDIgePgSM6HXBdPlFvoeaitrMKh2yX2mjwsFXj38uFDYiJ_IgEwNdJNg-ID2qUfH3qX9U31YbuzbrR0Nqo0cNEEI_ezYoP9ZVkBnHhwyZrKsh-_KWFpONi2mg7PjExbSk-VfMuI-WvwV3_VTKqrSphjZP-0rcoCyg_wMrI3qnYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BJkQz4wAIuBbKG4ECS-IT4REM7ZhNMllpYlT13pzMtWb5ujA_l-7baw1-DzyVdT2DoFpYUsc8BBTKWpSm9UVxkVic1JufIj5LLgUreQstK2krs88LWQzOUmkueDayIFq4GXre91sxibu0q5F98j6TrptVSwSPCWId3Lt7kWJnogNWMZ8pTbpyvFt-swL8WJ9a0xKjlMTZdql8Jn4CPQ-WiB4Stwtratul4q_L2bfqSzVghRra60G1_MR-wpNXprAoVmZlbmSuRzt7bH601UHMTHE2vCz8GcCR8znh9LfZ7bf5gCk2d3REI2OGC7KC9wOwrBsi4ZEusNA0-AKQ_g-Ayye0W-NAZI5mQTCJhtZZ4u94_zA2yPw70TR3K_GFGP1aX-2Bvtxfw88vg4
        - kind: bookmark
          row_index: 252
          token: BJkQbniCdPCRRdpvahQdUmuqKw_w-u717nT16Kt4IR1_MOT38dkDWcnTClEw1W1nceVg8IBpc0KCvj9U59P8RySTtmGXdsyF39q0vTrgaTioBCPUHP41aD04DiCypvP1YOes5dLqzhbz4w-0UJxeKdbNgA11a3skngfCgQRX8g6mkAD4yjetgBcv6zlw0EnjrUhSOOURD9-dEuyC050zrnAtlRKZXONFF2Ow5WJMiE2O6Q5qepSw0n_8zpwW8UNLcT2DcIQ5nfyFRPsLQwpTyhHsTIEGbsHZ2oKLbH4aYkOhK-6qwgwQcx47gBODSOUeXCaPEtvudVSh_n0qDkonJIoK2wt0ZsE8W_JcAAwqPS-sGnRgwxDVgxzsdmtkRn3SJiLiG3Hr81fHGfSwA_pBomTnT39bl3qrHpsMBjCJxazKwUOFR59BzC7IWkI10_jNBEaT6mODLfRW5VEwWPwhohRsKe9Xl-tV8Ch6kfWp8g829eCOEXbN6v-nUVf0EdHUu4gI1VMVPJCwUbE_M8HraqSKVAlNDbCfbCX_Wp4A4bO44fMyHE8
        - kind: next
          row_index: 526
          token: BJkQdqPf5_c5eRexhbbd09BO9SuokT23wZ_WzXX7Jueymk3GL9pTPXas_3Zh57xY1IEQcNZIn-3iclUaEfuAA3cG_OhVm-ockUDli_Q2dyze0oo6DTt8d7oP_bGqZhP7a8cfwGm-Q6J0K2thAyqSrLOKapgjmCtor2_5222Tk-IxuRLe1ukmpGs-yOjAY4t_DXTtooBqnOpGhrmz_yt5pe4gxVtWv2tjMCnRIvyhbAXO41uX4Bq3YCo4J7VSJRVVef0XIvNoBAmCP-mBPimwmdzCpDpqAxenrPlTZHuRw-bEziX_fC2OLPDTwUEh2ufn-NNU1e-1b4dy8JKZgQ6PvEYB4PZAYPvU8CTkgMRk_4kNznhIqByDZyNCUWueeV6jbIAlx4x5LW1WoFfZ-rNRgO2fNz0zN-TgawKuGLIPH2zZ-vQWV7eDLvREyAcghj9Q-CTv4AjIZlBFM3XKZ-M
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: BJkQs-9c4N4MGijjDKp_yBQG-GSmAqttpdSIIfHPS_5vZyK9jV9uv4jHieRp68E3hKWkt6HcQ6efRb6_HmKfOs4Q0myTnPx0UV1HhEWPclcqB6RYoFCPZNPyd_b2TT5TTqgTln7akrCceyjw2GrQKx6Y6IYbIU2dEqYL714fIsVSCk30owKMVnqLq_zhvfu1GjfpckWoM_0nG9veIaEg2sHCr1zojsXSkazjq89cf8mHjqX_Lpt4ONZrB5UggvNB1SH6VxLtuEQkMfTekDWUqy5hwhHbCLrGfJM5Ymy3NqbeGSrE9c315HHajxOGuNtYk-d7yuTlvwvQDQcIJsJfVQpNKpSXPnYcprLuYslGTEgjR-gBwQ
        - kind: bookmark
          row_index: 252
          token: BJkQnkriRIvGIGH3rqqSdDuDbs_tzfbturArQFKo90chNJkTzzyxc_BjmSB7ODd04PnShbgJvOOb7aEHXU6aQtWMrYvzb_eqvMCQIRLb3C5sTXDbb3WzcrQI5v8OkOvYDDzWuJ7Vg6pIlDc9rpPxZDKpdkhE7fnl5jF8eS0mg1CTlyaqhA3ViVU0E_n9pjS2pHOr-Jy3eWHr_jtesmMXzzE0ccz_Fzpp53vwAmw23qxevjZqWfQqaTYEwYWOfKnZS5SBN6fQeGKEVWKuBQ9Y8hW4FJrvNQE_cwkcja6vdGtpbIhzZshI38ZaDmT1_Hm0V0kSj5cE-lyShN8RgL8HNmpLxGthLADgcsFgXDEN1cUb8LjnFansJkzbltKa0zsd8UXUDymPcKtbwdlr_DmEPfcAAlX2_C37nWaUyQL47vSkWQ6d2r1I6GE0CNC4Ke2GCo9E5ho9pMQGJspBg13TRp0eMKucaYkRPMSVPNmcR1bvlxWVTdMS9pJVIUxbe_PV62cC2FIjmo02YeSqS2cwEuq8g5OXIexIcPBxiLCcO3xKBjzPxuZZYmbK0gB6R4iEe4GCQFxso43ooHULR5JS9F9VJM8AIp19SCryxps0YpRo3EsbFSHpec7a3D1Vr_7n0A4
        - kind: next
          row_index: 526
          token: BJkQUmI3xJg10GbNNLcXj2Qyh6MFBy83xIezdrTsylx-IMFAa5ndL1ab4dJVqSelowl0GUskcfyEZF-A2li6a-RC7aP4MU-SXkHONL4IppJEf-Xz8gbi3dsGxN4NsNPMc5Gr-I5jy_gqL3fZq-gk4f5tL9LXbvem766JQMqRPy2MnFamPKUqRDC1FKepuM2b_oT4U4z9yrkgYYlyrOsTKx1RZyp5tSyiN1Ra06APtJgy1uITv0293hJwOiZqtTUIm6A-Q0Ed_Qx8aO6WIHBmMyUs48MPVUKWlrvc0og8Um61ZF5T4rzwiNbIJlcxgLOV4gxyjHepUarUF2bINQu7uTd9ynFqXqZjSS1DxXoy2PuNBigiLX-7s-lqqSdgyVEAhUT_-m18Gx89lXLvoPBrI41-3zSe6xHH9SbfSwZuse0r3Uy-9JYANil0Pg
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BJkQSsLdLPRfdze18NmmSyiXzY_bMM3a_LyBqLIZwPKk6Nua9ikAQU9ke80DNx1EykQA-3Dr2AOP_8NXfB_-UbDxOGLOyefxAf3V84YmyT_mLHuUOeAdMIIkOceCV5ORC6-T0a-1B36gHiO7ccozV_h-I_ypWU-YdXtfoEajsuBoIBVA_wmtd_sWnm8O_z8Epqyd4sWcwYtsAcO6dSKR8n9q7UdxTKAUqYf_MANOtybUBrN4lZXWfaqAgCmcPMWNd31HTuZ70iPZpbuLXc8AAceOUXimz4Wx_Sut-3An9TQ82fV9412m5-MoMSrUheHNp8ExnhjufCTYTBceQgZMyDWQt4-ZDUIFlmjCMQLUzmP39larKZkVv8w
        - kind: bookmark
          row_index: 252
          token: BJkQ3xqh-NgZx_L5nJJSb-8MUlqMyW2Wej6zEXUkGBosHfjNrvELexdy9TNMMVMrPOn27DfgIXCGBuetNMrgrpTpooTPD45RGHr7rQGwsDEkYHMTPOLZGgz4qYkUarOZ8Tt3nW3gpmkBnYgwnzt5ykm2XfArLwdW9mELt6WbUmlSIM-eetpfkksPYSH2nBL-w5knCxJEIRDo5BE3xWA3CG-zMEmou7cPr6YrS3Cvkkzf779Ryk3zhf7jnr7uKvr_geV3bml1PtBumQOTIWrZUGOrbI3Wp54eHtQxWaESl9wOBGH1vN0PDcnB0bLXyFZwryZfJLGBFw9ED0MxulWjgud_uhWO1z-6sEC_NTjGQko06JRNYMJnjGww_hk0S4Lc9zloZWpeABxniVOoPO4zeM2wRJLwwJG5KL_t6hlGUqdCSQhwTjZlWXvtNoZOL0Y9BPDfKsfkKmABcDbDYyjctTfEGWVAgIrfkW_kkxNCtAva3k-1HJYyWr-rKi2epnAToUfzTYA-QxlvuJtrDwT-4SMymo7bQcf6zdimsX3e9z6pRoQPE9DmeH-hnGLhGXnAWUYdOvtaXXtE0ShxxVJCHnkeS_ML4NbLuOgnSPDChNThxdjxeeu0OpHD16TCjH7W64VGtdnmryRcTjnttUYDq1Zh00xCNQyhk8K_Ler_fU3ghdNdyV1DPCQA1hBsaYmQ-14
        - kind: next
          row_index: 526
          token: BJkQ8INfmiex01B8-aRJEeUG3dawpIEPo56QMZ3hgnO4V0mkOUr0S0z4Z7AwBYx9d99RorOlvHvGfhMq1-R3J8vHmScPICx6aeQFFfR8ijfV2Jpd-vmZXLOjxSqddrcO9uh-LZTLkiaKt1xmCOz6tWxudibr18pPBnPwQjiT3H7aCverJLgYtU95OnUWDkSj_5H3usyIxBzr4lW7qJrQ9Xq4fOKSROD2dYxTUlgt5l6dBYfFSJN8dhtMinVLJsaUVgU4I-9Ynct6dK1GgcRbLECYAL_6VE1-44CDgB3FmfgAlTFJDFfaVWDZ6b19O4AGOLaMehgM27TwqzuNg4qFjNyrXCoNSdE2OoJaaFsI1lAYHF8nkEkcalYAo0l9Uyqa9nfAy66C7d9B-oZ6KKamTuJ-FJP_IKDZLuMpWEL7i_fbHDi0MjyTmW6qqFCK-hxvXw
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: BJkQrpwGGi7902ZBdCZgIZvSFrQHc1PNPstij2v74xcHzygdJM2Ulr8lRGdYyMfuUXkei8FZICf3mdmaGQLIDXvEyQXTJ92NP2vc1CKRmvn7LJo84GXEv33lPGQyuQs6z7WLmJ8dOgc-0eG_Fo260s4xQWsTJ0TA-0_eWzRqhVWq8XOzrp-TKKKSoU0o57IaiNndfdqiKfoyH5s
        - kind: bookmark
          row_index: 7
          token: BJkQS3QXHpjNP0QJ2mP7yEcqkNjk5JaQq9jk5Il4gpaEmIVMyls1opOq-C5IHj8FOEsTIb-uGGmwhijJTFuol9AD_NpT93a9nkXfVEITZfM_3A0jLplgfizx9DbCraQYaYeapwoninyEmyOmiC0_laZIlKE5Mnpen3fEAOs-N6ewppld7-1pVMa4I3ROE5ncQBBN1DGnUCe0S7j-YMBTl-kCC0YXeMImrC-GooIKzmp80FnCZ23x_HVVl7HcVhRGOPjtk_PiPlRq0TM0v8JLRlccbror1QVy0BgIfX_qVXiBR4T04aE5uAf9hFGmptZ1SDFUhfar2m4
        - kind: next
          row_index: 15
          token: BJkQR4EYNOzGifsZ-omBsnx6XC0d8zb1rPTvLgJvSYskRzR6m-Zlc0iB4eJgrcKXADprLrlCOL4_VERs_kmZLkHEQNeOrtNtEuCJe8_XGmVu5TvQ2_k0RhQTrVztllU6ScQLZuYjH74sI52yC3DJdomVE9X0sTD8qNFx-t5N5yGHXGhZFjlcaO7ieukNu-J4UKVoYRk2vH-dYk22
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZNKxSOBH-0FHuUvueWH9pkdRsphFY2xkoFzxeA_IW6e4iwG68hBP_fyPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BJkQJQmWvo7mTx4Ad5d92FgSvHu9txAFntt0P0aKa2XVsJ2isSCq5UZgbTDC9H4FYQmVwpc-bg4B1lPeBmcryeDRyiwaQBH50rofshV-Sxr4UznqYIvJkLkWh64808aJiaESKFFze4i2Zq2Ghu0SNCEFoD3HBUKOL3wn0uGqRNbJJBeTxxxP_Qn2Q1egWAlQlKmnpneynTJVCUi-gLQL3AqwhWqeo4C2iwbl2RZQBqTv42ZC-2rLWvYQ5AjVyGyPxcuMNDrKhUKZtKSA53nsqk34J6TOQ1Y2fqtCeS59i7b77mPS-YvB3W33WdV0WCVoI5GpEPakJg467bpacciOG2kVXB4zocRHoswWgfBH9Auq7_whkZdbth2410FG_zRLx3BIjN0W9bhDUY8cscZBc8s
        - kind: bookmark
          row_index: 12
          token: BJkQZgSXueo--5IVkBI_iaZ4acOCJELofja1XvNPtOjNfK9Q_y0-k-lzCSeUFCOX_v1bafKbJVQHFM59Sr1u3G6D-DNi54NZ--19lQFP_DxoORKs7knzVGU9sX6NNuguVElrWG2Y9n2uaVFAc1Gzb-OCW3Dzl8RL6sL68LVCflKZtBFVPb8GB3JOsQSednT1exEzFhAUB26YoDHXpUe42gs1OqR43n4M80m7wPKDdvbuAcYuNNRI6H0kuMNgx7NePKgDiOoTt4dRgik5WNwQKCb5sBS_8OCY9UzbSCM6Qe-v26lfPolHbysiOMsaURjTSguKQc2Llr9KsTuMjcpq9KUFgjlUyilGmUSUgYvFVh1ar0R_NKEVjor_u-rjwZ3-6ariXQJeD8OJLH1ObQLqlaDiK-QX0sDoRCdQ7sAaJ0f9vGgWFrH9o8bUtb9kEC5DHBrrepEN0Mr3U8tRUBpYGSNhrKDpTofjPusf1G0JpENHsMOpx8kTxKDUcqaKez9_KhoWLCdTnNb_fhvFdV86Xks5rn4LUnY
        - kind: next
          row_index: 25
          token: BJkQ-opAgCjs2I8Fcm1JseXMB3TeG1LADofUgLmv9mI4Ubn5XP-xeq9Vm3A03XQ5WUAzDI_W7vvPb5Aduw3xFP2EIA5yTcmaXURd5ZQuXmUS5MrZAylt-V_CZqXZG5LZmCeH48L1mRgvWWFbDu1ULWKgXWoZumg5LZDEHqVKb1OM35quAn1l5dE0GMPO4DIfLmrJlP47_SB8hZNjQGSYl1XRtt-qcfU0Xj4--Wex6IgYD9cLeMpFu8N7G1KYS3ZkaLsnkQ967Bip_1_G2siDChLojMlFD2bJYWMYnZXQTIkNQ2l8TtwNgdfI0U_rma28hcfp7BGae9w_G7RMVX3YmFXRQm2ceBq7MM8
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 4
          token: BJkQTMeMuPAVKy9zse4KWWZCo4wWf9Pqy14U0HZ1jZ08AoIajSMKfKO4wZ07T2eJNQCIwMZ20qjNd5HFVt2KT3C18Hsvyo2EqJ2FLfndyDaIrBapowp3jlKXuleGqlRBbWcgkfuQ4Lp9ULHfqNIruaO6jX9rA43Mx7uHNEXasCaiYgUDvjfRx5oIph_iBhHTIYGCKhyjPOiUAswMvuzNfbF9dgCujHSTOw9ZMLsJcRfKXolUQDRPr-IKMwHUV2Vo8tTB8PAu-2Xzlh5GGISbeFB1CKL3Xw7ONljE8OirR_YXeD1C-VqxBZVpF9_tuUfjbjm_Q2K2j8JGhgFcY24bCUReEy1z23Q1ncs_G9HYFAsIsCoddDThS6sAWZdiS5_4FQmF0GfaUTb5CXQ25bVrrALL42Sxo8SeYrioUdPAMJpVBwX_2UNRdvn-TEXm
        - kind: bookmark
          row_index: 12
          token: BJkQg-o4aVr2izKtMqOLgFLWTAmIWpGCNKG2t2Jmq_74fSd16_mAw-A_LCpQkCji-2xkNetYiTNGXN72JOV2-8I40yVwws5UAuNR9Ixv5XpwnKD7z600bDaIVoBi3_YT-aGzQUcSZx17_eikbK3NLTtk1DsoqnWQYPOks3Fz4mVFvhWBaAkDImWyPFqP9YVfR0FK-gjhNyFByNwf7BUmzmxdlVdBsJ6bCXrz2TYfdHnZZoA6y0jwtoBfYUBWS5BVKAUsmCFKCmaAw_jj3JF3QjBm1KYEtS9s3qi-dZbaipHIaQKMmFLBzGi28pQOi3nY8eAFnH3tl4vKb7NoANoRyHN3bOUl3dBph_Wr74XG0itd-0yRcLA8A7j1ZkrlY_JFXuqpgpFsiZjnKWKlEjNFYwdRefLJFAQEL4fVprw1wp8b1ROFRXEBKg6OZ1w7iWAsw6o4VPF92txGDenWwAQNxGvlctZQV5ZlI8bSHg3sBREWOeMM6TW_O5paZ1iGSLNqqE-woGq_8fKtedmFT8wUY1BvETbywsQMJAGwI3OxOykgrBCk092pYvwg7sFrTVv_8v0kuA-tpaNFX1IsrlOez9tqD_XVaVTQFEVHUYFTwu3R1Am9kuX--wdX2J6nlmvTpOzPn5gzHuQ
        - kind: next
          row_index: 25
          token: BJkQqtMRg5IVfbIbY75zzDjsui-gJLHmW2VJWs1Av9XEPyK7I3C75ER_u8wgW6XTc_S5T2cOSoaesfi6UKf956-vnw6M_FcmXmrcwssnzGn3VqCEAT-C_eCGvQtwC7mc2s_uZrXu6YeVY9y47F05xP_QhkWHESFW24FNQSK8TW-mRxLRrc7U5Cw6FcgwJVafbihY_POQL_z11ZsfYFPLqF9EparGzo8xXLKEE4bznMDgsQjhroIjkXjQTsnH8iVCcPznvPagBigPJOoX6FFbiqfgZjiYVOAOfcI4jeT5qCiiN9XS_rIQPy2zAuySfgNXh7dhW6fYlSsl2_D6wVXmEGEHQW-mRrEJxXOE7GtGAuLR
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BJkQuymybAsj9z9NBcnnXCQI0SL5CTrVlgWFb9BPl5JNf0NwmbieKDI7IdVYa66iNNgHslQZJGF9amwVyjUwfDLfS9rf5Qe-IHE5R4sjE4J44sJ0Qhq5lbDFhR5CIJRs5mU67AN5FNFzGwpUbuOeK5T4e9f7Ws9EUv1CW1id8RPgxS1PCOZNRWkbhpXpLZvXVBEQE5ffR-4I49lcu7Drk3pLq_FHs_NePBxar6pTYU3TAgfwlRi9MFZs9idQKkbfGr5YYHiYXi6vjc_J0TSBz3JAlDNdBkyxOWbsoqs7PznK6ans5BCWSaeLZuoKswzfFMcCigNrY8mwbgjQCyV-KUTnQOwnRwOrYY0CD9DAG65l7qjp_MTbjbK7X-kaaPWt3tA3Cbq4kuXS4ookH5vcCFdyktnC8x7hqz4QK1MdX-w7QbRv4Joy
        - kind: bookmark
          row_index: 12
          token: BJkQVSS8hBMXCph7blIoqEVLZia1qc_QW2AB7meVrUakCLhjYLGzk87T5qZFNKsDWSFcpnGgvli4WttpTtzHzhjxHKs_7O3FlaF3AxSIBRWbJxrqjFPAOD91zfhYAE_rmZxCxE73XaCpAEUVQjUYAO9bStlBudVFgHncEVrmTFNRuUs-bjrSRRWC4zITSYLpZRibBWPyhJXXZn8apRQEORczyOtyG6Bo8BL98oLwn7ZFzNcwhKANFsgsJajkQ4-DtNBTIQiSftGHGjtFSTeiOiKrX1NbRgBtCVF-vfo5bS6OIRk_oLynCiTbqxiFdT_rfm7DbF5v8Yf50hP4PZcPvYMYnIDzSpHq1wN7HrrVZP_A2SFNgmYnY_sVTntqUNKXJck7shCSZA-cuYdlpxkxuw5lrE5KfcED0yiP8OBFUxFb9aQX0rz0nIe_I_qLJSoFPqxFGTkDvltKsg3qiXsQ_VYx-CTh_S9yPFbniuJsOHvP18ospr5V2mJ2UiXvSk6IpsnyVW1WabA518paQRv04MAqA-aMemPrQASUOT9iTj8cA-OzdQ2pY-yM8nc7TpcuFACpwR0qfMrtcbJ0wr1cncEDgqlLyWxRzeqyUp2tRQL_0M4zyK65bRI_eJujgJGkWI0GGZ8iQPy2fZpRxUafQMi1N7j8YFDhYSOWrv-4_-_xaC0-yf4bLFi8vbeJzU1OjOfFA343VQ
        - kind: next
          row_index: 25
          token: BJkQSBM6g_AUFSSi6prWFExI3ABJycPUEJmx_GHhBFX-gDDw8J-CSBCKMs-bVEHgyPhHLF0t_KfOgamWfHGya5beBaiWFAp_8oi6D6Mk76r_vNhK-9LKU2ZGXHCi547ZHYq2ZnH083Pivzs1dZgdciy44A7aSLDPUWxQg6jhTfSz8ngERw9rWZg7l4zBcoN8mxl2i9EaTrLNlkCcXDVChdmlgr-TXNAbJUoPTLr-pnweI0QvHfpZ9jz3eyIEUdCCrN5GqjbEqV75TYmFuWKzVGjRVO2AAhNu-4aMLdv52D-chkBW5GCW7dCjlGE63zCyanPChnD5TPzGuC9DZumTLkb--SENIH44VvwhtiSDDQ
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: BJkQeEOaNGVR1GUEjn3oKQ0_XlcLqs5dqg8plF3v_7JCiO3Ee7YS0MMuiIVNASC5phKZsI6-UCLmIvOki72YtJ3yQ2FOGfiHSmdbdzJ_ahWNc1FFJUcB5fgAQMIetf0TTaVQN7YOSohjGKLg-vtW6eGR_K6imEcpeYBXIdLAADR3n4CPXSgPtPhq2A
        - kind: bookmark
          row_index: 60
          token: BJkQ1XP7mSx70TX4czhrT7mU2Z6vccMA_1OFLx0xhqgxhu-rlqfamSiWzschQFtxG7432Zi9SyP1BzBNUuidluhCbWgOEahM10sdU5RGEzKk8erQpHZapqIJEnnhUzyvWA9pje37U3b6g5ZcxldDt15B2R3nvQ_V4TSobWg7rDONHMPdptI9O78GU-Wgah9drU1Q_EwHYHmBOXa_wcebMxa16KJK5ycmQBdNxjAtLvMCupbY5CpsA1ZNkn-xcArqdwZEiN0sgOOSXx3MOzKYfB5laHTqX5ObKN9olLj8aJsHAbq_C3AMjsFhQJbrXw
        - kind: next
          row_index: 125
          token: BJkQOgz_p2jDZdlvEjb9ieMoXIrQk2XpuF5LNUZNTRXG8b5I5mq-LtPS_6JmisPDXZkV4TszoIfIf49RFXlGGfol7T2o8ykVLiRfAhOU1vtrBJeo07OedMRidID7oPzpZ7JG2d-FDSfK-XG1q2BLrVGKIYPHET33HF46jkfWuTGBgBnPYlKelVkeDIeV8yJd02ReuNfDLN8tWC_mCcJfHnynhWsNBAFi2jH2Ekk7Z074y5rsJTSH4QCe5OiyFwLw82uDOJlTtqMcCRr2uQ
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTVFDaZciadFSHI7lxOpKJwZrF-eBt7UL0fj5cJy5zRQo9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfpZTMHzwS34PQ2e9bPSjoZBzp4iDmQBNrJqI8yiqRz-SQX01JLoxe6MLTHe5Fr4rVDzbdu9947wCmh7sP8BwKaI7TtbXr8Gb_-9Yq64FfzjBBXJ5o44lgbkxobjQJLmG_1iXnJJyEGyj0Bt8RhEGuRBXo9Cp_PKq8RbNWokx1_i8BF6tRtZFyJ3px1o7DeYgCDrZVKePRJhihyoaKPOQcXsSwdhp-qSVlR2lmMeWrVsmLApuGK-KFMfnu9yTmrBz90K1Z6sznd8epq00cE7GSOdhRz3J1s9NiUsD9Qj3c5csAxjW3jdeqNG6qSpwz0tNQHN9NW_yuTbRn-9lw8fg0qnmuAb6GZxO7WTM3gOZZ3jhrV-1RgPgQzAZdbIam64P-e9j2aOm0X8VJP9R6funsF14gykMeL0GnDgMZMuOFlsq4DvLoII1VgixFQCjOTVZ8rZbjLoUHuPhRkJ_SqYy40bsbp8ZYZZMLJ0Cdrf4XMydY0YuQqk5lZLurZRBQZGdgFweSUn3hUQX7-SiT3-B76UJU9CQW4QKGC3m409h0Q8T-pDcNDCdTnyyDTk-1cebF4E1TzjHiB-ALAY3CM-jJIYnKNelK4T-7WMcOjHS9UKp99SvW4iA7RthB8LyYegCFNzTq2FeXC1_upnyupD8d--JjCi-Acp79mCkoOcXUL2XBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BJkQ2ba0ZIltd2x2-96v2F7rBIVPpSW2N861hGQPu0uR84xScAnsanxH6izd1r48WJvHmKYjC29RVixpCxJJGCUGyntnDj-2FadP-FLPadtjmQYFkEfI68ciKtP1Ttd1HYDR3P-xqMJ81Px85dhfN5t56hhuVPr_t3V9m7Y-NwT-U-3AkFAOJoud-xx_9hw5pt3oRM_Fkj3VkagooEsg9h1vHLDVbUi3I3qNVx8h9BL6p1ERz3IfeoK51dsYm7EfXhsVu3D1hRyPMnsb5GAmbHOi1QA_XDnr0w
        - kind: bookmark
          row_index: 162
          token: BJkQzT9WtkhkNaCyucokBaxnutmZUkowkRyP4cPBdiPGANHm8a_hY23PJ066gOANHAweAHbl_Ddpe7xMcmKPdWNrD9zkGZx1pbP3V29gztR1UQy6t4KgcBugypAils_wqd4NVBkCOmbj4XrqbdgCNatUCdUXuAG91gXM41p2gAyCY6z-7fK5vPtFduuyLiVMT0pdokzDT68iz7okrxSVenPVtSyYSx0qPzRuLGQ2419JHLWgPjM43A4KLtOGzXaia4GSQKEOjrjMEpCQER3WklgO6tISBLCseVm2EneJyHklQBShwdedWNu4x7JY-V5ZX5p6KyOkLn3cQvkRdYMsyw_BKFCyzbEewQid_YZzmlRDT2zhySY0Iqo2q8brlKHolP2L9ATt6xUdqPRudUTuZoA8LpMURIrGjjvFvFDIwiUljkwZnFWrZn7_F-8nShbA74aowGY7_Iz-17MW2mFQwYo2S04nnXums2O-EtYhVfUbDtK6cMWwfKQ5Wx7ZuFnTDwxg1YqMjyRAkMOYSlLgZ-UmM6V7dK2OS2TJBoHhv__wyvHIG6thRJRVpA4u_N_N9aExCQUNjvt2j6AcDzJLR6nTQ-xfjw_uFunJMKcPwo0whSeEL25M
        - kind: next
          row_index: 338
          token: BJkQLUlXqN9q4jV6Ht67sTZapgAZsiePuZu3pENcbmMKH8noqDDcNbgDWgVKMpT0TIYceY_p3XJaCtrHIRMgJZmCRmuXw9lG-SQjhoFBkNr3QOf4Gf-1ZD6p6_8QAuwbdsofIERARMHsavdf61f05Wz5XGeMTyA5vRz9qDlED4c3TCnznBVJfApNJdNVGJ2m0ebWwWdCJPIJI7q4BtPgOdf3Uf6t45B4dD___b13mLlvu9wAuilMnwOOKVvSapa7TMgAlwEGGbwmlyX-x_on5eslIBbpLtqI881AAnLf37-Ca1xmxUXcaRXrUXBXurZ65C6W_voSbfgzh34UDE2qqgngNwzveSuRyLrV5B3Vsp0TXfk9b7rjX1AkqJr2rS91lmM2qhLXPSQJ4E-Jv01AzkKNpARnEYyCSJM9vO1YyVxS4W0qzVjaVuF6q7-RfBUSGro3H7YSfvQ
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: BJkQCj8h0PJ49COZQT9uESyjXkNm0iL5qOCKf3OBGT__dPkuI03WqXvMTGKbb7LezWy-7Yb1ZwION5cp8jkQcseAVbReweNRfntTn-MbSWMxx3yy1JRkCrnOs2zcIS4lzkWxW9wMeOo7FprTMy6kxlF_OMIbudzzVk4yJmxcklXjn2kRTpVPD6GgF8kaP4ZQ88aM4FCeclUOAu_E0OCdiXT2IweIgxSss9IYvg9IrXaSLqj9XXhMxkgkX9VRGtcuEweYng
        - kind: bookmark
          row_index: 162
          token: BJkQNXQ-rItKJJ6BLKzPqo11Wqeu0eJZkg2oa-YFZX7M7ifH4kOWaO5BVvQLFT6IeqlWEphAQbG-gwSn9rNISMTVqTo2Xz5RXopkUBk-FeHxoqHc8Y_6uNeW-asyy9ktc2guDdrCVliB3hAmmeGC_4U61yZxAdNp9Ln3MVXJFmOQiu6ZWY5WQAEXLSKFIjJVHxNzdL8rd02PPyQ2yAJ-i8_k1STD9jgaYCQ2yLIxJBXlF88PEoCm4RM_mGh2bMjXKGp864PH86wmp8uPKgmXHHgVDYogeCEF91YcJAsmZkKMdLybun8wPSupyBA1tbyo2P10L0sVrdOh7XCmPVq3DX582US_eu00ikgbAqeylNjQ-JzL4d453P2OWixIp2_R5RNJJQzapG0TqhybPvKvZCQE6YjVjxfTqjKmsCssUKW68CRaBiN9p7gRffAO7Uj44p-eyDSZda3ijQNJaDJCsOSQduH-0LT2g22feGK9
        - kind: next
          row_index: 338
          token: BJkQrlKVfJjzGf1swNOzxAu54QH6lI5fNctsW-wTa8XY44zDwbrmGPECT_HVOdei1sgoD-22FwZefz7BX0MYLk-PdpEMkLT77Fl9uR4KbVjGAc7L-dEACbWmc0J_nteZTDRuAyD0bX_Z0N-djVVyVtRd8t5p_qMHgUj-ZvaUdjHI7SrXNQmUbqkumYuKTfO-Uq5X1nDa9ShtvCAPKPxNGcYTzRXCb6rWydmP3vRVPOS9_HMz8TvSTAO7jgXtKdQpddxHVCI572fXTRtrKr1WZ7P6tLIw4Kuo4UysRu9CzaveQqU1lIhScV9yz76WPWWnfhetRk7BfvYe8gm_m8c3nMoJSVkvG6OAT5L7bUdXGj9chWqJZintvlau3FB-
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BJkQKdBb-i8KaZyVy311MQ9P0A3JXrRjBdpITYFpzA8zjkD8qt5FxwjRsFkbGuLdgSIHPm81ya5p-TW5Bqh3UVn4sWMg6jusA0BCXpv9rfn0hNtQYo_qZdzIKBxCiDIOcrUqAKelsblNUxGUQCWcjp9uOXPcKkr-DT__e8diBEKcegcdBnTzypdGzaLbSjTxkkS081faJwIV78kLoIe0nzMXxOyG-fW3PCC2N0_iOG-h1j76FyhY5wNpLVC-QVC6j0KPfH3Z6EczuRie83DUteyPhklZEt9qEjNoMipjhf5pXVOp
        - kind: bookmark
          row_index: 162
          token: BJkQCH6mDQO02QzfRKHDNfWId_ypgptiEo5_fqQcmrOJdIu0Q5SLeT5tuRSKwFFJ7YBJz4DZS4U85Gwi9Oo1O5I3mrDscxZxwf0nWdCStYPTrmJZ8_ao-yhQVTMPeajKUBbVzQPsDBpivAEwa_GeCWjKqOvgVwsbzqQR5ayUTkI53Qstsjzkm91IKOuf0TuRTok-udUUjBrnKMLGw09pKVVqKDCW19_Ee-_-LBGkr9oTemAyVxa8hmZ7Vct6uiXWTQ02IVcab3vk9E99NXmVwNPbMV9AnQ3fH7ccvOfNNDLH3FySjcuhF-jmhotrtVZZg4AN5Xn5Mv_lCljxpB2hwy_AJ1llhSAkB4wIQesJEYZv4c76CQbMtCXUllcx8oEbOmio5JrunzfYYpS6iQXW6zaum28qfPFNdimKEVsFzhOhS5Tluc_xO9MkhsSB1aiL_1pPYBlSij4Luvj-VRMLu8qEggiuX0GuO3GGcQ
        - kind: next
          row_index: 338
          token: BJkQsmbnCBX368XKQeC50kEOZiQxgCApwxZRs0yqNEYbFM9d2f2TXQ834-gUiNwSniGdJ0u7UoUHDWtUpFC3Xl7A7oOcXW8KtxWIdqOB86LUEUHnXC9T5EmGUHSc1DU7eLpMUU4E3TYfU2fnYMIJmxMOBfz0hv5T1evhqwLVkINiKMNBtnpRT0dLbDdRxw3Mle6Hiv63mtIJsX213PVkucpZ0l6PVYIkMsWK1yrvYnXr68L_dzqN7wmxLrON9Wb7pnKjJw0h06amWZgMn1aroF-Y-c_Ci_lDG1erG1DG4OEO6sOb8qHiFVDf15ciMnGSh6xitne4QWGomKROTJDfR6noldwbjKmnoZ9txEJfkqwN_LQFQLXtDHiiSME
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: BJkQROHftXgpwfU-J-OTxHJcjNkeO9NaDefnDdmbvK1ipTJZIwcNNC2dRE6R-d8KueenIGbo3jagKbRrFSqV2wjgc6oR5ubiDpJbGpc4f36y9rqeRaSzQE4WznDJ-pJ4vi10RtH15IYiJL0sHEqOPZmK97OH28UoSO8L7IcXRI2iyCERb-DFnQ3uKFglbpduKNQTk22avEw0YCRFsMan46GuWKRD
        - kind: bookmark
          row_index: 31
          token: BJkQRvobdw08v5hTLdfD6BljzOWFJ-D0Z_jE40oR6pTGUKMpemhwlT7YHUI8qB85apnQclnV9H4xoEWioq3J3GKMBwWOG6XqvRNzsCgLtOMfgGeyonhMoRggDVHE7GyldGBmBj-XrHt-bxZNgD2h8haunLz0CcBKD4YRiNAP_Wo0VrIxW4PcZRnALIr3F4GZz2Iod8H3O5SGvdfXQyNodLa_0pDrLxH8iVljCr8rz1KpXKeQOB9h2RZ0N7T23R_ZY08zvIM71IPduyIFn4VZVmMcm6tnAYS3ee6eduk4ivxHDRcT0lG1mi7HdaUqOdCojmqmAjhblnEPMB1p0iTd2SHf1F2F
        - kind: next
          row_index: 65
          token: BJkQkWbtaF2HznOeWwggtZ9W6JZ272oa4IKA1iejGeMapPV8CzmVAi-N_3WIWt03yURszhxXM492Whixn9NtnxH-x5iLdqRe5gNyQH0t1EA7abbEnNrLlJUQiAn-MbPOYgXEneSVDTg-paPZEOP_G-H2kBXb7vEcpCxBNaMTYKK7sH73WFRMxL7p0EnMwKeGj6shJdR5qA9wMvL-tpG1yhAnKMgDCF4W
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3zJxhGUG2X3XJzIJNHJi_8coYfr_L1Wf1bJaXF-kRNONtVCNnt-BQFVOJ2nRRjPEV4TABogFcBOV5jdo4qcEhDLL7GT9gqEQo4cwoZq9sCAcF2iICbeLD_OGnozbwe8pova-WnmlsEeL3_6V4B8NRT0dYLmEYT8_1vrGmDVVaoSn0RXQK0eUzNNREFKFMDGbSzbQ27n9YCmO44k8DrV3FaRkA2vne4Hl5gwwKB0HhHd_X2HQA0nJ85oXNA5BdLRqOmHZUMVMQbJNlSFwS_eaSXXeWeHhiQzb48OvIp1un39LVXdrWFPNZVUW5_4Hnpfy3uOsbkSgDZwdNjwUPfZu-g0JrCZsF-GTCgFpm_09yqV7ub01MClEyir--1onQWaeatRl3UHLOuH0GOZRhy2jfxVm09MkcFPDOZAU6aMdI449WGef6xFoBbpZ4bxVKw8aBVobrDJwMbrTz8wMc02PrdH_E9qum8Av3lFVJ5U0DtS3EDeKMT5CRRBDEZNfUBYSv5QyVcVMThatsNt8a8NIYxBSNx-ZRFtTBhlfNRQONCfybWTRXkPm6u5tJRWO_0OsFJBzokQEeCMzZ5DV1lMpfs-zfxZIP6gYelZLbLjv83xBJzxZuf9x27xZqvTa9Z6mpCp9VhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: BJkQeTC3MQwdx1_-xuQ42MG3t224iVBDoE2ZV_3VPeL2fXZ4wykPssr2jVDfDZ8GTBLl6ISGgKRwz90HY1wwVFDHOF6g_8_jP7YZoE1pP-6cZuSPYnYqLEgBu_5BWApGyuNoGcNnqDQ5yGNTNy9RqKFiSSpevYj4vjyU5Gk687ne7TrBLrAbknzWBwtgtZDSbV02FMRLiX5HP4QWHMLwq26Nj7LE4Q8ajomdSlOwLsgBXr0N07KjJsyWdhEKTtRIxY57yBT7o36CLbxm2JISu5p6FyYmSrXV_k3Frb7Z9Fu67J9ls-IIIJ0wr8Zws7yIjfNfWo6V_1A
        - kind: bookmark
          row_index: 131
          token: BJkQdoFG3HXUcZP1PRSk_w5GEXj1FupCk5V1uXCWO0WA3RNC1V52FOdfTkqpX0Nb_R0cBDkqbNmCYrwDv3Ly2pizHLfuXj62duBe3zcg2P199x_mBg3FJakvr0V8NYx9QpLnGZRWGoKboc3s6vPWx6WbwRbXOXsn1zX_1O4xQK86vBZzm7k5xTKT3F7tUG29LM9RF2aKm1dU1m6fMjCqLceD6LhG8_lPcmS46hKq78QcVVX5xZ-8B8PTNv3C217bgNVOcGsiZ4iujJucCfkkzWw-zvvfQdnjO0qEcub84BUt4P0GNbtMYvwOnGVyQo_exgP2y14wf4BRU6-IhasN34Us-czaWHh_zYFVLryqC1EsfjIlZbHSvuMDdFPPIuGfV4jPI5umtOmNYlyhgUgTdu365QEvH1L51S7_3FUDu1t4WABQ-wxx1vraxYw-v2HAeGp4tEj8qD-nQor1FwfbPjd4a7TJwwUNZtJG5Ht0eccVVjMiE43Zws5HkOKave7uO6_1j4Pegq8bZxeULBUvu0MC5Sb5DFDO1o0mXToRhnHFGtdtYGzrvT7xRpIPSOVr3kEo9H9KPXw6CPOvb0jXL_1xkK8M5oIdS6M0beuqtAd-LJ9SQP7HVUo-HRXVB_V66CYm-7wSsqcK7-N6KySdY9m65tSaLcOcZbsIhbuApO11dRYdA0Fhj4c4NLzwslsdpSTVLAjZAl6Bp15A6BnABgfm
        - kind: next
          row_index: 274
          token: BJkQBIGNtKz6lx_w-6xCFzQbeFDXtfx52W_9mVbD4msCj0KYW6px5JL6kegwgqUfdqiQQ_GTfEoq0PoYay9MwAcH_7XaGLlChQ7FB1Z9yx2-HrS-0trMbbrSCzz0c78tReJtZDstWaSjOEcTjJwnUCJZdc6XfRyLv7ywLHnZ2X0HRmpJvH5BTccn90DZyIkirZHH7rL4W_qWNjy63RLDuhQtsnH_Chs2xxAaQfDVmdQNWGrKNd0PcEgw_0g3pjCM10VkPZrXx7aPKKPf_TAJU0Wq0L5a69pFg4uKOWakEJJk9MPPXEDhclTz9jFZfwIo5dzxkHOxlyk6hXsEaQ3DIlIyVOJkc9pMucIbhxNWsQ75zf7RjcPRvxBRoa40xYfTTbvJ80bhNRstMN_0Jvn859T31mhCIjFHkGzM0qM866Glq4Sc5086hwyjosxz269ppdPmDaElKHke1X_5-LiKCwTuZVpZkBWNF8mIBnjxt_VUzritfUa7rUxfOwxJ0RKMf1fPulS6j87f70anH7OQXXnEMZJYGg0svlW5akIZs3co4SMeEZcQStnUSZvHUe8lytV2msFsCdfG0Pg2rhyktiP-_sxSc_JqDtyqgr3D0K5MnAEmeTz--kgjamr4wXF0mED5bxstapqsO3l5z3ngRQQ
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: BJkQcuuanEUsKHL8NAmf4hZGhFbAKBpJQfbp-BKa_R_253ULWIwC01NfuMbyonZrsckovAL9tRMA8tn0UsqgNKipqbYsaelHT5bs060OSgYI-T0g2sTav2jYkQe3oQz8vOCx91m4obS_NR0Sn1SlWY_oNa7JspxW-Sc8S0ueo2FACtVRZL37znGCKjNWmZ80Thot5Cqe2tjiMLgD0DDJE3XWRK2ykRFKZiHij0laS4NiSMgZbdqIBbeVJhz3r6r9Y2WVtHnPYZKAkCEZF0xc
        - kind: bookmark
          row_index: 131
          token: BJkQG2cF3HuCZJB01r0Hf5b_AU-bqqYhIO0E_x-sBDGie_hDJiYAiQ4Yhrsj6vm4wFYl-TnLd9AksJFcSuw3HF9zFftC6beE97lkagMeY4DkO1I3gqpamxJo7kxxRJYVAU_gJ-iRYVq-KATPXzeZJfnYThywY9-anOxTiwbWMC7DdrW4pu_i9ZSc3ScHYvEqo5sQFhupEtFNWcgr2t122VUCLeRWz7RAwmmKA4IxngEwvLQ70W6_MYFxpTGHjhNy2C8A6j50bUq-NvaDMRxCoMJYpntgW1L5JWYDj-HP9FNy0K-LrlY3TE0bnFG2H7XiaY-s72Q9tukBeIVY4CYbODcY5xPnPgzZIMSLNXtmIe9Ez-shHhgPjexPYnsbvjKoyxL4m_y9oFoGGSLDSVvITBNaVGCWObP9aew8PbwzY77daWT37yY3BrzFp8iQe4ItDU7piDcFpyR3tnyUU65MFVlZbfQ3rqCzkLbUX7STIBWPcvv6CqJ3CWN6NctCNgkptbDjZncqoEJvjDyVpHh4u_JChT5gPqF4ECVp_1GDOiY6NYiOpEzlbRvcvAfwwHZnon9A_nS59JMT
        - kind: next
          row_index: 274
          token: BJkQBKqOqsR9eceWbBAkATyby5MthF2bFvxTqTeqgxdxN4vDn9hxUDNKxC3GRvO0KmdXDuo9dJzI4kseD-zAT2-fIqxh05Pxl38CAaPFcqg3wMN5Fk9NCZWjf-6owWSGXjm7uvgvArkDiqzk3rLPoiExVnSNTHm17qVZwW2lzahLyTXBv1W4GUqWrR_sW9SMl19WjCqCVQEhDKSPUZqa5SzTho9QErdhzwG8qKYKFZnpcYzs_a4NTYN5CfR3pJzyKX9u7_3lWL6-Eit9j2gESgNRv8_50s9hyHUEF0ruF3HHLXv1cBHM0E3axkbKBHigCpqZo_GHxYmM9yk2sSk3FKXck-QeAcmHIMTWvA9IqHnSfnZBDNGMaj-D55UpyBiCjjgtLkiQYEiRajuDIvU
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: BJkQW4QTqBzfoxT_4MD4qQsOTxcE4C_j4rzLjwtWwBYyOuh7SOFFoue5hDRwrZc2ehDs2NN7QbRFvPCceRpB4FBqrjFrDEOYyUDzExTT0RE6wfZG8E3UPCiQLXY7aZxHs7QBmIF6YUPEFVfMYwu005ZcS__pJ3A7ECRoggCZyVgbOb4Dqfbchwml1zQEH2NlfEJgB_K9rla3SsHiOxIva873FwRR5KmKJT6oarLdLFiwoj0_dpi0Yc8jZeugi1Z30E6Vyp8cz5XgMeyclp_1VFOB3NQrnCycWMIRig25HencZ7Bp5-m_WfnE-0m8rnlsTw
        - kind: bookmark
          row_index: 131
          token: BJkQOacQfZynv-mJ2S2gDsxi6bLXDXzAzI2ssBoQfZpfpybb9u1Jkjeq5iqY15Xbnm_vrP2iPo_NmQmnFmEQeVJ1dYAZQDuihhJfbZ3Q_ErBfRzsRf2cm7sU4RY5HSxxytEI-2l1_tLr_1FKCnPJTw9SEv8oo8MYtJUPjCdWkwwXIbaKlDVcGT9sadRbq3f3zGfBoAE8ObRy6BrCFZl6Y7-eMqedJsKUfX1-C3oBZvAx1cEETYPzOv5BgsmyEgCQHZ-Upwce5srfV9ZR668o0qozfqhAwY4P6pDas_GTFA2FpL229ccUCv_YU-3GkSL3qvwBprkYNj5gPflrjAJlvycwwhinuMZb975dBgbkgxrUqEHO3GTIdAIRLhvs3dQio6JOQweEBYNO6rtliZgI0vwKaQw12yldmETRQ6spxl7iripBCihaiJsoSFxc3tGtb3K5OIhFa5gniNVJ1HznzeW2qlTksTi4vnIeeRsf0f61n9m6T4cgNl_8WczB5RLpH0JkXrulkRRn6aYgvwmjnxgRv8kK
        - kind: next
          row_index: 274
          token: BJkQvIR4vWaEy79biH7n3yG3aKv9QYGPVVq_3fGFsEwM62uDGIKW5x99xNwBSUwQdlzFInLMrR257H1Qqi0GGCwyM8QxBImB-8vhGTgOzza-pLSZ9Q2yEIBHOHDznpLUJpEYKI3PnYFbsRmtEmGN1ZBIdD5ReoIGDvtRo_L_L9GPEzzwOPt2JWiYrfUwRJ2OOen7M_gB0feNi2iZM-k7pfdGJQc274gnoELOvahr1Pu9tQnDAaPd9W43AaTryoPbPs1Hp-e_na72H5zDEGbqA5W2pISyh-zcnWmOqIJK7gh59DLoiUDFksTPt3-ADkH-xrkBFfKpju4Srm6eXXx0Nh4KWoOBnxU7c4ZO9fZUmcRdGK3yFsVcXByqs_P7ltYFH8GWBeB6qd8vRMfihyU
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 4
          token: BJkQcG8vjl4KW8FdjcFJZ03_ukKMHk25no-HSfFE4OMRVwDOjlepi1Gp9bkFFrC34z0ta7WzHghobmorYYWzZVgNzZu6ur2YRYKBGu-9liAiXVJmyuuEUdtwKMNplB6O2nGyF1VN1Du7LyHvEtbqCkP2F_TQPkKLTpiYcQ9PZ6clu9yDOUQJ7CGL7UX-V4zy8_VT
        - kind: bookmark
          row_index: 2
          token: BJkQLrdLd3HEvNhGyMAGF1pjVIG52-l7vpyAAM9-7F6ZO2HgHAR9Kn1zurx5SCZxolHYObmroida4E8hiZdahr710oO2ar18I_NWSOr2Rrz3D3yNRUN7w0j_u_1d0mVxY5wtFk_RNHLBjumFA46A2ZZeB9aK8Rq9H1XISsYm_e3NywUrTOB3FesDyV3gYGwtQfyIcZPKAtzp0RGXog4ollFWQ_2rOB3cJQtnZhLZDuzvfukc0TUha6LAQ6TqoPxuAOCGzUcNaCbIGlhGURt5kBTzDAQKdCdBty5EsLZvn8IoEL2xAJV4dd14ONYekRWQFpFbL3eicDurt3VeTU-EFo0s0tduSAq6X1I2rIjg
        - kind: next
          row_index: 4
          token: BJkQcG8vjl4KW8FdjcFJZ03_ukKMHk25no-HSfFE4OMRVwDOjlepi1Gp9bkFFrC34z0ta7WzHghobmorYYWzZVgNzZu6ur2YRYKBGu-9liAiXVJmyuuEUdtwKMNplB6O2nGyF1VN1Du7LyHvEtbqCkP2F_TQPkKLTpiYcQ9PZ6clu9yDOUQJ7CGL7UX-V4zy8_VT
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: HV_EqNFDCyggWd-nZxEmk5Yl5NBJop4R
      tokens:
        - kind: next
          row_index: 4
          token: BJkQwswoS2w9dQSZlEZAMDtR7F6KiLGfdxRZdorGOboH-7M57sjmt80HKKAu0u2f2t3FkjSwfXE-JL3KnhwaKwFLJWqib_vy-rfkdbiZ226qCas6XjpVJiB6S3PBU78IWZm4rD7Jl-bZL6nBz4lPbkTVz99j_2YGMdQ2h7s0ebrZiM18IIPEVmZvI_IDtCkEAp3AyaEvW1VU7MXSmPdLfJ28lfFnjrJSnlcbaSWMngWNO-P1sXXV1iZ5p9oKFJPrSIc5WXVAW8qCHlkxJZyR83MYbCVWQ31Mrz_BuJ35gZUAMBr9njlBqnQtzMpt43MrFFHodcFoGet2Rgm2O1GE0hcU5_m7CcL_Bu6YfrBax3FxP_Hb_IRzVK2bRtY4nlBqHmdorlhVUlwWZALkZA
        - kind: bookmark
          row_index: 6
          token: BJkQyUdDHNJzD3rFbj5XkWs0t56qRtBPrIv5nL6z-XW9PpVLWXBnL6wCG9WjTruJeMaqXnQKPbCU7k6zTIDnvekssxwvSZpShkbhlmdMzeip-DuatPzHYjJdRbnh5-f1GfXdxag3Qh0z41dUFtiG4hbtcU5F1YuOhYxkQQPWKXblHIWYb0X5_HrSkuFfM_qZhJSDMwp8wkii2_efhGh0WMkoPxVPL3lIBhVmTjo-nBLwPKTAR2u57dZl1k-3m8gUVYam-_CjTQBOrSxA0K1Yf5NGzy4_wOZiogtjvoAV2-FEXybD4K3GcA7m2zZpgrKuCnGUgo98rvKKxlH6ezIGLM3BEJFP0eoD3JjqV2uJ-7yop3K76GlX-UooqS94s4b3ktJxwSJdDWdDFI2N9uai_1Oo9nIx9dUunspN2i7FFgxZcPXPxMioNq0tt2dK62I5zjtwST_wW_n0SKAjws9_U8Z__JEa_UsKnqcDpWdR4jf2esc95L44ghQa65O9oFmemdGkC2WvP9b8FnyA6uhntMvEBRcWB_5bEOPn4KCx7eR11byYZ_0HSr3o6m053vZKS2zwu7CnAo2-74Z5SfTNN9VplVRGXOOP3h_w8g7fkXLYtAufWzAUe05hg2oEymufoV6VRtjQASA-ouW02EmmkYpKKwSYFqBdHEWIHNEEYMCgVnk
        - kind: next
          row_index: 13
          token: BJkQhU4cwHqRQ5armhlIzsKJeg0-OIa1uNThKdDoKNg2dqnvexFLVv8ybKclmQrjJY6ZQEmrpUNtP-kCZlURQPF9VLYOHNyYyZZF5BMhYYn3gelB8IupPOr7j5zUw4s9v6ZAObNmaIULjHvyM1cRgG-UIOgS3LlE6zgpDMWyZGf_e9F8W70KkT6PjRmEazeBRQgaZuQRt1V2euu5nIqzTFuZwgauP1suKDvt8oSYZ25UTMmtcMntwpkHH6E-7viNgTFI2vM_hykrXDo4EchZRRJfQ1UasGJ7G4D3w0bmN1e9gV6aZwnOSIlAR3ZBO8O3k4o9eZfMYCIV34kvs92g86Ngn2ZnFVhGAZvroAG6St9Cy1IGyUOmj_8QYJtqQZ4PCs0T3ZBiT9fnD5UVrOYZ
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: BJkQcG_8Hc3h1Se2TUQKpt81ggGmngS2msD9vItL5xWS3LpK7GzFnx541RN9f1pxd0zB5FWfK4y9IhNr0WChakPxSNTBLcFJ1YmWILTOJR8Mc2ofgLmpoxFBkFxisB3SF6ix-9uQtWmBFefN9og7PGWlDa11QERxP7XY7CMPsaj3Pnb-HolilxxxfTHCLGepOMAXLD1xAQ3YPnGJpooRcKT5cZoS5J7KXPSWHBgTZPhBfzDbp1LDGBtr2OQ8rsw8RD25Uf1SsAqY7HDOl6hv6Bl2lqaK1NrG-L8eMYkVu67OjjPmu4BMmJn-hIGdB5CRlnwi35CcYLA2iuVCS-yAbmFf52iNmam-vw6PaC2M_LoRauPQRDgI73OCrV5cQGeMjufbGGWcTXz25g
        - kind: bookmark
          row_index: 6
          token: BJkQdsV0GkYvCtTx6CnCGF5JBHPLu7NEtXLRbjumQ0TRa_9PcQ8m6I7VRIW2B3xg3ubyYog1-jTXQ6rPKtqKkKlzrFOJEftgyGLVWpLvmIn-VPRrkxl38BBMf7AdnmBqqXESETZJC10eCplbl0p0q2q-nAKixM8OMJOY02wHT0puyZvpwgRYuqgjqVCCrb7fubz4lhiUXgydBUaS1cBy4hrNCOyag-Qhp4O3QUHRV9Zm2nwOSPJj-x0uj6bnB5h7cv1kBWYTXzkayLM8KRMlxAfyb4DN4XbejJxHgCFG6mAlo1tmkuP1idOUNB5qbXtTmrw6SzgToqhCzbmv7Yg46CHoBzcjuFMetmjIQUdcrLUtAJS9ikAghoS2k7eo7alDLD_HADvXpay8ZUayj1X8s6oO2WsyrF4q-MscK5lvH_wY6bacu3r6kNTlcYadwC8B4VpZxQ2q0uoSHqL2VU2zX7rNiOi9ra_6dckYa-kYUGz4rHH3_4BVdME4FHONN59p9NTM6RCMdC8ljrTEGNHKUTJ_YIygMYQ7PDuOeMyR0wKIIesc-UnKFn48sKVCSxWBkyxskSkIyrkqscC_0sCp6C_ot15t5sUzP8sUZ0FmpS4hfXxC3leC904nUx_gR3HjWkA
        - kind: next
          row_index: 13
          token: BJkQWTeTzyOuoKbvdqB284sfrAZGUA5GTVok9IuPaEfq_CDwSt_z2TiM2yg_Tw2BFdL8Wj3IMtALhciXw7nkAMIEWI_7cm9eCC6DiDgQLEmChFv9rWsu6phc748uIgBaFAJap2gwuSo_KJrqdfyVW_H2UhwQ-cZRjgnH5aiUX0P8x62K589Owevj9nZSMyqzQGiLhzcJ6j9cM9mMCrzDlsWhkS9-8AkHDDAaguzVrgQNgHdKwaT6pbqxZqT8BiMCo3-vvo95B3fZZbgxSeCubv-36EsbRkXql-o_chuuJbiAq2ajMMVDOLOchD15mCdtdY7Ayj-vC7GYOzrPQ_atNi1KSnhnyN3HQW-DWjSoEGHOGNX6vkQtbk8up0w6pCkiql8mdQ
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: BJkQ6kF_hl1uM51c9AclEMDZR5uAVedniY4IaR_QJVgNsku1AAxgFokLog_4JDG4s2NqZ7MjWJmvIMuwXFOloPdYXBLG6ea1sc2GPpMWst59oiD112JuCG4kg0uaIfWTuS80AT7tawo1iQija84nIPROZD_1RIXr-bCjH7RKABtuNv1_AW9VKQfFsTso3QaYccqsePItThPEFO2htqmYg56rxCj75APp2_5tEFeTZicw5ItHQFbo_KS2LEipcXoKrrINL0i27WVSVSuyHFX7oOLrL0pO5CRT6LwW0jBMwbNVEKDnExK3dH-Dm-msQGHbCq7_pqDI0GRwwcvTle9DtR1lRxALY1VAP9UKlA45uuI1H3r5WFxP7ihI__ByfmM3Euk-msrl
        - kind: bookmark
          row_index: 6
          token: BJkQra07x1i3PeAipGsi51RvgQyrg6VOLsbh9KaCZftuBiagVh6byZtEb2TMbjTEpfYr9DOhTaYEmdUfDkOp8sED8nttDVhkrOLkMNxiFo9WoO9QH4mjZ-u9CnKxZPf6ib__04Ck2GSekmrMmJ2tM9bk6H5_Nkuh-qBracOfkdqjDdkeVk4b-zm81w3hz9hiwtUp6Pg47mlrL5QvS-O1ud-6RcnwVdmT-fNWs2gwGNprY_XpuGeLA3UrTGgbmibyVRKrBDP9lC1DjrVSOiadD9mrmrdTBTUSxZvxW8EEP26yNQjKSRaQ9M9Hd9_NyD7m1_QYZibnBwnNqDovNzkkdjtPRCW4wkFEnFOPQkOjYLq8X7hMSi4FSBHo1Qiy4k34oF6k0QFMSFQxPtQjbgUtrz6YYbfihDtU_piPE9PFoBGI-aW2hwQxuIzcz9yqP_lO-8IHn6A_a_ozSPWHdD13uGIiHTsg2x6zjn0eYD6Yt8FgQB4qgX3vJ0Bqz3PNsOdg2RNrqLLw93YoLDjkrXsBvy0-vd3hgd1fEEU8GiDwUG5rejTJcrYHHdt2bWks3KQ6H4vHSrHzeeTM4_5xF_-NZS3SuFaHEUaXoTOUjMPnYeEO9bKcMr4T4iMIFpM
        - kind: next
          row_index: 13
          token: BJkQ74gxMhUSeakZHJPav-jMwynzEZGu3jUpZdCqqyPDO558Xixtz-3qemzhh1ePP7ENTApaRVBTt3IqI08Y0i7vt-yNB-dcPC7nEyoUPJK_dyGLN3BuZKjdBFnc185u590aykbHJDCregsUMvWgkTz0W1BzdyPICavfUddsbkRy6PO3AXyVPtm4dl0a46CS4oOXV9jnUYVcljNhfGFdLKQX81FHMFahkkW4tJsCxFDasWuFCvUwGEHHPtigjqFvmX2ChenmWOrotbnvbSUXmKD4FKsmBhXpXWd5iDUbPrYBPFvmE-GKffEbb8qA1uFhqMzxjxHRrg0nn02KqYZVnKtAv7r-HeJkH2BAuyANb2kOMV5rPoafVng76E7j_tX5pbQZc5q8Fg
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: BJkQQXaU3mN7OsinRA25Ir6Gc5mIyfPboN7w0wC0QuK2Hw2HqHaAb_xPnWH_1S7rWhJ3i3holV0rbPbvzezI-j_fVdN_D8lQjCMQ4WyEt1XhK-WGyxAZPtXPMzOO5CQjZKgaS3wHTqKAm3y03AtCBT5WnF1LbcB4ofzX6bvr1NuzCafDPTBK8eDQ
        - kind: bookmark
          row_index: 68
          token: BJkQ1x2fCX-xqfq75tFMHipj6meHF1QGEVuc0u2FMIitHx33_rnaFqXKA1cDAAayG2CbTcxfaUFfn-wpY_hfjDLi0BrkHVYNoZpTEXfyxx8fHk6DeMpX20A0STDwVUCAUozJEBAikr60rjfUrtC8E108EDx-1kGj5xlRG715TX1z6Sg3BzvQtIA4F8TUdgn1-ZSIFAFexSrqfy3-kQGHhvGacmG9-LAWwN9GrrLuTUxTaJ-4AOaaZdmLLFJNBB0DMgi8We3dwJIXHwW4D9kH7gqm8KJdS7Jo67uM5_8
        - kind: next
          row_index: 143
          token: BJkQNoJ4iQb6LWosyxsy0KRNex1OVzl3cd69DWQ2vqdnCmAhvsWPUVzzvvIX5SAFKIFg-XerlOZDbiOc2kuiCJRUVJCZjHiTMSqpMOJqAuCqL9uZzsDy_3V8XAW7iuELgVkBXrO0EFAITKxgG9QIB-zZuFvhfTgcwhKQceHYe3USlxliWSVJ_2E4yj0T5J_U1OFB9EU_yCueKwkOww9LVw
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3ua0RawX5HoWJp5Ym-44zlSeu_pfk3NWTYVhasjipmNjH1JU674aWa1npbqL982xtHsR_QxR4gBOmYR4fipdyCp76J2JlxwrF5zxw8EkA2zeAIM1qd82sY8tEIIVo3wfhhuhhbFGBnpsjhnsrNRh5xB3Rn0ar09wDAv7zkN3dCqPOmmeO7Oa1LA4AOyHpgS8TcbUZdCYy5Vr8oTywu72ZKPgjZPxLHZFRrcSx72dImT51B40PJ4uBR8BviMC-vAbR70-QZ79EUUWe6XCYdqNCw9LHjjAkQ9zPWPEx--jIkpwyNDWhg1g4gYNc8U6iXosh06J98wsnI9wKtniZRmxHYyHyhOBUIbT53k_VkPjRsTupmybxSG6NwFU3KayJjtn4RSjfQkEi_EoyAi8Ma8ttN_B0j4ZX8T6zhlbce5pPwyoMVQCeBppC94u3LRNYgHU_KiIcK1sRB2PxdDXwYgFLqOSegM9RwCCsYHQPTK3rz0D0geUHY7iT7VZSLwHE12-Mxzm9czWdgKzNLDyyfsR4ANq1VaLf28w2Cmpiej9T3q-_crjHBRTQwRl2y-Ze4L_oM9-aTUMT_eXsgsS9aeTUHvMIZnmwGbYmddN8mndXDZlcQ0QpihVfPOVrWiYTisDPKlg8nOCINNL6V4mkluvjzyAosA3xzZCgxa70ybn9BCCE2Z2BNC0z9S3kAuV46teCSPrygMRsKj86cu_gT-XTAWHSH3L5QC4IMyArwF-wVc0GdTrnFnAb780Cv0ybuE3V0K3oI4Dxr-4w2Gykl4XxIX5dWQ0yf0p1nbo_jujGNHQWJJpuWXomH1nlfBXgAqN3XA85iYzpd_V695ZJ8cGjI1n4bT671q9mjq8Y5rGmDl1kgNAXxJ2vgles2DC3QeZPIyYwFl2NlY1REzLoU5kQUjT04OYzrsFaSSr4sV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: BJkQjalv0z8nys9K6TdWWQhvVJ7XHbQ1BpVtF8Bfs5F1BMjv2y8vuiCIukzArywg5DOi-rBKCMrocF8PZZNVfNc0V3FPdFs4JJxNyviIawHy5D710YyvBIWB0SkYHjWhRSD6qt7heGoHhR5jv62sFz7mTdFwq3aftur_PgADw4x9QFc1VD_fn-iQYyR9rltXYJctRBrFNK9wX0xonAERJhLPECpCnO_AyFj7ktj4dL23h5ePh_rAQAcj8QQYMcbSeuo1g6hwaAjC4NynZzPaGb9CLaPVqOjGJccypSqFIfnO2Z2QAdtGF9ZdGCdBv4tIUNr2
        - kind: bookmark
          row_index: 195
          token: BJkQxyW1i7dvII3_J7kqnMSneCCvtXDy3SRceG79ZWQABT-7ZbcFMAZNKMa3_1Micsm3kJ0S6DrJXgx894pb0jRKm7Qyqwq2iulbmZMOk1-FdoYSmVxSL-r5gSaA5tjixebHJY-64bW9kZREDiiNO6xCJ5FQ6Q39qNHsj3o_QT1AY_svzTTJQl09w3Y2SnLOqFQ0aCFEEAoHARMFKkqrZvt5JA327eFfZAmQwxW8kWzX2S3E4YieUWqQ7Ji1yGdsZLojWqDNjYsPjRmDdJg8tk0kEkM1UUhMowk4yeCjVY_pnukd10Kiw8u_gc_Rv9cOMKyjiJ7y-6ghk3SN1TgpyifC9edvPEmGpoiDL0r_YiG7hFQttsCvXuk9sd83dm-v3QQ0HzT1UflDMtKmrsoxeRCeN2gsohsAUX2DOqqTtF4AjuLYe5xZlkgc7DFeSySTlHvczhxGBip6lOg-OszOKLZvaCSz_RuGBqNFSFzoEQXJUx4TyPrUOrCwIZsXyVLGgwoB8vVQnfp94bGxEM1cXITh32_PK1xM_djFv7MGdNDqzLaVOypOd3f5Z8Tel8QHOs5PP9zdnfnZZCWjtEXxaVCkZ2lI8IRudWjRiPBKHPmV7GxS9g
        - kind: next
          row_index: 407
          token: BJkQ8kLH1SNsD0BdvUD0jH7i2PL1FWF_PCVyM9VCpm5JM48AZzH_YNpCCdyemolnkMbRdWpZ4K5DzNbCB_8VLRfRRUHGpalfkERC3KKnM9Dae_LvWYb4SQL3PPMyu9TIeqXO62t4-9cQNS1KbWpdglqLtEUnyfPfp9VKmnN9oClQopIEK_X5lq9gzE5LMsAxma7GJBjnLXeMF7CcpSJfpIdlYWYQQmsXNFJ-qKym6_nN7gHhYk-DstKXHYSYwg9MM8QDx13mZob9lzanJVEk1rkpkECs2W0oIIkh8aESx9sv_NWgP0v2KkEGwTcrdFh0MuuUcPyCt9xR3vawTUysm44BKg4HP5m2mFRZVRHT7i7oTN_ds1TRP66rkC1JQT_ciuFMXXe4BevRAz1QxJA1tehtB4-lPLiD60uZR0Qiec3e5elFlS85GqisYklPLbh93903wUFjDx43oDhDrJLfXtheOPYkjyLKzbsmIQb6Z21IRQ
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: BJkQyq0sCkLd-LB28OUta4ff_9CnYsKL04748KDAtgaPBmzPo9709vtGhSgzAANLAoD1TuAuJ5Iccuk92ApXSFD3VOqOJXr4EfhtXFOpJtQtToUAYgwnwqE_r9deacF58O0pU14CzJpaEyjA6lR6NjsmEJw70P-pYLBKoZ0G8DahOn71pPO6PxuhAVPb3cxAudc_lcgG0jgLpYj9PjZPEpqkqURnZlX0DT8Qy5cVe9c5xglpsFqDlKNKdkYvC5TSc31wEnlIs5wchAIe9AWGE1DnxMZZoxpk_dsWb-ajCECa5au-pqXr2wzeXesIUm6HFhM
        - kind: bookmark
          row_index: 195
          token: BJkQbAjkjswOvI878M1xu2Jjc_ctip7z4geIfI5YOzR6AH6xlZR055-LhZhYMeJaJbeKWJuZVwPZ4yFlVhbCSqBEV_21v7H1Pieu-XEDufr8hd_cEIcNOXVPmgfbmO_Np6VncdGjtqtVprHzpBJBO-tdtyOra6xmfYpD22Qd05R8VG12fImWY9HnFmQvjHeNQ1Fhk42MKzYivhpD_UbHsjn3x7VpaSHtyJBcD1xSsZ2zVMUBjCCbF32uP2EtMnrZaZqZEgo6THyU-Bqi7Lq0gNyTyAekDMAHNjJ5Ugt6g2C9_4w2MZ4Euw_qHRrTShz52lvnFYYczNTxteJ4HwgwoC8xQZ4LAt_LUP95Ydol5WFKyafz0EBx5quqv5ztD8Atdp8QVeOhl5tkT1FzeSMAoANCYgAfJmX4qxJ-oPr6z0bt2ajencBq85Mr60fId6fKAxjvBbxXMrxekvx4ufRi_lOzAKKAPbaICH83mk_LwVJ9ungvWldRf3F5qf2AKEn2Tg2zhT_DTXBkag21XWFea5XkIhEwv_aVBk5-BRYs4JOD0_VfVpYJNk-e2Esx0ML7mFLP8RgE8Bv0cfacAj1LMit-56gHosI9GzA0XdQ-qI4
        - kind: next
          row_index: 407
          token: BJkQNKnwX7EZYDgiyO7wW2dZt36cPC0zE2qcymvk7lQ3KgNQe5G-HMymaYLSBcrc-UxV713WBbSxJA-ZmwECv65WxmdT4U60nrru8qH7YKt__avgB5fm7NLJ0HqSZCVwP6me_J4ffEOmodPfz1P98f_cAzBym5qKarySolADjQgUJTj1_12gNXDqIdCWN0CIojQisq6FuXY9p8m73PXoMY-9bQEKCQcxoxLOSc3nROj5goFkuWCL3ogkSgDpiHeBIIHNKPOFPtJer9Mk5jVqNg0REqkf7SDiuNZTH5gEmJOEyu_vqRWcY_DC5QtIYGFWXOni1bPcRg9zCVVaM9TrwEe9OPfkY2MYoizMqqs05WWkZ-2ix7hssVjjC3gtmxwM_htTn1d13W2mP4RDVL9UxwBkDrC2MA
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: BJkQJRfjdwP8VTsqP-MqP1ZlUExgOSLhPcv1NsBfreMMLJmU9bvhD-VWNNfN4B7uT7hYBYmjgFdrS5V6F7OgSC6TEQzrj71fTbWEZOlYiSOqMRgdAlwJBkx-Cs0tej2ung4l2q7o3ZOV3GST8kah2gbqz8HnAz0ngk61PguzVL66jX3Yk_qFH9fdN7urklO04uZOWBW2md_DF55uOXtxJD4XfNetZhDjvsumw4cmx7ob_ANhivEzuZ4lPbev0N9KKgKJYBoK5fNjxUI
        - kind: bookmark
          row_index: 195
          token: BJkQd-JtMUYnFVIdHN6E5OTVbG16FHvQdV79Rrjsmw2en9BPDQIftozvdaykvMSTgH5zAhlm8LAJgkZfQcuu0q8A5lIDZJgnmmyJUvaw4v14jl-wUetgq359JKdwwe-MAqwJDWILdCnogRHxmThx9pGFB_JpqgQdBLqw3UOoQwIW5aPmOR6GFIuocnvZ7R9xKeAppHlueE9XtnEUfEuyb__dZPPDUdBXkw7bFBcfYG0Rg7IJZmFH6cZ0036Qs-5W5qldy3mr6NqqiA0jd4mNv3hQtjeWTyhZgeAHGIWtW31Th8QsNSg2zuianPBdQZVpt7fRt9tSwerYxMMhoMoOFYrJlVIf-ZJ883tiEfOFI4WqJHmpwMQh2LoDa-YBsuVLRxYIaGzAdEHRTQd5satfsKJxMO7AS_fqD6all8HBQxt3jZWSws8_eNEEmyocJkIqn47i6QkWiNO7tOy7H3NPHuaf98ZMl9XMcq42mxtco3Zl4NGadlYqnhIK_VyyfSb6HJfmeGnBQG9JgTihNaTKfaS_HNIZkxgNWBoLaOO47U65lmD5zAcLqi9WjbN4etTrfBh_TAOX8ke_e1HGXOwH
        - kind: next
          row_index: 407
          token: BJkQUJsoudfom-hddZ4jqJ34e-6i_8LVXZiCEhxxksPR909ZrYElFgODVNsqFdKjntvdy_i3Sh2btlPXI-KfCC8PLDXsXsFqzihMLSw0xa3OIPtboZrvjnehbpEwICmu9Kh71NM4oVaLI4r9l9d02rRiCZPp5S1ehMNh2WbHrCb_TrvC9o0h1mmXz8IM79WP-NLyMoPCRhb_cGoX8oM8tsReITrI8lJBl2bpYsqIXz2hOXg1zu0FzQ3dvQGa0Vwyp5Nh3m4SNHBK9FQsarWjQFz_a91VCZonn8wHlqg16ETowdwP4m6_BTZXXeWY1yW-MhfXoLOoVol6y6vG1zQSrpr64UaxVoga32P8QTasRjErujei40P0dQROagnOK5F-ZzTu8VUbJ1Ax93ASPTcUb7uWHLfW6mKccA
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: BJkQKH6A0cTFNls-jieLMJEVMTzWBHvbKmhnGgzpOzveSCWT8Hoii75tN61GZIZJFxm4PVFsdVyjMuN55_xr3Ii1Mq16-sVsmYJzQadupIhtwiSYrTwOnNxsWJoGfwc9_hSmSqboUoke4zU1BOm4NlPgHpuEbAZCKPMayDF_zmXkwGiZhgSW7M0QkbYNPHSNhC7e8poQYwCkpXig9THJ1BgPsI_8Oxs
        - kind: bookmark
          row_index: 49
          token: BJkQfw6eFXKJg0AU78Za9OFZvwvbY355GMWh-lCen83bxDFdEtHel_z2VzlJyNndG67dnUW5SmhiUDCbE9GK1PQ6ZRsMy35rhbDCFoaxXruakNo0Pqi47DzXClzbXVkHrsaNgR0fqphiS-FNh5FOgvhkL37lvNv_r16IpXizonn0b0j7T2zk-4tC-DdDFgarblm1T-iN4rpuWoVwN5pNXJoI8fmfILjvj9vBbowk6rdQC_Y90asoE6I1iHqfbAINHAvMDiDHVbue81yI4bJ5PbvZYcU_LCA68LaG6MDXVvHGGPAia78tsnLsR-urTQOZJGZpKcafIpnELybaM4QXYNHtSw
        - kind: next
          row_index: 103
          token: BJkQhTMpIlcpPhcu80QG8F41BEJvG3q8mmYFmf0EoTAcy-LJ3HGIX1MEgpGPGcraumGmSqrOQG1TCuYJRRNDkxQp8hZNXFJGxLPRBWqAG8xFOvD4n99Az0x9oUyKo_oONtCcbTaDMsyZHlEsU26V-05UlZ7mnWVKq3ix9n2meSA7C4Fj45OOshXA0b9E0IYfTT9UaHGLy-iNIogw05IEjANE1CDANMHs
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIwEwU9lNkg0WYvN71AXTOhB3NWTHWsLi3t6E9Y2HF8E7IhKSFt8TDgmtRd0BPoyVhLql9ELVoR8AReCOripJ2q3eteB5ptVH9vLQEdDSxTjENSytkiMOikG0Q44zjC3A_Q5_fv6Sm3Yj3UB7ad_FJ7Ylmhg-t5O33lbILSXSi-Bj8LlD6udkAYNMf5ha8ctuePd9nZr-QCtVJmWMPXPvKTeEsOPGzi7oM9Ly2s3VAx-Of1CGsZiA9Ne1P7XCsAmejg-ME77RXfGgLnNEDBU6KEdigz13WeN4lW3F1JFZ0xRdAcTuACFtOuB-vq1i5XPjcPY_oI_MEYSE84jQ8IZ5r3dJqzKNEj8JMtXhgwXhZMS4ssIAiY3vouGQp0f3xzJ3NyK39yq8K_g4mmAhByFhhqY9cUEYa6emv15oTiH0m9FHgiokq5XwBLvOhyK75QQLGo2B1cjZoiWIVl23Vd2rTGcYdbi7Th5YMw2k69bm9vQQLJfr3S2EnNG7HtILzVdeqnb3NzZ3iQoknnwz2vP5fbFDSop2DCd1JUqBLznZNHvdQZ6hZfrkIJmD9CIsYXNOKrNyMgpj6VFvU5Eq_TxhGhVcTCPy_glWqt9amJAkXMgfN94G8F0EY1QTwdPER3hhpvxhI9HCqJUyMGHCbLn1OoEq3a8yrgGI3VOvexE0_v6IifFGCiezMEz6oGsZUjXBWxZ5SNU
      tokens:
        - kind: next
          row_index: 4
          token: BJkQKk01F8PQaxJQg_5qrU3lvqbKzWBTytweFUPcH7t47IlIK8kVKvpFregCjHZJHtl5v6DHjI7K2Dxau0VWAaJDNx3KD9-VL_T93_7imld_62maWBFAx-u3bQLbkibGQyYqt0doGW4jN39t6gGOpqWUOzZtC6x8n2T3Q2_fZQf4vwruxQa8OygEGniI0McPHkOTDg_0GBNS316W418HYMbPXxPnk6v5JPqM8_HjH7BQAmF_B5l_fevVsJiPRs5Hu6AljhHaNg4z8l1BjNSOKJokLf-2XsJF-d8R4b20roc7SqNx90vGd8Snwlueo2F1rfOZxkMaDY0A407WUb7k1DqmtOPSSrK6hsVJUCCi0cddBVMVpTeFlcycCWwNPuyJvUACmhJUKA_m9Zg
        - kind: bookmark
          row_index: 143
          token: BJkQEHGTj_SidZCF1tWUVUog2NtIOv9vG0_mMJ8lPqtYWS2k_KOOjG7-GKPl1xw8ipFqGifrW7sp06VQzD8LAej6yGunE0iiCXTL3F8XkRPI5jtQQ7w_7p1aG4700jfxwsX3jC1YJRYRACP6ncXknVX-DhzJbnsXPfNysZ_n02BZ5t0GWnAq7SK6IoijdEktG0EG6ZsQcVPnyDlmWZ20zBSkW-hQTRqR-Z2l2HU_rI9BmpCAo78YWkMVKTSS9Sq_iQ5KIgvLAI8VrbAyZwSsSEo5ZakZpkaj3AY36rU8hdEzK6-bVasVWOnwqxgavhoL_Kb2MUPqMg1rzd2Kb0yWDi54ZHdFWDHf0z1zju7Fp_CjkNJ8wIti7wijaosHRxkpJNLl-x_7lMZToD98CVnGbAM5oxgiDshiuCJuVdUFxtWGJPYUV61wgJc3-kTcZDBp6lgI_D5Gb5iyubMxAxxzOt7dVRQ4wh_Zu1wr14v3rk0DfVJjHkp2hRuJtJE1MjTsXGE0gI68YM2-2Q7hAzSGl57tQBuonkft6itzuK2Sv5YzmKvu9wt2jJLH6p6JjyJc_KK3u_HBg-oFephgyX3ZlqlPK1aRsthvqiyj4h_aoQhb7dlJtmaH6JJ6huG1afJcICmOB9hU-NEnvuttP08ltQV68Q
        - kind: next
          row_index: 298
          token: BJkQnb_9orFHfCehKsd2bMlUhusCX7uCRjK0UbnAotttUSSensGlrLVMYQ6Vir1OuJ8ogPPFzY_JLbG1Xx_PvlR7KgffRwOJuYY-MMmAENStkXf4z2vIu9EUXpoXcE7cnVzVR7bfG6YAuDjwlvEOBMg4DDXLnq0Cf5WRA6pB098MthYWt-7Z0NHO3SdF_VNVQTKtpB51q0jVwO0qqEs3OaFbneHQbLpLXjIqbeFqwFgkgenxD5B_h5XTtH5zVkIovOqyPH0ljZ7KV85rJkylLODSR7OaG8QLx1UuWBtCXjplT5ZTUwK7NSVuAdksgbx1VCoZ6aVNuWACB8iR77VkCBNk8M0U_abcxj0VOIUW8jfKkvRKtDbn6_gQafp7mVxu-2AhOyoCAmFlMRCPd626cm9GsBSimekStINtPO4Wr5Hdcfsom_lUj4gqJHiE-mn6uJpc5xxqLRmsj9UD-5xWwZYRdSLVbLandlJC4kmHnmWe0qv7e7E
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: BJkQKvGeoka8dSuWGGVCxSFLD_LjlxUag3C2sWAXd2e_sp7Hh--Tu4WQ6vpt1KJAn0_vWEIf7yHKJy92Y-lZjfgJCBu6L4SbsRYmyNaL0PbR6dQStJVDgkYqIJo21qsuEAptxCDtle9YI27zMN0361qR7lIDhjaqjTU1M2J_epUC0a6qBrtlAMM0F9QQIEmJl5PDaS5QdywmcuzAN9rgiAT_rS6S3V2uKpgruU6LbtI4n5HYNha1bfCFGo20e1xNaFu7DeGUeQF9hbXwhshK0AL534xxN-NbrIAudMG6dBoCsqCnfsC5RSQlfwrv_0mHk40g9uxrSVgN3_UXul6h3Pal7L-w7sXFlVYJ1fT2epE8k0nm
        - kind: bookmark
          row_index: 143
          token: BJkQHyTqDg--2gc-LusQAMvHHjM4LTOjPM2dpqwYgaS3SqwpDvehqZFC0oIRVW85MTGu9y03YE399wNKgDTFqoxZ2NFSOn-89N-aUfJPScUCbVgveLUlAjrWdAimqZAPgQUQZ-iialSK_DVzjemZ7DjgD8QgYNVyyGolAC0O22MQ0dWQt3AzkzEBes5O7ajORc0M7tm0aD1xUXlOG2rc3ZsfGJNhWFwok4IaqChIWlNxIj-OBJkFcAlaCy-rE2kGUV72XR2-15v48xd3F9Mo6HVnAR9Gy9N8fE7mS_RDT9zbTsatQsGEOC-gM1Q4_P-BaJIc_wcUnwcrQk_o14S1HXlrhewWLC6LVmp-VHgzRQ2tjVd78FR6aGopMx2gMz7VfGZHtXclQDyPJxEu3elX1qBCJSCGGW9flM4AO2ZK3f2qkrx4d5u4F6bnf8KZ65knsMYxYKYMLzXGQZStEh0ijx14g1L5hk91WYg0-gyL3w2-no1FU8Kc2FfftfkXyoRqJ5zIv10IQ6pdyNlqqHV3hsVrD5yaUGLL-wk7tjAPe0fIDBH3kVveHgiou-qdcLQb9erT_baBwhayG8Pewcbn5zkCJhJhmckKXyO1fScAofvHze4SmVLvP7aiXz0emR4OXbUiku6J5x2Txi8EcUkDvRGP1Tl8J0N2RlxV0LCvh2-bdlU
        - kind: next
          row_index: 298
          token: BJkQMGCud1879f2GszKk0lHrGIwJak1ZvQeBpTScOb8wJgijSybt7-NdvisOL-UpJ0g3bC_edgyidhtFuP1xLLkIFjjOLB5IIZhF0kFD5VIwgP03NnqNO3oa1IYNEeftrHdEq5-yztJ27xiRICTAe0FhvNGcDBf3aOTiIPM2D8AP1rj3GDcwfkoZ0rEhcdJHNYzgdX5nQaqlsPi_cz9xaNyMFLsI6yLTn0PBG5H1AI9aFAYcUfbkDYpFzPvEmX_z9iy8bVWsDSXCzGNoyws5DIXh3EHUnCh1xylbgCrgK9BPfZQl7uql3wpDpFf3BEeR9EKpCbXQ4ShZbeauIw5yTQRe1hELIQVXWxYlOETZWFrBKqeEfCNAzmrJta6LUx3Ln7P_X-VpvgJtZ3ekSE0gLcDJQUMnMsJhgPmKcFM5seCM
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: BJkQsPbnXcIL50CIyFD4az8Q497G7AM8pZE7X7yVy-HRlPxoID0l_ohJ3bjQHO5XFdI3-3Abjqn5YlJ--kU_-gxUlLDL94jmkRqE9E4oGOgkJIK7M5JHEl8mlPIwpy623zRljbYoDuSKg1NukJDZyEl20bnIyhfNOViTYaXLh4yacslI2mxDy5W1adEllOB7rwNqV6JpfKCz3KQ9Oy9lxz-NyTvCoIFoRlVohfKb7JwildbOBRlX4k0TJK8oEiMzQfTW2-Kt4EPD4BnU4QGgfTuIZI68A8pMPsUvv_UuQsAneZA7bgJJ7NPnAQ
        - kind: bookmark
          row_index: 143
          token: BJkQf8bYJ6wFiEmH0nkQYcsKasLeli-5zgzWCHbtHkVhXmSFxn_wWhU7K5j8qe0kVVDEHzl1_MsSyUluceNVuuxyV6U34q6PozvEAem6LHcscyPn-CoKkV-1cfCTvIHi-W4tCPplApKTZ92Il_cHc9DUFD4H-n3XT0VlhjdGb77cpfPpKORZDHc1jz1Taciq_aDJPO5D5utAex3uyMGjSZUgflEhzezNydmmud2hYvmPi0SiX4xaoY6XyqnMW2Grbl27Fv3FaGQrXUiSCUbV9MhBTmG4Bd8hZEtXNEmtqG3mx9U90Cy2iqyE0AvNeBXA-tWlbbcJJ5McqxgrOE78VEwxWJC9R2hoydjKMv4kDmtSQhYCbFx0fy01i3sAyh0naeBkplJzD5afhzpFLZI-0tUZeunj1wn0J_xv5qaYZTFrlx53hLD58ywLJiyB3gK_zAabtlOoJ1Pn26LrBn0oteqIaNY8gGegfD0mhYrVrdJGjiIhu2TkCecwQUDV3duTyWOcmQbMeMESoCOdB-Jxu8pIaF0mZ8D8It_fGDHTybPKWQvu8oTsfLv9M-YD4NA-oRHuNx9ilFmY2ycnOuTpGvv8NJLyAH0FpTp2Upbrl6oD-cmPdokTutjzuvIR
        - kind: next
          row_index: 298
          token: BJkQ-WXROT-tjcN5PHSTnNvcLe_oFk4IwQ9N3q5Y4XyeYPTEYQUJAVe25id_lC4fvgCBPddnk8pBZ7P8hDVOvDnJnLVztSkl4p0N3dHF26qqhLV46a4sCdaH4VznpUB4EpFa2h3zXu6g82D9wnPN9E-PvUGln3c0q66bUVYtv0rxI7B72tAH8xn-BI7WtAzURrDmmmiFGdV2EM5N5myaKqGT542LQQ2VcD7llj8XlajaNQI2z2MhlfvLCXKX6cjXbJbtZd4IrS5ZCG9aoTFBd5IKCKvPXuMR0V5aSvb9dOqLTRkrKp4C6ho5i4vMnMMIrtdSAPmdRi-l25BZAGpIs6f6Pu-fJaV1TawLLLJ2S3zbEH9nG5JaMNE7xSVVvcmp11JTGKTNEiQW49oFTUK1izOPQ4MnjrsJiM5o5G76w9qDsk-1aZA
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: BJkQMH-_GdKGE0dM0BZEj8r0Px7SiC0at968RbFwPyxDm5nZcW1-TWB5tfAKesAnvGUOuT3_s6dLg3LjLC1aqdUDPpcsc7dIljCgAjJ9p1PY66aIch0b-ZmR_0V29ti1u5SErqKc9glcJhggVRNqa-F1IKiJTtawIflZpJsPcAVr2rSciVlUshi5nxv2fCvY6-NDhLPhV2xHdo4a7uta
        - kind: bookmark
          row_index: 2
          token: BJkQuvylI3KcEa9-BPC-kJDnUCLFeJ-CJQTDyJvcYSFVyYUYrgLLZzChjOIWwl0RIqnSS23bcZOmexJioCwsUT5-CrPdMoRr2eObRxm21WsJEX542V9SWqcFTSv7As2j6hN6ImMn9VWjzs_L2K2Js05jSk1HBkW_pL4jVQAD4XcCiNhC4JAGexKnSLOfZ2pjTPc0_lkk7k-5EQ-sKYHy9LnRcgss5eZ3-S-6RcgxE7S7kTwKkqebjSdqllIjsssa-k1WiiUAxI8cH0vTUS9iOinT_k1bGmtiS9g4UNdcA5NQaiDL1-ANfDrAzeHTyAio3lZKMn1lQjUoqNI
        - kind: next
          row_index: 5
          token: BJkQiZHLcxvik-8oW1ZP25y3429fq0XrB-5cUTqmEAAYpF8q2Fy6X_jgisObj_s1VsaH9npnBmWpufON37nrJRiOHjpXzF9fGAeZEnm1cpwuuz-tV6dh1Phds5h55OFsuIFccnMWknFNgxoJwLYecr2UWgC8dRJqY-ssA7bbQomAcIQEDrGRvvcLZwIZufi8QVOm8uuBOhLGgdmTF0U5Hu0
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qmpf-4bpxMwJxEe5HFOv3IYmvGOsAV
      tokens:
        - kind: next
          row_index: 4
          token: BJkQXPzXviN4AhKJ4-M2h4nNrwkalmuOUvFPeCXrZumRHWmGCJEVOxOlqrPL-oyy4wV82mAcnhNIGvdGay8Qmk7ktg594-J_rGzaJseTNFU4sWom7fVOCNOtNxcXcez0WvNlbbXqCR-a0_itn-JjrEEv2JXTR_UP2VM0shfFyCYZyJ6aecyaTSY4wOP-lk_4-fVLZJ9uj_BtEZOBogYWtkTWrq5U-s3TePzAoyLOeqFkV-0irZPo0bhQokElwFEBWzJ0CKpN83LlsdjB9-Ci7t6RhyxdqF-i4VcEza1H59YoV0oE1ViVa7dvzIVQBx0DRNzw4sX0sTGjPCQq2hcWlKiiqqEAQouRExG7DPimV9jRaG1VQi8rmUJ5AGnJlvd0_Q98GlORWZSF9b6W_wkjqA4QAX7gew2td_9-OhdGyZY4hQ0mh28oago
        - kind: bookmark
          row_index: 6
          token: BJkQ6rMCMZOx5WoC-TUGmrW5WdM6Usw0bjQzf52o0VXdBMCHLcRUcFioI608-0Vd0IRYAn4dG6eBKMQ0D6nI_Yrx55Xsj_UFA9TRR6iIvaKS6ndfyih8ixqW6y8fOR8ZD8v27syjFtJD4q7Gd-W155ZEfkIqFZqO2QSnh09nFR_kDQG79UlhePUeqMZdckqjfmSiKBwHXIL2otKW_2fBBD-id0-VqU-3zv4LTVypAfk_TWLznX2YtxW8XmOpUSTFCiTzhLuelCacjKZKF4U6cLFjYVdMNqJ89LkRvdIfsyKSUkI6VrgIDYQ89Zj-bEIBaaua5HeO6ldYYBdGQSZcFW320514WdspT5FeUbLl2cJ6tsspLA2w3aamKCglnXDzegQowhRpyeFVXyqDc8CPwyZybOgn2alqXnK8N-uWktHOgrpPGtq2xQIkBmt2t685Hdoe8Tg5aBF45rx4VxQH0Zzd2B4h8j3StyPOtENQs_VYzedm0a7O3rJ9APcApy2HEF5sOZW6DLIV_v7GE4-rUEgjTuCBZMnCUuRWy4WcjoVpoLicj4yhC2TAxFoedQ7aSg5KAUnz2HCRk-V3a3t_HlsFVH35hSJts4nJ7QLOVFlYzQJjQvhLKsEfCIYr9bx4HFy5BHKOZcMA8h6EO0ONXVcrWLWsftUfkZo1ko6v2HsZFqlCbRwiipkKiwrDMY8w3eyweo74aX5e6OmzGeNsvWa2oSJh1GIzqA
        - kind: next
          row_index: 12
          token: BJkQeCbcq_nqmctk4XJ5EiJ3naZAYPOHKtVMwE-92ycCgXmpk6TCFYBwDMgV0Tk1YAjDsf15VGXVdXNHeFkjZtUABPec0AYVRHMSzh49AXj8LT7LZSk94zxhFum0ldrZActYmpScwAUWwXGSi9jXOrc7XrCgSBSAyFxVt1vYgeXijtapptCjwxdMJc7zEdsyoR32VSLXvaznwItjoNk4sRiScJDmdN9MZHV-vSO17Z_ZgXOgJlrdM4Q-17FxNE8qWsuUS8FBgtmsClZtY1bqZNWUD0UU_80iy-Wp1YDNTO_S4PisTAUzWGG_RR4KZZmpfl1zXBEujO-NOeUlhorZYfiroJeSlWlJ7dKuu6XFSkOM1clK8BME3F6ZSSSDJ7-c0yakRtgNb3Q1q03_1VFCY-NrMHVUeKpxv4_XdrGm9z0RE4ELw4_JhPGolLnzoM5ja_KIJ7ff6VN-fEPNnfOD2R7M7Cef
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: BJkQBy2bIvJ_OC_u2OisnnnSK0_7Gdw0FoUu_ssGR_BZL5SqdFSw1MpgpxJRjr-5IvFTInyBo6u-6SkHu09qplIWHhCN1FYBlAQlWN7hIN7qF3_zYgVmm4UYFqKBOwa6CJ33BA5EvI1nNyVEOdsmfsdKDm1XLjK1u7vzbtkcPrUKHaKKQWZl7zeZ5YItzCqvQqFFnEQ7dBgP8j8fmplkp5g9cUV5emWr4i6Jqj6VJqd0wQZuH5_hc3lmtTOrtbjyx0FKchiUZOgHMx7OEu2nmSb-hO60VpC2YAoygpGV5Q7L6NA3Sd6BN9WpHRElA1vbAub25Wf69r8ZZPdaX-vowUcwRNoTWGCsy6LyqRU58wwdUQbKN-UejWC6LLKdClAdQG56HW6s-8oDqAmF9MQdmXOgukQiG-jREqurg0_zY-8
        - kind: bookmark
          row_index: 6
          token: BJkQcB4irBWw1xNnfmS9mTofAZB7daL73xUF80rXB5s0gcZoE3-FrQoEvHEwcymshcY0voCYgYXzV-mIVTvycyHxIE4YaXi1bTisFCIqmTK6UvyLcIqkf1MgAMomt6IYaBlD_vEL_C7_KkK_rzUUQOWUBSB87qiNeAIn1IVgMHaPFjlkVi8h-PP5h1z-qBEApUO3_G6k0hAedWJ2rh-9kPlduZXhiadBfrmpNU1mu8oLqlu80pIe_7ZYp4MjGpTjmpUr1NFK1RC6doxRcUp0G-IaP7jCzib8bgsXtvjCTVe0uq3h1NKWOL1SpnMqVnlDiUC9YxV2YQMd7y7uq5Cm4-0-zM1dgKBUZDVL6YZIG8mPIMCnprhrXX4NB3q4wQ5878yBjUGANJ7Nh0IpomLKsndCybOQCrBksQyxCn7_0xqagaUWmrtkjUdWAYYuqZCmY48TZ-p0wEjlE_KI17EjAbMbyIXATN4YHQnnrLfNrafFdtvb3h28mdzFDrESy8LSK3XBH4OVuf8rHvoOjgiSNwdyTFzC4RQ-5gDw2q9z7ETcwvt918kh7KXN5ejqTe6zxR5ZI6RsNuHqVwbSTXU5JuFs31gMYfoUObxNfVtVpiR-bmPhie7UYvMAM6K2LVFJBOuOtCw9tmdRd5YjHXwZee2MUKJCxJxu818IFZEY83_3l8TsSCyz
        - kind: next
          row_index: 12
          token: BJkQ_cW8GWJzHG2jJcchyr8T9ogT78jNi_nAzGhNsnnKNw4YMWQgfxACx1DQ1d2BzVHhVpR0ajXTG158w6N19oqMbEZQaF4hf9OkZRk4zTJCwTYezOnjJeLG6lvvOzjMwSmVUUGq72VVrKXkS-BNUxHBZgmUVCOtlmMQD_sK2TkXumAph7_rai1LuHDusqD5N_mAsLI5cJzrYSPieAyveNss18WMms0pGSzb5JTBIUKfKVqIKjPn5DAMuWPzVu-5Am6NfixOC2NV49GHDBW5jx9dE3hQUiDzDN3Dk5kCRXUM304oH08MPyi1bWdmEd1CqFF5xNw4NCXNuT-2FkkEgMFY-Eelh7-WP7ZkVk2KLJGsOxX_VjpYklxwSw1bkWuLKOnaPHRbtRcJUem8-vjuivXiEd5tzQMkf-zWT7bQBRk
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: BJkQ1SVq9u_TLgDPcSBiex2ZobrY2Anu4Zhj34CIW2JPRjhaduZarTMTtJhN8EcOfbADqbqw6qgrNOqZwi5RE1ahnpzX68-ZziYNI8PLT6K-lG9vfsYCWr9kSDGUTAzV_aZv_XfQorspPJaPouEtObKlv77XjiCzl3mu3KhnFCSk5cF3tCdcuZU1rqX0W-iimG181KHkMpMCTx_9emCXzYRWTuDrmTkNZ5H-64p1BAn4fPT3WpyuROXmzEzkm4AZMtkbItZ8BW6DPrjfcqlFYqMD9Dy4jjrVQGL1_3Pc_hHIdkN3MLvyMzmJ4hfHO8ax3sya0jky2CPINAiJjaXxx0Z8SC4Mwd41MBrgOl30EAcAxveqL-sImuYYdcwJyVynjS2utP4VwuguM3wxjF7iUteHoeRZycDyRk3ner2Serm1GwmeKw
        - kind: bookmark
          row_index: 6
          token: BJkQwj6uSG9J9U1gL_l82-MYdNit6zT4nSAbS3dFn9I61O0cGw0KMFt-C8tVj3qetkhI9_pIRtyda9dS9VbFbt6auSouMs8CsIDnDzrwepowHVh0XWYMQ6iCnut7qz2gZmp1XLzrUvwFmLhF_2zXqIIA17SdbMj7jIfttld0sRII5kqzu8008DCTgkWJvHhV03-SkJ1NPsD95LamSZepSA67f5Qa4IhIkek_RrhWlT5OOexpD93CbZyxWpKVCW4z8Hdw_cIQlMYZX0dNDcWXH1MhuuxtDFgr2rJP2mes3eiMKwgJNTPllApgCUx5IouOL5xxz1k3cV-TCHhsSkXlMsEdiD9c-psG99-mYqzHik_329ZE-Z4eOncR2CZwm84Qigxdvzo27hEUnSbPsG7gEpASWAG7ASzlS8NbIuEq2QlCG3nrmbx33vvEHcTlaQG0NsheyhTNPWEyYurr2sVbQTnhazHAy56RAUhSQhkxMLzdUHcJ5HxrTaiiWftuOfJK0WHNd3-RjKlnUCz5iuHF-OyGUFxOAxrTgGlsrnkNdlD_opGfFPpHIWXyndc-gIoiHzk9PnJoAxES7fe53xu4CClQJJbzPlutZU2LiSs0QExJpKEaIhReC3gju6CYfA7MnZi_IIn-HxZ2RrC8mzhjdfgSnB80M37y
        - kind: next
          row_index: 12
          token: BJkQk4zyI0Swcqp7fFR3Jd7QnCF9mf8mg9-rTsUY17UmatBNPdrVWlS-2eH23HUcUhbM561PcUTXlC6CBVTldj4ZTjL1zkBvFhkRoUTEIhR0RKuYwajqC8vyFJY8yxcrNVqq8A5GtHtwcElpI0Vdm6SotzvYLwAv5SFytEiO_gkV7MmSEHwz9QS4iQROBKWniwioULHuSJQVL32KEdrhU8BhmFWYn9amwd3_bChvb323Q0m9ithGHe7N_tW8a2BGLX0buDcrTWUCeqL4D4AAdHmeRrFAjwPSXZLjzcpd68v38LJNcnC348q5A-TTE7_Llb_56UBLr2Xw4bGXwVFsyeiB1-FK8fEDM511zDkB
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: tzqPxSPQdkvF_PCQJKFq00aeWIFMW5X8g4UaEpffueWH9pkdRsphFY2xkoFzxes3YHsU_Ww66QnUEJoaNRaXcebrNcIrU-B51068hBP_fyPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BJkQZZz6VCTCTAC4qCN13M6gqoTuWKNGBJVMYQri1VPH9QoV8D7aDYzTPN4_axBauVyvG5uVm6KiSNVcr8uLbeL8Pq4AVkEZHStr4o4pTk0Qe52ivj2ql41hTUjNe8OoidjjM46HENOcuFRsg-lt_J092qb3ZWV6aOnFdfRmhZF7vZCL6Gs0g8F6k_YY0WTm3v5a8muhoUko_Jnk8LAOYEBz9v_rbnVBrkcX9qjW3BBipWt_2DKooIQHVO3yGkjNx8zVkDbeGPTwt3X1UeKwgoLRrJBsdKFBckOxvnVcp46CwDTdAhRHSsAGYv7x0tzfYH4Ahkd1qokpna3bXNZhJlre7Q
        - kind: bookmark
          row_index: 22
          token: BJkQTvzRPdSdITwVJub5m8F2V6ay9enRUZk4qIDsqZ8NazrQjLgn6u8As0Tjlxrsf9oRVrOb4pyMxJ7L6FTcfBETdqoa1eKbOjcKDofOaZke87PUNzAozoAQWpYtYAc-62BomvcR-piYk8l_Jc_nIidG5e6F9L5ZlZxWl9nEwBs1a-F7fNw-3u6f9nQhXVxsChkovUw4E4o_lS_F8eM_hpcYe6F8-EMmPB0zsXxmP0zNu5laxdEsZFq_th7woHnZl3fymomHjXQCAD7c005apcWngW1WUEguCu0fG1bGmJf_E6wf36eHYdqZv6HSOfFGZlwMUX8-nOO-kmrNsSpR-npjGp7drVWGihF25c0Xjb4PHTKH6DBZxWqjO2pVF32M5blqHnLsZ6cFDdwuNGVFpr7m3mbVazghkWA2laIewgfw34urvv2Xero2jAEOxXwBHR64_TjrI2f46YbKvg4X6BbVxA0W0GzjOm2vSWA
        - kind: next
          row_index: 45
          token: BJkQBAV_0W-HQCMOrfCJ1sDsivOqtGvrHflrgKHFqLlUf3OUOapntavuOWNlVQ0zgpPA5uUvrK6XaHeh8xiVXOX0ytJSrKI3RreY72EDZabO7LZ-f_kej7UrqStoN6UZ19L764V1-A3h5qITEUc33kmICP0_xt7YuOVtPZS4KjRJWsLAj5hMEkSs8AS3a5x7g2KNPaVGZNJOpxCpBgvftmU4zPENc6BXu-0Vkb1cbUPT6Pt6tJkCSSs7nB0cScNoJpfGlu3MiGewDraiia0HbFtNegc2hw71sIA
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: BJkQBw45S9JasXdHqU8xPAlUc_rLfk6QOdrc9jDrDuK9dFR_RWpVb7Ap874qcDKQ5EJ-mfr3ZajiWw7VKUUgfJ1S_CYKGwNRRSCW3_z9ZodslIiT-xpOswsDnJ8AydFCeWbJIrTdGxVS0nR3DaS8UM7bJDvk9e3tWRiIi-qgZ3d37rLYQGfP_CnXVwaGYJhOsX-ed7QzY7oFkvrN2y71RtUqnKnV58mxGVlnOehbs4VhOBnPmca10LCt6BaRDFVQ6MlsXIIJpIg2VFWLMhdWnFH6Lw-TzKGKHiCv7WWRw_httc69SeLSXzY7wkkAKmy8c41D6Tx9XQYxu35WS9lg_EC_jdYuNVnWFbGLb_eZN3jXjw88uj99eiXcYg
        - kind: bookmark
          row_index: 22
          token: BJkQyNzNwDpHlkB311a2VBWjBsZce-1Qk-XIdks3FPAiDQU3X1ZfjRUBeISrswgeZSLIpU_2bWnvj_GFO0QfScts9ckGO34tOL4gtcFnMOlRkPbUHOf7DfTWVVPEdeckuLuPOLiSoLupK6Rrhn3-yOf6wv3zx_IO4tvUh-L_wXY_VhBT0XYSU3SIGNpmQvUi0clGj8k47hckenm4wR9cHZVQD5CwXhJsHGNh71FGS61za6l7OetsoHdyX3gRd5OKrMU606662Q7TIdoM5RfGU73_zuwdoyWq-m96mlNUBa3doYrWDPKQcwykspyFFECjdibN23TBOHMJqQG9vXYe3cGgX2mDq5Y_X8o9D9g-LAvm9vf6_7J9XJlx2E5FltH_ZgABmTE2y9_BDcVcCeZ6UUI3686tcV688Zlo7-ix8S3V61KPUY4leQqHVXDHF4b3vXAo35heH2J_W1MbWFqYhrfgJazsnrKVbDyvfYbIwJ80pn0zcXh7xiATW4Wb1bAFof22be9D5wzYMsJGvXuxV36bx0n13gYz2w
        - kind: next
          row_index: 45
          token: BJkQIE-XEQcgGbxs77IlrX89SPdru6MxNjMzmv1fO_JcO6TB6o0OXSqRQsSGHjtCE_UypyTdSjQqDfh5DYIII2XghXfaefh_rq_TSdkBTza2C4Xu-vupSE-lcIxa7xc1zCVimRAdWKiEtPWleiX2r_Hw2zsN4sdSwZaBV4QPKeBNTB74vLOxyiJCtx1mXX2xYwBGDg66I4BhdswjDuvVrdGR_DyKOG2i-ET-c2YSdJ64_6JH1l9kfks_BklDzz5uOvJ7hus7VTfWCAmG2gVGPNu5ENi479BJZ7YBZ4HKAtEuUiywp2MzIxTcbfZZjT07NF-xlnK37L3gYt4b6aDcg7KjNY8Xd8U2f2vserHbkhgRHbLtIgEYjhwe4YZz29c
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: BJkQvan4h97qwZ8_yiiKYZZhMuJFvmn09EVD2ue5zCGZJtnruxcovueoX1T2Q_VDwcHJtIrcACsTd-2SIXj6EAqfOv2KfpOglX4O8Cj_eAbvIdWEsAkh7wO06likeirYF_0_K-_G2yf-MchynXFlvOqYInydBcSoHnuC4fZFZpntFR9krUIblqNEJA0AOBph4b_-9RknE0yFa4pkYNNuwRbMk65UPcY5oxZwV_zasfQrJ65XZJ3BpJpmXyC3sCS6qLswCGjhH_fwsn5BswFUym2II27cxs2evh0dFghWqZLyXxLvB7k8iDHL_YH_Yg
        - kind: bookmark
          row_index: 22
          token: BJkQmsHDHjLyMomchv5HPSCM5QvAujqCEZW3DxinRZBEbtPKf7BzvG9nbV3Pe5sW8KzSC77N0xoADOu814IAqVwQwnJen0oNo1YUlrJLLy3i6JJGCzUfVHctdkEDzIz_8tcELHL3fqt1OY3zwTDSbabzsEKvM5Gu6Qk09442T1uaUMZaK14obC_y9LPRSCVz41N8D5AJRADGg_t3Y24WoUgqHRhfB7208MjpD9V41OF1bexoszedoEYdstQkwkjcpCeCMKEA-tAS-lRoKPggTBWzL-5TFfDPfhb-NZv4TPnj2v-QVOTg4k7dowtMaKwYjxeaJj-PeAp0lkrrK3xnrHf63H5LoHFrqpfsm4fzLZThZ4d8Tj9QU2W5ITIfkuuWJWNDcuvNuZ1UjbJqQtSqCap63avfkX1nG_3u4kONNGXRac3eqMHcgtbuQcQMaBsXoHJkPLbBbehzlnB5ptM24M9ZePuLwzcl8g6QVmZnki2CSmdJ7mag0Ymhhqwvjhn1nQykF52wwNinOBeZHM-yRKv_iclV2u7tP9ythEQ0_PiBbDMFje889WKsaCVSbgfGGQXfrFb2J9ImafGf7hbfLn3cbI1iu8vqSwmYtNAkIohM
        - kind: next
          row_index: 45
          token: BJkQdD8JMwoFzsElR23eqOiFMNl91iaHPWnJy_3c31gzcpX5-dIljU5xA7ocRz227luDX7xW-qkWI82dl8v7Tw9IFXetSnkGRwzRdWmjXhgAw11c8Ba_RT0GrSboEQvIbbjQk_9wM9UwYq6Ktj50yB5hEF7bLu_Kh_4cg2vNuZPs0DuCfZDxjXX31mQqvi6VLhzuBLaCKtRVPaz9AMr8g_40byUZdCx7uZ6EZ2JIp7Ic_z5NYfksFHqX01NQM6v7iLgEPLiL-v3UNQwkeZlPoafH-fhB-xhyWMyBi2zC6KzRVXD-ekIwOiQLy1W1QK9QcJX4E76ab17-qGsnQLJB-lkCZrJWvFqpmrZklBycO5lbW-RFNqx83as7TOPR
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pItX0CJy63wGWS_YkH-AY6rKtkgNtyP3gj7OcobLe3rAA776fagmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqABZcSKwNwRfmo0dZ9IS7j0Irra2EFdC4NAcwY-hVJH_nPj-jRMWblBJ2t4khi3396LJz_O4nTvGFe7ZAdlPkN0JYnEBmLBvjdIWHowiE6S0v4ahule82V5lQreGfXhlwifO-nvcp735brTPEVUt2Zvqh_g-qLTYPydM66V6E0_vum3cNVe1SxtNmjVEf-j5YyZDu9z3OjhuEJYoV4spJcauh7_73fyEmu5-6BXWjuqs4b9Bjjb1Htzp37uIVYneMjglNQeW6YXY9UMV6nqhOMl8jcrNPwyMuMAeb83VhZh70-hJD_x-9beH5sUuaiTLWCTXXatQIqsUJXDiyW7Pg2fYTlVvjXYux1eiUtkXgHYPWstsPpJZ4ZOJaN8WxcB-546eflDoS6MQLGclvYCeykdLbQiI1MLn7OmE4aENGaIrU-CVmEjNfDGhbjr8eV9mDbxLbRmJ3DwPyJsDs0JZI7Hy171maNS7FJEZHLxhDIEIlqXXczkvxmsNIYIgvPZgH9mNZHgev5sdYSUrc-HYZAk0GBJ9WJF4OHV5pGSfKa3Ax4so2gYmOF3FNAn5eL9tHcgvQXNjo_b9uanDErW5_zv9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: BJkQN8KdAZuQOnBG1z9I3c6Ea_Al4fx3eX7k0UR-Ip2pSMN3Ku6R9DDczxD8Qxn5hintVF3BFsxdqCe6iblMFWntfOmKKFp5qf8Km-vkJKkLZyZU1q4fu1Y79HkFyfTAB-Zg2YigpsQFuXj0rYTCWCEH894xe7RTCr8ZDA9oNzvTPiPn3OHD24xBtn1CUMiO0wCZ1o4uFy-imB33EWk4VskTRWv5qlH66KYI87GH6WQcESE0cNJd
        - kind: bookmark
          row_index: 143
          token: BJkQ_sULAibumXH0gGvd58WIFmEcleguwGcqOKpNT4TIV-1daxmVot2trYz308VwF75-BnS_YptZvIgM7xJuYp1qQgHic7Paw083KdWcQHEI1cjUjKq6uQa4OkDqS9xS3ZgCENMUZ9qVSQFnhU7FZ7p2Mf2I0j5qhflzbbOWmBU0jhSIEqvwk67yPaTL6IrHAclgF9354KO4hxtjAsOqHbWOvjaben8uFUPzEmZ94MPBc1ZefmfriPPfuPk2TIOxdna9nvoYiATii_ZTT2UbKNRngX2Nb7IDs9RsL_8Bbh2uSeh7ZzfTqtrPDbMu0zMLKZtWvgNSeElVQnPEVerBV8uvAJ1LjB7iRT3Ajg
        - kind: next
          row_index: 298
          token: BJkQk2iFLrhVNnB-rbxWASoteJ6MpxzKpXtqGRcvxlPRXJ5sapCB5EPvBKC9YKQv4clxc0htITNANQtq4mDDga2WcHi-AbWPP3mMRkzRGmqVwyYpPX3pndQFqAwDcZk4UhSDpy2I2DAdffGUQ3u2JEA6msitdBxaEJjpSZzTPm0r725ZVjqoonijsrYhyZZAk1IKhPbqalrofSfPyvVHF1zot_4EAU0B27grhjDhVbFUXQRV4dzJBLOU8t5zKTDHcxo
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQROX0uG9pVTwqLm5WRPh5oyxS_YQqX7ZTxqppQrN2oL0ILDirE085Fi-IGoBWjoe4e8f8ns83IOHks6Buc_BG7wnIUc9GnSlBRMKFnc6Tu6_1Zvnx6kjaNFods9aAvNNCnNjOMGTMD2VNZbFjQfZNpwqo33QK9igHl2Rj_6gxG-ThkykJqb4vlgvYkdU7PVv4-CF7JL7ZaAAA9ZhQZ9OtJHl-OSadni9KAB1ZHZHZVRqqMil7YYYBYBGP60vSXUzPhFArxT5zV0XnmB1rpg
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BJkQhmdwsHXp7XBM8fDRYXXOyGk6qQujCWD_xLtKCOGkVB1G-cMYung5TJsPYo-dyw3ML3LPBmk38Zo68nT39GEVkA0ubRrHXDLhz4UDFdc61a7sFSOp_TvvQ_g3rmyC3_HVeblXwCuGE7mZitOE3lyO1w-XF0_4hliV1PqhGnEe8cQb6C24324J-sK4yyGPfVuXiaZJZLcCNtJFvglWVVMrOBnmpfi_RxVaSRP2pxjh3xrWLi-qg9u8dxVoQGdMWqStSbvfTlSZ-wAfzYMAfBQ3V9bk7HWSvvqhFWmXiPs_D-F8w1ZbjzDGxHDVL5vkocCEQziOLChS8ns6Sk9x1LSmD5AtSc-9QJk5typQZuFG3LYCuTZpw7n8xTX1Ch8UZY18gQ20vRFWjsdZ1wJpr5iOowW96t5qbLz2ghV8RKvtWFBjUycAWJLOa5FhlBocbGO3uQ
        - kind: previous
          row_index: 139
          has_previous: true
          token: BJkQyOPw0H1tzXwsjeQaeIfk-7ty5Sy2cFY9UJePgXAhhb5L6c1yLbGZWV0YpT7-Z8_7Pf3Tow5a5rgf3CumdncnqyCLmUqIm2y_ybNVktsWkFxXV5UgKpQJTYoZTaPHyXrepaTPdSwc4IDHNWeYUzEGpBDkJiNTSGSe0Ja5s_GZezztwfF8liRIRRxvmv9EL6gQ0xevUXGLhhEMLv-g8nN8bDMisBe4sUjO3s8fPTh7R9d5_wVCpHTPuk4khAegNRD8WruzUFyXWzLD
        - kind: next
          row_index: 298
          has_previous: true
          token: BJkQCK0Cbn0xnlML3YZYC6Nu-Poc6SsES-FLc97Cev0UAN9sO6RZiz5JQGx9r8pEe5PpmNgwrmy7agwuConsSBNh6c2MQ_AZkElCjDzV61vuEJCqxkW0wVTr-UdEt7gSG65Wyea-L9RXDXwXXkyYWlGCe8vcdfmPVjejhN-Vup2EEmvdtDdt5aU8MrJsL8uwTX8e_seGUgJmD578h-jNLVgWiGKHbxGhXJZ9k1WRLTyRWwXlVIWnE5hcPQojE3lu5n4eu6ZL3d_cABhlRK6_ozHpi6no
        - kind: start_time bookmark
          row_index: 308
          has_previous: true
          token: BJkQuYXa-Xhem6tbXIhs58vp2_6S2kgyWQX_6tIin4BFfZsygvmlTK9kSseoF3VqPv2QURKGp0WenBpz2ucFst-KXZyKbK15CYKem5jLI2s1DPM97btaDKHvwhBz6zPw0Zir3kkpeLcBV3fuVJUKTpOcy9XU_0kHH_bmbVUdf93MI6twZarphxFjPgQ3PN62zyOEf31eV3Nx1NmGaaUrO3MyU0JPElqchlplyPAI9vMhYNYe2Arq9z72egInmGBHUIOZQe3MAsvNybAr3iS4zweOsER74IiqXEfgAAA-6pSNDsSyzakz3iwsF3yjJXByt6sfWXXXeQKSXapTpm6cio-biqz2FtlheEPaXqXRHIQMgRtP_p5Gn4KtWNkHBAapw8jzVibu2KX_uejF_wpDpnZsfEMxWalYDfhCRsznbJZhW-4Jk9_tC3eY
        - kind: start_time previous
          row_index: 304
          has_previous: true
          token: BJkQ-XCA6YmPQwkWhOTnsbJiMsu-9DWTvWU_lkht46LOmLnQMYCESCMqrp5TQgaiCUgIslnbkuH0HYIMeAxBfkSo04yYr7IhIsVEhYq3iicdGTlyw16Z3reW8cX0n9Z0I6uUQAOP_b4uMDMHyZD7eqJvF3HCPhETbl6VqedWiDbwblVSCtZfEvMSQk35hJ22asT1VKl4aFo8PLafi0cGLugry5hUgprFUrBCjkUvJ0DMRFJzjL5znjjdLE--CSioZEo
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQHRLzp2tO-8mXdsPhJhfDWDl7XmTzGnw4TaW3MINNSzJbFsuHt70H5FZi1kBwibPcF7jNceVKClmrcjTuY6qoD3AcZtGg9Y0GDrMoA0_mpjtkCB24Ie0ItYHF5WZZYtNgyJvfaSoEJqrz5OHFdSEiNfDbWwMzTfbLj_OGhnTOwiQeQSvZyDVpheQMgKwkacnaDZttBSa8rh8wl0IQ3kItcUe6vsFKLvx5LYVzZBnmD3lAfWdvIdyIZcNX8T8Q5gCY5V3nqhHAlYzzAL_qp5k
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BJkQsf_VG675HTqBFwowDMv4wydlM9fZVOUoY5dgsiQuJJ1jjTSYuxDqYmuc-VPX81pPy-AEK-8X19E6194nJ7jl_GVzSFMjG9a9CWfizhMIXNGfU3TKYld7CPkG6-OH-RCj3lNaH3lmOkGDjva1FqQ5Q_gJQYzPtlXfyBIoExNSTFnKOtplM-wP-4W3RWathqeFvB5jBdzlF9Cjy7AE0_7Bfq8qEaKwCA_9kgmhZRZW84lPUkeGL381xRdJ4E9JTjsN3lHtzYX-R1NAmLpXRtyr-RYLrJcqx_i_fC_koLP9Wp42C75hy0eKtoVTAF4ffCy3U3ls1VlKTp-62YeIFRwP8Utt2iXhTB3kOpR8QWU7fWFwvXIiI57PDyXeztr0svFg3v1EPun2KmP3Bs0RzI3wzZYZC-k7H65lXqoyM-EmJh0
        - kind: previous
          row_index: 139
          has_previous: true
          token: BJkQdCI5JJSTlmNbQsDYUSxRFp5dZVvTLFUcdv8JpWeAa2yM9DdTeqZkfhiLpesmnLQKHVCfcLjoMkKfdPSQpG1qUgLBtOqKBRCbS7iAv02ZYgEDcKScD2SHMrV7KTcy-vCl8QU0vWHQFNdKcxH7C96RxQ0-KlGa7jpqLLw0tg48La3eUW1hEgA-9eSVBBJukYNiPHMfYV7Y5QHGo6L7rLLqK4WDeEDTFC44J780wYXxYoiC-1Gc26XHEze0PWCsl7g
        - kind: next
          row_index: 298
          has_previous: true
          token: BJkQWi2u4iphY0oX6AXY3pQZkmknZaPObNMYNqvwHU82h80xHP-S1iD1cESLsOMUakbD1dwek2Mmar0TM2RnLekc_lvMMd20l34cOUnNHHYnKFNdh4p7-3MISwgZyNz9eBJhy0VNBIxagovLyFX_bQpiJ84cCA713Jw8UR9Xin2kxuJWEUmfEtlliKHSV2kUOc8ekrltYI_uE6k3u7p76qeIRve5-LHM6mTILz9Oy7Wx7nz9VMCeANtduTnp-CWxQuRnvkfxgjWsDxXTbgNny5csfrJaZus
        - kind: start_time bookmark
          row_index: 50
          has_previous: true
          token: BJkQGQYEbdWf4CDjpmi68lDAOHRvV8nSDkN5MOO21PYP_W_VVEdXM-_ruoFTqBN9BbnOSgH-WlZI-kor_xPNRXC4pjX-THX9wnHkOHnQttIEja1Ro3QEnOFJ8NAZIHWsfWouGtpV7cvbXefKFEor95LQpNR35AM-gymRH-PTzpXk6cFaaC327nkdCyAn1S-AU5myh1t9Wg74oVZc_fWhoH_3pa3EqKbsTUzsIBku9tKH4C_wTvQR78ZJy7JoJ4cWXzixHhevdYWezIvDzQgeUHikjdVOwyF9gJn2Mb_cE8HmMfV8R31KBS5pK-UACEuAz3EF7O5V4kUA_vZqDL19W7OPYlPW-KAHYCCL5DkMo0JXZvqkDLo7spoEwNMiIfnh2aQDNtVc8m5OVpKrUB9nujaGISo
        - kind: start_time previous
          row_index: 46
          has_previous: true
          token: BJkQSwo8-4bHqTLffAZJsu5orm3kZuPczVWoIGMRk0BwRYONg9vH5RYVBtDLAc63JyCAINMuu5Om7wAT93MvnLI2gFz7PptY4pgE82tRaeIIYxPIJuVGYkki7u3ke6CVkTe2S79NNOQiUp4ngfkgEP3X27PPaR2QkGVdk_urYFqVTwMU1Ot1PG2nT6U4LBK9Esa0Af6VIJOlmbP3qBrdq9IX7uEuAM2ohuxiqJFNEQ6_uavBw0BJylU7A6-7gH3BElI
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFAXiZzY-F2aY14H3WfNHojG7-my2LGDVI5Jk4rHCg_j7W3xXKmdcc7TcScwYqAF_0JwZlc81EwgHv8yCdh15n9R5deuw95Bnpe-VakzQygKlN8aI4N_Z5a85ayJxtff32Qblqyk6sSOpQaHqxfRtg6Utja6hTFcHSdXlVAlZ5fJr1VICs-3rjm38UzmTSSvXnN-_XxcXypkSESpHQrR5_gGUU2KvwiVHm6Y4xtbRpg27R6_t2oMdQi7sKsmQBDYIsWlECU0nNL0amAClK0OII6v02hNyPQnXpXNo5fIIupxRMSk_30ia6k1MVag2ybiekx90egmtCl597OTCKYwL38Y59yg9j1x-7Iy5eVnwKICEICmQRlSuZd-nGQXju1sI1g3lqkTG0vOoQgwITxCoid4aTNwFfJxzENuFycEaPHgLVlCxB2oHKNPCZwi9HUZqRHYQTVyaLd0VENgwTx-DR4NDXVrt52F-G2j5NQYbtUjERGfWUTIn9b7eHCXu0pQj5jLAwIf1F-bwp2OixzgmbNex6nIfjnCMV3BFAMJZxEqTIwslnDIZomriq2eOoKTKYmTO_L8Hm9mw78yzhaWLx9X5NdS2mGO9oGJ9rvHeLtdjjR8zYc-1SbVvCNnZqyTSeJxvi2hz680hqqPFNUI26EsP7TIq2msH79SKX6bpOqH3oOBJF7ewC3FCwDX9fX4mD5TcqnlrBjMt6d9ysbENq42-iWwCxL1KdKGFmLgiAx2IsQO1kSz1mtizfYpVgqQamN1OyjzjEIiirF8ZgNu4Cu-8wrbU5t3EgsA7Zujq1JNE1CLjTjP2-bhOKWAkhG--kZB4o2T0VpbGxm6UY2_Vt1hjYmQul78pack1Fi0Tawz_2MB2uv3u_RzdZgeJQlHo2TJwyBBb-MFj27oL_4njaYLoj5RwqBLu-s8SwKJhxyYQ0Irt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BJkQTesv6hX5-RbJXdnzZMbAvljW8bzymvDFmEZMeKQNhsQ4OwpN5RGHT_jrwmyX0Kd0LdDFpqBir6V6cO1EkabdSu2WihLwdhuwIblwLPgV2wXXyrGKWBvVe_jSuWyeqxHx7duFdouKvbGvzuZSw83FMj_fXwDSNHDKF5gNf9gO_u9b5D2i9JD-nEywN_TnKHtG4H5DYxmvO-kxDV4Xh3Bw4-zbYCwbBFbYcaKe3Eyi
        - kind: bookmark
          row_index: 194
          token: BJkQoWe8Haa4uF_g40h47mOcGzVOQH6HDa6a7gns0dww3IoIDweoWWhe-etggdagVh_OQiCHsTvj46j0mqykR0jXRQvBRomUvc8X2tvfgilTLKOEgU5uI6U59PIGWyQxZa-LrLb8ALDnI2YeLNBvBPPqUkOHRb4tgTzZuMdNH6dPq9_4csuKdys4XyuLTxOKIWD7ucJuPJ6eqHzTWZXDiX8kB4hhn-Zb2Gmn2Y53BQOCF9anYfX0SuIAQLvWRis6debEaWe8KRO01lhy0SG0q43Bjd4cVck_aYceU9EDIcstQe7bpIYKIcnT-He49UPmjFjl2QdAU5x0abXf6vJ5LVo
        - kind: next
          row_index: 405
          token: BJkQc6VZXkzx4KAW9s4_6BzmRtno4obu4LXGkebvBIKhoNi7eW6nOeIsS8IsQhZuFPvi1fM0DoMryot6DD8mVUvaeFk9G9TRSlTOZxAiaTpTeodEfFVRsJUDOrwAq8ZyfBgkNvy8PIwOusWOdLQhvk7_FX4-iLqkl8zhoVrJoO3cGcDRgXNZbaOyz0QV0JQ-ckNphIyUMs_zWrxUkG4Mxb2Y-zWgCCYG310vkXv_r1QeC1QjPmNrEmZ6_pD_
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQeZB7l-9x67mRS5lQafNc9G8hyN-8micZxv16p7Mk8mBeTxzcACApv26BrcdkD3_cLd9VZyPF9S5QdR9_gEHW0apbOCA5qcaXjmXRcDFwUHfPMdLK7F7_7ObbDN4-tI8KioqhsEnxZoC41GoJY6FhelraRKIDV6w5cmBsbzOIQZ6i4B2b73gS9ODb7GoAHOBhJr_I3YBpG1daqd_294kYdfhm4mlgVkDj-ScYjYO_PD7qRQ88S0IPyNyWJkyVTw
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BJkQwGufSUi2Ovz8hudrO7GkVIyzPKbJ5-kUm6LkUsQS-WuRx0X1g-yjzN1rdsdzRSIJ5QFlmWP_iVc6GEHNARjkv11TOBf8FbDbGSoQNEGUorYh7vyvQA9j0xF2AtZ-ObhgLj3_uo6RuB-NtmEk-rzas0gZA26LFyScyQb87xMduoMlNKsJpiJXW4o_s6tpi_gB2xjIVsAuwbdR8uQuqrqDb2oIAbZBh0e7-OTFqogMnqKkX9fdGW0CwOrOLNqu_hhDWwjlUt-cbe4WUNpLD0FIlS8XtwPjQEOL-PY6zOzJP4LtZ7MLQbD72VwlfQawKZGPZwENdXx9FktiK4Q6MlndIzZep4o51vH8b7G4-UIZzOTxzo5cDbqlX9sgJu3GWjBqqg
        - kind: previous
          row_index: 190
          has_previous: true
          token: BJkQxLcySf_RdlmYqs9tDD0ssGlKDf-0vh3o1R08tQL784lcSTvOKqvIY_Z9dsQ5B3PPj36LoefP3OoQvx4B7pE8bhLj3bIzNDYSodcxzuj97H7bmZjXbey9e5f6zq9gJKBXipLd6qK4olX52BErtlCq0Q9kBQlgcLrdUvJKtXZk0Ls4hFaUXQlcqtpg4WAGq2fDAauqiZPlQpwW7AKsnjN_h8FdN1MPOiMCYKiy8ChH_3rlGyWVyY8gJERwZyzMFmtq8Ts_GvY
        - kind: next
          row_index: 405
          has_previous: true
          token: BJkQwmXvYSf4jPoCjYYhh40rOSDOUnOu1mkQLauiQG-tkP1-rUFq9KuJbLltUcW1-qh5P23wkTZIDq7uTAWncNvwNOQ3apEFC1QYKs7I18ktFSlaT7JIixh5qjLUANsO34XbDkZeQZkot4SfoTfF6Au6KEfdlmfv4DO2hUQNg3wQo3yiasVDT9erkT2_zUTTauhMQ-NTU4KccwKvcWPNneROCnDjRatBhbFwZcetW_KoCkWmwHGO1A3U6meOJuH-UCSXI_5GTqJ8xKBmqN7kIw
        - kind: start_time bookmark
          row_index: 379
          has_previous: true
          token: BJkQxCZolQZrTLnaZxscfwiRDVzIYQqaVxWAviLGGmgk9LsSnjAPoByh3hkRj73pSkF6aXZlcdRmG7NV2EyEK91m9e3e0egZmfw8LCHr9Ntcx4SkZPyfrPUKVOspgN_2W_wkBEIc8vUb-ZSAOi4kOV1k-Zj8_QRIg4HPKIwTdQMq5WqLJfJHWJsVP_ReB44XwWoC6T_WXUbTgZtbNpurIOe0Y32EL0Gjeqp7tVmcIHL_hzEp3ftBgr9Q71qFlQcQAlFSBejvWpiHdwQuBWb5GquD4uHz-riU9_sWL7d_yutaU7af3FsoDlH6t_9yqT_lPZv_j3bEqCbD1Wh_fxFJSsciaKKgZAIB41i4PLnKZhVHkcVUjwUSD1W8Zw
        - kind: start_time previous
          row_index: 375
          has_previous: true
          token: BJkQmQWaOUDDKSgAlzjLNMvWenqM940GB01cdRHWmxYTq4gM4IntwNX_hn6Ba4YOmeTLcb8UEZ3mn4DnTCw-iKK5hdYicl5v_ZcAHzSCg2-MA2d2_XZ3-qbS6P9b97UCgMhWPpxNI_b9PjdiDDdQu9h_SqMangPGRfHRuwh3tZtKKqREr5K0VXnhNz0pEQaeHUBBEpSaliERiDD7ucEsC3QudfMm8R_oVO50MJVhHLrNMGcjn5bclRRFQKk
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BJkQI8dKR7l5t8XC9cN3LHmXyqUsb4GgL64zeaDOTmtAEQ7QY_FJVFiJztnpF8L_wkDPTIy47VFhyNlO7uU4n7QZ-9qETxRt6nR1-uFdhk8TvBaaTTdGI8FymFdgtNYCpxqzI8UlK3z4XKRz6rScd4HGoc5nCqYJ5T9TJbchRi2nskHpa6uMLkDmZy3lj_dldImZHDVU3e2vx4URh951oVsIwePpMuuQkeYwsaT48gwUhSHWSX9cEljKDmDod3o
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BJkQODobCcoHPY0b3gMLUn2KVMBe-e8ReEUiZwBW0V0yW0JFW0tMa6OoROlSgs74DoSDOthHbvJ0_Qg-hHi_OOqbnDReKS11AknkkB_QR7uuRp8TK4ZeAoYZHrR5PSJlPSnY6R2D55ZfzB_kYiRyuxaawrr24fV6mCB5-Jz4ZzLe95yQo8H1KDNGPwweENSkgwrsOl-fFW1pfI2Lycd82FpiiZdLwC2-OAgfnhe50M4A5uDyR4XEPoWdp1mSTuoW5vuHa1yQlTPDPgktdxo3tUbxU8eU2Cikhw_kq6faWYHYH0wXxF3jB-V0IEzuCzrPQiKHyJsgypYDHHTqHlb-RtCI24I_B_6ZBwhum_E9vzffE7JJU4v2N1HX8J8BNz4_edYi_g6zI0hyoCtPXwcWM1mVTHmnv5Q
        - kind: previous
          row_index: 190
          has_previous: true
          token: BJkQpS_J8hlX9yz7bRxl90P5Dh6_NsQP1nCD2XLEXfLS7hXW9J-8w6chHJ62R1HHdvyFUvx4poma2QtVWZtrc1K-hWnyTcLMZu_fCcMJQ43CyUYWmdbrL6oP-FcJhYY-3hvG2yFohkMdgAoHnd_pdNzdSXddTwFprUpTDfN2rhV40cI_xBzVirY3f2mK2cw0kJB-zb25fEHjPPfMl8ZYstUUreRgscUwx1j6294tSmOYqViLC9fKMFA
        - kind: next
          row_index: 405
          has_previous: true
          token: BJkQCY19YrxCvnMdTA_7kCR7hnOjfO4ek6Yr5BHPsZZ4j_XS6cqlZ-qCTRUOl-XuPSPwUJsKhwIM8pc0L78SPPEf47kTCsKFodj1FA1ZZIt-Lo8HSyBlkpQ58yb7TdEwSlpMsX8sY1_I6GTFOolp2cTOnauYoLgrsSqGcm_DQRPUlMU-KfGkLlaHpdFZ9W7uJGwW28L_SclcPtsQt3OBSBZEPlvDWUSe3UxDXvb5I2XbIFWlz-0WNwNmhw
        - kind: start_time bookmark
          row_index: 107
          has_previous: true
          token: BJkQ6B4YBoM9ZvjR1D3shPPcj6iQGjibkLZmr20DIFc8zsES_5fal3o8MjKeZkjcsCxdQZa7UNYUretuAxwSOO062gyRkPjdR44_4FzbbixgmbnP4EHkU06ADEri_U32VxGTQQr4H2VfkO9_9Q4T93YK5GQcZQcvv-XuVdAlg6QtULJbNLUvPxXIahWEQBz_bFqhmo5Ibme1P3kJ0LZE_JERDwEDUC44uWnsIZwMA7IG8wrY_QJSCiCctlqC4ckS0x4Dhnq7vtdrczoLzRoBvJc-uFUnaW7VVt9ESx0OUch76WEEywu51w_E8DbgtrZ3vro1atVuLxcb3J9EDSPsJSKKKC5n5-G9hdihpCO4I1OAqH5vP_Ulc6-JB0Uq
        - kind: start_time previous
          row_index: 103
          has_previous: true
          token: BJkQeOhHL-ZKH5qYa5KTMadRhee-f0gcvnn3xbWvqvA_CwUgApG5eeIUHrDgqiJwWo9b_iGfg6dyPtlBHva_GQ2U6NUjm0lj0-hH3uaubMzRn_Js3TBtoMWraDsjEU9Zn-rB_0ZjZrZdr5MXtqVcOrOFLEjeX8z6NUs5Mn207TDIqKiL5seT0O9yCpYIr_t5fDrJ-HIbQtHL0daJ4f5jcFcRAd-MqZCmRTJkOGUDUxs4MNES7aN6EMP4
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BJkQ-OyzsCVN8J7LBfg7HmjrUHRsAFwznsyt08xxsd4QHMhCbdQgDal_XkLzFYUYd-Ji1NYgAaB5fNteqS2HQ-NxmlzHgdMtUMMIFnfK-C2Tc7goujTe63exv5ZFRhBscxO4cnVLJYwrZT81C_uH
        - kind: bookmark
          row_index: 600
          token: BJkQ1yB2pj0Vehm5hyEGYQVNS4Rso1TVfWOW27XFpFaRbkgly7SnMuMPMCd4Pyp-6651zmRVLUIv7xHHQtoRmLSEaYAlSaqtpTobE9n3DPEzA57l5lryUCUeftXUKEY17uxvHe0v0WmjIkGRAHvzwHgVPGr8fl7tOqs_H0touzNZ3MqG_he2OXALM3wxzWgvHQ_aF4Hx0Rnd6gwjJNWFSGm1viGTJ_9B3ne-1UmvoyOHkR-w3nk0XSsk8rZ0CFxv3diwaphZngJcpLy6Y2LxopjG3XLPmiuxNrxBqvSf99hrfK7cu2Iyz1OzUoAZzVepx9KglH0hDbvudVunWAtiGLijr-QljziH4ueC2YiR9Llu8rr8otVsCuhdHXWMfYSrLpDPXSZOgdgQH7_irve1k4U6cVuDycE-dSlKNN2ZGQKuhciwYLzHe39RgovoUXI7xqWkFnxEJnpGV6a9E0uN1ruazdo-RzKwSHjtdSjXhQjDFkg5pBujGu0NOOyGGWFe1ON2uHsTE3XaCvHjmg2NksP0FGsm7gF_xJREB_PcsEOFfH61110RScsw1Ybr_74jZni4jdhmkBe3lfRK-PT-9BJLesLo5Y76lqfVPtq8IwUCDCS_eSPgtT_b_-wB5dqufwK2JyEJN2QDiZz5bCcTU1dRUWxyZhDVQ-RHlto5Jk-5OQwxr13Um6HdKUcJdMbysp7C_vjkIQjKqlcS9A
        - kind: next
          row_index: 1250
          token: BJkQTCivMvwQHxIO0Ww_mLiM74dFU-0fqiSuxIup7ae1tTfGNBBQZ9jj5NgmFEGSc7RNmpu-rZ-PgJwSds-rhJ6qsIAi_EKguTT4zrl2VICEL-xUBzx8kl6iJt11GABvsNFBECtDEDj1oRs2emhhPtpYdePcHT3p6GbSCUdeJaMgmTxZXyMseBRep59qnxltWEZCHtDX54aoM1NE6kqoEqvoOMTGT1EHcyvR8c1ALNv7kqaoIVTmytTmCwi6Eng7rr9116-B9MbQt5PM2ZT4RZk_nU0s8JYUGqw_yKVUwLXuDExF64ByALqlWNXqCd6qY9Dj_Sfg04Gyq7o0Jdt5mtAYC4I08Piyd7jQQINa5J4mZgEm5xow1qxQYyq64NFkEBNSQYpKjcG4oK0xobOHHh3VmlNli3xvGf5LC7OK-VujWwxVejI3y6VkrRbkskb7HiBIQEl_KkzCKWKOkkob3GjWId554qCxgbTUuXQFbbg2SrUICO3-_hCFfmsC3hu2lgCOtgkXSQwqa61SGXd--me583UVcPC2PJa5cAx8xWxdqgs_ctLC4XretFNQp7JukaKU89VXXXf1m9vG_ithel98RK29B6Ul6wWyL16lh_CufE0WL8whRBDM2HsfLQqHJl-wlYSjMvPJUjA8aCSptPOP5OUSWSv9tjOZxLtcQ9eiAisWbZWJaXlcBXwzQCkNitOFG-AvXJ0UEiDEE3VX2ZH8oaowjqFb3bzXGFZqiqyXUPMcNW_aRG9XpCifu03rNIxSF543XihxRqo5-4SGh9AXjE2ApPx9c37Tbc3TLHMYNbqv0GywpBNZ9r4WBAjVO4TXDCK6EwXX94J049OOWUR99LjJHWxJZwwVnCHDN9cezOmNTrtq-NKFwlYZvKC9VyqLutIh63MglB9WJ-cYLOa3ugjoU6rcTm_BzD9vy6xnm5b6uRGn0sNdo19QttSaK1itILF1A0GRYYAht3n1syKUJUe3Fztx12yRc9NDBZWX2TrKP8gkG_llK_20D2-sZr7eACbwkONCoTqPI77ZPnX_gwn_QD78ZTLZTg
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: BJkQLngaDLD4Zep0GHSPGYicNlXbTeoOaHkxOn9NJiC3Pbk596L8I6HTVtwqYHQM_UKvi6wa7SB0-R-t_vgiRiDTdfcaYaa5R0WuU5DBIjCH1orsxtguySaoLJy4v6c0WJMZ_TE2B_UtUySL0eAAksYdmGMePbE
        - kind: bookmark
          row_index: 600
          token: BJkQygEFxoHC5RDXS1ZGv1oLogKJzoSBgmOC0il8y_WjWMpnqwiF2I_jVBcCgkDCf1Rlc8d68fwvJsNHN9O-ZVM9LPYqYu8eZr5wFUajcCg_SVhiyEkV7jJKTGp5MH6dLxUpxdhAaahrcFQOu6MTDWX8_DK4GZAmfJX87OuTH7tTUQcOZiGZREC7cjih9e_pGOWws4XQNOFsWR0eBhPk_7oTmJ48rI7SW4w-RXj6XjRK0Ryqxm_seu-9QB55E14OPQiv6OOfR6nWKdeKC9FZhgFWMrDF5zOjj4WAz67jq5G87KOBDaEWVxAeHy03pDtsSzY
        - kind: next
          row_index: 1250
          token: BJkQduX09jMRdHGyhu1rlPgejjudsTOIWOLXa-3Opf62GHYZcNKMDeOtEgrayGc_4npxvD8VZ0ynH-kcdM-V-OScRP_Z1-JwVn1Jdjv5DMbHwoOxaM0L2LVYnbhidauL8LmQhc4I7-ycZEJtacwwhN5dfFQ4oRO1zsCAUwmWpnDin2A2LXwvTjaYcOBt7plOX5Cb4A
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BJkQ7VNdsf0lA39vepPiV2UnjPVGGRMQUor1hRb-VNWhUVbZR8SuqCmL8ES0EeqGB7QwrQUWwSkN7qZXG__BEaxRWEdVS7PJrGYkCjFdNDxVcHjnqosjDtqK1ksFRub0ZQdI1VH0C6-qB5FRnZWUh7lZRTugVrw
        - kind: bookmark
          row_index: 600
          token: BJkQzquRnZ0v7HwoDbj1j56mHBk_kdXp2EuHQDdYL3-g5pIziyAhw7x6vf4i5q43ImedV9URvsw8tRf_kQ0IuTRv2sCIuhKwJSpS7NnNGmmJ-8CL9XlQe6xzJDqahWPHVYSiEiU3lhuiZEtGIfhF-AGecl1z6mYv0EIq6KXp-bYppeeqTqg2DI-JVlWnAErZZZsqR8oEMgLPaeALpnO92_pjV_R1jZkvVJvFUYWG-h-9x7N8-obDUF2qDqJzbW7ZV_JZFiGzJuC4KaKXlb7teh8BWakjXQBMsbicM1oa98KDtw6dWfCvIvy1_qXmANfbfEHi
        - kind: next
          row_index: 1250
          token: BJkQtZX_ALAOhBXCd9SpAqUhiEj1rF9GmBFbQHjKl5oSZdFy0WMeze3fo2MAWrWNbE1JmxbzGSP6D4DxyG7z0TJM_01QUjCfO8iBLfRKeH5V9T-n9EKwQuhGfzxL7I4-Sn5zjaM4Z0YESN0bkuhKm3Xazar1xIuSs65O5avRlnjJL-WdH2HCDJKT1dk-AnV6fZuEVA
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
          "started_at": "2027-01-10T01:16:26Z",
          "page_token": "BJkQfRa7u4CdYRrhiAC1z6n0ifsip3YVOhMoCt1pKztegpO5UUra5OT0sxDfrQyJDRA5z4rIXB8X6B5h5UgDbjB2TelTX4-53NMCUehQsUskKbz3bbX4RzsTioWkM-6oldlNoTz7soytTjKprF_xzhb1QAUwOezNJ8RujDkA-iL_rtGNIY30M3AJRp4jEDWF1QJMh9VPlaEhrojG3OeUnfRdfvKPWj7L2pDrwzffl8gMXH-cFQmZKsw0sF-QM9FNyrMQV_aDJ82rv3-sXrRlNR6qVROb0kwOSXdKIE763tlYORvmirbMehMTJIdryKGF1Jbom6mY8zMYMncOfg",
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
              "server": "http://127.0.0.1:43271",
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
          "started_at": "2027-01-10T01:16:26Z",
          "page_token": "BJkQC3XldH6pHDpKllu32DA3TM0O2Ngt2yOkdJMDClF6_9ad2zFPwFM-EkIxsJlXM4mIZXKdZoEckY7M6ZqUguJWm6qUl9i4cq2ZrJ6bdSCnOiIwRipJWjPOxz_OJDd6EBQKvhD6RN31CSh97BOdeEHVRARJtgFyFoQO3gQAIa8w31i9eFUp_lEw8mRKiPkCMZcEuT4bKrP17oueqzDwsbmjMqq9L9gtOaf4PwFqDhhWkz7OP2RVlOxm2D-SjMiru4o8U5HPV3vIcVwMlSXa",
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
              "server": "http://127.0.0.1:36145",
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
