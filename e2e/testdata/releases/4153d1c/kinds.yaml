token_key: fsk1.pMrvXrYDSi3WM86grMT9bsmlaAFJ_nfTTtoBGWWMkF4
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"seekable","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":100,"name":"seekable-offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"seekable-fixed","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-short","sortable":true,"type":"native","url":"http://source-3.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-ties","sortable":true,"type":"native","url":"http://source-4.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":8,"max_page_size":200,"name":"seekable-shuffled-ties","sortable":true,"type":"native","url":"http://source-5.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-untimed","sortable":true,"type":"native","url":"http://source-6.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-coarse","sortable":true,"type":"native","url":"http://source-7.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-descending","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-8.invalid:80"},{"cursor_type":"keyset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-keyset","sortable":true,"type":"native","url":"http://source-9.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-projection","projection":true,"sortable":true,"type":"native","url":"http://source-10.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-long-shuffled-ties","sortable":true,"type":"native","url":"http://source-11.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"ordered","ordered_by":"id","sortable":true,"type":"native","url":"http://source-12.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"ordered-offset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-13.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"ordered-fixed","ordered_by":"id","sortable":true,"type":"native","url":"http://source-14.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-by-time","ordered_by":"time","sortable":true,"type":"native","url":"http://source-15.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-keyset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-16.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"unordered","sortable":true,"type":"native","url":"http://source-17.invalid:80"},{"cursor_type":"offset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"unordered-offset","sortable":true,"type":"native","url":"http://source-18.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":24,"max_page_size":50,"name":"unordered-fixed","sortable":true,"type":"native","url":"http://source-19.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_page_size":100,"name":"unordered-fixed-offset","sortable":true,"type":"native","url":"http://source-20.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-short","sortable":true,"type":"native","url":"http://source-21.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-untimed","sortable":true,"type":"native","url":"http://source-22.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-keyset","sortable":true,"type":"native","url":"http://source-23.invalid:80"}],"token_key_file":"token.keys"}'
walks:
    - query: custodian:carol
      order: interleave
      sources: [seekable]
      rows: C8M_OhKM_OTbkv-J3PX1htEr9h6cpXJzFEmwLbzfWmHVdz7Lwsg5Lxq1pAFRcOyyyYQGAX6t0YvGdG2yqojBJpBMkmfTG8kqLtqXBlYW_NE2EEQzROYXTQXKSkkyyyycGr5uR25DkiLizjPraNL4Iew7iivHvpEl7UlE-aD6zK5Z572cdlfnrrvW3ahZG4Gl7V1nGIMz9hsZMF9rr1Tdr-1xw2P6f6vSTrGxMfHE6tfiydAf-VEUbG2C9CFwIkWp5mqIzCu-Jx3XuiuUkqSBGOrEScW1VyjTDRfAjyKIPxobpKgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: AsTI0-N8vC2Gtj-3dul-S19EWi1Wl5998b78lIMbUPPN2_VAFeiHjRM5VK4fcplDJ8ZgcWd-_2WwQiEbqldKfsAm0_rkeqdKl8lJ7Hz_6h8zh9pGZwGr3RPH9Zia
        - kind: bookmark
          row_index: 202
          token: AsTIxk2IpMSMehNyU4zflfpxZipWTBhHP5XvSsKC-ohDMTuVAQZzqH-1onW4vzxnUjFj35aK6UmxDVtgqxsravZSaSe1tCUg7x4Lkr-ykahIaNmiaOY8f5rWrxDeHQ
        - kind: next
          row_index: 422
          token: AsTIzGXWEdZK7kKQjrMwti74WKVHZM-dIwwh8FJ2FvOdDRFR7oA7tImDdSTgOGuABhW25ddZxIvlYGLIk1sF7js1wzixCNxqn7X64etvw1QQ014vm6NjyvmeAo124g
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htT_ja0-C4MgHwVdeZstR36QrcRsgE-UAo1WUqaZZWEr9h6cpXJzFEmwLbzfWmzF5EniJCghpUifDXYGSxGaSRb0YDpAxSTdUvfgf8HVdz7Lwsg5Lxq1pAFRcOb16RZnGSQGFLb7HX0t8xGEtJHJBN4asz0Ixqg5KeyyyYQGAX6t0YvGdG2yqowyH85C115AXll9fxznmTaCk3kBHvexmSVdLFDL8djBJpBMkmfTG8kqLtqXBl1q9ZuJCL8HsiUMJ1yy8-UI0chUE9M1noVqHiqqkbYW_NE2EEQzROYXTQXKSk7FpxxHc0SlyjaJMwnkgeBOdaoGqK1rm36eyIJNhLkyyyycGr5uR25DkiLizjyZfzYXIMI6ddHFHhDY7B1CbNApuTKJP472R8aRzWPraNL4Iew7iivHvpEl7Ua7a4gfzRvWK776e2eTN8U9uz5smXDRAXZ4twCi7qlE-aD6zK5Z572cdlfnrrWoqXw4gDY52Vn_xrhHFF1J6Y8w8KcJKeOdnFgBCCvW3ahZG4Gl7V1nGIMz9hzXzHTvu4U8hqTaQNhvlZ5yzR93KvQP380jJd8--_sZMF9rr1Tdr-1xw2P6f6dRdEIoWeCpSmDIFANvYSO8vSTrGxMfHE6tfiydAf-Vzz8DTHTziaNjeKK7iczSEUbG2C9CFwIkWp5mqIzCH2cPxKRpsobuvo-ZXetwu-Jx3XuiuUkqSBGOrEScYl45VsjFip0aW420uNp3W1VyjTDRfAjyKIPxobpKzxPmdfLmOjR2wBgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: AsTIKbIjf6vA0UkjhclCpUEQ6IR8yFAmQqteKIy3fzG6RiKP67napm5LrGKndlBrqn1HwndttNNlQbrHVMkGmkQttW3JVKzjk-iqF63SFEXaBQ20GXq3jPxh-LVe_PJLqI8i-L3iPcvfUHmc0_kLL1P_u1rtncpVSRBnDHK5vgkQISupcpB3eQC9XIht3OFgRpYMdO62
        - kind: bookmark
          row_index: 302
          token: AsTIduG8k4PZeL5ZPl63zzEFP0c0pGpQegZ6jXMmoCs5AHwHQWjDV5CThsfbZ8ZA7dmAGZAkkgwrauFqjNtKqHQcwVNg9aPTbDUOvcque04RZiChdYOe9auXq_dRMwgE6-BVl4uVmFI-EZq6BM_VYUrkZ5aMYlOZ8stt5r0lky-7CPqxyypaF0nqWNr_McHXOAqpYMmB5zH16K2vEQ
        - kind: next
          row_index: 630
          token: AsTI5yfdS7sqv2T1Z9n1FHWLY2URCwnyWr_F9Kh3fvvZyrHvMnL7yFJ462qXgxB3ZltisIGihnJmDazSGsEVv3Z91v0L5Fe_B1aEycxrFRNd8F2_JspvW6c0_6v5rsKxhJD-py_3l_v5z_IPKm_YYEqc1qZelumcLtrGYPb2
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTI6uxct46NznnmDzXXgq4_OtaVghN2IrT0H90-lD5xOcy9WE96ODKRL1Qplz8UkwajP-NLqgZffvftipRM6wvhOTtGB6IkRAzQZMPUvqWjD8D87uYfkUTAKRviTJCT2tfPTAhReafxnj_w0YZgEMTHL-2SDPy7589N7FyMM5WcPNud-BFnzrBR8bJrbEeJzlfzPF6EgMTAfPksKzUKXJ2a
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: AsTIFJC-AmAHbnNAWWQDwIc9mSTqTFytYds3jHrK4jBL0yk89-LhFMjK5JnijA1vDMocVGteUT792KCZIAixCWVmjWutktn0vSiTynEFS0BQKddLpBYDKaGn4q9BYUWyA739Ro5egUArux7h7F9Gttt5r3q1_KCkQV2_DOjkeK6ItZme17Ft-nLLY9A2bil-HKf3qj0W66E1ZAwl6AkVcvT_AtP3Wx1rmLRvcZgd7g
        - kind: previous
          row_index: 298
          has_previous: true
          token: AsTIqOpAUBI8PuZG5HOMi4Zcp2_rJnLUtSVZWDTkyyP8LL8SqmnU_sxkS9DcYtqfbbesE101Gm01jYcd9y706hqWUoF3E8pmsUe3c1tH42kIVMYnc36BgdJixhcPZ8BVc0-sdvaN1ACpIsruw3W4PlEHHOlo1jq9kjIWZ7BMSOiTsl8t8WmGcAAXkZf_LXrulP1GfHhjVOKRmosMYS0
        - kind: next
          row_index: 630
          has_previous: true
          token: AsTI5n61xJiBM_DoGt4EaU0oM0077N-8ThD4r7uAPSUUQn2zIDZyc15jKDdrqz97ykRMWteLEwV-UI7M2E6fhKaEklgcaQu4gRVSnHvLpaXKTA2aOf3hAYFbHWgTZBxIHN-fol4EJJjluZ2rpiPC9VZOhq18OUIZiR1qJ1e1-F2YNE5_EzZldJsa00wlAn7HFtvwqoNT9Cq1eSDa4-tKd4YFgF3WboiT0DE_RRJ2V4I
        - kind: start_time bookmark
          row_index: 742
          has_previous: true
          token: AsTIp3HnFhxZgHIzaVtFbUQqNryqtPoiFLNagvHsGW1H5H9me82AycLNz5Ch5HiC8iibwZczmsy8EDXmdgpKMWC8ha-To4gDqAcLT03_vBIpw02UPVoST_niwJSNXRsa-V9VPjeVFHhhJOCIJ8yTgyJPgPo6QoAN-VNexdxsIAklytE1eNExURSohcZ3EqUNYmpbDzj5
        - kind: start_time previous
          row_index: 738
          has_previous: true
          token: AsTIGRsXaVYsW-_1J4Las2YSi_AO02euInuA6ZWjejwpxF7Bq6_e4B65_6rZlxm0_c-GxQVzMIcbgRQzloWHtZLVmHMFFpFaQK1rbUpwblZBF_OPhEJELwcrf23wk8xYMOQ3dwd1EnMorFh8krDbzlo3YcVj13ZEUQcHP5XAe6YSMLb8sokGWl726BdVkBYCiX5j_IUkrbpptz87heTU
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIyiTJObMVIoJRBh4ibZAhhvnESge8uwCKE__YWOhYe5-XI-_MFuLmVXIK9upEHM9F2Hd61JiafNpQyFYC6Hiw81w2E60EM7dI-B3ZnR8nmj8UfsFMIk6K-yUF0uDuyPvOA5gOGYNKsRcK9Td2d-OEjeLc3yujom3vcpdq7Aqnr25dGw1xtaw9PH36YDRtNZD6CdXF-99J
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: AsTI_AZKKqtmXL9QhclfKA47ioYm1_bx8XvJOlPyCVy9eI_JbkBte0Z9-kULm6vVcTv2GijijfETYo-shF0VK6TvFsQmfgBeGJoT_IbAn4wOCN6tmbS3NcIml1xPhvZyJGTKk01oQv3GUwLa_GoBcbOfuJmF8ZkyzLEvGyr_Pf-3GkGBgiUWODfnKdBKyV8hhuYrxljTFbL_bZIjAWwgLmTNMbByyGayHAGKSyvfX_E
        - kind: previous
          row_index: 298
          has_previous: true
          token: AsTIgSEY13lNnoemXN4bYGGJVNR5OaaqsqurAX9NwMp6bUQroWTgt0TOSNS2RlXX2OiUS-Y-hq593bL6L_2P2ldZSEbVhopknhHXraLCraCxsoY0IwP2T_-LyB0gXKxqnbIeioRlsmy12iXU_A7Zyps6TkpSXNtbiutwzHpou1kr1YPbqDZFs1ezh6QcYt-ZSb5zl4na4qTDhpbs
        - kind: next
          row_index: 630
          has_previous: true
          token: AsTIo7bt5KSmWZL4GyvAriNGAh9ieQqY7N4lw1-WShxs9b77EHU14mtFHFXfH4tyBmSk5j2E_3IcDdclpvyj3EqjSGct6iSXsuteE8A4X19-FZ4I8qmhN2vvMEkfE_dA9EGCu4PNP7-jvZXa_UyHG9L2fiYvMEJRIvbNDka3vKRt-Hi6niqWL_QmJakBRnS2r9Kub6h9UUccBAlyVxuwtCkaKwypemd2zd3dPsh3qrA
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: AsTIkra3VmP2aKjvGC-iNccaqZ9cbAnWiG-jo5FsdP2PYO2r1CvgTdEgpQJG-7cCJ8GHD8fCCLUFWAIPNkfbNVTcsj-zN8bN2n04rNvzF2C8Mq3PWevKvCOyyIMmjYsqhlKgf4bZfvewcY6uAn8J8FaxLprp0nPU_RXEJsPw26HWg3Rv3AE1uEiNFjnlWu7xwfxr6elM
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: AsTI27H-tY4BtISyamAsaLnLTwH9a7ACTX7nCdP2KiMHbZEyYVd2OwBQqbRFHE00hsvzWeWxChDcI8fTe_QcjJ9eyPOjPQbcbRL_n-NY4P6xL0fnxux01N_oVbnIqCmcJgDblS2R82kh8eXhHuq3uS9y7Mnj8vw6WRuSS-HZZVYOl_OqkxQ-hI4cVgVW5136bED8NisR0wQst_K6mQ
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIOvmdo8l1GgsiaZ2GleiY3XbORW5XB58Pg7WH65REbY-vsyD-M_my8cDACcwo0Dg31KXpSRXDO5GbiaIBjLCo3YpbERvU1Eqk-M39MtDfzYOWrPJuhLg8fe10pWOJcT_w5pVfOE4W05MxZbC5xVxGxMqt2Q
        - kind: bookmark
          row_index: 47
          has_previous: true
          token: AsTIEPyEgow_F_NxUnpB7fyuYTMZc54xig7KEZOebZcGPLuNOnunyCfSS7vNTcZUU5vMBpNid7tJC1lknmAOwVw0GIJH2PUu4eMbYX4eFyPSNX3nR0BS4E_t0407wZezLc_tcdlZm3YFNzrP36XVb58z8w
        - kind: previous
          row_index: 43
          has_previous: true
          token: AsTIZS1W69fFUyXQSfnApcvNkJ5Sop045RT-4dT_vzjnbNiCcwZapSrVr_R-MvJzmusGQEbXa_BWq1JcevX5qkgb5eFVpavJDJw5XKQbldS1q_Tnp6afNfqnaUAO_WjXjiQeavRjV7ToB01fBFNNDw
        - kind: next
          row_index: 99
          has_previous: true
          token: AsTI13v7zjQ5JtZry7zJbWFLjYN9rYqzDqHTE_wTM9Vbi5ed0yYAI87Yck8-bu60jW084i0QrwESLLYG7wJkv_OrmLfukDBeZRvuGFIiaW2flBmUi_zVAIR0ZQWdhfl4rnlSunq08kn-4bXkL_d6FMIWTQ
        - kind: start_time bookmark
          row_index: 119
          has_previous: true
          token: AsTIGcxgrV7hllddF4cMCHQLEG-TTCP8sf8oh1mCL6MP-EQvk4UGnQWZGNMtbG62QIJFRWnbBj7ocp84Ia9U2wCvBw5icC9B9LDQUTbtlVu7cWq7FZySHzcwCwTXYwx6eOoGewyUX4-BFvpi
        - kind: start_time previous
          row_index: 115
          has_previous: true
          token: AsTI_GrHZ3lHmiC7HKP98CCrbl2-vXkQc1pB1CPZzsFkolClAvf9kornR8uAYnxhzSxiGAXysc1CV9smKZzgkiEt019dyBaFQRgOPsfBENrei8FFwKfeDLKa-_lKiDTufNdMRGb9KDrIxv88J_wR9Q
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP5jaw2qHD2PfeoD49hKoIhnMBD9eK8aM8qgh3HxA3eNxQNzdq1QXxkwLLxFRoQm4aW6lMM4F7dLLAwNRDcF1fEko_iZLYEnrCdpDL3rdyy0eN8bONJ_3y98-0GLJSEVHQeqXOyDysm8EkBTS9Kz7SdRN5vUW5zUqIz9HjcUIQe-MsquOkOPeZS3pPL2wCF2Lf1rhBIOTFhN0kk-3lkfDrlSNlIVmN17ax6Cmn99SP0YemQ4yMmIaN9eyikuaTeFXGYh_WYGky0Oc51HEO3CyHT1a4EWa4TX6H58vCo4-zvR_ydSqSFPhEUsBQigAj0JNPlb3sLyvYA6tfzGBrJ-Vg4HkhE4OYSAi_ycwpJBHfJ72eNPJmUrEqttgNA_372DOXAyhL--5Rs9ISQkk4rHuIgmRiSSws1LpUB_2plMqXFvgLvXiVkh2YB0KHuTpSqhmFmMIp72HquRmqTISyz1kyG1JyBP72WeWLPoxbeAL5idCIUUP6luiekPu2wltk_kkXiPDxrAJp1LDIR2sMVUmMLiCsiGatSAjFI-bJ02HgrD-lw9po8Pd7YCM2EkhU9rbY2i5ziHKgRAVZgm31j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cCugxDI-Ap6JdjoQH5TpKjfT00ipKoWFgNg24Qk3gS1Hr6qgHBW-Slp7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8qd7sYyuRcC2rQZgohRGj14kU9eRn_dXACn9O6pZ-jR2dft9CZjN5OKYPCPIvxAw-xB49_oxn1zJHJUnkbuXWNDZbg6LwsVLMmgMMGULj8QpKegu4m2WgJcGZ5G9JMqLzAAuKDlr-U4GPsnGfzhnKQ6HN1hLhV0tp7UAepaPmwkUPCbuHsvi8ZsLqFFMXztHd4ietaM2K-KGO_77SgUBmtWgPs8uRfE14qXN9KwntbWgKhf9ogben6Z5IQBG2jnA9E0nfDhhAcF81r_CeC41ZjgxBRzMrIGEd6ecfit3W4kopCZi5Jxw89v__vGx1FhntgVpoLtwNIXx7HlTXKaqPZm7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: AsTI6ZL6egILQBiubIJytRwtKLqLhXuNI3mr0SXb3AhBpxG4U-aX9AujQRRcRcatrYqaOziNqtjXLEpPYYDYfgLbY4bpL70dFOP7xw8O8si2YQiFeU99Bhd-Ja9uXVilcv0QfNMNUfErH2VaoH874OvepHlIck9Eu9SfKaZ1yswvTjSfV2BUu-bP4XHzA_dW_xeomsNS0sLJ0MOrkacOjNh5zPrzQb_f
        - kind: bookmark
          row_index: 246
          token: AsTIYapM1bFTfs9HQMYK7gCHcFZtJk2VPZiT1NzmdXhn5bULkVVOZdhg4o7hwPMHtd-l_uYXRb95Gk8KY7odq6xa0n7DUseyL9j93EMk1dYVqQF9nD0G0Jn9WBcnwPRgonwEU5RfdBGy47vP-nxzsjUbAvOKoVIDf9GEE5n2FjmFroNKy8_onpO90cDT4gY2ybOuI8TZoU1j86646yFVUdy3hwFinEbTc533xKUW
        - kind: next
          row_index: 513
          token: AsTILyUb_Qk0u38ZOwstevF0zNWLAdVoIUONP7oO5ZL-U4rG_9bzZLeeN0v8A5WfDbZdKvIXMyl1cIKrmiRZE5niDP7s50NEmQnht7BOP5OG60-20j77_ugTMaexvfS2olr6jbDflO_hkKVUYnBPO1Osek0xhlqUGczNiKt8ZZxNNkyo_tNoCgSEkmjnLGrVvKHSNBl-dOr-P0NHUg
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTITHgJpOvfDIES7v1ec_pZbrz6zs7-7IiBYcxWHjJMsPPPiXGcfcd4A0AYLZrzJK8-NCIwGe8QcwaYFddrf1yGXM--1aVj_iz9MdOMQJRxRODundo9Dgj3Z65Who__DePhag5j-HZgfMZabIbTQvophUjuoUWU8qjslyhlGtE71YVWXZwrYdkjlQ3ZzfI5XWkMCE_UVqhJDPVtNN76BiVVl2AyoYmXMNTJ7NnzAOCfXVhEA6ULWeqFGPc
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: AsTII6WRHEKRxf0G4WHPvHMWREsoNn0cJ9ll5rpBpT-AswCB49It-lH1sUbPKk4f8rl4cEIhkKdvtNhiZlrTLLysLmzYoVQUcwt74NWHjFena5BYu5pgNYIymFlhE7pwJn3rxvL2lvDiF-3uAP1IRUoj9gXzPzshIPOgjVyx8OCQWq_8inyFWhG2btFuHVCPCJbw-Y8KhDlgRkwIY8dKeG5cFHcvA_LKRzgbWEppa14dIUFLCcN0QMtbRF76
        - kind: previous
          row_index: 242
          has_previous: true
          token: AsTIIhVgk5BTO8FinVqUH1KAD3oMuyRPHFQruNaJPdo4UOcRcmTqzsZv3EV2KNyWO0BoKnfFoBq_Jy0nzSXHvH7pbSmosirPFA5_gL6kvLORlftcae8-axUDt54DFcR2LiuUdjoFzhpSaJ4aokz-TGaZaEey5V01GAu6R8PGW1Gem8d8SHEfiRbiIYB-sa0mio1H2noAcMc7SVvL_Gu2HJ-XEtoyPY65i4KKvVuF
        - kind: next
          row_index: 513
          has_previous: true
          token: AsTIklN-EtiWY4KDw4xUUcVpgnNs2rqecxG6ettE4b577LEYSOUfqQP0Gwwi-Fe85yDcydeB3c-j0BUt-WIGpaIxwg_YUMjmR45uiR6oAqTjXC4vcGIjBxfQ1K1ragn-fXMNbCxNZ5nid7P7zhOpIDjuEt0Mf9bgaEsxVdzs5mlWgAvorWSPRno-85f9Zr3pfQayUSqxDpd2R6_Lw2BcN3wuHChJM-wf2ptFs2l2S4mWi3v_jtEI52f9xW93VRz45CY
        - kind: start_time bookmark
          row_index: 606
          has_previous: true
          token: AsTIJTJW9Efcmm8U4zq-OnOuCUT_gmiyXBMYqftlmQNWhIOc1S2BYkBsTF1myk_tCbl9X1uH7al7CSan-Bys_7CrwwTG5n99uPr4LCpU_-D1G_-rAXf9c8iVxFnerjk6X_xealHBn6h74_4eoxNrSb48IXYZziD4zyyPtsekaVW5FcwlPsD1rgn1MNHgPGt61gRcdz1GcItMp5gKEE-CRD5zGBcYZA
        - kind: start_time previous
          row_index: 602
          has_previous: true
          token: AsTIDfP5EORslE78lIhqjABpv7eWQqs8XdEkykYaj1tuyvFktxQMXBGie-Gqk26JShMbwOjW8Hd0VIHLnGFo2y3s2yT0JZfkyD1w6C3GDXVo7PLEQHgr4jTVA_7bL2edL0qeTwTGdZeC-sM9XgSDkOMrK79e4CCd1fWw59ThoCzYyNb9qZa2cCiFYTrU129Uh08k0OL-XTelLdDaoKYzeZS7mC6PAZkB0XLsbZM0Nw
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIni7sFovCmXV8hjNqlg881GOUVtl1Eep8j_ew2stR5xKAWkn-duNA1XF0MVIIzbJEuectuh1zuxd-BexIkJeTNRrZQpPjx07TDK3qlw_WxNOIoKz-oJEzYJLnj07_zxU2YfdZgYVWDv3RhxzfcdJgmWivn3YDi11AztsmflNe2GSFT-t0r_7vQi2AxBeJHX6IFJN0JmPRiWM_kxUKQ1WNlDE5_Vcr_l6rf1v2QCBeIHFnYqlEriLqpedl
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: AsTIwHtA7zHHO7I0FynQXBBEPnnLL6DxgQ4dh5sXLnQr_7YzYxFNxkFUOur791rtNKJzEDrAZ3bz_k3WTPDmwAuMdwmhFohgvVOfLG9TFxNd_WwIOaYq1_MPjwzmp_l8k8u7iWAAoMXzDxRhwgzskarD9gFQaYjygfpLSzl9OY2NKhsC61Dyvnzg8ERkbZAPLDnt3ah65Zqh4O1wC2_aoyDFyssr0kXOrsopbmNApO3XySRwvu0icWsbxLatg8bKEg
        - kind: previous
          row_index: 242
          has_previous: true
          token: AsTIouCQBO6h838mJm5BbqZzHJ0dClHcAa1qrG8k8Wo3qWmXpXzyNCgslrKi_U1Ftzf54noIInyqPAHWnko_plfWIgUYmUZ3Wmt7Hu9LwZn_ydfj-HVOq8GJPIpv4u-kwwd6JC4fmQ43sC4jlqwGYSxATm4UXi7-IIATzMth5QTl5FLOoJUk4NqAnoHtMbpywyEDE2QrGiCR6zDdKLGDECx_1mmAM3Sr51g
        - kind: next
          row_index: 513
          has_previous: true
          token: AsTIrEEHm1TB0Qi1WnRU4t4VT4JCNjyYyzjuJBap80CkEB9ilQeE4KXgZ0zcWILTchUfUiGwZ_ln7s3LQaJ8ltrbCu0JdGshrBby5pKun-0SkjdOAbYwKcgaKG7eW4x36j-Xvk9CqwZrWbeiVKkNL6fst7nJlxAy0lj63r82Jt0yQzPqzP8byaHzNshgVTqBXb1dCklRpyj2iLxRVYanFC2hCVCkX8aZ_5_TGzuxdCZEZJ9ye3wrJaPSCpFzwsT65A
        - kind: start_time bookmark
          row_index: 10
          has_previous: true
          token: AsTI5C_R7aUjwfyMg_pn9suWjudxcIS4cPSrwLRbVqWQy4_eArPn2170pGOpg5Bznh9LN9qJeS2qHStOsmd44Xlu2pc3GdaCyjfxf3DOqonH7iqfj93o6_FgCk9l_oLJXmJVCYB_DiI8LDKQ7ImBF3s4ikG2x_2jhNvNNkb93NZkVT__n5f4OdyM4D6uP1QPo7cgXNmClxnh7j7S-Zjj4Lili4fMYg
        - kind: start_time previous
          row_index: 6
          has_previous: true
          token: AsTIOGv3yFVeEKHbd6WE1Aofc7kvixllV1nbRJGPl95AbrNa63ZINoeThDe0_OGzIcYY45QcpE56bahpPs93LfM3iCgWLs_xQuhJ1bg9Mq533JmAn3d2ImLjkHYpZQ6qvk7zlD_uUxqIjvoVbuV416w1yak4aL_-T0fBLfdN78qmVUAyD5WZy4Gv9aRr7KdkGLUtCgb3itKlpHDvcFLOL2QMZB7NGFRwY2kO4A
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: bookmark
          row_index: 0
          token: AsTIs0ctjexr4QctwzM2XJheMokvmIdI4CIGachqZfu58n5Tn6wrOmrBc3aWskhXSS6LiKJWwTkGoJazGXYTEIp5pp8xBYzkWjQf3flloRP3F6SoZGtNMYq2YNtvw5O3VPVYP80c54Yvk7WLGQ
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: AsTIMdTocDi6xrlRN5_Bbg_L68NmEfIB_lsQpkBz_fegt95iDYAcugxrk9S94ZTONrXoCio4C65qLJ970YT3grBe53QjEbEkJRCiSF4EYUBsr0oYlNKMM_jI7jp9_mEz5VswRYisRJppCZI
        - kind: start_time previous
          row_index: 0
          token: AsTIJyJ6Fo-msCwTmVVhxTFJtX04c9SjaPaXj2TPw0_wKyDH9RdD882LgzIq8Yhz31BNNEN7_t1vTUVBcLJapHBt69NtMH7YJryt4Ot63OJaxqEqgQHQ0R22OZ3XRUtKaSgB7cZt-Y53t62dZCks
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPaeWIFMW5X8g4L3UaEpff6WoaNRaXcebrNcIrU-B5108GGMBwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: AsTI-Jk5pfkcx8pTj4PX9479JMFUXSE9nx4AZ18VqRppaxS7kq54-cAD-9-Jkcx5hZh72q7sAjRwxywHAnVb_EnyL_x5KKFZJMP_jk0O4b89_V_WwNUvXWU1yfXIAlMKVZYiPT8noFaltmEdZM-7TtJ_JIgnxd3qHOTMIsueWTDlAQblkT4mYSSLpD5AU4s13l-4AvealSIKmv8QPVIQWNEcE93fI3w7ak05
        - kind: bookmark
          row_index: 10
          token: AsTIbFXJM59fhnRq-g3-dwdkzFegPRyiW0UAkGFlFnvqwl0nNaI2voTLIYIBnNTqndSOO6z-yIW8RMKHQQ2d3xK4bXZmYjnEGCF8FY2CL2e2ufJdf_rsMhK2wc5dkxv0KqPqs4DXkb-1J6LovJeNUaZlNNynYMqtFIvptX-7NjzQjSYqurLMNJJ14m_hGCCg9g19UYWMREhtR_j44RWZhydp8jdsPTicOc7eG2M0TCg5_oCuVblgS4lpn_6XiP3ENCXDipl6dUYafNvlidmqgau12YTpBzm7J8OG4KvFE84vG8Yi8hIfBb3sHeAGooYR3jff3iJBmrFbTLdkwssaWeu4dYZs_fAJVgcMduBe9UU
        - kind: next
          row_index: 22
          token: AsTIc4e6UvZpGNtrJY-TJZ4W17dC8bVT8WcbDKo4mBet5GfZvDMaGlR8nIGDPr2rXS6qXuxy-cs2vAxi2fwhiZGD7rKiO-geCz_aXzQEQY-jfNu2T4Wff35nVDmBg6lsN2G2bluI-1g-o70ElRHIYa43cFJCU_h3_WBqbFSY6yLLwnV1AgvTi40GiiruE1ffAyQcG05QnrNSQEqQJPyRE11kcgIoASZHda88-Q0
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIcLp5n1WnhfcpVS1s3_w3Ds_9ewmeWNUzhIdwkEJp3xnIPHrc71uD5dKWvX6RtamUUubaZi3L4K01o-4OLg2KGU6TBPiOkBCVbK9eUBDrTULxC8OEZ52Ni9Z4QUn8X7XL8-cs2o4nEyx7WgeX3boDsWDtzjiRex23gw7TTjm_UeW6AQEdMH7SqVGT4KdufZE-ukAp1185E6FZUeaBuImQIBTSoqaBP6WYivhUidh2vXkFId1ZS6I
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: AsTI_k4iYbbbchA-Q3nGmNZjIf9jpkfXdI9ZFhR8-E7Q_D616HcfugXjcXeb4-zClhR11d3cfHf72XbdFl5eq2Ob8mf_E0Dly1JkCIxcsGjkl6MkCckeTlxAMhzfdKiHQJ3sAvL2uBiIPsfds5hhKCEIa0i1ztkgkyAKB-dBCWHcUyOi88KV4r63JnseBMXRKcZ6n9z2_-sdO5g64bqEMvUyyn63oEpbJzngnXcVb874pgdPocFswLuDJrE
        - kind: previous
          row_index: 6
          has_previous: true
          token: AsTIwXlcAmXVo3Fv-esyCIjDUoUgWOluOp65mRpbNcLL00xU68XyE0YNyQG3cRKETkvYVDLFyFbnuSRqn6Osjz-9Q5XP8M2WCSfnzvdQ96OQLZQu7ICzto5leVMYV7HD4PBvBCLjoHF7XZouip01LIgzTIbnfgaBuT1gqVem7aXLXbrlKd-KG_9hielnfLyIU-X5Egzw5wO9ybGJ5fTlHy0IRXp1L8Q
        - kind: next
          row_index: 22
          has_previous: true
          token: AsTIOuvOCe-m2h5IoSeQuXmtZcJAGb3TNGYZTBHjf7zq3MHxJ7I_mEcCQA9pZbkkYMwmVGGdLW5yKNvN_dAjNn_GDD_FzzWSNiA5XJWnc2QgOot5o69kvluScNY2T46EWKXsUVaWKbzh5eOIdDMmokiXj831FuY4DhweD6oBVdssIDtLHGZ7bv8zk5mv8xnw2fQsS3FpVE9fA2Z-pcqs7RE9_c5STymU3tOg5djBhXQ7K5IlUt8r3AV7
        - kind: start_time bookmark
          row_index: 27
          has_previous: true
          token: AsTIZKg1se9ySUXTGgfw-Gd8EGyzdadx1YKUJrr1JTdlI3GuVllNByvKYn9bdOTLu-wU_LDgbldceMDFu-7QTbCpO6yosWZeOMzvYjhq5RpfDwsqBAfOWO9Q-B5hOYXHOfMMzEMAFoYzMRXm1J8FFqJlEMoPjkLMgdLBGmRoMCq0J4zcMAp4_5TVUQ2diMnYizSzF_kIxNQPWccQd0coDBmfy3A6XQ
        - kind: start_time previous
          row_index: 23
          has_previous: true
          token: AsTI1K4diXK9-WFl4x2xjGi1bquiBrCbBzvf5GYNERgGcQlNLQYt98bY6TUkHpA2GCODNRMbowz_Iq-71F8DJdyNbFz-VXh1miaIzaLdV3zTCnv2by4OAGjVvrkdJ51e-4wlBj1abukbUqNvxmh7Zv-RMtXVMn7IYumJe84o9a7mH7GTS5UGxPjJLK6lp7Ym1LEDYAe6JPj_4j_EIqLwdA7H1iv4L3Np2Ih5jSoKlQ
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTInD7U-tf1TdopjM66rOrt3N1UDbREC36VKbcfTBIOAElYHMLCyDjzYRykinbuyLN1oKbcIsQ2CRykcbk3siANI72OB1VgbjqM-SzJMNzau5CqAIDNzP6TkquYyqFslJ16MIwHBc8u53zR4zej5MCoQqtzaCyGLTkOdijGDFZDo6GQRPrz9xNvjpv-dgT8j5cioQbYNP3BnhiDQw4VuoH0C0XzuHAPJ5bEYCUeh9MWHGzHvfDr1p5O
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: AsTICz3hyfGnzSDEUHWFmZxRIsYaWdisqEh-QE4AAOppwtQS-SaLGARnXqbqKcBJ4EpTbP7T2sZ7JJIfGcTt8MPNxGvLbRa41J4Baq_abh6PzbdQ-WCybhY5w6R1feWZoctDqdB7pnjmBwd4C8Ya4_rpEFbOXsXq96VYefbAqImebD2Yk2TEJtpnvGuTtSTZX1U08_iKlPzHZqqiXIM6ZhrZAinnLvq8ZZp_h1R5-fdeFqMZnkY-XQG4cqA
        - kind: previous
          row_index: 6
          has_previous: true
          token: AsTIi45N1sShrURZGJsir6IZJBVa7m3Mi3QuNsSA7wtBYQKD6hOVFeg9mgZ2W2X2qQOl5R8aclsg1XEKdZsWGTfZasOfC7wguZK78FCzTFq_YW3KvxAkssk08LbEegQ3Yt_f3VBmnIUIvsDSfQbN-UoYi5Uj1nuOfJRgu1pNcwFLol9HGJ2LXId1Dxu05NPYzNT75nkV9Uo4DlNegWyigvDdlzBZRmVegg
        - kind: next
          row_index: 22
          has_previous: true
          token: AsTIEOYqHAiwh0ZsHBZAa7UcTDT3cO_xkiIWwtfwoSXkWtaLpHynlKMwGrjhKx1vPaz-jkr1C7UTaOmpLs-23Zc1UBMHaigT_TszYvnBQHXPMFWUFi7KoQmmiwaRQY57w9rfPyZYA9Y5qg50m-rgZWF1nHxI2HKuE8fsFdjAjC2f8nKCk7lkqxcrYKAD6b7reb2cVLHENfuOXz4b_r-y18sfhPCBD8xfKkZkzIJia3dG6XCmpLm4crpL
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: AsTIeJBxN7fOlO0Ot0elLzEPsFNbbLy68GEf9nKraMuuodvsy6h9M6CMwJxnM0nwjEAiIOOqRIKZSYy76K4OOfgtHqwKHcfv-YTprhWjsuT11M6FHMNZbMSXBWxInsrzOrMeZGe6_YZYM5Twj2hISf_mLhFXtjK4yHZQB4-Tpm6kGRTJwGJQdwj2P7RceLRHXlnXL18-Y1Moi9KUzBT2bXPyVEd3Gw
        - kind: start_time previous
          row_index: 0
          token: AsTIm09wAHhGxTSDIa-q-TNjbhBkL6mPikvQfnn4Y2SeTaPvhnI3wHedRShjvD7mDjFATnw9RiJJok8454XozLmDIveQu3X656clb7z3zS39HDGySc3vJr8t43Vr0ItSpdmtGxErlqr3SlZFtDUBZEBarezYsY4EpnUZEUrPVl-UHII3jHZoCHbP7lAcpT9gUAuVO5DrwKQZ4cvS1tjgUHRUFBbDyuAwsNMynw
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIzo4dTReNel1wFv7-1gFa8hl3hhN6ItySF5wDQKKl_vRdX9Q1LufjMftQ6vKrHHl1WEMQlKo9oZhrnKpMD7sCwzjf_HlIUUeQB5ywbt_rnhvkFekQgRtdpdIJK_hYtkgB69_FwmZayN52Lta8_Q
        - kind: bookmark
          row_index: 53
          has_previous: true
          token: AsTIIjcgZddtrkVfeHGvaiBguEifex9_bGsDsI7XyFUFN-ptPN9j_BNvqHwAnXYEJijgITdJngEZenfbwBhcVTFDmeN4Quzdu6KqAbOQ0TMQcNa-ogNbYR7nejjJuw8li1pdMcAqnzvrrb5yuzkA4ag
        - kind: previous
          row_index: 49
          has_previous: true
          token: AsTIbbPRNAm806mTkLHorMEWgyjNCwCBvWYPpQ6DyGc_jxKt7pmxPhLTg5nJ1OKf1CZkHHBO0WYO2CiGZaWVEKDGLulR-IoFZgntrOgc_dfhd4MiQgCv2-1_oyJLoeDGdnAPsAPzy-HEbOQxb7I
        - kind: next
          row_index: 110
          has_previous: true
          token: AsTIFPAh3NNRT3L3oIUtsbnLvarTjJFi-4IO-bm0zaZl88p7dFV-CkkKNEk5nDwXRgIXegeLdUgHUudmCrQxuZqfJZCkLUYb1g-nYuYSFdyNejF31u9VxGPYsFa-FczG5PyJOl9MxSjkyPbiZULdL_k
        - kind: start_time bookmark
          row_index: 127
          has_previous: true
          token: AsTIGLshMFjc8jiPY3k9VeHua4jisYq9qezdzaVCu8EBVt4ytbC_pCo1el4rcb-FEo8PaYhDUSLWRcY2SK01L40CPsPd9NPtmc7O6NFgL4fyXCo5_zcxMjO58veOgqVVNylINLNcLKde_6E7
        - kind: start_time previous
          row_index: 123
          has_previous: true
          token: AsTIAh3yzpXh83iQ8nrN4M-BsPqsAzieIK4Ri3bMkFC_t7dIYNG5Ki0yCVtmqn3jKb9jf-nnslczsQ-E8dxDKE9Mxprme0b4NLCpHQFktFwxWlJ1mKuGh0ohvfdE6Dilwr7A9223RtVZWcyDAEwVQw
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkDgqDhU3HRfXGGbXA3Msgx14H3WfNHojG7-my2LGDV5bb8KclRnVGg5L5YTQPBChSM3SWfJnGE0HbTWrlsI5Jk4rHCg_95Bnpe-VakJByKiwpyHQqWfgKp80-WL_4fcoYHpjHfegKHZPmZzQygKlN8aIxfRtg6Utja1OSFU9VfN0j1vCWMJd9O8JNw6QCWumxcQYXkMZHB6hSSvXnN-_XxcXypkSESlUkKLZqyK8lbGnJFNMAWqr7OqSTfMIsyYjLO0TmipH2oMdQi7sKsmQPQnXpXmUAArzG16LV6RrOlX-S3H826-YA7OOebw-nBNVhtNo5fIIupxRMSk_KYwL38tMLDNYw-tGi_Uf8SJJ7kvCHANcXYTQv1OOpLQHNtY59yg9u1sI1g3lqkTG0v7gubj5Lk6GQPcctFoQRHdx5mcoISgf1bRB8zILzgOoQgwIB2oHKNPCZwi952Dtl_xzV3QuqEjMjonQmSjexuBOrndSDErX5N0K0DF-G2j5NQYbtUjERGfWxzT8yJGC285dOPcKbyEBsvQ2ocwO7cH1uZJmPkth3qgmbNex6nIfoKTKYmTO_LlhRh3f7Rxb8BllPLtVCAtOfyA_145r7Q_rq0OLlL8Hm9mw78yzYc-1SbVvCNLkaunv3mh2SRep8CB_Itaqu6_zoWUiItTeF1H9VonZ2msH79SKX6bpOqH3oOrlOCkjYpjGcLeb3LDygF8M2BzD4aILlQfHR6xLVKBJsbENq42-iWwCgqQamNU6ABqKHXqse53sqJ7zzBmedW1OyjzjEIiirF8ZTjP2-b4pZzN6kPweo9b48ZxBhOKWAkYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: AsTIo6eJsXyHCEnkDwBQNtZf9K2EDB5KCcFDBQzQ8tSYxxRn8KgIJLBLa48-fCpTL8DA2VAhptmlqzthbg1TpVFGi6SAaIk4gc90VLsJz_s8m3Of5mzbfs3_XapTVeMcVgm3ajSkpNqt4oZbahN5K9PdA02wGAyj4OJWC9fi0hCkYBHVyC39PwbcHaHCpwTP4ZPv9Z4WXaSeHwhF4w
        - kind: bookmark
          row_index: 182
          token: AsTIG5lDnLaOOI22MtxCRbvcusIAAQr7Hle1DjEG02zkNQTF_X8X0ls0yhISMGHRuv0OouOg1yiM5xDbmGwG1BE-YlKKgnWczZ4Ia8bPO4NCTNBGF_zN79ur6kByxAg-QIE7PLFJyfNZYKaV8PKRmIalpIRrS6rYgAaSMwzgj1IPAaSzPHI7RfqeIq-AnbUhgR3fxGvSQtwgvCW_5KB4-cvyBUs
        - kind: next
          row_index: 380
          token: AsTIFN-4WD2ODuYDYnH6lgv91FqfblGlImR_NkF0BOhJ6o8mFFo5eQljp7EnxPTrhgv9eetDPhMK9Xd48IsUHStawq4X_Gh-QJM2NG0iySJqkX7fLw6FUbO97zSUAEUGP8InjWpZbELr9j7DP9mVaWRZGm4a0ClyezPtzRBDohxQwNjIjVSYKrlUVZiNjgA3WH0hbp80JGxSV9oJhXuXOv-CL0GMcx0DJg
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: AsTIPxedkF65GiJ6_701YYR1uXUXE53D3aqCBnrtv1oq3RH2h1FOXNVCOQL51j1c7QZ-uqlpUs1Tyk5zMFo6kRgLTNgIj8OUEd1sS6YkBK_HU5e_4qZCvpUJel7qLpaCvuVsaF1gLQs5RLFJvglMv-gdrnRF8KBzlPNQmvNM5cnefAdSwesLevi1O_DLEZx4NgeTdKlTF3jJa-acHwnuCw1Vn8itGYNNpw
        - kind: bookmark
          row_index: 182
          token: AsTILef-Bp0st3f1SOneAjrWMmxBKtTo1A2hojMc_NhDddxLXbWnVQqUvJFHtbfSobeFDcGFSKj1h7Gng7t3UB7VR6WPJ9JSnmGcAzUyNpUrK5swIDMgeLncAQiJMmrMOM7mZL4h1-y1we8o0Blev1LtHM0A0mZjKAw1sEvEMuRvFETeuxXJ_8bGDEEEomblOYPrVRjYsyOXHQhqn9t20Z-a48zYLRE19HBYMfF4NS2IDw7ZJJV1q3zuFM0
        - kind: next
          row_index: 380
          token: AsTI7ICURuSKpgiGnPo15w3M5DhBtI1zO1QPh9AwEoh3p4f_WQPfkv_rLwn9KfpXgbXVNYlrG0CBnVhT3DUao3lNMtWJ0MpMJngQl-ru5U4AM0R4rd-jwED1ZDpbEy_nQCTnuPq9v5iYWPKw3TsmzNr7jAEQkgcKRR8Qsv1n20QeYZ-WC2jdcXPob1zqzrV4C5ToewHqX1idA_Ry-pNK2WpdPzgjf7xRWn157agDeR-WvM0
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIUOGkZIoTE5pqDhg8fYxPyGjD6YFYNIOZ0ow3x_vTB8vDw8es-shOtmYNs84lkPkMQorFj7eXNBdsKIdMOT1tlkCMltxJXh-jKmjqm0D8Uv6iHVfGN07OHVzmJgW7giMO-TxFoJf05Ni1xD7mNLBtJDxoLluVA8xS2O0aI18eljXRuKAGSKDXR6w9GtmVImebNY_w4AsyMfOjrerd7CTQ4PBO1NpTC2cXiyadTDyo0JrHejULKw8cYoEsLQ
        - kind: bookmark
          row_index: 182
          token: AsTI0guhPDtXXFO5BuA2G84lk7vU9Z2dtCSie2vKkXaxvUqYcKOfsVbMqfommefTw7sbLSnzwnho4W4LlOgARMzvdg4wJdBVld2TKkDyjWd9Krjnics9guGpMDQmL9MvrC0mcmuSEvckeZL82lK3FFFxQuLlA2tPp62kv6odzfHz9bRKtVzamrFeBKrEhrIaXZxl_j6XTjfHb7NdAqLszBfXJNYGjXweaI76X-S1zrnyQo0bn3mFMPFsqRmxEFiOtw
        - kind: next
          row_index: 380
          token: AsTIKyI0CY3wqqVegaVs7ffi2uKdJhRJiWZ0y0pYf2hKsetIldk23MfQ23XWIUjtVvHvpgWJgBUlDNpr-of83loFaTIO9IehVb615V7VaPx0X7g9mRspylYFo7HvgFKfnYVRDTGkI0HTebFhyJFglTpNJWOZX-PsxqtY99KKyb3Lxo0K2TWpJmMsiX0V_TQRBvhHdJ_1AQaPOlRVxOCj866GYo07r4wem5vA0IgtnfB3i_nmOrEAKQ
        - kind: start_time bookmark
          row_index: 30
          token: AsTIoxpSnm_WwsgGuc9UJwPfSY1MYu01pI12vYRy0Ss9YJNFfIF4-yvIftbcoW-5AqFSpZzHFDog1uV88IXbBXhPeQ4pG80NBdDjVc1Ndwk-BEgbxQ9QyfzLKm-jU3mH704z0ClFgeRj9Xnv0j3gDvnHCSYSVY_4qpqI70Jxeh_Q7cMV--xgW9Zw3GEh1IhQCtKQe2ENl_eBNrTKcg
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIsSB7OjFRRfNlhAGmw2fQ5wdaKyFpijyH6p-L1Vs74NFx-Okq1FZ_gNYcb01nfuZ5whgQFFGtzzgNLYhm7KzFXeeSygYfc5hHU2P9P-E_-t0WJ9xp_wOW5MoVGs0CPw8ZnoH1vD0bBfEmQPo1OmEdHmkozQmv
        - kind: bookmark
          row_index: 52
          has_previous: true
          token: AsTICJSOxyEbMOR-Wx6PefSe5xjt-AjLFpU_VW3nZld8_7noLQwKJgnSL-ps2pXb-v4mbugWGopFmILBJ-ZTRNKzgn_uLKRTyvq6Mzw9-Elo_bYL-aPLjEcxJ6ZiEoAjXRB-Di7uMVza_fQFfVxnO88u
        - kind: previous
          row_index: 48
          has_previous: true
          token: AsTIvnTq8-1Uyb4VgihE0VX5xdeLf43gPmO4xHZQEmxCsL0u99d2eUiWKzIHOLZEejPbw_8A2zAW14a71faVPrVQFUZ-0XXUYIc7AllOvUZgp_GubhGKex19DKA0RE9Lu825FxptevgxFhX4iuNl
        - kind: next
          row_index: 110
          has_previous: true
          token: AsTIfQvdlMK5Q9F1mv39oIO3X9KAudN1y8rQlEUYjMU90noRACMHZNB2qcL2i-5O3WU-9TPgIRme-pNBTCxCTvgGDiFqtoEjQm-i-FeSbXxcQ14q0OFRJ8aR8HEwwWvtPgK0ZGkI7KLovHWdQNTW8_6KLg
        - kind: start_time bookmark
          row_index: 9
          has_previous: true
          token: AsTIvF-kXtNZ03CzgTFkN7WHh6X_sdUIoXQ8TDlBeJdQYZctkvFHi9guh7UAj9_E4EFIVMLkMcLGx-bN20cm9qg0JyoNiNJt2IKkZsHi3Li9yPPFAI5duD88wSwZKOra2sQGJ1EolPj2VQ8
        - kind: start_time previous
          row_index: 5
          has_previous: true
          token: AsTIg99lsEsCBCGb9lTFNoMT-gHigYePJYRmPVskmNrPYCmpulAylYMeoLoVyJyBIO_iwGz9FFIXGJjW4_xSgIcxYCrlej4ABcKWJ4C9UY1LaEoCMnfg2jO2tA11KxDTmDNSiD9DWrqUpMgcr7Uz
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwTylEO4GPznGWS_YkH-OZgXMTjGi9bDZBnfY3O4qv3xsf1POvAY6rKtkgNtyPBZcSKwNwRfChlSYxMfxruchrKQFR2IKIbHY3UVDbXmPcjr2bfa3Ymo0dZ9IS7j0IrrGH30675rXD5VpoQ4K8izV8_2ZzmJq5UfC4a2EFdCEBmLBvjdIWHoakVXGnRrinpaIlqxd--Ju1ROCGwiE6S0v4ahule82VNVe1SxtNGCxaQ4TIPgz9-PtuUwJfI5jM_miYJpSI7v6yHeZQDNlDPzyxmamjVEf-j5YyZD56PQ8UXGV4uU_34THjS0ycKn_hu9z3OjNQeW6YXY9UMV6nqhnhgrJ7kD7bcVLOQ0F8vDXYnqg8LZNOV2artN1bZqchOKGfZyOMl8jcrNPwyMyW7Pg2fYTl9U4fm5NxVxx8_8DyWdVFEEjepyHGO83j5NVvjXYux1eiUtkXgHiI1MLn7OmE4aENOVxwEN5VPjkyVQH1n40KeLu59mq7th-gFYioGaIrU-CVmEjNHLxhDIEIELChzTWCxvH-6dUI25wzCCrQfiVE9ulqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLyH01hIf0OOHSX1mu0TKgVrCCkqNaFfXA9tHcgvQXNjHD2qjGGj5Cjj4tgHrnEsMI2Zn3z5pWo_b9uav9hCdAyucWuC9zFmnlxVdWQN4pb3VktH4yEhR0o9mmnZYqKS
      tokens:
        - kind: next
          row_index: 4
          token: AsTIJhJGKZNDSdfzNHasxUVSHIAAhlGTP-BasSNHs3wYv8UGzrm5gkwNFeUxcK7zlirLGood6QRLZOvRRmo9veBevywf1f5DYNDgDB1CytR3Fq6UJ8yAyBn-FlFdu-b4O1NjhlU1pXqWCalkhYu79OgtwwRXhmWMLrI8eSmJmUR1eP4LqZbq8a6t4imrTlLRgtQtso7QoXMIOQDPlmaUmEOECduQBlbZWs2cHlaYApShDLJWIcORrft-
        - kind: bookmark
          row_index: 148
          token: AsTIT668cyN3SHA0-dKaiSlGHoa52gr12yckpfbOQ7SkPVOuOGVhmdi3hkUw1VYAV6acOAeu1UTmUfZQX4RCe7rRrLXxpEwTHIVcNzfqZkAj2qNLXBcv6yPT73mwPn1W-TikF4kC9lLKT0EtOK2dT4ILALg5a3s65cxBGtOXDtKNHGAKJZf9YdUwug3EZKsCGaBmdAbLrnoEuhuEaAjqgUwxATALyjR-_6plF9F_yCWpxKWzzo_4Zq3gilOsxVqm8BstBKJGiScRhmmBzyymzOSMGp0otPp3
        - kind: next
          row_index: 308
          token: AsTI5NchxP8ZHhejZ6mm0Kwk8CxB6LUtAi7JgmMfUY_pCGaryalWXluQXbMeg-Wxoit0NIge3teGjU5DzgBhwewaIDwQRWL47LfSPaDQ-u6QPev1Izc3x2z9IFQ9K6IIH3AouYcsCkHGUYyCNSEWhT43ocAb8hQJR1br1PnNonL0nV-w_CtspS1l0T6qtuzc3aVEhuCjObXEbLFM_csDvsMAm2qiKglIp_vr04eIuxdO8DL22UZUPB61TQg
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          token: AsTIdfwVqIXCz6tgSib0vtL-31vSuLTDo62uevgWrLM1a57_PG4mV6dmvdutlzMu4xUGCrkz3XvSNzUHm1XhBF-f21l87nE1ww0djyeTbV9XlVLOBiQC1Z3y37TXjOo00liOL_PT-BzELxZGz6QAFireeLb7nEdgy2TUXAVgrOE0Voxjx1znBuH4j0zQdrNHPXzLCaroji5mwt4b1ozPTj7sJQBvSOxswuPh52eJRGGvuUiTjCSzsLJUBcQpTPIwmMf5vE6SgQ
        - kind: bookmark
          row_index: 148
          token: AsTI4p7-3PV6X4dd3E99rEW60GuyLEQADLKjELLU485z9DYfMITtlt8iaBRK-SHZYYcRxSMBVY-5FT3E3bWbrESYnwSjC0MfS83YmiTBg3DXLKUeOJ_69H6AjQiWH61_Ueaj-oI1hLdO6foFeolKSrzEeyksEcDaFFEwprCA878zTL99sFlKeGdgcAgR-yxb8MY8SNfxirTnxjJb7qTZ_wLJizkV96-D2Ye2E506afK92ClsxaLymOTzHETciHqJGZZL2V7WZja0r2c7kgco
        - kind: next
          row_index: 308
          token: AsTI8zkR-p_U7AZ7XXxbZAW6It8twCH55rJxaQvOwl5uXKO8uLK8dJCE3aJpRET3wnCAj6CJSVjN8GmljD5ZqSTHreuHlto3E_ahlXfyHOueWkXEM2dcSl0463ucGyyNzROT22Ts4WC-PXbrbN06PE9YvxHdbY39UqKFN1Dj1-bin-upLH7SVSoGQfpyBwVsvFVGcmCl-3SnlMQEmuISorM0l1NJlYvX5RM5nBqMW4ccQVRePpSftXHLMG7MazHvUpKmk65Uv7irygA
        - kind: start_time bookmark
          row_index: 359
          token: AsTIxgnQOpATFnOaM_apHs3gjzHhqEmwB5FF3dj1_KFsOmtjVxuYLx_jWNnf_TV7AZ50PY3XBd9fR4fhRZnoM704cVG_n19VNNifOr3MVvYNio-pxOS6C1z5miXnCbjkmLG49_ewY3NmVG45memme18dcra4jpdfknUADgT0Qn_ODnkuiC9VtdDuG-pHi-VE5osYW_nK_EFt5_xAQ_1lg2Z_3FZr7g2t3MDK
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          token: AsTInnj7_oN-D5WHz-u9cA_YB2ShxPkpao-Z1Nfb0PIDpwj6pULL4S4Z43zSgavCowQ1WIug193qqhFUdpQZi6sSuUMQlGNyTL2JVSNnh4jhqWg37HPJ6pC890aoegdTrY6z9gWuD7y98S-Hgdmky2GSZd_29shVk5UKK4qFNBo5RGl0y4l0z86HO1c19vH9WlWc6IuOhyWhzodCy3YPXxTJ5hS8TpKOcYrAd2gADFm6aNOviHo4IaVnxdh83DIoe1c5XszeDIGSurh7126A
        - kind: bookmark
          row_index: 148
          token: AsTI-n5Rqb5B71OwzzbOX-_b4aSS8BxwXpJa2eN65iyQWXXEvyGDVfzTHTlFzu48NfclaDQTRYZnTsg3y_58ndV1gmKj6JCQ6RouykDGwbWmND58La7-HU40MJ--EZeteoYMVA6MfVyXPqv6vTsvdP3S5dsNzG-quBjkQLA7chfVwL0Rr27tjk63Zq-GpO1DZ6nLiURC5us9tKb4zg8vcSjASHdvYL1gWYdrvIgje3cBtUSrR6Qy86rWf0S299T3_7VS4NdZwh88lQ
        - kind: next
          row_index: 308
          token: AsTI0Np1H6ty7kWGgdppPVJC1TOnuDJgv8awg7JhGWTtQ3XL9aOkPsivf16qXm0Ht2ZuvtTaVb4O7MgNgIsqdX5dBMts3swIYtNC2DsJ7FbsjiU3CW8m7YQmu5ZXrAOmD_-PWiqrH_hFE3ex9FvDmOBFqBJUvhqD7MLFBvrkI3vNFy1yndXVhOkiI286dc3SmX5YjKWwAVNKOLHOZBRWH5kOwupnw0Hb7EGx3Lf5ud-6X-v49LOaQmkpyHBRkbGv1_WS2a-Pos5DyFgq_HQp
        - kind: start_time bookmark
          row_index: 11
          token: AsTIOr1g1AZgk-XUW65TlfnD_8Oq3b3FAKnol9A2W9FCOAQiwm-OBx_xtaou8Q0m29rJ3jNcs8KpHuvHwUmi9QT-u_nOgvck0KWtrPSUJ4bWx_-IjAmOmeDNemvT6lcbaojq1CJDCK9hwgqay3nGZGr_D4ekHLY0FrPEXt2K8aXOMMD0fujM70BbkSgkSdF_bOfGifQOKJbKZAOEpkL4wrbAOgHG3-L_GVrj
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: AsTI2ZtzEmMqyfL503-XAKUz44gV9c-2jhHcKwRcKiVFl2UfUbNQDdxPm9UPmhDJZEaSMcikiu-CAKlYrVWyrHgEwvgKPid4fBtpCRwAfhvjWH3r0bR84oBXrzmHfOddw5HzF2KAAq0CyhDjFG68MM6f7nM
        - kind: bookmark
          row_index: 2
          token: AsTI3kXR6yS3DUfVFoHN2T9hpyAPfsJ-Dta_0krrPVCQe3sXoWEA6otGRgl1lNSbhfw20bYOWpii0kFxNcD86HofjOyPiGE4q0UnX4H6qQwfkinNvcNHRw50LT5hSMeLvQaoiooK3k6y
        - kind: next
          row_index: 5
          token: AsTImbmpujxYlDWMb3AczjiM1gn7YzuVyGW4pYZRI__Cq64QVQMwtl0UacMsEHkESyRNa4fz87vqzqiJRC0NtNg6doNziLbQxZMIqJOoWjnutfUSyW_-YMy4JkZwDR3ict91aDHgpgM40URsrqDxe79EXA
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7hht1ljIe-jm3yF0hmhe-OMAtY8z
      tokens:
        - kind: next
          row_index: 4
          token: AsTIeSvrFvdjmFyTZhmD7wzrHF0Vk23ZTus0rVkxzGYN59NUdn-ap6ATtK4GEYruWHC5tbfgJGYXUt6hrtomLe58strd_5NgP3ZuWrrkDam2Qk4e1ikAEmOlr1hHxVz-xWZq1wmZLawp5Z9igqAz_HvBqbK1jNQeIVfWo-xiruUE5krTTZrKePZeLKjpypEbhq1WnrsddsRHMmd0yqnUisKZU-ScnPFUwBPkmaF_2b5Xyuc
        - kind: bookmark
          row_index: 5
          token: AsTI1B5wVPNlydErtXpUjimp7errg66EAyCyYAm_4uPP_z1-A97d6BwuIGg05V3870RPRWHZCRfJfilHFkE0Igyg8wFZu15w_qIB6kshwlHT9H14uHRtQYBvonh4yYA_J2_OW02kcKDqghu-aX0R0cR6PXXf8eZLmRSEsTJUI-hjyga-UX_V9op_-l7H2nsAVE_enk5bclf90l9SvaolOIogsFqiy-MPomdU2W_mMwY9BHvIgvYY0SKQBFuByQ
        - kind: next
          row_index: 11
          token: AsTI7wXKSW5SsfmlvTtb2qhCOhElBX1dWKnTSoyS2bn0sRsRuxj3bkCcxP7G1fDPof3KxfQBhNOXr0HqkQqLG7lYWZK1C-4eQwmX1moFQl5lODV3PZwivVf0MjhGPHG-0mwI5ZwcUaCLxI2iGTymbG5QTQuY0H36XNomshZ3RlqA23GOhmvBMGhmnGyMUEOKl9M95tSHdfFmw_6Ofqt5K12fToV6ILk7oZ8aLy_MwVewpSLnkeA
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: AsTI0e7m2DUiT-NhUN8waLrfGwwvp-3NeYJ4O2WsL0ZyqqsHMBkQMXhqH8h3_Ll7dYErTlyj7fEtdkVS2b0pdRVm9yuWw530gs8DUOEhOLspIhS66GSEbVdLlAkSSO202fDuHA3zEA6AlI8pkJcRhB6K6EkcOmrIqWjxhKjg2MIQx3eeS-ppWATF10EafngL6PHsGhU2XEigl2iyUVcmOrCte4jbdtqH-gFVybcwVTOFbp2sihMvQ09MA7kLAGbPE8wtzdNauL0QXQ
        - kind: bookmark
          row_index: 5
          token: AsTIA0x80qOlUsHbTUSunqtVh8SYAZoGNMdr1iMegSKPFLE2ijdSCuRfJdAIyzd873gfRSLvy6lVTIfpDN2OiGo-W_eJMc87DMXj4wzfqdZiZnBdxwC2U3ZdcfKUy70TSZ3JKJ74zAX13xuRvbOzgyEeOU9GP-nmXKEQ5tglK7YpsoqC96gS0AI31e3oBoX1qSbJ81QwBQV0OWkDLHwzGBNtspFcvHJbLBbJ4a4H9CY0snveUyQ3Ukx-X-BHnQ
        - kind: next
          row_index: 11
          token: AsTIBbJ3GUCEI_6CIhdB2BHcHX8KD8GZ4djrShFyzzgjEECeBvYIY7wvXU25lWXDn6FrbWdaP9JAE8C50XJikMB42W9hm0eHaSF8TclzpjpuzrslCCoiLe68TqLjzaVdEypzezNHPueCQbEtKXXVw4UMkdQZSFZlZe2WhGwjJNcOR1cW535uwBbY0c9lX4FLIoY6nUW6va3pIJIpw3ESRlUP2kr4xl7PqlbmMjOL4-cFI7Q3BTrrEGvq0n2dVOEFM4LavYUT40pFe_6cCV9Ap1_EOrusjcz5kf-sUnqf92RxaA_bbCa8b6vqJg
        - kind: start_time bookmark
          row_index: 13
          token: AsTI8eZOHeZQySfvnb_ejGaQNiGFsiPWPC3qZcDuKfSpMleOlAzLho6HqjylLhjAZJm5jRCy7S_XQbq7m6PlaCSUD9hnIV6ilko7bwzlCrwlUGgFnk7D8E6JFoSI6vyaHq9-REdnST681-rUDLm7b4fCShsQuHchdx-5Qw9KY0ZCjw4Kz3kEWaQ2iItgnyEJHPJkdzcsodZRrzekeQyvuoGsKkl1OSdasl--
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          token: AsTI38lzzWXzuDfQV24yMM8SYHc4J85_qs2ojL32VJNU-KNwEb0A3iQVfQ4Es7bRMXBKM_AFB0rs0H-ucn8MeqWHAaUVwWx-0zDlabujVSj_sAjjWFao7GHgRcVHpBxtcwPfEeet1jyZGE67FJWIMDstyZgCtzVsh1OQiwxvHJOpJa0EGP1VoiXymjre7zBjdMs68QxqAJ5PPnX31kY28B8fCP8GL2vG9IADnPaWRC0kUutWLhqBRN6aTGq9MJjD
        - kind: bookmark
          row_index: 5
          token: AsTIMf0QuHIGwOxHzpryXFfpbbsPETJUFd9FsVwEMkm2qxQE73l-CzrjG10-e_uRp96EHUXPtcgCHd0MngL4PssMm1-mJx7vpojDoHKUkM3ahNu9uLao3wiChOi13LlPY2wE27DhBssjokh3FueWGmWu0L81pbuKyUEWxtuvnzsW_Fh8CVKB3G13S0zedZOou9tNAM3OJVeOJie75Iltp8T-fxUR7QRCxGUGFCLnzrS9s-Ax23iUzIt5Wgrar4Ik6ZMebTM-zjZ8ObsF5w
        - kind: next
          row_index: 11
          token: AsTISuIfXfK2dt5k-mGEavBhoxn1Q529EpdqF16fXHTYVij5wFQvk11nsGdHH3RBEUEZVxAgwt9gM_I2KlcGGDYZ1pgUmq6yds1etObsNaQ6rDQuifdwkGaiyaUtBPFCxII6cJB9yjmYIJwMP6Jl8rntH6BDkJYxPFl1jDp_jbAxJHQEW0IDQcJSL28pKT824sFNGOqeilVO1jaaaQ9zX7hnGibdtwMaoj5MVnj1-w8N7pXVm7H5jFIRwl-dI4EoIq4VUxjq34q-ZvE
        - kind: start_time bookmark
          row_index: 1
          token: AsTIGTC6vskQV-oEbuhCzCYtd9hO7HM0i5Dz9m78zjb10MSJCfqHv5LEyWrWRrTvqPmmL-mVcX8IDwfmcZ_zRpNILBpxNB0XlCAixJm-uQEGnHaIWF1179wprlGY8SK8Uud-wMgLkZA-QtYQwd-jibuOuF8md7ec63QVeKIk06jVI3sDa19jbHyKUXsGeSJ8Z410oN9LfHUrhdF8OyERG0vBtm-n-LItIRv6
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTITOsTUWvEWXHvDqgP8j0CZHiSjHpDriMio-koq0FCXuPK6fwiA1uWxIgKMt8CV77nxjbHHuWJwZnki9iwCHFgOEeuLYOQdJfAAJltyF3b1gOXtX9M_QcKoPwkBfY6uLPMQqPLxbK_b0tmzuTC8Po0Hr5gG901Yw
        - kind: bookmark
          row_index: 64
          has_previous: true
          token: AsTI9hMUXqONk_jM5msdJfpmj4gi6CF3rYHlRN5agN9jjqTsASvLBE0eRiQcKuP9vmtzVrbSEwD-Zkmx--LdzIl7Es5Eu-JcaKEBu_fQGDWu-uVS_Wgij_LR7k0pWja_mS8ZIVT68j_uOoYqPZVF_RxJBQ
        - kind: previous
          row_index: 60
          has_previous: true
          token: AsTI7QV8_7SpCV2VpEh9_aX9tQSlUdoaoWzPj0PIxeNBFlS2cSVRIAjznbX9ZkTPAhR7OHcwjX6_ZfiYB5j00MVe9ptCHIRVX9t1fJWCoW736XIawJQJgp0-I2lv9n5JFWeNJhFaoRbUSiKuHcXIuQ
        - kind: next
          row_index: 134
          has_previous: true
          token: AsTIMd-bHKUuK3693uYIShg8OHHu88fKhnugq9Xx-19SfAssAAoGX7juBJXF1rNLpEO3IkzfVTW6fZ12R0XcRLy8ZHEbmBeLotzHY3KzfOhhDEffcz57hekupxoHiCRH_FuwFrwiTM7qTJlN1mVJpNtC71o
        - kind: start_time bookmark
          row_index: 46
          has_previous: true
          token: AsTIpg5lyKBPRbDR8VuGFohQwYpcl49eCBvQGJdxsSsSwuLgItxd1ZuYsIpTgh9EW6DlfG6Z-l1ILZuHjL_hZLOUuxeA7bm37GO7CAboLmqCGhBd_YeWrfQIUyX1PQHjtJiEbuVweXhaqYyqZXs
        - kind: start_time previous
          row_index: 42
          has_previous: true
          token: AsTIi3FSrxAD6T5oFomtkIVSJZKGY-eyOXXJY5gZ8A3b5I8e1YocRMHpWyvjgMN4AL_WJGCCxrY7MyI_6p5FChdBlwG6r7OedahyyixKFWB9Trs8LDkMmXvbDgDQuKDVOjdBuwI097fdin451U0pLL6d
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnzOZCcWACewoQDj3Pu6Nb5j7W3xXKmdcc7TcScwYqA3cUXJ4sXqfyJm0tzcjnCG7kJB_-6FSCXGoD6XJQm1OSwB0F_0JwZlc814N_Z5a85aySoJtCkPPQufy17xzQXPele2GyCpKVJ2HnJchJxtff32QblTFcHSdXlVAJk4YhI1zUVgumRIqxxSAuZxgecwaLryBmX8BxhlZQrR5_gGUU2KvwiVHm6RbMcPw1vISxH7HfmTR9IBLwmGC3EbNGhnS-zI0Y4BDYIsWlECU0n30ia6k6APcgDAnnuHyIjsuaARuBM-mU-ADuWR5EFHpcs1MVag2ybiekx90j1x-7IPbhRp_9k5X9qypxZUcNw3WYn7DpbL_A33zXgoN3iy5eVnwTxCoid4aTNwFfJFSkltBiDa4GOyRj6lO--97U_Eki-7RiDEwsCgo3HxzENuFHUZqRHYQTVyaUTDdZMR3KpJR7MVVSqAICPlfkJ89e30DJFtfB9JYIn9b7eHCXu0pQj5jLAjnptFYndlccpALlLZenI16YO8S3uil4pdenJRqoK7TCMV3BFAMJZhaWLx9X5Ndp2WJ_Idv746W2CiwNRjsYtO5rOhW9yb3pewNS2mGO9oGJ9qyTSeJxvi2Z_-5lF47UzpTwFIt78IoqKOECmS8r8Bh1z4EhzF7ewC3FCwDX9fX4mD5KlZ8PQxtPsw7d3EQrkckIhBAPDvZKPRXm3Blx1SiTcxL1KdKGFmLgigNu4Cux-WyIxAj_gqD7mbO-BplB_xSwzXTfzXzHwog37fO-8wrbU5t3EgsA7hG--kZH3cNt34zIM3PZ7oNpgzn0QNXmEKIapk64wuypQfVB4o2T02MB2uv3u_RzdZgzinlRUK9xCNQSsXbhkKw3MqYL_RLH1H76kxYSdeJQlHo27oL_4njaYLo0I8ee7yqqGFNZHOtewvfq4FG0UlVOswIU8cSRCcxHgKLrcGF0fzmC8ycM1Eosq6FGdrtvMkNKbV66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1
      tokens:
        - kind: next
          row_index: 4
          token: AsTIYgD96G-cfLMusNuTe1l7OfScoOswDmyLnGavmGBu_VCfAwHHTjtcvhZogEpxlmlCfqLTPFN4lITDHqxMS7JBmnvUdF-8QCIFdgdv68SSLVazNsEFJDSnRSM3qERC6CkutAU_UbrHXyCFq5Zk7r8E6A8m1A0iWn_Kps0ObBhH-JJyd-Vr1X2tBRScOqrQmC0x6lD6VCs5PIO9r5EeKQo0dvdq-9mu1Q
        - kind: bookmark
          row_index: 210
          token: AsTIGngVFiXPaAev55_Pwmo_uih_TFIWfxbbV3zZ5Q93FjnyTMSE17pIOXTvJYfNgTL_IQVVIUErR5_rir6zozb3AJSWLAFRdtoSINSckDjzbO4SPk6Y-gNJBX6-1ivJBreX_56bTW3Eyokjj5uZ3GjQq8b0BC5hSKkvgoZIPwKelCHTIv9yqK4wnj4QThvcoTjFljPEAYzaLu0u5UGLdzAe0gtRIQkzqAjXQKF2mDjH
        - kind: next
          row_index: 439
          token: AsTItr-GDJqzzXLiZW6zToFdRZjvw8AiQ-vkUoykumVYv64uBKctHa5k1Cg_QgUUFlrBFjl-gJg4oRQzDJAWWDwJKAX8o7tYS6mpnbuGLi237C1BXMlbwDEfHPPeWhix6OOoOcz6FsY6cJZL78ZImnzFEy022qaeSDWea-6XJvQiVrMAqJpXlbh_ELyfRSZBsc5LYQnVAd-KEWMvTpitzbAujBTPIK3n6mZ__8kf1-iFQRMgsYk6Sn8
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTI7Z-0Ic3pEm3mLnlTKfV2jGj-uUIgx4HURkevyBVfzqxcYfHG36PSw0aTtI82SNaZ7P53GeEtuBjrj76f9FWIYTob19YZtjCHYFNkQ1_cK3dJtceJWU54I8OqPIYME2oYzPVl_fOtwJr-hivMAEAu9a-SnyfR8O_3DXcjM5WLWTg4EZuZGBbt6WrHjYcCogXuUNyPWJdNRgOkEE7-OQdCCYRTioGCE7VHO-zaFLoX
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: AsTI-luBFjK4PmZ9SI_io8ryVl53EMCpS_bUzWzXomreG-Jniv7W9ShJilurLsTjdtLwvQbdl7FLUhHZNLgdJMmRUWF9cTALZXXMEEbmEQrOn5DvvqDq06iNGbXHl5S3x5kd4HPlCLHcKaRVUMBOUnyfy8x8EghdxDoH2XIHsiPKNL4hxM5PvRjySPc_8LXfUULxvpVEZqEWXzA7nufIbBpBjmN5v-RBm1QAny6TuSuifsBEig
        - kind: previous
          row_index: 206
          has_previous: true
          token: AsTIUcwN9_fXIqk3SnChQ04TwvsCmTGQDQu8QnEEzMrxN73FjTMQBkRkhBMDAsEj0ZynDL1_MClVxqEQUrLgAshch1QVWR6Dcpnh1d3sq2nYV6IGWH52XygUzvurhEXRdD9Z7lX-NL1H7fZefNQ55CmlaQjh5bkel9jDECej2zYolfQnpJLVzIDYoKF4OytDihKRACjfYIhCARWoDna2FRZOY4UkK61zEQH_1Ys
        - kind: next
          row_index: 439
          has_previous: true
          token: AsTIiA89RsDaO53rIWhHfbb1O3OtbDoIZZec9y88GNDp3CfQmqQ35Bf9heCLLcOemWzDvtJ807fx4p09-4-uqxn8_JTPrdLjo7s4xcht0tKO1mg1k2f7I6skA3ALrfat1ebhehgeYGfOVjxfCWu0XJDD-7GdpQ2xjeKO0V6aqw-2UZ4kAx4ELFDtERSSRI7j9tsh2YGBjkekzXSWUhgb6AmyEZyi85cIf5FPr0rXzGxLEP4-jbAtg_iQ4uoLOgnNfP39pdNxwb4kZuVPat6r
        - kind: start_time bookmark
          row_index: 354
          has_previous: true
          token: AsTIa2cN3m1sa39X82O7vBIFp58QBfyeP-oYDF7Sk6ESiTyQDgqOnUeP7jwtteVU0LYcXLKUTyzNNhdf6gj8jgXHCoIGWOHILSTubXtZiaKP-3KR3VCWKYfljCFNpziWYZi2li9WxSyY11z26ZWmGV9sT9l32fDVGv5s8w93wt2clf9H-tiLLskzBiJsSQSkUZlO6GRQfQXYDNP9lQ56mUi8VZywnw
        - kind: start_time previous
          row_index: 350
          has_previous: true
          token: AsTI7HuKOv7Qvg_lwgl5w0jOTOlzjvmF3QqpP7OJRYUGu2Bo4d6PykctQ9UjTZRxkpqsFQZ8hI8ckTxrfMsVn4IJG1WY_I9r9UBuDbyRGg_JixBc1uaI_7koHD-ewQxhnJsN-lfXYiudKNqbM0LJvcHCtaoSRAhbhFVQNdPYO0LkjAqAG6glN4jlxuPrn07Ofl_p-zexEoasYfeO8yWE2anMwPPufqqh3GDL0ZCJEA
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIYuat7aGGaMwHErrykyjqJXllUV-C4oQrv0GLkqa98T17Kcs1Gi9Eti4zLk7uH9v3ekn0dAwz-QqcZp3-GK38Yrmj0kc0MIPpSzrbnGSumnXiaGjRO-9DLJ0QTSna04weJdb4CoZx6CLpn8HprsYgR0EWmI53hMn9DeUr07-rkhW7mt3IyiTH5fkf3qhUrAR5M250OPV0T8OKH_92Khc5-LIn3GEkRaOU46DYks8
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: AsTIf8zKFIOOUL4LKwoGJcWioaSvO-yCwYX4OxID4DWzFpVZBLY2XoMat4qj4w-aEEC3QGoyEm7AJ9dEWMmqXSpEn275NeYsD35UmhGZW1JFMpXMLv_VNWPRAcLyRb5FMfcHPjIOjB1xNse6E2k8x6vCfdzo4N-0GTurzpaCDl5Bd38k6JtpJukjksjRIbYsD2grmi8yWGuiIeTqq2W9d6gNVy7xVjx1YC-1C5WzhJhALI-XPWqWFYWhnpy8L6XPAklaPq1i-VER3Ljrpa9-MjtRUQhFZmFt
        - kind: previous
          row_index: 206
          has_previous: true
          token: AsTIgJPGombWiTLTTBQ3R0gpYMu_VRf-2vnet9ZYbH2gZmDzJbQsq-LvZ31NG0raA9VaXjjhs7_qMhVQNONL2Cpd7Wyh23KT50eUoWgVHXV3dMEs88jeunZ0ycP30XVKjMrQ9q42GbFVJmblE6-Fc5_67JW7sE5-Mg5YdSfxULE32B6tkSZhsMkk5NzJbDUONkJTz5hmmpVQ3YUU_HNOcLz8NILJAbH75VPg1Qc
        - kind: next
          row_index: 439
          has_previous: true
          token: AsTIMUBn2wf13pxmMhwculwEa4NdovKwKBTFX3Ig0me6VYJ89CAN02ISfNkiLgKxlLYdRkSrYMvoSxUh5Su3y3nd81QkuD9-u-C4tOa-7gkkZbC533Qd3SeeK26Qvi6T7xFrJmMzrII9yUCkEW43HK7IdRAFFWU8K5bjVPkWKnacj4y3HFj7kQ08yqWlQBnRluVKEf1oMRioMX4FRzfjWA8Y5XSlbXFI7J8o
        - kind: start_time bookmark
          row_index: 173
          has_previous: true
          token: AsTIEGjRw2I4LwWdalb_meOc8UAgYok3zIv5yN0uFQDNfSbWZq4hShGyckpeKI1gQp2NF47rPtNd5AGBn9N5kDdzbn0DQGVRT-Rv_TiE1q8G7RsL0vyP9AU_mLJPBKUxsEwXkSjupmdYwtudfTKNiF9hIo2WOBMK1094kBmUcHcOAFXxg5esHfhskgaZPVvI-bxIJZenNXe2pMf8hiLJQAwLvLajRg
        - kind: start_time previous
          row_index: 169
          has_previous: true
          token: AsTIM6nO1jIYNfszVLUkpBwH9HxiNCWuY2oARNSp9Loi5cDASi6UzHR2Fi699ySS5hvE0lz52cVMev1-6kYNbETaIadh6a4SYGkYz3ikUHLTlmAxF-CbQF4eX1tTRGU8KcvBZY6PlX2erXAz1vOGWE9AdRv8u7LwVGwEfih0BbDVqd2o68xU342yozZeJITsTElJbIgVjWdVZQ7sQPR8J6P5vg3u3AQQH4Pk9g
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: AsTIM_u2YYk9LLvN3CZh4LDQqMQZJhgnV5bar2gbB4OGsIO3KhRJH_scrvxv5ouShQ1rhShKczwz0lSY-UC4pdhP8TBHrVKI7eFyCbULWueOACJpODVYpQYdmihCFgqLquqy7mwl
        - kind: bookmark
          row_index: 56
          token: AsTIF-iAdImy5yhPiknQx79BRoskMswMEuJLQZYJqeIElGyhlK71v3gTq2CnIX1tnoxqHhj6hwXAHhiZA1Le8-5WGlrLUrHvDExcaPQRCQu-v34nkLOnXlWTSyMQopeCuPH7QEc1VVo27NQiVL7FkwMV1S5k3sHFrYLsCOImAu1OHcs
        - kind: next
          row_index: 118
          token: AsTIFZDSJ0HrR_7qneT5n5gJJrEPUilZbUEyoF76VQW80lIkBWdsljXKehjIVUSnLX6VE8AieAv_AtUVUGhd-n-8qRj7odiiW6v8orkCXUy1H7IgLDfX6K-w0VaSy3JtelQV-nnpZqejoz4OjzfbFYGqOHNqd6vQry5UBtB7g7UiWQ
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0KfXwa-CzYhHR5wkdFSixy3WPGo3gj7OczVxEgmTLFvgvshbXZb_ffmMPu5mswL2RnJobLe3rAA776fQutdJkThCzKpKWnYOaUqV6tRwaffccvWUAag4NAcwY-hVJJDjd1Vs0w44iI9DaQbfSno8VH_nPj-jRMWblBJ2t4khi335lQreGfXiB8o9quzqCUcl7WORycAdQCY3WgwKAjTsUDJ7EzzhlwifO-nvcp735brTPPO4hIyWc77E9GAfO6gwCBEBEEVhuEJYoV4spIzn_nIgECXgHvn_oJL1S_Ia2YF3HhJwiNj0D381Bhi5eJcauh7_73fyEmu5-ctexBAQ46YDkiivB1-205MrbIad9jiNM0r8TYJz96BXWuMAeb83VhZh7R0xxdBiXOSQkRs_iqD-ADljMY-fU-WqaqrE9veIp3ytAKiTJ0-hJD_x-9beH5sYPpl2a2h7-eHTY4zGI913cfvvZBKRXKMIn7mm3J7gvbm4JwzcFWstsPpJZ4ZOJWfxrdzgH-eQdFbfw_gEaVTC1viVhsaiRiB4WaN8WxcB-fDGhbjr8eVFNtcvAkCQrEVG28b7vFCzqh5jiKwX2iJY_3d6o9mDbxLbRmJ3DH9QMbLvs-QxwnfeQtkLjwsK4c1mUcsOIRCSK_cwWlLDiMcAQkNOF_XpUAfmNZHgev5sdYSUrB5J5bezhFrLLpgQjF94F4teda8HVc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: AsTIsuxGd5a0eOIJPNVupCaf9TYdSRn-GAhL3hfuTFoGXSyPkpy6ZQIg2MbxQl5lfn2eIekDe8qwE7JHa_qf_TBrCDLN5B-iXjFmCXqt76dH3rWmJJE9BALDEcEdlz3VNBGLw4lHRqQNmosyVrMAOrSiwGxsDRswrUuIXQkC_vIl3XKlqE1p-Pc_SNY1cUq7DfOi8try1IOswkh9AQD2jFhovbBOsfvqJ0kO0Yv5kwF5t631MEqxZmxfJzAhAg
        - kind: bookmark
          row_index: 150
          token: AsTItoVdWhFQpTzgjkG2KXg3oOIQFmcYAs6uhXEGHWHsl93I1a5eq6I6Fsi7yTYHkZ8L4j6K1MYyliFTAfF3zDbo1W-v1ENfp4tqhyTJ5CUgivByKDH-EyIN8y1l2v3rAxXunKIjj9QzmHJp4V6cc-fI6xxp6gTTMfy7X97WLrA2anMK_bGZuzbfzVIE_FpOfowWj7-T4n6dJ02GGV0wyhhPL4u3mwdJ1PIsXVGOapdtkOSRCXgtof8rMNHcwpwrOWubwl0Augv0KmaOXFvjWSwvWIc9vQDbfhlESw
        - kind: next
          row_index: 313
          token: AsTIRTDOPeAMJHjqfyfRCI4V1o7KXzw1FRzIettqT2ffpxF0_CnOt18yctLTMITh_Vr75-Qz3aDzHepy_17iVnJcQerIb66d5njLVoxvOneHoGi6-c5NIh9pxIXxjE1NDG6X7FbenR2N38a1N8Tl187s5srAvfVm6taRCrGnx0Ghi7uxRW3bMKvqGIxxaFz9086FmOrHLZILbuBHjAzqErQpy_JMZWW8Al5MqivPsYMeJp52JFdI5Akec2hke7vNXzmtve_zpNdVLAdCM5nAMwubA822a3xhYUirCara
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIPSBmykLcNEzsu0ZqHA1NgGHCy5eqsflIHolGh2YBalwing4BOSXFg1ZzIHj4p34aIKwTp_e3c85HDvYidswVZ392OgolltHnZLgCf7_7lhgWVlhFrMK6jZfBqejEI9NphsDOO31Jaed9i00i7o8UeZr6dG-WhcjG1XGh01PyZgizzU5jd3k2j7MCHwAISCMekIH1MGeDNt-Q3hs5xWbHpsHALNTIpn3ZIW83h61nKa0ujY6tHatbFN0Cwi1nz3GMIIABrkgOd7IX-g
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: AsTI8f51VhuQ15ELY1t1bFDT11L9HcgMbfDNDyeH7HEa8F1Iw_RsFYcSPqApFv7yFjHEukb28I-sOzI4y_l5ROopyWrL8Xn4sPzVWPYaw5Rduuna4mYa5otuiLMGDUOCRL73vVW-eDCzmC8gFkmJzPbQmukaI6jaQl91n8ndCUZ_x2696AD8ezQlD9a_ZvgNiJa5aThM7ofw2rm6AVhP42zImVHvmI7Ra-u_HYwitNd7BxxxpVce9ZhZUTsoZkS9mja4Oo2051DYAaoR7oEJIA
        - kind: previous
          row_index: 146
          has_previous: true
          token: AsTIHtwqM7PxxTU0LsbLbAjw4pTcPsCy2agTpfelEfZGoWrtWWj7eHgCeGqELJnd6sMKaMCrXlYf37EKwmqN2GSf7xVUMEv0xkz9qcSJthblqO2--l-VRkPkpm4pG3cdXftNP34K48WJ_HLwnFzm0FAvzZhC766bapvQnSFqrMYXbP4P3TjsrldCQdi87KF1NCyMe5RUHxbFzOoIG7ckDNpOLFET2XyemosiAn29PInB8et7UvIk5XYGppw
        - kind: next
          row_index: 313
          has_previous: true
          token: AsTIZW_O8fvaYsMM2G3JyZRE7KwTyyz3CuNGtNrfgCPxOO20YUbMfZtAp8nWJMGSh7HtFUNfUoiciwBe_yD4qWoaRnKhnM_jFZsOmx4MZ51W3mrOP-sTwCIspjYHlRXH1HeON0a6LugBL-cHbhkgYXe646dq20-jnHDXnFCBXnLa5gBXNZljKKs7SE164YlwXLSE5EOtFYbNJ23OEBwxcCPO4Yaj4I1nM2LEicCx3QEca4oGaoHC5kUrn4pqlC6zwagHsepL6Hu9xly39Pd9kA31azk8S39Kkf2bFLk63ZMAkA
        - kind: start_time bookmark
          row_index: 253
          has_previous: true
          token: AsTICrn8-Vgrr5-TPNjkGw9R29pwSJWyaJI9dxrv4Z8KLgsBttTEpNvyRoeGFNX09c0YiNop07nYiXvqa-loNqHbv_sUNH_r_VPe2ERo3gLozHAzfa6r7gMTLTpYyDfFqQUqacGf_bsjFEoUa9uqLIY2TH_goq5ShiD_DZBY6xv9lBII15TujEKSIjAb83AaFJefSVDBWoQ4cncmp-R2Wo1zH7Ow9bVNolntgPaVkiua4QWmrQ
        - kind: start_time previous
          row_index: 249
          has_previous: true
          token: AsTImvVY93Ts57WC5zLtZDzZktfcMnmMRs6lMe4BkjvJUbeRhC8hrt4vsyrUm1KOUti3QoT_aRGu3f6pJkCP1kMn1BYQOcloACIhnd0lN5Pdfapbsi95KhvpXJjN9wrM9bDHnP_RwygMH6EA6igrW6w24kd2Hbnf5LaVD2XFiUJNiiksJ8O7iaFBsQH9VQKiNnXu2mX7LeA_1QczwcmcP6Wdt14FNgOK5Y6YBHn7XjQ0UIZMOMg_pxGqNSp66w
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTI5mX1vQ9xiKG_2jTe8EMlWvOsF25GxduCvGB9Y2l71Mj83qOa9GHXnvN9Mva8kCVa3JM5FaXoJaLk8QRxRpgA5a1pKlPZegJ4sImlBIUtCnhpx57utAvyVKyGSLgrmbV_KKkSmzBAmIUCxTNZni-Cudf3j0CK6hd6u7rxTcTLtY7bG0_K0ydjQMVBamnQR-KSWzfe95vtHaYqoVqFWtfK8Tik_qND-ma2K1OJ-2vi4fJPB9ahQT1QMIurdmgRbXZr0qfOMVSQFXdM3BSlvygzZ1NHow
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: AsTIaK9m9vvSPX4cNXFc4lEmMuu0b-7TQz0Sv6R5f4frfZo9lLBgSoV_rfwLAsvXZLicSCC7CXqbQ34CqiILE05ramC9YAxNNH5BFUFeESE7fOZuzee13ASh9sgvFaPVye1vYhgL4YQWlVODjLqjija-DH_H9YCbp3BEKVEuBHJmYp43fDXnR4marIcJQ_gNUlXeIDFPfDRvKvJSyiSa_uo0uq2xbIT77gigXvK_dMffrHiFBK3qu711lbsyymoua4IJF_L_vwtR8KGIqrRUmkseHXP8OKxbSrqloRvCxlsR6nJUxh0YBg
        - kind: previous
          row_index: 146
          has_previous: true
          token: AsTI7M5_C-jQxuzcxa3dPtB-6iJ362KAPNMHcn10IMZwY0q8W805GMUFiO-pdyK1PS_mAqNCNTHz7Qo4t_APKGw-jKl_w45jkDs0AMGnM-eC4JQonpOI0ugeqZYWa2fBFNE6sTZAozG0db7KBiOpRsOqciouPqdwy-Nz9hLszUbahDQ2aRg6DXVz-CuvrHK05xTsjrU7Va3MasTr-Z4qkDSECoWLL8gtDQUdeJRwd61tApzd7fLpEx_uXPs
        - kind: next
          row_index: 313
          has_previous: true
          token: AsTIlFxQDcoQAFO2vaFjXikSohv2PQm29wmPLoiRxMCuduckt8lkhrb7uchMskdwoikMMx2GbyMtmu7P9G-SoztbmKV-9cCGfNukVX7SIEQFy98WPFXQjmZytM2n09zdaTcvJNCN2zQt1jbtcUZwE9uHnKate_ax-c8R6AUF0z4XiHPchyLEqJBgkIwsD4dBxOX66Ed83S4A7WJ6koZTHwJGrUlLoTkr3JpPz8kfpks2pceyXC-3_WWHJb8
        - kind: start_time bookmark
          row_index: 123
          has_previous: true
          token: AsTIuCPt7sINSSWwq8A1LigpO36HLMRz9hExyBIyUuDweCzfwS2OJpunhuLstoPY9oiR3-zJzCeyQBXXr5toQFOmZ190fNYlkWStn3kByAas7ThFpOm2AOxNVv8v7n0J3t5tYPh_wzLst9tYIUcJ9v4IKk0ZLKzObZu8ha8twxjg0ck4HhCOsNTY6vOMgbv5J8bTHN1a2jjYME-AJeYRAVC6bYNKt0LFhk7SG1B3Ipd1-vE-Jw
        - kind: start_time previous
          row_index: 119
          has_previous: true
          token: AsTIGUfNhK4h74QUNL9OOtF4wW3_CivAqrU4Vllu_ihF9ijQAVtuBQSf5rS0Bh_xMzoa-lz2nXKS49cvkPObqs4R62GWDB1stzCKjGlO4_OELW_o9RbesVg2xQ8TZ90Tm5-FBmI0tIe2SfwyMv3Ib22YHoD6Gvc3bHQaI7foKVw2HKnMMBDR2jGDHNZ3C7fgGkMkgHKvZ565LX8V_D4Khxh4qhnhAW4yDM_6nSoTMGefq_BuxskZDXgoSw
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTILvrGSWA4FexZSIBgteGLNm3YxK-Ghm3-xM0R7eX51N7_DLb8SWSc2tJhogDLxzcAAQBnUHw0IYzAWCrk7LhbveQceVSxKsq8L3YrBhiODUpVXlACloLOKha1-sO-8iQMxusq0P0m_kiICjWu8JwyMo4
        - kind: bookmark
          row_index: 4
          has_previous: true
          token: AsTILvrGSWA4FexZSIBgteGLNm3YxK-Ghm3-xM0R7eX51N7_DLb8SWSc2tJhogDLxzcAAQBnUHw0IYzAWCrk7LhbveQceVSxKsq8L3YrBhiODUpVXlACloLOKha1-sO-8iQMxusq0P0m_kiICjWu8JwyMo4
        - kind: previous
          row_index: 0
          token: AsTIEnxDD5xH5Eo--8dQoMwPFNn5A0F5l5Plq4W91RzU_aIQy9_t8kJJW2-KCMMFC3QRgDVdpfWmyQf0VjX7OpEFW7x2BcHGRVDHIQ4U0-5bnP5qcxGOUq5YbljqI5ejvFUVU5Ln45JeGg8BPkCrdNUPGg
        - kind: next
          row_index: 10
          has_previous: true
          token: AsTIP6ACOuPRXn2zmvvY8jeU_Cx3vOBKnoUMBX0OdFmW_BEiptKfZTWnWeqtDaJsegxM09rSpCgrd87DehwQ4RhleIP7AfKNgreP4BF9BomSoMuNpuIPrtSgkbnLPWkuba5GfHpbGoWMRjrQkTOo_dHGJKM
        - kind: start_time bookmark
          row_index: 12
          has_previous: true
          token: AsTIixByEbXdBJAPefhlnIRqdZHPDWjUA9FPUjtWasoQCImfHFvZZqB_Kard033uQ1Y8HcG33WVTqw3-xmYm6Wj5lbHp5vOMc_nGVKWlTIyYDr4ObdHbaxI8JT25XIGD3RhgFXGAu_67P208SMbpLgA
        - kind: start_time previous
          row_index: 8
          has_previous: true
          token: AsTITOr3j8BpETMb2_HQ9QCepYaaKIyL18yGNYEuAbfq3c_wAQVmssyH0xcuNEmzbDzglWNNOxv3r4j088FuP_R3ENgkhVxSZJzcZn-vKWko5m8SOK0s142lv_CVMqb-oFyJLgmNJzPBc51MH6a_vVizZ4Lj
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThpU2bvyW2wCClWx3_-kwF0NVSbm_vBMRLQY8V
      tokens:
        - kind: next
          row_index: 4
          token: AsTIR9b0IR9e5TEZ3RNKMNSZPphFHt2xBor1lqjFXvAxwKzq4ZBD_EBWYEtH6g9Filq1HVZbSnkOzGCr30tzKrmKxuCxAMDd2DGjlyUGQGhEFSuLoANQCmtjfPc8QOxu9UlXcsWq6TcWedBOFURFnOOqYLkLPnzVQ6O3WJh0vAoWtVFyByq9BX1ztrOrEAJZpeKxW54RUKwiBrbsPzcL93f1UVuyxHr6jikvDURVlPoMusA3tmVGMHNs5isIhWfTu2at5NHWAsfvwv-aIY2fBdAZLm0YZbdCkpZK6V8J
        - kind: bookmark
          row_index: 7
          token: AsTI6ULbNgA2BpmSH8qYRMuagsm5xf6ljcmCr_4zeErV4uPk_daAjNbVxyUn8HVJdZsEqiZeFn5aFvVq8Xq4QSjIYXfenQMsTcAiRd0Ex6fdZ-4zQ4sfianjf_B1tlWwjSW35npAsAZUqGTqQN9keqC8j8chZLdzocDVBsNyaW0urJ_9k62Of6SEEbk_m0_BOupAkJ4B3ST190aetQ8G_e7xpqTH8Sq5uiwJdwc6kdvli7C4ESB3-6vbPkJZYeaya-nklFNyWmcKbge4aWd2CG4ojymgRC3FgYaClitKs7yXdo9IK1E7krLTF5Lk_jfIM21IVplmo42T5rr1dh076VKptSCH34eJpGZRaFv6aivcAYFSSf4qI5Y3TBnRGFfRofI6FWEVa7eiLwCRJ8IMN7eN41BtPAlalzIFiUJImGcKxUuGbmaNd4jxdkbaeY7nS9SJ3VbWb0G1grNTToTL
        - kind: next
          row_index: 15
          token: AsTI27y5mtOtv7pqwNOBMFh6KhlVY62fAjxm5GkH9gXwk9rqnAbdDq_sxxiu8UaLoPLVfpbwUddrzlmNr-mkl2ByLbiSCuH84IKAs6Rj_CltbMR7-xOufUKYlvXK2GnuY9DhXXby6XOC4Q9IB8_DOvkyRQ13gf7mZP_n1vsdg_rbACJ4vEx81En-VBZtJoCrvvKwDvAQ13bizCdeec1BbzwwewzGT8kTcaMPP-lDHX4f5cE3yVxgDzycm65pIvRagrdpb8DebXdNu_rz1n9k1iPjPQb-3SK_sFca0yY
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIYEcw_EeTlY-0YazJ4DgQAxgajwnG8o4h-msAQEbepsuXAdY-vgV9eZkpT5ljKWsHIADRn5WVoRkGB9Uo8w-uKIy75q5LEbErpRG-JuZdPNhYTvgHyBiTlI63VvLuS14Y-rMjEqqYdg4HGAvwTRebTSOXPGRzEiwsNMNwS3MwyBlaKGOztLrb9EuVtVKvID4LGAHlCffLXY6W9vGeAGM_OUcdDB8n11_sPMUNZACY2IkPspmTteWUdLl00EmuJsy6plLlgLiH
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: AsTI8xnTQ6APaUms3MdMJ3FjWh4w48Jra0RNPeE4rjtUwwnqQgYiiAC3io5yL_Ply4Vtp_TjKXkDU_viJmqsQfbPpQJaC5od2m32t-9VUXLSYAPLy3wtnCTTSSbm5kwnblP62MkMdkHs_U1-zmgX0p8UtAfEP5zlbCrb91j0fJkeU704A_pa-eWYwZD9V_jjh8aTcqFjg_oR3kX5vXgYL3TrG6ccSGKU0sz5diQSNN30QzYDPFz3GpjF2vYz8EBV5KAvzIwxuBmTpI8pbUP8
        - kind: previous
          row_index: 3
          has_previous: true
          token: AsTIv_1-u9aHlevmuf7v2mj3XxxeNOokklTkVcWZ6HjWRUXymGOZ3iE-K2jpcdyjgQnfikiNXtYvfqhUWG8jFMupl925RwbpFHtQfvyDQYKDW3PprrEFEFSWE3sPULXuivCZXscO6-7MyEGGPRu9gCtc_lpWlrtOUdruQEbpgnAQLHB5edp5Es0aqs2n_Gpgl-AzJkjjsEQmBsW62sjjl-KlhGWu0wbaDxapNC2EPGUGagr3a2h5S7c
        - kind: next
          row_index: 15
          has_previous: true
          token: AsTItOWBQDvPoAyXBa9bfN5CxvY2Q9d7vJBcAONbQtjKmpY243W1kga-M_FIjq-GtJBfvGbwbVY_XBdSr5gV8iHzpFyrQ4lZumSW4nniwIHkuL1t0vxOqMtta1S-KWFnrRdX-zCfGg92oyY2MUBwSFcMLogYNG6qQV6qle9sXSjpYRSjo3LWKQkltJRlY2BaTkelQGVmoZHXY157sgUQYkORvWvn4_MFxhODW3kzCg
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: AsTIbEEf31e1s4Xybu4AtsPaJ_b7xbEYwf3CKPpxI3U-VGc_KGZv2sLHwljKXwmyx4RZZ8lnKoUFa7bOa7ROEvMekB6jqDoQfumBwcJYJVM6ed5M1OSBMeXlJcy4BbrM9HdgGbhiGVbktznxvzqwOTruC01l67WohRJ5y02kafL40wj5A9Sg8-XE8_lAWizhFyw5_JvkkzOfF2F09zvmMDSgHgsokvZ-udhM96NVqG7p2cw_8g
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: AsTIS1umEjwxQQTE27w0NshrUz-L7v2gzpO6IWQQDulFZ_nRB7JfrV3cWzkQrS3LiW7xt5zqlCv2sLlqsjgNsQPoT9sKjG8nwDsexzWyMA91SuIFbDeyXoh05aGLZX5Er_vCeJRtgaoDUaOjmEAsLC_wLqjqB_GK2cmtyC0BWm1PW9Ny5CqFQtZZNOyJ3YdyYypL0QDokcYPdCjDkoTnHPjig6I9a0ewbByDaAQPO1Sh0AFmAYRxOOedIPeFhg
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIt6Cq0fWLFs97ygT8rSkjdAKXTW9gFDBDxPPRVv46xDYpkoFC4soAG_ZvIDRBI1URaG8hhSQnGVZetKOMim632gp4jXSMU-jZ151UgB23DvcxXm2ZMNmGffFPqNkANSoNuDWObSIAQrmA7OS3JGWPmebBtHmqhrzPyUXOAToprG92ZmPzc_ElXm8lW8dJNHoROJymZ_QSid0inZB5lYqDuRCgaWNcbMDtN-Cguz-RUWpYK6PpEWJyA7YcC2CRqf-XQBtf1vz18tu-ndSNffmk1LlQAOTfQ7ql6P1xaJjbwksv3jI
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: AsTIKaIcnKXJ27PR_Q8x_aY1mn6Rksqp8vGqK-EjxpKBHy0dtkkCy_it6bTBY2CR0VP0UML8QMpWRZJR-KrxqlMoe9cSU1vD2nZoarfYBYQsNK1bBIAolRBN64ahEmmS_KBpNP4Qu7HNFBwRfH_ckxGJwImSXp5A3-qUTqjhcej07J-jouvy4c2_YZUwUCCGBEHzlzUewG05gzy09LyzePKJ4TluLfi-oJAr_4Qy2OaG6kGhLmIuYCXWmJCUNI9zwrtaGt0m9JLqM_tYf6GqN2Izv-BIByZAmH8wWteYNL40BDPbgC60eQ
        - kind: previous
          row_index: 3
          has_previous: true
          token: AsTITG3Bp_LxJzjcGcouqwM_H8QUuJ_UnGSyfBIu7cSsaRyChTBeQsr6t-ZDLux03C47vEz2df_ggadBAXI1t8cVa7Kp4MOnhtNoKN79rBFdJy3pCQ6E3Y2RAnnDAdSmKoGNh09NXrywqIeTAwCwKvcqwpCBn1E5XMPaoskxTtWEEOgZoTrfrtl75lPzXN3Cs_QLcpozaxDmnT3m0EJjLv478i6i_nnAuKyBJ1_-iwdD-8Qy5RFE4jg
        - kind: next
          row_index: 15
          has_previous: true
          token: AsTI6GnzC_-q_DwK0NE6L12dbcSbp2HMza2X5RAI_4loeBXd8tad5OScBD2xiDcXWHX060-t9croJnb44wWZn1NltLZ6xSf6h-10GG847B48axSRHnYGZe3oRcM0-CLRk3RDEF_cTB6YY9CkMMo3jpabVcneMBcSTGQvrmyTa6pp3OjhKAYUbF61DsLRlFIZaZNVBi0kkRFh01p3pzsnWCeMs3NIoa_TLwVyn2FHeV5IKoIGhQ
        - kind: start_time bookmark
          row_index: 4
          has_previous: true
          token: AsTI5cvWyMJVaTMYtxJo0kBdzag9D4zX9LJStyyhqqFWFLu1JbgW3Wcp3xpLTQj5KZIzJqvxCOrYup-SmUk6z4pMYE3djX9TrB5M5NPSvoQsEHWalTGCn6yQV2VHqORK8MIGgnelbM2Aiat8lFUdO6UPdHZxYZzkcTeSDWfunSxA38Ap9Tv1JJMWuGnt795-uhDNZie7FsNkGPLj7V9wSRNP9yY2-gIponYf0GCfkHIJ0XDKPA
        - kind: start_time previous
          row_index: 0
          has_previous: true
          token: AsTIracDnoY9CpzhCKidsL9J1aJDJPrPG9RMtd_d2LHWOX3rnEMOx7lP79vLE4B0tJWURmqTnXXYmhIp8XRuQ0ObTm1UMljCb1ngthp3cWjC8RZMl0nOh2rVqU22scye_ynGf4rdRs3asYGo1M1Hjm1nTNmmX3Ux7nuK7QTO08tCw67pmGdeohQAl6X7TsYL75I_UF2e2DKJ4feRsD0mmJ9wyYhwLvzDajDMuSXSJBz3I4GPLxEv45Isxg
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: AsTIDf2RfEXx4SuLL4Xm3ofV1O32Dy3JsHSZXOIQ-LjdL_b-ozW0mqAMt5mLdEtTLEAPlh5ZDBk8SCAuB4XYenTMTinVvkO9B5tsXpNc5xsaiAwAc6B701-yrkhp5YVRDiD3fQ
        - kind: bookmark
          row_index: 62
          token: AsTINsJwoBFpzDfZ1HB7UW8dyEmC92GIueKIwVjyRIiKDN_yP98OaKah7PRa72Qp9Ay2Xpuuof0k0CxSn-y06ULFhs3q3lg9xiyCWIPCzLxCBaC0PyOOldugt-dtcizjkiXiWw
        - kind: next
          row_index: 130
          token: AsTIn_OAXxyh5s5f49-2h8mDTnO-ApCGOp8aJ8M-Ny5Ef8SJz5k9m1bZyizid7B-aEgxaCSoIZJkzzsMArA3NKildZOvhqpmQIkiI2UVhQyQWjoRNJWjOPkSIhKewIWx2Pd0i9N6
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXOaCAXXOfztXdx95_E0KOPonvkCtqgv3ScDKOZTkFA7OItMRy6-eqCKRTYdnaHm1DKWVI5IL9hqM55VXxhXiZzY-F2aYEwgHv8yCdhqW2a_WbqsiGUZBaeZSEKqDxlirzF_q-q34lGOGvB15n9R5deuwqyk6sSOpQa9CFeioZ_VMIUGhSuy_GcSQmQGgMKtcTTZdtncuP7Hq5fJr1VICs-3rjm38Uz4t8DgIOIli_qeC9VirTKU66_24-9JACkqdxh70LBmTxtbRpg27R6_tNL0amAD9Wk4Ok6Jz4Bj0xWgqRVIOqkoe7ZqNDwRphtf4xhClK0OII6v02hNyegmtCl2GQ-vD58c29pPFfCTXeB33uNrpnw1zthuLTUbydK597OTCKICEICmQRlSuZdEzLGglUyEXUghIlUT1t--wCeORQ_2r48Z19YxNJq-nGQXjycEaPHgLVlCxLdGHAQdhXWjY4yZxD8lLUqrLQSFwQZROFNUlSlgBFQ0VENgwTx-DR4NDXVrtwIBLe83ZOMCJJXab5-YlDmsvCutFYZo7r2CL8w8uzpf1F-bwp2OixEqTIwslnDdeKhFDLXxWwNerfjL5JZtLGWb5nquAV4tu0l6dvoIZomriq2eOrvHeLtdjjRDV-43M1BMQ2nRO2oCIZH3Yci5gdXpxJZlqI_Zkbu8z680hqqPFNUI26EsP7TxOtGTsYEYUfxsXNaqHap4_g7NoOPwFJOh7koghkhIqqnlrBjMt6d9yAx2IsQ3X7s8J3KIP7hOz_26Pg0P4sGXoj3Qeoc0omSnK2_O1kSz1mtizfYpVZujq1JGfiHLN1AB_-QCfdOGZ6PssP03ZQLRAEIKd2xGjgkNE1CLjVpbGxm6UY2_Vt1deOzmT3aeca-p0HhzABmuBa1p5PjBwhjV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: AsTI9UL-nVEUcGweRYWhX7JmOFjPXWU7UBjab4NQS5WjiOjgHmPerH-lbWaSTA8Hc_t-TeuUVxVpDLjWFoudHdDCoCJE5e0eD-daBuJ4HnkuXUYZaIFuKXIKnTx2A8vY2cLGXQkmRnmOPeA_A88QqzsPomYuwgsRUvjffqFUwkIqoX4p8QaXnPcey4lhiX4WNSrnNklItg-UaBjCCCFwCNbPK9RNgI_HGA
        - kind: bookmark
          row_index: 190
          token: AsTIOlWZF2YAw1KnxmiaYJi99q2zNOvHA9AGOYxBIE6DktSy8DOho-RqtmZjKFVFADwG6GW-cmY3Sm7fP0K7lHoDP39pvslK2F7vwf8dHGOuv-AR9sriR2vXiJgdIoJnZ0j9wyT4Hze7egZpxMdQevQirkeyk6Kt6Nead1IWRd-FAF8qO0igf2mVLYxxAcVeBnFGPWYRD8wFY43Wd3cH-RVbPllLrA4jdkw876b0NCwFVCqoiOtq
        - kind: next
          row_index: 396
          token: AsTImO20mLV9jQDretE2ktHkXeNy19zMH87LnfHJkMsMrjlwjbRUHr8r0Pxk8xdX_wlG5adgnSrhowaH9PKxcmP9t7vw6QVKoR0IPIIgqEnwoUy37jAbi4dYxiyERzn65bJYUgkUgS1ikopRalvQhJxJg3MWP9Nt8CbIC4d0EKMDW38lyNwX1yhYbQ4vbZEJlczeK63rKO6gxCAOe1UzuN3H6HFShHOCmqfaq_YyXWyW08st-0SZ
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: AsTIBO9QNJb8B94z_aA1RUmREJUYD7STqZUTNMfmmSyvdSllBpV8Qtcevg2vOD9L_DE2tpzqUa5H4I1b6wc-frT1J0ytl23lS3EROX7ibZP93SA-sOEkJ_3hgBmv1Y3OYjpaCuLH2V-Ivegjc1omSYgmMicVA-XF1LsIiHF4L5wfj3WXH5a57zPHaTYnK17losy2lRJT6KvWlvRFUtALvcD5W6eT7NVjn1jJdJU3CFY
        - kind: bookmark
          row_index: 190
          token: AsTIHjcZ3V3FEEUMkv9qPl2GZWOvUvLR1gOZ-vs0YDt1ngQnTTLH6we8L2R8uGiznWHQJhg3tcyarZlrq_VARQZGF2Tiq9ZjidH_vO6w8o9FcQDkjfqd7LrfsBjzYoo9JU0PvGQddRpYFjjJp0igMrrvePLj-Uedkb-eK1sBPPVN8xE9G0CLKvxFN88MUR_YvVz3GQIVVNqaKVlB5tRXuWVc0_bEZI2jfj-Rzh5CEkgP-Tj9KJG0rWaaalGmmYuJ6Fc
        - kind: next
          row_index: 396
          token: AsTIaXAE0-a33j4O-NT5OLDIaIN-BhU0lws5MM8XTqQ9gT_-w9wrn6T6a_Lc0ajNuIM_8ezCU1iafG0Sm6OTQ70zFmQ0sHnv_XsulUPN_8Hg5mwMNq2fnFBYqHTBcJ-VQ1TRU3r1coxN6RAb85kgOBeg-BrQk7KrgYWzwlM0b08QQ-duI4ITAu8QQ0ZyJFnY1GtuP0OJPRu6PAMZCjZcp8nqrB2n7O4dqaV_JJgYR0Yu6kDZZb8ONVxVek1pbP4C_xYhunKlcT0hGfAKQRjQXCw
        - kind: start_time bookmark
          row_index: 396
          token: AsTIlrOs4lakiEdwwjgvQ6nldHBZKOxo9Z9IceuSFkSpSkfRwCv9qcgGho0SJWv2IShqR0_38-nWltKDUXGfil96Uy5-XF8k05_GOh3oTZF4I5f8q4jjOmLJvUYd13pY1GbaT_IFYhUYU3ZrVQOx3p_jI0EG3jZ3U7Da-oA_V0Pn_iFgf7LRoOomTQ7018hSq6trbsf2dHaaGH22nrlrm-JgTsWHvjd56abx10s
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: AsTI86E_oKZFt6E_KNiaWf82hK4EJyqeeJP2mo4RFVSI45ph83ZLo0gaGYbh5i5hDzSUlZFNI2Uy0Rg3iFgrvAZfk6kA7gQiZbn1GIXo4TRUNB556faOWRVoq3t6WeVcRM0YD_byaZ58G20gT44hQZoRbELYFMfWniWVq_PNI02LLq8ohg9arPFgxc4dlu5u89N54Jx_-ll6BXkTw_5vQ1rKVAccXF7GerdvzGnkNAyUhfeDCyvplelE7FfWQM9qKwCA
        - kind: bookmark
          row_index: 190
          token: AsTIIigeacqJO2P6XfeGT2ldZWiiaogdMTm5C4dKSJ8xrIjzgI6Any7Z7Li37OJvp1noRjTPuNiEKdw350oHRmDns_Il0JwDfvrmymClQz3LEZ87-tDKg-dwfoLA5Sa9-kP_st6AIybJjJULsNR76NbmGvq2genjgAg4zvCpNyKCxm6YSVISQX1bC49EYrOscxDhCqQXxb39MOI5kiwXlMoMvhxeyOjoxvn1QmKFdacqNhURa6yaKSow3k8RqzoXDFeQkz5YkD8Jrl5QXKs8
        - kind: next
          row_index: 396
          token: AsTI9OUvG793Pbt-yKIiy3RAle-lm_h09i8hev0Qax4XJTI7OLMQv_r6B6LGK_51wh-7FbKi5m9qZX7M_dzhcG4iKja5myRnNtN4-JSOIzTviicGakgPoEhmBOoANK6KL1atO1AOGS_7qsldicdNAm2Gz6C3O2yxlxybxfz1eQxnl6_J6b7oX4ko3379gw-NXBsvb5eLrje7tzQ8BeAtZ4P49XEL8FfCTFKUT9jfNncy5SlzIH4gPC84
        - kind: start_time bookmark
          row_index: 80
          token: AsTIPwSUC7co3C6B_aW51qZxBIf28QxRfiv46aDNvmfrEUlXTcrE6SFYRFuiK9i4ueXKPytAZIRTpLhGe55yejE4o6LG50aeoJ9O1rGsK_H5FFAnWvVqiZn0zcV_Aqrtb-SWM9MOeRbjocoN63idsH_n4AvTzJUQMLBRC47rohbtMKq9WKWdvS3iQh1Y7Kg6OH0blVvcrG5J5tCSZhHrLRh001rvL8CjckAb2tE
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIP5Fl3m0YYIWt4JW3LjceeGE37KLqvBbJ1Vtq1cWPROj37SVndWndvQ-4NPZ_DFMnmSJ6KfKeMoHMktw2bi3gqtGT0iHNmSMFyYqfdixDSJ0fsSBH0FM4lE-_jkPKJiAz387DtJQ-OxtuCbTC0uJQ13j601iCwWc
        - kind: bookmark
          row_index: 56
          has_previous: true
          token: AsTIIK2vj20_iD9AHLet98tavVEDF-OzXRs4-CeROTb8ET3sllsOf2mbGFbN4bmZZB2P4AMTUKkERkte3oEK04vAj_sGKG5L8v_pWr3cRaYCcNsKOhBdLxW7mEF36I5pJcV2aJZ_VPC9NBIgHVJResYEZLiHtwaqK42C
        - kind: previous
          row_index: 52
          has_previous: true
          token: AsTII8uGYDMRklfXo46aMqQfl82LS-CGIzeQ3YAw9ev8u6ZD9bm8WT3sMoNbEgdS5VShumKHIZnnM6P6arZUjPZk6-ZG52abmGwn8WLOglM9NQWG2-NjrgXNF-ZI4ri7FMrj_Kbr1vZVL2UJCqm-eLIPthnSQtTlSMEh-g
        - kind: next
          row_index: 117
          has_previous: true
          token: AsTIUtz3MvlwClTahT_Z96Oa7rplQWxO_jV4x5njGRgzGEK3nDOqkGmT_9VnHJsoEJGqzN8uEBhRSln_9uYUUAQ5jObHCsP5p7rtlNMs7eUd1Is0aJllcEWO5LjQVrUB1N76qau6P5884BAmIbRKR1j4nuI2nroBXxlYxA
        - kind: start_time bookmark
          row_index: 108
          has_previous: true
          token: AsTIkh68cY_Rf7CnewKp6PU5BjA2-4-JGahACGmGmceRWHCEEmtVwZrFJFM_t4woFcjZL9pbSXiYVRl_ICQ5oWyuhHIl3aYUtbYEC-DU122NLFKDTY_jJ_bnNtLjoHnAtvq5pwIZRapETz0HAPBmkpY
        - kind: start_time previous
          row_index: 104
          has_previous: true
          token: AsTI8Uig94pFECndAggCjdLOkNOfh-TbuOVGCDRiVJN_ugIHSNwwAh4k9bLhcriro-qhQF2qiuUA3k2l1DTRgUQPLPj8HntJ6ta8VO5Ad6CppPtLP6xdgTWVbuKzK593ZT9j1eJ08QO7vxDlQZkRtrLms3T4
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1p3bA7OoxkAXKsEPrAUL0fGi3aU4haZAOMkJVstkMI9TItX0CJy63wmkXMmBmN-dNPrLCj3iDvI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8dl3hFOkKa_AgWofQLLrXP-nQ1c2L8o-e_cqA96LJz_O4nTUQgY7zWLqUaLAhR5sqJ63uroJ5nfBH1dk_vGFe7ZAdlPkN0JYnwQPjRMneRbmxotYhZGorrboe7ZAYBZIgzteCsZEsEZ3eQiUt2Zvqh_g-qLTYPydM66V6E0_vSBuNZJert9VceP3rwGdLGH6LXivpXo0fCANh4FFeum3cjuqs4b9Bjjb1HtzpMijsHUKDblLCEFzltFj1ohKaiNvva0BaBTNT-yQoWJ_W37uIVYneMjglUuaiTL0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7wR61BJFmaEZXWCTXXatQIqsUgID2tLYap8DKNen-nqA-StXQM_UgfvmugwvmgXL6vhP4JXDi546eflDo1Y-HtA-1KKsbQVFBKwMN0xGWjs4XbgJAbwEBk0EtitOiFnS6MQLGclvYCeykdLJcKDVDeg73f1b7kpJnhrYzeuXsv3sUv7ehnORDmrZM5VbQwPyJsDs0i3FOqE6l2jM9CFhL3XcJC1rLN29U6ENKJZI7Hy171maNS7FJEZWJF4OHB2KdgArbYHfJPwPGcbwE6ZPJx4BBp0hmcKueMyPC88EQV5pGSfKa3Ax4soTqa1BVSRzxkxjPMVs3Pm-E1DylceFYrQLfa3in3aRS1CLjbG9arPDAog
      tokens:
        - kind: next
          row_index: 4
          token: AsTIYoJDPqLJcUiDXngRPNfwUFIMAqNmJBb2CmcOgrPFuGRqdGTQ7x7a5mtdyLkiOt6V12K9Bq7p5CchZohqNBCbCy-XzyHnhA3LfI_v-Gs7QyZsWS15uTKSPHx56N1LsnhN3TDO3jAMVEd3nDaqBJf4SFL81Wj5Gg-OOQo7U9CcJCm5HWthT5IYaNy1tt4MO7y0stizYUSQX35GM6fbPvA8Q4iciou9Etswq8MvYLBwHdgNm5oBH_krkE3ORGuqdM4D8VTydz0
        - kind: bookmark
          row_index: 162
          token: AsTIoRxrWkLTa8iJTq4Jgm3g0vThV6fDynVG5mE2VgfgIKNPq6wWADTM1QgolVyQiqarNl8PvLebphPvaenEo3BqPQa-nQWHWYJCxPNlDq0J6wx4BTZPDjF4-3z3nqpNByMgSZihxwmAeFUpftjZ9ZZ603Sy7opsfIDmEYVUMtwzHvCccbgj3khpRi3nB4Mcpwt3c7PQwGGNrkf0oneh_MRsXMyt5qyviM7GBaojW20tBR--8N-O2lqLKpeYoP_BJuuEKBFGk9aZLe_D7CgqQLkdIl7cJgEb-F6vRCtoyH8jizhiDsveDn3oQe7NJVg5QHJrOhtygAfNxm5Fc_wPmw
        - kind: next
          row_index: 339
          token: AsTINtZiFV2_q3INEY55dsncEN-rwb5BBsbqoDquqOGTO2P1e9zT1PgAa45NRN_f1TY3wNNmraRJXwlcDuQBT3rWSpPNQPod_1sxdD29LAHUKBULaF3AYNYRHgl7U8Cqb3-W9C185xdJJMsQzBy5IPD8jkOh497f7f3XwSbR5M82sr1QyrRbgNCkLe3JW5mfIXrZNomRo1LXIL00dwQtpotORhBl-KvyIicP6g8m3WKSR7b_SS591HPwqpKx8quTEmxgHQcfNDOarj6kIlzTb1MBqrBn6II_xtXvduKQ-73sGrS2BG45fW661r06ysz5ywrdP4cy72q-uN-0A_A5wP4exHyYAwOsGEH4diVSTqu36qqB_NI1gn8FG3WitxhiLQF_U2jBCRRk3T2sz-jF4ZNF4LBRgNdsl2xZZMfpvqebZQe4GFISYD972b87k8XuI5p3n15IKsRl78Gj0wT6UaHmhfCVtAlF3-I-nmSepww1sTjG9hee
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: AsTIfkeh4mzBuJHTaHEmbAQQ7ihHtWGwSEVlb_Obi2n2W6PtycK64BpttXNucR9UJ6dy-znNtORqszSKIwmPOA_9_rALffejpW4ijIqSO0S7mB8aRhrwyhI0KG7eDBE7KDTsi42OAkuRM_T8LZg9Ng1BVLfnIDulyzSy-jazJ8jdiKC39p2fQxV-9VlZV9M3G7YzCDTYmJnLsvx3dcrm7Z6wh9XdOMjp6HV4XOjoqe5z7Z8RzF7hvebmgKLn8gkGFUanrHZmVwABzPJdTkLOSY61GtqUd-gRLN_oqjQ
        - kind: bookmark
          row_index: 162
          token: AsTISt2f6j5AREwoaPvnckOlReX62Eg-ER7LrGOFCn0g_5sxZd4RY-KGWP3lNb26vvghHOACReyMUMpgZFmN6rSGoqWi_TQ7D1pNVYdSLlekr0qQUgkQCWEFya6qpVQtTJQ2IA8RsuUtMHgthowPDtqJf-UBmtnzk8x34AYO4l8wg8IQq8d7ZAGBMk2iqJrcBG5v9pNprFDt4ycNshBNz6oDDPzFbibQH8B7f-bpWy7cRI3BwRaMcVIDK4We76Yob2Lq5OiTBXeEHELNJXSqfo-h5wvzwIqjtM7HTQMn3Q
        - kind: next
          row_index: 339
          token: AsTI8QFa1M1R3Ir7CkKyyzfao6jIiyGaAk83mXprdoikDxGnu8Du3whsEoLjFdhYv7wjOQfSgW4-89jnV42mnNBKaR3ejykviSu4C1KW71JPhhcxznxRrEX4fmWlASfPNC14CNfqo-DHlh74Q2rjDGZILr6oeJsm7JU0EpioyPCvIHTM87ozClhqI5Dbe2mRirZn7xDgdLxFskMTLEzO5DqY2t54DjndpclN92iNuNP58qO1eW11xg3c-qBwo9QVF7KWZbHAFhgyGxekz4J9Qs9DSBcZOm7s1pQ0zD74ZRPQ8tpKi0bZQKXfGj_On9fYXcU0-FoGKYcFK7_8dzxnBl32qSVLWjRkej0mYEk69Q
        - kind: start_time bookmark
          row_index: 342
          token: AsTIlMivMF-AAmoSU31IZZXvXlBeUuOajU74jj122KOHgD5d7CZsBZiBOulGkVMI22mysJDm-ODwXWy-ae1eEwW0ekwGiTlNVHYvs8JZKPrR257GCCLnyTiKXg2wvYWOGeyZyO9q8oqLbkGT1HWbuIS-mjQIUgBJwXWrxMN85BcBVslUV_jXU3SU51TMUiSorOhV-UbxdGLyXheW4OkmSuK70GGatctNc-OSL22hVoTBStTaYZkdlVhlwA
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: AsTIAMzqiOXk8A9td8bgZX8eGZaVm9Llw8XpCtLcWtrMzhCBqi9kR-JPlmrsTaJW-NdwsiZnfjrSrGGYFH6p0N6rl9_qWbSB1JL3p7TqN4GsjzBfuegvBxDJI7LG-axdKkPtWWorJt7n10BDBdLdcTDOAP5CO3IPalszy_G8h5nFn8Ltv9umYJqL3lq8JcX1Fo1qPplNGqsrhO6ADZSbfhJl1qbOmqkN3C5JBKi4_omDc4yIcE1W9OF236RLgmbNUGHMweoF8u7awt39Vj78u5CdDxW6wOfnvbrCtkwd
        - kind: bookmark
          row_index: 162
          token: AsTIrSZxTAieeyqLsRWtHKZ3c4yB8VTfBw0hjjsyl9P0wZhHFuiiOGBrbt1LmWdGCEMxWlk9rTE_-ehTPftDYeonXffoyvsZ4F-d98bSECXbFTUjyEBFqMunvJzJJncy8UHtItkJ5wdJFRGhcNZJT87c4wxi3Vr_6y_rxCorVSdBbIIDnDCVpcfAMFqR3cFS8cx_5nMWyCB1Di8ZootWqLs-EP9KlQ0ySukcTVrMvYNjpgCw__d3IrzuRuujd_9ZCc1Svp6PyUizAX2zUuLNqS8r4gIjGIudgZMZeKSTshA
        - kind: next
          row_index: 339
          token: AsTIQjBy8KAZnI0hpl4mkLObpq3MZ3Riyhyi4ekURHVTJue-IY67L6zekvykfTt7GHy1SbXmoRyotqtQ4Sxt7gi4nhFaz9phG8v1AbgVTIyeEh-Ol8dQwQq1i_xezcGaD5K17HtfmyuJ_1imbwbAYt0V05akrWux4QOsaEJJNZNOBUqBbtuYW3SIbrA6bgfRnp4RYYd-GOsdi5UE_gBGgBxYDDXpKkexq1KTsLscFk-P_upaAk6EWGwcgAzh4-WpcIK48phHqA
        - kind: start_time bookmark
          row_index: 65
          token: AsTIMlP3Bj4Wl9yuw0k5USiJKINAUhemzwECZ5XMXJ2wCeBqK80dY8ZXnLoxVAcneiSSF00_L82s9N2HSZlLT46TzvP-9Ijv_8GrcJdkadAZQwpaF-nXR28UXA21zW3-dWkqz7R8-JUK__OTOW-7Do_a_EDP_GzpDsa88ug7aZxHsVbcZyEvuD-Lqz5KhOXNYwNh2j19_GNtsUE0Fws9BcBkcHAHkKSoYxzLhNygFwTfQaGitT6fhLHpfg
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: next
          row_index: 4
          token: AsTIHMue2Rm-ZoN5EfNTBDBi4tznakAi2-MMHZMs95qF7ktjUqQkDYl6oCG-ElYW86Ghou4lgNp2Tp2fmoEm_maQMtpsoE0hktQf6kxlNQ_OlPimhXTNMewMGUgcNi7P1zCSREJ9bVR_v6L486lN9Ji8V0jpl0lWx2qm90sVDhlG8yTi5vkLbSjymq_GmdL82WwAYEL_cgYmdtSpv7yAP6rPvGdXKefxzbEnE5-Eel6zt00zHw_U-OF49_IGf4027_7JJh6n1lCQG0cLqSjb51uJxplXlmdlUWPTPsTDc4UhkKWaV8nWIeLa3M4c4vm2Upx0BuMEg1vHl4fyczZPpA
        - kind: bookmark
          row_index: 1
          token: AsTIebW59gD--lIgUHU5trwHEBUtR-qi4cvWRaMCM2ORMvTa3LsCjk037pZGSAYw4t2FpaYb9aB4k95uiqDnouVeyR7Lj8ts0dE3b7fIIBglnliD8KMolFdg6p7GfS5qrLo_NRwjxeeHotQ39YHl_iDmq44MOWW2YKvmMIvbLywXhFylFDS5JLYtjQYXuAGaYc4oLZ-H_6RqoA
        - kind: next
          row_index: 4
          token: AsTI1OGGFcuz_aWqhMgb9G0EJpdX7jQ_USXBXuijDzFOJShQnryFDbjGrp8Rxn6X0FyteaY4RI32WS0mCzPTlIqsf-3N2bqBsR-q8UaTqZrbmaUQ_3gZ7SjZuELAhsUdZmweoAbQ_xs-VANRSoHBkRLpIv2fgxV1yPiwIANiukl1St2wcJjBDETLJftYfPCaZtsth7xs53JNoAdlpnT17gj4TCNUoPDbQ9z8kFtLP9ndIDLRCx2e9Zgre-kFwN0re20MXzaiIid9hJYezeRaRTuzdeWwAMaKC52vli-jaTGDGq5aqbMIDlpt9vxSG1LqVsuG2iXJi49IF8K6JLwkPA
        - kind: start_time bookmark
          row_index: 1
          token: AsTITIA9pO0AcHMza-7M38mkrgctxu7f2l873ETSl_oUDtPvRDWzKc6hcJm6KQ5XBR2iDXbGzmlDMj8f8_-3hlXm5DULMuVZYjiLECc_6g7OOE8dbV1000TXlOt-gzG1a0qIbITONgntGiFhLeOLsSpjJXRMK17wtA
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8vOCDjdCAeuEDXcURcys8iU
      tokens:
        - kind: next
          row_index: 4
          token: AsTIk_olWoaIVDBsWo29bExTmsHi9V0GnOSpoHuNmomfBxTfdj3jPcRakhUcJ9JiwjBNIXyd6t53cmQGKXbI0_BMZzP_nBL-kUaRFAgdZiRtFqOkxZhVh4mG5YRUtsIN4Yjj5UXZgICBZf12aSkwnMnpxPDBK9dVhRtNKW0j3TBADAND4DoGqoSmQrZic-GGRU3b95aGjsSHwsg9LpXIjSmIMTWhcWD1a7TiXE7VSGiutaa5F7a_oQpw6EQcyQSm99zl0j1XWMc507dxvJMM85gbhQ70P4ES7wleZd_kr7N8rIZwIZLgVD4xdrYTR-HoYQHkJepLojY1SWGYvnw1M5sZcu7dIhqcb9HYi0MhtCxw7G7RWExDtvl4pbFluoTyBCRtML1_TU3Ns6-idIHcWxzY2teiQ72gP_XkZ8HJcUUg8B3gYgLlWIzPOug
        - kind: bookmark
          row_index: 5
          token: AsTIT2vJXbMfWHC5OWKEsbPhjRVDhX5IHuBfIlGGFUMvodOuu8j_EAdQ850yJVpqAuXuRbuEr-XH0RKM-lTKd9Am2YMQ1xI4rzHeLmuG_HuKMiZAeNnFfUa7NICcIwWgr3GX7p8UYZFbZiC7A4HAS0Mo1ZnDaU9HaisToCyvWt1rHYOKwvJPBV_yr_Vn7xBy33tJpD0X5h---_d1mCVWkOq3O_iENIiPwyxaabw6YBofkIU1lzgyfiG4mSuG9Pa9DKi-hjxE3IjBcD_TqBKi_dFkeQfTR-13SpjJ2brgbC2RsuIV3Tntlcg4gTfldPeFaoFc4i6IZ7laRSGKatgYv4H_J9shCYVv5OyCo3GA6q0E8ch0QiuzU9mjpChapjAEx7lZpCbAeg6y9MuC4Kkn97E3moU1hrvb9SDnH1xXgStOkfeIXAraNeKEiNNzTat25VcLjiTYNXZg110lh3uosZlChuY_y8uQE-msoZpyHMWMRemhYeJLBhxBRXobMSeK9A
        - kind: next
          row_index: 10
          token: AsTI20y6Pk3nUfdrDn2AxW6MSYLZV7jqm9zUbQcTcK8isGI2l27b_LlLF6h_5AZtyXag31MOCV4FHVydBJYqTnPe32KLCQYoAhoPLKVtkToI2MXe9QPs9OfjpZJAXj_7L7xA9LKlS6tC6FV6dg0tNO8-t0UD_kgiLwGBF6xE2Nc79H0e87LG-FoxAa7MGlGZLfZAx3dopVdO5b3W60gKMMS-Qu3HiglGtLBWli7ynzMQbiMdMyvOZocdnatEaM-CyfUmGnqy6Q98TfmkzD0zL9NcEDEU5KhJnz8pXDGivGTxyOevpiwCUHEiJWYYzZHK0xszwU97Dlde7Nek4YiZgJf33SAtfGMJ5LrrAcTftjkOYITKj4GPXLc391Gl7g
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: AsTILmuNBfqCdNAmvT9uYustJi7VKhiOSL0SB9feTJEfystVDKQBEK-AgC4uoxhiha-FIWUmWQzUUDebeVZXQF9DZq63DG3WWtd4B65ltrlIAKLRBnwXOy_cyziZtVULFA1k1dSn22oDVtG4Duhf1FU4y7V4mq3IkrIJfWFNShq8C-XFWivPdn6-pJzKkrzHjOBJI6l8FfkgqWmmDvshVzqWxHm_0hZCmNwsd_cxu5S0P7K3ls3p8T7jZ9wi6iXPH2cj1ztE52q26Yz4VgEaB2CXimYe-oMYWRPg
        - kind: bookmark
          row_index: 5
          token: AsTIYVuHQUhqNrFUFCqTwSq3JaTI1ybm1Ddc9v0i_J9AySWWBeoIb8nNuOtCQ1PQvMwT_DvU_VESxH-E4ZASJN96mB69trJ4Fe3PaZ2Qpb8O9sfPKe5DF76NShvKixXFzEJCOxYPnVTLgq9V6x6v-COoOZaEdIkvfnp1GLgFdxwf7RttK1Dr8bX7lxKJObWQmdf-KwUsSo9GHHrAgb4EsL7_aTJkVfUyQbmgJxbegmjeKzhPVbaFDYty7xYC1W2HF93n6BmmlBa9Po6y1ZcXungzBG8FiHlQY7FlmvMtQWmVli3BhueFZZu1cx_pqwybkpspJjfYQpq8T2f1H616HDw3BUZcGVMsERFjYcSBraN48FU4xLDevUc2AvQTbqI126XsubkRkWTGFR_PnteZEpco4ASL4mslu6x8jbLG-lzmLlBgnfV-4pF9_pZ6yLTeuChyXv3CmmzL1PtOpL4rrl1hNHYDGqk7gPBftxjz
        - kind: next
          row_index: 10
          token: AsTIIEpjZ4NQRyR7GN4Ly3BiAeoZ489dmzujrZ15yLTXJon1hS7PMY76AHEAz7MSymhL2yUxYG9YCGfS8vXyiydn8_-VzBzGTrTinqVZV461pToa50Vx7R2b9E5QvJNmI_9ptVe0Cm9w9x1jN21TFcmB27ZoEAR01zjllvNgjLprNneH_8Eobxh7Y-b5kkLmAuMdjos_YzIpayxBv0EnGxgI5xDgJoplc6IZucgmxny4NX4092Q8exRLQAwRWoBzUqOqk6rOEvbZcDwtq1j-_zkIDXtm3mFz44MQEV3YNSblJC42tiqrQ5u7ZiulBheTeofHwmVbbhIkMo8a8p0bNNSjGUpVNUIB6vLX988dSzCmGNye6NBZfqqUp7Y
        - kind: start_time bookmark
          row_index: 11
          token: AsTIoGa1z9FeBCUNcR0Zfww58lr1G_nl7hDuzg9um1VJRR7yvmFYP00ha_ZqP7hTESaOmRQNExjpOs6eb5XqOUkLNeH9hFyWmo6GBUw4giujFx5JDm6OXAQLp04gmvEbn5YwVgpBmn4Y8QqPmT3EexWvN-kmYFtmnyY5EDbdugstNg3O2fP2--1OVun6VZb9CeD11jxpvPDLRVYLQP8nw-Gm7Cc7FYSHNmsryhY4HuKq2WkvtfkAT1jVtw
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: AsTIxs4Y7EFupJBkeks9tLhBr41Ta-cmM2Vsy4r7xYA2NRLlBdC62jGENx4s-uhCSBnIN7I6UtlqaRPsVjLDP-ZTWw768tEMMDDiQKcIrRs3UZ0UWelpyiEWBot58awtvJYzjFHDfEd9VJ_Zvj3OaC0y0xLfZlg9y9DW3YJO9T_i_YfqTWX8dKzMF19I9t6lInzQYEc7t6J2dqPT9l5028AFYyOtYLVOidQE451rrIAIw3yszSydKVU697pClwsc6s0jnfGMKMih3i4ZsfzZtPOVtH88jxuLAtPfWBZehst1vDK9CigeCDRGEczLokcBgSR7otfXuiMIQSzCTteio1L-9qLleC6Jd3AAyo08TjSwhgWFBsUej7pqnfhDgEtkGA2v1b5p9DNZOw4jTBmhsc8IlNkjSoxT
        - kind: bookmark
          row_index: 5
          token: AsTInZ80BTMegrBmM7t0t3K2AlBvvSlEtWmwXr_Z6puEa4gO00O9H5J86ple_abSRrAMfoDf6JhSxKTL1n6NFneHwQ-nPFxeR9baAMAFES-mUfQBIFVIRdcEk2ZwfrwuVVQCUZgE-Y4SGJteteG5VfdTfUA7IDpePx3D_2ZN9IpCbpXhT38amKLRvnU4okVfLoCEmVtgyApAhN-RoOKCu7t0fRs1rbI3wQmAGNH1eKKzk8EyruZ94rcL_BmVMARqKqV4No4gpgybY7sBNIuSc0jiAOLhQ6MWoInENtLOS-ejfhe850UOhAJjGQ_q7xTJVqYup6wUh6T0VgRmjk8h43YGSPBX142MGLM7NdnYym0sIq7uoBmSnCIbFZiYmiNTU0UkbeQAxCH3UNAK8oaHeVUR4RKpJZO3
        - kind: next
          row_index: 10
          token: AsTI5bJXkEX6Va4HePsT04oNGP8qPyNKimw7Ypdbl8gFLGQQXl8eYRH88HA2JImmjRtTqfaAAuT-KVX-VBjl89M-Du-Z2L2jvE8dKfishcqBjAJyiQomZ098iMvFO0QGjRg_gf9TZbmiGY-ODNBItq4coHJzhOWyfdsJ-OPNuW_H6d8AMp1d30gFlDvLMR5HQ6HWTFU4_RBCzjoylL4f37V0jkpHSOxO7Fk772oM91Jr2zkbgihbk-AleG_dVdT0HcTeh2U1EtLVsfM0pi6ArDjSH-mi5VYajIxNrKzpaMnj5Lt4aIMQZxWZ8LTCJvox
        - kind: start_time bookmark
          row_index: 2
          token: AsTImlZSmTMz2kknzivipFKTMuP9MsqEzOCOtkuz9eCXvSa_1-AWYkSQtmiKh57jkVFJRwDMPlsxW3hsLWiYGeNBKoFcweOScOkNBvM9kCRsCarY2iOG0jDa_vPhEhUQusWS9leWTB8hyT50J3AZqBa4RihuFobVq3qLAEeBQ_lZBkjLxQfgnbnZrFmHPDMmi4AYzVeMQPmnwCjtnmj1ZU-EDXZLIs1T2KgA_q5eaqwDlp2N-L9ELiTl0g
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: AsTI3YOh0e54v9hOa1CTgtt65eiQeR4omOfxXBpMvI8LsyHzisgnE6j-wTkcp4hOnV4LV1XB2NIeRxSR54FPXSpc4lJPl0oeDwTdVOL4HSJmvTx29hlh8R7UW1vmNxD1iJENUpC5ag
        - kind: bookmark
          row_index: 220
          token: AsTIGSs2uvg_McpBjJK2kYHH49TY6pVsKPOWuvclzhZnXXEJUW14TEGl1deRpwWvT6LMkz7qD4YJKh6Qwn173Gkm4DVHy491rwWXE9Ud7B2xczZ4FpFvwHd8BKhynnR0K4JlhR7dW8mFKjV5rEN7D-FIFoO1SFvnqrS_zw
        - kind: next
          row_index: 460
          token: AsTIIjcSsBisrLaFOWaQnKlFpJeN16tSSeafUd0y8JK7wGhbHecy6iJHkOEStrpgcXTwRpk20-wbxhQzqaR-vZjjBgzMssxqlEn7Yhpt_zKyJ-wu9BI7v8lRPsE1gEkXx6MoOXLzbRHrcl6zegFzUhLWleLhN9O0SCwShg
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7sqQtzTrVVeVN0WBbI9oe5d1ppuExeQDi2HiK8yK0h6bajEHOwh3j8rRzdMLAHidv6dm5ur_75fTDg5uP72YW3bCv3AzkoOo7B_Es3QCWyaMyJbMFMg3d816nzeBhyZ7F3IRQrWmUjmuT6kdRUfO3UP6CSXFJy5cGCOlqD3JIoa79UgBIt70wO2hHwDIDnEYXlyblZXNI0N72HgtUesFc3Kzw9wH0c1sJReht0_y0gTqV3inzWP4g6mGEyhZvV6Ay5ph8HQRPWu9H4QPBdQnC-P-gVFyG8cpL0ow0IgGbR1hkdcy6vF_LPTE-EFhmuUzBWsK6ICq_r2RXaCxUzmP30OqFusT4n71cpIfHXEpKiwdfed-lrOv89p34ObLkSq2PntbI1ZuQiOz18IRSkaImFIks1QQBpElXVEd6Up0C5Pl5VXhnRyJinxMxDE4tfE2-og0kuWCftYIaxDLFGy4y2k8v47wA4NLvreFghL60ijn4GTkS5Ny_Ig0s53k4LdeQ2gD_mRmaSelnxI6PsVFjtFSvEd66MZA2G9RZJ8vl-lFspsLY7eK1UKsfMuzgj2e0FbbQ6j-hNP4gxzOgPbxPH_DSaB_0j5oz3GjByazRPqZlSFbH0Sq1GAzPa83v3Pq8tMQITxpKkdo7Aj7p99tTSqdc3_buGa0hQ_HJhWR3CmiGN7lr3CzQXv965hWBPVTPKxKbScLR9YYjCENYHZwVcRAtsGdfs-64r1WgtV91RCF5k1C2T01bIE32dI2j83z38IF5ms9US0RuIo-RLzyxCSglkmeaVS_UtDO1WfM1o2qypgAuvFIemChNL35s55Me7ijbMdphY0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: AsTI0i2ejyaYaJba71-AgGeHHRILoXfqm6dyzn-US4rdAgud-KbpETqmbBG2k6_nHGgpnPhnIJnXxDTsfGbY9sF58wNaoVSY43FgoCjqy-KG-kpMK5jP-tsv_QHW1zxncvM50Z1qchSkZcVtNmYRDYivMmEGlYoiwQbhYVIUH6Iy5cxge_FfWg
        - kind: bookmark
          row_index: 325
          token: AsTIhbwDdW6dxBZary7nD0O8XUt_BKIHLhhckQwnhGB_tHNlMTYa5_Rj7E7XJgriocSPJS5FgxwI7FdCnxpbUWiy0pSuHoRol0rKnxht0Te9J29z_XbyIX5IK6H4-HrKaEV0nrTvE9aW8jrAhrHb-Gz9lUFOF3F8nMdODaNqDyYYpiwU7m1r0z4akZVt0wODFUMPCp2ZZQ
        - kind: next
          row_index: 678
          token: AsTI4Cuoc_tXbn6GjDKbzJ41WgXptsyy8MwVOtrpmCnFgSpZR9ecJ6D_TYVLQvIm_R7lfpdGCIIiGMqiNPLSe3N6YtzfWkYz7IVhm-abVryqxZm0XosDS5x7ROemRgQEzco8cGHygJG3TdmQ3XvYAmfkKsxeLU9ZL-URR0ZcLk1AcyT0Hq5BA0xNA3fW8z8u
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: AsTIMXdqBxmEl0tK6fv9C7EJq7xY1qdIJlVlQKVjnbd3Ms5kz2M5t_suIdn-zsRPJ3RUYpJWQy5PTy370lxLAtVFiNygANK-0vtCp4mTwbpprsnW9XOacD6_9tYghJYZoYC8AaJGEEryxIgnFgKyKY5NE3dsSmte89tvqqimgGhgY9jgPDIqvnEd9kpWd8GtpYX810hgNY0T
        - kind: bookmark
          row_index: 325
          token: AsTIuxGfgMUhnkO9NkxlNQ3mGXtk_YswhKBnzncobHVkxwGl_eRv0UtD7xiqtBJFqZTxJUglOGUrJRxCdD6YXIcAwEC91hu6p2u3n2mVS-2U1O1u5NjriJKCWIN-pXAYaSrgAuMAMrQCmQc1sdhK0NOY7BVZYqSw2A3gxB8kxU1QJXPmaoAvf_025zFb3noZuk4KbdW8-0jPNtZQil92lZCh42CNs34efByq1nqpPdSh2Tn3wmmeh0BEV7zxc8f8um9nD54Gug
        - kind: next
          row_index: 678
          token: AsTIoJhhMBcov3SoL20v9l_rFnhoIdxsE24b9mX04WwA0ga5Q9U5ODM52Z8-5MhPOaU8fFgmPIaKbPrhCNp_GpVFzVriyUKNNTFi9rsvgqu0isOwKmxodP78zT4adJmQvMTtb0e4FaH3EMdqQNpoAL3cRjU_SRzY_xBzrn03b9YoXiDaTJ57jPZLW3lllpTitlgbvIIxiiajWIfSvPLubivfk3J7pl0t5cTlnmvx0Nj7Gwm9n_OBQflhNb9J7CNzvupOl4zEKq19vNysV6vIIkD7oqyWQfOgr7Q
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: AsTIj5OJhi1mrFVhyxK-aCgrLT2QQZaKDX-LVCxkrof0fCSDKgowVI8BCd7B4N2Oo96U_tT4ly6uMswXB9zMWr1XUmjh778xby02X139ibSkx1foJopclPIfXgqq5Xe5Q_R2Gh4RsKsJ9nmEacmJw7spL4I_VOS8FZdjzu2RcHXlSehUawa_vrpu2ogerupQNt2Bn50SnJMjyIK4hoY
        - kind: bookmark
          row_index: 325
          token: AsTIBmPR0UyeHw7-y4qap9vOk9eCs1clxsutNArI43vyZpybqUTr0j3L-jKsOURIDIJn7g2r5OjgGPGZL9tnWAQFBga87-AXb5xrhr7vhBhhGtVIwz1z8HfTXq5cK-SzPYIbfsOVUX2IkBixORbhGTMVhtShPibwA3cjSmZO-ctCovCE4z27GbkLq2wg6Fdya45rhJ-aLbjgi0J4MTxuVDwTBenfOj7Vf4s5QPgcxVB2L2q6X3fyOsxP7lmL5g4Ol9eqUoLd
        - kind: next
          row_index: 678
          token: AsTIlxu5FbCyCgNG36bBz7QcxvoPeu-Nxc1pNVzzHDG6w1N6nmXgL5dhYOv3-G45culjH70Vfi3fnu46ROw2aOysAGZqiIfqRCWt3A5J7Z7JCAdfqw_bkDLuv1XPBglKBX_OT_Kv6ZINAiqMi46yHWOlC-Fs3msSjOceFv8buo6CZCw8q-d95hvLHulPZ6Pde-abnyD6MykRCB2rRaqudYOFtBkhh6g9aWVs4BOCoPrLi_QVZadEERQnlrQOy5XPdgIk9FNkKaZNewN3dFiHFOERG3sIWFI
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: AsTIa8H0O8b3463MouNOyh6w7h1JhrqvGJ2fUTj8eagMrYF3H8TtshzT-yS1KT2Vs9XBtWUBLKxJhAB6fRIzCOCUe8K0JqK7iBWjCFIKn5Jr0rkAYVkt9m8ZURFeUhk31OC4Qh1kruur9njVyAtuUg
        - kind: bookmark
          row_index: 45
          token: AsTIbz5iHEq0pBM6Ph5BbPWb6v8FKmm4sg84C-M8fG1VMppQ_s-TSW_kmz70ArRM0-2ZVQakvB78QgFaBAB5zWmJJDLFsDFLxsDHz-Oea8PBqWLSmDKsdSX6UfNS21mG4S1XpOxN_9r3YgB_7lXZHMS9AO4GmQ
        - kind: next
          row_index: 95
          token: AsTIZHWT0Q14O1aE4t46paAS8OSuWkFQMfgtEn3uXwzZaG21KMhVHcJZwDoxQy2W64h6rm0a-fDujpjJmcCteLZ51vYIkJ3UhtLh6qA6Cc5LUCEerBf8x6TClYlgcfBZgnP3S1buLk9tw2l-4jclwAAn5g2Vaw
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh2ct-YMQCLMDp5AG93JmNJ4XIjFDvTp3dWbGVJwcnDtrLJgTwFMVLlhy1WDtS4aKPy6cXnw4osiKHRHDBcxkdvtlHlJYyoT6o_El4RmBLGoS-ku0QmkfJ3mC-1YaPhUNnVhqyGqL41aV33U1nofxor8SckcypnTwdXfOVks9agGjOzoI_kM-dqdw8lVeplJQiMpwXE4YXsyz14nPUuXocvyHqcwzgzm0kx81LMrHlHuH1a8ZX752LtXLE5NJlHjqfgLJfL937h5xDHWg0yz9_kePQdOjwO4FS9WKg8gfFqnKbssU4cEEH-8fWdiI4zYCq7lIOfE3l02SlzO9dj7PHCd9vhOHk9OINNz6Pxs9vIAcTlIfuTeVHjntWfKmjtphWCw574kgLJ6RwdXmnDqqBBUrK06jKUcjW0nmc1WoupAJezWGuvqmuVHLUyQHcY4Rs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6P40lApgG3Kt3VoGKyi8c-6H0fdDoabczxRv6aERfJ7IZGh8lGC5RemvKEwbxHbZRa-zd2mLSEqOb5gWIJJ5j2e0RJq7AlkkTukENIeVBbd-HphRETjq5s61IAeAQkN6q8sneaRYaSO0sAZ84cyxX6--ExCMiNovQdKJOrqGorOLfmaepQ0DdoyS0GoeDRfIrrPnnUkC_I3PwMliKXU4sjIOVxvYCuSEjV20EsGCrLK95EsTFd1CdRkKjUCITJrcg1bU6MJ5VaQNarbAN0TJMsPN3zdYpe77FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvI6ImukZ3Q_O8IEFGTHv50ndlUaJPfUK9eRgJ6cQqe-D5S3nm8FhXPGxyC_qDzMVi2BkBrUxtguPkQVrGz-pp1u6BjiIdhtG7MgPaYZh8rPYT_E_Rf0-IBxTsFVHaI1EGK0i0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: AsTIeUpourNHJSIuDbWqdwVQEgq8kgYuwyisI9FfbsRtEVGFfhrRSvKOtke5DVClpAejTNhIzNdjmKYHST4YWaVn07a2wts_2UyBy8vDaXj0fKxkndRPVSorl2ZDfwvK1TVka91c0sswcnPrUjE2RAYZKoBHRErlZHa6lFI19kqAdCdqjJCn41NFAJdBvcIuTJ8uVBpfRh7V
        - kind: bookmark
          row_index: 240
          token: AsTIyUTbRNA9VuRIrS8hP0fkYooOJc5tVpqfjAgke_yGz-9ny191mBed0mtVFfB3-rAWMHIGhoRl8tk1YqFG43jBiXQFqErcuEFHxjQ9RGcZxB7bwGVQZ6TmwHvGVcrEvGCiIarAY6Fuj8EYMmSoSsq9Cl8miHygCZwt0QWc6moc6szbmHTznrZ5zloNl3ONwt3QNQSP2DN4cbbogF0sJrgBXlu2Qt8PEZ2McAii12-wQ15nZBOC3Pnzw0C2YJKQ0HuYSJK1Qr4StULhHKfrcxFbpT5uYREQ
        - kind: next
          row_index: 500
          token: AsTId_eMApu4W35jaLu3pGILGbthaPOSAa0p9DuY5hvpDJeAp71R3V_xZBVINhrHdQV6a2pSu_-245kqPMxHrHiZ6L3I0anzdlPRpwt3m_-ZldmOh381wUPcwxBHSP7ykyJcmozIXcvvbMDJsntBCCyq712IQt37WlLfQhps_KLSv73QOb8MFLnjUfBSN7Im4mcy8SRAciGtdmUw_cmH
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: AsTIeJKTd8gV_z7EbkAsuLL3J_2Yn5cOptEKmU8RoYev1X8EeV7f1mUmqWk28rUXa6lfuDn0sJkeJPwlROUiGFIlIgWOSE53Npri7jCQ-LyWoEPozz9lX7y5xBM2Lzb65ccxA5kq5LDMknLHUKrN3ZEQ-WmVYGEW2ykPxBiwrtzOAGhwxDJUp-r0nvScKK3Kye0b5yiYsGkgrAjTTgtA-wAziO0_-cYFSjhoiimWDNuWmRXdI_HYNIZtG8xqpjc_
        - kind: bookmark
          row_index: 240
          token: AsTIFBNGrZoHBJlwdqly4iU8sGNqtXKIkNlD57QAG518hPRWZv9HknbltRlT4w-B_z8DtPXDiK37aYoWQkw_pnNHcSzbgjqM-bvgcUPgGHLAZz3JUeRvzJgiGSFeITO3FbFcyQRHzXoNgGLEB-wOG7ZENdB9OxzjE3zIOE12GB8iII2AoauxFdiNVYIGnAWT7bbPs0dYwW_PMD2WVv0-ol90z2XMxTLQ_4W2tf9mWoIl85jNXJ8XHw0hrlbFuRELfE6UdDc3O5U-M9R5x0d52hpHo2pZzIvAIkfxFJoYYc_pC9C25AdmadbpHD4
        - kind: next
          row_index: 500
          token: AsTIu17F0k_ld-jd-cNKJ4tYtPPNSBRgORZ1KUYloCoEx4olhuv4xRxCM6j-x-oeaqIskCDwJXp2OsTjTekpGVkqCPzJUl29YTrEESwDoWGYBys7gV_7mCp9MULkRIPEGkrQ1rdFMA4YDA6wZCUrQOOom71BxKmsZJ9jWGx3PcWWnvu55aUULTBFBAeudVwpNwjBcQU_lKwmSIKdU6lxYcreLB2_SRA9IoVzPy3rIYF9ZRnZP69McNEnceogdFH4fUlZPmJBSMJQTJwmrEnk-ZNDvKb_m8D2oxSHAipOpIlOC0qKt077s1zUvQ
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: AsTIohOPHyD8yY32ugLj4-tCRzPvadI1Un02CResGwcyup3d8W3-UZMrPtBry6t8WWwjggR7YDtV9IyOy2BUJrSF1q1paaIO_HidxZUxJc2fcGYEk44ZzcAGdJP8phseIGhItRhI7nZffPZjscLgUBOQP4LMay42bwNcvXqYk4d4aCFc1QBbuGNHZxhnHUbpKhYxM5rD4slmIBS9bcAYMG19uRYWpPfrQz6W9fS1cWye5dwFvKy1KTMaBcQ
        - kind: bookmark
          row_index: 240
          token: AsTI6ENUydEVUP_UFaBbADqfNJtDcu-VzpH3KN8uHTi4c0cWKWyLs1Mk8BxVm-jcbYKoEcvAd1f8CNeRp-0UtB52noUg3qcruofhC6R52sKu8XbTkLGzqMS70meJcZ37PXRUHANR_90S-Uac6izwwL8wmhFb6gkc7AO8mmpcjCS2Y-Rq_Noe0ri8gIixy1VTkLxzASXdNTBY9jZiGTaCx9uWvkqqpt_qLDLUTyYBeCmnVmWENyFPxAgYGRf_B6KHGDdYEzlbxJGI1nwTZs_sB-4P_M6udieIHur8RdM545xPc5_9MEOPM1g75FUYlzjSiDXoktT-GXN0d5w8
        - kind: next
          row_index: 500
          token: AsTIiM-oiTDul8TR7kDvoQPIMR2s1KHC99lCekQZHny9sNDj-SamF2BJt4y0yO44Twqp2i_wcySbiYo0BJ2f6e01gEzQV8qGHP9f63xoku0DkccH4N9lLGVulJz80nvMBtno284WpNsqo3bHW3KEvzZ4bpYPKK-GrZDF06dl3qDVF41lABQGanZkxvhvdpRYNE7OU6M5M601vrOENMaDuDpC10a2g7O7pio9AUaM6czk3AbcY1AKhiCT34MAQhkLqMQRWaDYPD_nS3HFbKP_2V9ZeyExmMimQ_K_3R3g6-rg5K_2Zt4ZP7QosBo
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 2
          token: AsTI_49Ks9JiE-6KtQoZlkRRSjM4yi5E-UzgxhKEFX9D66cwWVUNP4XRD6_713YZ8Xtd3Jq6aguF013UkZ1RqC8I1Dj3IJ-I095tyXv3fgw9AdQ8bzkQIf0Diz8HwlvFAeS3JdY6nHi7zkHeTUXee4RCg6XEBg-qFLfl2DZ171WiUA
        - kind: bookmark
          row_index: 3
          token: AsTI_AVdoJG6YKsRncyxfNBkCTUPOv4ghtofZw1BnceHZwotr-TdZrK39u1XSA2xr3QlrHuZbH8IOrcuzdtNatahLZAKNSSSwh6UXYiYHLWUu-3dzRWGBxmY7tsOuSe0Xfceb4uDVkpmmnjavNSAfSrG
        - kind: next
          row_index: 7
          token: AsTIfu_jj4vDhUiULL3pMLJpa_cIVA5tqddyL1DYIL2vJNHLfQtnY4VwnDS5ni4gl16BcluHQ9g0I-_0gqQhgcJxNfmvqNn46ve6OxHSajMLx-0PNKoXZr50pfwSi6SI4EqqP-a8YpZLsLINt8FNjdZz
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzPQzIdkvFsi_PCQJK_rFq00s3YHsU_Ww66QnUEJC4zBuxFNpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: AsTIG8Idt-ViMRsgakNOYqTOZMP6cbQbXs9iffQbpzpXjIuiDcgRIktaXZMhDKcO8S0AnnRDW-nqSW8pjU_YSqgGmhhe4c2BZdxR9vtnjfG8vQ3dkPs3qdLB0FBH9eh2se2jN4w4Rt8xVqHNIkrUyVD00q4Up6ALlRmaNL7gv3e7xoK4lb_OImLBaK3sSlH2pabiqDK2aYTz_1VkqZz9xnzOZL10WC6vwXjtk5D8drQRUi6XEjT3myB8MHBVV0ic9czovX6DywoJObMCMZzxjFSyzn4s9M7E
        - kind: bookmark
          row_index: 12
          token: AsTINlTJKVutyk0ckEItmMayvcejJHEzvfNazEwnF3hMSFc8bVsDUz4dIqb2zyPeDQBNkT1kLJgqFNVclixnfn5ZCjMomE3x6K47SYT7BYEbX8mrzySRPBT4oHCTlvbRRhXWEz8fncfCtrlQ1CK8WGS33GgnwdlrSKCQqx7vdu9SKaOCG-X9rSrHXmNbqwfbVXkch8TxelI6gc-if06Knzecptu8jgWNal4FIn8A5zXUfc6nHAhszmApU5vH56F2zw8KqbyD06WUazcVC3A8zpMXxcUoOrkG
        - kind: next
          row_index: 26
          token: AsTII5K5yxpkJHBHLapN-cfZlD1VPtXI_xUkEH2nJcB28F3-7pbWdqOvgy4LEkfHVPpUvV7CbRQJJ_FNmxmdu2qzch8_m99a4mFcyTObTmRtMHRMKn0He3bhEGAyq-PQ9cB4YaLVXtatmUXm-XSaZtOlsSZtK2EAG9V18IEoGhbHjfN1P3_H-oZxnM_fx1LmhSaDh1yBtE9OfpljQie3
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: AsTINbjra8DLTYY_l5_J9ajlzLnuk_J38Z-dGLcE3MUhpcNtTXyLkq5Dz8QIjQ9we34mFERqnfPxUuKhURodVSQqXqgBPhmhoMsFyRGVFP8hpJ5X50lG4TmQzpjPAP33stGACX3z20o4IWhTcwTDI7UovlBS3PC94qOmSQlnviyNdmdkqyGNoMcd2U7Z-UOnEs599JUrTlEBiadh2s485Jq39s07YGwDq2ILtjitw3KrCSo5Q71iE8St9zQbS65rQeldDNyDzeh6KKzjm9TfpmQvCkhRpYVlhN8GmWAX-03B94edcrINKZrLt-Z8X8ap1OfBnPGcv6OkO24P
        - kind: bookmark
          row_index: 12
          token: AsTIqbGwvSpNcG1KU4WVIH4C-EPn5hO2kqKFf1dlEME5szV-SQHS4weNGAsJWMonNS01PHH4UXDo6DJIIXvLsyaVOnHfAjvCj8pFHDVVN_WD7UxWQFTNPzcSXGMbagjdWDXB2GN_Pf4i8bWfg1gw4wnMkoxWB7yxhB8-YhD8bpNIvBquwIfbJZgYFy3X4jCWs8-g7uh3P6Uk9kH3y2QbR8PCgH7oBWvKJALYA4s8ZAmqKifcCw4pQowZKQ2p5tGnwISKnWaQ8IgXWnxVqhGsCw4TvvwmShA6BXM3OmXlzXzS2JOxxG2C4vXHPg
        - kind: next
          row_index: 26
          token: AsTI60rVTMoyduE3gBAuhFdkYo6Zi5q60Wq4v23liZexBukhccAZsha6E1sXoDER3o2UBdtAAR6SGz6S8F2MBY-qzjlbiyQYb2wuxbWRZsjxx2_6W7lRSdfhFyG_YeSwYRxKjzjbm2x9hGo-cLZqBYSw5Aeu8hkJKPu3d7MkGVzP2mIo03CMM1Wxb9WMd3mbNfKiQQ9dRIlFklglA3dwKUFTuI3cgkb8aC_e5AoUzP8ivnrf2H3jgylecThCkfK2ZYTuDRlTK56hBOEUWHmruGtfhZBGIpCTTTZnM3wTq8KFHP21SRGZBGy0i-pM8np-Nw70Nl4rxFrr9ZhoZA
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 3
          token: AsTIB8tyJqG6LCT8IGzLpO_ZlWsae7zXbAnjhKHsfWQ5t9ok5mjM2Gwu4P9htjtiAk-ZL9pL_u_sT4hXnJHd2lvSaM_zvuylF6G-lLVw7sGGeLmpM0HSwtbL-cIfklBGviMk6wkXTUMaY8XWNL0NzmzjSS7plM01EARzngPgbRXbcOlva6k8XLNX-I7IiKxOwSPyXExbJLisPsJBtJ0R4BWOM_y5I0M7ZER-E314Y98vdaSjXHquU0lQT7OtXKGLhq0xLcFCuUfbNs1xQxsLGqJzm1Yl9UQt73xz8YLThzYL0nvIYrbQZoeD5yqes46afYRqk4rJyU8eDSM
        - kind: bookmark
          row_index: 12
          token: AsTIU28OpGKTWR_SsL4sdh0uASUHj6bpzWf4SX-1q3TLOR4NhGLv5lmIRuFJ0iOQHEkB0VKQjnE7YLE4h31ipYMCGHtcEPurSpW76hRZVongXumCRoKFx5pETQgxYD0U0KjpwqIvl5xqyh4GMG1yjJhDXzmy-MMD9GD_X-6H51AFu2PeDcS_QcRYMcVzq71R_h0wZeQ3IfE74dH6HXcRgCclxOK6HSWVDx2M33RE8pd3_nqHjr-XeEnIh_o4p6oJUqsMh8188hI-wPJPoTN89Iq2TvqI32ERxCMgLcZfGoUUJIaOrwIzQkoPZXAe-8et7MTMqutc_b9SeTM
        - kind: next
          row_index: 26
          token: AsTIm2p0Ex-zXZHus_N_bFVdL7jXUP-X8wmffrgl3SgQU9da5Ohbxyv8m4CnXiHFXnxHCJHG3YN7TsKcMxa061XlpmYoQ376iAYJOyEk-L-kCLSTCFJ4pXJEnxjmlgZCwfATNrC851ccDeMy4QZ06LUk-dPI1SpvmY_9L0xfOdKYzAICSD1nxZNh8_h8THjBi_d6QkiSIqLmJMLmY6ux-y35NgeeGdFEC3Ku6qsYXbInyZcG3qrQbSgsNV5n3XmxqTRUhpTt6cxreh9EnB3aW5rQco2Fd38vno8qnwy2zyEY2g0kCKO_HPtHuGmiJK1heKFnYPONfcMZ5Rwowts
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: AsTIDHWlZFN36k-noLuIHp_tcqeJGCnT3gzl1WiuwdkHosOsn1a666S0tGiWGFg3y3g2XDrEbT6U_u63jNRNenyryoYdKwPFsJEVnzAb2jsZ7vHRfrZf-8JTO-bNVHqmiP463iGeuA-mquGWXQ0v
        - kind: bookmark
          row_index: 69
          token: AsTIjbtwQGmdjhj6IE4x6LPoXDy3IdY9NMzfXJ2ESwijdaQPjJ5YzpJayVKRc_Rj_C4FJ4jlnlCNzgWRRbKXsgO8-yqd6BiMkuUJ21OPPoOYQ8gIMcxQh3AcjAjvDAlQM6WqtFYoR-W0A8MnYdW8JSTX9abSHcj6PIN5ewKJ8RckdJWOlwUJPw
        - kind: next
          row_index: 145
          token: AsTIT4pFbpQFGZRfiaHPtAvfxxazqedZdr0Rj28NUej9k-EeDkMU0QhKSSt5VGhGrVd6JcBbQaA4H9J0AzKLOl889fYymJhn3LjrA6s1S1IUDcQ3NVSExaM054ZYGxp7d-mlmlsyhO-31zdPna2arsblycT1LXSJete_Lp5jY1TZi7obXyapqg
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYO3Z_URDvuVDZobmNy3WTEee__VvLPJE_Rj2BJIqUycvUNeaxcxtagVIGMjQLyMYdLOrKGq4FDtAeNOlSGDDYeM1kl0Je7J6Rw0dZdjLr7c4fsbhy51kJQqI0s4aIKXqSH-3UUdRIxJcr0igLdeFLV5NCUF1Nji0xIxWLqpBwsRaAikV0tgkw5snC0AcXtxDvekOA8cVPQJzLBlVhU8pdqPAVWYTATDbXUl2Ipr33cxqoWJFBDSUGigEKgPSpEjhyxFTWLQ-INzXayJKSrHNKVWGLez3tO3shY_0zY1Uyw3bSLaP0fYQ37BI9tluTnnsJ0dpPpgZDsmjwwJm_PfssiUNDTt51sRSZO5Tpnr20laI1sCUIWx1bSndeyrUEywsc-gy9EOrPHkih6uR42DkxDB1r1dAU7DktRLaQxY5R7KaDQA259d-AyHYXscPiPaUxwQSPnqug1ciD0MSBpIpfQ4B4nUf8ZhbALVIGnTYTp38f-fJAWrPBasZafc8L_x1fIOAFrMellPa3v5Q4nCoZJTFtcTZSrOvI0FSMmHJKpQSE8P34_N9lPinjfQCA3golnyYePgWs9_sfjWyu9tlcqIIazAgdJfpXOH4R4Jf2blb5DWk1z5Sioz3fX50JY6Jts45m8oFX6eCaKU1-Sb-zbjcaBQd2wJbu5oQYZSBtH40K6W0WS2mXKe9BaWEv_LqU4jLJ9gw8SWbNytOO_4aiUFFsigXnLaqqJuXmsoKJ2AxAMWRv0fF5RQPjjU38DjQsQk1Lcl_FlpzBxEHMhJUy11axMaPqkTSK61SO4ZqrREYqo9plLe65jv3Pl-9HcgM8E9L-dgqtrDeOrK7SNGjf53B23JoFa8FUGNEY2el1tLX3X5Kkfd-593vWW2meOu81r_x1Q6G_vMkhh4GMKF3ZdQ4C0E3SO6SQD2vrmy-r8JXlt-VSNO4breeFHxYyeiE7RC1dlGt9wZqCfRyUz9ME2MWkXh-3IIuY8x14hX_KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: AsTIFRh8Shl8_XFIeBumkHook66tcYwrOeTLPOoyk50WlwsznJXj3_-XjrCQwWEbdqMtn1LdA2enP7PXiu5_xLMOk82YT73Q-TDrvEt1evW3pJXm6_oJRfP45MRvoiUQyPN2llX-cfkUcPxbdtHqwqhUa47Ds0-cr7gYrYi4U2G1iojQnkiZ6V4t8tzP_xAoAF7BjajOc1pP-5WqQeUSLxfEmwpYqJPbD5_ETMep5A
        - kind: bookmark
          row_index: 344
          token: AsTI2oePZQs1OL1I6A12qZkQb9A73PSONWzeWDqLy4blYeB76fJ8v2qmcrEDp0wj_6y6iuM8vyQcsioVh2LMSSyOJwm-7GPRBKeYVHpYzyEcziESSiisNTrA20N40uGubhMdiYD25HlL1OsMbAkKMJtQSoGsvyCtTnaT1FGT95mzopSetWuTjYMQF6eyS6wpwnR7oAesdMi5RilI5Qti73Niq6r586ATAj98LErQ-6CK2rmpVAe65X4Une9XvKxJWD1aGWaFcPnX3EVQ-zY6MH0jrerbEPkm0RL4_qGx-Fzc3w_sbpOBZAgEkvXPSM25e13SuTNYnp6myqb_5hK4pxPDqw
        - kind: next
          row_index: 716
          token: AsTILpIPIUbEXHfnNKdRo_V-u_46jy1r1EDg1W9OR3CGmu30peqUD9FGGf_1lLeDi6FHVVypV1uzH3e-xlJJCKnFhZ7lNv34d81kbhu9Xex_mcC6srvQC-8ps56MqE62XtrAFe4y7wsm_Yoe3-CBWK_TrrlE1UHnvG3aPVRfitdIWcBVEZ1XHcak0fdKjjwRKimySBXqkvdMsCFyN8UeBwuJ0CihMIqw1vGEwUMcjftBaOqY4Uys4AOEnWwU_osqAw2uLoe2
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: AsTIoeNh7piYoIhAaKAPBWXaTpKPw09OQDvt2Va9DCZXwQMZ-sJqzzVhGerWCq-PexDl7V4rrwpxhRHpo5cOawpcpVtkTjmL5sx9v72NHAWkKiAzfHl1w-mWHsVbY6qBgbwpthjuqSAesSkxSR1tf2Ven02y4kS-cImOsParUPwWGA8cs9MluSC28wzploaRjz1kWkbB1SFws0X6-0xIpu4
        - kind: bookmark
          row_index: 344
          token: AsTIkTZo2aSPjIb7eCOn62HpxB9krznA_hy9kmy1ZoajMo-gmazRpoEAtwlAiRLgQoEb0mMR4LiXdRBRcCAj4LksXzJeBmLuAi-QgCdahIsTteIeSlSX35f2h_cE9-vK4Bzbs-akOwh9rLgKzZlHXerqxgN12a4FtnpGBEF5waUncxP4T9NYarNVP3FreNG0Ba5-JfzAHuurrbWF7r05R1HUdN9mGNMbEN7WuiR0OcCPgYGnuALp5jldPoCzl9XcEb7xEilgvDFziF4c5RR_URrOTwvST4d2hckxLvF_gSQ7A1zJOkYCzaK65he9g7LmrBm6
        - kind: next
          row_index: 716
          token: AsTIp5AL8HG4gmDCD2oLICPR_2O_g6SDLt23naDS1Fo9YF8jSJi6PAXm5QMOHqkFW08yku5DrsU_B-G9V2K0S0cm8XXG_Ji8UKjlSuHgTG3bh1LCicRxMFMy728QFRwA2VsAbvBLVt5UernwUZq_JH65RQvB94r5uaMGByd4cSTwLNEKvNqTXmdg3SraWvwcxs3XMnjIRE5szKtwOr2kpcqP5ojaKsOQBKu_J6fFCGEjaDq_IIiXU-iIxmuNPSJbvVcKz69oP6pUOF3NlnVoq5b6BHWpHwKRzkUVOf0XDxM14ZDyxNEmUds4sDvEZFQ3dWI
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: AsTI1ZqRIHzUS7R6DyHkvr8KbG2nJUZOth-sjSeh_tFVYqzPvLqUcnIjc4FEhZWZ24kWKmjyJa4dJIjI0gpOHdHRmv8iIOeuGKz8aSObkbv5f1dmoYNpVwPgmnt1d8Jdrvnt5Mp-xz5ati8lYUptt66I50B5KPyHLIJE8zKZlXB2zrIzX_J1yRyl_qCLC0qo7nSgHXEAfK3-ydStXexSweR9T19g6-KK_w
        - kind: bookmark
          row_index: 344
          token: AsTIStu2dC7_Rg1d_CbQjOoSoMgIODoyf4mpikQl_REgLHZV8ZiuSl2K7Gjf3JCOL8D48qSC7k_t_6VCJ_T_Zjk8ELSfYxiOdED0G1hJh94R9V05_6SixHLHAWvUOalFaTDKTEk3nkNpSA51GoHuvD_qvvwV-WtRyjTleJ5_2YkbIbpKd15Ppt4j05iRqNVvKjiQsFq-SqfO5FguMBp74_BwqItteW2LOSp6C7UItl3YaImeuosxCJkYvQM3i1f4o8hmUw3iR3YKyiNdANjnH0HNUK1dwwEPwqCk2pIUh0ZX8IDwrtcUTkT2NZtkTLc
        - kind: next
          row_index: 716
          token: AsTI51Fk7pRCXOyJTbT42x8iEUXe4QMU8Ay9IzfLK73ecom9wLatlEhYnXObb-cqcaL2-Nk90aQ3a6E9x6_aKo2gGEK9gJTpP52B7vHiiaXq8Wc_qkH6VV2hIjQTkR8kwCYy4VEVvT-ljcEEJbbEdJYbEZlB7Lf-Qwbbs4fBiBkOWe8tB3j8HR93nFKyeR4WtwBZmSnVWOuamvSpyVkQt2P-uSnz_igoCntnDB3_i2QYGm2uG-LB_2TxIGG_b4qRDurMamK1CHz6kD7RbMbDIcLPBUZlunXMtVMYaN6mnYgi5U8J75EpmsCUzs1NVU81Wubj
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: AsTI594fC9X_Ehp_USpq8X8CIp4Kehia5SKr7AfXvlU6D_qxI2G6IO7rh20KLUgD95vGyHAQGg-Mi140YzSrDJQ0qdo29g9wog0i5JQD9SjHQsWZ_WDqeaUT4IylAFFYIceKEyYS_7CaAq_K3tJgYEAB
        - kind: bookmark
          row_index: 49
          token: AsTI3DLafqDI1j8r_nCsKF61QbPWMflCXA0kWlh1zzDFerAlMuY5bZjKtOGdbGESw4PmDoStol1uW0o0wKCVW9MPSTiDOxjEs5Hpe4PDwGNu6LRljunDrYJ5is0d_tlEL_JPWRNPPkaX1mq0k8Ianh61vA
        - kind: next
          row_index: 103
          token: AsTIA28pbAaxgcrTltKP9Esqgv1cYWou62rEpd1e3Q3Hle9erkOAVHTacyhx0WRR1mkajOUWOqBwEOhBfcLDQkU5Y0pO1tApvEqkF2WYX_zCVhPQkADpqIG7kZiqXLRzUm2G9IOq5aU-iQu3BIxGBE4wLgpc
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZK8q1pAr0yZZjVvRn46J6NxDMDD14LD85eP234-OiG6RYTDy_ArL8kl1GmaVILyTZZ7ZTZ6TVWa8u7wCqTHQMFRDLwhgO78VkmURkr71Ex5BOn48uIWuE3apBJvRaZw5_pxyg_whi919Mu5qVH3KK4IeUezgQ9jCNij7GPpouJmx-ZoZ2XhUjhnQopxMZAh5V_nXXv18urXAMct9iJcOt8He3IpZ5hfiP9kn-vL8gwZ-MP4MZUWBp1ss1URPpAAinQKxJX37laLzzVnBMA24iOP_u7q_VWSQkc8Bl3YE0AnwvNaZHdAZhC6y9WcvMlnupIM-Mdwk3SUgEzmDCaZ5R_E3PRL6311mS9Svvsr4FkV9blXUFGodVV1ucX60S8Y6lZJ9zvNqED3IW1tK-N5BDWkEFGHN2VDIgeP-e4-hddwa6VWUPzQeCuZTVixQw1R3dgLndP3Xfva7P-dh2yX2mjwsFFxqob-0qVqTpYlhGhnhonSuYHu21qcJrooQKWlXd_4QYXjwNdJNg-ID2qUfH3qX9C7eVthFllXpzgSM6HXBdPlFvoe5c05fdxFx2vDpJngYnbuzbrR0Nqo0cNEEI_ezYoP9ZaitrMK38uFDYP15p2b_q9zEHyQJRSY1gWZDeVkBnHhwyZrKsh-_KWFiJ_IgEU31YUN63CGX_gydshgpONi2mg7PjExbSk-VfMuI-eD2C1atapOqk3GaK_6fqFM7Nfd78WvwV3_VTKqrSSdELdryFvJPcC0akphjZP-0rcoCyg_wMrI3qiz3Qry0P3_nh24bhq7nYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: AsTI41nQL_CL2K7cfgzjuSuKgsjxIE9bT4msM1vrfzKq1d8SSe_O1Z2tAsawaA_KY0JRLMZ9WbhfHYFqQAkZYC5oP9Y_lpviXa2RVINFaUp060PY15pMoim6EVZEtZ4wAGh_-VGj_ElloDsx4iRO29dGGrd-s09D5av23RSZkkMylzESZL-h3sHY8oURxERXC0huLkPnMzXP91xVeH_S4k0HkMn01hMfHFeE07GTvbhbjESmCkklVvsNA2710WTM-S08rfUhIF7okelsuctfNDtgBHVv4g
        - kind: bookmark
          row_index: 252
          token: AsTInvKTUKAKfgzkR09PonbU_4LFmRi7LygtOCrocQn14MEBSkPSKds2Z7ArLd0gPM9z8ykHbpVdWltMnR3mJanJWicVJ3GgMLcrf3Ga4CfUihLx6BAt9_Z8vL8T-AkTDk9MeXxR-tLceRc6Mfed9CMkuB5JnfOHEojRwHfabAJ-AlHgcDqSscNnGlSDsHRPPSUGUBhYbVw_C5HR2jxRiTFe9mtblyityyW0tDr5FZFGTwpb2UQyOkBIGGTt2PIWmNLM4djSYnix2RjzqF8oc6zoseanzgrGGEchpX_CdChK2Huu6wJWfTv3mwFRA7KxvHTyT6xjwMCa5G-fFaU1w0oKDay2fJvFFkLKz2vLM4i3
        - kind: next
          row_index: 526
          token: AsTIYOxE4oIB6So2b9Y3HGrQkCqQN-lnML0zU2edmaknSeHl4g6Grz_NxRonJ5kRdbCb-htQYxIQL72QBp_dEmPbNBzbL098rW_ZMnXHhlQwkdFRHMpw4aS6m7_bNl2M8OGBxyOBMfcKxEY7hpXQSsuT5C5oIhUXmiqYRDDrxTkNQ4QsvB1LDiY-fc3ecbGWq95eRqiftci-dDDwR0LUNT9hHsNKJa7yqi_M__ov07DfaNaEObpPeNtFVCbcT9mO8kr0hP1qK2ToJ-Zba-qGbmEhqqPF
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: AsTIDBwPnYqpVVoAU-NcTP-Z6b7pg3O3ibhOq2zJEhltUqGbbXLedZUq1dBLI2h_rD4Xtt7TZ8ybKD3mFFc4yssoJBDKBZJcTkQNNsPtK7Ewqn2HHA2WC0zX736jpfQAUI2qx-sY0pjJuYkaTY3WZkMk8JmxdjbnFOJZnW13H3R0C_8uq8XTaxMKEFJmiYOYmXfSDGv7Xd2WtDEr7FvZM3PLxdioFywhHvUxjnoixd8pNlrTrwNem_Xo5_p85tHFGrf3lKHEbbYck0VLZsn9-69gFJBR
        - kind: bookmark
          row_index: 252
          token: AsTI4qHRqNvwfuoYrYroeRJqQID4DmvvqUB2dlS6BGWV2rnmUE0W8AA7itRtkMqrRKUkuOcJDkz6eTF0Q-W24YLYIeFJc3W5AI1q6W5ToaTmy8q9IRPPqj70tSTqdhnHH7kM1lZ1SODxrLv9UbjwSpJA_bS-ygNQeql9KMf8Y-X34ZlCLD72ciGQ1-XVhvuaaLdegLFlYjhogiXTzu7D2CRfDF6QTMsVKx9yilzciN4o-etTHe_5x4vKVESl9A6AYvPt4h793HYLpKe2F4ck1Q3-jojlyzGBBcKLjy6kJNT0Q7FJHP6FRHgPuSA5LHfPmtkh4YFSUU0r5raCAZRXJg3oDM9lpq7u
        - kind: next
          row_index: 526
          token: AsTIsCNe_A9_r9qOpif4hit1W7BrWdTzzLwNxWnHV9zeqHfBZ5WNeA40flgSHKSpqqb1SvhNGtnIwFnJ_7UjS6_xq_7isCwrLJg7_Mx_RkSxznntfBr0KsE0YWAdlajN-6TmLLjUe5L_mQkerfyUhcgNKAuV48oL4GMTqAZDlM2SoTWmdl7QSzP55dKcQd_362d0XqFV6JXLLnXtX6cqvwm4-jwl_S2pjRIImE3Wqz2rmv4i1F7_vT4zii4L0zdJdXV21IfCpqoVxLTKNaxlNCCTUnXYY0l--QXnaDmoA_lOkRH_2kCAFctgE1BDcymQsmLj9IAVKRKwdyTtjaac0dqGPjix
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: AsTIGW3WWjlzjiII32YQXRFoVcshEtBabAHI3IoVMsf7Z7n2Jod5_mwl9Cg5rwcODqGMrxc87mmAiw_1RmnXtfzto047TX9Q94V74_KEworcRaWJOhnuxii9hN_NCEMwlz4Wjjdca8d_8zm7-4DgNvCF41yz8eE1hRZCy2b90h7Gg_ppaBymrmUwPaeyEgWxdOYlXXr0t5w8EnHRD_0nxu1N9qdg18faGmNNkVJc8K1y0BmbK1qA7MDr9QQ-QxFWxie3KHkRMCT5-C7g3dsWN-SGTmy_
        - kind: bookmark
          row_index: 252
          token: AsTIza_VZwJ7mFMBKba3AGg0nq-ZGiOrmJikJSarqiM9supZikP27mWNJd8XCX6rKK5CxApNyG2K7XVFTCGdd2mx2MkK9gjtX5iUgN9vgUQmuBMQDuGZAK4JrrTCWUS51bB0GtWV2HBbMlJUT82ydRBSGtrLu5tWjmiZdBNE2M_xlgsdHlP_cJ5JL9-wQLpoMIv8S5QDlq3kpWN3JFFfIndRbTrzSH-vfe9_h0pDD-sI7rlM1dWpJJNUKOpLoJitSVGDlzLQarNwSkhsvSyw34AXBC7-lvRX-6SM37dhFXe1oIPsykGLGPzcu4axU0B8u4k8_BC5mGuL_J_L9iZ0
        - kind: next
          row_index: 526
          token: AsTI3TN4oMUwqAj6fkOIGBzmbHQvSnl43DS4aI-chZaJ2p4DFERUctDVxBfry8_e7GDNnA7Y5MkV_7nwq-SxQByPnh57WOhdY6U1yhX1EXEwmtwNAPLcPczdWvla8dM42jeUgl6Et4DMUefcZ5Jw-LesnDpRX9jrL0l5rhZntj1rymCn-JH-NNKMy_OybE-aXB25Ivmf2o6A4qAjhs_Vy7npcTKdLwUoZyNkNdIbtB86e-G7xzkYXCjsJk8Kv6kdW5SBGUxQ1rh-sIncI8uoTUZR9-vduM77Y9F2cy6KRRLqmLiwvhbTKs7sP7QjfPrnxjxMyPABOCHBnclOQBHftBM
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: AsTI0ABTN17byRerSwHVAHksERmvl3dLNxT88mFx-vCsEy3zKBbRIyMgp8hFJfL_u-TJHTjgycaFEBS32gBypyNO0fELQmh6Bxau7lAnZrckPc3030dvaja4f2oPfk1qYAoVUq6kcT3u24DJdtEQUnDIU113TU7e6sMYs3Qj
        - kind: bookmark
          row_index: 7
          token: AsTIakTIsPPVwVwFCZ9brwhl2oSVHX-5s7BmxJXyo2LZO5204eZoLqDxe53vM6Q39xEwjTiZo3rXLH_OV3ukfhGRO8GtPl6BRn7C5lvaXiz3iFFNCPgqdN5EUv7DSo_5rHxgkd0NvoO7PNhEVmf1Jjyz7e_ALc5KWFU7OI4LQR1T
        - kind: next
          row_index: 15
          token: AsTIWDv3jGFHzEwQGVmMv_djIokpHkP-akqumSXGOqTbBCKyT_gl4dFfFQqzUde7DXoACl58YZUxWfn7dcRahgi3pNYjCnLRNQRzgEizKVkCVEkNenSaNW2pH7HLTsSEYNeY-FxhPtutMKJEPW0VK3AeftWN11oVJODowaodKQ
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBH-NKWH0F9pkdRsHuphFYUv2xkoFzxeA_6e68hB4iP_fyPkHyIWwG
      tokens:
        - kind: next
          row_index: 4
          token: AsTICFHV7sBkah7YPrSc3IebXvGBsvGVwJKIjVdblvL4i-mAMjvgeHhgYhXo87030gP333O5gasKoTqhJQvUzdargQOjRRYRS4zJuXCIfjTOrlsviVjneLWRcgcjNWvxT-vQblgCmFSdh8bgOoyPAaQuj_RvHMXTSxUZbyB6ZzkGNnxag4Xr9r9u7Ij5MMhsf7uNB6d8NkfEsz_qeNU-6w5UfucLspVJdm8wUWJMn0kqNgDH_rkHokSrESXfVI9obxN2xZ-8RF3cxI3eR0UJmoS-_phX7OK8SaFy11LplV-dRJrg7hxJX1YQrNa3I9sdjGtHkIyun6L0jjK7JIOrvPqI1xJJWbczHGO1YJl_kA
        - kind: bookmark
          row_index: 12
          token: AsTIeeyMSZmUVfHMASG6P3PVtaoTrgjwFFopUZZswpo-1XVvo-KX4sTEtDkNLMnME44ojUHEu1ex52pvm_GEMrfWkCY0Tw6773B5X4aVA_SVaKEXw02GDfLLSTFGqL7sq6sdsrgRWZvDBD-fyGWsOBGAsYdauDJbkMpJLHZbqNUfX7QmI_-zh0ft4BImQAXRmyqKneguQjrXj-OMM_-F7JM8cktvhukRdFE08eOFJXUZkR56u46u3o0ufTALR8Mc0WpOInQaglku7fFL-MXFpgWkn-TQ4oP359uCS7yHoYlCKsa08-ocVQeytvThJvWNYXV8JE1w-NstxCjAK7xkLVAtY5QF3V87fsoZxgEBX2ci
        - kind: next
          row_index: 25
          token: AsTIw_BsFF8yFGbAhjxTKqZJf06BG8I4K26WSqqQH4LxsEGCJer7GnnZ518P7CIf3u9o3Fi8Z4fp1ERgl8r8JpdWbE7jD9XHR57mOF-N4y55GPcesmd3u8VFDtGBSQoY4cjo6GeZkthHBhkScGAOHWAaqTPrJ6HYOTHcSZL_xHG-Xezg_YZbj1BzeK96QITs7Upu2WbUfElM1Gv08gLho4IU3ti3DOiHdtGQtvZ3_XFTjERPcaw80WcqFsgakZebY5O-VqFEjQNxF8K4Wjreju2D1WzFy2azrfRARRZXoEAVI8zIcuS4nuj7tiE5-KGGMAUASeUW1h6rIXObfD_77dz8M4gWxPB57XOD-asZlTk4kw
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 2
          token: AsTIDnwZTts_jJlpxPexughVJqI-anRCqwOfqibxhqCw9xOS2boQPZyGafccQNuf5KmGVjH5LU1xTd79NMfHn-oZuWsdx1FMBvdSLwO0fJgHH6ycGkZrg34-ueB80eZ393EP8xYWQUKyLtsQGtVaJAfzMYmT2dltsF_AV-0RC_vZiIeHx_mZeAedaveVFqrTmULySzyxLW9bM2hxx7c3lI0NNy1AADFKj1DtTuqoSNPMCf3qrQeZ5A-F06_XzkOOo2HqG3gUlSduO8J4zeiEICP7-It9gmE4K0txI4dDhR99-KiRi26zmhfBwpHOfJrKdDMdwRYHhN0HBXLduoicEg
        - kind: bookmark
          row_index: 12
          token: AsTIVQe5h8p4_QccrV0ACGh4erJErDo8kLKibQtk-U2d5HyE1QoXRsfBlOmlln-g34m-eBQOpjYZceWXipRqrjSJqTUqNJ8FxfUIoDPrbNcIz6UgXb3GtQI6Mi7WeF-4RcQwNYN5E8Jiz7ndjL6xBHx-BlPjEZeLbre_pNIQ2YYaf7o2VmC-dzSaG-ljdHL1H9_KZTsuDxCWWjh83UNwrwu-HJXv_bjIHhFC6y1tiKNzqfbyrkAgiO1_nZVG8jH9qYnydgYTTJH8j6IDyT-E8sdsRbZLtN1qPihldKC2qtJWjQt7PjYTbINdfe2k0NDmzdpxS5FmaJtNaZmab8SB
        - kind: next
          row_index: 25
          token: AsTI1ijroB1_4yvDBwuUMtbhPokRj66woGan6xW95MLjpw2cxYM_ZmEG_L5OIqD8ATK6cau-_G0upL3dpG1SPydPX-eyD6tQGvwClRpnN07Z7WesLbrNmqHW7e_KglpOjaIGWVXXV2Qby5WRzZomS6gYfEsc_ZBdWpi8sMfKfGTGLxcRF5jwTfXO7tm_FySod56E4j9qamWnaMSp7cIH6TIr8zmLpG0RDj5-CZVLrLfh1TGfn5WikUR2wd7JrgI1vUqDJnx3rJeCQQyaD83riWlJAWy0B8Vlr3tprc-jzoiw6wxBaBOx3Jt0WMc7rVe8ptItKrR7PmQpAx2hr0k
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: AsTIwfI6qMYHKfRDuI9qYSVBJgfjwb0dL6Mq1ulRSvCYNWh-ja3kbtNdByEZXndKGUSsRwt3bPFli3XekaqXZCcb6RdpQb7B0Pcx7UrYXhguEUbYxNhrr1FIbX6JbIEc7ZhdaAZ6EhhvESvrY8JypuAvEqBfXq1gH0JLlqfV6HwF5_RxE6H4NaPb7MkKV1Nc8Flh7LVpiE9xoulNDjZ1GTyww9j7yFwhRqgqhfacMLQGs-GmF1W85ZdYdl1GHNYI5nmR89nKNRRN2J3-ik-Bexcwa2hjlbjWV051qFAg6Xb11i-BBvgsWRJJcTvTEaofx87IzkUhp898NXsYVbBK7GBoj8o
        - kind: bookmark
          row_index: 12
          token: AsTIV3VLRZxRFkB49dhLgGUiKrzXqUNvgHJ4avBIrYQKwX-mPnBypkJtCB7u23_ruwllpjt3j_WksMTABwvdsXL6ptTAmZxAtelTmrvS6wbxMta79ZoB-R-I3P-PA7Z4CfqHI4h89zjsU3N5YQ7O02GQ33e9iggYkVAPcg322d3rBj6O8fymiHIfrYNaE1AU3OYz9BIad8nqpNuEVNBDm_j7SsR34hf3FUDMajcF23Zjr9xZFWAUQJd8534fknmWdGhyxYvXZ11exRZongk-omfhXgMskS2tJSOlkj0qVy4uY1W8h3YTgv1iJ-k0j_K5ug-WsSKVckw5hAS2qOuU
        - kind: next
          row_index: 25
          token: AsTIBNbvq71cijSCbM1awPzRUQwzlsBV5UBYB4FwKJImZCT-0kD1xQ6G_lELGQZNCyQ7cll9lZbbu-xovgfXx7DCiJq6QkMqf6_6ZjvoSQva95wBbexHgv3ALN1qEsxkS76xQxSV2So73W2mOcAGBBoWaru9yAkDnZkKkceqKR_dLCbpClzyfp2xIx7W7r6x-UYIu0prZ0aPC-MdQzCQzpmb4zOhfdK1rxfNrNvRjd0zIFZJkjuH3wvr4sn6ooeU4L1tyaqJhmlk014MR0NKsSFL0sbU2pLbg4KHQN4QP6WT3VEesmrBaD3R7W1vMr4Uw97dPIGxCDO6lNXJH4nTHxn8bLBD8F3hRFjxqWGGwcL8xA
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: AsTIVH4OeZ_eKljrXk5nJYSLVJSU7wGBZjQS15WeKzt_SMfRquisQOziGBEELMijhidQP7M7TVaW1jA9XQn31AMAbyQTCWF-MZ_KBwC0XF93Ya2ArVe3_ZgAB6YgdKxU_DuKu5pO1g
        - kind: bookmark
          row_index: 60
          token: AsTI6vaLebk9UAjSz-YCncaQJLs4o-StsuqS06nM9BgKhHsXanJ0L-W8-DgeQpGtvMFgSSTc5XqtfzpJ6U1UJ_zeIZCqN-LZeAsv8TutTptmnbXKmmw5bHCDwnmwlLlSvv9b2vxyJOdCx4tlfO7HYm3c-FH9zUO6tLpBG2ENmDFSVzD6VA
        - kind: next
          row_index: 125
          token: AsTI56kfj3ax8OU_jqKs4SCDax2u6rMPcBH3YXdBpi_AGENHAgr3XEDL5ygcVkXz0CTRS2dBD_3GrsMVnEan5XZH7EZRQ6ypuURypucGT6HtwbJqVe6mY3Olu0tIJarGTr_M-cnpRyFj4ChC09DkwZUTpU-34nfmKR5CNC8xt275nzfccJmnWZyY1i-210maAuK-DzGIxjKiCYJdFQuuCDWX7Lsvfw
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTV7lxOpKJwZrF-eBt7UL9uS7Ly1qfRmhvCyUQAg0FDaZciadFSHIZTMHzwS30fj5cJy5zRQoBzp4iDmQDOa7EDvgfp-SQX01JLox4PQ2e9bPSjoZ4rVDzbduBNrJqI8yiqRzwCmh7sP8e6MLTHe5FrI7TtbXr8Gb99479Yq64FfzjBBXJ5o4BwKakxobjQJLmG_1iXnJ_-yj0Bt8RhEGuRBXo9Cp4lgbKq8RbNWokx1_rZVKJyEGi8BF6tRtZFyJsSwd_P3px1o7DeYgCDsmLApuePRJhihyoaKPOQcXBz90hp-qSVlR2lmMeWrV8epqGK-KFMfnu9yTmrdhRz3JK1Z6szndsD9Qj3c5csAx00cE7GSOG6qSpwz0tNQH1s9NiUbRn-9lw8fg0qnmjW3jdeqNxO7WTM3gOZZ3N9NW_yuTjhrV-1RgPgQzuAb6GZAZdbIam64P-e0G9j2aOm0X8VJP9R6funsF14gykMeLnDgMZMuOFlsq4DvLoIVZI1VgixFQCjOTPhRkJ_Sq8rZbjLoUHuZMLJ0Cdrf4Yy40bsbp8ZYZk5lZLurZXMydY0YuQqGdgFweSUn3RBQZQX7-SiT3-B76UJU9hUQKGC3m409h0Q8T-pDcCQW4CdTnyyDTk-1c-ALANDebF4E1TzjHiBT-7WMcY3CM-jJIYnKNelK4iA7ROjHS9UKp99SvW4gCFNzTthB8LyYe1_upnyupD8d-q2FeXCp79mCkoOcXUL2X-JjCi-AcBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: AsTIenIrcvKc2HxuL-C7V7jwRcTZA46qgv4uR9RWLqn6PqiCbsGJso8ctym4PHnXtJhS4f_M5sHFDNdwlGdbx268y3_WQ03v2hfR_2MSuJ6f9ltz3Enxz3wic10-ySOkWPRT1i85ToLy4mlamo4gmAc6MMnlW17ZnnVDZJintAgArtddRSGjSO4
        - kind: bookmark
          row_index: 162
          token: AsTI0-mI6UQQCUh9g6VpegtMGBgQAFMFyjMMKJoHgotLpaE71bJFpUKHyNum50Kb5G4pTRRkXj9k3d65WWKMWeQ07xOBGf6_00Tt1WXe_Ocx1DZxl3aaftgh-Bvf-KL_jelXWh-etpyXV66wnJ5EME5yUCI0B8wNhWSV9vFJH0y8k8LwSvdmcWDQNRyPpFCMT2_zpzpLkqL_V478Ejs5Or3hUpDP50XjNh3ZSxzj5UvMbZaP5d-ClqOYI_qststQoRncPz_-trXg6sWP9MBLggkb38GiQNdEqjfkgFXCjrKvSdF8f3s18xzE6UGH9ywlZKG9l-uu8u2udO-j7xIWK6Y
        - kind: next
          row_index: 338
          token: AsTI310vzlW9LULPtIz2qAf8r7M2xpDOhDQ2OGV-Tq8yFGF6PFiBmLWKJbYGioxm9MgKOWR4HlSplCUr1P88tZqZjxf0Eb9MpLOMTeF5yMW-d-IaDShuU3XCJZDSalMgoLhRoUxNNYbPSH36bnIj20soBagD2w56WDEkBKeQlNsEGEE9a12p5tUEoaGY_whkclwWa3XudIraKyeHdSazrB0bpKvYKnvWwwYiSYO3SvllkRQqhOSvNtKmgnY8MjssogtJRPebvrOqEmVP1awSXFd8CC6XQOuE46shfRXCpgSUsMNbkHcWFFn56MEyzX8
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: AsTIvOg2SsO_nPlu3xTmxf47iioPIbMWNLOpIi_Ui_WMkwkW89uKavspsBlWRrQHhtcwNpidBVMRvE_6tlNpuiVFTvtU0iaZX9k7dEt3oHHHfdDqkGEJlcKCp33cOwz5VfwK1nA5bk8qoJZTKJQRmbrk4dEDRBBK5-5Tmo4iBqOVC7WoLlnCO9LR-sxX-TjEjxsn6PNnqgUWKnw
        - kind: bookmark
          row_index: 162
          token: AsTIfkWkfus7UMFJ0qdZn0ZMhq_IXnw2VyeoiPjQFDQTb6x7QU_y8eaXyNRBSqQvMnp1ftZ-G3Uguh3HtrxErj5UKBqO_rsLNfXQH__1SAFA8Yc92XzKQXTeDS1XoQKBp_UXegqVfrZGeSZsFIdIUJ6xEz2xFlIFs20ZdDniwUOr4mpNUiOetGEAJiJhWF0d5XxfT8Or9qgit_2XSTb9Jr3mb5ecvVoKkPMumf21-jwikJqKTBSJ1-U
        - kind: next
          row_index: 338
          token: AsTITAf0apXEHQZcIVa0iCWHhfLttVadzFW9XcksNsbHYFy41iLUgdAj934gqeoUEGZS2cdWfnRCOVTuCBC3MZk4vUd-wjUCaqs4xaPF2G1Fm4NPO2eT9uhLDgTkI68YSWQvJtE23Hs_rKDvRW6n_ISjthBRWREPZAgHXwEYFls2dOA9JMdchht3nYDGn_-z8KXPj2zFMNw5pEhKD_44U0HSnO8yA77u8Yw7-jV7Yc5xgWfITc91WcZoW_Q6jEwRkKODbYvx67N0oG8EERqN5rzS-YQ
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: AsTIZOFBE-kn8KUHUH2uOKPrv_VJIEjgC0mWO9LZYlktXKdunvfR1AgyIQl_ZgrSZkAxx9i39R3KwpcPyth190SptoNuizc-FAANQS81BJVyiOlTjYSYiylZPIeXYryI6TM5dk0JwK_vfR10w2bJjc4LFmTyhwrxwEKLzmrqjkxIFzDyrw_QGBd62ZAOfk_SxXhahcv-V84AVejyIewTdsfG7YpUk2A
        - kind: bookmark
          row_index: 162
          token: AsTIydHKPQjWmgk8xoScM4G4lBOHICRzEkxImJAFButRu_TJYFAVrLBgod4CZYldb_tc8MB_KsYosqAr6vHSYy_Tgb7PLMrhUpRjiI2Bn1Gkhtfs_yXfP46pXKHSDElzIz_7rbLi4XgOisKZ5ZyKzfN5QPWtLQcQBLRs1njMVtbglg5vs8MwCPqtuy3Dp0UgKBWRfe4tt5M-Aac-9KialRSfthySQI-YCszdsPaSqY7G6CWu3ybwE4x3
        - kind: next
          row_index: 338
          token: AsTIAZecWQXBJiYPYk0dsjT6EeSuVabOuGRXzvassJgJI-k7CgQ6ywlXrcJjTdEVeHkJJyJxe_o8UIo3CTqyrrt-2k4UOeS-uWSeP6cXKrpONyOpb8xsJsCnMyrX_U2HFCvCx4GMl0PcunkBIRdfY5X1RulzKWUfsfXHR-VwGOSlq4KodI2fJxb3E2quo0JG0OzXMnJCgdTlt6MaKw1CiFwQxZD6XCZ7cLQ4lxOAlapZrcSnTI4kAEKIB1QIQAf487WJ3edCuHebXKICVYfVz8eDt9_Gww
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: AsTIq1IoxUxMypPHWwVkCWsHBKwbxjtPdi3FZE6340o--s3Tp5iQAfbr6poUvk3PPELjR2rs0yVdM7KWv7hOwBbrU0RJU7rSFWeGjo6igJIRlSKB5XieTIPFPKulTJsUQfrsHMnChguOExNyMTrFzCVAvRA_GdRF3P5BZwtzQWYKQ66cNi4Xoop78rk
        - kind: bookmark
          row_index: 31
          token: AsTIrcZOzfQRZ2EQbm0esch8L8zKduWZlqPIvE3_IP185M9TABzU7CIPbaLs1pRPn3pzLZlO2NK-ubHvoj-RagCH9pvDutXbUIOG3uv2LNY5nQFTe3FLfYhGVvDF3E2G62s_dNlG3sd-BxSWMrZNb_betL2TFyv-n5CgpLiaDakP3diJSkAd7U0c2Mk
        - kind: next
          row_index: 65
          token: AsTIhHt-2rKkMd-121mxo7k77i1iHbVcJrJ41DmXN_U6hKaDnpXFn9v9UVLkb3X6XZSqGQD7wzsKNDxrkNJjcYND_OH0kv75z1-J9vl82PgLYu2gp2sc0tFMsISab9BDvib6G_gWwhEAlkjQX4NqDa-U-tjS50DmTJOSi8KFDaehnzFgwzkrKHH3zJpECEHl7MfxMEMwVlm-h9RzW0N_v73SlSLXuA
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3i_8coYfr_L1Wf1NtVCNnt-BQFVOJ2nRRzJxhbJaXF-kRNOEhDLjPEV4TABcF2iICbeLDGUG2X3XJL7GT9gqEQo4cwo_OGnozbwe8povaDVVaoSzIJNZq9sCAn0RXQK0eUzNNREFKHJogB8NRT0dYFMDGbSHhFcBOLmEYT8_1vrGm3FHd_X2HQA0nJ85oXNA5V5jdo4aRBdLRqOmHLVXdrWFPNZVUW5qckA2vne4Hl5gw_4Hnpfy3uOsbkS1MCl-WwKB0_eEyir--1onQnmlsaSXXeWeHWaeatRl3UHbxVKw8aBVobrDJEeL3_6hiQzb48OvIp1un39JrCZwMbrTz8wMc02V4zbsF-GTCgFpm_09yfUBYSv5QyVcVMThatsNtQ2qV7ub0DOZA8a8NIYxBsFJBzo7n9YCmO44k8DU6aMdI449WGerVf6xFoBbpZ45U0DZUtS3EDeKMT5CRRBDEZNCfybWTRXkPMVMQbJNlSFm6u5tJRWO_0OwSkQEeCMzZ5DV1gDZwdNjwUPfZlMpfs-zfxZIP6gYelZu-g0LbLjv83xLOuH0GOZRhy2jfxVm09MkcBJzxZuf9x27xFPPrdH_EZqvTa9Z6mpCp9VhS_2E1Tn9qum8Av3lFVJSNx-ZRFtTBhlfNRQON
      tokens:
        - kind: next
          row_index: 4
          token: AsTIKM2wQgLzF__kjpaIodAr9q8HQz_5YqSwF8Twjs6qXTyIZcejrci659HapHnpkZH4G4Roa8sWf5zrwHIspCCf-QKH5vXasx2_gXPlfbbeglgiW8NN_aVfJ0bdQbBlGQvUXESD_FD2E-8Lt4njQJKGVwL9wtq1l7anEyPUTufgapiN2sAqDav28ZbsLd1uqJvetnp8xNQWhTSrXNEBsaiX4FQoajOkcjUBdvm-JIDeUB5bZIPbNRmPLIpBYT79tthX22mtY1Q0DVszmg
        - kind: bookmark
          row_index: 131
          token: AsTIU2Wasmf4OgWTrf0_BPssNFHKXC_Id2qA_F2CL86bTM3I6SQJkHxQ1SiVfcVSCKevdv1LaaQfdSKEU2hpYPlQACi4LM7tVySO4LV8RrU7MIm6j9x1Nir5Bg07btxizx7Iw2KsBc6qggO6_9ZOBLgKvznXsU3e2585qMdtV6oLEUewfoW-K_q37VlzYhHfW4SEIJOBTQLzhVhf_elwi7wwWqElAczK5IsACrxoJDnkO8LOSQ_weiEDBL9KW_lFJpZchdoTyJdAqW8eT20lGgMgpi-UPUeX2SQyJbIeksJ1FpwG6-vxhVsLO9BU5dLziHqunfJe34n2cy4s7SzckMcPGzRAViknLzjnMrThqNE9g065M9mE2uVJkeXZ2zAPQB6zfmwCYfObRj5F8L_8WGS5a4JGROJC3D6RChf2nxNIo9Xabf_COCvgxM5MVYP73f5t2jNnyfKz5VWM9eftCtr8xJVXdFlGlwl_GKMD8GPdXxj7v8Ow2LX-Znxeb8wFYLmJlx4LUElDsj6srXNHep-lHQbBfhyoSTRaTYl6bR5Jrmsobp0Xh24AHboNfuttGjA0n63RARtvgUzAoWIX3wPcoAjJgJ0KBgi0gWAm54TwuRvOAs3UXIbaEj31QlWab5ALA-C4tVIXdSIlHZf-7PapH6bt7NM8EGu7v7Za_TD6yl1dbX8ANj_hYfc7aMlV6SythlYGbjuQSX77DEADnKiYHROLbgQqcznA-L34hfRQL_EzcsRELRDR70X1zOgtIPurIppCthDNtENrJzX7qJ7WxwzoTIYIxHd4WG3AHlA8uyZXkqRnCnbRJzA0-z25sENw0owGzmAKHMz-PevxQqOW3I08euiqGmTPVBlf8Am8wCX8ec3SphfQbKs5xpQBsNq1IWjHyYFvc4Q28R1HcCjfH6S8HLH_3YwsJlu34alKkJZscyaO41UlXE6cnF5EKko4JX-dLM0pjEMj0pe9uJ1MncuZ9KCP3SYIB2LH9RO9dhNqrqkQLK1jDx6ye5Z_S5Av-FMb2gq4Rzz3h9StQqevZC2Cjo6ztDLDlbEvsVNUxjgpUORHrQgVdGe-WJfWUKRsvMkgLcvxLekqKN9HGyHVt37GCKLoP04B4tc8yfRXw9IGLF0pF7lW6IudqV2xNVlNRF2gkm_mQCpjmBPeKyPccQTTYcphkJr0fT4gIWU14CinqnFOZcIwc7v3XkaiKwiU0AxN3ap5C0FscWeY1VIjghUf09RBswwa5ezljI_3-cNg0DVRbt9mFCPjAebMhMsWAwQGFuS1D5Nq-EAEgLM7x7fhByrDPpsW5hmIY9bFwPkeOcnCc5QkQqDbt4IjzmnlAaJVbEHxlq9370zMau6Gm7ofdYtb-vSV7DCA8jfj9AyXpAPMv_3NRrkV1ZYkF5Eet6kiUTg
        - kind: next
          row_index: 274
          token: AsTIuaY5huTg7a68lkMkJio9J6VosKFmNDs2xjZXx_T2u4mm0Aqg0iLNHA4TIMNUi_ihxS1qxdAwbLDUR22W75p1nrGPBChmudkBjM130LPkSU5b14L6SkdfOOqq1kdeUsTcxngRrPA5UwaM2j2RMkbyROJjrKLS0wApYp63jpJIHZtLzjR4wPQLu8O07hzkS7YK0NbgiLCwG3ykefz3E20DoSbJGNjg6FZrGCGqOIU29DV0arrYk04irFn7wC6QGSLLK3M0-t2mwNSVQKQxfeD1pZ6lteo4Lx8HnLyArPBpOeNK4gs92mWa9CvKJ2Ka_WkhefWB1f6E8XVW9Up5EXBbNFqAANDPoWHE-W_uVYB1hc8z
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: AsTILxECyq2fTg8CpGCA6vFIUdXmomh0mpaVgfoQ-c2fmcgmRsyoqQylO6Jrkx9x3guQP2CF0c_KYU5siTks0v8xz0SDnf5e-ZuW2Cy-qYfHkC6IC4rw8ihkaXxHB1sa4un6_F0HqsWTbAjmw7VXx5xiiRBjcGKwjp1ePf-ZK2JwRe3uh_bQ1IGpVak5CzfAlrvsHl4Td1E7iks_pRSBiWvx4qvbv3R79Z7bLq0YviVxFQ_mgA
        - kind: bookmark
          row_index: 131
          token: AsTIfvbICayHSzbsaYoOOJ_VWx6iLGEre8NeUBQZ0LKfNmQkb8PxmXhYFLMGjwB5rtgNMSebA147lxv0JFTHcx9k3aoU2RH2qsp4VMgPF_TyMcGf0TEB_QihkUnIPKxwGJbLJBwog7Oq14f-7-NmgVBlUWMAVy90foQPqTI0cB-J5MIJFIj009LiZwml_b54DR4Tvu7JpqfcwwdkbE_LBXIWfcOgCzU55LjWc4OGYGEs9RftsOkQywUODgNJdDRwYq0aqeD7pqFB7fdNE3IvUGLnqEDQKFyU5fUEIOnwZQnEkYc
        - kind: next
          row_index: 274
          token: AsTILRP9MZcrr9kve3eVJPVtdHsVlmyK7-KozRdWrymJL-zK6i3rUvL5RtAOemBpC0_V4Z5VlJtg2l9aKXfBldbz-FhWT-JIiaiOI3x6Tb27YjZrf59I0OmJ3w2JrTGYB5iOG_g-xO7M8ORp_-51mojTAF4CjlAVQpsrOgssiH17J5RR9Hjp14Sv0VECzomJzl9HalnYhYqiV4VGxDxQQOEuzB0foO3UX_PzTJbT4CzVK42TtU7ouVOwINugWS12mRqB5qcK3P0jUo1igEKAAvK0xLbRrVNabnFpTk3GHCNi2tYrL67_JOmlhbGiEpA
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: AsTIA5f7dWavDLR0DwaQg7n5O1-4qH2ftl_t7BJ5PajVduToEbc9jbl_dJHSt_D9EW18EwNsRyk9ngwA9b-peBObHCAPKuNj8SVZGXDoPg8FoGEwga_tykOQ7wyn9DBZzWh4g2NlS5BAkQcTKluKMSJu8AasZqJhppmjaC4DfsK8rh8A8PTJTyuXUJSxWxe6e-KpU3lxJ_0CcPeOGDWsERftkZ1iqps_hDAlFItbrbkkoOVj183QlcjXyefhXVfNFYVvX4LzYpTGXIYrhVGHZTwF
        - kind: bookmark
          row_index: 131
          token: AsTIoIwIAMLxEttwItMpJcVHBTmwqazDd59NzrlzApomnLP41By7USaYXmXTKkeVE9_pbkZG1IE-z3GiL2604tOMkJgEehYh2bep7JuPJWFGBOhuGdb8GF94UkBdsg-93ZJSdVKoR5NVdGE_7puxY7qRuwYRFt1oy4n3l6JqRd89evPtvGHVC0lX4mI1T8VzmmXHyAdXicec5701gD67LKDIDVBtm47k5p1hrxu79AhO47Gz7k-oYmTilG2bAZODefjdOc15R2otDkz4n0SNVSlzuRDR-4FpJnjVbrx716r9x3ajeH7o3fdGJRdQWbUHdhw
        - kind: next
          row_index: 274
          token: AsTIUqJ8Koe6kYow1ETFWcFo22kbcAXC2yHaKU8Wf1N2s5CAHpKCH4mqlAJmNr3yk23C_b_4UmG62n5giv21Llv23ef3dwyRWk8Gw_teVHZrMOLqtdg6m_GZQMDF_LVsdUnu9hM8P2vw3xArv3MmyK4VG464W3c3wZR_14Jl4u55NFtBM-zkzElmW797KS3bJEnFYxdg-UPrZZNDcqfi_K6JnP9BhraEUPACEYP60EcH-szLVjes5RwAtPippREmqseEUi0IWsWsNtrSfImZK9VY4yfHFtAk1c56pbxE2Qq1-i_d
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 4
          token: AsTIQ2jica20BxNCJ1R2r1aGPj62snc1Oky6KCkerRIlAKzBnRUY5V3YvUzN3IxnDOUyI_xdnSjIWS3mHysYuV_OGivdqSH5Xqr2oBoaZniRdvhegGLuE4m9uA1mEXNa_VShPIVoIkgwu0VGrLIymUXa7EWspLUv
        - kind: bookmark
          row_index: 2
          token: AsTIkBE4nKs1iBj1-q2cm6F2jxrvESwwp5FqIBFDZ4NcOzJCdczw4DOPiIlwxte_SHNgCNFbIG3H51zYVLCn-MXRISGZbQm8j5zlx9jQ4jgRXf06o_rgrBCaQZR5_YECJJVxk6wyn5O0lojCxZ8lL4nw_JpljJ0
        - kind: next
          row_index: 4
          token: AsTIQ2jica20BxNCJ1R2r1aGPj62snc1Oky6KCkerRIlAKzBnRUY5V3YvUzN3IxnDOUyI_xdnSjIWS3mHysYuV_OGivdqSH5Xqr2oBoaZniRdvhegGLuE4m9uA1mEXNa_VShPIVoIkgwu0VGrLIymUXa7EWspLUv
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNCyHVFD_Egg-nZxWdEmk5Yl5NBJ4Rop
      tokens:
        - kind: next
          row_index: 4
          token: AsTIJIRlCU6mhqkvT4NflNDrJkUI403XBvelz4WBN-cOUmD88INDUomaPZ7pdKqGmwsJYHWC5hjCL9gsBWJinBwxktkPCOQwr6BKnc9TOtXB80_f-if2HQ40A-6CNmBsx6YKIIU7wbyJ_6QglGCnMeC5agQmEKoCKNQPvHk18HM7VWEQrACsinT56ug18q4UWWFY_4ucgrn26kgf1HlGAuCGZ65LhJMGWCWdLgVMtQCGfNMKwFb1hhlBysnMqaraXfJ1qHotuLhpUtSsmv6LrueA7K69P4NCWMXLomuuOZyl4_wu7lhP2ORBG51PyFwzq2CVxHldJSdj-V5gd5wNQfnKrUr3jOto_SsCZupMFeVthOSrwBJF_Pu2oWwfoxPhTc2DhLoim3mTCWzBhAx_5tVqP5xanqEJBNTnY17UxAY_yZeDqYVmrBnG1oZw9YzpJjxMwVs8acWune1moalC2ybHiqtbHnw5Y52GKndnEWjB-Krrmdn66ug-WoYnpGjWrfdWE3JodEdVA0f_8easEsIu33GxfoI1pVV3dFJwJxETwZSDbhbSsm6KUv-F8xxtupx7yvHm47fpQmtDA0A9ctgWpwQVkZUR0uawIXlMe7lmCuBmZ3CPvOFVqAZkOgi1SIA078QH8gI9UGADBMT_ochVqpFRS5i17oDK6Oh9v-NWe15dR-skTmtvOGyRE7tUmH4bL0bIH3e-zV_z7Q875-TASZ9nWHaiX8PPNP6XDYQNNMHGzQ
        - kind: bookmark
          row_index: 6
          token: AsTI1PiXQChKMZpis9DPQf9HwP2VEYktKrGL__85fzkOxnsaDp1f6z_iYyJtvrxl8pGHj0G7eyZNxeHkLEGfZkaHc6NMiCFp6gfp1gTyrz2xUF4P5GwSc49OeDtJKsMctOuNlYk7zD1NX5tU5HqkyPfznQWHty0L9IvFtDOSFzDKYwEUlHWyfkd8gn3WkEUBtMGgZzaQ0iAG0X8-eLf63YsO8gFgWEkbzlr5W436FbXYsPa88Dh_ttMrZi7fU-Eg8P6hs6_QrdzVuedJ7nA4dDgn6lkcbMg7jS0EsOtmP_6SwhiXOc2pITq9pkKb8lXZhtDoluJsWXMuAtSnvYs-ZhAAt5pzeWXnLZalDHI7XYK0s4P4MKzSCv7ioOPspnJcFheBs723if7B--9xn2vq5Qsr3N516Zh4T9FgE1OWQD3jJ4v0eFEE-Cv4TB29DZRHFaVuW4KOiQd0SHLdCK1z_8KkcmBEfyv3Cz8YKTBWlmnmzfRzst-XHK5Jn7xvjgXERl0NEyksasOMiZRFup9ueKVZNJCOdNIeiKHPQi349ZgJR5cASpdOUhL653Hutd_fjU-QGXqnX1E62_FUkiQw9EkkEjt3tmAqwEwk78-NpHSoBgbq74xMSLQf49zDZ_6fS4c5YRsnkOuNFQ29cof0FSLNhSprGO3nVVQx377V2QsdbyuXSkbxQAUoAk9q-7VJxApqcEvJ9PyKJ4Ft8mv6EF3HyUIyaw8LiLNBZl6D7MRzq7lEopny8mCmMOUZR79EZemfQpaUr9DJh3m9pR7dgHiWjwzhH-kYH8gq_BAlAySAtYX_3fk5ArGS9Q
        - kind: next
          row_index: 13
          token: AsTIB6VBZNXfLegTkP0NHSRkA3h8caZDdYVN0eH-fUnGyoDf02WiqOZR8v8WCz32QJ7osYGKsQyP0qkqTSfb7kcnICnk8bifDqlvLDRJ8Yq4XBuHdn9R7ztuPP4GFbuysC6t5icQM6zc0a_7o88jkZUxDRitY1zY9As2-0LqBBbkk0bSaZzGhMZLdZO6LgbhmBpcGBg0ZaRum_UHW3-3av41SSF4EhOSZknIn62ht0NG5O-ob8vYym0G7FphleyP8G1ff3UTs4_-ma68oS-Z_Gx0XBN_thz7Bcy1ekmVeoMOnJ0IsYZuY6vCwKcmIav55vQicCtrFSeO
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: AsTImqE_M8k5Co9ucSsSFbgyfAle8JvvKKwv7JtctXwPY3SDbXva1GWK03B0uiEImlhgT_4TQh130Ugw-FgqB24IDL-AuWat-DOD1lBOtYeZ0M9klcNZhptrtKrQzK_DVJ4FAe19TDLUXjptF4qmNBsSnSTCgxki6SME1I_gUmv8hFarFwero12Dw3yPtH8uRWhr83wmhDqJuh-PC6FbJ55B0VyHnFQ6-yxUWy2LPVdJMxzrjtOqdTDDeQI7jXw1Hd2z8IVGX2mU5oH1f0AVHoJKfsFDTk_hjaAUiJwS8_bcz5E-vpZUKLg0nYyBYprmWQWGlB2pawtMrx95zH8l
        - kind: bookmark
          row_index: 6
          token: AsTItl1PxRux3wRq9FdFIPU7yxFjFaKJn_Y-I6Ln6llkRxtzqwnNDIAm1dAF9JHhijh8ErO1C3tK6cVqQQGACIXgCipgUVKVRcF8ymf6U7aXOHRm23BIMLxfJz_XwtD9n6qnMFGgiWzzEA3OcjEopZIn_GNxyN7NQraPRSxoeEk0_mII_GPsTW9oI7CIaexUV1sXX6KbL99yI7tdMRZUoaHtJ5cyH7Sp94V17ODNri7Rj3ntXP3-kFP7GISGe5NOefNmPGWuG_dxZUOTun__RkIQAjRjhogSSa8AdcozwEoPLx6P9zJWu1HdwPXIOCFLQOWCckAKBBvQstqWL9dO90L2xLDtgY_sTCB5zA-ueoonh5s
        - kind: next
          row_index: 13
          token: AsTIXO4G_brEl8WvL6C4Yujh_iir6bKDgoAIa5OciKo4KFrzIPmrjB-nBkEy9bNAzkS2WDZHSjyysU7u_4yXSbmqdi1adaGGSw6zDQLHqgOlFXqrkMvo-Z4Ecayoa17jXoHZqtb6Um2kkr-xrBJvcl8ue8FZ78Vm1gDqbxmRudwVOG5l6pwYMOXwwXyaSGLtHTtoNbn1mdlsT_wTWyPlCAloS8091PaXQdGL-B6rZVWK5JT8GTYFKQaDgDiDkZwA0Za4ovR5a10pRGQXEDSgzWAXzHH4g1CTQWePUhJF-Fw0iuqSnJQmpaovHIH6jTAbWjBkp2TH4g
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: AsTIECRFm9QH0q3LTAa1w7DX8Dp4AC2IpVVW1xbPtkNYAfciALjUCk2UNQGLmcy9OQlIULzI6xEhjjAs0JXQ53FGMMpOT9T3DDya6B9ZOPASn615D1fvY1po-gaeTqdkCyErYPV4f2y1irybmMOai3m7f5sUF9mwlyfQELdYv3Da-iS_3sQR-krB4STXF8EIN3MxfTsr_FBOTOMhnVF-DnYU_cXM00RXpTt-mmU-ZGfp4buGSINXyYukEdvE7QvWhBI_wYLhhPeod6ZBns-g8CYI60udItKpk5gxe3O9FpTUbwBdHXqPMSUZWQ2knpuvQsx306v_9Su2gaKP77Z2LZyLRr_DBRvnVMZ4zT22NczI0ELQ
        - kind: bookmark
          row_index: 6
          token: AsTIdATMVHiJ6OtFK85uDoBwoxUPqWX-19mKTZOLdbPnfYrGjWEoiPhAY-XUeCwsQXqw5O7GQHXh1Pl4V2u8q0SiLm_UJHC1aV8D2UGojEEM3w9wAMTLP5OZUSQOuDNlYtsGKrAA7mt3JlnKvI91lAlg7Cw-a9MuTo2T0WnxeDTKnYVku1IM0Y5Fhlccn3LpO1dlY7KsqEdeecLwUmrTv6eAWpwUrO3XGTB-t1FHuvDzjy3II2wbmKc8Z8iNJA3wie82S0pIDLAq3U9Pf6AWFFkoJXmAsxBuZ93vFl9h-rAQiasNOtpLDeE5wC8LcD7zN-wUL69Z4ZXVxu1YE15umxm02mOqFrBd0A
        - kind: next
          row_index: 13
          token: AsTIn-S70nrjJvEijWm5MHjwvbtc-OhdxFtl3HC7DZZGLTXYC2b3-HfiO4GZHZdHzxRhCx9o9wHqx7A8OqroiKrqWBnNiDDvt0k2ANbuxwSS92cOWu4SmOoTzFA2WEkdNhenQpBdaepHS4mSkw9gYb9Osa8uEjw6GWeDNpj3jvs7ieh06y2L4chDKivmADtbzA8qEgnb3WKjvJE26aAAb1y3hcanMxkEp6bpxqjlp8PkweZlZgd15TERPLhbTPlVPK9A5zBhYGSRGSXeiKWWQIdmdg56eeLh2q3z7PlckHe5ope3iUSrm2f19PicWq8s_ilw-PapfmqyuAZcCkewAA
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: AsTI2HSltAjKx4xuBcEG2ZOxH1nNCPlZWh9okmNwsn2mQWqOZvXJVZkX3j5sdAo3ob-YuviWpTaut_7IRozOVNuq6qNP8GRw_JwJDEnpNK9Io535xRlxm2iW4giedw-fOgiZlJvbN-SjEzJ55h2D
        - kind: bookmark
          row_index: 68
          token: AsTIOgQjVi_jr_foEbN0fdQTyQsiY49ALzdzjx2_vyFeJoaBdTE1OIvCGMIgx98Uswi8CmqMzx7M__3YVL0ASLfMmy3ZOnyik00csbyNjidijhXHrf-5SqzYqCVUDhizwO3t48uH2A3-x9YQkDomSoetDUTzP33g9uZi0ayCW1L4hgUGWj3XFhz-ogwNGJOfYEiReko
        - kind: next
          row_index: 143
          token: AsTIt6Sf4cq-8lHANZnk0i79_cgVONcamwvtb4w8NIA87eQaVL1l4nT96wLPT49uCBX7UJWYD5sBcnAZ5nBjeAdrE6GAy_jj5C-YKXUJzn_ilzKMazOWdOVWedjLvkbNNWswlWjuonta1mDW3rQsw6nLJZ8zqU70i2y0Xe18L0PTNirG
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3WJp5Ym-44zlSeu_pfk3NmNjH1JU674aWa1npbqL9ua0RawX5HoR4gBOmYR4fWTYVhasjipJlxwrF5zxw82xtHsR_Qx1qd82sY8tEipdyCp76J2hhbFGBnpsj8EkA2zeAIMsrNRh5xB3RIIVo3wfhhuar09wDAv7zhn3dCqPOmmeO7Oa1LA4An0HpgS8TcbUZdCYy5Vr8kNywu72ZKPgjZPxLHZFROySx72dImT51B49EUUWeoT0PJ4uBR8BviMAkQ9zPrcC-vAbR70-QZ7Whg1g46XCYdqNCw9LHjjJ98wsnWPEx--jIkpwyNDiZRmxHgYNc8U6iXosh06BUIbT5I9wKtnjRsTupmybxSG6NYyHyhOyJjtn4RSjfQkEi3k_VkP8Ma8ttN_B0j4ZXwFU3Kabce5pPwyoMVQsR_EoyAiCeBppC94u3LR9R8T6zhlNYgHU_KiIcK1UHB2PxdDXwYgFLqOSegMm9wCCsYHQPTK3rz0D0geyyY7iT7VZSLwHE12-MxzLfczWdgKzNLD9T3q-_crjHfsR4ANq1VaZe4L_oM9-a28w2CmpiejS9aeTUHvMIBRTQwRl2y-N8mndXDZlcTUMT_eXsgsQpihVfPOVrZnmwGbYmddYTisDPKlg8Q0CINNL6V4mkluvjzyAoWi3xzZCgxa70ybn9BCCEnO2BNC0z9S3kAuV46teCsArygMRsKj86cu-wVc0G2Z_gT-XTAWHSH30Cv0ybSPL5QC4IMyArwF4w2GykdTrnFnAb78uE3V0K3oI4Dxr-p1nbo_l4XxIX5dWQ0yf0QWJJpujujGNHnlfBXgAqN3XA85WXomH1V695ZJ8cGjI1n4iYzpd_9mjq8Y5rGmDlesbT671q1kgNAXxJ2vgl1R2DC3QeZPIyYwFl2NlYFaEzLoU5kQUjT04OYzrsr4SSsV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: AsTIdh8csI1PzQ4y_IZxAMYSKO7S-aoMh2bMaED6kj59ZFuyNGyfM2Egx1YuPySrMtwZcsULKPuGb-ixAsr2meFmh_IuaCsdr5A7kQJAhgVJ97DEaWUA2Uv69G-GMDk8E0-FZjecABfmWk1BbWbxlcx85qDsXVpOa5OHdHVVesYDHRnkUp3jDjj6FOm0IR7NWBXVjz49hmiBGikR8UJxqIpg1kGeJLc
        - kind: bookmark
          row_index: 195
          token: AsTIXMGXyfajPpdzJuxH4Dh4ii5t3MRO9ELjEmwzCftOVyFuEsjaYuidwsEaP2K6EWHoQ9UNyjgh7YgwGWN1K9uBUGxaqPYo5918OPGYplaj8iWjNG1IAIRhF_e2Y4AWHwc6DXZf-RYiENvTXWpX4nMrGDdoaN9qVrKEExf-yy9UyLKHNTPNa7G_EqQvgGVmAb0DjeviYI_GqMMixhTZYqupjsFEqgEe1zyNQ_RqPxN1DrwyBEj5PJob11_OCAp-vOCz05pR-t1Bb4_d7u3Q8MFkrP6tkVn0hPWjO37gbwvmE1_ZvGKz7gSPjcm_P5yQ_CnxISNo-W-aYhaLOvKmtBdxAgFvfPfdAv3IEWcEjfAKrZo0BSYajAZThFC7XHH7y2H0D0BoITsz8yrhfz40WCHe47_kXg
        - kind: next
          row_index: 407
          token: AsTIMBVf_ZxCi8szHtxR7t5fEsIdW7QdVFnzF6nV8pYbkCU_KfybnmHyWKTvmdIfEt4CbjlZ-O7N5oZh6Y9T-sHkcXOHoTOyaWD6MRPEwI3Boh8chw5JXHCC5h-DddNS-41TwG0njT01lG3SL1zm5WF3-spjtXiVKsUCkAp_AkS4bXDmy7q7-PHpJvQ5b73qfiQ0Z48J6IIOXN9IWGIEerN3X_Y-GmXNzK52tPx6J1N4ZfFSVv1IzLUSy3gETOzzKmm08_lSZwk9U3n4oEjnleghLISSOrn5px16zdmzsNT5Te9y38RyppbIM0BANlO23Rx6TWKIY-XbEk56hg
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: AsTInhG8Al96VlhRGfqeuqJrglNI6Lw-Q755MI9i-baJhT3HHlW-AyfBNsCUmThHaVU-1BU-tf0p_QFsddsBzkrhH-vlj9T90UaPr3DIVFPeaVFhoZlsRkWBLl8Y6zLACOxqp9LbYkh0ezoWYJUgkqpT8omG2DlxBPR85S-pbhDgFMUV5o1iR-o-m5yVyUtdRPBNJiZprF2E13Fe8rp5zyLd0ddT8HlhEjpZFjd6GihH3V1o-dHbv1jBbp3DbQ
        - kind: bookmark
          row_index: 195
          token: AsTI9Y_W4PCJHTSG6Kg1ETLmL6O0Ys4qGdkQSnIz4oWXIgq0n62T_ThbjEzNvbgfQtV9kVhg3-dN_xzpgjnYcExfPBj52aJiKUkqZ9XJhXY1lOCdSY-DB2PfGcRS99hdF1a2_HqiKRHult53C-vCvOapCXUnSciLjPwrk2IaQdd6l8AVRpPZ1sfuT7qwMFwNOr4nxdM5hH7AY6xNIoILMxHH4HISrRECb1z8zzGoOHBiqUAWK7y7aFBBHtQ2HyHhONGj7dZVGJ7efg3OozY866fKKUwX_fl8uIvu5DysDBh1V60EpiUhqhDktBWNQjjdnA
        - kind: next
          row_index: 407
          token: AsTIF9drIMONDuSMJbfAxPcx6cA4jL-0tAUsEzSopnPy8rzX-OJbYnlSgJ8RycvzM4NAxWaQEEtTYglVf2rR5_XKsM52jAO54HXn41Lie9MCS2_1C0XqR5Y9WkuYLpgBDEQujYMFC6AmVJoJMp1-afA26dM8Aia1MZjS1jMw9k1HrX4mpy3OOXwFnusLusTYtfIsdZhZrbozJPHGqiTTwZ5SxEicRmfoU5ho9FbOuuApxGCbvNGznu7WXoQRwCN0Xqx5C_fyvG9jP9gFs8ytDD0JVUFKVX-eM_RolBX1eWo9hhWNIg7pXUvqtX_ujjpNxjqB_bVO-oVb5ZmXudykCaRa3Q
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: AsTIyQtet_LPfUCD6DfIz6lfOAyKiY8gSD_v2YATYd35zm20rH7WqeFYXX7jIeImofstgXFwryEFrNEvFxt7h2KsAzvH4v9Ymez7YnAVHIK8c2a-cCq-e5QUc8EiOhLLT53HakxqUzHSfHI5Aj9e9QagQ8G6TT--NI3FLR8n9wHvthWv64Ru7tKsGEgMnjhcYbkBvRZc1ATx46wXj7XsgUWOMdGWA4od5kA
        - kind: bookmark
          row_index: 195
          token: AsTIshsNA-aVqqmmy3fRkr_p8yvjXuQIO64p4crgxw4l-34QheGmGfeRieOq2RE40TJK7cjckE_dhwYoeXs04V0Gwe6SyEG2yBt6YrRyZojU8abwDWR_MVr3ayqm9OTu7st52aEuzRA4d6LgVIihdsY-tWa3dLTIUbIM9F7XpLjY9wNHaOJ5-mKN9vdn6yOeEpNeB4XKuJBK7mCKs522tCL31mXkR2Om8rXD9PyKTkBBnHZKbCldy_oVcWNgMQUfaHif4adZNE_u81leOJ-icbwoiS1r3uQ9FJB9bTQnuztbAr9lxmxfoXlUjpAzROtwT48
        - kind: next
          row_index: 407
          token: AsTISsA0NxNIGya7LE1q_-WTQkl9ylffEd031kTsfA0dN1IGOfRdG_wsPeRd0qZphqoS8Dl6j3Q8KCSgiYr1i5MygXf-EKjO5F3EeOt0NKaXLmi_QLNC8gBqFkJSYjo7pVVOynZqw-d9yuzTKEY9mkKptGBsMBkX1qcLOF2sIxkXesQcA5elYrLNx0qAHOtBVocH_Ub-Z16LwNw2chaFdP38UlI4SOGiS5no6XWzx2YSKgXvV_CoYBfEjTj2w8EAiB0K-Q8efs13knTS1Yv8Mi0ZNB1ydR_S1l8bfon0XDIyn8VHDpuy-ymSRCNfxiNX
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: AsTIS2Fd_lJM2ngTVr3SjeMYHkceiieUcsAvUFuig1ldYh289v40_bUi0iFqQa6IZM9sMfuDun6A5R0teKd42qp69gany_hFgWHoQUGux6iCwOtkjDen0vtXD1j0ZlWu3KMbu7VvLNPG24a9colr3xVU1L4oeiU8EtU
        - kind: bookmark
          row_index: 49
          token: AsTIIr97kX6XAW2ZGUgVVJQT6iBcztN13Jr7hmHmWJ4feYqzlimVBipzBb21AB9FhFDYRs5-3O4KOOSi4oBo7dY1xjhlVeP5QhYbPrk_J2zoWXMbWr_w7TVPJwHjJn3zB1lgXdTBpuc1_zXG8R_z5jzJ54VNVouGr-plWiNcGrhraIOWflDXISQ
        - kind: next
          row_index: 103
          token: AsTIZp4hK4MGErJsBpCmxznpSrYgooBk2C4S8StT4-8jH1A-J4S6CUQiflttvjXaNJWpIQSDCiynlbwmB0a6tOUEGT7FaZw_9lhM6NuMO54wHPEW8_O5hCcUB5UbZzzx5LI1BEHbiMEC7JwZRgHY2NMptIZAbuZpl8k08ceXeoyJ9o9omol1jg
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIhB3NhKSFt8TDgmtRwEwU9lNkg0WYvN71AXTOWTHWd0BPoyVhLql9ELVoQ5_fv6SmR8AReCOripJ2sLi3t6E9Y2HF8E7IvLQE3Yj3UB7ad_Zr-QCtVJmWMPq3eteB5ptVH9FJ7Ylmhg-t5O33lbILdDSxTjENSytkiMOig-ME77RXfGgLnNEDBU4jQ8IZSXSi-Bj8LlXPkG0Q44zjC3A_D6udkAYNMf5ha8ct5r3dyFhhqY9cUEvKTeEsOPGzi7oM9Ly2s3VA6KuePd9nx-Of1CGsYa6emv15bi7Th5Edigz13WeN4lW3F1JFZiA9Ne1P7XCsAmejcTYMw2k6Cd1JUqBLznZNHvdQZ6hZZ0xRdAJqzKNEj8JMtXhgwXhZMSuACFtOuB-vq1i5XPjcPY_oI_MEYS5Eq_TxhGt9amJAkXMgfN944ssIAiY3oTiH0m9FHgiokq5XE8vouGQp0f3xzJ3NyKG8F0EY1QTwdPER3hhpvxhI9HwBLvOhyK75QQ9bm9vQ39yq8K_g4mmAhBLGo2B1CqJUyMGHCbLn1OoEq3a8yrgGQLJfr3S2EnNG7HtILzcjZoiWIVl23Vd2rTGcYdI3VOvexE0_v6IifrkIJmD9CIsYXNVdeqnb3NzZ3iQoknfFGCiezMEz6oGsZUjXOKrNyMgphVcTnwz2vP5fbFDSop2Dj6BWxZ5SNUCPy_glWqVFvU
      tokens:
        - kind: next
          row_index: 4
          token: AsTIXB8VGMhETSdxl1irMKxg3DxR9L6uiQTGmi1SM-NhZOfFWRW6gLVqvHWzvzdL0Ufz0SlNfplk_WDRaGVIQGFVBKIsjjUBL18RACuzWRqC45pO2cOWCqEth1VIKgMEY9sO5CEhDLoCHohAr_Cbf_MuanQ3zLAVZwxO8CO8kSHYTXJeu1aL_lh0LhVfnC4QCfs7_LgvxiVIuupI5nyG3kNP7gn6txNYtnRiS8ALbxow6qyRk3tt4SKyVsBCEAAgBMyn6xfx32-54UQfaDWjIz4sHVU8dteW-zhih4u-jdj8V1PsI5dTWsrYh6z7Fo9g_1a7tTvX7SkjdyXz5RGB
        - kind: bookmark
          row_index: 143
          token: AsTIq9raDac79jTzriHSBqU_O2LdJHNKHpYYkBqmh-o8_jsKxD_lBUNt00O5ZV-3IqIIVuBe301ry_G_KY053lKUljGlp5-iywnnfGrsYwZeCQu35I_IKMh0otd-wkh7Fn6SRmtoQU0kAW_GPzFmLb5GDWO9pE2MwAScFnby4SYKCivpLfMzhC7jHF54HfxtY8C2C1DiIZ6-VpFJKc0cvr_JE4fXF9nmsw1AvNbc8DwxurDc9ApJWoY0cnRc8PFkgLa-QTIFdQqQGuM1kDFGPCTRXi6ANUYWfDySZRXYHqnLcWgmfvQ-XpNngy9022XkxP2JosIV8sXxgpF-FdX6wC0hx93hEFel7HPK5WAxJ60BxumOzrK0s8U3R3ObheUnbhD0PrMauAzhoLzTbFYPD0i-qX61MWpbT--9N5jlwho7YYacwDNOBzSe0GopUIqFL7Tl-OBBa1v34MTOG8fbhziMNv0-2s4WUqnKZQDON4XkdQlVs7ycbxHsXMbd8aDPVa5OZNokwJaVcjPr8WVQvNjWlLYWKSMDXCFRP8LsehxMrmSmifqC9MdiFzAPddJHalzosGR1uUfNTWRG2ND-5dat8zuH5N1BOC0x3avNcLpar-JLoknvBMxG5iVYbhXJF36p1PxGJGC8_prYmIn-LNwuc9OVEDFx4c6KQv3HT1MrDstOFei1PIqh3PLb3upTNJCOsVMUUGQjThx7Yh6D4VTgDB_HRP1cXudnu0nyy8UItPVhp01LUw5reAKB4Y4cMadnT0Q4yc2HIqyP1e24ZXX09nFYanOs5uDMh6ILc5zqZKubPBtrwLlYydxX7HSeh96Patltf5Y5_iv4l16JDnX3Jr4MypWrKrytDXIgzkiN4O60D4wUerIWdIcIIuaFbEOmUoq1wYPVAjQBmUHATTYconHXzkofFhgK2-wG0s_ZWah-U3vk3URsr2PsptPN2SHL3q3iZWlhJ-w5LXd-BcUIK6Lj7CdsgHXvRMhbGXDomu-7AXmm_Eu2TCdHIVht3k5by3s1MUveeePFe86KFF-VebEiNs9N_tdpdKkkhoQ_Sc00OQ
        - kind: next
          row_index: 298
          token: AsTIl4ErM7ip3tCcHQQrLqImAlAC39t4M2sEJ33WEi1JY63jsWbCgVytY8pocdBxxlVkxQMJbIQqBMZwFPmtFNnnxlBLRKrg9IiD1gix9wnICgS1Ccejukfx8_2jaz1rBJHqv4c7PvermULf-DZu9a46jzmGOAzQjouVuuhhGdm_IbEFm86nW8-2RUt9qK5Qq6MUc_QVN_pJULcksyC-R2dmrsRJAYSXknf_l4pd-ee-oMFKZsy5LRPGwhzF67VgOyiQjQM_23QTUBq-pU01F_KjJH9iJUhVR44WaDpiM0Phh2zo_6rTK-hvJBfUCSYtChbmajUJM5EAiZJYnf3TzVaD5PdhxrKF77NwVGU8we7MtRPIFzhRjPIziDY6Y9LwnllPgxLFB7F5OFKeSphrSOqXykVjwwtVjbiqE8bxM2ZXh2k0vbFfyr6b5HSIhcJJzmXJMlvmRvKs8h-QJR4NzrQenQJKrxcjLkt6hc2MXpervtvM-C9ZVht26lfFMRKen6qGNBErU9o_W4cx79umJuazvaY2TfW6jrdKfEyFs52J7KbZ12CAlLUGIFPtU2IegmCgqZPUTuRWZ5oE5K9a7FJe6RIoMwQzJfANEO2taRKjnEKBcbD7cVyYTN1LEsPx5_t9v0d_eXaXdUQFn9ZvGdIiowgthhEUx812szqIRb5FjMMa2dnITNyEHWeIv9SlfARk4Yjsw2kW0CMs1VivU6hOFPNhdyN-rZnR8uDqB-YVilvWZaMVOuQqJU9bfAssdyFMPM4tiobIh3Y7kMeMt01qaOGePGw554oOas83jlx_yoR1Vu7XtPuRPFbGlGYeoyA5ajFfwQ9HEIKNFYOysaLryeSFmxdWxKfoGW7X9IKydHz0cKBJ26kJjEJS669ueJcbM10zxGv8SPoC5bleT8knc24KoCWBh_p_swire-lwh3qL7zwXt8slTLLs2J77geI01WyXyRr_Y_Vk4hz0PqGyoqHV9EX3bGmcHIPn-UcxMfNc9_rT4WbhcJiakM_abB7to61J5E4uZACSg_tH9cqbiS2emYohcxBwmASf0bGzYiGlalQVlM88Dd5nDAYTSl0DkL7kk29nbVFas_dHuVJ4EYf754hltUlFa86b5VfvpJ70hjQo--CuVRq53YPQER36ck7VDf7XTIJzHlPg1fhRRrxWf4mZWyz6MtysD72A0GMZZWQyQM7r66o4S7OSlQwkmWaVRvirCA64BB-gjXyi2vGUASO84veWFHHTJcmQdv2ysgR8Y822h7NsTvAAMRzNtyE4dgxxHMYGp68emgX908XNO1Q7qUKLPSoT5JCh9orlyA3xhshxt5cgbUAuNLida8diJhoIaoDoAkPfNCd21U8BlB11kc2OLjq0qGU74ceq_kZbPJPC_10eS9pyYNLU5F52M78dGkb67vDliSppIkgJW3cexbKm-e3WTUG4lL805-TR96S07nt7uO42VYrtE-ORtjWRy4PvpX19W4-jc2Uld4JMkVOwtZmhP9z7Ar2K7uhMT2xafJGD_fE9o3mi748VO3mMiGUaPEaPDWAUDWMHGkT1iWE_sDPOAWqXv_sdfX6VnXOo75R61WbMpBWnzpoMv7Gp1jPYG4TNjafPl1T2DmxVn_q6Yi6d5C94yLv2aeaaERTLuN5t5j0xFnI4n1aIlPGQXWBo1Z8AF7VUPHGizhYkrK_UIFVVbmKjdwxwE2oXVFcnoNZ5I9wozmidaWTozFrY
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: AsTIYyXLs--lniyTItDPGz7CykcjS4F_KENcgSDEX7y4prYULVJbe7nBPpDwbuUp5If8L_9vnCi0zhUTgi3mnYS_3Nw17rtAPiGsqIc4oja3ZYITRtOjVIa608jc31QbdoNJvMQm9biied2rzNyqCrk3b0d-8_QWO6qcRaJiEYLvizXMDWRzHB-vhlBPFkn2GI5F5604I2fDXm-zJgIYrUsPCTBGckEj8axsY2FaBtxYjT1UGQbVl6H7NgQo2gjtu7RgHcXPeP6NuC-IoLPvROdN9i48VDBo
        - kind: bookmark
          row_index: 143
          token: AsTIUvG4pf-FRUQmb0-7p0-siPtfe2SWGEd5YhPHWxz--CS4HHJRfGdW7QMDcBzzvjNKbZREiukfXT4zZvK3aIW2nxv-uCtjGK4LRPvehCmFaP0gS7w1srzRNBUYpiNTSQMZKXaP0cITtJQYiVUe7PRBlV4gNhUFb6RPkp17FFtd3-vIMvGN2LJvTVCr9Whi9A6Ygv3AkCQAdIDWjTOCIoJZrEHQt2amIAndMvf1W8R7r1PgZYSYF02ogeDV6ErOd_swNV_D6jdM3KBsvgCk5kUHYkYvSTu_iwjvZQeUZFlX_gEDsjsxK2s-BVs2_iIc4St87tC6jQKEcgmYD6dafNQeqQ
        - kind: next
          row_index: 298
          token: AsTIuBLscBpGbG8lgMJbMP9eGUROOViz_Y_C9LKFsYWYuMVFrx1lkAagoijbWTTLvJcEDiyNB_kYXWWXvyMUdzYlN-ZsOV38REE6BS4cTgnHyeLL6So7GQxVipgvq8UcseA0uY8p8rzvVQiQDsw_c7yP-sapnVs4bPw2mOjL4TbdaRnboEPsXHCgbrRZs5H7ac14bMtoMOwLnbAvxLPDn1asYdnGRKvb_PkRMm30N85fxk8aEA9t4MRS7HwoJC_1Ew-NlxkibfEBb5rfYNoRWmOQ6aDgvP0vppUM1CKLj1pSKCMqhjoPlY4Wzr32wXAh3E0pJjHKM9CTQiEdX-YyCbc
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: AsTIzSx-EEyPW5aJGJjYTaeKCWCLWhP_5Ge3XJb8KGQafHND01iXcc_djVPgnoEGqAgHT4rGToT8CQMJN09bzeJbBcJbViiWCai783imRxaIxlEh7eVSrUGC3fEUQy6_yY8Js8GuGYzb42cQprihIw6bxBBL0MkxaYW652WdEdcYlpmEfS3UU80PvokNdFWStOvHnhdMPmoQoV-8h5KYsvLG97sv13Esud5hts3SjxhqYMC0gGHEcAHIvrhihGAJ8gnsXV5n7GDIQZ_lNGZ6-yB8TPRm2VFgkIdwEbHi-G4
        - kind: bookmark
          row_index: 143
          token: AsTIrwiuLdbKM7St6F5T3HaSd-HQEsAFc_pqshzK6JdOlwlCW376na-Ft8W7eAUIbF_ytitSvhsic-y48b72u7SmhqlA0Tg7KLZIOvrfbM2rGFaxgpJ_9HfyzrwTXCGtOMWou4z0o7lnm4fHwfQIhVDpbWs-MeXueRAepKBB-jVkOM9u81bLbSudcK5aNpG4MpcPMEjCAt7pf_JRqa0gSfkvW_DjmagVaN7IoJIXub0SKh0i1_tA0NOt3GVXPPERO33lCtqRSQfsowbhfhCTqSN6frOaZIpr6CmUOCpIVu6ss84MbSCjBCgkC7M4qadRXLX5kJNIb1ErvPfRxfUXdV8
        - kind: next
          row_index: 298
          token: AsTIik5DE9KKIj3k2LDxV4pzeIHZB8ey6z3mNB6MZKnNSlqTHAi1Cq15mhA6wp0IMThCeIfPMXarGW52NfTFYs_poM23Lp2s1ASnU5jCB6Dgk_9Gjz-lQ_bOVUSMrS39wMbT_EJp0ICzWJfEKFEc-tP7L6o0wpkgbZMwmR8F_cLb9lqPhe_01UTEKxfBBD8JLC4oYbLUBdUVrqMcCXCYKx_nAZuKIIAawLyI2WA26Tr3ffxiAtEDLpLAxJQIbwsO_QXTcjG5e_f18vlXbulICkAgUmHeia3SynsX__j9Fg_51YF_1nfHm9ZLX_CdpRddloziDmh0tsm9isyBbTEYJ5pn
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: AsTIgCsve7qwPqnjfpmw3moPh6Ecj1GJvND1NevAYrLe3WNIBllom9hPqiou8m0k0oaOMM-kr9j82_J1PSuj_r7ctNcn_P5G9RivRn3afDQfi5aIcZ55WWxuRPN40lhdh9np6NWc0RsEXEpAy9gd62GZzubHoPk81UU86CBNOTFOY_EVKMYu52BAItEVo96wO1dZYH4MN30kVWJK5EuJlH06UnGXbF5d_51XGq0hErfNG11TUi9Mee7O_j25QqQ3lCreCND2U_zvj6s622-rrA9PC_8JHKxoCovrHVp7jQjgabh5oh9asYx0IL8Mz_D4CEHjpJ_k8Chv6rDpvVohi-fvbL92qReiOPK0Cu5uqsAUTZ-r8Sma_ZBW4eDO9WSM4roDCEqvq5wJUKZckWZnOT7op2bRBAS94xgjR1frB7dPYiWe3Iz_SiKeRwj2KQSPR2fHTHbFb8AkPbgkDYZhIn0LbJ8OwqgmBxqZC8GVuP4pm3pcanrIum9lggj9CbWGHC9YmyRsJqxpp1IIcFlIMTyMbYHKNQr5dqEM2PMuMBQ7zkPvyYF2vy-fBl8_f5BLOnXo0wzJIGXMv4NHq7c57T7Iuy_9QbwXdESWtPo3R1q0T7N0UKseKPmI2b6RMx1R83NDAjdqP3C5jeoJJqXSyaxtEoHeImQ43VPoEaBlTlcMXaolPq_CvVyExTRTc0LtJxvByvHhGjkpp7bIoWmc3iZ2upUqRD1RTpo_YbZfRpsZ0MAdaZVg8_jeEu0HrhwRdNbE4xqv5h3EwYaBHEmNerE0c7NNgoHivmq-thzwlI4PVc6dyZ9bIgaklsMXAMTP9O0xpFiL9F4U_XBzaBI5sir_scSr4ukUBD6CjpGbnl9DC0twHtxEdF6Qj_XH3ctKWO_bzCOSQyLmsRx8t_vvMR1pk4p00VJdtSgMho_71-DVVkG9yRQKwqpHTIaiqXBe9ncO2owT-wPUOeFQTiRFXhhPWfJ7lw9oL6Th4551whTgS5BB9UKZM_Q1
        - kind: bookmark
          row_index: 2
          token: AsTIIRVnHG12QnI5gUuPLV-r08rxTTS3mOvRSRtFMt3uXAZaaNNiWb0x3S-FzMCkb8M0jqXvQX9S3yqTlTuIad6hAoKZ6zjj0t0Vrw1esLZphkTtKbDCKU-3AKa4zTi9psYPuy50TWttyg0tJa2U7A957Qrr8MpD965kPLhPO6FPmzl2kJRG7xlN1mPelPTjE-1_CNdqlpvjQb5pgXZ7fsFDVFc5ykklMkVGVwd5uE6fZlda80XrN1ScMjMd3rmwW-mkJ-nxGSjCiceyOcY_ey8_21NbV9BAkMoL-z3SwMPEmn5-3q2_GTcjR1Bpeu69zekTXZypvZKAvRvsWbKVLapKIUbXicWrQpeyA5mp-d9jZamEM1pXE9OvA8LnpZ2FOIoDA9M
        - kind: next
          row_index: 5
          token: AsTINC6z868DA3FtWve5XAjTtbIOKTisUMqxSOWlthXedRL5ehVNVM8A7M4bDU9ryNPWuD3OixrorP8RhwMJ73-qnkk6Y91UL5_4vKaZDRgJrnI7B_jvMe9InEIU_y3tke3T0FZ0LFza0P8MlOMVZ-XDFB3dnN-A_jvNRypuSY04K0OFuVjIGQhrN8MjiBb1YHeOBbmJO4YTOuY_tieK7PtUp98Ux7gy-xM9ueKzoItUjlscueqlNEM9YabgEel6eO_jgTHv1Ey4V3VHYryUZoCXs2pePOfL8GWc78cw4gnoPV0qz_gUilKGwOD00AtUdgeyaIJ6HfSn_xi2aeNZwW0PMDOW2QbEBgyRk7iS-x3_8-RzeNmCfTFatdMiqmQGVYo_1dC9lDBPo2BRkaLEQg1JGiXccLs5j1LUTvmivzqR7q4EmH7rJRzmOxYnos0XNLXA5W-WaqymLGEU0kpky2Mh2RR3k8xQk4CbsVATVnyqp_pDbD6ExgBhEE0KHkg1ZCRnbVR3JSMbFo7f3P7IW3w8bATXGQ2qi3wiIak7t9EclZOnsmbz7ki559EGnWwEZoARa9BpxXqIy082s4E88pbf_qnpwQoHP4cxojEF49oXmGRi4If0yw2CpsW-XrppdH0hFG_0fqqKFedbYAGRMRZ1sC9_aizThJi9RH1EXvWs1MD4Ud9_GadfkQshq2xt7yeFet7IdlMc9CiQWmKCm7MzPEbrfT2A6blx-okR2UUxcvEeWLNARurQ3Vu7OnyUS8pxzXY-S6ixHr_8ZUjCT_QOusgTvWvVIhDqkmaqCUwZPfAnpWnwVt0NG8CYpt3G434C638yMnQmEF__Kx50FqIDtVDup7VOmZ8er0mdDANxZ0YXZf881coFDaI_eDwulgNDaabzd4cE6bX2CYOpMJvFQXWMv2aF4uKP1tskL8rNwPDbiWoMf8YXWQjSBwlAj_KRhejJykHO0XBhElR9xryJCIHA-CrcHTFiosLmWvA9oRZVQYP5v6Wy3_4Eo3rhJjdfm1vqCyJKGNoCOd_isCD3MVBpXprQISIFaeFogWNE5vRAIXojOUt9LrYukOK20QjMHdkLCkM_go6Dhn63h4x7
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qm-4e5bpHFpfxMOvwJxE3IAVYmOsvG
      tokens:
        - kind: next
          row_index: 4
          token: AsTIjsSo5QXtV5QX0-gaTvrEo2ISMLKJy_oNXUS46HxYYfb-LYfjZhzotvJE6tGrAjJnWcFT9Fl01nH-vIfcc1-f46DrGMA-rlQIJ6c4PncEBs0SfOxNbSOGIe48-NC-lzALPKHgFiB4Gl8GRPkz_4VY8amU7wxGMLeTqQcEdMVE4nGvtDUuTJrBkwpiFr8BuSP-peQxSdWYoKqJoKehI78diQ-pITVh_aEWKEEJ0lngviwGZ1S2M2t4XL6FQHF0F23BN20zGMza6Yk1ianhGJXPLTWNg3VcmIvQXBnxOaExiz0OnBDEZAt8ZxrSHbJjdDGNn6Z-f2Rm9-UgrZ_4jLwsvmgx9P2mar2RjzwAhJuJSmfKWUymQh9yWsFq9fVS8PRh7ortoRIgBDf7Ff0j-ArfSDnwlxHJvQyyejIDwrZLFRZH-g78vkeqshz6h2Ayh3NSVS-s7dMaGSYOXubyTfhetGD2spLaJcqIyTZHNzLJy0MVo4ujtxCtqtP-f4joaAWOZQpc2oiDkWIWPFktIlPHSc6I5LvwxzpUrQIMNs7Ez-Zv18FXodp9f0u9ynkJAHJZ8UkqXJTUa0usDrSl-lvm6nb4iq7u2PjRalBc0SAKXW2mee0G_BLv
        - kind: bookmark
          row_index: 6
          token: AsTICJfQEb5JsEreRp4OPCvDSAdo9Cd2PeaJqd0hW1vSgB0p5AWjrFxliaScDxJZiIkUxwSWXlgDtTs2pHFoLtsJ65ow_CmlkcOL851j-NPcLNafIDrl2jHUHtDcCJv3n748PcxxfsnEK7D9BTcau4sTjwG-H6cmNZfEMSW1quDHJK7IXF1pAaQAvPFU7SBLmE8858xLD0LuJ97yGU-zHN6bLptL7gdhUmKrGbFPIU6C27J8oaiAR6qoYdbKZ4fAQh-hSAOk6HlAJVZTYflxKuEEMc_nOXdd-z7Ot_VtOAqpm4H1w2XkiAAVzcHoCS2cDptci-rbl2UJ-U7o8ZSPtayePpAvIKPLzwtHDDOkfa78VpSMeZGFMVTyJfceiGy_ht29ONrgZFLzYWuJUmx5Mhttztm7Y4rOpaSOvdpa_erRqB06UWtWb11tQVpoiv8bsIYPY4PaQAYJeq2wtbReOVhyTbNLb_4BsqHB1fyzY42xvIdAfeOOX7wAkIhqzTnUGmfvWzYe0whO7LKtikXTbOGt66ikN7aiVW6R6nO5pMtSE19bw5um0-f_9cjaiIwGCcDQPaRMgZSYkohJNqyA8SRqNI2Su60KTmDvSJ_XVEKOadUrxG0EbDk1ZYl86SA9DQx-OMRJ22Dpxs_6D_czEAJcMK5j6StdbNBEFqeExMUWZU5cv40Mwh8axMWq9ttVlqvOdOakNrhmda5Wv6UtiYnfVQX3Y9mmE25VmN_ALdBDf_naLX_KjfUDOoByjyFx9TV_6sPMWn7t2HAR66iyZfeErO4JWxGsK0si
        - kind: next
          row_index: 12
          token: AsTIRyMWsLR9PRQxEeppmCzPSwNJmeeg9qzcrpF1i2-z93f1h_OOaZ1eUDkU_7eAVTVszgQjvCpNN8ZTkcR0uOE5cFrutNK2kqjSa1aH7re2GApHzBOFyUGeGOncLYV4NbZDsuS26PsFSbLFvqSNAjb0II2G3oOhBq6HrjGp-p6DCA8r_fBcFgFQBEl44IXcSx95mISYNkBMerG3fvgxQ5qNOBO6EPTmmoJ8m9YJzaS2g7klzimtZ9CWIeMn7WEdTsCS4a10aGstlf9hfZW52bKB0gttI4okTlMmCQH0yMCSVQ23DrywidMSpglx-IY0w-CuNL9ZBUM59nO53Ofrk2-6_79jnmZioiTVh4Cy8WRj__VHiQk1bv4RUFnbikoHUyE_tEpsQVfMCJ16I_cFHre5ungkIKkIRaQsMLFTJ3i-1PrY1a0QkDu56_THx73XUGlzPnO0W7pIcRnwuVeqqQVjXSGcV37iJfUm5i2Ku-WqAvRL2ZmhsxN6d4YL7PAAmvzmsD-_8uJMBo3WfHSO_GnmRAKx_dq4vqt5mrioRJouSIguDpmoaWHD6RzRCbGOZD-mYfDyhF3NRGRdjEqiTAec--QWF78vyE2UoLRsSxbxR_8bwsHkq8HN67TXgkKzb9DRpVhDINs5CbJLd715dRqE-JQQ34nZ7EHTJrh6NGXt6VOEkiQT80o-0LthWDfDhqpNVkWVTl-gkU9KZFoCPW5-LPKKHLs8lMdX9fmIDCc9N27BFAUiEOHR1sXI-Ck6j5eGrsDOlbxggyajhulnnqpDOOGZCNRgBo50SqHwcx_umyqJPecnVPXPSkGIYWvU_qSlz2vN_Ql1VnKf0NX-4Laq2yK9HIDo5T36gTQhvheDiVtUjdNi9UFpv3FFq_XcXBVDdO2U7Wbg-utJ4I8OTQ4Vv26hPdvOaDUrMafVkzaA_box3iI_ZnTn71Rg6TgonnEWtCNJkJj3Slo7XjQTKwfDOeZ040d9r0mAfq735Y_BeC4Pykaffo9GOGSwmxSuZGfnDpUvhhuIuUhEfDl6PIejb8bKLEmTKaDfrzeN3VLwBWk_SaPDPauxRiPatQiXd1WL52LNLSbAQdXuBs5V5QSmNEe9LNWR7ltQCpk_Uchrv47Bk9reDayEscA5dFpqNRmZcCaqPr8yy9Vr9KXmNod0w8ro4UnOgy-dDb7gV-cTng3mj7Q06k46RprqI5duwxvt5weIHokwYmNFpaUXqFAMU6ULx-UAtJBf5tubACYJhHAabwCTDQKFZZGjtq-4mdQS6hDCoWvNgRrypgSBaO1Ubu1aIVXSatJKWpVOKoL5cLE7-um3IvxTBfMCXR2EirriR7O19OP51-u836pGTMkuU2_02VKf1TimQThK7YH9SbGoL-Er9xoAzWyJDy6Nf4_nNHgjfqQqGasTCYk77i3UDzG5PRj7jfAbAqrTC7r7m-Ne_puuYtGpzxB709haXPBt53bsvVA9X5dqeB6SNCUhzefLS7y3yc3YAYhuJhy-LbI4l4E6z4mMRT1rMlcXnVHwMqbPkYHYnURvDAxzUDMWTy5764Y9-f1hx1QTXLhW_2AYvYTO1y3n2MRw9tTpmrZ31FlM4Jqg5trirp1TDv4NMEsOFJ9VslG_S318qgKZsO0xaHFxuJfWA1kX_KNlmOlj-d_le8XNPi672sDcXSY4GTxLpSXL_SRVPL5z1yqrUZtuNlM4GwDm1iGeGHuXpkwWET0a5A
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: AsTIIT6iyW_5IZjxyYUaaJgjGTgXSmBiOB87fVOK6oma99-kxicTNfywNYCdjSdkmu2jezdgU2y_bcSv7inctDGWR-hYkZLTlgE72SWgFl08avdCs308gYca1EjIJKnekrZCBGlL9Q-IDY9pJaoSU7ihBCwJAouwQlxHyjxNXyxnMLszk81GBL_3xYAiEid6I_D0k5nluQfPJ1QhW83Cw3BjVgHAUOsfYKlzqp6loM9nGf6m-TB5tBkWvb5nSx0M1HemMDrm9pBCYXCBtz1Pj9WBSV5qvjFMN0glh1DOF983pUBB4klWQt7M5gjhcMdpqNozwPHyDPDUDqt6H3Q
        - kind: bookmark
          row_index: 6
          token: AsTIe-wcWGTobDBXTDx7-r4Wg6s5RMEEaCGk5ynCR8B68DA95GTLK3pC6Ww-377a3MjWtkyq0F4ZMcO-ekmNSvDlcm7Za3EfIemuzUM7BsPxCXE_7FjFXjZTCPgLBCI8QSWgtsl-FdVWgtWTT_opQn2FGRPUfu759T7KbtntCOlZAIto65OOEa04kLPzSu9eixl_bs_qPdISPCt3ULRx5r210AiF1EEp4fgGLfAa-5McvJDql5XECJkU5UwQELvoZylgX0iSIGARpjcEudZ__ScFdKGVJ39h0wRMBtCJp-_F_dQJn3Y4FrCm0Qr7yV4mK4G-1UhjYNypNQJw_5KZ
        - kind: next
          row_index: 12
          token: AsTIwohPQ7PSMEOULBYLvWl_hU95AK6vWiNa2zkuwzNdlBQofVW6NYYqc19sx8PLdhIP2DwXprYK-N2rT6203g6kYyCh9P2FOyd64waPJoOR8yTFuAeg9nFIhTYHxc8WWY8T7aA-aUvdlEhn8fEbrZkwP5E1XlSbUBEqpd2sb17VlUoTfeVfen3Y83SwCC3PLjP4KExQyYfPGq1M-oXQc0GI2RJZyKbTVCInERtrs_u7y3jA_1HZitBcsVOwgQKAHgtiIP1xAWkdh-YGTVU7E9OQaU40RNjEXJZXvh5Zg55MKDRFmDz2uT-HwmKW6aK7SxLOB6_8isB8Owl8p9yFKA
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: AsTIrO6eUh3iKkMoLd2WOQMNx8ddxXsl5VVaBr_fPbS0Ciba-teIfwQPHfA9A80sFssnodVm06jd1gA6hSpvXmLT050rxPA2I5q9ZV-sS3SrWNWg0w5s06NTXoa_AF3Ggkc4-CNP3GbAZNbHkJ8olPQQ66GaDMJmyIxp2AAUDMzA5Xt_ZYOQ-GwmgAeMTW_oEz-MrdlbpI6gaTV0pLKfLQ6oq9L6NS5O59dS9GnSfYA5JexJSGZCGdbKTum8VJPOnyRKWmrdU4kV4uNktiQVT0NZ4kbqyRHiptABRJ-T_BGoESOTrSHOcFyTszNmERIBACkLj21AXu8rFOLktA3gvg88N3QChvvcDYyDP8cWQs_llagH3oY
        - kind: bookmark
          row_index: 6
          token: AsTIZdOeeeuofjx2JzRE-aqlJoeVe5raz4r_duOkkfSxNitX0-6dQ8FZ1Bx3jBKysK27aWYNkVbhhKGjNVct7Lx91c733586gg4uXmtiDtQNNwSxMYGSsB8tHDIXEHKTCaAMDOyC5tbvtQpoLaEIMmvq3akDvMnqniszlL-y4-gE8z8H9dWrRumBnjEjhzVpq3KDqlCpduKxqxau54L1Yw82cIQTJbWLxKrBWLG5bl8-0auwFuqWi8fufVJVXCjQRjPRBalhlNA690SI7q-99FWY5tQ9KL2jBHgmyrvMW5oUaP_4ASVLj7pM3soZQ7-r8eeHU74g0t2OvGqQ3Cjh
        - kind: next
          row_index: 12
          token: AsTIItN0VukPQagnG1mkL56-siUHo4Q9IgkrIbfJXrdY9-IL4GD2db0rGmjhu9_tlxqlN0XrHAzPHfjSpT6KcGDubO8yF82n5DAzIOr9HBhkdY2C1rjf3wLYVrK5EiySBpi_eON0Sz0xk0EQJrZh-lQoRX-_KNRE-24joTGpCBVPNVS2n-9AWY-JOvkBHw7ZBVCrZIGBXL1hK4Pz5ygfM5MAbxFsQ7rvSeWNFO08Dt_4h9v1HCM6cuKMH7B4EhVzya6PHXKBke0JQrZave6MrEst8awTOHBwPhjz41-UGWfYba4-Og9ZODKdHGckj2NmNyuTeAeegB71eBhP6k9iD-Y
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: qPxStzPQuedkvFaeWIWH_PCQJKFMW5X8g49pkdRsUaEpffphFYFq00oaNR2xkoFzxes3YHsU_Ww6aXcebrNcIr68hB6QnUEJU-B5P_fy10PkHy
      tokens:
        - kind: next
          row_index: 4
          token: AsTIrqhzHXV2fBlusD1PQ6WfV6OfI8i6SYVuYTKJPESja3qSfRpCtBnDi0_JAq_EkkC5ABkZ4bU_j-2Czk-HtIXZLAu7ulKRgxXX1yS3NBQ6CpgjpXzUtS2QQSOTj8GSIgBsQcxXE8im6LY6nPj_WYMD0fsdPf02aftpzBic4Rt1jd4mJdWM4uEv8E4-Y3nJ_rgZPflIUuxd1TIcNTWv57fjFeK09Z34T6XEoHLeRMMuBA3Hx72jXXbTBkIGz7-5UJvFR1YzcOZRitfCObTatVurLCeA5muyOU3zsHlQ0Q3nbuY
        - kind: bookmark
          row_index: 22
          token: AsTI3npBYBJr1TEjrMYXsydDMbFB0BijKh0MNFlrq59CvOVtgA_XQRWsV2dbH3d-iDuy4A2hhyZd6CRqSlIekXMs8FHwSh2pKA3c7xoOpapzFNCf7voXuqmFkxFVyBiBGySZJ8P0Sfz0a959SyfYroy927U44vB5SpaZO6_zCicHcyFIB3UZ_TakO9IPJXTqIDELBVVxPKwnelGBp47RSwe2DIi-zOHPdHaIb6gvL2u0ReWWv6HZG_1JjbG8nlPS9eSXbPXSWocfBVpTg5Cpeg9U3jkOJXHP394Lfze-2m4VrJxyRgmmQ2AWGuMJIV6CNux72Eg
        - kind: next
          row_index: 45
          token: AsTIEIHjOQEtHOmvz2LMrxSJQ1dE64pnWC4u02iMv6VUsehlwIORyyca3iCmZN5-2iaqTwGcm4NHuSPQlI-1STr2zc8xu2ih1Nc6kNiuTw-hblTN8c9jTlO_apwrniUqEaRHYIBqo6X3XWsLIoGHiJD_uK10Eu2h4FK8N-8BgfYtg1wVdatnkqCUqb_9oyaLoSNpC-4U9V0TElNc-queCDlaj7A9vi15jxn-86XuLczJ2bnlcqMWZEsPdUu4T03LlDjtpteoFmlGSCbEqeFlF2ZTKEGo6jv9UbsLBAeLWo7X8_Nb1xU3-7g_YmXvhgCHjlQJuwjuiNXWPi8
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: AsTIEmxV4ZEKkpVNDZPtcBktKhSep79x06qPTWKqlHgVv-ywXSkeSR94z-VmHgyTa4DCeEP1J6NJ8vGIUSHr-GLgBFNGFHKsrZMEbk6QmDa9ZBHMqrm3lJU_2jC_0PJ18uXoImyoDVh5dN641Sb-HwMCxfF8UVh9nRmpvQaTC5V2zCEVjn2lAlh9IQlo2HGWdUFzyOwVqvo8nYgE3n4ghTRZpaKbKb08BJ9616UF-KHHZjX7J7WAj-Gldccuql6I6ennf4a7hInjuTi0N6eZdNs3bg
        - kind: bookmark
          row_index: 22
          token: AsTIyZObMPcH87KJQSL6oKxxqE6nfOb4_tp9pdcUC6FrlwJNRRXBwWM9KL6Y9cg--qY1Mj3MmECx6kwWZ9pz_T_K_H6AhDdBzglEasjG1zztvztJdu6K9BEirBHZEn-OBFLz8eA2ssk_2Qjcg8fJ__nI5l55CezVsdVsE-g6lfdv-SAIUOKSg3zljsXR_VhToA7vfRi-uCrePX2FVLLJ0m59WvwVC6Ey9KgNy0xUAjZBDPFbac8-pjnsRuPMwlltY1ihCqlirO0pB8Sqdu7EbbEpG5wvpthAFPojgpid7n5rW1xiSQ
        - kind: next
          row_index: 45
          token: AsTIKjZd54TwM-4RdS84HfLU-RO6qEqCiQomTpLsbdci2fZb2Q_1osnbyFUyz1kFQRdYAnvOanxM-7Gm1wpvghDlfcUEnSf7Tsbezlofvv9MxkRUM4MXw7tL90lny3IESeMyOwR8m3V6zsBIBPZYmEAUDluzsfvtC6XRTuNjQuspFQOguV3nrkTnbgnfNUBP-Y6aRYUf1UQTTLjn8MsUMcokiJ324TGnZGiLlqSDXxBDVb5dehrNZOWJZSYG2RR09UQxxAvN2fJrEWw56jPvtijok4EuUOAz71TVc-np1C4NFlHKvJO349YnjROrmy7KFf7j-P5r_ZtvQYBC
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: AsTIddrLhs0vmuHzgIspYmBcerpqmmn3hGlERlkMfuEi3jdyjwvo7onSLQwqKnd1JuE6SE70qbTv_3rx0KAX2tXKRFz4gExK0Ga1V4xUzQXlCAGvFDtYtG_NPBO02kh_ZHpVCfZ_5FI1Qjns1myRmZM7-MqPjNK2DE83Yiw5CYXfk8NE8JmyeOPoSsAhFAePZI3m8jbeWMPaDPGD3zmfyTc3PqtbcJpES-qyrfTlIoYHJJYSJOAkbCX7-j6jtO-4ESGGIYxgfJGUA6MQQTqxq_C2pb4MhkBEqZvpBg6LQxqXUOs4LXNlsA
        - kind: bookmark
          row_index: 22
          token: AsTIdEUMIEQcO6nQt5_-ZIZb6_O2GDM6EY9PP9VAQQvdGXwjU64eyK2BqIkZURI6wTcJyn1lB0EK--3B8qlIyVNLayMm_v5qYBFFGWVirOLriglMyUw_CHV52QcWfs0gKZOphoTe3dvxhgIaEd4AZQ99_BoHtwBUGcaLhAWOXdsZUwzC2FhbQzrsC7D6aglmRBFp1-dt9Y4--JmhNBAyF84SiS5FgrC8FqgWpdr4qk4s4RFteKkNGnv-CyIB6c_vEne3I2hdzqNU8FqV7Ls4zObbVqqWsSevjxS_CENpodeNMGOy5UeUN_av2JTYrfi_nAbi23ujqbUxplz6
        - kind: next
          row_index: 45
          token: AsTIYIJtZUpQ1U1Cz6Sl3bAlAkEC6J1ir5Mg7c2P1QWRHEMgjX385IZ6H9cY28Xt7G71YrTAOgmBy1aT3lQJa8n5Y3JlQZgLXLrZepohHG7CwKrRtbXSN5ZGogU5yNoJTZ86JK1zaOb01FVu15aYeeBidvrd3ahnoz4dgb98BFGAcfgw-AICWFxXkZGf17mWLqeYi4fjJOgMiKXmxt87ihkD728souoT7a1zPB_ebR0rTp1jR3QMucuQlrfmW17_po_fcNhI48p1R0iUPN7xjbJz3LY2aR9ftcb_TJ26Oqidiqzm4W13Tw
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pGWS_YkH-3gj7OcItX0CJy63wmkXMmBmN-dNPrLCj3iDvAY6rKtkgNtyPBZcSKwNwRfobLe3rAA776f1c2L8o-e_cqA96LJz_O4nTmo0dZ9IS7j0Irrag4NAcwY-hVJvGFe7ZAdlPkN0JYna2EFdCEBmLBvjdIWHoH_nPj-jRMWblBJ2t4khi335lQreGfXUt2Zvqh_g-qLTYPydM66V6E0_vwiE6S0v4ahule82VNVe1SxtNhlwifO-nvcp735brTPum3cjuqs4b9Bjjb1HtzpmjVEf-j5YyZDEVhuEJYoV4sp37uIVYneMjglUuaiTLu9z3OjNQeW6YXY9UMV6nqhJcauh7_73fyEmu5-WCTXXatQIqsUOMl8jcrNPwyMyW7Pg2fYTl6BXWuMAeb83VhZh7JXDi546eflDoVvjXYux1eiUtkXgHiI1MLn7OmE4aEN0-hJD_x-9beH5sYPS6MQLGclvYCeykdLGaIrU-CVmEjNHLxhDIEIWstsPpJZ4ZOJbQwPyJsDs0lqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLaN8WxcB-fDGhbjr8eVJZI7Hy171maNS7FJEZWJF4OH9tHcgvQXNj9mDbxLbRmJ3DH9V5pGSfKa3Ax4soo_b9uav9hCdAyucWuC9zFmnlmNZHgev5sdYSUrKSc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: AsTILAKIIFzcHljRa3JpVJdrf1z-CCmYAExmhsxPLycl7T6Gp4DXMmtzUDgbtCLfT56mixBKfcDU3YkCLGuxGc9tYq24jlQtWQmZm_CnvGZ4TVd9Nwfr0NlsGLyzV_Rf3aZUZbla3tbvI5pnjzjnIxGovo_80SmIDRcwyydSSRiPC_jjdvEVUEb5KpLFvTtRHHjGnA2iIRXiE5rJRAIY6vqyV9oFjSf2AjltPENU782H
        - kind: bookmark
          row_index: 143
          token: AsTIa39t0JIPXrOjLIud7NiLQg2QnrXz2zpy-3atu1DiYwh_k_CjIQvlNqkp1YdOLnqcfyPG1LuLGrOhEcF3BMjD3acmktwV3VlGhRQq9mzw4amx5seth_7wVYZuCU_LwdAONrf2yDgaSJB5PYEbbiJIWUy1Pf9YdGuWJpVVbNyoeQinipxkP4Acr-Hi223jidBRs5sjkRASdOnyB5Z23ZK27jeTo0CTIkEBCRH2Pibljom0Grr9EqD8Bq21gJs9aiWXweb0Xx_SQR73vRcWrmv45grgt9Jg2qM_5YLu2Ur0piwFdUta
        - kind: next
          row_index: 298
          token: AsTI3G8PK5XykyTkK-Sx25toDcMhDSQrz9h82GrHPrG4EDFdos5FpjIu1fAotSbaryEAn6qNyqqmhVErdvzzj214q8X7Z9IqmNwYfLn6Cg2kpKymlONzAwG6Y4LLxZP9ArIcD_mxcy9wYs4cq9_qG5cJ1_xmb2WUjj_hXumNwG7s2sAPtW-gbqR9kcFpzrHVM_aJ8nsPpo7PEPEJuddZLLQbu8qlAYLahtcKtWy6bX-jNuDdhA
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIqyNtvR-q2ovVG8PlPsRGglehvFPtn1wzArSDKvNlKCY3IS7ItdGYRELCxXXhwVTGlkct7W6_u9YI5CmufYgeexX-rSJsUpuEAKMevQMXyQJsVCAHwbU8_Aug9Ninz531k8Q5Gc3YkuAI0AJAht5kkEmxxRzTqW4eA2Q9qolWBn2W_xJKFTDzU0mIeLcQFRtblmb73dlR1yIhZCRkB8m3Gccqvl0_UeytalQPugQ53ZzYBfOSuKErc89r6ZvG9A
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: AsTIyRyGSg4ZwNK11btbDE_LZtJN6IYjDtKMuwv6TIeUt_40bBH9r16ewG7oFG0NXhiNzINfmeDxthkdQUnF75omwtAkAMCF_swFkckutvbTl5rnmfDMcfXWzSMZ8V_cLI7U7IMUOedf1fcvqmeqSXA2BA66ZbHSPYvYjcXz5RrVBcIZdWt53zO9nu7pbZmL1bEM8NaRL71IMqoBOZW79SCEqr_IStfuSBYED9qaf6gsIRP24i7YfOXwqnSZhDM8NN1-S1B3Nsa1uYksSgdxPs-X7hdKSg8yMVHPFHDU-UdqbaE6
        - kind: previous
          row_index: 139
          has_previous: true
          token: AsTImDPlaBWNIn_r6mW0eCA1ymkX1pQ6sfWgfd-vgllmVMjyURT4Fuze0B-R9yge8jTrSpkriRkTvqxArakjxk8_kFGb4Z3mkYxtlzbG9HMARxMwD-49j1NHtaKBe1FMaWS2k4_EpbqgNgKoh8ZD9JwuETGmHdb0RRs35dJ2XA1hrwHSBRRCGKwN9jidERqSu5vffbdiR1XdhDtkFZo3WTfUL6wCl-YpFN-_5vLdjYPMnguWZbAOu_iCzg
        - kind: next
          row_index: 298
          has_previous: true
          token: AsTIgg94TIeQPVkSQEX7Uz8FpXPJN14rEHyOC_ftHpIl3FbWoa-T0Gr3DDuuTpIHqr904kE6WS2esEnBuu7OX-LxUNA-kzTvifSVbCkpeQfbc0tFC1tKL5LeDfU8McooeQSCVRwG6q1VmHHRqmYzBUplZbUnzr_HGz4565EXIw6AHmOs4PTUrkwrPRSiw73xN-c3hL5VwXIYLeZLrdntctFeDgg7h_UO67o4h8IhP9x3bkekNsmBTUFZRu7JZvIjnYfsmPWVpDimVQ
        - kind: start_time bookmark
          row_index: 308
          has_previous: true
          token: AsTIJBMwJySYhwAxKH8HA2YS8X8nKyBv_k4zx8bhxarheanF9OmzDdax6XtAQiuqEpbIG057lYPNWMQT_Pn3jKGkcMWyk3Hpqo6zzQOnVGUirmbNtdMwRijmW903QoDoT15pXEr0ZP7qVw6i-bO7jOF1XQpuR5L44yMpv7WflRgjZ8hIey3Hd1UfRMmB4VPFDJXCADJHWq90BIgW5RjIFya8H_8XVhgL-HpH
        - kind: start_time previous
          row_index: 304
          has_previous: true
          token: AsTIsIKcUb7dkg2wRG5lrNeJ9Z6ld8UVg2lJK-qBIYwaAGWUkL6rBxAmIL3sja3ms4Vnn4eXLPDRavCMjBrMPaxwZ12n0zG7fqoIh-NnUuDpSbNVfKC2LyIz55IS3y6z5zeXFMN5y0B-OJTnjupjEsdAuBUNmmqCwnyfR2bQ9JN7VoCkmT4b5inYUA_B4d3AQ9lEx0rBGen_OO-fTewKKflyKXp49c06l1MhyWYJfJAP7OaM
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIWJBLngwTQUBYLdVvGDzyLsptuI2jkmgSVQECChfuTKoPzzp_QP49MLT0GuQPopPVeGT09SyWhWORlRa_6St27sHhOM5YbnmsO8CLOc0AZicPJic62zqVGaiTeKJ1ImF619hjo6-XyKeT6tvCBUjMFi3pfTXtyI-9NEGyKAls52pU9JcNtAXVXSXTz6hsOa3dSOtcLo2Z64JXvUmkgIhkzEbfLLp_tDSVnaiN9pY3FVyBOXcLygs5R_REYIwCVAc_mq_lXvJBCX1uMtUZ
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: AsTIWhaWdNL4vKmENc1m6cHKMr2p98UX_KgTpV5tSDmuefU-i2pT6rzOgUQWjRZTk73mY2aELromILweF9jNwrjizpXN9iSW-QZieiB_Z98ES-_LYD3EII8OfC_RBFzoUP3Ttwl7gSbJcbxgtndF6evzyw706cphxfek8gXxVMwagxNAq9uEF_WDXk3-Xr_DHaKG9AxkSJYr7T2pTt-mob_BmurEdplBXX72lB1yF8YgpE1dNDljpbpToXSa70NaHuU9Ig
        - kind: previous
          row_index: 139
          has_previous: true
          token: AsTIxFlDaTPZUVosnDcx5F_RObQw9uFzuDwQdxm1pyjuV6p5FuHJhofKkMI6240kvmPLJMaePu7AL8JtnRQxD2Cgxy-Pm_oSrkuOpa6mbLvq3GRgfS411ihJS8pxu6597XFA5ZL7mgppdvp8pfsYwQOXi0C7k09wxNS6n33dNcLCfNrGCuVrAfnFAl001jybffdT-yG3VMblMoNURjmlbQ4krZU_FGjHhik_tcFhy-Q
        - kind: next
          row_index: 298
          has_previous: true
          token: AsTIM31KyynbVX8Y1VNLWn3jt1V44wToAOmTcTCYbOA4q9vo8kxXkI_Ugk1OFs0aXEzc_e0b45S1VG9Hj8YSAvhX0-RPV-XhnU5ywz13WMP488ciugW9bZkRUFBvCk-bJtZAUE2_jk62xBDWj5MY7GnNzQw-oKaLt2x06IsJJqZRr_4BDqqXOlDnGCV7LgYVAx4vgudUBi3lDv12KWrPaK5sbCbrZNeQFaBSIAqdwQQUKXvZxZyV4YMizu-quvypTymcug
        - kind: start_time bookmark
          row_index: 50
          has_previous: true
          token: AsTIK-3y216UnFojN5UH0mWKcidXO-E9FT17bOuwDJo6kZ031z6McfxqEckmwSinRMPgyEvOnnfSMNwKqc-7yDh4OJMtpwLKHnLQxv2LFFxeep5b4x2dXzjkHEb7gcs5WfQMT5Oq8ObifQ3LUnAI5GonGMZuP6MjW7dieHuHhr03D_zIsJ2363EdLV-cBz5GZMs5jY7-JCIq7veCvpYyKU45cQnQPZjcXkQJ
        - kind: start_time previous
          row_index: 46
          has_previous: true
          token: AsTIcFpWKMtM3PfXojbib_KWQXj_mPMLaThcHx0fv26CPdL7nUSKXKyi9RvgNU7F-GJWPoNXXAMf-JhwyWhemXC9CZ9uRS9Rdv8Ty38mvl95iF6rXA1zeiMWzm2ep5Py_cMA92jhadSOd2aGTO67aNJJTd8XMyiqekISLJugzkxK5of-pvI4eXKGKDor3jPS4sWYVBbBtvcOQ1O-1AtWyCThgHgmFRl8vFMcFaW3o04m
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFA14H3WfNHojG7-my2LGDVj7W3xXKmdcc7TcScwYqAXiZzY-F2aYEwgHv8yCdhI5Jk4rHCg_95Bnpe-VakF_0JwZlc814N_Z5a85ay15n9R5deuwqyk6sSOpQazQygKlN8aIxfRtg6UtjaJxtff32QblTFcHSdXlVAHq5fJr1VICs-3rjm38Uz6hSSvXnN-_XxcXypkSESlZQrR5_gGUU2KvwiVHm6mTxtbRpg27R6_tNL0amApH2oMdQi7sKsmQPQnXpXY4BDYIsWlECU0n30ia6kClK0OII6v02hNyegmtClNo5fIIupxRMSk_KYwL381MVag2ybiekx90j1x-7I597OTCKICEICmQRlSuZdY59yg9u1sI1g3lqkTG0vy5eVnwTxCoid4aTNwFfJ-nGQXjycEaPHgLVlCxLdOoQgwIB2oHKNPCZwi952xzENuFHUZqRHYQTVyaUT0VENgwTx-DR4NDXVrtwIF-G2j5NQYbtUjERGfWxzIn9b7eHCXu0pQj5jLAjnf1F-bwp2OixEqTIwslnDgmbNex6nIfoKTKYmTO_LCMV3BFAMJZhaWLx9X5NdIZomriq2eOrvHeLtdjjR8Hm9mw78yzYc-1SbVvCNS2mGO9oGJ9qyTSeJxvi28z680hqqPFNUI26EsP7TnZ2msH79SKX6bpOqH3oOhzF7ewC3FCwDX9fX4mD5IqqnlrBjMt6d9yAx2IsQBJsbENq42-iWwCgqQamNTcxL1KdKGFmLgigNu4CuO1kSz1mtizfYpVZujq1J1OyjzjEIiirF8ZTjP2-b-8wrbU5t3EgsA7hG--kZNE1CLjVpbGxm6UY2_Vt1hOKWAkYmQul78pack1FiB4o2T02MB2uv3u_RzdZghj0Tawz_2TJwyBBb-MFjj5eJQlHo27oL_4njaYLo0IRwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: AsTIP_H_oe9uwthWNZR-mFoxxrC5PCVkbRmNtRw8fNNImvoQJAN8Kj9pEkpM6F9i93SQxPGoEKdqO7ijbnP84DzXeozouMJ_GKy1OLWcYV29xQ7AAnAGCYy1EtNbTXHY-feSCyKdlCMVZWeatvWnCnZ3-f9nprKE4WHnYjdVj9Y9b-zdcxwTvUlhJB9_-yuQjDsM_fvheSkm0eRDXO6y
        - kind: bookmark
          row_index: 194
          token: AsTIFSDwwrDkpyxLVV9ExAvznY5hve9H2pChpOFEgkwvucZyhVgB0mpGwagkcEMZAu8NCV5-vDTodb9CSstkUL8f3atqPdiwt7xcW7Q3kM_w7M5q-YNCHxBKr7Dq4fgKCDlKnFE3SdREhFKT4cZTyE9t3hPj8Sgq6eA8TTKplZOTPlxmJZ-6U7zmpZZffyAeIFBGaD38lh5_lReWF2r840yXEmv48k6TaIJaxw
        - kind: next
          row_index: 405
          token: AsTIhLzbKsZ0lBUrDdB6aArSa2Pq3nCHqytWXs2eNCnouotcAwpSjl9nMuK37k-B99M06K7KRdgeYVvs8LjJJjP6CVMK72MSPBjfCz3DNmi2oKPHBZcpw9RogAzRE7Uz0F4FGc1j6QbukE4Q7kH8ufpWTkB5i3J-DfCmusRh21TorLFxSx6A5B20B1VedrXxIBO9DcBYZIlB-tL04sqZqeX5SvAW
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTIh5hJZ3kTS05UXrJI9V3RaQCj6FZiW4OG7y0nJa30KK9Z-d0DgPOVZbx9bjIbJK_u0BBjwVnc_HDgeoOa5ntMA7TaydEYysu7Fu8b8BOsfzjvP94gtDNIlJwDX1Pm3ULlyVbse36XWLRW8yb62cuIFw5b29roPSScszU6obVgM4yc2-kAQWupLcJZCIyN38pmsX3933HH-IfQCbGvZUuYzrhzxHx1ET0f2js
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: AsTILlPMxagtGOUWLn07vd1JG4fBtH1r37Zx5NFvaDwKYSbM40ZzxK-cPa-B7u7ylOv1jq4kq4-YzY1x5JvXq1ZsRlPVGQIO1IE79-kL7-Kut9rjpibnttQiE3yMPhKqclkkIvc29ssFS8VMUWNv9JmW85jt4JO_6UhNUhoBOKH341zsiM9CbJK7_N_qMBlQoXPDYtjjk0w1nFAgInJK3Ygcua0Ebj9j1CbFW4FCu3k
        - kind: previous
          row_index: 190
          has_previous: true
          token: AsTIsMbohnCUBDpOK0IsX-ynBp6tWo4O0ENwsjw_8CkSWXTZtWLfIvtIEQx2SoISDFld7BmYb99bxwCeHQghqB3kTtfMPkDrhZ8BVBFWHIFdN8ldkSGoSZMIg48nspu5AYI4ZEK706lFWElq2ui9U2gaewdC10MrBSl_A4Cpm6MwlOnpPwNhNTlydF9XXyE1nq3xo1IQBpp4ryNc1v5Nc465psNl4ddGibHHvz2ybB8s7T527Q
        - kind: next
          row_index: 405
          has_previous: true
          token: AsTI_hpZ5ScTo3UTqW9cOsK_OrXA3d_fq9WPFVrXnWgkJzkokPLme5labEiE6OjZWi0EOMwftopqP1HXEQikNnaBRHnCGk97friUzt6biyUW0a4k0u5rFOwwM3mdcDSWCh_kIVsfZfrfI5LowvVemilVQBy_Neo7TCsA6UR8QhG5DyXov-Dov_C3e3j5SkKH7BCNNVcGpLvJYQEYPrIc0gxWh2nd5AvzjTkDBDZMzTJk7r4xZg
        - kind: start_time bookmark
          row_index: 379
          has_previous: true
          token: AsTIGZB6iVTu1swrureX9P1f1otpeLtNLib3rPkkdQwz-yEsEu3xGCX5Z1O6lp7_kFxSqgUPnRZGpPvfrPlRkYqGxMXhUlB1S8IcgpZuTZR7Vp0uGKCZKFFHph25qR3HSO6VjOmxlrkTxPEq-45sd_JueCwjflkysp9Q5A2lyV7VxDEqVOeUsJxHhss4TmVdqJQNAt_3VDJNOL2kXo-A6w
        - kind: start_time previous
          row_index: 375
          has_previous: true
          token: AsTIwCZUmCu0Nm1B73Y6NRiaLC6GEV9YxIl5454RLwRadCzCa6HtOsRfhGUkgyAuiKLtp3p4zqiTB_4Y1iFEg8ZQHFhKVzO0R82m2hZ3n3xX58KAFDkhO4fNwQaiaIgwIDr92NeNslwM5War-er1k2-qPcOm8fGmpv63yuSOGR2FOBotkPacfMBWaMvv1s_Ecr5YgjAK1qQAebOXGN9egz6wB-9zaIdvHA
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: AsTImk8QEqbiOcJh3_pnihbl120lnpsTc35FZ0XljTwlg5-46wOyrxa2X_cUYR9nqzmMMFlOnlLhGEKo_XqBeCfXUhvEfSsIch3hsmqyMAWBjnmJRhjez5Bv_amQTYoinKFq-6B7t2NCdNfCGO1tzuGicWGJzPZ_Hv6K63oawcZ6jzUp_D8SzafEVRQ_in9tUTyxrC0MEpNVeZL1PTrp1oyGF7H8Y2TxtjRP
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: AsTIa8_g4UnB6oZMl6QlKpktIW4yXYhtQRcqA3e4eZSb37-XWXftkTiTg7xkRd_kmz2wBM3ukp6m_9cIuTPwW1VgXOSC4nShosKNfnH1sMifa4v1GqiARB4BpV_J_KzNgxmkDYkOyR2-sG3Wzy0WXLkZrrrr_Ln0PtXiWd_g2DucTW5QdySKiSJOd7rtRqlRu_NZbPeUP9HzNQMFFTA_FEJWCQauhh99kKYMH8weGAyOnPjJyVO8ByJ0ODcT
        - kind: previous
          row_index: 190
          has_previous: true
          token: AsTIRF0RziIHP5Qu57pFvvRO3Ufxv6Cav68GTp_nSEwVJUI6iqrZkILnQtAK_NKHCCCuBlSc6A-tMMOXqzblXwU8bvw4WltFwPZzy8n1SgFBs7WdblfB_xaLt9-cGGGRVIF1trXurR_2SqY_q0yhAfJMyxtbrbqcC8wgFLBZx1sDsIhk8-Qb5v7FpeZEgbyvc7u4OhdgQNcr4DsEjigTtma0d_XT8Q
        - kind: next
          row_index: 405
          has_previous: true
          token: AsTIdbqEO73v5XWOFAY7_G7WDOgkIyTvqhVVolcwuej7zvQTR4bl5l3DQT65CDfuAm-q08ECqDxOKvztiMDtysKCJfNynuCnJs_ESaghAbrfYdugSka9dYGK76HH_q8WjjDBN6MyXK8HXv8uktPpaoh4H9EJz6iuqAYrK5Iua7Kdaxkt8Pe9-AeizV6HxySbBVfbRh9XSh1FJP1IJxxkdR-1bjmUNts
        - kind: start_time bookmark
          row_index: 107
          has_previous: true
          token: AsTIJ8_YcaAeVoSIFbyznhn6fTzbvfh0axfN_BTxABBzSKc23qkhRKFZNa_ywNU8wZ685f3aDD2SxEzU5isccYgQL_MkWJw7AmJqfBDhnPq0J4FHLxtRoJOfiEx90mUne9Vy3h_gHuL-atM9Cedv6ZJYYWJHFdI3RUdAImZlnpVb_K3aw--4VP2yXvkeh166xxAqyH65BWFITeaAxzizOQ
        - kind: start_time previous
          row_index: 103
          has_previous: true
          token: AsTI6jauWmSrwXlN0ZGyY6fYhEXkLB7XfuK76dWP4hh_Y4KmDyOs1LLq1IgoWN68duMCAyG7JlNVpHqPXomY6vi6UxQJS6YIY6sYibKA24hiryfKkx8pTFDN5iTNpQU6GAf0_Vp_ac0qoi9TAK6JZaDd1DMIuZlMqFCxVPiUKg4n0y4yLxujXhziGtl40w_sunn2YS3-00FpQeNyilYnSQHMcGPP0uQ
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: AsTIwLYWRilyA1It4vCkhdaBvARQ0gp9ijSzYxu8iAdeoQvI60gEJJYNY_o4BEpSbI-JSD5RsbdwkSwG4BnlgZuIoOqPl6vcmNCmcVCSxQ
        - kind: bookmark
          row_index: 600
          token: AsTIkqeLLe7Gug1Wu8__CdQOkblQqa25Fwcv_xEt34gGE4jdzk_B1dEYZWnnhdgnCgL6Uk4MCGQMHqoPizc_LKHJl1Q_UM2dn-wBV8CCeJxo5uAh442KsXRFHFa-Gb9dR0AJ_-FLnY2meX6wkvVthv70x59BNwQN3f3tsW3Cukz_gwphsYkAa9xYX4KQwde2bfzkH0nOQHdbSj35xPBtUE28GwAUm0T8
        - kind: next
          row_index: 1250
          token: AsTIel7AUrHH9PmhuISV54LMO9mH9GCvSHc7b4xgRu1E3zP39YMy1dhTgZZ0DUK1p6LgnHqOctUwZyn6XJOMF9OoaNOqGP9o_tX82rkA9FXgvPMAybAkDqq8Qn2xXMhvSt9NaCFlfUFJv7rNkr174i-_QkXZCrMF8fmz_P-LvmPgOUd0eaNg91k45vEbQqM0KlUSIdg0ZzTYIvbs-AjG8V630TvEptUOLQ
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: AsTIBufblrSY6qVjEeFmkICjCb_M4Qamosgbi1V0E11OdD2RFHFPFUlB87h2TfwLoAMMCm613CqQSiWVblsVJrBapITl8JiGQpQdsrzMS2tv7BroLja_2jYNydWT
        - kind: bookmark
          row_index: 600
          token: AsTIPPeQ352kPnAAMDDjeH0ipXLmmQRR2PJ4XgyUXUy8S_-joUdYxuH1tNiRStRN2PwXppHyUhTYTL_o1SxQNT4sHEwjqk1f9tqPWT9baSmsviTTQO2ZTq7D2f9L5wKLqXSYOdNqLT_fsHj1hhajsDBzApEPQI1SPuH-rdp8LfS8t8CeRlPGSNgFtSXx8HhOUWGq_g
        - kind: next
          row_index: 1250
          token: AsTIlmqsNf78uPOgWUiKVamTjWwe7KeJ2QDCxvSLcEOxBv1ZuAQrXNj1nWg9SI8kMkyBB55W6uRsPuRh3QBa76uL03-72VoglDL0KKVK7Qds2oSIg715rY9eMYFS0baq0o0vP-wiANCXWA2OphZnx4zd_m43p5VevAB1hctVoqts4SYre06MV2PW9NUJY2EFOZuwGSc
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: AsTIrBumuDt50RrrbUsJhK6ApLi6Uu9RzgD3dDia6fHyqWT6Zd3zRmC_a3yLylYKMha-d_2uwi2yVN1tcg9zK_D4h6-UPW8N8I8NEAZWFSxk0Ev13C1pJxTAKRrV
        - kind: bookmark
          row_index: 600
          token: AsTIjgBaM8_re7Orynr7bG7BOrc5k2LpBeK3nZzjw_-X5sU5m8w6tx-srwN-JggS3l6E8A95w3EHagd9Mqs56i4QtToVLVC3N7-uaKARtpFRLJXua5fjLI-MtrQ98pBlvUNvQrBTfdFt7zWq5Sv9lWp042QNsMH8e00pTshNCIHpkXWoW7ZI-xv4R9JE1dFc0p-xIQ
        - kind: next
          row_index: 1250
          token: AsTIX14vNabRoWmTnL618w_H8DNmXffwPI29uxW8BtQvahmzgv0RN4ALNmZ4bDdpkjvoqH7G79htHPm3IePqG0ff9AftKVnew8vgvB78DysSEbJUW35l2I7FmFzTTySZ36zbJ7wR7qb2uon8yTpQelepNAGSPwQoQB_yYpC2Jhvn6tuNOvzwWAmJ-A8XjdNex0B1Zd4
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
          "started_at": "2027-01-08T18:32:03Z",
          "page_token": "AsTIEmcgiVP34KUfXhHdC_kQ3gC5HVnKwc0BKRxikkWK4J8Nh6dD7EeknNo-URnAl59LIFdnHr-_D0ack9TOCrgGQI1y8N0ojeCzbd4cV9uER2S99U6aZsNCNICcnVkaCu-v6IYh3RpT1U8dqfvRZnQn474DBqq6bnjWVpjgmv_64Za2r5PXZUoCVJsB8HAM_sh6HnzoVw0M_Nht3UYIN5lloPMe6frkhW-jq3aNpE4WLGNtke6cCbY-ack6XJSQE0A",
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
              "server": "http://127.0.0.1:43053",
              "auth_mode": "none",
              "user_id": "127.0.0.1",
              "local_account": "root@vm"
            }
          ]
        }
      sha256: e202438326cface3690134e348d3a0f89ccfefa3a88d0954efa5c18fa8f7905c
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
          "started_at": "2027-01-08T18:32:03Z",
          "page_token": "AsTI23gCvHsXpdmOhvJz55mD5RfZo9I7O08PYOwZo0KuBq5wQWAX1jxo5d-pEwgdRjaN5grhISmDsY0RloqYdxOdf88EQJDrqaHCFLGr0wsh6RrHRoKH2-D3UVSNvbah8JIx5YP5xjG0Xqh2q3XHeaucBfjlL0a0Ccq7NM31vAh3cUrjhzH5sW6UsCn8Bv4vwAINrKtaMrlBTyHxaLsuCWJyr1oLUYS0bRc5x8J0XRgbmxVp0iTRqDX6Emn7yOM5dO3uJ-EJ2WB109cNxrI-r1HwBQu5",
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
              "server": "http://127.0.0.1:39289",
              "auth_mode": "none",
              "user_id": "127.0.0.1",
              "local_account": "root@vm"
            }
          ]
        }
      sha256: de23e150512a0a30928f6e615b744b24ef1295e08265a11c544ebd950b66c0ef
