token_key: fsk1.Oi4k6CxJqv7fmWE7kCUjkKYt6DidXHEIZ0S2tUOwYio
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"seekable","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":100,"name":"seekable-offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"seekable-fixed","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-short","sortable":true,"type":"native","url":"http://source-3.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-ties","sortable":true,"type":"native","url":"http://source-4.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":8,"max_page_size":200,"name":"seekable-shuffled-ties","sortable":true,"type":"native","url":"http://source-5.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-untimed","sortable":true,"type":"native","url":"http://source-6.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-coarse","sortable":true,"type":"native","url":"http://source-7.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-descending","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-8.invalid:80"},{"cursor_type":"keyset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-keyset","sortable":true,"type":"native","url":"http://source-9.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-projection","projection":true,"sortable":true,"type":"native","url":"http://source-10.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-long-shuffled-ties","sortable":true,"type":"native","url":"http://source-11.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"ordered","ordered_by":"id","sortable":true,"type":"native","url":"http://source-12.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"ordered-offset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-13.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"ordered-fixed","ordered_by":"id","sortable":true,"type":"native","url":"http://source-14.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-by-time","ordered_by":"time","sortable":true,"type":"native","url":"http://source-15.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-keyset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-16.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"unordered","sortable":true,"type":"native","url":"http://source-17.invalid:80"},{"cursor_type":"offset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"unordered-offset","sortable":true,"type":"native","url":"http://source-18.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":24,"max_page_size":50,"name":"unordered-fixed","sortable":true,"type":"native","url":"http://source-19.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_page_size":100,"name":"unordered-fixed-offset","sortable":true,"type":"native","url":"http://source-20.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-short","sortable":true,"type":"native","url":"http://source-21.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-untimed","sortable":true,"type":"native","url":"http://source-22.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-keyset","sortable":true,"type":"native","url":"http://source-23.invalid:80"}],"token_key_file":"token.keys"}'
gateway_config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"ordered","sortable":true,"type":"gateway","url":"http://gateway.invalid/ordered","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"ordered-by-time","sortable":true,"type":"gateway","url":"http://gateway.invalid/ordered-by-time","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"ordered-fixed","sortable":true,"type":"gateway","url":"http://gateway.invalid/ordered-fixed","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":37,"max_row_bytes":1048576,"name":"ordered-keyset","sortable":true,"type":"gateway","url":"http://gateway.invalid/ordered-keyset","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":40,"max_row_bytes":1048576,"name":"ordered-offset","sortable":true,"type":"gateway","url":"http://gateway.invalid/ordered-offset","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"seekable","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"seekable-coarse","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-coarse","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"seekable-descending","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-descending","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"seekable-fixed","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-fixed","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"seekable-keyset","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-keyset","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"seekable-long-shuffled-ties","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-long-shuffled-ties","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"seekable-offset","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-offset","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"seekable-projection","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-projection","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"seekable-short","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-short","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"seekable-shuffled-ties","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-shuffled-ties","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"seekable-ties","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-ties","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"seekable-untimed","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-untimed","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"unordered","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":71,"max_row_bytes":1048576,"name":"unordered-fixed","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered-fixed","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":40,"max_row_bytes":1048576,"name":"unordered-fixed-offset","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered-fixed-offset","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":37,"max_row_bytes":1048576,"name":"unordered-keyset","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered-keyset","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"max_connections":3,"max_cursor_bytes":40,"max_row_bytes":1048576,"name":"unordered-offset","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered-offset","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"unordered-short","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered-short","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"unordered-untimed","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered-untimed","warm_connections":0}],"token_key_file":"token.keys"}'
walks:
    - query: custodian:carol
      order: interleave
      sources: [seekable]
      rows: C8M_OhKM_OTbkv-J3PX1htEr9h6cpXJzFEmwLbzfWmHVdz7Lwsg5Lxq1pAFRcOyyyYQGAX6t0YvGdG2yqojBJpBMkmfTG8kqLtqXBlYW_NE2EEQzROYXTQXKSkkyyyycGr5uR25DkiLizjPraNL4Iew7iivHvpEl7UlE-aD6zK5Z572cdlfnrrvW3ahZG4Gl7V1nGIMz9hsZMF9rr1Tdr-1xw2P6f6vSTrGxMfHE6tfiydAf-VEUbG2C9CFwIkWp5mqIzCu-Jx3XuiuUkqSBGOrEScW1VyjTDRfAjyKIPxobpKgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: AiIYryU7o7Q7dhOjiR8rcF_euK7trxz1PsOyrIvYowYbj7anreWh12CYudd-BXdAt9vPCNR-ksSckstl-bujuKMxfbvYUi-L4uVezFwq0bSf525MWsIQf8NmSHbNz_ZtQ54Vr1koCTPknSNG2kY
        - kind: bookmark
          row_index: 202
          token: AiIYLMLjVshT4J49AYaLvZ3YEkZo7PCCM74g_jbJic5ufEJKujPKVp7ESewDDJpdEhyGg0qzfdfCxHo1eKGihUkrWp3MHy85cJo3U2udP-eL6l4rTUX94u-yfFdhEulI-zCc8ybLxhguwftKEjo27Q
        - kind: next
          row_index: 422
          token: AiIYZQEi0-zRLLVfdLUpifsh-RSBafKFI8Zc9vYNjGg216XSYzShwfQDHYfRolZq6D2Ln9-op2_V0xC2GfvBXGhE_eG6yA_wFwI9Ccp5ETIKJdH793789FVzCU5Tu4QHaTF11NdYlDJYYXHGKNbiCz1k
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htEr9h6cpXJzT_ja0-C4MgHwVdeZstR3zF5EniJCgh6QrcRsgE-UAo1WUqaZZWGaSRb0YDpAFEmwLbzfWmHVdz7Lwsg5pUifDXYGSxb16RZnGSQGxSTdUvfgf8GEtJHJBN4aLxq1pAFRcOyyFLb7HX0t8xwysz0Ixqg5KeaCyYQGAX6t0YvGdG2yqojBH85C115AXll9fxznmT1qk3kBHvexmSVdLFDL8dUIJpBMkmfTG8kq9ZuJCL8HsiUM0chUE9M1noVqLtqXBlYW_NE2EEQzROYXJ1yy8-7FpxxHc0SlyjaJHiqqkbBOdaoGqK1rm36eTQXKSkkyyyycMwnkgeyZfzYXyIJNhL1CbNApGr5uR25DkiLizjPraNL4IMI6ddHFHhDY7Ba7a4gfuTKJP472R8aRzWU9uz5sIew7iivHvpElzRvWK776e2eTmXDRAXZ4twCi7UlE-aD6zK5Z572cdlfnN8WoqXw4gDY52Vn_xrhH7q1J6Y8w8KcJKeOdnFgBrrvW3ahZG4GlFFzXzHTvu4U8CC5yzR93KvQP7V1nGIMz9hsZMF9rr1TdhqTaQNhvlZdR380jJd8--_dEIoWeCpSmr-1xw2P6f6vSDIFANvYSO8zzTrGxMfHE6tfiydAf-VEU8DTHTziaNjeKK7iczSH2bG2C9CFwIkWpcPxKRpsobuvo5mqIzCu-Jx3XuiuUkqSB-ZXetwYl45VsjFip0aW4GOrEScW1VyjT20uNp3zxPmdfDRfAjyKIPxobpKgjBLE8LmOjR2wB9_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: AiIYaqMP3k7BqMCFw0MS1izam3dofPzvGBr1FfOnHE7PJTbWR50CsaC0RDNC0cfXAltp8KQb6NxRJodk7uRJPdPO1AEBOsXZK1q0bIPhXVt1hmqc2b2D7DL0Xkh_LAR9osEjFMqB_1dt1I_oGsJeiJgvCgH4u5SKVZWInBbbcH0yTurU0zEXAR446WKVG2Rxlw2dJHWlCjjYuFvr1c6tM8met-P_SdDftalHPLVFoc3MsZKwnAwRqXUUTmkDkxiouyTlj76aBzD8
        - kind: bookmark
          row_index: 302
          token: AiIY2iGpFlwPqpdiwdg1ImPaNglNOs4Ihw5OEyGemvkVN4lPd44On8qlRl60T2TVPAqp_pXHIbj_wJhiJN4zcEH8I_2j_3SD2oVXHmRgsOshSywnfH0VpCyeGpMFykh4iGNLr5kD-7xecSzxN2GHzb9TRAkdyhmSWs3HMAMWAgezR9o91YTggBM_35bD78wJXix-fuNBMsPqoZNVZ3HLbSarTDOEELhPJFeaOtHBEY4lt61-hDyeFr1Fo-HKjYcZxdidC-BdFs8MsnXy4l6TIA
        - kind: next
          row_index: 630
          token: AiIYUkNJcwD2mYZ5ixyDsWEPdfXZRgvprddjegp96B4cz6ERmPqomhkKUgzc9_eflq72AqF2nBaYUFQCZR9k4sV28XV8m7urnFrIrZ34ukqalnxjjnVjIxlHewd56pFFt9q4ew6-DTrDZtJKn9wT5rDKVECCN8ZOGyFrw9rG_vcjtsT3pNf2iXn26vd2qdFHJTFJiQ
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          token: AiIY8bG7FNnkEZsGFuL4wCJt2-mF47Sj0uuw1B4U5k8fvxgq7Z-CiMcxFDCO5noPd7eW8rF80vhNuSGzFN2mrQhp90OHQSwHW47qZLk2RDUnjxzQWexSb77XR35tjVNH3aP-fXASLg-zwXMCL65nwniB18gei4hxQfpDgtpann4vjNGxSNtuKKAskU5hHddhCN_VndSyBoYSe2V6MO_DroLbK74MqTTF14jznzgNR73NN6RxRZ5bUDIlbAMeVsTK_wrSCQ
        - kind: bookmark
          row_index: 302
          token: AiIYNnYrTnzd833OyOzlYYdYJ6Se9bcttfWmM5NPNJ59IykX3Lnbm6cvUACB-UMpW4EdDlAewa2T-VMnzsd9CBeT2QOYMyNXrLPEJcQDQF5ve7FnrioimeKQibJMaSK5J3wA9CK3rQMK9ZOru3kn8xHL2l1ncNpVzwFzAnNvsYXs2iUGGXvoxoW5Ag2qxYS_OoY21z4RTwGN1GDKLLheS4ans_Cg7_IeyhWWdEXV1PuKEnp5fvGMlEHxtJ5NHTeNxLHlz1A0r4Rvj2zv29JEpNC3BAAYsZGNiDuOE56xSK5_-0P4pPo
        - kind: next
          row_index: 630
          token: AiIY_hP4amWf9R4jjX9ej-p0YVH0Odc_paQEhXnrLRqeAd9D8uaZacS73SV_skw-x9MNQDxJJrMrR57SgpESgQ4WdBKYeq1k-O10FzZt6_MrHX0afFjJ2dOcIYVMtJ3lKZ43iX2nsgMo6PQiZ7WrDOSMgj5P_Uz938RuNBFNCTvuN1GuLd5QBIvkDE3DfEdgHp_LpBMu0sb8JREYGoIYweF18G6WPmk1u-XQonUmNnZqzAazDigF1AUt8-p89qxaaABmmVT10xtL3sWmmNAeWM-1r4FKILxEoR2tlbY-NM5cGki-5oRn
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: AiIYUX4LR2zBTY_8Xz4_tNbJOllUR2NxMEsKfB9yqKEFCj02J3_ptMXEde7WAJbmUu0kg3Umv_NsA3-Z6U15aLgn_gCMt1_6uAvkpl4YlF7UMdQRG2QLoh-UqP2efgAMIBJm-iwHCOL4yDWmQN3DfO80w9zunHApD4gIp4T5baz7u-a9FkLmEk3ASjroGnNm87bQtGijhFXcbf5OGF4qRMVnN3bvSwtSkQ
        - kind: bookmark
          row_index: 302
          token: AiIYkbqh6ccF0QYnQKophtqzx-8MxtAScrZv0b5M9S5HlfbcnHYsTw-ITLqLXsBLaJ-LS7K69vnDR13d_YEJQERZh7EBQ2vwzw-s__Hx2nINNZTh9d_oQX_TboMEgegkC8S7d4IkurdkexVXYXS5Z6eL4RIGOkUotGzZXPMgpYSIwMLpiLeb_IPhbEkmzhNRcaoWw3oQGUVtf7Z2Aa6iracPkXA6Je7EWv2Jrc14XRlUxZe-_eQmTiRuWeqdmNAyoCSfevlnKgmK5ZCLsHuua81Q-nA97V1KIhbCNNaETBgGpLktIWQ
        - kind: next
          row_index: 630
          token: AiIY9jzefjBhrsse4H1sPv9V_Wo2psaPOZ21-f3QXaW3p1k3G6Wgo-ofyxzBOFstlDEM9k7Oe1BMcaKqsibMk1w_qV9Se09rQQWtC77P4eGR52WeCv4X6FWasyoulAF4cdZv-QzbLQH7PUO7nzvJ0GoS14qldmJrBz5MlXXk3jX8OCl4TKMyLrg56TRJRzu-wOIp_MxqNzqARWhkvt6WLu-Jcoh245bbfi7fCFjNMyi0FuBVoC8foko3tUcRSX2X7icGwdIYfrSaZz1mIfqad-zfHn6W6qUMNAHAu7EI1OMBxloYx5ws
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          token: AiIYWMoUYiqQzscwNrRrR1Vzuh2XJJCTLgJXXPTOuxPrgHCzS36wRuQuCrpoycZynWbyX_3Qhd4X3uhP1i9rvQrlLURLSgqZyy2zoV-rmEKdEH24Pa5shxd0VLXLo2JKz4l80SFN9MpPJtf7YXAo5FRr2PNqYDf3VCefwhJhcgyD7Q
        - kind: bookmark
          row_index: 47
          token: AiIYs-bI7S-O3pPSl8A30C4vaNHTl236l9db9P4x-faJTsvucsa67-ZGaRbBR8-uHeN5INyGGFQ6dDo5ciMo-lzqHLTcaSmj0Kwmp3VnL1CV9wlkTqTTw8KpGgsatOBP9yD3tQsGj4Os1v2cy839YF8lHhxZs1qEvUg8fTCzlQAoeH0A
        - kind: next
          row_index: 99
          token: AiIY8On8tfSgjOswoJpPpXERIliizSgABKL_-EvtAqUnN79zYPiLXMkf8_Xd65UPcqQYOnaZJ-FGxsCxfF3BtCNubaIynWE0h4o-fTgOlEI0hyvbn-mRoDn1O-uYFbMRq9O8G6cGPIOj_Ukhd1snL-U5dsWUfTNSzJYgSCZTOE7LpjLE
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP59hKoIhnMBD9eK8jagh3H4F7dpD0GLJw2qHD2PfeoD4xA3eNxaM8qzdq1QXxkwLLxFRoQSE9Kz7UIQe-MsquOlkfDrlSN4yQNLLAwNRL3rdyy0eVHSdRN5vkOm4aW6lMMDcF151HEO3sBQigA_ycwpJBHPeZS3plIVmMmIaN9eyCyHTfEko_iZLYEnrCdN8bONJqttg4rplMqXFvg1a4Ej0JNPlb3fJ72eNPJNA_3y98-QeqXOyIS6luisiGatSziHKgRCu_372DOHuIgLvXiVkh2YByz1kyG1JDysm8EkBTSUW5zUqIz9HgxNg24Qkqd7sYyuR9O6pyBP72WeWLPekPu2wltk_kkXijcPL2wCF2Lf1Z-jR2dJHJU5GGPsnGfAjFI-bJ0AVZgm3DI-Ap6Jdjo3grhBIOTFhN0kk-3N17ax6i8uRfE14qXenhAcF81r_CeS1Hr6qgHBW-SlpcC2rQZgohRGj14Cmn99SP0C4RzMrIGx1KaqPZmft9CZjnkbuXWNDZbg69JMqLzzhYemQikuaTeFXGYh_WYGknKQ6ZsLqFFMXztHdy0OcWa4TX6H58vCo4-zvR_ydSqSFPhEUsLyvYA6tfzGBrJ-Vg4HkhE4OYSAimUrEXAyhL--5Rs9ISQkkmRiSSws1LpUB_20KHuTpSqhmFmMIp72HquRmqToxbeAL5idCIUUPPDxrAJp1LDIR2sMVUmMLiC2HgrD-lw9po8Pd7YCM2EkhU9rbY2i51j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cQH5TpKjfT00ipKoWFg7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8kU9eRn_dXACnN5OKYPCPIvxAw-xB49_oxn1zLwsVLMmgMMGULj8QpKegu4m2WgJcGZAAuKDlr-U4HN1hLhV0tp7UAepaPmwkUPCbuHsv4ietaM2K-KGO_77SgUBmtWgPs8N9KwntbWgKhf9ogb6Z5IQBG2jnA9E0nfDh1ZjgxBEd6ecfit3W4kopCZi5Jxw89v__vGFhntgVpoLtwNIXx7HlTX7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: AiIYPupAEDdJNptcaCaPP9YNp0Var7xXJot4jwk7CK3jTPiwx9BC5LROQczePfv27dI6gFAqQqd_aMjNgd232XZhZXhVJe7gk3MvwkD76CKdqq-UzUCpQmcA3tvqW5pX383QQokpVw33b6m5FtkwksKL8WE0rCv9uw9Bgmr_5jxzB4j6kLp3He__5I4IQ7NAgVN8p_rDV-kWo3bh9QCQ6YVRu1-HQuq-OyUh-zz2MV1GYYmihmYtRkJi6xv0b9d_RCvPJqp1skvFPoYmRcMi5L2wkoJPgqQ
        - kind: bookmark
          row_index: 246
          token: AiIYRb0FGCx50eJEog9-AoA727daBX_uKNoFgVURxQ9ug3xuJ-rz6zk5EOyYbV2dNB4oIBCgItHPZ1gc28ReV3g0tXSPSOPSub4dCdO6Mn43ilAzD1CU0PyKSIkxxsSay7RytccyvMSOSa7j9tEIu_hL99a4ZQw-NEL6DVIBLHETTbukd_BUioYgpu8YwHBjEfxk1eeKI7WfQM_RJVzh2_hhjtmaPCD0h6COk66rvLINXaPLONyScUT9wT4dWb6AFZfgTa0tqarRcwzoJFPS-eK8cor7wrpV_jebqIU
        - kind: next
          row_index: 513
          token: AiIYQ1jcxdP1KmpGDz-rmC1_yN9KFPY3pv0DyB1pf_t7o6DBMdLcNUF9EjadTTLul7kDKk5cuhZF8OSA1VnFl9KEjZm9cUkGn6jJvfriHpSyaiWx8lzSFVHZqU4U5R_4BkGVLzbBuKZJhZqmihSMXM8DPqGUSEDqYbCSLaeSGLyeyXkwZkQbqTXqx9fpFKw_InG2Pz6lEnb_ieDJIqIoEg
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          token: AiIYjuzrgMHuaGmdx6QgyIUHwHRIy0m0xjVZP_P7frH3cRkBibkymfLylCnDshOCsgTru47Q_5mP_5UhuzF_LP1-blVgRQScvoNznSl-xbOSlCOKy_ZHDPbzFrODAZPRiDFqnDc-zDrwf_RehXZSCMQYj76EyoHK5xosW2dn_3fdid2rp55YMjaVoOFkSJb2CgVgfd8HSlLoeLSvTNBVTIqTf1tN2b0riPlENpxRi5TdV3T227TraNMc4hvPDcCQE0SO7D-nv2eNtFUsEE5ugpmv1eEVLqHWyK9Z_JanZ7oRV7OUjnFY9VUJlAVt
        - kind: bookmark
          row_index: 246
          token: AiIYl-Be7idqDdmeFTWHOsuQiRHzaikKgZSeNQpee000X9kxeEwiIMpvHAQ4fRX2GQwY8vMqDN2KutazcmEJGEbegzFPeRvUb2vCpB1KUMv1TpwrJNwRg0savUpKBeGzcXQJ7XCgbKHgzukGmj52JhZVtoTygO5SeUPbqePRm3wsv8g4LyMPyYdfScNBRRzwamej7zYzN9C71tovOxOngHIu_i8ckLkXcRI1CyvnriFORkGBqU-9Lw8JQ5PRbSfANaYXO8nHm8rmq1f5it5_gXVdQQMp6XChMuRWogDw1VnvTQrFPRECfr_pB07MkVbSGZ6a
        - kind: next
          row_index: 513
          token: AiIY_LRPCYrbYKGjimkvewOMQoVe5AJI-yqiIsBmSpMadisSXSgLFW9dj6dDcalWCg-JSqgGvGXzBcJ9QoNH5lWtY5A0FKjszykkDYSlcNlluxDBohXGPpOD8FszIPdaTIPDizaNu2lJV89ki05HGt07q279EE84BdREHQJJPgbIacn3catrhKd8y-x1jX5ZvSa8L8e7Cxetc1XvT1OFmI82HgMIcioYI6Va7DRm2bzLHEjUAm696wTJpszMNhgEqGv6mTir3wEiZp8kV-fl_9WKc8VHkxhs0pF-yfIi7V6hVlPaA4IAfEV1BvHx6VT3r7xRPw
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          token: AiIYB_8QdwVujNjwHuHqp2uywZ902duHintumT6_k_vJKSGnV6ybGHu17kehuYqsdNPcqcUAlkcWXPyXOo2zFPLlnqPlYiGIaQQAW4eW9d0ku64AU7Qq8Hs8pah4w7hwusAFkyjxhGYCcL4e6GcQYhyh2M4LJmqJdYasG9hfMsK8J0ocu1_syQDc1QPUNBCsTnVxNaOwXCYyJ45uxU3DenC1GRrFClRA7YonHS9_I-sE4I8v0xpSHzNFwIf01GcFhh16WwijxYjA0fqeXhoA67Sq
        - kind: bookmark
          row_index: 246
          token: AiIYRTOlpQJIgk56oylNdDVTkyXo5-cc3N7HPaQ2RB5YjNTRY6-sPs4m70gJYcn1cWfpfe0TW6GCOViNbgOJ-fOWEOO5vNgWIN5YhZZP9GTHwtNpBPzAAVW710GwE6O40lSO39gQ8_GdgBoZjgWXhcOse3NDrWwHOLGl_d4YaZwRa6senX31fF5WdTTp26jQuQjXnqldgf-yvC4grvnrtc_8B-WpZJd3EEUhLg6hx_gbZYF2SyBidAkfRlyUHh3SK4Zs7g4-f8R-_oZvEeFphye7l8sLlb2XcB5cI6a7Lkf3XKgHIKHkdiioJnI-ggo1_-18
        - kind: next
          row_index: 513
          token: AiIYmUeQ7FEdvrfj7b18hvfDQurNGJHMyuIAz415jYkcHXT5puFbgLIzJ0wpZVohbqBKBQqKnEWZEqWTWdTRIjYFfpfzGJtPqhifVFzVUgPPD4MbEHIsTXJFxOXMyjs2GUQFpBtWRKRdGPV2Z2MPF24da_xGgHuv1bdNN8odAYTRZBJSSJ0SAbXMf6MeyR_WCsCk6mTY6KwRmPa-cJyP5ilErvLN1DINNSAqdddI9VQEfJmYMsT8Yegy9PKaf6grN5nqI1iMOodYOVLpe5KYG_9E7TdJ9pNafoxgZOjDx-2l62QbKVKC4PSrWU3exsTsvwRgRg
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: bookmark
          row_index: 0
          token: AiIY9FI-41DkF4N84VLWQHXpvLM4OfCf9gayKEa0_SXozYLxpZsEPUsOqWg4r4Qqms5Vl3E2_sBQKGbhH90NTSbkp6MSNjZawFMyjfITHvxFaRbzLOhvq34ApCbKgDGNYzyUHW7wLZoFNQ
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qP6WL3aeWIFMW5X8g4UaEpffoaNRaXcebrNcIrU-B5108GGMBwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: AiIYIL0_s1nMJREattjFMVrI-DWZ86OZYxW1CzBm-iguPTwiaNMI6OmfSNlNMbMERyqZPi5qFwg6ocHcE7hjTOaomnIZXdbvu8ZHWauxHrXX_UocQx-c0PEDrrszBhv-LbYY_8CtwHe8ET9EJXIR-P7QSPbrlrTUO-RkSzfjQ-SXQSmiIlev0Pf1AFK0N0LkkVbgmDVv2-IWyuzhAT1KidjeQ5-WY02sH85spJiTWSv-h1AgKLcKi0XdTV7kRw8IG2W48nB3lyjt90B-aU9tPed00I2zJ0cU
        - kind: bookmark
          row_index: 10
          token: AiIYBEKWGTTZUbMStI-I1XlPal3OerUTQmKV82B3gd2WssaSgHMHB2_BO2ChC0JViI_5KaUFIxgIuKcZltuiM4P-68q8VLLb1WQmjq0O8xOZNFkmXVCQXghFaBSrZ33mQ3BUsgaE7PtCOP6ddQh8GZ4SmwDwxrorKWHmY0gTtQdzW2gCUt61vrn9i5x6zoF1CirC5rDqqrh7Lnq-nzC7Pq9KyOCo5sjmy_myFjn0QWWjpIhV4RR1jamnzJp-JZagD2t9NIpcXbECFS_0cC1jlIAZOm_lrYwescc
        - kind: next
          row_index: 22
          token: AiIYz7Ofe9td2hxQk5FKn-th9geI9oRvQno-a3w8LAZPRLKeX0doushmh7j3Yq89V73ljD02z_A6Dr8xXNoSonupXJoPn3dOcXGtH2y7FpNAiVBCDcf9sfE8qv8dd3XB2nkPshBEQsvF0lSFLd3KYTqwjrkovxvORa0-LIVJ92-oOa8IQ-VyOQn2hH9ym3obn0Q38zAD-1EXWo4LZyF2kiEdWX1BvaNAEoRsNcj7A3Bp6lzn3eiVJhA5D68OzyUJynzY_EuFMrliIABYtsGAd6MrSuRCzkYlReGk7zSLFg
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          token: AiIYhParpWGH1G-U6AHlBAVqEDbm_Kk6fuK_bd_fWwk6J_AEha3UyqrcvrQQeTGEorJecg-bj_NysDyrh9sEVJxWAa51ui_xb07MIX_91J4OaGMgdxKjHKK66OQx-fLDAmOSWvbhUh9lbfzFYqz5Pw3xxFZMZpMqDnTX5fQk3DiXeYEMiBqKp_D36Wv14-vbmI3N-yCUvy1vQauCceEFn6NI6exjALghDCCceM_BddePMMusQXSCkFjWu98wM8FJJH8U-ktqCCIUMuv_jHrqLMts2lu20SP8OLyw9yeE1U2lj31xZFGF3yqCZ7_wiA
        - kind: bookmark
          row_index: 10
          token: AiIYSYa1LfYEF2z_jsmxJsJCc8Uw_XV0wb3TogbkDf9YruhzCB4yLWSU8mJFuFyX0Eu0HjYiOee5R2kef47zPeP0kNIx9Sl_9e6w9aFNxcmCT-flJ_Cm9zZvnlLPWGKaiopkZODJGdoo5nzpbH6ozkEtjIKpZNw0ep2S0CbjjIpiJtxx0rI_2QWR7vyMAEFa4qhhW0L5GxJRe4soxhmmBWs4JCbH_CVt7noWNerXc6XlD-oIBE8CPbCZykT7e4vAwS8lJvyA6xB__bRbrS3ZLAc5f4ZzhqkqUFt7GeHIGudxmkDXMTZPazCq6KeyrfX9yA
        - kind: next
          row_index: 22
          token: AiIYO1KcGDApi87M9gL5Exjr-HKN3kjCmKzuUyJHbIc9rEzWSMaGy_1ouWSCyJ1KMB2ux6TsRWVIX0qN8uhTSNq8xrspLc0QD-BVjLy2zbe1V6u_FFXCkqfTrTvSyI88u_kS-VTpyRkJX4IXY5S-aLI6O6-H9dNR8M0r6rfgXO31hV2XeF14Ks-dvaLVHG638n9i8L1Hm9V4mTSWO5YY3GnpkJ8IpDKpHq-GdzzdVVj1Ywia62AtYvXWbMatGpO2nNw1Ybi3duJzEAV4Xh-gU0-IxBfzjS_aVcl461fIMwbKA0BgzRQ0gnjw32o9tld4QeM
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          token: AiIYcN_o0VkSb2VD9RnBWs9jmM8pzl6_niPA5V5NCLKNcYyg_94V4mKyfIgyGXXSuxQenthGkCj8eeEz8HNkRHxqNrq9xZ_TcgAlltZCl7OwAL5JQh_0iiYUqXZWVymDxjfH6QdUL-3NWfPwA6xJB6bSH5SZyq4DJCfb96ABiZvA9eeWsM_Mr7zbaE1w9A3i4HgUyJCfp2d43jFOl7ghvgmT4_oTiA7cQv3C9hxHfaF06hqf2gt5JXg-RfGsTlAAnzODyUriAr91QJWI-NePlvclJFAA8lswExEtWmarcdjCRjoYJfuP7Ohx4wm2ew0
        - kind: bookmark
          row_index: 10
          token: AiIY6O1ShtLldZNoSL5rkVA0U6Y_9evpU3jzctlfu2AKwqvuYg_4Ke-9_dlVWCVm9ShTHqbUvjnS6GbPxkS3wVm3IZyuRRDqnoPBKg6F5E2b8IZeAzXxJKa0kR-aUNO14qP2xLjtXb-5kFdJ6bXCYIqa7iJCeTvCcMeFbsHCMyHNLndtQg2_iV7DJ57gnSzUAiTRcuNZ_w5RxL32vhwzKOWGW3Z83pvs9_2Qh5CxDOVoIbr0FR1a5o7Mwh90jf51-L0x6YDg8MUI6TFupU8XbDbi9zmCE8SJiMq6hjKhb5EULblYrZ0LM_LvYSUW1IYDuw
        - kind: next
          row_index: 22
          token: AiIYxKuUfaS_TZBm3dRw_igf2k1bsWzoAMOtLLuH4Kz-FfpS_oSnvu86CN4IFuLyUJz9lzaCoHWlypsvfjBiw0NeSz4fcAEOe-68vK8OxDzckgvW8vt9MpkbK1oerue4F1PGRfrF2D-wmdY6Q1A3pBn7GlSlaCjSu5zCHCVsSL1l9CmY7G1O_fuYMyjhYZEEdvNeA9f2RmhLlJ3C9F3P67LqawL3VYZYdVpTbULTs9Rnb-ImfEvBHSky822kBhfZYnBZQfYJ-PiuFZmGC-F50X-mwg3S_6ExOsg7dgh5_Ok8Jhx73C2z4jyMe4Gx4LqohQ
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          token: AiIYhFKtWikE71aUSV2FMCzy5oegkM8QvNga4bNr_fVlmZUoICTIF4wEyn6NvKOqNy-Wu0JUuplQ0huc_h78rpg_1_fmgpHpI9Bi_zdnpUFUsuD0XsLON9zfkjPODnOEhMiDI6Lrq6_S9SfjZ9rQC1cZhJ1q5W2wpwVMoujJzNg
        - kind: bookmark
          row_index: 53
          token: AiIY1RqWw5VFCDkHhbA_GWISM3o_pTPrvmsuD0DwJXSbhsCLZAesLseJtPgIgmqR7jlU3SjrLmFyTd6x7jBFSggca2G16LdRfPY7NG-9jXIlsdqShdFD9JJhb-jodSi2imqSA1MwqX2TSJgXboHWuG_Zh7FzOoNEPDggR5_zaG2Rjw
        - kind: next
          row_index: 110
          token: AiIYtU_-Kp6KvlkWwBKnTPKp-YWZPs2OQmK7IGiq89YcN8HhR8djCbscZA8qQnI4JNKNnptKWfu-20XooGTp7xGSqHyLeHH-phYlLtLKfpZq9Qo1aepdbqz1zq4EWevixcADwX0UOnCXSCABIFPBaVDxZuEHQa0N_bPGOiWyXlQkN4w
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkD5bb8KclRnVgqDhU3HRfXGGbXA3MsgxChSM3SWfJn14H3WfNHojG7-my2LGDVI5Jk4rHCg_Gg5L5YTQPBJByKiwpyHQGE0HbTWrlsL_4fcoYHpj95Bnpe-VakzQygKlN8aIqWfgKp80-W1OHfegKHZPmZ8JxfRtg6Utja6hSFU9VfN0j1vCWMJd9OlUNw6QCWumxcQYXkMZHBqrSSvXnN-_XxcXypkSESpHkKLZqyK8lbGn7OqSTfMIsyYj2oMdQi7sKsmQJFNMAWmUAArzG16LV6RrLO0TmiH826-YA7OOebw-PQnXpXNo5fIIupxRMSk_OlX-S3tMLDNYnBNVhtvCHANcKYwL38Y59yg9w-tGi_Uf8SJJ7k7gubj5XYTQv1OOpLQHNtdx5mcou1sI1g3lqkTG0vOoQgwILk6GQPcctFoQISgf1bRB8zILB2oHKNPCZwi9RHDtl_xzV3QuqEjMjonQzgjexuBOrndSDErX5N0K52F-G2j5NQYbtUjERGfWmST8yJGC285d0DQ2ocwO7cH1xzgmbNex6nIfOPcKbyEBsvlhRh3f7RxbuZJmPkth3qtOfyA_145roKTKYmTO_L8Hm9mw78yz8BllPLtVCALk7Q_rq0OLlLaqYc-1SbVvCNnZaunv3mh2SRep8CB_Itrlu6_zoWUiItTeF1H9Vo8M2msH79SKX6bpOqH3oOBJOCkjYpjGcLeb2BzD4aILlQfHsbENq42-iWwC3LDygFU6ABR6xLVKqKHXqse53sqJ7zgqQamN1OyjzjEIiirF8ZzBmedW4pZzN6TjP2-bhOKWAkkPweo9b48ZxBYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: AiIY9QH07-l806bLFwF3Cl2kyE9mywKl6vZOsxnY2jYYeAKRD7PW6LjWrNTOOOKjjnZa29yhlfNCBUB4wT8F4o8v8bAx95qNFBXjRnvS2KrZypyOVrCUSTrJzFkaFVk_yOOUreOyviBCzJjXV20qTQw2I5xXME1ocnHiLVQqLOCt-2zwgbsed5Pnr71K5gfwZGW_C1NGaHQ6wc8vIAaSXvLKOhCDvUhKnjsdstk9d269w-rND5S_yhj43EoBF39zMs36kewGwFQBkEZV2u4
        - kind: bookmark
          row_index: 182
          token: AiIYKU2ij4kMTxjptHlb2TGqymU41K7vFaqu-AXsSAGZiJ5jPRMqfMVMZnq7LiR4PWmqkdvZ_uPS2gufnFEXw5MMFTnb7--ark1uTfT6764O8tRzXc6ZlRt-MWYTIbxdsV8ylco85w6KxXFqm1wHVjdHXrGBHIkaX7hzmyLlzuc1Z5FOHeNtKS7J-AsE9Mp2AxxRqBMrvYJNdfrsJQ6iDOpRBsdh6bCXuHyJejm0Db7hTFnoFZuWG4YpW1951o6KZVZ43cg7caVDyjnVkFft2a9u6TWFslYrr4KdCdagXPLj
        - kind: next
          row_index: 380
          token: AiIYQGybleoVzUAsJmzNjfPQGHMNcVpmUoHEAxNSnRm7Za4ZFsYus5WHxGuu04RThyeLBeIkrdjt99xg7wEVQu87fLQDPAeeYYhJj0FTQVgghWlX-IyQUYtJYwTuL5Sm0-ohNrw3ovn18752LYHGzdtbuIKwNkjof9mCQJAbSBIwsDjzZJtM__06q7bw1PIUU14V1Tk8P6yLX6YXUN5iJBCbv8cfIXCu0IditRn12_OZ_X8PEBoTwLhM8QjCTHOlvB5JViIe7pbA4I7PMwjKLrxmstQ5TeyfaeQhrMtZ
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: AiIYli9pMAJIEJN6T-ZgxtBZaIhXuab5EJJOIbktonnmrZ8pdIHc4xzfn6OcU0ojgmrtUPRXly9OilqsRpA6YXMgQNQJXJXmHaukVRg0UO9p7RsBdgtmSMIpwcLJ5LbNmLWggfHvW3YB8p38-78kbRgg7QcmVA3K_bVXRwU22gwWuqz6Z3tRmF_VrW8p5eeMXEG0BEcnU8m83XlBBLWBWC-kiHDTqfACiyxBdCCXjgyR-PkBO2CjxjQU8qu1sjChXSPlIoNUg2EoSCE5
        - kind: bookmark
          row_index: 182
          token: AiIYp9jSHrs8H-pjXrOmXEZ0ozt9sBoKJ_BLdKe0tY32iEG8EbfC3f9QLh9vfpSDRxsGNRzM-0bwH9s8S0bExAHQDPcCvQkDZu9S2_JV1lL7vzcGp-s3fM36Y0Lg3ALQyPsvYatOwv-h7C9f6IOA8jVZW4mwu1CBsYGCPkAQ7USeVMCcvmw8YoRn1Df2l7AKKcoWYGTcJ42ypG2IQLyc4bA2MQQN18XhibjHZRMTE62YJ8iRtChnFaVvKGySrKEsdhG210WLyB0cjhrkq43E06iwEJ2kETdRg6ZhqEayEaBKwqElaazFJ9l-Dg7b3zu9ZbP2
        - kind: next
          row_index: 380
          token: AiIY5zpcc8gJsulXATxTVUyEzvHi1aGmomkEflSzVF4aa3Q038NcwbYKbMWEFoSUsuP1qiTE_UKhfRIcqoXEIGtLiU5enKw3ScFRrgxw2BiNwT46oNq8FgYu4-1vZeVe8muIKEZ8VBltBKX-R2YfkPzEJw4Yufe1zBnEgHSr8T7T0XX7vqf1IjcBr6hxPQ5UjGWJZkIeMILLODO8-ZI0PnizU1f1W876fYvnSOLd6_oWg03StbkTNAvsKLlSkNIMmQpN2J2nO7EWGt00MiIxS7dcnb1993AZT5gzQ7M4FrTc56kJR4TBS6kxnQ
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: AiIYv43CN3Tqp6H0LTrtc4MY9ZqPIhaEy8yTfSxUHX9Rv2ifesiTyUs5viCh1DbI0Boq_HHYDwcfzzKpqJ_2BKIYaDW-gy3GS0_SsNrggZzgXqTanMl4hwGg8cgllr0osr5WWSRWGcOsSZVwWmvZbOkqjigowooBIVtxL-y8OghgEQHP50i8bwDnC_AV05eAroaQVXlGRrJWDg_P7ZyB1YZT5fAPocOQFj8OpSEysbipa8O6aFk4
        - kind: bookmark
          row_index: 182
          token: AiIYJBwdZJe2YddiMMr8ggEe4toxoViUVXncGU1hSSQPSOyKdUP1qslp0TNxmJHU_qsTrKdPAidx0opWieg9fDxRFGwwkHZVC-u0rB5p3deZZB96w4hQJrJ8gophS48T31DthkTbFczCq0ngRnmPbE2i8MMwLKXPtb76Hj018-xi6tguudsSQHd2lu28-b6f_Ktaxc3atiVouKGFSLQQOf689P3KZHq3lyHZNRhQ7q-xuY9uWJTGBIyBhrolR7G6TNbKKfX7OPZxqfQoPowakyL6a2qh53_M7oUfOgqZIn9mmNd_Iz93IoXv0FbfB3oLmjeaKnzvwXA
        - kind: next
          row_index: 380
          token: AiIYp3ugnrfjYQaBKdLfNlTbhtslw0MV3r7FQLqCrrgk0MTBRfuhw0fjMN_pUpUWexCXlDUUtIKtzaKyfiQm8IdvTeblDiuZdnZ_zxvNlZZxo04aMAS0UfhRfZhKltWw9Ue5ZGDBA_culV-G46MbRqFmuRCM7XV7enxF7O70Nhex_LIypN_Qn4x8BTivmNJwVsfBW8wHIeVqiALDIq8ahoix9gghPY8jZutareKJRzx60JFB3lOz6iTwo_TH_RoNJ4XNQPdrcyFKGavYOUL1QBwaFKg-nJ8odoNNweFSZFB39YluUe6tqy5HxU-AoRkD
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: AiIYqoAzyPR8GU9EAqPLSVZNURpsJkz3VMg53ZF9-k7YUXpJ31CNpsakw_th_-7ANnb_FwMsxIitZeTCF8BOP_szr2GZ9ZneBJ0rwvyHA-sk4dtfYX47H8qHFQKK1H6DW4B3oF1DednFeAoNViNRjlJKn_OHVSdaf8c6EM81-quD_VaLcg
        - kind: bookmark
          row_index: 52
          token: AiIY7xE-EHKQpoRl-s3nLa3BFKq-tGbMHBpJBYdx7e5hP6Xsf3AQ89sPI7Ws8d-6F3fPXZq-XNDOI-iIBQzIKyXSe6Lv12tR4j3xNXtfWl2U07AuFpWOxb84pwHKGO-8zLn-h4uVFIp87lsUZVi8FFA6BXtk0tSb_z-PYdCk86J29g
        - kind: next
          row_index: 110
          token: AiIY02Txy0vjxKo0ZtLpb9jK51DtuV_c3Yrzk89ZFqgaJdHAtb-2zyOuz4zYEGxc-O8cytqzsCl9ZxSKNKQN74Q7u6DaUM7ublj_OSf3ZjMFWWOzeDR7CUGXTSFuekPQAIFU075tv4iFowswtxxDFfeyAn7wbZwRQ1-MDoGo0jZ8Gw
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwOZgXTylEO4GPznqv3xsf1POvbHY3GWS_YkH-AY6rKtkgNtyPMTjGi9bDZBnfY3O4ChlSYxMfxruchrKQUVDbXmPcjr2bfa3YizV8_2ZzmJq5BZcSKwNwRfmo0dZ9IS7j0Irra2EFdCFR2IKIGH30675rXD5VpoQ4K8akUfC4RrinpaIlqxd--Ju1ROCGEBmLBvjdIWHowiE6S0v4ahule82VVXGnGCxaQ4TIPgz9-PtuUwJfI5jM_miYJpSI7v6yHeZQDNlDPzyxmauU_34TNVe1SxtNmjVEf-j5YyZDu9z3Oj56PQ8UXGV4nhgrJ7kD7bcVLOQ0F8HjS0ycKn_hnqg8LZNOV2arNQeW6YXY9UMV6nqhOMl8jcrNPwyMvDXY9U4fm5NxVxx8_8DyWdVFOVtN1bZqchOKGfZyEEjepyHGO83j5NyW7Pg2fYTlVvjXYux1eiUtkXgHxwEN5VPjkyVQH1n4ELChzTWCxv0KeLu59mq7th-gFYioUI25wzCCiI1MLn7OmE4aENGaIrU-CVmEjNH-6dyH01hIf0OOHSX1mu0TKgVrHDrQfiVE9uCCkqNaFfXA4tgHrnEsMIHLxhDIEIlqXXczkvxmsNIYIgvPZg2qjGGj5CjjxV2Zn3z5pWdWQN4pb3VktH4yEhR0o92gYmOF3FNAn5eL9tHcgvQXNjo_b9uammnZYqv9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: AiIYJu8U5QH_SuiyROPeK9OTMOY0lmXocPwhMbQqAtC6ReETCuubDZ5pNCHyJ1lFUCyG3NjiMxa-Qy6uj-tyYIjUGbxaJvLswWSTGR7OLyxEKrRko8Gjb4tGBrXugopX7Zy--BMbrBi1H2HHo8ETg_S2ivi9d0NSLCcaj5ECJJZzwHN1o6TM2ufAjbHZkVBf8LbOUs04CUg878uSb5_y4vlUalJ2nNJpn_ehqyDRMdwz5tOd3DxjSM0-0fkbAD05KClC_9-yao5RMhvrTn9iKt7HQucLWkD-Zqjt35bezRrYrSy73MGsTQshEHNNTSbv
        - kind: bookmark
          row_index: 148
          token: AiIY3XFi1zbKS1F12VSBqUO-aRU_bhk8xtmRG8Hjb13ydbJAfXzUiZizgfONQXJqrTeHnhH8tkO5GziUwgh-fxKPLywH5grySs4BiMZBT2YHUKwBiXWwLqMiwZBV36nDgdJfY5bNl6khfRg4NfOv9QwZPZj8Gcsr_KPWjLIGPbL4u9wNR_HJ4pojD_3i0biqYV_A60PeZxzdIrEHfpPDKfHn_zdVDFmfYTvK_m6KpmksgKijyO5_79QwaWxJFaGCdbpvkPXMQPyIjsBUMhqd5pJzWMjXsfza54QonRBuNbUJRH6hyv6HTiFy8rlWfFo8hQ
        - kind: next
          row_index: 308
          token: AiIYWGoSBWOY4hFw9wJ_OKva8pci2WgV1OJZXEUSEev20kPIPQ-9EBaYJ2vPcJAmhgCJGO1sZ_-OcUiVRBD6murph05CmGyhu7SUa66LTvuB5jp6m2hQlYTs4l-bXhSMInwloNZZXoXrMqglFneMvNOwbsHAnd8oaxqP5BnfYXhHSBtBqh36kaC06-GU4Jh8gZ03rikN8pYH-9myAI_hwTADxbAOkZkMWgbROhFh_rXsaeomxpOz3sBtuDBbdULsNGkGW6BaN9HCsUx5iLVKdx0bGxDGUsFKYNV6oGRQ8wYk3lr0DdKjfXjqlUjVqg
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          token: AiIYQFvvVpKXZnqV8yx1HfAwjck0rzQU-N7SX4A-J-j_jGpRodS8zwoTPq0KIUHENjDUHNZwsDnbU_QqtuSpE1US9QyOMxB1AfgK95bhLm4A5erNubr_oaZtytD6j0SWdfeDQlYh_PebSyNWdd-l9ZWGr1QOFCYfVH-5lyKObeQ8PDYDM2bUPCCsxyMG-vZ1ant5VsH049HUt1qnKxnc6WTlCEGI90lKS3c7i8nBeJtcVMh2579xEvx0qGgwdybgJn4VoJ14O2CU-_idzU7RNNOvcJTUb3w
        - kind: bookmark
          row_index: 148
          token: AiIYcEu50e4ZFOoyatIn5dOpWrUvu9Q5UeSD67si9Bm-u5TYvVeaZ0lX09IteetDiRNnaqUrqCrCKEFLf-rARxEk1PAWZjV0Kp7fgWrypvhMw-S2FRQ0wE0Uvg0t5ScoeIWCFZsBGVmhywbAHCI4OrFQcMA2XJhqN1arG_yCnfComwPVGCRRAeiYJjw1NwmPpEW3q4VqC3tZ6GSLp3w4jVxcyubmeCy1S58Xh8cQewB5hYp5-fThv16ZRPWuGpDMhJOmn2TlnHzRBXhwreCMXEQLTtSf9Cdk-TF3_aJ985d8TsLjDdKXudBIRgV03LUEyMqB0-s9yve9maGgvRp6exXPkQ
        - kind: next
          row_index: 308
          token: AiIYvjNjfCxoWET8v1_IWfVznaOM5YBZfuFgvNKGsNHMS6YnhvWwA24ZQ0KM1C26tZ6kg7LymqeDoR0uw-nRa88A6MZAyNA0QlslwQrkOjeirSoNBeCYn16b0RlvFPGRHK7-xa6VZoEWWose-nKxrQKx9uyImnB_wftsvdf2BLFHT2qkNAXdsPIQjUHsq3v4khpRiGVT4ulFDtuSszTFP1Nw0i1-IBzy4cYZGTOOWRwzd7DJtVtW7Iv9bdLikK-yGrhqvEPqwOe7PVxyOQ_3y_3k4dBzzLSC9NMNGxEW_G7Pb7a-oNckX-rR2NJVDDk9P91ZSatvDXRTVIycFll4YwiTUp-Q
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          token: AiIYaam6NoTDVjZFs2NND-FB-w5QKpQKBsN_SncNnXgosW_X-VHbr0jafdZT8i3A35EmzThuAkgt1SoljS6MJTdh0djxEoGjegeYS-dFbMgmQN5lWwMnSItzDVEoHeTPI3heKSnXTmvc7LbSK3U_u7b0GN1401NtuvKmUpmAxsNZ3affao_F_sqFQMe6ke_4bRrgWcMks32MkMbVANeygC2Pd2MO8VnpNd5i_JVNN0oIRchpD87Aeyp8cYmA5TlzKVX5rZJeXDyUgjli3-14-t-lGqJa9fqXleCf_vmN
        - kind: bookmark
          row_index: 148
          token: AiIYPIokL6nbyX8AREprVX3wyY5GDhdVU8t7Lt9ApENwsWIXqAhmBcjMSDTc9v4Oz_FFEJLcVviQKQedyFdGn7xb4vViRGy3jTB-xehZJVP2slb-Pc9fSoDIDrA49Dz0gYpsVxwqJQrqN0OOMOPs1-GKhI2tkg16D2TJGeaD3hyv4HsUmBRX2FrhYpQHPUM51se47F7-2_Fd84Elsmu5bnB40fGlrRIu4y74hsrgw-15S85uNQUrsI5CEzlkWJMUWqrVsEGujj1H3ubBl-b6uhJUP9Nx8_xzXcwLRwphg1CvSBUVuoz-k-jsb6rg6OVaSZGeODCUnl0qZeve669XKBwlXfN-8A
        - kind: next
          row_index: 308
          token: AiIY8jCW1r-Nu3g9x8gnVezPRgn-jJLzSoXiueGcOb4vXO0hKsltP8bXmPAJedvTKxt_H7-xah27xrT7TrVcyidRg-Vjk-wO0YmHRJ83FpXsitBS2ggYFPAIYdsiIfwREQYKHoO7euCrnp0A8AD1hVVrXrbUn3hju8Zlbxp1ixBunXJhhVXeEJ-Vpxy1x8Q-kkJpGHXWQIubJMjOh-c1I9lTrnQu9hE-KDgPFkl_BC-MklB_25heVLlf0WNQX6orWPeRkuf2rNLVnksTrDRiC40bX63x2QCVctKA5IrubYPln_Tfuw6mytQXhrXyOBcxeRd72lthpXepE2t6ormJRbfxh5E
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: AiIY8OHV7D7pN0aEvgX_dA9dbcEFyNTuA7O70akxfjsaQLD2tW1roJ2sLAiV7GCTHYxwi3p4QrtxmBpXq4FWqQXzjoYzT6D7YeYU02WaonGyY1HGsUVpyfFiL64t0IKqY4d1gyOcvXU-06LDw9U6jsNSXZP_Rv6NBlInIEQXmq4D1_mjjKU
        - kind: bookmark
          row_index: 2
          token: AiIYyPR13advfZaZMYJJIjM8O5c4WxQ08EMdTpHjpuPLky_ftk38d90FnhpbZIabxJWM6sVzwgNyT_1VUbyiEiD9foiPptl2JMe52I53M7UNvSCULA-ntG-7sqdKJgoAfXK1V9Lbye__ULOmK-qI2fwFnPkDJQHJzCgN2LfWYHk1MwC01SM
        - kind: next
          row_index: 5
          token: AiIYM5O8acTe0kU-UoKSC4yPb1TQSJnXTEQIgidC1yjSRD1YxNh09yWPwoZSmpUkiM8VrSC-NAzawi_08Ijrm-osfG7tG7bPU1YvrxEyNAk0O8xMl_y6RmIG7pHA87uizNdjs6LPmKSEzBhD-dgOs7y3y_f-uXWxUGiYinY2D3g2A7dz26f0
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7h1lhtjmjIe-F03y-OtY8zhmheMA
      tokens:
        - kind: next
          row_index: 4
          token: AiIYV0-j0ngNhKFuI83F-dOWVCy4xZfoDUyEiYFECwWm2OtGOC4o2q9algjLVuSpoBkwYiLOvBY-aDLGZD31K1aMUW4JTrJ8Gwtn7ULv6whuphSxutKszlKUrM9g-Kwm_NKtN0J2GXNMHqreILesQy62CdxSUT9IJF4l4UOqzUaoRM4_L70NJfGZByoHlDSwjep3Nr6vLzE3Pp47vvIsH5Daf6LWWYoSzRhlwDFsJBdA_HenAXynpkPmHlpflGZXd8knENnqhYCwBJWCFb07mKxVkzp6mMqaxStQ-S541cc9hP2NIhMATu4GEbzETbS8EBg
        - kind: bookmark
          row_index: 5
          token: AiIYTEYC5mZQQrTXIMmjN4apuwDXluZ7eUWKGrdBYX5eTUdR2yZoDtXjQDoW6AMUpqRJR4sex-gqpLMZl4FIG7-eDu-pjv0wQS49qz6qpYUacY-EZaP9Wd5F3SA_l8V-3XudDWYpm4f-JbDPq6iWT7sy6TljxhtJsFA6nO5Wwy4fBIxo4Fmu97GGsnyfRA_m03aGBcvtIZe0V1WEXnJ75Fj3iAtT5zs4h9RISbJLB-4CQdoJ-WlUUXjZjp4FY7dowmBxzDux6lDfansrha9lBMWnfaVDilaWJUb5GcWWt9-sQJTABUhc08I6fW7VHNs
        - kind: next
          row_index: 11
          token: AiIYghXo9xb1Wbww8FYPG8Hm9T9fcpLvkAEnB7g2oV7yFIrHgb6ad2kncJVuGspybCFCA_uXMw_h-rms_s6Lts-wJ6gZV0JiBxKw9kYKjS8BXW6QwpwOp8qebCIjGzkGZn6eUSt63QH_a95cZGggsB7oTokR2nq1jT1YctDlXc5re2-hF_KnQRmCxGAZ9IHf6QVCaJ_cjWJI7GacrjCPZ5jNUVlEBINmNStCFo-KtFYrZy3LF5VhjX3kAgx2yoAfodzqve8j7llg_Gf2VUZCuMw4ZYHIo0QmMl0dvsjlNMVt1F4zlUtYpPxKpw
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: AiIYUNTaGYPy4eg7lKeAafkqZO7pXy22C9vE_Rad_079AiK6zd_d825plPnjd1Ii61pXepe1zGIm80XEaW-V9txhY5AaY-wdmuH-ONGC3jzWw3OWLJPHrWq7ezU3ks2y1FWpFQJzusb0JJKGYHz3YjWPeSfFagzGwD5yPEfG7dTrb51t6AOMCmOtw42T0DS-K04wpPqrmhMrUufLlUVvfvVbV3HRdkrKyDTye4aTzyxSdKP3FgVr_ZDGoSvfaJCxbSRuMSOPbCq_ZIx9XDW9GHAsYRr_ExfjJJgK6dvicaIQAuY1yGKRgrySYDJUJzHH0Wo-eK401oMcg6G8CpWgYA
        - kind: bookmark
          row_index: 5
          token: AiIYVux9msDYVEgBzMNLEDzt1mqrDXn4-P464YNAD5s8_VplmpSqC0obdFCoGJ0oWahopNd-t1Mu-uf16FQB_zy5rk274h-h-89S0ozGdREdSQY2Ivi9vrz3TFrYeVT2u-aEF6fmBYfAE_knT1airlS9ycI7RwJR6Lz33NathTMw3aSCKEZHKcEPQ7BCP73hvAAFd8bJ3MzuuvIVMNWiC_lYzpWn_LFzRpdoa0pt11-DWiDGtkhUzKS2WPaylHJkaZCxMa8qjVVMLipUVemsP9E_g3XELPf0joAgFHaEZkTFt0WlDaap-WBh3uMPllPZqTsvj4Sfvt0ju9Q4RIMGJQ
        - kind: next
          row_index: 11
          token: AiIY92Wx1G-fhptDh0bgRy-__iK70mlJSmldsvyIsRqBD-zLUgNZJyubAZj-4mjdnLysr9uLOwiBNO_DWkI8opYaFslYmnYI6Xrm7ZLzbPsIX4RlJGrxZ3nTlhVTNJ0Nl8FIf27hnWWWts_0LEVvemHQ5UnPvj3STWGgGFzWybf0HVeW89WGNQRRo4r62_U7_lkyRPLahYNF1pbOZvSm6Cq0Hjm_KUNCjnTHcWTvnA5UncJ9GmaaOdop0Cz_oOoOkS0dZ_KQsjTEjMNpNeHnJXSaQcz_aEVc-MkjRIyCuXgFoIG8glqRfo6qOeoPmsQW-R6gLPAA_PYoUx2P
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          token: AiIYtglUndLMQWsC3YkHfHUyizew-0YPvD5YP8edAwLj7Rxu7eyB8_rLT7fmX-yX9vlki27CwTd5BLhG0tTHLswbYbzyHcwzZikD3yW1RdH-M-XQqwxzJogosuOoqGNCu7PATw0saiim5EngEX21OIDBsHLvQgE6BMI-4xXTrMwAAcfjFrvetaS_A6hx6WAWPlyiCG-fCkggZVBNLKTG78sC-o1VNQ5QVsODTgATBbEbaeSH_crPIYpXUAqgqd5lg7Nxf6T0XB7fQRGgzsi3Q9X7jkub0Kh0ATG7KZrr9DP6lPuWnWcR0s75IL3p6Wvu75JAtM407CiJ3eBVIGEK6k69JvX_JdPxlhpqQC4
        - kind: bookmark
          row_index: 5
          token: AiIYq7Pyy36gs1DM-FzzcBbGgWNQcyYSrEygKKPcjvFhKMvX_qM0wVY0i3RUUNT7opAWn8KcRDu1I3wdThm1yAi2DTnWSSABUHCVkIHUBddtYwuG48Af0QloBOnQNnMA8f9zK5tbpnpKyc7B6Zj053VFMprf_5BD1twL5DBM8fBM8fKrbtlFlivbtfCSmtKo6T4O9wm6VfvlYgCp6_wwnO2ucSrqOYddN-Di1qMoW17DSSykWoLZkxaA8SKcuajX5cBaRHRGltSJ5UTHmXYawFkTNuCjytM4wR89M-DaeTeUKl4f9PWuEWxCx5P0PMfg0k4tYWKSmSXtKB-SCwi3
        - kind: next
          row_index: 11
          token: AiIY0GRIBZhHkntYAs6yka-cwAv-uJSrtYo9ZuttkomeOmOmFRObZxhknnFAjVzuxso2m0jqLjWbhubrsiEOchzOFxfB3pPcqkQg-bokAuol9x3aK04UnLYiyZ8TTVmAAPCRQXf3sBuBd6Ad8Gd8Ti_29PXOlER2PJmuuTPGre8oNlxrKX_QMfDllbGbyJolOk9DzKsF3CFVnevhlFeTnWGJUormcQdC3ZMOxcIkVIcaRatvwrLzH-2mQLU1_yqeNI1V7q7vEbqLZmI_0VMd_AueRe1LtZmYVM9k4hTUFKsBv2YFzcMjK2vSL03g2KWxPhMexrX5VonA2XxZTy0Q5aLf_6I
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          token: AiIYQ1QQIU7SLKQOCBrwCnSKapX7t_vj3qYXZo_BN3aTpSv4ulQWeNsSMqBHTrNlqEa8N9z6DjuZo9UV6aj3ouaeMk6SUD5PhQN_GOtQhZsH-xZ6035gRf0yaFLW7swt5FN9EtQrCYIrRUaJ0wM9qYbUG5OPIqfbIWiJHJ4wwWboSqkDP0nyVR8u
        - kind: bookmark
          row_index: 64
          token: AiIYhgmJW49CGnHW_MmSuOpqbAEjqGqyxP5_DmY3yJi573eHQDFErTgAhq03J3N0cqDq7DFFgwJ3iZOwS7tjw067vn2WzrYnXx8rGNVOg27PCVr72AmNajZtxWyxQsgb_89-T8DNAPdTXzEzs0YWzJKz28wF3yMtzwl0J8QIXQq9Bt0jHQ
        - kind: next
          row_index: 134
          token: AiIYO0_lts2fxi4E78K2jHnBTpb8e57D5j-ByTR6nJQiwqwxJczeHLxWIVPLiXJuDVxp2kcgIIaC-gSe5e4wBBnsLkufse7IOzoqiO6700nm2JoobPvBv2njY-Z_e5LoXYsMIOeyiWq0o2Lp12eiNY5XQWvtxPyK-D9O7yDvj89TsFWcAA
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnz3cUXJ4sXqfyJm0tzOZCcWACewoQDj3Pu6Nb5-6FSCXGoD6j7W3xXKmdcc7TcScwYqAF_0JwZlc81cjnCG7kJB_SoJtCkPPQuXJQm1OSwB0QXPele2GyC4N_Z5a85ayJxtff32Qblfy17xzJk4YhIpKVJ2HnJchSATFcHSdXlVAlZ1zUVgumRIqxxRbMcPw1vuZxgecwaLryBmX8Bxh9IQrR5_gGUU2KvwiVHm6Y4ISxH7HfmTR6ABLwmGC3EbNGhBDYIsWlECU0nPcgDAnnuHyIjsuaAPbhRnS-zI0RuBM-mU-ADuWR530ia6k1MVag2ybiekx90p_9k5X9qypxZEFHpcs3WYn7Dj1x-7Iy5eVnwUcNwFSkltBiDa4GOyRj6pbL_A33zXgoN3i97U_EkTxCoid4aTNwFfJxzENuFlO--DdZMR3Kpi-7RiDEwsCgoHUZqRHYQTVyaJR7MVVSqAIptFYndlccp3HCPlfkJ89e30DJFtfB9UTIn9b7eHCXu0pQj5jLAALlLZenI16p2JYYO8S3uil4pjnCMV3BFAMJZWJ_Idv746W2CiwZ_-5lFdenJRqoK7TNRjsYtO5rOhaWLx9X5NdS2mGO9oGJ947UzpTwFItKlhW9yb3pewN78qyTSeJxvi2hzZ8PQxtPsw7d3EQrkckx-IoqKOECmS8r8Bh1z4EIhF7ewC3FCwDX9fX4mD5TcWyIxAj_gqD7mBAPDvZKPRXm3xL1KdKGFmLgibO-BplH3cNt34zIM3PZ7Blx1SiB_xSwzXTfzXzHwgNu4Cu-8wrbU5t3EgsA7oNpgznzinlRUog37fO0QNXmEhG--kZB4o2T0K9xCNQSsXbhk8ee7yqqGKIapk64wuypQfVKw3MqY2MB2uv3u_RzdZgeJQlHoFNZHOtewcxHgL_RLH1H76kxY27oL_4njaYLoKLrcGF0fzmC8ycM1V66iSdvfq4FG0UlVOswIU8cS0ImGBMNCo0xb8NRCEosq6FGdrtK0ccvX2oYxXhSf_kxieLvMkNKbs1
      tokens:
        - kind: next
          row_index: 4
          token: AiIYhna9ZgmdyK5-AKKnLRRhf7vrNFWprirgyor7mOtdM4pbwLg_Y5vIlIZEMIrdZ7lmM1DeQXYALX42RPq4-IfEIaG1Sxv6svGW3SR1PouvBZT50BzNxSrJ9jnhzeoYqeFZ7RzvZEOarFdHzfVsLbmwFbC5dCBRr89PLhxMxr7YpVZQeXW2pdiW7k21YAQyafuMDHGCvuglWmSuw00kCH0gEqA1wKmPKgDt3GjF7AmGCo9wBcCl4FY34buuFWP0WbzhVpe2LocrKK-yxkjqY64
        - kind: bookmark
          row_index: 210
          token: AiIYyGaqJnNUkuFJw3UTPIPYzu_xgI7JQVNuoOUkM00_pAOl6WN2zQYaYBKa5eHEqmeyrsXhblcApVHpiqrNROT4DzYKshhxDiD1gh02HdvxVFvtMd0TolV40t7cNzDrlLoRcGWVw-VkyumjpnxjxdB5z89owFyIYkSvOa2FjnxNQ1_B0N3_UJetZjzj_bTLdpMrXIe-b-QmnUAQb4BqdHfpgXMu5Ptiao4j5VXCr6ksnhNqeY3apYECONziSLKsjPmEj3GLjBJiiFtjvvKnX7tfT9OL4xEsblvNFqUYwpw4kjNWyV9YK6O3_aLbNFy0rFtDS8Q
        - kind: next
          row_index: 439
          token: AiIYukse9RQwaMkXNeSfK3fIrrNwULKQtlVPYqOqaGLSEJBWaf0BMZkkddINtOXztqTv8QlAaB4RK_hHD9xnGlNTtWqJtBtHUB6MIV6alQ-EbpmSGLXACSQHstvsfcyM0eoPhgqfmHkNf-Pu6-JxMh9WB8hX0UJhWnMISDQ_9BU2rpvMBsaoZ8PXXz4SC2KedanmpbxQz19T9c7vhyen9LRdAmyrp4Lvhjl4EavjwrhX-fn06vizOHWMJttt5TIz5mHY8RLsH9ixy-WNqjtYK12WFdXondw8jIYkAb8x3nXIEeIaQXtI2c-mw-9gMbfuryyduJBI
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          token: AiIYKIuv5ItIPnZAg7vrf4a-GEw-69vZMjdoF1BAYmNRBBugKUOnmTRSro9Skxx1Tbah_Ddzbkc_hheBc7A-iDd4i4XhzvxbPtM-_Fo5fqGCtGjbmu4Y6moBRJD4hBGMmW7X9uD0SNm1FF8rvzE7qS-bP7YKuua4jeUtpiiwHfdpDgTIC-SqrYiHt3AoNCQGx8IlKMMRtHHy22DjTfS8E8eIJu7d-gajT4KiueanXahTcNKPItYlJWv4DJAn2NvYpEGVOwUvkuX98R_0RGjXNw
        - kind: bookmark
          row_index: 210
          token: AiIYuhJlTACZwiWXTXp8jXO_3gWOZDpEC8wN8JeQWgffOmWRudInJmIPHmosbRao-Gn4pa5lG5yo2KA8Fj04YSG4Ma70uJWcaCTshUHtDBMo_5yrVpPtTkaEYxCRSo7n2P3tBRdanaSwBgEy9QrjCBYOrlxkcDaM6Pg5a3Sq6qBHHkqeVR6KABdMWVyyv0YcafyVOZdm14dFggJvVS_k12SF-wICbqCI8gGHzT9F5E7nY1kGq350d3rTjW0fT4Ky5KcF_2mNkTfn6ybp4g9SBJtqP7F2mg
        - kind: next
          row_index: 439
          token: AiIYlSa190byDo9e9R02WcSGu00iptl7OE1fG3gEIFqsfHCK7NIzuXJ9oJKbq9YKSF-CZ2nRLhUE56SKcK89GrPNGCBPMP05A546ehECXQCUqdiI6sH7Jm4ksCbgtKS0nXeK8nFoJ6yVV63rFDGqLdRVkgXZeMeHbzRDNHqBmAtHDOBG_s0gfiKngZzQHvnvYZS2vE8z0csnzsCmefsCB3ekbkGsS0zQQQzKD04qzsiwxEpn4D6shnpgWTUeNzzW8vldVQFSWqH3x2mr1dqNgRiRGBZZhq-5eStMcJAlhVon5svGPjuSGH8UZRA7bAzdvOO7-IXL1Yi-8rHuX5Uz1g
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          token: AiIYtoOgBnjnrvTvzJzKOkAQAapuxapwY3mXy_uAyuh4B-bD--Rn-YJ4q_F2QALengDWe0zgcakWOYQ8REwjQ57AUjy3mnL-6EdpCSJlqoDAMm4tAf5ykQ0d0r0FQpe1CgiXlSo7wkXym3t2zMk1cLzmGVdTMoTpclW7ogOw71v-k8tV0yhPTneWbZ_BJ9hKYEL_yAzuCmH22GvHrrEA8db7PkzMFKH-o5mip2Ah6DmCmwMevdlfVlPFv15ZJQ
        - kind: bookmark
          row_index: 210
          token: AiIYa_2dNu72gcZ39sh2rhR6MhnTSVHXgmOvZY-jo-CPNapNzaJR5a7XrcTSwYiXtid6hs_Ul7jzgv9_SSxd-ZVfnQewuXI2eTQpM9bFQeQ3AvHXpSvAPPpJ0RQilm0sZ6X4558O6gSyCGw-tKq8C4biKXkxWMea7Za-BD5I9Sh1S5gVwS-i-cZ9VzbjkalBRoFDpKlYu6-i63aMGBuNX2iqWtBEEPE7tbHDfOItkJcUdqVtB1cUkooC35K2x9s1qFP8UAy4HRGBZ3uahy1UjrEuO5KdlVR8UJzlYHqrBn5q4nd6pPXcx7vt94GuJDTjZErOgkOH6u29xoGVNSFYpTepGPM-wIyo2GI
        - kind: next
          row_index: 439
          token: AiIYzZLbgpJ_PvBwWs70QZojCcKqxjQpZoUFzWo9Mpef4QJMTQSnK-l-NKdzTqYRQ52LRomNpPeuCO03BBsJeq8llwaVnUE4Qt-c5TQQFT99eL0zjS_hvPKIhewL-tI-plPbBGPsCcEuCmPdu5uuGfh4oehb_VQ-Hiqo1yBJLemIELP6oO-V8Cfbb64x8YeBIOEjIq6fUgHJblEGNbXQTylVsIuZhMuke5pc_kEyHnFkie7bWBTIJt39RnVwzk64i7RQI2n5NxHew7qZDQ0WHA
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: AiIYFgr57ah6KtUiDa6oBRMkjwGd4wCtHLShSSaOpH8R-zPoHlnvZd6gnleKp12aASjZkmtn95YUqeHpDTSagXYFXrGSwD_dpTjHYu0ls9bYTyQ61srFht-9JuVn3eFpVa-8XuWiT8cdCFvNAuLdaF3lfTQl16I5IeeIDA
        - kind: bookmark
          row_index: 56
          token: AiIYxFN1dzdUj3yU8Stp-Hn36wmNHkAp4Zdbb6YXTjj0TulJby00MrczwUZp8fsGV9Ki7mdWOAle6pz9-lPDP-NBcrw0OW9YHfYqWduPLt6imySAoSta-IwBQnEwkACz8TMyyUqw7KqarKv4YGHE7Lt_rTgm04Ci2R6743WgKWhpuLcKpRn4ylji7ztDHytLgA
        - kind: next
          row_index: 118
          token: AiIYE928mJDLyf9XLdGwQl2tOepxP2xlTPPLmtb8AyLCc6Z-F46ytYRgZucMcivdfLzh0uk_9hNybhhYPh2O8pk5F6UBy0bfv8tC489wDZpwwc7YMhjz-4yFfIoqFgyeJ33nIXZUuLuenqqu1BRWj-RziqMCGP7GCsoCmrYWsUlZMWunxpr72RfKnrObx0TwcPg
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0zVxEgmTLFvgvshbXKfXwa-CzYhHR5wkdFSixy3WPGo3gj7OcobLe3rAA776fagZbQutdJkThCzKpKWnYOaUqJDjd1V_ffmMPu5mswL2RnJV6tRwaffcc4NAcwY-hVJH_nPj-jRMWblBJ2t4khi33iB8o9quzqCUcl7WORycAdQPO4hvWUAs0w44iI9DaQbfSno8VCY3W5lQreGfXhlwifO-nvcp735brTPEVIyWc77Izn_nIgECXgHvn_oJL1SgwKAjTsUDJ7EzzE9GAfO6gwCBEhuEJYoV4spJcauh7_73fyEmu5-6BXW_Ia2YFctexBAQ46YDkiivB1-205MrbIaBE3HhJwiNj0D381Bhi5e8TYJuMAeb83VhZh70-hJD_x-9beH5sd9jiNM0rR0xxdBiXOSQkRs_iqD-Az9DljMY-fU-WqaqrE9veIp3ytAKiTJYPWstsPpJZ4ZOJaN8WxcB-pl2a2h7-eHTY4zGI913cfvvZBKRXKMIn7mm3J7gvbm4JwzcFfDGhbjr8eV9mDbxLbRmJ3DWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVEaVTC1viVhsaiRiB4WjiKwX2iJY_3d6oH9mNZHgev5sdYSUrc-HYZAk0GBJ9G28b7vFCzqh5QMbLvs-QxwnfeQmUcsOIRCSK_cwWlLDiMcAQkNnDErW5_ztkLjwsK4c1B5J5bezhFrLLpgQjF94FOF_XpUAf4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: AiIY55GW7qMvHX-g6DTWCeQ_RrW23iF9XuadrBAnsM90KDribd3AFTq2nPCq60tVxjFko3emNqqd-IhRxtCfipmLQLRhs-WKY68k4fjbvVrHMRobEPN50jmclxOPwy1dl5gl85L3nLuao3zQ_ddZ5qfDVH0r1WzWsgP59xnIE3HMyFqc8UNu-tXZZXKE-Ifhcdr5O4y9nYNTTERL1blhSdNLNRqvonEWpJBNp1eB7aQY2Yq4G4qxT7P9-onPY39lU4LQwcZE_xa39r6lk5izw4JlyBtCU9wtlSvM1Z-Tdh1UBA
        - kind: bookmark
          row_index: 150
          token: AiIYtLjMfVbE3AsDfjUuBx0I4r6gmWFJjmRQcRpO691Kpesfbtc4NNIeuzIPh9Lgs58uWOBwsQcHPWn4__SSjbRa1cNjK-sQ4GlqTJ-GkExLlGsKDqNN1eIPM3pZWbrpeYbG4OzuKwjO7x7oAnrspqlmH0K5y_7vvFTnhOPsx7y5CgmDWVsSTmhEagUogXbVfG92ly36b4ZpOtvNpnLynAjL_W2IsX3Al0Ly8hbxcMKAALLYgofCYXHhbKrL_zgNeTn9aalzmQtTIztJljiGHeaktLBsOyFg7DwAdwC4YgBfD_gzbqaLpq0f5bH1M3q7bibjWpn1JH91BiyIQZVmgQyb
        - kind: next
          row_index: 313
          token: AiIY8JW7Zh0WiEJaHbUZtbw14i6Uow1xu38EpeaxVeQt6o23Hk3L2wvA8tRPLEaOnl6q0BpMORXm6rbPVMD3iR5AVfEtdx97vuCpPuuBIziBNiudEcQZ-4wxrWjEbN1MVtQoAD1YjXr6amu7mmEslX8oBDgkIhc9SejjSsxkkWTm4SJtIo21zM90KH5MHaipV8S6mz1faI2OHyhcF-9hQUS_fZ40D9_fe47CYstgryuvKaILBGkxHm8rW9V4CzmUiXCu2cim3_cB6LFbmrQa2NZ8oW_TC9Syd6YxvTKn5HhDZRM_iqlDMAAjx6aHkKKPPUn3rvrizjp6I8xEdvY_n2ULIg
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          token: AiIY26XUxkalc3-IvbuaCSK7rrkq36OkhoIaYC7q2AiVeWWvihavBJsAMYIT2acr8tZTuDu3GppZSi8R4JLi7A63Yd4ZfVaBd3Fy0B1EMQfkbIM4O7b6RxRzH2zXaQ810X5etX3y9UisRcL1msbxotLj7eVDTbAxgqCqT-RAnqpn6CUIc9ce7M_ZGEEWoVHpplEeQ_NZoQr2t-rAhZKKGQJJJ0rbuTNriiwuK0NLA_QFRJHtoFXaXlPuCeA66XjFpWgYtWVbR6lwjtf14vCXtk7L6MR0oqKMXPJG9cVW
        - kind: bookmark
          row_index: 150
          token: AiIYDHSIe145Vyl8o01aO4VbXe8_b-ZH8KS_8eDRgllpywfQMoLtpbQVLNnavPfmqm5sQZ0VABIJoFb5W2GIkzX5zPrp1MUyDdPgZilf3sDdPz18QdI-0l_rfhnO9_q5zyO08AqqV2yGRfbjUnModZFLMntuPVcH5z-ymN0dQzAzq-dv4UL7tCX4hYl9JQBSyIKgxHyeaKI8GuNLeg1fAE25575Ll9rS30NcX2me1u0p4-QeWk60UebmmHxxvuVaKFAg_9URHpJ1WHBzSqevEEbBLGZiCRtUeEXSRHQqMAEnoQ
        - kind: next
          row_index: 313
          token: AiIYeMPN7iNKa_JgDEzgMqiUSxlLhEGZdJkjxrCXlbFROtZ5Ib0Ox1wu7U1spr7DUXipSzG1xB3da1o7WVxv2knCc9P8g3JhBgfpMtriP8uXqD4s_RHBlQG9486H-vqLsRY2IlW4E3_cKnV1rinLD1Jng-3inoqV1g8HeVSd9fhLlRUAeaD4F6xi25jgymlQ-66l0sCWDpPdE4xE6V4a1rgeqyr0qnxxI3e62za2YK1FikLLChFuqL-sp-WvAr9lUWs5LWIW-nnpCMiuEA5uPjVMcYxE2youjrEoRD4f--G4HHC2qcYeqxXeaca2SkEiry1rhqE
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: AiIYrtrCQHZXQUZBBGMEilMPIhxR6HhVXF5u-rixnkF9s9pZTayIbbv_HfOdB-oc1hIXQm46M7UAOZAZDJE6b3V0O9pvKHMfFiN_b9B8qOLM-C3LFS4l4t47GnTh6oS8hzrOFKvmM39BRW6i2kejaU5Zo6t_et-A8l-gZUNxD4VEKBDJ8ae5Gy1PwhrkUXj94pk6GLJQudAkbEZJ0PsXBRCfCLSlhGWu2RcY154T6enJFrPcl79MyC80e_h5W6YUzIZdG3S5_vua
        - kind: bookmark
          row_index: 150
          token: AiIYJ3zi0B_XZ5BitQFew9Y351zxAhHIqJvPktPtNBRTV8UeL6tRoQUDVRivVBwAgjIEWeCoHOcfFrU7GAIx59nzk3tZjMWqYsolpYsG8F3xL5GJHnWI4tducVQ0W3cg62sNQBJdR5O2PtkRgC3ll-EZpIs7Zlg8NdJ8V3dEJV0f3b2h0afQDo7n7GPxQpvM76RA7ymMXxRvflYRpB-wMNAF60C09sC_TicqGJhgnJD-PnN5R7wdDHnukNF0zUb_zob_oQQeNlg3EsXHZbB-ZucdqnyRTcTpZ0sXtP2sLQSgBJTR0BSmbhCQsHc5X8ugVGFQI8A_9am5LOyzAdsQwyRZWD8BzEWcjICM0z1kOQp0dDC613ni
        - kind: next
          row_index: 313
          token: AiIYlYkwDkiy25kbsu8vINiD4gKZ0NvykHowzkH-7u3tF2TTypstogwZ9fzXedJUjmLjmzEcX_GqkDoa_TvpjzNzcZm-zw8M3GEMmZqSVSmQ1eSXKdptH-Les4YpxlCSVp0IoHA1Cp4L8qCflL9T3Fp59vIrh6PwUcfUK5sbTB3kM-LEwTT0NtvagVUgxhlWF3ZYrbDUwKrsh6jg5e3TOgywNzH-xSqZjCSAAzHBKE_TomieUsZ5vPQgWjrzhxXWN1pfbMzFDzSp6qjFCjP9BdAFektEVVgMpW2xyA
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          token: AiIYg5AooeBVNPvQX3K-gCshmw42Og5_ubvIqq-ZHhE2QX6nG79m7PDLOQUeRnw-9u_dd13TyQNr8eOTQ4aT1KTEnln0_CSie_S7Fwa5sIMNJdiJsM6fTBE3beAXB-YoYKEuSVqTSDLpVseiwg_AQMQ_lR9ktSWB5-metJP6ImQeG0kz6akR
        - kind: bookmark
          row_index: 4
          token: AiIYg5AooeBVNPvQX3K-gCshmw42Og5_ubvIqq-ZHhE2QX6nG79m7PDLOQUeRnw-9u_dd13TyQNr8eOTQ4aT1KTEnln0_CSie_S7Fwa5sIMNJdiJsM6fTBE3beAXB-YoYKEuSVqTSDLpVseiwg_AQMQ_lR9ktSWB5-metJP6ImQeG0kz6akR
        - kind: next
          row_index: 10
          token: AiIYjCUK_6uuv-coczjtIM3n9GcF_YurdKTrn2V-SgSTLkj6ufrRy6xMfuS_zzngIfue72lve55FSw6jqmq2XLOxOWnLW5s162lLcQy1hiGfpQ2B4itdFdLBfWZmrvRkNeDO7Wl_LucsHYJtrDNNiVcnDgHnVGggq6zpIVgqP7rHfq_QIp2w
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThW22bpUvywCCl0NBMQYWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          token: AiIYY5rLPagqVChMrd0igpODm8ifvRge4xJBDbZDO54IaGNDy7jsuWO6NLVauYDvgEBCyxEwYQZZJwccAcLmKK93xzwCBz_6ai84SrZkeWIqZ0Tq_Ii1igqHBiT6pPMszhPyG8fywFem74ESNQWZrL831TLU9GglPTkt1gnE0CwsdiAktRwJsWWvoTA9XpFWZWA-6vi8zKCX68KdiRQrod0WlBlv__SCDjewcCmEKGsp29SHxozo8Uq7CqN-VGM8anHE4CCGjWVUq2HmUgLpg2ZgAM0KvmEFW_8G_YseClkfAeGQTuDdGZVxze0zo7wSNIjRI1flj1ZLaHjj9qbI
        - kind: bookmark
          row_index: 7
          token: AiIYzYh2InN9TJLRPWcE66tzWqcj36X_QJQytIXtxVPRGiLIlKOx-_rd_2UNiuWcZS5cx7aNwb-RluY1CQxLcrD4pyHMkI5LTU1h_yKBdXzeFXN4C2ovGuURBZhcm4_cnAZOZ4v_tkGpybamOi-HY-Zl-I-_rcoia5Y56flJom_-2af7ObvPTpbehs7Vu98xi5CdCctxLOAQms6IKCM7lMxEvb3MmDktle0vt2n10m0c66dvGMTcywMspn8CrAUWVoaJn1Zx8e6t5hlHoogaCiyd5LjOMnV6FQoGS8wf-uiL0hfvuHokfdferWIg63xWUjk4njOw7vuqubsE4A
        - kind: next
          row_index: 15
          token: AiIYyPUnU29GEAJ3IrbnwxBnPXRM_iQ3jav0HpO3WojBx1s4mOu2673OEnvFxTNRqWXCtUF2jcjZ538tLOyZ_9iGgHMCdMpWZyU143nHSZ3m8B2F4fSjqqKZAZ5zTswX1127ge98ikkUe6JKuoncaocU-bfjfhr8ZaiO-eMNpb6Y5H_OzjjbHC81zGGlG0wo2fSgwAQ5wXuUSXdts3jNJYMVfEwwB1VlIwvnEDV8-yWm0VJXuJ2Uf2-_-CH7Ghe9Dhe1O9M256k
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          token: AiIYsIlvZxT1yrFK0HIT-RvOg6y2FLZlwiYW4h3g0u5x-VuTBgL-Ab4mdHiZyyzHCp63BhW-51i-j8CWQi-Sp4iLhwj9zEecFBLw5nIoMYYsQEF9sDHyIGHbmgjnm8KMvQ1c2rVe5sltHEc4L4ne8BleQVYQtKoIOz0_B5bnPPESRDSo-CCmSr8o6TFAYMFnbfyh6JHr30nHAW8SyN2p-cmZdWyzu0qSEZD2b2chDLKOw2VdhYL1UVtS-WdcqiXTSP2P-5kBvpDOI-FzT5uxqWJsxX1xknb7r_87yNwqgsZ8Oa7JmPL01BDRE_g_d3cYqyzO_pPHmBwiDSwR48xlOUs1
        - kind: bookmark
          row_index: 7
          token: AiIYb2crwBlDHGCdA0MJbDRf01789lua371cE78cGxuFpQnxRRrlGQtzxcaQm6Rchhbh-d3EjHbqMiLUMxE5pC7vFX9apSlzfZz49PbraAaMzHQouxwh7e_vkSyN7RyYHu2po8jCIlbtlMrwONiRc12ht9JhvLPUU5qGMSkhs1XDiUVvDQoSIRHbPvfXIZEYLx6Q3_8yyeVO3iLvioH_chV0rC2mMXLb8cu5TzLegwbUCSdQXpveq_v-53GTP2IRBHWRcqwffSxmrkj7gYLp_3gpmCDLrXye8cZsOr8p9cDMHxNlWskvHA8PZewr6Sio_46pON7-lXynhpgsazOQSmXmJA
        - kind: next
          row_index: 15
          token: AiIYr7QKchA3vkMygZHTJGF7hpJAosg_p0aXeEb33jm4UsLhfXlS8IQqaTWD6QgyNx_qOM-5jQcjY_IQxQpEYsVadnMREP2393FLauT3teWmnRWsdF38If-KuUXApdXDU2Ro6HJ6X5UaqYbBuJyIDcQs-qjfR9svn1WbtwJVxMBPGfuco6rTXkaN9HubYuCVm9UElo0fgZDXTg5CbzQFbXUzNlSNk_iGAFgi9ARwjx7Mq3OnSITaMrFZBwm7olX9kRXg6BZuK-E8ktNav7Z0xfXBSl1HrHlwLrQCnKKyePlB2WNtfEdopO-ZEiUaaCQtow
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          token: AiIYGrLmE3WusrV132ESma_mGlVXBmr31T8qvnEJgarW7Sh23gHQK75_NtULJQn4PnrExUPrqevCV2dF7MmtJ6-har1jSaqBMiZLqZW7MPziexMfWQ4rDuGWL0Er1bMmVzniswjsIE64szhJ1U82sEMBChs3gLHa0vG70BwIwae7a76D6E21x0Av1m-vYuS07vvTjmQwegRRWc96_7VA02tfme_wat29Qz9WUoid6EWJ8PB_QQQ1up9oaBVNlMff_FiRvy1MTWhtMRtm8orfmSkvLhzLFC-ZbkkJFDF4CsLLTsSrOioxCjtfK1_poByJi8fBBeFyESX26VlGsUhNs4OTltzogRI-Pff3OOcmxEHEUA
        - kind: bookmark
          row_index: 7
          token: AiIY9L5ieeRR4WkVkRKfERdA73x78OJz5Ry6WULLBPsITET5hTJmny1l6_DrfXMa9pQdSfsBe1nhYDR7hmvM8C2agE5SETn0T2L6V_0Z7leqOAau-Acoz4YjbA6mP8wPda8ZiDoHUiEJJSori8HpWBeMrtOqQzPZHxKrNgox9HYiakKA0v9xlvJIWQ8vaNdc8ZLXZF_saIJ8etUbQHisqGRs7Yt_feuKLczy3ds-mkcl4aBaF3_cJwNPycH351GOOhsULbh-vCzrQRJHLQsElBZ4bjgubsuPjodtnVhPwhx5J_BF67NB0lVD7M45D1Djm0r6-11ADR2aIdfrnYgHzyW7L1JZM5YJ74W8oZhw_XGYnmUU2w
        - kind: next
          row_index: 15
          token: AiIY-l8qkAI7tAzTG3gvaHMzCcJpozdFc9KKjdo5Q5fDR4vfrd4AgARe31Xh8lX8RNjJdLFK51Q5m5TWw2Fv6ejURxX2W5_Lh3OzHuFkGV3eilVypbpe_xUswTjaY2LBIrjFkIOmVk-8LjGMZ_mYimR32Xpgjgy4IhqN6t7jJDvieUYmSd33dLeSYuojslFT6zOcqcf5kD06Uz0FN3VEWYL_rtX6vAfxlPoSQcgL5ctR47UqY-ZfP6YPmu2cb0CQx3X6IezfJ7OHpB-9goGF8EihoGzFfIzslw0
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: AiIYF4qOQ_wwVAvvLb4xEpaLraedksH3rf6cEtO8elYRckjPIlA_lQ_Kh9PEKR7yZb6gWmo2137sweQanz-q4aLIVfUt0uGyPDOzYbYq1tC_s2aga2urVqYdngDUCmHDhPFnB67OdqcBiTB9DcY6rekGrRqa
        - kind: bookmark
          row_index: 62
          token: AiIY9hnOOg0dKa19nVhie-W9HUQaSSujlOGj3S_khXUvABCMFtZU2SqqgvdY5YiV7DLJ5ebuJhkKrK4oNthnU0xNQioODnf22xuyPw2jRLmWAFpDLksnpdjcLNzDxJolhcwWiuOcv9-KhwRWCSm28kcJoVRgtqE
        - kind: next
          row_index: 130
          token: AiIYY0vCh1TIE0AFCQcvLrIYoDHN2osai77HWR9tB_aSnCjjDdssFpeW6hIpOCQtNpd_tiYcWC-ZD0T9iB8xVxZCXsUivnJqy0Odwtj_ibB9kv3p6b1vFxk3tEflwjRnsJx6USRkq2753zJjRjuqBgS9U9IBWnKx
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXO7OItMRy6-eaCAXXOfztXdx95_E0KOPm1DKWVI5ILonvkCtqgv3ScDKOZTkFAXiZzY-F2aYqCKRTYdnaHqW2a_Wbqsi9hqM55VXxhqDxlirzF_qEwgHv8yCdh15n9R5deuwGUZBaeZSEK9C-q34lGOGvBSQqyk6sSOpQaHqFeioZ_VMIUGhSuy_Gc4tmQGgMKtcTTZdtncuP7U65fJr1VICs-3rjm38UzmT8DgIOIli_qeC6_24-9JACkqdxtbRpg27R6_t9VirTKD9Wk4Ok6Jz4Bj0xh70LBIOqkoe7ZqNDwRpNL0amAClK0OII6v02hNyxWgqRV2GQ-vDhtf4xh33uNrpegmtCl597OTC58c29pPFfCTXeBEzLGglnw1zthuLTUbydK-wCeORKICEICmQRlSuZd-nGQXjUyEXUghIlUT1Q_2r48Z19YxNycEaPHgLVlCxt-GHAQdhXWjY4yZxD8lLJqrLQSFwQZROFNUlSlgBLd0VENgwTx-DR4NDXVrtUqBLe83ZOMCJFQsvCutFYZo7wIf1F-bwp2OiJXab5-YlDmdeKhFDLXxWr2CL8w8uzptLGWb5nquAxEqTIwslnDIZomriq2eOwNerfjL5JZDVV4tu0l6dvo3YrvHeLtdjjR8z-43M1BMQ2nRO2oCIZHxOci5gdXpxJZlqI_Zkbu4_680hqqPFNUI26EsP7TIqtGTsYEYUfxsXg7NoOPwFJOh7qnlrBjMt6d9yNaqHap3X7s8J3KIP7hOzkoghkhP4sGXoj3Qeoc0oAx2IsQO1kSz1mtizfYpV_26Pg0GfiHLNmSnK2_ssP03ZZujq1JNE1CLj1AB_-QCfdOGZ6PdeOzmTQLRAEIKd2xGjgka-p0HhVpbGxm6UY2_Vt1hj3aeczABmuBa1p5PjBwV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: AiIYKaniPZGoyIXIC4seMwzyyfx2Qi-qq9Fi_72BVGKNz8m8fRQOnwcBj5nLFiipH9_CRu3KGjXi9mM48QxPCeANIYLD6rcd92mUj7aeluqC6Mb-9MPCYk_C9Dl6Zrk21YXpSVSoWRb7FFxvUaGAEzGyx_Zak9BD6ksW6xVnPdpdanMuZBuTPD19wZ_GWpTwMiiw0Ly5BnCVtgdPCGgY8XBbrL7KWtBxj3ZgJreV9C0IuULw4idMMBDT851hezRJxHx4GVOeXZufljmXY8ivNOnFXovUZSdSUzvhEA
        - kind: bookmark
          row_index: 190
          token: AiIYSW0tubEyZsAoPl32dxjtA2ryAuRiqyKfHNZkJxGjJhM_xBgEsni6t_daMW4rJe9fJbENzbFGbPqRqfvJEJN0lwl-Q0gi2X5cXuIM4M2ArpRhf5wgmHEv1GIdlXbissbxcankBlQjxRyRz0H5Ix5jwZbzxkoUT6WK_3BQc_MobgWEKmdDp6VxsByddVcb3rbeha1Uds_zQqPNQE6Oe3hs-t5KwY7HSoyV1YOcMKn81ZNV1SFmB-3Gn1dVTMjarXkJ7Ok3m--aavS1IWz_C-go6Eo_lSA_0xb-0tkSUFjeV7HyTghN8IDJ1catHxydFi3cwA
        - kind: next
          row_index: 396
          token: AiIYHHtMPyr3_x5DeQWaVSSUXAig7tEvAx7VhvxsZUl3UNir6kIqiy6SmaZ2LA90qANTfvLBua1Dfk1Y8JTkBedLUqs24fK7mcqu8Y-wMY93CXJCr0w0umwGQpHaaiFHR9Q8rgRgcvz1GUIKE58D_nQbcBdVNEJbGumC1vn-S67cgkZiI-KyILIOOC7ARGdSaqi3w9kzhkdB75FgvzquRkIhW17fhhJScayIaSZVXSRWR59iFvAO4AZg7zp732p3bQeisBhdhShkP1_n5ZcIAztxmyaoSxRNBFSiPQ8rI_3jvB3Rh8ZLB2p952w5fPxUHtcv
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: AiIYM_XGsPQWgc_ZWvQklZYAa3sEbRPjvVKVn8Grr5jvwM4vudaqP4hy4DGmKjXIyLJ0XUlFiJF8d5UFycCsevIcjEB0Ho-U-ceJFKQqI09R300XreNKHoNLurf0KY5_CxNzZcfgj5SEidxZN4onYXbRWJxtCbnvSnrRqXxwQJ7ekJfl2uGgrZrUC1qmSqWc2NXAESdAEjynhs79TCLl19YmAt-IlCqDVsxcbPNFVDMpwumxFZzyTMynqYw4h7Rp
        - kind: bookmark
          row_index: 190
          token: AiIYKz1z3fo4bFMAaQ-TsH9wz-4tujLLIXN-_0cbPb_WtNcWDGxW0ozQ6nFOUHM0u0qBo1Rjb9aEWIzu0-BsPJ2Wpm9T6TUNTLmkk5ewKxz0yQZueJR2dKq90CGNtmctBlmhNCDhjrGRtx6TfW28qCwMi5XwZNXWGS6GIyh_yuRv8AwoY2POFzWvq8yeOYMki9mAVzgwinOE7-OmB8cGCyAftyEr-8huSpMLqk6I0safnEIsitIoRIWXK_tg-EcGZIYjdULPUgWfgmsE9xpxqP2U5IJ3J3VZduzPnjG83mPptPkn4B6VH1jVgQ
        - kind: next
          row_index: 396
          token: AiIYO9m0w51JTfOzo-W_pzuDPQqEdTFrh7_yLK9j8ogJ5-tZ7gXzB1I2sPjz5TGBPY-y7mJl5vGThYOreOrx0-5pqW7TUF4rmnwfpwxwbjalUFvup5osWHP6xoWBjq0IHVjRSCIMNwmDYmnqguufHPp7yR6_fLjm_mCZg4Q_IygwATtGbyb95mDmAtQYUYDT5CvYUItnyd1cV68OVHrM2fRObf04ljLckOpvRWTFePVkmxBw4vWs5ZPrxIMuuQVWATM4M78uBlxEQUp9d7p4Vluj4M5b99_2VFnM1Vpl1E8qUMBC6kAYZSqRUXvoj92ntYCAfcDFfxPC3wR7uVpUhER48kHs6_NJNtY
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: AiIYyKQWVWX4nZlivBfcDwY4J8BXc2SAmidNkgd2uuydGNxHq91tc8HkbbIucjuTl-8jfRJGH6oOEYu04QScIm2zKB04waHGK-Yg2t1_um_7W-65lyWkc2ssCr3zWNR-QUTIHqOG4VwMtrHAWHYdhXQOVsP_2lP15NSYHzvDYZlOmfK9xDvK5Ox8zGnO2W4mhCTSJRCzm-klzxVB0rq5adOnMI4gLbQE6AQXbTUvk5AKR6N8O3ghhOE6UZWRSq1GBM6N_KufIEzrYf9eecDBFObbojF7T_nuh5LUO3dHzAuIBgG_JUHn
        - kind: bookmark
          row_index: 190
          token: AiIYsZGOPaeAHLDxdivxVX_i4y2JeA5g9IO5rnCzVEmQ0UFcB09Y-I0ocaCLZB5Wp1Ygi88PhNOitquswuYAthtFv29T48ot8VCRuh9CBJepPvom_nKULFPVQYy8YIb_eHlmOGKFszOpXASzi7RD7xIS4wWNEBLpSXQfhaeXcPvqBMNWvAmUBHJ6FLEQwVajZJxA3KhbAU2gV_R8QR6NPvcypoQSoXC6jlBc4Et7J-u3Xzp1tV6rPH6ty20cWyoIgHtFnhZtqq-YVM_lMg9NJ1Z7Mq46yBPkNqllmZzcV3OfNcAox2C6R2SQBK4rpqi3TimC_ZHKcj87S2I_jwpGduuIa9rQ7Q
        - kind: next
          row_index: 396
          token: AiIYvTlRs7um9JEMQX10SyeBsupk5-P-cdqE6aK1yu4_xBrU3TrqaSVgIwFmzpMbPhHbcSOGbJzhYq-Fkead06kekKVDS7yh0uGl7Mf9LlTnem8S8b7fk4PCTdAX3Xn8s05sudStm4gLEBROpfYPMFrK121GbOxOyXK9zg_PtYZtEAjh8OEfJ2cJ7YZYnsf9nGbgYuhxFe4SpC7j1naixv7MfViZ6eLUsy_Ni4PADEq8_IZI40uCz9gYPmXvIxV3xBfnfssHib-aSHMMUJ1uxmTeT7Hj4tCBSf4RYPZuiyI89zJv-A
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          token: AiIYCXLc0vMWFVCtvhne3lriz_Gh-UMpZ9KxL6cg9ktz396Mbghr34xP7mt8SfpinMhqDIDxaNCpkLT2vW1X6Xy1DdmUNnp9vQFk7nUUbL00VythoUmBrnkPpi0XpmdlHvNeXxH_ObQIlzlNGmKZDYSsuCY0CaT9bgZlkkVJSd7HWG7O9hhUVgI
        - kind: bookmark
          row_index: 56
          token: AiIY8XIMSqqrEHoDQqcwTv05fwcZGlz3QfvGvB1IngY1blVRmH6geYAmNu5vla_5J0Qjve95yy5pVRMik_xvOXt3nvXEfTXvcodP-T3ZETSSb7n5PpzCGm3iUJ2RpXX0b1Dun0_KvN5kxh_yXNV33LjBGABYcTokYjdp8ty4CWndBBckyidgOBcL
        - kind: next
          row_index: 117
          token: AiIYzPmVBAqHKWddpfGVLTrBjvxpGQNATfUOn8V07JJ8GBKanWqKh8x7fARGbkJPEHJ8TpFrXCFJAhyrOm7zrVuER53zA_cezgV5FlYdc3fIJYtzg6uZZjJguc62oaYfhBsVeA-pAPaGDS-vSGSBfXdnTRdgelVx5XiNUOysejaWvH8i2rV4hgJkzQ
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1pItX0CJy63w3bA7OoxkAXKsEPrAUL0fGi3aU4haZAOMkJVstkMI9Tdl3hmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqAI5IL93YRAMfEx7nEbVwDhpOEEuSQGgFOkKa_AgWofQLLrXP-nQR5sqJ63uro96LJz_O4nTvGFe7ZAdlPkN0JYnA8UQgY7zWLqUaLAhwQPjRMneRbmxJ5nfBH1dk_IgzteCsZEsEZ3eQiGHUt2Zvqh_g-qLTYPydM66V6E0_vum3cotYhZGorrboe7ZAYBZSBuNZJer6LXivpXo0fCANh4FFezltFj1ohKaiNjuqs4b9Bjjb1Htzp37uIVYneMjglt9VceP3rwGdLMijsHUKDblLCEF0A-dvva0BaBTNT-yQoWJ_WwR61BJFmUuaiTLWCTXXatQIqsUJXDiUlsfxnyYgB3M3yvbRAZFW9GpaEZXA-StXQM_UgfvmugwvmgXL6vhP4546eflDoS6MQLGclvYCeykdLbQves99do7gID2tLYap8DKNen-nq1Yjs4XbgJAbwEBk0EtitOiFnYzwPyJsDs0JZI7Hy171maNS7FJEZ-HtA-1KKsbQVFBKwMN0xGWJcKDVDeuXsv3sUv7ehnORDmrZM5VhL3XcJWJF4OHV5pGSfKa3Ax4soeg73f1b7kpJnhri3FOqE6l2jM9C1rLN29U6ENKPJx4BBp0hmcKueMyCFB2KdgArbYHfJPwPGcbwE6ZTqa1BVPC88EQFYrQLfa3in3aRS1CLjbG9aSRzxkxjPMVs3Pm-E1DylcerPDAog
      tokens:
        - kind: next
          row_index: 4
          token: AiIYJ4KGuR4zodt0bAtwXwNMd_6X9gK01XZ8uOUJmG0bt_SXscJ8VlvP1y-fUCezIc8Hx_zYOEzjBIHaCYxhImLDqqnzLpdgIchVaTU7ZQMlhRNGZI0_Ez-f-FSb1_hv7o6ct3yD3CjsYhOjx75n61LbPrztz4NkOq8D6-BDeF2Vp8F9d8RjiKIaIzo8e5S9qf6iT9SP0qujedYY5JAlC8jf3v9KmnL9dbGrDcm5lwjuURqg2NoWvbKlZFzDbeUcO0vz0eGwxUQffiSKEXrnNKHsl1J2eOXWCKOFlJH4CpDpLsOt7rR6uwUZj9VpyK36mDgX7EkmTx4c2aQ
        - kind: bookmark
          row_index: 162
          token: AiIYNmctJYXtOZG5xV-LOoYGHLLhr86rWHwvIgroYaTaV6kiOJMALo9tze1zTQoK0dWTmTQapCAudzS7iezJrwbI6-RUZkA_S8eFh6WKb3YDEBP3438KSTxnwZt2Ft-l5sZ5eg0dBvkvNPKXkJmCiEHlbG24Ol8m1YGsgBlCaxz7F_06lIdkX20NrEd1BseHdKcFO_lerAquI0MUGCWqwUyFHBXavDmW7dAsneIQiYkjG9m4SSonK0C_GV5Otr6rk-QHReu27Zsf5AXvQJx-Qjr5LLIxFDNhVqZMojBssO6RWlawJ6I94UyI2KOn0OiZjdqqLVz8tK7-htrr6w
        - kind: next
          row_index: 339
          token: AiIYKeXIbq-X9uJmxw4x9CUrrNwUxpcTQNASFdgbOItrK5ENcE2VqIWWtoveSs17e11_z0jZ1jszusK5y5dStmuJh2VzzislbD4jE7PzTx6QYHOWmuR58XpWnotMDD8LDcJtfjLQN2f2erG7-3004JzYbT7Swofoi7xDAJ1NRpIkvCtIw4caqWB17zFjfmLrLuAnKOqs3BHiUIdvsTiuqJlXAs1aiMEgcG_LWmXGa5nir1dhrslXuQgF3a4TaCHF3IlCMFVBVfAUHjp6G7ahKnYFceW-Q2OFC5tenmODL3UXuPGz
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: AiIYJRnm0chJ3I_KWiPb0kzalEGJBOJAVOhds3UzrrrebLWUh-EXILtYGjdl1g3xSwctBP9R8C_7wTvxrX_xyZQLMk6502I5G3wdnev_k0_Sd1pKG4TZQU-URoeaG2s9dFwnNoS7g_xy52xjczLl4fcAbfCdR-TXB9qHH4DMo2ZCCeHCPGPO_siZkSG-vtk1KgqgTOaGFmTSkJCppN1sW2p0giZqGJru9Jdca4GGnyDWXL5lPLl8W0l-NftLfsUxgTmwJiwzClAP-5CsNw
        - kind: bookmark
          row_index: 162
          token: AiIYIbsEB8GDIE5HGweCFvACrsZN1OH4EkK_t92tFD7G7o9B-_FlHdtRF7BfHep_ZoU_Zb_29wc5-ImH4sfLyTOJUN3wCJy0PQud8AEHGAC8KLFPZWyacUNnHSPBTrw6GT7MJDs_VWnBDbi3QsIi2lxxmRyBdMaln45watIYLscagqWOK4-mKQ0jAcnkbD-FvOckSD5nT0OhaPZeKkrcqBtZCyq_5_6GsAgVg925pXq9b1azNqddQ4rLTJBFhJ39p25huXa7dArN1ph3Gm7VygDzZOpPvUuWrXa90vnSm7tE7WhJz426fVItz0kxSMxF8m4
        - kind: next
          row_index: 339
          token: AiIYxRcYexClcOlzC71ixeuoi0hga6dL65y4QEaSHkvCE6CW9dHO-wDih3pC1xRhHGabGQ9LSjXlFHcKr9bDQFwfaNq0gLkxEIDmipIPZ4ieRDim240Dppx3fdnf-lRF_NRfJXgpn31aPByV68NDFLnw_C-m3HCxDhQVmXhGN4fKXspqigeRjeVSXb4wshME9hZKXLSW48_5T0O9JYa1Z5SnNuh18u2oNIDk1Us2qCQkD_GppMAmOzpZXeE1bTw1sC4SsyAGxuNCo9s1_Ii7d8Hm0n6NeR-gl1wC3-N6Y96ERceuYJ_kmja9iVXT6o0zDd3UamlqKp9Bn9IoQI3FdUyPU9-3vUSi3cx1qRpJBioCHS8
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: AiIYeIovgY-As8hQxktEC3solXEcEjWagANGwGtzxEl67fkRz4GLyacM4MQGUpI7sbLgO3kp3YQ01vNqaXfuIik_s-mSPjvBclcMADGgZIFhE-p-66q88OZqeiqOrpZNet4CdS2qECuLV2GbLPNbfUDIRdALnXgmChg3HUyKQShVihgsd1-7iAazy8Pk-6S4zFScmPuI7-DEJrdlBJM9AhIHVS75dB6i8c5u1G24hx46VUfV8l_hn11edkwiXHWeSK5cjGzBWtVVvsbPTDsKP8ZT3TC1LaLZeRKh-sN4_B2b96FGd82Dlbsku1H5FwhLoRWK2GEaFYgYWht1VZTODl5JUPWshPKWruY0g77U
        - kind: bookmark
          row_index: 162
          token: AiIY8qbGJZE-tesF93SbD9eomdqnxZ2NZIRLZSsa1jcQFoh7yd5hGCWwqQNYfPi7L-8MZTBpB-XfabIH8vNqmPsauNvj1bdJsiqDbgmfWU6ljUveIyurGCnMhE4I5SHAGCI4wPs9yGd_gHUO5JR5C4steDpe8bwCNi9B3FQclyt0y2r1nFnHNf0u-iVA9zOar8kCTcopMj0cZqOWZrSXKIDf1dMgwlCH_2aTzUH9A6r-pp2hciCgz0n1xrvgYGWBY8H873h-uf7Osw6YDO6VymgpoBuddsNW2QCS70TXPW2YO_z_b_J4SXKLJMPhix46MUspfaoaIH1gQDfPFJCE_AySmzdCkiCZtzkZig_E
        - kind: next
          row_index: 339
          token: AiIYnCKlNKKL_fopbToalKzvvQAPncmAQh_e-_RcKyTZbMKsMUYIPtPtizmhGpTVRNn17tTiZng2k_5OK2keiPX-qfuEP-Cjt2u29tvxReck6HMWCSCqUYhxKydFLNWs64Na2Z00iPk2oEhJPzucmNc7F8LGGGLTLQfHR1gLH3QKiM3-DHreWB22JWtW3viFdGWzmv3_MtvOJWjWKWn9NaP7eXW3CZexWee2GfmqFrCoI6mgsjumL0bLuJf0CjMc1t7G-jCU55fH0qAwV7L8Hhz0TjXeLh7HsiwcZENbmu8zKdETbcoI8jYIHM2T
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: next
          row_index: 4
          token: AiIYhc-l4vu9l_Vlm5hFYefzZDSaZ6qhskdxqEiAUTvtLTSLr4UsoyozjiUMLJzkq3GD3-tmrUGqFZIdAuNT0zaWLlGIfLH2ypEKUwzDIWTtE1W_nO-FVwwRd7Jn7tVfxi1D4w62rPk2j51mlI66d_egQuXUrryOmQg1ypWrmMc3ULLbwnqNn2wmzgEr3g5C7dBO-ns
        - kind: bookmark
          row_index: 1
          token: AiIYSCd8p0In8AOVd3Sh7GMUD2aqIMSrwTIJgwP2cpMaoxmT9TqITTQ-N8CkVLWOhLXqBpGz7dh-Aa3UmRDRiJPbVDDHMJTpmJZcEvYYBoBpQnNh1AB20LEBdNmm_yTg4xtUS43dWueCnoNoHpJM1teHJcQJaKl6cQvJPM9hTlzMyDqSO70Fnv0FdXqmdi4bzYllkN5rWw
        - kind: next
          row_index: 4
          token: AiIYhc-l4vu9l_Vlm5hFYefzZDSaZ6qhskdxqEiAUTvtLTSLr4UsoyozjiUMLJzkq3GD3-tmrUGqFZIdAuNT0zaWLlGIfLH2ypEKUwzDIWTtE1W_nO-FVwwRd7Jn7tVfxi1D4w62rPk2j51mlI66d_egQuXUrryOmQg1ypWrmMc3ULLbwnqNn2wmzgEr3g5C7dBO-ns
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: vO-JL8jdCDeuCAEDcys8XcURiU
      tokens:
        - kind: next
          row_index: 4
          token: AiIYWuAIs6tpoGjsPhI029K5Lkb8tapL4jrCaEAknW6XMx3BFsN4BLf5On-CIHy5XOKXylOe8Dhn3HRokGljLQ9CRIWrSSF1VYWoNP9_6fhlkSy9MgMOj1ilHudQzhqLf_bcSvopT2N8l4lQSW1Ie5EqzM0mN8fZgzPzTZSbOplyKH_edcGPFNVZhsM3dTddvNXwic3YdpZbnkfyLqTQRH54yPIrLI9MH6_8FDhCS8YDbRd88A94nS23esj8vrwoHuYejfb02OUj5DA8X9TGaQaZ2wxnvMLp9xQ8dRElc_Q1TuCsBNxyjjzL39KqaPabvlVsG9HrfGsiP_gx
        - kind: bookmark
          row_index: 5
          token: AiIYA9K3XOwq2nCY2Nxp4tPr-m-55x-lX5x4Vv-1VOoNwoD5s7b1gbGeyK0sZl-yuOms7oLgkd8j-bLYDjzmzDbw_kBQimXYjxTRwVa2jneTuWu5-XK9a74RUthImvVMzcfCpEsrZukJRXlbN6h6D31hunHryFb3r_Lp3JjnlTLyqp_VXUclD_We5KZ2XlFxisBxw2uqdLD8Ooqu_2jsvX9rdKGJnyTXvyJJUlmtj2ZdIHAt8ph3SiIaHxzf-nyUGeNlMjRbzJb65yjPnvU-AwhxdUQl0c1a7yXa9BW1cUUMIhyO9gQ5eY7q462k1k5M3tyxJ7wdQoGG
        - kind: next
          row_index: 10
          token: AiIYqqw6TsHZRw7o2D3hDTmsbchdndMwpV2pUkZtpE_mEVmq1ngpNy5yMjd5XE8buGQMf2ynfJbcWO6CTsLtqOIXaipiX2V7RbU8fh8d9h2_eznV_JWMjW0wtDE1zmcvNBVy4HE7Yrw_jaJKqO6kVKJumaASlQ_DWEzP1ojfT6fdhxWkirY5Lhobt7OYDb9E2AFpyYEhc6tOeJ7JBCd6PsVZTREMbpWtZzPckE4ZoamNy2rgQenzcUhcyGPwjVyc4jmxtiqXAplLukvo0fEUabXhDGXlKwrknRA3j7o
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: AiIYqXUDW0I9_C6oirH0JC9TezNnUsdRswaVHdT5lR-06-oDAw-jQejmBHB9wYgYazhYcbKz9FOdLbhfWiNzDZK_2axNHUc9E6FQ-4AoGjO-RAuBvwR8TswkdH_WlTmGypLOwUYIp-4rwegfphPwIEC2MAUhWR1pci5cvNwvVZgKbA94f5eGSqEAwEOWaWqjTL3_Q_UQTV4snLPCKvlFTIpbdI_oiwEVrUCP7FcoIKYXs4HCR176UPLzkWKPZtSieMM_ufPVgFAuWjL4VESg9OXZLjqNQjpETFs-mJx-9S6OekJHwTCM1ECm-ql4JcwDeU8J0gt13iV_aA4HeFg4t_LopfCGuiMY9YE55TQakw
        - kind: bookmark
          row_index: 5
          token: AiIYP_Ljhz3hIogZYQGlFAls2RLGPRI1TfGYnWdqv0fOVoRO-0WoiYCKjxocrygDy5lD8Dy2-LDZ0aNzRfGQ2YbKj5Nkdlk0wSJiQPSiCQGBwYaPlOYB5v0AZpjWLsZVx6Bl_kZyC_29yTaSYC5CN9eAddKIT1i8iEWmx4_JxPMK3Gs7gkNdqh6EUKXUTTI51qSBCT7a2gzsC7LweLw8mJWCp7YkzxmUQgXBtHKztIhP3FxOlIBy4e0JXGTYLWulVXOoQWJMzci5S5v0NKtSIbQqDVbpDL-kf4ZLRXW7fZCJICjDTQmi7NxUx6PgWOX_eO5Gz_WGlwh6O2BmctB2vcVXIPzoPhZI3gv4zbYOS73q
        - kind: next
          row_index: 10
          token: AiIYiFTdTME_2nB-sEgUc7OtRAQXproQE90ajvBPGPdu0MeTm0uNjgwsO6uv_laKmCI1aYjz6cXKNYljhaCeDeNE2PpUPk5LZvCC5GUxVWT34gkJrmfPSDt379qU6WUhfcSN7w_QErd-NL0n3OtOxz7_9AgdIamkVOkgwwMN4XTEDphGh5y9T6y1QCXSm4ufGxhP8Qzmr6hd7D_jUwpWXdj6SOgrF0E4WgvC1KtbG1yPlnF3OxQniajIqBVUOjaAbnA6RUvfqvbi0sqTXVeDPWyy9XojKrcfCNAvpFWNhYYbf2LMaE4SFAGX9g0wsIY
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: AiIY-Q7GB-nf-eb34djmIaulF-JtL106nAcQpGYcdA1cXYxeapaoZb8qY55j2jBf1wGtjzJJYGVlx5-Pln-glXS4mEcWrkCSjCZZhkFs9_En9WCCwxKNHNHncAH6T3BrIok3K7t2NwTWracd9LO-K9EA8myCzmHkztk8-cmI8MXkxQHY9rUNXU9BmUKHAr1Gn9q6H1cqa4TmDRUawAcGRjoGQ1jnR2paNFMUgPInQxLwSzB5pkBU7VXiFCPu9NeTxJeXmYLtrmUuhckN6l4NOTdnMMgbugi3Xz4RUP0-aiHeJkJ0wL_2VsF0fA2Rbslj4UBJ1RRcjPpkyAvaOhVstw9byJKpaRZIDw31EeBwX0Q
        - kind: bookmark
          row_index: 5
          token: AiIY3mGJqsKsX5U80ld0NqLc4ExhrX1hoh_ICk940UKQbaUfKe3R4i0tc5amPTiTpTSk8NmksVZjeUcQurIua4xXrFJuF2H7H4tcBSgDlv8HrjfrGOnZbYRKVYub6cqeSDhFaTAr-2_MIdFVFdDq0PbhnVMWoJqnCxMN9M6GFytEbWLTvhBfty1_lPtmYkrpJLKab75ML5nC48s02JH9yB0ZtZD3ZMFFf_IF307fi0qgJ0WWVxRGkV8-HGvXLSYXp29LU0lLvKKoJ-9EbYzE8XEi68VAIBGSlepZcE-Yuk0lOOUw9E78QNP2vsCW1_ndUQGaxvKJPiSNltPk_kEZvieURdPmATPk_FRn
        - kind: next
          row_index: 10
          token: AiIYmx5_FRr_tNBYhWFsYlTeYQYAVRHm-v8yffYi0GJLOUcpWJXto66hb6wcJLdVaPVwsGXo0TCmkTRZwQnNjKgIy6D2NGNkGrXx_w1hiuK_3nQhCJ_V9Uo5EPoVZdANAHYLhw4DLO4NsG1Jj3YA6kXYOkRsEJ9OY82zL7PsGOvx8HRZ0i3z8qH7qFShwMJ3Ah0hohqJkpMfCkWfcWgF8XpQXuKhVKrVKiY1B_rqqfmYfHtEMxe3HmjOidICGiIUlMxdYsJKiT8S4c1J7bMnUdu5ozzXQZH-W0MN-rUAXOy1GyK62eHVEJsT
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: AiIYGeoJmfdJ2hLbIi6vTvmkpLG_Ghn6pTViqroT6L7t2g_eTwDQ_AngeAeMce_yzK_y_SMtf_so-lM62xE7jgoohhmbG1Yr7VvHbdBXV7tZmeaghiUSHpsJo_u9S6tAG5wmIhAmDOEuIHHK9Y2hkC5Fs_kbPTRt
        - kind: bookmark
          row_index: 220
          token: AiIYbPRxEY7s_KkZAbaCj0-AlZp2N9blPktOms7yEv4dVPj78QEZhyWlb3utX5uPiTliQpjMXP9tFSwz7PFmWbTpKGYQpP4N9LRdN6TK3Qf0L-dZKbZBAznnC_J4Q9cxFVzL1ghKaXxMjkO-PUhR5EtFzGT-9o-or1ngULInWQayUZnelyTpxuqfd3KV
        - kind: next
          row_index: 460
          token: AiIY51He2Z6y_5CZ9J7lULUezfAfkzXTRR-_9w1Z6SURcqifToMMdspBOQKaRxsamoP3idX7WW_J148vtu3li5gOw1olUVMs1KIBf9TZAPQyPz3Ur1TdkG22-OVV8dTdRjrH-XHWXdf17m8rF0OPAt3pQgLMhgzgQY_ZWGuBU2aLDpzh7VOo2pG4QSIz4Lo
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7s0h6bajEHOwqQtzTrVVeVN0WBbI9oAHidv6dm5ur_e5d1ppuExeQDi2HiK8yKP72YW3bCv3h3j8rRzdMLs3QCWyaMyJ75fTDg5unzeBhyZ7F3IRAzkoOo7B_ET6kdRUfO3UbMFMg3d816GCQrWmUjmuwO2hP6CSXFJy5cI0OlqD3JIoa79UgBIt700cHwDIDnEYXlyblZXNzWP4N72HgtUesFc3Kzw9wH8H1sJReht0_y0gg6mGEyhZvV6AQRPWu9H4QPBdTqV3ingVFyG8cpL0ow0Iy5phkdcy6vF_LPTE-EFhQnC-P-BWsK6ICq_r2RXagGbR1h30OqFumuUzKiwdfed-CxUzmPkSq2PnsT4n71cpIfHXEpSkaImFlrOv89p34ObL6Up0C5PltbI1ZuQiOz18IRxDE4tfIks1QQBpElXV5VXhnRyJinxME2-og0kuWCftEdaxDLFGy4y2k8v47wA4vreFghL60ijn4GTkS5NyYI_Ig0s53k4LdeQ2gD_mNLaSelnxI6Ps6MZA2G9RZJ8vRmspsLY7eK1UVFjtFSvEd60FbbQ6j-hNl-lFKsfMuzgj2ePH_DSaB_0jP4gxzOgPbxRP5oz3GjByazv3qZlSFbH0Sq1GAzPa83p9Pq8tMQITxpKkdo7Aj7Jh9tTSqdc3_buGWR3CmiGN7lr3a0hQ_H65hWBPVTPKxKbSCzQXv9jCENYHZwVcRAtscLR9YY4r1WgtGdfs-6bIE32dV91RCF5k1C2T01US0RuII2j83z38IF5ms9aVS_Uto-RLzyxCSglkDO1WfM1o2qypmeuvFIemChNL35s55Me7gAbMdphYij0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: AiIYFYyf6W9CeS0uUDxcPn4BtoGlE9-mRAJDPTkTQmytFw8pAsE31piFc4N6p1Dr8lb1k9WLaZm5GcLjwDaAarXuYgLDdYfZnVXDOlvuh3clJiX9oX2_ryIP38MAp4GFTYIT_bLGVUKb59XkDep26WwVVXZilPfWUCk0IW-uLDQ2e8SUCBHnLz9xJ2DJuZSkHGV3DBC4ruic_evTPimecUT6LrELaKtOWreAQEbUrSaq
        - kind: bookmark
          row_index: 325
          token: AiIYous2qaNkZF6IkEEchFpE2YFQv75gq6p4K949SkY5nYDCifgWszXnU4WXonvo46XfSYt0LafIHPDbgYjmEYzIEnV-I34vYndzLKwmp8VdaV74MLOflVQsq-bX7q_o5PlXIiBvWx79P0ToHRc5wdXrK-BsWIntJ1DtTHOpMgnVH6VsKY9jpECSkjdihhD6HnRtlqMFjk6J6n5b1qTETC0
        - kind: next
          row_index: 678
          token: AiIY8F99qDm-qf2rk5FyYcMtcjxUjdchjX0yRQDwtG6aHXFimk7btn5j0QunzX2ao_VYa7etOG3AAtwoaBLzPWk8jhyLRUl56XFNyfWCSqeunbSSuZ3BOjpwCurfU2h9MLFLY6ddFzI7RErm8L54SzNB-nfHxkiLxj-MNjMpwvUFqkZnsSFm6LX6HYBvrRI2kG_fevIUszSOASOCZw
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: AiIYPWM0G4KqVijR79mI_IQvhi7uqwx9rjRudKfp5IaTlYgo4qNIMNL4GKVZsmHrAtm9eviZ3MqEC77bLjt2yFJB-N3aYech7RYU3ZbqBZhFVpnrApAkkSZ1gJ0X4hH920YCAOKlREV7QbF3xIAJJ2zfP_a2xBPQtvAAwVAJFvJNv6YMeCqP4LYYlLiFTItOuy1mNTYbyyuJ8_mn4Yh0E6vR5YljmiE-
        - kind: bookmark
          row_index: 325
          token: AiIY6wNV-kEMSlY0FuxoT4JD8M1RyWdKtotTxK0uMZpLjQBX396EiyHIYdIBqVPXufmr5EJsaunrojomWKkWY-u_j6tpKP8ap7wqrI1ZOgWp1OWeu5o6LTZtktKkXLvYE0xi7lGwxyBiBumevRt6mgzG0Jf_FrfQIcF7_rn2i8Xdwc46aA26gJLW8Uf-A9PZD103uu8jDbZkj02JuaLWDy_tlbpJhxkGZaJxvg55FjXvge6T5EjVOTdsFV1fan_DA-ggFxprYKmcfJ_iNgR6j3y1l5ZVlBDB4R0wvyB4KHHnMsGzBzYTRkX_Q_shZaxf1w-4RJWd
        - kind: next
          row_index: 678
          token: AiIYVpB04MDAME9zSpoJkScjjngiM14SBvnmAJulBXBfmwHL5xUQEHbAeKtoxI4S0fTP_smyFTa2XAh23ALO-u3IrQwOii2me_q0AN1uPeupYg3Kdq7xhDWCtWxPTfAkp65gaLKKrNDM0sT1Hl4MLon91agTJDsEvl-sRUwpIvPiCEZ803daMpti_W1IXmBI4q1COThb8k5Tcv8-4tNEZITj6PGU2p0TxYN_NtjwJBmWxyjue1BbpkGxhmz7YdZFjkT1J0oKOnZ5HhSlrMyXYcq1sn4nVD-33W05FfLADh7kap-jm3PijmnvyFsnxnkKZsXSpFhpbXm_A5hKT_tj0d3emXMXw5ikN6OEk3M
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: AiIYo2PNvTEpZcW__fdASaVpd87QOOuyFyt_2QP_xh43WehJnirbKIOQfmJkrP2ApQujUHmbS4j04DVW1t37ypUswI7McxOQAFBrXdcADeFzNGJ9H_vJK5WfpbQBRWrvKHC3iqVXRMCPVMIiDMRToPaIjSRK-xY-3dluQ0-Q3RkKIAmgU2PF5gVh4qBi0MitfCzqP22OB6lYuSGYYZzB6ogWLH_DPx0jkPuOuCY
        - kind: bookmark
          row_index: 325
          token: AiIYt2BwDgcb53W6_8x_3QTi0LvVvN450yWfD996-sbqczuswxBu6bui4qV-iia0nO6ZpXM9M0pb1MyAQcSdxUE3rwvUiHRuOvP0EmuJHpvWd1UPFeAvmpRGs4ahyuR-kag3fMpdBi3SABK6mUVxXMe85SgmxRkTBN-YKkcSKeu4vLjaz3BAiqz76x_RYn7fvY9B6FkkxiMSBEAVu2ADLFr95VjihS8g2CoCfvSUylgto2C4fYlO7A3oAEdAExNk39F2bJ2DassDOHnqHJR0Dfw8QqZg8SuLoRMr-_PG5BVzmECJX9MndjVMwPkUXNiXmz0cbPOJ
        - kind: next
          row_index: 678
          token: AiIYYCT3H4im6n84_KKJrZukntqEdXT-1q3jFhTDx1-0usW0SAqqa3P2RQ5zvorgtt6joIcueOOzDGYcq8xtq3AJNoZwutA54R141BnqwzPZeO7qG09RVA_z_Jmn2cMa2fAMmqLlNdMzUw9jtxF_qWpF1U_Yif10yIOa4a_KTmB2zD5gK3sj_OAe5wqaSKW1njWT92QD1Zyr-R6aDPKoM9VIhVSFiPVtQvsWklTIoeJSyho5w-Q_cb1QiU32xKLCjwfTOKc2B0B7O9Vf81IdqGRlee0xVNdZSJBkwrjAaZOW3h9lNFSfrFbwUR4keIkEFT5Xg8hzhRE_f1gtxfsN1V9sHVsbEyA
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: AiIYemuHMRCJKQC1MMvugZQtOw92o_hMZk5vUI2xyxdtSkchJ9mbBF80FapHNGj-a9M2fcDr8qYv81PIpu0vlVK-VyTayfzSZncoXZicOUpnqUyB73M2W0HTJbpJxUK0Ywbq6Np2cftz9e_ThSOOp5p_b9Pd_sz9gs9dlcbpaZs
        - kind: bookmark
          row_index: 45
          token: AiIYwcipFrYcC0KGnSedKHHeH1NyyY3FWhOh3wD7C5-cm0qmrqpJhAqjEYy9uEaUhWJxrez4o2TVGp_rK0JWqh8Ppb6SfEeaknRV6ybArUj3TnLn_AubtO7ZKZL1X0Gl6lRnqW8N42lH2PhunR2VbP0z1o1NRoH15EOxudN2JFqk7ySTjD4
        - kind: next
          row_index: 95
          token: AiIYNL05G8ua2rmpppG4ZhfXbmCKQ2a4yEjEcyEvr1-9puRzENd1k9TPZkbpvmLrXW7NzxAeywkVco5hmvg9pux19iElAGeL4GuDURHYGQ8bRi3DUhLUa4b-xsbpl-i9e2FhdiRqDSoaKZY01LDTJdkf3VMk6U6e0k0HBY89BOueCwIIc0E
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh5AG93JmNJ4XIjFDvcn2cTp3d4osiRmt-YMQCLMDpWbGVJwKHRHDBcxkdDtrLJgTwFMVLlhy1WDtS3U1nqdw8lVcwzgzmvtlHBLGoS-ku0QmkfJ3mC-ofxor84aKPy6cXnwlJh5xDfFqnKbss9vhOHkSckcypnTeplJQiMpwXE4YXsyYyoT6o_El41YaPhUNnVhpAJezWP40lApHb0kx81LMrHlHuH1a8HWg0yz9_keqyGqL41aV3wdIeVBbd0sAZ-ExCMiPQdOjwO4FSU4cEEH-8fWdiI4zY9OINXfOVks9agGjOzoI_kM-dGorOLfGoeDRfYCuSNz6Pxs9vIAhWCw574kgLJ6RwdXmnz14nPUuXocvyITMJ5VaQYpe7I6DqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoHqZX752LtXLE5NJlHjqfImukZ3JPfUS3nm8FhX1u6BGKyi8c-6H0fdDoabczxRZRa-zd2mLSgLJfL9379WKgjiIdrPYT_E_Rf0I1EGK0EqOb8gCq7lIOfE3l02SlzO9dj7PHCdcTlIfuTeVHjntWfKmjtprK06jKUcjW0nmc1WouRs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6v6aERfJ7IZGh8lGC5RemvKEwbx5gWIJJ5j2e0RJq7AlkkTukEN-HphRETjq5s61IAeAQkN6q8sneaRYaSO84cyxX6-NovQdKJOrqmaepQ0DdoyS0IrrPnnUkC_I3PwMliKXU4sjIOVxvEjV20EsGCrLK95EsTFd1CdRkKjUCJrcg1bU6NarbAN0TJMsPN3zd7FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvQ_O8IEFGTHv50ndlUaK9eRgJ6cQqe-D5PGxyC_qDzMVi2BkBrUxtguPkQVrGz-pphtG7MgPaYZh8-IBxTsFVHai0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: AiIYs2GJNSztZJEIUxkKHZM4hHBUCwyMulWKNvWx_JRe6Tpaype0_HXqJ5dq8CW5ze9BhsA-ByDBd3xnTmXdd2Q5ddkldyAXRwCG03XbATn4DUMla2nAPqWrh81AZpapSg3dbiTOBq5HFSxOmBPXCr67k2xHWCCNJE_BTTMVuk7Jx3TMnEzQ0a8sJnhZ_Rv6SP2Kl6u6qtcO8trkJqcit5VKTBZrgd81BUnOpdAk8kYcTUUnml3eoTmvaDSKVSbSmTvmCmhcEAsxSIdwy6XnrA
        - kind: bookmark
          row_index: 240
          token: AiIYx4pLQFDuB4qkOcdxIqxJKspKIoZFZxbK-esHK7-xJbd3_ev7WAwl2Kcewi5fuwXQ0lKyA2QGhaqWFk4WqZbAUHPM0NIR2qkwWPjmCTWCCvNKxQ8KTZn7eQ_lYVp7nw7c4ieZFkspnF8urEVIg6sGu6rvzF8NGL33M-cJUdom5_X-CZruqI5-1hD1jIqUB2SeYf7p0bU3d022FZM8bJzDaw8fCD4RAo64tYUrE-pbhDnhqljn0RF6EgKAH2IEWWxXiD48icCxR9ZuNjwp0K-Q4NJ9cwdVN-Xk23jAurbsYwy5yWuvMKqxVQ
        - kind: next
          row_index: 500
          token: AiIY-J4eopGaTlSoEG2iGOW3hti7BtgDc2OzZcZ78zXjp-oYhLM5SfWpxGAzuPdpVsB9NrZyR7Lw5uBs9C6NpYwRTOQ-pWN3aWbXiHJ1Z24w8YrWRbTEu4ZCeE57rq397Xcxs0PmjBQcZf2WNbb4mUUGA0EVn-F_P7qiWU_xtB74jY7S7dsYEsbT1sZFuT04l5q-O3MxLLgFqxLfFoHOh_73U-D2ZLw0kfTZ
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: AiIYlY0k4WS8t7i1-KPhz1F_WtSyID6f7cSkgd6QvBo-h8YEodg4-AkzbRllhZErjZXDUM66b7bNzfzQgLeYxxpAHd5AvwhRu2JdFSktx3rsEpeW77ordxvOf91Lje7G6CK4jH0i_cgnKHbO5BvwbcdbYxF3SH060Hj5S0Jy0rim9tiwDBs3JG0GmxTGnedNklvnWyDXUuXaFJqS23anss0oak6hw1_XQf4uBNhECcXGY1ILfKg0smbsg4GyYkM403sbP5ZPQwgs3A85v6wrkqG7DqA2-aernjf9tqzyXn4
        - kind: bookmark
          row_index: 240
          token: AiIYJvHNmZfkPoc47fWbKo-84lBJck-OGFCO0TwinYteE45b3ku8L4ZzbyEoLxfNAZTSDQ2ZBuR99P65wneabvsrUTMYFnRXidIZtN3YdJCBOW2Tg7OQOxcBsPefYdYlrCMeDBdgMz7u0he5jiYlIe-5zAWp2NQdVXMSjNrWFSAcF5B0EfUC96-_5TRgbdnqajM8UV5_RUQE3FAXLMpXjVOU6PGFLVgZDgZa2PDwigWs2O2gBm00hgINunNbV_jc41bRMm1r-BW8XYPM7TTibX2PASzS6Ef2XwDoPXjYx9Cfxx670TGayker_Rss0Jv8IznVxihDijJPRSxV1GJrAP6HEFgGuyxySpxgBr_v65yMFII7KClq
        - kind: next
          row_index: 500
          token: AiIY2gIirqLlODPPG2vlZw35mvH8y3jdGcW_S2lHFQk6ykzuaQ11i2VT3qvx0lzpz90WNSK2MaE7X7kF2iIfUMbTiZEnjFajXj5SdzXgSGwYp_miqLUcxsxR6pYLu5VNQ0fgVGkOOfR0jrVYx6nv6dicbmLSuuuVEd19rBYx22E-5ei1MHEg-tdUqTUd4UmK76LdUZdCG0ZpXkOJsmCwCxGOPgKeARkdZPl5mbV4RmSPW9ImNnipf0dXf1l16RJpjsjNJtYyluQvgJXKGzybldEgUrfxYGwR5p_qM7r3tLLbb8YvL5_-vKEiu38t7VxTSi-CYiusiCzuVbYtMtcSw2YrRUgqJECf4NTT8ECY3NgQw3QODZ1PhUM
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: AiIYSlO0f8_gLBx-I4AO7OhZzVsXqVY4tN0KNGAOMklwZ55ZzJEZHD7PNLEimPkeCNL_P0VtNIWOthA8LL8QLXi9CzlR-RBBanOhQ2855Aa_RY6HeoqTrl8ngohfTH85s6YO-3yoE1YcveV1Qqj1tJQGEEDjoYqQY8GPIpY31E3KavQAYYHXr6x__OBC6WAuAGppUPCoyFbtCN0ME9zAxPn85CrKmG6BLadDcECYMQ4VznkSTQ
        - kind: bookmark
          row_index: 240
          token: AiIYIJsacmJ6eNU7BFSPAtPUaA_P0UesZvidAPEv1yb0SCZy-wAG2DcEFdyK54Uftr_5eOyhw5ElKphuhqCTuAvfuzadGePNzr0cxCgD-BEUf-D4zPjZPZw4RLq6dc5mAHUO9UE1e0LGLre1M2rZ4SP8PpvNxEUXDnmUAxLXJPID3SRzlUlBYsN8mXRJ8QoHSjxqyy2RW_yuWrZieLcv_00AFCwu3nLbJu-dslJ2v0QlXwMLMpIjuvNn200czN7j52CBS0ofNBlO7jAkrbc8q7nLoVDjDBfnTpIcsMy8TNNvgkPWCw5Gy-c-R-oBv9a8-jU22RHW3Pq3tJ401RRPQqm0HhQMiprnQgnrv8wujJNqVjQd5DnYSg
        - kind: next
          row_index: 500
          token: AiIYw5AtcdCLSIV2BOFNDBwyXqwvbzpZktqyMSDWjrinN80TZZGE5dOf3QRf8ojjWcNLUW6-q8Ic03JIQOjtUog0-gv7aowonWf5VB6IOnpDz5s_Q8C376sE0NSqCTL6xmbx9voDiKNxLhVf4giifXApCY5a6nixP8LhV6i-jMouJIiP0Oy5r7Hudfek9H747j6GIB3ddcM3HYN1Ao-SO9gDrWe7pQEMnwUzHUBBkNRXLd89POvvZkA5ZXJmufVEpnTL8oQ2kO7oljltwRdkpUSm7_hWY9ngJeLPrLtlHQrfq2YJMn8xbC80C0VxrDLOh61_3ECwmKb_JWIw0uRyd5cxBYHcUfJygf0E6V6fLuk2iWL5C64MQ_Q
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: AiIYXOQHSEJ07-aVFda3EFnABUjUcI_vNipsXYymHI4s4IY6KuUcMCxJqY4lgqfPdmJm5uirqXlAjGwiBG7EEEfi1Ajkf1lco_fB2BWz0ICe6d4iUQ8iKOQnKvavc255m6ryoFbtnF7j3wFY05DpEXpH4pcZdouf5BrOz5lM2y0
        - kind: bookmark
          row_index: 3
          token: AiIYeprJf_jFOsHWHQeLmjfRiCnX_S56A_jz1PlN3TktX0qazFD-1pmJER_I2m1SN0IRlRLY0A-yQ3677KwO6IpZWTO7VR2aS8d4-J4KPHEWUfR2dr0079TdycAVe34JQV7VNGauPAoUydkTj5IZpO-qR2-00G6SHrLSs_T8sQ
        - kind: next
          row_index: 7
          token: AiIY4DWogRZwZT2sdrJ4HzDmQJerc5iP7zOabFdGhgGKtE_MssHBbdtPJBM2aHZoOZI_fXkOtS31sf8j5DQAjOMKfEvkmYBwiy9QLHSg1cmZlLUz7B05Db0xxVJLp-6CDcGLG30HsMUNM9EAI69vzaxKOZB9lCCd-BrLdXyJ-mk
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzsizIPQdkvF_PCQJKFq00_rC4s3YHsU_Ww66QnUEJzBuxFNpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: AiIYCcvpTH1SH3cSbkSoWoS_gxKy_862Z7SnUlrN-wMyLMAtqWzWNYOMOebyse0ptWvOLBpOP4UwLXX2BYQkOmMeggoUflWyEEaV3sNVRJGRVh-i3yVe6aX3MInMqTFXuDxguHFrSMfdLkr4ObwFaLe36rxawmKPK1W05cHMUmgbXiFGOCVDfGoC-qfyIFhHxlkxVAKYjIor_jxjKbl5L2ITKO4Z3Zp5t667Yw1fc8JS6yoM8I6TwRqtdjLWItDyKp1Aw6OnMTwPcYiex0jR9nkluOImN6M-Hy9dD8zMpkNyeQ7TU24
        - kind: bookmark
          row_index: 12
          token: AiIYrZ4ZWhT7YJcv80As5KSXoi1Qahxg2ozoEBCr3XTUHkiCl-3vuqg0EpILfBAyfg2-QqpEqMbAq6N594WsuXoHvErmF8wGBH0fHqKRIsmMKOEJh1dWK9QDANO_V4RKU4lx7tv1i9eyFeD5_8HuQ7ZgQyOeo9vuGCIgj6ScsFAsmrjWOzYJkPKrmjOCfyDMdAOPYjt1hp4kH2WSOfOIYr2JnguK8iieO3aitxPPoF7R2yuHnS94VHzn59HO-HBbgBufqmDL8goVB-3H8ZTmX0b-fNDVzRw9pUS0pdCEXx8II3SB8sMUrEk
        - kind: next
          row_index: 26
          token: AiIYvbjfikaxDSXGeiswzhEPIJ_r23G3jyJO0ewtGzEpuTW06qDvoDQOpJeg0nOumUaXcoxFEMm6J5DMgPJxWsEWkfE85DkLx7wUxyjOg2xCaxs6n_q0p_lnMXzlQlwp0UEXGtGUw4Pr9hLl2cF5K3c4uSgpujUVQgUEoC1JDcNAhIfMIrbxJm3qzsTf8UR3Mn__U-UblSmEsS8OaSxdZA2BAtHGcxTX
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: AiIYvPGhPQBJlQaCBSWupcQ42lM0ozqLPO8ecMy9xkZPF4rJ9oor31qv_EuykF29j11g574DxEVe5TMGhwCLwqbajHmJL0-pM42e3Hz2rebLNkG0CjnrGOBCpisg4m7tkF_TTpHXP_HudfnTCyvSdkCq5lZAn_enLvWJWZY78hceNk3MdVIrguiGNyPBHOQKoTIt97WnfuGUnt1jhXKpXPy3jOIgPlfVe7-OAgrGy4ddrcr3x8McWxqNVThm5iGq5dyMxUY2056sMqSCIfTlJVz6-CCRxLCsJv64UPEXKq3UljezlU347gNcg6C9Kku0MlOKiyu_QuL0D1YNi2ZAt4aQyqoP_iEemYxJckZcdEtVjR1PSVYD3dqJOc8cjR65EVs8
        - kind: bookmark
          row_index: 12
          token: AiIYdTKfUfKkNzgEtmkhl7cWdviCp76iH0OiDkzGHFlbeGdwkQLOlciysP8WbOICj2GuBkaWoFr9pWHPSKXfGvg40qIkcH5iWs1j_8joNgSWeaAJhsgiigkza4sFjOq2yUJkIQMVJ5prBj1mkcxa-kjbOL7Qkz1tjOAJXpzD2-sKClz-fzRr1fP7nP6Df226I5i9-_hTSjVXLgSM8D9nTEmFoh4CkjSv4wOZdigs8_reLK31D_fxx3rkcX9d9bEIJgpjCQi5xKt3yMX9UVd1BE_iuFCNJw0vpyM1U0o251QIdE09XPsvwFByaeKeOMkR3vIlsqpuhXsuDQO9KuPwbmfI-vsTelAxrzZEP3fZT9CcksubW1o
        - kind: next
          row_index: 26
          token: AiIYR6En0DfK_hLyQ1PCDk-grxiiGT4xrU37t0JPx-VvS8Ep3F2W4hH5c_WJywa8EkMnsV-MN1S3T1adM648AYEel5iNM88vWs7bbmcDLskdhmZ2mTcVjfYd59VEBf8FLJHy_zEQUFerq_5xwz_KxwQNIoL6OaES__SxJGZb6Vyv3ywBpxk3TR7gEz8wdxcYA3I4hryrM0W5VSK9B6hx13Re1qq0lYHQwS6FJCZH0EsRcm1dToyVrhOyUcgzrYwIwg7u751N2VCdLebYr_KegbbeuuLYQBmaDjEsV9O2knKYuk25d2nHf2edNspeOFqlbPz34G-zLXnPPWWl7iRS41U_EpddKXsPz-vjL7zVdkWsausa3gyA
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 4
          token: AiIYqQPfhqxne2yVN4UbVomOszTiGVR_yv2-87JiGBIzEY7IFFlocHj39YfA-BhdVJulbCDF0sN6lclXv1BnH-CSgatGJYDhyfdQhmgh4S0A8a8H0EmqRcPHK45yFROI7Ch-0ZW3fAgqn6h7YCuSVegpfQVv4Zlxg3vNBC-2mDiN-g4NVqCBzThfl7ahCiHLmpgbj8PIEKzmFL7c3UOLW3wzbZrgqpb4RlWARUUmIHPmw-NsSAsZL8ndebGyQwYsEWB46GwVVR-HF2fFY-9lguTy1_cYTctH4NWIJCK-JtCQZhUG-EfcXaDP8B_f7fIfMMjY9nTEUy5dVbVoOGdhRWKN0r80NgvXBHNHF8e-k-TuGjtUlA
        - kind: bookmark
          row_index: 12
          token: AiIYv5vRRLkdwZOTMYnbY2zB0FFJg9bxGpMLpbPB9C91Fr1Cuxe9GVCbIGMvHosUWKvqY71RN86bLdBsb6G1Qo1KraHVNFNpnaWUyz5_GC2RbEFeXJgHGB2CF2cL983ZhvAivDCxHMziAVgNF9Jp7rO3nCdZSqhdECapHBacVishp5N3iLDiOHW9lJHWAT-b0SvEsUP8AIhM8NzuN9SVrqwyvMbxcNbImXSriI0jH0KeMFV-7J3fiAzUeQ8qtc_oaJ1h4nvxwJ6_g6x8GYHWXKFAKkABVlnl_XHURMP4qrWXdT4Lav_iyOOwtxXmopFrfEiuS__EdaiN7FNX5oJue4527JaxCJ5oAoCDhoY0s4nPv4fJtMzUkvUeZlVlk61ykjtS7OxXqp4e8RE
        - kind: next
          row_index: 26
          token: AiIYluhoOnnpTWQXw-gzUtuaWE4kqd9QrbDORTkpQ-BeWBVi4s8b3HAEkxk9kuI7EwYVZ6TGybhh3ZiUBJ_LuYneb3UIrya2FKQGxk81XXQDi-L9LxYHgO6Byye_D_wNdC3fCu-JIiQkmH5LTtbyZTp9T7V1G0TZVb09uTWYMH7MYGCMh58xZ96_XofjYrxPF8KuwX9nuDieXJjO4PbilHJz3Ojkbgn1gn2bWzVWRRFSONdr1bOS-ludHCVBV-SsZO24ZFSH6b7m9xZoshmKF9DblN21IFvcT8l3xGmh6-Jt5nBjdIohiIhc4IJOw0AMiOo
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: AiIYRQtjV70-e4hyL1LQfYRH9p27BaCOJFo5OJpksdBTWt2u0-sDxyHQXZgf1sp7u_f0m_yQ5yxRTTrdjlzkkKG-EbPPgBN7XBeDNij2DmuwxDN0ReSm6ks8EBiVyX47mlmu3mpVzTS5fYDFGktr9RdTnLrcJYBk1MGuhTl_rbI
        - kind: bookmark
          row_index: 69
          token: AiIYUS5kj73QGQB__CXIYwxJIrh-xhm2JE9NpdZd35Z2NWBw9Mp_JKyO5-RF8uFRVGHRlBQIdLPyoegqXcd_Kz1r1QpH5PzSTXqEC-HOxggDjXxThSHTsRrm0HhsLWnXEZ3tlFhtJ_rizyCnZfzX534NJSlMgGj2DUsAI8UhmQwkXEglRDM0ViYlPTz3xkB0ljDtNhAG4yWN
        - kind: next
          row_index: 145
          token: AiIYzJAg0OGN6AMGOTMAyILzW3zH7DG4H6aCiMDLWPh3-9K-sojjwwukP9v0tI4r-Q3brKStlyvZjAYIFeaDF53vV2n1LVXOzMy47HCMekf8KsRT_dFtQm9VVxxWWUzflQOJvBfHtYbVMbrno3TN39qUvHv46fliJpCs495jDQ9scXhWjkuhNEzH3EK2t3aAbiZOtg_LQH1R
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYOcvUNeaxcxt3Z_URDvuVDZobmNy3WTEMYdLOrKGq4ee__VvLPJE_Rj2BJIqUyDDYeM1kl0JagVIGMjQLyjLr7c4fsbhFDtAeNOlSG4aIKXqSH-3e7J6Rw0dZdigLdeFLV5Ny51kJQqI0sxWUUdRIxJcr0snCUF1Nji0xIJzLqpBwsRaAikV0tgkw5DbC0AcXtxDvekOA8cVPQSULBlVhU8pdqPAVWYTATQ-XUl2Ipr33cxqGigEKgPSpEjhINzXayJKSrHNoWJFBDz3tO3shY_0zY1UyxFTWLaP0fYQ37BI9tluKVWGLedpPpgZDsmjwwJmyw3bSLUNDTt5TnnsJ0aI1sCU_Pfssiwsc-gy1sRSZO5Tpnr20lDkxDB1IWx1bSndeyrUEyY5R7Ka9EOrPHkih6uR42cPiPaUr1dAU7DktRLaDQA259d-AyHYxwQSPnqug1ciQxMSBpIpfQ4B4nUf8ZhbXsVIGnTYTp38f-fJAWrPD0sZafc8L_x1fIOAFrMeALPa3v5Q4nCoBaOvI0FSMmHJllN9lPinjfQCZJTFtcTZSrgWs9_sfjWyKpQSE8P34_AgdJfpXOH4A3golnyYePWk1z5Sioz3u9tlcqIIaz45R4Jf2blb5DjcfX50JY6Jts40m8oFX6eCaKU1-Sb-zbLqaBQd2wJbu5oQYZSBtH4aK6W0WS2mXKe9BaWEv_oKU4jLJ9gw8SWbiUFFsigXnLaqJ2AxAMWRv0fFNytOO_U38DjQsQk1Lcl_qJuXmsEHMhJUy11axMaP5RQPjj1SO4ZqrREYqo9pFlpzBxv3Pl-9qkTSK6DeOrK7lLe65j8FUGNEHcgM8E9L-dgqtrd-593vSNGjf53B23JoFa6G_vMkY2el1tLX3X5KkfE3SO6SWW2meOu81r_xhh4GMKF3ZdQ4QD2vrmy-r8JX1Q-VSNO4breeFHxYyeiEC0C1dlGt9wZqCfltRyUz9ME2MWkXh-3IIu7Rx14hX_Y8KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: AiIYgbZNBJQZdzVVXQx1FLrDnOsXJTArIkyhSfMGjS-RFXT7XvyPGKqJtDcDcryoEOgW9hHjh9a49dTYTwHs8SwKtl5BHa7xm5p28PU099JQE2I9Fdx8ijC1oQ5EBPbForxtUmNj2JnPx5LHe928e0mIs8klyz2L5fSwO0DJzZCgQD4CVvZEcTnK5oLlmV620F885JkzCQKcPwnVzB-HhBobOwqxDSeXDt0jRsp1x7nV-VAOpD3qVojvYr_WnlLJjIZ0B-eQzGBHvaP_u-rQHapbe1U
        - kind: bookmark
          row_index: 344
          token: AiIYJp203WLWqEotPrpMrFzDe684DZ5S3R-Gjuf1kx0d4nBGj-WTxbF5yoSXjbufDYRhQDSFpakCQqTXZqeeO5HlquZ018te-MDYipm9dGcUTjIWU0PeDgqZprN6bqfuqXKyrbo-Yp7LIDE6T5kjfa6cOwOXqlfD3R_o6rhBpLwGzznwGtB3pUCoTPNQH5eSGqOmVeR64JWGsR1eKw7KtRuNgFTzNquGzyGyA-tSUiiG9oDdvVDcwqrFsHT3PzzpoJf9pY7ubN4Sqstg6yvmK2eyLP588sqzMHqakyq_1ZMr7gtQ8HTNIRqLVxN8hgXj-iq7RUPne_lFcxfkkbVxnQIWipkDb7cgCpx7nr3cBlnOSf-GSJScSXja3ShcNPiG9GMBKpEs0Z1zyEAYfFl2
        - kind: next
          row_index: 716
          token: AiIYjHykN4FEWIryUu4A0Y47JILVaFSg9ktF8HLU8zhF703zRSPBQU9Dwqt7nWIg1zrH4la-Y3HUZyXnn3YRcAcfxbFxL_Xqta0QOfQm8GL7Wx584CtEMTrtrCjSD8lK-SZl4ngoZeLItjNPZbOeDGgzrFmbpcklgxVZJR3l_I_-LxCikJ2PBznbC-N_Hb8z92i-oIfC2FN0N_vz_WLHl2-yNYeLDJQvrxPoEDQNhYXs0gL4lr_5mrrKzStC9LXRUJbC7Q9fEBy1J7kD84CY0cHtnpLEolE5FIpjywpESUniV5u9gZP8fvNZUh1d4EKseNxnF1kke_rq5p6G2qSHhrW6tNKrU0dmvZkXrPH0Q7h_wXQYmloaPVfBsgJrmQAj0x8wJJmyIQ7BS84mDrPcIRQeAS3YWU6RjME5bj8szqArtmKkuU2EWktMf6eyn_dH14HZ2kIA9fe3le2SzVT8pJR4ZTO7gq14IFWtOV5YQTA
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: AiIYTSpeq-qP-Xi8iPPo1_1fzEkixPigtc2m82aphj1NOPR2Pu4f0cRu2vofRQaY4I3mF7GyY62KbmRuej4mlklgxBqN1DIQhD0iF2WSV7SN2EVNXjy7nD16fWo0WXUWtez4ZVjFA0PwfCGiLjTRLsPbzxhxu07PL3Sc34Jj7cOgDK75OBbytaClbwwsEAbjhPJvCE1kQ4-IlVyM9HGP0lNYN1lbHwzH9leZ87HLxdXH7Xc
        - kind: bookmark
          row_index: 344
          token: AiIY7zGQWb7FVxK8Hb7zHUrdAve2ZvokShmOLBwWYDXo4ueLP33jjaC1-vVaFKVBy4WDPY4zcpvfIRAcn5qxyyB_fkLN4CJM1FLnysmxZfKu9m3BFbd1YjCamU6G3rTVugnRAUwJtzpVVtiVSDmfUw02ulzSpIXnmeoNihriz3bQtVToC2xk-BbkOMHPnbMBsnAq2WgFBpguTqB8wTbIB5cdDUu_sCvNn-01kO7nIGOCC46cc_cRyZMVQRi089KikVnqKwZTA7gXtixJFhcIBw67uxfwGOiFjlNUffz4SLHrz9LCweztOYgXy-RZ1P_Kx9km_742Dg7a8hq3DY4SswBXCUl58JrROqQIkIgmsm-jEqcEY6NBlHR-WgguyqN9GSxRR7v1IXG9iFY
        - kind: next
          row_index: 716
          token: AiIY_WScR2JTkOY3FQd6HbLejDr8572oqNIxVh7Z130yN9qbpuJqhKV1GEqBHk9ZQUdUYY8olAElttvBfF-hkE8YXpLI-c8tzB5djtB4nYG45v9j3dE_D-rdYkUsyso2hIbp2eg83fP8GBy98Z7iwBBaV06bSFeBtPnzBlnP65QJtl3p0cxqwvHL5oL9995JYJf5tZiR4kWBUX03h8dc476xWX8sBHBombystN1seIt2VsJ9JOUu_cVnlu6CB81nkIH6zbEjLPvCy1JooovfRFLwGF-304EkHvUpcgt676XWWGexrlHht0r2j3FhIsAwlkcAZ5ZjJzymp3gp0Fe1bR_e3iRrEM6XWhjR_-7wiQNi6oZdOaCruQKfwGOKfcfTbBEmIl4PNoIH7SI
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: AiIYxVTeYOOrw5pNttlg2n3_48t3CHJ2N7Gi-1kFINmjT_Yh-jWv51h-3_e7c9mVjCfmC3fS6Eplk5Y_NOSu9lcQbepKrLLfC5hWr3XsMa_eAkhlfb4VKZrRoBXtxu4Ur3EJ4aPIdJhfuUFveXRjRbnNd_Jeo1XiFqTzJ_7Osr35PAgBs4LLbb6ooKv0Vepmn2zB7zIiNLJRqs2WnZErPxi51oUeD7IN8XL6SKb4b_DUJ_V0EkYI7nnIWnJcrnQ3qetEBTgs6G7SeuOJ16c
        - kind: bookmark
          row_index: 344
          token: AiIY5Bn2ya2pdbMdCGeKUTA2bRtMqMHmavzLY38eHTse-ymnTIvkuwPRHfzgAosdHCUO08eOBqEGCOSIXjwONWvTcDAjeNSiuQ-r50lO7-hBcGJPPPD3CJ2CMLwRRuWM-XGgRdZSWkgKTwaHfI6Mrj8riW3iVbQN7rCDp8F2ypYQrRComc3Z2TC8QsP8yver00Xjsq_b06GisDPmP0VImvrWMFmmgCSewzy755MjVl8DOu18-qdmiiIs7NrMmRKivQdJvJpyfW4c45CtFxLiYKB_sq_RspE8Vi7XUu5a0QnmaEamNUHnSNaP8aFyDjqghMWks3W5m-NK6TJMG_T1sLn5fcgfdXVskkabkt387oxGrpQRLpZoKZD7u5HWDgfO0ZvjGg5CVA
        - kind: next
          row_index: 716
          token: AiIY1bMQVG1YUD-xr36BLz4DFo4gONN3lnXU-4IppJUD9GouvGjcp5VQBc4hrfwWgpJj7LmGHMipxEzAgRHjs-4fX-0SidrMjxiPDNQBolOSulSmiYT6DWXBpEmVvE4giyhDpsSn_FZJvsakAKxqsNx6c7IQG6t7ygVz3Hp72rWsyXwGyXoKEQfE7hYLAHh-vpUqoJk2xiek_YevTzSUY98Sgth0VCoDOese0rzrXzWt76hQRush73SWi1AowqaEOjs5cXSsdj92mRM3wTQjlOn5r3sHQ0nXKfWxrtexu99RygCaG8rH8o3g8FffEWsAG7ZxNiSEbc9NYB9TQG-E9DVBwIc7xb_SwtNLWtyMWu1DR7hNMmK607e_lC8hry_uM-mkxFdRuf6cuEI
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: AiIYTGIotUu2fIph3aVl0WxblR8fksSr-9SZm3ccZa1IXiaxrR0FnLgsv5PSVTGN0d-iTHlMMzWM7paugHxCti4PQkzv3Bih4Aw8oxwHBq-LycJyjU4WnES7fcaNyBR1ySLJpVeWjETPfPH5ZY43vfOQ5dfmEUSu0j2Axeob3Q
        - kind: bookmark
          row_index: 49
          token: AiIYcCFJiFyREZA6F45P1kEekYfRiliVESM1Bdmf5zFjE0AHh6vDFA5X4_AjrIf4B52Z9HCwtlg6PmPyF2-uGxKDElCvCjw0sMOL6y-UjTNiDsuEHijvKTIA-soegNoY1HvYHmnbAIACeBk_guvVFLYcPBCSCkl14HrqMVNh-ruo
        - kind: next
          row_index: 103
          token: AiIYWEGsc8xtdd8VqrinVZaa3GLKwBttU5Vz2wwliZHu-QcO1Ec-aZoM410Xafk4nZ6Daesp81gQItyQJBLfhtWAs7PvSPfy1h486xK5BnW6rNXSxnX9d09u3lwv_XLsKXYTigQgx3SjiwRL16zzD2cFz8a8DdyrVaGDkkhsXCHi
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZRYTDy_ArL8K8q1pAZTZ6TVWa8uZw5_pxyg_wr0yZZjVvRn46J6NxDMDD14LD85eP23kl1GmaVILyTZZ7Rkr71Ex5BOn48uIWuEhipxMZAh5V8He3aLzzVnBMA24-OiG67wCqTHQMFRDLwh3apBJvRaXhUjhnQo4iOP_u7q_Vdwk3SUgEzmgO78VkmU919MXXv18urXAMDCaZ5R_E3P9zvNqED3IW1R3dgLu5qVH3KK4IeUezgQ9jCNct9iJcOt-MP4MZUWBp1ss1URndP3Xfva7P-dHu21qcJrooQKij7GPpouJmx-PpAAinQKxJX37ldAZhC6y9WcvMlnupIMWlXd_4QY5c05fdxFx2vDpJngYnZoZ2_nIpZ5hfiP9kn-vL-M9blXUFGodVV1ucX60S8Y6lZJ-e4-P15p2b_q9zEHyQJRSY1gWZDeUN8gwZWSQkc8Blhddwa6VWUPzQeCuZTV63CGX_gydshgeD2C1atapOqk3GaK3YE0AnwvNaZHRL6311mSixQwFxqob-_6fqFM7Nfd78SdELdryFvJPcC09Svvsr4FkV1t0qVqTpYlhGhnhonSuYC7eVthFllXpzakiz3Qry0P3_nh24bhq7K-N5BDWkEFGHN2VDIgePgSM6HXBdPlFvoeaitrMKh2yX2mjwsFXj38uFDYiJ_IgEwNdJNg-ID2qUfH3qX9U31YbuzbrR0Nqo0cNEEI_ezYoP9ZVkBnHhwyZrKsh-_KWFpONi2mg7PjExbSk-VfMuI-WvwV3_VTKqrSphjZP-0rcoCyg_wMrI3qnYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: AiIYmVVzd3aLsL4rbNgdA1TpgdUPa14FVDelAU74qafal5lWC7Hr_lUexE2UZHby03Vegv3lbhw9T56rIxeP2NJTcmB6JkKgE4ZxzWrj-TKJR4K-MEhYZvyDSOD0RGtaaWz_gP709osvW0qQS7pr-mFvjSm1sBqi-TtP0gi4JY5_kW-weCSzL6BcXjDoy2P2U59v-O0l43si-0QyPuf8-BV-jjwwjjsAhdF9e1JctCWC1RDMREZekQgZ5HHM3XwCmjY6waKLMv89Tz667fVMr04PhSyLyS3kmKifmsQrlUQS159JXL0_liUcx5bK66_WFFnDRUZQZUq-aCKGAKlts1zsqv6VLeyWvtRKLUo
        - kind: bookmark
          row_index: 252
          token: AiIY5F333qVKak0b-446dt6PdHenXyBJAgO39GyypoviSMJYpGEHk96AXJmuJAQW9_H0ubyXHitnScqzDAj4oULiZ82mrmZ1JVQ_QrQinB6t4jxw4pFm7sNOWpllW9axtqs56RhnAM-4FCi5v249qncUl3peuTswxRLh29DUtkpuILSw-pgjzwUYWPZbCMbaAbp4LoXbb85VkomWlq1j7ugbLSRlAvZg0keGTYQr7-JMAwzHxoGO33dbO38xbovrmKiGhX-IDe-vTi2Oslrqefh8wPxav7_LMXRvO9y1zty-IydMhSFFrjZS7938wXVSQJI1kRVIUvP6EruCQOR7D7Cln20571putnH4quSadjyb6fBK4H2utiPK8ksvMrv_jx5De8vFsyv6gTDhg9kZhWNxsfWcqrNMK4Vn5g
        - kind: next
          row_index: 526
          token: AiIYu8b7dkRoWQBMg5jLL2dfLH_asrftn9cBZkNJnl1X2A4WEjstRXlj7QDh3CuZcjYy8jwVdLGVGNjjB7oRIfvsMoTi1fa2GBvZSFyAvAz4OO6TBj6FojcSE4bX80dad7PQRO0sm4NkRS-nYLBWSjiXIGR70jdkL8HRN9-TFEY9edAkO_SqEuA3EYqiJUcxV1IUX1LER-UX9xlyLX3u1CJnAyFDjQWDSLcBIZBNiEwyXaaDVG6dDryIFu27islXxAiSAf7r7TySWF3aRAh0s9qPUn59bNWt9r3zA2UvCaUf3UZ99Dmbg_mrUbQknrA11b8fNYRTqOL7mJY19J4CS8OF74VK8kKpQv9ac8kSJap4RO1Pf4d0sxMyEat_mLIYmddP6re6JIrxYvRJ40V3GO4tm4uKJ8QrL4DQkJ2aykITkrbNz4iW
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: AiIYqLPPtUvr6thM5RY-t6UWb5B7LnNzQE3W6bm17gjD-N16QPYFDAZgL8imuhgaXqz8JOKhjgDY7wvrt6rv7b5gEn8sWrQMtV0YkFl6V-ZSeiqIuAA4nQBHJo5UISoz9OH8RfdBdICeqwWxEOxZswuLEptmbP0WbLfPrJD-6Lc0HdLR96IazX851YDjQy_YDFFn12rnIIYiVlI-E8vxRMXmgpUFBOGjOVwd0bivqpwo2fUNpQIfQ0Gfw43kNMStSyiQ-qo21YRrysCtYXfCncqPFkYMnA_0XBezul2TZN4ugnGFNpNE926TmqRdWNIAhSFNt0YPm2HqrGRNnyKP0w
        - kind: bookmark
          row_index: 252
          token: AiIYSXkOTM2mu65MhIGyqs6wtN2DrusT7nmk-pOStEXD3twtk1G8O-niNY0Ze0Jv_DKS_nzMFkkZkcQDXauM2VTMsgeDNHsrXRzLeNLT0yIl5uqD-gRP0h7e1VeTXdufThdBngm1oKtVEu95ZJB8ujJGdrMsHiMJFsJNdA5Jzx9-2EEQbQvfMVFT71URnejBzwlWQ2xrI0sA4lQJ3wR07eef1nVm-gtgr_dsoU1ScbQf5woTOsAfWu6a1IXI-dI-7BOTCebOobc11TaJnQPbWusx6CxpezuoHlbO8akVX0Amc39HCsi8pPcDLIsln-DJBdY70bdhoAvWbghPo186bOecK_v1XeY4USgXP9eX8NbPKRroEoDNyZNgMjICUTwJ6z1_i3qhJDJkmGj8yz2fIbYg
        - kind: next
          row_index: 526
          token: AiIYypJwKLZH03lww-tFAwRgG9uzPs-0fQkRJyD8_0mPnKNScUM-PWiH9Mm09wlwi7kq0sA8khcUdhOayTOleVths_V5G9szlapwDmudk4vqwfTVYtvgdU5K5KFhf2t8C3-akPfkHExpy6CaB3Ak1iF6ZUssrOCy_dO-ZQNAJw7kNAUxYOTRRVUbmnWIg0MoOk5zynuhES1FTg6BwxdP-90-FiIvbFjxlD5uqaXd9dF3qOkZBFSCOhe2FWPjrPhOpSEnJly71zPoFuxbqhNgjl4YzOfVDyw6Dm0g7fFGXOtONipgl-fS0BN2X0yXYDENDWeo71ie2jTNA-j-RX_3RNlZMkvhA2g64SlVkPL0u0Fp_wTOpJAf9bmuqMWsxKQp67n0DIwkAhPu2t9II2Qrp3JCMLw
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: AiIYHrhPKAL_H7_G2qGyhybrIIJOX5K_LXpm07h1L_BvIWEEB4hTN_PITb6c01lt3G0FtKOURTuEecizXGlyMvEcwSIIg7BUtpru8zaGbxdY05yWhuc_1QJDW9UL62IBMZpgjn1shIqY3f-7XF0Rw4iZKHKWrOK7WoVpuQ3WjNWwruBZQwke0sCnDPu0HxYIjAZPgYsnJDj7_Bjy0XzIBCUowcze30dS3-YGtEKJXUy4QD-sETK46FuRLtzZAGPkoqctvoEcTFxfusQwX8DWw5aQbUhQobPvcbG-mu8urU__45ls8Jp6ga80V12lWjK7tcjKjTPZ9daDPy02R-0p9w
        - kind: bookmark
          row_index: 252
          token: AiIY1OoYFYRPjwi4HfvX9VrcAxt9IyLdAjA1wRxnl-8GOK9zK0brqWdrhcr6v6wZN3ds-UOembCkTXLRsiEL6qIj805obO5QX09GHGY2YPFN-aGLg-7j4EtZmrDd3pNDiplrRJePFBhZyiCPyADCsfukrAhxnIHyaVK0vYm8IrPO3Xc6jXCDu_uzq56EHXO8jvngWx828CYWOczpwBOytu1Hprc1jmVG3vsBNlQxikN9J4eEj1rLUJGri2BM37g026REiLGqne2OImPQXjiVE6PKkCWLOWjlpKHo-mdVHpcPi3-l8gVdx3Qlh4_v_xwscjAIWo2BtT9mWpBNUmTIcosA-5zzwtdYgdM0rlCJbY19Ah2cKA7kUkRYxNciSsDiCJF2rjYXd4sIWYe5KhVRSXE89Q
        - kind: next
          row_index: 526
          token: AiIYTifQdiIJnGwzs7MnXgwYbHy6QzTpJLieiOGMz-OhTCMO6f564eR1xhf5wTxxfolcyDwrpKN9rZY0MIUu9E9c4kpc6E2MZERnkYsEsqUjf2ncRPHFtaWOhS_7b3B9M-soq_ucX74JJ325QCl77hSjRbckF1o17OEDtl5hd91NB7bMsubehjJ0DuT25RXodsczJarQpMPZu4Pcl4eXKgtH5DrCOkGcuxLvXN8GLdTcGH1qfietosgVNBd4XMurQ1DKGQOJ3a2DOfrJCny02277M0wkVvxp_0UseIxla59DpIRlXyBdFzwFikMZjdnORa31KlrmKfkCF3GOahHtDZXH-wF0pyIL6osjWrfEsn1N7JAnkUauNKbnDjfB1GFac1b-I-DLmBcxH4tD8alwz53qBS0BVGW5
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: AiIY6dIB2YT5amgMlFhTLDNHVB3gK9FF_ueBa5KyxIFdZzQANdy80JVbrwYS34c_ZNqEvgYvEI0ZgpKVGo6H5plhyjY9l_Sn14VwUdFmSrGvUuSelryv4DhE0dH7Le4N_eljKDlAs_o3QWJ5wnegHv4TncsJtj9gmmAtJglLXO1MErX7k-DQ-oGqMQuXxwVuZy2gbCs
        - kind: bookmark
          row_index: 7
          token: AiIYv3cTFek40Z68r40mr6NY6yIFoYZxJyQpNp_XPeCNPi7qgoCk4Y2sxpeuMuYUOaEFlZuyYoiXLMI4CuVeHZKAqRQVULShRmPOvyDgwYSmfrMSS3NbMATjk0pgBRfIklF6UW5jTKiTwpEDYgNBA-KfMtk4vqbnYSiPngS_Z_6nShFBh5ytBrgF-j5l3f9eo-By7Q
        - kind: next
          row_index: 15
          token: AiIYnO0-6feShKKInfeOvj-NhElD29PzTKieQkPmeFUqYK-75meMTqlvMoJghlULzj-IjlWBCqqh-tdxno1IX9In37QzEBe14g7RSZZwFLSgzbIqrNPySawg1cHBFXUB3xTjtRJpfbk2qNESm0C-VrmlVZKyBs-lyDAoaz64MBWBuWc0chuL7x0RcJNeRmFF3hqI
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZNKxSOBH-0FHuUvueWH9pkdRsphFY2xkoFzxeA_IW6e4iwG68hBP_fyPkHy
      tokens:
        - kind: next
          row_index: 4
          token: AiIYxmdmO-wfpOklgc1k8lZaUbsCD_3lkc0ET-aame_diQUTR1qdVhw4uwifONxzZMuqteXub1chr7q8Z16h7v80GWVEyvWzRVxrtlXPZceGiDoONO2Rr8N5jM6BrK56NonyMER81zZ4C8d1N1GV1WjwjOyRqOF-SZzV3IjYhlXjR7kIwOcTGRR9gF9RhvWpCrEbpdRrs_eZ7GHRazzK6WPw3UW9MKcTFYAWDA2UgSNaLn9Kzky-DA9-jElQf-ujbmq8iJORkEimRHfUfutCeAlZEWJjKSO0vq5SB5uhJNYhKSTO-NHu-C5TZSiqoZYODKf4o5EGI8elOAK2cXgwmR8BPgwsjFSe_RTnW_rKig
        - kind: bookmark
          row_index: 12
          token: AiIY0-Cq0e9gRJgoy6Gi5xiJs6q3-KU705n2AxwQV6BzGoCmypshs1FFhVbMs8rvRMgXN6f_NZewxYMby2XY92Kh4gTtK6NYTh8m7hCdAJ90Pc0nN1Hx6pDiXppT4RRDMJ_Mncnuk1b2P3j-nM9fw78g6UfQXnfTe5eza4it0ffHu3NDcbknPW7kEUIXAuIAcI9Xlq1vUqA-3HJx5rSAzGsnCy19hWDhgKD2sYuQEgc_TeAbImlL0U2hkT7jR8R5RbcmKOLoWW0tSmEGz_UrJmUJNOcanQ1EhJnIoCoxMsl-121Wl0KqEAwgk8zxqzXbNQxX5HoIXG_XDvdF_SqhM2-AbosjYyODLilEakwWQYSxXbwi1L8zqQ
        - kind: next
          row_index: 25
          token: AiIY_KGhd_Pz-PAIPXNH-4fFCT6Lr5gw5aVi41UNiBHuOIjGVlIuSJl9hGiQJbEq6bFpRXW9L2DRt0XTCd_ZLB1Jod5b92KfCcrIY101bMlsXuL9_QUel-i_5T8yOXK2xybDDSNsmohK7HxRcxWxNLfSjLbLGULHFjcHln-bvmctmKEUCSTBoANPfnAXimIeQMI25UL3N19Jy73z_PxXqZCf0mWG1ksmhVMB2kl1kR3_GoKZh3KcF8ti3j0yGfLArSF0wCSaWJFpIj78LU5iJaIuNzGXBkJ7tKJdloWIRWrFGC2quNd9GqRgdghUpdl8
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 4
          token: AiIYnkghheEqFFkiAWb3stwRI9RLOrbaZ6XQYy6pWHpnHVKEfOrcMOEJIqvKCeMk1hkMvpHk_xnsgubpcHMKBuQ8IpKPzUIUlmBz3POmQqZbegHfLF806F4p83LyZQeqedBekuohRec-NklJgfZaWUJqA-BAvR3CASaDWhQotlOIjtVmQ2PDHZb6oOrfVYdCeK6rPtz4-Ig_GCGHmZq5XuxEEzQXB3Oh2llMkXTR2_zeuH0v5dYet9b6pScY6Ijf4vSW_FUzMvrb-tgnRh4Cn0MsENgplbhNmET2FMIZ9sLbz7Op6x9cRk6xraRCirKTmYSVEXdsXYcqu-bKRBysIXngli2NyZaJKVgMdsU0B0FFnYYcfxjRqyVogQi7wjxaQe7xlGO8ZTPcOi8U3BgyGCq9PruGfQ
        - kind: bookmark
          row_index: 12
          token: AiIY7NPGPXpdyQHiR9jV-_BnP6lmhFWuw8PeDeYKYj7JHX9PGe2U84fEsWZ0o8OkNV-ogEeaXNPJfd3rmW0STBMbjVelK54Tsf9rTdJ9S-X75zVkRzVtA7889cvI-nAKVbrtWIYbqgSJZWp7wvtt_xK09ILH2snmBIAVKvDCULVA62Srsx7-11uxAVDzSjEbkrvhXuexlTVIp9A7JhILAH9lDWPZCOVMkeu4HeDc5gzDQrjNJ9JrFSNfEWES273sXgoT4geq_lIpeGoIjnAJTKsK4ncMP79WepmywzdeecOdEi7C5HyBhLaull9VZpZxYdEfbgkq3s5i-BF1M1xnleWZCuUhbXS7HHQ588-_I3gZkj2DdzYB9y-XQFoUZEYWswANIyIrhNZjUxPzr4U6yceN
        - kind: next
          row_index: 25
          token: AiIYpaez73wL0L-VN2pwmH1WWcOIkGAem7KXE9rB02gvlt7agF9mI6n6BsfN52cz1L1OuNx_MeRlcXm94smaZ25kwUNGiPmKiPC7AqGt0afXK2vhA_h3lqYApw80Ax36zhEY-NmQURPMIXJVOZkk6elEBZMTRE1MAzzVeJ59Pr26-MvxNcrBAlTGZCMiflPzm-z2goSLHEVrBlC7XizKa1PA1Sm0k1ilfZOVIgUzlI1Vcarp0hFF470ZOkonXkg3rWTEUoMjhaXNtgm9RcvcuVzvx8X6OHu9wEuSWutH0wi3DqtPa_TD0DM8zObzAjL87lhmiLMANEVv1QQv7JDn1EHRNtNgPI__074wl_YbvQktRe-c_x-SdA5GDxZKBvCGLsbdGpmvOuKO-jr8GttphvPX9w4yvA
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: AiIYBM4ZcN9GCvFa2QbR9K-W1Ev8SgniRnxf6Jq3jersfAL-RF1VPoQgbpggCtF-nNMiNziCMu5u7akh-r0L0zp1JwKyBDkwWIplRdZa0uaM_VZEOEL9BVnrKg84JoZVQvWV71e0A8GmnnGM9FG0Jvj0QnIhCQW8WrTlkqByMHuRU93-LVTTawcpUgCmfIPCex8DLKp1y8W6t1eywQKMOBUc90QPHt3-t6MyaOHhGsSPTiCl-ActctG0Bna4z-qMIPvtjcGvrBY-88E1_P2ytqgPLCoZEkpolkkXPaa6LEybmSD3Z-oFaHENKGUmv8LEow_sKLTVUBGyoNME4IAJWx-6JYo5j82WhOHZRo5uMdPdAevgmhAV33M_LY5mDXgW0k63K0bKLpuMfEtt121jWg
        - kind: bookmark
          row_index: 12
          token: AiIY0w1t2V_KDRAs2WMhj-g8CGGIaJeBf2Mz64N6vCWOGjn0kAFmkEPFXPUyckOWl9jiVMIDEorr-JTMFtb9A-hHlUD5U93uF6A5tXP_nrNQR6xVZDbXCE8kXWWAAOr5y31xeaR8hABkq6epb1rJckz6HzJGbFrTEm8HMJ4-QOUspXnS18cY-kfsKagg9YSzzJrMco0oltJ1Qw0eQ3G0qVqYWuNT_42DIOtHUrZlZ093j3Xy_qneIUo68X-AG02hHiEODOAXuPUp9G1TOKqPyFZP_nzwA4zCLwt16Ro2OGd0u6W6G44PzSHThXUDVdI8da02K4MtGVLvANbi8Fd_T0Axt2uxCceRzuO2u21ISy6M3How7cshBsYcitIbiR94GK2Ft2NhzS-9NVDjCz1g8J0QWw
        - kind: next
          row_index: 25
          token: AiIYfl8imyAQEOZ6XcgvjU3qzwYYokYGS6V-H03g8B92B5QaPjREMz_Tv-H2Wx533V5AS_kg7QWtY4tjsFa4T3lawI0dy9fiS9xqRW7xvGNnO8env3jm-SwD93VzCw_7SEZm6CbK-o90zbZ57iPAcn0vXPbHUHnFf7bxY0i4HCQ_5eELmyU-rRD_Saq9B4RLKQtRuWTFlIfZxVYpt8SUEHhq0Q-VcXkcCmLfn-AfKxF-opUUB6JBKT_o6cFJqI4QKbpYE19FPewD76QhkgTyg6sRcVfgeFr5KGV4LxHDSvP3ScH1iby1BXroN6Kz6RMFkv12Z6dqZIXIRhbd3ro
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: AiIYpNpksdoTk1d4Djhbp_KNa-a1Y_rMpnc8wfC5oO2qKX-tqCXtuKDpjXyEMpTHtlVpuyqrCOX5qmM1o0JeOqbktxw6_sfE3j9BXWu6kzeZq1ke0Tt0Gt_OIvCTFyQl8aQWYsYrhVSnrTOXou-PfzHFm8yGXdEDXB8N
        - kind: bookmark
          row_index: 60
          token: AiIY6tdamnqpxJ54dLu8xVQeguu-EfdJhcmqU-89_0wNe89eDfb_XbX48AksY6Pg_Rcm8u6n1jHxYSbkN9GRogzmkcg9ufbLzWNUN0au0S-0h-0JLrHCmL1cTlAcoQz1L5ORLSmB-eG_9GqHPfIlMkk9HKuDRDf2MWJSrjcdJndzoWjHfCtIIXwnMTYAkYQQW0lyngUQdy8Ugg
        - kind: next
          row_index: 125
          token: AiIYzyOAveuqVbqK1G5RL1Y7k1_AlpWnWNa7o18orPYXhRXdtXRz7nE2NZTMFeoCFgV8am-CJTrt3Z-VYPsWaO5Nwv7f572Q2dwcOXvQgRH21vo4DB_W2TMqn3HknX9fDMqntGzdBBzjp-C5aEHbRYNDsWpiIeQPj1PvwEv9dZ-WaC8I-IVLDeagOEjuy0xxyBAXAVrOXdyhQ7zeD6CaH1jUORZ7UiUsyY1Hd_-V9Cs7no4ld8mcQ3TrXcK4
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTVFDaZciadFSHI7lxOpKJwZrF-eBt7UL0fj5cJy5zRQo9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfpZTMHzwS34PQ2e9bPSjoZBzp4iDmQBNrJqI8yiqRz-SQX01JLoxe6MLTHe5Fr4rVDzbdu9947wCmh7sP8BwKaI7TtbXr8Gb_-9Yq64FfzjBBXJ5o44lgbkxobjQJLmG_1iXnJJyEGyj0Bt8RhEGuRBXo9Cp_PKq8RbNWokx1_i8BF6tRtZFyJ3px1o7DeYgCDrZVKePRJhihyoaKPOQcXsSwdhp-qSVlR2lmMeWrVsmLApuGK-KFMfnu9yTmrBz90K1Z6sznd8epq00cE7GSOdhRz3J1s9NiUsD9Qj3c5csAxjW3jdeqNG6qSpwz0tNQHN9NW_yuTbRn-9lw8fg0qnmuAb6GZxO7WTM3gOZZ3jhrV-1RgPgQzAZdbIam64P-e9j2aOm0X8VJP9R6funsF14gykMeL0GnDgMZMuOFlsq4DvLoII1VgixFQCjOTVZ8rZbjLoUHuPhRkJ_SqYy40bsbp8ZYZZMLJ0Cdrf4XMydY0YuQqk5lZLurZRBQZGdgFweSUn3hUQX7-SiT3-B76UJU9CQW4QKGC3m409h0Q8T-pDcNDCdTnyyDTk-1cebF4E1TzjHiB-ALAY3CM-jJIYnKNelK4T-7WMcOjHS9UKp99SvW4iA7RthB8LyYegCFNzTq2FeXC1_upnyupD8d--JjCi-Acp79mCkoOcXUL2XBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: AiIYuV7rv2YBwdI2ycwiMRRJx2pqughd5suExNARePKXqiwFIpROmSUurP7CrNVXJ9Wk6N8P5pRwjSSw9qCBYZmzHI0SmTvsUPEyNOPprebcrwMZ1J1Mw27CHsEyEiEFmyIvNW5yJ8byAzEW9yapLecv1PSMMZ6PlfTxb3icgr-G_kNi0FmZ4lIuENwg9lXK__SGflQV6oaeyHPpe1jquP0hy0gBhG0_CDCaGWWOPeiXggTmnTxdeUo2zMg
        - kind: bookmark
          row_index: 162
          token: AiIY89SYJKFMd-U1gHL6IIJsxbRncT8Yh6jDQA3f-5Tc4vsnL_MsGHJgbPSy4T5f1fUnbbPYACXAwDmf8tPcewzPjuLOa-aHonBa0KOgqXecDvc7oWY1ley-e6C8qWdyIPeWZuaxsmi4pvxNEeKQNs5aky_Q1WlxVdu6o_ulkBfmiaWWQaFNUZxfp_4yX2JkVOLfUWF7g---E-KIFlYxya1jwj5K7cKwskmh00bSrVcDJzgZQmWiScQWPqq09BWinIAvJwwEqOXuwDILcPfunOluxIHGquye__uU0AGrBAPLdKGlpLD7xen-ZoOyzJ_TKUN-fjdBxQV67JrMjV4lDwwu1WSfeSyGJJ6NUnRsiR8Hw7loYnnqTAeOuFVkN3UPKmZEBHn_gVLIp7iZr74o7mWf0udOwvZ-76Bt4SGnseJ8TWCPkA
        - kind: next
          row_index: 338
          token: AiIYgS8Ao_PFiLjFFSWDim3RdYI5AQnoOZ6HJ_eBNJYJ7ZhVnR2nkg_xo7CQ9K6fFFzOPpauS1gCi7WPNbv7mKZ7t5ZAsl8ohw4tVgDmzP_dzQgu-z3yS1PLtyDPe1PTsQOyoFB1pZzNL9JARbt2hLPjLj-4Ev8SCSZ2IquRlhaYyOH0H0waGdeILniNeB69_sTozrJ0mGJJ0Zo33LSZdHD_FQPo4EOVeagpob6YFs5982juA0MPrswpFA724WOc32-moAMaNtRM4et60GEXnvs3zcIX-W0sopvTy80CmqqIYU656Vhc01G8vzu047hlGuq8klRTvPNfvIVyxXpDu5MveRx-acSMhuatZX9oEuGm4g3XkhBVv307apRX3oHDOAUxeXwzphFjzECEPBH_3E3aWv8ejxzh1fvP
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: AiIYT4rC9-angRdpV3kdveZ_0e_O4ZcNM585whPLSC3wrJZYeCFEmL-tMzTho711AHK1Z_NxPIoSc9uDQwCvyBSGCJJmFH3l8a9TSvNhGwGuJUk6FRYvH1RwE582d-E9GbetoruoqkYAn6ccjXIP3CI0LgJnkbIHyO6EZO-rtM3xlGbF08vmMVxsR1flVF0EBQHzfGiTyuH5eo6wd6xqiCvfrMnNEi_S2uIXw7YJ9efzAtrfvhwW
        - kind: bookmark
          row_index: 162
          token: AiIYCFlsTDS_tVkVSbfmWostHgY4i6pezDaBqEIEc7UgyMXrnSnE5aUVDmLMXX06ftSvq04_rKdM1yz2mQ85-qC8O0t8GX-buLNHHlLNDX7KQQh93w17yD1AqyPb1GuCtjyU26Xgc-Ffw231X1j6D1FgwmcFe0EgaSRTvbrt7c7CqswBi6qasl5mqfWF84vEoew5u0r6tWp7pQm8g__wgOBpGQlj8RC3l2slualthi3ZweBXfkOFOqzGi7xLYQXq4wT3haw1x0kkK2cLG8QyuLJAqq-m4o1XSSuLyuOjf6yL6mBXUgFyAqe69i9QIk4pz2ViIZrUR9FyObymXd4QiSKlH_A
        - kind: next
          row_index: 338
          token: AiIYufXNT1tPNih4SgLzqex_oqiQAMT-36vB7msJJ6LBUCEbC_sqRwOlZvqmgTjsMPOMGSl-z9MLD1JcBOKNO_rIdfY9lRCVKegdcK9Z7XMlN00_odpqHFOYVAEXp-43n4G8nNEKeCyGs4euHDFFJ4abK-unvlMsKCjjUL3PwBIPosEn6a5kluoBwFI1MuVK6dyxcCNzRQtdBZt7_Vs8jJ8PA54Mll_Um92RzHQwrzynEWTrc0EW0k1LyktMtdCPyS-erWQ4GXyKUsWITlZUn2NJ9dvWkfexLxxZ9OCmGF8KP8MTRNjlQVEWI2FPsBYu5KM5C9e6lvEZXNiNm_LL3FurxcY6qq7vCssHLmusnWREw48oz4Td8ZAxyX8Ce1Y
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: AiIYvEkGq_SVKCxN-Xf8BXr6HSRrPhNNrZ7joz0np2aScHIu6iGWSB9HIWxyNMhrNkWCxvfgVAhPSrV78CEIKR-XZlsKThrhpSRh3wb2E4uu2kgIbBxAMUAsjEKjn57J0_tLU1tNSRuR0TFG_4FwPjV6tVylY3Tf_z7LPWAPAB0vzsp7jtjqdemsSeguy1fJWIv2MEVX4gqQdmCnsDTGK5_PDlHY5qlMu2YoeZmv7xBAvesD4sN9_LApHLAUMC8_vzwGursar0uHOTLTYKPxhPEMK43KTn_IIE2Jfn8
        - kind: bookmark
          row_index: 162
          token: AiIYsJb7mYa1Oy2I8pYNjhzhLpmBlesP8SF2ZxccynEQ-VcpxiWQIhr4_BsNsF1n-Ms-JQgxu5AH_2CBhWJRKEsBTgELMmUZ-r6a9KULDU7kvv6MIwv4Y_tfYVzds6LWsTdHF-cZQY1Y5LXfGdWhSSWftd3xLXgGBALGXtlTKtfp4AiVKCRBuPthglE4XUVoat2DNlh0ZXk0MDclbERSgj39Hn585eJR9ljRX7CG2sl8Q_YzLefiQdq9QRvGTlWQzuGpE0oJKcMZyWT6QxrtZ1dPi-p8z_E_JkxxKZmxa5lpScNjqVlkBg5C6_EW9331WR-_ZDeDvn5bxre00tbr9peFsu_2UPbp
        - kind: next
          row_index: 338
          token: AiIYn_9cNkscguN-iTmKjVMAOX4wwbvV0IkbzmJ0UdP_IIC4G0xKr_Tho8Gt25vgaG8MUW0ozzH0tf1Q92BIVz0blWx6JeZ77TLQHpl1eTpnKe0zSeo3ZGXI4efns7zS67oRHxfNQzsn9iZ0o7KOqFJQ1wV_egE9kNJYU7NKmz5ZbZubafQmLWe8Fg2gtQAgiO_3hZoI8NzAmbf5s4aD4GNQieX9VRDnNvUDM0gPX1MzU56CnlMekux1Aydz0vUgUW5r24xLVDoW6vdY5hvaOHD2VIg7RYZPHL6pvdZdMiJG4h87fLRAHERoHnJWCzn-UMCOOKupoZgpGjToc1OiFuih_5Qcqry0IGgW-IY3g77B1524oCbIEsPwBC6UxI9rSqw
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: AiIYPLpjDNbjSHXCIz9301m_EkcU0zphS9S49QBwtJczlRAtdiY9nwsMctZUvq4VYTLtl5oQIOye9c1jQXtzw_GUsyDWeHiQWA0JNvWmZvdEM72s2AogEVodiiIreuMVoTt4JvN9o3ZbUilZwh1Q5AN120nLplQJAsPPnLVgY31uuRELQcAJMUSsneP3cbJKYBTYNN5ydlmaB-fMDs38Ug
        - kind: bookmark
          row_index: 31
          token: AiIY-Funq-7jXgbuqaac3Z2yI_RI9DpwiwlZF1mElpv_5-DHNPq-kXdXWd2qAlwObtPaXtdXzzVADbR0qjnxByMYH_NZVSu_qkrQUH5f7yth7ALdvDeVoVVtj3era4ZL-jj9HhsNyuc2hUgop5_aN1ErhWATNZjbLWNOvgslxNu_Ri1qlZ8mG2QDN_vDxEa7kBQdLf3IY3x-r3rYWbuPXHzv
        - kind: next
          row_index: 65
          token: AiIYQGX6vMM-FrF2On5QnJN_asG5NyhZ1t7GkUUeYKwgmr2bnpLOWwR5jiY-4qftd0VZRfw566Eua-nFjyrWJ_SuVid-Ad4ltJRCRuva8ltGqtfzNBV0np9LIjrIOo0cbBvOqXAw8yZqeCZzIm6TRMo4toujKkrU4Dh1FbIeb70JgXHQm76Rqusks3xWr6sC5HO4hTixJrm5Nrnpvm4yRZqr
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3zJxhGUG2X3XJzIJNHJi_8coYfr_L1Wf1bJaXF-kRNONtVCNnt-BQFVOJ2nRRjPEV4TABogFcBOV5jdo4qcEhDLL7GT9gqEQo4cwoZq9sCAcF2iICbeLD_OGnozbwe8pova-WnmlsEeL3_6V4B8NRT0dYLmEYT8_1vrGmDVVaoSn0RXQK0eUzNNREFKFMDGbSzbQ27n9YCmO44k8DrV3FaRkA2vne4Hl5gwwKB0HhHd_X2HQA0nJ85oXNA5BdLRqOmHZUMVMQbJNlSFwS_eaSXXeWeHhiQzb48OvIp1un39LVXdrWFPNZVUW5_4Hnpfy3uOsbkSgDZwdNjwUPfZu-g0JrCZsF-GTCgFpm_09yqV7ub01MClEyir--1onQWaeatRl3UHLOuH0GOZRhy2jfxVm09MkcFPDOZAU6aMdI449WGef6xFoBbpZ4bxVKw8aBVobrDJwMbrTz8wMc02PrdH_E9qum8Av3lFVJ5U0DtS3EDeKMT5CRRBDEZNfUBYSv5QyVcVMThatsNt8a8NIYxBSNx-ZRFtTBhlfNRQONCfybWTRXkPm6u5tJRWO_0OsFJBzokQEeCMzZ5DV1lMpfs-zfxZIP6gYelZLbLjv83xBJzxZuf9x27xZqvTa9Z6mpCp9VhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: AiIY2Ep2OZLE7HC727TM4hSn_WOj8AJTRU6YJu1gFpGvyVmJxuqD-qYY656VCxz7IE2g9OlAnv7BtPR1GFz6KXKbn2HTKReeDFm9jhZuR5l0AMckZwjl0wtU6T0RIazTpL6njzvWEJccm5T-CXhcsgTu18OP04LInMioFWAGP5fum49_a4iTGcf4bdQbm0okBDqggyt4MHlYlaNThEVjjjTbiXv74kvXmkA5lfhIhOX_wMkoFJhG1v3JpcljC9ae16PRS_Ulnn12wM52f6rEI6fvcthALGo
        - kind: bookmark
          row_index: 131
          token: AiIY9y2AoXmvXERh2Dw2avYv4EFatEBlPj86Um5z5ebgj7VadSV2Ua419H3KmdAxQ9sent198_-s9sq8eXQO52WzSrpN5D-StsLBlHTjh5-GBbgLehJjaatGb4u-GoD4Q9rRLOd21h3hG_sGd2JmqZssueWbxgqw3BuRdLGA37BtJ3pAVN2SXxSpfINqmCgAscPXze-meTp1qEGcTkIb_nwN1BcX4dwGcDp1o9iqEapub90c4MaMr5dwlrWkEUCg3SYPj3DDxxYBWuTDgO_DNTdZX8Jc0jqfGFl2Sx79TACsuOOEwgNiIP-jMkWhj-g_6cKajibaa3kNmGaa9u2uALLSZayHrePoEq_f32ga0qn8BNHrEdMH1v2LJe0PgAj5LDFYqFj4XT70ndwUxNiyNa-uf42fXbkUJpNiUix-HOTd4XOHU9GfUh9wPC5TnOc4EabAEA3U7Gt55CYrnUnxE6w
        - kind: next
          row_index: 274
          token: AiIY6XZKEvZC4XpVTxjI42lvscpM_1tNWh0SnqNwYFJipMOVxPPSDFtLRYcmaqUWZGkYIDkzX5ANM7xg5ABTVX8sECd0gyEYpf0usEecpWCZNkjHi5YTp8IxaoewnAK-ENMCg5LXe7qmvgUGMH_CJi2aZAPFjOHP0VQ3DZsGHq-aK00tT0yKOQ0vHLP49MpOLWiYhMreiZoTRjFPLIMl-c3v3zgn7B4VXCdz8qEeHHGqsNcCBl7XnyibEVxmuo7LWBBTuhuYxa8xD1WW0QwpEsUNkbIAPBfiVmY_X8n0X0gTNxYCD1bhwizdZBKx70k8wkZuRo-xUgG7io-gHCoMd5RGSHKXl0ARZfq9geaytF4Y8ZA2JZAxdbZH8wSgDQ85ej7qNVJ9D1W-OI8FZFNsCophD_IA3TmECUZ_vPuLyGwNKPYO-qbflUMkT177NJj1rnBWyurmxB-8FDJc2_AF-iflbwjGz2OBx_JwYz-PfYhbfn8s_HJt0pLzfu6K93H0LiN4Lz0-pYbf3ISEzFbYEpTMFjE18jwyQWB6NNm8Zj99S4jsbnCvkO8wW6zcXb5V3TEJuSH5VQoCJGyxK_E5h5qOcEiemQ
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: AiIYOagu2OfUet5rbKGERagmbL3G16C3j-TfX0FmYUHkRP7MFJuAD-VEvxBq-Jb4SAEiqvPthV72twiveL4oGRI_FE_AHeJQ5l_CI7dQpAnOq8KgMchcT_lt3qEnVbWHg622qNpqedEh3IkdAE_emRhou3U4GNOiqMSZ0GDtiTi9Nu8GzTXSQNJGwOF8LhQH3ZpAa2oYbnX1ELMe2IWtv4KwHkC9pmcdJ4wJ2ZljOIHwaBVtn5H_db8wVGUTFKp4dqs
        - kind: bookmark
          row_index: 131
          token: AiIYeSx5K1H_IUmOocYTPZasIwY7Dmv8yIRrBXw90B_XToaRjcAdKgrsrnlr0aP5OPP_vfMOQe4Pg9UgG8x-z7MdAJLRwGd-vrvDTokKZT4JK1VlHFlMLk-Nto0IbATT9pJwE328BkchZSPQEF6TzfY0dYKVMEVjnVmhDyqqWRzv5dgDoL0X2X5t_uWc7EtSC8H4vYLAho_HkW4actw5UNA8DfNPoZDAyfQiqr1oXTCgFD6epWZHUa-mIPfePGyQ4ukR3PjgR7WVOa974ixjqFVXq-ILoMQwx5PrM2Q8jyZOE-Wt8Nm0Vg_0I9usMwt8eeyfCtbdGjy5AVdyC9HjufyOyk5QixKatv_GGdOxrYElo9DuLoErMA9cztyu9E4dyB3mOxEnFG-ulzK06Q
        - kind: next
          row_index: 274
          token: AiIYnixea13RoLT-l9iGYS0EWspWzWTxUGtys6BwIBCejYIzXMyVnryq-EhNnoasL_d27qJnGpzU0TdlUNwJictpuSllEfby9t_HGq7qBBX3nO6gsIll10TDxOZzhJC8qV06c5CM9ejCjw_dQuSB139az6AaNsgCbRyJbsv1Ne29NeEx9BE4QB2WMWMwtXYRjDNZW_ljQF6y7szrU_FbNp4HwB68iUVgN_W0bbRzD-fgERZmhCZ8Vvjk7o14WZZb9PwoqfWBKqei2PnLcriVWKQswCTn55tLybniaijA2pMgEbmP3h5INIop51BaJOIneTC4U-b-E4HZNi6Og944gLTLHvc_4uvLoukiQg59nsCEvTTElYej12i_YsAeWsrVooUbTARV6Dr4w_ZHBpE
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: AiIYGd96gwjlwQVqYfXIgbwfC59Aq4Ojw7dtPc6VRqFQPf5yWTObXXetKbetRmASvJ_FzINdW9ubtTsN7d5y-owPpxGz1Er23nucc5y-7QcFhmaGvTtoDHclfP_felYXOrB9yBfOcvA4xAKU5jmJS3_sp49TKzVDPJhZ2APo9DLEh1cRvuIkY9AdBDBMNN7j3_bgcQ2j3j5loiRFuMkmkX4e_J7qVJHXGzopb4J5bXNrw9ozYwxtUzAxrj2Zn2ulLBc2LaM0V824vsjc9nKmUrh7l21QmPmxDzWQ-Tl5R5yEaGIa_M5kplS3Ti8ASNk
        - kind: bookmark
          row_index: 131
          token: AiIYZCH790gx4B0KZMiE_JpUp_RABDejQq9bla7xiS342ltEPdFMHFXhpU-rXNVT3RZyat86eHATN9HgwaURkZTjLGBAUMwLHCAK0DuBr1MeVjCEzRJ2LjxHYGoDwrvfxtBxNSF0AQ4rqpcYCV7g5QKUNSPSDl5SorFW0gVwTKDRM7coIiFK-vtJry9AVa0Hgs8-NrEr8Rxup33N-uQCodFmiqXTpXYXQo0x9MvYrJ8Hwb0aKlLbhohXhZAZwkPUDj3tpUxDXmplyzEE-mHGp7S-Bn5bRaJqJIrog3MLqadMpEIcX7y7NJnl9O3F96Ox45wc0uIQCPom5169kys4TQEXkw5GRm8jkQgOKPGcHswmFpRkSC9pGpBJ4Vs6RuTAntqelg
        - kind: next
          row_index: 274
          token: AiIYxTYJfoeYFQOfJStq1REDusr9mM5R7RDTQuZaQJPvQy00VkEQ59vM5A3gI8wscHItsjaY_zv7rgTq-nNvGPbxo27T-bIpp0-AcA6rqv6UF-ofsHEGSsM5CeskcJutuk-hic0aYJN9XhOx1GnWfud7BS9ncA0RUgMMcyMxdmgwyI4ZulwAxybMq2Yle7ECJIILfRnZi2YHg3VsZfTtZMKonESOIZVTvrTyeRSSdParKGCrTWwtR5rX2fOZpKhM5h1k284gR5ELUbOPgvuFQismyWoDTyX71SZB6P8rlFwwhWJ0GcHIc0iGYI2IRq2X339RZvs2mBikDTqCdml6j4aDQR7rs2cclPc-G_2WLTybXwSSNe08PPphihTOV5hcmBDg0CJFxUSH1Kce
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 3
          token: AiIYax_qiO28nutmIJ8YEwS2-OmRIu5IEM8uxqstAW_BGcJ734Tk-zazYCQtedJivELs260KhsTwjuLY7pQ_6Mv3J4U0sOobL6-WJsIWGouizlBHnVDyfwDVEb9Kl5Eb3JOi07vKYmJAf0h2-iOui-XA7xnAt2Yey32rq-oag9V-l2HswHBFA62D7Ugq
        - kind: bookmark
          row_index: 2
          token: AiIYObQY-H0DugXbh1ZNsa8s7QKKcjBQ3jJDpDKPRh4GyMsQKnFp256M8mcxTXG7lizkGbYvN2vuoPAFMCH5vlZ_vKEsV9CT9Ui5kCzFnduraGTMvLt0T3thY0DyhONO6r5-w0BnsiRyw9RE45a9p4_Uoc7SN8xkpll4VCdFol0-uGJGNf4tmx5_OlYk
        - kind: next
          row_index: 3
          token: AiIYax_qiO28nutmIJ8YEwS2-OmRIu5IEM8uxqstAW_BGcJ734Tk-zazYCQtedJivELs260KhsTwjuLY7pQ_6Mv3J4U0sOobL6-WJsIWGouizlBHnVDyfwDVEb9Kl5Eb3JOi07vKYmJAf0h2-iOui-XA7xnAt2Yey32rq-oag9V-l2HswHBFA62D7Ugq
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: HV_EqNFDCyggWd-nZxEmk5Yl5NBJop4R
      tokens:
        - kind: next
          row_index: 4
          token: AiIYZ6PJMfsKfMJ_MsFFZY25NsAHbwb1_ksp4cPe7yd7bCFMcJSHmcBBoE5zL8s9EoFeYrY6yO90-rqPB8DHK9_8V8KIa6IaMnLnma76DPSJFLnRV9aQCW0JbEnSLPOO8bJjpTI9xT6xbiUQauhrKzPXcJbdPAnnyK5l7GYSlDY7YOxDN6drpJPiyuGcLVZWOKjNxIjvU4QvCd0AjVVahz-FrISsWj8W4kSDTXb7CrW5H5icu9heiUPHykyF7JGgqpNg7YcpE-kq2-UCLECMTVYgpJKLEzG8F8bgS0XXF_YeOczz0BIr1SwjSyi8eyJKhW8C1RnoqotItu0gsKiZLUw_YDfqQRA
        - kind: bookmark
          row_index: 6
          token: AiIY__jy31xoCY7X0t7qlfLnqujIywVFa5yPsZeCDOhemmt1I1nQo6-iWT9E0AumRtGhpOVVz3VEfnH5DTXfGquvmb8Z1nGnsTZpT2ZwE9f3mCFOxhlA9U2jYzAVT3xRqXdkonXAj9vgzjHPk-R73O4Ci8o0R1lUo7NowgtI9M2r_bZmifL61od4jXYf0KWm23JIVFkekVhN4C0HySHwn2Ax1fU2R5CiEnQr2dadydZs654co1J0NwiyaeUrEQoFsAn5hYzx-Fzc_Vge62F2Gt3cXt6vU0M-1U4DWqQWD07wX4MSgig2xNLtHRcyX1lw0Npu-zRJhc34ICRkx0bUA_YrZ6Gx-8kw3nQvTfbwZUTBTw
        - kind: next
          row_index: 13
          token: AiIYbsC6-wgJmELpMAl62nKLETDgOBSKcUv5tiWfZZcYe3ctNQbuJiBWhCnHu1Jvj44RVCJMxkZlk0vntXMWP1OlvCko03Cl2k4Vd-yT3VWnf0ppyC67PVSlF6g4pVMLSA4nk8J1M8_8ZjqhbUyUTZT0iltUYrQ-2wQsgvLo-tv2BM3MgG6wJoXNVornqejdGws8EFJM2b9UQMYk07MJfIpXFJq-3_yZkcuCMbCfvX8ejkAdfgJ1OVVPm6cOuPo30AaL5I3XOqqRjGILx0osGVp9CEh96kJpSvUuNJcM6zRwfkXbE0FAfgep7YCUu_0UUIBu7lXyz_ImVGMJ8OFYVn3xvosPeHdGp1kQ3RjFSfM
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: AiIYJELL_Wxyyv3_va-JhjzRRx2U_Wx2dMfdLeyu8wKWOHNj5ZdmAp02ALReHwupZKwaNuuvt4BtwJinjEloIRIQkzlrNoCWD-GfLHyBiCmWT6sCQDyOdVQ3nQhQntMQWK85Yy8t3WZDQfSkce2DXDReZXKiLPXsWQzHwsIlvkxSVp1azBzEPYdWkxldQqAAo7wLxfSbXmDgWGOZzfeM54gkyJMpwTO0BjkrEcFSCBzOym0DeQ0qrUeHDi-TeTBR1w81rw74CxyC_ncZX5wQcToO5jtDn9GIdKYw98P6V0EqCmHp057MNpkvOGWjOS6A97ovbG1MN001wkqyvEQlbkUp6QCoZUCdxNw8GeDoRYfEtC4tirormtPtv-yAjsvxr2iZRSdll6h3O7kZVNnKSEA9ZInuVtmMBMa-yUPmrPEOdxTlPw
        - kind: bookmark
          row_index: 6
          token: AiIYUhZy6whAP3IOSgAiJtb882NAElEYjDU8aVndvAl3l6sr7zQfOXKSU_rN3oheCdy4CjtxiUC-k_tRe-qEE7eBgCfTi9pvqSrqMnuirX3-kHFYX3PqHgS90HgWV_Tkj9EkbmQbw3iCHpNyPUT-r-vyy1RZBN_pm3593HuIMz1JLUfhfowLuIAEiIjDh-gyFilIE1ug2S3VoDbCBmOJbdYoJ3QNHUh4jDBnUg0O4W7SyOxNisl47QLCXqC_1FD6ul2Vw0oMC1FDtyEitiKqy8W1M_mptTMOP8S3PCl0aUxpbdkV2EqHeFkrOPMVkPz6eYTjK1b6PP8pb6XKAA_dd64bd3H1XekIv7SoAkPZcMgM9DU0DZ_QEhGfKcG9JCDEj53mOvHKcNp0ePMK3wvxJu1pY6reZxupiw
        - kind: next
          row_index: 13
          token: AiIY7tQ3rbQ0kqp-W1b4RAJXOngm5BuqeAb70FwjvCYganFao4cSBqAZn7WfR_GrORsQthBWnlmguZE3_nBBtXyS6hzOZTjN42SMsJYkF3deEGpeOiN_R1mlr1_OSyUbnOvfWmhgHWHz0-v1JOaRd_nW1e5R8xLr_Q_bnno6HUOFqWto9ihjmInh7r4tOkbMc4QtLa6GAGn8cWMum8nUwTikxB7LJzaZLWYdsvBQeDxtIYGuU99ApsCdaNeQ8X5ti487ynxO4byLGGvof4xGDIQ4iCr15qi51BbPsmpSOWBWhRS562gEUN-y0O7mMKQFDWkXc4OBrb62-s4lIpOexVnuEYbItF3RscNk9cYoo3DhPgSLpYNbVTZoIHUpDZkIM5Xk
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: AiIYxOL6YZ3xuQOywBQzj1r5Bgo8BGW05h6R88pQdGsC_qt19Ogsq4VUETMp3yIrbI3q6zrA_JG4N4lwErFMl8ZtAshUnMw4Df_MPGwKzOs8359qGD-t8QAIV27WBWOyAGcKh1O_ulu--556FNzCmV0WTQmOas5Lk30UuMe5_3PhEX4jNEwY0lW0zPi82MzGfebooyrUZoo_CfwL8c0iHmskcXg6Zq_qZKSFGbyKdg03ZnEcgQVCGgHQCJrxhOQsJzmOGsk80Hd8AEew1-PaTr8vfzaRqOkMOdbKhIbK1KlAii7beFR_OT7s2FLVn_vzSCK4MytdFKaTSG55ajrxh02TQz6XIa87q2KyV45HE3JuGZDZ_Fs_1IgpYG_I83el
        - kind: bookmark
          row_index: 6
          token: AiIYf47MRTjxnNa9D3vqOT6cJ0xnNkWQdOv6kICnMUflTOE0bZuozdAP9j9UbcuAX1NB0mv_kJeucv3CAK--CE1gF5XLzpsyiwtm0iF9VH2e-WQ2UF8tQf6jUU5nphtQtb7oGpADC6qUcMOth9d_S52kY4MeZ5jYitq3jYFE6roHDGM91JJ-E49mBHIQ294sGomaMIKfHrUWpgEmHu1E6AWvWJEVX1rUrvBi5H56MViHC45d4L-QY5vF3zv3KSze3xDad9jfQqeYayTAb5ASd8XroyRyDEY3w2CvKnndejSn3ZMDXTrMnTL5FJJPoW4aYIjqNcK-3SRn_naO1EMKaooEIru5rwhVewyoFOOjL2w8pP8JsHNatjYwXK3MIpB933yCF_J2s4HVVw7OJPhGHsizP-Dom05d7sloL17DbOIALIUP
        - kind: next
          row_index: 13
          token: AiIYpgGWA7eEyvOAPu4hWp0kB4QT-kVYlyV5WiuuqK2CmUBRNuWg8N6QIeuN-_radlAEg5U0M7mI8GRVfI4wzDNFj45xF24PYAgjB80dqHNr7GfmlbPr4-n4zD8JuLpRcNTJY13bUEMxP5inYxqMhcwv5lXcM5Slhcr9p1YXugbrX2KY8YPR2f0450qD1SG4rgCTotEZXpiJE-6yAcLG-qQXjtK6ktDBGtmKLsd9dz3Ck-i4dL86_DB4qsCBTxRgGHCH8qoWK68g_YzSxePqJkiO9k3eepQfEkK4zerRVCCn55UlsazJjp6EtTylMfnmnBAUNeXj_1g5araQqB7PKQg3KUzteMb1mSxj-sS1xNW_KVCVBkth7ZFHqOsp4y5Rww
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: AiIYte9Y8tWyJgC5wz_zgzMqAyKQUu1ZnmTJQM04w0a_Xhjo7F8PYwMd-sD6Gv7Up8keui_C4JsCLX8JMx23NtE9oClnDR3DzBpo2ZDzCmUG_DIMkZW24hspzM0sofhOFs0bVmwfiQ-qNcNXTRDhslGyjBog055pof5cBP7LKuleYmI
        - kind: bookmark
          row_index: 68
          token: AiIYZ2hdUBCTWXwWtp6hpXODaZUGM70lWaDSNe6s6fhBDreUtsi-zqTXYMqqYPLgjHiuHZoqzzOqFKrKSKuoILSEcAcGqBF6csVifPz6c8rgcIwOewCqWMBv1LbcKNxGXOjOYhwuyL10QtHSCjLhKt-UVQBkx5JUa0SboOQHCG4ft87r2LVUe-RUdJ9AbsPa3QpRlxLUUgs
        - kind: next
          row_index: 143
          token: AiIYsv5z780TDAfebv-HQy_NpiY8VRFeLklNXQcjcStbSfpqYZlSQ1kLSEandbxDTHWPtJ-vUlh6p8UCSuHAgfgHc-HKM5y50ZD8Xp2mAM7Doh2VYcklGeZXlSBnustWEETEQvWXIJsLx9NwPrRi1WfI3X4FA1aonuC5UQUps5EjG14yR8WVNYom4q8oOEjuwSXVJfJan1ZzUg
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3ua0RawX5HoWJp5Ym-44zlSeu_pfk3NWTYVhasjipmNjH1JU674aWa1npbqL982xtHsR_QxR4gBOmYR4fipdyCp76J2JlxwrF5zxw8EkA2zeAIM1qd82sY8tEIIVo3wfhhuhhbFGBnpsjhnsrNRh5xB3Rn0ar09wDAv7zkN3dCqPOmmeO7Oa1LA4AOyHpgS8TcbUZdCYy5Vr8oTywu72ZKPgjZPxLHZFRrcSx72dImT51B40PJ4uBR8BviMC-vAbR70-QZ79EUUWe6XCYdqNCw9LHjjAkQ9zPWPEx--jIkpwyNDWhg1g4gYNc8U6iXosh06J98wsnI9wKtniZRmxHYyHyhOBUIbT53k_VkPjRsTupmybxSG6NwFU3KayJjtn4RSjfQkEi_EoyAi8Ma8ttN_B0j4ZX8T6zhlbce5pPwyoMVQCeBppC94u3LRNYgHU_KiIcK1sRB2PxdDXwYgFLqOSegM9RwCCsYHQPTK3rz0D0geUHY7iT7VZSLwHE12-Mxzm9czWdgKzNLDyyfsR4ANq1VaLf28w2Cmpiej9T3q-_crjHBRTQwRl2y-Ze4L_oM9-aTUMT_eXsgsS9aeTUHvMIZnmwGbYmddN8mndXDZlcQ0QpihVfPOVrWiYTisDPKlg8nOCINNL6V4mkluvjzyAosA3xzZCgxa70ybn9BCCE2Z2BNC0z9S3kAuV46teCSPrygMRsKj86cu_gT-XTAWHSH3L5QC4IMyArwF-wVc0GdTrnFnAb780Cv0ybuE3V0K3oI4Dxr-4w2Gykl4XxIX5dWQ0yf0p1nbo_jujGNHQWJJpuWXomH1nlfBXgAqN3XA85iYzpd_V695ZJ8cGjI1n4bT671q9mjq8Y5rGmDl1kgNAXxJ2vgles2DC3QeZPIyYwFl2NlY1REzLoU5kQUjT04OYzrsFaSSr4sV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: AiIYb1NR-FfMQTpvb0k1Jf0OUeWOaXX3jNgGNLzNDhHBcCCVUdF742au9ARXU1XAd43ESsSdfZXZo79MrwqZM2-KdGCnI3S7dYTvIa4sq9DAiBZj_NgiXwQ8A5v7UfcWIqPmgx_Up_u1BgesTFj_b2dTMl6_dBCw6SmjykDue_8l0zb1YfuJ0klXx85mtmyoatYriDuELPgkUMg4Gn4iD0q0MMZEVtkcEa0kA88TtI9qEu7C9bAvWyBzDfcvUXdyNY1UNcOIvo_nU4FEwrd_sO4uFw
        - kind: bookmark
          row_index: 195
          token: AiIY9P-20TR37Dm8FN8pHxFvR20rIiWn1eM9Tf19zvUKWIz8RBYnIxD1QugSdEwWwxDQf8wZzXZeOVvt-i2wiowak7nzPyoi_yyZN5dI85u0oVbpDUixP8dnaP3PcYw6LOfMXdBXzkfxqv4PdFgSqopBVr_ZOLzjeNcobBlrniMxV6UrjlU0pIkasDGd9sVQSsVcXFi58bPekXIG7bY9qdtBqQIEhTx-EiG0r1munQ7Ux6e8V0H_Lyhsvn-_ukDUwUPCRymiHa5aonKqhdNp_aXdeDGT1peKfB3Hfo2dsBJI_2W-L33KWnQj7tdi4XmTP8FSXLDQQzkjEzcMkg7aMJoh9EO8ZUm3ZWgNYEXN_042HyZPCGQl80oZpn328lBolbqdmtcBUVoQ9za-Pj2ys6jGN9vfYw_MFhmBZzWChzUmyLQmUKVTc6-s6aXi43vpqDFpN6rzKCIRRZyU6pYqG3Ln
        - kind: next
          row_index: 407
          token: AiIY_5COX8dkL4-OYe28lvbsRDWy7gjbhdJ8nfvxKdCILU9WStU7HD8aXKBgDXMKVoW-EeUeGeMAahbQ9ig5Frw-LWaKE84DjhYSC7MuITMxQk3gxQFmmyO3AmtCPzrLzmpuNMiBnGa0NA6choUV1wnKLIZEsIPqJ1se3ITO8Krmhl8ZoUPPBb979HJgWKB-S8IVYBBzQoidQDmZpjuiDQ97fnxJ5zSM3q272Ct1XuVn6o1JruRG8sTRfCiFqnpOPzTS8EQhs9-DmfalFhKQQ1y3oPRdxlFo3jM9vrbQTZd0_MtVH-I0SrXIoQQp34NnqOdilKrDgrII7AA_SBr_eMlcrqsf8CCAJEkdqSoRBSLFSs4a-onYIj6xHwPerQcJ-g_hSBAWIEyB-qdeB2XZD4FCLKJfkApVhuAMfc90CJ6ql4y3DFxZ-cgvT0MI1dAnJMx3ffvPmg
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: AiIYcCpKpuhUwHOex4gYjKdpLFu4TCbmsbOKWCqnCIlf6gH0cyI3dcuoNyu4a47hdiqebSlpABtR8rSWV7Q4YwIAB-Tg_fkjPqRDHbWQ-DtR4sYxDk0_UtOISLUyNdyIPKruHgnxuDau4zRcj1sjRXXGhMQAwv4skWI4KlDRBnto5zUBOLp7UlVrPjsnMKlgtJeoxS75BJAKLpXphJRw49w554At2cpCCbYitNZXINyLz9JENl4JV95eAZA0VetBqIa-nImItFNbUeQ1yhzs-UF60spTL6UCDn65KSuDBjtXgAwxY2w
        - kind: bookmark
          row_index: 195
          token: AiIY88VBca8Jh_5MTK6YkQTqFKCBEBbajLPYMItLBLD3uhWIJkABbuGwMEl64mfciz127QtH095do-uIdxPFCk-I0N782neY-EeWLPp2KrPDqtzYNqZiicqIWFaxx5W4i-Ww2TRCGcObt80Hdfam__t22lyWY12-u5oGVwvmrRn_38lBpBAxtdE9iXSwGv33Ddwce1FwJebv6A65zkKoP7646YCL-enEte502_whiJm9eEdrli_vBfAStVIGt-z_ulaTNuuu0Uh0uJM-wRJ1v8h1GAgoyp13zvSk1SOjEhLzlZhjpXU8dzqDn3_8iaG-eJPuiPtkiVlE6NBRBzitLG2M0lYsvvJ6DgeJfkveiXYZfIM5kJK623GQRSEOpviMMdHPg_oiBbNbzWcirHo
        - kind: next
          row_index: 407
          token: AiIYiFxbPy0uuh5k_wYm2T-EGyiCMEPEEO07qX1GkDDY5vordiDsjT7JC_JrBEijcrDvYlqJ0Jf-ZTq1BBNhPsVkQwoy6aAoNWalUF_wRDyMITOw7z5Cjh-EI2DBWdxOqHY0hZ58mzNVmXZU5zRsJH_L6YRvjPrWVhX6MBbyV-ne7cKN18N6B-xhAB2PK80buCD2IdRICJMMivL6tabuLw28XFSNpU6keef8tgDAeOn01c1TIfqM83KCFQERCRLTikXQrroDUVi1dhopllGu5qQqVtKauY8XEc75CnE7iFqyIEsWCHbeUJR1aSvcdjz9i940Gqs593KlHYbR5Y4LH1EjG20zdbtyL-mYe-zePRTGBQsi_c8Rvy9OaPx4mhUzNUcWegRXLGlJEDtkI9g
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: AiIY_5-xMW0pLKKsvzNDxSwQ2Z3oEyoE7j0BF8q9xthMZvGjtaa3hwSiVcy7mGmTzAPEpS_0EDOdbmCNJ9Gj5SsmsKNMeCQ0qnmcNiO-yS4i1n9hWkoJmazpiZGtjnt3NbPvzORlxXz2xo6HCohLsyLRNMLLBtr2z1VHUvOUBFzPOYUNLIaysUDubHO0EY3HUCy13AKhiEZ-ctzQT4-Df6bLCbUSDRFslovWsTtWcGpZt1DhLaiys_IdPi89UqlxitnPjDPm
        - kind: bookmark
          row_index: 195
          token: AiIYUURXMetk7x0fEX_TWO9tYuRlzlHEguMaykadi1EAhuq86w9l2xPWjx4AulT2nGDB1EeKW-bzVkUm0sF7Lnl5J-i4HJHVgw2fd5l3SlgaFl-iJcHFWjnyceDe7i00ljrdALdsHzBiuFVynG98_eNgk0joUSAeRgnhFTrZtISrqUWcpkhjME3Yz82ID0UBxYU0rDbG0uwUFEZ_pYD3-oFZbj6eal1NpdIgBvAEZj5T0H9NjdxkaEJ5Vd2b9V8uwgnNOp96IEnrRMIxHXCh8j6Nj6JlNOm_ePeVINtjsIe9cjv4oB1eQWVPgBms6lwlT4uWI40M8udYX1sNoOi-_Hemcgr_X5hFeCBe9O737TAcdkVKIP_EAuWqjMeyYpFl2zAIck2c5oSsDcYCyzU
        - kind: next
          row_index: 407
          token: AiIYNv7rTqnVfWN0qeZgd4oNGyPy5UFtwyZDq7XN23CvyULzmD61pe4SXY_MATL1mlo3B-7CCOiitW0sNv3VrtVnl8RDpV5_tBZQButAozJexnKWuDpfhTJlJa4QV2nLEIVC9YpFdDxdgaK-gz-TgutOP-bJVzJ_YcjJlWCWXUDGDSMZ01FENGz7JvdBaiVj3xbzwL0udN3laOMEvd8a83sLCREt8lVhaMXgh7P2Gc0ysGSxEVlHx6VFjONqV673f3blq4b0cpWaY1pAagWJY1-4gNQN60znwMZtihoyJo4mQ09zlsVJk5vKGrTXNO7EdsgSLfOav3ypHpaLwvfMyQLI73Lc9W4YWIQb_Frfg50jDhoHqQwes_tGwOPwIRLR2fGfk585bxtrQaEL--Q
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: AiIY59camJutVKC7W9KD1bQDP_TnFX6dkVMarpkiMStcN5VvZVRlFv0_xiriuzCix7e0ePtVWrus1bg6exAmeMYwuTnTcBGY88dGDk5BiRE6jnAsLnqPcrfCyPSOVS7XsUR0l82BTC2ga6CuNgLgevfzdprmtpDCB5zSnUo6wdDigkAu0O6PyG7VElVpTQKCTeiTOtEd4hDqxMkVJXA8G68xFs7BIQ
        - kind: bookmark
          row_index: 49
          token: AiIYst79l4k61JPaidwdRxbBIjlvaThyYkJdKIWTCDqhAnXxEPgMtN05uraui3SDPhTTNQ83RUwPxvMKbwbQR5gO2kfstKFgR45Tkiv3o-cuSCXgtq5RXnijUkThrPLO7toUCYqMtwlxIFU07Kv7KSh0hbfwa7Dv2EqsmdvxYZGpXUdmkfM50lNNFOJrSG5eA_7c5zQLF8m31A
        - kind: next
          row_index: 103
          token: AiIYVPwcYZwdRmexq6pFVoju1AWWfWqTgocJUZXKbtrfznAzguffqJFYAw5WUNHa2HQvtNQ7VfiM9bJ1MCYjrVhyT70dfVmhnI42GE3HaS_70mCyr5dGgL3Vz2mhCIoCKMk6NlBZOcygQrcmDKT1gptWBX9jEj5JGC2O7vediCcHNQErd6hY9rNwu8fAo6lga4i9PLdoCvjrYH4Z
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIwEwU9lNkg0WYvN71AXTOhB3NWTHWsLi3t6E9Y2HF8E7IhKSFt8TDgmtRd0BPoyVhLql9ELVoR8AReCOripJ2q3eteB5ptVH9vLQEdDSxTjENSytkiMOikG0Q44zjC3A_Q5_fv6Sm3Yj3UB7ad_FJ7Ylmhg-t5O33lbILSXSi-Bj8LlD6udkAYNMf5ha8ctuePd9nZr-QCtVJmWMPXPvKTeEsOPGzi7oM9Ly2s3VAx-Of1CGsZiA9Ne1P7XCsAmejg-ME77RXfGgLnNEDBU6KEdigz13WeN4lW3F1JFZ0xRdAcTuACFtOuB-vq1i5XPjcPY_oI_MEYSE84jQ8IZ5r3dJqzKNEj8JMtXhgwXhZMS4ssIAiY3vouGQp0f3xzJ3NyK39yq8K_g4mmAhByFhhqY9cUEYa6emv15oTiH0m9FHgiokq5XwBLvOhyK75QQLGo2B1cjZoiWIVl23Vd2rTGcYdbi7Th5YMw2k69bm9vQQLJfr3S2EnNG7HtILzVdeqnb3NzZ3iQoknnwz2vP5fbFDSop2DCd1JUqBLznZNHvdQZ6hZfrkIJmD9CIsYXNOKrNyMgpj6VFvU5Eq_TxhGhVcTCPy_glWqt9amJAkXMgfN94G8F0EY1QTwdPER3hhpvxhI9HCqJUyMGHCbLn1OoEq3a8yrgGI3VOvexE0_v6IifFGCiezMEz6oGsZUjXBWxZ5SNU
      tokens:
        - kind: next
          row_index: 4
          token: AiIYvEw9KGhbsmdBHLziencjH06XRg0NANPPkFLszxKSXPn7OmxP8Vtig3J5iYblFe4Fn0nBbXuB7c8bliK4ynSrrru_66eW0rV1WMIGS-IG9H-Qy2_VaQ_DU2B2Qo83nw8ynrY6vKsM8-iCbyDdV5OprxM4P6ozDmZz70tLaVj1q2OtbEHontlyEwzrqk8Hn94HmEOVJrL-_86dzwc-AW23zXYhjSWVDBlV4UzGCgaoo6HKGbKoJG-nahQHdsxGRKy4y2W03iZJgAtqtBB9pcWXshZ92fpvwtQpj39MJJIaDiyM2-XjGF1YcFUla24c_DHrVOgTM8MIlVcQU86-eXqikgAAAGpSWxb_00htBjijroI
        - kind: bookmark
          row_index: 143
          token: AiIYWyzP1cwFN6U0bx2c9N-UfexxK8ylhx3ybVlQ9gjvikbe9wtFqVmO573JGXMZ0PRWS5BcRWFV5k6zAe3HQoUwbVMG6fMVHx4-UAQQbqCc7KHcR7dXXXpVnJ7dncyJpI2FQZTESq8JN1o_basG1iWzX8QxpPwoY2PelwE6Vtri9ds1jozIWQx3HM6hA6GR_G1LopMr_LDsQ00jnOheENfb162wFW407fvxZ_sZhR60I2Qyhr93Hax-R7gDM2tBxag2G1z83hyroGoljI6GSfVsu5Vkh7oHHW6qWrnttxngKL3Zf0O5tH0X_yj3lH1SXEBqtNyubWl5PGB41jK2NPafnr1049ZCXKNmLNxbwKfnehjwanxPyNvFojKTJnbQt_m8nuFqyAsV6kRKJ-ZZ3oC5VoTgKhJAvjHAzNP3KmE-KxOA2TGe9URkgRKPuB6IC_Jie0WRmj8rvanjD-0V85g5NRxmV166PVpRGA9a4mIUxDymeb-TlA
        - kind: next
          row_index: 298
          token: AiIYbxFuWRI2Vpr4ZpJCajSECE8zYanEnDajL7i8sZNv5SvO4IPpNOQsdGer25EOUqp5WyeAf113oZZN8DPweEALhH6LB5hUMNSQndV-ACa74_B1ZHNEbfhPlEENGEkGDGVqQkCwuMRo5cMCydaAkAKmsl0mbE9z3Pa2IiYnsUuhlUB5UN96QVlj99r6-UGiAfLq-KZSRcRUKD9gsa50V2wI3DJIqrPy-S6-nXpT946sErpnmgHn9hiHDpv3hiZ431W0JXhIUtdfNYbLquZJSyQK-5X63yMHe3r4rI9lg3qc6oPLfvC7dcHczKWpiJwofeAf4SLT5aauQqhdXKznlGDNc30cby6F7CUPAAoL16XQ4Eibuz3rz0RHC_jlVbxYG1TXvOR7I_rXrKMH7YGja3AayYSXbBj545kmplwAj1v1hpDeImDaIXG7QFdFr8OwpVbzxfKJXITmTyI
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: AiIYHOWciwE20XrR-dGjHvWdhzJFuBabmeB4WSpOKFjFsBtHuW8Mg-ci3ClhQ-tZGhpaZTNmJpUsxU_NvtdR5uekFkYffn8hajOZIGOcAMU-ljOwO3JaOj34yaQ7B1t7bYUuzXPx8okn9pWjymDVWHY7Yh6qVA8WfxTo0w5acveXG4ZnGqhWyjDwlnnOzge_Kbs7yV2jRrx-g5BNxvhcSqFIoETVRqzcs3Kw53-f_Gs3nM6vsDVVPJlAgV_faK66MXn9yK-vgs5gvbRrWRaqfm1gOmLu3BcqandmZuFG6Ir0tkDf_DxLFKHyOFToHHArpukd5KkymzksgOOxr41hd013kd3sHnyK3hY
        - kind: bookmark
          row_index: 143
          token: AiIY29lBe0LrJJCwgeECBLgbIwgXLqssWHJD5qJEjY-sy6RFl_H4qIfzY6UoAxdL2qf9pVStKZuwNbeBaFtfkwD9woE1JGpN_o7ytjcY_0Oez8pRXSGk1pb-_FKdlcPgI4jFuhGuY2Inou8Y-cWBUYkdaAkTE2VT3BfdAIEKa2BPmvx0G4nN3LuGTOJ25ckXB-kL0eMCfSjLoyzHISMCyA_l2Nyfj55fd9E8--hudJKHqxi0gZ2bXFNwnbWslfogMXtgK1iKXmH0swdzNXW358v1WJqHC34xSnajsp18QYtAQcSHH3GlY1QhCmzH8BD0NDVoyHaNTkPR45dccbfxykcvOx1RmLkVgVKCYlhFaKHuvmj90YT-eMovZ80RJGxug8_agO52JqKqQeBwefdYapr1o3RNLDZo
        - kind: next
          row_index: 298
          token: AiIYqBggm3IVwljHyQOzRMh9hpcFB0HIlTXghHwJ5kVwdmeLfhxZ723Jxzn3qB_aiZ0OAbAZzWFmjfnFSIgnr9pUHojJmPWs48SkIXWLTofCqGe2SdAUUlXzBXjKAmLIK6a2I8M5U41P-AbrfdqL0B6wg_I_0htChfPH6SsC0zeTzAmQD7bdi0tTzJbIzxwqKM6VOdL9hGoa0gawNmecjjFdMP82faLkcAkn_TGyYUmz1A4MscsyvYJ0SGdP-ngr5ieg9HVO8aGwkphOpg9gPSLAFqvMjJWOFr3wposokIp2zzki2O6ibDqUGwMM3Ir2s8-ziR58Ps4AMdOs8JVY2hvoKm4uNOZKxcZRca8_J9en8g6-2msWNvd3TKPsq6ARX4cBI-rjyowFk2ZYcmcbmfRLDtHnG-8y
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: AiIYHg_zVyknQWzkzEwf45kbMNX6EhgRTNhEe_LGqX8FNGs0puzrPES093GmzeWhkDmCmqZzvi4mKgQcV4aLGb0jszJpGB4SWaFO2-wVw8zK0HoroW1rgA3BiczNBzGhoQDjzpUriRbV5AupXBafHcTW6W9KP0XlQsl8fY00kyaBhb2CXu-QKCrEGPImbVhgmTkxihCv5JOcNtBibkimYiM74b-7blVWD_lHvXk4twPpj95fktMHz9v61li-j8YJZiA7HRL8Ae2Mii-RVGEY3HYWO5M9bXfuD2SpTcAlLut-SqjbOPU
        - kind: bookmark
          row_index: 143
          token: AiIY7SNmshgf4HMYN3vmf7QYUjyYr44yJJz57NqHnicXY0t8hDjZdNDup9szm3mIWEvIY_VqUitskUOduSW0qNbLYijg7042GhbNklM0Ia9ylRgy0_I7rCLjDNEo7T4paWNe12tIc7jo_rZgUdOmxAbAmNTb9O5oNLTEGc9MNgfxsiBp-AvnAZyVroiqOnB700ckYD06mQPbvE-tUjrTm1N_LhNGZCwCAQRqeecCMOPfkc4EsCryGl9INwyS9gJLAUl94SoCorakNvo_Jw-kLkFcuNvas3dx2xK3DgHQ3ku_XAmpwrFYOfAErjReOfmSBz1vVp6CRO1bkBB9wTgzCtR6O-8FNBzBNRfknn2ycmAbSpWRcrOOi9BItV--19WlORtjQc21eAkPxO_tiadjBXoUGkInsAFJ1rg
        - kind: next
          row_index: 298
          token: AiIYwMCIPQOZXhTX5mMi0BelBsk8pb0oprHiRzFS_QABukLbl5extW5wh1krEKDdwHupQJ1W5AapNDQ8vv-NAnVVyovt_UNpV5Dky--goKgfkIEuNrDEisLajc7aTtejI-t1itsVXZRCJ0TJpWefTyh55tQO-WiJ9HP0SPU5jr0ZmAC2b968ItIBn_GeTc-Z7Bg04aDtB82ChTmdAzJwkTIwtpk4MH97WGU-9COKatEZJUXz4kNrWyq4X82ExwYhhEKK6KkkMdebSdtEZjzP1aYzaXwJj_pc5IFGxxV3TrmflBAO2MgqSxlAvlcvaH5JjNyaiptpq6455dLKqorZnMey0REHlAxbVLWFDPXVsOOfSl1b1ksJtH7CBRxr1xkzfcLXnfzs1F2FM1g9ja1koT-vMaFehg
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: AiIYhUQ3XpGlU694cZA5X61Coambs1PKqhuirvcEBCc76iQAut9vPsCz_lTTX402sAuB_qopxuGOMxgYY5YCX72uta3nIuLmt3zdzD9N7ENnOXVTGc7PyjhQCcWT8q4TH1_gNshhED0rhZ5UbSlTAWHZBCV3seEuMrvLq-yII4ep28u9VozYvjPIv7tA8fpxaDwexaQ
        - kind: bookmark
          row_index: 2
          token: AiIYBPf3N0eoXBow7ZRA2-7HexQdg_ETzVFyZ6fqAQf8dZdZMoGxSvPhnxN0IxScDb3EJ9C91DuGAz7pBQHQKI6GnhO1u1D7TcOZHqOofuySQxojuUAAs2glih-f-c85m1bRYE6XvU6USNzj9ARlOxR4dqis6DmHRDPtOQnIeBIYGq2frmZSa1-krSrgk3ll
        - kind: next
          row_index: 5
          token: AiIYv68JwzzQIzE0Y7rDW72qzCqkU2D3DcgByL85YI5inbyQ5DAlbbiI5cyxK62czQ9JBa4WQqdd3yR8hsx87D5VbMZVcyaBY4YrK77ZC3zi8L9pTptzcHsvXrcqamw3reDdeuyODmowPNxkqff2-3JwNuwLvRMB-UuahG8SIrh0M7Pz5MCy-6IIJzMQWRM-3CN0bSBYHQ
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qmpf-4bpxMwJxEe5HFOv3IYmvGOsAV
      tokens:
        - kind: next
          row_index: 4
          token: AiIY1fS3y8BkyrSbFr6Zq43zpl8izDLz-FztwRj1i653VjhlnuUGdHJYm-5ZqTNUvTEYCjO4emEVwpr6o0xrQg68TlbSuOJzpmXrJ5Vsb1KxV1COA2s7pLBwUjFELJfs3KEyoBFCoWKjTTKXGg7MG4V3uGvd67e96BFccc3u5ScV9S6XFGSX5uFcFqPI385OV9CL5iJUTpoOmLCEtjtpRy6RzR-3mM4lqNH4axY0CyfZfuE4_PP4B4u60jXJZVhy1HvWq7GdY_MXrxpbqM2KRS-KBcsbjsIiYAQ-DM5nZMFbncKOHGwWUcWP13UKup3YhEztSqtBNm_vxtOrEbAqttkKe-fOCWQV8WhLyNNKrUK2GdTbyfLt7U6m5pgsnD7sCjIqLcCs
        - kind: bookmark
          row_index: 6
          token: AiIY87N1mTDfeLMxbx1WEjxxE2yoX-SQYYDLlnlMxSyPaxyPAKlwh0IYWCrpvKQhqituVJQ7IyZZwAyzfFxyhXPj7SGggAa5Rr4VcgVikgiSbN30SECF3xVJZKLDjPAUOkE32BOekGQs55YrVgeJPUv_MMO25xhUDXzJVHRc6ek48l9g7yu9-5SJD35Pqn9ylYhy1lmYPhsOCs-sBlHV7dpWgLkP9qX8OUdxjb0qf9fkwg6JndAAmSpdVCNA3jMRGzM9SBcloH-twxIRvBVSymFoz2ZypensG6-8IBERiYY1TsY4m9I1tHMscJiAeyhHGE6PANQOqUb89jfJXfzKvlt_ZV4d93b20qq2ej9xHgLq-1xqEJS1zDltZxpuGTOTy3rWTISH221X9_-MHL8
        - kind: next
          row_index: 12
          token: AiIYMAn2YoPBMpMoLWOkun_kdJ7kVDz_yftCPlYObtnU6vO1KLTKDpHfqYp8b2_B9L9ryD52YJHbi--OyON8SpD1PZfG6SpQz0q696WQIXRZH4nlnQ3tvyTUveXZ3EXFhNQJkBAGsrufowY4QjVXx78sA1PZHgi0zF5oDipv_BUCo3AqLbk4IlJXfU23MruFyjbm1sYkFvXgP-W_tEFLKK6TqBplrxSo0_1SU8FJ8eqdu8vsZ58ah8JWANCTGNdRJ33ed2k-p4SQtUQOQbGwP389gO7fMaB7U3FULLPW6_XmUPjWLlEqz_vBstc7WIrWg4NpuBeuN2RaBHRBer7lmc9aO1wuY4KEEku5-wynC2SRVHS5V_sIAzK69Vxul9jBe8c8hiAPYt_AHCt3eeMN2xVV-Vd5NoL4LouVGN41xdbDAA
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: AiIYyReUVLqJWDfc73ZGnahBoyhol9W4Row24M7-zs-9b8nIP_FEuEWv7K1lkrrnGCj4pfWhxWT_PgtqM0ZlhqKYN0g9e3YdS70yrLOuQpAY6NgPIUC_2fIcm_MbJnurdF-M3Ed1Y5e7CgjckmgYXpTB7XmMAARMlH8lLebG56exFUMDgI0OwinWXsiU3608T2jjV8O5c35RuxdfWncsJsmTEkfV4rz7Ki4PbaD6gxE4qr3G4VDZYdSzZYR_1Bc_hiUN0LZgurJI5oPpBsjV_2D5n0nZESWF7jgcaS9PPPrvcgDAYVEJDjfWgIXvryEykkcq30_WZ62TTpPKolbjdUwDac820Vj1O5Msm8iZkrrcrHQfi20NFKjGNRHz1MKcoE0K6e0ZA5tnbuh3UDYBMoaZToneaMzt
        - kind: bookmark
          row_index: 6
          token: AiIYYs0vSj-bUfS3ICF8m3AOvYpKyihV4qBa9pmKP9LzkjzLzOwMJA0ojhKCyfT7E0PGxHK8_zXuRJPFFPeVh9K3fAP_oTqn0AMxB3IBN0p9q70tZwgI8XxuAwOqMV20q-Y1-tPrjOMzlBjEFCq9EVhF2yBn7hZ77T5MGFAuuNmpLs2E-NiyqQ1jtxq7ooa7UMGqsk8PQQktrZ-VyYLzHIMX31gvkupKgasi9Bxe-QBxiUDFt1Hgp74Bhb4IFZPOGFjbvBTJGQWN0hJ4hb2tYZlPmWIkntdMGovWLSg_ipvSWc1IiKNYCkpr-OyI9YdClgJfkHB3_H6yU3-vl1L0897xeKPPi18qgsXn680cm94ymtsl36IfHy7mJKOIVVh5LNK1Ta6Toy4fJJAjxNE3Y_bPbliMT6E
        - kind: next
          row_index: 12
          token: AiIYm5m4xvOJOHkC1-x__IcRipxvf8Lzbr9QfiJi77SKIpv8CwbJtQCd7ZRPPeT6nLZRFLX_aT3F9zGCooqliGZJGzpjmNxmhszlIce1xXYnsAG51tT4TjdSHUWMxI8TA8sOO3JnlzY-gkd6_5CzGbqWBUsl-bpTmRCYzOIsIEf2-XvR3PMsGIFfZd3_-SVqTNvy7QlDwkT7sg8hIyffTcrlBmjxCJQR-rXLKBXGcnrLyUfQ0BuR3cUr38SubChCx1xahzD71hfe7Dawr5awLVqdppL4FlddwI8_UMUEe8Jtj26z2EmoKKGrAjB2yEoWh3vGY22XVZs-SRKYOXOhA3HF
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: AiIYSpQo0fJE22yBATg-ZjTXWYVwLNHZFvbExhpmPTY7_FelqVUvFTQj88L_jpZv6u8htsY1yryE-q7V9Y0s83WvSQDQ-ZE4gHVmze2nnMYlXNepEjY8PIdM4sKVc3a_mcpiYj5gPk7DcOWsDxO1WSYrFCOqB-bhcMbXWTESNWVtFRyItLRLT37-WMcgk2qNxB1gNcLAaiFqmpjPacd5XwLISjSJpG8-DZwHekFNOUzFTBb9X7MOM7ranIt2d-Q4rLtyBuV4xDrTbwz4Fj2wiOiXDZav7-Vv4e0vTQ3XVCnUZY84C83EHk9f2xNuPJ8dVXAHy_rKXJLppM0oqiQlvD3Bf9XiEV7A1FQoMp41CWe-aia3iFKl03xzdneyYoy9FKZ42Z6uXWr1kON4R55UiOXGh0Wf2FibsHhMwg
        - kind: bookmark
          row_index: 6
          token: AiIYb1st0bQKomYyqObO9PBE686hGWrsdujZGX9gQY7XClXlENwfnW97uz_hoexjaIIgz0G63_UcYQ70CZZcLDSdDZ_p-FOpzyBbcaNHBHYQ-hOmSEISgINWoREedAf_sj0Uz9l5u-wQwbk-HR0LcJQtIV_Saa0B373zKmp_vjjbLh2cDyzv2Y03SpUByJLrYKPEW1W3d04eDqEuxiCZ6qMww-djGQhTlE2po-7bPK77U_Gge0CtFSGqQhhUfUIKmKe4U2tpdORznH62ATn2lIP9aB_-BVau347rtbo3tmJLdpkJig-ttQNG3QVWa94L1ha621hX0D0hPAEC_OI45SdcMy7hw0tda0jgBul55mBCEJfVLGdmVbdqW_cSzlZiE3poYkivCBdZxD8OUjo7DzjpH5_v9wze411oK_uvebUyo8yecvgbvQ
        - kind: next
          row_index: 12
          token: AiIYK9YUkdemkrHHy3wc6ySQc9J2LVEICcJX68gj7bkdpQbo-qdqjrRPPzxmN95r4YygEPYKmP_4dJZ3uhIMKqiq0yqp4jBdQH4_gjFa4hOy2x0FwtGeU7h7HWmSzO-YaCQBRbeaSkAmreFmHkbrPKqHHBE8tdcdvaaCGrJeFCBD-HelT6-yYjfKHZGJ7-tbjYXgPPD9E99nqOvZmf_DihrY-8ySuKrUOdhJqNIm6H845Ozd2VC4JUpt1XOpcMikcqZ5KhyOxUaDS4j0vhM4__jrlO4a3TsUKO3zIkzKb1iwArB8R_XbQzJWQaemSbPrawPLTJj715rhnqun2Qi3bBau
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: tzqPxSPQdkvF_PCQJKFq00aeWIFMW5X8g4UaEpffueWH9pkdRsphFY2xkoFzxes3YHsU_Ww66QnUEJoaNRaXcebrNcIrU-B51068hBP_fyPkHy
      tokens:
        - kind: next
          row_index: 4
          token: AiIYch8DDMdDfjNcxbjVHuiboQVGEjSXrtnoNJmaPCCgO-erT04dMJFbC5YFGlfkyqnV_cSD9lYRT8B96-icBXQqRfhvAZottXwjeSbTuLrA73Ylb8lCGqyZDzDnh5dDKClEu1gV-_dXJb7MTTVOrgD0-iUQkZMmdl7hXUpQoBFtoZxKJr9Rlm1DJonsOX0s94rkCl2-STyAqCr1dLZMnhmJ0Yl2hKo7S3j0y13g02apSh5b4_0x5RPI6YsGpLWefvnQlYd_KRlZ5-dn_51RNQqA5TgMOUfGWLmf4W3Tn6OsUixzeQhvjXWPRcpeoYsoNVtmQ_LJCS0D8g
        - kind: bookmark
          row_index: 22
          token: AiIYCaiuekiKJZgQFJjs7tCGziwbmiU0Dah6jmv2DpAWdVWNi-mNcGT451xWyvYjIrQF0rwt6ylIyBqJ0zbYemC0g1d5BnK6eYOpHn2vOxp57iCzDjQ-3RbBk-HfNKtzKCBBL66i2_K4tIlcfU-Q_L4cczoipMPiyVO9fitfxIjyhDeJEz-j0DkWDfmpam5pKCCDVgKxbxzon-vc5Z7AQ98jCaf0fpADC6FFF7Ju7T94lWH2gwZSVtwxZRNOT8nKF3yEhHxEah8LgfVmM7OZOJl3cT8VpmQwwiVrRl9MEk2TgOerhfLO1BfEs5mi3gyEh7tOVXaqhHUvsLFd_RRU-rm9
        - kind: next
          row_index: 45
          token: AiIY3bYkQKHnVfUXzhuOiGIzAWuNTX96LqqMbqpW3fVlUfhuwkTdut0TxVrsYlWaDH5TFw0tEYoEkcCPXym-wT837612gagVwC1z3Eqcbu-OiakZQ8J29Kly5kc3WvNb_PCKlozYzDlBC8ZWbJYcV9b2IlvU81mhpZQwICaGH6ulR-ZF65Wq6ZxT62TOfXwoRhx99JqFz1o7PDP8WPLh14Qy2Pwz-vTNkQjOT7KLv0_BlBLiWKRNMtpfXlWsg7d0BR54i-XMuE9FSqzC8t88ojae1AaJlRwIgXMeIJU
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: AiIYsICgusoyokazUtq0oknDBqlVoEkWHJ2R5exC1d2_eFDMKfzgAsmctS9WN7fIWGU5o6UpQH9rz5qpxOMWxO9Jh-nZ99t4uUSN-N0Bs3JlZ6_clj4CvYJLSQ2eaC4eNXCRDdnWearKQQn6E31nZV5ethwYAdd4DCxSllyMHFDmT5xQH_2ZL6TPOORFNvtSXmuKia0PhSqQVskqUawygsikzFDc_ECNN6_2g9ZPKAjuUM4K7mWBz4nCQem3Fr2wHNNdL7GmOeFmyKIUoFHRs3055uF_r_bLxyWe0a2WJ08WedPy9x8Fx0YHcz_iKT6rx_ufrLvCWF4Im6AkXa0R3gPkypoA1yz34mTtgSmI9TaUOW3J-MAwHQ
        - kind: bookmark
          row_index: 22
          token: AiIYYZABu9hAzTLm_AmLlBAhL7sYAKSb-N29iPb66o7Ht4FOGDuUmMP7LvEmNLpt6x7GeKRe0J-TWO0gVVvezZSR2LNmOW-DIROryty72OCTuTxircbJVaK4keSZDSD7CWOS3MnRum80NcRVw9lcUdcl-9JqnC4rZNB8r7D97hsN46nMICchAHUEDBW1l0Dq8yfAt6OSP-vSIKRwy3p_KqCrcwmoPpnl-9JksVgNUgQSxFUPbtFB7CQzDZ_vSPOxFNeuiYUTXMcqzJCegGR2SzD86k8zMt8pNPpI6Hq0VnNeLKGY6mGUxplKCZU5lFHxPsE_paVRkFveLPyYU3da6e37EGJQcfPSGhDJAybLAy3BAgeZ0iP4nGQ71w
        - kind: next
          row_index: 45
          token: AiIY103yntPXMz0_V1uXh6ycVFdvugALCZAk-h8KP2QQwKcuOtGYeoc1TX3DP5NH1O1Crmis1qs1wtlH486tynhMRfC2NSdveq7liJ1kg0hThw4wlPN37ilQinQpIFklDDLT794fzZR03FSbemjPGOa0ftZdmAmMrwA_tP3jNW8k4mzmbLtgOToJds2-Ba_M_2MHMNxVRLGKVoXNNaqEZlGK9ZjzU5jxGJ4TVCNHmNJYcEbedsLQMbGNDuIRPsDyq8muZc-sQW09TCL7eDBsJqO2vDaWp8LcfJHHvaMw3Lk0qQYAdUK8G3pxwaEBF101im0sTNVXYM1nedIjmixZJz-ogyAnDBAfv-pq-gQrVWn24DuR8a6KQasGLumJ
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: AiIYjDBmAFe0cW2hQK9NeHXNqp-VeZH_HbeRVqEuHKuQ01yzu0JoueHy-Hq86bHYdV3EG5EWZbQ1hum0xtNbb08k_Hczr04nrmKjwkmiykzYUiBU2FChZ8N5kT6PLf9DN2HKhj-LjWmAEK6wZQhKk4Kcsev3yRat_f9IU8MjQwYW68WOTZF1tirQ1mJ3doS1dT3jmtZ47HYJErTn4x2nMI-xjGP-xY3WHeDrpN1uwXuPoTEUMTR2xtEfGHGP605cUQSCVVz8gnWJ0M-AQcO0JUp2aa2h5iB15LQstg9FjYY4XhxMQLwnE2zOYQ
        - kind: bookmark
          row_index: 22
          token: AiIY3H54ZiEbFrJD18Pwc99lHmzihndXyN5XP79eSlO1XIhORr-Qtxdc1jyGigq37UmQLK6TWg0g5eop_33jS-KlCXGWQXEsWViLtfi3Qgb6sAFZb5tmDX4EumibmD_Hs5MlE6KQoVDsZ3wumLcvl3DInxTf4fWg4JT0jfy651TPG1jT4t1WMvn0gSEAJ26mrD9jOpU4GCJW6S8qZipGi4VdqfXrvmU1DGhCy8wF46Mek_KsH6d6QNs8JvtsNw2Z1cbesnytIPdOdY809OUGwX2nulflFDN7HiLvE0SrsLdwWqR_cY8LWT-8gAc-blt-N2WvYGK2pxTdgYIuyhVD1-OrEqSGJ9v6mXYbdJ56NE-jBvplrw0GuQOhRQ
        - kind: next
          row_index: 45
          token: AiIYR3pDjxaZOt6AnKHUFfTijWp67dO0H3UJa1fixBrP-Nyzde_xA4LVPShSmpD0AeIgXIsFI-Kf1ObhAcUhCkrXBwzRcXKuC5EAbQpd93Xl90rCanffjOVf_80wKhUQluv8vGx5tZ9gbZTj44x6Mp22tRxr4GgcG55QEtsePBENXcD19wiPiWH18TqUccaze7beBQdySv5PhubsQ8M8-kYdPcq3DaG0n1sNqPFjwwQp3beZQd5iwvE37xKPc-q9BUqKuo9vAOI_cp0YOomB2J5lq2jP8b5iKUGuQpAJgDyHl36lSOVTR-8yrQJ0ob-uSy-VyrPzYBiHfOcC6bJ_2LOm8_QtZ9dWyaqep8qk9IdbrnyY-LBCfBG3sA
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pItX0CJy63wGWS_YkH-AY6rKtkgNtyP3gj7OcobLe3rAA776fagmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqABZcSKwNwRfmo0dZ9IS7j0Irra2EFdC4NAcwY-hVJH_nPj-jRMWblBJ2t4khi3396LJz_O4nTvGFe7ZAdlPkN0JYnEBmLBvjdIWHowiE6S0v4ahule82V5lQreGfXhlwifO-nvcp735brTPEVUt2Zvqh_g-qLTYPydM66V6E0_vum3cNVe1SxtNmjVEf-j5YyZDu9z3OjhuEJYoV4spJcauh7_73fyEmu5-6BXWjuqs4b9Bjjb1Htzp37uIVYneMjglNQeW6YXY9UMV6nqhOMl8jcrNPwyMuMAeb83VhZh70-hJD_x-9beH5sUuaiTLWCTXXatQIqsUJXDiyW7Pg2fYTlVvjXYux1eiUtkXgHYPWstsPpJZ4ZOJaN8WxcB-546eflDoS6MQLGclvYCeykdLbQiI1MLn7OmE4aENGaIrU-CVmEjNfDGhbjr8eV9mDbxLbRmJ3DwPyJsDs0JZI7Hy171maNS7FJEZHLxhDIEIlqXXczkvxmsNIYIgvPZgH9mNZHgev5sdYSUrc-HYZAk0GBJ9WJF4OHV5pGSfKa3Ax4so2gYmOF3FNAn5eL9tHcgvQXNjo_b9uanDErW5_zv9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: AiIYRs9AmMUJh9hARAPkIO9Uz1_f9o3D-cWtxjWx7VkVqRFfwjkub9Jk23chfNNUvxw2U2tFDTk0mmTMbGgk2P-avtohNsSQFx4jtY96pw9iReYCAa19sdsbyV4TwR0r8hCoVwkNTDJ6uE1w0ZoInWIGyN1alJqSz086cRZZeSc8CL0AOTsECQIoBfiS2tO0J9UAejjCgdktGNh1MH0x0WEhPI3Wo6O32JRqVaVsnQ1Y2BCVseK7RqIDNFRfZaxEqYcc9RChIGCTr9ZlP3_mwH7Ggy5D5YdaHjq46SuNig
        - kind: bookmark
          row_index: 143
          token: AiIYeJyINd6WPODKOHBC1cP_Cup7gKlaw0-shz5sbIVSvQYc2_wiLKmV9CEy35zK4_RPLTs_ej4T2pJJ0Q16mRPga1pweTOqDHYzFzqJCbsARXH1C_9tcgWyPkQ32f4iVwEGSW4ybioG4S6HaG2REiR82SoiiH445xybqoKC2gWCx92HuOv9Fs5QwqUF5BKgkF96WMJZoTrtAULUVymqc8EJ_jVbRJeoDncDd2aHjvfLzHIXIhdYOzOYIvUyxgcCEcJ5J733lbAlBuSoClIv3lwMKot2-ShncgKQ5R409Qwh
        - kind: next
          row_index: 298
          token: AiIYI4EP5knGZbfnkBa6MjKdMI-x5_QWkYiWlRGNCUHzrHSDHznQ0M7iKthkSOr_K7w_KscpEu8usuYa7bc2yj8I5hhZNOopLwqUxZ-GsoF-HhhoVGG5bhzBdf5SxFcG-RuxHmaLXUj8KkVQsMIKv1GocZmJlTu0gB5oIFLbPnxHXaLYi2rCQLZZlSqMOgvw7QPvl2dLXVuE2gO2rHKB7LgpBmShnt5gsVu0Wd3YZ4E3ZKahr1lRkFrXiuQfTqwLNNz6hNtr0VxXQgombScJ5v5exPYPWIPT_cKBKRmv0-Cbm0rT
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          token: AiIYKhEbsiRIvZzNJOPPwPdtbqeUHTpHcN2lB3WczNnNXuLQnhhyifYZDlJu1OpwVDBhvl8aBh-v-CnYyMnVZ84iSC3W4nzGfUX984lgZ5fxbssLVtsLBwPtNh6i6_C7jaCbXMQHkyt59CNBGL9l3KcK5KeDvXwTsIOGpbSXrKnB4_1OuYyKpSEa0dK0CUZLNQNjee11qte7rjD2G0Wu_Dl6V0kgtw0MSpbDEtd8t210fNebeBahybAiOTKim3MHJ5KqXwQkpINgM3RzPrEBQcx5HSaqM63NDIE7G7LFgM2dCusFn9lixNaZxrkaKCtD1lTI
        - kind: bookmark
          row_index: 143
          token: AiIYDgcTMExU6xHJzVWVuNxtep154B45JqkApH1T2uKPlV7uCXF-WaFQcptQsOiXbhUvfwO2YLuMd4nhJH-1YwhjguSGuDQ0umXOkTsTxNZXYs5NKTZDgPBeCuhW4d-1OfUbrHdzwK2R9mamXNtwUPo0P8WKEENKYVK0AYwrmn7JL0pUYc3QJCb0KnlBk6MsoUnVZy57XLS-hFmJSBVhKxbhD7rwZJiHayiWa3TEm7BH1h1S0Ivt7_sA0RfGvBzSLxmOwD6lA8D6idyJxm83MSdeCeoJ1d1kHzA44UwvBVS1Tspkz0q6tIzQDNXth6fp8hOG1I2y0ohuTiw
        - kind: next
          row_index: 298
          token: AiIY-CidlKvPG4lQ9gpH1bPTIhbIBG-6XY81H-20f6EwGCDHJs8Ugwuf8tcJkJcIYHtFZWzPNObbakomkfzK0mY7uf7tt_yjo4Y7XsFJQ8gkvBxyQlaZp6_8tNf9X62_j_M_ffifpLXPsX3Bve5PZ3zZD7GgUP6xZa_A5YUhsDnkCZ7ukne5zknL8tyw4EcSGf-dvG9jnryPDvIiEBMv-DDUZWO6pQW9uDbOYA0NUFIk_RSBgH1uK6mgSs8U2ePaMHJnQ6OqQ1z_AGmp170fzLaPM5brbVsF4uETHcjYLrzdVNMdYKrWhGBXf_Gk1lH_gXshD6Y4gW8
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          token: AiIYmphBGXUqYW4XefQzPWPtPthNF6f-pDUq_pTK6MTGFdwpiVxQuPQHa8NqoTIcs3LTydtrBEOaqm_BVrOmXYnHEdazNSKEw1DsGQ4vL4K9S8Uk8joP5cL5u1aUhDtQ0jZ9wfQA0Iipe9M4n7axvgETP7SBzCXK6ghgL5M2qdri8_guc0XiUT-EKpzf-1RrqD9s5If8AA-X4QYM8wCCLnt9M8fQAHkRwvdB1l9owH-unU3rzIwzGzNsAw8isOn9ab7zeDz6lPXXRC4MvWY3JyeprdZz0yfiuUoQGq9Q
        - kind: bookmark
          row_index: 143
          token: AiIYTTtAnNZ8WDYzte9gOeaTJjvnlNQDll-SY44sI3U4NH3JEHDT-DM01s7IgMXH-VeMpomEfma_nNAnUtAVVUKlMj14jbhu5DnKdo-HJj1RGeCLgJ9fPqgg_ES3Nb3NRg09n7NSwdCaZi3SP8Kz-32Wq1Uoe3i44RG4FRPImFuEaoh-7kxp9QYgZepdfkotFtRxwDPc8hZ4I9VZw52gIhx2nhiyuDUKy_JgLKuhJTJdBjqlUGOpw9GFFCgdZNPrNtdXF660dVzIFNFt16vqB_k416koXCWIFfJ8GPXAkTIgBWhXd85HXbWT17digucMszBcFl_gQc34YXE
        - kind: next
          row_index: 298
          token: AiIYZ-U0SuVpaYdur-E1CCmfEheEp7Mk-9MfxJfMcGqNV2eeAWXR4jq1hDcrUFpaW3Ln6tF6xIqTdxZ4pJAF0EVqWbnbjfWk-049iIOz5F08EwUZa1KuQHTJQHzw_98tQl6wpvo8qZBsYJRSTrovMJb1hjih7YppXkWImSgIXTbzAEDmTJS4TsDNUkLCuAsX2NAOiZduXJHQuKW7YVt-61qr8OTHjjkOsJhV7UxnlymZ7B6cd67eol806GXMD4D9mqMgfvfImo8XFcBBCmS3aoR8qfLBTiXeklJv2rmzXvk0pX5icaGlNoiuzd32VUtkp0IDps2I-Co
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFAXiZzY-F2aY14H3WfNHojG7-my2LGDVI5Jk4rHCg_j7W3xXKmdcc7TcScwYqAF_0JwZlc81EwgHv8yCdh15n9R5deuw95Bnpe-VakzQygKlN8aI4N_Z5a85ayJxtff32Qblqyk6sSOpQaHqxfRtg6Utja6hTFcHSdXlVAlZ5fJr1VICs-3rjm38UzmTSSvXnN-_XxcXypkSESpHQrR5_gGUU2KvwiVHm6Y4xtbRpg27R6_t2oMdQi7sKsmQBDYIsWlECU0nNL0amAClK0OII6v02hNyPQnXpXNo5fIIupxRMSk_30ia6k1MVag2ybiekx90egmtCl597OTCKYwL38Y59yg9j1x-7Iy5eVnwKICEICmQRlSuZd-nGQXju1sI1g3lqkTG0vOoQgwITxCoid4aTNwFfJxzENuFycEaPHgLVlCxB2oHKNPCZwi9HUZqRHYQTVyaLd0VENgwTx-DR4NDXVrt52F-G2j5NQYbtUjERGfWUTIn9b7eHCXu0pQj5jLAwIf1F-bwp2OixzgmbNex6nIfjnCMV3BFAMJZxEqTIwslnDIZomriq2eOoKTKYmTO_L8Hm9mw78yzhaWLx9X5NdS2mGO9oGJ9rvHeLtdjjR8zYc-1SbVvCNnZqyTSeJxvi2hz680hqqPFNUI26EsP7TIq2msH79SKX6bpOqH3oOBJF7ewC3FCwDX9fX4mD5TcqnlrBjMt6d9ysbENq42-iWwCxL1KdKGFmLgiAx2IsQO1kSz1mtizfYpVgqQamN1OyjzjEIiirF8ZgNu4Cu-8wrbU5t3EgsA7Zujq1JNE1CLjTjP2-bhOKWAkhG--kZB4o2T0VpbGxm6UY2_Vt1hjYmQul78pack1Fi0Tawz_2MB2uv3u_RzdZgeJQlHo2TJwyBBb-MFj27oL_4njaYLoj5RwqBLu-s8SwKJhxyYQ0Irt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: AiIYQOmvpB5hcT1mg4EdCTGD5MLkO5-gxyhFAUm4Z7g5eeLlU-NlWuZfl-SuaMgWJg5UQr4i4eW5KsbjdMNfQtBeaK6dLk2Ht3wmA3yKJnf8isLFrXCy5BxXUTPYPT3kFHU290xoY9nxqqOYk-hcmaqofRxEHtVTXvmOP3nY-CLKoK_Y9lhyYnzkL5_nO7MZyAEh9hYqvZE_ghgbshkPZd964oxvtbgtI1RDwFP9-rPfPRtka8US_LtctvY3S_StVDIHzqpqKtDr0cjOFOiAgvj5
        - kind: bookmark
          row_index: 194
          token: AiIYQl_8kbrRAQSVuQL3RCYl31V6ydHYawBPZtHwHAmw8bzCADr7pvKbcumaFLsKKzEsZLnxaqyhYkYbPNfV1UhnTjnNypg5ixwqeS9enlrgbNMDhWIW57IwrlUBNjeSVH4SyIkjeRruLhdVkwJH3XmhDNqJbGII_cTdRI5C5AxiW02w7kiJNPI96FPQI8UiAXy-M8pKwFHvcRidNe9LP3YkkFJ2ga1I5U2tbn-ML0efd5KPRkmc82VKMS3DLNfwK5B9lqAzGhfomGl_RG-sqq_SAZr8FNNG3roGd_RRcXqo-A
        - kind: next
          row_index: 405
          token: AiIY0OG8uPk3ua4H4kGwx76G6Cq3Skybud-qph6Ry0iOPKqPUhGjXN4jV2SupEX8GfIpp8VBBJUC8LfnvwJCS3AID7J4aZUbqtboilpVABeogCpm249sIW9KXNELtocZlHXAS8_piQvKG8HjI2YhDiZ1HtBPY669JgxPj44iBGuc4q4IwKTWvoHw-jiSe3vnjV8qAKakybsq6OwYa-lr4BchOnVcnNYVRTaxR62T7Tk1-bPLvx4aP0Ixaz99Dd4DO9R4pPFOuK0hTzA3D8Q3HHpGVoCf3cUjO4irA04
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          token: AiIYntAgs2OXcsv9a7ak3e-LPJppVP8kTebbOInICOwMT8_a1xY7_tgNaQxADPwvOBnyGG36EP0FyxaKhoyKVnZM6FGLPVRFIH1ZAffjsvSgLLUjJ5CeGbb0JnYYQjwyaCjxeGgp7iJtsTUuwk8PV4UZgoFCapSJ8WqIJVqCqRiKIpC9aRuRotOM6awlQJEnucND72WDeC3nEAgahwYfcupCoLw88Sm167bao90RSocPM6AdXqLqB7U0buimj_jzjW0idI1mScUmpvqTm6V9
        - kind: bookmark
          row_index: 194
          token: AiIY9U6VI3wq5bzNyBRXguTbm0gh7VkQzwlcxDQ-mmP18qJDU6lIug8QEvyzltEZCLtS7620LofShBbJ3POxseDOJDgWUgUVQqayK6fLDFLUnPSVlXkabzm8WQwC_R_KqJeIPG8JS8xPkIzDMrLWWkqVItFkiluSkLb-Ele2YdJTKNF9EUSLi-ip_h4o4lyegzf6-P2SVu65BkhtdDxuL02hDfLema68ttkAmQnvrLoS_ItYdZurwzC7cjGRBrg1X5Wm-Dv3pOOLKXQJfmp53p-vLKM
        - kind: next
          row_index: 405
          token: AiIY5Ya5OLIlxSAJgjrZm_3d0dxdXuj6D5n3aXNwH0wxASxJTa3QZKJrNFFGYnA6chxTGQKbwOm18eTDBM6-itStn714duC0TIFDPqvzRHGb3mxQO32RSvnusUKYQBG_fUlwt_NC0Eh-gisWxsS9Rp4dGGTB_D4i0Z0p_cUT-_RCjQIZMQDNl4sdAzTf6gLrf4DX1RLX9hE4vHMdsLhkT5_rIsWOxdsOjqKJ5jWtW02GwwRyED9s9PcjnEGkLIDIMXkcL1GEQkjLxzyKuGpPxOdigzxZQQoH8NYte5gr9WRTBO9EHmshZZI
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          token: AiIYFpuGEcqM8j9SU_BjjSmn5FxwOXEYvgDk-u934ZIFX1_TYRiPd0_dYxxYsAvr4uVn-P4qQ7FMf5UKp51kqZ3Q6Woi24mikB6l6xBSx7eFJdy7CWe5N2zAe45F6Uw0WAwW3xXiaIW2pp6gGrQQJ9F_UdfoF2TJAFXgs1jdS9cJnk0-XOirHd3O1OeQKBQaue9PtCU6T0f7P-4IqM41W61LhA2iw7olpDfLmhZ53iC8AnPWZKrTR9Bnn7k
        - kind: bookmark
          row_index: 194
          token: AiIYcld04nYXGKrUMdlVYstz24PeVNZtzThlHUx80q4Gyo_IMdezCCLqcWZi8IsaBAxvoB_1-tyxaDCMUOqa5vZWBxsKxvFbuuqT-sbbjxwbWMySpXuwN5xS_VtdwZZAnKo2rz-R7rJ885mNsWzgJAnZPbbNeieyChyYgylLPSVLUDIHmJYn0K_svt3VCwW8-9hdUergZOkER0MEk-bfTyN47_pQUwIENW0XJOKC4CIDc6JRu9LjzHsMN1nxu6CvMvnsGYvo2Df0x8J9z6NV6snBd1ceO1uzFTzjUa74mGtqf-D8QHQ6ODDdp2vqDRZkl_M
        - kind: next
          row_index: 405
          token: AiIYiozKBG7AM2WTSuftDt2PwTdHrIdYf7QnGLLMWYQiIHxJw5o4g-R7G2sfnF1Mk7LjsHjL3clu5TR5grUt8JQ9wz1tOW9wt0F97a0y37hVGa2f3FxOm1Ht1Mm2xGXgJShQsZaYf-9Truoqu4fwWinIRIrpwyE-r4v8Y3GMBwMiX4SWPdvWGaUoASs91roTinLENDpMdW2aGDx3ydowlNPx8HWQ7V3EveatyFZAZQ7JBK2pCSqaehPfm28xpmPnuvtTfS2S5FG2OjKFYj0
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: AiIYewlj3ODEyCwUj0WudOlR5iK7cOoTK8jEB5d5eRKu07s28lQCcsVzczQwBO766VF6I1EjZH2-zkzL-31g3qi7kFRqL42x8-FqaJ2zvgP7bQwmXZRG1gWgoKBS9tRuaSA7RmU
        - kind: bookmark
          row_index: 600
          token: AiIYBT13v8vjoty5nCQ6ZRqTys8qYfK_itVHQRfARjunbssz8OkJjWiBrz6Rv79aRPdmh462tbVIirY_02f4bMJ1ReWAxVaFhovCBy5CDwYD6cPKmZ3etgIkG_-1YwEsvI9SeKL-fHVwQjTx4LeXg1PgTEXfdzR1vgZIpZvkkluAkvobET-ZhCzH6mEIPpjDt1haP5vRhAYl2HiTojjsCSRQ8KVOd0o9c0Gzmj05n6WpR5knyX1_i_hGMDNDSCzLMSMsMRcQyHH6zPFUCFk6rmtX42jwXLUxMuz_8RYJYNHjVs29qXdatCeRb4Xu2GXvTmFgsLNJDFq2YoYCbgsfRgiC_pu00rx0XGb5_uX4W_ql42s-NaZcfUXZAHMt228xGdWN9BpahBQvEHnW2ZNQ2RuAYQuZ2QSpYSracuUGsbMaMaDT1wioTUEmotbXybObhHomZsDnpG8SsylgIiif57h6aHCfITQ8uwCxd8gxCmLED0i-B-ZK4ZFuFQ9A6uw-uPLHL2PeysAcu6097EZMAH6AMhq--KU6PvXP1OXbg29hfypYazPZKnPzsVeKQpKWLJ1wske2RcBhAjdH_SS6Xt2UpXB07VQdMr5X
        - kind: next
          row_index: 1250
          token: AiIY0I0RXKqlrYFgZ7vB5QephrGYiB3AB49ik9GAEDsk8H4mTWtTQxl1A3nWaytDbNlFMLufXzZWFr-xYE2AhlTPTwwvkWAgRlsTsoTytQt-u0yaIoxhdeUuVl1WOkMLxo3eztm11zdKrXEN0bygQMJZ9iyrqcF5TjvQnkau_66rJBU-bLgRHmyRSx08mLNCsiJ0Tq1cHjwBT7XRiXWAbGGPrkkZLcDuW5c69QAviFOgOhBBinZ6jRXxLpf84Kes-X6lrhUOWZMB_guBVO6sE_HZei7U7NbYpyn0pvPNOyb-zEpAUhaLS3vCbBr12qkGKfZgU6HuUYzgIhyckhm8rtGdR54sr8ezbHSWX0NH4LSdcelRc3qAvhtPiBjSAzor-4c0U191DCqt4PzDHmkGl310M9ciRe9IrYlhkPE8mq5JGEgC_Uaw7fVYWZXNeBdDx-p3YM1ke0k8zcz34sTquZCq8qCjoEstA0s20o-XH-fh4A2NhEZmyZa1IMy2xeumCVK2u8ct7pij2LpXHHVbWBSPF9YGflhee931X8kJj9H1qNx_8Yw8N2ez6pmikSV6KZXbMhs44kVbUHck8IRRMybI-3ROf-QHqJam9Euiuoxc4lGpEUTvJW75nYQ2wRMQ8LSJOY64Xk5uZyhf7nPe9thXtMSJ0lDj2pU09K7v8cTnm7IEtnhsmrmgC9ErILxBQIFOBGvf1jfikt6KQMYkdk5Ry3ruKG4LYwYBkb4GlhcDQO7EZ7ILpv5JgpAiokPBPd-yBLe25KNzDS037fHejFFFSXafdZ2bbmCBKSSjKW1NYJJthDRzc9DEJKK5VS8SeuojVJ73QdRWuRTlAPkpPtm_rfFFWSm_zuNYF869Ncrzi240qsxw_sGFzum_gHpKz03qvqdlnYD928QuHvuXmQan29cov2jhKP6YS4jgodPeKQCcZiVbjbViOrt-ifxE0LdgNQ0l27oC6365fLt6YcwaXcNmydyQgvJvKHzny7EhuyaPEM-q4ub0wo0tqiGBaB5KAxkvdBUBu94GE4JQBTo
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: AiIYg8ikNmiOcO8t5MGThj5pPw5M1TU1NChJZrIjreyhXBJ0JDofyvsLRZn3JwgewmMxOFWmsP3JOERorCeAqIlaiowQkSzyEEQamDRUdcPLa5_JF0fTYjZLArs_YGwjavzS1Yzb7wT58CuwSb8Z7IvpBQ
        - kind: bookmark
          row_index: 600
          token: AiIY2i_OvTJlsfbKPxPjji_YcYqtge3GLOV9f2eV8cO1kE01zi6hgr4TDAuglTuDPsXeFcaBn3FexvOoqrZ7-5Ewc2QtMyqSFYOtVCiXAAgSYbQVkfCI6JoIyKrwA1Uc43LYu0dLFFqv6CUTtsHSrU2n4PLJFJxZ8pILowrE8i5JF5qJWmrZ5whN1o5fXXxNXm-GKObE6z-7ik9FmxZKQXGH8z_nAq4aUDvWSA
        - kind: next
          row_index: 1250
          token: AiIYcP1ywXFJ0xKzaUexMENEjd9vPM1Hv4LAoG3nGY4Ja7NwjVq0utBHPWTvoISYNbZ0s6eYLxye52sKtxzUs_6zYRO_wziorT01uuYD1uj1L7qZ0pbiFOUpeGZvvLfigmVO9L_i9X8-Sp_3CzhMe15MiUR56G4f1L6FZ4CfYPljkUGv-QE4dyZLX54pSd4L
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: AiIYZ3pgNAd4nJW8stVeJ7nkBCDp87k23TIHXeqFzOrVym_d3q6N-ygslPLAnMtwLjsby9_Iq_5eor3XjwOiHPb9bLzax9dXW4GetFlKOwdlx-54FjcjQW75DFqFbOXdq6cbXB0DxcxzIg59_29EfzhXgQ
        - kind: bookmark
          row_index: 600
          token: AiIY0VXrnDiIRBQnm6eNUBcCbgDGLzBKqGL2Usqe7Wcf-oenHaPitihRuPJQU2FxLR2bTLNdBflhJwS03kGvawKMxukdTHvzrPYvfC9deOaPUUHt8IgzJOH1QEf9bbj2nx_hgM1PQUb68qR5r9NjQFZghn6VtGwwsY41wJiPb2k8s5n9VpEU5fqm7rJW1ZmixPn17FNh8nQF8x6mBn0vm1_aUO4uRUHKSIjADA
        - kind: next
          row_index: 1250
          token: AiIY_PUFt7ZKfgU2vRLvC3-vPlyeJhJZ8M3HOfIlhrNyjvMjgvf0CI3lOsLCPqHl8gt0fS5Y8ilyATzi-xcd4vnE_8u3C3AClwCjly7SXPti6CSkXb49Q1GGf-xPBYF2_FNQHjniJMLwmNWSm8uLooSkeFGGHqEOMfuxyJaurbx1ltMroEt3JRqoP9K9JqZj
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
          "started_at": "2027-01-08T18:32:40Z",
          "page_token": "AiIYFI2LqmAkBn0eGhnEbXqrshe41BJzYeW7yS0onbkEhOVs97X7aAV3H_vWFijwuGeKZJhf8Iu7_MVrhj5x7etp5N7wVqD0HuMc04TgyGizO7IOpLHtiFtVUvpeLO5IcdlZo_uHhr7Q3bi6A0bKoHIn0VEnZxrU3HYCg1xfZ2D8yS_yN-SNBOyotjy4JlRXHNUoU500Ng7z2I5tTBshovEjwwnDU_JXZEbUpqs1Fz45J0IhzJjQW4KrYXSKbF2lL_CpVzNk0oUYe9_Kw3zr2MpwaFYEirCPK-mptMLhDy21xz_f2sUcybXZuf7hTuELcdRK8WFyfw",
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
              "server": "http://127.0.0.1:38159",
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
          "started_at": "2027-01-08T18:32:40Z",
          "page_token": "AiIYg1sIPGKjJPVkqgM1F9iLdULTfGO9J65GKExJiMNB8lpaPkbEIeST3MqUi2uVOBvN_znZyF1g9pNaBCojJ1W0S-Ll4MO7L-UP6JbtJHhkb_tleKgmPd1GTDtducw-S6lqtuo9FhA5EIkS6olgd4hxEj9lPkGMqCcZDQDONto05FD466ZXFlJ63a3EAWEnLCthL88oN9UWf8t6SCm4lJzpJnfX3vle1Q8P8GMLjhZ3zaLGyyplVhBIsXkBfiiVSd_0RjZVueJ5",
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
              "server": "http://127.0.0.1:38383",
              "auth_mode": "none",
              "user_id": "127.0.0.1",
              "local_account": "root@vm"
            }
          ]
        }
      sha256: de23e150512a0a30928f6e615b744b24ef1295e08265a11c544ebd950b66c0ef
