token_key: fsk1.NZ8UAiDbOefbopnoc25V--UKF1Wc9C_43hqg__oHqMw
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
          token: A90yyeu7v2s5XbC4noYnK_mE_nHCjc2fMlbTdLrJzgAdoEez7IkDZLptWuwakgh9sivzgttYDATqGmLPKnEx8B1xQm1celnFNFkkItwjJb2QwuEcfsbQh9yaCVgZm3dX
        - kind: bookmark
          row_index: 202
          token: A90ykhnVau5pHvUjcIUNEzu713BG_bYAbm68BOPzXbQowQCamClsOVXNH1R9qssY8MpnUAPVNLbrWQi8LdnxeQDexRbP6o2MgAyMgZW__rvhHiQ62r8OreOBntQB0jkId8kVlEdGMW3-FYIFnz188V-G0CYXK3QFneGov8-9xcgS-vk5uoWojcDiti4
        - kind: next
          row_index: 422
          token: A90y8ObOgznhqo6dSdR7IILpOLLf8PHvkwuHfdwloqtzSg88liLkG-uPe0jITsatOWRTSHVyAk2N0nqfpTz6aj27o10ugFHbSZIFgiryTTiwtHn99NhgDd99HwwwwJ1cEjw
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htEr9h6cpXJzT_ja0-C4MgHwVdeZstR3zF5EniJCgh6QrcRsgE-UAo1WUqaZZWGaSRb0YDpAFEmwLbzfWmHVdz7Lwsg5pUifDXYGSxb16RZnGSQGxSTdUvfgf8GEtJHJBN4aLxq1pAFRcOyyFLb7HX0t8xwysz0Ixqg5KeaCyYQGAX6t0YvGdG2yqojBH85C115AXll9fxznmT1qk3kBHvexmSVdLFDL8dUIJpBMkmfTG8kq9ZuJCL8HsiUM0chUE9M1noVqLtqXBlYW_NE2EEQzROYXJ1yy8-7FpxxHc0SlyjaJHiqqkbBOdaoGqK1rm36eTQXKSkkyyyycMwnkgeyZfzYXyIJNhL1CbNApGr5uR25DkiLizjPraNL4IMI6ddHFHhDY7Ba7a4gfuTKJP472R8aRzWU9uz5sIew7iivHvpElzRvWK776e2eTmXDRAXZ4twCi7UlE-aD6zK5Z572cdlfnN8WoqXw4gDY52Vn_xrhH7q1J6Y8w8KcJKeOdnFgBrrvW3ahZG4GlFFzXzHTvu4U8CC5yzR93KvQP7V1nGIMz9hsZMF9rr1TdhqTaQNhvlZdR380jJd8--_dEIoWeCpSmr-1xw2P6f6vSDIFANvYSO8zzTrGxMfHE6tfiydAf-VEU8DTHTziaNjeKK7iczSH2bG2C9CFwIkWpcPxKRpsobuvo5mqIzCu-Jx3XuiuUkqSB-ZXetwYl45VsjFip0aW4GOrEScW1VyjT20uNp3zxPmdfDRfAjyKIPxobpKgjBLE8LmOjR2wB9_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: A90y2Ojum46tniSn2L3cTN5FvCud-ZDtneM9MXsItWVq06pcjwcdLE-w1bmFOrpO-gFXwsG_MY2QgIQHzsLAId3GglpF9NfH7dqbsE2VVeoKQYkoTJ3AhBsa3Dx-jtcyQgZIEjnb2R2qxk81Wd4g1AkHOgGgGrr3JChSg9mxtlxkueAhZYNyq5qXtBQhMlBVdT_zI3NR6A9Lz5RSyvw
        - kind: bookmark
          row_index: 302
          token: A90y-lONKUn2N-64qgHHuh2s5XqhVGBTEDqYo9QEKbJq22v_OC-3ZP1hLRXbE_NoNPD1J-HPKD8CkpJ4jniQ0GVsGhtnV1FwN3lAVlcGZ2OXYgxAfnwFGPfJuZcaTYkNAHemKc6aLy6bg14eHErsyXySrcTyI8dpSmSgBd6hl2IL7fvSO3Gp9wrFysAFZZj1jFY52AaEcSgAugEHP_R6vtiAb0qrsU4hEf9pCiAAFKxQaaQ2LOcBmDfpb2uZHsfaaPgMKD-b3TEbQBf6SifbwSk0WXnnkr-sJMzUqW0UYt84ReFZLhiJ15WM0TRlXU2FHo-BgZad-Imzslw0Z7LvQH6S
        - kind: next
          row_index: 630
          token: A90y1JFpQfN3MVCvmvZNTI-pQMUxV1SWK12J7hWoFf8X01zTndtMHox2s6X_VSPFroEF1k9A_68DIjFFz4TUIIrMkVDwrliHtRQcmuAWbpcd1smzsr53sncbWsgKNOSp512ah0DAPE5sdMS3AvqG7XimgGgN-d2ED6yuHEQpl4Xifw
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yfgL8POfevuTT851bcJ_blF8Nng2eacVFksRV3L4KPTrfdUfZXFNQ7LsFlNGKbyVzbUzbOKZdF5SL629aPJH3qVcmkgH6IU6ubLDWk2XDHi-M7k-O_tYcaE23YtBPrDXWQGqQqcVdA6ZhGSs7dbU-AlF18h0ccx0CTlF-98j4nB9rDPicjk4WF81FazQR4eG2gbxfWD-dKqAd67Na81JvwmNxNWvItDaT
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: A90y74lfk5th0QtGEcJVoLP1Nrcl9JzNnQfDAIuc73tuvLk8X3CABkHKrGK5lT4odSpHaV_904CPOF_E_g2aUEOMZ_pttx6sz1wJN22VtogI__IIwkMzGcdwOTxLCmhlCAILPoryj6zPfdQKIPKkETm4jdHyxpRxVhMV-uM0XEXdQmNZALUsq6SD_Xrq9HAV-w4Uw1tvl0_0uqX_ylD-_0pnep9Qf3E4uMUCUojD9n_4Wo651m0ErsJfiC-9KGN9LbGMOAGmURhP-dLIKsVE3n2-bo_JeTa_RjD9G782JOTvCKD4_F_o1cUBJAj0pbZB9uq5tRVTo6StQAJEa6HdSVZ6_-n-bl0BtaecsMd_OUAeUmErrxi9hZYJOmggNp9hFzWTdR6P7k6OddPx--FFVBJJuNk
        - kind: previous
          row_index: 298
          has_previous: true
          token: A90yo0c8psSNLGu7JbkBMsnX9h4wLlIshFoFnYt3bThbT3cJ9zkoRljpn3roR-OEeOjctDVpzLkmrupe6YBR7ME69vGsTuEUt_D3kJVWc-vXzZGCBmvZLwNcmLXlAtlgp2RHRYr4kRsB8VVkG1taTecMWvspbRXCqoeKAUcu5yHZfEFDm3AP_8xFBNb2Jo3tRzVRlcQtf__spKtAYLgP-k0_hMYr1g
        - kind: next
          row_index: 630
          has_previous: true
          token: A90y2IXrRwjhaVFKtedfvRUKwX7UpaQJVR7Yy9dEXuvwyWs1ho-r7EI7CRCv5zL54T60mQEfDPBTyEIb47hFLMUq03R6P-RbVJ4JJTtHsYAU7KugC_5EtJAFqdwL7PeZTt3It2XCM8PoNpgjNy4PE3hUnfTu_CbSYVoNXxMaMuOxdCU5BO_OKLrYI--lyFLRznO8Qr6HHU5lUB5cb4LMslYkJ1KF70Z_M8E8zW7w0qlqgZyaQnuIk-s
        - kind: start_time bookmark
          row_index: 742
          has_previous: true
          token: A90y73q0ymxmGMLtZuHLGE3NQsDGfUbDlFSaeEPJHXe7Fv1y868L-tx39afG6OxvjmUMxPWt1ZOyMRZKccOv3ebPvFtBLRp3sEmlE-ahwrFJTvcfmT2h1BkfOC3wUYL2Sva88g0qrSF_3woxRV6N1PVamFks-f8ZkvCUrMNi6wjy0eRCn9FpyyNiLlsjDMBUHU10-Y5GUV7bL8xz535wllsVGnXLZXy0P0bbnDMvQNzENGPNNmq1Ke5svlbK571i0JwScruWirqmPMgqST9vqB38QWuA-TS-tK6qwq4DmUSMaoyrMOIrvqAfsFf-KBYt0auddcUTQPm_IK85qu3pFi72w88JJVggYJhb_FLBuIsHLEX6oK_ckdiRjBZVEQUeXbcm
        - kind: start_time previous
          row_index: 738
          has_previous: true
          token: A90y8yDEnl1TUWJ_A_CF5qCTW5rOHiY7m33l00c8MuKD7UM5aGUHK3iWwT-A1skIWCUh19rIak7RU-8MMdHPYTKhA_d0jKwFnFnFAAtd8WVq5oqw_BWQFO79hUpZASL57TVuzRPZ7XyJw1HRkc4zJ5rEUskBe6fMXMufqL60UU9jIGRqhDLfRo9vXpE9vQGZzzfob-LPgV52yR5XqEU1fO2mTkXSfUZc
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yowo6lcvrElwNWxZyq1iUYWZzNnWHoOCS9J31Zvosjem2-qXezSHxPWhwyaY8COUvwx0QLHewixm_fjIdxtj0FrVjhfMZTzJCpWQm8F9ezvK0jUDARfd_-qMaUq13hvMZJ4T6pb-bpr0N9Tw6QwpSUfAT9z9kX-AkK-rSo6MfeFgzfxM-JPCllvio_y7yxjXBwcnaY9UQeIVl5vNzZ9w
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: A90yNs_OB2wV13snQP2O6BNBAfdRsmtjW5smm7qxjtsfszBtMYMaGrdpGFTaHSFL_2peUnKHQtPMssNC23vMXfit66PvwfhlMAhq32h0Y_z3B1S-PGF56XAN3neOD2J8yXiTtU0Qx-dgFgJYCjbmYNQ2jT0kYh-Uy2SuMT8BRhnbtxS5DZX_riUqGFYRD4ldzYGeyb3NdoOa7zo_Wuv6JrS11dkWLX58oS0PzeJhhJ619nlq1xXbWCaDBy5DGXxIccU18t09WHYOz7N0khm_4MRzv6mthD9hbrQAomAxD5xMcHP76vJgEmqEXiaiOKUKIVA9hEcP4whINOWmptKp9r5VL5NmoKtT68FYdg5IYJT0YFmglthh2_lbIQg
        - kind: previous
          row_index: 298
          has_previous: true
          token: A90yAT6MMBmW7I_XA16QKcxMsCm7GGxSkzb1gEsxhdmQKDps45ycGN_FgEIfWYq7GJ8Gncn5nDl7JYy37IM6CL-YqMA6mQ8EG9GXHisulZu8ljLS8Px5x0TXBc24beJr-GGBEqp2TrBC02nChRhGBTp9rjYgcCj_toAQLNphzdaT4w4drmrVKt5doayf049Ft7gXqNG2zGfjjj8Z0qjzS04eUvmt
        - kind: next
          row_index: 630
          has_previous: true
          token: A90ybj-5pEuOqhqcKOYhmXoSei5P-UCW5KeMp-1jSWUupRaz2C3MgjJCq-Ak47KH1poWpKlUbd-uM23JNL-EsrnSP-R_zwQ7fpYjPZA-v937eBgzb_mjC0yzU-NM_w7D7LgdWPlaN0B2uNxOxukIcSDzoA8zckOQzRkypwixtvTEEF1gxJZ1T8wCuvmc7f3TcDU0Hn1Gp7MetjqXLSQjV1zaMCUJ0ib32BWcHyMya4hIAhTRQOOG3w
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: A90yz51vGv5mVuzg5xNkwIhHzskDq9xt8tj9HT7qy8ZrkV_YQo-qkFplOgnmCKdfSdTym5htqvuCD0I9HJbXz3oxzvU0GjIDX5sbZUl6z19AfxPo4DCwb4YC0bE1h5th--w8ETdZipGqLEn5D9WWPrA-eyIwKr6ANCpOAhCIXvlcPSmz5btxBeY3BgnlMN7-Ow2GlbK5zN9CMkoQo0fPQpWy6p78jF8XSSR2IefvLr86T8PxaKlnC7TQdV1IgapXyw1nPKwldX1LrHvcHGBuUJ9E9F0Pth0PpsSPD0Zose19TDed1A0tT1m1-23qUUL5pUdZiZEtOzJ3CB4Y9cb4tN-yy78SazymFmujnZeWka1r8Ns
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: A90y8Jh9HY9YlKQuWrIMa5xvCYudupT2fdDP7n61Wz94vMxhOuVBHzwnuiF5WH_S31A9HjsI0nyONrH-SV260vtDxcLhESkTq8rhCnX_z1mIs11l2jR6ij2EQc6qZ2alQZc_Claw2q5230uyk_T1w6RMwoJb8suIm8F0gGoVb-oRBg03IJiH4bzmx4v2XQSFgJ_bN9j3L6Qyh5NOUlWD7cCexjqz
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yNMrymr0xn0sT3OCRM3arvIOJCUkSV_xTTxxGPqei5xnT4DXLkxaSlCLn35tWeyCvmGMx7sHIwk2or27mOE1LTs8oJV1BwJCHMCVYIl0ZHDyNkhF2TPDWj5Afm9-205UggEU23ObEVJAP4Xr3kSaay0rYeA
        - kind: bookmark
          row_index: 47
          has_previous: true
          token: A90yet9rJnhUgZYhmZovKnHiGXWUJUyNcrz1RVTiglkM85R-Gb6BQibDvvZ0qtvsihAX9rbfmZeCPejp1VKq9mxAftlgL-Ket9s8kEpGIIIFbIsR9MEQyaX3hBNPBNwxJ83MYxmLMZD9sRFX0uTYWPN_8yuaSAqZNa3zlsF1yEW-xlaIDZUDcdtmzTimBr7GOTOY9vhKorDlyaKgAK8F6HnWVDD8escQTkfOtEQECwnAKf8shpChsERuDaBtrmEC
        - kind: previous
          row_index: 43
          has_previous: true
          token: A90y9Ydju8GBKNvGqfCzKdoZiR8vdOwnJeMyaWBXu_5e9K1FYVaPyyNDfsLJsQWgo9wd397NsaAJwNwe5z0JNaN_LU0-D7OYPO5ogkucrgcEq-wEcdbQKdCqapa0V-pXtyrkbV1EMe2QTE7mpqrypqiZP7A
        - kind: next
          row_index: 99
          has_previous: true
          token: A90ySGQbXPXdqmsN-0xVQnuXmEn_BhI52_I-Ht3HEm8tW2A8MDfWXybzUi-lyQUvRqm0N94UAV50IC5G_i32jxdq_T26slAKRMVPx-wHKFgS1NpdZXeLN1hJ1NR5JAG20RFsjXkhXetcogCrVGBBWIQQEbQa1I8
        - kind: start_time bookmark
          row_index: 119
          has_previous: true
          token: A90yPUny_OgeCiXfKn6_AFQC7kdZqHq3B7H9-9hpUn8uQttTuct31pzfu_boh-qn3i7ks3mvSAFjI2PcfKpI5GdaGiHzpmNeC1Uk08apIFrk5vqfN2OHs58LVO1EiW6Rp6WpLeukVvTwL_8FwMEcNQkICxTkDaccSKP0QKtmlw26M-EPsQpW-YA1lD-LF_o_tOipw8W8F55o33Lu
        - kind: start_time previous
          row_index: 115
          has_previous: true
          token: A90yuD1psY3kAs6wJv-uh7hdTSFQW2RQQtWkQk0QuD7faB4zQSVletsoEklNj3riiqaxSDK92FNysO6S3OOwNpXwAEZeSIRDS-PViuKh8o64XeSKtU0Ij_JGaxxCpM7OpBjXMDRJBJ_7geIKO1W_lZKcJd44
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP59hKoIhnMBD9eK8jagh3H4F7dpD0GLJw2qHD2PfeoD4xA3eNxaM8qzdq1QXxkwLLxFRoQSE9Kz7UIQe-MsquOlkfDrlSN4yQNLLAwNRL3rdyy0eVHSdRN5vkOm4aW6lMMDcF151HEO3sBQigA_ycwpJBHPeZS3plIVmMmIaN9eyCyHTfEko_iZLYEnrCdN8bONJqttg4rplMqXFvg1a4Ej0JNPlb3fJ72eNPJNA_3y98-QeqXOyIS6luisiGatSziHKgRCu_372DOHuIgLvXiVkh2YByz1kyG1JDysm8EkBTSUW5zUqIz9HgxNg24Qkqd7sYyuR9O6pyBP72WeWLPekPu2wltk_kkXijcPL2wCF2Lf1Z-jR2dJHJU5GGPsnGfAjFI-bJ0AVZgm3DI-Ap6Jdjo3grhBIOTFhN0kk-3N17ax6i8uRfE14qXenhAcF81r_CeS1Hr6qgHBW-SlpcC2rQZgohRGj14Cmn99SP0C4RzMrIGx1KaqPZmft9CZjnkbuXWNDZbg69JMqLzzhYemQikuaTeFXGYh_WYGknKQ6ZsLqFFMXztHdy0OcWa4TX6H58vCo4-zvR_ydSqSFPhEUsLyvYA6tfzGBrJ-Vg4HkhE4OYSAimUrEXAyhL--5Rs9ISQkkmRiSSws1LpUB_20KHuTpSqhmFmMIp72HquRmqToxbeAL5idCIUUPPDxrAJp1LDIR2sMVUmMLiC2HgrD-lw9po8Pd7YCM2EkhU9rbY2i51j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cQH5TpKjfT00ipKoWFg7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8kU9eRn_dXACnN5OKYPCPIvxAw-xB49_oxn1zLwsVLMmgMMGULj8QpKegu4m2WgJcGZAAuKDlr-U4HN1hLhV0tp7UAepaPmwkUPCbuHsv4ietaM2K-KGO_77SgUBmtWgPs8N9KwntbWgKhf9ogb6Z5IQBG2jnA9E0nfDh1ZjgxBEd6ecfit3W4kopCZi5Jxw89v__vGFhntgVpoLtwNIXx7HlTX7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: A90yeeg3_iysepCaV8tQC9WAPIlvQaISvhRjhIZEkpqm9-8BNY06xegCAcVgoGO0NJcRzhfUaV01D3XT9p-EihE8sDUFWh7CElqjnleifuTacOHknFwWnCpHX3ZByEY1zF31clRRySvB4Z813l8C24x_0JgNUJGwyt4ZY2jV0xjdrOZceyHVLXNxqV5x9l03lp5aGfp0GoozgFaDQEjq6FDnxQtiJ78sHQ
        - kind: bookmark
          row_index: 246
          token: A90y_Rb5J_RK15gfIyWOZ14mAofmn2kp8I5GnWWmh96zpZS86KcSRxspatp0mq-w3bzUbmR7cuOAFsQoObAV8JNjwKrVgON8Eby9ztNDCO9s5qUOyQT0NavAfYIyr0R-U6b9WLoqaqMZVqIC0ytPknabD9Pn5oTvYwAHJsdM3YjUNYtgqcU-DWNrvJeiQKITIABYLejnsMSE5Nl0wS3H8sWcuSOEYE4cZ0qe8hqMR3fXBfo_94epSrW3sxof3u7Xbg9izfm2DwgCwGREkXxF2_hFs6uqY1GBo8GKuaSl82skC6Q
        - kind: next
          row_index: 513
          token: A90yGWucoEpXwbthmQyssRkiX5SVGCE7uJuzsz7HMTM_lBBnocx_KEKC7dYqj5tMPPLDtHkCrvdcC-9x45tNGd1IHydzTNMvyG6ndGEFl_svfbdfRpLamz_rZWvums3IGAx4LYnyHgLB93Jd84gvXOIb7RjplhLu35RCfSZw_XAe7bVcDpf1HhxA2a7-
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90y0SlDfWniY5PnoqGGKfLhOEURXUxVLrJwG9CJWte4YuG1HXxhse-AASnYZrRUILy8HQ2QQXBzFSrqoH3kGXoL2WoUk21sxcwvz9xtz9-9B4CkEcLGbfMQCDvXMCt8ARyleWaqya8uLmi2VoMnEsOJ-xXrZKrp-lFQDVnj8W89T1VdAbREiH4wlBMZkKCCKFVvxyxmwSZm1-gn-aEno4cStyH_a7WJzcCHjzH5lnGse-fuzs2EviPq4kseCI8
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: A90yg-2N1dsYry_2NFOQ7GCrgGSOpOful4unXOCH20nKDy4kL8h1ETtqBxI6UB3ecgdtbrs-e2ZBhZ75g2pIyrvMJ7pO1P8ORs8Dh5LPBCuokW1-CAWgEVrQcShDP6YZufJoDEE4utEaNfMu0YbCjC6HaWwDdTiC6J9qhvlSEZhv4W-aB2rWTdb21WKYGRCjCBcnVjgjvDH6HUWadzbZoozseqXxw4L8Y85ltKNXiiRllD4EzAEOej2Bp8Gbr5b7aJHjmAxouZYOuBlp5K5Vv13DLJEY2sBdVOo5h4T-5Xevs6MCqJaG7S7_RWlX4_X4pjuc0uiwQhqKibufHtRIsZy0fKs6nRlBxCLtn9EzjsKTVlfD1rOsUm36qsoHrf-BESqqbytL94Nr_18QX3LsUtY4UHNE07i6dO4
        - kind: previous
          row_index: 242
          has_previous: true
          token: A90yfd2y16YG-WObhfA3b12IZJkhW6vUzMA6f1S3YzGVvKQkTCedxFKPsSsr151uVTB66xBO0E-qXZs84_018_nYhpX_d7mHAmOy5alBBQatPICUcXRvW0Xyfoz9XNU0sPnPEzzHghFEJ89bjhl0UQGcR366H-SymBrRTGRt0dcuLnNs0p0BWx5gOQbYlDrfVzmv4wQvgoOHkq736yKWgXikbiFLZfd3QJeqRZJcv7dolw
        - kind: next
          row_index: 513
          has_previous: true
          token: A90yHcmMgBHZBeb1kAxiv4GtNwg02wTqzNdiy7WSDLUs3I_0DRUrMXWi5sSOvBbwlKhpi3NBXC0Ax130F8UONv0HE-mxxIEGsrFJDeIVZnPrBIN2YTeGruwnOudEpBap8lfEnfVJwEwjz0sjBFlR2IP9KGNK6U1DCq3xLUe7kpXhmLkdctJjApAoO92yk8Bi8Rh1keqZPqByM0JSIInGkGd1y8bx_aD0BENhDTV45KJMwJqGcMxXmbZHhSSpstvIH9cBHA
        - kind: start_time bookmark
          row_index: 606
          has_previous: true
          token: A90yMSyriL5wKuxqP48iVQ2MEt4f8YpBRBxVwvdkXV20fo4vH8tc2Ux0d0WaEHsp-s0Xks3h_UWlydDiBEaO9Z_bD5J8sxiFELGxkn23dgk3WHl0RVXQSuWaFMnA4VtR7qt1uR1X_4fdUMxD20yTRyEcxq0nxbek6OqqbpLSajFbV2690t7ysToW40rKoVFW0lUdZXoDv2LuP3TQKpiTvIpQq1hEUYlyY8i6YeWNikj0Fp_CJGhUSh2RT543xjV2M0maFZYi1E1wdL2R_mBB7XyR4X0t25YPq4OLuOYEFtTRGYfYNBvbXj23ZY1oLIMRY9aw7X0GixVGuYejtkxipLDZtTW_YArmcE7o-Sjw-msadzNlyHxtauBUCPNlq4A
        - kind: start_time previous
          row_index: 602
          has_previous: true
          token: A90yhJtL1PV01K1xlOp40_A82xhpr8wxDx7vPJpmgtuyfB_PSgxDQySd8ajFHkE7EkBncyS-iOH598Nhow8BMq9qGLyq-A9JzC8HBQ5wP-VL4PBlgcR95XO24iLZM0Pk_VV7_qDQIYFFy-CtJkdEIXlGq09ciSMUREb1OtifIdrWVxedmLnggcCS8TbhstvM-WFRcGeYtyl5vZGKuswU0wW135kGVvXs_lhmh3ACk0Cat3Y
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90y4Ag4ysralj35km1H-Kc1qhSmMNhQnCtD9EwjWupWgOBEpi_4-WM1ePyipYtabzX-gUtyR_brw_S_Fz2kFj0P7DkIF88cP2OEj3QoYYS1qkyYAIX_PEpA1AgEeuIyEtqcAto0mFUL9kXb1wh0Hc_bCrWy-1owKfRhYupkEzBUBaxkHNt4swIlVxhJyltLr4mdLlsIkKpV21Ya_pk5n43iI2c1BqG3ZNrkCCFtPuCGnRUOjqU
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: A90yGF2WueqGQvSXdWci1UYljFqVNeMaOxUCd9WwtPXYF25mqDulox8rWUY3nudwJXq_4Vt4LwmG3gSbf0n62vTUe4MfZNRyIedaQpLDFLS9jbZtmhBsoewg7UiY-MMwgZYAe6NilJDfEah5JufdKr_o85s0qMCCvtdfPpmUTOuk58xLUZUwwj0n8urf-NMm7TveVoVvksEESD-WNfoz3aWOLv6Bc0ZDoir-cHBFHF1k6Y8rPpAQkgZxJR8zb0cKv0nO6NTlLEG4qRzUJuH2UcLRKtUCP-yxOdOFe38XdYvq7mFTab6w36pTHKVli5SpLjrXU1AUaEInZQF62NzP0AtkbTquFw4wa-bQPAjzyaFKyv5XipT2nsiND9ds8qrnK7N2TVFzOeYaLeWWoL8LJscsSw
        - kind: previous
          row_index: 242
          has_previous: true
          token: A90yPIRkfCFOQKQB2EoXBpynW_7ZU-TPT4buT6nVmgi_gVtJV4M0GxUMxrjQU-VvEi8_O5GaEvtCB4zH7C6FxjFro4Isb9E7kqS_o7jAIKBp75AKnSOddk7WPM1lqL0G59NlzCWLRdLcBhYc6Hsy6rLR3sU-OY-hYzL4XBJhfi_hkMeSNf6ScaHF10Ek_q2JtT89lyve9LiqyWovuVpF5bc-Y10ASl3uxZg4m1u-
        - kind: next
          row_index: 513
          has_previous: true
          token: A90yi79ntCKA4k8F5Mw8DTtSfTEW9h6pJVvZHjCqnaI0232yQT2UPcVyfGVmM43hIAsetDvYgoB6R7U-nTiim3W3fbu9y4TnCuYanW9Robd-6ljSt52iTdIS1PUEetT3pd6Kdb7lieILbNeOgRX-bvQ-Uz1ZnoNTyMVuQ1bDO8jNf6j-Ba465BvksSs48wuMgXafifCt9nwvoS92tC2x8nTrjk-yG_RTRS5PsgswRzUktkVRZMgxAk003I82rQBaFAsg
        - kind: start_time bookmark
          row_index: 10
          has_previous: true
          token: A90yXv2_57fA8yLseHsPnw7bVfFs9RWyK_l43rRRCgF_u-7qXGmG6F9kCyclpovJlRUXTP-Q_skG7bXc7AG44yPsIxCi71EFW6DFfBuhcKwcxgIgx3im1Dw3xrhoHREKSeMx3eevXiKCxeeic0QGdilfWwHsJdxmQ2Kltt9mepJiQ-PoGWkryAaHmYcRdDEh-EjWsj8w7mDtcJp8NZhRsvqvdoR9y2nEqzUG3jTzrb3B_YXWD8mYqw-rrZf42Z8_VHFIQoxYBARJ43aPjCZr8kRDNwfrHsOOoubC_6mOEgTS1Eg5QCrUHG2_nNW-NTLPdwSVAy3ZMOCAFwBJQmlhDvssuo23PeUxUZONO8ps3WMnHvjCl2x51V_mWLIO2wb0GRshq805zU_ntWOkleSc6g
        - kind: start_time previous
          row_index: 6
          has_previous: true
          token: A90yO4j-SYrboqte_tjqKrT3BsYXZXxAoY2HRmSi_eYWHuMI-EHBJGuUFNN7VApYCH4a3PHcuoFS1CXtaBWyrLXHqqwTvvexd6y8pLwZKsVqe4qB7w0JZ00LPAq6exDCpKQRKFOAMkElNRBRLHbm8pIXhiCfhww1M8FHfp46git29zqj4UgTLLhZoOOWb20YwT_zkeoDDIU4udNBBOQ5rKlV3zfOfTosf_SNTaOhjUs
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: bookmark
          row_index: 0
          token: A90y7vhnb7yY5zvj9PqxgWfO56e-2oxiWZmNwbcTzHA7IeTD_CWqHD5Snq-LDDb8ELjsQrTgbyXI6vU6QW4R82et6r4w4mYXRNVBvZshsOVJOGCP3x7AeuoX1lw1L7IZxONGUFa5fFRGslDyCFSGQXxEp9qrr7yoqxnh8xp8l-iIpQtHYF-OJPDVkgRTCqTAn_hzGaDPWu1zbSqMcSgtx46w7ClsNx1K4wP1UuAfz5g6PSz6V-ZwBwzd_bistdW31mo
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: A90ylA-8okZzSZv2MEHWBzN4KqCDnPcknd0yB-g4vGnA_x_CBhT6ovhvPn4txbH1dRH_NkcVa0UHUl7Ra9F9GQTXJyKV7YoB-CAxRIJmcL-bIG3eBJKvfYz2emSh2QDSqdm63ZTM3yK3qAnBtIaCuLPGBA7FepK5Q7PdnYd7NO1hiowFe7WqT2b5e01sS3L3g6D6u1nBSTOuRz7HfHKcO4DVM6v-6UIXmipv1RU6F6nTVX8_PyupoVUyO4xctjqUipSKBb_zjGkOw4MU
        - kind: start_time previous
          row_index: 0
          token: A90yUlgxvrQRImeJjjK8IAvCXkzSDZsXmRTwT2f99ZahEA4EdtniRCu950nmhVAYk8y2wtq8SDE5ptm_pqLmhfhc3ouIQPWrzWG0V5iGK_2h3uN93rCWcxjuItb0zoKlL6xVh_M5ckS5O7_r6pEif4NkY80
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qP6WL3aeWIFMW5X8g4UaEpffoaNRaXcebrNcIrU-B5108GGMBwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: A90ye5mgo4dROgu-_wooAaQd9xfnatNYJ28_k2xx9RFSNzH5ivVTEP1taIj-THsi3M3ChfoVR9tjt_Gm_qk6tS-fY6DQFkMCsPMLHVJpP6SgIKHvY7K4ICApIlS_Q2H8tujATdinTaJFALIQhQ_Hg6UuaqaqsZdlDeAyuHoYx89htedeAsXXAbJGIyCKb5YLjoHRzf5xu5zWntrXi34Ovyq5d4nX8PDLeKU
        - kind: bookmark
          row_index: 10
          token: A90y-ywKhgTh3lQZ4nckHUUyZUUGQT4XhOsxZHWAoaiQOuUfZan7DtKqA6fV0tdadFFFwbYeySFUj31a_KaDqGp_yiKQqRUiXatgR6a6QO-8ZLsUdM98_U3F7FkhvnMNFNnQ3p5OTdvkYLJmdcpE4md9vpM5JRRsBdC8QdmtcElWCUYWi3KkvZNEZgqz3hk5gRTDv6ZNk7auQSvsPXFY9z8_FOaexXTegZ-IxAwouDIV__Ljz_i80grtsOBf4mQredB7_dtIkywIC_KzeA3w5_jpuZijydhyw1k6amsaBPRCta-_IiZ2K8eQerU8Ap3g4dTUmOvcqGW61rT_yj8g-CDbv8Z-QAs
        - kind: next
          row_index: 22
          token: A90yps8bEsxwPfrspYMDL_SdlKTyKKL9vC6plZ_DMiTYHYzVY61mL5wlYHyHYonTZ1Td-34w0tm7SxPJIoNAgQo7G1Tk7xXgKimm8JaxPUUWB6T_3V_wtG7r_qZqU5uKdSO_9RIdX-TVh8f-rDOiKG5Jd87SUkcT3KdtABxCkZuZGFrrKJx14TC6ga-4v2CtVjo7LzImcWBEb7kX3Mfwd-ugliDXV1G-WjQhtm8
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yIf0wH6pvVLRfPpJ1CwCPuOUhoc-PMVwm0aNLgsUOBeuvd2vyv70j3QexUeKG1HdVw5Q5-EojiLLJzACK0f7XTJyZs_BzJ_hEm4qen0qIZbZgw-Zf_Alm8y9VWuuCDeml1FN5EcGbROJOP2Z2o2MMCbXPDbWPPKShfftvhU1s6smhUWutq9yYz7zT0Q7Xm-yQT0qGvU_SeYTkaLPrcq8iJakR5RTl2ZlSJXScv2cGCvxZ2cGHUx1X2Wh_IIGgq6s
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: A90yngiU9gMsA98lRsRNKaQuI3ijY1gq-RhNkHxb6pm1Ee3ptfWGXOIbJS-xIXfWsPBYf08Usx3weRWizm7DQkfb2rX4wo2Wtg4zURQvBg573g2ssuJBC6ePPsEiuYxNEHil2PxyrplzI0e8oIru3rH_Qpj30_Tx5JydmhD0yf5vcuaVHDqQQGomqFKDlYtU9aL06SS6nxTRFhwxeaQUv8yAtqVhXFHWzszbY7N-cHQ2BtbqHpxswsVcnzIHYv4kAtKncQFGqTObxt9Tb75a4lcSWpU5zF5kgmmHALvWKKzWVZRPEjHZR6jGyL5Ig96Esc90EDGT5odAXabgGU_s8N-QpqiKtDKD4NztxlIaKAXu8Jxcuwdd1Pk7LkomVQbIsipgnDKR2FaqMPA0ULqy5VosBVUkQsU
        - kind: previous
          row_index: 6
          has_previous: true
          token: A90yPpCf6-tm4IULCDzYyzPrXwPwL2hlNv8Qkf9mulaLPcjC9nRBsTFIkpGQwFPuKmYmWmdIdYr9asMwhMQvyPVk-Sv_jO8GYTN6kUkSCyUWOfjSyzYNAaeG_6ApVaBXkG_AJK_WYhXgO-i4dPtlLYxtlFYEPu6jTU1tXSChHw-TO3FGgulO7FtAV5Wxj5YwOlPUCD02I3UcEzXJ9NJ3CMKMNNKZixF5RlLq
        - kind: next
          row_index: 22
          has_previous: true
          token: A90ynlHBTAeNGlZ68hsNwmjKN_og6DWRx8HfF1TyW0rccRENdlsffgZegBq4LP2a1xmXxLybcUBvrw5JLoxkNScdn9nqmZNzwa5Kx8lm-V_Hn_wAFn2rBCiVOlsVXZuD3Xa50WFNebL7xfWDytGlRZTfCQQ4-QJxyWMiHuFApFtLldPjYtzS1D94HEkqmc6wVu2Tm6-bendRo8n5wJ2jVW9AbmkVaLkhjc6_eIa8-5UTX1oRO5c7U7rBKgO7jHapsLM
        - kind: start_time bookmark
          row_index: 27
          has_previous: true
          token: A90ye8Z3j1BZwI7NSdHoZI_6Um9tN-0DaEMVh8TcevrbsCptU4rDDa1nFfnNWBRiZSyYzKjyk3wwdZri-I6iPTpEjv4usCU1-yk1FMszoSpgA6iovfl6uNRBRfAyf9H0cFPm8zeaYJcUCJcRIItqYHtI1dMXPLYwdo6Sz-3QmRFX8LcfRfIRKIw1QO5o2qmbFWesrVtJ80TMwU_VF9rhV4n__JGmlhnYsADRTkATzIPnatQD-ASkQfLcCTiVen6HwtZYOb14yDLETh-aBYzakW8CC1nBKnIDJMOdAZ-ZP3W4Sh3Pme0Lr-gWO7tivD8tw6bEQSfKh34xAgC8p6la
        - kind: start_time previous
          row_index: 23
          has_previous: true
          token: A90y1cIS8RLGQmKIwO4FndR7cSgwfsoyXPRpXqt8F5FkUFX2tBZLqVjOxAE3Wj2QR530MZGYQ5oVqGtFyVYsQTzsskvB3wgN2zMkDED1pBuWpX3Qpom2JaNloY6VsrDHCfCsuLIIOu6FdJ6YDg1AZ9nwvuTZJYjjaY0t0wCTbdJ4PZNXT0-TjdS3jnfGVnhGFYANb03YD2yoD-QRSdGwGLtxnM5MwO5zzLQv_SerNYqA5Aw
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yhrsKDlC4VJExDedCEn-N_Y6lFZQKhpLCateVSr3JOvhO2z6HoP_6iOjQwQP2aMf22UvTTPWNBD18y-0VuIIiWrSiPLyZdAFN7buikwnpIjwo-0f9k26t7t49oOrfOispdfeMWQwIHLKDqyV1h9J7z4ZhPssl5X0-aa_vIn01mrkegSbYPQ6V4NHa5pS8st7HMiLkWZGPn7yhtx6LnHYSCMv5x-f0wdSXUaoGBBVfnkeuCoDRpQbArfvnPl19Zg
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: A90ylwIJs3OE563nVn9S1o3lnqaVnjFWME_t2vesgatag66nAnjuDAmqQbbj5-4TIz1JeOion2NiVUOc9IpcgqQXWnNHi4JpNeGazzOMJWocI2mVmAftxjugL4g2e9VshyfCIEcvYZWiak2cxlWqyzyT-G2jaGpLJeJ5eKE81Mzq1UBjUFrygLi1AworwiIsSuwPN67WzYivL0Xins_kDkRIMd_IjciGRXgwbrdy-EEieuiQEGEvMouxNFVo5XyuFB6xo3UmlFyJDAyVnDDw6l0oPipWKi47mxIMUGX6rFThfpEcDWqxXKsoQep7Ym3EQ8EPayaHwOufZItbryeDSlTrTJiwGfu55odpl9rQe9P2wOrrgDQauoaDFKmxiJIPkXxDFRGDYxAkOB7JWzfJ4LuSHC2dE8ZG1AMHYthPqBtC9Q
        - kind: previous
          row_index: 6
          has_previous: true
          token: A90yHYlcFVxJX2lxtGTqxBpWLYCZFfSCfnHEGw8IoqvUwscxxbrTG-RlPmWim71wXNvorapvK6q8AdcSlGaKCDUXLhgSY2QErYLSZpWtkRs1d84GW5CLFFIeyTkJ5Le2nJkdcMuUtjkVyL2ugU_CkUpWWw3gytCVdTN_n01fXbDCTEHHKNAfsxoO1reTiGqGnGTgbijSWXpImFgw3c-BCcBKeyAa1MVa5uMZ3z8
        - kind: next
          row_index: 22
          has_previous: true
          token: A90y-vDliMzuapQODt_T2TAi3AaLaBnMFX7uxbe3vh_mdr7iC_Uv-lFYfabBTAAAxkXzJiTCn3gQxDagzsXGrGWHoBQuKkvNRlR6tL_xFH6X-iruhwrOxiYUIynl4AQHhDTgrBPaxWCqoO2BkSzo1wvNa-ndI8BdM-wjIrNon1pYX3bwnrlh5L6xr5LbUOPIlf6eISZxORL-dYIM2WIsShykzjAYYYr8rxHxK7rpimIkHHDLBCrGf-pZYJJihpyatgI
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: A90ygoJUCco0RuhHukN4ilSX_q399f6wp4MlR4KioC7VjndrOip5AnAUyraiFECPXKcsR-zhFHTmkIIfMq-4MmsUtUGZDHwT4iFJr5EgmNWZYR2MrFXGQcCOLE-RDQOqGs7xOI0U0bTrDWZDAad-70piJOJYMhyFLukkfQ478dE_hS5irtdDqOxbZS1FFHbYLYZgVOHkYQSF4rsK5RjpJHf6P-tl9qEjv8UEXzPXl0AedYSkN1t5jFd79Lp90-aTk6a2C8fCKdKKc3Fcticv7JcxYt6jPbuLTZ-86BY-KeswgrtyBtsclU2qq0qp4DzLYVdfHlPU1ntYon_SZswbj5ydBrVdXQmWX1R_Sp5hXNr0nGK4CWkWvG6FrO4GJNOsOUfs9_LxD1-8hE8mvPdPPERAiw
        - kind: start_time previous
          row_index: 0
          token: A90yjZV6xtZ6FikftVnQ2Q4h8AcIK4tL1v-9AZrZ45_SKVCIbHBE5P1HRClBBh3WnycZTdqWDcxWEfHj0KPDtwQvUUmB3t8AgejWB7eeCxZTJzGeLVTsedtPbVly6Lp5OU6F8dJy0W5OHV2c9pEKDj61Png0eNZVO2x4YlRpQiyXHZKPssYCG4dsceKqjPq2WZ4afcUeuVbvZ62EFXIqaymicai219kYL_jykJW1tek
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yrQ0AJSXeTYi5RnUiE7XEbVH6t41CITt8fIJSpEjDlpDe-YeOzg5lvjDIkgoK79IhjqxLhCjNdKnQb73CODsInHLfQP6rGGX5wyUjUE55Cxsr-TvBotBUDTXgmHRxALx6mjusxXBrAXM2AODdZVGl9vk
        - kind: bookmark
          row_index: 53
          has_previous: true
          token: A90y_ta9w65cIEkRHaxIBgX87v4WNP5c8oRSBxhvC6m-UAclM9Yo6WXD9VlInimWLcU-keyUV2al9osxb2IjeDuFMcK7qsLGfhDD_k26vrYfbEQXE24xGRPAMcjZKp4GdLPcY5T9v997DyVn98GYQuisXfMTorzqynBG9uStxvFincX1eBj_BiwgDVQGohyknbx7Qxudbt73HG2lmFmUOf_G1MZosjKWehlVaCHbgJUKLsOI56eUUg
        - kind: previous
          row_index: 49
          has_previous: true
          token: A90y1VlbK26ak9wOYAkB8XtpKv9zsaSBR5ong7-5dnJl3uxUMi3Y71eLmpudG6dq4Xy6woHYIZpb3rVXhaLbW-cTVhe3Ij-1RrlM519MvFlB1yaXX6a_zOqLeSj-kOb7t6sHjKjyzeC8vezN4EuBk6RN1A
        - kind: next
          row_index: 110
          has_previous: true
          token: A90yLNGB-Xh02eYWWtmJsRE0D17kauFYh4a-eHBhK-jzbSr2vanmU6hzkBRkeRJgMGZG9Xze5T-2awe8qrjWETB8Wdl4m72zOzLsGlYnPMrF9EjNe7EJrG1ucwYRCVeO0NlbjwRXJixb5UJMMO_WZ3qWsTf0Hw
        - kind: start_time bookmark
          row_index: 127
          has_previous: true
          token: A90yReEAGa8f5bN-tuhkhePDQoqz7uxNbx7dDPse4HHBLmGINh4W_eDC5lLGkxYr2pB9ndzAObLZNlDCOkKnGPZA1mrld6F-TqAR_4yD_WlDs-FvIxSIfN_F_DCYEANHwgc9p4szvEbjH5J3W_Bkg_a53FqRY-rwv4NWfxFSzFnEJ9Bz39vrr4q58eokvxl2UV1LeYQXUUjefY-s-3URU1V2fkEJW_KoAIVw1qtgsnuN9Cw3eJOHvGC1gw
        - kind: start_time previous
          row_index: 123
          has_previous: true
          token: A90yX721t_DDiADSxXAMLNO5AxWVgXDqU-m4vRRhUfmI1vJn2pSlJgPQO4adKu8rmKV7KTTsxLI3A-Rc-BNMwpDyBeTySq5t412_mY8-CRr7UypzDzuhhn5xLXRp8CyIaMeMyGshA_M3k4v0Kz72Oslu46rA
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkD5bb8KclRnVgqDhU3HRfXGGbXA3MsgxChSM3SWfJn14H3WfNHojG7-my2LGDVI5Jk4rHCg_Gg5L5YTQPBJByKiwpyHQGE0HbTWrlsL_4fcoYHpj95Bnpe-VakzQygKlN8aIqWfgKp80-W1OHfegKHZPmZ8JxfRtg6Utja6hSFU9VfN0j1vCWMJd9OlUNw6QCWumxcQYXkMZHBqrSSvXnN-_XxcXypkSESpHkKLZqyK8lbGn7OqSTfMIsyYj2oMdQi7sKsmQJFNMAWmUAArzG16LV6RrLO0TmiH826-YA7OOebw-PQnXpXNo5fIIupxRMSk_OlX-S3tMLDNYnBNVhtvCHANcKYwL38Y59yg9w-tGi_Uf8SJJ7k7gubj5XYTQv1OOpLQHNtdx5mcou1sI1g3lqkTG0vOoQgwILk6GQPcctFoQISgf1bRB8zILB2oHKNPCZwi9RHDtl_xzV3QuqEjMjonQzgjexuBOrndSDErX5N0K52F-G2j5NQYbtUjERGfWmST8yJGC285d0DQ2ocwO7cH1xzgmbNex6nIfOPcKbyEBsvlhRh3f7RxbuZJmPkth3qtOfyA_145roKTKYmTO_L8Hm9mw78yz8BllPLtVCALk7Q_rq0OLlLaqYc-1SbVvCNnZaunv3mh2SRep8CB_Itrlu6_zoWUiItTeF1H9Vo8M2msH79SKX6bpOqH3oOBJOCkjYpjGcLeb2BzD4aILlQfHsbENq42-iWwC3LDygFU6ABR6xLVKqKHXqse53sqJ7zgqQamN1OyjzjEIiirF8ZzBmedW4pZzN6TjP2-bhOKWAkkPweo9b48ZxBYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: A90yfk9SAHVWJnF8385HvIfBfIrxNZRNiFcQPTXmwVeh8G6eF5Ta6frTRwTwOupQ-yP0uZlY2nq3yfYkwabYbGLTy5FzsOX9ZaeEt_g6YMCP2u2j67pX2ytR9_nz8EYUUIx12i-88h9Vl1-tsqGxe-IXQJJJWrF9RvFdvX5LDjoy7VpHA0_MiSdz4vZ0Y1KTTzC0V-X5062Xg6zpf10WQ3E
        - kind: bookmark
          row_index: 182
          token: A90yYAhDg685r0g-LHhSWQjjJf5vwPL_Y1r-Je2sC9qF5BZkl3l1UYsBYLxbAai6ddi5II8ZFES3iKYeKPKgsKiUP08-a83uesGkMmccMi2myTQPkv44_PVOXn6B-Zaz42j5X3ijlBCejLA34RowE29S4EfxG2DIxymRVpaRCC5flwgEevlxB7PnOqK-G_QuBZF4e0NV0E37-I7Ur9IEyVukwwvY5jF0z_7ZINss13H2xmFGk0hPIceAQ-xukHo_5D_v20lSpFJeBDxPPrh-Zj485RpgPFi0i1l2G06c-HAyexhfQbTUcg
        - kind: next
          row_index: 380
          token: A90y3Y4YnhO54FuPwKr0I_FmpeJU1Zz25vSDEANsXxw_vL-UL93aiSrjr8ZLf8xwpT85xQrCZBOl5kjGPsHeZppLiZkb1Dzi8TlvM4nYfLSw96WCjtl4XmS01XboQTRSljdCTajSPuFWoNzSnK9YdgJG1ghBLBJ7FUEEhAHsquvI-v9uWym5pwMEpbuOHCOTLlnmHTbOgdDrmKpSRqZHPDdr03seB_0Ui7RT
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: A90yps-oRXZ7y5q9bcEK71obn519rYpcSU9h2QCP_Y6o2ilumsTGN-yE3UY4BsKS852d_quBz68jTj7BCg_t8Nv26fXUsZSylMCBkpie0DFXhRW6snZZWScET5uZ5vgN-v-kxHtBeWKUUoTO9KQvTDYOmhr5jNf75RDRY338FbGrtGvjvMe19GF6_rTlbJguIaq4id0a9gc4KGilwqfotRrxALXuPzGDON6ICUT_TyGi
        - kind: bookmark
          row_index: 182
          token: A90yz39kcSUbC1hBSIQaQ1dQjXTtLfk4OIMtVbtc-L3u4eYdlMur2gsF5JDXoHgcdYViPDHXGOb9ND11yestMjW2GquuQSOYTLE0d_jTChOD7r0vNTh920_s6P2wxHnc952IwzllVknSS4A8A-T68sO3xp2OB0SJKjf5d8KL9n3DOB_63VQpzjIuEaepm-KYw58mUOf8BHABiyyxeSYBfL6Xxu2EXzxkpW4MH6-Ffx7xld6yBwObbrD4utB84_G-nlUvYIJ8X-IDa1sPaY95lk9zlq_vsv1K-HQpJmUvRLaL1rf01SGcINnfcQcvs9H6FA2E5DcGQwG1iwL-K-JqR7s5o7cSRDCvc1dSF52lX8dtMu6XbPB9PNdN2RDQGZ2U6uMBC43ck4su
        - kind: next
          row_index: 380
          token: A90yJb8sjoLwvt3Nb2tbwplnwAAI5TxCRhMKpVotW8XeoXYx34r5q-iIcJnX6m37uE9l4FfhMxQdE0cRx8h6GvEFAnCVPIoODS_Ctf4dWnDIcp42mYv-scW4O9NlHrYwhrDv7c9Rt8PP2frS2YnE1Sui6309aamQubUW-DV58J0AkNsFKisgidFBfuTM6CNbgbHcZ26I6lIhe5yIu_d_n_iHEOTWHslMI7BfMPiQhuShdkbK92ddfxnP6uw
        - kind: start_time bookmark
          row_index: 426
          has_previous: true
          token: A90yooIOUv4LvPp1ICM9suHbgqE8kRdmbgqYPnIJWALyGsjZG1OqfyTCISbfzcy12MxV_KxwMdwYyZiZioeN_HX5WDFxA7MuTTOEF81ZfNSZqKUPc1qFQ_SrRk_cP0QWELWCjuIwQw3dBh1Bd650nU7zo5f3lckg45wx05g0iNTkNukyKElrHQQkM2loFELKGcyvbUj_quLuKV1arGl1APJ2wcdgm9I9Y5YK1ITwi5agSUzawyWNaR4B1jF-ixJz1QxmZ4Cmd928c4-cFMfye2PjwgzibbE1QbbrpIoo9f8i-OYmMeQi1TziY-p9BsbJTR8U2eE_GkiEPRWM53w1voFNzLBQiWF6j-0X
        - kind: start_time previous
          row_index: 422
          token: A90y7VpX3_wYwNsNmSW3braOL856qp8s8IzkSPNqmyyezpdufFIXRlPWAGB3tiP3TbP0jKrJBAJzmqAAstou8RrWlzCgF1Eq2qVVaB5Iv5LyiKI14raa5X8nX1Gcbsbvf6PKXul4KYIWNF8dcEq-ny-r2hG_I58HdEzLM-UN29w30eLWZXD7uk7QXD6uOGK7T_UsYKWN4mPBWypnLpnekRCrOriOLv-8mkmYNwc9sA
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yUzkPBBaozxwqdr_I7nX1hQzLEIRPc_7Shbwmi_qi6Mcc71o89N3t5Jq-XjDxx0YUvCzSrHJwItg5palPNrlf-YPJvhugQ1gnW77DldJPMz2abfIQrzfdX2dL31QE7VkM2iOk5fMQHsXoPje0AtC1qE_f9WYIYhKpRVeCLt3JWThU355sVpsX2gBkZKoTOpUQPuf4IXqgZNeK2VAlcRfhb4NjxDH4K6sjNNpF
        - kind: bookmark
          row_index: 182
          token: A90yYWlHKybzPK5UkW09n3pBlByObMs8jn2Es7qK4qy83FaZiVicEnpwyzPhM290nn1VykSm_AGb4LL9Nqp-BxEbJXoGy3UyxPfeLHvPL_6E5b1hXkrH_oc7-XSwX523Tl-HjGlG4O-56_yHbiUKV34BYmNehe0q2owrTcJyqC6p3BBIu_f-4kT4i3Lmd02D_JJiynMM5I9fsg9jm_-kdCzc6U7bNQP-R445aLjqDBZ-K9ugmRcWBhMzTljquMJySOdv5ney0NMrhiICFCAOyCoMw_WQokcz0Mm3GsqnruW__Mv4AaRLzWCCC9Ls67Kb_WJ88ezhFwKgzm37W266bfdEl7HR_z27YzDIKNIIGj3-dWmEqluXUMs9-3kKws2-E8jovbU3NaK74Bk
        - kind: next
          row_index: 380
          token: A90y5RCRw9FXm9wnt_XgX_s7ZkggVUd1_8MBUM_yblDIpbonH3V4sCnSdNFnOgCE9AGWC8Y9on72EQX9TwM4FqVT_ItsZI_DpN7EksVoFzuYWKzmPDZub161WZGd79SALKE0CB7qzWpHEM_DbRvStqKU_s7L3hDf4q82BuKeZixjxeoTB-tTg69GtQmiOzVd14ndW8Uz8MHiwwQSoq7yU-IHd06A2xJNfIW_SszhuWY9kO3Nm1-8eawyacdPG-yJ
        - kind: start_time bookmark
          row_index: 30
          token: A90ycCupAKGrRGeb_XnNWuDLabrzewc-akCQjXGIFnriMiL7zfKJQMjcP0I6Dr6awYC8pZKnOfwytzQg5HMkk0TzvNeaZ6NVTn60QMkzfF3FrGIPHeZatcHU5zIr2GG6jZHoz44mOcDyduqUwquzo_coEm_tcBsOvalHexNfI2kH4GLQsc-dRPT1sXlu4OAcxAI2mQfKqjRsrDBm89QrD19NWH7FFv_xaI2pzOQtpVPs0BrsCs9biIxf0LhIb45DLsCIreeCCG9kHp5QS24Lmde3cfe0K4IWHchZe76_9FvR3SpaM5vzO6vZxUpgxl0TVIv78TadGBkuU1w5xf_Jae73t3dQdj2xyB0iuX1uNSjtq5KgsOnO
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yo3HWT5q9ZxRdeK5OsOUZKhv1vCx01kjluL9ZfSQP5-ca-BOXf3F2d5JpcflLlCKIpN-fOwO5o0VweJTdMYArX63pb3jVLo496kvjG2kTqZtyQkWPZStjliu9an8cG6dJIz4rddya6dAplD4u4-Rh_aQvJPpJ
        - kind: bookmark
          row_index: 52
          has_previous: true
          token: A90yEQpRFajgcXkYmpUEpB_hqWKt4qbHT5hIa8orK-HsFg9d3vt1tERgtllRsiQ24mUQv7yzOSHzwbTiiuZ8AAEF9h3GuGw2BaikvLP7_fNFZwdq4mk0frrfT7rFU5_l-ABvqGiWscA7af2_NzZjaXKCY1QGO_8FbKP-7ATLw75qiyC_TH_oVyPiYc-CVRUQH-TX1Zk5TcruqkCIF6iezgaZroufC8AwH8uBJjC9QildXAVk11J8DeluRaA
        - kind: previous
          row_index: 48
          has_previous: true
          token: A90yMc5-c0KTecHBN5dDNm9GdKjgtmU4W_jgKTZN7-tnFix1c4KeNSYMx9vaLsqv7f4dCYKAJnKhNmM9qjmejN24XnAcWiKR0aj6eLGj8E-BF0fPvIJ8BidqTYAlyw1KjT1AngqJfzU4ObVFGqm8riiD
        - kind: next
          row_index: 110
          has_previous: true
          token: A90yW6asaI779hWGylUIZeqtodlT5ORTX1gctjYnbR8Anmfri2Hv6qIzxy9QOHwZNbXinPTCbkZ-AJhb1U1fzX-RcXTIbDK9eSs2p02l-VB-U6XoaIGTwz2ttt3Dunj_rOohQyvjunCJT97s7Vz_-Ww1Bc-Q
        - kind: start_time bookmark
          row_index: 9
          has_previous: true
          token: A90yqltUB-NQrxzPlD0ZHq1_pnuF_9adVKHvAVMnv7GTQNfY8Fqf3mzX9jAXrYPOdklnhO0AE4X7eQnZxXfzs5CNUUMxo-maudt6-rS__qnQt6Iuv-svaO0twPY_IeqPQgu_frEQtZ3RdQAFv0JxdCfZWpeE0Qn5IbPKAIbay3d8GX9kT37VzOHq8XWFSiTCwAOyrGxLSOoMU9SpIOSqFFcdGKSA2zm88BbsJrY9KJtq_9RjfXqKP3hyow
        - kind: start_time previous
          row_index: 5
          has_previous: true
          token: A90yWUSu0eYGW5eXhE27GWr_wLanTqrKknGGWDfNeeSOvj4KcOwtz56AHHaioTrmK4dDGillbRXwP7n0ucsZcdVeOYUVAVG7WNOZbWKGOoZLmzZPVF-uDxZKZRgf8HqgNkv91Bpnv6KKpVtYw6BFdFM3RQ
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwOZgXTylEO4GPznqv3xsf1POvbHY3GWS_YkH-AY6rKtkgNtyPMTjGi9bDZBnfY3O4ChlSYxMfxruchrKQUVDbXmPcjr2bfa3YizV8_2ZzmJq5BZcSKwNwRfmo0dZ9IS7j0Irra2EFdCFR2IKIGH30675rXD5VpoQ4K8akUfC4RrinpaIlqxd--Ju1ROCGEBmLBvjdIWHowiE6S0v4ahule82VVXGnGCxaQ4TIPgz9-PtuUwJfI5jM_miYJpSI7v6yHeZQDNlDPzyxmauU_34TNVe1SxtNmjVEf-j5YyZDu9z3Oj56PQ8UXGV4nhgrJ7kD7bcVLOQ0F8HjS0ycKn_hnqg8LZNOV2arNQeW6YXY9UMV6nqhOMl8jcrNPwyMvDXY9U4fm5NxVxx8_8DyWdVFOVtN1bZqchOKGfZyEEjepyHGO83j5NyW7Pg2fYTlVvjXYux1eiUtkXgHxwEN5VPjkyVQH1n4ELChzTWCxv0KeLu59mq7th-gFYioUI25wzCCiI1MLn7OmE4aENGaIrU-CVmEjNH-6dyH01hIf0OOHSX1mu0TKgVrHDrQfiVE9uCCkqNaFfXA4tgHrnEsMIHLxhDIEIlqXXczkvxmsNIYIgvPZg2qjGGj5CjjxV2Zn3z5pWdWQN4pb3VktH4yEhR0o92gYmOF3FNAn5eL9tHcgvQXNjo_b9uammnZYqv9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: A90yW-rVnYVeUWVRiARoBXyoz1gnzRCHDnQeIp8C6wE0yYzfJbMqzxPSU2vqMl5Er9BNo5rnuLG0vJOltGOMUSfPP7bUBOxenXJHkrk7KYlA9AO4quP_-KxRskod_igcp1t41mjZ8rWAdIOqPzKJDQBIpvrb7wMZXu4IrRY7F-rlbyyRvdqMXAuoGUGXbe3PyPty3iIi_J067lzpeLG-XldPo3TYMayav-yFyLhID7s
        - kind: bookmark
          row_index: 148
          token: A90yLn-wk-iBF--t-fgV99PI-B2wzAtN6wNnmeswt7qZw2MbCNPLkSk5OxrCoWOIqIHc6mCHtZttpz5Gi-EHaiU9lSR0RUXIv2elUEsF_cgjVk_8Fmm0TnPjzW09bGRgMpCjBA7IH0c8X6006DtK373WLYfQRVHe-ZKwLqUAkceyp8KmgZjanBKooRYqYM7arUFeXWIxHaIcyDV39dMZsM4bNRR7hF6QhrB9kY9C3W362alGBoxvBSgUtO9V8vuHCnqvnFKDBKwgNRVJYH7lF2lZ1Qsp3wWUUZ21SSGm9LtNxNkt2z-F27R0vN7xf4cOkJXdRbwrpevrZe3FCYmcwQ_R
        - kind: next
          row_index: 308
          token: A90yKt0a5_fjk3ug6r_3_drMfZrSV68kZKUZhCEq71aTj7EBsScptvfg3v-RrCOuBAs-_l6fJVnIYhR5GQ-buLJ5O1foql05dhnBTon0-liaADVdBqL-v_6Qj4UWi9Exy3dpt7BmmXhv38sW-1urvU1wNnsZ-KCNx5VTXx9Xp7HMAT5Cs6A3uchpIDHP4LF-rs1PTR2oLRvEYVv_uS4ElWe5B1Gk-Jwkona02UJwHm0Y
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90ywTJxnw5xh1eBLBRWz2c1ig3CauuTP70s3grzORua_whW8f1E9AI1DKoxfXzj5SDsQ03EJ21YTqjF6i_ActzR58tfEx3o64h7xV6o2lskkvBxWyGHM4hFetFGYDFrInALiU2ZpgFuohkJS58-EbemQfU0vmHB6LN8cD6mKBCcWlhrpW3icOYgXPAG2unX9EHQW2jyPklQVJrCr5I26kVcHn2JoMutbReI9i9Kn3f-PttccJI81XAzHu0i
        - kind: bookmark
          row_index: 148
          token: A90yFUKtmWR2_UCPgxYEIOqTNGScZ7uSebtL5CG12rGMGXFNaHV5TPolAFlZs9aUDNmJzrw0WkXSiGHz3rXeHq9qCi2w2FFQlb6DLX4ruLcXRJI3QDrNuLGhMNvCD9DtWgn-0zKcakJt-EzE8xGVyCCBXPBeD3ft2CCxQzmv0z13Cn9ZoPOraRWpc29L3KHk3fvXNY7_-YJjQ5ElbVYbcfOEKouCdGc1yzfeFT2DPaOvQX8b-DjSPiSDwD0eXIs2-lLEGN2RUSTGdh4kkAdN0l-NWXEuLcc2aepCxik6w1-tjKx5L0Xj8zTScJiKE2LrMtzVTW2MMzY4QYgiZvKlmpEcjfcvZkuztHJ8TesCO86vrMrObnT4r5eevaENn8BxVmZ-P6HqN5nC9Cpl8LHne5uS4ycSq1JcMg-mkElMFw
        - kind: next
          row_index: 308
          token: A90yBdBgdlD3jL-l3i0Jie1oDnqFzsEGcFin3KwLIBRfP7_ILetZ76WVoUybZ63XoGkFoXJHkuLaJjwL0651UfilwlrM1TWokwp2oNFCj3m_0wpiLEJMSuJiXLUxc8lP9W94gAcV4octUqwbRk76XBeenaBFYK1xxMEM9NLW_W759M_XB9yZodY2AwiBRju4JLAlzmliNcp6uctPeoQ8Z3QQO6dUGIrLA1M3UyAESi3zIpxxBcOuvh_qACvoQqpvRtcosdFf1To
        - kind: start_time bookmark
          row_index: 359
          has_previous: true
          token: A90yYZ5vMhEcFHSGE9VjWGYtTFbp47HaInOPqFfsSQq8Y5x3DUCqjVA8ueIzs3BYZpUcadEUCAcl-K0zAdY1dPxa2pGyf09JhyAUwSSC5ceMVgF3IBf9sJ_taSmxHuO_ybJcT3xAZvF16FckJQKDygptaadekVmf6M42r3WfcziQ2XEh_bBUBMjJaw55SnL24cV4slrgm2PYQbeVVWw6XIbKzKSwxZraa6tqVcrA19zwqRYtZHYa2VWGAzsCw8j9VcKvTH7STw5gtuRUF0skzUBsHxL-N7kVEX4BmNbYw9VowzI21zXR8KVZvmaPDjbPvSVOCbphpeVi821OLmv33NW2csZvJ1kk-3hHrTvJwEALHrSIJDW9MowiTvfxa8yZaC_TSIyVrucxLIVU_KHPHECJ_43kh3LDkpYkzAzEyMlGDJo5Ue1G
        - kind: start_time previous
          row_index: 355
          has_previous: true
          token: A90yzXK9WsRIpXbFdVWHpUT9digPv2q7YFLzAEaPZCnB3eJ8QJOjHUMaMMadMjE8juZHDRHWT9jDYX2yvHP9lx5DV4bSi45LM7V617dw7OfoRlw196b0ScDILdePr_5oGRfImJi2WVKYMOIec0_VxwNdZyrG-KknSEL_n4duguyaw88qzrYPpH1HeEfXy4a6y8k1Uudkxmc6eIgsznjfTXhQV5_dzssZLbs6mybXRN8V443hYm1s6v7i
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yBpf42wox2c-JTm9MtuM0NqvLgnaXZEpbI1mzeXvv51oIY6TrE5gMwutz-4BY6yjNtkG9dMnCGHBPEV5KntSNgiHf9OAssSCmeNZE4Sv-uSfAGNZ0OzSBhSJwA-YrW3I9-Jlxm8lD5gcadcO484_o8xRnjpqVQhP4bdi-bzmwBQfDFnqmHGs4ToCEyBXtWMEXvhJGFSG9VNeR1MjwyTMEqtvCS5N6XUUWOpDdBhy6ie6dsbLS3umNUzgWMSVU3Yk
        - kind: bookmark
          row_index: 148
          token: A90yLvp6PoNIoZtIhaMfJu8NcsJ8lilOqtpXBoiRXyf2TlCyqQFaFCXR0uwbwnjI7Y5HHQSpVNFZz0tQ5gqYJ6_WRzes03cuRUOd93QOoLRJ313rg91DG011IsnbHPU75N5sCE5OdWrEtOULDvmc0g3l9nQtE5kYP-NH0skgdmNBjDe3n4_jMqgDCS3_RtobGQth5pr-1ZntFiV9ZNlVOOpYhTHz2uapiNniB3NofWiHjsl901H3E1kITn83zSpMmiIOT40aZTyAPMSaCBcM59zWLG9-zLgQ3kwH4z6927ssgPugEHmp7ZPx6O0h8yUIfP5X6MNPEX9AqDKdKIcCVdJ_mWgLbTmNVIGUVJWvFf-EZ4Ru0Yo40XLUYBNfg6NcFmLNjPa0mWlmzoHbNeu1u28xW7FoxUXUi5HVj1w
        - kind: next
          row_index: 308
          token: A90yZmzcC96YapYlwiBuQ5KvYaUHOhohXa1hq_QegHvBYpvS4gMb2cNLhosJnZYg5bYJ9Dm1QAzkELVvR1oQETPrc2BUceb9CoCQvtyr9UQ00g7Vlb93fAhVPiO_KWr3Boci64FAQLFA_P0BuwBrqpki1m36ezrWQQ3001-f4_Z22K_e3iUuYzJwq8MQy2Ry_mQULsns34T-xxLU72MYBl1FBX2g0AK6nr4L3HBWnTIT9CvO9SUYUFhEqtCont_QQ8OQOkrPvKw
        - kind: start_time bookmark
          row_index: 11
          has_previous: true
          token: A90yhZdehO72xm0LqeSlcnMq6xRxSkhIi0W-s6ARd55N4xwUubI3O9L_wpFkXvozEWVlBmXyh34aqLmyJ-A8gCDf6cyg9vl3LV7n_qCCBsTramDDOe4St_F6_uax9wNkNgnue33WYZJlCpvHnU1LTBNVLDx4NlS3uqgB4nsD0wPwq3kS4L-KK1u90SyoZrsXdlGEx5QxoWnjFir0naamJQTDOEl6QfJfn7MzeeUngGogi6ojOKTK0eSfHltH1oa7s0vdDNxbJCnfbFK46oHqbeXMU_WIcyhKtJqC7VIcQ9nhUXRahXI50HkI3wmsgOFY2la4crAJTbmsKH556TO6ADPkCvuEqLWuVn4PAI2MzwqCOAD0aa38-pb_a98QuUDagGW6saS4u6k2iZB2QCMM
        - kind: start_time previous
          row_index: 7
          has_previous: true
          token: A90yTJfZitYRmlsBk5M8NyXAMCLsWUowoj4jl0xpaI4RSPQqpCJCLIHjHi9_l-i12B41PnrhT0IIMtprr7AknS9gw6sS7P9zeOpamxGvu9CA3re9MxAgyDTvJDiR58w6poskm31g0yzk5K1n8I0IKJt70ED-OxowYuBoPjP3mg5IRjzBiNaVb4MsBY7KU3E9Hm2cSRajiVznTAv7CzocJRpI1lSBw0718FK2F-smUiY68DNrkMnv
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: A90ySjEaivGvHqp7MZnzncjEZEX6R9Tdu5qryBGb0HYnl1AUnDJ3-p_JjSQXU8ZIkU6kRLDOtjmO42nj1VaIIrCfR5lnE5WpXrxRbC3QwE5Gy7lOk0-Gitm2mE-9txqXGOJvXgo_B8vZPBBZLVP4
        - kind: bookmark
          row_index: 2
          token: A90yeJs0t0VeMZ5BqQitV5IA8FZWmNAffcbjSLkASyJImAyzzuxJFYPF4sUO4QIxCLWYFrYhrpKqEP66QF_KSw60HqqHhfm6DJSPDRP_hZZCE5zVQW0i-1Gq0u5YUDpeBRVDZIvcj1aC8vn3mJWhl0SLi3Lm1lkUC_6Ar1agbqRfLOHcne6BH6j7FAyeKLKKHgIqai7ZF78cDTQRZQMteHHej8XAA61I6vGP50-J
        - kind: next
          row_index: 5
          token: A90y3fToCz1wkO4EfUpDNS5bn0Oejr75IYclTeeK6Cujz-2MJmpobvpxOpCd_RbRuXw_bCaV8dDGVi-L1ZwXMk3JBDGYXNEp-_PwcPP_b3YcKqzNE3rmQMPZuZANgwUJFVMmr5Bq0FX06ZI
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7h1lhtjmjIe-F03y-OtY8zhmheMA
      tokens:
        - kind: next
          row_index: 4
          token: A90ybZjCoa6jyPjnak6f02GG58qnnIJDvA9yb-HqDa0lOoWT8KcTqnlo8CYkKuvBOogp29hAiBwBA-Pycd6dS-ef2CNmZ_o8fPPugYNzA7G5SFUNGFcx5cFaxuHk2AMgo_x6UZ9kv_SBlMpZanm3RfmNpQVnqlfiEhR9565r61M6zDBbKX0arjTm0ps8xsHuy5VWqgcdR7XnUhBiTwFBVdiFPvpN4ldZPNiTEi2cGeem8M9Tbw
        - kind: bookmark
          row_index: 5
          token: A90yAM6GdIMX6H8PGgaL0e25Jih4fiOI112usBQx6YwGd5Xi139SvekFBPIiodJA3obpNZpLUWqus_SCvA-TczTLx3SWL8VUYQqPq9f8OLjhEQLnsG2dlOK0FRiEuyXFETvCLgrlcw1LGOJKKbsEO0BSfvm39HRjCLRDVAfOz4MqKFFuyxhMYIH-GbmPU8x0ugxjlNV0GRg9gZLF8G2J3jwf8qSsvD2OPk2Bqi7qug7tI1KumlyZujeQqVU4cd4jJHyaT9FFpeIBN3Ki_0W8OTa5FytI87w6v7M8rTa594FUorREuertBQ8Q5T6myEUQxkzkJNXHnGEsPfkARy7aIqJuM41CmQKAnTca8K0
        - kind: next
          row_index: 11
          token: A90yk2HHdwgHA6GceyWbCeLOwUP-Jkx38169O1aL0wyquiGs79nZTP8g6kEDv04-DErWYsrwaDublcRJaUAhHjCjzkwDO2j91md6GEij_L_ztrmTW_rCArifBqXyti9ejdkq5-b-zkYE35fyNaOmtd6BRfLCR5CUrWf4Uatmhs7-zGztabwT0hBYUEcMRf7fwPZeDYaBoyb9gPD08mz8lt9HxjAix-fsBF7QUaOj3xM
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: A90y606wmG0GDNbIg1TV6eQMPLmMqALLiP3BQJqJz39f3Ziv4l9P3mINrXKF1C7IvO7-zSzX5QbPfoBccdTBevVxrP8i_qTbPB-jlp3LE4IjTl4p-osLglolihHrp5HHf_Ja45Jt_b5BkEqHNAXUdmZ_ynhU9EJAO7DZ3C7oJoBZANNfHsTz7tQPCmgE5qQnokqrWkAO_tNfGqDdbBHxgIGixl6fQw9n5LcP4FW3UCodGaRTNI7apBTCji3H5pZZtjHHhZtR
        - kind: bookmark
          row_index: 5
          token: A90yOofdwZ0YCz7WhydfWLoNqEUMcWPt--KmF_rhLqkpl1p0TRCXG6y8VWBWUobd92PTfanizHxPupSRbQU14VtMHmTpcyyu02dAaLhUbIUE5DbcOiML4xPtgCnKY7ibalSv3glXMyuHTGD8W5D5E-GGkfywdGKhrTZwXwS4GcFvskhMNLLkNJ8zxnLV9MZMEkG8EBqnoi9HJ57rWY3cMdjIVsCzDJ5rf5tyyd_ahVXpuQ2XQl0MC9eRy0as_mbTPTqqCvT_bXRMVllu46iRalRAqzouP6m_rSC7VNCdycGihmIHOBoEYzzbca-VkghoP4rsIWCi97PNJMj1FUsacigY4GLqSnSr82c8OsD1pAJigpDhc0tzuHxC7OA7h6-Wb58IoQ2eNpwgAb8yBnXrYoiGz6fA6Fyzso90pj74bPeUQg8
        - kind: next
          row_index: 11
          token: A90y6-dl2btL12cNcoyHnVTl4XREJFpsX0gf_bkjqohnx85l5PuDXapUBaMemitwwHe0AFi7OyTqiAyyOAY-Alxno4HCivWDLE2aRJf-5ElYxdaCZ_oZKXEue-XPtlDD9UxNGKtij57TQxadmR9jVgzrSYb-iTj-qUfRrM3nG960EZMeYt3uUWS07qqbBR6w3Gmmr_wV6LsE6w4mxSHZKeKnscIf5VlJm3Ns2fvtQ1D1lp460j58ASToYWrlkjONcouqKm-32BvzGA
        - kind: start_time bookmark
          row_index: 13
          has_previous: true
          token: A90yZ4Rc_jpMmFDbxn2nifd4am9JIMAVr6P8DIiTa2f9wDMEg4eDSarfpWFEKR2hvXq6pnQkUj_oOaJUiSdTBGxyRnUDjuZVWunqYCyMm4vfA2MGvBHlgESc2fey0jOvL1GDGjaYjhZTCwaf4oE-YJ67avw5PRLBzelCP2DbwjZjnw_m3WarV3Ox63wMUc3976NclXSQ07nTlj5sMnsCozqt6GxXLrEWluw9CO46vOhFbpYEI9F4C0Ny03_hix2019BJbn986CzMGchhMO_1nggP81u-_Ban7M87JyBqU2E9DdM1qbf8k8wvggZulZjPmzYdBoFtmgsHR79tz7tnekqDby59kY1juSUqdfZm8mRtzFfRXU-AmJIYmuhGx2AaagBovw7Ri2Ag_zU
        - kind: start_time previous
          row_index: 9
          has_previous: true
          token: A90y9r46C8r643PDliS99wp1yq2m1RPAakUWLKxjimcwDZ803TWnvj4-Nj2TshSya1_A5sXQ0Rx7NF0OpJFF-La9bE6mN3-oQlmMUPWfEpCEQByuAeh7EbyXcadD5prbRR9VX4WUzyvjGlnOwZSly9raX3kVitaFuNSXmaF3I7h56ArOkGqbQcHl18uWQwsmORSJdg3zk0GWfM60FJ2XXDbH0wy7reZROpPxX_n-2laC3yDPEQaz2iuM
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yFpMVIxDiUOixLHxz_7mAxByyJYItORyFVbymGdGyOElV0fcMDos3RW2io3Grdewn5ezM-Qbek3GZR6UkLRgaUHEtTckZlyE9Pn9MZvKlyMfiyht2tiAsncz2CKfvSXVNr5qumg5ZhqRZ7qQcgr7rLEO9yAaplbYTSrcdu_wp9XkAjwW3E6yGVEYbTh2pwxUUhRaqbJK_zJgVL4SZkRzyS7cIqpqa474l2Fm1BaW3VlqtIuFhXMmqwBOtdQscIQeedAUV4tk
        - kind: bookmark
          row_index: 5
          token: A90yzXG47GFFW9_pPB8GsTyg6G9lrDhnsvt8zSlguovwBYRg2BEmLtwYwhvDtRq4ag7c6zZOr8fk8KPhREpsyPENERZf5P_b3ad3gBBNdat35XwAVSxwflH9CWpXbcCJ_VkDxgilKvv2sccECrodcBNNHQYntD5_uVhZibL4vvqxa0gm4CYbNgKjd0ctEt7yQmTzImIg-YxhCDu0_6wu98qXB72gV0B_Cuag0pRjtilCOiyOA88GneO-q9Xl_gH96g9lIkwz224Pu2Qf0yurHfa6IEZw74OW7--FJYHTIebwODF1A5tudBS2nPTm_9TAS6R-NspRH00pNAUGuw4mtB7_Pt9h83KQQcQmfs4LigQH3hUYbvHUodbv_wA_G_Lf46IbKOIsP6cH8jVj5wL1oKzxuZnIUw
        - kind: next
          row_index: 11
          token: A90yYoQ6Dx9F8AYgU_M0KjDwB6fFW0p489qMm_9vqxOX56gnHCx1dCwGgqPRBshKbOq8KMYT8Q1Wurpiu6qOTQNXBRkdMQ1__U1ma2m1YW0TvNPNz8h0tqBgYd7T2h9sQimjyaDV67C_-DRkGtUQ-aHEN2sCc9WAd_Zfiv8dN8SOiYXaHBQgCo5K6z-SDaStikqGEt4MNN_-nRC50IrSwjszEoLFzmb3OP9orhrfxQBfdw
        - kind: start_time bookmark
          row_index: 1
          has_previous: true
          token: A90yTqK58AqKU2YzhTb9snXyuOVwjgh1KfPefDuCAGHnVpjQUzuzwA1QGjWcJfKtgxsSNHpvuiTmPDLls24IoUJWdBR3N3YrsErfwvMnwV4FY5KYg7kIaK8UbUh6TxoBPv8059hCZJnQK2iJHyTKXpHtP0dPYrgASQSGTI9zI3cUdNNbgvoTdEmLw8q1T6gPbWUsuVoBJjpvQk2NNo_D9jdy0jPxOlrWCZCKl8W3cIa8LtB_RnizBM0-jRrMLD_I3gfNfmdK5SXbo6yLEOgA_HdVNlpkIXNlijp64tp2Pe_lUHFbCcWkHfitBKcwlN0Ev94dP8PZCZcEtmdgO32xwZqPz1QjUV5P9ND598Z0NzjVamxFNsL3xXmFVZd18Q6WQDC8ocAPZeTVQSu8ltHVEemcEfdJhHQDdU0
        - kind: start_time previous
          row_index: 0
          token: A90ymMBr9aKiaLvJLmVb80rQ68DzjB-gZ584p31qB73To1eI25y7By5q8sOIyytMuCHa823vFoW3i_IDjL2gDxeqdXOnCWzPyHjoowTkS2gERaFaXomYYefytqB9ZfqVLUEMk8u5mhq5ylZ50EJLsoY4DQb-siUoF30L87aqLzQLT8f7_wr7vnMxeU3yzrK-KgY5s3ifoTO59jN3JrLlk5GyNGW2ydzhSARD2Uj6SNybpnqQGA8J
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90y-5NGn-ybr0CTwQNyNNDcRRybWuVDfBdK-12TRZQgKZQGjnfvLy0-90pZ9H8yR9HdbT8Aleyi7W0IzSOsX2l86SZFKCCmXhfozJspgPAQq5_MBpmstMiFhG9IbevXkegS3JiFYwJa5wkRj4vl5C0JKtiQJ9m1b-EqEeQZ
        - kind: bookmark
          row_index: 64
          has_previous: true
          token: A90yoiGx9b_zeKdvSYqtqB1VCBcvRrZlxdFlprTPMryYQu6awQ0UP2x7Q96PNBkHWoc6KpRNMUv2GOm7DPdfNvAjUEszuqrBecjr_-vXaZlCyWIp5Ai3xuRZ2RJuBVolRdYG_EGaatieOLQQeqcILR0ZvXSZ6B4WDPr9jSRTsTPMBD4_pxbILgkBsKHXGZD_k5V08swU_fBHjQ-WpxEHSbDGBopW58wM1i1mHdB5kCuqN3cytKlElMYJZA
        - kind: previous
          row_index: 60
          has_previous: true
          token: A90ymO9gA5d06C9BfeHIxgBbuFmi70UEeh6YZ4zqDOYrjit7uYg021xZlgCdMspxhXBiWG2dgh_FmYI_sj89yCBNQvMf3ZkfwaGs74S_ZOkd-PaGLOheSKo1aooIYnsdp2ghAhpYpS7amw7CnrBLsyicLMSp
        - kind: next
          row_index: 134
          has_previous: true
          token: A90yf5ZSVzJtKTJPhPX1kvw7urvbwUJ8TyCEXQAE0vOVj1ucX35PhgaMZPC3LBYgbre8bLAd8U3Aw-h61xUo282obyV14iWvrl2OX99IY8ppZvDBox2qf7S0lRbQWQ6Kd7k2FNTVoAzfE7eS6tjnfTe8Vy307VDA
        - kind: start_time bookmark
          row_index: 46
          has_previous: true
          token: A90yMXHOpxk6I1AwhA0N-aKZdERw32FhbKcTG9FhHDnUmVyL4fUG0tvCr2XRJtLY1KDh2k6Z-Plt9wgYpXvVOPPEC6wl7DJ0w2AXvIowSBUt0yQEt4F94QSvsVMzr6Anqp2yWbiCXU9Uq08oikGrQtliUIUR4Dai0zzJo_y0U6-GniQLIe0n5yypYgQSFLkFLWZ6W7wJpFNiL0xDs_9_2qRn8d2SfS4Lwiwi4fTkE07GkthaxIu4ZiJBpogFEA
        - kind: start_time previous
          row_index: 42
          has_previous: true
          token: A90ymCBBkv-OYC_JR3DBmk-xuW1InUb0qNASMkpFm83hM9_B0xVqmZXJ2PzGt7ssR7H5UTgI59Ei6gucuiJE6fU_TjnL1siw0183M7ZEvan6Gv7yWdYiLzT_qYxM7P8ijuby-ypJuu-ck1gWoIpMJsgiIn8alfg
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnz3cUXJ4sXqfyJm0tzOZCcWACewoQDj3Pu6Nb5-6FSCXGoD6j7W3xXKmdcc7TcScwYqAF_0JwZlc81cjnCG7kJB_SoJtCkPPQuXJQm1OSwB0QXPele2GyC4N_Z5a85ayJxtff32Qblfy17xzJk4YhIpKVJ2HnJchSATFcHSdXlVAlZ1zUVgumRIqxxRbMcPw1vuZxgecwaLryBmX8Bxh9IQrR5_gGUU2KvwiVHm6Y4ISxH7HfmTR6ABLwmGC3EbNGhBDYIsWlECU0nPcgDAnnuHyIjsuaAPbhRnS-zI0RuBM-mU-ADuWR530ia6k1MVag2ybiekx90p_9k5X9qypxZEFHpcs3WYn7Dj1x-7Iy5eVnwUcNwFSkltBiDa4GOyRj6pbL_A33zXgoN3i97U_EkTxCoid4aTNwFfJxzENuFlO--DdZMR3Kpi-7RiDEwsCgoHUZqRHYQTVyaJR7MVVSqAIptFYndlccp3HCPlfkJ89e30DJFtfB9UTIn9b7eHCXu0pQj5jLAALlLZenI16p2JYYO8S3uil4pjnCMV3BFAMJZWJ_Idv746W2CiwZ_-5lFdenJRqoK7TNRjsYtO5rOhaWLx9X5NdS2mGO9oGJ947UzpTwFItKlhW9yb3pewN78qyTSeJxvi2hzZ8PQxtPsw7d3EQrkckx-IoqKOECmS8r8Bh1z4EIhF7ewC3FCwDX9fX4mD5TcWyIxAj_gqD7mBAPDvZKPRXm3xL1KdKGFmLgibO-BplH3cNt34zIM3PZ7Blx1SiB_xSwzXTfzXzHwgNu4Cu-8wrbU5t3EgsA7oNpgznzinlRUog37fO0QNXmEhG--kZB4o2T0K9xCNQSsXbhk8ee7yqqGKIapk64wuypQfVKw3MqY2MB2uv3u_RzdZgeJQlHoFNZHOtewcxHgL_RLH1H76kxY27oL_4njaYLoKLrcGF0fzmC8ycM1V66iSdvfq4FG0UlVOswIU8cS0ImGBMNCo0xb8NRCEosq6FGdrtK0ccvX2oYxXhSf_kxieLvMkNKbs1
      tokens:
        - kind: next
          row_index: 4
          token: A90yn6tUt9eZQQQrEqsPt7pPpgslEgPQjoZu0DSw3202qNUKsFDHehYX4DFGP8TNqpjBd7tcn-RWCThhgupmLwylnSFn5QNiaeIsL1F75GOugGu5s4WQ7GwSNj63BehLpjUCkEHDLGeSPn9ARvsVTHKS0DVRXNNcRe2mj0IKmoNd7aQdzTJIlUmjP5RCpfbnYggMbYK8BGIfx8ORKM0VuKMgsXLM9jciai6_4MGWVZQ
        - kind: bookmark
          row_index: 210
          token: A90yvoIet3DYypwhsHP-XS7IYZ7cBv8fs7O2ngdl4fPGliCbWX21DGA1TmICLPlYW1y4b7zM0AJz56PZ_3qSt6Lkg1XxXaBGagEaZgZcmIldMbjIk-HqdHRRRQJ9fDOD50_v5FIP22Z6pdJPlAL4yymko7dq_oLeJpFUksOS2U_En7fKWlU9XsV984V97JpgZ_KmzxFReAn1q-udjADO0DPLYzKZuvciJP4vgyEismL8BGilNg7IfVU8XlwBKn_IBh0227-2lyogkvrqgPGByZcSzdclFj5rvmbvT3LFtQnZ3Fya_QoWbGv8eZSE8WblL9YKKsXHBaP-a8XhZGMO337d6p4D0kuen9ya9jkI8_ikjOQ_OSZDHEGSj4ROzSLTduglabqC1kWRZqDXryH_jmqFfjQ
        - kind: next
          row_index: 439
          token: A90yfYC-27j7TcE-AsvBtmxCRuC-bOgiy20IKYWBMxjv05xNU8BOEuQH2XVoY2jgwbGUfapUiys3N9BnGpbZX93WgzXa2zjA0ivpmfEg4YxOMtQYaQSZT6Nwx9idYK7a-gWpuNx0vICe8j_BpMKhcP82dP64jOG6C5_gvoJDv3Djyy86rXpy_fmvD7KzFZ0vy_ER2LBOstFOMZ_1a4vd9n-IAL4nNZSWyuPh3ce1UjWDXvLnJr_cV5dBF2nwLSH1jrPSahvcESxeMrpIOMHYHD5-R7m2rPoX4TKbsM6FRYCXQ1EEJnhbDl0krQOrIg
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yeonu1VDmXRH2iCb6xgk21pcAr1sH644vBKsIbay05NPJy8pe4WbJiUw9brIj0V1SGzw8nzntrNlifqhrkXe0lWQswrvhhUKqD3uyNrG1Hoiii5nHZuraMoR8K4vkFKFOY-CiZ7FndmXFToghuHR_GgR3Cr4JbAmY_1Xr9MZ8KWiqw8tSveeVAf6SctoQiQEWOkHQB15DvFvFLm6-7NR3ibkvqeGWVu04kMiiFL9J5Bc40R-w9OA
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: A90yTsREdvKglTWbWCrNHnYWSlUGGUQ6X0INa9NRee5cXf4uMbsQALopkPL1nuQaXYV_RhWg377crM0d-msuLq9pM5wv6gEOck-TEoaFwn7GaOTiSlAE85dTQXKZE3Yeul7UgQqmw1KXexc4i7JJmdMRGXIaW3bncYkV5hp_HrDAUfMTJ142eH9wxPmbgTvPEiS4LWoF3REdo8DDgkxRaafkIIluv42uyw89JlSsQSQPM3K_ZOTn9mlFZaML1Qq6LauYDjWEVvDev6vPJkgIXy2_GMGhRY9lxwVORB8fK0v-FOPOo2Ud9TfyAtnL7nhGsxcCpTa83lX3fF1_cJqpf8pYBuFw6N30nFKfbVeixy1InHnr2qBEKUfEyDhXbYTikVYV-pE
        - kind: previous
          row_index: 206
          has_previous: true
          token: A90y6xzu11y_aZk6OumBqV-yWY3CK9PmPWHGy7tphydsPCBjZK7OrtysvXlv-VSKK8igxskFNOemZs7sYy4qnY2wE6j1x_tnAHQRNEv0Eps93Fot2jTu2WEd1x9P9AvBEekMbNgM3SyfoQ7tI37lGO6_BXe5QOMBc3qqTb7K8I6ChjCS1AWIBMrAjICM37h2N0Y58z654b6a94nZdzfUX4ykSzOydmqT4YJYLWeSN0ptT1guew
        - kind: next
          row_index: 439
          has_previous: true
          token: A90y83jr9E8Dmnjf6L_RybqL8xoQ3cqK5k5hjYLJQ6D8QuQ9Abd92zg8fNuYTccHiORmvpJsZKxHFH4p-LaWwzR5Bw_jAnwJOujoVPPAxFkVZGmMKkYz1fljT3eMe443y22tDMbssq8k-0gi97OQJvjntyuKshCmY7NXvHxuZVtQ7vAkeNmtd37vDAJsc54-Akbe85F-mOHkQe-wBDbWFz2SkKoIPk2bB5WtYRwRYcqjSQRdSYoGBg3EdOe1L9GpGiLLjBQTEE_XNmjZ-ep-G8o_tS7hvsB5BF9wQ_yc5-Oq0R_LzDqNS0KtdyXrrlnz3n1E
        - kind: start_time bookmark
          row_index: 354
          has_previous: true
          token: A90yCaELxSLWB0qJjijihmdHHT2W7mFKvueFsuNoOVL-l9WFDpTX9LHkqUdNUkT-hTXgjhNMQKhmmkTSo2HpAzHUaHQ4WktQx5M0uvOXhmEbWivPIaN-Rmc_CX2yJF6nHkfMTM5PESckJ3nXThXk-NTOk2Zyr42b3nGOcuJN-MWSQHuoeQOCS-dgSpsrtWKlzgXWKzr9xmb_cFnozRjD4lOkAZ9HqOdJIMq0uSa2NaH6fCY3xPXmicVeWbo2BpCOfSzTINunArwEzBUVq-K1HRgxicCq4VGpZL0WnkbqTQ4t9gWIWNN1_j2L7QrjhTrE6wQBXbgm2KCnofoMRkKgNrR-xfNttO9MRcrX7szTerks3lIxYs-MevPP2jyJo1Bc
        - kind: start_time previous
          row_index: 350
          has_previous: true
          token: A90y-Ye5v46FTcO3BVTF_2inefJo_d0cV0Z2d6mLwpjK4zmx1pmPI4wahOthQHCHvbl3thAD7e8EWFsID_jlAtwnBiSW5VrgU31WXkCVrxpAtxWq4qAO_8xndzTOoW3DlIKTgtyTGZLUsKgQRBYjIvEL8j0daDLUqTvQyVBQmQ4TLaBg3Hdxw_C7NjbdMXK9ZJFlYZzI9s12ysEuFSEetbcxh2rUCpHqgbnEMKpNsdncdER4VjhV
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yYViAQiXv2O3C7FKVj_Ecz0IblVV7kRsdZ-TuTLbHU8IcDXfZ9l50l6cd69Do7Mkou2j58WX6fTWnzNtq2mvH33XxkWw_J_rEWO9a8Q4e2L6QnAUnUt9k-ePSYwaUsJDrkMfrjOUs4z4YgwdDL9JlDvRVf4iwoOUqE71onQ-hccU5dLzdbMNVvA08sfqLMWNYtYOPacCcMX3_nyVv01ycxU69PKxyGNSVIy54vCXmXe2P5BMNlA
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: A90yLHdSpyB975PwfA37Tmj9O8Db1atdEFS08Z7i25vuEdtvAjUaPCSZeE9NJ4pCg0uOyhELJS_gKfB1K0pNs5kTJSrS5G8nLsUg8MV_qpnxtrg8GkeEfKpbvaQnzqYX2HlMfhP3KVcc2StOZDcP0_DRy8TmSjzXtV1-n3leaeMXsybR3hE1MJhy5uRZV6qePvIX1xdUgxovzC4kWUBp_GDK3NjA4-jF2kPOM3zUfGarSzwK5SpmFHR94rXmV-QrQ5LSUBEZBy92uDKQ05Yog72w9GRRhlELCEaoVtaX3h-Zn75aFZKZmAJyVx5iayU3Uosij68oNmLPzbc0tHqNhTyEYO99rdirUkXqHX9oJclN3WJFU5G3rd3dCZ6Cg9RA7ByAcpfZRdWGARzA7GlAkpeu-jCRnS17DcWGPFl_QaBi
        - kind: previous
          row_index: 206
          has_previous: true
          token: A90yebge-4vPT87ND0ZpXOi0Ch0jF_rP8qe5XC4e62zxiVseQPUWD4QhMEHtZR5ytl2Vx14Eb1Sy2TOW67UJfdrJjRLzEsNirARENFwBNdAlSJvgEguumzSH54eBklqrWQObPx28UBIRLMHgSYGNSdhgIkYfLAlhD0UzylTEuw94nhfbQ_S3qYrkvZ5x7ZTHTlMTzaUWkNuhQm6foy8gg3OTJbHw6Zjje6Krl9MZeUaQi3kFSQ
        - kind: next
          row_index: 439
          has_previous: true
          token: A90yRSFKAwicyEyCUk9zdC61uXAu7SBl7aysIyrm0E3Pz3QUaQKwPQiivGQVjBVvVOKzgF8RO2p7hqG8TrUrtGLkJaHjMSBW_Xe67oTRX6H6zUbtyRoaxZvr_L9nN6VDcjT-T7vc8o_2IlGENqp3ezURR1-P5xu4F_fTacHHABNCmn7nk3IwtvkL5csuhPsn2WZKiFNJHVNfIcu_3Izh07ntLepisn72RsUuW9hK984z3Mo
        - kind: start_time bookmark
          row_index: 173
          has_previous: true
          token: A90yAaVQ47w_C8n353RqD5P6xzesMuYmrlq3j8XpaQy0zsPQJhdYh90EFBjJxzcY1N020ZJB8CXhg_j--Wu3BO3zKMIdLEdTPaf67HYwgjHcTdZiNWwpgkcc8mw-uDN8VqWAhr0eiyc0Xq2bug48LETmBBsF36eVIbQsjVgH0uuOS-xWSbfej2aqWW3b7SpQpSVks-7tnJq2ajtFWY5n_iLZ6sUvFqT6KFHxLo33V3RDlMq0DteefdYhk21HPSzjXevaveOaX_bXOws4iqfC1QRBrxy-xm_RzcfGf7ftgQFh4b4UmgpkhnsPQ7SwyN4tuHl5Zcspazw7mHDQMB6WCoc6yom1MrLVv9T-PVkqtC4HoLdaqjNVv79Y9gyXhw7X
        - kind: start_time previous
          row_index: 169
          has_previous: true
          token: A90yUxlNlZ9uN82mxqRetXMQH994QZfp65eT9iQH2zGCnFFhWLBmPqe8D5udxKbx2Q3BYf1Y_XvN86c539nmIdCsoQIyPQ-LY17-bQr7I1XANoBmViA7qwfPRDnFpDDhCRKkyj5JUuX5BRq93awd118tiPMgfqAJR_q-TRwz30SS_S7xhAfr3fLM3oecZM67w6_qYdzZ4Id8CmkyaCj5br-gouESKAViRg_SRLyJv31_XVhV
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: A90yQoABA_LFP7T8VkeAT8l9W2ECN09bMo4XB2UETRIjn2I6DWh0ebpd7TfJAzZpIAr8tvArlHsxaE6THwblV_SXRi5dlHTt9Wu5scLRIMf5cwkoyPcLH_sLJ-BGeMBKcGge9FSRNw
        - kind: bookmark
          row_index: 56
          token: A90yxpvdpLlYvTm9zStW-S7ebv5Qg-lr9KwLb9k18t0d4aAdEU5Guig-sbEDMYRR-88Np89MdjVQLeZXs1bq4rT4izTYsNcMdsHwp3ZhH6dhvX_Y61BwnYj12ljvmHwO8j2MV-bvkxx_-14jIhN5urGhPAlwnvpOWNiGi1jE3zOcIwPuDoZY2vxVa5JXRICAqDBhRLzdxtsd46buUnvfZQqJ
        - kind: next
          row_index: 118
          token: A90yzhhQMM8twxZuPZxKuDXF65_cMCGEOPMamAtrz4W49wCCFFNPbXt4jjwH9KcNraRvlhrml-MKYFnKJ6yDlrAFZohDWH-HoRMaTO3cqOHOMappE76wO6f8oO2pt7ANlBGPhyDzWbttqcde1Jm02CzSNDO8m87A6re4fGRqkCh_j9k5V1dKOmSh5uE3LD3tfk-DowIMsK6O4UXokP-I
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0zVxEgmTLFvgvshbXKfXwa-CzYhHR5wkdFSixy3WPGo3gj7OcobLe3rAA776fagZbQutdJkThCzKpKWnYOaUqJDjd1V_ffmMPu5mswL2RnJV6tRwaffcc4NAcwY-hVJH_nPj-jRMWblBJ2t4khi33iB8o9quzqCUcl7WORycAdQPO4hvWUAs0w44iI9DaQbfSno8VCY3W5lQreGfXhlwifO-nvcp735brTPEVIyWc77Izn_nIgECXgHvn_oJL1SgwKAjTsUDJ7EzzE9GAfO6gwCBEhuEJYoV4spJcauh7_73fyEmu5-6BXW_Ia2YFctexBAQ46YDkiivB1-205MrbIaBE3HhJwiNj0D381Bhi5e8TYJuMAeb83VhZh70-hJD_x-9beH5sd9jiNM0rR0xxdBiXOSQkRs_iqD-Az9DljMY-fU-WqaqrE9veIp3ytAKiTJYPWstsPpJZ4ZOJaN8WxcB-pl2a2h7-eHTY4zGI913cfvvZBKRXKMIn7mm3J7gvbm4JwzcFfDGhbjr8eV9mDbxLbRmJ3DWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVEaVTC1viVhsaiRiB4WjiKwX2iJY_3d6oH9mNZHgev5sdYSUrc-HYZAk0GBJ9G28b7vFCzqh5QMbLvs-QxwnfeQmUcsOIRCSK_cwWlLDiMcAQkNnDErW5_ztkLjwsK4c1B5J5bezhFrLLpgQjF94FOF_XpUAf4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: A90yvdoCIwzfLF0MKVdHCovvv0ZhjLb1PMgFaHAG5RJ4llrji99gvk90uj-nZl7V0P6ilqEymj2G1pPc4U8I8oftRyamWd-2kWyhFVuFpbh-J9A8lXP1cACW8vZ6xR60nZLdXrsWswZao3xUxgrQSxjYsXdYRCkwFwh_uPTrCGfafJbk8yhErwJki5XB49mzIjC7V3WZ1dFVpzuHY8vujfEYY4mdt562HTviDkJeSAGQiGgDQH4U1ym8iEk
        - kind: bookmark
          row_index: 150
          token: A90ywNuJe9irrsXjjdKuqEDSAnde0f1modht7UB1euGz6EJPbihMC3wLWLM1WNHJoW1yVbOh_3sOf34_Z6158YxEfctbnj4xsfmDP_CJH5sJqltC6JjP0GTwZcqqzDhPXOUpCibCD1RN6N-D2BVvYK_4qXk5mOPUiVIVAeB4u1Fn_DXFM1HLiTdjedsmwDXToQuerBZDCRs9fBqaUMuBK8mWr7x5W01igichVUPNjRk4l_e3yRPIELaei3RwEZgbdWkQg8Yw1ABIeiZ-IEl0z0HFChpnjQi-7e9E_Qnizdvx5htgNWpo2KmTO1q8H8gCq-VFO1Tqe53HXewxhWW_IA
        - kind: next
          row_index: 313
          token: A90ybMZYIU0sXgqJa6TQ_NvOuYSnKl7bY27VO9jYFskS73uG8DyMeCWU2aoYcIgLBnwuFRiLS_LSIz2zhn1bVF62MHW-nSGS_tVTThzaVRcl8kCLDMqVvBIK1w0NPO0LQWJf4ihkH9GF2u9QgeT-pU6nWhxJA3Suy29oqHjW44e41JS_AgBU2PSD98haCTd2dl0mLup33H7KSMP9adqSwit_aL5wmMYAAMaVS3YcBEmLN5zg9rBaNuFXqhN6PPZrQsakmzU42NQfIV0FbZrPOTddMDOMU6uf7JBDQByl8fSG5SU4CIL-JZ_376adZT_ackzd74xBC9znvVk
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yfGRbdW5qkKA5fJamupU61WeoKAeRhw5IN5SRxosorPXdkL0grCdhq9Z-vbgS49jp4gpfHqwPQ5cMr1g9CBzqxvYz2hINsSSpwRaOTdmfCfGlNCKRX5_J1rRA-JYHVhBzJslA_UPyHiH2eqjFS293FAUXR80A1S_aMT69WBEdiG7fIcIIO4_h33RReXWURyuKjTfjkxTu8oXeX4xoEPl4m46Yfs7-xGKgFvi7mgOBaoYVkhXlp-MNUspXyjkZnQFI8dFh
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: A90yuqWeGC8yy7eJNrKz8q5TwfYHJscjJNJWDNlZFjLiD2UZh3atIyFim9l6B4rBBHnfARUYOisIz4wYqgW9bf35sC9oVJBAVpEIcfTQZk9FD4e6ATKSGJq8fJ5q0YGVuf0kfw5Z0XXBozn8uPJS3l5QWvJ-CJBUQfpThnwUHs717O7z4r-sw5qsdXfOT3FZeoyF80FPPaASaE9ZadGAALT0-8ebfR4Bx4Xsx_yDKZgqeYecqv8DGQCGAeeajrO6d_dsGdxwaHsQtda0pOvvXQdAbjRbc_vdC8KRvxfHKXjxIuEDBNNCYfEHsjIljDx7QsyBLuzFjX0lj7Jq2PckFo-J3YXcbwLgomCnwnevcnxDIicHu8hATMD7OamUrwv8BhI8UhMEuhGhqudO
        - kind: previous
          row_index: 146
          has_previous: true
          token: A90yOBQUjQ9YQ0rcbHLjaW_hsCLs2oPcmznXvcdwutlLmbMu5NO4utaERgxszRAuD699QKRfSNojrGIz5vPzFUrhTdnbYaXbkUQEP4pYMwP-qwMB37Oot04OWlnNYe4l-YDSxujSjNxYpunJF-h-gImJgUTULsjD_CrqdpssbOI9YVN4758VchUM04dKU1vE9H9aBUBansf_iqQW2IGq6P7dBk7PabB7x3Tw20ivn3s61Ek9cepuZXjaXKv-m4pQ1w
        - kind: next
          row_index: 313
          has_previous: true
          token: A90yf5C1G0wsc_T9Bxh8BCrDKG_nwVSMIa14bdQ7Img0vKsjqmm1RpWXQ51O_E-fN7p25DXjkkUOgG8hK3j3NiHHby6WzP4psvwxza6DWgwahbr129aruN2zNg5ZH5yRbIKIm2GaCq2Ldq5csgCU4-Qg_q7u6h_35Oh8Rnd2tazKxU-AVVtR-7vPkt8rB3HzYv_vU5xxIDEa3YrB7zOVOIykf46o8nr_B9KfziOQ7S4QNyZLzTdltA3lysqEvvUgs09LPnyDhezeH2J5c4lTZuZEdoUuxasyZQJE7BXc5p-6qazmsHVh_FeGNpz7
        - kind: start_time bookmark
          row_index: 253
          has_previous: true
          token: A90y-SsfqK8xWV9ybFlBhf7AP-97ul0JW3HZ79CTu0qwh7_GRrXnlcp9p3Jt_YlgbV85GyvVpfyhLafOXqdFes9L5NUMVzif_uzNOjT-H8OBaOOBEQlpfKE_VwY-xiGZuE2EafxN6OL7K3l949EiXlouTgFsay6wH_w8sQH2tMO3a1c6-yqq-isu-iluFBDgYdJ2OUIfvJICBvPMEQMERcmUDmnLpp53tr27L_9XDWNCJXp6QYu4-TULLAMrtzArAzjZvuR54r4x5paRg7L1yHrSMWVrNz87QbuYCX7xPXgkZtC_CQs2zGtHebVpvMJhPdMu04oFuotojtayDq1blEUAXtGh6V_Ga9E9AkbvKAvkx2G0pum0qVXJiBSL3D3EbHqt_VYACtOmeRL6xQ
        - kind: start_time previous
          row_index: 249
          has_previous: true
          token: A90yNSxneGt6UsCfBBFyOOA4tnAuplusiw045viZIMGGmo9l3P0he0e2up58sW4TAE0sNHCrmI3Ac6hQF1fdCYTJ0bP0oc-z__9fnEU6pusvb_c-ToWtn38Ul8RI69-IoY1-Z2OkprkNkEYOeJ145zJh0CzXvXF0cIKflwYZRNDhA1cS4PS_2VpCK7BtfG4WBn2tl89Xw9wD73w96QLtUGPlOKnkoa2Teuoluh7y4Q62nR8AY_WBDQtHxvaxPeQ7hYuO
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90y_TkbPwo73pANoYROV8jtUYIXUL-FjnKw40CE8zSh8iW0OwZRAxd0wT9DbePhheZj78MUDvsvLJa6OElWWxU0wToBYhJILuh8Yg3QSrxmgrLfHkdO_zLiMjf0YhMnbnmLfTjV-_4Ach5GrHh9xktKSRWQRlpwduXULUKS16BsltBk7BvnLaOEiUwmhsWc-pe4jb9G1_eMx1gnMRMhC9UNHH5g--Z3RXam4MgaLKYFEaJRwmkvh45hc8iao4l4LE8XsFw
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: A90ydlhzWkuhAW0JiZCiS1E-tqC2zbbqhXwk2-UW7I9NGeaEgF2HxIYQsJgaFpyJeT8vrcGdMYfgXdfnYpc-cDTu3lzbB1ZwXJCM4Gzr5cFHJ5eDEQDjOwBYkvgJpZBdtxiPR1kLPloIVpt0QBVKPyjOIVER-rGNMwPT1_OOF7fWqarW9XIhbbwBvjl2KIgXVhIGTvmTAnwPkOW0QU1bfiqUuMwoaSH2jLc-lYnOxs_xnoZkRHIrsCskMphUdT34l6uhuF3pW1rCDOWQZpeNTzSAkrOERmFlKuo1MsY1OeED1SsRatRtdQlhMOWlxwndcs9Kj6O2ffJM1kw7Yp8-QWEWOXnFYY0P4Zwwj5uAn5d_52SiJAqjdURpaKDtqlDmedJCbKwio2WENs8NzqiGctLfowPZHsyB5LdaHD3yIoqaK1tV9CyK9lUpUIhERGKSR3LrM1JEPKzL1BgJO5F55r9mkrsnQA
        - kind: previous
          row_index: 146
          has_previous: true
          token: A90yHEZQKbQHIrcWtx7umKFvQFjNitgTks5kLrYGF7_Pxzx3NVQ6j4WRze_Nfti9YlYKkQyxghBbustg9XpKPe356uw3TL1WOeeGogiY-UwmaQho9gU604TmE9FzqbmXnUNuP8uyxyzYlqvWdKc6pCoSg9QljajFVMuStHH-ANi3AOciDqjlZsoFXfDnKadVFaKnRDlc94pg7TFRfVd1SLlYmzDa0M5caH-9lg-ecM2508Qnn726xwItUfuRnxXxaQ
        - kind: next
          row_index: 313
          has_previous: true
          token: A90yDvNXYrOWuT9hWDZ7johkwSL0jYWERNKyRVUjnW1cAozMdEXKxdgBDJyRhre4jWaNMMKLObPZ8iQnMC2odBYEV3iKT9MTV8-8VwU3xuT3PxiDS9zQHVG8DCvFSEQ7my_hnHwfZAauFWnFjlhomvggm3F6INYSJR1UxPn6qtRSpGPOowR9nT6utW037bRwy9G-riYNellANJC0AnSUezJ0yitijf1OB3hzMdCGIKEl4BkxlRNWBwWQntXmjdMI
        - kind: start_time bookmark
          row_index: 123
          has_previous: true
          token: A90y3MwevZgoY626ADktDhk8799eflJ7iQjzaqr07cm10tfNlVsen5c7TDqEr6QoMNA88WZlBswSdQ4I6xh9E797lOKPvWG7k-qwRa-bOMx3A3v6PTWJhttJ_VKH7_Nb2oOhufyleLW4e6lLvPyrDGdBA-IqSkD8RZCaFngILgQGev8NJGvcUbBUrAXW0CEBaWKl24KAKw92j8XuvL0lXorll7YS5d1S5R5TRJEkCq3W0rA3GdMjt5J9efIWyLZExPIzzgPe93ZmTW00ZhPWmrROfoqzq-zLLZ-TJtdHh1VPrfmUIX8ZSMOoBWAR4BX1eoBjjirggp5fqYppa-zApTGP1Bo94FlrPiazYoGRdtDmhi3FzLkBUiWj7g4ee9ZaxbUeOQxZWdF48aK6
        - kind: start_time previous
          row_index: 119
          has_previous: true
          token: A90yOP7Ip5QRb3D4m0lVqumMfKg7_8NBRAGZtQ8y3FnT5e6W7yfrC2GHFstQxhL-uTLlG1ruRNeQwvP-P9j-ienvyiwSA-JpIvuVEA14Pefuw7VAydW5-x5DPmw2IL0uYilKgWZZZ70ADoqoyhL58T0mGzI1ksmih5SEz7xxqSt6jW8BdCaATWytZe91_6GCWeKw2uQPPRlgG7RADeVVmmMi82v4LHCvJ_P4BiBKX1vrgoZZrrSgd7aAajzIejQH
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yphbpyzOTwS43Ov-ndPVjL6ZEobt6PVfLh_UDNK2Y2KTlBiEOpNcYsWa2vgsh_UMWmfOkAHX0lnHxT2IEXG9ipBTpxTbX6BnoCNQbFXzp9QYZuFjHOwHZUcvy0KmEkc66TaZYqHfelYiJXvSu3oV0UtewjOtqjoc
        - kind: bookmark
          row_index: 4
          has_previous: true
          token: A90yQfIcySaD-Qy1E_bYMKSwZV2Z2NoMKn4vYHjVr20O2cLuqT2IyTQwrubeHF7zQnsn-7WFirJ0vHeQ1Se3KHOj4VQdVmI8FHahTKSjdLFmImkYl2jyLT1ZfpgsjO0PmjlCOrGepfB79kR-rOTaQDMKt8xNYxrfqSamAiuBU8PNl_rOv3jiUjcFYQocPusDzxNGPbLqGpRind1UvC18AJw5vl-s2K3SPJGDTNfa2SlS_-uiAyPmZNOBaLwtQkUPt_jPtR5lXwdP3HVO9A9lBOWT3AI
        - kind: previous
          row_index: 0
          token: A90y4DoHXMdl4RfZw4ZaEChgA4UUrt4RBrDTu23H5IaYwrkfi6NCobXvQMNxcAUUbWQjxfE96hlRFn-Y4fiX18aTgvu9HoV0skRyQpRSGc_pk8RD8AmIyXp5BUHNgW_SCvu5qhyHZ8BpFY87VOuW9ba9j5PiAQ
        - kind: next
          row_index: 10
          has_previous: true
          token: A90y4_Ln70HCQyrXkW_615ojRk9sa4fUasc7S-H8TMYcq9-ZiNJ0C4zhIQYnisPllp7kADe-YoEoNFF90EHuQFafjjkbonwcl9S_v4-_YHdoSktzyMU6uzEX54P-o_qf_0IjTZ5abe11HcpplSlxk5gK2WEGCBZN3Zg
        - kind: start_time bookmark
          row_index: 12
          has_previous: true
          token: A90yWJJMI01goR5O9mE_W2PkEfVRJ6y-px-xdWwGf-Hj2QulwmdSe107U_9X9f9SE-o3QvOHMi8npCsoVlDhgatbTIN6iWpFJS4mqTDqlr79P8xSdIXLgujJrYJiPi2Bn_QIh4F9u1dgkZFqZEWI3uR3pPpz3X-6m4IZIrD4wzmgguMkbGceSvbaUBOBYxQmYXFzTd34RzUfjcCehR0X3yTcVQmT8Ur2aNqBN1oL0xME
        - kind: start_time previous
          row_index: 8
          has_previous: true
          token: A90ymE_ZuojLSvXhH5CzRKErTTQcAqBf_e3GOBOoT040undqJDH2n4MvmizqT0B41EPrSQOgBBPCBurxJWKY6gsGfnAtIPq5RvOfrMGMXSI6CgOBUAHtHN1am4bypaNiy8wg8XU_0KOIE_d4xHQb943sBPPIqSXSeg
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThW22bpUvywCCl0NBMQYWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          token: A90yTxW0y_BYpp0XNxBxeiskUklRfXhZc8WAgdcMRs-RCyXPuVq79oVpPeugs_qDya_2qiQrdxRjAoHZB6hWGFiTgrbPqNYcAgTRoaNdX1_zIrtTUA1eYkn_QCpimPHBXNw4y5tx98_fHVZY8W0ivUcG7g_B7gRs_k7s956oNrZmG2vR7MRXxdLvO_zLwM_kmpE79X9OsJl5QHT9mDxvPB5kw7zyBAo9tGiH3cAxo3-gFqyE-UrVOp9QnAKK7pCLOA
        - kind: bookmark
          row_index: 7
          token: A90yG5NT83L7TFKCXNjoVAvX-WeFLdWawp4ICxOJJTcMvOZdGD7wZAPi7kdRdrfbJSeAl1FrFRU1bVHLBQG5zyHt2ry3qFKRciKAN8yOJ2bz5ICPbr_Kyw5VujQlGgrsbpvt3a9Ilw9M2a2bqFLWaQPsPjO-8fDrDt2q1-D0Boqw1BIEWohRSB4NupZxJct22ti-rGWgCgupRbBzGR8Am_eF5vLbYG52j5k2fxnCYYTxNhghYrv6D0czo5NY8hUITm8FOZoY0Z0tJQXxnGrY9bzL177desmczDH6fXYHy509mo_TBQe_4VZdYUaH6VnBdbnU90dJHt8Nl3esd0uzDMNUvHn5uS6lHkr8RX9NbNF-raAJ-0gpa8enhHM4XN9ovWNZ_VL6ztk7prVgzVzy
        - kind: next
          row_index: 15
          token: A90yxtkYO1sblvwiH1ciahU4gelXvsOM0FVPyiG9Qzyw14MWVG9EPePApVmIPU_YdFukFSEWEOrV9__6bCJVtJ37BXq4MpLjc0H9R4nTfbrEIMmxP6fJH0OE13HdSpvMeojDBzlSmnm90TNNRGYd_WZ_G2bCP7hjX1kps2VhquXkZlikRu7JY5gChRubVvbN6Eo4wYz2r5qtQO81aV4TC3DsU2-OrdW-eybRDDWdJ6qiIQ
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yp-ftjh-DrGNnJcn5NF8Hi3mR9lcUi8u8IzqphcWmNKxauHZFwnXRDHKZsSrNubDLNsdoEuLMS9kKiegKs8OvrRJP0lRe5OOXJ-KkQ7pNcLnA0fyp1YP1dYj8RztUPCpOwVlh1q_vyM3BOf7z9vFMuGctcWw15glV0SAZ6oFNJR51eslr4P3mQ4e8X15l1nvO6DQo5b81MnLIEo4le3pwQ36PRpq_95pDvIxiiwxg8F9t8m_wKol2pJNmpKdq1yNVSrCmzFxT
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: A90yLTzU_VQhKlBLVOxk2HHbvOYsLsOI-dgejiayxfuxNe5KnW6YQYv-gUwF7QWJ9_S8pEtxItwqMM284UseeG1lpONj8X8CefUu-MDY-rg1Q_8pVvFMTchp_pR7EVFpwfsVCBDZDMOvHf4U-0uudDwdIe8_JnL7l1_NVbldsiD1Rl5C_6S7mYAtd0vKoyUhP81_lh5JUODhbCSdM3jOnuK48IRHlNOxGaGtKeghNw674Lhp7ejh76lMfcAEoLURSubMDjHWoYcZ3Zu8NNqVECVYdmuyQNBtnsEvVLkj6BEpv9w37KBIKDajVES2YNGk0rU9bkwuE4ygSIhU_H5oexJVAADjVkeLP7qFmC81mOV8wBuf_MXLQurWJVAB-hRE7i7ezLT-uWiI2VmH60b2uw
        - kind: previous
          row_index: 3
          has_previous: true
          token: A90y3eqXmsoIx5TKC-Px3bWx2D3yBPO_I057OwLxkpqyzUrJtZu18tC72ZrHxgyDgCeLfCe17ujyYMj9TjmvOhN9wQVrgnaU1YBHVVxekzaaDnaKAvVMd8K-D8Y_mj7nDTxgB1f2c8_KgLi5AkRAHDctdbyCkHKUKz-ttiiV4Ij8uiaLom28qe0UxImxwK0nFhc4v3hCV4OXe8CzJf241yNkaFRmtLZkkLiG6qBvDjwmkJRgHRN6NnQ2ZBUQPQ
        - kind: next
          row_index: 15
          has_previous: true
          token: A90ygiK459DVza61DD5b5u_ADdsSPv-G6jhr1fbUVbmgMbj65BbfynB-GnIk8AgHi8raFLrk0H4Xh-NkLDjlFPaYDkTnv9H3a5mBBPzb_l51dQbXiIJhJWRsa14D_JEfaSDsyIkVxrL7KgvREFOfK1Wy9vCT1y3dMA5Wwb7uic9wvdNHyuCLs2Z473AsrAjgzZjn5rrom2u7wG-mnoBmCIKImv-fh60hdZAdnrHdInrVbCUN1g
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: A90ykw-h7ZmWRU5OQ5Dny1kRhXxsKuf6gk2tDbOGbV038dfTVgriS07duHTQyelNuqbEfuG8EADNbm17sZjFNXnQ6SCIRc6WCcr-le6_pK-YQaSVvUFK4m4xgMQqqWkdMxA80FaOLrwXbW-QDW2Ax3uKqVPkjCKnTAIYzK6_7WN9AugGnm1pRQcoRD2uHCJ28geyKKXOlVxQeG9UCy0ZFgBdmE7RIv2dm5pgC8gzDUFbZu6WgyEDnpjjK0AIsHPofZ2-LEGrSl4dV658aRoE7FNrwwkRv7wTJEEahQTZjM_NXYdzsmn2jShp1IKOfU3iVhmWrYxF1PkqFlxGgaL3L8f1Rb7EIIORCGCKOUV0B6Y2Q8tqf9f9kG86sPUbI_i90bGDyAHJfS8kS5tSgxxTGZLOnmuzI5BkOkyLVHZAjvNGd82pxZxwE2m3ZHjdbFqy0esqJkYPtg
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: A90ydKtOW-a1enQ-TNQ2nV7V2Y9TkiD4DomoBFnwNxiGTrvyJ8eV8dPvvdsV0ZqrIKRG1uZVA7pvM1PF78931YdoUtdDxJSKLmMpDF4ltXYd-5pR6XQp9PCYkGRbcipB_VBpPEDf1lQSeeEg8Gke7cntFh2g-xWgMfK3D0-xIPdIcicxAw4J_5pT3qh-DYBu4hN9TSdXnnVkMGIB30dBnN7kEwAFH8Bl8wR9he12f4-g7j1IFrfTiSamBTlsgJrb1L5J
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yrfiingjUbkrUIapO3ZhE8wiizdEQpKQYpTuoW9EjvUsm3oXjog_3wEgFECUCNhPW6RYYF_YNG5OlUFnxjz6z-xUaJmFVhscJCKnT5CA9b0-LRb0HzLQTlxn8y0jgikC9RnHd0a7dnWRfA8NftO9BvvKhMIM72VBjhDyNkyA94us3dHtt77gpy6cGKH1HAxS8G-pkz_gjRVoTQs6tEIDNoomEh3rBWy33rF6BRiMCgmlG22QPLElGThgcQEBArUTvuB6HlIXLUnSreT5pYxs
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: A90y4CroplHMpfAS-HXyZW7Ui9UcAmcTA5Y9uUx4nPyyJxSOB9dup6uRMnmtjupvPY-w4Oxtlvaq2L_a-zKUpXvk9Ker1MPZiI5XLDDiBzxOBhDKDESaV-LvXId6VnIL9-hXZSLjFaEt9Ad8-mpiX1yxXvMtkqNVkBodypZrTAgt-9e5ZLVBpqFZ0j9drQ8Pf54BHEKaZ1Q7FaD4SoXmDD40ewq-4S8lJXXXMh5OXjaNKrnReHkeIhTlxoxhIBm-ETvW2BEzcHmYM_Zzaz5EzWfX3QMrjcQEQ5MBlmiK9AgsiFpfrwXyJKeh1z814XcfRlCoPguiJeODnIlzwxxUceC-yaOQWhYvcppTAuFHHpv8F8jEK9ClbtPr7zf9tGaBwX9T0Bbh2kt3_4yJZXI62PVRtws
        - kind: previous
          row_index: 3
          has_previous: true
          token: A90y9Pjj--otzS3dsvePFxR3hH66Gh5iZXoGyrG5uwfkVABTjg1RN5sgEGng6Roh3MvTzGgSolLZyZsd0mnItIHnJOzMUOnbt-31ShJK5DIM7uzY4qqLV-59ktNGUG5jL6Y0CAsOpY-ekS7ulB-a4FlSxL2_g_4HnI_sVieL6CXSo73PQqLZ9Xeo6Q4XHwzcucLJiKzG4NAjAxn6Lv_clnu-ISda9nNJ4u02fY5VPxJj2SQGcsz2rBVzLS9PjA
        - kind: next
          row_index: 15
          has_previous: true
          token: A90yD4mViB7ICSyTXpxUjmf7k0ImmMFiYRkhz9OZ-cTpJIAV2UGmMHI_fqRPOpLD6kO4vj4h9dPh0yqQZLpvAogfzj59j_rqQXsD1bSBTtn-jfymh85njioaslo4WDWRDQeBGx82OR-D8PUh1eDrEpRBfV2LB-c3_ScYLrUUtj119H4wCuvACb4nCFONLN5jKUuB3bsHjXq0jHeavisYjYIoHMnyE2pyKdNnwaAbw-OZr3DIyxpcoViOy7LMIg
        - kind: start_time bookmark
          row_index: 4
          has_previous: true
          token: A90yyGTlZlDHJqQY43mf1PbGB6spj4iGs8lRmIpJEhNyFSQr0Mq5cv4ykcaaKqH2exH-CS9NlDb46SommD5snxr7vGmMumuEp32MU4XdLex9-YyFIIihg3JBOdaR-LVnLYRRfKgYhXHmN8W5_3tjGNYEP7XnlSTbl7cDfZL_sey-dAQkkahvw7qPO5O2NbeZeKbXALnBxWbMlaHW1NCAD9HUDueKACFKikaG-qzaP_eaf9q_9dSTWlHGOxOoKhsy-IShi3fN7D7FJRwSD9goR3JcCwU3SDDPWwzbDA3MxUwtme4wUH90IdxXYQZk3Ip0zw195yc6fX9FZb-tWRv4rRGySx63H-8zdIGPH_zxMcogtd8bU0bUnY1pbBzXa-EW6N8Gw7EEff_ab367MqWtyqaQCx6XL2hNQNxD8T3yCrMxITbAQC_YUlLL8iC8BJeftzMRyMry8lzIZlda
        - kind: start_time previous
          row_index: 0
          has_previous: true
          token: A90yOmZa433L0bUypTcArstluw400Q357lP-6kBvkYhXd4cCGDhu1GO2Se4dQaC6mq-HDYioj7Oug05JyT0nViM3xqSAaWNWd50Tjktaiop1QE3qrlhavvUl6YuMnsG9bKHFbHKPh68GegWqu2h9gEEFY7IZ6hNslh1SaHW8Ev2WFFOQu9haPoRbTWDOeVmW6kb43L8Ln-7zPNP3exhnghA6CFAWpp-C1ifp2mJKBONqMOqXmIhF5e7ZYU6GZqAr
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: A90yOCN9b5y5qnGuxVDoTjL_gn_0qDfSSQgOO78Z8nBZ0cxcvVt_3BxhadjLDBkem_dajbk2poKW9VazGeM7-W3Vj2kUv1_rtPXcZgq1MDoqz5VZX9zERLna-CIqEDdXsjThHWJmSA
        - kind: bookmark
          row_index: 62
          token: A90yIuyV8lT29lH8nGhvCvg7Prxjo-WoC7e9ZlNwGE_jcmqEp6DYV7eNUY0F3P9938LxYQ0Yy_s4nYOSywKpa29G6X0FNIxgpDJURQxGf0AuLSpKRaMdSGdZ5pZcwrhYme-W7WqmBtU9HkEOQ5pAGiczWqm5oDt7pUI5IG3vpoaVsqcAhrNdqDTfJd1PWtUnL-wzbv6GlFJS-OfZADs
        - kind: next
          row_index: 130
          token: A90ycNI3iLgHoFb9n-emwkY4iUOK8gdzTUO0eEg--jjPWsKxCNtq5b9HfR8CK02rPXL_U3TiCXD0agwpj6lqtb_wqfTuls19u3J9a8AlSUSziUZZCegPzL7eNNbGjgYT3Y3pQm0ru-sH
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXO7OItMRy6-eaCAXXOfztXdx95_E0KOPm1DKWVI5ILonvkCtqgv3ScDKOZTkFAXiZzY-F2aYqCKRTYdnaHqW2a_Wbqsi9hqM55VXxhqDxlirzF_qEwgHv8yCdh15n9R5deuwGUZBaeZSEK9C-q34lGOGvBSQqyk6sSOpQaHqFeioZ_VMIUGhSuy_Gc4tmQGgMKtcTTZdtncuP7U65fJr1VICs-3rjm38UzmT8DgIOIli_qeC6_24-9JACkqdxtbRpg27R6_t9VirTKD9Wk4Ok6Jz4Bj0xh70LBIOqkoe7ZqNDwRpNL0amAClK0OII6v02hNyxWgqRV2GQ-vDhtf4xh33uNrpegmtCl597OTC58c29pPFfCTXeBEzLGglnw1zthuLTUbydK-wCeORKICEICmQRlSuZd-nGQXjUyEXUghIlUT1Q_2r48Z19YxNycEaPHgLVlCxt-GHAQdhXWjY4yZxD8lLJqrLQSFwQZROFNUlSlgBLd0VENgwTx-DR4NDXVrtUqBLe83ZOMCJFQsvCutFYZo7wIf1F-bwp2OiJXab5-YlDmdeKhFDLXxWr2CL8w8uzptLGWb5nquAxEqTIwslnDIZomriq2eOwNerfjL5JZDVV4tu0l6dvo3YrvHeLtdjjR8z-43M1BMQ2nRO2oCIZHxOci5gdXpxJZlqI_Zkbu4_680hqqPFNUI26EsP7TIqtGTsYEYUfxsXg7NoOPwFJOh7qnlrBjMt6d9yNaqHap3X7s8J3KIP7hOzkoghkhP4sGXoj3Qeoc0oAx2IsQO1kSz1mtizfYpV_26Pg0GfiHLNmSnK2_ssP03ZZujq1JNE1CLj1AB_-QCfdOGZ6PdeOzmTQLRAEIKd2xGjgka-p0HhVpbGxm6UY2_Vt1hj3aeczABmuBa1p5PjBwV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: A90yypyPrarj1zaf8KFtAcD07fbFU88HzCd4LpLvadiEYjMj6iY7CBI92ZUUtXW2L26fo0TYe09yv4-yJkhA8Y0BrYsp4WARMh2ZDuBOq34piR80YhERl-syTIWADaPBp9VEkaNq6qrOtHLzgqwM7B1D7bBUrGd3QGpVawpts4KZCp3kAQSQip5o7x2ci3z2Yk8HY5_b9KgVsExBn1O19TDu5PhEDqTyaP-GzE6Rq9A
        - kind: bookmark
          row_index: 190
          token: A90ypJQF3J775RJybpfpyk8UoQwZTfHYS80B_iTzK5UsX6A7ve52DnyDEOZ40fgTX7S_zUry1WjZfivm0OZoYJKcxw-jAvha45aI6nVk4JAzlaAoxCxo9VkU19pEmBQW4RTGq1KO5QANrwN5_Ajt-1D5cFKkMnhFjgTd24srvVAHdkOkQk8mYkkjjxcIqO764Ayv-tDbQRKZ1ZMi8IMHmOtPRG3DS7zI8aEvVLpc0IGSj06U0hx0SuvVYxz3xk6eYuMDVebUv6Ev049_P9qirNyRc5t7V1_Kj2Gxp2G-KiurYavB5bmwsHiIBqQ0KazQLae84p9F3q7umNqYjyN6Sdkhw2_9dzbp
        - kind: next
          row_index: 396
          token: A90y_6xxQGuA2WjICz0FDAuMeHPCU3WM0YUq6Hvp8dsoLvB4cvsjx354Dd6LLP9tQQGqXocL8rWioPyb0HC4KJCPQhp1JmrxIQT3hMiclztiIaXjiXpN9Aoe7rT3nfaftWZLwsRYgMmKvnsAA-4YFc376z1CvtgetLBiLp_k1epmSW9qE5yfR70xPTmx_HL_EIe4fhJWHmkZ79wGjuqAGurzaKqY6Ta1qPzlr4eWXV4l2odL_6Qo_mkKjPy6FA
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: A90ydRUxZ38achWq_ZyxqURH3owBECtuhnkYK08bBxW7st18BGlAQ9e5Dh4hUp2ijIHgw80XMJ0RgK_q2PmCNawOI-A4QEOOzz8zyT6Nyet3gwEHBte-YaJ6JGu8dyzdns2Z9Nnp6MtpQuNoVNsO51fswuXRfri3gJJbAEcEbHFFj1fTXahC_wTeEC6vxtOx9jDuKBTg0acdBbRV1QSTRPMN9iG_t3XtRWsuhAPuUvqz44CxhDI-gg
        - kind: bookmark
          row_index: 190
          token: A90y_aV9JTSOb_l37wSGSZZN9tzaJn3vGhHVurmCk0US8aowwr-jCemGVdbO8nFkM7p-h6CaSxdNDEmEuHE8WtyYmokHCFWtH9_-egO4EMv47vDV2UuvACkPWmu1akNoFd7apXBGDFGylAZ2bIWE7j78MnBd8HDM8Biu44bORNnm81jQ8wbQAhIVMd5qj2mVLKA_fwhmkLgOjZSClzhlDkb_hRQFyhILer8cANZKxJK9Iw7qEJFicm4jfCKDLKSYqc78hvSoZnSdTz6q9PaGlXetqlzEv6wE98ecv58J6jlIAG7gX-aB_RMAYBhwX1kE3mlvAhZM4u-d2dupM83kl8E
        - kind: next
          row_index: 396
          token: A90y9ocH3AB3kXssR2TbBrE1tN3Zd75sh_mBMEo4lMUDCc3mzLJInNjnK23-tRmHLXSWgbscqUYUKMsK9p48IMQbjDQbQRIwff76jxqiNWDXgR5zbSGvMc7H-m9FXxbjzx9FDft06nZNa-hXcYMDhiCEM7mtMARxfXvaggXNjex6oiyvI6wm6xodL6wHM0eEjrvbgDsCVYoaNPGy9vEG0ftyazhp_Wt23Lt1iVixSnVcbn1ntbIvS5n3GrzQGWxBw9U81pKpg-d2Nsy7czw-U7NTLpkR
        - kind: start_time bookmark
          row_index: 396
          token: A90yvVBHvcph6W-hO6oNRwg0SDSUCPYt1HEaD5q-AU0rNosEDltSqIWpzBjW-SNAuR1MgRbqPM4TqHuABwT_UyVvkCv7cHJ-ti3mLbSCNyKbEuVc8SxzbCcw8zYHuCmbkJ7cXpKBq0nKsJcQDyWuwqRDl_ui9ODp8mZz1SfJ1gzCJrT23vrVN4v3YHtuIZrW7H0QpA18BT4n_1OjEPKjyvs-n-xD2dl95THbc358xX6rC56OefHcESV10BMnVj-u9pYpLX8vHOMVZgWmDPFWfptvwumldHYFZXV3JH37gbcjNjdaClzh7lYqEIa1jxNrRNM3fYvUN8Z12aBngHVvDPWi0y89wtHwtZDgDFzMwlXHXOgQoJA1SY6W8LPxR4g
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: A90yDJL5s1EJKIVIls_CQXc1R0w3w1eYb6VtJ3BS2INaSDAzakCutoLw8opWYiNAJTxN8l6ABqESge5C6-HcSgQ_VP3WNxYJiGfQbMsbyeawKtScfRXjwkVt1c2QxfHaGNTLpN31Y58XUCh2d-y15bHywy-LwUEo1X-zYKAVdnia_V_lqagmnZL64qrjcNUNs8q5Ue8ePGdOrGOZ6ALCdOM5tpcr2HVLyz3UuTnxPTG7-2XXesWIFNlMUIhFftpOszPpbsB36Q
        - kind: bookmark
          row_index: 190
          token: A90y2kpyYdWWXIFUllziSMFY-Vx3zdoTKvEN7d4jh1mgiung81DUXwBzBIv1FTCnNAx5DoSZXaRIKuOv6yqxZklCgKpJZgcIYPCHq1ccPlni5Qc2idhnD6L5OCm6ITGMsl9WStuck1TOCK0hy6nPoKhtnj5VSJQH3CEAmrSoSpABaemyIhCI76BmMQxQhfmv7fgExuCa5OvbnVCarh8B8mUBxLrTlQkfz7rxrnK99hRirKtTwR-oNHrhh1A2_pXGqWRXaNnKsxY7mFpW9mKvkWhCFZEei21vnyq1gI4zwF6hRm0dW7U2JErUyU7FYWTR1Mng80otxMxVxWx3tkh3HfjzZn7ppYZaK1aatR3oVwNP6L8TPjOULDY298c
        - kind: next
          row_index: 396
          token: A90yDmDbAq33EAWqxv8qp0Eh98o47JCokiS5gErff1n6yw6jlfFac9imutPtvPouC9EWBooSv0L4jxLISxRNNKTOxf9GLqF81QqtJYhERqEPcFOa8KKXtEa0-tQHh5mC59YB5vT_lje93YI3MWCeiKBjbEY_DuCL0h_c2aA6lyKwENfkEHHtXQhqMf_NGKQ3uSGm3OCAqSI_DpUuh9R05KHvyvR44eqCDzb8mLZlgBYQpltvYJ3GjvjZbFCm
        - kind: start_time bookmark
          row_index: 80
          token: A90yTR5JxR25NHR87GQPFJL1NcDM3SpiAcDnwyKt5r_lvOnfnrHSmaLYXvi4h7Ja3PTLiS7San7i-NgYtJeT8jNq-46VukJikDNSXZFJP3mQyCcOLEvRuDtB-S6UNkbfWIpeeOTzf-j7LzbXHhJ6ImG-7fC09PD3jiYOBOnMCdCZ9M3s-Me0jzqXU6_HBXRUdvlyVby4GHJKwR6PDRMRADEIII54JFkvcu0Jm9UUSsj6BSjxMnib5C1D0x62cUjul47LC_pQsT1fcTvHeZuypshE_IKLQKY8apVCR2cgMq-LQtxxQBaBeKA0xzKwNtuslkoyq3s8C7xjx6EOrVLg3NEeuESHzxfgfljgm0WHVw
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yGvAvTiSgvntHNHnxDfUGLQPh-l4LHvcYSfv0pfWMGldS0tfocWU8OgfdndwIAYtqVnWV3-1FqQGQ_Ubxux7veDIlR-FN9hDLMdUAYXn1P15OcvkbGlxDzV47FGOa5foaKlK9cGfa-MhXMMFQ9eX_Q4-nHwTpZ68yBw
        - kind: bookmark
          row_index: 56
          has_previous: true
          token: A90y3Mk4O9vNJJ9O3F-aaZecJFZzKrVE3DdxYLR2_v69NapF0r5gtP23rtXa7G1S7MfxhRUTrd4zMu-Dn-v8mIr5oNfo2_gEiXlHMIkaMXGhCkO5fPYhSJrvDWrrCqtfA7VkDOzZamE9c7zDITu8ntj8TkJJFF7XU4GO-bOr98rZM5CCZ0dZeLxdZNmWRSy5zRPXjRv-DKNRW8InK1VkXMMcsZRLdcPUyld3HRoL0_tcaGRZR53LL1R0VJ6AwerY7ZsgxnZIpBuG5Zyh
        - kind: previous
          row_index: 52
          has_previous: true
          token: A90yVDijg4QdN5c1SgTYmp4z5uE-dtMfy7nuV7u3m9MT7gJ9fEqDdGjGYBbdft736XLh3rS6jdPBtJjskKj5sUj-theXWsNFsENtae1q1gOjXQnjuEx_piVT65OXumAvBE33rCPiPj8OkdCQU4cDXHw3l1ibtRPoYXjAcA
        - kind: next
          row_index: 117
          has_previous: true
          token: A90yDkBKOXsC0Ixe3XyiXgwclxOVFB00lQzLxSsH6BuloqfK5gjYjElXCxF03ducFWnbGXzPMBAshgghVWrh-YGgG0YIRy5D9IX7TNzWf6M0DCEYq-nZy2saAQvpC0h7mtnW8n7aR1q1MZKj22ZzJxwBIhI3ow1BoDNyfSLV
        - kind: start_time bookmark
          row_index: 108
          has_previous: true
          token: A90y67AvGhxyjfmKBJLAuwEHfBl0WJCBjCNjXasaxqArYQqYQDCqDk8WsbXLEPrycTt9drfYT9netbN4pp_JXV4tRNtVNZUS9wH7l7G41Wfp1a6VbrBUtAq5dmm7F3Dy1aQUs6DUtaYR9i1o39DGsMtOIJLeOtfb8USgEos-0YywpuLEIRm7VQ-9CPU5W6j3StU2THhB8ksJVki4fR0jZG6FFuWtr8xOQc21I-TeHG7AUq3KBlCS1_tUZyALx_htyc69
        - kind: start_time previous
          row_index: 104
          has_previous: true
          token: A90yizRghzkpPHeECNHLn4H-LR12F4iX0lXC4PoGqZHgkVNTQ2etswsixKBDdATLw_SkyfbRSAgKSCIkHoWl_f8XSshxaRhlJrc07Q_tY9ZM9Cz-Y6K3bwINjCzkoFk33AxaT6s-GqkSwHE4l-HWnemwv0D6JDQRJw
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1pItX0CJy63w3bA7OoxkAXKsEPrAUL0fGi3aU4haZAOMkJVstkMI9Tdl3hmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqAI5IL93YRAMfEx7nEbVwDhpOEEuSQGgFOkKa_AgWofQLLrXP-nQR5sqJ63uro96LJz_O4nTvGFe7ZAdlPkN0JYnA8UQgY7zWLqUaLAhwQPjRMneRbmxJ5nfBH1dk_IgzteCsZEsEZ3eQiGHUt2Zvqh_g-qLTYPydM66V6E0_vum3cotYhZGorrboe7ZAYBZSBuNZJer6LXivpXo0fCANh4FFezltFj1ohKaiNjuqs4b9Bjjb1Htzp37uIVYneMjglt9VceP3rwGdLMijsHUKDblLCEF0A-dvva0BaBTNT-yQoWJ_WwR61BJFmUuaiTLWCTXXatQIqsUJXDiUlsfxnyYgB3M3yvbRAZFW9GpaEZXA-StXQM_UgfvmugwvmgXL6vhP4546eflDoS6MQLGclvYCeykdLbQves99do7gID2tLYap8DKNen-nq1Yjs4XbgJAbwEBk0EtitOiFnYzwPyJsDs0JZI7Hy171maNS7FJEZ-HtA-1KKsbQVFBKwMN0xGWJcKDVDeuXsv3sUv7ehnORDmrZM5VhL3XcJWJF4OHV5pGSfKa3Ax4soeg73f1b7kpJnhri3FOqE6l2jM9C1rLN29U6ENKPJx4BBp0hmcKueMyCFB2KdgArbYHfJPwPGcbwE6ZTqa1BVPC88EQFYrQLfa3in3aRS1CLjbG9aSRzxkxjPMVs3Pm-E1DylcerPDAog
      tokens:
        - kind: next
          row_index: 4
          token: A90yKUeBn866WDyUvOFvf-ta-tYBL7_ikAsolynKlcGAOz0Ks2YbOk3AbXwEqZ1RmitMA2oqBh5khecDAKg7olcxIpY8q7w0sr0PD-DYEY6U2fkienwJMuMVoGPcw4oeyKQpGFe87LfAHYIIT72zeRcTR3peaiiAeOgVceCJhahtVWDhlhETZOusacvpHWXrG3uDogN2Q7a0vrk0Dakvu7T__zj5jEaZ_YZVfr8O6aVIZaC--O669DfqtA
        - kind: bookmark
          row_index: 162
          token: A90yeFTuej4k7V1T1wk52waOeQMEyvLBF_1R8lLUZNavkHAa4-aP9KmBA_z4mw8jlTVmOoewqr1uPAOiaCjxOUfvxkOswZiWOzar2_iLLkFseBQxdBOI3Ha3nsFn-KXQ7vqg5jm4MJiGP875unVrDl3ulklIqSPP-ERFL1EP0eYKA1hWMUy307xevwj6EE6LMpYVFwAqVZglmC16jd17czcXf4X3neU8j_s0Ks43lqOypsd9x2EhcvNdjGKqlTqIQjdMzUk2WsFBl3krfhom91OXdOiMblD7fVKxu1ESwtYVezeYNyIJns2J0ObCJgE2Rk3YiJzUKgnn
        - kind: next
          row_index: 339
          token: A90ysVvWOhcabxWzppNCEklZrXrDeI-6hnOhRJgE0JMhd2IPORo_CIL1RioXKo9t5BCznDesYfK9rx_4TaFop0eZI4VRzJkiZ68pvgaKBkRr9_BfinTfXYrMHd3zZBfz8dLsXqNI8UDL8i56s67Elzl7XEutQO0z2JD4H2z0jhXe3cHUd8a35bIlU61ChHGPEXgQ9FEJJ2DJDoQ7VY5eQT43WHoEGncwBVF1AV0HyS-xCukZ-DDDbBRc
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: A90ysnhzpDUC9JOr_axS8U1SiagDmtkUadUpAZr0ac_LEihEi6ZDvQQNROn3pwM2U3xqyhQjSFbFuPRJxzljzRfHjx16qpr75VPzQsQ1IGBIe7ajIUeJIy0XX2bDuwY9i3eqRQnCtAPc8r_TroB1ZVEMiuUq4B1i9EosX9VE2OexlZTtgrmQh4PVLOvqjS26b1wgYeW9yAuolQanAQ2y27lurG9Gqu44WROQu-MoXA3Ta5Tfetkz_T5WnZvhBObvMb2D
        - kind: bookmark
          row_index: 162
          token: A90yR28rWOUyOyQg1bQSoM6eI0DT5APifyP4DbkNkkhYxrjnrdMhj68bnPJVBXV-RWo4cy7JmQt6vS9XJEtBXP5CGGkGayJItWxC7JXWWzYiiLXq1iEXah30fYnfDQixRm5xcEG57vDi8Nfw6xEAtvh-aI6ERBAQFKXB9IwCteBEzvekNIm_HNxfMlL1D9jg72_U_WyG5-bYLvW1MSvlKYH2exkLZGiJXrsyg_nyiGTfLevxRte8bF-GqHEi4Mo-fvgdJl-oUULxU7389TTWrlh1O9QzmQ1PhIbMQ7tIdMquk9Xp7YndoXI-cttdFpRsxC4bo3ANUqcAcx-gCVeCZDE66KNtDh_wfiNQ5D9hExW_mAiMRywAeYdG40QnfUv-Ug
        - kind: next
          row_index: 339
          token: A90yAj7eyaPGRhxn4pFMaZNIJJaKThTbnTjbL9cDRaW68bQ4buAhIoTzlN2LxiRB54qFIutSc9xLJ-qMkt2419tWNcwfeJd3Ufci_jpggOukBhPCGoH0dV1zdHFdquxWzE1uvuqJQ5NKyzxtK_S8heZNj_RHV4bifbgqBpR6-PY5EWVlePsFtAhPc7Sf5LSdl5kWO0at_3LjKvJYDds48OdlwWIkV14C5bZBTeLns8C-qz853c6PXr95g2ZJXyClTwnjEOtGFxYJ97rIYyKXse0G7xFLOejL2LuqYy95HPY
        - kind: start_time bookmark
          row_index: 342
          token: A90yymCmk2IQQVqUK_9PuTfvUa4r60tAfhTkRiZf5h9v6bia-gOuj6gdukvKAtD7ns6E5KnMcnFpRzbWnWvW-ogmmAda7MrXneF3x3GUWL2xGaJY69_z0IJnRnn7aKTb33jhivE_vwn6p3FG7Vtq20SXiT1bO2_TF7nk0WtnWneatQQVM1dooYEobqz-CegjU0VDPDFVE2lya29MMDn1AjgG-ZYqRJwwdYESucPUPCZwcfD0kApob04hC7c7aAsbYkHXd1bQD7I8UW9iGAUUzhMGVpqrQT3jOwEs5r0_Xi4kKVuCQHJbCNdCOzho6VDp50DtAJ4Ff-ETJfptyt1kIH0wMiDNynmcYVLVPsqAKRUN4eqtHyPapA8159U
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: A90ytzSfy2EBzq32dbiDeYRBPWuOe-VUJRwNf8FxNvqSnOFatc57zch5x28x5qgLFPUOobgjFCRIfCTJJwcQJJCV-G3jtifFxdAMowkDBb5jlsWf_HpQ6ylS9KZE21Up7qLfQtkXQ8W3-U403l9DKa_f7j9sfayVDrJxEdFviZRgU-2N9ddN6cIn931HTQmGkp5O24IBT61y5az2X2LNAj1TpwQysvzaU1HenudO5l_VStW0rKL8ZEXnEPsI_VJFMQEuM1mKdeaDA4opZk6s-gFXTEn5BZA
        - kind: bookmark
          row_index: 162
          token: A90yjX5915cy3mjIGx-hCS2ftVfyvGwz6oGTUQpGE4R9xfD-wDPMWT3Z9jNRekirrDJeih35ie4CIVBQMlPg9rvoyPO3gOWWkn_WxwYVZrubicmUzt0O0Y86bzR3ZJCIHIKJmBow8eIh0VtnsxDvfgwuolj0dN7fHTkYRIv2JrIZdebDXnWKdvHg8bAUz49Lb8wgYeRBg71S71KXUN8YLzUbKruL00P0i3uXCvuUpbMxV1ihMlJ2hmQ4s31R3E6aHVga-8jPk_h_-A6NOMVkSERSpmlCVwVIxgq70NzULPE09s5wdmT4ZXAlGSbytoprEbHhTFH5AgBlLFQICY7Qt8WsHV_7ggPNzxhHgovkEilKT1QJEVPizhd0KYJCS-Q
        - kind: next
          row_index: 339
          token: A90yS5C1Ff6XLtTflSGk9YxXY0PwgrNLMUv-9rb87EdJEXZ0qm12_wqmbp5ys0cm6q1Cbtx20OquGI5HPuVK4lzr8QuKcixabcREm-zMZLQIjfzXITePYCQKqCshurxLsZagO6cj7RYtsSJ4feHnhlqdQQ5MjjviL6K3dVKDZNLxvtIxkNtj8v1vOQEMxFDFWmqJWmIXYFfOQdZx-n7G_c96sZXAACPcY4RJjuMyTH11wZqEhzjjghCWBpUWRoIlHG2H5Xttzek
        - kind: start_time bookmark
          row_index: 65
          token: A90yyZdL86jzvk4h2_TTWXj27pnLj2oL_DUQ1dTldakY6BUfoIqiqmWzBzQIkLuxl3gV-WguSVIaGTJPozDfLDK4E6tivjFQqV1FbQR1ra8f0nSA96J7IBNJRxU6niMs5wvMDBaoBhpmp0bLKEPqj9Jvx8kaC7_e2VFP98mOdA_v9jFR56psMJKURwN7h02DSkvlUi8-ueuI5AfGYscz8iQisArGxQC4DmwOmRz9SfwJMLPfSNhWkjmb-AiZYj2tn7i78aRujcsfI8sNtLps1AbpfSRr6s2xUCPMhYkSIaY1owYxviJcwAhU68zIGXsCmavaPi7AAGj-d-k7Kl7VUV0VN6pVAiUOvockeCNjbf8lhES9R2Q_l1GNquMDpu_ErwVH4AjQBg
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: bookmark
          row_index: 1
          token: A90yckpjjrHCvA3MItpPeOZaVkVHlilBhjwWU_r8OrCTbkzN9q6v-mFcsv-NAgV0-dichExeqW-fuuWrPXFDgF5KJM1KOhnA-rh7AYsUAAp_SSO7tv9ijqqJmSf4aTgMTKqATgGsw4VIupw_IhbC4eeEjihS8VsJOKSjolG4KbQRpi8iyLwQQ9l2oVFpBYlHw_Md1Wf61R4EL8LZV3VjeG0fzieKBGVkuTKcviaC5sp_mZUiiXboi6nlScFUUfLXf3j9RWsuJl5RnCYs3kYddSEuYE1FsLiNAus
        - kind: start_time bookmark
          row_index: 1
          token: A90yuNAuzFw2IRkvPTrghJ3j1FE71ah7e-pClwWJeNjgUMum2wwjU_4dOBbS5uiWYGzBJX6-nrtn34Xs6zWD5W1aIcNH0EitfKEve4KV3dKvDXFimuFThWGCJv1QlfpMG3uuEqzEv5in66v-1CSlELDBmWr1SWUsQmrveWmvx7MKBLCmINu26a8pb9yMiIi1X8ZVDuQLSB0qSUJm7pFg3K2Ri_LdTzVRWzhm3N5vi5PjyoWgmeGQzbMAlpCCZYO0EUjIHawx2c5QkslDmg4eHeHmHHE3HSUH
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: vO-JL8jdCDeuCAEDcys8XcURiU
      tokens:
        - kind: next
          row_index: 4
          token: A90yHz30Jd2flmUHD1ruXBj7GPsmdAsiliIemfAkRBHM0DACU2Gh24zL9oBIKfajxb7ujke_kHYhoDLjqXG0TwubPPCa7K5AHAFBsVkfbvydahkpUXj04eqK3iRCJcnL-vnmQ4FFHgNj-fZ_atZ9N8dQo27ksHn4HcrOzyDVj2Y0CZO1JVR1l3LdcF1kgfKMvvVPFUix-n7rdKbFFSnvakMyGDxCWMWzeMUgpfhORdErMXdspIzOZ3o35gehYUPerQ
        - kind: bookmark
          row_index: 5
          token: A90yr0xosDQV-WrXzyotzBSY5KHhO43h2xHwzhWC19HkV_EnkxFIx9wqdayej_Jmf72g9P1iMIXdSi_aPlUgX91U-oMyXRjRqw18BSZIhGz4dA5rNcpsJ6QDYbVNhYR3_KxgzaRGo3gdgfo7gveZTDT_OtPqXK3Hi8mB4UZi6anzB5CpMK0tmsAOefDmymy3Il01BuhtsZMvOtdc4ECdFD16Ljyt5P9Anhi1zN2FRKAHkzBeDDFuSTPb5xbtgxgy-4vMuOOxbhJLoZpHynfF0z9oZDU52yV7NZztttza5fKL66ibmmPESyUGkLyRo0uxIgdtREKLYHOeGNgOELOp90CF7A3R-C7g17leXTiba2z0_Fvs77VO5kQlSAc746i5xl8OjgRtK6kM
        - kind: next
          row_index: 10
          token: A90yd_u2QT3PXF4a0rq0KJK9CsjMVQxLhEG4eSDxRy1x48TWiI9rsNmikPcTgb_lEO_3sK_JFmMQr6udetOi2Mn2udsCm3BaBMARwD599qpKzPnTZW3KC8dULYnLCyHfwEclnTcn4OrvfnVfFA4_6xK5uN2cYIxFlmUtxJuiRVSz11S2AcY6-v7a6l90ip5yeTr716vrXvDmT6au-tDLkMk_1P787PEKm2jc5YiJ_UpOPiD6
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: A90yxw4rrA7U8K_rjhdlFIXuP2D4CGx2hbXXZQ3Gd1UCDAgGVFFcW4cE8iRNAdVIV7f3UlybI5dj96vBxngDXzqeI9FrYPhMWFP5-syAjvU-2kljmlABalkKhdKNc0O3Nj4YNi1fb9SbKI_8Kzybzir7tWBvc5jsN8RS8fQOVqMXHkJ1CzKpg_MdnaVR2td6tiXYVStths09mQAdBA3c_TD8Z-U-H5UvKPqetWwR7NJQ6PKVA9Rhmt6ogm1CTex0NP2Z-T6Buoo3_ktBBqoaLSgHmG0TwFF6pw
        - kind: bookmark
          row_index: 5
          token: A90yiPnrpjGlUaEFRJJQC7EwRZgtnt3Iyss0hHjfwtYaNdE7OWfcG83F5EkcyZ5TsAyHJ-RHhLy0WlW1ECVCxZKgeihp2n0lMQXseyhtvqtqDnCZMw2D5I2p9jm4XBbFq0I27Aq7KkbEYOngun1Q8_gl9rG-EWEY96dLjuG65qvbQ3vK_xF3vze2c2rxpu3sVu7B4g0MWsA19WBysbpEpKpGqkugdsbvPYnDblb6HFBvSvMGLmJ1Spe0GPFs9AE3_wZ0dWWV5SUTWGb3fG27n2n5Vrn3-Xp9DUy7m2FCM_3BKZpPYSLQYaymlXw650CekW83ON9LQLZrce-wscUXc07E5fX8hsyboAK1Khe-2-Kr0qOp-MRxBVwhXtJw10DNIYsibPfNV43fibPTdGWGffEYd3QE5IcDUo5BIjf50ZSYgJhQK6tUmVqX0vCODGC1aYmFpQ4rL8bjldjQM2Y
        - kind: next
          row_index: 10
          token: A90yO4_v3YkzY5Rb3d902SiA21nz4wKVnNNUPur2MzBNTcFqQzLSg-Ciq6HkKPt3k-Mwf6Td3Yrq70FgkEc4HQdAinZdNNxB_ALCybiLKBAwacWPSe3umHOlc6aWJgxx54XBSI05RBNTYOt7D5T3s9X6WDMAtdI-Edasw73ZPScBx_7nuweVEvhcFbyY0fp4w7EbHl2kGMpwZ1RtoNztXvXhrHMLaGh2boEACKe-chKtkiu7Q3n_mDYufD3BvkPf7bmSZAw
        - kind: start_time bookmark
          row_index: 11
          token: A90ybFADcPTpa7PnZKMgayGGMaFcXGMWM2999Xs_6keX7tQicXeKwlU_25kZ3aKIUBt-oMEPOy8k8dDvpTzTC39Drp2GHt-Yyx-iY2BZrNAb70p7DWAlnZhDaOAGs-EuWSEnkoapZPa4ckqxTAJJ7sZTMuWvegQFS0FKWRl7ivhOAjQmuszMXM_glM5z9vnyNs8j6WNSu428AK2LpcXVFTUuUxHDeWf0Exmw298cI2YOPP6A1zo-3CccH288P1ItTDqTHCgfYP1_0ShwXWiVhdwMmXLUIc-_aqC3dv2_yMe-fM37Aa2wWW2tWa01Mu0iQYBlixXRWa4OGyHLByBoiTKVJlV8I0hzk6SoP0yKyxZQpF817KNb1sQxuUPgtGK_dCaP-fl-Qp2RVYPtUsDH1hbMspci5wtJQRM
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: A90y1jLmzK9UpT_Z2r7vEdZiwbPtoRTRuh6PsiMW5PYtriuRmuIV-72aTgpFlQZqA4d5uyeF4vLel3TPYQuiJOi_GyDK4e89JCT1yqQc5pLSUxEsnv7uEI54Vpdjv6_9hciDecZYiUnBXmNRQq5jyEK7QfKedW5coFn7JlBbEPSO_Xr_vu3tRpUu-ClYHkR5DntFQaUbtoRq36KoLlGRweSdCm6UM9ykqq8MEw-9jl8v4JLKQJGizx0lzkIAVJozW96_m7GiaHOthirfyaslE1909gaO_Fp9sg
        - kind: bookmark
          row_index: 5
          token: A90yndKWcfGEpBKLCfOXAPRxDBDnqdm8chavYaPZZr_eq4XprRO2r0umoIrefmD6V8HX8Z_bMJ1Sm0lpHa8jPdzKD9PHTanIxbwxGjkRRRMfDMiwjM2Noj2RtbBV84XMuoYs6nJzGG8jo_lVGqm0aJiNWzzh17FcEmb4QZgW-_jsTY8PSFeXmEbxOZTg032_RILC9fLCmZiTAisuSt4g_Zv9-VGzMB5M0xJof1YWiGE7wGybgA_tSblhDaAqgiXnDRYpJYaawerVY9afHgaDvZLmX3OFzNIgny-OeIQDaUwZsJsIVpIv62f8bvMaTG_6atGKC4HFPeNk3z_5UhpvNdiPKSDzCiyzSmhomoVQ0VgBeFA8ptqk7O7ACdghS_WMCWicE0rj0UZp0HlisYokmp041RA-E2ZBh9gOqlTGoCzhKgfNLDe6Ni5E05X2
        - kind: next
          row_index: 10
          token: A90y2-1fYjcSv2pHPCwCDh29zpgZPxVZWEgxrq7159fM-kFlfsxEbNrB8H4EsBkCMKdqsbpX51O-gBuY2bjy9ghKQK032tguBi_Cddv3xULYgE0kV3Z87EUef1e0k_KyGZfxfzg1k1_EJRIvqg9tspH18YdvYKTGRmNYFbL-A6BUcb1cgMPj2f9kORFUG0HxPMfZyEuUWiXPnIl1gSAl48CEHj4K4QBL8zhSlvQ6XoADWCYrk_ItqB1-wbtlgmExrmAT_cM
        - kind: start_time bookmark
          row_index: 2
          token: A90yMhM7thHuPLQjUEsu4qrh2qiCWz-4JDiXum9P3snpmjfh6Maefwy8vPGf9SLOKwDTiQRg2EZuqNjJUSgrC1yQCEpjrX6921Rmwm9YW95d9AgAj21UqGsOYfDmJOdBlo3ZMhTkZ5NyFm3q0YaYHrVGVgOtEqpkIdbjE8nrzhYF7VVsLA5Yy8sIwmFasB-jFF4SQVCTFYMcSYbJVNKuYnKXV6AGJeGk81VRex2ezOBGnQiiX4MDKE9nqwi3soxZhffleu-4TqGmf4ysR-PHGCyBhLpb_6F97Gz7CV4uSHq2rtnDrSIdinbYMdhNujq5M4evjtC924d2QRziNDK3cuvnc9VtiZBHR2xLXOZZzxmSjio305BdD7B7Qv_0kSvNflXO8gaF10gXqaeALca5yUF83dhH39av8FcigACj
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: A90yAY5iq9NSEhp3XxI6cBWF20Ju4CBDTywDNeo4uD4PuPafHEUiju2QOfdQHTq7vqVYC4AXwuiEebXKC9JvqkcNsxaeUXVSgKU77jikK7DC0CogMPe5nLWHBVmctPjzP3w6ELW7LDK6p_AsRH8KGev2_-fD0rXdG0Jk
        - kind: bookmark
          row_index: 220
          token: A90ya4bB_j5T7ohTe6lIjGIH71v5OsTJ8eWvzzAoUHO5yHjJgXs_VKw9KLqWX9Swo66ikiJviNvKQBlNysnFGpU0mb0VVCIMHxqIuZt-NtbgjQu5Lo-vJ83AcMTDx4Kh3u8tbdutLlC2r8SNlGafqKozg842CHi6TPbcQ2OvGwVGww-JzGPKN7s-YDtAxpdJfbjlCVCZTXqunsoR1mCooNjUP892Ut_zLjaxZQcjlPGHEu279rW6ELqWh-LFOapmpKQXUjqcTkGVqDkxTj8
        - kind: next
          row_index: 460
          token: A90yAJ8ZkiOSaWIgMB7UZ0hQE6brJZaKyKIbyx2mRDAifEsputEZNNqFbEf4N0CTd-YXGXsp2-uKolDtl_0Xaee1ccf5biJL1HL8okD4Wu_bkIKbzGizNInBt4Qmvrd_ci8uFagJqkLPxK3XaW2oFv1bXX_BEDgv7oyBmcTnUS17s9WHA-VYV4EAwSHuUsEqLQ
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7s0h6bajEHOwqQtzTrVVeVN0WBbI9oAHidv6dm5ur_e5d1ppuExeQDi2HiK8yKP72YW3bCv3h3j8rRzdMLs3QCWyaMyJ75fTDg5unzeBhyZ7F3IRAzkoOo7B_ET6kdRUfO3UbMFMg3d816GCQrWmUjmuwO2hP6CSXFJy5cI0OlqD3JIoa79UgBIt700cHwDIDnEYXlyblZXNzWP4N72HgtUesFc3Kzw9wH8H1sJReht0_y0gg6mGEyhZvV6AQRPWu9H4QPBdTqV3ingVFyG8cpL0ow0Iy5phkdcy6vF_LPTE-EFhQnC-P-BWsK6ICq_r2RXagGbR1h30OqFumuUzKiwdfed-CxUzmPkSq2PnsT4n71cpIfHXEpSkaImFlrOv89p34ObL6Up0C5PltbI1ZuQiOz18IRxDE4tfIks1QQBpElXV5VXhnRyJinxME2-og0kuWCftEdaxDLFGy4y2k8v47wA4vreFghL60ijn4GTkS5NyYI_Ig0s53k4LdeQ2gD_mNLaSelnxI6Ps6MZA2G9RZJ8vRmspsLY7eK1UVFjtFSvEd60FbbQ6j-hNl-lFKsfMuzgj2ePH_DSaB_0jP4gxzOgPbxRP5oz3GjByazv3qZlSFbH0Sq1GAzPa83p9Pq8tMQITxpKkdo7Aj7Jh9tTSqdc3_buGWR3CmiGN7lr3a0hQ_H65hWBPVTPKxKbSCzQXv9jCENYHZwVcRAtscLR9YY4r1WgtGdfs-6bIE32dV91RCF5k1C2T01US0RuII2j83z38IF5ms9aVS_Uto-RLzyxCSglkDO1WfM1o2qypmeuvFIemChNL35s55Me7gAbMdphYij0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: A90yWhvW-K8Gf9S2oQ3xrOc6HqumI2p-3jqJO-dj08PV3NfEsfFDsRvlK9Ov3KKDczyl99_sCtVBf1zzuTy5ilNjSo_zdycjzJeCU88IoWoEUFdd-2B3inJaPgpZYpfp9NbgFxRx9jEBXtZggKDMyWmlf4SAM5Kf-g8AySNsocqbSlMGM33lRMc8K_cyxww5GFB-NDzFEfxUVymEUVU_9b4L39karIlaVwZKzbOABkDS
        - kind: bookmark
          row_index: 325
          token: A90y7r_TAlq4I4PF5uJvti3seKvk8Umjf6eyOscdV5-Iy_wW89CetuieraIeNDlOPC9Xg7rtau4Szm-eb5vZGvZynPHbGZBifNtETCs0tsh88FjcAfR5vsNxvqBX4zBgpRCqHDOnYKnliRsD1UrSS_gKWeHluHcaakLd7DpKWTlPHoqZmQUkPuQFECqKzfN7LjHKfWeLnrvmoc-w0UMh8vQIOwmHKXZYfIRa_75XMktm0qwLfVRfWNRUnK4PPz1ErnLlofceUe-QMGpzdQ
        - kind: next
          row_index: 678
          token: A90y4pkoS2lITm4SviTs5F8a2sPMKNdXP3O5aTCokr22OhHEluduD3POMN7BsoGjvl_U_C9CjWNSuJb3kl0Uic99rU8wBD8_4arg2U5VscV69g5qJvIyomr2bdazYDZ-jgUPeK9hny7U9NXPTJhuEiXP0okj3Yr83dihmo9ZMS7d7wNLyn_sEld6X3mdKzCbVodVG-BKpwiAl535V9kf
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: A90ygEztU2aGTE9TGAwaKu66CWfyzFcRZNQanM3z2-95V8buMJQp2LlH_h1jNjpE6Jlj87PoIc_6dE5zCE5CUVrF0VOzjububz0b7w8nAS0XqA2LHgWiMxUmQI5V5pkzugL6Z28p8yM7lNAICCNJEAs9uyKToXIAITQLLAPuyt6IZ6Y6TAcetOcbUQssR0DO2dt3ADxox8WcgW0MGcaBmLY4GtyiTMlZ4g
        - kind: bookmark
          row_index: 325
          token: A90ylzQ_DLk4dtrSB93DWIjjEt-sq3Uxw3UBWGFCxnaLBgDUNNpW0oD_OYhGfXPtMaaXU38Ds57sVsQsJmqQeNVQ5uHR5wHDyzYsyDx2qOd2_OvXSFqNChpkDoiZnp-OGM2RXNYf89DiCgPGsnkmS-v4JcTkPv5olGj1jVjtNmkoG6i4nD71i7WC9FzYNbWV459G3T2g_fMttowL0nV6cCo111x1fE3USk-mMiFT_ncV9nbDspc2dYY2eRQH3La3I_i3QOUki-Tz_sdaywCKHdkAgQcdkR4JfE5xT_tgGcoYn8H3hgPkqQ-XkDc7wm4ltsBIu3A-Oizru9bWcZfQnUyZARs1hpMIppxT17tNKo2REmTpm-hd-E1U2mwN4ZrnJKJ6mFFsCrO_dsAa0hZqBeazBWRF4Had0we9EGGB2DqXp5jtxjqE4ys
        - kind: next
          row_index: 678
          token: A90yD6YN278sMim-22QUorXd-wjXHtTmJTpHU5EKwFCgpvSSZen-nJnwYgDb4LnXWpLqTQhRvk8siRFojJBeSWbLx30Slved34wQrpgSrizaJfRgQC0MGDTv8Rd9-t-szf7z4c5d9-AYPmyzLUYqIflOF48akXgpnSmWOhIjRsKzPEnaH2LEct2SUNjhCjcoXhqVOXpehVFoT1B0YTgGEdgDOmUFrGE6qAjDLNK4lMws75uga2a7pujzzv3LYvv-r7UmIUM9YMAcb9fmozk-qtUYzscp-3W6F_bt5JsClhNfoWMmu6FSyiR3USSCTp1sK-yczPL3WOpdpItr2XUqiKOmHo6Yy9_j8jJXwBdptQ
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: A90yuIFrgEEvoYq1O0o27gYKsDi2O2B-7mgl3KbLLkbkc0Kvxnd7Onx4DSUWKfVmBV2I_PAmA8uCIsgpqb0pX4jqiyyS--AUyHPd3wrI4kWYRZoiTJmBdQsPL61f3IVngkl2x9tRAvfeRrj7kZ1vam3ZaY2Xodxx82yrmM7IwvXbwXhF4bIUjwYyZfcCL4OI6vsmbhWPTIHXgQQsnsWTpfQdX1IJ2xwKnmYjPbwL2w
        - kind: bookmark
          row_index: 325
          token: A90yG9a5X5bsiFvH459MlGhk1KMk_hfBxVqH8I6LjRuTyVh_NIcEnAeKjIF7upFkc-lS1fh9Zdc4CekY7GuzNZRhrVQ-xByaAnt9SBjDCkpw70ax5K0ciEVLgBUmbdHRjHS-ha_HepI_iCWN5mTP6-OKGUDHD-U6QIc5evyxHlAsZkeHW5a0F0jZ63GIC9QV8d8hcw90ujnqk6o9QeK6HXG_vnZK7LvVe3prWrJGa6nzu2U9zJEKbUTItNvKURmJyGwz17TsmKbxihJiAalNlFQmeWOK89hf33PS2kElUHXbDzzDRFTMFmQdmL5Qnx8ffKbiwZ-eHIrsz4iN4dTomBwwzITt7Ly_J1ftnZPeY4fryZf-a5OIzvk4xmLlVrpPalqi6YyCY9WnE3uUsc-rPwprbCLRSYBVScXEy5J2LofwG8zYGw
        - kind: next
          row_index: 678
          token: A90yYLlyKBiDJQA_lNX4fRLKM2sGhwmjGO9fugeePEHGezq-Lm_mxaPbfjgkm5tUQm-wRqmOFKL-CTyivkA_3lFoZwWvwYhQ9qawgibseLgozzSBMkLVyIuRxjKLoCePs1OINCuFtmqChLeQFGCBRhX3O5DZNhtNgmwRpv0DVI6m95V__b5ldKhw067VrV0PuqHUelsh5xPExL6HMWsdxVF5DwYFje8jrxh9c_Kw3CB38fr1VUqLZwiHlVHsJFLSYeEh3cTep6vtLbgNvrfW_THBWZgpqOquXA8buJTKhiUOrhO1vFwHFirRyQWe2xofmRtjtRGTDhu2Rf5TKV6Rt-yooBYubePYmA
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: A90yiregWgsGztdM-Xj8chllQ7KXih-TQeE4W9lOuCEezvdwZzLhHdj6qju2KH6ujMNuhPSQ0I2EM-Qsr3N6f0C-s2jdDguMdGosRfNGaOt-cVTAzbasrFHpUOmBGmh0TTzS3lSO8vtA6t2wnEqvnyc_sR14hzWNhl5JYCFzOJZYfsI
        - kind: bookmark
          row_index: 45
          token: A90yrlAnx2BJ8cF9WpSH9T2kD4M75NZs_7SJm6CMS6euMtoL9saGqMYMNdRpqRDPC6NMjimVY0STAlWH6yET0QSDHsDoUnNHR1vnJtu7p5uBbBJBqC6epiAvwG6yM1PwFg5JOEPyrvJIIuQ8TFkbnBvHivksq3QBiAx_IyhQCKLoa-AHljfZhELxlvbcbVaeau70Xd7TY0-gc51IhEVOqMUyrMov4oaQKziutXc8QqQvQPRGX3F5mQ90nZPKR-zkwh6KAGFa6pf6pD8
        - kind: next
          row_index: 95
          token: A90y-UXvyVp26nhopyhQBfNdtYLJAa_H_AapvXbmD9PCA45CraYQLC3yHnHT4De1nhyQ8YGugpYOLtYxlr4gb-QlLZvtLXWQBiwUDe-KoI1q_4afRzgIotc0c3EpWSSknDmY6JKjxt5tmWyFAV_Ry0txzpdWywkec9gQexS4fMS7XcwanL5IRnQ
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh5AG93JmNJ4XIjFDvcn2cTp3d4osiRmt-YMQCLMDpWbGVJwKHRHDBcxkdDtrLJgTwFMVLlhy1WDtS3U1nqdw8lVcwzgzmvtlHBLGoS-ku0QmkfJ3mC-ofxor84aKPy6cXnwlJh5xDfFqnKbss9vhOHkSckcypnTeplJQiMpwXE4YXsyYyoT6o_El41YaPhUNnVhpAJezWP40lApHb0kx81LMrHlHuH1a8HWg0yz9_keqyGqL41aV3wdIeVBbd0sAZ-ExCMiPQdOjwO4FSU4cEEH-8fWdiI4zY9OINXfOVks9agGjOzoI_kM-dGorOLfGoeDRfYCuSNz6Pxs9vIAhWCw574kgLJ6RwdXmnz14nPUuXocvyITMJ5VaQYpe7I6DqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoHqZX752LtXLE5NJlHjqfImukZ3JPfUS3nm8FhX1u6BGKyi8c-6H0fdDoabczxRZRa-zd2mLSgLJfL9379WKgjiIdrPYT_E_Rf0I1EGK0EqOb8gCq7lIOfE3l02SlzO9dj7PHCdcTlIfuTeVHjntWfKmjtprK06jKUcjW0nmc1WouRs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6v6aERfJ7IZGh8lGC5RemvKEwbx5gWIJJ5j2e0RJq7AlkkTukEN-HphRETjq5s61IAeAQkN6q8sneaRYaSO84cyxX6-NovQdKJOrqmaepQ0DdoyS0IrrPnnUkC_I3PwMliKXU4sjIOVxvEjV20EsGCrLK95EsTFd1CdRkKjUCJrcg1bU6NarbAN0TJMsPN3zd7FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvQ_O8IEFGTHv50ndlUaK9eRgJ6cQqe-D5PGxyC_qDzMVi2BkBrUxtguPkQVrGz-pphtG7MgPaYZh8-IBxTsFVHai0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: A90y5RzF6nALnPff5Vf7gvH8QhElVjN3kG4CP9baT-07rGHCKWNXKqjcTOx7i6Zl7T9dTWuMpIzZuxy9H8NWhW7lH6CC2en610MmpPetPKqN3sTcPodx0yFKHhntTw5FzNzI-yJgG6tw3ve9i4HJEr0gAyi33Ye4kOobDxogvULcxYucX3Sgzy5AqpYiK8qfae1DREXWlDH-ppwFfxDBuGxRA2og4UJz5Ol__AjFubmeFNsasm5rIFsGIGyV0MK8oQFkfrCUVXYc4b1tOaSo8Qc
        - kind: bookmark
          row_index: 240
          token: A90ys6sO0h3mplcYUpznt54BfJxBHbFkQ9p74-9VozxQG4Uj8CUDANsdacenGEMPqDbtKurQPcXnx313y8Eo5uJOaHqguUX2X0DuBax-HEDldyxthC09_YSUFZv0yC364800c-JtM8LoAM4k5iTjo9CfnXynApl7QbkUCi09Ckd_-Vpoq4saWEvbjSKkB9j-ZvXaZzgEI4imiGwBcEdNEd-4Ix-nofLs4WM3sM7CNP6j3LnbElRta5gZY9l0kHpkTe4G7nmWv9gfVwl3hCnyU7vPKCCCIAoQxKignyI7Ibqi6Khrv2gwbgcx_5Fx3qlwZNliA5cRFJR5DjqUB0hZEortjco8n8e5HyXYckhV1g-zo-DNa41VYlSv9kH6
        - kind: next
          row_index: 500
          token: A90yZ0fdL7r_O5ORL5-SlDxSz9cSNauS2Rc-P_gRrnky__yehFCQGZFU55GXTWwDYXoVOvQ7CYDVcjoeIOeXU3d9P9ECIi2oLxdNs8l-NXQqAMb5diRf5YAZSzRQATdzrb5xEh7G9zTr8PcoHP-Sa_wvqq2xWWaV7jc7M5DFYQYi3_6MQkApWHPKpuNjnYS4F_G9aG9vLslbxkbhKDdp2GiI0uloJiUv09HE
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: A90yOJ6xL8_Z8pzVY9f2z9QY8SEe7OVtxcfwUBHcibNqdEb6huL8czVlsmi0l7YS8sOuXjFdWOpVO649xyvDnhcRK-nc1b7HOcmWg_tIGWMnsrG4uoiC8izQQ4T9RdlCif_pt751NxKLaCwMSg9Utc3u1T4V5evuIgzDqkQEnYMVsw7-sckiyn4N_D55JTxRq9EvvtUjDmUmvq2RbOlcVt26Z7dezabZEhr8rjWBpC01WNJdrBBuzYCuIsL26q_akuLXbVkVjIyZAuImj_ad7hAq2DWpB02c_gNtDbp6Lrf1
        - kind: bookmark
          row_index: 240
          token: A90yE3QQ6SctcHnQTO7VI_LNOQ1DwcDOBRDSpv-njasiB4C1K49LyuLFBESPGqgpcpFAfjxaLejW2WshfwEEMkhCm3od7qbvbIGFeCXasgXsWZzfjP8By7H1ouVosVFdCtRZaJrE3kmh5kAUlFKOJXErjWai8lOvwLmTiiIZxTY7y1-siknmkCXsQfEZ9W-iBYv1PYgRpL8CoDKz6OKlubuDTif28xdsmMjOO3RUkhMtzS7pjyqg2MIDJo4stUyzu2Fw_0Yn6poetQoDaTYRexfQefR_dhHmqM5IZInOssGXt_Xt_H651GVqdCd0oMQEZsc9HnGmKuxv0oMzfE2qKNKIXn0D5KnZH-dNAxH8kKH6hUET2RENRIz_BZu_Zl32jYQ2bX5nhBZVx15Sfh4BB9-LUrIfXzxXtNcXuC4TcKGYTE6Iss9U4_mZOAXezO7aLI-FqSddhgvv9PuSr1Yrfhj6arkwpehKZGx_9ribAvu_di7ZsYbmNj9HxWWWgpGXfEQDSGWmo55h1UQJxnlH-asg
        - kind: next
          row_index: 500
          token: A90yWnKMXvSQZSOjiWPyenvwfvsmqrwcx-KiZT3Ftc9ZTVN0QEhWEPFIN4plG5cNciZ3tQiDBE1UdtWFyp-oRKyjaHbLYBRUTUHJGCgiFo8DyOb9uQ71vpnFJiqy08FaeaPM7DU361RJq1tFpLyMGaRWhR5IJA8_8Mn5HQXp-gWO8D1SL6TwKzDGJgzh89MqShaecfzkBzyx6qF9le13uVQQ7fXX2VqYAL5LWQHua57Bop4Mg9QRsNi2lET6hq-740aPe7EDEnoxjt6z0nKTI5xect6CJTC_C4OhQusjSDGRIfVfDFsTLMjjTc5eIjzV6zf7Uqp2pk72hja6lUwrPEETYAZ6scYzbcDZ-QnMFPNaD6x7133M4LJk
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: A90yAcqEIQaMQg8ucf7z8jzeeoEA-BcuGwUSmxWwXFg2blVYYbzu66P8X88DAIydTrSZdOrhP-_TZjEftr-AS9YyKM3IVwhmHRvdFLzhqpJkgS3O6cRJZPBRs0vul_fVnRgfwiTVL9gvRJ8G9nBZuGfyxE9AW4rSWuysbc5FSoyRAK2np8gMlQDsqgeQY8W0dpV8WGBsCJTU_BMzHf7BRI14VtlBFA2Em6XwX8Ax0HaLpTa18IQ
        - kind: bookmark
          row_index: 240
          token: A90yOrmv-_RI2DWtiV7Iykmn69fVqRQexwzlKDRbumIEc8BkLcNBaPbpI79lojzEQcqkSPMQYONz5ixdmk6tO8roKP1VmxASSgrfxlUO4r12laedrltrL2O_ml6WAGWAAb-RY3LyzRY_987XswmwacFwsrNLKKfqfGQTofRT3SBna0ksIcnvKXxAHelOI_oMDh5qYSA9_kZXvGXxHvTMgS-hkxqZo8L1wnTMPaO1UN5zxk274tWdVfndHB0F94jffbQs5Az3kZtzJ3usVx8QhncoQU3--Mo-kN-VE2B9XXQjh-s6MyAGHDcOvAiw0hFwJygAAYBF6raEDx03DmPlHgS8W6JKOWd7QRaXZkNTeAYqrLnQ-13_ksdrli4zLY9gs4eIafcuU5IhWAebJQxdrGnG5vtNbnXGj0Zpu1I4ZEKmkucv2ahv0a4_TG_qcjL9ofif7QeQ1AKNEC4InWEIdaoidN0-9FZT0YkaedRv0K4r7nNNZ6-VUUihsNAv3oZE94IOIVmFtw2hDbtkW4mLvR_cCVf6BjgFOiVKUNFRDBmjUuaZSVjIn1R3JyNGgbi0x9UOY5IdSRc0JgmdTfSdbVf9ukFYTw
        - kind: next
          row_index: 500
          token: A90yApKkG5_ZKuof34ztdMUTvg2QfH95EJNuEq5_qYXVdNVHpRTzSJMHWDS3PmSoirOVSjEU7zA7Qi9O60giZJ6h5nPQI5fAFn7YGr5ttlAAoY73rHsL0HMPXz3ao-MqkgqmHqGm2SX8gaKdSb8LHFAr1Vl2cHWR-mTNM_nKrwPRddqEK93tRUlx_RXLrxpTb6kIbzxzOAvYXcuso27tly5T0vypMVRa7v7kxwvtRR3ZiE0ONNTawpQAYEJyDNIYM6HyNXXzCu1K7fw1KZ2xextvvXk9L9YA_Ddy_j88nvd0NdS3zg-RPGgw8mkLtHqlVuC2oKtdbHOy4lwmSuTHOMpfLTU3qI8BMRR1b2lAsMF9VPNt7m-In0E
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: A90ydwTXpKKscVUN3ic-oMVIFL4AWh_hrZEbPKiwTJg8fvn__6ZdCXdfJRIN9IMs0eBvAtEUJTqCSn8PpDt8HcvWoOhQ4XZ52_Udkc5D9Pz3ByUVzfh7jRt43MQuRZNNbpQzClzP3IYANvpB8eem03Guvyg6VFxYiIqjXPTEUp6tQA
        - kind: bookmark
          row_index: 3
          token: A90yfbmloXhrARAx8a8DE-1s6HXcMFJseg6HQg7G_UQmuTlk7V_B5tBW5sbbrN-N_rTsLDh8-Q8SP3WBtMe7y5cTtpmu-hoBN72BR5rSAhhwbX6ZYmx3ICwLrrVuHtuhG8w5LJfmnLyAJYkxpnMzmtjWxqXDkT8_pMUZlDbhPUIA1CcjiK9F0hFLjF6y-eS8F2ZwVl6IFgy7Bdso-N1yBO3viMupe-GLuLxXpBqfdVeJ2aLHlNBT95WiLvkIuSNMiNyolJU
        - kind: next
          row_index: 7
          token: A90yED9S4nwgM6m2p1VYJdWOBC_RucqEvmwRXpN8X5_GuRnLrEALKrJWOAz1zz4QjOXo_3OYiL2nODfuT3M_01W9EzGJx9Gz-yNT4GSSZPeJgUjlDTrBjvWvnZoNvqz8CnEpAZISp2rjBvN3v4GIIgo3UN2LRrfrM7AvxOuVM0Pz2g
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzsizIPQdkvF_PCQJKFq00_rC4s3YHsU_Ww66QnUEJzBuxFNpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: A90y0toixhb5V_FoscwGm33TKFY380t2GVfPLxxdX5FMECjbmshj-7NQjbT1lWQ5vfpjGGw94aknHgV1aVUpffkpTMW9U7o8fuCnhTc3X2MDma5vOV5HPZR9Yhq-IdXU5UVS6ANRXmfy0Or_797WCoi7il6GFX_bcnCVGGIYt5RotmVCprSrU4ocuavMzb38SrxHkN0EXYHjUQ5T-gVDkksSfVitbLeUjaMhKAbqwsof9E8QBN7NOn3cuJUExQQvHDx6SFoXe7sWPBbfJgN5nwWjLkZy5bUBZ538o77UtquSjrmvNCL8Ug
        - kind: bookmark
          row_index: 12
          token: A90y3JT0_7SFIMbshHggcmgQdVbgDoHJgrI-yacg2kgScw_WnILoUvJiMhh86BsO1W4uQS1qsMiw5-hWQCu3HSWClQ3TWdbF-pVyjOylalyHMyyUzpyEge1liyPIpCi7OReTwILPPTOMP0iCpk6Fj_vZMoiYNe999DTG22Fx6Fh-PGJ51NSHRrTcz4zPhh2eZnHP1StMJ4O5mm-FApCVgfWcwkBHpeyRL5GDrqtkes1-c7qP2RYNLUQ1V_OgmEp1AZ4Cx36DTMsCzqxbBwQ79vZPGf18nQJ3M0XfrYYZ0z5tpXWrm9HZYC4Ajnzold3OmMubxXvjMggt07J61hWBCfBQjbiK7lCMos17VxrxmF1SfWvdIJn6XFQc9BQReo2TuBu1ZFS8xWVjwEavNwOZa5nIHLe78iI1YrBGGIrJP1_BZ0NLifM
        - kind: next
          row_index: 26
          token: A90yeYbLxReewNfqC7Y-6JDRIJP0rr7zy0O6C9I7jywJGE7wx-Eb272UAPgHpQLJZDZifABHRNOQTkgpbsddrFm95CoTVKiITGpgbOH3h3seuXzjw0bEoK-pDwhPudjk-WaFxjkgOXHzEccNdduZvp8u1weN-6dO67mVIIEPngXLhF4l0a4_l7JwCF8eTudDCaiHsm0zErT7qbfhw-8E1OUkzlMl4Il3
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: A90yPGeSLEc5S2g2XU8hpTsUerE8XZgd40dova37G3-MjU-G8qNP8UVMpLgyW3EVYb3v0LG7GP-D9dP-pvpRuhBZvncjmp4K7A3ltQuT56x0-H8khPnd91EZ4JE1EGByWLUNcThpieQu4Qj08VJBep0j7kUUhQO3vO6sG0agfUqWFYCJM6IBk0KOtDfsG6BgwrtgEBybF4mbA1g5p7R-4dXVJTSSPm3IUZYmrzz8kRYFspoeI3Cd2obSUQG5_wFEH83pWBnLYxJJxf7oYxopK1qp4j87_RZjLy20dD-5vFqIic1WRPQYKET12SPxO3x4e0Q6ViEknBNFyGP-E8HZICJbwTfSAT_wLHzB--2ewqg
        - kind: bookmark
          row_index: 12
          token: A90y5vw3THI5bfm_u8axitkx_JMRXwSH2TCDvCsQuESD5cCBSJUTef_zqjiouc9YGYt2_STzTMNkmUOCV4RYQ4TCquAlM2jLVsiOBYI-5V_zuaoNRSD-tjQNGZwJkRKm4W_xSkcRUXzznIvVtSoCoOu5sqNEJcUtmaxDUeexLY-IyOJG9Df7QR5K3tnuor7X5bl0gkLvA28vwA4JLfXtnIhBNL5D3AdaHxxA16lFBvT36bQwvdIYC_hR1KqPsIya_9twaZtntnmH-5LQUIUAe5Wa-5XF4g7jIBJPqm1EPgyB7aO9a5NI4JgFIVz3GMv3BiDcUQM5OcqEqaZU4ZTG_FPUK79Gp5Z6hTHJj0-gF_MYNvN8n2Ox8RSEHt12ZbUUW_DhSB_pRobAOE4vVnuasmcRpWn1WsCVc26pnZwq0HDT77XxgZfYHi0eOmfoQNygD4e4OsQPZBqSsVtw6IgOIFd83fPQgAdmswL2Y10709TtA11sd2D_3HNCsAfjEZl2cTxghH9M180T_Sflct70m3Oo8N2WEtWW01c7ePd32H-v_3bgShscm85W2Cf0e2kUPgooVqEgzs8bitFSxTX0WvYmquXrHKjYXAja
        - kind: next
          row_index: 26
          token: A90yyUBwxph1clgowfyERyPVXAz8DB6I-HIC0WiqXvjEVDtHOsyXBaWAsXNsBwu1btRhkqdigyYmh9SrcCIgO6fnzDwtmw7cl4NklR9-LFOp8TNusmwW7j4h2AR-ZUQcPENah5WuzD63aJ6n0chsH_LtTtBhYCghtYD022Mf-MAka74X6cU30nDI_YFMSNXsVafq8lCaLVssWOyXI6OQEENgTfgvdRKLtvtFSrrqrzaLUYjA8mdIo8Qr0KB_CGLmcIBEyzcl_-Yx1fv3jLM8eUMPkpfJ6C1VfMdlNHB3oC6LnlfrSNxw2g-pRA9F-eSS8qC1i3kMMkkk0S1OXEKZeW4vQW91HR5UiRLHOIY30nHoxRsQ6fuOkV9qIhY82C0QQoIK_l4ZdJrDEpH3TA
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 4
          token: A90yFvP35gs1D3rbLdmtCEioILIDiUZ5e-qPFy5cY6zSsmUJijNz0ng5AHxvpb_uGwuigWyP-JChbpoupAa2sfxcrKHi6b1KCaw9-qKoymJlMEGmAyz8IO8w6PUBLEK_rZEwPZ9Wlp_A07c0FL_vzysKtRUydDk408cTPQq2y9Cx3RbyH7eu06oBmdvMcRcQNICOmAf_X_9Ip_mBPAlAHC25JiLnYg01T1TS2DneyhQp5_z1sS86m3yax2BSIM1FR476AV_13V-E2ZmcU0SFXcIKfL-tCqwRbbBf5NZGod7RO8pH-twqCo716u5klfcbchmzg2GWWDz4Kq70-fLq-JojCNzI7pyxf9tIy-10Vc61adBJ6B-a8O_7ZkMBB8pMNf1aDziji_ugk3w
        - kind: bookmark
          row_index: 12
          token: A90ywIo0DkfRr6wNzRkDz7RD572SC4oZq_Q1RmRkf-NibxpuIqyMPikbA1PJqV0_vNhXII0AsV6r5UWBz3Tx0mXayIk27ZszGbdBq5OoSrSxj2xz-Olpx7AD8GxwqNln3XJM0xsye8ZLKPvXeivvicNYo3J1NdP5iNcXdMaqvygzR0x1YqZ-KMaONGk7sDpDOhP-wCnxL7Z6VYz1n7enjLEGbjuvI_w056mNy_wHce_JEHxzsRf6vJvDVctQWK3abeR48Z7GYlhtauEPd0NdyQZP4cyLo3pPsp5f_YrXF5m1zfewn2BFGtWIje6le0WaJ0CI8nnuC4xDSAuG2CFONXNGOB_3n2TcIl149dN_DDxh30GcGcEfvlTywI20RApVI-FthPrhzzUWii5QAwxHxBsyWK3haF95ij5OGk2CqxKzKXENf8dicH-ppgdzDrTWfImYzPI-uD5nU8u9dGKUX784kjq5ukDR6L_3VipvJBgwpvSAgddPkDcfupcEJ57yeCY11XdSDMxHDvjlk0vGRG-me0b26bVsmEv2JhJAiMV5HuLxxO_R7ottjRh-1_vnAPMGp-1BLO8qotjef4l7UBJyzXqPoNpqkOTh4euxU7jtHg
        - kind: next
          row_index: 26
          token: A90yBxZUuBOuiPqjw1i_5oTEgNZAFA1vgXnVO0HfKuxsB_NVNVJxTYKWYrOYKSy7iE4-pR1gif3385pf53vfwrgOBLt70SlHGDEO-e-24sry-anthlw1vHve_LEEVrCzuWqIP2mCdYYNS0lFy6agzFSeamPVYSWVd_iAzyrTvGdaVvX4UvcFU31fs5pz3CEosOa6GVdAAe2xTj5BIUmFu8ilP6WOnO5Y2spVcMDJbIfhFYNlYaegQXKqVEn-K1n1dE0ckrxh46K3MjmvBHM63YVuxQoV9JIihUlHR4jRQ0hri4Upb_wo1urwie0hFFu8_Ck
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: A90ysgjIsd0RfKaTmSB3Tl9-I8WlmdZd0EyZVddRSmyILBqcZbSfdG8jvs9m_YzdL5zEb0DxvOEFVUbVMaWpDbJfmhWAxiv5LoxCowO0S-a4OMVAVwkiXy1BuAZu-HjlXh_9VC6m3KmlDJqk9ZMQNi_vOEmM3htaHo54-LxSDfFpX3U
        - kind: bookmark
          row_index: 69
          token: A90yR7Q7jQ27k768ImzXLdBZVyhlvSlGJdf4SlyuOt1xggfgFWV1SxS2H095ROMR0_8dLNh-G-g9t68w-0fAPY0GrCcofGmIb6Cc0Uk0GHK1-D-MtPINNc8kBHR7phkCt2NY6Wb6jLdRkM-SwJCIawKHmFASGbWbgscTS9fqzmJ6W3dS2lKV4-Cr0tax-Urzd7BTpme6QJU-qMUyRGEMo30rr9nYoN4GJRolMp91EdJ3Ih9T01m9t03SP7lfvQYm0cVGOboamn-mG-62AGmkFmyDwYr70P-C0dTKyQ
        - kind: next
          row_index: 145
          token: A90yCdAcu2y4xpYK8VWqmdvto79pYLRBIgwN6ZPlwbgm0q8Bog-o1asBG_MuRlUVcgY000BZW-NtphB-aMT1PgXBqkCurosXVOppZ0juCCwT9qZJ8wyPdrnh5nRdI3C-v50kB8JIVSsI-LWlFbCDQxWpu6J_mdkiJVFYSDI2SMoML9yuMb9p53HZh4uQVaKTcfM0mYqxzyv7zz53
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYOcvUNeaxcxt3Z_URDvuVDZobmNy3WTEMYdLOrKGq4ee__VvLPJE_Rj2BJIqUyDDYeM1kl0JagVIGMjQLyjLr7c4fsbhFDtAeNOlSG4aIKXqSH-3e7J6Rw0dZdigLdeFLV5Ny51kJQqI0sxWUUdRIxJcr0snCUF1Nji0xIJzLqpBwsRaAikV0tgkw5DbC0AcXtxDvekOA8cVPQSULBlVhU8pdqPAVWYTATQ-XUl2Ipr33cxqGigEKgPSpEjhINzXayJKSrHNoWJFBDz3tO3shY_0zY1UyxFTWLaP0fYQ37BI9tluKVWGLedpPpgZDsmjwwJmyw3bSLUNDTt5TnnsJ0aI1sCU_Pfssiwsc-gy1sRSZO5Tpnr20lDkxDB1IWx1bSndeyrUEyY5R7Ka9EOrPHkih6uR42cPiPaUr1dAU7DktRLaDQA259d-AyHYxwQSPnqug1ciQxMSBpIpfQ4B4nUf8ZhbXsVIGnTYTp38f-fJAWrPD0sZafc8L_x1fIOAFrMeALPa3v5Q4nCoBaOvI0FSMmHJllN9lPinjfQCZJTFtcTZSrgWs9_sfjWyKpQSE8P34_AgdJfpXOH4A3golnyYePWk1z5Sioz3u9tlcqIIaz45R4Jf2blb5DjcfX50JY6Jts40m8oFX6eCaKU1-Sb-zbLqaBQd2wJbu5oQYZSBtH4aK6W0WS2mXKe9BaWEv_oKU4jLJ9gw8SWbiUFFsigXnLaqJ2AxAMWRv0fFNytOO_U38DjQsQk1Lcl_qJuXmsEHMhJUy11axMaP5RQPjj1SO4ZqrREYqo9pFlpzBxv3Pl-9qkTSK6DeOrK7lLe65j8FUGNEHcgM8E9L-dgqtrd-593vSNGjf53B23JoFa6G_vMkY2el1tLX3X5KkfE3SO6SWW2meOu81r_xhh4GMKF3ZdQ4QD2vrmy-r8JX1Q-VSNO4breeFHxYyeiEC0C1dlGt9wZqCfltRyUz9ME2MWkXh-3IIu7Rx14hX_Y8KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: A90y3Au-_0kwVUGlPHdKmOYX_NZ0itHXNCMy8HzkCdXtJjZzdlATRW13db-wQXpf29qJjbfy1av4OkvbeRGHrsj1Kyo58SJdH5QIm8vMEmUdx6lQ-MJ693UYPKA3vwwZgIKA5KCBI-KNEUhLvi7z4-heQcOjupBFyLRuGkWfmQ_rCsMVRcRZ6tDpUQ3SoLSqkb3rhA81xHccVU7BDfI6yxm2Mtbf_fqinq2ri2tzqmFyqaw4lFXeVLkonHwb59TAJR6lFJqgyMDqyFtVx-nZZFy7rQnNLpP9
        - kind: bookmark
          row_index: 344
          token: A90yvT8nXf3CmPJslo005zVQFMcsN6JbcCHxd9inaKUqgDv0WWEhrw6e8B4mg3kjKlfTJjo1jBGzDrNJINukETdvgwYcbHe_9nSl-gUSvjuSufoLo79Jtp3E8jSlF8HRR0HFN37x7MqLMLtUoCM8XPbhDs5NOJPcZ_EMX8D6OXOceic8yH09Y9WGXZ620QXPTivkhCq0OEwEU-UTadsjaAegOHKiJuj8XhqMi7H4FVvDTcwFM33U9rqsbrv12qxQOcuXSKUvGVGxQz4JuFN0XgaEIA_rBCYYa4_0tUmkEaP6mjVozClEfaloG_CkFQvEEUq1yXJzq3iLCBUEJKkvY4RBlIjLExon4Rk_hSa_384EU2U6C9r_e64OQMud50gpu6H5-D3VpayUHYAZnwpwuvW0lgbhtT_CHqInlQINW2k1oOm8zzLEgyr2XiQTQHX7xzKL0jxBvPOC9rEBPp0euVaUivxrj9wxVUkrNZRuTM4h72DpyxuofK1pAg1sbr8r-Aw66kHTddC0mEQ6_fYIyk3NUz8c1P-DlPgHPtH_DQ
        - kind: next
          row_index: 716
          token: A90yaNwQTMaogpySQM9s04ccSPyEsefXfHhzB3I2pTGzZ05D1c2beSgmI6hi6frO9K4BjaLzSejXu3MHI4m_QjhAzFpQ5G_O2BXEBlS7k6V2I38pj1JbDrYVZAlGU9Urczbn4SxMOQ-W_7o53zBgn0liiq04nxpbXtNZrj6opjqY9mJXyuQeiCAFRGEB2NKLsp9pI4WI7bjxImKHdfZrwjDpyEBFoCFg-WasUiUSM0QQbX8i8AG95OuZ3Tpco1A3znhYb5DjkyUWbfpP-djgRCCeH-z1B9NEddm9jCiP80z3PMraCTKyizXPuzZQxr5jmwZnFS-5vYzi20uwPMUWXEn9rWLvCXDJFCRUL5gTXPvYW3uUwCP7sviUd0pAkfsAt0wL-frZQb2PyUX8wu460iq6fN0u2rjsEZcjf38QAh9ulxfCUwnHRUSoC3jUWtv_ImcRSWuckgk5FdxJCTdsKHHJgQx90vBtwNAfmPjJMuFNMqMa
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: A90yQEAwWiTVwh9HoHs6G5kelycaHPN7BVncn0S0ksZw942uZZAd3TUVSW87c185Hx75vTbOji8szTh_tOvSNhtGSbmkNzqWCshT2YbVl7s4VmxuEyc_ht5UXdHHQKtmbat143edwvvmSsJs9iLhXzwohFLJC7QYBUodS6Zd_qVdKJPkYtfgu4Qtmlv4j3RFaKcyXyJNPQs90A4l1hIZG0Zmy_GVCslcjaUo0rEMOr60Jv8
        - kind: bookmark
          row_index: 344
          token: A90yjzyJ_JkPi7545q3TvaAbfOiHpLp-hakmx7_08rgvbO2G9rB_Qh6gId4YJZfyIzOa-tOmjydkDT5nkn19VqQ-ZbqFC1HmnVuHRAeg2Yl0eXutkX88oFSHlfen-Ox-Cy4hqouct43L38MnVrz9Qf20seTfriVS-FlzBla8iZ8Nq6uIwE5aHFiM6D6QCK20KagGV85HSGVK6FeER_g9wynoa10fgrKQUxwwtmvckdLemCxyFeYdlxmWmDmwa2CuHY3cIRPSUzLG7Xpns7ffxOlfvJ0UGNLn52xQ7FZTyLL7iEiOqXrCbEYH7SlU1qklyMhxwVYUCiil0YcAD8UgudlWi6G6Z24V6ce-w49pFzH2AR0ju860Ie2ZdZ2ljIHRU-PRi0RJeqozNSglSJiJnMTdsvPZ-0_S3xiN9fTyqkgh2c1p-vnelzx_PODuepL43Q98SKE8yIGWeWWNLwyhujOh55gfMWYNkLBJeKoNeS4pVkfWEhS9DDkCzu6uSaPI
        - kind: next
          row_index: 716
          token: A90yH8buaeASa6-UeAeEIhmUxMfBKdcbmNawhtz-7GZ43vDTZNR-W8m1zG8d-_l5D1syOpa9VbWtmCEzTTQRdiSU5le7CE4m41QHRUe8LKxjXQ4RA69YIvNL7jjE2zNffPET5-nUvFd9jO7DJqlhfTvU6FG2Ntw8Wvc1DsxX2lWGCxLnM7H1U1PIsjYlvK-bjhK_IBCiOl_4zoYwzsbE4-529XenXqiOzLYmXTh_FM69ayVTLidm5adWtYOEEG3fF2QxKKqmmEWCHN3aPo3kKh7QqKHn1HrqSl9DWLdEnOt4f4fwg9PBpisPeE7Z3_7CnadeSjgQD3J-NuxJn_6m3jIqZRn2mno5eR8krEcTcyPRMLed6c9-oQ
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: A90ym-qv4MJR6UdT_2p0ZRCBb5hZrUVb2BdhIZ-1LOChKUwkEflOLoeXFKP4RtsRh9cS9-M_Uac8ajkilNQjdilW2tCL3gXMNOuEIk8WT1pxRSva20m0XPlWKqSmpjysLrf-999yF0Bp_pJpRQE1f1letTfFC8-XS0lg5JFBsBRNRHEkbCUnPwRErWQ-k0zM4PgBCvN2Sn2Ay7EuLy_OCOBtZVYLlrPqAT5zmjb6AhCQWmC5_DDzqUSbqMZH2mM0PHNk6Cg_WVAUfI_TOQ
        - kind: bookmark
          row_index: 344
          token: A90ypdPzdrsNz04DcTIrYOu3Wub0aTqb5Vdw2C8WB7p0jZctmmpb8DURXE0GqwegoGmSNVlXdrV7XAx_LFmc5Z1FKRMZyqzcJdCNM7FAqDiP2CZDu3isDfco-pb2-EaHlN2Kmmz1R1NkkryIs6SZRGXLJb6adGJQMkIanoxRQ70k7IDt7q3OY9gNkrfVTzOINVd6fW2vQibYuRUYKQQFXfyfDxOSkZHS5WWYcnHu6UAPc5LdZ3sLKq8dJQTemyte4Yd27M4r9ain-FMnf7lUBEsnSJM0_6qNxZZuhnDVi0gOf2TywT7s8BPTCRzwiIba6CXJ7zfzWKspQoakKWreoeml7NZ6X7lUNYwg9hjRC0wzaaydtiXuTMTS9xscTi8AV-DPQM4KVzkkgE2Ehtb3ix476LeGlwBEa6leNjb4_NqQIQeAsKe-xMuFN_QL2QkAym86eZUQn9SNb38NvOxupoEBswILU38U9fTbimx1svTwCjnYAroRYPbR_K-th8N4To9T7J_FlA
        - kind: next
          row_index: 716
          token: A90y2YRTGBMdPd6Lx4uro6xrfePTr3NmDppC6ytLdwJUiStQPSzPXg4OU3f_ghAKa6PnhRpWrsFG9CPgj9-hPRLCtcKATxf7mlyVOSCz1SyC2bH15QPaYVTT22YdFfwpMHJ647D2Cvyt7WfbtGOPjZJbdJuZufad7znxyi6kkkYKlVcEifBzh1YOZtvzgrHbhZ-4ep4VpSmC14Dz3F8_zvh--fIQ3NSABTmtY6g2MBytRyKSotNUX7-1igzU4cISh0ei-qopr4M9tgNb1Q6j6-w7GLxBn7TtT7ZLFk23WNzSvCZa-nVWBW2nD6w-HFsonJMd5m8zpZmJQlLao-GJE7kfQA9WHd2j2r2O4WCCMk9h-dVckrK5
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: A90yf1lZludFT8kujd6CSArl0clCGxkF9vwZU0zYH8NBF97HQbSkPcKprqExC-NmvVIhzUWZrV-USJSe-OnDFBU-wJa_iyp0dlwgVsC9c4kBjKd4rCZ6liaMqHD2F2ttsFhOzhaorWN5vj6pNU_LUj5UtWE5eCNLH6uR81z4OVM
        - kind: bookmark
          row_index: 49
          token: A90y4mbiTvZ-FfF6v87ZHcjz2r2-2E5_TGAo9ijwZxI3d3HVqnyknIKLLQB1VeX4tXVKa8iG3Tia-woYC2jGk9VOfKfEzsTdz-pfJAJCLgDUTphefOtoMZcFKMu0GWJsXaHPE3hRdHm-WuRuG6o4UMMRDKsCVAFTkbc8Vcn1Sn2bhdBihr3X0zK2_3eY3DpoO2JhlNipXC6AlA5PDs2l-0vL1v_QacxIjdMCeHPamCG76AfzV5g8jQj93Hp2eG6pcvlbP5k
        - kind: next
          row_index: 103
          token: A90yCzpsUAFSSRHIoq1HRttLY5lZbAC6-C8LpYpsKk-43RQb_x7rbUvjTZ8LVLEp1FrdGArtu7W2snkxhAJH39MSp85YkDwZAKLx_gEQ6AJ-oY6ZINhZZSQwGmGnietL9mnX7eLsxB64pXmJGolfgQEE_MblKWyeX1jiNfjFYu4Tayc
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZRYTDy_ArL8K8q1pAZTZ6TVWa8uZw5_pxyg_wr0yZZjVvRn46J6NxDMDD14LD85eP23kl1GmaVILyTZZ7Rkr71Ex5BOn48uIWuEhipxMZAh5V8He3aLzzVnBMA24-OiG67wCqTHQMFRDLwh3apBJvRaXhUjhnQo4iOP_u7q_Vdwk3SUgEzmgO78VkmU919MXXv18urXAMDCaZ5R_E3P9zvNqED3IW1R3dgLu5qVH3KK4IeUezgQ9jCNct9iJcOt-MP4MZUWBp1ss1URndP3Xfva7P-dHu21qcJrooQKij7GPpouJmx-PpAAinQKxJX37ldAZhC6y9WcvMlnupIMWlXd_4QY5c05fdxFx2vDpJngYnZoZ2_nIpZ5hfiP9kn-vL-M9blXUFGodVV1ucX60S8Y6lZJ-e4-P15p2b_q9zEHyQJRSY1gWZDeUN8gwZWSQkc8Blhddwa6VWUPzQeCuZTV63CGX_gydshgeD2C1atapOqk3GaK3YE0AnwvNaZHRL6311mSixQwFxqob-_6fqFM7Nfd78SdELdryFvJPcC09Svvsr4FkV1t0qVqTpYlhGhnhonSuYC7eVthFllXpzakiz3Qry0P3_nh24bhq7K-N5BDWkEFGHN2VDIgePgSM6HXBdPlFvoeaitrMKh2yX2mjwsFXj38uFDYiJ_IgEwNdJNg-ID2qUfH3qX9U31YbuzbrR0Nqo0cNEEI_ezYoP9ZVkBnHhwyZrKsh-_KWFpONi2mg7PjExbSk-VfMuI-WvwV3_VTKqrSphjZP-0rcoCyg_wMrI3qnYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: A90y_7gqJIG5E72NKDXY2l2MJvnvFOqW014yv9TuA1mZDZyuwuhGtWI4roTVxDYXL6L8AF59ZAIZiLCIXESygc_gKKkd6vXb90AkgnB2rTvVReB2o0moFViTipzKxQ3p8TEy37iPGfE7ys-6Lk4wwsMAqB8CLWC_y3Kw996bnW1abOZVcUCWc8YQmBVUpkoAEN7zCzNObNQo4d-uleTmoEj2n9lxPffgFZqRbMhrUmm8VAteuiPEciGjoSfQHUznN-nhUVwG5RduCnm1cdyvuCLycIPNQ2FzAP6BkYlm7-UjF2BBYBNQUuPZZh9IeUmgslPvQCNbYq3OdFmtDSjH0eF4nL3gD9PzYeAbDoIxgtmL
        - kind: bookmark
          row_index: 252
          token: A90yHPMUT1RblB2cmcxafwALngSza79w87a_XnNfGU_N97w45j8d9SBkR2vYE0dkeM6IzawXBwQzeZ1uI40NlV70hqFFdmSkh_AoUlUG-HCc6neP-nEX7nWfl-jv5wo92SQcXOncMa1QYILiGXMaSp8XHXB23aLTws6LlHwI6a8PRxosGWagjQ_dBW6eBBhIeBm2AEea2GHGi9WITPMSbukBWpJlOPLsSm-xselE51QDNa5Wld5yWiOa0Wgw5BCQykEWnppj0Lr9Fk3lM66JU8VsBw9_cNmzc3nYN3Kl288juoMbtit7ga21-g70I-whRZNkD6BKaK4Az4oiblFBCrz60elqKciFozMVJFCk0Pz4VkY62cXuO6qYX_QjFYmB2-88qeRJMIdDm878-4GqaGQr25OY-c_qSD5GcAEvPcO_q7I5-mqBoNUxhDFl3mXwg9Hqci7GaWOc86-v0j7SArgmY-ZZFQobI5fvlS7K_Yg93aTP3V6gQMr6qggN3yvXqXsH1Wo1sw
        - kind: next
          row_index: 526
          token: A90y_aymf2ur41cdYFMeb3gOuAhsICOPMz3kZHW74MCgnch3jwzZ6RKEXih0OsTF01eJhx_yCIMog-kv7dbl1XwZJDjarEoT9gXH3DyATbcvPDuZ-Ac6mBDci5qaSd_2UC8fBJgUjamRByaXZrhB3bIxsIoa5ynzWyk_LJdvt2Q1yh7FvAJZy8Fx-z8IbtVS7lHgaV3ang-BDMoHXwfa7fSOAssb9qr3FnvEEBiCMM0Sdtz3mZm5f905Sl7Zxd2b0Md6-m8fKJLCucp660hgIujp37dpq4PJFIXWQx_5qTljFxi-rFvuT9RPQL_kq-qtdbrDwYbCK9pwBBcsxRz6gq7yWd7zEe5KyIq0caEPjx0bSDj5hkjlk5JEmfjxsl-j_sh8o9-Ee5JdlMcpCy-U0FjF-JnvXPAFMhQB5l6G7Uu8Mt0W8JHCeArW-DI
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: A90ysUKd-Sbahst9xNmHm7FjmEvxHMRjmZ4lJSbSGgPIe8m9EB6luFfhS2y7TQjT3SJyfsiJ8CKlfKOKFY_HKsEWXR9lUpn-Ds9GHO2ltqNGClbPRwy_S8hpRt1VtQ6sP8vbU57TctgYXHgjqoWtVlCc66R7WMXFW2Lq_RNG92X8jU1i0uzW78iOkWZBDUfmSKlVbvYDCTSCQ1LThZZHWI_ox4DHn5jqUBx25DMwnhKrOzYJc1G5hpVyzAyT7o3SbcKbQiX-ZHa0rRQ0kltDLcOvn01JGhhr9Ij8s1rFW3GXVZK_OCFfafVeIssDCCRV_9AFYjZYj1zRtKPNaJ4
        - kind: bookmark
          row_index: 252
          token: A90yJ7GKYaUBeJRgtPBePLjvWT8OgzA5DAJExM3A94bnKTC39ZHw4iqSITlzg31VkAg4sJea8WBFDshvrBPCJXqQNChpZUhUTFJFJNoKDG_uI3rbH5HpIklDjRSYEj4Z64i-a_VzBS5Cy8nSeZJSiYspnJ-YzQWTRPXDZp_Cdj2611eGJj1ttt33J3BL5PHxImzI77BOIgKRsOtk-gkIkm8RcPqH4mqPm-L-2QpoasqdiXo64TWOOohAT1IpSfq2DUxIc-sA2yIucQaMHX7HJ1oRJwt76vAbPGfA4oEZnycLWNVKgxvFrNHcQXPom6KPSqL6-km0QAW5-ECek-YAjmw-B18pHiIU4ajhkIF2sIqrZsze9xQK6bPBGLpUdU2Ni58IAqbo8AOCnk5lnOTQDSXMCd8nu2KkCWUZjn4MQdeuWWyktNjKatUYc8_3gJnOAA2imXK3s6MfKMhl07wTs8LVhSWAaJ4iMdlv3pujEH9wgh_qOXgf1GqcjAm7GXPs2yV-nKpcN8E901_z3YCkvD6zZDLAK6s8If_xIO6IHt2FGnwYHgXVHaBbAoGcIsb9B7JGNIKfJaRwJr3rptzI
        - kind: next
          row_index: 526
          token: A90ykEOec2hMmpOkIJBCeKrQAPLoYZSNmIn0Cp2tA--b3oy4kSiLVJu33lBTWoKqHwd9i1yxdSEps3sYbrf5Rmgtxytz3-pk93_yEQQVz2PeQ_qEE725VmVTh4JlF6waIhIRCQvUcAL3aJ7o_xALBcHQXn7aPlelkAOr173TbLTpVH5yfMN0y5_qW1P3ThcjTf_aDH2S9XIUj397TYIjskcSRv0Dz-kE_zhVRNapMBnLKuJZZdMVMomwCpgLPhV-IXKibAD0QlAv_so6MC3VC1RSYM0FuqYQAmoeh7WtUJDji39BybEgokDFrxj2lEBJxh_4MykdrS9L91o1MbOFh5FLfXh-7doF7NCMi0rIFdilEYeh0WxQix3zzdc9SADaAvWEBZccq61Wtm3rOvWTEhO0
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: A90yInFc-Qn-xCRfNRJYJBtbD9SNxJdAOQox8ImUsb_ojWinPkggMDfNQXZMWpao15VFihVZAW9fRichoozpZxFAbECqCFCkrLbJhtRappCgSjV4FKQclyTCEpt32TFhH0Wd-zQC7TOaV9D3mheLL5JfqfIx-bMbR95YniV-F7GenxPDpyDI5OoMm-HJIpxIb-I56JXqf2wWPh9kxqjEo_lf81_Ni57k-34JJlvXvvPq6e13Oh2fmGgogsX878BIh7dsptwwhucY6qVv9pJ5_eat8knxasb3-Mo0sOxw2LfrQqDWqLrnmukFYbDXsgNMe_xwH3gKleXsMfUIPN0
        - kind: bookmark
          row_index: 252
          token: A90yCzRWuDjbTtot76_boGPS-S5xAwgc4WXN4ig3fNo1PenX8LjMTdI63bd1NhxdJcOa_if0jfBh3WNumhJALGDlt_1B7QSaxiVq9fWN3oE4iFz76x6mCYQLkx12OryD7IlOla7oTzqWGrFX4TgRX7qzog_6EYBsA5f2zmV1DrE-dzrfM5Ow5kMDFMa-SMmFahDJZiKcl2lm1EHAqmb13xAD7bnd3-NjxoXQc61DsVVsVCCENiN_B8SLEQxZcy8EPj4D90RrXulN-8nvx5B2vs3EuecS6efvgfbU5jNfEWoXgRAn2MSKucakOCpB7w3Bk5FrfCOKd5SqLplLtqMbNo4MeGPmiFl8N2GIgE1DXTgolMWlUNXoHlU2yS6wfHewettHv4N_-MgYHIWhD5g7ob4LiBIUdVFL20wr53gnlM-ikqTzm5rL4ZP7KROX6IIxK0jYwM3HMht2wHiS5_at3A_lSNcnt-SZcwSUVu5tP1s0PTw9bYw_SsPO7cl1D17tNYCXnf_uS2XIi9FlUAurCpttssnnVKc3OZjjw_I31hcpLInPWICB3116TorHfy_eEinlBl6cTjnDryKpp2L8iwWFudYiHVRKAowFVo-yi8cDY8lmOHcNqlM3n9TgY92PemJiGd9njYCq2hmn1rafuadCjQ
        - kind: next
          row_index: 526
          token: A90ywYmlpEEsoJHSujDWlRKv0HW8B54oSOS89rcsc5gXtxtFkqOfp9HgtYhiksg9VFgpxH62hbdXwp_QHr3PusfIVSPSjMR7MxyGTajYVO8oGlqpbksB7PrNm7pQZj3XCVrkYn216qRR1fal5IqsJgA2gKRWYG1kCQWqwQu87GqMruG0kBEAA5TbYnVPSuwBL4rf2AocShgByJMAMAwV2k2d2PKsOgllu2-sbo5_u_yHljLLzRT-EMxaUkdicKhzwUifeA7cLmslUGHBf1gVqMaUf0QjdvqN7E1_6Yyh9-0dUSuCoMRlC_vtOIYX19llNeGsHA5zuSSt6GniCQiBtahaUd6-ipSidWkCxtYP3stjF7YJkJ2VllWd7bsLlZx1soDOX7yGGPQbfzU90ChMWHKWOoUlFAs
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: A90yRuRHgt3M7jsR1WV3rwPKBR6wzvzplcEW0Y1VFHw4TW4dPZVfcz0AHE8ZE6hgs5L13CMg3s0qzZyVKeKAyZBVelih8ZBypwbFkVZAP9xpeDqH1bBNCtyGE_u7l1CLFQSo8IhroolZ990fiu6gcLGgG1z5J_-6ccDfgCnz8XQ27xhyYduK6iIuexsiXkcSRjVK9u8
        - kind: bookmark
          row_index: 7
          token: A90yW15jTCjVR8S4QXJrw0PtUzCRGwYKIBxxEI8gsfBWiOcZmgQ8JI5DARwWK6f1UrPo0aMKVJV1IjS2xRs0Rp9doddqDkvjqOi5o6erXB8KeiBTChexQ2wyJa_DvmX7cstQ80_4GGurs0A1m5PAHoKi1wjLPcjOBeduKgPSBBQ4m_OVSbaM6b1yZ_K2G-mhp8gsMl7h4nI0FBTNjNBQDAOTa4cmwOmjA30zWU_mXFwcQBm5ZEg9RA2r8_udj-VQQss-jZmUansunGvKVChCPkwCycndps6ikDZbWKIpmX7gWKcIy6joYzN1eO7NyTKsJyY
        - kind: next
          row_index: 15
          token: A90ybyfLKDfxITQxYIRadxmqb0SZ3dDtY_5hBCJt7Rlj1wjw-5TrI6J-Sy3my7bpYbhAG1q1_u_Wh9bPYsjj1kRVVLwx5Rg88wF7hbu4sHmbUmzMx_kgPcRSm4ZatEp4CTSidsirJiCQHBx6WkCRd-DUE_CGtgvJWkMD7xWCY0FRf8lxGMr9AoioMQSc0r1K2tHa64Rr
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZNKxSOBH-0FHuUvueWH9pkdRsphFY2xkoFzxeA_IW6e4iwG68hBP_fyPkHy
      tokens:
        - kind: next
          row_index: 4
          token: A90ytsNeyMDcxsnQHRHxmkSEoQG2eUhyPq08cGsDKVtRbhoWn74uyHTmY_tFlDtBgD4YgGSmhbuOeJtCR6N8nWwkWTirF4K6uRxGKxGmN6ud9PcM-fh3KOOYvPt0fQC3N0-Jbw8xI_kVf-AD4XgAty-QenUafSNNiatPJp4kbypebikHHlxFB0__C3VYmn6K0WD9WqoFZS2DDzef07V97bazPzySP3yCl7WDkeKtkxEQTTASqHys6LX2x9ETLCLcLRAz5CHcpq6VeIBj4T94A3dKv8qtU1iVVe8LkCATejAiGoRRqTZ7Nfg0YNVReWOAc8bxVcB0xQ4-9VKmI8wYFmDx7o0w66c6Fzw_oHvoBuXKRTY
        - kind: bookmark
          row_index: 12
          token: A90y47YyVK6Qoyw66zlXII4s0Mf5dU8Wms6KJBSJ3Tdek_SKfF7-l2aCirCOGYQiPiq41sokO_EEbJjCysOr0bqBgNQHlUQpUv526EoAyvSIZqHDEFZ1IfADZai_xTwRnDsyboeC2sn4JkmXPFJ3BnGP-AGDS7_bP-8OT6C1U4vOLkS2AHVTyqApKUHqPLOmoLyKQE1VpWU-jvpeiZzhN4VGdFKxqSbNcGpJbWIUl4c0EzFWIteeu21fSX8-SHcT-s5MaB2XnjaTI_21Wmi18my8bLASt1aLYXj3zt4xJZYiXVXpzeg1VOPR4i5IiK_-Tz4KE67O7iCwbi-Ksp8l-1oh-YJJC5Gd0QMO8ZPjPFMiIOFnjaKymZ1YrO1xqbTeU8T7wUpSMBf_ZqNhOF3Qjzg2JljaKS7WX7TTS4F-S7AOVb830Yh7W8qRZRnhXdJkSQ-wxW4unp16MaSZ8inGnAPJNqj5ul8qV3LGjVehP15duYJ-AnsYwSg
        - kind: next
          row_index: 25
          token: A90yqJ9bmBrvVVMHbkw17RkxJgGDpn8GqLlKbEELJIkeNITtRBhHhtSDllaV52w5xKtA8gR0N-6_fze019JhqGe4fJ3HICIjLPsyNpnmpb5ysxZHSvX6CwxhnVP1LDGn2VW4fj7rkD0f2sFwkS1jbc-4hOD690XTZznJZsP34F3gXxuP0NU9hKhP-s8sky8paOVYQtkFDddPLfjaoYPHSW9hJWBflm42khT82FQWqMhXCzw3B77y-DJY_AA-1-vJYTC7Z8NKzycfw_wrJ_Imv0T00j1b1iq7Jh7NccST9QTXIOX4KBrwCdK_M0FLaBexj_x3Iw
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 4
          token: A90yUw-4cjYVUdsjuo5fjyKfc5dhVNpJDxJU7G16HkX6t_HIVj_ZcDvP-qiugVrG8xVedqgU_iBR99IsLvh0gcV3BhcHYk7mnEh7nrrhitaBAR6MGCl17Z_M4QSE3m29aFAz9faPuwcjF4omiOQBBE3IWghlgaWW0ETEs_4yMJn7FGKeGKhV9h9YB_whhz1C3rN271_s-sAhoCyzk-Wq1b6vahMth1eexJTMPeH-DnatZt63IPwp6ln4GKlfTJOxMH7QXsFkcQwmcrDVD_5QPzMsa99oT8vsLIYja56g_rDM1_RQw_okP3oh8vf_IEebUhoDtf2jhzP86wugTysoxyGBwzHqq2ePRQbJX8wDLmdOoJY44M1oa-4dpmIYc5XGvwFwFIvgAOJ7NWOqtvRmsPdkomE
        - kind: bookmark
          row_index: 12
          token: A90yGdldN733_5RvM3NPaaHwC0Wf3oaqL8stKMLg1XUIyPAVjOQG0CrjAzRyx27NMZwh9fINfn9iVvRq1QOC4gKH0vZq8aI_m2fGrk5_fW5EL2svkWtxH4OATgRbmPCJJHPpbhkD4bK7tmV-ymRqD7Q0TNULee2irc-awRczFPCgCdFuKAZs0RWQyU6Unzz3q7Jkp-JspSSXtYu1RDXreGj1RghX9F0Tz69vLJ7y04GEoaxS7vuoEYDDS78L6b1lrqq8STakbxklFlYfyEnK-s0Ly2Ptljqz7lJnOyChQjzI8YPzqhrQDkl0f0ZwDpn-QIo-38NuIXk4rjnHk5iGn_2xY2Y6XNebLDK9fICsad591gaDkfmEWW7L7Q-FUDu2kU37E8OWhf6NNTjqXe_aXFX-3ChCcZwOX7qZRjIbXNDRT88oBdBw0oGVVjSgyeKAYjl_AsYtkpCYElO6ogzA1ZKVYhFvT5ibwq5zMXWFQu9vXdGJrueqf4HoBYp6lrVOtvx7ZSery9U969cMAQp7hr2oYJQtpqY1_TzisIRsMFzqnOgX_-QnQYXldsa5f2WjPTR-2-qRNYmyATQK7T0NK423fcMKkwnr5ElU
        - kind: next
          row_index: 25
          token: A90ynjRsgorPIUmU669MJJtvDyrC6SUMkGW-uaSpRSMUTO2Nt13Pyb4W_RGWiZpueMx7qsBsvkxssxr-TlIR4MKBEb4O3AetLbCk9lCenCP7yihKIWETNFekr9fX8S0Nad0EaeJedjXGaxbeb2wiQcX5uzOHbaG0Kjjtt4ROvYK2tEAEoz-mFxHMXVxjFS7S6jtD-QDlAqe71SsY1XauPjTPpXa52yxP7Mi0TdmbJdrTkCy9dpQgN69ecCsp1C0r1IfWFxtMABjixgYAZwWi2gCWAY0G9DHR7dEhKOMRUXPUf6pkz6VTHR2Y8UBEkhZwCgUj8aU45hiVywR0axMOfbY
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: A90y0PzJhJftsg0e4_nnFO1MAQlY21l91MxmmqDQiruOSn8_qyMXp8VfJa95SFKXXja__5ob_awwQIh5Rm9N1wYHszU5if0DL_1VrZdA1W6ETHZ15gzqLuXeXm9SgvhKisZ7WVgnjDgy8435p6DrrfonPfSfjBr9It7kOxqnNX4IZ3WdSM8TbjkxU0izaj8qHzc3_E1ysR7cbpj3G5aUWpNo3ZxJo5XlPmECv-351nqcDXNI6V1fERCUByRIbdJQExmmWDRERM_PA8rJMNiGv9J0hAFu3CKzlJGc0AxKd2F2TU_VrMjXDvlKkKWVWUhbny07S089HoZt-vohkV4TwFhlH2oZFHRMbCmh4NAp45xEMFqU2vFDBdELbVa6I0KrqOPgONwcHfo5kXv3vug
        - kind: bookmark
          row_index: 12
          token: A90y0yNv8_GqFPFWXwGqXUnCwCO49-gRzTnfNlaSxqLaKOns-ITPJW4Z7hOGyFlzrRWuJRS0ZZYNgSM4F9kshYIAaXrdMoHZJywl8bF4lwB9Lej0ngyJaeI5gDAmbD2vi4gLa3VWVtS4J4yQkPTswLXdCl8Ku1wE1hc3QyRBmO38-NcPnG2JtDy1vEXhgUtY5pX-Mxq6eCdsdUhb2a_3l6UHc7nHjiSkuSdA0WWkxVbD09-7xbnOgFbjYGaIcn94RLGDY83woWIpR6xyaCoXyMVcH27bhnwPaK-SmlvLiH_uaRyoGDcK4LSO4F-PXBi0N7sVAB41yov0S89NPAYAVTXiws2o7ITbTM55zeeqVX4X72ivlJM2e3WjXUTqiN8bdWeEFxXADlT-36vnD4Gjv-ADF60o3hfbPPvUty0aRQHyxJSbKnXdH7td7aJHOz2Y2jR_tagaGd-0NU60lrF5dMkvTfsetUFeSjBXf5wir_zkzG1ArsJrvrus1S0xVj7owxjczWnGBTnA8hiO4Qv8dFMrHOzNLLtfeuYnlnqLwGLcAvTD1OjminFvCYQZl_XzrVhgj6c23tuGzfRJb29zs13ch2diAB-3YiYj9FyF9V8l4JreALK799kahbOaoiu-V6nIp7URsDmFIBBenyEvz6lC4LkYlzI
        - kind: next
          row_index: 25
          token: A90yv6dNDnl_roXW_wC4eqPLorRfPRToJH_1hoGQmONvH2xnofFev-sUdmhzZt9lhKfruoKPwQbiNZto59Jh8fn1zf_ZjB9r45DUKIt1iVanHKg8h1b_gnlSeFkSuTIWOQwauyhtHnKnQm4U6JbCc7pRB5LL6CAdoizFMQ6NYoXwF-JF9260ikABYAgmc6Qt_WCngkkud6iBed1O7nkN4CCGf-xpT3Mhn2n27nPsrM3hQtmuPzmb_XQC7MmCa2zc3dmKuwjbDaTcG6sO4crxVUGmkoyiSBj8uSj8-eVmYhZDVV-7PkVDrflMbMNQxp4HYPSwqImgJfuDLtbd
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: A90yRAxt9Qu1lqjglE8VNzjxH2eCbhjcyjdCiJK5rr4RXQScItnWAoFXKIQR9K54-DpUVCK_1ETEB5JLegQBJyJp37NJov3xajf6iSSi5OisbQygUeLMEEntelFPMe_AQuHr2NQg0FKempfkjm9FN1NvEXhuvvFp6Lf6ZEU4VmwS
        - kind: bookmark
          row_index: 60
          token: A90yarGE78ELpblYmuhkUgOQhR-j4fvJX7eCuSZt6eUoKkgKnCQpzabk2IyDJwd3g3fMfFu9CrepeQdIzbHAaxF4bsbxhFXG1NPFmwZQHOf8XA5DEkUGasU_MPeA0_mo82g06y5TrGNCMUq9dknKsjlqosyAlR59V2HWszM7MXUtDY67RVvnaGMv7SJTrZw_0rf4F5FhosISjE0MftU5VGzGs6hbvKDrKhfRqHFLC3w5p33LAd3LsLquH-cVJZ_EnVoy9OWZ0Fmz4b2HBhLgePCmuW3nhygCSG0gvxSZ_APaQuhH
        - kind: next
          row_index: 125
          token: A90yFXu9dcXLvM9VHJn-QmqaUXQ3wKgNxa9RerAdQFTXeTpu0A6U15R6-gYPdobK-BpzNsP8o0yd7dmhfWXDMJKOsBa79QHxcI10ruvPVo3rI_Z46M_DxuomkPCpRks1HeqnAGcG2PdHnRlIryT0G7fmbHJtxtusXnyh5LdxiwbbGqHwj4mk-VATmj-mI_sVxy1nt-7eg1s1LsLlTtpdLuTa1ZTLS4a4FuwoiddvvzVuUG85yAxAFmmL269B1-lUKNg
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTVFDaZciadFSHI7lxOpKJwZrF-eBt7UL0fj5cJy5zRQo9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfpZTMHzwS34PQ2e9bPSjoZBzp4iDmQBNrJqI8yiqRz-SQX01JLoxe6MLTHe5Fr4rVDzbdu9947wCmh7sP8BwKaI7TtbXr8Gb_-9Yq64FfzjBBXJ5o44lgbkxobjQJLmG_1iXnJJyEGyj0Bt8RhEGuRBXo9Cp_PKq8RbNWokx1_i8BF6tRtZFyJ3px1o7DeYgCDrZVKePRJhihyoaKPOQcXsSwdhp-qSVlR2lmMeWrVsmLApuGK-KFMfnu9yTmrBz90K1Z6sznd8epq00cE7GSOdhRz3J1s9NiUsD9Qj3c5csAxjW3jdeqNG6qSpwz0tNQHN9NW_yuTbRn-9lw8fg0qnmuAb6GZxO7WTM3gOZZ3jhrV-1RgPgQzAZdbIam64P-e9j2aOm0X8VJP9R6funsF14gykMeL0GnDgMZMuOFlsq4DvLoII1VgixFQCjOTVZ8rZbjLoUHuPhRkJ_SqYy40bsbp8ZYZZMLJ0Cdrf4XMydY0YuQqk5lZLurZRBQZGdgFweSUn3hUQX7-SiT3-B76UJU9CQW4QKGC3m409h0Q8T-pDcNDCdTnyyDTk-1cebF4E1TzjHiB-ALAY3CM-jJIYnKNelK4T-7WMcOjHS9UKp99SvW4iA7RthB8LyYegCFNzTq2FeXC1_upnyupD8d--JjCi-Acp79mCkoOcXUL2XBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: A90yr4sOKZyFCblr7c2XtB8TePE1Q2jnxRi6RPhjPON_bhbJErQp-_Chs3BjMZBl0bGMzSLeICCVL39tqVLojZA_RcBALwlmkYe-LU9SvBCxynFnvZD21MK0KiksgFTPoJuv23rxOYTDcjT1-yqembN6Kk-_ajgtZ0bsOGJsYrScfNm-deVN422mwL3QhuznOorE9TQvuH2YpKrgv2UlujcSnkhwMPrvDbEX1loepFtgnMvzSxHBkzuVhTyMn5PLx_M8yKHWEw
        - kind: bookmark
          row_index: 162
          token: A90yoxVH6h8LLwFzHhQo-wxfs2sLmeGpxTrEGNmEUbNm022VwtG7eC-QouwwBLhUkf8SJL-Udj4m7F0k9vq6YwIs7qYPFME9ZK0O2s0UuZxCUMRlhi4xJw7xSlGd0pX_PdI-85HbORmw9uGp7Yj_N1cTGwTPIetBTUeEfcRXunpCeUmupZF9owojKgVKrgVN3F5XQwxmhuNJBG-u5NZ7GXEZxkGA7jQkxN-hQZCV6-BMO4yQMm9HazFu7yR-zHS7f3Spv9PIhcKZFtN2vDVMUwA3MO92LsdR8Gaboz4pHTQKLJjOqDy9z3B4VbtrYrekx-ubBgAbk2Ac6PJx01dcUXYNRARZjBFdQFBUOz534Wc33ZvNJCNgKkaQI_L0UNJ8SlGubPAsK-HwhNVQuQH6WcG0NVHiYZl9uoE1MH8fxE4X5OjkHNF6HEpyyXsnf3-aZGS7-YV0lFe6NyJVlHAfvTaN_Hq9QnwAU5DE9SVeGqDXf7b7HgWO6_LWq2MfyM4CATQG5wcuIGGAfiWhLFQwlTb8UYHxEayu1_1cFTcQLQzfk6csh4LsNmvWfW5RoqNBJecgoSXcp4YVSzqke5qi
        - kind: next
          row_index: 338
          token: A90ykoxkH3rMKl0tp8lxdeOtOWu_Y_GiEwnRZuBczTimlrQ3Wdy-r4sd2Y9iX4ZIGCnjexEE8Uh1sGgkNi8iKGGJmdZ-qytqKeO_orOrq7tj6frwStrpQpIG4E3lX8OchpNmCaytaPUWTQBh98hNhtOc4x58EEYbuo6BPnnZ09GnJLbTBWe1ammi_EMbMu0D-_MMx5CsS65fiOcpfZePTqVKY-IqlKCkEqWd41zt7nuYegDzOye3puTpdWcxWmcrpwP53nh9EZSw5z-kBWgYTYM1u8zd8wbGo3mvht2w4A7AX31bOvq7I8mG0eWUbJqAVBXlWbznVNHK5T9ukaCQx9QHtdWGUiiCtddqN8kk6psewSXjMXlqXFXPFBVyKklGyoSojXhP-XjDf20TfYt21XklDoYdA2y3GWf0xkrzTQcCWuwj
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: A90ydPPao9vPp1DLV-bCdvBpBxyEqePc8hIifT_RKCZHgiWIfaZU7o5Z8m4zEwH7wOFBxPDTqsM9En-FnGhj34u4mPZ1Wg5qlydpldjmFYghF8dBcDUHvd7CueBxp9L4moHPzFO0heCXfow0f-3N2IIL9WRze-kjirx2UXl4NuEROnMcPECQwaLGeWibbCq7cRcKPogWBJGkjxeJ9MfUsGS12dBad-2Qe1kDdxAlcy8yyRXwcw
        - kind: bookmark
          row_index: 162
          token: A90yTLmikZROiOedBXOPQN6dQSHvo7pHy4AMsNLkoNtAFvc03BdmN0S-BGHZe9AJdNOBM16KhjVY5gS1HDmS0fFJLI3sx6ODlyg7N3yGTUG9NkSWagD8mChBDfmhWzMiJih3Mp8o4LKDX0rPgGNHSlmp4xRf18DKsoYRqEZhrMU9uqspnfftSXiY11Qvn3uo8EX2Ia2vst0eAfqJhCZ4sxMmHcSD_fslFUx7CHHrmOD-dNaCj1fZCcDO_d5Cu2S8Xovsvbxxk7uAuUCGfmLccssJeldbRMRlhv4CS187o0Wc_6WcmkZKWByA34mJYWp2mZy2AXWgkbG76y-B3mRIyfs6o3I0zVNEONuCuuLXMtWlGgZQJl72MzkrgLM7WRSJ2Q70Jxj9JkBHYDQe3AY2JRs4QeIS36tLl6vo0MDiRhR6RS9vlPW6-oDJIpzVVvq8hXJxdmBtqbocn5yJbTuYcc5fOwQdFA
        - kind: next
          row_index: 338
          token: A90yIh5x4HQV1y95waOKVI9sNDdt7XLmRQgQtbkP1wpkTQ9aDydwng-09wNBFBqrnlCp26ZQfgjxFm5fvOpkKUozvH-gP39AhYGHdvMfJYLIJuTnqCIRl_N1eUSvM8JyRa7x3DpSGgY9BomZvKAmbREtJzFUUFeWAqSKX_Z64M3WjsgAYpOOTlgajrMOOkkGYjpUgUu6WpDGnD_WRQU06tN9pkAHPoFzbppAb6GXyu2ZWdbAqr8bc1EbDjWz1ZZphp1SJUc3FHY32eCmjhAFoXbh5b4KLABVBnnK3QeoG5tEk9jBO_stRQyXqM_SS717wl0TiKm-3Wk1GTFoIbZoiljPPARIkaBzSl4QA2N1
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: A90yMrA_IW6xsgd5Uf_MouciepDeXKPY1RjDgtPo1Uty3M3ucbiVtkAUGOJAIbyfSDuCr4imTWtcqZNq0ckA7AysHcTY4e4uNinT94KB8GgRodmzNwlwKzOYtEAXhhAITr6A-CPOu4ZNZGUoeOoatWy33-UBKGjc2uP4RX63bz47U1P-KFBTtSLoT8Ubz1OVLTO_i7aDZBc1UpUfNiNcdVC3avSAvv9obgoXdE0HYeI-ub6gbfzjAb_rG2s_8PVZXxqhLmV69S3NyISrvYhOe2qFh_Hg
        - kind: bookmark
          row_index: 162
          token: A90y6B31smYvj5_mBDW4B8MMAqn_dH45S-6PXyrrpKKVFeykz3h22ssZVkXhFcTiQEAJfnOLU7WqBYPusX8FLbP_nBPfCd1MG-oOJ46NXFoFhqrLO0W80Kq7VE0s53Wus4xkFLl8gwDtNiSutLVcfc-5qCh4JR8M7VbBjhLJLlEQmFpiV-EZAv5WBKFSY_q0oWm1h9w0soycGqaeVhDOyL6Ip8_81eTaRLaVVy419-Tt5ejkPQG5sAqUAN24gqAVHjZSHKTUx2eluKtTdhuGYhZyTkJWBXg6myErith-60euXqGTv_FJOB8Gelc4pghSMes10U7GUWK4lP-lv6TyxsojAlYBtT0jD-zGVa442tG3Ki6msuqRZH8H_81TeQrgo2fXaANMMifVZyv8-MBAxCg0mntTXsf-OuRiSaQP2yJIyOa3SBWubXmDLqd5Bz9r67nPClULtMVi9jB92g
        - kind: next
          row_index: 338
          token: A90yf4tP9dV9lyIy5Q-OuDyvmlLYsc6ZM74m-7TUfqOc-ryQdWpoOGWy_Fdhu3ZPJmfIg8K2ZB81wQcSpEQMQI30y47eSeJqNdAnYPdCBDpG-o5o8JvRKk-qO_MzThJDFKEA9QfuMRDsFgsA9oOU4GFGSwHITQipH5UeApedfIIpEtg-IiYOkRyV1Fi9v51OdC2fg_pcZIJPeZS1bbJ_RFOWTnxCEyD2gJTgqjVeqUffq0Ad7QIkGcyHcCetT2BREl7yzCg57wbgUTJ5HnAh0sAjGHPu-DccgK4dAPZF8thcleVkwFcJqnZx2dJUE6vi922gKY6BMo8F3Ob4w316Xn8zXopeXX1NzsF3B_INog
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: A90yTcPj-KbfN9HG6bODsPOVLbdj26v_3b88HOiA4HyZ577HMuHbOfsqrmtPDxzxMqAuFZ-LypQ7i9vu23Fv-IEqowjPRVEKrHRcUCTD08xhNevrkLeN085k4C9mNeWv4oOG7ORqrKs9ejIZwAiTtbkyLgjCcKIopvvqYKbEoDaW-q29u1WUZ_Ppo0fEb_M_vdG9Sib2B8sfhEoVot2x9Q
        - kind: bookmark
          row_index: 31
          token: A90yLs5y_JxnaYPA5BPUQKsd0NEUjIojoeX6lvqaWKH5LcyTSyxdGxxdXk4GSZ1sbK8JHd5ICK_iCrMvDA7dWh4j6EIKIscSEjENifJAkHRTA97wDUY7dxVxPpOZtiTPpPQI41EMJopBpncxoSAiebT8kI8PCPchiMA_g7iP408RIp0ndk6Hx_7UnOnxdOLhL2PQwIHuEPHb3680Jpv8KTljTi9m8BPmsUQpRbd62Lv5X7HK5P0OL735yMv8jrwrYZlg8uk8EVsYPT2xrVZutIpC_QqD84NANY0Z9Jik5qbelMt6e-17LkpGDmV8OOPsMKJySPobJFc0Dlnq5mU
        - kind: next
          row_index: 65
          token: A90y2S1sWWyuptLMlnwmIMLTClgvqioaMwOJEVuSuZwvflChHmxkp59-z41lwOOgsAgI-tFVXbzRZb5WqnY3VTcvDsz71R_triKWteOh1MNQ05AgK484H1EbQWIawQ8hwVGro01xkH6TXctTEhWBES32UA5O9HkkX8a3asQdG4x52AFYQHXBz2ltT8lGwuAkYVAUPgdyrz4Xl7DUl2htgJpTIw
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3zJxhGUG2X3XJzIJNHJi_8coYfr_L1Wf1bJaXF-kRNONtVCNnt-BQFVOJ2nRRjPEV4TABogFcBOV5jdo4qcEhDLL7GT9gqEQo4cwoZq9sCAcF2iICbeLD_OGnozbwe8pova-WnmlsEeL3_6V4B8NRT0dYLmEYT8_1vrGmDVVaoSn0RXQK0eUzNNREFKFMDGbSzbQ27n9YCmO44k8DrV3FaRkA2vne4Hl5gwwKB0HhHd_X2HQA0nJ85oXNA5BdLRqOmHZUMVMQbJNlSFwS_eaSXXeWeHhiQzb48OvIp1un39LVXdrWFPNZVUW5_4Hnpfy3uOsbkSgDZwdNjwUPfZu-g0JrCZsF-GTCgFpm_09yqV7ub01MClEyir--1onQWaeatRl3UHLOuH0GOZRhy2jfxVm09MkcFPDOZAU6aMdI449WGef6xFoBbpZ4bxVKw8aBVobrDJwMbrTz8wMc02PrdH_E9qum8Av3lFVJ5U0DtS3EDeKMT5CRRBDEZNfUBYSv5QyVcVMThatsNt8a8NIYxBSNx-ZRFtTBhlfNRQONCfybWTRXkPm6u5tJRWO_0OsFJBzokQEeCMzZ5DV1lMpfs-zfxZIP6gYelZLbLjv83xBJzxZuf9x27xZqvTa9Z6mpCp9VhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: A90yMsti6K29Dn7qh12oDyeHal5A2SSLNUbfiGnQ4Y0IOZZI0iXzWMbqZmQEQA1WwPGqxzOFKqCY-rcRHqJhSI4NBeNHKaFc77JVXskEYLAgUg6UjgUS4RGFBU_08c__aSWkbb-ZCuI7v31QQRNB4DkEmRJlfo5FYCw4wr3UWTXMXiN9UTR3DIo4_CiMXnElwlYvFZa3wYLYphLBIFthyF2ps7aOZ9axDKMF_CYAt8ucXmfp3eA1HMLdL8rQJYCJQn7myL7zppatQhoIp0REtTxuddVdoDPggLIkIsWpWPkX8VCG
        - kind: bookmark
          row_index: 131
          token: A90y0CZ58zyPYytON2zv3MBc39adu5JYj-fpThnOUTtgcq_oVykE1WlczHLBQkJuounm3cxqIDLG-IFFV5p5xbpH4QTQ8bRV5AbsBz0WVSY8PXKntXmhxRZqqFoVWMCRTYiY79NMIAZ_DHgfZCp2fVANPZNMLfx7AcTMxo_0jCIAzIYLZR2ZkyJsxDL1InRXGidktFxdZzf4FWsmPScxvmQ3_8XBwr0cNPE7R0KX_6HjkPcYt3gRKchDNISwZ7Rnoz6WDQGqNjN-ZSMuybGMSudyVnR5riAHgvcQjIin6rQBYaYSalxjHr8WamjcnGLu_MEntfsWEU6WJKl_gJg5lRIylxhDovY3BZyHA5EHz_Kjpt_jNguhT3sZglwmoE-uNMAtEbeQrgIYV42Q6-bItlERTLVbDahGg9aGiCCA7ucm9umVKKPaHyxN6xmSLmfpEKAWHa-kLc7gYqhtaG15xGg9QTnv10WTBQ98JC98bjTQNtdNOgr0EijDPoc00tswGc3PyNTVljVGnPy5GLEYBBeAbk_yVxKgb7lc5HUaReUYP3FdPrjCEEDtqARCzE1uY76GVMdgI5ntp6jLeL9_1-hxgaoeccfDfSyD5sUKlLPZYoOhaHNpUQeo1vzY-IX1j7RfCLnFhkiirEL9eosfGMo2geba-W9v7swFoZo
        - kind: next
          row_index: 274
          token: A90yZJT9SdOdpDokTY61qhj2tn8xFxtV81-6RfPdKBqUYrDsfM53e6fZQHcGFeatn6HQ1f1VUD_8PdGoqRg1hYpsDiMA_T6CzyUnhdxjFevkArdOf62iuAiDLYPLvtXNpLzo1ENJpe3PnbaPKIAQsYIV2RnNy5-1guI36_uGvLhXRId_9QPd_cXqy1jFrz-y67HskTITWwTmhemgAgT5_EM_SMXkZEnhkGWPGbcYn4q1gY-8KCbwGlX-FdiH7iE_pW1BCIYaXxN_wGHzGgnORYATS6ig-fgq19BT_O4rFXh740WhQhrbZyPPKG-2IGaLR1_rT1oDELNBCpZHAuugG6dOcqMfnp_TcuflyBGjSScLOnDLd4nRhhWO1TsPchQCDy-zpjqBXqveNeIv7Llkc4IguAZja6S4MQOWF2JZUZmk00RDytULvvtffYjCCl1WtJWkpVEA9jtaG1dKoPbH_xvWaWDkOgbIZSEUfkChbhXLh2cjA7-kJIHnHi9go78SFpuRf2IzLwRM7GOauUyifsBlXZZN6kVxEve9q8egpewiE_ChhZwQobkSHzewtzfIOghggqLvS4yyMFMoyxoDaO6s9UuAUYegLUYCrB3vzCuacH8
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: A90yrizNBS47RKcBG3pkEscbi_d3LS36_xcaiaD4CZTvmfAF3QcfiMIMMkWdHMyHe5UFbnF7L-T1SV_qeZf7hvyr-_RjViSdBR7sgBvbzx6AA38WkivbqfiKta6Xzz4Nr8EjS_J97bbl3XOepZr4snRlukT4oxsi6eEFrve5zO7iNzubxPvkFXqJNxz7i55mVfUE257tdrMLCuIBpKc5ATZ-fIpVF-47cbFUXPnZC3w90iW7LD4J9SPaS_hIcdyX
        - kind: bookmark
          row_index: 131
          token: A90yXC6LU_larRTFZpMuUKMcjrHU0bjnIxUz3cqHfkCN8CN_fgoyaS5laP1uO-diuGDna9Hjn1Et0fExdIICJCxfxavHUNW3xqTjHYZui-zOXsA56Eo-PX05EdhDI6ymgnHf0Il8nd5XKl7FHTCIsHBER4anpfncMjO3YKzLtCqTlhD0RFp6Dfjd84daTbX63faEW7c4vrGUI-tfxExar8yj2xBLk5xzbaPSxTtO5RqmiNLOrtWZbgaDzwKj-ggtkqqBzrfCdQiwvlrzwFaWNjWwSIU3jsK8RQeb1lKXx2n29JQaZMkqnXraU2hjyBlsIn-upsvT8qn33lREnyrVsqKPUPt-6JkBinTX5Xb2XPEAJ3Zat3sBXA8TFv6Qd3_uX8WRd-3h9GDvsb5GnwEbmOyPA-RtjCijn6tA0mydwwMKvAW81qBzY-Gp0sIZchLs7ebOc5FsUPRssuPVMXeSGj-6A1Gm4UKrlQHRbMno5phCOSCW-qYLYMdU-QXQz0C8rMKh3OjjKlf5EKruq_U82G1aw49T9CV79GAbrRaHu933397jqI1Y0JQ
        - kind: next
          row_index: 274
          token: A90ySlIO8plYkC2ggLZE1pG393kzG6iBUG0-gbcXuqkBOusAPqJ2YQSgfy14pDhQpqyAG_E06BS2_jJSeNUuKVscx3Rq7hRVa1SOQTB_ZNMdi5uJZfjk-BtehB0g6RSx7TLsLAuCNJQOh0PaquTNYxDg4CO3qSH9BGl5qLReSRtjYdFrzSKKMklV9bcYe_Y_kJkphbLT-eTIvEbr6fvsUiwTQrkO5gnQjhP71LIuT4FJdb68pRWkY7BTz8FM_qQh62k3OV1fbcv-XWE8fH8qGPvkW2dXf7t1I2y2j31Cqexl96enJnZ9RdW13N3egS2m1Jzqe4yZReNxuTLByji_t0_9mUJ1IvRIgs3j561lbk56Qm3oNFaI723OxTBcUkH-eQ
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: A90yiAgbvmTtJM6ymfrdG-pt4UbfZYfIWopwjeOYFM-kwJYVgysTmO5OAhXjwpCeOGpoD5fqNAOBWv5xv7SOUbB-u68cJYvNAKMOa0yLQJxYJOKipEP_6YW601m2XKLPuhXhrDeBiMh2TXzluDwhxeWycxNBg5QeGUx6Hrz1lRz7EU5y-1Bpbyn6wCWN-J924FhWncIh7pUF4dR0s6SCglpM6RcPNa72hIPNiVIuEJZL0CGIVJxMyzsFOi1ANsPHDN5RzMeAF6mk3Ayqu9aJw9GSF6dUui47p5pTpH2-A4U71jU
        - kind: bookmark
          row_index: 131
          token: A90y-tkz7fSUaL5uTsuQWUAN5qonScT9-zuZYFwT2zm5yAd30S5Xoev3D9j8ogUCblGEzwt5260cxb3Ap7RglSVvm6evG5SX0-aFQJjKv_HkNpPk2UGsRZg_NHS5pWDFc8sAh-sXWfkqT9Z_qzTm-2lj_FSsrITE98J6YTGRWysbQHPPaNW89XbM3IINr4gmNWlEZBg5kWsmGxrQ-v2gxJqDftCtGmEVRfexDQcUOrG3XH1prYClTGosJzaytHtugKSltPLjYD7RncYSMy4xIP6mr5tf6082fO5y8eTvzAaIgrE0PWQWeTRlLIkYBKWDpql-r2SZqTFxXuW_wluIYiXSNwJ4NCZ8hYCdUXx2AoPdoai0c6ERL7b_qPc-vtexI9Fw9PPzvmPKiowOKgctHXwMPeZRoYcv82mMJFMHgku-1Gz7QjHIWyEiM2gNgz1I3aA8Y7B3FRsSHqXznZswWjb6FeR8I6wDtrvebCpq88pZaFuzEZJc8BfIwVz6gi3QkgEJiqhUWpQ
        - kind: next
          row_index: 274
          token: A90y4HKPVfq_2opJ8UAIEk5ESAm11_T8xmMt6DDn5Qs5Z9yb_-fbxXvziwSu-XfI-F_Tgl4NfhuSfwq_ynpBiaj7rGh3bZfDKe9vfPmvO3QaC0dBk4ERj8pcYDZVqJE-ssIDMM18ugrOURrutfIA4XBcx1RiA3GkVKeKNDW5WIlahIwaQ0iQOAGv9DtZ5LlmYuevihpyiV4MQ_URqQR_kyfVvVxjW_n2Eaj7fgaJRBMKd33OKQnRzC23mp4G92QjtUZ32TAcSZeAL-Ov-nOcLFeWs5gbdNo2ap1tMc2ldV6F8JvlaERPllMBbdk_2fLnAhBxEaWdMf1hdZICunTITKCnteagdpI-K_Ypd-krYz34534K7Hzfa_pg29-Xsmoo
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 4
          token: A90yIEz1fVE1Ixh5Krsi4Ldz9WhGh88JzCVEkgRjVIpf5B9T7UrSQtYyxlvfU36Tz16l3f-F6VbGukJND4rOPTOjvZ-9nFreffA2c5eWVNOUXVgg09UR8TCjz7By7O8yfdkijBGIl3gQhjzQEoJj5AObNCqAYOmVFcU33KQgWcy9LbMaUtdqS_ZkKBcm6A
        - kind: bookmark
          row_index: 2
          token: A90yt1H1aFhaJALicDgdNO4I_uh0i2GEZ-P5iNHVm6vF-yKMryN7LadxhUE2fBLuj3YKVKiXfZCk7XSR0HlA3RrWJYDStGRYEvW6tUOluzRv0iXqiQ134PsmBg-OhENMERM6Sqt-jX5LzP4v_D5o3eO6umU97_AW9EGaPdY8ek7ory_NGBdDEBaQFJAukgy9JT6hYAzO_Ro4OribYNpVtyyaFtBd-wn6MhhXzvlM2mIRn9CRnGRv7HTBVau5rv9nA9KnETrNC1lm5N6ShaBmEv89f1WrOSCzJioqzCs4m8W2uoQ4MMb5bI_U7pyMVDnzwhHKybw-gPHjNrMrlpmJDI_pjIjwLizWVQ
        - kind: next
          row_index: 4
          token: A90yIEz1fVE1Ixh5Krsi4Ldz9WhGh88JzCVEkgRjVIpf5B9T7UrSQtYyxlvfU36Tz16l3f-F6VbGukJND4rOPTOjvZ-9nFreffA2c5eWVNOUXVgg09UR8TCjz7By7O8yfdkijBGIl3gQhjzQEoJj5AObNCqAYOmVFcU33KQgWcy9LbMaUtdqS_ZkKBcm6A
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: HV_EqNFDCyggWd-nZxEmk5Yl5NBJop4R
      tokens:
        - kind: next
          row_index: 4
          token: A90yh0lKzJit1hCHu3Akwcy_X1na0CHgobzAMjIXmUAYrx-wPOa0jt5Y5NNBH7yskKbFPxxJxvgbNXBfWe4MrR0skrkGbYqsbD843LKcSa5DGgrRPLtTJ71acdrPVx6y-EludtYaaCZ9vKxnjTKkN4NqAr9ONRz0CIb-RE9W3DaVoszRx9e0lFh93RDpVB9gRnGLrviRHcN-zO1uAeDl2IuYjWQbFCdPT_PUme0BXN_XZSo5tgGBYUFHv5UGM7fQTDhHjfsGhvDzbgsF1DqEfjJa5T7wJdGGMmaZo70n52_G_pY79MqTTYz3LdT2vJFAvHLbZZe-_y_32Xp-YWKvtN1ukotjX_as0pqh0ZOHsTidXXs
        - kind: bookmark
          row_index: 6
          token: A90yCtrVyBGiaa9Q35m6-Y7qluRI1aTdgvkpDO-GD3ndbf2b6DKflK0b3A28HzdvmPXOqbggZjBspptnC3kNRtCWVUZAP416s74yrfua_eEXwYU0I3bLbgV_MMDTjmt7XIriw5wc-zM68Gci-_99MGt6TrC49soDLC56cP0DubFwpapgLdnoV_dr2ZRIf9g2gdYTATLw1mbg_2tCHCBeQg63VXXkqSX7pt3Detf-SyifpTwO3-0DldguxypodQP2EfbeuEDi-CPtucEWORx3A4AHFGI1_zS5c8QYG431ldbwdc4vKpYOTsg8c3s7dekCXNV-szK5hAO328gpR1LgBBMVcM_fo1KLlcmqWfI9WySYlT4dGeeIOupjG8romK5v2zloJhzABrj2nVcv82Iq8aaJRXk2n2QTvM6cGDVQxW7Caj2EOxk6OUM1_eeEqzUTftFYcE-SZw6CWftkdTNbPj-TyTuok7YVXUKHDlGCYdONaE1s3Y4wxJWCcJSscpgnM9MYKIt20gZBMqU59O-fv-q_ZQ3d593OC20k38Ah9Cq29wOp4--808vwJrudJhPw3hA45ZfPYHB0z8oU7ra-W5KhSc9nk8GV_Xz-5I_Byum3iE0z7CGeKTUf
        - kind: next
          row_index: 13
          token: A90yE2EvlqL0TTnMhfjdt7Fhtx1Xu_V3QhqmNqZ4u2_7xEZNxYSludUdiAkQuK8lZrHuzIuIkgZOnIS203KiEas3OqUmYxDWVfaRXJnrxa-w1adRTlJ3Z3I1Dqtrg_mNbFLmlk86gLQyuEF8CEiOThNPXuImDfMXNosW5CGl0OE3MpGQ_7bPo_tjCYj0dbTbYUu3srxuBa-1wA8OVZE0lT2zKCkkd6CAHTC4thRRtHaj3VrW1BHGPSXChNOV70sRFFSLUwa1KalKCj--xx309tkQxQBUSpN0mPT8AWHu65JqlWCv2XHS12dQP1lmqV3Z9EFx4cplw4jH5Ier8p4h0KB1ZVkIOzcjqOKGvDNdw8GHvohU8BY4
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: A90yomCBCrw3Gp5hsWS2hhBNZgrdberjfdE1Y2JcuSZLsLHPkicQz58_728aQSIZE8bowWZqdgPLvc94UslRo8qUTeSYLvLcU-zxAXTO3E3iM2Se26ddkOPhqJl6c3YySE-I0Mj19HzG6ZmnXe0N3URe8qUGE8EAeN6AhqMTksBhzjMvXsCF1b82h_EiUmrEqbLrWvtXqqq9xXXTE2U9aVqbaUyT3YSmflVcVG6sCpLy7sdoEXIXQCR5WXszpEfv8UwXf7-sN5xna0XvXpWx9VBlaRXjT7XXBcOjg9Ay2dy268aFp-Nt3C4HfVj5wSwjxdm0IZAXQz4VaG4n1hiDPw2OimaqpjVaIEhQnUp8Yt15_Ll1MBhCyZdIm-8e
        - kind: bookmark
          row_index: 6
          token: A90ytyJubHOIdvNYvB5BrRy-jGfyEfvKiY8Yl8rXqXPXw_j27bwwMrn9IbgSo8e5r7JV_yv-jucAuk5YZTwnRUDO2NeOY4hV5mmdBm8yJFd8ktEcUdFF3Gd3q_a-pku6HsvkoKxaH5M8zpq_IZovslN0nPAx1WM3bCmWFq1KQKWixSOaHgDMrpI5oWvx1dkz-Z_seGN1xbyoQ2h9LmO0R5kMZQauYwGy90gbWa-TKEs3zm9ML01gZGcx9I8SzVb0i4rkWN5cnWmHnlI-u3uzM05_l9n00Z3v9CCHTCbGPVsNEHH_iwAtcVWOpkptF6fK0TkQ3pjiXmRRArreBSQrKOOCOL4dfizN-h1GBzWkg3GUlSalC1ePQDlFpzjNe2-sO_GstFfZTyPEo2ea4RyHgE48d0irbyuogntSA7JM1gRc7ARFl0SRDKD_Tc2qjatfCbOHlsIRZh-3RV7X7M2BxCeZPxMbZOKjzb16EZqO1B1zdOBh1Wh9wHXC-iJkgbxijdZMN53vHW4Sh5I6YPoiSmY4ZwYwNKCAfHtDejd9d1cWIfhfmM603kjPxaMBDUvrhH1koZ1DzLaZdmzbSKu8Ei6Off3IWfqcWjnGqjfL-Q
        - kind: next
          row_index: 13
          token: A90y95aaZbeKve13SFvwjxfOJyLbT6w0B3W_Lf_uRv3qdqNd-iG9cqvudqqXFsD8yvRxp9WKkgGSCOiC8wlhh8KTsSWrRcPg9P-TlU5xf8kOZC5sCLWxWOyv5oCzu_fGqFTobHSgauM4Bu6j17v3OVadlaH5Kd9u07OvV8vH1wV_t5i3DUTFdbPBDXDlqHaJAncsOHhs41QVRqLiqTBSs8DARnnNCeUIeZ2O7_eAUaDtzEyoRA7idJUhHqN7OAOoDOsdYp8dA9azG0PDwlpnaUaSbGKWHyWee2siBcHFTt8Skf1VWNitb6aABu2GBcUgOMcfgRx7dCZeaypcFrSsMTommkBWlVJaXib3CwsAfw98fqUZOUOO
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: A90yn4nLxBo7V9ZgNW7JwYPxa2b1Fx0C_M5ZLhjIKks9oJWHKfObUtSxQdAFHHGsDfoePzstCIBJRQwWH_RR3La9NyuOY2g9bf022WieruXUBIcsN5QXXeXzmOJqLX00r8wbW3_T77uripfE8wptrZrzkAAmT5W8OtHOCvjld6F8PmjWR3hW1wdafFrbaM0faB6DOelC7qtnigQE2So6Ov45asZ_HA1Hz7M-bzNXm9fh0TungrF7C-KT8rhtyF_AFw-StR0nGQiiJtVldbVGUnJZwHW3F2UWaJEkFu18e4QEvwSco1EMckORt-c_l7mRrHXqNIlfymTjWK0-K7wy3i2XyUr-ZGu6yLa6gTZlmbtAXaQbnrSH230
        - kind: bookmark
          row_index: 6
          token: A90yAmIe8_cQbOjuOs0gHS13BOaTLqUB9mI03g23QANLgKwwRET7eUrTeYYk0tFF7WIjYYIPVKs0sld6BK-Ba1oXesyF-kroI-YtEYVqD33yV8JtKb9N1D7xf6s4QtkNvN6F3ZPKdly273Wymz4BIcGy_k5EX3WP6KN-sx2H4I3jLpozFL11TIpzyJLWrNI0FY4ufTab-M2hMs13ZrwSPCYzIEu_NkB2UJ_u6ljJYn5kn8Qx-jrtNlmi2at3tYs9iDzICsG4S70vxcYZWpsj0AN7aHH_pgY_oP_TaLhDTYJQf_U8nXKOh_mpllMf59kFk5Aw2xA0j2T6uSSY-FCb8-9PTYN95Sn5tfpfxCVq-55CJkBfTHU99A68riaQmfk1BghZ7FtBIHZhc_X4ccBz1LLHbJI4Fz8DKPrg4vcZQCgcmeU7aPAPesKzxQGnFidcuzNkOeQCXEyC3hfxTch_SsBqcVO6AFKRZTv_bBMjAUpB0fiUYGmGLGNlfZTWmvFIRqMaORuMwRhzg7zw6ziBGmb-XaOKb1RhmeEjusJFS5-3mlHdVlQx-5ofgg15Xtkot_Kf6Yr9hV-NefA-jXdSOj4AQ_oBbourmYH1
        - kind: next
          row_index: 13
          token: A90yiG057r77rGH5lVmuQGJ57DzA7bXnPN3B6kwtoQpiNaZvy_wjQn6DRgPLheKCoyejDc-d0zRHUH-tL2802lQf6O5WpbIs-thGJ1-KVrWjDhewYc_B8X18vtB4ug6BkfX29qipqHUHpDoJnEvIaxuctbNXhXwlI4IJcXTgL3kvX1mNaHjP0gLV3J7OvuaATvI7WpDyNN04p1sjm7y_V_C3RjEwqd5WGw6sDTGTtvn8F4pE2leZFXr3iR28CfZ4bxBYFGHyTcLRFYrvSGjxQdLxXGshYyJDyujQdkT436Zs0qGgVluUSe566oVjqaxFXLDbS9ooabwYrAN58Yam9yk_Wb61pTSo8478eosbaZt8lng7eI01xSvZ
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: A90ybRyIJqS5_aY7dTmA1YagMDfc_eOy7WmaT1zO30f1EkS6ggPEpKtQqYyWrG4M6x1TrK0HyaQ9d3nrYi9S-XmADAZbuFfW-LNFTGPjMBuINtU_yo8xIyW6c8HK7B-46WItHLsERQe-4QPg7KjRFa1kjyTx8hxs57dUkfaef-A3BygS
        - kind: bookmark
          row_index: 68
          token: A90yT-nGpSKapkGMHj-nQylF7JM4NOpN8wEsluUvIa-AoGU-b8QKN3bdJWKDK5qD7SvxwsPFGjhSEbT9hybsJkidrrvLGwswDQ8TSouf8AjHgCKmPBO2zxMrpHUQ2uvI2_QMFd-rwm-TZsjxx6SZ3-cRDak0-FY7e46MjwSe0qhP9Ou3_toJmwg7cRoJ5_U4FReYi83gJIV0-pMi2NWPycLfqg_JaWCd7og65oi6fv06P8b_JaA_rWzjLXF00f_f2olVx0eHB28UKSioc1ievtrEMBE8GA
        - kind: next
          row_index: 143
          token: A90yFtL4SvNwSltXEiodP_uPCidRS-FRMqRhacMcEa8DSSvT6iSrYprzC6nvDc1PkM2gDFKEu_lGswtpWcQ0nmD1TqpQoE6QWO5RWvg7z8ymaHAgowgF7yICJNMVlPCFMl-6jdbQcrFTRq4QlogZ-kzE9lP7ULJGVVWPdW4p0sKyCOva50TnZOQw3UoNyoOI9bfeV7ugMFyH9Q
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3ua0RawX5HoWJp5Ym-44zlSeu_pfk3NWTYVhasjipmNjH1JU674aWa1npbqL982xtHsR_QxR4gBOmYR4fipdyCp76J2JlxwrF5zxw8EkA2zeAIM1qd82sY8tEIIVo3wfhhuhhbFGBnpsjhnsrNRh5xB3Rn0ar09wDAv7zkN3dCqPOmmeO7Oa1LA4AOyHpgS8TcbUZdCYy5Vr8oTywu72ZKPgjZPxLHZFRrcSx72dImT51B40PJ4uBR8BviMC-vAbR70-QZ79EUUWe6XCYdqNCw9LHjjAkQ9zPWPEx--jIkpwyNDWhg1g4gYNc8U6iXosh06J98wsnI9wKtniZRmxHYyHyhOBUIbT53k_VkPjRsTupmybxSG6NwFU3KayJjtn4RSjfQkEi_EoyAi8Ma8ttN_B0j4ZX8T6zhlbce5pPwyoMVQCeBppC94u3LRNYgHU_KiIcK1sRB2PxdDXwYgFLqOSegM9RwCCsYHQPTK3rz0D0geUHY7iT7VZSLwHE12-Mxzm9czWdgKzNLDyyfsR4ANq1VaLf28w2Cmpiej9T3q-_crjHBRTQwRl2y-Ze4L_oM9-aTUMT_eXsgsS9aeTUHvMIZnmwGbYmddN8mndXDZlcQ0QpihVfPOVrWiYTisDPKlg8nOCINNL6V4mkluvjzyAosA3xzZCgxa70ybn9BCCE2Z2BNC0z9S3kAuV46teCSPrygMRsKj86cu_gT-XTAWHSH3L5QC4IMyArwF-wVc0GdTrnFnAb780Cv0ybuE3V0K3oI4Dxr-4w2Gykl4XxIX5dWQ0yf0p1nbo_jujGNHQWJJpuWXomH1nlfBXgAqN3XA85iYzpd_V695ZJ8cGjI1n4bT671q9mjq8Y5rGmDl1kgNAXxJ2vgles2DC3QeZPIyYwFl2NlY1REzLoU5kQUjT04OYzrsFaSSr4sV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: A90y04LE5BeVHfwz2ab1lRNR1tW7qrQOsp9iA-9JL6TnW82gfPbesVsA8IjuxLmHftHqKz9wm_gAA5Due5NcFV2chfz5ezWnN2PxUco78SG6oUiZSWdyaGg7PE-f9aw5O4cEfedxBoW0YF6mEknyacTPXJzKfcGDcOrMFIUiAydwoh4zrB_q4X4cDn6DNIxsf_1V4_oUk5DdQ99dtggdrP-EnYSMtz0L2nyOKE4dnCz89f5HYGEPNOTvCxfDrZfjXEJJofDP_1hITKEht0T60tUC4n58f3YHbMZNilOlhQ
        - kind: bookmark
          row_index: 195
          token: A90ysYePlQUDP_Y4XkQKxAWJwQG-qQJl0QLJ7alLTEhFBVvbISF81vLhVtbxFDupudzamirFiu8Uex2Pl_SoUK-FfbJ5lHgGMonLhW_OksWkozEnvPS5pgTQUG53z_7urs2RgWecPNIXmATYO0CBVdElBchB4VPdWxumZnc0L9_vaag6AnfKYI6fxU_s-Fl-hyGSuDk9mpq0tpsDPu8U-Qxxt9pqlGeGkhx5UsJQg7wmO-z1RU6oeN3L_DmwXtphaTzSehbDOQ9o7hDgbKSEgx94rb3IkgR1BsH1O2T6lmNIxouzXklS2oZssmKY5nMfQ2W6bS5p82-otFNS7ShW8TugRs_L7wBaVLvBXXlnil4kAd0UamymyCHFfeh-ZaNM7j-baraTPbCMnqc7JubCfwXw5KZuGBAZsRB86o0XpibAtQZCwkz_lG9zzjPW9b9hLMERXxTXL4hlj30YIWJQMGMyOd_UmJXdNa26JI9A_JratG_LWjUvUIETZMIuR0d-m_fY9gewPl1jQfwKHf7Ke3TLPfxQP-pYja4FKAZPYA53NY2z4cwOx6fMacoBzWzD7JzAWv96BHw8QSmo-3TXbJU
        - kind: next
          row_index: 407
          token: A90ySjN4Axn5JeiFEH8JkTiG3SZz1bLQ5afaNL98L7L5c_Co7HLWxPITv1Uaj8YEoEI2A8CW5Gc2kYKxR3mgkO125P3YRbeSuK6fS5yDWuhk386ISFUdYFMLIOdlt53rs3rl-Ai2W3DVrRvtPQeCbXSjcwIK4lqKzfOhRGcK6tjOGLhviy6jOtXfghf5R1hl0Zxzsh7avxccD4_3_btMFJ4a-8NxHcUHgLNTq73zXlCz2XlLUBldZED0QUxsVcNcOHFNR1e4_QQYcbAr9oWdcx2yclYcEVyzCszEzASe_pIPmC9hVFAM4iJKJgSaWOFqiYH01LIrWGmCKg4XQI0locFszUwFbUQVZ56oAvCix_W6JYi1wYr5ITnGVsLHXayAvYk6uwOdX_Ha94Bt4AeBzgM-b_-dCtB_rADZpENjP0QD_haEYKEPuccRPr892soZzDoPRH5B5hX006H7iBjOFgA
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: A90yveAYLPo4cCTBlySSGtAf3nOsRV9y4_9DAkxlhm7JOp36w1Nf9q92nz3r48AnOpDXUlkfMGNqRunHi4T0UbalWFrRj2pekBwRCP8gIQF0tfUKaizh-VswILio_RwR3MpGCkEdIakl8T8r-vwspauczazTdPOeHSvv6mo7hCI19BbPorPuHiinmzuWbY-lLUFnNWesgFIGA8eSenrgLmbFxgZk9800pIEfybhZz1bzAACplG9w_ftDxhjP3ZXjcc7RXDp-KC-jSc6E5pCaGBF4OQDDZoWyU7DDzKgaK3kOzIc
        - kind: bookmark
          row_index: 195
          token: A90yQwxUyX4poKoFegpBo2ZLVfDRiUuy3bX2srx0AE3ZiVJ1soM9gCBHQDGPBnRgOOyoC6oPKTepxiwGYVx9obuHovXQ1WYbwPRLBTvqBEZ9bk8lPdLN-06v0NwiNu-i3y7YEi6KA8vLKuKgoCXQsp2MkWJLinywCgO7sO0S8ir6ko97q3AAv1VuMOKy3cz3qj8b3mhjbp0Fj2qdVaj5G1hSRTRAAgsMPnFnSKq2UzPSOw3gfYPJ779rP6Bakdd4fLu5lFro3NmVpu1wS8sp7bN2pRmVgrrj9CHkUYOn9iSIL6AG09cg9-kJnLuWsp48kQY0qrMo_foqWn-xlWffe4ky77_QCNcASSIzuzOlAkE6Ih0I996XjH6jw-iMU-sDtMsuGW8D2UEZvBq9uDI05UyJkKwBzkKq3WH7iW29RtCWXDw6Hqk3znXgc01OopLBooyBr9t-xw3estRhFMS0eO9lvWR7Ahxp6aGfkjb0PMFdL339b1gWvTlg4OUzygi5HKXe1DtpT4d0PDtQKkSoRFv_AKx4rKeVMKvb00O_FtmcJWxlu72VOO6ftTM--aXCuiweZt8JNtkYDh4gX0HNuHFK
        - kind: next
          row_index: 407
          token: A90yatVR4FmX_TEZ2al7O9oZQbbaRA23VdzcB20viJyKRq5rrQ6AV1EsJMFAj7q5n0kYONTZiGNfAHra6lDCOGTCIIkZXwsoyLkuE30YCkV3CiBFKzf14MQlM-6ArgejU6szj-OHTn3qr2vdB5a_oVEwt2ITrxOEZYJ1rDKugHIYogklyVwoO3dHFqcZ6JYzN3wr127Ui94Nv7a4Kpgwr68MOmEMeUgUOboPNezmynBaGW3OGM9FJaBoaowIH_qvF74ItLxWNvE3QNzolxJuniG_5oYtUToMuMmktYR2mk0a830bRE9CjWF0zJvBmUP3ku3-WDtn7TGbVwkUml50aaKI75TTOOT6EG023LH-rQFZSHyGiLZgG6S1RTxNpzO_4mP-6zOMN-W_
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: A90yCWGqlThOAOrStfl168w1tMYKVXgl4G9vy_vfW5qyvueBoUgHkpdnNpXFkGbqAiEHsThwlbWI-FGnJT1PY5fYlAGlqJvLDZvl1uMcjl3vDLn1b9ZebdxkvJAZ3vTDi8s3o9DXbwqBSq1ClZEIKsoJ32IL_RZd33ob1n2_5DhvOp86FEYyOgDDVXLQad9MFl-VzepTL6TiBFIVRJNDI6o_LkM6wQkbUV9o6czvQOZimxAB48lcN6vPZ4CvYQ
        - kind: bookmark
          row_index: 195
          token: A90yDhZNh_9N2zCll5egjYB5Sl6XXku_F6ECpjVzPYV-0hNG25hsctkyj2kUYjgDK4v7CelbQzuMgGnh9vl6Tdn8FOpGtpb3NGE6S_965rmStElp389VU0P8-Rjt5sRRYTthr8Fn-fEe8z9e37RW9z6hF9Jg9-A8qApyOogc1crxcIeMYrq0Jia6cTWAT9hyFBgs7JWCbG44widrUb9J5YuX5zYdeBeT3likhMToJvgID3U1jhtvIotmw8UE4BBNiB2ptlz9NcXGwKKOG4hgaWzUsj__TBlqe6k3eV-2En_IUkCweELmrH5bMnn5Fn-o9AqTxHW_BiyX57Dw8-We-wTmwuLQ0J2wV9iaBpeUKrmaaa-BelUd_2HKSuW4QeVxaa0Ck9xZ5Ak017S82fNlafbghYG8ner5O_nmnzcIPMJtOCkm-cD__7-Az32JCHqdyD6nzy9VznKjHoiOG-pW-BlXnwjR6GsY2boLZwyJbR4FnfCjSlGKV7WAiT85bR1PkedPbffyCrWJVjxTtI8AjN9gC6IUC2ouPg0AH9KvKlfxk_PkI9z0tG3XpBs
        - kind: next
          row_index: 407
          token: A90yD6LFS_eUUP-v9oYwiwQuxiBP38p3ROqhex7MWsXpPUbd6eaxt1i20dmGSLobJGA8uXVwpop77zTFlXWlwqymAoM4EfRDYWxIEK_bhK6Xhpf6zvmrqLQKgcIkQcZ8VaMtd4RJ_kY1x8HWZ4dcn9F_GjmzzxJCZegbCiqcb4aJoBGusZ00cCw0GQoajVPxq7wTSErqJjmFDxYNcSjoQwxQCDGd48Vaw6L2zdERtFgiMfcXbIZWx5FLTxJamXCgyDaJi4f_k8F7zMSJaCR2f3waqSKgjjnCoPadTmxPk4hfd4znHMjTqABfW_NcsYw33E4hWApMyWL-LKEce8l591g3-kxkeRduwxnZ-8wgx1bzSXSRBXDovdnbxWq7PpLtPNallC20
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: A90yYSJuPVchWg0qbMPLcGYP4DTGGCtxhGZ5jLeEW6nrfkwrsiTdShpjRv9G8BP9p0PSY8WY8oqZhoSs4BEQ_hk5GDisKgJJVv-MPXRpSnt65fKUk3T-4EAZC2obEZBUN1g3uCzDtfDD3b8NfRHndAvX1a_Pu3dUGQXuewzLl5Z_rM_PR822AhZE60yCv1uLTY0yTOlV_tnWKmY3USa9VA
        - kind: bookmark
          row_index: 49
          token: A90y05mTwW72ZPxrj5ZGyvD2oI6heUSPwHyBrYNuCXBPYQkI37s7x9bLqeyLwbryihcR2_Gkb0hAwxascyMSf8J4GVCXMM0NdM6pT-Lwr8VfNz4EK1txSKs18UIuMqu4lAtBBYOrhx_4F2ReBNZWwV1W-VjbdQFRPe-enYomH_8IH_UNBuMInoQ3S4mSxRtRJZwKS8K9dRQa5lYg_uElJQQb-MF7erznSnrqI_K_7KEXFvnKQkIHh-1WEKPFnbX3otnCq3HKXZoRbyakZ6z4ZdNFPHmFvwiJPZOVusEhGxcu7XIDude-FgmRNGmnIPKpkW-Y86HL
        - kind: next
          row_index: 103
          token: A90yjhA2E-ClLMdm6zi7fs7aj_SS4qyOYNb_5lpfHZ6WffR53Ae8rf5mFlaa-nAXJDpyShKyQ2gaypdQm3_T3nJDRalNPTasAr3K6s0ALJMgcSH3X4lmU3RcCNk4zFPUksm5svyO45NaqEnYLxysE4CMwQy2pkNTSx9gdnsVrEnCCPRx6BfviWiNFE2GMXoPO9dVyKxK7naXw9QIuw
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIwEwU9lNkg0WYvN71AXTOhB3NWTHWsLi3t6E9Y2HF8E7IhKSFt8TDgmtRd0BPoyVhLql9ELVoR8AReCOripJ2q3eteB5ptVH9vLQEdDSxTjENSytkiMOikG0Q44zjC3A_Q5_fv6Sm3Yj3UB7ad_FJ7Ylmhg-t5O33lbILSXSi-Bj8LlD6udkAYNMf5ha8ctuePd9nZr-QCtVJmWMPXPvKTeEsOPGzi7oM9Ly2s3VAx-Of1CGsZiA9Ne1P7XCsAmejg-ME77RXfGgLnNEDBU6KEdigz13WeN4lW3F1JFZ0xRdAcTuACFtOuB-vq1i5XPjcPY_oI_MEYSE84jQ8IZ5r3dJqzKNEj8JMtXhgwXhZMS4ssIAiY3vouGQp0f3xzJ3NyK39yq8K_g4mmAhByFhhqY9cUEYa6emv15oTiH0m9FHgiokq5XwBLvOhyK75QQLGo2B1cjZoiWIVl23Vd2rTGcYdbi7Th5YMw2k69bm9vQQLJfr3S2EnNG7HtILzVdeqnb3NzZ3iQoknnwz2vP5fbFDSop2DCd1JUqBLznZNHvdQZ6hZfrkIJmD9CIsYXNOKrNyMgpj6VFvU5Eq_TxhGhVcTCPy_glWqt9amJAkXMgfN94G8F0EY1QTwdPER3hhpvxhI9HCqJUyMGHCbLn1OoEq3a8yrgGI3VOvexE0_v6IifFGCiezMEz6oGsZUjXBWxZ5SNU
      tokens:
        - kind: next
          row_index: 4
          token: A90yO1GCYTx-wcoRs6IY11XpcFVTaNiCTlaJJ60Dmdhgd_q8yQGMw0zK_hiNvTTb5tCRotA4wKFlBLgJpGk6lL3-Jtp5EFKr3eK2qDXpBMQ6yv3jPRVkoC7Q1JPgF_JXLXSp9aTOL70LAVLal7UNLHRScdRuzC8vV1cDOh6bVzNouPJJTBF0pSBQLGmMdq4jnA60yi-HjhBgDWpclVOlmR_6b6xJOkXIyviuhmnJgvqYYTTcuvDjR4ocOGZ0XP4psASxYtfoyx7Bga9zi7ps3WQEmTXlqz8H8pVT-CsXhX79q8ul7TuCMMrFtX030filUc8a8SAHF-XDON2Y0QIectjqD05oRKsKVmUoZucMaMlD59J8fnaPAqfZx5GN
        - kind: bookmark
          row_index: 143
          token: A90yMWwvGkFNZsjf-OiVRGQVHsD6aEVmURxRrjKKl5pnba_pglDizFcOhXw2pZtBSlKwfwZWZA5B1K5lpjIgIGH3dI5ydscPXARIs4JiM1HdA7faaGiXvrk4u0d7K5Z3PNeGCzcnxU2IAerxm8HHTcAVz2uk3xFX_tPXBKzh1QtScH-gLxgOdCGaR5w6yyLX_nKgbdjqmVtZbOe7gLCxA-zpCJyThS1ItcKHf1DiWQguqPWdtp8ZbE564q-yIgz26VLqOHdkRtJ5Q8-2JRa5MesktPq6cBWdYF4uM8wuSEozI4ChJLx_FlK3DaxeSsJ_ze5PCt5EfV5LUidTDyV9z8D0uFQtNywNkpzhv8p6qpqfSX0pwGQBihqIb_BiIyw7fdQlBALzM5I9TacuuJdSzvaDAluGGzqIcDsNd2vD9jsIxyGY6EMQjB0h_SImj5HSIfOhgpq6avLXCS-8eZ_W9R4CJX0WnaF39gT1kmLlX2Ada4iINs3z-0UB5C-7bxBlsZ6H0J8BVxlHGs7X6L09wXik5fMb6x_oRL1Yg3cKZ20yahd__CZIO7BGQyx3YUT6osg1vTurBMXrkSx5JPoWWTVH_d2Zo_RahIAZnVT6IiQR5f8nVfb6JmI2jFk
        - kind: next
          row_index: 298
          token: A90ybGVkvX2CyFz6g4a_ULFZmtjbSb1MaLyQZxxYN5NQQR8E2n5Pb0J4AEpxyqgQVMtY_recNv9Wiao02eOwPPdoLVT1XLPN6HN5pMTow0TXID5W74jDx5hHKFd6fDR7NNLzlG482YarDoWQ5pmlYI4DaeeFWiJnRscM6CvAdwRKwKVU33kvQZAZXgFUcjFFENgZN7MHqbdnKIun5g9q5AkLJrL0pbUwfywt6KeKAhf96GEtDBqm15IuUjfqEbcLj3bG2AlGSozODYBv5d2-DgBjUqJzjH97MTke0YpuqG1wuXLM78cvVIKLndZfNdb0oOTTsxrkf-zqL-yYRaf4O3xvjI6rcajz4_1Q7YzO73iqllOfuWiFv5pqdk7yrXGq_vRKtj8UZlej8ItszoP4LzaR7rWB957C6VhdHu74QTsvT65Ez9WR0SJtf_pfzSm-qbtJZ-20srlQRuzUrNy68u4
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: A90ydn1CMHgiedkMWuFvw3IUtaklnf9Em6z3lBE9GOpob93UxVf1da79BZhOO6VPWP2MprUOUtDg43moZPdCCyY2dSX5j7t5cfYjHarP9-ZoUrNbGe4KP4gPV9WwlHCS6kNXLacCykXeeRHPOZCVT1LhYS1gl1FAgnzoqZg7FNNasmBz9wuKrpZUD_yhWRxLDqP9EnyMNSYhrvYvw6Uy_tsMOJPc6Keoyt2SGvM4MjcHHbvlUo-eB8RdE84ps8wZzhsmuMPNp1-Lbg1fbAvJMThOYhUxvhQexGid3ouyo_JNTEAk4A0GzoVki-OL4Z5FARAboe0_AhIIksN4iiSO-7Jq5CjoOHc
        - kind: bookmark
          row_index: 143
          token: A90ymWPDNg55KuXdoFnVRQkaPtot9a2B0swXm_udxgRhyzuVoImiaQ9kzFSuG76g5NwKRvH6k4CdAGOBLOcspJbjK_80mM8Ey1u0s1cLsYN88dGIzXP1wWzPbDY-KtbYb3-6sEuUpU-hSjihvotjNWYDx8BnxuE13VtJoFVDKIpcDGelzJ0pEIfZLzYhMIcoer_RoQ7r05UXopueWChyqKcbjqgc1U8VCn-HmZFqkT3J195lluc-1O-_0grABbXaiSA5aBUkI9Rk2rOpXnR12MAZHbb2FyhqUFt3rNv28wnFOr9QSyPLC8Dxu76OOWwt3RXVolyXtGirWFx2js3pmFzyOpuXy3hlNQym3azr_-4VvNvujyndQR5q9zfGAmG9STwb2-KMfrBnSKKY5mEOb0OrIZzEl1rDkKPOKoulr-GNFHVezAXGvANnWLtzG7wCzVFImQ8rzMSNCf8sauCNx04qik1uULQLb4bubE0r5APGPIEh3MVIopifFuk1nEpotVRTPO0bQPKoqut0xDKje6iUwalmbaE74WqeTSWlLfNKKVq2AAxzfPXaVxgMzVqXPF2jvNwruHIeOguTs5gnIdFhaGsWDB7RxugGtwoU5C-tsv4dJup7VFk075TP1PUFe_fIP0j7fkq5nziViKEGEqJE
        - kind: next
          row_index: 298
          token: A90ytGQKQb9Qk9WJx34DlAFTk7gzYmzdPQbn5xVpdyrCB5--a1HxDyjOr1XnTm0PXrCX6qiX7B9Jp755r2tR9KkmyolVdhQGRzbN2In4eV4RsUw0Z4Aj4pVKYuakCCzZxOvcbcDQOVYAo3NRaiW1lmLDkJOmDHLZe3g62XVCnZfl3a22CdJPC2Fum62BzJTD9bDs8iGn7_POAcC1FU5KVP0c1WPRnGB86VONPGBRuiqUSlbovw9DzZ7S8lDu_3gZFTgcT5IMbsdw1o5zletY0RGQDY5RdbPl0Dstl2SEmul2rpRGJxIwWFWZVjpzj9PimjbgH2NRmXEyneDGQ6Ce3otocJBvRu32eJH3ALLWKTrtnIsp0QJlA77fnGey5ATZXJa5VENWXGnwdrBKarMkLbEUnoP8
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: A90yw6HwhUzmF7Ber-KU_2dqDizYAmyd0hss-ysid6ku2886xmlkgr1aw1oYhRH5f7rOwiEjj7IPM7bJKfC7VnjyT1R4DNAEpXKFGRFVIBDafXHUI9mZeApKiCLJ5hQKpYVUVgShuKHxxS5P-Z107Y3lwzDGAICRYtxSWliM5ZOELSUBFZd-StuPY-_U9SzVOiPrismUr6DkL3lL_hqGwtu9rd_hmV-R68AFZ5croJBZHyugqYRJUKzMooO8cOy-BJeEl9MMFMjC7z8hok3iPJotlDMlem7e2uhmRZnh
        - kind: bookmark
          row_index: 143
          token: A90yfahPUbPzpbbkcYcKcBiNvSTUoxP5aaREeZQ5mz-R82TPzJbIRTvZ89rC1oCzqxYJlzgPTWLlV09uAOvQKjNAfc6_P6IBZOeUWnpRPeayZWYrGa0VzpYf1b9ozcJ8q4eK1aLb1A6YGUC6U1Yf1oFSta1TS2-wjMNkW88OZOOHg3bR0jrGSv8E6GPoMvN15uueHRLAHyfsu3CJllZx-UISo6fafRL3si36It6gdrLFlxyXUQWFcBbCgCHqHR6vAfRmkpc3rCVMYTN2p80kHw2r8yx9Zucl8gk1KaxccB8Z5HECYUbalmFCAY2eU-gefGxUaARCe83qmBJVBUavUFpcgxS0jn_TzXyLrjTmFWr8dE-46aUvcaQ3V9LHP-5gdTV4sKstTZ9IOw1gJOr0SWHyI-iG2jx993xgG8H8tRPlvbWScLTRZZY_J_tMRYsoT-M2KwP_iuCwFu3auiEH6-rfv_VmUp0edxvvacU8m7HtglIoKEYMwhigqe_xRv8FhEe2Fb9N-LVNbwdSiJPDvjPeq227Rd9SyTP1Yn9vR0A8jbjaLexLiiyGg2Zb7A3rixMP8p0k0o5qLUgLGqCjazeZae2R9CX1COIGxg4
        - kind: next
          row_index: 298
          token: A90yfTqTv2psIikFWyIkFq0XdYMfIU57AU_isBjiu8SNYyd6NnhXZLTMbcriWufF6FTWDKcm7QfSdtT9vrTVJLs-jG0g-RHfQAA7HcRbqQngN0n7HkiikEuff4CkIkL961iMcfu-TTnXCVZSae2p8jr4dTkeleVfF_JTLkDUExFzNTeO0QUqEeakY0_jQrdVOHA-AtZrXzmK9kZaST14V5OtqsXWDUwy9l2pQ6Vvjf8fctzEHkcBmeQdelgqsrZrCOwxfv-vDLSoVLntKiIoy2i15xWjIA4oIRymNyq-BGeQTX0R2WDm44Ere-17crVXzwutm0YwB5JF-Wps6-8JhRkiLLz7-5GMB2pRbM5j6JVu-x20_a_5fve-kzIf8RR12sLLed1mhQNzI51-2IrQD10fobUvMg
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: A90yrxlUKUq7K8mHvVo7jlX6D7Npn9-oND0HoCaJMXCDN7ZSZpKW-VnolsWPZH3wY1VU3Asvn2grdvFf60NS9ZG6aQAtxe5ZOBMaAVXYKPVbiyL3EsWY3B6R4LFcv0YSuUTMhjac8uUSm0I4CLjEn8Zlwgip9r9rsGgyHLu6THCMTI9i4SrXXMu9Zxi2zqf3gV5VhRRTADs1
        - kind: bookmark
          row_index: 2
          token: A90yHUJktFh79EcW_Edq0CSk-BTM6bEpAoiLouu_lqzIfRZM0Jtq0JwingAFRHi-4pmmaGp5bicmTXTSFXtbOIeQVWNpNUVwTR4UU50Nortgs23TazNJr_OMCG2silaXowQcDFUIktQ36CiRxvvC-_v0OnQQeDtgr2Fpey2-7JJG1Q5bANass7TxQefbKioP3kPbjIp-5SzNO06rEWFDArsIr5MzvNnz61rWoOrV5X5GnmPjT8l_lGcaqycFHp786RJFkusHcpbESyxBBsrX-HRQrfZKOdqZvj26OuiniMq7mIchLXutBH2aCJVMH-727QOfdw
        - kind: next
          row_index: 5
          token: A90y2l3GTHvVlHtyLsxgqmFbM5dGpYNerRH65Xz72SAIrI-QFaAJgXIqvktZzxroYx_co8KAcKJemf57wdp57z119Tp_P3iOTtcj3e-PK7a_haKIElffxdwUusKrycCZ7FKABG3tQLk4Qpzp8Q9Dj94H3RRIqMUrpdZWsEDMyGbN7AAYrvj83IpRe3Howjl53gVdbN9G7S3D4Q
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qmpf-4bpxMwJxEe5HFOv3IYmvGOsAV
      tokens:
        - kind: next
          row_index: 4
          token: A90ycJSMhWyWYFB6bsQs5ucqfLxy5_zQBQrKU_Eq9XcPn2rexxtVX1sTq3IUIbGxRGdqOErAg4_AQeBFC8hcVxBLPEF1g1v3bvtW-c0Xywim9pBn3DxL817MBr8z1jXP-k2yyHLnfU40cx5RPOB50TXYADlTn3s3yajiC4WLCS-QDbG6h33BsNTApC6yNqHx7VaSIXxv9kKHgHzo-Mw0opQEkjg2I3PJp5TzZUpVNjnTBkX23qd0UdNvW8O3CdQ3fm6hYtqBjpYz8X745NBzOkYFypcqHxhBapWlwjt0h5bW_rpYw7rbYn7vfsrWbZFN2O6QovwTuSEpQevr08a7bpyEygaTnse0tb1ziebNlI9DZqGTGeZIuEUuiEqE13Fc-OvUSTgXuDbbzPiiJvQ4ag
        - kind: bookmark
          row_index: 6
          token: A90yHzp69me18fhGbAhd60JzbgWAsEz4B8iIpjOKARo0srpgXLrQPOmxm6vsj8D0SqXFi0G9NyIBg4K5DfNU6SEM5Afyg7c_OYxu0kgr_O6fX0DzRb4sWXu9j50Xkp3SIkej_x10BNXxBhzx7eceXX1VkVewJ_JG4FiRx7pHEbEY7940R_utbKT4UJi1FZyGsegIQWJy_2b7tuKi_41B69uvIy-HoJfhvfe63ghvjeZlGEH0w63NgymPRpdhkmkiILQYVVT_hlZjEwMHXeNqB8iPMAiqyx7K7zT_tTODCNJdcfRBvff1qaeGtEwCOrXMguKoXSZ43cJhwMrywd_YvdKEMHJodPX7Wd_EUBu3HOqmr68_jr4K-_BWS78BMjV92KdUPsX7aFS_YDwBd-zKnHXYyvK7ge4JsTFIFEP2HhmejcpvF9t92VB-qNkaIBT0aEjclNvzviisebMQB04tF6EdiL9N75aSadinjMhYA2yOwskH5d2eQT9ewoIAhPqtl8dsRniYDSCUa4_IPW28-WpDXdED5N6TYP0S7B5tHE8sTfghL-ebTwB8mhs_NuEF9sdIaNZDqtv97h_ckEvrUudGgsyzRDNFU0QG7nSPDGfpuVviEBCP-33vV0MYFk7QmHfLCc6k1-YcII9IFL6JJzhjuSlJVTEtrUh-EYpmlQ70VLFGHf3X_JJNRQ
        - kind: next
          row_index: 12
          token: A90y-IvrFVZVBGQb8kHvlUwALL-96q8ygk4jMrtPUPo3-Hx2KM53OQnx2l5alEm8m8Z7f2ESxjndbhxkHX61VsNF9fA8wp0a8zYwfb6O1AL_D2iUE_eYEyUJuLxaS_l9kvx7DVpEELioHC_PNOPsezLBt5kkLLgnTfnJRQK0G9y5rTWiLMJF94Tg6hAFPqj8cSJGMIRhKLboPKO61U9IFn9ziVQVXw0x4GAegywaEaoF0tZ3V0B9BKypkXoWBCrT2yK384IwNWpAnIRJe8y_dEMaaHABhU6ZsYefpmTQpakkSgudQn2pclH-1QWukghMV0JktF54G6E0H2IXfwc2Yq9ihmeK-oSHsOlOYnUpXtOXlrHuZMmugm1GATCVPp0yGbhahqLQLMdxmBm7Mz-4AFGhKxcwtJ8Z3AdXpMFVEpv29QF2mGf0JFkhEIs
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: A90yWvxPGxR1s57l8hGfHWrNpJkIEl_uYMAxmXj7gZt2I1WMUrTj90s_JDCEwK73GuFiMp9B1G-Jab1sIVUZMIz4mE4fROwuOhXh9TPnK2wvob2GC2dlHPa9Surc1-jGadDzxddQSrMCiRqMXiD-vlKzCYoc1TwHH5Da3ZdDS2-8kUT3SaucaagH7Op9qGMM2dNMPh-UB5W2o0X5mZTRlwTzDWsfUIzrW4jT7ZJyv4tnCUz7L-e-PwdwK7bNAU6gfoD6Y4JUA68l9sbh3QraJJUqSpVRJw-oiwndQtXo_7mETf_vj0vdeLMi-3otQwMsGugc0VUuhu4UVrXeJhbFIWs2_vCjwMoQhvNXDOVycLDi_HrpJwlMeuRVMePWGF3KX0KOKJsbaX91RrS_fOJZBSV31Ic
        - kind: bookmark
          row_index: 6
          token: A90yp166roNHhrj50lIOKc7YAXANTyvpj3GYqnFh-lUXe4y7JYqewlWBIv5jFIPmdVzRyfyZDgVyO4hIP-zMiDKuBDbTXhRsjAMsbcyzs7RBjj25SgQd7ExTG4VpHsETChfaNdCjlmUI2iiGb54U1EtA3aPlexuoSHnzgU4S2G97zyMP_HMqd-vBaEOvUDo3IVQVndStMKla1oAlIwUxS90Jqc2uPZ7K8FGTuPk-1mgE749PujRvK94uOjaS2n2CVrLS3iz6tmdWHxiv9DeZlHCtohSNOjy8AYwCMDGhhbsK_Y1Dr_4LpDAoTXM32n7wLlzvdAeaO_kEk2W1oMxu3EqEpB9r55CTXQb2X3XyByRoIBPzlDxvpCHu-cZOWwToKP3USRfYb_1JBK9v1SlyWtXO6VxQ_OP913iPARNMqEvZl5DNR8xL9syI8OzivfKm_Ia6KVqvg5nigAcbLdVS8dGv_RcxHqKoUShsb642K-tpuAoMaMNol0MGaepEHPE1vAZSyZ5pdi5xzlja7_lfA5kOqOZhIpuWNdSodeCXdGD5zP9YVFCacdnhyjHJkYW6__PttVZK8ZWHg2VxrOpW9q9jMe6wqwz3FRxCAUlpP2lQ9TLYnFrn_3cAdonKBuIaIFv4CvmCr14WiM4twqnpbL5zyflCf5o
        - kind: next
          row_index: 12
          token: A90yADwkwwj960mLcayV-o0nPD2H4w9lZf_xe-YRt8ZlekrkkIqhdgWqw2mnOIMYMqeV6VXZlS_kdOV-y_38C3QqptUqg1M35DP7sa_oltaVKIJ5Z88vjiJgko5X5w5XI_Kk9l989g-ppdN95M693vqgZfFdslJUhkffs-e_v_69SLXEA6Ja6OkHFZwIRM9juEjtD6zytXIqGP-LnzC0ua80yQXipomzWlwIPCGec0i5x1udfLpDC2QbNCN_7lgFbfiD4SlPw5ziXPaq397mh_tr7HJnzEgz9ip1xhUTQ43TAITL8nmuYxTANA9B0zORkArKM-CIDzvcXZjfCgTOuGc5-ec3AGPUB8AtXKJb03fzJXLcY94_ekI3Bkpelc7jOhipVXXy2O6QQvpY-j2GhkKeqQ
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: A90ytmbVb8PsStFxtXTdF0z29J8R0F3YSWjV9hxDVNteKFR1KW_RvNxMxHEQOSnNogXNbTt7LDM9IZL3uOHLrADNFxyCyxVJzu__wnbRU20MP5CIowaYt-5K5KhlffsHxBK592qrePGvazl3VvYzDgsG9W-vzX8cd9R7gJn0JBFeW-9fHsC5EkMPe_J1KYrdR9otywSF6BFZnsNY_3X_4dlvrWAuhZny5uonsZbAz2BjMDwgfO9RVw5-aotR7jHuUjgDn_uIKdC1CJ61NCXxD8p94v1CoVckpXy-ELFMJ5Ue05J78VFabx_Nk_nDmwEInp8JQqzSbntxM0T-6AcTncD5yMKy5H3IlgdvmbYKAmyEbqFWz_3I8fp1UThGQ1BMbHCLU3U21oZg5CQJNcnmHwpaS1yA
        - kind: bookmark
          row_index: 6
          token: A90yyIQPM1ez99Z5qxPDfR8KmPcOvwtQ-eplCcV2eeNMMcaarXLT4WBmnj5SPf9i3tqP7uigd8nyrCXd6Oyxi-NOI-GPEFDFv_zjGr36L2vvQphbVBpV_Xn1Jum9aMiQRELyi_QVKF87p1rUMRLp7cPabYZH22iC5GJULeSBPzVd_1ZyhOfHvKl6mh2kdJduNjnqAtNJzQDRJTLh899poCqhCsyQRJObYp3rfXv8043Egi0h0ByBN5JOHdM2oDPVNwPPfKkU-dIrVTzWkCiBea3YkQ2W9sbz1W8PiQ2U8HD4PVSARgUcf_2qnSpcccOSg2r8m8LLVquhJTwCh1OQPFiONURMOq5PiS9sH6C91tj-zGsL2t4UExt0hgwOauOlzxoj5MeHuW8rG20kFGY3dGlX-R2BLK_ukA40Y20-JvzgAXdoQXdzjH6Y3jqhAoazp6w-RYw0RsjNGlvwLIIDMbsuYNyZXty4c1_Mn2cdMxBSMc8y_2hr7pM3kxCbtZgF9j11M9q1H-yvEQoWAslaPOwWVfpgQUoTe-Lt6lPj2Rjlbf5IHVCQy0vA0XLFhd5UKMGQOce8HbPtdcSc_f72Y85VnpA87YrmrNZzQ9u49ekETiB2RTmh7XJMiRsHM80k9rVZiCvMo8s
        - kind: next
          row_index: 12
          token: A90yq1Exm9pOxe5ZHsJRmWk1knDJc1fFWxoGMeYPbSvRa9L5Cw8Mg4zMHUszKA86OrDvjkI8m9PLlX4aWvYiaWMdd3FQX_syBpK152ZhEra15bLK8_WYtLTx-slYy_i2dPET065Rlp5E0x0gWC8wM3qXGKJhpNDcHvnsFp4lK35sEIxRs4NtM36gV3SQFMOI3EZDg2G-ke_akiWc3p4CDdF-KOE9l7OLH0UrzFccjX2U3xvO3adqlNaDxdbrrvMGa5Z3GSucAyjZHXQD8jNNksPxOp0dSemyBjaFQAuktVMzPzQVkXtd-xw4w2Uh3-RpVdN7KlYYOquyYDqkfJccp58
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: tzqPxSPQdkvF_PCQJKFq00aeWIFMW5X8g4UaEpffueWH9pkdRsphFY2xkoFzxes3YHsU_Ww66QnUEJoaNRaXcebrNcIrU-B51068hBP_fyPkHy
      tokens:
        - kind: next
          row_index: 4
          token: A90y9yDI6s52oZdaq94X3sGMn0d6YWuxk_PxfB4rT142mdAW7kK5lxCDKU4gjNV3BmgZDvZa_drEZmURPdk1kSzLVNyfBtO7LNBFHXoL5xqvrifnt1Oywdo_Ek2mOrfgr7b2N1_FsbfHTEDVPreOABSJxAyvmYpT3NGj8vIANEMrOHE8ocW8Nn29KL_rIIoQA3VrnX-8rspDO7tqWstZlVjohPccE8P1YB6FboZCFXyq32Ulv552H954qcbBx5fHUh0FURVvtxh6l2bhQaj7JYyIJ1gqzC4cBg1mVFV-DJd27jfR9TzkcYydPWx809M
        - kind: bookmark
          row_index: 22
          token: A90yev-vkrWwCSO5Q371FQYdp0zlX0wXd6DDesn-GA1kB2uPDIIULvThm_bLwq-r99Gr6dT8Bb1CY7ObfDUkOqbeV-vh45jkts_0XDL57LnhY_9KVu8GL9hdI6KPiAP6aDoac8C7ANOaAzbtNR0PaNaSIzCWguB8gLsM6YiqWNyiHcZP1q-uu08SSsDPsP5DTRDzQ_3CwyyUxO-JwTGWTem4baCiw3LcLxR9FqyfgpQ56ENC2S4wS7GTtfcuLlL2XHFfRBN2cGr5Q4ZNiimWKaJyqg5gzWG_FUU9VgWLfjx2_4Saq1ul_Xq2cpYrN7Du3hsn-3-okq2GRmcYlfyDgjs8JJiGelFFoZkoG4avTzeg23At4zTDWWoZLVbs92XumbcH9XbYJ95teOSG28HKzBUwgfnn4pKNgIkAqMFifGiSbv4aFQ34hvtHgnjNdquBN5_Gvnw
        - kind: next
          row_index: 45
          token: A90y7D-uI485novzRanXtb6QT1B_KxerntjnFZMwa-lSelswezIv9qf9vNexGeZtxm3EMWzlgrp9Hxu2OgurIZw6meuyDCG6z66s4kpQmg97ujpRL-ZARz1Js8_OvhAIyrA4xQ9fihi3NGkOkea9VesMUVLVYGTpYvCykmNNAVGFRShrX5_u3nDb1tnIgt62V3gSOS2IC_GuePPF5cclJmUj8VR5vg26XRU98evbKFyaKWUdv4DmfxEc-jnnwakD54PlYvshF2lVHcA
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: A90yKeERbUp8UJKQ8l8BDPxIUy--ypCeT9f29xSAyOkglGHz_HfAnwOq8vN1nIIugEpBUqVYb3Ci0Fe9k2KGN7qf2SYxxItq2Z5xJpp9HfHLqkELlLriRCadGmcPTdoM2-VsUiFsM4vtakwBmn0EWIGXOz1jG6cV9MjBhh9dLhbubKx4KPaHk6M5fn8lhrNnkNdQ8SaMeWGOu1YlqBVozfG9B6zIr3B2GKbY7RVfHLQ7XuMURxKb6_JKO0TSEipv90zVsspW_TgrYvRM8m7ua1haZlcj96T7Uo9PGK2eYUvBDUA8YDtjX0WPAO2LagKJhw9pepf77lmf-dIhlS2XaAr_JpYpLJg2
        - kind: bookmark
          row_index: 22
          token: A90yb9zn2az9W2-_r9-CqyJG8pHLrrlrQ1MfiwlUXc2XxrDKWq47nn2kT8yB1GIevUq765F-vlk_9jonjyKE-kIdyUzM_rQUnZH6SUNumPrz5I70Vvydbub5KV2FWPu3iRVozvJDmN5ohPh2p71J9GwP4Gb0EXKpsolBx_BwWp7obNXf2RCMxXAjJ92gw7nYo039SwnAM91nQ1NfSb5kiv-qv1Gea8bseqpSXXxlMZ2NmtAIcvPWKNEusiDr7Vly7V5wKl5Hx1Z8HiZ4wIzV25u3KTxqPwduvJ8fyFq0aE2OF183bstrqqEbDiMy39R3kbLLEtYaf02pRzkW6_oQbLdPEzJm3MkGhM2EK5jZfnZGuIxStaos9252cBveV5f-ihFoprw2VqcVRGuZg8AKXVd_LUW-safPdt7qVm4Sq5CR5R8k-MaAzhFyMdMapHGDce7OxWUaqjcYSmSOAs_6abxtqVCb5ElWVZRxFtUmqDUHIPwuc2e2Fu7bWr4mNb5324JBnRp5
        - kind: next
          row_index: 45
          token: A90ylwTxv8jkG4OWxPxnMJczgmgTSt3vNT8V6woBbiOXjqcV2MLxv3YYqu6_Km21AZVe6TWheFvX9zzXc0-uXIYRiA1cXfJgMQfSud1PX3n-QGgtcCDDAMnYcVtoae3gEkgv1CukoaX9kbGQ-Bj4OYtwC2fLQ59khGxoiMcq_Z9wX72-MMYC3zldEX2u9QrHF49YmQRGBoxXY3-XDxF1CkfIHn6oC9mA_u1VBzDFbcdZ4mzHG8jiMldxKJSpO55-s1JfDAVjBx0VLS_pn33UEbgVi8FU3vpu96JTDVaJZsNvMpl957UW2jPi3vWjEboSZpWndGlNNMP9LTnU8P_cPRXHGmJ_dbHCeXk8Pw
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: A90yuTvsUOeYbXyppSLKpreywTP8Mp7D0uUrdn3g3FY5Nqd2UHTDZyjnRC6OdOQvZMQ_qSHvcVBeVQ97L4UngFRdHpI1TNLmbcqIzb3nvu6N5L0SOAtWcGeOMKDsuyNcvW5L7knipFtlA4J-jGnQ5rJ8QnZc879OlGAaq2BpTfVS5ZqgVUNSBdiqkN4Pwc9twQNwDZQ4HxM2YsmAjWsuOqO2O2_9gas2MAZnpOqW2VEgdyiIe2gbnB1iqxrIq4qJCMB2d69Wzdyuexr8hmwquCU0FjmYtSIulQ
        - kind: bookmark
          row_index: 22
          token: A90yjFUmra9AA69PwIcOFJ6vAgXCJ9PvC8y-rX-CQRJymVGeMqJxVbFg9oRSp_wcGHnDFTfXapyPzVAFeOtKx8Ck_nQ4_J7ZM26zWbDHo9vHp55ZN4uZVlrAs4Wn1CBzmSOa18xegKoIeOwhNkt0kMoxgXh9Ym1gJ5v_0IZgzvDUYw0jaQoHdV8W0i0yD0NqELvLPjdPv_bdIJ81zAqNh_bBaDAkR3SKnZs5y_AjlxJXfSxiHM51u9MkNkhJsWk_nL9rvG4yHIFbkRupxg84rSIRnacGuqEF2FKzopb4aqtFU5eL0vdA6hjdQRzqas9OcJ8yDCvvTORNNqJ5b-IfaiChLNwo0nfAjH0J102jzRga7JA8bLAuFst5a-oDe1pce35wWW6V2O8jtaTs1qsu0JjMfGxioyRQ29hylpaYjHQT25pczEJLixhSjpV1Wk1gbuYDgN8F9UVK3eh6sj5BbCD40wTcy__1tDXVQV1x0OJAtJ_0SJ7ts8EO1L-gviSH9Jw6fbj3EPZGxTXFEESrk_HWCuo0CskUvTce75nrdLC721MSCigRarClUd3usa3fJqEdV0hcESFmVw
        - kind: next
          row_index: 45
          token: A90y69_-Hd4iJsQu1Xl1Ix2-AEAwjxa1KpwSSjn9qE9xKAor6h_-BgCvuhSC2f4p4h4zBTUyukWb8t648lOZknfMUpx9xmcMbX0-sdFyggcG1kZ_mSoxX9zISE04SC2kAqUy-UYKR-E7m0vhwGIkVZ3YbAF-Bher68eEuWjyWD96WucClwzfpMRXyxbxCnDxUSLod4affAr8QpxbaUjvelVj-M8DeNn7VkzJ3Uy414AwyEVNS9P8lFYNSLivvqvFHOmly45nFr1slfI80CoACFCAKWNTqDpppd7v2RKyNerFz67RX4TiPSQrxWc7zoRadh2e-670H2Cru9jUTKc7ZXm4wMjoq1aIxrU
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pItX0CJy63wGWS_YkH-AY6rKtkgNtyP3gj7OcobLe3rAA776fagmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqABZcSKwNwRfmo0dZ9IS7j0Irra2EFdC4NAcwY-hVJH_nPj-jRMWblBJ2t4khi3396LJz_O4nTvGFe7ZAdlPkN0JYnEBmLBvjdIWHowiE6S0v4ahule82V5lQreGfXhlwifO-nvcp735brTPEVUt2Zvqh_g-qLTYPydM66V6E0_vum3cNVe1SxtNmjVEf-j5YyZDu9z3OjhuEJYoV4spJcauh7_73fyEmu5-6BXWjuqs4b9Bjjb1Htzp37uIVYneMjglNQeW6YXY9UMV6nqhOMl8jcrNPwyMuMAeb83VhZh70-hJD_x-9beH5sUuaiTLWCTXXatQIqsUJXDiyW7Pg2fYTlVvjXYux1eiUtkXgHYPWstsPpJZ4ZOJaN8WxcB-546eflDoS6MQLGclvYCeykdLbQiI1MLn7OmE4aENGaIrU-CVmEjNfDGhbjr8eV9mDbxLbRmJ3DwPyJsDs0JZI7Hy171maNS7FJEZHLxhDIEIlqXXczkvxmsNIYIgvPZgH9mNZHgev5sdYSUrc-HYZAk0GBJ9WJF4OHV5pGSfKa3Ax4so2gYmOF3FNAn5eL9tHcgvQXNjo_b9uanDErW5_zv9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: A90ymnYSXu_OSPKTe20uxqPbQZdIF84iCp5hNasJ0VwM8xj1YuTJ54vR52hCsOzoJQyXin2KHiIrcxoDzctzrUpBKenjCaM5mc4dXTHbD-Yj9J2_o_vDYRjhf8elj3qKKuHauK3f9DPbKNA8zRJ0eJpExMd2Ycdw-Nk8T0urhX3f5xSi8N_FSTwHQFz7ocQl6OLB-JwzxSbT8xtyKzQU3NWziuX10UII46c
        - kind: bookmark
          row_index: 143
          token: A90yBIs32CXNFs5ItQC7IjxIyNcw4dDwXfVAKUiKqclPNeKerqajE80VFAXLMO0hFUPjUBDmG5y5MCXBr9Sng4QfivIuFdEOAjDs1lNXTAlhwChn4iXh4nqZMj84Vgce2oe3h2DxUz3wiyM-XJOFd3Y5zbPxSloZkC1igWKWoGQD3UKPJbs2xv4g8ImvCsRh7Bzg714cvHYEyfme0WzYYouI8B_PuXaG3sp9gZvm-LFPca48EOW02n3Jyu3UGcbqkZDEtXmQr6mIwVMXkbg0htd60rOffubxvIon7DGoT0yhuNCwoLnP63etJDRlBUs_lUi3L7nv2EVUHPa8jScUYjCkaQ
        - kind: next
          row_index: 298
          token: A90yrzz1mNRhfxQ2a8TmJP7-JNbgEC1ArTfQYeqmKvzwGPQCHVFPkErrI-yQCFJ18ouNnTmZdEaqMY24W1JMekS3bxYwYdAJJlxI0zjdeZuBJih9ShY9wpkfbCswpXb_i-tZGj1NfWP0H2T5bPBG6OhoCPatpcRfOyoxEYOvQ-xfK0rqy9AJMg_x1UaRfY2dxaWbxR9PdUdsD1NV6OJ62gusgxH1WkGPU8AMYJuJur9iGbw
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yFGfK1OHNMpbpJzjx0Ucyf2SrQ7xQuG6b79qxHuAxYoUBVGE7dK69BwQ3kvx0K4XUPjU-fKPnrk9XNyO54YdMmksH8sTHPTUbtEHbK21S7Xzc1D7hAeHFe5-JNw3vDzwj36IIiOrYDgLgX0VrtbbXER1WGFEoxElUToA2GxtOi168IyYU5iD2W9jbdvkJxbsQqVUE9ZoU1QK6ORWSp7y1T9PBFu_8elr83Y0EKiPfaBaEHBPQEiBjd8YLOEE_YREltQ
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: A90yLUAyxixAo364Ir36ja-M_ft5-GJJr1CUykZWLv2XgsYRG1MuVvmVNJOk7Jkq1UNryTGeweNx8gHjHcc5FBwImPBAFiecozTlLc13AHT6tqY5Utn7vyNZFmJe2u8uUqXEqjM82pCJZUt57NIVzoch7pWBzNosyRZI708Ja4ud1zPuAuo47m3Rc_vxHwFfHlRTjvKGi_AvO8tOdDiLjfM-PZr4ASzBZZ1NZDi-1D8LAmpN2MSuyWKkoy3TbCLcM9KtFhQSHIlAfzJURthXzYOUmx6AU4QBAS4Bhu04gU2p_8-Ejq3X3Qp1ezDOm9Afb9j5ZifdQdSCCkuojooSKXLeaw5V60SwX_c2a9FtTphh4wXWBGNt29-2_MyBHFP07d9zquqkTjiBD1aTiwxxKsw3HutJ7jRbT3u9aK9SnU7-r22n45tUGw
        - kind: previous
          row_index: 139
          has_previous: true
          token: A90y0i87cx2EYJlD7ea-i916x3b9FOo_Bb_aEvFQBTVnqg8DxrjCae5Yg3uSaPNfCmAVp4kC3y-kbKs-qKc-9PKNY5Kx9VQQ1p6xCOh6E2lnR1siMT8ULeHaZS28DC-VcRZy4TjFL3G0sibbic771laHACcrd4djz6PLc_5if3tEukhD_NcWj_JTCMTeCYLaTDVuveVbP22HTwqPGp2fHzWqyPA82lLdvhPTQcifssI9ssj02_VblUQwlhazNRUs
        - kind: next
          row_index: 298
          has_previous: true
          token: A90yd5lSKKXb008CUHlndtdq_RDUc4z9_jgYWzDSEvQyZBmz1EBl_tEpr3u4_sbEwx8ACeoNuL5z2-eEXOkii22sH_L-CzxufDnj3U3Kh1cxojOuBfVD7kI1EaCWkouia7WwOdmM54K9YuJeLUwbGlhdstfozB0kHpoj_4zz3H5zwDE99zfU0bZCL6X_UBhGRYC_GHZBLtR-J0mQqbGjzhi3Vvy-0xr8NAWw1qhXtle3crD0rDfxGgaF1eKndtcpNdR3vq9KfXv5
        - kind: start_time bookmark
          row_index: 308
          has_previous: true
          token: A90yaLL75PTqiFiWkNykChgwbY_6_Ld4e4aaC3mzTpYlMWCX1LS-vkZ0b6ehXXMQP6BluPTn6fay05CS-i7SHBGTtXDZDVBsU9kTjortTSKGwVO9vgtz99U7TGFZKNyViFh_6KOtquQia9CmmvKdmvSgt33WyKFe57iZ5CaY7iE9p0qiMliy_8pCtO_iIN-uKQ8UaN6yDVVW81ibZILplYcdJRtcsfxP9if9GYrVDkshDrMyyKDRdtQfa9OTBZ8u73llwqKxPr98PgtabzxILw-jlQ3p_5_eeNXSVdioaLBdBXNRzvX8V9nAN8QsRxN4zbsi1KiwCPJJCguNoh2kfwh0XyaYRpsFwhAh4ueHiEHGsW29S5EZU5J-7wzmMXkoahHO50IHAkZZuWPCvD69WLtr-dKUIbpfFA
        - kind: start_time previous
          row_index: 304
          has_previous: true
          token: A90ysrfCUoR9V2lMAnpQMO40traT5YMDKQ0HiyDYGcbtbjdBkoSUPmsGiM18lrkSIkUEAMBz-KAHzCWqZP4ivh-hAtcoDeRnjfl0IPzRkxkDMNQRDJ0REoWsA6hz6remb4AAv4yyaZ9OrU3oHJN8Czgc_hRrv39wJGrcP-H-6wU_UJ1d-EAwqAZNceEvXD3TCpBUDecsp4tQpGIJF57yg-GAcJOoWF7EWsoFz3z7mfC2pN-e8-64XkM
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90ygx44X0StKsF2JsRRKl_l9aIJ_0QEyRHM456AJzLp9IaRbhnkFAegleBaVkWN5CdBuhE1LDOeoAzdLxCZEFAj0Zdr3t4AJxnUHKBT2Mi3wqYwfYDg3Xo7E4QS1MU6CyQmxssBFLwBZCPvI1os4CmGvIcS91s3BvJdqGsQfXZGsRu_R4HMXQyZBQXOBPRgcOYIFEAmrGBP0iZkq0RPSzZMgLScoSj1rIqnZ37dp7c8bmw7XBL-_D2Ad1nWg0JZvHSwqQ
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: A90yWgTnCIgeDFRHg0I34_gtUjVbwlHbaYj4XzZkkfBkTRr4n1tk9IiacF5XkdNNufEF5BfoMeZ082gqovExYuKdtf8ABBlBCA_Ix6EfwqX2sdof20YQt_rxjF4fqlI-g10S2HuHY_p1akJRA2tGNrVPzkCZW_G7w6y5Cd9-Wdpli93K0x1VLs1P2Rg4SljpDr748i9coqi9ZGsCi5XBGvVhS3jN1uaG_ROPBMrR8vJ6wMF4j1fRf9wLNjDY0LDUMuQphbllA3MdZMefBzhpAzR_hX1g7KCoEvcoH6kw7HY0dHbjuyqHkyFtk62zpvHE5WOJkxN7tdUMlsuXwT2t_wh8_X-Vt3qOGqcAf5WXLG4IBOzHkvD2iHvm4k3sfHZ2-j7bT7bq0tvXPAC_2SH2O8OmL-_ngRAqdjw
        - kind: previous
          row_index: 139
          has_previous: true
          token: A90yjac22dq6ZJQREfPjM341-_kq0iIpPsmM75stwklkcDUEoE0awpHTyRWsIak1ldP6kkwfc7t1s9Lt_XmFG4rk-bOOw5rtCBN28x1syCbL54CAr2rtZGN68dZjurcR698yJrTUF8DKM_lvLV31M7sMsAVOx4-KOQfkZeONCj2JE3xiNhTaol7l1dpJ7dj55lqic3SsJizGe3rmBfPST9ZPGWnN1rMF1skwN4huh4yBzhPqSA
        - kind: next
          row_index: 298
          has_previous: true
          token: A90ym8yKN4jXZDCdUpBjGqKCNmVuR0SCMaFdEfkWyA80ynb1t-Giub7ZX4j0-Df4Jd5DtG3BwUPaoRdzhcuW8TTNI0acjVi-B0MGtO-pmerAe4xdMX2rwMhbK7GQmplg2MlAhKNDxdmvxft1PKYbG8CSIzIDQ8whmDhOGioRzFUV4_pEs5Pet6_jiEp3khr8HpCJskhSTqOEt9BrUaDUR1m9q2Aqvv-EcgtKWNH-BpHI2MLDogOo8reYEqceB5oZioCaWRfg7S4
        - kind: start_time bookmark
          row_index: 50
          has_previous: true
          token: A90ytNbNFp53-eeqmJCJhYjbZipq12XiDrul8oeA-pD23uLeB7K6W40evYvK8xJEeqLcP9HnsYNJs0UGqxbwlmSFXF7kmpDNYtmRNXfPKXBov5xpNOC50YeTnIkgiO6NcANxEx_U-DO9TteMcOGGYQa5fU6HvqQZbMv0LD2XeFt4j2Kc1fSP4jZGFD44Oa2uXnsVfyXbEkQEAaT0JoB8VFeSPcYG1WeL3mxRIg4-uIw1oHCiGVHkVjk0g9B5oFiqJbmrPvaf6tj1mwFP-S0ZT9aNXQMrUzaDeCB1ha2CR8YiNf5oEXd1lz3LIwfKLIUKBW8asDYRvxvcVJsHIEFVnCCqyJf9-Wzo9Qp0VE29owKtxGccIBAV6By-dDmuOT7uylLpfg
        - kind: start_time previous
          row_index: 46
          has_previous: true
          token: A90yOJeZuS6tFpyswGMN1M4rLszZi9wS5BS-D5RTmfquZokDwCPKbyP-0edFYOKohhxFDeKcqCsbQm6Ok_R0HOLHvSwkxfbVtSKPqK9pwP2da0Jb88t5YGMxjSrjNSAlQp5wnnY0zfRdgJHHpILRqRISg5rFCqWL_4W53gptcrG_x1YN0Ky9CIhGN6kaJsHeJ9iDVqSkYM30tj8e_ragK24phGuT762HuNPmcophBNXoh98-fWk
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFAXiZzY-F2aY14H3WfNHojG7-my2LGDVI5Jk4rHCg_j7W3xXKmdcc7TcScwYqAF_0JwZlc81EwgHv8yCdh15n9R5deuw95Bnpe-VakzQygKlN8aI4N_Z5a85ayJxtff32Qblqyk6sSOpQaHqxfRtg6Utja6hTFcHSdXlVAlZ5fJr1VICs-3rjm38UzmTSSvXnN-_XxcXypkSESpHQrR5_gGUU2KvwiVHm6Y4xtbRpg27R6_t2oMdQi7sKsmQBDYIsWlECU0nNL0amAClK0OII6v02hNyPQnXpXNo5fIIupxRMSk_30ia6k1MVag2ybiekx90egmtCl597OTCKYwL38Y59yg9j1x-7Iy5eVnwKICEICmQRlSuZd-nGQXju1sI1g3lqkTG0vOoQgwITxCoid4aTNwFfJxzENuFycEaPHgLVlCxB2oHKNPCZwi9HUZqRHYQTVyaLd0VENgwTx-DR4NDXVrt52F-G2j5NQYbtUjERGfWUTIn9b7eHCXu0pQj5jLAwIf1F-bwp2OixzgmbNex6nIfjnCMV3BFAMJZxEqTIwslnDIZomriq2eOoKTKYmTO_L8Hm9mw78yzhaWLx9X5NdS2mGO9oGJ9rvHeLtdjjR8zYc-1SbVvCNnZqyTSeJxvi2hz680hqqPFNUI26EsP7TIq2msH79SKX6bpOqH3oOBJF7ewC3FCwDX9fX4mD5TcqnlrBjMt6d9ysbENq42-iWwCxL1KdKGFmLgiAx2IsQO1kSz1mtizfYpVgqQamN1OyjzjEIiirF8ZgNu4Cu-8wrbU5t3EgsA7Zujq1JNE1CLjTjP2-bhOKWAkhG--kZB4o2T0VpbGxm6UY2_Vt1hjYmQul78pack1Fi0Tawz_2MB2uv3u_RzdZgeJQlHo2TJwyBBb-MFj27oL_4njaYLoj5RwqBLu-s8SwKJhxyYQ0Irt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: A90yQsRhEtL_IOHY3Iow8p9uGO7u8NrSc0qcJAwDqdgoGpLMs66_4jddHGjTCta7BL6iZuV2uXx6WxOMMI2_FIvCXtF4kUrYdquNQDgBOwe8p05Fwp4m59zgaq3vDPs7PgVn3SXa9xVrIhw9g73IGFezF-QqmxvOfOu91XBaihV0Fu1glpd3XfNt7qooFWcjWKxlu3_f0W4hTDlA0OzmBW6KwjeukEM
        - kind: bookmark
          row_index: 194
          token: A90yfEva4dUd8keXd6tzTSHr93C2vdTvb1Qh-P2BAsj92scV3FYwEpnLZrcju5vPs0pL4Ro1L3e303lJ1_-Pz9GvJApGc0Q-gfsrUWf2V1XtWoSR86Gnih3tUgUXA2UjFdvwVbKyl5wEIUjX49fHeH2He_R-ueeYRqPKGKZQcY-CByyCojd8xSagHiLCXl8bkuXek8rx3l1YE7O3-oAvtKF6OrG23bAFBfV8AUJvmuAu___NsVgF8oo-2_AHVwrUGwDsxyhxa7lJ96ju6VHju-FqCJwnfWmvejiADhiX6U0_dOKbySTDekuh5hXgAoLNujI0xzxN
        - kind: next
          row_index: 405
          token: A90y5zrsvjYD5ffNE8tXUQEPN7ODYIFJNRzutIOKP1a9DTjv1mnzdEsLSQQkjkUBtGciCGI2dc0CMIJDrKfxQ2Tg6hu8SimP0lnmu8BOQoWwCJYALK-exDFRKXs3xDb-l3lDiOBfDApHxF5u5kOy85rk4wEx71o08tEK5vCfGyvoKK5agMtdqo5nQvtOm7bNtfM3tfgx7qQ-jYoMwp5qC3ygDFqsUMVSeJVq4c3nFbI
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90yeawfZlnek_6-0krSzan8cjrsvX5xW1B5zKqFd-b9iJXOr8y44zWig6xQRCPEDNlSS1MkfS4ekm9sK4f2DYB6yZgrPELnmlq-iyxs0n7cUElEud1V2EbxHRFbA6wiuu6QC19MqLzJMkI_mq3tYuZFfH0fRlMdAIzwAWeX1nGf1jq6FyY9Wbd0oxWV4fsr7pcy3qdvYBPhYPNBm8K1U_WyFDgsNdQ0Q5BaL3h8bPasWLbYOA
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: A90yiDSUUfFbCzU0Vb52Vd5S_WjK_TIuCqh-msoew8x3iBI6Wpfsv6F265pqliNFAlsctKPGJwyFt0mSIspb70Y5R1t6DmsRV5b9DzlatkKlFgJxffkocYlIiI-mJpwZdXYCyQ2daGR1ImY6hutc6vWzkqln-9BPVrnVqxQKAeZM7Jvou-Zf0IhwtbP3CtRx5opxO0GUopRj2cpTNWh6dZEl_DGvZk2ZgTLNLvEa5ojZMpFlYw3LVn0oUFLYLQH6QzsPbakLzp9yqkH0EkkzKck6zEuM5uwcSdpTsuItPmqIgA-HJTKS1c_1I8ZKnUPP-VxCDAla90oNN1Y8KnYX-UCsHwV9uI2fF9ZeafBzyX60V6M
        - kind: previous
          row_index: 190
          has_previous: true
          token: A90yFmEP-LZpV2LA7ZygkFIuzY-o2op4nw2VKoKiThlAd6GTcXSXJMMyN4ZJWqz39knREugCHuwEl_5uTiMomAMw3ErCLPrImd2odB1LNKJlJdiTuGNRurWTRVEkPbMFSFANCWeugwRGGHV2ZkhCfdtKZ1fPBQCIBI2e3FogYJxtqoeBQwgTFi3XaZkHLwuzFCTksnt50C4AlrV1ZE-H-Wdj9eY2JfEMLWvDeeD2jJT6xChqapW7Sl1NxNsS
        - kind: next
          row_index: 405
          has_previous: true
          token: A90ytaYxeJ8wa6FhXMAQlEwA2Vo8f0HVGXegM-IF1TM7Fy9W9JtAHf31Rf4173XuRs7-lRSz6nqSkqYKc-wcKhEj-0hk8x6YJh9mfbFj9vOnO9-Vcn8AfMtsBFlCQ09FGunMKxqcbM8lRprPrlY2LFnh7YcHfv2mEIKcH_d48WqKWoQ1cF5YWWL5jmuhKaqJ94-uDg38i9UXguwbqX0CDCR24nQhnvYBHPC_3Z-4JvntQaud23Co70PkpD7n
        - kind: start_time bookmark
          row_index: 379
          has_previous: true
          token: A90yYZxRqdYHfuWr3zCXxyhFl2C3W3ZoRFawktM0ACShX6YRXOBMH9d3I9tAU5VEqAaZtmk2aK9hMMKjhD8ACDVZe9TsP30NxkCzsUcMy-0MZRDfqQ1gMJzb2d5UBj_0nG_foakvUHex2SUnRBJYi3nmlQF5PN8IjQTa6qgWDSGjcnqlEwNiAnYWmiqj1jubY3EnV33X_UTegXOPsc1zfbvrx1co_qkuTeSm6dcHkdKGXcLnK0isiFamkpY7ZJU4-dw0hsmeQgFffgmOI6T8fml4qYD_fsHnxNWIoXhdaHFQGmEoz8qA2Uwet8Sf438nJrIwnFnAvyICxeUDThClwlRNedVYaoZzWUcuf_Q
        - kind: start_time previous
          row_index: 375
          has_previous: true
          token: A90yG-fSDisOUWLA7mCBD4qSa3ZfAkHQ_v25292OGh-D7bCrNjtSqcxzlK2f5Q5aZCthK6l-Vgy_cZKdK8hrzis7btVK6fcS5y8d7sOPQUEJWasxVFrvCgUkB_DZzF9fIGVTOEy3WmhXAYzgzgzvhg8mm0I7QKLHkUXEkXy0tGSoknIMOT0eBPr-0jyUmXtduU_JCYtwR7pomg5wc0x7hebituj7B31beTvwdnEk_yIMXA
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A90ykajMn8dAeMb6K36W13GBTnFZuUbJin41t_YmHn4MrqJtnFRCreGFNvXzJtLbEGTMqteXA50e5fHfPmKx_MFQhZ-E3LKQ-0gWWy6s4EUdGQiWNVLIXEvxZ5LusILVbujsWhhnywxQRLbHxgBaRB7IAzyDdGIyOuHiSJLX0E1NbxWyLaut9WBQ2MJ-Y2tny0BojQg1rLpjjnHPx0w3pFbE_JQLBulUqiDQstUmbphWZVA
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: A90yr2khZ_12jtAQi_Syd_zK20SNozWLbMjYJTqT9oZwOV4upv34q5dn8g5sBaNF1XwxoBQy9TyrE4GZUaY1uLnEpfYAHnJniyM-eDBLpSDGGvE2Fll2xrP6TDw4FC5lx0pKtXF1ZLVx5OPNiz-wKzpVLMVHKi1bnq4c_imo9Z35uavELrVCJ4nhd95oyAXOIgb1w3nrxpR6nl9vAR0Wuwj04K1oxPqGieuhfKGpjb2n1iWM0dHyL1AumLKMDecOE9NqmDaYvEixQ_VrAJCX4AKhKc28-_E6c8u8zNBgk9HXsTAnlTLZheXjlALL8TWvESeifvfzOiXFaNktbWJq1E3cpGtnU0kSd7tE_HoLDjley_OGHcAFO-QZPkPHGadB4aX3X1dl6elWf9k
        - kind: previous
          row_index: 190
          has_previous: true
          token: A90yn19he8h9f7SJy_Mz10bugEj4OVv8qEAvKDuoGIPHHkWSFJBt3fAS4lthbJNdusG9nW3MtXqXILVfQzN7QM05g5Etg1Jg7L8YY2fgYczan81aiSMnA_ludj8EQ7vcIvuOPfYuCOReShDcsmU5sc89WFRYcgHJYOIA_5h71pIbmwT_mxZ6-AlVCzxUNiS7BVz5_25j6949AmhPS830ZQddmSYxTDfnQdz70ir1
        - kind: next
          row_index: 405
          has_previous: true
          token: A90yVzGKLMcixyei68QQu1TgM4EOjM42ut3Nopml5hGjY1c3LKQVW2scHmDxiEzFFfRGiPz6WJiQHnBUOc714h6IP1Hjbcq6WZdSeJ7BuZJ-jNkAUjQKEHD0buSV-v7aDMC3sk6Cp5as5gqohOm3KLU3nJAaHYMDF02cO3deU-1qLaQVfQgVHaeaDGy0-5qtBNBBAFqp-RtEKKYGfhKqKr2K1O9GdF2Ec8Rr3tCL
        - kind: start_time bookmark
          row_index: 107
          has_previous: true
          token: A90yxZkaFQ5hbg4yxdUKOsoGY7dLRR3wjT_Ix_UGoX3Db8gmfSrlahbE8YpsTWtDzHMnaENpKq8pBc4SgkO0oQqDZkPobfRDphhCc8g39fxcSHr2A7-Inq2zmH-o4j1QWXjeVtVNRxYqpOvJqwbpLto6eT6q_G1WAiSBfv5EqMdU96JFhQGFOFuQ4cNhFzLIU3Ug8ujhH6dfvRIkcK8_EBfv8H4qWQw_toAQTF5pTK5cXpkU5NuxOZ-qoQlnbxmghnD6kJVybpFFVAxCHihBMGUNRQo7TTWYckqsawVK-fWL1NB2zIrz2rK2bVFHuy5C0R6xMcHy1OR8ZzdviliAdCnLHXQwIcztzN88vKajiA
        - kind: start_time previous
          row_index: 103
          has_previous: true
          token: A90yR6NhG8n_aY-8ZYfigcRg5VnNvhXRd2zmuJBIx0g32NCeGmQHukEv10gZE5WHOwPYtg1Sm_ggvF7Y-3L_GESfgYtPm8syQ0PWLIuUiNbaY_wO2m2EVlzhHD8GM1ASa5q7UYwtty2oTwHvefZvf6v9tozIS3E2vqTuONiEDoJwNCl7c2OemcBWHPnQ251xnkQWL3tgj69QPbQMSNOYOtAyw2wW9-gzeamkqgyTdQ
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: A90yLdoLcdnvfrYhsMpB5hGfC6_eFKXUcBCJRJTVolwqJtvT11OxZJvXgZT-APicn3N2o3dBxw08P7i29k3SbCcJjv4yRGiTO3vDV1oqepmBhgbwURex7jNuSzqptzdFY2KUgpypvQlTbw
        - kind: bookmark
          row_index: 600
          token: A90ykjgqLs8NydmTrkOxZOHTojxt6B8kCZ941g3lPQw5YIegyydyc8Auver9KtOmHTooR1z4qkRCoRJ-yeEs-6KBjx60t_cUu6OGCRNTocYTuixe20f1tImSmHsAQ7zQtIjd5oO64AAxdg3PmI8e__0Fl9W3aWsWwhcDjeWeN7uapkWn-_SaDubZAlxpiNoLIylywqbgx3Qs7bJGBWrwLlVzpVJf4zBmAOo0U4RxxaNUxdAdpmHh_PggcE31H7-DnUWauQ7S8tCGNNcQHIPrRCX0lVcFQ-3tyTTWNAcl_4jv_P3mys8DrIZKTV1u6yECK29r51VUQlnUyAfNSST8s0gLhHaDOoRAwICl-Nf7pSDHe49TJdXVGwuJcmPlX8GAkiguHF6MJFbRsF3sEhvNwymvcth6E9AIlux35A7bwQVDaimj6ulQo0EzUu7ts15VuF09skM7goEauZWTtr2mWQZw_lNUp7D3xW5qC8Jgr5pr7_ys11CtnU4GFvafdxi2oPs8goC-gOXgedfO_PBmfU-yOJjDt4ajVEiGPVlyL_NMdyHP5l-LOHK6IRPvZK4vLOl2cWYsfk6-ky3-WnHU0t4or15fGh6MvlA6ckFSqjd-qw3NbV-26TJshpKhU-a0E_OJ2Y1uPRVck6fS6Ny4GaZ-5rs-YRmA2f56HQZQIOD5fCpeQH4PcA86kJ5PDAKqkCCIgPK-2AaM
        - kind: next
          row_index: 1250
          token: A90yjWczXWUl7Q3eLNyX-lFaZzn7PQm7yRtDuozRQKx4bowhle1JFjfk3fgOYY7Xh7VLST-Nza0cp4T5V6KnsiN7GLlu6F-ithtvQjyWm9IZYTcbkM8UzTud5rAdnCoz8A-PVqTwMwHVE4MtuF4B66cOT-I1yZp0_BBSEWNytR8EWrCfiitPHk0Zpyl7yvfi1OiqqAFBeVCu9eJVGP4eWIUEXV7LffHU1taVN7dPZiJeaUdbBE3OeGRFYM3uEXt-rd8loXQmTgFZl65MzHMF4PNJJXB4d41XqXYbrwsrSYn8QgP2LFp6POIvrJPQPe7u4kNcpI3fvibaG8xrH5KwM1YZuCdQ48EAd2YYChBqkBjFoDu3khJ3OkN8NcEtuSSsarmBtlNhkhWBNMpwunNvHnybiB_Lvjk7TRjvWoyMj07VHDPf2KFO2GIQZJQooFRhcfi3ZEnwK3YiGmFUfr0o9guFZObTctH7jR6iFzzKIj-TSz22Z64ICXjPhcQOnBTojuh1GnWuCriMmQq-ZQOYvn_zLu9MYff6ngdhbM8jzWjFnvIbEYbCq2xYYKxJDJPDzxLhnfYJ5N5YkhXfMn5pU_3pNIZrWfEX8pS7FSdGqkzy5ame04sIgwCTVLQOOV5-HqjLYnvTF3bzmvPKSMHTqjpvcZwyQ5jWeRcyeJrr__-Fxu1zP_8YPMOOk0op3aQQ-j6A5A7PR2P788agZ8h2R4s3ZGh8b0O2qvcbCdlFP0sSwe0agH4dgXXJz95PpPLt1RhhWWiqo-HtIiOdHiXrDtSw8-oqbJSUsX73jNzcJvgNIQBjVYp_vUMpXFSz_FTr0Cp-RzJCuhtVpJHDxLn5mGk2AEGFbSpaL1yhJBcIMNu0Eh0R4hok0RPuuvtgKtkypl10T8xCHVtxlVbeJ23XZbyFYP4AdjyQ3Id9eDgzx68s6EArDe-ffirnvTF2ystIuErWo6hKgAxUirkMcx7Vut4J-oSsvJUsw6jLVDh_-ug9Wuif4b7sQcVFTE9oojhRZUl-SkLpqk9NxrKd2-GFfv_546Cf
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: A90yZ0hLgcx5N_RRi5O1T1LkX4OhFQcBw3z_3nkh_pEt4V04xcnxQTxlPTf16AFHkJPXqTLCuRCTJK8HvUv_XqdZrbL_asi73l15umcMX-t0mFmo_ZffuEPQ6VcTfN66WiRD0KRYd3iN-zH1YSwKoihScwc
        - kind: bookmark
          row_index: 600
          token: A90y8PAEaghQDqnfkBOT6IjFK0Kvt5_XuKF7bkqn5otuQr5N48cy-5esj0i-GNZy-jjmJzbTZL7AChjtJNabb3kqDZO4m8Y9v8585dES1uBPleB1r5deHpAdteAHyo_dJCB5VzskGUxkjDDYUgRfYm2ex3AldsirC9Fm572eT-eDuDN-wwNFHuvAfD4o_6j5dB8wupwjHUwbui8k63ibZzDshl_HufRvGA6kEuhqjdMe93LHez48II66hyGjkPzqb76mf53DwS_zWsl7754jUAVOaBLmZLKGi_lkYhFYFfg0M1zEwufmcWohhGIwtg
        - kind: next
          row_index: 1250
          token: A90ybdJR2sztKzUkOihSGQr4YP8RVjYUM7EXYHsDVJ6qU0rO8TqZOBr5aMV9qZyGrzRJ2bOVfjo8ZEoLXKO2k4j66TJ1v5PCDPzWAAqJKUd9pCe9-xHkhD2nYRKIhv8L2xA5rpRdy8AXlZpcQ7eaePvwvBNgUjzTlCLn5PrbIs5kgv43GTKLu8fhnf5OfCvHMg
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: A90yXLKxrXQ_Of8I-3O5tjme4fGMBmbT3udqU8q8d97kUXHt0XlxID5q31QR7tJyDx8CHZcTnqp2BrFpVn4QHUvXoFimx-Qja6caZvqW0qr6npwfa-yRlDMpnAbGvcLxW-0ZLwI19QyvW-3ngDY1pIqpYE8
        - kind: bookmark
          row_index: 600
          token: A90ydfRyRGasCqud4MF98jmoifVHmCYsY8OHOu1hekzyXGzvCVwjFZKKwFUV13qj7F0J2Jd2n_MrUNeZLhUxB2BgOul6B9DReAxXE6KWNwz7rGLcInw2LnetAnIPbjsuib9aJaaCyZzqlUGfbqNA_TiqV09A1Gk6h83meWW3jquSbCZVTT0VWaQDjSrHQslCeoOVzd65cqr2dVZwdHmQePHzNioxto56ZQdcvKyBNPHm935zAxmMf32N9T3k75Xe5LAFt_MYgsRe4YD4hzkEruZ4_oikt9IvFaW28tRDTyJ0hDN6nFJLuStyDaRI
        - kind: next
          row_index: 1250
          token: A90yEjP7qOPQdDR6-Ro4BKfD95kM_Liu01ZA3p2omJ-2v1HnY2JHLaSgIdFMulR90KBLEEwE6O4HC1i0VVi8Xv7SrUArRgqNKFDPWh-TX2EFStRrKjudEGn9yIO_PO-_3P3SUAMHbpvZq9CGRgGjEW9HcWrRtPrbn09bQtLoYerqoIvJl6gUa-MJxs6x3tuU_g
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
          "version": "fedsearch-export-checkpoint/2",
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
          "started_at": "2027-01-09T07:28:27Z",
          "page_token": "A90yhqSatxyLLKo9TjawQHs04ymelmvrdL3LNCbgJWbJA1xTTZyFm6izGXhB9QSt4MgtvflDEHCwP4xbPJkHESD2WUtucmJyHVYM5E9x7Lu_JMHB04NEo1XxqcTlC91ASK68-fwFUXMzerKxnd8flJHFoN_odaK6kZSTjO-8WzhAwis5nYk-94xIm6VRSVqjP3JLJxf15eouSXk92oGxBVzxk5tfkutVQ5POlIVA8w3eejxoD5joaAZMajnw96YNF10wDWDBCc3qcAZTWPnqkHta94Wn6hp3Uhga2i3sb-h3f0lMRpxoExrkLg",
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
              "server": "http://127.0.0.1:43375",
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
          "version": "fedsearch-export-checkpoint/2",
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
          "started_at": "2027-01-09T07:28:27Z",
          "page_token": "A90yq2behUGNGw-6Ax3CUu87FUwRjwmdHdHIxqk4K3yVeXuCPsj3gETkVa_Y1w8aVjDfuDhVPVATBTp8UAqEDUM0Ky9MgZ9cE7GYsIGiHfQno1mAFzrELd2iOSFCpV0VIfpXtwWCbVsCJFuTUiFAJTQHQPOViSc69eNAEl3McNZxNA6KUJf62k0_YWxGtp-E_ofOWASXKyff9m6TtsIrbXM4XfQxVYuhDFBAyL6cIAiFUEwk_n5RSCDhQQ",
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
              "server": "http://127.0.0.1:32915",
              "auth_mode": "none",
              "user_id": "127.0.0.1",
              "local_account": "root@vm"
            }
          ]
        }
      sha256: de23e150512a0a30928f6e615b744b24ef1295e08265a11c544ebd950b66c0ef
