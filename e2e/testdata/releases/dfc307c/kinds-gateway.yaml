token_key: fsk1.8xGrEwcWepG_5BvyCBy-bn-39KH4_lJOVWxVX6e2LMg
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"seekable","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":100,"name":"seekable-offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"seekable-fixed","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-short","sortable":true,"type":"native","url":"http://source-3.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-ties","sortable":true,"type":"native","url":"http://source-4.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":8,"max_page_size":200,"name":"seekable-shuffled-ties","sortable":true,"type":"native","url":"http://source-5.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-untimed","sortable":true,"type":"native","url":"http://source-6.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-coarse","sortable":true,"type":"native","url":"http://source-7.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-descending","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-8.invalid:80"},{"cursor_type":"keyset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-keyset","sortable":true,"type":"native","url":"http://source-9.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-projection","projection":true,"sortable":true,"type":"native","url":"http://source-10.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-long-shuffled-ties","sortable":true,"type":"native","url":"http://source-11.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"ordered","ordered_by":"id","sortable":true,"type":"native","url":"http://source-12.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"ordered-offset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-13.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"ordered-fixed","ordered_by":"id","sortable":true,"type":"native","url":"http://source-14.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-by-time","ordered_by":"time","sortable":true,"type":"native","url":"http://source-15.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-keyset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-16.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"unordered","sortable":true,"type":"native","url":"http://source-17.invalid:80"},{"cursor_type":"offset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"unordered-offset","sortable":true,"type":"native","url":"http://source-18.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":24,"max_page_size":50,"name":"unordered-fixed","sortable":true,"type":"native","url":"http://source-19.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_page_size":100,"name":"unordered-fixed-offset","sortable":true,"type":"native","url":"http://source-20.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-short","sortable":true,"type":"native","url":"http://source-21.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-untimed","sortable":true,"type":"native","url":"http://source-22.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-keyset","sortable":true,"type":"native","url":"http://source-23.invalid:80"}],"token_key_file":"token.keys"}'
gateway_config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"ordered","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/ordered","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"ordered-by-time","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/ordered-by-time","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"ordered-fixed","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/ordered-fixed","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":37,"max_row_bytes":1048576,"name":"ordered-keyset","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/ordered-keyset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":40,"max_row_bytes":1048576,"name":"ordered-offset","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/ordered-offset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-coarse","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"inexact"},"time":{"end":true,"start":"inexact"}}},"url":"http://gateway.invalid/seekable-coarse","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-descending","sortable":true,"type":"gateway","upstream":{"ordered_by":"-time","orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-descending","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-fixed","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-fixed","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":69,"max_row_bytes":1048576,"name":"seekable-keyset","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-keyset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-long-shuffled-ties","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-long-shuffled-ties","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":72,"max_row_bytes":1048576,"name":"seekable-offset","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-offset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-projection","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"records":true},"url":"http://gateway.invalid/seekable-projection","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-short","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-short","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":87,"max_row_bytes":1048576,"name":"seekable-shuffled-ties","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-shuffled-ties","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-ties","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-ties","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"seekable-untimed","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/seekable-untimed","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"unordered","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":71,"max_row_bytes":1048576,"name":"unordered-fixed","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered-fixed","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":40,"max_row_bytes":1048576,"name":"unordered-fixed-offset","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered-fixed-offset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":37,"max_row_bytes":1048576,"name":"unordered-keyset","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered-keyset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":40,"max_row_bytes":1048576,"name":"unordered-offset","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered-offset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"unordered-short","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered-short","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"unordered-untimed","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"protocol":2},"url":"http://gateway.invalid/unordered-untimed","warm_connections":0}],"token_key_file":"token.keys"}'
walks:
    - query: custodian:carol
      order: interleave
      sources: [seekable]
      rows: C8M_OhKM_OTbkv-J3PX1htEr9h6cpXJzFEmwLbzfWmHVdz7Lwsg5Lxq1pAFRcOyyyYQGAX6t0YvGdG2yqojBJpBMkmfTG8kqLtqXBlYW_NE2EEQzROYXTQXKSkkyyyycGr5uR25DkiLizjPraNL4Iew7iivHvpEl7UlE-aD6zK5Z572cdlfnrrvW3ahZG4Gl7V1nGIMz9hsZMF9rr1Tdr-1xw2P6f6vSTrGxMfHE6tfiydAf-VEUbG2C9CFwIkWp5mqIzCu-Jx3XuiuUkqSBGOrEScW1VyjTDRfAjyKIPxobpKgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BDk2anb5QUbdL1aMM5VV700Zb5tXRwNV_Ea1K7fIDAiDOCNBuz4Jw12vev0qwwY0s8LZUQgjP8kcpvwI1lmLYJhQAbKhJH7emgC7eiDJQhk3r_FihgOGypR5-QEejasfV4B2
        - kind: bookmark
          row_index: 202
          token: BDk2U900cO3XclB9XSYeke4vDSfXOLlgEyphE2YOkqO_27ettDBfRnbKq8RcYCMGKmjUMhqpV-iH81ACBwAvndluss2xa7Nyu4DFb2OyrNV9nFIRSTDpZVH3reM9d2wMdnxqsAC1CZztmxK-G18Vk2IbaX89prN4NcD3QM5VntvAWwMazNDkYkmh7l8j1_0
        - kind: next
          row_index: 422
          token: BDk2ItEgbkzjEhuAciCevcNCcMO98kev-N4uwyI7GIwOOWq3FxHDM-kkKmzICcCj1DAGAk4ZzqgYMBBX_6g127KNgp00Uo4qPw6gnaEEN93aXTtKrkJRcb3H0FkQXPhCe7awutvA
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htEr9h6cpXJzT_ja0-C4MgHwVdeZstR3zF5EniJCgh6QrcRsgE-UAo1WUqaZZWGaSRb0YDpAFEmwLbzfWmHVdz7Lwsg5pUifDXYGSxb16RZnGSQGxSTdUvfgf8GEtJHJBN4aLxq1pAFRcOyyFLb7HX0t8xwysz0Ixqg5KeaCyYQGAX6t0YvGdG2yqojBH85C115AXll9fxznmT1qk3kBHvexmSVdLFDL8dUIJpBMkmfTG8kq9ZuJCL8HsiUM0chUE9M1noVqLtqXBlYW_NE2EEQzROYXJ1yy8-7FpxxHc0SlyjaJHiqqkbBOdaoGqK1rm36eTQXKSkkyyyycMwnkgeyZfzYXyIJNhL1CbNApGr5uR25DkiLizjPraNL4IMI6ddHFHhDY7Ba7a4gfuTKJP472R8aRzWU9uz5sIew7iivHvpElzRvWK776e2eTmXDRAXZ4twCi7UlE-aD6zK5Z572cdlfnN8WoqXw4gDY52Vn_xrhH7q1J6Y8w8KcJKeOdnFgBrrvW3ahZG4GlFFzXzHTvu4U8CC5yzR93KvQP7V1nGIMz9hsZMF9rr1TdhqTaQNhvlZdR380jJd8--_dEIoWeCpSmr-1xw2P6f6vSDIFANvYSO8zzTrGxMfHE6tfiydAf-VEU8DTHTziaNjeKK7iczSH2bG2C9CFwIkWpcPxKRpsobuvo5mqIzCu-Jx3XuiuUkqSB-ZXetwYl45VsjFip0aW4GOrEScW1VyjT20uNp3zxPmdfDRfAjyKIPxobpKgjBLE8LmOjR2wB9_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BDk2IKen1AVTIHrIsod6tg_vPxhgrYTAMUfh6gXLIioDeYj6ice0Q1eBiMGqvfBQOgGtmlZF2srPdOJ6IfDnrwpklH6P8F4LmCu3dj8Hk2XzA5grWG-_sm8r-KLictYVF43zLuPGguAX3EdYw3Nyfe1v_BitN3FeovdKZ-ctUVuoLoyHIhhApNsjbQlClYMs-WtLLHQBT2YH7cOTx9eZIJOfoG4
        - kind: bookmark
          row_index: 302
          token: BDk226uZ77UjcvChnaKLUEX5CcEs6IAvpt-upWCbCqwA8aJKVMTtBpZxMpBrnHs91Dm-dtgvH9pDz3l0meiMN71f88DAeVCzn0ZZ6Cx_E--aSKDnjoKXEVS9vmO2Acjk-XihvVefg1FVzvdV8ylFbWK2a6QNX8FoGNEF3Ti3qNQASGaXP8Sli7sziFspf7axiwZ_BYJgk73c_ggC17qcrS6SOB8Gyoj-w7VsYRN4Ci03HpVsR3MRQB8uvNf3U5Y8rAX3tyUrHl8aR3I9KPUFCfSTsjzCUMte9wjcqUf1FRt32Fi-U4WUoeft6WTAU_5Q1mJGv7YwWmdZXukHopwWttOq8148j6pA
        - kind: next
          row_index: 630
          token: BDk2pjPC8UuQZ0zjQ0YbdDhjxAkJI_jHelcLrEH4vchhviFicNeEDpZ5S0YJstOn3oR6IQVfKk_yX5qU6HUypJ-npjt0FcmrQBTDFUaQ522Yv9oOBEKbHca8H4O6xPkC7xRziDGVJF926Vy3kzT_Qqvm-K0z1pvkj5aBaRF_LgwTsRHncw
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2351lWQWXIY7HGGJz7q7TwGaHlbE1pz_a6mkRAqcG1-Dqw-tTlfyPFgLyxFn7USnEobfWUzO8ixydEdcPTNsMgRbJZu1Kasjxkf560VmPaHW3mqN0QDpXSMl93AGuZIyOdWcTx79RqihQE38vVjX-_myCBzaQouWqCX0QraTR2yChhO44yuYK0joJKd8fdKTREyPC3PaHXClUD9zEdKJ1ypgRxZqXGCfLf5upVNrZpDHg5A
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BDk2w03Y0TE_d1JrYaFmmdpGwfrSgLD80tmWpPkYjJA_g8bbeQbfDq63L_juiIzt_MvKPBnOhBt_ia_K3I5HwTH5B5YwMShtZ2EGz-pzcwbLZywKRFHw5QMTuOxa7WMPwKE9AZZ_BnVVfPhrmjKKXKlS_-Yrop4k4Z5s9jbmNpRhwzRPnp_qJ6xy_f7IR5kjXMT3w_PmZdokVwFHqT7Od-8wnPey7P8hXg5iJgVsC3oXQ3K2XCM8qV71wlDtRXn7xepleBbfFjGnr16uMLgl9UNO3nVqNo6d8Q9cR9I1EQusmrEuK0EYHp6cqf-RPJE_YN2DVWdKPD8y3XgyhmBhhpGCZ9TMOtuKsx3svX0_QjiDOjOfL8RhbREcD0kf8jEneEuiYnrq4uIqUYlD509ZeXyWMtWOokrzav6M8g
        - kind: previous
          row_index: 298
          has_previous: true
          token: BDk2dwxNnFIFGKm2dAUyCeA5vvG_nvzsgk41nge6UEYeFwB6IjIZGx7C7faKR68dWnEaOsJsOs0RSi8H_ZaQb3u6JKcg_QsW61Zs3RCGZ5Ki2DvIX0uWKpPAvon1vI7lde91ovR1Vcx9IhCkWXK0TqItI4vHT8dZUWhjNs3cDN_w444LuNf0QPvgoJ31MZVEyq8gdUvL5NlwO6LVmv6O0eN9e6J8WMlwRF26uw
        - kind: next
          row_index: 630
          has_previous: true
          token: BDk2DSLHgDB8jxOlwV4wihiwoeivjGDVPm1x6t50nlYabefoA_7WukphQvSvoTiNNQYFEg9Fu3_6FKu_eS6Z5mcKkAros4LwJHsJEbB14hS8REpNezSR3PWJjY4mtvdVER8KY5zO-5MV0QV9UeLUE92QzejpgyOO1xonWbT9udLrMyDyb_o8gNoW2aaKfdFUhODUjwWb5SexXIMkti5S0rSZALb6A_CwJuItILUj2SWz23QuG3w-vZ_2MrfwAGY
        - kind: start_time bookmark
          row_index: 742
          has_previous: true
          token: BDk2Oq6IzIauor7Yig2DoUUS2RJCjSJz47BtLcTtYj0ny3U5a-PKS2VkuBbketyjqqaf0GF9lzYqe-oKz8KdMDd8nN_FjanHlybxkMUNCYHW3wz8TiW6p0Uf1qHgyF1I1QmA7sLpQJrqV0GE9Nx6ZUSE-XEvwbGTegc4sEEgeOZELubZ-IjCVlie7D1jrQXZtUfv0tEa0LD1-YeRvAXh6qVXT3F0oKEf4nnFkj1mv47l4ip7m4KP6VoF_jMq5r8VOoygprEcObXftCuinTUFeMo4UBVV2Tqt0VvxwP6IL8TsJaAtISD0Iyf5CPp0agMgn9ZCdoOjnEW1D6Muo4WtOSIkI5zPPXQSbqVYuJUS9omIIyf0ts__KFbM9USIlUft3lnrJJdyJgD7_g
        - kind: start_time previous
          row_index: 738
          has_previous: true
          token: BDk23KEiHxvri7V90wvXq9RdyLu8vLwdRxWltl4F0IpQediZLNCgPUPXQCB0D6cT9L83mYKv8adyK4Wnt_N1tubpVPBU6Qvwzn6LSEjVYkRxwoDWMDWTNREwSHLlfwkDJuZfYboGjgfBx7yYwboIE8-M5RKRQ_OqzostqZdmlcBul6GffcFFiJqpvi2OM0pNap_MIAYhry6LxX2CHLMS1xZNHOEBU0mi7Q3kAx80
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2t2RZxf5uGAWD_xhSwFeglLcbvg5Z1vIomOlS_J9RAXJKegl9P-NoxNyIBhinZ5poP4NAP-quKRD0SEJhbpYKZL3RY84Oo0689hoTi-jgm71vKcpXGfG9wJcTmh70ennQ2gMlH6m3gU6CXtmx32cPYYz1A5zX-lttmjwV-2lTOtuKS3iqpRtUoFaCo4Cfvus81mxzrijgg0x8juc2IJPFUzs7bff5QA
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BDk2cUgQZYFn71bp_HeYwnVgWdBzPRmaFUxGA5CTbWcJhDMo_xjr_aLj66WvHBNgbM-Km-5DVI6QhbMSTFB3kVMqbwJls7Mmw2AaPO4Nd21y48CmqHAFT6LO3I03wvnTQyLH95Wps2R61gpJK7sQ_3YvFtkf8MdW74Rr-l7aV4Nrn7UpYWxVeZwnszbzUBEcIbUbaE-8jIh-Gnmt4TiNxOFTXMzG0Xk4G9ivJPdIV1CLSkktThDPbBNYVlUYu99L6yphWKiGy5boeuKTGzV-5aVmTxk3mbeSAFmsc2Q7CJGdRiVKEPtSWIqlGmypXeKPijO815QZxuFtYp99ZdzUWfwNwG2V9R1cGFxW0XuKWowpk7xM7C5R2oRGExFlxcp70V_yig
        - kind: previous
          row_index: 298
          has_previous: true
          token: BDk2HNsLY4Jsdn69jyLWB9lrtLCBFzco6g7Nib1Fbr1fIBa3F3EnWUWPu-Q6bbw3ojA4a_cRkdP0VSGlBJNUwRaY7759ath0SLgTViAIBkSe7nVX_iak_z5KhyTDz6rtCFx7v9mIX95-_qv4xJnXfJVGb6wZtMyV18UJ5_O8hLPMAo3yX3ydpX7aZt08kVhDqAyneK1buyRISnQBeOFhl_eX5JgeovRmVZfD
        - kind: next
          row_index: 630
          has_previous: true
          token: BDk2_CPAEZh3UAbaAgEJv04ebI0UdoBGCyI4j4JRMKOxBIN3_eXTAV0lLfSAtBCI-sBbWBBe5KP81yA33n21gz17l_GNtso6s8G-3ePNMCeZthjaFsQ6O422bt_mkdkyaVbuHlydedojVnCBWG5ykDrdjhLSqesbidnqxKGDOjTNQF0BQKs0tKyxT4dtDoHay1ojjm-vwc_SNVzucAtKfEPoMoVb2XA6YJXYJVjLfe6EczAP605O8zl7ZSx3Rik
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BDk2XDNae8zmSXpphuAgg3FQSTNB27hj4InrlQZZNJz8crlecyAAjNsKvBwZoksE9A5MvwF9wNa_y0HYuPi3gGI3LMr8tGiViQZuOaz_HEVpOsTEFXocDJc8YHa_3xeos4U7bdj2iBeSAbv07Ig7pQ-fTAh6W4nZXLJ4t4JfltI_KtruGg2rkPx92PeCa3kwMU29nVWd6nNiHXbR6cc6TDRSPlGLMi68GRCmvXaxwcQHuX5vMwArWb0tVEegkk1ay_uVKltLe_33pDXo-IDtJ7Sw3cCc91BCEXkGmr3aBfyQaG8GMvXM0L_7WH-3WvYWRi29GjZOgVKzQ6Zq3jTI3-zuIWS9aJrbGB6gNkQfiZUl5Qu5G6EpWCKeezk
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BDk22dJlCKACQj1HH7m0HXDrKZB-gZO-6X5swsvuffVfxeaYITeRJ2rqp_BamiiTfPP-BElqZi5GT1AjbbtLyXuGvp09D0taWlI5YlmjEDFaMTdN6C1nqghbfIMeLtncT1tPzHAt_NF0f1bH337ZGLb1PZ_zPNAo4XFjIE7NOTCJQcP4J36H83mLn8H3VEsDXnr33VK6SQPQFdN5YZ17RW7RUE1AYRK1oq0V
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2A2hcXES3qz3NE5VdWs0Cox8cjocvWo0OwVD24grZ9PmjO2KvxBha3sCWF3EwpF1_u2KSZv5X63CIlvqGZzWBwTvMvKwraT8EIWIPbKPTR-ax_Vpp9oEIrQOw5FP1Fppawu-3iH6FOGJC5SIoI0-P50cD3qE1Nw
        - kind: bookmark
          row_index: 47
          has_previous: true
          token: BDk2BnKX_KuiQHtj652B-mIf-JlzCwTdsLd01mYd0X-5PZ_cUt_cj7BIwgffTyicPuU0OSNuzlDzNFYUAQ7rIHqWPhJIhZu_3gq-MRXeBWWLihcC5IznOiBWyl4M1rS-YmytZ78EDRBPCMzE7uYzULDx33zx33GuPX5WCYwUO3eg9H_pRagKUtNhCFPjqILtU1WqUxBOF5CuOMhz4LTH8qGVQI4SuSagaNhhocP0VpWr0UMA2GRNPjziXwgYJHkOFvI
        - kind: previous
          row_index: 43
          has_previous: true
          token: BDk2L_dCrLRNWCzs8EimfQtFwE_o5kQmMtDcfwG1PDLJpBk4XZ_f15tahQ94ZyjlT9-Wm538rL8j-fL0-8rH59PZckpznausqFLHKCWizADutMJVK_VN3mGt1vCK6shMlk6Q5Kua31p4BhNN1K12AtNdmFhu_t0
        - kind: next
          row_index: 99
          has_previous: true
          token: BDk2527wdgqGQNGbUzUJbM01U8h5MtwIw_0reZfVT495BOPDOAxHnC7LT4OeEqU4EPaxEbuhNYxKKHstVyl4f8GkxwCHzu8ynNpfwMTKF4wHbammXqwNibr22Z_44-egSIDcggFfCqNNTIONRAl8m-uLOSA52kT8lHw
        - kind: start_time bookmark
          row_index: 119
          has_previous: true
          token: BDk2VRh6tqzr6pvpZRd3RQbzB2XZjDZDuUT4Pemh6hrrrH4Lq9LKGhgd3QZHu4atoKV0qOFMRW-OhFfqJhMCzcsJbW_m5TLdd508lJLyUl1MW0-tgjeDAuyed2Z95UISzDXacIhU6bm8nm7T12IKtoxalwj1Q0g4IArHXGgQSliJy0HncezVQSp4WdDjNNq5L3MXmbmJchLJZTs
        - kind: start_time previous
          row_index: 115
          has_previous: true
          token: BDk2uRZ6KCNkB9fqe8_SLm9IOyu8YUv119ZptPOR5o6Ik5ScgqpOnO3oUeMFkIbMn6RNS75oqnQe2Kq8oPAKQtbRTZqjSlPPnEDsKCKGe3nWAWAlA6rkmzC4Zi-qplrrEx9I5ZjXRcgAN9ePkzOkXRyyFXyX
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP59hKoIhnMBD9eK8jagh3H4F7dpD0GLJw2qHD2PfeoD4xA3eNxaM8qzdq1QXxkwLLxFRoQSE9Kz7UIQe-MsquOlkfDrlSN4yQNLLAwNRL3rdyy0eVHSdRN5vkOm4aW6lMMDcF151HEO3sBQigA_ycwpJBHPeZS3plIVmMmIaN9eyCyHTfEko_iZLYEnrCdN8bONJqttg4rplMqXFvg1a4Ej0JNPlb3fJ72eNPJNA_3y98-QeqXOyIS6luisiGatSziHKgRCu_372DOHuIgLvXiVkh2YByz1kyG1JDysm8EkBTSUW5zUqIz9HgxNg24Qkqd7sYyuR9O6pyBP72WeWLPekPu2wltk_kkXijcPL2wCF2Lf1Z-jR2dJHJU5GGPsnGfAjFI-bJ0AVZgm3DI-Ap6Jdjo3grhBIOTFhN0kk-3N17ax6i8uRfE14qXenhAcF81r_CeS1Hr6qgHBW-SlpcC2rQZgohRGj14Cmn99SP0C4RzMrIGx1KaqPZmft9CZjnkbuXWNDZbg69JMqLzzhYemQikuaTeFXGYh_WYGknKQ6ZsLqFFMXztHdy0OcWa4TX6H58vCo4-zvR_ydSqSFPhEUsLyvYA6tfzGBrJ-Vg4HkhE4OYSAimUrEXAyhL--5Rs9ISQkkmRiSSws1LpUB_20KHuTpSqhmFmMIp72HquRmqToxbeAL5idCIUUPPDxrAJp1LDIR2sMVUmMLiC2HgrD-lw9po8Pd7YCM2EkhU9rbY2i51j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cQH5TpKjfT00ipKoWFg7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8kU9eRn_dXACnN5OKYPCPIvxAw-xB49_oxn1zLwsVLMmgMMGULj8QpKegu4m2WgJcGZAAuKDlr-U4HN1hLhV0tp7UAepaPmwkUPCbuHsv4ietaM2K-KGO_77SgUBmtWgPs8N9KwntbWgKhf9ogb6Z5IQBG2jnA9E0nfDh1ZjgxBEd6ecfit3W4kopCZi5Jxw89v__vGFhntgVpoLtwNIXx7HlTX7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: BDk2_GIIB2PKu4K7BQu_woTa_iaj7z-5Up1H2kwB1pYgqQ2GCx_hahtanVGiwTZfxKX9iDSSfHqp_30-I0DcFo37qOpDBQWewLsKNpWWL-yM540c0RqB2xCUvs17Q4OmIOKq0ymSCVNSsprsDzo2CBgxZcxBw4R5zCWCirm3nQJy6isSDN_BBKSqeYrXQxw15baxVYJG_zZ56I4PJ7EhT2PDG7ICohSiURiB1rqoRA
        - kind: bookmark
          row_index: 246
          token: BDk2JOFklrUYAWh0cwCM88gQeeR99WnfynrZ2e9T_0p-FVOBF35VPgsnbBGY0Xav3rhFYa6U6PzaY_kFGSZMxZrKfVfl8jgBlaePPLU8I5ExJ_LdREVFsxGxWf4lyrr89TJHUtWbm90Hk7DVFh_1_4QTqZmnaqoXp8ba1ceC6ZYOGMHWQ-aYouTCr42X-zB7EIJSHeYw2VB9pOITTekAB83LpBa8NoK1sKg84ObGH0Z7v23E9NaZZoTkn6wDg-kDGPkP2efWfC3ELUWzLSs1PVeRmnOqRLKCEvHNuOvqnep_BuPf0y_pupGw
        - kind: next
          row_index: 513
          token: BDk2koupTyRYRyMKR3NXP98tO59iMphfbvXe-ccM195oVCCyJrgYZY2U5XRB6rGZFYThXrQpIjPg8c_xgYhoA8rSxFh87T8W7GgemyFkOZc4Bvo_4S3uPTiiBGUTpvqD-bsBVnCwS0lWTBcXewwiwooRPOLVRJ3k1g80YOCdaxnW9vBuNe9hS2dKK8UAEhBJ
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2GCz3asO58UJQpN4bhx5H3dQSVPfzO99ks0If2aoD6XazGxw1ebr0HMkxtTfS51vYvNXucnBjzE1ug5RTFLRBDg3evt_wKBYiw5VWPy3C2X-Y9gc1ZCYqzUc56JgdSy1XgAXvN96I2d4xuFOvwuMDiFim9MsJ5E8q86RYzn430kDG4erSux1Lf-NRwhEL8y4m4EWgCoZ4GbJJELVhPLerL4fyhtWzy12g__tiPuLrYOGH2_HEco0veVyZa_pRaZJSphA
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BDk2JyamvAUu5pEj_uayDLg5AehuWRqgQbBcBHRWoY92y0KruLc_Hj9hGVb8XqE25z00MbstJBZNXIe52Ko1Zah3yMKzlOhK4_EdrxS8sMZ2zsq6QrgKLdkO4NOsZVKNn5t9NTSLVnE7z1onynA7fqJvr6ronaHM-B556fyFahTqJ5oOuZlqR3ionRDyXTxPzYfQDtYsaqPVvNagYMkPQVd6NHdfBsaF11U06z1K7-05OeQ-8KQ0inIEFcMlCBO85AjuaHMjzoRqWrSKN8mQo2eNzkONgccTFcmmiU9VCndwUbCLqsg3EqAGe09ip2lPBz2cu9Hc8h9zGZ-cCYFSxNDkuLMO47-BCt8wqaPvlRJBcA_tgcrQ92hrNHy0b0E61AWG1jFkR2OMA3ndw6I_nu4IgLCUm_xHzeU9TVLbA7aeSQ
        - kind: previous
          row_index: 242
          has_previous: true
          token: BDk2b5ghrgd1jvXN9mwTxqtekIq-Wt-eiwGFlE6_tOeDd6Gr-w76zqj7WNExgwzPihAh4OgnqwQ7qFU0H259V8Z58SQpGxLnPtQtTDaeqOlZ9Om8rdQkrVhCd0uIUovIeyVNSxNBNEMNLpVMu5Cw_dsTl06XlKFpgNmep1q_jYulmYGttZAatfRiD586tXS50RCJpgepl7OqR5ONTaP9CI8Hi6P-tQG2l4Za_FdxVshrwrqkehNogw
        - kind: next
          row_index: 513
          has_previous: true
          token: BDk2lwZIgYAI6MhrLnCppW-IznLcxD6779SjWMBc2Szt_iCY-aLifybxrBBFAuJKoKewPPzuGXeleai7MM7f3iwkZGIJej1OYfX9fQhMYZTjdWJscJkD7IKbhN1Rpx6YCk3H8hwi-HG25sKJCndDSXxNqALvX3E--lOvgq-xASdZmajyUGj6eDibt8bELSvSLiRHXypfiXswMoXB391Wo_bKTXCAeUO056hIE0sVYirw9xvYvsPHVZVSjbqoZFzXb9xqpA4LW7lbBqQ
        - kind: start_time bookmark
          row_index: 606
          has_previous: true
          token: BDk2FHPsjmpgH6MmndEdttAhk0vCJGxfmNQkDbXhJx7D-Krskb-ZF7Gc3gTxTKMA9Xqkxoz3O5nB4sFAsL03GWwDmQ1yY2E7iFoZEUBqTqYAtgQ-faWHhE7GgYjM2jOlH9lXS6U6kv-DhTtGghR2aYVFfDc1svYmj3WPI1fi9L1hThv-y3F__qlnOJlBvQ6Cg4CaEtSsjdcXZqcTONFFxDNoKtHr31JMXMcmkyVdmMipVyVj31gkiObLsUTP9LWeiDXp1sV2oYk1pEu06MznRzroIe0h2M2zz3KSpNu3cNsYO13hAhk6XyDGAGLCzaKSkJTlcylTKkgl06-XKprZG-5UFgcX6AeMJDhCEDrrSHrkhORdbr247vRiODu5FOjU
        - kind: start_time previous
          row_index: 602
          has_previous: true
          token: BDk2TfT5hCNyrDZVbv7kO3TqcdTQc8RlLMSeXl7iNqOrk8qxBV86z6eZLFBoGjx2cqLx1vSOukuInY25Ea5wHfoYM_ZOJPvstRJatd5cjtCh6x9TwPv2gg4Qu3yaV1jdNIEA0AFw1Qut-yRc4AbXn5FHrwKxL_h1HnEWWqhj317bHtGO9jpYAszvfzfM7aRZ5YP15uTPrN2UDD2gRSWUUJ5InftzChw_SXnI2gWJww39Z2R0q5E
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2eVRpPJlhFJfzaDeXctj1HhPSLr54o6doHx2tTfWqUMyJ8zY56c-eu0HFBYu8p-n7ZdOWbfpypdIgS3Az3aEnQY4U3Kep-Zo7CdWeL138BZOqmnCG97jCVCZUEnzb0ucHWZA414Qjz2Je9CL8lRgmWMCJSPTYiUgKu9aiMsJMUkLZvRpF8TuC7lWmrYTtHikAwk3qBcWFbXFpOFlT9KL3cVmZDCTljRG9kzkQAVqJZ1jqQPd7w2fV2pHSb2iS9A
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BDk2pmOnLC-gPzZjXuggem1SMv7yODK7lX91EGd3-UMM5lU6WlVwHPstkWMVqs30pAfLblS3s8u7IkWbwz1OlDHFJnzpkEkzdNo7slFxWbTVLwgk53KQgKSWTrWTtnsa6RQ2_avyAKYMGiVPGD-exQSqUSpBzMfgqEQM_jZzX-XcROPTQMYCN2R4PVGbbOESCerytQW7MRv3pmvIayU6H5XlL2dnLVgoS4PYwZpPS0X7vOQaQR2zqcOs5mTFTHTb-TOUYlNvdzhBDS7LYnBHhDMFG33VP3bGs8T_3Nka8X5sNNbUncm-HasUSoXbua0FjzxIk-t9WXHhWRammOZlNjwzULDcrMpKijZLYY9PfSuFbIiBtV93NZ-UNniU0N1GEdMuav-FBhFoYbWOtq62tHEFVWz5zRFgKQ
        - kind: previous
          row_index: 242
          has_previous: true
          token: BDk2ertx1pvigrufzaarByNwvEZF2PuLKFb1f1Vr7C85oQ7jHyR0sAjK1zQIgBPi0kU9-kYDvatHcxj2Uu-gjSGan34EPpG6N065-abILv1Gme-7VShaZuRnmWjVwtWyO2V6RJao6HPG_FUN-CZb9_2Jg1TnBOizxAJ2sLh_vybwxLOYe8_3MuFk-mL6uJe7NSjOaKyLnzBSiV1tCMFk1fXLZCQ8BuM0Kq6aInCXs-EzozTw
        - kind: next
          row_index: 513
          has_previous: true
          token: BDk2YzKRoebqJyqiHQPc4LWfKhfeiGo5sB2ot92PXjRBjUQWXOIbmKZTlFZQVuAJfRyynKzaIJ1QAglH399Ytffg47tyoYZJ5rX3ISxJQfvJpRBrFZydINUIyfkriAqMjqRbJs5ZURdb_O8SMl4V9P_69muvbymm7vSZKdSH0wDgaPo-2zmxmB-Ll8DI1FwD4qQjygqjOaupAxY73Fv4vWWEv16oAYwHtCGQLA76OqhgsSvNjcLOYF9eYUXEz7B_Mkbj8Luq98a9IA
        - kind: start_time bookmark
          row_index: 10
          has_previous: true
          token: BDk2fQ4RUTYsqz3S0OCdFCJZN6LeALbMubSRc7ern-yXu7FddNxqzngaAYRY9KU_8x5FXiz7fbbDzcgZS5gNlIbZK1sYke9nP6jUtZOH-Eygi_oIGra5VJxeAYmfVJyubs0Ds629fyoXdVcq_W85mFMG209c5AQHzG-D-zzd6SB4SdACU449ujAwnxG6ChU9AbHwDqP699fDp2cQs_6Qn3Mv9sjNUCOuLsBLKG8D-gQe6POigf6-R7PYCpP93wJcRUUCcABpN-T2FMev-nTmSENNuEZyRb4BysegR0umFRMsfp6VI4NTzvUCQU37SrgrYwDv61JHsICNMynfAWbu_l_dpza6leqDr_ULlVPMDFmQlYen8XRRPFMjsu4ErVDq7xrl2z2qn23DE5d6-aPlH6DhsjPoGg
        - kind: start_time previous
          row_index: 6
          has_previous: true
          token: BDk264KA6pGOtrUuLdjI977Qiz0YgCzjb9v6wlpy8Ntvo6zp5Wlm9ktXSHBHr2Ja1T7AcHiXsCNWZ-_O7edVXTejytwwXWIFIpQd9ezBz0vEWUzxwxCjqBwd0qYn5f49DlXvnrAa5e1d1Wkpm5fbsJMuJZDnZgpc7rX8T9R6Oy7sRPbv4770XJfMTmscbtvvkOkjIqH9eKxIxBDt6mB4VpQgKQx7DtY6sWyLEyFm9VYztTsD364
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: bookmark
          row_index: 0
          token: BDk2BH6sOFxikRV-nIaJtSO3BsMuLip6LAVYJga_mrVDNnK_-BnZp34mPsAuK6JjKLKLfHrhihlmkCRtifGIbc0LDsRROziewZr19VqECs3jbdTx9CQeZF3uhFK5KiJa6JQ3v6FxlyG9SNURywenlmYXDW7hsgESAAGGAdvWZZp9rkpytzBXhfFlwTq7PoFsVgi4JA3Q6yxiHHY6QQqx4jz8L3bOAiuSLsvHzVDyb4S_aMJ7XrULF3LCrN2CTli7FLg
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BDk2KRKDGLxCpzMFUEOzXnIgmcIU-eU-zsxo-B3qq-RWOFrZsy9pD-L6aBVK2hF1AFPL6mU7AoYk1TRWJpTe_OW_uz0ZkroL2DyZxgNywGEC2tzloeCh9R3p0Fgw1vbhlUJ3h1RECYiR4vejPEEDVvk8ncEkjLkNlhldawJb2oX4rGfid1YHYRFNdr1uHmzD3PGmGCwYwtGhu7GB2L8YopwCJvHR4NaYRTt69UWKOguZlpTXkk3QGmF39yEjny5Ta3F3o29Gb2dGw96JqA
        - kind: start_time previous
          row_index: 0
          token: BDk2aHFB4pBZyCIh8UxJ3VdSRb_MvwhxDf8niSM-NnvnwbZKSmJiy5Hxa7x_3QOaOQy7kI5uIlksgzxmm0jn2b9Hy6fdLbcmC0hk7mupELSuxcbxDHnfgwg10I8IOvQ2JtoR3a0fN7x-TMaKY-ArVyLyGoA
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qP6WL3aeWIFMW5X8g4UaEpffoaNRaXcebrNcIrU-B5108GGMBwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: BDk2JwFsLMurS8hPjK4x7rCADm9gK-JVvxwPLJmgKa0d7xn6Yujs-f6pYpjLAXNJWvkadMZfSL88amgnRQx1bPbiEwxKYQmDraJS9xPfXo8Bfzjp05OXrlWEUNvSBIsdEgaWWiJgCz-IBe1oih_94m5RykixQcRjfkSsw1nZJcb8OXUpnBtaUC0vO-PO2sB76w62-9zxd6va_H86cg-rbU29b8L-vMkOQR5WdS6D9TY
        - kind: bookmark
          row_index: 10
          token: BDk25isj7Oc3UZq1HxKHYnhEp2S_pMGO99bYEHseCt336HWipTZw_a9MCun-rsfLMfVZSagb0OCCmyA7nKmuc_AWHB_WCXX4zF_V05t3nWxnU8jqHDMIUq7SfJ4NBwpeCELWHQu8PIxU0ef7rlLxUIOTFu16XbSMgGsfqzCCy-M8kTJQsab8WJxUcTG5i9tSXBOPxw1k_9VBsf-_HTZF8wsmQQoybuoUu4nzfRBV9SZ8GhB8ko_Z0TBtFK_qgZ6Yd6bFYflrKVNVO3_5jKXeFSyAE_pMfpkhZUZTbCQk8az_Pp_H_9G5NnbR76PXngKydMctdJNdwg017qclZnSGdTKbbar-cD0xdC53ljPg
        - kind: next
          row_index: 22
          token: BDk2StBJ-gQnCXECWpIBJQOBlvavU6lve7XghQx61LR3aTzYroPzatf74RwvyQFxP7OcVdJY9T0qrzxdYgo14wpRORACMwAsF_PXVzk96tyamUMYkVVJhxmYf1b4zHF-kWudk86Pztapf97bZlhar4GTR9qobqxkuvkNHzwP6qxhiELdASbwgzLBlOSuiTPsaLNjAKsxoDYoCXObOUCfi72EXpbfWXvVsjZKfAlGzdI7XrE
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2-DoAV1zxvI0p-4bwpjeQd4MvSHuyURz1xyx7FnkF7qJxxFBW8_Sv9vNXOk6XVXa8yKIbgGgN85KZGM6vrTkqMs-3tQ1owHdavolMRVJry6fjE8Yrp1cdK_S1TGQ523YQa-ZMpzteGYxy9SYiqNEhNDdhruJkEwEvzMNot8eiei93xw_jFUA_1a9SZy5HU1lcpVHaFQpU4H2xO-Xgw53hNj5Gyd16WKI0aB-xWilE9uWO-0aSzu1h_7De3gkW2nWYnTM-Lu4
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BDk2qwLKysfpbOqPC9C-PqNqR0DxjALjx3mbrTTV4lEEQ9lxsOtcwtYaSe79HxKNISAq23R44FCNC-gcQfTKbzh-UCB5lEHr775J_FOBVqNb6zxmHTmuv74zFdHGcyzmBcDzlLXPiPwn_tSJxrijij1Al789pK8gjXrQ27I61aeKsa7J6Ad4qMSTy1q2KafxSddA8BQdoRaRNAwisc5rHBX31dH-ygbCAYnXBF3Vum_DkxHJEGe-nmSfnmV-EkEZNWpk-V4x-yvyjCVg0jhfcdvgei6SwTdWmJaeWOwZs-x4Jphe6N1-lGPZEYs9Uf7bMZx_xOsXkb6YigAGW4DZEC2_HwEabyckrgkCYihRFCvjGNtZ2TlSs-gt4lkvagWtsemcTo2C3j_mBuaZ1LfcjaWgW8_U3WGmjI5uSA7hG2uD
        - kind: previous
          row_index: 6
          has_previous: true
          token: BDk2W-3AhQhy1uua9GSqwS9SnDNGlaxV-q3E0f1OrUggAXxMl4rOhr7r7WZmFfaLkgGAk6uhrMLzjxiplKrON51TeFZyF439wvpR0s8pYQuwTuusesaUHKMtSdIibn9bn7IKQIrsrLICXmVCqQ_qLtKwJkTtFH3lEJapuJGbz0Apdq6B32ugboaz5M2BnL62p2rNFkg9_HKeQjNzMwgFH1yEXUeQ9kaf-dRiUemW8tbs
        - kind: next
          row_index: 22
          has_previous: true
          token: BDk2GijKubmT2wVRO84V-G2h09yqz5xbvs51pr7dudhBW2Wy--eGHj3snL-hXAF2ePFKrY3G7f10cP-hc2b3r8EdZtyArCXb4IcYvSH4ZOnlTUHGewKToYk6b1PdhpFFWZGh8XpaX35bwP5MQLgIuH_oOzXp-dqWkf-yQoATgBwKz8wZSon6D42VXbIjh2AVVYXZu3-jYGBTVaFeRNCEYNmX2Y9q64-Xe3_-Sms3k_sW9Umzy7W4JrAVGd9T4RqACyZxz20GO227
        - kind: start_time bookmark
          row_index: 27
          has_previous: true
          token: BDk2NcjJhdYq-_5NUB3E7-Y_W4g4XEPK91niAFfq-dql_IkPeM3O55exc0DSWcLDfZHHlBHeyGeBf4MZhVEqysH1SWl4HuZ0JHvBGN3LyGDY6DtzxHTqKWqmv4aq8zcdrpOvPopJ_9WSaE6cUYe5PWVeuR5OB0fG5cfzs3x_CCUxZ8YqLBWAmE6x3j87MN0M2O1nQ_vm79OtpDYKebLdILTqDzPPbFqDsOQuoULT9BD491rkO-ZiwhzYcdc1psln-nHi0np8DDLKXhhU6VRqr6tCZFGCGvhv_AjixdQuIFiQkBScxF_DyMjorrCQQRgPx9u1nJkY9LpnXVZyEA
        - kind: start_time previous
          row_index: 23
          has_previous: true
          token: BDk2mb-_acSQkZ1pLAIzidVr5FIMaqfBODeuakoqej0nXWx7UQs9I9Em5xwi1KBVAZQtdA6Qnf_qqI5J3JHy1gw7PZjzx9XnNMuEYKjakk39ptNfDCMkZvcDgvxt9_oZVUGA-N8MQpOceTXS2tXx-dt0TlJvtk8-_c7_oiyuzNL18gUa6LqsiNhvTmXI4sXbGmObIewbak6ho-k9gOl-KzlsqRHjKRHDxUAAcJHWqvOcGyY
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2DrIDwaAA5fa-mGAMpqQmsRZasWhXdi_z7K4mzPLbzUtHm6qMPS6BFlviqYWpLCEWk7mA5m3ghqLxJejIpqn9Zk1rqLNoaN9OG_QLX0L2IypsyzWjtyBuo21QSytWqE87rJUE5dGuvmBCTVDMR5kPqb2p_etvvZjmMUTtEzQFfrkTGSsXHOhJ05GvHkD48oDCshDQ6y0JF_xDn9dFo-AcylT-wNnKzpypCAF48NyHYTzC2ZeEoBWKOt2_e5NkGcIooMk6KQ
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BDk21W_dS_-Qj3LM9OMb-0MqugCnA4dCaImscNUVXozpdE66bJPMerHwspzgML5AhaCsLmauT7it9VN-S1kguSYOG2h_XpBHFMNXpQYMKwqi5Q80nqfqnCg2ZEv9HGNV_c_ueJHp6keJdokqC0SxSaS8qu5J4sBcG5res_W8S9wnjKG9gswjRTQdn7jBBZonzAdYWSRPgR_cNhnGgtQZzQWeb6QsUUyPyxYK6KmKHRsLCN3fyhvfP4c5wZRsjKwWSihE0FGiNL7WM5xTJrivZFpYh2crWzIBQkm_ScLUWxT7iRtQfhJ0DMvDygfeyXZHwPH1uIVVnjbtoiHjQUGciyaMQLd3TYAKiBo3NdRUXN6lN7_9cR-xw-K2QMQVsFEn901yziOZ7ZKIxt5FG0DYUfYB4CYoDvvm-KvM77MWSypnDIlASnM
        - kind: previous
          row_index: 6
          has_previous: true
          token: BDk2cxUHyZvKvOUrAnOkb98ch4wEO6r5WIAxMx6x-xH5xFVGohI7PU4YF0oT-muGyZMrzsee8f3PbeW_U6I91yopHDr6OcfwTRPK_x2AEYJNsYwucyaXE1ueuYxVSCvzYqYLFlRh55kWyxDrhLVtaL2edGGZgmi13Zrdsz3W4UZQJ0GgmUiHHUyO3GxhsrVFsY9XkAHhI3XhNJSL65UEyWZYB4dfQyh_erV1LSaClrM_XoAb
        - kind: next
          row_index: 22
          has_previous: true
          token: BDk2TIBFrefhZojQK7ygxod8k25193_z9eyNjszDZRlgpoDgJ42CBiKPXoqVy12YZA_sDDGGJExnpWxRmWpvJemNaK85lX31McYMOAYUArCjbS6P4B5vIRkz3KDvDwxUlGtoGAgrtEJHH6iBsIA-ImRrSCaWoiMQ4Chi8fVNcTVAMlBr2Z7-Yza1XCcdzK1M3wxcONz0z103BWWG88RlPUSJo7iI0QNgsAfFFmjbX-ZfleGAg14yHRnPrapQ7KebT9Zk9WJiTJtA
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BDk2wUVMIj2Qjm5cpR-0gMbMQl5Dl0a4E3dhaN8Y51gcTnMyWGbuWbBfXCrC-f57voL5I00OVfc-X1Yf8cFKuQ_CEs7YCvCjYmq3BsRXhH5bizhPQl9WVmM2sypJ2TEmxu4lKbdktp3sTtIk2eoAVEkbKaY5q6F1Y8hV6fKjmfSJUv73zJ93_yHRlo571Jv2WqXP1RDcppcw9R5IYuy2u6hGGZ7an1Qp-TBmsnIHDKvLp1w_fpbJHclxVY6roUtz-26J8P-QdurfSt5Av9tSnR6EPwn6XihkhMjcEIjfUfClEdEAkNe0WrUzA2bk0iPEcKglj5pMCDawXIirluVt1vojiV9f5A2PpXv_zpzb7X5TB-kT1117j3aKSp2upwppE_N3zG9HEiDHpgrDiP9qqskxHJxMeF_wTg
        - kind: start_time previous
          row_index: 0
          token: BDk2Nt1Kvmw_gKEZzvnrvf0B38jAjZjTclDA7s_y1zWgiTOiSw-NK2fgGbiu1XD0V_TXy86co2tePnyvZWLPV-IVl9py6KbncX1QHAx5ySfUfc5fA32sRanD1Huf08pPHxQLng2YqnB-vHn0pAsKqvQsVTSt4H1Jv37-q1ul_wSNSNUWuuBgTTSIE63GInzQTixjHMHOSc-szNYQ0-aR6kBxo_LTFGl2nOhQPFXeTTWj5X-W8L4
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2JpxHWImEH4_dFOw-P3n9PU7EIjpMjLwcFQvvxVfS6Kx2QRNA_EuyWsYFWVAkjAcxGH8ZnGufu4QEvAxAHF0NidTVSnebEIA5_BSLQQ_uYbHfeWK_08UuZb1-SpwODu1q8Y39lJmQ2M6FlmlLaqx9e3iSvAqz
        - kind: bookmark
          row_index: 53
          has_previous: true
          token: BDk2MbpD-Uhgbg0CsYMcuagvsS9XyHpcP2iGdLveVmL2yW5jh_z7CvH164xzKkmTrBuMDUgnIyfKcv2qxW_CU0UzoyTOHZo563uFrCbr7gaXUD4zIakePA9yhAsdnYhFBJf04lAblO4kE18nhuJROYs1uxVow_27UUlqdR0gJYMp3iDMRSZsvaUN75uCHt8uITag2cUUn6aXrZLkR9T0yIf4YiOctajsrlvU6y8HYsm14y4yIzEGDXhGyg
        - kind: previous
          row_index: 49
          has_previous: true
          token: BDk2d6eDwMXSuzNxX_tuSf6YjxuCOjHQS34bdEiq44daCrVqyhxYTns8U_oJltkyJLUy7YI7DcPjh4xVw_NusPYEKWT62qs8Lh1dtnqGEQUF-OUyG-EJp4pcgSc--XoUOjatUIO0qtYdQ5_nstc9NusBzCwOFQ
        - kind: next
          row_index: 110
          has_previous: true
          token: BDk28do0wB1kBmiQQwSKLODZbJF4HLvAydnWitC7zOASU8fnKC1-4Ph5ygX5isqu8iBgTZeNWD2T2147vPvU8VkLIZCllihkKOzPU1_wq-9JRU9EsADZGuFcbST8kP7o_gkZC7bc31up7eIlvsh8hxhJF-wD7sTtnA
        - kind: start_time bookmark
          row_index: 127
          has_previous: true
          token: BDk2dovvm0CMJkSza7D6UNjh4tdLVt9SGN1OEmBpD3r7TlhFeZUuz_93Im_GMNTK9FQHKtovzo1GKFNHFQ0MUvjZrUx8Zgi2OD7aP7iH6WhsVQEElmmHLJ_PaeqfLfCxjmumMYHwlCNW8xhc0F7dt4aCa-LWZtJ4YnV9SUyU0wJsGEzbx9OqwVFyMTE4KDU7PDGxjag6jn32f7PZfq-sYA_StKlV2ewfJO_jCQfQk-Hz8kQBXdvdcBKpdEW3NQ
        - kind: start_time previous
          row_index: 123
          has_previous: true
          token: BDk29R2TKN1CioAp0ulDVQd9jEInZrTF5SYPDvYgVXWnPzJcE8fD4RhEBl_71o8TlQBvD7IVurHD86upG3njYOj0YxYK0iDMgfHOl1ct1qXMfLBGKB0OeJJC6XJfrCurRvEw31W7erkUouIVYZXWRnwxU4g48VDe
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkD5bb8KclRnVgqDhU3HRfXGGbXA3MsgxChSM3SWfJn14H3WfNHojG7-my2LGDVI5Jk4rHCg_Gg5L5YTQPBJByKiwpyHQGE0HbTWrlsL_4fcoYHpj95Bnpe-VakzQygKlN8aIqWfgKp80-W1OHfegKHZPmZ8JxfRtg6Utja6hSFU9VfN0j1vCWMJd9OlUNw6QCWumxcQYXkMZHBqrSSvXnN-_XxcXypkSESpHkKLZqyK8lbGn7OqSTfMIsyYj2oMdQi7sKsmQJFNMAWmUAArzG16LV6RrLO0TmiH826-YA7OOebw-PQnXpXNo5fIIupxRMSk_OlX-S3tMLDNYnBNVhtvCHANcKYwL38Y59yg9w-tGi_Uf8SJJ7k7gubj5XYTQv1OOpLQHNtdx5mcou1sI1g3lqkTG0vOoQgwILk6GQPcctFoQISgf1bRB8zILB2oHKNPCZwi9RHDtl_xzV3QuqEjMjonQzgjexuBOrndSDErX5N0K52F-G2j5NQYbtUjERGfWmST8yJGC285d0DQ2ocwO7cH1xzgmbNex6nIfOPcKbyEBsvlhRh3f7RxbuZJmPkth3qtOfyA_145roKTKYmTO_L8Hm9mw78yz8BllPLtVCALk7Q_rq0OLlLaqYc-1SbVvCNnZaunv3mh2SRep8CB_Itrlu6_zoWUiItTeF1H9Vo8M2msH79SKX6bpOqH3oOBJOCkjYpjGcLeb2BzD4aILlQfHsbENq42-iWwC3LDygFU6ABR6xLVKqKHXqse53sqJ7zgqQamN1OyjzjEIiirF8ZzBmedW4pZzN6TjP2-bhOKWAkkPweo9b48ZxBYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BDk2xT9ZUXGrFPEprbPSbM69xb4yd6SNSJRb9RXH-36ulj36zc1w3B7AHTJrYvITqZurwSkk074jsbVGq5JKDF6ia4Dj4VxhfJGyIcxUPwIGj7bYx6XnhQ8GvL2-c_bJbrhLl0vgXO7zUuFsqHxtCwJ_dv1pQcDdpDc9wuSleGf17kT-5zYq-VXz-c1y8am2O81G9iKzCccXzf1En7XAJD2JE8A
        - kind: bookmark
          row_index: 182
          token: BDk2F3xCKy3pwBHOnGmxjMkGK_jXJIUaCHzAMDd9hM13b-Kg5gfrTQjsYmODnMAvkxV-Bz_9ZJg_YPHiwhcuFd0h1IV3d7zqdf1gUnESXsyH_Uarqws3wC_1Sn_eEsou_mjH_qLaRGcwQem3APNJJHg7ZKQsrdhdppLtZJG-9sLe1H8iKHf7UN-MBf-unu-__yKkTT5OWb6A8utqhhrDJnWOyCdt_BO06VNTexb-224hyk6GxPHyEZPRqLkRMyYVJ33zzBeGFlLzaLkCqLw8tPJN-05ZmWEgrRyTLuWH8iui1UiRu4dGPf2uAVwA
        - kind: next
          row_index: 380
          token: BDk2HXK5p24shtAzB1YoCwZVOJKqQf8Y_3Hv6mhi_DSOVVygOO4cfN8gfEc1st2X194wWCFgZ0LtUFDiWLjbHH5-cRQ6ItkzmDK2HJO6e8o3OI17UeUvkdnIV3SY2gqmaUoTqW2UmYEHa9KM9gdDkjd8wIqYhlHLibMZL1DCsVEYoHYNgFgIMhRJqm18KOhag1Na6gPCqhMkMJHtbnFFIlE6EMNvKpE57bgDhhZsGA
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: BDk23myuL08182Q_c7HLl_IsGBAu3qXy8EKcl5bHPINb2TX2EzR_yVh2GHdorUp0oCMw7-jZmmg9qizvHADK6Ui7cMuGmaott3I-h5IK6x3vg_K556UD538n1nHnJDmCel0oW89Ok8NMm7goHQbxCE13YYI1IB-yojMRq_YpKRtQEClvbILbtuUcMxinBpcBH3_ZvA0XEUH2kM-KFC6skLi3bp01wnVo26FA7hZ15KNCbjCuPUc
        - kind: bookmark
          row_index: 182
          token: BDk2TdViCRtj0yMcr4AKy7ltOaFxDisphZ5L_izvjyB1LFq-F1tO-XCpOuPW5sy18KqwVDo-12-Mh-592Bhc_fSA1QL6rFa_wsyghp2Y-Vj-VM571O8B2rj206aCPYxrXBIgirbLht0ejdoO730YH13o6OpwO8OVdbMq1jnKTiYx90siSYtv-d_hi-is2t1Z4psgHl1iRrk6h7NdInHSR-wIjiWgGV_LyS6hp3-Sjn5nLOMZ4wlr-GwCTVbs13Y5lMijjvmGnioA2frFCOvpcW3nqXawaV1lT--ptOyCgNqD1li0Uvm1fpHCxvDtCXUDO8Bx1TZg6KzoGEC7oR4QqwNbbnowsdioICwnWSNQht_YBG1nxM1-CVlr5vsMrQ_d6aFMdkjeijug5tQm4Wru
        - kind: next
          row_index: 380
          token: BDk2-c0xTdaBCfZgTaDseULYPw3SSCp_XXrIFdrrm0KCtjQpgMPjNdJCJ0KQ8h7kxs84FWuYXrdmkDA0tbLv8Yn32z5HgldKJH5JoE2Ye-C3-uoR5GbGmHnSV2NEmZ3dEbxC7fSoJKc6gr8_Ll9YgUZE4XhXX9MOLevMvo403-i8sJEybcRK2fbszTEMOszZ3DT3iCZwoYYzOVr5iQQIxjeFhCg_hq83Bx8t2Y3Cclmzz5JqnlZQNEy7qEZrwWMO
        - kind: start_time bookmark
          row_index: 426
          has_previous: true
          token: BDk2gkJi65mjpvO_vJ15hQ4HGPExp9OjxlqjuY6f1BfcKTPuRLMSxWPiOKB8_alWPuEJM_vQDoPEdup5C16AiOMJXPI_VRw1lG7CSwkn5HpJnmOe3KCNp7mk2PFUxMoaBL-ziMTl1L4tFvgr_O9TZ3CB8oa70hxzRjo5UJ-Sz3rXOD-KJyeKwjgDX0-blnl_NGbHCWUwtTTDGI75iOmZSOLnHsSzBbj7mpvZtUtnCf5GvZElrmFMM3og3AAKAYTpXo5O0f9PayW8OtrfUur7BW0h98mS1_Eksq2s4-Ckh4Y2zJ9DEajBhJr2KtbxgfrqYgz2VnCv_wfJC2Rp9ZHavAevy1zAb_QZQ8Yr-vN62nPM5A
        - kind: start_time previous
          row_index: 422
          token: BDk2bTDbgMffpgSxQzLs-cgFZPVuEsiE-MpmGMmeP2Cc8EDWZf4yAi8hAwWQsP2-UvaX_e3otoeDXK_ACpKu5OYX8fHH_qNY9i3CPV0671m4oqS1EP2elve6w_aqKLrCvrskjbUOCqaKLCsFzfYXpkM8dJZEf4D-G2Kn5yR4maBTtQKqUEI9W71E6_oHqpaV4yuUTo_zmjquLPy5BS10sZFjxDXB6DAwoyCWzo5uELUwnQ
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2jZ_6GMNzdE1N-SOioiE6iFz8rzKDomfmq_3oreCiSHvHPhFjA5mF3HsgN8y8NwHJSy4mlulm0370X2ya1cohZn2IG1A-c7NLSHepXzuE8O4E4eu36ybkpgJ9LX4FgSiD0Ag3oNEGAW6g6G7XxbPS1zMPxaHuRzQK7H-yB9PsrNg1xmqudOK5F2TlspjdYEogAfxDs9WrroZqGpNnWj-dJu9FIHfgVbsIUyv4D-bd1MA
        - kind: bookmark
          row_index: 182
          token: BDk2IN6XsLiOGKkNlujntzCYR-hLyr0NbG7EUC8zsIJnQdbvq4RC65fsJ3hyrR0I9RceGmhgxFyWDk30wg63M0Sb-pGQ13UuMD5DQ2Ws8GUMjxIAekhYJoeoJjxj1TJt8H5gPjdIzpoW1eUO-ZWBY1VGddZq5l0dv-JYuFGEZKsxNpdyTAPOOD_vcUSi-Mmi5vC6woLZmTnbQq0-RHFlLU9lCDvdBSZ0qSYm0zm-1f7cN4D7c6XVZdOTejCPKGztZYdmm0kfyX6AZK-k7uU0MW-uAvH6rUHPcVHPFzRQMMFqYD7i1bW2UhCp-xmNYhH-qUb6F9w-3MASLKLXYNE_GzyFESuxdQzaeg9aaik5bmne92gxJFA9mxFJSHXifk6jR1poWDY_Hx0Bir_OO9qDCg
        - kind: next
          row_index: 380
          token: BDk2c9wiS2NRV3YPiwyfSnv_w-mKpyhdengeHhHhNMyrEjemUIMfLq7VZWZJJq5DoGI7e81CRik0KpPds0ietXvMj6ONDrapNR8ItcMzIJPavfMJOBpTYSU1msB8OGmK55zj07BlYtLAWxOZOdTw8RvkkCFDAmKSKuXpAayrqww4KspyB-oSHRfn5vGKZRzIbb7Ty03BEj2eCsUAabjmyEty6KAFQrpeHTJ3tfCDzd3cqUQNdK-_t-rTdlrybfud9VQShg
        - kind: start_time bookmark
          row_index: 30
          token: BDk21fs3Fody5oSM-U-2Bl9Kl0905vbAsT9nk9ttrhKxobimr3JXP6cDbCFiZ5SLKFqdb-f6YF3bXC67fO0um2chJTpt_L3yBal0E7zC5SweBuGE16e0ltuNAJVmC7iQcFeKCNflA7jRb8jHViB-RUJk1-Z5vRE5Axt67GlMQqKbbmLk48FRdbeFEmGft115ZLv7LqxFddXp82AZVHPvYhXXb95Fwjloq6Y1yhYuc6t3cj8WfLZQrkFHS3UaaQLvixQ0AV-O53Tx4GLvfvVWjojdyxRkrtGvdrBI_-LSLHst2o2KPAfHA3FUGfIVy-OTQQhZBEkdX-j5BXVol4vv8ynuq0Kyv2AX__j__ZjpSKjExHAh4d2UymUM7kY
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2CKMkUmYvRfv0xch2-tboJMI1ytB77lZ4DPgAYwghUcfJ2wFIR6R36EXjqJhubsIzG53E58RSv0EvfuCkR3rKi8ROw3yFjbEfTWf9j0wlqS1Tr3hi856T7ytkXKvo1SUDu4UL3QNh-L6bYjOOGP9vEt423sTK0ZVa
        - kind: bookmark
          row_index: 52
          has_previous: true
          token: BDk2Dri3yBHangssEPC2rC0UGmV1GLYwjhC-LJtgydteI9P6rms7sBsobnlaVgLrJPwcGoQj6NeZsd2BprkOCMhA8YWBEJCKn_vWRddt3ak1Ae7RQo0z1AE7Vo52kc4wGDKsKL0HQ0tnmHvDBbWVJZWZBhX2BHyzh4dcE1Nq9-GXunZnmu_JaEOyNvh_fIFRd8iVjIsmoXq64Ch70YbZ7WGTHqVkpv_McKflWSr1segslwwKecYMSoioJwwEkOM
        - kind: previous
          row_index: 48
          has_previous: true
          token: BDk2Sjg_ufu0cs5LAuiF1rWICzgqqAjTGdYk0PuRyJ164O852QmM_7-zzy1JAyQGHjg4UJi02nLVSVLsezON4LamajxLc80nYPl4yprLrTha-Z3S5olgaubUwmeL6Z2iAX31NGv7P4rL4QOZLg9iA8D6NnE6
        - kind: next
          row_index: 110
          has_previous: true
          token: BDk2ZYZi-q29IRUsPDRiOeT55rNpC0ARshVUDxKV1CvXtEW6Bst4gJYIy9gL7ovl_VhdQsGkSQWp7dP_oZ9eJDuMjQ7Dwi3VFlrkenV-hYC-0WBn95gcr68pPZv4H4IBDRB6j09kCS7zSMqI0mg-llUpX5ph5CqO5Q
        - kind: start_time bookmark
          row_index: 9
          has_previous: true
          token: BDk2812O0V1P5UZSpNk8WuD59IvGHX5CSE-5kAFfXmfNkyG2JXYMnOsW1UEer6lf2-9el15HRv8C55PC1HgkB2y75DTbVCCJNaWwGzyI-fjW3FimQmRz8zmO3y05bhOKYxEXRk5q0CCjDg7hD55C_5BHezO4lTPrYMJxse0lhAkt3AKieaGxBBQhHqI6Q0ILt4CU-NOhR2VLsS6W-z8XGWX2WwmQJPyVUBiwB9PNAhZ25QfOqUyHQtzSjH0mTg
        - kind: start_time previous
          row_index: 5
          has_previous: true
          token: BDk23jISaQ0OrlnedQSl3XjPF2rPU6HC-LedT9CBLBekAXsyDmnVFtu8OwjsGaoCKZ6lJqcYYWJVqKFTlUH3jC_p7e_bHskCguOrHvY5pB_UKhsCrE4hVyjT-wAZUGsGqSKgQa5lZ5qnmVDJu8wmBCwU0J80Sg
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwOZgXTylEO4GPznqv3xsf1POvbHY3GWS_YkH-AY6rKtkgNtyPMTjGi9bDZBnfY3O4ChlSYxMfxruchrKQUVDbXmPcjr2bfa3YizV8_2ZzmJq5BZcSKwNwRfmo0dZ9IS7j0Irra2EFdCFR2IKIGH30675rXD5VpoQ4K8akUfC4RrinpaIlqxd--Ju1ROCGEBmLBvjdIWHowiE6S0v4ahule82VVXGnGCxaQ4TIPgz9-PtuUwJfI5jM_miYJpSI7v6yHeZQDNlDPzyxmauU_34TNVe1SxtNmjVEf-j5YyZDu9z3Oj56PQ8UXGV4nhgrJ7kD7bcVLOQ0F8HjS0ycKn_hnqg8LZNOV2arNQeW6YXY9UMV6nqhOMl8jcrNPwyMvDXY9U4fm5NxVxx8_8DyWdVFOVtN1bZqchOKGfZyEEjepyHGO83j5NyW7Pg2fYTlVvjXYux1eiUtkXgHxwEN5VPjkyVQH1n4ELChzTWCxv0KeLu59mq7th-gFYioUI25wzCCiI1MLn7OmE4aENGaIrU-CVmEjNH-6dyH01hIf0OOHSX1mu0TKgVrHDrQfiVE9uCCkqNaFfXA4tgHrnEsMIHLxhDIEIlqXXczkvxmsNIYIgvPZg2qjGGj5CjjxV2Zn3z5pWdWQN4pb3VktH4yEhR0o92gYmOF3FNAn5eL9tHcgvQXNjo_b9uammnZYqv9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: BDk2SSe1xn0svvhzYBOaq68S-yB-zbzxA4qBUXUO-0X1BcB_VKvPOeBEdc7dMPP5dQd6gq4dRA9oCDr-Vn0We5zi9xf0zy9Q7VesF_NkUsCzaSFJa-YDKONWNVVgDpQlrc1Pu8kp0kzLnzQPabTUJ0Y4w-7z5JgPSH2gmkgWH5lqGwsaVE0STIJp0SWhr5o6pgx0NnFbyUJ5c4DvhCIPEhzcVaBo8k58C80zhuJTV_E6wK8
        - kind: bookmark
          row_index: 148
          token: BDk2oCfe2PdlHBomB6n4X9Jr1_WRRHL2yGfxlDbt3E25p89C5l0hcFvXTLB1NmGFn2r_tVccoj9_u932t5sJhfBUtRYnZPm3_R9_7F8cvM0xbhvQGlZ2-80YTVRmA9DA5tAyuptE6KKg3rFDa_bozd2GV_ckmOBL3K-oNjkDupuoYCMIsMF3U2LT4r7P8a_-xqDr_em--dCYYB2plDUDjrr5zpwoIcRVg-JOBl-D4FOhcs5vIhvB2h5AanI73zWc7vxg73k5a7GFEYfxrDe2dp4QMjAg1aek3uqFVHvyEfkXWz64KmzwLk54DRu40pa6g3lVkYsXZ2g9G4iNEPiLFjloH4foNA
        - kind: next
          row_index: 308
          token: BDk2fnXD57t5xOKWlK8fCe6ITJjISj-Akg7jZgZdiMcYETLyiLtKPmGylJhF86Y7nOxO2x2xbKWt3Rle8NfOV_dKqLlne4H6fhE2dvbUDOkTEi6s7wo7YuDzFrRWpl67SmDeNJLPghs1MO8ax2gZa0qtxbgSqSebxwu989lM4cLJh7k5P1C4qY3EaexUb0_0jievFI9H9Qy7OPMpFY6Vb76VDXp3iq1IN6qACtbFvLwM8mzteA
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2dWMrzuE9Q-lT0GmCOypFBSOTjs__1xW3Qgzawl0BMjexu1W5sAJCyUo37CzhlWoacdXa3bqzkEL0Eq5-2JQPDos3maToB7P-tu3scyrL2HoCNaaG7Ie8kQBep3qUxVgEccbp6c_9peKMrklhv7zRHEwIhpN548IxCWZy1-CRWzMFAUmHgD52pHroXovWROc4wJPRJZjup6bgVYcG27tW2nEYzU6A6zg5MQri5o05VApN2hCkE6dPo3BJaSXMIxzWUdg
        - kind: bookmark
          row_index: 148
          token: BDk2XYEorkTcFaYhu2_piY2W5YkwK_CU02F8skmhJajOc1iCq1a3uT5hIOa9CPZv71RssVSkpf3UQaLMcd2Vc_pylxxIRt8HEsoQW2FoqO6plyinijBbH8wzyXkKqMkkmGmr3l5uuhwSVl3mpRVKRs-C4jtf8h-RM4f_lQoiAy5WDKWhscrezY9Vem9hFvgfk9AyJxFuM1y74wdcKvSkFuy60v0N3ysdh4FSs9EeRfRSnqbxMPqwO-pEaM5ygj2MV5RQeSfFspHiLHCCIxqchMqMIN5-MJJzMyRkw6Tnk5-5ygglJt48LcITts4owTj2R82nYkflwA62Vp5mxphlmLK1xElVE0C4AihybiAlJR73liS9FTpMojc4YF7zm0D4mcBRNXl5w6LGZYroc7odnb-uKN9AAf_B9SgUwWxVlO0VZw
        - kind: next
          row_index: 308
          token: BDk2aY_OYER1c7I3BZH6BZIfegCZybgQQWH7oyDcp_LcKMMtHT-ds9BJ1dSWrXKnq6ZiPuyu5V_2hzIWF3HT275pTS8Apu480rKfMoO8g1EeHrxl7fbCuzOfHE7eoZQ2JyJZWILsVlCdHxBNlDqXk8M6PSIn3KB5SHculsZUe-qlsBxmVrQag42_i_fmH5w3OpJ29WNU3pq9iXilN7WobgeVGKWukvfY25Vv_Ssi0SlVDP18aCIQfEnY-U0B5I9BACV0ODGuRy6Vzn7K
        - kind: start_time bookmark
          row_index: 359
          has_previous: true
          token: BDk218KHfifMSEnINJVyt7DE_0kxUWH2eQvnlR6R-wh985638UnnPhnjlW9D8MY60S9DuwKyPlijJ5zYWT0LOlvvD1qixUBUgAG3nNOGILK6aw-7nvaBsL343pT6ayplqxZE9-2ab-ezaGehIXA73PsA_xnTDdL4djLGJZdAOhFSmEB_jSac95BDNsuvyKFf_cL2SDgH_MMC6SDwNQVLJ_Afy-MWxzcqyxBZepihk8vKYq06vnZ4sa7fvkmJB6vyLsyVkb9LmvmFtKRq0EtYIr0-OYlEF5A4W5_Yecu9HcQ3lPkNnZhpXrrPcxEKiyWvpX4EqLDuuxnyMtqiJojanCZQz_sPIgvAqNOM7fXAtqbI7TVntQusqOuQfZMkV5gBU8LQH0bamoRtECmV_sFj0kf0dEAAQDpjBLePm_sEQNtzvdIFmBRMC1IBVA
        - kind: start_time previous
          row_index: 355
          has_previous: true
          token: BDk2A_GzfYgUVXG9iaqYUCzIApjrQ8Pbz_9Mh-p1N1homiih0A_EjXgLT7-10B4Y2bWntC4aNBhaS0jiHzy8mBoKwhSsj38T-oeL9ZyPaUbE3OtKua4eHpkqQKv2z4L4yWhbsUT5_o_KlBsGzgNERRw43Da0s6QFpD5fDj9XLuJjwbhccNuSAGEPYeyFBoYabM4gZBSVPybKuZ3Qa_IUT1KmpzDF3v2ro0iEMorPpcOYD3_3YTTuamcz643-
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2xZoFZKurA3mb5iXBh7MQSieU2XciF3lcWVHFpxpqAN2xktOoj7iKHCsmnW0LnMk5LrgehS-gtBNaulo2_-3j5RzkuftYa1CPRBhRtWc9iuaEGQ-AKCkZtYaypF8B6K74akGMpi5va4vI8o_PMpm6GTxe2alnAAd7GlnEboPyV6qvCUooHSmyGxQ2BhqKBjuX-jVvtQaNx-HP6S4fPADsfS_zXA738lBdIWEn_B_sroYitynxsYW2oppNI3Qxvexrdoh0rClaPOs
        - kind: bookmark
          row_index: 148
          token: BDk26bRSp9WRwPT7V3bVLxf_Ha-uT5YOSmRj6Nd0ZRxBk4oD8tYotvc9UUpmuNBGheSvzxXRt-p3V1HPq2mN3KsL-tenIaGqUaOXFHWLwP2avef-ofU3o2aD7Pu7BZff-TnnpA4-j1DER-D52SZgKIz5vyEMvQV5qv9JxTJEoytAiNRndgcCHk2jbQKbOG5-lVJ5dwGk0GU8Qdi74TqI9TPPAPV9RDeWk5oqd11S8e4pRpE4P83Y7hp2VBhzI9D38adB1DBecn5VOAoAFHOAmweBPbyVNGH1-3YPi9o0aNfBSeFoUeYq5o3RaENY2zxgRD6AXaosET_UQBPNacvK2J8BLxXC-XZpVzOuRP0RVUg0y6PcM0kd607m6oVVK9PuTDJRXYdzo-ueS-xn3npunpofi0w0fP3LXWDzOjw7C8w
        - kind: next
          row_index: 308
          token: BDk2ls_fqWK5nM-ql_pDrQ5SSjrSj8Dn2s6y895Yb6QvIQKUwICGWR_z7khKzVwdJnML__m5NQgwDovjoriI2GmhYSPFfX1a0yExUqOuou0kJZG0-hMeKUqeXzAqtKVHJkKeDfmCFt85rplQ2wyEv-KTWyrNr3SZgt__jehk3jBRtCB8HYuhQjWNcIH4eYUiG9UncJ4lgJRgJrCZee9He4GicXzWyjA9UNuGMaDdqcc8gGBhFTC0z27QePNEIWqLJlL_D42qVTlwY4km
        - kind: start_time bookmark
          row_index: 11
          has_previous: true
          token: BDk2GVqwFikUiXisjLbfkVoISG5AmiwB54wLbpTSheEgJ0fM1hdHYvoDSsyfGagpQMiK4jyGDcAwEQDGs-Vld5dWCUjNOp5jGOAz1Qn10PNdEdy4i0TnBgHAy-bh_r2Bw351uF-R57vk78P-9uPiy3kttgS9AW8rY0I6QPYGwm6azGOAcEnf9x9SFvTXhdb68UJ8k2MxrQHovpiG7by1Ge4E5eaVR0ElGFO4m2ma1htcBO4wgOgw76SXTVZiSDFakaUO_2_AhcZqB0qpPfFloCbV4FeUgTSL9rniM1Cl3lUWfhi8DnLS8S26KF_nt-n0WmjdwZLVFBJVrc-kwWBGXX6DJtlexWt6aDRnzAUcXxROEyo92hEP71WcSqBIbRUA_WvQeQBnv5Ah4oTgqYxGKOiim6s
        - kind: start_time previous
          row_index: 7
          has_previous: true
          token: BDk2d0_j3Mg8l_aNkipULJu4WOdYV0x8tw1hEdkFSN1vTMy3XisKGJj8bMmtgKaYn1vXOTy3NRFG7nf83FuuExMPDjLdbg3MwY2hDvoiIShD9lQEA0Mvz7pR7l5QW90IHkH-KcoZJe1FT9xFOAawnr_sIhFV0PJ8ws2DlkmslYd-0jYuv9dnK7SFCWm4-Qqrmko-pvmyJBiQ1VqlOXWuM0Lmj7YqT7n-Eb1b9nGqkFWeswjBorFyo3-ZKg
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: BDk27-Yv_Oe5OBy0j0rH5PnzqjHXG46IbKfw3Dw0wlfPeh9yc-3MCOj8PJnFOyKbVbWyjxdklC1_ZaaKWBnzGf5e-ZNfCEabWQLc8cyS1VPQeWVKqyP6MkQWmTyB3H0c8q0WafT0eLTc8-PGAXlQN2E2
        - kind: bookmark
          row_index: 2
          token: BDk2rS5tMKlsXvp7_0cQQw70eDvgNHddzghpvYrOfvpFJ-b0uZ7G783vnDHJarjlYzf8OWzVpOZ4tgJzSk7dJjI-u6BwPTA8NjrJoPKNFfXeTdRVL815gfc0u-imhIpNIRQVmfkaqEYCyGHTHH67kQqXJQWfSqJkoULnloO2BimaDzxej6OKh_56mMyNeMMm7x7XZAb376IFJFjZ_CdfCTzuUaRrVX2LuQ79AJEjn0_zJA
        - kind: next
          row_index: 5
          token: BDk2Tvzz4gbztiSB0ONu2PUrIVUWhfmucn6dK9dVjzSdeiSSfh5mY4YsOnEHbXWa6q7R7IxtWRUiCXyvv-r5NIS-hluQ1-D0Ul9GxOT-2Az5fAsqZmAzzW7b3mx3grDqCtC707N3Grm48j6z30al
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7h1lhtjmjIe-F03y-OtY8zhmheMA
      tokens:
        - kind: next
          row_index: 4
          token: BDk28onGE4-0WNn_2M6h6dObzkq-KReLWBiOGXnBZP_CF2xP35LkfbYhJHNhZWCAexuoKmL6-SPCJvQbzDCV3zuWsOGb2oEjqhlEMnKv5lrzg5vfL0kGWDrlq_P5PqaUTqiMg8k-jw5m1g1IY-LwbhYoib53K6lx9mqtRH9F40bAL_7AZvjbU-LbaemVBJmDeMWbO91KacqezaGgjT2y-HbxocMYdQspM2lQbXBlgM6r0broSeAsSDE
        - kind: bookmark
          row_index: 5
          token: BDk2Y3YA_NrS6JSIXEFFnYrB0sgdKun0qI7JTDMBVyPptln8gjXOaPz9v7Xv-0wI4D157XLsVbSdlyrBeArpg5CEdt1FSC5fkEPgdXAzyVlllNHoPNFUo6zgjD8ymc-aVipiJrMYS-c__zAPy5roKG281UntbYCK1OGSSd6utP8JtheHR__TrCkf5ARGoCfkM51xPORFnjx5cXQTfYB6fYbpiNV3rIMGypgShcmr0rNhTq4LkCOfyZ6M_1p925-2XjVgGzdLTvUvQ4IuJs0-pWTRsoKk4cjId1kNY1TO5YEXnqMLeT8fBjiV58UCw7ysNvpCdIpY4GsHa8oBr7vsWab85OZiZLL54H_JWSU-tg
        - kind: next
          row_index: 11
          token: BDk2sSjUHO_hDfY_5HAZEd09-V01LYZu6sG8ZoCChQj_11stsxPIOd9XkEvXhFmdrqxPKVb9dlhrdAT5jnIWZiYABv9sdx10WPnQ0x-8eebFOMcho1ryv24U4VkeKng9hEhxqZ-ITZrwiv61oaTAC85e8hLZ0hrVAerz9CIZCdLDcOxHULYk-bwglH3fCzMpNIAAE9c165gmpYxv6bfR63FyEuxJHQW6tKZAOI5enQuX_wrS
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: BDk2SFYNH0ULihrMITQQTFgEmsZbmL3Y_iG7hILTiv9y8Pshkig11t4xzwXVTQTSBMgOO-p3bBVYGoAY47S_sfWa1_JkdFbKmNt7kwrl724Nh3YQMjfbdO52ilIWbQkOI8iw9LuL6OZpkjZjZAfeXw_TiQ4hnSvnpl_CyzOATUUqAjZ7BNhD0fxehgV-prrV_lGUP1452deVAOawG_axcWvFVXJ19cPXiI5ad-1JCYhY2fWfr8oUxyht07RWy3MPYHY62kh5Qb-WFA
        - kind: bookmark
          row_index: 5
          token: BDk2lOugLVGMVIi9IW1hegZyuHfUiZeP9Xm7FsjIFrIB6WdI_8uft--kK6f_eA4U6r-u-iojBpyixmD5P7oUSklQM4i9X5cozKj4KIy5Or7SH1HTNWd3KHryPKxh3XodRi5z7zjJHLCJSvnNvkQJFLRus9t5-iK3A5zIc8oZ6ea5gSzY0nfvA1JQtAzKh-eFRu_k7eqlfTWtxeOS6EW6VWE4pBnQdTMRPt__3-Uil4ocf28Jmio4dM7GLLaWk0MkRQ33xPgLNzYoStbIZ1l4RXz5uo-tpgg6J1oOv5FywIDrw1sYt1LPPkhqAfpq_e-q_74FsnANkTP7tgGiuTK6JbJLTWsVLnhhiLBoX15SQbMvUUXcixBeZxVuw2uHGSGZTrJIOeMrUG9r3IjP0Ke9MeYlbHb50OXQpnEgNEPJ9WdVU-bUN69GDg
        - kind: next
          row_index: 11
          token: BDk2qkF3qnr8Ty7hBZPYhSSf-caSUAIrBBniPt0q7RJxlEiVwmR5k7xCWaAgfSCiy0Xh7MAapvG53iN66ui690UdryVZ0X5bbQS14ONc5L9Egyu6lSshR6YAkFxqhTxSD5-yBoAqe0ATZbjzbLu00bJjRTWJxtu0fK3HeAj4weNeGA0XjeP01rJ0Wzb9Sb2F39p4yPkLbC6_1SyG-Z0_dyAmuzwbY1GLOyj3g4t1hITVYcQG-AgRoR-ZockcHUpCSTwFSQn8d66rw5JHxNw
        - kind: start_time bookmark
          row_index: 13
          has_previous: true
          token: BDk2d2WQFKHVfWf4RQuEQI1vXtkaw1eUtjPJgWqJxuoFlG5C1Wv9ZysTTpMgsZvoYk5bmjToG_FWTOGb5xvTejMWArbASvozfYO5D7NDqMqmr0PnJH7Y8FeLemZ45cx4D29Hwvxluv1M6vU0a4kJjrpGryjf3L-g-YOzqRZ2vn7JQjE9CiLS38hvNpHg0Z6FCMi7Z9RPHX9SWzkQzPfqherafIknTVayx_XWp75B-ZxL_zMPo_zIm08VR-Tm77CaZfphvP75BUUSskT49_h2sfaLV14FFPzUaiGxrBEmW-dsMz4D55COd28ujholhtSjpOEwrEJW8Tlq2_Q-VaNNbNFwZxF47L5h0n1yjUIgz1E5cNilaqz0VXRxna0htjhURVw3PDCbXa_3LXY
        - kind: start_time previous
          row_index: 9
          has_previous: true
          token: BDk2S2KqwSfuSxO6Sjd8V2eBJ6Spqv-OoTNx4asjvHI_6UeTKKpqRR2o6dbhyiyx39oJjI0eoAsAWfhvd37t1coE3NEfSmwMz7yEpCHLcqd5jYIzx7NWG5W1HCt-TC0PIov73lZfneRe1oVbIH43VqLWFyY4Ht4mTkymITk9wZ4eWF8gb9j9g870mHOo6BNwKoD331y6gy6ORnoHzq2Qs6QCt0ysxHyGWPAaUvnogN0PZ3-s4j307fIE
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2h4hHWcrEYVEl27DYyYxC_52Ks66pm8LyPSTP0LKd1XXEFUo0SkiopzLdrALJySMkD8FzXaBqDYFFJsAUNIDx97CfUxgabYnlNEHc3a1guWfVmclgG9p5gWVLBawHjDGKlmjbZtXiw2yntkQvcdbSgZZudPR6A75CfA6J6qDkqNZU1yu1iyNcJ1apOk724BEAxcheNUuSI3CrX77lsoI2Qvmmrtc66f_kphYC1FBrBI02GgAP9Gc4rBFRN58aLLg6iS59bZ2-L8-q
        - kind: bookmark
          row_index: 5
          token: BDk20F-GiEkUtF_UgQcDSrG1z6-JD5CJj62lSbW97NXwiVByzML21U8OSvxuIKva-aj1jG_wt90s2yG-zAYiK0m-kM0HoGp-N6KAw8XQX5GkZ3j8R1VhOJCRju4GFv_basdVbKUTw05XZOanYXM6-lxs9PKe7398yV5x5Gu4WT9zW2ko9S7ja9OEhaNDZ47HLaQxmYya3BS3aJLDVVvOsOLX7cHQpR1D2sOwiuJ2QjNNjGiY6SBSXQxlpV9_e7m3lzTVHfaXIL-uwE4Ws6fAm-pHKQADtO9doc7JP5dqJBOnqZIoFqHs0aVBgW5_5ym6VLN1NzEZ_Lu4i7WzoSZ2vaAI4pBJW58lka3JY9-5tZtkWQSNwCXP7CqJpcdUJ_nPCN4XYZ_-FEbtJrihkesnJanq6OsZUdixtBnGYw
        - kind: next
          row_index: 11
          token: BDk2AvJve8QN2lQph6wH6yOcL1Cqg9DzjiFPESdfUMgZAgpc7yC3uXm4Ht_H0cTO5q7w6988pgeOdhtmao4hpRI27ytjF8CGlG_d6NAoFzzzrhmKHLsW5CvhBLnrzVx5QIGajRKsgI59-4nufejvQ-x0UMiH5G3xWoAeIkYsMe09pQpK9q5rmqGLUdTkA-F6tXRsfcM8O5sY2DJEPkQ62U7ymNkXEK27YXykZdXjCOx9OACkwnk
        - kind: start_time bookmark
          row_index: 1
          has_previous: true
          token: BDk2HHfOTk_eyAMiEAiFLDqdebkapwoW10yk7Vuox-1ToE84gtm4x839j1zQ0X32Hhw3O3Mv4-CZ8aip_2GVgdB5hrlgFbpxKO9cTBtRL6BxKg4pn3BcBCQqTMA4-PCrX5wa9jSlSxgY882vauecUacVUlolGgLMWt05eNrKAUfnS5Z6DXxmrnVeD1jBjGXWa_QbRa2IV5sP5lFrADAIZhfOi9_ptY3v7DJJkg9VoqHb3YwG95EXqV1SyPF8PWxJNFqETSsSqX7mWTygm7WQNfOIVkc8Sm57E2Y4HKWZGE5tWG1ruDBtxlxZv65XjbvQNl9kSUASUWV54YAyNBQL2B2DtC0sF4xOSMa0I_8DOVnKzw2dx20d390PrzroHzwTmCMROaI-mHS5wYogF18FFOuaVBp09FfObEpX91MV
        - kind: start_time previous
          row_index: 0
          token: BDk2LSJ9Qde0IVnT5czMxnqzI4qrc_BeLw8ykz5IJrKQyNjzwVtR56xd1IKYVI_eAhc-Xx4CEULRF5qblsEdznjgNwAkFT-SqktHM0dpbDYT0_r_sPifcENRcWi7NM6sjATE6OB0X_lQ1lu3XGJeZKMAmr22-dGeX4SBrsG78GkPmDCk2NbfSPMIsXPslFGZZnG5AqbfafJJ3MdfPLN4BIQ1zFhJ1YbqU-ivFodwB9SNzbS3XFA_c3njRQ
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2g4zukVjuYpirRIOiVHqwAFi_DrHV0fpJOQnUXYcvpZWk8Ll6HEwKhig38WQgHpRN595HmPJjzbWlQdsBz0i8anyx6H70eZA9HANQIdpuPfz0QYWHjhx6cYr2kuW-bY1Ll2hfsLuDfzQhZeT01w5dtz82bv1HscqdLK-J2TDk
        - kind: bookmark
          row_index: 64
          has_previous: true
          token: BDk2AcsdX7x13OvPR_fhxKq0y9V6c7qAF4MiI6qFnv0fRDIOOfUrF8HNFJkw5kEcFRpwYUxlw70XQwnBHGbgTsIAgZ8NpPqmw2p8HL3kaSJrZh4u1Z3yaANvWZUXWsgezSJ2XrA9RgSJ8C4cr2MdHfBwSuVJI1faMiU-j3SUBFOFG-dLIGkqfUIDTTaDGbIlJNRH4tf17nZKsvSwW9rXka7-OgNhu_fTe6wus5wxNSbM4yU6CrcjqxOlpbA6e24
        - kind: previous
          row_index: 60
          has_previous: true
          token: BDk2Zkifrrcya3kLOsoFgdDnj_iz4whPrdyDLb3qZAOb8VmTK57SCsrnHs4g4YgXgVdwyRkqXysIb_SDzKlccoCEKr7TVSIDKyvoV54DyxZoZf8LaBy-EwkgSJNg78W1ByhWRFVPGsdfRwaeoZt1fDwX67eJvwz8
        - kind: next
          row_index: 134
          has_previous: true
          token: BDk2k9EVWM8LDUyqsoLfFk81vX5_unx3_qDxkgLe2-iHZS1Nu0KK8dayvYuAOuZn_7pEvARBiRPVa52IVxn1-erLF9g6jZ1QvL0-nVs07rCOdxu2rOeq7GgaxEdzlMJ_KNKb0uCuW3X8FtFMR23h3ymRGGAgAmtCT9rQAg
        - kind: start_time bookmark
          row_index: 46
          has_previous: true
          token: BDk2PHfMbCNrS_hrvIIj4_A3BNj523NEN3Bl8X6IE9oYZ29imF4rXJFyGIeOXBOSbtxwNLvIKUV195q1YZp6c9MtqqfIJthZakn8YbtkQNMB2GQC3DSXNaxmMp3z69BTSnY9z_bBfD77lDkQVVN1Do0onufhj-hoRUiUqqw4_cOAnNZZf9IAW0OHRC-9A-s1tf3V0OEIXqUVHAUxwY6RuHtkK1SiQyPkLYtiheiWqsiplUJSiM0L2uIRONC79jaOPg
        - kind: start_time previous
          row_index: 42
          has_previous: true
          token: BDk2gaMk6nRMnnPq4befh8Ns1gmzuCkDJeSKgEHBmmGsxCDFfsha5yRG90PQ1JpW3WKi80QLFguR_iWiGPxFzg3CGkwGriJ0KKSP5kdDdg9O3jKPipfEH8LvP2C6s2UPbUH5_TDvZxIV1HybzjXV6i-Id_efOpwG1l0
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnz3cUXJ4sXqfyJm0tzOZCcWACewoQDj3Pu6Nb5-6FSCXGoD6j7W3xXKmdcc7TcScwYqAF_0JwZlc81cjnCG7kJB_SoJtCkPPQuXJQm1OSwB0QXPele2GyC4N_Z5a85ayJxtff32Qblfy17xzJk4YhIpKVJ2HnJchSATFcHSdXlVAlZ1zUVgumRIqxxRbMcPw1vuZxgecwaLryBmX8Bxh9IQrR5_gGUU2KvwiVHm6Y4ISxH7HfmTR6ABLwmGC3EbNGhBDYIsWlECU0nPcgDAnnuHyIjsuaAPbhRnS-zI0RuBM-mU-ADuWR530ia6k1MVag2ybiekx90p_9k5X9qypxZEFHpcs3WYn7Dj1x-7Iy5eVnwUcNwFSkltBiDa4GOyRj6pbL_A33zXgoN3i97U_EkTxCoid4aTNwFfJxzENuFlO--DdZMR3Kpi-7RiDEwsCgoHUZqRHYQTVyaJR7MVVSqAIptFYndlccp3HCPlfkJ89e30DJFtfB9UTIn9b7eHCXu0pQj5jLAALlLZenI16p2JYYO8S3uil4pjnCMV3BFAMJZWJ_Idv746W2CiwZ_-5lFdenJRqoK7TNRjsYtO5rOhaWLx9X5NdS2mGO9oGJ947UzpTwFItKlhW9yb3pewN78qyTSeJxvi2hzZ8PQxtPsw7d3EQrkckx-IoqKOECmS8r8Bh1z4EIhF7ewC3FCwDX9fX4mD5TcWyIxAj_gqD7mBAPDvZKPRXm3xL1KdKGFmLgibO-BplH3cNt34zIM3PZ7Blx1SiB_xSwzXTfzXzHwgNu4Cu-8wrbU5t3EgsA7oNpgznzinlRUog37fO0QNXmEhG--kZB4o2T0K9xCNQSsXbhk8ee7yqqGKIapk64wuypQfVKw3MqY2MB2uv3u_RzdZgeJQlHoFNZHOtewcxHgL_RLH1H76kxY27oL_4njaYLoKLrcGF0fzmC8ycM1V66iSdvfq4FG0UlVOswIU8cS0ImGBMNCo0xb8NRCEosq6FGdrtK0ccvX2oYxXhSf_kxieLvMkNKbs1
      tokens:
        - kind: next
          row_index: 4
          token: BDk27NMYSLBv4cgtCPfgImx4D61tUGvqNVhft_85kgtlMpGoc1iKHvqJmmDayGLV4WXCHCby6bUyd6kF-vJsqsqoX_QUJNcg0SP6tCLz-6fjxG-pEdqseZNLRfuYkanCCgL4DX14VPiKKfToVV8J794RHmIBApbFb3sdLuXgNpLYTra4w92jVKZ-gc4jmDduYw7OOVmTdl_tPKLXlI1_zyRP5eZXzoJAyPPAOJo8K3j9h95wdbUbyvU
        - kind: bookmark
          row_index: 210
          token: BDk2ADu4ij3B54AiJFAlXZWSm4vGS8xDQOZx-GazvGOi-F21XBfN0TAwtq8OE-TnE1OePh_KBgSx1AOdDnDiR0hOPo1mwFFX9zPlV0LJSKRczpzaTxO8Z0MfpM-ubF6XTGEYFqo9fJl2I7Y7BacGPd6GepeeC_J_gik7sSYZjogfp2BMhzI0UsNc4pF3mTJwMrck4zjVs2VzApzr-7YCpHMwX_8psvqAqN9kXvomUJao8mb6iqQEnGYern705v1xk7R-Z4NBswRWEUPGEJfi83sEh4oB6wj1DtOpkvAID44qu4HOZW2_VO9aFq6mdBe5I0RC0_lx4-RQwrezvYJUdX3-j8kT7XxEr9yuNs5z7ufjmT8wuNLzuQxQrXqj2jqMyF5HCffjYvifE-c-Y7Vu5PbDsmGAHuDv1FmDjNYWdOQ
        - kind: next
          row_index: 439
          token: BDk2Tf2-_cgYbhUii3LZV5aNiDmf1TFSTOdWv3CfojnNqrJxBG3xhDHAxbweRDDHPUiL-X_rFENDQIAgU4x9yfEvIuWZsDdJxxd6-Z8iCsutXXPhggj6whPKIvPlTnaODlSDmaOnwO4oPBWMy--yDXk_ZRi6olp6Co8nB7qsMVA2oeelHTmGQnbXCKGfrDvOEiedfCccaFnTe5RNppo0N6YN1auOZ4Namxr6u6tuv3o0QTJAxMltROpxWFZApfQs0AranizI5MPzh1Gnjh3kU9bHhf1R34TGVTWBuw--3zAHD6u4Rn-F8S4M3kwC3kPoIEVYX5McNw
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2wbv5rbtHq1VWnnaq2blxBwMhky_Mw20ydyWjlan1heyaEN86ghAUr_3kFu5lUjx6H35HqtXx3sarCNhEnuqQaehDYHdSVmDnX9-vdAwqlgQiWnLY5-vubqWnNGj0TW2KfXavr-ytBduAGBazgZaoR5cdtf52fbT3perumk5ZdX7e0hy3LkOeO0WYrWNRV-WifosXrZGFK2hn3QgLlw5ATCryhDBmpZ18b43_EYvXbHFTjWa61UQJTVgzerQO
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BDk2o0Ch8DjWWj6mlVaZFLhjZqHaN-DEozTTrnIfWtq0o6teuNPe3dB3ahpnUjW4zn-KVAkgcHcbGsta3L32UfA44UrmhsBFbtPsGZHsJW-frHvLR_oLL8qZ9Wg8tX9kgGJMrYnWQS2_e4GhI6Mknu43-kBywDvxgpm4roKdTJ_lXq4bmdvvDg2rYBwd_zAE7IUMjkhZm-FdzFqPb-4MfcrUTcJ_Eo7gKary8jaemI3L54ICNNFZb3SKsD5ddobZ1hbRTSGP0CvBMZL97uoFAmN0MnZwCBfq65Wd-ODldvyPz0Pt_SAH9F2Af_rRQJ936yV09hAA18MHPBAtAoQMxHrOC1EG0Cs0jpAMFv-Yc4ebE_tSqm_YG6K2p0kfIvPKeGRZHuKTR48-fOD4eRtVDQ
        - kind: previous
          row_index: 206
          has_previous: true
          token: BDk2QbFVXytNoQdeT5xXCVNbsrjNCoUtYYS8aVWVBNv6GXbAkw4KWlVZa2kzCKenTDdI5oSSASkaoT9JRBDtFBU10tFvyTBAa-NvBwP99P94JemutDcmGC5da61W86pPVtKibW5E7CWgcrW1AEQbolOKUF8Mq42E0Ek1CR-xfVtKmC0PbOQIzzt3zyevmmbOsosOosXYm7koETZcllDZKE0TQe9GoyMerI1qdbdXc_ZXxkGDbQtEVw
        - kind: next
          row_index: 439
          has_previous: true
          token: BDk2t_d4SzEthS-H8yXGIyP_5ZHq2vinD49xBKz4RaLWFWlyxObfOOcU3nR_HnMbrFMg7L2uvX91JvCGK-RA_hBQ3ZXBcZKBqtf_If796I1_zD_YSHD6Gl3d5PFM0aMe0Q9ZyEr9jw2uzqavbyWhtpGrZtdx2ezAVxeuyhVoQSavubC-SVme8HmEtwLW1yEUXR64YJ434qMAbVFGFkpNuPS6H2WaiXZADfmNkq4z4KO-tUyQhYlsVJ82-bZLmTX_cguk2CY95eV_E9KtK8DTXm1LbxXxqPJS8zihAeNR9RTcgHVD4RIj2jIkTKVwKazttmDOcXdr658W3-eeDLg
        - kind: start_time bookmark
          row_index: 354
          has_previous: true
          token: BDk2GuFMf4VwoKJoMh3DoFhB06UlXMALKi9cVc7d8X-iWhXj_lNovu4bUXFIsnNkxqdZICvJeoUg032zbZ88Ey5Ph7snz_YmtY1dWtGXiqpcVz8DI1a1Oxi51zE_2kKGCEb9Ry3HE_dypTXQthfB88jG_BAXdTHFWcZDl82B_ZGBEBuHkqVwb7G4NB9pqupDwvH2f3il09xDxZnYIMSfg8gauIckNH43LuWSrRUZn9go7Z1Xpi2tnB--3fbugasKHjmrfvH3JV6OVdAq2LtFYIVTyTLnC3cBPThIYMdt1OrZKmVhN_AQEqFj8LyiMsZZrqBB57EuxcenpvqDHBsFTyyijfDGNX1qGzfEcpvWGHBdYYnqZ8qHU-8zAAS6NKMht_COjQ-O
        - kind: start_time previous
          row_index: 350
          has_previous: true
          token: BDk2yuJKMU6aVomCkfTLrPQWvNNQ_9HCyaxg0iZZo5Ycz44VySyw9cYEboXEgtmmlHOtWqQxRSsE8y3M7e7veUcCcFAkeKfAp4sGPXmJO9IHCT1cXN0Wj0EBNZ-dp6joIzFLZtg4cjS7xU1gHCXdGVk837I0wzfq-ivaZIoyrkOnoIB03PJ9M74tOL0DtU-j2YLMKiWjMICmVQ2-8iQz9LJnvzLoivcwbICj1OlCv25PjHwMMkdKkH_3
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2VpskbsrzWI329xG31WVql0en2ZV9-BbElC2lEGhBa0a_iKlUvhUgmW1RhZ5q8NQ67zOOSDEP35IsAHtdx_KLK8blnAeEu59NW8YeOOxY2ETvQATEBeNYJrI-OSS1VyozC75fERp7vRNwZK-hZa0zT4DpTBLMRlsLwyg1Tt1nJoahBlij9l1KEG_J903V89osQ-_dQbAGoVbMwWA1YLIFBksUMUI7jgRiVAtzjbI-04h88XvqWlMJorSn
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BDk2KGfGaTxh3CGu3zQlZpnjSA9ImfTXo1HanvJdXHg8kGe_oRb5nz32tZYaz5gpvO2dqh-ODQtr-b47lAh--IU1YRG-JnA-EAGBW9vwtdQWim44i_lpIB6I-_WRMUSl1WY5J_SahvK2MIYLUVgdidC_tFbF4f7XKNMUl7tamoZKdGVO2WlLWcQK74xtH-3Jaj7UXsGIfbWtl1mDXcFtQvDXTbf1Snd4Jv9QHIgDhlYLFE00z9Urk15Jgc0Gr9pGcL6WpDFbnH1L5p1eIM4XXyI7H55i7z18VHkdHhgXZ-fOfKSkfEoRHiq9R6gGt2dFi92EKM4OEUqJJLhmYOg-IRvrZhJQ3b33oNETQaNAb9lGXcEFf-EmtpQMLZHhnzR-4p1mQZGzUYQoAX3XnU-ylhNxpfPuCsY3ujayN1hQzdIEH0axydc
        - kind: previous
          row_index: 206
          has_previous: true
          token: BDk2BlRPv_T6L-ta1b41aSG3K5u_G5_n28qVf4LUXnkBS7hPjZrLv-tgyPgEwlZcKnEXwm5jpaz7DbMue4aaLjlTas9ud_05Twwmss12ako8nnEkldMF7X-1Q27YUQK3xvEAWVRgrt1SJhKW8nmrgY4_xmfZm0S5GgmkJfxdIy68CIvq7n2YxPzjuTIg-i41HZuJpPhgPqgkRjvjNAZgO4tZB_Pb370nF-Y0AnsmyBw_yulwK2JuiA
        - kind: next
          row_index: 439
          has_previous: true
          token: BDk2lERteZ1sbSI8yCsZGk8NdiWjzfvPLGdmDPcLzwgwbihHEHB3AVCEaUiN0KSv9kQQB46nhqBHEhZLOaB9B8ehaTYj4D6OnPu_eh3En8f3Dz9JxM98bQhDzj0E32JSteodEiED3b-eLBWQjf0Uk4_IKD_iPxiJSwZVCRzrKId6qSVikJJ0td7or2_Ch5tTzTsS-h2_PnFkpKe-NTyljXE_0aVOPEUJbR5nRAD8mMnBf4FDh7vx
        - kind: start_time bookmark
          row_index: 173
          has_previous: true
          token: BDk2dig-TQXzCzCloCKSmCokiv4qXmP3O3oElhBGVgv85qCdbyH8EMOohX3r7bD9OHkBNaXh_r1GZWNdQ8rU0ReU9jUqTzq5HE5KGsEeioha8iOIeeBTHpQleK9pNEsAfmqh6Z7-21AbFuEYC5G6BV-GsjeBwEGw1_LAYKTyrummC2E2TWZsHRMao6w2IT-OKQ5ypOVkuXFLQqymWL56TAki-Z8wBIGgDlHhXWM6XCr3XL_wbhH9kaSsyPkE2jJBuFk8gvHnoGLWMJne0r_5MMWCw03duBvoYvsWhBvvSDT_hQaPCA-VlV76vzsgw2ERbkw_-K4BENlZnoXPv0GKlzpIQnZP7vh7NULdalAOL6Bi549LOyoRuvx4k9bTMDgvy3Akrjd7Qg
        - kind: start_time previous
          row_index: 169
          has_previous: true
          token: BDk2IhhYPkVI8nangcuqnSHqOQUlplA_T4ObUQbKWF-xW5sHRb5FH0QOFGb0EmcAj7n_d6O59j3GSDx1AUWqzLHCAmONlmeB6RO-ZUaxs6PkuzKFl2flHRKBRYaeZVqMcaButoh8UJbCXp_wabfswvXp16rNci1iYAEh8Y6a43JX1_MLRz46dMzqgaifrwTOLR92XcdZf2Jchmb-egpp4ATmcHQIQFmjledNDxYRyDeFzEjQZlIB9A
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: BDk2TJk-yoCErOIHG8He4cHbiy41BtczsKWK1en3D-mTczIfZrwsikfZOBFanf_DSNtszNlp4BwYEyJE_A5Tojaak0Z6eBzP9RKhh-hT-F_yvgSvR9em1yaySIYPnNqd33t8h16I-Up_Jg
        - kind: bookmark
          row_index: 56
          token: BDk2Uo41BL3u1RBu-4pXf6gPYhaUrxnnHli1Z_IO8UbnQLdWEFcttHl_WuoSL3zhYSHb08BQ0KE060xjNyzU0BO6c8Stg5ZzgzUKCJ6PwRwslS0yRtgUYZndXIsaSwR_6stQ0GbP-s4xK2MK3i4E1OohxUmma3tShJWIzCKfMP2ZyDPeCVvjH6FDmsCfT0hXPCOQeKU2JxnkuncHReiw2tlKBSWU
        - kind: next
          row_index: 118
          token: BDk21doIZh4tsSKMvHg49hCAvAUyq2kAheSaG9LCXKwcaolp9kBhGhqw7t5ZH7XcTGYNuUa6mk-LaxdOWCe4U1EdL47_3-gPfaD27NIFjin-XR3U9e_FD_iTlUNQzWl_1yaViz-x4L6CV3GRekV19zpKWBhFFZFluFxAI8rgHwJ91kVSMw93i591j2AcZkbjnVyl73RPyksrb05nkdd-Wv_N
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0zVxEgmTLFvgvshbXKfXwa-CzYhHR5wkdFSixy3WPGo3gj7OcobLe3rAA776fagZbQutdJkThCzKpKWnYOaUqJDjd1V_ffmMPu5mswL2RnJV6tRwaffcc4NAcwY-hVJH_nPj-jRMWblBJ2t4khi33iB8o9quzqCUcl7WORycAdQPO4hvWUAs0w44iI9DaQbfSno8VCY3W5lQreGfXhlwifO-nvcp735brTPEVIyWc77Izn_nIgECXgHvn_oJL1SgwKAjTsUDJ7EzzE9GAfO6gwCBEhuEJYoV4spJcauh7_73fyEmu5-6BXW_Ia2YFctexBAQ46YDkiivB1-205MrbIaBE3HhJwiNj0D381Bhi5e8TYJuMAeb83VhZh70-hJD_x-9beH5sd9jiNM0rR0xxdBiXOSQkRs_iqD-Az9DljMY-fU-WqaqrE9veIp3ytAKiTJYPWstsPpJZ4ZOJaN8WxcB-pl2a2h7-eHTY4zGI913cfvvZBKRXKMIn7mm3J7gvbm4JwzcFfDGhbjr8eV9mDbxLbRmJ3DWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVEaVTC1viVhsaiRiB4WjiKwX2iJY_3d6oH9mNZHgev5sdYSUrc-HYZAk0GBJ9G28b7vFCzqh5QMbLvs-QxwnfeQmUcsOIRCSK_cwWlLDiMcAQkNnDErW5_ztkLjwsK4c1B5J5bezhFrLLpgQjF94FOF_XpUAf4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: BDk2IAchT--b6NhWexWdC4TeSdwqqX_YRM2ULSD2dHL-SOrexAH_fqnmaXLTS0kBqt_4eZoDY27D9fOIc-88qG8BGapnta2FHgEtS7O2usQStaKX6wjsl1emVrem69bnX1b8q1ZrrncJnQGkCV5o0iwfyBC1lGkWuDQva6f8hYmMdKSBun7QqiMJ67cR0ntoAh--H4vis2tJyQ-WuZc90OClJMxl_8oMFCbAYgMAKUpcBGKEOfcNgyh7WlV9TpLKVeODrQ8
        - kind: bookmark
          row_index: 150
          token: BDk2U7a6lFe8Plz8onLETJCAugCoZnDQz65tR6z_e5yrK_EdFwxqRoHfPxQlneTLf4vGt_WwzgKGsEGY4T9jFUYueFSMukB8w218FLNEuKPIuveckqyRltREAbh02EC6Tubsh6ztIteXQPnDq3jqstsM0dP_rskX0XgmvYf3-bbQTE2y3XATM9cnqmM4tjwDyIJF6fmMZkzXvX-PrSWKFqeodC2qvc9fN7ZEuCw49ets4-B0Rppe3ZZF-KpsgDsjmom-f8m2Yju45c6fKbzFKa7uw6FpjpoOT89Uic40_vhW4U4BGaJ0YgvY_BMkt7pxa9e26eFbJirQqkaZJb7dBFkfz-uuGS921Q
        - kind: next
          row_index: 313
          token: BDk26VcWchSdV7_9aTEh8MQhouzGvbK38_jc0f_Ng9H2nPjAeEVKmbOkaVrvWc-i0L_WfwOE2vMEOl5KHLrBzvXDeNv5sX_7k3M6QDcSymy1YFsuwrOKe5oiTQiy1tk9TAYAvykLf9XGukjTdHKngLjIZ8a-BERZBvdpkGGV12DKSBgzpSEoHK2COxpR4s8kP2zPbtq8oAQm1KPUbLBuD9o7472AUbAKZEfMT6gbDVpU2IAQfmj_QLcOgbjJXTde1yEhw8oDGfjDWzlbkPyrotV5uD50bSKj90xyxOE9DNxLuotksqL3m8zr0tFj3r7U1j5O1-YYrB_zo9otFPUYWkEvL8k
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2TK5mfUKf3aTeHE415JW4r1V4G5Gvb-UXQWceifkZns_1cptxXk2OPU56yJHx1-CT31z92MoqIFMQVIkUM6AIFXTwYrHb9nklwOdeo2X-sZpiGOLIwLRxffISWcgaWErMTUSk7L_oveTu7k9jKj1eZaYEzJ4hsMTldRm4s2cZNjsZd5ZSFCjAyGJhFTd_A9fwLRiIHFUYNDcs02EAaeT7Nkby_CgLPv_SJCXgtpyq4Ew3HipwORZcXHORzR-tzN6_ciXtwWpDyYzyZw
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BDk2yFkEW6oPyKIMJFBzTj40znlyJ9ObLaZw51dy35KnnlTqw-6A9R1Fs7n_Nmwmnjiki_Oxh0vRzlGvAbwzYZxAVoQbp03otWfHhyDv5CWeHs7BTsx-Usd5jgs57WiFP26EcTV1lTLKeYpst-VI5C3zWRJCXkta07DmzZ_V__ngzjBEreXeDO6qKSvNzzoQPYeKsNRvYBuz8ky6QcscV9fVwyrsSzZPSxIRDVlpWgF0CoRQWKUQtIwS6d4a19hLmkwsRFe3wttf1dpYI9O309MJx4hOPOYnH6vzjHyEVayul7Clkfth0xhB6QqFov_HiUVUb9A2sTvhicqo0IDRmcJuOZaEjw2ZDythbbNdOMxKmQa0X0xT3BZ0PaWYAqCy4GiB53hDruIIn7IBQJDIH1V3R0HM
        - kind: previous
          row_index: 146
          has_previous: true
          token: BDk2lplqpFkMTX2WvGizJ6T5WUFA6gdhml6-wZBKTz196kV6fUZ_JKFJQ-30tt13IC48EtZLEz-nk8gWB_evrGxgOy4dAspMXdfNWF66XZ5i0Q0MzZ_O26wp9GQ_0L8jKdu0gBuFAd_3yL9LA24NwSCPb7u_0JHX6Li02gx4VPBy0yAGp1U18KCeiL9g4ESgpBEw6CvpQkIK6rzf1KFB4yWwBDrqmSv9ds_Y_T49U5R2yRm8mnsqz5Q8xOI9Df3wyAsj2g
        - kind: next
          row_index: 313
          has_previous: true
          token: BDk2xm1xEcmqGprfKyLLLYTu93Cbo1NrcWSJ07HjwX4UCB5NhFOJRqLuY9GS32eQ1a18LLbrG8uQ8mm3nYVjV62BcHF1WSZKA6YmTqDa_K6hg-ztTFeEInJJkoW6VG-SLFpYY5sZpxgBkUuTsinqe1G2yrEGXr47vDg8zXsYlR67sUnbZjwITjnERNaTjn-qfp1P3g6UQoClsyGmyeGEkFhtXRtRVaQ6C2KBYPgahLC2GVkyCOZxGYaT-6BuIcNSi6ZzRktFHRem2eOkNTVYQxitarayKbyb-5pR3i_W1FoQAI3iXN91NkItLdtX4bmRVODbol3dGtI
        - kind: start_time bookmark
          row_index: 253
          has_previous: true
          token: BDk2VWCYNvfCuWop3S3MY2esC6ET8zFwXGsJ0diJL96nrzKzre03MTuXIPK5rj9Ufk4sG9ibVFjIefvyT65cv8y4Nk-xHFnNakw2HW3mpOkSLel6ElYgF8vrU1qmaRkIRVVtvw7O9KXDbbm2Drsgn9iRq6yEz625MSIpwDAygmcDxscNQ2fHhGj3i_-0DTfJRRG4mFiWANNNUe8VjpQpfBP---_jBCsj6jnE3G9efy2oVBbCB1chzwgO14AA9sJJDk7JstvwyZhTPrkXbHhkW4dLxkYMVvFER-GNt6rXX7AdQQ8-IVNv0axc7LmbV-DDD55nAKinZvrt0cA7zfm6sA8sHhc-1k6DwkELejVzIOGQwH74TV2QN2LMRRaxtA23zxHpliiHt0sx0Q92T6_LpmVIL7TQqLE
        - kind: start_time previous
          row_index: 249
          has_previous: true
          token: BDk2YLWvJlhIYlGU1-nJfQXKOSl-ShqX3974Mb6Bd05dbbOGOcjzZZtqMxOblkp7F1w3u9uugbiYGa6fadae6m9uRa8UNX0tjiBE1Y8jJNp9TlKK5N36yuLC1wnuvRhgCkHQOLDg2I_gGgfh-8a9L2ReVAnwF1Mg_DGqMhjJFDtyfH5fZZNvXmv4y52XG9YrMygugGwE-f1S9ddiCRWDwWVl8d7DG623CmZCaDsslQRke5Q1xF4H5ToGd2GbDMZgN7nCpeys
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2TWurMpOOmjATtqNy0FU2LczUPAGu-S6w4HP-JOF1OXZkHVD4ZZID5DxDItRxhRC5t64BKIU2q2tX8UFww4SUXtxQGpmZuGm_bmAct5YDV6CvW-WCykB5BWx4by-pdbUWZWVXtYuLtGWyMWOI-hxIRplcBvc6aR0Cv0zknjfhByAzYNVwPa0-rjt-XRoSyw3JWvBMb8SgmJ-Tp9awvjYSQLLYKyMHZHameZhc18Ix8Z1H8n4w1LRUyX3sDqelfshTbv0NKhN6
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BDk2pYqTQW9cX5SBlo3tCtf3Jgs8m1tpBPRwnHfaSFf3iQaxZfSXZ5UqwMWPTma4mrv24DtpiufU9lzqBj_DTc8k7gwWsqP8daCPmDD2Vz7-ctmVLeIOfhpx156QFNV9sR8ZJxpImHA17fmpaMKQklfFjMejyg5EYsFp7cBSAts2X7puAEJ1GnMnwLuBvJff41W787zjjDZYCa2fT39m9em3F97T5Av-61m3Nd4YhFlFaL8FfQdr-Pxus4jyn1eCdzitIfiZ9cHOcF_Jjb4rKzX4yngjwQbH_qmhTr0C8rR_jXRNnR83qSB7aZeFtSYAH23owNNWJ1cgzqlDfl0cC2czM0axHyJvgj85gJgMEzSbWAAqRPIxtYjZpC-B_Q0vf-IIJNUZgsM46qUOoDhxXts5wwcYXfTRhco0M9zK3RHd-pWWTRqZTiat0YiYTH23NVLKctyDUh4RJNusD-ozbnqnKiy7Y_3jvg
        - kind: previous
          row_index: 146
          has_previous: true
          token: BDk2EpqBEQC20IHGpufyuURdhpGavkdTlS0sE-ZnfX-f2u3IStSnDPTtWvxK8kOLKR2gADBWBK_FE_MjwzCg1OqJdwY_tZ1bUUY__6Hcf8A0UoCZxD4ac-FDMYIWWrZEb_VOuRdoZtG5IWfzOzPP1p05-38NSnoYzNbIyyYYT3ChNl6j8fZ5VElBuNv2uRtXZnsdhdVVYLks7wJcsDcYRFwFx41HKzYOzZWOg9TgoyXuRpkssb4tBf6zfU2qtdQVDIENsg
        - kind: next
          row_index: 313
          has_previous: true
          token: BDk2tw5lcHy3i85HmXkjCDNIKkxoyI6af7nj07lvBsBh8M8qmJ0DgBkLi-b_r20l4kmytHmC4NbknbL-BBTn9v7qtEqYW6mEOy768dvHShr-1ST5fOGQT7rvkPhk5rTnvN40fNu4L_W5rITDvKa_RHWWaxp2WXNbcYsmtRpglRNalcz5E665g6xz8yusU7l7GYy4Jpfj_aOSxxzCSNFtJsUixE-OXhL2w576-fKZ20Zq7qvpIHG-3b6STCy38kQOYXqM
        - kind: start_time bookmark
          row_index: 123
          has_previous: true
          token: BDk2XFkHMC9P-JJpalXv-89AgiGk03VOCKYd8qpfThL-GO_R2SG9zr5fxYlkC7xkt7JU51gc4dCxR9XmYtXy65RJeabLzcW9UD-r9ap7VYlbPq21rUHkVI5NUH0UZoUFAnghh7SB4oOkotEnWM7Kt0DXUmRG_pKC3Qk0uADPu3Bt_qtzWH--UFmy0jhLqt4OuBp5W3X38xW8opmR7tkvBW2u2prUgbH8G9lGEjR8GsioKfC1zL90sEdp56GZcxBF7gmDAQL36Z7AoDkjCqv9RLMwOC1X678Qen_6EtckJuYhtmd2kc9ii5rBFOKvFZfU9iA8KaUd4XZqyXXRvYnzutIfCYejpF3T0BKdumRMEumzAefILB8cCotYlDoOifhE7NPHkEXE8Bu5bb5uo4Gbw24e
        - kind: start_time previous
          row_index: 119
          has_previous: true
          token: BDk27KHxZ1x_egq1jdvlU9uhwjxIHcLhCmBOcenSMj-uDzDuNmGD_mxPZhrHpz4FIj4LndRo1530pQf0D6VmITjJtjXlPaZ1ZTryqCU8BowcmIOOGkaDoZXb4InwtTeALTJdOLKm6Iv0OsgfMi7kXx4dRcJI0QKo2At9sxLeZB_lri8FA9MuZ2mEt1G9F_mgUImKCWiTbggNrnUVgQrhmz_csBFNPDmfW9FydjqBD0hBFZsx4B5UUGmA6mY1Syog7FEEvg
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2NkfOsUiWxz-_60tc48vRFiK-JsrsThPBOpkWIxsED4NQuCVSryzGyZQNkOUZv10o38c3cbx6oeGO6l1-BzXaR4cB_7fajiMAMCt6_LkmfECpCK7kQQ_jYljSp5FZVf8abwxw89cpBj9O6p_BT3VYdFVs7uMBYronUTs
        - kind: bookmark
          row_index: 4
          has_previous: true
          token: BDk2DabGJX3wgbGPybYg2QKsV-Ui1wxUUDljOa5MOtXTyj-H54Pa-iAHk9rmjS--xjcTtILX4m6X_7JcDOcEAGjZxo_Y0bwBZ9k8n3GRtdh_bFkBhXaVPkOD5O2mXxcu4OeSPZAoMwIGsUV7Hx844Mgig-LK8Z5IvYjH3Wp_tswV56UH2ByBFXX-UCUocxPiXPhorwdGhLVCkj3twqGiXbFkHnNTzLCUoTACHrajhEXmWUyEH9FH0B6ItWabdi2d-dZJnsJqhiC5a7-yKacqk41fc4SfvdE
        - kind: previous
          row_index: 0
          token: BDk28UyBslAMOvTviqKVDeQMyTRuu5f4ysFr2gpZIlijBfBK9PlPDmtv83e0rSiWhpp9sNzwWqHG4m9MgF6U_wbHMshMksIAHiJIW_HeEosICPVMr0Dn2MzFxS1_544xm8cv66NIqIa1CkSGQf02NUmq4VbcIDYdLZU
        - kind: next
          row_index: 10
          has_previous: true
          token: BDk2VIcOyQ1vAhDRG2NEezjUjOXfwCsK9r6RvPBCly_jwv5YVh_FX8UzIiDqs-2yy9J57uNAqDl5T_vQvmjSeYd40yDgllmKKeW2qgkxWzjEzAiCyHxk5GfRxMRbJWz4MNGy991-8AgXe0DoPgfhVUroxeggiBI0aILSlWw
        - kind: start_time bookmark
          row_index: 12
          has_previous: true
          token: BDk2VeuHB5BBksMCobCuo475RbekTLNGtGDRRsCiGwkY34nvE3911lHoSPs9A70M0j56qTqcDEWOpguhyDcIDuHp1ytkeNFw53m4_wBOF4fK0cbS6rk_8SutwiGsynAa-KNiR5yYMdtM8SNX3nNWLl6Lwmhu94ph8Ti6NFDG4lqLL6A0NtX9JJU_ybz0EsFXTQwmPiODTjUlSeuyRiDSN2ZVRaVnN2xG8UdTeMDD_wLw1w
        - kind: start_time previous
          row_index: 8
          has_previous: true
          token: BDk28OIr5pUadVQCPKNoqHEX8Umxm4QEJNGX5u1O8yU1YkU0bLPjfl_X9POIPIfAYwMnjrkvfttcnOlH7nsUVOd7ZkrBmhnId2UDXMuIPtIXQC7U_A3_GoHBr33nY_AI9pLIItvuG79Lo6ktK8LCzeeb8y-fQYwH1A
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThW22bpUvywCCl0NBMQYWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          token: BDk2YUEyTRklX9YfV5Y5AnhV0_QAo5Mt1qCQYpG3Qx_rEsMV7J4J8jYEUbhMJuq3dYfLeKv5FGyQLmvNoGrpjlRmKyAVIZ8Ucij3NJG9npOWMBD6nXtk1yI9xSacv4ODyVddopNANcyxboXy3irlirmw4koL8V4vhh14-RS6TxkbegRzFRQrB3DdZ_yU9lI66yIeHLsHyugxl2ry8_HLCnFNXeoTeW7Uvwk71qLpPHbTvy-P-YTXsrtfE8D1s9g4SvLJGeX0XP9__g
        - kind: bookmark
          row_index: 7
          token: BDk2JnrR0c117Wh1mKr5oUv8mdu7h3I1qtoEzpsbRGlAKdPd0D8YZwbwMU0RG5RtxocsDU3geLfu_8NVhI6UdBt7AzwqoKcY8-wJHCX9lBAR_OjD94jnNnl54VtMXm2wn-LcITAD2Ve8EGIzU4ZbivjWvBPsFzl2WQgaxjqdiDOiGu9NPqzOMSa0SplNpc6GVvistCjStrKZuGbXU3pI7pV7849MPEC8hAol5RUkgujui-EjWuGHJlpaQF_epZFqW_H09FHaB6YT8tw6NPF5KwWkhtq0m0CowUSKe7iv8lcEmWfIgEOMmYxzIfVkWnGXLAk8Twh1sBUI7OR69lJsG3EHwnYiTfwWvS0qgGx2CQ11S98IxjNzYBmYm7SVguAKyQwTIEBkjjlQzhV2uM9AytOFOWk61B9C
        - kind: next
          row_index: 15
          token: BDk2KbmInBtGZ_4Ieuhs-9rb1XzwiHCoxTFggbyVHzg4_hGQVh9nu2c1E9lnX6GQeN1gpIsYH7NbKzz5EgUQEfLhy18x98FfU12sIi0uhaqf0wtgod5Enhmfr8xP2NFD56T87G75o3TVyqVaeV9M5i-UTirHgmD5Vg6blr36aRSNcJtIFkpY-GwAh_kt8CP_iGFlau2p2HFQXxwbAEKcJ-fw9pl2zEMzbXnPFhL_iGM7g7FXawxbDOtM
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2FQbzHoaTCOrtAhaSviS3FhlWi-4AQi267TcN6P1ciWlWGIIZM2PVmyPZ4srSfy6oxYNVBrekk5oflWrtfyjHBLEioMbvBjkp7W8ei36CJbVtcqljJ8YxqyyxtihH4p2ZQGOR1XgNaKFLScwbXp_dlydHNZwWL-0jDV3Sz9ZExxMEkrxhB__vwwPl40FInq1nZWsI9uGYaf-JmgtU11kKsWk4D5pd46AOnoMJPsSaijX5V6VTtzk4DVsJfw8syRc9pNYh15YAXwuWoPfkOab0sXsk
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BDk2y3SLhX9xqcoTh4PH5cqCEutCQ8wiqkxuaHdPUMej-zchEylt1YlUO7tg_BfHU0ad7Nmr2Kv689nRkzihHs68usxs1pgQWKmRijoWCGFejGdT3xhK1NVytw_V0bnv7DzzXibxzqLeu4b-A8TyArrKqCAy25Eb8su99kcWBDusXPnr0f4iMUSsixhEkvUAruDI9txN4vnD4-9TvZFuVEl8xgyvYw_u5Yd2gBfpL7LRgagxWUqFKnRa7YxP6XhuWqw0zhuE_gekl5IY1AQzI-MQ3G5re4nhDsydpc-NDvkw_KGpsdQxw4MEOllSRLiSHAYpGtW3UBh2dxeDlpEbum4XUfxu6l5_P9546W6_0L-FneUiZMMxkprvSkdLnIjXMuDy71OmOBgm5ZItLrykx8Bkx3hfdlwqz59Mr8ORMonKCt5eilWI
        - kind: previous
          row_index: 3
          has_previous: true
          token: BDk2Aoy6WFFm0055th_JJsTQUWijwaEyCFXABMFMd4uhtnxRolLJ9hYi5Qvwat93iAlTRaZwOorMYt6GwuhIzYkXxMyOi4ZGMlsiA0pk-osw_lFC5AxJn2n-U0l4J7MBSVA4SRGrwCwWj2igkfcEnGrN9GcG4d31cNX3c_g0tjo9VzgbK0NkUfEa_5R6TvGeWQn5gpsB2DpwhhfrGw2EeLCzRHteVV7utUvl0MAO1OIzmqcue-7qSPdC-lzzGcy0ozo
        - kind: next
          row_index: 15
          has_previous: true
          token: BDk2CmO03kvLnKVipd5Tcvk8zABnd_e2eM3nKTRe0MEXmr_HI9q1oxJx5HVtFmoFAuBTe0mdyxgm79H-iHtRS0w0Lb-H0PtymNPRV0TA1zds4pGtkXy0Z-WncNP6Z5WrL7g3zFbTd05hSMpILLRHjis3X5FPFRXj-Q6FRfgMdSWA7lL0sc7BKjpywk6wIqnEbI-pybCRCyty4EhnjV3h8J7xwXLee4_0kV-rQ4segRlnAuXDnvdGP69G955owwWh
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BDk21QgKGkPu4cy5gqtYE6mFwAkZ5ca3QXeow5B1pKFUX0K0WUCZqmo0QvnuQSE5_c0gKz_n39JWAPf5SqQR76JiZfL6HUp-u5cVYgvGFlXMgt4FArDaWWEn2O2evYRC_u_kc9vbbOabYbMS6mIT_6sXzHwatC3p36F9lQOcwR_iz01pZSh9n6UHlsrItopPkXIMnICUeLSdy1CcLPApj7O2Lu-2HCtEVjn0FPPbOU9TATUDB4ZMylaaLTx19hgBrkwN-EcLM1zcWaJB7XICfPNUPUPgu5rVF3kVuw-A7JWorx-S6Wl-313oiSDFjlMYSMe26Ev5PmBH8rhXrPnxPZjkNkVL06l3pWW4AEPXrLt921jbEk11nRl2shCbdg82fXNpwmpu0B5wg6Tf8Av1d5qiwcQzf2QUMDmSmIXzATy2zHXmC_GkYN453RPmbWhVYraxWE5dflAeOq8
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BDk2MruNP6lMStfibk5avUKM9Zz078EIUuPp9SSCrCeIyV079UDseOcTSGjSlpcsXmj9XTe3ZqHiWafUuYHJBxhFmxIzHK1uRedFkvcLmS18X3ILylNvW75P3w38ZgMx8oNV8c27nbjoycUVaFS_yZZpvQ7YRlGJCCRDvd615ae2tgMie2ctTFzkTyDWrlaUmjfuDOVZI0wJ5vgwP4G5yqAd4S0nKz7zaf5b-DwW7WdIssWBy_Ep12419m189eAvVdzINSUX
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2DXWZu-9M-dIcCN_LALi2-aW8DkJ2X1lc5pwDSvYMZes9Zhgh0lMID042pKVkRXsyEZ_P4fXPnkk3GDbGfcQAJfA8EcrVe6yakwp5l9Iw5Kk9KzZrZmjltFmSsFMH4OpEUkEyXX5MpklP8gvoDFWs4W5zZJKcmb3THd8rg5k5w9U0YvtJPkoAK50duZhgsdYot2DzvzXposmL5MTT0ndrh2uleu2cgihMqqtt-S0dgCz3SOIF3Rij15e_VEuyhnJng_p1TgsA8vsjZouK13u0xTXp
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BDk2PD5SApjUiAYO_gTcouipPyA2HUfF3s7LT82slP4uWKAIMTS9yobzobQ53B1e0MoMv4UPav3--NsZS7itn34gVOxbojVamV97h0SfACYw6wAjr5EuWIQ2Iikl2oUBaSMhr0pW92UL9MVSy5gCB2noRR60MxPifa_TAULCRaCriHZm1dYlXAHIIr6gG2rOQnwYaqza6fLFa0lcUa2TaRij6BfyQ_hMseXpnOSCjP_obKcy7Tz20Yl5cm9RvyKtHEtEFcN7m8OzexOKf4fuM5ZBs1rvbpwcd7zWhlSUghrRISk5nuGRjySZPvlwX5zrO8FU3bv4VuJGX1cZ6RzreA8zQsYveZs-Q7ecxZTS1UA3Z_rMoE51QSW75gi28OgrVQ-AXjA_7C_NuZvovVheB441ScJkW7gXbA
        - kind: previous
          row_index: 3
          has_previous: true
          token: BDk2lWbXq1tv-J9zUcArXjwX2IYixoXtvQ2IyIFJfnVlckeIGeItvIAkXZLWNWEMQmIFEL-bqgBfaFfWkQsfxgkMKZLuriJCJnV9bk0yVZlOjqnlk98VfXICK84-L7kz_v0I-1gM8p-LeNeYiaY7_2F8hqb31FksRZtTmHYTvU3EsaDmucKgctoNzyVC59F2f1tU6dHMXQLAQlmatonZ869fpYiPQKYwkHGvLbAR-EuCghd25d-eKLKrd4cVh42KN1Q
        - kind: next
          row_index: 15
          has_previous: true
          token: BDk2KATg8472DZYXQBVL6IXcutpY9hF_BE9GCymFQVHHhEtrZMqtv0ofNEMeldKymR9DttBWOENjzEDqnTYlOyihqcxTigiBqdEc0Q2YJ_9wzgTDUZOJW_kD84PdQyyiFCyiIRZhqP3Z7CcvOmhDTbLKQZO6qCqRdI0I-wQVJBTOM31WkwmjLmH8uw-jTy4GwnDLXuUBoNr7WJuxFWFAQJ6P6BeLfvR8W18hK1_YKaQtVuGCMeCh5Lc9fK0FTX-FEA
        - kind: start_time bookmark
          row_index: 4
          has_previous: true
          token: BDk2peAUW5L7_5gtTLpfTGbYCbtjWqhOou58fiH7ya33WatN6gd7pV1GMVJPI_vfH3cW8v0DIg9K9X_M8smcxBCr1EFHYglfdGof-aCID7JISELQoeZuvkHpIfr51TjnYZtq4I2lsxEpRmADgRVELU5Sb-7pJfcO77mT8xybllowT72tQmzWVi3n6kATQplHGOCqbcDoetp8Q2st0KH5y7qW3OP3huTYVBOEtInBR43r93VhwW4Vqt2jhhVNX0GrH7PassmJQw7XFY-ml3iIQVSQXK2chtHJQ1A4JV_I4se8fSn39-pLIdjBQBpyZSef20GNVlwIC5b_yvoTR6oOxkm2SNlc7KOTAHg8y-0w45FFOTHMf79mrus50qMELi4ezd5OhSkSpZXZ0rcCCjL4m43kLPECttDp25dpARaLLayaogIWWQLOmRN6laicPUOjp0vmdWeaMMdAruoSqjo
        - kind: start_time previous
          row_index: 0
          has_previous: true
          token: BDk2hd5UDSvXHaqYFmiSbiT1hMI9SL4FSd8ddUjMHi-UT1wRpdNK2CDOwXiIzBBA6NaRgrZNt4YgXsUDUbiCPnMq-1v4YjNaKBDlbbOgpceX6TMAv37xhDWNrsin7P8c9p7RRO6NUSZ4eap3ABzY_c-C7eITQdzTJ6K_JTOy7DRwpuOLPxM6p5XMmBcGu0Xs-7Kx2hkC_qXo2tC2qR_PtZcscGxT6T33sAIEF6mM5p9Kq335MZO1HfAszcAXOD0ZDZoIcg
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BDk21_EiVoU0pglvHA1JW-z5HS37zns350u6az94mkFfKR0rTJVKiE1wdtCa9IA_tYhdVYLfd5mZdpVzTDmXiQUrfGlL33Xa88kpJbRu64SCNN4fH7xVuMOyxsnHAHReY9UdBHt40OyDow
        - kind: bookmark
          row_index: 62
          token: BDk2RyFzn7LChIzOxwpWF83hdOkyV9cJeoKiL4ootl-OxItUt2sKpQ9gdOGTVE2V_kGL9uyf2wCG3Me5VvrFvhbIz4dNytFGmZfK6bCkYrjFsDm58Hbq-mnXb4GPAcxzRe3QA79f8NZKdYADZo6ZLupFXR8nICYldkxJdiRqWF0BXDG7_gwZ4mNMDaeowSzx9aYWC6-kbQL-li04KNwRWBQo
        - kind: next
          row_index: 130
          token: BDk2LjQvjNBsFhgALvXIOszPJq0K41WBefgxrTt6jzRw01HV80pd55PWZPAzK23n0SzcwFFBYEOHR45jX-Exij7NCS4wazeRXjhxE2XIhpW8qqIiiReGkNVw8Z9X9s4rVusw2tx46xJ-BmFB
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXO7OItMRy6-eaCAXXOfztXdx95_E0KOPm1DKWVI5ILonvkCtqgv3ScDKOZTkFAXiZzY-F2aYqCKRTYdnaHqW2a_Wbqsi9hqM55VXxhqDxlirzF_qEwgHv8yCdh15n9R5deuwGUZBaeZSEK9C-q34lGOGvBSQqyk6sSOpQaHqFeioZ_VMIUGhSuy_Gc4tmQGgMKtcTTZdtncuP7U65fJr1VICs-3rjm38UzmT8DgIOIli_qeC6_24-9JACkqdxtbRpg27R6_t9VirTKD9Wk4Ok6Jz4Bj0xh70LBIOqkoe7ZqNDwRpNL0amAClK0OII6v02hNyxWgqRV2GQ-vDhtf4xh33uNrpegmtCl597OTC58c29pPFfCTXeBEzLGglnw1zthuLTUbydK-wCeORKICEICmQRlSuZd-nGQXjUyEXUghIlUT1Q_2r48Z19YxNycEaPHgLVlCxt-GHAQdhXWjY4yZxD8lLJqrLQSFwQZROFNUlSlgBLd0VENgwTx-DR4NDXVrtUqBLe83ZOMCJFQsvCutFYZo7wIf1F-bwp2OiJXab5-YlDmdeKhFDLXxWr2CL8w8uzptLGWb5nquAxEqTIwslnDIZomriq2eOwNerfjL5JZDVV4tu0l6dvo3YrvHeLtdjjR8z-43M1BMQ2nRO2oCIZHxOci5gdXpxJZlqI_Zkbu4_680hqqPFNUI26EsP7TIqtGTsYEYUfxsXg7NoOPwFJOh7qnlrBjMt6d9yNaqHap3X7s8J3KIP7hOzkoghkhP4sGXoj3Qeoc0oAx2IsQO1kSz1mtizfYpV_26Pg0GfiHLNmSnK2_ssP03ZZujq1JNE1CLj1AB_-QCfdOGZ6PdeOzmTQLRAEIKd2xGjgka-p0HhVpbGxm6UY2_Vt1hj3aeczABmuBa1p5PjBwV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: BDk2LOnrZlohlyKQk2SvW6vrNXw6Dftp6cxYhvVboOzTQakqXAsrVi2W03CYR-i6ev6aypPtUvHQ9jcRrXwDa1ENxiazKP2nf5H0otSgb5GRO7KDgCZArV2dG4INmC9ilrd5ib3hXI84EGDuDa0sltgTcS5MLn9G2GcC_E--ORqAVG2pN_GmPTxhDIeq4cmKW2lP9PUZCrNdSJfFhtW83rF7Lmb29lhL6dFMPdLcd7XjvR2rY5k
        - kind: bookmark
          row_index: 190
          token: BDk2pMeOyMocmFbf6jMuu-mvMX4Wx6niqdxQ9b2IMVLqNUdWg_ViLFWX7WLUImc0gQawXeapQvc0T_L1OlorbeLQnmVapc6B_NL-kqoIdzpGmw41rQiipcERWszvO57CNsViQaAsBQIq4u_TYnU4tD0tTNFIkP2nLDYc1Lz_NgVAo4AZk0_f_sy24DXEH_wDmjSlv4tDSvEW8MOmdveWlwPPt59T8HVoJ_fl12uDrr1W8y_NtpPmzpVwtKv1InrJ0GbV7bLnfbzi9Kxr9Ti6Q2s1q328f5YqIXIsiWvJVBr0abAhMeJxsXTY7i7seUwZo_In6eXUWekBZBBCW3njjx33K5pFWSQIaoLoPJxAUq0
        - kind: next
          row_index: 396
          token: BDk2PIyGJaF5zkCs_qgRD83lz1z5ECD9N1rmv3M9pF5g5p4pOuozxJYoyovcIlgwH7d-E1WZAmt5VsIjkua-odIYRdlJBHYklUBUTGFY8HquS4vM5VumWq3aLCtKYaVRZ5LvMqEApDmt9cKh8CH4KveOSRLvy50r1ZtvmiNGoHmgt-CYr6OAcQZpGEKQgK-ClRnaw1cpHkcVIDDzUzgu8Wp8KmThnNQqrpsRgRvwj5InKj5cu7XATqa2KPZRM-IZI_0F_68
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: BDk2mDD26eNdXmCm_ySpIohAJ__F-SRige7SApZ1xcpMtF4o4sKL0EmjNS40ixgb68ZHXMRg8cKje1ARpSEqnXDr6k_U8E6uOC7fEeB0FSIShKXHjl4aoh3BSrlefxQiP93CEhRIJE0S745KTITzPiT4RNea0uqrPknR_H9arFvEgSNuChyQRvz4Gmwbr-j6LguiftS4iEIF76ttZfyTLm5Q47AZ34ZOxENMXAPbLkdYbY3mo9Gui6Y0v_TRjeRW
        - kind: bookmark
          row_index: 190
          token: BDk2gnWtn5cV_vbJoeYwp9qWNjwZswmKKN_nZJbdS4lf1b7WLZCMO-n-DPxbrWnmMajJTuoWrJmFMwqS6nHEf71EoistqkrKiBG37W-Te5NcbGCp-K3x6Oic-MHiRn2YtbwGv7ejMga8qUJXO06ZIDYRHor3AfB6VxKu18QlUj96PGH4XjgAzKJUF7pkPJ7Arz-wJCkCVo8TOS9H4q0r_GYRQ0_6TGqOgCSqAGxqCOxMcxLOrWXHozth6t57Oy10fi0ivv8BiNIQRqda-BTKjsEp8sMlZ1uohU2C0z22NETIuV0dCG4RqbOraEptecl5vVTAEEcj-3PAl9dyDLjKUfAHM6JfH2iEsQUF_oE10RD0
        - kind: next
          row_index: 396
          token: BDk2XKMilkg2rzeF1QMK8cJNcvSS28TOPa4MbBn8Rxx7NoRb4Jv5JSU5QvnXxf8_l9RRMEgUJcPtT5Yrjjt0vSfyxDzf9YMHaUELBko4Jlmhe1Td_1gp561xg5HQThP2aWqzgdYi3P-gwlSoWhhpWGaKV0cqOTqQsnOpRIqpkaRolLbMtNgvUHumcnGcd8tMmPE0sTbNMt_OrcBO0jD5QEFZN8iU_DwuCok-oRy34F9ZSV_3wIC-YpVLhJNMcfvrX__Y9VTpzGExLPP3JoE0GBajz3zh2MPZ5-ehqQ
        - kind: start_time bookmark
          row_index: 396
          token: BDk2oTZ3w-chrAfb5ol6aaYdTS_YIyTMQ60NCrbV42Zv5cBc4ky78hygoi0RjFgktM91Fnf0azBRqj5LEIuhCmk4QdjMbWh332ZAyM2dvMAH6P7X_j6U0z7Lny5IWh0duW42RBp5rvko0XhPrIfN-kYMPbpO4jwNwzM-3Jx16nGU4Wq8cqOV4aShAz7zkie0zxfIxzheZcB1yWruwkPu6jk0IVtnfJ6dsm66nC-_D38rVV_qm1Oo85cKQSWmbosOLm5eHYMI_Li0YPmyCTxyWUdEd8HWSE_0gchWpVTANCUpYqKmA9Ay5TildI7_i4cpA44vtzToFdZQ07lDS4jmYY8-2hDGJpdr4HgFuSdzn-j0q3mxcJcKYFoynWW30LfxLg1h1JTa2F2t
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BDk2guBaY6TdJnhjehvluBY5PtF1G_5BP5UPrlZIcAqhvsvRNm2zH7xP3XcgMLgG34ZxkgRsLdNknjDZAM0zuBDV84hTbHrUKXi9ufOU9AKpEPzGvUk0sxmOjkHm4o2r9mvf4RdUCFqjkpQCfmM0GgIrhHyZKED84O0w7naVPOUXMHWoLSpESutylP_CIKaV0OBX2MpXK87IxTLOcXNdi3HHRg5hzVCUM6nholkbnTkdiEQyhu7iwvnynidxJ4oYPa0rDWR7jcP8tOoPbT25
        - kind: bookmark
          row_index: 190
          token: BDk2OUljdTwKi-lPontxqki-ciyuG_3vR0iQelEEYi86bfwh2aY5180vE7dYLfPWtcWW7hjpQvjNrHtPg424k2c7ZJv9b8h0GSOTneBmtRYAyb4gTvQ0SowTtk4rBxvzSlfuoaB6u_S_dcx9maxtQZOwpOGRX-Ou1O39GyxaEYDLAWt5dPzqPjSmhFsm2TTpXteqHGTQmeVCMw4LwDmV7ZWM1bYyMW2XWpwLURmr1IuJQ-CkYxV12AblZzALI5wrl09FZzvXlsLApqT5-AteLN8AU5hmTr3EA183LQ7sQ9MO27gKceg8912gYz1e5p3Zatxmyz-zpc_DLL_rvMQT8LWzUc4zVvQvKs_Tt802CoNg6yLuhiqmJLKlX4DbO8Q
        - kind: next
          row_index: 396
          token: BDk2vTILCyA1VgQwUl860dXDTi9U1enIelFWheSiq79eTsFqvcXx2myFVJ0VguPjFlfuEUE8TWZy9-HFcYOymNVVUjGr6wSO2seciRcNSTb5XjGs3Kcsr-QEPzHCApnwWErFYrmhknW-mfx5qX7S3Al4ElAUs3hIFutu2-sxax27uBi-RA_S0VcyKqwfNaHLa-zc7W3jHNGpAVIfBywFUBCznutGP_noZfaGsQ3y7UrkdQtA18KnFnVX-WUyMT7_SpZ8fA
        - kind: start_time bookmark
          row_index: 80
          token: BDk2FsCbFOFkBtBANKXu3sHqYnA15P7HSJFKSC6AqVsx7y4mNs3ecJF916ePm6On1XPi2mMsBDtUw1xjXfpxfiN1f7SKGAdZnS3lf65vxspPFEpsfgJ8E7Q6r832Z6yR31uux2dMcpxUhjqIwxZNCCz5JGjlEzTKvEQBUPYqCIzFl6zwDFPzXKYnAIsPVFy6DUDDx6A8TCdJ2p6pgIEvMwRxoLLn2skkSFHg0DP-4exyoYbfxDwBKqnXpNewQTuhbkTWRq8rVEwA9ELRlp0pSjHW6z6-uFOSUw4oXp6k9WkGXhYERX7isHU8IjyU89mxvJk1Nc5qsmjePjSxcj61uIvWJcdvS-uJ8avBUou67AqEVHack4i0_8kdoD7t
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2HIiklSyqxxGWObSkuXLEEbQC3osXdazNvmigD39Eg168yzF5v-EBWZ2hDcx6UgBn8BN-zPhIL8NkuZA-MMGutS2YyIt6x4HmCg2Cb6YSieo2HzDsDRaX48DgoExA8EJF5duU-xMRSz3BK6On42sS53zKbHsF2ZTkMfOg3J8
        - kind: bookmark
          row_index: 56
          has_previous: true
          token: BDk257za2jXUslhwMpG5t-Gi7dmntQvCcZYV7nXLgeBQcWvI7lZxLQr-G2HISVzAqTG0bnPE5LeH4-ouVYBdpVBxDBcRPJcUGXItZbMPZAQK8X0nmcYJVJV3NoSC51qN9mC2frq9LZeySDox_vHnyhRbE6Nu-ycTFnGeo2jM0kT-RCqWcwL8MplFcbkZ6KIu_f8P62wYtj3SwQp7gaY5BcCT7Bc3XxiJpo5owbqkJIVbrmKwPqmWs2hnpzxSv3-1Tx9Qs5bRa2V-jEombAGt9X05
        - kind: previous
          row_index: 52
          has_previous: true
          token: BDk2BPTJVEleEw8xmlvFNYTgF7aCWNtbSR3Z_pn7ETOBLIoEmLZl7ET4Y0J_NsuQoKcX-i58znx7TE_opEHJqLK1wcAtiV8msP-MdyvEl5Q6nMlHb-1nAOqyc-5XZTIKCA1qiqnvsPw1pJ2UyU599Z4qqN5rWLWTqU0Jar1OGg
        - kind: next
          row_index: 117
          has_previous: true
          token: BDk2auQMjCp0WlLDxqEbSRHKoJhvx-k7bvTLRW4Qczdi_TIj6tVV-cJ_ikct0rgGnZ0e-toKZ1oTEabVovDnYu9dqoXc048bjkhNUwQye_nZmdmH4Wxm9zoMjo6epSy-jepsXwTReFB1c3WxkQc55H5y5wuP9tC73HXNLQ7aLYG4
        - kind: start_time bookmark
          row_index: 108
          has_previous: true
          token: BDk2ZD-6PY6W-QLjYJOG5EISdvng-lUB7H1rDHidhU8yzJqP0tg-vq3PBba1i-wNjuvP-rqRe7FXmd9OZi4viCwa7UPPSBGuf189ZZnXM2MoxRIzAon18a1oZmz0XoI8EyXUR8_hcMKibHHbEygveHpP76hB4MAIfxv_Zy7vFen8PTPPvdHIrmuLv_1A3G3V5p4M4zCjUy_ssaOFV0d96udMv023lkOy9xG4p7TZ6asKDqWTgyrBCxIFmMzSIlDQcUcbDB0Q
        - kind: start_time previous
          row_index: 104
          has_previous: true
          token: BDk2WOI9i5DO5KXb1pZ9KLMN8LZXJMw0ggyr8sPSi5YyPH4qXDFNcc9BaIJRQeDlofmciLdXueGh-iGrMkkFcC4D22RROFQ3hVvPv0CbTVj5VoEzShgF488g4kmjFQmb_0Q_YQ5ADeA2Kpfz03pvJc2Vb3rye3MZQ1o9Xg
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1pItX0CJy63w3bA7OoxkAXKsEPrAUL0fGi3aU4haZAOMkJVstkMI9Tdl3hmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqAI5IL93YRAMfEx7nEbVwDhpOEEuSQGgFOkKa_AgWofQLLrXP-nQR5sqJ63uro96LJz_O4nTvGFe7ZAdlPkN0JYnA8UQgY7zWLqUaLAhwQPjRMneRbmxJ5nfBH1dk_IgzteCsZEsEZ3eQiGHUt2Zvqh_g-qLTYPydM66V6E0_vum3cotYhZGorrboe7ZAYBZSBuNZJer6LXivpXo0fCANh4FFezltFj1ohKaiNjuqs4b9Bjjb1Htzp37uIVYneMjglt9VceP3rwGdLMijsHUKDblLCEF0A-dvva0BaBTNT-yQoWJ_WwR61BJFmUuaiTLWCTXXatQIqsUJXDiUlsfxnyYgB3M3yvbRAZFW9GpaEZXA-StXQM_UgfvmugwvmgXL6vhP4546eflDoS6MQLGclvYCeykdLbQves99do7gID2tLYap8DKNen-nq1Yjs4XbgJAbwEBk0EtitOiFnYzwPyJsDs0JZI7Hy171maNS7FJEZ-HtA-1KKsbQVFBKwMN0xGWJcKDVDeuXsv3sUv7ehnORDmrZM5VhL3XcJWJF4OHV5pGSfKa3Ax4soeg73f1b7kpJnhri3FOqE6l2jM9C1rLN29U6ENKPJx4BBp0hmcKueMyCFB2KdgArbYHfJPwPGcbwE6ZTqa1BVPC88EQFYrQLfa3in3aRS1CLjbG9aSRzxkxjPMVs3Pm-E1DylcerPDAog
      tokens:
        - kind: next
          row_index: 4
          token: BDk2WTTa-sB0rJKInVEcLGhQmHC9HM49SXqZP38INiQiOIHbmuHZsWu7NKoHwNcyy5XIOFx7i0ZaJ5jbJ9KDcQmMHi3q2YOOG5a6QUEdMtkvSV1HX9dC7aAJos3jI8BYz2O_Pj0hcY3QSPDR3BO18neI4w3Dj-P6qpRhm-bFQEfc0dbIDhHbfLrY4790NDmAGlrzNokhy-gCR4hpH1GiNYdImNw2S4_4CtigvXZZmf0jAOESnlb6b5HVMJJQdvCdeA
        - kind: bookmark
          row_index: 162
          token: BDk22MHwUIXSV9u5K75OJ5JqQFH6PfQ5HxP2ZByTkOgJYtQ8xlE_ld3yCiccWuqv_PYASnbg7SEmYzlEZZjjS_EwM2Z0Z8qtlPPXinZC-Kmy-V3ShYt2O33Suc8Rhe7q4bN_q6Nqag8WSrAIWu0XFGG-sN6YMyuDH3d79MMWVP10gWrKBu63D221XPFYHWrhg_EydJAZBliyJY6MQRDLkeMOEuxyOVm81Ky572TLyKY1BvDCI-fr6kcZhyw8xfg83aFcoUY_pqaTvuSSPIMTjaILvHiG8vKpzkflcZ87VyJO0J1_ct1yQUt_b-gjb1Wqp-UKdAlbw2NToLYToZs
        - kind: next
          row_index: 339
          token: BDk2yh7wFQbbUjDgjKlr1XPLNxqHcV6vP5Ol5Nokq--QoPtSy-m3_fI8-K4XLeSYNWEYEmm_-QGUwiaIGfqSrEEpE1ev9BKOFm1ikx0kpMjRr9B92dPGIDquUMl9_vQ-Jje7o12dDCUdbHUDxnWwXoL9ZreM2O-Ii5I--D0RSem13LdxgBx5nVrIbMuxUq8kL9ep3Qkpb2npvdeOvJBzlokqPt-E1cByAE0R_AKfFtGmZXFn9sakttJvUVwv
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: BDk2BQo6qiomBbp3VuDsYpnpIOUxvG40KlhQCscmEztldz-SIEZlKqR1wyRv3D9iWrCraMsdT4Oz0h8SJVewURrUyQ_eONM0DEM8wiNeeYg2ouAPAGOJVRx-2zbnvs1V5U3t2vx2Bz_-uc32xXFXbOtILyyin91zm7M4mWMytXiC4WpMFc9ErrzLRw0-Qi1e4mbTXb0Peqdz8jiZFS9YAx8uxFxp58q7K5b5fvqcnetsNyOuD_oqmqTbMcl9is-LQic48LUju54E6iU
        - kind: bookmark
          row_index: 162
          token: BDk2x58nBPfHfDCMe1kheDeqEzvf79LG27cTliUJNhQZAHAgBHuNFVUJAmRLbHvH8GpteDUC7cWszxHb0wVf0PRsCmdJg30KSfUGzToE0bvPZ4d2WOIjXVI33PrpfqGwb_qnqyBkhCvwiDoffEjYYxO008CxJt3IKj7QktBikvuX9TvkWWoaJ-4itRyaqAsWL8G4uLZZrbJq7nfeKCQLNSF1NVBr0dhYqM8RcAegUZ6xz1Y0rLY78aE4pDFskMQ5WvtrW02Bh2gGDVOdzP6aNovcqu1r3Y3NeOQ1i5Ak92IMFyFhmvEASNtl6PPXB1HTmM8zQqqikhF2r52b9jj7hNlbDiuPQq-s_gtoRHrmJeBDxqtHod9BZ3W9nRdNAREOW8kTLvmAUmqU4llYA5k
        - kind: next
          row_index: 339
          token: BDk2CoDcTTBfOoK7QOYN8pCYfEotfeOrJTrCynuWZh8kN3bLmvwWbHHQUlKhLURo5aCG4PGSPzxpStzghLoMwGuImJyBd0wR39jYpbTORRcSR2w7ucKcXTzhMom00-5441bqob-k4zQjs8Kc8q00UvzboOa8Yf-NkzF0aslNxAJ1GTdoWN8cI9PLwMJyBHEnTjWspHBufLSR1EZam2Vv8HLYx2DxEutQi7MIM4OTE4hYCYqWrSAi0GA0U0eX-XxdoIGcBWRhg50x7PBZmAavPsyZndCXFArz6WlWu8ejEKGUaCX34bs6
        - kind: start_time bookmark
          row_index: 342
          token: BDk2ly00NvW7aFlI1G0pU3sSOfuYJdqN1e7eNgW9dtpZLO1MStZQpDsj1esZkRMuIuSYHfSSy5s3ElYB1pUrghS51gxZ8MeQTk1thNW2R3cWhMtIkmZUmlBB9xQ8AJlaJO7Fwc0uoI3xBhXxnPGJ6CiG2OmYAwdseXGqxEtyxXC1vDFcxrHbV843u_kT3qqeRrekrIrFjh0WS77Pmt8j-1hm5TKR8OfAJO7DyEeR6NdgVFT3jABA7qESZEg2jdtbHGmT7pY3CsTXMj-w751dQGeBGLMZ_sECNoEI7-ya68HYu8Ex_Cf_GnTUSToIgRB0rh0Tv4jed-afG7JQ32UPacNltaf-avG3LRIVnNOUbXEky5z7VRhwJC4hgM74nOTf9d3vCeFlvJiWqQ
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: BDk2Iep3XX5laBhqR7RROnILerwxv23RycfIGmty_4wK6jeba3yBXMJhHPIYsRhOSvmT9uex8PnJhYYbo6oOYRuf4IDtVnWNdZegLi2xQ2J4YLH9-20xh9aikmOIVNCAkP9jZAwzeyP-xsBbWYUFlj-lenCaBFdnQ8sHblALQSO6tOYsUi70UBisTnZJhh1iZ3V0MTZ5g2bicuTlD5nJuZ5ipc9pLUqHRs94nqc-8qQ8ClRmShT2WCDvQWg5Ff13JvIGSQNCKDx50ecFqbeKBgl9MBB_1eUG1GupCfE
        - kind: bookmark
          row_index: 162
          token: BDk2gi6PdlQYkq-XcPa--Zs7QQxFBfhdLXxF1xAgf1xvgi-OBgsrXOUhjJzp4bkhwV8ohWp8-Xd435njHv1hjnmGjwvqaFX5KCfSoBGSlx8V3h_xFGrIaKvD1LYwLzj5VM0IjAla5IQ_je4kYF_rT2tZ4I9CW1Yx5Fdb96pYEXHh8fCmuCGuJCQn15vgUVnBZ9svdXPIowMOiVefVdWTXtmf9LJVr1cBPqbKbnwpMqigTHnjUCsa5c2mpFf0bIURX5ghMSEYqIKDMPpZns38okF83Fc3xWdrAAEH4uvxZi3ceQCY0GgAGILvFv9W_RYxjd-jpI1D5z2s0NRG8oAS06kwXwKVJfzDWUVaY6xOk2q0-G3NlJ6wXhE_qnl5xDGxqVCQ_IY
        - kind: next
          row_index: 339
          token: BDk2KVLDnIpvhbSPVanL0HBDpIaKXW5CT5nFhSSUmv3AVhKLdNDJ49EUW1E3bDzoxuGCSUhmecE_M5gsiPmcejeFsM6xWIUUQbLsu4B26eZsumzmNc2JHFiaeRznWqvqaeE3FGP497ookAgSPZo4Cpb1zBIXdbVuwLeZZ5NPqCFdipIggzWtWAzcNQCC8IkGpz38ubQkWopsM24BC4gf-t4lABijpTOZOFDTAKuzpxM-vjObfgWS4OyFcPsU9Es7v1n4SZ0vYbA3RTin1h-R
        - kind: start_time bookmark
          row_index: 65
          token: BDk2Un0BwKLX1HqCXm_sp_vx53dwUS6mYm3iDgCqN5Tn8J-wh2H_ZLmnWG-cfcbqI0aeXpf3ElUzCbdlNqDYko52JQmZeA1-C3kg2ig70zpjd5FYUBeNIo83mv4Q8Uq2a14uCbAJMmXG-xneqRvCthivs6lVClWxb3PnkjBTzb3NkuBP3WOl9OZv032QqaY5BF8r1D2ghwKZWd3JToQwddGXK5n97_DvLR_8gKJSKHhIpNbqNScWk3gmErtwWF_uLMQVzVUtJ29KBv1GDc3OyOa8PQmz64ORboUB_cLR5rK8RoCjhYUg1a6q1wD3DuhRNaoxb4keR_MuXEx__HK7n9LYVtKlWOouLd8Nm4Q-DMtIXC11Y_KixqnKY9cW4BApjJJBXnMUsJhdxoulVNg6UwU
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: bookmark
          row_index: 1
          token: BDk2lbwlxJls4_q4n4-ZiOo4jDXbf68GreGv05I1PIqBGKP_7-8GMK_j7r1NHyB8VtnkEirfvHD6z7qLdef_fjO7N4wEbAOKS0__iqyd9ZjqHU0NwqRvBkHKxJzqVfx4NyFEkMeBjWwa2MJDA31CP4GoRluVHUAbp9pZtAPr2z7PdpJTWni84KjzmLDtQ9qZ42pC3WE29vv2QVuGkS-h-Ry5IdSd04GtzryE3bEw6RTHFzwqj3BnWUNt4AQH60fqVt3KNVi4_QfTCCH6HLw2pK5z8QnWLcORN9eC46Q
        - kind: start_time bookmark
          row_index: 1
          token: BDk2IENUGWMQe02ezrWko6EfmkmlhhD6NhLl_5tu-gUrjkApI4aFheknCu6AnEQvIb6_ezA430jHq56RTKxF_JNh1f_Sj2FrkfMUQugyVdeW6-Cs8icY0YAUeyUIws85zK7B6zcF1Fz1ZhoYYf8RtRAVcimXh7cC5Nxh8Kh0AIIBM90Kv1sgjsoNVQfTRbFzx_DoHUWHGKk-ZtW9tMXjKbQtZFL2Mk7VgJzXxVG7G1gbZISsKNdL8PYINHqwGuLayecqjIqZx18-6AA5pk64xeE34A4iem0CSQ
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: vO-JL8jdCDeuCAEDcys8XcURiU
      tokens:
        - kind: next
          row_index: 4
          token: BDk2T4rfkK6e98kC4uVgVqRwLJxm3O34j3StX0nZGNxR6KOIFsFAvhX7E2gKiBVIHksK2kdsVk3DVYIW1enf3BaEf3moib0RuYyQMSYLb5uSW2WfuNtm2Dy8-6DTzd35lZUFODu5t0HUEk-CHv5qltmq5pCymENUjp8wcNmQgvtU-a2nNN0F4FVaCd6bepGtba7LYrP-kEawZxvHtLaht-G2VCDOpemJGLJxyR7li7wPlPo6B3T3dIRZ65FAL62qVqgjxbzGIQ
        - kind: bookmark
          row_index: 5
          token: BDk28b7Om11uNCER7WlAcQsf58jjxkQUmPA7N68tyxWoHIMY5947hLGHGHlLaYFUurQ1F4f5GzKFHX5KfVm5_5kHxXWDbvugNF2vDgOyZMSmGX1zPa2ZMB5sWWToOrOQrsf2vDYB_hPpj00gdtw7bMyhaPyVsNsFAa0g5Ze5lyQ-yHfy11CG8CLBH_wliDf-mlQ4DqCQeNDyJMvmpHlj_StzX0xbDnJaPMIrOPg4i_cg5dJ2m61hlCRjOU-_UX2Zn-Un-_3A7oIxwmhrNef2GurUZtWr0YVAn4kHvVO2iwairkI8r1iGKS-e50cZv-jajtPhBOM_u7Ym4ebTuZJLCvKmfLlXdSE65wKmyn4OjDEhSHP_BraUeoz2WrcwFsIsV3kYiJ_tdiO4gGzFNZE8m_TtIw
        - kind: next
          row_index: 10
          token: BDk2ho8pfc-YFoA6--6eSvJ18LA8YF5xLyENAuXsYU6arhGKtmEMORjICmd5QMxODjiLzCTQ7VfJCacnjPgQ-IIsuQjxwWSvlYU08ywDKBxGCX9PB5vHZryDicL6zZltJuleAmwRZzrLdA4pDisKNE-lpzr17sZx-JdjbECHLX4_LllDfWqGs5MISuYMoiXum8ffr_vYo7fWbUpGQSgYKLEyKSfrlFiXMajE703nmkiGvIrJXeCu
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: BDk2YhcTe2d7qoMum0nLA4r8CEk15vMqRQ4ixy8GZa_ZijsH2nfkZPRZoSZl9XxyE_1CBgwnBXcrWrp7dYl-e8y4U1gdCU1Bt8Ehcpnxko_zPxDTbt7L5g4AR8xK4QTpHsPDBKkPoLBat4F75A159NhKUv_Kt4Z9htiZTgxypkRjalJDOqlFJ_o_OS3zX11csZv5AjL2CPnG1aTBFnjd9eEpnsSW4D4bwlmMN6--AenffFddACUh-twDkG-PeAPUFrEp0t2RAFOG8_AtgfXosj108QmvZSB-IdtYMIXHRAs
        - kind: bookmark
          row_index: 5
          token: BDk2xp1HcJzddnEzndzxEIWbjGAT8Aakte5SRrDNv4tlsITjED9o6I_hkod2yVBNBCSbRd0ZUkA-fCMeDlgCWxYRwQprMtWhzBs4XCobr7ZTqJesCNEJmtT-hwGB2f25VuXeY1FEvoFTk6rfb-D2C3JJl5TBJBaYeWtP71yLHuzq0_wjLTEnpdcLf-miuKOFgYflZC-m5BCk_oB59ccri7Cod_b0L_Hm24fg3LaBvpBzNQF6ee9J7pRiZ86K0Vu8Hdu5klX-djw_iMCDsPhh-kXrc7bPBdFwI-OCM88JD5QufW1D6VBCilzfGD4hQHnY_L2g_e6nOGAwuA5CcPLCqWBVuTNbDzWnPXuFbNb639TsE6DpqHaIUEvrn7M35iqZC4KraYW75TtqCI3i_I6ZewuGioSXJIjfyasM0D4cxrrcs2l-lYxt9f_wKskrxhJ22VrLqgn7-4ZqogcJAfJXz8IDJh65mjw
        - kind: next
          row_index: 10
          token: BDk2T5tAJxXobFV3cI-fWUyTjBW5FGuaGiyMPwDQZXBBoWl75CvpfVS_MssY3wmZJTfkpn6zftA-VOyneeuAIlD_cS3Bq4Hi1FaQ_0RWcBfBqt1dujfySgs1z69H-nOnh4xGJaPU-Vh2fipZndz1_A_etnsAoJ23BzKiTyO4R4PhLb1cvPiogxRIrBwBubVqI4Qoyn6IuFdLzP0CzOWv8msDNTMIxdrHLGik9fn1yW83gd-mA5C8AxHrxpEiZPhK96kzZNM0-rCL
        - kind: start_time bookmark
          row_index: 11
          token: BDk2qq3fAdIFQQ_QjO16rdODgGCB0X-aYW5lbFJ9CGhDjLcF5cHgz8W_9MvHA7KmUAW2jlV3og7qfYSEguf8M2xZrac6HKIo7jVI78XQtkpfS_U5bqBXDrIHPJSML0PYai1C-T_MOgWJz_mtuxpqO61AZlTbMYcX_Z71Bej2GS8Mq1cO20d67qQO3-N2zvL3QAQM1Mega5dm9_cgRsRR7idQPXSIPOCoGsHVX5VHnYLPyX8qO408ocvDxcKd4fZilK6Jw3-IVDgZIyzr3auKQY7_ZY3z9z5Rr_EP2U93lzooLrSriXvAKCHna_jTMJM4BpzWN-TC8dqXAjTcL2OBpLUuAyWXoUIEc2swSmsTicH1VGAJU2Xmq_oDDeV_3zitRrN5JpEwzI0Gy9w31INTE_JGbP3s6czAHic
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: BDk2q70QxmU7IOHdeO0B1G0C6sohRYOufWgo_nOWsAyBxQArmEt77g1XEQqQJDJOTyeEYEnmnf10JOlxpGnSa_ZXWAZ-QJ4dhU79c0G1WGEStrHr2sJkH87Ilg4xj-B4qzw7wQJFm9bEtRQxC1ampfFX1rDCVEo51DExX3nTFiX9BpSWpJem_FQ-64sEmd50Md1DkpkOBOv6p1T3lKAHCnlC_lx1_aPlb8jP2TER_QmpZ7O5dA0JxKk-_vhzD2UAuJjIa4Uez5twu7Dbusir7wqqyFrskV1njqhMCr2Awnk
        - kind: bookmark
          row_index: 5
          token: BDk2837XbH3x3U1czTdi6gPJyAOsU88A8vp60DLK6dzVPG7t4HcsSFwP0Ef7SYhFbowW_eHeMgDaLVz9yTUq4AeNdFr1o6m7aH3OXPxXmCq4lEmUqLFg2ONDbuSh8uXj5lbdmmLX6S-609HqDwt1Bs2nLewPgnryfGnIZP99kvHcAhDhQYuyQhLtgZygYKYx7Wc_3HeOyeCJ9j4hXS93437eOC2pCodNYWFctwwLx3SETF-8SqMJP4ZVApwA28Joysl2jkfWFvm7L87M0cSSY7WUX9ayW2pWQg-wzbt6Mv2oQaqytkkaBlGBqeMup9OAwT3FFeVBHgR7nBtIFhEcAitCMBlVq5dY9UmmyYPNxDctz1GxMiInDkBysXmps1AK7EF4rMpE6MSZ9qhjNV-WDH-Dhda_ntLLvRd8q-7qrnJd_j1sTeJqrlWpblo3MXt-W30WiUUy
        - kind: next
          row_index: 10
          token: BDk2gEc0aMgHkinTirqxr_jKPi0K0Bn-V_9LMkdlOYP4eQcLfZGnq3CYV15JXyYm7Qu_eSI8SWjoL5PQQxx2Nm2NSdMPzXJUrK83WKHCGkZlBXG5a8zfCrYrm-IcVzoOh9DzGpoi7ssOkzpBl8-KYFiQR3ZfgDYLAUkZOzn5fdl7W7-dSiDJ_bSUV2vGOHy7AZFmEhJnD9Id5tCVvkN0sCmGkjsOv5VsalwGf-xfLLCH112mFIbTJz0Zoheo-mgXHDb1FZ95NMCI5Thu
        - kind: start_time bookmark
          row_index: 2
          token: BDk22GBn3NE65JYk4M3zGHBNND4PgJ-uMY5dfvKnvEvUgdPfLcb418-YhuTP0GkVHcm1_DEdXGVmenmz9yfxswCAqVmgVLKMU12z5hC7A5A3rdb2RG3YgYAE8Jmh3EQ6HyZHSxm5159cRXBddQheEnBiTEO7V0PhIxurq-JHJ83-1ilRvywj2TOnDcsguBuAwZhd3qicURPG5BGex0fGnXqu1MmTozRKu6mRJ9jxg0Ry_duDISI7qAdMN6yDKbFJ3m66wyAyRFkeltRp50a4B5Ev1Iwo0q52vYY4Rb5OhB_0W0U067eqxVN26x_hQC9wp6ii3cn-p99a7ZteSLj6As169rL8ZJvt6IDSz_jptaw5eFQtUgbeFRRo2J7SoLF2_-zszWO5n2jyZbdIBj6YYfQnHlOiPf_00LDgfHvSTKnyoBaHHQ
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: BDk21owDCuikk2TEXgX9vJrV24sxRwFdtYqpSnkIDd2gMS0uqcfjfwkowFINA2AdFE9Os5Orcosr_ut1xW3cn7w8KhZFnYFTBVo0L5Dg7axEXzI28mj7kjDCPdggMs3TFomwEkDM1w1o9r6wlFiTsVwtrzu4LtXmip4IuQIxrTGS
        - kind: bookmark
          row_index: 220
          token: BDk2FPHV_P1W1VgY7p-_j_q94XhOvUfEqqhqiRAvALc5pnpE7NbTeLzeZvi6uPKb8Wr6p7533wL31ZdLLHIj2uSAwLrfwnEvsjRjTammFh68D8QX1ocqMG925PKTzEqrZaHUEA1nVnjpyclhUIywzBX1UmMLqmAcuRo-SH2QJMu00nCeIfwPeCDjVw2oDXjsibcbpd6NCNpgfdx6sPlDP1ZhEKDQGhGxtwI68Yusd1DjcavufT9VjmuKuPJwTW2Ca9GzF0ZZyBIIuvs4lYW6tgYgnzPy39dNeQ
        - kind: next
          row_index: 460
          token: BDk2vfQipK51FhLx1H7lkxjyYNBtgj2ULqucnHGFuzz4p---10A5Lo7-l61DNQWULsvNOxFTK9yed-x2VUdyAQ3-uEKIbo7CNpWEmKPZZ3zSQJj1aE0E_6tbWCcLZCQzMhBxniq-BYTUfkl5Tx1YtRaZ3ct7CjCIB8aBmW2kbIdLMXCNaOQF7ktl1hrPlkhezJA5sstX7w
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7s0h6bajEHOwqQtzTrVVeVN0WBbI9oAHidv6dm5ur_e5d1ppuExeQDi2HiK8yKP72YW3bCv3h3j8rRzdMLs3QCWyaMyJ75fTDg5unzeBhyZ7F3IRAzkoOo7B_ET6kdRUfO3UbMFMg3d816GCQrWmUjmuwO2hP6CSXFJy5cI0OlqD3JIoa79UgBIt700cHwDIDnEYXlyblZXNzWP4N72HgtUesFc3Kzw9wH8H1sJReht0_y0gg6mGEyhZvV6AQRPWu9H4QPBdTqV3ingVFyG8cpL0ow0Iy5phkdcy6vF_LPTE-EFhQnC-P-BWsK6ICq_r2RXagGbR1h30OqFumuUzKiwdfed-CxUzmPkSq2PnsT4n71cpIfHXEpSkaImFlrOv89p34ObL6Up0C5PltbI1ZuQiOz18IRxDE4tfIks1QQBpElXV5VXhnRyJinxME2-og0kuWCftEdaxDLFGy4y2k8v47wA4vreFghL60ijn4GTkS5NyYI_Ig0s53k4LdeQ2gD_mNLaSelnxI6Ps6MZA2G9RZJ8vRmspsLY7eK1UVFjtFSvEd60FbbQ6j-hNl-lFKsfMuzgj2ePH_DSaB_0jP4gxzOgPbxRP5oz3GjByazv3qZlSFbH0Sq1GAzPa83p9Pq8tMQITxpKkdo7Aj7Jh9tTSqdc3_buGWR3CmiGN7lr3a0hQ_H65hWBPVTPKxKbSCzQXv9jCENYHZwVcRAtscLR9YY4r1WgtGdfs-6bIE32dV91RCF5k1C2T01US0RuII2j83z38IF5ms9aVS_Uto-RLzyxCSglkDO1WfM1o2qypmeuvFIemChNL35s55Me7gAbMdphYij0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BDk2fahI8_PuWTfcIX0xggntCjI2nt24bkmWyKkfpyFwpBluBtvyLt2AdEO_esB8OpDghIqE6L2LcWhOsoAqVOOUPEdeaJLhlwdWn02U49Ke3-fqjpwt_6F5dH2jqzSZlzHnQxxHpkdYgeDPl6mXmkF4Yd6Cz6Jfd2HgJ6OHbsOMifDfgOPMNSVMex7FN-vN507-35dZXwZt6wP3tHOq7kUFJmKk5ETKkPyBDxRdA9D26F1tUAkUcqBF816vWg
        - kind: bookmark
          row_index: 325
          token: BDk2GPDihuaHY1Azbt9Gv6H9g4GWSFSROX27D8VrfyHZnUca0U3c0klUTxhhNMFNDGxy9WUwyJ4NWDHmjgrGB3dDWfgGm13oMfRUCcgh5hgVQFP4PujD0S5rWIYzxi94rRCE-sx9nDoQc6mwcQTy9LplFiTaUeXG5qjrLk6m76KlUVHSVBKfZenMib3cP1uqB56Vor81DuV5NjP78TcB7KdDkNMROK731hgGKl-NCoWnVMaWitEKOJDeOBvkFbje7Pu-QYGhTFS8iGfEac_CqvUvRNPDomaUiID-qYthasa1cwnoKysT
        - kind: next
          row_index: 678
          token: BDk2wSS7NKto1qQ_6gP4IWYAUHa23JVApciOk9mvSA9OYP9KGftN33BHdQZTKhEFHYEFjyVT8jWNygrVCckyLBCZ7KS3uiJjdyQo4SnH3nH8XFgRKc5k99M0N063y-tGR3I-ii3nnNRYKVFWFHX5KjgAL5xoKqQhSmgvn82NCC9CF_HTBcVtogL46dVDmmYzhyVfirHFdFJNWWfC9u0GAIW2p-c6RwH0
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: BDk2DKED0FseJMDy-vC16xxitC73qlAbM5fLWPsuiUwIp_UfO4aVqzE16J3c_Fu0c-LQG5dfb0jcj5_bjTe6AgRhrEn4X-BR4KbJ13mKCfZJC4ym_Hx6WDIcM2I9lWe-vSDtLjxNL9X4VwxaNWqrQlFI7hzTgfKb7g0QkVCcp9Fu2i0depqhoaTvzc8jRCXoqZztIeFmOhvi37RGu_wDi699q2VVafNOF-X3ls7ly9QMNCo8S4-r9w
        - kind: bookmark
          row_index: 325
          token: BDk2x7TGcy0YKl57047BhRzh8hr3TaWgPL35-hd69KbGdAOpQBozhBqCBZ0YxqeZzxbspIXlaZHUpkOYLB-ZVEyJ6_M8F_cYZ8K5zZ-2ieghfo_Zm1wOlxiT_3Nyg7D7I6YzGfn9Sb2hBXjwcmIRMXme750Mc98g_sK0_O2q7yjgzG7LrOeLB-YhwNUADWDUDDDipUHYxV80KQZgaWXw6YdEjolwaeHXQ4x-CxWcsROtqvKGss5nNvDoyzuwEKi36TWAcYx5v6QRiYtm1aP-rRL7-VOJpokHlSXtwXMPUbP4Z6pXytw6Cleh8YKJPE2baScKiHcr_FeeP9vxnDdI8KKghwNuoUKa63CF92_ZnNngp60gRpwSVh1YZmW47fhakYzWgtDlbPEEA8dGSk7AWAgI673uH4OPJr_b0mT0UpK6xNy1bvmAWvt934OpeXRN_yTStCUzIUasBd8AjA
        - kind: next
          row_index: 678
          token: BDk25SaKP2XoDDOcW8IajM-mj-jeQKzTpY2GY_3CVAV0ghnQbrYIGcMMoJD1QdZ5wl6X6pdGLv-nOfigfz4ctVD32icj1JXikoHjpM9M7cWj1_MjBY3GrTLp-oNGjTv9rGTsDa0tmVwVpgBieDP7i8Q9Wr7aYm1cGBJd9hhMNZE4ELkRKaVMZPOOIN7KaOTUu77lLqoPdenh4sJyptcGOUyLKtvBSCYVN8ww376vEwKzpy7KYSXAUWJvWsAQTSbnK-AA9UC2isTVTiATR-JR3rd1Zwm-NBHrih40Pqjfa-mbPGVJ0rJEZwjEZNe08LKKBpuGQp4NAb3_c4eJs2GkSyTt6zY1iIZsvLJdRA793mFvXE_TQt55eV9F5wwQmA
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BDk2ZaG0lTqgt8JsQ5LygHVlKYWDRta2H4-H8g9EMRaAb8UUCljgjmfd2C4uVzn-4XuSBsthRkL3ysx_hQU0Rr2tzjkVAnkWcfyUXVLwAS-icvbttvtZe1s2zB2oLZ5mtdbCTOJZuy1uYCUNM9FYGdgtKNV2stAiNsRvFr0jOnKvi4SbOxJNegQ0v2nP7jlortxOtEGmZot43_Op3P3et2xVNYaUY8jsL-Bg0gxo5OpDlzKhWwP66RNAVzWIGQ
        - kind: bookmark
          row_index: 325
          token: BDk2scZPrys8LShgVrKHqYuAA-7zK-n09tgNVWHI3KOHf2zf2IyY0jyafKdKNovrPDRV12YwCy4mzf0UoECnC7ORcvLUyxDPM91xiRw4FWyzLiJQSImX1LNcXIHjwV5B60gZb5_mMofQCIsizJ3dwK_h-heLlYhE8vFke4tDDNeA6k08Gw21y2qAUX7M9xKdHC4UEBRAphlPs2wYfHmzAjrEuVWRZZ9wZz_IyGBstVf5Zodm5uwIXKxIoy5lySHY_MZbrqf5c13_dhA7FgCF2j77movYDtfgCUjTd9-4eDYUtXDAVqrPpt_i0Y3Gr_ryX64w3Y8h7zFA60penOmbSOE85tafF8UmBzwS11-s5ix8CC2bogxSnCwP_N9P6D2wxnm2iwtnVjirV-0cizlpcD8CY3y104tT5-7nh-87tHOlzaLxF0Ezj0nu0q1fnfy-XgtLglMzSe8
        - kind: next
          row_index: 678
          token: BDk2Seqw2NC2O17Efgo-Gf-I40A2x2ezpvzwL0hzQilgvowPXE-bztRrhdygVFr5Mr2RgtDkLhJr5lVYexHGL3Por_3vcmYcrQP3bP6lm4WOkClQd9VhSyemU0BwZ5Ormgdht-evo9EAMFGTKbAwHi6Pbb4xr-P8zuy7J0F7DPGPYTgXIlV8cLO-n_BgEYhHbBeYI89DTyvj65T9OAnOx_e1syVfVoupFouJhS8GwKbRa9P0XP6xOuC0iMt7TXx1XFwX6FreklRsXXOsLIrKdrbB7nldZRApWYfJunU1-phJtMnuW9LjuYafdiHfaqiivkEcpDo3feKTLxiSAX4PLS-1LLVM828OATPhC4nWAuNa7_pmFfjlUT4
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: BDk2QgvNSxkF4lC9bpkRbQgb-0kMcXX3FH6iXVbWwW5l-MnaI_tmWbLjPQrmeot243coSNoFheWPqzue0JsPA8RKJ4mhqHcPdkM4G6D9OKjun2nqFHbQMtdoFg07DO5gCHaTlCFkajySMQ0glh9DnTb8OhEkFF9GnGkuDiKPOeUSDeOvmA1tCG4
        - kind: bookmark
          row_index: 45
          token: BDk2hRIzvF7DpZZBEXbXr41dTrMicqWBg66jYTxSlFYAXv2G4gVd91pJrTWiQOD3AFYHEx7RjFqDijamfkwsPl-nlnIn9uupOt2Ts8mdR3OdOdoWhcSO84arqomBcOJopyK_jtI6nyEJzxGI7BczCeEgjQgq8A93fd-Ro9zJjWlHJuXJ-1EHa_wFOgBHgZ10FOd_WpOAcUjkhYD4_j4HoLljJO2qFC6oOMaanKkP8PR2T98_aDIlwHgfZ18lKP5SaiIfdxVZEShQiGBAmYJ6rB4QaMNfrQ
        - kind: next
          row_index: 95
          token: BDk2cMhrr-T4crDxNLOG1qpgCZwafLIsDFnOC6Z-Hf_pmsZerIp4uP6eMPhwB_OUvx3x78n4iDlhBnWQ-cFZPyknUZ0DT5-8OTAl6eTEqgnfUzLoTK1FSAZ_XslqbtW2C_aUEHuwSGcdPhqQYjEl55D1YZJKZ4q8dqUyKmuVjDwU-xnX_i6r-yMqe9rmbuk
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh5AG93JmNJ4XIjFDvcn2cTp3d4osiRmt-YMQCLMDpWbGVJwKHRHDBcxkdDtrLJgTwFMVLlhy1WDtS3U1nqdw8lVcwzgzmvtlHBLGoS-ku0QmkfJ3mC-ofxor84aKPy6cXnwlJh5xDfFqnKbss9vhOHkSckcypnTeplJQiMpwXE4YXsyYyoT6o_El41YaPhUNnVhpAJezWP40lApHb0kx81LMrHlHuH1a8HWg0yz9_keqyGqL41aV3wdIeVBbd0sAZ-ExCMiPQdOjwO4FSU4cEEH-8fWdiI4zY9OINXfOVks9agGjOzoI_kM-dGorOLfGoeDRfYCuSNz6Pxs9vIAhWCw574kgLJ6RwdXmnz14nPUuXocvyITMJ5VaQYpe7I6DqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoHqZX752LtXLE5NJlHjqfImukZ3JPfUS3nm8FhX1u6BGKyi8c-6H0fdDoabczxRZRa-zd2mLSgLJfL9379WKgjiIdrPYT_E_Rf0I1EGK0EqOb8gCq7lIOfE3l02SlzO9dj7PHCdcTlIfuTeVHjntWfKmjtprK06jKUcjW0nmc1WouRs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6v6aERfJ7IZGh8lGC5RemvKEwbx5gWIJJ5j2e0RJq7AlkkTukEN-HphRETjq5s61IAeAQkN6q8sneaRYaSO84cyxX6-NovQdKJOrqmaepQ0DdoyS0IrrPnnUkC_I3PwMliKXU4sjIOVxvEjV20EsGCrLK95EsTFd1CdRkKjUCJrcg1bU6NarbAN0TJMsPN3zd7FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvQ_O8IEFGTHv50ndlUaK9eRgJ6cQqe-D5PGxyC_qDzMVi2BkBrUxtguPkQVrGz-pphtG7MgPaYZh8-IBxTsFVHai0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BDk2TY4y0t3J_eFwQMAbey85mmx4pB8AOu7PPdyjNrjwb3SLMU4QIXdE8mLGgZH9kmLEmgtqvVM2yRBdPuZh98wWEaWNM0ia29J1Mx4WUHabazjYKqDX23U9KA-M4wgvS4U3Qiqx9HCJ8mAYUBrtyzlYco-AeHXT59O5-RmAj4pHWcbOydB48TpAUrBDkJf3oGFpqUmzd548uGVezIlnJwd4mxaGf_L3wQv0Bf1D4WbLyTK3wjEBvTVxFKtCEu-cOUCVx4mpZumz8SS09CdK3PuXY1AZs0cI17Y2Tx6bTONvpt5u
        - kind: bookmark
          row_index: 240
          token: BDk2H9yrVA67BbLap51egKxKtCB8dLLBvHC9LKDqPB-pKy-Zp8IS7gty5CHFZWzTdFdZqmpBgi5XrlBpnJzOulHnTvygTlreuuasf1MUUQYczE3sYclvZ7g0LZud2_f1FQsCewxT9eIbl8SeitvfX5P8hBIVaRRpeHXLVB_xUZH3LPfio6VhfM5PCiiLT7ypIFFdVya4oZhOmDuFjP9EWlHFRUZ-0VOz6f0duxFlAcjaNdzBsD9uF0xPuIWlTH1-xK3KCYKwp_v2OK87NIRRMmaEu-Pduzkg93Ph8NLALnZtFo7xjpUwZVPPBl4f3NM2dkl6SsrCPzoO7-1XP5JRm5VqHwOZ4ESq97nT8OVzM97Z8JnX6owFjlpVwZtcWABPVtUsocCxbk_E5SJEb6-E
        - kind: next
          row_index: 500
          token: BDk22Q8F_9kkoxAJYpvvpbgb-g7DM131KJwd_liP-oVY4rELogG9SBn8q-4RdGOZJlVRR5JnFgAjy_myAeUfxlAU3EiJ-oYnCpXcPz6O6tyUYUELP70ztJHfc-yvSJLDI1Vtbqgz-5cjyd3MVhXj6i84F2BUiQAP2v1mIEof6gITuiQjY23NA-B5TPTOqAqy1r9QrxKKh53_J54OfhMoqkIVmBoD5QGidR3zZjx1rd77
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: BDk2wxWDGznYNG-mNXGu3dnrhSSVftDowmVytR016O85YzK4aAkNBJSZiMX9kRyTrT9O_9wSEJoE0BpQe23PQ-x_nkl6GKJA69U511iFxyPFxDUwhM1F8hIJ6_LNv0-tVxYOqf3PaKn_mdf6xqOaE6khBjmYwZXjyxxUGo0Rripw5_9PcFKGbngvuueyiKgHeXGN3sG7Q1ZOF6e5KmfgTmA57I9rbkrcbM_3gALiAx_BDbsxilK1p1_JdZmawp9GRu1BX12yHFvylgtrYZ38uQXIdKMMJ438KYHnNKnba5N_gYzYuna8aYYJtc6H_TfAqg
        - kind: bookmark
          row_index: 240
          token: BDk21UTuYaco_qySZPjLyVektABoU_2PCud7-JFi4M7MTQ77uvvPY7_5b_4JE36qIJAU9ZZ3JOYbWiIIFnfC_8yZZCcJbi0hVGuSWin28HCqnWLLMxkOUWmtS5nXhZbfNy2IMcuJ-7SxhKb8lFNh0NF2ESDi9MZ8OPJ2ebogKCxdAMfWPo64Oxof2PyVTOtPmIpdpJEFJCkY0t3HIteDp41Yod_YOPKKnAGw3oMXJautgW44ndGkWX0CV00X7zxO0YIHIOgCDwLWMwnlFwHTSGn3LqxlSlxLoA8BJAnFj41jWb-N3iy8RVZ_y_zj5Be8laCjp96YAfpJGi6i-gi2t_HoyX17Y3ulDb9cBlMccFCNT10OD1XHQrgajUOg5BglRBudl0LcDSlZlsQHAJjUhGxy_o4CIrb7XifCsNPK0r16LRJ-_FxxrDaJN7p0VvMS5kV0Vtak8TXUqlD8UMlD7IcNBmpGMaZcG9On08-nEDmzJB8_NPyK6t_biG6W7LSU3Ux1Vh_yrVeEu8WuyQRBpgJAogrWkPjYwkwXwaC67-1O5ZUjqiJ9EP25F_w
        - kind: next
          row_index: 500
          token: BDk2voAZWur53LEEpqSprtXeqcfSgmqWu0-BLhABx-k3GaH9vooEsavyTw0BlbbOTXQGN-XM2vqHu0mYo0WeuZUJuQF3rZRobmPqcOuIeSd91EEFCJ_1YnqDdzhSsvbEDayvqQjPq0ka50-wxlQx30medBeO_1exmdGaOhvtFQXe2R28MG5vj_c4yTcfI9iVJn9_N8X_SudqiCM9k_fJWsZChw-E4JZw42LKz1WwUYTxwSvmtWLdCcG_F5RHB5iKA6t9lBMtyhN9GLVK8N40cMyP5WOWB4oAa49MEXapwd-xGe_sKv3E8PpqGX1uccxPAyoN_WoA9l_qJU43af919roTpcG5YXiUEaDG2pnfB4Bxs1riqTKFvZS2UDxb8dFKrLYt6-cZ4yHE
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BDk2TnSdrqt3CM2MbiNS0RGvse2AyA3lkEkGbZUux2oZ5Qxj7wfxqJ5BmZWsEUqYWyqcxV2kPJYZ-R5isWddP4MJOf30fvXdWXtdcPfq2ylV1Ef1f1zcUj7cuf-XQ6H1qkB9ZxiaEvvcV7bTgH8aeD5lLV9BZL8adM2nJgRdZYiVF0TnH5mMBdzPJuHxh2opp4A-weVlp2JgNb4ottvxw3iBP7GxHI2HM0afHNZMc9YEeRngGEm8nZJ6_ajXc5wujYmBWUI
        - kind: bookmark
          row_index: 240
          token: BDk2Gam0l6m_XL-_fFewlmOOpAZg7NolzzSh4X7G9f7Q6gTys6feulV5i6VezGX5dDFi7oeFBOunUiG-rPDTEneGZ_CEnZVFHBl-wpU-zDQXTnyoAPvUB_MIbUtjm4Q2K8uXhq5_kqBhxSc1ZBsA7hW8sma5ctikxU4zqJAEdvU--DZ0dj4CDar6zZpVIrce_Rb4HoyNDPYHVCuQsx3iGei5W4YIckepnWgf_wI58KPQeAIpRGXirO3GIzu5cXehonHcTrvPep1chN0i-ROdINoNd8uBeyDpFppprs8VXHXu5qhcK_N5M-I-DDfYTaIZdDw-NslG4JzHD_QK1kGdZyG4tkZkTF1xzANDTek5guACm6q-s42LanvkcAITUd_oNSdbOUciWy_UPfEFXmj_RCONzGUous6l6v1zsmQu5bO_s05QS-6165fxlR8ukHjykHwaeAbH5_tRD1YOpjp5PoEbRNZPr-JdL9r_iSwCS5Ecq069reKTq4XdiBkvCkqMtDo8yUSzkUVXeDxpdWeGsV_0AdrkTOL1nx2eNxpcxY5qcN_CyEdbbmejmc1edrtE1PyKLHlYyjSylUrRi-1BQvhNreDvC36aDl6OecxBw-mY5umq_pp3qCyuu81wlTz1NQ
        - kind: next
          row_index: 500
          token: BDk2DjTuUlePrpyikXMK8cwNs30azVI4sGP9UnyNEhFZuyrGX__9PD51S2dqOZbVGH8nZ2NCM6xz1wSXz2ToHQgRz7ilogLI_J-RudTWrYRBZ3McJmKk7qlN2gd6Bet8kPdc1DPofksitARy7-n71g6xdHzdQ-vrQn8vuPlmokh-lC1IhEp5UYmsK8_BQ20828ZiHx6p95oGINaBTJ3xIdBwGVXlciiwYf_BJuh6de0ZmgwMM_0AQ44joucxa2xGtQno9HVGeAITGbRdwzqxFIyx3UXq_k_ru4o_nBrgDsURirkBR-WTMWchhgZfcakq8tjIS7l3S-lGpAjMOxO0MyNQ0JhOaYnCiPP6oetYPFynBV-8xQWS7ghDOWURfEVXsGxtBxC-AjEo
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: BDk2Wrj7IDNnyKsXIPNuVDa6i7pW1MnLhwAAF24ZufGfABqcQvQm0mmoipCMlxkyBmW1aCfy3utBCRU3iGChWUaFxDOmOEIdE0lgXUPGgd8Ee-tdxflMQgdWDyHDbl9DRDykDYAr71OkMit-ueTAkizwyFEPqsuKCkFL1n6UvLSiSNTFkWlkZw
        - kind: bookmark
          row_index: 3
          token: BDk2S9vPvfoP3ZDGydws4cayKFe_Zsp4BRxWWwjseJPOT0qsNwabbAGfJoCPi4Om2mG-21BJ7Pd1_nAhSRbxAqgZ93yuTtqo1BukQSGzIxL9xfgGVZVYWrKmRepn0sA5p0kP_624wB8RTfcedArJlWjWpSFi-R4w-c-lpWzAxzxeQ8TqfmPzssBpCjZy72od_YFP-DBecSHLSlhO3QsoEk_8HOcPXXcVv7dbPi2kv9en6BUKCHjMBiUh7tSfV0bV5JHfp8rkWNhPU2bpvBcbVHK3vA
        - kind: next
          row_index: 7
          token: BDk21qI0qqwaX272_f2X47ZVfpXbndNtwWtZ4i_rqW6CD11OKnx0GTQIYerxzLIs4bzj7rLI-uUDrPcLog5BNhashL4myno63tOIm0AVYWO4bcCi9TS9BAbnKHC29nBkESLk1Aiz2kfZNaOmnR41AN7BUoztb5QvSGzOhFMcxVVNqt8muAsZiA
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzsizIPQdkvF_PCQJKFq00_rC4s3YHsU_Ww66QnUEJzBuxFNpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: BDk2yPmbAqUcL0JNJ_Zq433oNkk2dxLiCZDyruicubA2oxZB-kkf3NLBP99Iv0o4jM119r-PzLf8mC9MMQoQd4x9Jgn0vqM_A-gcQtpasTAhRkCG05Z5X3RvSJY6ZD2nT2Ca5fFJc9KKb2R8AAFMbecxaJoDx-2PqUYJJ_eTsWi9qP9i6PVxqnyS8sKjPuQOKZn3C0GBVTDaPVyVNZjbcfXNbQlCpfSl48o7dL2BUjvJcKSq2xfzyzTReodQXv1aQNgH8jOhsfZXoMeqdjHILvgnFnSek3Ljie0OTo9RVIXybQeF_lVpbxdMAgX7rlFrTmuOtzXuwcCRbTuXoQ
        - kind: bookmark
          row_index: 12
          token: BDk2daiIVQJ-lN0r5rP7AaYSXzaSNDJeQe6j5xAkQXsYpVmvWaJcpRhMQLD2CGyqjHssv_EHynxAm3UtkI8mITUOli2eOHiNOenBzwRQMOPQQIEDTH664EAvFJZjXysnJ_xB70pUejnZYF1vgv_17l-8Mp3CXwA7K74dOriEWUoCyiQA6b_mphSL3N1hPPc25KVtiHiijiAz0LreaCr-92aPPGN7jQRIngZRXsgZCYaJ79YQbqDlNkdt8Kw6YTOoiLQIUI_qzgrWo22p7AGZj-dUsjR4Nw8KT82eyfCjGFar7bytWockg8q72x68inEiHg6onJURtQtLQjJfdDpwJ1uATZtqXeIjbU12fGj1XYGCSmrYhL9JUn-NjXTszCihYbwpg58FFcltEYP8eo4HjTvcQGvL6vYpou3aSMeCNb1yo60D4zNPOx3mYNCXpC4gV346PTPbCn76jWAqSTm2GgP3hw9K
        - kind: next
          row_index: 26
          token: BDk2MWktrC8ssTLDvBpbJakvP0-mY0EVgJb5jpLdO26GNXobdyIRS_mRSi7sHAb6Dm5-6D9BVZCIcgnK-RBJmvRzY9iqztOwbh2Eud_FJ_pCEsn3aGM1lbKJ-9br0n5sYI9m9hAZ7z4by3phwsXITiVfb4QsRKzWN13QQ_HUarkdxwK2cxQNIFtJ7Zr0wgGmdqbftrcc4Nxa8_oGZ-wiQhq_dimvpxHTI1f4IjUi1GEckw
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: BDk25ji5_nflpMT9oHNDx2YI2aMahn_CwcWWTwciNFYm6nBa3CNafLLFa5PxOCJXMnp7aNy18a_IkDXZfhgRhfl6LV4vgocgd-qKAuwCp4NYQuG1ryTY1xmxj7a4RFtKdK-6gj1uyhnIRTsy9E3kw5aKEGrExIuPI1zcdf5ZlsIomRB3QqV8bA6w-4FVVRMhRDMcMhrXoDz5su2XecxKeJ2tDqNaOL5mgc7vZQQV8UeiEz-j8xRzW_eyRwP-p9tGhZX2FDn_MB7KlstwNn3YW6UJBmEKuwnOxMcKcMV7OUJqJxcwjAS5198dkIEp6rO29wKUByFI5px55vis4fUaA-GzBn_qV_VH3HyoJ_erjXt-tUvfpwBNUBO95_em
        - kind: bookmark
          row_index: 12
          token: BDk2e6CGT9h0ZdOdJTiLBi0A1WdXiWc7PIxEmHFuTm9aOtZCWnXv7OX9s0NcZZbfBxnpNUHzE9gefuHEB5_qvQjGmtNHTG8QT4bPBvvq5EVTUpD6_nWpsMVN6ugWaIfwkJ1Am5jw5dyASbpBbe9yAyXyZ6Mx7Wadzj20jkltaYl9b7o4SfzgskN_q7BQxY78NBx_eMsVsCnxwqEGnCjTeTojnhvHP6qjjIAC0oi_8v1dUEHHlc2M0m6ky4s3UBlRAbYhRWIbTVbjbu1i2ookFK7ty6n7AJlzzfNPiyD1mSxoHjHab00JvlB3OMTEeJuRk7XtkRkwdKUvCSMDunHL-rawdAEb0ObR7q_IMnYRlSgJ6GRzaVDtHQMuRcPgrbwZjNhO-MNjEEXKr-CL0gO4oQJziHhx1AksCZeaqSNWNC__xblI_9xnQCdZ4CV58FIOwSTSTyhrLFrm0Ndg2g80MSfdJDLgpL3gRpS3Cx7EhxKWDFkCfV8tRNV24Skb4JlI9w5xWFab_nqLMScRcBXgDQ8uJscapAHLsXGQ4mqlF3kuC5g1Hp7VZSHnWccdADfO4H53B07s5Hw8K35C7B6WXWWJinC_hlU1nqxm2vj-IPUUwFdErnonyI9nVxrZg-B4-EI_TA
        - kind: next
          row_index: 26
          token: BDk2jn9UB_QbZM5RIFD4SQXPPKEb0GDAff-W1GXcpvLS5OG2ny9KxPs4mkMICMS_A_IdgkCapcXcKqrEf5Phg7ZTR6TFP_FtaOaXpFG8Rs3AZp4Q2Xhctt4LdiOaDIh_uoGym7V2ei5u-DmswoKbDXxx82rbmQeo3e40AX2O52HXOdbN7uUlHgvUAXP8WO1AjjNY8nxi-7GM2YzNkNUdqs0P4SSuneGAV4MncsskLW64XR7FNIUU8HpROFe9KL-DzYBC8dVah1xvptDXubVmVegXezeqJq6UKOck0eBJfu-bbzltM9F6KBte-M4yWIO-F9YZBqer6sG_oFaHLw1QY2EFCbBAwbciqZxDhouiQQLH-nB-EwHiEHSQqxMuU6WSn-7LWqKObXPNVkuKGPprE3CI7QtuUMG2MbVdBhs
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 4
          token: BDk2GBcqX9uIl9wL5XBuRcgO6bcoez2VVTskmyCQCdBFI1mQlpOlOUtoAo_OjDTU1JtIG9Ub5D0wmKmrYb-7WP1Zl2TWN_EC-8We_ygAAzWrHSNnGyWjMTZr7yVQo1UEK0xrxmsHDWxH3TzVbuCohUzQpBhsVpx1XxXdJ4c75lW83YojdPSB-6kBmLH09IPJQLvN82szZWqs5WS62WqLyWzlfyPOnChRQ6e_-YKJCB5KBWhVtinOVehb8BdmEU8eCvfGOHZrSPHMfJse3aMcY9tX2eR5hOpR0PYN_-G7iTLhhRbU-w_xmQM4hWKG7BEfwZHZciAuFaiwC4Mh7P1_LoUj-b-NtFDUEhRfGnttOBmvyjYOVLT4ItHsyUSOQXwTloXoHn4GdAbI1FeYWBF9d1uOE_3e5g0poR07
        - kind: bookmark
          row_index: 12
          token: BDk24YkPm4gpImPFhBAz66YqDE30dHtlRYakdxRYsXA8sJEoej7av3hxg0KUWodESlfsCMNiRv5971qZwe4xUPzsxnRUZVEv8s1ixq5F9orL-8_wxJ1N9NGtekFCTXir0hhW-LJYBICuwEQ-KKPAUfBGEaeYPjPa3AkpMsi5r-8DZ4nb3DzCMyPTjj_W37bH5RyzLLJRIxP5X2Q7vNWYel1FnvBFiH1Qg1m52sjfl2iUmVGfjPLTVwu97SKmaTfhe2JvQl76yehZLDuMDSZqnt7GDSLq2vIuCBKm58ykWvIupBvvWstrLBGzYmBOZ1A-h_0qqTzOzjOwDhfzrz39nmzTvoc2B8oGxVpnsjdjOE8-9EYxMSHRLgnyj7JevPc2TQ4OQ1xS3MUXYNA0hZ9z2lrvqAIm2zccKhUAe5cRbgxdBLXZosk9596iae1R-gyJaNRkN6KEDgY9q0VZ7Yyuq6naeAkO-ATT6FOxvoDWABKUiTOqv_PswSD-NK7xmHI5rdDHD0PUGqx9MrHReQO5D07I5yKaLgU3wvsinuDhGwXyYy6dd8Kn1prx6WZdrb1mORtFiVGhqp6fFjLPO1hczQ8TNqMFJop2FBgoQys8mzrF-_72o7iiElmBFWCf8eU6aMVksYXNRQ
        - kind: next
          row_index: 26
          token: BDk2fFotz8c-8lQYw9nrOZTnlHB-qcz5KiOrG0kYsopnYQuvHesOa0cU81uofjCqxLJE185iJRBGYxt8o2Va9uOMdHIVWnHP63TTXOzZ69JdSSDJ4P9GqKj7K0MQYY65i8o_EwyvPUvSdRzJ12F1aow-tdpv0mAEgL3aXZlsxy-fNpeyf_RNf1E1BluAHILILxJCFhvm1FbchTuTkr_da0rRkCJMS_Y9QxvnEJf_2mUDlkNsw2xgZmCWqFFZ5hlnPU5MUVwMDlxNehPNB3OTcEOmoCRuxcbcrhimiAb1_2AP4Df3QL7tTkdR4C0vJ9VFXt3LDlcjiILYtIh7
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: BDk2RHqsPajMX6yKBv-XWN5VHJKqpFmn1iq2QY1H7cHvoen9h4rKw2B6KmfZYlrlMqhKzEQ4X7HxG7joROVSqPY27ox-5wHgMJf2vlkEwlCzL_tjImU3zIz89e2qIzRJARnm6_DjvXIJVzxuPEm46-Tkm3coY6kbPgHSiweD887sB_sgYoaFkho
        - kind: bookmark
          row_index: 69
          token: BDk2BXfsZfB6wgFgJRojbMYHgR4wWioT5gf9YCYRplDXLvPmfh6DPxHn4kR2y9FxV6nWIATeS2l1uhwcgqpfMrcGBRXEGrlsoqfPpKPKcnDERBqguqE-K_qz6zwN74BLKDDbpCHamLqm30130rIpqXTFa4GbPmBHegO0fec9KCm9hpl11_gQphZuIofq3Pqy0JPE5k1bKdL_Rl_5QiBrStSFyGFLu0pYVYcN3tsO-TU7tITTlIny_yaikfRKJvnKu_F7PQLe2b4b0PzEWcaiCULDW4cocXK-3WerVTD5YP_cG6CYsds
        - kind: next
          row_index: 145
          token: BDk2wPDHa6TWdYqsn9Elzgpqt790lyWAhd0keabhxwk85RlVOFDTXc4CIjublPtd2A9zQbBoOS0WCrbg7BydZ_bu_4Gcsa-CTfvppqsymQt1X69cKnZUGLmp_Hnt1yIIK_fbt3ItdO7JgLx2C9r185dDMxB52CUrjmvNE5xUn7CR6VDshABMMTUTbk-2DLtsTMsGmTzXn4UZD9V3qofJJ_RmDA
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYOcvUNeaxcxt3Z_URDvuVDZobmNy3WTEMYdLOrKGq4ee__VvLPJE_Rj2BJIqUyDDYeM1kl0JagVIGMjQLyjLr7c4fsbhFDtAeNOlSG4aIKXqSH-3e7J6Rw0dZdigLdeFLV5Ny51kJQqI0sxWUUdRIxJcr0snCUF1Nji0xIJzLqpBwsRaAikV0tgkw5DbC0AcXtxDvekOA8cVPQSULBlVhU8pdqPAVWYTATQ-XUl2Ipr33cxqGigEKgPSpEjhINzXayJKSrHNoWJFBDz3tO3shY_0zY1UyxFTWLaP0fYQ37BI9tluKVWGLedpPpgZDsmjwwJmyw3bSLUNDTt5TnnsJ0aI1sCU_Pfssiwsc-gy1sRSZO5Tpnr20lDkxDB1IWx1bSndeyrUEyY5R7Ka9EOrPHkih6uR42cPiPaUr1dAU7DktRLaDQA259d-AyHYxwQSPnqug1ciQxMSBpIpfQ4B4nUf8ZhbXsVIGnTYTp38f-fJAWrPD0sZafc8L_x1fIOAFrMeALPa3v5Q4nCoBaOvI0FSMmHJllN9lPinjfQCZJTFtcTZSrgWs9_sfjWyKpQSE8P34_AgdJfpXOH4A3golnyYePWk1z5Sioz3u9tlcqIIaz45R4Jf2blb5DjcfX50JY6Jts40m8oFX6eCaKU1-Sb-zbLqaBQd2wJbu5oQYZSBtH4aK6W0WS2mXKe9BaWEv_oKU4jLJ9gw8SWbiUFFsigXnLaqJ2AxAMWRv0fFNytOO_U38DjQsQk1Lcl_qJuXmsEHMhJUy11axMaP5RQPjj1SO4ZqrREYqo9pFlpzBxv3Pl-9qkTSK6DeOrK7lLe65j8FUGNEHcgM8E9L-dgqtrd-593vSNGjf53B23JoFa6G_vMkY2el1tLX3X5KkfE3SO6SWW2meOu81r_xhh4GMKF3ZdQ4QD2vrmy-r8JX1Q-VSNO4breeFHxYyeiEC0C1dlGt9wZqCfltRyUz9ME2MWkXh-3IIu7Rx14hX_Y8KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BDk28jZAVSXWVb-2MAdphmr2VoKWhCyOwqqqSeGIK2YPtW0zLBRNUGI8z5-TJv68UUwqN_Fy-CnTmZmm0o-240lRVkCFeqKiefPce2f_aKUclPhsudNdcAkogt5W0z85PRci1k8bnDiFore4FxOqNy2GAb5vewZgaHU4efWwGdH1MzowW31lL0u_jJDG0viHw83n2jkRe3_QsiP5_cWztqw47C8x9YPbRM1KbGzIAI-w90BLk5PtbjMazaFRMiMb_KCkJfGZSqfQKFtJArUaldD6ApRsxVZ40Fs-vHhJeuicDbRE
        - kind: bookmark
          row_index: 344
          token: BDk2prZxSuuByf3wBE742SJQk1e8-452DXLuhLT9eheZ9IRxgyTYeM39OqY_HOQXqaQALO21JVZT7L7vU19-otibo1zMJdZKS4BPIGpPgVyBdNeVx5AYO5vo_o5qkIObDa7z7D-vctWGD-9Reulf6rLGlgQ4qYEyhf7Ch9W4izPfPt4NW_MvgihcQbIcBZfMjHv4ODVGkt6Ry62bx9HVB0zYpDPm057D-EJVcwQnq7QRJ_VVYLy0_c9qPz1Gby8stHlsKFIHoiNyhZfGIriUsx6XAK_X2FduUz67a1cmFtNOdkt7aXNGYiMjyCfYiJxV0JRa6XtssUq-B9xU0VsN8ybuTHwdi4zsO38Bvl-t5Du7venJmweVCal0ZU19bMDiQsaGgEyrDHaRozZIOAZtzzhT12Qc0KXt6ZS5MI8g60rEFP8wUBi0bhrPpj1Ps1ExVP7TlduHGg3hc02eCp8ZrGzWUUEfOzFULBaXGa-HjOc3R2gadzuHRvlOq9aZbJ18Ld0VLy46_JYziezyaXI7jtRHvQmdEDmQqgA3PS6xtN4j-j4AWWskvz9F13oS3zkkTknslH6U3N_DFZFN-Fzg
        - kind: next
          row_index: 716
          token: BDk29sFgADbJOL0BoOeNRc87D4uUhJV93rp6EJxudUZVokJc0sCC50OkISGDK7xXgzFAP_q0YygIbaEEIkKlQu6JAHq--EvV3yhRx9ZSPaIspSS9AN_mx6jlOVW8T7ZJ9XQpCVeG0y1Kqwf-liEEXqHiiyxQocGazhlAsFiBj4lFIoHnT10XCfi5srpWgL6EYJdoGgJkfFbx6XanWPgpCd2KaAHJSuqy1MTIe6nJ0ROgNNz2MaXtkeSo8rYccgHWwQsaQw3AEHIyv-AbS1jsFYt0voMTAdkQXARjb0eskSaUqgn_wFbfcBBvuSNKJA7RuByjH9LGUi0k8AoLGJ6d256fR8pZ-iMov12ErkdcvIkjO1q5GHluHR1Kg67SqXes_iIO20wW6vaNUphrXWJ4TeMnzSkkarzwDTBBNhCKFD47UTZhXxpEoW5jLacY-7oji-BKUFTjCuSxERgt8j4y9L7L-7yt3rGfiDinWtc_wQUpD1nE49XWjehghVPL
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: BDk2pgbjc5JX51PMgP5XbhAVkEeTf8P24TK7ZWRVigQDfuAhoiOqkXNnW_mmQdOFoUY8cTqsS2bLky_mSGzwTV-olpu_ZMnBAM5LKRPPlmwzExKGloMiWcyr5TZV1Iv8ORoYP-ZmGtF1D4EdXYC9Bb7ZoSqSmIgxS8EFMSdlGDBncjwLIGRENMFcemRQYshmeWrJTRiBkrWXz61S-KGUFcoIjO6fAuVMv0hWmbpsMzf1rtRg-_Ye4ZzyPiA
        - kind: bookmark
          row_index: 344
          token: BDk2Hy1ydzW2TVUn-2XF4yBAmDzYF7nGbTv5srVXzo1jbd02e6aMo5dWIeUBvDYeG9EgwyfZOzBPm50pQMKVq4cQMz7OyRiFdmlOAuB5AYlyTQO9SvFJPjNrQyAoqhoOu02tUsepQtYE8ePG5cowl5LRqsjFiQFZWsirgQRzXeZjH5fKlIqI6z_d9nEWSSMfcP6jVyxXea7sniyoBKgZ9N-cDetqXIe-VK3dhYcRmOlQsZQhHj7JWEqtkNbMV8NMPac-RZuNQejH7LEOFYOy5Dbs1516tPPv_9OpOUj_K2EIQtw91JdKSfB88fT9-VK3rZkclQUWPZbUOi4brRdGd9_X3aho45Gzj5QQDzNMdJaXD_r_7-5ilUr5-1Y4kr8hJKuIPmB_XGGPtbkqKvQE9TZOWOSWRxHXbqOOPF9pXGInxW8hgS0hRrn9AkpYBoSh01FejfyivMMYH30FCBwItGdJtNbKr_opN0KvF0KqIiDrba9oPXipG5It0L0BQwC1SehJTXB-3CeqU7iYoHUBVjl5
        - kind: next
          row_index: 716
          token: BDk2I4pqPTuFS4s7BTJfri1NaKn_M-VoZHm1sfH4VEGvxtzxN0fhUKqM8yybMsis2IKtYokNGLut16e4mW1L_CCNQzEvEBFPlk6JAsdM9XV_2UL6FIT0X4YFetrzCjwHOoJfsC5Ko5ek_5AmwoDFu9hqCo-NUz1Y1rLTxZZhVjk6qjABuchd9RQ8fhNgCiWZk6JGDWryXbQpNXzBU2gQjZs9HRhzF2LOeCH3-cXhaMM9F561PaTq__QetT1NCrwele0FaKT368DLZJz8f3CfO7ZnfJimnyaKFBdt958DykuH7KTi6WflZsyBTVouAbadtHpj7MLDh7F2XYhnxqS75O9y0p_fU15XfQgtDlg85GTUmlE6ERELg9ws7YJWvXXo7_p1YBshlQ
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BDk240dVMbtG4JUm-6x33Xv7OucXojR4--t0iMtQ_TGnDevM7vpNTn6BJduig034DMg4C_GN1oECHKG4kyl36BvRY9fhClt3QdGr5s4tZMM-rUOHemVJWntwcb8_MIvAjn6KQGgGmbEabpxeCFmbCAwwO9a_tAJ4n1WrWRI7g3Iih0Ef8yGb9v2OS2hvxZxbF9cW8ydf0o4xNsW8NKFuZk0KLkjuM60ICPGyP_xI9-GXW_eXW-gKidxtkw-YXZzSzL8WyBr1qFHj0YwmNHmAdxTMxlu3sO0
        - kind: bookmark
          row_index: 344
          token: BDk24LVzpGl6ShkZAFYYHOfnegbQFBQNC7GReUv0tR8LllWmhLpM77yaPA3X_pNL9C7MCpCa4SU4WBEzmLY0AkT16uPorWyGEDgZFUb766UvfYSXYStR_Ny0E9BxEDLkyEAlflY8lX2MhXZwKWksOnx0v3ylz86AcWQtP4w8ejTArdm7iQCOCCMkhGH4X2u47_3JxDO3n_mIiCn-9HX6frfMh3noPlukd5UVGzDnEUXUMbFaLVGpvjVRH_5A-VRTvplCV1wDZGQQibQGfj8feOwueSYjfEn85HSCC5AmNIotmeCgIJO_LqdgFD-PV0C4j4ndhltJBd_U9oqiXKbGSmWcI1VaVTbE1USwS7f8VgXRFsAXwGclfHtT7lhbZ02FTGhb6jacq4WNA_DHUhbTfX4aCxdTlaJrcH0QdGnyoDKSuRS1LP9z98QM61f9QVnxRqXsvoSEcmUV2O8VZNlEIXxcyE-5C1-RyeEMedIEO4LpfBOBRrYc2hJmzhiTTa_cmn9RXZY6kAdB1jZZp7b_RVKalIUFSyxEwBaUqpL6
        - kind: next
          row_index: 716
          token: BDk2qQfHcAlG-ZY8gD5my8IH09481eu7oscemPpJ8CHOxCzZtKM3-q6r2eMz_IEMZjEUwEbaR7oQy06cWIBUhIjLiPtYnWC4cdr5NYWicbRr7jWOBuBB-lgiLX-MyeAcvTvGR9lz7RxbnuTCTSCz3xBdwybDwpg5End6oTutNCge0NtqM90Zj3LeeZjRYZ2tG46ubs68CHFCyAVuI1G0D-yXo9bxd7NQVBIIoA912Gj1bPXq-JWrAHwxPTTKXzRb7Q-dTbxzlS5NpzRHDNYrZO5ttXkqqZ1AEDIYo8t0tqAhL5luzSc0XbLua8nSHwrRhkjcL6eqRVI9f1fGPMn_9wLQQIjGnyVye8UcHq7cQ_nVZMYVWxipXJd1stYwaavGeEE39xBV
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: BDk22i9FtCyvDg4vlruLkK-AIymROd8Cs2lcXye7VYt8VY8e_0haPA6UcAn0Hp10rTcFUzU4ABBK3kx4YXO28hS2ZCrUGEr5zWDC7fhOV0-RFB7YiBl3S8Uvmn_lGvxLD9dL8FoVeBylSlQyXH9p-sOpY1rg05gGzBPoPwZtg6LLjrVJFiwQ3BU
        - kind: bookmark
          row_index: 49
          token: BDk2MbSoQhGbLXwDhfwMSyFPpqHTsrGYIAoHEO6O2q2V09O6rOCwgiOe68AaQ8eEEGxLlYBNnVa3KLO52JURw8nP0oOJUraiEg-Ue0P1K_3Uz_Jb6lxsD9WsFkkA3zdZBiRrVupZjlZni9SwcO3w3SEqegGP2QdoXNfJ9GjlPL_TnxZq0d44fJwHbqhgkPJbuzSgCpUE-VHueHnemUi2jmE9MbonhUxYc-mRi8sdj0PQLu76ZURO0-VZ2Ch1Rb6V4H_isEJAyEul3JBACF_W
        - kind: next
          row_index: 103
          token: BDk2myUnLe7dyFQVHpzi0X6i9ZqTl5ZxzTS1LWWlopRVsXw3LguZMu4yxfh_ZC13Hpn1m1IPdoqawu-U5d2645B8b-WPvv4S7q3wPC7oihT8Ee6YEyXKiv9PVGBsP6rYlmAzngQtUt4oNSzR4ZkNJNMOsHIHQJSEfZaowiZ3U--dWH02pNBjH_4
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZRYTDy_ArL8K8q1pAZTZ6TVWa8uZw5_pxyg_wr0yZZjVvRn46J6NxDMDD14LD85eP23kl1GmaVILyTZZ7Rkr71Ex5BOn48uIWuEhipxMZAh5V8He3aLzzVnBMA24-OiG67wCqTHQMFRDLwh3apBJvRaXhUjhnQo4iOP_u7q_Vdwk3SUgEzmgO78VkmU919MXXv18urXAMDCaZ5R_E3P9zvNqED3IW1R3dgLu5qVH3KK4IeUezgQ9jCNct9iJcOt-MP4MZUWBp1ss1URndP3Xfva7P-dHu21qcJrooQKij7GPpouJmx-PpAAinQKxJX37ldAZhC6y9WcvMlnupIMWlXd_4QY5c05fdxFx2vDpJngYnZoZ2_nIpZ5hfiP9kn-vL-M9blXUFGodVV1ucX60S8Y6lZJ-e4-P15p2b_q9zEHyQJRSY1gWZDeUN8gwZWSQkc8Blhddwa6VWUPzQeCuZTV63CGX_gydshgeD2C1atapOqk3GaK3YE0AnwvNaZHRL6311mSixQwFxqob-_6fqFM7Nfd78SdELdryFvJPcC09Svvsr4FkV1t0qVqTpYlhGhnhonSuYC7eVthFllXpzakiz3Qry0P3_nh24bhq7K-N5BDWkEFGHN2VDIgePgSM6HXBdPlFvoeaitrMKh2yX2mjwsFXj38uFDYiJ_IgEwNdJNg-ID2qUfH3qX9U31YbuzbrR0Nqo0cNEEI_ezYoP9ZVkBnHhwyZrKsh-_KWFpONi2mg7PjExbSk-VfMuI-WvwV3_VTKqrSphjZP-0rcoCyg_wMrI3qnYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BDk2D7sqJRMBv80WoEHQ8a470deMJ0wsu0cgerbnKvUStGvfuIh7BS7FSLB82hMgnAeGgP6K4USxhjuIqVCcHyb-KUrFU9mssQfaCewzku5auZoJyAxTNMQyKYw5E9v8r8JSd23YAGNdcoJ9ADSRfdlwO12ABS4_xI_afKao5gwVBjxBV-EwF6yrz5a95XJaZN4JQIcBOHYkXNIImnfiKRZvfSf81esJNrnj9eMPRo9q7Gj9KssFmOVrmOl8oi5AZBgf5XsQkil14PPIHLLENyIeCDtFHx6YjQuvPsUe6TDRMq7aPYd3peiU_MZSL7NuxIuK8R1vF1uvqYou5L72Cwnr9zJkAUZaL3U9m2ykzWUmrY37LIzWD7AdtyaIlv3G5w
        - kind: bookmark
          row_index: 252
          token: BDk2nHupZPrg8w_cTOvzEuS8ZP_bh02D1dPdvnn4D8q9S0T-zXJGmCNCnjcsgraGW9oT8MDvd1UZAV5GHq5FFjA6EsIiWQtNJWbzfo1lwrHMO4QZ3vtSxVLFjqpkMuaCqSvWVxNiajY2vpZuwKfjWbSBK2Ov-5yi7JkOrsWS3bFHNbeyPIoM0LVSu823LGC0Q26MGAFyNsQL1ojuzsbNqu8gqwfshl8TqBuZdGu8VPVfTLcoWOH2G4fMPGfOz8fP_OT5U_xyGUBnDkgw-rkB98ZgrQx5aZhv4ofAmWwgMkywDTU71zwzH_SNhi5pXVbp-qr1mBQ53jzIxwjZVkSIhFUiuSv9sieAMrZ7m3bDI9GNo60HQo0QlBSBNsgfE8M3llnfW8hb7TDqAHyZIV6oXFgx9PYuZc6ruVUyoDSFKs78JM4kmAWnSGPE7KZfnTi8CB2aoz-9OsA5GgqTCvvJdemTw7EEwyhFGsHCmRZ_Ofhrs63_0sOCsAdc0pBGbXqc0WpZ5BzfelyTIbt6QNaMUzUJ85D2xt8WFeKwbg
        - kind: next
          row_index: 526
          token: BDk2kPEr5KFblgk7764GqZFQRriIbQxVLLbZYDuLaHbH4-E1YvGeA20tf2NtgVFK6siCzBiqjqViPgnhOjhMIwfbS9X5EYQm-jmBcRa1V5O1vhdSKVSMD0TvSJf74j8_a8S1QE9YxW5whjGNM0S-ilIIqVxD1oxFXyYBeFl43I3Sxz9qNGkrj0N3sNtPvKqg1UUsuKMsg0oYfmFfwh5SYvz6uel6bwXqnDIvURgRh8KS1R2dujsrdT4tvZrxTc1LS4n_YVa0W0yQmlQu1ZOrlXx3nq22tfzPIrNGvufjJFzj_1xLDGMjsNltnEKCpbZ9Snjg_Mq9GuEdqtELHdN8PY_YAlJJqpqW9-xQdIlAlrGlv2YkQIdb16pb5m9Q4yGn0kOi6w6yv13xOrcs93HJNpMJ1q9b8MlIsMMhV0xa30bvWJvMvhRMqiOTUG0QmGA3drNg4g
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: BDk2_5BuO2XEnOCULlm2eAo9S5L1Dz1vLR28hPd5XxcpHMlwsI0iQ4NUqOKmRo2hOL2SkgvFQJxyXnY1J-E5ue1uQM9Qd232LZLs2rUIm9nj7DhpaGMZYHNTekEBiF3layo-mBiwqbK4Wh3xdAD4yGKjQGeGA21emOOL8r9weN0Qw4SCWGxKmP9d6_NXoLDyKnGwUWvag8df9aEzVYOXWMKl4EgSAhxOvqtykOJon_oZqlFQn5siEco3SKE-Tk82zWmgnxLvfiR5HDxtonkhK1jlVfX4fDHGaWnzqRL91eiSVwaGw_dS-LXZA2ScfVl5oGa7rC_x-OqXYBAlAmHZd-9rSxG929fEmMgo
        - kind: bookmark
          row_index: 252
          token: BDk2tQ_FahBZWct2q-x5P7uOaBGMK80Q-lPWXkFswKhBDjsnujuL_XgDc3k2qmkfKqI8H-bT6qRNN6-y6Xu_qe6mTiHdJmQlnEOJEm3vwtZBw4SZ-iNXjM_cFBE6L6g87iq4UTIBeyWXcWYkPcueriLFnT88VyuetjUUyLd0yJ5vE7ygitO6cuaLF_1VBuATBbG4Ggj1H2gt4Ry9tKdpJ-2iyGtLcKIbXDWwUaJOzdLI3I7j0Q7byexgQ1CjKLFL60O41EM1cBfOknPRjVU3QVNN_UK3AzpGM1vEQ9-hZF-PMwQkQOzB7oVf60U3kvER3J8FO-s_10rJbmrsg0RqJXQJ2nRdpGdixNNzfel_RB5rfVDWXi0Z8nnveJ5O5Rf0ti2KV-Vr1L4oE9TPekaACY17iOGHboFkqyCLLP78Y-K-kZkZ1WtQZUbEXRAC_7q3bY3fwfgI3rstEsHqkPD8nscVc89aVIWSZf73RZWpJK4SDVgNegj1TFkPbJ3PUFFC2PJhTefEd8PeQupHQoEfMpTXO0BTPXdX3dcFnWAftbWIrKUNmyEz1_8qu9Jma9Kya6E-D2Ciz6drtmyKy1fYPtIpne5ULucg1zgtD29JR7X1fbW_L6UYHA
        - kind: next
          row_index: 526
          token: BDk2GAuKhHQuDY0Tilg9DW2zJu7Td0ZD2m5gMe0CsKbXvCl94qQ5tlOSKYEGCWqxh6j9P61H-o9IQlfThM5aUy699E9fVQ2YdOzCT-uHrx2DHk8EqH8KEBI6ryV9zgOQ4-2s89iHiM6WsjhrO5aQPNzrxWihZh56IPBK-lwKura_apSdOhhuTUOMlxn39LPhG0FVtrMyeMlL5WK83KLdnHEGRKiyE07GlqgSgn-so1Htwqh_g41RIe3nSBNePAxikLS-k1RygGUpO6M2J370sK3vF2VFRnfLoALazQFHcYphoPvdc7cVfGtSst3F8AIHizxHqd40awdXA3YKbhQR7a4faGGNYBSor6QS-hnnbt_OPlcJYJBWtn6moxVCTV7pJT07UB2NRHbP3e6HvNPDOBiHoaBg0OFT0inwFNoH9x_a
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BDk2wiAI6S9mmQF888q8qNvzWVld-88BVPa0j-Wgq3902QCpsx66WoV_Fk_LdTlgIXTvzzshf4cBlkrY_W3rtZF-WUfpC4vu2xl-Wss3J9YM9JaElrvUMrfDrNiw7gNV-TfBZmp5xXg3p_JVK2P7koCuig_MqPbMrmnqNJM9qonuijRMPuFC8SRCHONiL3UYhH51LP7q-sW9gU4_f81UPTs0aLw4GPLX-T5pH4r5jtxh6-3jfP32vIATC5YEcTZOKOUW5HjIi6Lsjak-GsM-wJ5iZUeHTREYl2RcutqB3Nf0HsYi_fSqcP2TMtb76C2HM-2WAV9FpUlfoaVXQddiqWtucH5n1KUYQCRXxmvwLw
        - kind: bookmark
          row_index: 252
          token: BDk2_OPddY9STDJ-G9RQWT8tAEFhrXcSYhMuPtGKcgaDlFMba_bUJ11DIfDT6WXK-ffRiHkrzWpbArZmTElvKxyt7XDurgP4xwXSbyvrIM-BLyEl364ZWWUl3qFFpErPH9IsEXoZIxRpec7OnQhuiJaL7neHCwM-5GUrcm0py0X1Vk167a4CykijQ7WVigKOYahnGrotdmIPXj3uKN-snUXR-BFwXAXtAkU_46WRwWbMd5e8qW2xBmy8uwakprZK_KXH-NIwjPMMd4IaVFZYNrA63fEQxXmZiKLB6SqQT3sLT088lggxDr_CB50eHYTjfCpaIMzVgFUJGrK5SyiCxEUsIiGGBoV8H_nGkGi3lEeJudRY1ib0yNUEDUgX8256KqjSFyhr9o-N50Ttocwj0Hdb-9rH9_VNxS8iMVhkkhyY8xnbbTWiAyJgp0nGT3MEuMymlZhM-U0pq39JEQJbO3Bij9QAojBAO5gURITSVEax0ztvqL04f4Jz4q4e_nYMOeagdpuPp9JOK4-5GyXvu8FUrslwJNiPLVh34zySSdik33gOhGYpNGXYZIXRKFGZroI1jNWLHLnCi9-x474OMS6q2sfhd2k9A-SHtMwWjjKeuQ9ffRlEICXXKZBx9OHm5xX2ncNXfO-TNj_pgiJ0FYClkxhUEVlkDp-VdA82XiqAIDbuBTTllA
        - kind: next
          row_index: 526
          token: BDk2fmsfu9AedEJdLc5ccxM47KWJCbZblutBdfq2oynEufgkK6I__f61MJmqfAA7RJaiJSwQbbI2V21ZD0GtbHYqwro3Q0D2bCuzvBwSjz4y1_hMigmNK4ZfFlmX_QZ6DxVV00Hh-KG63RS_mHteKvSnzxozF0tGKg0yL2Vbwt00Ae2G5RyUoNnuEu9dXCdiz1CGhWGk7GkAhVVOUYLX1EEgJ_8kVIizcvqS2G9oaE6bgYtRQfNqLzaPWI2k6BvaBhyvAiURC2E7VsoEJB6bWPmHiZL0BH0jx1h_2kH7WXosrx7rmu53-b6hfQGPQe1nmBVptire9M2t5XgKGeoySTixtRjaLmWGrOMf_ehkD99Q2bSTG4n00s92hKVr-wGwlGlIW4apD-wXYMC9Gi-ZRlyWsCvj0utCEk2sjEHRhLrQuwmMdjAu
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: BDk2xYP6VQcqh-wi-7pJDH5nEEz3kJuS39W-N3P48ay2w6ezLGNj_CcPKlXk-PsUPuk5MDb4Nc6fiO7aeh-9RK3wb-ySp5MgPZ0S4aIfOfngBV7LQHrhcf7Ybbp6kvFMm3T7TJzmZw2DrBUXmuobCHS5pT5Pi_-MrOOC6pjiJY5C-qiIVgIDAsc9XEly-7mtcKkTmV17p4Q
        - kind: bookmark
          row_index: 7
          token: BDk2VqttmNLCq-S9gA8vzwf4_1WSZhmuP94VPWphpsdojAf6C-IyN0zqGBDOkHJPuA2UD_MrwwmtcCMabSsAHR7gCjKb8t5sK0N9N-obc7hSO1GWvMXDpxoNsRANKLZo5AQ-Nb8zUjHOkXBGrg3GqZaE2jN7KOnorbMGv4gtGEIqpicft8sLJNZu30K0fTAAhdTiFtKwm65pr6F0QBpUJ5nzQ_IfKhO0fuXB4vBBAiPjcbYa6b2J8oQ2He9DjNUhpibLp3HFlSYpM-LnpJMI1zoK0hOzpbR3pXXBl1pKyxxM7bgesMKc4LkVnc2jdnO1peesynA
        - kind: next
          row_index: 15
          token: BDk20DJRFFcY3LHv6mrCVFkomaxmr0_0FPJ-hdtSvtsJlNuI6NP0UfOLLpY7zf0ISTV8h8oJC308IaMyXddOp1UsW0Y_KHzJQr257-2Yk4DyoAF8W3GCmAO1E1u-8HFeSC2G-ipLeLBRRCwZasHUZY1_zQxUM7DVedgJuzP0T-ZYr_CyQ955vBVdtz54hW-J5ODe_s3la485
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZNKxSOBH-0FHuUvueWH9pkdRsphFY2xkoFzxeA_IW6e4iwG68hBP_fyPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BDk2RKb3ru8CQFrpMQ613zM7Gzk06GjvHNOJJayMnhbeR0-HwLGC-ZmUjjTWvnFGTZbT3rJvJmbro_VKYeiATu1fd_MZAoxow_pAvkR_Br-RWHmrcJD_NLc-JDzkj1sLd209QvsRvQxjEiPwQyfnuAGqvXDQTBYstG-MunTRn6-7jjMUXnzDD0zvROAsCjSCJxY4ECcnPG9HW7QLqzJg7ZLFnBqwMxDyeSs1FVXwoaJjdade06D8qsIkh0tV4tuGT9nrZx9rlsZumeA1mYx0D0LoNunOI8v2LcktrktS2nI6ndDS6Od31FX2lsTYS89G8VD66RwqLvNHDUrrRhp5ch60aa-QoVTIoECrhJigzW0fXk8PzIRLdCATiO-9MPaRGyx38eNE5Q
        - kind: bookmark
          row_index: 12
          token: BDk2kz9jtRpCN9RcxFhrt9zLwFBaXGxFs2TmZlAaNx3BEOPUBjKWeSf708UUk2wUbFu3A3TRuKRtBrUu0LN-cOX5-4jHOuZla27BPtPLikRwyL5wVBxbRKWgGNGRdSpIkUqA6nfOB5Z4Opd3RI6xa-hHRaLtqUr8e6Hcqu_dbi0RGboHO-Bz9aAj2iWOUfBJiclYq7GYrEJgC5cx1NN9TGoYwGFZlkR1UGEqkOwxgO0P3G5MCGZX4lbilbkzISElMMJ5J5YPPI_PIjSM1wIisxESBDbfRINvud5Badun-mHErP7DZE_9yRF7CA1UL0pLWnrjUNZMNXryF1AhZX4SszhrnPoRvl7V6MK2RMX_Fk_2DHz-Y6dH1yJXPwEV5bamVk884PNEL44qw-2JPJZNqmVuOgeyeJP6w6L1652U_-5KZi8Q51CdPLOtEeUmvZHPyEcT23_z1j9jSL-U5mfcW4vjtW1FNiduAIufs-W8fJbpsYaE5Ryyi73LLDl7hzpUy2hTFJL-KVI4YHgvAg
        - kind: next
          row_index: 25
          token: BDk2gLFa5YdZAAr9DwoDC_oZpmeGn65XYY7lVVhSIcgSOcp26lvcFWvCK-Y_ETUB7vcs-i_VgBj0L3Y3phx1om_Log6UJtNJtK_IgEGloihH-0FObQgNYojBuayCL4vt4N3w2IfqK1UNSMY3oOBQvwB4LzIyziiN9z7PwXcVMhREuXFu3hm8ObP3crzR14nbnSKo8t87LEM6qSbt6o-I1qxB0MRV-NQj7rWty475Rmah9vEyLpgFnn80tg9tBDjvq46tBRxKgVp3Fh0Egnsit2fmbl9gCCFgGmt29ppONEx2Si9KYnNJvoNPqy3uFpsVN_wz9SKV8UXhC3dATJ4t5w
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 4
          token: BDk2G11S6taHlmPTW9_38sgkuFnO4mOWRXsuI-jC6V38205T5EAnG0WWPAQvRYDOi-4nkCEwivLOv3zzCcezCJmBkFyV8k6L3Vov6jxTIyo3-A0JufSg5k-K9sn2wz-4VtZhu3d9utLXAuzaRDwWaHlSckFWJ-BfjoIGZiLRsJhUacFHPBR0IZO42Ue7MJFI90WRMGL_7RVf0driNAGrh2Y-mFuweIK2s9GLtJsQq4Ox0V3pkMoT3wJhr-cylGi-84La-CtEVd-TV8k4S_knm5XNMPyCIlSFVfK6i416jdG-l1y-vAMM4clwCR-JT4-AfJvbCNczMm7UEMWtifWym68yHtq9VueKjI6RZipcndlUMnLa8qBBrfsTSF5oxwd8VlcvKam2Zc8xc0QLc59Q2jSAh3dx0T_lTklDN4DHlExJiV8
        - kind: bookmark
          row_index: 12
          token: BDk2DYa1i4r-B4qJbM4zd7cPmmqi47oORBTXxaAVj1979da3wRjULFmha-GAD9kPkbpEv601RWyE3cHERmXTh-SN78Lem0qPV2kyhCniFUOcuXkfOgCi0smLqEbcSzGL110PDdWdi_krA60Qp7ryDQn8gHyCBjzG2tyjQP-IEOh9KxrLUyPJQCX_-SOaImBMTIJsbEV-1292G5m029HJx--WfVwlH0T5QuqAl9wnMJwk5f5iwqskzUgXJ7dq370j1Pzv-A2A8Q9Cpt2wiTFGI9Av7AxUW5jgDASnpq9MTrkm0_Vo7AroRxDOeBoP8l04ypPiEostuKD8cWJvNKJigd55ETcct1GC-cahIKDZlaO6cK0Ro231VA8U3PxbRU7uRYjzN80DpP3LxujcD1vLvBA1KKAyXq9RsltkmM6pUOBGszSyFZcmjEKlbzDJc2SQvs0UJ0ImpkmHif3UESIiXqaEVnijtUgl9WlhbaV_1t1xUKpnxMiQ8qO6AtIF3Asi1sviCM9UYq3VrJMwVWVo8y5jhAzPXg7uZ1kgMbCGjF36ZR8mmY0QqtmC1IMByO-uAq050CzuDjGzJQo7rdszv5GDTR4STDc6VLmx1iZbyySE3K_Yi_gmRoNAkNFrgg
        - kind: next
          row_index: 25
          token: BDk201zQiaBiVILg_-yNJ3uZNut79FHUb24Ff-55XmH6qnJiAnf1gnQUq0WjakNMeXoMC_dvREqkRgmLh757JYk31_G2HAp0Fs8_eXtrNeAy8GxEFTArbluUHreJcJfrP59y0oLOMaM20onTNzUQ7eyr4-e9_j6uO3Dqas6RPYmnrhzM1nfZMCaLgc3e9Uc_VCKdHZEKHrv2NU6G5hIAsf26HCQhsk4jKM291Qlo75usXzqon8TXvVmyHA_YGShmxWAzIx0FmdBi48xMEN6uEW3wg3UrZV22y216Ecvce4Sxx3K5VKlERVamr125vlpU6-xqO7Z834uDZ4hoBwOPsR7KmmuMYwE
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BDk2xTXoD9JCUxoLvxIGJMOAav_g39N8T2TqK_cB58JXS_giKYkliGk-pv7YTI7urJ3pfBhCIPI8NaDi8OVHJpy6lK8SaUe--VPIy28oo6hq5LJZ6MVVdpJ6rUQpOFIrfU72_063wua8KY69yd7P5HN86QRlOS1NthkjbKdWhoVWa6fgfklCJnhvQjEuipUIVVRyZ_5djYUASyIndlyjpC1tRE0JyTDmlwX_5c0Keafe4jD7eyprUGFGHWyeWZm-U2fqRW6gjSXlprBQSvlDO2622-P60irOFTZXiLEjQwJqltpiK20OLhXh94a-HwRB72Q3Zyl1UflhmeViSQP9VRF_ufJTVxToVWhcPd69SMZsgVjNgmLz3ek0AdhVg5_v9gGVnqC4e16OTmpFFOL2SPsylISdb4T11-OVfGE
        - kind: bookmark
          row_index: 12
          token: BDk2-tI8qYiGqGMMD_wanora7GCp5lyc8kptvPX-s7QZXiUuP0k3uD3GwY7O2azGIP5O0uoTxCkVsi0dJ9UoZjoXBHd9owVt9lrllNUPkbTAGU6AUgN7J4d6sfVJMNBfVarefmA_5rW0PrsjKZNfp41fcCTxfBRq1YTn6JASZXFzJ7x5Doit87QAFP0tkNreBO6iIhmA9CvBcCGxH6N9Yl8jFBsR8qpY8O5-z3JSsJPaHSJqbCVX4NwB1Fgu7kIqyZIkMKLQfyXvXvNebjc88xueqns4gp0pDcKs2R8e82wjFQMD_kykRUGTMNQqmolIui91_Tbis4Jzl3gOfo0z4JJnxm-xbB-jIqT5qiwd6FUJJfggRGwe4gzBmklJBUBsRjJzYYV_zkVTYju9gC9tfgdjZy3mdmOhJfZvEkGBGnxobKrk0WyD92tUhA38qIwpBla5orydxujjBBYmGZwyfq5oFPp80bL2PEM53dOFsdQYww25RdgvvQxEQM7BT0YDQfT-h6jdeRCwTHOIuAeo_e7E0YIdRYvCGlPvy8GRILpSD96-djPpvmLTtLhPYerRQr598O8ONeTe-CBrTfrt2363FYYPMNx0RiA2LpySS-jlMmhyaWnVwu_4L_AnuCwSiHqa2AWM-b7itpzssN7drkWxO0xwIlTrbixsJ-upAVvPSu4NQm2azWOzt6iw
        - kind: next
          row_index: 25
          token: BDk2c32QC1kxV8buiW7LzdSd2vys_7FUAjyse3W2rUn46sC7i8bUlrzS_2aFAVQAzVicte5tedOlAUof8YLvk6yVbhG_rLaX56OfIPv-C6zVZ-amdO5XsG0FIL3Yt--fwozNIaJva-0f5epGTcWQY722dv8S1yfOaCLJeQ8eTj2oHjRwa6eZFaIJv96US9AQ5l8WIxkHrgHcImRph1E5VjeHv2S6n3CaxR4iNz_fIKioCPJGJ-MHOiKRjh4TGYWUXZnDD9m9v6GqnwjuiovGl_L1TjExszmV3b_HJlRKI6GIYWHqeQJJxy-Qy7KpwdgVzsHOKwGiUfuxi4KgBxg5H5BQpYfe
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: BDk23IE1OAuNRMIqDNZZ7qLhAUopGLY-czc6qKG2w7unXVmG6CM29qb-AVo7KEm0pcTjYiPu3nzl8qObd6XvpHjNa6WPQYUmZJq4zaBQ17I6LdCinLFYkFYfQv4zEPFmh6TXvnJgaqYRJ7626AmlKX8ns6X05YrWNC0SS5CwrfiKI0ePblDVmw
        - kind: bookmark
          row_index: 60
          token: BDk2NW3DTcQ3fhyvRY8PI32VWXsxZSTBSnbXi0t0ZGi6NvadMAboD4CCLKX5B3CSc10S4PmpKzb3ZyC16OLGutwyLjigG56qhc2rpIMMNPTpCL8AaSVJpNUm7nMa3CiyrqWEo6ghoGdUJXnF5m2pQWVZbdD93YIe2bqMFz42nyyNMWLnSxsDtfc4cG-X2UZHXYDkNksyvLAAHQovcpqfF1-kLSr_7VxNVqgCkPcCGGbTqzdzu9EVM16fnvgY9VEgWJV0Zqwbv8SR14ohP1FJg2teJ6-LVaVKwV8GgaHozAa0u7K0H-W2cBb1Fw
        - kind: next
          row_index: 125
          token: BDk2PuCki8GexLQVw6vm1HZzjmxS9VkAqA8Nl1F_DTrvnCHr8m3tTeNeGaSMe0Li8Sn92OljXOoY4PDFxcIV8wBH649fTmzWwcu1i6FJ8esTLh0n1NMMXW3Rt8TZYZ2WIZT-5ELrt8CGQ38rse7LpUOkzs95UOk_VqyligqjThsshq-5TYMtojMmtltEeZihYvsS9rg2GD2RkfCZxrK0jH8h557lxqt8IzOtxzPDjb4FPaFoKeyaGXCjs5gipX7NIwd46RolulXnlg
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTVFDaZciadFSHI7lxOpKJwZrF-eBt7UL0fj5cJy5zRQo9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfpZTMHzwS34PQ2e9bPSjoZBzp4iDmQBNrJqI8yiqRz-SQX01JLoxe6MLTHe5Fr4rVDzbdu9947wCmh7sP8BwKaI7TtbXr8Gb_-9Yq64FfzjBBXJ5o44lgbkxobjQJLmG_1iXnJJyEGyj0Bt8RhEGuRBXo9Cp_PKq8RbNWokx1_i8BF6tRtZFyJ3px1o7DeYgCDrZVKePRJhihyoaKPOQcXsSwdhp-qSVlR2lmMeWrVsmLApuGK-KFMfnu9yTmrBz90K1Z6sznd8epq00cE7GSOdhRz3J1s9NiUsD9Qj3c5csAxjW3jdeqNG6qSpwz0tNQHN9NW_yuTbRn-9lw8fg0qnmuAb6GZxO7WTM3gOZZ3jhrV-1RgPgQzAZdbIam64P-e9j2aOm0X8VJP9R6funsF14gykMeL0GnDgMZMuOFlsq4DvLoII1VgixFQCjOTVZ8rZbjLoUHuPhRkJ_SqYy40bsbp8ZYZZMLJ0Cdrf4XMydY0YuQqk5lZLurZRBQZGdgFweSUn3hUQX7-SiT3-B76UJU9CQW4QKGC3m409h0Q8T-pDcNDCdTnyyDTk-1cebF4E1TzjHiB-ALAY3CM-jJIYnKNelK4T-7WMcOjHS9UKp99SvW4iA7RthB8LyYegCFNzTq2FeXC1_upnyupD8d--JjCi-Acp79mCkoOcXUL2XBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BDk2e9D-6v_vO8LkSxsZFCJPlk575O3Qrifquc2RH-wrFauqlN2vCmWVugb-nWaaUsMDi5W7I9X63mJ-x94mFmPm1MdgJd961pogN7pBhBRLAjEJfQlWllt6_CnyQGTUH89V1sGMPVR_mnFgYcJvwSXcadCCah9umeYvkEOtBoZFCLUlPjiyKEd52BRZFbBr8m5VZoZUc8gpmo57gil_WQnlfNGkxDIBgVPkFDgfiJtt4JIuCeEshbBIksEdxE8BddVDQTH9o9J_gGpflBKgtV30
        - kind: bookmark
          row_index: 162
          token: BDk2O6W4sIEdbrHLoOVRir66zFbHhcRnPDUovVnhu2n5MrDbHsr66XmWZCS0LASEoXqG3adU-Tdn9YqsmDP1fkRwQwRqzvDtoCLmwX19UMGNhAJ9twKLBVtQq0MsMHefw9KQxk_qrjPY7vB2EzY7NZerqEZhw17MfavOmDomBd5cIHcJWPKxR5nafUyoTKpKlQhczmL_7GTm7glPDLTY4plmiRRNFVemZsiWs9NcdedQmEoIFuQJiVb3IQ9Id2AMhQYE3SuJpwvwb_aMbj4uRaLLSeID0WH1d9uaMTV2Ui3dHa_k1SHEnTpN4kU_zmA-2pEwMn76ZDBOfjgvfW55MrJaOiukT3s_blu0xulmEnFYNBMdxh9Ukk8P2T_8VxFXEefdlLGfBe0-8e9p8_7-S-argfKS_FjtRw9-5JuhQ1bs6igvFyT_ezy3i56GeeIvFXyU5uAbJSFN2Lq0d0FuFGypADiBy4aOWFllnSMcgQgpuWnL_HL92bhFhUX2T85wDVlog4pr5nCZVExn_cVMd9_wG8jRpNDWwamn2P1KSACESeBGE7ZoThkZeKJA8KdtiHKBv6Tmoj0Fw_ISxRlOBWGLenjpq1Vqpf2bOunYETM
        - kind: next
          row_index: 338
          token: BDk2UA1RLTrh5VVJ7eVbQ35E6xx8yKgjqnO4vv4cbrvNkmWVcwkUom_w2jkMnfSbGxT2YCs1OACSGM5Wg_wnkMKQv_p6al4GGM6ixODgDtDd8WOapl-98viCvC8JknoObBxXajCgGJwhgkxltap96l1rOj2ArnzNt1gS3-AhC9eKvbVhyMRRFpyilaWa1KhDI0ovpWvEifagiKBrZwThB_pwk-fvf5DGWWyPBAXpHD_jro7RtwT68bvYdvV8A70JbndD-ou7-CltfXaBcDH6SiEAxh0u7uHqmZyg0WbY1eDcvyVIgU9ET7fEGLEzdLgJ8I7fN6vH6UtWt3F2imwaoqx1M26ar-38nQrvxic0aMWXY8l7vTPK6mAKRwt5FPyUdVtAAA0fYo1U9Gv4WGrwp7kLd2DgEzP5eL5NJpWrp39s6kLGelPI80s4KMK0-m22Iw
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: BDk2h5cy8PjMUDK4fIzqD4x67MW0nW5Tw7a71p1dQgNCws8r_AkNfDeCF6SxdMoMM35D6yUOoYJXvdWY4HIeMP0rWZlfC2dbP7Z-0opBnsQwvH5WwaCghl6XSlWmYfnobmYmblvoXY7RmFqoV76EhFWomlQt5xhzVVvjh2rMZZoE4FCWD4DSGq6dCLbyawridyWWy2j6ENPPnt865Zg7IN6Hbf0iJe0U_FoKQ7v78Y9pnwzOwR3locxn7z_m
        - kind: bookmark
          row_index: 162
          token: BDk25IkdiiyrCja4lU43ifECkDFKnJC6eYq0aZ2vG6_1m_r7Kg5iMTaidGLlOqRsBNo09zvVpVLmqaVxrqLIZxQ6IXm2OXKHq6LCS7rcVgkWbJEmt0r5zTrD8QGambsS8xwNXG64sFRG98kZWy8s2YmqZk8wWfesf8m9KGwu57h3xQjCXeTD7Y-MEEMvO8LEbzP3JBYbPFVo12q9i705P7roNSo_p0NQoJqVjfKbGzRGUfrdvhYDLUqAR9405gQD0UgxRIxV5FhOM2ETRosdGBM7AofUZBkBT8iFHMG3RRb4_GzdbU6Y-KA_IZew9v8k6uztuZIhs1-XremBfaZeOmK98VCkZt7I5rSbVfcXkYBoI9bU0r3CGYHSOsv5c_7_UwpVErF1mJ1f-uYLZ8nQ7gPClquMEcKqvIgxW_3ft_OUnZy1Q_S42TliYYW3eUGDHkV6zL6ZmpzlrnEXLmOdFNHtRqPUZUQ
        - kind: next
          row_index: 338
          token: BDk2arJBtKvwwxIoBq7juXHG1yonYVntI8H0mm1aqs6N_h4AidHxlHZG6V264ljSIzrLzrjdjEkcyzQD096_1ZqsEabqFRFAFsTeFa9r9rpG0b5t0fc-Ve4BFjSB9gECKB36dWqBiR8Jn660S1hXBV1Dz9f_NPCVwnXgxBqmKItoQd-Nxml4FWwODpuFZscl-RxZGCssfz6cvWeyWtjU2G4rPhkBJ7o3D-BX39J2DzI4DkxeGPrgTjYcpdjp33R1wVOi2cyb7VF0heyGzMpthYvWkCNSyYjhB9qy5F6sqMTlBJfRoxvpN5wS7a3-hAVjHGHz4tFvIRT4Ib-SYpfFFQs90tssat1ssM3mLWFwrOyK26lBprE
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BDk2aey299nm5ICVXZ0QOr5zrMnUMjDRC6AWrAtEMaRIYllwzcLGjEAPdO7m0NlKpMJOvy6gcFNuOXQ9e51M3_UfRvsVDcrFPXT8d7lBWK1j0m8qIAuEkecaRNTeKeZwEvN0jYuRMJzA88CxKIsEPz7FEBdK7hI87KaxDaDiHICQ2T6fFvSMYmXKgOJ0IonWoPes-umJ-IGAfjXSnnsLdIZV4M7ACOOa4-dK2lg5RnyrAhp7mp696MnkHRbReK7vkKM1eySmEJzCWLokwdKxtomCgHMRdNF-p6xqlU8
        - kind: bookmark
          row_index: 162
          token: BDk2a3X4Gc5oz4TXmRAyOEgmLg6a7uszeouVtbWnpn8jDFpX4xlr2KyXVubhhdQdrfyjKTV2v-WPJ23lunb_cDI-QuYYfFNxij-hAOgG_KQlVAYXM6V52u8N_wLknP5Cubm1mWkeooJBnoVEa10_GMKuYzNvQkGFVC0Tn3Cg-3-aBvGTXLwAuG6hVqhPZeOtHdJXs99KshvTTQIU56getVwFHKcElNS_fZwsGeMwACWQez4oEiy-vl5vGNhIK2Q8N8VQkXdQSyKl8Yf3iCR1CBY5Zxop6-okKJxB2iGIhojeNlZmp00TD-2y4exLXCHeHyhB4uxPLi6vnQdLBq-98N7tBJAyp1LcL4BtsBt882lg1-pIvq2l6zY8G9B3IVFkQMVILOsNd4hGsDPXXZ5AYOQuA_6Hk5bNJ-_N47TioXI3MEV2Ilkfiory1k5VrcoCX6EJQUPQ0jUXlNqEZxsdXuDrQfVr
        - kind: next
          row_index: 338
          token: BDk2yRVftY-ZvgJCjIlugur69w-xDvKYj20hTl0Xb3uilJmLue4vsTlFLwvNERL89bvYYYp0lsn8M8rVLQy_TvN_U5U-p6ymME623At8uO5j05aoWek12pyeHSBHeP4DJS8t9SbRqoE382-TtCobfPL2hZTZS9_w-2MO3KvWBxDSQTPKulrrDLj6VcbN2fzVvPR9K0xJLqaMItTmE2RIuKyR86wkp4qvhaP_JOWs3yPNv_niJ5zhr6AOEFHn_yoXl5YYG1yzjEFldBZY4EYw2G2SIwo6sdFBPCYaxy_OeeatRh534GCVByaCo0Ajc-B5utQvcki2IOGKr_PsDwMlBcP9WRGlOH2vM6zSBLjIkYa74hAWJA
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: BDk2cC4VzGHp5Mrv4WDUmsS9f77Luy8WVbqL3FUAfMUkpkIHP6v0_eD8hwiA4e_sA8KOIZW8B637dbSKK8VwqrNfCnux_GeQtDiVdJ_2e1a87fL_cTRPONXDdHaU135Jpb1Eqn7LTRF5JMuDI1WYsdzxUws6cTAfAXtUAoCiyTxId0DWULcaWakuacRGA25x0naJ47LX1FWHkKo8cpUe4ue-Jw
        - kind: bookmark
          row_index: 31
          token: BDk2wNhPLWryjAbcfh87lPVjIwLdKUL--q238cHb50hgOea4XxFhJdfgnQeTOglq_VA-zvGhZVLiL6ojKbZznLvIHR3efqgVK2XOtU4gtnrO0wbpIZrtVFpy88UDZT_Zkqa2v2b6WDQMCHDb8rdS9WkBR_82k0WBZtJL9whnrOtunugT8gTTaa2Uzpv4azw_YzR29YNKm2aMr-P1WxIqb_7T9d12JSyiHNbB0oSmVLYnxg4n3IWMAY1m_Agu4ZEFxKssMOnsT80K_jIwtULKRGjbY1YTnyc3ySbPSw2HKO5U8NCt5g-61_FiQgsXUTDSOX6pbiaPbxQ4QxwPI1fnnDQqMw
        - kind: next
          row_index: 65
          token: BDk2utsxVI3hLrzctISkIwKCIOFaJLqsLImvzYS4njAnO_LXBfieqMdo8daFYWLiSqGmtQ712GR5OmBb46aE5hcEv4jd1MZNIJHV4_ID0aSN6YLU1neYJ8yvpBdTNwSyGzLItWmWHH_R7G6y0wxZ3k1Eg2ICYTMy_Q2oAN3aDynKzYjDY3Ylel4YdOgWpOMA7tCkWp3PmPBRYBOtWfQi9oND1uzzUg
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3zJxhGUG2X3XJzIJNHJi_8coYfr_L1Wf1bJaXF-kRNONtVCNnt-BQFVOJ2nRRjPEV4TABogFcBOV5jdo4qcEhDLL7GT9gqEQo4cwoZq9sCAcF2iICbeLD_OGnozbwe8pova-WnmlsEeL3_6V4B8NRT0dYLmEYT8_1vrGmDVVaoSn0RXQK0eUzNNREFKFMDGbSzbQ27n9YCmO44k8DrV3FaRkA2vne4Hl5gwwKB0HhHd_X2HQA0nJ85oXNA5BdLRqOmHZUMVMQbJNlSFwS_eaSXXeWeHhiQzb48OvIp1un39LVXdrWFPNZVUW5_4Hnpfy3uOsbkSgDZwdNjwUPfZu-g0JrCZsF-GTCgFpm_09yqV7ub01MClEyir--1onQWaeatRl3UHLOuH0GOZRhy2jfxVm09MkcFPDOZAU6aMdI449WGef6xFoBbpZ4bxVKw8aBVobrDJwMbrTz8wMc02PrdH_E9qum8Av3lFVJ5U0DtS3EDeKMT5CRRBDEZNfUBYSv5QyVcVMThatsNt8a8NIYxBSNx-ZRFtTBhlfNRQONCfybWTRXkPm6u5tJRWO_0OsFJBzokQEeCMzZ5DV1lMpfs-zfxZIP6gYelZLbLjv83xBJzxZuf9x27xZqvTa9Z6mpCp9VhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: BDk2Vb6S4TC7wGZmP_PaaPdqNVb018-5TVJXIFtQHww5gEVtkp4nGedhS2JHY9j38IJjcLc1pyF-GtwqEUrrxOe6xTVaQsTQHbw_bbe1stnDEhMHXZPnpsEmvFXFWShZWYyXeFjVcTzMBgfFCh7_y7Uj9wjRu5c38TQ_lSL-1tJ0OCa4DieAuImK9byVOZWtY_AlceClQMMnqcIxV_TDNkNuBitgYrBqY9Fxkc1g_pnpRJ6_8LJ8lowIYYiXsBsNxt5hdbeF6tZuDD7W_LfcG1XCc49G0e7KUozma0Szgitbd3yvuDXySG862g1q1hpzkw
        - kind: bookmark
          row_index: 131
          token: BDk2JmAeBEFt7uKVsLlHmaaqpo-K3yO2frN6C3PyRYEdoukkePYZ2tbcJYjAAvdX588PQv4Cx0sSiZVHgzFyCG82zd7bk1nU9z_DTiaZ4I8LNRPR4YC2PtQ6GA49UQ-5d53ln4NrbR-Xx8GfAGWXXDPsBn_lYbuhVNdlMFRGRDOOJ3BJtorriP-lIHsjo1k2OGv2rsteFp9B46brxOREN_fsj9OML93wlBgudusl7Z_DT4aDgZzwSmUHES2Xxe7Rxk4qcBcEx8vWTGu6rphY3_lwfDH3ry8GoWi5eUTbEpiqymBffZvinpNx2sEawlEIl0gbzylr3DL1TGeSABJtOzjoVXJJB7RM4Q8ls0HpIiDV1BDrOzweczpO57PezGjrdBhyJm8W03693nGGeOtCBLYZspi_QkwgzLQd2Z1Xz69mL12dvbqn1Ol9OciRg6l31R7UxuVc9x2jFp-UQbbxelxPRVLOXBouElrp-WXnsTz22R8LQCprNUxspEc2VMxBHmGJhuwg8CtjbF1tSOAOshYaG8TF-QShgWJ6P-MWVlADPJ3QQYtjqIvf32nQSE1em6LC29N4YxR2WtRmhua2v_oJPQrrfHoAuZFVeBJBMnwTjAgHgoZNTnQXj_X_EM0dCexP3ic-hK-QA-kFaq9rXGYJ8MV18MOKLGdy6YvyjVKzoq2HAoRPxPtokA4xNufTXXVbqcZIa8xGjd0
        - kind: next
          row_index: 274
          token: BDk2VEehVj2TLiLd-yNQcqzNigCRexVM49UXxRfTmuqUP27kfcGCZ-Y_oQHQIPrHwUGkqx6LTYuv_R6vtsIgoN6qoZSLfU4LVf2aaEYrZcYnA8RtOgl5Bhevd5EcNAP94-YDH7DzRLsirehqKJaEfiCgW49kDXPDVBbsNab7wNnYgvNRjggXy5EgwLj5uYTh2IH6XEuvXh9xelK2bdXvm3Kq2k7M0I_AR2tLDboPn6UNDrhYP8Ghef9rOzpgkDAhCz-nRtmm68ggVKcpHPQ-h9Z-NY-9u83S5iXJ_-nIQtYY_JE6MSn4D7nimgBpbVf1lTDhQBd4KWg8zkALOd-H_O0OUrxmvy4eybomNV8AEZXsflMakUonVhTW0QFtTpMNvUuHc9rPqjX2simKKotmN67I1a3cR2LojVlEdcz0cMROzPgXOfFLipkqfIfYoa2H3MN4xGjuuYmmZrZWHFflwW07ZqdDHYxUgHd1MEHOZmoUzMqnbevipQHGiHiw1ery4TohNN08cBN9z8JnpzlNUSfGV7m5Hunp2jQSBjf5Ini-60ivlgy9S-4XASrd3T7fxMgWmDE36EMeF9Yyq3RYq9K5H2zWEmQLiL2-TzcHIOb0Jmy7A5m3G5WrxFRraeFTgscw3FqflBSW-A
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: BDk2E64qIfRAfVlPDpN9sVk1BWTUjQ6mTRWwXwVR_VsaE4L8lluWLLwaBiZJ7YS3Nvv7FKm4cDBbzHaa_Md9UlgRNX1SW5XqA2wgJZ9jVJIOYbAUJkVfQmsU0oVaC8Ri-TS-XQ7Z9N7s0vO3v9KmZv4JpYT--VFbQ5LPFP6UdnvKMYhYS8n7aR3-ZomXwWztiw3_8eMQTKzJqtCXGV9Xa0JSFKbEDdJ5OvU9EP1jj_79DGC6qDLXhHnXIQPtD5fgCDHj908NLwE
        - kind: bookmark
          row_index: 131
          token: BDk2Yig269qfKMbpfH48TFpXIG1QQ0wKHOXaFEiBcO8Pv4hYDTQF8NUywNVN3vKIMQY22Oi14Gm5fvSF7Udb8pbleAkxZTgi09GG-fPQuZo74bStGZd3YKijG8IsQrnTOQwFrXCPCVY41dA6kdEgibiiIiMJjgQQnFCnCyrE31M89246jcbgKyt1gjHVqyI12Frj4Exvsi3IM4PkiugNtAPpJ5Cngywd6S3Rf_nlBUPlUvujT3P4h1E0wi5obkdnghw304icv88gWP3O79NqhlUjjBJ06uh8Tv0rDZeriHX3cr1L-vIcFe6InqZ0g3_1CJ7dAbPAju4j0zrb6j2HpB0WszKGgW4kQd4tyOuArzGmww-4tcQRFOnEF4SdJZUru-gfuIMeMzHES6XogmXeWEz242BrgfuBFQxrzHHWzq7VzGFQPAo1eIfRrNEiayf-9m8-TPMbTKq_loQ7syhNgYvXmmNzqhXQnGerSdH4XqIieixb4kMuZGVeAH-kLiRJQ38Rhhf28LyQNZ-t1CVbOlN-aZzpgabLFJk40Mt8EL5LKKf-SGnaDh12GppKa4XOJEs
        - kind: next
          row_index: 274
          token: BDk2QrA_yu_L_PHKYi68MIgQBI08SxnwpHoIv8u5zERB7H5mYtYbs9oenauFlA-FJzdzcFkAqye1LD2I1kKaX69MTQXY0pBkPNg8e_ev5knoB9wseP7EZxC-G6d5_0sQz89F5drx7G0RnO4BostOya29s2Ep4vniHhh_VfRh-T15PiDO_TCddfni6fHP6M1u5AUuPk66jwy5NAA163pyVL63xRgFquwNS_YT1T4EmdY8o9bHpFHkMETAFzx1qOSLD_47Yr5yAoDWy-1gcQ1IypywxUDETwmGhesD-RhypGdxnwSxnctU7QHhf2PflsTgHvlFhjBrqOcmKs83l_hXZ2yh6cn_n0wcJJvRpccUVdo8l3QtDfbk194Rp2mbyHV9FLTviPpS0Q
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: BDk2K3mgdNOxBjJ4hDlfAGgCosht9sjcq316R8yssbOGH1vRIFB5w8UgS8wrEauJSmArwkbDLsMs9Mwi6BUV8VRrgs6wUZmmGC94j9hXzlNoYA-y7Fd_souxJCAlVKKUu7tSWRJFrWiwB1EDT35yhMGIOQ2XsSKWfCEg1ghm66xbh6-NjQLZR099F6gtNjIsUBnAMEHtR7ftqTyypjocSeJ47lV48dRvBj1Wsr6z4wmJdOk1p1YaxsqUPOQovJig1J2DWN15luSeh8BeVFIJFAtSTfVvNbf7AwxMSr9OqWPWMEALVYyXLkui
        - kind: bookmark
          row_index: 131
          token: BDk2dZUIAS9BrKCAVxTKBPGPD896RYFxictSXThGZTuJJfiIJpej7lntttYD7ri_dYe4sBs9N0IVnVAOt9iyPcCviVhYBtamGSlWDPgvplC2Yo5to2XY0txFSQhujL8fhlf9VVIi5TE9M0RTLQNW5nJsPIz1psqhKr5bilngJoP-IWkQxHbndmXCdhi5_s-_Y_hqMHk1hno39idcPkS-UcINsOUGtiNHwZtsJpKn16CZ3chK4wh_IfviWIVZ6GGuIV_IgwjsJm84uOBmSnZbxYyypBfEJfpD4W743plMJqrBZzhNrAc__QXpJ_T981-xHsLpEjlJBy4wo5YaRx0rMdZU5k4awX16dXQ4Hn9phqxt-q41gYJdMv5k1gxkaSfoZjTmXa0VjmCaEitip2yWRusS_zU4oQ6KYeV8TK1Q1wvRGmTLIhd0CLqKG5f5U4HpoCGwtq6YBpXXQVwr4WxdQMMOB_AjW60wAPUHfI-_6quiw3kXDd5G3YHKBY91TRxb8th1UBzjjLB5bfsNI5I
        - kind: next
          row_index: 274
          token: BDk2YFxbpXClgicOrP6VbhbEDmpCLkg5c4tT-jMRtsPCq_9g6ra9w4FSfSwlJwJV4yhE80o73FNXrEB-u483tD1xjprZ8M-7k_BXRdy1N-HmfYfamD_lKDMOTR1O2VDby-HPgq3bxmrMYwMDKTLCmVNzjj0w0fLt0WfwwV-kgAXJSoi5ryDOb9L-QwgC5P1NJ1cF0tfrfA2siYhFwlO2iJR4f5Cg_o-fIsfhH1fMmPQsbvXIkAq8AVoccEok3e6HRm-avAU6K6Cx9Eh57AqMIanCyZubh980zobQ584sJoZRN8epKG9uW4RQr2SaiQhjBzpZHPk1TuEQtfmfcKRWvcidIa7s69VuNXire9vTpSiNcymrz1UPkL-0ju5RfQLKFcxfa4WP7A
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 4
          token: BDk2q5aBW3NJlpMa3L15HcNd6ZLF8WxMyG9MpVysXH4mnlgzZVT-w7wcVyCnAdISMjaLZJyD2ttdGFV_R8RwcckmKKwf-cAziFUuR4BBE_bONz-cEoLil54cVl1BWioVE_49vId0YZ7bFOASsk5vD_F2CSTWktb0CQVaIE1gMF0q_V-Vjrb0nmX4FO0uiECFHA
        - kind: bookmark
          row_index: 2
          token: BDk2mcujF7wSsv5lgkPd6ht_2NOWWKok0z_7e-pBjw0a_7pNetqO180QK_2v9uuTjGwTfB9PcyUXCw74NUBdSn3WwlKmg-mdW1iesRfD5R7LyZ4GF8bl8E4OBUSQ5dpBVm6JL7YFJTh32curJlHdQXQj77HNQx8UxwwhORkc8dn60g8s_3iLwxQRfMPAE--xhqvQw_lLeuxdi_K5qnogbK1aOBmrB8mOdJ9E2-m-S5odwbog0tS9KrQQTOwa898Ki6Doc3c42OCJs4ki1RX_VVa6CSUrrMaLDFeSCSx5G3l-eRWoUsmeWi0rDpsIsjbRYcZf7Wk1jPDEQsFTfofLb0krieh6AX-AZ54jrQ
        - kind: next
          row_index: 4
          token: BDk2q5aBW3NJlpMa3L15HcNd6ZLF8WxMyG9MpVysXH4mnlgzZVT-w7wcVyCnAdISMjaLZJyD2ttdGFV_R8RwcckmKKwf-cAziFUuR4BBE_bONz-cEoLil54cVl1BWioVE_49vId0YZ7bFOASsk5vD_F2CSTWktb0CQVaIE1gMF0q_V-Vjrb0nmX4FO0uiECFHA
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: HV_EqNFDCyggWd-nZxEmk5Yl5NBJop4R
      tokens:
        - kind: next
          row_index: 4
          token: BDk2u80gnCKwWRCg0MQr3LofdlzI63A69Hl4VNPOWCvngZnlwoDVkXBNnf8n8oR7CES_v9XXbULsghyyCRZ7BJvxx4yOKQUyM_XztqDlZ8i2ARJXgZkD3_uO7OPRRo_ZTeQti-nNl1oidXB0k4e3pNuAoXP8yy0tlL2sH2bL3sqPo9zxUzUJLFwD8zPnMuMdduUeBYElKpRGbBFdVtpjQ2WS0_gSlLm2qFoJUGaMBry_B_N7VT67-OXQI-idPnBKuLLHmBaMeskT1cfnM1Wi9r_NG2DFf0n44ABYaeJoh0GbA692_AifHZx-7hQiNyGpSKIlZvlPLS7P8s45gq99T7emCXR6xGAmHftk7uP1I10zS-CbO_ps_QH5Q3FdCISlHyWtuz6M
        - kind: bookmark
          row_index: 6
          token: BDk2QHo7Jj-Y5whXhRslOrWlEdw7JxtFG4W_yOFfDJEDkEg49oOeH1jB3v4DlLchQGVcS8EpT5Io59UGBM5eaKhzz8SlnhE5AElQQ6iSr6LW8A6aD8IRdqyUS_a2h1rXYAm_nHeuQ4brr2MZByEWQEfWJXDdpn7_mfbcgB8F-XAdIO5cGqqp5x-pYEtGO25EbTqj_4rDYBrbHHeFd4OOC9gxI_jFJ_1HSZ1gpfK3Eo9JfLDTOfnQf8B9Tyop7c8zUwmIj3XOp-jj1shLdEY8YldnMerD_obTSH4nPX5Is5dCop-PcMavEnN394ITqxAlBqNNrjaVv48gbYeFnuITmZ39kh1I0COs2EkRlUVGhUBkkQ1em3qIvLd2mG3H1LD8b-hHOZeSoX8X5q3y5N8I9EQB38AFWOPpx0IMHtf9w04qw9nzSBdbERkzmhFfiLD-Q9c_savd6tsYZeVT4X1bTBqN2pgW1RD_sLre9tswcNA9OwK8edfQhv6jtGsSWStN8NcCYjRh3vyBJM7ArouTOMjCM1nJcWoOrXbFq5JkF-BS4zSNZqJQkFjR6Ew58tMfsdcizPLpR_1MXjBG6m2d-IBeU2IJ3VpQNTDCHeQrf5VWwaQlvvUIt1Dz8rAxKpTzRhSPPrsVXv6LmS17XTzwZOGfLS7PqaY7HOeIvw
        - kind: next
          row_index: 13
          token: BDk2Q4ROiPmCA_XE9RzT5nyAPTPtJSXdRH969XixTs0H8jFFe2NERdJanIDd-J0bw67Ak_LopILcTOrKIeuN2hlgB-nEiT1bkrBXYKyPaX5oWt8mKqorTv-PI7hYoVl1E5kHrIuPE7G9fD19OFn6lAl0kunD_n4JZMh_W4BPSqUfUcqRxw9ly5I6GbY9f54WOFeUOMN2Nitx_cCroGNuZIq7gQ0-pcgMNO8H9h2yRT87MrXCfHP-7Qr41xkZEZJRcefVlmZhZ-d-3ndb3XZFXVtMj3b479qh8SY-gUkfa0vbl8lf3xCov6t0ggPCNJDB6Gu8w9IAdPdvxlFSY6oBlPDzvAgDpz8HlsiTB51tvsfMR_WU37LY6tys0zLiXr9YatXxw8ER1ng
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: BDk2IDACjvx1vQCFdH6c_YXjLZv1Iw4TxQgo28gNh409Q6Gn7geIuo747wtk71SFbwDFTbNiZCGoDmvYzYuo89IWWEZLYZwwmYOj1o1HHI_c367Dp6u0i6Zz9fgdJHgM3QYezSrjBl9_2x2FG2ZdJGhjOnTC62opv-4NtJdqavs7jadqevTX8TtAtRgxqFXSsoHmaMeQuC9_7sUdXji3RXszaRAh5IzymOFwTB5Kptw9gtJtVwtAK0LVWL5F7MzGpTHj5-L4i1ZUCSVZnF7gDqfo7bDrPjI5IRSugRqHvSJ8bKZNNzFN0p9rkhmKibe5by-GVASGyvmgivKkbMeGrpqNXt09upKNzCxXJ6ppm2A1INeCi2oaw2VInbocHvX71mdl
        - kind: bookmark
          row_index: 6
          token: BDk22TKSjue-EeKyxt5YfYA6E5HDk-9f8cHPyoLTeUmHTRpjrkHzXZpMMV94GEQ4y82FonHXpCWkgRiCQXF7LQV2LftZEX9r-7SJTU4p0jHb1bmqHW8B0umsn2WxfrnSw5QA4_1FOq2M9VgED82IPjiAkQGnpWXZkAbE0LkQgicCaLdXWLP-K6IwkKnh_kVQ-GwLp2ru-q8pDA0iMpu9azP77fP12VunCpd-3U_BCjpY27kNud0Wn3plhFlNrY5OfrWvGIZVrtJ8sXG_hhXO1VF3oreLl_NpONEcs2yIpM_BQJvpyo_Gz6BC7wtQJonMGn7elGEe_66phFlBND2eRlB7a3j1sSRddkVrcLH_1QYY52YKURLWe7JlIB-KNZ_2hhFslLBZmKPZbfsrMUnmBPJt69cJLI-9GrgZkepzxFEvoslk8YHsfzKMuOS51pl_zZ64FGyyR6_LLYIo9GyPtmPkhKSkmjW-EFd41B65C01g6Q3TgP8wM8g0SpDEDprKS55THnJR1NhTxIfG5KTPak5js6yZ2wBglN1dYoRKYHHQlNIJXw-7Ks0x2pYd9S4t_xlGT5gIm8z4HHiDJGzWmvpAuMyui29HD2hDUFjlHQrfOCShtwn3fx6vng
        - kind: next
          row_index: 13
          token: BDk2TH275PctfnangieRiuf5QYwUvxPn97KDMcFuT6szr26YKMOFmZj1KQP0CiJ3M5qeFAZjm3IyKLt9peIRqnLk0RKYigtXSNtdBBJXNdISDljrcU6LFenGRFvdzNoz3q9Z2C2mz-C5QP7XFEfJcT6mYzF7uXmcMl4A93daR3EYfVMwsbngbREpT5Lo1dKOtdus557YtytHWnzarf_LxTA9YgxBc19fH5PoTUrBWHsD8vWQwc_Z6CfyR_R5XnKEzIlGY0gIAMYwakjjY0C_lvFMEntrMqFrsrr7Qm6qqA1jafgv1QIIAjUnguUHGzq4Q1bKp0HIczZzuig2XgkNwxUd9ykBBJOYB5B8GZYIGSPvopxpculHI5-F_Q2m
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: BDk2U8pFhw5r4OFqnrhGqzeWWHIBRU8sajBSb57eKHb7dnDdOQRzhGyJYSHMKq5PV3X-Q-CQ5fZjSeAMqlfjG6E5Pb6JcHTg-h4Y80tDS546570AdLSrYjHOfXFZzokvPtGJHj7Ngb_tgAcHHnSTIOoy-1TTdWKeJ4dObNbA3osyzvDGsMcZE6rS_3zSKW6q6yMUkpVuAZGtEGmAielVmk_FDxfk7Fj-z25z6eJT7Tf69Ga9gZ1UV4nIEYP57jSWmPb9eJnn-EocuiRoa-I5EssNesMA7gWG44OGB1ngz1-fykVspl38jF5UR6rc_zpcvb0mQg5e-WrNXZsbBgnbatE2WefJJwuayYzVsynvulXwWPVASs_-AzJ_VgsFmFo
        - kind: bookmark
          row_index: 6
          token: BDk2oLr738qGCrh-n57wkoiPmFbQVMchGkOqZvQZ7c3NeA08Gv27jE1xsdgDh45ti6DqkFoEqkLq2jghcx1B1iaOsH_zL84uf5dAjlscxnIPpMEieT80KYTK4RpAN-L8wM79sgu2YYDwf82CnulM2mo-jyo8nZCDeKrlAMcQZjbaMlg5AWIM0jRc4J61g_HghNH-Qp-VLUetSADnbU8jTdnu0slRVPxG_P0ubbiVP3rPn94kCKs2QAT_RW24uSqOyA3W3H7EjSnTq1Hb4d3PZYalUSXbNlE9mZNg4xmrykOSPEd2UahzfQPZqyDjUxH7QP7kksap3RKxXfOQsWd76ewoI32WSmhRaQ9dbGKkqZifOPkzxanQoGBSeEHRq23sB-DMuFoQdH2RdwGUWUfKmYI9DmXkXz3SMwekl1EZfEBjXVn_oJeyXcPaCJeM0ff003GggqnKKqmbHo75qu58AVy5fH-nli2gw2nuMoYpkl3hTG4Ua1kN6IbKV4npkeDQ6uyRcFpdCKKR0HjLwIChLaMFpgAW3QDtYq3bjUZ_49lF96bVoaNg9gdDcSYKpz7w9B4Acgvvk0cAYBkUYBLOpR7UdCayRdTzl7QJrApsr7vI7eN8aA
        - kind: next
          row_index: 13
          token: BDk2R5Hc2q4shvDr1xQo1DDH9rsYejp5QPa_mBfVkxM8deQQAzOLhLa_XfHCCMku362QOVE3HP1g9wL978lu6ZUQqRZL_dx2PG2224QqmeJhsRFe3DQmVxJ1KpgjPf5v7WfcGcIXps_Xwem9tF-hqZP_-tA4F_zR-u6co0ES8gmNGPNjnW-S3gse8TgpHj702-tQuxmLGQ3Rdli8jacJcUyVfy4fCnFWPiWTXll8wLw_ikAHqstRe5Wad7gZip5IbT7qoNvP9S_neybtUSv1_WD1rhve8rwTckayB7PvXqYloTnpMvfBY20V2WYCnQ86dxz8UhDFF-q6ZZ6yMyN88O2-xwR4qqOy2CNBa1psXRuY7UNw2YiP7jiyRUuK5o9t
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: BDk2R0v8nFUsDbKlPLTKJpeGBG4xN1SzbzM8hJzvuyc4JToXWnaxSRiKhIE8xr6FdOYDodZijV_g-9qXyFkss0IfMirRUC5FkklfpKgrgTcESn24AETvokq3A1w2-pvj_ZdZAc02sBu7kXF3BjDkxi7su2aYqTjBQTAlFCSYwbACYKBKg6I1
        - kind: bookmark
          row_index: 68
          token: BDk29DcCzAH3A-S5lcaPMIscNulUn0mki7C2H2mtB4cplQdogBIPzHSUSiDfAZ1nNyeVfEH5IbnK4k9Si9svM44KNJ5nXoszzhHg20wd7sQUSmG7a8kTgWiA349PptgOBCmzL4JyeVpiPa3dXUf0kem4N8KM23b9oUtzVuTlfVaunHK1_So0PQtC7dcNXGFbGHJoD4k-xSpIcCHJ29QsXj-KMcrjSdUnz6hnit7djEP0_s2QL_Lk5LKvlLAFIwfCpz_OZJ08361YSU503L95ZClKo4j78_TAocI
        - kind: next
          row_index: 143
          token: BDk2_r3z8cD5lwFEwDzzjL42NeZmeyHPodEXDIVEsFeYLvqFNMAJ4iddFGLwx5Yg7_1wCOhrjbp85-r3QqXTdciXudmjgDeUgBNNlMZtINczpDJJZRDjfPGtivVqezn7rzigWhZHyiBEmxKl1vI7kBxsFUcm85eCv7B03T8lbmBoO-NaPhOHlWiNpvtja2P73sW14DSVgYj4Y-iiJw
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3ua0RawX5HoWJp5Ym-44zlSeu_pfk3NWTYVhasjipmNjH1JU674aWa1npbqL982xtHsR_QxR4gBOmYR4fipdyCp76J2JlxwrF5zxw8EkA2zeAIM1qd82sY8tEIIVo3wfhhuhhbFGBnpsjhnsrNRh5xB3Rn0ar09wDAv7zkN3dCqPOmmeO7Oa1LA4AOyHpgS8TcbUZdCYy5Vr8oTywu72ZKPgjZPxLHZFRrcSx72dImT51B40PJ4uBR8BviMC-vAbR70-QZ79EUUWe6XCYdqNCw9LHjjAkQ9zPWPEx--jIkpwyNDWhg1g4gYNc8U6iXosh06J98wsnI9wKtniZRmxHYyHyhOBUIbT53k_VkPjRsTupmybxSG6NwFU3KayJjtn4RSjfQkEi_EoyAi8Ma8ttN_B0j4ZX8T6zhlbce5pPwyoMVQCeBppC94u3LRNYgHU_KiIcK1sRB2PxdDXwYgFLqOSegM9RwCCsYHQPTK3rz0D0geUHY7iT7VZSLwHE12-Mxzm9czWdgKzNLDyyfsR4ANq1VaLf28w2Cmpiej9T3q-_crjHBRTQwRl2y-Ze4L_oM9-aTUMT_eXsgsS9aeTUHvMIZnmwGbYmddN8mndXDZlcQ0QpihVfPOVrWiYTisDPKlg8nOCINNL6V4mkluvjzyAosA3xzZCgxa70ybn9BCCE2Z2BNC0z9S3kAuV46teCSPrygMRsKj86cu_gT-XTAWHSH3L5QC4IMyArwF-wVc0GdTrnFnAb780Cv0ybuE3V0K3oI4Dxr-4w2Gykl4XxIX5dWQ0yf0p1nbo_jujGNHQWJJpuWXomH1nlfBXgAqN3XA85iYzpd_V695ZJ8cGjI1n4bT671q9mjq8Y5rGmDl1kgNAXxJ2vgles2DC3QeZPIyYwFl2NlY1REzLoU5kQUjT04OYzrsFaSSr4sV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: BDk20BLry9dtc4SltzOYuCH9EjJAzqu_0_um8-DNFUnAkPoUMqSKlIJcKJnLY12sXHmgF13V8rmezi0G9FrMJTaC4fjDuqyNsXnbTtKT9-tcK8yKOOQ2yMV1scXTmfNtTuGPgagCeVs8BeRsbj9BY7odk_lQHbLBO85BgpigaI3NRDew2Pa53LRMebtCtrB8eMT6Rn2Z5tykqnn2r7ilMkIfi8D0-Rf3lV6lCarJgBGbJhSANYDawuYbU0wcRWNqqoWoS5AijoIJHcdVs9i6AEoezfBTYv7XCcBGLfwogoUZFyfPtajOkEO2Irk
        - kind: bookmark
          row_index: 195
          token: BDk2vVlsNTZHL2qKu-QPddhiJZ3e9iJcpGi6qCFDI1Ijz-OsDirgecEiys93WQI6jQeGzhRkCqMqTw4TyJC5v_f49XhX9dWsD-JmKspj_YDEZtCQ321mV9uPrqHeF_hHrWippTssz_soGg3FP_yo6uRVXSssYYxiLY8hQqd2hmn9aFCbToEh0Vu3kJxit6vteFvYxPK10GPHC221fxQ4ni1c4mnfpMDLyb5O24YbvxEBjwQU9joy3PQT5oxYmioCBS3PaJPNjVYGJZj3OmwCc9BebYeKJSbw594n87eo0MDYdQmIUbVEVDGCSqSRnCtZ8Aq25ppyocvF28F0ffyZkdJf2vc4BJbd4TuPh0ZaesIzjHlJARHPS5llm_AaAIHfFaTtHeGKvbsy4gRKF39owPVBmC9XdyZX6U5ZFDpfbUBT0OAbCdc2cY7nlf4BcIw-Ijr5Q0LSI8H7VrmIth7a8TNXRJX9TqhVi_I4BLMh3I-acJtD9af8eaJPOpzU0RHLnvfFufz3wq6i2aOwKS3uG1vyRudHY8jOh-GWbIC287lEOQnO42oHi9_wk4ibkBgHZef9vV0abTREIXjnPuEFRn-b-rtBfU9naL4INBk5
        - kind: next
          row_index: 407
          token: BDk2_slR5qskc1e1anTOWwwtWDwzVLUAC5KgS9DYg7NkavJmdgDLyLf1sh1Rxpel454xEJ5V9I7hisGeemMtmUBM97T7GUjKBgB71AwS_IUUSN4njDuxeil8-ihAFR6tiMWU1wdx253ruftYgDRb4HaWfXD4S5lAENILIjh6btTSXVoO6Kh_TaOrp4T-oIey77SxOSnQC4ud_3EVKCBcb9HoQxdysBRFe8IQuYhsPpUkJUv93pgXnpsuCO1UymUkuCkT-BKLTtzg4PGygPytyK1_KRUvYOT5KTF5hwOt-b2N9spsLfqxDN_vKEhlFUk-xHtiTYB7zJ3Sw8tP8SAXm4C44LIm3SrILlW2vu3ysrLdrsVIfMgYoxl7JQ7Kdch7OIqtNZDwoaur3AZXaOpPXi5eUHxyPxsBKuTWKq8WT55ULFHheTDAOngsh76waKmHxdf88rATFQNEoGX3K6-f3wz1Xc8AOYvWsIro
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: BDk2mp7BT3r0S9WGEajWNgBu53_x3upc5NOtMe2wjbbwpGlBQ1evFwl_rCLYU6jL_U-aXuzJlQ9kpbyJnqUHqzjmuzLisSQqPvwf3-wQCKKj5jzOG016DzhK_oQbKNcAkvhuSOn9ZRZ-dpOBcgEZqG72zQKvUPRJbJoDU1y_B1b1NnKRDYQp4wSs2QbeNSsg6p-0n6vzp6QdILZUB7EqVJcs1cNyKTeQqQMeb18rResr0ZiN_NeHY-G_hYfISeBSZKHDyQxdMF7ZpgITRvvyI4_6N6CvIUiTdpLW4u3_p8_PMEIK0tDKREnaIQs
        - kind: bookmark
          row_index: 195
          token: BDk2S3qTAlYEB2o7jz3FoPy9R--edzFVXQ0YyOjUuGxLtsiHGBr3SWmiw0UfbbjgNm4ZTOMlSv5cgtPUmtYcwgDquvxY07qZyRHSbuc6sSwsMBDlcsjTEO8_I65E8ydaf8pBoYbW3yrqqokjqToTP4IE5YUSQL8_xbSgrCDV5TVkxIAAUq48ivgIw7gxVi_mgKZQ4M9bhOnGD_p7IoPqjSKi276dP5ZxJD_ZVmzqvo3pbGMCqK9a7V2KE2aEHzm4Hzq_cZDpnLv_FJCmIc4eUpW7aHqn6S2t5m1oYo7rosrAa0QffH6g8mlSSF3NyKvJp_VeDi9zrmztfmSPNT7Bgp8UxzdUd1D6d5AK2vL4w1-3Uv18ag5J8tEEVmIx0sxXs8_yvut6APkXVizFjB3Om-pk4yCv5qLAkbrgjpXpvYpBGdzc-O2h8-ekezoBG_O5h02bfeuIgpHAf1W0KDMp7ZGU3l2zULzYJB5NtEwpT6C8ZXGDtCs6_RLBOUFWXq5hZapVNGJy9o4Msvx6gfE_uIMi0eodoZ0cGVmbkw28mz4TeMLeJgpukJD54GZg_4g4HJyc6M5y8rwP1Mxb3q_ogQr8iJ-j7Ya2VPQ
        - kind: next
          row_index: 407
          token: BDk2ljKUiW_ueuJkBslqVMo8gWmigzmk_ncm1YrKOShxL3MzI22-wzajinentZqnmei5WSaXUiIzrnt4CzOw1XHWNfi1A_Wilmi7KzdDHCN0qL7CabK6JZRD8iSh0VESiW1BjA_pRYz9rO2OHaex6dcTEuLS-4Bo0cEEWSJbY8qnDG3niJQef-B8ljPC2ml_IpYcu3BlXjwVXmf8y1LUkoIC7jlvQ5PFf4vjnmeG2p1_sxQP5fLspBnVxB0EyHtVeQoNdLkRkTI_FShYjRAHUzSkOSfowdbUrvk7oYhV3mj12k1wYG9VPCefBwJXWb-_z7-Ub4PNpeuNBz4AV2BVZwGsWaepW2HWlqM9r_sBFkdw8jj47Glv_QRb3d8TSiQTa3yJdbhXdH0rNEXBBzQOMw
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: BDk2SysqqkgHUnj5KonmswdjiS02kFyzRPm23ClrA7EGFDxu74IkyQwHg-4L33p9c_f-WjR5eZkjLAhOob0Av2xHPFbKcOhlAjamDfyLNMlYWjzYMUVoBrFKIOQWUfd6dnzyjEvf5ls8SIBOFFziGm7mYWA3neWdBxJRt4OqTkF0j25r4l3sX1kPxWB67aIkdT1Z2KsqWFUrA_TML4WXfsQEMkizrbPBqYDJXdjT46ngUHyeTxP1HSzZ9vfV78hlBb0eGjA
        - kind: bookmark
          row_index: 195
          token: BDk2OlXiDCJ2Feedvr8TISinBTg2TuNGnTjpO8DxR_SYaI-bgo5-lDfvYfQRA7fbSEyuX4jWOnI9J0UizFV0-ca49zkPGrpGrIXlCAwfhKpAajZtCxx7xrgLdC_w8zOQp5nUMAz9eXKa9JlsxtSzXUNvD_65P_B7wkvtLRKqstZeC310e14qTw1Y9kJOEfSg7kFiSeVa87RLK-TSLZ541bezGh_PWAGubgyoL3rAvpkVr78HxVdWKiiangosH2UKf51BhgGsHCNaU8nKU_7mNWxWIJ7JHpXoACGsZPT5fhWyOyYDtoj5zIPyYKeeKoxl9voWBdPj9eya0aFK87tNFPDXE-p4Ehx6ZGM31M_GxqtiHka-efluG99QmtresVmdAEVu_YN1LDn6QBDIkI6D9vUHwFrqatqO9WP-RfiwE2FDDrAxdOhgMPcYnlWv_t-FJvcDYfZiKBxiBSKRXig9Wx9EVxSG6pfXZQzgWBVWcz3c7qFkTnpW-MhVt__-I8snShDIuaSmSDLY0d1nYb1QI0c-D7oVe9o08AfCPmkiDFMFVeXiD4KC1HG8-dgnQn2VmEEr9ZvTbg
        - kind: next
          row_index: 407
          token: BDk2Yw6slXY-NbVLe08W3wfAvtVUHqbw--ezbmCcGYikKuzweyRmFAEkLkBPdOZ7vqWD-x6VBE0plj3aXrByB94wkY77T2NDCTxE6oC4pONyFcUmUP63AWDPN7RC4iCFC6X4Vcm1922HW8GuTh2Eg9XsOvo-WFrNQZHXgIE7tSquRHP5Mt2c1S4w6aEwuHa4aweRA62xt_UJunqKdw9f76Nijb1TK711cuikcpmBJHb9t8zNJxX20gqnkKJhIap7Nh2zNAPXtAQlr1IKQjIKKGm36frDwaz7VlW3h8QC-k4qRZjCPD73tSTgoB6BtU4ZpCrn0Td9lmQpa0lyA1ZM6qqXxQgtnGmUSigK9yCPjBPJfmU1IpYg-tCNuxxiI47uFoU-7WW99GFrF0iIs9onG3s
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: BDk2ti6bYyaO5twkRVRiixZvoMFLj-Czv7T-RZWdlLW9dWhMKccTPPBrvv6XnPBrr8LI3Pi0eMfP2wimqvZ_qe0N0ZD1Ffokm4NIQn8UWjA76S-P3E7bk8BXpg4gb4-BUTNS6jx9aOb-c9fXhDuS-g_ncb1BcZ4jGpYX2Xrsqh3nGzsR02Aj-oH2OV5jhcg0jjaYOqToSOrFU6CCQZclPu3F6ZQ
        - kind: bookmark
          row_index: 49
          token: BDk2Mji6A43KhiEbnHDqvBmBctku7lZWC2y4WVtV3EmZyVZ-rU5SJU-TrHbgwdvmb0bv-Tjag54TbajvcnNrdQxdH_HpRDeCr1GR4L-0aJfjtJGd_hYJilCR1sN3IfnUGPWolLk0WwHLRoAkPwx92-Gi6H7f3czltv-UOuLJhvZwtJjqhh8F1oGUPmiZ7Ctqk2TbhvkFWqFDkilCvh-zjkXh0_ADtBsmEamfvO5wR4RCsUHcsxBtzzf-Ivx9rsuU8souwAM6jhTm8mFBT4k65RxRJh9qkAdVmCI7s6Zir-O5AiEFpmnL0WVjLaK-jjuNkdVu58XyQ84F
        - kind: next
          row_index: 103
          token: BDk2bwuGkKZdIgCvRvThICMq_QUxf0NIRKDFveodq_jeMoOohIXqwTx_T-LakGnNN3GsxUiXJSHY8jEaTQYs8dROKVkLjzt8RBp_BccToVn93qSDU2iFQqqf85Vgw46QdSfkBwXrvSIvXpp7SnbI3W9KfQmZ3CV1FrDBNVEh5TE6g5nIuoD2RQxN-qQanYzYKfv3u4zjK0jzpdsfQgjVJF0
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIwEwU9lNkg0WYvN71AXTOhB3NWTHWsLi3t6E9Y2HF8E7IhKSFt8TDgmtRd0BPoyVhLql9ELVoR8AReCOripJ2q3eteB5ptVH9vLQEdDSxTjENSytkiMOikG0Q44zjC3A_Q5_fv6Sm3Yj3UB7ad_FJ7Ylmhg-t5O33lbILSXSi-Bj8LlD6udkAYNMf5ha8ctuePd9nZr-QCtVJmWMPXPvKTeEsOPGzi7oM9Ly2s3VAx-Of1CGsZiA9Ne1P7XCsAmejg-ME77RXfGgLnNEDBU6KEdigz13WeN4lW3F1JFZ0xRdAcTuACFtOuB-vq1i5XPjcPY_oI_MEYSE84jQ8IZ5r3dJqzKNEj8JMtXhgwXhZMS4ssIAiY3vouGQp0f3xzJ3NyK39yq8K_g4mmAhByFhhqY9cUEYa6emv15oTiH0m9FHgiokq5XwBLvOhyK75QQLGo2B1cjZoiWIVl23Vd2rTGcYdbi7Th5YMw2k69bm9vQQLJfr3S2EnNG7HtILzVdeqnb3NzZ3iQoknnwz2vP5fbFDSop2DCd1JUqBLznZNHvdQZ6hZfrkIJmD9CIsYXNOKrNyMgpj6VFvU5Eq_TxhGhVcTCPy_glWqt9amJAkXMgfN94G8F0EY1QTwdPER3hhpvxhI9HCqJUyMGHCbLn1OoEq3a8yrgGI3VOvexE0_v6IifFGCiezMEz6oGsZUjXBWxZ5SNU
      tokens:
        - kind: next
          row_index: 4
          token: BDk2rnRhB7uQxjhyuuPb7foThmhlVqqn4nqR6ZRLQRHBLryDEqy8Ye7SnJ0_VEc1AGz_iqKgkm1J1oXBLfJ_6znjHUZAp_s6YbfNbTfx03oNKcNo58gvRiq70m1iPLHOGi5L8myRE0l069A5-dVyy7yZhZ0GNG-pjMRIVnKFSPeLw6K-PoeLrVXPX1qE_E5ajL0Y7xX0FZBIqYG6p4krECOPvNQ4cE2Fw7GtzVHjjO7q41GrtszeE0VAp27yBze1uW2Z4NnAlwE4GTu8voq9UaNDlsi8n8xuZQmptzzyEx84tQTPPbvir7uVNv9yK4TS1aZGVVQz3aIeeYtVQ2emw5Ki71JsMItF6Ly1wniN-Zc5YMxrAO0UPcSxWwbPXIOyz53a1w
        - kind: bookmark
          row_index: 143
          token: BDk22V3kwl0ba-wldeExEEZSp4t_csosHqQeMaB7a73GKVVEekiRPhsCtB1CzV1M5D3u1B5k5FfI1V2710KX8FoZhZZ3lgioKRb57fbWEw85pO8qoatu10m9uEm3bfMgR_fzXEdR4vG0uF8qOmy4tV23OJP9dh-iMKG9Ko5HMg5a-mcSwRK2Vwge50wZOIdHS3ZC58peXTKAd3bp0po0FvA2z_TlwMshKcvbYiepb8tLXxEHQVnSHD1e0dbH8GF68Ag2zLSxugRC3OzJob5-mgFxCQHyK3Q09SfRXLOVJZfnFA7_7bKZdoLHvDNTJJWB_AnPRZKKMwvaX1JItltQMrRfQdzvXXMUYZagspVUEllBnggcjPWkDMvDvJ8HDktmhYvttfnSAkWoLOE39T_VjFzQj4dmFFVzT_RYQz3xXu_McMMKB_whzDyIDQVLms6pr5nQHjKLeyPuRdK8GxEmXVu8MG8ayaPXkys047pw3lOwuiqLRmjZX78k1KLSDXkhxOwECI-WgJcyT9r1KjVO1Qkf9mDDAz2TdPCAsSuiyYQU3Kbx4OKzVMwWGGJWXhNVSE-l_pfUzLIHmKKcew1bl8mBNE_rToEspYF1ZXpRDytpKflqKmESA2I2tJh70e8PdxeB1it4xC-Tn4DI
        - kind: next
          row_index: 298
          token: BDk2KrnkoRfFEPsKvcVKcjVMEi9oupP3Zhi7BFGp54P8e5E4Jep-2Kvmuq55HY6ESquOubpWHmgsSncNEKSliL7CZQumPgId-L43_vikR1H9B_03DCkwmCueCUrDoA5W_6P_5KHxTppFdg7jHWHOzUAi6Sm6AxtZGq_o8IuqHk3igxQj9hyj9JtD6719DPvBmkN0E5w7QxA9r5oyNigoZkXLBnfLLVPO7Gvnwx5DFPAl5JUGTioJ_0xLk9PH0lBeCURRjH61fvmwIwOmGiSwVTaOwbj2Bmyl1gmEBzAf7G_-aRdvfXPX19QmAAEBeCElwaAcMaB5nPObKZjgg6NpUKRlVMMwesSUO-4bWcvVwTyfnKIICNX2ctJolFz3V18g8KkoKWnxKHfKpRl0bQ5V4-RL6c2LBdSTnWhEufkTJD3CQi2wPZ9mWgeU0ECxOJkovn_2hKfx-sCKFOCsz3oRv4fr0CHsQiDGofWfjthN8Q
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: BDk2ufid9jIpXtuR8dqg4S2jcFRKEJf7PCkY2gacwvLiniBej17uKLdn9XeJOBnZ-6qDBKAmf7rpJcGdirT6qdg7dwzK7EfIi1eX36mJJE9gir6Pl9FMKSFPVNRVtaHm3C9OjTup0tC70fkSEufNE2cSmnIwO5c_8lfP_V-VGkJ0eGHS2bcXn6YygDuMQa1lqbs866rI0I90KvNezRCPwOF1PfgWdh7KqJI8j1EkYB9Z0IHhjZCw4gm_IcDNUtWKUVCggZNoVYDH1R9joHzBBLFBStzBO-Fd_dIXXR7YYqGoEWowt30QGgEm3UFPqYXS42GTGUBDB-Cpzr6rtfQLuBnOEp5ZMQN7yUvK_QXf
        - kind: bookmark
          row_index: 143
          token: BDk2jvwwZnPOb0YeoMruPV2ZiD6m3duQMbdEIcv_1mUWXcscpBhokcq4-Us0FPOx0BBgT49RErqSANdyI805gF4wgXlM-FBowXsmj0jAIymBUWSAU2IZV4JPgrQU5-NZtMkDrS__dlqD53th9byJE6Bvfak0Td9-0bsdtB3n6gKinH5IlM0XU16a2UOhjiGjrxdAQ9LsTUQe-KhebarYEbHgpOJ6uVE29pOSXz_zs9RSIuLRZhpGyfqobeEuVSyux1n-vtElFLRvM3KoZaaBF0NarleMZULMlWOO50lZCTe732uz7uckV0hSG3NCn1ptQKQgYoq76JQ1oaSKc74wCM7bTmWEmw3Jne-OiBSewPaP1mulMrwCnB8JFitKmJQq2i7C9j-sgpXtY2BWxhmRFT7fior5e2z0NCCZaG9CYRRTExn4eBwzYHxnC9lH96hnpBGo0NRF7XDk1vEVkI_oe0GX8cgsW_ak_ubp6suBVOBhMaG2ACBaqIyhGnDgfG2qlwO2nBYmZA-VPU3r8s-l9EhYAi25zXB2SBIyfhFjvSQjjuVofoP3W5HoVpsMK9hOFl0l95uYZ9LQKabnXAqNI34t8zDGrqxglrym0RfHdPSXYCwXeGsEWQmWJRq-xviMbb-hvf7YJy6xSNLqLg6iDSEN-DQ-5Ch073-idBRH
        - kind: next
          row_index: 298
          token: BDk2vguYPskcET9zqLqEqW94g0CRMdGUKSZbyvlki4qQqEQSIih_KklY4NZLdVP7Tm6HyGHk7XyHFaCdxX-92X_-VtD5K7xxzSjryEMkG6LgisLLPPUQHnIX-KGXakxPVNsVR1R222z7NsHpDLEk3NgbSReDETdFg2WJtYF6URCfRh2gdrnp6HjkxvkQ0gSGoNCb-hsCOagRA05mEVN1n24erqEiyzKzL-cQsFLMx5-pZSZ7Ye2Ks8cUdSPGuaHful4V_2zn0BqyK_ymZ1DFW-aKCVVK1VYevzxf_VwoaFEidHpyW6BGeyFZr_wmNJ4yRYf0RYA98agfzFRgI8Us0P8clERSyMr1pbNQqRm6AUqlTpAfwW9J2S1tUNn_-sMkl2J0TTwI5PF8GiHC3pVsxI2-fY_KJRkMeBez
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: BDk2FQX1L7JRrCG6aaq4WuQiXWy5hOF-Gz9U2FzhpleZEtcJBQ-Id-VLQqXV3ytbEVFt83g37Adfe4nLRJNQe32ctF8WDCb-U8FQ-xYw8ey-t3tTIGxyf-vdBBB6ntWLUUThmzoeI_utYxJA-XJ2JnNQsRBdF11rw4F-LnsjbSA-H1e5xDlkQdu_tjtEq2WUwgZHDAb529pgyc0nU8jz9EGma9A5c82zXI6UPOfKEFbHzUQ1BrHgAz3JCw1j79AWAt_DepJYj8AKmggvvzxPij1an132aM-TQDg0qGjN92oHrC1Z9g
        - kind: bookmark
          row_index: 143
          token: BDk2jj-0VM-9Z2dquFce_1v4odjR6Ce6Ugx4AM4Y4DvRxPORvlnKWUWfn6X9XlZo2CVvHdv_-5o_nDkZo-r3Jlw_3YOuKJZjEqo5i3ldruFVT_SGAS3U6txqxw5JD7XbZbKSESe6ukHWTC4iThRHwuIkvxBBvDGzKs3Y3ri593jq7opcRksRgyCbafvzgjE-0_Ea1_xrWjfOaG36ODD2uaZuHA_MH7cp1Nn7vPVj3k1Owtau2xKbmvS1Hk2PVy2avMJjI_TWB_3_f_v-VV0yutPFzActa6eXKPxjBYk8AS-R2aAyi5_Cq-BK6GkMWdFMRlHcWzh17Sjm_Vq6Bwpk1Mi-1MugUWnReYsY0dGGfrme9dhhw46lSP3qRvJD635Tc05n6WPutdY9CMMtIbiQi0PjgIxPcAl_qMU0NuroWKsqgNPpecvuQaoj0MESFmHJa_xZW7LHvpfVdLPnXtmabKQt84St9GdR4SZBHSsdmXaOgW5ZXD4Ng_oGVvrxZFkTXXL2SWEpLc_CrJ3lSBYPpNOsT4BIFZWYzoOQh6L-_Vt1tBQ2VVS9AJzHkDfD-Gd43eFt5ZytajlU6qVyOjhQJjQt9LurIrM8xmnhjLSY6y0-ogg
        - kind: next
          row_index: 298
          token: BDk2ViDcSzrQQjYoZIjJRkD5UmBtJO5HnB0WRonVKeUOVjErndbwINr3pyCGQClKchIA8bxPwqiNT4FEFC1niJ2GCzT6XcFMqKB6UA3oJWH2WsDa6GxnUU_0WdUYimWwB1MsAqEjlIr7-ayi31_mtHBP6cdr0-alWEZiUdm435QZONtPj366oB2sXVzIf0sww7jXLH7Um1v_YNuHaGNm1tIwhSYoGfaGkSnTN1il0iNKWKTalLJEmT5vOpggqojhx_4eOe0R9BNxdXa0-_UhSyB7-UUmLvvd07hsTgldcrT3yWsAR8PyRld_hBG9OkXUh6a7SP_sF59YPH7KdL7L5W-Moybvaxavi2HJuxbW-pSEUKi6z-0KRUTmh28_b4uW026Cu87h4u9K4dLYGTtciCWzFAFORrQ_5eVJuA
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: BDk2CePprcoDPLV_l6Nsl1vxi-BV-eSfD-gHxzL0hWSNJ06r4uNDsO1m-O6nfsIESPVgyUvDva88uNeEXMpOJL1_fUwArJmvrH33Y9hqJEAnHxPrMrHOrK9G2ETI3oL7u2etPnkBbtJKGBRIBkwjMYWOVCqcajRtaD5-jHZapNU3R-kU-EScDSVznI8dgJVhEVBh99BwrieL1ZtV
        - kind: bookmark
          row_index: 2
          token: BDk2uB2rlCjlG-j5bYMh3u5f1CmmAfLNWbQzeg6CH3bnAc2YdUFDhTbWLNHuHYTVX2hIqtIza7Vd8RXa-MFI8hZEaVpQ5QvrMPeN__-PMREI-8B8wlHEYgO4nG3yM1JNBeZCMGq3IkBcM1mSjMBePa9shR5AZtT6vkF0lPOx3BVmf6E_YCF50vTJTgZeq-Q0xxhHxJs1caFYp9tZ5Tfspzh_OzoCOmhVMdVgsEPWg8PCw-cF-oIJdcu6vm9chcgS61dP7OMMu6ZZBJsIDAtVQxRos2JU86KcFTvNztqE1N50NHb6MUGw0JvAtVURNATAoBOmlhn2Gw0
        - kind: next
          row_index: 5
          token: BDk21s4fH2hVx-mQcVrOcWvFjBjuKNovj-e_niM6ErFff-ZF0U13Vh0wHSW1m5X606vAW644rVauxfGaqcg1aH-ye6RqKR5pNh0xVpFUif55JIH-rBlDyosXQuEXts-3xoE9hLVvcd4YbgTRPo7FqXUj8K-_TBUEDsiG8s3VUxGLi7PvmOyVKT4O850PKZ4cprWrKogih4dZqBGNzhY
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qmpf-4bpxMwJxEe5HFOv3IYmvGOsAV
      tokens:
        - kind: next
          row_index: 4
          token: BDk2pp8CdcgrIqmIPIe9VzL3rFdgydJbo9G_TO1aM4DanKrasaeQGstbRpHQiuwEl2_hZed84uH-I8tlsGLMBNawLFjDi--ateVfP5YlP41tSqC2TOnIS1-3FhVU7g9Xwx40unyWrdezUlqtT-b-i1MrVoyNkaewXR-QbSIzD762EP2wz_RUkC-TFKYuB-MTPb_TvqIBzNotFn8Kn97rTXkjAPRKf_FRpZt353TPhGTJQiHbbIGruAl6bUsdD9W9gpC5OKbj5JaSLYNd18S-bpNPdZ4w19Fa69nF8ZdZAHmgfIqdvVeo0YO6GoTsWAJx6Gc8UAvTiV_boxeGRJPJgLd7X4ifyqb056I8IZU2gBjG3Q5WffWeaAEgG2EswTDiJrUh65eACwl6OlsqnC-k9k3YKbBijm7SxJsPxSdKzKRdGg
        - kind: bookmark
          row_index: 6
          token: BDk27lLurnXKuUNSND2s-p0IUf7Cy2RPfqoO0DjvPXeWvZD5r2AbJvb6oAj4jIzg9odyhjjny-kYL7lA4c4N81zRj3VixknwRRzubWfwbxAQaij_gGRjpoF5QdWxHkKdaAdKLg31DuH3uWtzENcZ53hb2RHKj3bW6mdN2IH3V0ntK7PWEZQ4BHlWxub-KfAWa2o1AxoRRffnPxF5Y4mo2YLl5OWbonvwTqqdqofYmHAtSQ4vw0d5lmVsUk_GeMIbC1FwXSYDKkNTEKWNuidUX_f0nGDdV_X7BDt9OxhunJtmFxnQ-adIYGSjDJupSsoivL0RZ4x6iLXpSdVNIQV5GVdfpV5Jptn9Dwoy249cxkbjqVKDy16_riufDZbwioQZpfYhOBb00kGpDDqbDrw3pFvSAADk9u9-H_juWvd9Nsn54pw3VOeTkb0Js6s7PRzFspmpQxtasdB4nxa4U0n2DTjHpG7KmnH_hTxACIFLtLuZLi7bUP4nzRc_Gz16awWlMdl-tLt12FTeSKZyxT8p7xfwfF8J7azkEds0Zoyc6CQXyfuI91Q7xQJmAyyy1ahSwayCx90sSaSioW9h25BIi2r1ebuMdW8nVfAPTdKWYxhCul2mprxUkwgupqGj5A6jDb_ifMOZkF945XgEVhzzUehBCh_qumUsjQijoK--_dZ-V0brPPrZsBGQ6ZCvoJreHG2KdNCEpuCzar2ceL1lnrV6
        - kind: next
          row_index: 12
          token: BDk2cHKZcKcnRTWsR6Kh8usBeDKrl52gjk6o37DMETpEA1uzKm35cy-qRvuyTyDQRBPkBx6T_6pjyWlAiMHZ8mJ9Z-5pkxNef0LQfotTqccQRBRwrCdv-qSlHPt_TNEqFQJpHVgxTH7E_k9-2RiRP3qGmn6pFY2EjIk5lpZ1XzrVutB1J7sQqgLlAiFvG0Br7zBIdR5xWzasB2PzN30LXWZLzhArKe6SXxgLdgjPdmuCCctr3KdixEoufdaIEsTRB-x7vSi_71lIG6dwlxiLxtwCRQLMrjJB_Md8Qfe2Y6NHf1hMns0-YvT2qxYCb22k8LCXswQ3d0DYC1NlWTaApfUy2sB3AkxsVSRju0laTf02WmhfWPyq-ujxrCAKoBS_eV0eIBKm_Z7NkdoPkvOK0FYK_3OQ1FRM35oub_eTcmpBQy_aQLQbauFc-1F8prarouUdXajfOGxR6JFEhtc
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: BDk2LwQH_XgO5j8e9CTlM4UJ09DCG4LRI6LrxK7697uLMVp8hWMHPu8Lwch-mrbCfV8w1p-h0LQ-C58cNGxxCBHXg4FMqn-5t3Ruu2D3qb9rB1sHYd8tG-fhCPhqBZSx3pItyqFdcUS-u_btmVLEi27RljDR-MHmb82RrUbfcnJ-S2pcmu6f_Hnu2-QwZ02HqkQA8iJo3klDwvEf8Udmyg0F00yR9sJTqQDd6cG7sCILSkK68TdtvzDdK6GyNLb_EZxhGxxP4IZN6zCryM86TmSUOE4GtBFKqowFH1ilqrp1msbCgRViCFDp8g_vvZ6go9GM1c4MwlbAxNFOmpXuTto8qz4r_6XInM-BfBWIF6FlGoWHv8-kRQpKR_eFCP3JxTHweGXkFK7NHUx4zxCPTi7IpHU_esKI8Fw
        - kind: bookmark
          row_index: 6
          token: BDk2dZ6oU50Zt-fWzBY636vcLsEV2K2e4uU54v3PT-pnIPW71t2N0TKSOuZk0WTBULyOfswvEHsxkZMiYM4-uQfzJEVxF6Zsj27R8wqlLZe92Up92YaKjsf7e0Vt2q2_As-maa2xGI4az2S9ST2I9rUynOZY1DfeRbQHsn1673EZXoBc-Jefn5depKbZ46SUGfz43xlTNgDjy0IYFjWAQgpysqi6ZNia07n29g5Lq4gOMbQHW8rA1fDOJS7qtQbqaVfUdOF982g1WAB1VS8DsJ12z3zNCi_oizaP2J5nCqT6VgDyJcyvJpIbN3E1AlFU_ok7BE8po5E4F1PoLsadpeKRQJPPfcJsEPr5vaWrs8VfbuVdLm2AGi5Zxi90rqwFeIPohlQIM4phQ4iCak3FhuwcBSwj7dfculKIdL1Qa3QqYVA86Y2bPFvfgtVKBtEA9Ib16GVPOH2JlSWMkDtaY7h1Bjt3AMdqxP1a5CcmvxHmFXIbaIuphvjZHRBXUwsY0ZRmZNwP6urxlzsCoVMNu7MP1h-I-AuT7wtzkXgp7IeZz_tc7kTcUZIFvnu9L8nTXXIOe03k5mvQV12I-M1nq5hMsplRW0XOk4o7BsroOlu1oii0QmHgJzNPunj7KXqkRE4j8zWuwqyFcT0Bd7Acf7N7DRW21uMi3EVAwYYyFpe7
        - kind: next
          row_index: 12
          token: BDk20PfgV8pOQTsVWJXXckil_swBf_kf-JKekMM0kQk6ocfMMw9-blwwAQt3FL20ndD4Wtl--Sf3Vg0y1V9a5i2I1O93vOP_N09iF9K_uFlAsICutUlV-61OaDLhFRcb80xZE4H_GUWzacwI1k0lJj3JjMIbwE-YbxqXev9oEWPN0YOugU4bEOhxOKZjfPkKiFVd96c1Pbqm09p2KboSt02hDXinklrwptfmjdU-rJtNNvuJuWAL8UKTBqaYWwOMhzi15wNuzBe8H_gXuTtou7bfGa8G-9tCDUWhPMO5ohvLrputTovQSKT9WeVnBB6sX6WZEfV1S09C8voRz3_haGfzOnWhMVZ8jIKlv2Dzq9q7oKeK4y9AioJSGWYi1DZWVngmFUKjpcrOGj9fsl15qnpppux1KGvgoFA
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: BDk2m540_o0hBwCXe2JVtT-aIDYThv_a1pof0NeWv5dWJzRBAokPdClueCWlWwiBhY7q6RaAlOY0cs4pK1lest-gHA06bnUOlnL8R3Kz0iYAsWiq2F3HDouXnYYv8wy_lhqQRlznvZLjVIW8jc_evNdLVTbjsgoICoY7F8dOOKqFgtGbapI7qV2Q0CA3kcl0VZD-Z5Sn79ex_KOw2mMpXPfYyoPNaWHTc05xgeXQPunN47y0CNxuik1ROiztqrjQYj05vQ87OiwYUg3jvF-akamOkTGzHcmp9Clex5GTn4QeOe1FIojZqeu55lxG1dSWj5HXMVavt87W8uwG5o_rNpWyT54n6PbyX1dHDqohDakaaNMl2ynx0j6VHXGwCURSI8ILFdHabV_bmu16jVu5MrEUc7Y5lskwk8zR
        - kind: bookmark
          row_index: 6
          token: BDk2NdTKkS-iiDPAwaHlcOQU6FHWCBo8HjMF7haZrGx_zL_WO6fwlWNvLoShhrv27ltZUdg1vdg7arQ1TkrctI96pL7YeSMXD7AUoqBwDBdWZ_jn_WGTBMmkx2OanJZiQutiKbPZyWX26sj1CArHiFF4wjLOygs1awhY-UlCgqheGEFKpoNJ_4gBa7ZFKMqBzrNE8J9xqFp92JqoWxKYic7PNMZlww2_ZmEwAUHMOCEcL2NcATuvW6v7pvxwufeB4-QM5heA177vrDp6rXkpXlAInDaNXw9GJrwjYDv_M8IhagSS2oSoKm86Zig2_hhukgAX5p6ksaZlWASs9_RQ8v4BVy3BpCA4I0SmbOw9iDmY7m2GZwUriT1WhgXwPb_QZX7XcCmxquzeabVyRDDefsMotdQv2KUfFIxtvn1wq5ydHw5ZFSsW8Vk7vZlNiiHhd37ztMgoM3UvkkLSgtYJ4b7R23DanP6kAZ1CXh8_bzUBtwNY5sZ9ufC2t4F9Mz4GdEiN2PmwBs7U6alZjOdC3vWZl09TmxCFTYjnQB6I06MKQK_kCcjy7XD6wR6tMnmFDnGyzYkowjdww8iGa1rjfdQM462s1sYR9CbBa_YkTEFvPTwquy9FLyZ2ooV_sq4-NP_uxmmJ_yCXkSmOZGmkGAo
        - kind: next
          row_index: 12
          token: BDk27KTALydZYAoEfZ-TtPLwORzVy8nsC3qs0TNcwltqkf0JFmAbEjve7T_SAh84fH7JFbiBf9R0VcbQijvyl3a5jOvMM_w1srZW5exkGaIGexCrpH1hazVWxIBfQ_XEkSFF4G80dxuEL5rXsdXSqylEr_Br1i9Hk4j7YNXlQS5_64DiI05BsbuRz8Rt8aLZfF0dQQQ56nU4cCwcMwxO-laWxUHpfq3sJ-lPrMkCy028QrQGmF3HQZxdKEkE2rTbCK3rWwsG3avb6UK6c7Xg96RCDssF6mLyGetV_XtoeHtNoYYEgxNpg2M6FCbCqEpojZUIP0U8VqX4ZVDfWFqsgcprDMU
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: tzqPxSPQdkvF_PCQJKFq00aeWIFMW5X8g4UaEpffueWH9pkdRsphFY2xkoFzxes3YHsU_Ww66QnUEJoaNRaXcebrNcIrU-B51068hBP_fyPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BDk2sxGjYAU52iqHztb-DZr6dT15RqYZ9AwTFxJhf5Q399ZtLxLWfPOuWnSl1ogrd7XP3JFbRUnZ-c7qzkoeFzzEMma6Q9SNYXkILuZTZW8V5Xp52M8cSN4SdVWy5Hjcpd21naUSRTPXqkLanJCrNc51sZxSra9IAM1jDU0CmUptsXLAmtpyyD489KJJWJTe39-9GayPKcGbxFs8LfDk9l24L-HTytmgvX15wb7F390y7bnCFjyCOsCIkowUQkLGD6ayQyPIkVyQHJLQwUfBKznMakxQ2MAsKam1OETOw1ehLDOBRReaCOVs5qoogpc5_1QHB7Vsi1PaQ0_P
        - kind: bookmark
          row_index: 22
          token: BDk2V0J7y9DldjbUEwT4dGgfiRDgFKgBRbS59G3hnuCZx8vu2v3Me7Fb6lExvP027TIA5bapXK7beqhrshGMepe3kbY267ucODT3r4C_yfsa-lte1BPGAHsg_zLODZ12GD4mxJaxiUDjRLYJJQILdWbJRjjSNE8Q5moHpowtyKUkPWg1WUeKCGExaqZQKsnqwZFrzqtG6KcUuXTgkqAWA4b3dFf6Dk-LlsCV_QEGobaZ4UcdN6aSU8d8DY3ht3gBL3sKz29x9eTLvTCa8smx3C9EXhEMWXrb6br00Q5-bi5Ct3sXYsxpwC9zasZVjaP7XVealzK5FAzAw-02mwGEzRfC5VUnKhRbLDo3eYiXCP2oRKjcUX8_ZGcdyQ4trxiwRYvOWWUa_ENEWWhI-EfWJwqDsNyGoRGs2wddtlPflgl50pYH65tBFqd8RQKxqu16EvXeMt7Bma_uHAB7HDmo8J3l17p6xA
        - kind: next
          row_index: 45
          token: BDk29M5j7yu84bkrS2vmBOzFjeq7t5t3Fu87jmHP3ahA-urUlcegYTsGA33z61ewhi8OBRhN0PG7I9w52qIU7ExBuESJFr47NdRrglgCqZn7q7IvkwiFFQYDP-xkJQoBYO8KnyGPPAirjRbyqi8yMQLK4-SkVBhU5P_nTqk-lW1jtJ8pRl-WTDgTYRFWzU9enz2lGQxdDzNvTweJs98YKDiALsBsMq0hQbiSpFi6I6VzRfd2e73EQohxWFdZYGCitA0TGEt57aosn56QgkNBg3OGPQ
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: BDk2E279g2MUUkLe7GgiTAoU0UzAmHWcTvoRssHaMulwAC3gYj21Gfuz35fI4M00PCsKZMWDwToxxf2lmRqJ1PO9t2tIxLw2Gkm7pHEzOcnV9ms8q-vZXlDf0qVtSIirWyaQFWGVQ16y_wfVcGBcGyuVR55ZkSdAgo4wlIFcCgaNpG7ufnBFHgUjQfNwRAMXc_RxRkNk9nYDdrF2FmutrXNQrLs-HYW_5H_dcOx6JF-qSTZ9WbiEtN9J53z50U6UDBOyqrwr8A6tmhn7VHTyjkjtB1D3PxS1jqli47hx4el6_x39-ZA93J_7F3E3AbkEAfnyhSzHFLYDe8AVKuFvIdIjmHi5bJM5o4gwd66EOzG_CrSZ
        - kind: bookmark
          row_index: 22
          token: BDk2Us-Bznv4X9gIwADRLhYRV9vQHhzUDYaCjSp7hOosfWBrwe4YsiojA8uzA3hcjCfP2i6RA_ZBf1_shSTqzPbBx_-upegPJqqY_5EGMr7k95ihdslTNhT7oLKh20ytWj8kqkkj980EMoYGFgto_vcnBkXQ5zYmIHcQ0KAndc1elHI2jcCFQHxXxhe3lKstIfHvpQJxCG4gRnk2iPTYUINYUWVjIl7_bsl4sAvH0kvNl3KG7bsZNztjCHTMBDzOBTJdwM973peTVgdgNUUZVF3YZeInAvaFQSp5ZRJfzmdjgY2quqmTgulT5-7T8gGHY7SulApusGKHKn8a7aOpa8POK03GepDUa_TbDAbZYUFX5rZfwrShbcq79NYMPi0MFWF9M9UaCaliaAT0V4O01-Ydq_ApRVGPN7SW7BvNTxtqmpX1jJlGs93Ufr9R52ncERdcF5wC1yNlE-UBeaVMx_QI23H7vuYGzLQoGFeBgv7vr2Et64hGdJRbm6Mfetbao2OPDFXQlq-GeuG7WN7dQOi5
        - kind: next
          row_index: 45
          token: BDk28B3eTkjLx6tRfxhqXJgPNQwcZcYCBmSks9kHDHElekykNQxI1MuXwl9J4_q0oQfV9tB949JoQZzouCFNwcCxRGLqpFauC_6et2efkDl1TOzXJ-Sl5weyZuHhTMKTxm_av7JyJj1KqMlNQdiiazOgG71XDZbw4LKF9REYp33cJ2qumvVqdUe5fcV70Gky8Lk6vAzQjVN5HcJYGl-dpBkTf4aTyaNm1kM_gp-r7QtTY6STKfentOkfg6D6vUo899eMysREyMulrY_oawuzrN-SuAXAYHcyAwNg8ghKgpe8O24v5wcpzXs6UsQ46MKvp-HJMOBx5_dfXUBhDJ-VfZmm9W9FOVV3SsJOCb2aY2tjkkb7t3kAxA
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: BDk2TRiVJY7eugQwn8M0R0NVrRKEkThDc-wX7Tm2UQ-JLmzVYB7Z5as1K_14kD0YjCJwpMRnYK4V0R_GsOZLLPG9eFXs7ZXbIqBZV0h2kOd6L_RvGzs095Y5eIJP6OvLG9l4CDxkVYof6gI_ONyLQEn8ISSdiWZzetJKtRMFmbF-DdcJcemC6IlC0s83CBCLhWAARkPzgCJP2CxmzQzI-lkoiojP5PKp089WrUKNfyn6u_rv4pnHeG-c9A7uEexSIVNPavWrPF2xRouAGLcni-05gMrRFsoWGspN815abrbjlGbAPv_u
        - kind: bookmark
          row_index: 22
          token: BDk2Uq6EErMjwlIi-LTYjQp_7y1Q_hbgIZRGr2pvBDPEuPniEJZk4RCBnpxPyNAEmcbrG52uit0wFKQ4igLABFHMNtTkMBMcUeH7WxbZNKgLP4NHyvS2zBY2UAAxWiMKh2a_2Ovd6KJSrdeIXlb35hDvKAWmu-SZ4FXU1FlmKewfIrch3P4xaYjHElZxU-jn4uyoXmZkzt9Ig3t41dVO-oHFiVBUUjYuCee8AqVAaXtTbeSl3UgGsOM-elO38XfvEvK8sm9Hyr4wWMzpY9fMXyJZycfn7pZYR5uhVLSe3-_1OFKiqGiWQAJtBT5bmIFCeK9BX-jEELBv40ro_ZRvaWKTTerUqmTD406dKzlpRtx_VzrlHCcxnZvaugymnQWL4_sHsdw5tCRfmLRFlvJkou9-vNX5YNmepIkCBSPx61HXLjXYQa7pD_YAHS9-FMfGYOLemzeySqAxz70QU3b75WeSQ0RV7dh0f3-rK3h5ZAdRy4ZvYpdrqbYM3aCYzkVQZnN4NGR9tcXfkbNCVnBCY2fw4u8EE_ufEY_f5bl_6LoPuzkbTKU3Uvi-I02PWsGFRssDsp6CYMP0eb1Bmp1sucKYWvizrNdiyDU
        - kind: next
          row_index: 45
          token: BDk23U4ipdRih1zS3sh71nJWOn_CQZKnKupDwO_pE1TwZ2IoGjzvO6urKYDvs5hZalBavzeP3py0rxuw-Ve4_xYQsp1LipMps5j1VEoV0a9r_HQ7Prwrx6BUugOtDazKwo18Lu6-JbByxZa2i7CyoKnvX5jgoYB1_nbW4qeAd8z9We8CZz7fI2-k_gYClzyr51VJrKlgwVswaIVFnysMtoOedksJcpQ1oF-AeDea-kCHZtL7H8viOiF38LQeF8vE2r7ONznFKCWGtf0G6k8HqBwyxbefJ2J21rQJ7_XrizFxZe9tojKcMqXMjL-VB-LWaoyt8VtOm7D05p7eaD9H8EWXs8dgWL-BH1jvjsPii2CUtYjDjHI
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pItX0CJy63wGWS_YkH-AY6rKtkgNtyP3gj7OcobLe3rAA776fagmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqABZcSKwNwRfmo0dZ9IS7j0Irra2EFdC4NAcwY-hVJH_nPj-jRMWblBJ2t4khi3396LJz_O4nTvGFe7ZAdlPkN0JYnEBmLBvjdIWHowiE6S0v4ahule82V5lQreGfXhlwifO-nvcp735brTPEVUt2Zvqh_g-qLTYPydM66V6E0_vum3cNVe1SxtNmjVEf-j5YyZDu9z3OjhuEJYoV4spJcauh7_73fyEmu5-6BXWjuqs4b9Bjjb1Htzp37uIVYneMjglNQeW6YXY9UMV6nqhOMl8jcrNPwyMuMAeb83VhZh70-hJD_x-9beH5sUuaiTLWCTXXatQIqsUJXDiyW7Pg2fYTlVvjXYux1eiUtkXgHYPWstsPpJZ4ZOJaN8WxcB-546eflDoS6MQLGclvYCeykdLbQiI1MLn7OmE4aENGaIrU-CVmEjNfDGhbjr8eV9mDbxLbRmJ3DwPyJsDs0JZI7Hy171maNS7FJEZHLxhDIEIlqXXczkvxmsNIYIgvPZgH9mNZHgev5sdYSUrc-HYZAk0GBJ9WJF4OHV5pGSfKa3Ax4so2gYmOF3FNAn5eL9tHcgvQXNjo_b9uanDErW5_zv9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: BDk24uKbrDs37parWiPVBpMOQVaELMzqBG5IFVXKVKFnl83esU5l19ewjIOZjxPPfw2Mk-KjqvFmjcDm5_HL_s-lU42SZlN8MZIIdnB4tWKUT94yzbPnUO51sIbJcQ9vLjy2aG3NbBrOP4Z8kHOZOA9bJ9OyGeFT8T_1WHcsH8enTThDCSsE5WtOadb7PNP-moLL3vN1pODBcFEP43sRZY2AAgJXS4CnpjhmhVst8SWc
        - kind: bookmark
          row_index: 143
          token: BDk2yV1kWYe3OkGyGKrnUBQW02sqb3rF7lC9ALarNC_C9fa25dwskv9fenkoEiUiDZU4yMHJGpXU9v0_YBmi3V6A8eKzq3Nnmc5DI-WwD97U-HYk4n2tFF8OTizQcyJExuzAE6wlQ6rFthdUPHddM3rf1l54_xiIyXO7mfrx5n7hfehIBZjBtTB0mWxlKYil1ksuorAKJIjCzZFbDIWM_9orKENskg2LFpvJC7qhk63MYj3peJ36P-LqXCe8WzsZb2XznABmBjU66kfdVTvzWwdfjKh8QBeQD3gV_Wf5d21oaxJKmWxaK3qyBsjfEgsQ0jWxHKJjgPGURY7bTmo5xUNEyJsb2A
        - kind: next
          row_index: 298
          token: BDk2IsS4ZPTcFpZcZKL9HuL9-odHFU9MNcfcqdI8lRgsaiSIIvhd-1SmTD6vadkQvXq5RAso220AD8L2cxMyDqgtfdMEFQShPXzsB0Bh2o8adEUqdiYl_IOI4pjSlZEeu8FOhcvyhJPjonlzOxqci2kEZGs-rt7zgA3wiLRzbfdS5uf4qywcUcmsXxFr5z6LS5RpT2ltd3mG6a5RM5nBMo9cHBehQZ1v_luAdr6-01kHsaDF-zES-MuPIjU
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2ca8qs_ycccjx1bFFtsJ9WJylV9qy8Tl2FKrL_3UG2HdHXJB5mr7SXlr4-CbaP-uGafSHBrqABqcSdjKdeFvN4aIGn6_ckXgspFwfnNfGzyxcSIeEUs04rqiSD_73C1bdBwDj39aiiR0BXwIInLNUXZ53pqhyY0Tom7HjHfmdmksl8RfWzOU7ffGRIJT0zsvQNjRhnjhWiuk1pRZswjHEsfMNN8eW7KDfw2qw_zfnG2kKCEs0fiQV5BXQqpCJ_lewA__z0doOFQ
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BDk2EbJyvawdbRpmnZvV8pV8G0Yg0BNfh-Mrn9ilYFkHFxtE_IrCCBu-KkdHCphcjdHA9_bdBXur67XS_GxxDK4mOYECo8aeKrr14sPIHlls9DLCj6EWwNT3q0ImfjGnXjDBimj_Qz98SwfUJ6ccR24cSll1i9snbLBtb0dY0omMfySpVOX0agFJkKFe9mbNYaDUl6ZRLZLom4opNXqY5SA0CM4BgTdiMg9yaN46jSeLbmppZA-mP7Dc5nddinyNQ-q2_W15XsVEFBKE3n-XCXUNf1AsEGGwrQm2K9exBZJ0WN6K3DZvf7J3tgLtemYF-Z42RUfCVMzNHTkSkqb5ygptciCF53TPuCn1IaUxH7xPZoXOPecSA7XRcyM10vBFNncoCDgX9NFMWySZvMvuZ2AyLYFq1isVQ82Y3bWd4AliIur8qvfTkP-zPefbJA
        - kind: previous
          row_index: 139
          has_previous: true
          token: BDk23dy_13-oJIvYXyvR-pFKmC4rOIKmJaARSKVnAuCH1GpV1QozHGKi4-McFvSHD6kQFGuU3VxyFHHKlJHqiFx9w336AH89p8mXmHI4xGejzvrJDqxbVYK8WyioN6H3_jebG_44rwLY2cWb7hlAIo5lRf16EmSQfQjwaYugNtfwnJf7O0W_seeCrDdjsLs0114Jztv-qdK12HIZ-4lG9Nt4IDh_MXooJfrJD0b2dRttSDwO8Org_FwDYq3r2snoNuJ1C6GG
        - kind: next
          row_index: 298
          has_previous: true
          token: BDk2zt_XyMc7lNH6bUB2nQoowYKcRFn7tC0bCjNyyKKEnPaEJAszdvsrcNtzQKDr7YxMCZ0wepZVQR1ikGS_mgYbLBC_L4PaVlcAr7EdLDC6tS9v5WlFkYV8EUGKVpHRjHiTtD2MoJleCMNvm6QGt8hiS40JIJd0P3JxqebQmLffBefjjLGZ62P7Tcsa5sG6eI6kCGMCITblh3fe3VvJKjQax1RcTOLw5wTdaMkyBndSfvN76WAeEDy0RMyV80h2LvJbkPx04MzHTmUvAkSQ
        - kind: start_time bookmark
          row_index: 308
          has_previous: true
          token: BDk2NtonrzFw4cmEn6i9YlnC9fMuETLBGV1P5Oyz3IlgWcOsVWlauFe3I41CrMMDqy4MwLcnet4wUbvV6Yf5psCSAmNseZbUxXnHBZyumoo0-X5PKQ0ouHKHrB3GMxxn3xochj2MWYpXzYKSG0bZrZ-fB7jGEfiKVL1mjq0Mc_cjkzgEF988Sx3t56juN1caNjVmm6jME0aTcUf9hG50V9wPprDW7c1ohqmcU8DLS3kaguupwSxYV3fLbI8YH8KnuEYZLOzwtscGLsUfjMVYAGRlUSM6icqu2Yc3k6if2Ksy49qdj70mGjQAcmyyuxvHdgH03BbsDqB_g_b8GvEr4-yNraganptqpVNkE4TYKRVJR7Ah1ntTVxMLA8RCktIuvhRIrK1ydjCr429nXOMxPcMYXg7V3TDBlXfKZVVOcEuZMzUb
        - kind: start_time previous
          row_index: 304
          has_previous: true
          token: BDk2klVD6MyydNCOfB7-9U-oPCQr5i09Yung1QKTVgO61YOPyTHj-euhiZbP_gqO_-i4gA_SvUHthbNHitPCo7L1TZEMkxotdPyK8vDRGINGos2U-5Oi5p8P_vpObA6LxhdbPzhO-pslsu4u3WEi1mH9wzdWXHdX9LvbUhMbgGoqBETEu_QYJ64m1spnFAIcyaFCBlWMXwW7jQZdVzQA12i-JvN1M-vx_1aubqW7Eqo9rC9XtePzXCc96c0
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2CuHzHfy_nuat_3vRCgusPE0FVWAHnzNYgluEGhUqBlAZzaXzLT1SfiWm3AN_2llfzbmC7tOJq2UO2W9vC89ZOVMoVfBj6Ginu7_zn-YMag63N55l-IVEKWlGQHxuaMrgKzqFcfm1PPB4dr5HfARbjN-CxzAU3KIQReE6-MOS_egLhorRlcSubuUMoznZ2xKSSMH3TMtS-rkOV1MgE7BLhfTaq-5I7fnx4JWZV-_sSZeZSSVzFlPHMI8FB0lHoT2LScVekPZlcJI
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BDk2A_W1WtqdnYA9x7uan6Hn1LIGnHn9K3zXKjMCjSoQxYZHTYOGbBnR3nVuBVPbvMWKA27g7LMxfIlFMkhqPlY5t2_ATPCIGQOC_Exu_x9DSCkRAhfgb6UhpPXwkQlPwWBDURPFnvH3f_WKTBlutX5knbH1HUl5AkR3B2eNsRHzpVmxqhJvAPeUyuCQ5ZQq4SY2ENrHA7d6Exfoqbn4vzzdoc2GY2024dfq7WdhaFjWB-jEonUMAZIl3SaCgJngZhp7Qgf7CSLlwG2LSaxJwccQBVUMJaqx0CFCFYnWejd98ben5R5BsbB5DYo7QufkMmt6OjKB0Gw4jMRvCaU_nld7wqbgUGQCD_W8kxGhl32ZI-JdAhcznBlNUj2ELO1rLuXDH6nuCwjBEvYunWzTjazcQDqeQgZVEsdD327Rxg
        - kind: previous
          row_index: 139
          has_previous: true
          token: BDk2sTvxG7ucmJG3CZ6pzqI5nwBtoO2uiSkVvyUYyPXAeY-K9nqyVv5UpdHkQNun8WlkhgC6YfkT4_y6MHmEisyjFa3WvccBTXhZ703JTkhEWoG28t-XcLvQ6W5-8PesGnh4SPDkgyqGy5nlJeaKDIWzX7Std4HQBe9M6PNk5FQN13Q18e5Ia5MKRqGcwSi9pPmhFIU12coETwyhRKiDyoPLV-0S9jpf53tcutQO3JshhrNrkcietGHVz7g
        - kind: next
          row_index: 298
          has_previous: true
          token: BDk2p9qTIJrkdTU6riWx9xn_XMnHhknE2TetKPNgD1JuJGQ8XYG3AGSnLl6M5_c6rnyxbMOzOQad-XOUdfZJHlWYKp-HO0ybd3kRQiBmfU07jSvATbWJ3B03yk8rpO-AY2pdOH9AA9u02eg5-hlAnajtMPC0PeC_bcpLPaq0o8g5L_YVKeAdNoPQWVx-fJFL-MHgU52pEywE8zCuLqxyTjb-S0xbObmBKx1NE0tWPl3E1MGFzJQZ_R_hVNfcba6hlmvlr7PUjM7IB9Wr7QU-
        - kind: start_time bookmark
          row_index: 50
          has_previous: true
          token: BDk2djIItYNlv-riZX2vm3v4RJAOBHBPmfbf2j2QFtkKx0HZqUxuRy8KII5W06b1wbGUAgoJcUown9Z-w_Kwd6zM4NYAnJKls0LmbfSIM6zp6dSyKu5SwXpfcToG3npEs1KkC4iD2FEIMe0d_YafdFST9SZu5jK9atwAeGfpQB7Q_XzuYoKmID4Yu41GOMOgKgAtWgbqe9fHfd3LSmdKwUvQHpj6gHd6kNWTPthZbaWRau7aWr1CruU865IlYpTS6XPmGuB-FTIEhPnl86_UE73w2k2hSFjdMzYUQSosRY1Zut9xAmaQUBOWjv1pDM7Y9lmh3btiN8Oa2he1jtyO4TTRhps8THGEBTuzVYBgpsChW-uMJXqACjZclTxfulxb2QwXLVuUn3dOGQdfvG4
        - kind: start_time previous
          row_index: 46
          has_previous: true
          token: BDk2zmnDEFurFG8z7zWfVRG6bzqxY39meCnhC4HLlgbmlG3K0dsm4FWaGehNN2lBmD52uC_VBc3nTjKJObv60N_lD84sXDTz9419YcCwS96cLKfCMeHAeBW_1ciwZRHT4W6p7fEipDEAoWfNHSBj8bBLW1-e9Xr3cbmRre6EWd0T8zTmCTW3mjdPmghXfPxPGRFwUobJbZMKMC6O0xuIPkhjXmoxuuRfoMjUlBoAaero66SMCfeRxgs1ooE
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFAXiZzY-F2aY14H3WfNHojG7-my2LGDVI5Jk4rHCg_j7W3xXKmdcc7TcScwYqAF_0JwZlc81EwgHv8yCdh15n9R5deuw95Bnpe-VakzQygKlN8aI4N_Z5a85ayJxtff32Qblqyk6sSOpQaHqxfRtg6Utja6hTFcHSdXlVAlZ5fJr1VICs-3rjm38UzmTSSvXnN-_XxcXypkSESpHQrR5_gGUU2KvwiVHm6Y4xtbRpg27R6_t2oMdQi7sKsmQBDYIsWlECU0nNL0amAClK0OII6v02hNyPQnXpXNo5fIIupxRMSk_30ia6k1MVag2ybiekx90egmtCl597OTCKYwL38Y59yg9j1x-7Iy5eVnwKICEICmQRlSuZd-nGQXju1sI1g3lqkTG0vOoQgwITxCoid4aTNwFfJxzENuFycEaPHgLVlCxB2oHKNPCZwi9HUZqRHYQTVyaLd0VENgwTx-DR4NDXVrt52F-G2j5NQYbtUjERGfWUTIn9b7eHCXu0pQj5jLAwIf1F-bwp2OixzgmbNex6nIfjnCMV3BFAMJZxEqTIwslnDIZomriq2eOoKTKYmTO_L8Hm9mw78yzhaWLx9X5NdS2mGO9oGJ9rvHeLtdjjR8zYc-1SbVvCNnZqyTSeJxvi2hz680hqqPFNUI26EsP7TIq2msH79SKX6bpOqH3oOBJF7ewC3FCwDX9fX4mD5TcqnlrBjMt6d9ysbENq42-iWwCxL1KdKGFmLgiAx2IsQO1kSz1mtizfYpVgqQamN1OyjzjEIiirF8ZgNu4Cu-8wrbU5t3EgsA7Zujq1JNE1CLjTjP2-bhOKWAkhG--kZB4o2T0VpbGxm6UY2_Vt1hjYmQul78pack1Fi0Tawz_2MB2uv3u_RzdZgeJQlHo2TJwyBBb-MFj27oL_4njaYLoj5RwqBLu-s8SwKJhxyYQ0Irt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BDk2-9C9t0-HdIm2PMSOFOm2d48NZXiR1ftzSEb4CLjQMTpxBsAw1ycAlodmgQL5mExpnYJY_9zfqDY6vrMhrDFrEqQdL3sQ0rASZzhqr6CG9BYstIQeei2AvaJ-ycGW_8i6tc4tIZwK3PL-P_iumGTnDYI7ilXhZMxSDvKzUdfAm7i2RKS4mMphvPaJrhub0gmmOXkkuwzLWRPE3ssFCyZEhsALhCqoZJ4
        - kind: bookmark
          row_index: 194
          token: BDk2M8AvpuWDJoXcEZz_HrQjyicMhyU8nnWlp32sJjdyJRA8aQc-IiiHCm1ZuyhvTIgP-sSifbKYyaRxoy7FWTxmOMRUY9StqhAW0JUaeg5o1Ohrg_6-_doEHCCX9WxZtD1qUIPsBxDaIjRCs504hTXf40oysCoFinz5iZymvRqaIiMWerMVIDcRb57E1x-ApIuQLbOQjmuQ-d_cklf0NWf8qC5OQ3LYw3_10BTyeYEqc6MOeK8o2109ZaoT762Mju2AKsSyA9PDdB-6SdEPU6CLWrjcoUGUycvsJs0eqUWvkggASddCIW-YOpO7Vp8Li0noUAP98es
        - kind: next
          row_index: 405
          token: BDk2bel0OYV4lxisgUAkc_nsADOnWHzPNkazj45nH0BZVqIU10vZjBDB7t4H3gKrQvXvxCkNsyy6Z0QBtNJjPqrirw4JYOPXkUFPdZ0fqs6WUOn6B6B8CynQ_6tRsv5E_Yu2CgbTIpcVEOl5Z4I6tHqSv_-mi3hD-sLIatInDZYOOxHxnmPInlFpdUzWRpB-MJgTBlie_Nx34F8Vp2qKO5m9UuxKEDhwIr0WiruZxF130vXz
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2zHIP-a5-gwNDnuU95HH-iMU0uFJd2H50086BanyyjBecY46LhATv3cvaVjP7g7Czpmtzs6OQIsTjWqWCksazpNTiEcI8Y43rYRaBD4txfhxT0DAEdXhEfkjcL4xgi26d1ieLdn1NlvPh5jwTUsh6YdHo8G5TODrRVhEfjdBFSztZaa1kYBHCRc_rG2jqLXwCjy8IvsS-ZLnXvS3v1pyu4CjmFmgxlyDixk1uN9lCk42EBfb47YHF
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BDk2nIUt4QUU6a4Sh4tPKE-NZpSU5_pTYXr116pKfCxa3gouB9rNHApmkLXVUBbrSDD0l4XLvhd2R8gh5hwStSejqjTTDPgkWf5vfU4yR9qmKKvN_ofIZdhr7yTQKPajYjIq3nMGVpG67vTxJma5mzGjWlTrjuVelOhori63znMJ_sU9VuHznVUkpiHpxya-8vobWqhQYEndW1eJiPbhOlKVWWZc38WQsjDxufiIxv8hU_pVmGUYJIou9nUnEG_RnpSdu7ytFfJJWneMt73tcb55v4q7esPhKyKq9RpgLo-p7-DnUplhz5voNLVVgUrcARktp3c8ZmAZbqqedn_dH7L5hKBmIDP7jvh4gp68FvHY40phwn2TVZfb1LMB
        - kind: previous
          row_index: 190
          has_previous: true
          token: BDk2jw6lyqpvos8MpAaek4MUMTodEQNG_MW_-Im0h4AFxT5HlDyHvdXiyH347Ye0C_jEZmutrNfpBbZaEv0D1LJu3uuY-80yaCeBg7MY0BvtU4AmATNyWeZhjY6TQ8PWbGKVZf4Tj9WGm-_ZN7vQcxNq4FczNOLlsTuJyrXNjnArlNDP8N2wCGJA5e-xtT5ATiCttwMHXkjBBJMXB7apCj4JNNHc6L1cLt-YOuXqYnmfnzVALKrEiMQIa5vBG4dQEA
        - kind: next
          row_index: 405
          has_previous: true
          token: BDk2UPUz9EKXIUwZ0jYtzY1NL9a4o5cJo3Q3vTE4-dDqKi3_S9wHIIuwgNNVbhGbDMTWvujdg-Xc6Jq-n8LbYB8lrPx6TqqOuRhFkyRAAGd8uAwLZ3fDm5a4ksDSqfaFMbH_DiNnaIYEBwFLMmyWRX5_6ujBpinkrEKEj26UQCBxN54i382QfjDUOF7XGWHFdx5_I6yhija-Gz92Y4j0Wj3yHpqOL1hmSBdwkLqCh9P6RjuY6wCY4nfxVnsHqRZeBtjW4WVI4DFl
        - kind: start_time bookmark
          row_index: 379
          has_previous: true
          token: BDk2a4DpZKwc9U6vz418nRfPvMiJPaCNGwUs5XssIREDco9_fkht6tl8B8A9WFJT_g9qr8r9rmgW6xFdt1khtWmMflZQkQEJ8023hQALuRO7so3UTz2dVsNAYDS2L_-B6TcHdM0muresA1pba54Jg9oxbVaJv-hRpwLCgEfhEFKmZyGpqAi85DNvk2fF_x5JRsdZCVYxNofvMKINcOs3ofPye2kPc8OW5H7UVnapfNCmVwB_x72z3naVhK0PpUhsCWTemscRv3gE4ZTmttGU7Pb95lpv9qnovFWK5GuJ3OZyFv20cX5_BCQkOqGHnMXzC1_vnZ1NnMFJdEhRS-GTnV07l9XYklSQR3hksSPDKPF5VKBH
        - kind: start_time previous
          row_index: 375
          has_previous: true
          token: BDk2238QG7MK4tiPvoFPH5mrJq27G0AW4Jp_UDjvGSxRWXbXlrNsekjuC_yvsNUfGEnVBfqDgvsgzWgv88avPl6z1O_E1f0v7UwIyoZOecEONMKA7nY-Rf9C7s-4J0NODkfpQdPKXCe6vIFZMIEGIalnBdQ53l3_I-qgWp9hpd0kJ-mvKjYYoM8M8t5CwuyG0sqX3eIGRm4zilf9PA1xfAYSZw4a4qjQ-VnV7Oc64S9MSls2Hg
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BDk2OMTwwKhNMeGnBR0UYeEQ4lAR7t5IwJ0P0-LbxK_YUeChbGht3r3JTA9sArbuZiUPwPw0LmN_AuIU_ePoM5rhnHwLVhFmyhc8e79w1TNQl3zRCwZ7LEeW0viTIWfay-2dsF901_zpqLgREdW4lpi86PwQqwUz9wFCoc7JOsaafc5QEouT_0JPQErn6Xe8GUfupPdMV6yXcFKubk7Og-oZrGHhfv_IT7gHQ0lL3gfN9rlNf1actA
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BDk2yBjtkydrc4Y9czQfT23-zxcnI_57L1Yxekg9z88GtOIz5K26RmXUnh1OpqO8BNopnIjeD7ymSVJ3kgD8W0B1pvisFX3uRIYa-TAqIEoRChfCGWbHP09RHar__wRfAKArr_A0hpfH0-5TNh584y84OTSnlV6ufuF5tcji9fWWKpvw_F-PldKC42C5E6U1b0Dd9bu4tnERkB0jooj1og18bNk-TRBTFhvNIzyg9ESvU2Y5lG3JLOLTxnEte27POyoNReFzxZOH0YeMLHXP155db8hJ6MNoL5nnTMBQVkuSlQlrxC6uAQDZI6LaLtkdY8cTj6HldHM8_GDEbNi3F5vBrW6NRBAYSLwZM53cwZDtFtLyIbNb-uQX94HcJlPaF2ReZVgxExhAdNgV6XmNDA
        - kind: previous
          row_index: 190
          has_previous: true
          token: BDk2TgDMd-LEjrI0IIPvc7hWRPts1y4PAsZ89CtdW_akTCLWqSTNAWRK--G-MfD5AcfsZy8e6xrEgvMCa70PvLBffsiROoJjSJtMkNq_R37fVV1NlJUAFe-A2-6_V5Pq-Rw56XaJT67jeJGCh6J7EhiRQNx8-5Z4k8C2AAs8uXknC_H1bACHYRfHnG4Mt3YYWt4XOQUixjGom_jpTB31KQMjB-t39KN8Tml0Li3QDCfXRw
        - kind: next
          row_index: 405
          has_previous: true
          token: BDk2KG_YDyqvtQLsqFy4wezvm_AtlDdfY8ML38Y8Tj2lqdBpefu_0BoSmBT6js6BHYE8FZybyJeywBnkXoQfiPLNTpgXXOgM9x5MzG-BEDkyDqRdYdMRNQvissrfZ0dhSe1UwRI1PE_T02qnBOk824-KKOV2eIsl1MzlYLRlKlkjFuKUXQZ0VnIfJijRPFrLlHLEODF32umb0OGkTRlu97t2dVl1K0ALtsxzKkGcNebEeQ
        - kind: start_time bookmark
          row_index: 107
          has_previous: true
          token: BDk2rBerFlxprqA92mEe_w7Fn9jMwFi2zX42wmD5hDt7yxl3TEigvYbnqbTLfr-c98FdCSSub6O6i_DKhgFJ2vvuqDpdL4YkkLELyLFUaNc8RLGsbdlyiKC9TaOk54r4FsSq9fWC_iw5aEaoPdLrExg9Y7RvYrmGa_CvMnKmUOyv7AV89oWf-5JywBz4pOY64RjxigYK5pHuDKhuJYuveIShC9EQOS-VjhLZEDVy0z2HFwQUOHRgvr3uRpQJNOMy4J75bCRb62gXLzfi5zPYheqzbPmEvL3LjG-KIogcNYTloNqz7dERc_3lMc2Yq6xQ6UG9s88HZZdMRFSgGlxxQpEZhgC5wwBkb1cOMTLblGe47SnLeSw
        - kind: start_time previous
          row_index: 103
          has_previous: true
          token: BDk2ccyMrlYKOVbH6berm4fsCj_uYQ6M50km4VlNnN1QyVy-vKEgD_oaKc0inVm1Sb-zSoULEnoiigIglCw8vTL5Ly6UsDPl5rKNGPKm1nqcxRMKkfl3Uwp9lT4z2OA2QMWthoGyGaYbUqZy0GOhBkXSwLIsvLuOtJhGVQaFbPT5rgqi_t5-U97YzG8P2-9CWH-t5IA2Llnd_Pys7-R5qZAWlcB3NMaaBhqxefCubvTLNcY
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BDk2L_OellW9GI7-qOwneiydwmCok-4-WBlzT9tAIjFDup01Y8UVUZeqR99UKOwRqRnvDe_iDRfq6I8JI6XMeDrbXfbLiOHG_E4Yt1atIv6KAdhhPwIzcCCJKT2D2eAKxlMexlQNgy1Xxrx7TMWX
        - kind: bookmark
          row_index: 600
          token: BDk2yxJxLuxXB_0KlfPiTDgmn267hkc9fE43kbPF5ZXo4uW_x-SG7tmJHondoB2vm_5K1n88V9vaN8_lahVht07fQCgKHSPnAwqZ6yM02oVp8E6xStEMkKbvT7UYnH66U0ZaIyBzIL2n1W-uo5eXNq5TvYpTMP3utcqcIsY6HEAmNPeUzwqhIROfYW8iPWOhlvxdM97zcy8k0bsAxz8TJwGwU2DjgKLCkrV2BLH8fLrUyApyekV7yDNEeoA7SqV1O6btEAs8LzI_EyVtdTUQqL5FOAabcjab1H-Dgg6uElwQToqbo7rbtfJjYqTUJH2twvXeocR0RAEUg-Dgfg5LdikwzaNP7hOM_VCHGCZqp2poxb3M27p29X_svuSY1DRblh2POrohj3n2r1XbFqCbI6bUXqO-EP1ju_sWGyEPiHeVlGRi_B7LETFQ5zPml9ZQw2n4RqGDJe634Fc-w5SKkDsCjFmuOOWote3a8dZO79JQNc1gpQb-LHOfkTyQWyp6vAbSta6P2JxWDru_sxjyQNhHL0wt5XLO1U3hCMHwV1Fy3grK1a6rX93UzSGEHNNlY1D-NjGAMM9V2-grvZTYKr9t6VOPgeQv2bLI1l8MUQGf8LTd8E42QL58ZthD3uu0yqE8umHvT18B1NHVFD-Kyw2ECZOGoZzgQBO297Hu8uSkY3-E-jge8cylHEv7dAT9yHYXkedubJC75nviTbwzyydPpP-8
        - kind: next
          row_index: 1250
          token: BDk2gS4XAlkcclQs5IvuXotpVtd2EzqYTULbdxzRC9cNYkLnXWvPFeHcLWyPnvzqBoKUkNsYakXBkXe4UO6lamykZTb9VXkzqFwZrqF-3mMK8DWtloX0lYzq0jgkORUl7tUaI-ZoqoCix0DM9xr-eKn6u5N7TnLclRkDfz-WcStkoparvIYMjvTncQ0-aDbE_b8WCvjValwlHKdwpFscTk5rdv7tnCAxEzs5nTr1XzovzJiD1d4CIkoX5wR-3tBOJVprfMJ_L_DAhvgwnhElhIG9GI4H6jM9crB1s-cXvxKp2l5b1bUUyrkLz-4BN29TRg5iNZf-L3A_9umaiK7M1ybQhH5K6JQCgmZAN__cUGEqD1t7vGP2D4BuD939J9jHtVf0CBKk-zkSSaI8UfDeBCkuZ4jLQCOJR8z2ybQRKvcloKzIAiXlCZ3v-kVBywSUEJMMcTH28zTjbzzdCFqhCANU9KH_9SS4VgGdk5sKN_ed-DMyJZCxF0111Swz8fr-NvZrGswfk0XEeV7pK9vVEmBTlsMApzlqmnQOGys1erTwh5rLDQnMk4wbV-nQ16kceG7wSqmLu3kiZGbVmnuyQMW5MBw320RLPudz67BVCohRoczDHZ8zdCJLnwzO53Az_sFVe6kfzzD7QXUXgsMvIkEnDQs0_C7Isnxw4VrdGmhfj_Dg5Rvlk4P1J6rDNuZCdjn0raWKl7NstXe5-XHLT4rT3UNJGB86pN8AvaUeEh6btqVlHyUessLXbJEEDUE4fUW_2yx8cSJ8ChTzgmHb_6scFd9xbQuzODFe641ogXPBFFQGv3IDTlu0qDZg7L8f2s5iWi-L5xNxTHYFmqS050rZJYdZgpY9oIlnMFf33cRNN7KFaSrT-Wv7wm1AME4CTibA7fAIcbK0VzFs6Xyp2NEUR4K22fT0G2X_nKFRG5e4QkyzkHOzgmz5nfVMcqzuD9h4IM_BXgdYLPsX0YeSKrV33kQAy-xNtB-aB6APIPtEdUVZEQ0FgXnRbtk5NONfKH0caatnaCJkOnzV3HMmkBzOLzzug1tYuNef9Q
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: BDk26qEG8oL48F6yODp_xPk8JjqC0A8tGQit3iXDMyHyWkBenzYyPPQPHwBmvo1D9Y5hI-soxZGEDO5BaakA6ugvapy0phPR9P_HNtGHHuEohqeUZ-BVMGISMc9S7ZgTdEhJgB6G3d9o22_FjvVT9N9h5zGkUsQ
        - kind: bookmark
          row_index: 600
          token: BDk2lGZS7-5FlXwqJoWgUWCHwzlXlvrX-19S3w_n_8DDtlQQ4BtnQG65nyCHku_B8uOum8TkMmV3-yRZXmm11u47uhBR6jl-sLzqZGAUAExm1yxJ22rA-BP7WEZT5XtxtYesspJ7gc7DDIC4ZipGSOo7cJcGHqT76lNokKmTUHkdOa8nL2U1BsO3pzlODBYBQZ-7tqPmBU09GMNl7CEmWA-5j6lvXtTpfRlVlVe8yoJJnRpCvDR1GCqeOcaEJNutcdUteqMIbHn-jJGkIu-_vYD17ZmKPpMkIL9Bys4fNuSJ4rSiySO2X1bef-nQ1hPkeJY
        - kind: next
          row_index: 1250
          token: BDk2EjivO2qcIghxauoWujZz76gFrkLMZlHbsuGiMqJBx2C53EAeAcsYq7Cjo1pY4k7MitiJSjLOV1qMSAgQ4-rnfM5-IoVa6zJNXhrYO4DUITWJiDnWCfTquGFWBbxa0dV1BDMNu4rmjFQqssRX7UietPL3dot8d02yQmM8H0E-PdljE4VkrO9TKuOgr_BH6auVfg
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BDk2nvM4yABLrhdgv9VJmPGrYKcPPZOyWiGz3LUmEfOp15YE_3iLErKfKOIJ3jC_ecbXNH-KMLmIaGjZOhYIuorv7rFNKM6QYCTk0bdELRzsa0ceJqldB0mnXNWYHJpqVEcfwCpmySwWoKAKUS_j9dVxScghmsY
        - kind: bookmark
          row_index: 600
          token: BDk2JZ2AjrS0ClRQk5dNpGgJkLMWGktZRmkh8uSfSIb5ggGF8NFYVZKmmzMX6fvTTb8q9e9H3MDNIcG4zHaFjDqK431K-8ITKLcXYFARe2K2RNXWQK59o0xK_w4qgslAODAMMwFJi4LNRDnQZDxB3mJT--lJ8blXR4FUa6-SL34ntCqLwQUPtu3Dn07PSbl0LBhuFEbdIwL294NWCyqFfsimnzJwT0bYGAatmt142VYPk2T_Rv6wVZbF_6wnnX9W3F9t7pY19_30bBjbRdz3warTzcnHcQYV6oZS3qan5QoTjFtkDb6OAZceEX0qCUpIWW8J
        - kind: next
          row_index: 1250
          token: BDk26mVEX5qBMjWkD5Lcx_gHUdSHMd4UqVJvLvqVxZX_jbyz9lEFHqGve2vYLbaeQ_MThkkrfjx2cC5WktT2aocTbyBUtQodBUEw943cFAZy4SjiePKFJFqyOinXLI1tExqWVVvDRwqVmp-xaS2eaddJ_U0smqZDrPYKdDW0R6pi-VkeGs1ftOQpuXTL8vqHsGE1Qg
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
          "started_at": "2027-01-09T10:34:38Z",
          "page_token": "BDk2sOXpO_C90Va0MxdQR3zo4PGmkNidf_15c7PBk4VB4jrALAYjKf4r0Xifao07iaHpADwReG7sudUOi2w3VYg7A2CCUVcni3Vzb2JKRqBkIpSa7tP5iF_aLNQc-zSe0NPSAFc9lpLsOWQeDdiuIIfkVzgOmQszDZhycNdwlGgpM7Bpi76cot0uI1TgrJV-ADXfa0FdDO-uUlYyRX_ZeO60S0jUNCbz5jONkrmjphBzNqBfzeYAH5VLpP1qaooGRpz4UEl1boKE4qgeJktss9aZRTxbi232bsHJHGEVWYaVgsgZRwBZIr-96gTYhPgHLBEKe_wbHA",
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
              "server": "http://127.0.0.1:38565",
              "auth_mode": "none",
              "user_id": "127.0.0.1",
              "local_account": "root@vm"
            }
          ]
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
          "started_at": "2027-01-09T10:34:38Z",
          "page_token": "BDk2p252LAhrrUFXHhSSDvdoOesT7PRYXIVgxLL7UoGINekVyb4gjGXNgjIDtZYAsTWJdD_8h01_gfI4KI4J6grsRoZ7vSyWgL1M1ciuYEcEc_WC2lhI1Azxd-0xnpzoOxaPAah7hn7ufqaUz8qKnxt-ac7LhLSSWyx2hLoblD_DSOFw6cjX84OYdpSTfDko2tHB3bcLK8XVmuMQWyVu4ub7-bv0C_s_rhsKUNbvh7G1BzRELzcXr_IyTJ9G_anonpsNpQp9_IB3",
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
              "server": "http://127.0.0.1:44407",
              "auth_mode": "none",
              "user_id": "127.0.0.1",
              "local_account": "root@vm"
            }
          ],
          "escapes_inner_formulas": true
        }
      sha256: de23e150512a0a30928f6e615b744b24ef1295e08265a11c544ebd950b66c0ef
