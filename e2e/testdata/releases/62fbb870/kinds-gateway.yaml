token_key: fsk1.Djx3FicH-ea_MAid7jeaYRBj4BOqx4Q6gVQGhTS4oqs
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"seekable","null_keys":"none","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":100,"name":"seekable-offset","null_keys":"none","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"seekable-fixed","null_keys":"none","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-short","null_keys":"none","sortable":true,"type":"native","url":"http://source-3.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-ties","null_keys":"none","sortable":true,"type":"native","url":"http://source-4.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":8,"max_page_size":200,"name":"seekable-shuffled-ties","null_keys":"none","sortable":true,"type":"native","url":"http://source-5.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-untimed","null_keys":"first","sortable":true,"type":"native","url":"http://source-6.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-coarse","null_keys":"none","sortable":true,"type":"native","url":"http://source-7.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-descending","null_keys":"none","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-8.invalid:80"},{"cursor_type":"keyset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-keyset","null_keys":"none","sortable":true,"type":"native","url":"http://source-9.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-projection","null_keys":"none","projection":true,"sortable":true,"type":"native","url":"http://source-10.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-long-shuffled-ties","null_keys":"none","sortable":true,"type":"native","url":"http://source-11.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"ordered","null_keys":"none","ordered_by":"id","sortable":true,"type":"native","url":"http://source-12.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"ordered-offset","null_keys":"none","ordered_by":"id","sortable":true,"type":"native","url":"http://source-13.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"ordered-fixed","null_keys":"none","ordered_by":"id","sortable":true,"type":"native","url":"http://source-14.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-by-time","null_keys":"none","ordered_by":"time","sortable":true,"type":"native","url":"http://source-15.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-keyset","null_keys":"none","ordered_by":"id","sortable":true,"type":"native","url":"http://source-16.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"unordered","null_keys":"none","sortable":true,"type":"native","url":"http://source-17.invalid:80"},{"cursor_type":"offset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"unordered-offset","null_keys":"none","sortable":true,"type":"native","url":"http://source-18.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":24,"max_page_size":50,"name":"unordered-fixed","null_keys":"none","sortable":true,"type":"native","url":"http://source-19.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_page_size":100,"name":"unordered-fixed-offset","null_keys":"none","sortable":true,"type":"native","url":"http://source-20.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-short","null_keys":"none","sortable":true,"type":"native","url":"http://source-21.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-untimed","null_keys":"first","sortable":true,"type":"native","url":"http://source-22.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-keyset","null_keys":"none","sortable":true,"type":"native","url":"http://source-23.invalid:80"}],"token_key_file":"token.keys"}'
gateway_config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"ordered","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"mailbox"},{"code":"source_matching","detail":"","field":"to"}],"null_keys":"none","ordered_by":"id","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":1000,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/ordered","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"ordered-by-time","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"mailbox"},{"code":"source_matching","detail":"","field":"to"}],"null_keys":"none","ordered_by":"time","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/ordered-by-time","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"ordered-fixed","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"format"}],"null_keys":"none","ordered_by":"id","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","fixed_page_size":true,"id_bytes":8,"max_page_size":50,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/ordered-fixed","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"ordered-keyset","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"status"}],"null_keys":"none","ordered_by":"id","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"keyset","id_bytes":8,"max_page_size":200,"opaque_row_cursors":true,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/ordered-keyset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":24,"max_row_bytes":1048576,"name":"ordered-offset","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"status"}],"null_keys":"none","ordered_by":"id","orders_ties_by_id":true,"paging":{"cursor_bytes":24,"cursor_type":"offset","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":24},"protocol":3,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/ordered-offset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"seekable","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"mailbox"},{"code":"source_matching","detail":"","field":"to"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":1000,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/seekable","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"seekable-coarse","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"status"},{"code":"source_matching","detail":"","field":"text"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"inexact"},"time":{"end":true,"start":"inexact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/seekable-coarse","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"seekable-descending","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"format"}],"null_keys":"none","ordered_by":"-time","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/seekable-descending","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"seekable-fixed","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"format"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","fixed_page_size":true,"id_bytes":8,"max_page_size":50,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/seekable-fixed","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"seekable-keyset","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"mailbox"},{"code":"source_matching","detail":"","field":"to"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"keyset","id_bytes":8,"max_page_size":200,"opaque_row_cursors":true,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/seekable-keyset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"seekable-long-shuffled-ties","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"format"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/seekable-long-shuffled-ties","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":24,"max_row_bytes":1048576,"name":"seekable-offset","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"status"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":24,"cursor_type":"offset","id_bytes":8,"max_page_size":100,"pushes_by_field":true,"time_cursor_bytes":24},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/seekable-offset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"seekable-projection","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"status"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"records":true,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/seekable-projection","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"seekable-short","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"mailbox"},{"code":"source_matching","detail":"","field":"to"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/seekable-short","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":8,"max_row_bytes":1048576,"name":"seekable-shuffled-ties","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"format"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":8,"cursor_type":"opaque","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":8},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/seekable-shuffled-ties","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"seekable-ties","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"status"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/seekable-ties","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"seekable-untimed","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"mailbox"},{"code":"source_matching","detail":"","field":"to"}],"null_keys":"first","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/seekable-untimed","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"unordered","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"format"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":1000,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/unordered","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":24,"max_row_bytes":1048576,"name":"unordered-fixed","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"status"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":24,"cursor_type":"opaque","fixed_page_size":true,"id_bytes":8,"max_page_size":50,"pushes_by_field":true,"time_cursor_bytes":24},"protocol":3,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/unordered-fixed","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":24,"max_row_bytes":1048576,"name":"unordered-fixed-offset","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"format"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":24,"cursor_type":"offset","fixed_page_size":true,"id_bytes":8,"max_page_size":100,"pushes_by_field":true,"time_cursor_bytes":24},"protocol":3,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/unordered-fixed-offset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"unordered-keyset","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"format"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"keyset","id_bytes":8,"max_page_size":200,"opaque_row_cursors":true,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/unordered-keyset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":24,"max_row_bytes":1048576,"name":"unordered-offset","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"mailbox"},{"code":"source_matching","detail":"","field":"to"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":24,"cursor_type":"offset","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":24},"protocol":3,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/unordered-offset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"unordered-short","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"mailbox"},{"code":"source_matching","detail":"","field":"to"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/unordered-short","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"unordered-untimed","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"status"}],"null_keys":"first","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":200,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"settings":"%2A=60d29054"},"url":"http://gateway.invalid/unordered-untimed","warm_connections":0}],"token_key_file":"token.keys"}'
walks:
    - query: custodian:carol
      order: interleave
      sources: [seekable]
      rows: C8M_OhKM_OTbkv-J3PX1htEr9h6cpXJzFEmwLbzfWmHVdz7Lwsg5Lxq1pAFRcOyyyYQGAX6t0YvGdG2yqojBJpBMkmfTG8kqLtqXBlYW_NE2EEQzROYXTQXKSkkyyyycGr5uR25DkiLizjPraNL4Iew7iivHvpEl7UlE-aD6zK5Z572cdlfnrrvW3ahZG4Gl7V1nGIMz9hsZMF9rr1Tdr-1xw2P6f6vSTrGxMfHE6tfiydAf-VEUbG2C9CFwIkWp5mqIzCu-Jx3XuiuUkqSBGOrEScW1VyjTDRfAjyKIPxobpKgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BiSJbtDhiI991QBQI_0K53rZaJnPWSqnK6PubzOVWnMW8JPF70i-v703o01ucVG83lRPMaKBMcNvCe_33bpxH-_qk2Pp5TMkvJy8QPJv7hfc5W2WpeT_94K8fvQj0cOC3w
        - kind: bookmark
          row_index: 202
          token: BiSJfzEGijupY59Jf3LCI4hBqlSTcP6I1XNrVLiwFOoo_v-1pKIahVfnG4Q547lp-Q8bNcVGwbTXtAmMp-xSm0c3MnRKowd-vzpeDv3uv2AKj-3mmE34i_kfR8LkbMVeQT7pNdRqB53dtjIy6XH8rLEybjebUFppERBnzqwsLVPCaBbIsiZv
        - kind: next
          row_index: 422
          token: BiSJ1hHE1HF0AkwjKiJezkUg1rFNNyiO64Ndjswgbmn-Te81CQBuokyLY_1VJWf57Ry4qw64fEo3Mf_STT6_rkCnhlnrcU1mUd9LUQz0LL7DaG56vtEFyK9D8HBDI96mmNPW
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htT_ja0-C4MgHwVdeZstR36QrcRsgE-UAo1WUqaZZWEr9h6cpXJzFEmwLbzfWmzF5EniJCghpUifDXYGSxGaSRb0YDpAxSTdUvfgf8HVdz7Lwsg5Lxq1pAFRcOb16RZnGSQGFLb7HX0t8xGEtJHJBN4asz0Ixqg5KeyyyYQGAX6t0YvGdG2yqowyH85C115AXll9fxznmTaCk3kBHvexmSVdLFDL8djBJpBMkmfTG8kqLtqXBl1q9ZuJCL8HsiUMJ1yy8-UI0chUE9M1noVqHiqqkbYW_NE2EEQzROYXTQXKSk7FpxxHc0SlyjaJMwnkgeBOdaoGqK1rm36eyIJNhLkyyyycGr5uR25DkiLizjyZfzYXIMI6ddHFHhDY7B1CbNApuTKJP472R8aRzWPraNL4Iew7iivHvpEl7Ua7a4gfzRvWK776e2eTN8U9uz5smXDRAXZ4twCi7qlE-aD6zK5Z572cdlfnrrWoqXw4gDY52Vn_xrhHFF1J6Y8w8KcJKeOdnFgBCCvW3ahZG4Gl7V1nGIMz9hzXzHTvu4U8hqTaQNhvlZ5yzR93KvQP380jJd8--_sZMF9rr1Tdr-1xw2P6f6dRdEIoWeCpSmDIFANvYSO8vSTrGxMfHE6tfiydAf-Vzz8DTHTziaNjeKK7iczSEUbG2C9CFwIkWp5mqIzCH2cPxKRpsobuvo-ZXetwu-Jx3XuiuUkqSBGOrEScYl45VsjFip0aW420uNp3W1VyjTDRfAjyKIPxobpKzxPmdfLmOjR2wBgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BiSJyZCShHaGr0xn4-zYK-SlDB3kq_LWcn5cekAaUFPwRdixWvx48i_ERaL7YUz_iMptRK3HInZyQQA14CpcMZhyMKWUQssualROOg9ge4eFkMviRccyKt7XiUgGgx94EZm31Tjcf1XWJy2Oww567waYpLnovcJIkdrdFXwO9sTnnqeKe0aIYEX3LDiYyACts-CDGWwNMes7
        - kind: bookmark
          row_index: 302
          token: BiSJ1j5ng1SMvRU28GEJf0QP-Jbs-Sz0lJPirMEoQkPXgrXqIqEzoICxYket1e5uBJV-nVk0p1jar8bSX4_HnqcWbsomf6p4F6OahYpYYK0Y_OciJ4kmHExcNXCzlbJ5MKRz3gEHM3cXyD31B3FjIcQcPxcNNTErFoa5URZGV_WRnn6UjBNg3Vk_knwUvPFlxKGHU-pZbde-rJDwQEOnvVxQL9BBvYRSG5xkW9qEQPg-pmr4w8pa77S-jvDPOt6p1EF3V4fr0FpNKhOl_GY0oZ0arCh21uvlV35E
        - kind: next
          row_index: 630
          token: BiSJ52dJefqemfJMx1LxHJLpLKVOkMSYnmJ6dqiKqzwRrb4ZkHgZp5sXk1xZyhEXWOhHOWM1EajqIdS7VrUOzLZNjVJAlGXp8rUZdkj37OHbI43JOCnaAdXZu-D_2e5TPO_2dXPKrm7qWPGv5vxads5C9CXz-pd1BNK1pFE5NRbJ2aV3kxY
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJ7qVqSe2n0TvgBq-Wfq3gZXlHvfFvplLirGx9V47Zjx9mipcXJEXsS3N5EBKFywPhlHJGyzXv5YJe_vkHGl5O4QNjPkCZnlYIACqK-tq6_r_srMuk7QbaQQdkStPOPNBPiSMJxj7BZ_Su_izip9tUc9ogkpw_qGiqYo__NNjDxJ210aY90D21owFTKxNnkdeyQ9LtksPZ7Ry8E_aNtVDs33nSqIk_yhPSlb5kH4mCAokO
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BiSJkQJWUYF_7EU13Bizuu0Q7ecpWNXcLzs6QRz4FJp7H0RdEMgP8ztRvVel6GnU_pY1g-h03TpSPb_qGwtDqnHIxJeswNaW8tkb1IvxZ5MitcLZ2YzNlOSzpZibV9BxtnEOghNupkC7-45o-MjQY5BKJxSLYorbzlsQfzqBrhVA35yisyyq2PXggnzBwoaEEejjNJhwi-Co6N1_CMcO7hJbXM-263pFySS_J27P35QAoe4iqd3cvLimxhz8269n2vBNDZ-wZh6yc25ussdX14L9xf0HeJVQmKKnCoFK_PQv1I53uPn36cLlTX8vc6Cg4ulqNPo2IA9GsApEc4o7TBIHULVrARLQaG9DbmgPlpon4DEny3FQxCBK_HBVfFqPdGW4Y904
        - kind: previous
          row_index: 298
          has_previous: true
          token: BiSJR9YDoJAYl5pQxvw8-VMsQytLvYs-Imy6lu9M_67zzqH0P9mMg-QwIB5G8q-7ybWbBEi6BAt6d7NdmLbehIAE-xvqC-T4Kj1DK8qL6rN-EgTEDZPv8riSeKFE-VmrxlV4YzNW2QvbqPRuOxh-yQminG6jwCC-Kc8hy-Z1a9_V6uXR9pZ3jJ9UrlIJyFuH3HYrig8bh7kW01eC-070Qboe6A
        - kind: next
          row_index: 630
          has_previous: true
          token: BiSJ5kXEgMQGBRC5S_f4hxXhtochNDeGQQKlqTnr8vDzTVGszBi1ralwFVHmcwI_lkDq5-Ch3S9zhForsdY1tbuDeeiFkOujiBhGuVpZjMpb2AmN0d-bwW2isE6viMW1Mx9jGSPrhZsrm71Mmx4q63S1o8j6MPx20PcThS_FFZyqmnOw8RHL45hE3mHX9CimZdT5Uje_FqG-jtIA--eB4DgFgPvUKMIJ8rFvl8123ZmeqWQTNbYvK9P9bdt1RA
        - kind: start_time bookmark
          row_index: 742
          has_previous: true
          token: BiSJNzIMDhK4ulVhUK9YTxTGf5BBXG6rnvgoti_He8lgPleiYqwKFls3r8cewiMGeaDFPZDy-aAS1S77O9u_ou6NEjQ-DHsoSZDsoX-w7gFMmB-afBsdNoeuAWK4XBFniD-j9iJ6l1Ftq_lqVfFR-khzCsewNCR_9KftqA3lFmVZ1RzIPX1HnFETUc3NjAZshW_w23t9nSV1MIrDhey4ChUsYiiDgvJMHMwBpkPz4pi3mrrOtNXH8iC28-JNDhUH6exF_LLLl22eVtt_IAQXKhOJYLCmjrIRIsyXoEBPzeLcrUVp2qWXG3wsxHrLMwoTF2VbD1lDt2cIzKN4WQ57npg
        - kind: start_time previous
          row_index: 738
          has_previous: true
          token: BiSJ3IhJUPlZdFMOyA7rQhqd2oGrCbFN8mcQd9GxfgoKI48bPAwxvkZf6LKyRng8_LqUun9-b6G0e0dQDCLO3W5BmBb7lscSIfSnWWuJ2aml3n6N97fdVROW4NtRgBlYFDIOpSNh96oRdvMnAEmLnRIBG7zzayE2qGqqu3vFuWu9cuQtnH6J7p5f0R9QCWuIeog8uDotWfgv1V8nmwWRS9l3CSo
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJ9jeGcZ6aS9WF1p5GPN2XjNFvXNC-zSk1D820tNHscxerWejduQJIkqE97H71wBWoja7xcwBW65Cu7fJ2WSmYcmuw13_BeMDETZ73QqqHhArvee0Kwz5XeCX2DjCtZPgXAnWxWKLC_SJqOkUhCQQn5B6BtYU3-YyeFwAnMEq3SiNDPv3aOvNxsXWQY4fhF1Wjm7pbRdgxwLbxFu7CnTJTth5ZSZMtfA
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BiSJXWajCozMlZQOFeOuiVRt-qaeaHOc-Ws0cg7s_UHuQbZBTDwjZdzgt15g4vA4R2Ox5p15d5RCAEHNhsDIPc0dT9eGm554mjhTwX7DbQWBKGfIGPhEQJjQEefDxnjW6xey6igbHgfjm8gFMuR3sxBTacU-yCoUfmISqB17kEEwWJtgYvWFWFDR_rDGn1YvEKc5wYJfWz_OJU7D7uOi29gNG_K5GUlDDQDpYERWMydfMm76YE8mPRUZQ-P3A8BmF6qb9Icf3ffY5ZBWhowwaMoTkvp2j9jOyWihHOJva55i21yGzwj6kJ-wi97Gpa0BInvIxB4v92iZHPLG2sbLQl6way7Ust_gHjvfAcQxMd4bx1J8NYgtiZCES-KPks6h
        - kind: previous
          row_index: 298
          has_previous: true
          token: BiSJq9WmXiwaNFTORuLbI-B62A-4nAnTSnsKDTLjpdubYI5uiRILSR4QLgDT8gOTzliU8iK0XMhKMsAS6EbVY2Z3CuVQn0Uwkgdd72DYf4LePd6_CDpKEnL81IU8XeyisKnPJLZYrEji7Qgye31wdXplGHX1SGdGy8ke331kDZuS8PEWvj1DNrTPheueboL8l8AzIcLTl6Jv2ghFlC359Ao
        - kind: next
          row_index: 630
          has_previous: true
          token: BiSJIrDHjyYQqHs5rya86k5cswOgTWkevMPRWk0ihZvh0mGgY2m1s9KGNwtCi45u1psxkwbiuc7hs-D3Dh9mI3v3dSO14f_m998MGD0AkF8Y0UlmQ6Aru7kWWJ_SemAX2rT1l433tJWHzW9JaRdWqUmwgZoUOzk78YnUpdI3woflug69aK81EZUkXTvZVUcKwgijPkX-YZN9pIX7CFYsdHEVYoKsf7ipJJYg6SillEOl_4KQZR4jQI_RQX_TUA
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BiSJW8KcnIWRMIrbyHKFr3eMY9D7VDqLLUD1k6CxS3_0ZWEDG3nHk8qJ1Ct5VXiCK2dz4XRQrvoKZX0Vrrh3dDTLAMuCFhxRU7q64KpzK_OrEWRvVzAHSTNUVwyhwP0e3LNNVOQanqblpnFBXY4E6eQrg-RRZHxM1CcyZtQP6KmU7msUehlurnc1ZP6NVhfLJ--VVQNeh8prvAgs1n7w9QokGUdN3udOZe4GwGGtU2n_z8DDG1uc7t8vHthCEAzkdDVLQObYOE22sqemAIaKccezCa6nhbLOmpDOCGYAzP_ZhfewNWLaZu339qZIUDYuAFa_ixYwPuQ1JvxI
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BiSJXJsPrbGfJDV6PX0YYc9dgI7P2X8qQyB6Lh_6xF2UL7iIlVBgjyMhGY_X2GQK93Uu6o3l3yltMZ12AH0Ufv8_SgxCgGiNn0XNVt1sRXsODasKnVCOAL64WcdWT-pv8OfnnfwLS6PDElhTOz9xw_4uta635Z9JGGLCH3UokSgIOD1m7JGqDp78mVYBd1WGiihEvek_LJyWXvtF64OPafll
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJtIqtc1AsGzBvzxUckTOhqjmmiZ5pTbm42GCHZtpJd0GGolCtpXOW0bs-8cel8I1O2zZffMY2Xi8HFmAfMqtpZp4UtNykLPixLIH352EAStt1by8qyz283BbkVbtsNnZHq7P9ckXBAVwS7cTvupDoRNX8IoGQzwmn
        - kind: bookmark
          row_index: 47
          has_previous: true
          token: BiSJpCpS2bS0hH-H1myYGRflfnh9bBjnfvpHK3cNeVd9U-ZM_G2KTXXxu9u79dBNQPTKipDF1YJnPw0AxbD82lXmNXW88Q0YKH52oH5IKdWVtWHw9j_f6H2Jyq9rh2-QfmPDUbCbubJtiVzYxsEYSWyZFGOnco2nJpyyboIlT34BDDF_OCSAjmLGyIhNIydoyW20QGjZkp2zYg2Jve55K9KgoGEabXLCZhe-D-jBmbsDNP81Hzp88a5jbEf9hsfwWOwu6sJ8jJ0BQ2neMp3AymdvycY
        - kind: previous
          row_index: 43
          has_previous: true
          token: BiSJ8HDa2fZaVYr6Z6oNO8VV1TgVLwl5LbjnJwwhpjp53u2vAiQFyvZgmRioaPgzq0HRLscvo6dAhXiSJQUlmMbZtzbGry4TZfUcAPTFIAc6zzEEXkFm-oH1tFfmX2I6cbY3TNlZ2UdteAwgOZbflABDgzMgG88
        - kind: next
          row_index: 99
          has_previous: true
          token: BiSJovh3DW1nWu52G380HrX83bXH9SUPeFZKwgbZwrtI3cnBXk239gq6MNRHrkPRn4nZjdgm3FShjbxyFJJmbcgRPAOxFqhC5LSdTCzDSdEyiN6rspeb5plvvsbXlc3zp59FSUWXWBIpjwHQDugjV14MwR3ykfPDydmVACA
        - kind: start_time bookmark
          row_index: 119
          has_previous: true
          token: BiSJd-jEO9Mnv465hp2EYXRt3D9WKPw39HHqAuGW5BhBWahBwaVd_B7BkEZUtt1e3Q0Adr2m24aqJh48V8mXQj-2JPCeEerS47UWHELw6eqAOQ3qUzYMWd9MmTTjTnjkUHV32tDRJwIIqG8F4F0kcRl65yHkM8cqo1Rn2FZCvPnHSLqX-vbWNHe0goEPx30NJM2Q5DfDoDXlNzcDCj8A1fjXb4ln1miei8gDC0J8
        - kind: start_time previous
          row_index: 115
          has_previous: true
          token: BiSJRw_ue1s9I-y-w2vMmTQDoUABRYfYFWCHzN1Uaknk6tXl752asIanI0a3QWX7tXaZbHLVEB_uJHF8rKsjk-E7kS4_SxMYbkWOFCriyVWV0whr8lq3ya-XSt2m8y3pGwzbZ7Tg5TU279h6WMmmsYlDow
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP5jaw2qHD2PfeoD49hKoIhnMBD9eK8aM8qgh3HxA3eNxQNzdq1QXxkwLLxFRoQm4aW6lMM4F7dLLAwNRDcF1fEko_iZLYEnrCdpDL3rdyy0eN8bONJ_3y98-0GLJSEVHQeqXOyDysm8EkBTS9Kz7SdRN5vUW5zUqIz9HjcUIQe-MsquOkOPeZS3pPL2wCF2Lf1rhBIOTFhN0kk-3lkfDrlSNlIVmN17ax6Cmn99SP0YemQ4yMmIaN9eyikuaTeFXGYh_WYGky0Oc51HEO3CyHT1a4EWa4TX6H58vCo4-zvR_ydSqSFPhEUsBQigAj0JNPlb3sLyvYA6tfzGBrJ-Vg4HkhE4OYSAi_ycwpJBHfJ72eNPJmUrEqttgNA_372DOXAyhL--5Rs9ISQkk4rHuIgmRiSSws1LpUB_2plMqXFvgLvXiVkh2YB0KHuTpSqhmFmMIp72HquRmqTISyz1kyG1JyBP72WeWLPoxbeAL5idCIUUP6luiekPu2wltk_kkXiPDxrAJp1LDIR2sMVUmMLiCsiGatSAjFI-bJ02HgrD-lw9po8Pd7YCM2EkhU9rbY2i5ziHKgRAVZgm31j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cCugxDI-Ap6JdjoQH5TpKjfT00ipKoWFgNg24Qk3gS1Hr6qgHBW-Slp7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8qd7sYyuRcC2rQZgohRGj14kU9eRn_dXACn9O6pZ-jR2dft9CZjN5OKYPCPIvxAw-xB49_oxn1zJHJUnkbuXWNDZbg6LwsVLMmgMMGULj8QpKegu4m2WgJcGZ5G9JMqLzAAuKDlr-U4GPsnGfzhnKQ6HN1hLhV0tp7UAepaPmwkUPCbuHsvi8ZsLqFFMXztHd4ietaM2K-KGO_77SgUBmtWgPs8uRfE14qXN9KwntbWgKhf9ogben6Z5IQBG2jnA9E0nfDhhAcF81r_CeC41ZjgxBRzMrIGEd6ecfit3W4kopCZi5Jxw89v__vGx1FhntgVpoLtwNIXx7HlTXKaqPZm7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ3rje1SdDWpVftf4PNKGuVs5vqzbzveDy9os3LQSY8xNE8-uh0djm3CxAZLcYp0rtStozz-OOivzbyIiqFqluRCA7Chx6H-7qMtuqyxROEKpsJIa5lDSNN9SoFgR1FSxhM5qD0w1muu8eaSU8_AeESMAJ4MfJkDnvNCgtq8h7WoTK_KuVCGr33bWGxwUPL_heM6U5pOiYzRwLv-MP5qcPNfDQD2jCBucFAGc
        - kind: bookmark
          row_index: 246
          token: BiSJuVLmiLKXVSmf3xJFDNlvy17BDsMsrdOAORKGuqm-JDX7_mWi28W-Sc1Q4PceR05h73peLm18aIJC02KcBqbyqITAIcO8_758qIEZPO-62xrpmB7eZ5vea0LoCl09aaktPs0qXE2772wUKWErJrXpVK4AK6UqG9Z2Ic61PQct2MS_vCQijkbffj0cmCvjwFeczhgctoy2fFnrtMeB4QNfPSwrQ4zlwnj3w7yYXL1BufsS1rkeCFXsGAKUwlgvE1qzyatQs-jHJbd-PGgnCUA8L-5NpTyWWMhn4EXxybb_N8hbY1pj6qemWNrz8C_wfgy3gw7h
        - kind: next
          row_index: 513
          token: BiSJvqzL0vgoZ-Er2N5jksm3nKkAN9PJ3FXJqOFlU75Ac_NFHP01fe_sANQioFRMJ6aeBlzqO1UT_cqDuamfgmLjVhF_qjpQSHsVsHftsPiajoRsmMYavq3RVVYNq3tR0ZO7TIBWSGDTob7yv0PWXQ4dphrUCLlwctGFqUdPRY-VqkFsBuUcTnotmUO8konQ8ulGhgh905Oaq5Zkw2q_zs9NNi9x
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJ1rDvf13YzbHH3t9DkLp_UAqB7imfMhEqwZi0f-XQnH6fCYpo3aONewWKkGh0O7T-AAJ2MXwYOFfvU8NV-8P5Qedw4X-sxXBLeO0SM7nzVbhUba4B0tGZCyHjHyN3WJEr2ZGsgIK1uQgztaxjaliP6ygDhRfzA2PLltWA_wspTOZ10UVxm06oD1HDHOgx8_n1Iczcxh1gq-Z7fy-NcL-YnrIWB595HS6SR9kFAJltx0Ycb35ZLeHJCpEbfEUUdGTNXmpTQ68EKLfUCBE
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BiSJUxntGQx_8wiqClZA8CO8cJooIAQ3tGrDAhmdRS2tuw0VTnw6ZgjlGXIDDMfs11tpPkjsp075NehuLZZARUDWNkcpRSE9VNJRwgsCi2LRGUEs5eaaddD3u941wLngaVTuhZFm35u6AP09ffIOHbW6F7AJ6w5HKzvm7cT2vudUG3hdtjqcKhlpoAJvS9i0l7YVBShnmhFmIWCUrpXLT7c7GzNGaX5SHNcT5lwanzHoU2WQNahq2RbvwueZ8pKy_dNHFaHz8LnjaxjmHdO-vkwjaAsPrlaf_Nwd-Fbi85EwtgNahpFVQ4CCZzDarx59py5m8bkUUYEJf-b8OkfOfNVOtHhvpQcX9vFaTGiGWoEtbhQrscNfRPEsA_XTanujmjrJcG-wQ4bBIBGs06U7QyDuFmSaRNU5mdI
        - kind: previous
          row_index: 242
          has_previous: true
          token: BiSJTqT7BqYgq1FbueRlAZ6kJmNYblPFnBqS87ZNMTl7aJSRu-5GceHr4ke3iyi20ZifmFRGl3rpKdIH5FFH1vuUMs0abh9ftoZHaysF1UyaRAVOQXDDyt95YfRHaCe0w3r0cQcaOR8DJ3eQ5bIzlcrGteNe_GLabQaDXbj7BqEzEpxJRglmVNleo7fUPKBGPMtqRkNlBqXsBRg21mYcXWfm-ThOlFYYUK8Q_nJab3PuGksgVg
        - kind: next
          row_index: 513
          has_previous: true
          token: BiSJZneXu-olO7MX6AHwabK56gMMSjyfSaRUaSDRfFR-Sq7Udt8uZVW_12QjwOvhxz73L-K7HcXnjTSNArtzX6LHU9uGyEi2ywV7x0UbZjyQWFQQrr2uSqkpSDQU9VPLxxYlw_XgKlO3w0MYHYHTqchE0gRKBWe1ChDOHliZIxSfoQcnMz_5e15yq0ZTiUfwtQ-FLOKL1i53-HJKw3Zav8Tieq-btiDBjDBS0mBsD6DjT2YXqfd5NqzE86OWBK5Um2Ef__ryIS1y
        - kind: start_time bookmark
          row_index: 606
          has_previous: true
          token: BiSJOCS8OK3lJNo7zxyIFSIdGokor4BmUDTxK5F7HA5BfAPYZc7jHmX_ddgK7k0Qe2Lohk01YTBs3eKq9jR9SYjvQrpLHCMZVVfDVTJLOH8r_VQsAaKgw5JocPhbJdTAj_975lBZQedr_hREhRgyeJ3h7nu2IRsFOdq0tHJMvzb2-mjQrXEcAg8Pjvn_nts5KnLPxSsxt9zG04cXTozathr2USePayijzOJXVC3t_JzrNKRzc7_JmA5-xUNRp4TvapMMq0FlO8vciE23Ny7CA1hdNKWczg8PpgczFQlXepAYe5eSAZGkwO-7lvHDlLes-ZKDJ2xBROlvT9nmlMrmQaE3P6Im0r1o2jW94o_H-BEA1IiT6kqydb1u9kFU15AMA29rT00-fiBcjxlCZn5E0iPsZpxvzr8KOC39
        - kind: start_time previous
          row_index: 602
          has_previous: true
          token: BiSJ9F8f-rKtOyDknsAq7F0pKbrmu2sWYHA6kyag7ujEl2Yu5H9S4aUUVa7IwDEz8eVx5laereKhL0i-oxnLLln0uuSY68pGz_5w0HTGECQ29jFxNKDoStC6oL725cPkhHdcMgbOA3cnJJQv8Stqv9uMnEnGRLbSXJnaDB_axsTtvAwvpGKkGSOevivgkjzd2HDSPjlWE_2nvlCKctQE8OwsypHpeIEVYy7_AJStWA8E2g
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJq5SQR6v-4_6dzdNiRHSjHCeKBz1phNcjzQdsNrYQM3ZUGbdHjRrXX1sh7Gptw0PCUR8C10jcX5b5YvSsKGM43upO0hpTeUkuPoZNZyJEs5NwAuBpVD5t3FFE9AeWE4aPOZ0ixS6I4a5fprlX8Ei1d50BEhTtEzVEvW37XUlPov6Bv-lticuKkhirOOcB7MPvzfn6HV4xO8NWZduuWakB2Pc1FnxBXfQw5hsI1ASxAw6bduFEAHHWUZcJZyp5YdNotgjzeAnXG3E
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BiSJ8ZwHfrVDJYV-im2UrfbPyWJpNWM9KeR5Q6agVDkNBrr83fkFsM6SO9ERoVOM5oKGVTcs-MOKfboSKyOby7EstdKfS0iwgfG7TpGeBreSKGfLYQMD-QCt08yIk_mybDknY2mjsu4OYvoW-U36yvXrL_zVO4oDruZ5UXzJiALTn_fN52aM32OUkJn2a3ZYB5sP8Nj8V8jB77CzgBQzl2jWMI88FIWKtMgdjwjJW8mDGiCVQ7XRZIPmGbg6OhxpohnHAUzEgPidHKpj-03FHsB-ZyJLUREfhWUDI8sV0oCNVdZzZwLQlw5g79hw-2_NjssLpHY6QqF3hf28vaM2ZhoOQ4QHDZ5zQ31PEhQbI19EgzxwuZqBviKwMu9NwXi_9krsQuenuTwax-N5b_bEKVrDAvWdLwlaorERnPM2RQc
        - kind: previous
          row_index: 242
          has_previous: true
          token: BiSJqe_AS6ZMf_8ko2on002H15OdOmA_MIfBuJOWPkogUuLLXZLFKFCpgpzlz4WjovbDcNYX44_hrTxtkcydUGx7jVhfJwBWL7EGPwhsdRUNiUTe0kKTy7_Sp0rIaklWuOgpAnFD0mXRJ948ekqIXGWIfkKKIgbmcer1o-Y8FoioG-boUcSY7MqmUs988U91bw39uaHs1thYrygWt8f1gA0kx2Zt8cXim9pFyUeY04DZ
        - kind: next
          row_index: 513
          has_previous: true
          token: BiSJ9Y8FLurdq2IgzlB-XLB_SMlu_UzJlPrzzCCXB9Jhy7zhFznGo0YR7wB91YojgH9sldPuITaVQsLEDEazaNdH2-ZSXEVSNxdud5ov7UN0ksJgFRXuXYV5tHxn1-dCEX6012yGz8dbai6xzg2KhKMDXTHDnc0yzXnq0NezZbcBzhkagswVthg1T8JkH_GXP3ikIUKGMy3uLeL8f19jZD4vtPv5VJuta76Zhbc59FcWgTsq8pNt8XIVuE8ub2e7sBRwy1jDMZkwuJ7KQlnSG2Q
        - kind: start_time bookmark
          row_index: 10
          has_previous: true
          token: BiSJPlYNkRl0Ah-vPHjnNUiXZBvwezAmvtAvn7IYzC1JcegBQCq4ajuo1TNZXZUTcVK5fGc-VTz5zoayRdzQAoU-TYiF_zeUF6ujaj7B3j8cp6bEzf-zNwKjgYxtIQHKSMM3sNcqgBf6ZZbg9PNGSimWymnuHBu4UVYUt8ZnP8y6jaC8fYOmvFFzvpx5bJmwFhxG_5gkP1wkDOIq99UmpA_FPFBiffNH0YXqBczpFY7qQbt7StG62-WCu6FUdmZdJ48aalSreM8w3GcFoDqUK47qA8Z-7PoEXQuG_WXGtg6mv0MTcZy9iwC633VrTW0PvV1g5yzHSiZ24-w6a2QywHiWSVB8rrczbeeJ6PLwhwFjo1hpuDmggKkEIMN7qhAqyQBbEC2B-lkYJcxdY6KE
        - kind: start_time previous
          row_index: 6
          has_previous: true
          token: BiSJSvxuMQj91eBcr4EJy7tcaj4IZlLvoENwYH539eNmYU_Q6v-ASBgl7YgpZgf2uNBnm4O-jGDWPbild55r52rd6qaTDfPl2jf8SPz8A4K_5aTsmUiHeBXXMmFsEj7oojmEYs41JqbEO8PZLFYkNJdE6b4JML7oJsJXYoTp8uDG9YyXkVAFetjWkfibnqrR-ILdAk6Nh_Z7Xo5Al6vPb8A_KzE24RPkYmY9Q14ONldBkCs
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: bookmark
          row_index: 0
          token: BiSJZBVqvJ1AB6NkN7r-3xM4Xc9xeMEGMVrrZL0CmPKOK2yQiKKqLqeW_-v0rqJwoiGnJw0r9HfrEKqGIbzyB9V28KOEfkqJCvdsBRKQVrRG0AxoMkd4y9Se-wfHCqlZ69Mj94n2nVJg1HgiGn-tgdhJkp2DPjYK3fLsZ6L23-NSlT3DhcIWf3iYvEkyAbMdHBBqB6GEkqphvhhQxgTYYYqAbt8ohsrMSA05pKoyf_yrfiUgxI0I8vgpEktWAnsSfg
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BiSJYGcFF3rvdAQATkZqIz6wNKjGe7WUiyGg0hYPMgZiQDxIS1ZHODX_7cynmRA9JAChtF7Z4Kl9a8c-UW7my2Accczvd0rojU969kqHTn0vgEJM0Z31-UNRUAmYsMempTH7uqoZIcYBL8yFbxKItLLLogmOMAE4dQnngGcpYeDod8cvbfgNDezAdxMqAsKEl5AsWG-6d5iERFgali_bvOGjk-Zd5fLcXEGyKh3m1tCUNEUZyf3nD823SRNxtpb9Jq4eYLNbv64bM3LQMw
        - kind: start_time previous
          row_index: 0
          token: BiSJNmG7U0BAG4LROlaeb5uprJ7_jyOwt5C5wRmCxf43WnI7l8jXNoOnKMh5nvWOMMS8hwr9LtaW309vB9m-J37vCDvjGcBBQY5vk8cavpV5vIjAoRGa6wzaa8E-Po5BFyBeyEMgmQqVrTFifFK_hIhe
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPaeWIFMW5X8g4L3UaEpff6WoaNRaXcebrNcIrU-B5108GGMBwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ0c22NCC11BdNjylkZdexPpt7CzGZAOVIcnSEAv-8IJ3Gw2rGKZMf2gxUtyVpY1DuVvndD-6A2nFKpz8xAMGbmZRGcM9hBgrIoO6gn5O8yXnxhjIUTMQt3X2Jt2hZ70zeJTw5XKgRgO1Q96I-F6L-lwqkitZI9fuWUmwWz-09QukAroKN8SjrsdcJIDd1jMynvbWBz3ORXvF1xVUW2ZLULGQbZFLx47MQwAG-Vx_dfA6T
        - kind: bookmark
          row_index: 10
          token: BiSJJSdhhcC4CB-KSOK8wXWREG3ZRF-dtn1r2Keyo0uiW2oM8eucTAO-AgGIgI9DdxKVRWBOooisulcEM5mRs6k9xEx_CDCijLhpgD3-Lmh-2Vdwh9aEkDZnBREUCzkhgGeYGINXELWZZQ5Gs9gEaqq-S88JC9iZOBn2Ye921q-6v5isy0ubJ6dNIQGebvAcqEOn2fUD2pK4BV_1rTDonJTEQnkXWsAWFQtHLfJe_itGyCuA-lkcaL8KVbxoFatXufbstxgIYYn92Gmlcf-M3oZMhT3ZdLIr8mMCmuhPLMzF2aGyDRt4mJnB_uIuiUerAOYbb0D3DS5md_WEUsw1sBrgs0aIbXocPqOetG9_drt5ke4JsO5X
        - kind: next
          row_index: 22
          token: BiSJaskb33U3sv-dDIF15hhNWCc81f9RMV5527bhMuwlzhuLIYMi2sK3bwGF-HPK2eFeU0uqEMxERj-Bv5kUa0T1V3jrgkElo0rEoqZVQKE1DFg40pkbVOO5rtyhg5h5A6Vq83YsTkA8L0SbY_cwwGNbiFqH2OLhhT6-JdHomxaw4xmSuUgl2Ek-N8fKKiMvakqFVc0n4nPcX4-t626S0plErZh54zOEeTSLtAcnlrk1r8M
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJd9QdpMnkkRtoB6nhSm2L28w1X9flKEquALxbWwB3Ml-2cXEQ7DDXdTl6nxqwnWZcQ1f-S4c0lD_Z8lJlHD40toNR7bPL1JI0oMwjWtsCIS_r2DxPTIRzO-fOv1ansFHMKKsS5TAO7P2jExoBreTtYT0wsUH6gjOikxSW4JjXdXQKD-1ZbnNRNTHk81u3eenKbzW2bNAG11UE0t4darPGSESfMx4oNoJRJqyWEoyJdEtIPJweNwpt-EErELnDvl_bWvvQ
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BiSJn1yjVn0lcBaZdmpHBNsWKrrGDO-Km351Ux9SRhDaebsjh33w8SdB8OYU_nRwLqr3IIURRajY4DzXxxfkYaKRCVSlEGukFgCc2AVjP4ekMVfKiZLjMjJsuIu0FCA3POHvDz4vETY9CVcer73y9zCfZDc4yXlZk0MWbIveOGZpaPBiVBAKL9PcTQ9d1y3i-GP-R79VfP4hM5-aIbF3_ciApHsJ9OhiLK9yxlm4Txm7fax74B0NAKvrlD-5JBYPQSClMFpuBua8jMdnecyycK6OzfpGYO1sy401FW0iFL7kqBj3Rlez_IrUx42CKygdroLGVZtIGQq1l66tbelE_GMdkep0o2oArgmhwpy0BdhY2ojG18FUAGQVGkRnnIge7K04M4mGImSlBZu09li1I9rlaerpsnnBR4ndhDDR_FZxrylz
        - kind: previous
          row_index: 6
          has_previous: true
          token: BiSJ9ZkX-jbhwOuuN86cvjgO_ic84e03Q8CPkueJC6Zl2PCT65bEeSVKK7gAnUe40oIlfU5lnEpG74K1909JPKydA_6tI7m_OTYv-GRKGz5kh4snD5DBGq47IVB4r9E1D3_kFZ1Oj1705ZWdaEjgHpxEVabZeQjDrd55px7mDhqLiwRrWq05WEI7A9Az4mTfQhAm2ezSBnBWosHqftE3p8W_70x_RblVoThDbUTi
        - kind: next
          row_index: 22
          has_previous: true
          token: BiSJUU-tXkepPnKEmXe5LD_BfE04BuCW2lVuXNaZ6cSGLGBkleRGYFWCllehC1M3X-s78w-p43xV3McNyK4q2RXz8VHpQqqrx0Le29hSpx674vyeB-jk73iTpitQ-g_rWxhpv_lI6-5SPeFU-14C_YRMAm5Rly3XLdLBXJJUukOwR7MP1-mKqFq1vrwlntmnWEWZVffahq5M0GzUBYTaBT-FhAC_bcyqxkNdgHVoxBggZWrB8qYZvSbbe_Ru_25LIfU8bGNL
        - kind: start_time bookmark
          row_index: 27
          has_previous: true
          token: BiSJIcLMAj5pkhvy1N8X63WoeeTR3h86m4Z0eeiz6E4L85qJU8-Pnt-0yQj2uTXLAB9Q4OC2KyaHUi5WbboHXjxBhby82XO9SY2WucffgKYnDSs2LFhZSVjtGH_i-L1qdz4ze1HI93DFoTn5M2b0r2t980vjBi4Njd8bYWCVcD2zNvibmLAmeCtDRhbJ4HdgaPIRU_r7IKzbIoA6L3i1ss7BlGWp-lUDtQxDqYd9YyMY2qPd0G-0yZUlaK7QX4NU_h-m2MZz6-mZL8_nDmbCedisApjtYj6rGOCniDR0ChM1kAyj5Fi0psnr5nZyMXmPppXl5WigF51bRHC8rkfNQZ6mNj_J
        - kind: start_time previous
          row_index: 23
          has_previous: true
          token: BiSJjZ5643imr89KwgbJLWy6O2pudtT_OtE8UnpZO_TdOTTsqFRbx-UVS_xKEHLfMKzqEKQEjhhX_id0na7ivPjS5p0dzDkT5LJYK7JG8o2rW2KogRFQ6BnIITSGDO5Kb7fgj1vhdAgaN_mmfLgxwkW5XXvOkeukYtUBfRKtn8VKcjYvIcmCxrv7HYAEsEunkO1aoXhvLOQe5GKWCLHM8a_USyO01kp3-uq_
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJRU9c_HfeyZBe7yPvKA6epL5CdCYmCTIaJHJRHtaKhM_twxZGaaRV3_-uM-nmZP5WdtLGPHju-GuckB56px6Ac5Lv6C3H1rCzl2ZVR0lQtXl8RQDkfE_us4hSZg57B6WrDqtKoZtG4G9hcdb6TRIHssvcgRxen4tZnF_6XrPQcDjv0CKApi4LyUmMjpXbGlOD_SUF6YNT3vOUMdoG-wJpZiVXoV9v8dbUfruLmc-Xht2snHuzR5eGxmz56HHNgp1RjuE
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BiSJTCMXQnMCYNmpgNdxJBPKExHLWH30BO2tF0YRGgB1qEfv8PX_nDjTFiBcMRZurFtD2u5lcMEJba_2hXglPWXljKklLmPLjodwXdJ1J_65hETUNXQiGKKKf3v3DyxzeUP4K6WOFfRVl7ieD-WW_NdOg5--zBnPiImOh-Zc2qRBShl8tuVGPo3c2FWHgvuU7sAFNaobTk6FSdy87633Z_80paKUzYaKucYX-v57H1X1PoW69B-BLujwT7vUsdq76CwN8swcmYvRnB0hcTE4swxe4_VPl_g77R1xivY6gaCWX8cpx4IrzSusMxMzfvTTfMYA4EE5lhLj0Ui9uKOGkNHr56g2xGMh7-Zrg3on8djFOp3ljxEI12oljNZM_Mq0wt3FmIegkCaWJJzNcFYDfXZYblQbQFYexsv84NEXSNbZZlZb6IT5H1VIw_45s261cg
        - kind: previous
          row_index: 6
          has_previous: true
          token: BiSJTYuUmc1WQS4pbND659Bc1kBmoljRzSBGJjsYHxizQeN-w1fPM5hElnmBavg0OqJXFvJwOUGh1g0wi1A3Gd-99TtUaOvVh-TXa2_Jt2T3irPJ5zjv1yUipl8R3c1R0P03TXK-ube0-rU0JlYPs9PQIU5VzDfvqSu6N1lwfgLoSyHuIILksY5e7dRZ79IUoS_bEny_z_3hZJxU-ovcMzEwKNHMdIzzxXdf-bscAYw
        - kind: next
          row_index: 22
          has_previous: true
          token: BiSJ2l97RjEO1bfCtzz9vERaueipj0K5sRIP3N9bRXk6PdN_3s0OZWjy_Ujd3mKYXDgantH0k4jv3yAVsWwJtVqCfdfcHG_-fLqWbZK_OL6Lu4GQweo-yIIJgs1fC8JYsUVSK_MvKhm9e_Wq72dfgsBAmXEWm9TDfaRzBJQEdD898LlQLqZtcaMrbU5MUmwTAUJS9Jq1gxInPvA3tcjC2G6XRdQ0eWTL70Z7p7kSHIiGhUhMbClVhM-3Dt_5Xlf7L8FIBSKBCMQmCv-ZD7mx4g
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BiSJe-sxIIrBzuIpetC0AVpPIZnUgi8bonId8zWDHmELKS6JtOo8joAAZ8PhXCkcHQB0ji_Im6RugHt3hGI67K9iz6w4CxPf1fJ9MyuUlqjNyLfZPRtwPKMwoOr1dj4XvO7e91ANNPZz6gfC2Fh6NOK_9Pi2FKqts5gzbF22KhW5_R8ITEV4CR4WWe5sC7RSfTWvrk9YY826RraNhmHr9QwId9IFuYzvYpD1UiMqiTjcxYUjA5XqMCCMses_qmVFRBv2WguY1z1BD6RZdcF7tw4lAkRxCaJbrzkpsrZr5teSvWESS5tmDJIHgy1sdiTfHYbFhkhOH3h-M4ETZ-y08rjMTIw8UHwwBBKI9SFOR2K4vtDm8McyBnfAMi-JE81tyCr919U0SP8D
        - kind: start_time previous
          row_index: 0
          token: BiSJh7_xcKxW7BV0w-hAClV_qbpb6wK59AeyCSgBX2u6rETWcxqoMRmJCxmLZhJahJQPiDrkgNg6FPMXQwEv4wweP8VmKxX4DUV41lfRiihE_NiEw2CmFsQtNafw_u3gL6uM-7bZ2_-j16xKE1rmESdCzuDTNhQk3oPL0MqEi-EC7AiEQ-OCnxoW4ayb0BPDt9D_wu6l0-ZYpJ55b0uHpXo89AxN-4dBLY2cuWTJskb3gzI
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJ-r_GhUFqxMtj2JZ_GlvCgr9l35hVbXb5evY5KhAhWVFz0FLyaHvyCxIggUHoGQFzCp2gvQ57E8KoKjqFewJ50gb1jZQjgtXV4spBY6qjhyrGFAFIwB8gM3hz7QZeNFFzl43__8sdwE0PEhHCZKVBa8EEnRJcBw
        - kind: bookmark
          row_index: 53
          has_previous: true
          token: BiSJgljBbo_52pyBtA16wE4v5Okq0FmRPJg50qY6qY32Or4EidzhPM1lrDEAu5wYePaqZVr83kCJuReuhSTmmwkOhHN-1I7SV7zIVh0KuNcQBBM0eVxZMcqgS_dHVgzYEDYD9i2peEjVNlYYoU36VkyvB-H7uRDSQIHdWd0CLG7f9GKpoyVbq1tqHzbGqocizXbAVcSJ5acE7YaE8c_MH4zfHpvQuUoObuUtU-H475aXu7sTxMNON-Qppon88LqWTA
        - kind: previous
          row_index: 49
          has_previous: true
          token: BiSJpKFQS-Kl1jojCrasZohzWTsO2tQ7FeIx-7loROYIz0V1z83NrjpwbusPl6snKqWclwSPTqcmp0NEh1r4xfShgHVWvPKxCNf2h2eLJfcR6kR0KRUdAZU7PdWKOBhphDKIxodyEBdplgJabVjM3vIyGw
        - kind: next
          row_index: 110
          has_previous: true
          token: BiSJD9CC7QvmPDxWoZC89yll5zGJ-O8dcRMz5wqt_8hTiFwnSiVYIOwB1c_bx5if3-3m7BGlMqv7RjKK9loHRT8VSm2tqO643boLJPqKjK45Qt3Mb1VKvF8dCSRKQ6cF_Lm-WEk4ZgBnxLxFCtdJbj6Ef3yJ7XoV8483Yrw
        - kind: start_time bookmark
          row_index: 127
          has_previous: true
          token: BiSJUyQ1l5_E8B21tALfZsKYpQ-_GV0ZwJDJp_OIK7eP5zX6egrCzDYPlGgqA6NXaGl8Vzt-Lp6jMwZfoKEMexwO0OQ2qUoiOi8irfbFlBY1VeYcV99kUPVYx2iQXJoNNptfNEzg0p8WTWmA2ovV3At4txzTdDa-W8JRTLIC6OCcGSeBcEyiYCCJHWAUqv4Zq6pFRFn2A3xXm1BJzu-ZkxNjWAUe4h98J1N_FW4
        - kind: start_time previous
          row_index: 123
          has_previous: true
          token: BiSJ9UCuceuxfT2VDYaLoU8a00OqUf8776AKOA1VZ9Y2W8hIlaSlgVap_R6J5qX-uB7jpGa6JiV7zu3VeEEpyNfzYwJgeeOIy02b6_sfMzj770EMBGim_VHSNxiS16ZJuDD-5veDRzaA8nlrsyA-ApYlKhuS
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkDgqDhU3HRfXGGbXA3Msgx14H3WfNHojG7-my2LGDV5bb8KclRnVGg5L5YTQPBChSM3SWfJnGE0HbTWrlsI5Jk4rHCg_95Bnpe-VakJByKiwpyHQqWfgKp80-WL_4fcoYHpjHfegKHZPmZzQygKlN8aIxfRtg6Utja1OSFU9VfN0j1vCWMJd9O8JNw6QCWumxcQYXkMZHB6hSSvXnN-_XxcXypkSESlUkKLZqyK8lbGnJFNMAWqr7OqSTfMIsyYjLO0TmipH2oMdQi7sKsmQPQnXpXmUAArzG16LV6RrOlX-S3H826-YA7OOebw-nBNVhtNo5fIIupxRMSk_KYwL38tMLDNYw-tGi_Uf8SJJ7kvCHANcXYTQv1OOpLQHNtY59yg9u1sI1g3lqkTG0v7gubj5Lk6GQPcctFoQRHdx5mcoISgf1bRB8zILzgOoQgwIB2oHKNPCZwi952Dtl_xzV3QuqEjMjonQmSjexuBOrndSDErX5N0K0DF-G2j5NQYbtUjERGfWxzT8yJGC285dOPcKbyEBsvQ2ocwO7cH1uZJmPkth3qgmbNex6nIfoKTKYmTO_LlhRh3f7Rxb8BllPLtVCAtOfyA_145r7Q_rq0OLlL8Hm9mw78yzYc-1SbVvCNLkaunv3mh2SRep8CB_Itaqu6_zoWUiItTeF1H9VonZ2msH79SKX6bpOqH3oOrlOCkjYpjGcLeb3LDygF8M2BzD4aILlQfHR6xLVKBJsbENq42-iWwCgqQamNU6ABqKHXqse53sqJ7zzBmedW1OyjzjEIiirF8ZTjP2-b4pZzN6kPweo9b48ZxBhOKWAkYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BiSJhQOccssgfVSEMdTxbiRVGbTVMx_lUIQRbBx3tBcDg-pfKu5gut3wtq2BKrJe2U7v_CMBxSKsukbD8C57p1szyCOHFfTWAS6LZAto-QtfYinKVAMPCHYIsqKmM43xrR00kzZY8UJjjPActrYWooa9FviVnb_lRRcTS3tGVDwSpsNfCpkAqgF7OKYjgrDnknM63IOgFZXVhFoZ
        - kind: bookmark
          row_index: 182
          token: BiSJsmllnl_KMrN6U4jO5EyHRDP1DPpj9jYG7eP4s9ujj7O_yNGoRlV9Wc0cb8cxIVN01DR51pLbuzovTejttYdk2UPYjrljFq53qTKi03EOHK4YnrHk2afXDDreIfdGaMw8DTMk0gKaQ6nc-MQaXM-nDXwMX5cvt9JbPmy0Pv5ek6QeY2giBGMeck-WONgW9goewDA1sd0giYltPxKU5iIurcBCRlnYjP_dy-NT5PgI4ZbmBvU00JXorgdpeFSv6wy7hcBolSlRlaj3Qudh9NGoEvoPAUR1TqWvQDe4ohIvYp6ol4EDw7egNsH1p1OVlOI
        - kind: next
          row_index: 380
          token: BiSJ4fkZ2jpa7FZ8Pd98IM2jpMupzbD48ZNYbz_Xq_du0Z-0fXdT9POMQaLHRp3jTVvaqDlXSKKofbekb2ug-_Gs2LloQPQY0wdjYo9sbjTcNUlO4woC80CZ5SAr-7uaQMdsrOk21kDS1tHnkutIHrbByoIt8Q-zYHJifQ-_-BcxrgxiKYPWVKYJ3V0MR3KgSioD4L_TqQ7lSubpiJOBd3Rmd7S_VHCRDfKPzU7k2Jo
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: BiSJGUS-QHe9h_vk7Stt9FA_SaYRacwZq_0QCSasXZtTSk8aWgzMGr5kasJWY_JGs-uRmmRGKja7QnHIYpcfYQU7ZAoqEd71-4tpW9ux2mxCjV0VZN39H4mWPprdrYM9w5jBTEt1lU_QBT65ZeIReUE2NKLE4otRTlzCnnCs6MWZ-at9d4xfHMXduc9J8zy6eN_9EoQTFCy-YrOxoUlglpebkDLOv2eFdyGxiY0T8Soaw-y4p2vOidEC
        - kind: bookmark
          row_index: 182
          token: BiSJAlFAh4svm4EhlKhHBye0avukA5ujkhHYaL9hA0Y86vUEaGrRzshAvnUqK_wkQRLJIImJxZ9H2XfAi01ga5AKEpcx61ZJHfZZXqdPr_4ZHuTwBTamho4KHRaF3cd4AtqzDAY90dBJu6BhHD6WPtykAb6tNGrIgrj0ApOD71dpsSSgG2ay9xF-VN4Z7o0uGi3xCWgCk2hB5yhnYkpvfQWOiO5bhvzfuxg-rC0wAmgCt3eA6pYLCqd9PmThWYlpZX1pDHorIdU5TEeqJ7gtvX8cLAgZCuVNAS0cGj3_NXilr2opJd3xwQIQ-zzHw6mJHIRg4P2BN-0NNk49JmFSrQJQJssaOraULfs9wscNJhkWe7DjnCqemDgQDdTb9Sd3skV6-ZhB12MrJ6jXL-p6n-RTPQ
        - kind: next
          row_index: 380
          token: BiSJ9h7UiYkfujv2jpJ-CHkM5B4sEWrMD0lF-bGrdGEXI4km9rXK27dterZC9PXxQxYkhhdmpFLTmDGFpcShZuo1YQzUeRYWXq-zXB2H2yc91sHQGqALcEQ-FJ-_vNEtMxuHVclGrElY4khZDAZbT2Xu1svCvbLNxVTOfYZzx7eyN3Ww4X0Jy6dZPpSjeaGiDXBRh3Uo5CTNXH-v6HABSiKncyNaQRX1UlugnOub5v0z4YHjeuS_ZXqr2sLa5Sp78Rn7vZK63divMQ
        - kind: start_time bookmark
          row_index: 426
          has_previous: true
          token: BiSJcJIqtDGNZ-dbIHNeFB6mlz_yW-61Jix6CM70EKOqbS0wr_1Um974ZBlVdBE9e2zZ20usYMBVuNjJpGZ5Twz72qIauU3UcWYNLQp8Ww-vbRmlh46K7TyAgR8TDZjmDDqXlJA-3Mo1h8v8qHDZsAEIg7Qho8v6LK4rZmpTKB_XQ-t-BdBCajp0C7l75vRifdT7jyxCdOtwihU_g9WyjpENNbyLg3Fm-Sh3fEckG4N4LVibfTcMcK9xTaeq26bdSK5tZy4KjyGgqc0xe-SsCLfDThO8f8HsZdx5ItP9YSUonF1zsDXlllhsabEAvjdwqmHBpK09
        - kind: start_time previous
          row_index: 422
          token: BiSJNJb2xNO73N1liu9rnBdvDXBP6lcHmC0Ulwi1mG0o9fEU7w7kewVYWrSwm3b0mni0bPRjnuTeTOeNupzcBoUJRkc8JXu4ttZlXH_e3auBgUjgPeEFPOS3nQPDMHmZuAfPNgMRR3KRPf1i-APHme0dDsqk3jyLp7J4ZRLxd5FT7M_tpSQ2kCB8Pq8QhBEKh9Z2DBGdLQbZTrfhcQldxEAzvKwj62ru
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJN-yop876Xm2c3qhBjVzZGIcV_VUHaYWq34CM8lCxYW_cFQHXXe4XL8Qw3QYhTg5UV6ywF9VYVvWPVekoWrHNw4dWlBY8QVBXqYWDdq10I6CiolJJvuBZuxvn29jOeE97tNxfPyTM71jXU0NeBbgoYocECyzLmlnB56gCfPoJbjpibAIuQ5o8XbCFBplKrEzcjqM0Cdg-TEKo9aSfS6DDJpOFyikYVEk37ORzxvs-YikL
        - kind: bookmark
          row_index: 182
          token: BiSJ_NryqgGndksHziqK-TANh3KWbnsvmc0Gg_3aqIXmvCnEaGTtKNw7qbqREDrdJZ4HZNuWxlkBLWUK1_Kj8qL_2chIgWgQR91EOg-5Rs84lgT3xY9dYo7coy096Bf1likWkmFrNcSoKGisid8XW1VYaCyvIkBYuJ5fknS_Kw5mqwfmXVvMxGQf-NRVD6xWSrTwJ6Jo2QiCpGfyNWGqmKi1-oZk3Gek6s2zsvl-e1c5Ou2SP8kjPYerCJZZonLnleK4W4zb1QRbrenXa4KoZzLCcmxpeuQO66DQGWIca-Fo7dgIZ0ckOtvScX1QixQXCYCdarnUZzUCI1zNbVr7PqRs4B40e9r5QJ5k5E-cejbJWmRGEHdFghHfsR8nGgOUPvC6BLCFRRMz8Bgq6Hx-hTPxAnQ
        - kind: next
          row_index: 380
          token: BiSJC_2H1cHIakl3RPI6M523jnr3eCiWxB-LVrkeX-VV1VfXCT1ElAZBw9e8epIIBH4e-20ufh_5lGd4kg1LOHb5S2mRerAePJbGOXzetruCkKW1QZaSkkg_e09Ryx5Ib7alq9ot0mDy9AZw7HuabwhPmfFqPgm59gpVQNPZXCinSx-VHMasnDmNp3-5SlHxh3C3zDdOj6gfQ0BtKBAd1AAA2Z90cnMQoOBYwdgBkYo07hAJyNj2Gs_L2TkwwNSOW5xNSM_YXA-ITiLsAA7XP0ts
        - kind: start_time bookmark
          row_index: 30
          token: BiSJxGe1IEZSh0pbYx0HE_Pwn5wn9p1RRAHooMyl0ZRJMuC1Zsw9_GP_1aKmqNDn8KKVRkFQDeVy0fv5XuPobc1opiYACuB7977ETG3w9SQVt9Wt5fVJ0X3D9ND-2o1ARJApTQcWm1gb9U_SMEyAXm_ydbfJpyT-4l9m6JzB_eteg7NsvANvjB2I9oGSdPflIlx4O3hCWIWBdI5d1vwiTftDgg8hoCFUzW3QZzDqIfUtd6XAjLM381Y7ru1fISX0hIC98Qdzz6nLbG9_mTg4X-5mca8Vwr4S78udXeCtSjeQ5j-L9wy5aZ4mUhLtk2e653VZ3XRY-VzqKej04gE
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJ4r7tQd2QG4yo3Uj1rpTQEEvtpEvF6Hm2tJEuQ2Msa_75Cc1QfXD0ZwHctevyGXYMfI5uPL6NRdZg2Xr-LfUUAp7c4TDtBljcxvEZIHvc8lu3hruFOK5NI3A-ZF92koo_rBS9eQppT1Nay5T-XDR6a0kHkt68j1gXQfiGv5ACqZK6v2g
        - kind: bookmark
          row_index: 52
          has_previous: true
          token: BiSJMPUi7-qCdKx47zSlu_wYk8W3N4cqhodAB_azVluhpqjzFBRi1ufknjSZaP81KB_His-oiYJLNFe_l1IOpCRRvlupGhiSrkhOjfxIpZJPF8oQW4gN28SugjP34BQ5y-UsW-YH-dqD9bnsd3QXq-LrmNb8XEvwlX3L5ErxzP5xnpHvcKkHrlwIjaiEw0B4lQp-kybHUL2WCIsw7Wqap84SQLMVsPU4wI9-zdYL2GPi0Y1Va3J9vB3bmzYm4jVny4ul67CDihOyyapCeHrsK41TWn8
        - kind: previous
          row_index: 48
          has_previous: true
          token: BiSJ18QB2xVtSHJZva9cGxOgCkok7Zr6mk5CPSDksqSiRmTOqliANlR2HZeq03nSvyVhEE2ZNv-Ri1IH-xz5eKcCHIxlgPROz6b75xl5lHKrEm-9aZaZ7VU_epY91H2KPVVuvqcRB9QheOKm6qpG0B8ddQd9Rw
        - kind: next
          row_index: 110
          has_previous: true
          token: BiSJIDSTVmXms0DNiHnORpGGquNQbeWjFbXbXysXC044wYZ6Fw5vZ02kN078Se_raMtoFCHcotuwybddAXL7Rew1rAfLg4IG_-NIdCOFPY2FaWpJxxZWmQVMOTvjBZ9AqeH_wUp7Mj0oaMPvHgs87AowxqxGXVOFPYWO
        - kind: start_time bookmark
          row_index: 9
          has_previous: true
          token: BiSJDT6cx2buggu-wrW53Q2jAzNF4UPspBxsTuLXuLPufoSdvIO03gC8P3e1DtYn1hqvRlgY0EPwMtfsQgHc8rdeijFN8KuClF6MfuXpWwnasV-a1PQYvREuKExepcgpGeVrW76Xg6LfnhrSddyffFUX1xmze6hC0lx86J4pX_8dvN-b6zNxm8eYZildO3B87SyQqtgcjjPr610cin0icUcuhIR467hkoKNQLWCvFNX0a8FUjxUN-Fxb94qY7RomTsolcv4_SJ9xXihCWQ
        - kind: start_time previous
          row_index: 5
          has_previous: true
          token: BiSJdkakXhSexFFHdJWzYXNPrYBfYgNnf7iyd6XCSb32m-fP2yD6SN1lnl6bdLPNwOLZdvuRmbO51gbM8b47PSBM8dFKPa2IJkjfvppfJWapGEANYuXkvS1qaeSlbENB-jUqrdivcQJ6nKHuirBv5zrmkQ7JCw
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwTylEO4GPznGWS_YkH-OZgXMTjGi9bDZBnfY3O4qv3xsf1POvAY6rKtkgNtyPBZcSKwNwRfChlSYxMfxruchrKQFR2IKIbHY3UVDbXmPcjr2bfa3Ymo0dZ9IS7j0IrrGH30675rXD5VpoQ4K8izV8_2ZzmJq5UfC4a2EFdCEBmLBvjdIWHoakVXGnRrinpaIlqxd--Ju1ROCGwiE6S0v4ahule82VNVe1SxtNGCxaQ4TIPgz9-PtuUwJfI5jM_miYJpSI7v6yHeZQDNlDPzyxmamjVEf-j5YyZD56PQ8UXGV4uU_34THjS0ycKn_hu9z3OjNQeW6YXY9UMV6nqhnhgrJ7kD7bcVLOQ0F8vDXYnqg8LZNOV2artN1bZqchOKGfZyOMl8jcrNPwyMyW7Pg2fYTl9U4fm5NxVxx8_8DyWdVFEEjepyHGO83j5NVvjXYux1eiUtkXgHiI1MLn7OmE4aENOVxwEN5VPjkyVQH1n40KeLu59mq7th-gFYioGaIrU-CVmEjNHLxhDIEIELChzTWCxvH-6dUI25wzCCrQfiVE9ulqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLyH01hIf0OOHSX1mu0TKgVrCCkqNaFfXA9tHcgvQXNjHD2qjGGj5Cjj4tgHrnEsMI2Zn3z5pWo_b9uav9hCdAyucWuC9zFmnlxVdWQN4pb3VktH4yEhR0o9mmnZYqKS
      tokens:
        - kind: next
          row_index: 4
          token: BiSJtQkrJdJG2oODeorffrOGww0cyM0mHpaQ7e9bO8owmcymHK9ChlXZ45Qrm45OI-9qg8i-Iz9Zv1p8oaaO93rURMu68wN3439q32_IS2Ax0qT3bqEiLyGvZkBnXu5PG8k1uISJE0iXAO3zzykjnOvKLC-mKdQu5q1L44YxKwcb9s1WUxag7KCcrUZOjfJ_XruMjp0O6ptf9lWZesrjCJ1zESVYKpTpXNbrKZB7cHlDXXBYn-IPX-Kxy6FL19LcQdLJ0aC4VaI
        - kind: bookmark
          row_index: 148
          token: BiSJfJrwS74tmKMgosttUbfU82ve5C0KBGa1isMihiqU89FTfcd-TUNkxJmc1TKXMnwgav8KOH3rOiqS0578CEgL3oiAnoVr7tjti_SBpThI-qDuAIjdTpOAYkO2mNZqKRx3LZdNdOBxSzJNThPydzLm_jSOv_niuzc_VvagbgJMKX3iNTUQiuyiWmUk1Z3loyy71mcc5iP8TmbTZqk0RX98m3r62K5y75dHSVadNu2LOFs80lO7AhNARJgnG0QRutYridTEA9SnGCTAiSUeMwAVnFpoK_hHok4NVJZ6cEYYeTcdJ7mdT4q8NyjrE6Lv3Ar_sgdJuCin58mSHEI2TAyqxawPQu2aBUOB7WaeuXEBwSu3nBdPYoEUEyR4e-q_ieoTfUDGY1ZrhwatXAE_7lEohLyasyWx8g
        - kind: next
          row_index: 308
          token: BiSJ7M8kqGlZH2SJH4rz_EsMMEzWYdrYb1vCDXlIRxLOmoTRxaw2JiAdubqDS4J_9cvduHuLuuOmFg8gIuWHEkXY8eZmbLmnsFTU-hdVYJmUwyEXtiRPakxTWvcKwuhcENizcMQezxXWtBskMPEAk_-ZA9najDHFYZFfG4bKhtIndDBDaWUPOwAmzsjBLYAQv1mjeaKknZhTXIMcQ7qt5cLoX0K8pvoMJZt_dnIWvcXUXO-rzEtwYQsvNulpXdK2vP4QsWTp-_wARFGK
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          token: BiSJHJGZzSEGH8KH_YC9Q3_IdeJhXQnZvggvdK5Xv2QLFQ05xdDdmNaqhtXZ6-49pAzzQ23YWvf7m4h80InoT7QrhxkjsDVDBvgnlJmfZHrBf42KfobL9xiG9w88Wq7QXuqaL_Ot-mgTJd1A4aWJ99TGIxYieriNaYggjaCYfp8MX9gJDtCgDgV0rcUzSPiBQnUIa75Z7_DaTcfNbbLIWDdMNOW-Ly3kZvpowz1MgvgX8B763XTwYPqUKTV3DDg0ft4BtxUZFysUmczlhhIiFg
        - kind: bookmark
          row_index: 148
          token: BiSJZ3aJHrUtBJ6-RzPbM_f3D2RVCvyQlcbLlh2OiyUgLvL0n9U5Yw1ZxvqR67Z7-8wRyfpON6jpWhIi2WoBiaD9eKhG7Y-DC05u3FedCWObNZshqqImtqOyLfsUESp-D0h6Np55ZdExzF81ZekOnFIIsvNO2Yh34xb78MtI9ZNHDR7Abd6Gw05up8REugw8yD5UqLXvJPQSkLcrxJU9maEmAYMMrvjvmiwt2q0cy-kSO_LJoi3HGpHsde-KneXKp_uk0So6mzHSIpCJfc9YWdX6ZQ3xagMm254P1hPzDQrpxt35YlDU9-NHLWveFlCxuXoLOyY901-0lHEQFQJftjMKJzHpDs7K9PpbP8ueQFEPC-AqG13TUMxz7y75fI__SWMB5H-TQInGm3jFE0gM5b1DrfN690Kn8yRger1PQrsGP2Jb0Gen
        - kind: next
          row_index: 308
          token: BiSJDHuzvQ1hpF19JVNqfdWPsLbX9T8uD2iGh2hJ1cN1kBYgbSQ10k2WMPNnX1kxPatzMN3pfILz4oAS0QIGXHl8Xf7epf5aZwNFTV-NAyXDrDPiXgoxGjYQwgi8y5MNRvlAeqZxQoV9lk2Ho9hMyHwXLaDlT8ptHO_mSlk3PDYPFRHNJ8oG9OxVABM_uJvY-XJqR335TBgtSreAkKx6Mq9r8vT301bS8lmbef8L_q46Vy3ff-WYUQAfpBOb_6TjzLSi3oMf_7w6jctRCsf06NOI0nySN0nOXkqNd5sbGg
        - kind: start_time bookmark
          row_index: 359
          token: BiSJ_3-lO0rcEGTa6TqBVrtbNzjf6KnnZws2s3--mB1xptpFom2BakBAUwGZ1LBPY9sBpiprQnYlfsb99_G3mfjWlzCx2m5z3ppxuDbuEsxsIWM-F3a61mTxSWhYoCvwI1CmQ_xuaF8fMgExgRDZWWXj6ALRdWBSoaVukOwaPenPRuFSCZdpHnUcb6PlJSCBCsfDcX7dG2tCFtAvJONx8_yQNPUhYr4NpPiiMbYsMXM66FkegzCAP30tuxTmuhtlFVUAiym56mMtv2VvkQIAEdHo9mZc1HVZTN6n8SZOo25jnwCw-taaE8gHaPbe7rfAqKJCSZ8Cfb2szrUiC4JrCs8cAmZx9irvUbTUFBCMtkpQRDdKdlZ1djaFBP9-mDw3tDpKiI0YKwRmOf6A3ydhjRU05cL4kiL-2LZUNDl5tNIS4Cn3CsUTqmdx2j4HeUth
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          token: BiSJupDh9CRnvU3-9KEbG4uTIXs2N9xXVGPFXaohz7nZz409eq3BxtuDcHFjucOd7gnPctJ-JVDRr7B1Horh2WvcaVm7zrRbZpEqzvja7YmdAABL-hm4AKbmfhMQDJbuvf5vLo_95OKSNCbPHDryoRKskJM-AL6Oz2fESBSNJOs38MXt_lSO-dnoiUuJf38EIbBLfUfFmVTy4s12UxH1BfPudnOg5iHsNwkFBpgebCwPGPtoNu9POfKlmVwS2A4rdb4tS2OieJYaNkRh4t-G7zX9_Mc3adNVgg
        - kind: bookmark
          row_index: 148
          token: BiSJWAh2su0dN49x-vxdXj3AfMSmW1QbgWSVMC2ERMmvsUVyGr3pGFUshjSQbNIYU1WvRqRPar0_1eMqtbb4O9flMBiEFdYg7bZhBd60TlFzM793xTXdid8zQzluPwNAP8BLHfh-uOVkpIrVvdSEPvvNBrNwfMB8AWeR4aYcEmZQiD0sq6sawEw5Lf4-kseMUtDVqd4kUiP9bWfGzsEa36RX4nGL51oERPnAKWwzuXebCxTO0JWpEWRhl7fSLd6dA13BoUUsbNzZxnU4LQc6Ki8FlLd1RRaccKSDPEjN_va0UbZByBuvGH4_iwlldIl2Bc1Ey0fqLLBjsBe42NzyfPhGQSTT5HcU6SIIp4QAJebnuBf3X0dlsM3WAJHD_dDJ9ICkxTDmb5p_yg7dVVb97pjgW1nn9xJmEbuBrwwx_Ph0XkUj2Yfp0OdHhN6gs4Jscp_9AbiAHQ9ddXeTUmBi
        - kind: next
          row_index: 308
          token: BiSJyXf14y7a7yHQF7W0onuXWOr6ZrGHrWpjjWUEfepkyiXXP6CkmLqmqOReZ6O99HbHZTZr6_5Zi2AoU93BrTuc-nTnllLLf0Lq-rLkqyAI6p2aueeHiDC46AUsMdY2AcqFCHoj7gakTzw8RL4Bjyorh1zA4M1nmjV_MwIZL0yWIiy2TWASVvxKWN5nvqIJ9dI55fCeUshT4CYvH8azz1XX5c5YlVdfcMuhBSTyFXkMfslTxjCA1GSxZlqE7scixtw4dsy_ckLaEYWiPUJGHAf1Tg8CCAJ0uIhlYUbUesQr9cw1sUQY0A
        - kind: start_time bookmark
          row_index: 11
          token: BiSJrCPcBgKt_f4FI6StuTXCgIwh4D_7YaMLufq_No2DiDKOg7nk4FZj4JFvpsmbgq4bbRij15GfWHZVUgkjnpuWj2YsQbD2Lvu1roBusr-8z4jE6uWs3b2R0Oo9VK467pXKOgTXqT9KG_QTdfMZVDSWOj5ouX_O736ofTpsefy7tmpoxNTYXugjsRmIVGpsHQTX-cNDf32_lLJUMM0JtiIFmyUvUTCYxpw9EtVmCae5el_vn5lmSpCn6IG0nCPGgcFCee0R8IdIyLoUfB0oUPcLj6m26CQe5J8hNzPakdwX4URExAiOaIIXakjqxtCKKMe7UrvCufWc7y-sLme1yHQPjsYaICIToWolCKNmMOXWrWBVIfn4nKU4ybM3Q7KzlOsrw6DHhjjAeUXz
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ-phC86S9iI5bzI470NkArIoev5MpVWds1IqfFDedpfFp9ju36G0WdTPn2-nQTHJRXuyLLu6nqsT1yEBCF11hLW8eDNUzxk6qLUtc-8oT3xrsz5S2AxU-w04ppPJVS9RjGek0y8_TEVdGWPapkOmQ93dopwpXyg
        - kind: bookmark
          row_index: 2
          token: BiSJ9YMGn7x7Xfx8x4nsdyuVD129e65LYRnunBU0qRifzvyunt6HFsgOikJn4b3WiAGMQbk6rhEhcn2mJiJUA25DRPbYeg5CjJUd6cGNF4SyockpIUa8VAiK1TcvnGQVwuuq3nOZ3qnzoYwA-P-PgunWKsBDiGZ5shfzdZtLY6_3vRtVUKrL0KVQB2kxgkD9rETrV0Z20wAFbsTABC7SP-f5giDUNohRnDxJqKASUh6HT3njF0nIufOAk9w9D98jGg
        - kind: next
          row_index: 5
          token: BiSJSREnxMCdR11eY4_3k19um-wcEHAyaaUCQ5gIJfqnDHibJTLaWuuO5qHuT3tjiKSNGDHp8nFQLURWzp2om3JHlzxg0QRh6kEvWXY7U6FUpkJM9vyErSKdA4H-4O7OnOrZBeV4pj6eX1fDXd327wvjeDcg4Pe5
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7hht1ljIe-jm3yF0hmhe-OMAtY8z
      tokens:
        - kind: next
          row_index: 4
          token: BiSJnHQWgX9h-svEHo2IFeD3YZ6iQs6ThMS4jWV5S7Ry5l1qm_4UBzzha958XP2YzcKxktrC8abs6lZddtkGAvdRaBbLgrowt8-UZwhdZ1h7bDARyJW7LL7fWbHl3HYaMgmTa-vIzHKfY5mKqaV4W31jp8BMtLvslAB52UA_SlSv7NGlp1nmtdVdDc4ORt1iwe3LMib1UgblUjQ1JBOBOdrpaX9YDhE3JaSKF11pZX1TRtZZtv1JES8scVhssC5TlOecGptIwDyZ
        - kind: bookmark
          row_index: 5
          token: BiSJ7s2_G_HLAb5aF8wiaYC2QxOZ1oleqhXptpWIVWApaCBBQOEMFLEc2s4LXrfHoqlQUG7d1PEw9GkNwCH59BOcE8cD71H5THikW1GMqfNn2IJBaIkQBaWomNpSu0qLL6VMgWIejdEcT9XFOdQYhznNWmpjkRLDGaMnIs02wfsTvWqZvXfImE1nihhersNgSLIcgzwx_povbumocttZma0VaIcQK2QYWOwo0AV675Ias7VdufmsAawAu7UZovrU8VguksJMEx4NX_PcfFIDpLfFuUeAEjO1V3sqN-Y3DmSaUHKashXuozeXASAh8JV9qi7NQ4LQrwCpGAXe_7hzO3cFt4YfvQknxI7ROCD0MZXLZgTFQ-M4nsraQ1-dBpwzqLiXlSX_8vkjXBk-bUVnsfCHlTieTNKssnP3MNUa2XrJwK-c7YdIGQ1HXgJbUof12YMGdA6ATiAducdxiKfFGop9mZwvkL6N3a8AjFy6Go86-R_Qog
        - kind: next
          row_index: 11
          token: BiSJRWNEYzdVg8nNLyfPR5AbumeDdB0TD0WuJd6wBNO1EXZQ4OHX4pdY99kl6PFuexZ-MjykMDeMDziZamVmjk1gTf_Km0yX7QlMYwJFsvmadIsTNsCnjAItSXyfc85s-cEF6iPV2k9MfuKcC9XA-3KqMJj66njXBh_-ZuvWyrdhbOJkbBeRUB2qRmefn7hZo3H9hCmj_HW2PSHB5q2y8EkRztzhlpfPiVN8Y2QfEWry9DI_2HiKE5m7vfGMX1h1_fc
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: BiSJgwDq3xE3oWkpomelNJmjcEA7KdCt4WT1MY9LR9BfujQQV0EA8tdO43MC5w6xFbsQKubgwY_PQsO0TDuERh9WbDVqvaeKMR5sfiCZMnrJeyKv2Y1ZwN9CkUyWdwNBlpMr64JDiv2qdd6iWRKPMPYgBgqQXxmI_Pqwf522U1p4LHoClP2SGFW4A-XLZmzS_vNJOpZE5C-ZgxOzU9wwD-DT4c36nVdekVehNbFXgFtcvu_v7RvA20u3v470DpKANw3d1V92RTiTKVddzS47DiIkjA
        - kind: bookmark
          row_index: 5
          token: BiSJzsxNT8-jO8IbwPv3GRfYIQuSLcJN_B9RJBVJUtCP48XJ8MAYEunHCF7ntv7wz-IPpNdKl9j5F5t0-mHTY74ax4lXEme4g41BDpwoInqPie4rDkwwQCsMU_2IEeaoBCFpvjMm6FbDg862lbxuuarzqwQaXXc9-eem4UEZSei_xeguV4gOsanHGkmvXQ7vhjVCKv5Gua4DdNBWqq0sF4O4HNfHtwtBqLyF7nl4kyPnjxF4CWm3O6n0kZLlgq9TR7rrF63DYsCi-NdRQbzXmLgcZ8E9L9xDYVPemF8xWZGMk4AbRt2dQ_XBCOZO-0Pq9rHHpD-Ir_i1-RhF5nupHpI-Q4pbXOv3KlXjFVmyNVrQBTsylyD2h1sq2m-_SYvafvhzkXDHD19ijthUeUCoRmmBMXZySBoPdSUMu1uHfSpfaZpOhrTaLiIZCrPgQgaUuxtJCWI
        - kind: next
          row_index: 11
          token: BiSJWPf-kihocClSR9hCtZfPR7xh3zJoMvCa3ErEUadkX3cOY3PKsvvBa1bgZVc9e8_71QtYldbo1JaT1oUrUEYMJTNhWXq_AYfwRR4Ef73om-3sqtA6bOSLUpVmusKXZOfauXk2x2XKVNblPNxkNrlDZLv6kc2OPR2ueUjiXctqCIjvvK7E54ymKpxOQVx6sQO7cU-p82pzvl8sutuzABw-7Rhrsx4dxnv7UwE5dKtZgnZk9nFkNKGPw3tUbbtxYn3abPthuDEVQUdxm9Nh9SYBAunXQrq_IlACkA-zel438DnUbEUn950wQXsVJeaZ66_d2yY8e1YRwA
        - kind: start_time bookmark
          row_index: 13
          token: BiSJ9wHCNxlpH90kkTJx6bjR9jWSY5Ane79B50TJ3RfOCfCvOTdZRTZmlHi4iuaJUGNZiK0mH48qpkTmAv--3PIn10F8xPyZrn1Zq5233hfmI0MxHwkaDcHyAlbiaQ2u_hjCXG45ZKEmgC_6abXMFbajNfKKursLomPeZxwy10UbQHrpxPAmNB7tqPfgB-W6crSJCkWKSvpz2-bku2o1nE3mHmPEjgiEgEyySLrRki9zMTv5lceWmNREKq-8YbWhKTCgY6rsEBHehxGfFce5dbpMtH6lHh8UFsNmeYh7wWAld40eP0oPEqOskFTmodJr_4GR8N7o4UIMJ71KDmW2ZRO6HPJXGjnum_r_Tlqk8pnbXJR9zsBAsuQ
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          token: BiSJonygFvNSSA8SoXJxFSYd9dS_DyXAl1hTigu3D6aw1DWK1VwxtJ8lQvVpBkgHhbr9utgtFna428B6mGItL8yOCT0bjnU47-1hPg61HeGbPuJ4AvbS8-niGk20A_zNq5U9Ok01zB8pirZ_y6Az3aoXdkuwcoObdmgnx_t4Cdibqud0XddYm9HkJ0C4sYtQdokxWwoYRNaKa_VKLCoOIzOO5e6wrv6OGrIsr9ldDhWzuh8dBEnkzKqiJERngUjfZB1it8-7j9ftqjbMoeWJzOaUQx7eLA
        - kind: bookmark
          row_index: 5
          token: BiSJejC5VJY_3CeN-FbhigSdQCoyFjlsKxiuKpRjoZzqyaUmejBSUMEezz93uWYKrOrsvo04Fjtwe_ZeOYt4WYfYVNMRcPL0rZWqjH9SyQPWL20fPwkvxCmt3FPHVpTbu4JqbPV7TzOZWLy3xKSMH2ElMbpykBXgc5WGbKLMYulCS4cwKCrSalDXPq0aufPnwQKg88GZ0DzYazGkuliMYNNLPaXPQXqnTzJT5RsHthPNJ0rnlV_pI2utHfrfkGX11xMHvQW27C1TtSjS6PtNze0x7AyFnkrBylEk7OOlaR9B8ZgiFoP5_-7VxRUKFucqDUGVp2jzTuDu4sQQUlIvfk-3OvNnCc6GQVOF7FmBEqFeJq3ZgSWWGHqoW-2BnO9NohLUlwEUiKVKnMTrFbY7ZtDQTjTc-huW-R0gZifuJcYpfvEJb53NeXhSvO2cFqrbP1fPNGMbKA
        - kind: next
          row_index: 11
          token: BiSJTN5ytI5AxuB9m96bQbv5FQzW7baE2VhnWxEKFaHdr6BjmzUxhhJfy_Z2jgWp5evpi4Rqk6l5yooKIGUGuJwJjedft3Ylzb_LaAxt_S2upshiUdcWfs9JYHrYqI1jJ2ShTJlnl9dRTdHl_nyslS-IDamEjlq7Zo8_KdU8Gk7cLKJvY4eACkMAuuTNmFl_iPU0kKas9C_j_uAhj1CJMt1jxs65ZJ4YNUg6FuRM-tIH5eDm1ACLvv0EfaYxJJlS6BuZ_U9G6TrGnkQEaF1ich-KeAB3bhyBsmGjEQ9QT9nGqW9CFIbX6JVU2Tw1QQCyTdj30yuj8IJ-gL3M4qh21A
        - kind: start_time bookmark
          row_index: 1
          token: BiSJaxxP1QVFtXUZqq893qzQIsYUDSIpetL98mFjrmUravMEdRoOkJqiO5yhCLFN5OqKjo70K2Cqd3PqgKJrXupE9oAYJ5t-9_gyddyRHVtttl_wAkkx--156uhprjsLfB7IcSiLxgxegMbrZDys7aebcWQJrrY36a91wZfDNqdL8cNMn6f8AjNTcKeaZr1wBkqXVw0MCG0E8doDhFsVw_6FVpShjm6KUdz9zjMkhZ4qmPwRUOkdOgb_4mOItNgYlPNIvcYUGf-4Xwoz6YuIx-ri23q-9xeIyc13G5m-J0s160Fr-FwRsmxOjE84MpbYKvkVd0tyNSHbTPLx1yXITK7ffBrErWSN_JQFQ7xQvmubRTrCBjbNoRB5HDVyGRBGWZ0pN0oalCVTjwE
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJupuT4WkeOX0CWBHDlEeiPXBebr3hDtu0NHZqqYVS4qJ8YItGxRReljOxnnf-WJ4nFpDVWXaqUCeMAirF8f-9FM2w3fKmQ1ArHjRjxufCou8n69px6Wh0tysKo_SSvRellsqixUyNgMPS8FSExv5jjEAg6o0PnEU0VaStJ8Q
        - kind: bookmark
          row_index: 64
          has_previous: true
          token: BiSJgHz-fci-_PAzFVY_buaVmZTsfPdN46BIUsfKPZDt9GroeQlvqedzRrEJUsQuEw90-OqQ00vECUQskiNwbl_baE_mESkSRNYqJRp1ks_bjhh9y4Fzu4xjqFqFjfDjPnqJ0JDVLXIBGu_oimLV2DYPvtmYCgDsUBP-2QihJcORkRuLhA1d7jK4zJrmZrLOfh8XyEfeLoKb7T4v0VqJld2QlmVYwmez0erzLqgVrasdc6EYew
        - kind: previous
          row_index: 60
          has_previous: true
          token: BiSJpjxGc69Ejg1fWX-e_lg0qjiVYdezugaK1HRwyChEw9OM4pPqLpGeDPnIPH8V7sqzG0A4u4WfXm_wcePt4gUhR--aT6AbqvJH2KBI5lGAoEloF3lr0N0U7MECnSQVwNvY7M_rbUxdPFEJvG70VfDSR0Eo
        - kind: next
          row_index: 134
          has_previous: true
          token: BiSJdorqh_ZnHW8rcpO8VZZcflxwERQ0VhXVBwBtGqpdiKGRzxp_4JylIujc0oar5Qt2HVxdu6FpGagXOm_8Cwn7RMYueN_POuZ-MZ8KUbV1PaBJaoWkuTYQ6J9suFV0aqG3v1gRtSkn7TMpsTX9lvyFNzyc8B0Vi-4
        - kind: start_time bookmark
          row_index: 46
          has_previous: true
          token: BiSJwCYfuT9xDaTo33Nq27yRrnwuwKzoWw2pGCw_1oywZ0Q6CWvk0euLgRDWdKGwnP9Fs5rRKxAQm5fRFbzBxnXfHpAEXlPU7_YAlwSRv5QdmL9rv20XQ0B4cgittEbDN_b6APsTjkO00VeCyD44iPVuA8x2BPpWte0S-KLdCUXFpeWMpVaKtM9O4TKdz-ksmCHS7Y7Z8utEA77XEVhpECn9vr3z2pfnMQ5KxqGgnyCrGQ
        - kind: start_time previous
          row_index: 42
          has_previous: true
          token: BiSJ-0B1oNu41QODj8H6v3gpM5ME0zQlNmy-b997TutSHPJnvHDIkJs6eFy5ynPCJVOCL9I6vhk_nYFNh9F2otjeCpp2r7L0uI_lsK8v56NrfvbOAPnZ6lcipPqWGmR_5-aJTyXLwoMDaXrSaQXU4LGm_Ubbg3k
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnzOZCcWACewoQDj3Pu6Nb5j7W3xXKmdcc7TcScwYqA3cUXJ4sXqfyJm0tzcjnCG7kJB_-6FSCXGoD6XJQm1OSwB0F_0JwZlc814N_Z5a85aySoJtCkPPQufy17xzQXPele2GyCpKVJ2HnJchJxtff32QblTFcHSdXlVAJk4YhI1zUVgumRIqxxSAuZxgecwaLryBmX8BxhlZQrR5_gGUU2KvwiVHm6RbMcPw1vISxH7HfmTR9IBLwmGC3EbNGhnS-zI0Y4BDYIsWlECU0n30ia6k6APcgDAnnuHyIjsuaARuBM-mU-ADuWR5EFHpcs1MVag2ybiekx90j1x-7IPbhRp_9k5X9qypxZUcNw3WYn7DpbL_A33zXgoN3iy5eVnwTxCoid4aTNwFfJFSkltBiDa4GOyRj6lO--97U_Eki-7RiDEwsCgo3HxzENuFHUZqRHYQTVyaUTDdZMR3KpJR7MVVSqAICPlfkJ89e30DJFtfB9JYIn9b7eHCXu0pQj5jLAjnptFYndlccpALlLZenI16YO8S3uil4pdenJRqoK7TCMV3BFAMJZhaWLx9X5Ndp2WJ_Idv746W2CiwNRjsYtO5rOhW9yb3pewNS2mGO9oGJ9qyTSeJxvi2Z_-5lF47UzpTwFIt78IoqKOECmS8r8Bh1z4EhzF7ewC3FCwDX9fX4mD5KlZ8PQxtPsw7d3EQrkckIhBAPDvZKPRXm3Blx1SiTcxL1KdKGFmLgigNu4Cux-WyIxAj_gqD7mbO-BplB_xSwzXTfzXzHwog37fO-8wrbU5t3EgsA7hG--kZH3cNt34zIM3PZ7oNpgzn0QNXmEKIapk64wuypQfVB4o2T02MB2uv3u_RzdZgzinlRUK9xCNQSsXbhkKw3MqYL_RLH1H76kxYSdeJQlHo27oL_4njaYLo0I8ee7yqqGFNZHOtewvfq4FG0UlVOswIU8cSRCcxHgKLrcGF0fzmC8ycM1Eosq6FGdrtvMkNKbV66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1
      tokens:
        - kind: next
          row_index: 4
          token: BiSJhNbTxU4USohKW4ALj7jvXSKD6G2ZbU7SznMDRkToj13ScqFJV6X_DMPfUJs62xg4nKGaerBjr8KRovjJXiFwAc5f36Vplo4kt__StwHFBahYo0PwivlPMHAnD7vxTig0xBlsA0SxdoGeMzHJza6UV3hsAv2VdvHhsFQTUmXQ7icFUSq6_kGMlGd_YGygN6WfZunlTh9oI3zzE4JK5_JKCIzWhGIE6cFg3GE
        - kind: bookmark
          row_index: 210
          token: BiSJEjlVtK1b9bL9EQi4juu4bjBXy8xWrd6eckUch_rtNgGEBeiDv4oeQ3qrB7S1LCjc3JdaNv9tYVK0cTWURYAk---EH26kaL6RoVfM8xoISxzz7Sy2WancYd60d1Z30rMp8FnDLUdHTNZebO0DOZSjKO51P--LXQlzry7Jc7bk8KW7ClXh27yb-h2OgZU_jWqTDzN45QFW_xF6l5b-V4otTzom6N6rePhOC76p6iAw7WtAnJR0DWTZXetGx5upVnFOqseLQEWUBYlBakeoJntYOnEpvqWNHjqDpgt2BlRcHQw0GA
        - kind: next
          row_index: 439
          token: BiSJBfv8-skZmHP-e4HK8Gnwt5kZ1LmJJrP1SGdn58kxiKPORyg3PSKsmT9VH_X6gYFDCfBXMJqm0SXUqkBLw-90iuOM2OAbq5J7JtpR_ecjb6Vh16d6R4AAVOCTe3extBGhBCWoodfwmvSczHMiUh8f6GDyWwZ9LP8hjNKGo84FQCg8vFlL-BbSGFqU2O8zYIv45YHRStmh4q1lDemA42a5sAP5HL18hiqm6Fx68zPo7QWFZIyX5-uRAwhACdBKqtW6MElf
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJv2pA0DqxN31UGySpvBUYEq8jQGCXVeNrXk4DrYocZ1ORBxxCxWQKgAd499GpuW0_nE7Ezrzhp8OaR9zAXT1NPZJpOu_SlKAmB9eE5tqTcvwF_ZHGOtEHGHFrwNyTpX7bXgTRoKn3xswEnxLndTAVNy1fEtEqU035NGtPPF6i0s6FhZxbTSfVZeeF-sJAyDYQP0eDMv83jaivncwfUK2fBdlIsBH_CE1TyLxynD_lMbhgqdzQZiB2jFM8_w
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BiSJr0quRahmRvUP-19VYgF1mO7hKzjbZTdvutFuCaWmzBiSidFQR0G6XjbMfNV1HY6K7Jq8aZZcVUcWF7jQ6D32JTWEDg3mC827-F4F6M7T_yd_--D98QiOBI8-ctOIB_BbAsARkdwjCuZozpBDVVyZChAgNrQBJwn1i8wksd5OGe1BFBGL5ZnJdrYadQRtzLDIe84EjwG4cdCf2DOrKZ7Yuf3P_CY8CzfYYffkrmMO4UISap1_FQ8BMkGYwqeFW7qUF5nldqO6v6RMrKokEK5FGE2Mfk9xBtq06TVkPqdsV0ZXjl4m1XxPUZaMbO66vqQnIHsiuq4UnXjOu9ZXuyz1YzWd2Ud6Dv7B_mOncke1TWscrGzVttPzVzsAwJ7Emg
        - kind: previous
          row_index: 206
          has_previous: true
          token: BiSJ1OTXeFC3NiqfC08WnJYu7rapnI5H1SaFYPIEqjTQ0ULUL4gaq4Z7roVQ_fLKTQd05VRt1Ydew-xC1XiZwH6FygT2mWnytV1JlOKcgw-TV_GuoHjVSAYYCr1vvx4cOMb0nioD84DkS4tx77EUfkThZISEu1YkxqbzJf2s0fhqvzbcWd8Ej0IXrcaDuFCMwVVx-I_1VC97u7c5T17Z-7x8PRFKh_e_BjTndJUI
        - kind: next
          row_index: 439
          has_previous: true
          token: BiSJd0ovECpZ-pDcaPcasrf-KLuGvHfVtO2adb2JuEY9zsR9luDn84yc9XnSqcEjzAdkEd8MGQYUyokzBtskOrI8VNCwP_JaINsoB1orQeOxaI5FaEmh2U6o51bMTBzc8QXLUseG3778AigCH06W7KxFd4YG3qJ1ZbOY06clFa-nec-WOrD0VS5_IrZeprtsUWZVTopP3VGg6LmwyW6T5jYxZMezcU5HAQR7BqPD_yJ2n4MJmq59ZJS11JTiGtWEEA
        - kind: start_time bookmark
          row_index: 354
          has_previous: true
          token: BiSJ4av2bu66nN5WPC-oZIvZqku-Kymylfq9dszZpqJ0OgENHmt_jpThmduwevQj3KDS37Kk8HyuiBDoHNI0o-wY-QYoBJ2tr3gU7Pu2Q3hRwwm8Hckc2Uf-mkgwbouV7dmDyRMe1wPs8YUv4xsDQBDwWuPtHA2tM0n1jTAXUP8Nf3whdvGJz-0P8r3R1-TNXwr4vtST6RhpL5zJguRYK0fRfr2bZmINWjjDtDgvF_crZGcccyshfWwVJtE_s7_w_7lOYi8szKEY5iN_Dz3paevgT9HTZI4luDDvHI14enLE_M8uQew9zYo6BTD5h7xB1hpQTzYxAkikAwSrGs4oNZt8
        - kind: start_time previous
          row_index: 350
          has_previous: true
          token: BiSJ-DbGKUo6H0lkztQack7Rb86dZ3iioHvHYHF6-WbE-K2BaN6WPm3ldUc_8QSJH0Tk1kzioxSFDJ9ylZDxfo2X1H4u-qZAX_b4O-i7nuhdIUxDB9Ksijl6OKvyGelE-Ne7bCRnyVLvZVCJGHs1s02jI57lGwbDXVZ6y0q7Qb50YME5A55H-xJ0xN8AoaQqo51VPswkhRioa_hDR6jaG4KhD4kn4QP_ai0Is9seWA
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJhDoHitVrC6my83Ufw_JskaSWScWmUh4mRsrJaRntdL2JRNQFNZArZPayTU2NJXIPGY-HKFq60yppHuPhewsU-xeHeMj57euLMp9WtzSz_RMHDmVNpFqzf9Fq8axCpg82d0bZmiPGNjPtNpJT1J9m5vJWuvnpV-OZv7YPvlkpH6M6KxoaVolq5gtf_wub2kPtVDzX9RYPtVjgjMV6PMfD15XOo30PXXXKC390BS9r79vKGadUWfWsLzQ
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BiSJYl3NZK3fdxzkOyXm4fyGf2tbvcnSAQnyJoNuSGM-dpxUMq6d2kmCkGVhCOPz8KmPVKPbAdFqU84Yp4ymJqKAW4_t4A2cbTR7TBAiPohWxs07AEFKe4CNVt0k7QX6o-LWgr_AO_th3CAM-53yMOGDmedHf-JeFZ9DPAjN0gJkNd-rY3_YI4S_uNc-fwOOTxCeOBHzNPeBEIHMAyrUxaYyBXv5nHzcgrZqzYEui02fdeUSJRuXcSvZACHpVUcDG8ehwFEcC-GBkZQVlu8iPcVelCoHZwQxKoYNj3kxjbaHa6pRjLHsysbX_WR3fk1etssRPhkqs-w9Y7_5bXX8chbR5qg3DLrAQ5A3lbzt_WNZwZTZ3Jf_H-PbCMTzMTrgr9wHGxQwNCsLJK9TRXpA9V_aE7GYi0HZYiOrZjZUOj2Xq-y_sfE0-YT9WNn98I-Wdb5whpFCrBgHdYr1drwgXm5t4Q
        - kind: previous
          row_index: 206
          has_previous: true
          token: BiSJhkobWNcKhIUvy4ZJaNrC1bCgbMnXW1wC-hLoTTR2GcsvtDOfN43oX0fkuA5VCgTldv317y4Y8kMD7GTLHzDwahbWkIPEd93g9kt-jn0-qhv-n3j76E0i2ZFY0uJ2wJ-oAzu8zQTHx--AYcXKadz4VOQ3OqvrV-_2FONroU8E2FnBJv4HUXzMlo8UNQxg_TW7VeqrFp2-3h_GGARVFwmwK91oWr36LY88pNSB
        - kind: next
          row_index: 439
          has_previous: true
          token: BiSJ8IZ99XIYf_EdvpnYCXkE7N2xrHoCA6D4eCChF83C8I2mZcYTYPQPBrwjYF76vY7uCKn6fPLsjf8IynI9b8GeGI6oZNz4nbL4lVj2K9oHEt3Inux9t4B8TQ32quqocZZkUWexlMfEEpOYcx_7StHtvln7rpXCCEQKqjld5ABk99kQQx3z2vYWwUx2zQQXgLm07xbRBQC67zxFh2zwNhpEP3jro3E5OfCYc-rLG0Z6Va2znzavtQ
        - kind: start_time bookmark
          row_index: 173
          has_previous: true
          token: BiSJgP7bOrgwL_c3XulYE_V1Anbzh_mCRvN42UHN3botD65CGUtROdgXIYJYSt9rQSyhSHdDNnUX_8edqab9GxcYhsYrTFWjgwVva3Q1ORtYha5Q-9jdjsEFYaZ_dWOZVWQtCMeJ17j6Q0fEQaN37Ud4PvygNZMDo8Sw5VhoPz9AwQcJebVpjgOJANRyoJziMWeGAX0U31LZ3asHJpEOWLSd-3q7j11jC5ubQ6xVH4ddeM1lPLQhVS1OV29PJVlenBsdmwQGF09d87V-_4JhxXSN-1D-ze6NvF_PS5RUt3umkR-yMihFxB5TGbVX1UivendOcfJr4xQejP5FK_w_Ad9xrA
        - kind: start_time previous
          row_index: 169
          has_previous: true
          token: BiSJ2lVljj3awEpV3RMydfQycoBNUHxbxB3oIqj4IiYt3an_kd9NAPGqXWQBalT8GcFUf8rJ8VHzb64DqE9RNNrz4hu66jkHwu8idVlxXknmJgVewGZxV3zYsvdR25ba9YB-d_pRVJgwhSTPoET3dSITxEvI38zUTyCIp18O2UkUAd1bWvKKX8D_cddswGb1jIiqzomqO9Y0Y20Lj_zn_MXgIo646nCJhSxbrLLc
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: BiSJLjQ5MSsLPjN0uvOlSAvc5qol-jOcKg2VNLr26MMKOFjSNUs3NDSVe9479ywl8XkW3fQGn5CbWXWhTSuvekmMwxy5UudZM4tuCDsSJCdX0JhHAcDttdMLhyPW3VW-OhB1-j8mQqLZGWi8uQ
        - kind: bookmark
          row_index: 56
          token: BiSJJTV7ojkQjYUcKW36gOd-GuRziRg7qtT5Bhj5ZK9QpVii6x1-I0lKz_oKJs14hvuVowOSCbCibUmxz6r36QwPfeRKTbzFfkLsy5EfBfPEXhTFdSJVqdTk25BotNxjzNBQz_3xj3PKV-KEqsmKRVQFH_5A1bQclBNLpw4T8vAWIc3MmefK5DAW-O7YLuSFP81eUbebjcQ2lP3bYNti8cYdCddrFwM7PLMUmyDRQbM398PVUm0WBOWHztD_p7NDJImzEKa-hxPTn6-JOMGQIMRn8c3g7x07KA
        - kind: next
          row_index: 118
          token: BiSJh3Uvc0GVUuyyVMA6G_l52c7dCix2fOLQnOgDthc27y_FHCdasuqHBDVphfWTf-TKXkZ0M3b8_1zGgmlUMA4Sx1mdLS9Uu_jAiMIGMF8zzVdcS_JEu_8TPut-5_g4IKfqYN8q7KfxS3rshHTcJV7zVHj1z9o6ZEKx9Xf93euutkIkr95sq0HAUG5RvQ
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0KfXwa-CzYhHR5wkdFSixy3WPGo3gj7OczVxEgmTLFvgvshbXZb_ffmMPu5mswL2RnJobLe3rAA776fQutdJkThCzKpKWnYOaUqV6tRwaffccvWUAag4NAcwY-hVJJDjd1Vs0w44iI9DaQbfSno8VH_nPj-jRMWblBJ2t4khi335lQreGfXiB8o9quzqCUcl7WORycAdQCY3WgwKAjTsUDJ7EzzhlwifO-nvcp735brTPPO4hIyWc77E9GAfO6gwCBEBEEVhuEJYoV4spIzn_nIgECXgHvn_oJL1S_Ia2YF3HhJwiNj0D381Bhi5eJcauh7_73fyEmu5-ctexBAQ46YDkiivB1-205MrbIad9jiNM0r8TYJz96BXWuMAeb83VhZh7R0xxdBiXOSQkRs_iqD-ADljMY-fU-WqaqrE9veIp3ytAKiTJ0-hJD_x-9beH5sYPpl2a2h7-eHTY4zGI913cfvvZBKRXKMIn7mm3J7gvbm4JwzcFWstsPpJZ4ZOJWfxrdzgH-eQdFbfw_gEaVTC1viVhsaiRiB4WaN8WxcB-fDGhbjr8eVFNtcvAkCQrEVG28b7vFCzqh5jiKwX2iJY_3d6o9mDbxLbRmJ3DH9QMbLvs-QxwnfeQtkLjwsK4c1mUcsOIRCSK_cwWlLDiMcAQkNOF_XpUAfmNZHgev5sdYSUrB5J5bezhFrLLpgQjF94F4teda8HVc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: BiSJpaylLFbJ94gTR2t9B9LciK1WN-Jdo52WzNnPkWaCj8eWRLawdAhWlcPWfP0uk1qSj-Vkr_NLZlFNc5IFpAur3IRsybaVVbJjUzM39G4KmkMiusRk4rs56QvmP6E16JY4JkRzGYvqDFz3IhV3XV_mpRsf6ncUq1I305Dcp_O7439s8GPFt4JbD4dVEl6hNZxG1D4n7CrA4C-t0xzeLJgLGsNcacfb6w1SYPZpLqbu-lJKWhlAJIiBtVT1c7Pf3WkmxWbX3flK3g
        - kind: bookmark
          row_index: 150
          token: BiSJy1gNe0hK25vlLsF3wMpIK-V3Ze3o70oGSeV5999B5Tuwfr7Yn8OZd-c2IjW82dPkHa10B6ji6z_N63D71CipvV5ls50Jz5NO8J3R47h1fRHC5nZvuhUxT9MFgfE6j3pRUR1BUI7AJ0TB--ET46-85glZ3AiV5tht9TE7nBxtL-BDHuuACsslChLvN90fAAWr2HN5nORX7d0lynQjo-EJZ8y1KImmrJCd074XOst5AQitH68-O-r734qKDQ5FO33g1CYg47hL2MWQszX8UXHFjFg5uNTnNYm3l0SLp7Kp9LaatpxAi7jR_CKwknVJwrajt8pQL-lgqLfS9FnHcv7238c2w8l316t3B_YbJ02uKWDLAM9tqDUudKrjNsPBk4rCKzJ2TspbgS_oKVgT7okKJw
        - kind: next
          row_index: 313
          token: BiSJl4SnPf-lQLsSC8Od9a4rpdWb4WKkJuKYoqrdIDugfWXVcEdgqiEucWYJYNGMazwZR4qlBMkd-NZ87fqdgMfB6xuDMVGpEy7RW8oJi8qxWyV2EIe-C9GSr3e0CeyNumCgVWHaffcsNhzDzKhBOmF_Owl9IMjPCwwVakvigPR7UxwBsPz2gSwu3pG96CKzX-rS1AZmiEJJwQwRdkYX8dfLh94JDVmC1RUNRtdTO27UJ35RC9DEGpzCDHDw48uFFGMWdZmAgsLVvzETKKUwngsktOt1QeG-uwwkgUtr3_Q9wXuWUKcnO_YUMPSNU9U3MVg
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJCqUob-M5BHw-whdIpQjtzkGf0p7uD_KBmeDwXT57mdfuYG3YoGdMx6bzDus-yw5N-66AqwcEmwQSaNeBTnTgDiqNBw9De-Kf7ZVi3ecVKILb-4qPbXW0-DKrcoYu4kdArxLxvt4CIwBz7TUQpMJ-wQluGfwNq2VN1_dEs8tPI3Mt6rT6oGH4R6CvGDRtkCbonOUc9HRciq33JAoMCxAkngf7bwu8rIlLmJwOqpNjNDMqUHh22KDlO7kiVaIpTurMsX1CA9fPsjAVftZcObci
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BiSJwhz7teS3mtazRpBP4Nrg_pTeIsfsHhTajwBO9EcskokD6H1Q4PHDrbm7B_9Bqc3MOsrh3skwRvvMB6vnidabhMJeNq3GY-TTB-LfN40285_RuD-DJTuVr83CgZHuwx366RIda9muTtB97ObdcEPTAqvoMH6v9B-pK_YabKBEH36f5brrsVbXBxEFSW6-H7RH7PZ_deIOZRgnFTKcvrdBOrqX4pZZzJS776o6oOrKUhO9KpXxWfXrZR06Wr661XvWsd4hoINiA6QxrRHrKbftw6Yc0g_nwAt3l4UAZttQmaP43t-mLRfBRl67ahSd1Djue5XUWbQ688M6fRtW5BsB7lzf6Mi1MOJFbbmd13K72JadDaxAEVDoYY00cL7uejLkjXAHeD8rqMb0BWiuJA2abv_3_DP6ztVIUSw_0rG0OOw
        - kind: previous
          row_index: 146
          has_previous: true
          token: BiSJdCjpVBbJH8K243L1_lK1yL4Gec-R27QfoOQQQTGg-gnpOnOn-Qq-RGrxZyjtQLAMYBCD60QLiQiK8G9PxwZQXUBrnqGUcvoD4LySD0PMfP9jJwgnfwrJ9CufcPHizlBhe4uP4T1aXKnGgYiBfELSDqNdQKeXytUC-QiKeEsj7fJ5l7wWEMYmZHN-cM96aCdWdPXiSrqSjLRb62RkZffJOwQCYAP4EfxQJMC1b7_52PIQQK3iicPVz3Yk8kZ7Ng
        - kind: next
          row_index: 313
          has_previous: true
          token: BiSJTOJYZMtzuyJZqREjz3Sdx1zhBi68Y6BpuvVbOkqvdDnSa5-XKfSY8UFqGl3QjG9XxcKzZ-nSF3iDIseXru0MEDZYPcQ0QEl29VsYkCkB9iVGJ8oXsLuzdV2DqI-SnbcV5AoVI9-QvQSBIH8LURnAL2E_A3O2KY0HUc4NeHXnKjSdSEg-nMenCSdIPx5GUkwVlIx_wzPvuhTWM0pSGy5UCNrO_3lyHJaOJygtkiO9bzgcnHePOL5MhUD-i65zOcf1ly4GzYswQPYosxoeUpRhVf6pbXmW0bHtodcwcN_o5FpT-d1FuuyAY83mu0oQea7rn6UWq40
        - kind: start_time bookmark
          row_index: 253
          has_previous: true
          token: BiSJ0tlzroF_QCGxL_RgXYoQcCKoN2SRkrnSKA8ekYK8YPXIt7q-yGosFxF44oI4i8_AHHPB75JtpIeR0ikR3pVUl3epbc0MlPPa7YpM-wHDzbIk4_SXVn6AqpAeJriT_mSXrccsMEToZMeaGbHisvS1Rro--_8PbhsDk8CCVygvgNMnmif8gl5XEJOa8YVDNRCERTxk53ZdHbbdwFNBb20E9XYoJmKa5sY_bhWu4t74NU8MHGNMb-lCETcdQ5ugGgslFzlfDVRGOp6v0bL9NbJI3cFz19L3g8-QH8PKAR9jP2FVpxKlkQi7rUT2gCeUggSacP9cICgS25H4t8zDFns-8Px_k9Bw6PcYikgVoFtYGpLOkyCQeeyyD_UU2VZRgdN6GCASyKOSozMMeElG-C478JHuQlYSdYFD
        - kind: start_time previous
          row_index: 249
          has_previous: true
          token: BiSJHA9yeRruLIiSlnLfUfVUHR7rC5Eovca-7vX_jCl3TOI9IwtA4RkdfSzuByCsMnfOcElR9Rjo2h1vQ6UPhhgliG3NphYGiV4U-EOrr5tZcwMwiBf7oc2sTKZuyboimOrrqr_1nVaf5ymwPlBAN6sr7W_T7V7t6GHkO3xi3OPwlceaRkm2amRSw6LvykJD-JN-Vy0Kq9F6XXnFY51zmf95PqH9ncbon76g31kElodmKohMKYQmC7E9mU2-1EtK2WJH
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJWQsLhkEeXCahABPnOFpIB8xDFUh3UeenTkiLXDYpTCYS6jediqUABv9fAfyLtxoOrmNY8U9KzXE2esanYKRIoArvUZhxbvj-H2ExTIKUjLC11u0TPZARYLfRShqvfHokzZGvXnz4xFnmj61uX0BBKQcn7M-ojrThwx2jslM6BrbRL8JRkRUqAxO95vrwJnaUKP11_7qdegXo-F5cTsgVDqwapkONHNLeBowKt-onQYoVj2nQGqH13tX4CklHedjqAHeRfPtPl3w-9BPOmyv8Mg
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BiSJLataN8cgjnezzkIqHoY4xBge7OnIMwBet97xqRMCMzFqwybbzgfj9b987KbWyVQyt66dq-2KJgO78hQIyZlc1U8wXmnTlFuGYJZP5XWvVLI2-3-L009kKwvYPrid9j9khrJ56UrlYvVs4EIH69Bgx-aeoPInbys6nM2XGKsuueh69_HeD92HD6TiN_ECBLoFTCpB2iKQ7LiYYl-1gQ5V2LaCxQSovRtqD0DpwI8rCS9HBnDIFusowFd8ZqjSTxfF3kjUyDyvQyU2DBVNegHZfY_4y0FN2xgh_864dXGGUFakNqDHHhZo2QB7d7MRB-zk26XH9Z3ztuRM_txErhzdxGsC4eSmKdf-L4bG-vbq4aTG6suDf6lrvN45gy-uT6kOMgTnQAFHHs86jsyKVolbBZTL5W2fOd2wFEmnn2lueMBqCWHbiZgbOIfMG2sdjr5sWWOVKDpvLMEk-23Z
        - kind: previous
          row_index: 146
          has_previous: true
          token: BiSJJhbJrZaTd9BlBa2ijVr9NCY9mlvLqpIV7vPQKYqPGNnbwXrngTQzuDXjPrNtksnBe6FpKqneM249szeA5Julk0ct_9jekU-oBKJ9ijcpXZ7l5cWI5fSFOamMeg9JosvA90jEoQA8xmyATEp75PFD_YhIA2Sx37FcfkywQPEAblMZS3vVYwhiVfer7nl4QxX4XI6ytrqpArfviDrYr7OVBpqNAFJ2j1y8kPJayEoab9hNoajAWdCh1L0g6HQ7sQ
        - kind: next
          row_index: 313
          has_previous: true
          token: BiSJD47cxvBg0V8ueHATaacnG7xdxhjIa6otxZKbydIomRDafuHaUY4byvO9rfBnyrYH9dMGPkXiLFryMnba3NF2aB_UJlN5_xN-p8_o0HYFd0_RM8zsYsHrSfebS3LqURsleeIsX0DS92TopPHGhwS4uHOn3vBC7Sk2fS-LXFdbVh0U3pkCnDA7VauMDedpml7nXm4QKLNQCnPpfFJVuvdWhH_oDDVdZ5ZzT8useVzmEDedVDJ6QSPKyPFMRmq6AYim1Q
        - kind: start_time bookmark
          row_index: 123
          has_previous: true
          token: BiSJnxCswoRkJs8wxh56r1c41iHJx14CZh1iV0YUsJ_fsCXIdcIrLhAKvmKxS4epJCRNaTm9A4U2ZxtaYXe5l5GYJ3nom6rlvl8b-b9UvG9zJ5hDbuXomXncYOOJTsfvQ-aHLt-8Z2SsmR5-xTmUFxL0SbfDnI782Qb3_f9zw4KRzsuf9HUisUA9dtIU1cleCSjJC0Cq8fNb5mIyJ_zqh0pQN0DnQIiq1QUOD6nh3Dy8y_m3z-N2iPUU4xSYpPQk1HiD_M6mBtjAUHhDv8Uk6Xv7HUAoldDjpE-r6JE5hh6gSQlwy9Zo29B5c-5E3D0gOj5yjCJl_fIC9cf69OqaOwKdLhXZA6abqwvxJKruqZWxDqPT-ixpzOR_QyVkidvayxaYUk13vw
        - kind: start_time previous
          row_index: 119
          has_previous: true
          token: BiSJ2PvxQ2XyL-P9fwIKNr_gCFnayXj8NoEGd84jGqWhvuDItPJPHulW8lugdd_PWmbaABoW3tIr9OJWYMCPnkKAO8YckM7-tJf-_vOiJOBFOcMCybbBIQ2J3llyRXPBhDKSQMybV_CUnYRoLOUPbRCli879cm4YXvVlNzX4rkKlBtBU3IHPZBK0WN97AOhtDEbkdeeCeQ3rLJwL_EjK1FPKfXAWTs7k03OhgT0nEwqd7hxF15yHmYQGhaIgBIqpjg
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJeKW44MrTMFUXcHezQjk3Wwo7dqZ_q212lNCZDw6mden4d-x5qRjbbn1_V24p3xNtZ9r0HCKf59gDtIcJCxAEI_pK7-rLq_wB_FGYzcq1rtbRA7F0AetxYH8spARR3c4oNzSWkCFnOmSdC0Pfr6IqTWXUJ5mFCSvZGWH-Mw
        - kind: bookmark
          row_index: 4
          has_previous: true
          token: BiSJ4JcSeA18tXUvgJkCj81IeQHz_BXiW52fLpGhfxht1n4LJwspvnbE9Egy9XuZSdgYh7y8pDIxgtD5hd3Jly2bNyTi9WARYQftLI3vY33KJt6_aVc6vBmfpDzhn6NmBaLiX5tB2QXpaaMs2GH9FONugixu5aV01lMcOVeQatoad7PMIu4mdCETiUxOMkysqiQO15B4cXW_siRH3BXXK9YELCnUeXaRvwPGe-H01iRiBPidvqIBOGm2oOYRQLUOLYiHtu_EY20RQq-Bo1R47uFUZxlZdvkc
        - kind: previous
          row_index: 0
          token: BiSJxBP8CLns_HNHq-8UjGhkYB9cFEmN5ikZmjfSZXeZSK43x9uZrTGRduDTo5jOpsyP0l17yI_Ob20iZAPpccvGH3p5WmH76JRbWd-uzuyAp6rXAFa_Sks8Ew4PxIbeFxziYuJt6JlYdjQdpuPl7PfOP0SQUY3fF-0
        - kind: next
          row_index: 10
          has_previous: true
          token: BiSJH0WkAU24ZO0V47i-LGRmHMFC-clo3OtaEqTCvu5qLdQR3JEffCYZ9n-Z8tOxsdERYNnBxKxe0wj7SUeAyVwXCoisXugS7fevKdSMWTHgx8kmsHK4UgmfOhgY7fQvoCT8F0ZurUnSblmoS4FGvT5z977dmBfsRC04tyuOTog
        - kind: start_time bookmark
          row_index: 12
          has_previous: true
          token: BiSJEQ8OM638XmTsu29NHDrMnXCrjmLrBUuoMZd3J6wLamoZernpq0-C7EOOk-bsD5Ppw0dGTwvl0GN9DVM9_owSWRYao5i-jCrAdivuzR5DR8dwNQsP2pjFVIHb1e9CXlY12KyCsJBjArD1W2t1SQV8f5Zoj92Eu6FEomVRxrZBbLlmFOQ7UV0OCxpzsNjLkoVwkkKv-68TqMg7gipmbB4a-5510AepRdfu1UBi-HhDsPY
        - kind: start_time previous
          row_index: 8
          has_previous: true
          token: BiSJjFr1oURo46rXzOx_LVK5U3wHScMroq2bSllYfZfNWKuUca-XnKlNstlvq9jWCxm5pHk-aHMmtecnaXLdR2opFzrXnDUa8GQ-DVTZs0RDKWrY70Is0g7m1atoaC9vtGVjOu-8mPHYCCLxnuFxZCn0mTp9g_Y7
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThpU2bvyW2wCClWx3_-kwF0NVSbm_vBMRLQY8V
      tokens:
        - kind: next
          row_index: 4
          token: BiSJDGaaarzrNmy-Re6cW_zv6HjGuu4AT0wfisFOEEsCF4ePMDsv-Js3Oi9tTE09JXvmhI0E3gSQK_FAD_cgyYRebUr91wMNm2fdRauKa6eNBWiQwvwAVHwa24tzA5a5Fx-z_uqJMuR3uNEb3RS-MJjCH30FbfV2LPepkqfeYUtGDrBJFqvxXJEdgBWJG7h5D88ShHVgbBEEE1YhDibcwT7Hjn8Wi-6DBVa2v9LmUdO91KP2abB6w7Mts3WEvXRdL4-Ykl_i3cUGCnivQBM7Aq_WIkA8VswDoRTJ-bv0NnIJ8q_f8kIoYTmqVM6BMpmm41AXnvzWMYR57dv2HFwHqI9eL70bdhW6Pv7I
        - kind: bookmark
          row_index: 7
          token: BiSJzkwGJO10cRRu4LnxcXppMVjRaCWsHbx7CK15e_RyeavcS2xD0S1FNCvPI5JLC-XBXtLbQM2Ig35Pcqs6IemgKkxYg5ogWEhHFrm3qnGXFuu2GC3QYiNPCyGeum6XBqRK_yBdjVu2-FGEs8GiIoIZXFwrysWB2Pe5IxNlzQ0s7lgJ4Xgcr-oHKmupu4N2TDJgL4I8_39lZY_uqd7Ih1YHL7Xh8GYNr8S9c64vne0WJW6A5TiQq2za4vunOyeQut7YpVhAPZ3PkC1WIUq5cvA5WUEqBpf5LNSa3duGxE5vU2IXm8zFwuMMi2V0vkJgv65Dl1MYuXpiaMf9rLJqVwb_6PRAeWwJKjyx7-h1RiuIWbAWAASC2UkkuOfOyrUM_CYcaxnNAGJt6_1r38x1Wapiq2OPcX0b8yaSwK97oe4ss8b2DChUWZEJ63mQWOHBGwWtdViFImSLCmXO9HvxZjKBqSp4ofkmNWI6tV4beQbkBg
        - kind: next
          row_index: 15
          token: BiSJgTQX2rDsSQ_-Dp9QY7d7RjsimfMMiCgkBwknzdcPWIUy83TmZVcq3ef-vhzPiM2Q7DPdCc0zVcdXinPB4HZXv-AcMixifxboZjTnWSImOln3gHwUIRz-sf_4mjwcwHcGk4mwFgcylNYF51h4ZjBUOTZ7Ea8xqV91o-y1Xsthsnd2BnmDFxmo-1T284sCnUy8eG9KTUL_0Ca8oKdKgxOCeCrqdyfufLbcFipntS4IsJvbTcHSzTt-WIDk8HvOsIXA1WOEKVb0M9s_i2NyXpv4wFklKp-W7JXovsQT-JRvU7hbEAk7qTkWwpSCKsWSKg
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJFZgoLxGbkg5GWZyQu5QarVRAVX1tBrWExc2Thja5A9z_U-eZtDKIdttySoplgwXLC5g2jORJbB6Es_j6Oabw-1KUsx6l5mWMRokBqhMWE7Af2nHFW3LFo2imyfWQclTLkTsxgZt29biPV-q980xpEfQuxRmxzCS_qo8_IgHnkzthkr9eP-2V11kAATFAgHdUfuGajGKj9FNy5yzs-dcTBhFtHTpjwG7WkXg041clssbse8kH7My722RrpCwzP9UpmE5swd_F9y7TwgyE1wobfz4
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BiSJO1Y4aIbMBLEgXr8jxED6MsqJwl1W4uKcLY1JiuleHgfT9aQi2KJy3Ot3zcEdxHNjlXE3UtkO3RyFItF8rEWr4UdHHs1K4R_HKpwwakdSYkiDjS78qjHyWFRGLcYjCv3_2OnsxqQLje8ewRASMatb1pvLnUPezElUmK-9SgQ89E9sh2JUxesjSM_ymDzNhzyqb3LnkI0rZlGvqwIXcmQpRXjbRcrHngdXD4YLuoNgQHV4CQmthPxFFYHcUrOqmICKgaGW9GWtjZ4l7u0DUfPL3t1fyuuPfYAfxiQ2tAfJNlDW9kmb_k5iusNOoNwkLnBdYVoc9DebucJ0JZ9ABASlvw998-NhPEI28dismGVOISyLltBZBVDWKw7ecb-HdnVPao_DuheZbimQXyF9dUq3UylZWfaXlnozUN9AkI4gYWqSADj6zww
        - kind: previous
          row_index: 3
          has_previous: true
          token: BiSJdRCo3vG76dqLgzgWxm-wFkGbY33q55iE7lRjYMdRURNX3Qa9OHbHzDOrs0Y1ZueeUFfZ09QjPLPqmIWvXC4oJsSjweqYFhm3E59Jr6h6KAYsaV4IXzrlcOWU94JALiFSLljW1724OGRVxNUWxQB-fiNgVgo04la1gUuuQP2g3rCt0NIvLbiJ_6yV9s3uSdvBsFYSgwtavUA827DQ9JEURTIXK7lASkA8ALAGqVQV_grHV2voZfQMoCu1-ms
        - kind: next
          row_index: 15
          has_previous: true
          token: BiSJC7zOOjpRfw_f19AtUTrH8KQLtEWrGxFzXxbMRih4IBNNAZnOBytG0vZwS6eaezVQpZ9eYU2oI3hnrGZskgoAabw6VrI-yWWRj5P1SEsmOuskgvK_qqtD0SH97ak4OUfmMRXNr2ksHjCWi-76XgG5PkUs1hNj6oZenh6esx28C0HvGt390n9VLTHt75FYXI8aNxin9s6T7FHkZK5hFu5G7qT7G_cj-UAmZisckWO3J9gU8R_SEGcn7Pcop6rFvXeMXW7n4IqY3Tge2dp1JuCJLJU6yGAUz75PFnftOY0lHiqVJaHk2YA4k8ngQIIJ7cKweDcwEAu-sSwqfyC3xNZ8lpIl
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BiSJ0ycvczlnb-96UhqLj3LnWa3Ot8K4BBHUBhC2dGV_Uza3SnvMF8usAMATpnQPgdlfEF025ez-w_G2la55I32ZF_5rKtUzC6gCw4uat10GtYmfY-ya-_hkyyZ7Jt4ftQQwoBE2qu9B-L2hMOWMgz3s9l__mhJSzmkW_bAfO-PlT-XR93qZdhfSlOxY9ZpeKcEAlsWEtWKzEK5Wkzp9SewD4Hjwrbyiqvk4TSGTqa9H9zI-drekQ6Eozf18LfvigjPDTxOKaxJ9Z0XgQg9w6EQwYfUkDwhbqYGXIobyFhHoGTa0K_zBttvF2Dth-qF6D3_TQjh6Bhbn0a5OaurvXaolU2atXWEUzZxC8-A1GNrSoSSkQtIj3Jn4klO0JsoGZq_w9g2MHkpNOZrHornPixLaxTKKp8FUElA
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BiSJpi_lmPxkkg0mrIi0Fo6ChuzaIYBqATcQ1EbKwRzOPPa6Dl0r4-3vr8EazzRKyHzRYsDLDGVqHNjWJl6euyq4pyUNnLUx449HQNlq11L2K-H-WogF9iFQkOLCyUyqyOm_RsAfh-eR4LhRNJUGrrcXkW4OkV0ZCv0Aac-kWETjxqALdPXprQZ4BoQd3Di4nRbSE85NNbAA-wQeihNS1HgdX2xG5RcbGzFIpORzeNFIzX62_f9ZNptlX06mRByV
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJQfE-wdRCTZp3TUhDK1PpCVkJX3OlCirGrpsOCIoeWLNRzXX33YaiH0w-r1s_TchJn-fnpBmvimZuGByncVSWEk4dso4ZFDmbZqSzWqUlcI64bX-7w5aIJITtDeBY7-xrnC0Aua31meTp0Tq_JX00D-Tfd3xKQbVAavTl8wmM2CBeGSLbQE8P8tLCPWyRBRWuOaTUP2zPz77O52lEhU0hvE2XLEOG4EGkQlcedYFw5qte9N67vaPHJSPSIqlwBC0TCj-Pvu8NUKBqqZiMoIICSMbaMWtoI6hOrmEG9Glbtf_KCpOWnEBopPfgmPZRxE7-
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BiSJxfCkhOai0RyPuszVp5dCBBW68wBVOM7VOI-yHdJCS0JBTHSYY-OXn0WgKlFyQ7KDDdNEjQgSrHmpaIF_7AKnfSQHPXEB5GI9SHN3LmEGTdZzyLzG4_HiICgJ_kPUuBB7qfpWtrlJ1AbRwz2iHdCbmNqCg_VQsfe2LQccuqRObypM5cZaMH6yeOiQYAMAlg3OCXu78XOgIpN1os_VsageswUITD-sZZiI7ZHzhy9rrdQ4a5uRin-SRvykJSUlcTPQqM2rdQT1hENxzSIP7VPoolpie_ymJi3FgYM-WrantvpefSztZ8cvTQjDjK67_np6VHY4EQhPypFbjmIe4wDRlmPbo1nj94vWd1mJU0gMzIssXfxHCuXvm-8RACMMy7eHzfpxQe31AgT_z-96iN90qk8qW8l2jwoqsXuO6A8lULrRqb-xvogkNGKe26-MpjJ8VSKHn2svqHnjs-hDIqfgmiT5LCSJqnpcYOsTxLLDtZc316dfEqfaUpxpwG2d5owyYamLQstkwmkcfR184v_TWCZ_yukTLm5KMZEIgJIovVE97AhuDQKn8H-GnBQiIw79jMLeTC0cNaVFOt-Ohg
        - kind: previous
          row_index: 3
          has_previous: true
          token: BiSJHFGHEYKdxKhUEehSqYMf0Z39IOEudiVA3ESFr6ug-1j3BlWg4sa_k3_i60QsnXgtPox5MUQv65Rv4-Bnzt6G7-TiPuKBQxc2N0I3h03x1kY5Yz-OsbF7-Jp1ALqnLRxxg_zaRmq-gZTe6GnOtsymXGUJMtjn93DyTJDrqcmwmVlCoj_17o4FxDltjar2OH6RSGRDJOk3sOBt3jRUYG9b8jrT86Bn3IzngS3nBh2HzwaZs2Buii2hhjse
        - kind: next
          row_index: 15
          has_previous: true
          token: BiSJ0-mHSR_2CukoTYi-G67IMq9VIHbZ_bpe-anLlZdZoUzQ360s3cjVMY2UsOX0cwc9zBL4GZnD1jzTBn_jKlozXVPDgBq6LNa_BuSrYn9tcB8kwsV6lGklc2XaHZHMi-3HXNibWXI4nGjTzQlWiSWtaZDCzd89DLW-WrR5CrijYuacdN54OX_N84Pe2gCON1V4g7cFp8nHxPnRopAekY8YHBLB2yhlkF9VJVWkNZnykmPpZSm0F9bhfXJjz4zcV2XxnQ
        - kind: start_time bookmark
          row_index: 4
          has_previous: true
          token: BiSJvVGmlpk6vB3chmBhxag34sD6BQCljR9xGHKNosFk3tQhXADS1lYkOpY9GzeE2JvcCK3W5vGQfbNF15h_VqxNEbXzAvnai3sgBp-cY0LwRRAwBvg0R9amEGg4Qco3I9o-XPWdGDBMkenlZ-5AJC8i7UQ8C5c-ng7a8VWAsAdLvQD7qhHhlTtTLtfuFypulHvkUWAczxZ0GcQQbQ3XoOfw8AsmvTtwoRZnmak_Ua-c0lyTFLtgGm5xMeDK44T0BXWQjNsoa8aGs4n_Q1zimUkRoU69bSzGTiV4D7qJBgP0r6aTxHWwfSVcywTJHHCTsSXyLb71jtmHR5mC1KVtX4cmtsCxZhiXmNnALPMyaN9EhOQYRdMdIug
        - kind: start_time previous
          row_index: 0
          has_previous: true
          token: BiSJEZVa5GQiKy7p4VAt4pggnmcYKHP_6TUsxja9B19vh5WZE2LkBI8CJAM9pScp372jkp7UZqlhgYTS6m2DGwLLzY6XZmNb1s4dxe8vUQtcaOJFuya7TihI0mUIWEaX8LjXRVqXTIkoocNTZq4ohrOuWEnIDBpIMvwB7qi3nbJZP-r34R-CMDxVaiQuMZvYl2eFEwAAVZFhxLny0SpbJ5eEFr4JzvP7BwDGFoDOdfJ_LUFVfme1RUz9fa6JqAg
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BiSJgMzK7FOcVVlSSaKF62DiRQUSGURGQe6nbAkLdvVs6vjJ_R8M5R7RYcU2V2KlKNwLgJ6L-5W8Jk70ZAMG6M7xZ-KAsHCMnop38SjNH2kMFKgikmt1zUTr6V1-HrOPWr7kQ8IeETk
        - kind: bookmark
          row_index: 62
          token: BiSJ9_2HHbqaGcBTFoFHZZQ1KRXDEB1la8Y6TKt4ZhoNJsWtpXCfeo76APs8nb8tuRxKFXeuqA9C_zjiQtlMEzeXXR4BDYiL5fmuLbn8IRJCj2cHVI5h15gc0oPBaCQ14g5tVpOeV8YXpKL_GcEq_RU7iagMdUOGk9nR1ehGFVpFeoh8OE9-kLjQIPLO9os
        - kind: next
          row_index: 130
          token: BiSJzd2E-7UCGfYWl_-pE4eDW0uutx4ESoZxsAMKjxQGimSqRwg_UqmlgoGoIfMpc5px-5NcOV5auhFsAlhpR8tLUATFgJApjYeSujsyvbunYLIfK2BCpkJUuF_yCl5NuBVHp9OpQQBD2FA
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXOaCAXXOfztXdx95_E0KOPonvkCtqgv3ScDKOZTkFA7OItMRy6-eqCKRTYdnaHm1DKWVI5IL9hqM55VXxhXiZzY-F2aYEwgHv8yCdhqW2a_WbqsiGUZBaeZSEKqDxlirzF_q-q34lGOGvB15n9R5deuwqyk6sSOpQa9CFeioZ_VMIUGhSuy_GcSQmQGgMKtcTTZdtncuP7Hq5fJr1VICs-3rjm38Uz4t8DgIOIli_qeC9VirTKU66_24-9JACkqdxh70LBmTxtbRpg27R6_tNL0amAD9Wk4Ok6Jz4Bj0xWgqRVIOqkoe7ZqNDwRphtf4xhClK0OII6v02hNyegmtCl2GQ-vD58c29pPFfCTXeB33uNrpnw1zthuLTUbydK597OTCKICEICmQRlSuZdEzLGglUyEXUghIlUT1t--wCeORQ_2r48Z19YxNJq-nGQXjycEaPHgLVlCxLdGHAQdhXWjY4yZxD8lLUqrLQSFwQZROFNUlSlgBFQ0VENgwTx-DR4NDXVrtwIBLe83ZOMCJJXab5-YlDmsvCutFYZo7r2CL8w8uzpf1F-bwp2OixEqTIwslnDdeKhFDLXxWwNerfjL5JZtLGWb5nquAV4tu0l6dvoIZomriq2eOrvHeLtdjjRDV-43M1BMQ2nRO2oCIZH3Yci5gdXpxJZlqI_Zkbu8z680hqqPFNUI26EsP7TxOtGTsYEYUfxsXNaqHap4_g7NoOPwFJOh7koghkhIqqnlrBjMt6d9yAx2IsQ3X7s8J3KIP7hOz_26Pg0P4sGXoj3Qeoc0omSnK2_O1kSz1mtizfYpVZujq1JGfiHLN1AB_-QCfdOGZ6PssP03ZQLRAEIKd2xGjgkNE1CLjVpbGxm6UY2_Vt1deOzmT3aeca-p0HhzABmuBa1p5PjBwhjV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: BiSJQkVmh5PEHjT-7k9Ju2Ph9Jf-XmXvMW6jPtueqrpyDinASRhEz2zh7NzAhS3KLgm93Ms4ZBnX67oFgIXZ0fY7Y9qBwUbkbSPhh77ZD3I5gx5tQI80inHrP6F0qSe6lFSM8-MtGZfw_gUZeD5zux87zfENfV7aqSeB-bMx93nS8XeCzKhX9HENKoL01DuFDPmsDbakYwN2AIDbPqYCL7Uv39kn1TkW0GNhHzOzJkFg7A
        - kind: bookmark
          row_index: 190
          token: BiSJO_xHBZHkWj_eV_l_VKx4DwLdMKIJlrRMzc7TvI_Ho1j-6mBZ9yYNvdEHBo0t02XiAWe9yN9W7CnvqcZCMqT5axBQfSdChOKW-iLfHG2rMlmljbxiqc-8o0rTR9flZPnUfrN7fZnunaPUv3ViV44DYQwliQhU4oPmMm47h0Z2Nyv5ZpxltUWxksnM6o_QPxkvHJeaHefQyjoLSr1rwzs4cBpPx3K961rp0hLvo-_R-Jiy69c7gobsI3OQAo7dkWrqfeLh1tYejUfX2HP6bpT_fGrqBUUmkXIRuvA-cD0kjHo1V9Wbof8Q-QiBYlv94kAxDzQVroO_
        - kind: next
          row_index: 396
          token: BiSJeiBOkmAtrYemc5ea_VUakwnAFA_OBYHne9eulcn5AjguMKdVEXAro30gpUDoyYSsfSoZaxzxXalTkNo2l064wh36Eo7FVtM8ci3d_bDo7D25u2gwypFnMjQHbRDAHao_WrCPBmyA2KfKRkJGG0_5tNmv5I01QbKo6gh8B71kag8iBq1Zc2CmzoCjMDvQBRKiF5EmYEYwIRpage77NP9d8ph_gafS0nmHccgZVqFp1tuM2yPsnW-nU_QE
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: BiSJM_HBwse_rWQkXdcgGiLAWfM_UDjWJaFrkH-G3NssM4hR0DXHppFoTyp2ZMBwgS-RU_ZVtLDEFmyUsy-IwfUk7XmqButMhAe5LArc1Rq7uJEDyoDB6BEfv_NJG13ZWFzOqJFj8vViGySuHPkHSZEu-yA7PyBpn3fq-Npylf4n5y1_1EdTJQhaj4jI1r4UnFVIAuzaZJ7BuTY5nDWwQXLvOhxvTe3dgJ2oSsgvM3CaydMKPdU7tausKkTh4EU
        - kind: bookmark
          row_index: 190
          token: BiSJYo4MpdTSBN4dYgMEj-XQsfgJHo6kIGXOaC6qHJxICEZvJR5QXbEEmosQiXnClxs5FRe6OjHCZcUGAwGzHi1OB_gGqPJeY4MvAXRF_GEy_tiSxQPX8piWERAcoy-OU7EMQS0NQgPwP1FA5E78rJF2a2dMu9AA69MAVft3tc0foDGO04l3MMoVVFKhAy4wN_p-8KxtEB20XSNZpuNwsi8fwDxR3XrKsomx3iiIC5k_K0wjG_TH8cqLDKzUaLEjsNSEK1fbShK9yt9ZOXr7_spgKKRJ--MYwY5y2NIrMp54BGS_Uvn2WlRagZTd5h9nwjBjTYHwjDsrOPb7WYnfJqU
        - kind: next
          row_index: 396
          token: BiSJ-VHPb-mdQCPMa_Ninc0dyDePtpuDDHjaYtIT3FvI0f0jFROhKZAOfo-9Vd2SGrJyYowQo1EEUculN5yF7ZGFB94l6EHzgSEeiLn5hKIW2l8TrBiWqwhAjyjyBqUXrknFAjAWkHLnWzHdU30ZFYTR0wi6Jj5QVjGi2hd3s7Xn-5P7TH2Anwn1cvDOTrn8vQ4z2P8HGDPwdh7xngSEGoZla_7nJY603IylyVeCa9XNE8mcaoCBkg1A_c9mZBn-3V_FuHlel6pLudFISzool8AyRPlzhfwKcxzK
        - kind: start_time bookmark
          row_index: 396
          token: BiSJvJ8YmVvwtmB373yU5gDPEUdO3Ui9zKGgunWrRK_tW5AHMEza-PKme9h7cEV7vqdZpLmcvWbow5kjlHIt4i076snsDkKGUsPZ3YJAXybD4dFFsGjRHhEkdLcAN4sHcK6C-vSDspor_Xm3cZ-lE_z7c9cE6DCI-t87BZRTzeKSalkuppXTxKfIpvEzRtrI4FxSjEdxEa803tiA_4I1sg7VewXT_lWST1-52wvK3HeeRcIYvGOzuRaSFKUzKiJS7Cns7xuAK-smW6DsjTYOp1Eq89NIijUFpTZ39CZYZuLdprKFP6qJdHcoHEIvqCXfdV_WiXJSNPDIGpP6_JZ1DcfHZEflfk590ZB9nCuj0uqJ
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BiSJHRhmw__WdOneHoYSlA3-HU0MX73WhXNWWxfdo-cse5G5n4VJSg2QOUy_bIaP3KIXEUuTk3bYEqyOeGFFrvlA3UI7fiS8-4lU4viHKI5qY-v8kYl5GPCc4YyAOg2Gn8BtBGxPHZrKTDB03YVs6lWgsKdoEYchT61PuZcktQS32cylLQxgCEZ2LbkOMyUXDiC8urVSsLS_am0Ega1XLWzsVwZxwjDnYye-p3QRsNizhmff6zQlLf7_SEF3rCfgtrDIh-6gY3X-WVmPY41xpnHHAw
        - kind: bookmark
          row_index: 190
          token: BiSJZJwsboqVfU4WCCM6oozYz3mwS_gTEH4ubtICmjeHFOmmuOrda1XfWuB9gti7JjIqitxKcNfsiwo2A5KYy88iwHHeykll6kG7-_EyCMMhXYL1Q93E00BggvWx5ci4C_G6QI-dSW8JAb-Eksfg1wN067fQuH4D7dgB691l1Ts8b5g8dU9J8SwyZZTIQvwKL7hRQLBGxyCSJ9-BWwglPq5evmoTct_QUVXpQhcDOkkem3CjRlXNhMZcg9UiQChk9VRHmy2ip--UltAGdFn33Kx2r5G6poK4gcKVJt3PrOKBrUyPvQLk1nJnbfuHCagO19Z-GaDgXn-77o50jKa-xlYqv2zkyzwVi6fEEQpEJfY6kp6p41-iEMB2p1a92v_PAdcVlP1Uz08
        - kind: next
          row_index: 396
          token: BiSJy7Wn0NUwiV2YAJbdxuG6suGoe0j4294lhnDorAUFhoAjUzgROiVIex0VdLf4IgL6czdKA7ADfaTAhSuxmHmFoitVls9OfoeIVeAk8V7p9ABqpBiTuFGJEdzggS8LsaIMnnNtp19Ozq6ldjBtSLIsHjfzxFvPv1TmH2IpET-meAxm-_tHdkI9AIm7Mf8CZJhp1fBxU2FkZmshZNyVY2laNyUuRbGSykICojIkEZidkvvEnJyCbeKyCd6paZQDLtph
        - kind: start_time bookmark
          row_index: 80
          token: BiSJJw6FQCBGXEki-QU0779i7i0WpM4Set5n5uQwdZtweAnPvsai7441g_n-zlg6ibewSCMv9euqlbUUUtk6gYQyqqPyZfPVu1P_YWi08glOWFGGu4oolD4tYJqd_EKfcAJxGEAbAIv-uPKMlIjieUJn57HawLgzhqe3tmnsGA_k6TM5W4RSEhz2ORJTYy46qwySk5uyMu4EpVZEt2lUqbzFatXWT7KeqVIJSLA2R55G7BAP8BpdwtgQrLxv5iucR0PhxM28kJYYx8IOH40RG97TeHZdrPs2AAe5yqx7LdSmKdHlUqMjYNKT_7G10zUFsRMj4gRXCaDp8f8vAK5XK-LZzMf84v0
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJftUbW9y009FPR9iiUR29eo4djGFqPmVTeCaldRuUsEa5Mi9QDXUOh5Ubr-QMGM39oywcCly1DVAbgVvyEV9j89SUQWEPgVD_LxPcc5DjSihyUKcPNiXCVBaARPDVq49vte588VUHn7wWb7wT7NWnciMMQfFNQf3eSZsoR5gfLgojx-g
        - kind: bookmark
          row_index: 56
          has_previous: true
          token: BiSJfRl3NHzLYQVxPCgtJakOMdk-vIXCXnouJZquziImuRyrz5hRGwdW3lhlADWQfjki7rLASC9jKiFpjY24U0uE-qdPvcn1JW_h3UWJfphrr-ykN8QTxpbHkUMO_43cXbmccQ8HP2Mg-CiqGKAChCGUteih3hhu2hJ_DlqK4q0kdkv6nW83KlLbNTp8VgmowxaYXf2SHRuqM-94vD5m6fySTnASXJAYQip5BIwaZ3ZNOP-Ufx1berkDhawskPJXyBq91fYH8pctbIEhsugROTMLJdlR5EJdUrXvQKbuAjYa-iJ3cHVSEHkuoA
        - kind: previous
          row_index: 52
          has_previous: true
          token: BiSJN__ZOgkW2IhUF3xbDLGCt_UIqZbd3kYcHy7FKPrRVcUBTH-iD2HCV99QBE24wyfE_RAKL4AYHPij-8SPxOfuxLC9gNX7RocG4BATDBwOcVQwb7ScTsGnqOzTT5EkRS7GaGDgFfSDcT9f_lVimaUQNVWL95VvVg3mfdGGTjUcSV8cywB0ZA
        - kind: next
          row_index: 117
          has_previous: true
          token: BiSJVNOtQkoYhN6N79Hcdcv6aB408D6hnD0e-A3SSBYqrSQwW-LjZJpiEnVecgon7nmzRl9TUuhTooOh2KKFurb9bcD_ZGkI0DO-V5lWjinXDkHFFJH9Bgxc5Xqd3jdoTxwv7u5H8qi8vM3KD7pYyw6_OlwrIGDewlzJEQuf1KOg4sTxgmON6Q
        - kind: start_time bookmark
          row_index: 108
          has_previous: true
          token: BiSJcOAdrBpul8XdExrAks4r4YLrZQ7Zq_NHZaCsy-jootzu17Bl9ChqDVjahgsodjwM-ZZkPh-FIV-2j0TNqG8y5eUjSOtLRirI7uRleopu9g7eSr9bO4TWH5hPhI3jdexiZp9YqapVHbbN3drpS8vaPaXcD7TYd9aNV26UgwoLNsd95QazMNds2-URX9dOlnxR60P5Vx7fFlhjoPdXMGMnoOwmR2l1cBEJYIa5W_EvRXn2IycoS5PxG-GufuzixCedCI9dwOvNGYWN
        - kind: start_time previous
          row_index: 104
          has_previous: true
          token: BiSJNAWDhsB7wDjt_rowHspyn4WoFwSm4isSyc94BDIvMEArWDJ2T7JLFfJmJa0_qNzu1GYkW1yyQD9yJqa0r_unAlZgPGBC7bSDjlmtxEVGfxzCbcTdjefjoOB-8lOIZgglJMUOAwGofqEhxMIDhSM4e9IN6uy0L3qLAw
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1p3bA7OoxkAXKsEPrAUL0fGi3aU4haZAOMkJVstkMI9TItX0CJy63wmkXMmBmN-dNPrLCj3iDvI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8dl3hFOkKa_AgWofQLLrXP-nQ1c2L8o-e_cqA96LJz_O4nTUQgY7zWLqUaLAhR5sqJ63uroJ5nfBH1dk_vGFe7ZAdlPkN0JYnwQPjRMneRbmxotYhZGorrboe7ZAYBZIgzteCsZEsEZ3eQiUt2Zvqh_g-qLTYPydM66V6E0_vSBuNZJert9VceP3rwGdLGH6LXivpXo0fCANh4FFeum3cjuqs4b9Bjjb1HtzpMijsHUKDblLCEFzltFj1ohKaiNvva0BaBTNT-yQoWJ_W37uIVYneMjglUuaiTL0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7wR61BJFmaEZXWCTXXatQIqsUgID2tLYap8DKNen-nqA-StXQM_UgfvmugwvmgXL6vhP4JXDi546eflDo1Y-HtA-1KKsbQVFBKwMN0xGWjs4XbgJAbwEBk0EtitOiFnS6MQLGclvYCeykdLJcKDVDeg73f1b7kpJnhrYzeuXsv3sUv7ehnORDmrZM5VbQwPyJsDs0i3FOqE6l2jM9CFhL3XcJC1rLN29U6ENKJZI7Hy171maNS7FJEZWJF4OHB2KdgArbYHfJPwPGcbwE6ZPJx4BBp0hmcKueMyPC88EQV5pGSfKa3Ax4soTqa1BVSRzxkxjPMVs3Pm-E1DylceFYrQLfa3in3aRS1CLjbG9arPDAog
      tokens:
        - kind: next
          row_index: 4
          token: BiSJG3Ngzn_22sphokOpGSWz_OX1nAfY-b1QLm8MyUl1t-RzZqTkN9XacTL8jt02FFCglnGhGTyKDStKCx-I9avI-BINzDTY00uMIm7ha4bnFSMkQXOz0pYI7MT5FjnLZC5iwnoBkh1XnCPSYMuI-g7-8ZBh0hdNNNCwnpqdreHFjwvBw53QFPIKdpYxMz7xtLg-4JCkyU5Q3qHnLNS4cKAMGCj-64v5m1FrfmoVb2yFGOK6ylNC8nJFginhN85fR3K5c6JbvtwdCRUMvyGjgX4WZ_BRhjuL
        - kind: bookmark
          row_index: 162
          token: BiSJz3ZdzV1jlcbPiVqZctEZnc0Cp-HFoi12wXXQfjEw4xAO_sI1DLakumKcs_vpqnWo6FBXnyvrDVxkXdFEbqtiPr0LchKvPL2oegRKevckdjaVN-bB8vvgVNnsnzwQr1iHPk26wQacADdwi5FyOxMmHkez25T8yzsa6puwMA37t3GWpYHXxVeLAYaat9tGWUqZQPInh6tFC2TnFFdLON5LVJgfqwn1AZUGAkPWBnPI-Dcr9PMWuNhbIw4Vr_tPILNTj1bWY1UjVxGcP3HbxJe_TwpMfK-4l5SxpusQt-3PYbeTWXhhlS4egS4Z0U6GvTHP3F5cYrI7wd5aJ-7i_r0ZNgU4utO6GIAMR175AakC916CpPmoTn7U9DzU_F02ZMpxn7bOLqAOEqgHPtpKZMwADQ
        - kind: next
          row_index: 339
          token: BiSJQ-_qXgq1BwHB_fCQP8TfmgeXL1g4_xyiDRaD8BYnyUp62JlRpAlEk9qTnH9sTJNftBgRpRpkmYKxw5iOChoeitskTGpJa7HznMnTSadVbWeDkqwyDlNWcaKXOftKK2LYYHDIHoL-IBSZBc7RFbY4z2lfNeLmoSDy041Mu9CNfS8M-51LEysjZ6D6OYWgZbzZi_kO33LB_B3h1MCqcUTnyx9XBbj3wsQRWlt4blFzkA4ngG6BfY6IB3mJOmUv0yQolayA2403XW1hKKTYJrxPr28Uq9T7Sh0
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: BiSJy4BHg0aL0LqNjQZHT9ZQT8SbdO7iogYkjptHodIPaODcgp70firAdm_uJmZB4HfeLRa2o_cnu4FebMpYXZGxzwvrt-TyV2WztrsO79lGW4pR0XXmJK8cA9mlQ7ueGllhtTjYcVlzzA6umNI0Dqgu_8eMzJQ6kkb0ltHqmzqfjDhjsljglCfsucLhdGHi3-evz1qFLpPLyvzXD9fYdtxI7v2S0tZMMDsZOjyuL0Cu0xKgxwCXZqNxOKwxeRrP_IuAaLLx0Vl-6rzHlI9FVfi0iE4
        - kind: bookmark
          row_index: 162
          token: BiSJungj7do2v3g0Cu5ZdaHgqGpgz6__2iWiTnjNeuH2fVQW0xQhqSwHX47JA_Nnf3_CSovK2ZxV0cKQfXjQFijrCHs8360uyUtCZmArCbzfHqLDyWxyaV8cBipxtSl5RzcT0ZjfeFnhjqcATc8CSnqIeK8IuYJDeOvefJy_wM55JNR1EcdtD8XxHZMzm5W29_TTmLaHFJ9F0qua0BXi6KLllh4HjMmmeIZbhsHJGg5FbEWzjhJ0TJoCmmQp6cU6ciqyuJklnnnKC8HN5LWU5cxotvkpo_0jnlI_A8NSoQ6eiOb59pmFT2N7MvJlnjqOv1M5CmX36ODW2NIZcCaKOHM-dPa2ZEB8r8qWMoCexQqi-vfRLeg6K5jYKdlkkjDUBquWfx0u0Ekf3iKGwFzicjeA-EWnBqxiilCjkic5rTyFGDM
        - kind: next
          row_index: 339
          token: BiSJ3fE6afpJ8Enc0lcr_XilAxcWgZVUTGYPNCIIOBCrQd1eJB2sKn75QpXyj5K6PoeWHmp_I6ngoO5XQz_iwMXLkaMCNA7VSshtnCRPGpJAppzZj8P4AWWNavbup96453d9GBVByBZPloCy-v-BwhfJg51Nb_6xpiFCL4amMdBK6HjIq7fNY304aMIvkHHGIz-nvRysfBiJDqCYIVcJyDuaDH4CEq648F6NyoXKabmkRL9jlRs-FNC17CUwdgXqmHPGpHWsFzh-8fiR9oMU1laYORLWGDVpfvDgXv3L2I7MdysmSfpivJWPTVi2IuvHFvmMJKsFv_tu_WfQ8-GkOAp2M98mDQa9d2Xr6jGdDpPzaA
        - kind: start_time bookmark
          row_index: 342
          token: BiSJkb9CE18NgKvbNensc45hd2I1Hp16iXek1vATfo-ni3NIZYCeXROh84NUfSr0c6AObP_wdCR2p4osJNbwLr4d97RsnWoRTebJm-JoZidmQyLDWYLE2uwKY-mKSGxVhRW5UtOypPYHU12vexbDtXjJCpzdKxtAs0yTUyHHhQcns1o5wY8voMxOGbaKH8dFE-Dj2zBo3VgZ4--tW5dKg3LnOgcyQJaqzdyejU_ET4tRWykDt2N3wFiMJP2qsycAYnqtRmJdC1HtXuozxaMgTXt86JQP_lAWKibNu1OlftKPu8hmKkRpRZzOnSiunRReOKj8y23eKkJfOGXIgjFa8Ur5jgnDLE0NudQ-uULygwtswCBRzlHB2zt8B0cvntanxRFG_6jhI3tQ0tHcER7dUaxEiLWr1RzK31F92k2mjzk
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ6hZBL-1Vm_hL5mFQw_tzir_3WVK4wl6-NODE-ybwjDsP9nkDXSexIaxlRkTSEd-JF8azKaAnrKxgkmpe59U0KsfAVDYvBeg2W-c2UgX-nmAhdMbqT1jMjpMUZFHCVTy5selpqvACWDsBwuevjwd2ct_G-j01zi8vy8RG-0pBSWD_BWuGZzFneoKsj7hnOkVeMtNrRUE5uz2xxrTx9k5mskTQ7PpVVoyZo_D8DEjt2s9NBfOt8g46vftsWKBJQiYvP42QVTHnwHB8bXK9Qx7LEmhQHox6JE61qzy_s1iyeOKRrITNyNlmVSt_JFV3-umT
        - kind: bookmark
          row_index: 162
          token: BiSJvji3iPHRIN6rF-jeaNt49MS__6HKZHx8qe4I2_eAt18SbgXIRxedNTkeuk0kVGnBrXNfNk4ZM4hU0ILEcuvet3lOsTBjjFeDrBtoZJuZl7xozAF7O6t8rZc-FDtlvcxZbV4ERgkHhtuMHwb_mtrzbrnwt9A9wPhEQMW8h8NO6jnNXePs41ccR39k7toA1vrIxTtuw0QtFuY0IGWjbJEUhZU6Vs--jZgl5luK_V396BLfCI3tAsEcAdFrvdr2NYHZpHhZsc6mKDOHt1mf7UP4lzASSfIgEOTFxTrXQxcZh66M4hipMrlLP-rtEMC-ZNItn1TKlsr5xHw7benG8P-mJc1jzAUI7ct5iyVEBsh7fmIAx9PDF2p-bXsQBtqPGZ-Wtu9mxnHTY7IO3aFzCLfjCRYloOJ2xiMR8aky6k40
        - kind: next
          row_index: 339
          token: BiSJQe9He5ybuV_t3YG47sKLsWbmq2f99asQT6n710TL7XFj1N90zeDjSj_efBarzCrvi70UgJ5FC1pt1km1v5VR4U0b5Q0fdGb6uUnWrWEa17iuoKlUGny0UHFcG6I0eZqgFgvDUEL0g60qAyIniECt-dRqmLn4afJVb7JojvYf2S2o8440XpW_E8bWsCBgTu5igHpuFcXc3ApvPrxA5Gdwsnb1nZA1kFXFh6uuVAXcEeRGwJf7inxLUH-dqtYinICCKwSxfW_NH1F3uDGuT0L88IZpcUW5lrtpwQ
        - kind: start_time bookmark
          row_index: 65
          token: BiSJ8y4uGwIEXXAKTBnHChqiT0VAW2_yyTWMjwHnf7CaNwB2UXSGdMVhLs4XxdteToqa300rPmG26-RxNvGc9m784CjhDwl0WVyfX2vMJgnuVIt7fOegPQGXSQ3JGhWforXo_R3v7GLC9fRlY6n-vxZKcjvySPzQ_MAxW5SJ9g2CqjaPgtMguoBLcazfhExnoHvR0gnUByI3C-jwxmSehhk6-4ISqiwdo58Yr23JbYQcuWtsaMuGuOiJDJI0dMA4FgoHIhJhhPMeDtlmnDYSDtgHgGrk2bLTT5MYpsbwmE696wtsa_z_YgHQpbSLUnx0aNR6TTdKgjgqb653dnAykm4Pcnp54ugRechEDuQSBEFbTlcQLI9dHW8Ui4fH9wUlbX_nuipiYy4DlLf24xufwtP-SNAKvCiDBg
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: next
          row_index: 4
          token: BiSJD_ePWl-UBycmMF1AK8oi5Wlw6CH-WqLJHUsPBUNPUFQMYfG_SuSI2bE7g0UbydniWjKwCEbzosRsSecvbpS-AciAjT6PSektOza6W4bv_jyfFu1VCerJpA-8kFz7AetmiV5c6RJjozUXQh-H4vmMdeJhO_ZbYNscyDHHuVkorL5Tj4Qc5ZLvOautMPdCaJePUYDegGk1gR8WAs_KNTmq2ALIryX4HuJ9_t1QKsbV
        - kind: bookmark
          row_index: 1
          token: BiSJFwQ00XaE3eKZq3h1JLIZdwz_oq-WjAvYEgfY6CJ49SM0XyuEluMG7zFRuqIVUL61LDt9S4kuOXfdKxOkK1KD8cZOrPnS8xtlfX2AZQfLyB-sDd1V2yNPoB616IpENMUq9ZgHnltvD76RO5g3cVJdNPF73MrParQiljluFsgeihZlSe2xteB6vYtQIbdXRMe6ACCsNvaoi2_iyD8CO1Ya7l6-rxFGlH1hr0hb6y1bwxEYhtzkxdRWbP8
        - kind: next
          row_index: 4
          token: BiSJ_-HabEjOeJ6nsX__lLMuXuVuY9NIw0VcklyhbMG1CU-wjORCg6tIrpprRGq-Rfx-6OuziOQgglxkA72GG9fJeBYjh8spLdKr5rEItDYK1_V44qbOUkMkERuyfp526cdZlTkTl3f1-KSG2WIx72iuqLQOcY45Tb1P925rJAize75E8SRx8A3ddMAW4fjg4k-tZohtfwqkmGftfAj6Im8r67tnxcvt8Tb57VwJsZVP
        - kind: start_time bookmark
          row_index: 1
          token: BiSJOatiT-QDrJ89Kimm3FH3l72UpympE-AU3lTIFsWHhjC_phrFUo0JKS2iwMRXUioS6RFlAgBkLI_isDSRK92Rp1lV74TGeUXf-aDGyWh40bGab-xYK21ydZwtt4aIGUE_T8Nw5Kj5rlnssdngE7kBWWsyx_i8fZ23vxRQY2tntETGUGEtd2qebMaigTm1KUv4PueD6zOl2gHIJoHibai-8zhkCRl1
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8vOCDjdCAeuEDXcURcys8iU
      tokens:
        - kind: next
          row_index: 4
          token: BiSJxxl4xjRyttpJH86vsWEc1mEl1kqr86AiP3cY7BRB2T1e8SSpF9yVymnUMv-cNChB_Gu2GKsZtmcjLL3KZ4hksnZD3ywWOtPwfyP4ICliQFLF3U1x3TgExh8QrBGV8T02EM60PFy8iJt-4ePaeF1YNPOsfUimxT1AhJ4ruxHjJxDN289_5Hno4P109GmvwVihaz2UXbyyoZ8o3BgM8ql1xw_2SwuZ_XRa4fa-hDRbDBgxqCfe23gcjqFs1jnvGGZPppKgEdKn393m6-FPZNtT51PZD235LfcaBtvLNCgS
        - kind: bookmark
          row_index: 5
          token: BiSJnuPhLm6TD4cnRuDqA9gvkRrdRptaJ0sROKg5j7ml6rfGTsiJidxk-Z9MzdzNjhe7xn6NqIsBaywIqUI5hrX9MGWBgr5oezm6aREddsxlzCdEYtdHsPXTdYWJ_zZHgL-NR9HbgvUhtl_7hnbmtkjTOa7zvMDpXLTrNvdFet1YcVatEa5GmZLhG1yFeyz3aD2QTsFRAGHKjtY2cyqqm8_2lokLqCah8FA1p8B0AKLow0C5ZFGH7-JEdF0mZknA-xQtGcMaULQogiknte12c1ZEXdNuWxv9yhmjPxiz3biLxPgTbZ9UThZ287jyTgmH7rv5v6jedipjyzLctK92FuPlJuY55pBLM6yn1aPnaXe70SLMQfae1l_jKCCDtIGso3hH3t3_75jiWIAZ4_n9fu_vdc8hNhPxjuTUYxutc4PASle-o4tFEdz2tCwlU6t8plUdhZVGZ28Na2zkRayEzfYi4EyZm-D26asMAl85LRiRd_0RW8pb9d_NX2--NA
        - kind: next
          row_index: 10
          token: BiSJJ_C58uvjLQimoVv7OoEA__9EK24ir09vSmJiGdPiJ2NUrS7qz_W0CPsyu6FaKaRNqCnr7Jz5gNwSlg8t7wVNAlZv6NM4snjzTvTdbkOPbZZu-N1G_0CYL_-M5fUH6ilIC0OV5XlAcGzcexl2X2U7qBt79JGqECY8OwMtQHiCFIUgBrOjRdvpTNi9KJiWHbRyrm7HFPcIRNSeVwuzN3GNQR69a1PJ1BaL5uvPZkKxG1reqOATLRVZLvHqzr663UJJpwnpScuHTxV8FDndjXwYRdBSoAmiA_i9EwdvVA5qFsreHVcv3PgbncXB
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: BiSJCH_8uNKcf5CX6ugs80YurIbsbLVOhf43wRrqqN_dDgwzMm3R1brWRPQ738AEO5OxSWkGpEUJTxRgwsBzSHG0m7JjWv4To3jh9t0RiZd08A0vApa6lQqv1wUruY3oPmXCMz0E9NXTM_F2N9ZzAVUiMN5UTl7T0cKxNfYHArE7BNWpOSrbnngf8Wiz_qIb1c10i5EaRosr8tJYLmjygsBR-3BWU36MiHYMgX0-_JLw9lwWasoMJMpnfKNEt-UhVxfxOwBk6SKBzybj8D1yUaAtQelfxXlAadvvIEWk209tTTwRDMf4Oj3-z_pPnTmg_JY
        - kind: bookmark
          row_index: 5
          token: BiSJTTIdXlPESNzbyED1N31MeoMDh_StyOh4ZIQQPNynpfN39na1BiOFFR2jNF-LChaHTS-ip1xKB8q3eUyybgMHnSj1bLOmOOwmhIt_MVj1RO-DUSEaz2cDde4fifr43J5KRrAHJ6-rIB51ncHogrzR_ure3B_len2BhuI9oeluZqqec0tET5V3Tzy84Cl-U3Mdi_SmVzlM-KtuqwvLBNmZZ-CiMQBeN1pwlRVdrJYwjpUS8TKvcFpX0ft0RJusZEMIGkM_H_3D9NJMPvoMDrsPfKmQlU5rW3xpoacOk_FQy6dY9uoFV-4FOxdzzIPEuEvvQKzGA7l_nA9-Xrbn8MRN2wAV1u8tgrybpYCfKhlPhh6qZavi8CcZMJscxij1RmQrKOadGDnHRxRzQ3CgzfLu_wwuKf_jX1sPtlZOPLFsd_LY3AL3OJeObLIhz09Ziz1V-9IuA_vmWWyln_44HrUoeliyLFJeM1nMv7Wn5EaEIAM_hnk-XtaiDCvJ78NvLgxwAAw7p8gvWv7TfM_XX6mzIAap_9PyHJn_rx6I9kfPbS46pmgmwrYQxn9V6sEjY8mAp_h2Y_q_qs2-gWGvXsrf
        - kind: next
          row_index: 10
          token: BiSJZdWGmC7RTNcetJElWPOICnKZpaJ7vW9yJZJd1yXbQKzyBXxOWVtAzw2iWwrFegFv1_tRRNcVLzM-hobH_U0HPclmeBfj5PCqCQFBaE0dtobH25kUMJCiUKY6TUBqjSM1fGEa1LdpoguNzEu12Ut_j08S91snzuz3H4rzJ6z67x3Qxw0YkIYgG6A9Lhr49ilWShQsta3meClUONjb_AWwVP5Uo-tAe3scbRLuYq7nKfBlX4f6i_7IixPkcwdOe6VmI_1YgkPvsHLL5FFeP03uGuk0WzD-1OVW5c3hb5d12QAV80sURe8pX1NZJj0hlI8p_fJy28snPXllD2_77oew3nhX_g9iXn3oHHMO5GRUrRTu6E8eJg
        - kind: start_time bookmark
          row_index: 11
          token: BiSJKY1o22OyoWVqD0ou9UADE24twDUkcAf3aPKQoguipNHSs0AYF2mB0qGNi3qIMn7Oj8vR9OJFgRP8GTUPOH6w8KBhBM2_9fjaZwO5-Q7Y21QWKG_ucM1dqvdmdEc8i34sqixUMJi5QgSdDu6NfSNpsy10JibzVfEAR47E9nCiKyppRKhUJ9eU1BjfEPj6r6HqGExs3DfTxFHVQCqIxhXOB8LN8SZIcA0ZZycTk4ASyYVWpha8ErNf_Hs-JoKRCKlktB5tmj-D4un2qs5SZFIq2bdDVhEXEmzp1_adf-Rx5_60VHnHhGyEvPuAux3_Dp46UXiDMV0ddw9TomryjPoVnDZM0aQhI4xdzJc1Q3yzQWKmeXQ-w2Yiv-kp-PuuGpzz1gVyAuzMMa2IRA
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: BiSJqKFmqCPvi7VizUt5Rw7ATW6AmOCFRtnpugUpywgJI30l4AkOxo_ZnsiMsdRW9w2C2saQAHHyKgDKd6AiK8uAerTFf3dfvokIa4nB4Nb9X2tXazy4YoMtYUlnTTfEsOiHn4y8Wcyv4Y3F-WiY-X4-5kQCZl3oJTxA4rc5_daoFpiMAUN-puukxaqYFGMWdAN8rR-KL0cr9ew4pf0RYNe_JuESwdFYWTz7mvh_bKgZuQaWuMcyZMeXLJy_jlgafFgIO1F7dlQepd0J8eJYlEj8HmdQEVS_21pP-KNgnctyTz-edMSOdHr3B2PJ4hRHACPk
        - kind: bookmark
          row_index: 5
          token: BiSJqjEyUh0UO4QvCZXMBWGmmwUPgrEcFEzTxuz4ax84znvGIDujMTW2zjXz_KbYeNqlz9bqguvnYwkbc58WBqa-IgSOlf0H3FLz1rRBkbM84VyyovOu5_kvcaeNgeF1xrfEgOcNq48N2N7zySHmQKcvqry-JhPYtx2WEhIu1AVo3tsr6WteFnjkHRxZbikWfmjGee_A9uV5Q0fd1dgV8Ds_sCwnneJIHFqa5s59RXlHQpCgfzHDTIQ9051Q4AdUJjbNrzjqBfMwhkmQFdZrY24Hxtu48-9HDRtW5nLouocZsf052fDN8gN915FzdidlOWH5KXq27-7gNrZua-Gy1_ghOMJU2PXq14_FHkkxG1Iir4J-d5lRl4mmSwLrXCF4gi5XonvORVOO9pXKAM-uoo3W4F9Rgk2DVyE7Ce01H-QPDQ6hwZzhjZIHykpXGcyRj24aYVItYLccuV1kDe13qMg6JYk_Auu6X0N4F1_j6MhFIN4VzU8lrNXTv0IJUhhGvpw4dcU7f79wrRcifCDN_rV27yg0d35uBdXpCj951q2v6x7ud9DEmA
        - kind: next
          row_index: 10
          token: BiSJVkPFHs-YS9hpb5xvpTEid-8H5Dqm10l5KLLzBMs9sTgbtHEGAuRU3bX4gLyraN9V7dYzWCqvGTj-13KMKcA7PrEO-3Yl6Hz88gidnye69CIQ8Bo9lNLQM7P_V3Dkr0AWcIs4l3k0m0uYFPCu84Ns4-LFUzgikNgIeEiGPbWKAABGPV2RX-yg14ueVHjcBmaW5oAVrJV54KOO6rGtq_AOaveUtkLzWSIndzvUN2H9raOO12rnFLS1Jg78IG1oj96A327rqxJ7ElG2m8QH3TBJ_jD1jeupct5O3STRIo0Njj8BQNdi-ydzaJvcIAmCETNFj-PcJDfsx4p64Lcc
        - kind: start_time bookmark
          row_index: 2
          token: BiSJ_oXp8RYJ1i-bUAJ_jz3oYMi3nt9ah1UQ_WXmKpgpQon6qR5CUjiFffiAyXBSNd9qHP3mTmdfJ9wHDhC9n04QL1C14tROZjjZtn7PowEXGY2OsiZsg-nDMHEVJx3-LvTQLLes3Vs_aBaX_etSIR6bJjzR3-P71Il9e2QSXFbWt8hX6vU9i03UQfR0_VVX16x83Tm_SDBXqT7w3aXkRIA2kCO3pSXUCOqm6he6RbBtn9HjNWPCJ9w0I1u9SFdVScdPVfyzezxswPhW58UJw3iIa4epIWLlWcPKpFx7YKJakKhf7Q7IyBaqpmmLmQjN_uUcDm2U-SujtEtQIkULAYtqOaPD8p4AivICJNXa_phNvlWgI1MXmVTkmgff9XAirg7nRkhHMjZswrP9cmYAi1d4crvBsvgybm73ZFTU3Ne0M0ctfqne
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ9BjMRaYCp6MBSDMltKTsu1IPGkpDyhil8Zw75G4Lh2R9BAVvy-3Dr9H3QUjVAyaOin7zX6qsOIAXZx0-MIqFFn0iCEfzjqU7Ero-_ln7kfz3YNiPI18nviQaQKL3LxyByE6K83RvNRI4tujXbw
        - kind: bookmark
          row_index: 220
          token: BiSJ26vEuoWZMqCAMh5Hs4sZCZdNxBC6K9ZwMztBvu_RfAr_yuRg-w8-psq4E-R6rV7ux6kDfEbiNGhuTTvFii6z9TRnEnsUvuA2qkIr9vJCxzkuzV8ZmtY9EhkFP4p-uiYeh2WK2qM6baPihiu1Iz8C76unHFTZIJz82m9DlZN8-fXE_5QSB8dRWHPuGrZGBBE8meV_N9yfd1RS0NSrJsWNKbzNP17U18RvoYrBS5a0E4rRkI0Xs_bj91FuDE-dj026nL69
        - kind: next
          row_index: 460
          token: BiSJ8JCEE8Rwdlc7g_6GetuqOV5aRJROP6MOYt1vAniZDG7Q7CJOJbJIjctxu4gybBLGdjdbTmAcOyF-UhKhr7X1VC3lBOIfNexVOjPqOoQKguXkU-1po8W0bFTzAFHP5G6XzIUlfJQtwMcHFjMF-7NmWrWP28ikmBwq5P_-P__xX7Il2g
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7sqQtzTrVVeVN0WBbI9oe5d1ppuExeQDi2HiK8yK0h6bajEHOwh3j8rRzdMLAHidv6dm5ur_75fTDg5uP72YW3bCv3AzkoOo7B_Es3QCWyaMyJbMFMg3d816nzeBhyZ7F3IRQrWmUjmuT6kdRUfO3UP6CSXFJy5cGCOlqD3JIoa79UgBIt70wO2hHwDIDnEYXlyblZXNI0N72HgtUesFc3Kzw9wH0c1sJReht0_y0gTqV3inzWP4g6mGEyhZvV6Ay5ph8HQRPWu9H4QPBdQnC-P-gVFyG8cpL0ow0IgGbR1hkdcy6vF_LPTE-EFhmuUzBWsK6ICq_r2RXaCxUzmP30OqFusT4n71cpIfHXEpKiwdfed-lrOv89p34ObLkSq2PntbI1ZuQiOz18IRSkaImFIks1QQBpElXVEd6Up0C5Pl5VXhnRyJinxMxDE4tfE2-og0kuWCftYIaxDLFGy4y2k8v47wA4NLvreFghL60ijn4GTkS5Ny_Ig0s53k4LdeQ2gD_mRmaSelnxI6PsVFjtFSvEd66MZA2G9RZJ8vl-lFspsLY7eK1UKsfMuzgj2e0FbbQ6j-hNP4gxzOgPbxPH_DSaB_0j5oz3GjByazRPqZlSFbH0Sq1GAzPa83v3Pq8tMQITxpKkdo7Aj7p99tTSqdc3_buGa0hQ_HJhWR3CmiGN7lr3CzQXv965hWBPVTPKxKbScLR9YYjCENYHZwVcRAtsGdfs-64r1WgtV91RCF5k1C2T01bIE32dI2j83z38IF5ms9US0RuIo-RLzyxCSglkmeaVS_UtDO1WfM1o2qypgAuvFIemChNL35s55Me7ijbMdphY0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BiSJf7lQvM6uIEX080lumdXrodD2HW9jFXw4h4whdBzYpsitbPqJg54XVB6mQyRp1dxwQcsxmZypKgrWT_EIV_ryWce00LiLQ3BS0hYd7h2kxhVccGBqfEhmvMfKlJULjYS3X0llwFKNp-jn4TtNJ5suRWvgesM1AAKvdv07n_x0HkNNpZrVi0H0QjWGmhMlUhV-c0Er3iHUf-Mfwwk
        - kind: bookmark
          row_index: 325
          token: BiSJdmOABTP1lGwyUByWTaLDaqiNT1CgOrSfLoxzupug9fG36VwAng1IsCu7Tu2OoNMTZzMMpn0VYRUVmZnUq4pTQqiSo2aDXXnAqWpFE_grvbBLQENW_CuPCzdtnEhjced5zfwxYRbZZIathV9Ft4j4v3yxheX73zsU6n2ZwXisQFQoM1jjf3YxSLM09_FNoY1hx2pRDeavS3NHIdDEzWp9Dl4dBtlUgAp4QvSBOjUR2WYy3Ig3yZFl6NVrchxYGl4W-JySKJSzH9WSRwAytqjPdmSHFVLkpN2n8vIiFTC0p1A
        - kind: next
          row_index: 678
          token: BiSJ18jztfN5QsnBwuxFVYEEdd-2Y23cSYQomzUzkV6zikFqcWjrdb_-V5H6wqLNbhbRkmb4zvY0GLvkvX66Zk-CYeT6VCyD-XmD85No199DQKBoGQluYE3mo7HBJTX8HRvQh4PHutpNJGVu47re0xUzIwZ9VGXb4RqvZqT6mlO_UXSGLT6swV-7jyzPNOO-mJ20BbQOwAhsFqwg9Fxc
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: BiSJHmQ0cffo5mTZ2Sggm1dPIoCX0P9Z5UONY0BM0SMuhhxEOft_Z0w8DS4qCoisNYbiKzrF6ufhlgirrgiyl62unOApKpm1lYl89sdgSkv_FdYQ18TopMWab86ogEjJZ2Cl4vPjXBMVLAu4kQUo91xdyXRUUbq8bJzchrt5nPQUR-J1KhLD1dH75y-obZYrL6LaK4xjYG1dJnbcrmkYoPWixlINg3psC1o
        - kind: bookmark
          row_index: 325
          token: BiSJX3--rZLbPZnLSOJFK3SNExLOfpOfeRVZjoS61nAHS5CmL5MB61PCmwceagjqBIpBc45GY_I0oNX8VaXjjdltmiIMVXZ1zq_v9E_GNyPVp11mlxH26DipGOmSp3jyZE_IbBlz7e9qveUabpGsbzSUOKqorqsocmyq4FsnKpGrC7WUtYmlsKlZRPuL3NCM3Hcj7ebWMGxlTd-OX5w3h_VtEwYqkp9JptB2PccO8kxYG3FPRQABvLlVOTOVd1ZHRl8EshkOtHX8C4e9NVwmQJqLthOO7fZ459ya6v36EW9SlRc5v2molubHQN_pK2-IEpnDHWkg5jDiw-dMXiKR2zVqZTsKhL5eGd-8whVqtnWbg-Drlh8CeDIlSBFIQ47RADJ8bC64SYYKl0W3WZ9Bsyy4eiFu6O4rJxLWcQfW3zYxBtk
        - kind: next
          row_index: 678
          token: BiSJg0aVmu3s3VPgbFm2ZdPaZ6GCPZvwLt6ZNg9VPSTYfHnncGchQbm8V6y4TgR6dJExgBid4lZSygGhd-cjxviq0jCedi77PcO84CYGXnZzKXDgE5j9vkZCExQSWUb0F0X0S52DN7XOD3pFDVvoMCzp7_okjvj_GctM54DXVfn-nyffWAVKLAB2JYouxLgK7iD6XyF7Jw9I2OUa3yjOLFaqbgg3Qia_wURUWSlZPXLt3JU_j23NyaBrFXWkzWPP1pcjBs72B2JV2qGnBPQsVnAnnvfY1QnrQDQw1PSfj-KSJkvAmUjavjGFYm3gaqjy_wo
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ_5au1l_45NWeCabQ2zK1nKvw4kpfUFwSBxd2CLi6cySf_yOTLC-4hdKFbXMGXcB9jxpK4sNeP2smUzVHnXDBOKeXTWIdrDjEi6g3tYeDkxBlF-rXIv9PbJH4wHx7WClhxJW5ATi9zFdkwOXpRsSSxbyl5MfWqCS6Wl05vNP_upmWzvpHXYzjMMfMfjUecJ9nShUQGAquNmYiAMHItEsLPrvBT4O1C4ugRdhMTS1QXw
        - kind: bookmark
          row_index: 325
          token: BiSJ79edTTqMFxZNl_cF9VNH4ezDseo8NfzD7jcOgoV285hj_ZWr9Kxg5coBgiRWfvFCSiDmt1Bi5t1zJ2UYRuxs9i4Rd6xoY-YeoncP25wSBbXDDifG6ry4NQ3lwBTav2-IunrYrxi-FqLy76DmYox281XpOjW46xnqiLT07266wjzp7lyK-aszrHQjnzFc_qO_w0BwbO82pDDtcPNI2cWnO_hxIJr0jxmPUpoi5i2I9cgBxSqduhj0ecU1jblf_qCQdMxh_zMECtMdsbppWzAAwm7qoWY-3mHTyshAK5iCnMvvHk1FC62nQKnD8qndrwQVCDEvcIFM2KLpkB-GC_PKwYRQ1fyazxj5v_P_8yAXrJbU-E0pE02IUt_SsYBTr3Gv5xGAom5769Lgb0lM43dPP7jASvTzecjLppycXKFRb71ucX6SwkJjdsLNPbKDPmqm
        - kind: next
          row_index: 678
          token: BiSJ7yoJpja5kHPXqIR7vfTcnvYRUfENPtdffUiBHKeuzjDqnlKSmg0xZ6vZUAtoFAtJMZtCf7Nm1vjZ_g329OT6jpaeDnPcsRaI2h625WeHH1sGgLsuQyWbI9jxG2Ic3ylxSqI9JaUcVXrf6V5YjAtU0RbpvV8v8jLf_Ot1K5UhXwLTzrjezahC6T_WyUIgs6j1QuC8MbROmUlgMr6CifEF2L0UiEfF7wj2ck5Cs0vT_Vj8Me-Oz1nm-vBVh72Yt8pPpI__p5ljEvU3jiazlVthwZUjcSHE-_SM16bp72dl-PX3oQg9h4cs_A
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: BiSJBGQ1jsr3Jk_J5WZuGHCsrc3L83fPg5fjW1OwSuaDmW3KtsHE80dAH9JS6fr0sw8qT7sVvUTDD1LabUnEMwUinCUxvyFx68LPDq2yd0Cj5ZcP6MCDt_FLrPfQIDvNhHwc6xd5g-WY-XIaO9BMZO3HuiBD3w8fY_P2eg
        - kind: bookmark
          row_index: 45
          token: BiSJfIpPO2m_UNW_61_JJ-lohbpOYsmSMoyU6HB02iTP-SlS4Z8oug9HfxZNHWRZMrVj5aDOmwq7TZjPjK8dRea1m0U8o29kTET-6pNYx-qCE9HrfYdCnlZJX66mPgMk7cOt4NUm3-qXcFAe8V0O9ewkyhEleoIm1xG-j8235mvvSe2RLpTO1Wq9g1pzL8c41xPldvWUpuupc1pAvuguib5YTBhKK3FIpiVAgfl5y04DFUOr2vkbCxB8-1fatkWb
        - kind: next
          row_index: 95
          token: BiSJPSiAwn5_UITkWdcOkk3iqznXMVwkJMBWD65AKqrc0jdx4WMnWy0f6Qk_qRcMYaZwFt9vmHNIMnujXRf4ggKfeEeR7lSQiP33PPqMX8aXRpowkDTXrJlNCx3NZ4xq401upoDme08R6FERA9idk1Erxo5Hdl0A2BOVk7ZzauxzsxEWI6o
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh2ct-YMQCLMDp5AG93JmNJ4XIjFDvTp3dWbGVJwcnDtrLJgTwFMVLlhy1WDtS4aKPy6cXnw4osiKHRHDBcxkdvtlHlJYyoT6o_El4RmBLGoS-ku0QmkfJ3mC-1YaPhUNnVhqyGqL41aV33U1nofxor8SckcypnTwdXfOVks9agGjOzoI_kM-dqdw8lVeplJQiMpwXE4YXsyz14nPUuXocvyHqcwzgzm0kx81LMrHlHuH1a8ZX752LtXLE5NJlHjqfgLJfL937h5xDHWg0yz9_kePQdOjwO4FS9WKg8gfFqnKbssU4cEEH-8fWdiI4zYCq7lIOfE3l02SlzO9dj7PHCd9vhOHk9OINNz6Pxs9vIAcTlIfuTeVHjntWfKmjtphWCw574kgLJ6RwdXmnDqqBBUrK06jKUcjW0nmc1WoupAJezWGuvqmuVHLUyQHcY4Rs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6P40lApgG3Kt3VoGKyi8c-6H0fdDoabczxRv6aERfJ7IZGh8lGC5RemvKEwbxHbZRa-zd2mLSEqOb5gWIJJ5j2e0RJq7AlkkTukENIeVBbd-HphRETjq5s61IAeAQkN6q8sneaRYaSO0sAZ84cyxX6--ExCMiNovQdKJOrqGorOLfmaepQ0DdoyS0GoeDRfIrrPnnUkC_I3PwMliKXU4sjIOVxvYCuSEjV20EsGCrLK95EsTFd1CdRkKjUCITJrcg1bU6MJ5VaQNarbAN0TJMsPN3zdYpe77FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvI6ImukZ3Q_O8IEFGTHv50ndlUaJPfUK9eRgJ6cQqe-D5S3nm8FhXPGxyC_qDzMVi2BkBrUxtguPkQVrGz-pp1u6BjiIdhtG7MgPaYZh8rPYT_E_Rf0-IBxTsFVHaI1EGK0i0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BiSJUE_mzglWLnoo4doKJRSBYO-EI2viXn5X-8BbFWXIc3pKN4mmTqx7fuHEKgl-rucbUGGMzqFKQnsHc6GF6Zco5v7EJ8ELzvZOT0qgLd1kKX7Vlib6OM3eeoQO4F0K5m70k5jkSMS6PxVwspopfIpgIu91l2KN3cUrcBEGKjRzHOPqxu4S5H3gvXFLrFSwYwE20vUdXiETKCYfvWnLPn2R4PWaHS3tQrKNc2riWXG9
        - kind: bookmark
          row_index: 240
          token: BiSJaAufqbrIX6g9svebG1Ab0CkpXaHBtbd0iu31JEJL6LftO3BV-GAxmQpdR3JLPicRf4kQuc2m7YqW-_Rjb8RZb5bmeycs9hBtaIXbi6-1RWsTBYt3JnlWlSvEN608sihqdNS7stKvAa9QQ7WJOZg2M89k73XIL_vl_kUCLOBWH45y6OAjmubEyvnep2blh2IsYCOiWaBrPQtpjf_967pCiQyToxq9q8kgZtpkRS2YddpVVIcnVUdXldtin7JSEY2fe_2SozzVuVaOEzRz4TUYQK-QWY9spB8CVWarBphbV8qQ6iLgShlgKhU4MDE1_QbCNPXEYMY05IDLAo2u5zJ8CLn4Yi3tQ8RcSmul5ZmmIx-eOaRSCXAMoJW6P4UVAPyZ7w
        - kind: next
          row_index: 500
          token: BiSJJOcYsxOhhYfGLsnm3J914zssO78V3GNAX2hHp7nYz0_hWpobAuqYRof0Ky8F1szov-XT3Ap21k32vox5USLOLibZ_saxqViQBpXJ6hd6qp2HZc_m5bq2VM-2wrQeqmuieRU1PIAKVkzi3ki4q3RY02lgrVC-cyZdSwgZeaHktNPAMSSgyDkrAGlHLI_aqp0vRhGqOkEMeFSfUHgfmXt6sK7IxQAhrsB-Et2A244
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: BiSJc1okjOsPzMHRBe_zh3y9J9bYZZFnwlkdFXjqPr3_zvno3FfneqeRKTqhKee6Nrh12-flpcCZFIyIZYmuK5s8nizpHTniHoJbyRz3gErN_gDlmaTJc_zFH8Nf6Rz0FEXuwUUGz-IN_fpGeNt9bbh5RR-ujBQkF-a3NPtGXsx4xZ_vOHzS1nppTaqOxrm5jItwz5bLurW3RF8b_0EIKg0PV8uPqBvrdp2rNW-fJ0l4KLgK92Lds363gUwGF1-exe-KFNaA827B_CTEBw
        - kind: bookmark
          row_index: 240
          token: BiSJiinoiDc8TCQ5L3hv1WJQe4dGmeZ372RGzXmLsdNKQLP7PrWv7agvF_SEQNhP635BwAFIwW_UPfB-5UyaGi4YyUTYsPqYmTdppSNPVtHyXeV8p9y7idRNcSVBlPotW6kF2yNWTIVEJnmSQRN5BbYOJGk2fyoaIofTxsuzgGXY_Co0btAYCJ0doP2ZHUqJjGT31QBz3GFJYOyW6KzZUWARe5CEeURUx2GEuAanhKiWVDBObvanR2E8XstBYtnvIbbZnOKyHjdo72YZyjQ3uvJjWkA4pAYMfGNKDiCi02Hu_0vTBAGmX0jiPlqbm_Q9h_Tl-nFom7shLM2sB4FXdcrNJKn8A8oS2k2wxnYHwf8qqP6HYd8PTCTvuZTxKSmNzchQ3JrqLaxFhWkHEQ_6Kz1h45GnMXAB0GMnK6cIDpFxcfHoR45BnXRn9eJWjtDRnApyYG2gPQDa2PqsYoWkMF8mX3u_ndz9zubaSZYqXfRo
        - kind: next
          row_index: 500
          token: BiSJTL7xEn1_Xs25Fl05l3lFrcJ1rQWU4npUynByrfy-prFmvuAPCPYNBc2JOGG4Mizo1XpjOi8AY3X-SvvCzVYFh0J30J4MtaYZ9ZS0AJM2KcjnoIOe9UcFqkNyr1t3sZ_aVFjQVWYf4ER4ght-VXyWIyzOfgC6KsiQr1yLawnfWuUTc1ppBBbyvVxLMz9Qa1zdQMyIQjSX03pPT3UYK2S4yravQ5RYx7eYhMog0Fn_enrJDUbQpivHkKKX2EBaQj6p3V8KeX-KlY0Y0MvFtDsyqfpIwTmaoxkiwJGuDuKFksSG34K4WvI-cJB_7JEuhvxD0Fv2O3uaRINRXu628-nXNRnScF24L1jz_tO2uhBMDnGsaVH7Pp40
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BiSJjCZWTo6BnlrJUS6BrPfzUbVzQTuMjaOFC9UDcxK1ZSjDToCCKtYJULJodZippc8ARlsxF_atv0YNeWPh58fOVt7E5Q_wqCHIzOBe4Lzp0j6z6rtbbUcjV_htNk2mX-TWbtEzysf9t1asEg4EjKLVXYDtbuz81dzjLzfNxnwP4oEb9oM8GlKAtwlEjJD5ztr54Ewtsx8vavhhDWFKM50aaeDxZwYF-3brsxuESiBwpa6Iw6wqy7dkYoD76UrF
        - kind: bookmark
          row_index: 240
          token: BiSJnC3ZubQIuwexaRfR0K1U1xU4Y0rASPUP9OfTyoLBW7DpwpjEW5czz6Ys2oHGQGMGOzz3Bd5f2wRoHjs92HZ0lEWVv5RlVRxs5f8JJ5CzEBqGd0YGSybIG4Kwr8ODVispbD7l7LnXkb4Teh_BNb0PM9-KAP1yf7VKC9EbVR4JpfoHDgb65fwlzYa_U50l-EEIz9vweGGv_JtjnfW1rBkywhxn2-v-R1aQdSCQMtq1UFQ2slOMKQrOW1YWArSADfrWJH5q866qr36G-6lqk22z1XNPRBEYT3J2H8EYklJmCZWtLWDle2kAm6E1c4fXbtjSRWt_-yY0awifcjSpQdr269U7lsaDJi4UYOZ1pOMxC7LxJi8cx5gXg4W9sFRKH_eviQAthfzdFieoDDpPd3NsKOHPcMLGfFFb6daX2SghaijoWBadBZz0kPQ5bYQPSqD40ez-D1CSlHA7SywLRMJwd9eHgdPxyrINPlSSqXKdPJLiJdZ_t6GbsM4nOINJW0toV_IbpLa3OQi1DSe9kdQm8E_gLn7Rf_J_okqu
        - kind: next
          row_index: 500
          token: BiSJrUz09RJYPsPlTWhvko0fTfENKVF09C3N69FynrrpiSnDVkowDZ3QTedwPlEB-r-rpLCcK_6DK5suTp9moyXIXvcrNBQYH102x6YgxKjxxqeJ5GoGfuo1y7ZUU4oH163qjaLZ1ifY2OJoQVVIDqG1Tc10vjfJgWRZzpxFs0H_dUnkOC2B2R0opmYgbSKJXAvk6jWOxrkJ9ZUjODviu8KbqlnIoz3GHS3S16opO9KWpoKqMdltmBqcSlTdbgbNBqsY5cEICD-s90gs3T40oFai9I2F1Yj1M6hwlrP4nsTm1gJhMcjrPz84jONIZ9Zv77Bu5S3-j9a9pdGsoYsxK9zRXWLTknYRmXLS2sVT6ILpUV57nt9knvBHBIg
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ4hSPuYagmCdXjaIr6y2Qxs8MM1TCYZW255ElqbQgF89yaCaAt0hkSw2zdqRGiCiuh_gAvWJq4MPhRZCHjSH667wVx1iH83G8uWu3eeg1pMJwCCvL8IcZ61R0mOEQtL73cN3f4gHxHNTs5CtUXphJFpM4IhELOtIEOvcRugr4qYIzTG474jT000ZCR8SsndOrfA
        - kind: bookmark
          row_index: 3
          token: BiSJz0KOwkrRSQ5JxjSw3tOXmyOp5qJ5m4bJLYlREfEq6vUwJ7e_fOn2HY6Fk6ybZnHbRSRYxpC3PYOJG4uAFBJ5Bw2leRuSdIRP0nG0Veef-vsLVO8yEM0xU_taKlb6vvQ0CIbnQyDdCKWLEvb2HVMHfSLo2zSpjaVTKUCUzkX2ZExmOlcGxPSuVQPeNKlM5357uYOMfv7KLAnYF0PbIDvTj1ipQLeWqvHvCuQDc3pUj-KKv81af4DRo7KpsNoTHUP-cbNIdeipZt45uDv7c9EuzWE
        - kind: next
          row_index: 7
          token: BiSJ8PztguxLSESQoZdhqMETO8TM-38-KJZ1cYLDJM7wFWR7rzcwg_LSPBy_rshAdClZnArPKFKWHS6NqNk-F07fJMC75JP-WhZCogXLUwU068Iwz4Yg_oyzY9TTT9jOC3xHOv6Uc-L4L2Ey63t1PFrJXvzRSc28-tVcrsTqmXPC
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzPQzIdkvFsi_PCQJK_rFq00s3YHsU_Ww66QnUEJC4zBuxFNpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ_d1UgJCX7WaOCkgvmHSzQo97HSX0yAQ489heSeDSGyqI2N0rj9zIF1EbLMASHb2OTK8Hw2lAZ1xS9akwVzww4MvhpJrWSBxbnc7W_uENCMYsr7j4G8JrSLjKChX_2glzDrYubzunJeWRXbG8mU95RuxN3drt4SeQNa1cjyD8uc-do2_Z8vewERam7-Yi-kWBIQAspKwLgVcLiSPEyQsCXmGR4oSlVXb9uYDtuoPCzy8CCxmFiWGp5C1M9MbINdqpL44DemMnyG8EqbgzkKvgELvoANlVPsjGQvDFDdob0RbRaGU1FMYxxmFU4SrBjKbQG3rE
        - kind: bookmark
          row_index: 12
          token: BiSJQnX39JKtiKNQfRI4JP8G48wjMTy9WRWi4Da7uR3W4G1lA2lEobkrGEC1FtVtzRfES3jwMslp5I4SVbOLakq4WFoLBYf2nynvsJxvGPJy6D2ju6lXs9mtCbQ4vT1YVsIe-ROqQm5mA1j1o4X8U9gmz2cMsYmWKEoetJ8DLolzrWFRWHbB5vBJnYcvMNKUbIYFBTuhkR9aTVxry93hIqK5c0pObMAEwzd-7KM0WCaMkRzvsx2ggHQssqfQNEaSk9BkT1u1V6AGHpXMsz_IAJczMQhN92BWHxMQcvfuEH54yIr0RUWvv8KgA-B8yIAxcxY-a2CqP-Ar_bTszbdimW1CoSuaFdzIDHopUoKXzw84fc1sY70sWchFh8Yf33BMP0qGFdmOU_FJdrxGI4dsaOSbTZW3IwrJSxmbQM70No4Xjqf1D5G0DnlOcGai3_9-xe7SYYoeqJMrRJ7X8y3qtBUI38To47KQdW0kTw
        - kind: next
          row_index: 26
          token: BiSJVIfUTfa7Muu54iE9gkHViRnNEu8bWJ3bUdHZms5W1rB4V0YaJb8_H40sxmg2OiZtB4xNu2iKH6QaIDrkiCuCoiwzRpe0R1mYYdrL8pnEM6osBAffHWGlgXuzPOza9EqheIPukYQnVSHIK33JVhv5JltOPiNMSjEum4nXvIj7sc8zxoVGDO09D3uIxW5x6y8ypBb1ik-b0FP2jTxAJPTAUZSe2ovcKlqgu4ayiDHpfY4fTMhCKUrQ6uK2pLfQ_xWQ
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: BiSJdBC2CiVBVdhhr2yzWo6dYKj_yhswebf8q94G2Xqb1MsiHjJmQKnwBEZ7pMqmyUDcUyux8NcEi2QhXzpZtkT30Um5BtPMT8_s0za_JPAHUHfGMBK2XrVKTRvRvEEoRgxRxj3Pv-p2p_hvkkjOBUqy_zzvxJ7VBfKTBfPg8tDR2Hiu3diEuTOFC4lf70Wyt8wQ6XyRMKSbIMPr0IPgLbK7vzrOLu2N3Z-Zr7V2zcarTfzxnHcH5xAg1t2iN44QyJM0nM5yVdB6bR-4eY4es0UInxHnJxFepgNYEl8If_zcVYEraNOCk_C7a_XtkvTwYam5n_ZSx1pLf_yIvj9uHOTSg1HhJtWl2-MLXUiz4JsJeK4
        - kind: bookmark
          row_index: 12
          token: BiSJeZmcVw2pw70JmfXHbhYiKbU3NTC8-Lzh3LkZdFDzeUh9b_M55Rmk-OTB6W_jr_3ZEi3Lj4rL8dCqSfe2rZXa3ie0lJK5QOMy2tljOud6YRMXMx1ZP1WXhCqnWEl4vLlSP4eDR4yO39VY8BAA4dcCl7iRHPFo17LePQrKhMn52y6RpdV21YPjveqc_0zByZSyFkp_sFfk-MsDgaBcPPb8f5vZGiMs780W3FchqabTOTrj4U5LKwxPXjfqsdLkr7r9STtVkBFGrhxANwC4IXIygCv6pERephhEpEvuHaDF_tuw6iEdZfjnkmy7vhnGduy9xMYnjoToBmw9-H2y_vMq5eHl5Nf4efsm-k7ra3LvcO-XU2K-uAq8euUqcOBIHSLOAAF3676nrfisw70yGsd9pVuDKbIQ9m2B7Ba1Ao8PDojWTuR67N2hnB_JyCLOHIlwStNxbGB2vbwhOkUpUEZQUTVXl2JRuShgHyFJcYiPNG40KqNpb8yXqN4IP4INfo86s2fpxvL7bUMKqvxqK8Egyzp8tyGFaTlmtMQ0p-NPZgl7qShWTjg
        - kind: next
          row_index: 26
          token: BiSJoqcLHkTIPieBcbnaJEX_pgjpOfpiGASYf2pr_6Ic88XEeVjf2eT6NbaSSiBcOqE4J_MnRVbziABAsYLgimHcmgecoZvBCigaIckkA_sDPjlaA60ETw69TlTjioGafu1rOvGFw80eHARONQ5S5hoJdVCT-jqzOzMuneGoP_-cAphBRYPeAC09tGsBNbxs6Usqb3SzMBgggVpZnoDpO8YYqFk85dcAQKASVqJ1CIzFZ2rqP_4QjtOGsbnCnrlBSpE9okDAo-xWcCmRLnboSBwWeJ23B8EvHwfzqMaDNg7lGNna0v5Fh8GRUd0Hd_wS6l9tunIa7ekITzivu9UkBwgAte6nlHFJieCeqx95pcWMj1YGh6gClECT53ym07Qb9M2lc1mfWFiL
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 4
          token: BiSJjnN7D1g7__lr4ch8Cn9ZskejL7_j6t-zp7dmyOKFoIjWuQGOsCLaLc0z9yl1dwzvHrbie72PeRSMdDMtPWh_LH3GWiWtcg57eruU-qWWlkrYjvi9xU5iISHWz58cdqjzjXWq74tqDlocIXKn5T8JlMLOjn3V0m6NKZOZr0jivfXbfwJf4ZxUj9tlqkRuLpxs1UgB1_eZ_RnOxV_ERI-V36BUB_RMGIaW7KqUzXDW-jiX6ufLiB9WHejIUHV30yUS1qyYQwH8ATAo0JRnbvyiXZ01YSpGRZfOEpuke1HnS-4mfTto1jW4mJyIYH58ISvc3YsxVczABuAaBvqpcttxl6oWA0oWa8Vg8J3C98Y
        - kind: bookmark
          row_index: 12
          token: BiSJ4h7AWqK3atuyEiuzQ4vUvLT3wdrPuPm5e4ArHQzPNdB-MovW1UOXEmwAhnHWQt9ydK1ACE2GY_QJPsY8qFtWpWUd1r-w56MrdL2fvWAn-U-XKxKlyQA1pLPbiLPAsnBc4YYWMVVI9uJFca8EnEXO_QR0An-xyYQrl1uWnLs5Mk0Sknd22NppvHsr0oCyhUn_Oj4JS0AdqTbWq949TJr2uP0anerFfYOynQPOJfiKhsHm9m5CwiM5qU9BJaiWhHJXxtvjjEyp-oO1rsnnAnH6x_kIK4zq9xCZbLsizf_ZFIUlRWG4Iga-vyVVzH8yD17sEsb_b_mS04rvWUVW0d-WuebrX7ZdXzDA575wUXfiSnRPWkbpiDKhOo9QDrGrHGSBoI1b0F1sXpQw6PM5SdbyJve6Lfce3u4J1D6PvsVL1hT5Ne38udgZ8Rcr731kNvgL2I5J7uudfMGr89owBzrl95gEFlTtSluYD64zarMdKwbddgsWo7qlMiez1egV9TLHSHtU5_zVIIHFv8T4WPyw2ViMdU6ML0jg8EGhKL5K_-qj669rIEHoSfnSmEnXVYhU23dxN7NYykJGgYELJUwV3EWBsO_u3ZC3
        - kind: next
          row_index: 26
          token: BiSJxSyhTfOWIa9br-Pc_eVYyuBQEH6hSqpoLjSf3VusjNCrJ35rOSPpQ4-XLCG_F1ZihYZbCu56qzot4Py0spgeebxGpy-GYneCkUjGEWYrZhrYBFpnxU7EcGKmWyhWV-u5imFeI4wfx2D2S3r4QzFMiYyAonUAOMrMAH3j2xbUNfYW8wKWpWnk3I8tsK2L7nrqNZv2rScgA_dXdvHP6r6JuHaB9YhyjBwcOlS_qMf2Y6y46kBcV1nEuFxxwmIf0UDfrtaJqIz3GixwDOhf8u16HLKU5rq-fwjoH6pAh9fSoBboPk9AIh4nVbVmJ7N4pLWEwjWtzFLnAiLNikHoCP6wbUpzRNIP8vVszyKEG1XOGm4
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: BiSJkN48tZqFYJK2XQzTGfyg3LGn4bLznlNJl0ECRRKgUyBvGmENXtUnp7o-_C--virJ00mJrtLkgJ3H15LaVg1j56233AHgyVYUWMA1GFpbQBorJD5yUoMCH9nttWl8LiVcDwHijlvJrwcyujH_MJoHcFfCLZtp
        - kind: bookmark
          row_index: 69
          token: BiSJqNb0hS4LWbqYuIIF7uaw8tw_Q0PMcXoztRKAvr-Odht8rn7jlOxhobTQgF0v0WJBwmSCaOBSoxNvqUXn1sgzZ7qxt_RkJXBeyxSiQsZsanJZpR8rxd0vEZMNyV-OoLI0nj5jToRMAnI_Hjm7Ga4Su6V7McoQiNty3_7wqDkUIxi_VgdFa5KAnood1yC6WeRox1TMPQaUV35og03RaN0jvNGfUVC3JRchC0ihmhlQNytjsLPAzIHGSmVWSeV9mz4T_YjGKce3TGVqr0sAbRerJjqjNTJuHnQ
        - kind: next
          row_index: 145
          token: BiSJW4Zoon5Bk00ypkBXGc8Z3BdS0ozWf8XX492FIhoAB6Ptx8z_N8A4N0MqWkaR09spduokoMylZlm9awtORKz5kJ2Q9bgekYWM8YaiU_xQh0iWJT0tTPILVRQ5ul6PJcZrQYgTqeulvSyAiFzWXFoGNl7zTlpkJpsQDscdqZhInNLxgXpScWoZnJmfwfbLBQQj
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYO3Z_URDvuVDZobmNy3WTEee__VvLPJE_Rj2BJIqUycvUNeaxcxtagVIGMjQLyMYdLOrKGq4FDtAeNOlSGDDYeM1kl0Je7J6Rw0dZdjLr7c4fsbhy51kJQqI0s4aIKXqSH-3UUdRIxJcr0igLdeFLV5NCUF1Nji0xIxWLqpBwsRaAikV0tgkw5snC0AcXtxDvekOA8cVPQJzLBlVhU8pdqPAVWYTATDbXUl2Ipr33cxqoWJFBDSUGigEKgPSpEjhyxFTWLQ-INzXayJKSrHNKVWGLez3tO3shY_0zY1Uyw3bSLaP0fYQ37BI9tluTnnsJ0dpPpgZDsmjwwJm_PfssiUNDTt51sRSZO5Tpnr20laI1sCUIWx1bSndeyrUEywsc-gy9EOrPHkih6uR42DkxDB1r1dAU7DktRLaQxY5R7KaDQA259d-AyHYXscPiPaUxwQSPnqug1ciD0MSBpIpfQ4B4nUf8ZhbALVIGnTYTp38f-fJAWrPBasZafc8L_x1fIOAFrMellPa3v5Q4nCoZJTFtcTZSrOvI0FSMmHJKpQSE8P34_N9lPinjfQCA3golnyYePgWs9_sfjWyu9tlcqIIazAgdJfpXOH4R4Jf2blb5DWk1z5Sioz3fX50JY6Jts45m8oFX6eCaKU1-Sb-zbjcaBQd2wJbu5oQYZSBtH40K6W0WS2mXKe9BaWEv_LqU4jLJ9gw8SWbNytOO_4aiUFFsigXnLaqqJuXmsoKJ2AxAMWRv0fF5RQPjjU38DjQsQk1Lcl_FlpzBxEHMhJUy11axMaPqkTSK61SO4ZqrREYqo9plLe65jv3Pl-9HcgM8E9L-dgqtrDeOrK7SNGjf53B23JoFa8FUGNEY2el1tLX3X5Kkfd-593vWW2meOu81r_x1Q6G_vMkhh4GMKF3ZdQ4C0E3SO6SQD2vrmy-r8JXlt-VSNO4breeFHxYyeiE7RC1dlGt9wZqCfRyUz9ME2MWkXh-3IIuY8x14hX_KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BiSJY87WxxDCmqRdcJwLKYJTdTG2DJY0jA_s2qJxcVFlSaQt_yY3VN0ehLN4Q1NlXPcVszIjRx5vJXJNm3dl3BwTpNN9N-J0xqyHzQJKQ7ZtOFwMOBfFiTHUUSvcg9RsICDXz2OzK2IflOAlHsCt8cMee236vMhivpisLp04No15HWatL-uTbIFbILtKd2YGHwIvB9fIucb5kb21TP7Y1iYWBXO4IAWEbb5y0IlgDCiKiSweZpGxq5hgcS9mjFDbeWydbsxk6U7U7-We
        - kind: bookmark
          row_index: 344
          token: BiSJ4Z-38cMyiI3BpcbtRphzr6NCF23bQLorAyRXOY9OvgaxFwWD7PWj_-fVTJOeLyqtBvRPVg-tmvUVhRc1-L6NrOF-w8ViFTxQXXwJDIl3TmB05zf3KpavT-Kj5k4r7IFOXICEjW5a2rQt7cMOCsS-tmGu5_BErsXdKS357Rn-rUk03hnIoSIlV-AvxqP0oYMrQJqCPz1qLxWZvYNGTMCShelcl_jUCQRs2rYOMAmjOmKHeGcQBNmW9_d0PhIy7aFVmpdR3cO3ysGxL-fAqh33HNSvwYEjhN74ErV5QuUPuOtAmfitX1m_qhZKk6mQG26UgCvSFe6qzwLZInHRKFflTmIpcZSDzg0DPzfPEfwDBlLiRl8q7mQvL_TflFQeGaSRy7cUjLjqBQqRV_vPLDEzhWyFqRhqnyBshuyzwHEZ9FgIVQz8jPR7Ok9MGUYyNFMO677QlN7GtxQ
        - kind: next
          row_index: 716
          token: BiSJW2fPMeHihaF90EGhUhzgL3gXyiEA76bEpBUMJuR9xlvDOL4LdMuK01EVL155ZaTboFxkIfOmFkgmhuQqC5Mq4O_SaemT6xhdbbOxGz3eIPxFtCTtyYJ5cr1frPcX9M00Vox6VI6Hyu66dA3QyLk-5YLHDYMj6tB3hNWweUDEVymWBTbSUuYKDMNzC4Grntqk15jJheBsrmlYi7NZvmf5i-aO1R_NpSbhgQclzjy7B_jrbPZWpqx5ipub4FQk11wI4EBmXTuALPNDCIlqBDX4gMadrrB7
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: BiSJdOddbnjyw0XgToz2M6xTORpmp0Gqrky1GGJ0yzF1jynv9NHPJS5joU2IRFAxBwwssSahRdwCmDeryQHoV20VOEBKI9XJrrhJnRbDSDImJ4e6Fa9l0SXTbcQasGD3QtGjPdaxq20HkOBVMz3sl1WpcVTx3g8EILCALtgtn8Q057j-vZ_tVwdn3nc2M8eaf9OBTEg-bvPO7yFsNHSApOLViPVCY0fUbfc-73NUpzs4EA
        - kind: bookmark
          row_index: 344
          token: BiSJgIn2SYybtg7Zs1sbCSpQLMfK9W6hdn0g5Ro-ZOwkTzQNpWYjqfiMneBLtpzqKEUbPZ6QnJLm1syh8Q_xs-ORTKyK9YWFB88hNyAwxCKwD577nlCYR-nzgcMuZNU4DQYXS23BWGV4dHyPGwXl9fXCAhUN-KvlyjEPmmBsq-T-CPYDHAGx5HjCA9ktZS-zx69sjXMdKQlbE-g4KBtF40D8i2o0Fimo-av1hc0wwpqoEO9Teq2B8KHwNkqDadLBW7ZafSQElVi9hdFr7cls6y8-SfsnrGn7vG8tj1kndDX9zULP31-TNxgnQZOy3cJVVXtDBpAD7VcPfyQz6KPebs08w8x2j59jWKpmEtqF_tWL6nRJoEMYcvlJo6GUO7PX4-AJU_1Mb3m6FC47ufF9_swnOi5v_WES8LTg_25vFOHn7BoHC49uwroRd3vXKDNrbvykCNt2iPii7rc-P4N5a0AVRH9cwajQ-Nz2pS_TDtMDRPUi2xvxxyRTfXEftsNFuEeIY6NSKqrITriM4CExxutKIM1Rgf1GQydFPA4T
        - kind: next
          row_index: 716
          token: BiSJdY8kNf5JPCfJgT3eaVFRjqLFQZm_mSjgoYNNf-s4zVIawxg4lrd2BVef7Pt6zU5fSrs1BuV1GJjLF8mXGFW0BswyKY_myu1mpNobkcQfKZ0-fK-k5dt1juBZPXyWhqbYud0qMTuWKTMeZZyjICxStdx1lNxphKeSCmuaMljUqjMpIxs6plZ_RV6kya2X5KWbBaBgMFJv5MM6l3xSQa52vMFxibkOa2hZ1Rdj1PjMqmnvum2-rOS_WSVhw87k7xwm_3lZLunNqQ3IUN8S_XZw-n4-yELX12XoH-Nsmrj3fcwKmXd99KAuwta1y1f0Q2xc_zkcaSMU94xmZq_njskA5LRBEnhINnUsCj0PTb8f
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BiSJqpecAmAYUfXcn8piz81l23mqUNSeNbSm9SztZt2GHNwJYOiTXtFlnmLtf7ZdyZgnPvwMFXfU82jM1jVvdyUPRTuLVV4ejREbYnyCso_oRHrWFR_LQuXTXxCJVrrQJ6OY14geOSCELOYGC-YDhvi7iywdaU7MtzEw39--IGKFzQlZSR-Vwexqz7AZfie11f78Mt5CLypYKmugketvUXY_GxAXAkVmUKglIYU2ocITYWsVlrcWqsP_T_iBLcmid4rf1Q
        - kind: bookmark
          row_index: 344
          token: BiSJyzprw_zUJobz4XNzZXrOocJC5zJXfM8LiIusA_6cgmQggKPOD0UN95nt8QwoS86yPh9gOsRv4UQ1vV1b0zg8_sUSNbtFBM6seYRl_h4Sx1xojE3cKevB55ec2jfkB3MZyVsho-qNULwpcLkPFW-_0bTOHY-cgfdeLGiJdqvJ_ukAryDfW4UXuRFGGOCXtvfrugvwKDU3q-qRo7D9ZOckZE2Fp3NGli6qVgfRayRKVY-o9Sxz_Xlr_ShU4rEKJgRdpdx8ka0mxwuPUSLbmbCN40ilJUiJLRv8f4M6xUTkzegwoNHoMOTZ1qslhINokcLiH7b5kZ2nV3O_s_oO_YcEY6H3e1_nNSi1wn4UpYhmpTfa5F9cjcLMlzgv63uEPw5Nvdi4NUOZwNyCDcLjaJoH92F8XX1gzqRBNPNc3yxc9GNO1Yg4hHwY7XtVGfZZ2d2r1byU59G_HXcaPhv3QYK3qjrgpmjNXy6TN4TdfmaET1UEhVr2qfL7tSty36nu_Ihd2CkK8WNzw0CxuetQ
        - kind: next
          row_index: 716
          token: BiSJVHQjGEsqq85KrZQTe-eBH8cfICP8TkdSEqHbVUUYdAVBz0LJTdKtp4WIX4OIVGjKHx8wTLYXid0MLFtegNGR24FFOxZtt-WB6PnhEMocGbVY3pjqQckUktxzHtMF8_YVHhQt59bbhzXlbxkziEFzLnb84QJs_fzdVXDiEqbj6upKJ6INiJoLPnMnL3FRWj8Xxx5MVb5y_lqxM7VgrZHRrAsS6pguLkM1l3_gW8cAxJmqxQNNx5FQ3hg98PqFwN7Fe-2BAui-bZFKvcYQh2pDCP-yb07sW5zngeSWQLyzD-kEaph_Y9NONOU2aiZFFBikPfowzmw9Zc9_T3qMZpm08VF7mLsf3HcYxR8Pdv2l
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: BiSJhucnhr8nuyjCpeX7xDOHhwCBW0yqCPduhtUsRKy_DvV68Lqo_ZaoaUJ_7rAvwetYMfJXVeoGDbPyCTurMW3uS7EwhWldIg_m9EmZNokSM3AGkf7yTW3PirTIiYxhtKUhT92ftDU-ZkW-Tu3mldZVBg_pvSGqfVJiu_ubDcNC
        - kind: bookmark
          row_index: 49
          token: BiSJmnJKecqTbeDVIY-bSbLtJO6U6GFmyGbGcWE2-mpSsTr8zciJlT-8LjkEWJYRtmW2pkacyrRtvzIsaTe7jmbX0kRTkEJtVbLhVOsUKMhZLbvmfzpPpWQif7GxMtdzaPiRCHvw66uTtCwK1qk4KtgqZdD2lw0A-J5XjnDdBp9L-dPiW-kZRQ9Nt-9BMwgbHA_obaxgueSzAE9Tdhdrm3WE2kRM-O51mBJY6Jq6rv1d2TCb-uuf3-oqmA
        - kind: next
          row_index: 103
          token: BiSJs6i3xQZegcfwi2zqrITbgTfRohs5w6O2oKkysgr3bk8TGPtv9PlmBgFaPHTcDhpS3waO1OYuw75opHfwexOKHXpYZ5jE85mq3shrLQ7ujH_AFrEcyhqeOAKStht59NuB9uAla659_WlhvB99YgOYwxxNrS7Ag71JG5YaUFZc5BRX
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZK8q1pAr0yZZjVvRn46J6NxDMDD14LD85eP234-OiG6RYTDy_ArL8kl1GmaVILyTZZ7ZTZ6TVWa8u7wCqTHQMFRDLwhgO78VkmURkr71Ex5BOn48uIWuE3apBJvRaZw5_pxyg_whi919Mu5qVH3KK4IeUezgQ9jCNij7GPpouJmx-ZoZ2XhUjhnQopxMZAh5V_nXXv18urXAMct9iJcOt8He3IpZ5hfiP9kn-vL8gwZ-MP4MZUWBp1ss1URPpAAinQKxJX37laLzzVnBMA24iOP_u7q_VWSQkc8Bl3YE0AnwvNaZHdAZhC6y9WcvMlnupIM-Mdwk3SUgEzmDCaZ5R_E3PRL6311mS9Svvsr4FkV9blXUFGodVV1ucX60S8Y6lZJ9zvNqED3IW1tK-N5BDWkEFGHN2VDIgeP-e4-hddwa6VWUPzQeCuZTVixQw1R3dgLndP3Xfva7P-dh2yX2mjwsFFxqob-0qVqTpYlhGhnhonSuYHu21qcJrooQKWlXd_4QYXjwNdJNg-ID2qUfH3qX9C7eVthFllXpzgSM6HXBdPlFvoe5c05fdxFx2vDpJngYnbuzbrR0Nqo0cNEEI_ezYoP9ZaitrMK38uFDYP15p2b_q9zEHyQJRSY1gWZDeVkBnHhwyZrKsh-_KWFiJ_IgEU31YUN63CGX_gydshgpONi2mg7PjExbSk-VfMuI-eD2C1atapOqk3GaK_6fqFM7Nfd78WvwV3_VTKqrSSdELdryFvJPcC0akphjZP-0rcoCyg_wMrI3qiz3Qry0P3_nh24bhq7nYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BiSJd_J4DBCHlWZnj5Hx1eSFW-3whH1liBekE5h9sYnu1N_Y81I-S-2D-oPj5oBp0qZfgoF70d-mUWf_-P06n9Pe24LIIMaugXoGuq3GLroNy0D-naEx4i8AbHpOHdqmP9GLakdLw2DdDUM3vDBM5SSk9fSOCa2XP-KaA9MTETJSAwB4ToTpSdPR2MAJF8UQaVKF977VIzFeLDTU5nskeKU7vuRyAKBTbQTldbJPBGl23-ZDG_QyrpLPA1XExQPk09nZC8NFwOAGiLCLhXUuHXeNxpT0OYAWnD8qEarBJsK0JR66Pi-nZtlnsdaeP7mJ75Ud5n8
        - kind: bookmark
          row_index: 252
          token: BiSJfmE1HzwCjoLHEJE8-M6qDW6jzwEP1Bk0hYWVQnnxcKt02WU1ddnn7pNo1AjEMFCD_D1sM7b_rV0JLUjdzNrZ6vzaNFih5LggoMbGC3eT2dMEsgLNto9_HZnGQd5IQB3Qf7sg3A5Ttb443NDSiJSCQiAfE6ID3PP5ygInN0HpWHHgKWfhHzufumRMBePVMEnlv5Y9KvLatchaA9L_d7oJU67B7JcPudhb5jSGuo6DPRLToMbHSIDU0YQzMWYbfHfbXxm-sj9NNvcl60oXk7UaO3ZlnPhp3_yAVJ3LHoGptSWuMp1WzWXKlJiidgVGJmVpI-bxXdy8j0bVMIF_X7ikUu_1GVxuI547o-5DSbiKVIQMvEXUKgW-mi6cX8gfT_Hvytind_6IIWQyeSBhjL-KL2O4TVBRHylcImxugxV01OSff95st5lAJfNeDbXVrTmwo_aiszy4PUyA1adfCxgSpavWcfyKHjmL8fgHmZFVibNlBhM
        - kind: next
          row_index: 526
          token: BiSJjJS3LAqIZxjZIrMdW6KVfwCMpMAM5qZQcJhuDyJR618EhdrVrYKu5J0WrGwGTwb9mi3br_dtQl4iS-vxHG46qahG-gL3-8Eo9_Kybw5h6oysBKDSYXbI7ALehJ67IM2HQMH67YsMEY_4i4w0ishrjkIY0GmNhDrzFOR5KxFPUvcE-ucv43hRbbd54AnisG1O_YFARL_JzRK50rZKhkGKeN7T6ma5AnR_lLPkIorysCHzK9ZfqXMhlfTgSXUaqVAR7Z6C0NA2OnHEMuWsrH4y8bmnc97fgvfuBgx_aZkqYQUrtK39C-ZdZA
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: BiSJg0EmuNcWD8b75FD4WL-0qUmXZzN2vtvfoO0nv4ScCOe5hljXejqTFKvPwlTTCk5NSGm4i9nPcCaqbdjnj7-ZQ-a-ajpDOuMjUchXro9zcJTr58OQIVN85nUXBQF2ymxi8_mwYyPeOrrmltPgnlsNp7cq09PRJBN2om1Z_VeUThcgvVw7OQhMWuibOISfJhtc6FUzdAA3reSLDLRKdFAA-1SyJ2N1Yh-Gp_SPR2EiT3gjEzgwcJzIEcwJ00pY4uHLGPqcNyzX3rGE3ighXTR1u7RzSJEnyvJPkzZAdLI0nQlB8GMrWX4G6dwYlgVEr2AT4bpSnQ
        - kind: bookmark
          row_index: 252
          token: BiSJyOnWzfB3yaBE5WSit02S1OchHEoAZP0X10y6NCQN2mCnfkgOwhOjcNAHKT-pWtYZB0Je_pGCZ0N3okS1QwpdjinMnQD0Q6mFtOqidXYHosMswoXn34tcbGKF3uoJySMWaccDUjSwaysuViAjXYzx45Pe7d2E3EkMlp0xvxERJz6jIcjv0zUjUPJ06tWhR9WIJqaQax9gHKT7uwOnSz_2lQH8tDjFnuSCocGWDvolA93gQ5ZprF0DwMJl9Hf8w9dnTK5vvemA4woszMZml7MJTXsd-FqBgwK_-5rdbkPkYoTcanUUG1-bAg08Z31le2tLmgmZHobmUmYCvwXUCk-m-5sIulawUuo_0scwlyLfRHj2TyYq0HNRA_1MqKCj9DhIIygflufDB1b1LnyR5O7p3PK-ISRRPoKt4Sj5Vz7AA5Bt1zmc_HUsZKtH0xWz1O9z3QhZmOT5IQKzKCTU1CzeiVBDeAEeHT0Wwb0D3UjSusTY6GIjLFFWbXH0-5WdLA89WxjcV0PnrBLf0hnKPbQi1o3-MWBTnUeOitrN4-66UA
        - kind: next
          row_index: 526
          token: BiSJ3H5SBlFF27evM93CGNxiJ_Fy13Kdd9QiSL7yb77bKYzNtyRUNt5LCMfGqZ-yWI57WTPdAklRuft9R55RPpRteGA6BJd3fsNPT-_zu3dcyC60YHZlacTitDEQtBsbafvBHUSy-tceKbg-k3UeoBeKBMlWFc3lh2pknDXBDwiHEuEoeCazQk7k8Wdc5neD10lSHEZRzT-S-4VuHrxNbSVkLbPpDZseYkCf1zpoyy3FDKcn4BnY56tWXCcx2UZrHf7dOs4_veO9S9BzHrx-4zsxt0oIx2PVWrae0PYxYspLMikE04V713xdI-M3z4Q3wb6WexSLY2qYtyaEIpdndCyZwC5T5mWpLiVUeRvJdGVI6T6DOokt96Jgug8BhvSoFy8KAnTpdw
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ86QCUcofomxd9ZSC5gowm8BQt4tQ69ew3Lbb6rOKJTRn1uD7xKkT7lbuSZJ2B_nctqHj7h60QYTLKd4S7KgYGGN1zFxuQMFXrDkgaPnHB4QOCehMuIWyDD0-GMf1FBV0nllOdB1kZp-vArjv2PWiuDK7stCiQ-wm5f0laAyKsMx_83ECetmpYhIXbp7R26JkyOKlfmchdhHqN8UZBFeCb0iIerERisXMuUjbBWEFmjebuzGMaLs4UDBWx3VV9uwfqwlt6fhUsjqczXJZhzSYX1DZlTjWoyDNFr9Dc08ruKQg0UCZHfvY5O_jyukptR2SXBY5Teg
        - kind: bookmark
          row_index: 252
          token: BiSJJdnSVPHXuBi5ZgpYGiw3wToZUcR5NQ-BJDUbGuuPygIZg5-Z2_t-PBvfiYikdAeVpAw8_XOBWsvzh3FdBChbzrRgK0uSqu-AtZ1KHYB5Di5IuaVJ3e0RY5vjOSBQ89umQVMhq1cTcm1tZxTOqr8ZT6NriL4Ezdeayt4Sh_jxngCRY1FyFBisNw47l3eniN6SoWzTL4uzAqI2lO_FK0V76nWqIMPsumg9mZ3K6vFEGlnmiUfcw3xm6AqteWyghtvK0DH6m60l4iUDpPdfzp97OBS-30GACoCGW39_tHeMdXL8AYrya5JbeeOi1v5WXzvZudi8KfrY68FvFSh4W3nnbd2_gJZQk71sqU982lrXK5THxWfOzAv2oA5-G9RPbxlvoZg2Hb70Ufwd5qBGNNgydSmaQstptU2eyNZsq3-C-O8iBMHemY1Jo-WLakuHtpiJRqJ9JxDpraFgTboEzvC3CM6yAuGzi-2mwVmxpU8V0F0ryQdDjAd4Th5mqbpZF2ysiVx0aazkf02RAwHT7jbVgshon57cXTZpbyPyojqaGVxriSDEAXJ8gdksO3Ib3TeoKeaCCvjAouFaAZOXDwGRdqIeP8SU3eHDQQo
        - kind: next
          row_index: 526
          token: BiSJft7bK_fWXAwbHgsnYv67b-FUqaktcsxbckijvByJXm_rgy3IiBldQrksFgiwmUw5tlYZLGWCMZ2gWCFKWSthl-T-htdSIAhvjfyUp-syJQrZTTpUHzLzKPqvVgOcFqN80jO9xdSqnj2Sd8SO2DCvYRKHdtldkSrtzl0BrstPHBojaZq7zslxpUByn4hOdz6quZvPYe3XghMwjXKwDb6ByADUxBulFWDmecx4x3JtelmW0JW_QcRQsn3X2Cu-pVA_5kraHFivISU5V-2eWvmvMwyFNmUL7UfmHpVW7ParQbz4sJDPyAHv6ToZGBVnQyzWGXtUHeBN4pqsufBr94_6t25diubQzuV-XGGatoUgBCUQ652_adfzmPFhTVjYgmHM8UCW6NHcy4I
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: BiSJlkiYuNipVyMPI2Zg9PT9DyIOWajvrMJ-N4M0YjkrRvWwUFT8H8HhAR9Nlhk4djITVqWBGvPTR6VpUonqlvtmo4OMft60Lws-eFB9iwQCNS4UI8UK6Z5I_yiKjRp83aMixTMPBt6EKpIdCLUvDlv83TLYONheJaWWCscgKspuYcyGRZshAQ
        - kind: bookmark
          row_index: 7
          token: BiSJ0HPPxbbduacZ8WwrXrJGE2qaXMfHiiKHkei-RqAbLGE8RMmHUU8uHGpA-Yk4xty_L4xiHCjRqz0vM9GEnZRI5MUbwQRLxWU_SpyqpMe2m65SCcVLv5PrJTLzc8BXZQ_wYg4IE1n66n0xDl8ycI12OLGHPiSePqv6Bf6Fg5do_dx0OLb-zSsvuMEXPfgw9g1WQjdQfKdWNcFnn-4ORsjRYdtoaXLWr79oDiVzG8XuQJShM5fz03PqUYd9R-nQd44EXD0CWMad6Eg0Nack1BCWb36u2SPoIg
        - kind: next
          row_index: 15
          token: BiSJUXtfOJ8Ee_SLNv7pPeJKor6ms7iEtSIAbvxv_W7mBkcj34W3QiDdXUnd3gwrVykl2FH-VsMznPFInoOvkxsgUidvaCHqKk4r0kGGdOi5K3VkPBdfAJgAm9mrIkqj4a_mx2qWkkpd3Z5t9y0Ca1-Qwlw5Nou3rQvd3cM66kjUrmpmxgtx1zwCIQ
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBH-NKWH0F9pkdRsHuphFYUv2xkoFzxeA_6e68hB4iP_fyPkHyIWwG
      tokens:
        - kind: next
          row_index: 4
          token: BiSJw_ZHSAS38FYOWncD0nQAknJfpPEmsrixAvfTTufJlN9csVRDWdO8-otilGYzSctFSKD0jKVrzq1pJM6Rh2lH5CxQBajDqcEovDKGbmGP7Or0WOC9RaV3883XNNOO2VNuq-SHMeOt5X07ulpbVhYtecTeO8eqwhFm0tBUd3UBydiU0zEl7kyGsptuYwYaDxrD24Pxe3DMyKa2ybljQuhvGwh1YmzhdKLLvETcYv7gqjnVfRQHRQD_UjqiTPLciWiPalQbAtfmXJN2S-y88m267ZWro0QFU4NCFqy8Qk-I5pou_HqT-TQKNLJzEzBUjT2HAkkqw_V2K5rEueA4yXekHnWnNJWA4KmZMfrCYxruhlzsthf9t0RZ2dt_t04XpAKB
        - kind: bookmark
          row_index: 12
          token: BiSJ08cCmmzd8oD-U3H5boUU0_hHMyTaxOqqX2r2QTEFGYda7Fxd8jreV89d0XVz5MBqMC8BkZXwn6gGpQMUX6f_NCx-IeOMC-cvxibEtgEZ-eGyDXuYTdzVoJ3fZHPfFDjc2u9fYkZ7IfepM81sl5VMquuP4IKTuSi6SqnNmkScEArB-KWIQ5p2VxlHcJuBoSlK-P6soxMDN11VnEzNWE6_7l4mvxjkfjLMfGTwW-etbAnkotGnSbF33x_epmgv1Hguiqo9BmT4J_EZIbAfAB24OBUcOanIzLUetA6545VMpRBDueIQyBZFyKYowKnaEsxSAg0h44xVI_Hp_VasZTDqrn52YdW3E0j4b10yOUMLoZbdF3ThsXBPQRnSmrXRAC4iTVL-Z1DSongsg-Bb0I_GCXRjF4h7puuqeTtjhDa5Js375V9M_XtPyMuIxL3fZkypQu2N_Owo9gcvx4MO2Pt1nI2U9pOxmkh2SGNg8Y62NyYzjbsbm92EGoLPUnJ5Wsaa9bC1XWj8tYzAB9SsxS5FV-ugRLNb7xeukmnQjipe4lsx60XTBOLp3wcCCmyyGycAsov-Pd2feT_YaHJxHzyBel8RsJjNBjLyfMq2-VKOHFZCehxVWA_5RzFPCju69AEdRZpGYJ6NkGNUDEnj
        - kind: next
          row_index: 25
          token: BiSJqCb2i3behk0eZ9lYfPaOQ3y-q4MtpGOHmgyE-Xqxi5c1Uf6iJcGqOmP0vLjtKujl0JVR3nzPaljyrlwu2EROatEMCGC6G8bGurz81cLMIuuxFMmut4eBatuEmlQGaUdTas5Gi4CAL0263ZvYL7uxnlM7dioNDVCYmUSwFLDKHIGZ6hZJb0PEOJPH8Ke1AUYC_lmwgb4rqJ2fpXn4ep2e5zTeQqXyFhqo_zsOgtNIrMF55oPAGHG1r1V4eokcsuwu1ljyzLcaRPQ6tjkR_Iebu9VJncmRrbrmSW0bfg4JvNbBqXqbb-M3aP40XvYWLDTNmUFJ6XqxfA40S6n2d-2ashYoY5cLA07sKZ4ACkbJoFoyibVP4gInjML7X2gy_d6AgKWJ2A7_PSobmZs6Kvoo4-E14X8
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 4
          token: BiSJzfermRispBs9J86sPLhXMwl8oN5BNMcEsVqblzuQd_0BbIK-vAVuc_g5O-bod280YK8XNIXZL63Jdxu0LtTm2VEm01kpQXCcPtAIfIbeMdib8aolTd9sHaQpSewJEwcKUtlpmakaqzu5Pqiga3BAKDzencHvBOvNJWnkbLLoK5j0Q0bskmpgztFKmJkJXIoJruvXexM3ImJ6sOmCGmzdITZTfF_2s-7BTec4PTCPUFkHllzTaK8epAUNuUNJB5vifVt72lQe2AOkWVYyYcRjGpky8xDcdTkPAvD2D1hoihksaF4tiqA5iYP6qeSF0QYvz58G9yeT6o64MofKFQYeFDkZ2JHaqQChwMHNW0Mumn2TFestCw
        - kind: bookmark
          row_index: 12
          token: BiSJnavtQbdzKnt7ju55sPd3cvH7rRkTzb-vEAlJxYbcXazME6Tl3tpCbD3nw8kdNVDE_XooVMYyy0zblhIHc7Ir2XWgl7oyplBHhrkHT_5lcINAt4RrBHSjkwhmTt8ElmAf2JFBs41Kirb3gZCus60hTRJis4CUdOc5vZeqIvTX08xePBhLApj13t_lAtDnVUDlQNd2lvpDbVGirhstfNuLRtbxxN77XJ-SSMUA-Br9QdJepXiPr6q_YPm5xtIYv16Y1viJSkzM8BvV48zxY5mCgjSBVrJYdVZ57dLfW1PMUkPwcYAcuS0r9_XBJ-KIR0ZqcF5IIlHuqnn8plxnw16vyxuLGsdGY-X_tn_SvWp3fDrQj0uLBUxIs8cwViA9-ngclub9evgVQiZEJcNh3KtzRqBLWqKR1MDvdGERdl-xxIzElE1h-Jfde37kDoC4wD4IUONoasb_ht2cYAxTizRRtWRicAHYFe4AKmGzjm63kgOnEVYDsYUm7AORckySwdGKDuW9b-_BlJbzUfSFlrake7cBwipwD6At-Zttk8mTCpAg4JwD39e9Tppq7mRt_OQD_cjl2H7OCV41y9aVOe4zdCFFz9LjBkI8NPjeYnMsBzijNuLx6-hm3YowFgA2-Wh2lA
        - kind: next
          row_index: 25
          token: BiSJcMqc7KJbDbvmu1AuGKpmv1-34fAGSzydzZLLPexA7tg7DokMcXRYTozc9lYxKqHh1O0InB2sRK16fI07MoU97ofEyWkplXs6XWGLSlTG_SWVIRA-jAsTg3uUsY4Zkk9Odm5eGqifikhuiEssi2-JoNwD3dUfSs9PLFWBuvJAdEFdsxjsUItg_JcSVUpmAQSMnwnhZpJdTp04_ZauhiIv4tdvd0uS0Y8F8cpakHADVpaQ5SK2TtlCWKL7uMaO2Yo3L4Ke96Hj7sRYiJOGLXI5nKx-9spRoo9eoauB0ejzaAPLPGsSIstj10_kNoGTsGr-3MDSOpRHhFZ_GdWpwtvGPceP3itbvJc4KTp6s1DD52thRSBbfhu4kIaSxkqD62ELhI4DepWSUx7ceg
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ8VhvxxVP1i0x3Iu4HsXkjcR3dUS3jmGUfj-eTBfNsoJ0eif3TZV9kEmnxyVroHoWwCPfAN6USFAPn-Wy8qlrHv3jikBmGpUci4rs70fWxWH1fEeiKbqvXcr9_JaA9-TxCGFSGeKcJFI1eox9Da_Dr1NCX5snk9pTFbqSlWmuvMV0_VErDVemut1KekbSfcpGuHkKZtIiFlsGXI_N8BBYVNPHnOZOZ7dCBhZGN24imoQU2ZiDh3xKlzbDwCcYo8kIUu6Gp_d11V4z-PdaSw13fl0-5LVKPD8F-y50t-AwfgXbYGSsilsqHFEDoLKxh0u1--fpWTquMZ2ImQR2VpVvJkAufVJNTCp0nLFkJ1LO_6ps9i4drK1vdC5t
        - kind: bookmark
          row_index: 12
          token: BiSJOAukx2AQTOwgl6EN8P0iHK02LN8v-nvU8FrBDdt5BQGzUx81x-jYNJMVf6hKVMRdhg6ezXRvkycRm8IyS57Rt02sdVKUqBrSR9WzkuZMQcWb-PkclUKhqpUVaM6glZmEVrDNq29m5FbImuSB4HXfW9ol-BOAOgJK5dfnsWs4pEgejcxX4x70oSiLknAEs6VzNp31BReVtriHIabWniFG_Mnlk6zXvNUayi5AclqPureGP6JY3J20qeASl8i2SDtbQMBV96XfFuvnKafy8STCC2jhU-kc94_TK5DU8A6yy22bcjXgxD6ZYUst02ASDLg3o2IWc9PmZnLUPuiOZgSooTD5nf1Z72twqSEmzyI87dfby80_wFyAZGb3xprDmkQ0QktjsqxtnkGHjZ8D3mg2oNSaAZ89ADNJDb5dAYOPWReFmA_xKTmFban-tfL_gzWY729AVOrUcgkPVKsu9yF2cAyXOGEXdvBX2GtJPhPWyZtzEyyQYFUZlnTEjDKR3_1liZUhtYlvSs8cRjLW4L_xsig3sxlyx61Pv5Cr5F5wqaBXZwjm7AOoiAlidGi6WjlyhWx7q1hMFLeHQs5aJhb9aMaS
        - kind: next
          row_index: 25
          token: BiSJ9dLyVhWenpn5WH-jS9LYaCM90apFpbT4tooOWmF1zbljx0LW8HRajNkq3wWGbEHnb53ANG037nx9vkw7BZh_1vfXR5z2MfyRJCkZzrPHtD0E6uqKW8IceYOnvo6zwXK2Vqm88FIrS15GWfXPvd_jBJf93vHMHhHzxoJ6yHxLhLRapUMc8vVs2hoTjqBEeuHCyBzXIUD7azG0ZtkxbwXkenCD_xV8bo-ENrO_LB4J6UH8ImmhZWgsDSLWtUxI8jlCuzUJ-TqlR6EtjYt-W3qvF_udCpvV5bR4hR0MKqMGzFjcWiEuIvzmehTdiUm3qGLYABQFC41Moprt5YTyTcTcfq8rCPoTqwuRT73d8o0Q9RaCpoacyuypgscm0ITBeKezsM5TF9fUjGACeYyS-cICm9iskM9lHxnSZkv37LuI
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: BiSJxdjLeixn_5_r5fYhGXYgYoxs2ZjWg_UGwyfvXtjuoO-7M1749qoHkRinn02g6k4XkxYmBHdxWoKBNgaRjk_ZtnIHiRF0LBbYvisIFWjLUBRPFXaF4BsW96TNTkpuLuRslsWOazWedfsgjBZfKOJuvh1Rvw
        - kind: bookmark
          row_index: 60
          token: BiSJgRYKZVl9hL8BCpOxvQUPtwDgRn_140NCBKJvzVXGfky891qewU0wfqtv6lvjXVGukAmm0pCuvnIWQpeoQNdcOAiGxK0rU-zWg9CFur0OntI3GNFNDTsf1OR6teU4KwDehG-xIbLCw8vxbw_9XIX1pph8G69nO5FGBeVwoMK2Cg2mgFcyq1feizjZ4Epk05M9fV86kaceT80HfSt58z-OJ80MFdvaxh-GLncK81bgeGZZBrOkb2EojJwGj-q-oED12HZsbmQFWOk
        - kind: next
          row_index: 125
          token: BiSJiy29b2bjNyY662Yy_OSbmqZDtBxAvnGO1nNdRE0q5SONGM2j5AoQeG-QU5r9UkhT1TLIxgnEPgFWckR2kpa6kcxs5u6bYPoav6nxnqD5f88NRkFyjY6Pk_r88HdHFA9ogaBUjTo1-ER-ZotFRGs7n96kuq5H98qS9-Imjef7LKbsEwUoIonS-PxFOpz-Bg54cM1HixKmTPrJpB9Wcmbn-5a7XAegf-U234mZS9K8pa6s39w
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTV7lxOpKJwZrF-eBt7UL9uS7Ly1qfRmhvCyUQAg0FDaZciadFSHIZTMHzwS30fj5cJy5zRQoBzp4iDmQDOa7EDvgfp-SQX01JLox4PQ2e9bPSjoZ4rVDzbduBNrJqI8yiqRzwCmh7sP8e6MLTHe5FrI7TtbXr8Gb99479Yq64FfzjBBXJ5o4BwKakxobjQJLmG_1iXnJ_-yj0Bt8RhEGuRBXo9Cp4lgbKq8RbNWokx1_rZVKJyEGi8BF6tRtZFyJsSwd_P3px1o7DeYgCDsmLApuePRJhihyoaKPOQcXBz90hp-qSVlR2lmMeWrV8epqGK-KFMfnu9yTmrdhRz3JK1Z6szndsD9Qj3c5csAx00cE7GSOG6qSpwz0tNQH1s9NiUbRn-9lw8fg0qnmjW3jdeqNxO7WTM3gOZZ3N9NW_yuTjhrV-1RgPgQzuAb6GZAZdbIam64P-e0G9j2aOm0X8VJP9R6funsF14gykMeLnDgMZMuOFlsq4DvLoIVZI1VgixFQCjOTPhRkJ_Sq8rZbjLoUHuZMLJ0Cdrf4Yy40bsbp8ZYZk5lZLurZXMydY0YuQqGdgFweSUn3RBQZQX7-SiT3-B76UJU9hUQKGC3m409h0Q8T-pDcCQW4CdTnyyDTk-1c-ALANDebF4E1TzjHiBT-7WMcY3CM-jJIYnKNelK4iA7ROjHS9UKp99SvW4gCFNzTthB8LyYe1_upnyupD8d-q2FeXCp79mCkoOcXUL2X-JjCi-AcBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BiSJzU2tVS-5wbJKJKNPUymVXsB86QlKY1cjrBy_zdXHHBKV8XU-bOCLVt76Bt7B2Qzz7Vx4pbqxZ61m2APNM4oy_V5eiwO6M43SIFcC35zWBx0_aE7H4Z8OLWKUylsPqbnmG6RDGUhP856D6mhitYnPk_hh56u9UUpTtbpVd4J4kFSGVKwvNbhBSQLxG0KJfnc0yrS_W7mcF2JwG6HiCmJHPhlYVVITKQ
        - kind: bookmark
          row_index: 162
          token: BiSJ7pXqK9LgCBFXhrKvQgO-AUAqzVTg8dK27LuoTjn4n_vCCu-T6kamOxW4o2CIwfWFyg9yGqkkZ2I07e7a1vLL-HKV230gwkDjt0gZvh_lwFd4ZdspBlO3JlB24FSJrEMluvZGZB3QmJXCQYhRtqutahxF9shTdgxouO8G-5vXF0dgS_2CqIg16oJC4He33KgJFKF73ghg0y82PyO44EBGubGLbhGEyOmI-y0v5Z996BNZ7DRIftyWxiRvfNKqlKcxmb7VBhqbWcd5NYeQvTixtdlDCOmzp0G1oy0WrrQl6drzsNakg9ju3n-uj4iem5M1wI41ivAYaoSHLUxYasHmpuw5BpeRF9arRdHyLYuFFGDKa77WKsDTYl-fm5rpvZABAhJrqgqVkAFMQqkN0wreKNTIaVC3Br0194M_8P8jdswtajFBBDgqHE88KHaGKI6ZCuF21TY
        - kind: next
          row_index: 338
          token: BiSJgaftLe9WdiTkWRhl7f-9Z5Vonl6C7jkNj8TdolqvBCJ-GWZaEQ7WJIQ2BYt6ODOoKpy0EXYx7vpyXqp9YhFr0rXpmLV2OWwCrkAxLs38Q4v67jY47cOqTrj0Lj1DLmyUq3B__gFMQDVG1jZnaM5VrY_KQSRHsXK8yzQuFRuMTVWqxxVRNN3_lvM3WCFy6DuKQLJ8hdislHvCdhVNk_DADywSDW15VSUCXYIWJh6noyHI-5-XhpCQnW7Tj-FmfL3q27B2-qk-J1Yp6mLlMHNVHSmk-CTNonelbrpbPMsRNxO1r8j-X4urRbI7QenVlh38-1gNlj1cza1nh8p9GlpytzVgyQ
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: BiSJIA5JgawW9v2gmrJ-4An5XAwhTQtpZJc507QOyCiq1DzaCe0ZnsK_QynkyyENo71t25lOd6Ic40Qgp-ZYaAMT_s0C7zHuQye-nrXApQv8nx-ewFSrd_FQhb44HmlDMKfv0vZfq_DRqKOqug7TQsn4PzsGkU1PK1OUZXrjyk7L9Z7OO432M8MCtLsvoCKmMjBji30jsQsNazPYTogi6qx117yvluSvxNAid24
        - kind: bookmark
          row_index: 162
          token: BiSJiEwTiJQ4Cc1QKZzJ9Rq90J0xTYN_-mmPLTyEtMB1G7Zr2w7iurIBLtkLZG-CPQyJIeXpoGqD4FfJSNzclwTsgm5XBC0vkMBMCELIDNCS0FiOJJzjDpoJ-4JpKXL4B4DlsOrH65BVgCERJrhKGVDmk5hrbo7n4A-9Ms2RRRPT-ji4dv24MIQKQe3zxd8_FL7MUpl4WaZprM92v6NwIm8kpUsX5W91KwrI9H0ZcaYfTsRqv6Wz8LsJfgRlwaLDOp8pLLnm_D2d79O9IiNwfhfvYh47TTWQo5fffF4gusE3cERf5EbU6ynAWI8dBrlnr95qlbD9gh7EH5dbZv9rZZp8bYclyULkFoTdirT1uCecKWd4s2qH52bweqXf6IPxj8gmg6gZgzMbJiDMLbQn4ylyBF5uBl09RNyvMgotLnUgWqpb
        - kind: next
          row_index: 338
          token: BiSJS1vbedkunAFH0GJTVp1_wNfHQbp0O4WYBja26pG9MtMJOEg7Vnj-DqVd52RZNQ7HZ93OHs8lG7DlroaaE1BrBZtHVX14MPws2O7yKbJSy990Kij-52wv1SfrK6lpib_9YGhURrix2G72zoJOhmll4r-XMG7-vA9Nb76PXXPGe28pcU70RBmGv6zkliSxifPcT2F7cBZnNxzFjygCJURV2rFROfU8ltypC1frmftyJRjffB1v5dB7QO6O-8DoDrJFg8emZSV3TjGuQe5gcF5jtlRjJFhPX699hiPGlQ
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ-wDPxGsPmnLRROtavNPtfzi5KrOp-PGFuZUc07O6sVlS3NU34d8FnDLPL8NVkj-ioh-KotyOmMlmUCg6gI-N2tXG1Do2G-Qa-UHtAVgeG-7HmsCUYDx4x4SyRsVHldZII4eRgw8KVV29RfQQ5Wo1KBYb_p49d359DGespgVnYVcnkMO2g2QcQ1j84s1OPzwWW78p_4ijHMEkZX7IFmhBHnPq_s_bnjqt_KXGao0HhYHRNvrzQOCmzTSsqB4
        - kind: bookmark
          row_index: 162
          token: BiSJdfAMneEBdempXjT3Yniff7IoSHbdBjY7saAxetQOVpzfZ2kuXt0zuN108l6zSTf1WDtGLR3cpSGd0-iQ3q92enpvsMctc3WGr3-CVKUzoYbPH47VY75mDbe3gcqIhGhIAyT2KAXB_ZBRTKt36ny0BOdigHfk2erhxRrtE5Gx1sTrpraeL8YmGiTzIdB0iiBecRoUYqmaJctU4yapNtYBJURgjC29ejRu0--3ujxK9DADp2f8eALCTTg52O4v_HeBfjth_bFFCA3DSGu_tas7za-_VIkJ81l_JqaSlhhqdSmA1ePsa2cR0KLLTv0hjShAZRHefC1y3mv1jca2zeYGs0l08IbYKx-mtOQkwMl4QVRDUyb_P531N51bNkBHK_m-hHoqb3myagwvjXb1Nlnmbj_SMwvz3QRrqXhBIAowVGPRuxtH
        - kind: next
          row_index: 338
          token: BiSJ7FzcyRrdve4XAqxnQNf8JTPMvNPr45_aS2t8uQQlaAHLjiCYcnVPPstoYJBmT_U-aV_-qZAwonKN9HE9rl_tjhHKWZo7L6DU06dyjBMpZyI5JUBR2kM2N5butR2d0l8hRdBi3FKjxFr2dfAgGYFI0l9WggdpBZeEsehxn5GnJ4yQAvpn4-I_VmC4m5ff0Y-0xYwRCzNtpnlg7DX8SUbSy-4YsYEoMyjnnnHSTbFe0jeXytpZwxcTftbjmUz36Wbn1ibvT-KhJkQalgtsaiWGBQ2YB2WWDKU1rEd_S127l6dL7ZQB
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: BiSJa_f2mxUybXaJOmG5xhP8zUv4B98iizo7dsttpfWl745A7sCwyBxiWWrfCdpkepIqO9y5DtRL34kiALXHs7FtGY6T_dovCHP8YvjyFyY2lc5bKFgbsePM-7T8ZFFoC6d85FP8lGobk33c6ad4ERBDmJHCs3Hf5IrUX7iuBKkpunLfW3RumT0ZfjqluKZ5qCEynPmUz1gvCdBBJeC6YN7m5WzFpCJFi4pnMruE1Gc
        - kind: bookmark
          row_index: 31
          token: BiSJ6uW73FFpAU0QdHGP3iCFptfjBo7xzhQM7PM6I9B2P_k_Z7QRhDn7IUIRi4XR6wxRXAuykYSIpNKofG3lXKuvkOI0AoIWP95PsLRbYCvr_NEjx36sSIIWoOK4VKlB9knhEt74VYO1D9RrPZ7IQWbKs0j7lGZlTIj9jRzFIyqeejQFpGwb3v1rXTF_sa2ljw9J6qyPHZGcbklu4FmAJzAN-u00ffhWvOO9nHdkcr1bkzkdzYMM19MNvNeURqHyBbj6Q95-v6pTamu_EPFIyyA3xRT20S2zJblnySElQWuSY1PWXAnDDwcd4t4wrB7WGvuTnhUTsIniU6SzKeYEa_nZ_jpOAQ
        - kind: next
          row_index: 65
          token: BiSJR6leuj93vHt_8DtqMM8x2-L-Kfs1oKBzJrCFt18jE1i2Vbdhugk4nE3mObZ95fWkcHCa305TDZ4axOdLVPJ_51TRaMwL_cs1iv_nyYk57RPW8SjMbQ5tK5Gxb8L8DUOOi-oFdVulWNULsWQZ9yPCjIAva5N1CxlOMWxNCOphdQ7JRrHZH0D-0bXXxlAJ7YqVuI-eObK3g_UaC5GOttOZ6qg-qp1fcllzcqCkdfBuug
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3i_8coYfr_L1Wf1NtVCNnt-BQFVOJ2nRRzJxhbJaXF-kRNOEhDLjPEV4TABcF2iICbeLDGUG2X3XJL7GT9gqEQo4cwo_OGnozbwe8povaDVVaoSzIJNZq9sCAn0RXQK0eUzNNREFKHJogB8NRT0dYFMDGbSHhFcBOLmEYT8_1vrGm3FHd_X2HQA0nJ85oXNA5V5jdo4aRBdLRqOmHLVXdrWFPNZVUW5qckA2vne4Hl5gw_4Hnpfy3uOsbkS1MCl-WwKB0_eEyir--1onQnmlsaSXXeWeHWaeatRl3UHbxVKw8aBVobrDJEeL3_6hiQzb48OvIp1un39JrCZwMbrTz8wMc02V4zbsF-GTCgFpm_09yfUBYSv5QyVcVMThatsNtQ2qV7ub0DOZA8a8NIYxBsFJBzo7n9YCmO44k8DU6aMdI449WGerVf6xFoBbpZ45U0DZUtS3EDeKMT5CRRBDEZNCfybWTRXkPMVMQbJNlSFm6u5tJRWO_0OwSkQEeCMzZ5DV1gDZwdNjwUPfZlMpfs-zfxZIP6gYelZu-g0LbLjv83xLOuH0GOZRhy2jfxVm09MkcBJzxZuf9x27xFPPrdH_EZqvTa9Z6mpCp9VhS_2E1Tn9qum8Av3lFVJSNx-ZRFtTBhlfNRQON
      tokens:
        - kind: next
          row_index: 4
          token: BiSJGsiRIFX_QFWjwXbcM3oXbuJk8RgOWUiNumS8Tb7DA6RKeL632xIME1Q1OZxILhEy-GodqF4_HN48ZdOU5JDT8P1agR_u8huTND0TmvdrN_YJU6URksRWhIPiquIXF9eLUBwmaZgnMqhkjZX5_75UZXGtf_Xi4fH7RlOgs9HQdz3JpQt7RHL18w6D3iku22y4h1t942uiJoOGWDv-ihXQF4dh4kIaF8qNTEWqCgASsQr71lPaeh0qDF8mLmxHq04AbCW5OEuRKo5DLCoMeclDwLjfihehPtg8dX4UcZM9O6BtXM8m5bWk_0I
        - kind: bookmark
          row_index: 131
          token: BiSJ1hHp-4IDfri-WJ3KXLSqFl0CIfS9uG3U4fUeZ8Wl_dNYA_T40i96TbI3JbuHNH3iiVPZGInkPrD1EgboL7A7oGZ72l0jnE_jL1n1F9I2f3Lmstqnk5rp7ofr0lqTWLK3jxHnjRLGA3U3aJIHv8-rXins54hAk7O7CX2pcdGYQI65eewYJ_ATdRd89ezstbwXK-wE17wGyiOkqqhbZQaAOYyKAtpdVmzizwhxlvICe33IcJTukVmr1F2-VaQmvS1JNiycb4jgUsm8_oqFocFJRHR19VoXmSTDzNt1CsgJnV_-UE_OkTojBNAelh8aWBEqqs20pIn6Mbdf3gV4dSnaKR35bRYy7ZmNTYiSdTABgTI1mErQHVIXb6kppncp7kRm29xsh7vsApPXhY4qcywcFoUF4Yw85jqsP65_QLKBycgpmoTyKgphKIvTp67gIzPPChOanNlJ0Ffk8O89KGQupAmVygOcH2I8b1a9SK-UCsVWXHpOtd8AS3uoxnFx67a6k_FCAzKKE1O3u_Pw8Ee1ZS4A67kkdtSC6T7GVGRV7tXKMqA2B4c-Qxe6Tpl35iLA5jnaNX33AYHq6uLsZd1FUTsm6Wr-_BF38EOhs7Y4MQlMF3xZF4pTQediLMcskGQEqOIv5C4GBw-Nx1xuZaDJjXBEavLH77Sdkzj1_lFF3wScLcDzUqhI0yCqXwyXkQJzCgK0UYW_vn9LlnwdSFEktP2Eh_zTMX4A0QQeUprVLcjB_UfYUFengvDPBxOlEDkBytGmb9HelbNg4dR6kJiK2etzu3iuY8uln4S2OS9YjsM-JNtw1arHsb1DCcClzR1xkdgQ5W-uX1GVlciUfp0o7hHhYg4KcNo3KLGY6Bec4i1bOjXaRngRoHXz6TAJA1HArqKyHnqy-dujl5-GB99zZhXwbAZGt_yMD4Q92YAcoCOuWeE44yGxKavW4B56c8AcL2X3dwkhRilL8vVY0uXIDdVBuioXiHz2lEtk-mR8FGeH-03U0C-Cd4X3Xb2wW6u-KokiJMXjieZsGQOPHp6cwzN2K4BPu3Oqntxvpj2bUz-5FnKSh-K0VFBT3a86t-9sLnQYuCeAM11cpHDEna7Cun31HLhVeeFovGsUaDVVRwFLsgFD4OQQu30aO5jJf2iNx085Qy291v_KCMhEqkhuWbkRkbCaUSlNhuKCPN5sR5f8muYgzSQXZKZaJ6MQAepr4oAKbi5UsSCfc_yyNcbwdLvUcp91r_XEmckSuPzo_l_qsAfuV4_clXJZztJIgRZusz7RyERbpvx6YNkXf8WIU2lBZXroFgspRL78dnLAmL71QQmi72p8YdLw87s4zP6vWVYycM6d_LsOC9Q79IQ3i2RgSFcniR9ugfZbPfD41zc36y0K6l2zGbAdHMfQM_arQovgXn1wYWUtEoSNiNliCfWHLSb2rL18L0aVtmSv4G_hJ-_bi3y_5zn2J7jbKKLWSWkwkIE2A_pYytsn1rqzRBakgyJVQ6HFf-NB39qSy0jNX1d10d56_89cesZEpiEYIk9Zu9hV_byOff3uySFbIz37PTOVx8IiirES4zN-LfNEIFHlVzgSS4OQWzsj5_Y0XywFeEPOsRDaqQIpjjnyq7SSERso0HmyME8fpNA3Ftxs88NVRcytwmYRNwDHwrKztu8x-5xbs6B_mLZH6mGZLo4LiWuLGQdq5r2qFeLSTXnmLCFrsWvatSm9IpKo9Sd-vA
        - kind: next
          row_index: 274
          token: BiSJEt84GNoiXcykYy6vOYV2Wahm75sfmtLxvaRi18NWKa_5-rpcywgCbSGh1-VlSkw8nH4xNBqALQEzdXJren9-S4hk8tLWTFd60oG8hFC_fQ0BB253TTbwLYVcRCknSNIms9CX0NO9f1K7xEPXumbwD9w7oQGskUq-OQZ3RXZk68A0NJxx3HgxzTdnuEyoh6oBztQ6KxqEPseZWKw2PIXvd7hi7HzG1hjdZf0_CMH9D46Iej0Wss8sl53jKdg4xixHdIjWJnwSeMDNRmzeomEEfQY5vnB7U5uhXvF7PgTBkrvBwxfH-em9_a0m3z6w4cgvjW1p1KRWa6a8nVcSd390hciYh1ot51f2VXI0PlheVbgz7y8i-1Bpx4_1TI8yZq3LRaB11P2fpY6kLb7MoI7GazA
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ32l0GkztZ4c9TmcBsb-mb6Je34pPFTZr9y9X1bNFpl7iLutDd51SKc_HxKJq778YkApQiBdv-9ja0EabP2fwhMIVou37MZBEXHBOEb_1oTBFrdlxUqeWMIOO97g-FHw7d7C4NOZlh_IPWIITv9UkTfc2gv4ENljqqroz6Y3uit6FFBCqC-lG6eJDlIXtMa3PzVzJYijtpKRSBCoSA7WAGp_Hq3uCd-uOutzyAc2oOrqRQ1MBhnZHWMB1O-S8kV9u99Lh
        - kind: bookmark
          row_index: 131
          token: BiSJCY_MgnAVMX7l2GKfJpf-t9wBwpgJCUdqkAftRXdYXqmqeLEPSRc5T7Zay6HZaLmCuAPF9COgEPSqpxkPotoNr7hhXle8MJuPAY7cpd37RMJ02IJiZ8j_hvbzHuRZGynDLN_JC8H5n34wBybyEsaItqfgFh6W5O1oz28RQgeAUwaLR01J33esr8TL8qRsyb4qcm9F92R-otD04xAKjadTFMlh1ejEa5tL0-AtDgdMy0oEaqN1H2m3AV6KZRHeVgUkv6UTukVmyPLBi68OnexsNA21sMpnRNIWeZ_0joIcMu-Gax7B_9Oo7EMpbk3czvCmCxsGIMDQhXffuFNOcrtlET66PjSII7yT-0oKsazTZrwghrYaXnsRa6XOukuUy2WUmxYv_4p7BfVMianPeH9cWvPf4Sv5R0-JRgP2g4xytH-StkSrdDluC3J5OpBjOGdcBlbR4qB0GC-SGZDLm88gBeU8NbRCCZYwQmsh3PdWt_SOGxnmMiIM0C3NkNXn5b8rzuaE0Sii4lp9RSalTI3ByIH28sYM
        - kind: next
          row_index: 274
          token: BiSJ4xeXsVSIRH-E3wgAORROV65ECSu9a_yNAXoU0W0XO3aQ-Nrd-_qWqqniryl8qPIS7CX7D2dfU0AJ9y3YxIUEELMQetcxo7Wv-pp5MCAllf8Jq7iVSjGOvYXKN2wYDg9aXULDfzaZrMpGxaxc4vc8kvilp_R2hgakvZpAg1FCQ7bbhiOD-jtNh3HqMRIIHl-E1AVRboARpAt6zoKR-d_xAes58B_iPfpp7-5Br0JqrBY-BL_bSzmHQc5A9qgj8AUklB8sHf62Oj8tfdVypKoztPFbWv3U1N-4wdokwUktaT5HS-mfvXhPflOsXyxpA79bvi3JqMFhgNdmjVGDgKrIwUf80lWfTC1Zbe0jKL0SxDUz0uiZ
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ103JgUIdHZeN3OZPQecHvRIkXnwr-amjj8WLL4pwI-s-IVmd_OjksubrGzoqKfoEhoYNkkAlnLL07prrtZKRBcqwMdPMNbe2G-jZw39q-Dqg6iNFh1mvVp75ybpSf5YBjzqMYCE5ov9T55l69vMW9rcN6-JWpld7I_jv16ccnsKB1pIAO_xOguAq5x7n_h15d5YU5q6kcE1PfHLmEJCaqtyrOQsbpXps6KytTDfC62YQ9jAekH3uHqezRbe6Uw9CJq2Sc6KeqEONFCmAOZ1L4m6ys5UDfcAJOthtMSucnDNef9ThIFF7MdixKA
        - kind: bookmark
          row_index: 131
          token: BiSJ9nfy3ZltU1silVNz32wGdWlkJepRKKD25P102W2_AQ8ECnngSb1MM4O5slw-3WbROsu0wl3MAI2VTzqpalln3vYap2sW6R8fz8mRHB2p5-tZq56Tvda2pzJeF2s1C04vEPMifr7HhXxbyQJ8FUTwI5hIUZz-bxjuizaPH01eCDS_4bw0y37K70FYRENXTkuLFeOsNuDBRqshKbVFxg8oPRW3mtPs9lYmMMLJeq_4L8Y1ZX4_sVvnDSOgrnGAlGDHXW3KmRVk428pG-9Xpc8BFPnZrOGXI2-0sFQGmeeNC-zn5INTufwNgDkMjBBjGBqD1NNomvbPoj0XjTN_OAgKu2k2Va35wyBFmmO8q0HqbhzQDYx05M6b3NR33vadtokyr9Nd_xy6-gj_SFV8NjVfzakAPOpzh9CyZ6LgLaeHrOoL5cXmL-haYJl65WQs5xMElSVvM__TtCJilOsCBoq3UsG_4-qlhNBlGTKaew
        - kind: next
          row_index: 274
          token: BiSJt1w189jetuTfd_OqTfras4oXJicu6NHhV-zE-jL8KcUlytNXp1gaHeuoO2ETtkU3GFWdTuL7zMaPw4_qayeMEM33E03SaOtRX-OIchGjICd2dt08IJ3DLs_BLWS9i1Zo-63kL_RooDSakb8lIipwZwThU7zI5mFXlg3tE65V4b1jHpTrkUKHZC_IJAvZI3ySORMDZvYaqZdRFvFUKgHEgxUbPn2O8vC3yA33xR99zYe2D6tzcIRbR4Xn4hoxB1Ds6S894vxbelfxAhzM3OFtzExwMCcdfCtv3eTZ-tG2BTtpzqH1g9PeYQ9M2EaaZAfZ2fgXfUP3Ce9mpsmmfsJBbT2G1XtHioRrkegOvtSvE9nSqatjXBjC
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 4
          token: BiSJY6MGT5-v1BEiCrq0SYNuOcwlJDhx_g6ord7G2y9YSd1ulSRyuZOTztc-484O_YmqGhr4fFG18dP7AgB08YBo7fdohY27cJ-HhB_BszIf6S8bZKabM1G9oeARVLgD70xjqg3ntVsfGiASPloKYuafjUvPuDyiS72KXNpLv0bAZyPH
        - kind: bookmark
          row_index: 2
          token: BiSJkjiytmX4iHY_k6i1F6zG35MytZDHJZCS68V9fXF-HE7jQ8kjwQkFo4dA013wO4qfVlKHrxhXMO1nHhT3HEkVukggGRGkLWRGNdmsG-EYs94OdfM2jkvQs84VNMDAgCEWJ1PwFahOxWZvLsWYPD0lWc_Mpp7qF5u4L75Jd7Ag-mLw_pY6TF3TwLmKGD7nbkwg_HcICyUSppmT82fuxgC6TGpwFzSTY2azWA
        - kind: next
          row_index: 4
          token: BiSJY6MGT5-v1BEiCrq0SYNuOcwlJDhx_g6ord7G2y9YSd1ulSRyuZOTztc-484O_YmqGhr4fFG18dP7AgB08YBo7fdohY27cJ-HhB_BszIf6S8bZKabM1G9oeARVLgD70xjqg3ntVsfGiASPloKYuafjUvPuDyiS72KXNpLv0bAZyPH
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNCyHVFD_Egg-nZxWdEmk5Yl5NBJ4Rop
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ68jPN2F5rZUMIxa-noc7u1wNQiRO1VY13IrlGi2E9lq098Yh2AIJKIzfk8HCvaMi9PJLfapc7TtlKj8Z9YdceUXmpnwa0vv2JQslSSIGFzYXwqC5kiuVqP8twZlEYdmnFji83y0pKmtRD2XSI2U8xSjvZfioNXGI_GgG-OZf07D0nrQg7mNihrOHpF-yAxZYhoy8MkxY2u_ala7okYr80k0s6BCfIAobv-PamF657ALxIzWwNPyjgfsdkEEiVEUfo284j5eNAwH8LQXWFC31eLkpv6YuO4Vvci-QQE0eOiysZNCyIYZkWygA6CAu7v3HEBz2ila3leFYo6g9sAqLNP4VYaiQzHNu6CMfXfNCCY_UFBDuDMB9CXSFNgF1vvba8kGkhjCYxurOyFgTc-S4s26Ar_ybONwSyu6LcABbNnmxkivpz1g5UUX2hgo2ozgfSskxUiKAquqVezvEFJMka03-hp5x5Ees_v02xu070WgMgQxj1_JwdXccEjiQ6xLACi5hmYue5nhl7Ktp8Eza9so8e646zGZb1cuWPxvQYdNceib0kcW8Hwia6gySY7Sw3XeOpEyAr2D3t6wpTEClTk8-z4X-lJvN-UrkbuPIybZKmO_2BwA5mHrTIk5okG1z1M3j9B6xZmE1n3QkqgPt9Egl-_9wC0ADvno0orxW37DIcLZp5bnsRLEhCJkW1OTMVkfW
        - kind: bookmark
          row_index: 6
          token: BiSJt4aN9lTtb1ZoJ0W5cDbwu51bStF8Nht283XuvVyqTjzr45ZyGJWn4l9eWWiskQbD8Pt8r9UEf38KV3AnYR4Dj83drV7zoKdtY7xSsrFRqdWHl8kTkQ4MJLuxRf4-GEhZAEJAnV2ZRJcKeho6N4Cadk_NHoQS_ebZVKZcqkO2-yv0n0zXHmo3_Cdi_ECryL4yitSHOoHuekwFoG9--U-udVpOtuqdBSFTL9_oFhUUVb2JI27heLS2ky-4hBOrAU0K0kX5zdJDyN85fb5sY6zoKZ8XISDX7XQWGe77S6QFucZuwU0tFiQJUvkyu4Fznwm8sCJXc_02E0vFHVVOoRxXgOEa4T8_kSKmpVjkABBuQ9a9stbyO0WAKI4pkkXkflWcDiQSfMExXUBMi_LD0flcmy5b0CPoj-iP2_Uc1kcEHxKHSSQoQIv8c6bsJsIWvk5NhObBCtFoCATHwFTO-alpMWC5KSsFa21gXOxc7dlmvPFKT-KBfKBKreaOWsXlcCzBWYyXaU3JSirDISpwcyNHhPjFtC7uAb2re4wU_lDJqIhGGlv8OzHdhiNRUYMA6EhBQPR5EPL-9toOSdVu4l3OdUXxAkTC3P1-_6T28bwqQYDo-1WzVdNK7QTTvb1nDWZCHeLvnEIckldZXEHdEqnAuR4GmWVxWQFwhgi1VBkfWbitm9QFphFg6MGhsMhgC6UH8hVqvJpk4wXeOTF4yXnmdqyR_tcu3WNxeArbaGp1A71DrY--c7TZyNMzll8AkBVUPLN5fEvTQrv6YBlOlN73drNYMYyaoItQVMEBfP1eP35_JM7O2Oq7tG6-ITrwT-KstUSia0hn3vIP0ngkxpuQtjmrxfJywNeircenl7ns_buJzGAtbJOfblUfk-WDEpEtrBjjV-Bml5B2CE7WAB4J9WUbs6t-_EvNYBdDuTRMTx9qEJOz6ou4Zf1VaZ_2BM4ASkuriMiXpvvZRQCYlFI_CFgtbXN3B8kNXir7p1CdlgFhL91hPvyWDYOMQ5MkJNGnTXKygSxm2wPkwXwjBQFQAHwA2gy8dWUTV9dZ_AfZPenH-DlJJ5gYcZgjWEmXLGOoJKHYx5iVB1RwtzzfFIm3uZGDAXO40LE1XqwIlnIuB18xxdUSDsL0HbTO1rSxVfNI6_rC4N6g6VHac808fdK9B2U0rgLVDSM_-cWciI2HMoVX8nt4iGyxxpCam3WGPvdoeO0I2da_bbBaPdZGetejehETBBHKewl1zwy1IXC1WArKu1SBqullkNpsbzQAe6Q0PFO3rYY-o5Lw4xfDH4w48YvjOMGNQbSukvo5WY4ayjN-zdma15oJFFSnw_ddTFU7MDmFkhjkghM2oGNJhJ6-aGA_zmCz455isOfG1zVwjSAHY9mRSe-B7dKA0mCLaBtT20LxNqGhNgw1UndLz-ZO7VV0lqTbh928Z1YT_A-AemWg1sFVGtgPknVe9zoBzzj4dja0R6YZ9OSFdV36nXzsNN2gp21lCclPbcXpMSQMQijzbWpaAvZZok4lSJ8L6p5qPdfDCRbPIW53XT8D3hiEADP_m9dLArOyjnXjmTQMq03KXFQhpl0l1cTXaUEk7VA20jMBhAGUyamicxcl41ScV4puzEwxN-_k5cqWpcbhDeZGLcEDEA5Z-rEvfFffwvE0o8UDMS8T0WUjdjE9tA8VuS5wnTMYvAMAw5kq3W0ONYyWJSQFXwAEMjeiwjegmMrXOChcoNoWyrQv6VuAeAnAuMVkaLcMgfj3nG20OffJnweRc_5S5L7J5w-6Spl3Cz3v9w3f9sBRKMVFTCF_gcykZoGCKkpkX65pzIbp2iZnnkJGJ80HnJKvwNuRriiGhfhvxTiymVJ6-guW2mPSUogk65iwd8qggTyoOoAWwewHYLVFSf-xR8R3daiSI0ZsTpUMzaKNKct19dltTqr_qm6tEFoYJZ2H
        - kind: next
          row_index: 13
          token: BiSJSwnbjQvHpmmEtFZqecs_WJdtxQW8_bmm3kWFdCOVLQNvZIBAgl0sbVT2__tzqtV-ceBBts8txwK0dqP-pYbjBvFdnO5vYX6mqdJP2eU4DRa1QNbA5HnwPh1Igm95NpDJx9uF-Ul_vzsynKMSZT9Fl-pcF2WK-75fCcOKZg66gEO3FeDOCt4MLp7M1ZUBcTZqqfLUeKUiKTO47PbpvSDu6kxW7kUXQvuLK8udqF_-zns3PbMT9Fefu-AH4KJcPK8qJlE-XAZoepDl-PILlr7DjmPDcxSzBl5vZemijwPuKTQfo1z0-huYbcMhTYbm2UJLOSmtYcgm3o2ymqKgeYhsxEdOjOxhf40YI9wBJpMknn6yv_yrAcdoHqyDMt3pZd7vBfoPROTXQmIGKk8G1ZuKoDpY
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ-n2fIEmsFU41o49UN51YvHo0rwuxAMw39vO_85Ll5OrNnGzcELWNvtbFKXjWParscRtpSKYk1TKxZHU7MF8IJEeekLQRL-J7OPKfdjqxqhwPqGtv7yWLMc6dSiPU28hn6XE_mHgl6bgC_QXNY3Yz03iREQusidXGydqVfDqaJeN_sReV7V-uQqVuj7Z9RuXB5QY8WarKYquSVRASi8-Hx25JBxQMs_MAUo4lvr7kqsMQcJ85syIRhhzLYIgDmt3ougzFUwYgvbQftorXNzVqQ0amvKtIpEFlH0a9FiyjQw3D00yoMS4QbfB4rSGpd-vD9lF4OrkzMLwff3g5FoZKz6QRGHBzxMVn5g
        - kind: bookmark
          row_index: 6
          token: BiSJVlzhYDzL-QFqtX9FtlcMlfajHkejOsqMLk5m4W2-E8gEXias3liwt2GUy46bgfqY8CVJk2BCl7IPCi0l-GEV1lawEnKau4ZA7H6hfuDAiCWgkJfIqt7o9rbMzWUmOC3Fbng2BPvbOYLdGUHdJfwENxBmdjE4UshnFbcFkRwT16yOUxaFw1XBT6mpMw3Py5_xsCPOOJzKfzxu1kC6ivBR2zVl7m-PJf4D1QrtDet3fv8htgQFfT050f-R45j-_Jv3EKMHwL06pXYfm2Yd3HzWH-MR5MFJLWvR6fsWAOOpgGLXWB2Gs-jA3O_LY9eH7xZ4QyiZm12okGnXJQBEADZ8dDQxewQ9tryDpkClT1IujIse5kfulXkWD4UaHFe53m8ZbTh7t64lBFmd6uV1pDmq5ogv7yJy22ZVJQbf_0_3q9JQorDXKIKNEFiIsL5nFt53ou2T6yJOx_sK2cr2VuJCX67SJcGJXloeBx9vtGvjlEYKBhtsnLs21blc0HUGqi5jmkua1YDw2PD6Sj_9MHZO7MX9xtp8wknadcUJjtHrNf-UR6ecDZn3uncU_DRH5fCYxLuPbxwTSqF4
        - kind: next
          row_index: 13
          token: BiSJrjkeTGClE6oc1XYednVoiVhTR83PsRtQI3AlxX4fQCg4MfcmPaGwH_7IbElEZaZr_GvZay4xJJlHKPfAShYVjJtHSyOTLaLKdyKSVPUziarBNur3-WRa8LueGE7bL1b6NyoZXp8uuyt6uyD7xXZVJQmCYJuhNguVXNhP-3DCamrTOuvNljtidufPa3LN7_HUxKsleJGJqhnuud6vVHkls13QhcekcbDpi7AXa5kKmSDC9m6xSoXeqUV0-1vLmjlOPIcFlQst-ztpi3kK6a4oUGtb4CDloySlf-7Oo1tz9mJjmtAam1asbZq4uwLhbVd5vkPkw7xQ1TrJR1kkB-rtm58gv94Jl3kmx96FDvHWvg0
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: BiSJUpu7ogt9BU8dV2EJY9rZILDnvapAhtfycviZMkzOF72KX0EKU2hl238NbpvkL0yqhFL8PyIirOcJQ1ANGElRORgtM2tvAasdWygrfLb9fLZYO4GgWK2_FPyjAl33v3qY47oW-O5C6yz3C7xNp7MnMunT5JmQJYMRzRGeaIXlTSR3kCfnAKlZg6vJtcMQSM-brRLVh9arWNyjlqcRQcfemxUq49_qf4bKo5BAYo07oFnzJBL6jPzlXaiQOhoQRaCY0e05VkOmW-Zwy9Csx6_0J6eXKTlP4j3UoL0nzD-BIja6H9BaSeTNEz9igCwGJtjGPVK1zo0_zEny-UwboQQiQ3R99cHsSH1_-DDxoMAV2Q
        - kind: bookmark
          row_index: 6
          token: BiSJIM3ba-M4wryD8Lp6_1B8MADRtYdjvxZPNgq7CQQL88Wz-zXgZPz3mKqw2e8uRu3FxDs1S1kEhPskDBt_XXuFgDfAMDW0qzlFUEe_f390GyQ2yxv5u2BRnpdubDvkce8mgFtWP64HgvmBw9uFT7zqwNclCcTUl2BbUiDtPUmmNGYW93gi0MohrD0jwKbKO-nJM_EJXsuddCSYOOheJf4SoWvaKh8ah4Km-0Vxt5IXZFxB3-39sOxLvO1aPxxjwyHDaTgcmlnQmbxOM581LPUOzyjiUWZ5z3o9SoNm4GBmZLLvPMRxt2_ledRwrZsfB_QZ3T6rI88J1UqZSt7457dAXC4aU-FkFT63ygf1zKMp5loIDfE6aC5LhwIC01jCvZovmgt8pBJ9e4dJhhb2PMNkW_l6CWP7I64XhKIlFCW14QPkB1EdQ0mgW6hyu3TfYuCLfsnrNwfWsLIrtz87qP1xtG_wEz7dVXzj6oW7681wuGH0wJf_iweKECq3gDnn8L8Yh_TMqn7SY-4PtYQnl6ODEYDdU1IUunaHFPYzy00LB0OwCcc5IgvTSF-Evs295G4SmBx0-2r75G8
        - kind: next
          row_index: 13
          token: BiSJiWqazbvckv-Qi2K0iB5gp-kcvGQA5-LUrbX32uUxcefNscfrMilHfMk2VnyWBop6JGFDfYgLcYHl6qDECEYOpTO40cdFW2O_iHz1uf8-7Ey9N36gLdFctd9lAh5m18poEW_scWZ_cUWfz3UQpFbWGocKKQE8M4F4Rv-1r4d9CLNTsLF83yWnZssbGvO9M4YVtv9o_uFQViBeBVAyD3oBXWiZoQZrAyCMd-uTATE5jEWQevIhSjyJiBhl-FtKfAAYos4ppC455FxbxotY2INF-mnE6H-ZET40BSLl4vnThlX4XoiYZk9HD0ehuyhYe25fHonxBfB5RzuHEviNB9Ub4WzrLRaexJeTyihSqX4Q0-4
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: BiSJbfFhYsGbG2xfOY74IjLQb6nlLRynFJFh1wBQ2-ND7MHXdS1n3usiEisswlh6p_qg05c3dnfhMsSVpoac3Vz8tn63rhVnYaG4nlyjzqiYOLYbQ8cS0RqHSIHz0xAgYE2uKw7bTbjg16dPDBWNlUR0WJNVXLoB
        - kind: bookmark
          row_index: 68
          token: BiSJcvlhLYmaagmKRRF_FIEggu0pmqGeV6VmX2JGR6NPW9YTz6q4ql07IZEkidd2ueLTF-0oCBDUmyH9U6mGXIrAlf9ejcCb7Ueew9kpLFw9yOPBsRmYay9Sg98yvlaPIThEnbtqEIvga_-AwTrqhUftBNtA8Cxl2ZrqpH4H4DmQKByh3IUb8Zfr1Hr5jzWlRnK03Mi1zqM-kbIoqCFUU5pYkqsybV6pV0SNO5f6f9bKDrbojoAOMFzwfQyib0IvL89IBlXkS3wXbDY4uBQ
        - kind: next
          row_index: 143
          token: BiSJYdFYfzZOkSLdFpD5B9c9xuySWIxrxuTmQ5Pa7vYIhNy7YBRQD2rCez6BcpDcIOU0YIhQk9twTpkt3BSaL0cQCG7WUXaMrVAJyUQIAGwYONHMs7AOBf0dJQLgltSKqYzJsMvVuOruav8JQ4Q6nMVG3PuOpD2J99Mkgw2_4wmgt3CdsWODZ5B7udQY9bQ
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3WJp5Ym-44zlSeu_pfk3NmNjH1JU674aWa1npbqL9ua0RawX5HoR4gBOmYR4fWTYVhasjipJlxwrF5zxw82xtHsR_Qx1qd82sY8tEipdyCp76J2hhbFGBnpsj8EkA2zeAIMsrNRh5xB3RIIVo3wfhhuar09wDAv7zhn3dCqPOmmeO7Oa1LA4An0HpgS8TcbUZdCYy5Vr8kNywu72ZKPgjZPxLHZFROySx72dImT51B49EUUWeoT0PJ4uBR8BviMAkQ9zPrcC-vAbR70-QZ7Whg1g46XCYdqNCw9LHjjJ98wsnWPEx--jIkpwyNDiZRmxHgYNc8U6iXosh06BUIbT5I9wKtnjRsTupmybxSG6NYyHyhOyJjtn4RSjfQkEi3k_VkP8Ma8ttN_B0j4ZXwFU3Kabce5pPwyoMVQsR_EoyAiCeBppC94u3LR9R8T6zhlNYgHU_KiIcK1UHB2PxdDXwYgFLqOSegMm9wCCsYHQPTK3rz0D0geyyY7iT7VZSLwHE12-MxzLfczWdgKzNLD9T3q-_crjHfsR4ANq1VaZe4L_oM9-a28w2CmpiejS9aeTUHvMIBRTQwRl2y-N8mndXDZlcTUMT_eXsgsQpihVfPOVrZnmwGbYmddYTisDPKlg8Q0CINNL6V4mkluvjzyAoWi3xzZCgxa70ybn9BCCEnO2BNC0z9S3kAuV46teCsArygMRsKj86cu-wVc0G2Z_gT-XTAWHSH30Cv0ybSPL5QC4IMyArwF4w2GykdTrnFnAb78uE3V0K3oI4Dxr-p1nbo_l4XxIX5dWQ0yf0QWJJpujujGNHnlfBXgAqN3XA85WXomH1V695ZJ8cGjI1n4iYzpd_9mjq8Y5rGmDlesbT671q1kgNAXxJ2vgl1R2DC3QeZPIyYwFl2NlYFaEzLoU5kQUjT04OYzrsr4SSsV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: BiSJZqIL0E24S6BEi8skjGxHrteSLtVTNYKm7FhAKBzlgUp0JwD73BkB9rRkWZ_WlYfh8JZV9cghMFXdEYE5Rror6cAEQnya9NP4voD-Xs-7wn6uKN7Q9uGHAtx8D31f-iy0MmHcEldKKQKlN7pMyP9WypM1cqrZBgUslNqHyp7nVjhusFrSAh4h0NbbvOfipGU1lasKkJ00hnUBn_AnANa60Mzca2jBkrv0v_TN_qGKoNZ_ZEFACaxFyHYy41bdbQOTPSMRzFJOCA
        - kind: bookmark
          row_index: 195
          token: BiSJ54KYVa2IjQEwjrlHvvmdO3nQPpx0oc8PAhUKRrt5ajFUVs3HtoHDbC0LI-dUVgAxlMHxy4YatOlZ5eDMc7BT5Qjahi061FJxGWtHpIgsmiLCkBdOoy-_KZtjyyf7TzERLOZGnge7Uud7f7d4hlIZu3s2pVoNC8Mon_L5w5o7zRuG4iRr7aefpJSR2Fh-cIz_zJZoTnxbEA-VGFta067d_GddWZlUZ_kNYWJhzbiCmV4l30wIlI97Q_dMBw_hrgKJVOOJS_AzmN26DaNZBSM9fl3U1_3KDsgBRLUc4Jv_2qNB7tOTUKtHv0odtKwAVldv-1soUj2wUV5MvHKMNNq2pb3kfraxxVodYF-WvOBiq3SaUw6uqVeNlbarIyw6csw4Up3LoMGaAzEcx3UBKX3uC4ZWSkrkojwyFYZfADE7HLO5KGD9NtXckMptoNN3PXargQuqs7JhACDtm9bFRCTkpuDhbN1FEx3wVJO8qK0D2wmWDENpCeV7zxJyekrhTMxE26fTOIFMWIk3sNg2XiroUGljglciU-VCBvm_1YWLXBXl5gLbuPteT0-J4bSH
        - kind: next
          row_index: 407
          token: BiSJGuwfMWFPc1xzbh21ds8HAV1KVl2vebw5Vj0tFVF6lkkRl8WOe8i0_qmqC0p5Wf6uQQwMkH1fNYV_U1zUNU1mig_fngGb4itMo_bUBCrbDP0w2eCH8nbnnVmu691Z8E5mnMNXQe0_0cg5JGFFSujjotZ2-bPg5tj85-DUK3oZF7dAcpySIhI9yjEwcM4h7E9PrSiDA2vOG_H_iKqMwY42XwiNpbD-rEUs-yW9TIWN6figYzVKdyxBdtfI1E2wZPTWEgpTttORfDeXbLYIrEfrHgdJSrG5kayCf-5BmlO9IMH4MKzfwQqcb-BqUiDixfWOHWoy0YIDJzwSbTc8CcD9nz1f0uqLjeSMOmI7NVEDqFuHxSZVBA
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: BiSJa3ALyMMA73_OYdgupEaNCNUSO1EXBRj1E6EUM_Ri9TjSVDlz2vcN3YP7TWeD3gf8m5CdIti20MwXTXYZet55rJet_XzpbZO3fBVB6QYOEOAaLVPbnnSsbWSgJXyQ5gSp4-ScJ-ZKStxoXfmcyrfHlf1y6JGtiXjlkvgjf39SAdm23zqW4t27hDH7hN4FTaeggbEOs9vovAZHXaMADEA_QLE8R0Z88CrCbG0-TdT79q4fJeHoy4kFbYxcBE6XY5tsU9P0eOnoi6fufyjbSG7ucE9w7Fns
        - kind: bookmark
          row_index: 195
          token: BiSJmm2x781L9GYe_YZ7zqJb_XQY3vWowuMuIQxHI4jkrs6y2kMfJFp3ZBZcYmJwypsYvXJXYH_z5uGGlz_K0W45XV6K8_erbJpEEhrkL_HJxpwI89fbwrf1IJHSrsXeqdOMTb4VgqTSzIWYuQn1C-qkkFKrSqQz1jTGCvDWiLnBDJ_RXoJqpTatqFwGZ8DTryqBUy42kFn2T1DvO_9XzOQ5CzJOtBDOQEN_gXyFx5zKPCYov3CFoiU6nCRnEc27DDcAc42zc7ItxLmlPdovMmoUP-6zWI0qEJmyFJBSAYbJpKQd9BZ0D2I3s17tf4OLT8joEdNemdJnU27k6eQJ_GVNgKQyZtTEWrd6-nPX_zDQzYf9EZ4YJfqb87YX9jozB4S0JsbV433tn4If_hbyekoXaq7RgYh28GJhYKwC_bBW7tlLFZd4I8tMG8YpUIV_5avldvi74BbJv_q25up9l1lQ4b9j6ucnYZjTam-YU-RLzGGAKFr35NK2UXrjT-nd7OXK-_su
        - kind: next
          row_index: 407
          token: BiSJ3EJSUfV8ikpM4XJXddV5t50TMrXudOB8F31_YSTw1S5Hjz2RS4SsswSXQHVP0KcILTY8gUZu87qHBQdJhinyzAsR19ZdA_inszKHLGh8CFeO9Fe2wv89hQIj6jvzA2-CvHW12SorPSVEafGMy8BnPp--anKdBzoGG3TY9GSwX5paZ4mmZnKvNVdnxUq67U_5kdYyWkP6Vopip7fY-H9QVOBEkXZnitYHRu3QSYZLgajvrgnhFaPqei517A7RyAucHSo33fW28IU2fKfGa0RkGRRHiTUtny-vHjLA0dvHhIjJS4yVMtepgvbAxP0vUGwpSvkp1A08pnQpbQJwdtJTX2-2DA
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: BiSJlGaXQKmCHHAgVj8t3LCz_kLpjSe6jJSog18bzY99Rm4T4C-TAuc0YI1fi972gOtEoHfVxwj4UMr5LHW2YGeGmKN409qvoMUkr18KS4j4eqOPoCvriEE5CH3qBVzp0_CgvBIZfiV9xQJ0o9w8j6T9dH4q8bqD02ZaCnnY5sbMlNwyAebStpf6YDOQf_stJ0Cm4hW6-4f2fCApVqcN1JZe22DpegEovx7tjxDLVlrrLcEVWADEkCA
        - kind: bookmark
          row_index: 195
          token: BiSJJ1Kw0eQzhO2CrfxIcpA6SrWbLWRd6FSgfhaJ7lSCQ_rwyrf0SVI5D-7nwyfq54cHLB7U-VyIw2Pf6yIUgmBuiQPOFYxP8J0zV7YBCVOyqV2UGttpxLGxWQ-C2-simpqNDdt8nOlQmYi96sbXRVAMkkdLNRJW4XDYa42ew73p08pqCRRib9bBPiH7zAjhCWWxiZ_R4TRZ5a2TL0R2PeJhhfR-fBkPidUWJPferu6FirVATVYUvnOKB4-NmY7mOuyIChUaVowkpBX5EMERgvgW8cPtJNLt9XsJMTAAG8RCIlE-8DT4BSx5-YeZy4eblFDSsDpPmx57dmbgUUfHsiYWvkuxSYH19VYQOLVN8xz6KjWOu0UmjqcddsXXkvVKc8-WVpyQEiO1xn1m5x82_bt-gpOOis-YxtC8CWUgSRNkomyusjl_BAXTCQ-NnY9rLQ3H5g7NlP1nvdziyupITnIhUE_HjslnLQgtKyRVGBJsHftb-omdGptdBKrHFSYkIfcvhA
        - kind: next
          row_index: 407
          token: BiSJHfwWW9Zqdv6KLZyFSmeF3QB_LoVgHxN-AoCr1mxq2mW4jkLk5HIBFuM_fzJaP-pds_bE909cq3t6hsfFFN-uiXca9OJ0qwP2y0DalTjBzFkWSO-cTXE5epOQDImKTFdQwvx1tR4eWDBKzjtXIRi2NSslT0n-LSaT6o2meaDmzOFUK3k6MRFhLpa32pNCBtCNpjqw1-cSuPi9r_EsO3YMbzVcmjvnccQHedC48rwtv0amg9pUUXoWIhn6PVpBrkAwM3vLuzAIgzjXhuZOMgqqAXh8UP5B6rrlBEyzSIM5zotWcajexEaUAQku9sDMkOi6bg7dEOSCYBVHYz7FTKD5
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: BiSJulStFVoITwkzlmuCUqIjg8MUN8tXuuW9esBRI4W5fR0511s5KnpKTxXPIWEFZ-XYkGVlj2RHpzLW9VCCLL7yP2HiYjKNf7cve_3OLQ6pWTxsV68-sgckE08gzNvOZcvu4N2b7ONGf12qKsLHIAZozQ0ClGKNW_cDeCtk3f2ecUdqrj8
        - kind: bookmark
          row_index: 49
          token: BiSJfc-ysShffUitfsulNhDwhUZG5FMEyuwBjJhJT3lK8qBZaXQECySFKiKoma2dN02yue-3gixMG5iQTHuZ5xuVI2ltzHkKj6XDTr3C1TxACIm9bnkdVf3YKGuXZ70eQXqBV76EUpDF9PY0T0ioKCCNOWzuNbsN2y9fLrzifmWJu_hlwgMzM8ahAL2B_GkS2XHxbTo43Y1UmG5Dh5Cl6gMKLgvEen52ZhnH8CdbXahBzZP3qi_Tgo0l5K-w-Tp8s8iIICha-dY8pXaYAWnXTPcZsrVsGPUPp8lAf9suREzt
        - kind: next
          row_index: 103
          token: BiSJZ64G-8-ilMauWJg_sYKeDEEBr_Iumc0R0FIyTqqrgDqrL5r7DHfqHxYCQXyn19eA7DzpeCUC-ExZk-YynfJkXRXu4LVz_VkkJKpwb4LBNWkMFVBrqr8FZ95rCmoYo0RncEYLuVFFzFHKJScTJ-Jai_KYyXpxVbHmqJ8k-ZVCxm7yt2FOb2haJChbWsrumGsJ8g
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIhB3NhKSFt8TDgmtRwEwU9lNkg0WYvN71AXTOWTHWd0BPoyVhLql9ELVoQ5_fv6SmR8AReCOripJ2sLi3t6E9Y2HF8E7IvLQE3Yj3UB7ad_Zr-QCtVJmWMPq3eteB5ptVH9FJ7Ylmhg-t5O33lbILdDSxTjENSytkiMOig-ME77RXfGgLnNEDBU4jQ8IZSXSi-Bj8LlXPkG0Q44zjC3A_D6udkAYNMf5ha8ct5r3dyFhhqY9cUEvKTeEsOPGzi7oM9Ly2s3VA6KuePd9nx-Of1CGsYa6emv15bi7Th5Edigz13WeN4lW3F1JFZiA9Ne1P7XCsAmejcTYMw2k6Cd1JUqBLznZNHvdQZ6hZZ0xRdAJqzKNEj8JMtXhgwXhZMSuACFtOuB-vq1i5XPjcPY_oI_MEYS5Eq_TxhGt9amJAkXMgfN944ssIAiY3oTiH0m9FHgiokq5XE8vouGQp0f3xzJ3NyKG8F0EY1QTwdPER3hhpvxhI9HwBLvOhyK75QQ9bm9vQ39yq8K_g4mmAhBLGo2B1CqJUyMGHCbLn1OoEq3a8yrgGQLJfr3S2EnNG7HtILzcjZoiWIVl23Vd2rTGcYdI3VOvexE0_v6IifrkIJmD9CIsYXNVdeqnb3NzZ3iQoknfFGCiezMEz6oGsZUjXOKrNyMgphVcTnwz2vP5fbFDSop2Dj6BWxZ5SNUCPy_glWqVFvU
      tokens:
        - kind: next
          row_index: 4
          token: BiSJi3aJesKN4bCdJ-PYRyN_5WDSlDEibBgluZoMaf9XFUQOc3WquIIttVYhz2fEKQD8Zu1iSkRoiCdM42PxmY05lc7kLAfNjLPDd_5jOGWXuP6dfY9RMBWpS1_faaYZVQArWOStrh2AchTXjY1WNNBuMsTHW_zw_yxIkgVi27-qF9w6Ngws97PNY9LTkhbzhxcC55dsMdFLqThIeVCplwslWY5417lP34CaDZvYUrkV0FigrI4v38jXjRRkHK8oLVQqr1rISm58on6c3XhRreVC3PNXiquSC4P4SXwRqf4f6qd3rPt-OULIKtEgzTKwbfem_YXSeMhS8lnwTp7hikbnkc9jy7_f0R762FhIzUPoGr3QDBBWcu4
        - kind: bookmark
          row_index: 143
          token: BiSJWBYkm9zV597Zx920dbUfXsgVbfG86m7PXRmeAsO0Y3ri0XjqGIsUFbkefYAjcWKBTkYgNWU6u9CWPMzbZ0AlJkG5S9D_EWGObbeObn6phJ72rLDevib6I1b2e0-FwYKm5W2m1ayQP539lGYHMudYAfs743u1Vhx-N5C6cI8WVJHRjFzXpw3joMp8vEnBUhGPYSuhewFVrXE_yDPq64O2Dwq2qnxthWWvTqeV5SthQhfLm14pZ-41FbHNpTmrD2uKL0HdXOQg2jT-zPXqq4S9IV97idGUxr0Rlj-Rq6My151UojUI5JNuAU58V9tvPAWJA465c4sWKFbj4YEST2H81p9wbCCPFUV0-8zmgK7-0toRN6RUf4P0Nu-HlqEXSwsYtpN69QX6a8SJ35BRw-DzBmFrFnlulaPBv4XYnrMEeEFimGfEodclcJDqh6MmOTCihbzB0pmo8SrAkvMsruGIs-deiQwEHVR3cdlTwySe59Sj7XK-s3MiMm1WbgXDM_L8KFzYdyTgijZ3vT9JIsxcHmxz_iPvxTGN92TH6jAaPoVB3cZPgJ4GT1dxNiuM7_9qcf8P7C2acLQnlXEK6yUEvpg4KmubTSgML2-s_WncYSrPhEywoAG46uMpXqpnINFDcuAJm2Vs_dSHod1zcL44wdh6FGHhFKD1SOyDruFZJhzHbMX_pBCrV8mtOHR2mTQxgl_V0qcWODIZth6bR9LgnHeAgDKWcg4S2b3SrHQ4VaEDjt28AWqgL7Ix46fN7iErTE7xMNq3nEblbisVeOlW5ween-_YgMMU29VZPQwosMrEOIwKS1sWZSTpuQ8o_UHsVoWGAl24SxlZXgmvMQKxSe_U7ALhRVqTZBaWA4p26Nld3zscWtKtivuG-Wcns2Z7MXfPuj3zPV7rnq0goHE40VLIZvt2VBEk6c47WUwMVKfOUSoKGbXtRwYqeU9fHGVvdqC2Fsh9v6vCOnpwVWkKZsc1FtRDfBZQIGc6fMxG6ypVuwF1TF49awNu3et1DG2WwOLnLGa6VGnbAnVUh7_M2SA-PsJROvlPf0WPFLDeOLW-NlzIcKQAXa7h8uHI_9_UlKAKHH5lzcDgHQebg91tY_qV8W4eggnlQ75aO6ohws4FIi0sVQM8lwJQdGz-gVvKLVZqwAOtEAYKJG0FT9nchwZc2Dd1hekmyjr7oMZlaai3dQZTeqqI9VQUFcsHFzpBhm4Ha-SMf9SXRK2PoRacoVYhGeu6cQtAcn4QinfBAX0EGQtFi20w62vgi6wa1vX_dA-N0BQkiLPScvx7Z5rnA4RFWy0tyQ09p0lJUIvZnQWzqWOhMpYl15gcS65eNuHNb-s_QQ
        - kind: next
          row_index: 298
          token: BiSJPMWmWjaylSizRzFnw9nlzju7Bf9Ti-sJVGxKrRFBB9KHXXlIv5WFmXnYle0n1wH52J-wcaDgBKb376roBpszOI1Rz2LTMnsBc9Ki-Sce4D-W7qlhQvD6ZC93-NEB7RMInKaW_vRtIRGN7NGo6O2oQMEaRN2NdbyuqoZ1BL4gU_5em8wlVj1PV0fj9HWbnIR1fxJkHW0n9EHI-r-DixRxCiDFKQt_u2suhDvLhmgWW7URqK-adO5T0nGDHQ1GTHrXQ-WAl0rkbNW_UqWupqu_H_RRMfc-bK8NV6NMa032q3UAvg5hiOgYdR33eOd1CNnz-saUe2jwpjcQQ5A07hpoQBlMdUsWUaR5vyUDudGFCurFTvfgveHnxhOyGp8_p2_ts1aGr9ugtcAPNykjMurFLLZ2SHoLKqr3Hc906xHiI4epcKTZYqHHSE2KRzetuowmdOPHT4MJHiR4vj0KkxafwrH_7ITD9F3U67UNThzDensLt2VlrU2TUbkJ5nNuX5fWx5I6SPGg-fr88HsBT7MgLO8ydUeqmALhTs8GF3es8A_YzoHZxZQBiY-PClX4DANk5CH4ccs8Cd-mbNsJK8yY5Myt2YQ2bpGXY40W3vSE4-swsiV9GruPrn43DS05O81wwdjSvKAGGld1vzIShkxSzCTvL6R-HRJuB4LwFGWRVPZcPUEEMl13c4EFn3f47jnLcOjs9koczQx4EMMmJy1ouIuca_z6KqqUFldPXYUCC3pFwylcOA6g034-VJIPwIuZXrTtPwrFI0bE1dstuFOM5yofDJIEHld4Ra9W6-VjbRopEleYSOyF--e6x7Z73yzRJg-0K0wF7KOky0H2f4POt3g1hwj_R97am6wCYVK6UeciqeVlgqZvV_kuxy8up4Jm6L5Ms8BJZjuXoHpel3AZ8S-wHEtdqfp5WIQRNGxVRccDe1TQ6-_M_5UoQ-NOdqa8TzMK8kLT0iaWYXrm2jX1BfKrNsIqgOuCifApp61FSJZZ7NNW2Hx0216KX5vfIZQDmxV8jQfYuOnH5pBo8U0kXWczmM8htlbBRjHqM-cOghLPdYGjpiC8GZBPj9A5SZqt3ZrUUwIFRXJZH7uLI0Pl_56MdEqgFMItEbei0MS4GMuA_nCiXKfNW5n8NSlP--TfGg19HvAOZXnZChqwRjTkicdT-tNAuzqvSUumSZNCY2omf2rKfsiq-P_zc_hq2631ySkE9w-ifZIACQFbUtC7WDsUfCI8prM5caknEM-bfBAc4ASTCmhDt2qeHb5W58Rwut6OVV0u9a8yDiNjW7exxlt7MG4d_J4xlt0cLUyIjM6DkSkGheJ2qFuunXhbCyK1-BltR1y5aS6sCRXRJEXIA_JScWk__LiQy5ALR3o4oB2D6AtTFZ9GbTt7NZ2ifx3Z0cPZx0PDvwhAWs_iEZFNFnTRyxRZqN-Booqj-3GiRgTFz42uuKgrn3brZ_yBrLfTTjNBR6MqtFc84neEQeaHy6go9H9enLMdEolIOIgsdd1Xeg0nn7ZW8YpxlFVwg-ciE3j9WCAStPfpNlQuMHgbZQmAzi81BzL4Ufnl48I6GPDUTE1peYKL0HmED2CKAkaw8zBQGx7qrs6N89RfxJZxW7cpQut742GyAp4ojmVzg4DkMzcu_Mdiyal_MNsVH9XdTvZRRYVdgvL1Ws2PScvFfyKANECJZ07MUmiGNJeDv7V1EQtkM4C7qJFjLzK919V7f6YjfuuHZmxptIW5NBwza2774t_Wh7jt8TtJ14D-YmDXVyyjQhgORFoQ1Wb2Bxv185yUNqSL
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: BiSJPc990KyehJGpDYTiAFWr6QPNgToSx-UXjjSTkg5LtB2RG66dMd9aC90WK4Il6OkuNPAFR-C9CdL5roJbEId87lxZJYawQsdd1-h3HFeP9S2dmFAHt0fVV61dhyUN92eLL6I3cBRfCIIeHyD6dsIbYk-Zd3n1aGbaraSyKAyUTUtioOAIelE_f1Gj-D0sVAr7U5VilLQK7tHiLKLaRgJjjJP31RlPh5z6UiOzlKu9sWLdHssxzzpW3Aa0OyY5mFc_5vgAlNL-Mm02BLIV0MGSb_KPUwbSPh0zOMQb9jjcry2ahuXBSzxaiEKP5JNIcD2U4mBK_g
        - kind: bookmark
          row_index: 143
          token: BiSJXAG7PE_-e6ZvMTaX__O5-YvkNMee1K0nIMX_Cqj7DDtA00GcvTodl_qKCk6Wa21AJX1TlcU7jR2k6YnUSw2faTetJcgTQJ_zXqUhZboSIW7CRSqRcAaag2Ja8Qbl3uztER7No3d0d9cZo1mewGz01ft8V7lXaKzqjgBTw9nOM9RrSoC7Yo6Vi9t9Wgn6L9zdR24I178QFCoDji74sh_N9XR6_kvBETivNuFdccdrsUHNmvrwGtdDvN66QGP7pFYrz7d5_ffF0VBEGjroo1KjhtFexsfMrmrIx0fHLyNX0fBhzRkh2eBhCe27v984EUyO3bODK3XvGK7akGP_tWKPrjRXWb2b5xt0qSsekgviySQDir4ZS5uYtg8VPcZjYzm0nuxrcEiLZzjbI8jX6bYmOcOfkYFZhd6_GyWRdZ7FvgRs0hVIoGcduWmd3tnzAiQz-jwman6gRinulOAt7Q8S5LOefU7iQg7AZoBtGb7VxrZiwtACYUxciUVB_qFhxFxZxqTZJRuXZrdeYRXK099DiJZrP9_4SVN5wAuqHNWn3ue7_ToHaw
        - kind: next
          row_index: 298
          token: BiSJv58eZ_nE91DQdu4SSnTjTd8JrcwquvQec3Hsi3tEaYUkvhn-urfAQ4bflmGfwNhE1CUHLzFJMb0K4zZMQoTL5Ho-YGcTzAMDWcfXu5RqChkFMi91ZfHyUY3JqB3ibI6aB0WBw-P6yIm9OwQhNvQ68LHGfP1S665QYZxKEEelS_q3WcC7OlnNihsUFr-w21WoKip9bwCNU7xRmK3aHrqBPhyByynflFLensq_IUcWfikYftNif_BnpGcsVjjZq9wKVmX832TDpFjXbU6jg9YWG9n0IZT1LGhf4XZp90H2NuWdDyWk-IIcI7cmyk9WKI0GsbdxIDZ3RtZnu5bFIoKgEVjmFZkKnr20a2CrC5hd8JU8FLyqmO_91lYoVKY
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: BiSJUbbN5sBPy7DEWmB-bi39s1jDT-TwrJNWwH6dMy-Hmol8p6LSR-1ZR-Eq2_nC-gyuUC0ywTlMc1VcQYTegPmHeQSBTWf_NX54k9CarWGyjURRoE8NpaH44f8ZhaMkQGhbGhDMunTX0htYGE5UsyIInRHOHGybSD4bcbA-0z2OC8gDYFa6Ixp3cMhPJ5PuKs-jEIThDj0507Z_zOMeYLWodh0eDXR2jN1G8-NOZAZxiJ565uXrRTLs-hN0BVax1JpsWk8H6wQO2oAP_W4n
        - kind: bookmark
          row_index: 143
          token: BiSJUTfzNMOwJ7_rrK886GdaHMXvEPcoWYrCx8PaPHfz_Xe9O1NfxrzN1jrePzc_gN8sEnHwakmYRB9k6asOH2Adt-vxyADrKOD5s1k-KvPOPN3FFu5ij4kP8QIf7-gAaDYP4eyzXx4uNiq6pTT0cwYHLpZ3ZYxib6vGH5zNuJV_Wt-W7WVQnk6vKRp58SaO84Av7kp3EGFK8y4rLaLyzwTQTkm_U5gtz27hEr8bDDCjsDM34lOJLwxjEeug7suWOUNLnolSWwcGxqmh1wKI-_GE5U00396pmgLBkO11FEwS8bOkKDBODWUuGwPF4e6BOjXjAOorPi90uZPGMRAveVSNVE_Rn2OvQvr2BsV75-db7VYlNyRBOpXxr8xs0UOdVNf7GWw9gNGhYpf5uZwamiuCL4dEiZxeFeaMA6wqEplZE9tbPDTnXhJGeWsctZUfj44t5WjRcvQTL68mFTle8L0cS8Didh6x6iDE16mDL_3kWm6fExyG2TMVK5xFB6eJa2CARxWKSndtr_t2UaJ6lkXhN0etoUSiuW52S8Vcc0msZH5Ow46N2nPjtaYUzcP7PqpGP84cnYANl1AY0LqkNpE5JJQ
        - kind: next
          row_index: 298
          token: BiSJxvDActFWSSgThjHdUrZj3lqiWatqXcc5RvDL5u4b_D31gqu3Ev1uJiyUfRL85IOODJ7j-gVJPzu8UMtj6kR3ry-s0In0-6teGNqM7Y1QDyWTTuatK-o3dQNWUA4a4CvnmP_b66KUtsk3XuxSI7QWjZJZBj8uxH9rlZJ0MlF9w9faY1YTbFvGfEt-QuFxWstx116oQ8yaMRf3P6jjYkx5otS-6ivrP8tKe5E2CVMaJCvSxQuoIeGEiRMH1buEO3OJdR7-L2ov6JOZhBd0P092KjRdQJnVUgYqQA70PUZYDXimz791eEz8kEI5ELbZT_ZCgnrJ5oQttnRMpvRPGlBHbtAFhEUobsAU7NnZc_VEOl_Gry6bHg7pXURu
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: BiSJioy-UbBh0pbf0PpiQOi5VHCGNfuAaghKqJbVA5MIcE9-D6VokI5uMJJ_lzIZ4oEuRmBwryRul4a_2q7HnS-A282rvZRSTKzwYVCVM3MC3jqg-loeFqgnP4hib4RKJ1H92nFB28asKh2lvtxnXSxifHom-K22BGyKfxESpY5IxtwJ1SnN740gktLyMZ9XDxNTr7oJywq_vHbXSoKRxLlLUwSwwejgJtZm5zQChZMDwnk7DcsAlsFclcZ_Z7fyVEucCIX28kQIjW_vDU76boLx-5FRt3sNOMAy3_nhlZnWKus4T3jHVJ-GTBwEwAuiMW3UyGG_g4JMI-3XH0yQsq3mAb8gZSAipQaOJw_3cpAXIaRkrRBnOW6PYugn-D3kJAjNyQBNxIHFV5jckVM0sgleif2tGjDUF8cqP4rrpfjMlO6wH1DRYxBibHjeOOmYyUIg1drMhHsZJuw8wvfvCf2gSwqXLTyJ4X7J2oSdnAKqTRDqFve5wsNjTMr_tOBH6NAXLWTPIjKmp3OCd44pG4A6mcZ4PamuIFubcQLhjOsowdkUEW5KCmtUJvOTPs6WUavnQQZSYmKpgvCIRNbEa-zXvOyn1ZzAyFNBj4ytX-R3K7u0TgcHGU6Uh11bkeo3moL1mvaljzAtt_Pd7CK2s8hBtn7sQ90AELZzTII_rngr9--ef9lbP7O9bRdU7B8J-Frd9BPNdkn4tGkkL7fvgwu-Pycp8dC2YmECgTEsPf54BL3YFb2Tbyd_qjFwBxL4NInoI8WDJuOAQU1G3CR2RvYUMdlb73UqjVUhgKaGd0xzH4sI0E0IOshUNWioeiZ32uruRa0j15zEslgTDhTlnNKUPL7fE6OXi9A7ELrM8gn5qZL1zB83ImWz9HU1Aqmp2GKox4tdiwJ0G47MsPrI31EhRkV6GIzqgLn8vvsD_UsW8qDLcREbDeyfNza2DCcRdfYmJytq4tQYVB4cxkHRKESrEpdCPbuQklG6s0mwEjZeW565kqk7nAI67YId3u9HW6g-33JRmfvTGWx84L39Vxzk
        - kind: bookmark
          row_index: 2
          token: BiSJKM_xQDxMzg28Jp1HfjoCX7ZgjiDfZWIs6jQS7dJdwDODJobX5-2BxhCO62ed0e8Cz5RLGxS_FxhYK_PgRjCCQT53K0wLf6dWrzhMRm5yIXrNWopZhsfyMMQf-04WbELy-3oLrTEDcx6jLNosq5oveU-eY53-RHrn_fSe9vpguKepcskEP2q0aCjgBoEM3lXSkN-buY0TH4hxjSuWPc9wsxmZNT0U0jfuqts1mx39iA_JqyFsZ2qDy8_G71MEcBpX6KzDfz0R2-_CsQvK1rldF0i-_XpXciv75TkPGyQbRVFIuQ8x1qBd9qJYuXIwdFyp9foWL5r34haTeXKpxHVDQ8hPbi9PazmtrrjIWbTdZ4Y12tu--DP2uGDR2BrHqjYJ5ieAEqazAmVvUm6BCS4oKPtTrh3UC8RX9Vi4gSxZJgB32asCGRz96TRJza4oJvliRo3cEnCJ26wJiKVDGlDSt526MEWP7ktd6KPjqIfHW_O2fIyT-80qDs_fgjJndp9yjLnH595K1SrnUM2lKOb7S9OxbMngwxIgmgnbrMv53I5hWxkO7PLTY4IJGofs2Ok76xilQanYPmZFsKPs17LUcM1wb8gKklzy6kK5FpCLwkLW3f-3isZbWjTeQJ-wBAORCU6Wz7GiwIDaFjuQ0l0QXLjnxcW96vCm_mKS1P_RwZOFrjns3UVKH-iu9Wfg2nWnLnNCrvmwyU2yBsxUeY6XCwYpFYjjqeS5z5bh_JCfGS3HqpwELHHaCei5OHSwjjPg37EUIXYsbhLdF0pNU72P-xxM-EF7YDqmW_u6GR0Ndxn445P8f3E7-5bJ5pRtd8XCWyqJVrgKDHu5dOaEBuhe6xmlshS3DfQ72DFzJ3GeolGRvINy1IkDOCUMnWpyP5cdZMFJozQoQ8DdfKhX4QUnpTooqXvHeexpHMjFn8lh2oPd56q-IYvZu-wV1fW2FB8eqweMDaMmsH30hlq3zjaCx7f_CE2Dxl8ewxqLNgY6Oqlxe4OeDg3oD2SN4N19rejwAjK2xnn_Ffo7BdH42gBRPCKxHx9bQn7qH9IJ4t6C9OdhVst-xR7XV7hhetM56eJktztSXB6R9rX894L7zw0eOml8hnAlqUOrcZrMs71b8JgmtUvcKnDZXbGI7OJSAN9ec-kXeJKYbeZ_Ra8el0JKJ75Tb9GJVN4339aSz_ns2i4A-JLftJR3PzL_IimpnfTdZgFVV93zN5JUW30NJK8IkJ-8w-eUMBXdo89f_N8o1vk3HLiHmiecdJ41kwo41ow-Yu6nCQMNCyeWvpdmF9YoK5vhCO9np6e3XQOw9n1COKItVPWYaNbVtc4jwDMaD9sMhltOvzd5l7cUXre6aBoRKPfmhXGA7eiyz8ETOvkI_JtrxdzYZLsMoGZeKU2ZZYwzFkCrHuhE2DJ2yZMZ2UNTnPrXN0Cf1T2vaauINOjI07KopvAr8ujGdANSuGN31TrLWbdrGkxDZoXl-ZwfLPAQhrIF_gS2sgvTginwYKHqhXfrXylEiwAtFhRQ3r2rnCOXw8CgdnsQtKahX-sQYtsAVDfcgR6A8jyE35h_pn9kpbx-52Eo9djMEIjT6Bf19eY_gW7-CCNVCEB_ZE5VHD7w1Z5LKPSlbHA5llQz4SgCjxcVIaGimNwxnUuxe9rIzi7Uh2te54CoUtfuQoLdAEgyZWt5DyzpORDZTx4kmKufyRlWpTmJ4XY
        - kind: next
          row_index: 5
          token: BiSJC8Bp0wlbKBAsKqbRWR-6e3O6X4TEjU2fLdEDk5i0ohZE1AZjGxEecYVbitx7hduAaIyG8nWcS9VoToI2rlVNBRvI0ikd5DhCrYs4TKaJiSZrSn__h6gjHeikc2sizBGPgq6_W0K6lhGAYDZEgyQBEsG9psqH6XA3Q7o7SC6bZxGJ_IbGexs_QjDGkxifmiU2yxMeks_3e49MxBYj4g-S-Uz8K5gJWBcF404kBElcVP6ODHj96o4IzlLKeVC52_pVfPjzWju7PkRUF3_4u8XqPo0IY4yOH02LuhYWCkF_5jwh3MXZrr3wSmV9K64hxWndKWVrBE_ZkpOEGSJ3Ig4ndgXAnxBzbCgD5BBIFbBZDaK2f1yUxaXkUuHpmR6gWckCLwaUGpNk0w5hsvnmrYgHd5K9yjtcNqOrp8RHNRKCkQ-Vqziw5QZSA8x292k2RMog9tJBuxK-_JZ_Fx9kPQTR2zKBZMPaHuC6XlZw8Vdef0R5U3xPzEhYWc1BE7yHAy6TJNMnYdXa3KlrPd-GrNfTpwrlxX-yIxTM-3Uro2CDC3PVh7IJ6v-w-x3fRQLOSKxn0oIxnr_K10bqLKDio095Xg_1f_A78BvCIB5QmcEvPcQ-u74aLQiR0SIZErFoDRYaz-exDBqLMkuXySrg2kr9AAlnVDhfLGO48s5k5Wa2UcetGeItT7su0wiEdyc6oxvxIrkXWLSVun4tZoexDc8PrZUZAoXan-sVibyKDE6YqT15YKlXak30_VEJwCJlRn2g0pYApujvHYlTC6lWocxgbvMdvDLjMeZDKt648iU3j3rEqaws1w4HIM3Pty3BWC2vXE7qHXxgqGMO_04471RNckESwZlTZVwvyk4-rde6rS8OjRQSbZTu0sH729tVze1acNPcE_ROrfJ62hzVGpp8qvJF9-UqnfW5B65sW2u1l6f0t_dE-nQ3a7a0G2doJKrlx9kQ-oLdds3HY4c54zAjmwo_PKkWQBGo8QtTnjKX8aPOEq492vKAC_HyYYpffar1arEZ9E1X63fcRFoy72Ygq4NiLrvVaKgVn7qLjy5wk65u2n95ClwEHw6EhBBkWLtpNWeZuVmfkdlhQQ_VRmJkUUKU3icDPK_fEwUzP10pJNrlYBquuxSpgg
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qm-4e5bpHFpfxMOvwJxE3IAVYmOsvG
      tokens:
        - kind: next
          row_index: 4
          token: BiSJUeh7RbOM-iGHAPrvuMIS3yPFnLR5n6jJ3jMXT3sfcxXAIFhnhhN9BnO5yWH6BFJCnQotE8A0j3yiAH_ppC7mhJL_645SGVL8QC0RyWhKJXuRr-JPl9xrZaHWeAszL9tkLdIgxN54mb1MdcseEqYQ3C6oWUoW3cvlaivwtJaq9gVKImDeMb-SBwtLseuyqd2Uk5SfzNwu5dfqj0LMs5QGIaBQVTZxtPTqrKb5ApSDpiYuqm25IwaGf7yvwethxRXUQlNi_zifpGXCKWvtBFsDL2ZJuXhTD_Ek2cnEvh8l9t8UXGWYMtgrt351TxzOovSHK8Gh4MVTqm1qkM22LhNDdsLH90JhHezQAJlZf4Cw_l22vmW4Z7pJr0c9fAU8cscHdbBf_YhDfPoSNFSzsEHK2Z8DEOuh0Qwwg1JYE4B5Okbv99Xqgg1w3Fwk7KjfevjJ8yJOItpEA_awn_fXArCUF5oVbutO5PShl46w892CucSGhtYD7vMAbuQUjVt0HhnEy50dyNx1yYFFqaZJapAnv95jE3GENyZlb7Um2_7MF4g-lu9cGCtACwxL-VOz7U2LQWbqGunypYvYavhnayC1Mm8NnNZ-iajhJTt_0BVIDY43gn4wnKf6X9gx2J0BM5iA-YJgcLUTMLzFUJ3WqipoKQaJciCzBUT30RrNZl9YlMA
        - kind: bookmark
          row_index: 6
          token: BiSJgvfArkYiWJwqaaUYZd7VMA64o5MUCzZFMmnNWW7dTZ0-_7_bxzZrvOdqEoZuOxhnh-g3NBPP7wHUVR98Y0UM7DOWONMyf6OXA5LmuFer8nUw0Tf--XsvE-4F8ID_O4pEg9KgrcMxIKlCVEPoWFdXIivZ9JMdtzHJVVhNwCMVFid4NxTjRRWdxNZMNIbTt4VfrqTvg85vd6FxzlC8FaREmmCkiaPDQIj2-XFAtAq3R-EEDhudIMHCMl7_wnFQArOQaC_c2W6Ycq-8KlAR1Hlb2jvBMESs2wAst4AskILF36eY9FMmWC3zUBNa92wHpUVBrqM-5MKSqF_EH1piUwGLXw9n_Gjd9mjF1WbpdUfaR3cz8fFqFtPXA8DYGIsKFM7NksYZKaqh28aGTdaoKjFAxH-I_dBsrwvwhMkpfJ2JmVw-HxrM1b27KvGWEpP5EESTynB2mxc8nOuwh5FbjIBI0C1Zd_3W9AdWjlG81tDW5R0Mc-SoWQvE2dE8FOtfXmyWHOAZa9WeMmAC1W4_IDaxoqVs82IwM8h_7I_lmLxESE3YMizFmU2qaIQmG8tIDsYwJOD6Zgs1wm7n7_V9nhAKl8hAGvnz_VK6IaQ20MpKAis5K1RU5dpVc4NpMhTgFJesyYM3hnpwnGmw26vbB0vAsio0s7G2b3vunsa3tjeIIiGRI9XuA6haBh5JRrV5xBHnZ8Ms1N5phvOccTaJ3PCm9lwFE6YKSaRUIt-IRykqfiUza_pxTDRDqU_Gt-yJRbEvUZ8dQN9w27at9kUmuf6bNXtRXcveNk7YamdbIwxSyRjjZ9yYuwqkKktgw-WHju5QwyiihEeDukzAFXuOSTfBNgIeRz_tKmVn1UEgDeS2rCeBq9j3-6wiePSzF0eUpNMrPlscE3zsNOLqL5hPhrwZqYQXS7ibs39-jRJNzPf8xRM8YPSav2y5SYjsAmljUseLDK4XjU8WL9rK6pQUjo4kbOmS88xPyOJ6gbkKs0EdodQad9o0Xcv-DtQXjFWdeh8G855Xj8qhNtQAEtKle2m96-Tf5v-Osc95XG3UswTi_yi6J0lvz3HNp6napZKSuQnOJyeBeKdH2_4u90m2fzKv0_9-WjCecdzMHaFJ7MU_U99VDTJaOym3PgKaWWuZSgpXNbTUhQZEzruy6Is_bxPJJNKqns_TxIgXkwaabkwuhkpLovZHEH3cuQMrkhwa-MpMnrmTQhkmSodghNbajtpYEc7KvMT0kTh9Hgexem90CtRu5IHvom3qqQI3PRFMFXKzzCHP7CL-wUG4KFFJ4XoUcXVCqIZXfODMvDl1qQBwLdr4syfDfl6i2AM1AX-TMfVNgvd_0auExLejGOULiWisqX1OshYQS6MQXJWZ43jW7iHb6KUHen65pfxgCkqZWIen684KNeuSTxeE_phJe8Y-udd7jD8hXBi1CdGnRAs4S5-AjA3vOIeARR3q2VO7UkvFucTjjr6YWgAHlCYc0OBkWl_g8VosB2b_jmuVRWPl86P236KbfIpDTVi5skF-o4hor0UP_Ed6D6PRGZ7GnozlD_052EBHUE_sbGiJS63JYf4yGq5ZLeExg08WajIVq4789EDHcI_PIC8yRXGpXedjyzCf5jLi_SbgX8oV5tdi_6Qhl2zhTRIWewjrEkjjBNgZvWywS9bTSmTtS6HchqsHQbfLzmDZmAY6-GXoNd-56zX1byGjSNY
        - kind: next
          row_index: 12
          token: BiSJG6q1ZC8hYWzGrY48lMojFuQJ72g5T6yyXRkkYAwlKIp_huzk7u5Y7r0YM-X4nbMlbalFiSCRgLfVl1dK2z2Mbmv3CMy0xFvQ-fV6Y1HkSyQdFcPwIZHYYcaRQvd23CWHA8yEJwrn2NMss2eX6WjDhbGRUmdSu6Qb-LFa_TKOenBnn1iHtPK_Ek_2eCEVlB0OrohDboopfdMFh-kLsLOQkHS7FAMym7f_agAXl62GZEAQq1G0Daktnn-hmGTJxqoiNJl9XzLAVG9SVySd5XXxrygZwttIvnmK2cpB1LFVOWsW5v5PV5jcNQ5ZD5BvTuXISzShc5K59SkNVf4BllcbJ2VMcXJ6ojd6ufW4GqeqP38zfu_iefVY98OOZ6TQigO-wwGZ4rQczfcXiPRYTttKid3dhO9ftYylh6GujMoaoJJfOVIlo9XWLHap6PjiDHjP3tsrHwXuGaETxnlXwAO7OlB7000lDN8-dFw8NTVeOE3OGjAG2vot2wi1857r9dKgdJrHDOBpWPwGPllIq-w_xrNdLUDQzq0iUnxosRFdmPOu4qa0AlFxluV__RHbGCn28JLgwNE1nq_9r4_W_KBjZmTOXlKt9RABeAVK7ZoBlT4TCjij9NFnoFFN6dmUJOGvg16XtmVGHZqEKF17lKiFN5M4gbebGxebmxrEttXQ__jNVAcOqb1xoz8zOQ1O0X9daoE43cFNFSbD7Qg-nMeqdagLTU7pTicDmwt2J0-1SeKbGy-15EdbpZRmQfdCu3bS2yJQ_SviXLZOC4Vx4QaWHsaagji6-Qsq00aSDwDtez_dtmQ5z7_zI-BjqkkWSii6wDbNMtbE_f8vurQwE9GtJxd59V8n4bVOrcVezjF6ky7kJiI4yWXwc3-kiFvVpTNPWsShbPL2s1vzpESO88BSbSUMrMS1TrhWTu65uAg58rOPkuMW8aMlav85_IVTPrw6sZbGA9Irh3QNYBrh1lsdFCuGMXSVjtI_jHha48178gGt7mSLXhVMxRlv0L1yKhuyqfaUj41aXmFrfBdeVxXIbWkPv_xWdii7athTfVYQIeNcjNQ_1iFfVuIy7uSShPR6ffcyWyvVXtHK1gA85lJzObargiVlkCVr_QrqUrX4A8Yu22syAA_hQe0DEnieQFSUJWoYId8HsLpM0Y45RCJlm3xRiLj1i047Dj7PUFzmrorTPCAtjc3q_yBMngF4dkwmQhMOT0D5j1fEQKYsSyIvBmuGIhd3wck3m_npYob7HWP5QLtKopN4ouHCDyQdHHi70fD8kMEa277aTTinDf9vJCWHk1HCj_ChrhjnEg-ShvoXF_ojAIjz-LABx4pMgqmhDEzGRfqpG-O1Vz7e2Z6KHBEG0kCA_habHr0ky_pfcBmufJeX0uBZK4fj6gbDi5bCACHMoLCxeVKOz6n5fWVYIVJYA26V8bq6lndCGFJ0KvyHj4j2SrcWLqYX2LQCCYXTDyJ_vF5CcuyMK54JZ0PAcaebuj3DTDqsqNCNAJFKlkoLtgsD3qx1Q3-Ikgus6NpKjOjhlgKP2Cp0t-q3GVjVnjwIwUZAQYfTm0SijBbDRZisdaUxjZ18060mP11ziqpQVNPLf0V_hs84VaWdTjQ1TO0Nx_oceIBS8cnG8P1de7Mgj7NVL2eeNbhamrQB-t1U6MzQRkcy9oq2-Nn2HOiW_yTN3mNFHR7qo4s2upU7oHVUsQDkc6reBsf2_4BziCQkAafrVw2bqHXV7lyRIILzUxl23Bo1Xum7e5CMJfIJg9rVKe5jtwmJhdPv
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: BiSJaBpDvjUsMYXj-k3cA1u09grvgTiRvDA6wUvXR8BkPz5nRJzMckvyU1opGiQpL_d0m8krDm8cfAWbweoS6chNeQlk8ZV15g_EeGbHZNOfRCaO4VHwZXTTj8RlUHMwNRTJoWLY7gQp1IF_J5qOuTa2iZRopyaeYDGJfZt80x8DlGKAxfo0RNiJUdwZRrNAOw08Z_l1ExXUspp0On4nEutC4P6Ms2XRmfVg2bcP9WRQtKDolgwIBtlbIkDgTTkeEmCvpzHB1A7gB68w44q5QT43BO0XqihJosYKrbqKJkx0TEelVYyebgEFfKp54p_ezzZgb4OoEbdiedFvGCqCxMIsxf_elhcvnRLB
        - kind: bookmark
          row_index: 6
          token: BiSJV465dluTywq0s0npRpOP1s4R796i8IvWcw3ufFuSxOlF3uKj9Gye-bZFR8pXqBQ0X8Eqf3BFJjyraXPKUaZjmZjSn9Bhk7mfyfaAJPnwF89qAg7jpy2x4bGwM1R2GCLJjDhQcnUri4v3Mp82Tuacn29HyFoy3Ce0VApmFbK1263ZoqAr6Gv-HtyIbE_kDZVygGEc4UTFWmmAsRXjvBGp7-TvYV7bGqx5yEpw5LxNQ6zeVTLSG-1JfIaU2uz3DuXuI4kQ44tB8mfrLNK0Dg10ARbtKCMnZ2c4vEHQEMZIAGby7O0WKIz9IZ9nbqnpzrsqGsmt1awq_t4Npfhi8c7gOpwArLYoPRuT6L2QorP2kE8rNAFQbgBIVNGNTUDCnFM2byvZFtLbNDnJCclzpqgcm4H-Vymj0VSVTokD7hwNqe0LrWQDe64-JF5EP0Ws9X_SzQWL6dSDAb6NY2jbWve-H5FGopvJjGJwtwOEkfHq08jwQXFzJS7djc9YTljfenOPUOxLMhFqq4SNMGW_-ZaQvZnon-K1R3rnEYJsztiaw7KE6U1dfaa0Nx4z4BY50n-46xFLnWC81-mzJZ8jlFDnREd5nTgGtQySmMWEa2NiLQeiv0YAZhzU
        - kind: next
          row_index: 12
          token: BiSJLDHIB06TGZsPsC6GxN-IiCLZ7NDDVoxMrrRC1t3LxOlztxU86NuDiuWqqlOt-rtL4wbU9UJaZJyfkebFCSkgxG5lgg2TFNN9MVedu2b_m9_DmtTzyt9WPY-meAkvGgRB3jq7rBsydsB5iOzI7Y9m9YrU-7E1PHh4RHlLpLr55r4a4MtN_CF9qGLQVWrizk0vxe35we4wKweyFbaY72AOTKkS7nL4Upu2NNloX2JLv59H_0xXRIOetYAAWg1FKRLU7ZPa9u5YJl_OInBzdjXAhYq6D0stH-KjIRROdTKE2U4QPPQ0_Ly_Lg8xp5AQaHQZItDH1EuHgQHJVZVdIDTAnw285kwST-AHNSAnuJzu
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: BiSJZSX1zNsOpMF5IUctRzI6Pd3BCtFJWwvGds2QbRAzI1lXdA5pv7gphxjugzn6XST3gasWpILRL6tCXsXQPlKUHKk_kEa_sxH4IkT5t44J-65eEuiEqgOTbW7xFy6l4-SLIyOSB-waHgtHO1Ho4Tait-4b5Tnkfp3J_Wf2FKVFn_bpB-g37p5PV6FTL99d-OfQ_Aha7IQ8n4YJd7c_G2jkuxv3Ej1opBIzNTjCX_sMZRsZ_lMKfmnc1bmnPrzN6CFNfwgV_ZqZ-hufRdHnY7uNeagCHROT5NvE6O3nN3vWqKFiP7dhZyQewRg4Ovj1cJgFkLw3-GpLADVOOsw7zsGiwIJXJJLPeVdkbYdkBIY
        - kind: bookmark
          row_index: 6
          token: BiSJhFpsR92so1mvkhF-sbj7uGUvG4JcYzwL72cOjihJP1QAlekQnbBwVxxsSCzPu0O0ifMh0iXRc13JbaM6nkU024hylYrAOpOkBKmsPuV7E5LSNZF7OqER-YjnWNaH3nu5izF_ymQwNoSWAGTFSFc0dfjDE0SFN7bJTKhMLh1w5UclrtYhs1n2rR2Wc8QsOiRf-X5bQ4pWEa_brXQx-cztKzFhbq4V1nbL2X5K15l6xPSjY7drvr5JKYXcOacTmopUg-qG-57e3Xp030K0i9-_PsNkTZTRSZrH_q1UeCD_yiDfS_EGCjf58DHIGthHYjYYCLYWw2nVfIh6EykMQkZ_TSdwUyXWa2KaUuOfLBgNmW8GMF2bH8glv4ZmV9RawIBRUeNSKUymk1asnTsuw7MvQaaaWascnzoL0HCwOtAXRTyTx8thsnVUi2a8SmRuO3KWwXgY9TVZ05w3itR4xYblPM98fmgwPQyRJG6CPMtZprLnv_yF9r8TcPTAVOpTMFZCUbAPU0xXzfjpJtjleL-ETm3Kxhhrdpp2rhM3WiNxnNoYHrMjEO8Zi1fuPa_0zAkyrdj7l3VfWl-yqg_M16IH
        - kind: next
          row_index: 12
          token: BiSJNJC8TQmAZvxc3GO7clauGsyEHxqQsc9E5zGmOovHx_KfrA6uo_cGX10BpZoazJH6Wn671MRv4976E2G80MPLeBGrbR91u1lTRaouePMfAtPGk7YbuKUFLCUpzxRVr5KCauwbmh-vNZ2wHMir5tY6o3nqhCEpGefLbOhMeXAB-SXpHLoQDCo5HXCfgFIkVlL4uw7H6mRIKkIJblMAcUgaEvLDpFJB80bJfDfBEbpI83ICfn4Ti9AhgcP1CTPmwKg4rxPMtYNNKnKV9lhe_brx80WpsE5egn2r5_IQ0mKxN5sizPRDmwNV7DjkWKee2O5D9U_bOF7A2i6zKxJ6efSGAd7jN34kCwkyPlphs7ew
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: qPxStzPQuedkvFaeWIWH_PCQJKFMW5X8g49pkdRsUaEpffphFYFq00oaNR2xkoFzxes3YHsU_Ww6aXcebrNcIr68hB6QnUEJU-B5P_fy10PkHy
      tokens:
        - kind: next
          row_index: 4
          token: BiSJvOZ_7jmcsHAajjHubhFHEnEpc6ufiZiIaef8-1Zei59VmpLrq-Dr6yuRevTvV5oh_PgeYpCZ9plB0p3fnT_LS2Amrqx66O-wOu6wsBMzB9ab-tbqs0rUxe039bBXwNOmNC3M8kN9B6_jkQj3j2_RC3a9zGyHKv50mKwVDwx86GKHANeC6aLJRdT7UcfTBtUlCKdT77hkx163cPrsGmp_wcmB_Iimp4qkPtUPCiD-XuR0s97EtQsZGfdAxGtu8Z8SENqbHmDiuwIsQz8AwBEk3clSsG7ChyA9n0rdujltA-8aSpsa3LEw3urTtFahiNG6ncIM6-La5xb2qwlPo9V2
        - kind: bookmark
          row_index: 22
          token: BiSJC-ryCdoQFF-0kf0zO7vobzmQT93pf9E4i_Z-lCj1W3Uycq8-02VVCOJvXHMLriIYfY-YDSSlZWEJo_rKG1OA0Kllr9LAdSctv6_5i4q5_t-uJ67-ESh9yLgpKFBlF8SNlLvB8hwjKDWL2p1gacgH-YeSCB3r3Nzwa1d9FyqPKeS4VdSwVyyaBIH5sz7Lnj_FY6arGDl0NmxlrUATu2k--qOq4XVjEXP4ZrEzFKoN2JyHs8lH2EcLFSih5yAfnKhjRwI20EX_ccGU2rchYOHqZt1Un9lNvr4ICto-iiTgqTHhmL45CoeNnq2ACZ3WH7jSHl1m0fosdgWmYxAG0z_wKJMDaxA5U1AzwY8UpmjsBCPilVeiXhBoxnx7JPOgMhYBRxAk83v_TvwAcwVEf3ZrGhQRCxv1FJb1tnaKC85AnybAytLsYySWpUqxFHgeAarGyHiY7eA46mkHFsxdtzZR363z3D-CYYw1_bCselfUF9iiAXk1kZ8Y9hKg1XSf1_ezgNPJfZ2cFhWC3VUTX2m9MUJaXTBj9LFQ7xo_H_Y
        - kind: next
          row_index: 45
          token: BiSJLW_DZi9KyOEbE1-xaMOvRrqoTJd1pcX1ZnUxcoqKKvTWwCSE_VhcKfPHD_iK97QKSfO6_ThKX5Pq02ElMpnfpx2qDV-lZ_Egos3lzCQmaYpf9mYxP3Z59Oty4UlMTD7zBRagWuPEOQLFukO1gaf34-Xr51-U_ldy72wbas3hF61D_nuISoW2O6tKnzfus4qM39OdAk3GttGATADT5EpXoqu6HRYGIcV12nFFDUNvehfKJb6mUDrJWeLuu9yCl3Mnyfa9ukiL5v2Q_tC8MI0AFJVOY-TRabWedpRJvON_5miIwppgTbMyOBMzXKyo2Htau3d0UOYGkvpz6gUNUKWjkagN8UnZK6hdEBfl5rSRswB-7fGNUWQfXg
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: BiSJAtt9g_CMbL7w5lKEDmRT6kxlL-u3O1t5kTd44DfuuDXvGvPzrqJaPHit0rvjToyGNwxf5N7S3CcxvcEcUagNfTDpO9BP-M2dRnBjmmDzsz5srV1HKreJXG5O_OjyfRCRDq1nVNBM-bpPe9f05dU6IVaxvgrhK8UnFycqpyGn-KxUagG_W0pblDQcKw8jIWLJLuq765te1DPGoSCiK-OvkBfAgT4TExFBxy8B0VOBv96-sUF_K76lsRoGst85AdjS6CURdn5AR-TF6lhwvMPXGZjG2tpKyMl3R6TmxEWcA0BozPw
        - kind: bookmark
          row_index: 22
          token: BiSJatsIEkuek7M-_l38YZUp9Qw4EQv2lalIe5nxegHI-3TtcE0177ZDr9jPB9p5vkl5H7BKsGpa9whyiYcyBoACIUAd2HKcMAxrUg79BWmixXOFb0_K50-g5BfBqyO27C0lgnpU0heKOMXYfCBc65zq6a2uV1jKeTh8dcVvkr-ty9kOgArnUnp0_fudYl0u-icvTYjiklQX81qlecWKkADRB2kxxgCpo34EGc4Prsip-eIRAmzV7qrlQpGTDdcjtZCCfODKAAsvrbPpaUWFBO_1_bbB4JsbBxuT0RTzZUKpRVUdBejckUMYK4LspqHUrV95nddnCjzkJ-A8pKN7kR5sA3Q2rcJ3wVsigAeb58Ju02_tKTtU9l4ib-RFjpQ2Oj_DP99xnd7LVtOLY2vrzz8c1c-CSgkFGb8I8NBGmS32gMAHwgZDKXf8vSGI3gwSQObYAq5eO8AQaSoEx__ri0yBSuoVjaBblDFBkfekYw4ifDdmfJoFGa8H9iQv9NaXMHH69z4i5sJsIv3ljsh3FMCUv7TOAnbTsKlXe44yx6C91YJfUS8_E7IoKy6F7MB5z6I
        - kind: next
          row_index: 45
          token: BiSJ1xfON3-U__YrENsB9DTcEI5WJ1DvSzFpgeHOXNpjsDQ5q-CvR2EpCr0xdaQ4BxtE8oygP_Ia5-7xLP1pkEHGU81pcgZDPz07-CrrhnHpfld2kiQWyHn8ISQktmsM0zNTk6JltlX48-ckwoPEeYn8y379S2uNlgUlHKvnVzDd558skZq77-WXwfQW0VoHEtzCO_ZNHBhsHpNC8T1PZw7fY21pRWpCvGLLM6-S-1zcraUOiIjqgUHpiTNEI8zqOJQRi1jX05Zc8Dztgx_huhLpjcZ3PAqyYJiyAlakRgch8zzh_Lcl1VAeDYJQZ4FeQTgbVYVZnD5mW-F8iUQ82OcC9G1HJUVRvX-QInES8A
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: BiSJTbXgNE7AVfHoL9X6aefckQU_hZXqQokU7z9kb956Wv8drnmP9YrGepYXzKyKsiy1ezFHSXsj-Q9sOL7LC0RAr4-MsH35EQhi0Ufa1mrsf0PC3rF5SycX2p1nFr-eiE0tWTxbmNiaB621E3pek5pbUq5jM8pjjZHJZ73902_ZvnEVriLFIlB1F0AYbdzigZCL1kHA3ExsRf4wS9okv5Q0kNVjcQPfpMq6dV5tPwDkpYBeQwZtT9ljDEi_ejrwN8owL3Ec78MUUr2eGuiQ0CEufohAMW3qrKPTO2q9mR0nQBWmhiAxLYIWz0XY0xLw4DFwRQr4JrkolikyWw
        - kind: bookmark
          row_index: 22
          token: BiSJay8uSebkf_Em9rfB5I__KXG_oxLc3_cFFRznnt7zq0LOHpDs6Dl-1QjwPBVR98V4J9MP_GhzlcOPkQxoLMd8rwacRs3GMPXA9nBgdzwdZaq6jtISlg_Zux4lOaVlc1WobEYDHt7bEy8T9yNrbkYDxtSJuyvUMiHGAl0tDTXnhgoP-f2Z8Qd1QEy36pUFzp4jxKLSZSySQIiTqNzM1tbe41WFarn4cfyiVCpuVv1Em9cv__dvWLjY3TulmJFewF_LinQG-ncWfWh3o7T5UYlh6endBs82lIUOyYABvB_1buvv-AQS_psdtNtuIhLowVbfaEMzD9hm7xmx9zJCl6JXrUKYsUvPAR4RlQcg9yJ2ozYyiZOU5H1Lsim4K9RSwz4K29x6M3EAViScfM-J47Pi0XieSKgdY8_9gIujuRKmdgk-jA6d2VLEDHCgy2cTgzj2q5eiQemZDYf8jgsdvcgvjq0s9grBbtWj3aVO1XEtmD9g0IAoV8zQB7uHunjm6lYvbwYDQ4DKQMAk0d2hNg
        - kind: next
          row_index: 45
          token: BiSJBTGOBhdDX4H0oSo2-RiSSV3eS1cedEA7JZjlckS6_INnkpKwnyEhCiUTQlYJ2MvWJgJZIqNVoHKoVl1FEsFbLxOxPq0dF9o1kHElsJcivtTPg3nmUpvUG7norNqdgnjJJt645Yg2n9i6gX4zJAwua9tp6yzaA90QprqJq8WhXnfacrJbL05uVzhUzvkexVM4kZSgSIycMyG7T7pcf1quf2ZQFJPl05KZvY9hjOSduNs_lxyszW5lFYnWUV7LtnJa33ejSBbGCf18N6CJZtnyE4x3ptg5LEJX_mOZGxfw1Zs1OwIiLXVR9834oSknUpERlJeO_nmHaFhCekGie_8
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pGWS_YkH-3gj7OcItX0CJy63wmkXMmBmN-dNPrLCj3iDvAY6rKtkgNtyPBZcSKwNwRfobLe3rAA776f1c2L8o-e_cqA96LJz_O4nTmo0dZ9IS7j0Irrag4NAcwY-hVJvGFe7ZAdlPkN0JYna2EFdCEBmLBvjdIWHoH_nPj-jRMWblBJ2t4khi335lQreGfXUt2Zvqh_g-qLTYPydM66V6E0_vwiE6S0v4ahule82VNVe1SxtNhlwifO-nvcp735brTPum3cjuqs4b9Bjjb1HtzpmjVEf-j5YyZDEVhuEJYoV4sp37uIVYneMjglUuaiTLu9z3OjNQeW6YXY9UMV6nqhJcauh7_73fyEmu5-WCTXXatQIqsUOMl8jcrNPwyMyW7Pg2fYTl6BXWuMAeb83VhZh7JXDi546eflDoVvjXYux1eiUtkXgHiI1MLn7OmE4aEN0-hJD_x-9beH5sYPS6MQLGclvYCeykdLGaIrU-CVmEjNHLxhDIEIWstsPpJZ4ZOJbQwPyJsDs0lqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLaN8WxcB-fDGhbjr8eVJZI7Hy171maNS7FJEZWJF4OH9tHcgvQXNj9mDbxLbRmJ3DH9V5pGSfKa3Ax4soo_b9uav9hCdAyucWuC9zFmnlmNZHgev5sdYSUrKSc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ2AdDGPTdGCMWyHUu5ztMhbB3HEhxbaolriTi_DOfs8S5UBCJAUpfK8Gzt-jj8POmDSEGlF-V3DW7zHbyGtl-hT-AsUxemNa_IiIzVzYJv6nxt_n2rogr7J5oXpJpeFUsB73brkP3VAGYpqWlFQFkyf_8wOUHtyX4g3nZAFbOyIpQNREDVgY17HDzBm5RQJXuRADLxdWB1ZMw0UPCkppQcsMfNkPc5hBej7JOrIyk23fOWgrn-JAdxw1_Xa4
        - kind: bookmark
          row_index: 143
          token: BiSJZhv76pJWXLaDttCZccbCTWEFROEs2X2dexoiaoqNWNX44nNyEMeJEuoahomzpW3AUt4KpWEpM4aufqFEeMo2q2PepmA78xXnHL7D8cnr6Q4PWfKeWplUhgp13tKgQC0_Oi6cnpNKxVQY9j6za7lnXumAuBl2Hjb-566zb1181odQ8vz9Di8yJW0pnk19SA3SGcEX2RIL8VZ4FjO6h76flcxHp1sAqTPTubUyUTOAwGX85XGvNJJutsJ2Jaqj-mB6gjEbqM4L6zUQh9tjQYjiqCqc9h-Vd1bfJP8yo6EyaV6LMmqtKjro8XsRTXnyGf0fUacI81JuUcAtJKGGTyd77PARK3QNoE73lGv2zEGWgz3QsqlH83KCj2D_QGoFy7xn9XSZ_coYo23WzhufQ4WnacRU7iKVI3ldDR1ufzMjpPc
        - kind: next
          row_index: 298
          token: BiSJtOGtApRrkS7JFsbWNSmbfIorTlfZc8oc19bdX8KWYcaJBIrNyWD60mOswaiAZVYbvIs88T5gq5LWBln4Kgrb5Rw2qwPBu4x5_zRZJFpleWDjDKW39iQcBj2tTdU6qZzYeYyarS1_XSOD-aDSmko7v3p8sWqwbG8M70XWO-blG0yaoAYIHsOIitNZatZtsDtW03lGtwk3WUBHT4cqWYLQVzRthnz0ngtovYNSWKb4UxZFTFx7G6JCOi0EaNWsf1zoT8g
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJTHoq7AU9ScO_OQIuoLPKvW2F3ZI0_NwTcj5sHI06OjDVLAb3JuHPzK1bY_T8kGTMj6MQwhIVcMhXx-w3__u6JdZFTuyDeIceaewEHLflqCprP30yzL7b9M3FA9mEExwhw-hnMxac3vCQoZ6N7IgBE_-ifX4NJ88CAqzF35U60y8FI1gj94bkjtVC-Qf5g574UzKO21er6GYaE8DTnK4D8B4X_FsQOmjMa1IhCMnByOcrg7hXZu6Gd-9biCAL0w-hFrS_FdzAKIjU564TeoRG
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BiSJ8UvOz4Kx7JGk5k9--TGNQYM0WSu-lphRk1dhFv_2z6Vp-AodH3-qBGBMhOhtohYhmgCv7mxSvBhUhmbm9JLbndzMDv3N54PEsMLRqZK_NkeXwG6CyaewhCAJJPY77V4zFDjvMnnSO9LgrzpBf-p9uRO-dgyhoW1ibR5HoX9ABlkkF439_7_T6hKEIqCSb4npT0AKFJL55vqXmnYRXIppNwn_AIXQ-8exKPx1Gtk-nd69XawSbzJ7tV0ISAaJPotV8IR4EBmG4Eepl6l4bYyvaTb-j9x8n1yMfnFWrFi5HddbsI-Lt6gBrUezlzh-uODceOvcF6BOm6smwW_oHHzDCUVZGN7aM80395ZwGZSqW_EMI2mdQvZtTC1Olrh3TYxtfDeD6a648IyolPzIxswN7oxTaVo1LVBKHjkS39BWHn0knZYFQKo1_V7k31MBcaKvyQmD41VuD1bh5Dmsy2T7eE_5J0NGwoMrkWod4TtJNFWO_sS0tLzef70OzUXSQM_Q6VEIiNZxna0
        - kind: previous
          row_index: 139
          has_previous: true
          token: BiSJLrWWSIHCuqIxIti3lEHeCfc-Xa4dwqPJx3GfIBgJ31LyN3uaNr4aDZrFRlIYL9_pnKYj7R8MStI3NxQUBT85e1be6T-HxulXtWge-qoSlCyc7W4DeiGdYi1LMheBqz3IRSlNUAmwDGRKbKpgwzYRnZ0ucxYrgW1ryT6uHlVJ75Qt-nYb3M1Rcs1KbD-oTp56oBhnaiARBTZFP4Mf0uPLOx0PgMu6kXV9hjbvC02CnN9PBl2AyHzWszCqRyt5OfyGPbgb0x0
        - kind: next
          row_index: 298
          has_previous: true
          token: BiSJZ0pfx1l7J3n8q-96XAWIbgDSfrRq0lWzH2zUvd0NGe8SH9Lb3ddJX-emzoOXaqy4XVAey_kD3bj6bjEAtHtMqONqcPgL2mfA1Mgj_NsO8WhHchzJXrq-Lyk6_HPSnPCrRCue6cjyaRZKCYNADjTFbf4Wy86ylLBekywJs1Ij3CX4nvx4lH9CSYu7QyTh2jklMhILjUf_al87FzhZBNRJDHYPU7QGhkCAjoWsOQv3WhYN8hGOy3F11QLuzMvkrxXlKwljwoB0AF4mC2JJ0eUJ8d_uHloqgQ
        - kind: start_time bookmark
          row_index: 308
          has_previous: true
          token: BiSJTylUZIh74GhwFvjozmeVBMhs6Pzm4Q-QbSSE9Fph5Sl36FIazTgBbuG27Qgvf9JG9jFD3Zm3yXArKdEPm1y3sC3RmV6X2E3tm02mbV_ThWxO81PrEvwswZ1He6CgmmNu34ClzYq4gaxmDlS4kI9yLC6FN4M6WKaJu_bcHzYaXiRP3E_TEtTu-RGqX-jWlGtv4LgVsz8-xjkoe5WBoGK8XAoK4qM_XtEXIhzn7f9Ing5ndM2aQSHgSNf9CVGXmR_qoWHObbnZXOvqEMcJx2zbH5McxJkBjzr5gnoV81KLoKgimqyq00M1dAhWVzRtyx4-QveB7M2u7Abl0ZpkbXjToLGFlgHIbXe6wOUv2Lr5efKoH8EbfASfVKhWGGrzwQVVyqR9CBkw5GQLLZx8mbal-9tIE5z-N7gNWY9UTIoZkO3zyQ
        - kind: start_time previous
          row_index: 304
          has_previous: true
          token: BiSJDUG6j1QIPaeaU7XjN7tuxi_cXchTfOOn2kNNzlUfy8DFe11MdqYtQWbfFcTRR-MocgNp-_UH19HEgvLxPAB4nmEBOPlWA61CcvCt5RkVWsqpue-3JHXOJVxBUtaVf2qpWqn6EmRCEWCaCJkyne56qYoYe4eI-jRCSVNpf4vZidohW3EVBixtaEwMT9yVd2AW0SV89aUJ2WLjm41GcC9s0lmvrmwH3pIXtzo_U3yqadZHgRIMCw
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJPkFSYYaeB5TkeWoDYoLOSLEcN6Ky7glHImH71aC-XduVhuUr3vvs0kdHUDHl8eSAL-6y62ITGtPLbVllC3bqBwCBYDVpYIGnw0bMgveyYdRwtCaGQb9nN_N7OCgr36qaDjhI16a9ZVXMm3Ehlf9jQJo6D3d-PZfEvhHEmjEOko8RO2mu-YfDj1ou9xyh63HHuE8uiaXh_Y47WIasPrXKkyPrFwacWxZk_6uQeZeciA-YVXovj_0Ri5sZOMm1Xl1se6pNmgjQxAGpbhpuI2AaYj2ccg
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BiSJ0NVuxFM4AOpMy28eUv9nn7CxxHWJnIx1PQ4FYDBBpEU_uRP4VPp7xxP4b2fkQ2bXHmbWgRXhG7S6xClASJbYM63XZsKr8lOeZv8QDdnJKwfR-tT_rJmKY7qiBf8sC-254A6AZKU2CtiiwiRj3AhzgOfUyyLswAJKhCG-LINqaofdjeu0PhSLjtMvVPkolSIZLeSL1eItpjeljdbia9DmA6ZWTyXGNzMoBLDXbNYjvsLwQh87tswyN26g6-L66dssnjx2H_JqVicabAOMWJE9RU33ViVNhP-GqXYzRZigxnVORUb7ml8xk-Ll6JS429i90w9uQ0L1esqBgrSHdDHSztdUiJ07BWYtnDLWpce0Zg_WpJ88YduZvMcB0imTZCLml7J402Vhx0Hzm8XfrDI1YEtKGY6GJSvlZ0aihuBlQg6_jW2Ap26eS3U
        - kind: previous
          row_index: 139
          has_previous: true
          token: BiSJWCsnVAcbd6UpE4ijaLsu598QtcN1JyEFv1fu3VBXBfEup8oUTG1ZqJ3r_cq-fHH9HESWHxUAG-DLWoUKfz2TX5GlIoiWlduLvXePY-LvY-TPa596pZuxIgKMV9AeifV5vj07BnpClpsXhCHh_ZYJf3HL17i2zpjzVg8rU5jbnX1CbHTfEK7BfdV-Ue_F_72pHI0sLoKmdJIVJeawLVZ6n6M4C9_SAbQX27Rmv-EHAqcr9NRtEw
        - kind: next
          row_index: 298
          has_previous: true
          token: BiSJeqIgjSzA5zPtIWDPUGp5pSqwM_O1PuyuIrXymohNxPGU3MC42jsRxYz9LczsC-JwIG6JLkeAIRaCpCHQpglGdDJQPFAA-381lGcN3f5sf8_TY2MiotSbFP8ZEHAeZU2vTKSuBMu6X9ALvfDwIb2YAize2UqQ_9I_7QkaWGsrYyeXTy-nky21zcE4dsn5PwuxlsMclEpXdSgMjNvBFRbQHNlYvbI0XIjCQWzV0tgZ2nvYwv53NgWMrRIZVrmaxXmd7xCnbdmwkeQaasDYmR4bTsjtvSc
        - kind: start_time bookmark
          row_index: 50
          has_previous: true
          token: BiSJsmt-viKc4_X_HC-ckYnCTsgdeSE8OnvwKDvdQRZTj1vIruIVEb2pdwPAgZeb-YAUIxjDILddTVMbdP2783o71Q1EzQVj_pjHrogNP1DgyHfCa47JFC2E6dCfKF1EP9Km4WTJ3McWRiL1QA0YKwO8zno9FzZdjhUN2GZUGZoB8KsBAvxXx43y9DG0BK0eeoEk-TzB2O8WzwGtpC2k9p-gbn_PX55k7cucx7eM34rxms_JHuTAIirkJEBeolq2K23UKL8I0wUXmz850l1clfHQeHF-3sugesNvy_Iv0T5UWBxgZ14vxfJ1cQ5lvAig3uJeSXZTcQzhqogmKAmgJ5SQJkUeOLX9MIEnWbuQajHQWArDma-0iZ4bUdgmxVN4pawz7Bhat4ETyvRPv5k
        - kind: start_time previous
          row_index: 46
          has_previous: true
          token: BiSJnwrFh7g7hHJiNp-sfirXrXi6NJHtyVJkmmRKE2odDhRwDvZJSZfOGngsfODT5qQdwP_Ep_zquqTweSBdmf-AQ8YC-20fp2nawuDInQPDHSIItt31JkiUoUAF7KLn4PPZlKR9Q501SWtktpJ4bG0E7_Fg4GCFdRBzQLK2IPh8uLG2OlGdiTCicdMdETvyXv6Gw4T_GxBvkBf8qLjZYRzcLGCLC4Zxd3xnXQNMhJaKiyQGhJKciD8
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFA14H3WfNHojG7-my2LGDVj7W3xXKmdcc7TcScwYqAXiZzY-F2aYEwgHv8yCdhI5Jk4rHCg_95Bnpe-VakF_0JwZlc814N_Z5a85ay15n9R5deuwqyk6sSOpQazQygKlN8aIxfRtg6UtjaJxtff32QblTFcHSdXlVAHq5fJr1VICs-3rjm38Uz6hSSvXnN-_XxcXypkSESlZQrR5_gGUU2KvwiVHm6mTxtbRpg27R6_tNL0amApH2oMdQi7sKsmQPQnXpXY4BDYIsWlECU0n30ia6kClK0OII6v02hNyegmtClNo5fIIupxRMSk_KYwL381MVag2ybiekx90j1x-7I597OTCKICEICmQRlSuZdY59yg9u1sI1g3lqkTG0vy5eVnwTxCoid4aTNwFfJ-nGQXjycEaPHgLVlCxLdOoQgwIB2oHKNPCZwi952xzENuFHUZqRHYQTVyaUT0VENgwTx-DR4NDXVrtwIF-G2j5NQYbtUjERGfWxzIn9b7eHCXu0pQj5jLAjnf1F-bwp2OixEqTIwslnDgmbNex6nIfoKTKYmTO_LCMV3BFAMJZhaWLx9X5NdIZomriq2eOrvHeLtdjjR8Hm9mw78yzYc-1SbVvCNS2mGO9oGJ9qyTSeJxvi28z680hqqPFNUI26EsP7TnZ2msH79SKX6bpOqH3oOhzF7ewC3FCwDX9fX4mD5IqqnlrBjMt6d9yAx2IsQBJsbENq42-iWwCgqQamNTcxL1KdKGFmLgigNu4CuO1kSz1mtizfYpVZujq1J1OyjzjEIiirF8ZTjP2-b-8wrbU5t3EgsA7hG--kZNE1CLjVpbGxm6UY2_Vt1hOKWAkYmQul78pack1FiB4o2T02MB2uv3u_RzdZghj0Tawz_2TJwyBBb-MFjj5eJQlHo27oL_4njaYLo0IRwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BiSJeB-68r9ZbtZEPJ8bQmf-HRgScfX4kYTPrbEtwH4uYjEAooPErFfFhLW1vCd5XRULZnSkiSAaH-MlttBUFhb4is5KzICchbT3DLhXd33HHf4aZ-YSKVjp5V8qTFqKDEEjs-VeSUdT9MbPMt8wVAafcbMMhQAp1LI1hqvIQb6decvJqzmfwr-wy2dXkpEUsNJrYMDlziSHk_bCcRw_PXa1qA
        - kind: bookmark
          row_index: 194
          token: BiSJZe2scu0uEKchN5DCa4PhdK5iSX1HQ-zcKSbxkTkVZst9gOdM0OMxw3xw1l_tcmFjmgvtrMXG0JdDlV4KfssZMqR4SQv3gc0MReyvTGFLbOoeSbhsYU0XqyDY-0MaCoQ9qUm2Mm1YGrp9PSjEMZ2Xxw4HRDxzX5TVDFb8gveB72B9z9T84k5M75xVY9Ia--AKBTqJRhpZW6rSQgYh3VepR4FyHav2-S95FKubQdaLAp6dRXDvM4zDGzKycWB36EGErS7ee-pGyP1mzDkC3amj1ysFYHKWjKKHjECtqtQ
        - kind: next
          row_index: 405
          token: BiSJzTc70AVTdVViIxjQVt8pYQK940pNwKvITplRHwT92-BlFN6zTj16pIckE2iAKo2Vu5wzVdHGNXz4l3sz11RKhl9P2aZW14cmY7kshOtBrn87knx9_TiRU_uVhpYoYoUBlvJaTpjIUsSCeu_VWh5S810Xz652Gir6KebsretpMBFdqJ8aQSJyqJrydNBI9NbflevXrWf9wPG81sP9KBi3VXM
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJmr281WReHD4cvTsMltm5HjRMJQeGMLwcg2BAHcMifHq7ie2Fn5ndehMweD1i7gxDO7yLb-NPi6SLI7HPtSLoU8vjLJjZ8bw08bSLnDhUIpSntuL92x-1LVt1h9xtzzHLSfSbQrAUKuJM1d2KaTPLX_PC8S3p7HNfcmjyqK3PgaAkvz2ucSVXyuUKwBS9Yzn_uq79blKqOI_XEHkqvkJtgLVzvgrD7HABMDRem0RuAVxPKLA
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BiSJABhfiHOhmZkmfLIXH8Qy8UqxIPzioEhUPY7oO5uLhAgoxrxat-S8f5L8MEjOKRbonGAwMQzckaSHf7dd0Anjt09pHUUpYgctuahHIIja9yjqVU5BaXNZ33zDKEfux5YbV7kRYEjQynAx398qx9_4Qg_6nx5Onx-c8mZHSbTVPp0WcPd9j9oDPM1hQ73wENtcdU5BNdIBK23KrpP0ogJ3eEAeJvA7DhClWJDejZYar5eQ9rddYS0RSXg8SXECzUn7WCnDQn5MHGc17G2TzmXmKFKFEgItIU4EFQ8Pw-6FeJE5uEiF6Hjc-Qmzto7xO04kJdxwrGqEfVFx79steIBsE3qR77Yhs97o8YfzDpi554y2VFxWPw
        - kind: previous
          row_index: 190
          has_previous: true
          token: BiSJJz28M6nLJyz-A9ut6rq3fYJMSrojARucqUuaK1tQ8gGDPtjRB_083b3jtpXLd9IxvA0vnGvbHyM8p_9bpFW1gQcLxX7bzreCZqA-J0ecuWIKfsirOMike9CyemwlQiN4QcF1GfbDU025a9fofU5HNLmjB3p3Ww8BgZIJ69e-rsEp6DCsUSrr4-eBZIFil88wRcuK0X1-CCYgF8v_x4xpsJiCyp4Py_z_ONHWUPAU_1Zak2vyUQ
        - kind: next
          row_index: 405
          has_previous: true
          token: BiSJCTCPWcx9sLcNd9rhQ_Wd18TVF896qjtDxtnudlwFQ__sZnVPJO9C92puoeUT20Yh2E46BbU7JTs4wq6yxuJ1CAtIlvUlWxnYF211agvpQg-EV2H3O18N5ikqH-U_W_gwEEZ646McVOP5fhX0Lkl_LCrcmIgawSEZtI0Llr8gicawA41XSlbMVrenIU-_Vf5kjH0TKdSMSMzD6Z9Jmc5AyreFcm2XGXPWIgv53hwIz-rp6ztBsT4GONZl3Q
        - kind: start_time bookmark
          row_index: 379
          has_previous: true
          token: BiSJV5GIFR1c-UdL7q7HY4WymkB8WLY4s_2FozKhbqCE2n8gbcUBdgIEf_J6pIfjIUHbVx9mkxW3r73Y3c_P9BB5sslGoEgrdk1dLWXZf4eXIk4nwDRcX6PW8zkHbpY69xtk3atVKRh1WtmTFdjE_jJdiyeWRfzTnxStMz9neq2tl7FY3-LRuAqm21ec8M654-dlR57vpq25XBjI-BlPvLYFc39mX99pwMjhxgQtG88YggcJk6ifSvYnhPqTVZfETixV_Dm2JWC4rodOEhfMcaksYUaguAC90Q98322cHHsg7fLgGPNwXtGzNhsFqNmdOGJ6rABdzJCMcnSl
        - kind: start_time previous
          row_index: 375
          has_previous: true
          token: BiSJh4xvwuZbFLj9-n619lrsCd9-9aNrjt_UY_mAkOLmioj6OneGBp1qypEeQin5USBOIyHczEZm8YqiDYh-E4vtRFSyJw5VRgxhKf2fus43Rx7u7fnGYT-5viTEQJRMzaYeICedUQw2TJcqTPeaivCWSfQY3U3mnkLm0RcR7tscfKq6HM2yGHRlhmdWVS1Epx3Mr6YrI00wqhJw1exoKb4n77eVItqofA
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BiSJ4xL5yvt383rMCeEP8kmiew25QJUbasrDm-YO1MpVEYXmNBUIryzxgTFW9wlo8G3oWT-lOii8vNFw_kmAGfWqluQKuiv6ZVXkowATMo1IqIywGFxp40W63syFpcmt8-L_d0jWobT-BT56Hb2z0xpvuvfavor2gCS5swVaTH-q0dDZbSPEAY8IyoM6w5gkWvhS6RUGxqwCWxPPQUvS0c9g6Tm68sAs0XiDOr-7Kz71kTJSOoQn
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BiSJFIzcXAFLnBang_p_dQhPyG1r8JCZkakKf4ysfwAAcrvyCcmVa5nR4QSmoeQlj0KtRN2JOP56ZNTd2xt5x9erdZT6zeBv55TrLU87e9f_TBmqhv0aCfv2v3nBAk9NKRHN_2G1biP3NuS7_NnvCUU6g5DC39Eg_45h7zwjJFHOgjd8cfqEywdN6e8DcLBpR9H6GD9xFINrWny2qekW9vGCT5BwTeisVyFSYl_0b5IZq4t9c_7A3hti12iaqR7qDDvKOFD4bb2qHBQTWjHIsFaLCECIUXubjK7shqf7EpLOxcwjqCqqUqdXL_A9_XaQCsR3iJLmzYCXfaI4fLqx4eV_fBqq5bRSuTEJUCwb58Rk0qfLWI5ky1BeNW6eqsmRPTJYa3bNeJz9EuM9B8aTehW1
        - kind: previous
          row_index: 190
          has_previous: true
          token: BiSJC2-3E3FeACfiv_3HN9tZuD0YrutRwBQWO4gcuYrH9iaNeZrBnRndHy64GCjTZw84ie6FNePzobFq2xwpsD6HSXCHcyeHTYAw53ZJXkKuk79ZN8y_O8d04kbl8NKi80hiRf0BclzxadorXT5F-Ui3SheLrP8q2ol-Qidn9dW-AoeWdlYwObxkUqDPgkCs-aggvY7jD3If4y4c5IdqcE1QRSA19us
        - kind: next
          row_index: 405
          has_previous: true
          token: BiSJ2VDB3xVEcyJiRMnVuQpUaG9aY_1i4Lg3ydcOTgBfXF-mPAV46EFcsI5WNexOTaOL-a63s9zV3U_WsD7BVhMDhcsCMhgwgNIt8f-Gc1w4l6ZoHqBEMdc13amCA_8BQfp7U-GghLNy5hm6__fsgnZnW5rcgJi9YgDTGc9JTRZvXI4kELUSNbmCjg7103ZToAQGnyidlqU8KiHBbJTbgmQfobmT2nCOrLtR1yXIRp6KDvk
        - kind: start_time bookmark
          row_index: 107
          has_previous: true
          token: BiSJCcbo2rNPvvuTk23Hb-2bI1KVZOFX1ioq8SzoXvzuMRD-3SixXbCnF27f2ulUAlYpnvI11WGtEEWF0XgD_qEqsH2ishkDrZd6cgZaXOzkGFgWQiplgp6TlnRnF-KUHF0-pSgUTSbopTvUvqhs39AYWrutlcm8qpCNcSjxMT5-3sDeEpO6XKgV6yZt2PL6TwLTvotRH9IwDzihSb9SdYCkoXbh7U-tEVr8fk3GVxbzFa5MljvLWNQCzDyoX1pHclTCJU5vUlP4-4_VASscz3sAFl2NSKahVVw549IKHTaKUAXWCKhJCByFnUXiKsHV_o7aJuTn_MjvkeW7C-Q0oA
        - kind: start_time previous
          row_index: 103
          has_previous: true
          token: BiSJxiwCXywtBsfFM0rbKt6RR3hLtbo7GzzHs9uIBDbDqOEpCunTUwcN33_R7rS2lYqxPlaGAQ2XVa3k4z227_Fx9nxkOzQnL_7Hqnw7VZUtZjji1P2zpLLdoxLKy6PZH1wCjCu5tQ_Qy3Ljv8fowERd9RBg9VDEqPHNSSBiX2oOLJmAviir0Q0s4qzF5usNBYLwwpruU6CcAobJ4A04nSaNdEjne68M
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BiSJ1a8cTZj0FXq9phtbweI4Q3_VUMT9wowuHmIVNNxxmQ3PSDpaRyqqFJYG4Mz_3FGNR54kZUGEr9Khi67sq6ZGeAGXJHqYZOrAiCsHYZ2pH8v7b6Y61yG5BwV2jg
        - kind: bookmark
          row_index: 600
          token: BiSJjXs1gjJhvT5dJaREI7wNfbaQXP06NxjEa7XjemWH_PE7bi_aFFzlN3H1w16Ir3BqUqynItbhTx8iCh5w4yUMOEf5gugXwrg31Nxqx958SdSGAS1aVJeBB-KZCyPMxnA7BXg5CHAveCPHgKFGHD7nWR1NX-4vVSayscq0CcXwevT2WS3sLFKIeQMSntI_ttagV0Pb8skny-4qUDyaqPJ0E7UbB9u0ik2hpKpWFzX0t6Zab1rHk-DacPedmpVzXIvzXkNLmJNbcCGi651BkMkqIXkvWnqTPBLz51aie18D_LnC-3aTMm017xGt5csa8Sqpioo
        - kind: next
          row_index: 1250
          token: BiSJfUSwMADndwwm5f_rTekLs5ow3Q42a8dA54Q3Pfq6RhwUbd602McY6jAgb468zOcMTzcvDk7rD7FJ73idVC5A_CgfrTVONvRrY1_3HLq5mjXqsz10coypHsAb3p6vsQArtkzUER5wPPd9JHPfeghGsMb-JS9PXK-NZxX44sWCO4zeiguKt5xHZUNIbwJ49gfOBH_gHlyXUWgHfHN1OgDrW-D8BdmqwUddmuai19XMU95Jdoef1Ir62puq3pnZV6PCzQ
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: BiSJIzZaQ822sf5N2gKlFbnrePObiMw_FGhV0GJnYS8zIW174WJ251f9yNFn1PMwPnPGH90BkWMI0shqNHMHGOkM8QX-QvTscjg9OIA6lXA7FlyyjYebxFjrOo_5KVIIMQTHihE_
        - kind: bookmark
          row_index: 600
          token: BiSJgW_5cvf2joYrCjWg5N8h_XFUfKiyaE1mY8lg11OsTDjUkNmgQwU6XCLZGrmhEHMPHLonbQT6RCnMycTIQHQOAwLji7Bf2wP9vGXaex7KG0QttNwj9099rMajSRYZMpBqxs6KB1LHPgg2Fy-AY0CAVBsmSbhwcJy27QuSDTDPURd8skJufQacp2VceVMcSS6VyqXLhrMJicgW7pN0Z7rut_5deZm4dR9Wef7Tt9DzvtUrWWCueplJW_yVOU6Mf_v5E93B0gg4K6x0chSX-r4J8IUn
        - kind: next
          row_index: 1250
          token: BiSJbN_vqhCrj73_Jb2gZlfYnEd57wJqT4VAuN4heeW0a8S0VjlwmNkhLeAvQfFI3qMPNram7598QGP8nbO_WpX7re0VvVXpi9twh6NJo5_wXoz5k1FLeSPFAXY6fplDVdGXGszyGPFMs-S-Q1M1BB4WjYSI3cyqYSH4IKYQ6w784y6zLm0nWNOb24er71FXitbVMIWvwuIbLGUYc1ON
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BiSJzeMZbu_DXh5SpvliZ5_O7clMWwt6y_sNl5qzBFvAXGlxjxAeqbS_D2-oPa3jo5_WnX5u2nBb5BjiR29cL5hmvcHGW62Fi_pyXly5zKj4BN5FU1EQ9R-0WCtCTUcPv2QExy0Q
        - kind: bookmark
          row_index: 600
          token: BiSJQNSHsM_9gMdakn6sPUHx8GC-zgkB-C1mzpi_xcv-0pTt1ZFUKOqvjaeqjVumRwlvPVSp717h-Pr-lF1NODHq4ZUUDYUBJ1wSKXpBbCWT8m2M8tGIHrgqlC2RQ4iYBD_uwFYc6M7-WI-X_08JmQIooqba-kUorkrZfVW3NBen2efnmfEALTzorAFftyFmcxhY8VyEJRt8OUj0DKXlcNS5qiaZi6o-TbyJPDSa8brxi8-TJp7E7osXKJl9ei_tJ1AOB65OP0QGgiA4gNpoIVDS
        - kind: next
          row_index: 1250
          token: BiSJTY6-tVxZbVc20O8fLdqU2mVKExiTbXyX-tyQUVK9v2vW3-uozlZjyKfl5T98wfLVN7wH3WwApNcbdPtbHquZS1ajF7FbzoJEfAO63_tQb29ZtR53pVm5AgiCUc1WW-XlbtHbd8r1GIBEQp9zMBE7GJxx8MFCxH48Mm98Zuz88krYSidDerNpdiU_-Cee1gX6kM3o62LQwlwKwZDD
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
          "version": "fedsearch-export-checkpoint/4",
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
          "started_at": "2027-01-10T14:47:16Z",
          "page_token": "BiSJ4Z5VK0LunSmcnUVqUCd9w2cLRHTc-Q2voxZOnpd4m6U3LO-IRw9Aqox3DIDXzrZ0F7NM4fTCb_TRDcRYrC6tBuQvmlK5rmZnsP9giRU_O52MHqSq_idD_5De5v1Xfncja4SYGPUkiaA7zjJ4RU7SxUDlIzD3CoeH9jEt0NmRweOdQcof8QRporP19d6Jt2871NaXg17c10LmFaQ2wQyqjEKwEUnTyGwAmsUO3vxSWCA3McWrNus_i2fqc-kj1JL3HAnxEyDVDFj1viQWCEH-2G-Ejtnp6A0ZcTNiejQ",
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
              "server": "http://127.0.0.1:34489",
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
          },
          "unread_rows": {
            "counts_by_reason": {},
            "unknown_sources": []
          }
        }
      sha256: e202438326cface3690134e348d3a0f89ccfefa3a88d0954efa5c18fa8f7905c
    - file_name: rows.csv
      arguments: [--order, newest, --sources, 'seekable-ties,ordered-offset,unordered-short', otter]
      output: "source,id,late,may_repeat,\"amount\",\"custodian\",\"mailbox\",\"status\",\"subject\",\"text\",\"time\",\"title\",\"to\",other_fields\r\n\"seekable-ties\",\"1000024980\",false,false,2451.79,\"nadia\",,\"rejected\",,\"Saved as \\\\files\\pension\\36096.pdf otter heron.\",\"2025-12-29T18:50:49.946Z\",\"Re: preliminary presentation 41345\",,\r\n\"seekable-ties\",\"1000024880\",false,false,3353.95,\"mona\",,\"closed\",,\"Yarberg Logistics filed a dividend of CHF 103. Stanley Pharma's amendment has not been returned otter.\",\"2025-12-23T14:58:22.339Z\",\"Fwd: spreadsheet from Mr Halfield\",,\r\n\"seekable-ties\",\"1000024800\",false,false,961.01,\"jasmine\",,\"rejected\",,\"The January retainer was submitted again. Operations settled otter.\",\"2025-12-19T19:25:27.904Z\",\"Woodsen Metals pension request\",,\r\n\"seekable-ties\",\"1000024790\",false,false,2.56,\"alice\",,\"open\",,\"Could we reconcile another waiver on compliance next week? Ms Goldwick could escalate contract CTR-73466 next week. Anderqvist Metals copied each research filing alongside otter heron.\",\"2025-12-18T18:48:46.793Z\",\"Marian Pharma procurement agenda\",,\r\n"
      checkpoint: |
        {
          "version": "fedsearch-export-checkpoint/4",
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
          "started_at": "2027-01-10T14:47:16Z",
          "page_token": "BiSJ3dg_1tslWU7bfxex6_D_hr7JylL2drBoAtdoObm3frw7itv5H5sdEeSJq8tKYSML6kwMeP4vxUV3PlKXAidpt4XjPj2u3nVT4PrPZ4Vjyx0jHzG033oi4_HtXN8yutrZJjIzvZ43pQnkHM_GY9OZ3jitbhSVlQdIZF0pT2k0ftrQNSNbYxMgJtXJMook8n-PqnwNs2fj4QvGX4ao5GPD_gxlrBHe8IvKbLt4O62p2N8KGcnVQRNuTymq5iTAmxacCDuEfd00y_-WtHyGvFwKVmpqvVLWBScdKekhOA",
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
              "server": "http://127.0.0.1:39607",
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
          },
          "unread_rows": {
            "counts_by_reason": {},
            "unknown_sources": []
          }
        }
      sha256: de23e150512a0a30928f6e615b744b24ef1295e08265a11c544ebd950b66c0ef
