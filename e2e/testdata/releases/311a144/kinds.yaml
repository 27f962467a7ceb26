token_key: fsk1.4OZkOELKpC-peid5I7Qqkq1ZEEyURtx4t7jsbQ2EsRM
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"seekable","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":100,"name":"seekable-offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"seekable-fixed","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-short","sortable":true,"type":"native","url":"http://source-3.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-ties","sortable":true,"type":"native","url":"http://source-4.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":8,"max_page_size":200,"name":"seekable-shuffled-ties","sortable":true,"type":"native","url":"http://source-5.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-untimed","sortable":true,"type":"native","url":"http://source-6.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-coarse","sortable":true,"type":"native","url":"http://source-7.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-descending","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-8.invalid:80"},{"cursor_type":"keyset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-keyset","sortable":true,"type":"native","url":"http://source-9.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-projection","projection":true,"sortable":true,"type":"native","url":"http://source-10.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-long-shuffled-ties","sortable":true,"type":"native","url":"http://source-11.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"ordered","ordered_by":"id","sortable":true,"type":"native","url":"http://source-12.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"ordered-offset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-13.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"ordered-fixed","ordered_by":"id","sortable":true,"type":"native","url":"http://source-14.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-by-time","ordered_by":"time","sortable":true,"type":"native","url":"http://source-15.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-keyset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-16.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"unordered","sortable":true,"type":"native","url":"http://source-17.invalid:80"},{"cursor_type":"offset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"unordered-offset","sortable":true,"type":"native","url":"http://source-18.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":24,"max_page_size":50,"name":"unordered-fixed","sortable":true,"type":"native","url":"http://source-19.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_page_size":100,"name":"unordered-fixed-offset","sortable":true,"type":"native","url":"http://source-20.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-short","sortable":true,"type":"native","url":"http://source-21.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-untimed","sortable":true,"type":"native","url":"http://source-22.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-keyset","sortable":true,"type":"native","url":"http://source-23.invalid:80"}],"token_key_file":"token.keys"}'
walks:
    - query: custodian:carol
      order: interleave
      sources: [seekable]
      rows: C8M_OhKM_OTbkv-J3PX1htEr9h6cpXJzFEmwLbzfWmHVdz7Lwsg5Lxq1pAFRcOyyyYQGAX6t0YvGdG2yqojBJpBMkmfTG8kqLtqXBlYW_NE2EEQzROYXTQXKSkkyyyycGr5uR25DkiLizjPraNL4Iew7iivHvpEl7UlE-aD6zK5Z572cdlfnrrvW3ahZG4Gl7V1nGIMz9hsZMF9rr1Tdr-1xw2P6f6vSTrGxMfHE6tfiydAf-VEUbG2C9CFwIkWp5mqIzCu-Jx3XuiuUkqSBGOrEScW1VyjTDRfAjyKIPxobpKgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: A_BxSqGvEaaBErLLaV03OvHRJ9PSPnaU_ODxWuSx7CdtZmPGI1zYQD8hLMaUOv0gHs0MnyTV7CdNEJOlVHFZPsmctcfXEQle6q6Qln3jv0majUCOFj-VLBAS8MAE
        - kind: bookmark
          row_index: 202
          token: A_BxhN5EoeY8Ot91ZoxydpASUVDUM8SSeffgLH_cDP0wWg1npFrDLd4HnLkxOrbifMAygDOPVH1UUGJhJiLZYxX2fMFi3c5REu32QVBjx1T94w-qjZ3MKxHaluRM7A
        - kind: next
          row_index: 422
          token: A_BxDaemKCrn4mVxsMaek57SGDPvi_yutwAxOVJZDhx8jnHHaDOYq_ne2SGnNWAHsE2EUi6ooGspKWKu_VB2ku3hWikjuQor1uj-QIuZbxQUzAHe7iXwvf77_TEwHg
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htT_ja0-C4MgHwVdeZstR36QrcRsgE-UAo1WUqaZZWEr9h6cpXJzFEmwLbzfWmzF5EniJCghpUifDXYGSxGaSRb0YDpAxSTdUvfgf8HVdz7Lwsg5Lxq1pAFRcOb16RZnGSQGFLb7HX0t8xGEtJHJBN4asz0Ixqg5KeyyyYQGAX6t0YvGdG2yqowyH85C115AXll9fxznmTaCk3kBHvexmSVdLFDL8djBJpBMkmfTG8kqLtqXBl1q9ZuJCL8HsiUMJ1yy8-UI0chUE9M1noVqHiqqkbYW_NE2EEQzROYXTQXKSk7FpxxHc0SlyjaJMwnkgeBOdaoGqK1rm36eyIJNhLkyyyycGr5uR25DkiLizjyZfzYXIMI6ddHFHhDY7B1CbNApuTKJP472R8aRzWPraNL4Iew7iivHvpEl7Ua7a4gfzRvWK776e2eTN8U9uz5smXDRAXZ4twCi7qlE-aD6zK5Z572cdlfnrrWoqXw4gDY52Vn_xrhHFF1J6Y8w8KcJKeOdnFgBCCvW3ahZG4Gl7V1nGIMz9hzXzHTvu4U8hqTaQNhvlZ5yzR93KvQP380jJd8--_sZMF9rr1Tdr-1xw2P6f6dRdEIoWeCpSmDIFANvYSO8vSTrGxMfHE6tfiydAf-Vzz8DTHTziaNjeKK7iczSEUbG2C9CFwIkWp5mqIzCH2cPxKRpsobuvo-ZXetwu-Jx3XuiuUkqSBGOrEScYl45VsjFip0aW420uNp3W1VyjTDRfAjyKIPxobpKzxPmdfLmOjR2wBgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: A_BxIBeYn0wD3Jcf-qESbconZ6fusHLnztCEdJyuKHKVJJ063__Fxv9atcArr4lhIGwbqAp4lsM3CZ8CZ_-kO4VZEVa_yLBbwQpP-OkuUYUvEtOu5YCZJVCa-uC3h6sVhzSqUPQR1l4y-Iz1QqAjcQdB2ofeAJgPJQx2kYoTs9S07nt3C-0NIo231ezHxs91m28-JvYp
        - kind: bookmark
          row_index: 302
          token: A_BxnzCMgNcZENCb_updDqShqTy5bNefZngwt6tX38DsskVc9ee05y7aFpqT1Y3p6o37SGPq-dvk2iw5UdiGc5PwxeaogZn_OctTqqnBMG7cZRGdCD0xOFXrSPZwsjdCfwU--VSAUXWB5u8lsDounUd6yfntJVIlSOZnmZB1wqbXSOq4muT0Yz-1gdYic5vQcnFzcf5ZXRLeHzSh2g
        - kind: next
          row_index: 630
          token: A_Bxqx2JDbmycgqQbmQyhD9x9k3VvofrJ7ag7WIXx52daHRE5F2hkAm0RtArUdoDoe_SCVK5DL_-JP6DQ-Wb4PJr703tE_dzS9-gMS797sMgKnOmbz7yMydBtYwW2gVpgMuHG5mNpxkS4kM0qQmEBwFn3pMenGqOYvdk4JXa
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_Bxt-NQ5XZrZJmpWeedA1EDTtRVnCEFzwMNM6o0D37-1WOLDbtEVzBapV6HVfUCfybrym6lox_anrbz1_EaNaKHoPH5lrsVpAgZJdpDMW27lmB1w0wJ8wDKR0uHRwSGzxrWs_CHUQS63Rf5lBcwS1CpUM1D1FWvkyB0rzuxEsgljlyjiEMljU1w9h1Lsh1A_9lJV0jA8Gm4ols2Tw_auNPCkg
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: A_Bxox2LXc6IF0cWaFkHgWtIF7FaDpYK7R3DgSmdeNMxGWEjSFt4O-_FuNpKjUmU3pWts468BKNoJppQH62wx6DbKD0nXWG1ByP7LAGIDfzmwPAVY6_01uhN9Op1uZhhyfWv9xi_ExrC7n_WYD_S-eA29L9mdpGJDdAYQuwYrBX10CBAC_Or1xqNPX4iL0XbXHqRBB0Tcj5OSvxOxSAD2iFVUfJKK1dXruY6R3yOYwPz5asTe2OOa-IB5_ZXLuSQLzaqw1JSBv6T2Bjb4tdgNlwe2TyCb1PQRJ4SvQUrYm8CoaMWjaMy-kYWeNh8ho4a3A5AK4dlsFv93PjIgNZhyK2-2xaCApXKeAME6IOr_imTk2GnbCTzEHlr3CHN8WXRAW1xC5eJnZfhoEY
        - kind: previous
          row_index: 298
          has_previous: true
          token: A_Bxnf55E67SkNjjvejmu5fkpHYdp8GIHCj7AiD6oWuVxC5oxFydmRSWC2rXwnguYQ6nAq_JShi2mu6NjCAWLOScEMDxa1Uqm8PqB4kt8w_HWhK4DzLkCr3dfs41djpG_t_T8BdlhRazjgzBt3w92zWiSDMUPcK7NVctxaMK3PkaGIOqB8GXmsjE4hEeWnrV71FrJI8L68MEFIILVtnP
        - kind: next
          row_index: 630
          has_previous: true
          token: A_BxJB5MP8Mtwq-cEInBMj03L1KGQf03DYpYs7l-1y75z3NhNPNTUZWA8f2fStUZWyadiJvlV4oPVOHInxV1Tj_j4C2Ys8rPHRriL3KFHBnaYPd-sctlpUJf_b6WVGj93Rgh7KY2yb3PGzX4jCsNbR6M-FPEjqIWpWoVcAYnvUYhxhdJJXOxnssn6PsI2wcRJSXuPH-iCQZ9nWZRcI-aGXsJpiCzSJoYOlkfIhQxml-P
        - kind: start_time bookmark
          row_index: 742
          has_previous: true
          token: A_BxnRD84sxDzvwm4gc1DQDs3PE_n81VznxaByLLoSHr_h5w12yvNZ4oEyShRhKU2aWkNMjAvcknSFKafUoVgQ_J2zdsDiRN18uXzHMMFlMcBmPwzSlvnuiM6BZvg6vATpst9aCi0jVCGg8HkOOx79aZZq_e_VKckGqWdU_HnYVprB2LSE50sWiqvdYKUY_s83mo6KtyU4LM4wUY6j8Q2QJ5DxDkeGkvUi-DcuZ6u6ou-4X5bWRR_H3I4aUQYxcd5ytol2vOUuHr59e3nkAgPyBr5VURp7AtyQo0gi4DN-OE_pujvf1wC6nmlyQqXCizNCvlvp7S04gno2B3gfTRfCi1E4XXec_0bk1iDGP3siRQy85AkG1t
        - kind: start_time previous
          row_index: 738
          has_previous: true
          token: A_BxrGLJFCHAaBEDqw5rjr4Ohi60gxq3PsST76kDOoiiE0YUMbkB2tWPGcToOhE_jE85rgX0flkaKZXGBsJAGaGySW802u-g82nI5-4H6Xk0LaXS8V9fySZQUbIc5ab7Wi6INbDeYyN7z7ulmkNnZ0MBCo_j1z0klL5Kn3UK-8AcxQLDZAF_mdDsGwVigi4Xh8adDTVmXrU0JwMm6P-EAg
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_Bxqz0MshcNv0vbqO8cDMHtu6VVS7sNy03Lk9_zFkfbTy0RDse0n_MAQKFojjpkArmYBIA_AgJ7hLKhTRG7q-trF5Ya1kj_87BASEH8klvvxG1W-MXv-9LKA7e4GT7PL8FyrowzgWf9Yg1cpIufKjfTprMsbRXRVVCSG8vR9X4amz2af0Vl0O3XMx6orrtjVu0aJgCB00SY8w
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: A_BxLrgv-WwQtQ3C45iwVA7URvUaZS0tfF4KVh4itJfOoyXzzoKBvAD5XQDZ9t5fnl-JCT6273RbrV7KC_vVugqJLpejI9cK9pk1RDalYpoGSYc0t70VFCVrV2Q5RGZ3iEsrzSI89y8c6UdvUK-LbbA8i82MKqZyo2PWNQV-q3gwW74MFMdgn355QnLE6T_YveqJrby0GGn8-e2hvanjXS-nLlWsBsK7nwoobwy-YIJn
        - kind: previous
          row_index: 298
          has_previous: true
          token: A_BxdSVQ2ozxXDlIDs1tYk6uJiGL05Q5ldd7osAFu708I1NHEojBHONz42syZ0FlnlLQuVdT4ETyd8uwCjSfjzpqyHX9GKAnIWEcmb4VRPzn6EvlQkH6tHrgVblkttARRKSp69hoqIoBNAC79FlhiFXWhD92-AfbpYwq1g6UKbqLnyLaAUgY1gAiFQKyN1JVJ10Ase74TqymbzG6jQ
        - kind: next
          row_index: 630
          has_previous: true
          token: A_BxOOffuOjLDlh1_U9hf0DNu243Ljq5xzc4MYD6Jsc-4SYWDIYyGRo10GS3H5UPToi_jxbjrWC-SR7lsUabxDOTuCIelF2wLm585eKIS4ZlhCB3_t-WIBb_fwj2JRO2hoObblNrUAZ2-SZKKvX-E-6iU7kry_jdsP4C7a5YrNU2u8uzTKTFym6Po2PIoJh1rZkIb9LdMDdazNOEqtxUPlRV_-Tn5C1_S_yNODN9l-1X
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: A_BxPRehJAj0hxVQ0ShbJq-3GMLxQ4Qbkb9kuY1GKno48NeVgLdrQIhREPU6dCU4cx3sC561EivGPpxYp7gQ_okELEnElVQl--VUQtfurhlA6p3vEGI7aMUg1IGxrnKzKtbwlJyPeu6VObq53Jc8GENoN4PcXg_h81B4cGP_7Ckr5A34sRcNTnMv5Pun6NMUWuMd0DpSyOGHaybDqBLgr2KlK7GUTnY8ODOjf1deEYVfDNZVJfmhHJcTnloOzbIyYze8DLLORREEiLD92bQZWFmQ0kz7ScEXox28eInA8im5TFcxkc43IREVFJwnBPNkT4czoiohlpX2fbV8hu4Yku_fBTL_Md5g
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: A_BxhNWx-abxGUZJMxMI89v-dEXYilvoi2ds-p8PSEDZquoI-FvYk4O2zjLL63cHwiIP1-vLbFM9sGgbhiuScR80oaeV-gtHKwZVb4p9Cl6UKMRwPPEH6lzQ_RSkxSSlb_tpwDg9Yc6yljI4rP02XJll9FTsW1IR0BfN5Em4nCUMAFiDYFccyqwgcdRpFgGFrSG9wLKR4pnOfKedyDQ
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxO8gCF1yQLVxEX0gbUmDf-2AbLuSbtmkUzXgCdlLpR6A4ph5dztqbd4O_H21guBgwlXBA1FmXe-TqEYtrDQ9SG60dHvb_FS0vVPNrAP-UtTUTvgPCakrZJCWbt3huzYZNDHz4HjsJkk6KRvrldUShfd4K3TM
        - kind: bookmark
          row_index: 47
          has_previous: true
          token: A_BxK67ytneimo0R4by05HDFuPTYdtjIJNXjxn5UJGXakX0aU8s8IFbt-56-ljCJgMh8y81xrNH0Eojr-DmHzcp7-Ut083UEidmlW92nSPHpahMqHpYYyJ0COD2rFQI7LwEYyRT2p0n_tQjYq_eV1TqW3FrUGh_AjErS1AMaE02yK20fibc6H7XAybi3z_Wt0BcxaGYcUU-zZ6zk-BBNIDBLCx7Eiu177APZ_GVqoDxqhuRJe0bUfeoGuZPVbdx1AHBV-aQolnkwMA
        - kind: previous
          row_index: 43
          has_previous: true
          token: A_BxIljZ7mCp1NiJ_bx2BgDXXCalhzfzrb-o1g2v2zDUqG05rJN0cZycD247RaicmhJaVQVIoz4OzmkfLYZs259zKMGobd2gYy5TAr4iWgT5KLhIkhkbRWDeXooOPABSvxb_v_3nP7QvBlEGLiMr_M4
        - kind: next
          row_index: 99
          has_previous: true
          token: A_BxYw8vV1WW3G8BphlohpjBlsXGBnSljo9j_O-o6Vka3kqp64OgyAHyeGf_uEJk50P0WdcyN9LZYDenpL2RkLxCroKtsY3YrQfmKEL8pL8y2cuLqcpgQlp4Dhhl49v2YMnOKcrofegt30OHlQNtuZvlWHJF
        - kind: start_time bookmark
          row_index: 119
          has_previous: true
          token: A_BxktEcZaxqHyWHEDTULUsIR-1eYCDE5Z163R-BkqtvSRYIBVfTGQGmasADcdGkzGG7hdFDE7s78fAdVSgMu-2cyOrB9333KJx5dN_-z_BmmWw8jIqTVxZbZRXzUyPjO72s0W3_piMtasKn_86oksogI7vAqxfUiXUNeDXcckJtjxDELmykc9sNs5MWKE0j0vZgn5NUgm3vwqCg1sAIe0UXJzfKox6almiS62c7
        - kind: start_time previous
          row_index: 115
          has_previous: true
          token: A_Bx9LA1Xod9Hw6o_LlchPT35229sjXFTPbTBqoeFAZDUvUzgO1f7k_nMyUnzmC6QRe_m6prXLjMnPbt9grJqZwrBnerrB4O-4usRe6M91r5T57bNbZwviqODYnybdaWKPEONgMlZ8n5NPKpEvzvRB2v
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP5jaw2qHD2PfeoD49hKoIhnMBD9eK8aM8qgh3HxA3eNxQNzdq1QXxkwLLxFRoQm4aW6lMM4F7dLLAwNRDcF1fEko_iZLYEnrCdpDL3rdyy0eN8bONJ_3y98-0GLJSEVHQeqXOyDysm8EkBTS9Kz7SdRN5vUW5zUqIz9HjcUIQe-MsquOkOPeZS3pPL2wCF2Lf1rhBIOTFhN0kk-3lkfDrlSNlIVmN17ax6Cmn99SP0YemQ4yMmIaN9eyikuaTeFXGYh_WYGky0Oc51HEO3CyHT1a4EWa4TX6H58vCo4-zvR_ydSqSFPhEUsBQigAj0JNPlb3sLyvYA6tfzGBrJ-Vg4HkhE4OYSAi_ycwpJBHfJ72eNPJmUrEqttgNA_372DOXAyhL--5Rs9ISQkk4rHuIgmRiSSws1LpUB_2plMqXFvgLvXiVkh2YB0KHuTpSqhmFmMIp72HquRmqTISyz1kyG1JyBP72WeWLPoxbeAL5idCIUUP6luiekPu2wltk_kkXiPDxrAJp1LDIR2sMVUmMLiCsiGatSAjFI-bJ02HgrD-lw9po8Pd7YCM2EkhU9rbY2i5ziHKgRAVZgm31j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cCugxDI-Ap6JdjoQH5TpKjfT00ipKoWFgNg24Qk3gS1Hr6qgHBW-Slp7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8qd7sYyuRcC2rQZgohRGj14kU9eRn_dXACn9O6pZ-jR2dft9CZjN5OKYPCPIvxAw-xB49_oxn1zJHJUnkbuXWNDZbg6LwsVLMmgMMGULj8QpKegu4m2WgJcGZ5G9JMqLzAAuKDlr-U4GPsnGfzhnKQ6HN1hLhV0tp7UAepaPmwkUPCbuHsvi8ZsLqFFMXztHd4ietaM2K-KGO_77SgUBmtWgPs8uRfE14qXN9KwntbWgKhf9ogben6Z5IQBG2jnA9E0nfDhhAcF81r_CeC41ZjgxBRzMrIGEd6ecfit3W4kopCZi5Jxw89v__vGx1FhntgVpoLtwNIXx7HlTXKaqPZm7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: A_BxQgyCD6FJOtDL48O9rHoAuXFkUgLDB1CSAWTuhacrAq0H0ryO23SxtX_7_Lq54zsA5huw640elmODFL4UN_1wGww_xaro9hZxt4EvDM_GAm1pYOd6aChx_fto3mlqlLDOc5sBTRRh2ZBIFX3r0KyevPR6o1UwF2Yd0f2IXtLzhv6lgq3ISS9heUCRd5hTh9UfpQgCcXbKkjEq_RQ-AJxtFchnwr4
        - kind: bookmark
          row_index: 246
          token: A_BxexxEAlQ5KOEFyoxYkRiBY98F5dSD7-2m0o9ERUgVIBFMOEyypaBbS9UjTcaJjWo1gzS7XN5dkCPFTn9EZYt0XSPeUXrxcmnwRdSI6RG6lRrZl0Qk49k_DKthaaeJby9x82hr4uOR3pJMSFL0xvXClD9ulPVEoCn6ba888TOHEVtYK_-yfPY2MepB8LUEgnxzu7yYc2FRYpw-GzPP-jopzXPxcwdnbsgOi-jQzKwH364PtauRkFvJGJ6LUkx2Xea3I8hghFInwOGk4KT7wyu6UkYaaqr3rIDtRKTa0Szh8B48ZinkW1TWZ-nR
        - kind: next
          row_index: 513
          token: A_Bx0fH7DFloItzxpQMN2ed3DnZ2yeU90xDojgIDJZM-_jz8Oc2d_TvTvTQ2TqiS1tDD8JSj4psZHKNWC8EedErEju8KPaiBu40qptOnRJ-Fuqwid5C1Z8SizKi8OwHfF7WYayFJkpZJTh1-UxXNQJeZxbCM4mYowidJL93mmXFqB_WtMSERDJH-KZvFwq-lQmcdaCgs80f9XjIF8Q
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxHCxqk4fDLmXlkkebi6X_1_G5s7aMmSq91YqrzkwHyknslIAyHEzOZo6Otnjt6IyTjWVA3kdkKydiDmY6F_IvCzdCPrX6gJhrXe5CjgRVGmuNwCLRNCGWCx-jbqxYr_S8W8ErCzNf6MlgA1AHemJF5qCAKwG8uepqJzNZSSWRCLimhgQe0GNg75WEKY3dglpTD3NbtVrdPP1HkJcHdU5iM5TRHaU9JQwIUAoDeUwNEHouiMxEb9pWexbC
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: A_BxK36LX3dx1bd_aM0d4mFPdWZFR01SnXJ3ejPRSH7tYjtGBfkDRRiKCwlKjF10_UID85tQa6cX152Akq4FQ3tzjq1ABv5r7BRH0XIHZZ7rkXyrpItdrKpB-rpLVY9MhpdBNFoDLbi_LnX8Z1GalaKZLh0uPrxfmcZrzuQpYf_e2qZSrBBi9P9IV3SOGB7tZ5k-nPTxr5w3kInNnCTNrDJy5E8MTBdl4odwJ2lOaZ3-wN3sPUVt0s0AbMEhCxzS2y0xK_jUJqvpsgGn2CRQaX-19w4rLBcDPSjQ8htk4pCBqm0QX15AHiNV-ZD9gi_xZa_L5XIyJOLczg7A3db9eyKx9J1Zskmh9kRnqpUZlDQ47xXNlVU2UCRJV3V-ozrWVt9FG5AFXioyh7UiFcF9YtF5qvGxZFQ
        - kind: previous
          row_index: 242
          has_previous: true
          token: A_Bxw5-ULAcq8yJ0Mdd6ZOQKeNqWYbDKiuoOajO36D8pl_WwXhL641Rlcif_vqzU6R0SyybxH5WeVnCeDUUG3B9W510M0PqCOpmSKYjxw5iUDtWq1BW2CvrLnxbZuBwkgx6mhZlCBzZjDCF2j7ZH9k_VXAQfCpvlRWqw1AUtVWncdaP0PDru_fgibU65hmKtZTIT1siQgzk2cizoBjwEejuSopkUmxlI7cNF2oqnkQ
        - kind: next
          row_index: 513
          has_previous: true
          token: A_BxxGc7mjIWhetMqnkz2Bd2mQyM9GRCVtFo-5OQrEmF3ePv2VXfPO7oxh_mq_zLwLJ44blmOrEHiw6lWW6akwd8HuNqheaalVaMmCOvquhZXKelTA3yCIQlYHya0ncXeNXXY6zzz6IKo95mxKDJ7HITMg1mcPCFu4BKqz7nU5giuKwUZjQqP5Q-789V3PjczUHNctf-sdhbLm6m9asXTNLUQLFQinZn9uKvuxxOpHVUAsY8NS6UmNj3Ttcy-6b_yBW7
        - kind: start_time bookmark
          row_index: 606
          has_previous: true
          token: A_BxpEXCmz1aq5c0Be2EV9OxI32ijUqxoImb7Nxl49DfEmsvbxHaZTwuNwvYWwWzL-_ECcCNcMbuV5hptLbXeHoMrWoDTz2i3OnvdDkgXT29H1zVfDiJ011HeEKitIQ6TkTQtL9XtbxkFHcv24u_SirXlHriteMUMx8EtC2EqBtK7h6N15v6Y_ohX-KUqDK-3JTwJQU3sTP_l08ud2t7MjIAQzI30C218ygoKuFINNGVZvnmBTsh7_2Nacam8leuNyRAQuLHVn6zFcREjDcZYN0BlZ4vhEoGjCZOfJbx2v4csymuqKhMC-8BEUIxTsX9VKU6G7DuqLBqXU_6I8ae-BH8g26eQtzuSorU05RrkWAj8Xp7Um3P7DQq91267ICIgmVIl_CzCumT
        - kind: start_time previous
          row_index: 602
          has_previous: true
          token: A_BxIq9PNXe1no-3o9Qs_JRdRIwLzYQTBISFBlMeoNOcBRnGVlBPmLSPvsBMgCLe0-Je5a7sltQ1BqmBmSlqiGP7X6XQ2jVfXyM2KBrpWXtA_soP-6kJ7pRdV8qHT7yTpEbLRXiLHTTOTQtH7b58DRpMQXZXQusnlrdh0iOL53AZshUWVG8ffbZ93uUPVUIpJr_wKvEB4CdJt1QQLEi_R3DE70OVDeffr3DZElTZzGc
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxNpF2tr9ZmBMhqiZEsBcxJPPbAECH4pnRq3iJDKqFQ_sJP9mBJ3gYFZwdwF78GpAr4Pfaru7NITy27IA2-p79DW4zqdPHCPet_Wlm-raR06DBNx1EsHAy9eXOqua59Y0qzQuZ9Eh6A3KSYLpBlSuEXfID3QwGoSAJjqnuiMaYd_z4EOVKFj5c_5Mw1Z-dG7WD031m2s_Wskd3peQbS5_oEwnGeAwT2-JhpT1gbYBVOIYrUx4rZwM6ZXU2Cw
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: A_Bx2WqporLiXYABR7bxpbTeD2atvW4CYGVNSJzrm9rbU9E-ZP9sqwS33Hs7Mh3sBLwEIhxgbHeHQVVHjOx4LGRaEPlHaGpg1mEudD47OWTHLRHILUrZzZlzMV7AC4sQMMf1X1PWgQJ9GuupIZdtzcWKZ4Zh8H2-eXgpE19nn4kkrL2uFmuTE2iZ7cFYigP3lrHasUBY_rJNdllAHcVNUE9DK40rlxEuWnR3yt4fVaHSd1gLRY5_JZWF5A9a4UcZ1kPrlyPzcgtnotJL8hrOH8GIc4J-k1lDoJSNZWAOzSMsk2pqGeq7-g9hLf-LigviCnjbVBFQtgbaJy8hSPq8iPsbcqn-qTpRJszpCZJqM5zy9VY1kYDBKdYEsFXdxtXSjfO0uiXAWWOVm9oTf-sIMmyIkd3c_NPpH7g
        - kind: previous
          row_index: 242
          has_previous: true
          token: A_BxH8b9OTSo-7XmECNBDZ9roJ-dWO0wRXhwGxhmrXZ_0FCqLBWNxE8q0vAocpdf5sw_yoenWwEbiuOGxUAMgm1gVgJJ67cKQVwZcwHnieu69tEyL817_wWa4QnjClDoW4HNtWGfEwzoCfqbp6IOmyB1bweyOj8wp93LN1URlGHPfUC3CIT4O-YUjftEwSdjYADdnfeNoPa2fW4L0kRdJsboZxdaPK3VzCol
        - kind: next
          row_index: 513
          has_previous: true
          token: A_Bx-XEnseOTvZv8Z4Xnnf22JftRFk9kGs00xI5FPxy4liM3UDEzZo-0BC4ROkXTRBxuxOFwE-JPB3788JsVzfWRtOq2Hc-LEaZULQ6zrHgc7W3ojFWxoR9MKOh_pdTNKfhr2ABRwPcm-si7KNsrefh4nmEr9lX3hMJf4Cu1tG7qku-clkO75q4rYMIXh7eZwWgOq-sC-XgYIgc1eAL5ERjtSzvym694nI-tX_ahf95JEQbjsJYChl89kwhj8lKOG-E
        - kind: start_time bookmark
          row_index: 10
          has_previous: true
          token: A_Bx7Ytn6iMPs1jFZWdSJGtHLNa_0sIUEWRRQ6Sb6vzyAlqd9jqCe4LL0zhrZksm-PZh9A_D3RyyetVyEFKKkGdhrpLxwcmsnkWBrIN2rNAqoq6Eo61UAzyCQdXCXOyJ1oPK7a469kXr4ysBAY2A2jLKZvqT6jJYinS2dGSbPL7HLUcFKbv0dD9NjSGX5cRUvIP5SMjVeHy5NB_swRvxAabLZ-jv0QTCStfP9qFbWoFJFHE_FarV59D88vmCLPpv1P43P5pH8S9fqjmy3DQl13QIqzksi7ELW5-1tV6SJXiBO4LoGIdfiYMNcaaX39VUqJMTHmZRLDZv_bRZWTATw_-bWdID3FD0IrwqmK7RhsD6bqvAbRKnu7aXmJ-lQPO9f8RmeejbMx9n_Rov9ZPJ
        - kind: start_time previous
          row_index: 6
          has_previous: true
          token: A_Bxk49HGxuFNzwtqVLXCwAxsVcMDbWNIOXUu3GzVNelBJofzsszWiTXvb8_BTX4oh7-Xba-NlnYVNR7Jsh-OVDRzl22W6KLNyz0YBcGgV5Jy1iOt-Nd-Es0tlGuMb4gNAgcDIxtEgKmYKcR7QM_S6jpp27H_JC0oYdwqkyTBHaumBd_YacvffVfxsJdMZGY91E6AZoi1m4DhV4izL4VxTLyz9bdJ3NAFP6CHKY
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: bookmark
          row_index: 0
          token: A_BxZEB5Yv2ynW2aVzPLiLO0_qVlyWWenSpMZ2QS3d9GW1u_B8sff17cQXsEZHqeUymtVsvnlgWRj5gQjH9wy51_NpEQemP3l96Go-UsJIgPgemElmtMWA-n0-FWtR6cE5GMujnIH10W1T5E6Lf3R0ydDV2K8g6lrRPoQga0NmgOlJi7otysZsZYNWG-4AFQty6J_YCBWjf8W3VvdgnKVZbzs33xwqppBOw9qKMLWi_gCgZ2OGe4tR7yyyOSOZLyzAcYCtPV0A
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: A_BxTTf4kV3uAECPezSq9xpX3G7ZueYv78RAKEP-p6A4VkCmQm4yDyZIfz6ZYVX2rM5kYK3AfaV878kOmWyAyIhPR50RnDtUw6jjswmIYcXHH_IZJECNZUDw88XGKL-sW4ln8DOEZ29zk9NQ1Eu6nJhsA99GGZJO504J-YL8wKqK17Ur4K5h19MvdtHmkLqefspj98aza66Kd87uVymsYn-5UIcwMcOrZemvxr1ZTqO0etF7chLUA5Dw1IZY7p1ygYiuxuQ0C49hb7_G
        - kind: start_time previous
          row_index: 0
          token: A_Bx7Wi0Kf5rZ7n8vqqHq-rA5igCJHIBbb4cnnMyNz9W8iydjnEd6hkhbOlqGzWBL8aK0Ga97435h1yqTe4-BGb_RQEU3DHp9oQ1yEk9CXYAv5vdQv5KW3O7HCCiW-nTvrHGc6E_9gzsN1paR_BVrPk
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPaeWIFMW5X8g4L3UaEpff6WoaNRaXcebrNcIrU-B5108GGMBwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: A_BxaY0v6yCx3n5OrMYlUP3Qu0OV6BlZAH26ZP_YvCWssB2opMG80J9QxgCCCaGKT0VBvJi8sUDNXFc8iWcmKqhM2NVap1nGR5mdGkPcHS70HUB8S0AaMSUVIRJ-ktOdEbpmL0O2s3GWFzY4q5N1J5YGERaAidBOY0lHUhuM1YblREe_Fb8piJHIMqGv1RniFrmzhXcI4Ri8BtTLXIhPjx1_ETRaFkYIyJvc
        - kind: bookmark
          row_index: 10
          token: A_BxRbKMAc-Ys6bwflIfgr1zP54JEDaollWTzBW4j18trPwHZIX-XrMfNVTLFA4d2PiCjFkacNY4Tqsry9HaKvRTVhfJ8VBlHqGSpmnOdAW3SiBhSYZ6rhMykJCkQj2UnfVuQ9g9-MHmU5vXpoqzUn9ZzGITiVhbtNXkfrVVIrrereOqYDAgWCaIsM_DHrHRB71RyjSbUaTwcMJLJYT16PqjX6xol9Es0vPw8tHjjyO7CNl4UAEaRRMymU3A-uGK3j1ovpK6Wm7s1U4D3uDhE6W-zKmYPJEndXf2IqbNPKPdIcBBJfIYbwAhOm8jjGr5WmgXVtl6zkTjCaXzkX6B5YeCi98Lek2ddUdHeQ
        - kind: next
          row_index: 22
          token: A_Bxu_uBDjRWJqdJ5zlbw-tXzo-XeBdFKJOibrY2XFMnwYrrnJpE-6ouYWWBXdnoS4z0zlx_rDjy880zoLYuAXHestCJGPkkJFQ9ZVqHAxfncGpHOb55yXg6CtqPa-HX1jjTjB688uI7RoIKSG_zbkuueaLn-6FvK63dcWgSZtDSlymf3vjH49rYJkFpXETP-9yEab7eUPvsrExKPTIodhm8-gf3loZG6WjQKuc
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxpUG-GIsvet0nBBkqcAAfkwPB0NJO2G3oExLbtsRalGkhmIfuxyKwEN9vXs4IZtG2hQS_oofdmKwxWzrabhMfRho927vLWbEwem2r-gpJtxN5BioGt1HlawPk2Ak6snhQARXLSivzFnUdZW0wtJG5IJQAIaQFEJaULu4cwyWw_tbbaTeIPVBBbVpNg1WegO8YySvp0olGk1uehsabWUv-eXcRXCgaqY-x6fxJSg37gpTGOrM-ULC9AJs_ezSr
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: A_BxE1fYyctQS0JDIzz7BxbGBeXi4xddskdbFXBFZQgjra9AmFM_6wGw7LJ-x0AhCyGXfm4jNRWhgMlDTyRCz506--6w32oW4fflykJrB3v6HCy68mKrStUCFNhGaWNV-7j075n1bt4_0emLrPsbJzVkTtDk0lKbB0d-70kiIt_2Q3Hc733AreCee58CrUWY3Rd-hBmTFubYVI3XW_shP9Kca3Wq47lGinpqdqUtiO4Hkme9yYDD4a_wjMcBSTbitmMcF_bmOtLhLlMEORc-tPNiSx--LTXpt0FHJaQ0wH5tQxD08mHqRnqFrDgE6sCYanu6J5mWPkYSDu7ElGotzlI-zkBo9u2CZedTXjGqtws6GHg7_PXWmexqs-MuqH-p0j1iot7zv6hPAUjBGb5P2lQQXzCx99ZKLlSgZGhv-w
        - kind: previous
          row_index: 6
          has_previous: true
          token: A_Bx_M8oz9oOc4Vue9cAkD6Ht1tZkyFxTKL394VxtBmYZQIP1dDD4mLCjJ442AXdB_yqMUqwCqMmoIlx2kUgeEVLpdxGVUoIe3izWcSyCshJBw1mlfPdOXXGUl9jMjSpa488DeYbhCVx2FGDtMln9jU7g4ZnlaCaOuTyQzK7V3bWv5crSmSBGQLsOa7reUot7LLBZFhkyYBHAzUz2t6TKo4Rd0aw5N7s
        - kind: next
          row_index: 22
          has_previous: true
          token: A_BxqqphCdrP49_9AUaj3L1lNiOoSPWCJQ48AHkXV592QI8qvbjPUIYJ5NLkdR30e1-x6KpYV0PVsw7CrBTf78XZ2uK2wKl5_GkUnQA1gFovf9j8Wgm50pO3Bal6333nXJB52wt4WG68mM0x2YwBbh99rTXb19tjlDEWiI6af5EfnrU-a5SMWC9McDn5nbL5ufO9_XmW8eB-C9sDVDiQU95-TYKfUe4Kye9-jSerfk6YXOMTdBmkBnu_MjtBPq673g
        - kind: start_time bookmark
          row_index: 27
          has_previous: true
          token: A_BxZq0oUmi-Q-ksEmxMT5Z0XQXd_nrR56s7U-gaqjspFRCgtsMAzsvHCAWtCTPwCbK0LHHD_EI3DyopkEJ5uD4saUsD0gIJRHzABiIeBH5VSShSvcJsmDE9phRvy4Jch0tyRv7vPzZ9yg_WXC0VqjLCuWKTl9x0ijPyAZ6jpUMST-uoGuYTy-gukDjW0W9xl98JNvZl2GicfD2YB72Bxn6s3JyViIiNwDdgUkVLCyx4QeTTNlRQZ9lpoA1M0wQKy6XDaVnOuUGmLaeUaNTp-XxR20qC-R6lKz-tdHjDEOweUCsDWId_l9jsFYW3jjGYkz5PntYEV53Yafv9TS2tSKQxn4M-RGlFRF338v_PuEt3
        - kind: start_time previous
          row_index: 23
          has_previous: true
          token: A_BxTOpR5LeANYBEqQdZGJmouLloBBpLCk6giuRTvrncrId-8XY0K7xWca3RITDBEtWIXFHSRhhld910S80VTlDF2vkzyb_PrrHX3rBieAdZtaPHCfcAKLr4wKwhYk5OSCh9_-z8jCs2LEyOF6UVCJga0hTSbAyYc74ZWER28VvpR7pO2iSN1OakQtE8xJ_Uf_0cm32hovo4QQDZD0gtn2Bqv0NNQ9gm6MUbdloIDp4
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxezhefHTOpDthscsTX-0VoIVPhrsvOPo0WjgSDCqItElSuSRj6Cs2aeiepfOMYIi-WbWn1fnSOAbJog6hH57p2jRUNacZ2DcEa1GxlgOhTomdIN91LNmI3PO96QFKlcvPlGnAWsU_bGFf3OBcPhf2pNyLQEM7dMj4Q8gaeVNu0iLow6A9U0ao6cx_1OCeSNOmIFoBvnArqQuWOkcMQYHQxndURT2r7_r5E5MucgP0vJXk9FEmiqLE87Dfy52D
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: A_BxpJlrDpSW0F0mNxTa9qBjEl5wAUSntg4Uf97ekFBVr4RvFG-m92s8YiTA0sGuR-Lf5h5GgquWpfXwCyStAmGbqwsy2oGHGabUntLgftE1DHTBg33hZreUREKsGEsOoS8LPYcLZoG2YxA6TYvR-PDcW64TvCeTCmwPshs0IZi1gqZd9ksRUh8N6K7zfv-JPp4IIhdjFNhVmCxtj1VcF1-yf4XNnZBEdmKYCZEYFSKEpU1iPlMfd1z4yNwjdxLQFr7LIUR5sqRIRABdqbHve0cpoSbcwZsSuDc_VYtokLYFZvy1E8FoNzGzfk8tpPka8UqO1tP0hgomuN3iPs9q7soA6mGbqk4IUX_xazK6-n5z-vvKA5Hrdj7Hz-YnNusHCZKkcp25KXWET9xMwuUZT1kxKjAtYBuLG13V1oV04piS
        - kind: previous
          row_index: 6
          has_previous: true
          token: A_Bx39kJqB3MZe386_0A-VJK1I9iy_6-Uh7n1ZsK9t-7fhvfEhHVuBNbGRuQMj57w6gV7lYqjwWqoxujXoaEq3hRazhE6NYGWrupideln3Qk3ffdHP73pNSR3a-TCfBoNn28Y8ekgx_HaO6FP6QiP3__Lm9NUTWX_u4edW8LaBy6g8BAy7b46lylzJUki2qnzJpZ_3-43crwXxUhAt4p01XB5D0oMWCy6Gg
        - kind: next
          row_index: 22
          has_previous: true
          token: A_BxYWCp9b4b7Etu4aSy_3IXHiLacgZlKFTbliaAmZznUcxv1zs5-DpCLD_Y5qmwDIsTp_yosCEdKGzvKP3F3Xfw_AI8WpjN9Yg4qiQkFCA2U0_8KtDHpiLvDawN_s95MzqAHiuteVu39xYsnY5LtY7PSLwFc13YudNsv6JSN4I8m1o0Apn0xNwSdv1N08hrgSooXaq2Z169tq_GjPV40zF6A15go2RtclsXr2rBj3SrBGcLG_7J0s_MtN_fragAWgDyNTw
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: A_BxJ3E88ypeUVFzoL5_E8XNkAF6ffJKIaAny09hzH9iNKkBG2CMaiXt5Ygbp8eHjg7KPzsY6fBWehqdF9qsgL1ijM57FMbjOGXjueBt9lswQPeIyiIuUdMkeLSSdDpxQTqUZSnvqRIZy7OSkUolqMsuDfS2pTVHfMlFEAk94Tk-KukQejdauB0pbEFH-rPJs0sVMGhKULQLDfy1wLN1j48lP_32cqgeQCRvL5-RhG81VyZUPf-Zj9sudb5Q8oqBo5YCuPdXWz9qj8e8OgRtOuZgmwIRsNUuwfE6UJ-AupwDAENV1qtz0sodaLn1su8gVl0PcmyHrjYWh12RkwAsoL3XuC6JRqGvpOT3u_9vmUU_wKJNfU4pFwJfjT0GXLjM4uLaQHEsT4TYb0KqXZiILgE
        - kind: start_time previous
          row_index: 0
          token: A_BxW57B65G45mp0P669fZkf5-jwU48CMDkumMd0HcZZSTM8U3vwd6vNR3drlYm9s8J62Wmfg0u0LQ4agOzKqKfxCKGbpaFDSC3mjcg9O1A2k-R8tiTsKGBrqBIcXmbxPZ4XA21AcQ0lo3FglQrpM_MgF86TAn5_XqGYmu1wMHMMuBwfEaOzO7o-FBd-1jEfJRQy4ocE5TdH9RFDjs4t3Hpm3f0jYeP3XhBmCzA
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_Bxb8npAfeDnYuK1pr9OEmVkBIMqjKeDX3uCd0x7bIdVNVkrpYC3rTzMxqInxc7omMmOe9MxK4ts8DPpYKBmEvBiII4fcbvmYGuNV7B2iPG2KDXAmGTsCeWaRPN1hANiWdsqG7s_7SJop4dg1nWAyzX
        - kind: bookmark
          row_index: 53
          has_previous: true
          token: A_BxKys8OGl8P9VQzIPOCAgyohvVfcvIYjiBNKI3yzKkjws0-lf38uTMS4wEmIDikNnWW7dL7JTR39fbFNJfXaFiuSxUwKuDemf-20NGGkb6f_IFW9B1RioKn-pkTSVfV9g6Y7E5_ExcmmgFyfs6zXCBTrfoA2UWZt9j-NAFI9o55NXs_hAJekEwgx78ShHTUNHM1CyPSTJmhIToqd2n9hwjnlK4d9URfYYAPfoIC8X-GULsMBiVN6I
        - kind: previous
          row_index: 49
          has_previous: true
          token: A_BxBqljIfBnv9NI3SZWfNXJNjhMxktTfWyAPEWZwbpgllmtpAAhqZrEzj2PaBnooIdYZk7fIIYor3x2642Myj7FnF-pkJUMrynhhiZHGKE7v2TXa_OlW-Aez9umszY1vC4iovSC-RhTbXqD-1Ke
        - kind: next
          row_index: 110
          has_previous: true
          token: A_Bxbn1GkNW83XyqGe46QDoJPLnIOAcDUtDx44aIvtIbd2y7C7_PqtcmCbAVfL5WQuKtTzCgLt-XMkfOaxtmixCtDcadPCho0R5sJmhcpyuER3vi9Y-vwU2zebr0U1UDw34FVD5clMspBhL-3d5mySbB-Q
        - kind: start_time bookmark
          row_index: 127
          has_previous: true
          token: A_Bx1tHsXzUyd3xIf2ZuNUsJYHayPY_DpijD8TIx-fiCWjQws4wRf7vBmzuWZMwdEU0iSD1m56RBqOf3NIqIvffvPk_qt1JMWUe9Ktip_qLieidDSazLrJCPwzNY6BxeYONSOD7Gb6fDEDnDHw
        - kind: start_time previous
          row_index: 123
          has_previous: true
          token: A_Bx4qjqJnSwCegBRwK3Yycv8Qkrzmi9aIaEo1_CWqReFNWGpVfgEp7PzLd7leB7AQJqXkyWHAmna8eimfPjwyFq6Srh1pkaze91cpD3GHv2b2UFiX2kH3RjYnasU1y1VM7NCTai6H9CQxDn_MOBcmU
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkDgqDhU3HRfXGGbXA3Msgx14H3WfNHojG7-my2LGDV5bb8KclRnVGg5L5YTQPBChSM3SWfJnGE0HbTWrlsI5Jk4rHCg_95Bnpe-VakJByKiwpyHQqWfgKp80-WL_4fcoYHpjHfegKHZPmZzQygKlN8aIxfRtg6Utja1OSFU9VfN0j1vCWMJd9O8JNw6QCWumxcQYXkMZHB6hSSvXnN-_XxcXypkSESlUkKLZqyK8lbGnJFNMAWqr7OqSTfMIsyYjLO0TmipH2oMdQi7sKsmQPQnXpXmUAArzG16LV6RrOlX-S3H826-YA7OOebw-nBNVhtNo5fIIupxRMSk_KYwL38tMLDNYw-tGi_Uf8SJJ7kvCHANcXYTQv1OOpLQHNtY59yg9u1sI1g3lqkTG0v7gubj5Lk6GQPcctFoQRHdx5mcoISgf1bRB8zILzgOoQgwIB2oHKNPCZwi952Dtl_xzV3QuqEjMjonQmSjexuBOrndSDErX5N0K0DF-G2j5NQYbtUjERGfWxzT8yJGC285dOPcKbyEBsvQ2ocwO7cH1uZJmPkth3qgmbNex6nIfoKTKYmTO_LlhRh3f7Rxb8BllPLtVCAtOfyA_145r7Q_rq0OLlL8Hm9mw78yzYc-1SbVvCNLkaunv3mh2SRep8CB_Itaqu6_zoWUiItTeF1H9VonZ2msH79SKX6bpOqH3oOrlOCkjYpjGcLeb3LDygF8M2BzD4aILlQfHR6xLVKBJsbENq42-iWwCgqQamNU6ABqKHXqse53sqJ7zzBmedW1OyjzjEIiirF8ZTjP2-b4pZzN6kPweo9b48ZxBhOKWAkYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: A_BxKqH-ye6Dhyyh3l0XadhVime4CRntOtEIyJk-hIwA_E6sUoTOlYSk3_Gay78l3saFT2o_SDtZHjYE1g-SGmPWt4xAhd_KVGhC-0TeFf5nuVxET6CB5eVm7Uf_a9Sfse___2s2HU2c7fs2sqWfhSIbcK30hHnLYofK-iWXlnq7AnsxAWYSZtROngph4F5YMKc0-mA5fJMm1cIA
        - kind: bookmark
          row_index: 182
          token: A_BxThoSiwFiDxHNBxN0bQ0TmoBZNcTAgiiYpcxcM3xgJtqdBKB3tEy03XqM5xzD6y8_zVjZ86-aLZkRCIckNJ8BX3LeNKSK4Oymsr2yLBYtyTATRfEewDR2UsUOY4AxDG_T9DnU7iBfQi2JsqwMvaKBWcSbbLygHP28FExuYGk0zmqJjCUH5ZvhuIWFf9DzRF2sYMg1tYEt2oKRKFZY24nith4
        - kind: next
          row_index: 380
          token: A_BxLaxIhwMn26kjeIG9aa_a9e2XqNxlG-QrV9rO8wdkH_MEBXCyueNnpzylsM2sJz_TIL2-qJkRO9IOepO4qNrvD7tRq7NllsYSdAFOM8bBtqoJSX-Lz2RqXizo5N-K72xs1rxzyM1XXl5gN8zxYZWndXk7SZlazR_pzkgR2lqK7kVQJ8nhI4nEOm8xGkVEPS6IAk-Ty6vE0k792CgfQwy6Otcv
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: A_BxRGqeI3KkMtSC_xIkhRmwsUKXOGeFLFG0Ljdbl4WJgA5kS84SrDWCQmK1ZICHp8zZgUZfte-ye6xMtF8NTTBZIADkSFUQLSdpDC_yAby9WSWHJ7MJe_8KgURg8pVvAXa0vmwfwSQE4KXmOXYw3om9VvS1A8QyItVZ1MENbBV3Dt1MKEMKzeP0U-OgBZJXDSHOL-NiX7Ngd2dO4rQkHxVHPJ_H4EIln28
        - kind: bookmark
          row_index: 182
          token: A_Bx0mYmwtgye3lRcc5cgi_vLLC_awaJ2hPRQl1WkIEzaX2AByhW86P7NxwlNxhi_zNKbAmUw5dGWA3G3_zaSjDP5oxepddabHyBgYjc2X8vzXJk2KTFbBUGClwRguzON_iqb_9Geeh3AlXbXIXxhj_RUPncn-NBVuYqygbwhiTOejVxEnjMetjcBVUdoMAOC4GESE5qcrVsG7BjnoaxZEXPNIADTFRbjKs1kxE8NreJX0x-vg0Nxo6h
        - kind: next
          row_index: 380
          token: A_BxZjYAOKs9IvrKthB_4teTo-gS3rhuoS5PcMJXWOWSA9h0kq2_MLQUwiQqlBjAL1BuEpR1TAA5P04ysnH2MxcoJxZHsUjJDSnplWd5fly80gYtGcVdjSHnqB2FG46sSFNXR1F3OE7EqHesvOW0BaxSz20xDkLX1V1d7iv3U8OapxIi1uCEGr1FOspuyki7-BBVCAgw_LxPDuMhT7i-jz7tj4Vs8XT2Il4OvmgN7XCJHLf4pg
        - kind: start_time bookmark
          row_index: 426
          has_previous: true
          token: A_BxiCVhgORxSu0HsjAx5wCqfGvRz_eE9gfaRpNd744CrfRiW102127s16kQhcp7-W0cpy0ughdVHsL1doM8szejvYgVgQ20Tg1d2XDXDLQLwdSnl38EZL7SrKsMZJMklt_cPL4EAKUvA8U947S-uSawhFGo_M9r-MVG9YILgyG460Qjx9FXtUOtfZKNviTA6qMdd5xO9qKiP_QwFIU
        - kind: start_time previous
          row_index: 422
          token: A_Bx3Hu4Nd0Y3HrKQlyZXdXNp3pMekmzvXhqgfjiku_ZYUlfvr62nD6GUNQgkLPf18Ed3yPEI3CL6xZdZ9Ock93MO2Qy8dhzaO3M9y1LyjO-m8d4CAN_tXhFyul_9kPmCP5_lLVyymMu60Q_ilBmY_gUvAKoih3_7KAnmW5T4miPiNZK1IyQO4QAz5hGSBA8gbcVh9JLA0Lc4v1lLzOiUjPTiXdmEsE
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxW6iJmpCG20TzdXq_DPxf54r4u0hykZiwefIKKjygjObwTtU218fkY23ThD8WEy6FapGxhkp_GnTsLVMLGkcUblDHEobdRbLAdVb22lvCi-xcN95ku0L8njAynQokKuqQJ7ftRdGfnfaTyAWikL6RFtZH9tgBbJVozE8AXJrKCLjLvk2t-9LeBrw-x_Bu-ulQQWtY5t-21R5_epRoxH73XWURPuU
        - kind: bookmark
          row_index: 182
          token: A_BxrXluKblUY-NRJgbg3SeT5tFWXA18VE9YjWVNOW6fMWNuEPUiMmA1OLr9yNomytAfecU46DBpzkQzmXvbvTG82TyLKHIa8xootvUss1Q1zpw6ow4d7cDY79SKtVkJmjNHo9dsV4MUAbeCB2bIr9oSpAb8lpTKTd3kiwji4_8yoCyRb7ROp5lEVno_VwKw8pStkcnOhwI8r5A-xZup0NWA14M5oRYx-Ud_DXyhBrCnJnLDMDXVIYrbwMEm3w
        - kind: next
          row_index: 380
          token: A_BxV_6tXaNkd32FBNoAOxzN0cge51CgEIc-ec23UdkIAtCqaO4-hdLsjhIHpKoXzcmeFAwfCPviAkn8ycoU6hntokSivLuE_lE1Rj0W_Wcd__qTLUYq8sPkCdQHoIhUHOutZA_EAHI87VPij1VFOnLG99ayskIpWrNDCaiRygDEHw1zojYn3JTklixRxZzCMHBwke1vi_PT7KXZHrCVr1ORfoCAmbbeZAQW2ly-vqZOvpUbxRARiQEP
        - kind: start_time bookmark
          row_index: 30
          token: A_BxzpX9r5eDpe2KMRUX3OLoRW-xcQBMXuMb17cO3puH1shgs3aZuelk8LvXOl4-5WW5h1V5nNrg221YBcFDugTWw7zODayF59Rlu79e7rnzWT43aCKVlZ2wrFtvyO3tSpqrE76_kNroNoaS98eaW2v5W26dPNeeNZt9GWfTKgiP1BcO79qAmG0LRPiWKOA-s8TrpJhp9M73rVhetTo
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxmRNh79lmV4sTDJVtPdCkKkLmINmH7oT3JCxnxySwssXHsg_Vu7VwNNnTli_zo34GLUOIkFjwj8mqRhEwnCSNNKnf8-_bjpRbd3AW7nvqD53o0l9v7_oBkGWNjv3l9We_Nh1GGYAg8RL6G7NpjODCgkb70drXdx0
        - kind: bookmark
          row_index: 52
          has_previous: true
          token: A_BxoFeT1mt5-dD-ovBVMW0vTDRktDHjxAGO_wNvfUPliqly-8v8v-BAog1ISstkOSFO1USjXld1mlhv23FA206U0Nxori7uo_9kgWEic2a17xo2vprCQ_ZyL8xyoduLnwaox4EuFn9jZjaAaZuY-7mt2KKFlR2z_n64mRrCd5b6J0AS_NEEn1xZHy30I2eNemY5vMxQz3VBivywCZMKeG3bUovFuat7GdKq4cHpQNrquXpP_E4G3QHU2cYxVsf_0aNe1lPzDslV
        - kind: previous
          row_index: 48
          has_previous: true
          token: A_Bx49R0mppKyq_xLnhH0TdAYrWE16Y6Q6Yafyxv0Fj1MCdDWUiPCvy61Ref4U--YVU1WkfsOaNBFFUjiHXziUsjbqRDrjI6HA-ei1u1xzQN2w7dsz5br_G41vyL393YJtXAnMcmNKbN-c4zFd_jHg
        - kind: next
          row_index: 110
          has_previous: true
          token: A_Bxqi0iJO2wUnaw_UXjr_tb4_u9SpmreUAEO9k6djcngVgzc4D74-kJrpLDZDtVkXw9QHzNe3DxiGKTyyflPnGbCm8HW6X7HkkpCxqgHVfI6QTsOQcFPjwHUBOwq9Oe_wEbBVh-rlNZcQpk2APhInvW7fU
        - kind: start_time bookmark
          row_index: 9
          has_previous: true
          token: A_Bx5dapD5X1EUfDVMlR152Hm98bxWGHhL1haJu1p2cyeSl9sEFg4-YMJAXwkEBUWB72FsIVua0dfExVDielsvzHtB_SecZQIJ4fvZQ15CjHL04EfnHuV_-ErqfNyw919GzXRiosYIJeLfnR1A
        - kind: start_time previous
          row_index: 5
          has_previous: true
          token: A_BxANNubxeb_v5YF5-BGnuB2OWDrHZSRzyfEj_SEbeAeasE92TizzEnNAR9xk0m8WlWEf5qrQswF9m4ZAxZq9Zoqe8Qi3hMxsLric1bYn58RrR_We8l0r_OcxEXDZt8M1GHtdfxxNww5-Y7NPv2quM
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwTylEO4GPznGWS_YkH-OZgXMTjGi9bDZBnfY3O4qv3xsf1POvAY6rKtkgNtyPBZcSKwNwRfChlSYxMfxruchrKQFR2IKIbHY3UVDbXmPcjr2bfa3Ymo0dZ9IS7j0IrrGH30675rXD5VpoQ4K8izV8_2ZzmJq5UfC4a2EFdCEBmLBvjdIWHoakVXGnRrinpaIlqxd--Ju1ROCGwiE6S0v4ahule82VNVe1SxtNGCxaQ4TIPgz9-PtuUwJfI5jM_miYJpSI7v6yHeZQDNlDPzyxmamjVEf-j5YyZD56PQ8UXGV4uU_34THjS0ycKn_hu9z3OjNQeW6YXY9UMV6nqhnhgrJ7kD7bcVLOQ0F8vDXYnqg8LZNOV2artN1bZqchOKGfZyOMl8jcrNPwyMyW7Pg2fYTl9U4fm5NxVxx8_8DyWdVFEEjepyHGO83j5NVvjXYux1eiUtkXgHiI1MLn7OmE4aENOVxwEN5VPjkyVQH1n40KeLu59mq7th-gFYioGaIrU-CVmEjNHLxhDIEIELChzTWCxvH-6dUI25wzCCrQfiVE9ulqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLyH01hIf0OOHSX1mu0TKgVrCCkqNaFfXA9tHcgvQXNjHD2qjGGj5Cjj4tgHrnEsMI2Zn3z5pWo_b9uav9hCdAyucWuC9zFmnlxVdWQN4pb3VktH4yEhR0o9mmnZYqKS
      tokens:
        - kind: next
          row_index: 4
          token: A_BxfK2akL_Fsdb9Kd4xlK5VOG1XB-9WA62Y9LxkJvQ9VxA0CFNkGUNdHPYphiZVWBv60sYv6OWsU0QP-tCYd3F1GRH-9dffpwLVZ--KOBlWhgdlqvxnBKw2C8PdB90rylSi5sQXLVvqydg1vhqAYZ2oovQJnl-ClUy45h1wKjlpu1XyE3V5OkOgyjEk0kQBJxboj18i1BTLhBsBQ5JyX0VetGt0CbQbfg64dKM_23a3qZHrAQE
        - kind: bookmark
          row_index: 148
          token: A_Bx6be1tVSVCwgMOV0hU8CfP8g2w-asL08CtVccqWKbRErisYaANzyS4zTlK8Pa1bp1rU2rD0fWuKP4HO08MoAZL9AiCjfSVz31suc-9cUyWE99_jj8DPQ6WdF-hxi9gebeA5JCJKKVxqswlyhiLVYTox-Z8lHH1m97ix51CbkLvU0ZwmYBkUOg0MkZB05YvXhSSrp1gjWCXMQVoxXauihx7Tk23zDDie78_R4epBF9k9lr10BMNtL1DnoRGqHDEscHmgPZnDxu7KqaRbsPHsd8JDzwil4svd2OEW1--GJ6NNxuJ449Hcfc23Ok9IQGmGvpgj_k0zEoJfHsngkNl_oxX7DP1FiDLmfhJq3lltcgL1pd2KfpCUrwbfb6gW_nKTV2Jv7rZCnFOS7-0QyY
        - kind: next
          row_index: 308
          token: A_Bx4L36R9E3X3ySlbUYfwANSpUaXQAsS-8Fh1JRKKNCtvX678VgKa1ZMEJGXYTB12gtkiNWuL5eAt49YU9tCEIGqMjXMnPoEyHLbwllAwBY0DD5NjubSwfcSa6SKdolJRfwDJn8HHP8OPZn1InjPTTIyacUOJiIJB1qD7pFjRA5Osc1JdXQ4B_Kn2US2T-700X8yg7fhpaiWCgTbdkfKfL2EVYbxHN0WkSBJoRd81zYm7GLHaxhXg
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          token: A_Bx0eB6xRNXumW06LdKEdEvWZONjp8k5VRHlQXBKbokRAGGmM8XPRLacGj_SCTClnY6H9LPOVpHbCqeCan8gfA3xN7tnY7cbYkaw1g3qJVPt5dSdp2SJtRdojrCdzai0y0a5CJeZAEyf7AMojmHXdOjoxp6mTo84-60gijtVmzmJbgRlUkgmnutjZnyGekjSFyrrR6yYPn1uWRgJJuOVVpewwx-a5ECXHlGgRq891oz7wB0d83-xj5R6KIp4mu9_rM10xg
        - kind: bookmark
          row_index: 148
          token: A_Bx15FTqqV_VwTi3Wgq3F2KBBALPGo5ZBgPm2pCKJjmFv0cEBKOg7y6ESc_bnV2Q_x3SoLufh6ZQSxnc4E1jKWsH2l4aTeORQt0z0TFrvs5kIMqznTefQ5-vlPNwqwV8rKjyaNIbRd6ycw7cluHJnCkYAQd2Lrf0AcCbwPC4fPlF8ixHmG4KQ63Zfo0t5iFtB_I4ifl00HrnlqQr3OA5VBbtjrv57TRsKBVI1SkjavSJwDNHDFaR0Bb_0DZUZYH6X7ER_nktXWdPvwfA8FVet7PE0idAMPAgwyFDTi1KJjfAbf8fxjdYJm1II5esGNAhkxlSPLhNWgn9oU-utF0lnu-4bnPkD9OyAdPm-kSeQgycfcMf7pGJ7_gqSc-UHpeBgzIZsmrywAh9R9XgTXH1Zcov40HXGYNmQImE8AA42dZDh0
        - kind: next
          row_index: 308
          token: A_BxkuC4c-Nboj2nGp5dJI2IAD4tnR0m7ixARHF30QT68df3KK5A8OxqP16xt8I8a0C_xRtGLJ3axJX3F_nPYjFecTgpjus-P5vrSeNdU-C7-6nZdmsd86nG6zmDJDkscjgM4cjWK79YQ8CGU0IeAfA0Byha8ql09uVe1vUbl6Q0wrPgQjCY5kCI_HylpBB3Tgt3qCHz89o2djaZWwW-nmu4VOE34_0yGScoHHhD-9YVDrIUDg2DRARejnMtC2n_A_-9m-oH9m6_
        - kind: start_time bookmark
          row_index: 359
          token: A_BxG0lk_Q5PtRY-Nnc57w3kPw9pxkhv01uR9nWsxH_tJv_iwSQJ4mvjLTOI210XNEa9ncosGI5RcyULj97UhrbfghRT3NfiQanE3xX3q0rjXPvNPnOJk--Yv-Gj3BA1ByUrJpKyZuNzg5TglnDXKXJGrQ8qmuZtgnagMJUXO4KFvm6BB24BxdSWDVGxXh6fa_OJpLL7Wj3DeqOnQ292CPKBAuBp6XddC0jwFTQm-rSFXSC5-Eh0rvCj7-sEoaR5f2aEH5k43M3G4ZL-ONiqeM5EnK6mdq6NQPhaif5eqjc9fub6w2wCi5SKLHVFYaaxTFzPis6xN9AKtaq1AZAYUMYlw6lJcI-QFT4NskmHl4ZpZ1rCJvwGLlIGwBHGZYoX2WhqtpcxPs1OSxvwC7vjWTQ2QII2kNQZtrv7eh_f-uXo8COd273U2jKIbns
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          token: A_BxakeVYfQGLvD6G992q04yqJwBoWA2GB5YjFhpMe-VGbAqZmmrNOUmKn5RpH2S_4h-8gYErp4ZpNObCpTM8lKhxvWz1Bae5jGue_f6eScgn6eTEB43mpWgsBib3zDz0g6bXJgsaagxtgl4YCaRg1P_IffrOvF7O5hElgNatjSmxCLlcKF1u9Zvm85LG25i95xN_qwWXemZxpOSsYVZ0vPr0JPFKQBHjVwh5zt0GqxGrgbRFtCxhtgE_5hM4oBtEKUPPCvt24Z5zYFF
        - kind: bookmark
          row_index: 148
          token: A_Bxcvq1XStUVPI9rCFdLkDnxd7HIzKqNUuAy_Ir2Ahn5JzrcypLIYFlVU9nh1NVESoM8HV9Jmq8g_T12GzzBJv1Zjuar_HMQAdAlqG6N3wM14OI3r6xLPBYxfEVgR3l4kzC6Bgz3sRkVG40UIZ0_Fi5YDn1mxCdN1gh3OBIc93hGwjRpF_K0Jk1CA19HEVOeyBhZc0fuBAjCBU8DoruSCyjtKm6SQMfVr8FihdDp_6-Gy3XvdBwyOvo09cuNaejSY3OI4hAPAL9ACFGElQRi-FdhwNKQUAkoB9iMqHmv9ANPW-MYiM1dzrHN4bvIGFhhevNpP5bAwZ0r6UHgKzOSEWiUM62_3sKLs4_xkU9Lfr5Q8hR7bP7GmYl7u9x6wPi9x72ilnOQq8fJ1pGr7G7lz8wmXdD2utLe1Q8ls76ZGnH13hIHJw
        - kind: next
          row_index: 308
          token: A_BxRjfRWe5kSSxuh6DVEzIeQuvf3FKT5pJzmHWnxJyUkk0--7Pp2FTyMxZPH26FzV2J1yYb6N7VfVGkKZ5cDXUK47J2H1EY9hkYLLABtMtO2vyrmYl5vsEKcVcdVwsZ544MLTvT4G9iW9kO1xookZIPAUyGobK4UGVkqPa72C5-DobaguJA0DSlp0WWaEELffxK-BHC8mm8mYseV8cWVlbslPvHJYaDTdApttF7zwzclpsmgfmdwYyiKCqE0NzF6k6x35-T4HEVAq-2-g
        - kind: start_time bookmark
          row_index: 11
          token: A_BxJyDoyPTNxDGScv0H7B5NpcZMPbhxwC26PlhI5D9407cx88sZvta6dle4viohxikDXzE_N_YnAPMwbZyyyzzEZPvQnCM6gKV_AhjGuuZHudaSr8rk9dZWZPZx7ivQpm0TWGk8AZWA5rPWzml44HIDb10f-MsXk8rAk0GaL7fJF6PzFnohcpK4HyCJD9UDqtWycFupnS-u3Ksilb3Lua9sx-2YjI7YhwOfQEwajFaQ_yMpN_ccs0JlhuNSRFzUME11yqBlT16N3jk62f6ug_cGuWvcnaJ7xMivzSFZxXWICNsH4tEyt6V0hgccAFN20WFxHip81p8aCPOc1c-QwJuaf5PIt_xFmds0w0NDh7JIstoeDL8LUe7v1BWnEkJbX5m6asYM
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: A_Bx1C0p9kLK1cN-Shk34iSg9q9HSjNq1nWZb5i0NhCDCUgRrk9IWoDaXzOfGfjntk4LZxu0cau_Rr1ZqvTJ_BLVaQQC01WAMad27MAu_JRwNb2ZAWSG2mIxhM_JvY1tM8IfzhVfN9G0SuWwa1-Q
        - kind: bookmark
          row_index: 2
          token: A_BxsPed880CFCLUVVLy928kzhOnL2E0XimBgnRrgqpjsNgO_psKhp2DWXt82HDyAndDFP-VYt63V1_S3WMPwGHh4VgQffRIg1hPFS9MTvC1YWkhAXgsffZTa5sdyYtglqB6PahgxHV9pabMMDAOmCn7nqF7yeEW5DKnVUpFnhMtgjQJcY9tT14gIrywojXtaRktTtxZqw9RW-frr1rSsDwAdlp7rGufLPovXBV6c_NBM4sZwCd1Fg
        - kind: next
          row_index: 5
          token: A_Bxeiwa5gpdLfIoebfo-TcfhGhsUkyfHTtI4PDs4YbHf65bCPAwpIq_Zp7gC48SdAlpW3Ni5z6gtSyIXfeiht_KrjzVSeHzCT9zaHuXFHflEA64mbOtRDJaeTCibip8Via7WTFjY4sXGsY6nyM
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7hht1ljIe-jm3yF0hmhe-OMAtY8z
      tokens:
        - kind: next
          row_index: 4
          token: A_BxSXGKgGdQQu0Vxb3f8btJF52rIJTS_xr97pKlAlSlWM6KDKTpnserALVOazZdjbOpGQqQZWVbteG1_9hbyNaBEH3F5TU1wdpdrFdryUqu1FnzGIH6Q1Nz7DDtNBXwFm4mE1L3nRX2we7VSuX_8uXUY5Mh2W7wGpNuTuXv_1sfNnZaBSAKdFFAZb20L5zYLQoJOi9mq-iy9nRbwtqwL6sH-tL7cSUKQhpMgEqgQ2a0qmZqIM2uatg
        - kind: bookmark
          row_index: 5
          token: A_Bx4n5dX33Ug58xxMU1JZsqOmhBhOQWvJ15dCIoxwHxthZ1x3Jijqu1-USUpeCdN59OQrnECtp5h-ijfE1gXlEHLlwFoN7MJdvkKr5m1DiY1uRgfs4A7FGrPGDhgd7n-ajBPsii_FutDcDuFqFarhKzMlWj_GPzU1_PqRKq8kndsmGRqL4FVVBQbBbzuOXdsioVLlX1AW9QZisy9YcJ-4kL2Bm1Ew1dJMMhvekMbaJJWynB9l0ifts8_W_MJZISpxoB3KAH58qwuv-XjA8r0TJsiYkTijU5CMO87uS10N6YeYGJZZGBSuuPFiaaROzPIb1f65F_MnrjlrwYM9bHLcp6SJutiyGow5ThREQ44OILTQRD-L_beGChIZ6ymdueWv3Hxzh1yCAf3fCf902KvckedVLueouMDf4
        - kind: next
          row_index: 11
          token: A_BxTJSmC6kVY8Z0sjv2MDG0YAz9kkLhNby9qM8lEYj3d-QEYoT0DvEu55w-iF4y44eAuPjCn_LK2ycWVzFvUIhTKmmNnDDYEPN2vyx_-Zm0iVOvVVcyDIEOmDAiwuc07qBm_ggSSbn6jTPD1eVN2-Wzximvzd740B7a7F8ziD1VmFp0sLQi-me5JEIGT9ovRE-lGiak_tVY0KmsW7MrlIAuk1B2Bl31ltvu-lYo4WObDQ
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: A_BxyPtIHrpBJfWT7Iin5U69obpQpLPR9eae9LIxklxcSkECZPepToDdh_56uEu2k3uX-mVF7Rqfxr5lj8LEeagJ5EZmWLlwztaSzK2tkwPD53H5QNuurrg776kFeqq1LWGHFDvneRRGdi0uX6BoQ7RZYGRhwFWd93D-Wso3zyACZpFBfBTlA72ehee5s0If1LUc_Xk8tBgtf0J5YEGcvwcXylJ_Y3aZg797xy-_bI7uO5vpyvdUfXfT1QVhQh4-GMChF9SVDg
        - kind: bookmark
          row_index: 5
          token: A_BxI2oGvevlWcGGUKGmC8sapSBRFAzgYP68yoMwajoo__2Btuc9fd7yiGnCoLdLFgRFKAm7uBtItWD-axAEMHTranY48SO04CzkC3Ym08qfVgd_6zfz3F9cYt_fSVhHthMAtZX0dsSni1233XtylnM32wOkG8dWQad3N2ndrDWbCulzY_LBUdzvmbmyxdglg_8Y5L5c8btaj8lmKL9w8zEot_vAdk9qhoVIGmV-k9NPHmW3Ks1egjyk3D-TTRLbXPLlVbUIL-Ti4YCyPx2njQU5ozcpdhtdTGb6LJ0zY6ZVN21PpH4N3s7b_6LMrUKEys0LQMKodZ9sX17PGQZ5zdqtyky8XxyVlcLMlpGvYBWMCELjbDvTJZk6L4sQFb8LTHAdBRGwssTcukC64fYnL1VLh99kJapcmaOzj1InmxctrECCN73JEl-I0Q
        - kind: next
          row_index: 11
          token: A_Bx3uVQL4m76-tu9tZsEmLYKg6yo-Ca3yuF16Ipi5qeA7bxjGLjgkDWgGV0V_uIWPkw4Vr4tv-d6K320LV0ik9KWL3jVRwGzPGzFeJqSHCNKde5x7M5FOo0DH196tgPnVozsSv4Aq_P86UPzVz5QYwBMjMwXzr-iHYnn3LEDy-T7HbkSOvhRKezLk21tvJ_h9PQujLsBoay39NcRXRWqqKZ-Cl7Ika2ywEXNwNEaRaj5aHPiGVjt8sHieVZRl3uymn9Sr7rjXwC3ZT6Jhdx4jChjedIhYktY3vroodFhNu9qZ9P0o87hp73D8eeNEMJpA
        - kind: start_time bookmark
          row_index: 13
          token: A_Bx3zb-JnydAC-02Zvxqnv3XdTS8tHFk0OT7eU_x5zYz__tTcsD7PEt59FjiwX6lGp-BgLUNxBDdKTPshB-nBbWUX8TSivdcZdRjZWPjD4T_2fyfaXXGpQ2blww5Nc6g7LUGnar9xkDKaEL9O33nVT-egKia_JfDqoS_d8uI_UU59AJbuSKTz69X6qwNmnNxhA8QUB9LsS379-hzU9Z9CX_13Cb6x11BFvECOBSzNf1sYIt1FWvgLgKfbk-abN82gpvkNRV5U_jqFZR_UBW42hF-oJVuStG90smh264jOaJyRcO1vDiOotOcugacSEHEq-5W-lKCvF968lF7vihX_RbzVwc_1S9EziEVBJ8QoOxp6BYIYZZvn-P4byZoTB7YNfuM1wawBZt1Br1wKy1rMLJIRrv52PgeG2zR2eM2HK2PLIfa1IGGtd5kdwrRRL93j8qw1pSe4rILQ
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          token: A_BxQ-pqdkl4e91eUcQRtNhzm70M6z2EiJDF1--3LJUI4BI-YhngKIxkDzUsvkBXzWzInDrheTPzdb7eaY1qJqQfQeAm_JtzW-tMFlp9m7hLQVQrLvtx1YpxD3J_Pzl724zr0lMbqU1JxemzjuCrMeEmqR1yspZyiXbGUe8zELyOJyhfuuGNeBAz4QtfVsUVL0OGbs-8YIMSfVP1Uks7zLvVGKzxEfUfZ8A1Q-U0qjZ9Nv5DXRhEzLmgDS70QJsTHUvLBtSgVQ
        - kind: bookmark
          row_index: 5
          token: A_BxOjEe-DzXIJybp6lNXHHetGi_3sHLLnibYpBCMPKXYTb2A0tmKPLJlhilUTigRyiQl3VYdzd7WRHQSW-6_edhSFuo2P5sKSSVFQMgzgohKth4AtLrgduZ_uT_zJCOe2Ke18XbFNWCo4A16_Z_TUZi2-u0vliDYZHJXbGfhI25Nq3QtNByXq6frtLM8Wt0vIN6s3n9rsdHZf1TKvnwgRo4-imktyq03epCBtoE0J1N9JissZbDe47q5QUWG_0_nC3fQ2GgEsa3ZMD1dzQ4YuvKHTvYlEhDiihZkdXXKt8BCRFVwxqNc66eY5bO5CGLqrSZQ4Y7X9jWl2da3VkqbEiD8P8RM73OIjyLqv4Gn5MEGWz_hBTgPNKva-LveNFafK0K1Sdo1SzgIT1MSXAdLkCIhdObmfkqGRoVuMby0B_zx2J23IGg-t0Q_88
        - kind: next
          row_index: 11
          token: A_Bx7Ktu3jCFZMA_i7LBt0SF-DZoihNAzPwmUmx2ilquA1C0ZQ-Gc199paRjRH-TzqVCPp6oRa8MUpVpSHn5I914SdzDKoEFYnFWk3ocb2c7vJsi5iigxpK5w7Sgh7UZpU4awBd5dRnqeYHnfNKZHgGwPJnU8--31CBoZfkn93ITUUuAri5APAWyDfVqd3yPyTlk31p0SG2-EKuFki9W6ZBi56ImcPkqiSNTCtsAbJ1vYhhF3fc3nPXA6VZpr8u8ArhKq6F478UqWExZLXCqX-cNTCX6vqp-XTiveVOTOjEtJMH-fzp_EDR1cLpqDXCrWw
        - kind: start_time bookmark
          row_index: 1
          token: A_BxaTW8pLqXY_GBPTe2kagLPspGAnuqx6WIZe5EYzdHU0Bb0BTS9TNIl8lQ65HzrssvJcNvENCz6WSt2tXH5t0pH-kl8OPCpQWDZ0mArBo5pzgyuc-cu4EN93pTJaNp-a8CCGzh-CoiBDO5Sk3h1TeiT8SXDqvK7cGJpwBTwJtspJpz018zMuaWaTj1bC2d0gq5Jy9LUH3C1I7J8Y4NP6Ar2Wd2l8XPFi6x2V4ce_R9GP9e4AVLHWBvv1Uqrh61BBf0a4tj6gzohITKW66L6qd2t6lyuurtQAIeCLysR_uRnNKP0gnp9KdT4LIYRosRCEBuePnRYM8RSkwzT2wRarMR3HVg2pSY_KYeQ2aETTWseM9aDPInCk2G1CLRU_Xna-pYkyRDNzc_zasOz_eB
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_Bx34tmWzSOD3JPfB7VNK7kkNcDowPOWRJeUzMSf3hvgsqP8f5-V7YqrXthleN7IgdT_oe8hJXENUerClO3dfh57bPGjn7Yol4XhtiY3sTSyceNww1euYprLVrk_xgy93H_oeaDPjlaoEk5tRN_bgWMWqCa-Q3j_rM
        - kind: bookmark
          row_index: 64
          has_previous: true
          token: A_Bx4SOrBvpiJJh1wlCNeAkLzpVkBfa8N1Ghm9RTAx4MbLxEdX3qEB0FSWsDT1pFhU1b2q_MNLuX8dkBro_P8ic35Kx0Ed5hmGRcK5297-9CQx3q1vP8ay5fLpjTYCZF9yAfGr-gg9aXrbzEQOXZwGB2Rkc
        - kind: previous
          row_index: 60
          has_previous: true
          token: A_BxDJ5NEZ2_9Y2hc0SCp5hob987Adw0RsWrl1pGe6Yd7ARVTkxNPWi1gXNyRl9CvyZcwWVpj8KEJUpSze6JUNZ3ossdTHjBBMutJq0qptsxdmVxVszNtxM2iaHj_1VlmzFc45rLurNK_d7qCsTvxISl
        - kind: next
          row_index: 134
          has_previous: true
          token: A_BxiZZjDx_8JNp_y912_71QUryCiGo-EGoCtgBXfV0PW1xeeeZ1N6hRQFk87jOiQODixy7IAioxil2eFhYRHrtUc4m7CNummMZnmRFoVeiSfQBfguCsw3Irix7b9_LzXSNZVQ_A8I_HpnC_FjCSuyMpoMnM
        - kind: start_time bookmark
          row_index: 46
          has_previous: true
          token: A_BxNkYSL-hDNSnortRc5p-fdtQGL9890KH4ZPxOtPBSjHJdpG2De2WUtbhcOT344LWTEhXAdan9fsQrbI5bK_UY6IYp1RoAXfepICBILrUYnYzCDlP_khDAWjd4cpoL_2UDjNIGDT6HvJG4b_08
        - kind: start_time previous
          row_index: 42
          has_previous: true
          token: A_BxE4kcSO3CzfQuEmDwEAgfbwMbVUjKG6XAvT4AFyO5DMtFTws8yewD-Qi_2hNS1vwyGeGCvnEal21XSEfrnYLR0zKw6snYzZAUDNG_Uukt6PMwg3GGnAnMaJjgbKCADZXfVO-sjsKYR0PdSE4T_YhH1g
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnzOZCcWACewoQDj3Pu6Nb5j7W3xXKmdcc7TcScwYqA3cUXJ4sXqfyJm0tzcjnCG7kJB_-6FSCXGoD6XJQm1OSwB0F_0JwZlc814N_Z5a85aySoJtCkPPQufy17xzQXPele2GyCpKVJ2HnJchJxtff32QblTFcHSdXlVAJk4YhI1zUVgumRIqxxSAuZxgecwaLryBmX8BxhlZQrR5_gGUU2KvwiVHm6RbMcPw1vISxH7HfmTR9IBLwmGC3EbNGhnS-zI0Y4BDYIsWlECU0n30ia6k6APcgDAnnuHyIjsuaARuBM-mU-ADuWR5EFHpcs1MVag2ybiekx90j1x-7IPbhRp_9k5X9qypxZUcNw3WYn7DpbL_A33zXgoN3iy5eVnwTxCoid4aTNwFfJFSkltBiDa4GOyRj6lO--97U_Eki-7RiDEwsCgo3HxzENuFHUZqRHYQTVyaUTDdZMR3KpJR7MVVSqAICPlfkJ89e30DJFtfB9JYIn9b7eHCXu0pQj5jLAjnptFYndlccpALlLZenI16YO8S3uil4pdenJRqoK7TCMV3BFAMJZhaWLx9X5Ndp2WJ_Idv746W2CiwNRjsYtO5rOhW9yb3pewNS2mGO9oGJ9qyTSeJxvi2Z_-5lF47UzpTwFIt78IoqKOECmS8r8Bh1z4EhzF7ewC3FCwDX9fX4mD5KlZ8PQxtPsw7d3EQrkckIhBAPDvZKPRXm3Blx1SiTcxL1KdKGFmLgigNu4Cux-WyIxAj_gqD7mbO-BplB_xSwzXTfzXzHwog37fO-8wrbU5t3EgsA7hG--kZH3cNt34zIM3PZ7oNpgzn0QNXmEKIapk64wuypQfVB4o2T02MB2uv3u_RzdZgzinlRUK9xCNQSsXbhkKw3MqYL_RLH1H76kxYSdeJQlHo27oL_4njaYLo0I8ee7yqqGFNZHOtewvfq4FG0UlVOswIU8cSRCcxHgKLrcGF0fzmC8ycM1Eosq6FGdrtvMkNKbV66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1
      tokens:
        - kind: next
          row_index: 4
          token: A_BxUgN3Q1O_qJCfB-avujrT-82JCZtqEhOe-IFXk5zKnakdpJB-RNsNQzv6XFmAs75XX-3IuthS-pZyWK1bgfyMObVcGyj3rRM3EN8_jsaD042ygmmCc4OU8w9VswlgeEcS2eiDmTYqIBtx0x-r3Z0f216NON-JyFlxRQxKbWELZBszNJhh8vf-ZIhVunynn6YqgXGvfLVJU5l2uje8-LH4iDkG_9Mkfg
        - kind: bookmark
          row_index: 210
          token: A_BxQfHbeEszx-ZZdDkdf3eOv74n677ilH5ypkEPbXJIw4jgzigGjlsXYnWiLh0yT89MM9mvILm-rlQTBG_A6Rv-eVe6HCxSvoEmtzeyAXqS_EAT-WyhMYhA72V8CPvoqhqjl2X-SFSKgp7Tb_N0ll5KKVzwdNzm7AcX37MIGNk_sr8nHB6v2ggZ2ltzRbgU81igzMk5yGLzA81jv76vqlMjZb56J6D2bzNSbc48Hlri
        - kind: next
          row_index: 439
          token: A_BxVlaPdvbv4DiHuCGenYxSTfM1qMPSzUORTD40koHyRLyTkF9nltSJaBb3c8X9vCcwnkvg5lGos2n4uk8-NJFErVhYgJV5u8q7uG_J-93MIg2oKPSZFNyQDTy6sbOS0NI47VGvMCmbCBPRkL06QYvmUsSTeshP_PCzGxC8nsYCEiV0AfvOG1D9ez1lk1DsfCmGcUUM5MXYMzfm4A0Hu5ydiAoaIdVv1QTY9SI1Qx73BHzroahN7mw
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_Bxtqu1GuA2F_ekrhrq_Ort0UEvK0GshurIMyqXS4PfsyJ5GssN3o12-KhOM7kvJkgAqmDQ5zOAklazMjfyIJf8BhDZeOvvYUHA6g9U5q6Cn4-_gvevPVU2d7ZWlXog9Dfp3I3AZSpyHarMqop2v9G7Wh7q9BdOJ9PaXntqWRsu1f6rahoQayBiRfHsNgFSZ9XAezRNV--Qt0tGCzX_Vbv7NysfrcmKLN2S5dXBFXogbg
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: A_Bx6VujIEF_1gyMSSPm85S5YwSQ9QF-S5tOEgDgLh-ZpWH9nPwgoKllvrsmUN_tevlmPjzo3qSl8FGN-vXgCDpsG9k4443nNL0CDfTjfU-2V7b7yNcaB6tsfhwwKolG4x9KKkomckUfI630ruIUNQ7FGT7tgaClcualVDpEh4IpJW_fwzCzXjpgGTxsNhQMTzwx6Db2WIQQxIMqLtlEYlua6IuyAqiNZUUXPke5yni8lkJ8PMQ
        - kind: previous
          row_index: 206
          has_previous: true
          token: A_BxY_rAHnBfqu_0IAtVD4XEb1xgN_KOX_5PwSsAaej2XzJQz7Kd5vvrf5hW4QH36Ad9389BzCWKW-ufJuEajMT_TD9iLUghDJX_pDlh7O0KzJtJUMQkryI_IrJ4_KewHieB2GqdjVb3edR7yxiRJ5JrlVKSZ93Iwt-BIt9NElJxvQ88A6vW_n292X-Sas8D4bD-89wINgDvHUcdLRmQT-uqfTazq26EcMxjdpTN
        - kind: next
          row_index: 439
          has_previous: true
          token: A_Bxw1YiDYfjvFkKgW2CXacPrWYmoxvF_ZiBU7pVo35936FGfsdV0t9DL8NaslDZtN23EFT4EYEpi3LStRa0vJKwqDAAn8GY9uhP9qYu6KAP9jhjIHFqIuNvCqi8PuBJ9GyBQM9SK4dJ2oudzF33QBWVM3MGw4NbULFlA28ROOOaSLam21AtpUm_ASBgUxPSXhl2qYqv7NCfFTweTrjgAvoFPPzoO5tbXvuW6OOaOh1frKF-q3wcdHDbNRDFFK-BuERvjumVdIOWJY-93Pz2KQ
        - kind: start_time bookmark
          row_index: 354
          has_previous: true
          token: A_BxQ8WunVbFiwhoP8miNxfJSP6tT0OC9MIdXv-Ja2xphOLqEw3Oc9y5quAZCe68kZsu0vpVYRhrN7uCWpIO_a7lXWyfm6LtwuJUFvuC68SMN4Z2NtpyTv8NISf6cimpPFQg9RPEh5W2zvOIprjGYUGyZMBzfyMeK2B8H_4BiZbgsRKtWSqzTyCWD2cj7fxD0_8UkfTupwy1jkS0p_Tv-yU6636YyBI
        - kind: start_time previous
          row_index: 350
          has_previous: true
          token: A_BxEf8YUcumEr3_en7NORe2SNEdkwsWqZxfuue9BOQeRnub4_Rx-OTS013p_9PWmoRX9YHMgNLUiZr-ANTesrh3JHnzAq0XZC1I4eArL16TVbX_Jub5Y8j-IMTRlm2dLfn7rfEQvdcDHxoNExQSUfZJCCuvQG5cuXhMtcKerLnRGEMPoNjNDi-BuewSGduxWmFMWULT7qzc1ELHhwpuKHKOXG6cifQ8mJYXyZ3OtPE
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_Bx_SFeicKicsfuaUZGHU5n92QDNVc9eaRX3LDIKYt_N3-nIdA8p2pWOwX3jfq1Jjj-yB7gt3q9pF2qsjHYT-CkVy0S3Ahzxh83uEv41mQrz_34XtniOetv9FCDzVDamcfj55xwomP2VXZZwntfDloMCube6YleadGcSvrxVRRm5lO8p2yLjwPBn814DnszDHpNdANQlDLflAf_eell6mrP5aBV6enGJQumKLlTKNxM
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: A_BxP0LYoqPLyZzB18BIkDpq_9O1Mfz6TunKgY45VLmj7-1-tXMb7tQoe2mtBfEIk2_YIxW4ZzKx7898-iEOlRH3UCZUkb44P1LCam1lSb7nMTi_rHXoh0lnZ7tWSo1Zll0X0h1fS-Tez3jhu0NavwRrMOzMyZVesNgYi9lOYtDVjYqw73hndCTk7tdQg8NgeZJieBcaiOUZaBnNj000QI1EFUvbpe0lP0lBkbUVw55M8qt19CnsRdDPLU-6r012CvdsuCNCf3QAQrH7QzzkgHZpOYDwTh8Vrw
        - kind: previous
          row_index: 206
          has_previous: true
          token: A_Bx5gnaxMEYDLd1i1uR91KYe-qSv2jg1UpH4CC6eQWl3n5MPUBxAavxfZW-fF7rJHZSHMsxqJAwTeoBVfEAa5JvDYGVfSbkeH9qfRP08Vp_AvEAq6m7kJAksADZWDGNmq5FeSKbgNawIPXcCWOinK2zlZumTDc4oJpzTOy-OrGL55HNZJlP2qFmZfGSSda_Btsjuh4K2oqmGSNj1PhXHs1FySi8LbjuMGBFqIJs
        - kind: next
          row_index: 439
          has_previous: true
          token: A_BxvDitdtQpmDv6NpNAorf0BGfCKZ2odLhOyNUZ-3UBaTNNTqSK-lZ_tQ7dcVunDNVR0QNQUIEc5VYsF85X86U5ADA8ryQpnNhEOPim5mcU5VhpjWbi1Z5sC6neZfvII10DkiSXh13BqJWpoqOaj9yTVIGDcBl0_NFedxJfUlPnovHrRVOK7K7zPy83H4FoOc_mu87t6fCajRmHK3q4kFFJ96UMaGFaGLH1Sg
        - kind: start_time bookmark
          row_index: 173
          has_previous: true
          token: A_Bxn1RhwPuxaTfGyKUrOagsKYr7_g-0k8bj2q1raOkxtMR9hR02Cm76W51L1Vl8ARdYITeBpknHpJPZLrhWHNgjhKYnu752lplxupxbzwmn4TeF_kCTh214DxC5ttGi-Riq8GyYGDrRmwfZ-3EsFCU9SsMD_ncscJeOxbQBcvtE2u3AejPTgtK1vsTIXM8x9rvqKFfxmcRUb_tOQ2hIoX479AMIQKw
        - kind: start_time previous
          row_index: 169
          has_previous: true
          token: A_BxqixLXBX1nsUQ3ew0hnPofJOPXk_Pbnvh3OMsvJgjl4XYClnKqBS9dtYmCnSimPEQmK9bhwcQGU4mj3JE-6s4iPwk4FDUoqwc9oI7VAJCj3yaCVsoBDh__ZUe1DezVtWACC564D9byKTM8kEWaVCxVFTGyi0elm3pgf1UW-ZcSxooZ1GCm9rc1C1zZXh4i3JvZV2GVVf3AD0jlLOd36sVlWI9ribX57wccTI
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: A_Bxqn3gtzvfl_5-ovaGnGzSU8PlSYjd23TMakLwx1ILrnL4KZqisj_HXvOQDQE6s8drTI2VBUC3YMUk95V2ll__IiDAgSRXtpAp9pA0MBhuvrBD1GTOH1MCmpoS_edcfWB9D8g5
        - kind: bookmark
          row_index: 56
          token: A_Bxo1CW55GVeVaUkNssxPAxljP1ICa7ntJ1T434v34HavbU7VjskAH_VvOcQ5_g0E-x224EZsNdbZmDZhQt6hCtJJzEdHli4tT4gETWmShrblu_nOQ_fwbwIgYmrHU9uMuoe8WxvpDZftSPYaA4XAtw9xfsjaMUJWGxcJwChbc80vsr864Y5SvNjbqP9uqORa7YXPLTQNK2rAU1NT1yqxPfoBeDb2t2kDsbfF9kfyaWgV9f8SB41NtLXJsxZR3KlGgSLuxJlw_ofW27HOEuzahwk0eu80PV6B7DD0lrjE_Wj5PTxvE_jyyeb-Be2n_5pBf99wYJQnOW
        - kind: next
          row_index: 118
          token: A_Bxf_tv_DqjyMgEoNrOzFCnvGn8qNRcifepbzaA0dTCDeZgfoJuDj8SjZ-zaWVBSF5WCDHm7uEovURdHubsBRzbFbO6jmv10alCNWKwB24Ak48fgVCBMuQu1WX6oakzwHueg0AxPZ2wnTLkFy7JIkmJ3XcDw2tl-2q0IvCaKPP7
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0KfXwa-CzYhHR5wkdFSixy3WPGo3gj7OczVxEgmTLFvgvshbXZb_ffmMPu5mswL2RnJobLe3rAA776fQutdJkThCzKpKWnYOaUqV6tRwaffccvWUAag4NAcwY-hVJJDjd1Vs0w44iI9DaQbfSno8VH_nPj-jRMWblBJ2t4khi335lQreGfXiB8o9quzqCUcl7WORycAdQCY3WgwKAjTsUDJ7EzzhlwifO-nvcp735brTPPO4hIyWc77E9GAfO6gwCBEBEEVhuEJYoV4spIzn_nIgECXgHvn_oJL1S_Ia2YF3HhJwiNj0D381Bhi5eJcauh7_73fyEmu5-ctexBAQ46YDkiivB1-205MrbIad9jiNM0r8TYJz96BXWuMAeb83VhZh7R0xxdBiXOSQkRs_iqD-ADljMY-fU-WqaqrE9veIp3ytAKiTJ0-hJD_x-9beH5sYPpl2a2h7-eHTY4zGI913cfvvZBKRXKMIn7mm3J7gvbm4JwzcFWstsPpJZ4ZOJWfxrdzgH-eQdFbfw_gEaVTC1viVhsaiRiB4WaN8WxcB-fDGhbjr8eVFNtcvAkCQrEVG28b7vFCzqh5jiKwX2iJY_3d6o9mDbxLbRmJ3DH9QMbLvs-QxwnfeQtkLjwsK4c1mUcsOIRCSK_cwWlLDiMcAQkNOF_XpUAfmNZHgev5sdYSUrB5J5bezhFrLLpgQjF94F4teda8HVc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: A_BxwkjwYnTTNZCy3KhkosEoStUkrL0i-XUzVQObgf_hmklRfoiKiGILgL_Ko9CpBAbWIhhm33fVI56oaPj9WS8p8rHqnq001L0yL7iHa-nScBLx_GZyzwtcl5sxVBGdsgynqLGH31nUbfeZjtqzAqUxFraKzZ2-ipHTbCu6ymXh_GwuDu6KCAfFDLGLwfQnTAaTjTy7BkUUjENOc4IfM77rQby17wN2hksEHPlMYpCRxK1jXjH41l_R_3tZLA
        - kind: bookmark
          row_index: 150
          token: A_Bxe7-iF9KDdazez-2pjg4tGf820IqQeOEVdkbFzQoa_wytoZRtrPI7M5DtToA3aHfr5aysn69WDKziL3beudiwk-oPip2ZtURxOkiDnd9-PtxUySUoLtKOQq_XeiaIFCgogVHJ0j1mBSdw-jwKUvqTIOPdXU6DUaTsSIBTHPbLJl_HM7lD7mnVi7jFbgru5f1FDMb-VPIvfxcfhHB1Mxyd6r4L7NnvLiZWRR2Sumo7y5IEVXXaca2TMbZSHkawCuGst1ujNU6DqkPGqCpUxVOwjF0aaCGNyIDUZuFfmmo8Q7ZnQ5u-1X5vX_S6epIM0LH6aIfd7wqndJRcU3m1jwOADDBaPs4rbMF6ZiXaVqoO3S8
        - kind: next
          row_index: 313
          token: A_BxZPTrFTfgX7EBvUAtMyW-zTewLL3Qn1SCqy_cDkt4hNBXctS7CNgfiFiBh_Fea9D5sEjGJmjFOUUnJ58AYKaSutkPJAzAJmMNJOGl5P1lBTM9Z9guye69qyekX1J2drwLckifFCU2FVe3d4qoJ-5-cwOyO4nTC0KNXeAFHi6XCIx5tXhlfKYP7yzAaR8A62Y6Gf_ktK5thI3HrTU0pRByMfI86om7xaiZvCCbcOW3GlcGF9Ty0WzklglOdsTEWmWWGkWldEssQbchxh4XH9mNlNyNje4BFZz-Ug
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxAv7FzGHw1d3h7RbniLaJjgCEmCg-o7rRRL3SOMDMiNH9HbiAnMnWNfzayBRol0upMmxgcK0aDw0VUUDREW8Sy39hGQoQAFCP3GWZ-UP_1U99QJNX16HMc88Cl4MnYHSfNaNAJe9x4f6RKvgpJ_1QPK-eBV5qSVdyBMJ2hXD61C3bNiWkU2WoZtTJVefVAuOVwVd20RmegLdtHTYZk1_vsZMqJm6veVhCHQoha96bHKqjsBxwELWcm8O_YTe3Oo9GY8Kcx5FsNlqkmVI
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: A_BxlM_Dq0tM4X81hFR3o_bbf4gnW2sMHGfxwrKzaiAQMLPr_PtEu1OlrSz-8SD9ufhYnqys8118zVDIJoNKiUnetxGlWIJtZCT9gU4CiAT5gd9LwWTY8RCpgO6PB7u9B2cMZW8DuhW_Bdv8k2qYMDQOInWkAXLU03MLYJ6Z-Cu6KsqDlqkh1N50m9bIHs-K6STDGApY3ZzOiv0LURq4xi_IarF60jqDG-QlssmMOafXDUu6F2Df3-SrDRUgBdqsoMjUwQYYXyjkoecotTaThryfXBO8b0HNHGqG4Aj64KeErkE_APJnmwgU-k8pv9wGrc8Cel3iYDOLFZ9I-9hMv7yh8ssUeK7z290f4Jjp0D9MtDkgMbG7zSMcrUHO5MqaCyYq5eiL4Xm0TaU9FofYcHyhbw5dVjQMOD9hbyXgzt35
        - kind: previous
          row_index: 146
          has_previous: true
          token: A_BxLTBNMKIcSEBfBa1j9X1EPNDtcW2xfFRlxXB9i4jop6rA-BOjvcD52qTE-8o1dzzX3UsBDMRtDZrsl6b3X8I9Lbvkugp8LZTIPvLydlT2yh22CtO6t5X0quxuRagsI1BHKEqppI3MDqdKp86_1crQEFjQ6tzmsuPMSnQZWyPEuyYahlrz48mT1E6EODPW9RbYakHAnchnz4iO4DjLuVTfY75BNELD10vvWk2cIYP6Lv2kLBPEv2Ac8Mwp
        - kind: next
          row_index: 313
          has_previous: true
          token: A_Bxeyd2iXq_aTtOctl4_K8_FK7QNLMLWPUA-sJ5zD_kXIb8dewL313fFDO70YRvPnrvQkVhQ27qzo3K_YWqgwe9G0uPVTzYykRJM99FNbMT8PfHoD1mhlCG-QjxqB3J7wCd7PMLTGRb1ugOuOGy0oUyiH65ZQXqYufBVj8FTZacEfdV-TKIOcr3SiIb4NZaZ1AXX_1hpigxm_Qw0P96m_fd05BrVYK-xuZkTMAwnkUWxg8bCan13QFpLoe0LgTw_Ghz5qRe_zoW-_pt69aIt9UOiQQfoI2auJvdJ_eFgV3YDxs
        - kind: start_time bookmark
          row_index: 253
          has_previous: true
          token: A_BxJa4epOLB6wRHUsgwrlTWvwXLz3jPUCS-orYJV4niOqQoB-fO3D4NC-lsMDkeYy3MKFO3ODMBdGVl7QCsyRsaFqa2cW6w9m78oxvwO-aDZ5B2WLylU8pyvNhdygt6NYusyJDwsPdNQjXUxQdalMStkYOnngfEQvBNW0x6zavMmEcYZg--32NCVAeUOC7u3j0ohF2sF4aKUtRkzjMnOlcf5LwwyydWbqPL_XMLflUS3ntuu6_2qZ2XnOvvJjB4pi9bxa8De7lxS3fnFwm8lPcxp_k_XKmt8Y9ty5e4AMFfN1-XQFxaA8kxHv0bMcsdOa-FXmxKkurV3PsA8NMMAxIDNS86XCNnz2PX1E9q7IPY9xuuHJRUG3cW8ye2hhMqCQi8yaAyqg03-NJhQ2BjrMBnT0IInmej7ZgVhmLonA5CR38BLC7EX2DMVZD76R-IWfK4o6Q5FwyI-35w
        - kind: start_time previous
          row_index: 249
          has_previous: true
          token: A_BxoJ46Y3DauJhsdQr3C5DZTFc64DFH460XcuaHbYiVYQg_Uhh1LyW3QfbrzZTeRiRjWpK4HDaa-sczknhQpB1P9Zs7A8RdSzOoAW0Xv0VwUXeBZIHJb1A7eedWuaVYtiRcEFyNYlVMVk0HTL3Pr1SU47et6UVaX4hP6qiHQ5HCnTscTdtm4ajRWNR2tPNw1U4j0kRLSj4aTDXg6W2MOlcj5UrDMvcbljCu63Isyfi6fQZrJ7WWeOUtaGjW4f4
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxjR97beOZtbzoGT3n1Z0ZI9ORFKYXnAbSFdF_FvWC_9Cddgks8ijiguJir63EKQEHNtawVkSLPusNp9cavnXD2dizvMUw4UwP1IDS9DYzLEvAB65PZPLJ3n61WYhO7x9PpI_7UwssiZ2aMAKrB-D0jJDam3LVVAMDGiAnptIkOkJZlzerrxtbS5xhmbmjCNhL6_ONcWs8O1pFH8VNn4I_px59s8J1KAsmRjwRb4s9wXuV2eqrA4hTZjE6s1x0ds8Lqt-EFzmWD5fTn6kGZdEW80IwJus
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: A_Bx9D2Pmx-8Qjtb3ltLOM2c2rjNQps8EcvkreRJXvdKl0qr25vPp0lMiHtI9jqdd_b6azVQM6QJRkmoiBsX7cwvgUXWfmyFuxBn0mSNnbuscLJBAiPIQDmEq1U5BqGFnqeYHAGY1jKM10fGqlAZXDwTv_Oovg3uZPSENmD4N9Xfrqw--x0aCa5bwvkmTEeLaJFrFHHFIk4_NmQM_SI7_Ixb1inmOdxKRZJBvafuxRhUK78dTjo5Zih9_U5snISqsHTS3zZ9UuJSj4YVLWpxJS_uGTp9GLNfAy_tgiyM34uzxriXLlQXgWJjppawh-YvoHrnSqsSu0sX08B3TS87bwNDNln2D1cwVJrcUqMVL4e_qlWHsP-G7kCanB6RcP-zPw_ifGDvr_7QpyXhl7347IB_fAVgurM_ndujOZ5axB8bJkQc6lb3Au7mMBPPkAyhF7PM
        - kind: previous
          row_index: 146
          has_previous: true
          token: A_BxOgJEwb65yffvlp0Spf1Gj-BnIX5kPa--mgefMFAb4924-hN1grk17mreBN6lVR3HBAU8cCSvhAzwR3p02y7eRqBeyY_2wpMr_TmEmZusckAcJTFStMvNayn7SoBVt4zLv9-DdlLwEoSWnt3TLP-MnjtLxP36ry2Z21iqZ7_lj3969kgtgXRMaLttAkyazCxC91rUN8zWv0ALSAzcPYXXbXaEK1q17MtPA3H9lpJi5mWArnW2DVUmem2c
        - kind: next
          row_index: 313
          has_previous: true
          token: A_BxZ4_Ef5iO29ND0AcLAmdWRC3FgXjay0-40MGBeytYr8-6pbX3TQZ5bRAVKlohhe7PfrcSx0lD2pz1wtACWLrULrfAlrJxZ6MZh3vdRqMv4Ll2mAOY8YQdesBmOEFyvhELY9A140AaNNtcFl0U57USYp77a1sIkScIocieA9pQBvMG5ARNucqee3dl1BiO8VeVkQSSVc2I3mNOKW0K-ZOTXDz_XHHfFUfQm2_HxDvg_eWnhw-hKB_nyxN3
        - kind: start_time bookmark
          row_index: 123
          has_previous: true
          token: A_BxaIWeKw7qrlFJmep6tWZJ_hkwyGuRwS2R8RZMrW9KOzQ8ArXckzDMfgcFNuCTDqwR9aE_byq1W5N1pLRuv3LkIIvblpDRJr3WLWWMhcE0u7QF5wPiGVXZKGLhE1kt4gQwfh1DWJbfllNXJGq566QHENemoy4dhm1xwLuORy8YQ_mGKBA7CYI0mQGxAtP3-tnXy0PUCzhq4UHTcweQ-0tZ03Led85zWu-h6m229LmNtcsRSrIbQyE49cMz0vfELGaOQ6lqtlFJ4jsuGlkPkq1tO6VSVKp5SuPNayIhmd4abSPFWqPqoPMgT9ZrUTeudtQCbywo3Q7g5xJ940U2a2obAn6Y4JZhRrnDeOvUhtVvcz5QNH36wpmJQ8m2fFTnLHY4jRU9DofXzEA
        - kind: start_time previous
          row_index: 119
          has_previous: true
          token: A_Bxg1np_nIHlz15_nUBp9o89IKC5UCcfQa4uDjvJtaJR-7dW3OS0nEaiLXJ1Qx7fbYLxouRLJnfuJhLQPESqqZeD9-953h6FBnuPydAJyknNOD9V25oP_l1ZWX9pMvTDdQC4Sojp67SW1j0y74p8HIRLrsH9y3RVLKk3BYW7DBZvw4YKmXLdIeP0tRtp_x05t2QjJgvpDItURMUkYatlsLFAzM2BqL2Cg5kkOtQBF3cDA3DLGMezlqWtZM
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_Bxnf1A3c18V0hf_nLJcGltG8sSOiYX1cYfTlnzCI4-EtWumjNMSnahGUppmwVoO_pFFoWMuQ-6f5LU6ZHTJf-bJkg_p8hCQ6N-Z8OhOKWufYFqb_hWsfla9QjuFeb2F9Vjv-WIjCRZoppsaP_mtA4IhBQmAbglRA
        - kind: bookmark
          row_index: 4
          has_previous: true
          token: A_BxlEp8EV_5Qi7KwxwtjiQ6NDTFbKWKLRZu9kAabnjJxhBD6BK3NKHIG7onHHE6B6JZZdJ7WdT6m6bABgGkb0G1NDT8qf7QtUKjESXxMIlHeLs8Ef1jOZYyYYr5e5--loomMxSUoamc4K6zC7_9O2NqL90oEFjILvrdB5KjDXM5g_nSdmU3xjMVrkWhSU4m9yo_-0oq0ocC21He3AJ3obvs-Z_HRTJ2P6-tzPnWjZ4X2d-GTgmTv5aS6Ae2kxcJmt1DuHCDqeWjvFzlGt2oP1lilEPW
        - kind: previous
          row_index: 0
          token: A_Bx6O9kStTpYcLvRSvlDrB9586h6NGo7gkHKhTBMJuPcTNn8yb2BVoZ9fHKSvSsi1Qhu05jwy8zI8uPI2hTj5Nct_aqKuYJDYYX4BSyIFzkFdccF6Z3hxMqPGOiIAz6gotw7x73-wPi2QbnBGpHzjAFqY4
        - kind: next
          row_index: 10
          has_previous: true
          token: A_BxQltNdpBYB09eR7P745mkyMn-3pJJrUEi3VgjhEsrnR1yrE14BuGuKU5OKSJ2RIVeeucoC77dwUL8WIydaGC9ayZu2inoCI3gl_ysU6P9DuZ_3ROLQTt9_sNxpuZeOsoEN8k9EqvP7Zd_VLy5Dg_81S0Pq8KA0g
        - kind: start_time bookmark
          row_index: 12
          has_previous: true
          token: A_Bx0JfEdi6vuOT0LmZdjPAZPFoKGvbSXIP3pZtXO0p3yIhpkOIAtGGerkPRbArIvAP5HmRiuHTL69iNcg3yaXENpoHP1mtibg3KPAkFeew0JQrNhPTpUbXhD21b3Lp6stP1lq4omOw1s8W30ibHF90EiMn2M141mJaUV7sSRItpRJHjT404oLyjpCygSSC_pEHFUTY6RyZLBC2EDNPFY4vU1jrcJX0uYfhxMqI4UsIpGD4
        - kind: start_time previous
          row_index: 8
          has_previous: true
          token: A_Bx59H2xqBYxtzEQMPNBJ86TQlZe2sqqlqlzXuRQTExlFEgmcmIedACGL8zZAS_9BU3MPdbu49YoEcT3ItnnaDqaVL9Hb0erCm-DP099qxXfIOa2dk1nzVFXRmd51A97fqQBUqUTyUdsrhP3JqhqcWJuO5HRjM
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThpU2bvyW2wCClWx3_-kwF0NVSbm_vBMRLQY8V
      tokens:
        - kind: next
          row_index: 4
          token: A_BxJxuYyXGB3XJbET2aPKumsneNPoHa9U2-SiqpchjibxmjSMg87mWFIhLNv4AMb9wXk05ZapsHrGmNF9b3z2ZNGIpPfbzE15VT3CxU8CZLPs73V9Lf7tlLfb_oI8GPXcq73SUkxRgBYJuFY5p4Ya1ZVrI4Yqp8_39hr78bP3IDwzEABIhdR_Mz4QXgC_B719aAToIeV6GKmYcupve0Bhyrw49TgkyquwbgyAu_xMXan2xYYYrgWk5VLWsOkb6byVOof8VaJx9H_0hnbu2uT3LpRcwvvaexuztZlWgL7E9qt9xYpLa2X5Ob888xgJc
        - kind: bookmark
          row_index: 7
          token: A_BxTQl_loF9zYY9c_Y9dkhnDLHAp_H1vfpUe0W4Y0KFZfeEFCmCG6XPwhBiBkO03ezujQsHEQn8B1eYRhw7KWItRBpn23pwzXiD8TfQ0N6CQ6gISxOSjMc-BUmwXmJqxVLCWs_yUyNvxoUOTFBMmQfKAhj_jr0NVOFQNkq9fLUd5pX9bx75a7sfQl0gMtCdMQUxB7xRzsKTIecAzYl3uzc3024MD8Mam5JwP5DPgy084i_yIhYo08Ej4MpkQIUY2Txmb6jFIHcLcYvznaZlsMngpE9M79JZtNllWNeNasdBRroca3-sZMIsiBhl354lZEtYbDS3VOkGP82xy1MRNjwHUMKnp6cvmPx3YAE4NWYXGcCpQgxIWF3cD0NTQLWz7QP_E_E6VSXFfSNJUtxmuz-Fl-DyvAvWg86E7LYk-hOsgP9YrSpC685JWURX-uhOUuPwMAI
        - kind: next
          row_index: 15
          token: A_BxOvguY-Sax4VJblo5BtdXAt4mysaUIc8vC-VyNv8DrNz_oJlqidqGXqKP2_MjEFmddKmXVVYBuTQOoMHDzZOU75LTZM3SedxHlXCOTXx9YqVjqi5_mCu52N8ecIBIdXDALfUGZ-FBHumz9txiytj-4qJ9to5-2QIgF9IzGbwpCfmWfSz6umUaZ7eQXkeepHpiFmVBr5MWzkjpql803o3oKWdwhTqb9BaOUr6iMahozkSY7sxUXYPwWWFeaNdYoOQinBErn0cCv3TXkjrEvo8i-3abe7qOTsmSxaQ
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxkeXSr3joeqyhL-v1pdOmTUAhb6gtiBWDf5QAh1sojUPHLXWTJMOgSdOwUymCubOoEpYkR78e2hG0dI63Y-6MdPnf7mFzTCmYD6UOPBMdEYVp1ENF2_dpnT8dTy_i7ubd4lnk8epZ28Ognm2O6U4wZdq_a7gOVWN_4iYtoLR7iYO1scDjQ4_GTp9jSTLkYjiSVYPzwBNDWNzQer--V5mOAMOXyuw6CGhiwZTHjIo_nc8P-qtos8JD8kI6SLJPstdVo8DkqPJICXMt9Z1f2g
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: A_Bxh0v-inPZCKdKSmjQdPoHRuvZVuMDeK21q5prVKOjEllwTnvVY-lVetrT4uIAhjKHA5IKzVe61_oFLHACrcwd7J54R_5HNW7Bs_MeOhoXn8KDhRsds9U8nQ0G5s0nSQUz1mL7vQD7yPHH5zWofAFPUG0gT_OaCtAbs3sk0SGcojQB1KZXCNcJqOfkcDeLadWWSFLKyuQG_10S8NPBwIXj5xzJA1C186RNMJp-fmAma7KSzIe7ewefnfRqaDG71hsEOMqxxbToKuHGbh7H2fpPFQQrjfi9Xwrp7ZE4QidK00Je7b3B2LuHuM4AxSHsjbj1iC9-iSmJxWEXQqdvQ5uu5267P5TfdYdQZKvt2CmqyuxJ631AUZNPnDX14yNcayBo_lh-B0EtLumRQWq_lGMM9Q8KNCTIyfAJb2a8ey2qA8KxA0U
        - kind: previous
          row_index: 3
          has_previous: true
          token: A_BxGpIahVa7GpFgSJ3Q287JLq46y4BoFh4euZaYIYrBd9AqUhL_dzdHI30RaKHt92RYSBK_2aNiuX7ZCQO83RqoBHPBqaV_IwOvMKG-YNs3yjuhnjqmegGHhzHY-ZajVrISpzsio3UN7JD3uuZyTpZvKPdxMbKZ3FaRDOcOBKCbpFudoNWj7jmWl01BQ_nCQe-aiDBZg1uIIJ6LB5n51E_GqKQtjtE2A2jSWvmuFLUlHF4N2b9er50e
        - kind: next
          row_index: 15
          has_previous: true
          token: A_BxxnKnzpOp5H6pQ8KpWdKM2poHfkXUkluw1FpXPmBtYv9kX_yWSloydL_bbgoSDosxyZx2xVEs-RPZMc3HAhfq1zDdV3O-QiNRc0D-50l_paJ7jmSfmXjPEOzeKuvl2fm67Nlyjsr8BhU8TJe9HGAKEtNbT-0T678yJeeQOkj_Jf8Ht6p8hPSbOiwtZt7IkC--Hw0V1vatdZe9ehfBydycDgprRtnNwvxq0KdhZGV_lopCYuxyRu4XGOZaTNdsBMbn9opZCUH1pYeiCFzoLkjEzh3LqSYBmpY_7U8LAhQ
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: A_BxrQ1EeF0k-hu-N1gxWS2Eu78XGYFzSZMwVeigS6XXKLI6K2tegFkVj4689BrUE_DqHqN6hn5-lECh2sMt1x8qDH54WMUSsOHfl6e0HGgiB4x1EtDIweZ9lhBvYPE901fD-TwgETNZsG8FLCdY-nrQPJeaFsu4ndej0ABCmWw58iTg27G_Avve1jOYrC2vGdXc_MWWOcnOLz4MxexXpQTIRz0p9MfGETyL7LkeiXUFwHOuzinaMXpT8Soju-kJGJHOFWa-_Wt8fF3AHHrElKxircVm9JD-fz8n2pmEI3Rw3xSq7e5cIzoYwWh2dQIh2hMBhLGDoD7byw0n5XMdiP9u6GAfV5yrGJxn3EH_CLlQrI5lMIS1UyTkzEt3RyohFgN8Df7B_w9j8gbG4WZBTKSRuQj4Wsps4O-D3POu1ZOy65VenX1awbgJrKH92pbcQZ7UNkMKorX5EP2DhPMXG_1qkhxk5C3VCX3jruf6TTcG0zK0o0GbXyKc2XU3xPWvBvfN_1I8VNcIaAx2Vc85FUqd7hldNszM5WH3W2KS3PmuBtUpyldPEvX_jrQ
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: A_Bx6zcj4hM8A3xSzxVWvjHUy9_0ob5ywmvRmqzNOKC8PxEIEzbhMDG4I4iAKoi3vfVIl0JoF_Zm7Zmg-rR5B5r1Qyq1Kc2153CN_iNAmrEJoAtq12cc7R7O-Q4OwUYmxO5LtTiuYPt_RZj_sHgrCOSQAQ5bRkf4l2sBl1M1C6_ed0rN2jkMdDsmnW07at23GBI2H9XxTYVyKrlAMs3gDHxRt5rRepXY1NntzcbcIa9nRDvcoB2twYXE5Y6-YmM
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxZYB_kYYCzfYQUlx2zhu2Rc83RXS6trbhqmv0L82eJM_ZUK7X6XYhhEHQ1lftSUKbWtpS1CaXOf7Xh-Z8cMrelNNEtM2N6pIrn-Hqd3iqXXTVDMjtjMFjJ0D6Mk3G_JXUdXJTj5u_eNrDTcOgR5gf1cVayKDDTOxGu6M5Akew9R18nFqF5AhKH7vS73phZ3GootCTLHCMyPiEnWf1CMqVkIj_BZF8-6KPCgz0mXmb4BpJULZbPTr7XGfUhMEGUL7mHc5e8IdlIRX8QqfTn4PaCqJmKr1T5WAuntVNqqrR-TMsDfv6Rg
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: A_BxWJlxwXqnPyzc3IuqGKuIspPoMbvtWP9gXdNKVmmVQYJCSt9YdDmcZj5yMKyCt9mgscR6H1dZC42-DHWDRcpkmvOPyhETJoGDbbMmxkSNWw1Kgdh6Ng5Rnrj1ob8AFh2INRP6MG0UaV49ZRr1ehdgyZkj0C-ZGoTEEx24GYPcqBEsLcsxZb7d1X-XVWdEEmUHENRh4gDjfPm9PtL4TLyRNyJYuuYGpkexN1XwudV4-XQJtj9H47VzAmUSHGYakFm3UCudIe9bHFFl4LnobktyUjr4Canrj3aWUtl1e_LecTlBDOVZQ2XzG5FeBfo8mMsgotJ_9xnG8GjItrSRwMHACgjPKVSD3PoZj9cCBXVD-EHLs36jtUX6lDj1ZQcCMZBUmFs5rIkOiEpvM0cDpaA
        - kind: previous
          row_index: 3
          has_previous: true
          token: A_BxTR-LnVDQB6HQRWcwwTO_hje3Z2UfZpnkDfMboInBYtLEXTWIjiwOWVzMFAwBtsfZgm-2iWDuEwiJkhYqq4K6HMgJYpCtrAIsdP34hajB3fvop-mdaX6w_DDekoOMZ21gDQp4sqX1tFiMwhX1Us5bUzI22mJjtnCM-ckNBwyMWTi1dMO96Uok5agHc9Dy4NuElfmc8GGQ6_7xaBa1pIi0YWeTYLcUG_Va-B3vFjcOCjw-A4gfzfQn
        - kind: next
          row_index: 15
          has_previous: true
          token: A_BxXf2y0ptsYlBPBeo9J43JV8a5smE8KoFe9_xBk-3Xw7qYYzWRmX_6XVuh_NIxpbC4zCxfO4yRxSJpxGFORd0YlE0zlkkAwMDPOMfMWKN9IDraNZA3DkPOgNvp_1XA5wDkUu_aUPSz_hgNei6Qsw30qosc9RnfILmTK9m_SXV3-Sm7vklNSN8sEstHmKrIn781ZRX4U1WA9daJG1ILkHoAB3DaD1gI3-ndQ3n8wtG-1Pv6iiXDxBDNC94
        - kind: start_time bookmark
          row_index: 4
          has_previous: true
          token: A_BxxjDLfU8Wcr2Hr2Dpq9wxSWZqW4q4M0MF93u2pVoEwGafhQjepK_rD-sDxQS8sTpXJx2rPCycLnQXJjVK4um1Cgz2vgH5AMbKosdxmKrs1yYa_h6TugqJbX-k2S3bt7MlB6zAhhwRrbrK4xeEARGYHkXp5nMa65dfck75sd8OOpdIqGcxTBbihOFHL3wza3IPZP9pWPdDerT07_URPBmmInLATUhQkJ17Iijb5V8AfKLRlknN8xkTv2LrvzN2kHOHI_DbiORrv0B6CKYWSp44ZdVlUFS8SriYTFniFOHQZDHpL7WRF-ICOgCvQaw_-KQpNtW-FgrxbuLFvPHIHixscX4ryPe37D2sAhjNRrsqCJsLSKE465waCwRPr4qf52KgZAk084mYOZIYLepN64PEe2Fhshiy8uiyOkNPaCT5f08RZbikdbl0odT0HINwHp130-wl3gcPEPftQwdJ5k3MlNlwCNMS9TWVrkm0L0tPYbLUXroAq4p5Z-rLSNYdNifkyRhDHnWYFIxJN0fyMRmcd3yXSj9C0VktCpLrttsrslw46oWEAZTy
        - kind: start_time previous
          row_index: 0
          has_previous: true
          token: A_Bxt1HIyXXLVHpTh5ufKxC8ZiWoBxZY7C2npxBjQxDVlxbOJbd_eQbXV4vSMfAq4RqMrnjuX5TmTrvtZi0bG1da60s2VQaU9m_3qycchTqler2aKd4IG7ty2tQvXGO3Rg8O9h2YwBe2Z54NzOeVzii4iuZe1W6yGT0llxHvwL8RGTe3qrJPccsPKbTTtu1w0cg68ZZ23Jin3WjVrRE8ASSA2S5HPWIgNcQMenlRzwXXnuqsKjLNlcdXs3Y
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: A_Bxle3wBZ4CUO5qhT9FugoQkUvEBb9rSj7TYZ6PxKCfoksygcPGPokh6DSWvlC8GCz_lrynDffig4Ionw5-C7NsmTFUjibxnXzm0sDTuEhRUXTAkQyuaTq78bta4CXEJktSoA
        - kind: bookmark
          row_index: 62
          token: A_BxZUfxc0FAua9xElADz1hz2nh6jnpY2paLr9Gy4wP77cIGGK9Xa47_pYAgFn48VJaBOj1bpg65PrKExyA66NzTuLM9aSOFYimO1QOKAoeSKRRQR2Bh66Uj5e5KNVa0SMHU2w
        - kind: next
          row_index: 130
          token: A_BxevgfjnZrDmZHc7bEFeYx8rWf6ojqpRJVcxTvHzUORSRbETBPNBNUEZlBLeIeG5yE2-XvYp7PQ6KsQUYcIIgYDYAnzNZ3MChRe6sUF6Tk4bRjf1BxHdYcEAACFHRi75HplXjp
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXOaCAXXOfztXdx95_E0KOPonvkCtqgv3ScDKOZTkFA7OItMRy6-eqCKRTYdnaHm1DKWVI5IL9hqM55VXxhXiZzY-F2aYEwgHv8yCdhqW2a_WbqsiGUZBaeZSEKqDxlirzF_q-q34lGOGvB15n9R5deuwqyk6sSOpQa9CFeioZ_VMIUGhSuy_GcSQmQGgMKtcTTZdtncuP7Hq5fJr1VICs-3rjm38Uz4t8DgIOIli_qeC9VirTKU66_24-9JACkqdxh70LBmTxtbRpg27R6_tNL0amAD9Wk4Ok6Jz4Bj0xWgqRVIOqkoe7ZqNDwRphtf4xhClK0OII6v02hNyegmtCl2GQ-vD58c29pPFfCTXeB33uNrpnw1zthuLTUbydK597OTCKICEICmQRlSuZdEzLGglUyEXUghIlUT1t--wCeORQ_2r48Z19YxNJq-nGQXjycEaPHgLVlCxLdGHAQdhXWjY4yZxD8lLUqrLQSFwQZROFNUlSlgBFQ0VENgwTx-DR4NDXVrtwIBLe83ZOMCJJXab5-YlDmsvCutFYZo7r2CL8w8uzpf1F-bwp2OixEqTIwslnDdeKhFDLXxWwNerfjL5JZtLGWb5nquAV4tu0l6dvoIZomriq2eOrvHeLtdjjRDV-43M1BMQ2nRO2oCIZH3Yci5gdXpxJZlqI_Zkbu8z680hqqPFNUI26EsP7TxOtGTsYEYUfxsXNaqHap4_g7NoOPwFJOh7koghkhIqqnlrBjMt6d9yAx2IsQ3X7s8J3KIP7hOz_26Pg0P4sGXoj3Qeoc0omSnK2_O1kSz1mtizfYpVZujq1JGfiHLN1AB_-QCfdOGZ6PssP03ZQLRAEIKd2xGjgkNE1CLjVpbGxm6UY2_Vt1deOzmT3aeca-p0HhzABmuBa1p5PjBwhjV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: A_Bx-N1p0a86pQ3FPmYFt_qrn6cJHEZwaUzpMAEivK6ho7F2zQsVYrYDyblU1q6q7BdLsH6qmkJfhQZ_EiIE5PkooFBR_FTk3ZyTTxM9uypGc2s4Gn5lBHbpDoO6aNF08QYnLV8gKIGbtEdDk3eFpvLJUfCYqPIJ0ZVbg_XwSbqH88d4gg50PDf6tAMOYWUpC_luKUKekss9KwupET3378jx1qqeUT5Ssg
        - kind: bookmark
          row_index: 190
          token: A_BxrHzMZe5NtX4VE25cPKHFvKUKhGC9GIS3krQMwHyRw74t3Z-a5JcL4Pd_ipj8HYxOH_KpHRxggAsUwt3phmswj8Howo8nvNQb5XXn38gBRDEHRx1H7Sr9qmmvJ1hz73Q42r8bVcKgQxOOt64BcxV5anCxz0Us8CT4w7E5D_Z5ZQHqz5HQpjkZqFpRwxKJCRK5zLaLRKX5-u6NXrq4RlPpF_3i1gnGtScyvXzcjlDpijs
        - kind: next
          row_index: 396
          token: A_BxcYejMkHAciosGjP4t9aVT_OK19iZD9EYnOai49QNSFfhzCnmZUPU3pIw2oMG0bW2KCpEMBLf0J924hLnBWr3ld6fFiQ6arHkvkseTV1TjB2lLnTZTQBhhT6h-FOClhGWvU6uAogKb_4anzII9NG-ES_v6huQuCVOYWspeclDdB_v9QVnpBB3GbC5wsNiKM5O-QSJHcZP5NwpjdrrnRdEuTtHvDcVZ4wb7kvHFbqwEJo
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: A_Bx3qIwemqbDGfCPTBFbQ476T0WhA5tlH6aUhW89bgZe4TEvrEpSFyTNp6v2SHEW9FrprtVuFmItutLJb9yjvx1Zpaumb3L7B-9X-m6UVzXE794AG2CF7-aaUmza7hMwYt-RlgMqJBg-ri4o_VIfRwaC2F-mECtgjJFAlZQui_V2zky4pRvj_F0FCrH2uGAOSp4QsaAX9r8j_dxtk1EIjMcyx4-4iPBm11h0f-z85Vn
        - kind: bookmark
          row_index: 190
          token: A_Bxm0wKDHLqMZkkFEB9sYahW6Wpt-oBHMP8M5fdejOXLJa9cPOxx0dzaLeLp5rRkuxJNt3PijP7KpzaNs0r2-HzQSSAnkqJR1htlXQxjfMvTEqKO6jFYlHBu2X3lJTGv1ZOfQCkkoHI6mneaFPEYs7CUg_Fc6EByUxp9gQEJ8jlcmunMw1YdCbxaKhGD0ZD6cQwpVGXak3f-piBWDX4-KaMCOOb_34DaUY3b2TAAAefQ5ORD-ZOFCr8DxFO2r0
        - kind: next
          row_index: 396
          token: A_BxRj7dL5LJRpgRMCl0sEZxa3ph1GO773dwI6ez56LDT3oaGi05v_ERTAbExP442gNCFg4h55MWsnwY-XLBCRHFlhqYj57eB_S6mUKRsy0lVQg01ta-gnufbX0jiuemNC_2cE4ej0KaNypLn8nQRxmfrRF3qeAq3ho5xQPdf3Ft8vNifXt9o1K8XhpRctWqvWO0_C7verKQyCxaFYcKb164Ml1WmV_iAla_UoCqJnOVbcVn8_QO-gqPlbnt1U1HS_ILcmBJ13md5Xqaxw
        - kind: start_time bookmark
          row_index: 396
          token: A_BxFlh1K5E9SyjsGNSIhZgKLxl11wtP-C2HEfz-CsiTtopJ84YAKyfY-b4jnSAgYcUzL_j7QQjTpynAGHqwnsnJRP-aOpnABVjeeOsAGNdItvL_D1l3DXa-CVlQfgBsK2NPpkr596z9EqHk4srBE0QvdlAwMQ0EWG2_29UFi9oZqICV8Uzh-Yf3WitJABntK9SD5GZqtGN5SedgQbj8eH3tVjNmrlsaNpYb8RL_
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: A_BxZMsWWq-_sTB-DeKxGUxg5Ge6fCQTgkoMEnmkuS_gvd1x67Tmf3NdQgiG0o0hzqdbxBlRojbj8S-E3PoeYkB15wPXuFdimt9Joc97cetSw1rS9HTFjp8gChuOlBhxTq6CjxrDt2he2SxJ1L9LbwmSrHnoFdbg_wkmCIPBBNe7X1bK0m1272RbWSuw0UXrfGvAQilKxY1GX_D3h3H5UQqKGLXjSE80n0qZzgEfBgC1g677abr91Ze4HpQOnNkk
        - kind: bookmark
          row_index: 190
          token: A_Bxj8Dis8bEiLulH5gtZwzFcrMgmmkN1hy6NCa43n2D4tdnF1g65NeyrWv0U16-kmX4MjXvCVLnl1o_lVN1yigJGlFVHinXMzxdEmRo2FzSdnKUimqoa5unSrgQlIfgnyAIYsBa75-8HtMA_koQyO8GSPgmYcLQO00cvhpaEjUSYHPZvJSq294wdXHkCHXp1tefOFnGpLt0pXfbHbv8E_RhCohh7komE5tJV_l97SapkXni_UbC7nQZHksqvvkRWaRrr2bxKbBHAR7GGQ
        - kind: next
          row_index: 396
          token: A_BxMs5-Ax4kt5XuQ5B-VwHlp8E1_NFb5zRNSiMH14IAvwIUuVYEFE4eSXt8a1BOH7h3FP1x9rVv6HQshxroSWAMMiAhrMJD7seSele3dItmOV50Jhd9MdIQBdh0wB-lE4CCgQC3rBDCtyU1ekU8tIYkUE8noyNH8xI0d8O3ZRFuzCZvGB326nRU0ZiH8R-51wn3L03KfDSQyNJaEXTKjsQES3TvrTSsQyIbba7IrKU6O9rzcd2F
        - kind: start_time bookmark
          row_index: 80
          token: A_BxMNOOWzXQxOytTNGSts3yx3kejWrQlXTtSajiUsFFaMnTkQJlu22DrNs8zCRI-jrjJChbE3TZ5_2gOPfSlcjydvTvgZZSlc9Cj_n6Glclgp94x0GCcV-CGbdDwprmmLhgvqHsRNy2TuU5HwNOkIOXj7MXCk2SurufCMDP_qoi9rEmYBfpFdGMt038-HpelUkoZTnxT_QY-MEhKvU5K1ovV8HxBKJHl-SAGXlU
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxU2z4QBge1Dj-Bjnm7bEvWBW0_CLVq__Z6ToZJVta4EerTketGtA0FUVRHa5pUhoQ8o-B8MbaSIefV72pDdnlgOZ-qyvzWeK7Oxk_uI9k3-y_ZnyZ7T9RPSgRv1Y59xzehuAy7n9CMQlR1p8GnddT928QhFhd6SKh
        - kind: bookmark
          row_index: 56
          has_previous: true
          token: A_BxhTiqKzq5WIG-aZGYRwUM0nFhD45SWj4QjNgMgQ9xH2ocdGhDfzlPd5dJValNvM9RjiWeaRJsBlx6jSBLKkRtNuHWqcgt4stqn51AsgeabW5uBKwvpJhCNvXSvQLvPgB6mwW7GpDvberQsVkLFnkNX7VuPDBXjDIOUwCOyA-KlLduZ-kAcTFcEwe_vzzXWjbR3ynlMTP_jkuU68w4sioVWn_q9S_Wy1-s1xi-7QHLBKw1Rgq8vEjuh7-B7RLYmja8w37PdNw0mrmPYmp4Ilij6jaXNw
        - kind: previous
          row_index: 52
          has_previous: true
          token: A_BxUwUDYLT2LXP0yjTcvM0nGA2wgpM514U8vTNVje_S84p4HzoxA1P8Jzq9msHRPgnxvPCgcq5NdIgMOCfVhB8gVZgokqfaUgDfytYP1h-btFWPBiriHrwf2XXrIskk6H_eKfkfVr6NZwbkU9O3rIreaGcEnjpBK7QAUXIq
        - kind: next
          row_index: 117
          has_previous: true
          token: A_Bx9ccajSzpM02ktyJ7BSj0Utc4U5EwfC7rw4u-DVv_6n3Py1PMX7GN1WID29-wECV4oMGtDBmpsbwWwtu0el8cj_tDI4ipyozhBDN3Nt1wck6XDgpHybeRmUZpKE1H2BSiOt25BixwS9uiS5ugnKj9RvTxAeXxDU4W2v0
        - kind: start_time bookmark
          row_index: 108
          has_previous: true
          token: A_Bxb05rvtPFd7mS88BvzBggytAr2I7IXdvfjxmLWyVRmXy1wukn86SCmEHUUYxshod2PKmz8pqcvIdX3ZKDwP8V91oOIj1gpCKKZQPDSmi3tDy4w5DMru-1nc8ecbF36CKlDI-r_TrnFjIn_AZSFoa9Rw
        - kind: start_time previous
          row_index: 104
          has_previous: true
          token: A_Bx4ksXJr09tWgRTlOXX4Klp0fjQSy1PcntknRt6u4SC-8Pe95LYjkmGPWLsjTGE9bpUMWsXVSJuoOZg-oi095cJ3hs77OLfwR3-Eex9w6qPwUA3Ek3f1hQAV_E1FB5dQNFIredUw4ts3O7qeWcaMwWZTvupeU
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1p3bA7OoxkAXKsEPrAUL0fGi3aU4haZAOMkJVstkMI9TItX0CJy63wmkXMmBmN-dNPrLCj3iDvI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8dl3hFOkKa_AgWofQLLrXP-nQ1c2L8o-e_cqA96LJz_O4nTUQgY7zWLqUaLAhR5sqJ63uroJ5nfBH1dk_vGFe7ZAdlPkN0JYnwQPjRMneRbmxotYhZGorrboe7ZAYBZIgzteCsZEsEZ3eQiUt2Zvqh_g-qLTYPydM66V6E0_vSBuNZJert9VceP3rwGdLGH6LXivpXo0fCANh4FFeum3cjuqs4b9Bjjb1HtzpMijsHUKDblLCEFzltFj1ohKaiNvva0BaBTNT-yQoWJ_W37uIVYneMjglUuaiTL0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7wR61BJFmaEZXWCTXXatQIqsUgID2tLYap8DKNen-nqA-StXQM_UgfvmugwvmgXL6vhP4JXDi546eflDo1Y-HtA-1KKsbQVFBKwMN0xGWjs4XbgJAbwEBk0EtitOiFnS6MQLGclvYCeykdLJcKDVDeg73f1b7kpJnhrYzeuXsv3sUv7ehnORDmrZM5VbQwPyJsDs0i3FOqE6l2jM9CFhL3XcJC1rLN29U6ENKJZI7Hy171maNS7FJEZWJF4OHB2KdgArbYHfJPwPGcbwE6ZPJx4BBp0hmcKueMyPC88EQV5pGSfKa3Ax4soTqa1BVSRzxkxjPMVs3Pm-E1DylceFYrQLfa3in3aRS1CLjbG9arPDAog
      tokens:
        - kind: next
          row_index: 4
          token: A_BxOjZwKFAV1AoIqyPmVh0JQs9y3_CD5iJhtoH3SCF5P4CVs5BejNHlZXFnTTHPufLUnuROqDDQnvk9YOi3A4kT3EZ4XTaCgZZw5RTRnmK0cz28_bB1wKDEYfSuBcyIzH1wW04Xzu5sLrXuzSzDw4v8CrfvQVxyXzvMqyrK9Z9cwuCQfspd86ZzVv0I4XTM4qdgZefTD89VKc_b9sviDuAqqp1L8oa01OuVqfmvsGflsLzyj7tarcrniqIgevip-6B7RHk
        - kind: bookmark
          row_index: 162
          token: A_BxDCR0PotM4lovp-91uLJeJ_2-v4mTsjfdeit68JCedaqNGEWrFDjOlBRtrfxZj84As8cnGn3EwiWQp0WpwIeOb4dd2rMjkahIkMvsU-LcC9zHs4W-fNcd9xBYh7rZWXAm7lnB4cNXdJAT7aw_IZ5oIQX3hZLP-yXLwcqJE-22dN13dIG4e9y0lX209p2bKz6h0lgykVFatTZ8CiI2uoeCzSVF0FraaxNZXxVKN6jZL9Bv0wWCERJTKgQYiESnP0DQXgVM3oDI5euW5LC5u3011plRivuZBC-lKltKxf_xIodWY7FxaQL5ZNBAeY8ZCtJsaKC3Uvakd8OtHc6Z2PLqTbGvXGxC9a17k-z81d-t0OVPM9WoymO_
        - kind: next
          row_index: 339
          token: A_BxGF9GuC40dshQGClnuqdK2567cpIC8yRNLYlkM5NRBgyfJynCJcOmaifHh-7PF6GFYlc3BS9CEWywoJSPP_WJtog2mO6c9NREc8BxbMvCZ_iX42aOMSnFihc6pwX80MRquMcc-l37M0rfomwcCb6n8hde9LLO6tSQ2xk_7ngHmm_DmgeXS7IZPVJsQPGwNCxZ27Mx0UuaG4j3UFjsXv-H0egqwyYrHGys7Jo9b9BcelqW9xi4n4bRh1k8OrHcc4aPw55ubgbFzZgWZo7SJMP0tdugSKaJcMAxu0Bl7EKmGy9coA7y
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: A_Bxs5K4PLkMfyzC9winxlAQgViKUX9mKMGenLxXoMZrKcetX3gibZVmA7IoFDIIrrouvO0S7U7zHQB68oxF_tkKEQX-2mAabbW0nRdbTSoDuvBGVzzsh0odaLTzgZJ5M7EXu8M8fp4_NH_l5Ufo2OR0mnySGCZB_jOQZ6tt4TmIxu5fhP-gb-VG3_OqtGPzk4bdEnQh8b6MnpMLfVA0WP9dulFg_Kmto7gosJT836gQingyRNUmnAvawB5Z4O8vq6R95cY07rh9zA4a1VcronlBZ236q7CboA
        - kind: bookmark
          row_index: 162
          token: A_BxH99iSVwc_yZI3BTY4h-gKDc7rGZWlIZuyuCeHNZuIWs4bwJSeVVR5Yb9ecaiAz24NL9wUYt_k-UZJB2ieICqAIboqu_K3EWm67V0nNAZOg0hbNdA2u7J82GlKM2GesNxhpKTS15z8uhSXGtQe7aGSM3lgECdrCbj2n7XADBRZWV4yH5Ml4WjCFcHgo0cjc7eCwoC0Gnwe3xx1BJsoKOnHzQR43JznXO4YKrnJhnaCnMIUeo_yuAYCHKiVxrqIbWZIA0krAGKU3wa33umO2dqLPrbe9k53RKqcQgBvPUN_slwFrIiIWMKP23VAVFnWhhkyNT-U2IdmfgY07qgtFjUm8z115yM642wjRXkC8asjo8r9YhdI4qKGs3sZpmWYSM_zz4vSixuVq3h0YRV1Hhe4g4
        - kind: next
          row_index: 339
          token: A_Bx9bpQI0bzHDPJ0gn8BoeTOVLST_3wrNvfzedGhcTdt6142cTUrrrcnLX1QcoGJsUxZ4iJi82g-7UyKjGjgNntoqCSh_u_o6CSWoTyejcaUP9BG5TgdtngISNw7_QUwgS3UZ2BVb7nFsDQiSz-ex2Y9Fyb2wcVtkJD4dGwwCT1Hui3GByEJwwda8ReAyzQ87r_YDV_wUZPR00WTBBcCJNCF_r4LlfM927jvhPzSziQw2kI5tRrsDipuSiX-vjVzoBAdbzn0U2kwFuZwkUQrMZTir10vp-DqfppltbQ10U
        - kind: start_time bookmark
          row_index: 342
          token: A_Bx6v3dikSA-CF4_bScCt2GEXLJPes0lVbNmy24TtuhYCdDyqbhuC3vcdAJ0Ibjd30bLtMb3iBqyXuOAmL5xL6KZIfRwr8-IWcAdGzCCulSrK8CLGtIxtpaCyXa1oM5ci-T7CphdRV1jZxbp-kJpuAjGaz7tiGxp3eGnyxv1OAgfF9CsUvlL-z885jWi_gEBupJj3YE8u8oVXF0B82j8WW8VfNjCt9xtYQnrJ5B3EmwyeIcVYkQgHzLE46xYhdWv3cs59dzQFeJx-oroCCI29i5XbO0zp7Co0hM9lbBTu7oyRiB3PotMjwbkXWOzCZgkaCz1QunOZA0ZYGMqn1qRU8Vweew_0PAaato7MWl20VzDJubdbi4cC4dZHmNwZ5qhd0NKIJJPtE6450pcM7I7BiR-jK4-BX1cQ
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: A_Bxo4KrdMrEJtccudHv95adHLxmSK5S1LyJJBIlZiNvGk5fKyyCP1OsEtJL-5QCZZpn50u7zLj4P1U2uonQCo9ceSpJpHlBRptUXunYGEPwoFznJr0fKnrrCJydqDadSr35QS9iNBz00vWWVMMqEfsaAD-b-yi9mgsWOYyAhtfXGU1ed9-wVDb0fhz1zHq4rqL6rRrof39jEbKH--VDiaS2F9A021fzj_Qj1afMUDuNLJNLcrspeU29n50U6y3gEQws4QAfkku4TPkXyQh2DZb2HjT67vOBQ1LAjg
        - kind: bookmark
          row_index: 162
          token: A_Bx8oy7WhNMqdmkqEelTF9GGTMvRK1YYX57nm97qGAPcRiI6dQnqrZ3PfiJQbMeoODw5M43sQKTZjnBXO7mIJecA1obAgGCstquXLVQLshdBCiuU0Bb8IJwM6uohiiyplFqwN3dbgAv3grQU-2lH4sC10WNtxdwlf6iGkoHatzv6feqK07NMBdc4ZKdRiDPMdnc7aRKhfOxWmeqAuBppy_rxQewGs0WCSNFJ4612fysbKI8Y3vrY36FFlYHYBBM7dJ89r7wL6RSn9a_mt_y7zF5dMJSkWTfEcd_BV2An7-Au-QnGci7PLZbaDA5JtI_k9oKj9-cMrg7S4AAVF_M8fc9o4Mvz7Zwf8k_-wyiySLAQHRtfiuQQcVYUCgvAw6yl8BkgzECv04-deoW
        - kind: next
          row_index: 339
          token: A_Bx_p2Ce8vIEp5oBw0qCCKUTcvJlYeKG6uSacDov0zcVQOGvcAyX_G2qiXGt8YuDBGHpoILgwOymMyy2acmlA4bRAoEKTjao75Qylq-O_wNk8CniHrwwBwlejwx0-N5z77R75k45FxTRGR8Q8noYPPWkvti-3qoSgsSdrfhGgMeBHrvFqar9CS2VsN5HWhpN-LRCXKYR9CKgP8gm7ihTqno6ZkcmhPyZwmV5YpnliTOR3_zmq4YoZvupCSAcJSA1IzsEw
        - kind: start_time bookmark
          row_index: 65
          token: A_BxuK6ydnZRWI-tEPDCvpOPROaB68U_3l7ULmjag_f3ZLEjwD05q52mhBpYdkcdJ17wQRQl0JFgBuCmf50S-fsWmMEvq5tXwpmYKZiSu-zf5t8AEyvZ01Z4683HLmXjRKot48ttHNtzgLLUk93uoEFGdsjayEX64mCuhF2DAdDfR0Y4QOB9A3EuR6kGG9jxsEndbcfQLPhGnYqVlcagrsO2LCLzmdSxZGYFhW3D5pyXmqfMXIKMmSYDt_IzEQpo-_V31dKAhClNquazYtaSdzqE9s_SHlJXvVbJXB9_qfMDLyPhLHew0DXk_WEIq73LujQM4uQh5ubUyvrL7FX1a8Ot-TC1uh6mOj5TgJcnYVLUap71Jt8QlVCMt_gX4sGU7ESk-OxTL6gyE1M0_NWkxDcCbqMH3w
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: next
          row_index: 4
          token: A_BxsR5F1rJ3XzUrVrZOv6e_cSp01iOcoTrM7Ax03pp9QVxP1CoFDgGnNm9tnBLLT7DLjQTj12HnrAQuDgCUctTqu3hOd5qsmEknkP9qgHvkQB8PqllLOXAh1a0xyU1xm-cRWkaGFOyj8tQhSRAq3GIoawmQqJMKGoedeckuRBEfntLy27QKbbH9IpIA0X87DQJzdYs0oz4XG49dfSmd
        - kind: bookmark
          row_index: 1
          token: A_BxYx75yQi7OKoQh2LO9u0xtxc51PFC96bP7ieydclSynWx1uGYyfuXQULu_nvj0kb3-EKc6L8GMESTcoMGLVpFO46gK6nzk5eyc6r16-bQIUC3U_FQRP3dfM35oVa3unENpFhYwnv3vJOCiM257ZjM_XvpYYC5c_xcs8iW23jHQX2ANEPo9LXMvn89PO3iSezqNrTDWzkaF24u6BW7Fq_otn_mZ9WctDLpofOcyXXupHOErQtD2as7f7WoKiWlm57prQkU3x41rQtQIb33wQMT0Qq30RY96Ffz5Xm6vRFaJWBUs6ZOCjKrDEYtIas5fgUIGB2gYnjnFs14zFFyg98pYzmYFYVquzRaccUpHxFg8DItUFY1tQk5z5a902YraFf2zzaZKRu7
        - kind: next
          row_index: 4
          token: A_Bx6A6dDMF_lIigyP4rOlkLFeI8xrhIIEKOGrRP3blWwoEVI8SJavoUb-ZPMysDWx6nkKliDCDdQardmRQ4TKoDivvql0RwMoPGCRoUY0uRvh8kpT1YpIKQE3YU7kv7coJHkmtVmy5HSPqB1-KIDQCaPxD_r35FiJ-tzXqfcccVWJgH5GkLwVyJMJ3bGd2bgP4c6jocMVrf9BRqhsOY
        - kind: start_time bookmark
          row_index: 1
          token: A_BxZ3CnQG4S5fm_XbHQSpSed80mOv6mZq15mWvoOJQJ_EM76zxA_WmNPVlGk_WqfeYxPyw0aOH8ZZGWKcqaiRT6HEYYp25EMe9hQ_DeeUm8ooIG9u0Lt8kFPkOmQH7rU-cWSMg-1hWLqdHJuQBUf_hVwWht57hH3QqN8GIotoFbzfrPwe97g80Rdmr1kNTcSoWAyrOzaI_CqtTZkgqeJIV667aLE3LWQ251wzdPcsMfVXtxom7NAos-Eb-HtPWQf4qKfKDAfbDYIkw2-pd8Bgbzw_z1MHU7S6i3kneHLrT-uvG1U1cm7KBPsodGjsbuTZNBmb9lKlfaHBdnzFCz7GWAQCDs3PPi4iF6gDMIRb0hwcdZL6ZiDJJSRkc0ZZv5r30
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8vOCDjdCAeuEDXcURcys8iU
      tokens:
        - kind: next
          row_index: 4
          token: A_BxKoP4_UTRcvEQoEiaNSlfCEx7CeGzQ8IEov3O0DhjoMzfmSG3yYbnzr00H8TWa5QFVhexItHCU8D__4rZhvnnjbafVaXlROvOVf2Lk0_01m755I3vELvxZTKKTEvIk0tXFHquYJvugIBqz8uJBFhJFtmffxeo34c-kl4Ro33OZKan-J5-xXcZB4iLieo9V2Hny8vMYzVPYPcRg1XyA29IRFNwh1XRiThJpQwTx8OFCfmtHioSQAQuIDIMhxwSnlVBwmpUO5_d6XQ-RiriO4cxMtdn30odGC-z7f8fUA1-Vbe_
        - kind: bookmark
          row_index: 5
          token: A_Bx4qbP-6VoGpVPZQ8VVsfptfgLsExAfFoapY1w1kku7NIeXUgMGEyu_JuHHQ7CdO6zGI-e7a4-iRTkBtq21lY3bsCdF-FxMx3Dp-oXoEN1Dc7JFoi0k2Z7I7oVlBUrcSg0eG5pHM3WIgaw9i5mmKpwv4lCmUtC4a_SfE3LJNDUCVz5SbX406KYiZh-zpzfgPE8_UkUKQCSFmxx5NCXnaRdk5wSJpk8H9qkRrdrGhu7NbxjhqPkBZ9toUBp-1ttl85SMNBlR7Xd_7ju9jhSPXaXvTLhUf-d0Bj-W07kbWE1EJr8UgJeqzSyJ8RAwz4TdpzVBkCvmMzzVXOQBE_A2vdf36xe_NgQXfjH848fzg2ugYPpME_6V-SvLoXWPDZ5pfoYOCpEL7xWuNMzwYP1FIGLzFMSBWVQbR7CYCZ_5YghhqjjUtS3_vzQSuAG_RB94awXWO2ZNwvVbEnWOEdcLyRGeuQIGDFtmYcWFzh_ApZvTQcDncPAj5kVprB9gQCRw4FCvkjLB0S2DG0
        - kind: next
          row_index: 10
          token: A_BxS-a-jIghja74rHra5-OJhdz1u4mdq4SY4cOIZov0WP468mvm3yKV8rIgJjuAuBYARzXH6GW8EGsitu8sj-YL8Q_R3UWFKjTVFWeKlLUXW8d6k-ssAXWGhlHrwRiOJCFoN8QFafTGjekigjPtmRJ7t1uyAHhz4lon_O9iO-Kug_mZ7Kka61OND3fPS_hmxbR7RvFEgK_ibMKUt05X21q7I9a4d5XnKfIKLoHFSiB45GE1dxiVRhve5K-INqMhGjYg8IzXRqz74XI
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: A_BxfdFxGx4C3A8Sw0TFKVhjkrstLt-K_MV2PFASD8l5xtstFwfok3CSe8fty0QVs_XrMBBEAclHOxATTkomhDMP2sLaeDKY_kcczov6j5gYVA8E0gypFXbYpAcNeN7HeOGnQyQW4gymQAHw2MUDqfu_4xXVHjJKPiKVR5VW5r2ZxlUH4dipOy0zkyxq8y1JCzZv_43PdHU5FirIcQgGkc-LQk8D6_Sk-M4XhgJKjULKcQkw1Z_bZNUHJZjdVOjbWG6kftACmlJMVAqlUGIoAG2zi5l-8XJ4LzUqSWnCIg
        - kind: bookmark
          row_index: 5
          token: A_BxsBefEU8LF5RwM-fL6FxlBRfXAlem7Pm-Ha1_D0OccUtZ2NzNAY2HN9h8urFVMhvc5_B0lzy19nr-ibNjCFxlUbrr_xhfJ3nn_HoCzDlsTcpCqxPbj3WpItQVlOo1SPG68dajKI7X2sPV-uDud5huRe72_si63LNV4l4KQ7Rdw2FYzfg_opsjjA_tcOVUps0b4Ma5aZzygM4k4bhvXvt2ACRh2X5tcmmQs8061KTKUVzdrSyoJHG_U9bBhlACLkK8xw6kpG5JytCZlfhcjaS00zDPLlvciAAt2zcez2hhXdawj8MT75p_z8Zae_iLEinJ60FKlY0b6SmCXaVIYSNKsK7u3UxXsucd0qSbPPcG_UxXCGK_8H3urq82bE6osMPHQ6-C-YzVhIK3aigGiU5BNlYHZBcHXtxZouDsPUW0jWvN4hIN3tcwsmGqHTiILkiIrI9TmVzmVysKrQv54tYvXlOMY5CwtuonkwfmBy0fXHYN8wb6ecxXsgUurw8rKlT1NAXIDzzvLmcPNIW4VgqBz_aKpg
        - kind: next
          row_index: 10
          token: A_Bxw4kn8l6kpCr5DymkcuYMMfO31sq4q1nW966D-lYiaw9ZVom27n7sPRLUHwyXPkAbvTZalMFNmMN-CMJNV_KaM39DUvmU8VkOq1Mgkem63_7Kq_lnmGj5HD1BOgGeo2JxmwFB6kSMdefrpQ6IZk4z4_fD2TxGr4RrzBbsmWzYjZJg1MufU2SATgSfgTZC9RuEO4D100nZx6c6KCbX2yXPVFcMa1kdnn2_9aefimXxlYJ4J1Im0s83fcRF_6d0lQCdWB1ZWcUCzHKC
        - kind: start_time bookmark
          row_index: 11
          token: A_BxCPuYy3T-5t6Ztd9JWDeDQIzWNY3dqByGRBXkkhwoCVqY689oL2k7zqypkYHng3tHKz096eFmhmEAe0H0tqTMxGoBku5KSsRsTU_L8mg_Lv572Mvsm4tQx9t0cWDy4yl0Iq7uQtIPIQhDeJEKJBL97E8ru4TCgroChIMkTzu4nsTcV5bJB_T5a3INzI0xrp0JRutK2cGvkBZrYeJkLb5z-H3vOK5Of2yW1puwsFGvpNpk8fex33AixGDp1F9ggWMMrdfqO7iTaS7H5IFXBOwZbWj4LiT9_YGxFKIerp_yoguAGYMtbMYVazE1kh8cnVX3a6Q77pS5RjYI9siJ9v_2bMl5MryY-Q2KigbUYJUloDsnE5L2PxDr5FypRmvJxKjShiK8wmh7a0nwHzIlSKjW8rm31TmVMcTkf2BbBn7Fl5xdDNZdrXrkjBx2HPN4iIAm7hjUM514uZHoOYkY3GvgPd_0zKygRaRTFY1DFI0
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: A_BxA444scA227bMuRx5u0FlgOIhc30QldevkAa0uyAAASN7LBQckTZxHQmxqLyNRz0ZxzZtwHs6Zsml20DwqZLN6Da_NP0-iNeWPrSwBar7muAKqnEFa-m4FsfFSS5SRPOSVl1GRINTIKHXN5Zt8T_Sgg1DiMCwuTeMVcwkDOKjKETd-E5LT1w4wEgCm1sLpiPXxeDOs8O4a_wsogshoR7YWO5xlwU5vGmYcvYBduYNSovNAL11Uw47uWM0a6c9RzX9FrAAv4FbvtQgp28SDlZ7U2PIADxvrU8OjGPu5W8
        - kind: bookmark
          row_index: 5
          token: A_BxCYvzbLH9v_iUbbNQlFSHLefdcixVljK3poeYm6Lgyzk_5VbIXsVG6-VDjTLxAVqWMByDx5DIZaP6ve-PUcGmyLcJbLlr31gzyWhwgafCr8NilyrxjNc-RkXFrOB12TSsVnko9zRk32pIGVacccRcHUUF-gwVEcs85DN7gusCdu8DAjTpIGnVvhnWRvxExzMyv5woT7L3aikWhaPoQL0dphkamTC25XZDPiyt9KC-iwxotDeCTnfie0xFyp6ukkPbLMB5jwDfKtO56dFJJhjg_x4Nw_Mq03ZTlDF-MYPGM1xlY_xTtiGulxjKKNFfTWjHgxbptbMDCshd0ctBDBlOduYd9Lh5uIwDXAIasT--5JBFB-aLCXVeykZo443dN0uW6sea3yngijE6O3OazoAJyQ2qW4S75O_ww8Y7qfCJf5NBMOSD8m_WZipSnTkezO5V1SOoHsCEZnhogSx0ACiozFsK50hGG1skn9FIkfZZmGanc2aPcreJlKjGOcWWJKUgkpiQai1HiB5rR8aPJbJU32rF9bp2zKvkYsqMecfM3lTvB42oY6vn-jbLircHO0leyuDRlmBCb_iRMJtsRMi_STqiyjXurjo40bpqozo
        - kind: next
          row_index: 10
          token: A_BxzJAw2mL5V0dKEnBadiMdoG6JcKqUE4FsLWJAykOJgnp_g-bYyti6J5Sw_vGjXWR81__UUWLwwlnZf4T9iqvPBNj05XoyKaNIv8CJy0-J4PZqRfiIHUN18Fzq4XjtyoLYQteMDkB6R2YDYHX-c56craMQ1DRaIeLhbpWqIn-uyYsN5Q4x4QTf8MD1iCHuXBCanfVd-1yHMgs4-6I2z_GE5kvPEvdAMZ8jakCDuiEqIC02BBXPJ84vlNtIae8CsMY81D8JFwg
        - kind: start_time bookmark
          row_index: 2
          token: A_Bx3jEBDVnJvD3XZSqoF7cpKaQSPKvzTrM5n_1TISOxwVszTwELp63IXqyXxw4fAnOBtTAV2XAm7lPnM1iKCikFLol7CcLlcfySDURjaqX-jLhlQ0vKExGmS4btGYQt9JTy_4URbnp-qzlcpJIZfUJX7c80MSgsQIBvwMzyCtTk8ij-16EL1P-rp_lyupJ2CZ1mqKgMHRnlp66IaNaYTnhsE3w3nI9TBiUrIq5hKXV4b7c2nPW9_S853z7rj95ymqSI9uxyi_hD3TVcGiIPDJAt1xw5A9JRY5P9Om75kj17EcRvwuSaKCfe7hXse0oGKaycjZ4ojV6wK9btickRfFEPvCMYYZ449prvlsuXxo65Y2LEb6UaqhlC0yQ4O7E6aesbfzdnt5CZYJWFMIsu8zsBwCmTYWKoy5fHSqSLHvr4ybRf
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: A_BxnhNdpyrypP6I8tu2nDuaTKmCxYl2ucvhFVt8kvrMppLyiaEkojiyECGwhNW0yV_8aQoKUK0kfD9oHENa1aRyUc2wCQWnjQ9aai6M5H65OR2IzKUcsxKkKOr1faThnLxwalITA9Q
        - kind: bookmark
          row_index: 220
          token: A_BxKvFe4tVPePVoPhljjicv8Zu67MZwhtlcjwU0pQ2q_SuMW9-MOr-X_-nu_TRXhbZ0gf1QsjxEM_er4_m8iGI-fH-vf2nvAvaQKTRmB0jF64ZXyi37Y3Cd9o0HsXAPajK7EUe1FxWiWFoyk6ZP4rAzh8p6vFVOIWmtjNk
        - kind: next
          row_index: 460
          token: A_BxUuBc6VMpU-xvhsKlowcHoAZJfvQtcIJzn6Rfy64uI-dRhYuqFzNiXIbgtfe_aDJ1yan2JdkuwEYqubKT-U0W95UmcC25UnZ2qfZKKH-I-3m341LWiPQXQ2VBhxZJbXaB-dpjhTMEf-GDds8jJ4Z0bh_Gccrh-0sjEeA
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7sqQtzTrVVeVN0WBbI9oe5d1ppuExeQDi2HiK8yK0h6bajEHOwh3j8rRzdMLAHidv6dm5ur_75fTDg5uP72YW3bCv3AzkoOo7B_Es3QCWyaMyJbMFMg3d816nzeBhyZ7F3IRQrWmUjmuT6kdRUfO3UP6CSXFJy5cGCOlqD3JIoa79UgBIt70wO2hHwDIDnEYXlyblZXNI0N72HgtUesFc3Kzw9wH0c1sJReht0_y0gTqV3inzWP4g6mGEyhZvV6Ay5ph8HQRPWu9H4QPBdQnC-P-gVFyG8cpL0ow0IgGbR1hkdcy6vF_LPTE-EFhmuUzBWsK6ICq_r2RXaCxUzmP30OqFusT4n71cpIfHXEpKiwdfed-lrOv89p34ObLkSq2PntbI1ZuQiOz18IRSkaImFIks1QQBpElXVEd6Up0C5Pl5VXhnRyJinxMxDE4tfE2-og0kuWCftYIaxDLFGy4y2k8v47wA4NLvreFghL60ijn4GTkS5Ny_Ig0s53k4LdeQ2gD_mRmaSelnxI6PsVFjtFSvEd66MZA2G9RZJ8vl-lFspsLY7eK1UKsfMuzgj2e0FbbQ6j-hNP4gxzOgPbxPH_DSaB_0j5oz3GjByazRPqZlSFbH0Sq1GAzPa83v3Pq8tMQITxpKkdo7Aj7p99tTSqdc3_buGa0hQ_HJhWR3CmiGN7lr3CzQXv965hWBPVTPKxKbScLR9YYjCENYHZwVcRAtsGdfs-64r1WgtV91RCF5k1C2T01bIE32dI2j83z38IF5ms9US0RuIo-RLzyxCSglkmeaVS_UtDO1WfM1o2qypgAuvFIemChNL35s55Me7ijbMdphY0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: A_BxDBXyGydV30w4DhNQGDGVY4nDiZjkxqmgkSIS9d6Z2dNJRpVul-MXIZSpQ1z8nRD7SHt2GEaBMZjRZt9vobT2IacQTgPlWR0UCgNcJsl2j1nnps7pb0Bog-Cgq6POix3Kv52x10Y-FTF9c1-BwbfoG7K1nPyIL8R2TCsq8ui4bNXxqYw-Ng
        - kind: bookmark
          row_index: 325
          token: A_BxCK5l4argpaY8XIaFXYNnYBrpyHMym85xK3oFrNqbUgGleh0f38F-jfWb_yYprKqwC_20jxvFYNUa_bg56MSd1ryfiyjyhkJLw-fDu7Ancw984NIrPm9mCLftpewc8MMrCbCTunaXK_j1t7J_YNhq3Z2h9XE75wiNj_FfASRn6IHetMxFB9unEmoCq3ZmTWURPr2gXg
        - kind: next
          row_index: 678
          token: A_BxEccY6IQV3ci0dpGXKCq7YNBMsMPW9vi_qO5jxQFyxq0xn9bxgJ1NIdVPHo-D0H8lcmTfomfc7YgiM2QRuq0ITIcOA633rYJBAYPPCMy0aX2gMIBwN3O3OqrWbjYYepHmnTbVKhQBmSOokT8WRmMbvW2YL88T3ZpDggwgpwuPQ2Jd7asxl5_6FEXtZbOh
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: A_BxFhl1sIZZ0PWO-0gWP0jDdXAZtk8eeTD64qCh40qGJiBz7NjbukRaOzmvKpBIKSi3HLI4DnjaOPYI7Ez5fPNuqPycWfmSqxBWDi7SfcRrKPRnvQDh1CBs7JjegmyD6vKVPeU_gwYxuxtxD2OIwunh_1BtSaLJIKDKb50ZFJY2eHdXajosiPH5YpFQ8ZVgNW5bFmtUNUjINA
        - kind: bookmark
          row_index: 325
          token: A_Bxs52gJbQwggz46NYUZ_MSgxPfwnKC05ku4qhnWrXKdWwfIZGnQ3j5WE1lER5sec_zYboLjMvNjPWnEkLLSh3Y6tNXiHlkvGhkvNi5FDtFpoxWYBg8eU4rpVm0KcxGecWCLLoguzqbv7-bwx6hySXE8ftXYajezTgW3eoDS0SduNW42bDvIzizdHGWB53gb0XDsTvJrYo85RRE5hUoAsUIOEnttixjmZ6a5eq43Qeya6TG7Lzfwo4oQZdD0DYMm2fxiod_5UM
        - kind: next
          row_index: 678
          token: A_Bxr7__CXU7QP1-SwPyS9r-WfJ7suupT-W_95J56ng5bx-0gnQfHre8lQgBV4Nt5KsEzTmL9HeOzgRP5f_0pPhPlS6H4zVrER__FO3_KMjctVJDKLXMefA_mAfLxxjaqONtx9zQ5Kx1Kn-ph-mEIzsPm-dP0iBZ1vY93NyQIrho_x23rY6zAJkEXNE3yrgz5EYCrqQawNepbxNaqFoemQBEhu_4o3LSgf6fL_eVigT_PYU2xaRdLUjogDB8NB_o4oA6dT-yohZwdtyq3HQEKDD6TWOzQFxybNH8
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: A_Bxt2-h4WrjxPLsVJU5Z7byuqqsi6Yc_NbYUFF4Dv_1zqf2aexRerdn7yMSn51QkeIrvjpcvUIpi58fSU01uHEAk1v13smHad22CV9qSnihAOif4RyGW_Hhq3f-V-sfUL0Hq1z4LVETelXbmGETL9ammYXurTJwo6Gn3pedmG-NVxhGsgAwIHwsS28emtgQ93CC0X1LK7j1XUklyKvZZA
        - kind: bookmark
          row_index: 325
          token: A_Bxvm7eCWtvVWEWKxuDrt2u8eZDULaB8JXyuaMJ-yUnTOlewmLD8frkwMUI_h1n67Inp65E6D0LKHopkLsNW2SNog3zw5x0eyJ3PWS8l_KQcvaM7KzfqGnyHGHOjaPNt0BXNUynSz5WKCy02-LUQcgQDyIEGUQNCC_4sgcjD3Sg5CU2cYJ0nIEekzUQ6NqIssF2a5ZlSxdW2sdMjwDXuK5iG7VLI7rQonw2os_IgGamFtUTmMSx8ezQOfA-3LcPmUIHaUFYTnY
        - kind: next
          row_index: 678
          token: A_Bx6VvQcQUdjvQsXYRBhzR1g4lYMBQwKIbxwSBqAxmWQxw0itnf5DBScq6GeAcSiZTsXlqpxx2EhuPfFA3aNSxokJq5ROqkdmA1kI5fUHDq-A5bkybRGHUYR2QPQE-kBNOoBqk97xbOpcISM4QroccENLz3zdDlR5TKhup4UCjsurnlZu5ZgZwLQqtkdq_tkid10rj7ptwzOHqtbRsZBRzaDSFiP_PVrHy4JhOi69mqv0R5BDuZ4mtUS2dDIONRYAYmR5huRyJ-7KK-ZTENkw3jHtA5LG_6
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: A_BxTdPMaQdOv9RMyELI3eksX418vmOqkdGZ6MzbwbvWrCzflGk4Rl2b9ZTyX9vKW53zPYtkkCOGlfj7RGVdjX6TlMjbfmwHL8Nn0vNf3C8nqx46L5BXoiSbMbwB4oFrSpIpin6f5LGqjLJ-wkdW0ok
        - kind: bookmark
          row_index: 45
          token: A_BxJEEJwej1JwshUPjbHOqrLx0XHPvzReAzVQKZpj16JBTcQNXWXiV9tZGuv7IQAfCmfW3pcB7_PqRDOLKLMBkOjZ008xlxYSQJ6eVxetoku8eJGGgitU3NmzkURu79Nz6eeQqaA6m1-vYphWtGI7-eL_UTEJ5NLea3hKDKOQzzkXgjcfJqMQTsNPP92__0Xfj3PcUfSUHdyC0Y-942aK2FKDd_MZLCVoMft3BGCzQ
        - kind: next
          row_index: 95
          token: A_BxkUvwhOKYOG-z6uCXbwpvC_qMYxoTV3qCHOkGtUHKgDCEtm0wsRJK1SESGVTFWcmrbRa15wxfryUQ4Gw3tXcvezF0-4zU3TBbUxLvCLLA3YyysgfToRorOrUpe5FVCMHiFhRiCDp5tnMTkQZdFunR6hfBijvm
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh2ct-YMQCLMDp5AG93JmNJ4XIjFDvTp3dWbGVJwcnDtrLJgTwFMVLlhy1WDtS4aKPy6cXnw4osiKHRHDBcxkdvtlHlJYyoT6o_El4RmBLGoS-ku0QmkfJ3mC-1YaPhUNnVhqyGqL41aV33U1nofxor8SckcypnTwdXfOVks9agGjOzoI_kM-dqdw8lVeplJQiMpwXE4YXsyz14nPUuXocvyHqcwzgzm0kx81LMrHlHuH1a8ZX752LtXLE5NJlHjqfgLJfL937h5xDHWg0yz9_kePQdOjwO4FS9WKg8gfFqnKbssU4cEEH-8fWdiI4zYCq7lIOfE3l02SlzO9dj7PHCd9vhOHk9OINNz6Pxs9vIAcTlIfuTeVHjntWfKmjtphWCw574kgLJ6RwdXmnDqqBBUrK06jKUcjW0nmc1WoupAJezWGuvqmuVHLUyQHcY4Rs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6P40lApgG3Kt3VoGKyi8c-6H0fdDoabczxRv6aERfJ7IZGh8lGC5RemvKEwbxHbZRa-zd2mLSEqOb5gWIJJ5j2e0RJq7AlkkTukENIeVBbd-HphRETjq5s61IAeAQkN6q8sneaRYaSO0sAZ84cyxX6--ExCMiNovQdKJOrqGorOLfmaepQ0DdoyS0GoeDRfIrrPnnUkC_I3PwMliKXU4sjIOVxvYCuSEjV20EsGCrLK95EsTFd1CdRkKjUCITJrcg1bU6MJ5VaQNarbAN0TJMsPN3zdYpe77FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvI6ImukZ3Q_O8IEFGTHv50ndlUaJPfUK9eRgJ6cQqe-D5S3nm8FhXPGxyC_qDzMVi2BkBrUxtguPkQVrGz-pp1u6BjiIdhtG7MgPaYZh8rPYT_E_Rf0-IBxTsFVHaI1EGK0i0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: A_BxDgDhLN1wgJ_jT4hpNe9O0BCiiblSS_rnpMZ0CfsPbzVW433OJuzzXy_oU38jocFCgFgmcY5Zx4cSlk7yE_r9pCGUEZfDdbnwFzvNK3uMpZU9xvRSuptSQZXMdOvUN-2_pGAfm6fyLrWpc8kkQoD8cE1RiKiN_cXKXuAK9_3gHG3hI0bWoprpxz8BkzPvJ-VKpANwCgM0
        - kind: bookmark
          row_index: 240
          token: A_Bx5ZGgoi8XdMbUGLIDfJvVPSSkDy-9RCBSzjvplx98kG6Mlv_NG2pgx0lNrY8JVZIbH03JJD09FPRPeHYuopdOJGyZ3tXRVi5mF9CGb1_8s-s8_SW9OWEkK7VxU3ZTZnW7fpjbjFGhzvOImP56kZpkuLSMSNiJnFdhWUPWJizFHFv6CcPErmoHKbgOpdh-rvISoSxAFblzSnENpbefeSRAkKrL_auPG0MkrS8VNdg7Dlta7rDEgQbv0iWV-gOo_3ZQb0xnrI-jPTRNSzhrAM5KO-319J37FcnrCNL0dkjsrviHTRbfboXHbw3GozetkdLJuFJZu1OUVSMZis6WxA
        - kind: next
          row_index: 500
          token: A_BxBmwRLHQPObIjutLdHwF9ZrprCRf5w-JR8ushDt_z4xtNGFmAqbFZYc51X1RHAjPJRbWMHTOuhdrRUiFDxoojbN0YX-IbtzRmWu-GhIOvna9WUc5kOYwVL2x-3Ju7iqgOOUon6_BsKpN8CInO6ho2-QZIzLUN3_mQdFp0b9_YgLcN_ms5TLdQEhSWNfOqtOl0EZhjz8jJDCczFF9G
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: A_Bxn1xX3Mj09lORHZQPemJZWjTyR7dCHO7LhMDKYr912_Wag1XUxigaBMzZAgA5FeQFLwsXel3aOGv06z1aQ2vnMGGLZ2NiSI0p-uvM7WoJzTWnQtXZhuYOwxDYqRTYdBqGwgtXh6tCOfxGlW8Urw0vff8Drv4Nr0HSmodzaVTFMTsmd9JOIRdnJQ0CezhoZlqIEgvugl1mRqD7_5SSf7h_-h3AIxH_vB3AXLI9XXDq3Ik-ll6Jjfyk3O0ZcyB3Rg
        - kind: bookmark
          row_index: 240
          token: A_Bx13YaB0dNJLmDyTQAXcRdPrzkywX1UkYUKZSmj7kuBDnwTABv0GqcoUMnM4tcty_-QAg1MVTTWoXddeqbrm1nzAnNTlUmROF_OXyzDvWnvNIxeqnFqHhPdIgDjaIs1oAVPLNLKqc-8syVymTHFBkgjUmZOP2ceguMU-tF8bgyT1xRkUtp2LhYNAJ6Pc8M5DIgwIkYe-jLS04wIjJB61gOrYQYmGOTCCNAltWPygBJnwh2x_tn9gxjriFijqO6bcdeYvaBo1y-aiixCNdHU7XGfIos6DDfM3MDWAZWuPEV1CwWnaFjdBOARkDqP7qJLxb3eRqqX7gRDyNDdyBRtK2yeUl4Z9CHI7vS6Vqf3omBM1d65CfrHg739Fa8XXG85nD4CfB3MsVPVVfiUcW8O5MrPYUJTJSym1A5Ek7Q4o9aDKM7S5w9zIx5J2K-C47cPyC0tNx1EIGJWhJOYGsGEh-lFWbU4htoQC3e
        - kind: next
          row_index: 500
          token: A_Bx3018CUjahKF4vEF9m5f-w-2S_SvPcXCD4rkV1WOsjRaI4VRSCsokTArxdG_W1RV8WhY6LdKCpqeShYYQlsrb3cisU1kiIIKS9qC6s3ZMRT0Io2TTORWVuiv1vQbnLlNSiNc5NG6Vjbs5ItYcZ_QXPwv1RCSVPeKpgBkicVbjzmoXmznuarklBSEoOS9B4cXNuuhU0govCnU6KsDHM939mQPmfbDbX2A-mTT8dFwptGfE_9VHWAU7nrPYvOh2I5gg65VyUpoty-Ok9brB1LEt2kxzDtBB0w3CkWmh4Ef7SFoNf14FotBXFGOP
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: A_BxX84S8H3lUvy53o50Xjub5b2BYkFDWg-vwS9iOnRYO3ESV_r82Xj2U_aF5Hq552MJSFLekzvJEuq2xKUU2Mn_OEIt7k4AZTcABXHTVZR5EIylwFYsw9ikZG0H9jOhyLzaaTwzwTxaVsKdHyHFBwSCmr8wMkLYqGvmFb2QRdAslmq0ZeVaVnkb7sKtKTNHTmtDWkkfQy9MhkzkOvp5EysyWeF-Q9PpQPOsSSGfndVNZzPEaU9O2Dd9x9iN
        - kind: bookmark
          row_index: 240
          token: A_BxiBvwmfYC_cAUtDndDTWGOSHAeSeVCQICv57-PGAh8i6OdMwBpfr277vcMM55NGs-GBfoSQfCISzjC3TMGoivL-avSJJJC7OtCNL2uoeOevFyod8JfBgfiHsa_xoTucPWexKCUo7P06cF18Xk2fm6C5w93YqOVAQQJsCrvrZRtm1Y_LO0bxy0e5rMjbYGQma0L9noj-d-T4s8k6cmO7TsZtDVoMAgwT0R6lQcwzwkkPFCRMqgK1zc06gH5RUGMBjtSKwekOWQqjr8dWPJbRFyyNRIdKlA3jFTnmQXwNGFU2Z596SsohfusGPp0vYC_wHY_EE3m5qcroCRMDl8_yC4_b8ETASBeU8Mj5aQ-t9ytOY_80gDM_NR6a0LWu0X0CPZlejnz4QnhTsNK9q8lRADjdPiaaGLf0mCPhlUXwrpcNS060tBBnFZlXfJa_iL7daCM9bHs57lJA4FWujBPhcnnLjsSipr7sU-OAII6Qyb9JtUuAAuw0MZVMycM3CFOzRZHpaNbMDtCtnJypgO
        - kind: next
          row_index: 500
          token: A_BxSdxmsZV1UTm_KtD2FafuqechywX1Vo-4yGoUoMkdWQGujdlUjyj0-_APX7_MVQs393XukKrIeMOubM-JlWsSyVf4mdwqbPKHRNx9daC7dFACYARN9G6aEqKEf0SzD3NruZdT_UIFPrfzFRTLVz8HsgkW43roWCzWFrdc6iqggPus4SNUDJZHF_BHl74FRAkXnqJ-M4IIr_cw2A81V5XBadCkCEDjQV69w0wq-NYZz8aWgajw4WfgVlHlMri4VNM8DLJX6vBBGkkp8iR1wjizuBuHCSr-XuiSTr0tefu2qLSVdqyEf1-odHI
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 2
          token: A_BxZMlZVWhTBT5kC5HVeSnyNWKaDHR4U8iCNcvVhqkXIIus-1gY7j0AjysaS2lcbcada9v4nGZ5wrEyoNYfML371JaRCTEzgnFOXyc8VIDocLdVxaI03g_BznYWd8KmoOZsgYF8txfS1yqGKELmbFygYyvKncjDontw0vtRKKdBNT4q
        - kind: bookmark
          row_index: 3
          token: A_Bx_UMmd7XwuHwDD5XIcTbm6No4W_Df98ZDxaux5pPeOKmzag3qxCgD5isL1zJLVDQ3wjbESDERt4K1K51TkD92hxK1J1O15aQRawjQLh5KVKVpq1bOD8KdBtjjwxEI5q4Qs1FWE2PXXn5TYNwj8AUzovKet--NIxt0YEDvdAAJcoX6peef7JlCwNurimJ7lypeufgDnNXSgAFU6ZUWOrzO_npq3iNc4wg55tc2Guu_TRVm1I2WDK-2dN9V0KjbQOLI2rTXHkddScwslGOQGNMiWg6MTDJSOLU33aEYVvE9ZKAVzdOj2M0zj8-nK1KU5_GWKr69FAJvEQfVSA
        - kind: next
          row_index: 7
          token: A_BxSORTp_ZII6RYFfi16cJdz2DID8ASA65VJjevZR7WlU7d799E_1kpB6tSBmGVwj9Oyt_MFb83tEDwt17w7hDgT3BBO2VIR1OZxMmudrQbzVZXuUShdivf7Dq7qI6mDQxvFKYOqTNq2WVu3DJU26cy
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzPQzIdkvFsi_PCQJK_rFq00s3YHsU_Ww66QnUEJC4zBuxFNpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: A_BxLbPjFmiRZR45kpwzJ75NuBYam4ioLQwCmJ7RJ--kaHogNxmV90Or_yRfBeSL8-NrZw48uRaR8TGX38qqjDrSawwnx_t2dTfZQAXPCG4aYkvvZ2KkELNMauW50A9wUseOzkaTJVmCLn8ihTdLBhmWfNC6JfAKWBFOlTqA9SWY9F49umbwolM82WO9c7ZgJApbUm45ZYoZuQu77NuNV_aSLzxMcQcOmnMKItZTFUM7wxzcq2wHByBmRGZqRRb0b9-HLhfo-jt2Mhifr5992NbsJZsQ9Ed1MYs
        - kind: bookmark
          row_index: 12
          token: A_BxkXPuG1bBUiBc-MygDaMZtvjMdhusz7yhAQ_qTrbiyuw2eo_xc7LHZuPJ1tuXEyyveji7PkqD65cyEKgQFAcAyiyFOzkkSzJzjC2JKfxLFwLf32lWGlo53PdMz27u-zXoxKjumSSvOH7KjhmsE9yqkxXsh8kHC-F6de6_-YfSsnKyGankKCSvHCE2pSdcwl3HypBDSvW52UdAXJfasL9BdlCj2HZmbMZKwURlGH8j_cc72ewAg5Z9RAM6k5md_A6kxfyQNl9mljM_tmnX3UuDtGvl4GbZiOFmXH_Y-BHehk7pnVPt34XJYs3weEZUNMfEx--sbUPcDyHDJU-2JKIrstvCN54sZUGpsVzvm97T2l01pex3Ov0Bl8rZy_xBFpdqjVsKzrToJpxQred6tne2GUqQnjH28IH4Y_jXP5N41PBggbLUwSEzgII4a3gWW14jkQiUGEOO
        - kind: next
          row_index: 26
          token: A_Bxq5kYZUItPGdBvVteJdeiHpGO0lJYaBFZgvzHnhRDGnReDn2InRIU0vt4bBgpH9a1ZRUCJjokd9dilCFxrOPh0FFiuEi1-X3joDI37K2-qalfVT_lRKr46PlH7ctD7zYiwMjacyCQuy4yHBaZtxaANkBW1004pp1KeG_JQKrcMOUnOMn0Flx8tmHSneYmuO19e7oPQDUB4nfplHx8
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: A_BxmiQtZYfRaY4advNbR_WInp3Wm7Id_4mB5zcSrbnqEmk45p1t7Qmdn-Y8X53d39a6oMucELqTzif4wvzcncdAkrhDxozGZyIV5qu090ij8Qhb5ghCwd5dnJa42BfJXoBeFbJRhI-QOULaZWZkEvDpWCiDIol3es9lLvTy__ovWS25nvKtUDBuw4mtC5irAWO9tM8e-NUp0n8Ij-xaAQRIvh7Q-8bKbdamiMxPSzHehVy-EC3K-Vgc9xcdmouaYzELfYqgmrIgB4CjXzskTHA1LECb9EPeDJda862nGyUjZ5dHn_o-DjseUuryzY-LqjAEx2L95i0k_fESwQfp_qk
        - kind: bookmark
          row_index: 12
          token: A_BxV3KnxydN-f9wWeZAolAUvgWfMPwcjINg-xS06SLxJAnl6-Xqe-eYRquY0jNWLyvfQ461HzYTSN8eIv0verJ1hJiEc-TWFF0lRyahgcRREUi_4CFfMAMZzwRpkJ2WR8_rcySO29MtH6UEBveW5xsjkUFSZppFx82uTOIcY2FccJmZ_patZrY5u7CMy19A4BhKFBbqYcN6p8u4hn8PKUrI955PNZroy9XZhTDObYGSjQuPyqJDW_AP6pDjE5jIDoA8FCdnrpHdYIDZiacrt73cho2VUtZLoTthyADQLQTC8DGRzy9H2TH39gDRwfwz5PughVOuePhU8SiNqy41wZ1-xSmPbfdq6xwVGGEJkyd7HbWhDfMkbEHemV71dOSQta57OWtrI9rTh6Jh3eQeea1HbBW89rlEA9GqqdvhWUrK8vQzy2ZRZUqJHgVO0cVk7A6p8-sTsGPYjmW7aIyim6LQrZd-Y-HylX1ssmr4b1EmfRDRVAcUPs-imK3nu42aDpLq_MTFSIZROkfXFHx0aGHXBkiP4fCCA9TA5_oH13oEkfRDTZ7ZWGA4yCzYzeTlYHkiNxz9tZLDacY
        - kind: next
          row_index: 26
          token: A_BxrZ22c9Va-UOZHH0rjttm6g4ctB_IagNATraiCuEahHMNeWjZUNwGwge8DmXH6aOgO7PPWIqKt7-PhJ9K-R7mfA2tSP70Tng7aLg9v9g13hT_-ap0cC6Fth3yBgeueQrHqMOqEFHGQeMpO51v6Ubg5-HmA2Z6gM1bRpFhIFEagR5KCcvlHtyAUVeST0JA152eI8HyL9PyPBsVlncX1_74nZmL8l-D670DpwxtDcFswcWAK30MliEIOLViQoSRcdsj1MhdcNr67ZhsnKoBPDjbyept959iy9iFeAsUOUK8rCMA2NdrLP6O6ZJzgKTgdRDWvge2C1_RfF_cDxzqcTu0aWXWbyCY-krbOXbSWhTnzPxVYA
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 4
          token: A_BxshcLLZCmdbkSIsO1wVIU6-PFMakB1Js-U_YpD7jH3Ws6foEgfokkIB2yrw9fGKt8ycZN7WYk-9YYr-BRkK6D-J7bo2CN762PNbKOPONdSq6XIMK5xQWQifCyg7pRwBf2xJlArdEdpLXLVSTKv5MFTKsvxc9xOqfxm_vAC6vCmsmeAl9ZUzC-YyPoLmOZm2ZgsbksmDxgzZ8j7fgx7cLUFP7__LdAQxEVVNW8r0vLtOcNb_JRIAD7KeMonsBbYD4RygS-Hq310ontjj3XyfPRd1uMjC4yBDmp8rTn0St-Ck8CDvETBsftbTWYeuvJ5NMuE2S9qP3rj_WM0_DAhsuy3inHh7Wu7ZiSOSJ3yfyQg2__
        - kind: bookmark
          row_index: 12
          token: A_Bxr7WgIMgVAqSZxVKeSg1m6R_-S1G4yRxOGdkByOLW3LKyqVzIgS_ioPYR1ZEnhx4CO0r0s4FSjfmtGODxm5l45zPakNhGHrqRUo4SQxl-EDwKZrUYfvrZJI54EG3vHpHpVBN4ab5m8mem6JhTyfZ-VcgXSlPhJtKik42nt51Rt9KLuBEHHi2Tr6ZI8w23c0Q_tBXapcjz5HFHfkOMIB9AiOECQDagJP3CLmjOO6oUnCaruCSsvgtuiYIq9rND4iX2jaD3j9ma_uCw7IgdMmb_pGfsHr8qgwcP8I3qQe5TfrrgmJS_OtTxAk3ui5a0yAZMqhMrhC6EyRG_RMUd8DgnHuC4od2IG1kcxft-aT6v5fObZta79DA0B-6SFby1_WOD9CPf6iaqWjKmxIcZDySaJdSfUrokyeS_vtqyHQYigYb-02GfZ6lc5frUVkkQnmkgpscM0EbNA8ZkLhVCwD3R2-T1UqW8tzfd7l-a1J9Zw4B7lFMl7gxMcdWJHE7dy_7yyGzpjGj-8i9_oPzBscSDLylotkCoXh0fFc5kStO96OlYRzexmu_s7AL0OnQ83Px0wSX01sFWBYBolkKTuDMOmvjmqmBzFCxqaI5q0jdv__wbKpHuyac8KZ5Jgalx
        - kind: next
          row_index: 26
          token: A_Bx-ssvsbV9E8bNz8i4qZdNKXFwCKmxEvx4NclUFWXnzV2K857sUFcJ_8jKITenUAUaDY74I-WbTzUwBhZWmQqXPFFTbax_rNzjDmK_zl24KEqETVAeGnks_JTP79UQdicpYqbOopOPkEDOPO0rjXHbX1TFTbSIdHPL7ksrixJSWoxAhKGEbjmxRuhzrUEGiEXJTWJTJfnN8vM1bhhlQXNpfY4bssWh0QpaI6Fhu-iguTiQW08REt8OOri8aSJuRXxWolTZ-5JD-pAmnTotdV2xB2Zs5IoNu2NuW_n_53ivYbIrRcJVi6BAejmTZmSqx6X6EnlVasNns0E-4ZMYpFM
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: A_BxL7gbfQqZI9oSsdA6iw6ij2beopKM8lpwaXxbPhXfkgjBd-nJHR9QmDUHX03nnIYUp3ezenBeumgGk7YtWdB9uMuRHNZnnPdFr2ONS3916_GkyAX3MvR28SLPsy5PtzPW1pZRQ3_K7ePArdbaEg
        - kind: bookmark
          row_index: 69
          token: A_BxqtvzkizkOeyKIqCksI4Edrpa5uUQNKHmaMGcI5fT012GcAgI1-eKLz-rX73xdH1xJJImZD3e-2hQEY3kBBY6kT-txEgme_eExY95biIP8V1f42vPfwTel-h_UsqDoL_N4vmbzyJcETHwOf88AGERm20mOG2JwxnwALSSg_a1DVgA1JvPYyA
        - kind: next
          row_index: 145
          token: A_BxQ4jeKCJ0MIjX8yRNKS3GJG3Ahkj9jC6i5So5tYoZbh2sKlV-iXwXNLgC-jxHG2lMinRhl0Hz2-3KQo7SfVHrA6K8ynzt-vAOJvNpJ9wml8Rp4RmKXqD06aA7150owLN-UTqgOLIPX53W6tBPKfrJejjUphKosOFpFrm-a_U9yyJhSx7H-LA
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYO3Z_URDvuVDZobmNy3WTEee__VvLPJE_Rj2BJIqUycvUNeaxcxtagVIGMjQLyMYdLOrKGq4FDtAeNOlSGDDYeM1kl0Je7J6Rw0dZdjLr7c4fsbhy51kJQqI0s4aIKXqSH-3UUdRIxJcr0igLdeFLV5NCUF1Nji0xIxWLqpBwsRaAikV0tgkw5snC0AcXtxDvekOA8cVPQJzLBlVhU8pdqPAVWYTATDbXUl2Ipr33cxqoWJFBDSUGigEKgPSpEjhyxFTWLQ-INzXayJKSrHNKVWGLez3tO3shY_0zY1Uyw3bSLaP0fYQ37BI9tluTnnsJ0dpPpgZDsmjwwJm_PfssiUNDTt51sRSZO5Tpnr20laI1sCUIWx1bSndeyrUEywsc-gy9EOrPHkih6uR42DkxDB1r1dAU7DktRLaQxY5R7KaDQA259d-AyHYXscPiPaUxwQSPnqug1ciD0MSBpIpfQ4B4nUf8ZhbALVIGnTYTp38f-fJAWrPBasZafc8L_x1fIOAFrMellPa3v5Q4nCoZJTFtcTZSrOvI0FSMmHJKpQSE8P34_N9lPinjfQCA3golnyYePgWs9_sfjWyu9tlcqIIazAgdJfpXOH4R4Jf2blb5DWk1z5Sioz3fX50JY6Jts45m8oFX6eCaKU1-Sb-zbjcaBQd2wJbu5oQYZSBtH40K6W0WS2mXKe9BaWEv_LqU4jLJ9gw8SWbNytOO_4aiUFFsigXnLaqqJuXmsoKJ2AxAMWRv0fF5RQPjjU38DjQsQk1Lcl_FlpzBxEHMhJUy11axMaPqkTSK61SO4ZqrREYqo9plLe65jv3Pl-9HcgM8E9L-dgqtrDeOrK7SNGjf53B23JoFa8FUGNEY2el1tLX3X5Kkfd-593vWW2meOu81r_x1Q6G_vMkhh4GMKF3ZdQ4C0E3SO6SQD2vrmy-r8JXlt-VSNO4breeFHxYyeiE7RC1dlGt9wZqCfRyUz9ME2MWkXh-3IIuY8x14hX_KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: A_BxPPjamq9Gbt3wIP1l6RKP5TNbud5yg5jraDBSIQeY8EpxhGT4ukftz7F8DlIzXcdFCHZRD8EKDEfeqqt-TgnjnjHvt59RBn2pBvponr-rky92dk1raf5xMEdbiql1AIZWAbQvjG0BVMY88gGHf0QNwjhw5Hs3T7lG_Q8JgriDveBZlB_95-Ginmpbu7TTbswNec54iH99QSEGhPymUSgV9kR5XlroSmJPdlkwK5SlAA
        - kind: bookmark
          row_index: 344
          token: A_BxWCFMOhjMX0Srwf9hXfHTnN5ZECRilcGwvqVsGzKw-c4HrLpWzjJ8oq0czHrHBi0eNdKgoASC7IfmzEdQqVhKpXuw5NSLzuqi8BQRQqJofFoREe1UomKf6WXVCDvXIpY1JCCiIpC7hiD4LCvM9-TQGHaIr71EqaogCCbbFm-Lk4j3jPbZMTjlQG6FX5ZcN73PTapQVtaVxa0otwP9rEBUsqMai64UquFFeAeQGPWRpR7-L6AkS-APduLUX9Y7-FMKsEIzNXYSYTE4-4PbWnXudgUIDewFR9eSHJGO0zK8aJVgiAVjCM7xHoSBaCjhHxNY1UuP1lWCbQRVghWECE0QeX1U
        - kind: next
          row_index: 716
          token: A_Bx-UFDMllQi59J1iFMCdFAUXSz7is7U-IHOKbllYRBRYP7SeR2x8-BM-LRyJwFUn9QOhsXWHxOIzgtSZILBbUF0zQbc4ibnEStawHmGUf4xVc4UVZJeaH68MQXaOZb_QwUjwXSP5v1Nd4N-vyUBSkbZaM1To1njSxwSf-LcbF1Xd9IUlqD0XevUV0nQHIWlnmwu7lgQq32lXvQI-2vM9UhAwrTSL_TTBmnuB5IUM4Uwlni5i7RlkssWFFAxUPzAWbDRGZ-kQ
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: A_BxYZ2PrSWjKGzd1ZcaosKsmFC3UdoqYrz2A-7zBdUijPPvZcvnRBZ0Rq6-Q9JfnVMXYiVWxtarxVYHH2DooCBGJx6N5aCE2rhtSDoF6bLLgRVZocUH6-H-Aeh-PZVkkDSwseplMpJs2PEAfda2QeUflAtIYYiZIXoMowdsf7YCf3qS6-eq1-sffsAUtzApPMHA4MQ3xBPmMhLbwegeDHDt
        - kind: bookmark
          row_index: 344
          token: A_BxZ7lOoeQU2vrqxmIZbl0jhGH2NtpRsf-kI4C9e_AILiJbEqst-PJMwlziNW46Z4oSWhb23-MzK1lXWBMPw2fq8vlTFNI79yTkZ2KqVX4-AWMANjOaGjz7vnxKMMFFCa5ULO8hOERRyqNVfgIPcsvOmHiQUBpAbbyYYx6AaoyFEJMEgEZSxdR2j7KeW2lYhHMRk6SEUzFq1JUTvFiQR2K-DNQBMEJbeWZIawtTlZ3pAOffIe6E4DNIyVVk1ptHscZTXjts6r9zSEu0D-zb85C3weLOtWa79E0jHSDteO2X91yK46vHrpu4Fhv7x5p8-Hh6TPY
        - kind: next
          row_index: 716
          token: A_BxAnpd9-mDDiBFRXwY_5SEkxLhtM9IdsOdymL61JDTzKY3bc4BiAxmoMt-MV5FSahCrb-m3GQaEHbCKI0vERjySuXVardz19iBzrqzldW-02FgEq8Dj7WCEfH9tC1pP40UXHdp7OyOQqumwwPxaFp-CxHh6A7mw2RkVFYztJ37WeyQbpkRy61Z1SgzXcu33jztReyjNZEcF089E9I6jCAyDVKKA-tz-gckY5thSyeCgUBjlHBQaGkGI8afpWVCHdS2QC56q4RiQs0jBQGDUmBXqwJ4TGEYR1crScPGRblsDxyu1xmXkR0UDwn_3UePKAQHlw
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: A_BxwJz2y-0ZvO2_ji136VMIDO3jMzUOJY810vl9Jv3-NGElzSgYGpvP0rkRz-yZg1Azbifdj2cJIFUcOkl1uvdFgI9dJrhGt-CXNwl5YI8doYfoCKVurR_skBmPvZYPjI4TcpFV4Wzh-94HkhHAyxyTjLwbGieVwn0iIYUD1L95H7ygcjHVyP3I2LhpQ4dzcahLxTrD_00q1dnIfBK31VWH6QJWJQmWow8
        - kind: bookmark
          row_index: 344
          token: A_BxeUemPC9YNHlAzsZWaaHjJhuEwIfyKZqyQ8l4AvHtx_-7OwuQD0_kNLovnW7cEqpxGtzMKz19Jw4mrrSmkn8v2NAzFfH-3WkQO6glyGdCIg3QXJNJvtb_WleznNBqbg8pdUiypj63FwegzUuv1Ln-eZPXtXVA9zJA0YZUmPE9ol4hJsFefTIdNuecw3Xw8VH-EYo0Jkm2035TlDCc1MHfwMbId0bX1X-jbZsRPHujtUQvaXV3j0y03As9pNXnytnON1YgcqbESbDegP1Yt7wVpHI1T9REB2Zd69kRr-xZgScsiwqeAOxzwQiZECnG
        - kind: next
          row_index: 716
          token: A_BxllDpJL6M5sNYblPQkbZ8xklCoCkGxlrVME2rhYtiUGySzHfxd4c3wfsIElOl8_nDDP9rrrsLImXPRd_huVY6OxPypDgdBVKE3b0hRfncOYk_O6ukRx_uOr63gXw6U8rSHEwLA3uPQ0wxuXLsJ4Nm4cUthDZKwfgzBJS6_Fzkqk3hViRO0EmuSvJSHqosM4OC3QQZevjA062ylw0FrOqZhRVEiZtSOxx8kr-LGu288seNXCP6Zn9Rmku2F9GMvC2B2zjgZZVCc4GeDezIx4dLEqQJraehONg4X9ev-wkYMQrVp4pvcNWJyO_1c2KqO5Pn9S0
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: A_BxoXJcMISHvuFwF83QZr7pffo_QclyE_SfsSe97AnuKoh-1gzQ1mdNI5_mZnO_WHKueua0g6Qt0EPdV2krsjI0fujLx2bcLC21mpdJ4r3G2wBpdgAsi6d_hSCtOkEuJHWqeQTAyi86zcRQ3L6yCn-z
        - kind: bookmark
          row_index: 49
          token: A_BxSVqJCQ2AuJDrjgkDkz9WnwYNMw95FDpawmreBlDlo7jXi24IWh_cCLLT_hKYdXeCCp1drAYZkJjbuII4VFplwZYK4UllV1oZ7qIJ8CVlf3W1K8yzx7eZCtY0O9nXYpSooPndatYUdZDEZ_qCkg8pqVoGWr_RtdHibHsUkjM8UjDXpLSHyh9i4le5AO7pdsEGtP0-RefYd2MUwDJYZm8w_TjjfLGvRg
        - kind: next
          row_index: 103
          token: A_BxoSnYOtYam0f5dwxSLk3nVGYL4RLXO9z1RTU72Wh4NX6DY_kDDeszcdKJqHmKYnDyHljP0txE0TIgseAEhP_Y_-jOqvUCwkEwk4CFUJ3V_Adctr8RpMxqAoHcK7v5apixYHFzXjG6h6AAqbKASjrbL8fa
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZK8q1pAr0yZZjVvRn46J6NxDMDD14LD85eP234-OiG6RYTDy_ArL8kl1GmaVILyTZZ7ZTZ6TVWa8u7wCqTHQMFRDLwhgO78VkmURkr71Ex5BOn48uIWuE3apBJvRaZw5_pxyg_whi919Mu5qVH3KK4IeUezgQ9jCNij7GPpouJmx-ZoZ2XhUjhnQopxMZAh5V_nXXv18urXAMct9iJcOt8He3IpZ5hfiP9kn-vL8gwZ-MP4MZUWBp1ss1URPpAAinQKxJX37laLzzVnBMA24iOP_u7q_VWSQkc8Bl3YE0AnwvNaZHdAZhC6y9WcvMlnupIM-Mdwk3SUgEzmDCaZ5R_E3PRL6311mS9Svvsr4FkV9blXUFGodVV1ucX60S8Y6lZJ9zvNqED3IW1tK-N5BDWkEFGHN2VDIgeP-e4-hddwa6VWUPzQeCuZTVixQw1R3dgLndP3Xfva7P-dh2yX2mjwsFFxqob-0qVqTpYlhGhnhonSuYHu21qcJrooQKWlXd_4QYXjwNdJNg-ID2qUfH3qX9C7eVthFllXpzgSM6HXBdPlFvoe5c05fdxFx2vDpJngYnbuzbrR0Nqo0cNEEI_ezYoP9ZaitrMK38uFDYP15p2b_q9zEHyQJRSY1gWZDeVkBnHhwyZrKsh-_KWFiJ_IgEU31YUN63CGX_gydshgpONi2mg7PjExbSk-VfMuI-eD2C1atapOqk3GaK_6fqFM7Nfd78WvwV3_VTKqrSSdELdryFvJPcC0akphjZP-0rcoCyg_wMrI3qiz3Qry0P3_nh24bhq7nYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: A_BxdlyjANAJjLCTN5W6XVP9Fw9be8YltFLTEP89ijw1GYaDqvkH_XSilSZ6qkbKCcgNHHCvaqYjNrleVCM3n30PfunjNmBtrQ1qj_-HBcdTbFDN6hxX4w6o8v7neGXNODHAXG5sY_qoNdhqO_XwCUrxgjysWGV8DkuA59ks5tubhUAA-dWtkOPjlyRo5rAr6_RUQIHUnJ8oo6AyqFHW1u6YCcmsa5s9d6Q_yMmkRC0QEiWid6JKQuOjopA3uLhQOc6-xhredHlzORz4cBJklpIr7_-CQPE8
        - kind: bookmark
          row_index: 252
          token: A_BxBy00wBTL5P6MSCoqNr1mxz3jcxPYwC7qB6LvIQfbtAaiy2xSdsjDhWlQUK4TEArz7rs5OHqP-q50UOyps3eEKlaxuSEVT2tBcVkOXrzR7a1LcB3J9hBCggMNyX5HI3XWHYVpisEvTbZMyn2pjeb4L181U-02CLwqUs8o8FEiGj9Jk3r8zUWj2qPlbWiSh5RZpjyKYanJ10eO4FWV7HdrRYM0EC8zRFQ-L1V9868YTmY0FCAawh-CjIAE0-K0kSNOGZFxVeC733rwQw3YmzC8CAkfc1XOJanSuobkwpQzZp_L9h101ag3IcHxgtqKS99MSTl2_bItQrQ_dAKFptSfjW1eT6VcCOAyoaGofLvbUOfl8A4TtPhEvZTNmFospHJ_MMD4rAKxjV3R8qS2hfpS_8u2NJYxGjCdbOQjtmrF4KT3MagRZLC_
        - kind: next
          row_index: 526
          token: A_Bx9IKqWj244FhRA3zLsRmPcHHbpjyRNgN26FEfZGxaE7RkRoogCMKr6wIZeOVbdq51Hi2OnmtswEiWsgO_gpYP1okzuam197VJU4N9q6o9HB6Tz6Cp-cYi9KxHxb2GpbkpTn_bLUyKa7R_s0_-UsKhuWqCWLNR75jX_aiL1jBg8tBGUI7AbGufp5knHTMKknrBhXqgfwXRGmnzq5PLX0jBgZb04CVUfAPbRgUvHjoz_c0FBI8oRQOb6tg7IKmRqoe8oY2xpO_H8f84xk-04jcqPK8g1aHR
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: A_BxsVLAXN0O7Nyr87OI_XDbsz2rZxuagRFpGni1HPyskmMM4ESPZEVo7g5RgBx-DNopyVmALW_zVyuzri-JMgfKIgadmDQbBMEKSZUaZvvqepxjwN7N8X2zCsz1tLKeHo-Hcchy0zYByO__K3QxUEkIny0Uv1GRbhdIzauFZPkCHHtYZXtcVI5_8F82gMA3yzwuDGp4aws_ANrhsgJfOcaF-PYYU1TBw9TNAQ9HYtagqw4PCMyARuGfZnXDso7Al20gyvFIAE9sCGH1UbIchnYlJ-7_wg
        - kind: bookmark
          row_index: 252
          token: A_Bx-D_cSkGHiShxnW_Y-Ov5RcIpi7o_ueHskYYpoZPqU8U1O2jntxLufr1XlYAzKVE0QIoxQx6ym8scbnOpND-kjGgrRe4ZO6-i0VujxKZ8PE3_nYZCe9gR12YQbg_9uoYP3NEjeOhOIoEw-7semx4Ml2qBJJ4NnA1_s2lG94Ttt2-mbNYFkKR-az0uoKNRDsEfJoW3vmOof2w1N-laU859sUjMYUnsd8F40cDykJOVJ-R_irhqPP885Fa9bf7IHyOuDw4ug7PJUClGyp0Cq2cYMCITsrRA7npDM8VUHNlh61Lo8yp1FBpbGz1WpsROu5noDfGWfB8J-uwpAgUaW_EG2PjeEQvoV2khKSTD9V_Tfk3mim4XqdTJO-xuRJatLjQZbiMwzAsZWxBVuV35wosNc_pzgJ4bQ9vuIXYh1APCh5UP1MrKg2Xk3jjLYdQUWWBgKYPeaN8YaVQYK63MHMnGIKGuT_mw8cEJNQQkWW7jloWLtAZ2mS6mX5nJth4
        - kind: next
          row_index: 526
          token: A_BxyxKUhu5Gu9IIOXYl-o8yJ0zZzI2xRrqPl0EltPHH3LwmXSJuZwytSivMcO8s8_mnfpN_lrLvGsH3H3VGPn7QyfZLNC-KTTvltzvWavXNRTq1O73ZHICkUMZcwU05RhrJT9GMnaxB1g0FqzHi35mfsFE6qvrkJBql16393sQ3uY5pv16jXA4AtSv-JkgG1PHiREvkRxKRvOG43ByKqkInADTtM1f-reeec5NY6mv_gFmocCxKWSTyo5lAfq9E3W9r7JGLy0COX6LQbovEGtKWmr43akx607EV2iK09nVfduGyTHM37A1_JxHSxLhEAIxMtSTMC9ekkdP7E12_KGwBgGXMOQ
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: A_BxqEh7ELKkkkEvrNwVTQOJS1E68HJzw10xg-cAB_0E_KwaETGua9lKRJgix6CAZgI2CcTMw2F6j19waEXBoxbKcxmV89PY4lt5iO2nVst5GOOVRhSDW_Z20DJGd5RN3G5FvLWqHRJQkHoTsQMSDbhZnBfxw4T929kjMXQFOYIVmMrBxFtbjYN3NzCDbDNqNabidVy3RV4Z7x817HgMP3ElP1W-xMmdG0UH30xJJb8b44a9Zl5ZOTZ2PKjjXoWwTThqT143ABvR9gjtoGJpsalYMhIrNw
        - kind: bookmark
          row_index: 252
          token: A_BxPO_6tLBE_9EC65zTfcbL1L3u9BGawLM_lHVRHnOtcSPIq6_uCcOIAfTNxS3eoXUq107lhum3HBfwsLSoOqGHbgCgkuIm9waRhX5M6i1QBpwBz2FSNmjUACAktUkvII80wT-kZZgPLFrXorGPnUwQknKzDdfJjVVRvV_IrPWupXZEum6jIzqzVeUntbJc2o2eABPGjn0HgivRW5B3-Sp5_w8bJ506JJGTwO7bT-U5i7zgpCLdDAUIw4B2sxMJdH-GtKpglxNV114oHRVpZKmglj7Ye5H5JFAw8_poucrz4mw65RAtcmWmdY9bZMSijfXR-lejG7LjAqNijc9fkj4NVuXCDdE_4K-QlEjm1PJV7cqJpjdLyyS5WLWmOrepN3MsqsWvYu6b6T7x7siDFA_tkzreppl3q6fZDxmSj6JRf7Xges_LO-YemkYGx8wXgmZ7BKLKlVLsfRMriQp198V0FTKIUT2zb449glt2TCeTihe4LtV5oZMKUTx4kQfB9LX-HbLndso
        - kind: next
          row_index: 526
          token: A_BxngouGcn1oXrZB2vWZQte6ZCQX5PtllBLqdssI_CtvwW4S_Nx1oSRR9txERlqq5ESG7S7bnhNsCuNCm7_VUa6FvYnGpbaimqSVOwcXACj6PLBpcgLBDHostd6afuRRtGCWjnu1obUWSL1AdNiSXF0j8wJO9fB83AwDodk3_IrqQLzi_ADCJxTnbGTugK1WWGnTJlALrP-8jtoOnkpfQdNduzyRCqPigFoWejw0-yww0OBgz6PPAdra3y1Pvqp4hDAQ1wdzt0jqANVMbbfdZh9wZo6MOX7TcTTRQfI96WpNMwFm_Sni20p_FyLnJ7PvFTxCVwUIntjgU5j0rrlxkP8
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: A_Bxt9yio20OVTMG7nmqi78qnBvfZy5vaFaKXhK2KWJb7HRptOQfqH6HH9iaXoxhfxOOKoTCR9yD7QGKvqffFjCHeRKqp73pGN3e-mX9rIdI2dO71f1yd_AQZcJlvykaaFn-SAw-gSG1aNldtiWlP_evQdDuhVK1patj5YmzOAY67CoAF9GuX1RGE6Ci38ihWJAUK1Cx
        - kind: bookmark
          row_index: 7
          token: A_BxzBuVeo1c9d4Djq2KxBG0olZm-1H4Roy_lM-kIWd0xaat8xMBCmSoLYUwteVyWvHr2-X36BV3yrc6COml6mnEsXvLnG_en81hfzgt0TSfH_weAMBJUQyBUIIKkcVlVQnXKjhc3xhhncje5BgpAwBI5jcaX5CDv6v9sKnqqjXEkLFDG2nCMHwRm74jSrxisxFqpALJ2rGKZphsvjEqE23xdq3jyOs_94SYznLtUnSRvN2uRadBRLNjAKemvRSgUOYOZkgl5jUIrPy-jqn_zWXCYYfzNIwiWNy18FOK3wjP5T7-bweTEW-26CW_XsSDPjeHjuqovQvlRg
        - kind: next
          row_index: 15
          token: A_Bxt14oCe8Shd4TjtldLcfk-wjfQ2IDAihtr25mtTNIy1hQjc_rWVUzAHYu_QPbIVw0ejDyzorzDIZLh750K8hGwE4laiMxpXDWTvum4IleoLJFGRwdHHik5MaE2MmoEegJQGbY-UfsB0B6d3vmtkuSI947WciRg4i7ZA7CFXtwvg
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBH-NKWH0F9pkdRsHuphFYUv2xkoFzxeA_6e68hB4iP_fyPkHyIWwG
      tokens:
        - kind: next
          row_index: 4
          token: A_BxJDESSfN-rneXqdkJDK3jpXu0gaKdHUEvIhS5v2M5uRKp7MH11q39M08PUvh6s8iT1Bdi5bGlBjQ4ZsDzZUWWp-toFkWFmnLaXQ1dc-8fTVvlktuCnW1aT6ZZ_rjzDeMIGPhEPGe8FYukP9jLKl78Na4E8GMQDbXKUjZ5ab-UdNOXDz--NZDjuwzii3ou-6DBHjMNTLyQFRENO3WCuwRFK5A_v13XXSxjPF5D_qDX_RwcZ2VqC3764NtuB7ofxlLYv24J0o0fid5E9roVweKNQlRpXNE4wnTG6rJW9K4Hw3IStOXyD67PwF8zknSExjxp77iHiLZfZ9KTzPqiDMPWOmPWVKTWvYggzN_hMX9mOOX4
        - kind: bookmark
          row_index: 12
          token: A_Bxzu93u4QmsPHGlrWJSNHbyT1yDna4dD8GAGZ8UUfC5OBEd5gUH145Vf4YUgSArwgwnNAxOY50mE2FKYc-08drZpbrfvY3lkwA1YD3BgkiBxfelXdU5fbBxExy49ZlArAcMIJU5eMO2Gp_EjNXVTUgZY9_EIIyNBuAcMFo9WBGBgJoQ3QaZ64EjMRcPQVg0rTVfxeWCO0367Mdz1vIQ-ksaLMAx0gM7TzxULPFpNcab4YJYpwlgUDwLQZ4RGgc7gyh1BPCmZHv4Nl9KzvMijwQ2WySwttZV5L8sRm64tMo4EEDmymQoqNwo4iNBQTor2EQj9lL__iZrKgxxdctqZ9gl64qskPTvBe4gjQuHM57rjhbF7mYjyfXFsghl8JMWLasa7t2eTMrjqs5VeUUsO1IMl1-KMlXSKdqZIKmr0TVsIXeJMVo3VcyECqlUNpwruDsZ9s35FI4oFGOS1v1WQjGly687A2wk7cuSOjt_LClYoTEErB5fnNFBkUeY-CVX05YSgNJih9Vqz1ikcZ8shY-kUkr8TY6qkNJoj8SStgRSyyjX9An2glIYL-bA3YXiedEPppPPvZkjEdKGXHNEYUN2a2RJ-cnXpUCGtQ9PBKfVaoFQMzYoDMk3zHTU_xCZX-bfyMicw0krAToYlXzB1buWn1Y-3ev5A
        - kind: next
          row_index: 25
          token: A_BxSr4ivfBIE_mode2nkB4vsyiAJKfAEfrCodlkLNwMRi8wXajaIUF-zL8IBa2VWbuXN4C1Sni9xlMlNNEz5aMix0nxVT5ETnFOCYFkhmbPHkxLS5sP2QhuTtZaEuthS6LDZv9IRsePAavppb9i7NC0I5xzPhMB4TisgNoEyQHBxyH_qzbR8XgqnaAg7Ypt7QZENF0bvayiHyn6pkE7pzTGprvPb_YeYh5S48ihDTkdpMNbDBn8XZtATG-aOJ10YIRYH91KByMaVl9gyI8ekvibZmPUYrc7ep7KhdwCKlwDnv41OFLpz7967dgpE02po_3cTCEtgKLxp3XQqAkvoTbpT5g6jIkBQC2XyRrtl7ltyo1USQ
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 4
          token: A_BxBChdB1tOLsedUBHYqE_33hJPNmYfwDiKRPmEhaC-odh8FS4U9mWK7GTIY88qucZ8D52Wb_8tZh543FCW0Zrr_13W7lSU042swjL7KPOlPnGi82SoVs9tF0wjESBT-rHZP0ZLIaMMfcnJ7T-LOyKApdASapp9Am0yleT9B4QqAwp7Ie5JjoeLukstTKW72EU_nDECThcH4VD_WZCEEfMpdGHC8ESuTYiNh5ZPrTi3WzNjoJE4c19RFEZKI7S3s8Wu5Nc7T9TrilFHJ_ze9nE7evPAfwfhxNrL5wszoMs0xjUHS6tr9sqt38-17Bqym6KUqKPS9OR8AVAtc9lAx7HR1fmOzrsv5gPhntYntxc1c0X3jCwAR9Hq
        - kind: bookmark
          row_index: 12
          token: A_BxRIoiCJPHUlSxF4RJMjMBCco4VeORRco7scYc9-oTzRtAFZ1XwZVTO6BhPAuJyHlK3HarZKDFaljzc0ZI4AJse-sFSbrSeYbWQHqZQG4tYGiqLNZZvbQNDcWCu4wIUGmx1xBVolp-vZg0YcaFY_0Wo-cQzZYWRtGPf8Ze6BlsXk2ffizyyd9r8D2e-dbCnjNyV3iWM-fxxXPMFpIVpHJN373alxJJpC12qe80UJneqqltVi2CtcBhubGJm1MwycHA9YWUdHbK30I-9KuuK64wxTDi5p8-WXAC4_4UfewGZVkvoUzBy55ey0JFk6hGJuJSEn-tE68-krBaZ5SQKDtjDT2ckQddC8OQ47UpZ4adXYwLFbdNZdCOEr_sTiksaj1n5We_eeR5ohg-u1MimVbEQInzG4weDrAEfLXAN98tjdF4hZHHgDlowdrzVWZXeUdtW83nBjkbqnvjZfTg0DCf5ElkBLJ7PsYfmaxaFcwT7ARgV2Fus6dxxVUrjoP021FBJGxPv4LcT232olheZzSTK5YifpxyqISuWm50MKe5VDT8bpE-pG6G7sXIUW3yaJAlJw8ISGzJaIITxVJAONpP8fV34c3AUuLEYKfEsy0OfEIinFVyKN8ji4LWS-e0LlhdswE_euuVoGrAH0brHKk
        - kind: next
          row_index: 25
          token: A_BxaIG9iT-f6IftxPzHmlMksJeIvXoS0faDUKBFJW6eODs7tSxndHF09hUJ2l60QGh-uMx8E4RaxeTFWrjfisAObwHrgQgJAL3CeoOEQaWygvaRxOM9tDiBZQbTsTQzu-K4lgw7pxCqy9ldKvYscCOQP_jWnmSyMSQxV8EYJilIoNGzfzef6XewpLollY7WoxxLqXY-cSL3LbQF7v45-1ZXPzf_croUGqMxfPveh4t-SbVgvPJC80eSg206mXcHAW9ON5vrVnY2I3vBt6pwtMPW24q9Hp_q5S4-hJludXmOa2UgDnVAGtsRQ7fvJER9MqD4szdwnOMEgFlIXAeN6XJUod2GWHIY1WhflVAgcnzCGC0KPW8
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: A_BxzfUD2cCIu019fxiv8NVhwafJPOANZdzmhIUFODNCAbpcRNc1ln-qrZxspcsK5EIjlYAeUTAE1w6T9nfMKDC3IdUq8x-qyksuxriwylSw6wyFAl_mNFfcdFhOghjFQHzY9TUVy9HGMXuq6OrLNURV1pZieHYayjVZGcJ5CCKP9ujuDf755aWHu4Pj-oQ9aHjVS5egNUFujiqtdBNwR5SOXrLf3ZaEqDCTS2sMrA-7fPRcat-qlR_SQD9zAOHRhSf7l_EZAcEXyfpCfsx4Jjj4lL1GN3i22BkunvZSFCmR1FVSaE_Eldb5culifdiex6UxL7QJNgKSKMSI1bNZv07Nbsbz
        - kind: bookmark
          row_index: 12
          token: A_Bx3IAE4hJeJTXbcV8Ph5nEkDpqBlcPU8YAoQMPnR4U7v_lBwDqlW07iqYbp95gPgJlF4hyD0i6_M8p45KcF4FhlVe479CF92H8bt-aQTtLwBfYydL60s7MRCnZmJ9RtNnGRNP9XkHouBKdEph8dOUXFJqtMV1iH3EJdJE2RXp5ZDt4TK-YTgiuUF20YoUpCqO9QvSbTJOCY0t5-4ylM6G5izk5e7IcFU4KOU96ZRbB7j2PKBUp8ExgGquxe-afU0rBBNl3DkAycnN5eonoLTPPO8iD31_lOetJF4M-uKS2YcDl1g9VLjN8nNvHpe6obTzHEsKl2lqdEZ39ZMbEMJn0Vz6uFUXXTD-5iVBJhacSG9R7TleRY8eFrwJpGPDMu1HgLLM2nXcSaBT9IJuBxnrAlA9DzquFCvGu3YBxZE6qN1WCnCDZoprp6PrDsTu7m7WdbGzH5ShyotS8Y6esq2kl_8WhaPOxwZaJnGXpyqgUukdcUkRY2r9545UB-Q-6e8sLEQZy3NaUWI8CI6Zj2Ic1Im38aLawMLxQW6C7c_b8DfHV6UM5EBl9dGkZqekekWT0kOzvSNJRLzkZgEmb43OqqLAb2hLtCaatr2tAeasSHzc8URAqO0bt7a-WK-o-4q5QDkIeFEkL0m7jP010MjdyiRpggNpp7T2MqznKCXJzXDuV5kGTHxDf2TIVn0JC5OvbHeEzyUp8IdHbHgpU_7ks
        - kind: next
          row_index: 25
          token: A_BxDlPL2F2wpVfjFYpXnqCceX2n7vRnlKAItgQdxa945GZ7jGcvAfkvsumKR8QmcTQhXnwGyPt-pZMuX6xFvkHUYIOiI9B9TXMkYmR1ltthD-L7DyLVV52dz8vBjZFzom-zs6dNaBf3ptvkqk1x1gpYivJ-BvJm5AdPADce7NKeSU_sLzuWPbTiNjfU8-e3wDYHWl46mp59QegxWPEte7HNmh3Y4dsZ1JLT5GEnGEujoPKsrsxHAulhpEx0FR2saMHcM_Fxgo8NDghwsm8kBr5s5ekh086KCjvHEesqFx-YIHVSEPNGzCMJeV38F8_X4KgBhzWjZSFFwqfDOj2cjI1wHvihItMCexFp-G-BkzIPLj7SW2ZgbMo36UYb934dzl5dRT4WGk_u-R8
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: A_BxpcXMl3aqh3Oc7NOEWS9kNIwAXIq13xZQ9Wo_MAKhx51QGgcDsl442HvKXilZ3iSnXUpmnlGcHCZWzzCPW1h4eLUo37LreZNWVY8pBdLhNRWYjgqT8j_Y0EDQTda67rgSz-0z5DM-
        - kind: bookmark
          row_index: 60
          token: A_BxMJmdvhBR8sNpp2s-3taMlZQUPt_2WLv_q0GS7vmdLibwgCAdmoHrCGlwyx6SWsaPy0krutPsw9ponfDV8HV_I-mLtkFz5Gxd05unNY-SCa44LgjCYd7JJKdnaf2PMYnih5zylo7YYsYOHGPJGE-MIc-n1BhpL91S8kGpuhguikzcJ3bzrURUBuFnQZTwYr4qT3YzKQE0XmGWJoeIdJ1vSEohPpdPz_0SbzNQIZDWJ7zN4o6t
        - kind: next
          row_index: 125
          token: A_Bx4V_3hRUH5DnP4MvaRfZ4ECV0KWzzDKPEbOGb7hA6EqdsxGUmjrPGId9vGy299Qu8drodBYZfPQOqoVZFzysE5zy_S9rrANWr90duWo0rlQCY20KPKXGFRtxV0zjXXdNMDOiISmtMV3BgdHv1vXxpsVqWi4-zj1OH1M9DMvB6NfPGv_nDnUB8WjttAuoA9Q9f0SStTU_JhrrbRsktlNO1yb6zYzanqw
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTV7lxOpKJwZrF-eBt7UL9uS7Ly1qfRmhvCyUQAg0FDaZciadFSHIZTMHzwS30fj5cJy5zRQoBzp4iDmQDOa7EDvgfp-SQX01JLox4PQ2e9bPSjoZ4rVDzbduBNrJqI8yiqRzwCmh7sP8e6MLTHe5FrI7TtbXr8Gb99479Yq64FfzjBBXJ5o4BwKakxobjQJLmG_1iXnJ_-yj0Bt8RhEGuRBXo9Cp4lgbKq8RbNWokx1_rZVKJyEGi8BF6tRtZFyJsSwd_P3px1o7DeYgCDsmLApuePRJhihyoaKPOQcXBz90hp-qSVlR2lmMeWrV8epqGK-KFMfnu9yTmrdhRz3JK1Z6szndsD9Qj3c5csAx00cE7GSOG6qSpwz0tNQH1s9NiUbRn-9lw8fg0qnmjW3jdeqNxO7WTM3gOZZ3N9NW_yuTjhrV-1RgPgQzuAb6GZAZdbIam64P-e0G9j2aOm0X8VJP9R6funsF14gykMeLnDgMZMuOFlsq4DvLoIVZI1VgixFQCjOTPhRkJ_Sq8rZbjLoUHuZMLJ0Cdrf4Yy40bsbp8ZYZk5lZLurZXMydY0YuQqGdgFweSUn3RBQZQX7-SiT3-B76UJU9hUQKGC3m409h0Q8T-pDcCQW4CdTnyyDTk-1c-ALANDebF4E1TzjHiBT-7WMcY3CM-jJIYnKNelK4iA7ROjHS9UKp99SvW4gCFNzTthB8LyYe1_upnyupD8d-q2FeXCp79mCkoOcXUL2X-JjCi-AcBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: A_BxLLsBtieZzr_jfzDWsMVLAAkZUVf2wPRAjt07cIYEi2Yqr5Xe2RWuDf3boCBU-i0Aa2EfPhqzkdouPVeLS6k7o6KlFTBCbD02rmDjssC3rkJYc5WNrKjcDKU2t3zJo5sO0LmplIt94GHCAIz6HeBQ9hJZqEDuo3mShjoP_3O-UwBhukKBs-tF-mztZxO-
        - kind: bookmark
          row_index: 162
          token: A_BxT-9EE-sTomAETpe7m6YSZBb8sSIBotkvOZ75C_itD7pVO2EOv5GJrfERMXm8DPgJAsvwZwVtqc39WD6QCFUPQIJkP9aygjS0K_NasXFx-nKB9EtcIAk24idX_cZkeLoVLJlMvQjB6tnrbMovKHYM-Mv1uW3nxKZqXFHzxAX6ZnNse1Zd72PrSl6JO3732YeLNg5h-g6URTTtgI224hMHCc4l0firgfV-0EKJatuxsHfMpMmHQpQnz-1gCV7FeZk7hmajPe2N5rjkJivCuwcbsDqFK3ixShxeAdky5wP9FYQ-OUXRDfHLDa8llqZx5bQ5GNBhXr25Gpu8lzC8yoKtHNKuA69V_InvQcDpf6jEqDN_7rhgL3CUHdfpIrOyguhMqtG26tra31sFNO9bgv_SLQ6GhqnU24iTmWM6scpb9Q
        - kind: next
          row_index: 338
          token: A_BxTpT5-M99pXEVtcHUuaSgOaHYp9m1BmYvfbL4xrcBHiBZuLoO7N6zSbStOTGo1AWhtNeSvoGp-m3NuTt8-iX_sph2tI1qP9oeWxcKAZLfijs11rVe_x3m9uR789Fluvt5DYiXSE6c8-_98xkMAlTiMaRKVzV4dGzSYiSBQvQh2pPgaR67iPZB-sMkvvf0wAy_LMEr_VnxSdlmx4MohMqVk950sJ0kvUlOzoyZtzZyI0VO3zxQsLk21UXBD0XZIRsuaNN3t_8rd1Xm3xur3MzrEWd97oH-OdHWRQwzRlz2TtbRyWyJ0wbyhPG7sqD4Lzc2
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: A_BxDthKxL-HLl3unkBuNSv7GDAFC1kqCJz1Bipct9OPbe1FmhFbSA3_x8XjOwNhLblMdIf_Zp7kVHW0ARzLqXxcw3hun2EMX9MR2ixHzslsCyzTOfhZGHAKPLgX3iFxWETOjhUHz9p1yfN2htQakF6Md_l6V46eet7xsXDXnpCZNyzcyR9pRUKZc8eb3nAdfzgD2oQx_CwpIiJB
        - kind: bookmark
          row_index: 162
          token: A_BxvdZQm8r9QROGagWLV2Tl9FCVFAzbNjGSxRZaq3pg0NKqT5pGnMgw0PVmrldoUk_-WWerQ1soK7tIbzR_zbOkDR3-fMU9L4Q4pQUYUi576IiQjNiH4NxexVF7JZREYmFa5UkA4mr4WVFAKIxYC0iZmu0qO-dUyp5eonRPZS1462GGDaxqdcgg_0MjlTBnr5QfyIHpq0VeF7s6NlRbxYYbcherAV2j2mvaFxaZN9WSfgudK5Fk1x9b2QmaJPfFaK0DoyECTCaJq-sjp8Q65hIrKdrASpix29UD71HvATzjeXiD-v9sA4MxxdcR1hqqvRBQ1Mbpg4RSKn5syioE9A
        - kind: next
          row_index: 338
          token: A_Bx1qBVrZKRHmIj5XQjqm-xtDk4-TJsALajzeX7oo5WEDCVHpnFiWHRihLnzB7Pnjwg_VKTa1jyI_Gv1_W0lF4xoCblGCDB4Ciiq0nx-_55CwEEjPCi_LlelWRxQr0Ng6ih14C_PH1jfbL0UuujAX8lMWIDKkOeJeyKW9MV-VZW5SDH8xYX0_H7Zz0QkiQSVA7BH8Pja4PUYuFXmjjNzQgra3PE7qFeveVw39jhHnyBEPvO85KTzmw5bOJEtRXB2P8sBfTwNRsfU-NtNb0
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: A_BxuY16BYuu5wJtO1f9WB15XQOWQRj6FI0SpfkMm_pvRRO1yLV_QNsebQqofR78b7Id_I3q5odyQhfpIBJTComwh6SA76QzbQGFOhdGam6HcI0n3Tn-ZEZjBl3WqxcSGH3b4dqzXuNB_eTAcgU_z1hvoFt-oihAyUb4zd2jI-obN7ztumGOWtQL9P5aed-435fMxoybwXlfbsOOkvXFWzFjtkMUwQ63
        - kind: bookmark
          row_index: 162
          token: A_BxgeegjroDIv7NJqSctfDSTsZAyEJ59VpX1vR3v7vWhX3xNHepJ57mLQ5zaJIl732UFFRhiOftbjjdrokMooyUOqEbfo7keUTgHlnd_H6dNx5onKU5GDOilmxJSGT5YV4AIklO9oXFrzTf7vOiFXa2jd7bKyzvgD4nrkuoW_VhCxdn0Bsi6CX1HozkSCc1fJcifeRhUFU4Sw1gPfuiV2rHmkrwzewk39rriVXC5He6j_sZIcrt8lcAG2bogeJU5hurXmpJNC4N-fkFQH_xjT9mScm5-ljHRaHsyTkUC8NUttf0VBVH9LeARwJLw1twvn1BxeCp9r3Ids81we5XAZCYJsBe-AZQ5ek
        - kind: next
          row_index: 338
          token: A_Bxo7Ho7JkKUCNmgK6FhckE7wZaGcqKPKPLdROdssThz_m8q9SUwy8bCYX_EUmPx_dbGaZ8F0VJBpSzrUIyWkZF1oTdgYWP0TyP0NVmEATA7c2bJRRXzE3aQiHvjBa-k-nF8nfr2I1pGp8riBMEsC7m4JXomH41FoTcFdPTeuDeP75BLv9O6bk69YKiKH8rW9QMpRQapTDBT0SnLk60cM0dDcd_Hd0fHGULvRyfwTCe1jojHd-P9unZAQ4zU68i21pd1UJzifMhphVnyNk
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: A_BxASH9u85Sj2VFnLu8rx44RENSazgdn0f912QtoLmUTNnvF2P8aZpR4B9l6Cs-NgE2XuF9k0BZqSpkiVrhS-B22kV2aGSV9itjO_p0e3ewQRCKAsDK3IaeRQpGjTxIwMWeTmUfZiKiQyWnSf7Jee_kjDtR4VRQhYQ599ECQo1fWx2PFIzVNE1CDyTS
        - kind: bookmark
          row_index: 31
          token: A_BxaXLJqqVslTzqhnSFhu4Ttmo7kuqNR076M7YBU1ln6nLe-kSCgjanGh_I35DAq0k6-ssbT7oECz9aout5WqAv-rkyYMULlhAbeVusygNIsMBZAoHItRIRqdHh8uN7_MGOzjX-ZvAW90p0-GJRXEAXjln5FNFoHiJriDLgsQ7s9K0D2syMjFDy8WyraRTQd94snpgU6oa8w77T4-xovGsUZX0xkjMZ5lYAyipsayenhNHfTTxuJb34gJ7vFNxPqq2sLuqQl_oeMM9pJYxD7URob9HsfpNzn8a-QtaFm4PtlOE4X7Sii2cJ-vZLwNv8CwVbKaLhox6GkYUkcsoGb-H7TlsCw8wTN7I6OObFQl-kXZkrXZE
        - kind: next
          row_index: 65
          token: A_BxsxCaDCXyXG6rm5EEcaq7eT8EanhAepkpft_XhufX_9_0lthea791K8eeIW89RNMcUV_U93BpE0GfUxb_OYb-J22drauZ6FqxyTpHVhUV18_2qH14Yn6c0ZojDGQhpDKTMf7k-2Nx-nYZ1dSklcgVbkhC5_QBEL51mjpIXhVeYYQXdz5HjbBvgUTLJe65_PYbrRE-y_lul2C0an2JcIsz8lV59piH2Q
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3i_8coYfr_L1Wf1NtVCNnt-BQFVOJ2nRRzJxhbJaXF-kRNOEhDLjPEV4TABcF2iICbeLDGUG2X3XJL7GT9gqEQo4cwo_OGnozbwe8povaDVVaoSzIJNZq9sCAn0RXQK0eUzNNREFKHJogB8NRT0dYFMDGbSHhFcBOLmEYT8_1vrGm3FHd_X2HQA0nJ85oXNA5V5jdo4aRBdLRqOmHLVXdrWFPNZVUW5qckA2vne4Hl5gw_4Hnpfy3uOsbkS1MCl-WwKB0_eEyir--1onQnmlsaSXXeWeHWaeatRl3UHbxVKw8aBVobrDJEeL3_6hiQzb48OvIp1un39JrCZwMbrTz8wMc02V4zbsF-GTCgFpm_09yfUBYSv5QyVcVMThatsNtQ2qV7ub0DOZA8a8NIYxBsFJBzo7n9YCmO44k8DU6aMdI449WGerVf6xFoBbpZ45U0DZUtS3EDeKMT5CRRBDEZNCfybWTRXkPMVMQbJNlSFm6u5tJRWO_0OwSkQEeCMzZ5DV1gDZwdNjwUPfZlMpfs-zfxZIP6gYelZu-g0LbLjv83xLOuH0GOZRhy2jfxVm09MkcBJzxZuf9x27xFPPrdH_EZqvTa9Z6mpCp9VhS_2E1Tn9qum8Av3lFVJSNx-ZRFtTBhlfNRQON
      tokens:
        - kind: next
          row_index: 4
          token: A_BxQxl51weu6pHRO6ro10GA3YFfwHZ2qkTEvP24sbxHofgiRiQPgOACsHGgKUPsB4ma4WXAUmCnivgAOqQDUFq21YwTfk3Owy4DuCS6KiU9nR61LBHafckbQs4suA1uHe0FaSOhPfMCVqOYgL6p7vQQd5EeYKOpyQco-h6gxpUQ1bBDS50jnSz31zQn2w6w7i-uEgvn9Ou-x4vbXXkGlUXwPuDhXuiyHAd5VI_lToWNqAUjdQq6EJxG76ztRPOenXYxJPfdYAL8bUfk-qKsUjQtsBo
        - kind: bookmark
          row_index: 131
          token: A_BxrE96wxISnh4ASE7BAr_UFR7QoypIljv-LSlOjHllf3xekaOslLyW9xYR4ZkyI7Ox5l1opa9hmug9jEN9hoKvol_DzHdcLOpKhObj0XcTUml8tyxJCpExFV2ugOD2oQUwnk5Vt4gSIUqmVwSkC9AQg2wP3DOcOlB-X8BjzL2lMAKJmH5Vpv48CrHN1Nntk0I3qxHlHxEt1izzPh6_21IgPaepNqgt_Y5mnLtd7kkQmKQ3p9Gx_qFgXPryGaEG3_EBrkPcTzlrRvJd1l6c4FtlJfgOBPFO4oNXLmVIxkcC7isxsUVKIVyS6brAj2JsPYNIn_OjAvqSUK0z4eW5Vn6e2HBBjj8jfDqMW_olt9ERo8f_Dj40-aYUuBdS8uqhi7GJgaqyTrcJTl6jwkbQUnzYBMkDrPPh7-h3CFqk3MqNtrJ7o-MUDqOgm3g7sA4yw65P7LTW0bebjv_y3RXpd5LFlZLlNUdJuQijB229bD4sogQEo2QY5m01EPftdTPgD1o0y6opMX84nf629mHQK3hP1nFmKQmkiu2398YTukftaWtmgx1dJxc7CRkZHfNVlk71uY-EaMamb05rzkWjMtGJKZxNZvVcle2HDFiAUXEyTHWXwoYWhpFt1BYHoMakBdi2pMtnviop4MsgFu6V9Qn1TkGfpnVul3kx5UyOyrhtgY7vcNIV_Ale5RlFWRjxDfqq-q3iAENMJ325g-fssp81upiPHDjpFsyZyCLex-JzmeemC7JtBaVpYD895yyOsD5JBDct2RHMfnhJlXzTiCfMqapnyhU340-euS5J29JPTbJWRZtdit0_obJH8CFoKWbhaypDUPxoWgCTZC358JRUdGj4a7P2qkL3ERYIy0Lm_L8rUUmZplNCxXDAjYq6Wza-Au0i7FlhdqQWLcy7a8YoVwp-1fwHw8-4-SkBq-8_velyR15yVvWfyfVedQKJqOt3TT0lUHF7zeWsLq6KdMMD-SF1Thsq45CvzoSuSX6rsosw1r-5Ww7YNk_dHXcqqtXvKBlDz_dOIARz38hk6OtgjJLMHr_QqsUVQ7wDaO-8-FDBtBw0lDBoV6PPS9wqhk8Ap1eDy8WnG1FnaDwkadOarB3SJMqoyhi6P_aOTHrkV9BGdtblojE1cqrYr1dAznFEVxPHK3Kh-Cbvc0l2QZ7sRiB78Hs4_ULQOB4-B91YNc8DbMlNjko3W3gY0TOE5c94vu6bFK8Qv-Mov4c1hKOEecZMWmONzPx3Zr4Z6b9kKBmOqCMwSOSY-7Hd2aSSgcst_h-S0oxkex31Jpiba8MOQ-tP37zNWIzz4BixTDFPJdbBg9wRkJvW-Jh6A3TuA3sHiMVlsfoyuR0_4Zy_rkYfpJ9HU-YdnM7kLoGkwDiJBPr5JEndEDKVvAVAI7-JtIC-J12shPRP7jPRHfpEv8K1ymfmVzVm1_nF9PIXvA1Vz_cCtMs3bBEkNvc1WCpT4yfA8AiZxYwQTunzRqX8kB095dqfMF5YBmdQwAUhHxiIsKVrV11hBJPKgfTZq46VaJI9kZR_xa2e0In1ras4v00q6CbaA5fCm2xZQD68MyzQEQ-Hy1K-IrYvyH8Rm89Igvi-1xLr0sXfnxoytDAcg9xqT2SEz-cE0FTni-NLhMdU-wFgtaX3Kw
        - kind: next
          row_index: 274
          token: A_BxmqA5TmsxTajOzbmzENytnvOs8MdpxPrPrUvp5dA-ZvoYLGLikVEY8ND3ySCQ7xOsT77jU9sATXRsoirIpz1NvBNj48-sUHpmo9L1_bKlLbMTBJH6worpWslK4cS0T0RBd7G9J_7tF5rjHAS5dmr1Cb5MwRUCNFSPe06h08ySkoqjCAodfqto8uYUHeFoVcN7MgyeRycJphrfJ2_JK0TUIWTffKdzal-hvGPiTGFAGzTdukwHcRsMausu8rLe4GnGNsxTTzAUUch_KN7g9U0ALVC7zhlmy3JXgrZ1pgwmbdQifdmXDjU9MfuE9EUvPeMXd4D5tQdCSyFAufjW4Oj36aTfwI-w0SisI2BAnigbZ_iJ1SzTYw
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: A_Bx-MSU7kxZxKJkSJuj4SDIQlZ_ePJcM1hYdACu0dRLBQidQRnFnitZZEgI8GjjEXfqnkvWm9Qprzr1FQ_aBPWHJuOJzgEH6H5v_lu2gbNCIajBHd_e1BjaTnDJPLAbaBJ5SAdeA56yEgoAFgGdjf6o-aSdkxi4vcuVM8rK3fmNqllx7NTuD7t6isf6Cw7m8fWnZuh-4IvdrAKRDgD7uHeld10JV5vC5nmeon32DQmxJ5XLrz4
        - kind: bookmark
          row_index: 131
          token: A_Bx1_wnb4f0XZlaL4HJduRDd4c51I_IHqX8hw6tBqKufXySZiD052KKMsfj7TZw2ZYlmJWJYBfGZ-JfwK4kJFgq2oXDMF9a3SoW44l7hxHraJxkp6P_EqZ6kz49WeWBJrp4wzmfJn2QDWS_rYER_cz4U9fgnW1iYfP8xDIA-YYFYpstEx4-JMZCA-0uOesSiTN6LG5J0H5SpbZ9meTYY46Ed11DgHa-2CSKRGSnBdjfz6HJJZymnWwzxe8IWpr9c3zDhbXD9_DTdMkYnSvOVHHNrPjpOYAQmGT7ySeJwBjAZnpq_gnWgepyZXf9g95avPHFVA1qRMLPNel0VWg1SD4-4ft50_J83NWPjgUzp9j4AndqQ6AnsUxOTFFWbYkJe-cxfL0RdqsYEfilD2RE5jfXf5m33mbAaNmJEAgAhEf80DLhBxqALTSiIL2mIDiJ9svg_AeI_tAM5Gef5iHJ8tvKR2nDOZNVMUxA4_vpmSbLtjWrlv27efoBa2pepXXUlrqN2FAhQQ
        - kind: next
          row_index: 274
          token: A_BxqOvCEZPpfyNwHtZTi6VhEdQXGsqHFIKPePErexDCUq2k3yl2fbl1d2QjECgUWvKDTx9Vv_SV8Rz9TMedrWGgdyTVW4I4Y6qXD-2UxfLIgbkg0wj_7Qm-iCa9pHGeFJdW_crQ4AReEUOCDthZ0lm_g0tpPwcpTJma1TnCQY-A2jVkxSWsfGq3CgYpti-rLWettStrwMY1JwLX2VHJXJFYQxMrmq-dtzwZ9zMo_0-3XW8AQr76R9set2cnTBWPM_bNcRD5JQgME64Tm0L3I3TCOLy3DwlMSIUJnCLJyj4
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: A_Bxr2ccxpre6jj1aSkYe5dSP1IPzMTiUIcnkhjAPiYTKSQK35B5kuk9bMu5qNW67ZoTEW2DTbm6bHi3TbqZE6zxHyfJVQVqJMM1uKScF3ei-2KXxH-Mhb3A9XSNldJ4YGTrpP4Xc5sD9Lim_c6Y9k-H8iVJfXljWieQrsHqPuUti2DjasESkULVp3fF0IfnglDOquDwVE4t5SunCz6vO8x4JOIOutq9hozsNqP0v2CIYf_UVDnBT-5ThU63qltt7A
        - kind: bookmark
          row_index: 131
          token: A_BxaMIzzzEfYwog1MhZwU_kHnTkPcGTDHI6cP9MrzJu0TokeSdOHj0pUV4xiahohwc6vgdR_FQzAfDWIbX0BxEEdygYXrn97mVlZ2LRnZi_Ip-vMQyfaz9TygCXEjEyEt6PVmCsO5K7eOuIY-lSM5bAVUd29W0kOMonXm1e4m8a_JZPFJAyRPqOY-872m2pWjW_FLhO-W4JiJ7zb6bxKVqP-AYZ2SBEtbVXE6Pd_17VVd9PEuiguhey1tQ7JjSzh8nbfFj5Iz-sK-WqRhhXpzUUZRWqWNuk-ly6lJ_cG2P9jeF0BRFXcRzrcwygqZ5MeebI77U1FRfGo4S9JwORxGrKltxmAkXpMc-pGu9gplSBdByB0wUV0nf8m82uMoxOsU6Y-DZflcLcR5oAM_z5Vy24MlqTLqppI1O0i-xZcRG1I475LaaDtGv-ykmTpvxtgRw
        - kind: next
          row_index: 274
          token: A_BxGf5zAxW9uBSeYoOWwsN4y_Q4yO5o-olhAY1xSsRb45AmZAed5uG-Uq7zx_b4q020KKN-Er_ZTP-waZtGkEFvtSwDWycacbPWxSalXrwkjR-gVb-RzhRJkASJFJgVu3LrFRj614g9Nx354kor7xOJWBmMEoxhIjQfmFKkTFSbchkw3sKXeW1w55WxM6mQhvPCVbX-voqU4XbtuZgbRYBA6mvzJ7vYABAZsQF5MlkjqlXfRqnVcp0JZNGd2ut93yLIn2dfG05UOU74yPnQHKXvBhyn1-ZBleFRIrNOpRo
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 4
          token: A_BxcnuSOVvh5QA7cvxg76RAr6Xe_MY2s-1pSgrUOuapQ2-lMqNipwT2FyD2TNCz_vy1DaNQc6PfwFS7Hdx9QD-QOS3YXF0IF9iiZBwt-BTiJKGR1iuDEaxkHCng4q5c2PUEZBy9PEPc1Ms2DXA2A5oTQ9uprcZGPw
        - kind: bookmark
          row_index: 2
          token: A_BxMHVVvTkYYE6J1_Xu3hh8iIGvvblsJr4e6kFtx5nyHN3jovsj_7j5nMG2XYRfMKSGlXCr73-1peqf7dLf7WrKa7BkwOmi2Fb6tL48zCuyEX0NcatE-9L329DeG4lGy7v5oCgskkY22v4baQcXfIIn_SH32_7mKc08h2-qOk-ORXgmSmpmKl-D0gyO2dqXcbRsCzz80jH-EgTmr2T7w-FlLpPEMFQeL-WyK-r1ZSW7R8qiyGHSu6D1AHCv5eNcSrnL4Qo
        - kind: next
          row_index: 4
          token: A_BxcnuSOVvh5QA7cvxg76RAr6Xe_MY2s-1pSgrUOuapQ2-lMqNipwT2FyD2TNCz_vy1DaNQc6PfwFS7Hdx9QD-QOS3YXF0IF9iiZBwt-BTiJKGR1iuDEaxkHCng4q5c2PUEZBy9PEPc1Ms2DXA2A5oTQ9uprcZGPw
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNCyHVFD_Egg-nZxWdEmk5Yl5NBJ4Rop
      tokens:
        - kind: next
          row_index: 4
          token: A_BxGL2kxjCF9_XcWuXiI_jLOAMXpJoP4yiIcxKCo5YjufzyI4q-YgbAnHkBRZBEAQUj7EtNGAhG_ga8QKiufMgB8w9o80FPULUONv5CLJctxjokepe-SNJpFBBqOjz1INukZQuB6psN0YWaNvo-Ol-zFcWFvouhvcEeB4Tg_E428fl16PHQOACN6PyvWtrKMEDBGFXwLaBtVMpT1Zqa3KJkfq_Fci1GzY5oPOigKhAIMLkUlK6X3iu3O45CUHNlORYRUhLOvLc_AFsmuzZdF77vQm43LAs3dhw1ew_1xkUgd7-f99JC2zJfIVArXU7-ABDj-jsUzbv97akXkiFvxl6mwt5J1rPBJQFguMW1DSP9OhMRVd53YTtQu1NR3cRQWOjY69W1IGcqPfSAT3RvMyMmq5HliggTfQ50ZSTL9KtXVZC7GOHeOy20yklnB58aFdgGGydsGQhsoY6ls6ZXgtFmWCveCbjGogVs7MQdsQfKHZdYEX2I5r4h6jYY1SV_298Sx2XwZgDxbe0chSQksx9jrkHOHZl7xBNg3B3NVEBQKuV3WNWKtpXd3ATfcO8tzCDEV-jZzoRT0OX-ELRN9QD53F8WFGSd12Yai5XHE7juGxKnLUAobXVvkUAIfMs_77z68cA1ao0bJ2XGQSGP9tRQknYxJd3wl--uecc2VSA5cLKgA0_y7sU-16aGStdYCkJ4wnO4ZRId49rf4gm4RNd69XJynSBxkMf3dMQf8T35-pHkOPVwYCPbWXs
        - kind: bookmark
          row_index: 6
          token: A_BxUIJcDvzmfYNRLZYQmWvMekqRJpJGG3BwEwWD0krRRDrsoMR2XvFHHgAn61OiIZi0iOAKhDrlp6_AllTtMqjADZQIcp6vE2sLkL0n__3B-O7BLAuAUDh8Se0jZQBFcv4SFXxn3jJjOLJlmJNAKu4zx8IKXKXDrBxWgwFxSLS3Cm9Ki2dDDLLWLXGqfZ1UwskU6IkZD2xzIpz_YXz9DGgEhf6AlHtAccvgWrkdyxOzdbehAnQ4c6eigCgnT4egDyF5lTFjc-gG6MMWQ6gqDGsqy_9Dg3gZhbc3vZ1YchlP62wC0QPoR9kPgNC77zyLvdR4ZgeJD7rdhp4YfZ8cAh5NFU0i6DOovTEdjW2cKPE4LmUVw74n8AGxw3Ws8CBg-RG32DweejxaKe1RhMPpgSfYrqRXdZc93DLGsSaWmTvf7db15VCOhet7_cx6mJCJWaPR5gfstdIkmvmMGx7kZDWGLzxFnBm8_VbXhJqcfM5JTIxAL3NuWi1nYeGHCh22lKXIH1MnC5i7ovsFpn7E_vxvXJvCJpMCWt46g9jNaHuzVCjpZiG218TO2Ela99f8_5kToPIiuKPQ8UM-eLl8jVnEk3rGN_dltOlG07g1E4N5ZL2CMlj-wvdgfByoI5-eSHqKd_JhvMII0bXYJl7cjH2TDW55npE5u9O6o_cAwLLYxGkGDUr6HpZ_8csTcdKOZEQZWsHdBf0p41gkB864Zds6YfnT_DKxVAvjf638uEt0QuEtPpmf65q5YBBlVoALFLlPuxfm8nMm2jya3PIbvb7EaJgSrrIxO24GmzYzBH2ek69E8sHkw8al5picHISiquMcntKNUiozIP46vKSbmaOb7G0-jO3Pu3OV3ZMtzmooLv9BU0EdKdBTbDcbNFbkL29r04_zXg16MryL2K7F2gG_94hraNvXwKArauBweruBMEo8UeuYp6a9LTSHBCU3bPaDc5WHpqIzUyJ2O3pFeNvJx-SZROXe-4dQ_MB9r4wqDgmMz4M4Q-EvQ6_ul0XjmbELFDbH3I0cKxbYd8HomFuEHYy5eM4rXQJG8fKGq6eTLv5Iy4OCrjYF72jyCSmTZxH7ln-BfMXEOf8_rqzjTUaUndNj6y9ZKCWcK19wJTzLsmFqYzhBXjxfarDABNKZIx2E8yXt2sgpcpnmNEcoblsiZyrGDNKShElsmKwu4A6zmWGqoBNv-eqqv-Ndfrfos4aIrefrKrruDLlChXi5ueXGcitlD7z9ZJSsHHwpRcsObedLL3aT_jGve_4tBhPvbprxWpXjveWggdISf1LvdJCEc6ks6NPXTJB13PV8b8Y1KWa19-YUiRr_XnW89pHEDtYtVI34JOHZHfc2a5c_Mrckl8fb1HQxYoJyQdJJTI7cNFAxX-GsY6JJlgP7EC-235VpqBpqnvH6od4omJj4e74BjY1oJAK1KpB5kpJGC9TUDxEUrXv9aadekTl6JnbjiJfK68CAHp758JZtmV0rW03ar-RPL96KXR7HUo2svd9VZuSY_E9PvBOGE7UUvcsLVC9uPS__1DFpp8Nv_UwIic3hVaBsLf4lwG7zpv8PsOkMmN0roN14CbEG-jProhGXVYPUDbyRc4KJUhcHUUivRGgUB4No2BpWrrLsWSquNeggXJAnamTSkPY3ID6wr6v4nNs6K0sjTUCh1HL7lA7RkYvhqJ43CPx0Ps_bT1PnzihB8VW3hbqEzCwjDoMw6X6uAcXHH121-Fu-Xdcv8I6-2gok8yuXmPUyQxTd1QTYWr5Bh8cToij333-xMDbvYpKZFBQk7Ae-ntRQih1h-XiQaMRyzxK_GEc_6f-EjREI6hfGun8rhtxCkjuPIEklhZCR9dpZXo_fpvEdQdCMUt3GHVMk_4D9W4XVC9NIQCcSz2-Zmq_lRuOyROUx
        - kind: next
          row_index: 13
          token: A_BxKTTpfeBKQ0Iu1aFm4TvlSNkrWeXfsDJd6NcZBsxWEHMHW52GxG4boeplwaaD56kaQ0xB7l7giUuVVfsPzNjO9J0SJLEaGl_GMaCF53KPXOeS3K6BALfoH-0rcIMhGKAapWlGTfcp9RouJn58cXEElT4W-BPM0UaIc46-TV0aEAdi4jrIMC5XtYN3GUWSFKuc7JKlsPZQ2fLgc785nCGti7Nfb7y82yWIo4wl5hFKpfg2gVE7Iupd53TFPKn2N8cITMl9v8u-suvT4xLu5REtljYAk4m_IRdH5VvI9sER76mheXIw3rN9szOJYDPGgwRODhORmuJ6AkCa6w
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: A_Bx85j4DGR_fi9wNTSJavk9SgRUVVUOXuQIF4-VPf5Khw5ia-BOongjdiGht5jsPITojImMCJPNFLL6mwm7AjueFA6IqZaD1skztQUHwvveYiQmZ3h0CBduVSU7GRi_ecWxJejd3nehNtR5wELDFLDT-c9icXvtmyGDq3sB9KSfcLFCDdNijHfSffKbtnjzuZcwvgxQy26YLkxhyMcVF8lYjOHTcizUC3STsKtHD-xY8XCHr9VVogClK5D1hQuKtYIMb0nAbf2LtTV_GynwQpkWNt-YMk5F6CsZ8yaB2I3pfks_9H4PPCoKd3NJvmtSNEH11KNgSoQ
        - kind: bookmark
          row_index: 6
          token: A_Bx7P_sjJEoMF8AzOudmRPhmu3xZ5Sqpk6vZJXzCsyjR_WvztlSkdE2k1Z0xjhe4kBRXmXsMRMg-J3d9IweTumiEZxSgc3TWKd4xz7DIhbGdliQPHYKF7AKwArOEahcA71oW9-Odpq9Bv4pj_Jsu62smJ4xVhB-KsEd7OSSeCC752lovolGQ7oMA1sax-BBoxtOnF9Z5o2MJjiStopZm2vTvsMLQeJAZQjmdEH7GsG1_LS7BryFx74SKkzlNmqa7CHz3PVO6FvXsoVJ8ZnqonOno6JzrBBemO1BZUnADGo2YxB9wAiD5Npi6iJ-HLGmdkE12-Att0oBQdAVHnbiwBfNkIMxKMT1dr9Pw22hdsl9XtEaeI69-75ZsLcHqJA74R9Xb-QbolIXId-tkaj8OrgsodFUQOMLyPsvyNB1p70wV1ue51YSWmY3Siqvngwr3JOpyqg-NAaqWLYckaxSOqMk9a0cXNz5mf32j-nVrh4Q0ds2lta9nkEQT_7Z5cFanxLZwra0skyH-TcPuS1XIsXS1ZyeXPH3xyWLdGwDFNX7vjTAtee0etolvWbg_J4yMZY4T6xZRI1IuwuU3M0jytYR
        - kind: next
          row_index: 13
          token: A_BxmyPy6GJ3D6XFtBN81dDW6lluXG8SOxaI1Wvxr3Cy35lWgMqFml8fcGNCiZWNNcU64DH8ki-jTq0wJhwnuos39vK_aw8ATsI-EC3pJ1DmookWF8T3VkGfqYFtaNSxvbfNHgYu6I9UACtZdbxwng9_oZZbBkQmcStt0_s6-I8RcPbuNrcIYGJ3BkAij7Vt3VF8Gelr3QYyHwcXLKl1H32p5oNHFd0-yHenPyCFa_cdKLklpzI7qNoQLnuyja6UME2kXXiPc2QZyZFhPwK64s0_pwMbq6aQ-e9gtXeDyQ
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: A_BxLiu7bIKwE9pLK4-Ixw9b9l-A9m-6GZ5Zx84tCd1GX4UepZrLyFnxEikduU1OL3q9DS47tBr477jdI-IUJWHXaSdMYucwxEbgWWPGV3CX39y2XINUsfgR-MqlKlO5kANLU4E3C_WuEIjJddEWZT6sw7B8aTYoaQTiAOzuh1hk59nQzErLzh8NHDdzvpIT5mXHZjKcmvIwq3N8tTHxvAMi7hlQ4IqHCRPob_34-H9tA2yULzJIMPvubqXi-a_8EaauYiqb2sOhp89vjvWm7_m6-z3b83-zrFxRDaxzfGmO5GjC3AstrqHn58NkUwEN3RRZlIr29_Cc6mJX0A
        - kind: bookmark
          row_index: 6
          token: A_Bx3LFEzT74teiIhwwCoAZGui0AHZT7zLQX7ThndEFfC3HpGyINX3niReBj8pfBnvWlU43cFDdk2Bacit8V10fB1HNPvld4W_MJnYrGmNp1sszx8sUneTEg_LXazII-5wSnHBZ9bW20OhYFhLJTimvvlhp1HK7nS6XkqbijQN56p36vmpUHDU7RWAOmpk1reu169qzOL2GeEs32s3y-QSdqvSlhXLqDZYNBbsDMrE6taf_1_3sx05mffksW318eKLgvdfaRIIld5AlQMu5gwpjwjbKfhwuKwmZ2ADp2VAIOk4nGQbPUgtOfH8-56Xw-Z6PbWRk_h3_b30OcX3YFBj3H_1b5koIVdpGNUVrZnuUGGuCqwuJcVtV1tfn9ULn2TM4WP5K8kZ-qgN-jf7N5u5-R8aJ56ZaK7HZfShyUDCdAjUB7gTCxkVENTI-dhNmC6FvGnN0qg-p6KPB_IoBiNOsaUBmonOGb_C-zbBb6EZDRzzrG6Gb8D-ZfKQX6fzstfVSW9bBMQX5da6FISSdTSsAnHm3crLI06Cs00RBhGV_gCUMW7zZWbcNnlc4qmg8mhVF_YzW2oKPbLbCk14NOLKArxg
        - kind: next
          row_index: 13
          token: A_BxdmfOPjP9bVRcx0GpiPfwTTxTtnkOW-IC7Ajq7o-193FBj705tTWMK_xprFRsntFSy_HwDeg67WAzJG7cBmYkUnnTeFztMHgh9p8i1X_b0Q6ujHJk9vZWlaCdL-15RAoWuuonipP8tqpspl1DAS7qI9bkCEY9RCWf5oI1gr4XJc9NS5Lh1_YtdeLEL1wTXKJuxS6fDrWe33INaZzNJ2j_-BJPI9LWaVbZiZNd13U79U7HE-Lfuv17Eu9GLkhdlfDDfCEXHQ8-BvDGSkwFNT4xX5mYSCoChf-o77HqmDf16r7hp4ASsN1bDm7GeWI065waP1_JVa7hCs3iCDM
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: A_BxUzg0F7b6_zci05heh9DzX7YKBItgVpr6BMlf8Zy-tzkaQZ2WMUbqEpvfIdatK08_ZID-iLFR76uR4b8zDz6lZLs_8R0llNLfWtrwzIko06gGNgoN8ioHYc5DY7jKf6o0s0QyK_bnZAoimL6qyQ
        - kind: bookmark
          row_index: 68
          token: A_Bx6BALI8GlUSv1uvg-W-xBCvE5VdPDQ0c2kPd-RxEtYvN0cqRMEqEccZmpB1g_S4C0cCLexzLlw8FIJideCLM2Hvt5jBfn2uIP2CKrJThIpgr0mWVQJ9E1laAhaQAxe4q1AoOARFMh6yDEDtgtfMUODJZ0SwrP4L9rZt2MmARgx7KbfQ
        - kind: next
          row_index: 143
          token: A_Bxds6_3P8qnoLBwUMPTZCmDoF-ieKtWWPH4tYRmHaHSGCEh0kcnjUccvxrH878WzsfLX-tPEJeEdIeSHIJ7482sdgNM9Y5__KRYnRY5DO4J7qVRQxC7rnEFVmPDgh1aaPOLANHrsI0wOWTHfnHsQi_n-3Df-FXyMsJq5bmkZXk8Di9rhc
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3WJp5Ym-44zlSeu_pfk3NmNjH1JU674aWa1npbqL9ua0RawX5HoR4gBOmYR4fWTYVhasjipJlxwrF5zxw82xtHsR_Qx1qd82sY8tEipdyCp76J2hhbFGBnpsj8EkA2zeAIMsrNRh5xB3RIIVo3wfhhuar09wDAv7zhn3dCqPOmmeO7Oa1LA4An0HpgS8TcbUZdCYy5Vr8kNywu72ZKPgjZPxLHZFROySx72dImT51B49EUUWeoT0PJ4uBR8BviMAkQ9zPrcC-vAbR70-QZ7Whg1g46XCYdqNCw9LHjjJ98wsnWPEx--jIkpwyNDiZRmxHgYNc8U6iXosh06BUIbT5I9wKtnjRsTupmybxSG6NYyHyhOyJjtn4RSjfQkEi3k_VkP8Ma8ttN_B0j4ZXwFU3Kabce5pPwyoMVQsR_EoyAiCeBppC94u3LR9R8T6zhlNYgHU_KiIcK1UHB2PxdDXwYgFLqOSegMm9wCCsYHQPTK3rz0D0geyyY7iT7VZSLwHE12-MxzLfczWdgKzNLD9T3q-_crjHfsR4ANq1VaZe4L_oM9-a28w2CmpiejS9aeTUHvMIBRTQwRl2y-N8mndXDZlcTUMT_eXsgsQpihVfPOVrZnmwGbYmddYTisDPKlg8Q0CINNL6V4mkluvjzyAoWi3xzZCgxa70ybn9BCCEnO2BNC0z9S3kAuV46teCsArygMRsKj86cu-wVc0G2Z_gT-XTAWHSH30Cv0ybSPL5QC4IMyArwF4w2GykdTrnFnAb78uE3V0K3oI4Dxr-p1nbo_l4XxIX5dWQ0yf0QWJJpujujGNHnlfBXgAqN3XA85WXomH1V695ZJ8cGjI1n4iYzpd_9mjq8Y5rGmDlesbT671q1kgNAXxJ2vgl1R2DC3QeZPIyYwFl2NlYFaEzLoU5kQUjT04OYzrsr4SSsV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: A_BxMEr5DnarOX7IBQaUTMfdoFzQr3uZT69g7q0K5xU-gWtt3Zm2bHMH5ZIOmmN-yhEviSpGuW0K1gpjJTlK_6YI2lih4VmXkeFT28UwIR18nV_uDf1gccRl53ekOCssJOCzpVcrUGzAf15-zVKKCjMCcfgs7ZEzXppnnICg-7CEKAZTE_w82QfrWNE5J9JxTaL4yLPhxxQD_eCSkdOMB3zxczqZMjlXOmzdtoE
        - kind: bookmark
          row_index: 195
          token: A_BxfQBf7wHzhM5vXiCEhArnt9qq6-tQM3nx_OalkuivU-varLS19cm29fsq_ISZGW2w4m2WN1RyKsz3SNCgth-oWrXIkJJp8YpzJuKHq_74cqw5yqFf8KquhPafU8EGjSAzX_Wz_4cS5oLN_G4CPrHVikNVQP9S_S47oYgHeYcxZjZtpzjygXlT4PSStiEewxwfwpAps4zS3jTmZd_JpD7YKyHtVnHsVNhDJg24aB_QBp9w8bCbvW9WXjVn4-4xRGTCYfQ70Wnq4nwsuOS_u9VqGtQBkNjC9QwNAmEIYC6UePDga_ZoIsVwb6Q7hdRF5rYup4v7r18fDiCA_ni26Bu9OBMqF8kG3cgSTs_Cnl5qyXo499Gyam09irAOJkmJYqZidFjNBdcD067f1wbzOKN9k1bLBF9W9lLcXg
        - kind: next
          row_index: 407
          token: A_BxbkAOO0Iwu2MqqwNYjYjWy4XBE24F63KtmRRZvC-wF4OWPi5UakdAXjzLPlgyJoVGGo5p4kGKMzwin6PuWOdYqC9eDax59mQyzw_AlckehVWIhCC4RVi4DvVdTQz15-fKQJH2AWK9uBBJQ5yK_Xm-SrERCJqq743hR1m-Uubotv3huUKeQBia-M6DVsyvsm3z_YUh9PWBLA8J6Hlw-TaH3r67QLUra4DTlIYLzgofM1cxz5n1rAk-j7m8rMF68VwvBH-rQanbaJ-v4TUumTlOYn_7eZOd1mtX31HJowC-p0nqPQs-LJ-JxCTmNH7XgOxw2YGEOFCScOEbeMxxCSdhTg
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: A_Bx_pVYCX6wZE-2_5c7574wK4z7HJZdGinUxUW-v81SYv1eskifLToUk-mZzEDYnJuZQqs84g39SZFUOMSB0OeYu4yVtExiZEooY69yh6miwdn8KrnjXYYuFQ6E4lg6v-2svxwFocEIkLom7xZP0kcoDoU4xY5xMK00IOuVb6R8ht_py9wj8UQ8O6CAJfu3CvPHINTD9gH9iwnIeuE8N9p0cMUkzkNU9tQ7NLy-ghZV-pWS4dDdBxn0GziQgHA
        - kind: bookmark
          row_index: 195
          token: A_BxXul39xZasQs5ZcqatfDySYKiE-iKzl8noJ6lruCvAk27bWUXMOEqnu-dq7G2hIh42RcXs1ZY06pN1leLEbBrEZd5fpP1-eE4P6vI7a2mFjTGXa_6dD1TfthPOWR_8eRroQXJAgJ8lQBt8SkhGuHdJihBIr3DNBl7WDZHkeJwGke4xr34Y3YVEgjxprTy2aULz2AuGw9DPqs9dZ0zzSdE7vJXETnChkTKnOPUg-Zhxoc-4CxftrQc3LZeib6x9PsNXPYIQ_iLnL84d6jcC3cdDRnJcacjRKYJIVnCWEzzvTPZVTTDQ7-jouiJJs6T6NY
        - kind: next
          row_index: 407
          token: A_Bx7hT-Z7-uSUdv5ZTiCn3CoE_A2Kx42tQV8bb1Kdgec_bOl0S2mI6bfwf7MIpSbPVttqB7W0NnIxeUA4ZkExcVG2zY7shOzXiYPwubs1UlDzhzhEG1VfBe44R-NJtwkK-vmvjG4KbtdoeKki0fhHOxrBe91duTCvxFplWhN5pus7ml1UeY8Q-_FMAC_tCILZlkbxraY76UdUfWQZGULRf34CSgIaMMCHa4tWmQkzDBbAM_WQyzkBH9cgFSJ36idTvMXFci547yu0CqPT7plFzPQMDhgiVhih41n5dN9ehtGlk74TCXQtTUv4oCCH0B
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: A_Bx8ID2vTTSqrLPkIGsbFlHfyZme4P_b2NqVDs2m71_XqT8JllXHPZtT_FkjWQK97yjp3YiVyfdpEOr7S8933HOmcrh_A_XGHO9Thu2Eld8AySEDjC95m67nJ7KsxxGBYjZh4MX2yeOMLJJTeTRPEbsGoZZz9icz-_adJCKQJakQcXmu6p24RRodAl_oAtt5WqYLG_wQbbP_tZmXT6g3HCsMhAXeB1uM55Zjg
        - kind: bookmark
          row_index: 195
          token: A_BxGKnM-KlEPoT_1luk7vH_mAHYe-nRZokE_q_0mrXUaG1dbihqmw_kFQdjnHIYE2B037QlE-OtOBqjYUu_ySzJNxjNU25O0IYsWXGwN8uPK1mK-q3fqr0NMmRNlYaQWdFKtXVEV-_gdDg6nT3QFL85n7ZB-nFOOORy0dTn5iuGiFvWhmA2t2fmjkv5hAhASsaw81LcYdzKhvCy6-wiguG17XV7QHoFgf7adMfgkAsFiPfO62ONYQ78OOXf-EtT4XrQgr7XQYCCzohtclHwzX4mzhuVZy1M3W5_iUVkfm_kzq4oA058sh8BzpzynJzpo5f0LwRu9NGpfIXRc_-GN1bvEIiaVJ_YnM_omJsTIJJZ5Pxp0Si4DP3Dj_cvargar_DxKa_WU_6AYu2c8j6x0VjmfhAJOFg3iYLXludEdS7-T2L5jrqH9vLN8-Oce3O2QuqDz_063jXOr7O1wknarRoahtkLzyPRh9qY9Xf-Cmw1lIr6
        - kind: next
          row_index: 407
          token: A_BxXqVEugc_R1zRSwJr6iSEJl3RX32gKEH0DPsWI6Zza-XZf_eGe08BLo7PgIlBcRHOcgnkvuashkxIHwRcjwGnzR_PiHkFuh1t359NNxl-v_-qg6WWfhaO0SfnFpg9-griPGi_dHOoOG_A7PwriPIjfgYIlrqqMRplqj_lp2WJgfFd6qSVa1sKRMaV6yYbFYyAUpkQSK1rH5k7F0xEMd5rwW5DPxayUWJw9i4fUGftOnxxiACeLZZqlDGHxQfXzB6X_QZNW1MGCA2bV_ZS7e7aQNLF76UiV-bHUlyDKDHHJM0v1B4oSxSjK2CF
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: A_BxL2aLo3rC_JGtK1wuPBpUQmAM8Y9UsEEueygnXmWcOZSDgQwDfW0MP5Mup-YTtjuvKDsDXkJCnnelf6xMCwVGkF0Cru1ifwHC5ASU0LfGG8qZ2QAne5iK5HzUushHRMLkDSyI3vL5tUiS1hHBF6MZXM8G3XITGGPU
        - kind: bookmark
          row_index: 49
          token: A_BxmZl6V23s5mEPHriYh1wybFKBkaq-7WSRg_ypgoLwes934O4XTRkkR7GAPD7ilyOra6-cQGG-0s8CAxCZQwMcsW5wvN0IiN6DDcHgIevxwsZk8Mbrq2t8427kkRc9t60kFo1jOUHt379Jmg47_pVcoKqzrJ81_y7X3bMyQTn8u0tyKxwQkQW4W5Eot8AC1XXRT2zRtY6PAUspaPu8hkcvr2ZSedY2M5svXLco24sVx2pfC9tv-rzmEQHG1CvCj_JXvgJzeZvXx2SFcjt94iHJ
        - kind: next
          row_index: 103
          token: A_BxfD4KJw2lpg8N5vxiK46L2MJ5qP0z4_KEr6PYNIrFc8c1Wz5YIgI4H8tIl1XpgpravKpjTo1CBaqgf0s3Hz_VEoVDIlga2Hyf4hWdajPIwyAkR2zBifsllvFt51Iwrpg8nM03qbhdpFuJ7nolQUJH3oUQJ9GYJVuv0gOW4sm9uwskFccirGii
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIhB3NhKSFt8TDgmtRwEwU9lNkg0WYvN71AXTOWTHWd0BPoyVhLql9ELVoQ5_fv6SmR8AReCOripJ2sLi3t6E9Y2HF8E7IvLQE3Yj3UB7ad_Zr-QCtVJmWMPq3eteB5ptVH9FJ7Ylmhg-t5O33lbILdDSxTjENSytkiMOig-ME77RXfGgLnNEDBU4jQ8IZSXSi-Bj8LlXPkG0Q44zjC3A_D6udkAYNMf5ha8ct5r3dyFhhqY9cUEvKTeEsOPGzi7oM9Ly2s3VA6KuePd9nx-Of1CGsYa6emv15bi7Th5Edigz13WeN4lW3F1JFZiA9Ne1P7XCsAmejcTYMw2k6Cd1JUqBLznZNHvdQZ6hZZ0xRdAJqzKNEj8JMtXhgwXhZMSuACFtOuB-vq1i5XPjcPY_oI_MEYS5Eq_TxhGt9amJAkXMgfN944ssIAiY3oTiH0m9FHgiokq5XE8vouGQp0f3xzJ3NyKG8F0EY1QTwdPER3hhpvxhI9HwBLvOhyK75QQ9bm9vQ39yq8K_g4mmAhBLGo2B1CqJUyMGHCbLn1OoEq3a8yrgGQLJfr3S2EnNG7HtILzcjZoiWIVl23Vd2rTGcYdI3VOvexE0_v6IifrkIJmD9CIsYXNVdeqnb3NzZ3iQoknfFGCiezMEz6oGsZUjXOKrNyMgphVcTnwz2vP5fbFDSop2Dj6BWxZ5SNUCPy_glWqVFvU
      tokens:
        - kind: next
          row_index: 4
          token: A_Bxki1gB0_SjGjcOwaP87em3WeNuTmvEeDd_JEbKUMBvPLI0fpelSFJ1QhJmlxo2LCY6KPuELXbN6zsCOxyW__-3EJzpBImTfFrz4nW9cjvV4Ffl-8q1OCjuDpajXMb2cN96obSMn2sqzwvJS3Vf14KgbVPHhtFut3yDSVJDezWA7AIXDjjMMHjX3bbmsjDgaBcFS9H1GkCIL5xvXpI8lFx27MFTeobjqts0nQaeJk2pEeid0sKpLGuAySbFcueWSG_mgLwGEpd2bqZkVw28ghO4nk_zgQnGIX02K-fJjpH8qym9qEDNUm2CJ43XCL9wpEKoK1XMUUZYUTG-KCeDIgjrp9Z_g
        - kind: bookmark
          row_index: 143
          token: A_BxxSMAx6AWwJrM35mc73EXe-ifVdNDhb6h_-h2fP0oh7yjZhBx9R6Wx72bsWvpRoAoCiXdNSC_4z16Gi9Fkx1dKmJJ_zlVids3VX16IN6DPSydASNHgm9Dk9ikC0GI9oPK9-xJ0QGIIGaR5rubtqi1pBXrcB5S0FPhppRe1WmAUkAHNdbFBRma5EFaRrhSsLdn_sVhZ-O-jDaK49Lm1j3M8_HBSpmGVk1PHZWyzK6dYOBVNFWe26D2CZoEb81uah9MNpVb7WdkPJ8jrUjoLNAeva0BUhgjueRTPtmS3zVacjuLjkYdRqC0Y6TAl_IYNLpAjhH6LXOzFDrKPlPggm0IKfni1yiwczQsZDcBknwjpc6nExYZTvgiKlmKoxNuZ4pKflxod6_RXAhj_7dlpoCwYWZ3PiCURPULuu9-QdOJArmneFhTxapk8zGpnQct1REGJ-e1lzO37-h21rQkyx6FT-69BZqr4TAw2ibQAuQs1fdojOYS2cKvKt8lS-Zmr8fQOVj4ubFzjbk8MoXdq3s2GNDCQEac2QXg9jN7dM03s7osZSN39bd5DNRuX8dz7ibh86Yj5v6yPbJelbVYBOraSTBo-n7jbZsOM9frJ_h0tfWgP2VJaoeohNMJk4JH0Tt3bbOzGwYeS_IrEDVQfMWSbrBF6NVbAsbt3u8bbAyUVbo2F7H0FOkDlOQ-HCx4bpziiojy5EfFmgl49A5Y8tVnGAGisSzd0E3Fgvd6xLCr2E8imGE2ewJk2DVz_-RXTvw_OpJt49B88TF_rBDD8CRyQbvWkBFFGJrVEB81D8Ad60FKfw_lK5RuqPsbfAhOExMH3bELRv5IRHOPOEEGss5f7tw1Z33NjubLKqMhxxSxbGT49YBSrTiRoC9bNsZ0D4cGYFYEyE-af8O7ExpXuWvAK6G91UmOOUVAcaEhTLcITSHF5q1yK5my3QsITcY1iV0DVDceLJfiTFmN-Dsyt5ajspe2Q_gyAhqV3tukZZM3Ws6z694I4dh7w41L3PedG-xb9RuCt49GK4Bp2SD-tRfol1jYbBhu54y6Nb1PuE2nWE-Jhbmab7jN_hT7dwLqa2Od8n8684WEqUrVjfimYSubRO9xZCn_2a8p1PzlZlmsh1EalqkMzV9WcSNM0c0gGnahGkHAoS7bF25xZmhEJIp0rflioE_TwQ2_JcFYZd4_Mj7N8Nwju1I5PM-jp0oea40o09J5vAWsTlgaBFndGO_A43N6nmKGlWoayNDx_t3yOEc6aA
        - kind: next
          row_index: 298
          token: A_Bxnpwh9jWW_p3DaiOFMmE2YFWLrSutslV8ZhFTrSGaqt_K2zzcVjDQL9wUvlT0wsgFMdcAYbGAppba2LF2m8kB5lius0w1TfxEQVHMOnr-Uz2YJBZsDubw1rSo4Sl0hN4KMPcDMfuvKvvtowmYGC_v81sbG6gr1zAlmLUNONSH0S4pfS4LkK1kIy0vUYzWsEGugsdoEhmOXyoqGgEoWCZiaecTxT9NCmOWoiWlDAQhw-3nhr-qG4GNaEpO8noimHPiAK4h3WLAiGlUAOb_vTnPCxxEzEAYPYiuPWeEFb4gncgqn8sQLLTK7BuJIjH40Kp51J_yF7Jjj6Ou-7TczgVxU3gUUnrVhZ-xorVl9kckIrHFTwj6MNi9bLIca5Cc53gOjXG85H5W_uRaML29Rq56hB-ja14giJMJGqOoVv_a0u2FO0ILZvzkEaaZxx8XdBZ7ViWPXs9Wdrl3wM6KuR_wANuFt7ol_HljJ0-P6v-D9YRaYiW7ztGVlS0oprzcsxvto33ejElRXX6WBoCz1xlkxqQ7mCiwqMKFEXZRA2Q9hqJ4SvX-FS0VLcPTNBtI2i7gt7s7qbK-ohnUA1ll4m7Yzjtk06tpzkH-vZoV35i6Xd06aK4tcCmFvRhGu2cK12QCFw-dO9LDZlul9n9TVE7to11hBx-mTo0qTFrB3_6ZlV2kdKH5xopcF711iHqBhsmwI0eLsHSX-lJczltwuulc1xCzQR788DkPn5ZGzDgKEewOmR0G0pcNUAfF4q2i8wYJT-HOI_iP64LAgrnkBxOw1jki5Lm-E99fN6k9TIRCx3fDX6XeeMBMboy_s6R_aPcrcKT0BQoWrEzTM1Bcwf57C4uadPIKb4yfogy9px8-b5RG5i7RmLxf7GdoT3lMSnVxF4xxpLXyQkJi50rN1ctbCJx3BFjZedd8Rvfz5NhkSkoduUE_soGc93FLWjmrX-RTX_gnp9HwWXgNRSD_hh7yXCLrndsehiNc1Ht6f5Kph8s9K2VBEIzAXVMeNOxo99bys3doGD15scP8lYyZjkSAqF0wqg5SoYxwOZPXU-0yoIXs6vzQKzB6aGkm3LqxtdSRyCYtJCRLaJHQOtP_k1WlA07gtcohn_yhyds3Pp6Wrxnol_b6AiTYkZikNpAbHMFDsMFBJ6_9e7aS-2z-oLJcBDZ_ifh1xhH4YKE8pGKeuHa-oXNaDKX0K5XoNXF-F74KKFY29VanTZmzy1B0wVkEzz42a7CiJWReact0jbQFTXn32NXI77OAnE9TxCmO10QEOZEE2cOLqwGV4pRNXOuDrahq6YZxMautXVCl4pPRzVcn5xuOjJDCwjM-y9eMhGpstq6dTHZqWEPRiKKxyf0PehGp-wXyUvd8lGlWmok3mnr_jJAc0ReTllXL3EMknlHA-Dpz7BD6XKeiMFK3uP98FdjjORvbTWkX5nP1TZkoEGauQG0iiSQ-fMJvKnftjf3TuxjOCsW5Hwz4bNTfzZLYAOJbmZ-d_fTPVeQ81UzND5pEQKdVomylh67frKkY5hJuaRc_uUWzoRWnRxjT0UyMLX2oI0xQHv9hfjQS_rN1r0obO2gfvBUdvPPv-2W5IE4Db31600mfHsnIx58YwCkvWla3LED8w62WnMMFOcP5DOcMjyGfiOZ3XgUsB-OYy49tZ4HZo685IG8WUWaQ91zzhl0PNQzdDwYnosUYp-65XcMxCiwwnmetnm1F8221Dy3n1-yuxxJvCnQ4rQ
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: A_Bx4i_MnQoGo6Ox0aXt0cn5dR8WqGYrJjlxyE25yLhXW9wdSzxG98908zIoit3OnkT3VU2byunh2nVyC1S5MKJ53bqhrkKwi8FMr4sz2M334K4wvm_l_hruqB2XCmM8TUZwZbZxSf-CME6tVKtUCNxYfmssw8OUilJNpZ2Nt2DJ_9ggajW89SU_s1y4C0eJckztCW7xeTnv8wffK7g2vqsWDPpL6Oc7fLGht9CDGHz4WuIcc4vdorj71halcn7qVHxwyahVmlqSn3tHN_SmUEefJIDvYuuRue2Y
        - kind: bookmark
          row_index: 143
          token: A_Bx0GQcQFL9uoKaVcm4SWCjZIMeaUpgOGiwca7r4BtSw6PQ--Do8An19mWj7LhlBHaH3UKQPGmFXUKqcuJb0tT-JTSM9XFcD4ue-sag01MLON629_huAX5D_aHEDX_z_-zRybcQFElmOIZkFDjmeJzd2PIzuD4aOUDnakogB8GDUvGStxNhPOQToTTRuuI1TKTEHRwxO5u7e35GiexXaoLIQFSajDZDU6mmjs8LMyy3A0mR97sXHRobpGImjyA6rE6q_ouXTnlfvTx8X_yKPm-N3qNcI8ByFLJpf__tkyYZf7gQ58hDcsgM6yj8yT7VdyCLGzFjrm5qAPC1Js4DvAFXACScKR9LIOn0OYmGZqVZU6HbiEFAm5m_AKuhGljqIOkO3aAk3oh2kNQLnecYRLi2b5z1wFg_vss5JQxhbnTpYcKCe4xUrQHyoV_VZl4jJKehABesD_in3iesE976Tba2O-9GcUnW0m9VPDcSjrGLLcp201OojWUacKdcBTdHq3_Gymdl_u1Q
        - kind: next
          row_index: 298
          token: A_BxIilAOpt7qLcJy2kWUryuKvlzyBwyXPV2MCYZTXdwRgHfIpkGzGa8u8rsi7jweHoW4j0sXpviZNhtj83xSIejd3lMlQFHJZa5ETRqaIFPJdT6TvSZZPrNf3Oe2mGwcxcS0LXhwp5ArZ6Kz6fHZk5LVnoGkks9Zx-CCJczu44az00f9vT71IzSVyvrpAoi85IAYfjTFNHkPGhgenIs4_KIHGgrKItjZoTlW3kNyFGarqGUizRH2gWC-IxcoCMar29Vjk7dlsdURh6ZAnsT1ij7DaHGlOkgX3QgMfr-c5eSBekmMCm_IZBWCzWOn0T6bHprRECrvNfCUWulidyDF_jo
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: A_BxLp09sWoFt9CBuLPXfS3YZRMp0v8uCUvtVNg21e57p-OiY_YzYL0XHXPdFCWYOn66nRFwgcGdQ4-vCZDExIYSv5WGWP_Mxe9H9EnF33K3CXhflxe2Fzn3LorN1rlQr5SwQLiH-Fhb2Mmu3wiwh9KtbtpZc5qGaBd-CKOBlOvY0PFB_Co2gnr3MLKqIfKsNnY9g69Fb0HCyClh13lOxDDCD3jm0pIvWiBrZwfSQ7nTuEJNb_CH4y7G_X21sDIUuWT2Xkof-oNqvOYvdrpUe2DyvuxCgqAnu3A3c5TYqfw
        - kind: bookmark
          row_index: 143
          token: A_BxewiLWCUtDxzBRycDX6IejNOR5sWGMzZ3JI3yBCtoBiEr1nMDl6_XSaQhYN50Ov3yI2a0ag55B1jC3ceIB7itWqvupjPpeTBVvbbO4f8-Je37K4hVc2kdyYiQHajf14F92VGC2sn4V4loo6YEjOkDDsWhwr_uI7fc3lQDL4z1iA4Ji0_865iI5_rMvTzE9XHWKizbHkmXth065dflRxXwgWm8qsWdQPwquT4RKRzjoDhq3ZO3HTQiwCqwpE6OUIIza275zaLTDMvZIkTDh4Z_-NcdXTfRYsFHGmq3vExrbrdcJrIfmJCY5k8FUSqPl65vfN54dU7hpPXqfaF0imXbDAdf-3oNeYPjuzOjejZadtnA5yZsFAOjJJpH8d3Pri5Vh8eFNjBuKNRzKOuZJ4EnBg6aS4gI6mFHrI8RoF8beTlR4-Tikarp0RO4WRJXsgbw1yPMob2mhHABoTCjQWK39ASPHFn6MHdtAdO4HM_rCp9kDMWPdss1hpdPb-GrIrLzFbl7QE5JsPzjeyqu911zZh5XK2mnIyr7eIn0k1GR8Q
        - kind: next
          row_index: 298
          token: A_BxMK8hp6sDI4_jt2cM2oOk_0GXnVmQPPCkvIeCoSjFNgaDHyMUc96stsujgBhdgBYxAla5d12MCG_9nKUBHfw6yBy8nFtX60Z661YplslZiUMyn2J0laapnpKQ2j0dtR0jarfcPjRzVNt0kL544Sd_ExcNZR5taZk8LETwUuYchxm_9aHdG4_kqAZbqRgNK7jfnkbfbNhPvZrx-r_zPZsjPqmglLP6AjdgLK-4uBJeRcxHKVJgr-DfSmU6MkM8-l1LiNghr2EDHRSIRRHv2sHJm8rWHafbwAab7llDmtaoDBH_oKRfWpgPiwivc65Fn-qMMhlfTJz_Gur6CciOP3nqyqM
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: A_BxlC9cM18kkbojdVpRrfVT_geEkBYixyeuF0WfS9BWSNG2j3CFWchuadwnguGLSDPdxXv8xOq8P2vU-4sw31fWm1sT0S-buT0J3Fjla2tujil9DAHhe_TX-5ZEfr233_AoQqwRpzhzjHvamlR7n0lLqrfOBNrQ3llTBFQmJo-VuVo4xGOyNaQzaXqnDfOhpHC3Re5LPUPeCz9_iuDGczxvMceBV4xh5c5gx5XeaFoYPSXQ8C9mfhWUMWyrbie_m-gjYvCRGe307sGurU_lAnncGSwlrHnbLcgwAgBH-_egq7Vp1uyxjqdunpr6ppWFnW4ZTtTvHDGalfRTUpNcC_dabAw6JEaz-iuw3HywyOGVzqwlL6vfn3oosGJlS_I823xsAXj-_eVBYvUvHu4Tm7PC3eUzdneMXGa250gGSfVY5rj8mm8V6F30yaA3s8S2snbSTIHfcNrGzUtHooQcXMAXlm6C0TTR5RrG9VgCumPgBsA-KknUS0drLr9uG-960rSg37qBtVhmP3rBOEpNoA1Hk8KoeVG9dEZ-BqcyftI7EHqRPND826qxy7psWn5bJ0sSWt7vWEsruQkKk8K0LEPSSU-c_K2Kb8RFfNAYkK0G6rfEt8pElo5p1wX3ZWu43x6U_dlonmoBScn6iSNOT1e2RD0Oas5_apMVPAFdMpHztqe0AglAPhf8w9K_xl9TLMUKlkT-W4s1EkrfPgOCabHHZAoFnWfJcplGRwJna8QxUax88eIyHo16q4Bes-jMEC1-lLpR4yS0V2Rf6m4Wn9sW3n9sFhGpB2rEQh8k_Pt0HQqCqQUvQg-MGDpziFUFpqBWlTSkO-21JENNdiDvdVV4vCqSYBf2nWxX_aV_zEOAVI8E2xHHqBkbiT8XolaH-pPirO5E_LxYMhHKEG_RbzOG16nyJkcX3K_6Javy3nfVMG0TJkX_wRX2sYdvePvGv4nEm2tB9URcHfH6FD1O4twmmtemILSLAAeC-BgiyZfrN5uuDib5l3z0CsE
        - kind: bookmark
          row_index: 2
          token: A_BxGtn12VzF_sPIzLrOhzaw1AIRf7NuuPPisM2rdxnAhI-V0SFGToDO52sShMPhklQbrXB4VfLPLyG9ih9Hlk4nhdmM8uD2v6fZYcsMsr2DRvv5H4LG9gzqgaurEVWjYllY2pyTLxWSBpnJojDIGoK422Nvr9ILPlfd6BrBzDzNb9vxnt2jzNZirOMbWAKmD7-a_DrkRyEwVm2zHowTIWHCU2DMOzDnuPHBl-zKgjMY0BsTyudVmJCfLYaGD7BKYa_zz0t9Oa0oqLfUxqSvk3QyWySka8kp7oOdTkNfM2SqSs_tj2UGqjBo8ZaND1pxA0IEZKk2M2eE3X6_upye7OCTJWtkNjJ6Nb_m1wCCDkrnSL9rIViS6HLOlZfKPjZ9Rv7DY_ifOd-Fk6NcZOHsXM-R5Z_xivwvO8TzXUTfox7QtP1RudBXJcLlAuhfSc6Bo2SXvO9mnrCZTmTR5t4KIKJXZDqyOj4EB5c_F8izNOfaLKxp2tHfU7y-gaEbRfFrfhd5M0Hkvvh9LuCHA4yt7xSBwYt2Amb39VkvRrlTwsZ0EdP1-ZV9qBxz8ru7zKB0PtEKo_98-bJJdK5VOd6F6L2yp84-vaL8Yh4gT2uz9K1YY-G4RsK6pkjUWwP60cD-LCQs3RTsZXIUGVM3qreeiKsmVRIL4rHbbWaaucrXI2fa9xvLMTwVF6MWHTHz9ajr9LMg9n_6eTr7q4WeKxybQ7oNf2n22-vM-h9M_zvYNxw0a1GlcpxTFFFQQ1DX6HxAJDhGLRp-xArbVx-TCEv4eo3TEKH7xYh2Yd17ggjlrdpNbH8alENEV5Dfnnqyft_lVTAP6ewL5l09ZAQiD6rdU11g164qBueLe6FIXDp9j6-CGUFEifvLSyuRSVKnwrAX9D7uQjjuecfV6Qvi7o7lDYM47hapcnz3M7BrjD48ZJQROEJF6X2WvJrlGZEUzDejOC7wvXmXVMgda2nhI3XPiDgaKlp85XS0HgDikVcr7SNCr1tiABVXTFpl9ACGPvj66L282iQPez3sZvmkSGAC3EohQ-2i3G38K_s5OxrjLZlqbdY5gyiXiSyVsV7wd-zKG1h1ogvAp3q4lMoD5cAAmaQY8XlTM9rGPXnNVNkeKyRSu3C4Ob4NheXGbYY6POKXXh8LIXQ_FbjWvqS1zsz_kKH51rpvYoLyicaXRYYMH08SKzf3dXXMu4opphM0T_oQJevSwDpL_mqMRYHPqV9g5sXaQKO0jd3AqmtEh8MhUF_gSJ8yrT1krY3EXf67fnCMH4uvIQeFtjpQT-JT7WBeCCaG3ERlzRzD98X_0_r4aTxoJs7WCQ-x7ILWmik1xHvfQ4YmrX9m-81gaMXXBHMTUSO0Yr2cH4VUcg7hYvvL2c5nsS0Wk2R9-8bZ-HX4BLs4Jj3u9J0WC41StJxbX3_DuPVnU0HTWFVDclkQa7cP8QwBGRvsC6Ihvq_-MuPzvNEkDd-244NIBlHey7xWACvzvWjTTmYgoLb1XVXZdzCmfT38OiDWgKCUH9pHiqvdwKZYKII1aTVx8oerd7HH7BNTDMwEe1_Ov6meCiuGBUZt1N2B8Dokfqq7fR4EyAKtsQfkB74Y9wkHcRSEMaWZz0zOP18bQfY9GW3C0J7X6XxvzKc50jS8yclB0FJoxNsQkst-xI_tBlTtP8sfTDCG28JyexF_ukn164RZE4_d7fyW-TPiIxT7hfRpwjzIu2O0jt1HIIwwsZ_U1kqF6h25qEjIFJ-nhu0aMDPYUAwPalQz5Pad4Rg54URkOiOJbF4qcw
        - kind: next
          row_index: 5
          token: A_BxXO9nxdkuj9WLiUwlUh-TMRPv7N8eRM-_KHhVzR6nVYeGtG4RXxspHN5kMcK3CZphX8reb9YoQouwgXwcB1WQ344DxkncMDVLEUuXwFFPuYxL8-6DahWn8YQuUrifLNJ4dGZW_QuBJCc6ZJ5SVHMdnoXAeQbECrGtjBEgYof1YrTNJBtRi636ix0vEMZYbxOn3uxizSOGp9uIyiEJQAovSWF7BSzsQLD_YA-6cZJ5lxmtoJ20jquLCpXcgUdv_VLTjxqUMe2B1u5eOZU6zA2alfsxCs_LSMuWIpQRhmAcEygocSs-4J6itXrqqDCdkf0RmJw_MvqwrPIrPMhedo1oBsaspq9g7XM2EfhVyu5X6ltM5iflOt0knZiDEEDJg1-gKdyBeUT0HnwhqjxkB53rCay6ar34oqCUoWFt4FKXRywUCGM4H56bT3XF7mXw8GKTexSUZyUsFm9M7Y3nxPQ41FnT-3w4qz7R1bmc9TBaz2jbEZW8Eih-j0yVQp3Zr1lrHmi4Aze2yf-ffe6uFYYQhdBBk_wIqLXzkPgFU-U6ZyNDdAMphIyWnqM72NWVDe-cgcBFb_RBASwIG0hZfKXo04dLMzJLDxXWb90kKgstS62yl-SUR_R8mx_FpjF7FhrwVOnKT-xivlgjnq5quZ1uZ-XBqxLtiEm03GH5JQFWjyHhNJ344iM6LDB91Ymw4bk11fGN829r099vbnekLmpZUenhym1u0Wh9CYiLlIWH7Mkx_YSfpXMonezOuI_ZYKvXKX5E2LgOMFLAbSZctCyPO1XPaWx-4ChisGX1aCZ0_ai4BTS1FCGI2Co3ynelds8Fwu-kSEXa_PJH1LxtMFfqLTYvTwp2eofBf0qDxdxfkflmVLq2HSY99FPVgk3oTEY5Iyou0HyvT7obo4qnSG63Z8E1B28VyN6Jf-xvFMS67rQ_xFxyF1ACpvvrIXxsKd92874yXC8UgL_TQeD_K2vwGdCFm2K2kUa2o_5PchGXYpqx-sF1i-stJo83XDyNrE0xEeqoB-lXIUyVRu4lXRKkbiRilreF-ff45Bn5-j-rEJLQs3XrYhrYlM3Bzxy1uj78n6kNDKM23z1KuR_oAVzmnvU
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qm-4e5bpHFpfxMOvwJxE3IAVYmOsvG
      tokens:
        - kind: next
          row_index: 4
          token: A_Bx1zX1RXuUMqGSOgzO9vZmJxv172_B3f9ObgqCQZYPuIOEg_DnYa3_qlmWY3vz4_MryTPVtuEPz2QGVAY5fizSDLtTN2bhFRKQjinUP3hYWsgeLn9AmVKE-BCkWOK-rIMl-StO6-orZyL04-SWfGaJkm1T86XztiNy5evcSRRROks41phLBcDC-2G_6AO5km5zO5hTvZfVmibn_vLDvXipDI80i1WzMjW6EO61jc2pgwYKfa0aeMeDms8XvzUtRNk0ZiVnIFklVFM6fPyVCnwdCh9-AMa9BEJNpGxtx_XFBTLnFmY4s1T_y1EFOwBtMuv2DiCVEuB-vwPdDxJjc152iRUF94Wet7638qtFyWks1riK3rLom5ZjPiyniTOuXpIctQ3Br5KXbTz6pono2lGvkrRoDao7cY4lICcAi8KXFE5HkdtA9NhtUE1qBQHMWvRDy_5F_6-K4U4G7tP7haz3rTa5onMoxTh76slG0f3uNUZp6NJZwMQ6Y9vPzma379TjwekpdydCOorKPvQQeAdRXipvcgCTHK_RqeXYjajr-KfUjsZUmVaMrtTjOAyZ4RRZkbmrrfn_8UqAO41ovEJ4F9q9tKEpXpiacxqx-iALqVeiIt7wMo19XTqTeMX7o-TjabvVljBHElt4h1ft07Dwog
        - kind: bookmark
          row_index: 6
          token: A_BxyBcbNph9QriJVC3KfTPEVXU4gY3ZiCCAzEA0gSi7p97HAKxCMxDAyd4ahFvjiZN8IVYPUhUSMM68KbUpEoDr_KMMWkM27GKvy5UJ0-WFwnrBVmcxgFbyDr2HDuOtOKNzBLWfDC7hr_Y8vWbnTFYI07xTBmI68wX0VCwEg0f3bbcy_dOkVj_IC7FjfleuB0FJPDP5ciOE3ELqNfXiJUZgDMD8w8iiOm69parBnNYNlKIrYZcv3u0M-V98PXX0dKB-A1tvYsO58rUBAJqVtgYPi2GEhWNWadeHO_9YDtcW_a2l_L_w-vFU6ziFwFERojIJGzQiEn4W84eVGW8yPRBXmCc7mZYgjgwFi5fljaaUT_MAyRONrAbrmQTo_qkYsus6rHGJi2F14bixSkU6tUy1NPtsKtLIBmv5d9DW8XmJ-b0Et6asTUgobXx0MQxA_1u6dxFSezPUVNdWdmCjv8XAD3Gm8TUwm7m_QIdmqxHFnNUkwFRvUq9j1YCOmk1wGpPFH_zV7MHt-1uZtczaYRbGqwExyCfGkR-hNMEu3kyXNhVhKG7-fuKtkUrqpSqhfPbFPP93I9mO9CHldAo3dS0jBIuWZSR1GGM6qZpJAnzF0HftBeuMFUPPjyjIP0l85617FIVWxGqc7nOczMq9LbQSt4PSATBYoZRNtVMnwjoemdzgCMqHD7-CVacGr3iMwDc2nPvINAb6Ku09a4vAb4P_FlZRMLcgWITFzxfwbuUahmOOWIt0vbcnfJBVTGbawDMO-YcL48dJ0JNOPbCu8-n8XIpimwYlkdzohPNSJkuCmB6TYACo3142oJzrgb0-RwZ2f7a2inLY9p4EsnuDnt9Xo0CBbNLVv9VUxd2JMrXpqAGZf04ATOVmnYQwo9HjVci7veaRedBAGrasjmci82Pwz-uyMFOqHso6VuA76m1R0xEJEVCLFq_eOKEgEs1rYkiDH9Cs_S0wGvUCuhOC0HN9GRjT4tCb-ujclVMT9HQVjOKqZTMbfccC__4wW8o9rx9vsjkRC7b1nnz5mU9h9xNIogCkPpSDPFTkzyT0nrfYGdGPqpV1VYktB9rM3cTkc0snEBPYmS1BAoErTBoMWRQ3pvpgTvUbd11vTTRMapuJARDW0luJCRD94jhFzwWVOUD3FQ1zsydpTopdRrUlVN8z5hPf9Q8Uhm_Id74q0LK_ao8SUsW6gQjhIIY0Os00R9-Z9WxBd7yH94jP9PUAnEFNrvuTvdUllnOFhgD_MwXbugZuq5A5KkZ3QKfIa_PU-LGAb5M13sNILTmA3Ml4ICi3F2a302snb836p8MSNeogldo48m1ULGhHgXZOmXedlM0q7RTIwDSA0fY5_8DVHKH8MX28uUkkRK4SWcV0EvL_fHcNUCMnpxQmvQbb_ivnd5eya5C-UQx50q0yYURLdHWbvP7NruKU_eVIJfbfIUtKn_rKVSFypTfbfe2hOC9RC83GhDmMAkcaLGWGYSXMiv_sQALudw295OV_03psShxQFj84IZ8mESaLCs_Wv-EXzeJFApPToe7Xo6A2XISNeDfPC8NpY89gu9z1XNHO51-oNtqQv3txFoDjqsCZ56ez45_QNCnuu0A552zclTqsr0eb9zlGhUydQ7lhruyrEVDrFcCxBFcxjftX0ryI-jq_Ys4dbTc38Xf-6k3V75I0SUurGg1Sox33DInr_VoAjTqGWoTm41GE
        - kind: next
          row_index: 12
          token: A_BxeusqJJAbzzbJyac3cvSLTf83go6uyWaccha0aWpXiH1oxNiVJra0BETi9_KPOpE5grh2SJJ_S0GPWek8pzXm8QjUEk4WkBJjATUE18ea3atGWh1s9NZIzs8frche02DrnRplYHyKfOdzhJYbgN59LNUvtwZIuyq5TRti-naQTlVCrsqenA1yn0tfcKZTl-_txM32XMMsOdPQEjRoj3AMYs1U6kp6Oil7yw7uzy9FZh2etjWzUEM1k8SCduNUyyq4d3gO3iWitQAFzXCag8aIx3vtPKlJXEsXI2AdjrLLZ-c1clFE61zHFYOieVWg4J5pZnFYVZEHpIWke2p1i87oiqTv5b--cxZjkh-VMHPXMYcWdgw0ZKQmA8q9xUiWACV_Clmjr1buVytHQgFVmgUeNL1BuLB8piSdIC3QwQ0PrPkLFfdMiUxXij-0MXymyANgGFhPAjOp6jluqTVwpfAJLVfJHmAx1UR-genG6AZtd2LwN36Z3Suk6Pd8IX_YolCyvDfw61nnac03rs0bFj7nWy8shL7e8Cs_BXfm9pMEwPzQTDSIjv0c-QYpNwR_89ApQKYwqKav4_BicQEL72_27HocHtWua6DpNMSMa7CB0q8d-2NXmIjkxYsnCyhufQ-xQwdUmUC21Co1Co45f7fMQ9e8UM5eWBsbkHs9oKwFbNrN8gSQnKEAwKvOlTDRzH14BGMYqQMM4DxvkT3vb8HQdmqvJ3EPWVqQDxn98WO0A7JbEmsoGxCQr_1HGrj4Pz3Ml0jpgLBoBS2qWh1YVu5NpYRqijLm_Kiwn14K8Fy3tvJPJtvK9dY-Wv48og_5YqpHkhpTRcTGGhFfzea7hzS5n4YAfJTNVPA-1qFe4Je7eMDxPnR9IaN9oNQXBBQkonSLHpw7DVN6F1fsRWbsRgEHqZjXi33qSDmfsF9lTh9S4_HGUTbtqU-e9Q3Jy8cxBr450UcSq0njJoJpe6ZTKKxWL2nQKzJi7CpuPxUCz4YjWbyh-OwkArWsREa6qECiCWyqY0OJFk1czvwDt6pf_810ilD-ZsJkZ2NJ9VShjRiZR8QPB6jNr9HAbYLaSbAlN0SBQJ-xJBOjlhgIFd4AXpcKykE3T8Nwwalcw4OquPSVqUfr-WpZXWbPsywwCXmSli5IPjcrl5chj1_vbVt_osErkKJvt4YD6KVqQvfI48BZvb0UteFitWbf55VvVmpj5UmC30Zi1bMHzbAdGHLZmQhqlNnCbjBAuUKD0Mg3Lwd5IrpDIlizsPA_TNXbS8-FvDnY1z-yvMBQafongCeufZYVcTKMW-29_ai4SSXSgjgQk9jD3yqcV8YD55BnkEEhI3cVDSGUctRxF1F_Jq53y2MX-3fhUnT78l3j54X4dcsbTE0n9eoP444MYZOUdmD6cPA0aPCwHfCw6-9aoK460-o3pOcsRjAVJRBgWQWyP4sHubvUkoBiQrWH4n8MJQcZyPioDAjO_n1agsiPsT3l59PH1M6P-GIcP5pZqI1DuPEikLDjTPuGzhqfu8-VLrvULZkRxwxGwML63bVetuwza6hDEUwGVV4rdusgmQJEt9Tek90WcPVVhiGdc-95mTBjzCbItU8mQkoyLHbcJiM4cjX4Q36rV7fom48cdQOpPydbOdXtkOjl8_EMTnXMPc6v6ZxZGNi6BHOzuO-Ng7tIy9pfRi1dM55IS61UaWT745CpEZKC4jRva338Y6MGgV2dWU8clWjctYbGPg
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: A_BxjS7KChiur2ZicmpZyfCF7HZI21Y1Ew3whJbATW3Tr1XMBApYjZmUHBSDBcQ4xv4UalfPkdw2SI-rlBfGHE6hjkNAyQgZCbQps4esumja99rLDEcVSjPDeyc02ZF0-71VpWrPoAqrr84o1jFalW8DyvRCf4Nz4XZ1I5ZRtcbIUBK64G3CWbcPUNISCQiS9Im391wR90tW6Jw7BaYTL-eIpJYtoSiD7j27K8qxTHb-elpBrG0L5I7-jA_rYhWFAsHmrRekP3Qquy3pjpm2lCEbVjCUO5ErW_ZGiP6mHdF2SVmwaXwkvfCIADYjL-FbmWUrKU8Sc3PMIzTCTQsJXalIfSEm-JqMQ8CR7BADsqnBwNSUSLGUvSX27vORM8KtfQ2toYNdC1mw
        - kind: bookmark
          row_index: 6
          token: A_BxhMRBMlfzbNd-94kNR1fuJ6WqKVbB0QE0CSDdT3LctskE8wrYyvK3x5b3ZdQUbOqzG0JItfqJpzQh_ltTjSj9lJ-4wZ3IQ8sn3292blMNlRX-W7n_ndKAck45mjZ0QgMA_zKJi5sLQ3yPVqT6pWHd7x3h7ndfGrusy0EmWE9gZcitaQR-w5MUFBrMwPge5uH0xM1-xAb3K0Z1hxF_DpITU96uhcScV0dMQsAEfimJbyaltEZtCxkybBunasaXXYdZ1aY8sSNKCF4sC7d022DPHrWh0OqoawqPTevavspc_bNvg-DlqWA7wMKmdvu8jqc4f0mkP7RMz6_K9mDuaMdUOSdEQb-IF-AtfSshgXLgZkMugHpILiYL-179cELwQChTe-oqbddJ1m9I1VBntvDS65JYnF_44oYrgCVAYneT4iCuyerDzBQlCkYoqZoNjoIny7MrIBoc9uS4jVcAYpn25T6k-cRJoY2zeV3hNqwAbnG-1pgGDWthB3ZgqsytTxsR4304T4Y2eoiE7z0gvaZHijVLtJmrzY4rwsXrCFyTLoptrCsbZGlVrNjhTM0ij6RhxCy8gCRAc0NgyqP_g9sBRFN0GMHpBj52L6wL2rKSWlv56zFQ8DjWmYTXNhp11y7yvvPFxt_zM781Nu7m7fTSqj_3NvxrKh0xDe1pRSE_8XsWLLHw5Doxt5iDIst8cyOgTQtedoAlMhqJW5lLs8q7jxg1z9REAs3U
        - kind: next
          row_index: 12
          token: A_Bx8gViEGJZE1NT2r1Qn_n1b5Jvyj226UiOcbp2_YKBg4b1RGdZ1YkCCO4duc3p5udV3E82xL5tBR-O40illiVonTxGiAKWV9ncqRm2LEQ1XwwG20T3FkeoZ3U4he6EM0ftWobgNFTGMIabx5DgxdqoL49MstpGjS8pz-wzCxaHmwU1FRy6_Fsy0FmZyrqbYu9NqT6C6lmWIaTc8VoK46419o-u7zrH4sk1bSIgVMqkLSxbQT8-vyVZQFYoSFQz11OkIAGlOC39NZjFn-GsTGgv4VquvCCOWQgaypaksqMepdS_9uBdS7jhYvhNMXIyK4cm2PxAz_b37S7pwFJQYVFAYvPxPjzpLyQdQfMSJTvBv8PlmpA
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: A_BxNWINZPpaylp-HXx_tYcLM4zlmZYCSE-_csH7Epd_ew7nSJflOIPu_naFiMnzDEQsVMPLNdZXOIHFGgpGnlDHGanzVeVyL_utjBicAoZ-B1QcHpwNNankMxYC4xpMxyLSm_4EDnPePhwqhDBgvg6d4T4zaOLiwhxzGky2aLqnJMI1n7hT3SSCKUl2BPrJAH0hTPJdkmQXDspIjugOKGDGHAGP7u4_Sknd_c8jWXGYbOcDaQ0jKpjykc9oPnn7tGD3iD-lmUudsypdtqnOIUxcH-YqVArXz5X0bEubQpq2RrBhpc2uUrzFx1IDYq18acJkcW7xQJgwUzDoGqr0UgIYiphhdsIfbiZE_4FEM_-4eg
        - kind: bookmark
          row_index: 6
          token: A_BxdwJP04YMWV073JHbYXVnNCwAxtMLQxDWtDcSc9_0j6wQ4qB7efie4fEclMq9EMdAnD0xZ_ws7iUs5CEp34zeIyglX4X5I-4mm370DyB7PG-2mYnKau0haSxXlVrgxr-xJm2oJI_XkbionYjQltPsmbmOwSvHT_8TXjEHl_9bylD4iohxO3nhJdRQl8DxYvcVpL-uK8d9vUilvwrOt5BqFc5vyZowWrth_wL0wVSLfKnLj0OH54sC0OZEb4szbpSQJ-MG8uC38h1Dl7FYYcoOT1BKAvG4P1DdQcm2pJPKg2plYVZiSdzBg-1tF-TbO5iaP19pK3Di2MB-C7ZlSkzkBDNu4lcgY1ucpI9xv6TzphHQ36SK-Lww8iDpjX8_Botg7wU0id8HobFYHiGSXY59xUTumh0luX9ZSEbo7aa_9hLbm6hSfrHTIWwVxbhTzrp_NZ9oaCI8lK1t-1d1VuXhgPvTnbIE1yAGD1XjLERTSB5Ybh10Q9u63gKcU43bGx_rhzMYdGDtlS5dDjUjRvEA-8HHh2Pjv2-qfk1CzzHD0aZyeLpYv6-PPrXrXVIUugYsWfVur0O21Wq8v99utZE_Yk8hzM1IZpSWMQLzAN4rYWLEYPdQRW357X2VEyue-nTcB2_8odehomIT
        - kind: next
          row_index: 12
          token: A_BxPuqL1gxOB3l3-ENqzJMlMFmlHOuaQJwBKytA4b5jUWcU3CTxrSuunZ83D6xpCp-Qlz7kqrmnTeN2SjpnvvCe9pP-Lfy7FwuojHKa2XLmrYsyxfPllAqY7_aYgBTvMvoO50-ylQch2iSgETCzLdhbuGAOjk0KSNQWrNcEhWfSlyzgp_UdBSOy-ZZWB-t9jg8LKYlOtzILT2W2MAoWfR5uImu2zGW9juGdZn0MvU57a4Eyj_f1j-wVxsLmMIHTcMJu5R2CFBkHt3T_qdGo30BANVYlVI9YQDB8I9Hos9sL7v6ctboM0PwZveMD9fkCRJkyjjBWtlwO_2mys19EstE
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: qPxStzPQuedkvFaeWIWH_PCQJKFMW5X8g49pkdRsUaEpffphFYFq00oaNR2xkoFzxes3YHsU_Ww6aXcebrNcIr68hB6QnUEJU-B5P_fy10PkHy
      tokens:
        - kind: next
          row_index: 4
          token: A_Bx6NOK-f4tcLmRhVr6vAqt3m3vCwJHk1LZbxJjucyG3qltdKK1z9LRN-KaSM__qEjyv-12VKbYZxoKkODMh6t_vyOMhivnVYpROVkvdIWu_DhSG9ER6EjqO5Sa5ZEYuBWYxRgpz6KybUjqKZ5O7t8BAw3xni4KjH1TM37UXOfBwyizTOJtsKjXutxP8_edKTVbvhCP4NOjvoX4wNf86iu2FRkj97CGnvRtMSWNbsgmAEDNeNoLU-J1SWSNT2g60kafoHqM3JAvCFugbWi_PUWE4bHg9h_RLcC5R8hT1r_wJrOV6g
        - kind: bookmark
          row_index: 22
          token: A_Bx-XifJPuYBR-yCZUgKZb5E6YrWJxkYMlZIgumDXmlmAb-oxTdqnxAUeXuLZ1SUS_aWBIQ5IVQiSdUIJ2unvoN-d67-kEfkspqf7prpex_Uv-ettGFoVD6dN_RuaK8pwY8QmeKhQ75SuHV0wZNOH0zvFNmJvRnIqDn5BLkO6b2q4HNLBzC7nIBsBHlqmnX9tVqQdiGJdCEnHT3WIwZnutX1DLq9m2t_Qy0iX40v4kqiUC43WjMzVd1urSQTjoaqmanxmzOL_8P4iim93jDO_AgFQ-vcs-at3lJ6ZvlsDX5MzWVwzJqF9GnJ9TmsLRu79i9SsRbONuZz1JDIWO0EPIoYumkzolQxo5a-C5dE5Li4mws9ZQJHJj9IReWkGqro_ExRWXgMH4rJuRFVWprgwc2CV-iTg0iRkZH7jOUp6Z91r9abW2LcD8adJm9Cmb23XMjnRlQWUlYI4O8fnBwjxXP7laZQlUZlH6qdP6PWL09Cny-g1a_09DL
        - kind: next
          row_index: 45
          token: A_Bxk1lj57cuwKr1CfeTXNyDI-b1TTI_SlIvOQwV7h3JYq7TUKNe3CVKxMoTc5S8WftTVFkXR9y06ko_J9_3QinCpprtMFcTI5UiqySwetgAHS-_gWwPmeuBIKD__bVFxRJFZHJ2X-etTRPXPaAx7K80Kf3bmx840q4Ru8l3N3wHvJ0VJRsCGTeNdjd8YVMw5F05ObyWYXewFhOH2vx40GlzD13ZxaGS5GgYh_T7sG2UTX6aGVfKU7Tywc4AMOmrJcDR-VlqzWPPPtIN0nHekRHP__Fbgh578WOu75lzfEQjnWpg8Z6_I7y-xcmiHTsjBjiz2AXmTnDmCH3rR9c
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: A_BxORz9XuhTfJRqw9WL2a50W2VdhiEdTEB57yLlug2FW9HsPw433lz2wRAeaySv6xukK3gBKyTk5m57Elcym677YRfGnJPPBWADuyc8WtJlkTbMH4VXS1YGFF_bbNUxXVP33mw4_A5to62YH2Jmh8-cZAeEAKu5I9ILGSqefyPR9sobxMKEdMM7OG17e4G_D1xeSvfMXXaPwp5hIj6RkuWNYngL4suy7JIAhtoYdyGNhU4DL5rGZZQ22pdceeQwQm5fI5B_ZzSfS58WyrVqJRbcFZsdWT8
        - kind: bookmark
          row_index: 22
          token: A_Bx3xEtIlVJfnRi6eO2ko2SNgDJP0jLfkQd1iwyccMwqBzzJ3wShySIWlCK1xqMZfgGSJ2LavaVGgT5eJPFRDCqY7u9kEUlQFDmY_-35WUqissAM8XsLsAYF-ohe1ODTy448HE5Mb7e1w6UCesw7Bg5ooZXADjlGBNjRJVpGUvEtRIgECY9oNk9T1t3ne9De3QZAzGaKifo7SNeGef03S6QmDty0bz-WJwykmlzGVv-7h6GgjHN5gabwCAr1a852ZeFlgPfrsWANRPS7nEejVE-CiMKNRRvay9ZRST_8TSdxvOtmXJJTPJGD5XX_c5bCfYt355mRmtkfe649GGakp-etd9aMmaJyGdnEuJFsGgE6q5zoI_e6e8WNwbpsWZ3i9QpGKWmsN7RVer41TfsC4kdFqsD7oUY3YjnMXYFo-x--WJKomimCW9OHDbKw4v03CPdLgU1Pc48tYMI0m_105S-z5iREA4ziO2ytETfmurgOWSaaiF1-Fib_PBWDf6hsUmBG2NwCgNW3tXlgnLzB51S6lf8X88QVOWmMUFGjfGufusCaJK2ZdTb_i98xFJ20aA_mBAneK2Exn_9xPXmjdYqzwhE0H6mxCjcBAV1TGW7OFvOGvHAnuF75j-UMaM
        - kind: next
          row_index: 45
          token: A_BxeRjpnsH0qE8eQCLU2sI3KyfEzUPjpUPkAj1WRgGWHRGMlOwIEFExH3BoR_SUac3OyeAyDCsmltJr_SHGSIj2lk4SI5qnu_wLzPJ_pJ1BvieiaWpcNTHW1Uv7jETh8HXGjHOhU0WlV_aILAlKgSj0sJPLsMuMS3jrSbDbvow2s9D9FVeNoqpXxwQihPnedYgYEqqrCeS-p6LkUwWzjVXWtEtNVr3JkHnsfqUmIW7nu-gzUClzF4UrXsxJXWSRea_u_DwXcs5WvfFrMa-fZNIRv6YH3ECQZTB19YiTGcWYRb9GMSrprDA_QYDRc-jRlZkqY91pooMRFvJ98RW4IBFhQ-Y
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: A_BxNOgh1QgtOh9dBu2bKKfUZ5UyyJWmLs3giEVR5oWimtQ25lrCWlmo5-j4KrqJ9IEwHPuOftS7wtFg8ajJwVtFU7u3QAIGKvcmDRwYkXNvjvA--y9iYbXAtlXaAMqk9SFkk_UJrIYZgWzWMwZaO5JPiolDnuo1XUAtOztrcJ2WGh3QN3bNGOz6srTCs-RzQNM9RYq9E_S2FwAVuS-uPSQ5F3FMUr33_0Ng6l5eyegOyD1s9ZL7mGiq4EjiWcCt3bWYgh7iMjCAkk7rPH7EN4WzFSPvCb_IuaF8BhV-nPgYB7NmSwQOArWPkM2I-RLQ8EzEE7B6zQPjR7hEPXU
        - kind: bookmark
          row_index: 22
          token: A_BxhEYmCcSUw9dxIg0ou5CaBMT_dYQl1PaFQL-pI3hsEzygUbAfBSqigI-OBq_I-1_klLABuFriQOzxh4tTJ7G9nBpBPNz4pUae9VQhyuWE1h4ao_cv8-lM0fpxYG0ZsXB39R3w9Zl-YQ2gjqmWbZ5nWFkvlNTQEkYTgm3Bs7HoR2E3kTfo6tQqv4rhyaYG1oly1zRH19DHqvPshQ-7U8cvfU0MLcPobyo6nGKpzuVbTGHfs1nbVrIN1O45qENJFw4wXG7wCejqTQLtw6cpZagC9ap8yzNEtUJjqcvHJDBoaUv2gUa258JTdlMqRqeKnmwI1Stry_LQRVyg-Yi-rMoJeJSsnzRyP4qWiOPXeEAYiVDVntXN4E7_zZ4ktUbHHM5TSQ0eHkh4_UnLnaHeJSEazuLqfNcCE_BGSMqUY3U5gh4gZQVGZNYVIDzs3l6HEevz7tFT8JBhvmn_3IFav4fjEdz63Lp0pfq5SOzqHbzVFa0sBpTdaTzF1jiAJIukPinSAXkZI0jT_I-fGh9Rw8jbeXZDQuy974b4rZ5VPerFmGXrposVbQ
        - kind: next
          row_index: 45
          token: A_Bx1prHzH0vgiYpuYmZxvN5wCn_snEkbzZ5LLIEDvRUF4-b75XoQ0dGH57ufSjVloWS62Oeze3QKllWfH05XQpovRHm_fDeFhk_qIIS4f2xQW01fMnqQeX3p4P9BMRAsv14tRrlhnCw8FvPJRcN_JbAZxfxSDw525pOn6oo25IE84WF9ky_ze29BJJturHfFNB8vjAuD32OVZ7ULQdyst3On1DJLZPCzv8Ay9lROQGPcJ3BV-oN45pVyywRT4ekbmYIRkVl8zwOB0Eh8i0V-VAP2ZDe1hjdfhKJ5ttJtuW-zyDeNm3dx123svw
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pGWS_YkH-3gj7OcItX0CJy63wmkXMmBmN-dNPrLCj3iDvAY6rKtkgNtyPBZcSKwNwRfobLe3rAA776f1c2L8o-e_cqA96LJz_O4nTmo0dZ9IS7j0Irrag4NAcwY-hVJvGFe7ZAdlPkN0JYna2EFdCEBmLBvjdIWHoH_nPj-jRMWblBJ2t4khi335lQreGfXUt2Zvqh_g-qLTYPydM66V6E0_vwiE6S0v4ahule82VNVe1SxtNhlwifO-nvcp735brTPum3cjuqs4b9Bjjb1HtzpmjVEf-j5YyZDEVhuEJYoV4sp37uIVYneMjglUuaiTLu9z3OjNQeW6YXY9UMV6nqhJcauh7_73fyEmu5-WCTXXatQIqsUOMl8jcrNPwyMyW7Pg2fYTl6BXWuMAeb83VhZh7JXDi546eflDoVvjXYux1eiUtkXgHiI1MLn7OmE4aEN0-hJD_x-9beH5sYPS6MQLGclvYCeykdLGaIrU-CVmEjNHLxhDIEIWstsPpJZ4ZOJbQwPyJsDs0lqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLaN8WxcB-fDGhbjr8eVJZI7Hy171maNS7FJEZWJF4OH9tHcgvQXNj9mDbxLbRmJ3DH9V5pGSfKa3Ax4soo_b9uav9hCdAyucWuC9zFmnlmNZHgev5sdYSUrKSc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: A_BxMoRUX4Pv-H4-Qb38DujDjwZCVduU6S8zvBMkFyctawyyNCNC71hLetP4B-tZLuJkJSLePhyXw2QV1pkl_tTrF-3VvObztWjRRA6g0c5mD87UUozom7sh2KeqrgBobZCsmRDmrcVhH6T8VYj3XbkcJXS17V54s4AH2mnz5R8gOeaApxtCvoTGq_WqwSHzZhw8mg6RirAhv7FFhxXBF6EU63iFPdQ9cecCw645kqju
        - kind: bookmark
          row_index: 143
          token: A_BxDl1aAOhOlwnHgVX1trAFiA9FBxS7pbISDtL2utk1ll_A4uoNIh9iTgMvOfjzsCI5c2MG8KtfxLoHKGvZmq5J30lyyKYWk1c5hzaWTOM9X0mOOAZf1EF2zgW-U3Ebr2MW3G_Utho6Gvg33VYJeJmTYPg-UlH-lNJn3w_ZKGLo0eSk9ivxVuVnfrT65baDYhV9wK-YbSCzOvVbqduaGkw6CHam1__ed452u6fQhYjmlkBJi9c3VetdB8OCamHRB3-nxOtABj1VAZY5rzOSyydCNTFjycrnBknJzTkbi4JiaUElawQKHJniMdvgdisWVlxFjSXIS0Lb7s5ScIE3K_U4zuCWQqX1RuvuS-Gfp7OdiSw7Kv7wpp_W6eN5PSM5qGj-1BRKP4_SPFG_Hfs
        - kind: next
          row_index: 298
          token: A_Bxl0Hs3PGFqHcC-ebufxTOoikXYOBjlNu2ECr9D33gf0f8DCtLVFewnpDVIS6l_DFm55NI4alUoD33PW4ZlqeNx5A5p7_BTbLSkseElwmkaEN7B3nmXqhiNb8DG7u3VfNKx5WYJ2xkUbcHtikG9m1awy1XDKy2hIFCkTqm07tunQg_Y6kn0cynUE76F95H1WzUtvgWu8Ln3zCGscRusRSHp5AhIruvD1MzVtmAY7uMfEDLZw
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_Bxi_JInVGOQutbJNnB_9jwr4bs6nmm5Pd2Qq_6OFwbiTGsnu0uBTAIyqo6fnf_CdzOKv9cBwgeNZN4OF6YmjYvU-uw6G9sa1_HgKlyi8HSWVC9pv1GpRmRsfGbcQWf9gtb_Ego-caM189tzSvJS6aWc-yLhYKE2wXpizGqBihHtXCLgC2YE-h2NKtYu5CcVDSESOqCRErqffltakfx0_B-0a0sA9SbkIB2PxZIXe_msziffCJ96Qrq1nat4-ru5Go
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: A_BxL8eNLgI0JLer-RADig8PZxd7qFRCnLLzy4H-8griNfCFbWcY_zxwSPf3EOjXkgl2JV3BEVJzpRwgF8kHPwu81TOh1liu-4PyldwvF8DD5biSj7jJ03H0ACKFZVmTzuiINL6CsFsLc_G0esNh-r8ktbjrLd1zkZLbinJrn6BRJzh7r3-j37XuVkeBB8LzB3PNAySfANd2Bno-H9lJDpMdTSI4VHyPOEUNN3aY-BKwEYvJQ2Yo61hEQ_qq9oO1XtU-tsEA5z5dveVi61pymwfJMmIEJumGVqut2cjz1CAD8Tbc6kM8MEES-C2mi9lVMFUpnr7KpOWsynCc9UZS_nySVFXwW22kwRQ4T64JWVrG-ArmWdvAJ4cE92BmUKad59Y-iqnpi0RWFfNW5iPX0ezNBZyE3qQFHCKo-wwUOeeyY-g-zVOIp3s7rLYrOOAVhJ518iCcLZbSglKaETI8Hx-pQQ
        - kind: previous
          row_index: 139
          has_previous: true
          token: A_Bx8oZa79dWZOeDPByrTfYygEayPaVBXvC4zY6SYSEnrOon_ibFuma6PL75FJXc-4crESEAaS6mfD9vrr2ZDBEbmuF5Dh9pJ6m7HFmH3U0ylac4yQhDNzekqV_NkA8GJxpJmRGxoiRZegYy2ca4CA02FHq4xkKfjWXa3nv05sIGH2y2mz02XLvO-BxWZA_vMXP_ZrrExwWt1qZAZpwfkssBLweMV13ZIW7THJ-JM1xISePE1MJoKgWWxz4
        - kind: next
          row_index: 298
          has_previous: true
          token: A_Bxaj-c_BD0u080-KARkhopiERYEghkQVKt6f60krqbEMQcBRKOhSyf-c_lzwVHNVt5ya9sUfYEVzWlymFSvLMjayuU4hIplAB7LGJkgtoKoacqty4H0mhHd3bV7_jHy983Zmbvbf5XWa8q5zl3YrKJ9zo0fg7XaBq-lxg7bSbjA2zdcTKIzXik8SwZvmVP_EaP9PxrZLsUbNtujktxuslBTvrP0q3TAuYqg0h7-nAOiCdUHc4V8kL2dJ9e7haxJ4Y9JLFSDRn4eCk
        - kind: start_time bookmark
          row_index: 308
          has_previous: true
          token: A_BxoksFRiIZpCrwUqbib19XVeqlWdDoOr5ouaZ-hx_OnM2wdtJdk1Ldny0mVAoFd_q_kXv7TQ8psnmjLGiStO6ALFBpz2epl19ySh3aeOZURvZX0VnbVxcqjJZMtUowRPK4N5_SmzSRnMOTt6NBFbB32j0g0oqgKgGEmN0bgc8RTeLzx9VttZHVyuQezIzq5FQrYT11svfXtkW58bAu3B9s8iS0Z1_6xMNvsGn_wIW823saYZe1Gi_4nofjqggq0_6sAfBTA31NE_pSt7cgqBl8v1ffLRAkRUx-sjdGwg-Xfs8FZCRmo99ZBQ-zldruRQR1aG4mfAbcF4_Jsi6CkHowLxXGIRPW5D-BzKC2CmBgQLsfUh3kIqVsj0A9UwTFCJbSKlfvL8P2QCdbRjipXXc3BwshA_Fi8GaN3zjfzoMas-373ENTMjKTlQ
        - kind: start_time previous
          row_index: 304
          has_previous: true
          token: A_BxpGyePlZRNabYuIAeAFVceGp_ib5ZTQi9psU8pAfAvzoonHErYEVT1vPj7Ya96QPI2nhG4a-AHI4QAAdY7y_2gZzaiLz1z-bGeRb8sdN8ft36m7vx2hlFaIoBHwsHoZrfadVX93PovR_mgA9eDWRV9H0XdlsuyBE1YnNOqQZm6jn9V8aXQ_XWsaWa742Vwxbn3B2bp0tNfnV9FYcMeq2Rj-X-QPuFxHZcQloRr-oHLQ7YTQ
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxZDNBHo10HYNWci0Iwc7syQ7nZwY3l7soo2i4vrdecKS9yoFUpJCR1ArR4ob8FbxpGj-FARlsxQB0JJ_hXJSlcZXsmTpptZnZh-nOfzASlXbjZeNgVpMc8kNndl2ytYLeu5iXSkGYgfdtqtxuIxhwbX0Ly6G0z9Pb24yFPxyHeSlRjReTNoKAZ63CLOXHURJzJzdAMkCGZZPUlERl9nkbhqkE2Kfj7khnRbvLkDTov9ePqr9tDhzRjCmNgPcohXdTUxQRj3DSpBC9_R_4WA
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: A_BxFvO4KipBp9TES8Y8UT-XsCW_Owx3hKTOtvWQ8Dqjh6f7agXFMzNuipKXm4UdxjxAkkh1xdMKbDR33LSc5PgaptWoRKFUqc5HPTlgD18OVux3aYssIQGDtCwzxfANa4e6A-WtrZo8gJIpK64mfex-pnNxmrfNlENZOmCEJ8U7p3jcAOnXsrAdf1njyYXyB3GwTTd77HmVYlvyyA7xmOtxRX39TkwE9Jsext1a6s9zhxFqOcGuYWYm3YXO2ow1AC0wwkH45G4X5GsVIqsDZ1PQRlwbjRL5pus_eg_1hTZ_DBviHlZfIhY7n4seZzlq8K05V3cBpXp-kMkVOGYjITMCb-w4GOeUXDEnVJH9CoYCKR3INoZoJtPFIYN-cJtZ7_h7qr6H2-IHm2pp9jGzA2KoykU2-A
        - kind: previous
          row_index: 139
          has_previous: true
          token: A_BxhJ9r1SRQxRqyU4nFn-sBUJ5fJjT5AcGYZGbLZgV5uuRA6RtGw7yvtOCxGbED6W6yngJ2PDOoGqnELwMPsxSovId3pHLzvL_BfwHFi_je8uB5ZKpWfikhxzANQXLJvSBGW4JFGv7egbQM5tyipAV4fU6lQ8W4z4J_q7xVl-TdUEl6-2z3d7YDO2lM6IuI74i9i3S-Wbj4QchayzFY0aD9UkjCAmf8BOEjlkfQYu_r
        - kind: next
          row_index: 298
          has_previous: true
          token: A_Bxu9P5MmNhC7DeTC-BlU_R18HYXwD6rXlL4IvM7o-R84l4A9Eu9fOH4vf-BRGVkucFw8UIyPGS-WjM1LkYm4oIJXxPX6Mlpi5JVz5deaaqbMKV7hZ9ttaKsGtb54XsOVu78qyPhHEWga__flcAfQaznH7mZD_3CyQbC4kvc0Phiu79UF-ZqD_-_6pZmDSCSyCn5019xrFpeEVDda7cajnBv28H5E-F1s1kyCPCTjsgWytVVoyh2iq_qXePZQmB__fqeODL
        - kind: start_time bookmark
          row_index: 50
          has_previous: true
          token: A_BxBUhqh8GfmRx6c4WFcG5ts7kDwgn2co-neiL2Y2bebL33ZBMiANOVStWrswGdm_bLnmYRUSmBv2p2gOuTYEtH8ZV826_71nuaYWr2dEPEYW7WbB1qzk4SP1hSnxfC4SlXQim_XLlIn1DY2ldycuaBa3cfkXE3_FaVxZH1cpHQQjzMwbPBCDzN6SbL3PHu4lpMsPRcJE0Z7_QbK0GNkMPjaevNgWs05tIlmuM5fsGG6eB70VGUBUtWEKPUbnsPXyd6RxnDDbbKmmpFBcmxDEP-7bZE6vyVcX5K8MPHWWZYfuANgHvDdMQ1udUV1NYLgU4hU6ym6BRId6l8d5MtEIyqQgU5KsuCh61-Ny0rdAWPYkAmszTVIerYFmraC2fwW9Ikewnj38gMZU3U5RGsEA
        - kind: start_time previous
          row_index: 46
          has_previous: true
          token: A_BxKQDGXxAQJ3uQedCTWfssYizM_wQspLtj8ag7CWNmtD13hpRPnh47DAO16lzOBFWJtcz2WljRRmqIR3kzhDW2korIRXLVxweLz5STsq8oSmD2BsNY56hrZha3YnXfpWbFEEAT3laj2CZ3c8_1f2et72ob2OMo1x25-2eoMOM_H3VQlZjFKUBdS4aNfkAVQlUIK4h7spCDWnpXuWYMZs-2dQKs5MSa_BnecHxoT6-Imw
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFA14H3WfNHojG7-my2LGDVj7W3xXKmdcc7TcScwYqAXiZzY-F2aYEwgHv8yCdhI5Jk4rHCg_95Bnpe-VakF_0JwZlc814N_Z5a85ay15n9R5deuwqyk6sSOpQazQygKlN8aIxfRtg6UtjaJxtff32QblTFcHSdXlVAHq5fJr1VICs-3rjm38Uz6hSSvXnN-_XxcXypkSESlZQrR5_gGUU2KvwiVHm6mTxtbRpg27R6_tNL0amApH2oMdQi7sKsmQPQnXpXY4BDYIsWlECU0n30ia6kClK0OII6v02hNyegmtClNo5fIIupxRMSk_KYwL381MVag2ybiekx90j1x-7I597OTCKICEICmQRlSuZdY59yg9u1sI1g3lqkTG0vy5eVnwTxCoid4aTNwFfJ-nGQXjycEaPHgLVlCxLdOoQgwIB2oHKNPCZwi952xzENuFHUZqRHYQTVyaUT0VENgwTx-DR4NDXVrtwIF-G2j5NQYbtUjERGfWxzIn9b7eHCXu0pQj5jLAjnf1F-bwp2OixEqTIwslnDgmbNex6nIfoKTKYmTO_LCMV3BFAMJZhaWLx9X5NdIZomriq2eOrvHeLtdjjR8Hm9mw78yzYc-1SbVvCNS2mGO9oGJ9qyTSeJxvi28z680hqqPFNUI26EsP7TnZ2msH79SKX6bpOqH3oOhzF7ewC3FCwDX9fX4mD5IqqnlrBjMt6d9yAx2IsQBJsbENq42-iWwCgqQamNTcxL1KdKGFmLgigNu4CuO1kSz1mtizfYpVZujq1J1OyjzjEIiirF8ZTjP2-b-8wrbU5t3EgsA7hG--kZNE1CLjVpbGxm6UY2_Vt1hOKWAkYmQul78pack1FiB4o2T02MB2uv3u_RzdZghj0Tawz_2TJwyBBb-MFjj5eJQlHo27oL_4njaYLo0IRwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: A_Bxpl4sVYeocfMOpGK1plxPfrZFRlOIul7tVueMJrJUyoECU3D86g0aU3JSc9o25gcJbF23qRO5FkhFK-wWQq5NUkQaLjbnGRqBjrat0VNc7S9eZrIMTvoY8jRfN5GFa6Ljbph7wLUTGbHUq1liUqWyjDx2gXIpOECeQG1SB-JuRW9NH859E_u5Oq2HWA6i_hXp4WqjIl6L183Qa0s1
        - kind: bookmark
          row_index: 194
          token: A_BxwhGiIbQewLwMal8dqZDwnIJKSMI-Ug0Xg9oz-lJ0AOQR43inKF5ReD-zIJ9nME3rur_xb7FhzP2UBs4STd1g1JbRgVeJswpyC2qqkj_fKqYFoOsX7Zwqh-h9DR9Nj6qxanCQAn8yQDm9OP6-2qslvjKZNKanpRKPQFBrXKCwr77Ilbt2qmVjqvMTsaMEGi7QEjUPV83PtlNhmdMW1JdEK-uLdTxONmoUJQ
        - kind: next
          row_index: 405
          token: A_Bxj6KFRsRp18ipz7iN2YanaHeJWQBZiaWttalnkEWSW5k9eSXYH8XdyY1OykPqdtplh8OX3EQxnVzZqea4_6oeaCvYCpcTvJRdGraI6eaKXRQUVpjUnzefdQUsWem4KlYFCDJXjUZXKq2Z_IYwUGPFGpb9YDIQeLIP-xi5nBhjrzg6EfAZfjfmS2Z7gjqP8MlnGlykB3zD92iyp2-Xh9DVoFg
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_BxI0BExZrshLTiJlvhGiqY-weHb1RTCX4JlQ5upuXfbNbxvWjtXdcGNJ8c2pnyXHAPzDKEK98O85EWRj-FbohIriI4ufl7n3zjNynSxoEiZGCrgtZOhDsip8mrue9nRKlU6K9GR1CkkMAIwjhYzFRaJcbmpWrSsrd8G1eeTfLNtFjO7javahmXoDi1h0AZ8ZV6Q3xRUjC7G2hhB3924TPolX30koLH2rzD265Q
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: A_BxN0J2BroHYPO_MsLq1HGHm4TLmxaad5Ouy0RzBtSdb1LKIKZ1DU4lg7yrukksPWpjJmh7d0hoC2V6d9CKTlt_MKwglSLW8so0xGTNy_AhwwFQkPvqrTqWXZFYHYTGt8WVW_qLL8_mLy0f6uQTpsHiF8O593N2PvxKRHnanGNXKZ5UkhQkY_7IF8Eo8ywbTnREQaZ6Z-Kxer7F4KBHYqCzVbg33s8yXIJlAqRxj70U
        - kind: previous
          row_index: 190
          has_previous: true
          token: A_Bxp-UuPSbiwdyJ0rX7sdQYOUOk0AlKkqJ4sSpDAHtQ_fNv7g3S0LsZNUIR-8Yno6WN98qjA6U4kMooldlEgFL2JJJ0sveiFjrHb7O-lpHSXyIBll-4dqxQgRewwY-NTA8dIf-J8Kj0nPImY0Qt3syTrosyKNTmWBjNPhtwBCnGfeNHe-cgnqQJ_hx-iUOwZfXu80byWzuA2RtYEq1vkp4GbO_XBNksg2tHwiYcBzluQXjqkg
        - kind: next
          row_index: 405
          has_previous: true
          token: A_BxIX6geHqGoD2O5ukqg5xD9ASELk5jUiDrEm9PM7obv8OZhVhORB-p48waWAhRTevHSsqPEPvW4vVKpYvlOhyLaNU2hRF_Xs75buPFDK7oQtt8sqW03xmRFyu7mvajnED02xK-xx4tH3kIrAMqodP0E7bB-wsSwQo1qblMC4YHWRNYbgaNvRt1XF_tudKJhWQOLyVsXmH-NRUkSE9SuXF72H5iUJaZ0L4FtxCVM8yy-CXcQ0s
        - kind: start_time bookmark
          row_index: 379
          has_previous: true
          token: A_BxgC0x5CFlJI46UV-Ed96-hmE9MaLJp0CXTL7pgLcXjNbEJk6lfsyJu-Ex3zyj5twyCN707wl-gtCr-LlQdyde8JdGPh64Zr6GI0ojSHHUkHoD49nZh6mOYssatRdIIvR5K7i4fbjtSUY8AvqB06DZOUeqD2NiOSv8KZULkvF8RwOHEBUSn1IsnSvGEUXFHjQEpKosQoCHgZvA_2R2upw
        - kind: start_time previous
          row_index: 375
          has_previous: true
          token: A_BxZYnZQ4QbFfoaRCY4hm0cggH3ZBE1SVcGIRfrVF_ytX56PAEub56DXuYgEF4MP_CvOnXpl3zzbku27SKiECQ3rI63nDtU1uUHtRJwpgSjwwq92T0QOlBCNtYTo7ZMLAhe0bJUtNF_ahgf_9XCiZqAO0g5u2niSUgAhJYjmLwpmex1StAcVBcFbunr2YjMGvKp9TAX36GbmQcrbL4Mpu1FXyRVW8z_FvU
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: A_Bx_COMDxgtBjEwlY_VvArWpGpUjMJUZhJ2e6re5-SPE3q8H3SgN-GYNnJ_5gk9_ziJgx1UE9AO71v5poWjXB4YGPtC2lzb9rWeRB6l29VH_R-k9pIWnxz6MGMs4ptEQg-vc0Uqmzzv4lf4n5Kc0FCvCa7-lPYQ-CGP_bQ1uX8r1f0UyKTYttCVv3IYGI34R17AOiJ-FDHY8iaFtxA3fz4sIcUOjw8oXcYj8Q
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: A_BxpL4I6vsAWs1iJXNWHymX0q6A6hA7VgpgRdxaTwo9pr81JcdnDlACVVWChpajE3sUi0SJmihiFGrHqparQkHfrRc-DHm52xf0yYAMLlXCKBXB8Ulr0GSwSjMy1xd1youvk4HTGCSBWbNlwMAi122poFTclQ9KwgHxqPE8CO2QNxtwnDaYgfwBjyrrQn8BZV0pmcQqx1Z4umqVvNluTixAaup62Kq8dasFvTnr23dxq4WE-lgnZ77YWOt1jQ
        - kind: previous
          row_index: 190
          has_previous: true
          token: A_BxXPjONF84eqpfRGuIOx6fvuC8HtHEUK9-lvHOVD4_lBHXJCy-GFUIvIkA1FSm8sPkWCXWQlv4nQ3Zx88pE6lV-kY8cNjdAFipvlkdnyMkuHtS1oHPMs7O2DQ76G33Tuo-ye8j-LhgZsNxBP7FLRUZLQFmCruroNMrghJVcGHXpqddPcvudXRg9d1LLU6nFqKiBnq9nvS3SsYnOMOZsmDsXAcYmtA
        - kind: next
          row_index: 405
          has_previous: true
          token: A_Bx2VRaJtvK9UNPmj8XmTlyrZVh7RrnXdsBgVWcS3pbKwA6NkT7u0Pa6N1NzHFPEZXHkqxBqfKoWc7pp3xis1Lf8VQs3KzYWhuBLC2I57YBIOBdzfzNMZgrklvGjDx5hKW9CnydrEW79LcOPpsMzDgz2FaePLbpQJW4ssqTYPUVLGykTvz0wvoeiCGyPiUq7h48RSwY9UVev1BhEmo6TxCJrYqARe18
        - kind: start_time bookmark
          row_index: 107
          has_previous: true
          token: A_BxQ1YuiWnM9zStIDmi_pi4g_vMick7k1qwso21Z1X0ZR0BBXGpAD4ONDs89lRIVOVaMjJDGixd4FwlhV5tRyHA6XLlrqHjXaZolz-xUmcOZKvVk6J_xqmnWe9evSbDIlH6GpNJWYmjt2qlP20W6JEwvCehg4EoR9bAF3HQRr0NmdcgkABGZxJmiMQhzX4I6li4b7IemqDUu7wOM_JvsMM
        - kind: start_time previous
          row_index: 103
          has_previous: true
          token: A_BxDeKzlrVF2gDKOWUgjkHDYhpbptPT-TczVmulYDVYL4IkX4Ry1jFxyEYbHdReMllcjemxQxNytm3-LpsGRrnrZ-cH5yklZoLftYocRKUl4mmPht4g8Ksu3AdrINzBSpnTbKiVYEXkCt5xGLxF7Z3jJGy0_Zo3aLdsSs6scNnn6ET5M0rNqrT9dV6FeKVd1I3kPcx-Xmqz1WSQLAOm_3iKO-_0fg4U
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: A_Bxy8xh0JMcwJOaKc6301bmT8MLfpOVDGU8ZX96ahOwQDnTSUwAF7lxlZf04amEBFK2m_8t0sPfzfwTskORPV_sDbpdUKLbsZ_8ZIxi4Wip
        - kind: bookmark
          row_index: 600
          token: A_BxIN0j58UV1rfeyrKRc-Q7Y0qTIbnk2yiaLCzcID_Pm-v1qVOY8cVx42v9QlmhpwlWeI3Wv2EBt9JgdRF3tcvulY1wvL3M-Z5z-cyY85GhUY3darIZ_B2FcRdV9ANUL1J_SYTY1X2IoB9NS-8_mWu4Vps4H42uZ4r22pIbPc9G4MD0nKSh2Yv9DUtjWU-BoxRPz5rHGZ4ZHqSx7YTJYveXDQrZKWxAJnvZIJU6n_obOr6Z5uu8_4Nv9kQUKyWkFEykZy0Tmo56X_GhOJ_u11zilGHwLJDBMG7W2w9AEiELjmwtR9RG0aZ46MUwoJROIn8wbI1XrWSXqg
        - kind: next
          row_index: 1250
          token: A_Bx38SLNjOPlruO57LWQr-gziR5J7u4rT1OnVKDxRHNtPTZPMPsacfW_zujJ8TgrHkcwEqusGJfmifNOF9dw6oxkiAAo3IQwYZkDPAfXUREh0EfpZZo3tM9q7oVo7tsksQsbsjUy6azt1pVVZlhI4XVEYcgImgJ7ZdWQAXK_rSxt2T_bWLFWASwv0yWR76LsmEFMF2d79hUVrRCBRJS9MqtpzwyWEPlR8Vb
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: A_BxZcLs_n-ND49hCsyXg6FSzXjg4dazJgTGTliwUXEgmJW531MgF4gWS5chV65fI_BoQgrwWMaxub5R0vA37pBVmPN9MlitP6cCUKUxjEgBFELGGEYv66lfmGag8w
        - kind: bookmark
          row_index: 600
          token: A_BxYczvMTFcio5Gk6zb9dw99ZYC1skm-Jt4bZlQHyC9UJ5dtvC1REiaRyAIXpKUYy9QGvAwxC-2o_bqX4yDCJGiDMHpICa2qNDkMIeNlwEDrn2B4jwUgIi145chm5ppbpXgz0rh7_IA0UxuBUZwuX43eU1sXnAQx_vJ6qsC-TnoDtsQGdlvPVGGDi94zcZAosUUfljNV_nyAPo8XT0_N1s1iPWx1ok6RIMUDUdaJNLq-j6sCmvQFcPJh4Dz-ae_UbeQc4fnUpVggb0mLiPft3KAJbIwG8UeTxmyahx_Qor0gAUE5wlYJQ
        - kind: next
          row_index: 1250
          token: A_BxJLqCmtcVADVC8mXMSb3QhaPBcB_5TbZ-pqj2Qwzw3-BpzELbTZzxkeNfnqXOvB44ahLs5gDHmRkQT-JMSw_urvARAbqnUPASi-ccnaQBk2Me2XG4cM4ytNLpmStV2nIlKTLzPu1HkNMrNR7CzmNITIvRzZ-DFaDUPlyZhHiO_2VVZ9jKYn1x4jBgo6GFmMr6SRoVj4M
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: A_Bx1fSd9igXkLaUUFXIMA-Xv2XvD4un4c-y-pmijtrDLMm2GAmjBIV_0zDmBWrCFZX8XccyIQB8pegGcQyFvqqaJG9dJ1CRZqAA03aIpt8KMj5yGOInPyQ-Uwp92A
        - kind: bookmark
          row_index: 600
          token: A_Bx2uUW-x6f08LO6OIN5UdavGORxNm54HCA44sy3h9M9Eu4uCd5icoNkpNTRB8xI0OabGT8MOnI41eKSDbkspJeH_MAEAIIW8oAhEBg7lZ8PUWcyWh3u6JUlrF44Jl2gaa-HLJsj8fumNE5hqhG0efQGEM_Q6TTvIu_SWh-yMrEPQS97UyF9bv7VmsUt5VhHassF69xWciY7O6TvNMsnRCrz-ywlepZAG1aDfcGUQxPKgC8GHWAJ6XVadsVB10GwmtC2_coVEndhkaqpa4IReyRwEKZ33Z4PrFhAoUNZVeSasG2IQ
        - kind: next
          row_index: 1250
          token: A_Bx481iK97ggUgk9lhdFsaiseEdzzS7lCn1ZTNmYSgVn6-yyrU8yLdywk2dCXBT9poKfhh6bYaDNw2AGjDvqtQjDuGLlMmceMaDQJpUx1D9rKgdKJd8OMfVoi2kLgyw3kIQaUKG9bZB_7FMBPYVap-_oJ3RHGFySTFxB4WI2TPlMJIRAyh7HvsEVYjb-JcZwu6QDqDPNaI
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
          "started_at": "2027-01-09T07:28:00Z",
          "page_token": "A_BxSdQiACcefaEj1UeiWlPQTAJiG5hDQ0TvzheuW5GNXJTJkERk50R-zkFc3D6tdLpqmr1ACCtJiNPJCBeZR2uX02v-k87OwNJJmuvVTYR1c25QU9H1n6AI5ad7OjwtzJfGmyHM8h8GglJljGhUFAg8hlEaZeoljyc_u_D72XJDvcI3s-1YXjjuWqP4z6XUemnZ9eRDllf9UFmKGtOSqzr7He1ZsuMPJVMJoS1Cav9iTohXdTN6fD9Npvg6JyloiKez4w",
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
              "server": "http://127.0.0.1:34809",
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
          "started_at": "2027-01-09T07:28:00Z",
          "page_token": "A_BxUkphUp_8_CmcztNyVqCbHGYwUtodoGms6oQeCRt_jkdAlrXczJOi3qcjX6HsaPIsgriCyAgK6GSKEAChJaAXusuEKPXslcJl9HECvHFbFJMUFu_U35ERqPkFCphzNLlfvCLxRzQHuYGZI_eMpL33lABaqsVjmSTxIMTR5x7dAC-Hc68MChBEioywYok9C51uhWrmxIANV0jyVSaKpNBINLXxBsc6hvEnPrfny5qa7V9WkAW3ipWK6a_2oqn7TMS1bCgNkySjrRt4cmULZ4vKaYi2sQ",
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
              "server": "http://127.0.0.1:42775",
              "auth_mode": "none",
              "user_id": "127.0.0.1",
              "local_account": "root@vm"
            }
          ]
        }
      sha256: de23e150512a0a30928f6e615b744b24ef1295e08265a11c544ebd950b66c0ef
