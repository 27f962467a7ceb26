token_key: fsk1.iNZ5yngSzN2DksZzKAI75U0Nu6cYHQMDdf6s5V264kQ
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"seekable","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":100,"name":"seekable-offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"seekable-fixed","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-short","sortable":true,"type":"native","url":"http://source-3.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-ties","sortable":true,"type":"native","url":"http://source-4.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":8,"max_page_size":200,"name":"seekable-shuffled-ties","sortable":true,"type":"native","url":"http://source-5.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-untimed","sortable":true,"type":"native","url":"http://source-6.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-coarse","sortable":true,"type":"native","url":"http://source-7.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-descending","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-8.invalid:80"},{"cursor_type":"keyset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-keyset","sortable":true,"type":"native","url":"http://source-9.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-projection","projection":true,"sortable":true,"type":"native","url":"http://source-10.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-long-shuffled-ties","sortable":true,"type":"native","url":"http://source-11.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"ordered","ordered_by":"id","sortable":true,"type":"native","url":"http://source-12.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"ordered-offset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-13.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"ordered-fixed","ordered_by":"id","sortable":true,"type":"native","url":"http://source-14.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-by-time","ordered_by":"time","sortable":true,"type":"native","url":"http://source-15.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-keyset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-16.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"unordered","sortable":true,"type":"native","url":"http://source-17.invalid:80"},{"cursor_type":"offset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"unordered-offset","sortable":true,"type":"native","url":"http://source-18.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":24,"max_page_size":50,"name":"unordered-fixed","sortable":true,"type":"native","url":"http://source-19.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_page_size":100,"name":"unordered-fixed-offset","sortable":true,"type":"native","url":"http://source-20.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-short","sortable":true,"type":"native","url":"http://source-21.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-untimed","sortable":true,"type":"native","url":"http://source-22.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-keyset","sortable":true,"type":"native","url":"http://source-23.invalid:80"}],"token_key_file":"token.keys"}'
walks:
    - query: custodian:carol
      order: interleave
      sources: [seekable]
      rows: C8M_OhKM_OTbkv-J3PX1htEr9h6cpXJzFEmwLbzfWmHVdz7Lwsg5Lxq1pAFRcOyyyYQGAX6t0YvGdG2yqojBJpBMkmfTG8kqLtqXBlYW_NE2EEQzROYXTQXKSkkyyyycGr5uR25DkiLizjPraNL4Iew7iivHvpEl7UlE-aD6zK5Z572cdlfnrrvW3ahZG4Gl7V1nGIMz9hsZMF9rr1Tdr-1xw2P6f6vSTrGxMfHE6tfiydAf-VEUbG2C9CFwIkWp5mqIzCu-Jx3XuiuUkqSBGOrEScW1VyjTDRfAjyKIPxobpKgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BEtH3zl9gQz6-azc-Z2fL739upBvSxQccHBgDtc8aQ8pmbQ1dtSZc5n2cgqcdlmq1Za4fCEfBTVoRalwgbB4HHu_4BLj8zQP8ecRmU5kjP5F87f3Of607UT-kqx2
        - kind: bookmark
          row_index: 202
          token: BEtHdzX83iJGv9EQ1mv7fmcYpu8fRAkg9QB_ULjbf3jL0oRPmEwFILkwHcudV9FprZ1_-gfGbKo_FcPsMXq_to6Yt9BkMu2ydu-4XCuWw6Zw1Iq9c7UhbhApFTGmXQ
        - kind: next
          row_index: 422
          token: BEtHqcNHGoZqOCnNzw9NWe0dxo7NMLGJ3lyJkDo_Zcn92Oy55OKfdBQbRU3fAVKGlC2MmYJxtrfLwwa6f1og0xZeKlDwcydGTvFTXCTDP4lPtvymNqzcSALQrnaN_qQ
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htT_ja0-C4MgHwVdeZstR36QrcRsgE-UAo1WUqaZZWEr9h6cpXJzFEmwLbzfWmzF5EniJCghpUifDXYGSxGaSRb0YDpAxSTdUvfgf8HVdz7Lwsg5Lxq1pAFRcOb16RZnGSQGFLb7HX0t8xGEtJHJBN4asz0Ixqg5KeyyyYQGAX6t0YvGdG2yqowyH85C115AXll9fxznmTaCk3kBHvexmSVdLFDL8djBJpBMkmfTG8kqLtqXBl1q9ZuJCL8HsiUMJ1yy8-UI0chUE9M1noVqHiqqkbYW_NE2EEQzROYXTQXKSk7FpxxHc0SlyjaJMwnkgeBOdaoGqK1rm36eyIJNhLkyyyycGr5uR25DkiLizjyZfzYXIMI6ddHFHhDY7B1CbNApuTKJP472R8aRzWPraNL4Iew7iivHvpEl7Ua7a4gfzRvWK776e2eTN8U9uz5smXDRAXZ4twCi7qlE-aD6zK5Z572cdlfnrrWoqXw4gDY52Vn_xrhHFF1J6Y8w8KcJKeOdnFgBCCvW3ahZG4Gl7V1nGIMz9hzXzHTvu4U8hqTaQNhvlZ5yzR93KvQP380jJd8--_sZMF9rr1Tdr-1xw2P6f6dRdEIoWeCpSmDIFANvYSO8vSTrGxMfHE6tfiydAf-Vzz8DTHTziaNjeKK7iczSEUbG2C9CFwIkWp5mqIzCH2cPxKRpsobuvo-ZXetwu-Jx3XuiuUkqSBGOrEScYl45VsjFip0aW420uNp3W1VyjTDRfAjyKIPxobpKzxPmdfLmOjR2wBgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BEtH26j6ckc2ux_kg3UyQtmgGctzoPbRPEOVbuHJEx3kWIgTmAq3CYfoBlYP20JgvEPmx_nBcWd_AJD7uZpQCro92PY7Fq_BnrUlP4qeMGt098nOXU63m48kz3FVPVNS4eZvlQYhdhCazPy6_HyR3WPLIvc1rRqxvTXq_J58zvGQhZ2vrcyJWgMclMO-yIj3-F7AMdrW
        - kind: bookmark
          row_index: 302
          token: BEtH6KaruYGIRVivKBNpYHjflp-tB_fMed5L1dAeq095jF8M5z5_CO1eReOnxXgsYC0GVTbmP1Xh1FoVhhiDNPwuNJV1594kVP62YKOsdAQW2RuP5UQq9n2LCrfccItS9TP1OUvkTBffLia2BArU0JB7wwqKQWizpEGv3U7lcAP6Ubou7-ncpkTsBifjYVpadjO_YKM3kXVZBuCYLA
        - kind: next
          row_index: 630
          token: BEtHPO_-HlFqaDXO3TLcrimWo7G89etn6eDHhtSIw4JSWHcKgXJAdlyTlSs2ZdSc1lqB5aKvGFEzWmpzVDoirKE8zHBI9QratZnQMY1041WSkyZJZww8yoPrQ838Xbt44iDf25z5IAbvECLWqwja748n0bLyQbVQlsqiuy08Ow
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHjtE8n_TEy4zlPGzDFKyKwJ-kZA0WXlqet5e1coFbQkloXRlbw66ng2N0Z-Lk-sw8uitGrzlkjSJowwJcww4vDhi95KzBnHliN4QVdOEph7dTJofltXW1r9tgMAK9uULAe1CaqaZkqS_CR2el44IG1QyXbAnJLSi6WmxP1tYAs4nvhMB6ai4mV36VH4C9oXphw-s9km4ZQmDgFxHQbBEKkbF52X4a
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BEtHG27SUSK1sXBIVqzszvDsWyvIE3hXvDHzOlEU6meoM3qlJpTdqIhIk8QzerLfhUNOLt7NQ1rEoAGm2zKGvDtgcdWTkw18MjI1G_SopYdajufR38kcE7VygHJE_2IHV1G3b5UUpZg2SHYoC_8dX4liU0f69mV0w_xMQiXctQix02xrpWiY4N7ITbDriBmqODHtUxZ8hh-hcogYftw3QroKJy3GZE_6SqiYaIDc9oYaEwDCOIXB0TNIhzN_6-tcPSbRleAqK3D1cHEapyVBM5G7PcokaYvjzULyS9IE9SUVPxV5ESJR3JWKJMDpx2ROQ_gxfgodnwa-buRfZPeoM9eQ4t7jWrDBkH-RmDlb4sJmLvpc4rAcAUbi60_UHaP-XBDo8lT_US44tZve
        - kind: previous
          row_index: 298
          has_previous: true
          token: BEtHTowBiLpEPF4H3Jeyn_yeIKnet-fCp-JgGLW0CPhedgtUue168yNyLjQqevSufQnQK9KxcRKfkU5UrR36G1IQYg72-h7-OyYNm_kkXJpSKpHfXpe-hwviiDJJS-2YxT0alyzddc9YtwtNIBhVoq5_CMLTOfNiXgDc7MBWa-o3UjUnQsOxL1hiik6d_fR41psbktjPhQ73M7Omo6bL
        - kind: next
          row_index: 630
          has_previous: true
          token: BEtHUUH-COgyj9Of5Purgrd8KKfrjEq6Hj6y40-CtnDQmTVZ-Eh6aSTQhVT6NSaEu2QH8OW2PJNrPhRTw8JD98jXfuLU57JsZ9oWoQFWgmVgIzAYJYsPqMRxL_9TFWTlBAAe7p5KwYI4yfXb-G-9X_95ABDYgwMPwq6HcFAxVCt7wshmzu4a1eh37tTNWQET4QDPbH_A-gWKgNfU3XsSh8tcUhjTWGKiKdX54svnZahwuw
        - kind: start_time bookmark
          row_index: 742
          has_previous: true
          token: BEtHjWt0JsaUyuV39FTe2I3MM3mHoOiAI9PqoqaDi1RPOcRuq361cmfl2NOsqFbbaGWFl_6UDTlWv7WBLw4NI3ZWd0H4X3Oq_-ZA2zW2RU-9ha_ofJWrRKBYOxuILoJeZ4qeYqDYh0NYRjq28sCAfGXAnMFxLpD1wnAKQgtWLFY4nPu8XWiW4gYmppCGGWVIxkHxlcW9ctB_VxiFqvYd8vXZTLwC8t6rMFJpg_DKPcdDn-7n97n1XCOYBCYdAITPqENMx_u43zH6bIgUzqRf-je3AB6kff9JNUwaqzy50QEQ6KmSfYCAQBSCCtv0YzNMETKeawzkNYBPGm00SgY2xk_XqvTMHQsjpCXxxVPTKDx4N5MUYphfmA
        - kind: start_time previous
          row_index: 738
          has_previous: true
          token: BEtHNGSx0q5I-qVJG8MCiYKSuAefkbMi6rMs3LjyZyDpgWm1bx-NqG8MEEuJGmUCbkzuIO4nMSfVk47DlJg5O1Rl4t8gMRRmf9e8T1RrfY__9fMrwwnTVd0guB73hP12tSC_gAQ4uxwqv9mmEapqx_9W4FzfsoaBu6WRgO-c0L39qyLqPmLg_eHNIJyX4ePEOtwHx9tbZVSFaJnjr-X5rlw
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtH97IJxh7fk1GTHaP82tkEs-PlLINEXr-dCXt2dXKYRxDKpRf8lM60bbWHW_J-0OD6_xaPNmH4whBc2cBBc9M2N783GxojuQfHQoVf4EMVPbXEkCUBCn41mAmSJG0_NNj0QFOUDfXgLiX180pN9TpWy-UUMVD9CtH_Hr-s7yCrZhixdg_pCYiKq5V-KUnQV-S2ZIBdyyHTRLem
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BEtHWZ-ARXmTWYo1MESYknGZJdYlYABbTNTExjUnOL-_mcXbx3etRQPpaIGtcb-XJRL088bgaI8CvYq4HE8D4DYpD08d7BTWGJFedkurF40CZ71q_R04jpgRbW5ZQMwBPo7cw6RF4r_oCLP5xA2Lzp1eawU6q3pKoEQZBbHTvLNvwWpSl9HCHXgTBOEO0g38KHSdqh2reTgYVg2phU57DYy_COzOXBRWnS2Lfn79aTOQ
        - kind: previous
          row_index: 298
          has_previous: true
          token: BEtHxbJ5lm45BdKlF2ECP6ssFBlDbaWQgCcaWyNFVp2bXpyo8HzHk0uZaKoO4wUifscpwKgyN8hlNeIIvH5Hnnk74bGI3OGuAwUg1oygp1nc-1Z3J64NqEyEE87ufPFD9vTaZV4XFqwNkpZU5k_TOHJXaa-CV-juEpYfECNgic4pFq3QydjH9CuD1p5v0YR_bnlvOCWUvwVIYlcDfRg
        - kind: next
          row_index: 630
          has_previous: true
          token: BEtHa8qgNrnSuzDI6f7glC2oBn0Zs4XTbkomV_Mlcod-UBWBIPnDu1w01x8Fe14Eq-h5qy_l-SPArOhdiLqJqfUPUaLWp35eQtERZNbPcU-oRw-RmNt1exa8_Aok8yvIn1N8E1NkFlm9HpAKmuy7xJdYBgA-RgyIAleGHx0dD8NMVATlYvOAy3n2065zeI5RytHEZp7OVV5x-tzrYREZ3rTuBY1vzwO4wjDkQlrtuFOD5w
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BEtHgpggdSXpROx5dwUp8wxV5DOqEjnkbWa48KwyPajNOIiGV3kv1SWBa0wldhqJyFTpN34i4ahwROgdROgFPu8sXvxRVPy2EuWpC8XeBnCG0RaCs-4_S0YI4FZzWqwZaSXuTQlXGQ_F2A1kvkPx3wFpgV6PGeJBrdgyofeDu-CzYn3pK1zomGAc_GMl4T2sjfTQuFGabQRA6nPH38uzeuc9866CHdJUpWxY9zgdzpJkuvWnwBryC2XOJugsMLC9uG8InR11QtV_wjFnzMgrDSv1w9F9DT5iLexr_qL5HjCY09bsRdCz8kSCoom5wRmmqjVX9S3GViRqxRM7A0ZxQBLSnYUEAbIDcs8
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BEtHMkbYcxISc_snOx-jgKRaeezL8AHR_LeZTUZGUuo7So_mjKs7wrDgOEZiBfQeOauSw5hXNcMXXMzzSP812sGifhrVsFeXX0QYimj3TF6Tnh9cIx8djsPSL7kVmXhP7UdlKTqE9zf1zYUkb0MOOIclPhxhd80zY0-eiSnqYdCJkhE621YdsP3y3dr6q61hBSRRNsSVRvGdY9lguOk
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHrskXZIjf5D6gG19sv9SZIhcldnLheNuDQafeQqg2rYFVd9XdFpDlTroZGyCR6MvIkzkY_d4XUfRuN0v__xygEQHkPKazEGk8t868oK2v6o3Gc1b5yVp0UW20BLLjquD0V1A8kvvCVKEydVh9-0WMvcPpQVd5
        - kind: bookmark
          row_index: 47
          has_previous: true
          token: BEtHeniyQSjlm1mGut7WLC4dXINERCM7Qd3_NdfYst6mTEuaZpIC_-8zbO2B6HCTwcIF5dRcMbazP8fvo_bPwrwr8dHdmBqOhXZSBLPxhAPeGQ-P-1iqN22h47_gX_BbZU9SlRoPERgg_15gtMHq_PfI6MkzMc67qN27KqqifngTE1_BfEdherJNcljNh__SfJQPNoWWUAEkwP-ePlBKVNwsW9SijqkJP3AfTu6QXWA0Zy6OX49BXbOc1gomxrjhe3ce-iPLEXNa-Lhl
        - kind: previous
          row_index: 43
          has_previous: true
          token: BEtHxiWl0IOiMQK__wLLOj9LYDTh53uXdvxPunRdD-OXRNGa_Q1q2Z9GAqPku5r_APuyzk47j_EA0lqbjwPQD1OEajPlA2fb04D5Gshk7OfMwK7nQMX617bd1FYvcv6FSoeFs4RCg1zcSleG4DGYgHw
        - kind: next
          row_index: 99
          has_previous: true
          token: BEtHtCRpNGXSsUa_7ffBcQhDIOSuQ7T-fHQsEtVFaPrpKF0hR7QP0DGdP0kfRT7qFZo23lrP4H7JbM9OKXC_2aQJxGZq_28ppQdS0-OIlI3sbnmWY9SYIB_uNhukzhSHysk3OfuY-RPBZ23ZUbscoaMo-77k
        - kind: start_time bookmark
          row_index: 119
          has_previous: true
          token: BEtHnoj0YMaeG45lekSX0iLRUvFLNkK7FkfSHdOj5sZoWPUUPTn3IQYnN8Jm0tovfLmw2pgRArAvLYLA5f2VHUlGe2pjiL9536To1uCDE8hmhnh27EeStJMSCaYAJ1D7GKn75aLTbscpqwCcTURRzVsT-azlGNYiWS4U5RZl62BKb0dT1zs3TzEn8cUSrzR66XGmNPtz_2ZwxnD7UNs7Z0V4uVqw17A28cyRUQ
        - kind: start_time previous
          row_index: 115
          has_previous: true
          token: BEtHpFf81-zgn63fM3NSrBtoB7vS1fXFYuTYhDjOQjQNlhy-zmg4pGsGgJAQ-DUomAmjfsGg9IlKKx2r99FOmGOwZ0SvqZ2Yb7-LFzCemJCRNdw5Fd4KebD8McjUSDjydGj9sZrhcY1Hme0uxzMWvJ5W
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP5jaw2qHD2PfeoD49hKoIhnMBD9eK8aM8qgh3HxA3eNxQNzdq1QXxkwLLxFRoQm4aW6lMM4F7dLLAwNRDcF1fEko_iZLYEnrCdpDL3rdyy0eN8bONJ_3y98-0GLJSEVHQeqXOyDysm8EkBTS9Kz7SdRN5vUW5zUqIz9HjcUIQe-MsquOkOPeZS3pPL2wCF2Lf1rhBIOTFhN0kk-3lkfDrlSNlIVmN17ax6Cmn99SP0YemQ4yMmIaN9eyikuaTeFXGYh_WYGky0Oc51HEO3CyHT1a4EWa4TX6H58vCo4-zvR_ydSqSFPhEUsBQigAj0JNPlb3sLyvYA6tfzGBrJ-Vg4HkhE4OYSAi_ycwpJBHfJ72eNPJmUrEqttgNA_372DOXAyhL--5Rs9ISQkk4rHuIgmRiSSws1LpUB_2plMqXFvgLvXiVkh2YB0KHuTpSqhmFmMIp72HquRmqTISyz1kyG1JyBP72WeWLPoxbeAL5idCIUUP6luiekPu2wltk_kkXiPDxrAJp1LDIR2sMVUmMLiCsiGatSAjFI-bJ02HgrD-lw9po8Pd7YCM2EkhU9rbY2i5ziHKgRAVZgm31j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cCugxDI-Ap6JdjoQH5TpKjfT00ipKoWFgNg24Qk3gS1Hr6qgHBW-Slp7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8qd7sYyuRcC2rQZgohRGj14kU9eRn_dXACn9O6pZ-jR2dft9CZjN5OKYPCPIvxAw-xB49_oxn1zJHJUnkbuXWNDZbg6LwsVLMmgMMGULj8QpKegu4m2WgJcGZ5G9JMqLzAAuKDlr-U4GPsnGfzhnKQ6HN1hLhV0tp7UAepaPmwkUPCbuHsvi8ZsLqFFMXztHd4ietaM2K-KGO_77SgUBmtWgPs8uRfE14qXN9KwntbWgKhf9ogben6Z5IQBG2jnA9E0nfDhhAcF81r_CeC41ZjgxBRzMrIGEd6ecfit3W4kopCZi5Jxw89v__vGx1FhntgVpoLtwNIXx7HlTXKaqPZm7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: BEtHcEmPDGXmBrYeH4OZnLKvh1jXGk_VE2PKlN9VHhNLMHKC0qDFsls2yA_jEZg4z5usfOlivJY4RRFgQ2B9SHBqaZlGQjP2OP_2yKILIHmbCzy5RM6og5jy2aNVo0IzgAnn550iHqQ1G5k0l4UEhpniuBG4CXxaXFXIqDEuQA9pquQ0Yv3QJXT6y60cSSiGRLPeYlLd20gWAG6_Ecd7p89QdW5U-2Bn
        - kind: bookmark
          row_index: 246
          token: BEtH8fjxkSKyUU7EQRTsMuL8GQBr9st3ia5P3f0-x-7M3yy5lC_qw8EhSoT7gnEPJGyreyDy-B-L7-PAKEAy019GxhJhKftYtE9NTW5Vm_gwG6EhjoU5uXhubrIyfrEnVpCkSeYkuK79GDI-6oLFjcsUf1eX679Lv16ByChMzcjNwTdtK3lVanwNkP8ZJ2iVEZKzlGnIZLywO-BN7HqsrrCSGDyfwfgkdr2z0jWO67qL3ScPrOV2YgCj5-Y7HH-NUzGIeydFDrYMieCtMJGduTSZ6XxKKuJl4K8P-y9ygT5jKQXpJJGdIuChyHXcaf0
        - kind: next
          row_index: 513
          token: BEtH0ywJBo-6wbcqq_gVkWjQ8XE2ZGxoaZcAZuh-cywuTxbLU2JaeCXLpsVvuyuFC2gJ64uB-Ife6KG_RtrqSUpbT8Vbv8HYqhyY2ka26_v1n3xg7pnegKzC08RrxoW9ndFEJPHUF0nxvvk5bD4cAYe9o8SgvXyqE7OFTWoGnYWw6iC11yHGxM0RxvdlAhhGSXs_hajXs2qvsjN6QA
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHLgCetVO70PjYumrFb_gEai8U1uOnCRz_s3gCufPWjp0xDlJb7jZb8P2zKg2PHR_Idw2FV2b93yY6mtzDROvYpMEZvCj6E4NQqrPvszKoIjilocbzku84MUYVRqBQPfxMpgNAh5zTOa0PV3tBkqefB7KjJhFYe8_s_IepSk-iDpf3qlVL2hahnruVtOCWRIgaD2Rkln9X-2h0JNnzSdNysnsmXlIqwAQNs34BEA1Cf2R4bMXmBMUSq28o
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BEtHoYn8Wysc03G64U2uFmGWMBse0gIlgOzCa-EUzfUR8FxdMr70CUtkNdzkd4hO6su93ktGIAnmYHrvuvTRHqS4Ba2WU8xNRRKHZpeYbE0zyMiT48X3l6QDfZEEIx2GUFY5GpsBCU9BcfKyJOm9k9hOobsyH37-gq-lKDRhq_XRs4VTvgh7w20zCLq3YG1473qBSCtRCT7Dh_NgEWGE8XfEWzOVN2TheNimY9OVXVGfUTTd2EyzI4fhx2GqUamhLrbdM4KOKy_H4Voz8qmUeaFq1DmIHBukDroBLw2YDJ20iuR_LfoYWq-_VxSU6m1p1_NITahGKbFqVqoP_q4ooGA5PFnWbPXElUu6-aL0Jzb37k94MR8tF_zOPtZoC-GVO_Re-QAhOHX-7O2a8M0aHzy11hn5Uts
        - kind: previous
          row_index: 242
          has_previous: true
          token: BEtHrd0zofngghCJyQ7EfWysUJZ7vQsx7yDdaIkHdEUsXN2alLWyPqvPG9mJWTKc8a6eluemp62-62eA8yGoViTrjRJQIHDLQtCRhB5JklBbMi3BGg_r-vUfCpPH6RI6BgSQwWMUv2Oj_t2d_K7KArYkauTfHgN_0U4mUmKAVK0u6pfqIuMYygxXYGHX2qnmtYsVCkAgNfr70Ddwyglhc90gi3st1z2taSskvz6uHA
        - kind: next
          row_index: 513
          has_previous: true
          token: BEtHklULuebiapEkTeqD8-dnaDsJKN1gt9TUZ_can4cssI4DHGtVata6ZqxnJg6mxHF8_Ja3zU1zvHw5rb--5Oaj-qskeSTj_7AkidC85R_xltn6rSheC3wZFqQl6nxqMT2Z5xEXHyFBPi2vXxbvZf4hbAuPPiKHk13I9qu_NIFUEXQoPLG53zKnDesLyUgbDOXMPTrAG4xEMnS3ekelBCp-vv7g357Uu4V2Qpv0BfR3O-OK-iLg2Svyk3UzdnkLoWxp2w
        - kind: start_time bookmark
          row_index: 606
          has_previous: true
          token: BEtH6m7xTJ-4aqTOlJFwHY5tZgjMzHir8u-H4vYCZ2TT3q0pKBnz3caweQGfLFESqQRponU3TTrTJ0BU19xnCSCsb16hxDTOsSY83_yniyE6HxHQrpe8cET-Dit72YL4mxzLvAyF2429lOyazSGNYo-Y2VK1nHDjlicTm14oUUAqXjT1LPOHLGUKbDNiM9kEJfj2Pssg_GsHvfYrdT976h6BNd0czg2TBm8GEbyvDL0VRKYZwg6TzyREJqZcINq4qh5MiZObUjLPmRtv4CY-XZe3vtt9b5V3yThLNhhq0aKP6TGSrLa_pGLieHlfNyf7QOzMoBt95uqQ_ise0BocuANPuYmFReIgJxJkK1Bi45W71WCFzoQ60858AScDEjtARo-x0iBuQiE-DA
        - kind: start_time previous
          row_index: 602
          has_previous: true
          token: BEtHKIQWKP2QzdFNrCjwpv51X7kEAkFYXkjqdc6ZTN-SIX01f1z8yS9aeifdDXxWynA6Rqqji4vTIwi-qL2J9UBkwMGrgWR23tVhm5LnddUYurOeMgyxg0q0RLDH7LzGs0SwZYl9MUNXkM36WoRXZnwIobgNFlL5tqioqNAMBiMtzzCS_kLtCckzddL-wI0EzMlu9sV6g2ru-yr5k_1xyOhGQIo0XBjxo0bnPsdEVys
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtH0t6LvCnUAcxG0vbpG5z5bAKodyG_fExmS1H8hpwKJ8U2Oeh-XCFuhD9R0LYpf1adeyMMvmrsqjQ_lCNtgMyQ8HGl7cWD6HxYipPejPaWBLFQqIkaaS7AyNCO6OrKpUh8LijOar25f2Qo3Tq2MvQtnG0Bc604M2uvbJ4mlgjgWiKaODLFdWcwzvxpG_fCLHPGfWJCFKh6UgwRoOqGbJt0dLPqurTzQUtqcF5zMMzq2QdJtabCuX0Q3rTnFQ
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BEtHEs2ra8Vzew788owmDk0Wt3w8qTqxQQpTlbdJ07kx2IqXEXB5wV23zCoIOshgJeKchJx5oAUPiUEFbPSukBPB1JHQ78o7vwzYfCq5KG6rO5cU-iRPATcXXd8q0bb0bFcqvDpfXG7K9LrBFlc0rf17z_lklkjJAZ5wZNuVmOFRH3NWQMOBzEmo5FTyybgzgr4gIMCkhyvP3EGvr0shid_zqfeyIpRAtt6jBceemRo1I7kEKcgmHG7jUnebSmlF-3DtyQ89senaZw9B015KHE-EpLpB7RRqE49c72Gh_aAccKJUbAVxuVt07AEwATiLRreY8e7tnnigCAinGvYBqlbnudgoR5S5xqJEix7B9LkmgiK_ujucw7gKt0k3lLn6Br1HIXrUJO0CtQxbUrWsksYm8DR0ANQ
        - kind: previous
          row_index: 242
          has_previous: true
          token: BEtH-uzJS0clCkayp2RswYBDoJY4v8DSI0k-cQLueftdyuTPzcM1-_Fsjzu0l14gF0GwAWwyYOAhOrcB2NNOhQaLiSafmq02X2yZAOquHYBZReBsY8DP2XnsI30d2wlh3sVhWfpKv6HyHzN-1vYuO7bqup_fZZQLL52jsJ4wkgbQsW9Li_Vxj0xqLrNqTswMnn4gzQX1kdQd5eNjuQb9g92CrMQnUeVkHYZB
        - kind: next
          row_index: 513
          has_previous: true
          token: BEtHhYD70wFtqqaEwPr7vDJs4lEn7w5BFltUdaCDh_LLWrq3YBO8bJB6yi-DwzZavwCDfDIsx8Pyfn_LXv2lpDvs8whMAwpd4dj1wlN6w30X7lt32QokTeOMBRreWDkXF36FXxKBqggzxTnxuBO8LT3OMfzasWw-T8ySOActvLSQNvb_rPB75FXfi5u4gXH3WZ9PPOoso2AsvrCpuA7YU5UB34F9EXfBnXOHtaKahT8v2b3tcB3LldveKMg0DVlqG7jv
        - kind: start_time bookmark
          row_index: 10
          has_previous: true
          token: BEtHjYzsGUz5CMwhtJGksOTUTKzm9fmmS4azPpTDGDfKTVSyOVTptLvSlEe26iJkVktzoZF26OzXmAZzXsSH9oi_V88QPBJJ_E8gkVYIkvd5uDJdkP_XQfYJGmptRyniS47Osi0JL-sJLmI1pH5FWtTcB5m4pKUjXCXuozBcrqfyT6l2NLjYgk7Z7yqgPJO1ff85V97qf_1FIhecmr3Wy-KvdlaL0pI2M86bgYlSv5DRVeSW5oDVUwhKz8g4nkTZdtqy5KxG_c2EJIM3TUgTNW6GwhpNS9TxGB5AFWH3JV1fkaU0NW3O_SD-n5qh86OPHmBzDYf51gyZzNZ-hFoy4gyBIAPDoLyOd-zpMzoEuxaYRg4-EXPq4oWhextA7_Mtzr3lmVLjK2gPQbmLVqTt
        - kind: start_time previous
          row_index: 6
          has_previous: true
          token: BEtHT_HLUTWRPxAWa1hn-n5lIpYeGxGHgQtCyFeXAlrq6NcXgKTqm8JGzslXUStWeW17Q3pPiZRgmGMgz2u970-ae4JpwHWW__GEHWurE4e78BtPLp-IcplO9-yPBceK0AFgtYUFArCeSZ2V_3cF-JhKBlMjfab6qLKwmOS_aHJuDXxNLrVUHysbRvTM8GpVGtELNng_Zt8vY0pmWPx9hRNZ4z1WcbKjCu7VrC3wZhZFFeo
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: bookmark
          row_index: 0
          token: BEtHrqNTzxuZH5ouZo222LxrpH7JURhKBe46MwDobimSNmmYM6F-Ij3_moYstWlTAk-9B10frvg5_ezK2Ipji_2nBKVr98_vWzuuhTJRpidHjC8EfqRIk3DCyeNVrdQ5Kjzi1KaabYo-pAGvoNofv22lH-8RBsy5yAoUooMKuZAvNj1zD9tC2W6z50fCtLIBAkEnooJAiHmrL7J3qWulHL9BNyd1mXg-4TFskUPAvrxVGi4OTGPPwb0Gyg1stssOqis
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BEtHlY0ZN_nKvgQy2_yLdANeEx0kq4DlIcGVJZGt9fKUsoWY1WPFCCSedsrzbXbH51G7TbBhJKon1uUoRNMbOh4nfVI96NfGQPUgIRrJiD6ofjtM0VVUWjHAgw5NvZZBejBBb7Ato_h_cJi3PJH4xJyDt6L_dNSRffyCBTG4P55huV8k7E7gjFoeimIl6AkW33sGnyChl4yo8qTHHzVV8KLWsTvi_BXz15Udww1P7YTEHFWmLj56gvLK9p6ik_i-ZxD1NOLYI7yKBnGYxQ
        - kind: start_time previous
          row_index: 0
          token: BEtHv3nm8ajbZlpzf8E4mY2RUc99kh9f02k0hwjkZd7y6Agy-1Rqpv0LT3CNFksHfP4_1xtFag3Z9jJexWPV1r75K8QNIDEJLX8P0mikYGRE3LOt9mAW1CHB1iAxvKXWV2tWi3YNHA4IY4O_OctFl6Y
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPaeWIFMW5X8g4L3UaEpff6WoaNRaXcebrNcIrU-B5108GGMBwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: BEtHjcOjwPYduem-7qxvkOI2pJu49oQzKiTKRwe5niOH6nlKkvTjC11OIxrfvRtlCqah9XCTfvSxrgT1qFQJUSFY4EwZaxrq2Dy6d8lQQe4mGWM5BIBLkmjposs_FfV857zfBUq-ptJQiIfr7IcSJMRd44_TZB5s7W1FVONMbVckgDGYeMBDkv5dOFrpPOoNTb7Xxgf-EBHu8KyS-AOAsA6xswZ_-u3pymZqqg
        - kind: bookmark
          row_index: 10
          token: BEtHO33bPxjNOA5rkaDSv85sWJp-m6TkeM16D2Wkra-xEfvXhsVacg0cuKtKCvP-P7h9SACAAVxMAHjhPMbdMxq7Bb-BI-cSLZ03Olq7uXGgsUAwWElHjvUzlcCh0IHSgE-Z3TE4fPq1o7jT9fg6UAAxqQiePFZG-AxhejBQUtzETzhKC68Tf2DK2eQkyJYXosyN0ozrSMLsfHBy0qqsFswbKVFI-Txb5lUXxDTIJViliHk0RHKESUwUIBiU_uoBC2Prg6MAGHRsiDSgomCEyWZfAhpnd0nZgoK9fnfzeYM3rOhds1OoSiMqYiX_EYayle8y7v0ccyYZ1-K2xe1U6d2NaWJXAbJN6v75O6JulDqa
        - kind: next
          row_index: 22
          token: BEtHBbwjOehsE_DksNvswq76JibinjiQoeliHK5xadAKmiI4Q16tso-iYMZcZ88layn-2_yEZNM2ZcAzYqq3x5NfnNCEiiTM0xVYXxKRa8C_VtzGqO4EeLPNDZHyGsYCpDpWqk3AtFTbr6a7RuXObsu73v4TxSz3IHuCHyVd38gLKyo_EvY8PEzXqsrr53_NvLekSjoDTWgnTtX6Fb5ntixROszXQrV_6L0MbQE
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtH-xGMKeba7pE-cxquwDclALWe3000Hvn7qd0JtX2m4Cs3foWNZq9NNv_zGXFUxdYJdxONezLK3Zp4PqZfPvl4wyQ0vyUeroPKYC2LU9cyAuA3FK0qVlpRqtiQ4Ntc2iL8Ne5E7Z6Mf2QJUvOg8hPinQSOZ5xNPciGzAmS5MqRArX7hszhdcxacwa9Cyo-ujp_aVB_iYNLhztM3AQGhmTfyXFQySRJ6xb3ZlvR4KlRuielGZpXnls2FnAoaNVRXw
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BEtHWzNKOw2ZjvWeG0jaWnfovX2NaOJQtSEBsrXwhyQsGUlxpnARLO0rC34x7DNNn-Hd1NB23lkmT0Zvwjz6RU534yDU0R1-B39hvxLW9YpxfyFi5EtyOOk9CPMPLlqYWu-LwXLTg9o8tLKbam3fXIuerdmzhjtxzzIb5fM4sbOBl1-f7C7-M3Bs5ZhbP-N9muZQQ9jGl9EdGsTmRny1JgAM4WysUomYClm4bC5TVhZneXHLTTDReBTfrMxB-op7huFSpxDEiRnRn2BXNMpInJ9661W7E1TCB-prmtTSTDzpVo_ld8lMGEfURxg1Ok-0JJY25oLVZbUBwJNF3mQqXyAQu5rUXBmLHoRx7HD1xxNN-CMOTaqaBsJEcTZkgnoBjvAQtx2JSg8pj00ZulEZWPE_OBpchzJIPcUDjMSjRTs
        - kind: previous
          row_index: 6
          has_previous: true
          token: BEtH3zoOnFgRolX-5Pt5aYIpViAsW8cqfle0Zaglkg_NKTenTrYA6d2xx0xZYkkhKnKgWpeWF0Dfjhak9Q1O6m0g4pzavlMc9QpeH7pcEQNzji_N-Qc7BaBl7z3mujLEsK31ky9V-x2WvqWE3krXFXKRNP7sKwia8LJyPNd35ulT2LpXcCCP_CgpIB8zHAl-1hO44HF5fXAXmEI_emyouhC1oz1H0kaC
        - kind: next
          row_index: 22
          has_previous: true
          token: BEtHzVP8CR3yM9a179iq2xCgYmEIPQ68TIALS8VjlwxjwExabU6e7-L03W6Zv6zq51RWZBUGMplXKBZuJChWlh5puKaEmcB7joMpndYsyu11urW-t2kv_D6o0PhwOtXI490oZa6IkBh4AUezf8ZK9oYzlVj_-EI3hJ_JEOYLCTYG_4KDLXqEwaA7RuK9iB2cuaeOtz3AnwnqqFdrT02VgaitnZ2DHAr1zeYVMv6lI5FQ7Ww-rzgRjWOT5eLmEyXmyJ8
        - kind: start_time bookmark
          row_index: 27
          has_previous: true
          token: BEtHarwMIsAe6WpiUhzTw8QXjPtL31J6i8OvP7crs2k8zsUzyrPHMNb1fWfEZ2FJarlEPCtZmosyQ-7T_EtnB4jjUqTpUtTui_p3S_KLpaQc73IjFG-7BCoSozj7104ynLsi5rWUAdH1kkMBcD6mKe44Ixz7JIXDiov-pXyTyDm8_RxQ-cacUndvOij_GdfNHl_XDApiV65GlT0Ba3gb-HOfWHJvWfb3VSas0JvpYhxqOCM0O8AvHz0uK8Kdn1XQz6kB2QR_qAAar6UaXWMAghOk7EULL6qafA3i1V44kPBIsOyMZzhGPLkMEDgIu4emxCKcok-eqkNvzDDL2TABLzTRF6cIqBVuuxvaz9JCNm6r
        - kind: start_time previous
          row_index: 23
          has_previous: true
          token: BEtH8-7t-Me8Lfta7acdNpLrCOgkRUl-yMwP1YscCs_Dhpp7AVZ5Av34a95Huo-5-D-JhqR5_l3UCQcPfQzyErxywfjq7vX1261CySssUYu6a7AVTKOA_vUhcfbhbwIcZSX8rwnMCS5iVCepfwu-gca6RekGhDBCe1pOcQeoxZP1df_kcXAL3CQtwQbNJe3QpDUdM2GVMEoaIF3J8VBAuVIdtHgmWQuIoRScbP_UF1c
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHuulS42dx5FKSd2vM1PwkWkSRfAKYgQOFriZGc2luHReBM5AKV_2StFiyuzyc2kJKh-u25kCpN7QF36psMCHs7L_gMD0MFilKj_gy9su2FfGIjXEOHPaBC1rgJFx5IkziEXSvTey_CP4tudkZwrhMn7ZMTTfFCa7nJ_CcMDBVjREirfetfNK5m7Y4aTqlFCMH4Ch79ObIociNFUtaBNw67bvlY7aquR0jZrPkxO7bU1WblrxMOaPucIdlIVuRDQ
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BEtHxn1LPv3v4gRindIkPtQRqdkv8ko8hy7ghkJmGFJFHtgTzCtgA8JF5zQutCU2W9l02nE9GwptQ7vuwUvFVshpE1-8ySfGzVnBQZq_VXE6pR0-cjubg_1ZMzJBsjj4As8fQRBrJ5VNjCwriN4OG4ZpgqtW5pbcoO4Qfbt9kP1qurDKq4N2Y1KnG-fPRBFAOdEtJ8ZiZNe5W9nvfiszm1Qgz6Zj040OSn1a-qeyQ5lG6i_Tlt8Zjdoc7qtTsol28E2UfV3JkGfygQBiRh1SZDWA1Fmuz9bqF3XFx20QXwhGjQmSAV8nU61etGIhDX8qvfP33wr75HwGBTI28k63p8bj_TQDaiEZRlhN8pkRsPuMqelsLaA6HyL4qUUfj4XCYA2ncv7kUszn3zBxUOlO9WFYyPiQzRINV8HuHYYtGGi2
        - kind: previous
          row_index: 6
          has_previous: true
          token: BEtHtS1EuQ591D1i4diCFlsmWVwQfx8QmCltXvkEvyuLQVM_BO7T7zsxq_VQIhb0PoojLUjODbFKKa-1mgnFE_4hjZ44JJmN3Gursb6j8FcQhXqYoMm5Vu6xXDKEgpgMZMakARujjB9m7kzrsc37SDEXW_jN_wrlEifeLWeOODoqGl3nlOwaqrzdpQjxD4uFWeuS9zEX4J1Ql0P0ZO2abQJcDEj1TyArELfi
        - kind: next
          row_index: 22
          has_previous: true
          token: BEtHKovFrgbTPmwB4x7lMuDlD-DKzG8A7E8omYxZjlniQLa01uWs62Fem19uoco8t90uZHi7BMyItgLpL9xpZB_BrZsgJY_3X2zkI6aQ36m2rQL9qxMZxNz8-JIqcuXikfgPHcyhHD7OwFxEgInbc30EYgOUYzQkjrBL-q9O7vf2tjHEo1Pz9qrYP2mWaElczO7mzXhqYUeEesAXa3om9eVeRmorodtoPM33aSeKanrYo4_RPg9jqatj0q-lP0uqqhxTNyM
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BEtHgm_WFdMvEYnbuPx6zYERC8bw5g5BJ6F4bnyOFWEDKTKEpSQ52YaDVNyjGjF-Iad7Jl_9oh6_2wW1mqxmtEBtHIJYeyDwSwkqoXs-xKQdofoFBx29BnJGoAiYIgbeTKqZVqxqJY2F5zfEiWbRzLUJTMNGrBvHI5RImydkWu_dviXaWpx8F7g7FziAujMOHo3i9RcsfNS10YYE9X0H9bCnf2qM8We7fKppTGGboTJvyeAzOAkLujWwCz5R8v0yW8Uj7FlDCoZB60BmqQ3Q8A7rn8Ii9PDf3rYDbUQHVVEyLVLoMZH24PK3KcyJkQu40ePSyew1mAsbGLTVphzjP6mwpQX9I9kCBNFikeQhdAYVD5zAh6AZOJkFlmz3FMLL-hv3BnMtNGifsMWrFgIfMrQT
        - kind: start_time previous
          row_index: 0
          token: BEtHKwKqHCouZz4nTLjGZO3dJkDj-uVrqkXnlJ9yk5O29J_yTqzP7gMr402-6Yi7Jvv_YtgxtsHWrfq-pQlOHRMMpqBolvOYtlHtYr9wZ8EwzoHnHk9O4jSKCit3NAkAJVlfkrUev03LWlYYbgPvu2aetOHNTMQ9Dcbn7C1fKaBxlzatgM7RP8ZiYMIBzM5zp1m8xIIigCkzzwVdh5dpQX8q-xHyw_kUMhVg9v8K
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHFgL_jqgENBUeGM3k8-Dh3oqsSiPDG-vKAkb7Rw-jzeFKnFEjOZMb0MGXQlOhhnYkakC9EkFZK6G4Jsq6QSHyoyaEN0UkvB_lbNo671dAKhWGZcfStUdX1s4g0u1Dr8mcHT6IAQuR7CSORUO0Z6cK
        - kind: bookmark
          row_index: 53
          has_previous: true
          token: BEtHxsVHC5d3-XEv6ZpSqaQXx_oNr9WStkBaRgyYvWc7CS5IBwsUKpIYkptlt7cENX-UzQ6lnjSoNAjcM_XqBWbxCm9NbOCDWQp9vM2lJ9nVNx5JV9YEfDZuiwQbXq-9o7Cxm8My1SMR11ys9caA2G7gysLoaDB_ZHMaks3hlNhtB-DArKROs3rA3jHtWSdqvRhPhOA3s1bxP2WpqkOydh2urxtAgIc60KmkK4kW_qwbCk7jxpyYF0g
        - kind: previous
          row_index: 49
          has_previous: true
          token: BEtH6UMZIcwIg4OVBTaiVYFb-6XbfSZ1fLKzujKeL7JEqDGSR53XOXuSopiIoyhBIbO1HO_AKP2DWaE9fjPhghiEyEd56mi-3DQTbNBfHMPMKKTgom1mSfnVXqmFvmp6M7HogCc50T0Aw-0D1HXxLA
        - kind: next
          row_index: 110
          has_previous: true
          token: BEtHtWjzPU4itIaEg_IbrYveIPsMoGdsUaPUE-m-UrCahnOmHxQSOwNNpyG16D5FzEkskB_rO9Sj45q-POMR-SOckKJV1BsNTaPrDW_nmxsTkKyDfD-nvSQpcoPK5Gx7rJ7VvTDflksoOWvku9jRC7Q8ITE
        - kind: start_time bookmark
          row_index: 127
          has_previous: true
          token: BEtHntQ43r8GXcINxVkueJy6hWYvpRsAMYBPwie1mzXzlG1lqUxPpwrnuaFiaGiEI24IWOQyT_tkUQKu-3pagiUg0HsdcIio4fxKRjmpZ4lsncp6LV4lXvG76jpOJVv8FaG2uk6VEywGTbVvQA
        - kind: start_time previous
          row_index: 123
          has_previous: true
          token: BEtHSIHvMJWSMpHah2_nxEGf_nKwrZYlc0IXbL3nPJr890mgokOJPBMapdrTojhREvD8wOS2yfUUR2XqmaLWAj6jsGq0Q7sc8rkguKpCjijf-Ce_hUv6BgYA0yZgm1z4Pj6QaBo8vdTajHi7qKT_w7o
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkDgqDhU3HRfXGGbXA3Msgx14H3WfNHojG7-my2LGDV5bb8KclRnVGg5L5YTQPBChSM3SWfJnGE0HbTWrlsI5Jk4rHCg_95Bnpe-VakJByKiwpyHQqWfgKp80-WL_4fcoYHpjHfegKHZPmZzQygKlN8aIxfRtg6Utja1OSFU9VfN0j1vCWMJd9O8JNw6QCWumxcQYXkMZHB6hSSvXnN-_XxcXypkSESlUkKLZqyK8lbGnJFNMAWqr7OqSTfMIsyYjLO0TmipH2oMdQi7sKsmQPQnXpXmUAArzG16LV6RrOlX-S3H826-YA7OOebw-nBNVhtNo5fIIupxRMSk_KYwL38tMLDNYw-tGi_Uf8SJJ7kvCHANcXYTQv1OOpLQHNtY59yg9u1sI1g3lqkTG0v7gubj5Lk6GQPcctFoQRHdx5mcoISgf1bRB8zILzgOoQgwIB2oHKNPCZwi952Dtl_xzV3QuqEjMjonQmSjexuBOrndSDErX5N0K0DF-G2j5NQYbtUjERGfWxzT8yJGC285dOPcKbyEBsvQ2ocwO7cH1uZJmPkth3qgmbNex6nIfoKTKYmTO_LlhRh3f7Rxb8BllPLtVCAtOfyA_145r7Q_rq0OLlL8Hm9mw78yzYc-1SbVvCNLkaunv3mh2SRep8CB_Itaqu6_zoWUiItTeF1H9VonZ2msH79SKX6bpOqH3oOrlOCkjYpjGcLeb3LDygF8M2BzD4aILlQfHR6xLVKBJsbENq42-iWwCgqQamNU6ABqKHXqse53sqJ7zzBmedW1OyjzjEIiirF8ZTjP2-b4pZzN6kPweo9b48ZxBhOKWAkYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BEtH8PGw0g6KcqmGhKRP58FUAGCOJaAhZ0tLYNuFl3DwaBrf2A0SGC7ue3FGpDT0I7_xTErg0s5AHQtaYb1au1vTZIZUi9H1tZP-jfMHf4EQD2hT1mc9o1eKusdrW9xAy1VTZ1LIlsp-87VbFelJOQVzQEBUtuoCqwpnE0U1VTAyQmLdiuSTqnJcSSJx59XVCJu4m5RMiHG1ursIDA
        - kind: bookmark
          row_index: 182
          token: BEtH--pb4apRM8GRl-vUh_nd99tv9j2RAI2skjXR4Qg3ABBIByWw4OYseqpz-bJy6tF0t_Ig5BEgfNZ6FO13wEl-BxOwmXNMwG-exjMPvoseg_hDPMvcmg8_vH3k5293BE6Ze12EPh3siQA_yjyBnL6Z5-MbCOmcEvVMHYcw3XODZWNBwaI8Klv372DSnYFpNWCvebdBP05MgH73Xmbuy3FDbLUv
        - kind: next
          row_index: 380
          token: BEtHsvlfu8Xz_A37S_fs20EVUMemtvILyDd9trk5pKbAvrwlooSPA_uanIhqKfe3XKjwvpiLyzd2vbV07UeEMQTtxItBqQZHmg4DmFT-CGWq7BlSxz3CERHgt8hZGKS8qH8_-Ic02G2H4ItXG9HQD3jouTsXtzTcI88qXMk08V97v1elwwDVmZN3zf6KEQv3slIpWj5S0_gMrCnMRCoozyeRXHy6tg
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: BEtHVVVw-MFLVmV87mPSTn5rNKsUHgap_bXNFiAbkRnVAquVXxT2robdajAVIaQGUMUKyCPHhsu_bmJxmGp3ESk1RQs95UtiPoIV9imoC7784miWFYoD2Bqh7sERlMzbgmAs_jHHNfGiT-mqNnQkup4MAhY-T_uTk4e3JWBT9zhu9F0F4wLB4yU74PBw_NwHLcO7oIUo9gaQatHJDuRnIFSM-nPXDHwsqXoaYg
        - kind: bookmark
          row_index: 182
          token: BEtHwMDQcOF5FxvTe7ivnIhBEhzbqgBD72L3Ze7oFVJiSD6CVxBOBwYa55JAqHlABRo-dYYP70ek6WK_QFFiNeEs8yXAXAz7xC6fIPjsrQF4Q2sv0GXegBPxsKNcCQVR_wfptp_EqffVBStXCIBPniD8cl2cwJqdkc8cn9mjY6WTqyVifOCf4XU2EWw6rHS79UfIPqcYa64dzL43EdyP2O5C9QbUZXIRz5_bcarkLM1lP440PSLGnIujSA
        - kind: next
          row_index: 380
          token: BEtH67ZQH_CW6YuDzdqZ2h-eplnE15uAjpiX_qhKDdselam1wl1Ud5P7whVKqxPUabj5YszG9eu3DZHpuBddJARlLmKOG31KhIYzXh2ys5KiIYRZnvBxinTxlp0J2Jtd5c_EaaLvhjDkglxO54mAXuoXEoywTd2Nyn-zJtBBv8hlOYfz4E7lWEAW0rFz9yfh-AQOwXTSgCKWaNejsawM-AiX1I14IhD1TZXMhjF1QNPLhxMJTI0
        - kind: start_time bookmark
          row_index: 426
          has_previous: true
          token: BEtHL9O2JJVpNq6RoVx1y0bnFnCS9ToDJzQqU3UEILs2HP-Qhr-ulH6k14EZgHa4RwGrjRNUjxs4Nmg-nBW63Ugkt7fJOENhXqB_CwNqLJR8_Y7v2zfmSnIl8pt_7mQJJY2U7hM1R5RTErp6eRrWw-ot-J28wbJAlKYDCAC6tr-yHYOKiCjQmt-6tRiXjmUCsDj8e1cgo0uMdxIb0xM
        - kind: start_time previous
          row_index: 422
          token: BEtH7TuU3WDCQO5oUC-Aqy3kd1c17eumrFGgAcg3B02rb-a6EwtXwHAKSQSdzM7UU27I6vPKGJLboBhBRUKo4At01H6IAtz0kyrDQ__awPG7D9iixn2aaOYMUJ7V3urSH8rVTqTymJuNUCDVxuKEC8k80v6AczIatLdTN4SU7a2l6QhZUDsAxzgYjoZ48ezLamlmCZ1o8l7KPOPp-miWybeTZtGZWAa3
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHrPB_-x9z8eCWRqtwP0k7B3stzgLlZ2n1U5bpsbBbz9rxZDvBiW_3g5d2EiLJ5jZkoFEpt-15APQ_g7wFfa---dyrI_WKf8ePX9OUJtQytG6oVaP95ebNIVk4UoKPuN7Lq5uvpn76y-ea-C7n0Z-pOM9gMiWSIxjXV5e7bjBpVL0pz0rrsT9zCzDIssVQSvv0NcDP7bSjTAQQqfuDaB8o1DKBZCOMqQ
        - kind: bookmark
          row_index: 182
          token: BEtHLWqRckgA0PTWXCw0O8bJ2G68u1wlPew823iHp2es4AJQ_X7nidFj1M_lH0PbG_wgluXSFIeAIASwwaeKYWxgbKtvKyJPeuWBwi7tYAEb7ya2t2zhK1tfTUlaDnam-iRFyGJ2S5AYQM00GeF-m7nD3Sl7d-rqABZy0pPJv6biceCG8SNKNNZu7uGe13jr3tTNyao5y26WGKH121Qhrt2O_2fNw0C0RjjqVzuh024iPKPQDL9Xsii2FL4MRTg
        - kind: next
          row_index: 380
          token: BEtHKgK_jy4_OJ7l82U_8UuH_nDnx8yTOHqV_K5xdw2X_jys94708Rtxcq_MotMR222Hr6inrnhdFifZFwQMvUfcGzO5I28iRUgutqpH0qhjs6fn4gIcs8qrFebkoMZRhLLbV_-NcXtfPAqRAyBw-iemCgZpDToVHDthRVk9WDWumKlalotXO_N8bXfQQafyIIgfS5iNzmJBQIbB7W2oNoYmif1y1VnwoQUNgs93jin741O6L3gTTULThA
        - kind: start_time bookmark
          row_index: 30
          token: BEtHIfI3lm9gHFBxhrP9Url-eyYOrzUDM55abR6RS90RHsD6frs1ki2GvfmNdCRjuyxWgDF0bw-8cU8ynMX-DJYH9PYl11vx3V_TsoynLHrUrmbwTWenc8i8sY4Nyi1oQrMA4rMGlDpT6Zk5CWsE5TXDiQOJk9giUM6XBP7MwMghgdb1s7xdRVThs_DXU9_nJ3j4BtShsm9cSLvbTVY
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHMl6gCURJeoNTkNMcwGdLjUmZi3jqMQg4qvjWdKNFa4hYRdMTt-IyGovCMec_VBsP3yppUl2pe9bZCPi7qX5YbRF_9vOkPPVPHe2UeBPi9UJz_N2T1PwOAkUC6nM4Zlf6dHRM7NxgekN8__hKJSeIBUl-SXGMZmE
        - kind: bookmark
          row_index: 52
          has_previous: true
          token: BEtHqtjriSH72Irrn6X7VPGn1Iw1XNJjQGsEAlqJY4XZPN9UKLAw4yMpRotuP-7glNBF_IKATjT9TIg5Vrigmt9pSswzxbwpCIHbgjFcveK_uD510wDE2CKzYVg3fGyvgYw3BGZGXk5XjkoGvuN7NKZTIA9hA4ML07vnVhZrzyfWbhDtRTC_FxYTcvRzDzYzxYWZbf7LC0let8PIjsSSZMrFhFhgvLwjBJUXxgx3e-Xynx5c2xB1acEd0jjL6j7UFD1RL9ozWdnkfVI
        - kind: previous
          row_index: 48
          has_previous: true
          token: BEtHDgVM8lvnWRZXZQS-Te2ds0VzM1Gbt6pejMkKmkmILEYvySig30xwNPRmIbZWJyUwb2rbtFwj0u6XYO883p49drCfdIpVbx6Sl-HIVXu-xf7B18fvihzfgJcvGwfxhsaCVjo1f3jJ68J5pvJ6iQ
        - kind: next
          row_index: 110
          has_previous: true
          token: BEtHMj0-f8wd_VtprDQDAUBploFGV9IBcMd62CBOwtd9WIlRexMrmibMniUfWCR1WHdkz96NWNcPCh0xxQygVfzXeerf2N8qkyKw7wquNO6UVQT3dXmWN7haA91Ewwi9WdTaqj3JrLM1r9eXNebpNHx8wQo
        - kind: start_time bookmark
          row_index: 9
          has_previous: true
          token: BEtHt8ad3axxFlip_WF19kJX6f_LcKFIQl3Rfd_F2rsZd1SJj-qXj6lyIxW1elVLD541at5G9_6PfYv2O1nd-cNA94LAtQDx790HU1crxSobnFKwmeWqFAHCH0uIq99UACSTQjoqIlzJ_jGWJQ
        - kind: start_time previous
          row_index: 5
          has_previous: true
          token: BEtHI_qr7WMG9SxRpF83MfZF0bBplaSHQCgSG4eVcL7hkKscSQ4xmMKwTeF9lZp-N5fYNLMqkIV7ikATq07T2y_wdWony9-6apT7lqtnBTLQp7gaFPDJ8h-bTlPIKEfxE7njyfh65ub09ggO1hC5cMjbIzu6
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwTylEO4GPznGWS_YkH-OZgXMTjGi9bDZBnfY3O4qv3xsf1POvAY6rKtkgNtyPBZcSKwNwRfChlSYxMfxruchrKQFR2IKIbHY3UVDbXmPcjr2bfa3Ymo0dZ9IS7j0IrrGH30675rXD5VpoQ4K8izV8_2ZzmJq5UfC4a2EFdCEBmLBvjdIWHoakVXGnRrinpaIlqxd--Ju1ROCGwiE6S0v4ahule82VNVe1SxtNGCxaQ4TIPgz9-PtuUwJfI5jM_miYJpSI7v6yHeZQDNlDPzyxmamjVEf-j5YyZD56PQ8UXGV4uU_34THjS0ycKn_hu9z3OjNQeW6YXY9UMV6nqhnhgrJ7kD7bcVLOQ0F8vDXYnqg8LZNOV2artN1bZqchOKGfZyOMl8jcrNPwyMyW7Pg2fYTl9U4fm5NxVxx8_8DyWdVFEEjepyHGO83j5NVvjXYux1eiUtkXgHiI1MLn7OmE4aENOVxwEN5VPjkyVQH1n40KeLu59mq7th-gFYioGaIrU-CVmEjNHLxhDIEIELChzTWCxvH-6dUI25wzCCrQfiVE9ulqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLyH01hIf0OOHSX1mu0TKgVrCCkqNaFfXA9tHcgvQXNjHD2qjGGj5Cjj4tgHrnEsMI2Zn3z5pWo_b9uav9hCdAyucWuC9zFmnlxVdWQN4pb3VktH4yEhR0o9mmnZYqKS
      tokens:
        - kind: next
          row_index: 4
          token: BEtHBszCOzziXwre1P1kRtp5OpFVm2ayBlISDjApdp7euDeJ_qJIzZkWzSXAJSkjdkYj9LuZGDTfn9Lsi-ofdEIu61Y_Znce_n6wpGedsESnYBf88oXet2W49eap2UbVNb42k1yiSNHzXMB2sIwPOlLQ0lr7uQCyg50qDoEYQtZ_H-ek0SJwOiPnEsefg3Ligp11JM9wn6_nHzLHYzVTmZe5meEfJ8FZ74BMt42qxX5yTwhAa5WJ
        - kind: bookmark
          row_index: 148
          token: BEtHyH0uuh6A-VdQZrnLuDPl53Wv4LkW6U0OabCjAMKid2zeQTe_qAod45tKWzCxKvOUVgoYbUKkSjcy1aiLt0BhQvp19AYvPaqVwBKSvZUmT6T0c44Pmp3Adgag7UR8EeEOj-4ziTm4hQoddX5Rj7C23c99Om4xhtLVRUpB3q6R3rCqVU0aYpoZHdQb_WwCD07u9u38pNQVDtYoZ69AtRTAYRCJcvxllAJH18zJta9pNsmK6xLhNGbEgY9tH2WUntMP2JHoBxouwub-uoDwBtLqfNSppvHcvqiGeOalEOH8FRETknPdxHLKjG8Ars9oR3nZtLEt2dj1ozHFPt-ZqmHIOZ4Oc9BTHqj4rDNWRdijju-ZVi7XY9bWcbTEzWDjWA0GuMspRmvBOHG2vl3N1A
        - kind: next
          row_index: 308
          token: BEtH--n6O0rRY30I23RHCkwcqr0mAfkXyuqcrKqOKzw3pH8yFa3QWg94swASYx8purHAb-sni4cVHALoIGFO3Jh0sI9CiVecQXwNm_vuVYZaMFsc8Lnbd4cZyr4dPB3EZKde4Wq-ubHgzp3OHgO3EUrvlAqQJBrI2iJkx3ViTM2ODLMNpe13ELu0yu82yhqVN9WIBiVDfgcLKsoCXm76OZOcFWMMiqEu7t8kEHJ5oi-HdByoTu-boiM
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          token: BEtHZZioaFoMyc2jDP6-dniPNW-9AEQRED0K7wlf6vf42mVBAvVeL_5V3O3OurVm9eL0LDljSJB_6CU2-l9W94faUvnGrU_Z8vHVxe195BUc5QlaYnci4U5pat07RKtVeGY5eiTKkUQWUy44YkTBlypknhwI4XM0piLUUOoKDS25QHBoAngLLfnPBymuVRZt2r5f9ZkNqB2qOCoSn1G5JyT3bcS6fWWF-DerS9KgjoZK4k3wJDk_nuE41krj1CqMqtdgV_Y
        - kind: bookmark
          row_index: 148
          token: BEtHkXvRREa-2WAo2qeTfLpRqjYCjHodoKCcN9NEL14SXtSjh7KjvUrnuS_KdaiiC5DdpMeWbEabkARX-fjEbZHmv1e2ou-CUuclAGqUXGLrLfAtcbHy7dpke03izI_tToTsL4yjWIVsq2gJlyRKAaJ0nxK0emT9UqA9wvLu1oY1sCVtXfDXpEYhgdVGL-BN9qyJ7w21jEEjCcgTwMosfN1zfQlc-D0ceX79BbaJO-z2quKx-zy6jKNAWQzqO2amuWZ142l8fNBnyLX8OE8ZoDrx3d8JR44zNTuHTdT5eVQNf-RlFF4MDNe8gxXN3PJWwSwFE51FBUAXS5Q1wzElq_hJY6OoycDNSAdTb3BWJ-ZYPRpfmJvLFkMDp1zz3YjywFmGErdAuWJyoalSPKDA7n5tMZCZjLy3oarju36B9cf0lT4s9M6l4hPd
        - kind: next
          row_index: 308
          token: BEtHdlsq6ZUQM0MjAOwAd7rTpKvH6ygZULe4_Pjwb_db_P5d3hrbOGxd7_E9SNtRSoVyW2ZwnBIuZLS3kstLe9voIPzdKpwSUqA4lA2JEqoWy3pgMPdLAlac8z_qMCqoi_KPp5vp1v3pDCW40v13nbl6CpZtIuVAcqt5c0lnTKMbCnVQm322sFwgqcxdcbsFkTFubLd672lLu0uU6AdY4dm0l_u3D7k1JEg6wqAwyCYx_zlNG0ywJI-c2WwoBEN2I6Qtfnig-bX-2g
        - kind: start_time bookmark
          row_index: 359
          token: BEtHejb4nuUli8-FS9p0D6vbo41iOW4c2PSyTlOxNk45TBBS3yd_lqJf75cdZbMs4h4DfjMhHzhwpZku2xyNmf5li-UYeglp5z7Xnl8E_CnpbX0_RqTopRDMYMdy03d5SrQXyRNVl8y7B7LLqoA4cIhLV4YtWwPjPPhlIJoIzpwB4LG951bh31WmD3r8Cr8M_W7jUVtiWAT0mOC04wi-m8s6j4FqMWFEQxMpeTwBw2OFHNZByuz3Ft3tP-zjvZ4cEtWDB31RDkL8rk8le4-26jq9tVqUKQi-1Zc-gwgz5joLEKvvpW560VU21CqV3LtpBmPw5XgF4-SrQby2EIZ7uaJbvP3AC8P8rmvmkky3d_bcDdZ5FP42h3Ao5QKNJ3lmXiHuFQEijjkchameTuQLwL89t-6ssx2_ieTkvo6v4HYPDaF9088FWs9gZQ
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          token: BEtHBcugre-aTPITzS_xhEb5lLKvXJfkBAaaAEqOCUF-AE0N3C8Z2pzkxsLYLP8IYqK-i8AeHMP59jQMUFtyoUOtkzkMHy5na7rZTovxIhYQA2jqj-3aYPWjkZedpZBzl5S6RHTOro6lyujN60S1kCRbQvZefa-0HgtqX6gbE2G83KZ0y0WDCUx_ARzzbSQqaTilseQF4ZiNHmV5GmS19Egr5n1t_rVK4WkeBv8p1eszzbax-yyfCFGR2X23ZTofA_7mrdKq4zByrO1rmA
        - kind: bookmark
          row_index: 148
          token: BEtHCZTbktZ7hJNDopVqWEDgqDXw8owHTgrNEs1iuIJs2BTBnlnS4Sk2Enkp-DZt5XufNMM0yFn6PXZpfztTcV2lwbgd_o7aIN-qbjUrgW45w8A3O41Haycfd-qAFBADXV3YU8hEljQiAgPQgoeiO5672iRGV7WQPr43K3kff8g2O2iM9bpojdakaeT5rZqVwYq-SjZH06V6D0hqzB_3gnoB1LZUpuLWZ9enHptlXcxhPBbUWzh_MW50bUcH_TN6D7f_fpMW5izz_lXudACDgqN7iSo-pbkHRJ8qu_XYvtkUTG-iBw3vqSLT64sLBl8gfOezn8ePVz5SDlWCmyURbCxflHlfrHTe1aWTH0JNZz0H3LyR4iMca0LMcbgv_5uPoSj7ne0I-j649vXEakzNuK1cWSHSD8_dra-jX4usaIf3_Q
        - kind: next
          row_index: 308
          token: BEtHAyeQ3R_t56NjM5TBltyvQt0YVouB_1_KxLWNiqR--lQAgSifcepSIN4Eipc4BBwkg7CxDgIOQqLZQiR_F4rtdAvn9rW5eghjnE4PZjqGQkkx7iNQC1Rjv-_vuGgxoEyWhQVOStlh7eyUrvUiaNBY0Z__0gwp9v6ucM5UdTwYaYAFkwW_6-64XK4dHbh3iVV7lYEomSwGtpZ5GBe5I7mqBSNaRURI8qwO2J4qtKVLoALGhpkUh6Uy6RiAKV7znv6YD02YgPJjy7pPiic
        - kind: start_time bookmark
          row_index: 11
          token: BEtHtbgGzwcoy0jTrcWl9p2V-yZRsPVGUSSBgpQjBTffKSCMUEW-E-mKfibBLz3GuZZK1nNwuCto0cehGkQRfKpEzyBVYAy1y8gYTExHKW333q87kuj7MsgUElyuYeYy-lDR_OleYQ2gnK5UNGQMd3GN0B4m59bpfG6C8G5vltXqjyFNycAXjkWFV64s6UUBpTFIG8BYKmcXdKtKBf4OG6h4M8NRJdyhc8dIwVmakeeo-iJsCqR_15MxT0TpUnCJmB-6xOjIQyTtK_PPfwBDO5-xxaJORFmFceX_6P99ZIXwKwVVuZlg0_8LdWN7LaXh9QD7ujn5V83RuvXicM6J_61aH6lJB-J66-tpAyf3xm2eC7CGJZoYPbyK6FAunK_qQeotqFLV
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: BEtHLJCLhMq5_B1eXCr52eJL6ngkgw81vF5iXRp58Vtj277N3VqgdpKcP7EScsQ9nPXTwpT1DTICCnebrpCqeWelUHsdkH-AukKkE86Qe-KqXh_-fJuWJuJeATomAWAatNijkAlLCGncGFVdSWUdPw
        - kind: bookmark
          row_index: 2
          token: BEtHrN4hF7wk_tbQ8V6kO-1OgNEvAqr9t0PBMd31V9ze64X3OGsTu5yH2I1r1ZdfkCQVa5glMT7CRMnX1n6owZFD_IlRqwnF4ZtmtKdl8wi8W0andWdX6jIznjdGB16JuMqRmqvR_AnqDq2rplPdKRxkv2qL1_4F-EzviY_Bf-S5bgZHrsyhKi5prd0pymAMiDqu3Qm-aTb_tOiVhi5yIMsaaJxFhUYr7KRhJK2gv0GQj66Pup0BB8c4
        - kind: next
          row_index: 5
          token: BEtHwgWKdNaNmYuei8O58xrwGDc58ZDrl8veFrlf0Ou9OJ0xvkbSeKB9PCK6t-DdVxdz8m8QFmJ8UfHfliGvGvDt-gWzFUqHqUTuEGLklSP5OQYphdgCfBuEV_5G17SjJuLdDPyNDOjyVCbPmXCb
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7hht1ljIe-jm3yF0hmhe-OMAtY8z
      tokens:
        - kind: next
          row_index: 4
          token: BEtHgrErO_PPKONItbI7vj_ZFj846rTVWLp_nTcfPqx6lCTR3rwOuXEMgsouncPDQROkYahlsmfWmm5M6QfWgtDjzDHt3E6PYW58mA0_3aPBiRZUQusrvONUI-eUj3kla7YevupjtcMBs9r7Ews8mpnIGeWSLuzE8LBG_b_7GApkechxoh4QlzOtA5QaWoX7nAmwM4J7I19WFUTBTjH0D3Tr7qNoYFuxnr9V4EXtcFv-xhkjPEXlYrY
        - kind: bookmark
          row_index: 5
          token: BEtHeQsnPpeK3AzmxXTKmQFO3RNK-p9_Q8Ty5cpyCf9L2qbyJbWndvgHTZzJcfHiRQ2Y9BJ56kCAl6EELo1Y9vyELV7pHkU5nk41re1q_CyVpmxJ46SbgiOAw7Ev3pjMrytgIC7toDUf4RW3X9nx7xR79zYHZSBXuRiKk_Ib2kt9HdyWY6jLd7d-L8JTN1LYNqAgfAmrX2d6L5BVEZTvVJpAYoHywpI5dj5FmcIPv9hPI5OJlLxrB_91wTvqIkpMEVzgm2lXsx85-BTFfcNryBBk9lNY0iJvgXMwoSJWvNnW6YxF4Y8nNecxWpGQM5NDqtnuKJ8AuHzj73vQ_YtXFBPy89Hftu-N2BqtWhuW9tc9AXUsrns1lr8r_Sok7KkZlDpDZ0zaPT3yfGpuLcOWcxkIHRlKYpKwK6iw
        - kind: next
          row_index: 11
          token: BEtHbN-i-ucRrjVCBophA5j4wC-ADRmuK3iJetVi1QOnD9GnxN7kdYcki1Ph9STbwzpD2WmahUFnOR6e3zK2kbMNTBB_MmpnAooUug_nRP7sv5JIuZNjs3t5Ki2wxz_cYTOBkdbICQ4XXjxCyAXH8VFkEJlI5HWdXj8ZeRb0h5tm6hhWPtZDdl_dCLSSfVe1TNg_Vd049MZt3DxeZ67rq9fbzkoA7PhyuhBWUvHyODGP-hA
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: BEtHo3IOTAITHdHMxTdEBxuPU3tTUHbQtpBkiyM9Gh17GYiULcN6KnwqflErNFgfD4Lxe1BhEVrrYpQsEG_CKxwbknwWVS3eWM52fIY7gWEPBBAAZIwQYm9TDVcb4LLhC6SSDv5PBf5-8d8DeTB0I6OzS77DS_8fJ7pfNc_CJrREBG9kkVho577H9r6tu0Vcdr0A3bcEBTVUr12cqOZHnAkdNEpAUOeZ36ByfBD38iy9tAR4mT2XSb9aqagTIcg8pcSFJKmc8TI
        - kind: bookmark
          row_index: 5
          token: BEtH6wPakJCOBOmRzL7N78CpuBleODGGKd-9BqKUgev5c47pWcCQaneDUMP3E_YXy8S0TXQDFeEokAyfeM1rNBA1_zcLjyOpRkRsMvTh7X4RNLorrpb2z83RtShWeWvHZPUKJ_dk3tiggcHFHqbrqtSJ5lT3sZlTgz5v0hjq6c1k1QTfnpBn8IxtXEBCAUsVw-OTK6ev6i9_tmFC75RTKs-aowDDadScS89LuuA2SVWEPErFd7WRNuQ1VM93odzhE1GOcnAagLVvyU0S221Ki0Mvr8SS6rZ0QXklluA21Du3ochly9gkfB9E7o8-FNhwb63mGgX5nGeDNVGus8klM3u9zuFYN5WPn-AKoE_-qW05JRknIaI87qz0iuyXVXjnx6T35xfUP7MOW5M_0DEP8-GSVfYVQwQHa6GAAMN-_15-D2G0Vspu7g_s
        - kind: next
          row_index: 11
          token: BEtHed-q5o9_QwB81IJeeSTFgkQ8lvcxOT9oe3EVJT72cpjL_l-RgkS1g_dIqbjdpgUaM_5NLJRWCfyA-ZJmIBhp84Q8L5UnnPFjcGRaF_Ns-iSQoisjs8i3BzZj3qb465zkCA66cU2P51oR6DMc-5JAM6-y2LtTbeL4yGckuRjpmep16o7PgP_99IoMESK4EjVpnBmn8BrWmgUjCDWFAJwpOp6AbYiyf8pyOk0pHsrjqGzp4vFsFHcjf65DI0x6N3hMAAyONw0KZMSIPEzeDqg2vSDYnh4Z1i4KhWBSO3m1bHALU4XmZp89pbbYMtXfGLE
        - kind: start_time bookmark
          row_index: 13
          token: BEtH66h3qK2qkxXJ81Cxau4ABlUG17VkuAsEiQfWErhaZqURwjWFMhaJQ2goNRul_g41243E5Y-GT0rlTkPErhSjTuoixegZEqCjA_5FZhbfSAlGozp8oAwPE_cJKel1EyP-L3O9BVQn_wKxm2ioCNwOZv6L8nE0VPMnbUJV2urD60mvOEaaJNWZboR6Fg-S4KIkOcldxeTZQApGVFCgljRGqpTHT1m7TP7vxU_1kY5q6thi9vxChcwykGEN0KWqUcIXdud2kqAREdiXQYbldHN9UC_CthAt6SIUA-m_Z0xYDVJrkhhS-1JdYe8gmPKBPq8bu80njRNyBf2OD6WjyShe0AGWJSTrgBBFT-jUus2GQqwsuDwCVdx_-kbr4lM1eMhqm3Z2ux5XyP-xNr0ilhDzDKQ6Kd6dzHnVgRzvjRLoTT7t6JSbHRmWp9OOQRoJVg4KfSN0veV9SxYs
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          token: BEtHvcWNvo_YiWjqhu1fUVYgVR78nYHH99h3pdXNux5bvI739JBO14YfxdottFWIeyJbpd3jy-LhlUTi50c1thkDoUkrajmIU6tz2VCyGAV5ND2ZaexLMZKYzVwGBr_seVFWTtULEf_UtPssMhlkgR1q4n8W39cUC8yYW-hUGju-rmUpodu_SqcbgIkaTh_1ppb4pT-hbSN4uw_1FZO2VmNGujxiaX3cGF44EYo24-weVeTlNpnU7Ku1fKvNkWVvNeafEwTf3FA
        - kind: bookmark
          row_index: 5
          token: BEtH8ykRCLUCcHjPQkVvgWrQ6uKp6EAZ03Qix3XfU0kengq3XSV_F0TWc-b0jsG6fxNM-sea2j3Md0pQGavoRtdDGs2tYPeRJAGeKqDHP3eR2UrywJJPQJcSJHoAGXx_lBatX_xQwMfiKOpH-8i37hSbtVQDLgRv11GnSFnmb4uoeU1uZPLSnI-j5kqCJdAAV66gne_h_wgUbPRugroyHO91ZKRwZazqjBaBMO8b4X-aR3CdHsFzohZy0nzwU1DDjpeNpuwGUxGMy8etZDP1-A9PiBaSQ8mxEbD4iZxZwi1ugYrr_YWTqBvjwB6wDd3-zakshXqrQd33vBsEVVusXu9Ah-0YFS46Sm12fVFi4xWM7FJbKzq_6_ApSMVc502Ae7XJrcOzz3F8llRoYugg43ODDBB1mmVqfedL38ghB6RoJOyzYOFO8ehtMzIU3g
        - kind: next
          row_index: 11
          token: BEtH2gDeBNKUsDSXC1f4PJqtPUabwqsOGefO1O6l33xcDYasTzltjDtVD_nQ_xuUpOBvhxmmQBPN3OaUszLMza5qqL9pZZ4V3Q9QvBCkG5Akj3J8_V_shI2A5Uud_msZNqe7dvMhAJbYVjgIu1Fs1c__VVbxS_uTRRVQw--g60RTw-0NSppgrgAWgloseoESX2S2H5HXdoEktBPVAJ_K-gysuKZeQRk66WNa5t6m06oqPr20EDgwvZCDbxbOiRIVPB3DLYZammBS8_2hxSrwcDDWtj_bVxeee6KWD0QORBUDPIk-zP_I_2dvOth4ZnwyjTE
        - kind: start_time bookmark
          row_index: 1
          token: BEtHAfcgoq2EMNdUSPhmHtk5BZhgVzP7m7S-X0TggZjDzAB99Soodxq8Uu_yxjvvd4oBE3Q31hIJNm2MN8F9LNIADgoIzB1X55cmqlW1SuQFldmuNgGtYFhXvB-jg6_IU9HPMDDBcFQkghurHFYJP4tCiz6wLPXnMirhZ0Y2Ie1X3bs9HZ5YD_SNOI4FIgUF1A9xbguQ8SfOqyxOIv9ruVFjlDFVjDlHaHj4trY67QTX6iLM_kkF1FCaowAaXAUFCqwrtt7KVjaLHCgjQuIBZXn8HkJotA2ZPbkh_CY3Jib_6Qi3VZd9kw7DAhpDEdXLtowG6N5Sect5p9NZtL0uBVH-pvrIcb6JYpA2wNyVDlQ914m7S9ykqFxi1bxKiF5hKdUw-hNvo0kL828dQ5R7ew
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtH_gEKTSktiPxrOHcaUH8OwhdOdtFTvS8dOxjBuo7XX-qhQQugE67hhttkh8KMdUgtNv9nRDipl10p3w7jU3WXKy_4tfPTyP1bCDu4YiV9wV9PTne-AzieA9VUtt_cWSpvmfqdjfNuiLoG-Kbcd0zgtRRlC8-UyWAc
        - kind: bookmark
          row_index: 64
          has_previous: true
          token: BEtH08xzsiZwVV9DonGhJvAIU82eomTPGCY69pDFrTv3PULbPqeyLw-M9AfLPVvYiihHZgEYUFU-RVCi4YPdZab7rRWXUa_fanFwzeG-8vrOc44tVO11oztxbCZGBWkyuVL9bQRBhQBwsyIWflFbNF3AYJoMugg
        - kind: previous
          row_index: 60
          has_previous: true
          token: BEtHp68FUmLU5Pzem1FETf4bX_c8kXBV4YrUXSw10TMEMHZiXEF5-rLRWW6Wk9yBnV6dwIhgiNLboeawFYazSb1v5QrhxRMrEmdS5AoO6VJ1Z_hqxyqWTSwmwtLTy6qjSB2C39TYHDXoENqdmXJYpBSE
        - kind: next
          row_index: 134
          has_previous: true
          token: BEtHZNET1YusLptTM6rR9Oo8w7CyuMzkmTeN8CBYHtL36ncbVmc8g14NIzQEiPd8c84Q95CNIce7IUNgAyQ4EArZXpZWCLVkVInVQqdNKfGXG8uexKxf3eQv4qdaRm3-PETOaz8mtCaIpVYGqH6COCqkK-7W2k0
        - kind: start_time bookmark
          row_index: 46
          has_previous: true
          token: BEtHz4avtxxSdS9psnWriTp2IaINvHiZRo_CYX2vek1YKxYQdJaGaf2meEir6zMx6UpU_zypa32OhuCKDieEwqQUeSs4RWKglo21jMivD1HwhMMvoRaBRccSfF0jthZJpFU5V-zOaE8eDXfJkXj1
        - kind: start_time previous
          row_index: 42
          has_previous: true
          token: BEtHgmoYgkrcCji7gRgjIIdHo0rwQDSjKDQO3F_2S5RkiXzhGeRJmIH2EstyzCphUoH0xjKRxtot2zMt_H_egKVjt4bZLe78-Z6AAlXs84LoLDlZxjfZn9Ff1-MOY2CYUs7t88fWGMRQh3FxlSvqo9ROCA
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnzOZCcWACewoQDj3Pu6Nb5j7W3xXKmdcc7TcScwYqA3cUXJ4sXqfyJm0tzcjnCG7kJB_-6FSCXGoD6XJQm1OSwB0F_0JwZlc814N_Z5a85aySoJtCkPPQufy17xzQXPele2GyCpKVJ2HnJchJxtff32QblTFcHSdXlVAJk4YhI1zUVgumRIqxxSAuZxgecwaLryBmX8BxhlZQrR5_gGUU2KvwiVHm6RbMcPw1vISxH7HfmTR9IBLwmGC3EbNGhnS-zI0Y4BDYIsWlECU0n30ia6k6APcgDAnnuHyIjsuaARuBM-mU-ADuWR5EFHpcs1MVag2ybiekx90j1x-7IPbhRp_9k5X9qypxZUcNw3WYn7DpbL_A33zXgoN3iy5eVnwTxCoid4aTNwFfJFSkltBiDa4GOyRj6lO--97U_Eki-7RiDEwsCgo3HxzENuFHUZqRHYQTVyaUTDdZMR3KpJR7MVVSqAICPlfkJ89e30DJFtfB9JYIn9b7eHCXu0pQj5jLAjnptFYndlccpALlLZenI16YO8S3uil4pdenJRqoK7TCMV3BFAMJZhaWLx9X5Ndp2WJ_Idv746W2CiwNRjsYtO5rOhW9yb3pewNS2mGO9oGJ9qyTSeJxvi2Z_-5lF47UzpTwFIt78IoqKOECmS8r8Bh1z4EhzF7ewC3FCwDX9fX4mD5KlZ8PQxtPsw7d3EQrkckIhBAPDvZKPRXm3Blx1SiTcxL1KdKGFmLgigNu4Cux-WyIxAj_gqD7mbO-BplB_xSwzXTfzXzHwog37fO-8wrbU5t3EgsA7hG--kZH3cNt34zIM3PZ7oNpgzn0QNXmEKIapk64wuypQfVB4o2T02MB2uv3u_RzdZgzinlRUK9xCNQSsXbhkKw3MqYL_RLH1H76kxYSdeJQlHo27oL_4njaYLo0I8ee7yqqGFNZHOtewvfq4FG0UlVOswIU8cSRCcxHgKLrcGF0fzmC8ycM1Eosq6FGdrtvMkNKbV66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1
      tokens:
        - kind: next
          row_index: 4
          token: BEtHeJC0A15HFVS4sj3f1hA2VPOdXmhOCPH1UGh75noiaLgvJvJfE_Zd44eJAx_c5-27BdzSiMmnAxV4axTo93I1Sdk9yuVQ1wp_drVTJA6kk6srFgbVvFBlvHmwAUJtX73DT-UX7__ecrfhvXyxkuY_0WLUdAC0eKopsda4u8iHe4h9Tu3DwPf4yQlDlh2bf5wEyCfS6jJN3OWGFjKfvZ1IiW_Vu-4QPw
        - kind: bookmark
          row_index: 210
          token: BEtHNtGNsTGBuyyblMqLIhZMWBxcy7HF79gXbn59XJjfhFq5wAHts02MhMyRTU9Tu2Bh2jG07ThYJo2OqnQLPQBhR5jVxls6HDJ8hQTEcW698k9v3jF16_RIubgMXN0fR8qFA84lqrdygHHvAdKZv2h3ee-LhnmWsi3Am0ptAXAKxe6iIKy2n-OV_MvMcSEWfgsBy4mvqbu_wrzwZ4KWUaWCB7Nnk-1uMpUdxSa6SJmazCTJ
        - kind: next
          row_index: 439
          token: BEtHOQ0PsNC8-jyZpeoeY3JPD9huz8gJWVcWJwYXoCb_TIIZSnQ5A3HjNCIJTsAWBC0cMYh5EDqPJctWL08P7MHlGsXuDsEAwSbp9jDYixWnidC-EC9IIGU4SlfnaWgExcpGEZop39RiKwy3vc3KM9md75Kwi7OXidopB2bRVnYHoBXxymrB13251fMuafGkZzd3o75YRkPBVgJev7gXGcsYajTb4Lk1TrA9Njf_1gMRcL4ss0UlLsk8BzE
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHC9JDgaPWu19FY11o1Lb_s83TBCzRepZJicZhAa5QForERTF7DolQ1iiCy4qnHAu4PIRDAMExcrNckG0lmQ7R1vEZnYtqVnt_sLqFzxNloBGXc0986OxrJYjbvWFhxmajAoqEdxwbC81HHrzXjB-qY6V1ZEdNweYtfB0dH9RoP7TUU5ZrEdQlqg_PkCmYYGSjFkiDiWoUn3WD_mIinuv103D--DXK5HxxCi2ISzu3bK4N7rw
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BEtHtyAYSH7es8RfF6gQhY1s-TPFiE5DwNzUMWYqm8a1btxcbNdMN_hnEai-2o489fm2Z1CoZpbXgKT0WYMvCqFYZHb5PI0SjYwHkPk7B4D_6LWC3RAkkA19_w0iY9KIaOY-de9b0nn5GiHlZyi3QXlua1Niv6NZtVU0KbfCFo6fRFwZYMyDGFwTQI4X08Fm-t8vV2_0GmTnx4nTIPhB6fTlHEv0QEcpsFzDbeSEz7i7zk7ztgaUawePTzjY
        - kind: previous
          row_index: 206
          has_previous: true
          token: BEtH-EeRC1HdWpRga93RLnoIAQP7zbcWqrxqE3dVaSL-T9jgSHpF9U7hvNIdwOzAcfQq_l8c8ulXpOCdxhuHj0IX0OSdbP8-tF5teG_3kGjtYaSVspnLIVG4KTF8QDY7QeSAwpdRdvPbqEllr9Ho6NqXrN6uOMnRsj9QErtq5e2tGLON3wec3wP-oB3gtsPnWQ-cb4YtgPgmPPaqDDuBMfyg8l9MtaGMtJ6pAnL4
        - kind: next
          row_index: 439
          has_previous: true
          token: BEtHdTQnJXqnopz1Qak8NXjGruuuyVcrARmmHC7lpSNvZRFcwenHcp6EBTIij0fz6mOT-3YaMg1brXLVLGsgihkurSB7rebik19bel_N9BPOPUn8tYIAJaQTHdWHxERzdbrpF5O-IdPfGmGQEb1egzVFDP3ACd7kikSU2bOPof-27uiK5Xpo2XiuVHiMFGGpnjVWoRkwcAKjbRdCOh-syaGOr0EUXbJQ8WtuSsY8oIDFKA5MtYzokBGEoAgEAlef03C2aaboio4FSGABXZqdeni1GF4-tdJ9
        - kind: start_time bookmark
          row_index: 354
          has_previous: true
          token: BEtHSe__BgHSLdhiIlTs5S18xlNDen2CeJTJskdb0Yohn-mJ3k7NOAXG4D3ZK4axuWwj9_L9HLnjg3Bjri3b5M_ALHVeLzAgYkilBbOHatWS3jNEJOej_6jwKdatOxlDKmZyJENf3XsNep2vFyRBCJQ4jpT1JWWLlqcZVyHmxyIaWyn1A00iegpOsweRS8fTzYo06NDTJLYdoQY5bg3U0xdAqhIE9Ow
        - kind: start_time previous
          row_index: 350
          has_previous: true
          token: BEtHu6dTHSZJ45mRvQWgyLCrcjQkKxJs55PiHXlxCd0IZ_z4JVCcp3us7w0h6MYF9XhgJhsH4pV5Xczguv3GHGBaSwPgSdu9Q7tPiZFoy0ZZUwKhkkaTj3bHvDb-FL24ErS5gvITzpJSrxtzudwu0GI0_H8wF1oSoICd4rn5aAa-L-GRHKgAQqQup6-wKRYx3-x0fCCTMr9Y6-GZ9H3iCAYYAfITAyaoHkPT8W5H578
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHUqtIfes4jyArk7SIoO7JPqq7WY70gTbGa5Irq60yFeH6fiKgHlufDiRJCYLo6n0dzsQiZa2zu0mldi6tYYfOpK1tlmJM3a9FVfgdOuth6X9szsXKncAQgpHSupme8M7D9dfUpV-5KORXvGNkqYHpzXGVY0a_F7CKuSt0KQ9TE2OIIOHx8C2rsyq-IOiL7UQBp00sfB4ElQWtoyq3Cd273of0303o7vXCZTH5gUdnjQ
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BEtHFTNtfi_k6DTMk5g9WcfEYhDwltG_ju6Sk7fEMxc5X1azO4YsebF9E2HRck9vz6IbBfKBgdrji-vwS_g0cdKrY6mOIwLPTNMsOhyBsDj9-YwfZwNewCimCiFAfE3n7ktdWhANZYsdkYVYKZ0QFUOFT1Wx0x505to1MEVxF8L3BFHT4KQD4Hz6AWk69Fs28ne8RPOQqYDhskYz0CbD65r35FV6J7HIL9dvzaGCNgdbwHl61-ZuOGQaBaPT93OTgJSUJmZg1oQkcgb1kc7Nf-b0ybjmYyLWjVw
        - kind: previous
          row_index: 206
          has_previous: true
          token: BEtH0FOvP6SYkdO1d9qf5MYbUmKfemkI-siY-e2C7-iqUTnOLtKBMLGA3bJ-xtr1O0qjx3DKwkWxi3pCGedStlNpLu_8pcdkTw_Ph3z7r1Q_v6u2RfkIX-O3_ykLl44nXaFLZnHCL0Tuh7cXn2iBsjog1a02JFtjOq8BB5sdwimeN3dFGED0ucTv-9R_vILW641iQrNNENq0ROJTVTw9ORGXo7Bw62aarz_Ec8QM
        - kind: next
          row_index: 439
          has_previous: true
          token: BEtHs9qr_i1myik3aJHOHDPED25kFMjjmdPOtQx4BGbImqeINY2eu-MYZNkuYuafd_LROkmPT5dwdoLkMiy4sAQR25E_POGGpHtysiGDWeJQRB0Z9PZDGDa4ZZGLiJjoQdVF8yopdu-mMwt8TGw-m_LeOt6EfEwPgQ1hAB4VRqLUWfCBheYK7hlMkSijV8USbdxHNqu5ZwIFpS6oF8L1yobTDgbvJKVO4Vg73vLlXw
        - kind: start_time bookmark
          row_index: 173
          has_previous: true
          token: BEtHdRSyXy76vnNT5PxcwHxWbwRAHjtgNiz3xui6Ec5tG3bkXNcmDs14Gwlybe2A0XyaSRcJ7Xne8M2DxMVQusTF6iE28tWTMktC21mS5Ab-W-IK1xKTeCjb8cSLgsVg7v_cK6H30_Sqc25YRbAuWEBO61CRffNfv2eqwqTspAsED40JF4YBF4iYPom28FhU8t-GvNUzcimXJWcxB6-X_YNXPTfrfAk
        - kind: start_time previous
          row_index: 169
          has_previous: true
          token: BEtHCjtQO8aURjW5zK492vA5FCTq3SHc45wuvQ_45zlVLUxrLaxhaQZNhbyNVkFG2V3trvqeG7-mVMqesGIySE2vPpMu7h9euBSSqFrrI97XtyYyMPjAcm81xwi7y7F_hkKLBakgqB-i1lxnTu1-zaQCdatUtADFkGX-uAhlW6A4gtbKnsi6BPbemrYXrmfS16ZdeJwJvIyUsqJ79C5e5vLyKsZAm7cUOQkpjF2F
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: BEtHvAA7aaLtgUrIG7fXjxy4a00_RP8iO9tsTOOqO_xFwN5l5khgzdsPgxK6CAs_H0-XhbTzwewTHq6nJun7ZxdUYfonLytQt57bJIVt8QNuwomdtucks4YWsCfGgr0WxJQ3Oc1A
        - kind: bookmark
          row_index: 56
          token: BEtHmhZxYO5MfJ3SNyZEJCQjY6au78yXOUPexk0F942i8k0mRB3nXofpQTFr44XQJuFP2AlcsqIFNdiliE-FcejpgClSgwcPjnzMXS9VFGmXddrw_PWVRwIt_r36FtcVcokTxRT51B_QZ6yUHtijGiCPxMiLDz_bPFEG6hSGUwEN2Q0_n8AnfK8a39zrZcWssgdBKLyc4d9cnrqkNHE5KUWxj-dU87G8a1Yq2MQI6gRRX4O0W0EZ_bvEIpQLZb0frlPRESom9mKciLbRbwrz5AOCf0QhqP-Xmq0fWZA2iPVk8oVLI6oR5AbChFcxLrirmUmyV2jZzaK8Dg
        - kind: next
          row_index: 118
          token: BEtHmDfSy6cMwt2BjAVQ1Vr3pqPXP6Ftu6Likp-PzdIymqEDCtQbAJ73zpdoKr45G0R774QZYe5ybfADryxxEZDLS9f1i3pmYRLq8ym68gkFGIHVG8w0Hpw8_Ik_m8b5itzND3isU04GWfw1k7W9rtkXdFqBVsn9JZRuZWF2KSDZ
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0KfXwa-CzYhHR5wkdFSixy3WPGo3gj7OczVxEgmTLFvgvshbXZb_ffmMPu5mswL2RnJobLe3rAA776fQutdJkThCzKpKWnYOaUqV6tRwaffccvWUAag4NAcwY-hVJJDjd1Vs0w44iI9DaQbfSno8VH_nPj-jRMWblBJ2t4khi335lQreGfXiB8o9quzqCUcl7WORycAdQCY3WgwKAjTsUDJ7EzzhlwifO-nvcp735brTPPO4hIyWc77E9GAfO6gwCBEBEEVhuEJYoV4spIzn_nIgECXgHvn_oJL1S_Ia2YF3HhJwiNj0D381Bhi5eJcauh7_73fyEmu5-ctexBAQ46YDkiivB1-205MrbIad9jiNM0r8TYJz96BXWuMAeb83VhZh7R0xxdBiXOSQkRs_iqD-ADljMY-fU-WqaqrE9veIp3ytAKiTJ0-hJD_x-9beH5sYPpl2a2h7-eHTY4zGI913cfvvZBKRXKMIn7mm3J7gvbm4JwzcFWstsPpJZ4ZOJWfxrdzgH-eQdFbfw_gEaVTC1viVhsaiRiB4WaN8WxcB-fDGhbjr8eVFNtcvAkCQrEVG28b7vFCzqh5jiKwX2iJY_3d6o9mDbxLbRmJ3DH9QMbLvs-QxwnfeQtkLjwsK4c1mUcsOIRCSK_cwWlLDiMcAQkNOF_XpUAfmNZHgev5sdYSUrB5J5bezhFrLLpgQjF94F4teda8HVc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: BEtHYhbjqlWoK1xU7OS9eaAv1OxDkXnLbfeK9mzU_hr1590EddeYMZOcGRRSeEUYW2-kinTLQ5JQp5XnD5CJeBdKqWGj7gnbgayWuhptf2xHtpFfpNBxCDp-i0Y4yOfyCcAopTwp_mGjUUzxUZAT9IDmq2BxSgZpY7jT6VWPaPcDm5x8ohKYO2FxLA8983iU4N9u_PfkvvRH2jrtTq4bK2K3cl3ZrUPREYaeLCa0sNB0ojrz0xGYPEw1p1QXsfI
        - kind: bookmark
          row_index: 150
          token: BEtHVszf0ouvKf3Xcf5iikrJYmHfqg8lY8_xRIYqsHClodIHUpDY96za2z5f-OsxDtzWLXjhynbvGv8ffwWHloEgGuMiq5gzBuEoDq3ykQvjel9z7E2JxgQqqJcwn70xfEYizdLzBkGjQ_WkBNuJppNjIohktyGK_WIyLLLagcLLDyfmIjc1jB0lJZmwsVgOBW-0c--3FKJPJ5HyrXoCVk-oYnjGmNxjx5UUFKbsgiUk9hsG7OwrNw02-OoLdIkNG6AXPq6cuSVgnRzbru4YsxHhfVy0nlihp11mFGBusNulH_StSt5vXXjcJyjVGJs2DI5tmtOShSZA7YEPKQVvNVHnLcUw5SxE8TkKqcF_dWA7B95FoWk
        - kind: next
          row_index: 313
          token: BEtHSvMcayT8JDLap371Ege7SJ1moxbwIzaHMv9N_KHYhy_hlbYlDXU5ZnzZs8-CBSdMU2SD49LGkEdCBOUtGI5tCaRVMTJiT-v4J0npm0oC5k3XahleKYH0SZ5G67naT9EDDa83hGTAUgXaRYMZvoI4mXmzo2qvgNW1hCudP1-cUZaQNFdLx3UFPc22toe7B8jBi12IYGFWr6lKrQnuJYVBA1_lPhBbr0p8DSZ_8gpLwCDxOvvB0uRzgZaX-a_8OptSXOFlNriPnVPoDExFjziSAQBJ9jPiyVStrEUMCQ
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHDM44Y0WiJy5MigheGQYLXScV9l3AI5CnHcZA8yVG0UytGtmZvLeaIfnb8uTV9mtDe_T0nNZ00tcqqqHx9z1mILIIKHutB0nEVEqIO8s6fmxddK0hhR2t0Y1iqzZfnxZ3aTJWHw_sF1QSb7tEVH6M6NXbBscP3FmpKQ8AObDnnoQ4irSu8DrcMWmCgl-9Oi8MpfOlLS7HI_FFEXSTcF78QLrBAZUjLOGGkaf7a_gW5c_Haa1FerUcEcpGnqY-NBwTSH3JzIFL4UHd-ncp
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BEtHvn9xlmIhCGynW_s3HUUvmVsm8cQB7MyMNZYOdiCM7bYcYRG0XY-JpcsYhnrFCaZ887Za6xlYux8rEnR_WhhKatfuh_SCFZMAtFgFlKCxd2dO-Ia7bPrI6aUwjnHQVftvfFHOplrpK8BmgytzqMZYD3g4fCvnK56-hylzrafH-qmkGs69Ip8S7qxuBgWPX1iNQnB1uH4f5Ps0Nry4lZhTk5dfUy2Gcv87e3kJWH-JZ5VjFM52eEY_aWeCZeIUvlREc6ZXIpq-nP-u51RRwU0dJhROuWV2l427Mu89hApkAw4fzyOrwcEtJuQ74uli2oP2HcO35sNRAaYQGpCfKOY-1xNOifbDZvNoVqNn64CaY-YK40HuhzYoQ4aYgV5r1qwuElYLC_26kdrFMPzgrebcHFre4SPDXsQW6hgDHKV81w
        - kind: previous
          row_index: 146
          has_previous: true
          token: BEtHDQIKfTCJOPzZ_cL7Q9_JTNPuAfev6G_u0NY-pbeetTSWcSYXv46dIOgyze2gmnP_uxpn9HcZXX9EzvuGTogrAc1uCH4ymLpIOX_vy9gFN_v0u3mvFzfugtUC0PT0Pcn02jEuhF5YuvRpsXGcXxJ9xxzddvPkI6wzUckQ1MnAjHVbe2ELhaD_-cWK_Aadl4nqV_DSd3KKAAugryie_iaxE1CIJSycAzzicFSCOjM4OZQq2akbeuhDBIWx
        - kind: next
          row_index: 313
          has_previous: true
          token: BEtH5onaQ-P6IqzLbL3cFyL5rH8ideM4SMSj7AS4GU3TavUzh2GkX04xiHFfxydfTjaSnDIcdXG5OM1wbHqslboUneajpK0OGw0fV7t_9gXTyvLyKTTcJouSE4r6TnYH_DlK73S7Kj0vGqmy9M0oS_zIUHMhAAbT7N8vKO46v9GHEcwB3-Z_gA-oCa41PrkRYm77PyTDKSty-eW9xN3WEBqUru18Um1oGEXhI8pQicCIYQM8aOzBrrk4jbM3nFbpLlnvu7QL8qF3KK1iSveGbC__gsNODqoF4gIJVWvJfRJ-dTHGvqbPyJ0MaA
        - kind: start_time bookmark
          row_index: 253
          has_previous: true
          token: BEtHII4NFgxYnu2nPXVIy3za8p9xBLsTlWfbpnz-QS-Ya5cOl_YcxMDc1rc6Omc4FIbayXgifz_wam3G2roZjOMPgphiJvnurnIcYCCkgYZ3XVOCbTat_jHmgpWdXKEOcvqphrny_m7CUYBOp23DBuRHzmE8eZcV-dhUIS76ZvPZsav1egh8LO2zehwcOrCr6D2pjtlpUo_e9UyJPhzljcRzWgL_PtGvbVDP3Y_rnYbtHS0gZq-Jh_QRCGQYzxgeNvGxCxMAaVaxFaiHAHXb7nnXIUQbg3oLEziVSUEIJybjoRDcf3glqDARvls3X2lHPDL5eIskrMVhT2ZOQg-4QfOuqcNWjLTYly99HJ8qWigPLtDnAfWBc2mpIYuZ2ZgzocDX4PFyA0n2uBcxZRt3mhiJajBiCHge-FgVOOG1uwxnzpfxMb06WFMhMzM8q6WdGEI2tpsDONSWfnwq8g
        - kind: start_time previous
          row_index: 249
          has_previous: true
          token: BEtHlnjBGGoRTpKasdn6WHfD6tVnbWVn6H2mLXWelqoIkGxT5XJ2YmesVlf30VvzE7xLJFLdkINOdYzPOR3PudSFJm7MuWshU_M_Oi5tdYYFlgIVnB0am41LmySXUBx4jFXvFC5AQKA1au558LEGi8AsoSQkv1N-BJjE-yqgbzi58T9k5Uh_J7ZCJryDYjtXzZsbkCvWX_uuqL2IULcjoKNEv77u6j_4q3NOck3lEOm6w_9HOpshiGywppFKXB0
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtH-xZ7THIO7kC8juGZytdCeaSnPNOnzmqLMf9W9emUj81tVAD75obt5SFgASi5Giesi6mFXfd4s6BqO2vCe6cX1bJW0PifDkLV_R2_HvllMP0aIFrAjR_78z04UQ2md-nlO0pMUvU41bV5YS8mhLNPoOIphMeQeimC4HEAmzjy4EVdhTQ5QJpIDhGcNth8yiO0gzsxeSP1W0nH5NMgeKPwWx9iD2KVQNWrL-DeRTeJYTxFSPx74RZxeAfRCUxiU6EkWJHCE9jRswlGU-jXb-d-rf8PXUk
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BEtHx4CJzk8X8BFkD5Vm4G6lm-e2MeuE6W1WlocNZ-XRWo2khzYsXteJxyo8eK16ROWSXJuj1iX8zyaNjdo7eGHbbc-lDAgj9utCU0wj1OF5AE_uCMGD3I0CCvo3910h0LVbLrMQN36jVfmhEv4HOttiWc0ffLmaxZP6AS5ULZOIttRirecPyZUwthQ_jyRbfrcmA2ZSp0XdZS8yyZEYwxqPO1j27_bXUCGUNNRwLeSKPG7N3URLO6gcVEEjjgPyHsvzapRwR3VfbSYY0E1JTYKI7I4i4h1n-T2edj0t9cRJWSFpLhTDShPl6YYb2PsBciVB-Foaj3_Ms9Wo2zvjJG_5zzAjOdc2NpBEofS4yZTMCOYmedxzah6IIU6oNiCdP91uoErRWGzJk_SGdrAPwwk4PLj2vgWtVnCWT-OWYmmhd2nPHzGSH8ZXP7Y0R4AQ
        - kind: previous
          row_index: 146
          has_previous: true
          token: BEtHrM2jHRrAzo-bf1FD49HHAtPYoIB7I_GLL8SWt_YmN5qynk6pjh0wFloeCflKAaiH_4LtUHT1SEo5AyuE8T0jp6XAI_2RHQy43ZnQLfxsJyrPzw7jflMpgex73-F6yq3WjP14HL22edhCKNQokmnmGfKg3Bh-xqUwwCqC4VviEFPd1jQa8K8Oe3rJuBZI98E8YJknEjiKP8RAQ8qyvA8Cuc3Y1S8VM4rzlBL6tDVGdQ5soN_bzKyQWL39
        - kind: next
          row_index: 313
          has_previous: true
          token: BEtHWuU3zwM8vBnlEMaxELx4HxHetlMs-uKOiO2SYVzL63FOOaXCVssJu80ZWTYWzOuG-jp7kQSN05EwpH-OIAlsvytpaR1GhKGzArKsxVQRYSAJ_ZJOBdeDS2hsgrhOgX4r6msWO4x_RpmPskqhGi2RuUEO95YFVHP82oqdmCUgfhwkqPwZ-S9YbGJaBZYTkTlmSaHD862Mh2uCVK9K3oPjznJwPQLmoiUA0DJ6dfKN6rMDuW0CO0_AEAYG5Onm
        - kind: start_time bookmark
          row_index: 123
          has_previous: true
          token: BEtHHQ1XIosbO67RIFyXVuWMmyqVpNdP1nhJJFVJgT8p53w5V3Cib-9rc-Y00Mllvs2hCascUoUGoj4oZh5Wc51GwcqHgx6v5uxG9dpBljjZWtK-CJRYnE4RIxMkZHywFZsbJdkF0ALvFvNiKI387nS8fCSI-2anEa--OVeW1hIvpX6hd8JjPwZRXLchfzchHjyYZS_k7qbxjCSY4WMcWYKJTkLsaPhVW1DcoSSWKfxXOaeMBoPs9mPsUj8RDNIyfC_eSYlREpSeu9Uqbx3Eqq3F6TOJdxF7uGfSgCaPFvRNMfXWYN9zaUItIkjxg3JoPS2dOEbY4VJjVt1sN8I7tU9t3eFhQ_EhUak5v4lhmoTWtykf75QuiAO2srcH77TfuUeEXUaxWu_fAg
        - kind: start_time previous
          row_index: 119
          has_previous: true
          token: BEtHg5N5vLB5JqD50uiZTdee2DOR2Lbi2Dgcyybt4y43p8MAH5wf-1kXhz727rMs3msHraclrgsW88uz9mbtzmrgWWYXSx2aWmm_XaJFb4mNJqwFF760P5lYGTpgrWjcWUPa6FGPuRsQ-j7uEaLtceHbvHlmM2XSt4Ey-TQbUL5FachqszKq3TKAj3giwXS-b7c0ELzIUTAYcD-nurTZsffeuq7cWgJ5X_ks7ZMdzKmXjJVzF8GVKuT2nMh_GlRoMo38
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHmzSi-reZU3FCTmGM8TiP1Z5uMraUw15PVAg-q79Q99aRxARtycl6Q58VE3K2gYbktMWoSPa_ooOshslIw0foQIs4sPZTCxRkETPbOJS-09q4peDVgqPFLy9D__FioUcXMnd74kDfYeY5e9Wcv0awSSNP9Q0S6Q
        - kind: bookmark
          row_index: 4
          has_previous: true
          token: BEtHO5BNA4OJaoqSWdr-_Z8Amze7yf3vE5MlCM6hQPG5Nysx7I8XY24sbpk7NUpRuOgGGkqhNW9cOwe1J2OuUigPz9vXzIHfQkP4_BLkfOxZya2ShGRSqC3GN9psG68Xioi76tcJNqchQ0gAQHfTKWygBCsxxCDhI9Ehcp1KPyaBatF7mk2T8axsTLW1gJGRqdkMnq0gK4_lfS43Bm3SCHTw6CNHhTfuJP-cyNMPtmy2HgtB9xCmZy9Jo7LwIc2FnRadtwIxpcFnnolTHQPIKmGL0kY
        - kind: previous
          row_index: 0
          token: BEtHUAIm-DoZrtJw36N6ylilmMJBHZBqZcUlI83MjQQYHtMwSniinCp8FdXXzksnRMdbmnQ-BimF1Aum0U5sCZ5XjWdihHnGrnVhbI2DDp_EPQhOYKc8sBJoatqxBkhnw7y_WjCwre7YwrD8ztbA5K68w9Q7
        - kind: next
          row_index: 10
          has_previous: true
          token: BEtH2RqEfaf5_UHaskPuqwmazLJUXbUu00kO0RR87dW-zj1tw5HiULgpq4JgFI1QwCCF3Lw7OQ9viMNkj4ferR_o5mkQaHGyMj13aMGsQ153usAfKUu5WQkmKKy00fYNJnX2lkVaJsc5Mm-bWp4LvLTNyYUsrADzsQ
        - kind: start_time bookmark
          row_index: 12
          has_previous: true
          token: BEtHrZrM6xkUfkmgT4sWS7GAfdvw-C_mMB3iISslgyyBPYVxAUH2b83QlEsDXbIvjcpkP7SZxnz3mudqx4Ar3LMJjkb0cUEQPw77wpeB8Z457-zOSw3bQCuHDd_T6YzmmNpWZcBIUVPyi8Q4rZaAaM_Obyg-QeVdzK9W2j88B7zg0uEHYFdMiW_kWqL5b-fomoGVYRyInBvkmQgQZsx8CdPKt5-PkaRWJPmnuDTAc5iUEg
        - kind: start_time previous
          row_index: 8
          has_previous: true
          token: BEtHZ9QwIJu4ysUs2wmtpd31MWiWsTmmsJ67hkI-kkh1dnIhcMP4QHWhBeN9QR1E1qAZx47QgeyZ_FjEgQKm2D24LsFEpaa_7sF8iKDEqthGGJ0aNmRFfQN0zWmRbKyjROd0VehFDdvonOy34amuwQvuXaa5LX0
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThpU2bvyW2wCClWx3_-kwF0NVSbm_vBMRLQY8V
      tokens:
        - kind: next
          row_index: 4
          token: BEtHl_H8XePQpXuS7qUvRNAGDDWmtIDNnIBH39VnpzJFsSnUgx2aNMTCzcssVnTq66kDV0DP02_Ba_p-3wLayWwMya7s62-wH5tTYIk3E4-OJybyhE0YAcODKEFTFJm5HYVgpe0awfq-hpGck5nPDVWWbNdNp4nsIGD_nooAjRNG7eDENRr9fAzNNyz5StxWE15OePQJ3_0KdCLd0b1QEqyKxqGUd6PKMmX62dt44IHwgoYv8LJaZvqy6zNQgAzfgTpmuTG8V9ozJkl0deZaA0O0cZQ14rlWQugoTov0U-zPnN0_FHiuwoF-0pWZQNvr
        - kind: bookmark
          row_index: 7
          token: BEtH5eexMTtJvY4FUKzKH5F7iIIlWtcTqMwC_O_iY3914IbGI4e6YmHePfozuHsprUQY1LC2QSREB-CrPf-tRnpVhNeF2RNeBZ0pi_gb2Qac6jw_isUlPGD9onMtqPV4b8TpzybXinhiU8bnR3FYGD9Bg4PsLme7sVtvobHlInhMaSD6xiQgPAbURtEz0geGTHQOkqzTxpH3CrA_n4_uxD_YeVXs5_dRxMJHCEVIXviJuEgidF4K2aatHaE9g84NCxBEMiUV2qsAdQfptx5ADoRzoZTePncHIz9PK7kDS0Rfoy01s_cbXhv_6tk8exqbfuOd1NnBbLVw8Ve1PpEj207BzGPyNs3e3bE4sHO1VdhxAv5uK3inZXup4arRUuDoWfDLFU90c93l8DSc3RDxMDpTFQYh_ZTrUQX901WuTKa6uhdJeWFAFLiuZo7BQ3caV3-WjuBg5nlO
        - kind: next
          row_index: 15
          token: BEtHBaYi1p2r-EBeCAqG5xBDYIMMCtY94qWK60QnnwZvKaaAlmmUw5yyUOwEta6z8EU6HrEctAHV6c88jWytq_i4pjurLXES8a6J2arZ6T3raCAU--Hm6sDfzWQKMGnFC1ayfm2BI0FgqUAyqsO24gtRBPXEa0pyIp4lj7O4NB79gFkiEo44sOyxD-Xo_WHAYfXA9oe2ogTFEZEygzpF18J_5aHCPrcSCNcsl_S-eEhw5mjBFFNdjhKwHZ6algAitj-FO9emU9UeRupPiCPh_VpPaE6WlefcqcHbIjqjhA
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHWDbcfw7Lv5J_MihyswDMHxv4NsfXyCeJN9itK2sp_DwQtoGI80geymwDMK1OwKqmg6sFoUnGfmO05Bz12zldHASPui9HJLuUthX17G9kL9WoWxmeYFz98HY-TI5dAyD7RV_U49SsS5vEvyhkQADG34ZCSoAWCvt40FOZRQRdMfxpY63RWQgnf0UOQbAEKLC9FbNnbQGXIgYe0Qt0sFz8erUPM2cyGlVUYDkyuO5a9JeH0IWL77gOe00t-cXeEZgXTGhxSdxJvBQr347sqXY
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BEtHBLloUkBDGkOVALvTjVV5cUjeSHDllP6thwPpluZO9CS_sPrZHc35hgFq2eVU-00kTRs9rlDefqPQJ4efHAS7VeRjX1Y4FOCfnTTwrjpysPoJt3CtwnbXr-YOqTJssEmIKU8xyq69EqgvuWTQsI2D3MjKrX0j8sHUZTkNLzbh2urglKkuJ7OyXTFCZaalTlWDBl6lS0terDeDyIwaqMuz4UqQIlqa1m_4AGoyAn5EqZ2u94KA_ODyWfgGMlm4rHF0KuSeoWdr1Zb7FJMd8WQp1WeVSlss-U21DTKu4vf3dAp_Bptg81JVOpnuuyG6FgiWcJqRNyJzgch3bEm2oLXutufF9EOV-2-IGN5G-5srw7hGLakh3V8qHU0i6fAbxmkANOOxeJyUaaBTxEdgmaDtzRtYZlGcNcRTT92f5O1zcTSrpqBByLM
        - kind: previous
          row_index: 3
          has_previous: true
          token: BEtHiWqZ_5-wYch3_xhRaN6b1U9liEqQncFbBMf6jyrucpNE_a_lrsrzZsv75M27MRetllB9A81jw4S4h7mcXXFXVJIdjmuzsWi-B8vlQC_Vb01oANgMKo4LlQYXLDqdskT0KZS2ZaO7RQKFmSosDnscaSJvCvVUjaCLoR2JdD-X28UGs90igQcWxlxC-U2aPYi35MlpbsqmZhqdNkS_v42jQbcj2hLqlK4LixIK4YWqY6KUL_As-5Z-ig
        - kind: next
          row_index: 15
          has_previous: true
          token: BEtHunAtxkMECZzFM7Xjh8zrt9AQESga2YKbN2EoJWdy-twdmEcoStkq5d9dx4haR1OedOkM8SwcRjdpXSZBsQ6b4PCjlvqjxnAGMA61SNRbCVO975H-baX39Jw9W1yTinda22hWWGXwC8narr6kYX276d8mUDPkL2yv33oNcuOC-1fYYBxSe6GiNI77d_xpp_6-OOb-3ignc86oVKucrbOJKCOzKDnFo8yoBk7rEkLgvfn_PRJ-Wo5o1bC7o1AoViznT0-G7XjBfDI0E5-HrBgRBhZzS4Yeg608PwkN4Rp_pzSyQyl9OQ
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BEtHoktyEyaX-ckUb6jp1N0YbL_Ck2JnuDh12gE7BzZtB6be-__p-SSahI97DVkB16CVWWpBE_ZgFkrxGHVNehhMfc4ozTrdH_3u5_zf_aSHUwyF7AlaoDVvde1E5w8bPixbD1LMubxpNi1wAu015uxiSSRrA1zsj4i2w6wQOR-w3CadAptCTFGaa6AgrL1OFIURuzZ-nV61ANjGklMe_4HBEru0yUjPprjYsKju53-osVcqFXOw-_79Zm1lMPyANqA3knnNOm9fX-SpeGZ5nJgJ_zILrfjjYBT3HqrHrZDzrxFN7qAqZQ9ZgS5cU6tEm9KQD55C51qrkhD2BIzbVU7EoZBk2F2OEgFXAfua_XobpwhWYSH99JDlB84mQZ0o5ZHd1Vv86AIiIIvb-et92qQ_1OMS8ZK9i7uPyELwagXAfO6qlvM3T7l6c-scQwfFe8jAI2Vk8eJgR5Sd-mDeJsSaUW20us6YPM0g3gu2nnkluHyDn1I6rrd9gtzx9wGubyQ3xIJeCg89r_NJciv1HjCHQfIi6TNcjkpdLDwvrflK7DK4UNpuuU2UEdysehwTUBCVgUw
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BEtHlYK_BppGNoZQcGGmfy8toU0erlk02fuq8lXfdY8zHwsSpSpfykwzgbxXoC9ystOzibNCf-qALPXzxLwg0hyw7WTx3LOHy-qGwqf1KTy_GRdxWr5xZSWy9PlNNnOs0Pd7-nLUAsXIfofUUEUirjvPyqHP5NiKv5NxTd717KMmVh_q163QNMFaOuxh-_KQDnEyeLqyNNb0UWBvn4zoPnmGtTzVfcNEnzqHbj17tmu2taYN0dx9kBfEFax9pBI
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHqe0aiKl1SjGl8Zz4PAUa75QzYm1tqoNUde0pbI0jhEys1TbhNiIR_E1CEAyg1wbYrekHgYMtv-D1g82tMti_svPd311G5Owx36K2oYYzgP4N-5692oGW5CdVuWR8qGVgIbP654EGLdbKP2Xp_Yp7fRXAXVwmeaXumdggNF7SeMH0Qqv3c_z7XllsWC9294ZIlluYvNgms0BYpzkcwDWzmSyBpo4XdriVP8sGQXRxcg4ATx6qPJ5Z2DOFv7YEjfOhMw1IzRWgLi89eeRn4bVbM5gHvYLtSfy50VJsjL3WvlLhSQW-VI9BzA
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BEtHfqm_P2zK1FUWg03klBVJL_hERqPUDaAw4v2ar8ssmGlLAhoADtzXMWOoHtPe5cDC2PXm3DdwUlWSlALP14vyu_w0hY0UzoiQvfqEGrvdtJAX4SDKGUs5YnmkAsyfH2e3jQfHutqPHGVbsac5oJ2HJRvuQ3EuVYutfUXLsdb86Lwcy_6MJeyNFHO5DewOdLLfNVQpKI3YvcM3lk8yiFyHmNmWk8U4CtNL3uzq06k58KS_14QHSXgCrabZD0Z6YQ9FfceCN1slXUlY4qU-sDaUeyxE-Js7IrnqIr-DxCEM00ysBgplOa7z5Lp9U4LXZ6Qq2juLAS1XuOgSZqSRGQIi94oM5eKDBFkPAYKkCw5a-xeh6-9TmmbdtLRlKcTreBenMsQ2ZvuZSIbhXPRz0x6ljvQb2AhboDMRosTkG32FJc_gaE-ctqIWzLB0v_jGJJ_r0Hxk7j2Pdd-domy9zVhiXmKVx6LfuwFE
        - kind: previous
          row_index: 3
          has_previous: true
          token: BEtH4wkpXOMSZd3rtTDpmzgLQu_IMn2KmYygdCfmCDAoxeLCfDQcIbb6EevchA1vWfahAMk-QJ7w_2uKGX48pZXCZu-P0tGr2GD9L6-KUZcs97bGYVuhOC_x2kerRYaL4YkveGQX35lpkjdDgvKUyzFDnaGonQomWJLhHwDIlO5PLZLOlXOFT72UmV2FfntPMyQHEeJKyWFJo3UsOmrpCvi9Y06ODLRcuO06Rp2ljm53JUhtE78sFnQm-qceRwlM
        - kind: next
          row_index: 15
          has_previous: true
          token: BEtHYb4xHI7jMg7SznchplMSyunb9azne9BeGu64fMgjSTLy-mZdfIyOBDKjnF-Dg4_Gx00b8lWO21Mgdi_qno536NdAe7ctBT9QMY0a-qEgt4wyqpaH_UEnWF4SRSMkrUrZu7dOVrvw4j_s-8EaSOXbVGPj8iCI1K0J5Yx_ot6JhBXMES5QWCsrDthgXAIz5ggavvdGMrZXDz-gJeWRmx5T3AvezP3kUO5HnuX8IfwR64znqm9TWHOsYRJmbrE
        - kind: start_time bookmark
          row_index: 4
          has_previous: true
          token: BEtHlWd6xlcuevrLPwSohCXd5pdZ_WBtq_cp68_ZTNqIu13GNyBljmWyXs-pMr-maJrCcuZJKb6Qxcp4CHGfPjHm_Mdd6ugLzi1J7ajrZkUsUqBjYKF2tFWRp8F3dDuvfpdW9Z5yxD5UEKDMyB_lExr_M7TzpdQ7PuMmHBGcpir8m-P_IQVEAzqvBUewDQw5IbnaM0ypl-42QZOzxkivmwKA_7h-2T5vhShMDae0kgdIgZ9-nXZuaQeIZgEpVt_LVWpVa2HfW7YKVAG2igFHP5EQcDHAVbpVmpdWMY7rTRXURB_61OdBVmUk5BfN0at6vwqoesrz9fy-0A7nB4EFBMI2jBq2gf3T5o-mZeS6fnCd6CR_-AsOqwYhrKYVpB_b1i0dNGWGgV1gRmq221guDv_mxxG166AWlWGf2Nrieh6zWgFXqz_2alty-r19u29ORviNes3kB3ePKy1AUyJ0jScyZnVozaUf7xBopBV3qB5ZzUWfFTv9KwW18PaioEMXuPVy3x38L_czTDN_f3EwOCXAbuiKWYDJnbXcGvHaEOOPDCQII342
        - kind: start_time previous
          row_index: 0
          has_previous: true
          token: BEtHP_yYztKlfJagxRnidlyrOg-DMyy-JI6_7S4Jfl40tvIUEx_F73ZXSWMVoqVS70-zC506LWM-2C8B6nSsHuxcUncf3bfC3eP3asUea4RDMbrJx5S7gLdtKjcQJz06oLcsiBb-Qt3WnbHx7-jgRTLCSTxc1_P59Kidy11WiNcCE_gLth-o2PODyAIBeoVWKKrFLJR3aeeAI7geMjcoCbbANaTm3a0zTp82V7f3Lay8ja8JsUJpNtlGh_V9-AyLm88
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BEtHFi2OfjgK_bRouIjGV-esjhnoHSYn_NLbietFvX06oKMwjDjeWJYaW2o_OYdgkjROOCxzm8vsmkKGnLSTYNRPDUdkAesrOXbQYRsYPYpDrULwjqDH0U0VRbYFavbZitWTpQ
        - kind: bookmark
          row_index: 62
          token: BEtHFLIqXmEulXc2sbBPP_m5dJGb07jcCKGhqM91mzMVJA8GIvIL20LJP8qDY5wqB3ZLJy1FCPSwzVZoULxZR0DHUoVVKHulE-mcQWMZx3yxzrFcDb_jLXlDEcc3Rr9EKgYXnXs
        - kind: next
          row_index: 130
          token: BEtHL4uYrchW7DO5UhRzuqZXxi1FyWxGaHtCidGlPpXqI1llQW8b0cTLNFMjoz4p40nF58823Sj0uamqe9lpId61B4pWwT59RtnKh-J3QYmXZdmaRqX2LrUIipWYOKh42mT62Ro_
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXOaCAXXOfztXdx95_E0KOPonvkCtqgv3ScDKOZTkFA7OItMRy6-eqCKRTYdnaHm1DKWVI5IL9hqM55VXxhXiZzY-F2aYEwgHv8yCdhqW2a_WbqsiGUZBaeZSEKqDxlirzF_q-q34lGOGvB15n9R5deuwqyk6sSOpQa9CFeioZ_VMIUGhSuy_GcSQmQGgMKtcTTZdtncuP7Hq5fJr1VICs-3rjm38Uz4t8DgIOIli_qeC9VirTKU66_24-9JACkqdxh70LBmTxtbRpg27R6_tNL0amAD9Wk4Ok6Jz4Bj0xWgqRVIOqkoe7ZqNDwRphtf4xhClK0OII6v02hNyegmtCl2GQ-vD58c29pPFfCTXeB33uNrpnw1zthuLTUbydK597OTCKICEICmQRlSuZdEzLGglUyEXUghIlUT1t--wCeORQ_2r48Z19YxNJq-nGQXjycEaPHgLVlCxLdGHAQdhXWjY4yZxD8lLUqrLQSFwQZROFNUlSlgBFQ0VENgwTx-DR4NDXVrtwIBLe83ZOMCJJXab5-YlDmsvCutFYZo7r2CL8w8uzpf1F-bwp2OixEqTIwslnDdeKhFDLXxWwNerfjL5JZtLGWb5nquAV4tu0l6dvoIZomriq2eOrvHeLtdjjRDV-43M1BMQ2nRO2oCIZH3Yci5gdXpxJZlqI_Zkbu8z680hqqPFNUI26EsP7TxOtGTsYEYUfxsXNaqHap4_g7NoOPwFJOh7koghkhIqqnlrBjMt6d9yAx2IsQ3X7s8J3KIP7hOz_26Pg0P4sGXoj3Qeoc0omSnK2_O1kSz1mtizfYpVZujq1JGfiHLN1AB_-QCfdOGZ6PssP03ZQLRAEIKd2xGjgkNE1CLjVpbGxm6UY2_Vt1deOzmT3aeca-p0HhzABmuBa1p5PjBwhjV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: BEtHB4_qdWxbsWERPnCp3FCdq5zO6J0TwJnUq8sPFhiupOQz3t43-Ui9i_5qAkrNHnhxU6munQb1ZHraN63A06zA39L36Y_WkDTxUlOUU0bV0EFCnJw2G-8c7c-RMAKs3moGYupE9KTiOL3Aruad0p1BPE8AakRCVVUiKJEzEmKY79RE9PTqkqVNSpPashmW9EgKcFgeUygIKOKesF_TrA3LwlrCwb97gw
        - kind: bookmark
          row_index: 190
          token: BEtHcziEkfRdD8AZO1hIqH6rNpoPc_lnjymkfQHqPPFCeTzVeTSHNn7ILYdXBfbHpBfTJH56Z5HZ81zKBWJqOGOYxXjnHRJ3a_C-5pvA_DuaNEElRfHZr78fCASOMkN5s_3Foi-ymeM6-GkMNZrQjsS531LHbpFq9kJg-g60crlOr9q7skB2FkUGKIrVLf8wJLp-6UdNoNHlDxaAceZYiVFQ_d_CaplGwgU_5xfTSj8MXhrf
        - kind: next
          row_index: 396
          token: BEtHCdXRASDNYUQefHyTZZsDVxyWeQiFohGeR1aETH1UvjhXfEanjWPuROZlwBBmoYkVE3r8-kTKomHNfTI_x0pDCaE90HFMG2fwrl6oxWwaq6IWI4k_pXCVVjGufJ-RGpZ4vKOHmHvWK03i2rVMHC78tDmBDutC9yPLxuO5-oLWYHHYPvmeWX9Rzmg_gDBbDx-as8NqQfA0FEN9pygUm51FxY6vbEX0rIn3Zif9GiIUIhXx
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: BEtHe3gbE2fTrXa-UcrgNhDxFR_uvVOIT9404ImizvjSzpUS-DQQ6tcxfHrueYEkatlivb0D_fnfaVkaEKnrTbUU5G8h-EIjijwf_Qgd0Z3YmyreU6JIZar5ev5V2OzriC44PW1elP2h7mizbRKM-uToSQYsZ3yoZFWRNvY2WPgUk97u3Tl5CWimvHq5Fu6B6oyRuDMLMMNpBixYwz_7Rk54X9ZgBcmzgOiuUcVy7ZMGlg
        - kind: bookmark
          row_index: 190
          token: BEtHGlA6EdQIqQrNn83EnI07ALXYXUnZVvaiUNm22FwhekA5BDc2lI1BPH4ijiRRTEskQOVwdfm0yEGGMeeTiS5sYfzHVjY72AOuD8YLevLNKSNY58SG6ZMAc6pQmcUjv6wBfLtDKT-q1-h7EJ-uxMJnpwyen-F2gDwojfdj7bIcL5qB6zmOq6fQYWHh2nuF54efN4Twhth0FxNeRD0eRN36qA19qYRzowfd9NWnZgkbFIH-gc6cMIq0M8_C45f1if9tsw
        - kind: next
          row_index: 396
          token: BEtHoUcLKchCpNa1bTOD2MeUYoCr_8CPjDbsJTm9LDnOY-UHK6ehsvxzpZV-dD6b3HL2dm9ZGyBDdvfOSyZLLRyiaVle2WS7cCSAzVdUnCg67XaxcWx3WKB2F4_rc_2tqz3z45-72VtYsWhQFJ8wTRq-IQAPMQhenVg2tWd5I2QNI299xF_IqHSg6V-4srewVNKj1RslHXFiO7ZvGnlIa_Easiaztg_H0sIuU8E8rPfspK7bzZ636pL61tga145oVNUTltBgdYEG4FpFKcY
        - kind: start_time bookmark
          row_index: 396
          token: BEtHTS9mW_XcEBAwux4Mt7UMfDrkq6Zy5_wACbsqQfrqZ-qlXVZMck352B6k2Up61M3napHW-QbL--VCL77g4mhY4Nw7-V1WZxm1_nDZ7c6etkss1VFAUu8cMJNwGaumo69W_zMEwpn-s33ZYpjGgxSHlOeehgguDuwj9HtU6BjKolrLNAa7FaU7HMubraVaGvZlORqFlCbMdICSNeu0Z6-dtln0IX_E07p2y0KG
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BEtHHKGdFwJyFoz-NjYW4ImB13kUvtehTYZe8YboJBs8g68Fm_yNxJW7pm3tc0an3y5rcWcqW7irqhR-AZAWJ5kXKZuxWQlD0fGZ1ViyDB87PsPwR9McKmmI50kpacIblHbzxQJoY2It9rqy_mJDdwGw-SMQufkBP6tc9OuvBeduNf5tohMVAMuxbqkkvK5vJcr_E_Rk_TDtxPyRSN9Y7FDiGLvZAg-UbqwIy10Ia01B4ZWAO8P209wGFmmX_xsNVQ
        - kind: bookmark
          row_index: 190
          token: BEtH9Wk4oAHcQ66Ysmf-iVShYUuc_mWfVfDZgIk6JUTUVZgetrhnaRcc8qT3o-RK9TyhPuwFgPtJLDR0s4LEjWG89dG-Rj7D-XnCcIcp2nyEjtbRztRuGwOYBW3qkgBq91cu3ZnKXOfsuWwcIh9K4acLBIzaAJP-t2n2plKDHYLsqTrPK0c_rqFgnvPfhKJPlmxrUGX76SvUxu_mxaJD0DJZ9hbpwcw1pxmw2o3Zei_KZJmUYEw-JPzA29_LmbqqHlqOPkTuEbtXCl6QoJs
        - kind: next
          row_index: 396
          token: BEtHe3zs13Rkg1tVhzM3YTNSpVf55XV0yrHLEhhcsh1AQL_M5-5YKWou-9eo7E_LiOTNqbDfx1qiXtO6qTwZlnkLtVIdGRcpohamdI1B1HmaTZ0jTM4x-2nhDwgqrmppplfeSXG6cDlix9GcqDbDod1oCIOvXRDmf_tdCCLfX12rToyxIlQIy-ktjCV8ByP97Y1TUAHhPz8DXG3E0UcE6aB9skN8PFznH7psbWsEZnziUVVPLCQZJA
        - kind: start_time bookmark
          row_index: 80
          token: BEtHTLB5LPusC3wTEUH-BX4x7HO88m6Oj6sRVNDTLJ_TZh-Uekxt-YOHGU_UrHbMDgXcEm7ZJWsvc8FrgvCyn9c0VL8Y2koksK-73kAETUdUH68rMpNd6fS9Eo_FNQpvsK3bEsKsQBPPd7c6urE-vPn7iuGbMH469mgO7Cy4wu7P8m0chL9E4X_sEzGTN9nvMX5xCxJLswF_f2C6zEQTeFQ34SlZxkxnYekExZTq
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtH-VmTGCRk_9KF0ewfVQZo7zPpcggp9B7Q_mZq2PDX1IeKYbs7PBuMtW8NnwwxWBhlG73cbTVCzQVnaiyEL9syD4XUEhdp4UIQ0fH-IU4C4BfR53HUQcrhqAyM9h2-h-ABZXSk4vaGvZKZJfnEKbih2u0uUvBLal1xdQ
        - kind: bookmark
          row_index: 56
          has_previous: true
          token: BEtHKsZC8JYAlMfgiPheJkFp20ZcHg78UGnBGurh9QQIzj0p4nuzrACm2JGL-fGrvzGcGPwI8IL3qz6bmrYJX3e-KkMMLjbKT7z4iiCZLdEX9pxO8ERXmDSHuW5HeKS8bYTu4VNrLZeO47sY1hlGucTo1IRhQKYbYxJUyvo4moCVWyI_CYMnBvZPyFOwi9BQxKPUW8_6ekHxQo3Rb7eALyhwgffRI2gAcXy_jaRfy2oitU2RRxmLDoomJVmRiNE8ns0K7BViIw-IxexgJ0p5uECBAUrAYIku
        - kind: previous
          row_index: 52
          has_previous: true
          token: BEtH_XJYm8WyMfb6mQBt-1Zs1nJuMg5CQCfNlj_j5hnYI1YX6_q4YTSOEqEenYPfKIk19FHzqweK8vQYRCs9DHbMIdgfLNhFdzGRvcwI6P0SpG288MIpd9PIR8R5fRwU51mC5z1-U7oXNRUVnXHT91bHnZoY6EPP3QnsmXlH
        - kind: next
          row_index: 117
          has_previous: true
          token: BEtHdIavz-jEuEwdS3W72qO5OOA0y-yecR_ilgWlVvxzBP95AasdYJgGYm3FW9GmWtdpJaomT1onvtdQpRSFeFTkPHMXgxI1-U9rSMHAK3qkVMdFxBt8d2zCzrlz-yw-kTzIIfjBD9mTHWkXW4OFgO3Uy1ugjUAzCIprJiA
        - kind: start_time bookmark
          row_index: 108
          has_previous: true
          token: BEtHVmTDRV43-58r5DIJ0lWMiQa9RuT2Obcss7jlMqQVv2mztyoDNzCAS50OQWHn_P21kZbAc_KvQ20PudFtbqycimxV9OPceKllTthOdOCoRz8Wn5eecBQTML6ldGbam3UtQK-BOkynipwehLW_TU-x4g
        - kind: start_time previous
          row_index: 104
          has_previous: true
          token: BEtH6POq6X7nM41K5745UwlfzDVC-hlbSOehq89jyVl4VkDa0tw8a7ZCKMEE11E7a4xVVruy7N6AxLuyqx1uTFWFdxl01fOw8RnZKKHC6aguyvNY8z0zqtFXFGrL3MDtZnL6HmPYsDwvGGjf1zHDD8p-YRR5-T0
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1p3bA7OoxkAXKsEPrAUL0fGi3aU4haZAOMkJVstkMI9TItX0CJy63wmkXMmBmN-dNPrLCj3iDvI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8dl3hFOkKa_AgWofQLLrXP-nQ1c2L8o-e_cqA96LJz_O4nTUQgY7zWLqUaLAhR5sqJ63uroJ5nfBH1dk_vGFe7ZAdlPkN0JYnwQPjRMneRbmxotYhZGorrboe7ZAYBZIgzteCsZEsEZ3eQiUt2Zvqh_g-qLTYPydM66V6E0_vSBuNZJert9VceP3rwGdLGH6LXivpXo0fCANh4FFeum3cjuqs4b9Bjjb1HtzpMijsHUKDblLCEFzltFj1ohKaiNvva0BaBTNT-yQoWJ_W37uIVYneMjglUuaiTL0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7wR61BJFmaEZXWCTXXatQIqsUgID2tLYap8DKNen-nqA-StXQM_UgfvmugwvmgXL6vhP4JXDi546eflDo1Y-HtA-1KKsbQVFBKwMN0xGWjs4XbgJAbwEBk0EtitOiFnS6MQLGclvYCeykdLJcKDVDeg73f1b7kpJnhrYzeuXsv3sUv7ehnORDmrZM5VbQwPyJsDs0i3FOqE6l2jM9CFhL3XcJC1rLN29U6ENKJZI7Hy171maNS7FJEZWJF4OHB2KdgArbYHfJPwPGcbwE6ZPJx4BBp0hmcKueMyPC88EQV5pGSfKa3Ax4soTqa1BVSRzxkxjPMVs3Pm-E1DylceFYrQLfa3in3aRS1CLjbG9arPDAog
      tokens:
        - kind: next
          row_index: 4
          token: BEtHsfUgrKto6Ed3bimFLJDyBvO2A0dw85sFUK03wfXE-faRz3AeULy4Om47chP0zbpz3xU048YsHs9x8YoFZAIEci5NQQgPxZLnO08gRRMlG-FZ8xEIsnW_sAURpeb4JiBXzDR6Gj9gm9htgSAUEX0dbb-684QL12fXatse8yXnja-eLKyfaY50kdPYbK0set4btmXgowkxzTbMPAMvXFn2hXLvxkwYTVJJ2DUeqPdbGuWt_i0DZUNh-9gzsBHRdX34pco
        - kind: bookmark
          row_index: 162
          token: BEtHRdewj5pM1WJD12xGYUr5ZfwinYIY9C3s9X8gC1tPCDQ2KqIiO4Un-X5wUlXWDGCyve_f3qBtMpzZ-HODNWNDO1YYsGv7HtVfcQalrvI430c7MQrJlsXo_Zz_8M2LzmnsiW10AE5lgI-9hL-y0QhSFV3sTpdbaa6g55luSAuk5kZucL6RsFLHn3Uc-BkbmdcQMk235xBzzXKgPlUwqVP8pccgApjid_KCGWPFhHHiAudoRLGEIsakHrk21qCPQy5IsyPVryJPVAPkD-ihVO4I1LsfaViux9Wd5kVyWtrdfrtKm5lPo18mtP-5xObbAxu_zmxqCwY3VYqywdmHd8ehrAphoZKlVeECvseMCSOXRMJ3ZpGgoIz0btc
        - kind: next
          row_index: 339
          token: BEtHk0QxJI6RTWvA9HToFSdk4iseAx8j7PLjO4xvzCfBZwvMYq_BiSnpOVkXl-CBqJPaR-P_LKTNpH3tnyyi5wlV59qflIDMAvqZNhQPQ4CibEctKcmV4M7dmw299O-I8altXYHvexfcfkGKnS7hFK2WoBVzihoCCazqAw0CJ8nDMkmfZKTsAxJ4ZayKdX1qdSWApXMZ2SPw18E3TkqUo3mi3CBbYcO8kZqDKEz-wr0EYdjj9cVMG6P1Jd9FuGPaJWMUBg_X87u65mSI
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: BEtHQ-K5HwD9nOGOASU3h1p_cpC1o85-GuhHNNvJYfJf2x1cBxfRvyM_PN08HcnUlsQF4ntbIqccK_uXh97F5wm9EZ32PQNSgTW4s5I4KfN7-NlJ_1VmdFiXeVZJ5ieYWKKjc776MwijMNo_xGMySb2dBsTEQnaxD2SswrHhF7KsG2bWFRLSbtMaUL-8wWxz__y15EwSAecFKGNCCF43crTWTDDaRiQLj_h6w5IQmZoVklYMWP0UEYGyZlMAok5Zi8qZ51goUZDH3jyQZAoNX0a3kmOAXlcHYWY
        - kind: bookmark
          row_index: 162
          token: BEtHnM-l1aoF7wWdSY4xjSBvnLPV6S7EVqDtfUPUJSwg8bQBZYezHib0Ki8b9uDgMk8A3xjS5mKOHIUIYmr-EQdYQpKVCKv4V-lsqAV1yh_dc2F8MLp8FT2Yvc9NUUGS0Rgd7Llo5IpnxgfeRGVaxKG6q8zuMutJWoYcTXNbnmmORrYK_UxUs_b1e3YodC16UM1oBlm0Mr94G8IKmaQjsOJl0fOqVv8xs3gpRZlhzP1hXHX0tLeW3vg9nd9q3HdVPd9Z_oav6DmpUU_mcwTb7S9lKaEw8OIYMyHqcaAcrojgoZknvmdzZlc4dE45mc7eIDlVjPWmuVQWxM9TGUs8r5MCrNtrFwAx8Jvtf77RYPM8rcjLiXGqLmdq-20kFFChwaXaT5WBa3q9jmtQsUaAc0pAHuYv
        - kind: next
          row_index: 339
          token: BEtHA3qgLWYoFFnP3DjsQhEDOhazNQzSPgW5C6z0-p7ruOmEIiY0NUZ-2vQY9BpfAxqumFbgCgYx1R-xr5CyuC02AEzbeYUfOOGdRYCuwhOqZKVh5QMupFmQ1gHNMeM5dUFpc-CoIP8i3LLT7S9pZCpFZCxT7ih6x-0eMFudBdAF5JC1nlEjstRo2g31l6pvoe6_FIHNMMQdhwUZAiVOXjjOOOFvfHODDFvcTB0Ku67RzGBL3ugFa490QmH2bI7CGOUhTlZeHduRV54sb8XjYqgF9kGsUuNZWlVcCd3PHxWe
        - kind: start_time bookmark
          row_index: 342
          token: BEtH_1sEwLnebzKXUIZAqSZ3lIRfRN9Clt5VB4w_pX9SDEfIC6H4AWuMxCnVTCck0C0Gg60jKW2k8EyPKjEsi70eCx_mRHa-giOrBbOohwXmBg_dahQFzgaptIOGOs6MUlWrSiTH2fT1HSllcZuUjS7qDcIj4M_zvAV9solHqoq1RdUC4aKVP-Wt2VzIZX1H0BMQ9bBByaGr-8MyXwnb59F3Cm2tnAUn86AbzL56BVjBfrmUKaFmDUgJxXqpBdEsE_HfXVGi-Opbj9_W51C_c2ZKGFjmH9nm1TMTXxb_oPwpoSFYDjjpWvmNZkYU7egqsCpy4wrkFVAf0KKVgL0ZRymSOBmmUwJGOqzOVy4K6ypW_BNJQa1m2eNqjVvpj4hgLJBpD2tgkRfMx5_y2uTeDtgimGXO9NkNTkI
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: BEtHylppwtfxoBYTCSqpPIGIvLnMlxmBplFDdSQvXn6eHRowndVO3R8UjjZYTjkdBRU0eVos6NNbPH2tOUinFjdYaMfQUA12-4WlFG4LBV3FoaQySFq5nmU_tkR2Q0zcxq1KWRJDjcWyNy4C9sVv4tteWfbVUb5Egmu6YtBEizb8-_1dBkQEO6v2HvYwbTggr52S8VCjW6JgKpymKk1XnTFxV66ku2Jh1KOKastEEFUGqc1lfpmNkLE2oA9K6xQl2l-R--XyY8mULG5mK1PhofQWF9UBUqMbec0mF04
        - kind: bookmark
          row_index: 162
          token: BEtHblv8gH8osfGbGjEmQfwSOeM2vRiHU_3nl7qGhcJpM6EMl0fIVaSvcXnFD0PwaTqR-7EjOGrejhHh4xtyxwDVr0QtVOwDvntTwzeIFyetosUI-yDzu3l-iu_ki1gvaH-Pnv_RNqw2S0pW9kAuoBYgjNAWwZaoaFYnl9jl6dTcFWP1_VV_3w2LBKZDthzc1C3Vl_d_T5QurA0JYU4z3KQojuEt0DSeIzLGvmlWnNY9zyILnLoI3qFF3NBDzy6rxyNzGo1WxQexaujXFjV4BEYDo37atI7B6a_phHsJ0fWUP51fqIsHleu1oKIswUqxcHiLTS3ovCPUYf-J1zM2KFjg7NIb5kzc7Hm4cUsnPERa4vYRggDUoizG9JZIIFB5472DmAzrfwFLR5Md1w
        - kind: next
          row_index: 339
          token: BEtH1NUbjNuXyIraEpTBpXctzwdvGfbeUHZMtaXiYUvQZo65DHulPkRq-Ewh3P_VjFeiKVRkIU00oXC5bbmMG5Q7A0gzkEjLMOhSPU7QMxTlCujHCZSJjx5zPLwyTB-qGVFQHfFr245fdtgIkxahQBloedtx1OaWB4S6mUWFbMAxVONwxu10fORjH6LSUvmh46qhyoc3o-9qgmNYs6UwGAVpZJJUlDpwxGHPhEtCBRGVkO0_emcr-G9_AaS58r25zc3-cH4
        - kind: start_time bookmark
          row_index: 65
          token: BEtHHQiujkfCr7Cl_NkU1k8nEk2BQZFPHF2ruD3VlpWFgA7VQrl9WkUnnYms9WBaKvpYfIxhZqkF-mnefQOM6ZuWfDR0n1_Wjg6nsaKO8n9pj0TKtl4UX0xPItx1AxaOByHpxGYftfcN05dRannbYmN5Apagu8QEAGEfw6wrFjn1FMa-fuwsYjpH_iEkIp-916XVmZFAtR6eccv3jXED01XSmGkQl3x9Iwq16GSj-mD-1FAX2YYJRGzPY07Lc-2fgFrS6_bZDDlDu4VgT2DhdSQiyp8sAaNRc370P0M1WMSbNHEoCI-f3wYej-Yq7vJnaWw_YboAHdSScrWgSkRHnv_HZdCIWHZ0j8gjCm-oYnqw-ejzFuuNlNH5jP2kEudyu1QGDIJPybx9B3Rzsfhqtn8Ti0gSwfA
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: next
          row_index: 4
          token: BEtHV7zy2FLL6xHUG-Lw_WLUamm5H8dViVWkVqxvBfUXpApYQ0f-U22s0Rw2yzxpUPyMjeSs_AmLncfEpsmxSCavIX58gF3wh_Mp4oILiai3khBBzJ7lNF7tJYW68yeqtsAj0xWokiPzUXBcPVFpZ7F0XxMY8yowY4qJ-Fto_a8E4iIoDIUtp7M22QbU9BMZJ4BpcosbWlArVXVMwEZy
        - kind: bookmark
          row_index: 1
          token: BEtH_NCjl5BztgGCyUgtKXUo90eYiX9f5kCyViZxrmPUIcO7Jw_wLCqr5D0nMu9I08UA15si-eBGrpautzCCX1P_b2eq-Se1fYui8SioZtcO5FBtLk03MjigAFCmdoeHAf3AbcoX7N1E8dKFDH2HVZvIZwpBkvl2axgzekDEUmJIuG0cCfGrvoazqh6XXVnk5qbME9oE3p6CqXVnvnnJSursC90Bx60YqKVtLljlTGM5cb3Mz7EK6r1-zxqFvuZBgQFa5QFoTthqGmOHzkLSED9zGkN_TDCw86iuxBeiWYuFL4rgNnNqVr2SvdjNkv5wFnnf7xty1uoEwtPAfefCsbWZh3qIJSwoYABy5oTGzppQ74_NGjYrEMQ
        - kind: next
          row_index: 4
          token: BEtHd_e1M76cgYtxum2gwDO6m9IeZfyT339GdB3hy-6p52mhR9povYBPtrydX90gapEF3X-MXVsSPAjqkqu0KYXNdqaVgJUnul84K2NMQPySnQ00X7Qaw4_Ka8gYmWt0yklxitr-0RPMVaTI0b-lVcG-CArama5QA6qpR8ePASLi9BGLqJYEzWMmf3r3yAljAigIicECOG0ZLU7xQh6w
        - kind: start_time bookmark
          row_index: 1
          token: BEtHJ-bLX8utuEaFXY89BStDtIvnM9kzrtbDCAEzDsj_MO6kV7wj3wHPUXtNBaSxDWsgPfzUPYdU6FpioVCA97N4IUsOxy5sl0Gz52_Pz9C1hcRtqD2NQtR0TkN1M5cMgah-BQlvT7EWbNihZnJSOgrkf5DvQTh3z5ZKFxyWpnxKpL5-tNMArZbDhPIQ-3NUHBojASuFkB2aPvHHZojkWhAq-nJYfwLPTVekVwGrB0n30dxMTTr8_IeaGKjhv9IfRkp2DDzgS7UuSi2Mg8u2So1_OeNoV8fgC3pEXLYFxjbUhGhfhXA2m7y2i0cPoOyjp3R5DJWsQlYdQt4ICJRqt9rrnIJPP4Xtdi_zqGOK
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8vOCDjdCAeuEDXcURcys8iU
      tokens:
        - kind: next
          row_index: 4
          token: BEtHu7zx0F6HSlUq0cuMjVWoJj73NKarYpLZv4Hf-6qXTXvTIZVuLFxfAio2J0e35_5NqpgbTbDrEYFZiFT1ynMbcpnvmYFbVDP3EtbYHnyDpUCHXfpc9BT8s6dDRY8fXd2deQNbPjyWa5ppD_fISA_ti_jO5pxfLern9-9HNmMRZsXQvI9K5ACdIq0V8O4_hpwPzVmzH9nCUKh5CKbsBT8Re8Obmf-38SSb1M61gculr3Luv5mLctSlRaaTiczh-a6MeGzlf8NEMA
        - kind: bookmark
          row_index: 5
          token: BEtHHSPUrJDFc0-V7IwY-gmuFzLye3deiMi2AaO03_EcpkLlMSoGqgiKpUL6hqsV42OTjZu5wLAQ-dbuufkxzOcGPgY_spSlAb-SNYTQcQd-i1LUdb6ysTf0yy43QgdayOg7ZiWUn5UDJB-rVX2sGEz7JF9xCDMvgFijT5TSsF4HR_0aY2Njl2wz8SZIo0_oN2ytm4VOhX09-2-n9BamDq00gs9LYfmkmdj9fk4qd5os3_BpMTB8TmJSVqFONyRaqLejWCt__9uGPUfxIabmVmDCeEfl0EpDgEWybrG-uipYOtS7KXF0CoHF42N3issyTjoY9TOmik73_mfBqWGEbn_2Uz0sdjViFm7fMsmGhl7lalLftKV1p7Ny0BluBpk6_Ux2qjze-1UbaL9JsNGL5RKb62IfhrkYffZkE0G9LZUQ6ba3FOUH79lJspcJ7gw-YwmSoY80BXxXyJZqKQI9lzcV3p8
        - kind: next
          row_index: 10
          token: BEtH7fkdd8wIsmDxoATGVg7Kn4O6RHYRIRhmELRrjkagBCTRKXcv6nV6al49kj1L6RhB_FpVh-tcfvCRssWHJidHZdXOMd841o9Pu4nHyf-iMKSnptgrN4a9kvzLm1A3GvzlQPZOOj8uER_T3NnZUvtoc0bT-3k77JTIBXbePNsSfqx9ZQuUVm4jRB7I3fdZAnNi1Ea6B57Vh4tcegkOzimSpZI20zkzbyyN3fldMInQt8BjyhXr0ZakSq6W5Uk0q0bgL3QsBqa_EU1c
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: BEtH3PZBh4YR0Ej3MZMcRqgVvuQjh4YiTV-gwnhaHbBYU7ClO9THW8ECEwIstmthfHZGaKm-v-sfx8bVr84b9IOOMCP7UsAvPBgaxSMY7WgFymIWHhpHBc3wdtE0M8aZ3VZbsywQCWy2ldmQLO3GrY83kc9dL0BuiJNAF3FudCoEenT5Wyrzot9wjvCye5aCrHi5uYpM3pEtWvvjYD6luWvtzezgNqXsdD8IC9mfF-nKQeKM3lQe0hEc5v_ye7AnDe78ZRwn1TWAUwyTQb8xQJeJLU_uDGRD7tonGDg9kE4
        - kind: bookmark
          row_index: 5
          token: BEtH-9X58VzOK6Xigd4S9hfm3Dlv8EewRUh_CAz17Yu7E_YjMMj3JgQrWF2ciWNxxaRbE3UA20B5nZwfuYw1NBtYrK5J6mgo8DSZOEsteICZ2T-VyagYp2p6JyrB4ZBSV9NolTfjQmbMWSg2wncRU7TSIlZt6_nSrf07_vRujMtSBQgl4iMD5ddHm3bAv9lw9wlErEOnlyP_9Ehv8NFKceYN7Kd4rMgX-XEOPqyci5NzKKlhKkbcS5tn6MiK3Wgf8K5PSp_P4oYnBmYiYh8ZmqhC8UhGR20Yt_skgc_2dQBNmN7uhW15kqsz81K3hJRfLHbj8YJQ7FQ-MSFEorHZ53yTLg1aXWcBY5bvIve983f0ENBIAMlhiGHNvmDuOOFRNGP80cfaFp-zx0sKlAloFp4voJGJRpfeVTyI8s36PMOpHGbBDXjPjFgBCbDRVtv7IIafLyj3-Uvjl-ipXNsN4ZU0frNdNWTMexC0X991PzOkD5qmPcQkruScANMxzlss-mciHlAU5wJaSWg3_gfgGI0ebPQE2L9-GIA
        - kind: next
          row_index: 10
          token: BEtH_-qZ-oz51nMZ6Rgu5jASNBnqmHUXYwWEj65yBTJaRy3dt7jRnHRnesDfnRKO_XUrX-AvOTep4DxiVr8H5qZd_UXz8HkYWY1w4hsNitT1mzwol2t7BGmCRkAvKd7l79bJR36QjMXvrLn-8Flm9ZPpuEjatUiqqIhdvG4C7wW7AjhqSR1ZDNZuMeo1eCmtZBfgoGx0gUmSniDfZGCcXo5xAqk_nM7ZsnTm6Sm4fGhboQsXF8fwRfnGfgLvtbhDnrnoqRFbCCzDax4JDg
        - kind: start_time bookmark
          row_index: 11
          token: BEtH1WBi_FPPZG5bz0oWy20R6ScYptXtSj94PoDQrl-OEXPE2NsEvdf_yL6hkpu1Ye6VV4UJ60PKcvggSlnlLpGBFIPIdy73F_7kVQK2ZJkB-DsRJnVM2IUpapUVxywfzu4adu4qgrN1Ayq_sODzOIYXwbRFy1b-hMPT8h8tswwWAXd1ZcxNa1Se8Gv4LGcNtQpLk3HHpMlbAawcvUqi7J-P0xICyJRDB3zjIFGeJOghYdHMpnAc5L9AHm6FgMDpdyXmedj-eWUqZ6tWIH4aSJEqn-Of_PwXIP64oiaCKGShihY4FFGczarP7xopaEt57t8cTVyrff7eztr9f-sRk3SxuzjjNh5paqRVYkZivUqF3yU9rFgh-3NvxcpKElSF0cLkCwDKOaJB8K0ye4bWgEM-Xfmk7j5vGQPdoQynfToUWkbDvgjXrGSMbVJ2oSZ1KUr96-DfLpiL2fc
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: BEtHW3mX5CVgJZx6TYGdmrEGE3NEiYwniqBqh1VAJMDFhinrkzf6glqTNmtxfc4jAdiE-JVJoaXhMrowUSRjnCg_DpiHRQwT9JDaWQBZ8_PF2ky9fzZh8d8JM-smaQCgrkXNXq1PoqdksXnhDb-z01_MYfFiMZBgVTLgiHsbQiPWBu6aPUX0KbdkU4H3Ypg_bjlwOgzO4O56sEzUvvXsTf3iLxyJveJhlRXVeC0TZhH1uU5V0Opg7aQtsgr3zaDWvZxiAc_ZbIjXU_OnM5YnK7pxSCLa2rRvTp_WbuDl9vU
        - kind: bookmark
          row_index: 5
          token: BEtHl3iI2fPQ06elNaTxt68Oqg-WmTejMy9ZZkY6gkCiJ_O8xivZk7qA6fKJVr4O9mxiR0ZBozy1LpZIhVU6llUYj2WQ5yAhlXhJjEyKvkaHDKW7Ja6rgC2qSUn9ZEKxfNMwXXsJsCgOaeUu2YFErVTHEAth4mckqmQEe7VlWoCuywjwV9pf9_yCv8ddeLw3kuZAiHvWFX16vfSasL-DCKT_OwvYTe-ZA1jeyhIjOm9lFF_WiW5KZgr1iKEVxUXGviYZ_aLIM1bEQ6QUpQ5IWpqLsJVdkfftUc9kjQo7WfsoMAnG8wE9kHk95xzzcRBX-1GTZWSXlogGhcUK-tQD972FGHsFbzIfhSKTvcxCfaEbC4Y5wAHgi_5ohm-DwMKlX4EiWIyDUdi5-gK0vLUZAm1idU8EQCO65Awc_pmotbX41t13qKa2TT0zBgC2VhylcE7B7Lz64VRGe_Jg4LdnyUNheRL2dYXjfXD_xSrwSGQE1ORU60dRgFbtEhrc8w2moJDhlmI-ZABZ57IJS17vuAR-xcvwdbhOes72N3nTuJl9FqtOZ04cE4PAP3jJ3d7J7sYamR5igQAxQpdyaoE0
        - kind: next
          row_index: 10
          token: BEtHaTBVWF4-BdRG7IBk4VU3BCpGaGL7Wofzf9G4fSMt8S4FFvpsnm41iyULDr7DHRnApxTuzi4NcjMkRNFhxQtSmKtdriRc0iLt923Ud6V2XZIuY3M2cMOEPhcNn6OUKN10-_3nZrODjoUxO4MhEknNzGBgVDLyLbs3Aqthn8IBgM4un3kh8JQ3rxSa79kf1aDFnDkZumKW6xy_7UfW4q6HbSWcpbKoM3UUuVxN2z70SJC8fJ--Yo9_STXBaWxYiiIMDMRujsPK
        - kind: start_time bookmark
          row_index: 2
          token: BEtHs3phuSU7CwZq4ncrtLZVpLp9szo90b1jrr5NmhK4VsFEbk7dVL1ML6NwlJ55N8LTnIdlfHczmFcpyTeLJk-GX-fu_7iMH5M-MIOTTytoGfq4VpFpmpFLXOmAE6tmIr87gyJKgDtLm5Yt5Pz6k6qWe2SiA0sMOD_DCU8VH7jpga-AVARyFd1Ls2CacVzFl17ohzsj8j3MhvCIXOmwVPPM6wunpI9Otg25Liy_tK-g7wPUmbz3zMd3VDVYdPbzGiLKwrCmKD7kdvie-DeQyW0_wKy1a4qCxA7l-yvxpknP-PCro46U-xI-1JD0yNUN7fsUaxJ5cHg5YSkDYMeGTQ00W-OAD3wwm0I9inK_5yPrWk8Y0o9uixD8qZPvmaCAIAcbrXKxeybakNpRm0rcwQkrzcluZb0r_kT74byVTyzZXb4Zmg
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: BEtHeZb42eMYxxUzhWQqg5QwV2WZMWc2bHZT5kxKDf6SOphUkwMeFfVqj8YAu40Xmv48VoZqvK8RGNjgox6_TpyH48BHiyCKKRIWzkLgKEhmphtY1bQYaD3M9wf46C_Rm_wz8ByPmuFf
        - kind: bookmark
          row_index: 220
          token: BEtHNqhrVXDOQJLzF9R14YtWMI8PsL0D2bKcwvqdnugqW-lp7JG55z031p7h0xf2KEAm2ZFH-sdXoXhpD71P0a0QWmojyu94LBbNjSpKCuiQb7vy79pTQbRrNzAI0qXg1gwXTctlDRdmsvinbYq3VyQntEdlT1Ckkzf9BgWB
        - kind: next
          row_index: 460
          token: BEtHj55JQPRBfvS9yUDkM309WeOQ1DUAwEIAX6gUsAydntwAqCiAnTVgEdoGHZnpMKW5xf_TQlfFF5-kDIN0ZyiP6f7gzOdPh2dtHJN7O39byk8pREBzcnhdp9pFMUSVst3z9QmnsCeDNqFGdzSnkm8tNAe4EC5-8q5yJBpU
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7sqQtzTrVVeVN0WBbI9oe5d1ppuExeQDi2HiK8yK0h6bajEHOwh3j8rRzdMLAHidv6dm5ur_75fTDg5uP72YW3bCv3AzkoOo7B_Es3QCWyaMyJbMFMg3d816nzeBhyZ7F3IRQrWmUjmuT6kdRUfO3UP6CSXFJy5cGCOlqD3JIoa79UgBIt70wO2hHwDIDnEYXlyblZXNI0N72HgtUesFc3Kzw9wH0c1sJReht0_y0gTqV3inzWP4g6mGEyhZvV6Ay5ph8HQRPWu9H4QPBdQnC-P-gVFyG8cpL0ow0IgGbR1hkdcy6vF_LPTE-EFhmuUzBWsK6ICq_r2RXaCxUzmP30OqFusT4n71cpIfHXEpKiwdfed-lrOv89p34ObLkSq2PntbI1ZuQiOz18IRSkaImFIks1QQBpElXVEd6Up0C5Pl5VXhnRyJinxMxDE4tfE2-og0kuWCftYIaxDLFGy4y2k8v47wA4NLvreFghL60ijn4GTkS5Ny_Ig0s53k4LdeQ2gD_mRmaSelnxI6PsVFjtFSvEd66MZA2G9RZJ8vl-lFspsLY7eK1UKsfMuzgj2e0FbbQ6j-hNP4gxzOgPbxPH_DSaB_0j5oz3GjByazRPqZlSFbH0Sq1GAzPa83v3Pq8tMQITxpKkdo7Aj7p99tTSqdc3_buGa0hQ_HJhWR3CmiGN7lr3CzQXv965hWBPVTPKxKbScLR9YYjCENYHZwVcRAtsGdfs-64r1WgtV91RCF5k1C2T01bIE32dI2j83z38IF5ms9US0RuIo-RLzyxCSglkmeaVS_UtDO1WfM1o2qypgAuvFIemChNL35s55Me7ijbMdphY0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BEtHBAwYE59UNt2WRX2KeAsv2AXSoHcsUFPNuWSuks1UwIh61DyLXnfRelB5M99nWZW5caOCU9GD807A-QSLQgxUoa7x4GVf4zP8c05UnzN5nkzlrY_MqSQvFNs-NpiVcx-Yspr_S4bF-n7VDfVF4jb6suID6lCwoXUADkYkkfPBEks5YimnsTGmcY0
        - kind: bookmark
          row_index: 325
          token: BEtHnFuj-V_Ptsb1QhP-_Mu4_51PMY4zhm1B7866wppKLDBmxOyX5StwBG-t14ugQ-LRWIiiIkmpeFXfVy300S9U0BcnX2sViWDaB6MZbdZO0yt913s1CWpVWsJ1hTJCtBzAkkEYE6Q9M_LRhNGLaS-W7gk3PlE8jc34TCOPybpbHlIVImr69jpAlyIJEiKpMjGg2nrPhizjMCKj0Ac
        - kind: next
          row_index: 678
          token: BEtHr5HmJ-VBqM7q28MFaSGc0LtNsR1EFqyy_VqwuNt7I32DlGPzeraa996b4tl4nySxb24zHUSs6fOYuvBl0E8J-8qWA_e8Cx3BpjFfG52H8kvygTCRtap6zd089VztQn6_pvdWsQG4mMJaN22N_FuIrghG0W64lFOykyialWjuKylxJO5lkX5rYSBcn2WyC7h3iw
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: BEtH86od0H6tigPzmHxGHnj31_-QVpkw8a4jzvs1bd-H0MrboDqk7FWP63buBxKoEpVJSl0G3ktg4ZiwSKzAQDNIcaDk0zvSAgPgwij_YeB9qSCoyb-GOl-fIl0r_uBXJ7o4C-AuXtHR2R3gBPSKE3k7PMFWLphJ7bEid_YMYZp-Gjl_z-PvofjB4hy5IU659eZm93HxiwJmfAPk
        - kind: bookmark
          row_index: 325
          token: BEtHiMoB1ncyNB6wS3jK7V96mq1ZLz-5mQOusRwJxhW5d7A_HeXxJHrTkyPJrRE_Zo3P80MXLECDSUFm1SH8_ePb9fJAqEjw79ack40cYzbVYdaL7bGjQ5rDkHFnCL1M36ZJHtz3nv719imtJsV0QsKTH-_pGSffudPN4uzo4t30857XEU99RZ-mpx0wb8A_QQX3ukrXfgsPj_qg66tIbFL218at9_PUpUZf1oL9tz8oKshw73HqYLVYrZS7Mr9M0zrVEbXA_2Y
        - kind: next
          row_index: 678
          token: BEtH1ckNZp20xO3FS0F4cKe9wyqAU2aw1PGTmZ3CRquKmPoPAN4XftpEPswtBQEk233pWqBdCgGigY5SZnO1sby7QbFb4wWsKZt56_8k4zSOrh2vrrp3x84FWdAqfJjuJLIJx-QmwsufIQXQRffmkRsb7jZ_dXB3a8xrVg0rnNhHVdJY0JkAVMXjRAb4rdDAyKPE0H5Hb8qdYUteaf7pkDK5G-kY0J-Zu5uZ8UNy8b47jSzKSrfcXT2El870zh2mEvw9c6gimsM7AgfYmMXqUr55mcQp10gIbCfdng
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BEtHU_8ZX0OB4ycno7wtYFxs9Z7B6i_rBDTEi6VBCQUvGyBuCprhAg_DQ0wDWO6yvsw8MoXcWg7_VIItBaHHWxsL9x6Ghyc8BkC3bUVzFGfxzYYEbRsWPaUKt5vqx_JSo0mPg4FldwFdUxpgAB4z8_WNqcf8NwFrMMpi5ovScEy75eD6JNpd1adcOVAcqUOYwFdUnVkvzrvWIvkF1eqPnTw
        - kind: bookmark
          row_index: 325
          token: BEtHatKi4ymrmSIB4VvF6e7hcgRqibOYHgT1NOz6SWvD6dmmGFFM5v4GkpSzCCd4sfNcFZe9w4fKntFjNv9fNmIyCknstT71HIFd1AewLEilyqZV0S6BIWFFfZI7AnznOJ_Q2du-zJBvBCQM_kk1xpT0rRmImHe-GJpSprOzKs3b0JJ6Y7IvP23t8SOgYu7ZcbKgiLnAmZey90JKWkYqCiKl7DtH9gwbsNfED-gEQhi9ZsZYZsPhqdofMh7NvuUc5r203qRw4kU
        - kind: next
          row_index: 678
          token: BEtHzrxTPV-EBBR1gYD7-aWfJDOmmvhaew6hr9Tlcb25SJ1cRuJLGkc3vzFRMRUVPh88GKofY1uSsBOzc5MQVAV0VdP_KVw1O4v9DABzt90UQI_fZcWh2hdFWt_4CxDYi-LMo_T0SzSRbFsCWjwSBIXyJ7AreC0xUpoZM1Fqf7drcGmDo_1jWw5B0XKn_hSXl4IOF_IwPyR9pqLn_-KrFd-TA-Bh4e2jMYix94n3U_5P1945HaIh9ZGU7lz41drdjpVl7g8dOXtZlXLO21kC_DazAOejnmL9
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: BEtHJ9_U2uKh-2zqYZ32dKkyXnyJjXt4j-EwVHJXW9Ee_pfzkNO19Zzmad39_DT7d-9BtJknMWgso6bn9Ec2aceXMnDoJcBmYj8_UxY9SWiisbCkUsRkGzy2XoFWNkeTLBrpWHh1E2lEmW9-jSUw8hyh
        - kind: bookmark
          row_index: 45
          token: BEtHsDyL7kCLzCwk_A_jaKSwtQWYXL3v-RFVVl9IvZ2aVmuDykfilF3XJXfAC7D3HpHgKAW2AjC7Sm3aTD1ypnAHAGzsgevlXektc7m2iz6OeWCEe_V_XdOOA7lIhQ9RgpQsZZ3klzkNpN0zzTUjm1MWtoN8ip3uxK3Sva2-YDy8wsLUHvs9aNVi0FFriuAESU4SjHePw0oA1WjOCFv8AJHSN5VvDUZbzIqGhz7uFSyw6A
        - kind: next
          row_index: 95
          token: BEtHpqTh6obA04fDcpxyDz1ee6LHz2gzj0fQNHNAqW2rmD2G-hlSA1AeMBMjeIcqd4PE0jTet3bjpt5ltvZr6pvK8VII5uagzhAJOitywX3THeMXAyA7X2CtFP6x6d2Y574foZL8HKzujmGmEZ4DQxM-fL8ey6sT
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh2ct-YMQCLMDp5AG93JmNJ4XIjFDvTp3dWbGVJwcnDtrLJgTwFMVLlhy1WDtS4aKPy6cXnw4osiKHRHDBcxkdvtlHlJYyoT6o_El4RmBLGoS-ku0QmkfJ3mC-1YaPhUNnVhqyGqL41aV33U1nofxor8SckcypnTwdXfOVks9agGjOzoI_kM-dqdw8lVeplJQiMpwXE4YXsyz14nPUuXocvyHqcwzgzm0kx81LMrHlHuH1a8ZX752LtXLE5NJlHjqfgLJfL937h5xDHWg0yz9_kePQdOjwO4FS9WKg8gfFqnKbssU4cEEH-8fWdiI4zYCq7lIOfE3l02SlzO9dj7PHCd9vhOHk9OINNz6Pxs9vIAcTlIfuTeVHjntWfKmjtphWCw574kgLJ6RwdXmnDqqBBUrK06jKUcjW0nmc1WoupAJezWGuvqmuVHLUyQHcY4Rs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6P40lApgG3Kt3VoGKyi8c-6H0fdDoabczxRv6aERfJ7IZGh8lGC5RemvKEwbxHbZRa-zd2mLSEqOb5gWIJJ5j2e0RJq7AlkkTukENIeVBbd-HphRETjq5s61IAeAQkN6q8sneaRYaSO0sAZ84cyxX6--ExCMiNovQdKJOrqGorOLfmaepQ0DdoyS0GoeDRfIrrPnnUkC_I3PwMliKXU4sjIOVxvYCuSEjV20EsGCrLK95EsTFd1CdRkKjUCITJrcg1bU6MJ5VaQNarbAN0TJMsPN3zdYpe77FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvI6ImukZ3Q_O8IEFGTHv50ndlUaJPfUK9eRgJ6cQqe-D5S3nm8FhXPGxyC_qDzMVi2BkBrUxtguPkQVrGz-pp1u6BjiIdhtG7MgPaYZh8rPYT_E_Rf0-IBxTsFVHaI1EGK0i0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BEtHhq5dZWSf2I85MeTD1PYbzEaBppAMPXI0GbBwa2z_om6DLP1-l0l3SvYP7osVGEaBZ9MsKqxqhX1_C1W_OPPlEfn9eiMe-u9NlCtlfLrB383Co3ls4Dx7iaCeJHAFjNJ7JKTgbCWl_ZEKClrNAvgNGtUBdVpo8eHOwJthqWRKoFJmpn9WkKYlNvCHBPuF8DoxpWcev_Z9jDUujgWWfSf7ig
        - kind: bookmark
          row_index: 240
          token: BEtH2l9KAtFUAvXueftoT9OPj0q9MLsihhXA22ds2JS7GFuhHB8HUGSLddtCRrIlwdnCIHWRvqVBIOK-52M5HIIHYAHkhic8dgCSnIeTzbn6BP290nRIKKqfj6v1x7ugvT-xXu9piMC7lYuKzyHdO82ps3FLMh2aX4Mq7o-Z8tjI-gdG0okyA9D2ql8C_3yFE1i4UZBKlwLVenWGANEQ70s5ye91so1dUSD_5yPsUIMH46R6Z9zESaVfTufe1F4eDMXpvI6TQftDgx6IOMUz7IjYSSUQnIPCv63ptMVDIwnicXrMp5TkW4gb6q9lalyDEPC3qBIO6ldXR66dQ7isVI9cbL2_
        - kind: next
          row_index: 500
          token: BEtHoIZKl4CuewuiJT01c4rRtuO52FjMM1NlXag0U333QJlvQ_9w58RByCiLqvwD-BS4ej2m_WEiOy2qkkPZmagB6SRkOqECV8H7LxUG3XJxjIoSRwBpRvgiM5jiXph_Igd31VYxRCPAIuT37ylRZiL4CpwNMVa6ThWi2wFJGl01K-9ifOsRzFakvDBicSCtwmnvG214OR8a009E4xGc
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: BEtH9_6O5jpJwmc45Sghvr6hYfFxnIoVF4zT9MUFB-r_cnu4DSrmLSv98FeAUSccXVCTJ4zT9L4It-jdcjga-wLOhkfnaYuYzL83EO4RJ7HnMTOxLFFIIKQC429wFu-jdNpiNbq3qnKuZyLTaQP7KfBC7RJHoIermnAJkXWVjMtrzvInakf2axUeGlYz66-tkA0vTbXT_Ten0q5UCotpqxJDrQ6I9BXMJJi2SGkg3Ca_mr5Oau8O-_X0iJf8VmgGQw
        - kind: bookmark
          row_index: 240
          token: BEtHlkjb7Su_d_cMfWLgX1xYy4CXVUhtYfPzr9ANrQaoCqkCbRVntFRoYPNr49sMAaWQoLVv-b3_YeR_o1p8PIsFLHz65RLHNPln11TuX39Kh6I4QuTQxdl6EZ4JcgKQt08VyaIVdct8TgBBI9FuhI9kOZN5i13siZ1mqBleOu4hTAuGLhcARo0yttLfi1JA3qJqmbV-tmYkGQX1yRey6mu-NpIGV41_r1kD49DcJaaYgxADvVWo3U4Zo7kH8p-ErLZa3X46AqI6mcXF08t7Y9CcwE7nEkPaAJR4wEStnk9voENHNV9ElrgiqfTDyAcuubGk4jKb7veH-XHtsup6mE14UXoszr2EYvHNCCcjhYMTp0AmVpHU6XR1Azwkaxia0_ykarRwlqGqIdHiclaSVxrtZvvFENA5O39soxUdF0v7PKbZ0Gb1Eny0g3ZPT-SoI0aL4t-URyYSaFt3DG4zDqJQfhpWhYIwn73Vwg
        - kind: next
          row_index: 500
          token: BEtHtststUiKxCSsKdC3f6cHfHQc5KOM-2mnapypgLqfb-hDaVHBnQuLh9rMafdFHlJZFXCjWoLrJD38spH28krhkZkHAO9fqtP9aLD9kEepcx-QboqxVshXJ88UwSiZ4u7_xJpyNEx4fzHy0WFdIUegy1N2H5puCBYEp_6NA3x01qMNDqI6DC-rl0fmsm17O5ldhk_3A2AGoahXPpKSxg4f4WypLmXQkziVpZIxDTMFbJkO_2wEoX0XLxevKeoA-aSbKU2IlJkyya0Q4AOQZgY3d6MiqDr7Q3rvqIZmVFiXA2h1lRufSgT-zOT3vw
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BEtHoHvFd_Mmgn2iBDTsaeAqVyxYMeyATpB3l442BNlGMnlLWbRfLZre7DWdBGWyOmzu3ctW3zjlAvKkPNLzspMob0F48nnecl2419orxwuLeq_uAf2fkrgHkSyiCIfYFTZ2v1dl7U_tbDApa77ia9ebxawrY5o8kEkz6uwssJp-DIJhGyeJVPnV-LUWkl2NvC-UdwwNCXO_QMBuAs2pIIutFEw0YsJ2k6WHb-wAf291Q4zjYnYhUDqSuTMY0w
        - kind: bookmark
          row_index: 240
          token: BEtHBvgf3BtTFNgf4ReOjaUI5vu2RUV5jJsiojDh-AYwn9SrdFXyHYU5tj4uOewLb2wvjU-NFQLL9N8YCriCXSMYoxD2Ppr5LIIF3YAnOV69vOIcdATI5P0qOryj0KQUwkhYOsg3XN-xihPozxp2AOg0zyQ8Z7wfVXjwVuL4QpgWGokvxyysd7Z_2qxtPb1Tf2FRZp0HWe3OSp3SQjb3sFnCQTyGb9LnIJBe3L7NESH_RAeeBhU_OYTIQfsLUevvwywWdGMJdiVzaNvUdhMlb6025J0fWJKkISEWnYi5TIEu-UsmMK2g-LorFOHOZ9SPk92F2yOnziHqaC-vQeTHOoqZDRb7VzoqzEad3ZGqXj9lzCfAL4s7OdeS6Xz6ZJU84LPlw6mp5xN3-hM1UZx5q0J3tgtEa3neXru-_oy5hT4h8hStIY0Q0aVo7WkywSOXF1SPi3uhIYgnlpalSOmPfKjC2L29rFvYo4SBDR1nULHcUNFG3nrtwDKmia8mBSHiKGiVJ7o7qCdfW97tjkw
        - kind: next
          row_index: 500
          token: BEtHKa8W8k6zJ662RvulskBdrMWsQaUpS1gK-7-iKNPFrUL0mdyXykICAhCLcKKAfQu-4IQ-OkLwX6s-ol-a-FhLr0tav66bouBw-Lri9dXHq6lpGxYZbcyN4Zbr7jzqy2PsihQjapLids9H2bLeDm2SwS-Vxs6gipX0ktxIjVIc7HZCnNRItL1FxpJQuj93t9jmlbVMiC09EwJXNFpuuZEjAjQT4tt-SFjQUBZg5ivSIxPvZK-TOkmLdSCjxb_FvvmyXPjP98mWmdpVhp9qsOhgf8z6D33Cxfahg_4rZd4Qtd_b3Gg0jWWciyLa
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 2
          token: BEtHbgokf5y2Xv8ASJ1rnKwlhho4j3-quTazXNTNAlyNR7JLS3Iidak1X5ryRH7Y7-HY3McsTuYD7sFjFSaOgIUclKYQvVD_jOPjqHk7Rp0vjcRch1BsVZVv5A3y1E7JbvNaLiycwUrCiayKNMy3Mt9YH9Z7vL6pyZF2VBTvxE-3-86W24on
        - kind: bookmark
          row_index: 3
          token: BEtHLIJSGi0GEljigA8bUTOeS6OumyWSv3j7MhAxHwGZ5aqPPAulGrbZ07jaJe5l4kWXUPaB9nQCw5Sj0Z_Td247XOyr43GMsS-MlDS9sOQSiw3ezwDw2mjjFOSOzXdojZtk72VNMBLcHDtG5ZeMIAvX1hyaBcSRz5ovipUdNUVAPlrZmbSKSiRPe59InsZsmTM_P9kepthLzaoZDqyTZ7L1u1wEhnc9zWoSF3qoEht6wZQsmT1YpbY0PCQi_3WxMabCjrS3kSf-bmLNTLLSEIVn2jwjH32dDMRxRrZi39wNsRr7FKbvafubeyyf_zNoblGxkfsKVRKME1ae8w_8t58
        - kind: next
          row_index: 7
          token: BEtHplkQUvD7WBF1rufVsVmJS5gNNEvj6qhevOtdGOiDsK9iPRehBTHY0PbU3z0_aaOSBPKkscoM2Av4zD1P6s-uRStKQnpWrIaiXtacAe3W1hrx_KgXkNmHkPk5PQAZAwzBdZsV2x1sNWuPSQPVoxFS
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzPQzIdkvFsi_PCQJK_rFq00s3YHsU_Ww66QnUEJC4zBuxFNpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: BEtHcxmAoE4xljBEmec8Jq_BY4ZFTDMdtVUPbytOgvhb43qvaJ5H2-aKZLM5GqyqUqa4-sSukZU379iMrWrbFAU1bQOxZ8w90C32TTE3zl1wnzBfES2P5wk8UzXAHUVV1SZrIXAcqA3JO_yrDzi36_KuiGoPS8RzCR6fVvkwldq0idkWfKT76z1ffvY7Pr9zKfjbA5ejedVIlpnuG9_xcaZMej-p8NDhVP9_6l6euMQYwU_wdj8RoKz_1GgOjl7MTNbKheOWTn-RbgBAjwjX1RDew1LX6g9A09fQE9s4l5k
        - kind: bookmark
          row_index: 12
          token: BEtH-I348ZSf7ZliBRHAAkdB5nw4QGCL5WEOT3M7-uBL6f50G2pM-ebgEVMnVnPsmwTdeexa9mQBuQDlwq3KTUS8Fy9gxzEKaOUIVa4kjFjVqgIU04na1vDwRuEKSC3ZC1Gxnjr_W2OcUklYJ2l5tUtMtRRZ5pIcUFyJ26sydA6U630tp-2Ex3gZfbdDZc0KfYAdz7VxQTpcMAPK4sT4GfbQ-abY-tqASG0ygxLYjBmhdXOhKqErUd6qsmsHzPRQ364sg_wTadGBg8hlKEzPt30kTV0N2QD8JdWwe0lt82FlZq3p1usJQe0v9hHec_Qtla_TzkfX12Q8H0Ar0f9jUE_7Bmo7tSDEWMmqlzUv0M3jYGHCNzyEek-1hdvH9rudkZYaslX8yGFlJktpgtKF81S362eutI4VNhBekYvAvhiBbEng-KAcDQYqofeptHI_rygoFQerOKEEHykSirL0pJkl
        - kind: next
          row_index: 26
          token: BEtHpW2R5Prr-uAzUTd736Gd28W4-vKzoYZ8vRQi6qnggxop94Kb5LLyToSXxwIwecOon6dpwlbTQr0o81SLQaQoffEh3vld50xeuAFiy2SprdWlZSUqNwlc36MsBK6KXuUpSPVIyf3i3rxxZOe9nQsATGJDSKOns9NqWrmjTiXThG-IMg2rIdd52VZyOxEpqSf9AUE9S3LmJQkIe1wPXkTdXA
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: BEtHWiw_U2YsuRBg_HYkexWQ8t_v8PqtqvWfD_FzX41-IG4akqff784bqeickds3lWsx2GVEJS78j2KiFE91uyZDz9TyyPFEbdY6MdR0iUdbavjzQnDsCfXFiVR3_tIPyJPJX2URHmpFED7VxH96HkV6Nc4ZDWbT-2tP5EO5aVRTSUB7a1n8tZx4SVkNC8HBScQBzrAF_1YyD1WJtEYOyCBbPj4wTL6U02Mk2FtI8bVWINS_QsCWHFp3tg4Rv7CQyvmpA-351_hQaFmDZJaoW7SQXpdsrf808eAs_F0WvVqzyB7cem-Tx3jpFt8Xz3dUfjkiwsoHAUvf3W2WdKzrvWY
        - kind: bookmark
          row_index: 12
          token: BEtHkWByP6qT5IGU_tSlB8SGxngO7D6546stMprz_KUW381ae_Va-w2WokjGeVYlyYx2cQX1-POaLTMHzIQoc-2oo5DNLaaYExe5f224Dy4bf5Ey9xYdcFEED3gKtRc8ajTjcuUjA2f19tQyvac-4LzyH4siF79WCtiT7OJeJ3pL5xjFP9PiwHJRWpOwgCmDcnjcNLGYjKe9RstNZYvQ12sf7q7IDVFF8ImvLYDTtWpwVeunngouess9VhR3hUKX6mPHjMBbVtVbqkpYQaTtT5me-zSgeWdim1uqP2tjVLow4yzrmaKxEzBETCkeuquxZ91ogqlEHTcHgKh1p5DHdZgHo4RLXXS1aLij2qeKaYFGVRY0Tc2nf7shqMS4HiodV4nebeRwVGT_w9f3jbexPCEdqlgUYtGhisetPg510k61e3dONpSSfrrWIsnCNJCvjEWHgxygzumZxyLZTLLMkTvpl9K0q5hBwZWYO6v5uwXuzI5uMgqTggiOYWib56bRZod28fin9zNcBDIQEhlPZtI2UmdQi8DR6QSZ-BttOka9RmG7LH50BkL_TveFzeofzMFPp8lbUG649Tnd
        - kind: next
          row_index: 26
          token: BEtHpyigfavjgksuRxbMiNETvjEidAdjBRbFOLshj8EuyLshva-eVLuJeNetuUJWh_AiAwLTyI7FvFXACDcwwDlzfwhd1klYYHuveNLs6g7TApNnOQL2ZpWRBr0LIC7y3w05RFZnxXWa2k1Lajf0NGzLVt1lQRELFj7xbuuaEIQhr8G85-OfYW0Z6OC2So6ojlnJ9WsQuJjpaxhRZbvl9eg7MiR6-s-xmBD6usUHlU87QaWmd8_MpBl8DykY7QJ2B2DrLSnkJgwW8E5KWI5bXk_HKW9f597StteM6bnm7hZA7lgdguws8vOaIQzHMkeCI1OD0MwmvS_kvZXjx-q-o5rwgCvftmMjg6Xq4_amJumwZKO7GA
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 4
          token: BEtHQhVNZ7_kisDSw1c9ddADlPwmglL-iSESlc6wWHW3jvv5SIxVM8Mt3YyKqvyuVEBGLocQwD2XGNfnz6GD-_Tlzc5kn5Zuop2-3XCeLv2HU507hL68Oh0K7lmZYYN92fivWCEOun9hQrrz5q3aaTBOwy8K99reR2s17J-dFsL-TvpXu3k8hoWol9VeDQ3TjJ0BgQWq0E_7c2FxhHSe5Yu-jfB69FIuBbbaT299t8Wm14kcZWu1XJ6E5XzlclbzfeOVyvjQZMomid9ZnPJtvdQxja0ND-8a1fWtMo_WHR5HkZFJQdl2FYNtpxc2k0n6KUPK9oMnAnZ6ht-kyqb0hLGbIS7wcB9k1kDgJU-Pxh3KgH-C
        - kind: bookmark
          row_index: 12
          token: BEtHaJIK-GQ1ec1GB09HnQgpgXKz3bNyqzEuvSHfC2nSviNrIs8cxagzPNxE_u4GD3j5h3xFhCgFW6fARjPlOtvL1I_1iMy9hHpLPEQyX3ssd5XbeSc4N-TQVXt2nlxhdfcP7OIXgT7Vq5Sr3Hs-dhOcCgeGxVquY3qH0vV1VfX0VRfV6oQrv-yaV5-AbWYO-K0PujTGjGcLVCSdLiUJYjuJwwEETQ9EZ-F23D5I7MGCngCEVesHD3HJc5HwiYiZM8-blft_aiQG8tru4L1g-5E0epSa4CHXyMI27MED-_Nk_WJlK7ZCdmRpwezm-8O5qW1Olu6qq0wVnwgNIjboVeIkQ7s1Y1q7dcdlKVAOnOvOqe5lUl9ICqmMVZnUbB0pG4lgnK94H3_uMXlQ8G6nIReC1D97R52j15Ljusg-4jfKChbSpmQQiob5edN01gAfbjPwH9UHbahMNOI9ruNPoSsDUwhfPvzXKzFkH3aQwBFji1b6qHkKCG8JsPr3pOT6K_qvIluXTWMrFsrkw8gTLhXP4ZOCk9BlD_xR8srVLLLIg_euBPCARxzyyYJnIWHIlEHgl5Tsm-S6sSjlAxtEw-9qpWN6W2boIe4WPzax0lRiz9lMxFXZ8UEVh6BZT3J41FrQ
        - kind: next
          row_index: 26
          token: BEtH3HHxlaox3duVFvG85c4jRWCgHoQaHz0hTkTiKL26Rn347m3flMqA4-zogV2JkEBttv7I2dcyYGjCP18SWNlE9qBrN_V4H7-UiRuco2rfDKEASO1TbjiPBdUErYr7Z_lZ1FUId6l0tmxTzQS67CrUxdDxYhsrLGj4N1Yyv5bbvY2HiiHuz7wdedjMLakQjDr1ukL_ez2smwMhcSoGG0w8WoQPPSEMzaTm8Hb07iYESrAOb-DsQZAVPwNRk8ZoHbrTBooK6lrJpnDfFPfDN3zSXoRlm_5ivOOrZGEy31lzCfLfNbWuH6G9RgMKdf1lj909Wqn8vh0sZyjVT2v5Q2Y
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: BEtH3xJAoN3J2D3bPf9MachIhzNUsCA254Odl2LSNd4GCGvCEb-PTAiqR3ZpfQjG8e99JCHnvuwgTEFZjNBpRFMQetARhDGDftZvl60yDUmw7cFojfei5a2peFr3-WpuTuCxkuabz3lUHmofPThrZMQ
        - kind: bookmark
          row_index: 69
          token: BEtH5rxGqtiEAsNCKgVtmfX37xS2NlHgXAzQ260utIMaBCc-g5q8xsi_7CAUXOUnWXm_sqrl688019vQg2fKaChcXnHgv314g2FM6RvfZ9mDAc2JattcHRp9DwUx29qcWs7w2ObLrsi8oY7AZcyDwucSqT6qPVJef3CAeRnW6EAUpXnYvFGngQ0
        - kind: next
          row_index: 145
          token: BEtHcUZpQnDf28dfhIaeGDmSaqdFi-ObOP7OiSkozjm8XVv5tFBHm6pzqGcqCcB6g9oZ1BUCn_SbbktWf3OYq_IcAb2pK8miAqsP0sGD3k7Jtgo8xr5PdzNKmHvX-SD_M1A6tOXHHPmPkpltm9ohmoWWv_9XSgaY7Mvaa5_nh_9DE3s7jX5H6FA
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYO3Z_URDvuVDZobmNy3WTEee__VvLPJE_Rj2BJIqUycvUNeaxcxtagVIGMjQLyMYdLOrKGq4FDtAeNOlSGDDYeM1kl0Je7J6Rw0dZdjLr7c4fsbhy51kJQqI0s4aIKXqSH-3UUdRIxJcr0igLdeFLV5NCUF1Nji0xIxWLqpBwsRaAikV0tgkw5snC0AcXtxDvekOA8cVPQJzLBlVhU8pdqPAVWYTATDbXUl2Ipr33cxqoWJFBDSUGigEKgPSpEjhyxFTWLQ-INzXayJKSrHNKVWGLez3tO3shY_0zY1Uyw3bSLaP0fYQ37BI9tluTnnsJ0dpPpgZDsmjwwJm_PfssiUNDTt51sRSZO5Tpnr20laI1sCUIWx1bSndeyrUEywsc-gy9EOrPHkih6uR42DkxDB1r1dAU7DktRLaQxY5R7KaDQA259d-AyHYXscPiPaUxwQSPnqug1ciD0MSBpIpfQ4B4nUf8ZhbALVIGnTYTp38f-fJAWrPBasZafc8L_x1fIOAFrMellPa3v5Q4nCoZJTFtcTZSrOvI0FSMmHJKpQSE8P34_N9lPinjfQCA3golnyYePgWs9_sfjWyu9tlcqIIazAgdJfpXOH4R4Jf2blb5DWk1z5Sioz3fX50JY6Jts45m8oFX6eCaKU1-Sb-zbjcaBQd2wJbu5oQYZSBtH40K6W0WS2mXKe9BaWEv_LqU4jLJ9gw8SWbNytOO_4aiUFFsigXnLaqqJuXmsoKJ2AxAMWRv0fF5RQPjjU38DjQsQk1Lcl_FlpzBxEHMhJUy11axMaPqkTSK61SO4ZqrREYqo9plLe65jv3Pl-9HcgM8E9L-dgqtrDeOrK7SNGjf53B23JoFa8FUGNEY2el1tLX3X5Kkfd-593vWW2meOu81r_x1Q6G_vMkhh4GMKF3ZdQ4C0E3SO6SQD2vrmy-r8JXlt-VSNO4breeFHxYyeiE7RC1dlGt9wZqCfRyUz9ME2MWkXh-3IIuY8x14hX_KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BEtHS-B2kt3mV7EWghNirveon-N2HWL2QNvgy_aaTzmq3AIY_aHYdOwFnVw7hHXkPWy8y-pUnfpE3tm97sW7EhqpK4GWgmbOG8CtRk5nDe_NdmAHqlFthVLxYiFHdRoTiOk1qy0Vz73-LCyv8Fza7CypkY-x2bGBh9F3lJpj7h6g9hJZQW415o57LI_L8ICiyx4DPDB4Ock2KXhNLeo726-wjRKtWX5A8VbYs1raGzChHA
        - kind: bookmark
          row_index: 344
          token: BEtHhqCQXDJ1TuanzZaxceZJOAsKtCUQyCIgT7MYf0jLn01dN_uyGkOiYmje1e7an3CFQpHm6EaoeeXCmOxsSBKjRdLOMFZuoyS1a9wXwEFQPZdMxBlUenSk4bafWZXif1MQW2PdGxprpo63MesbTK4kgl891vDEP9WpDcSjfVQpTjB6oGsfcnhOvfPqpWqWj3ryaebRmWOi1ahoNwdbsAIyKXlDoXiApMkkEhbRvDQySc1RXZcevBF2cn2AqwhEVa7c8_Xdx1K1fGOhjm5KbNZ7eWbCTJuwNwLTrfWYsiD6uwErLSSDtmXC4zwuFIELvp31mniP8ReJXFk043wNAus_vW2XipyHyg
        - kind: next
          row_index: 716
          token: BEtHTcIaVn8ApnifPlxZU0sxFrSSVggnFYDemkCULsIYKDnAoqRY85JOCPLttvivUy9elHPgKyvSZeYGdLB8oSOM_CGYdn2nin6tsiNTCGP6X1xUYof4-ORBtM67bQmD9MT-OUaNiNQnwfEY8M3yWTr_OMJwGTpFTyEnVZ8MECtgtf0QU54CqEnMQdKX5H6K6Bljql7kihQ_FWYqjL_rIqHhKY77kcTnkXydIGEL8d9q9qrg2fV2VpeB-4EIyE-chS8O09vtxTUB3_U
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: BEtHoGuw92utzTEEPr4cEkf1TRTV04iVDfQ6jsN6cfNIfmAu8k21TFl4BahU_IonSrAWhgxoormxCSh0Veqoxw49rekeyaKv-P4FAL76JvFSQKGEaK9PItX7B97xen8WrOuaACrE8_B8NJGn7JDyJ4uvERQVzRyFon1xG17cEQ8KUPQBSweHn8PvvzzHcP-EPcPjFQGnQ2eUAhGr6sWtx8KxId8
        - kind: bookmark
          row_index: 344
          token: BEtHP6c9lXXQ2LmdiZhVazy_5Da48LLrtxJx4-cQ4acTevSqUvlOOSwhibNPpwt9QAIWBRh91nKRqt7XM7qLGhys7635nIMhAga0Z8FQDBj3RbjvNKgMDfVHrh43hlToShkw2HPwkKaZFQrZahqsW_yi8yIX2VIcbhZvjv4IPsZqK8SibyXgphOqBjZqxL14rNr477qan_sn14o0scx7yTwsz92WLhXJYDxUhkBCoWv6zji9uiFVqkupfpAkC1_iUQBEYLm3gZhApvc7qfL40r-9Btqr61UkQngTjwcsDjJWDqDndDw3itF_AMPcPhLD8rbFoz0
        - kind: next
          row_index: 716
          token: BEtHHrNQVa0avGDdqpz3Vo5yMmXuz1y0PFyMxP8I7hK2RNSoobWqOpfUskMk5o2NYxUwg5d5uo41aSw5AABKjMTuAW3sn75ihx9TMU62B9rRRpdTMTbyiQfTvLE-PAHk5ky8Uu8JQjUXO1pB_UVxwaYt9ffy7rT26tiRdOOdEoVafFQlRYGwHs6D9clHMkDuj99y3CEPxBp2NFyx88mQAY2oWmfmTPPdQAF3nYxUGUNIMR1t_wee6HHEtFYXVVBROWeUEZHJCVfE01i4Cn4SmfDMcyUoYCpZYh2thhT2Wxg3bABAAfPqPCEUGgFzO0nQM3zwGVI
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BEtH7hgcK__-FVpTrCBm-NbVVrvvjkmslXlBP7zbWwKd-s1Kpuu_C2RRRaZyHZGnyp2Gnk1q8iZ-_tt28YdixPJzyJosTYjXkI32keBMZ3GvM5WbvO_yMKcn_gsDLNIBRqfudAGEu-PL0YlBQCrUsPavELVxxT7zem2dVXobOZKM5vILzAMBMXFUGRm3LHPmWughYDk3-kzrvi7pcmRdfXJTlX0bMMN6Tmxd2MGjK7o
        - kind: bookmark
          row_index: 344
          token: BEtHgQpuG8PvpOiuIHU5mghHme1wnKTIRFXQKPXZg-Mlnz715RpUL4VtRkLmahx1Eyo8o4MrKBKw8sFh_Ruo7K7nXSXWpvCmlUY8JmJ1KaA7YYoifvA9ZEVtz9IV3TmpKup8Hm-5g7tXxXvZDB0RIKXFvDALC6aekSByqyw48fIN-i9r4SE7WoXMgUnXXx9vLQJZOHClw4YaqOI_W-tviPQNRiW8kY5qqv9gRRE6LnmGbtJGekHRgac3c-ypNGC0LRzWKFAmnInQq7fX9On1l-3POULYNL71O8Zf3LjQ3i2EWw38JPZvTdR67dCdfEendQ
        - kind: next
          row_index: 716
          token: BEtHlPFjYBTmPRqplYoPUy0S1VOKJrxPo1mmFvDTq5TN4iNIbbrGz56Kwqf2s6virl8j-2b9Xdp2uCkrYfzy2WtarTzy3NVa2jiYzjKBVUNweXrn5i1e7bk9rjgBRhvuPLC8YYw0qn03uTpvhV8eu6CT8f1PkTqYv0ABLGSUn4yURYHHTEJvsMJlOIKASUUpCeb9J7jnsrIer4LdPX8JPVCqqai-6L20r1lwi4UgNZyoGc5vCZFhMlXRo056yO52PQNRw1pxQ3uIft_2UEBNGXOOpHNeIRWr-TxmIKBhu-lHSYny9m76S3hGdCh_0OJqYbryMTQ
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: BEtHkj51svlfU4Ja8bB_xNUCArkpGOSAk75EpVyaRnb24Npy3K1sBrcRL7x5BZYXfGC3DrR9qtz10kketLqs-OodPr1H3VhbN-nXeB5-bQ5flqlIw0SLzJhD6jumbRw6-xK7e5iugU7Fd8CuhAG9zJc_kTx5yQ
        - kind: bookmark
          row_index: 49
          token: BEtHm_WjA0ejKldgWhmY463Wx3wE8M_5lCBn5kP57jjfvA1G5fuhWqKzB1s8J_oOXqfWfgg2f5mcWiJee4qz0ZTmNbA6ITZwgGYRgsRj8y4ALvBOlaNoXaGwHgcvy4G2u4CcwdO7yIe9RF2yh2rB93idUl8LNM9YGgueX6jkmgvmHzWDEMDd8Xk35nBn0DbT-ZBVnQmEXTLouQee_PZMaGNX5oNqsHCSSnA
        - kind: next
          row_index: 103
          token: BEtHlmQGppBq7mBycX2q4ERVKzTnIhj6eRmbxtIJHeDf89x2KE6U5My5V6VavhCCf84ei20Jy_tZXMhSXtj0wbVo3QfYvS8XRfxmR4JM_Ljt5Wk7e8sjyxKbZw4cs1cIJi98HpfQplI9jFT7Qv4ba2R5em74
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZK8q1pAr0yZZjVvRn46J6NxDMDD14LD85eP234-OiG6RYTDy_ArL8kl1GmaVILyTZZ7ZTZ6TVWa8u7wCqTHQMFRDLwhgO78VkmURkr71Ex5BOn48uIWuE3apBJvRaZw5_pxyg_whi919Mu5qVH3KK4IeUezgQ9jCNij7GPpouJmx-ZoZ2XhUjhnQopxMZAh5V_nXXv18urXAMct9iJcOt8He3IpZ5hfiP9kn-vL8gwZ-MP4MZUWBp1ss1URPpAAinQKxJX37laLzzVnBMA24iOP_u7q_VWSQkc8Bl3YE0AnwvNaZHdAZhC6y9WcvMlnupIM-Mdwk3SUgEzmDCaZ5R_E3PRL6311mS9Svvsr4FkV9blXUFGodVV1ucX60S8Y6lZJ9zvNqED3IW1tK-N5BDWkEFGHN2VDIgeP-e4-hddwa6VWUPzQeCuZTVixQw1R3dgLndP3Xfva7P-dh2yX2mjwsFFxqob-0qVqTpYlhGhnhonSuYHu21qcJrooQKWlXd_4QYXjwNdJNg-ID2qUfH3qX9C7eVthFllXpzgSM6HXBdPlFvoe5c05fdxFx2vDpJngYnbuzbrR0Nqo0cNEEI_ezYoP9ZaitrMK38uFDYP15p2b_q9zEHyQJRSY1gWZDeVkBnHhwyZrKsh-_KWFiJ_IgEU31YUN63CGX_gydshgpONi2mg7PjExbSk-VfMuI-eD2C1atapOqk3GaK_6fqFM7Nfd78WvwV3_VTKqrSSdELdryFvJPcC0akphjZP-0rcoCyg_wMrI3qiz3Qry0P3_nh24bhq7nYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BEtH_1uE5bOcJNDy9cDDVPoGyxXits5YVRijSfs3nf2c5_7zOQGmzH9FjOqHJDmhCI7aEYklCrolfmbGIoF5ZAGe-csqqLcuYquE3V8i8NiqQ93cBUXKUbHUDb1aSUuxJpPTSy456l83FP5JGRWakk6-aFi__2jtVTgGLZParLH2-4gK8VVGFUy33jU-WqLJF_qFr5HLbpKCYB7uib3A1FdaNzULPhzJfM8phz6JATquPl1Zk5HaaBjsMcQw9kHF2h1IIm6dE9a5SMJSP25hGH6Ep5ODBjN3YwB7
        - kind: bookmark
          row_index: 252
          token: BEtHq2FOqZYaRQ-R1ZB-FBtC_goEKMcf8tpfUM0hcFIeRj-0dsJ_gA8cy1bD9ZhKoGWvpMibDGeA8jj5eepgzobfPcjPJzffNMB2G4l_sMPmuk9uAnaPh5aCagU5Wlisf5f3TVWxi4InXPBZloBVP96iNQJlpdUKebuf5PEh8WHoCYFRSB_2zi33h_8OsJYkuQ0Pz8uxZ4fKD3pZSDNXfUccxyGJC_T2Rqf8tB2Tt-J0Cik6PzqnA3RHisljgtgQlC5BGrEqdB9mQ81_gdMefhzqMcb3-Fr7p7m61xMd5Fe3p6GhB8SZ9vpT62l7NFzYa5MVtxbvsSE1t_SOR2kBVHeie05fHLOqpeuc_h4dr1hdCRqWai9_--Jy4VixObDDAtB9-Kq1FX-LhnSLOTnLV1nmGbIeTsIXqT47gPXX6syfDVPGpy46awRHFRhS
        - kind: next
          row_index: 526
          token: BEtHXA12OMxMMZQDtUUv1WAY-cxjmbfaGJqhWJZt7x5pW1AP7ypCJWCm_TeHvJ2hB6OZ14uEAAycUFeGePiYn-rk3AAEHcRzMUKG9s_aiu4SMkltfyzcpfqUAZxYMBXt57voDItgszdo5RhgE0-LjcgRqfRK59JYsrZnRBQzVSvBhraxwJ_LnuN7j2Ga2aiuxz8tYVrcdjaExoZ-UV8JzCQk_9evgg_BaYEHMpnbyai-Z7Ak7WSeeGmwQXW3RddQxgcUhaJOfUOc6zMzApUrhJhAlNf9b9b0sms
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: BEtHlHGVWGEr91KSTLdnA9ND6rvgzgdq5ilZUCuDbfCqi2t-XqjvVJad9Ei6dKE5ymcMKNOyeWUMidQn5HOJpbzs6TcRpPYOBj_86T_DtSasPEiY1pgWrzHU-vbcLcfbQXs7fehI7KRv0lD4DRaNHkSjP_ahzNmGrnI4kltqnvUZNSP89kca9_j0A0wJ1cISzCULhfqoTFqhH0h3FyOw4ONe3BONCZc_BTRiBaBOOGqitt_fuLOFrw6-CUFvfQJDTsy4LRwfhez7q1BqwSuZDe5_UI-JxSo
        - kind: bookmark
          row_index: 252
          token: BEtHbmvcuuqAFGjOu1xmpdbZx_emr-Tu7iywcdKrfLmvlRA7mtcXglstVfc-9jRrvy6hNhx3-gXYVzvnaNttI8VXA3NWhGrts723_1ecL_YNzv-SG74HuWTgVfKAsi0PJYXVQhseYoZzbiFyrhOjUpres9Ejwltbt-gtGeAZkRmmi8QsOdmBWcIbC6ZrAuDUYjSH39CiVwfeqhpoRKFaTBmhrWa5XvtTuV3t2CfPNiPnxr_FTA4YUbym0KmJVe8MOF2ZDbHdA4ZxEouFlvDXP_F4jWL5W-pzQZ7RsCC84mcIkyVUBkTQ6CwV2_uuQS8sDtQKgp-nG7i0LFn-Su9hu7C77wCvDaIu70rgg2Vdsjjrdr0jSogFN3y4qFinPz-CEIlouvkOgjJNz-q_zKKfjPYVdaLpv-eau_tsxJeJhNp-iWpdSSFF53rsZ7En_IP-MHMi3xVavAlo9OaYgQDH4rm2yRx3x4e-15mA3uDIzu21jWjBZx4O75dKo-hLDwJf
        - kind: next
          row_index: 526
          token: BEtHJXLeEHiPab0kMXyKHg1C5PXVVzm88lZdDy2Vo6wDJNdUmgSEviPl8Nq7JjULxLaRU047mVUmEeIVj8xhp7bd1oiw3ZHjAiIERjI9fnoJQKAy0WKpUSIP_0ePDYM7Wr5DyDXRr0D6mJ0AXPBkSdCGeIh8ZkQpnSkXuDxwyV3wpqOrV81YaMaktR1eQ_QHCEp8yoPWVtmAyhVykJp-5nhn1zOXRBwlVwB09R7ppcjqf4uBMsbzDeAM4Sj7nnI5cycWeeG9gDxnCljpuDsU6At27cPeEAko1il4AKLdO5wt4iCA6Nxig30yB2TVW1nxLmT8y_OHOnMLHB46XSyRJ8Uv10tOhdM
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BEtH5FgV0IWVJAj7mWQe6hdvSoTLPqwzH6vtjmNqDPvF8j2AxYUwjJ_HutU21vwbwwnxEWa9lTOKIphRb-doXVPyNItFHrodkzTxQ57LVJPboCvW1GRPZvgkBADlbkgbg1n2CQO5fhVp9KDpMPs4rZpIkCWklmm4Vc5_fCedjl4SXW-rCFhSEXxrqTSlGAXTI6Vx-89uvpLjaXtGv2TEPCHQhjTCnGy4Zc6hJKHWR-Q-2X-vNfh1tuq0a56xXFjq_umRgKVd6YtdHQOmgL_qnGCPCCxsu_U
        - kind: bookmark
          row_index: 252
          token: BEtHohJ-fU3P_CrTtKtxp6PUfcOoI05cvhFcqhHJxsPIXXUzvqXonsG4_IZe_s9UCwMctmxXTlpD6u9DpQCjKCQeaZjFgwEcw98h6_YgKdDWnn-88shpm1V_P_6FFAjSsCoAZwpiF3Sk2ELEoLn_L3TDD4htodF9ZLOOGRRciJdZ2ua_QG_qLQPjf91pXH5oNcj-QcMji80YdOjN2DxAVlaQhYGAJ-iapP8IKlqFnxZlwqz6_kjEuLzEjxhMF7CmQGBA2zQI4xUhj_ST_igYNxr74-BcsDMPOsCS-OlYZUSiVC-ForoX2plMediYvYNgSkHnSpVg97gfAsyWDMicLQjTYE4cW19XOVjcuJF4ZV9ne8k4SaHcLWoCGsyuulSxOs9mlkPXRtlW9ZbWwVk1WN9uUuC26JRMZSmjA75Ylyux0sR6J0mS51tdqG_L_OrVuP58j9VlEORgmxKf3MC8H3ICYHI4ogW21EkkGm1qXWjNPEYVlM42ss657SyI4B1LTLGq9ufIWB8
        - kind: next
          row_index: 526
          token: BEtH6uf4JgebzD5WhurF_jlFiRWqLynqDL4sCzPEUTSq49gsBVPi4U3LBmD3YLuqPkUfd2XlaHkQq69oQha0DhI_tUCkHPOlL8wqc1o2vwr5PtdYvbQPe3v0CO73ypT--ibSh87T1P1vMUIouYuK1QNr5ZQwq_7iXrJuNaDF7_c5Hnq4FRlVxbYJ4eI_AqxE9nCwq9GgEiZcYHLrW4pACcJr6qT1Vu8hsoSQLcUQ7Cjv7c0jfZNRZkOgfbbLu5oao_pp5om6Fvs830x9bHQ-xxVm_F40Ls3SJ4ynj56ITtO0gsGwUuN4Bsot7rslT_EEAfflFGodfhup718CEOqyorct
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: BEtHOC6KDDR6c9M14T1nGqaENwxhuryrt-BnqMXWnYPyyTelDY0WQIAptiWkHegrjpAPtXywLGYGGuSJq14S7bflgnXkTVYafaOnx--swWrABK8dgXLOotT_b59PlhoazphvuTOgaKpmhn70yo4DwqHZ2u3GXOvEJoZpwpUcRimvxFoRvEAhQR-RJH8qmp8bnIlXdjne
        - kind: bookmark
          row_index: 7
          token: BEtHiVrr-i3lzvP0OBwBy2Pe0aqkWOczLri3VOinEHYMIlPSvrNX-RJ6zgfxgnMWv1MtbsY9AyTVSx811xOE56nycqF-A6xFmKrXre92W0v8VzgWQSGBZVOmdOOzdAw2vj2WGjfWf0puHBmGTD-TBz1S-nfbjgfaC87loEzff0i7SxdKI5wGNN1M3VOmUWTj0jx8E121Q89f2StvSlitgUcTPoIKtxY2Ts4U7anMWorC4TOxJXFKUORMx5fyXvp8TrN7FjrN_jaTozb7PBlUOrKAaDs68d-51WkVALZGguIdxO_ZjVyRfTLROybyKYqiJNr7jIa2PpDXf8g
        - kind: next
          row_index: 15
          token: BEtHairiVrWuE8VwvZ6p1lqLPat7HaQ7fPVh29GASUTQKBaTcMu2AJ37iBQi0LCFU2oGQLsBtlLx-GcPmHO1prmRPB2c2dTkGwAFZeh6Kg7AwhqeDdG9t3PqDsfsx1TREDtBMmdTeq2_EPRB89oxHxKabuohdhynQXt4IPm_t0owSw
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBH-NKWH0F9pkdRsHuphFYUv2xkoFzxeA_6e68hB4iP_fyPkHyIWwG
      tokens:
        - kind: next
          row_index: 4
          token: BEtHgxkYD35csfayKFKAQNIxSyBiPYIrYuAjeuEbabuoqSJi6BrFlYqFDxM2FghzHvfCwzgSEVyK_M7OMXCoU5AuiopupS7oefWkrfpwgyWLeO9UPlQRnqlQHuj1yUpW2DWswqH9UvLnw_qt_E4ITHPNRljqhTZBk1o4Zm_UhNJyjL55Hm4C7QtYviNhD6MG2EXth9eGftt_1X2z1c4UgwNzuXiyBDzbo00RsOL_In5Vv8SbElIoeh2Iugx7ond4QC_CDB1MF0y2nbB8d4JW50vkSMP5zaz6uvQR8UFnQX-CMeK4itc8WB0DBAEVlNu2XXBYfFkHbuu_RDcz0SvGEGumhvK4
        - kind: bookmark
          row_index: 12
          token: BEtHxR70J2weSFc-ElD-inKdumL1q42mF5_1a2O1RQPYP2H_x6Xwo0zb81I3Rg1oAzVW-79zeG9tkPhQgLkidiK_WjpNI1ycRga_BIVuV2sm-rVd_Hl__d5Ghos8gVj85ZIthlfNogCtQxxLKyWmyDAMonleTYKDzZ9Tw6YLVF8iUXVE5ruoTxPFQrq5RLgCmDYMOGA9xUgEC5kgIZ1dTkFflQqb-VlZqndJ2pme_huzxHGVIllkE3m9VkBuWhCmiBeOZ_xfzfnW1wdljLgN6eI_4H9RL9wkakNb_XG2wYRaBv-v2f-ho6DWO00a2RNUsgH8ug7J_szaLscZWdRb7pvbYQoYeP2TIX_a1vrt6L0KVD8VvfnA-moQyeyr14V5Qy05ZRGQf8cfJ925hlLr-5t2IizZzDf8vx40SHlzbecqoZc0oWTZt1Eo0uGJmUwVRVsymjHRstEzq4H7fo0tQJLsNo2onm8f3y4XN2jf_D96v1ngn5LWSeQ7GOSUf5kovffjO0gsoAfL-KrhawShAxfyx1IrxM0eTBPQJQM_cQh5lkDvb_uNHUkwKnt-Qn5bX17VQYFW6ba_vg19so4IMKkyMY2LuS9z86uF_0MEIeAXt5bTlWnPQ4igZ6l3cepMtAGfPU0J0qyviV5JXM3YCoSPX1lvtAdRFYjKhmamiu0
        - kind: next
          row_index: 25
          token: BEtH3qQCXB-8RfPS5aMSm242I6xT0P64v88PbdHjJI5qAVfhVF2-ZwcocxGeoMyfTFdH9rf444J-uBHc1N5DnfTQ2HROKb6sOw4AaYRl0-BbCe3pKD-kbFmf0HJ9YkTqpi2eg5vFrfJ2yhRFaoO0o-DA0SWuZ5FbGMKGmd2WQ3CKIiK9Sc6pwErlJQx34NtssJGmOYTitqUqRmkcoaNDO57-2hJShBTIbTUWdlUk_IuiYNIBJLAO7zjzLSQQN-Wgiv_uMMHLENaWdTghZOg5aVuO05kq5X8mC6qrQG5aiD2xJHgalhYRCX9ys6JTYhctU_GdfTs0-njf9W_4HbWxe2C1Gvm6Y30WLVMd5mPC6ZV0jKeX-EFL
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 4
          token: BEtHzd5-bKaI8dfsmJ_RGShMlkljrk1gYSPplBDT5TM8GFVw65g8KQTJvNQNS0NLz_Aa68vuATrQaWin1JcK8KFeR2RQxj9uY0VHUfWsGM6Z5MWGJyYjV8QwwW2wGESLFaEvSItI_8KMHQ3iA0bvNQ4V5T6eBKY5bKLF3F9DRrLUHMLplTnO9RcgX4hwYWpUYDORbfso778Lx8_DxAZQi3HZsqnFXoS5HLcJMwZ6QGoXLHhCJPjQOYWGsGzdCNeSJDiKw7qsUcbMQfCkucLd368OTcv0kRvAPs_rgbi2oCwNRS-mwLzsUNbxwnV0kHX1IeWKiA9ohAjf5GZ4zdzfB_uR7JJgZgqrqeKiR35OYgWPABnNzhsGwWHY
        - kind: bookmark
          row_index: 12
          token: BEtHgo058um8ZGDm-wYXBYhU75Jl4nSC-dRNlNoFs_gygWTW_yCSmCkwn12T1gC6-ieTIc7B7UJEuUtSA5ievCLED_oiOoftgk81RPmczDbb0baAqrMrFbRLSxYUcprXJagu4OcIKW2ayl6K6dQINmnQ2AdSzffmoqI9SHYRIvfaniq_vWMFMfdV29dv0JOWIBzYIM7qK-A_uTeKUNPL0Da8JWDYr1pfj-X_IDeoHRWCBxlOqaMZsC8h4YjgVIAyr_YlU-4MzofccWjfKzF4tSyUpJSQaMxnRqTtr0yWMcptPWCfqXtqYW1j6c4UaPF7RuKxlCVZkj-qJqdWU2n4SFpSZ9a0oBGwR89fnpO0phlsDyS0NNUF8_Q-iwnWnQv0rAdkB1mdoW6lXfwOwakz4kHYksbloo0rliITOGlWqQa2U8jwNkdiXYIB1GogG__5Vjjs5JNxl5U9J-eyBLOGKLXoW1J__mtod7gO0UO6aCwmGOAQWHVSYmNT-2e0ZSgaDZIJEoqO4JGN_qMRe3J_Xl4mQYik_BXRMOKLS__qUWPW2BRlnX4CPedjzM2AsCd4hEuEq-Zc2-iKIBed9DSqa1Ggu_tPlHCLrnKWouiwogbi2e5NB2HF1mNJdZdQT76Ngb5B7j__bahPXgJfE0QlqkJZUceVBio
        - kind: next
          row_index: 25
          token: BEtHiPwXTSjZDkba3061BRi2tQEjr6UpVQNW-0Db8vgz4pgtoSDp8m-VQD5eUeGkL7ak_oPpIt0qwJygHtOm2JqDdMqs77ip9vOGZ2aWRKwED35PFRNsrKf7K1fsV_BBeDbRZjS54rRbuG4oy4_V3QUT0kFusb4XkSsUjG6lr984cRkF9KRzRnp-Nmhi6HcjdCcQoEdlS14E9s7FKthnIcFO1LTIyVnbfQBn6XbxifdaJcOd0i0jQ3FJMLPJcrZzzkc_cAaWzK11rshwPgtTjhCOpYpNFIfGWHvlLMbtcV7BVMAzQj6Um4mAsBi-9SN9KUlg93OcBeSlUNC2M7e8vpmuhsraE51UBd8WvXqvV-GEhohcHU4
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BEtHzrm86lYDEzla2LYmUlE_aUUyM2zqrybTUVxFQCobpSyvSseVEaBtOE6G1KWW4lSpCwLmAEJLV_vSCSNFHBb0UoPeEYakFazVBBXO7NZ4CjH5pPW9VLXy9RPORecIu45ZIVbUuv3Op-t-NvVYP-67LUw-7I0fTu_2qGJJA1Uwz6bNCm-0Cz6ZmlhQMn2iXtFDUAY204juVFm4l-3QhL47uPb8fHBIFz7TJiOL0Ug95YAUoz7odGndZWHg3qgrccmZqp4w0EO2XadJl80BnmpJ_6lPNfeSd7bDfumbmX98uU2YMCk5gsdAVc1t8eWZqE5yHgcJ2V2W-vNFUGPzWbvYulF_gA
        - kind: bookmark
          row_index: 12
          token: BEtHA-36kgsvcx6PUnaOBwiPWjzQpWGGLMAMR071eQa_yMnZogmlGb4xlmzHsRbdNEreFMH8bmEUxFl1jzUI2FTTFJnz2Tcc3gLhVNBlEgBlDAh5qzAp4pzsHrcY8flgmMPbDgoDqTqJyICX3TfAxvMGVdkQ5Q7BfErdfuP1SbpQnCK_99BBpc3L5BUJdCSfRTW-WY_UdRJ_r-z6GCbhquX_K5WWSQCo8r6Hj0g9lCjTsQOiERaBGVr4j_W659dPiVJzcSfk6lNi7_rffI6DNME28YRQiCrD84jO2A54P3Q_NRCx_S0OCjuSaMHAbTiQLIzxU-YcvdvcpPEjbfjiBWSAN9p_r13t3MEn0bnqexGDqrqm18CbxYLcXWUcPWCl5p9jFYjfzfK977UJomKU2UCqgrb3W7UMOH8y-ifurk4ucBijJajlc23zQevBXO851txTTE0KQK--VxpeIGF6U0P39GnxzWL_Kdzo7gPUwIXyvZaS5TKequD0CZh30ip8tA18rvodbMmwC6_lYzRXpL6rsRU79m1dvUZfZo7_Olj_CRl_pFoxTg_T_phZqRLgWgdF2SL1Kpw3bRZRTOnAyR428Q1CdNy6r_Lk-pztsscqvSRUjZE9DYzrW0M28T5jum88DLlVjsgKzNvMcfzGq8PpxivFvhz39vWcuWbNxf8JdjZPS_F7dCs1PErBWRrpzZQ2AbTRQU4lBnlhJozdJOWW9w
        - kind: next
          row_index: 25
          token: BEtHJN4jqHOYkOhvZ7qw5e2zLoo5yyBh5HPHnWJXvpQG5DaIjfbXLAZKdGXMN8MAHuJ0w-a6ONjvZQWMmgMGCLPjf01uQkfxGqyV7TjcjuaxCYsxYGP3jAbAVQ4_42olGq4AO07BWGipPEor6SSMvg5iKF6K6HoLEoSVVurNRK65TvHDLDIdRmVNivTzPifJ41vWR5jbC8OZnAs7X4h31gX-x-mXoNRN9jpaP0JuygNvuEZe8JTIgTixQ-qS8U0ZtpjyqLZ3fTtwItg3s54osByQ_dWoVIOMqspr7f71xQMm9Iv1SaW20L_8cAXQXm8fKiOLM72_maKITf87JY1YEddcbAhLCwMsbT6LHZzcJwcmReytbhD7aTiK8Rm7Rq_wr3p1UDO2mKgbn2s
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: BEtHm93_m-7MNBd6PP3pi-dTyeXoFwedXzCEY7Ak2-8qhZS3LU42fBG9LEbgX201iX8jAdrEb1NkrKPqbQAuALmp9BwNZKxlGxh81LKwXN36JoguwAej9r6KGa_5oZIgEnLuk8Kb865JHTbu
        - kind: bookmark
          row_index: 60
          token: BEtHA3nSHm2M0C-31lFYRgVTRBgLtYi0S3LrfgYGGE57hJ3wikIPNQWK5ty2rFW7bXz0ud4Yg8LWSpIsuMOw-rXqZWSwdcNaIOKCajVmbmaUTl6ZiA2gXbdSf6G6erCywzN6s0LS9EzLRXf2TawsmSnidEeirH0OOgW7CHQ4_hpZaWxSVBr2Xkt1VlfltZWUG75faP9anHqopRKdAUBL1mxfJ_68QoWqKDjHSaoEn5WEE71tZCjf1MPP
        - kind: next
          row_index: 125
          token: BEtHug6SeCHmpLN0pLQpyCgfW7exXkC3o_azJtNoqut6qyFyspaE37DCRnBwE_jA148w-3WWjo9gvKRRW-aFn1RxDNyHjVrB8WnSMrTI7KDw-10kCR2jueCuOFfz9gwI3y04PQr4pu276yEy8b3LOgZkvEBqC6qBOrpZ1K-13cQDg0LgrPjflKfV9oAs7ilnvdF6jEx1hOup1vqTEittoKYj_jYc6Sov6T2t
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTV7lxOpKJwZrF-eBt7UL9uS7Ly1qfRmhvCyUQAg0FDaZciadFSHIZTMHzwS30fj5cJy5zRQoBzp4iDmQDOa7EDvgfp-SQX01JLox4PQ2e9bPSjoZ4rVDzbduBNrJqI8yiqRzwCmh7sP8e6MLTHe5FrI7TtbXr8Gb99479Yq64FfzjBBXJ5o4BwKakxobjQJLmG_1iXnJ_-yj0Bt8RhEGuRBXo9Cp4lgbKq8RbNWokx1_rZVKJyEGi8BF6tRtZFyJsSwd_P3px1o7DeYgCDsmLApuePRJhihyoaKPOQcXBz90hp-qSVlR2lmMeWrV8epqGK-KFMfnu9yTmrdhRz3JK1Z6szndsD9Qj3c5csAx00cE7GSOG6qSpwz0tNQH1s9NiUbRn-9lw8fg0qnmjW3jdeqNxO7WTM3gOZZ3N9NW_yuTjhrV-1RgPgQzuAb6GZAZdbIam64P-e0G9j2aOm0X8VJP9R6funsF14gykMeLnDgMZMuOFlsq4DvLoIVZI1VgixFQCjOTPhRkJ_Sq8rZbjLoUHuZMLJ0Cdrf4Yy40bsbp8ZYZk5lZLurZXMydY0YuQqGdgFweSUn3RBQZQX7-SiT3-B76UJU9hUQKGC3m409h0Q8T-pDcCQW4CdTnyyDTk-1c-ALANDebF4E1TzjHiBT-7WMcY3CM-jJIYnKNelK4iA7ROjHS9UKp99SvW4gCFNzTthB8LyYe1_upnyupD8d-q2FeXCp79mCkoOcXUL2X-JjCi-AcBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BEtHkIBepGmDsLTE7Uqz1w17-fLMZDUoUg_nFt9vXA0Fr4dQ-vst0XUzlY4SmOC7Wi4MKpHeny5Duhte5AGYjXrBFFW4HDQ0MnosG9CQRcuf3cqCA3Z1sv_SfOIwtXeLNxPaeFkFZfJ34hmpLVXQYOTjs4-MkGfa7UAzIO0-m-O55z1V_czHvb18krLKkJM-gjvr
        - kind: bookmark
          row_index: 162
          token: BEtHBmT8GIo7TP4fsWpu-Oucvwei_kVZOO0TkAbaA2ibyOBhxVBqMboitj8AXFIknpklIdQTTlR-Jh_0hjz7S7tyWn8wh9oYJ61lcNQNRT-Yy6htwi5r8j5S8eeWnhjlNxmDcTd_YHF4ZAaXYn-DZpfwYHIfYGBoBhbLSKYJVkfxCQhCCXbkFyeXHUwsBSQO78Y8c4zcafrwvrJulJy2wgsaNaHza9zeRgFdQwSOinvuafdi3ZHV5nfZDVroSg_n5Aq2gF3F8a3iEUlAMeEYkWmrYdHm37iQgeJGCPw4-xNyO0cSHg4NSNawpWmfMWWhnccz-K7Gxo1vJ8jsPnvZXNKK7PsPUoCsxYoL4u1zyJ2tOOoMy2fuWgBPK1DGDq40Rh43-VnyHb3xpSAXDZOsfVFO1TwL2r1Mh22t6hbR4TljnYMI8zGg
        - kind: next
          row_index: 338
          token: BEtHzUzjbX0xpVi6V6Z2DZ0xavf0k9T04WThE4EoF_cQ5cX569WiVaEwOpNGFBV1jKbFcrSBEqXwktr72d2szCubtHmvKpHcxZ8OKcUlplVcCQ4CQCjps3gYDL8Rlchqy-dhbRS9T9G5Eq950nx44Hi1ln-40Wlzg_f7zncewRr7IxzegPTug5ALGZzPgWDvWRRmVHTXbgIyf52QlJ2SPQjVnSwksPwNadQeiGmaQQbagebnq_FLi8BYOMRnycnLI8pf5BjIqb1dTGGBomupQAemtSsqREH0VfY-bC81zkWb55u660G086mxvoFL5eoqFcKWQR-j0oQI
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: BEtHrAAMMKppvjZIMnxW1BcAiRwzRaK3lQvrhaNHvVeN7kzVBny-Ni0hBKcozzP6DZblqfThyy6-gPVN8wEy5oBMcR1o13q1dK1OJxq59oc4wIEKDfOG1FYGoRGHKoKp9LbljiCxpRUf6RIMVaZ2DmHeavSHUZdHhi9MCItTIg_FxqrniqREteylF9eaPnq2C_aoZSpm5QYUNTQy5l0
        - kind: bookmark
          row_index: 162
          token: BEtHlEZ8YpCUfhwsjsTMLE3wRLBaMp9QAZwRyaB7GnEsdRJJE1owFdTcRVEr_WJ-5mmCQj2HEKZ1qc9Hk1VvoGKJd8It3ZFrnZuNTeONwOL0_fNCmhdLLRvHDnoEiZ7t43Bffapa3fk5hcQQ9y-iRu-1yvUbjsiolrq8IrYyi2kgbWt6TbZv7oxXSt8xZUnjK6sfBgvWpPubgZsg4D7-oW3b8HmLPWj0Hr945NvCXazYscl1wAG9yuvhky8492F3uN2NSL2UiyM3_UMluMNpDmPnIBbCqomiwEVbnRdHRzs2yCOJk8OsXTsZTGwoGKq1vjkwGygDbNRdRm4Q4UM5uxg
        - kind: next
          row_index: 338
          token: BEtHzSL5ZG6gLg45mOvMOd3uUrT_6auK4wgf5NXL_JulA_Lp8a5o_oscFr3diOlXYm8O2UP0anM-PwJng1DCMDUyZkb2N4tZkBRP4efK7sTZMMa84Zyj_1d8gMmFLloaPOIfD6HpLq3y7FBFMEJYpcbneeZbIaRKPlUvL8TRQCGZORaHlHtR_z_XRawGUjkgUE94LX-PaezkuLI6CICBXNJAAkUrluuy0ZGXZkbDvEj1Brvljols9hnWEldzBYPh9CCREeG685oBeNco5LMR
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BEtHXAy0PHGA09wKugtl3MsTMcFTX4i-23WoZo4bujzC-GwPMvljF0sJ_8YW9KR-2OLJ5DM2kdImMCiMZLvjxcMDpRhnLYJVLKYbBhnH6iIeYTZOpeZiaBsJkLilQTlyhtjZcuSaWFI8-ip1p3rR6FXW20d9TnG-dR8ikhPhf-9-g-H_gi6wvfWrPquCOODqtzHFqj5hIS0F6lbJe7qoI7KMLe791rZjk74
        - kind: bookmark
          row_index: 162
          token: BEtHgPl97aZMa7EQWnGQquE70A1bMVJBjw0ee2igqm0iBPn4A7HVDJZ4UL8RJy7Ox2uQLbB6jnX5gO5IHVEm9orCHw7pXkZIRS9ntjsf5O0h3fD9JngukWxBh0DCgYgybYbBH0AwGVuTkQeWb5pU1XmobL71iwheSunPVVR_MlYkqzvhXxdpTHkXH0pe6nnYam9OcYChsBbJGZ11bE0d4QL5br3cNnWtHGTL85B4iyBwxsBF3kqWzOmnzpK0PVVJxxYWMhySgiX23tR-HlUGa03rUoFvGlszdvP9Nn_dYLv1VQXjQz_qSWM7IJYhUUEhtBqWXZpn1QYnFaYrEvHNlmSNwdRy05e0jA
        - kind: next
          row_index: 338
          token: BEtHdnANrtogXRhZESpLpugaBndemnBDaMfCaRRTWZ_Jcu920uQEC7J7STmsyVGK_R97TE6q_zWDpCAuuL6xbW6o_Wb_qqu_YbOZFbInLDkpaugmVIC3TfoNpFMzYf6ZIZIVlJcphTcYHUElrHwTxEjbbWbfAYvdedLqgSz-ZvBdvs6-kk95eoNo-LQEegYDrR9JaRot79DQfkBn2j8I4L_EiN9Kf9BId4lHVmaiKnHwA1vEhuUjWMbP5Ja40gDhYBpsrX1EvvaF8nYtI0A
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: BEtHK15YhIEr6ypfEeEcEo00VlqRxd01of5yfCjuP0VEQs5Es7iF5bYjYADW406lAEacjMtNv1LFwusqUg3KG7FigtmQggCrEO-0cdFdS3OpeOVPRSkdkMmRzmdoFpD9DZmDf9ZL48OWCw5sNVs3l4KusKiMIM5gJOhshoUu9cSOEFEP1kSbvNzvYChj
        - kind: bookmark
          row_index: 31
          token: BEtHKTFvNBmy_X6QHigR6aax17CjBSPTGTwcx5cNfkme0HNASPOnDju5L59Wkq-0i8Lz6vOZP5M93oTfxSdpaIN9XKBHQn7QKup2NlRDDKvfNW-sz-NjCVRYlnMXL1n-NdXTtbRO3njv4tcE3OenXnO69PkVZ0UXHFg7j4-Bepb0IgVMpG3RAxODLfJYJdEHZxSVD0R0RCjW7q9anKUvR4mJfne5a1AnGVtystqVftSiaZ2a_K0l7TkDKp72XvLQ7TfHh2evkOUqKYSqg_c6qgd7pGBs0cCSEY97qdY4bzCD0eKBQ42uS2CipW8vPPf1YhQWJwW7ntwCMIJXwdupL1tV8U9_4N1go4Opteas3g7r_B92RQ
        - kind: next
          row_index: 65
          token: BEtHPqm-cTjD8suacEoH6rOIik3BwqzxfmMaLB6954lAPytJnJs1IcPQTscw1lCm659kBa3Zj9e-lasjIL5VoANq7xLyMqn-AfxHZ1BTyVcDDONM6auVkv6NfbQ0SvXvbaS3IbvbsT-zFxjPNEEVNApgSlXuPy9WBrxNk6M9CbdNPuqYnT4ZBpyRJI0VPRmaOCol-3IJtNgHQdyzm7AK7LjVddhnbCDm-A
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3i_8coYfr_L1Wf1NtVCNnt-BQFVOJ2nRRzJxhbJaXF-kRNOEhDLjPEV4TABcF2iICbeLDGUG2X3XJL7GT9gqEQo4cwo_OGnozbwe8povaDVVaoSzIJNZq9sCAn0RXQK0eUzNNREFKHJogB8NRT0dYFMDGbSHhFcBOLmEYT8_1vrGm3FHd_X2HQA0nJ85oXNA5V5jdo4aRBdLRqOmHLVXdrWFPNZVUW5qckA2vne4Hl5gw_4Hnpfy3uOsbkS1MCl-WwKB0_eEyir--1onQnmlsaSXXeWeHWaeatRl3UHbxVKw8aBVobrDJEeL3_6hiQzb48OvIp1un39JrCZwMbrTz8wMc02V4zbsF-GTCgFpm_09yfUBYSv5QyVcVMThatsNtQ2qV7ub0DOZA8a8NIYxBsFJBzo7n9YCmO44k8DU6aMdI449WGerVf6xFoBbpZ45U0DZUtS3EDeKMT5CRRBDEZNCfybWTRXkPMVMQbJNlSFm6u5tJRWO_0OwSkQEeCMzZ5DV1gDZwdNjwUPfZlMpfs-zfxZIP6gYelZu-g0LbLjv83xLOuH0GOZRhy2jfxVm09MkcBJzxZuf9x27xFPPrdH_EZqvTa9Z6mpCp9VhS_2E1Tn9qum8Av3lFVJSNx-ZRFtTBhlfNRQON
      tokens:
        - kind: next
          row_index: 4
          token: BEtHLiaetfZwpUgtHS-sv9zOMUpM6S2anp4zkPYQ8Cu0HsL9IOTGC39RbGaemNxTI7VWKTBCypEONksa1yAs1tHHaUxE7nxPXae0EH1rsLv6vcosMwPU1whOz6ZjwHBKcwth4af3T5Hmo2hZeg3UlpT-wcBpqgIBLCCsDeBaKmTjEt_s7jzb_nbRoR67l8frshcqadl4RZTiySeZE8AKs8znOgZCMobkx6SNmcFpX89OoEPW-PQeR54FZWKNo8l_FeqJ465GKaDk_dT8rcE7eQfD9uHFfHbCDQ
        - kind: bookmark
          row_index: 131
          token: BEtHprRpEmLrtB3kFtjQXtzIZCV20YYxrJJ3n-Q-_3GmuvCfGcS_5hs1uUqp05cRPvSE_4-4lPIOmD1_6YJaQCkTGJMsVrw7cOroU9QloQCBgXTsYIz-MQrV5j0EG7Ht2SV2jzM7DHVUdnP8U9LfpzSFqEemCHhxvhQfdhKMcaTxDkB6WahprNkB9mkqKena-I0Z7LkldaFS3XowYssstEAiLD5AB-aq3elyRC7WuMJ0yCwvq03CDg72DQtuOwrVKZEVoa82v3aW2SyXUZn3Uo86wbTnOLxLx3iLWiuapOby4REyjoqMsY5LE32TWatbsxjTBuUf5eCWhaqBUcd4wjf9lQPvuk8CBK61-gy4DRjLfkc7cgYoh0TqrYeUMU1nCZXpoFRNw4cKAlNYdG0bDxw3odK0JfzptbrP4SRMVuLXXE8B3s20C2rBX1U-16JBbgmjcCGdSif_ETFxvnQX1vK3DBgMf2WZazm99NIc6OLXojYjC9aWsVCI1Tyj9_tgTGqS2-7jIJy2JL9zm5b6Ht3LzNQlqB5x8weBPLoZaKXLCkDSslrNsBH5Q7rqHkJrQXpN_ESmOd0dVr3j6mUKHMxZ-sNs_8XrDrWeZYQJQz2YRdBS_u32oaipP8OSswlClxF4VaBk4r76SD2TDzLglSM5cj9Fm9QGhN3RWD3Xz1cCpvz6GI6bWP_LT69SzxAa9Mbyq-5uUdAb0kEbw2nPLBf_97J5QCwQH4BlhCkEdBLADJj3FPePOtV0m6-RenXDNGEPPpaBv_hJMMM8eXCOeYKpzFWVVr2G82zyoDJtzr9H45PBJPFG3X5Avperxf3DdauzwCQVT6DlYvFmAHyTQ6iLNEBzGmnGCSLLlvrkELyJLahDHgoKLmuFB7pT70TTpuQyVQwaYaBSRIntYXDfHlMCADXu8qNBGZBvZQMRHw7R9OKkVilxWRiHnj8oKt8t2dtt7sg0lNFVBAYFfxGGUCGxKcaUg_DoBxD5EyYynpgAE7dQv1TSMyCTYearnm94vfjl_VL4_F68GY4OEtLwfh6gLdStuDRDJ6qe1NvRrAf-yxiRkYiPh-aSb9D3qTlXIXeU8r4B-lkb9fuP7oLjl2jCBjIb5WkEw15kdsv99EzgEKc1T5hN0j1zSWNgSYfSxv1DQqAncP3BM7Hac_-iIgz9c7cAzKkO68-6gTEO6qYJFh26bNR10krjlKtG5vY4Q8A07K3_0brIAUFu-TmR6c-aPSBqKltw0PBkPRWDEjxBAXKNVNTVKKS_dJUpBHvscL0c8kfgl7DUQcGVin8kFy8f7OTha-kpzM4ZYpaDf6g3UwgOqByV-gWk0W1rvkqAL_nMfCUvkA2Jm2d3nvOGMgbvkVxR7e6sTyJ50qdTh3hHLc-PNMxb2PjRUE0FBzwTj9047IShKKomcWBDWlQdNE-sgOc3TF8H5szmJepvR4ZyC7hCIiOQa3X47wmHsmJgyMwpV7ukcoXI97gbwTxOXo_yG0H-bCB_bpGTZ8NvewMOGfaIIZZC3L7pxLZl13Tqg73NrxqgQcgHU_uL0-8chU4XfbIhcfAQyXPswvRXhP71Xz4QNyQDoG1yIfqSvuOzpZ0ku0sX894bBoVPASPEmEN0mNYL1b9vDN6ynl6fDN5HeXhIHjaJ4K7lYlCJtzOJH54MQ9i5aA
        - kind: next
          row_index: 274
          token: BEtHwLzV2Woi6iVHjPp6ZFYTsG9IOp0gYsWyaEwxvzbZChdx6N1miKposnU0ksdh_82lc8dJBiinH1KcizsT8R4CKuD4XC2V32kC3W5Ffsw0JdbczUR9taLpWZhfmhCcZgmQXlgkgPbF-yQlgfxjUhWxVt-MrdC72bpRk_H0Bwx-qjHYbaWMYMQinAfu-ihaaFTST6Uyq0Z99R6B4owdsdoXdrLdnIZTh-mJmFbl2JOtTfyNd2RdFa6kdCm4rgjP8FUl7mb67DUoLYGj-vArEahBGHIuCVn4SCdnzeHvweUJbDCidtfauckurUcCIk_qwsDwmSKF1Gj_oDkOw9VIbRdt6OmqvfWWZSSGkQl7M4kJNiFdltS0A85A5q7XZg
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: BEtHY5lXDcjXDL7xy92nMk0gyWQbTo6-Ja4iw394VzQWzcfDneHs8MvrnMWgHiTyFBv6JqtYuLQVlfFMlTbX-8n3FZiVc-llZ518kGj88U0AsEwTS5LVXpJUvyzuWbHbZ1r1avR7vJQiQuWzlYtqk19up2O3ITnfZFuer1ELz3KPWA2SU-e5b8NRdFHt2KlA9GHBAv-KgUK3EZQvoGMOvwaXg71dLod_0ZmQig4nKhtV9Z68buFBwbIeH_E
        - kind: bookmark
          row_index: 131
          token: BEtHtuKvYJmEgHbdfMffX8h9v9iA6bO3SfPo9Evdrw47ZE-aP0_bG3TO5dE8l0ce36hWznf0cp8AiMXY05pd9PRI2jIyeUGxAwL4EV6SgHBMagaRcFi_US7yQRU_0RRfh1KvZtM5wQmk7UtFGcu845jCaWZholGVyyWT1HEr5HmPxbAIZA0fLnCoAK_KYxhxWR-I2rZ1MOda9iFdnCaZLpgDLp7tGODmr2QCE7CywQVMVNCReK5vsyQfj09Pr9QjaxFvrZYd-60IuWx_agKsWFcmkXbxIlml6V91M1HfueM2OiftU1D7G9KgNT4QDeLYYiAVBxuDxQ7giCwWGlr-c9m5TYkxYTdEu2Os9jQ-CKQNvxGD_TjMMmL_Jg9LWvqIwO94Wsl4WsbbUM1d5a7eycwzPNN6WqR0HdfBMUW3_4TksKpqp5olfEzTFLwcFVg_ih6wvZNVRJ8nV9vONOF87GjB3trWIPClQjKO5p7XoKg42RTrDgMdN_OqxP507y8EPZhNdptFaIk
        - kind: next
          row_index: 274
          token: BEtHTUDagNXpBFSpxrhk9dNWb0N3g7B2dAQ7JKVzYAtg7Ec_1wO5qiTLwJVc1IPp1727ylPvsEbjm9xs1g7F5lu8XJ3Qm2WjA_UChWflIRoEUd_ha49OtsuVUZ1hieBiJAa2wwSMuJqzcGL_yVyyvc5NN5-MAXVv3fJk6t9YnN7_-JIrSbBDaryq5xBe-AZh8bmAdx905jEMf_j4FTS4VhlJH4Q5IdwkaIB8mNpku1qcvBH_gYEgbqt9SmllFCGAmNuxdCPyWXN50Et64bwLkQtvOiEbZzQJTlF5_5WTXSaJ
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: BEtHtuNlcJmGPgkdg_k6WEY8BjkbSGXvQlsIaimdJ80zBThjJwRN2Y-0bkvG1tKxX1CJ0lRDBx_xLxQ4L1bDNwP_KLwjpKo_lMbDEJLZWE7K2FLJkIlFCIMy-UDutIOC02n_T6ST5gRQfIoAubs5j8f6XemPzjU0kLgWZYh7AllThV9cqeKdV6RzMWkgKXn9oSTTAHXUsHbu7ZcLjj5X62ajpioAPmHEp-iEm761coHTCm0osualFk549smT3HfUdQ
        - kind: bookmark
          row_index: 131
          token: BEtHFRbMpHGRkMqrRUlp2F0OKYN3QRJK8qwGRKO-sljSbKNLtYlSYR5niRiX2RAukkeagvVI4lILyJ-0HZjqJ7kZ8cJ3hDlcLC1weSun0ubVGDU5F03BCKxDhyUH1-bvV0xA7ijUbwQf0vk7jbiVfEeMuEA--_IX69zVnX1rTX-PbAlFb_aaFc-Qt3e9bBQzbAexReFNPpURiSCAoqKFL1QgJmfDiDqWkOs7JjSAVKpgdwBKprd-kqgGxRPtDsNoDke32glqSxYsWg4x12FT_rTgxiShyrCbVbEsggCK77p_4rwX0y-ERFxIgstM7a7RA5-a-IpBM80l9GalyXCysizqSVKQMyme4qB44M8sFyiOqDt-UQ3ybO8l2YAGfpbRHsg8b1nWGuxgUD4gjNc2OIb-pLiA9i1JB2XiYEtmR-Mp2dwiaKDdop8kCxYBN7gFg0Sd
        - kind: next
          row_index: 274
          token: BEtHYsV4OfDFrnikRQNkUnAXtsRlzWA3P7_loWIGmrDdu9Xpt2WEgA98WUkdiiZ164m-lpzkqgbjahq4pku7KE-bwkq9-ODlq_1ujajdUG8IfWfww6IQnEhOrT1NppwNwbh9_JQi9tYY2gOYhLrewFLUoseUtyLRAxTWFyhI06JWLxYKf1nDzFrA6_UIZBRYROAOtSqhsA2Xhyel72m3A1ORQPOhkgJ6lNImzWp5OhO4tFZUwtMPgEpHAda36R2mQOdVjUaUhTSNYk6A2OlOKmeyV463l9tziEI8eq0SXYw
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 4
          token: BEtHoUCUrMN4LGkAQoMkPkTpj7i3mJwEpoaZTII67rNc2lVL7YSpdK6pC__bex1PLntw8_rWKElOPPuCpesCCaoUPfM9K0c14NjX3vMzWYYXdJS_iTiKcKMzTucNKI3Zr-W3bDKwIk40zoOJY4EBt-blmytPK6voWOE
        - kind: bookmark
          row_index: 2
          token: BEtH_lE9Jsm4fwUNhGA9XDF9uFkpXvO-LC0C7DA_8EUmQDUTpHLAUVOGoPNknM9NKNuClScxJiaQoj_9AMSjNS2FBMyAYh5AYySAb6ncDnWV8iyUT-4PgKJ4v5-8nul1Ei8NSTpsCV1pwVpw6FPQRRrwQ4iHuj46pdvE_8oa2EFv1brPv1nz4wflrbcI4wXqjhUzG3SjJXpFyDJMSd6BQ1MbSkuqKsuqZpfxQalvy30jeSQaDzZGi0nTpGWTh9e0SFvkDiI
        - kind: next
          row_index: 4
          token: BEtHoUCUrMN4LGkAQoMkPkTpj7i3mJwEpoaZTII67rNc2lVL7YSpdK6pC__bex1PLntw8_rWKElOPPuCpesCCaoUPfM9K0c14NjX3vMzWYYXdJS_iTiKcKMzTucNKI3Zr-W3bDKwIk40zoOJY4EBt-blmytPK6voWOE
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNCyHVFD_Egg-nZxWdEmk5Yl5NBJ4Rop
      tokens:
        - kind: next
          row_index: 4
          token: BEtH5hX89ExS-2W7Vft5vjvuxygypkBiETbtXb2RgHVBCdX6ojE6kIOyjXX7-SMFKS0KiLAptIm_ZZBcPiHXZ_M-vbmxHsT0P498dQwGCevBTL1vZKU96Avw2SIhKcaLIeetib7ZBqZe8Ifp7RBPaPfTovnicIE2FFYO-M_F83iU8ZDM_q5IPLWbQl5soSpwVx1EBGeGbvp21Y1OcrQ42dYgw9pnUXDITWA5iZAS-FMHRkhtH9_6f1Vazw3cGSCV0sScM0B0_aCh6bremRYtKN8Aogd5nI7Gm1jzXE9dOKL_d16G71c0_6NFr_Rc3qSjwAkGlm0VR6Hg8VYti7bCHfkpvG-5_jW6T51R14sB9qzoRPbMZLVFWxgZdbLlG5uWOKknyO0sYS4bLdmTI-dE0SotQKDCQ9Fjcobf-6-P61vTDxOXPqDv6mWFPQgEzRIhChQOvC3C1vthaAOzBPXMBrdt6YmiiwrJ5ZJbT2PJQfsyQlmQISq8IZcvS553X3SgUysv3sPT7D1XpGOLleAbB_M06dSXRo38MaHLrFKGFkGskTcjmGCQeQ_D0fFkoe0KVqKGHxLvl8mz1fJRi-QNRGZVZRsJNzkhZ1zMOSp7uXiBj42UygWxE93vdJfIYQPWe-NxyVDA8JFUcUvz3OcxekpteirRC0d_cWl7L6kCJW_S8it_wWH8tXOUl_KXxqyJRRJoH3HVjzSYTCUedMsvCLrpGE4lBmFkH_iwdc847SMRxJnsnLyVpjjxuOBszAjfWO0WMEQ
        - kind: bookmark
          row_index: 6
          token: BEtHk3UvHs9pPWLsFkWL1Ocm70fkPMVofx1EHsWmo4uTJ2F2-BQVXz1w-TIhdO8OWful8viP8msK3YLfZpJCfZhLoajcnxYo9FCQ9QLJ0CpgESrwvHPB_gtKKlovoYsysWx3D7a0EvBv6SqLRHz61x4ynjO4PYsPXJDHkLm35pVRFaOKzv-gS0OZXBKak40D_QMIxnDsQPlpgZ3-FZN1jIGzTcCU-0Ib0dEgObYMuH8F_pbi2u6q1DziHDkN1bVVJH0U1TrPEwqC95Xjoi8EkttyCZ8EP0rgeqDqA0NSZ3lajjpwPm9-vczJkgePEUYJY2OS0YVZM_tiZdAXahVlXpMb99q-uQv--JT_EKWYptbaDzHnbvImhfFXJ9qR-5Yv0aye6Svt-D92sigxn4xak6L_4yFCLg3ydwWOKy-E4uPFe5lUmUJQulpu04ihje2oPhg55nWV6AcO1BDglqa_LN5Hbdzq_8g3Nr602H7tcty1d2xSPsYkRif_M7yxrjc25ypn3Km1FlDxwsYUCOhka17ov4n4vqiV0WxQtd3_lqSrsujkrxzNQEubQ-UvLHUgMgQvTbLWJftlbXvdtQxUzuZOEdrk_c7ehUlw4JdmojsK-QNqGqgWWfViqfuZGdlKpnaTXapzmHIc9b4d2svScq1wYPcW9dQvlLnRZKgXDzLnB3HpCBfqbyma_VlWZwCeKOZGLd4GwilhuVP5tnYsx9ZQU2Ecy14HSHDOLKKawPo_sTGbd7hyZoqk3NBi5DSBMCwiXII03Zu6RHFPhmNYjRiiOIRrwEBRvNF33kQ8mGEY5k8EsN9oRSYx6tW7926CdTgPRZElC9-BRUUfEPPR6EXdNnFP__5i60gLUvHGjZ5Xl6Ln4pVrkEftyfxFcsdFjyvh1fSObh0754cg-r4Ojx2XbVW1txxE_lzqQtArqWMtGPmPxUbhx-wyAEbMbrMoZ_LPROIh2Um3yQfaTjfQDXjkxbieLv4vKbhYnLWWNu-TCGqPk1c1Cb1XIiDmw6O5hWxyDxZF8i2tqWz7ajIU1Kzbq-jFCoUPlAwlCWFTGnHCvZPQyPh17-HM3BBj-MQTl6ywgwjRIMLV0jRi_ONA9bKJANI26XK_iDVCUJ-XQFIyvLT5MYxwsa0d1ByNowyH6Bc36WyRIxURCFriPRCbn0W7AbrHg78JxR3nxZk_QeqpYjLiY5Fmqmd5C6fCkT1_g1I1vypFbMgvzt-zxB8hPK8wJGs-XqxlaGzD-RM-p6c2olbU_ARuEsjpR3pqfZE-XwcqrJ5HHKVrxjxELRB5JSeivEhJ2XCEEj8q7M6UV6LR-bNPYYBk7r2sR3Tq5rnKYhaTcBS5jny_vhnxAAfm26K1BWnSyfL_qIyDi8ig5QX5VWonKo2l4pA_aMnrTgoD__Wc5A0c8P-MixYDv6rzSmtgcYlaDykziSd0IO6kYVyUcQwOiRrTd1ySeXX0tbtMUQ9qhmPJzgoYNAmS6HMk8GjXqY2Gp1Yv11Xx3THzvsP9L3zxGCwsTUwhm4ZBnccxgQzakA29a1uzMqFn70BWZGzhVf8Ea9ISusyqO5CRx4QyH2berLnEWCwPAqrbZWkSvx4Yr0Dc9FSQ_GRMiU9yuD0SKvsHMeZXZKKcA37cyL9nYOqdAU5-tX1uZYwnoFaPI30XtoZe5T8AP6xTpaRX6FmOLoVDM80ArARX55kS8ZGvwyoaV4cOebqiiw1-Zd6KfSDEHO_FlSNRkhWbMwBMLJmWMVkEblir5rObgKrItfsyjYrkJxn6G34eDZ66ExkYFVjTI9M7RgqKF9JBBg3vWaXYpdXY53WmUYtRtzQIMr3r4uqZS9whg-FTZECe9VhgUIeRQ9qjP9U5IBFDWRHpfCUUL1Aacfl2zk2pIUsgkLK7yHCdg5SoAWlXXC8Q7SX80jXvFiRrA1pWmLAC
        - kind: next
          row_index: 13
          token: BEtHmu9HpNuuPPmwxFXQ-FrrMP_1vWAHkiuzgoz6T0H0PKaXzK_SJsX3jx5LRGxWlShzbbLesanDthsCKj0dJK9Z4Fxz3NgUtEmdSl6pTYTXEPhJHS047s6khzQbYNMCPEIDLp51XO7deqchg7c_vbqyITe1A1UUyKPa2LvIJ02Id7A5FdbdEKIuqcG5pO7e-801-eQ9P6Ms3A7yFS5ZA6_8W7fRlgxacUjQojF52gGrl2dSOUf-Wc9LiRBUay82VzJQaHYWgEncM5VDylz2qjAGVlrNDu69sd9BrE8RnC7yVWwr_RINZ2DwpolYTinnl9jPNu1tGiPpzRHILHIKDeUcu-Ij
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: BEtHtnY_3esuD_TCuik68W1ayg3In1laagOI73_ji86GEg1jfFvHYNkH-cgygHRzPHltq2t0--pHruMNLoXOznmf_SG1se3oHherIeH7zmGGx0kzXYsPxVI6mPFVHXX80sxs4Hivo2_NC8RMmZyMknASGrKvEyndTgyfSvDjRmgf2RoXmwf9ZDdAb4SAF1D1D5G0n6KE90Klgvw6DhicAFN7VPrcYD9gOgVSz-srYmAgeETclIkQTafP9Udfj9TZ3AxW5jsBVq-cXVjcAUH4SR0hjf8xZFsiGTdapQMW6BeRuJVZA7wxer9wmWAWyoi-_vPSeawrxpa-
        - kind: bookmark
          row_index: 6
          token: BEtHqpx5pDm268Q7-3FMiYBy4MenfkftBOetiA1n9J1aNgc5WNjtMZfRRDVouxbiBSSLILnYnN5Q4xonzLy3UDSmCdNivlj63I1KDJW8n9wpzMvZVNoLuaNgaiJTAxtLTf4xRecHk3Kz9kmUgHY6MNqHbEwtv_4ORQlQjLEepy19sa2b64UQ-wPw2kq6yofdcsB-X2VIdMl4oscR9fqz8fYcryrLdnXl2IWA-x2NHFfPpegqFOI5ZWDkhiJfG5kBoZK6A3nbcPr04kWh--lRTkNcVBH_g37Ae7TLwE0sneS6Kr8u4dZ7PqW-n1DVFOHazP4BF5ulAmc7iSAs7kwRDzDQX7GG0uktkyaRRbyEpMcGlDkZMR9q-B3DEu0MzLhpS6fNOuL5S2cOPlMHfmqngs_tB2eiHrYGe5M3Q2GTd2xn4S7S-VVnXYZYYJ2HEHbw9MGi4UrTgCIiShdXrzxKSpMBkxgcuuKMFMJuAX7oKk-W01usA5DCnihRIoeYIytMZSERnultz2Jev3dS93TdevBRQpUgQpLeZ_ktT89SaR3mNuG2iXdUxkyR42XCP5cNwZ6RmZjbprqYc9lmu_9szW_4sC0
        - kind: next
          row_index: 13
          token: BEtHAKF95bZPNgrWL_hkRsehEkRCzGAT2CI8ophZw11NfEPTU2JOBHwYMmlaI40Tz6YXeNVmxEEfagmaqOLdAJ4bNYkXLSJq388lu6IQ3bx494YaeUV2f4Q4Warf7j1T232sKR1qafKxG7Cj6XQKjJKWje3B4i9TG6WnbJoFEa6WwDXidMUrcGvZfvdktmHvVdPDlhF8rxUXZEF4V4fDmRnk_x1gMkUZ_RRb7WuHb7SazNWR0eofyvRmmn60mkIUTizMIeZ1Uto5p_9f4OepsX-w1LiisXR7NT9FX73yUQ
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: BEtHsbtRmtwEXa_NyVFF6evt1TQX7DnPH9dfmGTOZp3GYoG55dK2n9i7R20VP8Ju_6BHO_PRekz26D5inTCU3d70rumtY2_v5whIgQUZ3uaE6UtCPoeqyDrkkRBeXFY_vQxXtm-lFKH1Zqy_UI1WjS_vmB_T7WMX51XuLF88UoEyqZkTPU8ZcpkN-cza_yv_PR4kptOgok4neySi9iR2RME7o0zDRYlQHJHb8FboF2HzSnhvz5RE8hhPr9Q_iL9Gd3xMI4kDzqBmvuSwICDvnL7H4yLrKFH2F6aN3xAOoepTF8YJ1JIYEgzANUqNTyrAyTQk9zV9CUvwpHPHBA
        - kind: bookmark
          row_index: 6
          token: BEtH6xGxwDRnpdXriruYXHsG2UWFU1F8PW4nM1qHD0cvzniqYH2fi1y5OIYUiGoni2VGqqvp0odnZq46a3lWM8Wi3yfUIcey0b7pVoKK3i9jaOve-z6VEBkBmdKRF_TjBHbll4zO-haUOYiIMRBfMN8wK9a_Tyg9g1sgQoUTNTYx3rvgrktrIHLQEHuBPdtyql04zfi3JnQXRYS1V6oBuJ_fXpqSuJw6IdbiQ3dgvU21Zf8ovZctVZJXD-QEusrG88pn906F6Ar-iHCvJyldKcvj_MWVKxU4oalRVLp5wjRpGmWZVop5wP3aydF3eh3ptx6cvR72n46TbHnLVhcTmbZCGAVifxDcw2RE6CYiTbucnGbI54OVN8viASPRmkM6cMMT9lvQXdK7vQipagQYOjlLglznP15KOXUjuDpl4uYXt_6h7v2_O9XCmyz8I3JWF2Jn3nauFOYcq9K5M-5xTloKWj9iL-fPlMqBzMo7Fycq39dWgJQd4QDEHCZk8_5uJHr-yyQb8FKjrq8afJMKbj9yvLXyAxGngtn30uDE247Sk3L3yx0hIoAVJ3CRQ-D30IxSxDEAaBN-WX-OyEDTiALZOxD1Ng
        - kind: next
          row_index: 13
          token: BEtHVPn-6PPqiDpIm7c0Rh1iH8kGO039oTmC1rVgZ5B0r5lo9Sr_YUtEofxsqr-bUQzRWi2DKaWWc_9UHdLNBecKTke8utRQdW1-UPS7zl-adtP3CbYC4rac9SLTO8knmU5vwqLTOihYQ9jueI5SnikYne1FD1diEoA-YHQ0vSLuTscY2ujO2M3bY_pcqxwQQX71mXriU-BZQJAXl5iJ7-Q1vIAjx8rpzCDAlGqqAjHptFyJtUtnPootJKAnKYVUoV1zViUdgzjS5RJ4gYCM4PvjJiBv1TEYocJ4gPiDSO6f_BAQNfyF9gZBjJRqI9tzgDoTELNZJczQfTpKE-1k
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: BEtHLRJqWEIANycedhWWeWjGDO_5XL3VYJDhSyDRFcTiA5VXYB2RPRu1r2KQCIT02BsJH2_4WWgEdjcQLrRKn4tABlOaDYL5vA63bVvX0_ckCuFLeYrugNcH86Gk8mPQ0swxvJiO1sf1jf0oPbSLwVc
        - kind: bookmark
          row_index: 68
          token: BEtHln8fbdW93b5HRF3XFZm-7RkfbW0yIrPu65Q4cNWvpy7dy2SJ4m84-ox7gb_NVYRk0adsN2vcd5KJDecA7d4SPhGYisgsABEEYDPEOtW-iVMxa6gPFkLu-2lF2VMCfnqONIwIlhyqj3KnY1iHoCheynvDthsgz8gDacYF9ZiV4BBLLw
        - kind: next
          row_index: 143
          token: BEtHMVrHyQD2HfGUEFEVZZz0foLbV7lBBIG7tzfyVomMBcaG0sECFfX603zOICMirV8OyLoqvRWae1226jpFU7IGA1QJdL3CEwPteijlKdd8mg65U45rM6U5ZvOhYD2AivR9RP89pGly9h3FrYB3vTz6RFapYQ6PwfuPtHl5Dy_CedsYCPM
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3WJp5Ym-44zlSeu_pfk3NmNjH1JU674aWa1npbqL9ua0RawX5HoR4gBOmYR4fWTYVhasjipJlxwrF5zxw82xtHsR_Qx1qd82sY8tEipdyCp76J2hhbFGBnpsj8EkA2zeAIMsrNRh5xB3RIIVo3wfhhuar09wDAv7zhn3dCqPOmmeO7Oa1LA4An0HpgS8TcbUZdCYy5Vr8kNywu72ZKPgjZPxLHZFROySx72dImT51B49EUUWeoT0PJ4uBR8BviMAkQ9zPrcC-vAbR70-QZ7Whg1g46XCYdqNCw9LHjjJ98wsnWPEx--jIkpwyNDiZRmxHgYNc8U6iXosh06BUIbT5I9wKtnjRsTupmybxSG6NYyHyhOyJjtn4RSjfQkEi3k_VkP8Ma8ttN_B0j4ZXwFU3Kabce5pPwyoMVQsR_EoyAiCeBppC94u3LR9R8T6zhlNYgHU_KiIcK1UHB2PxdDXwYgFLqOSegMm9wCCsYHQPTK3rz0D0geyyY7iT7VZSLwHE12-MxzLfczWdgKzNLD9T3q-_crjHfsR4ANq1VaZe4L_oM9-a28w2CmpiejS9aeTUHvMIBRTQwRl2y-N8mndXDZlcTUMT_eXsgsQpihVfPOVrZnmwGbYmddYTisDPKlg8Q0CINNL6V4mkluvjzyAoWi3xzZCgxa70ybn9BCCEnO2BNC0z9S3kAuV46teCsArygMRsKj86cu-wVc0G2Z_gT-XTAWHSH30Cv0ybSPL5QC4IMyArwF4w2GykdTrnFnAb78uE3V0K3oI4Dxr-p1nbo_l4XxIX5dWQ0yf0QWJJpujujGNHnlfBXgAqN3XA85WXomH1V695ZJ8cGjI1n4iYzpd_9mjq8Y5rGmDlesbT671q1kgNAXxJ2vgl1R2DC3QeZPIyYwFl2NlYFaEzLoU5kQUjT04OYzrsr4SSsV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: BEtHyNaS6XKgityW9P7HWf6Hu0ruqagpU3iARv1r4qgqmHgBv47qWKWD0Op3XCkSkm_DRqLGumBvI_bgKhZ-inIAkX7kNgVzdOeTdMq4ewdHrU2PX3lDQXA7yNWVAIQXeIc34qvtbhlbNWPca2e8uRtrL74KUYj34mcpONTdBC3pkyLfOfjkby3qK210mACa617H43KlY_TgyW4ndV411KZlBNXEgLLysD94KZWp6OFhLg
        - kind: bookmark
          row_index: 195
          token: BEtHuyvQqbY3yZMl6AktYVMaKOEnxHYpEwl0eEWOIkQtdzLWFd-U5Lkrg4PayZVMrkH_ITqSLijf0UVKsr33URYK4E27XK9OhZtyR72aKBpo-FoSB-Bcvb1pWuuivbladYxYc_1yqmFZ0d9_RMmt7xfLQiiIIwW_u3KDraUKeH04eI3V_fHYxOyaSnK77_fuTod0nKWOxeV-xvjiInd1r2ohK95Q8nINV34dBSKzohZXhN9zNXiHaTFEcGehuxPOsn7zA6uJdIunk25GMH5P2MQPRMVV1bGPBEat5gjN4dj8ZPmmxEKBUbFrJZ-h1m3Dsb9ya6xsDVKYP1KdTur_HpUs_nCJK7latl2C7lKENkHp3Wf8iWEpuVfnecdMft_VTHOY-M_u8OBnp0-dyQCg2FfInTOzdls_53sFmD9gENM
        - kind: next
          row_index: 407
          token: BEtHVvVitr4lctRUGxRcmEW7pn405thmC-mV_4Qn1W125Yz_dZKc0KUPs9KRfo6P54kOMz-_P2PATtHQGjWgmtpk3yEnPhHlHXW6RFVT5_Y_wy5ZZS_0Rpb3tlANLCMHdbsBkkR7O5jnDHDKDEMTJNSnQOd2Y-wLEfkbJUbGhzz2tkkZhAeBtPoGtelM_9FO5dlgwKtePh0K5pFYpm8-4HDPOndgeQFEOVV8lgKGdBy8kEBMwAO7cabmtxa7DIjpCpKsc3xEEg9NFW_yCWaTxQiXQk4N0H3zZfQdhoWERgi-Jsw9WZiVFmpA832K07kkwLvo7IhsccDohREXy0mXZP4VHqr_
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: BEtH-mDTrhs8SZmUX_Rpu93CBdkcUScn6jDdgUtCEnAH1wMuTNJqaQHVqiom54_Wl2HnaEcfBTzzSV6FBG3Xdx3AO4MLRVmofrpGLQbutauTgMmJ66aV_Z3-fYr7AuvBu9Y8ISHiNLe576JEWYLA8kDv5GyavtnryGI0JZURq_To5fn-yjU1OkkjXW6mnZTZul5f8nAIlBv_zKJyMyQakPo1YWVdTSnqHGcF1TtL9-uvH1Xb59Y9PRfyBB42dMSdnU6k
        - kind: bookmark
          row_index: 195
          token: BEtHfY7522G7eOFrbwuyYrpkls31q4dy3fsvZ7dx8LZweADDvel-UFUQS9G5IbT7scb8TyZgO9fuYRzF_cPN03C_Qm1uurjd6SgziHO3_UQG8bpVcdN8krOzo1Z5gRiznVCgxnBzcj_Yp3bnocvmv-khNMC2MS3JYdcNuGmDDgsuex8w0GhcMBAUJEkLHHB-2B2xsDxZM6m52DUpdI-Oo_-s67HwvlLCo_MfEXTLTEhpim9e2b0kcd68D6YmAa9t1nReN5Gj5LRQM3FGo9RPiv_ZCa0v_4zIiXhJRx6BXTIGMByoKcl9n-Ikom_iH84oz-L5
        - kind: next
          row_index: 407
          token: BEtHWbyVSeWQearJutnMAQrYHnWfG4VxQqgmKNUTXbv5aVHO4yLJ-BRk5X1TmF0kgECQ9Khp9jyomzz6EhqxpUaAjwWMI0SyTgQ3QnihIdyaa08bJN_4yGpzc-p6U_0PpSCnxIlU_8fdPRfvCJBBuMHTcAudXUxcAeinmhkwZ3YwqsZwOw0QiUKq2moXBHdDQNVOiN68Y4IizhP_CqDqarjb_kLXSvdtL9Ufl2CJhSSURoz2jzwWhF36qenPJiLvsa2VV1B7DQeFDxXwNd0SKxNgA4u8KakyfXhNVuJNtzLjIYpwd8bAsl-6cv530oEMRw
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: BEtHKEJY-e5Tslop1_gkgHMFvxQXeep6jQqYDbLG9F6-z01hksWT53nosk-O7zYJi1_FTnV2c-0EY9jusbvLXdlJ7cxaeMeGYKZ-WdM1jHT5K_1kyADYcxiofCcbNoZEM6LzzzZ4d16WJTr4bxkH-9Wo4DS4l28A4xmkTI63oucZyrp-WbMo_sjEpf-8xdaMDeEA6QY0G98uLzM9kvcBPmVGh7OaaBpWkHwfEWU
        - kind: bookmark
          row_index: 195
          token: BEtHk7r38YoJyY3wNk3v222AKsFhjOrqcmXIf6qXvSIstpOThZS1stQAFhvfRYI1I4Wcynyj35bV3U6RaaNcdMMgjohe_UOSRvqLYPSf3i47weUliqbOw2-mx3Lhwp4NO0C3GBjpywkLR5UuopU52ryaMfzZS6hUMDXuBC2ykhnYE7no0SLHdffuP4FRKQUxkLWmFVKJpPbexUHDpD72fHvPDzzJ6Vjm1YD_hzjrDNI-rHOreAe6buGcOkVl7aN0F9EQrerfZ6mNLcUfSbjmhhsftvQQ_kKOArgNN7FPI67UHZlwrB0x7jJxMTv6xLbbC94o_T1nYtfycq6kNjLgRYfAsC4hXVtE5fpNEL0ZKgJEXvc562kXGoSUGXGCdhZPsiwX1c8fTAyIhySU-9N_LxHilbZOQoVV5D2Dqippw4kcG0nCloNu2cJsGnT-RNVFwZPpn8_Bcpgk5wJ6i7Im-5yLyI5uMynq6sN8oHvhUPM_UQId6F79ra4
        - kind: next
          row_index: 407
          token: BEtHaNxbttG_7WUz_PPK86uIh8eIM_jyNtVzrkovYQuPLy3A8-UcuYVj1eHzqSyfq8XdTyhpI5wj0fxORHM62QkptXr4qsiYW85U-ihqagcDT-F7hLybw2dk-53DwzP6vdULx5Z2HLzyVLlAlRv_OLbkZxmcLQ9HGEdP4TAG_Ijk__m_H9jaACYjvBHBbWtzUQmjyOHp_pBqHDrkF1UxP_3gYkUhO3GVIRY5S6o4Qi2pSaf9zhtSQA4qE7TSMBVGQJ4DxmiSLec1hm09H5rqQKfdBoAwDm-_bBU75aCmqJjqjnqbS1Sk89_i3vMJVHVZPqM
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: BEtHVxnfQHpdWU2ROYwV0wU2Ql-0oko9zWyGwo5IpLFa1tLwjLuy3bCPHiisyt65wUg76FbOeqACmwY2FaIeYRW-D6CCCQHLrfAIzf2bn0IevVByM2KqdJwKhW8sGXhR55EgZ72Q8BptjhP_l4Z_XA5ukr76IAo7wh3ffg
        - kind: bookmark
          row_index: 49
          token: BEtHohPE6LME0NC-LYDZ7sX-SXb9bLRAUne-aEy_zEiPb-6jUTqPvSOCOzQRLBDQhA4dTwG9y3bDjnU_9iHJqXQ3So-v-PYHZ9-opeShEeZnI8qzZn_WW9qss4-oKiDhoQqWtpn1hcM5y8EU8rZIom-r3n5GYNyCfVlFD32hG3aqkPD2Ow3IlsrcAIZZtq1xprNt0heCOMIN-cTLr5SJ-qyQQwpbkt-26pP9zeSyyqUlZiXPnQIvzrSpQIkk_1P7MO1-vuTYwqcgz1jlUYAMPphc-lc
        - kind: next
          row_index: 103
          token: BEtHbMfFlwcA9FRSvjGgbmlFm83RDvGxUIDLLFptscDEyEYj-a_wq7--xrFmG9s5wLJBj0B5MOMrSBsCYHzL-60E3lk-xeuXcm4c9QNBxm8xcoJlNWC2kCnfEP7-_haE6YREob2ASieHIP7odeK3c7nUdj2vQujTnvFvyeh6W5USaEVJaXlevn6PvHPW
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIhB3NhKSFt8TDgmtRwEwU9lNkg0WYvN71AXTOWTHWd0BPoyVhLql9ELVoQ5_fv6SmR8AReCOripJ2sLi3t6E9Y2HF8E7IvLQE3Yj3UB7ad_Zr-QCtVJmWMPq3eteB5ptVH9FJ7Ylmhg-t5O33lbILdDSxTjENSytkiMOig-ME77RXfGgLnNEDBU4jQ8IZSXSi-Bj8LlXPkG0Q44zjC3A_D6udkAYNMf5ha8ct5r3dyFhhqY9cUEvKTeEsOPGzi7oM9Ly2s3VA6KuePd9nx-Of1CGsYa6emv15bi7Th5Edigz13WeN4lW3F1JFZiA9Ne1P7XCsAmejcTYMw2k6Cd1JUqBLznZNHvdQZ6hZZ0xRdAJqzKNEj8JMtXhgwXhZMSuACFtOuB-vq1i5XPjcPY_oI_MEYS5Eq_TxhGt9amJAkXMgfN944ssIAiY3oTiH0m9FHgiokq5XE8vouGQp0f3xzJ3NyKG8F0EY1QTwdPER3hhpvxhI9HwBLvOhyK75QQ9bm9vQ39yq8K_g4mmAhBLGo2B1CqJUyMGHCbLn1OoEq3a8yrgGQLJfr3S2EnNG7HtILzcjZoiWIVl23Vd2rTGcYdI3VOvexE0_v6IifrkIJmD9CIsYXNVdeqnb3NzZ3iQoknfFGCiezMEz6oGsZUjXOKrNyMgphVcTnwz2vP5fbFDSop2Dj6BWxZ5SNUCPy_glWqVFvU
      tokens:
        - kind: next
          row_index: 4
          token: BEtH68fCXpIOHkoPPSdYb7KbfUuJgR_FcRlQwOzYgVumyOt0tNbrQz94c0anWO1MgPxKPVuGAmNTf-c7RnYjxFQzcTa9dplaiCpxuWoIRo8nznIGT86kGGsmqQT-8ZIo5tlF4a5IZFDdBlEb8uTCyKm0b1o1Lj11K5WWT2nzwhF8pm8DMTSF_TU8ApstbKCiEBTwBRZasw8Nz8aEl_gepkZfHuacZlc7fUaQRPj3IUaJrhbjHzjIOYhTeIufPv5Xjszt5iN6HeEJk_eh7jOonBrjK1UCy06ykwDkPD1KofrkgPMGTejQGgMuv8Yi62fuWBQ33v18S9mmrrOBtYZBiYK05F6DZkkZ2tZY
        - kind: bookmark
          row_index: 143
          token: BEtHU0wxjJYspcMkoNHvQs8qZfwIEC1_VTJ_b4UPLEU-1oFCFJ3QNWDrA5mIooHA87vhYqf149jTIbeGRmZaou3zb03uecM5QrXQYYVFcvZDnewKcvBZmbtgJYm2Ts5nUDVyiJW1D2IJadgIm96s-L32vrg_YuO_TXIeOefo-YoyKL1or56CLk7G5XWFp1OB6QnHbJv8f5OVa5wsBki4jk9k6riJAEywx9UOIuZRJkoBOFQH_b04ID-LJjRg-1Z3r47m7ZFgO7F3Xp0-E77GO3ecaXP-J0n7_VSna-03Q-ccO15k3EXYdJ0_3OO326BA_9J7qyfF_cRbkze4JZfS7wkaK3SbP6mp7POVpYI27CjCQR1RGR-xq1wqg6P8t-GQRSBPzco5YeuEiwt58fVofQTwqwATkPUBikxfK7YOwYNqAum61dtTFSP5KfpU_bJnjJIB7wTY3h7CYewVh90zqJTC-BQpEWxeQ9mh5efst7oIT1hPrmhDnU0su-gUiRkauZbkCsEZ1wcgt2DMut6JNPOPalrqP7vtsxzRdLHSj_5oon69_6E1jK31R75yHRzZsH3Mdd63bBLU37PAIPS3rmbxYQijNwfGceDRMIKWhhR_OG0z3TSPBwzCTuQUH2B8ZVTHwQmtuVJBaNLYbcJqwv2mQ3QoZhQH_tQW5AGdoF0IadnA59ZauT0G-ZaoIWjhyB_ZWp3n-ctF1UjuCovcMEt0fzSVDmjqCr1d9-o7VYhxZe9PcV6nIcJ1ogVH93sNFeIOCKjLNev0IZK2kg9QyMj4fgZRk3MhW6BKSz4Ghh0dZijGSeV1G0xj3MJ6WSivJszq5Y0SsHk6uNgKVuqg0-Z-9S1pnitA5p7kmKVvFRq5YrfLiKNESYEqsnABZtRiaNmFo6HFXqXxyz35P7ygqq3OlzlxB3tIivFC02H7Th5-L2NEzrOsK5FBvc4YlnazPhjbYHoypHugJNtD-WQi-AHzffSohVSWSQ-VDfgNc4bkov9oZscn9SrmT5WAOuK01b9AXFPrstybK9sU68E3zYvR9xzwnZK5WVmli8S3hMFeApAPBfSRuUBQ6XxfC9JUVYINPfriTKjtCD2ZDNg5tnWDKBWwxrwHR56klBR4lvDswhnJmYa3EFEOucG8mk67QY-NLl-BIProMh6d1bbezKEd7UHBEIaVQOJQTHu4ZwQ7oaRC7tHhLLaDOjgTuiuX_d9undB0ucCms_AtMdxxTlROnoBfXQLeG-Sik4YuEXfsd857I2BTiizTcFH3oQ
        - kind: next
          row_index: 298
          token: BEtHgm31O67s6NaXZLJHdJZs1hiZlLKey8m9qcYEXpH4zh6gDcNNPU0cDu2DeZu2ztTPQ_JIrZjG59B8B0lZ-BtdqUlLLRkcvZPlZ8NQMV6kjRCwGrmDLN-zwUMhf4YaEokEcF3VVYAvNFQMzjKSBwyDWGPbqPen23Uu-dGUcNgukXHZhauXfRqMEf46tnQj8xjHV3iQ-HQsEYtzH6nuy5W_HR-Bu-u1SBA8uHcn0wEkxjR1ALpNfJ4Zqcw3ctPk5HU74u0kyeammz8DXd5TkOiy8Z9XAjDBUqQTD0LEoVZSuXjnLyzlHTdflWTN3H0WohkaxIROnV_8Yhe1SUGMW_Qkde0DjXVC8pIX992jcf6EX1PYAAjG3lbtF-HQaXObhAhDDyfM7Jx2dLTplOkQa1l9NUb_oHL4cQ7jvy7u3G6j8RGkRbfZHHLlRJXFo6a_EDgmI5fj0lqGkvI99S_SMZ0r7FapqZa_CUFO8HH5fVLhu7eJZh3oIsLPy6J1w8eeTJb2j00XwSfnBi0ay5GO_yuR-G426scSQoqH3QNAKJAd3KwfweE6MkQ94LIridsecBbcjW283gLlDjLpN4AvSM1bIh6hWYMmaA80q6ccGxBd7ao-QZ5x5vlX8JFyNnIh-brcU3hcYzM6HdiYxTWnPuEEFrgCicaRtjseS7VtQqnLh6bG39HMClvN8CIp7V8-4aWnlQxLAJnzI7VAJcJGAPm6ndsE-UXE-q0eYuQyLl59BJ62Lg7bimo0oEZWYIyOL1ddxPajlsCC1m4utoZsCQHKGPAvrcCgIn6g1ccqI2uUdv_XyesayQPBPjqBiGMEGkCL6rerldrrZFJqBDRPOHlj_lHn1BnOX9tRakAkJqKgvIGuFWa_ds5VImG60bEIt8CHVKyHKIhsA1RfsJ6Igp0Gk0N8wSp0jGGP2bxEdiQrI_j3OSsJahx9RNfVX1J-V7t3IJ77PByJ0f2gsIZoAv68vOzZf2DH9rmoYrY9NJvw6_phCPlSBZLP8SmKyxjhFJ7WWCQnTD30Tw32CEssdphijocRjntHWjlx19w7ZQ3AjnzlH3BVbM1KWxAyx97ie6CSaBCY0DojV1JVn547rT9kH-cJLXVf9yQHkSzVzrJKmHGcbGJA_IKIk-fAHqPKPSKGN0TDkkcTnVsoemqm9k8KMlAsQK8P1F66RnoiZnOVfbGT9VpUTm1UFbwKCMVU5MgYtZW0w-DC6lUV-OSW-iiAVAKZObhO3a2EdTH4vbSLm1IvJz5COo7Kuu4lQcr_b5qPuaOxSCnL1j1xMo5gf6kvc2B_-lTARr37iYUK3RKm_nZ2D6dP6Mt9023DSCibVBKVbM60PhDAy6rCYwufS6pJyhoP0xt0yRbFrXni-BVMot4qug1LLTyyJ-8paj5fdWIJSViy5gehYBSyyI2r_M9AU2DxiGASAuIp8gx-GZZEf_bU-4QkzjXx-_J4B8E2Sp8jw_o4aIFs5YKH0BbuOyK7D_fxVEZ2BudNjVprCj_6-svSv5lm7BXvYGpkHS0z63wfcAggB6AJ4BkT8vDSyCnJ0ZsaMuN5GBXeEQC96sVsolJcEO-cJNvLeLWmLlhvgpvmiZno9BXMAO7WtBPVSqTXMx739Q4TC81UC1jmupxi-nh3PpXIJ5E4GnysPzW7DoH0Kr9Fq2DRqoF6CAnz3IrQhFmQm5xQ0jYLkLQMqFJXgE9ZZSMNiF9SQz7gxBRt6xs_YbCB-XSgzXf8ljnMgl7_2w
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: BEtHF5rcr4XYlvGOoES_xX1ZcqtdKcSF8ehdqSkzmSqVmWB2ywPm7KnGgKtOvwp-fmR_4ChaUz6eww0U_ILREYb9np9uvU88XCdSonWfKkc4iXo_6p9tCRc6E9HKILWgqluq90kn1mScNDRY4toYaM5B6eE1RqhHpJAmbgOsZg6f9OarzZy6_W0pa2ZjPdoLPOiMCg4fRRcX8EgNHOAyEGVSyPTlrIsGc8jW8wPqB0irbRIBVKetbqr6adOyEZxK_TRkdhtBEWtsm-es2OVJbo1weNzaxDSj2Go5
        - kind: bookmark
          row_index: 143
          token: BEtHFcpICzb6v_S1PJlGfWNB_TLnbJp8akJS6_aO1ukg6SuKOiuL1Vsx6nrGNtcqBkXbhw_9xgQgxn7jmOj7IBkOdAy6LztQ_SlirHY5p1e6BfxpGA3udRXcLkFuMxwica7APEYlrr71dNnyjqivQkpySRi3Co6XsNYnf_lA0UtfGjgFCzrhYIXvJjB6tIFtdsHhWjV9UoaEZHkCi_qe2EwJyu17urpYZXjtgFynC8jE7CqmrnJInv4LrM-NZLGacOKyHOg4gG5kSHcGBaXmkgyEJx1Is6KtX9uV-1G7U9lHLyN9Hw32Ykk67YCNZDrtHhsvyrk1-mN6X5JzK3Jci_O4s2pIOp0oYre5nN4RDmz_d_MLi-glfz4fdSTMYFpYeknWf9KqezLCeHjWRg6HhBwEu0HGnDcG7T38MbHAGC2uITia8_XeFFxhPaM-TQq2XrA4bNvE0wnezJVE5VsHCoN-55nrfcOGyNI1_KMYXpLKLhDs-Fq8CERhclV6Tuqm_piVDz4HbR2KVw
        - kind: next
          row_index: 298
          token: BEtHUqSJM0cdBVarX_W5-pC2Q4VIBtX7CmYf5FyBkL--SVxh8a0svCLiKNAXl7f5u9988gKK5h8fGtkeDzThJ5-jW19BSva-Bh6pdSqiq5qSqnssxVJZ1Q_-56LnfITJ4_nhB8POVxr8-7kXxzygeBb2q9LLxoFKaNgNRVLA72RxIc5ms07Gd14CuwBFW0E2hyn20jITYNnNuwYK8jTureD947NmSf8qKzA8TnmJrH71eibO5XL0cVWQxI-REAZzOP3tb9uecpWwsDkWdgJ6E9kzZ5nC9QX_iMfJZ8Pasr6lwkzg4dVVLS780wG4NhWT18Sl6tRt1xpyb1t2j7pWb979iw
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: BEtH10LP9PPaDsLTsnDtLBc4zOkr9zXdpDUv2YcqhT_tzxUp47G4kFsztRI2HDrHvBABdwj1-vn6_na5bN2f2b5B7xgnRkMnWAZN6jIxP-emNBNiUzNkWuEFGXDaFEpGyIKPnLgAMoLhcLZ_uoLC7dgCheHHI8R30qE1l7yRr09JW-O7rxdV5F3CUTS0kUH9FHDGw3ir-UbX9JAHw9g311VIFY0eEGKbxeksYy32VyfAF9xb_A5x1AlemAoZqSTdks9_kHVf2bFGbw8rOpxswNK4aMEcadO8DMnToPYU0bto
        - kind: bookmark
          row_index: 143
          token: BEtH9NTwEirgQhz98WoBo1C2LvGJ_nMDuJigiBwQzQOxCDtrLCUDesEr3rZH-u7SNW47TZ1OJhtm2WKMmWFX8DWPc5NhS5fjX2OmlRO8oySbF246iIasJeyl9pLVpjLYXSWXGUiHA0DNevhN6hl2RHJWU-7c-z_SPSXLrYbsJc6yCaOhTGkwc-nerLIJW1OVWUn9jxVJL5Q5PzJlAOaG6GO9cUgR4kYpwyUvTWT61nJe8ch0ZdxMdnARih0zaaQXQsB_JPz5iJpOEFAiPsWi1f5GfEjUUfupNLI2l3iouTKCSmoOmyNBWrQENpwmzDsrjOez7SOsYANzX0axJdgcBByi4QBXCJHrjMb9at36e_YQruvVmrt50KZGt7HdZn9GvrKhCGxBmmbUC-m6IbLyyG7QsfK6f16nGK-pG5PNeYTaybO4KyTKQ5XvZ1Ok_Z8dnnjHsmZd4HZ6NXgAe8WlkDBwvtFgp2wP9VVkpqj8KKHwWFoEQU14aUR4aeYL7aRA4ILzU6MipvYpf4MBtGJgpyG47341-ljeRlM8WQPAa5fewBTkcNw
        - kind: next
          row_index: 298
          token: BEtHcROrDDX_J7FaeFfhifOEthDtZ8PcimYTzyqFS-2ygdQvMOKRjjrgJm6SllR8L4-dcH78pYEZQZGf0ia9wQIQQaBBOXWnHrvlgKVnd7T2A3gGgkG49yojD5PBPBKQK-rX_QwVvf8_6scDym6eDEeaSWQxBprUrBfr7D-nBmL6TU7MDH1twLl5QewMy27tmKu3N1KnXEePRA-wWP-rUiwSmLV-nfIwN3swzqE2pI0wECoN0eOME-rHfrtz8Zln-vKjThlgwKSkj-Xa8F59Nt7qpH2K3kbFKNzqREmDKACtQznCBHkkYndXAoses5iR_4zSsnKEh1TlzIugTzAuaet52vvIVuGH9WY
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: BEtHytUTj5WZLI-aQ9J0xyNhvXCR56k0BfVmtR3596vFKY_zvwTjYfV5fvKwwpMu4sBYuyBUwdyqI_OlTl5Y19nZDrkr8omqEK6hha_UMVNnL5y0rtc8EWLzeCNzNzT07y5lqIw8ofBkM9zOObg0a__gUGVKHg50psj3EoZOsdIv8XmC7V3ApZYnEVqoIAlROSbdcruEVFZwKndzdRPs0GUXhLocIOTmdFf-fM5PZ3o3VlJNCOsTQcnYs6zJ-tonmSOlh40hlZHFuS-vPN4tdZick9ZWjxafwbQRGYAsWO-9dJ5MtuOz_1sf8G4lYh8QYE3QLpzHCrbcNQ0skiIl2pbXG7M8O1afQ1Hp--IeqGsvPeVq_qqXnweBnFBOPYdm0MtK8B3IgbpRqGJWetyrihONB_BEdYKBcWIgYeg4OcI_tj-pNCgqupn5nr-6ZQOZolJfC7moDvXpi4yw7cTqad_RBPcYyRhyFTtJCpAgjjJUifOAyI9ND1TiZMhmqz_nwfvTw6TtEP5bl1Nz-oEJK38xt4NinYK-tcQ31YyAoEZHDDUFyIcxnlC9oCOCZ3lCNf_A_emzWBNdfHHqd_jY0dxm3R4Pn2WALYMtuNF2CFkeGA5iiTNmsHPa_AwPdSNsrQihVBAQglFBBipviZ26NWBg4ifyVdQNzkBgJpqMlYR8RG7W8GmECLlwDYVEDInfhR5Le9JSLdN5FEef-PfOjSre4kQZdI4xv2p5corQrAX6O4Y2p0wZxgJfkxAJgecEZ9Xe7g9Gy7e1XG8HWXnDqd_pFCHBdvoZ4fWYP97DL6jBLIMSekUcOOeQrvG1gxqmccIlqEvD9K-LeoN4Me9YLK8OMlQJDgB4bf0YwxzI3oWSWnA3GVeNTtPV8MlSFT1jGi3Y5Liuh_zL8-mQmWNCjST0fW74p9PrW7VAPjSYD6kCuioke_YMhnBwTz1IWfv7NEaLL4itVfjBkmfrqyTZm8u6b4hEB4Wy8MLMZCeiaqzWUGrLlECtAfFX8PXj_cDQ
        - kind: bookmark
          row_index: 2
          token: BEtHr0KkrQGKcYj2YHXh2yGfe9iRZndThN_kHkVb6-ZqVAzm0YM0SdnnBTigb3BS22iSSJupoAOuwb0C4Ri3eaYnQaJWUBOb7i3judjXETnbQ8nl0JPE2NUfctX5WfQ1svcHWryuEthVNC9MLGP14HwBA_UrmvSc66c8uAu8-HskyXzt1bRZlHVaSq7WgG4YzMzTfiLg02hw10Jz61U3nvBZHjDTvYLdlA-1B5yMrRhE_CRkKMdrz8iqD82EWxQw1CFT5hakGhXjNv8BqB0l4hxogbf0uhGHUeWcFjFyOEXamfRF8Nzdb7FipcY09FNYuJZa4PeLY1xlAlAenokGmebPOelXMeMeKVp7fvP9AllNIRCwnptQ4_ywH2Jk5V3ssnztWhukTHzZDHSwNZMVmEQJcDL-5y6HC7KzA4C3ioH-drStbi51PWqS5cRWdBaGv2gMeAdkdrPaIIDAi6t6gl-fF4xbhee19lSZnCWm8v3t6wAQRLPoCo11LARRR6U0_VhsieNs-OcCvH1-lpqghJ2GK4JPf26aezX3j_P0uJhcCaaF49CkxuM21fC3c59Wsew2P2VASMYeBul4vf5Kcw1lHOFn-uAiZrg6rM3cB1o76EGfcPcn_ygBL22-vvkmcHVMJXVKjoRBEDx6cXdAXOEn__EbI-zyOo-6wnZPfRMSw_0p7sTo4umqq7WGwe1F_tu-KQYbAuYoomPTpAKR7z6ekmMpbWA7dUSSHvfCTElEjSQzF25XrvMZijBNMNFXhkhl6_PZeFRrXIWcdkpce5BqWZXzv8lRoJIj_grUDohckjZjEslnKj21j2K6nmR59jfjZkHeGxOhxrzkKp59khfEul6uJSHrZ3f90FhSHhdUNY_IVpxWEHh2txofBtDeYmnZJUVWi7YPhFOjP9BitMOFRARstyV3ESiIlv7Pl0_xkOZOuunrlrDyCwUoUHtNqBJv7TJIvJlIu9LmKg7BFjpq8KxBsIfwDe2OV-lzy7Bc20OHQgYXlDetS4GoR-LT6AtHMVWn1FYrPIbAzHg6R6M4aC-i2bkzwPySiucsu9MbE-wImNYxg9z-MQq7HxHSHsXAG3xPMiNDvrh7coKm9QfZFUoysVAyaSjnH0pyz2DHkG0tV0WtdwhWemt3ZpOgQtDKCYSINkkA-5OdWoDfc18HWmWK6eQRxk3i4eGWvzkKqb02-PMJyKcj_6PJh7osEuawPog2_GmAF4KOx4JYkr5kll2e5busBL-mF9aQK8cIFHcf2qeGvyWzAH2AsaborrX9EazK3xdHXqTflTyB7rpFrCFV3wOYNi7Wivihi9QEz65vjWn6Uy1No-rlqj6sntEvdViDjeAu93rLCXyeU5nbEx2b_wyXCI3BVbmVD1OOM_Avybd_U4wj1TdRBkueDsggY3AduDyw80d-5lgL_s8DoBeyNy4yu7ny-Gk9XhoFIFPh-fAyoqjX7GACMZiy7g92vLnSwEWXUZjKOgP5asb451j-vGjBl_3SR2AoIeTKn2_Il5q6WvCnbyRsEmumckIes2qtZ1-pv91iQDq4zH5jQuowvmTGCSelDsanh5wZwp3vH7eEMM-lGmkMJdoUNVLctrAouznqNr3KqU2aSRIlm-mUHzzvKZZ9mYCtdv_hxuH2fq36BvQ6hMdjwROntdCLZTOp-xsODb-UxoGZ-eBBnNGHmiXLcXyUI4Okfq9_-93QCNKaYZO6bTHEdUlbOZcZUHe2UQ6VB1uRsOYCBGHITgfEs5c53NcwiGZWQSR3TRHuHW9elB-lzrjQ2Nc0lNkWQWkx_Q
        - kind: next
          row_index: 5
          token: BEtHuYQ12GNvRttfmv1yT7bDf4Y3wW9Qd-AFC7lXwayCUgly_OeowceweG3YjnOJNgDvB63gcPxAVaXP0Y8wStiDsmyUJE8vZsoAr6ynPqzngREwa-Q5xUQD7KlFGU48inl1TB5Y1A7DOR3m8wd2OTfy5THNVjN5Q_fzaVANxJo-i14L4Xw6C-UmIK5VhZrexdbOwge0pdOZ-Rruy8vm96RAQafgIDcJ4nmG4oGdPfpSuqLN-wACVKT_BRIW2lxuYDt8GXGnXR9vOCbUx9psZNmmKMdkzZOPOx5oNvDUJ4W5gEsMhTZ_ZnYJIUzWbCSh-92bpgFa-IdRCg8rwtRBwRKiUXzZzSAa2gU-iuQgXQLNgcx2snuf4BuRc464i6ieq46PHoeHd46_kr3G7mLEc0YOvcPOkf1paBovaavBRA1bvbgdGUdj9TfIpilkSRBLn9nt1AgF0fBG_fKQjTwFZnqaIL2mcVcV01rS9Wv46ihXwx_U168bTuYkRvO_BpKCQjUwplakIqI0VTVYfTgYCuEfdF4W5XwsDdT9sd228BEPfUliNwBdmcH6SzuWCfrvEiKMiW00--oFkstB3IHlzKdLvzPZDpumH6EfdLV0MUWwil9wKotwvqNWkRYJvpe0Atf5q3NwUHpt3FG5vMI7rMyUmr-s3X3H0wP3LoMa7Xfew9VlM6Xo8C8bgcQvusOFXhBs8V9vumNd7r-wQ0as2fMezveB8DXelUTdmbm-ArwEEhxmiyivcPjFley4HNBkfgBck1384Ph6LirVlTUnuRndoazyOH3rElSmN_8cXr3a32E3iESeMz6iLqptFYudSuMSi_d5wKm8-0A8vfvdzzBLB6eqr3U-HRuwlWzx-ZxuOBy8OtxwO27PX2DTfQB_aKgQ99lxs1N1h9Tg4Y6Qr-qUJDW4wL2aZ7AuEDoomTyIOmLJ-sN8qNwZfPL8KGLyTcdOW-K4_yLTErPciz6Y4Zy7iZ9p4IK8XPg9IBLdyCG1_fI_n6l8OLuPnKN6Ucdf_xN7SqJcw1ogBwfNh5qGttrJhXkwO8ORP8gszsTdrq2dUoB2XJPA9f2rJdpoFStP3HVcb1HYKDhEdHGrSnxsAX-VZt1qt0yUUQ
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qm-4e5bpHFpfxMOvwJxE3IAVYmOsvG
      tokens:
        - kind: next
          row_index: 4
          token: BEtHIIZfTLV6-49TGTEtRyI15beLYGUG7uTUOYFXRNoel-JjLu1yxaca8Ee6PIIAkgr1AcHKljpAt_wIhNIo9M3banVLgjvHiAO4e2y2Nas5T3Mj7kf63LIc56RE0UXMnlNF9E5Ki6uqVAFw2lcmxUsqAwucjvXpeGOVLLck98hk1NjezPUW6BVGH5pdC8cW62WIDAuiCCzogzEdZVU-MpA3qRXYX9hh9Tb-iiRca0DBx1NJrp2bUticVzsSX2avEGf-5q_e1ybV0iAR6c7Fr2CUBiKZAX7GckRLzNdimqrXDwv8_pX4TNUcuMN5dA20WPDIqis8rlbzwQJWlR4y99qvn2b3DiGGMS8AdS249jVzbVyhcjss-1SCLk0EB0-oE8vyWVyGK4b4zYN8ssVkfT0fZhCEQ9iSdkjp_boPVCcte7T60CxV2C79nn8b5zyrO4UGiECtjSXEllKrzj974VFZKAeq0mz5BdOfNWiVocehmYg_T93xxivoTCuEjhL7VtYCgPdjkYeIcbQuYTYLzNFKITGyZrLXLl-Zv7B3WfSw2vL0jUyqESX3srm3AbCpwf6txJoyBERVi96YtfWwthbR2b9gxDL6wTzzOjURboh1Ay1BeUNyPWw36D9Wnun3Uamx3-qNZb05qg
        - kind: bookmark
          row_index: 6
          token: BEtHqze4lD1oBKHpovSutihlxatV-Wkv05Cfa6U7dFi2xXS1_4LJAKq7E6t6B-WSTc5J6fQwUq_JIvcczWbjXBpse_R3d1XUVOItJsMCDFwUYvtZtALMazykQYwfv8RalxjZQRbRtpvIS9OYIGG3xAuMpNdBckOrXacJ8APsENWSp7-K_Z6pzxk_GbeTFitSndBO4D4PD0R986jLp9r75PJdqzBJwwHnTAVKnsW-KyNV7QSyhhZX4P9uLXgc-iT6Hsc0N5O1gphoZToY1uJo9Tx_M6JyRA9aLiTgv2kgqmSOTjOgJTgwiC8Z21-o4cW3LwazZsZiFG_HuHT3TiL03fV5nCJq0d8HQBCdne10IUniEEvVMPWC9-kuFXqgvZcyNYzEfPbZ6hnGOBrSpSPKOjkt-XZh0fTzJGLiYL1nJ7NDUMEfImbxclL_BG5G7R9LRdqoqAVY9fhOw8CTqaMbtqiJCBJmBYWJV5Dgy34iA7bhl8GjAsVAM2g1dlud5Ep_t_iQNkc3FHG4MngM9dgTYHr7g3zvXzPtW6PDaTIiaP2CeqqLIqeOW_7mcHcOt_-7hxRki27yuHLn8sY4OGRZVxHaILQAGPzOtc7lqxXv0s-ENm3_yr_AHq0djxfT1e0yZ2F6O9lR67QJSfLWz4HnwWUtRVAtr4RJrePLgUOIRbhgOLuwHh35rYV38BVmmCcayKFkdJgJncm9R8E-fuLXYnZL3V_eUASk7T9JMjLHGlUNF9IpvRu-AWsuCUd5x3lqEYMWJliUSdUKNDk24NjGJby-Xs0oHHOkAh-7mIQGmYG1Nn4-L6Y-TU-Tn5ubnZMMQ4X4uAK4ZKjwE4MAm7bVtvtqfTa5kchP_Ycp8urbM3tk4I1bp8y_zn2mwoEGtRZ3y2wlZDU_TrxbDh-zNZsd22vIAhcdn4MLob1fkdaxSBdAshwwUa_4me1bauXE3ZFs6pHTY900lCGZ2LiWG5xxbOB9QPSAKtJVPE8LkTSpgXbpSAMIwS3-YvyXFIlWehFsRubXWaat-d5Fv2uzcBGMR6UhazlGfylfaVwMXisglIF5vJU7kTxtlBRsvoi00RB6x7M02MlTAO8Jg4TW9c-HvkwYvI2mx17UuUo1UWXul3A2CWSLCxPLxPXXaLm1azvkmnWMPMEH7HtfiXZ2Dmj9FOENiAvTHvRn-v2bqOk9AS2LiBKTVYzxRbCB_J60itRFxpsrWWsvuZKFwhAeKC6B-PB2NU3DWyqyw9GjY3FwW9VmNhm8PznBikCOzxRn5JTpEWAX43DXuqq8NRpTItpIgaJtEWlyb6ZUBFBl5Op7YXjThCFvDqULo7_dADPnYkk53s6PHImnmqBTCbQHoyn0e426AhqGUqc8F0z7NVbwTE59P_RI5NY4mFON91zEjlk4R716cQl3tyo18kiHvdn_Dumaiij27tK96cXrtbnbKNCJxPDeJEKiyiHTGFzWyaV8q2zyc2TboFtvNKFaGgWjV59-YZTE_-zhQveDE8CMHDRfHiN4Hpiv20aU7bv5t0o3bRmRZv6yZ1qNN88k17C1MSioere_UT9loM0WaM-0INnjohLzHTOzbdydlyhLggi_LqOR4UhyHXpZwxUT_ht1tZJSozmNEW_D3_TYhHMsdC1SvyYHgsk3_fDdAu0pUTxWjR9XeVjrmQCcvVSpzQ4dvPVCMXX-q0TaiOCAsZO3cl5fD_MQEj8f-QAVAoaqXY9l
        - kind: next
          row_index: 12
          token: BEtHSxSJ7zZAx-2MCXzHYemHEZrIczGfukloF_reO8nXeWtAr-vUWO6y2kHxVhlpFdPzf4JteHP7xN9-Dgud51STzzW9inki8YpsBa5zWAWXHlg-TC1gf9lHeMDRP5l9x_9FrTeOeWWa7fZX6gdaj-qk8_oB32JA2f3WG_soSKQsvpFs5eJFGXT9xhCYqNuaJgTyLpj9CRmvZvuaQdmSg_miGuAtamVJSA0_hnAncOQ7giYmED81SRP5-C41c6tQpFfPAEG0vh508Aprtlz1WimJoLoR7mzlf7NGYHcs0G5k5xhkJd4MDAim2vc_1Xh6DYW55gDs4Wmv7egOSMdQCnqOvGIaTxt-RQGdDwBWqMG8bdCqYBmGycUKgJiJH-4uXGFnbkQITu0kijJVE1__kb6qVAgyHSc0oHVLSCQ8dn1V4C3oJKLBx6Lqkt59JFzpOytCZT413P2w5fJfV4D2jZLmu4YNzSh2NFtvbMrQcNXz0v01WYTCAtk8Hcuh7ro5IwcbGhGmth-P9riI1X-Y_Sp9t9rQzJ8PP1MYd6quKU9nMEwF0fW5dlVro7Zdal7gN-3rqN7u9dfjBzjPUDqLP3ztrhBAImQCpB7W8TcsVLxbHsdUmkm3IBeyvsY9nPiwfhyaEITWRa6CNKs5iAQZGrKNwGvw8gIqjjeCfLVBw3fWdH_R809THEtTMChCe_S_rUuG0aX8JCEujY3o9SeH4pEaonhTgVStfIPlEEnDgu81XwQdskL8097DuRBGa2kBUcy1JnEfGKmJZfx6aUhPS9vbJJqg9Tn7-FonzHdi9OtlhMMd5AgFNW3fPYpdRPSqQQudBl2pRzNNW-6TNazQfBepeKVOUJQAHfAWzetLwS5KYrv9CUe2d3u5VO2NIPHnr9zXnwimxOz8u6sYuHsTzjbh70z1v9IUAbw5uPdccE9OjlyD6hg1lv2E1QPH6wNAR_b6sCa1UvOXuKM6-GCiuYU2hNsBA5jDBsxM6_t94YRsd-H1ByiOe_gFUGX9ITvPIVf_1i2nxl2wUZQaUEcC1af9IF_A1BnwJFtz53nhONxIr2oEcdJLca3BBTCWejxR41DmoXcWyJb_iFAZERuAduDPUNTjK-qJgONilnXTdDGdN3GOsVioQSdFkn9BzCXM_NaGTH70hF6Ly0LoiU7O8yRoANtqrYrZhKFNn8-dINZRNPbQIKU5-htRzA2aX40GukOqefwzIdLt3eRrpU517tcg_jGM6KUFYpi1v9ApteLF3ZaBgYaYfePIfEQ_EqPQ2Ejxz0OqSoDRghnsx0U9_mxZIXyIbCyIiY0QC5GZIG1QVP3btxcMz3tQNbe8fxMIzowdzkQHZneZPSK0SwzV-KIbxq1FvZ2MyjrHnwhTWHLzTKLU4HM-1G5cfXtgrr0ryjGJP2z-3_O-EYGXNko-ErBHxHAz_vtO00F6C4rOeLvZwub8uNOZzXhw_94XuR0eLgjFDDRaWf9o5Yn6q2V6pg7rdlRCBod6Zq18ekJoQ3JHaHvFIzi1kxaMnpLEP2CkK-ljaDHxuV7e9tQVLlR_ltnxdkgvv0BzbU_v9ITCkR-e2JEQdBQoCaABFOrDCbEoFaFpvkImebdAJ4U_4GEeP2AZCHiVfN9EL1jwsX6mBQFKcE1mlECoxZWaz1Vb4cXgYzf5ZdLIS3rEbO8ASdgiKm8TTV68cKUv5RvXb2p4e3wTRb4_6-M250IUr4-wstQOcQluBDIbTPH5hTsB75C1uw
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: BEtHOsOYfV5KPWgHCG8TIKR36OQz2FYwxj2nBOGDTOrpkITCGjJQUOq6XLb2159e4eVD8NFs0ku8RaLalrcoEL0rxGbJumSPg8b6rcTpvjjlBfxjKIR6LmwTMsEnfRudGiZaMh59x3Wz-b4Qi6cuIahgk9ok-yU-LJdIhxAOrYtPUsUl_mRo4RJoKvDghtmMInVvESk_YY5TrCvcqhfFfZcjGR8yjlAS2kynIYd139IGOL3EB1NpYEQRQI0huZT6PYwQedgjrhGnA_L5oezSHbCFT1LmBr4Q1XxSgO5fG1YdhngKbNqipLHyVSdldA2d2pdHIS3HYEFxVyVieFTZKi0P3ZupePRanl99a_ZjUflrBw7V5SkJ9leKQwK726ysWfCBQwe4ZNuDXA
        - kind: bookmark
          row_index: 6
          token: BEtHul7Ne6ms25q3u8arUCYvadpfNXfjxkLfFjSZ2qynucHR0dxnl5vmTPvJ6lEc87Qk13HIU4XZx-CsjyRUPvBKOxsDyw8474C85O4j-joNGQJKnwvPv3FSHxQr4kxuMxoFYdnNh6kTo0yqCYr6ahF1-E6mVhcrOFyD4ZPU9AZzVnhZkx48E2X2XOrSTIKKhKs9dYiORxoPhCZDnSUdEP9CcMGavwy7u_xJVRLMX9rqoMw3G3z-JzUPHSVRIW93Xweq6_f_QJpdCEl4C1IWKE0fOpItuy5pVx2Ax8ujc81i50UZXaBj3gk0nhSr7uRL4-baetqT7Yio5lb3jP-g6WKFDC67ha1HFTy9ITJxPgCqA8owcyfhSX8dJvHhFTP2U6Dmesow7035dZLtZ5BdhwAQXaIKFCN9y57X7gu18_tK6LQqycua3m40UVQrrdWcOQn61z32fex6tbULGSuvz3ul9GOkyqEQ-VRSadlgFtuRJb9NOFxRLLo70k0gtTN3D5Hu3e-tFeg-vKhuZGFzQxFpYpHYBdAg-NTaTRetKI6lsQBZocRxkQuG2ox-HZT_9tRdSST7vYlV2rM-tPZfu33CcaopYUQWiSoYZiZg19GsFmKGgoN80QbAdPqkaDVDeV3NqWFBpdjTiH_vQmQUOpncPNzXtOoN2ZbECNa7_POZRMwyzJ9rJxE4vegFRhnDjJRezJ_rFlmp4zl_rUe7fJc3R3aerCvP
        - kind: next
          row_index: 12
          token: BEtH0TK-aYdazNus3P4J_gonvGYR_XxWs91yG8snA8WXWVb9vggnstAkJQtvg9KdsM6fz8mQdJyPmNLmb6GrCmFHOEOnzitlwt1XxUK26j1_dggSJMWtqmm2bos4C-HyM1bar3JKClDvaG2Db95TQ2SD7k5ucA6fFv5Y0SOSkQyVfaDpFGSiZudDCeM6sZiVshaLan1r4fm_keYW-nQsQsRHDbuT8VskgOQ27HwvZ1Yg-qW-GCmgnZRE_TWoDd099xU0P349EiZEO3kGt6lyxTSRM3mHnT7Jk5BFPnH21yzeiuiYWZ4VMuxTzcSu0OTHH7oBEc2GO0CJoKUnpRwgfzV4UzlMsAq2-YF8wIrVK2Hp6NO-mzI
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: BEtHAX7HYCoeNlGjYMJUwcgwec8Ck8t-fCzXVyb4Dyr330EJU43ZsCWw4d5E8t3VYHHN3iMTKbZ3o7DbvDcvHjBnDd-SulmBMYrVLef_g1yZRUXdpGWb4-C03XkW5537A3a1U6JoExH7PSjzlC6myEomeMT6LL1z6mgtO-0XrgBKu77vCDgMT7VX5uaYmgXyWofByxyL9cePKNRc3HG9P0aNMCdFowTLCTbvdvk6RzTfojBpAS5BTZUlzehzwS2tuH79MkyL1cuj7FPlILPBFbzBkFRekh5qUbdt_9YBoHCyEh46m3PEbf1Dwq-CxrycX3EoZhWXmaUeJvkp1NnuNO8znAqS3dw9hzMfp5QHLcjEMCbOZw6T
        - kind: bookmark
          row_index: 6
          token: BEtHnGEh38bKP9oQC1q-NUpLhYFof047-dKHiUtL9789WVCnakBcUZ8x2svt_0NlSUGTK1ZchH6jN7lqBq11iVjp9CGtUo1-lrs43YgFkxonsvtbOcddlr36d-bOj7omZQfZj9bCRH4jsW3oSGrwAiZle3AyeTFYG7Ys76wiwAUO_1HqqCZoK38CPUC3lXrUgQwJ9vOfTUyGBmnTfqCh-zKI5RY0v3zuC-QLPSiwss_WCav9JG_LeE_t6PVC16iuMIg8mY-Vhkelwrg7P5BdSPRPeGUcX3kdKEhhKOD2QCutZ9uBDuh1leVkceLTGhSRfBTBLThgWlIBy8dT5jT5fQZj3F6pgvuCjwBsfX9_mFUYecXyD-9DivQzRWa92VpCHhH4ziWSohv2XTQOgeExfvcrzE14atrs4u0-BqZIPBToeDQNmAfYgOo9rJzV-YLA0Goiwze2inWlAWP3rDV9Ei7bf_upuWjgkBQ2lxUaR4p6wiRPKBc1x5jcXdprmY_mOqDBYWUmg2Zad1dgXrlc11UP9_LXgexW6c_4KIsGsiOXawDUTNjBiF-f2bWoy0WWAerHsYsVti0cMxxk_WHJY9EKcxs11dnt4Dh8YVNKsMM4piaioOTnS0dFIaIMbYcvjj50-RftDMhBZuscAgiQ_p1G
        - kind: next
          row_index: 12
          token: BEtHsGr8uhwRYHGZdAJu83iEyLVRDOsKKQMpflu0qI2J3cOjW-NEdB5VvmJRFhLcKORMf2fqBD6Dhj5zw95olpV__pGFCNZ5bsh_sSx2ioc8xv2Z-uBsvAmpPl08LJiIN6yKOaS2LDVPzyWsNzsSRSWp0CKskzXSXQlCr3fuzKwiZ6qOrF7lyYWwfKTRdKJxumkxaUb9Qp5jJsGe_SwoTGVirZzrLtF8IRYsZvoI5fCpVndea_vg48ytarMfB28ciaY36jSmtgrjUBa40AuWTJ5vOn9uKTRiwQA2F1dR7AxwzvH9mtmIgA5r1SjjvP5HdoHw3nG-H0jHTe3OCNn61QKz_eU
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: qPxStzPQuedkvFaeWIWH_PCQJKFMW5X8g49pkdRsUaEpffphFYFq00oaNR2xkoFzxes3YHsU_Ww6aXcebrNcIr68hB6QnUEJU-B5P_fy10PkHy
      tokens:
        - kind: next
          row_index: 4
          token: BEtHrdBaSbKvBBwDmMUCTlPh2Ylk42JZKLhEcZ9uEYct9SjMobOsOso8h8uS23Ka_N5GjmZaVz6vxrfqr_wInz4JsyZPbUUqTQUl0Uu2Od5cs0_N1NX5v9Zvv_My8Y9xZVpIpH_VZ8akyiWycrysVGLmQnslCEwp9aVicisJi7vHvVDQQpRH5NaP1XKJuFs5iDyTZrIwmUJvEQTZVgNqyWcbsrevh8dRML-ZglnW8IbW9ECdKuxMZFDq4cPZOU9E4V829nyYcn9YulHlar1OH0fIqsP_rbNCrEeHS1k_EnQj_pBbZsXJvQ
        - kind: bookmark
          row_index: 22
          token: BEtHADYDsI4pvOek4sgJpq2WDjCjqGFRLsdVkdYwkqSGXmXeSyuegaa1F8vblfYbRlY0fgoKMBKiBRvynbD8i6avnjZTkWEeh4TCOKM2rJ-jH7-H7yRer8e3VvXeCMPi8v93OktoqX8-_UBT0Al0m41lxHXgNTrWVwJDQ6wwqwRNTY8xfbvHUc3MJM50HGG58NRRaO6czuHZkMRL4M5K35BxKxHj4RNwEIuREh1jA0yVcU9JEeoUYvTnhEbgnr-Am1BKkHqe-dtpFKOIsOcM6ITMDi93UazPgwSpN8kQcxEjRSlkFMtT5iVuGKTl8AX9tRF1p7k4jSo7vSzcerjwrs006USewXNfLeNgl3GiKMPcwbRJTWGmCROF8c46r5kTFuFtGwl3Kd1r1HagXpYj3RSooWbBXE5zll4oT1SIuDFJh8aJk2JERddSfD0cgFfPAIDdhqZhMJ2ctAVD2F7xORvtxNl-2Dh__bzx-Jo7DK4RVtrLuRcsdmo74g
        - kind: next
          row_index: 45
          token: BEtH_ej8QI26mMuOvVdSA_box4E_-k3MgDfdahcr3zHLOCA995RQD2ZiJMoR0qIw-RDAK1noj2wuGKN_-ZyAcOuPdXYEMeFqm2xY2R5pEI29dJdnA-ASMWMNoKzmKquSWAWQBqTfFaKeaEvws-7uQkUb3pmDymwdFkIKuo-y1D19DKNjrz5cTHYJ_0eTp-HtrwdR8YgpVGKJWeAkhcUym7TK2xky7oUpfZCv45t0MGmGaVKPiSlE-tRqyyBFhEN3yt1opC-MoDSYYNSJKQPu8AngO4BwBY5-upIgF1WEt_PeTLMVg3zDzAYXbCC0My84VV7KF3N5PGC872F5V-iTRA
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: BEtHUUKqjWDdwOC7VhWkbURd5WqTSdpuIgFTZGRGDY2oxSJnea5aX-CXizwMULpYoWaM45ZRQ222yEgeNHP4FWp_rE12AUov1GjlxNvN6jYXJuMyAVCiZnBLD0BAmTk23ebmZVX1pswQ6fbtJDZOPpK2oW8veo8xTCNp5XTN2NEI-blOkUThxjDiPL2QBO_-wcta7DiSkMj6LxRtUjywFmkzXkzQ8mvadXxLlHfK-ACzQfB98OAOZH1rru09nRIhpi7fMIVLiMuQ_BhB6OndMDKEDP3N-Nk
        - kind: bookmark
          row_index: 22
          token: BEtHFXUPD-o-ZJ8ixS3dDmfjATYTZ-8o_nfciuN8DWhe5tOJPCYePWQ9D11XkgqKVMW7wgG9W5GP4tdWlpZCc-dsG_4fX5M3n-Yu_bdMt4aLxfAhMKY13hU-MQYKYJwxdl7pqBrAn4s9DgeKpR14sNv_FnaM-GKXWfP73vKbYIU7vc15UvdJ7y2Vr216GGWZ9B2JGwnwF6f6_j56LaxBGkkLHb8px4x9oDRPhv0uz7_lNEUyJt8NMagYO1RA7EWJn37mIvBPpTBtgzpKxyckv_Jz6eFDliG4PJA24SaHkAnLtd5tCMBF8umWP4nodbiQowR_wPNC4xUJ12eQItcZ3t7wXGyCRrUpP8LsBn-_s6oSO39-JkWrv4VSoGr9eQ4guaY52K5adgnfwLHigOpe6aQvimtnEDNv0xLzSWZwuItar8BuxIC8vGfkmmrc716eP17e7J55wm29rqnxfwkQcqkUf2Hnz7WmS5NodB2pDG5bLxxbc7ZxBQM7lHG85Eq8yQ0Cjp-oRDJ9x8ZNEE5kpXoDd23mV3dVAfc_l74na02EYn00NzqV8ZcDzBnAa4cJr4wPMTh1C30o_io8q6JwSq6X6HtpfjhnYoHLq87t9Ec559c3bAE8eNXgEkhjstoS
        - kind: next
          row_index: 45
          token: BEtHR9s-2Ro5WTJG5AwVDVBEz9J-GM1lNqMdu0jr1X95rz6VdWvpWli0pa3OCoWzcXDoxAX1z_rv9DpHer3EcBmQKpc_BgFNCifDLiPxQtwOIX_UmS1BnarhlQcFwZI6o7RqYr0zcG9ylyQHIsFPUFuTkiNbXass1V3hbh6zCCIqkLLHvnptzbmHgjEec_P6b0ypscRro4w_Ovn5Mg19luHvTNDRMW7SIK2ugtt8u6rmtxJYgl2_DC61qYMW1WuXIucNnzcXMD0JKdd0TUHeVIsG4kd79OWHBK5a56nBeKvnr5tTzXjNVWJ6_6Tl54W-vfz_QFhkdYilp5kSBTPGAJNxNf8
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: BEtHAEWf8QgmvlRnkAPTw3WvgG1VOkXJaYb0qQ-RtVdOPYFmbkFwYJ4t5JpwtuTxz_y2JugVWU0QO7azSxg2PdNtVdOYBkXxwtMYQlw0LXQyYuILM6hZ6bhMxX9agYkNio3eB85Ql6oXeWSvBuF6l8ToUIBIaY6HgP_BuDw95uJTU2HERhKvx15nUFceIXVApEskwE0Vgkb5xhuMlwafJlwqTKSlYZdrQe1oopARE-nsxnV3I-3oHNLkUGrFJma8fl6eo-7ICUP-xfgStJSgPRZYrdGU_Su-_kIY7IGHLnv0HY71D_EHrEvoBGkpZ48G3ZGttzrUfE3oYeQCwl1R
        - kind: bookmark
          row_index: 22
          token: BEtHuO4xkD6tuwZgh8ybEISbgU3WQUl0qejBo0YkkFuE9hknAUY34o2vj5J177ktxfU79Q79XxC9BKB4jg9-w-s3KVMsfeaKUudJtJrwudHkBjiYEBJOhlcZTbu8eImG07_OfqWQSwEn6DIgVr3OTNZPuRUCBZzfesnSILGylmxPktystJ-wGns5PNkjp_A5WyaPGxfkK6e9OsdALoUJSXcJG8A8fI7noIhn3cRCWdHKrwXQ5ppsWDBA7yb6b7E28rOqyj1-jVefmbC5nTT30t2znT5aMnVPyokwbKLUjBT7d1wkwLgytVmTBYv3SUvhL9--nLSHkPOmcwNR2Zty0TzOkXyVPeFeLc6YY06FM0-4ldSLWeuShYXGT5nTOpNqsF-lBkB39Q-wML17nT-vAebv7DrFfb7rITfoNN-TK1ccYoJjMEmhPA27s-T6mVkb8A1QLP2mkRbwX24x4Zyef-WKjIALpaZKNZXakgzKnYZLg1SrWC630YfFh96sGf9hicYaORwKiZ0JHeFFpRsNPOalbrgdePOlB87FYTfnqa_WDAjLBg
        - kind: next
          row_index: 45
          token: BEtH1RjgcVg9Zd8cmwkKhkkXX2N5EU3CakvGYWQvR-CXFsXzA_mNmJJufKZl0_m9nB42UMU_wuYYiDCjgIUoYoRvOqa7yxgKKGevkbN18Z0cOp0yRoA8BzrJvuGDj_7svDqG5dtgANPIAo6s3YuO2NuxhKDBt2fl9oEAlXlH25Skpp9QkUTF4lAdrFjuarv3bkVGqvaJ9suw98JplmVubLAmMB7jombqWDSNejP1Q0gzfofc0d2e87aa7xYjOqgEH8Wrq3SoT2cNseM24WH91SmRpgMJ95vitVVn-K2RHvmBDe-zR-t6bf9QuUk
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pGWS_YkH-3gj7OcItX0CJy63wmkXMmBmN-dNPrLCj3iDvAY6rKtkgNtyPBZcSKwNwRfobLe3rAA776f1c2L8o-e_cqA96LJz_O4nTmo0dZ9IS7j0Irrag4NAcwY-hVJvGFe7ZAdlPkN0JYna2EFdCEBmLBvjdIWHoH_nPj-jRMWblBJ2t4khi335lQreGfXUt2Zvqh_g-qLTYPydM66V6E0_vwiE6S0v4ahule82VNVe1SxtNhlwifO-nvcp735brTPum3cjuqs4b9Bjjb1HtzpmjVEf-j5YyZDEVhuEJYoV4sp37uIVYneMjglUuaiTLu9z3OjNQeW6YXY9UMV6nqhJcauh7_73fyEmu5-WCTXXatQIqsUOMl8jcrNPwyMyW7Pg2fYTl6BXWuMAeb83VhZh7JXDi546eflDoVvjXYux1eiUtkXgHiI1MLn7OmE4aEN0-hJD_x-9beH5sYPS6MQLGclvYCeykdLGaIrU-CVmEjNHLxhDIEIWstsPpJZ4ZOJbQwPyJsDs0lqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLaN8WxcB-fDGhbjr8eVJZI7Hy171maNS7FJEZWJF4OH9tHcgvQXNj9mDbxLbRmJ3DH9V5pGSfKa3Ax4soo_b9uav9hCdAyucWuC9zFmnlmNZHgev5sdYSUrKSc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: BEtHGbEzqlzUcAOcthe16GJleC-7qDwcotYQPvg7f8kKPEWUrqkvQVgXt2hJrUXtZTrD1PjHYykMiBzEKqmy4UCMDqZHQe_w8g5Sh2q_bZMRMHQf5bfX-YfN87Nn8SSLqcBLOPFPFMdSKtKIx0M94iJMwq5Wg5aPyfFx-kSkNt1fQApfveWg4h7UaPXWfWBrQocV0so0XqRfTdtZjaGEJIGM-ju5T7Q5LuarGEUmXQzDRw
        - kind: bookmark
          row_index: 143
          token: BEtHl262jQ76wHkTrYOlwQYkFfD9gRC8ajAQitovWtx_iFfj3I6ClGHDsctQi5wJOrFPsXds4VhnxOW277NYPOJVwhSkrOS1OTN0LobDi6bgqsa4rrBN8M9vfsi34G82ZT_6nKysgBVdBV-J6HcLCWcL5sPvTxOZD9ETCiUumN9dydrm8hd4YjNFBWnBRZC5xmnrUwAZJr4MT3ZnqJXcsmNSsYtUKGmyv3HTo9BMGjWLx8MiZtHoutJ0mPPxMpiRWQvgcjQwihJ7dI4XksXFD9UQMz5j4ku9SzODEp8rGZIuunWBZJrHH-8LMfq6vZxPEYBjLgumCfh5_OQ-lmJlV8iNUT2wYVL5fkpamIVKm_xlW0-nrvVtT5UhDT1TtjoArkfuqjAE7AadRG1vFjJD
        - kind: next
          row_index: 298
          token: BEtHSodiYK8_DeuhCFFzOFI6XwrvQUjhcb56Tp9ZX46TcTL5MwrimZE4NHw5Z3aWh_GGZ800gxKE2wNxvM3SaDHXLf4Ig3KVppJrx3HVmm0WJNYZ2POSb6YqM2ykJuocvJ7ltXzqliq_QqHlzDUNYTnggOeGsZ7QUccqezEtZQq5LZnNqoQBVV6GKn1DQ99N9trCieg0adJvdv026-4KoBhj2FZKlSpd-0hsWCKl1ezVyS2ukhuS
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtH4VpL8fhNpWfjggyDwLQTg7CTnf2SBzo9eSFTCh6H_4A0_y-U-18tA3gUcrPsncy-Ma44nTY6ZE7tLMfECEBxKA60OsSVKdMuhrUgshGH_L94NsQg7q97bXAlxz9Y4g0rA5YAdWWG7oOugbXzxTN2t_9kPcCqeqXAYRTaDxcLeVK38v9TCQXHCgesciu-IcbysBs96OY60WKavUyJSmlHpD2vg4K3ISG8ycwfEFOKNanFbkTYM9ACr79BrbXWNYk
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BEtH4Aaaq38a-PYf_KazCb0AEMtAdSS47DybyXLPx6lc36ufeRnjZxTV9JhhjjAX6CieHKRi9q6uxjLQG8MMnsrwHcs_dvm8cAtY2tubHT7hNn3AOW8j_UM5d-nnHxgdpiGH9hRc0sD8hWw6OjNbqNkweZD-BqJVDUBD-XiIvPEZeXIKmJPEG4wg8TlbQiX6JVt9M8cIgOBrvXJObg38V1kAN1yY67ObRemOdTSGywYdKFJO2Fw8o5_r_j75hde1P0tT_CN-U0Ikuu0TKKEIh5FDPE0k4apI9xTLwmF5tA4-CdD1O6oInGHOFQeHZwFSorblvGc3EWKujIIXhuWpkMsMzoOAOpHs6UyhZsk4hLPLErC7QWpfLfhOLZrzsXB1K1l_ISPnT_6UXB98kTFBQgvl0QjyTOTx3ab5WJ56Oy29bW-Fh8pn8TSD3EfWZ1LUz9ZGMCYSCgdLS_tmjbInQkKC06Vq42k
        - kind: previous
          row_index: 139
          has_previous: true
          token: BEtHJWmuXx6IPasSCK9qP-AMTmXZs1QEqVlkwQYBxFrgZLFQvz-2sjpgIyG2mYhXnOFfNd7ZHyHvuwIOmoAIVIoOs2Z7jGuRgk5VeC0QMypCJWqBlMpXR9FCLWhciDmY6mpcptP6-GPm3nHF2ZkckGwjZdZygY17ZiGMke9QAMg1JUH8qcEWqjaDpEAyXIR6fKsaE0rfgK3G7mjVALvK8vtsmje-GOF377Xpf-NAjrDCw30Xlo0CgdT94FSJ
        - kind: next
          row_index: 298
          has_previous: true
          token: BEtHpsRsG-vmUO38YuUvmzCiQXLHOKZl78R5gnnTNEyCTSeWhBAuAlqJQe0Anz6yN7oXMTFf4aBnLx7SDVlxae5upH_etXcuvMw-rK47c01byJ5G7dtFScHgK4irVPGZ63MzkEDckMYxlHyU_rVEDf3zkKYGXdGwB8sRbhb2gmKMEu0L_EU9bq8BLVnmW9UpMbi6irU32u1hnP5wLGlWm5UnCQr2TXstPwDDf4x5Ff4WUTLx5n19ioCtn2CPqwswkGKp4K7CPP0APKQ
        - kind: start_time bookmark
          row_index: 308
          has_previous: true
          token: BEtHySwxCtL5uLXRIzFpjl9oftDnhWz6RBZuJmgZBR52njVt-fE8zkui_UzrtprEovMlQML0yd8Y52cBeRlF27vYOr2wBcmeq5323OIi4g8xctuzpaMsK7yIzd1dM333-cppKorxbVzWXSEH1bL3ptgu4IhNAoFlbMj0kyW2TajyUrAnJLBJFC3JeEn5B_7tbWVtxVWTlZEhSyCcfsaBKi_-DMEROMmJFbMd3YuyuUnv8hBjLMNSaMHwCssDoGeGCTdA3JRindGbV8hXfvkXLJuw7VlRdCcQKeYMGO2s7E4J113HE8SCcku-M7k4RDMWDXtih_xOHAP2aORwWXEy2a9Xvc8AwWJbvYaD3uM6VUo-Y2OZ0g-fKo-wa-Z_pnqs9vRPHamwTa84uoFZ5f__OX9qxGk4lyOOvOjSRaJ5KgqvszwOONvLIvTjBAQ
        - kind: start_time previous
          row_index: 304
          has_previous: true
          token: BEtHczDGam_g_jGGoI_01ieCJ4-t2ofA6wwEUlJiIBb32uyW8GgqOD073_yYrLQ6Dl_y4xUnTB3APZBsSZM6OhxxrIrNFgDJG_ofWLn2Wem-ZvZCEZamc6JTB2Udig8lmeT5Hf6oqaehKs_3B3s2zzQRAz6Bw1k_CkASWkb1q6Sf5xvTh7Bmd0h10GQomP9xRNC6QP8CmmGfbIMtN5QkR5zL6YVjaWPV_nmVtT95suIMLpNiww
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHB73jwsSoC0AI3I4HdBtEEyUd1csFQ-hKJiDrryMIrJWbv5cMpmdrQdW3F_Km0PFL_YJV1ofVQOcE67RWTnk4f26T_BdPPiAQF54PpTzqdaEat86b4yg3NF8o903gVlTEBq0aaV8zRW_CJnQhnq3j_k3JPVhtiz2EXYUkWnIv8ApDdJ_ZQa3lxME1O_4f_nR0sDq216FKE9_Bjwa3iqIxD8awQFommOX75ATX54bFLbDqTXnMGQvrSQ7gJFzae4QSXv2jlzqZ7nKiu7xGuZ8
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BEtH32uVzNR5AZ7I4dHZF_HD4ynN-PiuMnBgeKctYP8mT28luU5fpdMxtJj_67TqmF_NJlbHBzt6di7qbkouWDIJ4XA9fnY3StEmlqJqO9wrpiiPePITSH37likrI4iJcakTB3oknEfnXtFV3-3DMjngt7BQBIBLvZHQ5iiKn0TreJuDoJ3cMI641FFxaCEucAwRmLW-zmWBmGRzHYk9Cn0XUSXq6Az0Sm7PdfNQZuxcs4zyXh00V5DXI29d6jYXEy-IPpMdePGg-_OC9axb1E1Up1wiJwj2lytEeIqB2rkOwLRDXA4JlsGUlWan99VuOEmnzEaIwmqMApFCEAO2MH2-uZOyJ_B1WnIe8ORrNb1brewZSJIfotqW6I5l_m6_90bg6DZnff9nEwCSQ8qt45P4p49OyaOq9a_L8A
        - kind: previous
          row_index: 139
          has_previous: true
          token: BEtHiQnG1SjwJv2sgB8dIjjPetGqWdqNZ1u9PYIkhKFWQEFd_m4kfkMCNntCS3ky1866o9xueH1gLFFb2TNi3VHOUCKhxoghtWHuzBYf3EFEpeXwicHX7FOxK3OueCDFkMRiPoZD97sCfntcHNEHVjgKYFo1kYtx6FjCWwSyJm7w8YbTAtGyldmXh1TxjAvwU-831V8nrun4pGlkKMz4phowM43apGEDSemrfN9NMwx3vg
        - kind: next
          row_index: 298
          has_previous: true
          token: BEtHoLUarT1lfPSr4ADovOJFc9duCG9Z0KZns1yX7IHcYe61H3AB0Yh_HgP_y-utbDhxn85NYhIajz5oEw8NGtKF5W_DO5fYYPgrQxQbuTlwW_NZ73zVweiUAMWNTKqL2cg4SLEHHLhFWjSUAGynG5lEkvZXgDucpwFojy-4NLIRNrMghhaWytZCsbneYc4RBQVNp00lCW_scC2zKFqaCwgmvxjfA1XxHcDz1qqcQ3CTowohSwAsB7ko_u1KYx0BJPMtXTOHmNs
        - kind: start_time bookmark
          row_index: 50
          has_previous: true
          token: BEtH7llH7ronWWEA2D9LqGmBKAjAPiF1L5E29YENvhGhvUwhR6XQmuBEQ4np1fvb7oW7rsd03I80V943xxg6ZmkO-l5ouZvkHEk6a6HGLW-6ONZQ3UFOS5jgbBib-F2eH9-VWKj2zmHmF6yU2zdzNy7JGDetsjaodDrw-CfotCqB3hOz8l7aaUtecTBFEkzPkz1yr6W148Wdlm_nGtEXulWsn492dKo_julCdutkiZTs37EtGuMu0GIwiQM1h2YF-6YKUgVtSHNDInf7x9ge6vyq1zYJoYxi5ne_PXr7hsWVtzmVIKlZSaEqhZVht3kSyBjTWYpHzBaBl8O8ZUK4peemnFVGoH3Oqh4VKJGcl0ipxLpLlAm6tZbMFZ7WmYm7mMWTOyan1OhkSsuJ_CTZvA
        - kind: start_time previous
          row_index: 46
          has_previous: true
          token: BEtHH5v8YYcjsK6kR9lU57BD15jKhn6WmWJ65JNf59lf5cWRvtYnWjhvCfy33X4O8XSNuGuPbE4Suxw4btg9mNjWOGnRp-E_GjsToJ9e8JLZtrXatRzsWw2PD4zc3DfVXvNbqzyvGObnZEwXawNmUsMC3-44Gi6YO6NivAoCzEDXVVuhKnBYEbnM_A9dlXx5r7Pz2U7PAKiNfyFxIiUDiYOTYXkjz2OY_r3S0pWWIe2AApY9nHpnwzg
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFA14H3WfNHojG7-my2LGDVj7W3xXKmdcc7TcScwYqAXiZzY-F2aYEwgHv8yCdhI5Jk4rHCg_95Bnpe-VakF_0JwZlc814N_Z5a85ay15n9R5deuwqyk6sSOpQazQygKlN8aIxfRtg6UtjaJxtff32QblTFcHSdXlVAHq5fJr1VICs-3rjm38Uz6hSSvXnN-_XxcXypkSESlZQrR5_gGUU2KvwiVHm6mTxtbRpg27R6_tNL0amApH2oMdQi7sKsmQPQnXpXY4BDYIsWlECU0n30ia6kClK0OII6v02hNyegmtClNo5fIIupxRMSk_KYwL381MVag2ybiekx90j1x-7I597OTCKICEICmQRlSuZdY59yg9u1sI1g3lqkTG0vy5eVnwTxCoid4aTNwFfJ-nGQXjycEaPHgLVlCxLdOoQgwIB2oHKNPCZwi952xzENuFHUZqRHYQTVyaUT0VENgwTx-DR4NDXVrtwIF-G2j5NQYbtUjERGfWxzIn9b7eHCXu0pQj5jLAjnf1F-bwp2OixEqTIwslnDgmbNex6nIfoKTKYmTO_LCMV3BFAMJZhaWLx9X5NdIZomriq2eOrvHeLtdjjR8Hm9mw78yzYc-1SbVvCNS2mGO9oGJ9qyTSeJxvi28z680hqqPFNUI26EsP7TnZ2msH79SKX6bpOqH3oOhzF7ewC3FCwDX9fX4mD5IqqnlrBjMt6d9yAx2IsQBJsbENq42-iWwCgqQamNTcxL1KdKGFmLgigNu4CuO1kSz1mtizfYpVZujq1J1OyjzjEIiirF8ZTjP2-b-8wrbU5t3EgsA7hG--kZNE1CLjVpbGxm6UY2_Vt1hOKWAkYmQul78pack1FiB4o2T02MB2uv3u_RzdZghj0Tawz_2TJwyBBb-MFjj5eJQlHo27oL_4njaYLo0IRwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BEtHQCjaj_FCnHjEgw09wPz_qeLDynPeUTQOkGS4Y9guQfYyXCvMVDYtw5z8osTRbJPsDLXx3ldpSvK8f69NL5lJh9XBdrXUm0dvaik6fJIrQOjMKKkZqexTjtG8kvGwyga8FqmJSFm5hj7xu5I33vYzbNQrWCD57029E0zCq0JCR6GBdlF2eft_nmmMXl7nc8Y41RtO-2ikDPHksQrh7Q
        - kind: bookmark
          row_index: 194
          token: BEtHv-oTVvPNG3o_E0uwyjdrG6OW1vimXRQlt5qxS0GHy_6Btpec5-NxBEL60249fF4hfFIprZyj_c5RfhX6esy9MPPNrDEkP9y4ex7xDHiFfEbGEcuf6poRLVaQxOZo9mZuPVqY_yHJyCjCqksa6v4NGAOa5Dv4B0vmxZzmzcH8eIvVs_2dClml1o9PGW-rgUox-qUN6EWa9UtmA5S5xIjRPphIGGTYcRMOh-n8DA
        - kind: next
          row_index: 405
          token: BEtHMKEUFyi-Z_nIsc3wmgFy-7MKlny0O3pt9SAb-iwTxgQM2nW4ITbol8QIAjyb0e1uaK9FPyhS4hJ5svtGWVU2pkIxEu4I1_i2jKD3X4TzPJHd856eLwN0OpgnaQKa7TfIrseb0SyCIsiTMBzZuv-yLmuHubsblt2H3Ng405V22NYRiSaV8_ezVPsQMU30HKQenTjfI98agnEicVsgAEHccqkj36c
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtH98K9uxMttE53aNl5Aln1z0xA2DZpzOwtD5lz2nxajivEQ8aOUaL695ASMJ2BRHvidoByFWCXIkndVbl6LZV6U4EWdz88Ds557nv08gEuZMmyw3IDzfBbaiQVwxfcXCyb4UNXnmiutDaUtjr2ByCDmUCWmqdm4gFVSO38epejMbMMpVLBr1Ur1f5FKIdVNBa9I4FcrdBi9NrOWGEPbJxp2svE1CdA1BQiF_dK3g
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BEtHNWLxhZzVdSbOqxd9Munw-iCHs9Vp7c8lgN2IfcACEv0bpfpeJkYTmgj8qk_C5e7N7oT5N1DZIpEUYcP7YTtQ5Sa-upkMhYeb35Oj1y6GrL_M7AZDFQSexh-T4SjcqwhTV03vN78H2nhQMvuVOHf3zj61X72ew4wDXu-6KQ_kJKHQK8zVUUxSZooNLDAkOJcNjV9Q6gWrlFFdnub4r4c7sbfznltXNie2sDyn3ceUQ01oD-I
        - kind: previous
          row_index: 190
          has_previous: true
          token: BEtHNLVkFJLGrBuJx34f75STTDmcqklwk2RDqSg5VH2lqakeKPXsV2p5qXXSYmUVYA1DvBcIgYGrmITC7MMVjj1Cx604szP3XyGuTpnuNt-cxXsn8Z8jp3lWt9ix1GWvSy5F1Nav9aGnRc9AN1KAbKcQ5mDt_7YuXy5MaTPc6c2zqlpmC0r-7_i1oqCEfeh2VQBVSMdXLfLlm0y-oKml1vGTQ6GpxsThxdMRm7nPZ-Nmeu92g9g
        - kind: next
          row_index: 405
          has_previous: true
          token: BEtH17zrwuwJzJ8Jl9XkjJWai1oDBEU7Pbj7qeNx-bHzERbVSSidul3uKDzn2IqX6Nv27mjuFSUymE_DIwM4Sr1afkAN6XtR0drV3__1rQ0K9FfTmhggJ65r5CcK3OmDIFMhNFh2OLJledqcWbyMtgpa3KP9Yod7lzn2BJ7zMNqfLSygdzx3rv25G1MxNtLptJXzaIAoUpPWmISOR7QhGnRA1rYbFhmKMOJNBauvuAwzapjrvRHKdME_zyym4s4
        - kind: start_time bookmark
          row_index: 379
          has_previous: true
          token: BEtHJ-fXq5MP37koVLqh9_ZCt6Ceuxufai7vLsIZvoaEuaxd473NsewrcvUa70HIw7napex95WOWJhgCCb3yeKR7Zn59IvWzwvDlPLGQZAqQIcH4MTos1XwFGXIhnugTvgzsdwfiTn3s3ljpSdeu-I46FolMYElJckMqLpRmJ-x1vmGLB11dW0e-d88rWU2TLoug--f-xiB053xgaPjGnZE
        - kind: start_time previous
          row_index: 375
          has_previous: true
          token: BEtHWAZHjBa3v9BsrkPL7XowZejxIyp8V0cjhDruy4lsifl4_N6pzKScaB6fzgkFJVbMuiDvZjqAtff-HJSg-WigSgPZqFU0kHRAPEYs0xvv8fvfTKsHHkrhc-OZUs4hScEI9HkqspgxEUQrHB5MODSFX5t8gBMwsS5YO2yR7wI5u4vwc6TKjvmP6DVtYHDF4jnUEMvaXJYFX1ygvzVqe0bl7kPUKCCoEiSh
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BEtHW4DUWCP5hZ04uRauIZJFiJNlSxkSQkxR-TBKccG3SFPE_RDQtkLac_4n8FlGYoLnHSTveu3Od2plVUuDn91kzk37GW-fhYI-YhsQEUovuOfIYX6IqpodHnk4apFukE_M1EzmWBGNc1g-FLwK58OXTChSWtlXbwPtGncvMnMQMLbqkI4n6qO5BAdMVEijzbD42PClaYx3UwptU__8NFkf21GlgZfMPqS0NYA
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BEtHhl_ZDOlMEe2qO5ygqC1D9p8v2LLSzxPnBVcAu-4XLhGJ1kxQeEQxnRzukghp-NIqTACPUN_BJd9ZhodeqACbNRYplaH2_zRFgxFSny1dQEUTkTy-_gXjJZ04it_e1b9vzbdOD1adAjHZk-KOvcvCL2xdSsFUdvGo9zXE9XVLqoqg4UOwdVBtxci_EWSaK4ERIyIq7uBaUJWfiIzNqllOUbUP2qTsMkRk4_7JhbaJubpjzbQ3FjeHLepBuHkd
        - kind: previous
          row_index: 190
          has_previous: true
          token: BEtHRc5-JuwtLFAdVTz3rIDBVNnvVPsHkOCL5y2tSAxdi19kT-5-ltqWcentnCwj7ndEifUpq5zs9CefTB1bOUIYaGG_DpDXEqb0tU1f7AGEXNgTIWoJDfwfPyJ_0pLU1pDgpUoT8126KblvA6d4DJnr_pfq-HLR5r-o24QPP21syQ1EktpD3eoUK7rSi79yKQ9mfkN-Qhrfs9ObxlQqG2WkrplkBiw
        - kind: next
          row_index: 405
          has_previous: true
          token: BEtHWs59NN6jqSOfHGbNsGmq4D-lcZ9Ipn5bAT4xv2sVmEyc5Ds9iHKBzdPhcd9Zd3nD6494zU_1VSY83LD61wkGmMYmAavzqoabakcbM5w3oIiFOdUJWuT3tjvBw0Q3Nm-5qpCs5H1IWCd3-K87wvfWFgiel1FLSmqG1i_ACNoFfzvlJPtHagochGMsNypXBl8QA1mE3Iu6sU3Bn_smClP71CSOCMmPcRef
        - kind: start_time bookmark
          row_index: 107
          has_previous: true
          token: BEtH5UXVXIs892eWbkkLWLbJyXj_YjZ71CDhpt7skybCpz1GPPBj0yAn7HKRbPOWc0n6ZYDmfUKqSVWVm8fRpdnXBp2JQHiXpuDy5dBu0BTxrqqgdR_3_67AIm_BOft4XoY3wUcNWBrgpHMFCemgMhqGq-31AEppeyZbmZWnR5Kb7Udr1Q7GyXoeUil2oNU1k2snuCaUnMOj7HEhrGbSThE
        - kind: start_time previous
          row_index: 103
          has_previous: true
          token: BEtHNnjH__lRP0FKlWY1zuFjlenJzV8JWwo9nSki6I5PABshld2wXQPQ1vzTD-4cdsv87-qXOBtHOC89zMHk_dP54SUJC2WmaXcaUiPAhqy6oPIp9i3y5mD-UWTNvJNWzxLE4hHiRtjNt1FfEnr6n_IW058alDRG9VV8Hp9HKDOnLn0L-NiK5_3teTcw0wIX4g7stQB7QaBKkmN6KDOW9OAmC3wzT2Lc
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BEtH4oJymu8KnTSuTXsNssWr-8dP4iyoRhb5cW0pc5QT4lBximRnhFk79D6z03gCHyBFtBFtEXBEcZ5fRKU5ASKBdkKeF73Isu2ndwtlOn4Wcg
        - kind: bookmark
          row_index: 600
          token: BEtH-NhhpePvUaxeNnuBi96SG1XLn2QmdYn9atoFiTquAFwnBIwNEU3NedQvvL1x9C6p6MgoLRbA4XwB35qOelxASV2pAWjsawkVe1fI1vNR8BSWivjKGimJzJOoqIM0ojftG3VnDJo-OBY_6VB046H1sil3aiJUdf9coaA5otrtXIMsgoVt5yK7kWodWlWDQUs122PJDBzdfrjWvHC4VGlTng-e_GKuAT-xmcPfCkV_RWCWXX5Dos5-q--JjdtnEraIag6X9kVfevYhUiYqVdidZ_pF15k210VOv9dCbe6lGmxAJSZ1srcgZV0l43VmvHiie-GbSz1oq_LbfISSwA
        - kind: next
          row_index: 1250
          token: BEtHTA4Bipu2EIeVowPb6q4fkaJcZFu1KIDIheN3bvLbx7YWUWJlHy8Q97AyYPqgVqzw2G1klVq1SSWw8RJxQ2FGh9d76T6gb3obExyY8U-GTPexTdPoCYMuui78WXIifbZzDdgkupsFh-gSDgNDAZca6i_ciuRbctuocMjv24cILI2N-dVeoeTbVKihwvJ1GxhGvanIuuwY_XSH_L5G_q4L_946xmbTHfFt3IPxWw
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: BEtHJjDmWJ-irhXhMSKNDp5vApYfZbDSxwid6Vt6tV98ufC2Wc7n5e_6TufpOv9AwIA5YBS6PulkHa0y9A7Cmly0q69VTlPCzxGtNNDN50CtGc1uFAsdjnjkQodiMRM
        - kind: bookmark
          row_index: 600
          token: BEtHr8TBSqV0uKuPDR0X-GP8od-Tbhw1JDc5nmGPnm2JH2LLFWPCcd9py3rdgHBv2-V0vmHljS_UcVnw_nJR7WuusjVeyGESfntH9WIqAokTeUBeZmREGsxzH-Pn_WQ8dzDcRyfTKlerkKJ2W2f2-ujhp45wkYJvnpSBsHGWpb9QSxwM14aTHomHf3jSHPGhxFci_O2e61oOO4xHATZV0oT7E7rOZCxVwWb3vR_DkeH-d9SgT7tyxKnv04tCaeCA7noDowRxmIsbEPbYT8vn9Y5Q1Y4EmDLvAZLFuFSEGYiaoA_78Ibw_s8
        - kind: next
          row_index: 1250
          token: BEtHSecdbr60CxzZ1tlaPsj1mDYVnuxGEXeOhm70-7nDJQ45OSnxVOjJlF8LZPib5IBwrxvDjs0hiLT3FOsFmsca2NK5W2peeVxLJKWWR-Y-MZAjabTXTRSrwxGAf_XIlRWvH6BB7EbrTTUvD-Z41oYFtYXe8XaILig27wZ5NlzhuUUKR11s3-2WJHiaiqEN5ZPwCm2egak
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BEtHrzKZHgOAdERZ5AfBbQSX_X6ZE_F9SzWgG75m-2yJl_JjbiFU2W-GDKOc13SvAUQJvujr26Q4wfwuM5eX7GLaV6pFi7i6IjoZ5e4FGmTCMIyAJaHgLwXg7Z6RTRc
        - kind: bookmark
          row_index: 600
          token: BEtHtxJszn1MAK6f2fks2xXPGPmPJVcusK1QrxEaJM4oN16DGBo2hFoS9gLhulo0ZjDvogQ3v-H5RJ3hqp26vvVxeqzEiHsP-4nWp_Z_t4WynjXcI_yHNznfOhL0fRo-MizlZWFWtjINJaITFnWO-Zm7QXt0JLGXRYm7t7ZT3ZnqX3vqV2hjJu5OlflEF2Rq-lHNUwaVBVioOCWD_BxfDTD9jx-aRi_rXLffAipOZmTFJu1aT0QPbDq0yr46dL39lPoTo-N65TSDPjZJ_j8idX1pMXV-X6fRcLVFxNiEsSX9rnTXZL8
        - kind: next
          row_index: 1250
          token: BEtHBuxj3CIflmtHzdv01yDNGyAuZMjOBQq73j4RprW1SwaPJ08fnwTS05EqWGr6JYC-0pPy6xk7u7wFmV1tr_DaKL-jLXicwCKL9_7UltyWW7XKyxN_kWjYO290L1122VwCiUgq0799LsoTHT_yx5EeZ-hMRkBh-BMFNgopnkf73Qb68VY3W8I4r0eozD8_fBeOEzMo5Nk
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
          "started_at": "2027-01-10T01:15:08Z",
          "page_token": "BEtHB5EJWq9wgQ3z-A7XhgZffUDz663XbBI9oGKSyi55HIqrnfPTRNjimfhHoR2FcUeFLyU_WQRrE4Cuhwgt6YlUuX-Mj1x9tiNySqwCWSdk-8iqr21UOCZtqtFCkr39FkQS42U8ZfRvwqaGFlOQe4MGaoiOuE0R5NkmOawkv2ESzaOrSrd2vwZwt0-TiXxulNmm_2XqlrctsimmZpsDH8HOecG6fN_cjovaaOs1Csj4e7L0Zwc01BlV-t05ZfopzG_ift3rbWI",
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
              "server": "http://127.0.0.1:40023",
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
      sha256: e202438326cface3690134e348d3a0f89ccfefa3a88d0954efa5c18fa8f7905c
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
          "started_at": "2027-01-10T01:15:08Z",
          "page_token": "BEtHhWZp2Gm8QX38-2yx4h8l_iI_2_L7XrymQrbH0mbJjV-BtR0kb8I8nhiQK1NspNpfqcVrh7G1szFL-igkBTByDYBfhAYEbvVCIekt8rzDMIiglKMpweJBZKVhhXmnKY9R3QLdHLvzP1wDJQ2UYAYif-Cj8WzAtiEjebzkHFK0QXw2fB1qz6KD-wmCqe5DScShDGUbc7TwiVVbg2L527-b3RR4YGIdrtRmw6MIXupRk1lV5DAd3vgy7yHI9POCIRSEEgiiudUJpwOP_YfpJ7SA611oGA",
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
              "server": "http://127.0.0.1:38975",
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
