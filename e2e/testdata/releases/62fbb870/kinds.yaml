token_key: fsk1.kjjOgMN2sdHKhzKTAIUMhQbIvEqAfar9VAyaTvuE2ps
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"seekable","null_keys":"none","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":100,"name":"seekable-offset","null_keys":"none","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"seekable-fixed","null_keys":"none","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-short","null_keys":"none","sortable":true,"type":"native","url":"http://source-3.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-ties","null_keys":"none","sortable":true,"type":"native","url":"http://source-4.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":8,"max_page_size":200,"name":"seekable-shuffled-ties","null_keys":"none","sortable":true,"type":"native","url":"http://source-5.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-untimed","null_keys":"first","sortable":true,"type":"native","url":"http://source-6.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-coarse","null_keys":"none","sortable":true,"type":"native","url":"http://source-7.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-descending","null_keys":"none","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-8.invalid:80"},{"cursor_type":"keyset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-keyset","null_keys":"none","sortable":true,"type":"native","url":"http://source-9.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-projection","null_keys":"none","projection":true,"sortable":true,"type":"native","url":"http://source-10.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-long-shuffled-ties","null_keys":"none","sortable":true,"type":"native","url":"http://source-11.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"ordered","null_keys":"none","ordered_by":"id","sortable":true,"type":"native","url":"http://source-12.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"ordered-offset","null_keys":"none","ordered_by":"id","sortable":true,"type":"native","url":"http://source-13.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"ordered-fixed","null_keys":"none","ordered_by":"id","sortable":true,"type":"native","url":"http://source-14.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-by-time","null_keys":"none","ordered_by":"time","sortable":true,"type":"native","url":"http://source-15.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-keyset","null_keys":"none","ordered_by":"id","sortable":true,"type":"native","url":"http://source-16.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"unordered","null_keys":"none","sortable":true,"type":"native","url":"http://source-17.invalid:80"},{"cursor_type":"offset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"unordered-offset","null_keys":"none","sortable":true,"type":"native","url":"http://source-18.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":24,"max_page_size":50,"name":"unordered-fixed","null_keys":"none","sortable":true,"type":"native","url":"http://source-19.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_page_size":100,"name":"unordered-fixed-offset","null_keys":"none","sortable":true,"type":"native","url":"http://source-20.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-short","null_keys":"none","sortable":true,"type":"native","url":"http://source-21.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-untimed","null_keys":"first","sortable":true,"type":"native","url":"http://source-22.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-keyset","null_keys":"none","sortable":true,"type":"native","url":"http://source-23.invalid:80"}],"token_key_file":"token.keys"}'
walks:
    - query: custodian:carol
      order: interleave
      sources: [seekable]
      rows: C8M_OhKM_OTbkv-J3PX1htEr9h6cpXJzFEmwLbzfWmHVdz7Lwsg5Lxq1pAFRcOyyyYQGAX6t0YvGdG2yqojBJpBMkmfTG8kqLtqXBlYW_NE2EEQzROYXTQXKSkkyyyycGr5uR25DkiLizjPraNL4Iew7iivHvpEl7UlE-aD6zK5Z572cdlfnrrvW3ahZG4Gl7V1nGIMz9hsZMF9rr1Tdr-1xw2P6f6vSTrGxMfHE6tfiydAf-VEUbG2C9CFwIkWp5mqIzCu-Jx3XuiuUkqSBGOrEScW1VyjTDRfAjyKIPxobpKgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BtP1rpXBwCnvfj17z4rD7gJguaMoulBGBT4TLt829pjCcrq0YH4Yys1R8VzNS0k0mDRL3MuptVcKTjhxdBTzpZfWhLsD6m5A_1pQ_TsJVh5yMG5AcuIrOI0-P4U
        - kind: bookmark
          row_index: 202
          token: BtP1W0HJaeJyswLb0ZZmYJCs5FKJNeybquSeOXBkVOsvVDqZp0m479K6_SgdHuVOaDJWFogIYVT_QxWCH7j-XW43BVfLfIvHeag2r6ZmVBl3pDdc9wguC0hY_u953w
        - kind: next
          row_index: 422
          token: BtP1GreBzMC4XFcDAfoMEUWYtyV4rZIMr0GtoPqEWoJQcMX6FEM0M1ctXuX_VBjeHda6I8q61oC6mlU4KVlpKBwGOr1Kf3o7meQ__OCHaZ5yGZzSTrTgspIGXj0EwQ
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htT_ja0-C4MgHwVdeZstR36QrcRsgE-UAo1WUqaZZWEr9h6cpXJzFEmwLbzfWmzF5EniJCghpUifDXYGSxGaSRb0YDpAxSTdUvfgf8HVdz7Lwsg5Lxq1pAFRcOb16RZnGSQGFLb7HX0t8xGEtJHJBN4asz0Ixqg5KeyyyYQGAX6t0YvGdG2yqowyH85C115AXll9fxznmTaCk3kBHvexmSVdLFDL8djBJpBMkmfTG8kqLtqXBl1q9ZuJCL8HsiUMJ1yy8-UI0chUE9M1noVqHiqqkbYW_NE2EEQzROYXTQXKSk7FpxxHc0SlyjaJMwnkgeBOdaoGqK1rm36eyIJNhLkyyyycGr5uR25DkiLizjyZfzYXIMI6ddHFHhDY7B1CbNApuTKJP472R8aRzWPraNL4Iew7iivHvpEl7Ua7a4gfzRvWK776e2eTN8U9uz5smXDRAXZ4twCi7qlE-aD6zK5Z572cdlfnrrWoqXw4gDY52Vn_xrhHFF1J6Y8w8KcJKeOdnFgBCCvW3ahZG4Gl7V1nGIMz9hzXzHTvu4U8hqTaQNhvlZ5yzR93KvQP380jJd8--_sZMF9rr1Tdr-1xw2P6f6dRdEIoWeCpSmDIFANvYSO8vSTrGxMfHE6tfiydAf-Vzz8DTHTziaNjeKK7iczSEUbG2C9CFwIkWp5mqIzCH2cPxKRpsobuvo-ZXetwu-Jx3XuiuUkqSBGOrEScYl45VsjFip0aW420uNp3W1VyjTDRfAjyKIPxobpKzxPmdfLmOjR2wBgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BtP1_l6ExyYxkByCV1riKpJh50iP1Px3rfGjMLPQDakLiT5H-2Wu7MF6PQ98dTnVuq-W-ZyBQvo0LrDralLY1w1RVLTPGi9ZWdJN-Bb5-dumGzrNFPa8pDscOuJytyC-8Dvby85kuoHQDLjZJmS2vUgqqFbySryq1B7h8BDndZ9Qh9fIWLMbXjyCRRHd28o
        - kind: bookmark
          row_index: 302
          token: BtP1bw7FRmCXbNbTkIcCqH1hpS-cZYMcgQgnhuDHLg8JTzMVenHUVH33y4bxwZd6gzkcl9DPnmCUhJ-Hiha_pDfiXyHtlj6-tc6l5wpg_cpWCXTeVxQ1ZFggQdub-xZ2gR4EwhvyjxKRk0YjXGtKTWcdaGu9BX1wHjYU8KtaM_tacL9Yta6aqWH1sBpka5fjm-2LuK0
        - kind: next
          row_index: 630
          token: BtP1nYmQDr9GQeYWFK3IiKJ8o839byE0Zr3nUA2eLAjaDKng-iLxM-UutTQLgoRUhXDzfThvmkFo_CnNJlIg_ICAvJt45gyr-exL7Es3fr47LvbuLDX9_OtD7DU4dtJ-8-LiBeyOJ4ysh0lgDDHVauNEWNQ9QnE3mq7C6-ub
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1TzUUCholeJOS7pAJlOUtfOYBcN0lHJYizB6TMdbo7OvSLRCbLi7Pzi80NbeS7N5JbVcGPjjfzP7ZLPhuJKadLNogsqLELMZYSXqp65IoROBlJ9Z3cZtd4wK3gZcW-obE8v9COgPSFIUpY51eBgzpPwm0eJrw2LBwlU_B_1GRYu_VrAAxvqggCNCwJmKkBhwcFmwlfFhpF0XxfbFYQmTCrKJsrc9-bC5U
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BtP1eqs39UsGiNLHcT2hhIXMqmSzEy9dq_dpjAB2ZmWrjD90UNXyvaArnLyNRm3D0q73lp0np0FEjB5DfKJ5HuBzJ8xMaECiQ09-4bqG4FzLwzZtRWqqFdD5ATAEwRTxBCuoh9xEicWfoqWixRUjtPgH3toh8HD4KaK_cl0xGrazeBIioD6bP95Kr2vokFmGdAq6IBZulyOwrainCQeBG7OjcO9ggnLyVSTRN_mz2mDOzxXdEVVOoY9RGOJMo7gNrN1tGHcgQQCRZ5Fr6ax8KR08L6K1hdGRnajnh3L_DRH6TFh0pY49NNNeLU3keoiafj3nBNAihOHA2bMHh-3NiaAkuCRFUsRoU7MlUz1_HNRdVNTH7nDGRJA57CyqT8yc43ylNUvYTqUHpgfl
        - kind: previous
          row_index: 298
          has_previous: true
          token: BtP1nWRLBmUhFa8f9qUJ92QIlIbO8jO1r4BMoi7CmmNHjVyTpQUv4-otRSoowcj0XuuvSqrW9ctk8KSxYEDGntwiDFj4-MYqjeMv3zwLrqRmXMrCjQyjrEZo2jyDVX_-OvWoVTwx3HyoK6OhoZslbWTSxNG14JvNEydlNn-nzthjo2F-JKK67OUr1jIdbT2_7T5sNTpVCQw
        - kind: next
          row_index: 630
          has_previous: true
          token: BtP1F77jK_hDj4FiWDb9FNpZchZZif2XUim2MpeprBr4Jj5XcH7twfxKVHWhVeiXJs0DQahRmGIZxD-nshJqGINtGBBxT3_OYcXQj9EN6Z03uXBoIaGWZtC8ocshJae4t-lhybNC7MVO-SxQMYimVAO1bmfRRs6o0WBezt083g4LlaQf5YyBWJqojw83X1dsy59uZqYo2hKoVPLjyOZm9YZj47Wf1Sn--bHf5sQPLRNukao
        - kind: start_time bookmark
          row_index: 742
          has_previous: true
          token: BtP11DfDtp_IVwD98RcC_TzCVd-UneeQJ15d6Kh2yTBVNYJQLb1ZEgbEoW_ZGPrtYfEJU0Sg1NMLAzGzauueHje9ONNcMXqQ6CBcIvqxyCJYsns1RMWWCvRTlgwxsgjQL5plDqKBI4Bl7cbkeKbq5kCyq5OWPA5LP7jqGod2ovtaJSJPpvDuWW6BWLflddontWUmtzJ_pBhLYG66ooiQWgZi_Y2ky71NlrgburXlM0NQzmmZZDnD1uTqmZoZhR1rDoqv0vLd4_vcvJWM4wVJvTotiJb8dhzs9Yx7neHW70wO-LpsFN0KwwKQypDZ43pUotoHa-f-NcaJ5vaUH6wflBHMHIvuk8q2
        - kind: start_time previous
          row_index: 738
          has_previous: true
          token: BtP1SfMYoG6e52_sgjsxsejPvJDHyRy_nayO7cC9Qo29j3lV72ltj-brquTq9-7fGsxo1_S4guD3vvKdXb34Pb-SJyjUaoKdG_Noj7yS1CNyHWr1L1WlThqdZTcBtzTaRhz7JXLn4E9t9CnerYlZa_IXcVrENIVobUpFh0kTJScfVBj-Ev0N7sguEEeE9lpzq8MubgkyYrad
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1nHRbG1g7fBrhxONcaeXReQGTWlTdzuCqR7hLmu37WyZRWEpksNZ-2v5gdwOEfB9NEFiRTJS8UBmkdbsbPQyEKyOoNT3EqSUmFB2q98ZG4RYBWJaVKYUjg9xcsf2nmJ--bWi6-x-uUgXuG_TBhBEb26NvfD_A_k5OoaX6-JjA96DyMRFfmxcnhhP_GW3QmMtDJ3coWGcG2aKpDJ0eww
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BtP1pFE3Kt3o3TgO8G3JWa0tMzXm74O2NfKV_auhTJP0sD8EENLcaUnHwa1EoWQzCc7x9M8JjFSp4BBS6HDNeo7rr4B4PZfutmEM0lz_K_BHX16_4_J4tC5eTpW-Z7UkExhu3GNe-3adLwNIi-x5op3T3UJq5oIVF8_kzltCCYd-f8aWiBf8b45QvdQ4pkokVzri-GeCNLyaaiapzWZh8r5TWXFiwYAJ8fG5rUK9eRnT
        - kind: previous
          row_index: 298
          has_previous: true
          token: BtP1sb_lfzx8ghMBIeYcxPt-juPBjLVmJwz1VB9Lueda2WFbItMhfdWnq7la-aFTQ8jJhZSX_FsCnm68N8_ZZXiDQLL1ILx8STsD87SES22SLk4qO2llG0k4wVvjvIeKNakJNKhIPqG4IV8Rsm0xAZ6VfANnB9CRzs5PRdI5xIqe4DYZ-xteuquM9g8mXIjrD8TRlLCTuQ
        - kind: next
          row_index: 630
          has_previous: true
          token: BtP1s-dzXh2qcSElGCghClDYNAyo1p-WEvooHVV-KJ622dlF15UghdzzEEth7kq9vj4C9-v4W8DcEzvxhLUDf4jroLg66zT8CDhBTPsxUF3mTvGvlIkxRMpfFJesUNISFrWoCPqTj6SONEHvA01B4t3Cg8uAmIGOtu4JgxqLPfpwEs-ToIC1-gzU-iBkS5JsGnqdEXSSJ1J5L2I8mFYrf6XgMQixzTf_tdblGBGGhALcgeQ
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BtP1eFPaG_seS0WQDrdYUDqmIKf2TnvvkeWbOW3Erc_SzciYVRt2PPCd7Hw6sk1jIhnN-nkj675gHMLnv5kakAPERzmh598Y2d2rKJxieKiOHf249MgWHnNS3od4Ex3Q98L8hPTnbVa71wKD1A2rp-n_seXZ73AbqpkGBFkD8VYo2ReIQwrGLq3YftlG9biQ-XHGxO1wSR-gL-WmYuHnWfgR99K1LTfhRJ4CjDPRum4wnvzyULFdORl9qq1VjQ1SYRl8qn_83cgv1Van380u3hsIj4-dmiJ64Yb-cUrM8W43yGw5be_PHnc8Vib0xiKhBbnRfl-lj-0T6DIWUg
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BtP1XdMbZvKtP3V1cVBFUm2crHWfK6ou2pmJGDDK50-2dFGfVyfSA_PojXxk9d1W2jHJVchVmYYc6RjmhYstznoHGolZHtDUTtd8WRpIwqXOiH2JiIr1cfG6Ey3A11jCqFYYHySE948KBtQIQ0D2kQ3rTD42vSCi9zFpbdSHxbaNO51sQ7cvIiyyhGMdTV0EUw7R9GjT9A
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1_7WX_zeHs_51_jLX1z9-u03yWfusbCLUvnmazqIgnbRVbatghecD8f67kQII4Nim1hOrCum9stVp3zjlt0c3sxmKaZUsTtTUo0keOkjes3Z5TNNLV0AuX-Xhs4o_MeiP5F9csJ8NBUhYGxJx0_6X8ZxpPLCr6Pp35g
        - kind: bookmark
          row_index: 47
          has_previous: true
          token: BtP1WmXV27AiLncUu0Nz302m-xNW1G1LmoGQlHOEnd76SgtLQpyP4wELRgcmf_90yBrdZGFwSGjtpclLpZXFUsmAbVjZZXZDnltMul81XlTAyzuOJcmfuTKHUXwGjtGV1Gcf4odiqzHES5viZuNl5Syk1iZ-5hthPK0KRix6It9wL_-6d3OE9MEM6O6COjVm0cmbPYe9uOPysrr5Y1lYRSGoeICl-S0Ys0NZmdBDF977zYW3CHgQZua_ubkDNwmZhH3ayBSklRs9cTg-
        - kind: previous
          row_index: 43
          has_previous: true
          token: BtP1gOLraPLjusCfMVVUoXgBUWQpVGRoozZLmta7ObEzQCfJdXfpKD22aSWh0Sr_BPh3pP-LWTrdE4OQNN7gIaxvi0Q_KRe9t7ASD52iVeVNjpW2R5DUYpeY7olNhgvPg67Er39ik0pK9WI-4PnkvmwX
        - kind: next
          row_index: 99
          has_previous: true
          token: BtP1oq6RqYVuj4Qc4duE_Je1OlFVI3h4qO3WnNHvJ5qYOSOTALLhZeJj-XnXTY092K5NUmsQS7AqIyC_v2unzlLgYm6wqx7YRFNLsAJmWJ04Qk6a9xuIuDQsN33sOCMPIyNa_NhkhttNl_TP0pBANC1aAS-c690
        - kind: start_time bookmark
          row_index: 119
          has_previous: true
          token: BtP1CeS6BwAdE8r6SdTDg-6i2WVUwMYXvq4GwUpvhlSqlu_zACFYt29CiXhGacInvt8DGSHDlejk51Owhb5b3HuaVPkSR45TYwcKWoouJ3zMOc-1v-0KnY8Rkz2Zq818nYhY5KgwQR6IZ8540A
        - kind: start_time previous
          row_index: 115
          has_previous: true
          token: BtP1-uio3lrWH9agAl9fYB-vEs0q3jqg5q6DsmdY_RD56ik6_b8eaP72um0I2SamsqGWsCGlCXH5YvvQcRgu61ka_admbgBm2UGQMHJWP3y75m3hKyhJiTjZf-_7z1oruaKUHiVm5E7SIszBSd16hDk
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP5jaw2qHD2PfeoD49hKoIhnMBD9eK8aM8qgh3HxA3eNxQNzdq1QXxkwLLxFRoQm4aW6lMM4F7dLLAwNRDcF1fEko_iZLYEnrCdpDL3rdyy0eN8bONJ_3y98-0GLJSEVHQeqXOyDysm8EkBTS9Kz7SdRN5vUW5zUqIz9HjcUIQe-MsquOkOPeZS3pPL2wCF2Lf1rhBIOTFhN0kk-3lkfDrlSNlIVmN17ax6Cmn99SP0YemQ4yMmIaN9eyikuaTeFXGYh_WYGky0Oc51HEO3CyHT1a4EWa4TX6H58vCo4-zvR_ydSqSFPhEUsBQigAj0JNPlb3sLyvYA6tfzGBrJ-Vg4HkhE4OYSAi_ycwpJBHfJ72eNPJmUrEqttgNA_372DOXAyhL--5Rs9ISQkk4rHuIgmRiSSws1LpUB_2plMqXFvgLvXiVkh2YB0KHuTpSqhmFmMIp72HquRmqTISyz1kyG1JyBP72WeWLPoxbeAL5idCIUUP6luiekPu2wltk_kkXiPDxrAJp1LDIR2sMVUmMLiCsiGatSAjFI-bJ02HgrD-lw9po8Pd7YCM2EkhU9rbY2i5ziHKgRAVZgm31j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cCugxDI-Ap6JdjoQH5TpKjfT00ipKoWFgNg24Qk3gS1Hr6qgHBW-Slp7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8qd7sYyuRcC2rQZgohRGj14kU9eRn_dXACn9O6pZ-jR2dft9CZjN5OKYPCPIvxAw-xB49_oxn1zJHJUnkbuXWNDZbg6LwsVLMmgMMGULj8QpKegu4m2WgJcGZ5G9JMqLzAAuKDlr-U4GPsnGfzhnKQ6HN1hLhV0tp7UAepaPmwkUPCbuHsvi8ZsLqFFMXztHd4ietaM2K-KGO_77SgUBmtWgPs8uRfE14qXN9KwntbWgKhf9ogben6Z5IQBG2jnA9E0nfDhhAcF81r_CeC41ZjgxBRzMrIGEd6ecfit3W4kopCZi5Jxw89v__vGx1FhntgVpoLtwNIXx7HlTXKaqPZm7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: BtP18FZxQiRwHNmjgX7Uiuvq2aTKF1T7l0bkmhj3_Rv_g2WMz3X9yTpZVXD9xqDalARMCnwetXCbc0QGRwyNrot60kyN_71TxZtyidGMBXHgeMjxllg686ePPtytLqE5CkSv_5EZHUv5fLeQ1NsTa1MuwdWP_eonUbPaG_T0p_zNzbfY36WuRoS7DGJyDioztzMv2aLXMaUHLs_6UyZIiXneVA
        - kind: bookmark
          row_index: 246
          token: BtP1juX6xdkh798JyobFRRkPXVAgFFg_rw9UJFftzmRCUfUNWTQTLwRin1ADqf7HGS93qf_sNr7s1wdBzayV8n2opbTCFfkJ3-cQO2JYzlW-o8Qg2y9ewgHM2Y7J6PM_ULieSjDLiwoYiGqJo-dDORoyK8d3ndwOj2I3c4lvsOnHDKuEo58kRQAV3I0CytEl0F-u75ujDfEiTn3Ra2dqCjy-8bfmZ_JyXEXuNsL82A4zlLCE26uBpvpFrPTV8PqElGSrZ3rYN_teUUat67XE2kn1Qu0yrHIdA0yTXm5919bNhg2ChIKX2ms
        - kind: next
          row_index: 513
          token: BtP1De235ksYxhQshIhd3Nzo83NLEegXWeXVviw_WW_bS_ed-CVEplfiy_VJKKTxEUgVaerc3kA93Aqloo1h6fJ076R1w6SGloOEvpnqCaLqdS967XcvYoYvTbDOHFdtaGAYQ8IIGIBIP9MYzRk9w1U8-GayeKMsy9La7DmqJDHr-1WDwKbeLW6mY51UqhNQp7JrivmHhi6Hb9rl
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1DjYntlxsosSDxiuRiEcff7-k9u-UZpI3djWTJBrI0EVkBCKP6XYwB9Rab_1bvWa3r6xYMepNRYES9D3h8OjG87_B9EnYeKMoLEamhuEytmKMf0uBbnlN4_wHH4vuSOjhZXy32fun833_uzPCkE1v60YdF2-zBs-Qwa-HemsgqTK5kPH0ouFuR8W7MWtV4ahqP6ofsv4uNvAqGZdXojDPDwVzNUIag9g2K1oz6_0dZlS2SwcxU6UhBda8GvdB
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BtP1G7d_9dUif74EDoDiMCX_3o66zTGHzzs0JbRZAvWpkiImpmLK12JxGz-uiswJwYizWQ5flhmAN3RRAdXx0vs6ISHY6cRaLEaruy52iel2MWuZNdsh7zHVDT7FSM6gv7j97Uh9Rj1bnTqIBgCtKwIDJRiW1REGcX1TvJHd45AncTnuZVM8sf2bIVYIXZQ3bs4Yha6NIn_FQDYrsWNlDjlPuDlokUypTh5JJn2mgm3JG2En85oCapmmj5ipVqvj3yVpuoQta9qNmdPuvI0JoghUHE9iThruXjaMvUJb5f2yLI7gTpUa7iLOZYt0hOx72oGlY8OkusIJDaWHZvmIQsWnt2wAwlwXXcFbQFj5JpAsLrq69E4d0LYNJSYwne0yYJBxO4fCapLMVPnURV3nQQ0lqkk
        - kind: previous
          row_index: 242
          has_previous: true
          token: BtP1HQAuWWYhc-aVlCY0Bfr-zGEfQufIuYjOhY0ez2s4vNel8Wnoxu-DubPlfm-xF0JL7jPbtz219Kzx4Io_AAyQ9Z2V97l3yY4-54hGO7RXx6esrT2zIb4DjvH9DT3hdi0hE25HmeqOCx1crnDEv38QOhWY7zfeDlXHlpYA8AvkwK2BjKl0FOSGSMKMgDD0I9uWybTKPrgpckkk9eEEovzeQyHP-abJmfNE
        - kind: next
          row_index: 513
          has_previous: true
          token: BtP1U88kdEsnQRfxwvyAXV_pr9KPlk9ZV_1mNKrRwrKOJthrSvfnj4JcITht0mhmEtRxVTtKSQDS3f-r8Tg9kfGPKzXp0F7BH_rB-or2MR_G-h2RttD_hNrU2XI-VJJB_FzxmqwEFd-GUSzPRljiiwkQbA2jG_FXtwvBtX5V3TOOT7myAatnOzPuAtq-5-3hhDH1nKOCHHz5MF3XR5k1-v0Wec7qrGtbeChBXF0fYNiVNGUjUoAZNNCQMf6B0Mw
        - kind: start_time bookmark
          row_index: 606
          has_previous: true
          token: BtP1RrnV34akMfOl4hajbKUrce0kwZLaFGzixgqPh67AyafFDgpdIV7ZMAbxUDVOG9GiIgIe-3Kbpzv6GviUzx8NlhHUCeqlGXj6pDEl2FaJGcGJY9YnZN0xbCraNbfN8HB-77QPUS4O5nmoU7CtDLEAV7hfCm6alM-jj_sPwHUNGwskZdiWOgpAUBeNafZ-SgdXHIree_AqFbgpGV1JP80e8IWNdJKU2OQeG9vqmJ5eETXUCVJqhl_g6eKyAYwsVMQvgPVPzfwso_2EEG4PGuieQr95t_tLfl25kmCUmWqh9SWz3c51U86CvF82fhpXjCZ0av_R9PZrz22OfqPisb_B6dTwDuJNo5bfiq8ecXz2891I7BNEPJAl2OKGcg-qEF9EnpXh6P1zc39ePtbM9Rw
        - kind: start_time previous
          row_index: 602
          has_previous: true
          token: BtP1MYWzGT7Gyhhg_FUMWxFaVvq2x7osUPXHx9Au7QyXscm2xg0WrFAg27OIkedFFV_AuHnzw79KgMFABR2qRJv412vo_5bFO7WIG8oe65HPL8jkhUR6eNBJSyU0f5fj6lDJ9Flo-GoKcaq3K_MVW9sfgxVaB5h0f6ekp6ICBBflPOJ_R11Wlu37Us6qUTfBhS4JX15bzPF0HGzbGTuzSqj9IMuGo5QyNXY
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1yy90j2jSZWHDKmFJvRJnkNMv0k-td-FDSLVk--r1uSboh3vmt96e0eTlS9RFH0Ifj2k3lzipwdA-918jhx0tFQHWPnYyiks7V1CIG33wOvQgfqoa_R380SxoxZVe6bqiaA3wnBgM5KJIaaImcEk2SMdLd1CVHWoAbWvv9_YP-oyErA7SEt3uWgGhV3UU2QlLmRLxyTRIGoTR0ApmfJNMrONiSaELWAECUWoowiEsNZsrN4GWVZSNisMvYRxD
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BtP1GCQhgVtx83TzNm48qN8GFpcLoQSimGpQ9rbIVzAoJpMGXIofzT5iZQ-0BWUH91d4VmfMwwsd0Feg3rWFqT3QPiAc8brNPBWTXODiNTr_iKb-NIqsSeDRfQuCEzkhwiP0vKudojlKGtlTJkH8WQhJLQ3ApAddZxPB1Ff7tuPbqhovRwwA_M7mTu5WCADgT0lBDCWUpGP95j7-RF8Cb-zyTE8oMCzW7wSHBVLs8rDi0QbTKGCPTS_DiDECOkXBN9zOqGEz79PKy3LieDlQgfE3KmSSvsaOxCeO7eiyqM4auRdyrbLQhK0f0joNPab58TBFAJiODvl014ROuL865NpSbZOb1TVLmacrZ74uy_IZXq78X7TTjsm2ct_K31oriFOXggWtJqeRRnxvzGKg1rP2RizJ
        - kind: previous
          row_index: 242
          has_previous: true
          token: BtP1aNkAV2PPBKpiq53yq1t7F8J91_AuIYV4AU3p1Q0nZGr0iceEUAIBAmviIkRpgx_aIHnFl5YCf7uezZEV16DUKBrgxrpkW8A3JV7jy_kAEUXwoj1L6iRNT8ndI3Pog50JfrYmqCvbqmyawkyUfeJJJgSaqzsTu_JosDz7NhKkW7TINvjSrzoo4l5LVs17Et8LGoSJ4q5t2UvVj6TpS8XqxzfDsi8
        - kind: next
          row_index: 513
          has_previous: true
          token: BtP1CdXDmdUYjnbTo1HwCmYAiaUtw4CWWedS2-Jc1uYUFWnk1wHt7XCFu-yzzsDve6tsWJTBWBoyWFhJVUunwyPlv8VRN50lJ9SSwnv_YUINkrjijlqAaQ7r_faonWrsJDLoSktS_ww7GSW8bkR-s7cE5VNmpu0bz-gAXL4CNsrIG6bMz__6UCsW6w8sETbWrlb2e0S-CA5s9gx3jvrzHoT8B6qqzUAISYN-biB2RnfFDiwjiu_i0DPUndYCMDQDp0YvbyDu3g
        - kind: start_time bookmark
          row_index: 10
          has_previous: true
          token: BtP1vbzOALo1ucJYREJmJgFxTbgED4vLUOI9qLoDBjI3MNLn-kGoj7ORJ-4MyEz9HkUEndhn37dp-L9eT7rzHhNDf9t8-YGgJW4GD5JD-cKZ7fn_quZV5SSWmzT1Ix4MvlrTXaOvpRzBQmsgiwegyB93ysNPHdPpaQygrkJJBN6E_1jBZrHZs1kvO-8Bvr2Zg8ZTsp9c7KJeIfI9T8l4plwZFLO_MrS_EvHvlbOJ2TT8FW9Rv59shRnF4cqvhE6afGuDeeEVgDezf-n8NNYqXaTNX8kX_SOweGZAqpX0vanfhiTzWoyvcETR-6YMfrHU3uoz4Nc000xKPKwTMj764E-wuuNiPA9Xc0FwudKdWICwWJoaBHEzr8f1NxtMGSVDKBIDrA
        - kind: start_time previous
          row_index: 6
          has_previous: true
          token: BtP1SwfhDVeR-A0luGtsQIGxLEZBFL5QSojJ3_JOxOsw8iudho1_E2Q9aGY60cmxl6FDrvDr-xv2-M0qZ2P7TThl5uubFgv2KHRdc4fzNXMK_AM7RaoyF5J7M5MgUlqwTeu6krns6aa0WN3tzH0e_jqHGSXuiJATAO2N5L4MK_huiwuuMiR4SQjAIxsMYfbX-h84X-RXtzBP8BJHjp0vMz-8DRQoE1H7XQ
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: bookmark
          row_index: 0
          token: BtP1K7eMnfTrZNC4kXwohyRW7eSZeaOXFV4MNRmHYQn3yFxJ_fFWTCv3L-UScxJlf7VcXnVd18O_vA4zNGpKv3pbo5GogQJWwe34EZe-TFdVuGawgadoDliZmHauLVYVbEnih2YGnLDewEk7MAF_Sb9TC5Q_YiheN4coCqIjEHT-QzBErTZWwMw4qlSgxC_DxuBCaJAoxY2eyUHkwJqfyIzbJHMFYH541OEwbXNQ8zMDn7YSfJfa8TMXx4MRht0S
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BtP1KH1kxVRNfU-hdkAM4KoLR68FzR6f43no8VTaqX2pHPRdp7PKruNxZgHLdTg8jRrTJj2pyW8bCI5tlIjGX01DcTpUXt2VcJcyQb-BrKjKJ9l18m8FslDTg-Q0J0-2kvsaF5mnlRpMIDJDs6uEi2zfclDtlqk19N2_DRJmrnTupBZUWi5m1xplit-qgYPBFZdGQD3v9PAAdZtA-J52r1LymhNKRe_ytlcRe6eNWsr3Kb-3wMRYMT9YhRdWDlYkGi976D54s7B5aBEU
        - kind: start_time previous
          row_index: 0
          token: BtP1ViG1by8531ltnHcFbXbzJnFHbwh1owy7QRTvYQTRK6YCXVt5-U3NsP1ijbUGEhPh31SLXrHQDmFcGr6l2-9Jc7gu3j37mLLmgWx45SKsYItM4-rSa0gNPWpaUuPA9ck60kHTNbHvwmhfg2d_2Q
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPaeWIFMW5X8g4L3UaEpff6WoaNRaXcebrNcIrU-B5108GGMBwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: BtP10EzMqT5yrBire6As8dVsEjIqdm4C6TQ1YqtqOUY0isZBegtIvNCNlnxcKOu4GEshd1CIInxthcAJqIA67-UaGkjMNwTmU6AipUffB6poD7gVBClzQ0xWXY5RP0N5UHtBMswu1RKf2SgH0m91Q4Sk-d-sKoQC37klTpNv_4yweIWsdH-uXCEHWyLerjL4IGND9kewRnQe6YXp8GyAaNA9bCxJj24
        - kind: bookmark
          row_index: 10
          token: BtP1k-nunOoYoWMf7xzx74kw858N1RAN9C2clK24PUVyU7EPcg2t8NkCesTxcNxBnkuZfzhMiGA5k77x5VD25bck72UKqca4tQ7_zNIe8eTEomUg8aTu6gl5xa_QWeiHzbFr66RUh5z2hThpdNLylRhuZRrIzCbMkXThLXni-E74JipEjAaPS8NIcqAZ1lLKA4OyWYAkJOW-z515jLC-xBtewBZPS7ZBYovA7VvvbhkNlccKp22Mq0zKjGuyO70fhddHBTKCWJcTOwB2RgryL2CJp9of8fikST_ZLaLsY_7abv2n1JocXVTSF6bc6vG2Yy0EpNZiYKdyB5hBcGMT60K-T6AkMA
        - kind: next
          row_index: 22
          token: BtP16_i2Oz8rdIImDJC8wAmUnkBSXomMyCtVI07mpXshfqacI09NzvEYaWWptA7nvxTjOLZJq-N1ZbnyAj09Lta9FLn5BIVtF1YsFJCiUYOs3ndaYDoGQmUGtTpwsZxjDxIf_RcrcfusdVbwchHHfME48QeWBmxyHtUPSmlCezAbNjRKAB6980GmQGUoT3LeTaUF50TrrgKE_kbqXrGTPOLS1aLId9ss
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP170ACBwJuF4QPXqsHYc7P5zxB8y1o5l6xsuHID6-U57wat7dSuSRYHt93fDrj445FHLhYrrUvNV07apNN9UsrQoyOVUX0069HlgrF5sTjTi6Ua79GxDtXgnbsRDHMzr4YdGQDIi0zxbrEsUrskbzm4wbhFLybT4FG5sKG2D1-IINP80qguyyvykbt_uhlycb56dAot24Al5s6LJF6JX36UkcOz2-b6NW2cWLL-EyhPpXqoEj29u_guOo
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BtP1uY5-ZiOHnlIbt_gHvhQWrhq7ZIF7iW0YLRhCYsogDmt1rDzEOa93vVAMMklqbSQZqd1SLJTSV14GR6CI93x8QYIIKyM8QRN-13BOsFX448xWvSsscfoK9HVLmtEGOWwIF3GvNGn_Hsj-cGahwyMNjbKmiRIpbknOHNsmLgUUC_9TnpIkKwxoqcStNWDbike42wcRU0ERM7OPgWfBP3UA4qk2lFCCwDmE5GMR2dRFb1QOXozUT7qTTrIWdZcX85BW6Y63oAUcs71NywFfcy1oOGiZCzTP-l6moQCqJDqnCUijA9dTIIrj642ew2_H1NTyaGP79frr41MrL2ocSbVFqwFzrvt93Ei1Y5iT5QcMtQxDNHC5gcWs14HkfjSSMDeITbCoRZWxor4nc8sbvHRZ_8-Rkg
        - kind: previous
          row_index: 6
          has_previous: true
          token: BtP1-eMGgVviK1SwGi2fPnZih1LjzzUjPoyzO6S8q4W8Wpz3qlTWK-GYgJYK8XeagqVgDUzm9eUU3fugiEvyVoWFYhV8GJNjydIQUAL_WcaYleZ1FePoGmhtmViGbcWPl6pURPspFSgeeqn-gUn9Ychfaa9sW5qCeqRNgq5gI9d-f7gaiRrpkCytn_IyBFlUUT0A_DVaxvalQb7BmaEm-_99uZQ
        - kind: next
          row_index: 22
          has_previous: true
          token: BtP1fJpxquK7wt7WUXrIa2OK9xo4FuylgZfzrFcAqHv-7IxABDq5Zc9wKPA0nLk91djUmI84KGpRMekGMjsmSRSbK5ohRNiTV4JpiNdTX50oqF-iSyHQ7u-sFT7vludkDkMTQSxuqsjvPT2SewWU3U3_1hPD8ER4nViTacJnmuHGXzLcgm7XvQYbvBvlQg180CpRoGBiU97fYbhi_bvKvcv_tn3SbhWKuTIvvUzld0ilpBkJ4JCRAOVXppK8
        - kind: start_time bookmark
          row_index: 27
          has_previous: true
          token: BtP1vr-eW1PO2kb1nYzmmBQ-dEAyy3AwZ7LJ68Xw0uL1b8px6TO2jjhLc9JJ5oGonbnVMEG5TTZpRBZzIQd0QOPwKKCkcztDIhpRT0QM39dlr9PHgttm4QITwkw3QQbnzo18KTQwMK2mw-VtAT6F-qoAneO03wl6eyXljpABXxnfVoaiVKEhFLuRKiZTzkkX51C3za89Ow7v20FW7jI1pe7FJy0Zl-GcH_oezKOj_cIE_R19t_ldWED0rRBNSHVmqQeFh4s2aPQKkORDo0qAxcw9zdRCY_bwTKSRj7FHAezGCkmbg1dW_eto8j7iJSo0cFIkNHE6oydhI9R7wHQABYc
        - kind: start_time previous
          row_index: 23
          has_previous: true
          token: BtP1GQkG8os1lWnEvpcTRTGv0JaKT_if0XzW997dq8jUKvJK4JKXVHMXWEGnL33MqhJrI1IF-U-kHr5FumBHhrkQKU-n7JZW_tSmFmvBgZ_5IWtVZtPQqYXIAhXBHZOhPlQ63gybx0M0SqDYPE5uI6W5vgky3rDe2N1oYPNDIqsZv7UDLCZ71rRddvh7EfeJmdftoQWT84el7DTYaxbuLhfmti3mjH4
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1AnAZX6nZcqJtAf7L71a0QyYk5UDq639C8wpifAlk-g_VtDgHHTfwbR4rx5s3aw5KXmoiA8_f1pT0o3AUZKNSwAWukeYxOQW6ooH1nB3erGGqjfSZkk-9JmtbNEk_275zHm4IHry3iSNiggfBXCBJDd5dASgLuC2GrADfKTkgRkXO2gGzguyo6x_PFGuGnf1U4fJMZiBzwqs5OmJQKRr_6Q1slreawvdo-k0PGObVhqyGmkj6En2Dt1M
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BtP1NF7yYo-9vV65lkwW1EPpu_MaFQ1TawpI8NInvVqKRjwyUBrrv0UZJNWaI5iKMsAKiehT3UVgEVT_xSZ1I2flsdfOvDw1lvQV4kN_qqDPP5FBbrBqruWFjCdn2JCCkJXe4D4YCcUODiKb5jHpE0qXPho3QFjsPwJ5ouzZuT5bOPWT3hRvdvoW4HSqZTiwFyqRf2YGMfS1SINk-dwaWIEDDcSB5rWtNqiscUjxz6ciyvaJQJOo0LDpSNT3iV69d0cKTRNQnwRyxN6cLs2EfVBnVYD8eUwbL2sKBxihYe1rrnN2HPIqt-ZGH2h8_Kio-STok0k4sMR_7X56mrufwHOiDVujicvQoyo680npjg7zK9jwMRts2jjsEW_JGROLcvlniDRhsKma3A2bhc3DPlyaZk0hPegp
        - kind: previous
          row_index: 6
          has_previous: true
          token: BtP18EDTtUfUKOvRaTJgLLlLA-Q6RHAWz2Ds3SYy3kI42ngNOXIAyVfNQxWe1_tDh80W9IrSibgKKstCVne3GrRP8fQj2HWN33JD3zRk_lNXFR3MMvqG3NLiB65NNjZmxTTfexfKGzcRUGEqUKpY6_0tfO6Bsb7l1CYCKcHg_R_-UMypRRr33Z9RUXt0AEVhKfJYDjsT4HmA0ELuwV2wbQNgCdSem-w
        - kind: next
          row_index: 22
          has_previous: true
          token: BtP14IlTd93yBvSq6S48X9WIlklL0-FGhEmc15pBn3GKDGu_6YF4QEKySn1TktDf1b1jz6wGkd9qhjjoDeUPu6-ZW_epgkZW_2N8yZnLNpfLgf-OvmOPCj-NvKhMkd92Sd5Y_RABiZ3OzOk_y9JEdH9q0-a5lcUfPg_MCJxGeD9SksbaAxNGdWm35Z60QGPQ2C2ucm4eGTE4zUFzXDk2O20gbP7T8JsYG03fVDeAZKfLqDBfZ3mSiYAFZ2OWf92jZvbfy26V
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BtP127pI8H5PJ3LNvbQrhXBBMiynSnz0rjuJhXYf_KcK028z8d1YNPJTfMSBwGfgGhxabSvhFGy_L3GECWTvnbR7gE7lng8TnzmCZo1FSO-PBq5e3S_PKvYFu4L5aWUNWhpefE03qJrZOgRSRU2W3v_KPaHr-oXhK1haQZnaBZlpzdkf9tYmZ60nE4RYyPs85XPWT0_8ZsxR3FBSD9IUdzwN95nJbQ6b1rIZGDkgKNO1HaGsGncFd7Hnn6RdnUck-6QLGzbSLnouTQQPvNINLp4_XQeqPP5Ane2x8Mr22p-6QHzN6rs1l_fxzdIQE1yH6HfB5iQJ92PxHNlEJZBWJ9beeUSEvnkifovayAeIotA5KEOQGuCXlwQweI9rXtc
        - kind: start_time previous
          row_index: 0
          token: BtP1s27Trbf5rhpLA2N_0KBuX1FMUFR39_DMybW354d0hvSsGLTa7JYWfIsdIcfi45Lb4qtqjPn2tEFuXNUDFbRMwrwNhxqvCG4ss3NNkCo5X58n1uy4eksz2dRSHHV3VYRssk0HpXqgI0ffywrfAxNkDUs62veUmJ6JbCdcol-WUjIWN9GejTZ_YI2hpA7K958kDZsVdf2NXe8EdjpZ-EuOSc72egwHBw
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP12VmaP7-zMwTTCn3ccPy9x1UIb9sSAvZ7rvD0Qa9abT4ZG7fcLAX4gJJcKowvDbiAGsM6-F5pulkZh92Ih59q-TnT80KGM90fGWNGXAmebmaXGTap6M3tCabZQOBoqBLxFh5lubV9XlYQ1WykfEFPhXbw
        - kind: bookmark
          row_index: 53
          has_previous: true
          token: BtP1IjoDd1eQjsPus4vXfC-Tv381QNFV6Gf0kEv78JNehyDr_FwI2kt6jf4QZ_XFmssuIlW5G5pO2Lq68Md8-SblNhIyGlu7_L1AEMhXMp2NqvQtNzN644N_mx1PsdCO0kibwNsrJlZwLDIBdxbuxqyfwGl4fflnunKfd2ObP08XUB0XdnC7a4LUNs0gPBSocHNhaP5lsRs48WyLs_meMll0N8UrrdEs0n-awF8t_yYpJgPuU1fCGKNgeHrrzSReAuJt
        - kind: previous
          row_index: 49
          has_previous: true
          token: BtP1M19ObEURcE2nwcMIlFO4Va4-W08WXTY5fMkIuVK1Yox_Rp_JG25jzJg6FTuVsOLFQ2riKSVZeBUsJNd5JvBwIS035tl6PJbiZhj0H6Vm9fQW3enDnokcDeru6S0o4UAOyslKTOwWZdlG7_w
        - kind: next
          row_index: 110
          has_previous: true
          token: BtP1zq1IGaXq1HyzdrbdnTDmFSgPJY-XzBspjcIfrQystgNI1FT7Zxc-WpUSoh2mM5n-hzB3QxdEcioKDu3AYMnArpd0leHGua2ariakwntQNMTRU_SmYbisdGQi1TeM4pwLa0L-Xc8oeS5PvVKLHaBRs0rYm1k8
        - kind: start_time bookmark
          row_index: 127
          has_previous: true
          token: BtP1pHY7DUjI2dZXt2BXgfgiE4ohqbORdNCqq-3zgISY-rSsACCvwGAqEbWY4dhLdUwWULemoZ_ry6ZcfSfU9sVifj7IfeDPymn-ADktcSzjCuzLdeg1qJSq4MxsVQRshQmI8oOTdq1bmw
        - kind: start_time previous
          row_index: 123
          has_previous: true
          token: BtP1mL7RQQ5vEKbsknBfxDVbEhKGyJNdIF0IadBZrJ-NfTfOqPZvXmFjB0_xsv5pvELaR5EPhz5GD1cfXEMwiHNgyxWEK_HGh6a_TpJd_grjXz8tyBwAdP4LxVMdXgxfBJzN6u3ohtwmn6O6dImIzw
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkDgqDhU3HRfXGGbXA3Msgx14H3WfNHojG7-my2LGDV5bb8KclRnVGg5L5YTQPBChSM3SWfJnGE0HbTWrlsI5Jk4rHCg_95Bnpe-VakJByKiwpyHQqWfgKp80-WL_4fcoYHpjHfegKHZPmZzQygKlN8aIxfRtg6Utja1OSFU9VfN0j1vCWMJd9O8JNw6QCWumxcQYXkMZHB6hSSvXnN-_XxcXypkSESlUkKLZqyK8lbGnJFNMAWqr7OqSTfMIsyYjLO0TmipH2oMdQi7sKsmQPQnXpXmUAArzG16LV6RrOlX-S3H826-YA7OOebw-nBNVhtNo5fIIupxRMSk_KYwL38tMLDNYw-tGi_Uf8SJJ7kvCHANcXYTQv1OOpLQHNtY59yg9u1sI1g3lqkTG0v7gubj5Lk6GQPcctFoQRHdx5mcoISgf1bRB8zILzgOoQgwIB2oHKNPCZwi952Dtl_xzV3QuqEjMjonQmSjexuBOrndSDErX5N0K0DF-G2j5NQYbtUjERGfWxzT8yJGC285dOPcKbyEBsvQ2ocwO7cH1uZJmPkth3qgmbNex6nIfoKTKYmTO_LlhRh3f7Rxb8BllPLtVCAtOfyA_145r7Q_rq0OLlL8Hm9mw78yzYc-1SbVvCNLkaunv3mh2SRep8CB_Itaqu6_zoWUiItTeF1H9VonZ2msH79SKX6bpOqH3oOrlOCkjYpjGcLeb3LDygF8M2BzD4aILlQfHR6xLVKBJsbENq42-iWwCgqQamNU6ABqKHXqse53sqJ7zzBmedW1OyjzjEIiirF8ZTjP2-b4pZzN6kPweo9b48ZxBhOKWAkYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BtP1hCxK-G-zg-QK-Fh13U8JnGQCQRQlYNMyi1SbTGPKU7u38Hmpoyf4tjXDSVVnSBwDszHDdJkqieaGiiTtOk_8tsuS9qm6x8-ivjthttzwGUjmfZOmtCaqI1Cgw5BCBKrVkzN4a6YWeynY_LiAvqjFciKql8ZyqqjUaEYRyEAz6E1uWQfb6l1q9fGzHJDCzcK13Qs
        - kind: bookmark
          row_index: 182
          token: BtP18POTi5Wy0AfLVNppuCNapmVt06l5b63BD5TRKALmRYVzawztdK69oJcSGUKvgJFBhMzdFIt--ZnT2IigLX5PihnezGVspZx0Sv-QwlpnqbEsXFMoAeFbWRuM4c-tHm5C9hUmVb3tP27iJC7lGNmyE1oYfKT2rwI62dbOaDWCcegZB1GM_0xMeEtLJJjug4AODtfu4Rn4gdcG6-2rrVjmjq7J38W_rsM
        - kind: next
          row_index: 380
          token: BtP1aCuangKgiHHcvH9iEds4w075XD6tAvNrXlDwsmTMvD64_pFr7baMz-XvXH69Dc-sv5XDptMhm1zlu4aQJnI9DeHGxszpu3srFvzT2PH5n_7VY9sjPpghOaQ4VPwbtN6w4YOkF_02OTEAef9KaV6SpJd6FFo6xf4D1XgE3GfshdB0J9iSiy7uRXOk-jV-g9TbIvinjitjrcAyMYX_KaAEWSTWUPjc
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: BtP1sI2TRLZUW47613cMVrO5lBiwmCt8z5pQe3U3pD4WvgHkj3UCRToAVj5FetzxGD2zkO06kZQwzYHewj7Tek2j2CYL3CN-CfF2KTHnxDfXKNwOVWdlnLW0yLg9iqXxlDxObxjKZ9VsReGgtY8WmsdzOE3Yd7_9Q0xuToJoMmBZVA5vpdpqGuokivVqxBMP_CM2SjDrUnn_C0tjn0_aRZDYK-1nC9ZjMFlv8AiBU871AFOFpA
        - kind: bookmark
          row_index: 182
          token: BtP1oWxLtTqSGMIIgGA0laWjRLbTO4daPstAUioIg4CKYAX-6J-nfpYZUaDYll2e5qY7OrAXefQ8mvVqe38JkSQYq1UG17MkiX2imSPAXM_Fx5CUh99UBJPyNfYPVZiQbSVKjJ7At5bRkEaAfVnmYLmXI8zzMEc-4YvVI6DUq_Va-D1e4ZL_WRP873XT2eDTjnf0r5NIc43OFUZ67YXIVodsLu3oeZiUi_L9XF9t3s9dzW9hGDmOVMes9vORIHLe8lCtkzR--0Q4
        - kind: next
          row_index: 380
          token: BtP1J6Qk3uRLL7uWZiG26Chn-1l7otT1mTdywpzTG5lF3QUimt7ilD2-h5J4CqDSplxlWMDZBXyayMns6_0g92xy6cUMWBnBkmyOHqBViZl4jKcuWRrtC0zcSP74Ny3WknKh7wx8eBa2x4l2qsUmlzKogggqnOobeCYu0COvpn6ib36J0aiwCMKOxd3mnolXinmtvUSwEUIAr5uWFrOrDg94j3cUW71uBUnlDWKdpoAh50heuy_W_DAfxMOpM-Puhoo
        - kind: start_time bookmark
          row_index: 426
          has_previous: true
          token: BtP1S8-UeRwTAC1RPhFUqmuZFVMtVqmizj7OpMr-v1hkVXlH9wUw52Co3sRe_xqfROVkCipVr5KC6FtKtWnSGX1DgGNe0hAI-KIa2_P8fy8dGCzQNpQDJGycbd_qASC_RgFADrBMYvisC8UPkb0FAKbW8PDDVxv86qIQAJSnCW3mBzf7UtBzu1l_sOjJz2v1_6s1
        - kind: start_time previous
          row_index: 422
          token: BtP1jl96MDyIIo2Vq4zKwDXy8bSceVRvDBd7jUSaXSjC47vfzTAxsgeb1M8kZasvcqclGDWlK49EOcczqKuhIJXS8NXeeKhPbwsqUPVkVWGsafzm3cmEw4-0bYvPWX6ASGWRwDLZigg5d1pxdS6qDoZLrjGq43z-ZvHha8l6Oio_83jJs-iK5-gAb4xPTrPCVeb9heaLjpwy_5-C67dMVA
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1a5tDWqcKOeCXhNM27sNmSKWJCsL1RmTTyLNVgzuh-m_fJEpzNpxf4CHW0qywcUWdaV6EjPcSKAapvicWFlrt43otRHVa-HcwVgFE-ecgX85NPEcyzzI3jSpRJJNDKcWW5uYmQ_jh0DiDssZF2zoP3W08XrdAO-fzYqRBi3mleTptKGbdeHJA2EfoaPhIBo1qtewMa8JUbzVx0h4336Vju8OQDGgPuxci0TkTUa0
        - kind: bookmark
          row_index: 182
          token: BtP1bkXeI6sigNFkROZhG-tpO2whS8_U7ooIb2K0iU3tIrWi0lY4asB4eQkecct7l4gWpcFybxygPQHEZqIcrPZBdpRj5cQ_uOyxWGCZNonKF7O_5WMzSefPINMMRC1ec_rDqWIy3CzMWvTfAu6bUvfvqx2cWB-ToujZzIEyQfkEP2K70Kd-Zy-A1_BJk_61ic_ucuRjgmj_YEdIdoBeffcEmWH_hlY0XVSlYfJf6Ax0udEWS0ESmrAlXwrkBn-a6oKIQ24d35y8IUFftCSkjTc
        - kind: next
          row_index: 380
          token: BtP1NUE857KNdYnFYBwTSlq3LICUBt0crBuWRE1a5FjaAgUEZL4gVY53O2shE73osUEfgOOEp4SGazgj-jATOMtmWXmgBCTxqq7RbTsAHXcYJHAnlrpXpB-nsv4xNTAi_hlNjc5OZcdPf7AL2zd6eGIWQvhK78sbIfnHo-aDXVzFzE6SeruaOeCI2hHNHcEO2YrzP1lRoBH-6vMyMH_CRurybc_xBnioGi8RYqEvf9EdYySfIwKXBHW5avvy_GCRhLT4mD6l9MVF_To
        - kind: start_time bookmark
          row_index: 30
          token: BtP1i81tg0hyy8igs3Fpi3bW2OhtuWSuIZhsGCV1dgFPzcANaNgNs42eJbsYOdqkOrglwbDr3JR-URXnQaQckpheG8CfXlMIJUzmRNfz2LSzcxRHOa75FX_7rQ44DCv641yVQluLmfrTm3hVyCSiE9dGvfXRP6h12ArCrqB5S94DYQ8mX2yms1MXcO_kPAgket0D
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1c3ydAJXt4KQrfQ-Yjhb8XXCMz8guOZyvu2zRFtdVULxBTRD_f8vL7cfP7xhBNA_7Sh_8W9A3RUYvQtdiNKvPKGoAMTt1lT-Kl6ER4Iel53Zqp3UljCPK68jvA8b3BGG3k7aUXvQF0UfpZKs8FJdg6H2kvmFHY5rE4B3lmoA
        - kind: bookmark
          row_index: 52
          has_previous: true
          token: BtP1JT785WYxwNU2P4vkuu9zXYv4tw5OAUdMKIsTLOQ851aYaC3D7A17VY5U962epNDov89-ZYRKxsTxWqWU_JrbvCGqJNwcxF_-BOc8Aanz566g8trfldZ_IHPYqU79-bW5nJf-yLUeDNMYVuqvaTmFtfvzySVN2-3Qz5EpoJc7dsMxWSyoFLmcoNkq7hGywIh8gxlVqgOwd5yyRUg7PHa-Dqi5JMpb6XK-eYNdtfsYVV-Ia5YnLAivlZrhTl6rodlJbu0fo0hw2A
        - kind: previous
          row_index: 48
          has_previous: true
          token: BtP1J8Hv6RaoR0PFkMWMh9DT1QBEUttEdFOWiKpGKTav-r94kLrJyBo_qzQ-yJPnQM6T7FHwihR_Q9ibaf5e00rmbxGtkwFIyW3uMKIZLS_FotQCE2_dICqDPFQfY0e5i94Ji1haASzeX4DaCrUftug
        - kind: next
          row_index: 110
          has_previous: true
          token: BtP1paoNxwsBzvufKgBCCRAN2DtpxdJ1wtFuwrgdfg3dd3O1P5-6cflOUXJwky08pkEn9dH2A6qfqIAEL7w2R6MDXEQuN3mAuGEulnWi21gIGqEgZklR_H8gCKCzS0LYknZIJ1pXGVp7w2P6J-PT04OTOy75nQ
        - kind: start_time bookmark
          row_index: 9
          has_previous: true
          token: BtP10wSxSWWEe46aP7qnib_Tn23W_6N1aZwyIxE42hBPeehQXTR8QCR5L-5sgd5ruJNWrVxxsp3ZcUqiD5b4jCOgwiLwDnztcMfneRp7HjJy-pSiD0QxHiCN8UmCtuJc5mJNqb9mJnkgdEZO
        - kind: start_time previous
          row_index: 5
          has_previous: true
          token: BtP1NFGv6z3ZrT-TEhAY1uADsUK1bR2ypkEc8bF5Fw3EFMVcqEQE4tUccF7wEUIMm9cEi9yicxelRom7EflDCJWlvBlet6HmmQLm_X7WsoOu7mNk1XZHx2I4xXHJgM-zOVqUUAMxrJuMwiL8GOpehU4
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwTylEO4GPznGWS_YkH-OZgXMTjGi9bDZBnfY3O4qv3xsf1POvAY6rKtkgNtyPBZcSKwNwRfChlSYxMfxruchrKQFR2IKIbHY3UVDbXmPcjr2bfa3Ymo0dZ9IS7j0IrrGH30675rXD5VpoQ4K8izV8_2ZzmJq5UfC4a2EFdCEBmLBvjdIWHoakVXGnRrinpaIlqxd--Ju1ROCGwiE6S0v4ahule82VNVe1SxtNGCxaQ4TIPgz9-PtuUwJfI5jM_miYJpSI7v6yHeZQDNlDPzyxmamjVEf-j5YyZD56PQ8UXGV4uU_34THjS0ycKn_hu9z3OjNQeW6YXY9UMV6nqhnhgrJ7kD7bcVLOQ0F8vDXYnqg8LZNOV2artN1bZqchOKGfZyOMl8jcrNPwyMyW7Pg2fYTl9U4fm5NxVxx8_8DyWdVFEEjepyHGO83j5NVvjXYux1eiUtkXgHiI1MLn7OmE4aENOVxwEN5VPjkyVQH1n40KeLu59mq7th-gFYioGaIrU-CVmEjNHLxhDIEIELChzTWCxvH-6dUI25wzCCrQfiVE9ulqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLyH01hIf0OOHSX1mu0TKgVrCCkqNaFfXA9tHcgvQXNjHD2qjGGj5Cjj4tgHrnEsMI2Zn3z5pWo_b9uav9hCdAyucWuC9zFmnlxVdWQN4pb3VktH4yEhR0o9mmnZYqKS
      tokens:
        - kind: next
          row_index: 4
          token: BtP1qYcCfGmkUiTvqA5U1xcaar5xJw-Qq3ZxAqrGlQr6_XZMH2qVavfGMwmJCRFgr9DviahI890V84fz3QffIVYw6FasXbMTc43GPlp0sfdYDQADVA1EB10ps-kX-M8AVX8DcU0Tdl9ToKUehE2yuvCbdqkhIXNZwCd0FIbvUECs2pUqQJvmYuHSTtN3Utm8ecBQPO3bjQblK50wnZpMoRo7VousjtiHm551FfeErD9khTIVK-1Cw67oiai8uJU
        - kind: bookmark
          row_index: 148
          token: BtP1acTPz1qFClqfUo2MkFEBqquU6ggtiovcmQ6DRV7DvVzyV-xFbiOxrC8BSqBML57iLr9j06HELT6B3JvVjRi-ktBpLD7_67jOIb8yCJY0aQeM6WhjshSgr4VWKBCq0aO7KCdByH4tZeRCiilBiSgKatAxid2-iSQRI15zfEhCXZk8f8We-C-NFNF8sTeuGtURtye6r22ElEZ16c4k1ILNxA1nIDdCpGdcLmCsEylmEYLaZdouXHeC6bNqNq7qFjb2NbDWCNnkugQ_3gVgACb1GohS3gT6g0hMn1ZQ-QCnnIfUfPJ1dbf47X48ohuU-1iD1OJ_-V6VHKtmcsPU66kwW5ms3uR165mWRnoHN_6B2zmPPQ7NxZyERk5kGHSNT-19Mu7BqDjaYJg02Z3ij4mDmSj7iyVA
        - kind: next
          row_index: 308
          token: BtP1X9J562AilAzdzFQ0h4Cp71gfc8lD8blVOffF6LxzHTgyh4j5A9YFfssLqoVR7sepigNuayJLZxnjaKQUC0uE0MT7g4hRb7I1Wx6CnlFK3tL5LS6zvlaKb2EkZIetjAOF7_4_WDrhqgEOICpepHHNhzhCOb00iEsNHPuTKsuqzm90AgwUPnB38ogECS7H4C9fx0ucVRRPTwAnTw5FkVhmAc92SBSP4p8pOeOBpHsghbvY5FEUjxaSKxbXbv79AA
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          token: BtP19G4tsgMyAD8qN7Z7rnmaSzm7EqATZ20oYkSboEOnUbfNW0dc23VZOQ57mCzc0hZauVpqDjZWp8CG8hd89ol15-nWCGbLUEe0iNVtGeeZqdcHO1rL9dCRpryZ28pDugUABm9OmQh-84Ktk5xDG1NgDaK2mw5MFPFivFYis2CIK1jOllScOenr0hmk4jlew7J30U6RCLM5NLHrnTa9mSvVnUCEU3Lu8tgZe3Bu8wiNEVpvAiDkBrHVvbkVRV4ss27dzi5Kx3djrPMVSsi7ePahI3g
        - kind: bookmark
          row_index: 148
          token: BtP1j2Z-Ss6Gf_00QZAsypuoMgmiSucusoJYVf2XMEN2eCT0sMMh3jXgBbnTolW2C7uLLA4vp_z8e0PswZHQCutDqZXuTJEXDlAXaBkCnytWoBOpJX4DivyMy_gWixUAooc1rwF7hTrOpTL_n7Ci0L2ifn8JEuzhTpBb8npfi_v08IQtWYtIw19E7xQU0knmhEpDRUJ_15pNQmPVfMIcLlE3r7xvIvJE5L6PlzcgrWRE0mZ5EJeIjC1Qhy7MzGJ4tmwGI0q6siQRYpOXY3vnDoWwzienIN5HMfU95AhGfRWDr3rp7jYLYavirDJ6wG6ue0E2A6qWNC2_2UrCDsKikRnQe9jW60hwJe-8mBUiJlO_j1SjZSQkirZ0HaYZ_vFWvv1tDr6f9AgmjaMAcZExPbtenLU2jY4SzU6IPxDOGK8R8m79T8hgJ8YErk8aJRswmZjrXOdmgg
        - kind: next
          row_index: 308
          token: BtP1d0E2f1AIBJhJmCaI1843hNEkrd7pWAdscbVvLzpvZxfWWSPaSDM4K5XCx9XbU7kup3rc8TYHfq8ACHaSEVbe4-bstAaekSR9ARAjxBOMxzIDOvOs0lzuDDjhu47TLKEGPusUNZt3mJwDT7LNIHuSPYwqEAyTBTxaxui3F21f9XeORqCZBfr5s4-K40lECnF6J7u_lS2-_KFdDQFeZ4xYh357l4kfWDzP5kCKDIwli66tB42_H6Eqyp7qRau7912Lepqce4j5FvuPPvLrPmfV
        - kind: start_time bookmark
          row_index: 359
          token: BtP1l7hR9HRfJXY-71oKBr3rSrgL_qnrfNPz5jD8GL-zBqdrEqGz-nqGJrmZ9iyKlrtJiSc6jpeW5tBO3U9oS9XCJwQL5bMai3o6odUnNr-gMLDHdOLtkvzujtC2zC-0xDPFoJXmRFgF-vg2n4IXVrzO8gUqZjNwVCmYeVA7X7k3IrsuiXPiLaBJAJ0z4r0Y1_cheXAsE80A1IM9b-Smh7oXCBehBqN26OPCeRfDpMWmzwSsRcnMbEmuFJCqoe_YfHiCHAm9eS60pvb7qJ3p5ggrauKWVYF1nbZxSph-8XHRNrDJtGq8GYPMnI38jY1KegQat1awq8oCt4PZaay7kIyHyles2Nl529ZMMvaG_gQ_oxMdAsmzY5cpXI5_tx86fHv7ITPzNlRwroVCEdnnOODNIWJcFyrluk9bLc6vqGLpt9jca4qh1w
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          token: BtP1NrbokStDAb0WVRIiGkkZ9rmSqchRcBG3TbndO-Ga-P7emk-uKbIU66FOMFnA-qXwwekB2GIf5NA5Syq6hdGsWDZqlZRYaxaFuoXeCzvhfQuK6IbSLnbzjtW9wi3IdNhcQ0mJAHjskyX3BB5hf1k6v3KghDJCDsvKBs54ezmvRXI2_rUeixE_oMhusQRitpqvGFAYDYykr9HymB01iM7j3RvWhLjKxP6newP0uj7YUG8JvSLcxMkpDviX3wLKxarhB1MOJvSOexqj3GF54gfTRraYl4KcmJSByw
        - kind: bookmark
          row_index: 148
          token: BtP1mYneQaibx9eNAKtCcJPerseMxvb5ZiERXoW3H7bwar8nuXGfztljEWL6We57YhVNmgnfV7FnP1UCk7RUs3IZb917Y2TIuP3m_1UeVzE9ZLywbLcyO7NVvOrcfPxFJjsY4EsIoweAnlQjNNXPelX4Wt8pBwq7ZOwi0BnlaXcQwG-BkKCP7OWl-zBg3Mlh6sSZ3zc6g-pNgO8Ho4rD5pLYB0iCbaM_j2-TugVSCSCAjDaV3A1ItNt0zcSD3jiRtxe_RxoHZ2GfEQ
        - kind: next
          row_index: 308
          token: BtP1V8ygt4azFj3JYjJIw07964Oy2MS7p6azziy5s1_IPIKneqZq9CUyHltHTqobTKHONNHGyc6fLdVWCSn4KRdyxFk8IbDVMLfJ33-TLf_2GfYRTjSDLgeA46o27Hy6dLxCjehgkpTCmi44zXb4U8gGvXixDMed31Q_qmW62PGd03HH1azF4kJ0rUDFoL0Z4fMJevatkgH3vBOeQ8Q2EZ-8wVydX40e9PS3miIAMewJLcothSixdmkGfSr2PQYtRsBAB_Vl3GOcknjUWJHeuoytx-BuPcKoSqzYgw
        - kind: start_time bookmark
          row_index: 11
          token: BtP1ctksqhpgYbP9rbd9f2Z1GOZR6t6_yhR4sjxpcZta2fAXRLQ6j4bWEArqGBrOMkoAvzUnXtOANnaGGYk0Qg5I_An_TKSj6r-vQVU76Dy6SrMJ6ZBtVpadvqSISDi3_xQCtZ7bPjAupuH5E0A01DGdE5lQPY-Zq-_5ZeUUMOZ3VA4A1jrCWUaKfDxySSx47XeM8vzthQpkQSFrTfv51-cxsdmQCyV0Bf-2Iyabi2rV79TiiGWk5R5Smu3cADKMLhEFxT0Vcz6BJiyPPplihxfGy11tCQ3XsoeMp52zpLxzd0joulRWjNfKbTIKZdymiVnZqWFUjlCNlTjVAPiCbIermWVLyDlpogPbqpaVc5Nch9mMmiZCU6NiZs9FFRii
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: BtP1Oz3tVsXU0dXlQMtosvBMKSgb76YqQGPIqgCz4Kc7uyZe01joO1JLRiiJYE99tQFkJ6rZ3xThWFNA2igi_ziYhMeZQ9v0i0OyXEnhwS3CGQxhsoKVqfsaO1laHENx-6Tq5riZySQIE4FZhHVllKa6V6Y
        - kind: bookmark
          row_index: 2
          token: BtP1VjPooetUy2qPz07awODDXRasiRLtXRPfgA_ZtGAjKi7A8n_gFV6MLpEsFVLON-B9BXsbiAL9mlRxyj6JcXjhpCaF_nmAeNhVopZaZhWB_Pj2MO-pudUIVAzlZLHSEPGJQx_KLqOmd86q_TA_C2Z1tuQaDu1jJ-pbJYWeDef5oXJNrloQtoJtpHRJQCMZI8m9ciqlLIXEmAOZfZi4lU19sjtRmYavqbH_gPmy_nLOa76AS63mu9bm-AgH
        - kind: next
          row_index: 5
          token: BtP1R9goZbPcpwVrxm125hbd_z8wOjWzrRLc15HU744QOPfvl3CxWGdZAEpoTuhjNjDIrwxYmIuZolHYwZi5umGYxpGHsWbsJffNH5KYLgZ1hLtTzFgC1q2GJRRpo4XEdjhWvtp3yB06Igajhp8l9ixGFA
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7hht1ljIe-jm3yF0hmhe-OMAtY8z
      tokens:
        - kind: next
          row_index: 4
          token: BtP11sgTye177tmjlYaAdCj90y9N4LeP4Tbe1bAFzLwf9O4j2zOHw8gWHpd1sOjSY89XWteS99e2dB_kSKVeNjRaWDx88lv_o8NU803d_yrqp-IKI9Ht0-doQj-cgS44hsndDGaV7IORPQKIluWXL3EEgRiBWh3DFAoBGwyzvRHtP9Vf4xMagA1-X9enmYMQkkDX1K37QmkqSZ_FeV9P-kYRN8fx4T_SZv8uxH0Jk8fPnZGIoYTzGITrhIoKFNae
        - kind: bookmark
          row_index: 5
          token: BtP1W0Tr68A3u2CtxvPM5RTNqOsKyQW_dzasHRWlNRrGx5qKIgj9pfgqF6yST5iuXg8QSOjQhLRu5hGMXcOqI31U8MjnwKZHHSlqNQqHCJ7Gvop60RtmxydN2En7QdVaYIBXF4snosPXMSv2w_OEaxpbORpqZMkwMOn1aYfyQE5ZeH8dm_Af3GecXXIi17lZGetaC1LvU0VcTIPxTbUaQ1sWqx_ary4LmuAcomo6Btd9XuE4_zCHBC2MNp2fV51nvTt5BPvTamiL-ARaWhL_NFeDdW5B9E0QQovfRBnBs3CXFzdKYyMn3ybFUlmUtkvghUSiPbvhy9j7qmpTSzUu_3HJ8LRZXE_l2Uv7ULbz-jEt-EZGAUsadRl3jefRFLhTqOjffpd2vGaRAQw2Vj9Q371pD8UrHZCJZVzUWfLV1Rppdw
        - kind: next
          row_index: 11
          token: BtP1_J_N-B5RpE0e_AKdnRRSAOukQAuGuKPDwOeANo1C4RUVbgfK4ieBNq9Cf_UTrXR3ta8lcEP1BgGFwzVtxZu_slHtYfxZCC9B5dX69vJpwiasFQWvhHCPL2nLkCXZgiyE9RxarP1_JcRmrpnK6V0030Krr04WICUOGldhiWZwyLISIvd6SyPJKs9XVbRTpUutKg1cndrLuN-NJY-qDDbkTK0EbupZtjh3EPXsAuqtRqIanA
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: BtP1Ugi-A-lAewNfWZKFn3xlifNP4POwMzqeD8hDdhDtYb8tQSDLf8yHANk1oOVabzoanPDlKUii00MRVJ-N0Dw4yaI5VNfe_UFBfEubHZwrg2qIQT4QU7pfdlT9ZiWnLWKuXJtE3KK_nOURFnQmQr_57li_8L7EnPtVn6-2LUzj9MHzZy-fVsD1FKLy0Ul-XYrBWiRt6u--l1wlLavU-D0g7-HigKgYAGxi0giP0Cb0v9upeBdGA-94mDzELJHG0bdQ5hYHvwSgldhLzA
        - kind: bookmark
          row_index: 5
          token: BtP1qgn2UMTuuDXySuRdb-5asp5HqPjGzmNrjaCWQ_I8Gr1hpbG_plqblP0V6wNNxAPbkbXYy3e2ZcaYlrct0smgvSlBucDafRj6i9MQcKdu2PlnKIKS9mj1uQfDdPZPGbaCvsqAC009hJUfjBucG18W1mbI4XQ0FI-rc-8MaiqHphTkGlTsRWoepMVJPXK_7AVd62saxVnrXpFkhIVa9lyi9amLyW4pTo8Ygzj_2KCKwCMm3DMY3HFvAjrRBIrKwtcs5hrMyfyFCaCzNnLcpAY1dqDeNelyB_BI5BrddNAxIotArIJyVSGx0Sbz8RTMKqqW4d-OG8tD7Y6_QKPzzmo0OYeFZ_SVrXcC6rbYybzfiLjNlq1XrTAagaQT4mKlZ1Hr7inbtQIEsydH-H9s4AQKBsr-1I64Mbnuf1L49IRd-ZztdgffPmGDLs_mK-k
        - kind: next
          row_index: 11
          token: BtP1R5s8QTZwrhc4n2pmKw2Zvog6lSStNiygNDUX-mXbEG-042CSypoog3rnNhTwdBwWuGlIfRWZ-c1Wn5xcCKGxXGs-5vifBqR2uKVqVksg3C6TqgmHl1TT5TSw5Tr50BEbddidKUn6bNWWreUeahClb-GgkTdJH2Su5KawThfGywJ8X7lAXj5E_9IvmHXo1bUUvCvUoE5d9uXhGBTz0u8NYQnaSgegZKWJEyVyAiTTCzT97g2_dziCKXqrwH_NSQD06OvMDT-izHkBXaeKNrOwMtPqDgrEIVwloHvIjlBUwGn7HwWA58Wf9FYc8Tv6tk5u0bftdmZC
        - kind: start_time bookmark
          row_index: 13
          token: BtP1mjmyLuy9HO4N41kS2mSb-bZy9cA9Cqd5ZlGiVV4h3lswWJMwMZNh6DYCfDDW5689GlFm3o7pKx1JEOo1-xeXNkw3YB8E45V8nyu4VmEuRni4Iji0bTDkJqj8nZllOw1fLJSFiS3Fqn-ABKMDQ1d8FAeDMlytOsVqV3b5KAhpZK68wuwXHdFQYnDMUpuMElz2f4CyUztumSpn2Z7B6vMcCSpFIHQ0gxzaGy6TMxSptXRz0YdK8yia4zCK-ujEbUckcwT9Ke4Xxv5AtZi2RLkBhlM-q3dNWrL2_XH36UsKF4bzmBglIOlVyKUJOvWznkRFk2986A65ckayhBwst3b_wfQkn_2U5xcNvBH19-mhi9xTby0BOMAGIak1P7hmsnt4KJqkRznODBJ8Oi2DCi70FDGaQlImsA_HreRbYH4AVASRnz-uFHmJQTOnpYr9TmpqERZhwR12rU2_8A
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          token: BtP1ffwaI7lSLzdKveXAwznfYTWf9WbEmbLbI_iKpg3pzU1K5TUlSKUP37_65X0LLi73vf-qIuJrVdEIxpBrfaQEq0b-tUe4CAuPwaXfeJ2Z6NXeU_Nt1qotglSsWGgp7RLRFakroZjlN-R_GKRlx1DShHJA3-3H1zPu_HaTuziUpk0eGXiZeUzeKp6fSbCIvpOEBwPPMu1-Ux6u0BPtzjnCWAej2zgrrAmeYXC1p_gCEp5MCL-dlV_L2IJfhwtdSSeOujTyf2_kjW8Dpg
        - kind: bookmark
          row_index: 5
          token: BtP1EMXayHGvykaQgd_3tJduB_AI8b6UzlN0Sh2kt6Z1wu12Z5BUnxbZJX2WFUuyuPngONxlO1fRp-me_thrI9FrC0lQVI_zeQ17a_W62nugIoojsTrkG62-HBqSE4jpzpUhfHurtPflB-uot-cEAWWY6FmHOn4tZWekav67XkJ1hQ5yGVESFto1zXSing9xLX2cYVdTDSVng4GA0pUnirGgtdxwhmYdCEVxejuORmm-iTrcgj50qMJH1g3jb_fXnVmDykbaob_vJBnwVQBUv1xO1f8NxNqZBNEQdAmnaCpBnhxCQPuaBT8ZnepMkJufgzNUX3H1b1a1C75JoNrO79AyB8nbv-o94lr4U6SonsUh9sZuGnwdm1lJONt2HRvJttQoxmP-D5VsmNCcgnoKQ18UzFfDdp0075FxlbwwXLcHZr1KMhtcrO06UoB8xtQ
        - kind: next
          row_index: 11
          token: BtP1nz-Go4I9FXOXkwd4EfXBuPecWDb1F0tu80CwQZr556M8tggC3cHBqrD2n493Ul_1Wvd8GOEcb6i2Z4uiMbDReEZ1NHOiiTryWBpe1-nODJ8bxF7DnhK06trXbn56IyYS4eGOVffETXEzDrfjwiWCtCkVkWtOCDUgqogFMA-oXeqj90lInNWDHWMAucN3B0IQNwrM6ti-5dBlWwkQ5Ts8-0zB1L9cP73qFJY25EnJFBvlb0bdobHJ1lJr56C2V9CZ8uBH3PrGzlNkcxfdWo3wHJRKxw3XMGvB3HvRmgVaKxxcahZ6qZTZZAlgOzoQN-SyWqyhU9U
        - kind: start_time bookmark
          row_index: 1
          token: BtP10RarZaV_Bkq_7ZGWokAjQB__xEgS48I4-X0_KkWNA7dTSGTx3QZ0UtUPZrEKTQC-z6b7i4RopXr1kRR1ojrA8Fpn6gbgehe7kI4d2orAIOQkx-7LGmOZJpPkPjlX2nKYcOF8TswWxSO8EzTnbiACqx2qqHK5OAf5Bs7bNuyvrTvjlqcTQNP-vZDYD2YGd9JiG4zujY-Sm1Y1IPCgCCiSULUclbmPIckxVRkOR3N2OjKCxZV-zj1WG-iCs50sbGo3Av1GmGgRCHF12JxMUpIvhu7eTZZerIdBK0VlTRpuUGv5iX-gcDY4Iev7EIN3m7a1HJzqCizlzpCfjMPjhxDohPTNNHs-OkJfiUTCEHm5TMJmRBP-RDkS1sZzxVl5ZN5xSQ
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1zHZWjtSceOfvv87jzCRnNQqU2DEnEV5boc4UNuVEN6eJrN15WTSjCZzHEOCiuf9bzqdc_yDic60uIofh_CibdIPYiBjyps6YzxfQAeE1DyLFM7H_nOhP5u5i2UErqaTBXzrijGfVgR8mTm6RSdQW2XTA0pPguPdBKw
        - kind: bookmark
          row_index: 64
          has_previous: true
          token: BtP1X2C18zvWEUEi2ngEtNyO9ORX0-eXqbWXnJDdydABLo0Fi4GLB2D0Y5iVfZO1QKOy8ZB43N1_701aWHj86fsN2Uvys5POutymzhD6S3YusG6QzahrmoCuVCadHCA6sdYF8lX-zO-M_Y7DE4ECIkmK8DM
        - kind: previous
          row_index: 60
          has_previous: true
          token: BtP1AJAC-3jW86U8vYLTOduTHP5FuRkkOjq2hBWDH-f6O57UfqAa28ss_wL8r7q68ifd-Az5jxfY7GXycTPtb-YToEYkt2ZiLMuDHB_Lm-IGgq1FGW5gH7dQC0AIFRfu7nsYT5isB3C1Y9XeReU64Wg
        - kind: next
          row_index: 134
          has_previous: true
          token: BtP1Uq2kM7fbXgR4mDnZ7j4CG18AjlvIVN_3pKQhJOc_keVsbp2w1DXCqlQIqqvJDnQQ3-x0r6yaQ8qUMkQdC3YMuXm_4CF5Ec5rQbWH9Z00NkftenA4AlRwV89s5jwYNyMhi7Lz1FZ-dht9FaBveKS72ahI
        - kind: start_time bookmark
          row_index: 46
          has_previous: true
          token: BtP1Mfw35txVuncgFaAjJDg8-5KGucl22mSUcWWThSj60FTccqjDloz_RNtTtMC5jt7h7NvfvAxOFa18WqZRYgrHwhU6G0cuJRipR3eSXRGreL9WyCPbWzYV6JazSyOM1YT4TTbudXFOHMGP
        - kind: start_time previous
          row_index: 42
          has_previous: true
          token: BtP167VPreln8ZQfqjdmeTzanpCDpH7X54mN1ZKC00OkufccCKdWfGiJqHZMDCz0IaOppIFojnmTlwxbrVLWgGqbI8XcUECr4ULqrbm9fhB5mb6iTblSLoDMdiVMq1ZebMjdAK9zEbhtAn6xPn1W0lBT
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnzOZCcWACewoQDj3Pu6Nb5j7W3xXKmdcc7TcScwYqA3cUXJ4sXqfyJm0tzcjnCG7kJB_-6FSCXGoD6XJQm1OSwB0F_0JwZlc814N_Z5a85aySoJtCkPPQufy17xzQXPele2GyCpKVJ2HnJchJxtff32QblTFcHSdXlVAJk4YhI1zUVgumRIqxxSAuZxgecwaLryBmX8BxhlZQrR5_gGUU2KvwiVHm6RbMcPw1vISxH7HfmTR9IBLwmGC3EbNGhnS-zI0Y4BDYIsWlECU0n30ia6k6APcgDAnnuHyIjsuaARuBM-mU-ADuWR5EFHpcs1MVag2ybiekx90j1x-7IPbhRp_9k5X9qypxZUcNw3WYn7DpbL_A33zXgoN3iy5eVnwTxCoid4aTNwFfJFSkltBiDa4GOyRj6lO--97U_Eki-7RiDEwsCgo3HxzENuFHUZqRHYQTVyaUTDdZMR3KpJR7MVVSqAICPlfkJ89e30DJFtfB9JYIn9b7eHCXu0pQj5jLAjnptFYndlccpALlLZenI16YO8S3uil4pdenJRqoK7TCMV3BFAMJZhaWLx9X5Ndp2WJ_Idv746W2CiwNRjsYtO5rOhW9yb3pewNS2mGO9oGJ9qyTSeJxvi2Z_-5lF47UzpTwFIt78IoqKOECmS8r8Bh1z4EhzF7ewC3FCwDX9fX4mD5KlZ8PQxtPsw7d3EQrkckIhBAPDvZKPRXm3Blx1SiTcxL1KdKGFmLgigNu4Cux-WyIxAj_gqD7mbO-BplB_xSwzXTfzXzHwog37fO-8wrbU5t3EgsA7hG--kZH3cNt34zIM3PZ7oNpgzn0QNXmEKIapk64wuypQfVB4o2T02MB2uv3u_RzdZgzinlRUK9xCNQSsXbhkKw3MqYL_RLH1H76kxYSdeJQlHo27oL_4njaYLo0I8ee7yqqGFNZHOtewvfq4FG0UlVOswIU8cSRCcxHgKLrcGF0fzmC8ycM1Eosq6FGdrtvMkNKbV66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1
      tokens:
        - kind: next
          row_index: 4
          token: BtP1FE5cXGQUUvNuIBHlWoAFCmjiCGmpY_j3CIQ5xNNbv1laih7UgNUi2cumZLCSf-rWspOW9rX12xY4LQ95t4Pu5-a1hCaOc0H8z5LFCB1LFdR0xIqEfLs1HYxifyLXwv5qsPXObO6MDJd-SReGwpTMw08QrmU9YZ3icKyP6I6r27NMG28JGpiIIqo1W_VFVoZ2n4Fr9lCedDp--wUJ
        - kind: bookmark
          row_index: 210
          token: BtP1csVesuxIbLTnk75gUhdZjQCy6BZPzw6_DE0zaTKcK_0de17feJFzsjaDr7HJoHGPYKPo8B9y-wPCeKu5hTUnkijJ413ExW1UZ_QPuLPvGcSCTUr7BmOp5Kq22qggWawV8-O4QXuT_9mxfFHIc73z0DdrHgi-XbSqxet7moHZxuwthDWGOwftRlhb6uCXwRv4LBSbTr2NilybG8jhpRqE2r2zyihglCI
        - kind: next
          row_index: 439
          token: BtP1hi6KA7lbBBSr7X9HrDYcXoeL8ULcjM6JGIIwP76m0VuRr43qTQI_2vOGKZBCQj-88qirKWFKCqq2bzYCaxgwZz9Nn2luVOYbOPPvPBS9eaI4L7VpPjoFOVei3uTR5AllEQJ3fPcRQPV6kFeYbL6iwWKm7A1RQcvfhMKzTnCFv-JMzeYuWR8SPFPecq1xUeN5dpdcFfPweE_QaWLZBxf1SAK6DNrytXPzWFPyPwKyZ4nCWmKqOoSa
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1OIS7SWk-hRmMJPF7AVzQ3ElSDKmJ-Jx7z2Il73Dgv-i9_gCvRyep1Kvo7Cjkvn8c3VHo6577DyzA7hltur70FYz85s1dE1CJOMZ8Ws0mMvLiSN24e1ut5Xk4stMnEmP-uUNG_zlbmKkrBG8NWuWif2XwNOFBu9wnumbB1OhAhuY-BXW7r8EpRP9TZbuwVC9dl6j600adQcQbbtGmcHoGt89tKffalwL85q1INjsb69CaOKahz3w
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BtP1pKDKWUjHzrukCt3t_cZPvAotadd5dUgxTpG865Fj_tSA6gs-v6Q7qiP-dZIFDw5ZhjoSBTl4FmvDlD9eQfC-xlJcNJOKd5ZfwipyWT58v8l18eK7V5gpLxpASJFvnpTjUkfB5OcLIMgOfq5ab-U6Yacz9aQQ-uOzqoB8POOJSO74peHdgJnBVZgXCAX53NItHfdxw4nqMMvcCe7xSOV373fB14MvMhAZDRxdhPUXGoV2MT2UCePtfNvoHsA
        - kind: previous
          row_index: 206
          has_previous: true
          token: BtP1_PwpwXdloxPiMviXWbT4L1DPY-MNTbSylXMxN-XWUQafSe2mTP4NspKKURLKoMZHSWVRfeET5kJ0Mb0WDJ1RmLRdhyMUrEZOzdzIEwQ5syb29_z7J-T3By8AdQiaqJ3hsEbiR7p6j2Hy8EjLclfJUjsRZE_Hc9jOCwj70YQmqCPG1S8gfjYLVRw8Na6Td6YB-wliONc7IEa69rc2cbqVbmnFSUo
        - kind: next
          row_index: 439
          has_previous: true
          token: BtP1nOPPBE5tknpZJ1hSIC6WJzzVLcP3Jc4drPlytZDBU_-IvQMiQ9U3KVEpzW9KgP9VJeX3_YzpTYbqtTw9G1OqjPBUpTBUOp-BU8dMDLmMTUF1DDuDZ8t7yVWLvWoBbUOa6S54x3vSt00YgImHTGm_wjOIq1pkkRESCTeGvrwHMHPPjHdiszCNpVijEZVlEC9ZSIwSTOlB1lD1JdIWrt3-2v862PWpL00MVrSvUUbEElGS20Znm1sqnE2S3n-8g5GktBEbMZgNxtkK_25AuEpq7C6UldFXEsG1
        - kind: start_time bookmark
          row_index: 354
          has_previous: true
          token: BtP1al69RTqk2sM22NW4389ninh-zhpo-fp9a1DCAksCWSt5ycD1nWnBhpYJQSrHd-dxDtPBvVtiQBSUbTX8nUj4JV7K07mftLJP_uHqNyKSZf1729MuBgwjoTu4fZzpFq4O8egM3mer5u8SzACVlx_GqetATlrYvDt-yKrt7fWM3W6JASrcJhKeeKhl9n8zznFOTZpErXNGvGU
        - kind: start_time previous
          row_index: 350
          has_previous: true
          token: BtP14yqzqWxnxFaAF8CDlBYxdJMbB8YA_LiEUl01u2baiPmoSPlVAQsBvbLh1hqAS2dnG4xjyoSzFFn0gjGeopwOZTfaqzpDRxm6A_Ht38n1MtMFA7zSEibLoXInsxZCDp3piQfLq7l2Gg6PGbaxSld-2zqC9xALcgwa2pIAZDcb-ChE1Gz9ik7sR2bvwLTshq8-qzCrCQn-nYx4dm3jOapdIRnzfJ0
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1PByP21fLtYo0vPA8t0MVbAreRn59YgVU1OoKcQouuV82lsvLqieyu8mI5a5BGIQGzGZkR2l3cR194CL5_2G2yT1_kA5_bFdFYjNvhNcT9A9iMLmrGsyBm_sifksfjp3P15u5xLExYBcMfZS4-BgR5VNQCYMMk0vl84zXjc3q7y-A2GcYOe9LgSBGBn0QNJMce_JyH8cOnnN5mMRkmovreddrzwFV5Sb6R4QyRiYx5bL7sAKZtQ
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BtP1eEi2UOAaAMF1pt7Z-ESEnmMzcinHsQs4X8iGs0pOpu13Yr8gVIIqIKxV7kErv81jNouulj1RJ99TMFZXYMgkCO_UYg7FZz7dMIJeZ4StEu6456JJbcCx2TDfNTl-AKwBulNKfXuBCELtIMX5IGAD2GwgDKHOxCRMV8SD1Vejpzn6qSced28lu90so-G9HVC_LQ9rUtA2hIT9b8X77Yy9OI2SecCFsoeEiy40Ixxu0QmJgqe2OeUyBV0162BgQKJ8xr1KuIgVseGSiF5O028sWEGbfJH82DvrSDuj_TCihV4RMCg
        - kind: previous
          row_index: 206
          has_previous: true
          token: BtP17ucpcf--e5UJYZZt26e3xvFpY-4H4l8s8u1G4GveSHnMCihqr1I45nV5NoC9RP1lT0j9IO7B6fk5ZlHkpYBiTU_FzPpxX0de752uSqsU58DC4TRjJkzsYK5ntsKnAqlc3uBx7VG87WSHpLpy48UVSOSsqlC4zKNYHU0CpfnzaNyVP8yUu3vbY8BS1YqIUHKmnUDxKe9nblmjAC0_Zr4hfu7_UTw
        - kind: next
          row_index: 439
          has_previous: true
          token: BtP1ZZA_UCSl6zqxxsEJTb8uEpSairN7VCELfOUMZgeQOR0OOzjQaWPh756VWWPhliDA_SM_VH5V9sk3e2cdrcaHlDqlQJ2-qDZmOFbjoRzXmWtW7_251T3iKo6QWnKO_WhDbHOmNv7GhxXvX1No8vDioMJagpNw-RYjYA8mo4tudoqMbwXIT8v_di-Sh6Q1y9C4NsGrmw1IVISudKB8qy9xi6fM32CkcpUrEESR6fUi
        - kind: start_time bookmark
          row_index: 173
          has_previous: true
          token: BtP1OWjq4T4MvbBObxSafrGE44ufvEdGqVf0J_Kvm1d0uBGFXTV1zARM8R5nCa8p9zqx7UmQhhXQSVpivC_p9zPDu9Lch69COy07OH5ZUoxQAog6kepcHGou8aenN1qN1_eqQoE8XQYNbGGPalFvOwhbSHZXge4ArDjZv3pUH9mwIQ57ReNSPnrYeZ3tGvRQfhpEmBQ3b-4Wx9Q
        - kind: start_time previous
          row_index: 169
          has_previous: true
          token: BtP1sn0bb4IRRglcMOx0QbeuHqo8pVGKbvFVjeCXqVlL2xvu48-uk8ILWkNqB4sFWJtB_VFNAVOeEUZim4mzh7C_SO0Q6tHUqIUeHAPbvJUXSyhKcPtZo2mu9Jbz48j4-9v_8bt0lICYceK_hk9sqUmitux_T2NqcmdVtuIHbbfkXlsYEJSR7RS9H1NEVYbEIUmqzUVVxzv6HNwLtWT8Vql_9Bzr6g
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: BtP13iHbzmte1R5wImbeg5IUsXoRnrgPHklITQbeOKXqlZ6R3WD-Gh-JFJeMAxSUzhEBEFg_CErZrD03iogHb7CK08ml-mxvhiUj8Q_jiZ23l7C0IiXS2Z7Njd4SvBtaBf5c6DEodl0
        - kind: bookmark
          row_index: 56
          token: BtP10w3pR7ZeP9bSoDdgXPTug8YF68qBtBdBZHda2e1BtUF8WnrcWMG2A3JSDJQFv80QdDJt-AsXkEo0xWXHGoD_rxeKKnPL8WSCtYIqLBe6yZJHPbGOwC3Wkeqtxg7e03aNGyKCCW9t7jMbl4f5_ExJaP60a--l5dvKLjMvdjaPAvoyqBSqw-54Bgxk1YKRYWitPQRPqi-jpFs-SDOQZnIW-YxM6oo46UPzj-EDTttgjMyd7JzMo-lXBoiARe8dt5NWlTvBTCkRVy9FYrNZ9CGuJ8YqfuZLsrRGToTdCO-hBL2R8o5bMcv0RJ_Pt-8x2EqRZF3YJTjmbb6JbQVOSYFqrktlH8M
        - kind: next
          row_index: 118
          token: BtP16Q_jH1fw4rhpczYFWVbTQQ01uAuiwhe8mldyL65pk3mqwqGUNQFjW9fwW_ltznbMqk1fEQ7GpTfuIuHneJlHj4lpUwVzt8twdr1KUFpAioD_-ILSA8m-izvDTCmTgwQnRSkiM-uL6Us1BUAqQqkX5dH20rC2wkiLj_lKV2jWJT7AQ-hx5H8
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0KfXwa-CzYhHR5wkdFSixy3WPGo3gj7OczVxEgmTLFvgvshbXZb_ffmMPu5mswL2RnJobLe3rAA776fQutdJkThCzKpKWnYOaUqV6tRwaffccvWUAag4NAcwY-hVJJDjd1Vs0w44iI9DaQbfSno8VH_nPj-jRMWblBJ2t4khi335lQreGfXiB8o9quzqCUcl7WORycAdQCY3WgwKAjTsUDJ7EzzhlwifO-nvcp735brTPPO4hIyWc77E9GAfO6gwCBEBEEVhuEJYoV4spIzn_nIgECXgHvn_oJL1S_Ia2YF3HhJwiNj0D381Bhi5eJcauh7_73fyEmu5-ctexBAQ46YDkiivB1-205MrbIad9jiNM0r8TYJz96BXWuMAeb83VhZh7R0xxdBiXOSQkRs_iqD-ADljMY-fU-WqaqrE9veIp3ytAKiTJ0-hJD_x-9beH5sYPpl2a2h7-eHTY4zGI913cfvvZBKRXKMIn7mm3J7gvbm4JwzcFWstsPpJZ4ZOJWfxrdzgH-eQdFbfw_gEaVTC1viVhsaiRiB4WaN8WxcB-fDGhbjr8eVFNtcvAkCQrEVG28b7vFCzqh5jiKwX2iJY_3d6o9mDbxLbRmJ3DH9QMbLvs-QxwnfeQtkLjwsK4c1mUcsOIRCSK_cwWlLDiMcAQkNOF_XpUAfmNZHgev5sdYSUrB5J5bezhFrLLpgQjF94F4teda8HVc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: BtP1YqAQc1QKqyFJ23nnt0Mpu5RDqxuQv76NLzNTPOGaNyQ3QaQbJ8uYpS_iMwNlgXf59M4em9Zo1vUm957hc5wnsIWxs-GEFIdlzbce4jT7QZabI6kJauh9utU3aJANbF13kCwBobSuzFtqOulBgdCCLJP42SYFvvyLzHvQ0PnKkIroyumqtXSq3NC6Le7a-BNqDhs7O_Tv1AFvflQ6kXwNAwbGA3InGHvTAb0Gz1o6vxjpZQtQd96KEvj4
        - kind: bookmark
          row_index: 150
          token: BtP1IfGbSVBA0Y19EzUBwgVCvtCNLmfTEZ5ZMdSFasvBIL-FdnEoPA1qxPdcTwdayqp4beHUdTK1c8JMV1ZZ9I4CaiWptgki7BD0TcPc89sRCiXn9BxibyUYLikA6OB2ywlYW1_R1uJRAW9b8o3FTT-RtDL3vy7b-DiknYwyXqTDgMIdkGTrfikTYbS6sLB25_WJ3fU2TGQSuLsWgUah-kbNZ6hHPIC2obMNOHh3audmOsx1JfuQF4PEoRJZs0FxyF3bPBdRYNNShFHrTu0sAbx_ugx-vkDdnIKIcjAgkkY2vk70NNWKjIrO6U-40ZoXpQEQMnvqlIlCcm1xZZl_GuaQxPxQTXvP1PaHfIza_8bos__s9zvaCO3AUqBElwqsrmkB
        - kind: next
          row_index: 313
          token: BtP1nN-Hoj2tMAfD96ZxM-O-kwdMuJAsDr6uNFlmhx-xn808av09YyVOsHPIvcbfOc235jJ_TQxPVLX-A3p5CEfyZZrYYUoGrCJBQwEke1eD3BI_1TNFGcnCFHNvgeN_iC5r5G3xylKtpWmJ1j2MC3NfyASsqf6jES3CPZ0XlnZXjPqzs29Bcd_b0yyl88lHBXEX-6EpCNZ13eSuCEGs-A1j1uvbBiPPqmWuaeOgNF4IKTk-XuNSjc0ARtwdZ9Ik9pZD_WCQxCKdfkoQqfQOzY4chJW2RTzYw2hI1MhUvQA
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1ndFRAcjJVB2bI2dF6yhswT_Rr8CunONVol6SXRzMZjOacYtHNicq99_pgKa4modD_JiXP7N7BT0vqwlS6IGAzl2HJOFBo93-uWc1iZhFg_6ZIvhLPIS1PnU6Rab0TjN-iVnGdIE_3DuAKbQ_W1-B9gFvVk_VBHxmjemrxNoQrbltCe_e6SlJLxoIL6RO3pf1Zg8Pbu_XF8ftI0eVqWmtsPAeYUuaJ4U9Q1w9Dob2vor-LAgqO9N3ZGOtyKh0uNaDfYgs8dFl0tCor2yzY6Hp
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BtP1Aead11ICBPzStnGuq8y0BEhX9jwBqqRps0_y8NIjIrv3Bu3P-d8fBNObp-yrryljXN80jK4LLmorR38AicL0yngLvjRNHgj5sGl_-G2dWZTST5iRSRfymKr9-hUQ77zA5VoMk4kB7zAIYwVe8S8YwfHUaAKbgF1jaDZONw_K8EBDSiMgg7ZhP5x36mwtY5KX4vY1HCvBdtYE1TCsL5ANiWfOE8xf8PNYDpK71gVSbqWUZ-0f2TWbySaP9L-jCbKbEnW3-wDX_rlnf-DADH8nqSqHG37ilZWrM23stoWwJzPKltTTgHrrEcTduxy4_p3C4hAySTJ2z4r6hjIQwLE0tx7rKskcre5IXCC1euDzsewWPstouR4KN1u_tleSfZPsZpO99izUF8s12i3YFQEY_8ocsRC6XOW_itrwkRL7Iw
        - kind: previous
          row_index: 146
          has_previous: true
          token: BtP1crNPG6EgwM0ekb96emQnnYmVDJnzNEzbHKcBisLYh0PQ_xK1L4hOwk76GzRT5HxDdkhU9Gbb9Xj5u0vwjK7cr2R5Xjixhql8xybLvLel51W0LEXkiXbnf3vOvUfWmNKHiIx7jIPzHue1QbE2Q1blniYphyarc5RP8ZXSYndpf12XCrWH2glWqW1Z_SH0FJWwGpopr9NnpQhzv7-xwc4K_F6SbCQA94T5XGSfzjsJUhph0pvXqvc
        - kind: next
          row_index: 313
          has_previous: true
          token: BtP11C2dqQdYok547tqmwa2kRo_g43KFufrajTl2oXphiwJSRji-flpujxU6oExeXDnqSIRtk-Zynm48WTfn5TAe7VQY3mMul63-dPFx15A1Bh3O8ptYUY-hH1OkhM3lGZvy31qlKD55Wl1qZ08EoKQjC3bo02m4H5OkkihrX8rFyp-UE38C7xUYgJiJ43N03AmO4PHqwIFg56PmCWvDnPosQovBBlJzhVPZRzg0a7NRKmxrtTCMv3ABv_z_7uF0w9ttJDoVxiXWpxi9dKt1aSXP6xgqm4cGtLf9GH8c5L9FdW9KUkp2
        - kind: start_time bookmark
          row_index: 253
          has_previous: true
          token: BtP1RmVxXS3AoKY_R_M5fwMtJRrJ7qwHVcXAxrYsVSKefRUxxp1QbGsEyAGpBaXjXTE5Yr2QzxnxwAiAYh0VN4YRqBwry1zG8-w82-8pZxZSeuFy7j2dypLYQvqSHq0jPLdse1pDPJxnC29oQokgEZI1z_HePWq4PQpvFRYDVhpoz7OTM4Oxz1trzW6oedOgT07uyKYz7_-rXzhs1uaDCfiCvG0DLoW56GFmmiEQ2eBcVf_4l4r-q6tD8nYDt9weywECAq_cy9NjvAPtIIJ_Acuid4jI1CFKFsL4JXkXKGxSzp5udCllt6CdQD-mp3tl-U0LiX6hwvRj3fHy0qZtXGIDPkNxcJfekYnGuvuFwDXKPt-OylM9OgxuAwxubVv_XAmauqgfUeNrxP7v68t7018XuRXlGX35aPEixgc6BimYW84PD5nAMdcJEr182fH-MBrA2y0u
        - kind: start_time previous
          row_index: 249
          has_previous: true
          token: BtP1itv6deIJp_ZfSEOvFR__glEjj3lyn6xO2HyC5gV6VsNgblOJqXGTUvmg3RFYlKWh9NQuXA_RQ_W-kHY1hxMu1PNTFhIE9rSgZBSDFwEmFr1XGi62Uf9BBJ4L1o-aVlLTEoK8FLPdHT6BTJj2EwN9SMSDtjWmTwcd2Ioi8hQXbliFAss_v2ZBgAWM_VgfZes3Zn2OfUfqRruX3HyhFuwTGthHJS8pvploFKQwmU683TuIFQugu2VCpw
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1UUB9dCe-liTgxomS6qE68AiZ8fj5Wqo1qlfrUl7q0cANjtwKj7yOQVsVzfi0QhZCnWYSB8GWuP3qqMqz1fKMh3Gl66KoakEVrqhKbVXMzbfHzmH25sDwLQ3SOe-QP2lgDxZXM3_v0FWVICE9QJWI71bo4b_xI66PEeI31L8XczITfmkshEWg_S30ymtjQMa2TrrsvApc2Ja8_2pi5-J7bs3DWG3IoWZ0YUOyAJ6tCYbXR3Su0FpVJbUpSTv9YcPemJrqODtFgL1Qg7RwP9-WB7K0oiY3cOA1wlRa
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BtP1e2ZjgXogbMjGG0BgKvPtgJnXHlwHCg82grtqK_En55KNgMyVsFL8Aw5AN8m5JED_E6eGKkwFv3tuPqSJxr2zi5MkyJHKIIN5qb39sN5HxghXlH712R0ArsuvLGue7rB7neJXB7pLGqn5GxmNQxOsn6QHSh2Hehlmm1ihzWq3ygku4mkozMdkEle2R5vt-pp9OvaOabVrrLeuXosu01BecZNGaniGqamulROKJwOmCzTp4h0qn6B5QDh247R_EOBijHSm4iTO4jDAUXx_q1I22psIe3_56oSgu0BaAl_xz-CySAZotoNriUZ02EIIbaUFZZrOQibB5QZW4Nnh32lr2oc0T6wx_u5M5M-EyXzwWYsUi97h2wEaYFKniQYcfBmEk-5xUH7_7bNH0hZ5r1P2rzyj0gRryE6nfs1DNzd9U6UxxW1PXSrgRtH5sojebZLpFQ
        - kind: previous
          row_index: 146
          has_previous: true
          token: BtP1yVDeW0i-ZQCfk_uTOPGKAgHuYwVpg_uYhaL9g09iHkZZ-0RmkWT1S8baIBUbDmmKcs3nb2DNraNjpSIK_cnlB5EzzlnuGx60hK4LpNky7AY8Q3v-HOwoZLpvZZtZ5SnJlZMugrC4pu0Th0NQui3OLoO2tcsE8evPF7PXfO2cNq2oHdyOnFbvdIyurBZ-rhPK4u0K-GpaJa7zFtFEE0h4laVrTcOx4U2kcR0JnFHc-lLyDb1XNqc
        - kind: next
          row_index: 313
          has_previous: true
          token: BtP1Ncq1am330C_mg-Qbl_L8UOka_9nakr1cd6-L4hDGSJ-JFYCT6Lzs42w4qg_7YicYjkoGP5IoK9OFgP_Sou38Wj0mB9IGJwosPNwI5zakCk81FXuUw3JYsDNEDufzGtH7aik8vNjP9spIPhWB5bw1Cmw4DhE7XQ0nbmCe3IN3GHG-1V1G1abKCKGvCor7dRzEj3Zqu7hUNemlQoydE42023M_y_rjfjPMLh0GDK-TqysHefeZIfK3Txc
        - kind: start_time bookmark
          row_index: 123
          has_previous: true
          token: BtP1OXMItrqVExizrOgqOnr8B0uMeLzUk57YKWgC5xtRrAlEY81Axz4Y7VAI7YzK6fVLFnrVzhuRgDondi4nqEu-Fzzl9EiEvQFojkxmQQla9a8lBGpOaoVBB5QnLdBmFo9y84DgXYWPFqJN0HNQljOgtqEZKmX-7RgIIWq20tkQUIRuPJcuhYp92WXMxXuT5ELqg7zkYvKQU9G6Ia3Qj0Q5FwZWyYrjUvCOFpvqolJ4-QTqIlpzukOr2PGrQc_ljMnoFVLZ5fMcfWDpoV0abfV0DYzNNyo_UgXy6YLq9Vit9aRjLHaatI1vYBgk45xQZfMRbg6dGIx3JZpVXrbxgQQ2UjUlFkPUfyJghjt8TrYzXkQxdWpoQ9A_bJQ-Xikqdgf460RDcU3F1A
        - kind: start_time previous
          row_index: 119
          has_previous: true
          token: BtP1FaFbfvzzSJT0vjDaIcfG14so1OP8XBl0hhvXyretLe0MjGAunAsOrYIOO4w3TNrTGZEIQhmY9O201ICIBDT_8GcuDNerhsmlzze0JNNaEleml0AtWFhQr_Akn4VTo4pljgaKwi229QURYlCZ6RqxKv5U6PLURCo8q-KgY5pFOhPu5ImcK1dV-EedfEmbVLAM-iWZDjZWf_SpZZ-4QogCKWTZpkhd83s3KamOrFRsv2NhfD3DMA
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1CCC7ZQ7N-nWNonSqO67efO6o84y_RHgUVd7cIWeg2-YGbM4PEvFR4O9BaXF2DO8VPoraUxx69IIEDgaW6G3GHpAd0opef1EkPSJrBlylhEPhYVUNbpTf0djlJ2S1eAkYhJcPWqXpDh2yEUgoOfsooBP_IJAdbVJD
        - kind: bookmark
          row_index: 4
          has_previous: true
          token: BtP10WqmhGXml2WdjAIdfcTEp2zAcAk97NWkJ0-6ssl_krHO-XU3nrqRcxowuCfv_mceeVMIqKjLg6wQSMRz9zJ6A5tvy4Jgv4xO0SISq2dILEVa6Sd2gNMQ9NZkpY0gf4ybS9mB19yU4NnGMwU2-hLRQ4Z9zJmZAOnu1dUcJqVHAHaon3f2kQ42SCzHR8Ibj9MN-yEUDsvSLjl4EFjer5sDw-uOHUXGEkaSlOqQNCipQLiiPTn17HOF4-VuQJeRE3G5RIshW3lp9LQLCUKtPhpoQA
        - kind: previous
          row_index: 0
          token: BtP1AFUsc6eq61B516BOwEqBqST_Nv87OPk1ke0ja08Jpwf7b5mzGtpW1a8r4fOjQxlHxUCrBGXjcpBSqjKoSX6GYYjMtCw9u6BeynenUg345EqPlgMf1IedUVwW-2dyoX2j7CZamNSRq4cquTRbE6G2G0p-
        - kind: next
          row_index: 10
          has_previous: true
          token: BtP1uwPI5MS8zBPcgrUem_UnohUM9KRuboiJwSjcvUmPgY9pHs2oRxtBvDXf7EapZWNgxPOp1KUS8926WNvi-6Ou7Dv_1XQBru1V4BR6yW8fVUw3S7AFKNJpX-5a7Mn0P-PVmqc-7WkWxK06JUXbVq8WElxWm1aWYM8s
        - kind: start_time bookmark
          row_index: 12
          has_previous: true
          token: BtP1UrDNWtjwomTsCEfSUeAErqonXaAOd82Ml_Uelz8VpGr2BZa8gLQMUyDh9VG8kHEdH1SIEZVCFixbpw1aybehB2b27cZ7yOQE8WUmhB4dBeUK5UJE4Cr3kDuX5SD1cUF8klad5GBUWY95HoRY2lGm
        - kind: start_time previous
          row_index: 8
          has_previous: true
          token: BtP17R4gl1lI82C-P0Lbl72hkyj6pT_ApIDB9egKumL-RikeP-xaMIz1LHjJcI62kALQUlc-K5pi3HYVLeEu2t1dlhbmIlCbQDlejmGC1cV4A36jhQwU_BR5btpgoXUiEx4LR9KER5w6nZ7wCFrLNHlcsWCQtA
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThpU2bvyW2wCClWx3_-kwF0NVSbm_vBMRLQY8V
      tokens:
        - kind: next
          row_index: 4
          token: BtP1ET2VhTgWiJBQH4gJkIe3kR-DBEXcsm_GP0-GpB99uNaN0oZtWVAN-xwhe_t4vmCZFY7vWI3ObT_Yi_MzvFCeiTnfq38ujilVCmDbA_0yW9wUT8mkONicHmqFn0bXj9p0NMFUkfVWgASIs_HwoDk7WDqZ-5OMP9bUzBkXRjuBLbDFzvC-jGVUmVQM3RATP_UlEpqZN86tZgkesbIbUweRvnBWuM-XUehZfoYneDvcRm2l91I1Z-cxuALB8Lz97E94gspU-bQcs-YE7FwgzZ38MZ3gEyg8hgMWNdqgzdxJqvz-RRGG7HHmS8aLrh0JuwmU2VpU4HXJ
        - kind: bookmark
          row_index: 7
          token: BtP19dSg-EH5Y6_yxR3tDfu7tQDfl_wMKIpl3c1hIoQaNsSaZZKhY7-J738ddTehmEwA-RU0emEairg9YEeVs_6NYQWvYf1C2fWE8lw3Aaq9B4_0lXiYog4pe4igFy1uHoCD4ZmG_MSmGGmjPH-JvheGi3c-qOODypCAEWzBaOTWlvFakbnHEZaQa1tPONpyyeEjSKCGhVvWHPtPku4rWgbrZwlpOJy-P2NWRBsE1h4e3u0zJfMPr1d6MvXJnZdql6udiwN06ILS_V_r3aA8GqnQS15GGY39TA3qe_4lxoH1--uMPHTdxHX0JDwDuQC7FSr21K9zGe_1X-CUKsebMN5NhJFrpBxs9UzYaqVcwo2JE0JsDrIh-6NREGf0SepO-XEgkByZukgiXPWVLBbQ3J8Lc_albMUgt2h-7TcJxYfP-3XNXfsD74zhBoB8L0deUzdchrLAAJ9V4vjfoUZX5g
        - kind: next
          row_index: 15
          token: BtP18YIA-Q-nsGizqis5DfuHSgwDletCTtCC_XJXpSrxQ-qbDV1XIH42hyAw4icCVeZrJ-1ZvEBU_9E9R-RnFPJnLVfYvzJLCW25uTSaj-Q3CusPt5UpodtrFH1ljIEfmTO8NuKQuvr8dNbGpNYYUGGdmct6b6SdBgrDtnRNUDH2Dqx2Gf7oRh9aaqjsZeSn2eVp28O5iX05i0APbIXjzDpBtKmjv4ClOrhNsudExmm66rONqqMtSJzjzZPrPV0SQxP3GoRTTQo8AqcqkImnwY8L1uMW0TmBUNQM19_e15TH
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1H1CUc-LzUkp3xDOCUdEgW-ks_VSJpn0yHn2Se913AlLW9IbyVVOwQe9VT45iKep8jT9Jvbn0PwQwzxGJ7T1QbssoECYCW42uAfQUZN4rLvL6hMgRU41ah1x3VAqF7fjFaSuFSoUloyhqRulNEZEJNrFncU656O1AukhnSBThzCmSDnX_Ig93PmcqHh3SPn7z2_igKXRLvnPfc4CGvfeWTdrRajRnmSQSHmRDLe6W6d-k8bdo0-aDkDdehM8dvv0sqOUpWMWhOyK8
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BtP125Qn7PHgaXN49SkVK3jBv-V8jJ3XGaDOfh25UBmxFx4gYqMpgCxc22RNBsLvqqU-G7UGiZKOVY6Ydr3n4tzMx1baSTs-P5i90Pv9G3-Y_LbTpJF27MGTnNCGVucdW5BICFeePdYbuj7T8u1tUC7qeLtGwrAV4UvnuHi3OCVtCYHWWiR_9MHInwsiU6lqXHmhLyICUj4ZChzfW-Q0dAEl9JzzbM4rZDEqwgJppH3CFzIYx2CVZR8ODk72EASu0wJizFvTk1R52qk7d1wZbNHtPsTqcE6l5IPgv4F-6TvJl_Yl9gZd0eysyBYHz5fE3CCue4PBbxb_tQDBEH_Spq4N0pMfLLchGPBMubF-_6AIdoF1C4AXTQCZNs1KZ5o6Pj8mbEOeLczMjL_S3dINKlgC2fcMVrFXx21SW2WAh4vY
        - kind: previous
          row_index: 3
          has_previous: true
          token: BtP19VCFpxIJn_wri3pKD5hAgwrc8OqMmV8scucoXJ7CW5hinxyIr92LwL9hQKVAYEoQqyLqWGkh6Vfa3ZHPfiE6CEH_rxDKijJEjyYR5QkJnRviByTMVpdEyzeg2UJ71ndnlEergMgDRcbGz7NIKiERZ7WW5342L8NV0_JySlmEdzraflJO26IPwhvRLwDKefgx22-WypRR07UlrG-u1U-UKsYXKclPqoD4mSZOBXtu0y7ukVdx
        - kind: next
          row_index: 15
          has_previous: true
          token: BtP1BxK9FUt97nQ0Xq7YNEI2vBDdZpnVFbjX0Yx1JEg6NqkfHedhe_0LeVBynzKPuQqXMwAAa0ei-toPEuHEaq1qeKePIJC_7fwfW8fuW8DxBxSjMRA0jPdeWqhIc8wW8UpZgCmhDMEWJ43cdqdoyf555ZR9W6hcjwKNNAxkC9ct0KxqqTFRwkuj8EnQ3x9hhk_x36Loiqy1q8ly1jvagnO-ibxS2pajtEZWq_RcmLYeQpOeUpfPJDEaIeBu7pQ22RSvPk3Xn9nd76RvOu_F19O0Q5cNc07mUL-zQez-yszJKmZkNkcw
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BtP1J7C6gcggrsHQ7Sz9fA2GltIFd4z2QCYXMLpwSZrYso6QetdnU7I39azSSaI8AOdIdnWpTuK45kDqoE3_OQ3ANiUvh_aFB5rjBzAXehpWnN4aNATd6fZ79SAgJgZFBkpwzxCYY3-nyK6lppxuEpbHUE6Gbv18aYHKsarphDseMtrXZ3NyyV4V0DcK-GhCfH-wiplw1s5P01tVAm_kPtBLWGmxA1nJpac5BZ4mqIMU1Zt-4Z5MV37kduZeiHdTgWncBJJS3RsTvjWZT0Z3xL3L3eFAs6HlW4q2uTBbjgiIwf2jC7iSVRrDSZjtcTG3Pbr-ae0K_kgOSyYq4OjawvCLEOBx3XNlqfSYDAThVGs2shXkHsKlhGaVO8dGyjmcRF5YVBOC5G0WTrq1xqkeoZ2S8nhFp08giXJ8Q2-Mf37E2AVEIGHFGiPqOjfs4m_8iOaaFTg5NV-2xaBjB-71pJWZOoJd0CDkAk4673R0pvnHEiV3kUOxy_0NInTKaWiX8IZU8MIV2mpceeEpUm9T9Sforck
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BtP1Q7LMeHQBmH1jbAJp7Zp1C3_arpw0zssDqfw3C5a1Wa3M2CEK7RQhQzaNFZdv_JIL6A2Uz0IxXbSo5jxhekZuaq7l4-2iBGdEZIVxHr4jIPvuBg_7MxD6JnsSgrbDjaoeLhCpLrpcdQFWAg7uj1vVAjhevvwJJsxwPnkLcoz6vMrJ4grDsA9PAiQ2iZ_ef-AlY4cyssPoA3XnFQhuoNnKxWIS1KQV58wgtHzK2Ke5WrPoAbPQHQ
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1gyNSfXWRVZbwRm3qb3rtabZyDr-ZP7szxswZUOP7yX1bMtajAtUfCBA07OpbMaQpBAO4Ts4y_NiqGQFKZo3AxyLAAodoCYfcMuQXRGHZbO30HWKFLfjisyS9KmT0rTTYoaAhJoSa8r-oacPB4qJN-UxqrsuNRDUWGKyvVnzZOm3nOAZvwi-QyrtD0X1dfENBqSfWHS2Bak6r1cqLaS2VczVS6Epb1Aulp8Y4mirgtNITrK4cNZ3M3326XiC-wI6tcsU7ZyeWfGNsHHKeGoTbyvj7pYSYKGyPgZ3_VRooJF5UnmA3buynJ3-2CekqYOXQ33nQluEXrOBEWUXkGqw
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BtP13sG_WXKVcu7qw2r8UqRAdoMoPzx1C-RCAxR2t4lYZznk-bqykHhQv1vvN31meQLbKQzwzLPmPZt2SfFQSdbitir3mRg4AhYf-kV50VtjbaBSPmaIP9ecnfxYv0kXL9QYRTbXKltlmKVVI0tyOe7PgXdH2in6_BPLdLtmkd2NBMODy1do8Gs0hSPNZDAX5PixrUHWwrmV_XKt--e6Dvnl6BRhpDc4_jzinS3s0rtBl0PwlqqjHLPOJQY7PBjH7Zl1OjOCe-J11QNSXbR-6xOv-nKMxGM9DPdnUeNnRo64qQz3w2YRa1L4giY54DyZkNgk6Mv1u7jtl_JAt_gb9AJbxyXvb-kdWxxELWeUzkeAWCmdYUcdqoosSDkqFpMZkVYf28-rEm5UZU0OiV0dABSxiZhY9Ae7XixPe0JAbdhE9k3zy_MsrN99B4oRkOQZVAcQ3XUQQOsDRbObGwyeo3jXeBIw3kQsUlapJ1ATxewke6y9Kils4q1Waz0RgahwPwebSnTDeAjUH0k
        - kind: previous
          row_index: 3
          has_previous: true
          token: BtP10B7lzXtuklQ_myPeZ6vXpIXKRUGpAxRRL8qPyVMM5_BxHH4_ZyHyI0M74SAeJL_sU5Q_YqWOshjw13KjYL2JSTrEsSla3O94_YCmJS3tqRasw2rX_NMFKKU-e7thqBsnjz8T39HhlGQ7i0gCwjH_TRMzIXBuG38IxlmfpVffmwAsnjVYmGoNAXyTvcSoYxNjK6PrdCD0pMre0a_mgylBsg9dbsiBRKRMFDmqKnXDau7pGA
        - kind: next
          row_index: 15
          has_previous: true
          token: BtP1dgsYE9rfAkjMAqAZ4P78YCvd5PZH4plKTl94RXAvqeShZLr9Y0wg2FrxvAHGh63cMWlSoJymaABL6MMV6maoyrs4BDI2tbEbOoKkV8ubzeL_-iu3Wq7dvng71-SvnQGZhCoK2-SI-VFc5wdOhZyXXM-bZyJc7eqsbXe9b79VArwEBu75m3b9coDh8oTJdxAw_oZ-BoA7m5NWZl9pIoEkaJ91OIhhOrqVBUfuhRPFuWVejPmhoSdON_A
        - kind: start_time bookmark
          row_index: 4
          has_previous: true
          token: BtP1iW_ZhaPu1CBfD903GBAo-DZQvS3YGZmuyV6fsdCpLqI-6qQB6TDNlQUtZEHN3bhn6rAmMmqlGJ1FysRjz09hgSVR7x4urQnUr3-OIF-MCio3WzaHMsRNMtFocYeunX1gSY7boLGkTsDY7jP9VgS-4zGhrRN2d9a_IYj--8eFEMnJ7f4gWHKI4VyJrVJMf39VtrvTQtnFX5D3K1fGX3LTQd5PsCyoaM7sWVXgpYr7eKOLrTVs6GzeYHcYIRtD1VZPkhN2xbS7cy8ObOjbyeWr2D8G3COovLTuyvfPvh1BqcbxhTVOosunmrPjqwIYqVmVl0d6VXt1C4dXDeHxmvxFOl4xkzZEh8f8eQC2tFlfpLVV3SIWc-5adbIEVlIYDMiCGEstlElq3VS9_olz0qXVrSFjeW31GkTy3qEucYNj9NJ3APDXDbdSXs5sQLxcFTT41in6M2nGzC-XSOUa2uSJniT-iaTfAhW_w38E3SrC63A1vJbISj-bD2y6V9zJWsDPW3ZLV-b6RiteV4rf0-6ju9fVCXRpwsyKKhk_tD8SAkIZ
        - kind: start_time previous
          row_index: 0
          has_previous: true
          token: BtP1dddq9FTIkW8xpNPvx47o9uZn5XLGl6wXH1jvEfSo3AqO9uHHj60KHG6nWQghoM6_8oqi4FiJ2m-BMT3uRZFjcqVviVrb6F7WOvDplbrPvnBBQMO7JY2dXDNKX2CUfSEb1Z7A1zPxTcwZoNnJO2kIoSSeGq5_Rsg-Oj4hZcxzVuMAcfu9ppmROuJYFRauuzZr6PH57ZbHWMncgAb9xERFSnb2QkNJzczEmiAMK7aSoMDa0A_W
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BtP1r3BAoAPUP2L2H089kwrjiz9PgDzItnkRMOCEUihq3VVO4rR7xgFVHuVEuCPQd6qlRyBGsYae5G9wu9hUID088MYmvjVaZ8f3YQViW-ybtAng0i5GMBIlPgil1vGDEC7C
        - kind: bookmark
          row_index: 62
          token: BtP1CbHX36ynmcNzqrsGXXtIB9f4pp-13XKSenDB73AfVN_r2dFPMDV8sKm18BQCC36cyMJh3MzmAoKeukrfc_EsIiXXXhYc920andW9rpOqgWB2uGtI24Ll63GYDzwwxjhsCg
        - kind: next
          row_index: 130
          token: BtP1DcYjvkfX808ChtznPa1PagSRajpffAZ0OCPPo0umy6GxXF6fHRbG7MkXbtnEcfbkCkdKU-amZ2i6P6Lki0VQ-TW7ku73pwLwzMVIUIT7wNyu68InW8z1yLJkkDXce9BSGk6U
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXOaCAXXOfztXdx95_E0KOPonvkCtqgv3ScDKOZTkFA7OItMRy6-eqCKRTYdnaHm1DKWVI5IL9hqM55VXxhXiZzY-F2aYEwgHv8yCdhqW2a_WbqsiGUZBaeZSEKqDxlirzF_q-q34lGOGvB15n9R5deuwqyk6sSOpQa9CFeioZ_VMIUGhSuy_GcSQmQGgMKtcTTZdtncuP7Hq5fJr1VICs-3rjm38Uz4t8DgIOIli_qeC9VirTKU66_24-9JACkqdxh70LBmTxtbRpg27R6_tNL0amAD9Wk4Ok6Jz4Bj0xWgqRVIOqkoe7ZqNDwRphtf4xhClK0OII6v02hNyegmtCl2GQ-vD58c29pPFfCTXeB33uNrpnw1zthuLTUbydK597OTCKICEICmQRlSuZdEzLGglUyEXUghIlUT1t--wCeORQ_2r48Z19YxNJq-nGQXjycEaPHgLVlCxLdGHAQdhXWjY4yZxD8lLUqrLQSFwQZROFNUlSlgBFQ0VENgwTx-DR4NDXVrtwIBLe83ZOMCJJXab5-YlDmsvCutFYZo7r2CL8w8uzpf1F-bwp2OixEqTIwslnDdeKhFDLXxWwNerfjL5JZtLGWb5nquAV4tu0l6dvoIZomriq2eOrvHeLtdjjRDV-43M1BMQ2nRO2oCIZH3Yci5gdXpxJZlqI_Zkbu8z680hqqPFNUI26EsP7TxOtGTsYEYUfxsXNaqHap4_g7NoOPwFJOh7koghkhIqqnlrBjMt6d9yAx2IsQ3X7s8J3KIP7hOz_26Pg0P4sGXoj3Qeoc0omSnK2_O1kSz1mtizfYpVZujq1JGfiHLN1AB_-QCfdOGZ6PssP03ZQLRAEIKd2xGjgkNE1CLjVpbGxm6UY2_Vt1deOzmT3aeca-p0HhzABmuBa1p5PjBwhjV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: BtP1pm6e4pRwZHyHXfVyYMhRe3Tdc0UBcH0tq7Iu1djoYduGJDz4aw6LwUJt33f1dl5o0RSlTYAb-nCmDELZrhMs7eA9Gko6xJBW0Juz_Y7Rc0HOI-DNqMs_TFIdoqEt6YMAg5caCTY3TMD4758ZMkRDRl7N7zUHyXKg0rx55mpw66k5icL68vR5_b4T_BvVAgIlh5Q9VwPAHAL4WQzcWwrvMo2wxOEAPg
        - kind: bookmark
          row_index: 190
          token: BtP1ip1bMHM6b4WH74f3Wi-pySqrTVtAIlHqhtK4kMsYvlZzbQNsw74HIaePogP_DqL2-K0-CYt7uEQg-nuYsRwJhbx01cuD2LyVxoSYV3g5U3ygZB7egf9cXVy1a3nFQBXmM8OATyArY7di_auGRjOO0L-kxr9e_EZfcqu38ygB67DAPlexuWiUVdjzJdlwLXBlLBsAr_jG7ZrtBv3cttzZ_47AYb0fspQhNGAtOP7PRk0
        - kind: next
          row_index: 396
          token: BtP1wbSJCBegEVxcAiKF65RUSK5k98g16CNi_lUgNqm9gBTNurhCcByg3_csLr9nCTyxkC3KRkCfF-xoilKbvJqfD70L5EVhVQLO6Slx0Z_IITinsJpJMc9MdEL_zvMzoW17eBxv2SY9j3gU5ALGt97dSJrjyEVbonfbNZi4pONAJP7Pg9zXU-AmVT0VZD1rfgak7caus1sxySEXsBs5N5bkAvA5Qa4WqCYZlNuRDpd7hvs
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: BtP1bY8kVGUX48wddhkd02OmgoWL5LKMeBF78Ys2XbIHKKmtUgwRbbplZ0f3lad0ekDe659Mr5Pbt0RrxpB2CNWNwZK6smqBlcEacvBrusFt0cX-Eqn2mRTYaVZDRV0wKNB9upHXU4l2RLdaXWlmTlJrSnyBc30m1xQJhhmCmexV40pjDZ6ShZdYhPpJe2e1h7ruMU4O4PyUVU2ypxwsfXjGyx54YiYKgdfhW9Y8YDYDMhcU9ALe817c
        - kind: bookmark
          row_index: 190
          token: BtP1qEbeojXim4DkR9pEwTKPhUuP-ArRhVnmDcADj9eM_e9nkELQjHy4IQBEh7n3nOk6PymgzIHODWP-Eg5p5CtmVarWxJxHBxKWFVZrEFhhJqKDth3UKI9ldTSh0AQNCSLgscI3kx1ViNg1pMpk3Ym83aD4TrDoTw4y398-A568Qs9pSakuWrYE_KsrVRBvEbTynENmhDliS_vSKm7HOc3eFGgfBqJrVjlcVOKrQjPvKeUfpMfbs34by6HMABDrJQH1r4E
        - kind: next
          row_index: 396
          token: BtP1bjgMu5HtcGbb1y-3EvXNXYMGpJOMj11bXTghMCVYyWYSKrWYlvFZmQTSmmG2M7IJpa74TR7nOP9JAC_c5_p6pn3fJZg8iANm9vZNkamrJ2n8WrCkbD7rILoH4Fi5oMRkjqDyS7GCCM2c1NflEjAZkxnNoQ3S_UGbHINYgJYCjC6hwf_uVCgD6b8T_VCi2vi4hVUZ4xT6vuxF19WZ7l5AgA9KvN7ipVzKCiu-fSTXtOLFjU_vXucvEu_-z0-C5_eWVzYG3JkXN5iLihshRls
        - kind: start_time bookmark
          row_index: 396
          token: BtP1SmFzgtj40BHe6snGwrnXG0EbEeaTdAj8ADvsbN-hDyHxbtTjyCMVCqufg2CGUMfu9tLHOXdwRBJj5fcg7tt37kMbwB9sP2LkVYg3efYWKK84W4QcI11yCmG_3ZhzJG9DIRwyFdZLkzNmqNlcFRXxeBFba0_9X7VkOZzw-6p00996yFzVANbUtrcikwmEMxtonOfYi65MU7kH0-cpuRBzGQ
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BtP1I1ziIL-_n7haI0zhspIAVKZ0xYuASfnxzNoc0k-5JfT5JHWlP6IxvQOcf0njSFAOUQC5v-K2MAZL1T8TWwmM670jzWKa8I_ZH1iYqlYiQVm8Gosa6sT5IEaAMnUygIGuUoCE1lzmcjA3K0N24EKeauMHT2DzrO8Fmr0KWtX6QZAYeLNEw8SG7IlU80Qtihyd_sUIs4AAebVunBGLP6u8ot3bC61gJTcA5QcF0Zt0SuWtjchEVfPxqxqxg5l3s7VG-o9InhoUZw8w
        - kind: bookmark
          row_index: 190
          token: BtP1fQFa5toPXbADL_w76FXXYBq_7fhdOrWJNDRWOYYP4_n2lq6B5Wpmn_kWPp2NlxCEYjWsqf7CGd9vvnZpIE19BmUKRVBBsEwnxI0vAJZsG6S3UAoP9kip3Hc5wEKYLs-c1u0SHbmonrbbzrKgJnGc2ZGFMSJZ7KrASag08PPuK6Ao5yeRI1zXgeIbeL2nC6u4jiY7t76K-Zxo90fmlYIBeEUXxtujbJJZbS3zdQRuzRUry5hO56epzZ3zZ_QhVrFfjBlak-JGHgn_fB_bbUUtJyHrcdYwloo
        - kind: next
          row_index: 396
          token: BtP1SmRoQvP8xV20P2pSiUQ_1onnHWc0TPD3bGD3ap3sYXrh18rX0lnu_tV77x77BMRysrONhJlJldECh2mcbQ36DJ7j-mFER9rKQ65R2q9X7NmJSB-0me55GzOCoqhTmm65RCeOTuuyo4v2zLR7eY4q5Qb3xHzMLEfVV0aeYMnoOkFY58H2jM_0fL7mcEjwRwq4FtLfDXKGCYQtIp8FIy5fSj70UZnKPTxqGsfJBecktYoLYs_PvrA
        - kind: start_time bookmark
          row_index: 80
          token: BtP1DX807KfXMT-97r1Cyn1QP4Hvnv9rZGxKDlcoihVB4etBVBqFFJAzkQ9zulx49pTNNgLiazHy2AHVZoK6-6O_2ko9SnS9OKUN8yz3zHRUOAWcJPQE7382EOLWvFhsT_QhVNoYwaVZwYLrgRf9Npzs-HmOVjsISg30vrxkOvTBJ_Nczl_z-Q1imNqNGbVib8lsAT9C6WQBjEt9h4BJi3V9Nw
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1BEn5dsjWpPiBjOW8Ta1JKGaUYXO8OYl7vypkyYBW9eOEfZU3SxOcQ7KzYEalzS6oOT0Joj66eW65aEk6kkXPuKhm4yn-13ETzyM_2ADJGcL_2Clh5a5CG51-qgPccOCuTdPXbqiL_uOK8gfmoe8OBqCbpXiQ6R2VbBVdAnc
        - kind: bookmark
          row_index: 56
          has_previous: true
          token: BtP1x3jWt638UqvaSd3S8NhDEkPy3Zkf0vqFJULOposk5TAWLTJojmfL3mTcOZUDNVP3v3IyC5NGveWFo5CWZcGYibFW_LTWKA3Cg1V7cOQQ7tjrxhPL5bxSBKdoWWSebPES78iU8r-MuoFB1UOJXZKwJzsX6IGyLa5kc5-1g3pQZgpH7QdLnasMZggaEut2tzbdntH-7Sq0SAxGa7isukbcBtp5q8SXsYThJS421NKkaJL2IW1kI3WO9Fz8-SkfucBFkCo8ovvGCe_E-XgdPtAM6mEQLlrCPBPTxlXyoeU
        - kind: previous
          row_index: 52
          has_previous: true
          token: BtP1WEmX8ycn9kYP8wyh2vWhagLVUvbiJNbDtJzE1eO-HzWVgHUVwJLrRsmDz30lX5sTQfhhjomXiVj1anjropGLDsX0r_1z_1oM9YzQTGt8OQnAEW80eO8DaNv_QeolqwZxQ0dmhgg1YWdWGNzxvjpO5th8yHbOozagPGJpU0XzaMc
        - kind: next
          row_index: 117
          has_previous: true
          token: BtP1HH-xIcOyZZJ3cCn2l663jh4yvJm_MkzjR1tQFATN4fvOJ-loR3Eu39p4BOe0kS3Ya7-sjiN6-pt2KjC93Z03DUX4TyfXUoOgSyF2zmG9dzGMWPRcvy4RWedjdAiM5bOq6ZLyuqPRtZ-q20lxrClHHRS58qt4ucOGgbVYRd0riw
        - kind: start_time bookmark
          row_index: 108
          has_previous: true
          token: BtP11HZOiOJ-7mGe8P-qTnW5tar50_8c53-SH-KP0i1eKLn3lfo6BHSs7ueZ15p3rLaB9f-0hi92ca2-uF0rZhy80cWeLn8qG58tYmhtG89Hrb-1heAdMh0n2E2Ii0syr6E_Uoa1qZhoUC9qcGjFx9ov
        - kind: start_time previous
          row_index: 104
          has_previous: true
          token: BtP1rtjTQ5LG2AX5ncQ40V0mO4qr8Tw_1kjpWY-yaMlV1Vc8UiX4pdFzBezwfEnSjXMctK52_l02lbtyupDDL6rLBAxgGGIGN8VOPgsFPYG0SxyYQaGXabGhM4MwYk4DCVnhkM0lTGjDabBExfb0lf4AUjJBpRQ
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1p3bA7OoxkAXKsEPrAUL0fGi3aU4haZAOMkJVstkMI9TItX0CJy63wmkXMmBmN-dNPrLCj3iDvI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8dl3hFOkKa_AgWofQLLrXP-nQ1c2L8o-e_cqA96LJz_O4nTUQgY7zWLqUaLAhR5sqJ63uroJ5nfBH1dk_vGFe7ZAdlPkN0JYnwQPjRMneRbmxotYhZGorrboe7ZAYBZIgzteCsZEsEZ3eQiUt2Zvqh_g-qLTYPydM66V6E0_vSBuNZJert9VceP3rwGdLGH6LXivpXo0fCANh4FFeum3cjuqs4b9Bjjb1HtzpMijsHUKDblLCEFzltFj1ohKaiNvva0BaBTNT-yQoWJ_W37uIVYneMjglUuaiTL0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7wR61BJFmaEZXWCTXXatQIqsUgID2tLYap8DKNen-nqA-StXQM_UgfvmugwvmgXL6vhP4JXDi546eflDo1Y-HtA-1KKsbQVFBKwMN0xGWjs4XbgJAbwEBk0EtitOiFnS6MQLGclvYCeykdLJcKDVDeg73f1b7kpJnhrYzeuXsv3sUv7ehnORDmrZM5VbQwPyJsDs0i3FOqE6l2jM9CFhL3XcJC1rLN29U6ENKJZI7Hy171maNS7FJEZWJF4OHB2KdgArbYHfJPwPGcbwE6ZPJx4BBp0hmcKueMyPC88EQV5pGSfKa3Ax4soTqa1BVSRzxkxjPMVs3Pm-E1DylceFYrQLfa3in3aRS1CLjbG9arPDAog
      tokens:
        - kind: next
          row_index: 4
          token: BtP19O0yugoXKbnmKt9z0tX9J_NpvPhwwKnaSf-_ia6zfhcS1vZdpyipgtcz0vlAOq1k2HoJvgv5CMwh-lutCTByOhiAT268A1cxuvO5Qmm7DV3ViZF0LmIJg-rfaanh1oIf8uylMJEQ6BJIYM6FJ1YgXMKp3GTmxS0DSNwLytMxQxfPwm9xLxnIUjiSwKkhX4X1D8TDL_9Gttt06TltI9gR5nllt5_GHYQtOONX7FHMNgb3YtdhQaj6qx9zGHh54TTOaG6P-6nAT4TzYw
        - kind: bookmark
          row_index: 162
          token: BtP1W8RuIJWd6Ts3RCuA0sxfdFyIsSptFPYW0i0cfI428mcJXFxx7vcfqFJ8tGjStM8oAeA4XMIGMAejFLV391Omza0FyT5oBQUvBJdfZuPkmgAvG07mjbj1xG42UvPaeWiOU6iwm__35vWO8FUAUt9iAjQiPXYv7bvba0l_48_otd8k3umT8CwoyOUjpW-47n4unj_tfG9GXxeIIZe1-YphFvs8VR43ARr-3TQgEoNQOcL4XipSa8STs69zkPcg1vYjMGe38jSk7rZMmxpmXEN-MgxNkIg2wGXAe7G6GwG0b9GdtAdpFyo8wnZCRJlh07MhRCy37kj712JLn4j1-2RQ31ca7Ir8pJdeoisSgKsn2yUjpR4ejwBPyw-ddUmwfdsV4w
        - kind: next
          row_index: 339
          token: BtP19l8UaDV0xSVsDrNfnArRvu0BARZ_X3XgAHhA_ZEwTx8YYXKQburdthVBrb1Mpkhhzzxx6hCmFcCocg4i5hhZ0LBrfS3LYFjP62RsD8kXXTmVvyxCvffGI8KqZqMzhB--dfUFQjFk-do24JNaz9GzgVthHl8tvMPhpa4PyhbTc0bvCXrF1ojsvj150HLVwrQ5T6GSjT61gpDV6b1JNPoSxC9eB178tms9rVEXTf8b618ReNNjIqyD-qNE3cMD0ne4vU2zTq1MZw0uquI7n8tpcg
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: BtP1XKi71S-FvUsBB9XbmZ1dc5BHCBPEIHa2ycAxyhlY0Yn-7lbeKRJYSwz4eUTdsOugI9MwEoq8rqeZy9nbxqYsx3I3MO0HOITeZito-30R5izsA12nJXmeH2qx5pYaE5cTWBNWyyZ6SXw62tMLud6BPTJEzYC2xj5aPYB0n1GwaUf-rtr5hsdDVYqV4t9YRpOEHeDa2ppwEWg-nx-AR6gzDWtlHUMQ1vowtCs_UHvYWJXBO-JG9Hvmk54-MMjD1tqdI4lKdOgHTNZzvAZOkKdRMg2WMEHzt8LjV87kqB3nqjh_ABNuOA
        - kind: bookmark
          row_index: 162
          token: BtP11tWYNkWP042CNDwEUSY36tMcSJnKVbqYFEeTRX6S9b3KkSTBzZ4-6iPC8MkYbNBdRMBLa8aofBuj75fGIWFKuPsXsQwwnxnT8UrSXHoTo27E6_W1MdW5rXlCn0qa5XrXt2pCJpGBWTJBGIU6dkLHZXDwTkrGkimTYh4MT1GQBp_1sZcGv5fk6BIapy9pe3ABewwvwnUjMPYqabuVIVk3sPaCuQW8JOdiotQXAfHOGt2wYPEmzGTqSm3wlGjrVGwiXpBoCObS3oz8kpk_b9CToZ7QVCcelJg5b_RJitEqOvfklgHAhGSV0sjk5E9yg-AgLXuC6BzrCOAatat8SUJPzcSyPsErycNAwmtMR-U_15ZTO7tABfXQf-2mh6TyZaBEaT7yPinTWtQkGcw6omd5i032LcRCmiTsSWnv_lQ2J-m55eNN8J4
        - kind: next
          row_index: 339
          token: BtP1vQZOVRFyqt9EVwT8-X3yf1QyeUhmU2ooown26JU1s9FNfoBFqk6pJJ9B19dDpOKaiSic26wvkCBwSEenyFksVCAxHRP8076YvEDKiPzkDv192F_f22K4ftojj0FKi037mGp9t29T2smYE8OjvZ2La_ox1vafs63uQl9JxdfNNK4ZxPJODnZohn9DupGHkPoeYA_QGrnPxM1NUWwjXv-NFGBBvCMVXzhE3ZJFtH0_rFzkUtjWo--jItPEHhi3V7_l_NWMfgvc-HA1xTRxSdNbgBJ-dgBMkJ6xcVI6gFkBdG5Vfual2h5ssnzzhkMTSf8J
        - kind: start_time bookmark
          row_index: 342
          token: BtP1uNJuipaRyCcG4wwKrv0iOkMaH6vwsWdhxd7FfJjEYxziIdrfQLYrKryv7pdap40-BLgAuOxY_Q1gB4sndtQsDsJO5ZlPfffNLcrtTR_JMn003wFdqVRAX74yxop_g3owrUaOCHfz3YD0fptDA4a_AXirm5rIK6jo9ZZQr0jwX4TnBmbKJ7D2LwCtsPda6Yc7BYfX0WTCwVFFLn8JE6dxI6FNvN5GzTbTgvnSuW2pmseZ177HECcO8ookr09FayfditpOdL_K824tyBW5TQj98dGyFRQ2FJkMe4UWSbp3F56b7USUeoQM7qVBUENWve65j0B3FgMNJH0SPmjwa7CBAp0uf8l1wdtvQFtnjE5ZnFpvIvlIYT7Ley2NZIUEi2ma9Fqa29GwrQCqlN6Gi0PUoXpj_okr__2azPw
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: BtP1SUt0dwMlP8dwMdJNRtxzV18KIB6ZbErS6ZS0I6mOu6xuKv2VfQK7s5VGTlXUiaE4uDbikWjgbbqQkXghBGrKWepAUe7ACyqEf-Abnm2UAPCkt7vVR0HASLSr1ErYGNw9LyDudFWpvouG7zpHEBsX70-nmo-gzcNvBRUU-f8XD98_ZHP4NtLK56VO5XljVVGS4TjGCGtdtY-41RuOSYVrIZMBTbzOcJ74sZ_hpcV6R9lDK_hpUWakSko_Bb-vWXn-iKYlmCUYdChVnL6n19iK-y4TyxdrZpyiym0RBPX5czlUm2F4Jg
        - kind: bookmark
          row_index: 162
          token: BtP1tBODldCeiPzK6EIkAZ54zkcVgTcZeKyNxSPvnMemJcoHxPxpIv_ydyXBJ_o-MdpVdB5RVC6o88kP3B3jdQG9Yt72XNuuPgVKkdNBTay5iSuaLvyQUk2Mx1hJOap2xxEre8ganhj3fDQlhWxujVg2QaBoeggwaYCVgA9B25kQsOiQba_7T9yrRx6BB632CoeyBC0rC5mUrxvDCSHibTZ3jCzqlmZ49qFmqL39c39EGgc6BnYJoEH5lu-Q-L16Zvu_8CK_sOUjxTf1OhJi-xqZKx0zTXEOrG9oR510HqF_OjRUAZWb2AY9-QF-p83SgOBlwRZMRUPWeBjDLZOykeqFEEcJSXLjUlCUSfrWy5iQPcqkBvHlp4WkRwf5vj19VoPkrpIZtKzv9KtAcSkZhm0zKLvz
        - kind: next
          row_index: 339
          token: BtP10B1riAkTCKqQEHDNGderI8hPppQ5sbDBwJLJzPwSFA3saTCBhjurogPzHEtvaYetQrhZoP4BW8OrHZKTzwLI4B58AWq1taPGCg13MWojv6xguUFdShGHGMCvO_D_qJ4y-KfjortM_eTJe8L06P5ct1ZerMeowXFEv9d8VkauaZINgpKFo5GuuCztOqPCbaC1YCmrDsjUyJWnyiPG0Bg-ZY03SnkKN5SjitPW0Q27B9nskVIKn9n73fdJfjJKpZGDI3RbpcHX
        - kind: start_time bookmark
          row_index: 65
          token: BtP1ZIKljkJIpJ1w2VJb-9_dkye3Iek4-e23rW7nkKfQLItK6IIWIDqWe4DiyEhrlKhOpfuVkmdOknw5-p7aRxJNUQdpVAdenERphbAEhfPc3BEv-wIDkOw6xf-ban0wjKbeISsewv8h1r2QOUUHXzKMeBSMjGIgNyiZk8x583FnKkmVeiwOIsWBDEZhowXCQrUMkrnuvyifLhiucyDZzBk9gayXBVocHlv3Phr4OobaLGigif3O17i3Gj7jd2iK3YKsZZ_M0y128ibIRlipx_JHe-6xSAWvnHZOyz3tL0u80u4-tS9bRTYwfO8jc8gpRTgWjX3CZY1qe9952Oa9K6pGNk7f8ehcfszc1HZTWYT5K7Yz9-7ZXijnrWX2Iijx0_KjB_vE4MnpW10bmmfYMOz5-X4riQ
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: next
          row_index: 4
          token: BtP1kuKT0JOE7KCIhOkr8nkoSd8X7hcWw7MP0ur9HnfFyy1UAvE2BaRSFNFn0mhRGVLzVmQEmtDEKKvA8-eqwADasF1oZGKrLpCy1io-332Sacut2KiPrUA6f_DcRET-L1bedEVb-S5BvndIxfbFeDiIFOjXjeFZsSHkgETDurt4b5spIbFLFbQDd9lUXsO-ieWDUOOymSjkJVduaJl3RIyop-AIXCivrwq8Rg
        - kind: bookmark
          row_index: 1
          token: BtP1VQzqYtbknCkJwrICPuMhM_ZsK_k2_ajZ4xjAAAmYx__l7jkR3W-Kw0vaI-UqMMDd8-Bm11wQ-y1S4fOLoYgjklIHcsIpCFrgLiXXh9VMZOGfwSC1GJFH5ZriUcWJaJPaB44W5oeLka7oiTX9ypuPe_KSTuHNYKGWdf3_I0u-T5SD-aNzVPiOrsIpcU4TaDTPRGP5dshJaZ7sXoOrOZfhalCLoaxvV9ISWz0Ax9xIbR9uGd32JrsFBKTXcIsjAy5d2A9PaRIU82gXJNnTaXHA4eIH2gIG7D7Aa8OAQ8iNePu-YYHKReSeMAVJm3WIi9-B9NhCIdRNE6Q9UOcPv9eCNlfdlZCju5p-c3Dimd1tnovVimhCOi0WS1CexSs3Xtc
        - kind: next
          row_index: 4
          token: BtP1J0ONhwb7hQ98USQfA6QwIYTuhW6z3pcqB9hoPD4tH7WVLu67ni8RM28_78zpCuCKWItMxQwQw4N-YAG48-uc1muqZMz-dE9opfDeixBWIcCqDY9mAR7LSs2W4CS0zVHqKD4tyOMWCagN4fjzdSHaODgq_15wY_FjbOA_F0K6dVoBD6BRAuEGY6WffL7ZnIWI-eycfHmdK1uWY2B4S-gv4Io5agt3JB4flw
        - kind: start_time bookmark
          row_index: 1
          token: BtP1XUeJwcxdBcds3ZCr5WsR4f5IuRz1IiLV3ip3WYsxveMP4MZ5cSpN11AsBl4BHpafdwlQ_w84g1BxRto26thZmAWsB0kaCrLlEYtFJ5I6U1pg54x9IlQyg7bzSsAj_miFidLnxA7aDVzQUKWog-_LHqLINyLnbJ3I9ION3roxdXarNv_RFzWLIcJEJyJG7HCoyI3Hc88_-WyE9ZkPz7y7U550ZYuVa8eeCqYMObGN5b99y2Dj_OmvyNDj4N93oWjmUkyjKFD33v-kyNAeJ4m33RjoLNmFpDmdZVH_MiYTVJMyp9-cjcEpVJcYRAP-mcTsH-ly4yZdKhrZVBAv_d9e1OzTdKaXTDQsUYy_-fA
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8vOCDjdCAeuEDXcURcys8iU
      tokens:
        - kind: next
          row_index: 4
          token: BtP1UlJr_Q5AgxriJOGM5kLws-Qh_xsmOiObY6fZU2NM5CKFASv8pqAqHbh4uXmtTMzFevPZLF_DFAKtc89XecIZMUafeHjt8h88cVitD6Q3KN3odyJdcKBmyQRNuzia58OXA8NE0ql7jeVnBSqkwo2l-6QtjP2-5-TeHrRj7B-gnGy_FHoOLep4wJTL8Kc8w3zQxqnR3f1G7xqLdbJHCsxQU60lTw2g8lo9FKwcJpye6WSOuomcM9p9HjSRAov2Y4WWlGxqQKcyHIzqJnHF5-I
        - kind: bookmark
          row_index: 5
          token: BtP1gIU0lOFov4iXn6-tnxjxDAtliDgvV1ZlOsi0MmjJhqNu8AYdS6Lbdag3Ipsuzn-kiPX2ybtDazglIK4b6j6HoRr7Sl0knu7hZuE-bKnLDo2ke5L_sK5G3hPozYhxJeI3r7KrVhnGOYfuwl9ilKhMyqLNcTcSUphuySYSgu8ydGhsHc5cNW22UfSGhqpzDoNA2fi9gMwjnvxWHX8kj5oTwVJCGW7bO6ep4aXhXyrGspn4YbxbKkaxk1NDDcuvwKQJnoioetfAcxqeepbTFtc88V5alVMEfPUZWPpDlaBeIXSMxb7btkB2XRBCf9fcZFOxA_lSBxaDLSNd_U4PqLF72VDSz6MmmDTFsQyNV6vslBEERgKjkYVZCu95wuusIxWT2Hxt2SkqKqaa1smEIianHkCMwv2tHqYIgaXj_kOXBT2Ioqh1-QU4ax04sozH2NrZTMLAkRj5ZhU50tkTfY7uoROFE6zezsS1fw
        - kind: next
          row_index: 10
          token: BtP1ZcChWLOIGbMqi0VE_kAjjC1th04Tlz_LN1nvKcuMvMVDrAh-SYBWXjY8p6RDTPVJ9B0QCmbGVDjonT7pOuwHCnwomfluczG1I7ILYWiyghPu9zl7ormwDoPwK4wXKrhTGVQNeKpWXGrhg-bJzwYbPOM9koQqQxEbn551C60o1WEmDR44H_w8LsTBKrM4GJ3js3fUZcyjJuRLms5eWAHRM3HvBXRAcwFKBzfy_8YLAtlUIeNd76dW6Brt1qc8LJ5EoLkd9E8fZmsQSOI8QEpdtg
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: BtP1UNzG6Gpk0sl_0986xV519lPI95XhZILgW3uda9gOr5zgj-c1wQ86BFwyQMXfTUnO-L5HJHcLO42vTsgambWceikwGg9Xol-vkrxQ3HaLaHoLRxq7BZoJ_YrxIhCkslajocrrG_RWPoGzIi-VxLj-08x9r-MSgVlJ5F7TgvEhs5etHU02CBKmf3iXd5gVdzkvp4LRMdPKA38DHmnKZK-3lMS0MwphvUwHzLMaG6wIeEDoUnGh2-qLZ-1iOL0te2nWiS6dq0vhaxRUCpIwOa5F1DOkVCJy3DgMNSVQnvDb0YvUQdRNCA
        - kind: bookmark
          row_index: 5
          token: BtP1YTeQQ-huTsA4e1lipOtR3aQEylMQwCV2_jE0uQ6wVGLgpyQJLk-_petnNRzGrSne39GhkLJhkmfe6PgqLIJGBB1x6EjF5FNb37BGAInWTfMqzicSeuP6iPzq1Luyg1sGsEcmY4FfZHfDJiTt-wcSMnQ9OYhYoHJYtXLkVKERLYkjsAw9AAwEHS_AWHpjUjvZABKQqy4_93Q9RatdeC01KS3Ftxu6IvgBdEju6KAr2Wc_c6hf--mgDQg5jKob9sUy_wcVznpaR-pDJOMc110hzpiAkreEip9N5708oBUfY8YInglSMQetb54nXCunQTLdbwdYihOcTQ8SDhuxMlRd37_fiA1_e1ao4j0mLazQF4mSSRuck7EvkNsdr7YVRTsLubU0wxCDppwRI3ZzQ9Iv0VlJRxKd_Wvvipzp7gtlRwNayfLCKtWS6wv104efgASknncPijUWMlo7Sy1PUJSW1bxYjkuOywMCFkNftQWjNBvpDFZvwj_3d1oJ7dvgJivvSX8da2se56Gqaab1HDezvLT-eIHJOo_uVeTpgT6c5paX9d3ueoUlrjuAyAIHbtF3xIvIJdgWVS21RVPqgvZfx8qNi8gTn7dgHiq3-s8
        - kind: next
          row_index: 10
          token: BtP1FgKnRn9HwUzZFICqc8hWQkLYuufvBagCY-KabBmgb9DY3-oPHEaGz_GIG9KQvyDpn4vdAlway1kqOy6OhOldX_j0YVatI1NPxUGp5G0VWuiAFE4tpGiWTsMG46NQtTkgNEfRRWiaPYTx9HG-UxYMwCpv7IFYDdC1hH65n_3C1DJnzAw_r9GMp4zyXE_AcAfGJJr5XiI-hvp_hiPHWKMb5Tz41VK37kXAwNqiIdHm4qQaSLxs41GZ53DKZGfn4B8zQafpr6cNCQjwLwOJcGdck0vMkPGG8PHX9DYA9muWa90Lic2gjy6pZFpCziCA1IH3bWS1
        - kind: start_time bookmark
          row_index: 11
          token: BtP14z4HX4w1TK7jsVumLq4bCAa0GsG1b_adPnHQkk0M0wIW1UAOSmYRmf3wU4Nd6YwF2oONvFWvIChkIumx6NvFBlvwro_n-ruOMJ55xHD578dMWqWvSIcRt_lO_PRR2-yiv8k20A6AGEQApjjjFlMGLd2HygYv_Vtwz94vBgisgGlFiCPSqH2FSGF-nvV6Xtp66Eq02_9ZOj09iER53wgSzmzCiCqROk9WlEumA2neQYL6_Fx_X6mAaLc-FIUlCfFqU6hjcXTi6z0GkIL77ndbS93xEwoRFAGHh10fJfL7DBhvHWKnOTTxnPgD5mbXWdbin7JZTS5YO181xjAC1dFaUkuKabvB541YXgh3g5SLtpkgc6b8YVQo4hqtgWBYqLbDSANqZQny3q47sAeatQjMSkhmITdyqtloF7UvDcpN2YMeGZHFM74XtGtpNOmZLLKzCKM
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: BtP1Upz2KumclB8k9Pi1Yc_Tmc3YWws_JncfHUb27M2CG11WQGXaqSNOQtjCWsXK9ZICVfLg3P1hcSz8Nb-meaZK6ELQMjDD9RyqCHO--B3DDR8TSXP84UjKUBWrMyiWDEPVG5diZoJ--7TB59bLvZmuGE8JxztR131sEQ9rdoI-nHUGEhdGQbHvuy-gWPdiJ0pElxAhFF5Ir-GDAuwIU2ryJN3WL9PCfHxPGu1krnshVN158lKRMw9SKkS4BYghYTFYPP8Jp2bn8_cMU3ZTCauvO8xUBG7vy8-2wjbWDCwJhdTQBoq0KQ
        - kind: bookmark
          row_index: 5
          token: BtP1jEXCEP7HBRVF8YB5EG4qAmVZJKNlxHLcd_28UnEm4KIwHbHQXINgPK9pckNBlLrYm1HEHGcINdGBtaMPWWFoVHlWDlYtFw5R7uw6dyQDbGAK4ESiN4YVFKK3mMo02Vjtnxl7cdLEXgjpcsMoi87ftaqA4-od-4E23HOMtq0HGkP6RTVwGK5etHVm_mlgXsGWq2bS__BW7TLP5N3xluUnhDxYjLJ68x3sM1U4jCoRliUBQg3ctXSqnQPdN3KmbtWE-EoW3lGXyTmcNo_zQKGsKn01XUT0Efdj-OSeY6__q35_F-TbWxjQe0lUhjdQsTpXPEz__pQ1sZOADQ3dJt1sLOL7tGKo-0juJVesRK2yxCU-7I3nzVHjFo9XkK0P3ccqOJ9EqBTPW8bPTXSTBQqhBokF0Vjh1VWTHh9MI3yCzyXJ5UPWf5pF-Yyv1B5ZTBJCy5uQpIJyraHzMjiVrMR50EiXpThsWu6HQe2K7Lpq2u78-RyupBB-Eect5CQ0MdzLmsuFsJn-Xr3qH3lGz_Q3Ps3vY5Nz7Gly7U5rfWPAWrzTDWB3JDoRtHFMfQaj1bqadxsRMlPJ3mowYKKTvgeTUu7lEsVg0m5lFqH3QfhcHqw5tzdH
        - kind: next
          row_index: 10
          token: BtP1arnWbJM3UdpJCNA2eqzrIHks8sZW2KpD84Wg1PaxrTdZSTGwCervw4koMVxfJXVyEO8GNDP1Mjd9zoLjB8WSSlN29xeBEVFVoca2vNwLFsNWLuAZRB34xk0mQY0MYLdYtpRtuQsaRU0hhIBzpX4-aGgta95CE20m2pvXPF_Y6vPlM9qLSV9kzJoFvNiGcZryNMqXQKnNeBYMSVIqDzxFbgWaBi8np273wFl7EN4b0178WsFoVndaMEHNEOGsorJ1PNpsDsGbLpuj9Y8PMaBcL2cadmEq36YJ4KmcAYj1vbA7GN7CqbH16RIMWo_wlP4EmA
        - kind: start_time bookmark
          row_index: 2
          token: BtP18AZmj7xHvJXarRrc0l4MlgsmU1uaE7cbDBjTDwdBaoIQgmyyAUawlRHourjAPF0CK39mUi0iyf9Mu-CKimMt1dgwkD-_lPvwBaPBuiJd6KS0vEOF191hvIPkpMrhKxaGtTOrJ44fJjpLvCCP6-p8F9SLFrLs5wTknlamh0vW6eDCoXWwupaP9_vdR6Byk7MhPkv2eHaA3FFw6G57yT8Pf8IzNk2YvFIbn01PLzwW1ALEJs-pFyqTMl_EGdUUkm4-V2tPZGOKi8dRuwud_tQu-5EtgiMi0c3RhrMzYrQ0lwwcQLhDeYNkFacmtbNAUutQ8xWCnAJ26Is9eOT1E9rvV8d5eEiuzFQ48LslT54QjAuo33pt2CRZM_L2ejSUITjAZvX-ge6wmQuMJczC8KubJmmcbJWsVnF262I
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: BtP1FYawTsPaa5Kdr2_vfnThVdVQRi9u1egonZ0sa72mB61zOUO03FXw6odXt6Q9CyE3lFYxKho-Upss2sK2m3lhUBOwjyN5xs9Cmuoi8yF5_CFRM_0tc-aeKVaNmxoopqKKe9gdHuZpnjQ
        - kind: bookmark
          row_index: 220
          token: BtP12PxxbJrPAQuoBRQFGivx6VLqZgvphY1HKFtmxjWuFXHcXevHs8OPBGBZFZ7XWFoiwKOp_Jb9t4OVgN_B5i2XGSbcY-crTJmen3R2LvbCmPisTlzw7IioQf0LBpUwrcq-qICkRJxbtE9ifAUHi94qqfbkrXdcOo-DE_WrIQ
        - kind: next
          row_index: 460
          token: BtP1vaw-idzybCcDKmorqFZTHyVIODmWSK0fuNysnLLNckIxQirUinwgIamZ0CvDGeLE1L8oQPTmN7rQImKyxf_xi4LrvQNgkq6vCZStC8K3yeORE8iAt4ZLaqH7LuOUV-zT8yXbhAeyJbG7dcZjc4kK1GT6eiu_zu3UePovWjg
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7sqQtzTrVVeVN0WBbI9oe5d1ppuExeQDi2HiK8yK0h6bajEHOwh3j8rRzdMLAHidv6dm5ur_75fTDg5uP72YW3bCv3AzkoOo7B_Es3QCWyaMyJbMFMg3d816nzeBhyZ7F3IRQrWmUjmuT6kdRUfO3UP6CSXFJy5cGCOlqD3JIoa79UgBIt70wO2hHwDIDnEYXlyblZXNI0N72HgtUesFc3Kzw9wH0c1sJReht0_y0gTqV3inzWP4g6mGEyhZvV6Ay5ph8HQRPWu9H4QPBdQnC-P-gVFyG8cpL0ow0IgGbR1hkdcy6vF_LPTE-EFhmuUzBWsK6ICq_r2RXaCxUzmP30OqFusT4n71cpIfHXEpKiwdfed-lrOv89p34ObLkSq2PntbI1ZuQiOz18IRSkaImFIks1QQBpElXVEd6Up0C5Pl5VXhnRyJinxMxDE4tfE2-og0kuWCftYIaxDLFGy4y2k8v47wA4NLvreFghL60ijn4GTkS5Ny_Ig0s53k4LdeQ2gD_mRmaSelnxI6PsVFjtFSvEd66MZA2G9RZJ8vl-lFspsLY7eK1UKsfMuzgj2e0FbbQ6j-hNP4gxzOgPbxPH_DSaB_0j5oz3GjByazRPqZlSFbH0Sq1GAzPa83v3Pq8tMQITxpKkdo7Aj7p99tTSqdc3_buGa0hQ_HJhWR3CmiGN7lr3CzQXv965hWBPVTPKxKbScLR9YYjCENYHZwVcRAtsGdfs-64r1WgtV91RCF5k1C2T01bIE32dI2j83z38IF5ms9US0RuIo-RLzyxCSglkmeaVS_UtDO1WfM1o2qypgAuvFIemChNL35s55Me7ijbMdphY0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BtP11ZxMzesmpDedtsgB-ZXNOLAY1OIgc9cLVHWyM1QLv8ONpw8o7QF22LOhQ_04BAVdybXxXglUff_TzWBqbDQbzbzZdredJK4DMqQHdbHaJ1Y6FtBVxf_vcgIPJk8Ik0IMHeZaDOtt5MN7sFmR72xZFH67AHgHt1m8MRs2M3F5r86RwXkR3SiQbqeQbxrTgpPQ-w
        - kind: bookmark
          row_index: 325
          token: BtP1Brfpa63TxfVIT8B2cD1fvacU3VAJmi3HIYIEb5kmdabaEGpRUsRniiZEAaobJzIPv8AOejfarDbsYw4iGBqxYCIzQtNCbrLXfJeSXrD9V2X1T4yk1RAd2OkwxkaT_Vf1Jb7YNbg1JnjS-DPnKkJvyWb058fJ-6emh5VIDq798gimmMOjm4uH5k6q7VtHBQx93I841m0WABnAC1GQBWbO
        - kind: next
          row_index: 678
          token: BtP1WAcYsYvGA1LNY2kcSVFP0Ayo234zdRPeIWTm4YqgaOIJ92ZHHq7BzuGtpRf1OZtiPowbRyVpDykLhjWu_LI3HOwqP0karOVN6HnvycAcfCrNvPnq0kjGF-l5JZc-CECh6h7rAhgqsZh6yaWCJMETMfyzRmCW8ymQ14WF7WpERykJxHiKvm_1KVLHtO5ojlKxYNA4ie7n
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: BtP11N1M0mX9jUV1n7zQUYOSAzlfQz31PCtwqChqTkae_vhDADy3S_WP-Q_CbG-mSVrNW_iKGB8XiMIo_0p7_UFtpNz5QgEKgGGvBBp1DImAmZyH5lZ7u-tzD22rrCTE1Beni1L2S0PG6On8u2_iVhTAuh8CklYMAXHpToxAGm0W3mvu9c6NooVZsvGGc5wmvNfZWyXfBG07jGpGM_zwHf4X6Tk
        - kind: bookmark
          row_index: 325
          token: BtP1MUdPg-NVvz8F9y1eqrYtCkfnwRFM8AEW2Nin6s_GM_y98Soz7i_QCNnrizi9-IOPotrxW-OhisMVpBtM5zqmVloS0VEG9hWWENmmZM7RakDy52MUNP1LWfru-8-uVZuVLBm6t4bJGcaM7MfBngXDCD1sHw9mMA_y3GAte3UZe76zeGabNpLIIO_-L5Y16Kk8B96t9eW3eprdu6dZNqOg3PQ_qmgze2BwGghElo2w-X3Z1__mEgxIZMIlP0yIs-q9Sk1WhIaqYA34CaW7TtMR72HQ-PwyqKhpnoQ8D2VL2ShdXEryYX8JlVNeYaMZHDbfsw
        - kind: next
          row_index: 678
          token: BtP1mjiEHxJPdoiIE2Si2Zrt2QzoHAyb6xIoP1eeZDMIylUDnIRlQPWLE90qyaLaFLnOyoPMH39Hv0-Ca7KGm9_5BViNw9BdezosE2tcbFIQxq-sHQTswkRAySpazpeLdPxGdhNs89T2nEiL2GsFfgSMXOehmeBI08TF3NgsTNw2leNTPCMXJa-iA86sFDm9SBBE972dRjppFOk3zdZdQjpkitxjP5gJHp-EfDPtYVHyMmDUWUBCDYA6lGAvOUUWREEUDmBJvx5fJHi0yyB5wxJvsTxz1uErRYECmTWcl4CxRAz908UwMrY
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BtP16jVvf3f9sSuqR-9cPJBlikQLRboyTPyLJi0Xpby0YCUWffk55AWrS7h3YwJUCjInFkeZO6R-Jni4Nr1xLncl5M3D0j8pRpDgfB-I_KK61K3NJle1KN-qGg8uhDrb77ThY9CXXb2UyYYmi8LpC2rDH9cuGNl3RZISXup3p35ac_dI0YODNls_v3BE_XhbnNden5ct_Uzit-AbzHkZe0SQIR-87oUhfOBQ4nA
        - kind: bookmark
          row_index: 325
          token: BtP1g8z0llDgMcfUaMvD1gQtKecZ4q-YPeiS50E0R2haLlMRKk6QcQiVNf1EeKW5ZwyP9jwY6w5kiJmsrMEQObSe9v-HAb-_lkaKGdWndWgsHBVm68F8ap_cRGIVhD2zNQTMlaE-UKxQJW4OMNzvEV7EcZvoLWru9phvAiBsduDj9VwGnDXQ-YVOsG-lzsric_aeKm_fNi3WTY2K1llPDtzy1jxVRS30oW4kdWNV7teD3zbaIdfzIE5z9R44yv3VO2AdpYDJlm4eBc9UwdrjqNn2OVuF3bBu8FhZvIQUIHpiANrHmF2Ft8RfTtoen-hFizYnFg
        - kind: next
          row_index: 678
          token: BtP1a3bd9cYc7hlhta_zS-D9W_7c-RPw3At1ZVHyO3XZ0m_2tGNnZuprj6at49X1P1siSBt6Z5lb6DAAg0EtB3PguSveY1MyFPzJjbU9uzcVd7nZCLMpnfdHxF3A7VGTtRQvcrzspHb-UeimEmWyLSrLuq6BFaaxfI-QMRJWli3L4z6aDK9jrb0Z93o_d68Hv9sX_0-2_RNwGqlJmfXFAg4G65t4PbVcuGOoFVg1NMqFRuRuT3ptYdjwWR551k8cRfBvwJkowGhLCdCHLp7pT_VUKfGm9MXDY844hrIbs6olog
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: BtP1KwrXikLipo2nUTZ1AoTqWSno6UK4B6bQ1BfbFsU6YnO9D65hgEpxpcud9qU1Ph7-CchS11zJbGFKfX57c35I_8hIYbjnzEae5GzQc9iWYLxvlULpJ5phqgHnaM0fYJm5dlvhjecxIZAAi6G98GS0bOtiAEs
        - kind: bookmark
          row_index: 45
          token: BtP1Gkgi3TsDJymurc8XXUXbxA5YLFKTTIpJlGLjcpGX0izVkw_1PHnOwsmnrHvc-jP7BriemwZWU7ENqKwPDRke_P9XCqi6RIDXNG3_lncuSGjaT5K1THlwaz1pcsM43QHVfSM1UKE0jKjbrA4T85tIcXvPA9KlTxIVx34K-UNT7wgMZZt4wEqTrpZpxbSnMPvK8iEwoB7Lz4MLRpScfMF5DOro_RbyBfCVSbH89oW1e8kwG4KBrShg
        - kind: next
          row_index: 95
          token: BtP1vDrDaLa8mULvoZtBGpXnhl4X2eL0KBQLnBN5qQd4EkMbiW0YKgObUfRbmrAJY-A1ThFNBIAQ6BENNLeejJdz9R98BiVliw7TCXpAKJMcceoXy1MVmSUP8UhaNjHZpSECcXY7_z9_LH-VVZW3o2H6iBRKf1ObMvJcpHSCTNQT
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh2ct-YMQCLMDp5AG93JmNJ4XIjFDvTp3dWbGVJwcnDtrLJgTwFMVLlhy1WDtS4aKPy6cXnw4osiKHRHDBcxkdvtlHlJYyoT6o_El4RmBLGoS-ku0QmkfJ3mC-1YaPhUNnVhqyGqL41aV33U1nofxor8SckcypnTwdXfOVks9agGjOzoI_kM-dqdw8lVeplJQiMpwXE4YXsyz14nPUuXocvyHqcwzgzm0kx81LMrHlHuH1a8ZX752LtXLE5NJlHjqfgLJfL937h5xDHWg0yz9_kePQdOjwO4FS9WKg8gfFqnKbssU4cEEH-8fWdiI4zYCq7lIOfE3l02SlzO9dj7PHCd9vhOHk9OINNz6Pxs9vIAcTlIfuTeVHjntWfKmjtphWCw574kgLJ6RwdXmnDqqBBUrK06jKUcjW0nmc1WoupAJezWGuvqmuVHLUyQHcY4Rs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6P40lApgG3Kt3VoGKyi8c-6H0fdDoabczxRv6aERfJ7IZGh8lGC5RemvKEwbxHbZRa-zd2mLSEqOb5gWIJJ5j2e0RJq7AlkkTukENIeVBbd-HphRETjq5s61IAeAQkN6q8sneaRYaSO0sAZ84cyxX6--ExCMiNovQdKJOrqGorOLfmaepQ0DdoyS0GoeDRfIrrPnnUkC_I3PwMliKXU4sjIOVxvYCuSEjV20EsGCrLK95EsTFd1CdRkKjUCITJrcg1bU6MJ5VaQNarbAN0TJMsPN3zdYpe77FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvI6ImukZ3Q_O8IEFGTHv50ndlUaJPfUK9eRgJ6cQqe-D5S3nm8FhXPGxyC_qDzMVi2BkBrUxtguPkQVrGz-pp1u6BjiIdhtG7MgPaYZh8rPYT_E_Rf0-IBxTsFVHaI1EGK0i0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BtP1tzg2x8HGFaMEvLSwb7TDlG8MRcBECNMHBCL54nuIEOV292xp6LkuNqXfSUS1ba0tlxpUifTDQt9oKkW-EjRK4wiBpXH1CZdD7azNmP_hJBg1EFAbBnpRdU45kjOLNQe5VWTMAufsg_HnD7XQVUHWajX_JevBggTnwIVEPv6QGWJvZsCfzexzsCvWBY6RipWgMPMLULgzchPiDvDPxVq0YzXNFXpG
        - kind: bookmark
          row_index: 240
          token: BtP1DLTrDtXCoGn1SEHiCKCIcbYV8S9md6b7MCXvzdlWow6RD6Fc2fcg1dYwms2ztBT2tOcx3zL_f8aIgmatLCwmc5c1g-kqU4c-lY2giYXOESSOwXWRyf48ygzPlWPQtQiAnpuafOmRU5O7QuO_WbIfnVY44bqCbZ-ZQbhW7pNQIMpWzlrhlDbOm3_7bmIXgk-VGFCmnFLh-0VmO9H-v3Wlqqh4hseIp1VpKTDtVhcXWT3gL9NljVoZBP_4iWW8b9gnhop_T3ZotUyLLFY7MGRZpK6FpTZNXYkcznk3KPLyUVieSuvy9A7PXSPCwwNUg41USj0G_POkEjp3pBLSlAx3k2IUKINJ9VTxdu8c_E4tYDtDKBjp
        - kind: next
          row_index: 500
          token: BtP1kP3Ak_ClB1nWgpCyNHgvvzvAUZ2obdsK47XJhhXeFP8oJ7gqoDO2_S3A3WbzDM-YfMbONJ84kDzDs8yQPvM2hYrWjFJGZd8f758KbWp_kph7FQmiMIBtabJ2XqKufHNfTQnkQ2QSRZTGpYhukIcD-Svw9RvT1TBBxp-GjQeIB_bbe-qRKVmRXhgjvosbQpqhamnTKGTghe88PkQ9DYioNGvt18LjCyk
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: BtP115Z2NTaK54FymoUu8NDy0S8UUDjPHJm01OvUJjBggr6X1nYnBNV8ZgmS6c3cnaE9PBwxzjtun8J7FiZqRw3bm37ky_WnTruor3-niX1E-KwhWyjhFTJ84yyiPxICDWOsJDPu3odZynCQU-SoJJfq4IUrTIs2DuB9nn-Wxls5Foscthc29K79WTe_yS_hNpYvgRYQFIa98EP94Bu-76-Wtihy2UeUJNPt479cDVldM4hqPzbHMf0cBrrmFRneXXpsnlqGFaZ_R_Fc9W6Tq5j7P_I
        - kind: bookmark
          row_index: 240
          token: BtP1s0zw2eRwMEzPFaavV8FY71zpsdSKX7-6zw_-XTS4Keo9qSn0_Nf2AOU-E8U_0GR91b4ePpB522wfMNe_qfeuXDAclLFPUXlb4OMR1BUE9rgM5DRRyqvK4Rlx_J22ebsJWiYCXbRAahOvIVHmnKE6p4dv7UQH50ktMlDQ_gu6td96WoDUCaeu6B_13aQW0JCgw6UXcsVyMf6JKhR7qaKlCQMcbkN1xnhi8bIZXZUMcLIUjcKRIfrcIWNW5oP1qq29Roi8Mr248tm5kDjxsInRjdL4JFTBUtPCGDTd-cZD5VaFLSlkfM1K8lPZnfYr3YxzVcTGeks15FIwhoHNfzWSLY5GrltOa6arH-CFNcbfml4RpbEv6zlU7Mk8z5kvw3ZhpTtRnc3Cjs6xWITtYqaNhCCYBOVxIFBrlGQTQ2NI0d-GtFsSCZ2vec2SFWwIaQnkv0tVZYJv-1WVWC_KYgAwGlRi-RQktYq10FLuSNBEOAYzmkfVdop-wzrmmZE1XtCY-kClwk-oGMeoOZI
        - kind: next
          row_index: 500
          token: BtP14d-J8Ro1KPhWOkA9DTSEsFQa_Ivgbj7YB1zr-rbRWfx31nWSm2uzbSCkjiT2fEXPWuBTN2lPuK1Q5IwAU9nT_q0FvszPxYIc9QB8LMP_Oves_D6JEaLBYx-TRCiTK0-hHoqWmKjDkyPJTf5mBUnaXVViBU9WwYJixPjOm0UO1Po6TNTTmD0xZBWbHIaZq33RGL5Th3-gAtsyoNkvnhIHMzF4BRr2qcjfzuIOhzO1MT3yYbT__PqIJLrZyMgfjZSbCjXhgRntpWRcB--mQdQ2W9WJni9nK-tcxB8DHm_EuRRd-zL0F1t03Ztin5aaejE0DYw4exL91In1ahg0dGRHZmMsOKSzItbdc-LV4w
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BtP1NymvLajfj9jfnDolJzQonz8w9RQ0rAlcW9l7UvMWCte26h1q0IPMDhUt-O0dgxGG69HZL9BcoQJZsupAvJ1-JH5EFFpj3Oyod-x9TVknfphutns8ivDQga4tTx-7u1mE7qp1B7uRkfGPK-DrBr6Ey0w-DUzga7CousumoIv0r-ePk_MmLnTOYKL8GQAY6bVxTrXMJmNdI3KvXI5sosL4sAvuybCh6m4_Z8PqksQUQrkYqjUxoaFoEWHrktbgKMOr31xtR-dg
        - kind: bookmark
          row_index: 240
          token: BtP1q06HUHsFjcrJfVvZNbFDKrr-NaJjr13e0W3kx3_rKf6ZpCrySfXQXL-eTB6jUpzSkqZoC18fFZWd5_JXZpwnhixy01_4Ag33lviAK1I9OQgfTkmJeNVskqzbIuZVHclVYTO-0jkvzT_32n0Pvsrl6epMbHQ3pDCLaTycN7_JPMgSkd4P6bcE4HRihen6MX2FrzOZq9MGlrVIFNJ620T6rVdUea84I38Huu3XHReg1gG83Wyn-s8YQWhd3GrOuschMcncHqYcKehVMZFRBEBM36eTRJY4mHIexnpmYQugeC5bFn9IahwqjOZXPRLYv8nSQi-D8GXFzu3gcxfbRpGzIfzdfAaBAmspgEeCvzIVzMhMNuncqQ3-JtpyyUsx50aA2LBikOzhD2jYX3j5sx5lMoDIKWaPJsibaDqTV2xqB1Am51ry5r-uziwDziikIGQ1_IKr8UkrMsKVaeRdBJ4WTCwapk23NNPodM2PFShzGWEuewpU8vh_Jh64--Wfqh04Bj8mKQaSfs_E3Us0MQoxrhvA9bUzmjLIaqRWU3S1JI3A7g
        - kind: next
          row_index: 500
          token: BtP151LbZOO0FaILipjhcZOr0yZprvyHebmES262C6kLndD3Cog6XSTe1_NmqZHrlGDqTjuPeoZh4uw137gR4ytgXWmzRlCSje0Kml3Ak6H9zwZ0MLx4Rn9SaqTOozkmpRoqeCuxVNYY9_xbYulIvV3rKXEtQy0Zd_heky1OZ9yZBkvgRm4N5U0-xkpNcRbc_E0znZKWhPTUwnoFM251feLSyO1gO_50b9hZsXvK8Bkbh7wGHvrL2okY0ZJaj56bMHdHO84wKz1LF3EgNTlHRAQmPdY7bewkF0B_igXr_s513XZF0V-m5OwMPbJEVsL5Nlis5BcvwyfXehYHVnwr6_eBhI2PRuEXe0Pw3sCwf5w
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 2
          token: BtP18q5ThelI1U37H_fXOdiYCgmTQBhYaX32se44RY2RAQS7F1fyLf4WhS2J2OSbi4-MW9QRIgPth8OtaeDwL_P0ewX1OsWwnY_Jo2ve0od8pbqV5CHpcpVaPMimDqhyI4VQx5rfa0o66xfFqMvoAHF5yG6awBOSZCa4M4gkgN_wa_X-C5N6EJ5mEj0HOcM
        - kind: bookmark
          row_index: 3
          token: BtP1p3u5GL6DdVycowVJdfL7FHx5mpxZKEgY1_O3UIojl6EEIkXsjPAV9j6lXksigfN7Q7zbQYZH8mm-fp2UmNR7w34xNQEA10sufKcPjThltcf1u_uyFem7DWtd_WIdKVyMShZDX4FUVlcN4fLXyC4UP0b7HzmbF9M5trVnBme2Q-lcjt-OV_q0wHWBqBVVc-nk1m_t7QwWfRuMyENoO1fgWZijAOc8DHIL7Ya54JTpmG9PkX4pcm2-sGoP6tzG7l8tdwujv1U25mj6ENOpLmz2LECrNgHYOPGtIazDHIO1XqAx4Cv6-k7Tyk2aTdmNPX_qxbpFztLzzNpeD4zC-4TvMuZGG8j_VPMIQQ3gUPDKj6zrFc2jcdqhZbqMGq0Y
        - kind: next
          row_index: 7
          token: BtP13ySURYUf9DUoW6OYDKkHMiOEZpxwRW5hPRO-5ySZ_dvt_R5U_po45CB1cJMrYH_ZmDnnrDdQO-hZ_azR482FH33DXBIG1DFmCRasjQeTD5pi8qY9tO7tqDwmmtTDKj5E58lQgj_Sw--GDHMSssnrX821KItiE5huZA
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzPQzIdkvFsi_PCQJK_rFq00s3YHsU_Ww66QnUEJC4zBuxFNpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: BtP1d3Y_rD39eHjzuWAp2oV6ANJRjWCo2JR7IbNx_klhVUQfBZEPr6frg_N3gctT8qlZ7ruiUo4VpLQqop1TU2qsUTAOd_xBoTVUUYxGsC733pudctr0x59eIz1iLvB6jSLTTz-dcf3Fb-V-u6jdEO4kJFcyF6d4k0wNp83vCPinkF9t1X-shmkRi30kL1ixQSAnEKtC_ckqbmm-CJLieCVhCt4_uii3EcQqCLW_goeadYn-wSFUCCeAF926ueDbHknTjMEW_EzZXLtqHRSszil3gmb0R0CyOU4cjRSvMZifOJ41OF6Ce2YzwBkb
        - kind: bookmark
          row_index: 12
          token: BtP1pr2KENpNdWqrziC3B1jQ8cr4ObdfPkh7FRtNqSU-aHYdQXuluwJjc5mW4cKH_L2Q6Axn77lELelXmwhBjKXIrpHyL3LApHZBfdukW7UW9FwH8M8OwvJ_5s8w0o0l1GvvkvbsCWMvUEYeYkPb7azB-ldLIpiN2V-HCfmkSGd4gqhnwzPU2Cg4E8LX7PKCvrrtLzfoFo_g6RkYAd7vmK9TnVs631e-zzHgd7D3SnzKPa_gT0AGMDe2oenOdsEAyFxBojOhrsYKg1Vbf3yqXQ9JNvY1rGGOBn6Mmkp_kZIJePlRImyXn46E9L4HNGezMaAsyr-IYwINlR13f1KHG9MW2l8_Ov1-zij1u1E727frNhNo_uU3XZTjowrvogmbgxOHhoEvh48r0C3pul3RvgpV6cYyKWxGBP9B7Vh4Fcdln_KQ7JD2Qnl7KYow-E7yvi89In8okPqOmuJit8-1TPqAFjhuJpkuJYSQ4e2LlB3YDLU5tCdpTtg-Vw
        - kind: next
          row_index: 26
          token: BtP1DP0W_aK-8nM0ZCKPVf9xCcaGgGGH99j9M15ghmSiCEk_SYsnKqFHURZ_3D-ZCAI7EqVWLziH2oadDr34jEEW7UY45ZcHagfDSLb1YRRks9AWKJlR4pnPTDLzxLjQlsFkT_4HEBwhXHFoEUSgSZTiVsqsnV-x635pCur2FWIueq0mYPoOQDtS-3GTvhfEj6Dnefw6GBSr_j9B1GUkqjgTmEAtvqojf7Vl1Rs3QQZjSdzoRmdXu6r7huEx
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: BtP1UdkfZ_Av6utIK3UZV4ABQu4eRGpCu4m8sIOYpMC_1jA9851LM6ZBlKoRdMNWAw7VGVYZl7gqxqgY2UOW3vLE52jB1BC0g3jCIvTJFNUwEHZRozNjPkF1jVMFIYT6cSyr808OOLPY_A19bMZa-ncjkBqDlt5iK7YPRVTUJNDbb2MvdBINtuxf_W4sj50PzIimaQL3v_oYuEj8kP8j7pxXitXrKDfxPYqGuD5sWYl32drwAI_fK8BkGx8KlJJ5lvMhvCla-MPFN8Tkv3oEmcGd6QK8p-byt4zuFdsQyV6-dTyaku3tCxZT5fA_bXX-RL9TFlRYZzs1ChFEsZgH4B-zAjg4iH9YWw
        - kind: bookmark
          row_index: 12
          token: BtP1I65dPL9pVmO1EWe2blfjLVCvoAPh8YEl7eeqWzIZmFO_p_k3cXiOyorgM-hoJ1qlEnEvjhsy7LVFuFM2vREj3dHlIJWZ7JLmMR-sbWsNfHQ9pVtB-jbpNXdzMKOH2qxQMKtufxCHD-dbZL7evPD9m1yPHWPTzH1HycIU-7CG9pu7NJBFQRlUqHFMNFzEqRxAh0Cq5eWr_K0RoMRYNSUh8OwVotF_0mdFdQgrKD44xH__edrx-OXsIByeqK0oQTi-ALyHBnp85f4whdNvOXSoHIxM_CJffMmEWcqrGj87xhnYdq7psi4LwkR9cMKc8W_OaLdXUczUCOyBc3Td9tvZhWSZpW6j8Q0696y9SruwUZX855YNidpgju8S2UHduEtCEr2ngPeulowUR63AyO3zL3vE5CK-Z9FKGksqtXRZaIqLym-jAEoN69Y6qUQZXCFFu4xKNzE4OnpXyPjnKNtclmG2Oh6OzpTAXkXoA0mfbcuZe-_L-7x-AflHbYwdZsOsazBxz3msVe1WYTZB1T4z4AUVnXC-gVzCK4xsMmxj4VJ-TcvYuvVOE3RUn18hmgrHcQ_gF6HIc-xbe3YWJFC8IMaIgU9qL0vbig
        - kind: next
          row_index: 26
          token: BtP1YuTFpgmhQcP4edQZGoBcC10pq_PEDKlopPz0e5bICWJY8Af6AFFA4aJWGLthpETD9x57KnQJLAOslfXIvrIqhw75sTpEXW7fBkfTSg9Saav2d8WVPt-bBIca1KyV1dUCd-hHq-HBmKy9LoQg5DzG9NFB6mb__HOdYBNHdF607KeTgwSz0XTXDZmaKOv-LFkVS7arqW6rxI6AMifvngYn4VQf242M9FynD3fHXnZrbEv9OvIK2gsuWnDD9Z8mIGCBD48ol-7_LHHEctvIu5QXfSO33hgS91OZ0rzUFJpJZb-WUw4kKg9SzSqjQ9XF9BpV8PCpyuOHHhb4KuhCAPBkuzo2NlnKL_jAYdP5HDGxOLWgk-4zJp-FHZFz3g
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 4
          token: BtP1cBjgYZiHsIRNUyaXXA120iO5WOycY6COxHNqiEJTEo3lVQkMR1DaJgPKpwn0Zwnhy0oz2dP8yuk-s3gq3VVD_SNyYqkpOLNW5oIXTtnB541ki6SoJRMhn9YlVa976_dqugwC4ZOCT0HIa6zGikknapJx6enf6Eil3j5PNxweDzHTvzz2QFd1AJ1q7CM9ut90Axvqdr5k1teYY47Q7lOAtv3HixsymM8ND9wrlHn_qLl352HmMkT8Yk6SBvIZCeIDP7t-0tnl2CgTvWwUGUbRmtYKdpigAZHa427zKqmpG9CXcmCpcjw4uIIQb36Ibh0zIP3RlMCbr0wHonF9_UVzWgmG89zQX3u-IxQYrHzwyYUmAl6zBoewRAw8
        - kind: bookmark
          row_index: 12
          token: BtP1VX5CNotQgW4VudSImvqUbteu1PhQmbW1vlwVVrmps3aEHoL3LasqjVRN_6oFg_E92IeFxsjP162wWAGVqcKulk5X0ppLvN0m9HwiGRt-0t8XLTr8ZFcm-781TNCHjuh-q2Rjy_TOJKWckKa4E1rlb4k1xxo8hB86NVHxYB4YAnQjqIvECP6vMaY0kpLk5KdPQl9vfXFdiy5sOsBF2tNg_1fJLzMd0uTwd5RG5PfFgMd7qQpiDJas2n4VUxJwZg4i9_PuyY8xGY_xVjmaBQjxHlEIAJbg0sTCo6uMCJoQHEyeM-kUqgoT028sVISK57cdkha0OsBjQVWGU3DNS-eh5X5H6Aa2qyJ_4TK3LWamJH1HaH5rkNt2gP3pkylU2VrP03IQJbVmxgjxN6F8gk9yY2Yw-ooCZVG4NfBz7RMRf4IsEAKYUblIW1l5eMQDAnIA-_Jm1hRi2EPE-IAAHFWWWLZZ0LKs36YuYxzPNZNOd-DgZB0OfddYk2aTilGjC6wyYxl9T2zhRIsIuQAtcS7hfH7GEamqrHcp0sp0dH2FtnA0fDSZkgaIsrgbuGg7LBBxJgCV0E-oLcpKTAi0gUYpu2XhyfeuoqxRkbZ3IJyu7tcMYjCVWW4P3v3HyoL0KmGinRTsAphRNwM5ZjhGFXs
        - kind: next
          row_index: 26
          token: BtP1LDoieGqvrGeI8wNJynxCOkZVmFvG_2zO20l1YLqkXTLzSLE1kOxgnKhik9X9eJ2zNIJzvSM-TP3LFutYYyAq1myPX00PK29ct9WLvi8_s0XyLaYqu4ud_zTHG-8FseFf2AvkPAH-St64vXm7AiItkVI9R1Mr5p67TWr7TGSWNvk0B91QbENA0uODydPK__aBLwanj8aTo9k04-5XSMsXGbMc4fQgWBZzZvD9DkoTGT2X32AE6loLglzW4oa_bKko_saPfHQO04VIBvqaOjydjtaw2Bcpv-y75DVIbanw-Qnfd6zfq5dVfaoY_V3brVcbQ28AgDjmgynpjYjeGzkdyeD4ZZK_qRg
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: BtP13mK0pmc6JYdxAZe1feMdgysQFJ2vfOdNqMoPU03_fGHBhMejujY1LK7R5GL3IVIKeS3rbL8RpUxYKFjyEdUg1HBavcIw4sju2EZ4iGCdYsTbhyKUDeysN2Z_6SlVSs1Jy1KfaXn03CH9a32UKVQTkQ
        - kind: bookmark
          row_index: 69
          token: BtP1lm2fauG3-JE_-z_mbi-dZMZ-OTCNmTmLwPG17ylpmsCadWPWQuYgScQtfwkc5sPXiL8xmxP8-reJIE4wmhDMn7XBiiOqKAIujh2q26_I4BjCGxOSCHfMv2bLnfX40xudmHX6rxrWzAU7Dp6lsBW31QpbF8O16DEDw4IzahJYr-mE9LVbcCtT3HwBAQ
        - kind: next
          row_index: 145
          token: BtP1gtQ_KU3ITUD2E46GcpkcezAGholxpgRdlSzLRJUzac6S57wuDjohWA3Hul_SIOeMiT6Zkod8xweaor48DKPn2d2VYHvtyA-3pPrEhvD1YeXTjpaBskpmr3NJAub3TYASCKtQpQ9qH2FH8bVXfiqal2tsXBotBZguOgO-Vo-H43BXcqUi7BytNyIJ94U
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYO3Z_URDvuVDZobmNy3WTEee__VvLPJE_Rj2BJIqUycvUNeaxcxtagVIGMjQLyMYdLOrKGq4FDtAeNOlSGDDYeM1kl0Je7J6Rw0dZdjLr7c4fsbhy51kJQqI0s4aIKXqSH-3UUdRIxJcr0igLdeFLV5NCUF1Nji0xIxWLqpBwsRaAikV0tgkw5snC0AcXtxDvekOA8cVPQJzLBlVhU8pdqPAVWYTATDbXUl2Ipr33cxqoWJFBDSUGigEKgPSpEjhyxFTWLQ-INzXayJKSrHNKVWGLez3tO3shY_0zY1Uyw3bSLaP0fYQ37BI9tluTnnsJ0dpPpgZDsmjwwJm_PfssiUNDTt51sRSZO5Tpnr20laI1sCUIWx1bSndeyrUEywsc-gy9EOrPHkih6uR42DkxDB1r1dAU7DktRLaQxY5R7KaDQA259d-AyHYXscPiPaUxwQSPnqug1ciD0MSBpIpfQ4B4nUf8ZhbALVIGnTYTp38f-fJAWrPBasZafc8L_x1fIOAFrMellPa3v5Q4nCoZJTFtcTZSrOvI0FSMmHJKpQSE8P34_N9lPinjfQCA3golnyYePgWs9_sfjWyu9tlcqIIazAgdJfpXOH4R4Jf2blb5DWk1z5Sioz3fX50JY6Jts45m8oFX6eCaKU1-Sb-zbjcaBQd2wJbu5oQYZSBtH40K6W0WS2mXKe9BaWEv_LqU4jLJ9gw8SWbNytOO_4aiUFFsigXnLaqqJuXmsoKJ2AxAMWRv0fF5RQPjjU38DjQsQk1Lcl_FlpzBxEHMhJUy11axMaPqkTSK61SO4ZqrREYqo9plLe65jv3Pl-9HcgM8E9L-dgqtrDeOrK7SNGjf53B23JoFa8FUGNEY2el1tLX3X5Kkfd-593vWW2meOu81r_x1Q6G_vMkhh4GMKF3ZdQ4C0E3SO6SQD2vrmy-r8JXlt-VSNO4breeFHxYyeiE7RC1dlGt9wZqCfRyUz9ME2MWkXh-3IIuY8x14hX_KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BtP1gHb_ZwSfj1uRUHCZtVl74125S-nv75N-2huOjwcB3XrH_Ujkd4QyLPXKSWta8d3aKYY0hBsR96Got0VFKu8jyiUYGG2Q4YzLcOQ_oxmnmgddSsAbxXSDHYw0zQTbIWeWPTIcqz192Nx4IL1qB-bcQjqRCOgqMbYO-6K3aTxN-MKpQp-KfkC-VuDlZi05bFXF73vWOY3isPljkbUSqcMo2s18x4LEjAMfD2tg7pU2mOKmbrz2bZcp-7DlokVE
        - kind: bookmark
          row_index: 344
          token: BtP1_K0rnE16ws13Zt26g-AlWiZyfzHT-V-n8iC-rS9h0p4IMzQt7SatT1gbXNkvrFY2plmDmQyTfKiphWIG19BGL1NMAZV-X-9l6y3jt1efbFlECjO7fBDyfD8U2XEgUwCD4Tqbtn7VjcIRuUwbuO7wG_B7BmYpPXC5bsuQwqlpib5oVjYCEq4BAuKwoAlAkWX7w-lwiTdPkoW-h9kC47SZXx4uWqjkw7uYQaxm-65MnHbbtLuONLGx2ROEBRmbDVA8e82hWpzPbfz4IImRjLmXc-Lv_j5Q9B2NovqAYAgS5c2XlcZ52Sog2a3t65Bio4zNgx4d_cFK60F1hl7MA5jSqY_xSaEUu82OwwUq8G-Ra0lmeFk
        - kind: next
          row_index: 716
          token: BtP157iO6GyKzxl-74GfU6fajSAQ4JLre0cT2uFMV8Suup1gmobnyZ-aiQBcjO60FVpLCn41kQ6ZW6llkXcP40IN-lOwF5x3EW8pxwb4Oqju8Y1xbunhYmjgyZJjaLovR4PR1-vQw68FGov6KE98oIkSbBZ-Z-KdBne_b3LSVMqliUy8wL_t28AK380MflQ197u0A1EG-kZxy0-IonQkFeT0etg8_xE_FtAg6m-AJyeTecJ8qjs5P8qyV6jLCDGpvSDxDYSIqfVgKtc87GcKqRT3
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: BtP1DtSsfvbWfs2Wpe9aB-tO2zb-2EOizn5MpWqxaK0stTrO4LX-7TQJzKzslGuC9H5axHrvjrk4qqmwdcxwv8PcHsbzb-5eiDgqHXDDKwFriXafayCJUWN3GS9CJqaEbz3G9ASoXhSFpy_riCgP1qkqIspnYyp1MKAriuWaDSrV2C_-pHCq2DFeS0jRqZap4GT2Vx3Vjo05mO5phKqC79foi8J9kfx800k
        - kind: bookmark
          row_index: 344
          token: BtP1RDK15A23XyXQBfnuzieUzMTWdiBvU3NT62LM5nm4N3MaHCk2TjeeHaveCsEyct_DyuqnPdkZsJ7j-SIYPNo12hBOwzHQApPJ5vKNpvVpDSBvA8sxwoYFJZewrIsbqcgC70d8zCYmulLS36fkUDqp7ezSrXP9anw8X8uvl-c6LUdYMySh3AYhcqxRcTzpDKs518IoJ93LMA7w0EsuBovKkWjktRWWZhIexIKDcQKpajxEUUl5CtvNug_Sc6UuSJyNuzSZyz2LVwF5IREeMzrI2ZNNiy1tBR4exPwfe7qNZKF7xX-ArtTFHppAZ45oTCh4sSXDc8JmsiD-U8T5GKyAMIH9yYw
        - kind: next
          row_index: 716
          token: BtP1OuYwE_xTlfZNGl0pAJmZqBwk5MyRFDNfeNfCrrqX6e5f9Vs1ojkEtE1vxMHRT8tN8KyC_c0rc9TRYX5qC9ExbiOcLp45MuYT2T4dL9ekkC2aqywv5QKai69Bp0_t0lbgwub19JeVfeij5X4GCcAqgPWiYzWelGvt3LYq4Ebed0Q_lOBAh7hBYr7bUuzxqcGbzexPi3y4HSUT82Xn26hkty-MdJ01PiPg1I8BGsQ3OqiwLE_kMy5-48CDPO1ama7PQ4nNNGzkIrjiNWbCBVfIfIfVoaJ7yiWMKYmQ_1NQzW1H9zfBebexijUKE7DWNW3seb0iawRkhwLuSI_93eKGtmgZYw
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BtP15Sre8V1hAQyJLGrKhSliBiYlwL3rpiYHGkrdCSzf4H8tQ5ZFpqlbrpqvUdO14u2J4vLybLETChJQynnXpGNf-qDWL0fd3ZtK7o8vBHhyVlWr3mfyDflDk4680pLf0GWT1aGWslVgJH5vouuSrR0AWQKaBYuNnhc2TgVtU9uo0xQSm4C-ZkBFAU-Bhv9EZSQjVTp7SCI6HtR_GKGqbZzjG-40uJkRu2nq4K7Vm0RFM88ozuvyMP4
        - kind: bookmark
          row_index: 344
          token: BtP1tb9ojENSqHlLEC2sSgVYry6ai0TSW7fRi0ea1Jyyk2NC9qUHnPPZ-Z6EBCBOrmTxCtyZLhimHDIh_nF56aH3VTkJaFoKlCFXkjxZfPtoDnz8l1aU-CauhBARkZMOLQT3yFtSa74ZvzI1ES_5wqlkg-nsalEaBd8xxlAg8aQjjIUfwrvOKc9ik3MxS6Tun5RWHEqur33xYtjxSVQZ--tiRSl6rzkgekBnqxAtejNi6qaX8EtHy082yL6_OOa38tAm5PX5yDg5tYgkHiIqw6LpmGs7hd4Z2pt-NmRrR7k3QCTFfazGvUV0vLEMy-8JyAqbttlfebteKG-rh11LcMU
        - kind: next
          row_index: 716
          token: BtP1Cd6MKQln-2ZQ2tULFi58j9A-zO3RoR_B76qrUuux-ynGkXmZ6Hvn0EyGehcszgOzX5L_tFGsYH-Pzg3-UYtq8caUeLejiLI5_zVQxnPQ8pzESzDjG64rztLZNEkjsx85SrT78_V6P0rJI9Q3syu7pugVjPbyksYTlZPKC_gGodZsweJn3mA_rKThOMki9qV6EBlGKc0NCHhRY6bTEhNTUzWsLxcdBgEKqT3Kn4ryFZtSSFKmeoU0qfS9FqlSJZnYeOxw9YKXzDQ3Zsz_XkKfz-0mhssKBl7zN63PxqHir6PeOxtw5cykMsoCi2nKKOpfRDnXsqs6Ni4g7UpkQkXjVSAh7w
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: BtP1PXMXn0XlVaBtc5DP2J6FkexqDjUzGeiu4uRchtxisxpIoeSikED4mGaW1vlPyXd1JvI5wP2SvoYg6Lq2BkFtNldFX8zJB_QyUqK722261bKVyNWXlJShT_4C0wXmwWuYc1Gz7Ky1N9y0O09cJ39MGNS2xA21XPTW9mE
        - kind: bookmark
          row_index: 49
          token: BtP1GDKjAST69-evy7YN56iHlkwQlFQb65xNIvFfDveCM0Dd0zK321sY3ZwV9YSuQjtvZC8m5lWNjVuQnVSf_oiMG1AYEfLXgYlfeEwTs31VVOmd59kevdlAB0QhmPfTdXTAyLzbNG6MYIgeQ0BSWADx_RBF6wYuHm23WLs7_1wSfwaAUMrfV4DBNsOOgRMRkfRRrtQsVSrj1IJVTbZ9B_RHVExO27Dex23RhP-4dKE0KPy3CGQ
        - kind: next
          row_index: 103
          token: BtP15FzZ9ONbPoDQmgiOLrbv0qB88KufJK0M-49nh2B4MrSKkm6c4vV9-jkL7xbd8gubeYYhRy4BU6dgRSHI2HOR3izqtyT0qKPxvbac3Jj_U1GHkB6TpLKipkv_IpMt85vft-VX6-9J1ag2tiQb8GHwUtaLsYpXapWHELsXqg
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZK8q1pAr0yZZjVvRn46J6NxDMDD14LD85eP234-OiG6RYTDy_ArL8kl1GmaVILyTZZ7ZTZ6TVWa8u7wCqTHQMFRDLwhgO78VkmURkr71Ex5BOn48uIWuE3apBJvRaZw5_pxyg_whi919Mu5qVH3KK4IeUezgQ9jCNij7GPpouJmx-ZoZ2XhUjhnQopxMZAh5V_nXXv18urXAMct9iJcOt8He3IpZ5hfiP9kn-vL8gwZ-MP4MZUWBp1ss1URPpAAinQKxJX37laLzzVnBMA24iOP_u7q_VWSQkc8Bl3YE0AnwvNaZHdAZhC6y9WcvMlnupIM-Mdwk3SUgEzmDCaZ5R_E3PRL6311mS9Svvsr4FkV9blXUFGodVV1ucX60S8Y6lZJ9zvNqED3IW1tK-N5BDWkEFGHN2VDIgeP-e4-hddwa6VWUPzQeCuZTVixQw1R3dgLndP3Xfva7P-dh2yX2mjwsFFxqob-0qVqTpYlhGhnhonSuYHu21qcJrooQKWlXd_4QYXjwNdJNg-ID2qUfH3qX9C7eVthFllXpzgSM6HXBdPlFvoe5c05fdxFx2vDpJngYnbuzbrR0Nqo0cNEEI_ezYoP9ZaitrMK38uFDYP15p2b_q9zEHyQJRSY1gWZDeVkBnHhwyZrKsh-_KWFiJ_IgEU31YUN63CGX_gydshgpONi2mg7PjExbSk-VfMuI-eD2C1atapOqk3GaK_6fqFM7Nfd78WvwV3_VTKqrSSdELdryFvJPcC0akphjZP-0rcoCyg_wMrI3qiz3Qry0P3_nh24bhq7nYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BtP1ZPYeZoT8bfC_oBruFWlCAF_ZJt_QubkTwByByxw49yV6puapDAHSPKK2p10_ea9idOIS7I8yzoM8s7dQd1Q44f4WCGIu6D6msH-v6MenyjlYV0s7bDK9DhYGf7fJl2NdW5UyOa2-hZ7ER_NGADlNjP9EZiabQRY-McwpJ5BV4WzMCSLPn8J5Qang83JsC2SVEP0raixoqyVUqmHqGERBkav38E4NkVwp_GYuBmDqHraw_vXWte4JV_DBGJ6aW_rKSFvgAOuZLsxGphaCiKA99SBl33OFxUAvqinXZRFeWJeHSKYX4AQ
        - kind: bookmark
          row_index: 252
          token: BtP1i1irj9Ot_HIGaPi8aLfVrsMXpq-eBsKbwJJb_B0ixAZM-CWSFfXQOs7Ns53_eQvA2gbCqg2HUq6mLzS1xyDGDU4-jwlGc4bNsGUg1SttFWIRDEvbFyN1rQeNM9CLphZtBKJHhIx5FdelwfxR7dRUN-67M-fUJmJkdXyXQjsZOjS86lZaQsT6KdQlWp8t_eJAtPqSYelGyJbQf6TtqhGWUAWumUkuMtOyk5Jk5Q_ocmUc-LBjX0irEOZ3WUmnKkIMhJuKav3eMdx6ZJVS8tXBbsOBc1ZMI8xn5h9DVzpVIZlp4J37RZOfTibdmnce4D7La5Um2-SKPknk5bGiEDOIrn105kf2wJlViNMsYnVtClGiL8EbqE0kb-ATz20062qkOcQUC70oZkUVG_sEJUbJfnIK0OI1dIfwAIFnkj8TkCWJBAeYM8cENfMX4EOQNfdmyxWcEk9nzy2Oum-fyIo1McD9
        - kind: next
          row_index: 526
          token: BtP1Cgfkx_Ax02kLcVeDGrrr2nujRj11rwTC9a35p3CIBjkr11hBAhOH6gZj0nBicC4fJWQ1v0iSB48XisNg7bgg9j3JfVGcxx7gcXaQMZLy9og34mWqDfXI1iyTTJqpgyKTF2oAZORZ6Gx-HgqfYvlcgHparjaA2pvEeCsDZO_itwxmxWC01zCTa8-NtEqg9pa-VGRgCU6AD1E2pz4peZxLoCEx6SOt6F60ZPT4B6djjD9pyE8uudBTKYsZhGNQuQ540k0mrWkb4qc50h-8Qpmn-JAvIXPaDgyX43rlQzZziLcoHw
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: BtP1zjwn9EWTJsNiMF1RjFxTTbJkx2HZedI1nwfcbKVGNNEQvPTiXwcwvbTAIroOAH7ponthU95WIdkNHKiEkrkgfN8jCpyB9BxQiKgTrsAY6Rega92UGbvIqM-ycwm-3qcqCCyUpqq9X4j44O0bKMNipYyiBWl1a_1b9fR07vFpIEvis_kwOkkj1GUqULhH5SfzmHc233Yo3QH44DjI1ou6bTSEUpe3-BqSUKXuMUIgh2dnq0-v5sQUM4lYCQr8kCNbGLmDKO5kHm6iBwgJhrRi3YQf_dIT8RclG9-iOWOPwaEn56_6ZBn2
        - kind: bookmark
          row_index: 252
          token: BtP1q03cBe1hLn-SPrAiwOqzA9sRhGNKKyo-SwNiK58YC72kc1_BbmETZTTXp8PIUb8quvdclC40gjTSfuRFesjMkS_lhEtaFEeg8AiLmmZPwaYbd3t9OVjK4it4BkdOOuof3wfbI2rg1ZnwbV6BXN08SZVml6aULvnSK9-cEaz55076aitlYT2FQhv_rX-ge783SEZZnT2FodwwS10Qsq1HnmLM8BoBqUT8Ez2MyC_98IeLBVdApNunyJrgrW7nTQpQnVUdMOXGRgPjYpjvnsD-rMkhO8lfIP2A8ZpJTULreVvLYnw0EhFVCnTPgTHICpEbWupsvfBXy_ZO6FPCzgctTPgXXrFgUvEAcEWSIjdNY7QiDC0x1BcDFECxbLnr5meNROM0sP9n3ssLEdUAn0DPBSxqy1V1PGt6_weQQytB0iZm4w65uApwo3GZg5NVrLD2XiTSt5aTqIZw6sdppd5nZtiX54bO0ubQ1hkUSmSI3ifvPobDc8W0XIHhYe6vzl1e3g7Ux3nQHdJ3CelNZxn3LnByLzYupJjA
        - kind: next
          row_index: 526
          token: BtP1k9NoOMss3DgkTqqn4xh96S23FG7X6xqzE6GSn-pUxHtHgekta4Qym7gf56CZ39KGcaRB-pguP_9-I6Q6B1MDlwd4_0rFagTi1xIbzFM1s1UfDdO0zLb3FAkU3I64I510ngCEkZj03_rKPDVECJ_K508YVXX_3vRhNfwwZtHfn9W4szaPFZ0KkiSFtpBozuVIqbNi1A8x0T826xmjXNDazVAB0DWPmNRp2ibqGR3YclDlywHjgY5veDWBQx4t5kCLDQwxkzigiHCmN_0cHhhkZbcIM6gqoh_819-pCyKoY25Vn6uEoBO0d7jPtnFLRpBZrwFcZeD8mDgyfuNrjWigsfeLzChZM-EsGmiEFRTYzkdGIj5XJ6Ec
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BtP1tXx0tqenneQLunqzLNED3FesXDs78X4Hci5SeHvGXx1c-9L7t2ZZyUq7zvsd4SY9P0BKwDreIRNrj2dkUnng_10ekzWT0eb2QAm0ZqfhHFkpNQBpRCGs21JThIRfhB5roRcBp-VuluHVp7JUSRwJkBexRPRWIeBKkFZXZ0H7FUUa4dUuzvj1gODRv7Yz_mvGmlI9jVi-hoAP_HlFUYY6aHnXZQLU0H2pEe1ph7SEH63ldNvRFTci5kKN7S8QYot4Vw5ghYi49O7onI2WqJ9ZgILDF7ajAKx9PVudMu4HeW4rQZaY-x0nhHQ
        - kind: bookmark
          row_index: 252
          token: BtP17bNwNuAjU71RcPd_t1bDWmeFyrAzQL8xAWTHqRs8xpXJ9-rp4NfoXwqJhP8UWRt3jTj1yjFqaxwuuuDL8O8jZCLX_F3sPTjye-Y-mlQvZORTLb86sPavHH_ASJXDyqfIvWgoUYe2N9O-Vj4x_xDg6OJQffqEBd2xPraBpxqfS0RlWAcFPoH6WDFwcYEtR7BXY7c-gt2mLWVxs9NJBCKICIsLWaD6-JNMKxS5P_6jPtAbTH-zfPfZKjDUcx6zcHz_HtFwjQtswDO86w_Mnvf6gk0EpzkNWK7E-howiP9DsbnekVWYBRwER-kBlzVQI38s7SRCdcnBsztq8GEIc1ngTR_BSFPHYi1m1QuJXG9uSUqjeVuwjVa9V03K-T7EilX_2G68OCk32CCD-fJB7lbYM8-Z5xMZB-75abgeJRnQ_huoheylEaHuAKx3SUU0XV667SqhtEcUg1k13JnVTIQyIMwj-Cwlc2TowvymlBS-NWO24V8PuS2MwSBNsTHXRqF3wPj3JbeYST3btwqtOG_t_hQHUC0mFbdZAr9n3Q
        - kind: next
          row_index: 526
          token: BtP1tUWdXrnsJ6T4r5FRql-B6fZlps9rk2H4yc2y6FP0XpCnIpx_ZLrNYBwFK9gP2SShWIPu1eIWee_euljMhxqDRliJEfSfwsrL37S2_QRiQ83hrxKKdk1C_5u4cgV5j8EhxZpBFa2qRm6qWEei3hOfPn9X1tyn7xCRVxom7Y76C6fh7q5YR7UEgRHMtEsuj_w1tJ3BR1Fv8HT5g-jyahEdrukX9bP_g4sqDR1gFWguA9GVA5bLwF-OISwM9hSzTpQh6N6lA2sD0YEij-TMDa_jk3t7fsccInd3OoorVCBHVf9PLbhn5_yQ_67uDKTCFQdAzhWIcS_MgN-yE0AL5JEg57Gpto40sPUib59GUk6II6p7
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: BtP1BxFnJcV8WUCKVZS3UC1be_miqDsLon4uMKM8pPkOTwqqVx1rVEeJwi3cBA1gI6JDjrGQv5xPvfgNUSV_R1D7e6mxtJTdON7nBNv08u2eurIHi6z0pp6nksbHjui93dsl1GEPzSFfWdylH6TdS5X1gKwF1LyGk2IyF6wN-HpgjOe2EociuU5RE3blyqVGWDnnN22OKbGKuxw
        - kind: bookmark
          row_index: 7
          token: BtP1vcQYNSV9gTgCUg3EpQZBMb-jZCGWCCCq7_uwU06bnwLUZWyNZlCTrCraPdMhx6mKqPswHaKVfJS5I0U4pq88_bMw8YDb9jkvFlQQTGepB7ZExA_d5YnQx8Lpex0C9YPTW4S7ctkKMiYmZ9S35sI3537ktQUA2siS6xMyiiuA4g9rL22OpQxdUH6DizBoZBXwzCt50IkydS9wvTehx0swg_H8liIqzVHWWi1AAb9gO4CQSHSSdsxISmPnC6iEuIcvKDusIN1bL_XwRaWhudo2AMQUm7YLj40nVOuKxkCeZAkYlJ1iD1TOopWux_Xt-_o3W0xJYmQ_iDRt3s_9Dw
        - kind: next
          row_index: 15
          token: BtP1fTqd0s1I-fdF4eXM0o_asSMoJ_6QvCgHtVPuWQ12Gg_Sw3Pv-8moDO6i7jRO7DPC6WYFy8vKAshJSiD9IbEmrW8VXos_6vsD6dLmxqsrmCXEYRFlLm_62uERdloQicClooXjXPMR8Zo4tSuUXvHPFGI7Xy-X7kTXJP5SJBzJpLAuZCI
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBH-NKWH0F9pkdRsHuphFYUv2xkoFzxeA_6e68hB4iP_fyPkHyIWwG
      tokens:
        - kind: next
          row_index: 4
          token: BtP1vNVzS2A4M1Csmwy6GxgXSZbzI9KyxTEs_QodprEe_0XV2qPYe9YGwq0dkTov5vK6ZwQl7O3fmdBH3eRH6R1fibV4XTP67NXVdWMsoW3UatMmJl0-IpXFf_8pLaMcz57o4jKuXSJ0HYQ-zABRjm9hPaQotUua3fVvpO-yIJV0fwLvJjj1YdPeBvGfInED40LlXY5n4jaumIrrJ-yOw_xFcKOiDb7zG2hqlwxMw9d2zsSHQrTu8Y4DdpL2eNkX1umKJG2LEFLN8-t_XpM8SDJ0EhOdAsQCIsdrSMdqAqas8lKAqpzwQDx13rmjcx-CQFInDLmMvSWkceBVMCl_8F3gwysDo_vMuX_a8Olm143Z
        - kind: bookmark
          row_index: 12
          token: BtP1Qpyteq4XvAPZwm02N20BwAbrEBo9rahiz30HNvTWE_QmDmZ1Kr7jWBFtTNYPOa2flB5xdNJ4-sce5FnrPzsD1z0ufx7vDQHLEXTFKefuzbjuETHnbV8m4PM8M1StGD4GO9pffGuPq-n6u3MDDC5mtwyBL4NExqwiU98DLebZRqwzwCodadkEf-hGuKJgmcQqM6O6_Y-ZKc6R29FOdRoQssR-ouvkeL4TOVadeAFkNgt25-bZ67uHAqiP6D_1CyhrrVBDQDTgL-Si6Sm25JN8ksCCMlxu3lrQY_0zclGVLJRMrcpwhs8cnD_akU1CTB4eyHtjOXu8AiXwalyfggR5ZZ5HKOMWtLyD41LUFtQC1Qb9-htX6e-kzg5wJca3FqR9R4oh5gZbPHRhWaCbIx1ETbPMbJTLzI46eG6s6Z7wbFAMR-fhBCe9_cUztct-WRv1P1kXyraXw1I6aNHq8ASDb0kvyA6daD4i9de_9uhDiSad4z4-Ct0CFsoiOEHEqr_JLxMiYr9R_JRXTD-H_xmkYaNu9E6aFcDPniG9NgEAQJqSuQGp-Bb0N4bqZd8Jl1Rpq8hdaEYAtErSdOK2ZRwAj4M5DHwN59U47OmC_JGy7znR0uSMk0I_IQJQdb00-Wwt1eGVaR7vGdEGcOuc-EKhAdm3gRotPv2NFwtcdjmgfAUZ22bq2xNjc_ANL97zMPFFU6mBnjxokwZSzj5D
        - kind: next
          row_index: 25
          token: BtP130za7dtGAz4DwnffVDmT0hJ3ZuQFBQ51kfKbC2TF8uzgnoGOx2tFE0ErRU7q4fjSna8HHCwoT3o7-Yts8uw_qNfKi-Mq_2zxB7pkKEhwN4P6yTNz--hKlRPNBo5kyTUVGgcy4waE3rbW9yeI4KMnfRrqRkADihwGPTPJBQO5FgrIWO_0NX6Ghfpli0Hv48c_BJ3JIGBLa1sZlNIYPCGK8zc_R-UpjXYHBcMH8W3AcfHrar1Wx0qdTEGPJExcHz89MIZsj1PBswXJYWZ0Q499XUS3Io-S3h1eGg3wOZypXSdvw0A75cmiUUgy7G7jJlzsFzDy9dVoG5udv3ztd-NNl7HzsHFbvx705BiApti2SwOA06PNPKIxM25MkkjuMi-uR791tg
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 4
          token: BtP1EMKvLCJQpeFBwGmY3WLnGD4zroUzVc1ocaJDglX_fym40LPnsyY3ChD8aG4eDm4wR6tvbzUqCIoyXWqdtkylecQlqJHB7qmvYTBR2K64tO8ob9WsBV-XDPBY2LawjvXA9xOzuJcOSTh1VbOTbmZv_qWI0fwTQnwga57USN3w2XdmrvwOdzVDsrTtMKBTghVM2-c1T73Em0VSGDKUXdnifsuR7CVUs6DzHNoU6Heel4avN-5h-qtf39Is00DHegjjrbjAZWOf2eXepZbyfe0bth4R5b7m4ULr0PNiPUr8vpqKFMMYbTmSfrNcSqisNueEsBGXuHmiIYs7GTNL4YJwODMYkLj9jI0eB2XJv_xbNBfrogqQq4fNfLFsOAOJEgNhDawQ
        - kind: bookmark
          row_index: 12
          token: BtP1w9yrZaJ85QPMoPRzyP-7gkBdSXPVZgDJhXOVxT-r2uyo7PYp6_yCO9o9v2IbZZV-oFWH9cYTCzn37bJjiPi7uOeqDuvrWlzvE51fUm2_7maB6OKHTlFbP4xh6IHEgGMVtP-WwUYR8RLdvdGFnqlHHqXjT6Fi0rkUVmaRP2dmsIXhIwJTgVNe5BIlMWITG7ldLDiu4TpIOR06guXnY6Ls7BdEgh9esU93lM00vgfP0V4GKTts8FhC0vcoYnOo-762gWcAd2M82fn_jgKWtw0XX3otBQvrtSR0gh45j2FPvq3FEpInBC__nQdJ4ME3nMgeF6RdcwqfA5a9lR3i5Pmvsp5p8hsrJlsdhJAJ8yz0Zm0yCKvUQjCtP6I2u-zEOZCVMPpcU5GMR6W56nxsVgjyO80Qm1R7f1VJo8ZKnsnW7CKrZ-t9xrK1FSu2DB3IsIfVsb0dKIPyi7BiuzogbLo7ldQm-gLQes0cBIq_vAsMxqGfSsHp3ArribqQ0R5Dj_k_skbgwznvsqPYSjwI-lvt3N0aqj-LRt3XuZcdzxfZdfDFPuWF8GLJdEsBvuv5W-q49x5koCgo82MXJpGGkkSuBRjAtDanEQLidvW1CShVhCZDaM6u557tpJ8ctoL3hOMSQtu4NO_fCCkfgPffJXwaQYLR4zJKAOh1TZIKhRUVTpX8
        - kind: next
          row_index: 25
          token: BtP1j1qWI3aBePD0OE6HyuGWkYCVOoBGiwgJLdb2hj3KvAExQA0zqxP9TnN5B8S0KAiyLe62doWt5M9RYaBCvko4tzHhr5v3aAXrfvU0rMsWe4FFwMQM9ZdBZgzFY32rSYSekaIuAX1jVhnS6buHOMp9va6bf7QeRYQeEGexYWz0sPYSXvPyWK2gNvzHySrNzpFqDGCHPL2MGUnS1NC9P_eHh0d8pZhKNIwJZ6atb63eStr5GfCyHcHlTPNbwv4CT49gZWoRcjUZVjNaZa_2YZVaz0oNPoaCJRE2nVKhbKcQnSuGhGRcRGIplfKSW25FDT4ghEyPfHOrasZMZ36g-JLGgHroRLBaPWJY6qfrNViiPxIRGJ4gzUYHiYIbZnV0
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BtP1i_yVpzmTQUbnyEKYEISx_VFrQLRb4-oAZfG7rfijEzqH0w0L4LC8TStupZqrR8AY0TotOkGhjq8myJlOrBXUSFIqjdGA1IeCO3kYkPLU0SjST4ZnZXVQ_nZAKJGLgMFVxZrBArh_6E3o-Y_-yBJQtMpqI8ysV0kSyKcohdm6N8GcVmTxuaKlIQ4UAxrMs12gf9-VqjHXTtUMsqxhvfkuU7QVfM4m7egcJg80rc_SZ7C7B2fVQzwUHimlSqOCtxWS7w-lP8ZHGC2zD7_hmJn_p-4ZKwt_Ot626lz2Vv51kdc0kwmIOXFqOEpMWqNc-U44oavyuXFAJvDlEJgDsoKrXFd-tIZ1qkkV453rfOT3
        - kind: bookmark
          row_index: 12
          token: BtP1FoGo16nu59vAxam_1zM61kgcgqFlPCO9RBMQSAIy0uiGrmpOZ0X82cYgycGlOsAwv_zX4j5-CdBB9yxtdZZhYjzkm9lwGDea0DhyUXqSBMHsXVeL0aPOxyU3sl0nYfGzcHPye5s6MheQgmVqJXo3ngZWV2yubKWawwfQIxUlSQm9GjYiPuHVj1DlxcqLgKaiXqwVJrEXYJyUOkG9Tp94Wa36UmZWWOnx5vtUdhGyRIAtCTm2fluV5EXIUKhfdkOJHC5v8c7TixWmFrg693Jb1dUjSFI5-HJWp693dW--tDoGuvwpXaoLW7jrNBbcQ2vBk109-Uy9Y48ebvmPmORvbeFF97vHX93rEfIoxfxAM-n3Ak3BboG35gMU-FlYjyhlN9Ft1zLu95TPuHI95QApGBuHPweWS5w0S3drQMeLPWptj4itnh1wLymSljncuKgOKaZuBDxOB-w30voI-ttnbzXt0k1xzBTiAimDNFsHHmJujOAGAqbp-RWfrvfQugWxlrIGJIaiD2qyGFvRNsfa_c-Zo0YZ-pOdJJjf6d8miVhIxeGtSslQUm2b4b7sETGkG4tI6maydUpf7xqTJkrJulM_AlB65anEluP4Qu3kcHmT9DeEH8XtZGnzCAkxVUOZiGFuOAgGKrU5PlqKafAEFyBeTtUq3ty1pHyvRV6LPEAmnkhTI4jC153rGTlD5wKQZboJO2nyBQ1R5KwJKO2SKwfGksNUuoN_NVOj6ePy
        - kind: next
          row_index: 25
          token: BtP1TG2bBO1Tg8jiScmAQx6YRPI3ddiIFVde74TTxtNdiKC7IP9RudLaB8Oi4fzmqPIYgRCHEskt8WWYeVR4CeU2u8Odt2ziZKmG6mBqe-yxrvd_cFplLtJYzpSgvbPbXhJs08ceohCRo9IM-FV79ckAsRthEePaEf1-BPBTtATpsGcDhzkN_dEXaRbBzVneaj29HQgJ0XArvY98592qjk7NsstGEIa_pgxnsP3rdcede-SM6VAKVgnXFjhIPZ0VMZLuTgqTOv1qz9xSWLfwre_qv8pEa0i2q7N1Mvr03uCv_QQ5Hn0ElUUeALIZrrvbvTd1BNIh8aDzZLs3ToEo93CKrl0v07EBsi_wge7q7ZamYIyQqRx3tbOFUkWs-7igiI8dd1JyIa1HaEMfGkgBttaElOnm
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: BtP1k8PdvqBU-wC6sthTkXpem2mcA5uCsZUaiX6EO_zScwW3mLnhqTUNbOJphQ1jY7HJXgTuulaMeX5cxNbMutVkoSGqV7SFAW-Ir3q_HpvSHta93LF60BGRgFPhfqksj7G2hji95xsGXEyYlfbMuQM
        - kind: bookmark
          row_index: 60
          token: BtP1WU88T9NQW1vrJFip8tj_VL2xpKaiIxcxKhLmu6Hvwh1pNTDRrYNmRMGUZYA5aTVAQnEP_QWvCQ3lonUaK1qlwLe_NitrqCtDxiA6XjKkw_hcurgrj6v1YiQQ9Z15ahM-1A2Ep1_n12C8jDBkDTRGSZYnus1Rcs7266Iv_F84zEnO5bahQiLczN3qhHzc
        - kind: next
          row_index: 125
          token: BtP1zJ0JCeH8OcfvXshLymhyc-o0vnXQKAbr0niMF3ZSZTZJq_nJdQMhpvsoay5ltjG6hygmu9OdU8vhFiptJrFObMYsCqR08eLpWInPRtpxQ9-lm1pRh4g8s73PjRS-E4s0U6Oi7TNAfuxtdIIgtA3ykN1IAWCmKM1YGttdvSoaC6AQrOg4D_dQbm15T74l04HCCenNqqbq0dm3JDT_5JJX2R2foJJK2IDfyNrzsVMM
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTV7lxOpKJwZrF-eBt7UL9uS7Ly1qfRmhvCyUQAg0FDaZciadFSHIZTMHzwS30fj5cJy5zRQoBzp4iDmQDOa7EDvgfp-SQX01JLox4PQ2e9bPSjoZ4rVDzbduBNrJqI8yiqRzwCmh7sP8e6MLTHe5FrI7TtbXr8Gb99479Yq64FfzjBBXJ5o4BwKakxobjQJLmG_1iXnJ_-yj0Bt8RhEGuRBXo9Cp4lgbKq8RbNWokx1_rZVKJyEGi8BF6tRtZFyJsSwd_P3px1o7DeYgCDsmLApuePRJhihyoaKPOQcXBz90hp-qSVlR2lmMeWrV8epqGK-KFMfnu9yTmrdhRz3JK1Z6szndsD9Qj3c5csAx00cE7GSOG6qSpwz0tNQH1s9NiUbRn-9lw8fg0qnmjW3jdeqNxO7WTM3gOZZ3N9NW_yuTjhrV-1RgPgQzuAb6GZAZdbIam64P-e0G9j2aOm0X8VJP9R6funsF14gykMeLnDgMZMuOFlsq4DvLoIVZI1VgixFQCjOTPhRkJ_Sq8rZbjLoUHuZMLJ0Cdrf4Yy40bsbp8ZYZk5lZLurZXMydY0YuQqGdgFweSUn3RBQZQX7-SiT3-B76UJU9hUQKGC3m409h0Q8T-pDcCQW4CdTnyyDTk-1c-ALANDebF4E1TzjHiBT-7WMcY3CM-jJIYnKNelK4iA7ROjHS9UKp99SvW4gCFNzTthB8LyYe1_upnyupD8d-q2FeXCp79mCkoOcXUL2X-JjCi-AcBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BtP1M7mJCFXgpaPyQNisHCno4yRSZh_AumDvfG6Zf4IgewJU2nkXhgTqsnIqLmkzm4FKmXBk1xztOEKaK1s0HQBPV4DDRuk1AeJb6jCbHfYh3nt8Nu1zjPGcqbAAvJLTuwnT7AJYM9F10pfmrEzb0aRfklM2c_QgDMsQEd5EadNNpA4u1-ycOB_BcNeqXs1NUu5lh66b-BNcGz4WTUYKRdc
        - kind: bookmark
          row_index: 162
          token: BtP1EfwoiKzvVrRroiuydku-6B5vBkBc9mLtS7jc7Cvr7ULQqUepVdhTlo7Timno3MaEU5RwzZW-Wn-_oG8JwGFKHnNeRVkuFnypUrWLd9Ox4prl8j-lr6K7aBHUh3GFO7UrkihLXVqoU6OLv4CuSKl81c7xco_DVSPoMopi0hTcnXZS4y2OliHiqoSEpUa662wWAo7EN-ooODjzax0jqbI9vGdmQLjLes326JHgPEjOsab-xAiu6R8NV9bwhAiFJmWLQ4XEDcJOO2KPAjJcy-f9JvwkgibD0lzozVZ6zqVi81M-n52-_nnmtjZAFTcLB-ypqP7voe9nId4aciKWrtz_8IHlgZS1fOM6X9zxfTwCZVieRqCCDB_RsBZyNzfqg78AVbqAU50NKl0HZ-0Vx9bcm4V64OJUpxhu5M6X5tyzyfdSLIrpi3FUCwhKzFeaoRIg8A
        - kind: next
          row_index: 338
          token: BtP1Fz4QhFDo0CZs-KIUePGmBT8s48HnlikZu4zRpIAhleC2r9aMLXKiLPwrAIsvp9L2S9NDQxOWQRQ_TBX5GZJ32yM2133Kwvd0a4jzUFxlK8pLbZG5WjVR8ptPPaWtaNlnCWurJMMQkmD67xA1Ze4I8id5eonKsxfntI_T2vcxBRkNQxPIa52jW40VE1CpFkeLJE31cq0UQ0dq_jgme1dPEa_fjokDnRhriXW119HDG6hqhoUY35ranyw3I-5IZzT64Q2ID1zOPsX8TnGfBsVXjZHW_lER09b0UrzbwfxGmCMP7gc1s2W0x_35-HY8Jz8Q8t-SRautdcrWINOJqw
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: BtP1ZnOEAVEFux-Y4B6gwyimlnE7YLLc_6qi5TPehvAoggvkvSC6Jj1F2FTvidi00AImgIgM4WqpCJkM23lYb_gDkNHM85TJD0KKSh1F7DyOxA79YXKrm7FWZ9AxunfnAL9ciwSl_Ha39zm-lOF1Gb-Eza9OldEGiHPJGZnYIWgZBRdnKmKRKKX2gAawcKUdgd7d8jAqwPIgCzsHjmAKETrFc5znfXZU
        - kind: bookmark
          row_index: 162
          token: BtP1l-SMoF-Bx36TDQgN-nf9r-uH50e95or2Kky_x_g6uQ41eqXuLGRSOS1nWfmGvGWlgpskv1vbZ8CfUx3nkL-pOp2Oq1ENstRMLcqqW4_dUTmg-ZNFdGYOcN9Gj8LMzqF9LkdxqNAzDceJFHBHix7qEqSHGzYO-qIL7tckrUiT9kDHDD-ZxvJdOKQBUvJ_EKwV-mL-8WoOpm1HSMm_DqaEJKjLhntE_Xz33OP34Jrgy5XTnRYj6YOKbj5XoTgoOJRtErqrwKpkzKFkw9mLh0i9lo1PlN2GT2HvgM2HvJ3PiQWBNkb1Y8r4_WvpY9w0Lbfy9y3mq0GtYHVMuHPBgEwvc6jqDU6_ljpVCLk5BnpdO7NEakJaFDgYoLBCt8UYdtw6nyJ2T0aI-gGVt3RS9SMyTP0WZwyL3Cq56Vuv
        - kind: next
          row_index: 338
          token: BtP14_RMRJd151QeDWv2cIN60Xzu76zkC9l_J3_MZ7m2lajQLKrXCXeupD34eyEuQOQ2Y9WuJKYcPJgG-cMA_szZMX9m3acH4R4JGtbUXNBBbj9lqc1bdk6E-fTClSUKJ_xtAV_p2hq33xA6yMOj-gd3iZO46yy0SLKdzzJHzFK8lPvf61nxP1saKFnkd0xIbPMUan5tg7jRUKpz4m3j4Tt-5RDBPQm_ZLd8fgLmntbs-E_wAIG-Luab4F-ArmEhYTZ4CKuRsWDDGsqEWS78Cia_FH3k
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BtP13K09W-HsLCxhC8OokEZQAiyh6LgNEX4t5u6ZgWfIVJMfC4NnnQHFziICfgqxFWjpdVGGTjBfgsFuQPq4o5Czaufc5-3SiBp-OThY9YSqypKGB-dIsfvQqSi4Sug4sCTtTC-ICwW91pzQ27a0OHYDHZAcFP8Wnzeuw-G0zhaHZ9A68ayVTlUHGzZwjur_Mn2okX9N3q6qcsouVh_HCZHcjS1QKELoKr2UN7WHDYSLFVZduDc_
        - kind: bookmark
          row_index: 162
          token: BtP15IwSopNwpmBBuU24G6YVUgNLkEInPB0F6G_cop3GQ__NN_dGHWAFDQZDofF1SZlbsu6o--Y4Io32gEPBaZaRXm_eYlbY3NDowZiIRacuKSnp5RbbWGNiLK2UiSt8ZWS0GyC6DpsQhbj3F3leTtvon3ZtyKs0QAraNqghu9q9e7CI6cZFjidJ-b0INqxiY7Q7c18ZuLKc_PcFjMjlQy2DtNQmPy4rBwCYcjdIZjU_euGZ2zcieW7e3FPCQx0XwCyFMptmuZ2sXGPwKgHrtl2Dc2qi1tKa_OZORvTYUp_rB3WhNmZ4GvVn93WIdQA0Gji8lacrrIq209-8HTiX92LtFuj93q5_9TEp5hg7nXynXTjLE0E6NHrwI0W5A9vTMuDXBSEAb1oAFO985V8zevNbde_lsXN79Ul5-b6aNtqB00I
        - kind: next
          row_index: 338
          token: BtP1L8AXihX3-VIzLjPYtUmXl884k3NIsf7T9iUounEMai70mZZ2L8WLa5yKveVyblBPZ1B8PmKawmAq04CrQdJFs8YPV2uAi7zvCfMbm9Tq3y9PQlbfWIaZm7CXw6ie4OTmVWBux-AVBJM4zqv8Ifnx4vjRzIYoanHH1bEmBnMzEiKiYO976mNRjXIQSUF2INgKqrtMc8PjXrcV6zs3HMitx-rpptxH8f6a9xRD9TgM0G8_3Wqya1EjG8BqgMvsxuz8E2guXVy8PAUeve6KfJududgYoyKYWbf--is7
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: BtP1rWvGvp5ZgKeTi04UQvUOXaX-7lvacI7IZgJqa3Ud8Qfx-43crZ8TWPf85Fzi4BqnCtBRITOnwbMkwyBBwgOWSuSPGPpP8edcsHMwukM1Qe7l5ut6MWQ7L2QWr3SxJr9DEVihfWLAv5f8DFLWld0rrLhFS3S0GuVT75pbbPo-0r61BCU64PCYMgFL9hucUfrBkQ6HJ_O69P-bltjjJUpDn2Gq-oh4qSNU
        - kind: bookmark
          row_index: 31
          token: BtP1kCGULBZB-iuk_DY1QIeWfRHwV71YVJBlo9yeKE_45HqiVuHKc908D61RhIWcAtD1Kk47gygKL3vTu-DkenZ3PVNUMPJDklmirnjB9zl2QQpofePJeWuswiAveKUHEDqTvSaRglDMlXUuWnG7VHVwEBWCJ0smDN6RLSJoK54cSLSrbbR1-3jYB6EkCt60WV004ZUKZ19h9imNv3syKDQuvPColwGPbxl8P2Etd6NFD-ma7vthZJhp6qcZ10uD-my7JaTGqnsj4cAw5HGGXb241_hDuDgwlZ9qD5cYHVn_OuK4G-n-J-Xk1ojynqrloew1xVwtLM2kq79z1KnSLMJhcvtYv6igrlo4yPFcJYkkj_FbRRJPl7fHL6GnwadSZATt_AtdeMhk6SNJgvAOcvRMMPLkEDfX
        - kind: next
          row_index: 65
          token: BtP1XrXoPrXMdR56_8axyiVnqe4iK-34gmi6UQHNFiZg_AmPuQfOh72DaiUhEr03u3UCi7bIQtkZozRis01MLqDz0Jg2uz6pwYHmeIXbmCVzOb9DkzBzPObL6NTouJmLAiEGzNBrIGlXlCptdvMDB050WJGB6epN4waX2_Kt2EoyAvrfNpdBgMPPe6X6R4dk9z8FFf-ULKU8OGwpUX4PNsds983PVCwHdo8jlKha
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3i_8coYfr_L1Wf1NtVCNnt-BQFVOJ2nRRzJxhbJaXF-kRNOEhDLjPEV4TABcF2iICbeLDGUG2X3XJL7GT9gqEQo4cwo_OGnozbwe8povaDVVaoSzIJNZq9sCAn0RXQK0eUzNNREFKHJogB8NRT0dYFMDGbSHhFcBOLmEYT8_1vrGm3FHd_X2HQA0nJ85oXNA5V5jdo4aRBdLRqOmHLVXdrWFPNZVUW5qckA2vne4Hl5gw_4Hnpfy3uOsbkS1MCl-WwKB0_eEyir--1onQnmlsaSXXeWeHWaeatRl3UHbxVKw8aBVobrDJEeL3_6hiQzb48OvIp1un39JrCZwMbrTz8wMc02V4zbsF-GTCgFpm_09yfUBYSv5QyVcVMThatsNtQ2qV7ub0DOZA8a8NIYxBsFJBzo7n9YCmO44k8DU6aMdI449WGerVf6xFoBbpZ45U0DZUtS3EDeKMT5CRRBDEZNCfybWTRXkPMVMQbJNlSFm6u5tJRWO_0OwSkQEeCMzZ5DV1gDZwdNjwUPfZlMpfs-zfxZIP6gYelZu-g0LbLjv83xLOuH0GOZRhy2jfxVm09MkcBJzxZuf9x27xFPPrdH_EZqvTa9Z6mpCp9VhS_2E1Tn9qum8Av3lFVJSNx-ZRFtTBhlfNRQON
      tokens:
        - kind: next
          row_index: 4
          token: BtP1_7zYbDgDwL-jG_e28AAfwH6_qDSwDJaRl4bc1UXYaM25yVDFXhSE80tTLp2vxkkmRxlYLvPjSzyuTZlsNgBxPalRAAWFFiYzZOu_FVetcKJH0ZDWplEA5RhYJOGEZ6PmWhDrXuInFmPqHn-Ua2GxgkVKGgphiqZclpEqHBiuycUg47npil5p9_WqgH7LVH_xrUAs2oaZHC8VtMHZ-jvm4KMNdwA6VfPlRxiOtyRrgr6aIUsNICaB4T06Z3svXG1LynBtdkYenCjH_-QUXvlCsPGwLvXKhV6t5aS2LJV_DcMwx7qvMpfPqAsvynWAoQwIsiVOBSYmHMXZCENnXq905QYgNE6OA8E
        - kind: bookmark
          row_index: 131
          token: BtP1M2wAd3ZJLc-GFDfw4KYO2oHnWB7lE0mn2L2ZhlUgSp0pSOg63z6ttyrknr4m-NEHIFfORsaJp1AkWClbmQ-INw-JFwatZOei57zrFCjU8S1lj2v5P7PdaCc6qwj3RWL7NeoaLiL2LpW5PbrPmw4xfZjDcVQww16g1n0uM1RUIjmyV0lO5gH5g5ZFUSkCVvpy_wYIbRt-zaUAUSRumOZybbEvjYJBJdd0setUvjYMsDlhJYreeZIfew3YC5lsk4j3PidNdjbqH3Y7eKbmsXgo89Be4omcFBBO7SKht0Xq-DYxMtfQbepwVy7DP6kITRNrHK41UZC_repMvA66e_1irYmDcRtv_urj04uzrnrgSPlW8YHDtogCZHeAPQPS9IB6m_bpxPEGz8NK8StOmfew9vpuRvoB-kby1-Y9uDVpfYPXLk6kvAxgix5SUrIGSvqO-nLTdO8IXOmRvvzAJVlBnUWU-hgISYytMnZNliQRYcMFESGcBQvm6fq0iHMPggerVCHlu3aqd-E45uEkiGJO0QB9LOT_HaS7i95coXsEer-eAlVCKdQq-LnKRYi0k_oqXhZoqOplGXsCCyVnZTQ5h-mA4ZBfNavESpYMya2YOfB9eQaxpgdiqG0lSHdbPRiOY0ZcOdqatV8oRI0l7tYCrhI0DGmh-OX3nUuDrY0SaCKXCZb2XluVNNPAtK9PqbyfsFrMqRGehGz7NQHhudCeyqitVAoMRROTBC983IUyxno-4r4MPTp5S_LTd_SiLUJSm7LH0ttXTuyy4Zl8Es-MaxAZBpiUVMdU9e5PA_CAk3a91L9ciN0QTtIpA4F1eSj0it-ZfsUPbxcDY2bjMFimKl3-XNAeKwO27pSJwlYU7neg2_DuCvzXSzSQV8zjBGQgFmHa0p5sNBPe2SP1fC-S506IN6ODIIYgF-samEYfxNBapvXbyey-2FgvQ14vA379hgE3E7Ybre6K80WQ3QPvqxJYa0L4phCnfiqiV5tpg7onjYFutwSbeytcoCzpfchpJyO3IHtqfB-5Jrizh7xVCUD_oIg8tfHnSEdICiMWCM7h0xQ8eFS0qX6ywikjFDjnLQDxHZXtezbS0r8qhZxHxwPcmrC4_yGz82xgSuy1zrwgmIq06TxV6bBKIE94_dHsSsThpLcxdmwAwFroPjGJ2MRZbg9raFhejxs7QmJc3oYPLvZtKpZiSpAF0muh73hjdqMbb2SJ51N15Eg0LDyOTIgjKh5ic4FjgS7BGIC8nxoDPx2dc4F2ZfpZIYiMgWXpa9j8TYAyXsbV3L_0l3d5Ew4jg1mv0qatfNNSkrJb60OW9xUl63qCkjSZ4LO5Ak0d6bcnoK3LNjuiDJ6-NScw7xBrdfAixnk1oWZddq5ZRTzPcFWb6m0kKkYHeg720H4owbJEXRGgPt_PP3v994XqS9lWlDkvDIDQ6i_3jSE6u7dF9ITjvtwZTQjZ7f8oeFdqzK290URRLj-zJ0i0h77TvcEmJ9XLBISgQF7cCYXpE-Gz_9-lZaXRUOIZeOCJ3Z5amsSTVyaSIl_jcg7btavIpl5ucfz1kDR1oFVYJOpC3dsNc3TH5YHP2YXZbNIuUlpgp0VmjiQDB4Uw212yL_XEygVuRe5qEpL6x2LTSfWk06-37m3w2jlaoAgJryuVnBlajpMz6-dnVp665JCC2u7zv7vsvHNFRr3hVFlUGN3K0rlMqBv5QjzL4mY
        - kind: next
          row_index: 274
          token: BtP1M_2D3eVh7GfkRTLMELi2vsf2pAYU5d-iv52Hea3kaRq-4HWHTZUG7aW5djvkic_PjL37yAwQyB1tUM0iTdRZS4ZVrCp-tZXfjSTAeij0QhHInS3OThLuAJQiC2UxJW_4zpgOkFcJ_j__za9lC9YGFdzcW36zOTCHhfiiiuum4Xtqz2wPBthGKZH1f0UfHMqs72OI5aQioV2s4wRkVBplnx6NeXf0_wipRkA3lUZ-9GM2G8DZr-yJjb8AZOviSzUoO1JdCJeUkoR8bggDu04e9jPdKH-BDPKYPC4VrIAXQSfqZlmEUCUi7R4ounWxUsb5T-ybPeVhcaFVyUK5Q5ocv0KuFeNMfOyPXit7B1gH8qk5-m-7Nk0yjT3y5OFI9pskUA-NM25wQ4Cv
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: BtP13rzlQt-92HUkf8y1l3CYbXPmWPFJ2YK8Lnzi1rdB0pcdZavQHJeqlp0czKYL_utwGBG8oKaIGHE_OqPwwTHx168DijRvonXu9Op_WqseFKjsdl1eojFq0SkungNIhSyc8-AS-YGPlyAUtlD4pwJgZtl5VjyvCw5wkwQ2-RDAMc435uHbBCz1K3-3RwrM0P16edqV2LX_rCZuB12K_aKjyKF8QoEclpHANv7f8g-N4MrbDl2_wG77wlZLKdoirOKnFlU_CtE
        - kind: bookmark
          row_index: 131
          token: BtP1QTC6Df89DdGXic8edWJhnhDS7PnE1VJehisD7NGq_eiUIMeMqw1dyr7Sy-DU6syjYlzbvYKEfL_7lRGQ2-9WHQ0XeJMHZx8yhHnOgXfJ83AnU_QfQNEcnXS3xjh5pJm9k3YKGvl3CPqKQZqxNFOH3laTODZUlp7yo5_5erCEZ_b2o7Ye_uNCnSBhl3BGUmXDYAVRlpK1yY76C1adtBILEKzcdnRSjgWWBZixXC7702cIBl2V4pnlJBKbVRxFwSoclnLZrMxSVbTPDp7LSYuFC9XeBtfjSOgIJv33Qb1XqFruxhjsTnI9ZS9EJqZQhzjJvYdWX_t2U7ZNns0P_nPznYONpig_PUv9mEQm6DcHgDxdqatJ7RgNrfieftvRn6RC1J2-0vFKIKYsMVjIj5oOG60PXCxRFBN-reQXjEk2yYZN8soYN-0at6H9nQalk1afYIH02zJW6_prtlqhHB1pniEf2h_3Q8uwi6WpV3EM8SmE69ESAth09RnW2AjZSKFnxGC-6537_YQGA530KInsWAz9nbBlafTguSywIM0
        - kind: next
          row_index: 274
          token: BtP1ctA0jh1MlXFd3MpWJdx42Q5gVc7vSkgJgmxsTrK6rQcyO_uEGERn_Ejl6NkeVIalxJQblbNFVacHL41sMrh58iE64goMqJuhWxSCdiKnOX86dgSg3tSrgcqcyUcGCcVkYI8PyUcqhaIytqJHvbtP1bdGoQWNNKgN9LCmGGrlRFc2gGxfG51bm2tj9b5FqRTM60ywGNUFyj4YFe8RwWMoqSMxDawstJ3aNJY4Z-WeTaJM5khEXlb6t9Tep8BYncUVSxoSsXcukZa2S9C9rlhDbKo79Zx369FO9qmAUu7AV-N_EjvfvBMHw7DLRwGlJFXSU_Qhncyi51Rw-wuvDnXfcsfmaB4dfHTjz-0
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: BtP1NNSYAKpAECs1ky5-0Kmcn3FNK4hcrlSwY-llIdDgQVMg7MOF7KkFTnZde4eiWlvwmC0zTR0RtwuFO0debFSvWLj-R1BIYS-qQ3jCJlEDXoz4cHcFqQuhPmVJ-tBBVRU2iHav1mgD20UwFEHXA72P9p9w86aulT0RaRwVbTFk035jBFFBOLx4VoJueVwxyNebppiGwW-RKpW7UM8CPYQ-KCzsv5NOaOUNrYYmbT70TRV14R9MRynRoOxV_U3IQ8LpoGhMXxf6lsbPrZLwG5iXWLGFtrNWT1iT6js-e1Lxc32X_y_FNwo5ADh-u1w
        - kind: bookmark
          row_index: 131
          token: BtP1j-8IguBF8rpgo6PuHH1YBaqIK10KXJ5OlMsMzLXC5PSpmouOhMyKB1Yyo9gcC79tOvZuvazKzhyQVu4Yrj3Kz_b3ftNyfhLzblYIcTC6c8rYeHmAN4pPL88d_q8E5SjIxDoFRlkJw0I4IhmbsTzylDwY5G90KsLXpaWo4N8ZcqnnLbA4qUCq-SWGS46Px2POSQcljnYp4MDRl-ogKTNlZ-AsbcXUOvT7YmOw-_qmddiLePX0WPk5MoJplIz4ILj-WUp5q5sqhS0lbf64BMWi-8wogv0Fnt7Mv0VD5PZlaTm3mnBh24k2sDWb0HEMI_yZbBm5KRmJCREGR9c1lNmA9aArXVPwWLlQKBUjvpQ9TzK980jSfMI3K5TxZMJMb8jTqPGxzXgJgxwKxVoPULF7iqWTCSLco5pwmDkHECWp6eX4FrfEGhimeGgISnZkfYxaQpjJEOKldv4dHXtdiVf-T8qYBHRXpnULcPQqcBw6egpZl-QV6zilxQo0bu8PMnTYUg
        - kind: next
          row_index: 274
          token: BtP1fXjVAJIM5mo6WN1A8PlKguQx7e2ZRwLUpjQMI5FsVMb0-FO-8K0wqIHAnjN74QxIi9qEEPmBxxyYrhXUO69sAooNTRfZhRkK_GU991mvbS_eXzwzysQ-XDiFXV3UhX4BEU0mUFF7iWV50cC0dot0eOaJdfpjUazsuwrZdYnAKZCrVO8ZAwWrjyOLLq65EI9rnORr3vnS9ndUOUGj41dACADjFKNmoV0Msv3zqgxoWJpj8pJdj7ELX2pHwKsZ84XrGm4foBDkovbeg_bXWablcrJeXrCLUUcxUtsFzwmlDiVe9_ihXgFc5sOVqhqYQPY
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 4
          token: BtP1vMCAkIceUQgvVaWF31qlKyZMRNbovI66isbUinT5Dc4eFesKns580QVTE5AXzguVkX7sv0ljgEFRWGCo8WS1-zErYgoyhTgshuST4o38KRq_jFwsk4EHIUUmpoK3vPIXcCNmr1slcYtp4IEavRQTy5hduMtQfDr63MF6ag
        - kind: bookmark
          row_index: 2
          token: BtP1fwE1mjemrLfCquerCEd1dxF7az0BCM87zTVKC0wJ9YGk1vXva_opDYcIrOkugbGcIj6PopEQVdl1HhIk2m0EqEvJW1bo_kxmNl3jGTcJP9lAiTs26UYW5-xFNKygCNTDYb9Q-mINebb6jNq5vIENGZn3KnB3crfzei0OCNcOyqS50zVqaa_T4s44W9tfbg7glk2RbQx1HIxjjcji12pJcNdTh_Tp8LuLqvm__GdXMld2jlnXJHknMg1xmQX1CBfdLV33ywHPyvk_VQ
        - kind: next
          row_index: 4
          token: BtP1vMCAkIceUQgvVaWF31qlKyZMRNbovI66isbUinT5Dc4eFesKns580QVTE5AXzguVkX7sv0ljgEFRWGCo8WS1-zErYgoyhTgshuST4o38KRq_jFwsk4EHIUUmpoK3vPIXcCNmr1slcYtp4IEavRQTy5hduMtQfDr63MF6ag
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNCyHVFD_Egg-nZxWdEmk5Yl5NBJ4Rop
      tokens:
        - kind: next
          row_index: 4
          token: BtP16xVveK3cIhHlQTMOU5sZbZDbDUxqMwN2V1jsRmbr_5tOlFb1WPfriSHaJjqtanU1s4Sx1ISwf1TlRoyDo-y6Mk8tjYFmhtgOTUla-UE7b7spyBQjOb7vvjgPJksgBUdypcxhDRVQSPwKvUrBE6ocWQknqek0sMmUAB9OLG37xatYywYaEt1vEnOC85P7lQSlwMUmYH42I3ejRfUGX6ZlEtAutf3xH2yN7xjcpvgCPrqXMyJQoBHLspDl5WLVhrX6akyyiv7iJI2tkwRzmVU2ofdgCYRjEYsuuxUxQ_e6NbwRQdOowMrMAq_ZlramRAc_mQTgapJhTARBxeei0K_1jJFhpZ1G7JQ2ckpZuZa-QlSxA5mdNVENGbpd6sKvwB6cTexvkaMPIsreuLoLmiSO8kRKRZdYEQWW8Gj0o1i61G2z--8rOVmBDYtoNPP8iQAtdar2NnE8s3JL6O54iNq5ysVzurfkU26IL6KRff2O8unDUWtgbzLg8J9HkPvKvkjLRH5yIEpcSqE-i57QpzW3xV-9_GjsPaIYrWRgiE5yv1QqSyWHaACUGFqa33NxPd-DMOkd5ZoB58sbP5hNiVZqUyalk4zCJw1ayC7FwVUBW1zVrLJO3JzUcc07x8hEeyCgXvr5MClMKES1nmd5JZWSb9DEoOPc2Lm9c2CCEropQBEcz3VWbYNZikPi2mkZKyr0LijpA6Jr7O4t_EtJDRPKfOsGUylV5h30CXVPC1It9fNlkM7gnwMgHl9XtP2zKHuWNzTWBRC1uUjW-4NToborT68WHScAm5193hDfKti3kzbSi_a32f9dcZUxWBK7kQ
        - kind: bookmark
          row_index: 6
          token: BtP1aeCpFltw_O1y1jR3mh5kHNlWq9TcHDIu_AI6V8juLx5dwuUhkTEPFjKZLk7MBFcTmxLtU2_5U-z_7EI9B_CiVk3FHyPWm5YItZbk2b3NQPB4WB2_W4PulvMBktEZwJZfDcKNcTlw0MTQ5olZLwbLl0OWOMMTcETKcXAq7k2cEmf3NE-9qVAtgY5SqKn7zeEnbQzhLlSSdBBzu_OfuU6azp0fiFet_AcoiMQ-MpCPuAYQde5fdKW0fGztdE2Kgz9ZNigX57oEysDusU5-oIHa41DzDUJ8ICIky_cuMTXorYszGnWBeuUshg2PnwlPL-wJN7srFPWPYW70JdNOTohRmFVnFkZEV9E-7gP5jzU-4yyMbrUcP4FYrqHQhXu6BKyG3vnSIk4YeLrJe2FxI9qVX1WU5gP8ZyVY_1Nz9INYaD7PXFwumc9l7WLa0c7MrdvSa_olViikex3iLrn-MrW7bLqHsddtQvEWQF7itDe3FlcO4u1GZb7YhHGWWgTQLRiMqDc1WY6m8hZr7D4GDKLFDb4obJPHpu6XXvwRinm27Xz_dHqCmtbfztdIisfLZPoMmBXJc6t_AoIvsJhDjStNOjjxIbe8DFGfeqYPFoAN6DAss7tMB7MeHR6BUPymKxxwgHGHVMkA8BoFTtBcxRERxXam7wbly_mq5GE0P5X5jpvnKnLDTwBfgrJ29DGmu4m8yGKddHfXW01p8PPMF9shOrfXm33wZ8sWNvD7fDNXf5XEtCDkbAQ5RclGk6eUmm9wvm6qAWA7PaiGvjciV-4yiqKEL_ZpU98Jlu3ctNQc6mP3goG_OPVd9pgy0YLMy4Vu-ayCWCTiijh7fp2m2QkihBTlZgUFF6nk8L4AgNfVZUQVZf_1-xAq034Ren7iYGM0nOxuIBfoRryPHzjxHkhWr6plMOhirqod3y7pOVuUmsgzG46ffLd4yQaZnwxTA3f8MQNyk6h502Eu_F3eMTexJCeXpArlVzj-fgqH7YeR6DyK_F8D-Pdr05E-zPy_CrTAPaFKfKXFaqbSuFtMeJDNtCsP7DOIR2bKglz-zmIl4KAwh44wovKJamtXyh0u9c8375RfzguETUYVDa6yHbGxas1LDMIrezMGXucoI1d2sgj4i6D6D4eMBKryIYLOh1zI7HSwug55BDdjoHWm25aNLf9JdXosVWc2KGvh_QMhcooWPmaqKo0yOOF67EpZFJPW9ZFpoRLPQfPQN3ULRN5cLhIoXuHotN4tojntN0H9UjR4XVAEdOcMWCZ1uC2jC7asYYxq4GUoDeap539OHBrt4MOka9jO4JDi_KaB8fv9uePQVPf4mVlu1lhF72pCEYKf97JqdcXhoWoE8eUBsKX5zyzIC937AK_6FO-1SUlgBkEDUH8CiGbalG-PjPficmEbhuby5D-yR-s5BEmLDtndgJFb0AC9wEh5hVmnOQrnUceDzb8cJkiAM5qdpuaV6JI4uqBDpl0WG74dFi3AMc1EsxrTd8rJgdgewLvBbwekfVkqFKWz7GycFhVYt52y9aIAVvCM60vaxst2FVE28qi03etspqAGr76lJgqtVXzsiByK60iaWIDIRFg6TWI0xjBsyXkNpOvuoy8Bo17AZbFeWvQvl_nqI3HI7FThRkRcu6SY5PL_H-ECsVIZQipQucveLLQdT1tXc1lUP_TCs6yViKeqiNfkwhdKXFy0HC5Nu2513iMNySeLxWYRdqde8AKrkQ4nWV6q_DIbMXfw_9tKXZEN7gcc0WOmyaTuWPcn7WnkEWnk0Fu4gW9OfpjHVnChjzD5rL4M8iw9lkTlK31nUSstxbzNlhucEHGwG3pYXxlTGORRdhlbC8Yjs4qYsnl2Oracubbgc6drpwVQq53AiFgTng45TECagv1_WMbpRIDTBwHkkXDw3FZRkg92xz5qLlHHQg53NVNrJsI0FkMMfV8eqd5xX6CjkkjryO32x0NUzY_MuA
        - kind: next
          row_index: 13
          token: BtP1NHXklvL886x6-XxoO87cyvK6P5k9p3TdOAfpip3q7kGshXrsElAm4t2J2egz2FBGbJTqcn1AWHo2zF2IbOmLxMED3i5hRbrKsQ9A2jB9P5-jEDwO1X6mkAtByVbglj4tzzPA45CQI3qvIv-5QwzqbuD776vISAEBCQIN48muQCTy9EM7VHB02kFolhmydsv58U-RkuiSyTBXZkmpcpHA8icYe9OqdymZRmcpIREhNLzj3kF2fiM4-Dik0dMU7LVtjA6d8zGUXSCMgzJk8iSthB8hpUH9Wpazy6jtkxt4oUz-KKh8tNd7oZjQ61kVWrcXcEVC9L6ANOZMon4oOGmLEPHGBjITxsEPIXkmROQmjz7A4hDGoncZUi1ucgvxSQbuRMgGcpxgGQ
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: BtP1vxcGDMRuwh1qK3JwwLlXqOB5a4dG3rq45hFgCFyyYiQOgsvIk2szRg6OFRYl9B8X_TIvIxsfPVF5ImdSxzmMKpoC3XlcrhECihrFS1JIGyuEBbRisDsPyw9ePKflwDi8Fpk4vZnNsGt_WD_nCA_8in3rbGG4UG1KTDPLSVDuKwu--n5H9LZSs_nNpS6Hv_BKD2-pG_ghQrM6iggjbU6yGL_Hp9n78yb_WF6oKDLwwxzlhwXc5VYYg9oc6ETkzDeWejEvmrrBLahB903Y4D1NQtCR8C8rB8Yu79XcvZxfdwfmiW5CgBFrXs0Xfiv74EEXx_rfupBdJHqkAL6jDrsg1w
        - kind: bookmark
          row_index: 6
          token: BtP1xtg6TLJzNk6yrkDW404CNe5WAZP6exJrt43z7fgZAaFEvqpJRwCbXSClWR6DoeQ5fC_cX3uzA2Ge1jY4GReaeVoDStbqwJCyij_RsmGlKxoSZURjlQTBdSOP-Su_3idMKOaeVGU5xqIJAEirebU5e51BbawJ8wT-0iJuh5K75iUDM0MvLk9lpXFl0B1LKLJjK1KOg7bHyzf2mV0aD9c0IdCCAWlwlBd9MRxA3ZeC8uL2-Vb5uvZZWlwtV47tSx5DbTjSFp5ERzTA3YX-4k4dKf_tZ8w3kYDG0RWvaAJys2jWbqaG7WTW9_iF7FrYfUTm03FHAsviSFDaR3Z8d7HLtczsBxPiBWIsV3xzQ7D3UAd_VZafPq1PlbPgRXRV5RyFwcdt-7VSElLKNtMVuhofhyr9eeQ_onOw3jkZoOVlxWnIUoBvJGWxTceJ3gsZJm1V9-_ZSpfDDTAxRcNTS5DlIf0ktIMoyQ-qpzZXSiTshFyNXsU2WE3vLWyQd86yKpybxGjCO376J_gH708W7CWQ9mm0GnuUlgRWaOfFgfKiiZZh_6f6Q61dYpP9SoffpeqHymeYgwGv90NDpdwiwx4RwgBujIfgAPM4Bz_kMFV_afLi1g
        - kind: next
          row_index: 13
          token: BtP10jGOxN4aeKu9N-FiKja_mC9biYrqMEj3gfvdF_swhHFzM67T3Qgjor73_fVVkjrWhVLJBbpkYdMm2jfJuK4w0N98YoR9_zT4U0fuVURrglznsY6vL3xPEg2yHhuCzbeWq_3voUsEc2rllcnYBor3M9x85uQzQalUbiQysSx8RIAw9R-GKvP-Hy0Pg05DZgaY8mFLP5a1yvwL0rHzBa406SBZz_opQ4x0gOtIVUBFNDHfaYmADphs8-tzzZUDienNUBUUQ84HBB90s0Ma9mx1F9RVpi_Q-ysypzRya7lJPWtqEjMiOhno_pIjU-7eZE8qmZs_cD-AtYWw0_IFb_RQhA
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: BtP16waaa2GyxYnaSQM9Yx2QRj4Ir5Pir7DRYLQoqxeITsbZG3hGcrH_0nuSxPtwq4_6yKCTEfR1jOtWDJTECtc5lqCmiQb1BA0bSFsxqtRVwLrDScKHhgog9xqLhCrcWjYHyLpSb8TUF9DYMIjy3vAMBL9fhV_wvRhO0a6dTJ4D6uUD84h-oWRPXQUEa0Cntba3kSOIvQCcgtl87nPbN-nPkPFSuRiRaC0Ici68QvEU9P3LpZc9mGPfQsb9r2D4v90-XZoiQPhGFDgtxo_u3oY4t5Yqo54xV3WcCDUqC8ax44ttziU0PCjpPMmRheX9Vr2xuNHb2a42FvOJ8Ii8Mlt_RPdkNreBzw
        - kind: bookmark
          row_index: 6
          token: BtP1bqDLG0wlAQ1xkJb6bqdOGZUOwsHOhk1ibWCPDSugPMF5diUOQMXxIZthQEjZhDKK02NNE_2ru521p0ch3WEiDDhQa44BamSr7-x62YkuISDWALc0810RjaMAtMZvbzoD4mg7qjKMRsJpWNDIc682NUoqLLXNazzsD5xI0tkwyRRgf_eyoOMMkjtxpKIereBH4ZHmwlcocNFMQiblEsSoPkF2cvdawsYUexbjqpg7lV9Re6jXGS03xenT0XZ6mxyVYCsTwlNM0OhBPQF5OtW2cbk_dhsiC27KkBJt1_IXalv8SX-gLP9M-47TlAUr_DnKjFTk9T-SwM_ksRr6aUgtQE4UbgGG3ge_ct70V1dJqOAK3GDQyp3USNK16aSl5GUny5BqLgRwMQ2SOFQxqTc6fMq_MawGgRh3HG0AGYikmeRalNShG4w7_tuA3NputIntgoe2arjd1vxyC-2_08r7al07RvxPlWhzrbWgSponCjbIcbNyKM5tO740jZHwMvxiVcb2dExICJvUUalQfWM-FPPorc1X0i1ziH9NCdjzL2GNfJhJsc8OMtZz0n_A1QWz4MkPJXX-R800Zu8Xf9FmQ7tlypAxT6N7VAq2l1ijmCvsujBUvHNu
        - kind: next
          row_index: 13
          token: BtP1AnCgaYxrVweau7SWbFDrGR-_X562G8IoO7Z51ZG6017l6o_PrRDAVeio5SWOP_Z9WgauXP9jqoK3K0LZFbjP4eMj425uhgFbHwfjpB_TEGmbTTxZd9kgPUxeW_U8PLx9Mq5z6hDzaMFMgmtud_7gSnT8uyax1ef4KFjC2y7Z44vDT_NPE390kTekiVzU8ZLGq0xmiz-yKbB_ETcNNcXegcmNZACH66EIjiQIX71reEIS7mQBGGLsNK7UygsQbv-7VCrji8AOz4Qq_XjcZQN6ijgIN_RRTKLMmDsmTjycrtlNYNJiCmZg_wpQA5qOpNZ7g83yB-CxLtfRaIDkgNHaextwaWfhIhY
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: BtP1O_qItJ9u4PoCqBgIbv4cvhduev23aTrNbI3daJUzkgIdAOkDoeexSx44gql3zkiJeEtEaVVmjH5JiIdw5fpAfqa8NiDXHv4gylO_D0Sn6ZOfqdv0AZ6lk5qYGaHZsvdUBd1Cpq1FQzEp-N26-_rOHA
        - kind: bookmark
          row_index: 68
          token: BtP1H9-eHmCE2o2CHuXLRPp43x9cKe2i1AvtpPlg7nIM5DFh1JaFh4ixkjf875NnArmR5Kqi6Z53kxjG536CW-mUmwH_J0Z_6pG940Rv2-7E7uqr2wlDg1O6XHZvBAWVgdBaQIatUdkwoWyCezHTDUDR4tAyXVmvkMMW3C4XOkQUlc0ILhiA
        - kind: next
          row_index: 143
          token: BtP1e_RJgicBH15sB_LUlwNxZJZfd9F-aJE3DorLkduE5JQXdpW0sp52eurHNR9O1EkzS1Ul7fcfEMWCLo7aXe-AHB5hx9P5eoU2UBXCHpUr4OhsMru3zk5Rdb6gwMvdDh2I1cGNNsl-c9feNafQIM9NusWG2Ryyaw48bhPJm8zxR-CE9-OdPGkA
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3WJp5Ym-44zlSeu_pfk3NmNjH1JU674aWa1npbqL9ua0RawX5HoR4gBOmYR4fWTYVhasjipJlxwrF5zxw82xtHsR_Qx1qd82sY8tEipdyCp76J2hhbFGBnpsj8EkA2zeAIMsrNRh5xB3RIIVo3wfhhuar09wDAv7zhn3dCqPOmmeO7Oa1LA4An0HpgS8TcbUZdCYy5Vr8kNywu72ZKPgjZPxLHZFROySx72dImT51B49EUUWeoT0PJ4uBR8BviMAkQ9zPrcC-vAbR70-QZ7Whg1g46XCYdqNCw9LHjjJ98wsnWPEx--jIkpwyNDiZRmxHgYNc8U6iXosh06BUIbT5I9wKtnjRsTupmybxSG6NYyHyhOyJjtn4RSjfQkEi3k_VkP8Ma8ttN_B0j4ZXwFU3Kabce5pPwyoMVQsR_EoyAiCeBppC94u3LR9R8T6zhlNYgHU_KiIcK1UHB2PxdDXwYgFLqOSegMm9wCCsYHQPTK3rz0D0geyyY7iT7VZSLwHE12-MxzLfczWdgKzNLD9T3q-_crjHfsR4ANq1VaZe4L_oM9-a28w2CmpiejS9aeTUHvMIBRTQwRl2y-N8mndXDZlcTUMT_eXsgsQpihVfPOVrZnmwGbYmddYTisDPKlg8Q0CINNL6V4mkluvjzyAoWi3xzZCgxa70ybn9BCCEnO2BNC0z9S3kAuV46teCsArygMRsKj86cu-wVc0G2Z_gT-XTAWHSH30Cv0ybSPL5QC4IMyArwF4w2GykdTrnFnAb78uE3V0K3oI4Dxr-p1nbo_l4XxIX5dWQ0yf0QWJJpujujGNHnlfBXgAqN3XA85WXomH1V695ZJ8cGjI1n4iYzpd_9mjq8Y5rGmDlesbT671q1kgNAXxJ2vgl1R2DC3QeZPIyYwFl2NlYFaEzLoU5kQUjT04OYzrsr4SSsV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: BtP1TE_CPBsm5fHHjdRS7452i8eQREsTa-9QOzLxG7Xm3yyui2avPB2Qc6m16PlC-eEUnXxaSHNnqMMNEYkD7eJN-TBG48QXr0GiT3sYk4c3jGRtXeuPQLUe8FMMlLa1nBznxdKDiHZqLsN-uNOEUzJAk7V5mhtlPTmybFYZG8DRfr6_lB66m94eG9MWNRd7PLam832mNqxwqNwJvHHuLB5SOPGSwdNtHUa3-Xy8wJC__5qYFLVmF971iK2E3Z0i1g
        - kind: bookmark
          row_index: 195
          token: BtP12rxbdnaCcd6oJjbQPyEEumqqZWWHcZcvkmY9RhPFrZKvJ07a3Kzvcw2v0lyYzf0Gbixo7YZcU0wDDaYTa1lCXVVUSdjs_37lfP9HNhCxI7HTYc7woqX-isxcmR4jPdQcxFnjCbIzfg6af5RLDBlYMFvcU7JtIxRZF-N8mEQsGwGiWwZrKdq4BGpmbk3SVIfyguCcU7ReDVeBA2ztesYv7hkvHPwBteyv6e9S74kk_ogD5i913wGjKcn55Qw8DNqM4rFAvbAH7qU63WqxcUULIDfHciMJUpJ0qgEMPdbsO8nUhYUL_Mjs4nVmKin6-0ENDo4-227g-28AqJkUIAhdVjAsc6jNsg4jNblCaezFUkj5MOB9xis1maZIZa1QdXE5zZlXoS0KBRgoAsME15VNXZPkxoco6Mq5O06GiYfFaNn-nnMtykWLDjIaDl7do5h-4mZCRlM
        - kind: next
          row_index: 407
          token: BtP1gYghyBgA-v6saeFaTs0NLr3MQo10UoLHNK5pfdfYrC3cpNzxEXHNtbBwuMEdafOj4R9GQqosdlrpYCL0v4YIWYOZwdCBZid9CPr-6Vdb1eNmubfPgMONkr1ml5khBMvMHCAxFLkXX-NiCbh_5oHeurYB4FdH2nkTovfq99pLRsl7w9nto0Tc4XAYquDUEAiU5AN2Bo8g2j0_DeIBeINyE6h_dRwq4v3HAPL8o1d5nRiKOSJ8f5bmy3QlzNrTmO1njeAmNNevMu4EiExQDjvvq_ZCERidEuYzmLVsh9LG0EQ-iAJ9WFkTDlXcRzTG5kFpCgy6SLGxRkuNWTVGvqmnlnPRulG2sGGKGdIPSgT6dw
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: BtP1V5k4RpjRyPJTSrgMsFvM27Da9XYfOX8DATcMWDUlzhXd5JusjCSKmBXL0A3lqtLaVz60nAMdi5KyeOa0YcEbVHsHDBarHjAnVmC7R61UGSSTRveBBcLmZqm_7s6J5JvoHbr6MhNnJ8P_RiilPYUzSj-odfSSFVlk6ZUvZxf-h2zQLZYvuc1-1k77UG6PNRgKAY4kKYkMzT3i7H1F5uV0vePMDElRIA2Fa2bYUM5U6p0p8vpL-HKm_LKBTX2S2zDtkJfHd27RQSCZUg10700
        - kind: bookmark
          row_index: 195
          token: BtP1a3qMcmNXjq21vyirT1u4acOrxjoC-aZ-WvlTISMydkOWvoDV4Aax2eNLis5ztbDvc8ATKrqJIBhZcYHKTPcLW1TGJmmj4_LLa-BXZTp1HF4Ra9UKYJteXZ5ZWy3wDUGnkdFlnwD5TgGsA-fB76Ivvj7ZKdMh344mPbhjkA47dIwMIo1gSopbMJrdUIOFBFJk6UH3N-a_r26zQzAEiPULcdmQkeZWXrzH_GOy6XE3kn9vdnnsibSANgeAT9XfUzKmFmsv3OhVxfMRdW1DV_DOnlFq2LJoXx62GFUC0Avba-QCzD0Blt49fXHI4TDLEuqrpVf2ucMklVXGOn0q5WcxBg
        - kind: next
          row_index: 407
          token: BtP1Lv_Mskd2UeEXsQQRPWb2ouj8rkMbyZ0kYvmZQh4nShtILVC4DCvW0Azvh3vxZlxenZWSLHe7P3ikg9fxTnGXLG5EGwSzRPGTyZaz8BgoY8gFkJQ8pLYpCpDdVsoDZWEoYkk-isRYmuM1qgWRkQrK8NArOdGaSLXotHEUmCmgx_penezkVHMNX_UPYoc_u7t8sj6JdBNKfoWaRRHYY6VkHxNwXZQLK1JtDicQswpC_R49YumstePcpoWNt37zVmesf0iPRu1J7frJMMq8m1l2b9In-KEF4_Iy7BvWXMWzF7SHOAlUbwLFWcTBF2JJ6L5DKMApEHIsuV138Q
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: BtP1YYF_NM1ZwEHBLZVxSynQ9V6k1frJ9xOnpThvwNQ4zPOwnuG6m5BFAkUoZf_nAKrC-Y9pe8XxGP756OsnSJZ6walyL_lbWscI9N2AxK9J6m5N_-_3fRQbkWl_laIO9uocIAyViXlM0n0PW83ltyRmoiKXqt6FcRuDpGwovMteO7WU5Q_8BFbpyGPoL46Jh2PYjM2KORWQd1G9faUq_M67auCesCTEqzGyjjBLwtJq4jjE
        - kind: bookmark
          row_index: 195
          token: BtP1s1zj9kYP1QpPaoP-Dv9rPrVJuqgiq9HxDSVkZhAUiYgVWE-3qAZNaO6mUuyfNrNM7AhTzNTTfqtiM0TK41mOz-TtGSFhIBUT8Nm3GWiob4AJIs3IsNeP_UzwMHhgbiFfjMTGfHeXfdAsvQ5zrhs8dM7Mk9r7-kNWSsSn0yUhazJg22RM2JsZwfJZCf1wqo9cKoDw4n_uW0W1ugNocXi4g43suyfYQPxwnfF63MQ6sqnE3wYz6qbJ66NZxEIOVJ2jWQyxSP5kTwh92hC_2fXlOh3BN6jKBtXSB5lHlJ8vSw635QxoEJzdYrlRq-x9uzxW
        - kind: next
          row_index: 407
          token: BtP178ajJaOgpSD1eHFfkWxW4Xx_Zh729hBWwTrLaAgsvd98zHyMDD2faqiCc2BiqHB_tGv4yNecwkQSkjaeo8jY_uCtO0J5hq_5Wg-vhddYQmqxoJE3iNVjbKGVNIaRo4bRmxD3sXH_BId9xfVwRLME7Gkgu5DeimcYpDiraa1IoRIAtrv1Pn9hvB29siNym8TwIwNc9FTcQukOCNjckDNcIxv7RU5g9bTBW9D-Ov9uLq8NiH0wb8vrcm_QuwdcLVH9toyLcGgjMJlKL39nMGTztez-I7SyjgsCvTt8PCpV026ivx0Pk5o_8IwSpJF6tKxLMUfZYd3tBe1v
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: BtP14C3BZqf2Fer8BqcunQsKamKCiN6Y2lPo6QKo7kvpIiS5pEtCftS5WsT3FDDH_zWAQW7pIY6QwwmhmoOVGo_xQH0YMlwZpuGVuyOrOIwyCJ0V2djvKFKMN7R5X8kr6JVwBS8aD6aVRfbD4ZSkIS_3vprkxo-AQ8PifdQ05V4
        - kind: bookmark
          row_index: 49
          token: BtP10pDdCvQWYtpFquPL52ilr3Oi8SvkJazbuASgEdX1l6GviRFnRt4oQfqDQWX3_ASIF4elfV6vbAaWirpblllFtNWFlEPaFfd218UM_LHAiVlfFBIpq402PR1utwezLsu4RpIF332fgP2YUGe05vscziWD8-2EYbkhbZYjVt6gNLA5jm1TC8fI7VbFkGgTWxzRPe_1qhS3xjoyjrZpSxe59PpeWSQxEOyc_pBa8FFWOB2hgv3ZJ2qHtlQp1s8Kx9S8675VVF0DFb2aGMftuOy3exhZ4Jg
        - kind: next
          row_index: 103
          token: BtP11wgb52Qo4xMhLltoSOB83Rda3oAkibLRRNifIp_dofikyeZME6UbzVX9KccRrBLm9mRLdvj5QmcJT4y5kf9pK9sXjrQqEYIt_C1e5oVgP1soXacwgol7Gmue-7297HITO-eize4m5ltRH8CTk0vHC3R6WCrUoFGkHhqkSB_Z0Eef94ppJKOxoWniTQ
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIhB3NhKSFt8TDgmtRwEwU9lNkg0WYvN71AXTOWTHWd0BPoyVhLql9ELVoQ5_fv6SmR8AReCOripJ2sLi3t6E9Y2HF8E7IvLQE3Yj3UB7ad_Zr-QCtVJmWMPq3eteB5ptVH9FJ7Ylmhg-t5O33lbILdDSxTjENSytkiMOig-ME77RXfGgLnNEDBU4jQ8IZSXSi-Bj8LlXPkG0Q44zjC3A_D6udkAYNMf5ha8ct5r3dyFhhqY9cUEvKTeEsOPGzi7oM9Ly2s3VA6KuePd9nx-Of1CGsYa6emv15bi7Th5Edigz13WeN4lW3F1JFZiA9Ne1P7XCsAmejcTYMw2k6Cd1JUqBLznZNHvdQZ6hZZ0xRdAJqzKNEj8JMtXhgwXhZMSuACFtOuB-vq1i5XPjcPY_oI_MEYS5Eq_TxhGt9amJAkXMgfN944ssIAiY3oTiH0m9FHgiokq5XE8vouGQp0f3xzJ3NyKG8F0EY1QTwdPER3hhpvxhI9HwBLvOhyK75QQ9bm9vQ39yq8K_g4mmAhBLGo2B1CqJUyMGHCbLn1OoEq3a8yrgGQLJfr3S2EnNG7HtILzcjZoiWIVl23Vd2rTGcYdI3VOvexE0_v6IifrkIJmD9CIsYXNVdeqnb3NzZ3iQoknfFGCiezMEz6oGsZUjXOKrNyMgphVcTnwz2vP5fbFDSop2Dj6BWxZ5SNUCPy_glWqVFvU
      tokens:
        - kind: next
          row_index: 4
          token: BtP11WJUGcG4jkoUOj1BMK3Em3s3BfoSMCNNxOfYfOt6grKRAS5py6FXUtaEvISvre5j2h_uARUHLA2NI5JuA5cniaoHhxA_yNqW6ZE0vW9c_10xZNG5T5IiNrmnLBwUHw_9v1GgbZUc6XOnM68G1GhkEL5lLDGSx1my0oryVCtbW81chmeoETmhOnfLm16b6qj2MhWSXDQrxS3h00TEg_RHb4P9V0tAw9riHqEq2Ja5QQtHobPQLDfEEggDUqlsgm_agzhNIYciDAoN6d3MucCpROzgzzjWjHcVF30NfDNrcxKdgB5O9jTFejdrW8hQgp9qZ6bmkDDWRV5EdlDzR534mxavA5SLTdTUnPPQGfBy3PnTGOarXhAxqWhr
        - kind: bookmark
          row_index: 143
          token: BtP1aCn9MTtEg5-DIPa-KFErYwcJHO66354vZfF6lwtp2kItyxawt4NLqKaf5Q1zgxTbDy4wuwRhA53eoIAxImrPO7RjWo2rl6x3JxqUOU1oLHUZk_sEgzwFgx4AxsnJXALuyMdx8o2JBMZ2gimIQ1QLesxXk_RcOAgqhyP9CJrS-pUkGiHoUjJbrqUys6Pvr3PhaN1RIAGa-kn_p4AkDeQYrEX70uMq8WR0Q6p64vde-PfvAlJFF3u2_4qdc88RWW0lrn2uT8SlQF6yvNBKiADnEsV9Ta8NDruIZJCEcfE2bKf2TJ92XpGOjPV3ybiFP9293zJBmRu_xhLmrl6nKZNh_Hw4PPjCzl-7CZYAWoWPvo8t1xLTB1ydzeIQC43r8A34M6pXkrFRaX5sdkfRqULQC-uV-lMHKzAuZPK45la-2j8R1ulDvreSSJuJfUTeSqOffcDVlhpiLrCl4hqIQzkgB_7US5MZdCus2yMVycvf5yZJFmbIY30QzSEOXe6lLvWviKQ2lP4-FO0QMMZ4jOtA-VsZ4JNSuqQUjzXgPC05aZNW6xAJVRbm3nieYuTIY9Kt14gBUosUxC83l93gqp4JTnbcimafBNlTyxG_Jbm2DUTdEmcHVhmypScJIl3iLX85qTiD9xqDUvqbi8SHbT5UDiVO71NoqEhX666EImFaI_D-Ym7PlNd4iNvokpp_byQtuYxOhGW08c25I3GM4R3HCuBmXG9G4m3JD-KD7VUviv9Ifsczsh35Ll6fXJpLouqX9aaWHKJEjfA2Mv3Gmy_eFQHHVDDnIHzAn9F-PDBf6dOc_3jF9VX0eEjfJcvU9HXkVFIBUWv4_OfBs6SAu8qAAsL0gE4JHNgUOZKkJOgaFot48NFKBEVAVpfpFqgIpQxhfSxEbNodWgllHrDhOq6at3FQN-6wLskDS_x2OsH64SYvCiptvOS22QY7rPYWcgzCcO8oequzCCBUnr6ULvYJdvqttSAZ6vXDFQ3woQJBWM9EH7cyyYi_ksGmJs4zgYhjBvzJNHmwg4HUdW2k4KjEZcKaBQlKzF0oInE4bHGdSKldVZJ3ARkSjL9irJtooRJAk4igm0dGn7OvvB-uWVikWdE5AoiO0damu2NiP1nEiBaybZzXnR7famwroRdh6W6YlFJ6ZNzkj3tVuUES6p2wdOJq5zPeaz13a6UHZVHqBxEWXzrPR40fFma43mZ_K2xDm86esDE67blVktVkeaUtQ1b70OmrPfrkDMBTsDa8lJYYpG3KVii22fR--BmW34d-y3ynhh32lqRA5_J4Wh5Y7vV5URzGdUXcRzMFEMlH6XC75Kji
        - kind: next
          row_index: 298
          token: BtP1l2vCSJ3tYDubUS-_j6nT__iFEo0F7dTtZvVm5tC5Bm3KUZDAtoJhjtQSdwrQjFrrhHt-RhvEwmTSmCyZBbF6hCQRYYe6oqqSDFieRmAGu7-09LGhqgPO0bJR84IcAnOvFGe-c1MWhZBCRWfn0GM6GDKXqrLZY2mqi9wyAWbyEBuVWLsUmVz4ZgvEy4QRJpIQ5c0-qLO59ILJPFEwFQzK8hg0T14DIXSkdzF1q9y8O44cs7TcAxJa12MlURSEDYGYQp324tiuGhNsfZBBSVN84SXH8S4iLMuBhZmYMSbnWQyPIVmw8CVzIi94DOJWqYWTsPAjeKsZIRze67jloOs58p0_nt79_QxOKhv2077qeE7Co8uBP4msyPtoVneC0T8Ni2vclVbgF5xKAT7naPAQEanDjaDrAJ5yPcvFEL2Fs2cdGjP4_e78AtgF3osjp-IXdLAICpTVhrlQsNAu5AzJyMM5dCYVJ_XY0atkhhuPtdYAYMzFfSgYeT_rZOTz6VsV7UeERRcN3CnsBVR0t_jT8-zkOw0r4VtFn5piwWUbxENU_RcBeacLp0cO_Zxey457DUDBcHfqsXktIG86lOtTbfFr_RRdxomE40-Crnx4B05dtpSPVDKqhG5wJ-Y6s-iWsRGTAS5JFjm_oBuKRcoeFFIlrsFZu4zTJWAWfXvHgJ4vhjRE_j-0XRugiM1FvBwQA1sxGC6BnJviH580gVYtnPyFzRRdZUgIGnA5rUm49wRo0lMNP_xBs5-ZcV3cmwyVs-tlJ-noSlvjXhXFbpdO64PHaZAvysamwUWOyUaRtrTT6lXMN3aGONohf8pZqFnp9U27VCRwEFfXL537MRgzuT6rNBcEId3pXYyK-T83BhPHoLKuxixcbpCd-z6OhCxNY6ypbZ-ciauu6pkCzeHIfkmktc5pnoFbK993C91zr7i9D5PP_13Y6sYnfgEGPX5CR9hB5si4hACWV2tt9oUfn5w49hyPv82Zjp_n1HXc0BwPZCIr_Ify7xNkX-O606M1xirncyON83Boi-N8N4jOPyl3oH4ySFYKlvvdvWexPQjbbkYDncziKU2yi8-VX1jR3XTCpPpz4KN25J7ZX_iql77Fh5Hv2v-nKLjAt96AMw8zsYIRL_7PK9PdmKuWzXKflOxtufNVIpU3DsqfRZLH6VK0UxoB9BBfm_X4W94_YPBMEg6wSVtBwfrU46nLEg5BAMGpdoQ46CVNbV7JexAjzBeE0H7N17iuIgOISoDFhgMSkIhEGNBd2f2ghvWLmsWvSrWFzpePJ1Iu2VPxr_W6CYc7QQ1d8Q903FwRPi-cyIMV2luEuKwqZWmU_bYZES_GOY34YMCJ-5nPabHA9NNF04ukAkkFhvYEi500pwR5GUiSnzlp1-6Ldszp5LyCKMpGWFK9r6xBTulOHwyXvMohk0tdfx-O3IqABG0DQ3ariXEdB1gvk82NHWtA7LRni5ZpDNd6kzNtEDDSVM2WExzMEcR0-vs5XhRaRBFL7yNshlCY7uDf-rJLA5sVuo2xuVEGue7Gv0VLVPJyYOKcFT2MxfyXJD5kIhbxWL35lqTvR5ZDOTFyhyrBDKnUXkf2Gok3qaLQTceYYaIfOKRa1wNFpwi2fgdecGuSzi4voEZfBgUfZRd5ucQ7WVcghEHhNrp7RHjet4_rmh8LmkVZb9POpJBVyjwW0GJHBBGlBnkuUwVmQ6RyX4rs5E9kybsBRlZ6MbmsVx5XgE0fAjU4iBDNfozBB-EeWVhKYdprAM1YBxCvj9uJmXmVRg8_jw
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: BtP1oG3-k1B0nYUmk3cu3pH1DDTQe8KcOd4vW9d6KWWOqBnOJk3zvtQiZiXETjz4MuOM7eQlSyxYBS1oKDNmF1mwG1wnJBlbbj_8bRILDdGHlSo4RVkzKitFB3yvz2fVJifn_lBv3yDT01-kQB68M_-vOgD2NiP1Dy-Bcm5GR1Fjf1H_LWaRbYTHCGdz4oxg8mT_hmdqv5qHUezxvb5SzVx_p9R6pTNV1_btTPxBvLIMxq7LF6LVNoX4Lo7_O6BZVCcEUYljkzss_gV2T0LcZlK7dGgM-JL1vhaM799FiTrqJkvo8wFtwjD6Ndyl-Q
        - kind: bookmark
          row_index: 143
          token: BtP1dCgc-SA5hxHjfF64fV_NthvYfy2Vi55Pm2bfnKUhZnHQEpWk2X5uR3gKA_llQQOk12YD1y6yP0wHxYx9g1bkSoij9OKpTGSSXpWSdNipy_59fRJWG4H-jgfT49Hkij4WWFRtGi9ngxnx4JcacxorH1dN7W6zCjjO-TYyUfr_diEw-VIt0LodYRYpAg2JsL5Z6gTIcdodsFsyPWp7MHmDCkkJLAY_9_khRuL8gT2RQ8w_M5tlxo7yUwrweStTTQQOOS8VRRnui8Q4_0xM6MfLY9DNUZtU073ZZiHZR99sCJEF0PskzG72IAEekTfpZDeOiznnK4GRPJznXom56w2I2OLitORVm66D1CE_PXSgThF9FLLE3Vt9QKC1A2hudfVtOqlA2Js86VBlpDF03q_DN74N5jbuqWSFt5hDgVNdnla9__kaakrch0x1OpTVNfQt6jBY69P5EwElRW89BO73fvA2RMoJ8B5hq4977vWSHzXrjhktp6PPcfxeRw7qAeSqrNeSzAUkginFLsCeFk_WiNRyTHjfL1uk
        - kind: next
          row_index: 298
          token: BtP1l3yqxYz7pqox2-Q5rT_WT8rfhpWP1Pd7WMKVluXISJZnX4FXpQl1uexShjtszagD64DpM8KQ6Ujtj6NgdHkB3zeM9wHt28Be9YhaTeejxI_LfOJ-Q9Mf5-ygja1Y4mEUTbHLuVENs0XgERjH5X1cAvsLQNmd4uK1R-nrMeA0aeqlsJTu9X_VhVA463ZOxBHR82wyigwCc6T3IbDgNnK5Hsl_IA-711lS-rga_Oi0DLjp18NGCScV2fecr63QnUKUOQgSiEHrERkKtrQaZHEGEf_xxYanhn12i85BKrWSgwi3Eo6p23ahd1z6GEBqtwtzv0_wwi79yiGd2gYif2cRt8lBrVs1LAnRfXbWJCAmxGAe
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: BtP1VmbxeFIlcMu1sVLrHfxe7BSMPaL2GrkE_f0jQxsNAmXIALGMecb6DcrQtVVE9batk3zeS-2FIr4wDCWyQmVhNoo14rmlfde17hqKVq_fs57XQvtVn4nOUUWypua8GnGkhjE3v6-V9sIg-heChgVcgRP8jK4svkArBE4w28fiIsX-t2HWRYv9iH5NZgoQ5FeRZyFDpPwunXPV3T8M_Wdiq42sSGYX257LVfRzfPs1DYpa56qjJ4PT_l_Y0Ghs9rBjZITaYvqpofusIe0lZSWYa0p6Yxr-ZAfcLKHZ8SD_PLmzE5Eg8k0EaAcxGyw
        - kind: bookmark
          row_index: 143
          token: BtP1qcdaDG1hAZVYJEK7lXZnKzixsI1VI9sRcYg3eSlrvCkCwwDgm6j2MzLidFD1EAdDw1crU3_yBFitagt9qj2WjS8wHplfS-TrEBiGSy5U9h_oGsWPYAyRanD3MkFGLp3tT1kJT3TJ08w4sHeQMxLAr2HsuD1OyZjxFhwPuL4rvL7pUvLtdhTDDe3QGDkHbZOL898gsx5pq9gZsShke8iFg9Zv5_i8Qhl_1GRv5aa_CtT3tuzTP8BaLnKIjS5mOfZOUw8BMjspoP2AmSYfdkpJ9zgcBr8vjrldKOzelJmNf1-2rF0qtEczs0i32jFaSN5De6q6JDuIR0kl_J2aG3w-qVguPe902BwWwGmygZ09Mz8FgR6t6wQJA7J76UfNLm0AJnZX3WKWAoEOPC27v3aGv83mMqume8wnsA2urf8sP_sDcK_7Hvcg7RybSnYIlCNw_m-8WVDavKcuju1YNiJwGMuVbxrUqjO3VLvJPIh85k-2lVmG8XNut2kMIJ7OXX7BY2HJOVlJg7-9e1Bt4KEFpdsXD5y572IKOhFR8PzejwOqzcVR1DZ_ttUmecNREEh7sY-YAbWUMw
        - kind: next
          row_index: 298
          token: BtP1jTOjm5w732VsUd_bUWBktrmMu_kAfVIvuw6vsvy6JSdiOo76ufrr0GqVPnWqgS2rD1-5eMfqx4-REHrPECwAagmihpyGESXLAr8Eh7Qk-KkeuJflbSDbAyILCH7m7dBM-QHDScFElXCSDQBYCR7jMEMPm-iwiU2THXv2PdZbMHzeBcYcZTdAGR_vnCcT-vFLfqte3acCy6fTLGzaEjo1F7BM4BUFeAfk5ZTELJbVcwwquLxgRdHA7uaZUOTM2UcA_tcys6duWRws_sQBnJZVg9NONPuR8eCHIbRfKxiatYDQuUzr0JXnYwjQBjjo2GGtS6E8IwSiHxZg48BLV8jU6HzK4WF7wyb4fjNZX1SFScBfeCMT71VfOUJW
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: BtP1FIXxd1vYt4pqnTWpfZMILL84ppkBz031qGQDk0of3m74AC-p72vUmzPeNUvZiH4lFmYvXa5M-GhGFhzmgdj7mgbRn1LJlfhlIHUyiQaL9SmbHn6cutHZGPc6XSWCX9wVhdAexOOM2xd3BwfRyvGwPZTN1xsLkjBwN3cOKA6dTck-8wrHlSKY_zU8ByIz3w_r_z2F63k1vYpHUdmymNRZGHeYwIcM3lMD8fynT0cIknUos4CJSsDedcIPJzpzOt9mOs0lfW6XVABGka2P2I_84ZEyWJ9AwIsio8GKJ_UtAipVZpjQDPlbWHKEuFlxPkgao7TXHOuc49pYM4qjdI9N93UGLslu9E1217oNZXJJmUygLPpUyhlo3gCw-mF_ueM3XID0NZHQb1STf4GdfkVVlm6We8T05oFKD83WItgSSUJDGxd2MntRjv-yhW6_KQWGrtO0LmMeNmcNo43kCODbtnlX54Ls-OGNtla50dis4HcpcIC2RYy9wIoJrLpTYjGHvk1Y7Ii8QwcTV1TJEFW2X8KmIrWttWRhr4NmSyCyGQo3P11ZI7R_4vgLXzBx549RbN7s7UgvkM5iPYAMgzAAH2Vzf400lOvoDxq2i7l5Vxyt3zj8drEcybflimTuJA1cZwYgQX5ydRRWuRUDMdlthn6tzkBhOLlNWZCVGE4WtAH9M58TWGeBydoATtfLsrJQl2OljqjaYy2evJFudIsHsUm-wd2QAABQjUAy_h3yhgm6ELfGDLUNv4Wh6frxt_ZE4WKemZV9t91b76iT0s6hHLdRH4QNtmqvUrcOsRd4ujxb7v_Q4drlNENLiK3ThK7mcY84Oh2HDbkizuvcX2Inh69wOeplo_aEON8vFIICHDKHBef5-_OkLvSgdkAcRpIFtCnjffdl1mJTPJFdnNGO8h3UN81n32tQwsU_ldQiAA57NfQMzZ8YoSo7J3zULtxyselPkZdQtGrGkq2GeoKdXWN6iFJlxBlTJxnB9DgWf114o7OuYIIgoxv4Oct9vp6JBndddsWTqod8BQ
        - kind: bookmark
          row_index: 2
          token: BtP1vYhBXkBEfDgFQndAf1AXAXP2B1W17r49GV8BeqmC5t1Sa91Wb5Vd30zH8z4njs8okkDry-t5OR8w7xpl2_6bY-8Ui8fkX6LugE6QRvBd57V4zA0unc5jrIQ9LJFU8aa-38noFu1HrnK-0FafkLBXOmgr86_inxxZkAVzoXKph93fJL_0A_rM7-PD86RMZBhV8qIGIQf0I0atCDkNVLSA1jOOiDBz27FwRLVzuY_SECVZAs-6AERV55zZBE3AfTScW_IS8wtAEvRMpXOxeX3qlBxSN55I1obQFzjLIZyjrVJYY6Ty2tTjSwkErXOLazIC4v0KHCdVDHJ2UadZCKRZtBukCn0OgiNg8_L3h3xfowcEN4g4cdz2KjXTVVKxdremr4JAyPt5mDRMFXpntyXZ2Osz5Dss963N13JbXd_4MTUAI4v3Cs6luhOILJ05vG-vYd5DW8e-_laTwVRWgtjVxtF670EGkDJpGSN_D-k5vQnpyYwN7zI-sx9BCA79lkm0sc67GnRUyVrGRr3RUYOulqF1aecy80SK0OvxhIVConYydi5NuI-y9Oohi0cmkB_rZpkF5KqzB_tMZEBj4BnBISJvT4wz3AhCIF8YDl6C63iba8mz6kz1tZAOjUQd05Vun0KDOMlblrZmLi56Ev9eJ1JNbf09EM3KvlpY9iWEcebachiDlbE34nhkpXHeM9Vl6fa-Cq59LDdckn-_K6-9CAQIbrWj-1zTekxlFQD8CNO2J8hbQCxt9oF16fIfDc7PyluCarF1PTGZv2Ct25PLtG04TYbb5jM7yjIMSIh5jCtjLpvavhPzd6BTGaWAMfYKVTWpwlERFyVFI26PanuVE5lpIAGxSFsEM8F5tsZ2FxwKOm9lHza6hSlVwATQUG_RfyfOOAVct-bMxexFA_Ywj-PJ75WUIQ7YfoXyPWL0KepgZ5X2nxgggftSMDpNkQn4EK39I7gfaKi3hIwjwON55gaHc2PZHUh5NKojxSY4QXcvNs9ZrFz5GpX_jpqmPVu6hzM8a99B-E-cz5pTZ4b_2Iewy56v6Xtpph3E0NWPXl3iUFT5-tst0wBwxXn3-x3PIzICKzQ8zZeMdPQHSIk-t0fHIv8H9SVeXhXzeMkAOm-Edhz9CPIp9NLbln3plS3jZJbPUQsRBz9u9g3LFoqFmQW7NU3YJHT12OKnFH-zQBrde1moXhJz_MB3-FiSgYoAuz3MFBSRcQOKqUMBfJxe53JVyO_yMQ8yeIwUud9NIt1uEVi4fyz_cxpwRijRdBxxT-ZBZZ7hS09P5hnLp8vZvk8mm-f96hmN3Wmo7Xtaw1bL7GacRwGl0zXKGIGRfHwYd9hFiTIgBGKP3mfOFgXJblpLrnZpQITJ8w6I4wGdK5DGLgV9Jtv0iZP6nFVPi9_fC_l_Zm-6FDiNxizeh1qM2A1E5fO_aBwuiAa-8zyaUBvQ6eF8oABmBs_INFHTTxTgVfZx70EaeLQlnkM0OfSgp33GTOtd2eeEcyLnOOdUSUeHlUV0Dcw-_l02-PvqZBugjF6ruCcrWIQtXH2w1m39oqdRurXSYtAwlRtyJmaE3wFT5zA6XhLS9nzmriNdr0hcODNLwvMh1ub0s20etYoq__rEKzbcUc4U1vNEFjEr3OUyI3GMrekAU7c4ya6URnO4Ga0lqgQ98f6NT0bjlu-PBNvKHJO-th17TLPV3DBeOoygJGFvffcRCGb2GnhA4hY_pPpmAh582EHv70F3m9HsQ4k9gfEFhc2A49a6jVO1ihJ8NqbDlcFQd8RtNflzs9hfEWNVbj88lbdcGDLWa7ZCygm2ESzrthU
        - kind: next
          row_index: 5
          token: BtP1bljP9ew2JwTSnyx47QD1vY1xXLBqhl7p0OTbPLsg2anGgGrshyraplxmW6OmlX6DYmaZMjfO5tgir5nsl_oO4CgWSMVQnTB7PirHmsFHdj5EPuo_J_PRY1RlxE6gNY3HsjKPvh1fhSQiYmXhxnZDv1xQCFoVnh3zi8RBcnqm1Aq1_PG7N5I34FWEztVsrYqEW7M8JJce_2ZvBbPTkMYyierO7ZfcEr2p89fMY-DW9HgB9F3VG9wH3z2KU6lLDEEUlcfJgWmBa1zC5wghDaYD0UAl5Z5SwqZfUsZ_hMgOFBtr44L4AqUNYDo0WzsF2KzdVCdUJwOOQDEJMWluhoWBhOawehasVUXDBtZYmpczcMVK9TECA8hAOn2ZvYkqUQeYWocxJZtuPE8SwUq0tLKG6Gv3_HSsyPe24zwQEhzIl0hP3kjjXFjALcok6ld8kg8ZL4nUfRoTDrrF9cTvjZ_9mDQek9vrTn4vKIepPSYlXIy4Y_aAxbAm0-LA6byx4qyctXbbAEif8gWfx8GP0GuwXXDAZXlF2NCGKA1i_XkqZnrNqSGb4MPDbDE_AeGvbGHmrigC0xhjmRZmORGsBPlGta2KNBVA4nAl2RdWoyZAeZkQZMtOYVyQIRgS3HiK1hLueS7rHcZadmXGzeAB0NVl4fnVBORRJUsW5YCfukmokxB9bope1n9CtunwFN-F71tM6qsfBLMJwaJA5JaLHNkBEL-6chKJkatyxHKGO-_7BLrNrwuoQGv41aNQfMdbIKPvIga9LuOzU5jYuA5jx6Wmn7oXhG-w4I3reArgv6xBdt1M1ToH9PAbympiyjhUio9CYvxp6BwtybJu0vH-qK3rPrv5-DlFx6O0gvCeI1t8W-VtYb1hX-M-bhO6EV5eJv2QzS8D_Qt1yQUOwaU0HSj3Iu_f1ypULUA1blp7019I0AGHVDP7YWOJ1COhmpWyoGudu47dSEZdtffyuXJN_KWnguubkGc3PDchnjncQG0tLo7O5rfqWy5lB9INpkyl-tRkRWpblExSs3C7Onp6GEoXCoTVHlIq5UXFXpLcx0NbtVNjCOt1uzilDXJvcQyqOVcYAkkvgiX8BTkloMmeKAP7BMotYLyZMdOYrlbZmqTqbSstx9c
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qm-4e5bpHFpfxMOvwJxE3IAVYmOsvG
      tokens:
        - kind: next
          row_index: 4
          token: BtP1SHnxz-1Re5hr1MJXK4eMVZ9jkS1ioiJb4Mo6RivfChd7PtFEUSboizoaPfyLkk6-zMrKH87tX0Hi_ozH3Ckw2hAMrq5P7lFVlE-obXUjofdvMrLQ43ECe_7H8KT3H5R8ByVrK6kvjIhJgMChdaQ0wGdiy0Gxf90bGR-ukyJJFHV0cw1O4zrknIj9IRrdvam2k9pCEt26nJpi4zMB37TnZmDkLLQj4X0Bi1TFc1JQksOi7feJmDMMth0YlbFZAFCd7ijAlqCSvb6pgeamofvVwKgiOMH7B5CD6JGqKLUQIxs8UbVBvqjOmxdDsaAF0Hz2lfrHHwEN5Sw-tub32iHIBREtAmS2C178IhTCcyGyDLsNwhXwRFdZlX1LIzCeRTC25fk0Qjw3RUV2gs8idQAMCES83b3VYxYz4ojgfW2b7UKZrsIiJt4q3LIb6q19-Cu4Wv3Mb4lBMGuHMOFMixO4KamwFPQ_ErCRM-zfFPk7333YpzcPlLTO6NsN-mi3AbG0QKhzdmsF5AkxyD5t-6QDikj_23AJC2r8rTp3kRz0DNMSr9a5fwu1w-RjJmukT8TAxyACmoIc8bVx9ygNHYdSB4fn6D5xLmXiB9a0Yme4h08M1i0BwnB-ipLdmbYmwK7z0GzzfNjAUkBzpxRx-yE3wKWm-Kovs2UX07rogft7
        - kind: bookmark
          row_index: 6
          token: BtP1vTyKI3DBgSJfPtLEsJ73EseY4Ed9nO05O8gJgXVNlS5IGVi4rm3IexuMNenFPxF85GS0kYaecyPT-SiZYtOK7SuVbBT9qHvRphfHPl3oUY6KkZ7eDLdkflgY5nBt7a4u_9mQjXnOe5RQJdmdq0twyt8g7wT43DvyJdwx6NjbAMOjfDKYgP2oFX9HbDbg4wf2BmPyNBMDN-nyfs9bsAHn2B5C-09dNSKAkLiVOZHX6obDP0QOPfyzzD5TZ8SzuXbTEa0nGFWKvkBzEKgjnsFXyugQWUB5BQWQf9qxbyI_WLG5l_9_zi4d2eucehtA7I8H_YUfKja48QojlXFlEWfipqTOp6H6IEURzApkSrvJ68Tr5kQf7Q4Qbbq5ODkb8So0NBl82dY-jjfsG88SY1veoUOLfugDWZHcyHaXOe63h3Johw_9mz5la_XKb_ArZa257vezMr6Kso9MwvzaOhPztjMF66VZm_QMBjHSdysv0Cr2RHkRM8BA6j8suCum9yFYIyEXqvQt_L8u9DovXnSnOeaI-T8drBx9kJNA-fAHBFbITn7Vn3QNJabAR3IqeYVSH9yXKlX2ZIxd9nbtJcfn8z9mLRI6pHUgF9BJfbp_bsEO6h8XgB3lLO3EVaoq-XyvuaSFh3GRANXAAvoQW06vJ51YprUuFK35pTnPrp43TAIAR4GDemoLCPT0hy6kPadIOvnhTWvAH4G8xFps4oLSQj_DeGZKXnWlRToFjAXTofQNqQtVBNiRpflUmt3dtfWFc7gRG0_tO2hFkbEpp-QwhLGvWnNmTyUNdoRE68VJS6-w4Q2txvcDhYQFehvl9m5J7m2x6tCU2C-7TFhCqqhEe9Vj01XkGmEhNZF-xRR1FgCUKzZ7MOOm0-EUpFRYrywRhfW9TJIa5r534A_bAL1r46fb-acoW3w2gsgiUzTx3Y7Vd-2jelpq5FQ-dTppKATMsd_QoNYM0PDGi8-47-Twn_eROI2XNjpQbpFLU1_vXHl_2NeK_kLJ9RNH5PrIx5hJmmIp2h6EnClLbIj8IkjCMtOcVW8FPEtWC5E3WqwV6xLdA_ghu5nw7Xtur0ZWiNkicdS7hRQ3oXZHnHnJLiroyFkNZnizk5SaHFdAjm65wO5ZjBGnk09RtGpPoJD64vheX5Lim_Ss76rLs6JiEDhAgqTJSx-EpPb5T9s9WaS2ZBhIHxWTf9SaJ0nzj1PhcYSVEiGjoEuv6rep2FNP-RlpxuQoTNJoLkjkrSLW_bu-6RCDciILozPqU6c8A9NGW_eH0b3rVCu29LEo8cijfXstt0dn-ybKnoRdVEeDi1bIyHFmkZ4RW4HWm5MKBdICDuZIvZ25PYRPRCuQqqwlUrmxZAYmRehiLtWtpTrOlqDzJcaNneKjpVVQI9sqWpWhepjjqq6Z44rsCQfRpyi-P_DlxB9rB85reutfA9tEwR1nG2k8jGGQN2a3sGqawvijJI1qltQbaq7UDJKvCWyGFXAzssu9g8O3qfQ3Cj85FqfhQyTLqWluA_OST2Cssei3-0brZ1c0sVqpER8NkYG4P5pgSIRdM5QmQTakDwxT3kFzqy2xisOaDH96eiTSAH8yY-wRAcPpsW5LXoNBfyLHujSoUFtQbB2Lxd4O_JLOJa6QtXCEYUcczj6MKM8b9zjXWFUkKeACSw0MbZqEEOHKOvybfOwOoK-KmxITKcJ8Ny-P9CD3tP0BahXUTk3aDr3JTKRfuTjphlKGjnLV0FBpgpgP10eXWkHJPerdEe_1HFO7E4QvkOipVo5-y5TzyQ
        - kind: next
          row_index: 12
          token: BtP1IpQ30t7iyLAWqx5ilswOEo3adrNb0ZBuhHLcv5A7mT7hCEHvhlfuCc1eagDiUnc_W2dq1MgzjQFLgiidfakH9lkEGjkrB57mpvExsLb0qJiFnrI0gOg7I8JuELChokEK-AnS-6Ud6VmBh6akdGl-NEwKsojK379MTtdl7JNt_vInH9BssuBt1t_CC0HT1PWZRfHs6xgqwIQMZ7MgxnhLKj7U6I_WoHNM1dTbQ7f37PQbwnRvZHzd96dfHp93VSjkyYjG17DuAOlfH7abHpXagmuuc0Z_L_j1k7z6izDmNE9ZBlJeCrGnZ_BRq-mvD-k0eKPCnJY3pgve1l_cZhRT1rQVVNDsozxrGzVQZTRJGld31fhglXmidAA2V9H_t0PxESrgf7NLyZKGGbhwohS9lxmb3F3ptETknTDex-_mPHAcuhCIKsvVtEmYnxnpmsW9y2afsAMFEmhA8UAJxhB6vlgLtRJWn3hXREL6a5ROiwX2br0P8sjE8OzRBwZuMxQtYPPEVcQVUy_ct9NCX5002gRSzChL9OoxB3tfeIgpQ7qYJ-e3puozpdogzfOOwkdl0oOF6CoGb9GLgwHEBg3MYoLxHHE2lQW9Xlrqc-MABCFZgXZGtXCH7AQmmyylieZKRAcpmHhIwAdfl-KDTQ-IX5-WRdT1HW3qccsAzpHaj6mp3mY0sBANnc4jBM2SQsbP9rfoZ3v17kKzggSxAF8NUjIMhjAK68wI--wDoC0SMqdIGAut9PVqlirhRBfHZ8QmBmAENJTpHACGe82XUrE2OXA4uHAYclmna7Hp2wkcLwshieNcmDSicOXBG1rsa1pox1UiIzYjVQee-ZnlLN0j3ps4QWu6vauw-xv6ITvwjAJyF08uRCaqClp7mAipgmxD5nkbSQ1GCzt0rpqjiK0gUssd0kIsxpmNZo4FGMnrprfCzLz6GG-vulex0FQE0VliEUTvIrOJ3alDrqozUpwwxusP9XQjiVrOyhwtUrD3h-Cs6n38rK4D6oxqrFQzC_yyMP6uL6sz4W5fMyuEfKN2H8ET6k7tFs-qjF4AgNVy0zmUQ6mKqtTcoZnVp9h5b0QJdUAU5gPNfG2vCI0DhvNfDsXpfKXVPnmA6uvc6aSDJHJHmE2Q0w1HWBRU1WTBSS4I3iR6ybvAx2oHrMhbv0z6z0ybJKl9Xs7PL5dsma5dopK92bkJuDuFS9JgBIGtgPbddSuGBMNPce2n-MrODXO_EpfTEB51we1EdpPjh_XIt4x4oxoBn4jUuT1SnQop2w-PW62IEje8rAKJPcmXrx5RV2_FdEyzYZDypgfYm5K_cCXTWk9cE2XuUcQPIReU0VVEvWTvDuGtCnfwuLYxUgdXKEHbkxz7KD8BF0Ivn3sNhkwVBzf1GIV61qqF0To1gZTEpkpk3xsm3aM-_gezXcYOh0NFr7lW9dlnIKaxxbHvdWggvsBNbBLaKiY1YlSkMJD7bxKJP_IBWnBf66Oe6adbsIHiheVglERm_2LsSvKtFZGt1rJ9LC02ZZsdGpVEuSRNbHcC81TNgPJNK5v1d5k0y-Hk_TWgbD3vjFE0Z0ut5bnkEAfat0dadAzvT3WaQGRGzkhNwXEfT2VHe6G2Qw5ZjR3UfSNUh6SXQ7Psy9N3CUzVIyL8y1KanF-_Skz_CxjVuYJExSNfNqQCRsxNO5aNK1Kw5BDb-a1ztUQcW_R689Ywm4XaxjDtr_V0FMTusv9IwrWLjXCUT4eFeqLJAm51nGYxL1QOpO0XHBXp8eu_LhaM
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: BtP1O86pD8mHiH3NxN3LHTkGSj7oPiKa2cADSQagMeOocYda6N5qWlGnQOZhk1y2kOV22yyyiraNNSHr80vLjEG49vk1xz9YlcQGW_RwiIfFGeTRW-cQ-sEhk6j7K9YyCjMGfDKWy2RpU-xIYR2lKB0Vq5SkvVfTE9-HAdY1t26KwPxUe8Y01G_wij-KTLFuR1LvtVCY14EeQXdNRo24DkPb1ByzjKBOxbjZYRD_ZFB0052Wy7wcShVH48wDWSdyr3KLi5DD1nGbzwZCUCCLPGWyl6F49jn__cMBa8VxughD1-M_De5hXpgZfshHtkMHalHsvHJSIeB8Ym93-N4syHP52dlZBPHaYfmOydnY4tmmVQdvdt21uVSQK71jbtWlRgIJjXd_tMO2sMSNorpXmg
        - kind: bookmark
          row_index: 6
          token: BtP1H9xIOzh33aXl1faEqFWNEIvSAHTvVAmuKnM2OZUzOSnQe9gLGStcpYf3ChWxyLMC08zGznBj2sPUt0zf7Q9Uz5cCsbO1Bo0ny0xaNHXWuPc788QAdHolNmuwP5Lpjhp0grQI9M6VsC1heLAQ8T9jNSJK7TkM3zKTdxGAcBXS5Jdlf3EixXSw_qT65NImybZ-moCj5EsZZ1MLtMSRgKsMY9Oguik2wCOE-fWxBR-ZqJjIvw5XJ6auR378zCYXGq7S_xGT5x6Kdpja2itLJvXqO76oxb_PpsZPsCvLUhBUKDop5EqdqPZJHBjr591ujibD2w6sqr_eD5HDyq3Hq2e9ceHjU6U4s4C11D1_sKC9u_Tze-j9vNMYS36cb4kXqgS-GKXJClgt237uM0c8wfj_4i7BbJWw3h77rc50m-wi1jZ0Yff3qiOuS5ipUBJQt8dIWmsIhSlPEQGkYwzOiRVTJg_EnFvF6Zl5a5mQChGI8bQSXdWlRxaUM8i-wewD-FeB5vIr_rhJGEe1OhuigFgXdjgex71ol2J2B3jMpY44V7n2Ue0E2sHiKOqSuMSWjHEBgydvXxBTreX2cxY4qo-bxyE-CeOIwCUtRjAP4O3qWLs6FUtww1HkACQhbwRgg-d5vfrOHJur1zb_lGiemTdcSLydIoe0j3ZTxx_I7SVgmsvTI1wVhoJot2sCe9sKC1dqFFgPP-S4O2_OLWe9YVdWahiDIgAi1mUuyyIc9iDd9jLO2tfHOwE
        - kind: next
          row_index: 12
          token: BtP1n9FBoX1D51il4kFGr9Zw2-f6vjjvW8s0uR9ViPoMvPdrwT7VvxjASkhcKr1rI9uUrq4XUrOwDASG3mKh31nW0uXdDvH3D_aXi0s6IKeOQn4btRcVl2YeIcot_wk5c0OQn8c7_QNJ4Z30J6onDUckPKUnbJVsdwoYDHl-zklP6v8_CBO7IbqoeFPMLdytHSkmtpwXepXXI3Yuv9JsyALyTBfMmLayXpfmyHpQ65wR40EKX6dxeZI9hmsWPAfZtxC11H4QUXNQlpE6nlkMIlpDYWpyW5Ch6cXY8KenLZvVFyEDmw1yvyzVpp1ggemnpIcnsISwxO9u8JJ-nwmTC3ArAsIwim6V1Zj_bWIPKvmauJCiDPPPoQwmyzJawA
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: BtP10Nn3EA7NgyRP5nf3osBmTbDJ4eI-VfMUD1Zzjyxify1ViOymr6fJnZnPzST19SgFbJPV4wz_8lr-Ah-JiGpwOrgWgXV-e6XqqLoomGTWY0KfS19nuh3z8lPBzBAuMwhfhxE2LFHAaRqeZmCm-EJ_1jmm--C4JK_6Nc00mLZeWY4SoAsFV217N00_2rJDPnYeIaSpFfIzyht3yt1sRVEQjcQgkHcqVVDBv8sEBGuqQWeti92cDLZUGXe9bh7HlbtkyQeP7IQu6che5gkqKnOllXz7ZS_bUSwIeWI4zkjnqsC9o---anD5ls6CljKUXuFkBFrC8d-o4-M8fdjbjOe0ZZ0mM6xPk5i2zUk1UdgeU1MwTSypXT0QU5FV
        - kind: bookmark
          row_index: 6
          token: BtP1pJMFeCm12aUOTBZmR9V7lN9yA6fLi_sd2hhqWVdWAOITfq0VhkDg2lF2u_es-0Cmp-r50kWg7Ew1r2zb42YGgWitESqKNdm3QXs87fyEvxHbMaNsjga7FZboWyvd24TOihMNEVRrkYZM5sDmD5ZfgGlrj9Hr8jNQU_tjG9bW5DZiBbkSASm02AmZNZkhxUr2O_q5oUc1Nn0vHUmDycBIqP7ZQ3aOKWUk8j1k3rSOoXXQgEx2N300N_qYicITXWvRY0hJHZPFeet03fIYbtK5ShraeNloTYUFOaB614ZV0mbmoNqnt7sA1kr7lNPNOQCRvFaBVwazS2HXLS26vEGW3KwhO-NjNS8sxVPDFzSFtepSz9oBvp0scqEOeh_KTMrfVjYlSMkgPYni1dJo_lY8SWtsYI3WgF3t3MqerXulgoEpZGmWB1UKRbQI9yPxRfl2cVihsjdfKtihuUWKcrGc177Z8zG2griXYLRAIQ-OfecI-kLUNmbBtaCBPcpGrwvwnB5YT0L8GgdytI4W36CtnbnhO-8myiyXq7PPXmLTGTpN9LfWkEVDJCRVH8Zp_dKF6QjimRRZSpyX2JtCZvUUEwFLJ-wY4KYhLt8WnBbEo_k4is73BKc9IV1PmEYkqo_rvotzMG2Kgr7uL-HzziOHwnzcm_VhMQ
        - kind: next
          row_index: 12
          token: BtP1m4TU1vJWpdHV_0VR7rmAnYzoCSs1TQyRCrykVDABwc62dEEB8mamkFxYW_L21AMvER1Nlt20YUbw6o9uq7tjSlE8m7PEc4yLITvTvCVeG2AINgMCQ885i0tzogZD6BU_B2zp7ThUpSHeWpAyshpckot6HfRJ5FiCrGJjMgx1brp6MppVBDe3nmQI3oeD-vGI4rkqGmYYPjBbdLlie0dnOstMYw7kjkBse5WFtfPIx1sCHfM6pJ1WqfSlwafFLSWLz-JgXo1o_T1Z6lxV5m7uF_qb_xdFre8KG6SAgIHQ5H20vrNWk2mm9W-e02eu-dnIxg64i47T8yq25kJz4L89XxMDE_WIEg
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: qPxStzPQuedkvFaeWIWH_PCQJKFMW5X8g49pkdRsUaEpffphFYFq00oaNR2xkoFzxes3YHsU_Ww6aXcebrNcIr68hB6QnUEJU-B5P_fy10PkHy
      tokens:
        - kind: next
          row_index: 4
          token: BtP1heEMVNtGz7_drH6fjo2FolvcsB9-GQsuuoehmBAGiHqnFSebARbVlxEySBY4IGNw3Ex6kVHcagZsXyAQy8PySOg2ew01uHj1IqCfUPWI-5nD7-HXZGHKJzy-T4sJgHmpb9WX1411Uv1g2cmisZ_Q_Od6QgVQyc05K1vbLdJeIyacMKTtR2ymTorgFBmnB5ssr-YzBrTZjSWhfA-KI8CRfk57bUOi1a1h3sbbSAr49kAAsrHdE8djztIWIZU_Hj8YN8QKTMiB-bo719sodHVtP9xxQdiSoVUhthYjEulzC5nw3c2VEYU8cP6UlNAdlptGrSNN
        - kind: bookmark
          row_index: 22
          token: BtP1YsCKGFujK719hGgEzRHGV-Gq1CfCQWnYC1dLssa-eD45MwaHq8n8mJ6JgpMH68e0lnFejtAUBWy_nIYMO-F7J-Uc6hF3UQI1oecXwhtg5BNSTFzfJKi_d-U_CAqxBJdfW9Chumy3NYOe9vdSRXV5N5-zLorCM3JEaqoze6WIKvwEvOCaiJdfzGFeeToN4SJnTA_DEyNdw82sOQ0xZxJhxTk0P5wDKi5zRaOeAqIl-vrwssyPgJ96b2vDOLQKZMV_VxTiDTTYc8JMARetzukrjL9r-5sMQak1C-6QBfBf8Nf20i0ZSTtC4r2MnK2Q0waVznH5kFpw4M15WuIVn1ywXk2FIFgww_MlYt55dMT1T0HE7ewhAqA7BZfXa8QORBmJt0CPSsVORIwpRQeoBmZ6-AyjY4IhEO7zSSjpySHdSZq7yGzpAbuGGLhSNA7nBjGNmgWXTSH7PJelduIDUHAjUj0Zrc1P-jiGPngYu2coT9kqnMnPq8OwMEJVqcvaMkXWz4slteAvLOJF-IbrFlE
        - kind: next
          row_index: 45
          token: BtP1q__h39I4RVR3oFLCQd58ZBKkP2h2taVN-SLtApJASgU5VkNqK7WsVmQMvKqQJLzc6pKJYkJMFxdjw6d5OISv1lYtZtbWGjMsEoSS7wG0lyScAqckYvwk84QZLMsEpNtvjzK6RtCFnSz4mzi2vdJ1o7IQL5EMjbfvxFBU-8baVHQUskqRIt9tZGNVKq3dy3t0mj4AkBjZh3ncz5ql7a0uZ5pY9Jw6opMOdaNuIgFmANZiPOFTBeF5s6eE8vaoTkvPkWjW4GTFCotQlrXAao_UFT-B_eQ9ehZna7KNKiLZrlIjEDi3S_MeOMfro7FDM0pfBarxXjZlr15HKu-CGm2PWQ3HUwa_r6ucN95ohh3owGM
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: BtP1jxYqf5mQE5VlelwNDVyaU37rTpl5hnZALE-1Vk1J3zQZk5ESRZ-cVGJmOAgczWJ6TLHzQr95HnWh-Xghg-LQLFtkHjVC-5PQZgqBxuj-VpWMkkwdrWakBt239e-ygdu-gXB2258zcei2usdrLrMzWVlZSECfuoEskonGBEzrWSckPg1KQWpXFVY0tRxRGVVr2ghOdLEcKFalgpEPnySOPY6ipPq6GLuLMg4yRMYYuvrMPhWHsx0158VpUGgICjiEOx4B378zQbXKjYgEc1hms9KKfW-cjdo
        - kind: bookmark
          row_index: 22
          token: BtP13bPpvqBwAl0qCqBXOSjN099n8aryjZeq-qXzfuQZ9qEbm80-0PZJaiigFx5qo8fipfAw-bApbk00dRqG2u-ZqwYW9srfOPITg-Jdmq_ZB15j0CkF9sLnaadcyaEioL34X7J1s4rqyI1LqP71_vFLksJ3DAlxm8HegI66P04og-vpercuVVWoF9VruG0W2YYyysFZ-xMDCPDiL0tFqtZDmYsgZ1IJ3FmzL7Pi2_KjJcozSfGRt2PyBf7qsa6PD-2fXdk3Vzlliof2yG-TKxMrIb6Qt5GU2osqOxkmGdKor81SkhntlESLE1n_oAA64oA3eS4Af0Zm72th-C9cLyn-qqecUaBtkrGxzO8IG_HcAPwbg3IVPyxQV3ctuPlBV2MdNojS_pDYcv-Zu4Jn5m9B6Ag76C2RdrzTu7KZY3VfCdW5_imzxdrHO19KLCGN7yD3U-urPPo53hDXFkdF3ClOEwfqHFeYopb2ds7F8jaZ0ZTUU_avf57K58-S4uzQ3V_g1UBckdefXvgR4YMk4UoO4N7RFQO2hEpmV37ZY8vAOrMyI5NmVSu8GMxzK0L-ODd5TBavB1v2nASaHs1uVvGi2lPYvsASrdUaftmAkQDDP2jypkTGqm1Kmw3EKt8OqbWq
        - kind: next
          row_index: 45
          token: BtP1K6DMSMHAXk1mMq93b1hZyWQPxH8Tb4-9CYrBZ_J8qT2gy3vdv8M-6A9fSCKcREvDYMubrgGrCiPZpIfQxuYormt5Kf1W_NNnRrxfMwtbrbJ9wpVomRWh2J3Oc1qtuKA7IA8G_bBdp1w2T4OCngYg8_5dlTzc9RbzExlUjBmcJBsyuAK6sJEQIuDqssjv1zDVubQNWFT2prTTAQ0jNoKp0PFde9HBQq2Jttr91QvB757tLqA6j3QU4lm5w4gJa-a-BKW8ImbtI-e3r5EIhGn02GwTyZnNzgZlbUKtcnQl5yW8wwK1aGOFrzvNC_GVjxuFOyZFycuC_t-yLuoiUZ9qYdIGGXmNsLnY
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: BtP1bD0A_WKjMd6Uvu88wMWhuhhSXj2-1BebqEEF8oLKymiPkthKxl1qw492jjThlAS0XelzFfe7nPVbtsbA3Qrq-ywe93662J-Mre44dKaQ4oluYRvzkkbZc3CXazO_HOLBZn1tt2ZqpIvGx0kqUtL39JuvzSxfyvY2BnQ_E1yHmnrqBQTmISLLJm0FUlH_0FoG2R_ltLJjB2TQlMBOi8EWTymLPox-shejZmQk9cYbHPCBBKRDPW5x_y8ciZlLqtHnmKmF-TsoQW-DSUFZiOdEOw3HWM78rdSqnzkkYK-X7k0YQqk0bAfISnPfvTwK7wm2yPMfqxnjzfHvgYyqvPsz2TRLkAQF
        - kind: bookmark
          row_index: 22
          token: BtP17d0ZBYxQB9Oi9MOMToWgVc0X8VqqACJwJr74LN7GBSL4Uu1Hm9-t976IIAFynp2xirnFAFu2tpXdnpdolanjocwzlxYIaPLU5rD25qtUmjlaCfv0mDmyMycPMkMK_VSa9dc5aWPe9oBkIFoednMxwjeJ17RVKBdNzszIZZ4O5f71QGUwW8pIedqNytU9K6Q-NOWPN5vsdbgQ7swprY34iq4iuYG-t9IhGD2T9YrQ65m1lvfyReMAU2G5Zj6Cax-9JlwWVa20D-eh32_G-NvzKYO6PjC_DmsVRIPsHTUCHlc96UaIYL4T0SKb8iaFRIy_NurGLrVM9sX2IEtM-zrQS0u54RBtfLQtVEVojhChZ8aDmV6Y7tnsF0p0dTCRGF6agHd0SGJArkFjxjhv4bY-fFVO8HaFnwT3g8_HSXPa_wJFmAm07iH9Yh97vNA9umU6fcVqHPCFY6nZ6WaQ9TUlrZtU1ZOqxniGhRA3VWU8tLIsSPQhdPJpNgKLkQoyMIrvA2qPpG9TPxjhaz3iHncGNN6-nLaKUhSN0Hcn9tpsaN_nNxFd7x4JFOOTUwUSR0ENVg
        - kind: next
          row_index: 45
          token: BtP1h8UrVNkTvQ1htEmyukQvi47VWPQ-DHc3ON-bcL3dUOzC7D-FQIwlw795c45Bb5Eb3sSwYWSkFN76YP4pQ0VNQlSot8TPVONhdpy0DO_qAb13BrAfu38tgf7BPtDWT98XQh3TqtEwG_IVmWvp8vQape-Gs77ZAwqHAsDwmaBhWlNGLh1snDOcKeW6GZkq6ws04s7UviCfVmgtPgpmnEtDALYlfxKXVR7EIFdxnpnbw97mcNX_GH8y4xNRuqsyy_ZeBkAMNwxLAONa8jHkL7tfKi1ihtn_Qg3deMRIXagZZeB1YkP0ieesMW4BkWux3z4kFcTXUQ
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pGWS_YkH-3gj7OcItX0CJy63wmkXMmBmN-dNPrLCj3iDvAY6rKtkgNtyPBZcSKwNwRfobLe3rAA776f1c2L8o-e_cqA96LJz_O4nTmo0dZ9IS7j0Irrag4NAcwY-hVJvGFe7ZAdlPkN0JYna2EFdCEBmLBvjdIWHoH_nPj-jRMWblBJ2t4khi335lQreGfXUt2Zvqh_g-qLTYPydM66V6E0_vwiE6S0v4ahule82VNVe1SxtNhlwifO-nvcp735brTPum3cjuqs4b9Bjjb1HtzpmjVEf-j5YyZDEVhuEJYoV4sp37uIVYneMjglUuaiTLu9z3OjNQeW6YXY9UMV6nqhJcauh7_73fyEmu5-WCTXXatQIqsUOMl8jcrNPwyMyW7Pg2fYTl6BXWuMAeb83VhZh7JXDi546eflDoVvjXYux1eiUtkXgHiI1MLn7OmE4aEN0-hJD_x-9beH5sYPS6MQLGclvYCeykdLGaIrU-CVmEjNHLxhDIEIWstsPpJZ4ZOJbQwPyJsDs0lqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLaN8WxcB-fDGhbjr8eVJZI7Hy171maNS7FJEZWJF4OH9tHcgvQXNj9mDbxLbRmJ3DH9V5pGSfKa3Ax4soo_b9uav9hCdAyucWuC9zFmnlmNZHgev5sdYSUrKSc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: BtP1z2zEeRlzG8-MpcYmlBSIpLknpossrSR2xRd8L2caRHnnUzMwUu3S41NMgxm4W-JPQvfo0s-fx3BMn2DMsxQCSrCjuLwIrsAkz9E6A5AwyINK4_rOP5RpOcK6z9-sXu0WNQCymchLsF2RJC_K3H5TsNvvNsfb9P-UC9jlVLsZzbYJRRBQ7tGLovHNgMhfhFmXnosP0nVBmP7A9oy7u9A4-agm8wyk1nMRp5cEaCQwbb9G
        - kind: bookmark
          row_index: 143
          token: BtP16Oks22rWxQk9uDMsl8KPVdAb2d_TtGisL4NGWYC73wYcGtRVHSn9h-YfJNHolc1fpNJjepJFDd0tO7Y0ZWxMlAJ-U8470IbbLU5lP5AFQehVPI-9bdyIZQKGGA4YjhC1iRnzr4_-x1TJ7hr_046M17HizqnqzUQOkZHNkqJRZyma7RqzWGwPvFndlQvQ2WBohyToDYxjQWEQYeizgAgh3pKHNP9adOcfw6YjJRoVs3CJf98FI8bJOEWBrkFXx1kJ5b9pxIyJBFehpAweoSGZOO7ErhJPv_wl12o251hrFiUkR9jMgNcEcJNe3VtNDgV0sOzAeXuezzmIShSzjBy0piL5_HuSgCC4S7n531DqV0J-TRiborz5d5gSPMYb7wY44Flr8BPs8_jYsOzHR17HpG4ufQA
        - kind: next
          row_index: 298
          token: BtP1zLE1yMvXhG5rSgDf3nBE3gNGljqFEDGX8Q9K4CfLCxqMjECa7ZMGOYSPL71waptuu86rCh7k1OKn67uLlSliamNLMMMD_2K41zJxgjMUrTzmyguUpADHlPq77dHoDL54pycYmLPZPSbYXVbuSiK3pkR_urBlg3wdzH0MJGS5zrkVWF6jdsQfLJliQ3ZC3T1iQCt-b78nqqfj9nEA7Kh3z_OScGwqhlUTF1DG_DDDL4mp1fSGzA
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1_RCgOqe9CiUDK4nl94n0MXsdpkL4FxYGNRpa66y2NydPY_JHh2bT9O5J8O2lsTNdrlOR9AxjE80m9c5d0taLaFVY1gDzXe60gpkurpV9rnH-S08lFOL8Hbesy_u3PsFf8RNgNjVCGAeC7klJBKDNgCHq804wzjCnO4YwcRFvUFzXbhY0fbs7oWNTk5XTPA3o76Ijw9zSYby07Zpkf5cQMawVg6jaguBJBwT7JI_OIr1HswTpgztPjHqWOwk71C_jwQ
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BtP1yn1ZbnBCeapORVgXIj3teRV6w4ZHsZbylD4yA5mauUFFpdEsx1TDSFL59gsFLjGHVPtn40W-fJmPE2EdZHbKK64iP1hQEgAfe_Rlp8z6JkCrdC4Vn2uT1MdoOCOPVqCLVkvX0Mpbo7JSKyGjI_2n1ZC01pbz-783HNRB0UlLyC8g5aWWrK5BplT-awQgtnsQqJvK8DxQlgKtpUXs2StFLCQa3svAHn_0hHDpDoJHONod2LGdz-hKTyvup7E9yqAJIdaf5jYoFrB6ZrGvyspgbVYrO-QAxCVaZQlcjZD0l3j2NH_pYtxAgLv8xwDbt0WmtAXZ431Fxwm_8-393DoQfIaVplScVW5F6ntU8o_V0rDNisYa5NaL-ewRx3p2dk8tuHYYYWNPPcQy2zi2eTpnpNJ_nyQ7yJ2SMhj-nSX9_uiLMF5j0RO5oPILFM8_Rgpqbg6C9rjHrUZoB9no0THlxPUXCrJUkKdJS18Ll6FvTacEVZH82iO3
        - kind: previous
          row_index: 139
          has_previous: true
          token: BtP1Rwzz7w-n2J5afXKeH6Ek7Ppb4Ja--W4ZU4iLlWnAoBhtX6qk0b2pEhJT89HeV2wzaHhIAIumvo6Bx4Fmh7ewUPdf9Z3HfjH85zvlPVdWi7mwKXSNnGUu3eu9V4oJSAaiftmVqR2GSU3DWSvHlxlh0gam5vdT_J_4M4GK9LbQKbnjE85SFxPTFLYeKOeCKT_khz5pYYieez-bedq-7TjXsvlwCWlPQqX_-fDyIscEwXjlLbmvPu-m8SwU
        - kind: next
          row_index: 298
          has_previous: true
          token: BtP1VL9XPzTuDG0PMzUlykEGaN0ELxfhDl05Vgfmnn4Q6BZM1A0UWhxWbgxgHlDYhtFgw7_b3F8eUegv_tJr2g9ZyCMmtieLmezhkR7qMD7ChpvKKpPzdnS62pC9DtJ6UG8hVmCxszmbkmStdJb8VbrVHsFxh4NG_DvB0WK0uWYEGFKD9M3aoAyRhwxkCVlkUX_RN5YyPJFJZ3mPzfAkbJ-HCL854LafDOWstXRvsZQGmGEkJa-HIfOXMkK1npw-vo3dCsGxelnYNxMyfEw
        - kind: start_time bookmark
          row_index: 308
          has_previous: true
          token: BtP1Ou8vusW60PfC0QsY5izHhPFIIFy5uszRdj0Mptc71SQgZgsDwaLk4KCpfKkqIVEV6gXww0iwDIWwWYV2uiLNHrdGXU8QHY-1KO4gcsUtG4tpUKwZRk0JwLgVuChYvqEOh6T7eNN0kcugIwld7qTsKW6YMAhBq8C6mrJhHlftdxWPrmjHK0DerZfoj8orPRNmflbL_nn2N9JnxsQl8HI0swuiKqxVkDbKDNVJHRXGxPdeOkIcxzQikdwPBEvWNv1X74wCNVqnpJZfbqKr4yUc3HHE02vlnF2TnQdmrJTZMA67rGqD-Ip2gBiMxYHRPQCvhOIIBdekNBx4H6_7LF8IkHBfiiCGE6BBVEOmcRLiWaNuF1VK-XjXal9rrhZbbtGutnbQ3mFgKVq9H4-VzVghnoD5Pyug1KTKc-o
        - kind: start_time previous
          row_index: 304
          has_previous: true
          token: BtP1Hoajq7PkEf32VamOZzgzXfn16lixxqjxTVTUhQXQ8OFWdVuF9a_ta7j0v6IC1LzoeoxJGxCorYj0GoO6OIiES_wuDc_u6zpow0M8W-sJhC0QxBAoEosex57HlHeKlagopgRZUojHTbz5-pTaI1zSurOk12eVdSuQjzxojrseG6ByNytTkSKiTkv1ymV060wGK_4Yx7uutjK2ayuuilOcUhSqGTMKW7wr9_G_vg
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1WqSzNHIKRykqGhEpeQ7DmcXFoVDmE8UNbkh5g8IaIdA8Qjk1WkQxczbmhjassopSP9JpVPqHM2DaOyVDYprSTq9CWvOd9PAhsMlLeU0qo9677KGWhewLM4vjJaZOlqXMQk3H_fGfYaIqgM7Oqj0q0jOFmr7DdeEmjyVB_zVGZKR4CXRQzBVGbt2u6KjXnVmegc0P2O-5rAivDU-bKMXLeLOtbDOHV0pAQBtZnnks1fCNxlSDJJVTD-iHRHw2CGNUrNV3-vFzg6ak0Bi2j7xfRl53qdqkOTZ3sw
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BtP1LMX6hHfz_5n4qEXoa9VoCs0wl6WEoGwuFlEFtfDRSclhdlK9SFjMmO75fkqbnaqvUGnSWlSfxMwUKOLd1OJ87YV1BdKondqnsP5adUWksPrZVI8jcDnYGfZEWnmY4BmxCOWXmsub_G2i9Wd-J_JAJaMlapTQznfUQWS96-xpV8m0Pj_H8MpQrXGuxeNikykYeL1P14N1MxutZrhbAOBneUVqpXw_2gtf06ZpgZJ1W8S7EaTmjMnUqB_VcP-2JcoeN-k7oBBMNBBwu6zVfZMajeoceHMWnVdq3O73SvZe8Sv-Xk7tZ40ZjHJyPk90u5xWfXQ-0bKae6c8UTTtzs5LrGyiFXQl-seRm277IOrvd75inw1_StQ0jJVXsLd5w2nL6FHzyYuj8qvf-vZ0DUHPTmx9KA7zFQ
        - kind: previous
          row_index: 139
          has_previous: true
          token: BtP1oXRdx2mfNhPT7fw-dG54RgfqbfJS3YSyeEb9sMqIT-ZT-kyMmUIjXAmEG2ATAu1lpxUtW_zyOEAEsXPvEdPtufJZGp8-fiLIOcNMuoqPNy5QB7Puk4hhaykTKc9iMgsMIPAh1XIEJd9H6a0-BU5pV2JDUiBC3NKTLRttdo5Y6JFxoJawyRS1r8kTgOBtQL7h_Ng4aS2dKbqcLC2Tkjdh-ZkMQs6v-wAnuIZL
        - kind: next
          row_index: 298
          has_previous: true
          token: BtP1-0l5L5_YvvqbNu6-oqVvNPvwjJ0Fy8dRF4n9-uQjH93cfJ4T1ZW--BmUMFolBVwv7jEvEbr3gj9oI6va00X1CUhupDdQ4CiGswO1HMbzxhz26sKrmynxYkoLfPz_NW2tS19unyT4657eiT5JIjYaDKSLCCF01OsZVFNBqeZZXOMUypzLU_ZUJI1_imttRbmKdTtbLgXbUoqPsoWJ_OHW8n38qMEMvlutlScVPYZWcjybfo9wlOJuYSkbSUZtmn1kz6nSsyXA-A
        - kind: start_time bookmark
          row_index: 50
          has_previous: true
          token: BtP1qfkioR8w88sXf-EBjsA6NZIDBkxoKMm4nbn6WHrCq5AGnsHVvbk5q5xOxlbmQKidQN8XuMbahxMY9dOBDMBYocZq-1eRsgebM_yOx9mtIRkpIjUeh04dJDGeEi-oftDZJsm7_ddX-7EZktgd6_Du3VdUvT_QaLp51ToOXg_9UjzuEqQc0VrB8eywlB0UIuxAij5iZG6RyDVvEosjDMZcQTJEGbKucwIR0ltoSp-FquU1FfVUGcpIZSu15JAyQB-j29PXUq3iO88pVXPP3Q6egJxPewjzYeDT_zFoSpaIWqOOwy0C5ObpwtRJiG6G68VlAk45OTfx38E43ihiPA_QZIhzv-qRWe3uodrgLCVTMIL_Oaqm6xlnIakjVTlCGfXoMqE
        - kind: start_time previous
          row_index: 46
          has_previous: true
          token: BtP1W6SZMYgxV8fe_ybM8pBx2r-TE7RF5Nw_JjC1uccj97GhbDdMOWWKEJmCnsN_0vxWJYkylBL9sgO1lqBPR-xFwSRJU21-Uh0B_iLzfDT7FpFUJ5brDUCXUQw6PT7P9qd1SX6TM-uw_KTtSgyOTY20k75MVf_ct1KTgYbuBJUPXGWOUbYRYkYv6ccUQWjbmMx2ebk-0ixZMLb2_vfNrRIuMQNQFMKmfKRF4C6W
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFA14H3WfNHojG7-my2LGDVj7W3xXKmdcc7TcScwYqAXiZzY-F2aYEwgHv8yCdhI5Jk4rHCg_95Bnpe-VakF_0JwZlc814N_Z5a85ay15n9R5deuwqyk6sSOpQazQygKlN8aIxfRtg6UtjaJxtff32QblTFcHSdXlVAHq5fJr1VICs-3rjm38Uz6hSSvXnN-_XxcXypkSESlZQrR5_gGUU2KvwiVHm6mTxtbRpg27R6_tNL0amApH2oMdQi7sKsmQPQnXpXY4BDYIsWlECU0n30ia6kClK0OII6v02hNyegmtClNo5fIIupxRMSk_KYwL381MVag2ybiekx90j1x-7I597OTCKICEICmQRlSuZdY59yg9u1sI1g3lqkTG0vy5eVnwTxCoid4aTNwFfJ-nGQXjycEaPHgLVlCxLdOoQgwIB2oHKNPCZwi952xzENuFHUZqRHYQTVyaUT0VENgwTx-DR4NDXVrtwIF-G2j5NQYbtUjERGfWxzIn9b7eHCXu0pQj5jLAjnf1F-bwp2OixEqTIwslnDgmbNex6nIfoKTKYmTO_LCMV3BFAMJZhaWLx9X5NdIZomriq2eOrvHeLtdjjR8Hm9mw78yzYc-1SbVvCNS2mGO9oGJ9qyTSeJxvi28z680hqqPFNUI26EsP7TnZ2msH79SKX6bpOqH3oOhzF7ewC3FCwDX9fX4mD5IqqnlrBjMt6d9yAx2IsQBJsbENq42-iWwCgqQamNTcxL1KdKGFmLgigNu4CuO1kSz1mtizfYpVZujq1J1OyjzjEIiirF8ZTjP2-b-8wrbU5t3EgsA7hG--kZNE1CLjVpbGxm6UY2_Vt1hOKWAkYmQul78pack1FiB4o2T02MB2uv3u_RzdZghj0Tawz_2TJwyBBb-MFjj5eJQlHo27oL_4njaYLo0IRwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BtP1XVusYP4_7rlu7nOuNxwBcWHyuHURe2M-xheaYtloNd-No9xuLfE04tZkYrIdPdqQPqt6BuozwX46QVBbkTZcJzT46qdGTYqEtjDG4lVY1RXKXlvCtf-ZdGOkQ_W1QokYY2gL9Y93VhYNf2kHuwkyy4W4Gaqr-v8bF3Ryh6JlZfEV7p36Pr_OqcrVyteXFc7WRrHzLH4Gh5rD
        - kind: bookmark
          row_index: 194
          token: BtP1HxzOqNGx5VdLtleCRK_c2crG5LCQHsedhMcRrceKN9a7SBvIlcCxFxjefHHqJjV0iEsp7QaV5ca9TxITuQDtFEsxySONmA4auHsdMs5cSFWbj5311RIBkpKRKOWN9pAVI7KQfCkkuvM6d3judQfmX6305w4ISqq3fXVlOWAi1HDFlo5PVjd0YUMnmOq9j8KE7TCxCUgbyqKjiYF9lYnS34gp0_B2uc7KLwg
        - kind: next
          row_index: 405
          token: BtP16nbInaK1nqDGLSC_Y8TBqT_-BJ-CI2qIOTDiAcc-R62-5toBLOlCJFfoLYJvdZpNpTTBZHLa7niRAHROwmR4nZ59LbU2v2b5zVfJVCD4dIM0sj342d1V1QzIBFwIZ98LCib7nZXtaFyusvT0aaJqxC1khr3nBhcC3o-Lg7ReWId9NaMx6ZcrH5q-LIrwmCjCdKmVdrjBei0jkA
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1pVMJOS2yZLaTMlwfoOrqmcLr_4cgfp5gfdzXTbRoRJzQhdd9BfMtj5HGuiVjASLu8zYoXlpY55YngpXPTGziXf-CgJeyZjWBTbDibXYzkw4qEfKzMj29tvhmqvE81kY4j2nz7plngMtleY1wGaqahFEL2BS0iliRvtGVReyn3DwmN7viT-L3j14qIfy7LOkZXkZ8QAS6ENOm2AQV2xUtaSO4n3vUVEv6kXbQOZpE
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BtP1hh_5A5sG3f6pBTCCm_KS7esNlhvHE0i5SI8VkEEN2E_Z1ka66wlOIGcPC5AukHM6WaAqFa2ulNjbjEYeopEhEO2avmJIpzzIRoJ9YJ9bL96hzCe7hpfFZPwFleJ3NA-cI4oanTC9BllDgbUQ1FR7WGv8jiVxLVWMR_cDuEP11bHjB5wggk4gatbV4c9VsVNIth2v3FPJBE82-HZqHPIS6hwGaba4DG6G7m5-oXQ
        - kind: previous
          row_index: 190
          has_previous: true
          token: BtP1TL8UkLY3IJDOJ-kqkl77xm2sBB5G6DVM_7WZRF2fSGM3kWnDeUWtnAacUhmntuYiy1MIsqPAaM_14GsnQey4R8pUiLPEb7bpMq7c3AS7Qt4f8yhEGRPJWiYyE_yY_mGPoaUscljY4mrxRtf5O7qYg-I7Ls8JWXygUZBzU866ui-5fj6BYbP2KRgrJwkR_rMUztf2Qbap8ODJ9lR5ic_VeNCxeuhmRoJDgusWK6-Y
        - kind: next
          row_index: 405
          has_previous: true
          token: BtP1_4S6sWH2xJD3_17r1UEMBGQIEdfH6fo8FQYz34qCSyNRJjk755lplFhW-8UoDVTLEjoikcpcHoaC4qgff5T48TwQQBrTF4hoC7ABMPNqmojqqORyiOe6MH0g-Dtvc-Ipmo80R_G3ua84OsweXh-27soX-gwYCdAwe9PUas209Bu69k4Y4WXq2S8e8MSlERG8y__x2HwcuuLLcMbxMtSaB2cM7ja9i_G0Awuw4KA1LbNrvao
        - kind: start_time bookmark
          row_index: 379
          has_previous: true
          token: BtP1PxHne6l7rXDZTAy1Jv_zQXNWCF_Wod3N1VnAOJFl2iFzUz7flA8HdOBI5cc62qTcw2LnWJZs4_HUNxFbl79WEmwvBr7J2gVlqucXv0fp22Gy83g7jjAvgDVYlyJuFZT6Cip6GeHbIJbrU0yWAUqj-7GOr-zcqC7VmBPmvzjXZbj1JUvPlnqTjbPzGQ5kOqoCSv9Y
        - kind: start_time previous
          row_index: 375
          has_previous: true
          token: BtP1iDWb7wVnnmnVmdCQodJldJqMy-O53nspNptzMvLoFGBGFssRD98mYnCtS91oABUGrfhoL0NkRRwI_1UUW_ig4PbnlCWpkXXzWsuTdAf6RXSaPatcx2huxiBDTOM-Zf8h81KMCXcigEL6OLiCqNvcTFsIsyBSvxX6hO_iluwq2GrxKMd2slM94qTc2UeoQJ5TXlBhpLo2NyXCbsirWYtf
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BtP1pXUS8cd34bmwHCKrs790p506A_99MpK0Dj4I65u40nM9RIs45hvd6O7trDgl6Hyeymi7e8gvQTmUcd0EzgBfRhXbSc1Vh_Si9woxDZLvk_mHhwq-3ISMsqUtTi7kgZHURomgK4dmhfPJ_79iTcBt-LUSgiGC_BydoLYviEm0JzT3BFT-kHJDPLzy5ea4BwgdLQ1s5d_p0oPEFw6i3llxhcd7TWS3LgxkpFkqZcjmGUk
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BtP1aQFesJ8JpwgUhIG5rnps0AHkBmTVvVOnPYgeTOCu0iLvJLw0IrDkNOEdrp4BY9abm2WbdZmcoNIjQ99q4BgpS7BY2raMH7KjjIsJ5UhR_4eZhWCBNj1J28I5rMHEr7x6GUvLLrr5ZmFOmmJz01JMmXADulQRx6v0lBo7OEFibAHFbaINmVsH1Vtq8uDadR_6BNBcqQP-NClzDCgwCsUTm525NASXtQwYEFPVVVjEkiQBDJ5c7_cgloXoXZuqnWU1Uc2CVdDL
        - kind: previous
          row_index: 190
          has_previous: true
          token: BtP1GqtAEbLfEHP7T5kRQrJFVe7AgRCE3Z2pmfNRCG1Ht70PaRrE25i9NdLIxAiIgzaFUu9duzYEAYZgVK6xNv-Y52xRweSB4_E5n2pAgtLi9HKKAr3fCNH2nRXMn4Xk4d8k4zTOIsEa9Czc8aEBTshtfSflS1ZOV3qBBauRMa67IoJBuPWiwOdak-_CBSwjDQ_i1_WMCeo5CP1imSg71w
        - kind: next
          row_index: 405
          has_previous: true
          token: BtP1VEPYozfIpffwlNc3vD2HSZKkJ5C74gGDGkQlpWRmz0yD_NQQlxR2zK9xPBRysl3a9rjDmzoVRb4II1kcXXLFMF6jrlFa_7oVLol3fqKnMuDC2xOfNbvTUxyrpAO6nJtnC23KY2o17wDxOC6pylwJTboyvJfTCQdFcgy-a2t9mKWeDqO3liAKa0XVS7bv5GZb9BqMLow37tcoY-TqymLNa7yyUu3iCMZLxg
        - kind: start_time bookmark
          row_index: 107
          has_previous: true
          token: BtP1WXbePt5dCw476o0LiNnnannsdum09xf1LXopv4_01KWmDKjV3mJYi2vAj2-s_qjETmZJ6-HN2HhmJVnPpoIPxTNedcX76rW_vsZtIQZ_50zzIAScCvGnQAiCLDgq5wjqz-3q6MdFG3BgMxQ-08hiVn8E6QQmMs6HiUyDXBT7kKaCi9kLuPNdGnyO74zIhcwHdgvG
        - kind: start_time previous
          row_index: 103
          has_previous: true
          token: BtP1sB4xTV4H6Hqn0GhJ2eL8IILjmviZmGM79_bCBpoe_ctmsrs5CyIwWYJwmLDooeVraF1xq0jn5frwYBExDnWaRnhhwz0XlUVivvRZL2omVK8z3fyrsQB3wzbXMH_-12RjtkPKwisioClBeoyOHntL4Hiw2-U0BXj_q6tOZ9JA923qv_v2jU8-4invLXi7bt04dBknXGwSiAjw8ahp23o
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BtP1ZWVxVs_NXmimnwVV-pIz0Qfbknv8h7HM_WoNZWJ4KrfjuiN8no7V-Fj777SvETmM0llGoHv2bjSjflCDEkAdnNbxjVo66S_-wwOpjw2tQaaoFszYbAI
        - kind: bookmark
          row_index: 600
          token: BtP1T3f49xd9YoqYGEOmb5ztffxQLJfYQHxdFvSAUEcvE1qYs13o1Q1ojvPWiblpBr-FGLJ9x3xkaKfZ_JhnFz92fW6RRXUFpDnf6q8Kmi6zZusmwkxpY85JYz8oPOlbNzPtoEi-Apg3z3yg3ISibAYYo5KEPKbaTN6Y2PZqGoqEYIy52uQXNLp3Q9_e2RBefJTyEDLre76qhPMDhtl0tHprEg1liejO99QH2vvR3pHO-NQ8RmtCkrdpKyU5fbRR8tudXLBHhX4pcCmgl1LnYHPIyGQXJMK29R2tV1x2CMw24LX9mHU32seUglNJn6eTPQF0jVWHE7TR2PgVTxP8p9FSG-lBu_hyz5lhgA
        - kind: next
          row_index: 1250
          token: BtP1Z7Qe_8cDwAAeSmPvB9Sl7Kr4ciIt2P2kaAuYfa_C2zcPbwsgOfrDbUojZBCHyYo97E1H5z1m_YSra8IYubRDlCbObRua75bjxYgi9biDqPb3UZG6s7H30mluslvEihyYmL2pxUeRHKdn1hKKQlBbO6MMyrX_n8HJQpRHzQGJ2uW_-v3Rt92bYjUGzVQ9Mny83YxpPhz1rN7UMZWW6YbGidoq7CWwG8R4AcXRaBeCqO9_i6p2jj6nQ6FO6Nw
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: BtP1IGXU9tJteGa0T54RH5fy75qAO-YOV9gih8yLydYJ0rz03YxFuOxiMp8uNyR-0h-XLGti21clMxoO0EuM37JT6UOZ80LwmgbUwYkWVYR_3pS7VmYFRaQY15M010YjBQ
        - kind: bookmark
          row_index: 600
          token: BtP1DUtz9ipK7NI0_kwX6M_5dGmOVno_Ctimqwp0kzp_3_Lrkbf_aFV6nyiqY3G5jbJoSVH3UQGQ6U3jzTxvKdmmGH9DYpDLddOGJxQX7X88APPEUHQieYis5rsFDKvU2_QFvOyfIx5sViweqfAy12k5k5KLV76K06H6QsbRM7AmqfdJV-gUt5eyHhUjql29Nxsr7q8c3pOiHhmLvPLhJI_pWHGfoCkBAjkrqNIs9HJ2tR8gL-PeKBPfdIQoQUHPv2eyqCW9o1kqWr_qfCL-FvUTyU-cDGRu83igYwdmdaeeu4nF8s6z7_YqAQ
        - kind: next
          row_index: 1250
          token: BtP1YI_0KCtb2LO-EpRDQDewspm0uVG7zUoZnc9GrX2dvZwfCuuPfq9yjdOQMX6zFlvz3-WazEj7YtxQBcS8DRsPou1YmE2ejELqVNTY9PD8ZSU2AVU112au-4AJibIru8N0D42prfWsScU4Rk7TGhIX-99YChtDQm1I3LowwXGH8a53cOb1gWgWjnnEGfwXgGHOM6a1bs_VpA
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BtP1sa0CbnL1OfNAJou6IqUWVTYI-lqYl_fG3gfngY-Woum3K0TlfjhIBbXJQ3dHKHIK8Pf5z81sLx3vGY8asg18axmZFDX2XAXNenoJs9mQ4GrfgfRWnRqql-Sopx5NtQ
        - kind: bookmark
          row_index: 600
          token: BtP1HS3JG71y_0KVioUS4cVs9qHXAtTEzA3Az8cD3zZ02rWrIOJgDgmfH-mnUkqeNf-73ocp0PBIOXm4CymbDb1Hfzli_CfqJTcnco5Uu9t9c38cPXCI9hmALB3Won5fOywvzfsTRZXzQsMysZIUNqEhFbE9LYGZ2aag9_JggqjP-iDbpVDWiwKkzu7P7fGIrGCS9yi-LtS6XSUqg6C7-S3xEXBXP-DBsPkk8jcTEzJiDNpUGwixish8MFQ4n_XXGBy1jaCpnV9ezWgSoHpBVE47uJc_yl9s3UmQWKRfXqi7fbCzjJt6kHU
        - kind: next
          row_index: 1250
          token: BtP1kag5RvABNxOuvmA5Dg6yQrN2UJKGuFrzaURWRb3pHcSR-8NrJs9OeX0i_vwmIT0WnFsu22Ero85pDuk0M_5Uhxz0mPSiUDgdcmudgIlJ_D1WGnTBdVc4MnaT1Telmwzs6934h6_PaAxug9TKVOKXmWQzr-aiYcyi7T6k3yON1m4MtqfZ7wBIMaUNWmg6upudaObD3F8mpQ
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
          "started_at": "2027-01-10T14:46:55Z",
          "page_token": "BtP11yHzs9j3O_cydabQzWhYS5q362fbev7BxCNEI6Or47aamOofKXHnTf1EqqfPGkp6QeWTGsBChB9PpK5HGJ1LZcWdt8WfuX050LLsRn750ikO0uARwCpCaJtTvJ-qTLxzyTdFAonJlwdZVLYLE44AxvxzEDudRA9ysVXWsAH60opJsBYCFPoS6-0-PYjvZExmzNtg3aEopSGTI556BYLXZmyZQqMvlEHo_h3-DyCFR3p6fG3ElkJcwFFBzn6N9SuUz8hiNKyBYJpbOn1Rq-Gl3JR0",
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
              "server": "http://127.0.0.1:40931",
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
          "started_at": "2027-01-10T14:46:55Z",
          "page_token": "BtP1ZxTw_2l0WQ4yvYEnRuEAfFPx25XIwQ8hOzmSK5vR6EKrcDeRkhgBzyhhGl8TeJwBk7H1LMdPR4O1qWDp_XnLBYR18NM3dQvnw390NgtFetIW_Yay3L4xSFwERWKu6NseKI8U4RJkYIYPqWKH79yxZUAiemAV_wg6yDqV8Z5fINObWoCCvJ5AwHEyoTk_LqczQYEXW81dtazM_k0MrZY1z_BJZWyEf4keQxgTPgpvPWYADikg_JcJlNaL9z_P4qnAxEWeaKaJ1EE736LA7jdBj7JS0m0kjNPnlWxpGFrijjhUXRjKdg",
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
              "server": "http://127.0.0.1:34425",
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
