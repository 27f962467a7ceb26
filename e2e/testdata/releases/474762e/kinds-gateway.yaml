token_key: fsk1.4D2E49igQJrjTErVCZVbQ8ItwllzZhKzuqQCBoqgMKw
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"seekable","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":100,"name":"seekable-offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"seekable-fixed","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-short","sortable":true,"type":"native","url":"http://source-3.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-ties","sortable":true,"type":"native","url":"http://source-4.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":8,"max_page_size":200,"name":"seekable-shuffled-ties","sortable":true,"type":"native","url":"http://source-5.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-untimed","sortable":true,"type":"native","url":"http://source-6.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-coarse","sortable":true,"type":"native","url":"http://source-7.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-descending","sortable":true,"type":"native","url":"http://source-8.invalid:80"},{"cursor_type":"keyset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-keyset","sortable":true,"type":"native","url":"http://source-9.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-projection","projection":true,"sortable":true,"type":"native","url":"http://source-10.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-long-shuffled-ties","sortable":true,"type":"native","url":"http://source-11.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"ordered","ordered_by":"id","sortable":true,"type":"native","url":"http://source-12.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"ordered-offset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-13.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"ordered-fixed","ordered_by":"id","sortable":true,"type":"native","url":"http://source-14.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-by-time","sortable":true,"type":"native","url":"http://source-15.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-keyset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-16.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"unordered","sortable":true,"type":"native","url":"http://source-17.invalid:80"},{"cursor_type":"offset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"unordered-offset","sortable":true,"type":"native","url":"http://source-18.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":24,"max_page_size":50,"name":"unordered-fixed","sortable":true,"type":"native","url":"http://source-19.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_page_size":100,"name":"unordered-fixed-offset","sortable":true,"type":"native","url":"http://source-20.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-short","sortable":true,"type":"native","url":"http://source-21.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-untimed","sortable":true,"type":"native","url":"http://source-22.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-keyset","sortable":true,"type":"native","url":"http://source-23.invalid:80"}],"token_key_file":"token.keys"}'
gateway_config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"ordered","sortable":true,"type":"gateway","url":"http://gateway.invalid/ordered","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"ordered-by-time","sortable":true,"type":"gateway","url":"http://gateway.invalid/ordered-by-time","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"ordered-fixed","sortable":true,"type":"gateway","url":"http://gateway.invalid/ordered-fixed","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":21,"max_row_bytes":1048576,"name":"ordered-keyset","sortable":true,"type":"gateway","url":"http://gateway.invalid/ordered-keyset","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":24,"max_row_bytes":1048576,"name":"ordered-offset","sortable":true,"type":"gateway","url":"http://gateway.invalid/ordered-offset","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"seekable","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"seekable-coarse","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-coarse","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"seekable-descending","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-descending","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"seekable-fixed","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-fixed","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"max_connections":3,"max_cursor_bytes":21,"max_row_bytes":1048576,"name":"seekable-keyset","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-keyset","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"seekable-long-shuffled-ties","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-long-shuffled-ties","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":24,"max_row_bytes":1048576,"name":"seekable-offset","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-offset","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"seekable-projection","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-projection","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"seekable-short","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-short","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":39,"max_row_bytes":1048576,"name":"seekable-shuffled-ties","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-shuffled-ties","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"seekable-ties","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-ties","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"seekable-untimed","sortable":true,"type":"gateway","url":"http://gateway.invalid/seekable-untimed","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"unordered","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":55,"max_row_bytes":1048576,"name":"unordered-fixed","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered-fixed","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":24,"max_row_bytes":1048576,"name":"unordered-fixed-offset","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered-fixed-offset","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":21,"max_row_bytes":1048576,"name":"unordered-keyset","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered-keyset","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"max_connections":3,"max_cursor_bytes":24,"max_row_bytes":1048576,"name":"unordered-offset","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered-offset","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"unordered-short","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered-short","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"unordered-untimed","sortable":true,"type":"gateway","url":"http://gateway.invalid/unordered-untimed","warm_connections":0}],"token_key_file":"token.keys"}'
walks:
    - query: custodian:carol
      order: interleave
      sources: [seekable]
      rows: C8M_OhKM_OTbkv-J3PX1htEr9h6cpXJzFEmwLbzfWmHVdz7Lwsg5Lxq1pAFRcOyyyYQGAX6t0YvGdG2yqojBJpBMkmfTG8kqLtqXBlYW_NE2EEQzROYXTQXKSkkyyyycGr5uR25DkiLizjPraNL4Iew7iivHvpEl7UlE-aD6zK5Z572cdlfnrrvW3ahZG4Gl7V1nGIMz9hsZMF9rr1Tdr-1xw2P6f6vSTrGxMfHE6tfiydAf-VEUbG2C9CFwIkWp5mqIzCu-Jx3XuiuUkqSBGOrEScW1VyjTDRfAjyKIPxobpKgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: AeLBAfsPRwNipG3fOB_eBbBt588v3c2lggbi4a-mcIY9UTWLZAkRiAtcq0gu1ky9R918chpIWwpS-wCkUaLMNvzZrMdmBiZUks6NKhtD6RnNtV888L0EFnLHRjNTnJPaUdnJW_-xfB3-XYYEWY6S2Hl4EE2Zc3CONyWCcsuIU-dllw
        - kind: bookmark
          row_index: 202
          token: AeLBKViaTwcuXv5p6sf_c70U6R1sHJxz6C424g8PnIROC-18SWro-ug1O1MxTKMdZpEo5mfHfJHOukkaIj7ROBC85mFReBIVqGC8cCX_KoGG-pvwlN547DLrgiILTM50KNh2RNELAsdSomS0PAY3mYZzsVJYq-8CX4BxzMKHE_FG4C7ePawZ2olvpZgtQwgefzCJGIbHg2zIDPisVh7VILc4R8deYGucp5zP3mjsEWrF-fup-ZrPd4DHBQTxKQQm616aTnvfZK4b7HKoF2BtPC9prpUlYSeS8GZVRz5VXhrdJlgEf2sO
        - kind: next
          row_index: 422
          token: AeLBg4f_lA5AZKpjh7mlCu1HH1baSZCfaFu6AZNcwqV7CyrkX36B1xyfg_V4guQb_alO2ZhK4VWX9ipBOihwyHp6eCdffn_VCMXpgMk262isE3siS9Ml3XIP3Argr1R2zua9R5uFJehgwwbEBtLJQNI8s7aMJcpOSofHn0XDaWuL67gqYWSzer6BKK0FhA2BaJH7Z4jwIOfMldxUmFGSx6_OXCf5U0P24vRnJll1ZA2wIaJUta-fHjkXsUxob5ukG5Nnn7JKkKtCjMgWEgSmB5jEDAE-YQhu0TFRdWcHNkW_8IMlID9yZQsLnbuuMBKVgA5gomvwuooucSHR61AFjDMCNDzxiGBDidYk-_XMDcfNnTiOeFO3ey9TjXoXwE5Rkr_MuIfCsA5VSRuN1vYiNOId6GJOQuE__abrz_k_Y3P1-F21YsfoAvHT4UcVP706sGrpUr1jpQ
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htEr9h6cpXJzT_ja0-C4MgHwVdeZstR3zF5EniJCgh6QrcRsgE-UAo1WUqaZZWGaSRb0YDpAFEmwLbzfWmHVdz7Lwsg5pUifDXYGSxb16RZnGSQGxSTdUvfgf8GEtJHJBN4aLxq1pAFRcOyyFLb7HX0t8xwysz0Ixqg5KeaCyYQGAX6t0YvGdG2yqojBH85C115AXll9fxznmT1qk3kBHvexmSVdLFDL8dUIJpBMkmfTG8kq9ZuJCL8HsiUM0chUE9M1noVqLtqXBlYW_NE2EEQzROYXJ1yy8-7FpxxHc0SlyjaJHiqqkbBOdaoGqK1rm36eTQXKSkkyyyycMwnkgeyZfzYXyIJNhL1CbNApGr5uR25DkiLizjPraNL4IMI6ddHFHhDY7Ba7a4gfuTKJP472R8aRzWU9uz5sIew7iivHvpElzRvWK776e2eTmXDRAXZ4twCi7UlE-aD6zK5Z572cdlfnN8WoqXw4gDY52Vn_xrhH7q1J6Y8w8KcJKeOdnFgBrrvW3ahZG4GlFFzXzHTvu4U8CC5yzR93KvQP7V1nGIMz9hsZMF9rr1TdhqTaQNhvlZdR380jJd8--_dEIoWeCpSmr-1xw2P6f6vSDIFANvYSO8zzTrGxMfHE6tfiydAf-VEU8DTHTziaNjeKK7iczSH2bG2C9CFwIkWpcPxKRpsobuvo5mqIzCu-Jx3XuiuUkqSB-ZXetwYl45VsjFip0aW4GOrEScW1VyjT20uNp3zxPmdfDRfAjyKIPxobpKgjBLE8LmOjR2wB9_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: AeLBqLaxIwV2grsIXkzj0YK3D8P-clVjoltekhevy9RBimID1R1HYrlYA6QcZOXiHBssvR86JFVP2Z8Rlhz_i5cgeTdyCC2k_ACZ7c_CLUY2eupZtD-A9jJeU0LWkmK7_x33wNpRIVnPsDWKVNMq-4wnv6OVf8tSwbvzx8HwaVhqTN3mLFBb6OZQUj5epRlktkf4688nEcr8mX69RnejlEAS9uv6pK8OL7vG2mJR4Nb43JJOTEDSlqSZVosZ1KkZ-VdZNdOL6zrrI1J_GBj079hrPuvXetYOCkrqyCfosl0yL_agS3ifx48MOi9RTvBAWkDJ8si_8_-tKgRVCwOxKdrHSBHXa-w
        - kind: bookmark
          row_index: 302
          token: AeLBULfv6AJ-iM27j51Gzx7tJ22uOJWOwy2pBn0rtFGdcSbkivQ_KNKfEYLiTYznyTlFsiipALGvu6goZJZK0-UNrxZ7M9W6Pex9E5FLoRaX2txnnUXrqZKSJ9MpBl-xOKPLQ8k6Q6URvIc7if3IkiygIruOCl5tPMPALNKQbMf7wf8UiH4qckhTiGICqVOIq3-qrMGTy-BgWMmBDxJv575ns_UiWViNvKMBVfW_WziecII1Gih07nb72LnS4oPBA2fmOY_3V1N7DNQia2iXs7hcLCNRC9atenzDf1ykZPUMaK4tjDyl81fXej6clX7AHY88c3_i8sIoiPGClwEjWjS745SxnTmo0_nTb6q4JfSQtJoaTJkH9l6r0VaPN9jrPgWInc29FO_N2jf1iXpPQymvSMJUf1Oz43PfM5f6D1_lF0Fm-6jPMQqUscomWGashlrl8nTLNGHcxsGb23XQM5j1MCUeQKRhsRQ2Y-6o1QgZvzp_KNRhMRvRr3VYMEeu97EyS_mekm_k4q15HiC4_vZ5NNI14HcF2lJGOQw7Kw_MHfYC9Qjra9hNekLmhSr2YBVRXhU
        - kind: next
          row_index: 630
          token: AeLBd9t7SUREoVpTfvyiEvVprtZ34HftoGtDkbUOIyzOHQSwdLE9ENkknO_vpFwkEq-PIhaS_SdgZSEcyynszCaKWVY1Qn89mwUGJq5a5rNeQxo4Azu_PkNZQJ8fCyUZZjlKMjzVnM9jidP7uGcKUZ6dyTWLJUOpIbt-QiVaf5bBJwi6q7JoK09W2ixbPUSElhb3ZuR6Cnd-tI7ar_3swcvu_aE0CbTXTD_s3mCp7HjqopY1Pw88G9Z2Rh_uIQYiAlP0dUMJ-QnLm13ZMVYsKun6p_hWBJondzA59UhRnUE3Avw2iIo_4NkQR9SvdaFt9qnsfs73sODVInmixnInccRKaFURKcJik2ZC499WfB1hhwRiZ9uoOJz_ad1HyyS4GlHLpHB45xVL8E0sdBl_rwR93hLyZEMTuzyor3pV3F-uRd6A6TZGq-2RCjgT_fYEQ0IQLjLU6vH4jEKJkHdNug
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          token: AeLBXCEb8E0mJWP0Kz6k-TCyCHKEya-hFALNOHf-uBuWEUO8n57Q2-QBM25nQAjeNIu2_wGvpb28fEDQKAvkWPORvDHVnQewRMtAIMc9l4pD4bQQs6pTj9JVOd0nx2i7TdauEFQdgu8Z-HECmx2iTAi_ddqRJzxOyV6c3gABPDFVkIri_u1SUKk8zvpv8YE3Y35QzFB_WxvFCLykinUm-EXEU8wNWcgqINK3hNbgGCbzsWvEhhAri_0YgvD-syKiJuEwojb7i0IhXmg_ncag55RHeyvgEzE28rXdm7Mqs0jlGdghqkncHZc3KJ4
        - kind: bookmark
          row_index: 302
          token: AeLBY8ijvXcUOCoNTUJGuxlCTS7568qFrHGRzKtoCi41VP6g7Ta9H2FYXw0p2e8A7W3n6TO2x-z7oAtMKiyGpm5jggaP7YZhj8m_F_EqZpFcg9c0NgyophIsfRnUFli0ucgqYQ-k-2BtHD8GW2efXT-e0zagGd0QtKniAjhJJFyfRQpSHdLzts8lUyhN4kcasEgqjQuyZuyr4NWMQVPpvq6onpsS1HLR0cRocCSlV01G4XIUWhSTUkZ3GFt-V7hpA_PjyUdR9Ynemrq1MKqkH7G3VjHJGSHbiwVLmLT73kTzpre964zisxD-vIW-5NY4kNVfePxiTw0CpvJyuSxd8AFqIAkQPpGPDaMMqLoM-lidzrpeKfu_vpV5fvJ3eG7zsL8B6q9nQo7wL04dPTVkdXQY823T75GP7kKPtxMDnfBjPH2hBRi4O4jnNRWOkXPW8kxcfYPdxvO8zxj8t3jvq4HtcCGb629G5Rvb8Dw0w3bSxNztDDA4PE6_ym1BAICu_K33KomGYYsOZzx-iPsWyMJCnBcVKvXK1mhLHi7gNw_8pRuIaTZKKrH9uWJoHeU_bEk8pPi7TRJrxJumFS6nf0VCqbjX5K0JO-0
        - kind: next
          row_index: 630
          token: AeLBPi6HAPDCiN8Z0YzaCXQQ1aoI7JmBMiP2aT_X7368K5wJJ6dEmzUiDJdDROUIR88rDlZzZXdgaCvKJuc9Vk4Sw4xS2vzaVsmS2rnd7LSKsLNP9gkVjqRjiU5JpgyRWr02HH0-DSZwz448B6cPZoQaUFnS13oc-bPzP8B4khi1m4LsJUBSn6k7EqTmrft2U3U8n1Pcf_ByViI9t6X57eSJvWYIGpGy8c0ljFc8raA6gswGLbfA7j7RnGSCu0iBCPe0NwWpesRJRX5hMsA1_cIvX8CrFEhfmsKg4WKdroDIjCM5VGq4eaaSEqw_3aRbthZ6QsnpM7bj1xRwQhMxfV8zLWYLQDKmx1fmgDwg5-zK7kLWPXFXS9ztWY4CRGP7ziyOmX8ecpSP9avfSLO0WzKh9dFInpBa_-jnNtSXcrmu3NN9GBN6VzQydHUnhLe_G1vrWPlyBpiwEaOg9gXpq-b4EkLtmuCn6UzeP5uq3H7cF0DCHQmU3dmGiW44fb7MzXCbxx01FmANpD3NgSTiyiC-FrQMLDjgkgv1uw0WQbWmOCFeSJH-Rdrz9OG62vCG1rBbymEFJAkOC0TP2eiz1QUi9CTpkLhU_AgYpEmjEWOTW9dfV_tGV-WXA3VZruBkumZKlgbLAdxjQEir3uxlO3O8iVUuY6HvjKD-TX8EczFBwPVKK1Um4yEh8cgJmo8zlG4Qzx1K3L9_ApjElAmbv4NpKEPGcazrFcwVyFDzHISLn2kq56cdP4srwh1YbUrqgRu10eagTI1z8X_SW09MKein4O934G1P7no_w8jopK5tr5KXGNbI-pUdkeXjx0_XT3tY3WJZV3Wm-BZhQH2wPvM
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: AeLB-_nbY-xdbpaTWr8pSFfZdZblTyhpp0HgFHLugbIfohgj0N2y8jfIhRz5nGS1VU4VB9Ic0iDbeAMCMv7iX4KYrs8mFda8WQvvN95hWwRDJEY721kOC1ozKu9UK8J_wxfPIpGOQfs9rkxHYOFi-g5TI7VUxR24rzhURWy8KgjcyzClZpb7K_3-eMf65FBA75UnkV0_6OnS7hoITObq3_79SF37-OHOX1XfpdAVBwHr9zFc-OoP
        - kind: bookmark
          row_index: 302
          token: AeLBbdqNpU9yTDNvzygUOdjaZzkMyTMCSAyE6xpqrDlIyezgm4IiVjoz3zP32QNu1_vjLnQbSAFtyXFGd2nOGqnvU-K5VuSAjYgA7fCjDdyHzJpGC8wQG7o9No96FSdTj_2JGUZk9XuGLVkrD0oAPwd55V1I1B4n-Dt1uFErURiZBm23I86I3CsVOS4vy_OzMd4pQhE5wtf0M9ScD-4-UbIrfPpB4lJdpTQSFtwRi__P6SmgkslAUBdGr7G_tOmpky_kiO_h9FCJdO2Scyx1tx2Nkk4KDH9DDENzxZj1MXTeXUy2hlx6K06Kjd8nGdDx7SiVf-7BvWVYejlb4cqUQdA1q5Ppopc0VgN02oHCSAwW4n-_ae8qytzhU1LSAvoDO1q5zk7y9vCv2iFJguY8acp2z0iVjSWqvKlhWHgTOUK5sCPXD-humYfP76ZwhS0UcTS9T3LUMJoYKjuOwrIrNY45sNxJhe02R_Xcgxovbaxn4EmqQ16Da7hbpN1-1u9xqoMDtlqw44ilK9WbHPOn8t_gSFpr-47EroZoRAE3dXVXqLY6Vcn8qlmjOzrn_7ZXqIj3Btbtgph3TO3486vdbmdSehwohZX37g
        - kind: next
          row_index: 630
          token: AeLBEIq5M8SegijJ_QTaS_MGqAWP7wpzZ2U6LM9kP3Aa7N92IVywGrb_kv91YNj59-OSJKxiCVW4xFwGFbXIpPb8EkFB2hI5xSj3HIL11vKsMk-0lgBht55mRksyLE8rjxrkazjdeaQKUnvFAyZdLOkStjWm_kXhvc7z9IjAiCJNDrE2e4i_Pbv27mB9uNa-SpPOA070Tll9AcWIP0rfRdZ261c8uH32xUUYmkfoG6WLWxcP9VOuNYqky2JPtc22362dArCvrA5Yk5UoHLapsvvGZwTF-0JLHxpxmioE9o9hDVf8uiUZA5gp2vKrZvwrjDFVBqG2SFQ_xUFaOoD8VMNV83yKT1M_J7U4skQ0vAyB8TAtD_6_C0R8HZdFCvznuA63YxIVdAAZJf2iv_qxI5tlsicQdEWUeZH2q9CSgrb_Yaxx4VysfBndp8_onSmhRG44BpDW-2VhW-Y3wI9hiK-QFflLz5RPaMEtCWe9fSFZFvJ9Zl98XdbpNjuMds1fMqKcgiCNy8BTFSM14E-_tyPZS-y3z5GE1sXmqvScuzw7QynHVb0svdHsrOw-S5vcPKCjAJfbRKjJtpxeik8S19OOYvyfD-0qN4cBctX0HpiQ7DTAFF-SkM5UArE9Xd5ivzflcj1hlO_NVKZvbLMqjO5qdpZ_gLZWQYvssKQYFcELo9rx6GM0_phc6X1QzVSZjF6o7XllEGq4uajBNR3iE-MurokkDSWPpjt9wChxI_XdVCauc9rWEb3FTmIt2OxKfMB7oD_GtSuAW1lYw5i7AwKz31SPL92kTybq5jtJVeyL2CcOjUddVv0rOx4Mcfx8IWllCws_sbiNm42V1bl7Oyc
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          token: AeLBAef3FMuTFFN1itDPibsHLPBWU9PxbwGtwX-yN5mQ_FieskeYD_BPnhPK1W9_C5_vkT6L6hS9FC1VOSHzpN2gO-PvEOHpxS81YTx3sGSMrMWabeeG3V8Fw7gB7L4pAtXjz1ZXetZZq3CjPWa99xEvU87dSPXISdnnXQ0ss-25aBFZ5jxn8zuSQG8-GhKm0g
        - kind: bookmark
          row_index: 47
          token: AeLBA76UKZX8Aap9LfN6U4x9DjXqaWwZx4Y7Ng-5Fd3KDUUO-IRJxatHtt6hrgyRPiRt6OuVb8-mbQFWMfs_9ccHVS98CIArySbnA4-K24fDJ4JxuoLgzigatTHFnJAAb1RD8D7gpLR6Np-WF3e0tlPfQ_QJ6ncDDUTTrZRVx_lFocfwLqyyiBzYs8mObHuXbwREyilHxcnShFpoeMpLgXv5vFDu0HMHmJ7w7J7tqnUdSA
        - kind: next
          row_index: 99
          token: AeLBa2rJsR3PN7PsqkQUuzlsBJJPXEl3ya4Z1_mFvrapV9F6cvH95syLb1hoPrpox4xdvhy2I3xZMsQRTt1FKeWo7mOQbaMgtTHdwCUII-wJvNSl7UbBVlUbpW8mgNsQJ4eznIaJA32U6b6053qapO5BFkVqC6c0zgxoJYjxTtYrUeYxTAam-5nTo3vTwJO2txmvfybEKNMDVL_qbdTBmncoraow7Ru_C32eR7hhIUTRELfnLgYBMEbcHj_mk4ST5DdEvzKbC95PVOgAQ8Z48UJrFf_YTdU
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP59hKoIhnMBD9ejagh3H4F7dpD0GLJw2qHD2PfeoD4xA3eNxQNK8aM8qzdq1QXxkwLLxSE9Kz7UIQe-MsquOlkLLAwNRL3rdyy0eVHSdRNFRoQm4aW6lMMfDrlSN4y51HEO3sBQigA5vkOPeZS3plIVmMmIaDcF1fEko_iZLYEnrCd_ycwpJBHqttg4rN9eyCyHT1a4Ej0JNPlb3N8bONJ_3y98-plMqXFvgIS6luisiGafJ72eNPJNA_372DOHuIgLvXiQeqXOyDysm8EkBTSUWtSziHKgRCugxNg24QkVkh2YByz1kyG1JyBP72WeWLPek5zUqIz9HjcPLqd7sYyuR9O6pZ-jR2dJHJUPu2wltk_kkXiAjFI-bJ0AVZg2wCF2Lf1rhBIOTFhN05GGPsnGfi8uRfEm3DI-Ap6Jdjo3gS1Hr6qgHBW-Skk-3N17ax6Cm14qXenhAcF81r_CeC4RzMrIGlpcC2rQZgohRGj14ft9CZjn99SP0YemQikuaTeFXx1KaqPZmnkbuXWNDZbg69JMqLzGYh_WYGky0OczhnKQ6ZsLqFFMXztHdWa4TX6H58vCo4-zvR_ydSqSFPhEUsLyvYA6tfzGBrJ-Vg4HkhE4OYSAimUrEXAyhL--5Rs9ISQkkmRiSSws1LpUB_20KHuTpSqhmFmMIp72HquRmqToxbeAL5idCIUUPPDxrAJp1LDIR2sMVUmMLiC2HgrD-lw9po8Pd7YCM2EkhU9rbY2i51j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cQH5TpKjfT00ipKoWFg7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8kU9eRn_dXACnN5OKYPCPIvxAw-xB49_oxn1zLwsVLMmgMMGULj8QpKegu4m2WgJcGZAAuKDlr-U4HN1hLhV0tp7UAepaPmwkUPCbuHsv4ietaM2K-KGO_77SgUBmtWgPs8N9KwntbWgKhf9ogb6Z5IQBG2jnA9E0nfDh1ZjgxBEd6ecfit3W4kopCZi5Jxw89v__vGFhntgVpoLtwNIXx7HlTX7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: AeLBi0lX3Gf9wluTzQfIxBMIbP_CVjyiME0WK3wCagE9x4t9yiW32a9o1WQrbqC-OokEV5WF83DN3_s4U-p5mRkbxRn3zOGbDiYIQV7RZhjNcq5ccB6E2U5x-SIUf-zDIanKRWfTP2zKoEu6CccXk2ClxEVOWqn3fxxT2e8BVR29XLnzotxqiIhAoyPclmvVRbyMQGI2knu09_uK3EdAsjBDVLZt8GoCG-kgVYqye8RRFUIwzOVX3fJhrLuXCIHYY-lDyjcOirtGCjBmaQm21-Ak9AZGZTFKHdq7rIYkbNsVzJB1chEHEZcF1zpAz7kFJlpC05OFU9Sa7Novox27fF4OkougaLIrxijrQGfyI2-FxL4
        - kind: bookmark
          row_index: 246
          token: AeLBa-Apj3P8URKgVnrSRR3tiuRP0KGl3OI59tHgZs50hIWyD_r_30P546GF2hptqvJb5IwPaewIaFMqIhigUP0szbVCMQkEvYMKlksTVXis6KUOcqvxGm0ZHMIdKrCJUpYmQDPR02Ikffa1-bR15Ud00tTPrlxIk_1GZEDsfUcmozPqCwYeJDuGFeVfYi9YES4NMd5JYOxmaMv57C7d5dxYeDzNiXk8HPB9nI1Nl7LcwfIc9UEYILJNhTxWY1s1Ew_VIRs7e8cPBBYEjRrJ8kSBSahjVnyVOcP1MlN1cZwAcvGA5TBje9xq1t3U8kSsUI7moSuXFa9GQqkMHhKS-Ps9fLCr6Nj91jHidXbaNpKjJ-Dy1pVJ5TKLND1COp4yL5lCA43Y1sEUlMsCjE7tQUMXuqdZMXhR9qGhNst8UP1X8YbkZs9xTv5mHND3WfIBMVHTSob_5E6UJK-ey0jPl4OzzM88Rm10ZhQ3LPQWgk_GfYmMSEX2YkYzZUgZjZ7EzUd3C5CE0kU8WgnVig2Pu3dVch4HCGu2GwUIGoldHXE7fk5oz8WFpRW6_p90Jy7QVWvLXBaLWd9e-uduG3h-rhxqemZecjhWqRskMPcMAEckkJNHonL-6BUPmELPbp1ryK35ek_7ppl9vA
        - kind: next
          row_index: 513
          token: AeLBhyShURvxeMEKQPAkZZaSbJkR5xJ4ZL4de03CNBGFxDzr5SlkrXsNQp8JEy4g5ttlFIHzxVejZ4UCULeXIfGWQGPjAAqoMLsOvyzjvZsiFUl5vAVTIoKY9OFbLF85TfqdGbyY9NMDnbNmaRERRZRq05EhnwWxe_YKD6C12RQbj_ltESwgT-Bwy8u0Zj4INEdELRwP-pV1cn-3TSfxZDyJM9wIuM4kAp4IbL7PS64agthoJugxfdXEEslvsE_qfKOhPccLvr4AmaUZDVNRAc7JEaXtROIpXhNGo50a2H-zzDcbtXpNbbcV9OgV-EtBx3SZ2BiX8VHu4xeN85ti8mQYXoUQFDDdUM_opMDUmvQxRDIq0aTmuXvhcy7Ht9n4sOgJeYkRCyK6DtShhRlOpwz1VoGYoGBFezx1na8nWHXpIBXK5ATKH_Yzq8UP4-vVwBz58u7pXS-0flAUWecN54yU
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          token: AeLBDiMUxqKq7bQ-VUygGQ-KAjx5TPxWQwwuReZ5nXQ9-z4eluKPjzAHrepb5xxcuLy7V4QiySqKQ3fFLZgn0G1RlQzzTA-vtESdXEMls29azx6hLAztUUevjQCLsBOtNphMCdIXGQy0jPbyIGudgYnzAhWCRIjSYN7_szXZOacs4Mw48-HXJ3akn3XTTIYAjLv1fP1MTD-PBKhczmYgNKuH2SqytFA8B60jEKRim_ylkKDhLO2Tlu2YSHmK9X20j5m4w9H1TNJJVhOaarrcduurW7Aq6CC3Iteh4FdAeIZcc6XnjDPrdOXigc1jW4i19crMoKSP6F8OaSvkQ5CoYV4YqoD3YdekC1sWBw-ShoYfJDxp5W9tiPu6XPnWJL2oVoRuBGSI0fxROryr3iArXKumqx8IIxsoCA
        - kind: bookmark
          row_index: 246
          token: AeLBmZxVTfIQ-Mvmu6tFDDmh92LLVZ6OcWKD19PRWn-oE3XuhwMyypcZoTCf0uRFWfiG1B5gYPSoK5Hy0gchl0qh09HhqgPc6oQfzPy10n7Ck52NnsDAGjYHPUndVi_h1fYeQdt3gjD4UYLAqtOUqSeHNkrdpVAQdophaMa1-ezkzKpyQK5amC89ZnBTZJZ-t4-RtoB3BPTyorFhG2GqZjDaHbLzRn0HvdcFL75wImn43PaCTPt_4oT8M8Odl2WOEZTUBo1a9eqvbEJyLLUTE4YciMkNqGTTmXZ0wqRkiYoJG-1rPQbw4rdhwNY441G-OQkZzSKUV3G7e7a2v2DhVYPZ4FEGvs2C8UgJaNTG0dtgW14muCiWsAwzWf8tODCxtZFTpEJoLa5RKC8oH3YzXTX_lsBMejwkjfMZS10te8rPKUm_EZ6Xqnl0Bv3YxIYB3i4NcUhOgzwcNKEnxNWe0MviR33wa1xxWLMQRKBwQ4p9fZUacPk3OaN7HRc1LkjRCQE7jZS5NJdiQmP863eMRdIOGS_FtMTVD244o3kaAfLeY8jh9s-PSMl2FerxNTWOa3BAgRKl58cRDVaERck_H5HMq6QBJvKBptZKR_AbkCiWg-fdL_SdxJz16OU79qdXamjnmE0
        - kind: next
          row_index: 513
          token: AeLBrLf5NfULuwunU3mM-gywrxswy6z02I_iLMXsmF0T1hMsgMT9WwZdfngQCZFabqwHuxYmU4UBE49vq2pAqapK8GQGwfIPtg6cjcT_EjSYGE54IsX5DG7G70p58B5C0_3wCOdbNk8sh5Bxa2wVunAUU3pK1MdjsNU8Kzq56RsJ4jdVvfp8BtxmCftJxWNrWcYLUAJzlh5ETwUxa2hNdLNMbDga1oLxpirOy400l68Mc1Ivg32PY-5gyjQBY7iVVsJOtXOMUASC8HhpA9ju2yeaU1VgoHH1LTI0rlWFQJDV-rsUvz_fibw9Ygb0tyXy5_nyV696waKxXut7CTjPQ-bcFkESf-TRhb3VuVgtg2zvPHGIFwWRpcpPGrw_RaVafd7Q9D3ytoTAToicmNNrTeMTbNCHcHNFnfNBkoyvE09y0F4M_lmjR3Gu-jtIh9G3W41Sv5eUB7gyAYavQvhGGDinXyn7GnnxmEp7_yzT6RtQd1JbDaUzh6kTXwa9caf5yyG5LhrJbN94B711McSGu-pKfei68m35X42k5SNAe64aMkyALF_KI6e2or9oscUROnKmf-rmkRMWgFSp2OGNI4ESu7d4eFeGcFVjucx4DwH8v7It0moj_tpA5z0Xiw944cqxETQWwM1OHeBujSrc9OR88gCaSfd8M__XsfjGBHN5GdWicsfqxMfIrFKmJdyRJQqKQrpcArRTuZmZR9QOQdnoq1YiOG3O0J9SPISzCZND3G52d1bjebar-k60oRCapcQPiR8TlnUJoH7foyPTWqwXUzyeMYYQqqQYgSXx_f26MNrpVg1jOcVm0-BPVedtB4PwlDnNDIpU09QAcpEntTVZpmlnHCW6Pq5uwN8
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          token: AeLBUKMyK7CUDyHMtxSRdNtwHwgoDZXNRNeovgWEDlk0P8gMYOba9w55e-g5pmgvPZLP2Qrxo1hd9ui081nQf8jcEwVyPzfHDhcZJ2YXf69kVompKAP5U_LSAa6XMFL2ul_-A2TRbxRYROJEfLISLv-ORSgNEzcyeob_A0sqfjam03XHyZR13d94RMw7L6s8F_azHkKDkyRDoLNhwgzmPfbw4FdgRrBXBe3jbzVYu_khDhnkpzpgmp_Rfw0t8uQutjkeSnfpvy0Es_FyqtJaM_ebCHMYwPUWHGGQifhJae6gMv1aY4c7rnQWCnGmUx5a5p5cuWagOZCvSZhIf-_pd5qHbHnJOrPRh9YGEjpN8dANMbGeE1ZLG0CL2KZZNZ6XK4KdizwDahXRw6YH0oNSAxiorJThozeyOnw
        - kind: bookmark
          row_index: 246
          token: AeLBYnb0ACkbj464uiDd_UJNWWckGFoe3nkDLyiEv-PdDT0hTM4DhkBc8PCz78DJkii174AEC8m9ZOxznR5_kg6nooaz9-ocxWu5JrTKI3YaptzayfbDyRLTqjIa-3B31-cZmZlRvUFUIGWsL5C5Lal5wipUEzFa1Q13-rnFQDxLz0P89-PRFIGJSyO2jwPnnTtJl7t7ffUIC51Xw0Y5Ha1TTongq3Q-gJ0oIXGhmBnvlwRY1_7maL_Ch8BAx1n-vePggaF7PmL7tngpjGymWp_iX1LLthAeE-NG2GtcFVpvkgTGx01708Agm96_HvgF43aXH9GzMwys4WG9cFbPf5XOonTS6TKQbRM4aw5p4D6UVtipbrLWIdVb0nG2FRGwS5L3tK8JASOdq_6J1YZY-2P78wFkvKanX1qnYkyzBZVPoAUDFygEOQg7UNrgBWJrObM2jqy-9y_q5rbfN1F0ojnYdxC1AneHh3uzcm2ulubxGZwv7kP35YBsYQanyIabwtPHVFjk0GlwN86FPQHs7pFbfoDhrqqGey30rKkLA-8AhkwINkRoUoAsly0akJlWWdGk_XHV1lmUBIFPYQASKUR5SJ7HOd0m5_zfWc3C6IwwA6fjrqMLoYZbr7dtKz8ayImx6mzSWhdN-8Pyh3Q
        - kind: next
          row_index: 513
          token: AeLBvOVlGgndubnQNcIDErfeQpPzI1KbEgOnVq7CBicS6hP7icCos64zZ1NZBXrzXqmyCty5dFnQC4XFKyLCWpIKOR_DM1H_l5U-3Zkmm2ZX2jS9htlyqpokaaae_EGt7surtkD9yNPHZyuSGReDOItCiArbekwe_-FeonmZ9QpFjXsrg4qjx7wOftRpWj60G5iLKatDCuFDwrDPKlIGZStKkDvYnJzJeIvCKtQoRK51TLytVukRxoizxXXoCIU-TjeRPkhDqcaYQvRh3Vmrts6MMWTT5UKg4e0DIte_eZYjM-yAiGrhXoXYWjBp7_epSwPTYV9vJFJKyF70zhMfAv5qSbxt3cl-zxP6qC8RqDNf00lEbogtLeqfnqazub30t4jmLQXbMXd1vxmx6M9-kCkyVt6Ef9nRlkxI92hAASD24OVHOOEZpkx0j-_eCVrPeTEqB7FoJA0wLp5mtclHs8_1M7yCHeVvwyNnEZ-lbqlZ4We1R3Va0tExyjcegE01g7HEZf-fdfD1WM1ITBNBVWMmpkok2AYhsnUUPDtY1ZU4TmICoBOhyxT-8PhwfZz3Q1J7839RFfe29veWvPzsOTmnuAr8_E0fpCrVTg-FA2vsL498dz-dlpeMhAD-QLJlKCQURx5WJYxOcRS8hdoDOJSGodKmgSCIXJv4x9kHAB8YlahE1qZ3Jh-mD3Rrhfz8vVrZzhpMPXEAH6l7iPQwlLlQxq5QNkgAj1Zjafd38u2YeXk43nLJG2bH5-9aSxBVtgv-5oD03H-LYu8m0jcVsB4FsONGGR3yZU7rKCk3kmFvwu5aaQd8IcaRD3owBUBBaJ1CX3_MkPVTMXxZr5NkFlM7UzMaWVF7aaYvO4w
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: next
          row_index: 1
          token: AeLBrhc5WFVCeVIf132aO9uHycNqf-nb9vJAfJ7Gvtl43LfR_ucKsIVly-jkzxtXZsBkvu-hE45gdoMFDOK8whgA_hjbwOPeVI1nJ44I13VoY5lTeJwIbBdg5xpJcMI9ITBpHor1tTuqYJCBPmFzrXJUvtYqMZCphZ_FCcVkk8Rht-_Irmfa-jGMZnyEuB_t2MIQroT8vElz3MO7o7LCqGJS67e1tEMtplHi5l2SgWEV_Htj8fR0ay38UT2JFOgMyA
        - kind: bookmark
          row_index: 0
          token: AeLB1Gw4-fSwJFinedLhDI6vXChKjHzE_KwC1K00RTWOw0AluGrD3cgPayoyb-_8hLhEJZvFN2i5SivOIhnGx-OC8vjt4vdGufmSHKVEn6JP5uGX8YRmtBSNl8d4Zm6RIi5i
        - kind: next
          row_index: 1
          token: AeLBrhc5WFVCeVIf132aO9uHycNqf-nb9vJAfJ7Gvtl43LfR_ucKsIVly-jkzxtXZsBkvu-hE45gdoMFDOK8whgA_hjbwOPeVI1nJ44I13VoY5lTeJwIbBdg5xpJcMI9ITBpHor1tTuqYJCBPmFzrXJUvtYqMZCphZ_FCcVkk8Rht-_Irmfa-jGMZnyEuB_t2MIQroT8vElz3MO7o7LCqGJS67e1tEMtplHi5l2SgWEV_Htj8fR0ay38UT2JFOgMyA
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qP6WL3aeWIFMW5X8g4UaEpffoaNR8GGMaXcebrNcIrU-B510BwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: AeLBXDga2UvfoiMotFNEqPktj7z7m2Euh0J3RH6V-cOEq5VHyRyS1GC-swOodmF_FLCHuphw_y8_D2l5RTiJSgewF-qzxYpBY6WuqVAYLB61bK_eH0A77E6gXZ8saLh-XrxeK25G2RkN0G4Cc3B1Wg5c7pDDkk9repan11aQYmwnOIS3yE9mcuVA6TzLQDDp-i9IpAL8DmX5Zern-C9veOVIZDJNPwjeaxJNyuYTB0OppwgcO-3J379HOhBFCxDVgwxe2esV9sNiagnQq-OZUbaq43c3-naJ-N_-1a4TwMexQoc72SEEOBdp3488ZPhYKiV9ibO7ip4MQ8OGEbr43u5wfBuwMr-oJzZvq1fswylMCoF-djUT-L4zbQhQ6I5f_a2scxXfmaVxkWRFrgCODk4lyNpvvTO1cOQFw6eqO0ybmw
        - kind: bookmark
          row_index: 10
          token: AeLB0DL-6M84S1DGOTc6A1u3HW9z_r9hP9NgJGa6R7u-gcJfVJ6J8WYKWbmkHQ6WCZVXvsITfUT76nOMsrNPScAp3-8yATxGXQ03Q3Y-Hkzu9HVRPYbbzzo1V2qnSVMQaT7eKekcWvFvBMq1sqit0RKMfdGErxhrjiEuP0j5I8h20uF4t70IvbEhE18e9gjToHAKvtybitAG2XDosDjHva5V2y8lwfAf1zBcSBpNRuFMifTZI14VXbf6NJUkIOya_yup1MSSBCm3gjYa4Iaq9l3iqYvqNPzVDgYGg-encWA0uXDHX_eRdyDtBlk8h1L8owy_CSySEHAJmOU5xzZur89iAT18N_DvYXt1Bbs-r53xBsn_bcqVVItQZz41M5QV_AYa5EJmGNCxmhd7Hqksl1SdQEiUGvYfrcHhwF8b6e9THoUf8ZM5B5GCpDpdp9RwUTM
        - kind: next
          row_index: 22
          token: AeLB-fwpp_V1LZ6CrpJFOTufxyQDP0EO0_mb98K6oFJmakQXWDkrvw-dvC9iyk69JGUQ6juqiHi7Cu1CqkK-EGk4C33EKPd1XIsgerqEBpYeCC0eiSX7zPD9kbRQBe8_sRSJmcaDtdYHqUYaowqtaRpxo6yo7D24_8qWeQ562prccJ8NvVxHe6RkFUW_V3ueZnLBd7NeI7o8KNHU8QjfnCHORACfcSBW2aUYigOWACqtziAVN5PILocl5RShXnYBWJz8m-CkyJ0z7ic4rUdI1u_oWoh9dt20dVqahOxaelj_B2ydw5km5qqXYIcxDOOfo4K2E4-CvdEaFluBvPNNSyi2fhZoRMLitOAk8sXn_KJmFB4kyjiAhsZn5AAXNZnxgC68l8WynF-QZ7Z8rjIZO5EByo9DBwazdoWGw90dkpmwH-Df33RGdP9zO9nBRlAQWCUynL2elGqMYr_p0psaym-4whdfvk5vZi8AL-4
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          token: AeLBZyfYUfFColHLnLR5YsSus8w5oP2mVWx44M9m7I8JkaY3T12_HuFWIApwrB85_VuvvNuT1E6FugmEFEUXMP1nR_cVaCb-N_TbOZ0COk7hv3SRLuj3zI5HBIi1eoo4GoVzaZ1mkg2THXBMI4Ji0gvR_zNzjPdR2wpx5CzS834Y_bS9Ckh0-H_gURDX0WvlU2b12apFQxSDpDJXzc6k8I4IgsgCyLPtLo-qg0W9Ck3rRHxLagiVa6Emtc3swxUfyhe1ZN6dLM7i5I_xUO7G1AFVc7Y2aXOkUqpkqDwKBBNDgH6q2H_tkhiVE4aHm7P3rlJF3mMqfr1KDg9f9jgFJeaNZDP8t4c3Dy936koYR8kWEawJsbvvtB-PX2Hwj5BgDtplyPknq8BLbgHM1ChmejvZmlZhKyl0LMkEo7YKA45KcJ4h_sosVYY_349ZmFnevLhvKYV4gJFZwPnZiN4
        - kind: bookmark
          row_index: 10
          token: AeLBOdhweOTLdvyciiTwjwmx9RZLAlu5ksrIXMvJrxPk3_vRaf4E0bqexEsSDJxHVR2G6KYyYfgDWMlQo-rcD6oODj1PM-EchcHD035bsjUo2b1TcFv8YzdMJLjyrXZ_kWCISfWRV2LkjMvcl_R161dQ2anZyRDEFVzaeNNORpBkTtz4grC70sIqsdEPZBym_NCZ5KMqUl5kVXShwGFQCxQJflRYLzdciAyz9t4yCowX-YeZDnFwIQECRwpiYd3WQGrG6N9ZnqOoC5cg1XBbkQNDlXoVrdLDsxxFRGy8w_MFTyfoaM-_meKLbFKqMmjPDgkG39qd6n9YUgQ9u1AhHJgvRMQ7fff_eRATCDuq_cwhSZLNJZ2C-0yVim1N_ag6_uK5_VI1eilhxS-d31s16igqVGswA4nfLDPe2YOpxsJ0laps8QBxsLvvK-L8icDnq_Fs7ymVhK50RDpk-Zx3CAWaoOX6cujPJ8Mi0MQ
        - kind: next
          row_index: 22
          token: AeLBUBhWCydxfpDmXV6m-OA72dO-yLDaIlJ5Pbt_nP7OsuNy58Q8OG0hnOjqbaXoH-va6ds7Z19swwAwlJJzGgW69CgeR2CV9AnSl6iUjmREMbwbOy4JpyCiVR9QLOYdUXbZXXSLo5Us6wQPSTnCispOe6K8VBQEV85qTFyXmfMawdMzqhQy9Bnuc3tDJ16a5FAFnmVA_qqz1rx1ltSNxH0ntJKl6gF0qX-yIV8BdvjFeQTYC_k9kusVlB-E4bGYhgxE7w7Oqo8rW9K29ni8AmeLszrs6lyLlOHkjswkdtgLIacwhQyd-KOsSv2pccfiLB1cX5lvtFPcylK8Pg7372fC5y24Z0Jgbo6hV6JyywJ3TbbBvQ_8ZH6agdrOsYGAirmRDiIQs16fbAm5LBZH1f1kUmugDMGvbTN6ab2-TZP1fNoZreHm_LyBldUE2qz82XP4R5ylFQXURIe2hV346_3cPVvHIfTCjoqrypoWgNxbQoi_ipNNmQirKUPaFb6VtRV8CIU89lJwds1B2xCFB7jrnvoUrQ
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          token: AeLBrwsKxpYUAVUG18JHGb97TTPDjDGKXjJvWhwBRNimWGIZD2vJFDbK5aZt3-Ou3Q0SFqFiawgvo4-ABKxIqNMZno9ya-a6mbl6EiVSUt4yR6LbXfcy_OUE8g0SjkTIVayc6j_WK5j02WbkDUVXKLlL4KIcHDjpazRl5hjF4sdhSrC_F_ON5Cp-zG7uL6lJWRlaPE5IMd-z74Yn_ZTwnJnSmZnFnWYQ2LfUxahFAoBjvvD5ljdYqGZP4t82IgRhT0j35nzUzmgbxh1PO1UTp857mc0Tq55UlANXoph2IFEPkWLXWeCJ8Jn2zfjhUv7-9ZRxvGJrE2LKDQO1WMwBFNM1NUPYKVdcAwtz29UL3LEoTuTDfz3z8m_KmTg9FEuXDsSgPEqF5dKtr3Y_yG6R7eo-ob3saUMYnyl_Jar5lgAigmjYGFUDa-Gazo6kO3-4pRjamY9dY_pToNkZSA
        - kind: bookmark
          row_index: 10
          token: AeLB186BgetYgeDzpHR448a0DqBpIk1Xf2RR3q1QsRlVGUBehNmE8jGTlQ9nwLNwLDR-lucz-bkehQtj5LlgxFqpmtUNSSnG-a5ZJ9a_nPOV6cSMfontG2Rw4wPjeyGoa0twHdJskTxGJyYNV3I1-eHYVXZRlot6aeKBef7lZpV7t8NuVQhCl7bHGMahb1oUTHG-AzwuZukUbLCTrAG0tY8t0hlJBVz_PYXL0U4foaRS94IkvarXRrScXeikif1m-AAVxz7YpnAJMJUAUp7xt6FNiPmrrFqThGVOVj9GxLsK5Qu_fwpgh1E0-asNMKDFH4YfremWR8reJUccve_4F5T5BHRSmemRryYrZor9d-PG3Bd5BfGrZwCUDxwYBaSoRILE3h3ZXGyzMqKYMyhqqhoZON0-ax4KQonIL9wngqW4pZjWzbZr-cQeS7YwveQhwPfSqHULUeOizeKqQyaG2fqt-WYNmh3n-K5s-7CRNZxMaho
        - kind: next
          row_index: 22
          token: AeLBitCk9wcWP2vJTtwf3eVadywPsVwAO6yzSorqMqkIlZkXhFTcZ4rqzcq7CseLnPPSOH17h3HNPhBL2fgaUnwyQ1CULtVlWX0j8Tf1GnQ5-K-wf8mLGJsKc4p4hURdfhHiu9hNLy1fnAzpDEsjIq-GzIZfD0eZW-vNTNVgkbdGdjQAMY5rOuo7aSJsIqzT8gGWyyklh6wVLA_vX9bST2Y_BAYyYsDCrLEhQsy4Q8pK77FmJb-fmaWHKwuC0Zz68ZEvYvOkHCgOugwPvykR5_jXWubAiR4P7saPhzsCXKgCy2C2jpV1aZrags2DbrBISB9W0cmJO093QryxGBDtldlVvhuZ9HU-gqQQ0Zc9ynYsT5kzc43jR0NyE9icD2DVg-jtlxtfTbgtkUzqEBfon3PxchWIX5d8quKFngr6LHLG12CJ1X955Y4WQKgg8HoO6QqYrldyA_rBZ9uHN3GzwWVYnep4sj3yuNAsu62fDskoQgSsSTn9LAHTC8fpFu3tJpp8TErcYxYyyYbPigt0IrhIzhMPn76rSpFX
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          token: AeLB6etz_fpiNMgj12VzVpD3c2GfedKQGjVTIB5-9AamElWMjr5bAzN2QPkyEem21sNlHckXhZ1HYXdpSkhsM8cd6J0JkSzRZUEbnhi9B9vhJjk0Mlwy0WQcnM32qq-ZgdTPogPsxLXk_pPo86q4fvkfk_rOdaP9dSlerVyt5eaV2kJFY2b8m2GARDCyQX6y_pAnno8
        - kind: bookmark
          row_index: 53
          token: AeLBp77wxbtn5z4MlsV_bjr_UoTpbFA6Z_p2uhAiNAGAC3-kXk3G4nlEkH8Zmpf-YjxAqUHLpbCHEdbqqrXu_hBJsEGPs3f8ELcEcWWF6_blAZ1_ya6MEWMEInY12wGgTI_aEn7Rvr_0Xd2G8jsI7RF4zX0XKtjEUFSKdOjGPpUbrma7IQWgEn2AAklz-gSbt5QpwyxPTQhDVlOCFEBiPjja9za0PKTUCp4cfpTeeg
        - kind: next
          row_index: 110
          token: AeLBmFqej5SBnTnB0wpYsyZWAWOVAJ_D1R6w9rsToTn4fhpgYTHPi3jx5ndReu5SAwKMnxunGNrn663eOnddvSFX9ZYGLq1IwDr9H5p8aFXULX7CSyqESMQTsii3kI46wBxoVVh1M20EpR1DVWOmu5LI5FdJEoeYwdjDQo7RQiTcKiMR28GOev77zGTCEJxqfWsZVwBaA4sCJAPvHIvE1eevhtgbEF_MPZmiKGGLTXy0OmzRVOst5-6e9nYfJB7zzu9t3NJwWIgelqDH
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkD5bb8KclRnVgqDhU3HRfXGGbXA3MsgxChSM3SWfJn14H3WfNHojG7-my2LGDVI5Jk4rHCg_Gg5L5YTQPBJByKiwpyHQGE0HbTWrlsL_4fcoYHpj95Bnpe-VakzQygKlN8aIqWfgKp80-W1OHfegKHZPmZ8JxfRtg6Utja6hSFU9VfN0j1vCWMJd9OlUNw6QCWumxcQYXkMZHBqrSSvXnN-_XxcXypkSESpHkKLZqyK8lbGn7OqSTfMIsyYj2oMdQi7sKsmQJFNMAWmUAArzG16LV6RrLO0TmiH826-YA7OOebw-PQnXpXNo5fIIupxRMSk_OlX-S3tMLDNYnBNVhtvCHANcKYwL38Y59yg9w-tGi_Uf8SJJ7k7gubj5XYTQv1OOpLQHNtdx5mcou1sI1g3lqkTG0vOoQgwILk6GQPcctFoQISgf1bRB8zILB2oHKNPCZwi9RHDtl_xzV3QuqEjMjonQzgjexuBOrndSDErX5N0K52F-G2j5NQYbtUjERGfWmST8yJGC285d0DQ2ocwO7cH1xzgmbNex6nIfOPcKbyEBsvlhRh3f7RxbuZJmPkth3qtOfyA_145roKTKYmTO_L8Hm9mw78yz8BllPLtVCALk7Q_rq0OLlLaqYc-1SbVvCNnZaunv3mh2SRep8CB_Itrlu6_zoWUiItTeF1H9Vo8M2msH79SKX6bpOqH3oOBJOCkjYpjGcLeb2BzD4aILlQfHsbENq42-iWwC3LDygFU6ABR6xLVKqKHXqse53sqJ7zgqQamN1OyjzjEIiirF8ZzBmedW4pZzN6TjP2-bhOKWAkkPweo9b48ZxBYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: AeLB8r1YPM4clU1GgbGHxJ1SSfYk1-5FzxTrduDNfjFa7ZnXQGtxemPCKq_hlTV4go5KOYScPpbvexK5ZBziyqa_YGgBcmcG_-gJuixXlF8kSWRZ6h0kqmJUZN0Iq4wxW83juLbvogJeCMIkNHETyznQx24mqJogrhJRZQF4jdW23kMIV1omRyo8g4AXU66Hs8J8STMAH3q1B2X5L3REqlOGDPvdKadooO4gcS-kb3hNtfW0mzHsiBP9Gkdp9M8dFotdkSnVwpAf3Qr1X8FujdrWKP89FAh7FVBFOhmKq9UBh5jxnMo2E28Drqm1As6NfiJPprqL_yxYDeniTkQma3HMAY2Xha4Y2ZkArKaLm_8y33Y
        - kind: bookmark
          row_index: 182
          token: AeLBaqcSUQOcsSvQkZYIcnKZgjRScBEq8OFYpUmzUt5xzb2n4SgVa48jo6pS8-bvVz8oSOnTcg9pXz3SuLZ4cgvETahUt9ut654YQZ2JT5wllD11DH0d9H0_MOQpPA3e8ZXmpxkJKslfJgdwTUwiv8MzO857d21VTOJplha-pBoTJqIYWOWFPifI12Nd-4RK0MMVv1xKTUlVcew78ceBW_5G38VnMmFI6tsoOQhgh8m7XbPDQizgvM0kFXl4L7a7K-x6zHmCVaIoldVPNR-KcxJCWWGjoyvJfRTIHAncSrvR9SR19VJky7YXdcPIwSpydg-F51Y1ut8T6Z29P7_0pTTJJnJimW0BvHktdnY1FZw7UD-wPE7uWiDicdTfWeobXatuyVYMM2UXMiZVD4LpfuNtyW81lnkFLgXAgwMda5t1MIVTU9jLJ_eva9ZJ6-Bo03vKdI-ZEw17wtn9jabWmwyH3_FLyESQLFB5-MqFKHFFKyN0Zk3K3W7Krx5tZqFP-aTor-E
        - kind: next
          row_index: 380
          token: AeLBZSInAd1hawo67Zpv9pXJbrZxxmA-vA4o93WfgA1EInIPjaguHFtSxcI0tdR25yrcdoMHx20fLG0D10uw3unXG9OWB1N1Vb_IuZl7PkaPbjKvjrK8UMuKrXLoPYBocrrLa7J4rqYqN0WgpUNVkv6OkcyYnk5QF0zq65-XNXD9E2ZUFAu7ObsTU-2IjCmWx4TMllJYr1T9dcqWUqaaP4qxUvGVK7eP2qPcCRut5osD_4WBT6_QnXXuomFnYh_au92b2hI5-veNR2IEClpRTIvBipW92iCQbHfjgNlpfJePMrlo1x8bBJkS5drPnkUJHXefnCiHPiuMvrdyst2NBWICovPEu5eYtLX3hXcVcWI45NnhHXlIDdg5aQwMzpJh_dSjlkEg18UfVLrgNr3UDjCviPEAPlOgn5TIOMgXp9F4Ttk1ksVkIz7cTHz1lwR47P4HhVm3z6u2TyC3sMNe223A4auIFQ83LwzKJHyF5zIR_GMxh2WaJZkrhJOUA5jmaE0xBk1-kPXIlW9l9RAyTKJEtTkR3O7yJtrFor50f9UQuCRWhtXKyIUvXAN3zMErVA1kzVPRNM4mJ6CwHb37WnrWaTyAO62Y72SiK2-lpcCkrcU32I-o6ByPcNh9aTL4ytPXZRn-bg
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: AeLBmS5utY_IlxQ_4zan8Tqm_3pXbRHnZr7KxGM84yi01JTkTtEQFN5e7ekgPOXrCFnqeYdOzKEVdjkeg99MFTrx0w2N1ef4SsRgQTGdvnStj4kedsXR2dN7EG5Msaxx1xxs6cdR118fXYeJZHYGChvJCZTJfGjvW-HI88VJdrcRMBfogvmkU4A4F2JerJOrSAPq94S8DjQj68zhXGW-3Awert3CHWY2yOlQi7LytO3nbZP979RtvH8mTin_pCpOKwQobzq7BEOqDCnaYJse6u1ltVwiGXpbkUeu3-7n1CpLMQ7lJmcVUrziBRDeDJRE-IxI
        - kind: bookmark
          row_index: 182
          token: AeLBcvC2WPFnGk959brWJKsgFfD90RHpABHBKg6-mq_Ta8_1NfC2LC8q6IYk2eyvV4pMgQB2Nd2icmmJ-x1kMrdS32W7qK2jWGJmb41nCZ9uBHUajp8z27cluTBFJoK-GMad73ip8fdox1J8sGh1ui11V3rgdE0VOwya4ap64tpS8HBE-USk4Gg-qZfpRg8WGGTKPwGLjvMZXHScJZ9DqTY40ll8tzNx85o8UhPlUu6DXqk0D52DG1G8MbRPulVck9DFPbP5SyjbwcsymA0u6W4sqT5-3lWoAe3pJJLMSKj6fgXhRdG8OIb9TMvjKzEvgHeKyFT-SSsjFX-PY5E4aEJGxg8QAEin6DPvfv8Zs_pgzBUJV9yYPNJS_NGbQFeTAZVOmpBX6ORiIUKP_a4zJew41XhnIBUMNb82ULgSRupyFIUUJ6DKO2izDAcI7r7JXEQlQTezo4OGFxsb1alinJksVkf5nwqahFzOuLc3wqRvP-H-qyeiY2rjjrA1vmjJi93_I1Vyjg8eDEsIUJHM0sU6fa7nkJND
        - kind: next
          row_index: 380
          token: AeLBHZv33fBohn-3ZwdBbDu2oO2-xIk3cNJnJX_3PPoWdvsrMRZuq_f0TA6ucnLBrX8yghwDbzs9LXN4PuM7f23NH96q3OeZ_nTYsfSxSDd7J1N0V3abkuyEIZMzrJkjZCdo7ZkbCMHWrEqlxpGQSuVhfjYpYK8wodIrV3O-_zXBLGvDn_fFWEmH4x5yRJ23QgypVqfYlM8ElPCQfIXbtqvtUGUTpwLJ5Hi-O_sWHC7Tq_Buu38PnyC3f4ZjRNIvCd8SzzbdLW7ReYg1NpyZqfeEm4JTg1LXW9Gw43b9TlJFB066bkrVDfQKkmB2DLqiZd947uZlv_UoZj2I29XqPdLGlVdhbZpr-6dlElauAb5M3D8-vXjvXweHGLW6g5XRM6jZSmUDSOiZPleJya9ZJAOeyNPCAjUTQ2rkjyfdLC-6Uld-UjYTqG4R2vIXgYRavcEnDODXHcyBmI2R6RkKPRjodK3A3WhxBOdOL7uJstUtW5qkKhz3zzkMxMAeJt3YhJzIUJQrZws4-1yORMS2dfkZ-KitTpxxtjbD3kjcLMv4AzeTjWzalJKH03-30PjVXGL93y_kQ8xImoNrJMu5CDTOYNRDQCyAKKd519qRj9QrIfmjNDYCXdkSDXFJwcUvxpA3ocU2Y4AGwmWJNNjxEOzUEo039k14gom8HhE
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: AeLBPtm_-HJiss6j6bXo9MT3F4RAsXAkFbZPmbNiwjUT-zxVNVq_iBdSvPd6kOeClgZSc9wRik2XLjFKhgFAos6dHHF8We2IiGrkM5ZQCdVvvmVG_-YYVpgdlpmqHUJSEZkyx3NvIRwAofySeFchua2Uu5-J2c2tp9tonJZcaQgs_D1lmj-3EeSnGKji95IYpMQAU_bxHu5DS62MIbGwBCunWx2O0AIN971OFsp6dky-IjqxtnZ4uoR5LSS1Tkk
        - kind: bookmark
          row_index: 182
          token: AeLBZUMFv0n-Htq4Om33qJtoB-vsAPlRLM8oAWVS556n1tXvUG_yPxraqAoWjJ5EbKcRLDybFDLDuMA7ttL7ZgKrbVUg6GjDqaE8lEDMcHlKt3aozvgz91VTGflEkuQHRKjkJe3Y5f_c9odNeP_XL9Nv6hFxDXYzwpKpiMgfwQkRoc2SrgPc5ALWkV1TNB0sz2Sfz9mWR74jeZRfEDDqIdI87P7t8yzlECGgebTP0HrxFdcnLWXYZTbwuTgBZWXxcKKvJ7atZsOcTb9A1PU9qzZnqvC7sJaCHnRqoBATDAUVlURQgkWw9KrrHtE6BmV0jTUmYTqbgC2SnBmcc26l7HPl5JJecgDexOrrf8fNCcyrGM6VuG5ycNigGx7jsH3MuSxk4FyAFvsL7O_b_jmaYVqJnw459kwpK-UgeQhqZoL8n6VRyZrJLq4tE6ciHCn19np8oCVfmSgf7Jl_KlitNem9fJhpXRa5gltnGDbTSt1GuMt99hLQ6ybgHb8zQCHuNRuUoTe2gd_B5dBATqaMKswtSVhUa-1wLjCxC8CB3ugx2a521H-CpJpb
        - kind: next
          row_index: 380
          token: AeLBNqmcRMrO6b9VmyqhzefIy6iUCEx2uR53kb-2oZyAW7Mx0ITvcPXaT7ptELMn8UXANjjVgJLj1vBmoz6UschsF9RfOhS3QbcajaiIisgZDYh0AT9NKLBGFr2QjHF6lCLDp2sQgRlItXTOSzntNDVWYTo0ul8PTxbJl2zYfw-9h4ss03-g9PdjQChNYaZnBoxbaQr-FFKPYsltKU30lLR8xctus6P1LkNfsTjS6Pg44i6fgO__7FHBSKOJ-P0esMJOo2qY6D8dlfesUopUTe2KJ8kdwjdMEzPlfW6ul2ORYKakVPdOrWJ_BLUUVcz5Hql3j6oB5dayWtQq_trzTBsfPb7U-Z72OabAr7QnGvb2YaOFYSAx9Cu8GOkprKgKuAfc7JgPr1Yb2cDOP_mviRnO4-OgQOYpBEBXQbRQZ8mct-Ij2pxqtVo2HUASZJQ_ybUD9ExdMjpywwJXldwiXxRKUCQ6YWJSuxI4niO9UNcdQy7ZtqX9sqTtVykzCHr8VTf9ZU9SGMwl5ewaSO8NceW030Xp-centqRTRp_Lb0trBlJwZoBPL-rE0_ZtaXn_uDyF6_WfQVEEAjub7EhNxbHZJCJMsFQRVIphSCj6ynMGm24s-eSt8QijPFeEoYqnkiSanPMnI1dLxlURWNemrhuSVtBS12DIhgb_16fhOhtdlXv95khJtR-6rGzLWyA
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: AeLBwDvK_ePeLnGoKt9A1yzrEL7yB_7ehwKsV7qNsEmKJw7-9nN8gdPLR8OdoBTXloxPTG4MSS6Fmko-zOou1t9cPRWcLHCvCkkYt2wqqrfCoZ2vzOhjyPLV55bZB7JdsDZdveCzGLjRtcG9AIVX7M6xE8_ke0dS9pF4XxeVl74rHPSz4VhM94n3OM9YIS726O6BKq2cMrhRSng1Qg16BYy5X1KjgA
        - kind: bookmark
          row_index: 52
          token: AeLBfbr_shjiHq9exQ4QJc9c-X-cPVXjtZhsqIKv6ZhN14gYfUKjR3Ith4RtxbSw4O-iLQqiTolElz_Qc2DhTdAPDkLOJEgKL7SL3vSbaTT_B4RZPs2Dds4I-G8-7MsaW7HHy_NKmVGplor4r2X8yMHhUiwfPI_9XfQhfd6Q2SDoDyxnKosPN92ITGh_e_kOoAYCL0GzC2wkjEXhwHE8LSGPWL9h8OAqRw1w523FXwjtvweZth7TtXKCL8hFpei0TvMa1q55
        - kind: next
          row_index: 110
          token: AeLB0-t7UqGD3HDI84JuCG-Y7AB41dif1qXDGbnJSoodRo2z_CJASou6-NtIZKI4ephVT8GZxC_JLgCmbBkNCAJ1eBBPO6fzfx0uopZ94KW7oyT6KVHKAKXg_JNXcqYl1ctEE2I7BK0hDahqeDMjZVQSEe3VbfFUzcjNpgnLphUXbU2dvMcFhJuIBFtEscZDfXbcwHqvgbOZ_9o95ya8zyKCYHl3eIbFkw-PDpO1Z0vX6ZS0S1O2draDOyp45gIx8x6J492hxItKi8gtr_C8sZJDS6V8toK8uklQR_Bbg4wp_9MdcrngUF8
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwOZgXMTjGTylEO4GPznqv3xsf1POvGWS_YkH-AY6rKtkgNtyPBZcSi9bDZBnfY3O4ChlSYxMfxruchrbHY3UVDbXmPcjr2bfa3YizV8_2KwNwRfmo0dZ9IS7j0Irra2EFKQFR2IKIGH30675rXD5VZzmJq5UfC4RrinpaIlqxd--Ju1ROCGdCEBmLBvjdIWHowiE6S0v4ahpoQ4K8akVXGnGCxaQ4TIPgz9-P_miYJpSI7v6yHeZQDNlDPzyxmaule82VNVe1SxtNmjVEf-j5YyZDtuUwJfI5jM56PQ8UXGV4nhgruU_34THjS0ycKn_hnqg8LZNOV2u9z3OjNQeW6YXY9UMV6nqhOMJ7kD7bcVLOQ0F8vDXY9U4fm5artN1bZqchOKGfZyEEjepyHGO83jl8jcrNPwyMyW7Pg2fYTlVvjXYux1NxVxx8_8DyWdVFOVxwEN5VPjkyVQ5N0KeLu59mq7th-gFYioUI25eiUtkXgHiI1MLn7OmE4aENGaIrH1n4ELChzTWCxvH-6dyH01hIf0wzCCrQfiVE9uCCkqNaFfXAU-CVmEjNHLxhDIEIlqXXczkvxmsNOOHSX1mu0TKgVrHD2qjGGj5C4tgHrnEsMI2Zn3z5pWdWQN4pb3IYIgvPZg2gYmOF3FNAn5eL9tHcgvjjxVVktH4yEhR0o9mmnZYqQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: AeLBwt_7tjbDmgAyHW3FqAKhlkOiwjh2yk_wtBgOYqvPt_AjwJvYoabOp4mhcI3fBcvnaRLyqFEZxPveH6rHtmNVghUgxf_rTa6kBv4d7dahhSgwcqZjip5cx12DVSid9uHC7uytBsO7u8CzfXuUUWZNhZg9_LZ-UlO3zAS86fvlRFMvybhojy3jZXgLV6l9F5B_WNJ9ToS_yHaLbyxoeVagjHqikkU0GKLnGa0r6DouYmfH1lYB_acsRXYVbazbWvwJE2pO4ZY76-PMZvC4n95zCaSL9D1TiP86YC2ogvdEJqTwhEuCw2kE_tfiGUZrZs9VVz3s6Swr7miFx4HzDhfPpMN4LKgDZ172XCB8xQ7yQNDg5ZH3tPZ0Y_xmgXzWmaEHhyo6Tf0A8SQyAXYxo8hbEEHonkNJn5QjFnMPSQZMkfsT-dJ3kULKfw
        - kind: bookmark
          row_index: 148
          token: AeLBuJMqaCXd8gto1bsGOPR4tJs4uEQMFbsbnryx8P9pzPF1BQTrWmKMVTffNSTQ2ZFVLza1RsFW7BdsuzLhKZYKi8T8rNyyiHeCHdRtJeTdnUgq4PnxgmBjF5mf6G3wAFG6H2uZ_pykLFCjBvuPW4NWgZ2aRr2e6TNmCpaCKIjjVVfUl09lzzkq0Z8EGHuRSLBz8_9QsFuuKHc0HiY8rp2sLj1bsulmEkoNi2b4hDA0-l2tJ4Nn7WM_yWEg5v4jXbusKbxS1HR1ewTADxxFgVJrAGUritHYibiNb772M8qf8ZIUzTJwkaVrqNX9E2TLdRH0Def3HlRgH9cauEQzm7-6HSAiwRz1OOClXdMbEFWM--S4FOlhC_wN8gA80A_nsfiJnlzhaQysS1BOKYQtsbfTiYZd-g8PRnp6smhRk-S4K-My_QpdVLX8VpYDzr1vqjVV-PtJXahS11QWQylLa6kNz7UrQHpYvn5fIHPd87mFSBNg0ZT0cwpGauqT0O9ezCrx8AUiiu_4qIYKgq8IqHgAcDuJLs3DV1UoOi4BdQCNt-30ye-ZM-ol_38
        - kind: next
          row_index: 308
          token: AeLBDBlkFi6WOB5sGq145V91Bl9kD78e0ZlyYmjcERBV1IhWyTnYX_HxYt3mQqms0nti77tCAel8_BAye9MZAml-7WWMOYTOg8rWMX7SQ9nvvANK4LCCOXuVVTCraudHc_Lwj2Z_xR31CSAiyzc8MqaaUWvZ9rg2Wy9VprfvX6b_g-VgjKc7XtB7-EgXeJTPQ0Mz0WJaglqGSpFBDv-8NFcurYf4w9whA_NS1pNiK_zHvwZxAnwWNNxwegIWiL_1fBOeYSpu7GI_y7SGEdPhDGK8O0cy_hMNlrZMz0oRfrsiLI20LSTnLRlAAhksSoFt4dUwMiZsFl4oNDE5Em3DuARRumvq_4ev9B3Z3elNlFUvrc3SrH47A2A_emNGGukO7AR58rcogIomk5prjGC6y7hFpcruSS3qaTyvJjdulELbXq3tE6O0BKlIUeGBrZegN4ySn2w0XWMzipVcWl9ir9F91_n1dtmGu1066kLt6X5ql2yjxeHOmMVhYWtuU-OxMFdzBei-A-hoV2hdF71btpQLOloL2WPWK0MHgclizFBG4Jfv1HE131ruRSzmF7PRacWDt-1BnI5OFKAVKOdLzXvhK19R6OAOUkEQpjpQ_-6kfGs4lAWh5e7rZ-GUbg5r6_BKD_NlMmLlpsNk-x4cUwd43mFUlIsvN7IhH97gVAN3fMGyRB67lAHbzQNlv1EegviT
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          token: AeLBqtYRpQCRU1EBOqn5BoevOH2rpXrqgaN0Yn3AX80phyr8biZ7CnEM5nYBcME66b8kE3lSwZTdsiUE7RCd_pdEsETZB8Xelx7PmlbAdYE7utSfXpnfGm88UigM9ezmDuIhbtu0TeBlRpFv-7eDGn9l4qbbnFjb-qZjcepqyt9lRfzJMYi1IRXh-8hPLSIvzNGY_FpwjmwZqTHxq8Dxe4vGjG5MxDroGxm8cpGFS8ucv16OQ2Ldv_laNeh059fOyEZ5SQUG6WtoyOJIxJxf0C7ziMYwSqewBaDJJvRHVPy9GlNnU2lEabGjsNJtt3CrjOmgZqM4rYIA0RrxLDHKwjtgFmVded9UiVhvl8fATSQ
        - kind: bookmark
          row_index: 148
          token: AeLBHY0mpMPAdGyTd-y3pU5iFd7tSQBE-UXCsUXP32IAhreIvgLpPG4VzMCeCmgfDtTUbCxxSZ6vUI6qK_D1a2urxSDRJ4nNoZdhLmi3TDdNjbFZqDvVUaKtcuE-X2-KL2o6DBhh6RixgreX6j9KqmqjL6WdddqJKMMtG9CQw-TsnxmLsTgVW9s9z6EBQrfgo4fjsTj2kzqwOlDbI31vYGjbp28ZL_pdcCY2R4MRjplCjjTXky0e1u0ojNORSv2Z1zCXcak26s3NY6LIeiqXtMfX4W3_cy2XOiMpRBELBEsZxH3WobV8clBoqabOeueVpkGGiOhcMSdOIW1LMXh_bFgupAeOU0V1O8BKrIHGijHAytBblpEZl5BnDuEAHhlIzSPH44MB7JeZwr5sOwU6Q1Q_KPQLq5M45tKZR1a2RNsDZ3IiPPDqQqPchDCNuhV36Q5CLyu-VXfE5kHZcqGT2dDN1eIPwQip-XP4cIiDaANuXlJBalQx_YvqcJGbo8eI3K6fct3y-AQqk8GEzJpgWa_D67Yx6qF3JBjTkfnG_8m-7zFY8iVqGR3OrHfcaU0wT29xNHeGoJmJl4hjgKg
        - kind: next
          row_index: 308
          token: AeLBnk914B2aIeOHvUVm_Q6NRV8g2kPCz14f_7XzOcXVlBeNxrWwRaQ6Qs37z8z3jsqVCUwy2aW2DktckvHxpQKfX-fzSL_-1Q8qHX01vL06HA_X7OcNZKbi1TsOeLQYfwsHIkkqrypO4iZuEpnUD2e1jjmCVGzwvZZ0yTgb8ug_jd597sP1FH2zZSeuiTfEO9vrvoJJvqDYdpTohWDMMFwS1BAoKvlYVOnXes9E-ivn0gM_0_K-3pArDdngEvvIcH4iCAzHRX9qUGdsxFXCgGQXAlFSAjir_Hjigj_SnQcWN1r_49_epHpj15sUTGd-yx8gZ1un492gyvYHjQDQv6BbFZFqrj5IixexRUbB2yFW-jEGGSwxZrT_zIRRkPxqO2bkZfa26sj6qAu78Uf3dBxHTOz44vn7hylwxfakW-QAQgMZn6Oioh4eM6gV4oUxqENBfkvIkmDcWBxMbHRdplZZdh42fEiuKJDbXwCV6BnDsJUNGYXqMWL6bBi113X_Nqp_WHYKSop5No03xpcfZsgdXWhibbT9sTyWbP0azlDMxn-bd1g2_ftHRuijXb7qASDlkLFfMXbYMMidPlfQASrEA0IO3pKIEIPa4vkUB2EwLPQStGvp8YEJmGMtfpDYamWOmuq02L993spPTuqwfEWihTG9KCH8mY6G7D1QZKOKex2VyplHuSFkzaYJuNoMKnKkCCACIrTyuO8SHg4tnlCY_Gc
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          token: AeLBM7Z62oqS7bWXiJ5xZ4BXCZkUhXK3XVZk1ef30xTHkRxzZE5neAuJqCjHduH0KrrjzRJ48nICiIyYLr7hXAQJ0F4zNmxwQXJuX6Nm6trsRC796N605e5DFThREKIjXkmD5nN_0fV_gEHF_JtPBGQsiet0bn5AAOYqeOAapL21RMVVuJKUeiIlanKch4ePf5H6HGRKmE1KMwD6pHHr5RScl-w6HL6GR74XJb6KXHT2_-pvJVwyW21dhgMloOHgHjTqyoD_zG0N3DDIjZErvB6ySLyOgmKOkHx9piX8QzsAE-V3K7QGvCkKby7rxsKGWv5AM7DGydroWmfVNsvXGi-e8h6scs52xKN2sEw-1Te3XBVBwyL4c-lD519iq5KiOXDm7Q
        - kind: bookmark
          row_index: 148
          token: AeLBW1EuG-Md1y_XBXNTdPcCUkt0zWxq6dTCrRePUTjt-hqo-p5QX4GYKEzyScgGI30q6bgxc-mXaa1olELvzr_olNzoTKyUl9C6bRbDDFEvoPEFa6lXGWpbsEboDBXhGMdnTEP6rpbwIKJeRddBOd5SO4vRGRvtXPrE82-cqnA6fLqyCst2-nHEpBIbkViqCXSOUYRIu5tyuYHIIU4jhIZnTXyQHmtAYaRSrMKbG3gku3nQRm4hk9x-c807Fa6qIiJnuJiFxPeq7kNMqnb6Z6YneuG7xK1UvtMU_s0W1h_Q1W_jqM72dVkYV3eNY1F6VTMuL9ndWsYUa4EQKUAo7lzQP3dlzNHcPzf2LaR5cLUY7319F6_CYak5hDUJQ-v5BOPobpJbrHn2_8xRKwKgrPBcZ4uPsGoVssiDEEAO6TD0j2vh_mCCzr2plr9Pbry1V0e9lX6nk9HZ4kFAhF-CW4lqKTV0F0FnEWQFqnGGhKxib5r5x2ywQXKZ2QbKEPf5c4iH0D35RE0dCLDML6Z4iLl2xkiASB3F1QCoBfWA1TruthCsq16jpvDG6l6IfXUf9heBhch_u1au9iIro6de3T5S
        - kind: next
          row_index: 308
          token: AeLBJ6CVD6Zl_er8SXSvItdwOl4A3-bNqcVrkmpTLV4Em5ozIWmowyrHanYVohCt9B8YI1ThlDyVCJuvldxk3v_EZnfnZN88pRof_mH0YbC9Fax-emo_qDRhSBKXfwgKHtB5ehsHRiuU8DYmVFoH8x7QbC6aKwPI6zHK8cV4ltiTiEeLR1IJDNtGVwvDLZ0FUg8u6cUPsfKobWyTietturijnt1EQZTDH8UUql_BuMorRjNI5K1jnYlfXPuJqmjm13xVoxXsYxL6siUsAP5-E_LWdLqeh7kpoGvhyQ1oKZsX12mDiUwDfzslQjmW3OZwcjcQzoYyHPB_BVJSZzI7ZtjmNY3lD2Vo30kdvhwFv_NxSEyiGh_ev5lauyqXvuqzi6mL-QMtaNBuKdIPFKYMaXEL5f-xAjCyqsOwznHBxUZLZ-9D5eTCJPGeQj-l4x_8CXQjd8q7p_s1WIqNTNoTATcgDwuCJDUwKP-2PH60--GVgOl2yVqUUzsKSr_pARAtVcQwk2QTMxm2XI7ZHTLT-TnymaW9R0FFBODsiD__qU-HecPiR3lZHdIQGQGfm1YruWWrB6Y-wwppj7U_vcW-LI_sMjZPHXvcCXiaFMAh-qXKsnY218ZDJFUkOXu2559hFK-pw6C2YxRBfR49jLBBFYZ8T4WQAmKfR17YwyhjmnbKiXZt41rhNiBmvS_opmytDa3xL-ZJuvJFy5p_XUXFTwCO85l33w
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: AeLB_X8JbucbPrKr8NIZ-XI2vCohXtciRbmx8abk2X7O_Es47z5t_rnCXTh9AKbXwbKgjiDd6m0aGFvjBKUtnZxl4ztqeWDPd14ocfBZjMzghBUBnb_u-hGbBW-pXTVTpq6su1AOk91n7YisNMbxbgKyX9zZfY7qHrtlVbVXsVOgwd7Qon2gKXDxlwV7GEqCGTAmJnsFb-bEFykycNWb6kY
        - kind: bookmark
          row_index: 2
          token: AeLB9-m4R472At8ySkX9F_D4V8nEwNNL-e9wPXMvpN04SwHVRyzQDBjyY3Idj75EQYZnWaQ6aBsW9scLWt87khHaeu7g3wdAxpmfbULYBiKCvvVq80msq4LIw3ZhybfrEdMH27jqmDop-st7QH5aca365szmMlA1Rvoti7ocHr5e41nVwf3s49meBmUYkK466vOtNH2J3azXvA
        - kind: next
          row_index: 5
          token: AeLB4CXZSpmKPn-wLIT7_HsR5SKBSA9Lmye-t3qQXvwx-bUUZ4supSnfL2ooFtsKo0Uyzqci50lpKDgGVoG6QcW1zYVMGk52o45zTbCQt-YORIINpQLequzC5ncZ8zz-SDeF10Y94WMQvLmmWdXV-F-fcLaphPW9Bn57YIJVU4qk_RbbDX6VHQnRxLWsFy3HRvpNY6hQrZc89QxbzODZoBZ5
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7h1lhtjmjIe-3ytYF0hmhe-OMA8z
      tokens:
        - kind: next
          row_index: 4
          token: AeLBWxkcGdMf4xExUkbw4ucfI3sVXUSp4fFCiBWHsykQ2hgDcksEXfW8IXfZXVp18SLHKEgb-bj_b3yK0WBuGvJza2DNiA--JHMlWiQMldrlYQ_qTHJW2pcIDnjWekPTC60kSPZOZpmnzp0qo0mJjzycpGfpjWP4AWL4s0ZtJqR1iqD9t8q0npgWF_9uj-bIJH9tNwXSCqPzAv_qfrcyC1hpMW9cfOM0XtNGBwzHmN7YVPYd2oR8Y9L54Q38LUNRyGE0vyBBcupPbtnKUDoDAkptB6wc7LVhDqzkL7bSepM54-ue-KvbF0fLWwy6g40fbkmSBtNfqZtYa17QcCIegn8H4uKufkl0i9TnQRr76EJuek_vrCgT36gfmpLXuG9QEWk6WDNGezvIlpABhxQF4m8FlsMeQED_STZoeyZbge2ltgqHlMNqJPuVsvUuLuyv
        - kind: bookmark
          row_index: 5
          token: AeLBEeHh0AIqYRcdcKL3VhY9x-94lkAUoB6Gi5YOhQVnKUjFSeCNEGTBKXHmGY410FCDP4w9IGKry3FJBWhG_UPBxoSSGd3EXDavt6mmD8fG7lrH1iY9hIl_JqSOOGdL7soK4SCYu1cJV_ZR1efMNDq3MYZHLne8xmX35aJ8jVwrh5jrskQXKJhteMQ_8v32JM8BJJJYCVACXgA5jxUTfGKbea6tZnURDdS4tvcaNU1nMhBhHJKcl_lYUdHMW4SqBy_TRkFQNI_zYO1VOo0nsXuDZ9kuj2_1aB79872MIqLLNAG142pLe-YsOwJdf2SlLTHtMrkfcjfYsd9wmn_yJyDrz7g2H4zXi5nePAO6E7bljqE9DD_9foh8pp29YOOtViWfSW9dmRZsj9P25vh29jtW5TuD-CRWJpeFM8_19HfAsWeV9_RUeBgq3kTNdzguzpdc1T8V-cg
        - kind: next
          row_index: 11
          token: AeLBp88QtF0hVwS_QmYrwDrrhrVE9TfeKwpU7QFNiewQ0faPZSTnTKCNpbDS-Gdc76pbnf8eAULY-rZ2wKmHnCJRYBqe9o50uS-cqdbt9FXZabCbn8bgItZB21tf9eK0vaOuQUCnss5Cs5tpvJuvEZ1mjR0d4KhxXJg7kW8NPYL1MH9Z9niOoZRDIKVtOsbCde3_U26FLzvL4RjCqHHvI6wGo9rST1fB6pEAwNf7L6SnsDLDtQ4wzHKfuXxcjG7_76rYOhpnJbaxPxlhHKmosr0JEkFlqfrgMevmLB1sZ5ycOEqw8yo4WhJc5k-VeYY_FPagvVJKrr9rHm3wTqltKgK-1q3G1F2EUBx7f00o-0GvGeZTYwBZhC-Va4mDokO3EJUDZW7Fe9rUeP7-D9DJG2OY1oUryd0D5tfG9o0p_a0uWNVQBPNnNR6a3BGpQzfpy-e4ViBUYWtiPmqtQcUapF3PmXDv24jcyhJgphX_R9xF_VY
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: AeLBxphbgRWxjxEWQXsRglTLIEJ3qo0A7QpDWTmrz0fWNPgXtUqbs1bUCUNBI0xiZjmSkFNwWIuSF95u_4oNue5aXbd3TXuTqbAVAPSmRAgH0batMy9R86__LHcfNFyhMF1JhAxDlB7uXljaZRUy76xluz15XBUSXSX0oXSS5JjS_wnUyFDZ41VXJ_qsLDOiwIWs36LOfRWiWYD6pgqhCH_W5lkY4W-OBOON1jIDhsPgQ5balaO0R1r-j--yrORTGwlfT4rY8qlkMlOXqDEFFk2eH7vRKg8_bGj9ifeK_kZpqVZdrpCahQc4ly2nbqCVg03XpqwXuFviZzwstWxWEL7LzfevIWMhSjwb-RJnjbntNVblCBDwXgkRGGDKPV-AMxkrRjvBRwQl2JDPV5CWCeQrpcb1pFiEJ-bH6Io2mIgbNeHkESXgUbSd-KAp9VfZqGF0Y3DlFcRXRFH5bH5hLbZ7Ux-mtsgek6RTGFxyZ8MSaIlnLcrI
        - kind: bookmark
          row_index: 5
          token: AeLBN_Rp_8MS77D5wIAXNNqog44aSFIPjJQ4B1K0-SNt4F28bMRjeMNccSndps8HuWDIk8kGwEonmZRf9vRIDclSdFaD8_9MljFWetn6x9zWWzZhqvntn8YCZHGRJtfEedyeYOytwLpnI8dYGDJZ1xwey26CEBLtnQrBBhb6dGu2i93-yqCTAG9y8ICoBp4qXU5M3u4ECofdkwJi3MUtDoorflVg3J0ilo37RNt2rHe9xHTrG1dX572G4VW6il45kCJP8ZOobNE3n0filB5uVX3D6Z5rGKebg_7LNol5fOMcQy_RKqiuD5ck-T4r4dxMY-lezSMYp0FnNkfPeogrrsjM2dB66BzPsiQmm8DRFT9ae1hD_E8FaX6EJCC9L5pOg2TBaGzQGUd7HzFmTnTrhJM5QayZLqm-viBE7pHhEpXtinJSjXHwzsPhDC6SxKHA4G4WUVulHc8PwTJbJ3IP_-n5u2LteTjgOZzXd2vQvSpL7_AGfXTE_g
        - kind: next
          row_index: 11
          token: AeLB9dtNQ0JO0GmR4ELpyp8vZx0K0b8cMeDXkKrouiPiiFX4ad0RNaz5X0p_uRzBaQTbGcBD1FDsgcJcF1tPnM80au_GxtZ4XFfiNp4rsBxd0uUusNZasXd8aUlBkSeArxiU97k_3SiSe5gRc_6927rS9IZT8diyVmeHABrPKkVPv0LOhKphXKeYcTcuUdAJQyO-mcEg8kKXtO_7wSil27JMSYoK48AOobs034Pn7rOUb8fzpxogJtLuEmbHVsrV5A8cYOXC0eaZHIXgXgadgE-tv8dWAFQPYtRNZb9RlWQBgH1n73zw55DGtyHaBfCjamKkqfQTefDNay2NWiCFSxen1exsULtoJfM1eOZMI3crF0Oe53V2xwYrpy4IZpvFWTzGmTPq06DDfiSPct36JEQlE5Pu-cbCvto2EaTywKZ_ALR3ufqr5GAAUlMv-g8b7GWX_RRwyirTKyigC9aouQtUca7CIORltE-XEoZmLGMggfdzyFWR8BdpicwWCPGX5jU73_TwNoIRv3QoqGE5KEydLFo
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          token: AeLBueIdfPX4-76XWdeliiHsrSgWE6maSJMocVVcmgS1ijH-QcsJ1ryPMxfkqho_V0dSg-6HFF4w2xAKsB0P8IJy9O8U7n9G88ekSb4dHZQtZfJHdPSYtrzaBuuRpqF_UX9FhBQy42-1ubTSrKRiQXHNrvEEhtc7uc9BJWfEGJfZAQq4yCdxZaCuuTdFtf5I2b8UI_yHZykI44_nQILuS4kMFn0Oq4sJT-4JtyWVdvXdASuXQjK5eCjqJcA9BJOL_sP34WppZFnCFXTaNJh-nD3dLipcfem07OhvZ2nHWnCq-10CNsfsTUvQgcOXajN5QcuZS5gWvY_IlZWf_x2LzVnOgBXUaAXGXDiEZePKNj4xLmMwB6BnACYQmw_jEqdoELfOOTi5oOnwWNZDGLGM7iqsukkEmlbF3JdBuch-maGTMJzpjJNUr-FIdDZRBVEhFyLlDvhJQ6PaNs_s81scCJOte3aPQ6cN-w
        - kind: bookmark
          row_index: 5
          token: AeLBphoKpEw9hUg8o_GcDQ7wDjLHAkjljrcQRy9JPqe6e7nNxs0S65deVac24N50muk0oRIQdneeyE5rRVMvh407026ZOnjXzQXt_VmSSfec64fi-xjfCofsvTVvvYXd8TUNhB2vpGCNGaingtT2iokAbKjkvwuXOxgSfj8RJ2ylJWFeaUMk23MMqONyNYvtPNHuy3N-EEml906fNToEN34gbQXn2KSJzKSa3Sf6jPlJnk8SxQOVFxXV1z7ckh1BOwl6wnBI36FLeZ8DI6Uv4rOV46lft23nYUdY6Ag_owgabJ2Mpk-DJgepxMzS3OaAHHBiBBWksfiHl96EJkcJCq8j50zLsr6x3xynm2kSIF_4AzR5cHqomeQZ921MZbdNHjHrueixC2bkIUvWo04IwoNcRs6OxZ31G0SveQw-9x80Yi49G5HCbL7iDqgniDAJFE3aDRlrnU5LAufdDJTXIUZVGOG06nQq-VQbdeY
        - kind: next
          row_index: 11
          token: AeLBQ85EyqIWRRYi4VWfyaBnM-QLeqbQND0nrBkyyu8Q8gxuLkMBTI-bvPlPehRiGn_QkYHq52uz8mWEz8ipWGs-JJOqw8KDh0eByfVcvbmEWoIT5Q8xPqFgTU7Wt8cSzI8fBjwnLVUUvg2gvOvMXsyzjawIN45l8VqGaYG5Zdvx97ogssuYFcCKJtMH_TvRLGl6Bmtt4EPz5K9m0pVr-HzuD_2vfIPpJuHWGrZYhBoBjZ5Qa_JMA2wRkSjSPbbXfrhkWNeX8TJSFUkEA79NRnQfcC-5BEegKcSEsycd5dz0235XbnG5FELyquaP4d7wqLEv9Ic2z_x9L2Tx-lucmuUHkMTT2vwlKvHu3gMYMSYKQ2R0kEpRNzd5DUQpjM7RmG_WHgEvkDUGJYLBRA
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          token: AeLBwCbBuyx1xnxsESrHTf94xU1qVGOt2GPOLOix41ha4lCzaSFsF8kCOCC2LrqsoBpx5WN7MxQhbNkade56rGV5htwnmD0CFRhF374pPjWVNVQ0JGk9CSBnQCOiWDpzue-kYVJW4Ke-GinRJklMuzpWgEGtzOSRNPh_ODMDX9-chUdT7YDqOXeWAlWs0DurnwABC_es1kdF3FTaooIa
        - kind: bookmark
          row_index: 64
          token: AeLBPWeQ5INKL17zMMmp3iJXHeH-KwSCVYL-bbysmkQN31BsSVqJldmATpQF73G2nwPbpuh11haeRtq79n12wql9LWJAYRZ58lDqzKrlJk7IEobyEU36DYukGrACqORv5XoypuMr3K5PcA4jvNt493-p621X5mYilzrQ0KDk1sVliu39UWhL9W7HkDG4U9_GNmdZj3Z6aSwLm-WqmCL0Atwjt4Wt2SmCjjh49u0_BTrslQiIjecc
        - kind: next
          row_index: 134
          token: AeLBsiYN7TXGYxTeOFM9M-8rEzLXhUvNNzQdo3roHs9zRcPRxmqvujCuEBDzHFvQAWRnqtUY0I10z5fh4Rqf_4PjxneR32J2F0hc6TXQyACaUZdOk8WeMY0BxrKUKraRKl0ClZm0Kxbrb2vGgjE29JkQL2bw4pXS8KuownV3lGH9dDMlrmRabgPhrhBfgaTVA-w6Gw5kff1ZU1g4MLzSPznSPrDjU9Oi-ErlbE0khfOTKrh5oiED2tUrsZhVBw1D5XxiDPI6bbM3LYSinULPZZ-kLqcahEnqRBMO
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnz3cUXJ4sXqfyJm0tzOZCcWACewoQDj3Pu6Nb5-6FSCXGoD6CU0n30iaj76kW3xXKm1MVadcc7Tcg2cjnCG7kJB_SoJtCkPPQuXJQm1OSwB0QXPele2GyCScybiekx90j1x-wYqA7Ify17xzJk4YhIpKVJ2HnJchSAy5F_eV0JnwTx1zUVgumRIqxxRbMcPw1vuZxgecwaLryBmX8Bxh9ICoid4aTNwFwZfJxzENuFISxH7HfmTR6ABLwmGC3EbNGhHUlc81ZqRH4NPcgDAnnuHyIjsuaAPbhRnS-zI0RuBM-mU-ADuWR5_ZYQ5aTVyaUTIn9b7eHCp_9k5X9qypEFHpcs3WYn7DXu0p85ayQj5jxZUcNwFSkltBiDa4GOyRpbL_A33zXgoN3i97U_EkJxLAjnCMV3BFAMJZhaWLj6lO--DdZMR3i-7RiDEwsCgox9tfX5NdS2mGKpJR7MVVSqAIptFYndlc3HCPlfkJ89e30DJFtfB9O9oGJ9f32QqyTSeJxvblcpALlLZenI16JYYO8S3uil4pTFcHi2hzSdF7p2WJ_Idv746W2CiwZ_-5denJRqoK7TNRjsYtO5rOewC3FCwDXlX9VAfX4mD5lF47UzpTwFhW9yb3pewN78TcxL1KlZdKQrItKlZ8PQxtPsw7d3EQIoqKOECmS8r8Bh1z4EIhGFmLgigNR5u4Cu_g-8wrrkckx-WyIxAjBAPDvZKPRXm3GUbU5t3EU2Kv_gqD7mbO-BplH3cNt34zBlx1SiB_xSwzXTfzXzHwwiVHgsm6A7hG--Y4kZB4IM3PZ7oNpgznog37fO0QNXmEo2BDT02MB2uvzinlRUK9xCNQSsXbhk8eKIapk64wuypQfVKw3MqY3uYI_RzdZgeJsWQlHo27e7yqqGFNZHOtL_RLH1H76kxYoL_4lEnjaYLoewcxHgKLrcGF0fzmC8ycSdvfq4FG0UlVOswIU8cS0IM1V66imGBMNCRCEosq6FGdrto0xb8NK0ccvX2oYxXhSfvMkNKb_kxieLs1
      tokens:
        - kind: next
          row_index: 4
          token: AeLBLIaDec5sdZN8msxPKY1NBw4p9K4ym-7A1hVWQw-dayDMrGRQuAxc_JhTj1yYz8MWQbJaPF2_EBRroX4cY0tnphFyVXqvYglZgpLPvJdmqqzA5eCpsOKyAcXkOv7kxpJenYLpWUQZ_9CXTJNL5cHXAaGvofRYdyZWQ0mNNbdoSNG_V3QSWaH6fdiMQnbDNK-WtD3Tesp8plc2bWxV5hvARlMeubknFS3Kjz0PR2qLg1Oa3I6DhP9kTKvj6ax70DTPgbs5sAQQr5RVjk3Yvudb1gXkFRozS4ywAeRCwctLAQUk9NNoPD2Zgp-o21wMoaDWIljhpzWFEUVIZe2L3MuXVCR3EH6SP3aIaP8rSnzvvQKd-Wl7fQ
        - kind: bookmark
          row_index: 210
          token: AeLBz1FKGI1e6FbLfQaNMchrPI6Z1dlpeuL7wvlty6RvSG7b273lo2vCAphbbdPaovQLa46i6IAxa00pDKXVevbbDS_Kzn7bSXvYhniRXig2Qi-iRhEV-6MaFfefsjDXjT6aIJTDhuuhNwjepg3t3kjqMWp_Vsy_iy8_5MjWtkLqi2mvD5Ox93hN7L7j9Bf3ZjVBQS-Zm-bm6rLJSx23AJOl6sG-GtNDkTv9XuCC_J9Y9GGOEOO2UGF1DfxSjlmR4xQIiiceV4IeZcl79h8fp85fxFrVt3bfp80s1qzLa42hsIKgh38rU9FZ6gXB3UY6H4jMbdyuYwkT73OQPIyag8xcLZpui9nCXNELk3Cq89z3_pDGN7TaP3OvlOQ2i9faiYzI7wsmuNTu57prQx_2_7eCic32lyl6atEAulNIdJtVub0l_a2Kna_x8laL705u0TG2fnFs2Tk2d2-u7PF5fOyygUTKhM-j-J4QzeCX1TfU4IeoqLu4P5r1fVxHGU69srZ3exicN5jqhAxZwt06Ccaqc6s4a4hfkQ
        - kind: next
          row_index: 439
          token: AeLB3ZwZSJe8lqdMnkuw4Aux_aJGRsrtVCkKIuCvZLK3icEaSeoJzWFvUfKNTWOnHH11RWdunqXLxqYXfyC3b4BxUjnvl2yYy2QBZiK0Vn-oaxjRM-oPy8WCSYUJSjxL-uI4N_HMbB_cO2w3fukjrZqTKCYzs4bW234vgnV01JX5td6GGe5Fe1i7byjXPo1SDU-nanEgxzgsN4-a4IIbvB-C0GoQEQbBukH4wNHsVwy68F80PhXLDgvMME-U1bAYrUcwpwIXK9ND-EEYd06_YLNu_Ycz3__NbyJz21cx21W_CyYdGs6RwqtNUoJM-UcM96rRL9_DnNkhW0PpuOP8feNhkAvohADZtYcbdXhQdt0Dahw06Kt_KilpZdLufL5VmJqN2QZs2x1w0dhlTZY2aBcJ1KBkEIxqAfA17Qxhct3mX6IqOZXy5zI7Mz19AW4FTZTYIo9HRa7a-5KrATh1BVj13P1isO2EkvUYjlzWHmNYengYycINFMmm9x3w6JWCsjCmriYg2dhPw_dbvucpPAvH7IsLgC8c5DEWynb_BHHdzVf5pM3LbKNJvzjWC05R1VPDUgeQD_b_SjpRMoA4ZyKVQHQvE5dFwyrqiRZBv7NnFzIvWYVPR_cC-V9uf6nX8QNVZ3HzI9avytTDozmXxvEmrDId7S0Pq5BrIRUfM5LtxMZbV9o8De_jiyY9oOh7Vtj5SVk-91fDdtnqaq7c
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          token: AeLBVvXHyKMPXot3Ryb5uEQRDbEZQQhE52LBoX2mfGeiFw2Qc-80PR-DPNe2nOyx-1LRJYYLeaJhT2-z1mw7yd10RFOQXEEwBbhZlxVdkgRmxcuk7sN_H7DWmftDmvXtF20VOA6kz4pDbDOYBpZ-Wv3pIFfVDEBurWOQLui7Qh4NkPGum1NsXcvpSxWoOGwsBtQZ-5V3Mohe6YFZcK4ufPd-4dUh6pJC2m0NLsTaW5llw2WBeuZOjiJ_7FiC5OznvLqxvlwOjG2fqby-uDOcXQPK3UyzJyv_qCtgBkK0HwhtFFmPAjrGhqos4kYgw7MGoVJp8vFPStg
        - kind: bookmark
          row_index: 210
          token: AeLBZ5OfV-O4B4sSAx7j2D05wyUWSbnyJRzAayHMTpehUR8JIvAuXe2LPwbJnK0ToFmmzgSOVscvZDDevH2i68AmJBVncejfP_blL5vgKb51_0ZDf464ekIUqBrNOnon1tLFpihVacp-iOo61DEqlPet-mxe38g8yFjA8_Q8CouKd8sem6uoLkyha7MwQO9rbjZDv8nSTSznAL8mxulfZIHytyD5RxPsWPvP28s1sLRKnVAWsQ1tWBNntwYH4Vhbd-sgOrmE_28Y68xBP2j2QhA2BE7dhob9YiCc6jOREL0GNazx7ZhEzd4f5sDrlfGh7fJQam2TgYjAf8xrjnIP-XXebA1uQ_d1WYGMHSnrKP1qAUlAQ-SsF9AmDk468VIp8Rfnu4NsZLC_Z2I7dbL3Cvyc8Ckpa0XnOlya74k0G8kA7URwFvIHDTLQj95cgrmMDitkdKfSveeB45_9QXzlEWkolcx4EOksjXtm6eNIQZb4XyShYNrY74BjFdRrIMjZZ-lo1Hj-sNU
        - kind: next
          row_index: 439
          token: AeLB7JObEQtAKaKEMJIV_suOVDeWOobPaOtuR4wy3pffhN71wl6JBlsvDRPhWMYpFw26o9q4YlnC-GSEahj0nqmKjzlfJh4RVUr4czSJTtgKx15rD5GuIXWla1C8eHjUTX0V91f5TxYRx64kpIJvof7szfKUkyncH91ecQb08WmPllaHfCtXPVuUx0VrrKUaLKeHIMeDDgZAK0dD3FGpac3oi9VfyBrWHqrriGprIOQw0HKI6SZ-IdIC9RS8M_oICXb0u3798hLxYPJ7tpriYXQIg0eaDElg2V9K6lq8FsuEpGfsRgS6qpWzurB_8FOHZFs4ftcF2DpUc7JGjJWkzaYHTH1PM_ePoKlm7bSw-6QEFJQGSOumIx51dVubTER0qo_xKjYJSjPLs0wUcPjNYKPK7Rb8VmovRa9Dl53Y5wqsFGXcSGRRbovYX-6t3EdhE0sos-XidbXMP6aWkKsnxT2yHkaxY7QAjmDHya2li-27qCTKN_yA--eZIDlkhNtrnckDkYHHcEgfHiWajuMwkb1VRG2w67n-hY79qB_a1jEPqsq7VRPF87ZmTnmcLSKxU-rd0s2CI49WEtheBZBlUuXuicoztBLfGjeyOklGt2ZONXy-7THDE56-4nsw-BjUrEOcnwlnQVfCe8swkN1KIRnKlONH77D6keQ0-A_fQ_S8wG4RE3kf8JYc71DRwWUAfa_vNH-dIjNYOPeSAQJXNDN_EtFAnfiY1O_8PjG2fE9wO3ViXwSgNNE4uVJdZTO1ulB_8qI
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          token: AeLB1f4Hf5xWPQkoAF-xi_exNpRh8aBbwqRELUR9_U2QZ943Bmh0hHuYMe7k5UTKm7zihifURvmVl9jwszXgF1uHssrn0HyUHxGT83Gk4Dji1X-X_63puqG26G1rhpf6jAEjkBPwXD1r0cbzCdmyy2RQb2-NAWzrIS8B59EHHNAYrOXZ8T5kYkDJTyyBp0bCEvrrA4KWdkj0bBgHFi2Xfbb_smp3rSn1YlK3IlXhBhLfJWlyoSyFJbU_tkDuBBAK9KNi5HL58Gz-8hH2
        - kind: bookmark
          row_index: 210
          token: AeLB8J0dVErHFsxlpZhdkCIF64THHWMWpcDqMIeyGKUZnvzRmzqPx8WXdyPMA0YzmVvfsSUXH-7uzRt55rQfnMyCWnXJO6PwUW9zOK7V2vGSwFupZQnAcowe_7squqDZ5ttr5XJzjYgJFTPhQMJDtTTNb5Ssdf3sfnSFZv9I0fatuOtiD19cX6BHDBvnIFo3jxASiNswZTcHxxMJUT-87Qj6fmFwe2EFyX_uKsBPmbDBRi24Fs7kPm8Zk5jT4NWXgpBnObRgIcfvyuGuw11jt3OWgDc-FD2hfhgXcALFogevFKTeXvAQKNTvBtsynpZO2_keFobYdy0DudWw4fyVsKsRMvvWQqx_I89B3kxy09C-KKkOxZ8gZPzUuaSzPN00rswm7SP5Uootx9y4t3PaVZU5TOEBtFjCm31OfTQerm5wB8TmhWXrJHmsTbfT_7ZcU20wsUPFtqPKOOUl73B1tGyAh1rcc0gWYhIUdWRpEBIX2-xTmVvr3GZAvh9LCdUfV7biA5NaFQSEobf2QdPTlAAp7fRAwWwCqUC_WaK5Tt_DvS6eLbw5UR0S83vj9gGYT5pBkKkz-lv4S8oJF9DK
        - kind: next
          row_index: 439
          token: AeLBBjNqyATYA-zND46-jCfoBqVQWpw1HJ62lKLr7GWCga4DG-hPSqYdLgJS-0b7Yt7uiGysCuQLZsnEc2eEAKKSnU0woBdds7eB2D3QvCQ2h0hyZLbqfpEsqARjbgLbjAQ5V8O2wuM0ozebEBMv5tiIwGbAkpwZ_RPHMSRVF-dBBrKM4AJffiAQ9od449lmJJGvTDe2zRaYzlZ-RQVvtrY89SFbrIlupyjEaM7cORi14CDX0m7iAwzOoweGAqfB36DLCPDGwi_cTGyzT06FvIFUVS_x0s0DJbKRvk-pDKEMhVzXDB-rwGKEPPZ6yCAJ9Hek_7-QSFdt5KiOWeXrqED7tNFEb9moCbbtykKqDYQYf_IsZNubYqcm9mlJVaEJ6oIY-pibTkd8kVYjXGufmpxZOdBtqJT2LbJGJzifNAxztI86MzMBvTB2TM4MIPzJJk9SEY2D-44BY1bUIQJ_BpAzQhvhAjUjXbhEW_U2653r-f40iOHGpIh2bD9E_rhRdxPmUHc2SQ
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: AeLBupXUn0KoZYDoWVkI8yk_z9hadCNjPWKSQxval_O8Zzodcnm5-hyzy8eOQWG201qqDoNhx2KpzDRL-IoulQYet0gGLvMmvVsLF2FHZ8cMQmWJ7ATbCJ-0nFZQH-PAO_vvLCoPml6uwFyN3j5enlbsnpg0nVnPVKwTJv9xdQ3DxZw8TXn7K5LlcjgVbX_EGzHntUzg4gikCw
        - kind: bookmark
          row_index: 56
          token: AeLBh-CQbyYe5ec_RT3qt7A9xNIHP5me0xBD9bvYe925I17SK9QM2UM_dnQu11LhiieRWOpW5jUh3YiSmUc0h4mV05LzCFdWWhEhudkN73_kMLe9O-3wnwnt_fo_qJdbVFluzpJU588NpADcXQGbQ9BqrhhuCEBChhMrB-NpqYtPWYidtgi9tV_tyXZb2YX95qVWJkv0zsTq5uGa1aqy-9x-UaCz9OzCteU-9MigK-aqe5kJZzwEHGTIsAgsWA
        - kind: next
          row_index: 118
          token: AeLBcEDpsFWTmYKYiT7MJNzm_VG1DIxT2R40-iPpAPbWGBUBarl5P7QUtHoTG0wsqaBqdS1sl6S42ltkSkD5hRoZBPmLy_9uiknnGkeKBk9VS4LBHBqekM1buHrbwdhhGwoO-fQfpVB9wY70MfpC7XYRbeML2qf4j1ARAJCMOeOun7sCo38vvYmkC9cF7FHw1opP9VARFt-VCheScvFTpNRy2kaIu06Nq44z6ccp87CxoQTMrI1sILBFMRfTLkkBHJYv3_DyCtDLN1b-A4M-SVR-pmjodIWcaT62vSECBuqjrQ
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0zVxEgmTLFvgvshbXKfXwa-CzYhHR5wkdFSixy3WPGoEVhuEJ3gYoj7OcV4spJcobZbQutdJkThCzKpKWnYOaUqJD_ffmMPu5mswL2RnJV6tRwaffccauLeh7_73fyE3rAAmu775-6fjd1ViB8o9quzqCUcl7WOvWUAs0w44iI9DaQbfSno8VCY6BXWuMAeb83VhZh70-ag4NhJRycAdQPO4hIyWc77Izn_nIgECX3WgwKAjTsUDJ7EzzE9GAfO6gD_Acx-9beH5swYYP-hWstsgHvn_oJL1S_Ia2YFctexBAQ46YDkwCBEBE3HhJwiNj0D381Bhi5ePpVJJZ4ZOJH_nPj-jRaNMW8WxciivB1-205MrbIad9jiNM0rR0xxdB8TYJz9DljMY-fU-WqaqrE9veIp3yblB-BJ2tfDGhbj4kr8eV9mDbiXOSQkRs_iqD-Apl2a2h7-eHTY4ztAKiTJvZBKRXKMIn7mm3J7gvbmhi335lxLQreGbRfXmJ3DH9mNhlwiGI913cfvWfxrdzgH-eQdFbfw_g4JwzcFEaVTC1viVhsaiRiB4WZHgefOv5sdYS-nUrc-HYvcp7FNtcvAkCQrEVG28b7vFCzqh5QMbLjiKwX2iJY_3d6omUcsOIRCSK_c35ZAbrk0GBJ9nDTPErW5_zvs-QxwnfeQtkLjwsK4c1B5J5bewWlLDiMcAQkNOF_XpUAfzhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: AeLBIqyXoSuTnDq7e2yGa7hTJHE_U-g3zdNhGBS8pjSn_Q__f1BKrRlFZBbMsk4T7SYKyJLWSUKfRrutTogN1KprdBjHYiSMUk36Qfcyk2lZFbdiJ6GLL1XbHK2BM6V-iWZdE2JKvz3UzKvJWVVKMjTYnsSmN8NcIKhSQFEk1mnatDdl5JpjKA2NLJCcbfE2QmThI95MMK4Yhk7uJD54CCb_STfQHBg_rfygjP07tFT9rn_hYjIYQUQmm9p0swol4ilSleF1pRUVygL7v3RXAt7zOSrh98o8f_o-ptukH29odXEN4jMGHDY266R9QE3m4VPy6uqszzGIrt0GOx66PCSVunadWZ6_41-oY5UGYtS0WSePQInqcuDT1pVuwQVIK4n8VQXISWvSMRt9UcBGD6_Jv0KdfmNASvLbU_1lYbZYGuSST-30
        - kind: bookmark
          row_index: 150
          token: AeLBHlC6pjkblb1SH0dSxaLOaYez-xgVyWb9grVfKmK3AtNbpDvI-INS5lJ9-68sBbsA8I0Fc-pZRwbne0BBvMRYY7jmEQ7ysBWaro7aQGAoScsrfwwTe6iHodsqUibD4nWp1zWX62lPkkVxviXalJwOSczBqgD6XtYvMefRTjgUZrXnXF8KVDuK31-RZdkWCL9sZ20maYiHiZYg3BZfRGcNNRpoPACCKSvDSbSrFgplK4ARWSFNxmCc_Xda4FsPYrB1Aq9xx06xvdHiCChAy2VLu5q0g65W3bbYgoTH0ZTCMICQ5YV_lXSA2bFtTHCdvFXXMVOILNRo2iqirU9dPrMryLajf1rQgNFi6w1eI3okRCxwUDU2Dkd-2iWqT4HKLySpJBMneDds3yxrARzSPMrELt7WQtFAzuVr135X6kyLLEe07Xu1etO4LK9C2YQ1FJYpjc1a8J-GxQD4JWrPaZjmCatA50ZhXVg42i3hAb4Xg0xlhugtL3rUp6cz-w9iMiFVKepYKaZxFdlllIAoxTGo_Pw8VSHzt3nHn7mNWUviwg5CoIm1T-9EETPkIrOOQ2OMc4rWQm_QeQHFBMNsuQ
        - kind: next
          row_index: 313
          token: AeLB1N28E-SJGEieaY4NLo79BuyDEUdEnslVSARbl7M1x_pEI_NpEt7dYOihv6GsmQkzn2fwy9JISNyqhrlNYM8HO8YIFYEq-1NbtdNYaeqY6tnGFR1E3kk9RRn97whklHeXXV7a2Qj2oG_9Ezc_fiGIIZTKxsOQsvWpVUfA3xWvCgNAsDqm0ka6dIt5tG5QdSUvN4lsFLYMKPQttELQnFbywzaATzeZ0AmWH3wxAETwCTiUr0DxKKQpMw4CJdVp9xqg-dJ3BywKAgMI25cQBYgMxsNbLVgLLVfw3s403BGoaUqGZA_9U12wRLvEBt414X5fGLyjP8PwusSrabDeG4e_SMTCBrszfDXFc-bhloVBpYae4Tr6Ks6QqUWU4W6bxcHx8gFhMBMcajJE7rUBitpjoQFrC18mPci9Q8uGFV_srU1E5c6Pg2QzFC-nV5gqzOWJGgt6Kc_bMromgbOVpqQOo7bXFrYbpvWQTYRSPfFIIg17sVKWRgpRi7CJ7K6_QeId0WHCwTPLDynXIIQQfSmQVlDZOB2V2e4uHw9edrhNq-cE03Y_S3wnuTEZAZX8jIVEnDlszCu0t0-VwRIDmV90hkrqahLoMPbLdnGJlAT8QbieVKdwkLlmmtmGhk9JklD04sNSe_KdyqbEa-LK-4BWnHfF_KhH--FxKr8la2dgOAlKXtzJyCQfhhNIqz9iDq-RmvO8Ck0wf4gOvlilhwgOc1hx
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          token: AeLBATgSkU4s-heIUJxhzT9fFHdkKl1QwzbV4k56fL8T0TYK6JJvhXuZ5uWilRlkaedFVMyTMBMPWK9evUMA3by9o2QU334RqOD23eWr6j_KrgETf8rW75BTiS8f21gtr5d81a5BbCPavp5xIRyOvmjbgWx1FaOjLbAnCxMq15Uo9dqLiqbmjBXjxxV3VIH1NQClWTiYr9SjpHw0ssNcKmWEvl-__H7ZDIMPEw912-4QdlGfWhAZ__15KxbkOh7_SQ2gXkB4-akhODep1qjo0hjGUoL_U48m1wwc6wRbBcq_
        - kind: bookmark
          row_index: 150
          token: AeLBD-PB966Ty9E2_bpG_6pNqOu6jaWQ-Qd8aiVzchQ4BSYDlJaGj2Gs04HibObOAR7B0SF9EWHRqciD4k7VcsixHymna_qK_JqH799FALtGMeOBqKQzpG-qtpCcFmcIkJAAGa-CrxlEc23YDcUSUmQlLSJaRO4foRi03hsJ6DgkN_qFQSrxyZ7FOCeaew84SrSosWNqrfzKV3HYuZ_2qvA0iKH9qvqIbK2DAkW97tO53OmvSey0rim63hH5T39IDBFK5iW1rJSeXGUPDU2tWJ9D6ABQAmwKxIdfmeiBdc3g56c6m1fB1Iy72T53I6oWC0qsFhSTb0Z0ZAscsHZn-GbR5nNZ6jnt1O0ZYmZWZgX2GSQz0IAOoeANb03xzhk-ZlVIa6RrYfNu7Z_r5uLML67vo1oi12m2PB3uUzP0i_1gw4nrqHHMcujZz2GhZqkma8YSbIFZsut4x4wYiU80KZto7bFS9sjgMakr-HFZvyniRrxwo6k5YJ5kKBpvFoCpkhw9JwMWyyj6
        - kind: next
          row_index: 313
          token: AeLBfmPAClyaq3XADuwSKfL7w9Ogq9a1JPuRz5HTJaXnHbF1YkD8aJB4thZJRDrslq9FuDXoYUkpRLYMvQ6jEa7hzA_jhkD9LOwsXI76nckx7RKkFe6dlJXSuuK6FzrJCtJsZAvSPwXZ0qBg6B6kRqieuPSyZ5IHocNFpCb7-ALmXziJGDqrhHUj-RF0Z8Axjk8MR24wPIjYR3w9Bwz5Wr_1cvZI7TJgm6-81JsUrxK0_SdWouLjaSflGzBj6bSzonWa50PlUJzN6E90YjkmoVs0iEUgUAx5LaDrAbCz8b3593P528jW59dbahPUfgW-HT-qPPRrG3hdsWZj8SSBZC6jhQKPVl6mLSWbrl4gzXN66_Ua7mJSYjEbxGG7jqX-D21ti54lXQHCxekuRoYmAOkUlluFTv6hjmWu2DiqLDPlM2ulQzK0NMa3NP0uGrRfML8EM1eJlI2hZTet0thA7HKQvWjXeIZUNYY2G6ZA8h7y5qPJNzm1G8N9vyW0HotuwUYLd6O09QuEKdFsjCGUJOeiRepJbhSrrA
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: AeLByQhkz3J1SA7dKDaVnjBzRqq6Fh19ArRqdrPbfSaB79QnOvubuxDEFmVpLEbG17CY5RrMy5qBx1OKgGDCiM6qXOXSPd_CaQTcxlesv0AVnIxw61ddR5OIPdPpCt6gpjh9EhdC3r-OrcaPlUVXEo0Z7k_vrpNYBkGW-Ea8WALgsQGMvOqgX6pl2ayCGmOllAXdOD7iPWHUjKPndf5epxiKqtphdl0hJR0CLQMfn_MHuLDkndGD9GM5FFIZKApBMr6bYw1W2uAZ5v4aC9BmAOvyW7emtLrEB8aYRozw7zh0Uwl2pamp1Ig
        - kind: bookmark
          row_index: 150
          token: AeLB_K91IMD7GGp7_FNeGOksV1s_o69f9qw3T--lTvkHlayl8eHhiW2G01EiDWu0FnS6_Pq-w1IhlstCLmadd1Kj3qLVfvvT8sI0Q2ViAolcJo1fJs11_0FE9l6EqdRHyiKMgn5rIXas5vdDbustXUsS9UacT8GoExc-zoox9QB2L0fyfnR24w0igggtdBNUS2Yp0bNnp6kWfoXt2kQF3mXEjcmtcCf5VAMsOAI2e2XWDG1pobuc8TN_awzuCmS4qZ_Xtm8n8jMgR2WSANyG80qH--QLUnlt6kK6ksM9nVw-GgwJMP1R_U3TJBsMcIANRqepvP5mVC4dATbhyGUr7tq2xxz2430egJV2d0k2NRt5EFwBpHOY5LUB3vLux8JX11axmBTJpFdju3lRFc2WlI-WnI3I3g-1cvJbE8qXuK76Cdjfgg4zlhZYZVIkvaGMoLK5TxCLLamw0LlmoUKGq7BnUMrePOaw4CjCseqZ7czl1ips1hflYKks6jilVEnt3gAv_Z56o0-TJwTtFM_gS8z-nWJ20BZtwbx1eZNE7fahg17ltDIFE1eAjsmd-QScXUpKml8x1Gg4-KNfeogXahKgP94_CRPia8sNfHXXziY
        - kind: next
          row_index: 313
          token: AeLBD2QVkQetVenyJlf3qItMxPAvaBjfd9jrjv_8UZqO-hAlXUZE2fEcka38MkNxmz_11DoWR-c384xa-UKmsbTstFPo-84A4jhgkGxrJsL1Xk7SiqJOxkpXqDd_jEjhxkz741wA-2DLcwrgUiHGtwXKgBQro6D4oRwD5-gN8CZbNQPwf8A81omIaIorvevNP_8F62K2dRBcjNwzJapN4og643EiyGbdN9g4Vpd1498Y3TksoFh8elpHGBYoTUJlBHqHm2I5NH2PBVPIBVWAxlhxliujnrTg-Or9XYcU4aOkO5eh2Tl0LHUxKDwpanEDZiJFadPuOxORgbcRt04Ua7qSoQgPCNO8dTPjLfWeTFWQ5MuHDPgELbwwo0tWlwOUYd_oelGHhqQEvuZlhdGjO0vgTmHHVEebLFkUkoT9UG4u-Ra9jGDxtFtEZ7q1QdbBQ8fZpzzUhABD7w05bYgimB_L1RzjIQqyeDm1el1y_201JkCUsucHoenSHkgrujUdo6C9ieco1hQ2fkjkbwl4XqfKLCU
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          token: AeLBbSk5e1TGhUwRsbSxBAcgxPPvM7FotYXq3rJYGQPLH3_a_BP_EHuXJqEqAS4Xz2TBfURPeDorM0b8sVusMLxNNkkc_ySCcBj3AKIm8xG63p9u_1xOv8jNu9onAbWfiUmpphUD4OhVIGWkoyMV-dTBHKkZpFOpdDQdRi2kp2eB8IqEWASIXgCD4JdmzA1hvxrU81739SQJUwjtZBPNiuZx84rwPT_nlFjpHd-L2F4AD7jJ
        - kind: bookmark
          row_index: 4
          token: AeLBbSk5e1TGhUwRsbSxBAcgxPPvM7FotYXq3rJYGQPLH3_a_BP_EHuXJqEqAS4Xz2TBfURPeDorM0b8sVusMLxNNkkc_ySCcBj3AKIm8xG63p9u_1xOv8jNu9onAbWfiUmpphUD4OhVIGWkoyMV-dTBHKkZpFOpdDQdRi2kp2eB8IqEWASIXgCD4JdmzA1hvxrU81739SQJUwjtZBPNiuZx84rwPT_nlFjpHd-L2F4AD7jJ
        - kind: next
          row_index: 10
          token: AeLBai4-6o1Y8ZArZ48qp6rJb5squsOFT35EYAvf-YC6V-DX338O3XJlUbzzr30lcZP2A0MZkMkMOsPL8v8Sg2Y1vOuPjN6gFkZ6Wz1DWBKspt80lykRre1HadCBdssDZDX8ENg449X5B_74QQbVSmqJcf2lguMZcH6eXZsUGmzz3WPy7sQeZOUox0mRMxqxXeSJmJ1GQLGwjUvfNQED5JzFFkw2VAPl2fuq3hJThw_iel1_Gy6P5rFvCdhj
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThW2pUvywC2b0NClWx3_-kwFVSbm_vBMQYRL8V
      tokens:
        - kind: next
          row_index: 4
          token: AeLBDe2dTNeU0AZ2SDvqklDOJt_Z9unRo-WwMn_fNOtUsPNmVl-6OI4nUPel74ToFtZ4JWGPEhRwtGIbrU6YPCiICivpnwa9axepS18FN4CW_xaSrCfYqTAY5VgSfxp4MtrhyPsAw8DI8MRAiqUkw-Ph56KjmXQfc_5wNkjuYLkb48rLy_xiPNJyc1IqR_qj-Sdsz4rHsMW5goVrCihrFfwScG_nF7rYk6lwDoo10_32mTUNQuO3l2mdT8zwpmPZPWF-CQnNYvPnxOd9G9PByF9SJcdPyVmXzZlARmuUbtEmk1kgiJ3NjlBer8okyrN63yCJBF3yYCebTdFrDkSsIfBuBqFMnn6ReF1YyHGE1ik1v53miPJ2Da1d7B08u9kFaxNWoze-qfecTt7i6vzGPc1FebS2iQQyUY9h5DG2i1I3tIiQrg7WluUsCiSxmie0jD_froMweIuw7Z-SfZtAwOQNLYTwBCBsdAkBLItbs2k
        - kind: bookmark
          row_index: 7
          token: AeLBkidBv0dYpHQ8ML5K5gd-P3sxDgcZyTpVNib0fTfqPaetN1YkJwcHbEPFFpTtSFJtWMuYpqc1TFO8_Rz3na6MVjh-_WyIxfDxksJBXlyKb6g4K6r60ptmxCDuev_tNvGEM4beV44nu_rWr-Wai5bXU1UTlbUklQdOdKXNGrOphJWAipWTfXVSP8S62JL6iZtN2_TuhPv7USfeQ6Fm8kUFzC2zdOqiL1yywIIkWGbC_L03LRj8OMHi8TZ71CK39AMtTojO4mv5KI7fU6wxf7L57c2ffmpGNjOu3gWfkyHzqGPJsAfueoQeuxJaBbY6VTF0unMnkclXEUgZn34A3-6I1cqmv-Z67Or1wfffUyX9fO5LCTjF6u12N0boYj3KcOqdrLosYDoVzfImM5suNR0zaSrc1ogibBi-p8Ll3MKDav9hZJpdFku6tqsZyRqKuljMF4TlQKjPlqBw7N04Nt2KZdEv8R-9u2RiyiSFiSD87_l0vbmilk72qc88C_mBBLA
        - kind: next
          row_index: 15
          token: AeLB8VraYTV-d-6Is2qhUE_5l-CuMIe23pEq0GDxIkzjlV4HSWnU0_AzI_9I2FlZdWDKrANo2UgUqtB3qWvzMsDPUCWugUxyeIxH4Rs6cpEWxH2Og0bRQ3fZ6pGBBwz96-yYh-zmpS4vkI33alzEHiji58Xmsfx6FDL3tA-987v1Gxzoxz4yn0CP_lW0uQPCCntwOzXn_eSaty557bpI51HSf9f8jt1u5PGba-WJpLBYyRzYi0YFU8w2XIL-Bm_IncD07jHDjaUhwkxfsWAjVia8fstDGO2tbydLnM80M7iqCwzGZSA0DtpmWomIddz_hSIqw27W8JLBVHom0SOYNw4aHHmB6F3nT1Clkkx1l1OVBCrjkHZwuPCb-Oyh-sloZY-8VhS3XacLYxFmy_oALYhXXaabfRWR8iN5ORPw5wZnBRSWKmJN-J1OlD3JN9ckewbX_HTUZpNkA7M_-Qs7o33Jq0-pqR3qtAF08BUZrIdOse40fDBfTh4jcPdZBw06nKYjoQIrw9KE
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          token: AeLBhoN57Dlxv5UpuJRjU5F4HYtEtZdr8yDXlPEKHcTa5lORfnm5hA4-BTki6RuIkgKpCxJRY8YBKAMonMhIPQgeJHurY2FYPyOrebfCF3gDBoJ0nGvsQ3x901bnEInQgv7EwluKOo3gWo2lta_RwbbgXH8bCAtB4-f1WG1ePMs46WE7hgdEvr2nQhHdR0wCcSUnfAhH2cJ8NtWKHSLLGOR9PAjN25k_K8Kf2VNnJ6JIWt7Mtzbqt8uCxkUYzNfZNnEwUzkdbQfDShVwWPkLncnFweNLD_s_LqRf4vCDYa0mI3cOvM-M_YJJ3lmZwNmD_dCoj9UstE59t-X1MIfUX_Xa98E8nHA41HvDeZ7TZ1BIcflcHsr-EFmuXMbs0wghLb7rjui_rcSp5GAdB8nU4ewQOOsI1U8vcpI5CjXU3URd-lVebhDa_sm71ntub2FnC8cBQjezEsJCERHQxtN3Dp2hs9nKYWS3dMWB53l2IRIY_6sGYXLzd0YjVobVgeDTCg
        - kind: bookmark
          row_index: 7
          token: AeLBNHqMF7gtewZQRKCP3_DNRwFkktSDJwdk6gy9Tx6KllRr7U0WMqeHLJZMteOwXow_-lAMGpZkbkD60BLZ57a8bobFY8urKAgaT1mwISyxY_DS0dttlcQ_PKr3TCI6Niq09CLhRIQwQdb3S5VAOpTTAPm-W8inR2LTJJxyyeaBDSJmLDVFsAZoEZhTQJ4BggulFlJWK8Aaf0XyLZqkRUz9RTCcGdBc9PdM9DbGv9jyvPaUZd635g8y0X6VE6ojXGOUCUg5F0qBJdbyTnzRBoMpztERtPcKlLx-XVxyjUSnFD7hCQDqWrXkCJRWYlw9L6CAXcHD7XZEEFYFvH82gO7-BI3_Dc4JRQLyfnaIaFSljCndjGKo6FPYggqvDQaK82YEuP_ABtMuczyNqX6-NjYEvMh7IPF7eiFppQaPTSjs_hg44xan4mIJ2IFNo0pMHGM2FiOijg2YFUsvXMZeKCiOzusctOEjyS3UEZRBfLyXzQ6jR3W6dekIrnndbcSwPG3lFg
        - kind: next
          row_index: 15
          token: AeLBvOSIMC27UsdzVEN08uspg4618B7SSWab-5bXAf6suz1Gg6T-cujD2VNxozbgsgcwyEPHR-_I187JedFu8mJLeBGxKiq3-cHiJiwbAqFgPw6fTLrKLhKMKH8MDeSctnwrYg5rDD0n8RJVHq8euII_qIWQ6Ovx-wX_138CIzrnUJPKtgG6IE1x53tUGfNAte8E0QU0UtX9FPRs-jEkDNCQD0gB0W0F2BWqGPspyp2RtV6TGhM0IZnOEAzXdL-gx0pSmyxX9m6U6Cpejl1Qmabd0DEmiaEsbxBMG60D_06nXYTkfqUDjJx7kEVljKdAD7guSWSOIU9G49Vuf8W97BbmX9jfWA-Pxz-6QqeX8ign9YFt4q4MJ7sHamx_L3uX27ZQmWduAaHZiuHq6L5Tj9ll
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          token: AeLBNzpjYcPJxNXRBJtUSEowbmzkTEtSrTvYEz2kcmXhvRAH5y7sXujd_IyKi_VjYrfoPNhNFQDsC1T9TdkRtlAxtKkGv4b1T0MD3FR9V7JtQhfxIZZQjZMy3bbF54EYq_lMpnuws2Lsh6Man7f35ztwgIMRXSib1PdZheBK_gwHmI1EMYSHjQIFL-TYJFD52JweG6E_BDO2tHaiXdtsO4STDAPLK3DzA020LbLtbFQGiqAVmulrFLHFLgUA8rz91HbO9f6Ho56px4ZNM8MWl0fjhjlM3Ez0ByLLiNGkCaKmNZMhRt_8IEfeJ4V0RDITeQs-PPdHKB_S_zGqYHrEsChjLXyH_1Mh6IndqZrrPta29oQzyZfrsUDMKoCv4T67BQgeB95JSrwKYLM40Uoyktex7MBn5XVyRx4gl_7nYZDYhV037ut1oqEbi5Nlxjk24WmkuOw11AQHjkR7xbkkU3QEViI05O-8pq29xKI7uqOShSxV3Hg5Ei6copEPGsnJ
        - kind: bookmark
          row_index: 7
          token: AeLBvKULFHwlTQ0mnl6VWAMdn7tEUvQWCM90DmgeLhCVrwMfLyGGfZVoCPEpbY54rn8DgU9M0NhnYF_abka4dackI23NlhyBXtAhABKUP7jN9v5L4ZT3q4g0VOFGsxoqgolUnpEBOSXQzHTqQUicU055RphS9SjzbSjPGaM9bWBBsfHLIvg66y7S9PkPmDoIoAmYBG6fArrdjgAEEZaQ4Aksg9gTscAVcXBTdBiRIGkTwE54ndRVQCy12Z6ade4z-ZLiIDNa0D46AUwgfWQiYxsivBAiNtxbJov8xg6bti_v9AVy8D1l3FrxpB74MahdMCl3AYxNqpkVVFqYMfGuEXpt8p8z2RziubqB9Mc-K1QWMuCoq0ma6WHOUth-n0acWdva1a3QUm8rmw
        - kind: next
          row_index: 15
          token: AeLBK5Lf48rw5uWnD8kam5fVrFmHPuRwMKIaLypnfr54sL7D5THYyzqDyZ075nM9LoSfVeVWizGMKK7BIyfbhqs15MhhAEZS2gvEaSIerjaZ26htElE91rkzJyfvCsFBR4sQW7N8shNWDipoE_HCQ55O9YGydpt90CNWDT0AO2-tlEcDb7RFbySX-Gx9a5xo9dE8Ae5RbwmM968tVWjhZTRi1T0eWMZqZi_vuQL70cSJY3M2ey4q9MPaE5_Qybws2Wy5bElII_26-v4nTKM32jDyZn5hcjH6aADIaEetJ5EzKhAIqmqwPwPFYbomC3ISu58gY9f0u8gGQJ8lFQ7op6IGqnJ-MGSeZVJPf4aZL_NYqUDeK2ZmnYhOPGQiA1KJni4i7V5zuGXcAN9-9JRmJz6Q1jgFCUrw_zc
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: AeLBDFicnz-mmL25-lKGxnzNfjvPnce4sqRvGXUxInhhx34tQWtcD_qph3_s36Fbbsgo0FoFwTUq5hwqnQddHO75eYSrZFQZY7Zy-QZ6QjPZVFmsGgBx6nle1yLyHols1iYAneZWjzpyKlWtHCrJtcb4ivXDKCHIeRsw4m36vfWc
        - kind: bookmark
          row_index: 62
          token: AeLBZF2wiFccUHmMyMdbms1PH2516Nu6ZQw1ZtV89c3Vh5TX4Xlmv15Rx9oANRTR-j2lvmb7pIEhsA2g9obgQZsF3ACC68N06G5Rab34x3NeOoKyRYXCsFJ1fWAHM9TktvrZpwTjSwnG6zgkhcApKezwqRF45Kmk1n24yo5v4j5ceiuTj6dqFrCDhmcnHU70-JlemfaGQnD0lpVYkW5DIg
        - kind: next
          row_index: 130
          token: AeLBpA9K9A95Q0ntSOmmQucyrJ6ODi2H9Auu4-U5i8OrglmySG1BdSN0HDlHMys6rDqT8aOoxof5fT6Jk7z7YMTd-HwziajQDnU56669qGTi0W3z5qVEjn80pZ3nnzxQGfAEUk_-nRTUmyMbAke8eutyz-xk5exW1or4Dkrm32R8DKkzUCJiKkztE_CxxRDhJyhpb99awR8np390YDoYyZAM0fRZ3Aw3jyIiHIL3NhJa77L4k_sj8OF9YdLvVCzXAB0
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXO7OItMRy6-eaCAXXOfztXdx95_E0KOPm1DKWVI5ILonvkCtqgv3ScDKOZTkFAXiZzY-F2aYqCKRTYdnaHqW2a_Wbqsi9hqM55VXxhqDxlirzF_qEwgHv8yCdh15n9R5deuwGUZBaeZSEK9C-q34lGOGvBSQqyk6sSOpQaHqFeioZ_VMIUGhSuy_Gc4tmQGgMKtcTTZdtncuP7U65fJr1VICs-3rjm38UzmT8DgIOIli_qeC6_24-9JACkqdxtbRpg27R6_t9VirTKD9Wk4Ok6Jz4Bj0xh70LBIOqkoe7ZqNDwRpNL0amAClK0OII6v02hNyxWgqRV2GQ-vDhtf4xh33uNrpegmtCl597OTC58c29pPFfCTXeBEzLGglnw1zthuLTUbydK-wCeORKICEICmQRlSuZd-nGQXjUyEXUghIlUT1Q_2r48Z19YxNycEaPHgLVlCxt-GHAQdhXWjY4yZxD8lLJqrLQSFwQZROFNUlSlgBLd0VENgwTx-DR4NDXVrtUqBLe83ZOMCJFQsvCutFYZo7wIf1F-bwp2OiJXab5-YlDmdeKhFDLXxWr2CL8w8uzptLGWb5nquAxEqTIwslnDIZomriq2eOwNerfjL5JZDVV4tu0l6dvo3YrvHeLtdjjR8z-43M1BMQ2nRO2oCIZHxOci5gdXpxJZlqI_Zkbu4_680hqqPFNUI26EsP7TIqtGTsYEYUfxsXg7NoOPwFJOh7qnlrBjMt6d9yNaqHap3X7s8J3KIP7hOzkoghkhP4sGXoj3Qeoc0oAx2IsQO1kSz1mtizfYpV_26Pg0GfiHLNmSnK2_ssP03ZZujq1JNE1CLj1AB_-QCfdOGZ6PdeOzmTQLRAEIKd2xGjgka-p0HhVpbGxm6UY2_Vt1hj3aeczABmuBa1p5PjBwV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: AeLBH1bLTIBwT-RixUmfpGg37iZQac-MmKRRvnDzAvGMfYLauW0mvWXlWcmf56zqoIALJKOm6YuZ3c6gT6tgP6gq8vSKUfXgyNYjzaqcwsveHGSvjb6u74Sk6urXWNolEaIpEwsu3E-YFYGJtSJ85MpAcuFTUXZ2vIYXbJgk33ajQjscOioMIR4-TxxLMHvs7Fa3GXXJfpxgnJdRY8bnRDlsGADXNbJG5pc4n7sg3kvUZ0nKwtOwlDlwJhRPSY9sinC1FUUzGNpkrs5J0tgaDfjBYm012CFFag6CJ5EJvqgI32qKEe9boSNeg4PKYAb9QaVwr8sUATLMwptsSCexCSH3rw1z1CvlZnj1mbISo6ecBwS6haJA9QRJMw
        - kind: bookmark
          row_index: 190
          token: AeLBbmWu1YxQXCB2W8oLJE7cQ5CnMfKxGldts_s2KQJk72tSZM3aNWOpXkxjGRookw5l_0Bw8gf72fzAy3Ci1LjPunmLlUm4kfoRB-ykm7WLHnJjm_BK1JYxByGt7CozxdNscmn4mtN5_FnlLxo_23D63Xbj2qSi10PFF3AJvY8bW3y0qKb-wChupYEEfpEryud1Y7STVYztfYR2LuVd_X2YltlNlI79Aq-LASYkyn77bl7C2BG8yD4QpyBy71XS03sIFoQ3Kn5zjD0pB1pZU66bQfzAq5pn4sbcI_cAQHZh_6NF3ixG6ZPLqiy4QUKchJXCR79G1c2MlqDmDPxBfAfmm1FbUMgdJYZDQm4FataYhXAhtLf81HRnpvY9X1bPyViCt2gFU-SO3kJN5qBbPWobcqvC8o5cJplhUKto4alEndtqXU9WHjM0u-sA8fVS8nvgopC8pRgwggwXIpWclWBSqlettVxsC9J6aEHe7LMDfU7tftd11q2jy6vHIDfjs0SXmNiktKfqdQssB8ho
        - kind: next
          row_index: 396
          token: AeLBMaVf6OddC_lcmcvrMLexx53AM4iTzJguIbOG2DbOaqYpD6y48v3aoCaT_EkDz4_-ddtvOm2fC_NVD04Rqc0vLiyTRs8A9aLPteR7d5iikBcaEsPZ-kJsBBLhbRDL8IbHYJrtqlFAxHacWPjVJqjpGHG5rDvcQKLMqptpV4hrLJ7349thrhNDcedsYGh4-g2Itd1bWCWBDNYG_hEayMfAG3mmqjjpkisN8KyjM2Xs2Y03Wj4pCcG0ac4-jcUMmvDWpmyw1z1bshq95YwzLbx4hIEIiZWy2VFthxSqhYXyFm0C11cbIolHbza01yVsPzKrSes0PM4mw0l-5oQuuMhb50RH7gpKK4Ixcx9mi45rwYdtwnEVzkQPwRtrTyJ8wBocwlW1NetwWnZRhmVLbSNUreaDlizegwpz6Ie-XP_85ssijhJFE0XNeUkzua2323ftA551MR42R53DDJpQfYRs_wT8k-PAHc0JfR2Jm3AaXNg5rxL8Yf7sqgsT5f9a56IyYtiQgzejtRVjVKiNZOMPvFmaSr-JAZWhnuYlNMyHbzf01OcJtRqnVi13D8zkcTQgafF4jRCtYsqZ95fPlaedjSdgulfxMYA6WoORhk2dpcb9xEiwfwc7OyuS8MmMSAoSJuLpXaOOc8hjeimhUreFLxdaBMgk6Q
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: AeLBJpHe3Gtp4jUNCDIlvjJY4uJAZNhhmgJsD2ucLpBp3HJp2GPHhfFoRaWLxw05BvcDApra7aaI-nQmtSXRAxgQjRCvFfFRS6WSA0NyBbwLs32Bo7UwYlCzJACINrmIhiKDITeed1ISvSHcB_C2SQfBdEwN1Yan5oD8jqVZmCPNWQbL_Wai9HI95Hi8vS7UYqeblbUuZUD74Dtjq4VQmJGXHCdt0IfEcLALTBNDPKAfEPwpKDfuJAyuj9f-GoZ0qJUgqesX
        - kind: bookmark
          row_index: 190
          token: AeLBP0YqelptNay9MDk_axZvBcAWUNj82MIZZ1StMhvE6G6fCFD9tjh1qzU9pl0Tb73TdhOrfSNLcXFl3eF5ZCTvggEYI1aBrX4er_eIYfiEcyrgtjSGZjbNBWIYLaX6YvkkZp5mlInK9iaWy6-2doqoJCp5FU--UgmZeTTslVUW2mAJ1dM3lpie6k63a0jYJM3pbHljxE9SA_EtcLKmJ9B7t8PDz4aPvTUHqNnaq4zsTml1QNeBePJRMrO96ZrVUge_h2DTkr7CxlEgLUymv8TIkTNVrz-U0e83DquFt66C9cl4CxsVUIRu2TwJmEAauOMPBEFv-SojcWT2QrWH0eW5LiOpGKn4uj__dcVdlXRjf2ZK2PmddVb1agMWgsDYrToORNuNz3D7BhVt9knU5JFfMOuXCkSwifHmsIPzKNau-xMMhhPgSV0HS9zba_Cte1er6UMiCGhoQXdtwQ
        - kind: next
          row_index: 396
          token: AeLBf8sLCcHcRhAyjMwrIWQlNPFIMH7mlRIwabCc_9tBPrHl77dzr_fnomkt0b606hjUex3jw0tdAvbBzxaQS0QFwBOdtvbRnXYEft8qpw-F6lPudz8V291XAqOipZTwvABN27X8kf4MpCVWAbWWQzm7qMxhpR3T24R8Ey1dxpGNYzitN1gAihrlEllAoYaVB-wd4CUGpdhMhAPQf_Xw9FFAZD4rPekcRIjBLO9fOs27v27VBHciEWPezvsu4AsRuW-NRggoOALRjpDXm-WHbDMyGEq7TnqR4eIEngwKWBAeRmWzC0RCa_bi5e3q9eI2zoA0bfb2-f5k-J9bJm0izZKxWIvEy0YNq8xycve1U-YB-njHIwtYyMHuQs8LjVsQJiEM-gUBUrrIkywpwMGMgrl1l1E4c9b7uewCejl4UGqB3j7vPrii3Tab9LPfLKbOcrAxeDa6UegUzmPCatsYqflk6vZjMUznrpR3_IsO8FHwTVWWeGsh0KBjjtCciL8o7S9-I1QQmhRqHkDKFXnHlg8hfac7-kk4jikgL8MWwwodbQ6R0TX3TnH4yPcE8QapXK4vQCqyGFUkaGZ6dJp42TY59HYrX3WzUCiDp_ZVLlp_sA8Cmv5tPn_vPn7v73NiX1S4HbmTr7Ca2AS6E35rq_epJm1l51k-XMoAKP5V0X8C-LZBIxILYXwiXNca
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: AeLBTAXb_Kyf3arTWunNA4ONTFYWVdcIPJR5DMQzZZhtOr8BpVUB9oVRL24kI6w7E-1xKA4jQ5aNUxcMYvqf18w__84JwBeVdLOigRG7vAVoSskKbpkqCvWDi9-faCIzuCaKQXbl7stodSl5-eA_0uCyN7gYOBopUwPgoeSgOkPCKHrH94kfPXkqm5p8HtxG9As6nBryYWdbqMYIw7jS36VUi_Ie_scChhgngCDn5jyIyTGPlQGzAPSqgoIr3jfGm3WooX3aggroFXnlNO1qSgjmCOmFRnFyoiwGilJ2b3U-FuEOXdC-RI-3ldretqXi1RIDRgOLnBJcJWUbhMkh-TinDA
        - kind: bookmark
          row_index: 190
          token: AeLB0s4sMDrzgL8Y-HXdJU_YHYKn_3FTDQlMO9QsNv4sEYFExuxfCroEknEcCjokCKHdEbVyrlByupIz-GgXblaKIuM0gMDgRDzBesWUOIERL9RF_8KjuOqJj6HxKqyGji9iMk7qke6WC4dwl8y6mbglxN72TlNObCt5VyFS2qGZ1Kc2W_1s2j1-VsyK9H7I6fkbhwtdEtWqBYyftM4KFDoEjOkuNxOtCBa6R4ZNY9u5FzKd9OTXrD5QO5VY5kMVpIkzop45SfDa3R9s_Wz_3hwSKn59DNFyOaiD4dggdppUH9V4Oiw9eFqFJwr01MiOfSAldIWC7106I7cHsYRZzwe6nOEOv5-on0SxWUrTgpIOYzG0XMFO5ER9nDajMLC4Bg2hquQImmJwamScW51_7RUIDG2Rp0ZAyWbhmXM2awkomYPSUbnp3wOL9sxSP0SQMtJyA4nJIa84IQIT_WphWKW5cseBwckNgcdi_VryA4K8c0JkKTo8biSFbDH7iavv9SNLYLVQnXCHBRv7xs2T8bWYG9hWLBQ4nneaORuHTP_c1rPQkA
        - kind: next
          row_index: 396
          token: AeLBuklvKZjjDGFOOCVRyGTHDp09Udv2z51kigM0B7DA1FBzpQmLujB5wDMbSDm_O_6nwbfI7Rj0SOq4U1pOdNey8ph9-3SsOoE25vYEatmS7xx3iYJiRcul_FoRI49SLEI2lC17iixnlnjXin-DlmJCTAmVtgfOLNvDuAtTalsb_0tSgua_AlQj39V4DRFwto9xB9PgVy9qd8_r5SHyH6Y-zMqoOEQT4QLHaSqvAG3PTvPdZmRYQfaMie9nAOChLXcGSti4-u5S2A1gPyhEOTLeL6wljASegrAjmJ-1wulJmLZfY9WSMOPjpO22qGQGWFvAnEX_dbuWg1RG8QbdORDVc9QeoHAxhSj-MAEpC0Ag5vqxG0MlYSyhCt4omULt2KIuyWRyvCmZKKDJYaL7FNFbmWod2VDlhnr3_FsUd6xp52XUNhD8cOJC3SfUhZLgmyEseWAM8Q6qmIwlLfuwmhYIDuc27jsaRLKSKRSpabfKHwgvO9lzOUvToI3hBP5bPKJDWEg
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          token: AeLBEuIkYV-dbjAXg9ftHsQXaBMonbiDxzEj6B6zyNWwa4Xjlg3wRp2Kcch7TqbZWw7ajl-i0KnVp80WzoGh6UemNNWbFanxF0Ok1uk7wtKCKWyIlrB67rSdB39HRFVkOQ9kOlgRYNE6pFlDsDFHoui16UzDk8UKQWgCsGhmNPviPS4o1v3OPtftvw8uhbAXbZeTombNE7L1kK6w0Qs4ITcM5iNiSazFsbb8
        - kind: bookmark
          row_index: 56
          token: AeLBJ-8FnvE4xpWbi3dRFh0zFqkIcwt6De0shgNuTMXlTyGJ-Y2C9Nf0W4WXjCm_ifelH0OuRrlB2LiDjDsCtthmGN_EYIPjY8vVk71Yv9xKS6e-0Geytw-vYtYad8OPedUaQ2xCO0hzLT_Hr7miq4yrX_xJ_EC2_3vPZYw7KxL1pTKQ3ZVlieVoWMdCBthH67gHw7k8O0K-u6gYtJfmLD84sqV0KoqnhcCrqdfL4zg4GfbLLsY6a_jNwVosBLaEO-gDBOQesqB4un4C
        - kind: next
          row_index: 117
          token: AeLBKuSe0nFXJgwJMDxOHJcCjuFkALvATNVsH2L3jc_IIpLfwlODw-RdbV6xluM8_WuCZ4zXgxU85s5csxs7e0J50QhaU-tfuyUhok1M6u3xaEyXu1WXHVlnI525SAtFMSPKWgX2sIhCUL70FQVNLFNAjpeXJg1PSfy3x0SUnT-Lcf3BAqIKbMmFG1TiQVbWCwJ_KyY-IjmxT58qdUmJ4s_qQIZoZftvoi5SgBXnumJ2NBZyMHjvWyS-Q7FtqRvg_NuTNfEjSF7NYc9baQStwjyOOGS22p4uzdQ4QT1l8_sRv2iwygVC_g4yghS2KGIC52I
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1pItX0CJy63wmk3bA7OoxkAXKsEPrAUL0fGiU4haZAOMkJVstkMI9Tdl3hFOXMmBmN-dNPrLCj3iDv1c2L8o-e_c3aI5IL93YRAMfEx7nEbVwDhpOEEukKa_AgWofQLLrXP-nQR5sqJ63uqA96LJz_O4nTvGFe7ZSQGgA8UQgY7zWLqUaLAhwQPjRMroJ5nfBH1dk_IgzteCsZEsEZAdlPkN0JYnUt2Zvqh_g-qLTYPydM66neRbmxotYhZGorrboe7ZAYBZSB3eQiGH6LXivpXo0fCANh4FFezlV6E0_vum3cjuqs4b9Bjjb1Htzp37uNZJert9VceP3rwGdLMijsHUKDtFj1ohKaiNvva0BaBTNT-yQoWJ_WwRuIVYneMjglUuaiTLWCTXXablLCEF0A-dUlsfxnyYgB3M3yvbRA61BJFmaEZXA-StXQM_UgfvmutQIqsUJXDi546eflDoS6MQZFW9Gpves99do7gID2tLYap8DKNegwvmgXL6vhP4js4XbgJAbwEBk0LGclvYCeykdLbQwPyJsDs0JZI7n-nq1Y-HtA-1KKsbQVFBKwMN0xEtitOiFnYzeuXsv3sUv7ehnORDmrHy171maNS7FJEZWJF4OHV5pGSfGWJcKDVDeg73f1b7kpJnhri3FOqEZM5VhL3XcJC1rLN29U6ENKPJx4Ka3Ax4so6l2jM9CFB2KdgArbYHfJPwBBp0hmcKueMyPC88EQFYrQLfa3PGcbwE6ZTqa1BVSRzxkxjPMVs3Pmin3aRS1CLjbG9arPDAog-E1Dylce
      tokens:
        - kind: next
          row_index: 4
          token: AeLBvPb3g9Fzpfrxw22ACNfR06QbzET4sSa5i9wQfpslk0Dm8VeWwe4CM7wXJzOFk6coVhg6DaLtd1JAmS_VG8gO2h6-OSvZH5NEtq0NUGTaG_xouh6OjRT6Jc786UlEyk9XzuIwMHDd1LUNIA1Ht10CTByQnGz-fOuN_9R_OBpAXkqK43d8Gn3nLJT7bmjkgwb7yblc39ABZHHauElCgJ9ZFQyM4iLzeJSyOzkVEvBdk-TFygAn8pu9Tdt_43cLsNgi-pPfYlS_OXh31XkDN2JD3QA4H3V_quxz0FfeMCSLS_hBVMuTubhi7I8cEfpu0heeFUI2cFTEu7xVWvOfVwaKtsq27rN-z7Oh4pmxI1D-HOeft_Gd0Ks9rRKx-UZldrxb9lo1g2JEdjVDWY2ryre1BC5qRDjnHRSAWmtB7FTFlvPz6omM956u
        - kind: bookmark
          row_index: 162
          token: AeLBiGeHweFH4o6_CmiXvyfodyAnu3L46pYSo5Qj5WwFQZoosRPay83Dvs6LAYnMjb-wcfiVUCCEvsxVFtmWBRfA0_Q-cOlr341x2ih-VYGrVFrxcfmTkz6Z0Y8nqp9NmbgLXDeynRctlACiwW71EPc9E0Vgff2HrC913ihrCf2Wkfd9HViD4ThXeq6LJRVYqXXFplHvEJW7lHR_upnw9CZJ2P8S4BxOye-nmfgqz6csOG-TL03cebaPgNk5LpzEMUFcmh3SqAZkVy6IEXA0PNdcC3bSIYtHhlL8tlnT5n3qfcrq3cKg0DcqmbqwQlOPzkS0u1QIeY-mToVECCSwg760DS6Lqkk547moAAH0gfUDGjdQelaFR2cp48GNNKsqg6wNE6w9mmG-NegZ5_mau7zvRu3EQmz5uV7SwEftT05bM90fwIxGAH-2PCP65vekAKsL1RCckcI6QusmOkJcRC2iK-RsKesH3iACpSkr01zuxmxMjzM8P6EbOtKcPZvABHFeKDsfP7G3IL16WjrUJhkubW627zwo26j9Qr4BfgCR-Ba32lXSc5friPRaH7F6Ss32Eg
        - kind: next
          row_index: 339
          token: AeLBMN6AlYpKtgvfGTJH1uMD7Pp98ScDmysk2UqiPbWgKGVzAGEzNiPdUrONJu12pkQ1rKhqYjxCxDqZJ3aYbA4IDSDrsdWNQBaFoc2sMz5t8dtB14I-ZWXVIN2w3xtmb03gkgnKaHR4Aq-I0Ah2nIRzTqvl9ySfir64J-fZSGlTz1SzBf3obpQnrYZa2RmqgMI04LClB39j21wOiFoYusqwvblLV214o3Fk97J8uAWr9LNR0h4VJqULb_px0ye34BBxVskYvLttNZIHH3WjKxsJL5ONx3vqeeccDmnMJ4SFUfDSxh6Gx-5lAVqusgzt3ZS6jcirVUjmS3VAPoO5SGlywB8Yp1ZKEvJ2KkzV0NfEkD2Tatvz1A4lgFZ0zFcU4U88o0XTctVVB2z-UYvyrYYFROCAEOxR1I6vqKOqmkDbFkfb8v6kgMCB5JNfl0y0zVWP3F-mFjOMNGNojn9J-NIRQ4_a6E11UhHzB0yb2lO5eGDZyouHT11L0upvtwfaFoRMFIdMB7suBLacDx-cTvfY7EzjdcAlVtPdPL_soJZrzPVSJuWQypE5TWh0JyFFY2B3RQIUAMbbR2EoywxcIrffWVJ6GR8yZgs0YdMVZ08qcZZCehTyL5nPaEMktwI1BgKufxtdkg_-YLAa0Lg2dcxo0beGAwtF0ilsKW2xO60mI8YHncDfevrAOfeDUnVsnETA1NLgFc3s-5neoW7H
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: AeLBR2KSj436q6c0LwNZ2RjEgi7fuOb9sCUM3lFfTQbJusixh_r_tZPgTR8tdYcryMRlDdww03btgXiecGQVV0QjADkaUYbmHyhp3bBB4vhNuWtw-DsnJJBTCywQyXYXGnE9rzd4Z0PfHfchqg66QABDe8e_TVzfX4vi4MAxqSe8tLH_lIRpJQCAoZUsGn770vd790BNySnL4R_ELsMe1LV7yzs70tJoUiydsPl1dZlRs_lIgFlsfSnm0_ydqXjnTJHECjQTG_PUDLDOm5aTiVT5
        - kind: bookmark
          row_index: 162
          token: AeLBlt8UenjPxl1Uv-DTZcBB-ufEL16SHWhAeVChIt-H5tB3HClHNy3xXISt1vgrBY1FN2Aa347HlbSnMJOFOxuaE3Gb22zBFJ6iwVQShNlBiiIis0epCty5A30Cw552bO5zboOyMb-X1cd5iIakQAkI6EdK-L2Bn8ANvdzy5rzSa3vN2cJdBDLiJy8GJrJP6c3P5wOzbupAT6FZbVmPows3o4ADJ8Cflh94yTqjA50CcIHAMNoYMikXJIs35D8byrXnhP6fqbOHA1QwaO9uUskZV1VCcgKCY1E-cjc8hgg14oIF6pA7OUryiGrRbBeN2yvrx8rlsE4rv5gRNIre-8rA4BScgfK57ZpxF0VuUceLOJarIViTrV3YRN7CeIlgwOw_cUAmnpQrCn6NFpSicmY4ipW01oUwyquIGqCWvs8ANGc3jrdpbidE3Lx9AaoUr2h8sQqePhGZkvxCsffBpZbh9jXwuPnKmQ-kil-JDJTQXULgS_-8oOcYOHaz2FE
        - kind: next
          row_index: 339
          token: AeLBg2tHYRBvZ_zN4NFCMD-eaZcZtEesfH4Fg-kLi6dNrZHb1zt9-qyt_-E1Om1sF-IDaCCVXm5vfZDmxe4cYVsfzzkYNHxBzPGkx5YxSLm0WnaE9Cgg8vV9KAPqE4LIFPqfNELNXCxZV0tEUaF6UYdayd3yCWUqxwMIdOLlJWO2YMP3_PLSmaI3EaP354pJue77aog1JU5ei-SWyuvbCcjgQPr6VAYsfbZH7KS3bdX6s3EJRPTD1MBnCbAUhfaP6TjWo1H-WfQqx-wK6cJsuGC3zZPVj7xFKdJC2izBXavF4Mc3U_FoQFagWO58G2c5MbkTqpOO9oZgWSscd1xpxHUk1o2s1VT1SqScHmgXF9a0FNxZQO7hXolg1IOKhBv6wWcf2gYWJwDiTgjkDddnX_D3vluOKq9JXm8B3SnQmIdTSF7ZSqnvGMmryCADp0oSoSi5PboBCTGy7Pqo3LlBT07A6N7YQ3tAhoHy5t-53rdb3rbs_IUUdl5CTxpN56mmNCdsTCEnwLzq8AzUqupKOhmhUB2euP8uJVJw26ZRpIZj1puZwHK97k5gMI9MmpfsRfbYY349cpP7x97iT3UBznK3kCIN3jwuGNGHS5vPnaobuVEtAzU6ZDs5lVWo-si-aC1W2EpBG5uSRToj8xToQMPw-7RbLs1MKc7stTZ8ucrVQbPkzmJzx7GBkFirDBkFzlrwCZE9rCds193YxMtMFXXuEDu8Z8qgac5M04OhL26M0S2Q
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: AeLBjzVFCcUaX4WYhgUhvAGLnb-4Dx3Pq8T090WMC_rSRxOwe5y9bAZDBQRyWkrIsNTWc8pUf_u5WTw4RAl9EoZsP5jfG1JHxW_LsKzcFKi5rDmpz7xqnI8TeIT9TdR7R7OwZ4lfUyrPJjUql7YgV0Ka4wWPaSc41ApnA6VlKZ8N000n9IFAjYO0kGmn0UnFK9vL3j3iz6hjCBmdgebFtYHx4xiidVhMzQokHkSTSkA9oFBbTRVsxHDfd-NBcv0zCwSaUlBfIljY0n0m0DUxdGRVZ-5aI-1hrus69ycIRqpa0yfSCjmuKA3E4uc
        - kind: bookmark
          row_index: 162
          token: AeLBioQ4qWloqxpuD2_NJSBZT38idWMlmWT9miUrBtH6xbJWoyhCzL--bXg4NSp6m2AJu0t5QbJQinDUgDvJwlbiowoSjgxhIOiVKgW7uczH68BPT7vm5tNUzfMwaViAVPF-nDzcNJEHI76j1xIfuNqid3e0ODE7REvAcK1yst-MSJPxymN1eULLoe9wIo4voq5yNsKqO9fPvLUv_Ewn4slpCtDEQjpefMKHjbVhjdUNUvhkoR4fGcfiwb6AGZ2gTcBi5ETSuQfUC_5R8_dMZi7AzEye3b_8T1pmgaCCUQclc57e4C54VQlejylZ9PJXW6SIj9ll9VL01z-uKLgC6o0y2xlftytycvaj6lTeDAQjcW-4EfFOhs2_DQunuFqFSkPGiAGAMKU63iP6hVNeJlnIgdKB_UHHz5U-prbsYc5Np_KM5ObLIFdthXK66VjtthwjjOwufjta8w0eNhyuP4WUe7QhGm1R_WSP4vangebIVCj2vezjocVIkZGNnMBaL7xMAHC8oV5VyraNO5Nhis7dmkcJnBxZYPTC7rCZnxiDbdbeRW_KjttaMDHLP6nrCFGh3eLk5eLH8dEBAfL-tfNWIqgWQo4
        - kind: next
          row_index: 339
          token: AeLBVMhDAZahDgWP-twt-4Cjqy9Xh1mMaeU3wPwU71nKVnGW2EiIfx8BdGQC1rAk3RaCro5ScICMWGc_uD6JRsCSVLWGkRWEekZH4EpeUTRw3gDeHIO13Lo_-J17Pc216nYRmifTI44NGnvgS0fGug-L1mDXO9-dOZ6yVXuu7vP6EesR6mnPCZsxxwwCmGdTd72f7z2-JDQpIYaGCN9EWq5YyU0FqAcHUiZHJQ-iKF7dzlp6vauLpptvKd9l_-yQf-ekJ5CGUS_kXCP6zTGZ4HFnhR2KL2ZCpRTHJAvdeL0ijTqHq1m6-LY1kka0WCX-YBkxNkKJ82kBiB7nLt2qIPQhBaR8CfN6FAlXtNKmokFmrpzQli7u2VKKKjJYTdVnFDLkavjVVojblW8HYpYVK3bSQl-lTakzOUyxh5hHmoKKHT4UfXdpMvL_GXJ8HYRVybPbFy61fBSwfxE5IZhWa6XLJYEU0TA8_-1lpb339IBc9LI1izQPHw7T_ZchDWVE8BXzFX7ObCtsDWBHZLfzuw
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: next
          row_index: 4
          token: AeLBvSg0G3Fn88bZmoPPlmqLAfVPOI_wdT_Vg6IdM-hqau0GNTTi_EyBcYLXThW7D-H8RteRSYsBWZPi4iJmkGP8efffuGHfpnyg0XJ4RpOwO-d3svtKQ_50j6SseCLzKxCrli01dZHGrkps6QUUMZK9k7W4ARQ9oa9c0sTVa3RNtE4y8mjP1yFOeOygFt0MCqhy9OjUpao4uAXVDXAlFJxGrEeN728Xt76HyiJ-vo-_RXy34tlvmjCWprjoKjmvYQ
        - kind: bookmark
          row_index: 1
          token: AeLBMvwtkcLEimRVpcCplWmcTGHnj64d5eFtaQMq_BmYeARQ1h2sMevBOKNre_lT31p-gUzJ_yivb4ZznyKfignd6yTERNkhNxmWzScxKjOhwwz_R9k8BYjhl0qmwy5-O0B93eLLrnkxHh6FR0AnM2Nm0c-OMQQ9mgmvan5V9miCdJIpomvfTWBzcMzYZadQ8HO-1IjfqmzsnX3EGTNRYZLlgftXa2vMpAsVLr6hMqFX
        - kind: next
          row_index: 4
          token: AeLBSXIWKCKmjYsFGUUplXCtsqa8ecPkh4A79jwuHi1Lwi33QIM3n2dc_I09ymUz0HkgSZmUMyoE6MfFIdLxKA9mlJ6Cl7ef_XEHw-R2RC4HGQgOPLRQ17CirLMnn8FhMTmGnLwKO1Ohb3OTEJhSvFVO2hWmpd7Di98onPYnWgNAbWf6XlDOAo-rDaae-CTRQ8JAAccV4qDYYVgoUtfxkfqLERIl1Ylg4Z48UQmvzCWHv132e7JkQJzpgV2bi4Vqgw
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: vO-JL8CDCAjdEDeus8XcURcyiU
      tokens:
        - kind: next
          row_index: 4
          token: AeLB2AtkUJUj6WR3SrjYkHIpfV3bjNFgz8kR38xQkBf4Ee9QmY8kB3nZpUKNXBpLlge3XieCkLSHMMkdEQUmKg8p51fc7dsetQSmcMc_DXNGFWb96pAimknXDih2YkJJqnfVuIhNTJhP0CC30NYUi2nvi3eAmzQ1YzjBv6UR6XBFhd_NOdVluqe5orBBh14VYWqvXLXNRQlDKTm42tpB3VN_rLZgq49ldRGmKBJx73QTjV595TZpJDxr6xVa76w2WjM5xN7vfQ3q3v8de1OiDfSA5iDVmAiW0ffURuZPxp54f0GKSUnQS-WBSMXdSHopjvQ_Q4ogYIxtJ6_tQNlJ2FTLzpOPkV3gqG21vSS52Cul0pDQdkk4AHTAOQJruTaROP_enQkpgzhAwa59HDlfG0UIXL6hZFKMPvkMXcPZtKsI6_KGDBcH2Op6Jirrm4jhiMo0Dt4uPDaeEw
        - kind: bookmark
          row_index: 5
          token: AeLBx_14B5GLYmQ0r-YDL02Xn8k3dQiEpkNXq03i20UeQrbj4-C81NKFgbUW8iODBJFuGoVGFtu3y9ci2gB7nmCaXU2WSBz0QoYFpWX0ym11ERf2s0IpZ1USFK2DcdY9puhFOoKp9QqwO8ONKr9aVj8M7kv1Sg2EnQU9nDqMCKVtFVprycJPhQ4G3Dl801Zv2Z0DxQwZqbttXFC60fIa-v2VoJ1u8rzFY8WMa0triuq0rPx1ybMpNo5T7IIsv7-4G1Rwmei746Vr91uBl_ZXd5kVBQoZZ-rxsN-bBA2bao3Jzr3PiDGgPik1_vLw-X1DLY-pLRZzkX4WC8Rpe15ZnllUlpMqh6JoyoimR6CaxGY0QU5leWltbU_-hqVXUsAO5_1v-GbJXYnXqpm-wSxQuJ9dpZLtwkAje3JJFwqP26AEVX5HlJVj9UAnE0vY5admm6nvxq3xkS2iB_qDz90EiME
        - kind: next
          row_index: 10
          token: AeLB38E9DQmLstlq53ESc_oW-3gbPlsFmNa69TEFI7DGv9UAK6KUKZi5qQmK-jfd2d2oUXzZw1APQCLkADr1yjpMK92qNgTJxWqBtzWnoKpTqO8hewSqdEpjU1Jv-y00HNHqqkbZFd1keH5XK_K1dnLiQD8Y2dSrUhLEY2OB5aVdcTLHa1BFngDhCHl-6aEOGAe55oxWTlt4DgfbMViWA2ACl40pcEaO3UkdfX3DQH76NK2nY4d4I1EBbjooVNxLeCclmCPWrWX9XSunjSML_699UtVf4lRNddGc89_Pn3I1-J_SHI6v_ck70dayomq2BAafoVC-PEGbOAL6kptVUNvoBGlPRr6fqmNxhggZHyx11OzOWmCBWNj5kTipTyxKCmXeX172r0ANCuU148CihPZUH4ikGxSLZnXuRpxyQ0OdESORF4wD6aUr5LyvPopWwmIJ7govGPlWyu6Y-fqRhWvVTDoeR9H9AnlctZlyNhOYN-W_O_pbJw
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: AeLBW1wuYbHW3RlHfnN4MjEdjSptxlRnmof8AITwyoWn_nK8xjFMwtBKS_f66ge0-BL3S_RryPMKl_70rG8sS86dYCCHtpRLWMN9l1MRLRXjQ_DlpbCvWX2hr6AUPzGy_KxG_xBU_fr5N1MrB4wMlqpfh4zHNcSfipwMmnYttFUU0ZdRYun5BsP8zZOKfL_7PRytuHGu0uIf66M7lgZ_00fxQdAjQy8MVJu9NJfN0crdhFBFGaJaZKFrtFrcBmMvAGnhl70JnQj4Fj4ViVEiDTXEQvi8HXWPSgLO-lkJHv_G0swVpoLPrps6rHE2-MFu1BgGswTlRnp28loRqoshxCw74Ocb3EwU1afGqn54wojw0fjMBVeothSmZOGF0-_90-zWQB_xNnkfL2i6EGabFCkgvrCewqy3cuHFJUQs8nFI6vBVYu11SXzNaF_QdYU8OKK6OW5QYT4q0t2Ze0hD-gxCCbLUCQLOuzxcsphqIt6aoJhW
        - kind: bookmark
          row_index: 5
          token: AeLB9DJlnl3KhzwW7Ezr7n_lgF-lAHErFaqRy0diYn_gpjjTrlfYmIwOfBlc4Qm5lY5DnXyx0x8dpvXWBlz9Iv_a5YoX4yx9tP15UStTOKoClMVsgznG3i1gPzgxyBTD8NWm7aXLMfMr2ijYjr79XgLvjK_1_pj0NXz_tN5JslthUFyw6XSItPeHNkxOsbjK3bP4yin7eCaqriaKVaYKseLd7kYmL0XieiMxUPCyJCA7gsMuKkLM0M9qByVRVtuttrHJ_IS-SpbX0VcTIKbGQ0vtWb-9QV1LTgXtex1WY-NU2_w0ZgLka3rxOX9WcuD-RVpINhDrhTsjY9cQBU-u_vL3t-BI2q0-xcJhJauG_gWmbUFjUqyzB7yNx60ADjuZuo9ajZaV-f4nW3zcnv9kVqa7UnsYb8Raq01jsBjQy8gm0J7d_TTZKd4VPOECfKmfkCSPy8RqCHH3Yoz3sphO2bgJ-FMK5wm1WKIlx7QqQ74pG07hNAs
        - kind: next
          row_index: 10
          token: AeLB-0wRG1ErWF6KJBe-_rlqsGOYI-AtV52AOIVHO4gjE-laMTCQaG5rk0GkWU_lTUEB2-pJpLosfnnwfNIBGuXsOMg_UrMwMYHDQJTqZF8-SMiuf5vtgHf5MNLwerjODUUxG1y-nHjTA0VP3-zyZMKWC7B93rCGDYn1ke4Xokh2YbZ0V9Ka6Nioaou_FBMsZ2n5tmEVDAOIemie5gmu6V1d4l3KxYxYl5mDXmnFRCHWlAb1OQfTWFvRJ5b0vGQt-RrkSKYebDv4U1iG4m5ot4AkP8a6lc66-aDPh06uFDwaJcGzGotObqz4TmQpE7r9QJyjWgBDL0RXGhgBAPZeEuVOPhTCZJ4SqRJMGlhgdN2N9fPHnDBjUJQQhe_6VzLDGLpoAi7NcHCsEDRVkqIXK4pTfNohxmgm2qpz-5kj4txVZxIZlUqO
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: AeLBSTAH4RULANKMdGm_vlg8mR_711gr3UGydygn5oIzhXCD00831wSsW_LlMKtcmcUWWkNuxdvZz6xGh1xtHblGongFdiczT1nC4l0574Xlc6RnoNFhntPQtorwxE--s8bdA7y0--t-oerqYxLvCnrK8dRL1-bPuN8xSsN42d4Fw4Ygfj70yY5QlGjLw6TBiV1u3mZXwB3FQkIXD-vvnSYMh4fKw7LPnXGCLcLp2VBpomvKHxAiR_HZDpSb-HZEj5u4Q5BL_noiuFRBt2pEfQ5MB8p5UiYChKkhMe-0VpES7Nd0te2VMy0-q_lcUEnCpf6PyoEffi1cazD3ONFQXipt7qqcd6fc0yqZJydjw6kYyME5hqJXlw8NfyJj3EqVnotSxoWv1vFxzb0rmIljfOMN8yzwFXDQ0xj9ChI_19jkv3ZkFBGbogihgZBD4Cjew1AHjAZWtws1QrwYdWOJmv6oyIYSNEbAKYeowtIl-MxLgyE
        - kind: bookmark
          row_index: 5
          token: AeLBXcZazZaGpxUFHX1fZEZ5lZLZBNYs0B2s_JH0JlB1hOH9KzwOnFc5SFsBnt2Jac-GXRJIDMkTPhN_77KIT_BoiPADlJo44j2MivU1hV0BpgnkdlOBRWS_XuTAD5Lc4Zak-B-22JAcOUHvgp_RCtS1CkQJ8tP-PWiB-YwDta_mHR85oaX5a8K17AtCT-vi8g5aTUILxTFlGij6SwCV1DrV_qTOoZr4nZLaGNv6gXvP9O9kKqdWsXQUGY_YMu1hvhnHgUNXN7Hzbz4l0BAD8mmmAa2s3JSL-e_hUiSyuk3o7-3Q09HkMh36iBHy_Aiqfojb6smjU9s1x_2KJCg-YOij9iKs4B8IL-AI9Ql5U55ybxIcL1aN_fkFrgxj0K2Bx0Zm_bGUzt1wRSKjIdkf_xejjdQt2TqeqJoFcAS3GC51kybaL7xt94C52dSNvPJdKamFrIoGVeqoTwLCf5CDiJL5eJX5Qk9ZWQnVPSusrG2AZNcfNA
        - kind: next
          row_index: 10
          token: AeLBRwQATBsV_DsoBg7aOGHkahEpUd2kWjBE8o3ycgLzrHLavIVMwL_MYojMjJGn4ZdptSbQVRvaZkw9nNqJEpwnUeEJ4doBcytvLRbXzMr16N1NFIWLzYJIMVIiEmqehtCWV-fDvdhZv8FsEbT33jvL0iXPg3C49TH_n2MT_BDOcNERCbknojJcUrnFxh79Lhf3XwGqdRwTSqkrRAAwiuYEPUIlcJWJEs6KxBVYti7ktcRDWMdyH3HlKQF4eiFw-9KFOyDhhORODf_C0KbmL73JFgRLiBRPSbdMOuD6qmBy0TeHR8LiCbpjIZwISDc5Xnwel2iSPwtG8ZDGS2I9UK7RJG9Nkdswe5U3N-atLvE1ygNQ5zFeqHJj2xuYLlubIZFcwj0EfPD3-fh1vMQ
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: AeLBODgbqn9W8o7Ql_VjGiC7-kqo2Zs-gcGEOJhSJtvaQqTM-UDGZCFmRL5dV1vgCB1vtQ5T4wC0f6iO8jacLL37hhBP-Y4U9r9AZOVU-c-bcsUjCcGMRcsKMHVF4r8DJg-zr0twUszBcfzYbkiStR_ay9yyQa3nmaobEyjBmUqUbaOP0aJ0UNece1n_7g
        - kind: bookmark
          row_index: 220
          token: AeLBjkkYApcYX3eL6mbSWsNRjWLcQqgcuLoFazICg50P90n_BtD47MjPMQE7ZQ3p1WExeescd86HcH9kA0k8ZLBgU2NzlYsGxl48j80D7m0QkCpIYhgcs80ZhqUeidFwX4mebtjK_Qoxd-f1uv6ZRE8JtgICn0S7KK7ta7aqp_esP_qyP6dyrUyn4Ky-FkQebY1g084Z39Em--LGIw2QLMrzjBApSP256KrHPuTVk80hhr3J3AKSwq40pmyJsJaUp7inbMRArqpBdNYGmJNMgBUVoZPP150vfBm_I7pPyM996cXjPUGHiOIULNn2grkq0KdQA_Ts6ed8m05Vmg
        - kind: next
          row_index: 460
          token: AeLBsORgxSikI4Pwj1DQmiuJyYLD19HTQUoxJygvwalNOxbAaJ-hIBN2zziDaNLsRzH-iDsHJD6Ufc07xVzQu6keFe2Q787Dubjv_g_9yfY0rs5jnemOHU8FFirjyCi_rmbd1JBk6JfN5n3lOZYMkwidmKheyH-umITf6ZJzztNrAnzB3-yh4XQFvLLq28T_6Cn73QSPn1ImWTFXtFsNCo0Vf5eXEKoNmF8YSVZIG2FJy3s1Zn5Wtq2f3AloCTRESjhs3UzbAr6V8eeoERXSi3C1hAnfIqF03o3u-bVWhwmf74YqGZEHMDtBVqq_3mEVLl7Tul4QcqW0tjEH9MqjmUzTUkmOjlB4w9myyIPlp6gZzsRTzUB4N0wCjn-yd97qgLUQX50YE-2tYDeMqbhfjkzHbRgEjjUB6Qto_Ntw1bdAiUxaXGh_gwroqhhmZm0LIHUhyCRU_kr95_P-bWqqH_GbJDuzIJHGP2fYwZKgia8-1Qb41w
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7s0h6bajEHOwqQtzTrVVeVN0WBbI9oAHidv6dm5ur_e5d1ppuExeQDi2HiK8yKP72YW3bCv3h3j8rRzdMLs3QCWyaMyJ75fTDg5unzeBhyZ7F3IRAzkoOo7B_ET6kdRUfO3UbMFMg3d816GCQrWmUjmuwO2hP6CSXFJy5cI0OlqD3JIoa79UgBIt700cHwDIDnEYXlyblZXNzWP4N72HgtUesFc3Kzw9wH8H1sJReht0_y0gg6mGEyhZvV6AQRPWu9H4QPBdTqV3ingVFyG8cpL0ow0Iy5phkdcy6vF_LPTE-EFhQnC-P-BWsK6ICq_r2RXagGbR1h30OqFumuUzKiwdfed-CxUzmPkSq2PnsT4n71cpIfHXEpSkaImFlrOv89p34ObL6Up0C5PltbI1ZuQiOz18IRxDE4tfIks1QQBpElXV5VXhnRyJinxME2-og0kuWCftEdaxDLFGy4y2k8v47wA4vreFghL60ijn4GTkS5NyYI_Ig0s53k4LdeQ2gD_mNLaSelnxI6Ps6MZA2G9RZJ8vRmspsLY7eK1UVFjtFSvEd60FbbQ6j-hNl-lFKsfMuzgj2ePH_DSaB_0jP4gxzOgPbxRP5oz3GjByazv3qZlSFbH0Sq1GAzPa83p9Pq8tMQITxpKkdo7Aj7Jh9tTSqdc3_buGWR3CmiGN7lr3a0hQ_H65hWBPVTPKxKbSCzQXv9jCENYHZwVcRAtscLR9YY4r1WgtGdfs-6bIE32dV91RCF5k1C2T01US0RuII2j83z38IF5ms9aVS_Uto-RLzyxCSglkDO1WfM1o2qypmeuvFIemChNL35s55Me7gAbMdphYij0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: AeLBSEM3xgN_wU5BKAC1Ny2nEOps7cOQD4-wl3nd-7ABVjRdjOsOKQMU5m8Puyhqep5_qfVTVcCuTdbY6fJ2Eb_6X8hEBpA_bV5SosB-GUn1eXRCiV9FJaKZENbH2ACp-p5qKDqCIIuLFWqZ6iWiOkf3cQuF9bSauMPsHTY4yc83YY6oVFSOuCeL663CMweHx9g5Lu7bEI97bHcJjEXft4LFrbZOWzGL01pRVB1RY6skaorZzi8ON-fvjet27Di920p_1rJ5Qz0GNVHDznl980lb5JsFqUcwYwJZBwkZiaX1AERKkA
        - kind: bookmark
          row_index: 325
          token: AeLBRSbZAp6QO74-64k0QvvYY1tkEGlFedrQ5Xah-Fjizy3kDFuRL0hz6Q59dRanz3h-j9WqOB9Vl1i6Q83_6S4Ov2-txDFc1UcSB3BSmXGRaxdg9SyrXM2WH5a9-nUuQME35rUgi8knJQxDOVhns2xyMudjnlyRKteh7_ID33NPWfE9Hr63bwJOSYsE8iYv0UNjIU-ffogYQAZXbdzyFbgFkzNUGvdrNhwRTMUVPRs2uAM9Y3ggBxdE9PQ2ydT2-vbMA7kV9ziIh88iSQfpOtgm9q3PAErtfRN5tZyIPF0io9f0Rld1pZChxltt7ioLCWUXrfO58vKAOelCV4c9wcLnQe1Otds2jnJCqihIhg8F9gMJ5A8cQynIznU6qL-2tEC0MpF7wb-xWSRpgizk
        - kind: next
          row_index: 678
          token: AeLBDXlxJUXGtNd_DyFmE_I8xagdH4oGSUdHArNnkuS6-Yg4U0Av5b_jHBD2jvIKL6qo46efTcjzNGGZAQeNrHb6hkTXb0ck1UcbmEYj3InEzlNy33tGgqU6f1kv1a_fcVsYGA8FBfhSHvwefBXNZidpAs2lMCIls0-_SazWEGKyGz2wxf4GQKBS3hZ6fCMKovmCvOkig5CmeSwHd4yx24Io9UtLEhvyl5Kk_Qc5PFaRqXyZT-b9-4WFCcjE50WY1Lo5CXQOxeP9Pi0iUWq07MDDMtmKZZR8EchVCVUeN7P7cYRjl_ZWN1EwA21BNRiWEX9AWXsufYSDeKD592Lc3n7C-sr6XF3p700GFIkavrTkiG7tITcxcW8kicGALhnyjiSnZla_y7p_4CUqeemvLQN5_wCD6vKGITjnfYPRkNztoNF5BK2mDioN8SGKN3dJOIuqqZwUijvUECyS2OnBtFxRR5Wotw
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: AeLB2quO3QLno-AyHRbmkWdKue4nhZfKApA2NB_1s-wRnEGDem3cX38BMw56LItoMgCiJ-icZPnWgMVWqzTrKNzRLLDzqIIdvsuenYc4DcZVSwovUsJMbApuT-mcTRMART9O4IASI7-OM8nMVb6hyrq1_VNYsolgyW-zA70hwCfR-NjzCLHgNF67hX54ZZdWN8G9NrPdMih3-gjPTMXJPzBz5BEeB4pC-P8PoLz5FWUKTpWXhNpP
        - kind: bookmark
          row_index: 325
          token: AeLB-paxpSq4CUtM0d50sSW1okknh9POPjgBra5XhGOI2sJIJDMWQgsPAuvxg7oHyWafO_VjuyZ88zwpXLx8Cay9yYcdkmrOhj66SpVYhagXLqfwXEX4F1Z0QA3dvsooOjkW_mmBy9j41MWbRP7svAh5CTR_gaWzxPUUNrEjIB3IflIp-rQ4pTF9jPCMF4N9Qz-yL5tvs0pzlKr1Umog8UZ6wu09g6D6G6knZ2BVdj16AY6caBXgqPDXuJE8gM1qjETxq_tA7yriI1ieblgdU4Vw8Vhd6ChKLahqQCaf8DNCsIfUPgYROiiEYJAiXC1gCklOz8KdcRxp0ZFWWd9j-fdnsU5RjSmt0gQyAuzsX2evGKpDKRdPcTcWkM1MpeT1ESPoG825-l6eKy7APRYLo2mv7XQj89xg-UdR-SxFPzwEijFXmvvCe5h60CWXrLtgEHwuLmiZ6PgOfJKyYdBxhDMj51F0SpSmDfPEo5CXUfVF8NQ3POoRKtslJclzymQWdMltbpYbNd3RJlxYONT0yZqIS042BNoo0PPrbmnNVPBNdajXTM4rC8oYXUQAsRJdd2wPH3rXgp2JVMhtfoppmTn-Lb1jvaPWk-bdXBcDJJiqO33Y
        - kind: next
          row_index: 678
          token: AeLBpgikpyJaXbHPqthDL18yjJeJ8RvwSr9Yjw4lM2YN3w-NyhfzIZXTPyS-M_tGkL2yQHsa1tUk0LCpZR8t-szsBfJXncv2vWH2TR02xjjlFVtMG-nvW7HaOZZynNKfb9bac0zDBu0wDVOpza7EKl1uADnzQvcEyPcM6L6-2AiG6-8L9jaS4emDI7Gd_YD--s6Ww5qDo1umEvxnn8vwduMofAuPVHKSqumZ0hwbDaYYZ-DxdvIqJZKWCung4CRFtZhDDbkzEs_8tG3CUtiwU4i6lx537RxAueKrNu3cAq6kPMhNxZJYIeqX8ZEim6i7nCO1KB7nabAuNKiJxQHWxz4PURaE125tsBZ_NZo5RDdu1j2iZCGtg4XHHDVKyzzQdX2Q5PzdFJK7b52UBc6JCP75S8FSFlG2TXMkQEKmACl6ZcTLVbtyCsB2B7DkuvCVx302GRZAZ5_IZEZPC0C_pSfGdmT1LNN9rzof2XfwGpapT-tSNdPuqaTzmzBi-J0S69_XVOlNxrE-U73UTniT1VDY_Y_cK_17ZR48d_7kZ5ke4bxz3QXhiiM3VT2R4rnFuAJ_a_onWDWD1sKxkeNuvV2DPE_Gyc3zFN7NtpY7DUOB570wNBPCVLaynIK1s7RLAi9HGf_qQmfkxftv2HVIewtAqliIpohdUBKrq_EEwp8hNK0nMrqNa20QgxPVnEgq6L4-HQcFuUWmtFjw4o8VeuQQTvimHbjLrJLXHOHhOtXxB2hrhb3fja0CjpWDE9UJa1dRr1PxMGWng85MYWiAYyiLVq23ZUolcaADzhu5VHRf85jZbImAQS86J16mmsKlsP4ae6sFRgcpqL04V9FQ1SNhKL0xgEsmvNofOHfdoene3fKtww89Sg
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: AeLB0vSFbo31b17pu_Yt9PisWWhwnEp2pLDxLpQS2EK8YfnuPEOjnNdj2qBDHLXQm97gAIOpIndmG8Y3JtY4a6Azfw8pECjvcCUy6DpZPkgJOiJHnHH5Umlksu7IVTk5CNTJaEALDuenjCGE_9dXueDbU3OqTGS1DhKsYBJ6UWkNpxe7-ZSQJZmtmagWXXsQ9Zu9O5KxTX1yVKc38LLBsOK3WPbnAU2ZPol3vrphA18Q0w
        - kind: bookmark
          row_index: 325
          token: AeLBdf4G7Phgi2fBdoYGP9S5qttVEYFLp_-iLfiDFWK78huPhr1vTBVaiZQudgcyV2JHO_qp2s6DqIg9ukTFfC5WwWKynMP2lIDggAFVft2btidW92r0G3EmIlMFBf0XJYgbblnbfaFEznuAsCPqRJHeNLRvBfD0LdSk1Ex0HAU8hiAWsQzp-E4NhhsOjsHfAE-veWHU4XPb-oh55HbJpmrdo6x-XVpOePYYvuBPKVqyoAH1WvndPqURWxyQO5I1dERepn2x4spyZQxXQb5S7lZM_iC9W_oLVwdS6DqtY7799oaudVS0j3ck2jmuZNgoTQkVzdmvSF-5G5sWwPbX2aH_9xF2ThsLQ43oG3aiGNPJMC6MTLcnwEmQMwntR2NKbbz0QXtyiL4_BVK0belhwc3TOVuXT6nHe_mQgoGY4AObRv2Ws0-zdurRyhd4YlqI82riP6n1LXVxJzmG1XSum1abgsMns0vv7ip5FlWItPLJKhfFhGiYRQlTkIe9CvaHqh2zEIt8ZTocQ4ZEyeAoDWGz1rFiymN_ciptkTo9MJT7CA4K3k4F8oq7V2_gphgxuGYXkK_b4aLTB5b6bo0ReCOISWXtsyIGamLXn10sLMMJh1y8
        - kind: next
          row_index: 678
          token: AeLBqRRaT8lI_WTkhUcraiIXRl1o7YXCnFH7e-scE37NLDYOX7LhNevBFXa94crCqCDdD4mT5QziUNDoFVmdSkm5pffTKoMlQ1IHnFHGgeNuwDxaa5GvFfwIHruvku6pZotiEeGG2luWJtNNfdSx63AZAYDqeBlLBXE4KiyxPyzAP1ju-UcXWmJ8v8kvbLFLvndh-ZvvQ4ccPrrWI_PbS_Ue-qsrv609gD1CBCIbQXoKrCiUzXijobx8jJm9MYqly-Bus60UL4zksI972kjNy-8Maz06Fisy7fPoJBsiYv10YyRmLufE6qQdwiLkV9n-17hVsXHxi1K4dd3Y88xDbWN-E7zolAspYOSRbnrQMgw-0BoqeXVu400nOVfkiZQfl9eWnXVr4G1xqKPZKxy5Hjwe4Nu0fnsl2Qxayua46h6lTfmpzyS4K6fIhGZLecR3jNG303RZDlsoQPd2Zb_LLxWLxqHTEzkOShC1Wlwlmq_XGSWRBQb_AybqfmMrJp-NdoAMZfZMqozgtD_jET9zfUaiP6wzOOyXj6CUN836n08xd6qqMLQJnZYu2OrjZo3vzmcowipiIMRkg4p5UvdMIf1gwLHcxLYD6XreMG-HVk-P8ANMGSfIeGvlTVhxf5e-ZCO8Mxk76VpICwNz0KjbmafXS4WH00P9PJqJ25R8LWNvmNM7Vy0QIuNvetZnOkjUck4bUDia1lFcBqJ1C2UQ3oHF7Qb5WAriIpsTwnSSSVMXvB44MhWOVMaRI3Bams1U1mT08-qPZBSbA3eYWO4MpbMkMgNfi4g0A-pgl1ZBQSLt9nQ9zDA5yRdzRrlgJe5imYNJtlrlVXh34bb0i0cDXrKmA4qGtoZufFh0_kiqEk9lLTBiPSa2bA
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: AeLBYS3C19rOY_Bj_gEe02DzyEqzY2KT2upSvZNatkhCJHpx3BizYusUruOZzi5vU7BcKP21xb57LaUTDDCpJWAHVN1-rgDrtACqr_zZbBu6EPjLb1n8qO11zXasDPts5bO_XA_MApBV9LUjKN5Zjyt50dqPhaI2YMDIohRPQrtGnScMhuSuXyiuwgknAJc
        - kind: bookmark
          row_index: 45
          token: AeLBVPk06npbjcPamyMbu2_HMbGkANBb7faDyJCUCknqVjsv2lL3InTrYrC_O9tEIO2aHKnRpw7Lce119jTNeviUw1sO8q9ZL6CZTSW42rqyDRZ8j_N2EyjicLC4h7Cv0hcA8gY-1BE8FTPp3MXnd2qr027jTYgSyX6Za8zTGRdhi1jVqSyP9YalPA2A6Y7XAO6rAND1-q_dGnpLpsAV2iu347ICPNSjnDM
        - kind: next
          row_index: 95
          token: AeLBi28Wmk7j-jU0J3lgoLdADBegRJ-jBb6DZ8PPQCsn9IDAfmqg0Od7ofdbo2ixnfiQ41L4bm601PNS2C_edBFSbkKE-JaNP91kpXu2MwsQjTacKVVU_c8JfNXjzpeabrmjy2oWeY3S2MmIM9YcHLXrMvhMlOQj2AFqfNtN6i2Uh33458cfL0E0y5rYWKU0LfYk5JDzXxEWAbkDv3BVcWP1Dop_PU2Nl8QAZSBaPEGx3VWeNoFVIxQQt4HasrEX9LvqGevg
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh5AG93JmNJ4XIjFDv2cTp3d4osiRmt-YMQCLMDpWbGVJwKHRHDBcxkdcnDtrLJgTwFMVLlhy13U1nqdw8lVcwzgzmvtlHBLGoS-ku0QmkfJ3mC-ofxor8WDtS4aKPy6cXh5xDfFqnKbss9vhOHkSckcypnTeplJQiMpwXE4YXsynwlJYyoT6o_El41YaPpAJezWP40lApHb0kx81LMrHlHuH1a8HWg0yz9_kehUNnVhqyGqL4IeVBbd0sAZ-ExCMiPQdOjwO4FSU4cEEH-8fWdiI4zY9OIN1aV3wdXfOVks9agGjOzoGorOLfGoeDRfYCuSNz6Pxs9vIAhWCw574kgLJ6RwdXmnI_kM-dz14nITMJ5VaQYpe7I6DqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoPUuXocvyHqZX752LtXImukZ3JPfUS3nm8FhX1u6BGKyi8c-6H0fdDoabczxRZRa-zd2mLSLE5NJlHjqfgLjiIdrPYT_E_Rf0I1EGK0EqObJfL9379WKg8gCq7lIOfE3l02SlzO9dj7PHCdcTlIfuTeVHjntWfKmjtprK06jKUcjW0nmc1WouRs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6v6aERfJ7IZGh8lGC5RemvKEwbx5gWIJJ5j2e0RJq7AlkkTukEN-HphRETjq5s61IAeAQkN6q8sneaRYaSO84cyxX6-NovQdKJOrqmaepQ0DdoyS0IrrPnnUkC_I3PwMliKXU4sjIOVxvEjV20EsGCrLK95EsTFd1CdRkKjUCJrcg1bU6NarbAN0TJMsPN3zd7FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvQ_O8IEFGTHv50ndlUaK9eRgJ6cQqe-D5PGxyC_qDzMVi2BkBrUxtguPkQVrGz-pphtG7MgPaYZh8-IBxTsFVHai0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: AeLBMEZsmxzXRTzeppvboa-p55y5dRSmp7D7lHbiezvBOD_0jj3MDc6KGZtxLqZU2C2IFqbT9gD2XGzxxs3B-yeAR8uVctlujiimfFDx5VlsCxwfquvSte55dJ7hJIOyaFCYzC_3peebNYzU1qg0B3-ZSuF8GzpgVwokO0gYPG10idosxHvhokI-GzWRS6C4JfOahxqhfhaGU1sEWT3sRcFI60aVXpXcLChkzh05z99VuFaSKlBgbMlITyIOErMfAr6cncxxg4SQSbqI47a383kvg_nlBVNl98tZE9nqvMCq3lvt7_3yyPZ7cdMtso1jS9MyQ80Lr64n7XSSEjZQ6YJW
        - kind: bookmark
          row_index: 240
          token: AeLBSf6R99n9NdZzcgEIQaviGlhJ7q4yCVPsm0OqkB7h6b75ei93r-U35n9FkOIzlXNb0aECmx2UF_wDnzS2rFlyNFnt7UpHYLviYu8SLa2P1fa0EWYcvq5sa_QwRdSZgiKfEvC_fupdClGninHl605DOaFS8TJ_jJCxj4ZBbWi5wXuE6xs_lGcZUSyIADtW40Gu008TKFMu4oBONI3j6426gOPHZ8tB1qZBWr3W7dQvu-Su303l1EEso1w-VdAFbPLe-IH-kgsH_5OebZxPSr7FNXd1LV-M3_O6lU0NJMn3fvGiKUbFeZlJRIMz_5u66-xEp_y1wYO6FKHiAbmOKCWJczSkVtDZrKxrbnaSVfGsWNo7ALxcpwyWtGWghBrYeAEetJ9fppagNVkH-3F2iaetO-n_dh0up6LDqzYFW1s6a4Tt3rDgZCFzRmFynDQWwf9QkLOQn3J0sxntnCEZJb7M-47hlBySYgPXWtZ0LL85NdblvFGlLUmXtSYHHkpZegztQUe6rizWwc0QjSHKFvL9NbcYTcoTP2FEArC3o8k7pcqlS7zKorJyBZMrZHqbFib95PPT4h4zAxsR
        - kind: next
          row_index: 500
          token: AeLBZ0ng8F1BW54Y01RkUxArBOdjuQFeK5JB4nolL0iy7kp2Fcpfl6b_jaZEmyeFldAi3LRVziP7-rW9n_ixiJnAocf8sh03JA8zQT5ZQe1OOhEtxNhRpMHMv1kpPTEIPXZ7_AX5jRFbPAfZGGrBMgAir154dX6gfSAvq46vYNULOAHY33BDpdP27XCn4J4w3R0YQ9mUtIRKsZnqoADWksZIEPEiRIdZoYWJyg9Pjw9-aVGfgHJ--8I0m_4kjAn-m1LBrwq6eXROnzlSFaSczSgGyr2kFbiGO4--UNpnYgAWVGvj2IsdELoXRGef498hkPeN4qPkdLVWaJh7CWovnWHRhXlF_X2ZkbV2hJ9IHEq9gjwYDutNw-xQNNRpHliM7ZjvFoWvDz4RLXOZRVZqW-169fUHO8UhDYvbXAKJeQrtpLD5tiilJMrZmt5o5b2Hto3gqmXvYg
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: AeLBEzq1cdOPpplKswRUoZM3yQev285FI0u6-Rmn848tzuHjbHzUrHuFrml2xh4GKNLGc2pt-TZGlJOKL12dDaGYKHiZ6eaq9TB2oVraFDsHR9JIau5XWuyYPXRqNy6WmYdKsXMxKioDjZcLZJ5Sob5W6zah24plRS_l_xv6kJozk6Z46iJVPebdL0iExZRsVcPx62KS-WSQXWpczqHUlRSwLgFVQBU3D7XyMto4Xg07DnJ2RSEi4XxxQxTeaq_N4kgoxvNG_eiRK_RCwtPSCLUAAO2enT1zqjdUzPxTMlYXTWxnDJBPnTEvRu2EhjSnUl1Ta0M81C3RAJg5yT3_fpaL0qHyFngTgA
        - kind: bookmark
          row_index: 240
          token: AeLBUhX-K7PPtQhBNb6DLjiGTeSpocQjRhi0HSBBsJ7wo4ox6Rb0DdN0IKtWdGRFp8JzFN2KyQ4yWScV2Oc-vOo-K87zoODuAERLQMj3JeSjH0b0SaMU1Nr5S-4-Y6s_4rIo8JrpfQcImxHBpwJu9dJnTrL5U0yJkkqGk659SLlG3eQEV1jQ1RksrvhDih-pzWMXbTQbpvFkJcbvAMefEDvyO8WR5UbSQx0JrB89vbhSHgeX9rSi6HD09sZm9893r30tRiNMh9Ghkcf1WW_s6aQ5hW7TwchGVwFUlbDgXo3bHiW5rzbIxpEg3oVL5kQXwM1Pv-eUo-SDR3w1gRoaeQ6FVyr4ccZO1pFVfVmPnmrioCYhs4jHM_N3VULxAugcgyhN47jFhUjAfVxOghY06ScWj-6mfeMRCB2e5JcHcREPVjcwZXKNqg8xiZzyf8etfuFG_-clgCsfl50GTepdnuLz3PaTdY9IdE0-4Q6h0zEkQ0XmczpIaAyOqeAj5bqzb_bpWm-71echGyl8Avp0aU3n5Cenx07FkSEUc8Tmk-p_0dy0SbpnKkdZPb18FXmXZV07Fx7zjtwrPfLhO7GBodaERejHQ0nf9Rlzj_-ircw4vS9NtnN_
        - kind: next
          row_index: 500
          token: AeLBPb8OMpoCx7iwZGuj6QGl19bdN7yYPVPsntdXBvXYfrHCfWONNQU3565aE44sofZEjzVw8zPH1-TGSKTwGlV2zK5PditdbbmQ0LtUGzeEV3R94zmMfLswmTrccnsJIvfUIyG4Dk5TwexJX3mvMcqV8jQpoFglWNKFYl9zIu068-BuP3LHB4eKOQFAHDBqxFfg08piwMPqW1BX92OHdUTNXroWN30-y0FBl4dk4JsObcE0ZdwNqoRcTNMZBTA1yB6o-m13paeQ5O86StK3L00E526CNuv1LmXD6XQThyKLsvGvKbFOpBgVZOowKxAk-ap9rNdksXxvDADFun3hGHh5D-sPaUR0ERHf_vhCd2h2y-AXjcZ8NaTbxeAIajQKAbeaUSIC9uLPPl_6p6dTXbvAyCvd8DQtFwzSW966f3spSCZa1ww9i6uOooMEUOlhiBaNJ3u-h3P9Z05HSRlQo8JaOWt6cBU_SU3I3TDM7Ha0oIDi6CIrO1cmdPoe2SVLDVtbXOtubKo5kx7w4bJNbwRsZ6Zfjjknm-5FS3uMNMDB4pSgQj00hsDkTFmF4kPNqPdHp54mL9dDMdOGDwi-TLBd37abdCZ0WCQ6vq4fEjtJBwa4eHtPPaWdbjhLMW9x9YJ6gq8OfZEAxefx5WOmRhrvjUWUV660u4qRCdnw8tVdtG_Onk16JD2g4uvZcDiVt0-e9Mwo-fR4rBwirLBBdslWTVEWeUOaGnBULZPqzKU_sX9Aw5IL5c2SL91t43CIU07_Siz-GfAZiaFCEfwQ2RTjoRlAcyJgkpIjhSIwKZwxLlpq8WM-BkAQxvUi7ibajU7iWhMcbw
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: AeLB15yPqrpINxYZE_KIVrAY0htrBT3uDa-_FX0l-UjcxBFY0SSKpjsAywli1E_KUz-9EHfU8f8vLG4eaeoB67wQ88JDaUplZS6rdYRzIPkQt4OYnZ8t7HmIrEMf9yWoey-jbXNcIAvMcuMkuk6rciftOpev3O4HEgzg0Okl3VyFIROMYFV9gGHi8XI4v_P_Rg4JlN0MCDU_T643VXh7nH1TqH6fG1-D-dFg3DueqLwkc04oWgAgptEBbj3h
        - kind: bookmark
          row_index: 240
          token: AeLBvYmyyEAfAWIvBahwlyIUTwrBHfGouiHNJ4jLuTMAzdJ78sT9XEbSFc-VOEciscvf9tFjZqb6aGvXy-8B4moaG1V4dzNCKnaYpZCymkZAkOrr5AVNOArXSRWd3oojOeNmB4GsJaDVo8soRm5op3xKkAEuMPIl3cgf2zIzL37ll3UQVYXFdyiRcpknpsKHM6N5vSrUY6JZDezwWCToNr8Bju0KjuCavtNEgX5Q4Cf1lBPDIMlDMsHgyiy6o9sf9a0-m5SzbRv2lD46HzamhGRd6Bl6OOyF5SVDs8LXXnD6uF5lkJZfSrMebTJx-p2j77tQ22GdgBzs2I5WhfNxXru8dRYiHubSes3MkkY4f1LzUx49s2Kfx4HqW5D5F-dc7AA7aYCNp0nLyi9ZFwcVFtj7p5BPAEC5udwNUcJLLbsGfiBMDpT5X1liy0dGceVYII9My-GKOUz8yhqw5wL-H6jQXGXfeeabVT4IcDy5jrrZ0El6miteMp4oOh4qJG5uqNXTK_uv9iE_zhsB2VCBSpYi9TsTiCo-N9Ke6WRTUR7yS6SyGtFfotBszAwVk9jMUFW9J_ZLb_GSNten0NFfbZbfa7ZGFnzkNNfNyINi27e-IRxN13xjJhz-SKgJ
        - kind: next
          row_index: 500
          token: AeLBFDK-rHkMnWrzqn0d5qhZynLBET4-WiTY0CFmiyUySwA9uNuytjnskd8ts5clcsZGaZBRi1d0xQbFB1gaIDtV7D6CYMY6EkyfNNvl2ophXJsgHVC9pfb60F-pCCeT3UTFF6xpupTZqF20LS372yokSs_M4uTiKYGABQduDC4-tc7ZfzfAuPZn6bKw2ca4mD1jZVzoqWqAIhs_IgV4LYropQFRFS0mpzUO5bvKuIsS02CfuRndqT95gn3Q3sXymAHvg23iGQvHVra1Gf6zH0OcLT7HDelNjeR50a27S-pYGV2DB7fx4LgVaQIuwnNc8oq57D-Y4uGjJagzZQWBnE7dAwcfXuirWFRIjTUKq77Z3j5KNsP4PcntBcpdQQure4vFThfTOPGoiv3mhnyqLZDvDrSpYusz1osNDadrcYLmaLjFZ4__H59Ah89j_nmS9LENU7zWHFXFOCxiPGl3yepGBhJ3YezHwsqHp-7dAz1DCIZF7NGiH_0bWpI_-BNeU2divyPfVNxUXmOyb0hkVDLu9sXRnjQKcr8HYI_ydzEczQVz4KjyyHC5dZ6YOljWuHlWHbWcDue_mAoVmOqe9F_VY9M0M0S7gIp_LskLpkKHyPHNr0pTYj0qhpiCqENz2UqXi1kI4nm1Bvgc_i0XDkTE1fx80oxztd_DOoOe-ln-V_MnlzfPSjTNlAMiqsUHKjqASM5XPUsGHcH19CETrtMLmk5SZXtKDAXV2p6o1o5PymYhfMtfUEkYs0km81FluZvK8QzO8G3JZ7Jgp5uVDHvPGFefVfe9indmLbyowJthacTGnzoaa7EpOo5nodmCjUb3XKSYakS6zM4
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: AeLBmtxAu5c9IycJ_lfvBcQdfAL1tszIpx_ox1NlZuSiFVthXr0Fz2IKYipAS7PPMkv0zsJ20rDyR9y_m_xJEQdzGbBXQzeWG3CmcaU6EFFiSwyt5HFZ-aKU1oR9jVe0f7-C5Gq-fxScKCK0YD3REisdlA1R21omW-e8l0OATQe5eeKwUivMvOHyaVYuRY7GZoejZa3NL72Zi8J5Zbzlm_VAt6CjOLY
        - kind: bookmark
          row_index: 3
          token: AeLBw6qcDICv6gzmnKg1dKB4Kgwo0fsWHtoseqBNB0Ka5oOdK5xiUb7jMU5H7lBZx2lV3bdgYbb7raeT-tG2WZLSWTymHGOy2i74c4J4lz-wLA0nr6Rgg7UD6ueZz0CC8gjfii7GpnPaWmnp99Z0YaRoJBEm1ePmx-G7v0dDJkyNc-tml96rv8hDawmIZwyIf5fLrNcf5GZRKfwqpJ4VwzQ7nQ
        - kind: next
          row_index: 7
          token: AeLByzJZC8-qplsCDKrHLi3kKVJpG6uKXVuyKtyCrzFPhsP864xh3ZE3viZvyMhAa_uSNRWqCgJ-xc_vP0-DacHQH-7wvABTo4A2_nHaD1fq2o3Z0D_fgy3H62KoO_K7flZtKfahIoNm00UDT8iQ360_odwxIsWdBftdM31Y8U1x2L8kdqzwo3VHlQ_NBJZpYv4Jz3ARV0RwD5BZB9SwME2XMDXUq815YpiBSQ
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzsizIPQdkvF_rC4_PCQJKFq00s3zBuxFNYHsU_Ww66QnUEJpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: AeLB_EOQ7y1e4EdW8ynQP6gMEP8s6IKEDqB9AgqkY258g71Bb4LUzhqLgEaB9hOO7IwPpqPAdUwck2zgzcntFkgWWT2mxQtZDUNhnjBAM3bT1HSer2fQ7M3eYaINxweqhTUwbUfXhXjPUVliA3tFwgwjPsZmH4u9nc7hIuNb0nFDRSJc_A-bTTkLZ3-IQ5pUKPSUU9HrhpakhuTnhy-fFfTISdZxWcpSaZZmL5zVXyKEs66CCYWGusIiCaZx7c3RZ3tlbZQQqdM2sIyOUsYyGYCUYSDBYRoyb7sDlxyOcE93pHzeORbfqBzQIaOlSOg53vnaS0oKI_LhWwgc-WNBsP6iLd5J8_pZthklmEaAJo1D_O-2QYmKGVBbVWk
        - kind: bookmark
          row_index: 12
          token: AeLBD8tnVvn_gjbW7F5nis81g6ZGVtX_Dn1BjCLqeFRbdc7LwLy_R_JNswK40LgfWVsrZCBnoo_htv7_lXJtrmAbkJfJNGbKFbaMNayaTQDnaF5LQbqSqDgP1hvvNx_QxNeAEzu4ms5i-TB_o94wcKitcO_EquPij_kToG_0ohhKFHXNvdDt-GCDMIus4AL6pIfw2nKvmIUbiIn9KW9oUPwo0nQGAVOdUshNgP5vK4PIlNjvQL2UUNvw-3a4W442ulUk4nUIIPpf1YFsTjJrmUGJ_hbpMfWlJTLfa1Eb3MqZD8ukZckYZ4C16pE_26xTtCKlLi2L33LMpIdXyvk4ELW71BwPj6gUhqSdX-nZf2LxcT7Wxhakgt4BsLPfZIRcleZkTt00wztJSCJ5E8E-dreJGoc
        - kind: next
          row_index: 26
          token: AeLBvzzZ7JBfpsYO_I5jiMnglhzGS_wFP369OyEEv9G6xfVL3b2eu-jjQXIw6MSJlYVkPpgtT59wF8l9hUieeL4yOkNn3pwKM1UjJvO0wuPLOAg4PG0pECie841qbLvCaZiCR7t7Kg_A4Btk1OS3ZzaXhZrP5LDAYFNY3H2pzDMyiD7tC9CmwNBy2ksamHEReAwHWxdpm92JlmscKSuFpuVr34yTf3nBWZ6N17N9DkekOY-upo2msREj0BF7ixpKaMSiEcJehw
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: AeLBhFNZMHdl8vPLL5n_UQD4qInE-gEjr3U7Bet04f8HOZDYSmrJeN2119bRibrk_DtNpBewYv5qaW0kk2EOcZGIvh7HujQW2iIMuB_3VBJNS30vo68hEnYzXjHbCGx-meu_Df0YXHyQW5kAXnIRRtlgdXLJR-hcQVdW_TS3N0b47291luCprTY2erX-faZAjkpHHc1IcZ8KDyNtSInCkUxmcHnLxSHuopaeBemxoDz_QrFqCBP9Aatm4hGWPQjkxOrXGxCtPd-CdUEUW4rElmEFD-zAF-AWtMkQHglERkX52_XhUAp8bhpaV5obj4JmKhGPeBWJmfAlIKSDaUhDV9-9O26ydcj63T9WLlY78uxzI_7HM3B8cPQLhU-Qs_EjoMu9FHs0MthxKzmL8QhmQYoiy6uhPTwhH4UISK0ggMxj3TlweT5k9bVxefB0ox5e
        - kind: bookmark
          row_index: 12
          token: AeLBWgJZgrbpqlvZJPs2MZgE59DvMG6pNoaOiaScQD-gJ3V0XE3vc-GE17j9FlFRlNfZwufwDjlZS8bVII9Ay02s1D0pMWwy4H9qxBgN9XerpErX-o0Ec5mfc9kdjJRJ9EFQM0i9hwD2cPpUJr16otgeACTXfraGapTSRgfKLLh_uF-R5ZCj5DH1eMc5Kr25EqxIVG-EbgMtKBXcYfMKGkdjc5MhnpQi39djb4RHcGJmB1bqlznYKxSZoKnI9RYWdNOdhnt4CSKQ5nf2Wt-4ehIs0b7JHRdTMc_HjX4up5xZgj4VyuqqsD6NxNZa1JRrWNp09XqXB9LHm3CSk607GWI4URTOWVZ5kk7jW98kb-xvLBdaZ9NiPmSo2fhBF5bP92ASlJvfrVdA4pVVy6Nui1xcSVaaquy14tUd0FvSuhbIr9RT1QFwtZfKIFQofZ4IkP4rA7h7XJ6vZZ0
        - kind: next
          row_index: 26
          token: AeLBbMd60g-BMT6OCutv_2dV9QY9Au0Q5hLXdnZ26aXd7ILxVJ5_zpuIVm6rGTkyX3GxAmvbJVD1NpIdzPQQ-cTeO7qbmyiJ1ZbAMedaPJfILtoO3-nni_WlwAa7OliZc39MBGRis9XyzZ3fshQevY9-S7R47SqCINXRZ6PzI0VNiWwsi2PnAVRA1HgDpI2Sjx0_cXa6Z56A50KFeVcEu0zazdw4ZBmvrfOEDq4L17vYIvoqIU40eHILvuMvRJ562fNJHb9GqPx7dn7FrHGBfqumadelo1noxULMa3J1pShtBqoxV-ANa8_PHJljLxplJKSDCaxj05byuvSmJAUThSyh0CkekPEwpyuyj4o6p7n-AoW7DBh7pTD1ZCclDqNqlWteyTCqT3job2AE53mkHugj7AX6pTQotmseWb6fWOZseqD4JuhBvF2RQQb6O_GiFjBy7yeV-re4hfe60una4YXl8qJQhJTpiZQBJMdsGj_BLAHlJonJsFdQAzkHf2TPlA49GeCV6MDu
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 4
          token: AeLBOLw2qLvHeazI4FCk2DJbzHXrnG3ycrwp4PJ5-798RdZ0k-3ImTk60jMZg0lnmcVjtcoLHV4kBUSdXDGttUZIoIZ3RDfBmu_IMZil1LZdWw13xbG6O9uRoOPpdB2ZYSmLd8Lz_Y1ftfl1x3_FdQPoj-VWhEBKKZuqF2j7-UHQyj_m65Ht_E9iPQwwEaLc3l5Nb4e4EzK_Wdyceiv9TNkISr3B4k0ZR0602RdpRC91ekubO6xCpKj4ejdpDocxQZ9YH8BBbYmp6PFCv-RRdlrTYod8iFCFA03rkiyWcUyR0q8XQo1C3_ukNsXOPP2j4KtRVgXFDj4J6q8s7toORV9HL4YwSKBBO6JtSTux8rZZm09294IFWq7PKwb69YYfDM-UnzxlkGHAc63EymKpVL7XxtYBy-NAoVv0hIXku_hwV8gbT3nLDX0HxppGlDNwdFuXtLcNFrpR
        - kind: bookmark
          row_index: 12
          token: AeLB6DVpZ5Phop8xoGw4ZTVUrtg9RUbeeSzjZB6ejxb-mBOjbNoZ0sclNX3IQ7o2KRp04j6eZn-Sa5X51iIJ5nGwr5i1OgARUuPHCUHFCB4h6_zIpsKOIGANJxWbaQhtXnrE17mtnRdiUbG57HrAbWx7hS-lbymFq3dRLL9L46g3dv8wWXU_-nXuC9DUejiV_MIlaN6Wo5ktGpk80NS5K0-o57pdTsfhpiFHmIza0_LaChxI07FUTXXbfj51xIiksFqwxq5RYEzQOBPGuCBmT2ZE90XmRGwfyyiSSmjhHak9IGpPNyGsgJ8-x7i_aV_bpM_o8GrsC9ZP6g387G8KqZk_iBY8GmEKXKo0lRs1LRmI_ugit8gpCzp4VT8w2cUIyItQFbLgWi86qb9x28QpLinJFohq3yUBsZS0Vgf5xd7_dt1dmyxzBwl_CEXjuN5oBiFNmdQDb3BXhQmFO8dfmNQRk3O2686Jtq49mfcq_7Scv98W7RujtIc
        - kind: next
          row_index: 26
          token: AeLBbydY9jfnXHmOpHytri7Sw3DkzYSTwRmFmDB8X4pTOCIoCS_a7httM6vDDmlZweP3nZ67KJvJLW4Wl9MOTnxZSpDDDFI8Gf6xRbKSgxjffxBzJJYfKloV-sGOmJ-GTwNMMYfYln9f2DtLyG53woJ0x4YQZU7Qz-p6CVG2GAKgVUVe8VOVXfQaSrZcnY7QnjI7m1brOW0zrkZV98h-vOoR_-qHBinkrqee7h3x_EHNMaAzQbOST8vPZj5kE3kIuWe9yNME-INUwXzq8CX2RdWv2TsPZ1HiSY2exWurhoa2jLgDZZyyFLihKqq7YT3Njn08jvEjP312jxuL4pZThwFrjHylKUATOcz2AdHsF6dUtDDz5AaQaYfgInHKZXfQWj1U8LM_fWuK5W9AfAMG_y0KeUEt3mzmSdAs9zY_SicpJNsu-_u-0UXSzIND
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: AeLBkhB8z7JZj6amFVaE7b9nST3656uIqJtQWg9OubFnqgI_jNkHJy9sYjlRepD1wIGAkc9xUn8AxLaVkwi4vFHg50dATXIU1jHwyMP2ImuDt7kBcxEEWj00X6cK9hzfuNmZqKKG894UC3Y9albUAG3toGi43oxcVj4ME4c5QoQsCH-JgOCkhaBEz6i0cZk9nGtaQtEL
        - kind: bookmark
          row_index: 69
          token: AeLBgUy4GRpIxgZdnIU9yBK0zTxqnw72vu9isqGcJTDg4liRetKhekXbB2sWxTMu9azMVD08NkjAYOdVmlwOfkdIY6bvpEUm54jDiEra2m1LsZ_FOhvZBttgCrbFiJlDa_FKBVh23e9OHVwtp-QTRqYYuu0ji3Atx4w-Gq15Ta-pRgnvdBElA7X4UQvqjw3bi075nTZyekyRoeF7YDVVTcy_cedHbG_-MKOVmMOMqTqE3D71GfNuiUU
        - kind: next
          row_index: 145
          token: AeLBdp24yiBGKrH4-gbrO77iAObiaBIovwXFDo6l3N4Uslm_3dtr7tNxiMu6vj2w9UKVDzsNeLOdZjt3PlsmyYG1ULpAE9NKdcq-xsrc2JSLFojRqiBxNpHCGEJWBd-Xs34HVDWlEhlws0lYH2REO0xpO0kIl738RvRHcq095viDLpEBobM0kraneUDyl24ll2r_ixQoR0178DGMzRmm04VhatSQhKBOMc8oW-sdIvAA8w0MY8CGiRLnPEZ8k0ZHiSdfm3miOSHn63D1gtnuezXahMj7Nf1tUirLV4i2WA
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYOcvUNeaxcxt3Z_URDvuVDZobmNy3WTEMYdLOrKGq4ee__VvLPJE_Rj2BJIqUyDDYeM1kl0JagVIGMjQLyjLr7c4fsbhFDtAeNOlSG4aIKXqSH-3e7J6Rw0dZdigLdeFLV5Ny51kJQqI0sxWUUdRIxJcr0snCUF1Nji0xIJzLqpBwsRaAikV0tgkw5DbC0AcXtxDvekOA8cVPQSULBlVhU8pdqPAVWYTATQ-XUl2Ipr33cxqGigEKgPSpEjhINzXayJKSrHNoWJFBDz3tO3shY_0zY1UyxFTWLaP0fYQ37BI9tluKVWGLedpPpgZDsmjwwJmyw3bSLUNDTt5TnnsJ0aI1sCU_Pfssiwsc-gy1sRSZO5Tpnr20lDkxDB1IWx1bSndeyrUEyY5R7Ka9EOrPHkih6uR42cPiPaUr1dAU7DktRLaDQA259d-AyHYxwQSPnqug1ciQxMSBpIpfQ4B4nUf8ZhbXsVIGnTYTp38f-fJAWrPD0sZafc8L_x1fIOAFrMeALPa3v5Q4nCoBaOvI0FSMmHJllN9lPinjfQCZJTFtcTZSrgWs9_sfjWyKpQSE8P34_AgdJfpXOH4A3golnyYePWk1z5Sioz3u9tlcqIIaz45R4Jf2blb5DjcfX50JY6Jts40m8oFX6eCaKU1-Sb-zbLqaBQd2wJbu5oQYZSBtH4aK6W0WS2mXKe9BaWEv_oKU4jLJ9gw8SWbiUFFsigXnLaqJ2AxAMWRv0fFNytOO_U38DjQsQk1Lcl_qJuXmsEHMhJUy11axMaP5RQPjj1SO4ZqrREYqo9pFlpzBxv3Pl-9qkTSK6DeOrK7lLe65j8FUGNEHcgM8E9L-dgqtrd-593vSNGjf53B23JoFa6G_vMkY2el1tLX3X5KkfE3SO6SWW2meOu81r_xhh4GMKF3ZdQ4QD2vrmy-r8JX1Q-VSNO4breeFHxYyeiEC0C1dlGt9wZqCfltRyUz9ME2MWkXh-3IIu7Rx14hX_Y8KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: AeLB-SDBzHo4HeaW986yjS7JAQ8driRxX3t3Sz4R2ofy69_ksVaNgii2aaYphQjKsQyyYPCkg9NnByiN6Z2pcFsoqNFYA8byRfqDy0DCM1l_S72_M_UYElZcw5N6zrra0_D846_D6hhlm99dTdciX2XIB6hUR7bqufuCFYgB2DlE0opMaxEzM9pZO7OxniyJv9cmudmKCMa1F9CxUHm27atyOB0nz4c2DjvTHgavj_U3XFQCFe9C8ZLi_3oPUzLm2A3QWUmYbMjDxcbHYCFkC1olvFpA4v7s8KAl1QK0eBLM7xV1WVZwELdd5cYAZU5oqzNAq_1LCknvE6ceeR3fsZW3wRp3XOciqA
        - kind: bookmark
          row_index: 344
          token: AeLB56PxFxUPt5vGk3KREoIjkqh8d5EGSV8PkJTJwpeEc1vK2dUtjgQqfm9j9uTyI2Yt77TyWnGHtxZQLO5GyglqwEzXk3arspMvBi8o1dsNV0ciJERl8two7pPY_bdObJsxD3RJCw3-N-o061TII69rB_if0Ccsm_uMMwrdpaX83NzRh1--sMHcI0Dc1HYCTgbuWPuHz_wiCTNp4kFFSM2zcTf4T-X3tHGKhz6OP-zNA6un5-MMxqERW5fkJFycKP_Y4HswwKjvsjRIW6jjb1MxOMpF2sEMmqHA97Mx5Q5SrFSXim20zdpKVWRO9M-pQMIrVfNQSLSZ6zrhTzopsr_YeBKwsb8gA-44d9KFnbgIdc7EkkUii_hySesCRdfcKaaD7nEEheD6P0aP5jNM4jTcAEUDcaIOiKumRN1MRUcAy5jBVL3Z9iiOFR30HcM3A3GJbhZsDmIs7tkMoq3MnS5P03ldjR_EFl5XhTPUv_Gp8CnvUnh1dmazSgynAlQuo-_IwHCV8a_dWu2R7IqLTOAdb6Wch3KMGiGq3eR2rQjpBY7kMVEmkTRySgS035OLIut9-fJBO3RYH1ETJ0L_haJIYmzPulxrj0pzn00
        - kind: next
          row_index: 716
          token: AeLBRw9P_B9rijYQum34BMPd7PYrsxp2VqyDvkZgZhxpA2xKxsOPVbxXUPYdx60OGBnWbYHPXMWnh1F1xtoA38iug8ituE-RI7e7BHi2ftPOTDDVCFM7H-UQTdJOrEhAcGiy6dwpkxGO-QPtx7xV_SNfx3jF_K2YMt8KmyJJuBBCLOSJBI7A-WJwxkMgrGz5kd9o-IsHDWDs_09hjPVFnH4LJqml8UnqxS8lypOdeJ2m5f2kkbtfalk8bhrbQCq9OhiMSY2IrtX_S-SRU-SOW64667lTIAg13S_Il58In_tHZw945-GqEQHZJ8ejvSEDtWifCtbG_us6im59pVyn94_cN6eMEKO9KtAuwPYSVc0kONC1jdLEieh0whUGytsFw2FsYLctRTrV3E4K_ZSTFYJNvTcfD37EQFivhup9erdI7FheRqp3xs6W0gJtD5oPOuRBpSE_ghKOz6GPywI1yyM-nT1IaAny7BH4MYvQun0Cp2MMIko
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: AeLBvmoYtgpMRsFeq_nqSwFgOUW31qb1tr3INwysTfr4s8job9DA4aKOICSkOIXEZiBvLJLfy8RK-px3ysG8sCJuWpOEZnfsSp5SFzy3t1JF02oLj3BgYsArKHBnONK3ay9Jv2lQeSO0t1S_-MQ6i3L2qS6E_h7gePX9erK6R7uh0XMKMQEFg2HAvFWpscVbwK0b62z4-Y8X4rjioik_4ojTERmQOFflwTiaVLRN6zYktTxnTmFVel7fuGOl
        - kind: bookmark
          row_index: 344
          token: AeLBG0mxUYtt3mfzeuqQAIYhtkHbQ-BKBQHbeIxxU_KVUrdb-nU--vQHjk1_uQ0qAjkbmAj0n-baVaFqAwxFFayUWuC1bXpJ3Rj5SzJOmSRhZFhVnn6O8mlO7gAVUcsdFA9PSwjZYLaGFcDNcHF0JDgCtg_XrzAABMhwVoAYkd13S-dD4Al8NxrcJGxW9WSPSzXp143CYpiIhb69G8FAFPHfjQaTL3I7keyy8Y7dBYxl5USYBWEd2x0iTOVzPoHDBcdNx-79noJihr4HXeivzy2lF40rSr6SL3j8zlgP8Ev8YIKiTEI1QEZasKo5ix2lkIyTyWigtzM0yLAVzqC2CdJhVv2TUEuoNtv8wBKmU7-q8IFIcovKmIXTpxO9zAi4K1n1D9yxYeVqv_YXhXEelJR3XFjkLIlhS1HEgg-dBJHdtQKfJPsG2P5h14ilJNXeFa9pmN6a_RIA2qluuSx9vQwKzpr0jeHR0Wpgkff7G5YWbEKdEE5d_ZLPbzyLajjsZsX7dCXhQh35_JmuMTE1B95dZhF9DYpQLglQ8J9xEl1L7aWTY7gNylk1JQM5eWGAeQs2_zLWiNLrSK0U1ISF_leqyrV6EALR3eSuxUicDlQwiioJFULpH-npRE0-PaRNDw
        - kind: next
          row_index: 716
          token: AeLBTOz3gVtyYGSxnIt-49wt6D5bAp6FvNEo2w1mNfrTLUuJbg9hfpzeTWzWvpj95YljPOwNCBXJrer8jFqdBV_g3Cv3khlPgRLMfLL3_w72GcGN1yNKCk5-1ZfouEy5NSjXA01JAk2obrLHKMAN34_tKWVtP8gtR0w2HrH5YAT4e90UB0bezRYpgWZT6GJP9zIDrlxOB8CrXVTtgPF0i1yWeU00yELZQuGn8BZhCi9ddOjH8AnteUuJ9FUi1LfV-iPAv6T_hF65QeUWkYme27F7YeZxWUf5MBs5nAMn51T2pa8UFekYp7WCNy85CH4OZ64gaVsGLsFTX2lhN-yIY801riq1Boav-NjZnf8YnLgjLcAoho_udMa-bKFQCEaHf7C3E9nIN2DOG1IOgeDEfHGHyES6rJ5i2BPS6LgUcbCeFxfSMQovunYLeKSWgNSXyR5tK-5tqCgv0AS-RpCCQmGAda7PUGAdViJ4xJTjs7VQD7J71DYhMyHLhJZ9sruardf6GEkNnB8R2DfRdSomg8XTc3V7nUGkdsS9qmitLxkIrazrobx7I9UsWEnboc15jbBWwU6BH6gP9RoLqG8t3QOUXu1sHzA4-BuHWRHBMpF4cFYDHKP2fs_-TsMPoY4tpUseHwftlZG7BzHhYNsl7CGMeY7i4oDTVmWIMXaXm8JMJdS8VXQmAng97oFw1zQiboC1kNHm5TdsaVgBPM_ZotH_EbdFTs80vthi0E-46lhynK_yHb7gGD0NYvQGkRT9XTZ67PD9ZnyDRRIBAkI7xXBEKjZ2cXDLy0hBvwfQ1fovqnCzGsQflHYnybFwSMwUI8L9Vzu-sOdvmeE4U-3yKwDal8smkDgAGFegESrgkfW2RjDjW4_yfNND3Kdu
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: AeLBy0FJyIjrGRX-4iewfSFxILTW1Zv3C6H4NGhlitBfyVObXkjP3yBAfifPEPtU8nxalGn8bQ6hUjKA2oX2MARAzFOPWYBEi-q0pmR9psSWyAebMXvMdemqCu2-CUQdOow0LJOa-hatXEDWADLRvy5mmqe5nPapZWiMQtNWr5leIXWN6o4TvlcdpnP__K1d9L6XTlG05bykw3GkkY_zr9jafwHB2tpnWu3e5MlQ4D9bXMHaww4u48tky25G7Zg_eRK90u2-7RQ5ik5KkFbv3q7RhyjptSWzSetNikenx8mV776lrTLPcVIEZp5kFiTgbg
        - kind: bookmark
          row_index: 344
          token: AeLBd84Pr3irWBMg0PKJO7pW3Ut0cXQfZOp81hBVoaQrac0naqgwRXv3BXAF01Be8uAYmRNe2e74MmBDseylNjmuGuOq6GwQnwvi-ESA1sz8IwOS2fFUrxij2mlY0F7mWYRa9PswMVd5fCVBp4Wkbo7brcqFFNkWanBH6BGXB11RsEjnHv9hA2FItF50CGo11nE5eK6rCIs3MI6FbMDy6b6sMfzuUg1U2zrT0CY6xl_8eXfEkv1pA3HoT7ZvDDXNENF4u8j4S29sIrWZaVaJGBkfesK8Lic4ZmBG8KMfx6yc7xbWIZcFitvxVFOO8VaSX0dAzjlI_pJTl5wqLhmdNTv6m4fhaWP5hH8n9g1USoq5XfzaDBx1NzW0n61RthatLFTphTEarojVxkty6qrGO06yeCWVUcleCFTNsgyYuPskX-Jnpp2vXwRjVByQKldQ1qFZKy0onZfCj4XmAdmIEk9zu5_YbTBW8Hqw28H0oYRfIOazwLVP6YV5EQTyOqysRDkC5Obkc9j_465kWS5xKWJ99YBAbQ6za0Wd-P1Kv6akWvFFWF5Qy9R48ReK5-KvzcEk5LaX18WBcWyLObX_twkOnWw7_P87N_Pl03TJcReVm80p4xwAD8ewjNVS6HQaPA
        - kind: next
          row_index: 716
          token: AeLB20jO9r9l55jXnQNhUmkcl-18XYdpOSKI2QgV-u2kY3OCYfZAv05SQQgf5x9jIWGST6pBkEX2sfd9ap2SUNQmoqctAjG1NdfAzJA-fYIzedcB2rPRyclQf3EPFhnwOEvWCy2hhLJ9TJQgPhbzGHK13Mayobx1kmQtQVyazyYwT86iCNQpgI9h420tI105qzOzkLlAOIn57NMJbCebXLuihy-ulFcvaWCIw_XOfoXrWNQYI_1aaIqrosUNx7rGY1I4AeBM6nZ28ZPdWQi6Ft-whNPoiyg-PkmORI8U-A4jjftMwyf3wmQ28-olMudEJnb1BbTJ9aVYtGAKTTSiQYbXVB0D3S0Kf8Z9q6E2WJjDx2Mxxtvecyb-bRCS8-xumftM5I6MynRsN5QBbnZAxbmXWMoj-yNUNdIklitu03w0B6tJ4FVlIArQWw0YMBgn8t0QrHDDcnmQ8IvQlCGmWkQOl5-Ety6OLmdcEC0EwIYZWmLz9IvgvwZdFpxxC6f4WjWLQbOBIF6Cj-XUR6Fv5e-1JSosgUYZAWG83UMqUcOYHXykm9DObdWYvYbvJmTNgD9F0ijIUN70bxXgwOyXVR5c8ArF6D2-chidwCEVZcuqRNwbLXqv15NCU6uKAWyZB9ZBZ7uAs5_QU5HqJG0HGO1bcHAjdgFBJZm5saIfyuP5DIQjzWepedbnXU4V325kqOewYlsCAor2Bl59Uzm2J_tBspYmmkIygTDuipuBKXYFYMhvt82vMP4SlcBrhzT_NK1ilMZA8z_nuDL58SmyRBWYEGLQK3BV0tLcj_20215MUJlgRk_Ou8AOKyUXsbRsEdVZJzvfy9msyhnSOYlXhc6RFcxs9eTclbB7DdmpOk1w1acVQ5-9jAUgOlIv
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: AeLBByTkff3GBZRXuPbFFPOusWfRNUHUJ_p6ge1H7U4Vbm2ZgR6U85JMvRWhkaNrrThitJLDL5j6oqVklMu0IEEZcFdvjswNx9ViMTAhTxxf9OPd9euz1MEtqMyLPFY2aQJY4ioMGBL7j6eEQphbiN463TQUQeLfMQmJE-pF8A
        - kind: bookmark
          row_index: 49
          token: AeLBKghQq_Ymc2hQJ5Te1QV6KDhWUWUb7EC2T31ByUFb3S1F0NloMj74GnzZ14YSgkIyK_ANAeN6wGnEJ6SGdYg0aVjHeinXSRaEePyPVIKlDkX1y7Z0bDdgKoI-wtwlMt_qWIPREGFXSJVUx8HpMx56_KO5Z_MPmUTNGiXdDhU4SUABOU1iWiijfHFiVyw-gR2SpkF-rZfO7ffTh995
        - kind: next
          row_index: 103
          token: AeLBEJ-8dVFMbOwW1oj2KVzZcVKayFPOMCIzqqo7JNP20-jlCaeCzrX031qspPj-oZ-qWeIlP-TovNUfallUfjqbNhNjhx-Ys5laWKc2-q4VxXxRgB_r-Vsk4j5xSq-9Cqw8L9Df91_Nl9blJG4MRwbVniOKiF5MDzDg_9_vI6WuLlpTHI0RIRsx5cDtmCWCFTnwvmi7b6EfpuL48hyeQrsGj_F_rAjOXoidD0i-CFSsigT3UvAfy5Q8_Tw41qrh
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZRYTDy_ArK8q1pAZTZ6TVWa8uZw5_pxyg_wr0yZZjVvRn46J6NxDMDD14LD85ePL8kl1GmaVILyTZZ7Rkr71Ex5BOn4hipxMZAh5V8He3aLzzVnBMA2234-OiG67wCqTHQM8uIWuE3apBJvRaXhUj4iOP_u7q_Vdwk3SUgEzmFRDLwhgO78VkhnQoXXv18urXAMct9iJcOt-MP4DCaZ5R_E3P9zvNqED3IW1R3dgLmU919Mu5qVH3KK4IeUezgQ9jCNij7GPpMZUWBp1ss1URPpAAinQKxJX37ldAndP3Xfva7P-dHu21qcJrooQKouJmx-ZoZ2_nIpZ5hfZhC6y9WcvMlnupIM-M9blXUFWlXd_4QY5c05fdxFx2vDpJngYniP9kn-vL8gwZGodVV1ucX60S8Y6lZJ-e4-hddwa6P15p2b_q9zEHyQJRSY1gWZDeUNWSQkc8Bl3YE0AnwvNaVWUPzQeCuZTVixQwFxqob-0qVqTp63CGX_gydshgeD2C1atapOqk3GaKZHRL6311mS9SYlhGhnhonSuYC7eVthFllXpzgSM6_6fqFM7Nfd78SdELdryFvJPcC0vvsr4FkV1tK-N5BDWkEFHXBdPlFvoeaitrMK38uFDYiJ_Iakiz3Qry0P3_nh24bhq7GHN2VDIgePgEU31Yh2yX2mjwsFXjwNdJNg-ID2qUfH3qX9buzbrR0Nqo0cNEEI_ezYoP9ZVkBnHhwyZrKsh-_KWFpONi2mg7PjExbSk-VfMuI-WvwV3_VTKqrSphjZP-0rcoCyg_wMrI3qnYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: AeLBwW9n27blpy19VNZzTIGYN7rKm087H2JbyjpFJsBkxpISDhIZS6vHVBEBG0Kh1CtgsGETtwjKZrFXkIhC2KdNeLzSzm-QiFdolk1lC_rTwedr-l04wz3DzdkQMLVID3VXk3Sq0UvYnroU69IBVTlij9greClq0OjseZgLjPsVsLohH5x9YSF4pWXXz54hYRybyd3awa7yV5gx9t6KdMs7kDgSGhVzDMcWOVf6oL1ZzhgECS83zDP6OdWDYOcr_gLjiOS9lJ7Tu1mcch8LlM50zc_93Oahu-onEHH1cOwx1XKXo6qA6mdTuo3VeOGdgoEwufgg44ny36ba2_pfkcitRIxpI9Bx1A1N3H85TvYE0NljaXY5dBNDaCCGnBccMiM2Yzxmz99LLd-gX1iIQsnFilzGx0sSbA
        - kind: bookmark
          row_index: 252
          token: AeLBkld_eHFWss2nOtZM12MO4sElpQsACR3q0nJpGRfb0TW53DcBACKA3k2D48tHGqCHgzHXkqRsNIltQAdZmW3uKv9AebfI5aoeNQzO9rbMfzo-WoxotjsL0IVYp_uIlVaNGMfyjGU9jEJPRfbpqrRTL8GwvMj9ZCxgZuNR3ZHZSDz4cm46hTK2JxJNwTHh8mkFrY-LgtqlLwmB8G2L5qtYJ96-dWAOfxuNLhCaDYma1OP0zRNoK7MIUhyxCD-TrIs3Ty9-erWEhzBTcF-v0zGqiAEZ7BHCrz9YfrJCcRM4234NwVGXSuHAWJkeh02KBhi-LzwVy7Yjlzd0XcKpB4eUCx9Cr3dGAwn6RUHd2eBSAR0HEJoh3IjmY9p8PIxtAf4h8aNmR1Jpeowf61zMldm0gqvCuZzgCIPFniEsDJMYrFSnZ-akLP1UjqIdYlFSkGMJAsgXOGSFF1GMaypzD7xwMTdb_GU605rC0kNlMD18HW_JJLB48pJ05wrOF5W8yNfxg64ikmfBbAphpW0iE6cBgJvL0zokH1dUMGqrIYBYEJDMmTadnEdpjG6ZKsgnjljCcQstXS3fJAj2N7fAAQFz5VRb7Nt4PgJKnHIVw2ky9CuihOcT
        - kind: next
          row_index: 526
          token: AeLB5UP-d_6npbrzagxO0G1NdpWX4ak42vixXfNRnGXedStO6EPZsQrYDSrdPmRXltm5I-0_5NrKKkgitBXb9EhfhJ2UadEUR9sdL_dm-bLNJ7TfdWMsykBaT_KGZILuDaYjMB5jOa1_AYg-4zMVju-SYK2FK0iFnvSojwuapG2FuSWLZjcw3-6zxmMwm4u6zZBAAG9P-zEPHgmZy1BtH9oA-acSsq5yA263EYwx427_zBQQ9coK8IsnN0Wu7IY7wCWErbpeQv8_AXDeNbrxPf2F8HMbYgFT2HigmpdG4Qe1l6J-_x8du0xZFlpMbCxp0P0-6WZ86ueadEGXfWgEP0DDcn85GDTx0iVlFvtnt1iK_ixcbg4R-skwIJPWj7yPAt_P1K0-GJ6o4lqvKWnQ7BiJnXq5Gtrf43r7fvWS80AI80Yvl1KpttMfuAp39PwIbfXinkU
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: AeLBHcum_cmVpac-S7lOLmMHaprOEQBEDbIxHBxsr-r3htn1eV6IvHph43sqSSsjbbUmXoC5UbctA_sMlHP40Rbv99TmCUHImrGu7XCNf-5hhZIKApG0EFnNZrDLMisQdPTX09pBqZ-qiZT26XG1erBQnBF8B_xrf5_S95Ix9z4Ys9QqMeIMLpdndIOZYCaoo1_loeq7j21WDkhKz4KdYqMhTiaT-JolCksoDxEb8qVz4wgbRT_A2H0gJwcn_QkYF604NxDu80OZkFBzl2-72JeKii4OxAx9NW3tDu6EuUjceLk1O6sTTKWu54A7Gr4-KD8Cg2wHQwgJipVtHdHnfuzJ3epgBg
        - kind: bookmark
          row_index: 252
          token: AeLBBzND5m-tmd3fmyxVEPSG9Ao4V3UeMQtjK2100FNtmgrCPtG69twTFzpJksib8w_vsbV5Pjp1x9qppiP5oy_XOm5jyXijAyVu2aIVMxcWvh34X9ZX8IzhgM6pLtqpSi1_CSS7i91WIYQV0IJKY8VTmrDQ5nDeipwC34On4T9Z8YY09FFpRG9M84zVUgwQUqF9iTjSqgpV2ulrpTCIMhkeFhZM1q2d5SqdMkrs7wiEwK9WME99_Hxhvq4KIwldfHEJ6oFFxq0pmknHQr6QZD_aTS5WyC54WJWXNHiihDzXRMAEHotWggfq9gAeVpFEMUI7rXJsRMylPvSUg7TDXLYmUH0a0ycjpzWeMaMU54alGBe8hIrIUz0PCF8uO-kytC1NKRQK7LDFHra07o395ilG-xsIyAd5mr4zeHvQaQdAqDTjAkM5gStWx9p6C84_hJBqu5l7_MEDrefu55y-D9jeEw7N5ATRm0XagvDMxee-j6N9o3tOgibK-pJh8iA80VAa0--Dxip8r8PZMxbDk9DqdQt-UqKIXznXvZp1TxjRC7MDrkRP9Fr_r7pkjLCfkkSEg2871IgGlo8junBSIq0MaGaOmqD4kFaDx8FhY6jN2SEFL9oxyOmazw
        - kind: next
          row_index: 526
          token: AeLBRrS93puO8ydSmDD_KsLpC0JU7_Ez5i7FNhATwB-1uMvysbKi7H3jUxlXJFfYsuclHg5JM7geDEPxtxM_LItkuAEUpEImmm8VDRDeREnG0Z8KxN0iai46oWqJsTJAMnr8uUJ_jwCC6TzrtHVOVhwl195J0P3M2cSieZXK7Sd1yABwASRZUWobYLn2iIxMPOwIfORH4EQKov8ugko26lthjPppQVodDbe_jltLWJOMsjV9MblbtgTGRh4r2IPI-3q2I13bgh7iqEWVCGO7v5EV54oqOILYP_TRrqa20kpfTbhHLnhgpXv70DysSSi059OAVluNb30F9k00qzZKDxg_lSqNozt_SANBeSM6gjoEiheOvn9BGDYIORJXHh09aAEiNwPjs8C0OAseO_q1ShE9-fmYXcHVLtKj1TrNiWbsvTwMlXpTfLxSMwKnd_mZQox4nl_zQqAVUTCqAI3Yqb53eOwco2LFeqyx51ljsJjtdgUr2KzOImG4wX2M9Zu7oUR9yYcBH6EVKIm8AxTx9zFDA7l_lqCqHadxvu4Mvxj-VS0t1SltV0h4gHanG1TCIAJtTFHDpYA2lr0M6Hz3NHhvM7vTiDkz9MROgVu2JyVeKY8FHse9kCQ31Q-uwKRppcjzri0O7z-2MC-uIa1XrTJ2ZgKjYijMI33I0GwjgypKzuNoE9xtPpB087-DxigWFrdHo49govsghpff0rUmnk7z4FacZe07XZVkUS-u98QbE5OFcjsvCw23incd1n3KNVFIN3QmkB5_Ckbaurl0eZPvnj1_QUydL_bgXRpsqeMB6L8HugD7U65uSjYGng8MfiSmuktp45JudowGGww
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: AeLBhtZ2aVkwN-H1bFmicjSKhzjpErXRv9RRvUEtepD9NSisup4n5yN1HbIBjOhWmN4dFYj-gK5E96N_v9YVXjYkBPUVMirCMscUrEKbO-vHhc60Vg9pUscY9JhuSOXRHWZvXbDbJFSdmgAwfYUXK8nfaB4iXGTUeocYAY_QulJWZnVi3bQCbcd6Gg2wwowk_M49u6MwUEHkBW1EaLibEdTGG87oBl8uEhPduVm1s9I9ySs7EpCOJQ3yAhm6qLhLF-UJgdgW8jo-Fx8iNUgUXK9esgy1liIeqJNPYj99P24vgCIgSF9ZAF29LP362kbH0hfyu52XrGi2KjLL_ITJGwmB85W7Di7Mb1GdDq3qgPwuhu1NU__H_X7y5N31R8YFAh3Iha13bQx0fsyRmZ_8EdS3MkipXaKA_ycF_poplnE-naeBcnHig26_EqTE
        - kind: bookmark
          row_index: 252
          token: AeLBrz6jsQVNvsRTZcCwHdvcPBeQ7kNPRL21AcI46ig0IaOjIADLkEQwULb7DlbtiG8ciZVnYAEldJgpEEYiFw3O0zsbhfa7NT19Z76vXQfOIkcwm3DDBTXioBc9DtaUBuSTOxOmybhOeAMCUVWN9aGIYfLCpDIQtEfkSwHCKWBCn8Bupom3V6MCjpHFf4OThNy45yUjtP1NcRq_qs34ln97-7axCkwCPm4IFjt_OKs2AfSRkeaQ5WFaUdQgvDEitcuV_EToEiXxN6oLuh0GJwbFAv5S67oCwgHVy29X0KJDwPn65W7yq-0U5QeWpCilBN2ZPxwpsq8fu0ibeBIaw2fjEkdQmy90mtKEBFyQ2ctA9h2yDVLi-xEELFIHd_pHb4iWPO6QOI4FGpLDLy9YC7s91ymDFaIrNsGE_cAZSuIpH2Gsjy3stKWwYy7e4GmALgiaxwDSRFf7OgSGdfJS4zwe60jzqW4dMQRkjbsMf5NJZ0AZ9EgLeBvI-MPWfQcuYdAtUTiGEOeA89pcnxruL2v3MqikLHPITbF92nl1S86EVC3s_7oJP9tJ8fE5Y7BzgMX7jAU6EkaKoR-dHF2Bq-KJfY17IC9LymnIpv6o-ClK69X0lfFERlV_jHaKNAzWpYFXbg
        - kind: next
          row_index: 526
          token: AeLB_Ws-RuMDRFTXd2QKQhKTLMJIBMjd4rUoKN5C34MErfif1rRf-Dsinw9npIpq6HEsYSb7l2ovgA8pZq-IKx_oGEl4NsQC248DmsE1_TbE3OFXhqaek6AbcNgqHmkTByVoi1F7-MBHYAlQUad5ZmScODdc8loc1xZB5UxuP5o2yH_kzSeRyY7dA1XrYR35PgBn3mxuKoOdreXKv7ynYg_3KmU2PxiIeosbVUb8o5MzbSbJsq9RICNnw_BqtX7fLyZ2zUQJSN04bKLaffc0yIv8gZKpXcY8l0ZgbSI3zVI5pBVv0e8F1X9LaaKygt3m_FoD6ryhNroPNvjpwmehFmdBzGiU-E8l043vZaONb4SDIC9d8K13Bq1pgoticYv7LKkgwU9pOtEtXzvwpNxbZY9L5yemFB24QLftFgcUrlKt5c5FVFbp-vKydu7T2GXBlpzFR_djeAJ0LLJdgQuGfoZ5fUeBrEuWw-Dd2Y3Vx-sVe3flU9yfn6rgNrFQa74TgpeaXXA89NFAozdpAb86CHxuKa-8MQEhzF_PzGBVemlXgv7cPODwAXnHdHgZ87ndrA11shQf5pLvK039bcOiSImV4-4pwWCEOkIs66JXrtDizRix64FyKsSnGBJnqPWOpub0e-_pG9hT88QEtsWueYhf9anm4FmuAIsZUtEcsDEUkFT4NS9gjR9hNCYMNLv1h8SEY6TC0iA7DLaWYc51V4OglaUPXPYXuYj3aE4ah5qSn6B35hdEO4O0E6s56BYhjsgxUZk4k88k59iqUNPotm3jciyWPCWmNRO0rgrEEwSOmcbxE2xEIWfMj4kjX3D6eHnabOEQFjKzEmRkCGqZ3g
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: AeLBPyA2iGrr3vgogG0pEM_uDnHqhCyBD0z9mqLS0UMlBA9EvuJZDmmeS8WyQoltos9xG3PtV5GTD2W2Ox5F7ymVOqtjq309N5uWln8CFlj4JyNsrxzLLx8hQDemrYu9peXUmCXvDI6kaeKNvAT1w8wGDpU3d3_lmPb3PqKEUj6I9d_uTrfQAfWjshzKzOy7UMvWTfvxWaLZ-M8u_vzMd5HfVQ
        - kind: bookmark
          row_index: 7
          token: AeLBwSkvNKkpAGS4WPPKjpJeBArJFadwZdllVFcevB6BozpZb4YKUeWIb5hFa4NE-AsLXdDMbZLxXI3r6H8oE5VZgxsk0wmJpgcykQm7ZutUaSQuQOSTC3QXtfv4Pdcmj27FoJJpCzlZDkGom-gIaclfa70FRF-WPo_7tOkyg9piL6T4krCNf8d25m7NP9l5OMQ7-bvdxytkNMb2kfyI2s2iOk5K5w
        - kind: next
          row_index: 15
          token: AeLBn5YAHUgeXuFAA-fgYVFzhE1nGctJNhkhN8_60IqT94uCO4OvgNYb3iffvPxo0QZoSi4qcNX3GAfFf9TarSRZXnLSktsOZsG21sPBpEjMKFhcUQFToXx0lhZ6tRgC-FwpmoUNG0TJwaAI1YgTB9RIwLmLLgmNIv1UjhLKWjNfQxgKj6Q8VlxWAmGQKu_3M-PyuqbSvCRJ2_fFuWHRQHo5Hew5iI9OVy0qhM_A68c
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZNKxSOBH-0FueWH9pkdRsHuUvA_IW6e4iwGphFY2xkoFzxe68hBP_fyPkHy
      tokens:
        - kind: next
          row_index: 4
          token: AeLBcXmP1ZbYTv4VjkbBTOp8sN8ExkS7c1zI8kvlFjZBdnyVmuObtRz-EMZNN77c2p5-0lXKF1oTYko4cP0YYY8pqp-Wu3C7z-nxYINsrNAAQ2No3J17VxRRHicCvNWZJdE2e_F-4KoW1ed935c1HWeH9WDnTA2m_En7X5YbDrKZmocxIal5gInDRXcQ2IcLvivIUWKFG3N538HTdbsmUm3H7N3AxbAdHYMlaZ9xX3W0YhcKht_XvoxeutVc8IScNvNGc8b7agkJGiX5JfLUzScTmo2HAE15VHL7UCtkDxRQhOZ4-o_qmic3fuj1DylmfoOOXe1gJo-jVFUS1PJbApp4GLC5iWFc7-ZNHgXriikWHHgB_RV-e2_A1GHd7_Zh_NqSCz3-Yg3RO9Ic3CHP53n8fSZo4s-n7urVYaLh
        - kind: bookmark
          row_index: 12
          token: AeLBjv57SL7MYjQYwLwjl8wb8QBf6JFBcp0pVZn-S3mrIlg64kcgw8jyVIzneplgzCggmWoNcPwWOBJjxsYx_BThYyv-JowYpdqx2MHkl5xsCswYLKjSOB0EETJkn92LFoh0c6d1xZJhjwbFCt2nO0ECUFLlWBHsV2Za5TXAroh6w3kcBofN6PfFyEjEBogKy_uz2K3YGLxLQkoH3-Uh1NE7HwfBwKSNO6bACCk-eN3KtpQY8sQn5NsYpQ6sk8T09rMpZANf4oxfNoewsbAExlpGg1yNM2d4oOsGcumekrCHJfJsWdQR56xQoO_Ahe0HfMYN_D9PpSkniw6LgW3rWmofoqy3B0Vipz-WGrKtrE4E3cBJ_N1bS46XwOh1HKAF0qDX16avlQcTdwxhnkB_2XVTkEFDcgRKpG_9Eo5i1jIF47ASVXDwo3kSsZ6I_ETOmic
        - kind: next
          row_index: 25
          token: AeLB-DmdRC_rRq5QaNRx9_Xs6XxDi5eWIcP8hxw6uKa9lMcyz2IhiZVBZxkV9nWj4en3w31SkjMt1LGqFtvjLQr7-VAGGaXbzMhr3jFFry3iLxxWUMVV3m5pRbILvVGpBAqTwal5i8pxY4V6zbf1nke4JRINrjqR6CCOleWEt04cYsmUl9S9ZTSsuKGOi_YGwfyG5hr0DK-aA84zAEJMoW17dXGYqavtcdjlyEA53yHAL4xMjfTVBmgxCediukFT150n0gBXWeBLenPr6ngk8y1P
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 4
          token: AeLB2_bRt4FxflyMT6vHB9KebcOlsh4mo52_F9RnAEYX5xmylavPs64cA9jRG5ySJvQfo5XIusA8NN04pEyrxHLUYB4hiTp9Mn5PkKinx0NG2pO2LPniA7grCtY6OceoSooEdMdK5AZQiNGumkJE3UZpUWwzyBjB3mDTBYmk_pDEFvmeZy8TnfL8Ro--BjNNCmMS-kR14JJHTsI1c_56zl4SQt26PJ-Iey9fuWb__lnKFlbOOfQvj393Pil2N4YtM6gp3k8lHaQEXC2g21zuE1FLCHXJAbFO_P7dlHaEJr18CF343kqMJdt43stvofebIyvbTvzi8AivC9XaBhTzsqTiZUO-LmukA0v0Gkd6WOBR7I_A8p2m548GSUeRWJXyci7c7DRb_cEGtCC4BenwGEAlpKuUq5-fAWOqHZsFwNJzMUH8LppVTsERMazC4UzjkExLBywWwA
        - kind: bookmark
          row_index: 12
          token: AeLB4LxhRpkE1cSSl6mJaBcLVic-g0NV3aBaZZNU783e9pkU8zPy6hz_XdZVlrQp424V40WmVLpjpDJZ4V3gsRPZq2x0oF6VUHalGbIDZyWiHc9IT59t2uFuKyvjbhiIBywXs-kL2c7qNy93A4YxFgscQZlRpQO4G3T9X8ptRl0sZG-n1XiPdJBLv7oPrmlkSvphKio1NOFoFtRX0L48WOcN6-E2p77hvE3wA9aRwYyZHYKn1o2FEwRnXBL4Sq9NpjzBBFSGyjicdMwQ-6XyvB_amS9xfhRDodTcFEKRhoxn7ZbbGUyHyFvPV4pka7Ymqq6y5eDRmR3uCbU37QQT56LnnYa9pGrs_NSQE2UfDaJwmkTPN8ytqwFLlER2H_qm8FX2QSy_ob4M9IPYb2Ye39hnzeEX81LJQUpzYAnv2UM2iurf525Bz1Q_cqRBD8wsAd6BvO2Z6QTzfYItI2Z_l175Q_4
        - kind: next
          row_index: 25
          token: AeLBVPnsu3QkiBh4fzOqCYyIjhRxCHFxsdbKlode5x3OLOOc3JwUZhm2wCRZ96_J8jXuCYc5B3_Gm6Rc_s3-RGj1O0LEu_aBzxeWEYck4yAwVZvper3NMUo7Qbf4lJzwFIpGHCJP9cDaP83aQ1NL7Yf1Jky8Oacm5BgbXnby9mezc-Sa8vqUtyCSajpq9MUdNpq-OZguU1OAfdMzX7Am0fij-psiwfY9GsZo9HrYRRZdX-TwCQ8-V1jt-UHqXtLl7-lj3KMCQ6WATnsGkWYBeC6mrr13AL59PB-hQAqnGZg1UWUzffAk4D7LT8CSjicsAfcARMaXrYvnq7oT3w0dPEFE94VVYwCiFh7KJRcCOo6px4G1t3DbL1uuJgAo6LbM-F9vwpYyCgdYsRFdt7t5bPUA2MLteok0SpfuRCqNZg
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: AeLBo-45bLZa7_J6wSK85EGD7v-yYQ5GXjF82nO_SarmeZA363wgMWIt6BQryt_EDFTSNpaQprcQzcG5TgffvhD7FBBcCJXHPU3-CUmQMJlbUqQfY3Na9XYVkh4gTOH3SoirFhz84s64jAb_PaGoFaaSpIllvs9fTv5nBWgeYAAN0G71vi4-cEzsMlC42ZfKKgqrcaNReF4AMEYJSaN234_3Yo6jm6qNe6ui4DW0qrRYuvofRaKkV6D2VX9Xo4u0hJlnJg2I3fUnU8O3FlJkeSsiHn0GAcvGyWev6Ori9gpRCXSrC1CGk5WVDuBPQQ02sfMua9Nd5QwuFFCX0b9FgTbi5yR0fsAhZqDODlaW5Be4kA5N2uh9RzUr3XbLBM-T5q0icYslYlvHH0nSTnERTQUvc1GDZR9TwaOC0lY7lFiYfsMS_Ux7qDocX-y-dUPNMYpQ9w
        - kind: bookmark
          row_index: 12
          token: AeLBUzdGefP0xuzZG1J5YqrrXAnxwdlxKkMO4q3GDj0zSelCOndzrngjGfYlgug6XbU2xn2LRZsYGv2qLAbD43nCEv-IeKJ-35GiyumGYIyPHuwlsBtPt9RmjO3GmQ0fpCL8KiaN9Qd-t9ELWk59CozOEJPSyPx7WkPYoVDmqa8kGHiL0a-pGqsvZsYf4AL86YzpeuMcNlwA1tIp54LfNR9mED0t25wxN54q3OsBnhwJntMPu9RAuGEPXibZhZ1R30Ud56hsv4TBKmZlOup3YrnTLYGXguldQ7zjn-B_ddtmBJbettf2sxNHrcgkmsxUe2_w0ZzWZnV2WUOrLsthcDRH7T531cWE-JOxhJTNQvjmfS9_MBHvc0f5huk4u-Js4JP8-R3UxNVqvan32hb6VufGooC-bmqNfXwZryZYTcf4YYP-EFSdmaYx2QiZFW_aWBy9vTMyYQHP3HRSFKULL3vylLC4QA
        - kind: next
          row_index: 25
          token: AeLBr8pW3SQAsJ3gIoRbC_VPA6Li5NfnHnJGy3a9m5i4W9v7zv9Dtim8jA5a_XFBOr9QVkuBl_RZizvh4YsMf9Uhrksa8Sq1ZPONXWlZBSe2iDqGWqyA0Q43KV7a3bpBfsq3Scg7F6-6gQv0xA9nZrx3jE-48IQ4NmvgF6YikrGJK_HO8OTe5HepIGWHlm4_8vFaaAxUUaS8mQ0px_yWgusxTKDqIXPqv3ELewrrThwK72Q_-antrvc-njskBBQviapQzpcy-QCEf7o7EtY4n6WZQYfWNA_jXj_xamV5jxHlO8tXRJLa-jVAd730kcnJDgo7Zoqr5V9grpv0ejtH6MDsCgUoy3fIuSizGxmz6WujbEtcZ-zvd9QyWq3QYu4XGA9bRkVjCc1Y3FdG0cLnVT9XioW2pUVCbWfo4p0-PtqvmInClQZ1PpbRMLa3A59idHuKKpe0Eu6yvU9JsEhPrUYphY6YLrMXvIvYEK48-ntFQj5co2PQgmn5xT444r9drc0
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: AeLBpEID_0Wm2RpMTajke7CQBTHUHT2cvY2ludHRgD4lGShon96TKA5EIpy9hd2hsmBcTnpFnra3F2rkEM4K2Bel9PkS4Q_3gX-Z7jUeU7ijI72Jxq1va_AEGIW7zMz0N-hz3rud7oTFzQdO8d6dlI0ncBSIpt7USfMfqABwfv_QdBRaUw
        - kind: bookmark
          row_index: 60
          token: AeLBi9f5lRdayu4ZJ76KSX6q0fp9Xd8Gs1VuOMlj9pAYKGWiBKjGc5AiqBpeGgXTQIcSe7NsHINIZvogY8AxGT-RXlyEcGR-1jweVGXKCHHE26TT1_OiChn4MLr1Q_BmtNULsdNtHcXeIHPlHvQne37UFXvhmGCBAd6b3rUkEwe949SMEore-oz1izBLaoOZz48YJ13vZBtW5flk-Nmc6Ty9
        - kind: next
          row_index: 125
          token: AeLBiiePhySKWhBMSGOAAafL1m6rke6999d1XaHt5K3QsAtJQn1c9G5JNaNU_t5e_hjk5le8uIQz-KrgPkS4TJKH8ClEEihrR8pxnGz2U09G9a-THDvlrpC4_-EVhf2GwIUQDJNEqSLIpydJdxSbGiVobBymsb09F4mMrTUEh24eykok7nJ3_ljfWLSItfqbcsUPkFkZxI5FPKMt_QI99KiHP4YRACXcmeGbWRVL_OrDDFcNosmLlo7bFkov626GXikcTg
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTVFDaZciadFSHI7lxOpKJwZrF-eBt7UL0fj5cJy5zRQo9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfpZTMHzwS34PQ2e9bPSjoZBzp4iDmQBNrJqI8yiqRz-SQX01JLoxe6MLTHe5Fr4rVDzbdu9947wCmh7sP8BwKaI7TtbXr8Gb_-9Yq64FfzjBBXJ5o44lgbkxobjQJLmG_1iXnJJyEGyj0Bt8RhEGuRBXo9Cp_PKq8RbNWokx1_i8BF6tRtZFyJ3px1o7DeYgCDrZVKePRJhihyoaKPOQcXsSwdhp-qSVlR2lmMeWrVsmLApuGK-KFMfnu9yTmrBz90K1Z6sznd8epq00cE7GSOdhRz3J1s9NiUsD9Qj3c5csAxjW3jdeqNG6qSpwz0tNQHN9NW_yuTbRn-9lw8fg0qnmuAb6GZxO7WTM3gOZZ3jhrV-1RgPgQzAZdbIam64P-e9j2aOm0X8VJP9R6funsF14gykMeL0GnDgMZMuOFlsq4DvLoII1VgixFQCjOTVZ8rZbjLoUHuPhRkJ_SqYy40bsbp8ZYZZMLJ0Cdrf4XMydY0YuQqk5lZLurZRBQZGdgFweSUn3hUQX7-SiT3-B76UJU9CQW4QKGC3m409h0Q8T-pDcNDCdTnyyDTk-1cebF4E1TzjHiB-ALAY3CM-jJIYnKNelK4T-7WMcOjHS9UKp99SvW4iA7RthB8LyYegCFNzTq2FeXC1_upnyupD8d--JjCi-Acp79mCkoOcXUL2XBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: AeLBHDniRg3MWJ99IMTH4zyfLlCW7vqMXqz4SEbU_6o6duH0KrIAdNSqG-1L0zoknL-U5G1O48wsv3hBX5VYDJ0nHEpF47muDZ30esL3Pt0gEmVP56Xy8B_WsYrfr7DOkFaa8PA4LDobbgM8ffjMqr-9wv9FAllGrm58t-eS_lRQFY8mkayBhXolUjDrI71-kG4uzkImNyuijmcdfPRtjbIWiCDO1ThcuSoTPw5OWHikQMm2aMQFebL_Nvo8DbOHp7dvQYllI5TRQOxO2EuV6QOj9HgQKEygiB9HYkmwUsbIRawLLCQIkV8cwD9oRmdasa5ZHFZjClVP7Ky6tPrBzPg3fgqndw
        - kind: bookmark
          row_index: 162
          token: AeLBsJcNrNNe23lWVrEAJ9bm3n9OKgKUazO1B8PYgkeN_YZ31T9nzOI3t8yX1jmPC-AyWRRIUH-O0ks6qY6rsYEew1BmK4IEAcDrzpUquu2E7cy3mMOiKT-bO-Gp4QwH86Dq-naNloVhJ3g8IACLMU93zyXFAey_kUEk6lguwOscsltAzSToIApYJH2z9MuDs6E8uqNha4mk7OMXKxaKdcZgb0RKWoCszQ7T9vPCOhKDhlRi3-G7cR8Go0m05juhs11KKzQSe-mAbVeVZSG8OlxS0M9P3ghnBLPGsGOLgF-7XwPJVFhOrSqmZShNFSd0AnxjvH2cIxwL3dflgCaoVQ9p9KWYDviM1IA1UhR47gsqBknbSc3OPKNYr-T3T-ZgqkWTDUNblt1sysXa_9q3DPYWb6RRJ87T-QcsFQ01ughJE_VQEI6mK9VEr5tTVIbzPWSQ_WStK8znGbQ08WvqAsxO66FrsmS0tME0JGMltDdYF3kIWQ
        - kind: next
          row_index: 338
          token: AeLBeu58NBOm9amDGwk8AKVcX54BFttsc_XnAKWt5p9gPPC4MnH9jiYSCWri2vJfiVFBm6AiHtuJ6zEqB6i9n8OqOZaCfJ5sNXotxaSmnmBiTw93i3rTIcAYy6NVT080CHiouzq8tweg4Ox-xe4H2UGfqiJo8BWnUEBNFvnJrMWD-giGmRgd5nYPSgTRJk4BSXfTxwDh1mbuH_PMYMXbD0aMi8TKItBw3aENvdfWo9AkViKhXXF8Rleg0SMa4tsqD9mdl8ZNFkH5rUKt3qNvyaX_PWN4SdeGl4iUSa4mtDX2A0b3WYoVAbZY6xGkoNhmn6hqHLe-tlQqBZJZPQPuzkCgSmsPiHGxfDupwUm0ZaMuL2Pe4j3KCoCLwwEWhGZgbSoMZltUeDzkhnQmdLfLf86fhdPJWytO6kDjq2yg9HCDDantEmDlKccdl60djHqkJMF8
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: AeLBvXDwAvHVKE6dFFcUwZKyP6uK2Ht4nZ6NBdqWIXn5mLsz05Wh58HXKnFnJ9PoPAkimnHk7Ec15ptyjPnere_E-Gk0HEKtx7Ef_NZ4GjZULbNL7KMoMXYfeyx2Wr1GudkaVbDWWRWeghxdrEF728qSRIbWWJQ0LOBwPvAoEk_olYOOaFDv7eso2_tGURgiMWI4D_1Lhs9zvJlitS7Qm5SHS0e8GW1Cz0LvcUSaNo2tDWAUBxQ7
        - kind: bookmark
          row_index: 162
          token: AeLBfh2FKx00p0v6F3VzcbvlDxtBirGHVi8AQvJcd6kK9nszVeSCNDdJEwOn5XwIjpY9e-bd5a9v70JpEpSC5ECm6dFFTcFYRXp68C6vYZzH2pkm0_1Qy48udovGYhzCPS2kUUHOyVjSbJOwkELzf5-3jrJLcsJKMpzPB1wLDEyC-qazKigb9WAct53V9qf1Rb-TByy-F_8y3UdOCzXEJ7szc_OrBQyFrIdgAEb3ERthnlw7pjxhtN8RN_kvffYjPtl30TgSkqtGozVnYTWtiDmdqguU-xWsDWetf1BKmicLrV67aF3zPssL6_reG06_sejN3jdQk03sjqxe9EPV6L7cTR44LjDsyYGxE2FcisPoX55YnalcfhhTSB6f6TB1xhbR9OrPFoX_oEYIm6kbPgTbCLdQt6ZzDYaGw96y6nIRcTSEn-VkAeyUiTrEPQ2uonvgBB3pUV_kBSIQy7VjcBDLwHCbL3fkT6YUj5Y4gpo
        - kind: next
          row_index: 338
          token: AeLBxGQuA_XseX-d56N5eYEJOqs0h2Dx-WHY9zOZ-YxZ8pPWWiTZijyxeT8tFe1FlJAzlaI-dbAsnepEVG7bQ2IyBFRC9-IUbusCglH4w8v9NFqqXtEnQzKQzat5web30aRU0_KmPRwdpayUWXgsZUuzGYSVZ03ydU09hIt3NUQSMBBMGQpVWJm6azd-4FUb04clZ-XROEwfqseHcisVwrZ_D0iToJNGNId9FJWGxm2bu80xaDnO4aNJypy0OGPPEBRFrww8J18y9yacwDcAwGvNKDyyvrrtOIBsT8LCBAROJB4anrw5gA47BX8wVUkkvTDpZfOggw2dXOSlfeAXaaFJRs63bYjrUplQkKDv5EAAUoDoIbk8oLBAmJSLk4hl_tOSF02OzbIfIeTIJP53CmmwuhbYTZWnhP_6xym5fhdvOQGMa-nl4GIv60DpsECLjlBklc3zLyVvl_nqXPq5gMSrLIzt0K2mCgcBcPW0aXbOxNYwulEdq5tgPcOREwd-BtefFO41KrxX7oi4Hbt_D-5-jfP9Pz3LPGcySl11gAa68FRbH7hq7vV7SA726TbxLgmgIj2LD6T4tE2n5IEyscAtxtzUYvCktF5SmSVKJ1W_P5iffEgrb58GaIFO7Dwe6D_w
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: AeLBn_nCUHk3koMhmolzSt3sLg_2yIccboDzAVEYTxTsWjSwmeXzjgIw68AXD9s4UDHF0xuwSwPeWHO3WUZB7Cq9sDgEgDXt9LxeaTLS4LllDCf_ipeK9JVzjUKgWb4T8TEYZJFPJD4iFQCiDJllSlSCvyEXpknacNCKIXz2fE5hWFo5wXZMGEUfxb5Ffy_Hg6ehchn-bmsuzJXJw5Jfq62iEmCmwA7Evdjr96lavTFaE5-eQ6kuK4SpdhphQ03Ap3DPURt9u965mIilVNkhR7dpCqsc6epcBPlO69Khl2Xq0U-0Sw
        - kind: bookmark
          row_index: 162
          token: AeLByi1aqf5LTNQnyX9iSZTpMmlLP5bA2x6hAHcF_KUDeag8H7ORw1ujB6oaU5Ejcr71CdSIm7G9nLSev4TZ7f03RwcfKqAhTlVLuiGrc-FLtTftaS6JZk8Q56dhrHWcudLAIJn0wFDK1-hDfjiuwzHdZYWQVUazbmsukuYc07U9kgtpRdS0lnpnXY3xHkO47Ud7OCahiDBfQL3IWRJkSkbiRhKCzgPE4g558vopyElCSK_bvmho9Hn7IyXaYMhAbT8FDdrpNSXh86C-Zswp1vDRVPgaS57pdNgInjuhFwZIZWm1yEfiLt4_2swQZlWRT9Db5lamej58uXNEYkSGF4Ogv-vBalX3TpGKhF-a7zWpmeVUYljZkA_xu0DLG4mwBQAeO-e9jNMHOgJW9bhsco2FAG3z3_BVr-6t1tMWWXXFhJevWCe2D44nMWl4D-SnTh_ADnkbX4OUPqxQ3B2GdaYKZ88FgicPthLmmZ8IxSw
        - kind: next
          row_index: 338
          token: AeLBM9Pixxs-g4DGngs2Lt0KPtzw0P9hhSODBEQ9LxJjH7UaJXejqI0ER3ZbKoLgPOSxzGztF7WegD1MKCQufwidSczbf5ebg53U0dUE6oEG_8By0mpyJwr4QCx3xt3EuIiG3ExArJyDvJLjfkFecq3_Y-hPf2XpFw5iMz7UqU9VD3dYplOk9Uuf4NE6YnEfn1gIrdRPE_c8C6tKTr0FQr7zp2KsvL_J82rLGmyEsNoYTX97m2PITAGg3nO_l8sHhGWhmW4dYRFI4v-yl5aCiBdAsa50jWKC5-nIzAXlUtlXDgrFzg3c2c6pTk-9bZVjBb0Vjm7uqbGO08AHWNRU87QMsUQjX7AKCFYPBVT8Evf0jWKAISNWgXXzPGRsOiUttus46Yxz_QsqAWU-tPxwb8nfb_veg2VNeGXve4x8N-_mu53B_Horn2n6oRMBcrY0zrbCFF5vMgK6N1YSORJRckaHSHM6nPyF9GZSxuSUiLpp_zHEwFmOzf5kmoyOLMWSOWx5d8OFcDJzqcv4qQDyRHVuk7Lud7ymzDfbvWHLd_n8W1o0xJRxiLwPdy2srQseE0oNlXpJgdOnSu1ESLiBWzbQCz_tWAmXrQKy51wNVCPCd7DdbX-To2K071CbmAfKHho
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: AeLBXBD0EdlgmCeoDr4f1Mk9wYL3RtRQfR8408AxHrVRUJ3YYrYv5E74U_c3Z3yuPsF_8uqxBXBYclF52VxIBRu69Y2pJgE_XRbDGYlWU14fRX7bCX0sx9eRbNSTRuBt-D08ZHZG3hoN3XYUtcLOCeN6GxvXFM1IhXBiylfqwBhWBfVCAgYOtmyxwQ6oNCO7xwkIyJGh77hnWA0PVX5fEmTtbO_dDwLFDsljI7xvw7b8vw
        - kind: bookmark
          row_index: 31
          token: AeLBOQ3S_ToWr4_x-UZRxJlvXCgT1JNYhqYE-jIcZzQOAVWf63uQzxXkn-tV0cVXdpRx2l7QKThWnLIljCGopMVneUjTVe2HZZTuei_xFDc908TEu4ewZFmSPE-jMXBuvlfX2pJ-7XzP5YYLsgCUAxZTR8iK4JCpObZD85ngYkn-D-zCaRarplWpVBIDGP1zbYu2_FalF3Bqw07l-zIZ0fyf_Y02ywdnsadDALiuDx5A9mw3iuvaT20ZNq4v1AwibELquoOb_A
        - kind: next
          row_index: 65
          token: AeLBP9utiIXUiU496EbnfZb6CnTin2h0NPQiQ3p3RLnMiqzBdfovORuuCDyJA2JSvJMioBgPuuLKQBe9FkE6_U65zk-9L-TcZMjgbfnRyeaQ7hVoAV2d7jltBLGnkw1PhhFdwc5Zf780bIOiyg6gQjjxvqAW6AZoZyEKbc0nmsabS0YoLKyKcqJQW4Jl6x6jG41FkJtZshbFdJoW4jPcKwsIpXhMNWHcP8AN4AD_efx-O1d7Ow077wwo-bTRvlT5hOEKz36sL5uscMJy7YCsFJNjo3JtioqtLW2VG5iDzhXC0HP9QWrLTO7KEw
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3zJxhGUG2X3XJzIJNHJi_8coYfr_L1Wf1bJaXF-kRNONtVCNnt-BQFVOJ2nRRjPEV4TABogFcBOV5jdo4qcEhDLL7GT9gqEQo4cwoZq9scF2iICbeLD_OGnozbwe8pova-WnmlsEeL3_6V4CAB8NRT0dYLmEYT8_1vrDVVaoSn0RXQK0eUzNNREFKFMDGbSzbQ27n9YCmO44k8DrVGm3FaRkA2vne4Hl5gwwKHhHd_X2HQA0nJ85oXNA5BdLRqOmHZUMVMQbJNlSFwSB0_eaSXXeWeHhiQzb48OLVXdrWFPNZVUW5_4Hnpfy3uOsbkSgDZwdNjwUPfZu-g0vIp1un39JrCZsF-GTCgFpm_09yqV1MClEyir--1onQWaeatRl3UHLOuH0GOZRhy2jfxVm09MkcFP7ub0DOZAU6aMdI449WGef6xFoBbpZ4bxVKw8aBVobrDJwMbrTz8wMc02PrdH_E9qum8Av3lFVJ5U0DtS3EDeKMT5CRRBDEZNCfybfUBYSv5QyVcVMThatsNt8a8NIYxBSNx-ZRFtTBhlfNRQONWTRXkPm6u5tJRWO_0OkQsFJBzoEeCMzZ5DV1lMpfs-zfxZIP6gYelZLbLjv83xBJzxZuf9x27xZqvTa9Z6mpCp9VhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: AeLBYFFwf2n6gbMC0huIB5bsf-VcwguyieF2RvhDzJX4eulaZoY3akpIfjy8tNYX87pvO1lDDHCZrZ1fD2YWxHK76kOt24Z6ULMoux0xPFs8cM1diwWuK85OkHtgoJkJH6cb-w_hWg4Ru-qQ8r5-6ou-N5n_huPO6VEbl4hzuwxSOMyc_H5yK_ObU0dlRkhdHuwPVnlAHg9BBQwxwJSU_KcMGGnjNRVWoWRLnSyTXC_yR4rBioQcqvzbX346oIEyySJfXJUHAUY66D64Svf_PkDnv8hcUUwLByknF-IQ8yFHjAlxmdPPFnzOp704qu1GB5IyqvbZnSRFx4xwY60hN2tHG1CsskogQGiqm7t_mQLGgQ
        - kind: bookmark
          row_index: 131
          token: AeLBE5n56zMmqI6aLkg0xvqZBYhJLIm7XhkSdJMSg6xGlITOmmzPvqbLyyYhDLBXdXH7JExQlOSK0UxRBapP6fQ8atWXW_b8OXzWbh74fEwZueWxmwERpn_6ZchVLISYXmPRnUpTi4-nS9taLmxP7ObTA1JmALVlWU_qxW91LNtPB8aw_laRtJYbsietzbt_cU6JLcGVpC-RsrVc1St98WD0xvgU8CNP8QbRtmS8BeDUMBc3zuM8ftrfHg6cVc3qrZYQRDJDPPxr0HKkBZ4twnGtzSbF6NEzK80NfDhQsbkH-slBADOBnxY4pxUvte-0DU_FK4n5NVm74vX29z-MbfvDbnmQQVfT_2R4fOohfnnqUYY-aA24dqSbypKKKQ-Q9GpYpAPrqcR67fMGoFDg8zjf4alWm9wCVs_mTSpwS1JDff91b7JBpWMOlTHUg0TEHtBqhyeIyp5v6shsly10ymFkffN-5nM_DPllMIEM01AzDSqn__1JrxQmTZUOw6EU13TMlXAUQK-WKMs
        - kind: next
          row_index: 274
          token: AeLBLgdOoqlTQIYaSiOszbTyZsl6XtG6ykGW1b3SLt9OjCTWtYyi3NVDNcKUrjaLDqL0z8Bc-XMvG_mCBXHJlK6wKpl_KfJWb9R6QEwhDR0OXI-rVjNpAKskffHwKxvOHh09kaWUNvZ4vhsJEM9ooaqOZ95_M1-ouSrJh0JAXHAtENOxqJJlwDCnMhFMhdy9w2dA3ZDDucoTMafg4DMksTOLbr1dTFzBq4kZ2UYKqlKMhUCwRV3RQPkrm6B8mzBcYLxiz18NXD7yUgD20Eic3sm6fzi9j7ATt-x7D5QB__H70CahbMWez6mI0kXTYRHf9trWmSA-CT9lCjsWcsm-jG8cqEHH7F7Up3titeyaOHxR2iEPdmlC52OaOYql67G94KB53S_Dd37e6-uCigahSUE-I0kjc3tvPBCh4L8kt-Y2PBrPWY27E1BYdPfre75-NKN2QmaFdSAc3ixrVbc3licGzxwFepqhA2OM2qKm1q-90oGew1LAKKMVbvrO-_6YlIo4s1Ne6fvn_d7uRBscRyo6QtUlmILEg0D_2TbhiZTANkz7CJwk47MsZ2zpqdvdcVMXnHLOEjvTXlj47DoF8WUuHHSvMyadnJdIbT469lMtSn0XLiaSf0D2SPAm-on200Dh_u3NNZT2ToTpiBrDjLqn
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: AeLB6kgHjZtS0CwDMMaQjjPJiBbLy0sTD_pCKDsb_3p3iTqWLef_WgYXkRBx8JMkZWDqQ150wG1BTjjtupylGRLGmXON-NB5A3Mjy-z79e0qNbPSlf0n1tCrNBmp6nMvQb30DpMGEq70AIY6L0bCLzkVeXsfx_YlJhnA7OqGOxORX7mLD1czBfOfLETh2rTRejP09sgNplYWMlaY0LvgttH3P7WqBsM6Nt44ykU2mBFkzxmV9OSnN8o8mrncWAis6sc
        - kind: bookmark
          row_index: 131
          token: AeLBtvATmpyUwpC780p-nJYdpGL_WAHsr2Vaml_Zr5GogNIUn7mgFeQAyUDZLlAL0VbYzOVpbuYkglKKSria-qZKjl-ZlrFuK9JAlmniSEKV6DS2dCGp21djifVlIRU9uFSlYxbk36a4c34AwlH2PRZXpBOQfHjn_y-FkDoI7oEnjkxaz391Nur7IWuBDw1mAQTLy--nhDQDP_6VKwxbXAhXo-FfkkYRl7rLTkR4yThctmPWsqODOTHNR06DzbmZGccFng959558Z08Glhylc0-mFD8Rj1n8Huwo4JmkULYHI_rOYuPDaXznSL91iWl11pT1NQfXRQ3eU-uAQQ1BbXXmMGsmEwkaMqRNppzu7KxgVTd_Sr7coqQjh2JP1bpAe7n3msWWYX6fdBP9BFrEfjcM0vlUCZLMx_LsTdcClnD7BHED-21syL6-PPbJ5FsFWYiCx4sAaE39_OdB719DbXSRSkmY0BbiWi6DuJWeToCavrzGVzJ0DFV4T8S9uFmBspCAKrDOOu6AY0gbD1yn1Sg-ZFm0g6HNkPCNvwSz1upB
        - kind: next
          row_index: 274
          token: AeLBb4EYzUmkKPJUrq2yQabSgnQDKbuw_5MQnlUqQDG2thKfpB8o7LIXJDtearSuuJqv4YR9agUWvgJlkIMT1Qpp0PJqb81Hy7964C7iLcg2kZBU5voDU45Sc4tm8kwIm3Q5KcbyDAxe4R76PNJHAMHjAiBX7FUZzX9KQYc-08INw90J6aiX8kLZR0DOrDEdyRmtMIxusm_8Uy10CQNSHRqCOtaDuzbC7P9dQQChKiLldll_7yALYHZ4Are3DoOXkPcE0m-nsnuEXi_4ayogwapn6YVTfYflbkh6BaKpaepFh4Z1O3Vf0nmqnwbQgKjHP9uQqwBPQLA0gjHRHh0dSlpN7Dj_bPihbwRfg9u6cikEErh2NC6tJz8MFpeQ7YoQio3_dqcphxRe0VQsjvGecUUgZAI42rTpCO9nK35TPyeeAxvB29AxrqLOTVLnLiwWDnB3A9L5qc2gi1pCOE50KvPmy63ZGlkMnOWbYT8oHImvoMyRzo1Xeb22h3OJEQN-E27sBMjKxTXPPbXsaI57_HvBGvPQsQOpHp85Lu4ntSUQYM4ibt8jdQWyMZj0M4t69as42UrYl-gSBXX6J2hn8cW501WC5jMLZjm-CVKOpnyvx5l_oekr4RBbuZRVcDID9CYMkNg7M7hVMEgAg2pf7mc9-kxEcyopClfZzEM5Z7E5MCgUeQzTbSjwcQ
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: AeLBV9bv2NHQ5aZIKlD42wC0gocloWPGOm10Yp7hx2KjtQ4ccb-jqpkmKmFKl4z8fp4-c_rLwt-6vV1NNuo3PGu3lwn2Kyx6tQGoXxHITl0dvyWzqzU0I3OUBPlu3Qq8gQ3FUGhuhzU8EfNi4s6w8Xxz8Rt9g9fQ2PQra-IpWHoomnWYYVB_tSd948WhIliZt3I1vJsv7gPKD7Kk5yiPvsW1eIJW0W50J-bcogSNWVgRNMRIFvWmaj3_GemCOfklcgJPkHKeQt6JeeDXMciPUrOSQ9JWsCfyJETVTIFnFqdBItlfFGxwujx9OEzmPp6KzaBSEhVD4vpiegq7iuPEDutbe-QeCknb_MnibfDY7Es7STKSFLxmRmPJuVnBhvksJ5iiC2n72Lw
        - kind: bookmark
          row_index: 131
          token: AeLBYgUYD6mFSYR5mXVFtWrfL6dMUl8BOQSzRtMwYogRqme3voktwV0uxT2v55T-W4VnkkNOy7xZKullY-XhevG7-SM5MGgAkxSfNwx-5_uK4gMAdB1rv19NJ3KlcPVyi9-S82diGTVmXukgFPo7XtUK3T8UwDIfrGPVY9A-aEjkkvIjamI9y8sCvzBdrqX0VWHN0OjMT4Ir2ZFVkqbbBKBLQ3LKx9oufu8xql_p_EuNVr3oNS4wPx2xKpShDDM2oc0mkiFMF3CJshnErnVCzhNiwVK58aXZrzAixbCA4gV_EJbmM0c2wsxKbdZgF63B-5gvc1iuUYDE1tds8nWKDCz-0TsvULID3OA302mskOu4fqvCOhs9oddy3GIiG-f-h64ZHP1u3BCo1I_82HeDaYBZLfauhHIT5aModkOpYsuF3cVHDF1FanjdYBAuurGU7esKxMdWulU9Jw0nRuQeZpCtCuWMhYu7f9TZsKmmLG8Wh_RDRIA_dbr5C1gLhhPP96xow2EZle-t2X6oBS05dgXFyL2BTWf35kYaiViXXlMUG1Tmo0w
        - kind: next
          row_index: 274
          token: AeLBrO3zaPY5FB_gM69A3PmUzU8fwNVhc0m-gQmvCNsGNUgInlRmJ2asc0KznMy9uHJ38S3mWYI-fseG_00s7_kTHSFrS_9INQ4-tojDVy150FIanZyXC36eR2x1HiHgmt0DJeruI2b_AxUiUAyJYHFurv-waHFvyitUdkYU3taRoN909162xbdTxrH4HRZmQxRSeT0YkGYX1nevdj9fUNAGh7pMz4Q-ivwBo_-l9g_7mdsr5BW1WjlngJ--rFOGoXnzqM-0pqwuTvKxIBbHEh-5HAR5naGB1kkBnX6DfPVIia7a7Mfk6gv6pOnbHFOLVx9YP574Wd9IqWHThKr-WgDR4MQboh_dClAmq5n55_Ad-5okw2N-CHCjKlO72dyvVssBMIzzXpJAK4slYzwu34J5dYMCNaaDtpIIIffQu-jHn5O3wzYm3HdWxROywpGnM6Qg6OaSTFeKgVa1KbpPJe5_jhBOMbqxWSFQw4xLEF8QRSXNZp3oKzNPcB3Q3dw-2oat5yxcPUFN2QGXxiQCNxhLBvwUupt_6ajFmW4cXrqSrx6feaf9_Crnjm0l7o-8GSAwmTw4sO0l8X23hJaBj39RP9Juc6LzOzgzDG-0_nqfidltM8a9jnr23xRLnqmaph3aU_lv2lmtW0jMyeC7rJwkesPwnr_mCknFRCpkStMkcHBzEhGOFqY
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 3
          token: AeLBaonMNupLtQIU7P5YPO5IAngjflw6-d_mtJ6tdj2OOvF2mq6vJ5vePTvgjH0_DIZxnCUzMEehcwo_QTgwp-4CoK1ijUin1_V6wX-QqoPUaZNly6TvW1G02KewqSTo0-t8Ig08D_bQx1xT6ku4jiW21sd9POh6mK_NT2DxAzH6gHnhDrpI2QhTDYvdsErw_Fdodi8tHgbdn7LVa7nkgY69azQC1Zpuj8BWrx8
        - kind: bookmark
          row_index: 2
          token: AeLBTArF1w9E8iBLVl_gGmR4mS1MyPOBk5CMMm_Bv3_gt4sKAurRJm48Feeb7E2Qh1F6P6Sw1XtSt_bf_CX06dRw8OLptjOiok34v7CTu0QnAaMWWQDIA0fppy3ZB-yQt8ojww-3lUI9eqt2syb0NJzmyhjEnnlqjsXF9M4lMUsRTUSfwC2nKXCqpuN9abYtfqvIb2-axZJiaUADtRt3
        - kind: next
          row_index: 3
          token: AeLBaonMNupLtQIU7P5YPO5IAngjflw6-d_mtJ6tdj2OOvF2mq6vJ5vePTvgjH0_DIZxnCUzMEehcwo_QTgwp-4CoK1ijUin1_V6wX-QqoPUaZNly6TvW1G02KewqSTo0-t8Ig08D_bQx1xT6ku4jiW21sd9POh6mK_NT2DxAzH6gHnhDrpI2QhTDYvdsErw_Fdodi8tHgbdn7LVa7nkgY69azQC1Zpuj8BWrx8
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: HV_EqNFDCyggWd-nZxEmk5Yl5NBJ4Rop
      tokens:
        - kind: next
          row_index: 4
          token: AeLBLdVCKUxvnOnBxkrtjOM71ncXePHOl1uoIagSFnyh9IesxkF_WbWj1U47jzK5k5jjOaYBWS0vuQQu1wXsPIPMWej-4TNIx02J8Zd1ZLcDCZhgscgxQyGEKEOHaqJcJJXEzURiq_opDLffpnm93tl1ckKDrYEgPw5MzrKR_pFDmBHv5cba5_NsfD3fac8df4OQmzCOhWDWLXRjxLVQ6I76Oa_Pm9VAOaje0a4HQqT_QPTaM_vxo6Ssg0akIp5W_G-3DLhrpWTzd1BREAPxeVpXM65m9hwgMTcVmzlzBrFFSdSuafYWxu3lmlxEBU2rAbv6JKFl4feGEiPxdqaOAjgjUUO5VhABYPsggOH_b2tqP5GuaFlqKSbOj5OMLBajdDrQQDCuaqhu1-a6XCANg4r43SMq
        - kind: bookmark
          row_index: 6
          token: AeLBGXRW4QGYuus9aEbIEukKDjNUFOfVxaqrwc12sCFvPsS5LgkzJz0YbfIqBnttxkhT-2yONrMaY-dU2P8tLgOFPawzipz5500zmoounQ71dof3Tmg7de1TlvHmRNuOaB24aCox6Sr2r5ZchMpBMTLzRRRJZOe7tr0e-s8Jv2J0VK0iJuXvbA7baVSTfp6EkejONNMUFuJIFMBWBx9DKyeaZDlysTRLmX0EK7Zt7k43ypuFOqR4rrpedI8PlupptRHuhMiiYC9Us6R7snTGMHkNTOJ2gqO1HbQvK8yYItv5dUCdJ2_8LJnId6bzvsm1rcASQmCDPU0g5w5hSHH7HJtzwSofVbyby-lCa3p7q9j296yyTQa96wRGQgV7bBHhGiXTdEGJDMkj63-q0c43sv-dlvIyx2ju7_mdQGvHOZI
        - kind: next
          row_index: 13
          token: AeLB3O7Hhgqr3LQ-sluOH9e3Z2x4q9ieWoqGvm-Uehdte-jqWPEhAdHtytpIkgR36_lQWvFps2bUy8DJca7WLWoooQc7SNeoCxZwUQfdewnP46JhRgevN3ZWMflVOfaOQft-eC3Es3K7CX6Kkr_z9fSGLsriIfNrYf-EXLLofJCnYFaYEDtS3Q2orVXJmb9bwrz4LxPnVm7rEwUJUBkHFMrw9oOo95sL08Z47ZuZryqAno78S2wE4bogX3HSMPLZuj_0PGXOVkW2_gr31DY9mHS3l-AyXVZ0tmiQSttXb1xydTdr73q-Ew95iP2k_kd24zoRmsDa5GJyoERP5N0m5H0Cxm0vUkm0toLDiUfmnxd9XkRC9J6EXLctOlwCvlnyWWEyaJ2ClnXuXl1Fzkvs
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: AeLBN7h2T_Jfx4mr_BGPtO2jokUKk2u9DCak5VjNUEt1Gws30yDCO193RsFQzxMEx5MDqa8Gjnp-iqEQUxcGerFRAWS6I8Yu3O1wICWKLPQmW3hoxz5rvMmh7mAIFA_2BeDfXKTUCYvR5I7bb36IU1F-p8zPvu8DsL9e4BHjPvJ9ha0IRBbEI5zWvP-fBHQSzRAR1JZ2pCEpupB-FPoMSdw195Tnc0PW1TZQqPy3lQc03Q9cQmVAozdvwv3I8huLboGS_jMVS8oRc8Lj2Ibsofmi87pqOyBTT373eM-tP254gJ7H5x8fvFlar4pOjPMTFhxhLhcpEWFqSK64Mgk7gJYbkwjKDwU5cwPUDHLyc0c2-bjPG1n6PFfcHcfZZBLDCnBUIsRUXQ84xT4JRl7pOed6FeLnqyK_Yi0qFleNqdpiKjjPf3j1zus
        - kind: bookmark
          row_index: 6
          token: AeLBGpzOXKTurxOKQKH_7q_sku3O1Hx5ocKGP4-jRUDNbfNmYgQP48uyNEUfaIo0oJjJgAxXOQ9K0oE1NxwRCum97PtE1QqyuZ2M8pymgnT-xaWAO9DjhCPbrZAOOochNZMpltDKBeGv66PCs9VJ8k-AMSLwtJpS73Zi1_i0_9B-Mt9lqlMSlzFLNCngpVT52kba5LZHddVMIGJGpG0eT-WEhagazQxAHGzI-N9etlaiovBloSj1v6Dym6TXP4vc4muMQRBtiqzvQir10wXsNEmzBfUOszqdcf3_hEALyk80rX4koTyew9YJEnXjgthZapYaIvcsMidsvH1Ec2gOeJs23-ukeaA5LS0I5vnjCFZGDQtkpEkPS6fzKo1ZAhqNEIIhjyz_m87hsqKn5amnM2TGAd7a96MjyvAQWvVouzrTXRz_gpRVgGCCewcRzXtH6_xhWGsZldo7509t
        - kind: next
          row_index: 13
          token: AeLBw7HtHN98OKA4Rz2pI2tLfRRyCmcHh-XAlywWEmahDXpw7S2U30ZFyMPPdmrEC9DLqBTGFKzNeSAKalwNWrS07Cea21r6O1_LFTi1ZqOzGV-D1nrH-OXbw-cfxTUlzeJPUzyFY37wnIgTi_zN7vx3gTOK2cL2SHRL_E7VLYYohj54cd6sCZny8Qh_IQcyiy0gcXweLbCHsVMiWNcoDVKxv0WvOY8jdulpCcI-gkgRWRO8Db4IhnAw9ODf7QsW40fR6mZ3ur2dDc0rGzplWDGUfiWmt8RjLOZlUj47_u6oHXZlwi23a3ZK8rwLfVOOqwRMYhjwYzWH6h42chr0Nkb8jP6FKAVK4pg4ltJ9BtklOUdMOXCYGg503B1KW_6htH_xSUVrcNdoJTL3wyr2lK1UDcg27LjHAKRYQ0yfuyMjIEVWnM95HxuxjDMBm0_ho6ImUjf39E97E-A3ud8JVdYYHtoXVXXQtMKsfhcMSIDHi_yAfz8yuw7lug5n6YMO1nMKThKpJOOxag
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: AeLBtDN7ZZCDcDcQpocp82OkY_qDtsciZLJ5Heg4ly-ec8l3DKbrTQZbhQv_34XZsWEUZBMJ1_E6u3ou3UKLmoJSP8Q5503eFPmJh_UkmSh5eiWXRU68ka5K3oQCIcdvRGDJJfmzq4D3zJvVO8sUsBcfbVLXCaYgIr0rpGV5u9fjAmf1nBuXE8BqcQ_JQ4dnphI_ITTEsfBEENYzNN9k1s8OnX2eCosVZoWsKC3jl9_8mHRq7YnE0DYvgJvBRPPqKApdymGUfG_Dty-RyrOTSgCG4YQKCCO3tLvVO5I-e1fJoHeZ4OhhDCNjo2M8ZmOSSJRgrNYxxxKJ7N-OTe_m5Cn63L5OF_xxvRJOaq7ayqreA31VEMcyTls7OAomFoJ49M2wuHIBTmNra_4FvRhSpSjIPHJXYG_SwJ5kD-xN5KQ6OhpFmh7NhnHNQBlwhK8
        - kind: bookmark
          row_index: 6
          token: AeLBZRr0oeR07-OK9NnGhDzcmUQQCBPjpslGEC8buSgl2lXCNpw5kHMqnBb9iWhRIxzaY4MrjMWpqph-J-GME_Gl1wo0KZmEFSUqUDRlpJ9_R8QzEiLjp8cj8rAeT_EiX1jrvMsumNCIiNwx7ASKQz24vRZb-V88_LkvP6cqOKoGvkRnLrbMwgzL6NaUiXeYhYk1E3Um6ETYdEsEcpj9jMyPze6tyXfO9H5xWQFwNjJ4mG3yGlBnJY8kGBHneJVdqBO1NNLgU22GBlIAY028pX9kKycuQKvEf-Wi8EGrEjRcWGUNVnYfWrd2SCIaTgrxrrJm8-i0Vx5CoDpch8Nd_qAMGRt7HGvCl0jSz3nBM96UPtc3Ok1-21hvLWmyAxHnRXG5NqnwqPgo63eHQqOpy3oED9RdX6uAbfUoZDV68Phhp0PIODDo16zFACpQMfKmEzYqkX6fpmw
        - kind: next
          row_index: 13
          token: AeLBYs9MHFDLAVoywwncCKyHstLPl5Izwnj8-4sMjbJF6AX8-RA7pgxNHK2XxDtlforCYCrNM5Q1TvHUaVdZlLyVETTf33Pi5mN8srUHgQ3WyxKCPpAz5RQgP7hLTfDwUiXc-zsEYfV9bbNNx6f2qI_nbWD-mETeNAWnm5nAoUPKwXSF__alCTOtXFKeGvUEyDfWkr21etV8QTqBmvx7NpbKVK3R64edpKBHaRNYL9Sflc04BbXu0lrQpYT0PUHVIm5Pipb21p2RSwOhcBWa1FpbSLRz6GUP1HySvzIeO7QKXTnmWltPAK7UrSjjg9QLuSGJ3XBiq_IlHqfoFPM3vu31w4D64_hZFfXO-OUQ-RgVzvTaJOcfQk-CKeiHCmswCxe2FHxviNKuKo0m_Q-MC-gI5D-leaWCEjzWlPS0Tg_MyGjExnZg59aeYUbEoXZHNQpbyDWTtXQIeD0lvmHnqX7LiXyIHP1LtwvyAjpzfVGgJaHbHf-grXXhN52VITMDEeFhq_53k3Os0d8-YjI
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: AeLBv3QXl-nM_SJTmvwxDGjGG2h2wU5Wi-BL368BYYmxZvz5ylo_VebA_vxFAB_T6T05J6tT-bbYK5w1uy6EiRNq1VV6OdsEh5ImamOCCqFIIsL4ATXSRM1HIw2pN0igJquZrr8k3by3TD_vVYQ8DW0xwRsPx8nIj4wGry4U_SjCCybMh3d4a-skBopXVrnQdngH5ZbA
        - kind: bookmark
          row_index: 68
          token: AeLB83ZPijT5GC7ib6oGhIC5SmbnWPP8TjcRFncNvrGKLcsVQJ-MAfgur9SsDF37ix5ZZCCaw0lSTfsvKwGOpUVxp2m3QihzmMIbbxTJ1w_gVzfoAolXtgnlgS--3zopl1-AKUy9x8WifZaQFH5oBLp5lKGOwTjIzVcgz0fwdBi4_QsdGPFTQhmyFp-Qfj3KVgvX3umBnPb7SiVUBRZZlux6nnIvIeR0v4abQvkdGTC6ldRXEi0TXQ
        - kind: next
          row_index: 143
          token: AeLBHD70TKsKvKc3ztKm28le9lybFZuvAahfxAjObrr4XEsOViylypYd2LZdzdff5QUnOfAD_yepCFATfDdzPl8_gcnqoM9EADwTKIxD0173psxHUa_QW3t_9rDTbnWPmMN-8OJ-3dDIJL2_tHSOrjmxSZkwhZa1oPy4WdID1mxgfugsH3K58anlL82QK9njUPZl5Y7-ZN_hbfilg4LJ0v0z8PW9ChkFjtj0SCjf0jKLG7rVNGyUJAb2V0UcPj2xGpOVD2V-94z5oPXqm_UdcNQP4yNQXdNR6IGPKyGf
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3ua0RawX5HoWJp5Ym-44zlSeu_pfk3NWTYVhasjipmNjH1JU674aWa1npbqL982xtHsR_QxR4gBOmYR4fipdyCp76J2JlxwrF5zxw8EkA2zeAIM1qd82sY8tEIIVo3wfhhuhhbFGBnpsjhnsrNRh5xB3Rn0ar09wDAv7zkN3dCqPOmmeO7Oa1LA4AOyHpgS8TcbUZdCYy5Vr8oTywu72ZKPgjZPxLHZFRrcSx72dImT51B40PJ4uBR8BviMC-vAbR70-QZ79EUUWe6XCYdqNCw9LHjjAkQ9zPWPEx--jIkpwyNDWhg1g4gYNc8U6iXosh06J98wsnI9wKtniZRmxHYyHyhOBUIbT53k_VkPjRsTupmybxSG6NwFU3KayJjtn4RSjfQkEi_EoyAi8Ma8ttN_B0j4ZX8T6zhlbce5pPwyoMVQCeBppC94u3LRNYgHU_KiIcK1sRB2PxdDXwYgFLqOSegM9RwCCsYHQPTK3rz0D0geUHY7iT7VZSLwHE12-Mxzm9czWdgKzNLDyyfsR4ANq1VaLf28w2Cmpiej9T3q-_crjHBRTQwRl2y-Ze4L_oM9-aTUMT_eXsgsS9aeTUHvMIZnmwGbYmddN8mndXDZlcQ0QpihVfPOVrWiYTisDPKlg8nOCINNL6V4mkluvjzyAosA3xzZCgxa70ybn9BCCE2Z2BNC0z9S3kAuV46teCSPrygMRsKj86cu_gT-XTAWHSH3L5QC4IMyArwF-wVc0GdTrnFnAb780Cv0ybuE3V0K3oI4Dxr-4w2Gykl4XxIX5dWQ0yf0p1nbo_jujGNHQWJJpuWXomH1nlfBXgAqN3XA85iYzpd_V695ZJ8cGjI1n4bT671q9mjq8Y5rGmDl1kgNAXxJ2vgles2DC3QeZPIyYwFl2NlY1REzLoU5kQUjT04OYzrsFaSSr4sV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: AeLBgfonIBr-CbJqqfdGY6iRmv0SWZxbM6fOjvXwovAehnpumBvXcpQYFJwP9W6eeqbb6y5q3nlymJjsT5Mqu9gzbvn87Zo0ydG1KFLBdpzJHzIlyfHU__4U3CeFqngRMPdPUtW4qiPnnyKKD5mCmn_uCdlwIcQPBiD0-W5Y-Byp_4r3bB621D2lvO5JaKRgxPRXku7Qg5v6kSPYtfViE18rCvar-xGw7b0I1W1xlktG91mZ6mcm344CgcyVrJhaXQCEbJdDWjENlEX155itUaNh4baGesKA61kffpfNpFwwZzVfBzViBGVx677uzwC15Ns5Gaxnxe0JWHMOuwVX3ioVogrU2lu3VsayJg
        - kind: bookmark
          row_index: 195
          token: AeLB4HTKFPRkjM_pQFz_Wa2RP-AdiWJb-dapYyobGWkmTIpDH1ppCvBZKiMOLOoea7GmFB0N1l_TzS-xJLnczUecrSrPVlIXmDeBh_SOhkoyEoqyczuskbGA238DYiKbUPf0nosLf9wAtLzJghsYEkkSV7Lo9F7ReTwUsohUcgv9lFrqN28XW28nsPnHV-ElkvObTwINnQtvBJS5fT-RBxLHzjP4fAzK7uFjDMYH7acy3c47fKJbkOJgV9P-u3Un0nNVX--l5F3bfbsKTXbsnQXC9dFbAv1oa5-CZduCPQHrVTakTiocO5tAPpPTwIj0Wv1_NQ7FmaFbDe5W4vck-3GpxT84IgKUggvhym39IzMMHtdV6HzTCH1NF4VGrR0c5Hc-TRyZ8mhnbV9Oz6bts3wOhmmYTdG_NRgmUMvg0oObAVF5zB7u4y3gYJQOgEQN3HrT7YSMzMFA3Ts1MG3_s1hlhX-hieOq--kc73UUQJT_Ud_BZ8QdYDFGFNNY_sXWo9OJyg
        - kind: next
          row_index: 407
          token: AeLB7coEfc1r0tqycwO0vNdR5xfl8eIsSEA9cNLvt6JtBInmCmIlpK7FKxO-1t_zwSVGKSQgWGuTCRJTOkjWfj-a_yJQwu_uI4g5iJ890pKqToqSqS7Bviwz7vx-dq-Nsa1lcFGa37K_nhyWi000wTKEs5JR7OLvSuDFIppqftrSwm5Ra0v4FUBgTUZ2gTB-0JVQs-jf-kRqU4RoVOoZxC5wxDh0fWCaF31BOZalF40wuGtwWEGg1zgL7x3zM-A-e3SetB-d0FNfzk_vCaNBs2dk36mw3diUWqEMW13AWrBnYGzoILJRdbsbYVjTosCMbMT4vyNTypQZAWVLWllPDk6LfL0pb_e4U7eSoDlogV91JJ_zYrM0EauWSdlrOLR2rogzSgj40zCmHgUQtpGODgaGyidZpfDowkdMdXSZxnsxUaRVSGE5M6ZsAe47C5lncyYRabwCOfT5uMbiP_I7kejFyKv1XWs0Yv8TyZSFEgPA34ipE9B5ba7YH6A
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: AeLBW-dAoZYNPlzQYrCZrjte6zyWulAysmBvC68ROXsucmTPrF2a3jFDySSIFcORSvD-uN_NzBNsmhUmAJDjc_A9Tty-xSTltoxMq2RQQso2kYgeodZVFvawaMy5CjOa1-_AvQsAOdUSt3qSQT9IpT1j1a2UuUF6jIHWwGLP3gWojG29lJqacy4qcOVgchzNqtlUMuEXv54cSvp8gX7Znkf59jSheoxE1XoL0KFNa2khP4mmMxIE80xApz1qpTq8JmyFDg1Vz91j12SLDRSlcIxYNquwJQbKB75BXnJdxkAjA5847zrWqGywejI
        - kind: bookmark
          row_index: 195
          token: AeLBlc0VE41B_xbAk-kFrqss2TX2dj9QyIZWy4ykut8Xc-x-8ItNZ2wQh2wv2Ngx1m4TPfStmHsLmYHZMzJhr6zY7xFoGy5oUhJPrqa5ql9qTdaS4q4wSq0CJ7eB33_m8MSbmAFGAn9lo4rn1xD0pYf8QXKsp2lgJjcweNPzyAVmDqM7GnSMBTPBa0VvzG1xU0NC7QtQEjC60H9uT6UlqLIW6qag7UtTlDaX9eBHKARX2P2-i8epDPnA111OdpkmUCwIU2DE-O3FEi8lCG9Teky5qr9DFRcP3N9h0lgFmGuvSDSUHVnxS_OUMtfIz8ovXPg5mIcNNAe-hwAgMDF6Hu77BL5oSvaNBicBerqAkzBvNa4kbK6Ady2MxV71kLTh9mIh3Fwzu_387UQjprE35uZr5j_REMbarB8rvqSAVqVpNAK2Oj8GSDPm0bgtiTNtaCYFGE5jvhSPNf5KD4NNQmdrYx-3DGnHZyk8kvXib0KQZFiAjzm3M2QZhc4PpBPckFir9UCjc_h8IpuFloI4YysXfjOmg58nXg
        - kind: next
          row_index: 407
          token: AeLBLarDrRWLgOYsahfTbJ6tq0s1QaQ61wTauQzy01GGUMnTEF4MTHp4fZCFNvOsI7i7nk7jeOIGcv-j6wmkSxRas8z3nXAHjXvNpis2Ex9dVv6krE4EUGuu1T0tjl7cCN5Ung2QLL4IsmtYngzX8Xw5WY5aPzCjIBpi9hVzteYvA2PJPN6pk7SDnIVrihFX3O3TNCRQf_RtKbzRfg_a25N1ESK0mOgjod4spM26vHL2BiMiGuHX7SCdi8x0yHyey8m4uQluSndOmGQkYWh7C9B-6uTAOdjU0AA-EVmomBLxHvl-3HSr5E52leJaSU_W-lm8444Gb4IPuJ-E-WkJ5J-7xDwCWwyIEhxKaq94eCi0SudQ6zY2-sm9aZ27-KqACbUreuEdCP48xyrHycyh7r_oTOYH648u3r9cVY2He8uZ2xif9wIBPg1C65SUJzLVca4fCIB1AgYXPKThh_uqt8d2WsuauK57PCMGgR230KGp4a-Hg1GSUM9YJy9PU79Fxq1N0_qWvtWBlv11WFUeyyvbTUb7Nzyk7rLvj9pZn0mtVLqprTg7yplxR34GIBGH6ZEKQKC6qm7FMPQ1tAJrstzQi088hNjz88_wds6SW_gVz0Lyri7AtuvaJAMezxnJ3tBui7PxCQygeqGJGDy8PeBTxygW_gl1qvccjs3hF3AydPOR
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: AeLB32zPksno_UyL885HMAu27ohKiinBSF0te4U2Y2OiXKeUJsyHgo8V-J-YMH0OA7Yj0VLR3kzFExqzvk9RfSIg4Sgg5ZddxIDy57wCYT3hdHpg9sU8QT5MT7tcSNiXbXW5m9vc6N0GcW-tmqwn96QSzANCZQzso_Ueh68G05hb9cnvriEFjVuEDrgN7A8TxJM-e-SPfjMpaQ_4wncC3vWDqWg25Dr4FC438Mnk6Qym3ZRBiExZhQwMwps5OWfmLFWDABPvNOg
        - kind: bookmark
          row_index: 195
          token: AeLBn41IET2a6Vr9ZyM_-gE4_Q-YCv1Ku-wi0lj57yaQ1__gM5K6j5sqmsnRP0c3R6S3up_OXeQmmg3PypHHjLsDTpQnatlzzS0T4o2ZZSivg_Q7_jvHP7sfZET4u2IgOKrF9NM9DFgVfjbThLFqWxvbGEai7nCVC9DZvzzSRsAOvLEPnLKHzpD3EKL0lAqn4hjtnPQtKN_hqldffRkyLHK6nL332WJCevgRxm5dr_0tuULs4ecHCXMGFdAm5-TQjS-MUDUPJqEsxfDfxMd5tMBlgBizaAV-Eum1QEhdaadXsNkID7WScYG-NwdtKIwBvF_HQwdgpIXk49Oh1tWiRnFMQ6pHGRBFPG9egWht0VGG3-sjUDfvdJDlr5JQaZJrQy_gIXWgL9EwukrvpqRMhrd2iJij_3cbvj1qllpbGLzZAoGcBIIVWx4HsXRaRUJwopDyvspv0P25Lx1C-S68RT6fK5TV4rtxSx_LQt9eWMecQ2sVnsPJKnqT0jbKFhxgbkIPUkaeYNMijMmHOe-iNDGAk_ulXsmOYzgr3m-RuL8OiV-UX9Tl8i8y
        - kind: next
          row_index: 407
          token: AeLB2E5kcWnuPmh5rPussJS0eoBVFGEiC-H8cwWw4_6jReJg6QGsMuoGlSwag84NnWRM_2JRlBSkO5wL1LhWa_eBxcqiImeUjkuA5r5whFCtUrGyeb2O3NF23alI-y5-Aq_4fnN0QuQheZBXWQ5RTqovPU7fE6jDAjUKMWR6hpFGt6xNRgi5dFgQg-8tT4Y0RpG4huqNDDs-x_jEq3f4LFF45OSC-zsV-QQfShX9IpcLVBWirdyMQZQPRdnHUVmezEh8G8nXi3iR-bMckBXurUnR0CH9prTZBJowvUlVzEloJzbtROi7g5gUXSNTBpimSgMHygjRPScvJOpcir_PCKZimOb_iOGGGr1CUXDiPG0i9gBVyrVjIqs-yJ-ENlOtivr1uFh6h9d7mEZ0bS9-tLkz27ZG6hHNJi-5V06Z8sKLsjn4GdRQIQDV4XRW85jJ5xXoHf3PFwrxJNVmxHZL7RE5jmvbiE0RIhPCWIy-dQanfQtrg0U9p2jm7fLKF_sJZUGLuOZMMDDXy8ZMEenOt_3pNUrC8u32dGCbWQANFJZ39GIHLIyTIC7njPBxs_-R874rF1x7e4U1-Wkdzvo-yTeWMgHx-0ToPRcCS6CELBU1xramwh3RY5apDqK54oyGtCr2WTVvNd9-9wh5kY-UXXqhDCPBWytpp5IU87tJ6XgTo7lu1sfMRu1Bps2vR6QVA_VS1cQ
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: AeLBkq-5ZhsQRztuYW9vJY7bxeGkqnHQjWhtCnAN_f73BBgR67A8kcjpMNVyUTwVS5mKHhymq-2sKt7NvKCFhyiwwbzfzdSHQI7ZgNZ5L-AWqe1Y8LtaWOQQeQY_U1Ucp66n5F5I8DRxanb05iALuLz6dXekFW0c0YFcVUjtwbQSyByV6LmcU_SGL09Wfh3nkTLpuVOa34Ox9PGntxxVzN6yWPyItT9ITtPGlB9l-zMR
        - kind: bookmark
          row_index: 49
          token: AeLBG1Q8_EAaQ9vn9pZWFG7mvT1XKVA6vP_wkM0-vqwqL-Q7Ks8MsmF-UfY0uX1nwzqwkpB3OEnF5wwHF2lAGxCqCsou05lvksUJXjldipSwlIxSDjGr1pu18-a2QsKlIFOOcMefQ6vnl6scDuoyv7Rd2PREj0pb4KhpOWZf9ph3KBQ9PZjkWD0gjsz_NKAva8HYgocleB6S51uJYK0sMondGW2-NWrSrreEMRnI1SqCtD80veNB3D7jbcYZkfLhrI6D1GEEroE
        - kind: next
          row_index: 103
          token: AeLB1GTWRBbFsK5uBKmenAjs-CIigYXcgh7VLyG5KnYq8BGKBCVdGytrv2zTOAE0q8BVvrbU3Tukho5a_Hp7WtCikSPXM06A8zg-Mp99qjhG4RpZPMeVum_b34B6XkmdpxgF3RhexLCJMSIM6w0NA5IViH5zVOzNOcgEmh_i_jCTEEX3mh-Ox2bmbyAT880yozMHw9milXp3k6GIu59t0fqAUHYfAt8IyuLKIdeSK0F6zPnzZ24_jGQL6Yh-miSncwQUh-mwwtNT_tvMlVLv-w5qw20yVu0zbFR0FVoNNzUs5zh5L9WnMg0V
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIwEwU9lNkg0WYvN71AXTOhB3NWTHWsLi3t6E9Y2HF8E7IhKSFt8TDgmtRd0BPoyVhLqR8AReCOripJ2q3eteB5ptVH9vLQEdDSxTjENSytkiMOil9ELVoQ5_fv6Sm3Yj3UB7ad_ZrFJ7Ylmhg-t5O33lbILSXSi-Bj8LlkG0Q44zjC3A_D6udkAYNMf5ha8-QCtVJmWMPg-ME77RXfGgLnNEDBU4jQ8XPvKTeEsOPGzi7oM9Ly2s3VActuePd9nx-Of1CGsZiA9Ne1P7XIZ5r3dyFhhqY9cUEYa6e6KEdigz13WeN4lW3F1JFZ0xRdACsAmejcTuACFtOuB-vq1i5XPmv15bi7Th5YMw2k6Cd1JUqBLJqzKNEj8JMtXhgwXhZMS4ssIAiY3jcPY_oI_MEYSE8vouGQp0f3xzJznZNHvdQZ6hZ5Eq_TxhGt9amJAkXMgoTiH0m9FHgiokq5XwBLvOhyK75QQ3NyK39yq8K_g4mmAhBLGo2B1cjfN94G8F0EY1QTwdPER3hhpvxhI9H9bm9vQQLJfr3S2EnNG7HtILzZoiWIVl23Vd2rTGcYdVdeqnb3NzZCqJUyMGHCbLn1OoEq3a8frkIJmD9CIsYXNOKrNyMgp3iQoknnwz2vP5fbFDSop2Dj6yrgGI3VOvexE0_v6IifFGCiezMhVcTCPy_glWqVFvUEz6oGsZUjXBWxZ5SNU
      tokens:
        - kind: next
          row_index: 4
          token: AeLBj7bZKWGnbpblpW7vvMdBsV44xPn1aUXRm8-tZ7B2CEXna-9Dw5Pp12wZOHfzUelQNcPFvv_KAvnOoLhgvNUMXtEP1xpvF5ENpPHvdHXHBTXKLoE7N_Wp3a0dmwaUn5i9qhX2LwSqrpg_MQv_l57IoUZpST3ZbPomasM_llxuXub4XxYZR7TR8h26nqfb2QZuJxfP86EJ3CM9Bd6drgmDuzyX2JizNcZ0pUMzlPo_L-I7c2neGJTa6wd7TQxCvC6A6x8Q90-u4Om7JSWMhRkfjl5iKQ2ifJr6DXhqYeOy9Bi7aZ655q_qcd786Mpv4tdjmatinUY5C3b9gdxY5538b2-6vaPu6M8pfTnp28Z1UCJuYw-YAVMBftkVSnbwYPWfJcqUjQT6jnPy1ZZ8acOA0tSZPOZ3uGe8
        - kind: bookmark
          row_index: 143
          token: AeLB5OFlho6mITASqc1fmaJOYUS8SzPRiZJ5Fh86oZetOHwql-SAD2i7OXZ2RCXLSCuzIRsj4v28V3DOystVF8L7cB8Tm48jHcDSVBIn2WQqeL3HpShogyRaDKOzNDsFW7lkF1uj_IhtvD1OfvewgY4Q5nb0Fj3XvnqJm41HbEmlSTgJH2tQhahv3isujHx94Y__YfGvO2oiImZUEG7TEJwTTxJyzLnEYX882_UDdSRSTiG28RIOUrWckBZC_GuB868SYZtegNT8vj8TogsPee0fEpvxwmUwEbI4pUpQFJ2zrxjRY1KE9GrQ1NUEEd1b_8K5cmKZcTbhj-qyJ2loR-5BNBs9RRut_iePQlvIap2aJtmayMJ7BvLwXC6TynZMZiK7nPF-oUBVriRnp1rfYt27mSep4WJcy8glnDvPWwFcNzjpM2LgKHbA9T5ZFgujddwmkyYSaH4Y6EKJ56hzxurKDSQ8kkKkQWnyx484fCg0EGFYHBdVh0SnzQMS3pcbPliXhkY_Xtv9X2VaZYCyLLPcrYu-14Omhg
        - kind: next
          row_index: 298
          token: AeLBRSnar8oaJCA-HT2eV2q_S_59BUB7Xmol504H4cRCf0qyefOr0FDBwHk7S4SFYjBRcmP3DrWVd2TdNPSCvk0emT4YaEFQplgRupIW0HIlorz96tnhVoqSSNqLU2EHBc91FDM1ZvTdYXiOuUE9j3mBjtOLVpviAxegRXbLvaFU48NUAkPRcDH4xY0q4u0Nubrjk3t8hzI-6Pe3oFGJA5muEg5mo-Aq9EaNk5Q1IZSuQOLAtHIU1fnZEGb-2gvxsr_D4aV8f7MOP4awdjdFKj7wI5Ml-QJlTpDhjp2alwTGoEMmqCgD0NDDeYf4ekjUAtx7tn_3IVxWkmDFroe1prleRvXJOQ5buZ4fYjb-jXBsVpdw1_WMSABjB2iif_xqp0eVKe86tHHQkcE1L6P_mhu6QcJ00lThVZLIs6FzLSe_dAJj5ojxWxpJEZ6bkzlyGfaTKwU3YWgY49tPAeu64IjLOPF3h81QIHcTy7k2K3nnGavjAf1He3NDLh-0nViQe_6Qy5hvNT31YIalf_0jk5k00hgY9fkHrD5y0U2db2nZW-hA5q-IPUOgJxE6c9_Y5c8ECb17kkYD0mhNRsHPHS63VFCVClJsePZfdC452IjJTewEBW04KmKXSBJqOmU6WMw7MaqbzUefcc6mIa6bWFphA1lWM1RU86A
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: AeLBcmKGUzm82alxLbt-gmnXi0DQ5eQfJRUL5R8x7ip-ybOeMuQRZwXYyagqSFSYO5ByLm-XvMOha1MgV6LG9P9I96sJeuw8DRo_FCMRvuBccBa2ANATAG_fXqQdBbMP1oWSRNZ9ZgVkJcgwazyz_PIeqG-uWuw8iguHnGb6BwXWP95R8a7khFSA67DQ5sJ_JeaNdp3oyQ57UISlfCQElypGASd_Be4w74srKii9-Aw42ugXBXsdh1qBtDm2zUqj-IOQpQ36bNbFxEi2JdtZtTXqZXE0xPZWlNMSPTpiA8nu2Nme_kRYpNBcj_UjR9ZKGPXiK41F5FN3lhyCsREiE_tlm5UVY6sEhw
        - kind: bookmark
          row_index: 143
          token: AeLBFbjyj3JuPtQ_UJBgrX71273LhhC3PgksZnE8WGQmZJ-XdPEsVfN6VsCQGlsfESIlfphQmbEM_Mal_f0zCHhKHlh-iYtUM9iRiEK5K5EnaK_k4rF7VWUNMQGWCrYBtLmig3c5PEDI22Cf7cFHXawtxE28BtZ3ac-LO7a-mEgC32hFXqNbfKb0e-wdI0NlHMT_QnWqhzLIKWM_g-c69F7pcrJK4O4XcZGVi23T14fpe-yldJck3MZ8X8kj6VMMKgFzGbAIl4ToLxw9X2q0izbtQaPQcyidvXaqlL568MK8De1N7U1ARUq_AZ1d4u8nWbZd97eJQU232ctxeWLtutz_PDlGJymJx6FlXcYCxDzDVLtAanOjHUd6bE5ui1GuLVw4AG2IJyM69EEpXe2YWe2-NWrqtmUP2Ixl0s041jHCQ9aiHDFeQo4XYzFD0T7cm915JlojBBvrhfhgh-xvcr9uZDsxOfZy853u3dAxiMCXETEyRQlQ9nqKKabRe7acOjfYOZp85_PfrOSHocalWL09LWbtEA2wN9pVt7bnGQOeMnY-fjbubBKD1xJ2vQ
        - kind: next
          row_index: 298
          token: AeLBVfT-xWic6YO53klmwQTDaYGeKbhYsQK1x8ncgnW9KsD58SRD8mkrFW60s8s4yFPL41jAgGzi6ID0TvH-RGSOoEdQxbH0UyzzAWWV2nBMXyMTAIwNDQv7vmsBSx2ncce5134YrLwcYOH0xqkepEBHDLxz2MG32tu0bdKuQO5jgjxOKfgZH8AW1i3AjGFXa23oTtV_NdDT5DhxBRJS1WmnXNkbnyh18cR4paEM76eHeQiCFFplwdzrauNudKLa5rfYRQwCPctMBqYvlzbbuWWmj-7CaRNsX5tGuTqAFIpVdWXbYE9dm_9NJoIEoGB87XrqOMjZ7iFSsMRyJGtjG5-i97ePunY7rk4ihKdjdU1NCWJQifhUf_r3Wdz2TxcG19s_Di5dSkUonM5uXwEkWGmpHJ218tCjsSSAcgTR7gcf-Pc6Bfdcg2J5aeg_1wFwjVCOCRgUgb3gOI7ezITt84oVqdV7oDvryTMcYoXkiXhYqn-wU3wC_GmEXhzef21ax2WpqNoGuDkGrSoNTR_KqbP6cIuJpsU0EiumfX1DJTIJ0VjePwuvdLgLpmhkrq4tLCqddVgSaMxQ6nP2QPBbzlUUx3dEFimWKnzrgoGcQMJfwaQulsuC6uKCg-39FuVMfCmJ37YA8eqjFjaFgg5CPfjaPSF45R-O550oWy0a4hCgGc2kA8YVSDqLmCXxhw9M4G4
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: AeLBd04u3gR0VEMhT2ZTAV7NRHe00voyejeN9sW33rATtX0dVlISDSjlxXQtpmxPFrzwtO4EIhPcH95WeBeCcxOAmeiRZOiofRU__K0L4QQu_HXU0t_au6Wi7TqMnyYKe6g-Huq46WtjAPEsGWhGfeUG8hiPXgt0pC00E-EGJqMvUDUtRHp4MBOkdxw0GVMRcdirG9IWsZvxxSG1WL167SLMf_SolCQEPmPRNNzt2lMlDn0L433qOQ-iw10YhWTtWWZ2igwCzurLR54lL2625UkWvt3FRISXbaepDf5VwXOpjWcB_g
        - kind: bookmark
          row_index: 143
          token: AeLBzYJb-Al4k3K06AmraTC63Vgut2m5lsSaBrYh9GPsGglN5XKICXv4Q6bbG2vBQRtj2a-XvG1w-ZhUrOs3YzwFvsVJRo2WmJWeL4ErMqRTwDCsk14ut202zZWsEiovrdC_TzrAuFgyIsgeOyugbzgQSdLni2KsbuVFbfwd4yst6ZH2ayTxjdzEn98qSn-PxfJ79ivIOn483e2-KoUKGxN1BY0wWolpG_x_VAA05RolrLg4gnL2SnrO1NY7wQYdRGEm4-UxfZ9cX1FIARwX-bBkmsnzSIx9bD2jKPOcPTjLuSy05Iy0-AMK0Zyhh8hG8NyOrGZUpWm8hqYHqmBFGkOYMTbIfnf6iGadzlbmYYsfD7gTS9vma5E2Ejb3i3WLWW-hhbFI6SHy8WmBwGX7ijKkm_sCDfVs3z2xUQPmXuOtHqxHPtu2akYFAaQCx-1JS9uI_7uDUnt3DD4dvDCK_YiNDTMg-7vShKecShQs8nk2c7x_jBjuVdme9lwLBFGI89uohRZIpWyCZz0sDmiL5eVmbYlmWIa1xA-Ck5XpZhqv4RIo9YW1VFfL57E8VS7vKA
        - kind: next
          row_index: 298
          token: AeLBuQwL5DAK5-TxcELVoVKwhWjJX2QNr9LiAJbszcVyX0PfXCsxnt-j01l0gaYEHAYdD7jGraHK0W0kT1NW8NKgNSjFGofP6_4y0gFi-j0tQWryNEg-DihbtR7f9ncSMyvLxOgGr6rJjeUmOsGyW_eVfLZL4DkFJuFdTulwnu9FdC3tW8plyfCWyGQlQjSWZR73xLdd1d-Xdf_u8R8hIZvmrVfEUZCLu6VA-ProSr57TLtQsI3tqUpuS3He9ae0D8cNjp3k5LW5kVqTHu_DTgdZNxGrPXqn7rhf8ZdcGc-0hk-v41rTNFsysJALDQtyHLxNCKSuPXEubdVLSEefl860RLg9edHl2NJp115wGXUPeT0w61qMfcDhdXjmd-6unHzMhzCGXd_wHAlB9qhXrpKYgfL25RTNt4BwYcBbPnua-YLAChg3tWROdYi1b6voSMfgz5MC9U_H7bLhRbGWECBpsg68Cc8LNidTFrjWXj-SlR_AimZzbwQOZ0GUWd1uBmUZcXRg0ADkfMQeaA5emJbrBTdE3KYgNgjlh0SLBiNc0k_sknBk_GDrz6uIPzBvKeNTHsullipLRNVkINHIgP9G5VekKdjS9neQ6NK9GES9m1jjgKLVCdBVlIAlADu54lD0O3_Uc2_cBBnEbzEKa5NHk2KMi-xgovTUoZFUy8sH2010LGp4iCwpyXbdMNNP
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: AeLBBKw8WYw70SvocD02-fgQFBdJtQAZh5b6E8yNBHGXfz61C23XtOCl0A7moWpFnGWbGxNW4ctqgce9rUiS3vOBjZfU67DpL6V8iNNZ0YlYx6JFwdyW0xTA9vO7Oq3qSCYjmzQi_F13OgdZQpttZyWq4T2DpTogif5PkNOqmW1enn4apeMaeu9i
        - kind: bookmark
          row_index: 2
          token: AeLBveYCF-WKyeLGPK5De7tm-yKIjI9mCY5_nfxLF3O_Lgq7ZeD3-N4BewUNymEqOmF9Y4ls1vGUCktaAGZF8pm6dlM6NnRDu2jIVAhepuyyLx9LTj3hwkVO5o0uOBI59KAHz2fUqM3Pl0__2RDT8xYfKVupQ8iFPLCshy70MkfF22k
        - kind: next
          row_index: 5
          token: AeLBUds9sHZ_NKTGesPr-VDkP5z05EeOL_B9HUmV7rIQ25lWh2RAklLs2ucrpq_2TUBVFBVmnxIf8MWTCqGpkyyv5fZk9h3X-Ga-dX8qu9OaBnvCQUqrwblatYaCtv-DF6tOypl0eXKnGX1m2RNucL6KmdzhvLflvdRS_hACdd4zT0yfYq8w_z2S5QA
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qmpf-4bpxMe5HFOv3IwJxEAVYmvGOs
      tokens:
        - kind: next
          row_index: 4
          token: AeLB1RUKlOfMKhMNKCazU06D_4BmO5R_hvT3JXVEAGh69bkZ0RCI6fZ6_1yr4_1f2ymSTUYgU0mN0VgnMrSs0MWM619oUkLVQ3-xok-F1qmbLVSBgw0nMb_rHpwvJJWf2t_srPeIJzPERAcsiBlMmW85yax6HqBMQV0NHxPWLc7BkXtBnDCrEDzG7PmRN3NI74taoNKiRfUJifZ-nw4sIDvpU1MreX-PXas9TRiOuXihL1S_Q1xFx5AQjwXCkTxonEJtrc8yE0apku3KUD14PjaS-HskfZLByWeDcNXa8RXKrpCyrPDKolyQGHUjcs6mydHQ7E363mP0NIcnXGRH5YH47xBOo_mT18J0rAav09tyN8FKxPqsz-HV254vWo3qjIpLATAIEKjiJxaavuxYaB2579IKZ49ob7flma3Kc-GWcdk3OhNQR3Y
        - kind: bookmark
          row_index: 6
          token: AeLBR6JaPBCT_Ud06mk6q1ieQqD2sSGzqyQCpeUccsxCanwY-05fHPJfFiL3q4cNTFf01ksSEZgwoEVqe8leoIGkMDuJGOsd7CjhU2Zn1z0qdeiMAXXmhDPF-kXn5ePMgwKTRCtzLQPVBkleE5OhOgWhJveaWhgvvHbe8ko-L-MALalPsdJXuDXM9EqflcE_9Qf7asaLtJcjPIG4j8rE9B9ocxxMPeMSz5X86GveYASRqwXQt3F6xTGRPmFr5gIOhV0to4BTDhcAAAi-R7sL7RfMKQ7R2KT29A14cziUg1hbR6Ka94sOGOVDsPaZ_0PQQKIVwQ88-7FUreGbsZKuKvHbNqN8aXpqbNfr5g2TTD8_XUSk4z_Mo1LQFlI9ibGALMbLPDcsUg0KFMsRqHuewICHr1PkUsQZIxWvcTuk4KiPRpG2D2V3LNLzFfZn4w
        - kind: next
          row_index: 12
          token: AeLBgJeq36afq-WAUSIEQiRpjx_GfMxXH1FDJeHJOULuduITLZRrFa6hQIZM2M9w24pCuE798ib77qBRk-snrhWzioG2eExbgLN5QrmLy9skyFYUAcu9ech_AfG8DsTmtwP-cQZ9FzxaWvHOEZO991hPnJHX22kYeasqEXIEupP15VWt2WnZ5IISnr0_ywxw61SnL1nMYL4Vbxz4qSQaRyU05AMmXxjcSNDWmKxOgNAWX4pOpW9GwduHZyVFN-6RZQc4Y1C3756yInIFGF9XbnS9hK1J23S6IWBeZyz5KavWalSdxix6WMSW7jbBj4_TIzyOAawldZW5zRb2NmUPv2wlyV-IsOhYnU1maCWuyTKZmqFGn8D_-_HoN5cxPWznr6Cfz0Hcu0a5CedabMTz-V-oi5jqN8B4h3ZBlUEiR6_9g7N_7uZK3FX1GPDk2hJB3bNING75PV7pN9WNAAMqmeI9I7MdmAnfB9sg0whQqA
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: AeLBzLOyx499-n81c5eyMssXKyibIjAZn1cK5bIWMUY7g2DHIYUATZfIToh7-Wx_5OugEQiq_SkIyP_zXdHSoTn9POTKISAM7I5H-47-EotyMNE02VZ8qoINcikgxX-MjuRnHpCrRu2EfOpfvUoEEFpChKvu2cqzG6oWExdOMSmS9m7nsr7D21kusTYjg1nAKUOJP3fy6yhfH13DjZSoinf5mHQA4DMgYi_Pyhg6ZLerRgc1JP9Yj-WuaEWKwI1fOJ9S2BzgET9Op8ZqOWftCxtGvXcnZVDroRdmKBT8un97mbXGuvZ-Z98Q1am3T8YKRXaodeIoOuP6plBQqANVtfyOUHOgA08DVrdhRV3w0lFxgfN8pbwHNj8ni1F8ccmGC7UUVLdWR8dbMLjaQdLJUKknQQ1bdAB7-fThJyvB_nIcyXbQZLFD2zVM5ShSLItaunUxH-j7ll6h
        - kind: bookmark
          row_index: 6
          token: AeLBooJ_tXWVkBDOXuZe8RuPTQuESTmNEsLw4MRWb0gkNSGgN9qIdzSHjN5Bdcn-oLZmHudGxwnRjYKUdnqYOXYKpNn09v0jMU6rSSIqKTAtgHl_8Dio2edeRVVquVYTsNcPxv96dP-8Jx5Eqx5trDBA36Wab_-e728gSH1jUpIavx7XROQ-huGVdsWlz309hbt6_qChnhmN6oxwQKvPFRVojRUBqdgl0epU0oOA-oCNmMLr47asB7dtTBWNLIELx6TK_-JYbHxFQ0WCZ-N-T7fZuuJG_-5QCiZr2S9ktzR6HoaaZGi_x7Ng3LD-z6Q1U5q51HLAyXLeZaf7EaBzM8wh9cG3nXPzdtvrNrCGcfKSFANxipq8o9FI83HRbFJ1ZlFth4FaH6CK4i_732-k_brpCeV581Y4aLEWzTbQT5uOUHGGYKckyzrwYuwOvRhk01dFsB7P2qMzqx_HrL7UUJkG2g
        - kind: next
          row_index: 12
          token: AeLBf_N7DgJaZ_Z5JA_In0E5c6dt4q-tp20MYz3qQY-NQY7RYJL-mEkvKl-CrZKWwElI5gEdICGXH4huF4KX7MWgU2xiIxmmwZwd_FR5heiDCaAB30jmVG7mqJAld5bkB9m6sdwuC-AUyBM3yssvdYA7z1dj-zdNHGQX7fCVpVVhFDsNDiuiL0U1aiAI1p_rr62YbjBV8gj1J1N05JdnXvGYB8OibktLgM6LNNZcz_LhBNCsGVVLEvsRwbezHTh22Vi1PNPs9LoQkXUvxnj7O22Mi-6XMAMxFrPz7bVnSIYOxP65YIsc6RUjaW-k4ZUicYxELqzgE9KSDiS__LtAHcPxZz24kKr49VqKtKPrmUkCOPouxi1VqTU_Ksh6uErTMw
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: AeLB5IiroH0jw4XZ1p5-sL7q6r8z2eZ9LmCYmo0HPX3IdSNgiDN_smxZKEet3F16KIj-j_rhSmfBcMqwKR1QyoroFXRPd_x1huWJ7QTfEyztkKCokIt5wzthJh1VbWhBiVdy2xOjzK8V9DRLaXuMwMgDE-x9yOuV5uKxsWxvNFnZYThMSh_H6e4prhrJCHUFQQ12gikb1G2h_xt_RUz48ivDYVyNDA8Fhhvbb3ErWjcAPYpIfX_hDbJrLHEqZpmdV0opUvzSNt5puZtL2HdA5D-V1lMQltqabJjGGWLlXEnpZ0p2QKtEc03TZ44glWLkCM9zW6sPvHfJ1AZJ26qpsum7-_Rww6CMwn8nPuhGU35tDn8dqQE75mlaZ4NEAF2yWMIV_J--XkRPtPE57ml1hsts1HU5kmzGejM6EjuVx0_UMAyhwSN7f8fc1PBC_llkQPcBzOksVc7ggZLgvU8
        - kind: bookmark
          row_index: 6
          token: AeLBaF2oH4siggdho7j_FShOmVvyJJG1GP-RG-C-mboA6eEF_9nYATp_AxrrdBQleqLzqIw9z38pB65STwpHbcvE5p-Jd4jON0d6B_Xhw5GBXdLAk1oHTCcizhIYaFnLzm3kzwd5QHWbYnjzXiJTXmmc1fzZjIHBLzhvyykzFS1uVMcoGEFD8Bj8kcy8i2GbWCqPyIZF_0_CirjcyYzfOAVE-KIeZAcr7lzF_pPaNfYhJ3wrIrI2t69EOiDD9MHMXcyFVTPkgD5EAf38t-MjJXiF7Sagy3bGfItQN8em50pfPjzbS4RgtScKWdn7DSGsb2L1VnUQfdm2ZY3U-mzbVNbmPWdKG4y1hxLHRDKMLfLyUqFePSgmxuP8lxmTjYjRYAtXHwYfs-BeOJZSH9UWYNdu3LH-47DkTg2qauhQA21oeF63xeo4CsW9MwxUqqKF_dtrTkZxNpm-uDrsulnnGhcaTujLlU_dOg
        - kind: next
          row_index: 12
          token: AeLBa1b_VWWF2fWy0RTFb5XLH13WmIBOU_oRIXzUR9BIH1OLNtVigNo7L64yRZFJxk9EhegvlB-ixYTXj7R3zCcFUhKvnZiwekpnMmUkq3c0l5WMHIQdZ7b2cJer8M1xGjBznsrwjEq6NksLVPdolV3X0EBC-ln3yb4ZEf6t_UxWuFMuFqLW29NHfqwz9DCYlLWxIBdMglm-r7AaZfEyBChiBL2mLvpHp14q6N6YcMg-TDLjk8lhoQ3lzWXd2RpjA8_zQkjAqNiKnndzqE2YKx5HcDiyDkxwUCqiWkwoIS491eBsu25F99M1ZRLEDtpVd8TbdgouivjidANDlWPeIlYI3IJcUdQpLdpEeICFr1JTChzfWQXnJd-kDGnFCmbTAyXBjjFQd-_Ct7r8K41SHLpfAxNJM235rNWmohhIrA
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: tzqPxSPQdkvFaeWIFMW5X8ueWH9pkdRs_PCQJKFq00s3g4UaEpffoaNRphFY2xkoFzxeYHsU_Ww66QnUEJaXcebrNcIrU-B51068hBP_fyPkHy
      tokens:
        - kind: next
          row_index: 4
          token: AeLBU27ivq4GbcEzMaDnbX1_K_TL4g0s44jYL5GwE7aFqmExo42Pa7L82RCZKyQ2UmU7MOeNwjgxwNOmmtxKA0pXZIsczAwHEKdwfYQ4fTbp4QTTl4fYt-wGG53Lp6FPsGT6y0FDmkyEYTvzyuqsduWUDedH6FHyXTDX8QS-dMnsdVY-A6SvZIuS9A9hAkV_dfYebL28frkd6-I_fJpZ162QLzFgLd4H6saZfGi1nvsZaagCRUuOSUSNQZWROeAf24e1i1KbOtgNgvbg66sFa_3ppF6V2KLeCn6hQdaHoVm7fu7ZdSeETLQH3phil-PilNY1vIAh_qd4wqC8ZE6pKDp_KsSx-RK11bkU9CG6kZQmtGC6lF88TaFEt0lN4d0R40TaSfYl5E2YNoiWNArtEuVrY0o9WHNUNaE0haJVMaIdTarrnYGxQQ
        - kind: bookmark
          row_index: 22
          token: AeLBzOcHioqE-CwT2HZr6fJpoO9rn4cDcOJmAhE0pUKA89sSj3knFxizMHChPEidv1NjirI4RLB4puAKRhFBX5I7O8Dv3wLrb40DgvkIgjiek1kiGClIIQRVJUWOzEtuYHP6DQ1YmNoNRM1w2Qp2ans-L1ZPBopTJwamt6bWTjqY6R-JiqU4kFfItWNwLqvDief2NAY7P4XCdsScKjrSKodso_hSHabD_46o_lbtTs7nVh3UqAJozQbxw70a5LJ5UfItyR3rvETtU5GmWsaXffO-9joocrCVnmHqpePBUq__mhBEWK11xT3axK9CRqGKaz__5X6uz3ymYh5a3Wnsm7ULqBNWyKYzz0o9oTszo7biMZWj8KANxIrhwSiStYUZAzFzmo7TJH7YKOLIw9O5XRoiYaV8NCctGs_qlXfcqLrAD2gW4g4MXUwQEEAwNlAGWsHQgSKvwp3hKZmMh98D-CXp6w
        - kind: next
          row_index: 45
          token: AeLBr5IRBwj2VPJAILy9uF4RaYU2PEyJ3ofKD_ncSL6pAHsDVx4iP2GApDD9Hmiyq2GSbpE7xOxuniMKqUluy80GPx_WPpn5hoV8vIfPNUR9kQOJ-Xo6KGt2GioPfXt0l4gB7Japx03wtmx_34jGVMWjMlD64kS24KiiqEp9myoB8vjLG3GLlI03OP_nvOEbsGYDXtPYANuZhrTCXh1JDXN8bmFuEz_ntEKZJAHocgGltgOKFe6srRfAIGfFLeLrzQ3eQ4aMRzGLDC0Z9b1eg1nlsHKfjtuD9S_WGa05Km-xblqRKffqodDb7_br2K-dAKV5H35aUZknLXNVEi2p7eLl1vV4zm555tPMpyidhNEXtf8SrOB555c0M8RpEotGhO2awH-3-CQ
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: AeLBhO8hiZS6dmu7uawH1K82_JxnVcGE167hu8ycIW-N_ZHyN2jlxkosNCcfZM-DpL8uc6nj0zeaVymU8xoSEIK4zopIBoM5huby8oUxaeYAqW2-xaJKLXGpTVmp6fUPfTjKigk-klpoWL661ye4aQG3siNLzh5YqOQHjwGZKJnwEnbtdgS6hJ_yfDrHhwJq5rwyutxqJADobE5wkfJu68NrZPK_wksrx3NW5VW9q86KLrBGLOxVABAj_cH5MSf-PEpfZOIjbwhWRJhvZSqeA8Z5xphaT8bnL1ZzTxdYfacijHRQXnOueQNsxXV0BDV8-Yhh02-SDcuUYvhKRXWwn4CvdbQ37lPOyqNiNwUZSdRtojaCAtX2oZJSj2wa4S1KeRm0YUHjNaHtewESbGhcAryyAtE0az1CFd8xQJmaLrNXVPhqLT5pDzoiuvgFKBZuoqiViLeqCYM7epYIR8uuYhwjyKx_
        - kind: bookmark
          row_index: 22
          token: AeLBG4K24W2ZQS1F139h3SdJjgx2gW3tqxP0rrk8dI6SN1wm9cCSiYXILBAR-zNv-jkHM2s9nVQiBcCVCj5bbIEdKnYQQfBcqKaLGwT3En2HN0JRedHU9-pJUi4j9A5DKRhlpjhcOeuh8g6_7eJpdO37Wq4oAbkmoFdUg2pYZTqiZXRwcCnU6yhyiQQyY_m3XXnjSxQ9p2PSQo1ZuESGBtD4xBrYxMChDnPQbL8VgERx1RNUxIcb0fLpEwG2bJ2zNujSIfjjBx1j1ZFo614ccvQQ6d8pW2-hldmq3ObtS21tt-bFLUnzq0B-MDy9LpR4kJzVHOSp6VW0cBzsxmiJpH_w06m7zIu2MctB7jncZsyNtRAH6IIDc8dFec1dhGHIjqYwiTKu2gPbGcTIDVMAb7CRSynVzF7g0Bet1e_t3VaHUxuTH1RjPvTIuRdnfHFr4nuQ59GklwsXq1NnRGZUbog78ctaqPrfREk0adouuMyOtWIyxw
        - kind: next
          row_index: 45
          token: AeLBIQk1bpM-bU8m6s-WiO1pLB1eE46IeCOusC_l6rwP5LmtYXM822Cm9rrL3W4IrPDBKRn247nJEcBDvzLu7Q67vBPbvw7V6TPrYuZ1iOOzobz-ACV69qtTXHFNvLNzkUG8fYaNxkWQKkQd9VzmenWViRQR7xCsLHiCgNbibHwcfTFntLJqY1dzo-3dhfDYI1xwss9JpPctDz3G8BcpZWLTvIEJydP-M07LDFsUFv0xYB8KtQtHCaR-usLJ3v3EEPFXA8PlKIXy8Ow9n7u5CJNHNp3fRN0E1J9nDOz_R1USYVnrwwHQ1E6RP1z5Ee1_HKjbGaEIOZzkZq2ZpPlqekts-N90s0U7al6ph3v6TJm_k7QvI4bxrWafNSo_4GEM7mpuK92iVzWoWYPPD8J2A17-Ln3HQmdDiKv-qYXR3n5cCnYi85bNP6SusAzjefHZovPDH3lt6sZcEPW1b5761tQJLWUvPeIO0-gCQmx8spVO_GyY2jeEqVI1Wng_irnk1dVxydt4wDWhapBelU8g0wnDig
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: AeLB1Qy5n3yDsUMr8LGp4z55dNi88qvTY7mUmOj0JwaRjFIcmqhX5pUy5HkY5xF3DA8Li8XMmAdPq16-HCOLOTBorhFUgddF8wgv4UVusptB1z274u8NSrpi8a4MUUXtOct8EYtc4dy_TymMGai5b7rMPoZW7rWDNDhoQubFr_PIHJHoNhBJqesl19044CdqNu-DPtdF_oPTdccLGY8fJuMo3J6rL1I6ocxACjYDxYWjpZvFxlxB79Jfbzcb75D1yD1g4XZUY6oB0UdnNlYcy6Yv7b0HsKe-Rfn3pf8Kk-xKZWI1T5o8R_PhBLWjBumVTkdXT-V16TOl-rNBK5CnBSSAgMLEGf8TGYEn8T1kI_9BlgzFZzxcynzSj2SiZJ7Q8lwfgYz8EQ9DM-TT4CFHzPuDV-Fa6eIARFMTQKZy3TZsimXWqjaq1a21Fhi1GVWpbxpdXAnRiLeQ-z_aeNSMgx1uIOim74SrxeA
        - kind: bookmark
          row_index: 22
          token: AeLBvX-8xnHfP_od4Uba6JTJb_rABEwx8sV4a_jEQO6Y7CoIXverXGxtHX2WTUxg26IVVrQyfK6UXwJS5iKs_UwL1OzDVwDU4DKBh8Ax5ql56Ird8Irh1oRnEw1muMhHorRsP2Z69Kp9BPCGeuyBzRLjqFwHww-y9moR5A5MdxXBKGVhQ0i5CtgFRl273GaNYeSLPfjeEly4KruKYOT-f_upR5-JxpwAGy-R8A8xj1jIGw2nF76FOEhwBcn_z3ah28mezNtI589aEm5OYNjUbfgBgGm3wOy41gc9OoZa-I8eIsmCMsx6NPjs07CjGsN1dISYiaKTrW23Unhzgf3_2EAw4IKuHz0iDrK0N9yuCKsO3N3nogotJgUqISFUPbREOHy4dFXNfzVY-LjvQfB1Sud8BDEEeCzx8fQIOKfKaXrv8Xne_3EgfPFJ69FqekksK_TQe5y9z5ic3zfxsFI0RbMfb-WzKWM8Fh8y4iDrHyoB85Q3z3OcQt0qepOViRCj1Een6A
        - kind: next
          row_index: 45
          token: AeLBdFZFJ0Yl-WKXGds5WbDnM0UbD2Gf6iiqBzfSeywa9jALjtHxApCrKckHbVXn00sgZX9JPoVKXGsYoQTTRMcC8sc00OqRoj6jTJuBHVm6T7ZDGLUjwwU5-Tc6-IeozTa_cuoJayhQFNZR09FNgEEvHr1YHtjyIqyskVnzbnNTlTRafgFlHmZWNvDAI8JbfBl_2C550poXHVRI8cBAloCYG32kfVCJqSyUfaFR9QdprqXlw0UvxymFJYdjE5QvjrR42qtmMkSA0tfww9YTFsO_WB_4MBQ6Ig1A7ngvbf6E9AnSjuYCXusPDg2hh9ELxiVyPGHccv1h5lAYginVKPvKK5ZezvVM13oubwzz-yo1abJdIE2nQ-2ZGMcxH5iMYtdoxSbzQRsx04qrLu2o0F_2b7FqtIy0aulkLZ2t7OFoatpxKlJrfNR7VA_KszB72KzDebrg9UVbdgCznEMEU0-a9QW5u3N1h_nGYQaeb-e5mVsgmPqpySFJbyzfjPR8ELVngh3e2vriWnCIiqgRsOmwzaqWNB_IFulP4Q
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pItX0CJy63wmkGWS_YkH-AY6rKtkgNtyPBZcSEVhuEJ3gYoj7OcV4spJcobXMmBmN-dNPrLCj3iDv1c2L8o-e_cKwNwRfmo0dZ9IS7j0Irra2EFauLeh7_73fyE3rAAmu775-6fqA96LJz_O4nTvGFe7ZdCEBmLBvjdIWHowiE6S0v4ah6BXWuMAeb83VhZh70-ag4NhJAdlPkN0JYnUt2Zvqh_g-qLTYPydM66ule82VNVe1SxtNmjVEf-j5YyZDD_Acx-9beH5swYYP-hWstsV6E0_vum3cjuqs4b9Bjjb1Htzp37u9z3OjNQeW6YXY9UMV6nqhOMPpVJJZ4ZOJH_nPj-jRaNMW8WxcuIVYneMjglUuaiTLWCTXXal8jcrNPwyMyW7Pg2fYTlVvjXYux1blB-BJ2tfDGhbj4kr8eV9mDbtQIqsUJXDi546eflDoS6MQeiUtkXgHiI1MLn7OmE4aENGaIrhi335lxLQreGbRfXmJ3DH9mNhlwiLGclvYCeykdLbQwPyJsDs0JZI7U-CVmEjNHLxhDIEIlqXXczkvxmsNZHgefOv5sdYS-nUrc-HYvcp7Hy171maNS7FJEZWJF4OHV5pGSfIYIgvPZg2gYmOF3FNAn5eL9tHcgv35ZAbrk0GBJ9nDTPErW5_zKa3Ax4soQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          token: AeLBf6zjJhQiozbPFLbTdtNd940hvLS4So0sW3DbU7_QN15RoXF3RLwzk87GupaUZCZb-e61T1Lducz1foKmUm0F2dwogai6kRAiaJ4UxrCjLd5PAgROHm6ER6NBkaCKaWzKh8KMPpq5yN5LFUWlEQ16oVgqYPT_pu-gbY-8DXYIfjbjGhzsiKT3iVReRrfr9osZzD0A-B4ldS119Eeyx7qzNMLnRBuvzlsKmGQNOcNyI9G1W9Wnd-ZcI9wrNXCnBTMMEi8A5Px-mN2lMNrgPqxXnM6O231GOgHJepdKqrSFMEnhIL2Hmp21_ztM91mvTWpD6OF5xbXjWC_A8cHxrLvDwblWenLwqTTN7SW8yicgkwVLW7LqDnAIGags5djuEdEv4_3cE0tsBj-N1ZH5st3TUnsU9Kpx-g
        - kind: bookmark
          row_index: 143
          token: AeLB5po2KOVcTCkurdZAzt-5NZn8WxAQPpEkp6wzLAUwt2Y1tTrQ_fWYjzdN0AzVbaITg21DcCOFajEGydxKmJ7IkuAnwP2olEgj83kJdqErQ5fVJLqEFRvyO1Kgeh_L_8UJ3ItaYohlPN8kqquJBIpOO82p1w87shlelLaQ7e2kHHtsn9c9MRXG21BtDtnaxTnxFJ4vV1jlHnG-hApnO5lAuoZdHHmXnJY-v0Af5h2rqnQBICscZ2eXCKhlSrkAh8oVVP06Djbth7nD947xDib5_6dWo1XZnLk4oSMXncb89yhgcnLq3zMghovKASZrRWgw3LqfbMTUzc7LJz4fx2LcCxxNzOlo1euudfEpR3A0WPdYjOkZb0MIyIvKBSQot5s_slliSPMDXKVxKwHT7Lb9KBy2rRTVMSuPEwoOs66TWdJJWT7kEOsaDWBs87n-bwt7-UOzi3hKheaOuwDn5NlkYEhZKBDaLO1g8Df9QzNZVm1iBRuTr3hsnJK3RwVEx7TgMy0rxYmuJ-LerwgBCTtC5UDTm3yD
        - kind: next
          row_index: 298
          token: AeLB1knufbqYP4O-PYnqWr8ACzdlcphvW7dsmcpzc4eIu-20eDfvH6gC_na-hpu2Jy6jZ8MoquimGIrcciDvuL5yv4mijD1q1A4bRD7Pg1PijV6w5oUo-Tf8fFfsyxBDfi4ZVE28VHULfy4gDqxNzdnyzHCPIq-zim1Wc4MrksEsyuj9X8jjKx5ooTXb3ivHhNL8V6GVhhGgKEwhlJvl7_hIufmnYHC1m49Jl7I1V3jODsNDtXI75zxnhYy2uLKudNcDVBGVqsgt99GivUCUHH1CE9dqqSsV_1OnyjBtuucESwBF2cHUzD16e37-mnAas7Ky0hL4ygs3b1eiQekl9w5d1sCopAkBKJWsa3V1haOMzj8_hyNKZB4iw_Byykc2_-jmZAgON98oRyNJwl1KCY5hj59FhdbFmvL6pSf9fwzSni1fnSw60wTIRT73_J3crY7llXF-A9edPX7ynuYk30crv2NuIQxOUIiPExUpmj9FIGGpMxgLb8gjN8lwPSw2Otr3Hf5xR_0Vc19Cim4Usfz1H07huungjtr3jtk34Nu9IPCcRnkHHPQKu1-q39lmXo_sTzjxZXHqEjzkZZlLqmMWeQHxpDvdtSA7Qwp2qW8s6mL1D08RhC4Zb87g7Q2KXVZ3cWrYtpuxicSneQ5idHy2AHLq6S5KA59F
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          token: AeLBUiKP_RJ35HuqSLxJcng9UBUMt2egURlHIOT81LO1jBlCRV_HnlSNNEe4mnO3T373oaNUwui6va-F00CPTPPMwhPHDETBIEDfaE9g7KElRUkeBf0OaAwJfNnjy9ifTPcdiMddnnItLwoCKnwrBGeFh-_fGACg5BtKBIGklfsLU7QUYJ_MeK4KQBiXzbWsewfkNuHDUV2ZpmZ61Y0ZCrfGG351JkhuT_4SnOzH1gJHfQl1_bObptK3NxlkwaXKRazoGGohbFiUeA6HqzUP0P8Efeq78wNjnrDEigwStHtD7KNL8DOjPcmaHbgPpIepo9n_rCWgbSDflRdEDL2-YzTlwMOGSaaDpLsYwbXDfsVorSiPosBdmqoinereqjt2
        - kind: bookmark
          row_index: 143
          token: AeLB5MIlHQrJWyTq35BT2JEv22FCs6c1UxE3u9psotwcL3OXwVgo_VgGDxcmp7rpT-q-BRuLBy0yyDqL8js156_Sbal9dINTzTK6YRSUz3Hn2P5fpKAKXAP-iZ0BVS5wdnAL2EAllWqbIvV-Ny09cQPYLQwkJ6tp_Agulvqdn7Uoq7kVwvOQObxSnaMK1WsWA6C1xuet7RbRAUezx1KyHsGi6fUgoQpRsNuWMWu0ITLPbI0GH2fzd__6MtNMEB0TFFNnoUs9qnrw5ImpzjxuDx4aaiI4O7laq-PYqyVue9nKTCYTY6YP4Sb2EwjOueJYtG5Ikwl877lUrN9MM1J6sG5kRlpDnZO55RI2Jg7_FBGArd9XLtZ-g2_w3WJp7vxTnqlz5aA-1Rw7-pmT_2twgj2zPZ3kNgqeE5vsQnW7_xwZOO5GxrAdmJS4i-AW6fuMV0qmehMrxFMVABnFHS66xpHIgSQT4o04jvFdKIHYDBQnaix-7ZkXw1tfR3mdRtesM_aIwcC_BepzpUvTmq5tX3PvgofpKRL39p_SlWuOMMbGzfIFxS6mDPg
        - kind: next
          row_index: 298
          token: AeLBJDpy-VqAfQXwjxL_QjSuqC8cABq4oLWJKWoOXfs87El3dez-kG10kqbHQSrei7PH6u__wxijfiBJ8BzlF62KwV5Z-B4IWpBgMAUXfK5qCMCPS3qaXKTQkRMq600FY4UGiZVp_eNDnhm9thX5bDIcXdLgKASk92XUxtB-TG9PvdvsFyZ4g3ETDir9z3yn9cFB68XbOHkVDOqh5Pd9hLLvD4-TuDsW3_vGYRpcsGAYP-3ITLXYGIBX2mRD9r1pjO7oeoXnVQYGNYJoDt3BvR6opqwVqWBJ7IqNaFc4fotRbYBNUm50omEhFIW2LXfu7DHZKcvqpD_Oc4MdFadXUGFp9DbqojOuQLG3cdkLFf83EPk1unFdLH426UoQ0YQXiSUD6qR_X3UtSboqAwDnr5Iu0AfzWq2_DyrF3NXGzbc3rGllfGH742FvfiFigTFZnY731JpDvphJ2MA-bf9bWavFkzE3AGLzBWxt5M1_-RdsEvIbBbZzrW028pkHLDG4jubfpUqIPi9yX4CCAxL-5jff0Tdvx-8yjNU_EIHacv1tsUL1aKGlFaS9sdMUkTryJc_4iy485QUacflaZ2Wv7C5h7tRic6B7dx-6MKq0tFT3GHD4u00Dz1dtbuM1cghOASo90SWkCYDfJj-llkVuZrJ6CTjM1Rrj1QfDBhGbgJ2PU5DsrClhHK-mJE8
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          token: AeLBeOPa3PXo-vnQRYvDQf8cEEb7Y4dwi5Gg1rXyYT5T2s1LNzpHpvEs5K7U1ZFjH3OhqxYu3-InfpzoFJLXHAqBbWYVLRk0tbvVButkK7YE6qteHGM8eqIeOstzvZhkZtUQ_Zrw4_I8NvzpY6aU51qj148QyCRTKxlN8hPaKXz_loRI1Phh-Rkm1WZiZ3jp0PKTVpFrDtTskduhjHesLV3A2s05GkAd1borBrya8z1iUM9IlQp1oVbLu_g5rAEq-FKY6J1Al02KJpQ4MK39wIm9ZvfFR9tyOW93O9ZRikc9oZw
        - kind: bookmark
          row_index: 143
          token: AeLBSt0T3WZiKXGfQ5fiK-oYPp4_MvmvpcvBLcfCBnmjaASIsP-LDfpL26cNF22BrjGcxM2dzXJ1uwIFf7RvEDbyuGQD-Hrco4zQuXnVhsuZvaOH-JMeg6-gjFmvQFuUs_ihwmRB9jx9Czp2S6g3EoqxoDCARw7w-_i-K7I3oRrDv0f8ghcSZutxYtIkvxvCOm-0wYzPJT0dzNYJ8oQhiX_WCDdaI4qRKOdyyC5HWAKWomJ9Q2ycatXYjgfsxhs_WA8AnHtRs1z2srsPnlT3qQ-h5h2tlxvTwzMCI0OKz__LlfyIOxBKDgxpKKesol-Jr4JzUu_nHs6yMtoa-4073qii-Jl8v2xk39iYjE6dKnVa01rcUfSUv1WMSLwdjhtm3R0oZls7y71DJEHPTqnxjwgiA2Z023mx1EWep4JTBCserVKc4V45jaLlzm8Tjmv4H99LKAA9VJF3ojGZwKD3p4SRLt8t4CfqgzaVlEYR1JeIXy-gBFchporEw9pRoZFeS5gKcry_Ma1qonBLhWjBRMlAqtzA-elk5p59PzNQvQi3_dHY4d-4Gn0fYZUYNpQ
        - kind: next
          row_index: 298
          token: AeLBVE-Oq3-4-LpRgw7dcdhp3IHi2nzHbGp6NEgGRKRWSLX8cehlpGz--V20PcnWnn5cZTtDeR7Ix8uXwZSGO7S1WvB191kaX1qAur4HXGvtDudAiReY8Y0ZZEPkFBu9ByPrMU3w8AKYzO6h6eCv7iU3PV-9bNCRvuQtjguUEfKfjztZ8C7Iq9bpkQnXnJJ8Cf5_OAYn63r8u7jVP3YAmhI8vd8xXTY3dFzo4TGJLafB30-euyIPH6j9ScGd6s8IlceS-z3cMsmeg0NkK58PM_UelxUIgRSffRMtiCF6QLPShgOZY3vymQPxIkWXS4u8lXCFTSd6U_je2Ad96G1Ww3-UWB_BC1UE-_dpyFSKiaRr_di6I-h5ZwZidRZ2432_U_WKHHKQf7IlMrmoLVrO6mjUEp0MNFjwdrN4YL5tItWYo4pRZtSmnPObB_ANCfD9LMKFf3sM_MdP3kjNQ6OhsdxkULeke4tfGxuipvrg7eeokcYKxOlpe5Y6C2fQexpPFBx-Zhunqhckda7fx5VMYV0x1RKygmvUo46cecCLdCdr4pkmBuBDXtXJX-AeGnyQ5Rzl0pFCxE6O0oJ1LHUYJUg2awV3TOO165gJLX--12wtNod9fWKly8PoDT8YOgAEgwA9Rp0MsJO-Upcf5plrwDDai1D2r7Joc65Ar-QXJnGsw0mApKx3amzOL_RzFbpV
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFAXiZzY-F2aY14H3WfNHojG7-my2LGDVI5Jk4rHCg_CU0n30iaj76kW3xXKm1MVadcc7Tcg2EwgHv8yCdh15n9R5deuw95Bnpe-VakzQygKlN8aIScybiekx90j1x-wYqA7Iqyk6sSOpQaHqxfRtg6Utja6hy5F_eV0JnwTx5fJr1VICs-3rjm38UzmTSSvXnN-_XxcXypkSESpHCoid4aTNwFwZfJxzENuFxtbRpg27R6_t2oMdQi7sKsmQHUlc81ZqRH4NNL0amAClK0OII6v02hNyPQnXpXNo5fIIupxRMSk__ZYQ5aTVyaUTIn9b7eHCegmtCl597OTCKYwL38Y59yg9Xu0p85ayQj5jKICEICmQRlSuZd-nGQXju1sI1g3lqkTG0vOoQgwIJxLAjnCMV3BFAMJZhaWLycEaPHgLVlCxB2oHKNPCZwi9x9tfX5NdS2mGLd0VENgwTx-DR4NDXVrt52F-G2j5NQYbtUjERGfWO9oGJ9f32QqyTSeJxvblwIf1F-bwp2OixzgmbNex6nIfTFcHi2hzSdF7xEqTIwslnDIZomriq2eOoKTKYmTO_L8Hm9mw78yzewC3FCwDXlX9VAfX4mD5rvHeLtdjjR8zYc-1SbVvCNnZTcxL1KlZdKQr680hqqPFNUI26EsP7TIq2msH79SKX6bpOqH3oOBJGFmLgigNR5u4Cu_g-8wrqnlrBjMt6d9ysbENq42-iWwCGUbU5t3EU2KvAx2IsQO1kSz1mtizfYpVgqQamN1OyjzjEIiirF8ZwiVHgsm6A7hG--Y4kZB4Zujq1JNE1CLjTjP2-bhOKWAko2BDT02MB2uvVpbGxm6UY2_Vt1hjYmQul78pack1Fi0Tawz_3uYI_RzdZgeJsWQlHo272TJwyBBb-MFjoL_4lEnjaYLoj5RwqBLu-s8SwKJhxyYQ0Irt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: AeLB1gS4X1cqJtC4Ppr77yNr3Wom1nCYzWvXdApClmZG0MKcmVg5JLeGDl1wNu43sg9n53nP0uWcODCBMeJ6E2g4S0R0TOIc676BCLGOz0GRRHTHTTlgq4A7aVKwzA640svl7WHIi7wdmN2VkjBx64XVPFpSsP82k75ht8AtNcRzbti3sL88lBRBethMSj6motgLFwpSgQnbXW3tDWO8s-ltcam9U8v1GF5ACDH_I7MmW5uKsJcRsUsO3ItJkWJJcX4Fkk9bwx3UVMJZAjXoDN8oA2NXmbVH15F6VMGjunbZAct0fGjx6nEijfpInb0W_vkwCnlp-AWBzM7SmTNIth6DEg-Da0xHpajWRfl9Jen0DwKs_7U
        - kind: bookmark
          row_index: 194
          token: AeLBZUypXNvc5VdSqO0PqEqo5ZduYkQVHIX2Q393_jDGaYx4_NfYY3qRqs7Et8GY8s3isnpPbCxPOIptGApuQhAS-ib4s_xdR-paAQCooCoe6WqHNZicbEnk4dOt_JmSfslc2l0fa7NVbzoRKkvIi3Aoh0wQxeRGa1q2jbBRybFrj0AXwIz4EgHXbBOixcYWmRWhi5MwORo2A_sdaykCrc4HYEhsDMCuHndDSRiYxdtlkaiTP_mbVfCD_s8NDCWrcCBUlJJ07oKuGtmjHkAF1ZYmBoYk4vR0asVndNRWaf1i8RO7nJous8rZ_BSSyDuLazk8xHFQAG5YyV0nENHGM-AdgIy5a9EJVB1A77Q6ehuPLTe0ZHqt0CB4uh5Y6wJLU_NniC27Do5AH3od2bxI-BxL0u7PkazCz1jOOD9vUsb5logC-145399aCOVEqiuFsGFLlKsMNrrcuOyC3QhQ--AsxH0rcdq12jhdA1foNjzyzWn3rYYLPhQ7jMODWnv_cXl29bO-jVubSAzz378
        - kind: next
          row_index: 405
          token: AeLBWxw8UlJn8dLuI3p49lf4hSDHqCMh4Waw85kIOvlpLKm3xV5VVHNxYRMVlv1M7tbXzpGgn1DNoghPNhRH0ntXzNpIfdhbPrVjdbmR2sHR-inW0YpU5cAGp2dSlREEttNSULodDb1TG7Oe-iYBILAL3cyPRMLhGIFjRFnkGvX3bwuFcIFe2d-kGVLa4GKD1kEzYmaM8hrXj1uP1AJB0VyifX-pGtTj8TCR7t2h_ETr366YaCbteieMJTIQehfXa-VTmIqgv3s3OrSq3Wi4zI6WiCRtpyrCdPsvt-AAK0AABSYfCN7SKxt0oGHBcnOoLlwEmmzlMXh_X8hYE02TowXImQXVwE-I1R72kzHxZlmwGIiQl0FxqZea3xzYOHbWAP7Lm41x0mnEeJjulMcXzg5e1f4VfswKkrhRHY2EhTZftCGO_Na3_KiTyrG8NktY1hE6K6Jl-X-dkr6AIu8nqDOU6klZvECs6OeJ0_awisSnERAGJLdzP739hKSsuP1RP_1Z_2b8DmLVoBKR90bXDu_B7OstF3ilfYomRRGFMWW4HEfvD0FbIxjToGWFGqa3jG2X6xKHS2NbMVRiy5ZZinv1PuixBuvq7F5Mwb22UYa28UMiTMOHa4F5D-ZfYr4LKhvLZHquukpJqdTUDprgz1JKCSjlua0
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          token: AeLByCQWnZFkmyKgzhoTUrRnYjsRJPBTH-OtTh0Je3pUR3u5zVWGTywWZj9DyiWaDcFrWs4RUtEZVuU-CxfuunxoFBp135Rt2OMu0Ha0YRCICSVFEjFmDjSyrqY27z1xI-YKvt5NOPV8zPYNrEC0l288k7xhNSxog2b_Q7V2uVGlT55SqIXLNn9J23_xJTmcq02lUVCYnMxHAJohBFoGq4WqCwNWnoYXOe0rN5dr7hQMhcUnKQqhuJanNio0hn_xykUQLH7z7h7tjeQ2ptNzKn8xL0kmlyzVffVCO5lgYTPHDXg3k2Jpe5dM6DCiVQkugOt2V3vn
        - kind: bookmark
          row_index: 194
          token: AeLBi2M3ex_shGVs0tnPhV1IuTAh4Hlshl1ElfHcFf454sgiNjj0FEItor-fgUN1UivyC-8zF3jmkRkomzgdVspSLAn3NImCsK9WydWITCxUukCAoO3wnQFBRxTFuBolSoVQPy6RhzAthNsWC_nCZLJiziTqWNZ81owguVXqoGKoZ2uoeEGgATgJgDR9VuTJcbhM6g2dgsoxamf5ZeD0nnAjhBeB6_es_LTzdz9JDviaamXxWRkf50-K9rBdqU84REtc52YsQGDbWkmWppDLdHuGXWaHx724rLJky012wN_wAgiijFhJj602NrsaLFGbzHm4BSrKD8hD6FF4E9Dq0_SaayJ5HDtUm7cDSypQ3T2ORmJQtrvBAQm6mXjVhjTI8fJeJr-31kiNV5B8w1lEiyAdVeUUzmUATuT1eIpniVr5iudkZDloRVasbHtxZB8JzzG46-7kL5mAGvcVLGPnmJ2xxuZqiavmxPTCJ3Jnq8sLUmmYRKkoJ4DH65vPBQ
        - kind: next
          row_index: 405
          token: AeLBR9EPHs3ZGDRVnCwdbr1JfFf4oFXwL1xj46fDCFxYMKaRs40XSkaPI4HYbUn4RMG-BuONizAKupaGS2Abiwi3zJmd-r9on1T1aS39a1aG8aPIAitbGHryp-1n9jfQhWlJK3ozej_G_mZl-927Q63my5kLi4X3ppURtIKyt9lSOiRnj9F4u9VhMHMy7xVQrPB43ihSRG4kb7GtFouHQ7_azFEE0sNpC5j0lrORhGJ_V60JK1CERbsArUdd1P8k1rGaezz_7GL14LY5YDH7RyiDlcL0O1W25DMWZBwjFVrz1q41CPKphmiinQy1Qq8oBCWu46A_mqZfTRnQntpjJPd_qZS7d6rFoaXi8bk9Gm-Q-PEhF9kQXea1aw2bUVqLa3pgHidwoadi4CO7WyHuTOCXL8Il2Q6g2PdQskNoNTDMM0PqZzG4meoO8V_bHWll925wYEQn-azERsx4YChjDXsU5GMG1SCzb1LU5zZt-_njKkTGgW00B-p0N23mHM3nN0zck3luLSzDxsqKHPRvRl8mVJ6w1VQq62wFBUSexrggSTG8Q2J3mnRUl650jWZ0XZS--8ub4HGK9s9HY1GA_7rI17C_ZhwgVILygxQM2Wb2L2Cq33CvtaJB9mrV0TP1q8ZfnszsmfR1KZ6Hc3GBgRQsfmZQKNcYJ7n7Jy3Mgf2HS2qjDWjthq_o5x_feakEq-Z8A8ztxYDAklriqpakMyQXcbxC85wbxEPpyTAZZXhq
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          token: AeLBja_7EyKGfRTVNBPjQzp2V_zHQfPjqgc26eMxkiiW5JF-Ws5TOqf5F-UnVSi55lpK2yIl8MyxJKvPFe_476a43N3YAQ5nSYyc5uM2_IKx2_pYSlXcZwXwwyyV9aB0ySHIhk9e_Fc5Ryb6PxzVpRS85_1V2TWK84NaUGwTS9oMrY04jc3GyXgD64DD8l6zW3uCE_uxloesx6aMUP3mw-JrDhS9bX7NQBKbuKvepZxfrBBvo4-U-mnTN-rtrxkBhjZxX57KTXwfgQ
        - kind: bookmark
          row_index: 194
          token: AeLBE3QlzPR9dE8RGgIxb9eyzvFyHdzsJXWhFfrwHFUf_47k-y70z8LzgautNwGqbLzhIKFwnl5ODoZXLWnAGmCdcZ0yJZVo7LBCbKzWuADkHf_nuwgDdeFr3hesNWt0pIcKxcVx4PFHV8vw8gEL7h8X0v21llWWcKuvKqNOSfRZRjpgULri1EZ-hKbN7zw5NaFJeVolFV6iJEkiR29fo9Jj1nQhKt92lhZefVhPIcmXnNhKLrYpOs9m48uTXU9-RkZ1NRPSrb9faove1yG-XwkaD788hIGaoOtqY3gczMHLx2SgnGYckCpEaFcsSixw6CwRPYGUEwZAw-GT6HMlEoFSvyRbuJuHM4MpH2mNMI9ZQ3_AC1RCJ5aTpWYhP9qvLfvX7vUw1KJVYGrdwe50ffjceDNG38n7XhkcR1MUCw0-9idv5vQq4uCW4dPWTG5RwuLzpl4w7NL6tE0L-uLahXx2U1ssTjtWSUDBKG9fRJTM5VI2fB6cGljiYO1FeKFKrb-kDYnw-_ANutGLNrKSleOYK0b3muIqMz3gqxsNsKQnOQ
        - kind: next
          row_index: 405
          token: AeLBqYl0GPpx53GyT1VJy2mWYugDEKiUEPhQC3FFUjHYbU5x8jrbjqIEXjbqsUi2R5D7UxHCTZPqkTCtp-K7XcSzuVTDWqq5YEeEsWw76x7YYTIBBQJDQutQcPF4nRuUx5qIawpJPcXmkCLkPQXcHwDrNL3WGwR6zbsnu16noRJ1tSAR26BDdLvxMmMtddXCitBYObRKw46_7lQMrofGQuojfJwc4gFxCBPhO2aLfL9k58IWEBfYBFro1gWFMizrP95N9SPiaSJSAud80hcXDfeUCDlja_ja5qwG1eb049MIASC2o1bWZ4PL77A2FD8suIjzcnX93h_VyF5uLst84LtQsk1I2__j4A25hPPkI0AyPh6-Ld5C6QSQLHNdH4Bxhdq1ev26YcLEGeALZkRAaRwWfdbxgupD-84ojPCNe8L5FUolnFKW3tbq394MwC_YYcQTw1qSttgfcwYpIfSgibu1cYicCeTvxgdgpKftVNNwbGnWJWK9ZIWUR3YL6svt1kzZM8I
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: AeLBEaAkgtxWU7llRdlIFfgOyPTNKSe9Zg2CRo2TXOceSzfuc_2OkvwTEtwmKUhmGUmOMMyW6-sxXKul5TULyBmBxBr1S6IMkjdTIb9pphJjYGJqmUhy-yUPj7Y_BljcYA0i7muumerXjcnLhJha7PXagmdlENA
        - kind: bookmark
          row_index: 600
          token: AeLBnsR0ZT3JvdHvpGqVAJPo7er22o0srsQYKdipKBz03eRpY7ccMzSeB4iI89Ue_uOxfYBKKVsnGPQOoC6Y-qI80GD3H1VsNoaI3-ov2hEDjVrStQdMB48zGdM0VM9ekH_P4NTG4ly1zdJoo-htkaDzeca8lBWXdq8R40zuFNRM31vv05ZBcC1DZKXjYz4S6tcjwOmFhAA3vdV4VLtu4w7xgA-Szxruc8kIElYd6-c1esmht-NJ_Q2wWhXxocFNQxZNrNZ5bRdXK8DPfACOkjMaWUHHxcyK2EXV-tOyipRyOsxXFo628xwdFvZNiZdvQRIovAjtbkI9ypmO7xBpKWvtZ7xowqr6PSu2u8iRzBCY-kdrfs93eFxqEJSxFQUT7DIx0AF0NzRGE3apHH0dSaOqhpE4IgTj2NQvW3-2tdUgofccNpDzBpRUCaAJogFC69jiKBadkCNkbZQS74Mo5_gowiEJp2gf4OSQ8E7x--jvtedYoEyB6HjgX0hxl2jVdsZySoMYVh1H1_RauRsq9Fv_WjV2Q0DsM0RGkemwaQkKcdBpiqsFy5Xq9cDJGvpEKzYEILZDImPE-kG9uQ2d
        - kind: next
          row_index: 1250
          token: AeLByLgZ0q4WxyBXNrkdRNAVJF8Snlchu4wcN-JkcFhGOrMkYO8HQ0d_l8WZi2CgrN6O8-ncFSi-MgVejNc5hkf6tDkeut2mVENavhSdLTyU6paDHuVEMcYSABNvtq05Vh_YSJgdqM0Xm2Zm9Jxxg1TEznVVyC6HBgsWfPYQ6SQvZZubUwi5HNIM7sZkCgSl_yD5HEK_oVJBpH-2bjF8VoQUFHU_8IabKlu6r57Y62KxPf9IGUc4qdjLYzHvuiaQMCNKgSHnSmqZzBopTK34gdvkX4CobUZbi8oUsYD1qYjVATeqXLxJ4VNnzrrMT7CQVUjY9JMSkaDIRXw2d_SxxxryPXT7rzb08zWgzbDDK8WT9I8opMFV33MVvzOHls86wCwSP0fkN_bFrZQS2k98iOAL0quuA_z41kIF-5kcZQaREUncASaC75QXoGJUciIdgTgh2uHiNIpWHm6VaOVSwSAPxqvLn7CEa4vQJeveu6-rM1A-m2e2HkmHSIfxgCLqkOfpWj_rN5Zvqnc3XQn4GKlmB1mAw1r7hMomGveaxp-tmwPdpVwOr4NXIjYZUFDgjYzK3BYSCmiXMqZE4k5cq1pxLOSbzhgIjuO8z0_PnqeWarkSRWmiNlF5tsGyw839xfFPnqagG47Z1NfAD8uWDmoMEF-XvB8u5IykZBdBnZz9aizDS0O6h2Mw93SnbzanxLGj0Xq6_MwAKvauN3Cd1C9gQeJ4xt7Wg76xPvTn5SNlKNTO_gu8ZoSzU9OQWqxuLUHCjyQGqVHfX2qA5tl0LclEGH0gjhN-MZMirE7kLDUq8hwkFfY8NIznC5WnIM9sNJUV2XUSVtnFyy_6U3r6z7XNEvdXbKpEEtSFOHEtJzRG48fbu-px22q5rTWRpXPJZ4b4MCvn1hjRswvMIGqu78MB2JyTVMCQxVun4KQ5AnvJGH2ze2LRokz-mItb5vt_RFYW_VpA4YjxWy4Bglf5sFkEKyaGYjUeG3KBZSsKPmUU0BHrZxzrFjPG5hbF4RNWnt1ChA
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: AeLBJunhPwAhZnCkswjhQZLx16zb--tC4UhVRqemdGDv_AXKQnn9FiPINDQR4P1xXXvmyalnQ3JTY1PfhFhslhs_vbMUPO8xHl0zyRlmKqnGL6rnmHH9YGrfcL0yzRV_r7DYUibDm7sZybduCzdNvHPOxDSobNpi-iTnVAs2Luhm0_4x
        - kind: bookmark
          row_index: 600
          token: AeLBbFNSqy1mJBkyLsQPFjx4C18wgfOI5fp85h319BAQlLPju8gZnE9-A6GiYuT-pkaQvv-zme0xqaKVgb1NX7967_luD7VhTtq4S9HKp_ne8bEPoMqzgs8Zb5DUb_fTttrOUz0sBX-7iVhZiPKbkkRoz9jxlqiRV7o3dB9xD1sKx_3tN9Lco3caFoxpappFEadNrh3GT0G68DU44Dd9HlJ6v21LlqH67on3MMQ1fK9da7gY8V8okL0tcnFMUFC0bjzY0qIb97jlXtMezjCFO5V3wA96uW-QYuVtQXY7glWFXMWaAlivG2WavINDe5dy-_zPfXAXjAnVZHC1FbRXkdEyCIt2dx-D9T2TN6NsOnDb8T4kfWjsuAgIajbOr5JDNNiOi7biBApq7k1s-nN9P3WY8qxrxBZKk0inEDyszLybiJLJZ_8PnIS08-peEtzf88xotU-qvnmoSx5wr33iRW_qla5QUhNxrk1KKVm4hs8EPUrB1sRncfnz98N6bft1k2RMZwXLff-5HIY0_NgDMDDEEgxuPPeJdCrZvU1809vO3BAo2eXTi199qr4wBiXA2kFgruMCqqmcHG_W-5x5TucjbEgDaiRvNWIkqQ
        - kind: next
          row_index: 1250
          token: AeLB9UY9EzRKWQjEsPqXxKtNhHblDJ2uZ0TUBmGaiDSjtC90wzh-Xvc2YZTK-DJBwrphCnoC7SP6FiYMTcwDrbpWwOaJ2N8ydOvspvlzPvmhr167q6rCiYJ10_iWe9GCQ4JeZDkE7EI6v6L1bKQkofzi_XrfxfexzjN-yZhUmVcvijwxLlsQB-q-cdWIwt-XnDQ8bya84szq9euMDy0Kn4aE-ZJJOCA4h6mjzYij5jQIZgWamZ_7O7AxkUM_gABi7160QTi_GOXMzHVVm7_4QfTmAnMsPJnHJypwHYcx45p0-QjAYqmmvLrGmu_8HuHb0gYcKbz-vdU6HvNfAchNIHxamQlEIZ4wL1EG-VLk5Ul0L3GqtXCN4fcJMkHs1FP3R9JlZ4ZVH0knTPYD8ukj9x0f0dsuhCGxTGs7UTn2ChjIn8ynqKDF1qyEzc-auAWTb1N7-v1turXfZ2kdgixR4fTg-_j1ebJt7_QPHGMg6KoNJV--tbL7NFmK0yolAkVBlxxLfLGQmMCbH_IShiHac_sel7lwpzSmGNXeXiS4XnVL6ss5vmLYRPguj4RbXSSTBe3Bx-tGWtVDTLZvtlMAUWmLElo8xJgq7w7M8CzHSPG50E0dQUw-Kq4fVyw8PfDLY_w6xY3YFzcmgTc-H_NDVTw1DNS2NqnNDhjwe_3f2qXQyIkoaZamdTzuWUqXJvZW3zruVd7444Kscoh8Q4qMf-SMG8cj3NYath7NhqX5wWCTT-250LhkMQpm9WKGK4BPXP_8zUQMImZu7HTAPwUOFcqx48YUgMX9FOfG-YoIJhSeRrkja6NZR5-D829RPkbze2uiPm90GoqLaBFCnNEGs-o3pmSvcldxns6L6djv8cfpOMRx4Rdj9PX20Rar4BC76dNuaUyT0gMUySNzV3PoR2N3xfeRe29Acxge8oKoW-LMwdeIaOStZLc9YSMG_DYKAhVSoNqAO9h9rOj0qg39ZB5vcujM-IHkc7t2FAYEZt7KOPu2c_BNL7iXB5d_zaC1uXbcq_TgNH-DafSkuuOQbsM
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: AeLBQXXKy7mY0Y017kj8ShhXfHRVPNdTGA8K3dMrsgsQUkNxZ3ZTdBYV-LcjEP4_TjcqSiO0vGTNqtzk3FY-zuLuN67ROdn3elB4xKxW6ozbYovhbp7FR42NBEKDZDSD8On6ja9Ml9A-szcCtYTCO_NePiiqo8mYOosk7IFyy73zxDJi
        - kind: bookmark
          row_index: 600
          token: AeLBrr2kg5WpdUDFcwu6MOME1F8WpeXcAUvdROJErvj5LW1rkQpvv4I8f3UfPZJdyvXIQOW4aIDokQhPF2set8moYzuYybBGdwr30GlrjZTuINRCE_DXAgwAzhwK6xNo_BvxdTCna8i9TFRrMW4JzUPIbh3cjq4JmO0lSdv66Tx6ejOr-9kPtYobzM-Nfw24kIs5v72TDqdHsCVY_-esfH0RkQKSmPF_KtUPzx5zPFLbhTjI9QCYDZqjsQGWJpaHJM9XabLPRQEjVYYYFzMlvJ-WERygLA81ptCSN9hsA4-T0bXwFNk9j8KArce4jSqEYWG_UQZd9kgAOZZjbqSZkMcX17AE-1q64AT5zidt02VQezMxJafNMFZ_DWiDMeSWCi9XNZ0twGpnL02UQ3DHID_dt4qECCUBQvcy025EzsAxnO_LWWgZVlRj82HTA07Ubes-NKtuz6ZjuNb9tFfEIBomUORJ595loHWfYv1dtfdvLUpOwqYtoP_IVL15V8W1gmWk1BXk6arsTKy1UZIQlx5BFkHvUWYaQKeukvU8-y-u0JRltpxFdtDyzUheU1Dt220J_VN5o2TI7o4DjggWx2bqG2aZvd8NFpGpFQ
        - kind: next
          row_index: 1250
          token: AeLBeMTd8FIrGZi1KO-EqwpSJqCooqZKbSrLn_eqPOu8cZOzLQicb6L33p3xyMKSAM-ZFeGB-xlGPKObZtAZqQ7U945jgDQsP2ti_U9UKyCVeGn04n5sHNe3RU-XCMwQCGNQjaly7LRCTDbM924VHzqmMFb11usr4hvBW0CcoLe35co0jowYjAeCFJEYU7sUFsqncxD7tqw1D8-uipTOVsg0d-pIk8WChZBAibr0EoMKIVF3qBIEm0a29qoc3rPKcZiczRhV0eywFGFr3CgDvx5Y41WD1B9OnFqLzXvtRgAGL_nizXRf6gIJCJt99L1xZTsmFnK9EO9v4WuOjXI2MHhVpnvKHlzcTfwHpgvXOvY2Fdgei0IYA2g2PJUFAjkgk91qHnNO2cmX3UyR4JBC5NC2lkLHzkefJqSgbMhFudm2r1F0QP1zSI9suG9NRqh7jARRLjHzaYqPXBVXjczCnD_lGSv4YK-iTuPQ4MVUbdOWb7YyidjGdjM52PBiCHCVt0plC427deNHcYCxbID3oXF-fmxizcQyJsqa6s8dXl58MvLEPhpzPrUuv7MSwPuGawjS6FDn2AWo_V9eeQeZjbAu9QbzxWOFClimmI-lcvq9BDjH9iqvan8lNGQJksDxSUIajs3t4gsdeyBdoADnQVE-CVerO15XULnSiynrayfZ4EAiGceSfTfvuBmCyh2zrCz-F5PQFGVqFriSSFPzuuUvU1CzVpECF61aBOT3db0FRvHKDn5NFI1baiJI9SowXryaY4thvg2cyYFX3RfjXp0NnGM7jdojG2dcNVrBPxDTdxuJtimA26XUVS-v1BYuGI3ag8SgWInMCWEPFrrSjozyJNO-brP-N-A7m5zBioBf-PqfLBJHyn9rUBi8J6mfzngYKoLyBNMcMaRJqLmw6_w8ScR4dmAzd0d37Z8cLxl0ClP7d9_Tlk_jUvFcIzD6dYehTc0MnQSbLVM6h_QMN6ph3CH30Lwrju-Q1LdIBn9mu4OXzLvVVTdZk5oVu0zMo3lxvajmuTnmPtsNAqLOWAo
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
          "version": "fedsearch-export-checkpoint/1",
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
          "started_at": "2027-01-08T18:31:31Z",
          "page_token": "AeLBYhLT47vfdmb9S9PshzMKBF4jI2UEY4ck98NJcRtdPF_-ijZKiZlwXCu4W_L670ymKDXJbYbEF3_eao-hGc2nBR9xfi2v7NRjBiIBm6c9d0hePCgV2ibYF1NLxgFh55Jm5NYsRrN4p5XzxEjXVYv9HmXKzAjlCKUGDWwpMAytkknQ8PV4shpzpauS8FH0vmGHRW7ahKDLSJNdZAgKk60eVaVKGtDRcGK_x3WH95kFbOZYnDARXPl9xKFj30_nR0DPB_YIihNi0YIHSMPX3nDF1co7N6qC4uvXyjm1Dvsc67A84rfscleVTAZyeumKWmur2fOA9UIE4tnCl9Wbp2Yu1NZMj25Pd3jfB8o2jcP3GflWrvqwIkaRIYzzlZnhQBH0n7M1CrL_CJs9b0W88HSsgjbqV9_hbNimxQ",
          "at_end": false,
          "row_counts": {
            "ordered-offset": 2,
            "seekable-ties": 1,
            "unordered-short": 1
          },
          "dropped_sources": {}
        }
      sha256: 4fc8ca88d522c33ad015422826a165a243dfc45cb0ed5c90285cb51861bf7b98
    - file_name: rows.csv
      arguments: [--order, newest, --sources, 'seekable-ties,ordered-offset,unordered-short', otter]
      output: "source,id,late,\"amount\",\"custodian\",\"mailbox\",\"status\",\"subject\",\"text\",\"time\",\"title\",\"to\",other_fields\r\n\"seekable-ties\",\"1000024980\",false,2451.79,\"nadia\",,\"rejected\",,\"Saved as \\\\files\\pension\\36096.pdf otter heron.\",\"2025-12-29T18:50:49.946Z\",\"Re: preliminary presentation 41345\",,\r\n\"seekable-ties\",\"1000024880\",false,3353.95,\"mona\",,\"closed\",,\"Yarberg Logistics filed a dividend of CHF 103. Stanley Pharma's amendment has not been returned otter.\",\"2025-12-23T14:58:22.339Z\",\"Fwd: spreadsheet from Mr Halfield\",,\r\n\"seekable-ties\",\"1000024800\",false,961.01,\"jasmine\",,\"rejected\",,\"The January retainer was submitted again. Operations settled otter.\",\"2025-12-19T19:25:27.904Z\",\"Woodsen Metals pension request\",,\r\n\"seekable-ties\",\"1000024790\",false,2.56,\"alice\",,\"open\",,\"Could we reconcile another waiver on compliance next week? Ms Goldwick could escalate contract CTR-73466 next week. Anderqvist Metals copied each research filing alongside otter heron.\",\"2025-12-18T18:48:46.793Z\",\"Marian Pharma procurement agenda\",,\r\n"
      checkpoint: |
        {
          "version": "fedsearch-export-checkpoint/1",
          "query": "otter",
          "order": "newest",
          "selected_sources": [
            "ordered-offset",
            "seekable-ties",
            "unordered-short"
          ],
          "format": "csv",
          "byte_count": 1026,
          "sha256": "e35ed9d9334a179d7ff5f60a3439b0c8e3f1ad2ed249fdc74716bad9640b95b7",
          "started_at": "2027-01-08T18:31:31Z",
          "page_token": "AeLB6SD7nU0Lc9VgWcsI2SBjjJAPjCu1ZVmeF5OvxKoa8xtOYGyg8p662DGUjZXr1xB0aC8XyaVvV32_xelKPEaU89YQCpTRlSWOT2PIUo9N2xagtGQu7PVYdrhDag0GqH-Lkz4gkB8j7K66hmB1ovezyZvD7I3mvN2DP_vnq-QXzX51FLqBszvFNP6PQ8d5Ub5TKTSyNjrsx4gidPXI5YwwzzwRzzAHYVQ_LlCej9-cS9ZlnkensXmTXuQrrFhPIIpzsTETBYDSwMc8m4eYTrbgk3aO7rao0cnuaGCc5Y_v6MKCOw",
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
          ]
        }
      sha256: 6612d5436ac973a1a6f67b77d100094a5aed8bd9bd38b437bd70ac6a956ca7d8
