token_key: fsk1.WZ38ATjJ8MSdY_pW5Iuk0ymjHUbjK4Xu_2V0W_b7itQ
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"seekable","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":100,"name":"seekable-offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"seekable-fixed","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-short","sortable":true,"type":"native","url":"http://source-3.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-ties","sortable":true,"type":"native","url":"http://source-4.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":8,"max_page_size":200,"name":"seekable-shuffled-ties","sortable":true,"type":"native","url":"http://source-5.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-untimed","sortable":true,"type":"native","url":"http://source-6.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-coarse","sortable":true,"type":"native","url":"http://source-7.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-descending","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-8.invalid:80"},{"cursor_type":"keyset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-keyset","sortable":true,"type":"native","url":"http://source-9.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-projection","projection":true,"sortable":true,"type":"native","url":"http://source-10.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-long-shuffled-ties","sortable":true,"type":"native","url":"http://source-11.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"ordered","ordered_by":"id","sortable":true,"type":"native","url":"http://source-12.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"ordered-offset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-13.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"ordered-fixed","ordered_by":"id","sortable":true,"type":"native","url":"http://source-14.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-by-time","ordered_by":"time","sortable":true,"type":"native","url":"http://source-15.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-keyset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-16.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"unordered","sortable":true,"type":"native","url":"http://source-17.invalid:80"},{"cursor_type":"offset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"unordered-offset","sortable":true,"type":"native","url":"http://source-18.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":24,"max_page_size":50,"name":"unordered-fixed","sortable":true,"type":"native","url":"http://source-19.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_page_size":100,"name":"unordered-fixed-offset","sortable":true,"type":"native","url":"http://source-20.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-short","sortable":true,"type":"native","url":"http://source-21.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-untimed","sortable":true,"type":"native","url":"http://source-22.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-keyset","sortable":true,"type":"native","url":"http://source-23.invalid:80"}],"token_key_file":"token.keys"}'
walks:
    - query: custodian:carol
      order: interleave
      sources: [seekable]
      rows: C8M_OhKM_OTbkv-J3PX1htEr9h6cpXJzFEmwLbzfWmHVdz7Lwsg5Lxq1pAFRcOyyyYQGAX6t0YvGdG2yqojBJpBMkmfTG8kqLtqXBlYW_NE2EEQzROYXTQXKSkkyyyycGr5uR25DkiLizjPraNL4Iew7iivHvpEl7UlE-aD6zK5Z572cdlfnrrvW3ahZG4Gl7V1nGIMz9hsZMF9rr1Tdr-1xw2P6f6vSTrGxMfHE6tfiydAf-VEUbG2C9CFwIkWp5mqIzCu-Jx3XuiuUkqSBGOrEScW1VyjTDRfAjyKIPxobpKgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BKsXuPHYtRzLylZr3vpnhVn7W6aEz-f3xNGvRacP5Pohid38tDYjvM5h2mCZ6XtUMdPAPKTOBFW2IOFYg7NuplSuVCuTW8dgsONonYGQ-GU3Itv2Ch_z0sxoBqXb
        - kind: bookmark
          row_index: 202
          token: BKsXXHu3tvGKxMikQsPpgLmCVj61yxrYDdn0wtCVPRyaB-mexZk9FaQJLJEaAVrFjnuPdi4YwHJkZqC14q_8eEmfqpk4iHjIknfAXKjm2IM0f73zru7yobQTA3v7_A
        - kind: next
          row_index: 422
          token: BKsXuV8Qso6ATUZHVhdIE2F-EWNBVWLqpqHbjJrHeNlRUeDENlsZyZpAGDExEfRrY4vSteYEHNoQLp97IMAvqk2qOd2_JZndPXdQ7yaRClGkB_4njceg02Q5-uU4Mqg
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htT_ja0-C4MgHwVdeZstR36QrcRsgE-UAo1WUqaZZWEr9h6cpXJzFEmwLbzfWmzF5EniJCghpUifDXYGSxGaSRb0YDpAxSTdUvfgf8HVdz7Lwsg5Lxq1pAFRcOb16RZnGSQGFLb7HX0t8xGEtJHJBN4asz0Ixqg5KeyyyYQGAX6t0YvGdG2yqowyH85C115AXll9fxznmTaCk3kBHvexmSVdLFDL8djBJpBMkmfTG8kqLtqXBl1q9ZuJCL8HsiUMJ1yy8-UI0chUE9M1noVqHiqqkbYW_NE2EEQzROYXTQXKSk7FpxxHc0SlyjaJMwnkgeBOdaoGqK1rm36eyIJNhLkyyyycGr5uR25DkiLizjyZfzYXIMI6ddHFHhDY7B1CbNApuTKJP472R8aRzWPraNL4Iew7iivHvpEl7Ua7a4gfzRvWK776e2eTN8U9uz5smXDRAXZ4twCi7qlE-aD6zK5Z572cdlfnrrWoqXw4gDY52Vn_xrhHFF1J6Y8w8KcJKeOdnFgBCCvW3ahZG4Gl7V1nGIMz9hzXzHTvu4U8hqTaQNhvlZ5yzR93KvQP380jJd8--_sZMF9rr1Tdr-1xw2P6f6dRdEIoWeCpSmDIFANvYSO8vSTrGxMfHE6tfiydAf-Vzz8DTHTziaNjeKK7iczSEUbG2C9CFwIkWp5mqIzCH2cPxKRpsobuvo-ZXetwu-Jx3XuiuUkqSBGOrEScYl45VsjFip0aW420uNp3W1VyjTDRfAjyKIPxobpKzxPmdfLmOjR2wBgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BKsXHzPxkHJy73PQaHe2h3y705HNjmkoRsogAmn6tCEfdqr2NFuy3CFyiATyYhvc8dQWdJrAzNx2WwTlBy5PNddTJhLKLuESohe_I8fNALriJ1bkyMyJ1DikwzDbuYgCQ5FPrNOo4CKgrbPzBLO7UZSkZjRMpU1_Qrr_rCN48aMdj5OWtLWy5pl1gQfpdnGgvkbon7Pl
        - kind: bookmark
          row_index: 302
          token: BKsX1IzPGoiv6kJgu9iPMlqHnaAJpkL_d5tk09yGKYpgpcrZULRTwv8Sdx36oeRV_HObuDtvB1TaXcYglFBNb5xEWtkMzvOLlN2pPOMxPVWFgI7VzcTqoDVN-yhH1uxMHsUcKbSLvbGCJagqW8rjOrB6qG56tBeiYyKlDYeTNfntjua3wlPl8Jgcd4Oo9pkMdOzUP66se3Res7OBVQ
        - kind: next
          row_index: 630
          token: BKsXIjUGJafQKZF0300A_qZLawDm3dpptVigq1QcHk6E6T6mS-q4-JqQNEPXYZFVCg64jzHC3KPK9QrA3xTlsjkvps41UPG2hfpLozYUAzh3LxWbnHhhd165j3eWcIupBe1u3nHKuh5zvt5KZuTuqvQGmrIVYoDnakaTMC20BQ
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXRnhtq_WR_y1is6nLBgNEN55Wn2nXcf-FDQ78dvAOa46PHHCo1zXscw_Wa8MiqIHAOb9pTTLcxUMnbz6MLa_Cbb4aIhUtu4q_fKEJkujyEhfHA45rpMoQmSr5s85ES-5QK-F1IwEOc96qZ2nEnAcvrcJL8cHErig7kACH_xspfDZtO7j5_fwdfVf_UYftx3aQeRSKscJmb-4-bOYQp-DChvXZznaA
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BKsXvu1hIe1XxPAKs_l1X1xvFtjLT1UMezVKVnJ9JNejelD7OaSeem1m_c2fl4QkDGVShonc87v0BAfZIxfFOjzVtxBOinR1NMKV_WXO_aFM1HiHFg_Cqsb1dITg9jxHdi1p0OBEOjteSnGW33-bXCNzWWnJZwSEAqzE6gZ-cPANLfVRFJFwZHW7AcbR-DAOf0_thMGRy74o_tUiu21g68nZ_J2-41x4WUN3XYoQ33bn1brKN5ficU_1eLxlNdOCWSUxi_1WLi3pPymQpRbV0RrG-BUzW7yhfeb1T-WGII2JP1h89AC_2RrfT_6acxTvEq9mG1_XoynFTOl9cqt8r8OK6-KL_A0vyvM7WapnQN-tyIAAcYhkIeJpR50NE1x_cG15Wz28VtOKzBTi
        - kind: previous
          row_index: 298
          has_previous: true
          token: BKsXIUyynuSrcbIOK8-PXC3REqYMqwfmf-L4Ex6w0O-nBDWQS5cgqeVgcQgcL6ymJCpGsfpf84VxqvSpZfOZermuwkwctNWJDtqBIj2ckNlsEjkuYBazG0V9WMe7N4AJdKuCCXT5WySF14Z6P5OwyfcY4HAHJzR-CG1iULV2_8lt1lf_ttwswmp-BGF-RZ_4tj4PDJXGKhRpuqUM76DM
        - kind: next
          row_index: 630
          has_previous: true
          token: BKsX6FKh0NdiJVgQXf5Q8nAdL-kujdwui4_HKBa1-wu-SqsCJBJ0coHo9FLJNbljkNbloD2vv3dFDU8-K2UxbYJAeTWANYTu8k4_Ezj6Kes4_-gCFWs626-9r4AhKphUqWZl_BzkZtBaIyw0xMk6hrEYQEQF1s1Uj2Ujtfp6M9apJZTo4kB4tpWT1l7Os8HIUAm93vliEVVBzxvJdIKy_j2NKcf4Gkw6K8hCamZTUrc-RA
        - kind: start_time bookmark
          row_index: 742
          has_previous: true
          token: BKsXwRPVb0N2KV3_FPn21qntTovYy2JVSuQxxO0t08Mwmb1nLzx2IXto13o6caqrP5ysy89KKof2dto30WeSN3D_8p5cmwqTh68oDHhZ7D7wc7aXB2DiRiIJbcXk47sOnELa6En3dUKM8NVqgkINmZwCSl3GLUDMWd6caZjD7G3NIpGgs5qdoviZLa2hoJX3cM8qtjdMrMjXBsJcImxGwQ5RqezwmFWAZ5N_QfvXqFCXgbKdHe8Nz0czbrBV9rbHbp4JTAOWQ42p2cXs-xwxjXBoxBUFnMHU2EFBPkGlJwzFsvQ52I8WNOLf94cIxJSgdDalbN46dfoxcosQ1VZl6qp5mWdOwB_GdoN8omsBBS0H1aqlBIUiWg
        - kind: start_time previous
          row_index: 738
          has_previous: true
          token: BKsXQVzrV3Xy91Fzzo-Bb_zPudIdQpzCQXCcaozVCHzhjzN69WgW9E5trDxRQ5TJSN1c1K5tiR8cnKz5bbuE5zywoQaPe04o7oHL6CAmJXLhLAoUuMz2G-ml5_ZEsWDwrMhz4QjjYwQ8nNuIZRgXLmvipV1Uq_-HdRzaIXKVelIAGm6PfxR7LYkg32_IHHppMXtqdygUxIRm2m1Tag8le0c
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXeu3G7cU3PGBMgA4SICVG37d6t-W6Tn78eNkgT8LJVoETD2-Jr3mWMEVbMDuCYebbA-FEKyKXAa6qoTqvmujeIzRDTq2787Ju1olR2X_TLDwt4q7AtgmSr52lVO-bH6--KsnjSRDnFXBT5o7T8NZCvCJkROc9Kwl2t4zb70ZLzKt491OedFVQSgn4Eel-qDMAYTQn7fkd8Rlm
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BKsX9d16MXJrfMqnDOinHvNCD_3pfAOSh9KlwCCSjBaTCHQXzphO3GpI1tRwHa_fRCnjVl-7xOrZxWyLF5mpehydkLT-73zxH2stfgxCZiRsVyyi-GPIQEvVSJuBaD4dqyiCfufiZewORVfiYtJeNmHeJA75bbJqKRLI_FH63k_s6IDmqxiTXuUdZhMCpHzF5gak6NBehdLHFFhx7eHAtQexglO_GqVHv5D-YBAZZMwL
        - kind: previous
          row_index: 298
          has_previous: true
          token: BKsXGaFjysGYJilNhnMR6lwI9ApoQaCvdzqU7KU4w11b8PpVHv2s9mee-g71BrPCMlV6X-i0dwOT_fLYL-HHotFE3do8V0iCXW2SYdJdFBMroJ9yuxn-DoKEN9KdDpWREGD51nx3zIEdKSsWlELE-PYz2Z3ad-J3e4bgUnkD8-O8HsL1_yWpvSZLw4Wr8PlDlYU1wIiJQ9x5cb29Kl4
        - kind: next
          row_index: 630
          has_previous: true
          token: BKsXl9-NM3OA2EoDtmjv0UwNio_TPHpvUW72cmyy3um4cXIWNDmne5NMNMBHy72VoOdcDpDlKqhPKz5TPgqBgDua845ARagCEezMxsn3IOZEQfF7TzVTBAI6NZfq8u5H0t5NqtfinCjxpPucnMKYMWVEAT_N1B0lBWUZqF_vo_iaP-RZS1_83qNknFnYdeOwnUVrssdngf2K7ZufNaaUBMyX0w4yPCZeCNPJQOxdZHnz7w
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BKsXAKvEAOYYuRxgo-hUTtnEQEX9xPOcWixGRwkHIin9z-TJlj9kV455JUct5Eb0G6Nf9ndy-RZJM9Nxnz53JUQUSNFkjfHmb-xepFllNzfCUMVG0u_HMLDNKHwgx2xsDqxUK5ILEnDHBry01kWMusL9W9HejmbQai5xeXx4inUgKbWDpO_1KTr9baJrQgoqRu1hUJFe74g-VOzp4CmW41TgKCqEbLb6ONy4FPsLwtFNvWeb5NrETrvrTgB7pq5ljIeW6bYq4N1LmVd3ixnXTKGcwx6sx8t3-AP2Cwlo1GB2lHKt-C0JhtxcCGh8SqOgSEbV6NZve1CU9f1B_C3P_cMzVKKOKyHBTFc
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BKsXVHZhp1exdUCvb7INoOXc1OBvL70nXJdVyXW6DdQZqJj95V1H_2rSHQ3VUBrVudRmSuqFDjNOSsN850xhRSaLquLQCn-EYigi6PGUblGvOe2F-ksvU-bBwW-bqLETysNVLjfxZd6zQRDzamyHdau1xVqX5o-W2Nq_X1X52jf2nFp_HUDbDxjrUqUURKF-Ve8Fx4JrNoRicz2L8Eo
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXL_TF3dqBRSEhUKnnjHkkX3NJMljQCyneEiI2P5Xq-N4Xo0oVmbHLvxWdkHtBLdaqhGKuRseJbyxVbN6HijD_ofkcw6GFRsb0jZGmgOZe6eShfRDThoCdyAdeuEFf7F_KRQ4_ZcSybuSre_IEoXJP4ykoZ-JU
        - kind: bookmark
          row_index: 47
          has_previous: true
          token: BKsXU1NIN7mDwDPnZVaphTFZEyrjoNtoe6CxFPzHArAjx5MkKaeLIPKyHpkHHrWL32TlbRVH9XsSZGcrGCuCmQw9J2AYfcn2lQo-eQEv1FF1KaBjIyl7KNqDenkpWaS9LVvDWH332OdnppiDxE8KdyRLIQCg18Iewv0klNlZT8A9VqvtNL8POHHU3n-p7kYkzubgcLXKBq5uZOFZwumdYm-M_je7UlO4Ihb6ZoYpgxFlAeJq6FNcILG2kcKfmSXf4xlRhMllIxjmEItT
        - kind: previous
          row_index: 43
          has_previous: true
          token: BKsX8fEqdDO2P2_j3kYFH9aeu0H9LgdWos0q__N1BLKPYchfy9LAKqhoIVR59rQSOx2QWiAMM9L-gKw5N2R8ueLrWib06GI9nV3FKZIxYg0E-AE07RSxbquohLl3LsqsTq8aLkd_z1Lz0um0Eyn-0T4
        - kind: next
          row_index: 99
          has_previous: true
          token: BKsXVs-52XhOaDXh52AoXF7SVyOX9rqCNzJc_ne5Pr9XAmYBBtscgcVvhol6lo-Da21RkFTdzV5AEMu3oCne3mnaD6z5w8f_oYTl_165KDApbEceVRYdNfCxA0kp0Wmti6aa2WqhXjLITevkdl2QPgmc-uuR
        - kind: start_time bookmark
          row_index: 119
          has_previous: true
          token: BKsXID7IBaYmip720rDvbgJGTeg6ElfjGT0zZ3c3F-uCUDuYDipjTrXSCgwOjay13vqYmzhhgHGwTcIzpOEhlScsEbq_ycBcarPklpBno7H49Ir5SDVOqd93v4APAGPNTo0i7-4dkErJuWJzy6eQg5h1mUvhF21otGVbIs1hsJqf5LL252gzxcrvbo_RSSHqDhgrZapem1WrScMRRUOKQWClR6lokegsqy9KZg
        - kind: start_time previous
          row_index: 115
          has_previous: true
          token: BKsXwYbzHKCme_sNn8a4i9NYzIkOq7i_OxIKJvFeOCoRuVjn1eyZtuwmSm4lOF64DFIkcS6hxukU_Gmj6J-Aj4QSNqVLXs7G2In-IPQQ_T5DXQJ9qfE4IqY6nKNxdsAVIB6fwzQjsWYTK-fjFwQJCAc8
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP5jaw2qHD2PfeoD49hKoIhnMBD9eK8aM8qgh3HxA3eNxQNzdq1QXxkwLLxFRoQm4aW6lMM4F7dLLAwNRDcF1fEko_iZLYEnrCdpDL3rdyy0eN8bONJ_3y98-0GLJSEVHQeqXOyDysm8EkBTS9Kz7SdRN5vUW5zUqIz9HjcUIQe-MsquOkOPeZS3pPL2wCF2Lf1rhBIOTFhN0kk-3lkfDrlSNlIVmN17ax6Cmn99SP0YemQ4yMmIaN9eyikuaTeFXGYh_WYGky0Oc51HEO3CyHT1a4EWa4TX6H58vCo4-zvR_ydSqSFPhEUsBQigAj0JNPlb3sLyvYA6tfzGBrJ-Vg4HkhE4OYSAi_ycwpJBHfJ72eNPJmUrEqttgNA_372DOXAyhL--5Rs9ISQkk4rHuIgmRiSSws1LpUB_2plMqXFvgLvXiVkh2YB0KHuTpSqhmFmMIp72HquRmqTISyz1kyG1JyBP72WeWLPoxbeAL5idCIUUP6luiekPu2wltk_kkXiPDxrAJp1LDIR2sMVUmMLiCsiGatSAjFI-bJ02HgrD-lw9po8Pd7YCM2EkhU9rbY2i5ziHKgRAVZgm31j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cCugxDI-Ap6JdjoQH5TpKjfT00ipKoWFgNg24Qk3gS1Hr6qgHBW-Slp7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8qd7sYyuRcC2rQZgohRGj14kU9eRn_dXACn9O6pZ-jR2dft9CZjN5OKYPCPIvxAw-xB49_oxn1zJHJUnkbuXWNDZbg6LwsVLMmgMMGULj8QpKegu4m2WgJcGZ5G9JMqLzAAuKDlr-U4GPsnGfzhnKQ6HN1hLhV0tp7UAepaPmwkUPCbuHsvi8ZsLqFFMXztHd4ietaM2K-KGO_77SgUBmtWgPs8uRfE14qXN9KwntbWgKhf9ogben6Z5IQBG2jnA9E0nfDhhAcF81r_CeC41ZjgxBRzMrIGEd6ecfit3W4kopCZi5Jxw89v__vGx1FhntgVpoLtwNIXx7HlTXKaqPZm7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: BKsXe7JqVGN3LT2bWLySJFqBDaY1tKy0YVGovc7Km3u6un1lD-BcGViOHDKcBDpTKh3tn3kN-n5FXS8HbqnqmI9j-xbbanGgTrChE6TL4parmgTHXB6_HRczouWKwrCLMhLu6_w953VrS8yPrX2gq7njCahXayTs68szS1BlcDRXBtGkSf9_EWvGrD3PvAiUtHdwKnvKp9LpKXUUzhMIEkYbdrfPj4rC
        - kind: bookmark
          row_index: 246
          token: BKsXgbGgKGY-Ke_-NTe7N-qCZjuE6RBhy1TP_ze-W9jDguvBfkJboVMMcOtu86zQQeyNWFcHBeagcTXMMr_7yL2D4rTIbMX_UA5t19CZ2wSIJtKnVxDcKL4YBBDsykVG6ZfrvbJkQgEixVlZ1QdcyGOMCq9R3UXc3_i1WcXxrxeQGx2E6Uf5XgNmozgkxrvE1e9yZd8P9bbYg9E2PrBqBSzboM7eMVYwej9eyDKIOOnNa3S1-ZjKS_uffAywLQpXHZ_jhzG64e1Up4AVq45WQrdEE_nKruLhkQyyo-kvohOGE4RTywPl9Fxm8TFyV4Y
        - kind: next
          row_index: 513
          token: BKsX5MyaWE1sD0fJjXDy8pMG8bkPY3CRZjJy1h2bB-W7r1s9kNONyKaud0lkSYk2tb7rl_GF2AbsCd__z3qYXXUtQSSKszYZa4ajJdfMZrFZRkcsUIb01BuSdBEnBMvfDIJmj0z7aRXwtFLooXytg603v5eM1cpjlR1GFUC1Tc4d1s8pJs5HKaxqsSJRVxmQn2xiWbzU0_RqQ6XPlA
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXWCQFp50tMYGKUbQUt-vJPYE4CdfPDa6rWHkNz3PI2RjL54JdA055_uNFrNfRlwjy9BLrOaPAR3ZwQdMAG_c8382YFPeOytb7LLR5wWt4aHzxOkq6xrNI5bYHqG4UoQG65Q3pf8CQ13-lCIJ58Ccz5nxygSm7-VtGG2rrR5tPprQaHwpL-z4aCngUXMpV7XuM9mc11k0su4XI-lEnPr_LHUeXzikoZzmr5Zk8rTmWmHoOlBR-OVnblfIs
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BKsXf5YjmawVWrI5i056bAbB7UNgqY5dyobLF25sctNbHzHXZnI6xyvdmGdmrmiuyRxR9hwEF60VectoVOD8RoN6N1cKHtCGxEmhv8d5EoY0x8vb96q2opr5ZYDCRIGpxYGOAC_SQ1V2iNKRa3Xeg7i-Uk-mPPSw0kKgaOM-VhqD_kzJuPMuuK6kmkAWkp7D6rP5n9EOIaTw-ktn-ZhuTYs3beSZ9iFQZct6svbxAljOO1Bg51YrBOn1dCEBCiKQLApco1riZ6wz_lpEDepiVGzZrVamqM-xx9uE7hfN6jjuxrbt6iX_6ccw32wU8jVmBnULZ4PuAX0tiaXG37WP9jP5dPCpoVlNiP5vvbIW724vXjt0Kg6MUSh_pcVwXP1us2zja7G48YsxNON9MX6RxGV5DicKQII
        - kind: previous
          row_index: 242
          has_previous: true
          token: BKsXlWcqhFgLKH_qHtfFOlAm8gjWuSTOq41AOJW84wiCLq5UJ3aIW0Qa4pF8CeTlQ9kVqc0_k8IN_XfwdGMFT8ex0KIxBGpra4H2-uSwsLwhh6h_P2mLoYsfi9EWOWSxHyll5DwU3fIkKLwzp5T5r72iX_rz6kj1GPGhrUiEtBBP0nAC4bIOnI42CD7e7fRw3YdMOvjYm2QOR-6pWWQWVlShP_cNxA585cIDzxq4uw
        - kind: next
          row_index: 513
          has_previous: true
          token: BKsXrUPTz4oSiS4sTckz2lc1G1fOAuu8t5T21mAKHpTiwn2K-nfQF5coRB2SD1-5Qx3LSK8SDoZ-vY0Cvh3YhDIyYL5m7XhwKiK6Aqx4FZ4m1uiSiqznVvIrRjLdHgFEexUKLHhIFMvVJk8AQ8DksOmtDR6nNdKQZRXUm0oNS4dZ8ejrpHdCdikGQV9oeXsDmckj1iGLZw_5b2tLaOLBvjBAygB7WDd6oK62vZewi0w6numzYi6EJJ1GQxTEG6X5XgtkMA
        - kind: start_time bookmark
          row_index: 606
          has_previous: true
          token: BKsXJNrdOxn1fbXwGzzGPIB2JCQlHKOiY-rVfgTkRDGCUVPnl54kdM6z-0DKp1ADbPcBRNOBcMYDVg80oEcoi6vZIPNeSZ558SnoP72uV0OZKWckbUEGHetL9bFNfm50saFN53x29cJr1bEs0GopY3lFEXirIMlRgCmc_EI9I_M5Cm0OWWF3Y2ZVJVcNJ8vOszTZZLlNTCyA0q3zkWjodGuIcRkJGe3KNoL7VyuoRW4vFmUwX6Hij5bQwDp5BCMJbI5BMmHHQcyk8EZn8N2KIH75s1jtvvShFWJi38-mPrBKSHXl7BjkOATkbTvSHVfl65XNaTNxNeW-Brfv37GKHJIgAuPMpbMoY_zh5x4wKN9e-oi7i21jBT9pNtCEirE1aV3WmUr9G_s5Jw
        - kind: start_time previous
          row_index: 602
          has_previous: true
          token: BKsX6yJlksNcDeOlYwOUPBSognku_tIp5tPlzSEKKSThYOfS08G9gkuw7cXOKmZ4OBvJTv2wgWIbPdwZyCnqhntKh4f2g3JBK-c1-GR-5BEKb6lAgU8PFHWpVgaMwW-tAY8Lga78_WwKCqBJAQ7eXGZyKD7bTupyXn7UaQkBcq9Kdo0krzIZUKM3bY7bqZDYfWhYfnLJ6F6gfBltQroeWv9SHBn52PXpi7tNekSyeMg
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXeY4iT4SXUYsNT--BKzjhNhRm7kGuWcGxllpUfTssQ3LiXplcNi5P1Pd7dJUyVFSkHHtSvf7OVgZJOvf-PFYpoReLcbXD5Bj2cM77vPxjdfNl1LMbsMmdz3W6nevwaaLXvUACQLRn0u7JnEHlafCRb0gclDO5XsaBS7jUD6XsF-uyZdtT39bfVr3SpwYhcJRjZ5B_GQMnZgeXHFsX1MX9f7iP2ekF1vw3xt_HUUhi8xFUZ-NvHgebjTXjkw
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BKsXx1ms8MW21MtIJqYLFw_y2B98MutcMvWsRzv_Q8BoVTpkAKw3N__CFrPV9ojIjKitHy_q4ltou9TTClQebKSrIMX9UCZ6r_tfjvUk905Urv7vixlUM-9xVeVo-wECYEXpyxxqq2K7ikliaM3q4okVU23LpH7i0vaTSni7U8M8B3yOMZzDpmop2ONRhuiA8O-aNBvQHX8mxSfxCQZKM7FqZHJEEBruCDyXm17Q930gy0XzzyBYk2HJ_7t_LVlcQ2T0DX8prTjwqm4m5ZKpvTKfnaU8WCyE1aEADUGiPkE-eJjfUbu1uPdWKftyyTZhF82PX6zuiPsuNUPeZDN7yxEUPRdvC82_Ub6dyHuaV9BshMnMHYFMpZS12NL3J7GLgHb2jl64NngCbYKrThUaAnrKz-3NH4Q
        - kind: previous
          row_index: 242
          has_previous: true
          token: BKsX9veFUTayKZKs8qJgvnR8pA9Xnb9F7RTGtv0JGIRMuIuTlTayaCeDySAHnJ6fUPbjp3OtPqeDvzhQVVLjDo9WDlHFoUY6zdOr-3TFofl05izYDnXDbaiRTTfVlxvmzQJfdFbP27Pg2UCj-LIlQJGdNYJ7Kb_kj_aFziSLXQygYRNzkiRadoUVNnhxPkLpOsf14I9wv9vwcRrVDOCzYpVu7lkBA8L6aJF1
        - kind: next
          row_index: 513
          has_previous: true
          token: BKsXb6LZ_U7HiNztFNKA0VTqWClIv3s7H3FlMo6MSZ921Q4R7tG4IwqnbjxPgMlafLDdOgEGUUWYvQxU3jFSulU7BoIs8ywM62AYEGb3-_9oHM8K9ER7a-4r5jQF2el45PDEtQkGNTjyfIGgRXNDpayuIQMD3f6OjfyvfLWj0qwUAGQsLI8aMtyhIew8Ten9UsFkcEoXjvgFLqU0-Pyl2V0PRjJrwGJaZZo4NsgyJES5Xe9zMWsf-5lsez4VTZuZZamx
        - kind: start_time bookmark
          row_index: 10
          has_previous: true
          token: BKsX0P14uG7J9SDlXh6kyyWpLzd0cEu91pazg5qu0Kq27xE60tee8j36p9NO_B1Xfw6WSe9UmCNoQdwdRQI7At3DHwY0vkfOweFko1CJr1eNvP66uSIjaHfCX20U7iV80bTHLBp8RVls2Y-mVMaFQGoGfObJR_crdIaP3Fb2EiZjt8WFqpkpg4Y5BY1vxG3ECyBn3AZjXngpD510_yIkCE3UdZ772ZXqxM8DdUe-4BMIpci8NEUHdIziAwc6VdYu-PQpQ7XYXl4sB5AI9vOl1Kk5a9p2bEdAB4tr2dO0z3zmHGl5lYuvnqZfxnVlAvT-zNi1lsSFiW_ekCuJ6pwbeo3rqBH6MM6YHuBCND9baZWWmC8X9M3OLI7scpGnW8cZ6eUV_6rb0IStc-U99klg
        - kind: start_time previous
          row_index: 6
          has_previous: true
          token: BKsXFd1N_V-L_-qCOXp0aA9-5hev6_Rpcfnz6xKz6QQfsXnn9KsUmIQN3EcYHUSEz_5zSnwbeShpycEOjvVOHSo9CYbP2ZoOj84jSCiC2qtwbrjD9hFLGgKRto1sXWoHpAd5qbVYXY6tWZ9D902ve2zl28t7UnH-DSwwYRtX2ChTzn10VlXFefCEZwFDcw3L8DnNCkLdDOOsUsy9I4F2zqUy98LpQCzayckGE7Ny
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: bookmark
          row_index: 0
          token: BKsX02K4-sS0htJXy8wQk8oI9tVZbzHS7010skP2vqUGuwYsbhlTDP5SKdqDEabfDJiznQeWEQvHMegBzgk2mAgTxbRO93ogORAhwI2EVQ981qzWFDdgCx9vR4xXQBwsve1TcVXQAcP9cS_cTxPCAqd3-aDQRfrZoUj8d9U7QoPECi1qJGZdBIbzlz-5LD9kl20Ox3wlWC8KVuQefWHHhmc-UGOMdY9rXAaOBImklUjp7jjLLuluuGcyr_90z6jGoec
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BKsXw5Ossuf7EbnlRf7WVJv3PAl0_WJ-vzpMlh0cAk3kRcZz5Df1roWN9vdC1JbJN92Jxa5oy6b3LNaiYboWF0z22ialeRtbtz5OXa0mhC_VNjAF_6im10GTzLC9nZ8-36m84qn-DlDTskt4zCCqmWalvrMIdimis9Zhp7VpnOD4ifSNs7zAV3I36Oo76ncQCury7IAG-MfsWKN6CNfFFPzvHX1D7DQ1Zvt5QlBdEqyvCoFcEUS6WhgxENJ_2h60UbpYB9TtPsRaPXDvlw
        - kind: start_time previous
          row_index: 0
          token: BKsX2upPNfa0vL-lJUHwxTd5JnRBu5frOJCToymsUx_DuEqNhfUmFbfKKV_1vssBDBExd-4j3JwoLCdKAWNZtJ2JZPNLDE1UGwUxcdJb3V_AGJ8V2WVnI49a5dMA2CemwR9ziF8pQoQDTYG4SklzCnM
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPaeWIFMW5X8g4L3UaEpff6WoaNRaXcebrNcIrU-B5108GGMBwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: BKsXawMtCJqnuTwBMqrvfkIVLR_fNo4vkUP1KuIw8KblVCHa36CTlqmq48O2QrrlGiuh47yG3A5ia3kQbqabiEXg52aPh0Ua9gkYQRzuifsAj2RVWlb2Agb4HsuRqYdxGfi1OArCX0-WAth6IYi1CrIdJ3BMPL4w3iP_fucu-kVIAoY7odmUyR6ieR4HGZg4B2lA4JRZdjY0FacUqVbV0uaO1wR61EkXgp1z1w
        - kind: bookmark
          row_index: 10
          token: BKsXTV6H-PrF5eTJ-qnNeOg9YuIIhgs7SyMTPtwwhMrk10zdQZ71-Y-1zDO5qNgmzRjCaflBgkKN8AYs7PzZ1owmBjKwz3M78HZU88vn2nnVFxYeEq7KXN0dZt9arxuft31_PCstHKySKn8m1BZ9gsozC52b1ZKPvN4zSBTrDEDXSTVOn342LQ2j3E4dHz9zbl3Tlkc2fyLulld5arzZlLiyN43wygaIUHpUD1ePBIi44qpqkTSyCHM50P87ZfS1DyWTD2IhKvxGSaoCHO1Zu300PVY3yGUCRQBJutNF7GHWSzkSMLAawV1TpobaH_YhmazrWKHxJjArsHLwU78udszyptLdBZanoVVJ9hNBI5Wg
        - kind: next
          row_index: 22
          token: BKsXH2RL66k592ni3bdytqDuf3218o47zeyaCidUAuvSqa8fLg6eNo5x4PQr6w3TuauymzCxPSEhVBDrUKhx_Rs9HhIL1UkBSQlgDV5Mo6-W2Vr-ehjv88akxqJPszehPqplM-2f0ztzeMiX5A43M-HRJvYctky19uA_EkrSjDo1CIaV76wVOMkV7B-91wgwcL1tNXRpUdIz-KPf6TH1HL-BjRaSI_zjDTeEKL0
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsX_Bg1VSjQ_IvkkfpWreGTKAtigMmGH7XXcB2ukgjZHdM0RfOEkXuU-Wf9-lLYr-XEp_-pTysEBVKGAxWZSYsMwFJ6NLnYVDFqFja2SBei43f-z4pBAwShRnU8M7koqo6XM2_ToMYWzaFV7FvCm3Kt9h8fXlFzvNu-ZzZuJEAEcgjgLMEg1ywHcBm_cuAiyInr7_7LPo-KmFl9WG4UHz5ynIz5l8ojqcbdG5rJTjLEDSCgL74zX-Euyacw920-mQ
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BKsXSe9gim1UEz-DflFDb34GaGVyRNhGftPYescZRDBXg82ny36mAK2H23GfQvXj-IfrwGKJijj277Zcp0ZOXLNd-JOEP_a_aNcjiZVvQbgUuX3HxpfiTMuNR7NNgKQBPvgdAOuV7sm7SbytOteVbkuVm3q_EQhvMOHbxukFwvNwe93zXaM2TiTBOOBhLBSaDBcVfu2CMX8QIwu2ZToNpRlDlASgfk5OW2wXq-w1mMSHEkOJwiI8L0PnxeoXwbKIfZSigHfwva0M9nG2jFnjff3BiLYwppckyVjiqJikiRIr3_Rhzenx2J7CdpPHOe9KoXPrxMsUWU6ROjgsA2kVO8UR31N22a0dMHctjqvrg-MEH6ZZmAYTJDrQgJh06KkEWyiUGX9GmSC88iBV1jzg2qn-K0mTKUFloedePVv2DI4
        - kind: previous
          row_index: 6
          has_previous: true
          token: BKsXTGgu6Hj6kfHJCLKx0hY9_OGZvNQYiM7seW-onYWAqOrH2vdBaFdB9hxFLf-x_GZFvGRPqi5Z0KR2__Wfwbsocc0CINaZ3zK7aWVlRJT0Zgmti1ZFy4UN_8W-uRdy7m7X-k_OA6a1pHE-8afR5Vor3tLdY8WA00hA4W1i7AhStMCyAMVYNiseYyctS0jB1RKpNjL0HtuTFJIedUdma6yXz7PZ2xRp
        - kind: next
          row_index: 22
          has_previous: true
          token: BKsXx7O0F3msGttY7V8WtH0ymyZk1vJEtirNtpneumoZkLn5YLbHSXdeio-zsNJ0gk9SjnyxAl8OnWDAC-Zu7DXmcZkqsWUI1wO3Dp77h_X0lING3Bzy6KbJ-AbIHT4HuNvW8a20oiBSr-b5ofuOVd6fQHrX5mHyrQPdi8PB2kYkl165-5y1y7YE6ONxLkoRT0NtqzaAc6JndkGeea9ItFSwfUIYSiXmMq0xX5abILs_DfKkfDd-EIxRqk_nbjyMjRA
        - kind: start_time bookmark
          row_index: 27
          has_previous: true
          token: BKsXDyMv8B5Z1v_41uj5_uaCt4P9Qxmsf3fnmEgqHy6JP6-XoSopuDalxFj1JcFO9oTyooQVH9VN9gXNekY4VpiydeUAy-PvMj809_bxt9I4wIwTN9_BpWGUHG7SQ3XaHjLq0Z9uDPUuHm4aaeqkgRxJrdlhA0jWP-6RArwLd1I7u9sYGmXesiJMeqBAery9Xd6-bbd48WdC2p5czBkfl0mJgXd2yKJazXwT3oHOCm46P5EF25SjbQOy0oTWvuYRqN-fYzSJSl7qcy8zXya2DTm_4bQ301d5c34cvma9YT7vqFsfWst6L7__u_5I-P162ZXWAvJJItLQzwZgxKhVwTdjXsiGULDYE9NCOOv6r_CL
        - kind: start_time previous
          row_index: 23
          has_previous: true
          token: BKsXDYMTTlK-TOw1pOAvw_kcL-c05DctAmG1JpPvFc_G6iiSfSYBcz7Nm5N6-gngfLjWjVBrdeyzdcvJ9NSpvDjKNBeiJM-eVORfNJs0psJunRwSs7JQyz8ZoA-Vr5SbjP88YxyDvz01D2TZ8d-jNeoRcmKSRaLSUbL6lE7gEeS8vys1j4vFL2hDMPTUrtmqwICHMZyFOp9eNhuPNKLH0N5uv_mVB4dXFRxbhnUNIUc
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXecBclm4Zl9tifRBYjOv_drHXXEtTSi0HGlMsKJx32PAkD238OdFT7JiA08XB3QoATe8sku1wVpVvMl0pBx_g5M2zXSVu7ZpM7zYZJBgOS14X8iaWzeKkA-ePVeNMN5NFvmx_se_yTD4NKiqMF-JZUGhZoH7vdB4TMKagbtNoeiU-yYX0zHhjQYFkJRdqsZ0saWU98rp7_yHTGZZ_N4xG5nJpdyMM55cJXJSMXDR-Wd-0U5y5QOcAVkNwaYGAiw
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BKsX3tYrt-57gPI5dVvJuVNUGZ6NAZ4H8g2JyZWaQJB99L019gAK4AnuMjIggrS-V2C3S5h314OnYJ_BKQzXLpZsElJ8XZ3F9a7M77W_5os6xCUI_wviFxYnoT8mKb5MW8r6fw8gCm2pD_U0PBmoZ3jbA_ZiRmgpK8lrAB2z1R9fVQ6SU1_xW42S6BMl93GQ9yyS5sAeRrBGFI4VzhzEwhRq1siA1xGgdGpEWLfJVg5EmXM1jsZ_ucVzyWtArUZMaFUeZIcP_5jVYCS41biHEBRHa7k02SrWj_hrlzh3MmXmDgtwU7JnEXucVlcpWrXkwqZM4Y-s3Z_ILm4q8henHrmcqhewqdUg1HpSAJ1dOt9xaO3eFmav284TF2GWlkgRQ9KJ72uvdMNGgd0iSXjao24V6bW7I96wuWez8Oi6wkA3
        - kind: previous
          row_index: 6
          has_previous: true
          token: BKsXW93w2ZcuXMcgbbFo84psqj7lkgkdvRhfoFY6TdIawnxVMvmYJhUXN1guWEeq8HKAh5X8gpID7Y5ao-RFewIKpQhmEabb1lfjZZ_J_LjLVIQO7ctxVoz2yYOPqU5lw3R-jrzJMsKKQUj4Jx9B0wqK0qVguEAUu2RMcCU0HLFw3-ccjGg58C4Ex4YbYLoMu__2EKNN5k94mjxQvSJKRamnTsAjoxbqkp0I
        - kind: next
          row_index: 22
          has_previous: true
          token: BKsXKPFyhMAlwHdaKcti9CEQpuj1z3SQQVrqocRMe9aChB19rXORuGmKuWdvb3GDG_jfh3rsitoNSyhdC1B8bWSF1AGBK6XJAWeS99xpT4s5tqQ2VrGZEFEN0z45b23V3iol6DglcBC-Jw9JAQodlKjqCtfF8QYjTHRu7ASZGGkvWuRxTiTLWhu9faXUfdMVBl9kSQyk2x-SlCuw1YOEzGobrTwzvmeWznM-9M-dQwClKzxBvIJoJSlv0RqMBrKNRcNI2d0
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BKsXTfRz5yR-PtKL1QPJm_q3vIT7mIbX-rbCqyGYSImjkcz3qrEToFPbrWm_pgP8ijEmcmZoSoCinbZWvd2TDWx7fMJTAuBeOOzIdUqwSS3mB35saHrvWPpyTmpo30qSad0fAfhO7YvUw5g3VRG4N9AuHauxjKLTjxz6IHVhw6nZud80hCULi41WJm5mq4akLbCfLPSsvo8JKGK-TU2pE06eL_QWyFKhuauuwRkFsP6IEn_22q4oxJ_2-BNqlVn8dFlrTGbcbW14DVt97Vh5njwWTHkcTs7EgZwDZt3e63Bemv7AROJawlwnnE55WFbOXTo7et5csbOtuhyzxR2BDlufDQ2aD1jim9T6svmN11NzoXtIvWC0YYzfOUVKUzgA2rv0Ad12cNKPla9OKLt1rw5P
        - kind: start_time previous
          row_index: 0
          token: BKsXyEtN3q3840ik0RjyUPCFjuHZGE2TEU00YAbcApTUcGgO-R9tARqICpaGrGvr15IIhdJAvB2Jvnm96wWnRE3JRLtGTv9vI7xRW5lkoNPSIYZhyt1zzIRemchiiJPmeifRSfS0g23NonBeUTRtgo60zyWGWb7I8nUz_H65WInWOffRy7DlyzIaqg3j-45rltc-Orq2Pd_Xhekte7TObXGJLGdy7eqlSuz3Z-tv
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsX46c1-tTPdrHXkyB2I-S0HqwjI8hlN8IHUcQE4OHtwE6RJdf_1w4jMAAxmsO1pyUkplnOqujOU9QQitDvvscP0-DcOWHN2BBBSc08kzEasjDMGE51OW_U2ybMPWoAiYP8lOhGnNot7vo0pij6W7NH
        - kind: bookmark
          row_index: 53
          has_previous: true
          token: BKsXyFDE_BmGEj2_oZO0Vt3g6fFwujMzi6hPDcNDQ9E9lHeSdcBghL1dgnpbi5Lh2wjTPjINbhdPsCZ5hIgVtWoXNg2dIba9izRnoyoYkCMgHH54v5pgXrOL_VQdEjxCCaUVRlCNDHwEWrApmrUFLkxF3S052MMEfhCknS5v-ENbEjOOKK-7HSpf5z4HeyJLguRgAC6Q7Avji-bkKEZ8CzRB7XLkijdDGqNFhY8I-C81cw8hIJOuFHA
        - kind: previous
          row_index: 49
          has_previous: true
          token: BKsXZyb1f0X_eS8k-ow6jcECM6jlwdXCOaBDqjQ_o9Twklwwhm3b4eGp7yi24t9-TWs2FSmJfjG9wXjipz-RgIKfq8rVGwA7EFr5ySbL_6bz1GmeuHyXs5HAYzgxy9Wm9aeB5R_Nv1Xq9ieFo5trzA
        - kind: next
          row_index: 110
          has_previous: true
          token: BKsXJed85C14nsqw_FUepbU8NNkdtus0tRn7YNWG-dEEd5ZcgHYsJFFJw47Qf7hOzs_eRXM-v3GzUQ5LSlj1bKc4IrG5m-JmabPqzc9jKopqeRn9CzJf3brc8BLS48MazXteh2XvzX1KOE4o-bXXMBeB3jo
        - kind: start_time bookmark
          row_index: 127
          has_previous: true
          token: BKsXBsc48EDej2Eug_Uq-vMkQ9HsGRBIB_pDGXLmcsrAL0B_VoO69mp5QLn-WQ_vHBy43asMC3BCVFfEREGMw35GhuAcrdbw9uLWQh403rkfCdunQJHtLLig0SO6jluTSFM4cfjVonk5t_iZlA
        - kind: start_time previous
          row_index: 123
          has_previous: true
          token: BKsX32GY0TN6VSb5XaU3qioSmdMxenhecx1lzhfY61cesUPoQC7Wc45gmebZ3AaSGWnpXigwLYb-kS9RzxyZLrm68SbfdqWp1kmRaw3SZiaNoK-x9NWhEwKZGNvMjaHZIpfW144GeOlQj2a3B1RCNsY
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkDgqDhU3HRfXGGbXA3Msgx14H3WfNHojG7-my2LGDV5bb8KclRnVGg5L5YTQPBChSM3SWfJnGE0HbTWrlsI5Jk4rHCg_95Bnpe-VakJByKiwpyHQqWfgKp80-WL_4fcoYHpjHfegKHZPmZzQygKlN8aIxfRtg6Utja1OSFU9VfN0j1vCWMJd9O8JNw6QCWumxcQYXkMZHB6hSSvXnN-_XxcXypkSESlUkKLZqyK8lbGnJFNMAWqr7OqSTfMIsyYjLO0TmipH2oMdQi7sKsmQPQnXpXmUAArzG16LV6RrOlX-S3H826-YA7OOebw-nBNVhtNo5fIIupxRMSk_KYwL38tMLDNYw-tGi_Uf8SJJ7kvCHANcXYTQv1OOpLQHNtY59yg9u1sI1g3lqkTG0v7gubj5Lk6GQPcctFoQRHdx5mcoISgf1bRB8zILzgOoQgwIB2oHKNPCZwi952Dtl_xzV3QuqEjMjonQmSjexuBOrndSDErX5N0K0DF-G2j5NQYbtUjERGfWxzT8yJGC285dOPcKbyEBsvQ2ocwO7cH1uZJmPkth3qgmbNex6nIfoKTKYmTO_LlhRh3f7Rxb8BllPLtVCAtOfyA_145r7Q_rq0OLlL8Hm9mw78yzYc-1SbVvCNLkaunv3mh2SRep8CB_Itaqu6_zoWUiItTeF1H9VonZ2msH79SKX6bpOqH3oOrlOCkjYpjGcLeb3LDygF8M2BzD4aILlQfHR6xLVKBJsbENq42-iWwCgqQamNU6ABqKHXqse53sqJ7zzBmedW1OyjzjEIiirF8ZTjP2-b4pZzN6kPweo9b48ZxBhOKWAkYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BKsXqn0C58JufjPEklYK4I4dbIexIBljaKLhKjOmf24-3mIsNmSxTzlkFqnbcOJTS1cK0k9RJr5Cn3ggxh05I3Tvo0RnEwhMfndcFdJr1IUqhecKx6GwzleJy1lk4IEk-5qKD91McBPibOpkuoqV5hJaWjVaHK1yuD_K3nm3nkbhedJigI0gnxNZgqi8RY6e5LGwOfh4hrQi1l-DSA
        - kind: bookmark
          row_index: 182
          token: BKsXoDsYe0yI0Ige5pLss5vqbgp8N5L7SbL10tXOQ5PkX6nFCwnrprwzgXUQNTmwCRy2nUQUhBqezlkVpeEuLSDhqua78ka5A8OiirBlq6Qw8Y7DmB9Dx6UYwppP35vEvfizV4t4116ivvoiwg-dWzP70XG8pY4PfdHxTwqd5k8O6Q5o6BhXsClfE_4zlcFf5FflwwWRL28pkQhzANoujZj0DDEe
        - kind: next
          row_index: 380
          token: BKsXLB8zgC3wx5-0VqXwb_vLJjkqoiQi2oz8mwHzQXijirRtFyE3O39C6g66yhc7dTQ1uH7OpWyQn1IGNb16IJsuu_TloXhsRzceQvsOjVAD0oC9fArvpYX_IFbuuE_0MnYRfF5u3Oq94dA4O8-IX_cP6CFFEDbFFSq0Vg25owuAerKcZtZ-l6sR_xxGRWy8dZe4gTOB76p3JqAo9JvmrSx0uJNfOQ
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: BKsX2bdDOIAWLI2HZKDOPeFasbukZmkG14PB9sWFId1BkvmA7OkWx6iBjiy-pcqFQ1Bb1TD35N0fOUZtAu1VEeNUoFaDx8IMgboW2YU17NEvHmEqida39Ag904Rv9WFMDHccNY66l0pmBZNltXkEG19vDhYOECUhvqMo0mK-DcyL_onvU7ta04dBsX-vkdslYT6eV-N2sMuCfsQDbnL4wQPfzAXtFU2K_4v6VQ
        - kind: bookmark
          row_index: 182
          token: BKsXn130LR9R3gDnynThnJg7wu6Wr7Y2ZkzHHbo2ygL0N0bGu85jAsxKD0RuOd0TX35uGFIcKePXJ39gZiII8WrD5bYJFjZwwOidk3gkH5Dsd3JbrzT19WSY43uEgSbIGgBgNqdCMbjS2tF07YHNE2n4RS79nUMuVVvwoGRCj_7CH5SP-4sdMinapaiCogSeTMF5SEn3DqP0mkjPeNTQWK_PBzcvqY9xuk-M-po57vCNsIcxrpIHhSnutw
        - kind: next
          row_index: 380
          token: BKsX9btwuVE09bljkGfzZQoh8Ki1oqbDxCUWPNQ6hQuyi3_cM-IPd5lbFiZrMfNmbpxmcYKX-7tpv7I6R32bNgEa9CVbSi9mKLOboj0hdsctdMqJQWhXTtBP03Y543rPmw0BCrpkb9fwiChM3BVtoRdbRboUD4-eZUQnF7ZISfOqGUuG-6C9FTAdpdzTxUSaIo0SJW7kYl-b_sMqeH8SkElGUop1JDAp26pBkFAKeSC1HCczFJo
        - kind: start_time bookmark
          row_index: 426
          has_previous: true
          token: BKsXc_NSuMVJi5ha_wxTAS9hdsCrYN-fzry6uhy1tVYfmikLR4GraReocsBD0ojhmUiC0I1BSAVjJ0180yyMaEcuYLrZdYmpGNHWZ3wP1R71kUkpvHqOSPUszZiwGs07dhwRfcD_B_DbxT0WCTpSOzNxSykIqhugcsCbZAnmjmGQz051-txc0uO2cOIQNIY6AJP9OVHLU0I9nxB2Z4k
        - kind: start_time previous
          row_index: 422
          token: BKsXbxEoBI5M2w5OxcYwZOcyIGILUhlMwksapTEWOdPUK4AM-iX6UTExl49u8F_rRft5An3shEeR6lxNMHj_ze6Ld1zonChGyVjiLzfiaobOCAsWSfpBlVN7aU5EJVThNb5WKVyg676eb9rid-KaG4c65XwyKlpX1JpbUU_wkKbBTgCpYLqj9RmqkvlhEhYPH-6erO_NslkDRs3duRCteSjoICL5p40n
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsX6sMws4xaJxGGoombLaAwOSEbU3yhdqkZvG4TOpET5JhH2muVM1hDiUL3lWPzdjrBw1SiW_B6uNchCkhaKXIIO5_ywyWW9UO0SAg0DBR52krM7DCIxVlXc2R_DY22YHEJjfvzuuWMRscnoNCWJQqgdQoEMpAVrXe8l-vaeeb82iocT6E4canbMQqBEtjtZ3Si4KGGSBsii0bIPiLri5EfscrH4Yzavw
        - kind: bookmark
          row_index: 182
          token: BKsXZ26XnmryzqtByIl-kOyyFgHMvbIPi2Ng3to_XiZwzBL3ossF7A0O5Z5oPNQJVR99qEDXCFrq0JIEmjyvJpQBvab3XwUflEcPZtOVlI9wYZUnQrROBB8ClG2VUQu5KvnLnKlGYIwUzOeBJNvl38GPBYrptvP-kxtvZwWu1rfPsqy27GMz4RuzwyvvLzXRw9fizsBTzfdWUGoZleVV36D3TwzbJrI3xMZH6-5GZZVthojAr2wH26JydV180kc
        - kind: next
          row_index: 380
          token: BKsXhFpkwqOyo8sMQqOBbji4kl-TnSyk9PhnuPIyIaCpU26BW_c6pubeM4nwDp4S0AyZ9cu1Isdqk0jN1T3KkojeGzETW6iJ9rEtDxlV54lpTJbApXGsKgiG167vUCrclPNrXLafZvs5GKdniSJnQ0LDtMb41cSCA50UALNW2rFA8iF3fFn7RD_bJORkp5NhTOWRzsyKRASUom5rvFYEBG-1EyCDm7v8HvL61tRKQp88Rc-8yXZqUm9ULQ
        - kind: start_time bookmark
          row_index: 30
          token: BKsXcMoPg_dEY1rkaEUTurONkbHP5Q9cZYaYymda3MX6i-EaHwbLzJDEvyySOI8GiQFfGtZOEaxO5VFktn-pSzKYq0Y11BodbBLav0S2F4jaRjPh1cVjQVwSgPH7sWj9k-VqC6k7ATOkn63SDOPZGdy1EgZ6mnd5WF4y7ffPOqUBC9I7Q1MCq_m_50D1N9UYMjdIZMD53Z3Fq_CX2G4
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXHvgdkGeQv76GmnkTwQlqYJCQtiXIoz0DtJ1k_RsDOQZDwk4vsknF7oOcJBPqJ11TC6lvjKvouxeyCx0DyRPrq_QWtWRHhNmQeBiC3ESWo0eOFpVB6KQ0zOY9gJ3T2AzXECunb-tNlUbhbEduYtnz06XWKI-roTk
        - kind: bookmark
          row_index: 52
          has_previous: true
          token: BKsXpDYr1Hnqajyn7JYnJOPOP88EF5UrSWKb182uCEqcUjt23-YNlzB2jzSRVIrf7EwiDflCjqxFfbJ5IcUZKpaC4D67P0JNKUszojjUgHKQjlXfi8hiqxQzSVbzid0fkpJrzFUBdrlZIQYApu4Hqz8LPAPXzWQXIcLSurFP4-nF56iPPlbWnu2B8EaaJy-iWWu-nJQ9qPAFDGrxC74Al_oSnYB3eGVj5Zr-B3MjbEtx1OurzjQLZYB9B019_KL6H6kq_1xNzgka4p8
        - kind: previous
          row_index: 48
          has_previous: true
          token: BKsX-js5dtwrjoBCUJPsc-u20WbUizAuLvI_pENKo92fFLmn10Bh8kX6dFrVV9EAeQYXDZ3rbZmSHZGo-TXFKsoYbzvRmLtOjCHlzwDVreIjRdDMw3eh_0I6srhfGyBzwg1x_TCjqMwuvMLJrPlNpg
        - kind: next
          row_index: 110
          has_previous: true
          token: BKsX7XAFffloHthzJ8FrWUGaOV-x_wpVyIITFkGErFceUbJCxaQPYddVvkkiScAOqvkxTOEszNynXDB_ta0Cb2bEwnAjWCvfWpa9qRsJFtmxSnznEMcxNkzu48kJd6HeubrrEpIIqsRjAwjgdsyAGaEyBmM
        - kind: start_time bookmark
          row_index: 9
          has_previous: true
          token: BKsXC_6FPNQzkEcMiX4xMCHq8zlklKVwFgWT25ipiOLYNtxtZ1BW0toWFVQ6yCNKA2hsLTfNmxBMz9vKeXmtJr0Vccfm64v_OkwrEFL-uRjNVrrV8luAZLqmHyrCEn223AvM5954C6GifSxp3g
        - kind: start_time previous
          row_index: 5
          has_previous: true
          token: BKsXduNu7-Xwk_BsqHnMLZHfooezVERkMfo96C76GhJBBXfOlKkeNMUjilQjShGTNJ-gX5JNLhUe_FOAmt7E7TImyYT103OBhmRNN8ewHNIqX7Nfk9Thk8XMHmxNUvivJKwu3CO2J46rXNJMfd99F_4
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwTylEO4GPznGWS_YkH-OZgXMTjGi9bDZBnfY3O4qv3xsf1POvAY6rKtkgNtyPBZcSKwNwRfChlSYxMfxruchrKQFR2IKIbHY3UVDbXmPcjr2bfa3Ymo0dZ9IS7j0IrrGH30675rXD5VpoQ4K8izV8_2ZzmJq5UfC4a2EFdCEBmLBvjdIWHoakVXGnRrinpaIlqxd--Ju1ROCGwiE6S0v4ahule82VNVe1SxtNGCxaQ4TIPgz9-PtuUwJfI5jM_miYJpSI7v6yHeZQDNlDPzyxmamjVEf-j5YyZD56PQ8UXGV4uU_34THjS0ycKn_hu9z3OjNQeW6YXY9UMV6nqhnhgrJ7kD7bcVLOQ0F8vDXYnqg8LZNOV2artN1bZqchOKGfZyOMl8jcrNPwyMyW7Pg2fYTl9U4fm5NxVxx8_8DyWdVFEEjepyHGO83j5NVvjXYux1eiUtkXgHiI1MLn7OmE4aENOVxwEN5VPjkyVQH1n40KeLu59mq7th-gFYioGaIrU-CVmEjNHLxhDIEIELChzTWCxvH-6dUI25wzCCrQfiVE9ulqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLyH01hIf0OOHSX1mu0TKgVrCCkqNaFfXA9tHcgvQXNjHD2qjGGj5Cjj4tgHrnEsMI2Zn3z5pWo_b9uav9hCdAyucWuC9zFmnlxVdWQN4pb3VktH4yEhR0o9mmnZYqKS
      tokens:
        - kind: next
          row_index: 4
          token: BKsX9zC6FdLU_qnG8DHdKFqR5hCOf8SZQQfPsUBExyr3x6URdHqK4MMavU_QacUq6I-RPZ2wgCLnH9wUeuVtX45MM5e66cGOQX5EOD34J7eI1lf0IlRW_H1MVbqYtaziOjiLny2yWGQmxpfNKBm9ovtLoOGYWjWbMUtc8cRHrbc6bRsf6oJKs5nNtbTVzZ8SuFJjtwSRPPNsrcEH4yAKLOfxoGrkW7czcVqFFXMMjq9tM4rrkik4
        - kind: bookmark
          row_index: 148
          token: BKsX7VQHxhnrNnjtGtETxpTOxD7sEUUYNGGDYePNp04AYy84IZlVKvYj-D2B5aRT4MHeF2pcL2H3k02P5tXJKLolxf8v5Eb7JLtVha1yDdmObqi7ZWbdIdn3FoYGEO8kZ-4qHLxmXEic45qKGRmRhHyL2DkVE59eCuzxA_mHzNmqtNaOJ4DLRXTVtYF5YB5zlRmGgUlVYeAZxSNH_JKCqV6GFeL_lCkG_X309OuYrwIz2nnEkKW1Kpga4khUhNAA_OqOn9ChkeRu5zpS4L59oZBBe6bqrAzrK9HmET1foiffScD-1saj1i3qii7klApOrc9Gj0MOs8ONarmC0ykOlf_ugtEzuo9uElLjsZ1dLdvUDSpxWlsTMnUj-HeCyCGXRsUUdlOJ0miyFPMk-ozn5g
        - kind: next
          row_index: 308
          token: BKsXJ7s43mreVVqPbCr4U2Dq9YNG_jd1EltJ6tdaTqCqETyMwVOhmxd7OVuBMHyJAmuKtsDS6soBGOCy71Ke-krS-jaqWxTRZFDgmiRlEOqcwDmDvNwcNk3QJ5riiKQ2g3_xe15OxnDNQvzS8TLE5LuA_xb5zFJV8j3ZeWW0p7Kjq-7QLBQ7xJ8LDa7xg-nrGO_j7T4FL49iZLo_D7nalgFlwTasRjPsAq5-OYDebeTsV3MorYN_YlI
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          token: BKsXxNOXjaLW5M4Y8i8uDF0M2I1WerbCkferDelX3F8IvWOrLlnK2n-8Y3sSB0UV4wQxRpsoTdTcEVBNmdVxUsNu0czIYpS3BQs9oQCi_vXOX0NuL0cF2QaEpJBcnEDTFfD5NYz5Wp5Y3WjbLplLIMerqmIVBm0IR7vmIw2xMdPCYRiyedqgyZa9LrzW308FE9PWNRXKLPlkzREV6M4IbVaN-wNo-3SYyvJphimfCCe4-StmldZENBhgc_PMLKmE4cK9zEU
        - kind: bookmark
          row_index: 148
          token: BKsXFi32hm7G1llMM3Aah1IWbFqdkINsDUcndoEuL2xwGu5lHoCKXuBwWh4sX8Ipe-86EGOJ84nDKCEYRNon3o4ItwXYzDuFZZgDza0Q3rsMd1c0Yel68Fkf_DlaJhoI7rQXyOmb6AaKSRj_hYMFWl7pRNC7PyPNxX60PquDrt_iCJ0uiWjLjQT486OFcubPIJQ3jWq4VUQHNpoFDJUlQJJcfdAADMsrSd9JnbO0dpKlCprUGqfr8CMHo51YKLbrK7wWOxke5xFRhvUZ_nwoyXDiFpaZkE4l24EuFrbCWchg4xpwD-nBhM8Rkf1xn2d-dHNf0mN0phTANOCuIbbakEKnTVD3LGMPHM1SAD3DIIR684NcRzWEjYkyHwEzJHq05br508bcCwy2hBI68jZHWMgFrMcJdhg5m12vb084VslvP1JJOAFUof9v
        - kind: next
          row_index: 308
          token: BKsXGJHnmZSZogvpxGS_NF781ZT6ZaBAzGSYUhjL1Lj647b6HhHwgHsmHu8-z4QFprhPPF_sZ_TGAkMZZhzMIf0Iu1leZ9GejqazR0Gn9N0_5QP1nNVOKkftg3SwavZak-LCHjO_brwE4cC2ELOO6fcX70BBCqkaknAgXH6jTyvQE_QtTv1_bVTxUUS4J3ms5pIdFhh61KZLHR1bGphU5REdNVvghboGBRwyT2MmXxZQg3jH4z1QHazP2qIKuzyliVvmLus3zHO1FA
        - kind: start_time bookmark
          row_index: 359
          token: BKsXg3iIEnrjP1JgKaqjzojHpcJbrVm9bIwpcl6ouy2odgiXYACGhYcvwdQ33S11rxqEkUGhmB6WYmOOgYhzi677z1NfUOsT4WnvBbE0EMo9MmtsvXZRvqdWic_Yz7Ge1XsbG8BX__jtxmq6KvekPviOjA3QVcCbk9C_FhYpmbob4N13qjgfnK-oA6Gwv73Fup-sOXdYl2QvpQUUi_4H48AyFXlTnyJz1ZA_Cyf3LACyOEOpuX7AVscFVKpBxMcdDFPsCuW3ffIi0zuj36QaXcY6UmcJMTPNIts_1N5ibXb3MqmPfFXCxMqBBEYrNGQvZLHcP4yL7PlyO1PZuD5f7CGYRxY1GW51mAY74Str61fVih9SmCnO6qLeeaBvyhK8AmSmHInAyrCrwjYzgtvNNRWNvw73uVDhM7YEn48q349Rz6gSbwXJ6gepZg
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          token: BKsXf_37jtLz8BZNaxFJONyx6T2VXzWtbDTVjJ50iwAGt6LHL5KACm4WFfXMnnMc5Q8kG7lVCuZUpgPhMSsLvDuprTC2KYG7I_M6GSIMVBcW9Uf4C3L8woNCaDqgS4kaXiLrx-fbcEbG9g5paxaCnEn7Ex1HlncVayBCmKx9584LNxPFSin2Zqm_1RZYfNZT0TrC62acyO9qKlFDzevk4SnfG-TSmVONpVyaZ2lhqdd8PyaFpYD2YFd2cLFiIkQeJCLJ-qpdJ3Nxgc7LjA
        - kind: bookmark
          row_index: 148
          token: BKsXNLNxVMPKONXWcFfLnXYNJ53RcTm08yTPZBNSzWynQtSd8SxpHEsQo_JYscmBjxfpWaPnr6C2Zh-rkn1kyD5pNGbCMuSf3Pq8HA7Du0pyD3jNVAW--eBpsML4jFdV3L51S6wiaABMTie0Lpeh09koE2b46RGCtnFgSVlkEy9JYNBxBbJIBL_UObyXVuCXCAMVYA2UXM18ojrqwGlqkPDLFqCSHrIBX86DNNwsqTs9trKvgeTI81d-HAmHQbM83DLOFpXTYQ2kZ7uw8zucBQsL9q6H2LLnE5FaKsRdSCQsz7FPTWe8-Q5VsB-gGoniPbS2bbBIM2x64Mxw-B4HO3-cc2Z3IQhDZH4CNdku4aLPfNVqNUvTJb_cwFMmPLskcQA-VHrhe_3BxVBGBa0FvF_FEKwxf0hqfWg53tqBz6NKDw
        - kind: next
          row_index: 308
          token: BKsX9tjXo2qrlDzds12J0JMhCYys1OJCxGsrWXulioCDJQDgHgPrgs4zWBDpwjhFJ2rWB128jdGq20adWdsnRpq5rPnAoUEztUym3FeG7-MmRC7M06WM2VdUcyw0U1lv3PTsv8LG_AzRD2-KAHgJY2wk4JIJxUzpJ4bvH0HFbewSiTWfirkn7E_GHjMRsrhTABxB13iqteYwfF9fjv9cn2gwEfbPdS6z_PTZRm2NRTUkPDaFXNqgeevXX6X_j-Q6ValCegNRxqp2Fru1rPY
        - kind: start_time bookmark
          row_index: 11
          token: BKsXWNLTMXtBq-Hc9cBvixtl_HPPqMBWZYfq8BiAq0bFNnlmcPFXk2jCSD-sCwWGCqn_SUufC20rPlbsFiOWK0khCF9Qb3cJenyWzOjDpMw1I8T6aiWRYKOvoPyXPDglNmQ9spQ7mLPobDf2ircbojCh0ff7e4Ml6gwk2ZtD5fH62v-DuFFw2yNeSNTl0tujBX6V_GidkbpjuBNZFFlGGNkVHwL9hjH9TBVm1dwdwxb94pP9gFTxrM1UpWRFncINCjjD-fptpD1P6WhhSbV2OsxjuUvMroMHYttI7hE5pOO2I-29U1FH5d0cVpjbVVh6j6vQLCXa7SHqKapEXGja8tkbgG76jmCpoPu1STCpNN39L7F6qnq96rvym3xx7OIxSh0gGi1M
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: BKsXtU0vqhpkuSUOXArU1QBp0i5Rzx6oVATPszEofsFbp441RD6Eb646Ejaj54rTt7i--hyXp_S5sXgdpd5RN7njdKh_cpcSyeQqcaulDN5JpkkBRLLyqoXxkdMeplGPxLL4KYfnALxWOp3T3OR7eg
        - kind: bookmark
          row_index: 2
          token: BKsXFdTVGB7HUmyMGoAqbB5m5O9C33KOmTLr9nELcVSMcqhWzsoj2DPV_zUhJdczvoP3paI5Whcfd53iRUAILeA2n-Am7IUID5FcSjtLVpl2SAeHl6sfmQR02o8u5Iv4Z5dxSXPOg04Id9Rj2y9vLixRYDoyZ9b1Wxzx3tcIRj7zQvUym_uKCX5o2e7uehZA7abd8qUUNgsPbDhyxtgi3CNBGjZoKBgXvQFt7zpGvSaye-6dKVWwExWY
        - kind: next
          row_index: 5
          token: BKsX7h8GLqG2sjc8gpEdrQZRcwpSJgFIwspwNQJJg-qA4-ntAyqeX_JwBPZIYxXo40913vppY-gOkOMRuxMUjuPZMteNgbSCkG0sHMnxSR6Yd3b7oZz49ttUYGd_DrNFAKoO8J0L6VCpJopQYVEk
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7hht1ljIe-jm3yF0hmhe-OMAtY8z
      tokens:
        - kind: next
          row_index: 4
          token: BKsXgV0vV_LGFrLVaiTsSpsn-HhbDQeWP-EsxfmWvxuG-E0vIphFuz8NeOMSjXEnCascA_KG09MaPFOL-wzIeonl_DyQV4TOkluie8MpIiBuyduffbgiOfwsPbEGmPFSH4Y8nHsIUtqv0md1qESVcqf2X21cPUAvIHVw_aYP_S9JTY7ugnyNKeDCJf7eJCZJe88XrkWKjGu2E2o-7O-HeqZ6hs9ODSUPFu6qPlTFHKSyv6DQWpkCCzE
        - kind: bookmark
          row_index: 5
          token: BKsXp0P-JZm1j5m_wNEo7Dp4nJA3t0fO_TN58gadSnWVh3P8CLAxpXET68eCM6cJMRdlMZIr57DaiGMZRkPg0dma0ICEYX4tZjLAvb6bJJBLDzD6t9iK3LPssDnagDt--xdqM09XDW1uo0ND8bpiddFlaPMOW8OBv9BXKrYTCUmHYSWRm3mkWya8Wne34q9z9TxRQUTlYmvnbKNon2qGD8JBGzW_YcbJuBY6m68eNQxhxYMA8dPPWsufiLVdedGl4NYQT7L4hHH4hNb3i6Xcht6IJ0qez9KdKAP2ZhnPu6sF2830rQfCmcUlaIKfpP5dsiRUTYM6Y5IZCiv-3j78LdM4wwXIe3BAfJqKjbUXKlTtD-cT1V2C-naMcGgAQsMayaUZrTFdPs_WrFCqA550bGwg9tdhZM2v65b_
        - kind: next
          row_index: 11
          token: BKsXNCTCRmfqzCQd2Qx_gZmtIXGSwvknoH2Gxad-GRim3KOJ3VATdz65rpOBFC89Yx0tYDp83GigFLlGUQZzKzbwj3Vton9LQ5xtPQu1MkoPdPfXwLVnvPiqy-DhwfdldBInpn2sjuxlNecYSOGEHLJqmw5WTsXnNlt-XvuOq6cEQoc4bNLH3aHy6P1QDzOtzZL1r3Aoe9Mas4xEl3kJpcdvqGtFJ_hkjr_fBXlqj0lw3lc
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: BKsXenaoF2Yjny1_UabUPg4FPAnWU6jch8SqFKn_v1lfOcUnO1WqJwkFhB2m1j1A76Y-XHNWwDMqIle_P69w9_a9hpUcodCWAtVMRusQbKbPQFir8m4wg9iF7rkmHlOCmYFfqtni8CQlLapj9JTHpxbwh7-sQrpaGPMcpfU7iGOcpN3a0f8CZCpsUdSjxUz_Y6gPNQ8RAKfWlxzzSr1Eihf4107W3p0eA1M5hHZ-W_RfOHyO0Ui_JvOd3LwU6quXRagZzPw3Zsw
        - kind: bookmark
          row_index: 5
          token: BKsXrFts8Dsqa81LOQQ8Pcgz32mR55Pztn0DTtm2iuTwPp4nPe2zPsGYL-kka3anbspbe0yqqNvp3LgrCiAKQtuh8AUl6IFLE6Ym1WXHLNAHx5sVV_EOx7eOft-EwsOCbpBkwki3h_pjtaHrNjVNsDzeDiG3QhgcK0T245uiCsE54EBqoB9C71RpDF4nP5qIBk_Bb8ohenqNns9WZ-V8TSkvzFVcR5hoNl2iUj-USRHrlpC4Hp5f7DHJxA0mQg8LCg4IxuDRAS6feq8lnAnEQ0LUa1ksNPz3Ful-J-RDRKSRqxpd84gmYiPufhAlQPAJ7guUO6-9WhxL9pK0IoO-W19Wi7bGiKkmEYkUkUwrhvHNP5TWj06rzU4E7ItgPqfVw0I5xbyYClvUt0HAPZ_EgMEdST-f2AFK3gOdUi17a1q7qqF3eTE0diE8
        - kind: next
          row_index: 11
          token: BKsXPK9XSLcCZWTsjRzk2QFMwlu2y_bt6ldVKjsV9OBViCbtleaXFI4UejUyO32yTKDvwG9abr9oAX_jOzsabV7zDQvrc4p55uCYkQrEK_g-65HzubnPGuszsui8N2sYSfBcmeu0Z2Xn5zSrulwFeQ7fPlk1wlAWfMhATYnTPUpzZo8rOAtVp6PpToMxgGdEdNb-f7UGPorC59HPXOSG92aHPVhXvG50MX3A2l-C5O_R9yYG4nRAwT9bncJ3116YoDF4JosjqgiIUSeOy_3sUQi-HOX_uiBbIYdTCxZ9dfG5eu3BUqHmDcseP6eFsSu0hzc
        - kind: start_time bookmark
          row_index: 13
          token: BKsX_KZl3p7qQLW78tvOwdH7JKGcCbsBxzVAuZofeUONzElXjJ_9EbINqKB-zY7_fPsbrWqnk2sNhc0bxi2Xhp37C7nFfWBMVZbOJyVwn9H80pv6MaGOYkft4JQd-d7TTZMU-_bUlzAook5PFw_ybsreOW_f4IEe-sQS8jMOfTxQjHR0Uzpo1QnLcQGcX01bKs1IszXbooVAQd76dbrRftohqQeVpMMuUdUv6iI4sxRI4hothqW27bPTrQo0MXBYOsyAj2Jf0SZqldwvYBnzCZI4U1_WBoAQ9Z8dBd27pvZuFOdtPl4YX_3fzSpdL7j1luZTFgOBNCSWVXggIt0GqLtZcPgHRqm7aWP0q0kRfOUNBavzgCvvEfJlBjHcT0l-cSeil4-EMCi-x-_8CKHgLbG1U_7FuW2LpV1NsxiQq_6UbArCy9hwHkNnXvDM6jOeg_fsy6zXhEiSXhtb
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          token: BKsX8BbsmvFXlrFQZTsl_3BZOmJ726PGsGQFc-IKL2mPCzf-6JoNQNGWknODzH411jYg69F10RUhlrr_0r-FoRazfKnmNRckeKjyT3yHKdBrQY7U-9i0brsuRsNNr-Wqu1-5f__lY1ZZfL2CYjOEqJamuq01EauOeEkPV2u-W4sOz0DtThTqdg0d1iYY6n8q9ZhINh_dxXgkkAkaKtmc7K0jlEOfzTdFkexhOKAHl5n3zdtSWY3oBvVw_P0rvkt9G5bsRs4KNxM
        - kind: bookmark
          row_index: 5
          token: BKsX52HM_JkymTjK5b6gcCBDOYXk0oE5T2r6CEmNmOLZbD4VXsxBEoigchN4AuJuEHnk1fu0gBOpNUexR1oPlyS6BuOwd82-mI7Dr5KW1qkvFVYKYa_5cn24mlLpr-VPK3z03_SS4kPDeLj3koudxENJlcIiIC9yYmvJjuLKKVWEN7ciNRxTe61quxqKsm8rqhXUC-0RjB4R4ri7qZQqraFL79wojOWzGPhdiVTJHdPy7--tk3vCvXbyGAiRw42GqAr-P9MzfxLOHe3H8fDsbxFUveHywmy-xdkCZnUW4FMnztb5c6h-qbyPhS910z0oVZbwMnO2MNVl5kFH02WbDqoq4dypLRasj-uvgoj5iaV84hjtPnUvvv28Iskbjiwfk03EKjCnkCqe_xtOTsCjZc8SnyhsaBBfx56ZVd9qPJiEwLimd7vPDtfv45pxQg
        - kind: next
          row_index: 11
          token: BKsXn9U87eovpfIf6anIQYXAaKZrklVBRXYbBE3jTqWeRkLkjIBETTAHMCiyh_LQnrkezUvZb4DgO2oOAiIRbBVurLMBxT_c2e9LQqeTiZxVApTP-hs0O3TExu1OpKV4X_jMi1stKe0XjaXXrpl4LD3HZ7kYLzmZShNDaiVqsrv_u40SGRqnbAWHp3ScNYdKo8NqJ94M2QAJaWTxRLYjeMctZ2h7AxXlCXW49i6TD-IEdehWqY1qn2iSxT-dfbKSbhTW5e6ItZlH7j6jjnNTcKSP6CpunJlqHGfris9244X1I_s4Dc7rB7EhEgQKHBN1XtA
        - kind: start_time bookmark
          row_index: 1
          token: BKsXsfF5km7gegBE_j_bl0yKMSCXraJCQ5O7cyuHGxdC0ayDq8iVLpyk_OsEyDFKsSHtr68HS5WF7M_f-chBQSkOGhFmFcq8k7RXaBWG41fklccR_S14hp1TuIdNhoWEESkKmVOlIQcAQYP3pQfRXf86-yyZE21YfSzSUar8NwjlP9jc4P29K5zRTwcUaFVr5KcaVg6wdT5ZkfBE8G_q-nJeTUy7ufUoDf434SAQefgY8oueZZHmNF8Ic1XWKC0d5GDlc5YwCKHaBKO0v90EGd3Z3Kdottq41tZTmLNjkQhIFAvIAodqErRlpKyALPflv3QhNPt9J_1Yx1GDyg6xAt6Q_XuAn59KlPWw8J_BSS6fG3cn-Eft53rT5swqpf6KkcGbp6v5m4lMkMoD3FCbJg
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXVbiMfNhdOoZHwgZBTz_C6cLNV98iDv2KpEck9EAFL-zeXyJgjXJeS1MuakIn2cXjq951iKB5LaCVJH2XVrYemTyQ-pF3v2VPNN3I1EfW7pd9fAgr-3VtuGywcUDD60Taz69GOIbBQqOcMHfW4cXXFlkA4GMWi9nB
        - kind: bookmark
          row_index: 64
          has_previous: true
          token: BKsXhE0yUFwbl97LzeCiHvR9M5w3a7aIqdrO1nQFvDdGq2Uj4anccnS3glRozDUcS3YXjxnzXybJ8fz1nh87w1_OfXjKy8ZEgoxUCdiVwscwyGtSFn3gb8ZglaAHAowkXBa053flC0nLOjAdMydjw5UEZTWU
        - kind: previous
          row_index: 60
          has_previous: true
          token: BKsXKiQItKM2_zNabc5f_8ppJvtaIszMownzwGsoliHl6No-LdKjth0AHRWuwMQcQ0nH3PUK5et6X3IjiXZnt8wEI7bvpFoOYVdA68Gce8t1to4evdSGfiB7aEocs0eYUPa86-dRPTez-1YhLFxVRy61
        - kind: next
          row_index: 134
          has_previous: true
          token: BKsXKcYxub6CjZMds1iixSjDC6pCG1EWvBQ2gux5ak_Y_OJV7qghAA0z5RgCAcVe1JIJ9hOZrZ8Oo9amTFJVQjWUcb230jg29wveReEj6bEfGykEPYHLu0_gLzb9SDqXA2IOgPVuc6UZJPbAAJrrM4akRqb2
        - kind: start_time bookmark
          row_index: 46
          has_previous: true
          token: BKsXJUxrlKCPLWpMIphvVLY0346bK8KCxotzaeQlUKopcX3PYzhu-__2N7C7pE9jjiOFOiyKHS1MlVXICBsyH1RfjksQiLAjSXt8xnP9SZOovHizOxVBNRH_QNfDNKOhVwKfCsadt7lnXF6mn74p
        - kind: start_time previous
          row_index: 42
          has_previous: true
          token: BKsXWvATwhiftpJwBz5D9EKT2oxJEYyAc-lud1iIUIa11bhP0905GEPa5BA7h1HjOEkb2eitUk3MQwFS54yNmRju3MVwpeTD7CeXXQWwc35ai5S34yPtlZ0OFUPrYa7rA9tflnEG_Q7lX5W07yJBErW8DA
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnzOZCcWACewoQDj3Pu6Nb5j7W3xXKmdcc7TcScwYqA3cUXJ4sXqfyJm0tzcjnCG7kJB_-6FSCXGoD6XJQm1OSwB0F_0JwZlc814N_Z5a85aySoJtCkPPQufy17xzQXPele2GyCpKVJ2HnJchJxtff32QblTFcHSdXlVAJk4YhI1zUVgumRIqxxSAuZxgecwaLryBmX8BxhlZQrR5_gGUU2KvwiVHm6RbMcPw1vISxH7HfmTR9IBLwmGC3EbNGhnS-zI0Y4BDYIsWlECU0n30ia6k6APcgDAnnuHyIjsuaARuBM-mU-ADuWR5EFHpcs1MVag2ybiekx90j1x-7IPbhRp_9k5X9qypxZUcNw3WYn7DpbL_A33zXgoN3iy5eVnwTxCoid4aTNwFfJFSkltBiDa4GOyRj6lO--97U_Eki-7RiDEwsCgo3HxzENuFHUZqRHYQTVyaUTDdZMR3KpJR7MVVSqAICPlfkJ89e30DJFtfB9JYIn9b7eHCXu0pQj5jLAjnptFYndlccpALlLZenI16YO8S3uil4pdenJRqoK7TCMV3BFAMJZhaWLx9X5Ndp2WJ_Idv746W2CiwNRjsYtO5rOhW9yb3pewNS2mGO9oGJ9qyTSeJxvi2Z_-5lF47UzpTwFIt78IoqKOECmS8r8Bh1z4EhzF7ewC3FCwDX9fX4mD5KlZ8PQxtPsw7d3EQrkckIhBAPDvZKPRXm3Blx1SiTcxL1KdKGFmLgigNu4Cux-WyIxAj_gqD7mbO-BplB_xSwzXTfzXzHwog37fO-8wrbU5t3EgsA7hG--kZH3cNt34zIM3PZ7oNpgzn0QNXmEKIapk64wuypQfVB4o2T02MB2uv3u_RzdZgzinlRUK9xCNQSsXbhkKw3MqYL_RLH1H76kxYSdeJQlHo27oL_4njaYLo0I8ee7yqqGFNZHOtewvfq4FG0UlVOswIU8cSRCcxHgKLrcGF0fzmC8ycM1Eosq6FGdrtvMkNKbV66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1
      tokens:
        - kind: next
          row_index: 4
          token: BKsXboWBP2nOMZw_sk6brsfsb4XcKS3oCeQGgwL_aqfoCggUI7T4kgfmmmlSGN3HlxxvKS-iKBPlhOp4z2uz6GawmA6oCCu0zJK-TO0-hifxyFWEjhtw8kbHU0W1s-UxI9JPnbORkxxijobyXCi15B7xP4lWd6lW0XuEJtA4cT1KDvb6bE8V_eb6Fdk0fbMPMWIa-EfIQx4SAThAbNB-ycGLW-OLvS4Dsg
        - kind: bookmark
          row_index: 210
          token: BKsXzlrQ5q3eviVJOzl9EEzJxtiGouXjwqJ2Xnq79dKwbnriSikqHGIVXMArDm_KWIMzrpJBuiqO1OpPNKdfG3myTkVzAgUGUqvCRLF3aQQbaYqwwnsMwbSiOm51WbRbOGIjJWjKA2lujpchuuz7rUKjhgyItUajHtI-8c7AJ3mWH1qoAmqA2qwHazG8U9_fia6srQu7vyNTCvmHL39qGxlPt6VBzd7xLsqzMeKG2M_E2Q
        - kind: next
          row_index: 439
          token: BKsXK6xW3CY_9KZxPQPEua1BI5cPM_UI-SeQIbpTK5pv2g7T8bVdTZbTmLzWTKWCjvAqf6AK-0MG8UIbmJhUo42FvKou_IIDHetCAZXKMS3Hsrx5vhGkeMhXqZrMh8yIjmdppcA9ZPvucW0nQyKw2Kid8JV_GdGv3T_nF-congYx0mH4gEaeNmQLpTAwp4DZooWl4-ZZgaDCXzLXSZVH-oN8eiI9XHlWzpRK-fiFibnEn5duovcbHNiU
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXXykp_zXuI-RfeDilTS06lyA8cmgCG46l1cs5wMmbkNjoypzrpyXlL0ns1SKLP1-lBGV3HBwPnq1qHQZoiuJPNx3TB1I0S9TDpZfqEoKTAIGAUYhoqYSqifDn-qfk6RylRnytg9RxpBWMerP046BkDNMJXWvsCGcjTK-ef3pd9C3NlhJN7uJxU6SB3Q4vX8xjpYy0ORGwrdHlUgtAVsqwb7rdQXy8CPTV5Iv3Zgvm4i_0vnk
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BKsXVkTruU6cwSTMEtnSMoI_C78q0hRwUvdMMFzzsRUi_9JsE5tNLMMKqkHmQ7iqV2J3ebsvqjotNYrwLl1VvyNdlM7YeG-RMMsqlZB0zM42QDduIa2aZOr8qtxQIH2Gtjz9g_epeL_X6Mbt3BuoCWxHm19mRV3IcnN3GUpzG_gbET7-uDaGNk-ZrikslyU_Xr4koTEau4raq-JmpzgLOffMmpt3qt2TBqUOF8tMjrAunK0Ddj6w5XJVtQYh
        - kind: previous
          row_index: 206
          has_previous: true
          token: BKsXi4SkzkiC3LywHPjk9PeW04ccV2EiVbbsZSsNV8dFUBl51PfdmwbfwnOoaCIkJaWaMGHLDzxGq8_a1DLFqkVNMRD4wemA7aANRR4w8f2Iz6OY8sou3Hl4hr2QLY7RktJUTLIgYgClfNXZByVgZyQ_S797yr1qs1dRVoRokHWudmBvxGmH0yZX-GYk2CmDyFKoLrtRdT6dBkgUOn1Ms1y2teRQxfbPy7pFKUOh
        - kind: next
          row_index: 439
          has_previous: true
          token: BKsXsm00vXN5OWHIN2WWtuS8wF6oKLWSxKl-qRPbyiO7-6mYoLRab5mM_5akAvObZJtntRTKR_HkPJiuf2eOntAwiPdLLK3-R8HmS0Ay_UAZCU61553QUh1BqeCm-EF-zPm5dIVdJRfxq5ifCPdR_J29Z8i7DB6q_cGB1wjhX9BBk-hz4-vNURG_oIDIh3PV2qE0KJ6aa9hLdPAcmDA4moOVPEphzAZPW_I0xMW2WRou5hOy0XPoCV82gung425ErnBTB_a_X1LIfZNmgq5qkFBQ3xtxcm4J
        - kind: start_time bookmark
          row_index: 354
          has_previous: true
          token: BKsXI3IhAo9HwTbBEdiscJaYjBWUQnDttFQiejRbSe07r_COicpZjxa9NG3Hq9OErpQ1JPYLK8DbTz83I8l-V9ZgwRRSah8KFamlpioIIIgDFwcLrpeY-_0QVWFdYVu0MNJoQABb4HA6C17RZ7iqbz9QihRW0xNNTI_d4P8D1qwidr-OzGV9TxaCzaEq1WfGMjbt0RrgBDN5QACCFoeSAObQRnXlvCo
        - kind: start_time previous
          row_index: 350
          has_previous: true
          token: BKsXoSbekeHwCF7776qbw2pUpGABxEp-nWe4rfI6shqzApLsMaLOBDfCuRZJREiREHApBNo3E0acyqVi8WuvyDa6RJ7tFHAaYIkZ6F87WKKutKBue2x8N4BMvlasMKln4gEWPUCNutbx9NqoklTvR4KvfunfsUtH9Xa9RPTeNM3aOY1XMgIt0-zoObckX2RgASYMV9cltMDa6xPOG-68MACTOrvQkEINxg_xkirihKs
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXMQem-52ahVjsYEIfg3KNdbV_P36chh4pUY7uvzKjsULYkqXu3-C7GXjqBacbPt12rfr56-7ybd1u6HBgjYc3_yP0sZQ3aeavOuQ_Q1kl1E1Ntg0iok-xkjw5sf2dzTZ0aiQ8shAPuExfKf2fs_WYU0Ra37MRPTcCtoVExESwtN_ruLflLJPl2fGKgpZUdDZWsSbm7_Tg50waUOV8EJymj4rEYsfZZOR4n9hNGc5aFw
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BKsXglA6ytVLR8L3RBsywvWeylrLvX7tivD3pQos3VItg3LFu6UkxcUPNM5nXQswvYGWeYyhNAIDOQrcXuJrApZXe2N91vKynzhIY6bOgBf9kBeUnwPU0sgpgG4rpO3oPyi973mIHXA7aFGqVYEl2hoC01g30bhvN80Ur2PR7FHRaxWo7MX9dqVPLOnvAugVPTUi0arIvErSttXv5DTPsbr0pp4o3ecSxZ6YNsMzNLTAPa6praK1msiG-YfxVEfSw2B7ye7A_hvReSQkwAR3-v-6jLTKinlIJd4
        - kind: previous
          row_index: 206
          has_previous: true
          token: BKsXy46Km8OThcSWKqVstthrDHBJsnxILaS3_ArPfK_YYTUljrILP5mkd7YEY-sxWJfNVbS2CxiAZkU5rdshb1bzuaT6AWsKde0o6LhgMCBb0Kmobe6xdPrB1IuM1CS7rsPGqifhea8OyGEm1Tbyp9-JoulWDHhhNZlB0YObOScLgBgky1YAKF1OYkG6oXmXHtcl-7VWqHSvu8XUcsxiAU7_sFXes_AuL3Y4FtCf
        - kind: next
          row_index: 439
          has_previous: true
          token: BKsXOikw5YzqxCBtGNc3P6specqrAcRbEryWSp1P7le4Kj06BOE_p9ulDGy2lhpgvK4tXEKMQXswY_rkpmFl6ZCYXUVXNeM4h8O474raVf7pMcZDQcfDmFLTJz9w3xnIUsltnkwenc_G23QY9ClFU5T5kxtnZHLYe_RjV5uw_MKigQEf9Uivb6zj14gqYsVETvkFOmdRtf119_OWMqhzPueOG_vy1CG1IUjSUO0
        - kind: start_time bookmark
          row_index: 173
          has_previous: true
          token: BKsXzU5763hbXMPtnjle6kR0mCLGwJ-TrNI_xrgK1F-mLenw4sV0441bQG4eTZfo_xgCRKHR-m4eAmUSden28HJG10-tHo9njPyuRm0gbuBYcvWhajJMk7ycLMyvsKc6t5StOLIxgmHO5Lmsy9PSbrv_tErOz9uLIbIjd-Fzp-P9mCKmPr9cf8unjpIN9ZNJjsc8_j9HPvqmBn21nDqzMAGq9d7ztYA
        - kind: start_time previous
          row_index: 169
          has_previous: true
          token: BKsXYc3-7kO51OIohdC9SgmXfalYAwnilOOrKDMvyRlWu3kl5lCxPR9IWphSeyMzqxU43oHEj3DKgdmNSXClNTsWkwaOR0cR7Ir6XsgVyo550_B_hN47Zt8eo3-gSZK94AmS621l54t36V1nyw_VviXXvJpi3pac5UjnTIdJ--IE7B1QGwWWMs-unbjOcm6FmucYXbZwiIwFHNDhbZHJB30baXkUAA3WNnZ5W2EV
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: BKsXutn9gsXWAA1YTasTgDQ5c9jWN0Fi9gxa_wJX5osgplHiinnrhlKwQ5bx_y7tegBknkfLMYLPQfoJL5ljboxOdK_3oBqWmzhwVRNcQngCflH-BnPsl2XS84FB_acisW4QKBwz
        - kind: bookmark
          row_index: 56
          token: BKsXBMMelu9BkYp2SM6hrEMHpEeHdT3pSPH6woUb-kg3FU_kG0sjR_UkFaXEoEEing12f35xjHBWQ_AUT0TIVC7egH2rE4nQwFsM0hBKZ728SHeNZb4qgL-DVotYPX5CdtRCa-H-a1btAQlE87amchPpksxTfl5p0gsYbb6uM0W2-bE4I-HN1z_QEbERjx3FxXIBpNPs5YiGF3uHxZRSqPwPkOyDUF-Uj_MLDLbUBWUlfSvAE2MXfTbaREmzTPeBS_ON7RbthoQRMzTIe6tZdk8SP0YHRfSviDpiFfpL3lOAXq93fOay3ROjpAh6XRz-EIy2h0WnzvdalA
        - kind: next
          row_index: 118
          token: BKsX-z3NoG6n7s1Aw3dsh1K19coEKVOHPOdv25BKqqNiZxNeRs_pxyCDHSOnxUBAbZWfbcVQgDqzQj24j0Dxbs68shQERE4tTu25R4foNHea_c_6payuUy9Fkmup-oElRVpR83EJsDrGPAs9Fp70wLADjIMz2ucbV1T9O0WsoKII
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0KfXwa-CzYhHR5wkdFSixy3WPGo3gj7OczVxEgmTLFvgvshbXZb_ffmMPu5mswL2RnJobLe3rAA776fQutdJkThCzKpKWnYOaUqV6tRwaffccvWUAag4NAcwY-hVJJDjd1Vs0w44iI9DaQbfSno8VH_nPj-jRMWblBJ2t4khi335lQreGfXiB8o9quzqCUcl7WORycAdQCY3WgwKAjTsUDJ7EzzhlwifO-nvcp735brTPPO4hIyWc77E9GAfO6gwCBEBEEVhuEJYoV4spIzn_nIgECXgHvn_oJL1S_Ia2YF3HhJwiNj0D381Bhi5eJcauh7_73fyEmu5-ctexBAQ46YDkiivB1-205MrbIad9jiNM0r8TYJz96BXWuMAeb83VhZh7R0xxdBiXOSQkRs_iqD-ADljMY-fU-WqaqrE9veIp3ytAKiTJ0-hJD_x-9beH5sYPpl2a2h7-eHTY4zGI913cfvvZBKRXKMIn7mm3J7gvbm4JwzcFWstsPpJZ4ZOJWfxrdzgH-eQdFbfw_gEaVTC1viVhsaiRiB4WaN8WxcB-fDGhbjr8eVFNtcvAkCQrEVG28b7vFCzqh5jiKwX2iJY_3d6o9mDbxLbRmJ3DH9QMbLvs-QxwnfeQtkLjwsK4c1mUcsOIRCSK_cwWlLDiMcAQkNOF_XpUAfmNZHgev5sdYSUrB5J5bezhFrLLpgQjF94F4teda8HVc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: BKsX0jRYx-dgrIIpIRC-Dz-KGvbfPXgLbGyVxQhepId_xURf32_fexZ3ps-SrsB3VpYnSaID8AzUSBXvLqKyBfd8wM2OzoAQIwxaIw1PYyU8wyWGom4LnBy8ZxS1gWS2IKJ44QerlXhM8FG2IsU31YKqEfvZduhdILUHTFJIGtEcrWNTkaA99QSm1BMYwnLTdu6ASA18mn1YoipiuO_nigARni4-bWoaIaYNDp6z8lIBakyK4FJe45uwBKr-zFo
        - kind: bookmark
          row_index: 150
          token: BKsXzb_X3--mD-TZrdkq5YSUoumAbW2GXi1uWlAP7rfGYSkfN84tuea8p2c4Tuc3j0W8ix8JE5hZmdcXiNrsURpT1Hw4VcbGJDB5WzELq0jnJRXdYAFiazfLoYsE619ZylIwJWNXHitsQsqE-OBdHwODJXjTXObE16Kfq2SX6JsSOUugcdnADvPgN0v9cz7YMhkcW747SsxPAQ--UIVdGLiWwxkny6U4lghEUKvBZEKor1dwyF2S04WHYpwsRDu-NKXUgH6risyYPofQQeFYJIFsgHQ4gKa26y_-zUQrbPSWC2TVnLqq4vw8TsFtHfaJ7VZM7kaJiVuWEVghvVDGuJZKhw28iVcNncdEzlukYTdBsOYD
        - kind: next
          row_index: 313
          token: BKsXXs4eeFCBoFCEjXBwKrILRco98tzFUcOPSC_7lsHEKVTmZqHNolEtjQ3ViVL-rM9xDJJYAilDSEXy17lCvtbZw-A_lAMKhxC1XqNyrQRFtarol4MtfrDaiD3iMt_Rq1b_DjZJZimu0V42AoAOgbQc2d93bgatqIGIar6WX1Xx6CUCD5aXP9ioMu4AyqOtwjVyp1jWdPFTnKuM6gqJayWMWo1kEDZ8gWcDLCKO-RW6lBYFVk0g2ZeXOMr6Py1-Q-xfCpDAxIMAcdEArYGN-QHyGi47xO48OFdvCoU
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXZx8EwU9zvoef9GIfn4eUsptgrvM9GwyFkONLVagzcHPybqlZfvCob_yvSTELcxfcqCyfhpXfFCHHFAXW040PIiP9P243308fosH-I0PlkGpY0PxzR7hVMk98fTx5n1nYb1ZbAXh5lmG2O8-e6MNzf4b_DPDHmfTvhKm02FchB-5GuG22eNBFB7xoQenl2wM3r1V9p0JDVoWQK7CdB9HHaQUYFCMr83xRgsC2-llA_v1aAgcs3eNmdvFzPsWXeBSyOc05foOu1V_i5Sjm
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BKsXU6WQildSeVj_ELtXqGeKBDQ66AeL2EyNJbzIM-MJcMQwjsQBwk9eTI-dPzibHCSXypnrqvR3rtuHm6-59betB68MbvP0NN2S4gKDqx8wlPsefkmjiMyD5MVW2POlnO5m8Yfi7jw-EdUhGBvzvAvj-WyFQWvpAHwKpMSahQnmyIf_8FOIRaZEv8eM8JeGHYKxlvoGHagtNihKNf4HiubOdZi8Tu66vAJEiJQbwz3w8uBGrqSjxsdDqv-XPMGU-5oOpuLiwunRgYmW_Sa5RifYKgNt8QkQnuaOH-yj_8TRTatSrjqZ7d0IViErqUAERQtYMKl0tTZdUkf6FljcQ7iPHkHydiqRDHcB3cniWq0Bp0TwozV4lOgkLtPdic-o9zvdh01981L0BC4wJpdVyDl1DT1dUJ2bxxvEzCI3_vCd3w
        - kind: previous
          row_index: 146
          has_previous: true
          token: BKsX-GDppXOai5c3O0NLS3Gi-1RTRFjm-Nq0Dqf-WEFqRlzS4Xv1gH4YtrzBqwMBvWFCD-KXn57zGLiutkUTKfFKEOJa87PkJpZtpv-x-SfBaTuRQUkmEbaEhxWTw7e5HkIrAo2-bQLRW7y0NUpVGPX9aGTe9YGUQE6RADj14SMuwPQv0ojUoK6F88q1tazB7SdidDCJtLuwiXNEfM11SyLWC8KWAQWpGG2Y4-oI08alu8h7X6YwuYyy3N1f
        - kind: next
          row_index: 313
          has_previous: true
          token: BKsXcRjUs8bY_A56kvtFMyni3lsQinpByD1FP5IqBeYZ5KI5106f5hoJWOopujdxWjQcqjLsggKI9sKYXtxvAEjKLSXlfoH0nW2QlZtug6_-T4Z25pQR7ArtQZ1pbYVrMXMo5t2ZeQXQ1nN9Gd9X-ztWUqxfF12PYRCqh65IELr8ttVlDlhGYRIRXUDvI7CUtkDLQ3SEn332v_dkdo7IuRC9XLviofG_4L3PJbhonI2zQ98gFyEMJvgy8yV5uLwhOfxBiWJckfBiy648lqVIOZKvX3PLC7170S6kVlkmjHCMFLybnlS3V7Q1HQ
        - kind: start_time bookmark
          row_index: 253
          has_previous: true
          token: BKsXxp7-oKzu4lW2rpjTIIrCwMBT6u1NXRINynBZHl7xzoCvTqwDcB6vXIk6rJyXnFfFBxLgVcc1HL2PYkkx9p6JZQNSmEK9ieCW45MaYeiWpj8JCrxReaiLHseFDT8BiLPM_1TsKPIy7w_-cd3J7U9CcEdBB2Y5D4jJaYzqI1og8Y7IepfdPpRR3JvecJGH4D-bH_--9FjofWfvHV3RmOfT8hI5rBxEBFnRe8ICcY8TuN-nqTG55chTgfmjkv6IC0YERPMIMntoNG9RnZjfrwSac6QJskM6olv2MyDbInf-TZG6oYAk20GcKUmF0Lx6G-amRi7s56tmEUShj8YJ8_UXDlcBBp4d2WRY0qQOhumH9D2mA6MIf3LrYAVSeXj_bojkjsOwDnKJjXseZOPt0jCDCCym9JU_GXzQBV0JP718LG0AL2HDcSieRcyI7AzjigrzKfQJn6_YEjl9yw
        - kind: start_time previous
          row_index: 249
          has_previous: true
          token: BKsXb1siuNso_yZJKbAdk_Y-1e_ozKSmM_F2uDzKErx1JCUY0zFjlV6GhFV6mYotlEI2O_mEznuY_NdtARX2LAPJA3FgkmPNxj4abaD1tNqUsm_IKZ5b3yXu2Mi_QdLRcUjZ7f1OZUUjs5NrxtClqBaExWItaAQUtkfKAMkFni4tY6V3lWxfEp7xrLdVb9ng9sjnlgz5Sjq-tSmyk16Iu6I_8ZONYoECfZjCL1udV7ZQyeTOAhPVXtRHABNEJGc
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXMY_MrxGmp_qLX_b2DXCvDObDV8rOSdpKMav-NHHK933lU3WzrloGiIcjh-PXlrfTC9FvI3-WtwJ7l1OKlVZtSC7AHqXUWkonhsVmHsxgvT2vQ8esQmSNqgn-Lz9K2Y6suePIKXkEltPmYnsrsNYXWIzZUOTKUjvon6hf22CJbj4vILhHPImCLjJ3K5wuiu4kd5LmY6LPVAWOKy33dwa1ZGUNvvSmFmpsxJcn_0vNBpEnJZ3PdMFdq1CJxAIk_ul5hCK_KJdE8k5ppWItLQtPtcveKWY
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BKsX07FJtW6zxRZYXjCCjB_gQv2d-0w0syj9aBdAhc3hdsb2PGOu9F5qYE1t4V1H_XCfQg4jZLyyeZc0GMmhKs_mjYbPMfYT6LuzIDnpDno0L6rDea1EzNiaKUMbdko7a_ukfQyg8jy0dTHmi-uyVNstvEewXYXjl37znqK0dFlbbCsyYvUGbYNr6ww1codoE9ALkAq7PldxRwVmbW5OAxOiJ9bg3B4nWMXaXsaxKRVEVwSuJZLhj297oy3t4mB92zRjNKVMmmu_-ULGYnfP23icLEdBguqYl5D67AgO9cc13n5W6OBZEmMKfiHoQC1sryn_ZUyqDqTSKqc6t1GOEneVRW4W-BM5kJbJOLAkBVrIYxmkxVMQujPZcL5lvr2Gilu0qejfXNk73R5G8LZh_jPqhe5yZF-OcFOZeGfZK-LIKsMdsiDMxmVO_wuVFA
        - kind: previous
          row_index: 146
          has_previous: true
          token: BKsXctYmKXaCxgRLyWdEPAefpHwfUTAWNT0EEKroH6TymOY27QnT_mWhjAr8DjaC4_Ke_tdrjS8BdlpeU93zJdQAZOWLyk8TuoNybHoIkIBF2S_oN_3Ct_iq43BGwL84QoE_9RLTARMlNfO7HHzU8D4OshJcWspqUF6jfptbDhl-wd-bQM7T17G7mOdubkMstJeJpLQXkNKlhtWtH98TEB3_Gjl7_v0Y32eGKnvDQ9at8VQnTnsH9LIhr51X
        - kind: next
          row_index: 313
          has_previous: true
          token: BKsXs7W5rUGAj7TvwaQ4NZUCUumk_BuBsnsy-nzvIULdW6Re7Whb4supGyPOnBbVnkR24p1Vv150DemNt-5TibKBwlPpte7Or4D-BjQwuolxz3xioo6mNruevafzxUhqDNGdRJLYosiwEnYdeRis2xkxEXG4BWo-L63rT9NxOOG-W_CiK7o3sLNoSqODtHRajQPVdJf6-n7k7M09k11pEZs74j7-9Ise71ZwIqw1nTNFUN5TopPpFzC_0AjwjA
        - kind: start_time bookmark
          row_index: 123
          has_previous: true
          token: BKsXPKYTEb8HALsNU-uXidIzBCy2YxmvjRWJK1_JBd3F-ds50tcC3xB5MwAVuf8-VO0vLWfs_dMcDJpCiUy70OmG0FFRoHnfklleUEnigg_GI-WbOmXlMyUgOyF52vRMzRLLC0Z5m3i7di1g2jvefhTcY2Qqygb1J8FFw6pO8AIMP8WwbPEmzKIkjtY8g0OF0oLGzwKj8lIqvaPNZa36qtLdcma5FSAzS9XTqmX6nn16PfWz5Nj1B63_VE0c35Tqd3fZnNESf40Q5Z4abH7aBkqPATNOSgwQVjKt3ekQ-pCb0pswdg5FqLQq3-u_zPf_ox8GKrKaX4gPfrJHA-qNf_REXf0kyan_ne0xPq2t885q7MHKbjbQPnoUL1Z_mk1Pzjal7XwQ0USGgA
        - kind: start_time previous
          row_index: 119
          has_previous: true
          token: BKsXMxO4qjrGcGWdFct2jAuSZ0YXrjEscPHkGl3oYcqE29D0hvKji6UWp07J-y95zQEvn0xmEvx1rgk4nTkF02PhfX3HBWts5NHdFQDdSMGmPIIOCIbcq_CQuoVzRYxg-FJHY4asbUp7xZir4fJYyZRMt_sQWreG41LgiuWS-oj1QvlC1BfWr5VofK18qMOySnlabanAxF40ww_gLj7i76ugTEJlyLHbBZTgSOGMfDEEmP1XLxpyOqfRQYBB
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXnvKzS72ijiv-sMn_JsbStrI6MOXwa8Nl2ap0XPDWQ47_k3vvxTjtXGCUxUSp4i1POQJvxJ_EFgtFuY4UdG06ZmmY9lHL8kw8gNRSYPyOtx3aq_LanhRa6HdrnVllqywcjGCAxZM_Q_coiuoNfqjd1LPuu0_rAg
        - kind: bookmark
          row_index: 4
          has_previous: true
          token: BKsX7S8w9fR81m4YD2U3wFAy6viGOvykQR3I4ZPk9H5Iem6e3vMHBOvbG5mPQG-ToBu9LqTJmhRe5L2LGsrMMqdiIFKxroaP9rOaapexa9yZiF-GM7yDzjGe4o2fQ6EiNOO-mms76sx1qPRh6J6AFASgziVcUS58kgfYRrFPMmuH2Sm7H_bYbxHqFazAS3n58bu1JRZUthTS94bpKxpBZFab9lMow1K_e9xRWp7R3T4ms_llAgRm_oMXSE3MfRjXnB11rhPgeG1y99U_0AH7vevi_z4
        - kind: previous
          row_index: 0
          token: BKsXM-PTZNFrCDmwwlN06CYEUEfBRAZ-vdRijjqUV1VmNZ8wDlORZNXTzqf2a_LUh7M2XufnkqmQKIEOP_1dUi4fcDYi_CrEqbH0exbtcQuZUHEw0HelgZEWca1Eq6f6XWMRD--RyRlMDBh_G1LgTMrfnoY1
        - kind: next
          row_index: 10
          has_previous: true
          token: BKsX1j02-kVGSmOEFFYF9EjfM7rsEtLgpEf2C1C69i_I6rlE1FCqcOd930y5AvT8Tt5eZhW9LS9Y-pP-e30Zajl0kjYAS2h3BJfBiypLwqoFuF-5KHbaqs7fYbZVjlrk9yPRsdBN288Az-RGV6sCo3_BjthzFiyiiw
        - kind: start_time bookmark
          row_index: 12
          has_previous: true
          token: BKsX-_f1prfpKt1R4X4flcgkE6xZqQoP4gZj4WcwEsWti2n-O7qJ8YHFn6TO82H3vVSJQts8zyB8fX7LKj0u258fm7gzhIvjFvyN4o3w485vKxw5HbolTlZtfMwDpQ5kVHwFujs8wuTwgDkM4MsOQM4L6D9nIy6AjqQf_Jv0BnWq6s5gypZiT8gIml6dWiXwSimaqk6dkIGrA7kqJqIi7s7_QpfSvhTz06kGyZ3lu76Tzw
        - kind: start_time previous
          row_index: 8
          has_previous: true
          token: BKsXJ-01A89ZIuTXlJilC1jK3mKO2Yk78GeXcVb7Z1hZ9M15Ev5Bq1gWUU073tEZ4RpPluNCpwQqoyKrbDDpHz_ZfCKAgg7CQbHnVRf8KuSgNfys5VgcwKRYRk_sHUueOeYqhWKtWpyM-7AbjpEzvLlFpbVzCoE
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThpU2bvyW2wCClWx3_-kwF0NVSbm_vBMRLQY8V
      tokens:
        - kind: next
          row_index: 4
          token: BKsXsWQF3cYTWxidFaqztREWW9mJq5KPgpYP-TRAi-tmeQ5yinChM9Y9byQA1HU2Ki5VDV4JP0wse5E9GaBEm7vB_f9AY9t6He1F1LE19XF6zz8Cs2h9rLQZ7sJMys6eNfHExFrXOxVDEfzzDACQ4sXC9QfO0LUO_o0d55hkq1ikXAI6ozKN6erdRHm7ZDnxZ-xoxyalzPmq5Z7IUJpHPJEGduWQ0iCV89E5y_BytE3vYXPAEPMnHoVq9dQoS-yz5sSz7FNbljXCF5aSrFQCZ4lC9TUupzRp0gmelG-7mr-X5iPWD301JN4yjahgXlpM
        - kind: bookmark
          row_index: 7
          token: BKsXiSjSQR0ygkstc3gqeeDx1qzwrgrqGV4XWFke5F5rHwxq3y7UzJIYOfG2kjQUM5pjId27XIHItmhjWeYZbYkO-plUaawZ6y_GxdCCPm8S1pH7AG7ByuodNLq4mobuRkcR5l-NxnI_yP5jY0feIv555s715DmVO6HeX7_zk1K5_uvwaPhXfhfnpFlNtxP1yywOCpNEpcLg_1gKhByC0QAccnWK6eFtpIL1Ujm0Xnfz0PnPDqEZWK-BPBEYI9-Gen4CLrHJDGBgYOzYj11ScBe7CRCvJuGUtLcoKcFken3bpoYEHLtVPuIK8-8YdQ3JkkTgpQdW4FUnKp13WCLI7lqjS8ug8bF51DZLmlpug4vxcf4lPat023pHoqY1e21GsCGG3JvLj39MNSPUDuZW-UiHzPjXuZWOcxiJWPZKB_8MSJaGiOoEuCejaRr9x112z-lIi9UM-w
        - kind: next
          row_index: 15
          token: BKsX-8YodQk9EdGg93ASUWqQnVGtgpC99mhGP-9mY4-1D3FlV73tBccJ5DTM8dz0EWmgBBST4vtGwXkqT2G_yLBxdQVzwZ1bwPi16a_7oi24RQpqymQvelt2jMvVdEbKbGotlWk_qLylmJpgSlYapDr3MXxoqDXtVf8v7MCFcrqCszaO0EM_12uk06xADquH85l7lSsoKa5jtZHTRZsU8WXtKrM2yySaJqOoe3O3AMzPVqKHz5uZcxHTtNuyxMgw-0dAxgmEGme7nH43tPaBjZKWm-12HmwtJhcOcWM
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsX1dRyETuLrYXZKJSSul6wimBDi5Tmydrzz7Vh54c1cJsrLFeEN1yfvRaKsJPJ3adCeHVqZm2DYzu_FAag9k7wj7aEyC3cK711BSYz-Fdoa49akzQHMJXbtXoLEy9ktqXkhRTc8WEN2Lo352dck81a9Tnvf60UlmqgeXggGMmXjOHkVMVIGtG6dh8PiLvzhu7PtzXnI222at5ifcrhmzOk1JYBLpDaglu_upbZotC5BSYoTaUyDl5w16Wnz3KrMmE7WeozjYs-NjEFLm9z71s
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BKsXW3R92FN6tUlboYFQD5vK236DOF-rTHoM4a7j6gKP7t5LpuKFhAEPtWqjWq9YR7QdG0thDM2IL5DxY1JCBTt9TmjH_0BtmrY1x-QyYxascI1bulSdBjaJPferABqAuy41V1sC3LFY_wlnfDPTHR_tT6G4-MgCch7b-mAayCHsVhB0pOhg5brPuqZDFxKc-bSSSr1Uof5gWmIkFMP8i4tpYIkjwA4jXLewUY6kRcbcwRWt9bszynZXPgjFrtsfoqMfZqVgb5301-id-MRkOrNdpfITSHzSmonK3_GiPse33MBHPUlg4d8ct_VY0MsspOXus_xePaCfJ5wDnsQjf7NtUvQ5xIfFeqJ6wtHBp_1Mzo5XJ4Z1e1Y_HVLO6TX1t09joSa0_VRduVPx_byN219q4xt8zWrVyqaotetmPwuAHFOIqgWpWhM
        - kind: previous
          row_index: 3
          has_previous: true
          token: BKsXZWzC1oPw4L8ApdtHz7syZ03MRALMpNa8yGD_EHFdWBG98DqDNH7K3izaFl9OwZZYCFYrk0j7IA2sXOsaJO7esP8eP_OMhXi9QattsCKyDykC0ai1Y8g0vf5StrEdUf8y-r_4i1doc38wvc9JnkrQ3WJyT68dzyBzVOdt3TDG3ZrGyFmXbeUEWJkjdQ0XDrBM3iW9QeM9fUo7h7BrClFfK3lOBXzFnAbT_j11B4iXIQplK4g8Vtz5-g
        - kind: next
          row_index: 15
          has_previous: true
          token: BKsXCuQ_41pD9KOaCF6oV5F-uqgHfqoMpNpUpjj4XeEUXUA1aBBh_1SMZovgYhpaFF2efrjmBGQ7RxsfcokXIu3US-yqdrL2MsETi3TDyRpNZbwpybbQTLTD4bFZwTOlNE1Oj-CQTYiJF4oGMqC16KgYVMfdSpwTaFMmD_iHIl8qVrJCqVuOVm1eEx3dyhPFaBUo69d4mNfqONhUbIKo76_2ffea5C_oy9Lt6cjWfKhXfRzQMxYEgQUCJ6gbjKXzR1KekpvGBvU7WvilPXmCcW13pM9ZYKdx4O-6Wdfd_uQ2nt9AOW_lYQ
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BKsXdrAWQXwtF_rP5qfquxUU6zXHz9JL2gU3tJ4QtOvsFXCAcUzYQlY6HMJFFnnDg8Y98owa_y_yEiRRDGxuy6L54rVibYDaqM4lCKMjGztYcUdFklnbrE7CmKVDh_ul0-vEt4DvaqTkmDibYYxSYbdkGl1o1Bu8kSMDo9JYVTmHr0Y7RLUg5HPMEvM8WAtCG0c9E9BK3BGWqQB02egRvrvWMJqtZYIEQX5GqF5feNeHQA_Js0zDhvS3NNbYAXs2n3Of898En3invuSnAmWghLg1qlF2fZCFG1JVrGkl1553Sr8dSu9ifw2QTF95GAVhtBQlA8mzzofg1eYYRArMWCWJKUXlvdhYy8XsIIwHEhDWsvgys8og1PhGDdnSsrvVDrs7W3IeCGSSigjwCZRnObufvXbPIfBtctaephlpA5WGTwAbYLO2U312givfSIu83QKl7yIK3OOHUICWPjjta4PVe8bynb1FtdWL4owfP5pOeiIATJAbtuCkKo81Mrp51neXbmd2CN-fTy8OyWvx2A25SWG8cyiO37jRjClmoYKvBtiXHL1sa9cbxEwAo9Hr5CkYX-0
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BKsXwPs46A0_UIAeSVU6jAEtIr7VLwQ7yqlXVeBM7gtyKbhJb5TlqS3QELZ0v3D5ZfETv24PpknrO8k6eby7Tu2p9iClnVYXDrQJmC0NIlEw2RrjZpyW3nsicxKysSWIudqQZEq6Srmpkw-VMRhLnA2d3A1l0PEOYGPopW_hPvgU3bKS1VRm3UoPvCew72Qzy6VJwR2sG-WHV6eiD572SF-hOTpe9sTaFMCapUi1jqCwXZa6HrAtnSFLFE8Cuhc
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXhl4gN-9MCnmAzWaKOovKipW0vZ_Zwawrruv6bz4WPV0NkmSIRZJrCkkQFTSy9Gc0ocXuy64LQmeJ5u-j1mty3He4leqPMjhejXP7A6hBbCPErMuQBVluhDV0CCRO3LI140HOZzUehpeQiTIDzq4cnlYXW4OR0khomdioN7S43odS8YyhURdPUWMmBw0z4VJdRQe1FuT4RpF-YXBa6geYVaWXotbch_6rvsP2XXNG3D73EEwGk1-lFyirkv0iqrwUTXbwNg6VYlStA8OAIkz0a3hsS91kW42rXcdIRnWTQhGNXuP0ozs
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BKsXXZP4x9BMykNkxwHM2YynAaNOW9cxRyPxB5O32VRh84GfkA_syuOhq21TNZRBjQ4OVymMLPY2xkAWqCLLescEjYl0SONEg_Rvd67gMYp0LOa3jKNuOZGMsh4Mmst1UJX_Sx4PBiodr0nMRXg0QrrxB5H0SC2-fFkeyEKKgJjYZOVxsmcpdf94weF9idKa6Gg9HUM4jk9ma9rJziRYdDgAvVfBbWFttC7dEsE4ZW94q-hIMkRwr3uzz9BX-t_kmityZ71gmtlNZFN1uZQHQz15OkV-KHRJH1yAtnyxSbRdWgdspxtaTU-5uDOgh-6qlKpUlmQurk1eRXty0aFH_ySmWghvNuvL6FLcybXdfz2hgK8KmqHSLJ8ZkrBLpHAq_a44h704ojhZtIIpjCTFGA
        - kind: previous
          row_index: 3
          has_previous: true
          token: BKsXy5F7TqkK1vuXGmijzYgrSiQT4yUuD-WMRNaYDMbcv_uSMKwzCLdg6YJwruE_WVz7mT_a0xvNWNfb4oyNzWxLrIlli03d-bW5j_cvQQZfwGrvw0dUUtoxS8_EdxpC6vL2qEFnCwJKmxahYGDfKF1wWLMeQXtKY7C77FLHVNrB1zdyaKR-aX6UfQX8qLjOgjEzTn-NMVg__gElJMnftodjDMCMud084VccDnGq88ZBaIXqA5DvXPMXmw
        - kind: next
          row_index: 15
          has_previous: true
          token: BKsXk1XtaWeuC9re2eoZH2qnVwx3eyv1iLjDDCr9mQK7tDvSipM4wuu55ViDJcjRyoxzqQWFOp4L0B4jEsa_ox5o_9rbI7mE-CYiMSEXPHSOosSHXz4wbYj7ixLqjYoAS1Sni0hw0s_xjFraoJeC-EA86pf0QUobM13c3yHdpi_4dhlaUPtuWh8HqZSVUQJmMCEqZ08KnwjGKm1pm3_m0rR1lbuV0g8l05lXSAsgOJJ_emyzQZ3PPgg2rWzQ
        - kind: start_time bookmark
          row_index: 4
          has_previous: true
          token: BKsXcQ2al5m9c11VDajk8qrWXT7Q5ptE3XTPfpyRtVMbHkKHx9wbPFJPIps3aTusubBiVzbI8hxAROJmuiMy4rRC9RjO6xiwoCvebeGVOaJ-0fqLsdzunch3fCT9v47WaCIkiTqAQBJACWpE5wAGFA_Xg0xzgucxFdYsJ0Inswsa-9v4O5f6cqmdaICrD1eVX-_7mMlEQVhFWaldVP2M6j4nfip-Zqw_w579SSxx0oaamr21ZdrwydYO1MiE6eJb8Q8XrlvDnMh6ciOBmdfLCUXlaECMrX68uiA6HuBZsOgdA8nsvW_FVlXRTjA82UCUxTZv56Zp2MAYzsNpp_vCrL9reESFlu-C5A1stIIXrpUk7UDBIBy8DiJy195VAkol3Sjsv5py3gek_7bUc-TKx1bRiX_er4FVMwKevHtENn4CauxCmnFxVTInlwcikZh9RAJqGEF0DUy9BNF9Wbdrjz3lw8j6nt76_5wdE-HbU1iVJNGKmw5ptuDVVS_s4kZy3M_qQyLb-Q83oy34Te9BYN3o-BOvjUdz9n2K0A72i6LlfNKAz0fs
        - kind: start_time previous
          row_index: 0
          has_previous: true
          token: BKsXUEc2JRdOsY-PrINDIXxLcn3Gi4vs5lEwHlWGRES6nu3r7l8dsiGVvWJonFLtik2Axi1pdWvEIpWKZstcoS-jp1MDyPXUSw0lkg4uFFixUX4F9YK68nvnjImVcei5A_TtZk0xeDIRdN45lzyuz84ZRztp8g0YwQM6IDCkiImQ_sXlxMdnirsfQO7FD27kJY6bceLAKeWNAZElmfJJwdwgBkDhMx3M6ofWT3nyAGr8RYUVQSqvu1uG7A5O
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BKsXuY2m7yPbXfAl8q7EL_OMQViGOTTkNJc8NLmrPf7ojV0sstnPQi8IMw83CMcCQUGPUx82UsmoqrnPPXb2gyjl4TazXvptZWfCFTrbSu-lsO7sO4vJgvY5dpVIdhSMiedq3g
        - kind: bookmark
          row_index: 62
          token: BKsX7L0hlDbWev7VbhdVIs63Atd7R2TxvgLPB5cxF1bb7LPkkWw7NGaAdX08eGzk5wOXfxnLTiO_ctNu7icERHK04TYNJ18jAZdxus5ow-WmaiBmBW6ZsI2dkaZH18_3fZIyAmE
        - kind: next
          row_index: 130
          token: BKsXQ3K3zOhBalb_9TTkJSaddFOC-Q57eOtcPNI09s3I_3aWLrNRkrIXo0K3KrSPtBrVF6_Xwli6xE6AGaL25K6Rl3OxprgdKxVaM74tjlNFV9ANBAgHNstsXZZDkVrkdJDRNlNx
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXOaCAXXOfztXdx95_E0KOPonvkCtqgv3ScDKOZTkFA7OItMRy6-eqCKRTYdnaHm1DKWVI5IL9hqM55VXxhXiZzY-F2aYEwgHv8yCdhqW2a_WbqsiGUZBaeZSEKqDxlirzF_q-q34lGOGvB15n9R5deuwqyk6sSOpQa9CFeioZ_VMIUGhSuy_GcSQmQGgMKtcTTZdtncuP7Hq5fJr1VICs-3rjm38Uz4t8DgIOIli_qeC9VirTKU66_24-9JACkqdxh70LBmTxtbRpg27R6_tNL0amAD9Wk4Ok6Jz4Bj0xWgqRVIOqkoe7ZqNDwRphtf4xhClK0OII6v02hNyegmtCl2GQ-vD58c29pPFfCTXeB33uNrpnw1zthuLTUbydK597OTCKICEICmQRlSuZdEzLGglUyEXUghIlUT1t--wCeORQ_2r48Z19YxNJq-nGQXjycEaPHgLVlCxLdGHAQdhXWjY4yZxD8lLUqrLQSFwQZROFNUlSlgBFQ0VENgwTx-DR4NDXVrtwIBLe83ZOMCJJXab5-YlDmsvCutFYZo7r2CL8w8uzpf1F-bwp2OixEqTIwslnDdeKhFDLXxWwNerfjL5JZtLGWb5nquAV4tu0l6dvoIZomriq2eOrvHeLtdjjRDV-43M1BMQ2nRO2oCIZH3Yci5gdXpxJZlqI_Zkbu8z680hqqPFNUI26EsP7TxOtGTsYEYUfxsXNaqHap4_g7NoOPwFJOh7koghkhIqqnlrBjMt6d9yAx2IsQ3X7s8J3KIP7hOz_26Pg0P4sGXoj3Qeoc0omSnK2_O1kSz1mtizfYpVZujq1JGfiHLN1AB_-QCfdOGZ6PssP03ZQLRAEIKd2xGjgkNE1CLjVpbGxm6UY2_Vt1deOzmT3aeca-p0HhzABmuBa1p5PjBwhjV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: BKsX05_G2UcXnSpZOqJJyTIyHNR5E6STvkSb5TX1E2qyt8-R8DGEFNf-Lw9Kn9nfBjK3hSAHBeA5ZZk2pqivIa3IdCcIQYRP1xSge64ll37NwOiu_wmdAATEJVxSIiDhDuYT2OO--k9EEWdPai8vEROpXs_uLR5-wxWqqDlpsjK0BGuCz8CFOiKfwCYxj2y8T8xZ1xvcdAj0r2POy0FEOOXPcF6MriFqhQ
        - kind: bookmark
          row_index: 190
          token: BKsXaXRgQ-8oNL4uB1-YtpgjAXvlsbBTj0YxTvHHetYY1HZ_nhj2mZ4_1GKE21ZG1dFqOeFNIFkO97hD890bHIfxY1C-P7sLLZVTU7VVxw0yjOzV6nT8NGOGag2L8gzmaS6C5mpwxO1zytNlpkFU6U67lx2eKBCJhD7zNmiS1GxBVUOlRt3ROvJtdefPKUXNoKlYCG1FejB8sDHBtAkyI1uFwDMtFJ58NpiCYfB_Q5s4_c9H
        - kind: next
          row_index: 396
          token: BKsXXM4R8d6CGZyLVxLuRoHorJ0b3OtWb_ah_6vVw8fqdR6sAkg3zGnKPS-PZIPrDgK8NMTmp6ugYsam4yI4dxqv21VMk8yvqKaiRNEKxGMdI0A1l9twJg1IaZK8qQ3OQJr_XY4LAHfL6pMPyX_kM8YiyFK0IBxN71ReQ6_4o2OzQpniVvHO5zrV_XLzZvYFRMGmbo4cFKkSAN2fKnwBkDB-AMvkHV9zD6dM_PenNoAMEnw2
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: BKsXnaApjQ1w7z8_AmA-1_ksIAKSdY7PBpmlAvrf1bIiPbnksOafjCJGJV9xN82SXo1g830oBvpCGhoHAAX9TswHh5RPPbv_5-T5pzbb1s2U6eyc2_piB-ngxp7T5qUz01RR-P7BOs8loD9eY7Bk3M2b8aGTnGBFqg2NPbGRdNPuBiYc2KNg3I2j5gubZWIaj-_ZR71oi-sWCLyjBMv39aZ_n-RZp4AWYnKEnP-1ImBLig
        - kind: bookmark
          row_index: 190
          token: BKsXqhz1fifHLaSbSXAZ8zJyPT5DEqR50q0GHC4Fmyq2JNp0yC57j_Tby823CmrIbCJRU0r9QVIn7VbTUeOJIfVyOjMKUBKHYc1thYYCLtel6D_QBz6EMFsWRwCUNZtpqZ9KVxrX8NxWVz61AsYOAespbqmu8okPp1U4BORL4LZBEdBgnSV4NnoymeyLcVVZfBNLq5TSXZDbS58WBMneeLBotDglijrTR_muxa29NLUr1f1PQVSd6YphpSB8VgXqEJ9FxQ
        - kind: next
          row_index: 396
          token: BKsXBF6VGW9jwuHCLTwAjm05Lq7CGBeXIC-ajuRcQ_K-ZVMA-U1N_zyARJuH7BJV9bexhCE6nu9Jt7MPnD4frmDc-gFZqROBCoWwuXtdOvd5XF8gVA4Lq7ZscDKIJ9VgzpR4nQWG3jg0SBKGG2Q0Ubu36k_VvhDYVg9eT8--8UHiMbdpjspbY1YAWhTm6OW6HC8SdxiYeaplzV9JtTxy_A-reEAmOXQ03rHOWK22fNfOS3kwzHypR_kU6R59TgbTAeko26sIobjZCPbbxrw
        - kind: start_time bookmark
          row_index: 396
          token: BKsXyVO6JJimVH8v2rrXnvbF5E4xm0YnFpI9vIDdgtjFhFT3vUQ4-Mc5TanYAm3dNKzGGUb5NQpj0PCJknGNeKQ_ae6mIR3vBMPG-6tcEe0Y5q6JTE05AyT3QvlbxxEhfdRURWNzqEE0fUmDzpm-xKG7rcYJdU9fuS34tLlGX8pMWKZav50-souUfkSkCO-vP034Lhnwn4uJXPUGISCowcfsdgQljCiV6oeHkGM8
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BKsXrPJdJb4Z93JTlP-YP25r7Kg55W3gFThG-7jJuk8oKeHKBTguvY8LV7-LD5O93ts4IyZTWLxMpPgmUJvVhPTOf66okqCFNJzcd4D0CI-C3kWnTvKekAOr2QxBr6jnC8DsJXRRgpQQ8-wA5ycDWGiHVb--WNr-5JVOwvuDBLWqO-aeGDMG_ZPhDBqAa2bibV-8sjMN6iKxsaKl3xSpDbjWieb017QCOnBSJ5aYU3wXNiR7y4nwIZY5yuDdiQPjiQ
        - kind: bookmark
          row_index: 190
          token: BKsXUpQyCaKdeNBqZfL-9LHL51td8IH0raX7yWjcCBngm8WxfJXJpOj406Yr-_sly3brgIWdXR7PthLkbgvZ3IIBVs_OsEvQrPLyj__klbSsTsLCAlzePKsBrbZ95RdRXVgCmuSqQJYAaNE8mIhvkqUedPXndZx3wIWer1oaS2-DUtQtvweJmfa7I-pvmo1-YdvyNBj9heZwTdPhsx_uEjGj6jenShCPxv47EGNtOP3_GKFSYhHF_VhUsskjiyOT1R8dMJGd-i5V9vIpBFg
        - kind: next
          row_index: 396
          token: BKsXUHEvviLQJQHWY1K4iFW_XLvA7SbmCqzPs5qFCDz69ib22ysCz8Dz8LKEMOD_zrSnpXZNKKFbH81e2Al_FGgcIjYLnqVweA9lCkZQoyJ9MJKDmpTupq2gAVOEL01XHriHQ0R-sLBBfsV2yYNeNFYnzZuQSMeADP8g0EPeLnjKgpIsomOwgRg48n-_rPHwGtfBIb96HrdVcAntLMUAV5NdfjTp2b_o-GLMS5NNvCGYDQJVr62MTg
        - kind: start_time bookmark
          row_index: 80
          token: BKsXCfalyuwzxB8523P8TRez7z01uTvNH8eSDOYOrU9SbT9usls1kqlP7zUvQ3IoRWFgxTGPgci2t4_soAjvinaisjhTKnOqRQVhOAOo2TpO6MIVfFH_CRvb2Cq4M2voXqcUnBcg50cR3kPzUjd3Ht56BbFaCCv9KTq6_49ReaHZI-mRdD-wKy0TnYRSX28PcfUwFLRn0nSqvKjPDyKU8i4sc1vQaCoD8jb1D1L-
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXksrwVmDsKGNqCFWFQ21MOXQ76veaBG-CcNz-uxFMTPJbcduoGU2H64lKRqyDVJLeJPtvPUtRYcMS-TyVekWkSnXcj2KOzpLvXaZg6wTcL-aRTG4_WIJ81K8YC9VZDIxEvV9nngCKoSXM8yfzs7LHrX-2zkVWdG-Eug
        - kind: bookmark
          row_index: 56
          has_previous: true
          token: BKsXTSqr-K7dBJ29mLZEKfIY09mpCqpNyQuyxwsPKfEDgxfuouZ7Ppl4kKQLF4ExJZlNM1mBU7_xkZ91RGOwBynw9OHVpWzL7e-ZLmK9RbCRpmn5Z2S55b_A4lb1hMQxeGPdTosanQjlUFBymybi8WwNkfSPTSI-W-_oq1EdscI8lW_0cA1JebUE-2CGMzbfUeyGnmkd5PNXyrPzXwDW9Z7Mn_xmd6829wD3hl-XTPpjAV77dhB3r28xl93OJAhw2fo8_vgITHu4KbP1GtOzClT9l04oX40o
        - kind: previous
          row_index: 52
          has_previous: true
          token: BKsX6ZnScX9UHK1BuAtU2zOp_9DVNZsj4DKxmomF0vEueJm1gFdtvULpzkMarhuvGGlWDQZrSXImP46jNXIvimmAaJsx9z54k6mt7rcFItwdxMxJFq82lDZzI7DlnvojccL5hso3CeZq7bg5cEnt9UJRwj53gFuM7YUsXwPe
        - kind: next
          row_index: 117
          has_previous: true
          token: BKsXPf0SdWCkjJ0KERsMISHJGx4MBz1hfuYI5Qj0wOH9GgxAeZzJGWMNrRMMIDB9JdYev-efOroi8QqytLVbQPpN_-gNzMIHrCtr-e7JDCbph0RhBMOQL5H0E44mmBlZ9fFZJQ1x1u4wa_kNo7_lXd9cNa0IyDTlu0Di2y8
        - kind: start_time bookmark
          row_index: 108
          has_previous: true
          token: BKsXdySrV7R00nCjWodaJaI1dk8ZdZp6v_Aiq-U_6QLlsWWYHPLxXnAeKBi3uedLsFyZyoEPklzikuhdM-1DkkR7MuKKANTlhQ_rIqAQ--dlENWmTGAS-zE-3t-Y8e17U2ALQeZ0RXAq1B8_7BemEa3fLA
        - kind: start_time previous
          row_index: 104
          has_previous: true
          token: BKsXuGtNGNPnYG2332hJS2r957jBRsKsbPbkhxcDtohVMrQY6M67bDCpseOOhvE_e_RSvOu9yXhDQVNgGAyQ4boOpVXSwxCwMcNQPW4fZwjfmzMJY68Z64oX-r5mDJQiTCy1xxzr-bY3rPWgmDsRkh1imAAp3xQ
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1p3bA7OoxkAXKsEPrAUL0fGi3aU4haZAOMkJVstkMI9TItX0CJy63wmkXMmBmN-dNPrLCj3iDvI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8dl3hFOkKa_AgWofQLLrXP-nQ1c2L8o-e_cqA96LJz_O4nTUQgY7zWLqUaLAhR5sqJ63uroJ5nfBH1dk_vGFe7ZAdlPkN0JYnwQPjRMneRbmxotYhZGorrboe7ZAYBZIgzteCsZEsEZ3eQiUt2Zvqh_g-qLTYPydM66V6E0_vSBuNZJert9VceP3rwGdLGH6LXivpXo0fCANh4FFeum3cjuqs4b9Bjjb1HtzpMijsHUKDblLCEFzltFj1ohKaiNvva0BaBTNT-yQoWJ_W37uIVYneMjglUuaiTL0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7wR61BJFmaEZXWCTXXatQIqsUgID2tLYap8DKNen-nqA-StXQM_UgfvmugwvmgXL6vhP4JXDi546eflDo1Y-HtA-1KKsbQVFBKwMN0xGWjs4XbgJAbwEBk0EtitOiFnS6MQLGclvYCeykdLJcKDVDeg73f1b7kpJnhrYzeuXsv3sUv7ehnORDmrZM5VbQwPyJsDs0i3FOqE6l2jM9CFhL3XcJC1rLN29U6ENKJZI7Hy171maNS7FJEZWJF4OHB2KdgArbYHfJPwPGcbwE6ZPJx4BBp0hmcKueMyPC88EQV5pGSfKa3Ax4soTqa1BVSRzxkxjPMVs3Pm-E1DylceFYrQLfa3in3aRS1CLjbG9arPDAog
      tokens:
        - kind: next
          row_index: 4
          token: BKsXMfvFkZGSeIONt0Z8pti8vtYyPxSrEysw-0jlX4g5o3H7Jr0DGWtIy_j9fV40nK6sD1XhsCWPy6BO7z9YH6CljUcrITtKz-aRBF2YfRuFkF6Ab1-k7i4JY3XnWYhJn6htXYVSk0jwkIM5KfKc9kRpBdBgXnmLcOuwdCSx0km4qlXmybKizgVf5JsieZEhhJ3kMzTca0Gu-EbApuuslbMt07i3ashv5_QvjPQiahnaRv825YJTiHROPCWyJKQvxR6AiwA
        - kind: bookmark
          row_index: 162
          token: BKsXvscfLPifAeRBIGxYodi1JdCoTP2OZPTyjBpEOQaeuQZ63F-Apv_QCwqAiJbCoVHRmsR35gcLhZHnyRlTEPd9WzBARVE1vCQzlXFLA5unnG3eHIBamrnuSPpdZRZsGFSy-MqOzcojvgBkGM2-KrpN477VIaQuvMAm8XFqoIqniqcYDdxUSSIeSzVXdTZwMYkx6_wkYZ6juVDD4IEz09-jvhOGbUo98lY2otzAemwUOZ1S9TJNvt7I4NJzgVtdo0SbK8n1k-MuVmIY7eWCuhJwvZfiorWb3pI7lYI4KUa-icALbAAGHFxulWbODXSKYaygsDSgwF-DgjrWPWTEcjgaRSp73_pcg7vjPLP5ieDBROoeLQwon1zKq0o
        - kind: next
          row_index: 339
          token: BKsXBPtgKr3w7JpJsvE8V3tHbrDFcoFck65KTEbBCEiUZD5f0Gkez35jx3r6nOAEm0F8sbv2-Vcig0Vi4qWgvi93UGd5L_YmS_iQd2IAn0CMw9grNxxvPB6dq8O9mHbgU3WSs7Wejqk_Fi345lWG26RsCRGIta7mkAnUywej_KzYozxCp-fZJRx6VMWG5zeZwdDpaFiXZN1bRYA0doe2wwu1-KlnRdO_BuxD62RBl-ceLN9LQtk0PIDR0pG6WLlxwEfX-WXINb0ID6Pg
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: BKsX09KpKIH4-WWp2fZv2-J4mOMTSAXAHbTMgTerWCqpzvt1yL2cNG6hTMjUSTvGIrqj5t1H0bgTc36MubH_P7Dq0Hq6GH77Sq3On6muhFtCmMqmWyb0-mun3tLhqYWDyUj2IqrePE0eZcjai5-0lp2--FV_IQhXQzralzDja-pa-zSg5S0swLI93qal7gfzZ-jmPEQuuCveIikPRBlwYCr7CRKzPSNiCiH97fi81dBGV5WXlIYgt16UZZ_GU4e4Wm_SpQ-LBkVAr5ie6aAdazLafnk3n-zNrw4
        - kind: bookmark
          row_index: 162
          token: BKsXutq5sNH8OjarGZb-S5rrUG_s7XwIQA0EfjIJkFXjCXhWs-maOmWcRZuIoLutO9cyWGTaxddTZgw5sTqakeef03GkfEarP8EryCKuJsx8k0JLrGb8IYjNCyYau0uJkA8AuKyqxfv2rGUbaMab9-iI_-PM-YxxVL9xZXQ3-bbide9HtfB6Z6ctoTpUFYV5ZtRTefAvtlrE9nPCdetK7955hgrfwW1Y9tD3a5FD3po3eZ2WcRrQdpO6VB8YFOSCV_eVa6285lLALEq4lvdr3_sgcFudsqb8m2246TwHu5-IAislxEhlkrl3ycr-Mx7GHIH0BKlj_eoqA33UUHRaITIhnS-jirCyYV3_aZothc-kkSXUykZpPRs-KdglSc5C0imESVp4M0e5K_yHOyeuIeKqWjrl
        - kind: next
          row_index: 339
          token: BKsXGFzpOMXA5N4oMmoD4VTwn0cgapes9luA1ZuRZgI9mAnx8C2U4FCc-GgjZndDXLgzPRMr7iirq6dBq2_0LjMcWwx5SlHaHHQ-m5RXcA5K4MmCe510cSqPIVBHH1OiedkSQiB7hblrt5Rrw6ns5AQWjD6sIs9VI8UvRaIS_uEpsZMOBdjSS23xVhNxBBNr7vUT1t8zQOiwEWratS3415UuTZ_D7rLZJ_CTVE_Rd0vLI-6DYHDFtficNqGNAo9Ct1P_NydpwsrwZjV7jrD0afn_dG7LuePvG3A1NCAHc4NK
        - kind: start_time bookmark
          row_index: 342
          token: BKsXkKJ_KpJYH7lX3O0xUQQaE8-RhVeBB_5NIWy2pXxau5ZwaVZmdYDWOejAwtA4gVDdaxVFE-uMqAgn0evjdjrXyfjeZRGB1Qt9j33jjMeckh6wNE2h5Q1HNSzQlmDJiCkGRKRIRDaD4NlDurXBbtbIzVYcaPFrdca3WArcnn5-svn1HkaSizJUbP-iJuEhhUyqEj8oIh65BzfguzSbi8_1CAvABOlpyf3QC_YnvSGo0eC7gz-74Xv1Iiijxz8xafE72eEFDCYuVnPvKnCOcOuA1IMCGWt-idkLGPkXy_gDZi1K8r23fsb2b5nQY8NNIRWBwBiSSTYTD251KcAaF-ZUw9JeZ0zo4fPQFuSTRO95dgx7TmpO6u0w1E5EQyqcd9gphUi4nTExIt6ct5SpBXK6sniTDKpJDqY
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: BKsXtPk59sBsmh_6rlxKl9vJmxwt2uIUZP5poUQVQ-_i8H5PJp8HY0CnrW5Ysp3_pSodoPADqLYHb338F87VY1F3RcjMwnSUHkPSRVZtxDFJ5gg-lLKX071iu8lOu-GCyN6Ap-kn0Lzula3egYOTyg8BG4DHEPWXEYGPh2PVHtH-zjJqzN8EPdtXYwr1KTbXoOCooQGv_gPnM7yiYfAt8OLMaQgzpSYkM73OjMUq-kRgXNeGVswjkMkmSHllxRp05LH5fSzHAQjH3HwUw31W9SzAOmSzUQ4rhLTRYnk
        - kind: bookmark
          row_index: 162
          token: BKsXK2wFjkcKRU_UcAndJRnzaoLoyPi1e9TAGWueHXmb9RL2j9Jok93_C1s-UbcR1VdOXWQztvKQbdEamDbSRl9tNEpjn9wGDhIIUwEdBI5VyVB6PZvQd52elE9Rn319JN6MGoC9avURX77Ac7W6XuwnCmtvpPYa-3PGgfZNJ_2amtVaTXIWSGtWRvlRxsiLh-ZXzCnPm85ZRmWFoSxov36pR6w-wU0kRPOpEi4nUBe7DOgkt0cOvArBWUQos62c66-Uf-d6D1EeI5gY9wukakYTit8dg4ZEqhrWbyran2qO15Hwo_J6sY187TPP5s0gU4GSVLhUCN8GtUcMVNjx3uOgOoaT2aevAABb6C9mCqwd8ZC-Xss13t9eMpKOA3lrCVSk9zRIFZcGdoeuSQ
        - kind: next
          row_index: 339
          token: BKsXgcl1je56WBvaie_Zq1lh4-ZpC6Z26SVS9Ug7q0DcstfOxYWIXVwfIF9R_3muRiM-ff-r1Q5_5WUXrsgfo1D4lPx4_9Xln8Vwc_m5QE5JQbdE6wkFDoNBnGJNMRcyLa4DsYcVB9S1_es5UUSq_uwlCYVEGvO9Ynxr_c9McF-xYInljT0Jila78BJ_bnWCzng5ALKof0iz29OMNOnHIv6r3C8sjv5nU4UjHTbue1Qa6rxJ75u_ve-AdHrw6bMLLHB3jVk
        - kind: start_time bookmark
          row_index: 65
          token: BKsXgHySl5Thr5Ty7nSRH8zekkTiqjP3jkDCX5QGUS7Mtp0_SQpv1cXLpDVzM2f3pp8xxSPOEyk-YabBaUJNQw2I3iHRLs_wfMOtXLAjI938vhAbg7e6AjEfS-MESHQ_0NsMODww93obIiaL6w0a5qqfkDGdsLtWbt8_5O4xmd6ZBg2SimWq3sZdseHCe96JiW_NqjNdiOv8ya50xrWVl_YqzmX5u1L1RjMjiGo_oKKZ1qius39E3Zpv9wdKhabGFswidJhWHJZ6E-79oPMWSHFzrw-hN3ALpmj71rsNmM4RRMLfUJGtH8H4Gorqqw6Pns6-lA09rJXVjTs6UWI0QcSTzQZP3D2jkYGs7W0fxUrXIHb_EA_a3i1vh6eVvE4bV72wlkLSpnqCwmlc4PfOO1wgngK8nOk
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: next
          row_index: 4
          token: BKsX9oHFyITYP1s7AYs-BQV0_tOQFK0_ufFQsD7XwVmUNajopBFEq3LRiwz5tVBCQwYuHxN2pLFOa3TaVxAitwwQkoXIOB1A24zvrztd_OCTm5SSsPOs8cp1WHnYnwvPSM5ZBcQnnHGjf3QQuXnuwklKkd0gFTJV9vm7sBNI46HGzwc_DVXosuSaOdIcpGK8NZVpdMui0_hDx5VRtzNJ
        - kind: bookmark
          row_index: 1
          token: BKsXPgrCURTmmqh8MBk807LK9EC2BAotYyUitfsXIH59Q3af4YkDVJnSwozutgpLtBHgh7JjgbrqWvkUEY0Wtsb6W61HNMVMudrZn3HS6ewoNfTAD4Zuh_sdm8nrovF1jWOyjMINVuamprVnxkldLmqlCSRriMCqRDFSq1_E3oDkWmU22bIWJ_kLXcgjugi8380QdAhb6BW6Rczwwsv13UQ4mW7a0gNw5AjsXaSX3hmxx0J5_Xi5D7x0jJrFx5stGjTYEGoVi2gigeOJGZbBX2dVia7DXcBSbsUPNhhfNWEzbzc74CPGQUrNjPgniKe2ZCLfBp0PVUOePD8uYeN_4bl33kc1Jqq6GMjWpoUi0qTpZT0di1ktH78
        - kind: next
          row_index: 4
          token: BKsX6SLv48eudqFAS30cH5drRKbCRaLAEbTgRL4hCrymuAZncKVb-l3KAAkhKvU_VnfjZcHQBzAqbErB2V4v13D0rZJ6wGBCcZ0uLIDXXwONEvYLXd0yUTCq8fRsp9iC9WaY6s4PFSri0TUiB0Dl3f1GAXlSNv0xbOgmQnXZXFjZtGQYTicY6FULqY5N7pnpKNl-arvCVbqwNDPPwAY4
        - kind: start_time bookmark
          row_index: 1
          token: BKsXMa43xQMB8WmXegMYAgGFIQGugnoaKuoCRemnRgYyFGuQO_Xbo6qDtdayc63idfo7V9UK7n3VbGKyZk1-_wvZ5_fD-nNWaJRAe5CHozv61gsgkuqG3RaGAi97RjPZamXgK1JBaBDajTnpYB52U6iPhttUV6173TUbzXritucOpwx79szp266_yDFYiR8iLgwt7nyorKNh6Bm7XKBe92HtMNatBJbek2Ks8I9LJbaPkFD7Kded4u36lDE8_uFK_4RqpI4xeYRHj9Pb9iW_W4nveoyUg434pHqjn8cqER-7pZZXYzDQEUKQbG6x7Oe0GWfsnTxyEV43mfoGow5bDWvZZek44CO3JzvvQd6g
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8vOCDjdCAeuEDXcURcys8iU
      tokens:
        - kind: next
          row_index: 4
          token: BKsX-3E2HrhZg9VVUl_JhwAnkTIPou1L1nl3fW3KKpuCL9n1RseCPPUgfih8qddW0PZckhTWDJymwBvSW6TzjairB-MubKnMVulc5zIMnKtj9ddbO8zKW2pRK_NmRynWRsY8DJRFYdu5lvAYdY9Gh53M7xgH5wCorqxLgsRTKMYF3L3wj4v9uue6afEZVKp6-j3eQuyYPLucpkCzELUo9fRaFYG7N-OJGAVX-AxZ4LaxjBdzC7f0-ZEVjP22C1qtr7N9DiRzQAS59g
        - kind: bookmark
          row_index: 5
          token: BKsX96uruAqE2xOPLcwGDo09io9LwVjPSAWqtKqLCFaoW9qLjU5cyY0EkElPGz99LfJRzhHZqPHdCg_xVZoH7tNJjsK37Cwph20CpBnnNo3ib1Q5Izp4ImocFJTjyaQfpAt9m6QD-4gbxSh6NAjlkif_Qk9UL8Yjq90AFgmRuRICLKXkf_0z_aXvz2ng_6tu-mQvitblGTWt4IbXc2ZOyelIue3LcwGdHdjUkB7zEeyN274ivuxUyG4cMamxJYQp3pB5vkQ9_qkG82LVAjCxrDurNSpaqcBjlgFohaDLZAp1xAY6o0cFiMz8WIdUeLgeFHB9WhcFBuXpRN9VqSD65FbJvu_ztBB6Gal73NXC1UWW1oKEOJhyTyooEj9r_ojdaMsd5mYgNxZ4rbaiFeBhxPjw6iQIaeZYOmMjxjKn-IvIBed8FlSRDLG5qDE-KWzQ38p2SznYlA3lfKIfptMwSbEZ-O0
        - kind: next
          row_index: 10
          token: BKsX17yuRh7TpTLnzeB_7PiS7UJbLqZ26pj1gTgyYN9ZKOezRhlbcAeONWUX5_oVgqIyn_OhDEbSczDWDKCevpKgAjFhpT76blXfUaoUMM93aZGhK_twEw7CMIeoLYLt44y8rKkxPholzEXVWrb4gKjVxLgbUyR-5-rdJibYfZkkaR6GVdXDfnThID8AY8IyIY5oVXt87irqR67fwPkJaGqRPYt1hw3GEiCI-8EldyjHqLualSwJsjwdk2-_l1BKpaMbLZ0jqb4paKCm
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: BKsXBCD11cDdVlaUx6IZYaGSJmgaGQJenpPqdjmwU-ujEScCd_V8tOCtyyq6sNqNIrc1IYgx_q4gYNhseDVidzvCyeOwiEhjfq-exD9j2ijC1kN2D-yJ7q7qkgYnxKD9iAJcMP1YsStsEBNSBkm5cByZZhQr_5ZY0zI88qjroKiv0I0K5ecXef0wms5PQEdJQPC4yWmv3ypUAaZNryPAMowk15FPXrM2UhzTf1KPRCfJnk04UF0ipTb2yusOPmktRvQiIzSAgzeFDbUz9vp0IY_uTrVEqsvV4E41xjOCBkI
        - kind: bookmark
          row_index: 5
          token: BKsXy4WDSvCWsUilFBiUA0yk95c5-3jh6-cO5N_cuT4JZ9TG5kwYJaAc91C2GMDNk12tICQNy2Il42OebFjX2xD_LL21p6J0c0b_mMjI83Sj6y_LuRX-sSWj2HB-YOq0W6sGxASlQEMfLoWRh3QiRLN7j-9exyeAVRHbgqWAWT_kBItbzKZgxMwUaUWyBSYfrEjr93oH_tSXtMKn645ctkC7HVbBKn5stp-SezTO02ycAZZur9RHKbnYQxKRYW0cgjBnOcyVN4sb_-XL_ZCavy3YtfwetPyDSntyO4JCOB98h1aEWoFJJ6MF_yFh6YmRZm1YOZGzlSi3rwdOwt-vN-LKKJOMwMuhCb23E6Sc8N8s0vUsPsNM5sjE1Zj9dquQaLwWegpsDMYG1Zqi4dirs2946SEQrDJ0dxpwD4sFi63oarbWGeom1YcfbVRKnwfgjhTIg9ObQk0579iyRcQBhCH6y2yVhXo7lK4sNYD8pRVMYYKGyHCji1dohdhFSnubQSN7jxN3v7VUPvvyxK-Z5AQ2Pg7eqDVlKoU
        - kind: next
          row_index: 10
          token: BKsXPhOJsqGaMhWN8xT3VboQf1wksg7qkuUt5VoO6dKrEfkMPs9C-CRnwT-lat_7nq7tBk8M2cfQF3I8Uvy7LTqhzCHMeaC0wj4JELHBDieI52FQcGcy31eSahXqD995DvTePqXAA1AHyvXi-ZArAo2pCP5dubW-P0yNLVpnFsMTNXqKPYADn2-onoKqI0qWTk2xXHWJ5Zv7uqSGWRqBjTHXMr-pT5yMlYGZJqRwTgV-TMcRh70FuYLBZHRYLDoIdhpgl3b0B8CdP_ordw
        - kind: start_time bookmark
          row_index: 11
          token: BKsXhdFBa21BaExlO_VCeoC4w3oO1HtyFY_TC-xjJEwfknzF6Nk_FP9R0DpmI9bSeSaifv_Kyf2qUeF6z4AZRCRfjI8c4jp4VhF-f87UqN5bq1wF6L_sAwfeNBnOJoKlk8oAyaQsHZjDBaiyjMKsP9UstTqcoyQ5hw2Law8J8Q_KOeylgFudjLkXCEFAoJQcIClcaezsu_uVc0iLimwJsmuG24BhjILHVH8KbtSbWwgmPEyOAMZnclHnTRYioVpQMPlqoXKRx3Ddt8IjPgEbGQMXu-261i7JHGW--lHz7qGMxO6rpeN9gACq8zsjNjOPNo8Ox5vCtJMS_wQAHru8F-0IQ8l9Yz5HUivIIlmAFCUwWcOpFSOxqiVAl1mygz32OEqgFJ30Q-D7n376NVl1AzdLzDRmGsG3xSRVRMjNyxM_mUAg1PfjrcIGLaVVnhE2hWbGQg5HY00e99U
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: BKsX-yGCtcRLf_z1B_BjRDV2FPXEHcrkQvjtmn-MqVF63VeV6qikUXHZf5WTmnOxNl0FMvbxADcedr_v3E1os8i3bGzkabUg7JMtN3sLYc858yUb40Jw9YGA62h-NI567N_eMkXmVxhirENdOKNncorgUo3EIXrCHCUP8JUDwVKnqHuEkTzA9lAhbjqaabxQo-4lUQjXX21mhF2broAihv9t78bfJNZtEEk1sVKf7TJWMNyIVs81HjRfPXtjKR0EGbouZn5K1dFHvuZNPcPuW6vN2KtOmPrnDHgg6INjfLs
        - kind: bookmark
          row_index: 5
          token: BKsXp6x3PJETt6fR3vi1Dr4upmjKlbfFnYgGyKScxBQEWi6wfTGTEsKn0k-99hwSTgB-_m1eL4QagGn-ehdSlUFL8JLSUy8og8Bg1svfBEg_fsyZXX9N8Yvl8y5m5hHDj2R6WfvRz8qt3lBdkXe3acvhxzufHtdxfCTnyN4pdH3-V7FE24Dz2Z3Fp2WGPZaDuS3HUXngNzHJyejRrpRPTxVT-v3QTtA_3rvy8_yUiK64MR51BCauB9S-rnKHXqq7afPc-mqQKYM6-Kq36-M7kk9lvld4T463EkWjkLAinKeH86hsIyv0QhrO4zp9D6LIL-S_ZOQs9dqeTC0vyoaZjjD19cDHvaKtxsmeg4Fv9lEwzCxyMIpBPki3ZMmTnchjB45JS-4ceaxXG9yrL0vgE5pW6B8Ld8w0IjXIfGoPQ9c3Er3LQWtSAsEfGPGoayt7r8U1tuj5C3TEM_heAWDjs3c3g1LnAe_ahIjhMulpWgboHIBksQz4PQdVIxgYpRJz45nr6SqxW3N9VeJJIgZQiUcS7b_b6q4gWQBYpCB6kW37N4SCgrZ7hTmkwYh3GGfsrkq2CkTSN0oRTNM6Pv1M
        - kind: next
          row_index: 10
          token: BKsX6gleL32_puh7-zae9dTO-1q_nFVYCBokwu0VRxezcYq9knigiBTJFmu5sJjI9FaAPRkNDIOkKaEnUD_XzHkxyku3tJAOktetaNaPyGiSeop8_rhTJzRI6vIUTWk8V7ieKA4wXDVfOp7WB6g4ZDKXw-RmFMYi5RCSeRqkeAN01pCc0zOirmBGYclUUdGpuLacG30kw3gi-Vcj6u_n33rDe3Za-hmP4Szv9fPLR_m6-TgFuUkMjnI6fK-A-6zNsikwwpFCN0jy
        - kind: start_time bookmark
          row_index: 2
          token: BKsX0KBKrhBAenIa6GbwqC7jjN5LyaXoJks0aC0kR2uKsbSx48HZa85demQEksPf23MWZhr9UTq80R8pZHf8fEB481hGFRIIvwqZvHkcRkWSqElVy2_U3C4vcbGVkFI_X0_SIhZB_7BQKnfUf-Ep_TyUhHGvt3dImlrf8IEhwtD8byowbX0MTc-GiHAHiESVVb2QmcAWZZClj9c9jfFlQ1GvIKI8QhIhXwkHlg4pMddvRkFrsljhbULeWgvNUKneF3JKO3JEC_1SLabcE_-yHw3GuCRfYd1dSheqALbrSJHFIDoh-DZvIR2uii3pJcuYd51VC9UK-Bf1Ifv-ZY4qioStnbJcbv-U6NQZYXkQeM1lRbAmssEARWRy0_S9FBi6CzHzEbHujikEr8gjtJQuhqedvK0ipUTOP2a2ndRx3HBNFmumAA
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: BKsXEcMSEG-U377mOCVBGx6gPtKm4nKiCOApVLKHY1SCXN6cz-sa9EkjcFZsygK9td0Ev1Aptr2rE9DvarmsAf1qKJnzU8OZYT69FJ6dpLfUqQFGTUSnrXc_L5LKRaMIpHM6n6k7g6UA
        - kind: bookmark
          row_index: 220
          token: BKsXKRdCnVDqfEZcKz3l5N77JqjlqSpdONhXp8kn41XWUstFayvt8rxWi5CGEmYn8YX-TXboNE7IQODhGcYxytYVSGGmYIR6eXv_VBDloIj9hkKMyIF2a__PkfiZB8W62_PK7e1TLE_PpHOmCtGKkcttHFuHadiZgWCiLwdn
        - kind: next
          row_index: 460
          token: BKsXzwnnP4fyQ-nJHX-KYTpqLu1uJzxGfKtT0vWjhSFEWLbcrffylNGc-AE3FHJPMIJPyl6EhYhUhqX-xWCaDbG87wx1_zBOwvE3xUrLmdt4eB8Z5UxlUB4j30CLzCEsm1B0i9j2qwIOL0RQlHqqOhRzFrBB2HXGoYgOXKsl
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7sqQtzTrVVeVN0WBbI9oe5d1ppuExeQDi2HiK8yK0h6bajEHOwh3j8rRzdMLAHidv6dm5ur_75fTDg5uP72YW3bCv3AzkoOo7B_Es3QCWyaMyJbMFMg3d816nzeBhyZ7F3IRQrWmUjmuT6kdRUfO3UP6CSXFJy5cGCOlqD3JIoa79UgBIt70wO2hHwDIDnEYXlyblZXNI0N72HgtUesFc3Kzw9wH0c1sJReht0_y0gTqV3inzWP4g6mGEyhZvV6Ay5ph8HQRPWu9H4QPBdQnC-P-gVFyG8cpL0ow0IgGbR1hkdcy6vF_LPTE-EFhmuUzBWsK6ICq_r2RXaCxUzmP30OqFusT4n71cpIfHXEpKiwdfed-lrOv89p34ObLkSq2PntbI1ZuQiOz18IRSkaImFIks1QQBpElXVEd6Up0C5Pl5VXhnRyJinxMxDE4tfE2-og0kuWCftYIaxDLFGy4y2k8v47wA4NLvreFghL60ijn4GTkS5Ny_Ig0s53k4LdeQ2gD_mRmaSelnxI6PsVFjtFSvEd66MZA2G9RZJ8vl-lFspsLY7eK1UKsfMuzgj2e0FbbQ6j-hNP4gxzOgPbxPH_DSaB_0j5oz3GjByazRPqZlSFbH0Sq1GAzPa83v3Pq8tMQITxpKkdo7Aj7p99tTSqdc3_buGa0hQ_HJhWR3CmiGN7lr3CzQXv965hWBPVTPKxKbScLR9YYjCENYHZwVcRAtsGdfs-64r1WgtV91RCF5k1C2T01bIE32dI2j83z38IF5ms9US0RuIo-RLzyxCSglkmeaVS_UtDO1WfM1o2qypgAuvFIemChNL35s55Me7ijbMdphY0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BKsXyGPFy7uX6NBJxfwYzGjcKyy1bU4-JR4kDWyGkETjc1piWj724EHW-g2yPfv7LjNzUQeJpB4QM6j4L9dmP0bd3y9Z99ovaOnuFTjDwyIJcDRlLMFndBQc8IpMmHNeBnGKwPeIAz1h45p5VCuif5deLMmS3NOTCHFduI1pH6ULYvaZYWmacosuIHQ
        - kind: bookmark
          row_index: 325
          token: BKsXd2_sz1dDvO3I7HVM_YfuNGcHrW57J4jrWA3RVnFrOmFm1jNsWM-AnEuw_NuYIyzEARYqzbv2tQX0SOmF5-PuscFdm5H9Y7nh0_o4kFDv0vdioCFnA4bumaJMWP3z_SgPAz4aAPB9zoE83iQL-HNPVda247AEk9oCGGdjkf117hrmKls7lFoXEkpcGc43IiCzcgwmq0fz0_kt4oc
        - kind: next
          row_index: 678
          token: BKsXUzezVaxN9s536lzQG8_ZHoJbNTYxXtUHWOQxfYW9KxKws0I2uPYrzRaLWrAW3OJU65lTvzyBFKt6iqYQ-2CUrQr7HnzeZdQqrMVbuO5VZXcNEYll5zMoigKioSTNGDxwYbbBl3YFLGgEig0NEwuO2hQCECd33HLRBkase56bp0eSuQ_zmpWWBuBK3XzLWLcjWg
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: BKsXw0tK-Y4vvyIcIa3SFQ3xSgUjL9ntR0THSbu8meNlZSLbc9NNNXSljD5zkONpz4pIE7luZ7o6rWU07VJgWu87eeQp9Fh8Cbggt4XtERl-Ev-tC4AVHefB03sHxuS09lwmMTK278RQFgnWHO3eLxMk38G6OS07wOPny48-OM3pBZFqEqTM7-g4nlCjbtGMO0DKTQcwxkrgaJy4
        - kind: bookmark
          row_index: 325
          token: BKsX3PCgUyYkbQ16zEhBjtzL_fJiURIMk4vxYvD79WCoTN73EyrNugv9U0NF7UmM_6_hy7DUqXIwV_xu-FfsP-2KzPQA5o_eNK-JRTfjCdsDGsCrvYTYLeN9vvkD7uZZpfgWVURTBn-yev9c7TT5YTjzB3obAEOaIbGFmUlSU8qCCCpr0ZpHoLoEa13pY_aCEdyHTq8kUUcS4DZDikuotQSpHWwG3qX6QrWAuEN53ouOhI9tIOxi_mAKajoN2j6_TtJop8BAbxo
        - kind: next
          row_index: 678
          token: BKsXZsExcRGJe6z0ggJ-tGo78wf3vY0ahWkCVQevC4JmK2tY0KWoihXDWagjl5bk0mnxPk-ujeCe_u_AL7isDdz10AZvDA6PMeoH4-tCJx3LxetdPA5YaZCXdoDfeMpAkWcK9hEvqWhjfPX4HUd18-JL3Qpuscs_UfITS1O2LtDGK7ep1Z64ZzH2LKjFaYzcpLM9w9aoe7W6U4Ljpj7DHMMcidYqH_yajpN8jUvzIJkCZ_ZG48yCmEl6XlJQRv9eWGz72_XbEPzq5ojrZWBENxnRqma4F-FYCnD7MQ
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BKsXQ2XreZfccRctCu9aZm4Q6cyDoFWcDP0PtonPMwC-9avEZJEpmyHf4J2FiZw9iXcVmOc2g4VgX8pvGQt47oLcb0d1KaZiydqJS2rYsCuXr-kjOrB4KOjufgMRvNgSGE6xypJrgYlLjg9he3vzvUplcx6SQT22gMHxo_Dq--hQuv_27CAMCFP37RytIr2UcjkiZ_-CjZpjmod2Z6kQHdU
        - kind: bookmark
          row_index: 325
          token: BKsXCw1_v1TsafD16NoS-f8sukAasJ_iFNwbZXMU1Piue7lNZ30w6_SPzvBut8xr4gzS4eWPjTxjWutlWzIAoOtbT73VI9u0SqGJ7weKqxjy1EOqAytrha6V6u-VbPTXeV1YfuqTr_h2g1klsnU2V9ZHTzW8k0kqGvVJ6E4fB24hY9kpcBfjDWsrBXEAYsJK84eWUpQLuR-NINHYzuLHIuqPy6hIPOmiT4TW_NNAw_aP7qyAUL3IOPrfxhtagK5cmch971XuekA
        - kind: next
          row_index: 678
          token: BKsXBoLO7XVeBYf6ReJY6aWJdAHZ3b291DQGvXOkC9rYEZ_SAvHi0fe3_W2Q3lhZkMF434KNjBUwdeZ2mQc_YD8dlEfnpFtvoyBZ4g0DZ2e9Egq1OiMZ5IPTbTeqMFZe_VYi38zaQcHKuTFU_jvOeqwM-t2afSfiPxPgESlaMmbppUDIO9bHMVWzOYnNKjzalNpQv2lm-Cvl_68A0bRybTi0SPADxxQDkuv-I0IpugG-uib1308MD5fe6dbpRtOAAYWx8B9QiNiYzP69Z5TZ8E-lh1qBFyo-
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: BKsXfiW4KA54l2fdK-O-Hs_e-1eVUvX0MF7IUkpTIo55RrzL7LrBcLU7UThXvMR688woZW3w1yOTP5LctEjanj6DtlaAomkKriDI7nTk-aog_E50xhhYXLp8lx2yKTADTYws5Kd4EbvTMjooER0xEBc9
        - kind: bookmark
          row_index: 45
          token: BKsXhArdvYKxXo34uazq1bojuxmApGNMqA62cTT6VSNoi3sPPMI5DKZQMhenxlatS73Sg6qXhBar_9GwsLgfeGOUNGfVdM8uZulveINUtR0gZymDBHYpNDbEkt9wNK129TwcvWRp-ujo8jMwuHkb8Q0vfFocaNrZHuLwJOvk-108Ep2IJnk-J0A8TJRzAWtPtQelQnLV3TSLtWKEwabQkqbecE4iDPTGsU0n_-UHXwoPZw
        - kind: next
          row_index: 95
          token: BKsXanC-vJxkopy7Mc-oK5GRv9_fdTPFcsfyJEwWPZ0s7T5NVm7TPz876xewarokJhnMqCVhFYfnA1rpggkAV197UEqjBLvr53_PCc_ZSv279YfZ0yAT8RQuOU0elfFdv6qgTUnrwpi7T44ocliFqgvI7IJkQ3iF
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh2ct-YMQCLMDp5AG93JmNJ4XIjFDvTp3dWbGVJwcnDtrLJgTwFMVLlhy1WDtS4aKPy6cXnw4osiKHRHDBcxkdvtlHlJYyoT6o_El4RmBLGoS-ku0QmkfJ3mC-1YaPhUNnVhqyGqL41aV33U1nofxor8SckcypnTwdXfOVks9agGjOzoI_kM-dqdw8lVeplJQiMpwXE4YXsyz14nPUuXocvyHqcwzgzm0kx81LMrHlHuH1a8ZX752LtXLE5NJlHjqfgLJfL937h5xDHWg0yz9_kePQdOjwO4FS9WKg8gfFqnKbssU4cEEH-8fWdiI4zYCq7lIOfE3l02SlzO9dj7PHCd9vhOHk9OINNz6Pxs9vIAcTlIfuTeVHjntWfKmjtphWCw574kgLJ6RwdXmnDqqBBUrK06jKUcjW0nmc1WoupAJezWGuvqmuVHLUyQHcY4Rs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6P40lApgG3Kt3VoGKyi8c-6H0fdDoabczxRv6aERfJ7IZGh8lGC5RemvKEwbxHbZRa-zd2mLSEqOb5gWIJJ5j2e0RJq7AlkkTukENIeVBbd-HphRETjq5s61IAeAQkN6q8sneaRYaSO0sAZ84cyxX6--ExCMiNovQdKJOrqGorOLfmaepQ0DdoyS0GoeDRfIrrPnnUkC_I3PwMliKXU4sjIOVxvYCuSEjV20EsGCrLK95EsTFd1CdRkKjUCITJrcg1bU6MJ5VaQNarbAN0TJMsPN3zdYpe77FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvI6ImukZ3Q_O8IEFGTHv50ndlUaJPfUK9eRgJ6cQqe-D5S3nm8FhXPGxyC_qDzMVi2BkBrUxtguPkQVrGz-pp1u6BjiIdhtG7MgPaYZh8rPYT_E_Rf0-IBxTsFVHaI1EGK0i0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BKsXu-G2hl4Pu7ma6MQxVjFsRtjw3sBk8K7evsbUitEFv-EWTCpKcqyg90oKyYF1IBQOcGnQ92OcVWnO4QLVGvr1vQrHZrhgZoIa3HhZ8yz-hFgjxtUZ29GhurSkiMIUPRxr2uLhQ0w_7Ch3cqJXg6XFHNdYpGX0H-xNjR8BZM5hV55z4J7KyQUB_BtiR0pabJOiL-EkYstMlLs_RVVVCY6zXA
        - kind: bookmark
          row_index: 240
          token: BKsX-tY048GbnWc1fh2dOI3I6-zdvvBVblRIc-pan7D9h8T8hDfmGtJEyhVdJJK3DtWGKsLr4xYePmYdgBPNiEPrpyK3VdGIwKwe6fwdLZ-Nzj9C-PxNjtt1EyGPwRgKOEeDJTDM16cKZyNzJy1KEV6Gyb8s-NmbXQ8AQoQtDjIxbUIpDN786Gfd3O8mOit5_DyxnGkuA7GzL-oFnRbsKqoXDOR_gCP55AQuHiN416tnl4vq1ynPq9C9GQ69-CkvR8I7ucVSrKuvY1MYKB8fS7B2MOFaqONh9G98gCYsIIcuwRVylqsFvm9QoTg9_oo28bWS0e6IF3gpWVwiQTTsENINEyeN
        - kind: next
          row_index: 500
          token: BKsXKV9467dnny8aeyzAmR2tWyBvYGpE7q4jwzz2j6SW9Vq0PiFZb0VG8i6YvMAydy-n1ga0-S-Tao5k6l2dJ1fBGDctgpQTmiQm4tciabwWCpTP1cJF5P0SCnLBHfEKuXdis2awOppJLUWZ8vez3HnxAPdwGKpKAfXD3Ot94wql8SRjWS2CWq1df_jIFA5LfpE9bIXuvNuHhH1PAJuw
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: BKsXNoSPirTgVEISXW5bt_FhsKR4c4n_SWLCUN_orYDlp9FlrlXrjBF7yBh3PCgtprXGAjbw5kt7KcoM-_t8r9xEkCXT6_SWkzMkiIecGoWfIpCs7jyDfhv06GHyeLGQhhMmQal8bRgl0xqDNrcORZVRRFUaQLcLEgW_AMx4zLyjGfjcXZymOec2ow5lQdtTJ4YrDxBsKPr8AjL1dg6A9SpwQ1kumyCzpOW7BjAc2Df65w4LxbhLHy7ecMaEjymkeg
        - kind: bookmark
          row_index: 240
          token: BKsXLs5ufa8MFqk7uknMTkjbNOKer-73eLhDtrz4s7Eu43GDPx3T83PBhx0rYW80rXtCPjxw-Zn-jxQiDKNS2qmSrp0iNPPKqFn-HM-dQb0FZ4rqBglIdsWuI-TEctW_poHaXYnq5UtqITz-1G-uQy5BGmVIIozL7F_UJ8g5HUcDwctVOSzGhLhUsppDNoutl8baB0JzzTgdRIbfApD1My72oV3A9O4z1Ruen3LdvT631QK8vY4hFf2jUmY_6E5oLoKifUaxww4WnmauwMQBcVowaCO6UfUHCi74pAAjOulPF_vxSQa6v-Wb03S_CVBZmrjZg8JC5KCtmBq_nxynWVdt_963WIyGZBhrF8F_zN_AAuAWtbrGEvv-n5o9ZF6RRkSsyLDKwbFzI0tvT26PwqoCwCJkGhoJ8rvl4KBdMBdsZpscVHzW_pCZpOOkobcCwd7fHWBau1ftbi85mslfoenbkbpmaO63mEBVyw
        - kind: next
          row_index: 500
          token: BKsXq2ihzIVRBHjR9GAbZ9_pTz82W-yPCS6JXEW76IKHx25Y6zdE0ssax_9UpDXi94o07sXtQvgOq2tOVa6jVq7Me8VM9pN_EUggHZqsFnjomm6Da7E0fV2fJlB5pP1DQ5jBYQRJdQR-GhfrX02frXeYk8ed0k67Eg6jk3kZ2iPue30cuIwhBLIYQF2sTPo0V-lSuVmTUDdaWPumH6JTTYH99ZqBRCu6R5EQN4wsbGp8_q-XWMjPw1_YQ_7SUZEOJLXcFZgcu3qFl4Q-xT5Y_WvyPeumOzFI2hILRLxXynH1v3YZZYN_LZ2FfDZoJw
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BKsXQLw1MaFLXrUH_ssaIRSd6UnJbxUEhSlw4chM8W24MfMYv40i0gJHFQgKfbm7H69DzwbAWLVyxYig0d4MFmtPcX4kDU-BICmB2O9lvUVajMujf6JSBtSw4227bsURFucxZzR0Zf5K9ji_Q8Y6MGgtvpCRgxQ7u1Dd5uKm6myzWmcQHHZQC0C6WVL57yiO98YVzZ2vZdm7xDX8v07wlYw5yBOqGnEG4CV8NNB7CQeumBbIPoJMeZpm-Sfuhw
        - kind: bookmark
          row_index: 240
          token: BKsX_Ju_IeKMtx5ktzT25Rk236mq9pett4JszUT0BijP0uD19peQzBLVMzilBVoxCaAI-BvVjEKViZSkJshgU9Tyo7e0sWNeMRVpfSPw1ycxXuKeGcUvpaWMNHIDCA6w8vEAVGnkOu_oftu1LqFHuur58wuP1Ts8ZoVAeqml9OWxfg1cPNDAj2Erp83imkB-xVuOsWttC--Aowj8cXgy3geYItyxQm5LGoRSrIMG1R4yP3jpF4qwMuwocyEsaMn4_5ePOXFxFH6m_vAuEEC4PHwYCUtoCFcfY56F1bgK58EhnX7hjQFd8ai1lwUwmE2OTNHhgT3_SkmOBLELgOiIp75Srj7mj3AVxaxPnB9ilv7mcckGUJJ8K_acdedrG1YslCHJB9Ph5P6m2Fd--e4p-1oWV8Jv_e6qad_Y50aJKSFRcoibzDmmbLTIg4K8-kDnNlhXrqeWR7p_jrRpxAdMzDd9a-w1hUFcy3uWpdFc4soVRu8LjJ2mzWN9Buk_DRtS-2PY9bxMO0vFXhNRRfo
        - kind: next
          row_index: 500
          token: BKsXdkdochX-BS6OuiE5j6YfnIgIAsLlQU1RjZAW4ZjS5R9k7C3kzuvUYu3WF59XSyLltsape6o2CU8e6sKcQJM0RP1x-yZQKAheF2FMaAlpsI9RJ7Ip76PMab4CCGdznyf6e3wOTBoYWVMXnZMZmK4eoPaI2vYgiU3SYvpCVDNIHAOvRT7xWzow-aVLThTxLKDusAhiBUeQSW8vHNpO_IhXt-xJGv2MN2b1tgA4K2dVrvCL_QLsx-69DmY-tkdsGVY0v6SyA3rvTWnykYxHUEXqYg2zHjV073TQPYS7UIsBlKYftbTXdu4SvIrz
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 2
          token: BKsXVGjKfxsVhbIt6qzeB_V_PQd7OVgKVyRdpz1faoFkwcAbUq_SCWswD-PMKcE8LRCdzBSUCgKvLnxOCPOXkAadZAG19brLc5Icq3IYDpRWuDml89f0WzaBiMzHIou5j0GPIKWU2czf8QKNNJW7PCyBdbvhtw6_FddiuWUtQjgYcVVuxJ-W
        - kind: bookmark
          row_index: 3
          token: BKsXbD0IVyPANsfN_pnEJ2x8uF171kjezGVdKC1Xsm3wR6iounORn46Zyd3rSOopgAntoFEktdlR5Fb5lomV7dxKCUdXAIWxvRPKFYPFW_aiOnJnlTpQe46xHhG3nihBkHxn_zMkGxMGKGMgXdTDBNSwoBW8fImvBQUSkce8alECj028r4tOcbvUeXcNmQtffO8UxKbqdfw5V3ScLLl9_edHjzPAkh9ci91-lKpMo3ZASWCtZPG5pV4v0i1eiTOIWSGwjsutPWHDarGYsks3qALWjkDDSCrZn1yx5WsTd7Fhq4R-0ufzHi4c8MFq5EmYX0UvORbaaCpQOHtKk6cd3Hw
        - kind: next
          row_index: 7
          token: BKsX6YFEiWRQObxytEoifPJu81IfDt95hT-iW-kI051r_nIK8Rq7r0oq4kxIjUi4dIMxBSC9eiwYxgRF8PDmLP9eBuc0ZSWwhtVpoNKL60siXqgxQhsFAe8mxRfb5ClvCsjdux3bWS5uIFMKKXol0lni
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzPQzIdkvFsi_PCQJK_rFq00s3YHsU_Ww66QnUEJC4zBuxFNpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: BKsXDMClv69Wp797OSLaqkSt1-QFXNP1zM8m7HD3mKoaOIoeZkiFcKmHolkelFOKjJvGqmwPmJz0OtgOdgd8mhgzacJ9yGep6z332Elj1sh-KDlM2jZ-VJ1mfaKdtM35nyJuff6y_LMe4GtqseYGaD3gr5rEH1A28-DEttr5uM52lH6OMmfCmttGq7USd3WhjHXzqN8PJij88FGGkxx6wT9x9usRvU-AYAdUWa4RE2mHSspeWMK6gBzEOGZ5Pmn2G8Gqny3bNMxvmnUNCqMRDJGTFpeWXV6nSy6pocTILsU
        - kind: bookmark
          row_index: 12
          token: BKsXlmDIop_WxdUgYkIfdW85bf_lSNA7rUleo44JkbnuXxrLIwvFiWLQI_hkPE3jrqNm5dkinZbqo7I0w1aJmFYe3_pugMbIusP-1M3Im6YJ8hIwW8YRFUqNffJiZDG4WrCl9ab8lXMLCwGHeuOilaWtZajxt42jGmSMbk84-3YXl4lQqEKxmYLVOmWbdIF3K2DRpEE_2W0D2-PqmDGmiqp5tlVU-LWO38Tw96lrBDLPNmfdJVONb-JCVEl5ix8OK7s-D5DGBy4zmqvCbMcmstBGGB3-Xvn7hQ-2zE57kG_DYXeai5RBVQvJRKX6wDvn3Rtjs8_niDI5r-kXZ0Dx6b8P-3jxYJLZUfe3aHzHJSlVDgbcT-TQgMKhTHXShvNKdd4xJjGNe0RZITw_wSJOFLv8rOn0S9H7L2OQ1wRw2GR9YriavB1ISD4lGrNcvbgtlin-jH_MRwSgN8aXFInn4-Ob
        - kind: next
          row_index: 26
          token: BKsXdEDsn8o0vs2X0U5Wu6QFt3Mylc2AvZrL1QMk8sg6Ak61-UsybjvXoBhKlPiEYmkuyNjnBh3w8r-zRuS5SBJr0sjZjGySPLtcuRd3BPZRkqhQlLcE-IFGQ-vvZOMilgN14xTFakU4t6PZyJcrpnAWpo_zYsGXEfROc0Qtbx0jqwdeDVxXG58AFsHvpP84B3qGae4XVCF6rrMZM-uhtovXQg
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: BKsXWBmUKteJ_AXxebq36ntO199YIIu9wrVVNXDjYfc8vTfuVkxdfXuf4AhBUeNznJS1zA8-Bb04oek4i3AAMj3eZZ-dnQPppJ9Ma7Zm_G5hj79rsZ7DlWVBgHEHdYdxbVPvlnWRO9TimzezvMGdYH7PXNHd2k3fTI1gMpxTdRMkhUguLh7Pe2nhGZMIU0jLUVdmORXFBdfM_P421o_U5ek9E9BWZxiKG9FyHOk9pYGWzD2d75sgDaqk4CEh1yb5MT47jXFknHwMNIqmUHsRwARBzIZq8LvcJxfpVrcmkdK4g3fTStSDZ52l2mcPK3jkqEH5xC4ePhMgUdR3r6t9tQ4
        - kind: bookmark
          row_index: 12
          token: BKsXRiWcceHD8K3P65W9XU05D7l5PC_TonivfEi6PP4ll4WOwteAS-5FQqMcUGnaS8NOi4CyLaivYwc5W0DGQ_jONelo_iyX3JiWqPwT4iC3fTUr5ErZnErzzM-p1zJfuLSWI4ngwo6QAIZvBbyDP1OWlDnh6ON_00QWxHHzQqqvrJjo1E3r5fwbbHThryxcQpSbvaYn6AJUHQ710PRnNyTyKvrLRCDG5XvCTQT3uGxiwtk40pBrhiIV2WezEIZDagoO4C6FO7u3ZUx2j6zw118L1424YoFgssqzzy_6w624Soz14asjCl_r8hnId4HA5h7AjQDukw8uMeDo52zXnsgFDdwdI3zC4TElHFhN9mQ-6XCbquAayl1rXhpX6yYDpbm4R26FD3qhn_9le4rbl7R_Pmf4G8MrswKOyZPl34OFvPNGclEhgXpoGl7zJAFKKzhzJEUO0jkXT8vBuuPxJHmFo69_1si7M2yIG1s8-15mjSnHxGDoVU_r2bkXSglYfkpWkQ4A74r9ziE9gxufLxk00Ae155H5AORKffv1K8gFXs0x_FQtKUMG3zxiYo4784mN3AGZBqjDDX1f
        - kind: next
          row_index: 26
          token: BKsXfd0dBZt0Cwjw3OCULVvXXVw_EFusByVPPIyqNSgRqUoDwhlQGHljVKNr2B2dUfLUnoW_AVSYeW2iWCWywQBVzo09GrWLPL4pxZIAIQKRqsBuCWWVYLWFfSH5zQw97sFe1gMoUG7VXRqkTuOs8Ckvsx0zpMKrrqOz2zFLxQCvtXVCAEYfFcDFbpBED1XP12QSQFrv8CDbAtKuLuGL0apqm_YfK_UZxGGG4sUE5ZrFt--gzpq56aMpIRQFh8FJHk4ORRAaz15WZ9uxbKFVDdpgfujb7UuLGW49KqkO1Zb259NjA40h96pEA5tX24YV0uTRrDQyLmOPlF-Rfj5gGXoTM7wpvxHT9QYRS_mbZmJKL-QLiw
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 4
          token: BKsXjDjV_nHWj3-zJLJ52KEikgg0fRB9_zEHa5H-dtzMpiyF6Hug3NvM_YariDMi-Tkd6gE8CQXEf-9m3TJkJFvKLmAikjvJwi5456wEBU1TVD3YcS0QB5TJ2yUCUbSTPgud1TpFX4tLa45_ZOsDyRKjw9tja4ZlN4Md7kK5_DNwLL1FZao4XvlYvSh2rh9dsNeprXBR-_yDOpoYZsPfBDjjxE9azAOEGjOnZzCuFHJyJhhPZmfxNLtdIqgvKF4kFW6BCrmqX7hjt3jiUg6BkmBSwrbzX-YksXl0Cu0utNf0d3vL2BhVaoF9L4w4xmOfjFM0PxTnhb1prDfhwFWsuz9I5Rll_W8iH1RMWpzaZT7oENqX
        - kind: bookmark
          row_index: 12
          token: BKsXE2Ru2PEAqG-AhAr7I5BFotY5VT3Kiv3nasCxlzGcJpfduFGZl7BDRDMMrYczwyiGPmu8tEc_9OAS0OAHQodzEYkxrEofylBdA4GG1qwthlzkjhP8j8s7Ec-keyU5KvkAGJK2rsDYFDupX9mEMjcn2r7oMKrcN5w4mfMZIwxQxYiXVvx6zlwhtOrNKotprCDNhej_IMpFXEbun-pnm-gXyikwDtICaZUpS7i6P0pZ_sxR1U1C4Nk4heJ-5kUZbAumrTmhqJTPZoikq-Qn2pnj2AoeYFc2DfdVYReLQZIhbHT9uwsBAYZMdXtBYEM71t4wXJYET5vGAl5_nRROU6E1OZ3TmUlFQccRLL7mXgDA5KVYUSlbtF5Y3sOz1h1c1POL3uMDHpSSzqG9kd0wNlzNtN9OJmShukFI7zX2l4E10zTvEIWR6OoDWV7jN9q4-LKWrk6VfdPYS1xoWoJpGI71TSP1gxQ7lolTjUqN6kdGYnXw_gPLnrmAc-uzwsc5QB4l0BuDHERVxGu-D2CjPUNx-bX9BW8KYXX0BPLkRkADBclKHCpb84Q8ICwSj_Jt580R4Xh0ey3L2cQ2CVK51esyX-nwfv_gobTQaZDgmySoOWIHgWF_PlAPy3XVaG7TESMJ
        - kind: next
          row_index: 26
          token: BKsXZigUNovs1VYKWhA_YeNWva5ox74X8dleC50Cjd91Y3UEh8jVJkY75KPwDGe0AKc_AV5RV69DkVsKFlpaRsgR7iZiYhjjLh_B-ij5DKb25L2FOtO2WiuhfrBC_QImKg6H-S1U7SvrLQvVh3PvkqEq0ElW4dcj2yDnoRTUGWtTVVU4jN7H6Wsy1qUJXw_iGdzhKjtoFswiD8wlYgjSLSWqqU-Gs0bsdLxA8Na3o9X3bmyGLuQvwonJ_aoofvrIpjlef9fHH-nSz_xX7Fw0rBHvJR3Krxl0WjHkBSaiPdulTMMNmKQdTDi8chCdbRrKmWYicQgSr552M9bziNj0C3k
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: BKsXxcprkx1MbfV50Kz2Fh0GvQ8WXLKv0OUJXf2tbuKBExXL8d5NU1TUb6E5SuCvNLKCVAf906b4jLd5gOBzzElhIRyZmkpFd5OgfDONJWtB2CE_cHeRCiK_OiQssUAuTmshfaSD_mW-CnhkFg4tGkA
        - kind: bookmark
          row_index: 69
          token: BKsX1oIY2XxEWCzEH46pY4ytaZL-9ls0UB0u-i3dH1-5fukZ0M0xzhE9ThJL9AOsrnt0D95wR6ecFD8tzVhS3sxedvD5UN_OQ2HE7g8g6cLtLEHwTHmNzKAWGGlGFg8GF-cxVXzZtOPhpVkkSjZTRCw9hcChAjgmoawEoLQIX7NsyXs-5dUlF20
        - kind: next
          row_index: 145
          token: BKsXnMi8JeMB3VBB0cAOF-cbyJG8tyfbgKXHaFRNI008pNYeA-oRLEIc4r7dgZo8bFLckGPV9seMKlP0tW8UP8Is01tHhguQPPHl4yAyAl9sdCoMtUr8DjWmFsLX3TKTqmNhS8SyN8UvERYDxscQCUTjFyWUgoJGyFAREThtdo3KdlgCU-ZWDYM
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYO3Z_URDvuVDZobmNy3WTEee__VvLPJE_Rj2BJIqUycvUNeaxcxtagVIGMjQLyMYdLOrKGq4FDtAeNOlSGDDYeM1kl0Je7J6Rw0dZdjLr7c4fsbhy51kJQqI0s4aIKXqSH-3UUdRIxJcr0igLdeFLV5NCUF1Nji0xIxWLqpBwsRaAikV0tgkw5snC0AcXtxDvekOA8cVPQJzLBlVhU8pdqPAVWYTATDbXUl2Ipr33cxqoWJFBDSUGigEKgPSpEjhyxFTWLQ-INzXayJKSrHNKVWGLez3tO3shY_0zY1Uyw3bSLaP0fYQ37BI9tluTnnsJ0dpPpgZDsmjwwJm_PfssiUNDTt51sRSZO5Tpnr20laI1sCUIWx1bSndeyrUEywsc-gy9EOrPHkih6uR42DkxDB1r1dAU7DktRLaQxY5R7KaDQA259d-AyHYXscPiPaUxwQSPnqug1ciD0MSBpIpfQ4B4nUf8ZhbALVIGnTYTp38f-fJAWrPBasZafc8L_x1fIOAFrMellPa3v5Q4nCoZJTFtcTZSrOvI0FSMmHJKpQSE8P34_N9lPinjfQCA3golnyYePgWs9_sfjWyu9tlcqIIazAgdJfpXOH4R4Jf2blb5DWk1z5Sioz3fX50JY6Jts45m8oFX6eCaKU1-Sb-zbjcaBQd2wJbu5oQYZSBtH40K6W0WS2mXKe9BaWEv_LqU4jLJ9gw8SWbNytOO_4aiUFFsigXnLaqqJuXmsoKJ2AxAMWRv0fF5RQPjjU38DjQsQk1Lcl_FlpzBxEHMhJUy11axMaPqkTSK61SO4ZqrREYqo9plLe65jv3Pl-9HcgM8E9L-dgqtrDeOrK7SNGjf53B23JoFa8FUGNEY2el1tLX3X5Kkfd-593vWW2meOu81r_x1Q6G_vMkhh4GMKF3ZdQ4C0E3SO6SQD2vrmy-r8JXlt-VSNO4breeFHxYyeiE7RC1dlGt9wZqCfRyUz9ME2MWkXh-3IIuY8x14hX_KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BKsXvmmJMYk6il8V2lnDsOYbcuTlE1LeCjcuI88_6mdh4lp4r8oeyACG0FWpq1ZrQqyyXf8-e5Kel7CNY1dg0u1VtNsHv3hQsnkZY1hTQCW_B9gnrMMylEVjcaUgRau25zIwBM4N5bJhDV6NhGLIjvecrnhOftq9Yb_46aI1ZjDzWyZPNJ6hVdsRBnj733MHRFnbouvuLWClmnIBzl3Lap_3lRMdwylbtOohBOalkO42KQ
        - kind: bookmark
          row_index: 344
          token: BKsXIpFiU9kBhWIIofTXWy5WPs6e8veDaB9YEKlMU-AjvrhLaqW5j2kYMBIVRgzPTmGPT3g6CZ648qGiI66tHbaVg8HX4qlpT_FTkWzvYxqtRUuA-cdghmkmel6COuT_pZd_ZkFJCcKx_Yw9LPqJC4KWc39fj0cEOBNfWv7qqlq-_ZAd3MGjR42C81plf21Tv82mt2DQYcf8H75FTyZShsEbY3TqIABEQlsfLsLzioJ3FNzxTo_Wl4XaHNWmaywdiTEwa13QFrKRIDRLbVIpscS-9LBPxNQOzUl1TmjHGkj3OUXrfaQ5rP0sciFTpN-rh76nLskcdgEWWE57440gq7Mu-uLY-gSG-Q
        - kind: next
          row_index: 716
          token: BKsXEvfJLidiTxknmtYor59GI4kSD4KIfkF2TpLIvB4I2R-_HKuMP9ev1ZlYSL3isQ3n5qQQGnyxPHPkch2-IYPtGjPARFxPmDjFotDvelTLV2rl5SCCPD-R1Ld5gR2gN4tZsl1nLEgyBThUXla1NR6EGdJ1r8zv0yA7belsv05TIcQ4p6VIBhWtVZcLKGW1MtKXF9hboRVMNL3bp2qsiEij-MPKcgM9fzsYJBur5BY8J79OiwVC6SwV5ehZoHLC7SgelEK72kBv5k8
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: BKsX90HApatWzby3bJsoAcklD96tkzgYqOoWIJsqZ5D0kc5IBCFpqxtmLydT0G1RXrydHW3LirsFwee5JPzUffiqFgQVSQExjq0oRnEWRSCZDKyJgOhSQgn2Kcv8J3fGgyG9ziZUukKODC4nXSjQ8kJrBn5lAr3foWCND18DRJAT9mGJejmBp0FfB_toLiHDGMSK3S_oaVE4ja4roOz6N8kXInc
        - kind: bookmark
          row_index: 344
          token: BKsXTtHtCk-ENFvX_sgGoIPuTF7YxOP5VBO3EtHofRAq7KCuBHtnDut-Nwgy1e3uki6QhwAaq7E2Gx7bcrKgtH2IbBS5ZGGKmWMIz9hxvC2yrd7gcJ2e6b34S7GmCqBEfmEIh5jMGXPMRptT3YyeQNt4bd1ma7zWns-AGNPkxE3RFiNM4EkmCp9Izr241xfqCN5Efo1-lVSdza-ZT0LJwqKnkgxkv0ybw4uHpXq0jB-3SsYA5FjPkw6iD8YnFIfrLt9xhfmtviASCHhvDrgpD0Ps4kL_1wuY0gRcxQiSbXxhH057lba3WAjPdcw_g2CVhwMZHXM
        - kind: next
          row_index: 716
          token: BKsXfUgy67I3pLkNIyC7zFscJBNAuGxGhaXRiymy1Dy1i0ep3uuQMe9FbcQqeqMCLDUV10nzibp5ICjfAKzKeTGYBhA0gBl-X64hzTW0-c1r-SbaklnjLZWRuaL807Say_zPMeOz3npcHVwtIEZL5Q9GZa6V5Q3oDu4nRO4VRY9KxMW6UJBIe-WsPScwrPmwhTWpeL_D09sLWWdC66hkJ44Y8bjFMitxmZ-fAGz2qXKnSVzYU53Kcxk9fuhiiCEh-rTA068mJKKHtFy2-Hh4hiQWDyCeq0QKHiDDX4KEtGfMbfiLoiwPVE5Lm8k5DUx6Y3_yEvc
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BKsXoaIXxOzdrGi8W8NZj46uOF4W4EU6dP1I4ZHyHSB24INK2xxUC6gxtJO1yoce9usScCW6s3M7hu8-WjqwHeXF6XncRZVQPW1Vty0t5i9JgX6eWEkuK56P7JXI-f4Jh9imhaTKzi9Yy7nZ2aekCvdUmT9duq5Ym8QYUST3mo4vcDFg7mtkxMHtlq0GhXU2tTLhd0aAsgfQ38yanDUwtLJvsiyV0XSXXveSY5iP_0E
        - kind: bookmark
          row_index: 344
          token: BKsXXZhUZEH29JF3VWMYzo9ITFkWd1cXQsA5pwbm2xN8KgqufOdhNbeKSoLwHtUw7kfrcOQoDd7uoS9XcQyVLnKr5q2VBS0HLj5M03BAdrkQa--LM0m9lbU6RytUNUvWcVC8NNhyb_TZEw6B4u3mceTU13WPZY159XGy3ZxS2CcuZoNiZkURplxfY0Rae-u8ROHd7cnxdAuYF_sJ-zSXXXsgDPS1JHjayokUO5RTjmC377ubnJ1TxLnu5L2zodQGpfY2ukGktIiP-lBSO6Eu4em2P_jyEcR96oc9flOH34sJSz19buoLjBPoVrJ4ezcTOw
        - kind: next
          row_index: 716
          token: BKsXD36UjJqVuRU3gnYcCnpIMgOJ3QOU6pwuUrZY2SnNKhvwcEAmR4Pn6Wbj8nF_dqXRdWM2AHYACKoL031IHXHIcmegdCD2qgtpbYYm3DJG_iwA3bsZuq-VKp63MVSudMcoVKNwW_riPoZVQN74WcwKfYDAUuZR2spqHlThGiedPiMU4db4Rh80qCyHJktApUDFS5loBsgaD4_Nk1-JGM3wwlEZ4l1QW-M3b1E4pEKWSu9oC9LgYlghTB5gHKJ9z4wxrlHU7wTrRoVI6tS_wdyvHU1lnaGsirE8xLHJ4WThz2pw-XasWxFjHaW9VfLSX3nCSA4
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: BKsXz0G0pDZ8NHPA2lojI8KPMk8r0xa0mF_oH4qlgZnd0tUmdKNR-yqdN6fnj0oAD063NszkKCtKiyImhAI0g5wt-NJ2YBwcZmq3oDmgXuKPUhe7Upvp-uWrjNdPCu9UUNswF2mJFTb16tjJ3H-kwzly32jQOA
        - kind: bookmark
          row_index: 49
          token: BKsXtiyYNZAPVeUuqLT1x4aXqO8vcYi7x2YcPMZISGF2GsjCnjWI9qVfEk6Dvsh_oRdtiDTWSSwYO4yCtU1pgKtDdjMlg2fuba4-0c_4yAjiJP--9XJCYazpikqu_EGZ8idEJMsBNDyYdwHgAFevdj04jk8Ck8IBnHeox3si-tu6xSy1lsnfXku7UlhZqFcTrmoFbJq0fiPjQW9YIpC-qfdxQeNfh7Cfc9w
        - kind: next
          row_index: 103
          token: BKsXqXxRSnrWkcU-Tc79YXOaomE6LGjr7yakGAoqPXAkuVlkz-qsnPpgLr4FR2c9bTS_GlFdwz18mi6TR7-7QF5G3v0cQnQb9r2VMjPZd6I023ki8ZXH86V9vF6mVY3CuLCtxMJFhK1Sg_XUfmFH6DbfRCys
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZK8q1pAr0yZZjVvRn46J6NxDMDD14LD85eP234-OiG6RYTDy_ArL8kl1GmaVILyTZZ7ZTZ6TVWa8u7wCqTHQMFRDLwhgO78VkmURkr71Ex5BOn48uIWuE3apBJvRaZw5_pxyg_whi919Mu5qVH3KK4IeUezgQ9jCNij7GPpouJmx-ZoZ2XhUjhnQopxMZAh5V_nXXv18urXAMct9iJcOt8He3IpZ5hfiP9kn-vL8gwZ-MP4MZUWBp1ss1URPpAAinQKxJX37laLzzVnBMA24iOP_u7q_VWSQkc8Bl3YE0AnwvNaZHdAZhC6y9WcvMlnupIM-Mdwk3SUgEzmDCaZ5R_E3PRL6311mS9Svvsr4FkV9blXUFGodVV1ucX60S8Y6lZJ9zvNqED3IW1tK-N5BDWkEFGHN2VDIgeP-e4-hddwa6VWUPzQeCuZTVixQw1R3dgLndP3Xfva7P-dh2yX2mjwsFFxqob-0qVqTpYlhGhnhonSuYHu21qcJrooQKWlXd_4QYXjwNdJNg-ID2qUfH3qX9C7eVthFllXpzgSM6HXBdPlFvoe5c05fdxFx2vDpJngYnbuzbrR0Nqo0cNEEI_ezYoP9ZaitrMK38uFDYP15p2b_q9zEHyQJRSY1gWZDeVkBnHhwyZrKsh-_KWFiJ_IgEU31YUN63CGX_gydshgpONi2mg7PjExbSk-VfMuI-eD2C1atapOqk3GaK_6fqFM7Nfd78WvwV3_VTKqrSSdELdryFvJPcC0akphjZP-0rcoCyg_wMrI3qiz3Qry0P3_nh24bhq7nYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BKsXExpmq8kMl1Y9GOfR2olgoQqgI78OQmA3kLFm5M1mFrIU5MfOwn9xeRLn9ieft70ibrUx6KZdeh1qDFPYrc-htcOmuY1QAyX7gSQJARoOmm2WYDn_nBuOD_JnGxBuPGouTggr2svUBprjM5BgddlpMFkcrU3Dk7L6bOy7kV3TYizuSiU2lbqMpTCkOHZHRfbGCK_Phgo3kwt15w6tvwBkoYZYzklMER2vXsVwOEDkoe4o-XTHGlSjwfW_KiQCMZsVZcf6lN1Ouv4_SRl_P1Rff3YoiIUA5q8N
        - kind: bookmark
          row_index: 252
          token: BKsXTewYEOK8Ag_k0_jce-iadf3CgNGLNcmjAr5hjkgWU6IGbu0kfAkqQnKhPnuKgv2rmRhiJMBmn479ktlnZ23CvH67p47ICAaJz_zyJmlXY-pdMB-nPyqZmOGVAcOD1A2xQVb3Yfz0qEz80uFkGm7gIEpGCGwdT4V1yobik7pu7GowWzsbnOlJJ1hn0tq1bvVhxUZ6PokVBWw4O8ZiyFfK52j37EqT0ugfbr_XGI3UqD0XHLqkKr2isddiXY8KqXVVkIDT-28j0fMuX3vNf1Tg8CLWTULiw7LaZTdH1I7T9l0tAUzuT4Ie8GxWucCNO0NFXQFPV8vYaOshThXMX0mNx03WWHlR0M3sy8Axh330ZMV7FtjuWAixKAB0L0WriaXd-OVJ5_8ZqynwT8Akry9T_6HjhZ70vhtf8S-OUTqxAokYgTGuu_iqAyns
        - kind: next
          row_index: 526
          token: BKsX6OiL25En4rX6jGOCjLfm3_bvjM4h526FjLI25OmupqpUM5Q-yD2cHCBRXXnmI8lJLAH-ft1XAvourgTrvomg9SBx6ultuix1Zs1BQjJOxwRUsc4s_8LjCjaA-HgUJ8vFcsmmQQ1ScNTVnJ9uftUHLXtiOODnqsxNy6A1wWdEGFfmlnmYWFV0E_l1qfyLR66Xy_WrIABqsZxkoy0pCIAqqxv5vU4F8pwRrQG1be4NO1Q9LK-hfexSR3dyfYksRmiE5qOf3IM_yH0Whl12g0ny8yKwYWd8TL4
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: BKsXofaYgV3D3BR4ZVzQoDIa-yskGnwDrwJ7O4puZ3GDIy0ciKyfDeNk6_Qjt6k5ZZSu-K4YZktyrYlgCsW853lnbIS63cuySZS6bamrFDgovWbV-njF6bUuWCHnzbRa5S4F6PgMiFmKcrG_5LbuWK46AJ6nrKqPGXuIVK2ASLHps1wBFUlzbZPHSAXaDTUxYzdfCaZIbe9t1UDLpFcIZ94nLHC2hYkMM_eDh6rCzPgDWvo_0ueSk1FRo84En3LMsixm7XI2FKG3qNMQNTwSEZaBazsb6Wc
        - kind: bookmark
          row_index: 252
          token: BKsXzN49STjhm2mEB6Cdi3l5wVl9d091cqbnFrO-mYQkVN4lYxrq0ZpFmeSJvqwX6jt-dn6sDI38WRHJtZH453Q2jj6tX95LYUwrvdY3GeToEZZbBaJpw-Xc5ate9I3aGuJuJJyOOX54u2NVT4ZhbwCxIC3ANRlbcqMUH2hZhmHHEfM5-CgyKAjmveLnsRrtSmeVyhdyTYdH1Dc6nf4TPLbn_nK0zU-LXSsZ4UntV0Gfo4UiDdd7SBqAOApr6oZ4OZDCSPCAOL8l_fGQo_Bcs3YlRpFwa0lDMVjllQ6AjkEcY6P4_0iRIq9opBFEB4OAOWnlDqYkPHc03VUDULc4M2dTd_8f-QoR5THrRjw3lbZq1CL168dcXOWF5gbobnA1kTuobsVO-f4LVRjY4K7af3fHGkvmE-0DbVqACZQrErjvk_RevT7NFI9oim4gYmFddGYU4fNxEAZMvLLTwsl2axqCAP4WO1TNkNYHpsl2pYum63ilaiS9PaDiqSH1bFwJ
        - kind: next
          row_index: 526
          token: BKsXBmStB3WnIYb9wO5-3HoBpCAKXXB3RUggEn1w_SeNx_vZiKgZTfdMHRwUnQ9hWWHtt-DAuRKhoxSbloOX4kl_dvat5Z0wCcPTK-pB8CDBec1h2yvKd1pJUYAXKrHGfBJXyH7cdgAbjGfOzahAJQd9oNl9MrnoSdKyp3IU2KCrzdAkX4307W7dwzPfALfXgydA4KvpssNoalYbmWESiVgRMQFYuStQXE-a_x_2LLSUpKOCcD7NbDwNge3NtafgdRMBp3vCXDZcY5b-K_gfU2SvpFzvket9nPECU-roZHCDahqlI_mQ5a-LDTZJDW7xDKSIs13QCaqs6sKvAmavnhYBnZd9t1Y
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BKsXQtJz3OhA8NePJnQ01h0pFv1GKYvr1ic6vYavA4r4SpiwM54rmM3AWTEjFsPVg5D4QE43TYxFwfApfJ-tBZEucW4Zq-rtCKvKDh0PwtH7G44sUjlO2fxA4Qb8qDlZu7bwhPKo1vhaWlkq93N7CMYzOPysQ8n1SgSDDiMqNweltNvcchUB1tKFp5tbmASQ7TrVMbQ7XaCBgoNW2Q0oEwDDQ2y0J0_1nTXddCpweqa4TgZs5e7WLeTfa-uCgbEyvBatxrA_6IE3oh8x3VYpzSdbOKCkOf8
        - kind: bookmark
          row_index: 252
          token: BKsXftnFVRYVAWwcliwHMeiwFy2TEXB-872eakV0x_yBwiih0AMctVgkv67WrX7ylYzpK7hWJMXXiLFYwXdXzIkmDzuqiDS-m2xJlipXCmeZ1B9UttBb1fLEI3mQZ5_c9ONd7a71t6MmKctuax7zpueBmrAhWoGRknxR5e8yhuSYghKv09CdbxSSlXosZWIVXvoKM9B4r4akewm9zY2bKP916NKCqeH0oGiU-3iZ6bpWedR2hxBZxuw9LtWFiULvCOsi22RYlO95-etkkDCtLVdKuVbw2TESCUSQE_f3GIg1ZQ9WEaLCgOps0dWTJTcSw3iVImvn1jY1fwxFtw-QRG8TyKgQiZnwbNQhZkrG2bIsnWMFBAFwYdCZFjl1dnpF8qYry4fDO6q2TC8rksvWG6Exv3oH3Fono7-BQpFVSfpCaraVwP4I5Z7DTRU-5PwiYsj3XGdzIm0ZkCxqi6vojgzGg4tWCfLdtTbD-4XFa2jWZIRySVhLnawbfeefgHVKJlIBNS4xZCo
        - kind: next
          row_index: 526
          token: BKsXljasYfIFmCclz9VHweJqHzMiWKXCild3clW8fxqwLc7L3YuFAOEYVGA9uuH7RjGhTlk5aQTodKs91Yg33EK10YpzoJKoXupEbmirhFBd-49I5DlBDO2d1ZJBnMD96seYTV-zzmnHmx6Dk5ipEE_TJ-uxtLHjJaZbnGFamITi5458YBHGvPH04kZNVw4L18avg9I4Xc4IsX7FpWE4S28MUYqodwVJyKqUUuekPfSMqRhQXsGXahvQsebOP0tEeTq8wMnAJdNG3tPCBlGr7H_pdXU3X3YRz3ILmqjl609pvpMJvu8DIg5hjuIpt_mju220VoOiYD2Xe36Kk1AFcUdS
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: BKsXXMgxshhsl45Gwn3sQh01OCaHdvT8ZZZafEGk3RyLgdQJmEp22TwpYLUjJ89QVDjM5tuv9HGBYQg4E221R0XIecLeTsSKb_OJv41HxfgvNKwrLMp1r0HBQniMU8E8v3sBqNgUZnWEsrryQBaOXqZ8cgmBpCDSOPhLGoaFEtvuS1dLPJRdpcp-uutNRHu8P2ZW1hkd
        - kind: bookmark
          row_index: 7
          token: BKsX5kDz941SZo02o4wzebbsBpOGFmL3JuXNVMVmhkiKRo0zQgCiPedJsiEH5eO1mD4KMR_xp4XCwxHAiWUTdlmODqbA9XMDQsJa3893hSJF9ADXlG6ptirIry_T08VzBPTjRBOvaABCqzqDm2x2OSzw--mY6xRVwFHA66AL9yjLCpZkAvT_i_V_Pni2TXPnMs5QNbEi1b5aUH99Qmu1yfHpEABaohCw7xACHlin5o_KTqc5jwoHwsyaxXzUvqX2SrcryE2t7_6wqAqecLDOgHaaD4Q6NGIAA5N4mFcqPBEgseBDq-LLmHG3jsj3DmRH-rtxQDi3ElCt-gE
        - kind: next
          row_index: 15
          token: BKsXYuA_FW4S3A6tY7Ml1-XJPJ6aNOQMx5xakCqtM6FBQ_HtGP_08C5YItuk8XWuNWTiOvAwP2MRimeqlOQGM6MX4w5JueGZaptdiZSy1uO-xYZzXXvJIjZPLyl5IPkxjz9BQwU5aG-JnMhoJoSgLKI0B1PpfCKsYKPiVXGPNOtXLg
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBH-NKWH0F9pkdRsHuphFYUv2xkoFzxeA_6e68hB4iP_fyPkHyIWwG
      tokens:
        - kind: next
          row_index: 4
          token: BKsXKKTpUZ2Z26h1CyZnF9odiJs4WqQ1DEWZBiLXieSxlm0SPZGspAL78g87-6h_ecs40-z_EoEFlCbl7J7zdhVWjozFozK0thN890NcHPc9cTW7PCXP2BrRyJFs5H2zL6_1u1HkYE2Hl0991Cf4O_hSr15mg0yulpGeiEAz8B31EAcGX6JPLygJXdHOkA3S8hDe7ECebfz_dRkzRRc6_0pA8oRbzIPvUyL02Cz1LDTyPjZuxDfjjXpPqTUj56JCyfk-Ya2Ud2Le7OTFpT9Jb4jLZksPJtT3D_WJ_AekX27u0uuHaNVGKDkB-kEleR_2KyUctGUvje0F0neC1bvirXiiR21A
        - kind: bookmark
          row_index: 12
          token: BKsXa0uJgLiGMraP21if06UBvqebm75UG0rPi6OwsUZOC2mTgFXjCc3M1LeyVDB87CebR97SIXh7EnRTauwRU-afVkIwZveKWoOAVH7WqObSYjwsXc15OxXGISbqW0z_1yLsZuHCzE9SZFlK3miqX1Fw8dtYe_m0rXE_aF6XsiIr2PMCMI8YhM4JJxlFnBer2TKYFFZRCkp-H-_TfiGf9pznVVDLEripdWnJ8TRlZ9yH70idI8D0gz1nFuvE6ybyHEC9irMGirDATd9zv6-GaWwl_gL_OLqo8isNeCy3LAEfqv52ctLzQEM6a_bO8V_Ekc9XBXfA6YU6HrhdcLwDaqLvAuggoMjyaPq-m51T2IbMzhslXBHhr2WacqBl4cGmkse4TKU2zEPH5VP3MbFJ0WmTVh9JCwJTehXHH_tEyuw-MWeAVcBNXsnjHLFEmKGZlaFhlxRAH772nsMCVnvk1hra7deZsd0_wzeQTuN7DA3H0xQKw_BEBCFyCRS2NgXLJPLw7gh2MJyNHjhVLDj7rF7DSzvaQCMUP8pwsQb2a7UmGaQ-r7eCl-WerCNHL1Ym_XM_vs1Y3oUZO-s5ri7IL0MA3owIJj2BkDNz7-AOmvWxnoIpZyglXCUIOTaA4Ndg7AiE_A7KKCu82BNRaFC8aXn6SUhPiUSPNXL7iUwm6bI
        - kind: next
          row_index: 25
          token: BKsXm5rS7cVZIS2A41ZQj_ZWJDilviuLsKx9bioYitUeyQtypr67piW8dbD0b1jtpXvmpGuYJXGlk3FDkUjQqe7wRQTgLrvguotC-ak2xD4xcHi4guVoY4VM8RfE_cCzoAyw3HTrIt8b2HjMb72GrkkSQ4l46FE2auW_86v7KN5niD_v6oFqGLOQXWPEdy1yQR5pg8hCo3bx-nyZD9YZtehgg6_OWNwsMIZYYGFW1yjnK2kDnI6rZUwB5428Z3hu9NmpHRETNpQxADPbDAwFXplFRX-rYHNVQKeFVME5wcp_VWY0VypgJB4URsxP4w4_8Kh1IHmTIKe-m6tR5AAXyNQ0ovtmpt4omHz9TmwDOP0tsAr9_DZ6
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 4
          token: BKsXAA328eaDguC2-Ho8Gxl6nfn59_4SeOYZszdB_y5Ce5B7ibFrkcQzaBOSUoWImmU92ldDKX8FV__Qu4rfVZdvBRaapQtAYti-P8Ey6ncthsszipklRRj1UPGIIEe02Hcw0JoR4ts7CKAXm4fjKloUe6WhkS1OllwD_-usqtTuPUiIA8SkZET0hhf8b9yei67fneZkj_F18wyb8VxFO3oZ1FkE1hYJP485IJ_iHet90c0iQXJxGgB3b5cmDsSXGspO1WiV3GCuHkVP23upRUtdOb1Xtuq_ypl54bvPp1l8PAvhXn_qjx8IS9Ty6cQusJoqicb4GKOUeD4ASewDJwAmWB6xhmozAXBM8DvcrMNlUSe3UhB2dTgj
        - kind: bookmark
          row_index: 12
          token: BKsXZw6CG_ki12K2KZV7zvu5EBKtTjR16y7JZtkMgFKzr6EgWm0ZT_C3gtONXiHuEYcM59SUOYB8JVBqlSgUx7DNogMjmdWiRrbyp67zrNTFjtFE5KSKN1CjaoKwiATZQuK-IgnzJAHU5NOkTI--q0goE6WJK6di10lJGHFxjbbYruItXScXTCY2DFqlfgXwcqNNtYN4EFAsNXDAg-aRhYFqQ1CT04MKFlax2ydnAtBkswfozYlySzsZenFkWwEzwiufYnYyakkRy4HUdWj1UjAmsn1vPCO0dx_0SerQjjiS_kusLa499jG3IDvCHgIm8DjcIeOVQSmluxxa6jrDeVffC50tX95pcx77SWsSC3Xf7U7E8rXdh_hUzZ1rA5Xs7spedB6-xe3VhiVnyJa7OhHnwHiNX6gMBAV_-QI8ERPg0uJFYT5hmgXJFylrqONgnVk5dz3y4qFRHwN5CEieMETfWfBtkfzSvcao-GkeAnLqkM7X1NGAyE-zHnD6UvWOyX0OM7V0gQGD63kZxxgNC48XEqdvJrYSlgCiCthcXUXuKijWUj6MLF8FzztrFP1EzwRYSNtVI0AbPqtchdU-O9f4RV03hbtVDZxSgJed9022RN74GfZyc8mCAxWChyBkYTEb4gN0eqAO40mdZevmgqewjMIzS2w
        - kind: next
          row_index: 25
          token: BKsX9LkgUsEj8p3tLjSxoPG-c4EQlShiUXMYuuapT5lQjKdexMkTsIadKuKK_feeQq1lgzAwxeMWGapKR_Z6SUTCV9_Bu1aJeM3p1vaWKYNi8ApSj8lKgg7SGR5qkNjFDW2SluXhEre-kMdiqerZCv69aeq9KUHbotPuK2m-d0IlxPQeaj-LCAR_axFKIiXV0FZSJOrwqNFEGhVC2spBrw2ZXXsQbnZ0x7VeDQMvWTRogEDTPo-mPg9z6R_YvCQRRpUyrOlAjShZQypriVOT-3NHs65tfMn1jlDiIIS11oZu1rX-_-0XKWUMSnIOXKKfLae1oFGH_P-rJCsSkVNckK-79F1hyZPlZVCtrG-tNMdqTiYoBjg
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BKsXwqtOGV8J97nBTwl5gKeMTd6ku3JOaI5-FdeZZ2V1A_s9RA-lEK6YLoFUguhEdFGrjUjWQ9im7bAgCnJi9CL42K3tSQnGBeDcd6iLCJm-I-9JRom8MfRKR01FVEiFnclS1JFozbK8t8ShC7FB7ghLyjaT2A7ZfdPd3lHtQAITHKrZhiJd8rK2gODWkyH23wr1ZhPyC6FG6mPoi9DTG9-skWI7_vrAdvuEmMXDHdSwTRB55bxBZMA1hyF00XXOVrYGsIxWrtMnCRyp0xh_gUFcfDvX8F5a5VJHtgmhSIy_bu2XNYqt5ZJv08PazgkRdc6fD6HmuRFPzkijSuenhJMwK8KEgQ
        - kind: bookmark
          row_index: 12
          token: BKsXqvvURZBkTCM2XUWvTznrWXQd3UnuMeMVWtoFeuUxHsHJFl0e023azW-_NWdjukl__g-HO9gLFO0lStlSx8IRfHZ-DtzrLUZIvjl-6jaiooeXjj0K9lWfc-o29AF_4Tq3nQyl8Ygs8V2dpmiBzVKIepR4RvFWpsJj8aorB3taoiRJbGhWNNu70ENg-N20QUle7mVSe9whJzCedUf2TVVdQNfuw-FsNf6YYCSkCaJANy0frezpu8Uaajy2xtgRFvj85WXnfTeq7BGmZ8nHZ4GVJaZqSoP911YsdPV-P8r7pUpRfavMiKGgMX_Icq48WyR-bFXophiy2ZCpGIfBH2GS_TL4wyBFCLEb9J2MOMnMeJNM_QXCwjKm46QQYwGsfXvgGCdowT8hwUnXQhgsOdwjlQJHFrkTFCzEcVIuE0ZPQtL2piGnVDVuv83tIG85_u_NM9Ekzqzzk47YoB2MZGgwes7A3XapkbmOxeDmABjG5vxapOd1WLakv68m9mWXEWBQzTaNFW3naj5UwT4rhaHGV5ssSlZ3wM0DJmfVR6uQBKu48EALQPPwlVqk3YNW8s7W9NZ3GzxqXbNeuDUda7FwEphSS5Sh3v6vUR6INDL33uoV3Ylj3_dvbDwhn-JrLrIKXcCjwlID_huw338V-Kgs7JN10EfQ8hXISNyDzQeZ0TERnmHyti_1h_JXCTmWVKqJUjATiE7-C9sMAQv8bsFSTw
        - kind: next
          row_index: 25
          token: BKsXNQrD5SiNv3A5WohgN9T7Zl_qT1pR9iNz-z63w5loo0hCPyFbz1cHazV-R4nFre3vPbAQx6ZN6G5lHnrrEEgEkPyoQ59P0KF9Wbr0lGNJCIGETq2jgwjkISNIM3hPfwK_xjV4875JT9dU0DS-oERJJ-2S7chz_tAwWvpze78R6KZ3Ug_UMJoC4J65gjWKaPVAe7q_IxyZcCNwDvIx4gVmfxs0HaqaOMyeU3MWD5ZuK_kExAgkz2rPe9QJ-Hd21BTW-OMM7rP6y8HGU0d94l4yw5Mp8m8bxM-MYqOon2sZiGHGdgakK9W_m0sNHOTiQAM8A_1M96RrjWhgFx7r-QdfvHjrEQvQiTjVCnzv_WdB_m8oxVJRb82yQ6pD9uJkzhNGNOY4yV0gAo4
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: BKsXXh0S5olzXhnIJP-7eiBvW8TpaGe1XRAhpvK7xXFQ0d9w5_V15xj2nDlHQfPOVr4f_OtBkepPpKl59xx50urtbq6k1YerOtUEyxkJXhmFn70b21W_sURuC6MeMj6GmTC6LbV6g14qVxN6
        - kind: bookmark
          row_index: 60
          token: BKsX2yB4P_Dtwq0q3_gqDzOvazAsSSDuNc3Nke4wLcRzmesQOqhD9r1GMiZATjl2n9RU4dDo24QJQ0GbyovMtCSLbEt0lldbiTDWExLKWbHgE13M5cZyHLt5JPdiJgUz1t-EwsRPGOEBryAeqkv02_cpf2QxnYN6dkXI_VTy4WPTsowkGot5DqunvvvsylCGqm1AoZI2lsbsIDw7N7FhLDNIglsjjPgMCPVH0zBlBEs7BTCuOKQGfoAS
        - kind: next
          row_index: 125
          token: BKsXF4w8HWr60YwzDuoh-SeMIXOrLEyF7u5CWUePjYIk3BL2rugnr7V5GNEQhcbn-8A-eHFmVLPhiIprzL5mAVMv6jwtdmWOC4uDN_VUOez4ejV3GCW6YNzJjVcdcPFPhXXTB6Tc8sxvBQJATFqXGgRf9aQzuC2s-UDV8GoNwWHFPGIKPcr6kloZXuSq12GFnxs0-eenyOhnflr7_M7AUzZWXooEN6km6pGW
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTV7lxOpKJwZrF-eBt7UL9uS7Ly1qfRmhvCyUQAg0FDaZciadFSHIZTMHzwS30fj5cJy5zRQoBzp4iDmQDOa7EDvgfp-SQX01JLox4PQ2e9bPSjoZ4rVDzbduBNrJqI8yiqRzwCmh7sP8e6MLTHe5FrI7TtbXr8Gb99479Yq64FfzjBBXJ5o4BwKakxobjQJLmG_1iXnJ_-yj0Bt8RhEGuRBXo9Cp4lgbKq8RbNWokx1_rZVKJyEGi8BF6tRtZFyJsSwd_P3px1o7DeYgCDsmLApuePRJhihyoaKPOQcXBz90hp-qSVlR2lmMeWrV8epqGK-KFMfnu9yTmrdhRz3JK1Z6szndsD9Qj3c5csAx00cE7GSOG6qSpwz0tNQH1s9NiUbRn-9lw8fg0qnmjW3jdeqNxO7WTM3gOZZ3N9NW_yuTjhrV-1RgPgQzuAb6GZAZdbIam64P-e0G9j2aOm0X8VJP9R6funsF14gykMeLnDgMZMuOFlsq4DvLoIVZI1VgixFQCjOTPhRkJ_Sq8rZbjLoUHuZMLJ0Cdrf4Yy40bsbp8ZYZk5lZLurZXMydY0YuQqGdgFweSUn3RBQZQX7-SiT3-B76UJU9hUQKGC3m409h0Q8T-pDcCQW4CdTnyyDTk-1c-ALANDebF4E1TzjHiBT-7WMcY3CM-jJIYnKNelK4iA7ROjHS9UKp99SvW4gCFNzTthB8LyYe1_upnyupD8d-q2FeXCp79mCkoOcXUL2X-JjCi-AcBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BKsXD2oyUMTnfWicdBzlsRvpGKT-Pm_L42q2d903c2QqThAfi5xlqJl9jHo5rxfb7pfRvqrCLkOa5M1iGnQFfBGnvBQTTZbhk168Z5UfOn-aW9UNiKaGQpA_r4zhD5-HX5kZEIxfLQLDkyvHdBl_ZIStA0s3RzEFh66L3avm-7qRmn--jKLom80WIkdKclNbIHCp
        - kind: bookmark
          row_index: 162
          token: BKsX_o-A6pGwGLRm9Fdhx4vmd4XeMtHG9PavJx2Z7k-4CzSWiVsGsiH0rCJKTBcUgfJiW_g_nGdcWNiWlgr_j9COYv4eieQhH2Sx7ecedipdEG2OOB0w9z69c-tr-QUKZtVkFe9Es3FsItgcEI6eZBUc6dgfHOZCyZZizZdPdGZxvkZmv9ue7NlriIzSaGVV6DrAF0MWA_Uy2yZLH_5tYO_SeBH9vceLtLQGgsK4ha3BQ76cGzbI95u1jX9nGCNEj_usCtLhx_r13_77-OebCgrzFjYbNEmpgRHKQMKKQ1xW5b0t4pV_mt-xF45fUYJMcsNKVu-H0a2i7qD1CnLJtE85f-STYvpKKeBw3mI9Cot_QNdoV8xCcVIb1p5QOE_cV2fkEboDObtvsSKlPslZpfH7HLjemaGok9X9Lm3ufR0WioeZj4M6
        - kind: next
          row_index: 338
          token: BKsXeYqvaH16fG4-a1cdJgNyhsPWAJxFsTTqH9IwapsSVrYWaQN6z8VdfmEbw2tJt9ulFwN_d81TjeeQat6XsajAz45WQbLpR1_WFOACvjI5DiBbP6RKr9td_66EykUnxf1B9nP4YUXB4NFVIK0k2i7tShkT9AOfv9c3o3bkUtUBV8PmAkO_MiN0taWVjpQdjWSJkGAh8CjUNjyJ4rsVdJZtpfV_vuh-cEd3jxJpwoQxLosPfmJzRIctr2l9f7pKlGuTEQ0ai8EY_gKkB-R7dy1imTry07Q6mygmG7b5sO2MueOvkG3rhU4m-MkNPQCoDWwOst4hl5oW
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: BKsXPTG8nYXdjg3FYqFTq1wOfDL0-1fTGR8Q9a0Tb09KkmBNI6EZBVqQppmDItuT-btidqlj8tquoi6KlxxfuIOl8OJg7gqx_O_MLpM8fe6m5Y5pa06c3KXD4hj9VTetz5_2Xnw9VisosgYgjjygAkNuUAWufKvCoIbNxP3ES-B-tI80T6XTEKpPKaT_JZSScCkNflNGPypKR_i_26E
        - kind: bookmark
          row_index: 162
          token: BKsXqRo6wfNHx3LIBORXss46ofykzVVYQd2F_6t5A45ebjFO5l48PTlGh8PSRHiAEMCeUBstDxyAmSPNfak6A2IlhYvmTCcQhX_Cy1WpE2DUwY5KBQM_Xxv7lxSVr36VlTBhUPtuTH1ig9sFXDpx6qXwK6XvjBdWY3FKsXb4GTz0ye87LH54NwVGg-lW7qXIKlSt_BU6_kNhHY4pjKuE9_qxku3xYpYdTWeMIomCnp5MIde3j35REFFyzgq1SqBLkNvPvyRtzhjv-EafjOnlv-tEuZV7lDW9IhDCcooIVKqOYArWQuh-hcQ_jaZ0J5jgmpDex5X-7de8-uY5bf_4hCY
        - kind: next
          row_index: 338
          token: BKsXKfsOr9PAc8SRovd0Y9k-p1mNt0PU6RM5q4I7Z9f0542lcRn6im0u7zkz5N7t0cKKXveag4KcfktqfXmUCcJRVuIBUCuRqL-smxqFAnS2Ytljbzr1fKsCH7zEMxf1g4_8MfohkpoyQqdLi6kr08dE7dsbF0xmVIspZgwkFt9bVWJ7xPr7CPuAgfHV5hgU-zMvCBSg6L5ZPxWoIaI6Ev7aPDhKfJDFO6DMl16tr3wixLjOaF4UkifS9eGPjTHDFZfKDAbmJIm263_JIr4J
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BKsXY50lIAR8QY68eClnz15shqiyf6E_h0398dH3lu6279nOxLSywcok9cd0GlicdmozhwQanAHM38yf-21KyhNjOqn_9sAWxWzmu6C9dY726FTsX_SwWsqDBDuwN0zSbaNgZo-06MDTswPRO565gv61cGW9r-yA49-vUXzojG6_C3-7hVoiIE4NqxioLKFew1e8tYB_Z8cI4EfFI64LjbsdunN6h5PtOzM
        - kind: bookmark
          row_index: 162
          token: BKsXfbLui0C6ygppNnKjkaBGT3tToYPYTj4Hxkc6xzSSaACCtXt2paXloo2c7ZCvyvpj2MwBKdH76omAFPvrXULbqdzJVVf3GXrKzKzWoCJwgxrqpQupzbWRplmuNy92dX_Pne73NxcMCvqt7x7jQnNNDu0ymmGj-qBvcD6Ylr4OFZp8KCsziNRj5znYs9Uqn0l8gjKgGWEIjJDVG-7GuZqqqkiYcnGsJfVZZTZUG9TJ_JlN9bH4BaP_Gxdnj8Bg__2jAjwWSrKOv76DV_nS9-NY-20yp5SHvOsdmU0u_KXpCMEodH1A9Zpqqr5oyniHfb1gVy8UCJnXQJjxgQwArXZ2OCNMJol0uw
        - kind: next
          row_index: 338
          token: BKsXxwuxShiXjnwU3AzjcYn20zOgAgLoI_zjgeMKAxjeo3xUqhwlhnH6UEr1hRfBjD_dS1HiMzGf7xizyDhg6mctyGbxslcCaNFJ45YrHPYm0HHGdP_-xa-MFnrTRYwkECupjur4xO5YPB61eBDcTHpRRHzheay1D39J0gL8bpPN-O5R9vRj_kN7NSbO3c1lUxp4ZXQr_yX8GzwO68PSHus8E3YBGvEQsoIAzoqxUwQcGwUvKC3C8AeS0qVaALXXTDtDopGYhBT4iO7gBfo
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: BKsX_OfuxxlKT7eEnumIOurGbyDJTCz8nLx_8nrEnIk-OaF2gh6tLYKYJ_OpDpNiHXRdJ6AL0g8WLCaE-e5_TbhUkU1WqZtiEEKKgvS_HaEYwkyfRvnusT8hDmCXthhi5n0QB50lX-2_9_BkfWUkIGvm8ztU-MjarFWM5gTs6XsRIkabAy-OzlfcgNYO
        - kind: bookmark
          row_index: 31
          token: BKsXCD9QPBHLkgjzE8zgOYY7RGOnWsqiC2TwqzuUizknLiBAQLNVGIWKJN3FBEQE1l2mUVY6d19uUBi6lwcXrafXyvR3wxXJFYN9atn5GSbf2E0QQKNNAMkhh7kNkyZDDCZu51-h4CmFjW9brBR19vi_IyHkqOHu5HzZsqQrHwoy3u7N5x69sf-l6Mely4-_8mim4eKOzgeHQM4i_Rr_h5a_uCF76GLvkk5XcCU9YrZJ6jFmlS-qQpMYUHA1X-96StwxSojj5DJUYbY3ii_5wzmsBVPDgt6-92fJR7N-NQHJ34fsnXYbQ4RmbGz_BNTMvqIFxSgWxSWty7CxBeyJPi-0fVONZ7oT1N8cUtNnnb_2z0h7oA
        - kind: next
          row_index: 65
          token: BKsXIxvPNhq8QOVY09-ZwJgMrBTnsaZq3gGyzbmtUytofOk1CvbesQyH-I1YkxZTAm_F6pjyGVHSkuFeF9r2iRHShJOMx7MY937Y3jikcP4DcFfhZ-W1ckChX6KhB5jKeFodc0SGNrTaUUCtu7ZtrEuJUQzouuFDUmc0_3uq63Qa5f6VVdhG-0gylTNdgTYyzGfbBEaLjB7pGRQI94HxqB3RSue7O70A1A
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3i_8coYfr_L1Wf1NtVCNnt-BQFVOJ2nRRzJxhbJaXF-kRNOEhDLjPEV4TABcF2iICbeLDGUG2X3XJL7GT9gqEQo4cwo_OGnozbwe8povaDVVaoSzIJNZq9sCAn0RXQK0eUzNNREFKHJogB8NRT0dYFMDGbSHhFcBOLmEYT8_1vrGm3FHd_X2HQA0nJ85oXNA5V5jdo4aRBdLRqOmHLVXdrWFPNZVUW5qckA2vne4Hl5gw_4Hnpfy3uOsbkS1MCl-WwKB0_eEyir--1onQnmlsaSXXeWeHWaeatRl3UHbxVKw8aBVobrDJEeL3_6hiQzb48OvIp1un39JrCZwMbrTz8wMc02V4zbsF-GTCgFpm_09yfUBYSv5QyVcVMThatsNtQ2qV7ub0DOZA8a8NIYxBsFJBzo7n9YCmO44k8DU6aMdI449WGerVf6xFoBbpZ45U0DZUtS3EDeKMT5CRRBDEZNCfybWTRXkPMVMQbJNlSFm6u5tJRWO_0OwSkQEeCMzZ5DV1gDZwdNjwUPfZlMpfs-zfxZIP6gYelZu-g0LbLjv83xLOuH0GOZRhy2jfxVm09MkcBJzxZuf9x27xFPPrdH_EZqvTa9Z6mpCp9VhS_2E1Tn9qum8Av3lFVJSNx-ZRFtTBhlfNRQON
      tokens:
        - kind: next
          row_index: 4
          token: BKsXQCpn2H_1zuZ-OelEwpHPikfp_aqJi-qfiQ7FHB34ARymB7Mu9rDZC67fCVrGkhDthAUvdXsh1eEBwA5wEqP8DczTwX_iOVoa_uMPESRQv8rVMrm5GSGraBb87q80gXcVK_2VFK3ueZZ9fgr9lrYaWXxNvcP4N0CoZYs_AEp0ykIErmXU4xrn5N10unx8lIn6oYBTfU3q_pxsObHEH3y8MaLvK7nWW-DB_5j32jbF4cwh1arKhBhTlnj6I7saVvBQranGdCok4oOmMsJpTmTADSXmI86Rig
        - kind: bookmark
          row_index: 131
          token: BKsXtZb9MMbV08vNd6Xod4ItYe7fgkYb9fvqkWZckMZpGzEwTHfSPaio2PMDEWiP6AtvW7QkNKng4VE5ogRx7CqiLvjrpuOyYrXdVdfD24iA8LgY2vX5moKGxC4Sp3p9AkFn5yfsslWzGj-RtdGCrv9mgYcXCAzRMoemPmuB_pzyv5qqKvaovD_p7SkuJoAsb-xTylXNpQUpfzR7I-GMEqPNhiPrTNwgI8aaCGmPxnORemXZktUvABxsOHoU7cvQXI0Ho_2xYbZy_n7hgC7L7_rVbG2PzgvzsLt-WWwhqiOtxQ6ha3emlArjH1ErQ42ytDLNm169M5kIKq-dhIyLyjTuMbyc3lAbjVl0vfkUt6820iCAq5J54Mnme6dPUdrQHWWGtDe3Sunx8oT6D0RR07SP-htCcWzYYyY9A_dMYH4DJtsyjBuFLAgmAUSNx2V_WlLvNGnQldLBDeY5lkIsZ1RX1Lz9eddviVYUkDxUF8EHkTv8ltWboZbdrgd2z3tjBcKFNKlTLL1ytf9GzM0pZUl65A7ejKI_N2cnwsFdtuS_a372PLTZtkE63K_kE_-0ayNu0-lMHp5aIJQhQivHTBjFKMT5jDGfqUOL8ehOYCeYRxjFzZyvgbReM5ihXz3mbarZXOPXhHcRAFY8qJX4GvRPYfKoU1UJna7eIIvB7wlznnl8dzsB_V9UxtHPeW5W9E3iAUDbgN1YDQJi3Ia5c0EpsSKhGO6mpw29egD2b2hYyyHUTjxX374Lmqb5nUbsL5FFXjlagRc7V2ZR0QwzCDnE5UpSxbddrdeg2AjzQkCcFNUX4dCpI1XUs1S0Vya0bjgEXdx1uFwvfdKq2xpC_eY7l1KaUGZkFmWTVnOQUndFunWNVtqoprmdABQRbTNU3VnDLL_Ujx3jABMI8gbim4D8bFy5YPHxYpAQwqaNCrPL528Og42VU8_kd5purO0yeJy2N3P0W-CAlp73w855vBEXZMIFdDyYbVkMSqFoZZb3qWVDZR2yglrfQyncFf9-G5Jp5d5jnt5LJeorP1Y5CnzXTE8GweKGuYKL1HOg9ll8LqV-10VvKgaBVgdHmbHBBUdU2PzhIDfUBnJOU19ze7z9sXioYcsy2tbyU80LUTNlRVhfXtysVI9q9Pw04j38bir3W9_l3qt8zr3j_Emp5e8DjmxSuWrbavon2FgKtZkVKcKtYabmqnUJGIoPjS_LQV2M80bMSIY77UtI7nnxZCQZgA4B1qvabDvjt2NTxEuN6RdiGnuG5enBY3eElcAltkhup_jrwGwyGwhNrlKjTuMZrweJ4ghvU7-j3Ym_Cjgzs5d1rioDQVOrqkN29zzzufiLexR2Y3dQLNd0a5qw1x60r43ajW806EaBDR8HUTO5oaz2mGjpg2wrDC5LhN9Alb-BXUkAyvW7FkePwJaN_j-sIkNSBuMllpMwBPdslCqop3n-RVY9xZefSsO50EJeXzb0NypM6VZPWG6riia0T1ZzZ-erCUf60Utrp3EqVylpz_SLcQ5Rw2bBmozjXpf38fI8gUDBrBX0q_0W2YSkp1XFJfqx8Kej8RyN1nEBXz69sYWP_40xRxRlh5OjYXyoiuo0HKElgf85J4lVplBMlgX5C5oUIA4iMlPeC1D3qJz3VeZL6xMREocij_wqH1uLaA44vk_Xcg
        - kind: next
          row_index: 274
          token: BKsX9HgdlVQ17PeB_mEgfAwzdN6A6UZl-poiP7BUWcmysRlIkQ91geoNJfceZytpIq73qL3GyzYyiM8jzcDDf5c1uX4l9ZOdRhwHdDnkmDKpuqgvAkCmxEzvFXyN5Udi-Iq8VX0PNJXiGXz57YD2MI7qgL1gppgq3GNLHwMI5M_oIGocD2EfjNJQCCM3gXU4zrkRT-vfjSk6l5wbVf_0Cm1IGoTaFWxI4TgA4WWz3sIFCfJiYWyiODSneWhK2c-YWvaXKVhUOdURRYAK43CoD1gLpXJCtGlljOWj_Bpbg9p4ZXtiKoXPKlxzsHkWSIwhNgk7vH438aYGaQTAWvyQjuonpynQQP-ae8LV-LWRVvk1LXr87sID1rn7dptfXg
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: BKsXYBBFLboIcsvu2L1Gt5QD40fmSHRaR3PDXCb-_Yd5M9p68WscfMTbG1oUbYVjCF7FAbCA0_3sXulGjXnshZtjriaG8NcYGhFRMdBcgqoaQA9-2BUi9TKNGuctKTisj9AvLM4xo9kewlmjDxMnH6v22aLWR7eR08gFuM7anASz2EPiohTSZjZxAKBEcuWr2Wi-U_n3E-xgYjNLS3YvhySN0tq7HSTRgf1iSY7G3tdJrbIy7zG3HWhbtsM
        - kind: bookmark
          row_index: 131
          token: BKsXIfzn92jFmeJ4l7gjkyOTOSsYsruRX6dvISbKtmA1qlQY3U5fnqSKiGCfZr6k5MYaT8FeNtNjKsme8J5KUHKx0ZyCb1w-iW0yXT5Sq-WVFCokU7IVLmxvVeuONA4RVnmcesA1lLwVJU81Ort2QN0FhJztPW1RRBJtE1KWUyaogEq1Coz5GD4ftF1HBPr2qxe2RFrVeYM3UcbznEFCV3otFng8paDp80BMCx3Ir7UvqZFF_wJAW1IfcnlNu8W5DApY_YTwik2PH7hiNr65DXved7shQA2x5_eXRMfm4KYKNtpMY-k-EH5flITgd0meZtpWvGKxCFa-2VgPDWW_gXisygU-GkV5TOfkz1we2cJ7UMI8CzaCxufhfSu4ojCVlGoQP7cv9ZlehNfwsK98Do-F7-SojYf_rNv0i7rU7Ax2lg-lygO-R6hQWI8Wp7o3QDaQCxhL244tEQV8NstDObWCa5LngVTxeZGWr6I-tCsOj3QoaBpJytsoyZxnWTZ-tVhxlpNGfoo
        - kind: next
          row_index: 274
          token: BKsXhhlisgbBjfKE_AMZ7ovQUxnmM31L5BhLYAYj0eSE5oxm_sVU_1LsHBqcu0Gt-gAz-AQxFiEZuhfmPZYt-D2Ghp12YyDFI_MJ8eXP5ox2LGWWoPFeSx0QCetFc01ALcbNCrrNXiEqjcN-gRA3nEc95S0HRpJtx1B6hB83CLbGqh-ra2SNYnWAKgdchMRA_Q8fcPXjzT0rN3SVDwfceaIze6Si_n30f0VhMjSyt6H589SkIMHE9LfsT4QBBpMxdZsTDgkYJfWw2x8usJpFyrXtBxXbeqAu3X5JN8_Iefu8
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: BKsXMqTeqq1tvmHdZEs8f66gScjHRGyTClPH_Ko-s6-q32Wl8NyKo4lwpCYqJ97fpLPYhLTzDOnnDct6ApdmW3oKxwN_p8h7r0qFDSqxMudqdW3pgfj0UpHrOwm8H72pjr-oD56wgyK4kLQFUaPP9jmFrkApbQem8tik6yWovLFESH3riqENvoyruFk1_AvEH4AfWOc5P8ZmZhZaxEDhfMUfrMQq4kgpdfJoVWJWbZ3N-G2hiWNVwcU8oLDFupUsVw
        - kind: bookmark
          row_index: 131
          token: BKsXhcXUHOWegYML5_pPNC4Fmf74hawF31Ynp43TP02aPntOHY949KeedpbA8EIIL3qZRy6FhxHMLNCQZUHREmnjkoFO61FGwj8DUtettuQF1Im9nL2Gsm1MtsuM7Ssi37Z5ZoZ3whDppD0kenagqAt-gwo7WvDN91IjvdXfm291Ttpzb1al1BtrLmf-71YwSAS1ZR47OkfWJjpKEENj5zWZoz21voeZJu1cWer0RrBTL6riJyElNV4VxA32-v-qhXfJRM9-saStM2hgecEb0YgDpgwzoHfDSSKCaumLBdtr8U2BLNqd6NDXZgOMzXiLI6Vtxm1jBqtHLREb9TZXeQTuA_F8VT5H8M0mIZSREnnqDbdAmk9G2hkSKbg7QsZ66dYAELjV-1L0feZop0FSlFKqlvqZvcgfVInEGOAbARVSO5tMWjTbYh1ETj73XDf3_chJ
        - kind: next
          row_index: 274
          token: BKsXgsmqHFG4UKXdzadNMjrXszWVqGC0xCDBZp1avB-Xr_-ebWqj8ouJqNfWG675VWgODvX2B5fQ95VLAxFyjA_YwmhFvbbJZBe8ndEi1fZbHqShPT50U_W7_JFwwi_PG6pFw2ORVAQLwDIkZa24sou2022exBJl7tB762amLo1ouNhrxDoe0NJm_a8dBW-9T4a_9zBXPQ5yWWsS-vikT3PpIjXur_9_g33CaoXg0alxC6j5b6Y0jzs24BHx8GM0mBdwr2ZZFXIb2JgzcBBR8Gvs_BbUcwVYn07C52_W7BM
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 4
          token: BKsXyDdMPPGmXbaj9BXVvdyIILsUXKDvjtyLbItWByTSU98j2H_sGob4rbiMAnpmy-lbI9zaQG1YIFofqNo-1AV5m-QfuGGkxnEbTeuyXI97pKzdeIHXcNd_ixThKqAy543lvOspY5pLCCvy4zqCKwgAS997zBghU7E
        - kind: bookmark
          row_index: 2
          token: BKsXs52d0Jkb4WjsuP9wrBTXer1nJs9EnA0jc5yhzF0-24Ahf8kCXWgSYmyg5pgYppdB13GZEnWTWRaPqTqpp5zlD4UlhZLec3hUCio5g3Rue02mvs61kCsWYG_qfWDO_6fGkFZaDrpSzR0-r8gI4fdwNZcqnEKgLUY6BIdq2LJZbQAIWckIEjJvUgBRWu82A_AItVhb7NneJR2K9o7Q0TAUrGmIJx4zgLYO7x7UoCxXfviGQas1kcEhiThAo70C4Of52pA
        - kind: next
          row_index: 4
          token: BKsXyDdMPPGmXbaj9BXVvdyIILsUXKDvjtyLbItWByTSU98j2H_sGob4rbiMAnpmy-lbI9zaQG1YIFofqNo-1AV5m-QfuGGkxnEbTeuyXI97pKzdeIHXcNd_ixThKqAy543lvOspY5pLCCvy4zqCKwgAS997zBghU7E
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNCyHVFD_Egg-nZxWdEmk5Yl5NBJ4Rop
      tokens:
        - kind: next
          row_index: 4
          token: BKsXv0B-XKW6GGVjw5q_zEwB74HEpnNt3GkuegfC7vgshIy8GNEyUL5-nuvqEvpmQ-62lEFeOaAS5DjVNqOuQO41SOyFDfeECArLbDu-6sWGDAdCgsYngwPLhEIgO03Hs9kd--xf8c5uKiom7uKGf0RKGvOBSNR6hS232yHnQFm4fj3TIl8hJq4wSzm6T2AluhDAZvgXB9CYEiyf9sJxn5qy_gqFIhQ0RNY0ppT7KWH7Q67KxxcVm64y4i7Vp6QZxw5rMsFND8eZRrThgksFov2UuLLP-6sRyOj3Ba1uUyULOKKKX4jfupt8SRivDA84ny6oauRUNa4Gznxw_jL7-32Ge-K7qw-uGid5UFdcJpKqHBsvSrho3Kkcr_uwZneL5A4f3RaIyJo6MppsAI0Nyw_BiVrOP-FlXm0Lq8npBAWLewvbMpGam6v5TQGM4iqv7unXxjzYT9pwHBzVH_fnnj_j0iomdeQdO2qXkah1WDjxlgPQFPmOoqk9spu_JJennK1PYO6ydRu2rBjoYIBnan4TBQjk2HRoZJOUR3PVgzU1QoGhUiAnwGmBbExsmAIKOzvWJDLvGyi-GIzZoxOkhog_Tt8EXCCtzus7PH-HNFlFeGvk9_RC6BcJ8IXOUmIMiAltbQWdVC3y7xSfo31zrKMyXi2DLPo9wLLj0L7lFuY94bcgcG1bBxxSiCenPbLbvFGbh2V0_RADBVWdm94xZ2EW9THJ5MCMpeKOri4Hte5pQmC-eX2v98WVaZmO096ucNEhI9A
        - kind: bookmark
          row_index: 6
          token: BKsXHPcIh53PYpdFWtf_8RmNYqDAUZIhdzhWne_U-9fIuYMgO6T8yJ3ZYh2YJpPK2FQnCJI6wsxT__Mgyg3jKkylC7Q4fQZjXGd8lEzfwZqUu0ut3P5vgW00y9m-X54iB4rVUJk_kG7u9iPu-cuQj0JOB2aKaA0UfWUVqu8gPWwe1m5iVbW0xBnvdKz7H0mlIx2Aa3RDhrgz9I_FI0NT5vppRHbC7tFGzYYmHIK_dTSiq5xU_H6cT3dNwajfu5zkkw6bSZoCzag5puE-Bj_fhF0fzLLOUnVwr6KBkCEhP9IdbPkIjlpx4eVUJRYaglGha1SrtMKIjwheT4H6JO955dGS0sGtY6_es4SzJHHn1j6ft4WScyW3Ty2g0qTpvwoVO7oBFEWKpIzN9erIU8QCF9_cfoTRAX5cQQqBMjlVanPO4ilM85Y5zeZAy4rQKh7BUCrBc1IdZLmIoVRQIOLhbSpuYGby9Wzxx74gA0ys00TL6Zdngn9Cq3GbM-nQRJ0RO9hotRKlo3VO6GaJJWFtr_AtsLqLYiTBwxgcDn_IbY0Gm6jaQ0fWYAZcyimITyiQ-9bA2pKChqZpSTcuDwnQnHt5TvXGhjjffQuEpJidFs9YT9caPytKQdzYhyBXpej83l2hh5S6bqZrCMhaAHhKFE3Pe_FxgPPzn5WuS-VlUY1z6TopIxWNJgbx77E1wk2x_H9XaUM6vynQi5ZzaH9cg1r0Ccy8M_9ajSHGUYN7UsbklucAKoRFinNFjMtmK1On6oD1i84i-jZ5KSd4IM_1bpl0Zm9dtGYjqwmpAvSxoGbluhm4RgwrA5Dbbtya1VJzHkKB1kAeVq4qSkUFOYlbsm6g6R8C_yboIhX3o80QQ3FdIgXOuZaVgpif8mLIUAQ8fpemvcxu3nG5yzGiq3GUxizI7J6FusMJU67TgQY3syzYHO7EtAlDX9zwRtsgzo5s0K-NE1wChYKpxQGTQvTloXJtdEuJbxhYTs1WRjm1fIaF__YLvQQq_J1Dp2c8HjT3UAVyuC94CYhuLO-w55HupeYfBMOk4QX7u1Dtvxo3lI05EnZpAcIi2maEq-Xkv8dlM1Rqe_RFg_OfFbblqsQc5TyROPBMUC3KJceehuV4-JeggmmjeOA_mttG8vc5Ptnj-P2Y8z7-fD7iolCfoeR4A8hQYpnwI4Rb8nFtL0_xkwGEGyKbUuwNezl8fepIt6JFqausQcWBP2FG1nR62CDyOS639sP-UrLEjzvt_oXuD2t5b2XjhRnwdGqsCAuuTNAjpvG1Y3fjM82ooBsVOf-cHzjynGd59t-5OVrH6bgzI1ZoDf98rDOhrRAnHOMifvIYhw_pVLDDX6DpwQBjsZL2It4MErUNbRGUvU-Lw9DHMbJ5FytvZf5zpt11u5IPNsvTK-PYa62aZoafdq56QtnATKNvgumMb2JA6JQ5NbuA6lpi6VovuhFMQIb98TxLJQ133KJj7WPb8SA4BUlAlVkyKR2kJv5wI_wzMBz-iKirr89dzN4-Oa3-eMTbqYYl19RHto6MKkHI1poR50p4YV22e5_PzCWWSFIs_WFZa1CDBujfktyFqV1Ba0zK4pnkznLPAw3Y82HhCXpnXNPMTQzl5u3JAS9urQGjhqWFDewwHv_dkjkGv4JOOl35Y1h2vfVbN9gNh_DLp765HR2sPGwDz8OPfgy78jV3Zqg_ARU1QXmSSI_gI6wwonevMF5kVvw4xcv9CCX7910S1S3irVxpuIh9AMp6tW2nR-hCV7eG0szAZWvjR12tqeEkXExmqRD_fogVqvusydGc6597N7gmgaoFe0P8H2t5b5H43sefAkSy-qwdF4P9HU8kvF1y7IPO13ptrgJovU_BD3UeEGHRp7DfA5HVAtpok1p8OGi8jk_HDmLdStpjDR86IHunD0Tsbz0h3lHdxpAlgsBb
        - kind: next
          row_index: 13
          token: BKsXAR1o5cMCmkp5hIGHrWFnR0H64z_pQeE5GVZ86qcUSJAcF6fF0Txp7xde2r0Lao0t7bAUQxGVBDqTpGmUd4na6SOMlylqIm22Xh78W_mBV7hEiRjzsrftAzsLpfc3YSVn_fykpK-hIYBvCW7w6eIAyVphqRAwIEXfalXFfMF-xiZgFt9l9vA9Q4RZI081aM0bMJ8z26usZKA7X0KRzJ1YneTot9tqsCQrNIdlwkdqvm1VV9vE9iDLOP8QxbNOSnfwK0ldsGKZtgmCJkJ-QpPIk9eag-kCD1cVVORzL5V9ek9vTSBuluYexttEhXin_Ne0BFen2ms-FfE6qmqp8enXRaas
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: BKsXaDioB67Q8woKBVnODuHums73WafAy0HbWZ6SE7Pn2gXTvqm0nKAYU-vamZJz6NbsN0JW0c_s0JIxgPBHwtwqL4kViqGRgigjdsSXYm0SbKZ60-7K2g9318B56Cyg9HAgUV1AnHKSOgMpG2tQRP7jOqXJvPoyLqYerkozrj-qr6xMRb0ekaqRTZO350rG6BA3lzE8gc3zen5ItL0mgeoOTnDIkqvWsugWr7pm544GEhkJ3SZYbXdaf_h0htc4qp0ASQGK31Zx0NCX0PcI2e7oMrjznjkbT3tXXSE9N5ABj6_GEZVAbe1slbblskOaVl1gmlzMyC0E
        - kind: bookmark
          row_index: 6
          token: BKsXkKw1EwCV5icnZKDb7Rw4mt5RS-aygofvc9FS3Ih-4TmbCugpUqScvOs48MXN986VwY70_FKNCI4vTesHsMP5J7kU30Ze83e0WtEAgWT4CE1cWhJNG_ND2HPx2Jb43l_k1duIVZ1lrch9zMMGZExTANlIycYW70bjRvMiWaGJr5RX9LESxPgWhmKFkqeShesDG-49jDmfi293P3ZqwzrjMIwusVli_gkXVdJ10Lez9WAC6bj2gntv6yCnIk9pSLvQEi8dx_3jc_DkSlUv_8NS9v7g5gnPhJznYc0fqlwbj-UdCxnf4jpr_X1XOUUahb5ysLVfgEPeX5EdRs1iTatWHtmHw2w-HFXDk_9hZXdBMlTg8d793eN4g6vOD2GI2hK6skftwpg5Go4S0mfRDR4aH7cBskQipIhABPS5HntxJh-SAzUupRu1Pvp9oDWgqrEKRdpE5z5RYpC-Y9Z2ZcgO9i44oVVCQshHKqiEQbnYnVHqzoF-NU6QnLpDg1CzWzKO6nhWY-IqHSjFBVk7q3IeaOFMDLlhnD8TFPi5NRLBgkWpqwm3pRK1cQUMpBliCkPQiGbrde0UuXkodlRQxZQsHz0
        - kind: next
          row_index: 13
          token: BKsX6Svssklg8L6Y9xFh7Li3DKoxjX3Gz9Thhv571AZJRb8LZvUiLyytRnEXfjgpvmfb7JdL10AwzPUA84qQ1k14SrXpt8vQrbpX5FOZcHodtCWvSl3ZJcKE4er70r3npJATYDK4lFc60fmP_iJQt6knLXpnDHWOs-FBfKBc27I1HoTN6x7CHa4m38B3c5hHo6ASh3e2FGCLDB3f2xWDqDHE5_lOasIWLuAUTEST1cX7AoKkCQD9DErGcUe3Ug9N7CsClArzsKKHsDHHG4OCU4qdp3OhUM2ca8UmioX93w
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: BKsXua0TscH8huEkuumrPPjnojC0pZv7F_al96zWfJNktr8IRZdQR_lI21xs66mymmx9SiDeQkDYEcb3ICzIWnc9lSlsH7zJW2CjOB3Ak0oXYuKQQmSLf_ByIgAx6jBhFH3ltC3gGr0SA1r1tRQBbcOn6xrwavmdNtvqjvFHvpO-p3Al438VjLiIK-U89fH-Bq0QzSujAxazdHvyUQxibH6xYqv4r4uAhFRESz1_OYv4NgYmO6zoTCZIG8Zydwwfwb4AuyIcIdbfuyk9pHS1V6wTa9wafGnTtlwHyGOls99cWphtGcS9M9D9n7Yx4XIHnMNQFUT2nMsC3FaV3g
        - kind: bookmark
          row_index: 6
          token: BKsX2mhVnkt0djj2Z9uikXq4hWj7RKpP9iCE9I_QymNLg1yFYWza6llnSbVD_cps_kXmx1EgXaTFlgIb8bY5fAieFrP8OXefL0S7ivIiG4ksnllSyIYm-j1u9s_frJWBW03IjlUX67Mye0-Bd7W_MfWNVWkev04s3zWhW78bkH1s_owhqD_1INsSPYCSAq9imT8VrDjE0Oje-yIh1TNmgDliloU1-exlfEvMTKM05K986OXz5gyb6ZS_FXv2yMlooX2cdEjCxAJ6pnRf2UGedYMtfv1qMfbAAiWo1nsDUrgOcMabXyU5pmNOroj9cikrZMXK2lesYoPuwaoOEQ6b5WnHcQduWysHpj9o6iLPQOjYwhTY8HNTWmEsu7hyjVaH9R5LpMYaTxwsKbDnjPEIeyC1kNkckDwTIMQJp3E38oUwszEJLs8Aeu0VsNvlLTwYm94skqPbtGL4Nt82MikqTsNjudt-vWA69rHNRg6sBLidCpVo22jAdQw1IHvWKGlBKrEV1s0bXdLx8IZUvbDGGxwPt1V0mMQEo56iofOfvW5yKNPj1sw6hghkYVhn94yd4lqVHyl2Yd4klQPrJPyNrQ-9jdgS6A
        - kind: next
          row_index: 13
          token: BKsX9lZKz2xDZnHvi16npFvLqs4f6U1VwH0aWIm-DScjZR5FmvEnFCRGQiso4Daztj9fEDboBwwE7CQEJI22JhzI_AfXJoMMHuuRjGhiSFbekuQNudaWyA5ik2JAjL3WeNfDq8DDFx7IQ-XthSs7zXZnbXPiAt-xPIhRoKn2z0pWU-L9JYT6d2USFLc0auTa3Q3JER4oCFrf27mdo5KXHxZ2-nnqCFBh8v1n3K4jpfk-fZ6VSV_8qgyGnAUIl5JzmpH2AgS5zDG6pGY0p9L3CeOoZDgpz_VFD1P_iWZDKZUNzL3hCM1gcHbSPIbzBNdSZP30gxnpL4HMT2tAXkHf
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: BKsXQFVJ88uqx3qEr9hVlwsxsVqAt3JbHLoF4qSMOxmvOKgvVIYarQHupuIcjVxQhw-OouLbkVLYhRJq35MMYR4wc1w3q6UaDip9m9Am23Fy_Id-XDOzs2cFNFcJu9QIQGc1LU8_dRIQIPnlX2pQsnE
        - kind: bookmark
          row_index: 68
          token: BKsXWKuPmOAMqRyAR9EHM01_0hmOMJWEV4QHWFHRcfGsA91Y3C_mfaBvADNuMri4hL09il6yqy6BKzEqGAVmKi0rPeq0k5HUH9boxMBKiB6lVqBHSO0p3EseKpH4OLBFjNRQO-rA0Zipo_TuG1veIMXRy0oqoN16LhW4DcMlX7tJmaViwg
        - kind: next
          row_index: 143
          token: BKsX6LxQeJ9-5TaDf9oz0qwzx80m1sVWdw28M4tibzBedwIszNv9BInRFK280_NV-SO_630pPOTlndMrL_HZiZNYGa5r2yunyNNr-RhGBqHFpAyY-XIQbOXwm9mVFweSyZRipB14rAWqIo2JVKbieuKl_22INQnvUxCtkHoX5m8IXHk9hqQ
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3WJp5Ym-44zlSeu_pfk3NmNjH1JU674aWa1npbqL9ua0RawX5HoR4gBOmYR4fWTYVhasjipJlxwrF5zxw82xtHsR_Qx1qd82sY8tEipdyCp76J2hhbFGBnpsj8EkA2zeAIMsrNRh5xB3RIIVo3wfhhuar09wDAv7zhn3dCqPOmmeO7Oa1LA4An0HpgS8TcbUZdCYy5Vr8kNywu72ZKPgjZPxLHZFROySx72dImT51B49EUUWeoT0PJ4uBR8BviMAkQ9zPrcC-vAbR70-QZ7Whg1g46XCYdqNCw9LHjjJ98wsnWPEx--jIkpwyNDiZRmxHgYNc8U6iXosh06BUIbT5I9wKtnjRsTupmybxSG6NYyHyhOyJjtn4RSjfQkEi3k_VkP8Ma8ttN_B0j4ZXwFU3Kabce5pPwyoMVQsR_EoyAiCeBppC94u3LR9R8T6zhlNYgHU_KiIcK1UHB2PxdDXwYgFLqOSegMm9wCCsYHQPTK3rz0D0geyyY7iT7VZSLwHE12-MxzLfczWdgKzNLD9T3q-_crjHfsR4ANq1VaZe4L_oM9-a28w2CmpiejS9aeTUHvMIBRTQwRl2y-N8mndXDZlcTUMT_eXsgsQpihVfPOVrZnmwGbYmddYTisDPKlg8Q0CINNL6V4mkluvjzyAoWi3xzZCgxa70ybn9BCCEnO2BNC0z9S3kAuV46teCsArygMRsKj86cu-wVc0G2Z_gT-XTAWHSH30Cv0ybSPL5QC4IMyArwF4w2GykdTrnFnAb78uE3V0K3oI4Dxr-p1nbo_l4XxIX5dWQ0yf0QWJJpujujGNHnlfBXgAqN3XA85WXomH1V695ZJ8cGjI1n4iYzpd_9mjq8Y5rGmDlesbT671q1kgNAXxJ2vgl1R2DC3QeZPIyYwFl2NlYFaEzLoU5kQUjT04OYzrsr4SSsV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: BKsXS42dPfdSzV2mpOozEkY144UsZopMp3sfX09Gm0ePU-hCfSzZILCUvQEBMxpaDlFRZde93GlaQJ41VLXXD82SLkvHx3gPQdC6MMp_f2fvO8xotj5hCfp7w3erMg8JktPGuDAnqXVF5XcEK06LEMeXWNtw-8cZ65nQqDpTGBfWx_ZQ4GLDiM7EEOVRCsu8i3M2KtXsEia9s8uP8KDLiz5Bf1IVCR0neWK70KV33cmBIQ
        - kind: bookmark
          row_index: 195
          token: BKsXFYgATpnZ_TgWstV5Bk_5VvG2vXMk8WL3sGFQDAqhezl2VSRsk-WhRcCuinP7G_h-5HZnm0cQze6Y19h6o2RkqSl5aTwzGFsLyPhnYvuQJv-DUmuYriIQ9V6XXRbFE6hx1UEHUi9uKNEdYA98PcG3goXYYrPK_q23K0_pR6Fm2U419IJC55kKFL03LrG1FJZ-f4vps6UDh7BdR3yxVEAyYF5Lh_vr8v3MkPm-EzNcqn3fFJck6rjq0zC0IuLqewVVljPQpMB3bjIHI-qYYa2vG6RfKgQM21nhiVUn28p50p6cUkyFwhX74q6EHqtz1wvN2djbxTL0ZGYKLIDFs5pnywNcrbzbQtcD1msJ2QUO0Ad1Lyt9L4VNH5ML8pHwQTfY0s4KtRk79hmuwW2_Y8aI3rA5ySlnqVZf1muilgs
        - kind: next
          row_index: 407
          token: BKsX47qSkhHsc4m4_qw0hoPMD8puahrizIGsDM3JK5I-xOB9a3t2zYGu2GUBXwFUIMi2mjYiHY0iJFc7CXsy29P-_csewexwIGLtoCnRcBKswnucXI7OiZw0ed03Q98RFBiiIXts2zpdI_Hn-xhx2m_8bf4lCIWc6cAas-s1O36QEHwlqyE8wdJJ8BDjrZdfTODs1lkQwGSe929JQaODzmVME2r3lXTME0-jBVzbvHEgc-8ErWT3tbFIh_z8xpf03JC9wvrA947-ZmmK0MHqqtsEPvM0G_WHTKeod6HSmIr7E6OukIWbwE4lpigEztXOAwiUOVMbdVV-g3t7bg9arNi1-qPW
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: BKsX2QdLkgTEpzYxKsCzhpNrrgKUdnSvaTefnj9paSgbXrf2W5Ewr53-3vc18Md3Df4BX1KlTH65efmK45ufuw11MbCZV4Om_mmgqMZZSGYM699iZ2X98798WfA7KKsKYMVyEzKXYWE0T_5t7wy3i1mOaDHrXv-btZhcpVD6eVEFQ-ke_8EkZU_aa3rtxtVm1yjTdbm3fT3yjdfwQa0EtCZ5hePONiQffERfIqlS9m2rw7zmXO11C3nZlMmE-yX_fZf4
        - kind: bookmark
          row_index: 195
          token: BKsXMTHojhwXysxnRD9Vf3CUcOR-KRS_e5FnY0yv07OVnoVSWjYnPtuiDpP4ohD0Nrnqlluk754eJXqE6EmqBrzWWkm93eC448xwcagVcVaF-u_C26XCCq7Ha1YZjrH6pIBdoPjykhfFyA-QJaSe2MFsUJMJZszlN5bs88EuzhDp-kp6amU-JGw__Q0T7c6dAQDX8ZIzRYz-C0y1yBtZJZuHFfaUKCDZ_Kkdynv_fsWfdNUszxe-0n6xSKiB1W0EIKfI9QtUM5oENPxRGgtEO1nsnLYFe6CtFIPabaa2wZZMqqMSTmhUbiKX5bgoJ-ufP1H5
        - kind: next
          row_index: 407
          token: BKsXGK1LYj2H-hnNdrQEGq82jYYaw0dXGNAuRPFKN0yB-nchQWJH7qrGKfOPUiuyvHEoizCFwXE5B_zuTo4YGM2L9fkmO8xCyDdLqXcprZWAXyIdTnfvAyhGQUMlPQkkOhbc7q8QUcr3wJ2APxlxumQRZen0pMu7gst66ZJtG8uFUWw7nG_HmFtJNsD06cRcRUIgE_XiLve83PpSeFzr8SiyT26muKzENaF5cATnO12TCRtwLFZS2Wzil0ndRJbjrehhWkSt6HFqbtYnc7svILRGbIpAV0j-GTakACYYFKbc1oTGnHeCLcD-e_gwpWfcCw
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: BKsXXwVJB9sgrZrG1eMIF2ifRbwln4XCDJDAfKiauz9YfH6_AKJvOoShgB_ryb45ubQYlmz5eSvHcf1yaTNG7jSxMQj_L2TEzdTXP32kyS0bd70nrw3MDXGQPN4Vy_V7b2akLzxmQpxxBjQsWYatPTRJu0RKI8BBE6l0B9DAwej_B2ZIto8kCVL9rWSSvdMk-yDKD-CXCSBSA0ELdyS_5Zr-0Ey2bp1yIscvYNM
        - kind: bookmark
          row_index: 195
          token: BKsXpVCmSk2k0lGSoLlyz3YV4-PXrf0QygvdUsEzRZEIP5z5NC8ZDsSNQRRBTQCeCL_cp6YWLaBUve658ehzO_D9hXWTQn2SYaVuCDE7ibRrci2NfdRKMcgy1TeR1dx6gmb8nxj75-harnerd4EhhbK-Cu5TqtskelY6i-e0-LqZCyEgmN2MnRSe40JPjbJShKALxLRYC2NwxYwiN4kuw1h67pS_eNbxEOfmzEMaZNIFyPs7zbnLkSORTL0krogh8VYlu3nn0KKyhKoyku4vQgO0mt2TQZ5n_HYRgHP_LrCKyUQGkg08Ehzpq3pUB4WpOHUZDXw9XrRRsoy8LhNJ3Qc-82SbZXkqQ-4nAkRJXU8r8A4xFDklWadJPZN25jJYWpJ5AAq9_QUB62OQfXY9pXtyP6U-oLjoBmAlXDj6OCqzLQD4YITOH359R2DaxatjQ5mqKFCJLD308m8geuMgnYb2Izp1V3o-24wnf-E0RYG_b36y0imf
        - kind: next
          row_index: 407
          token: BKsXEnZ8sZw__Ri4vzYEoPAdXgXdR7y71v4rfR4Us8i6NWFac7Rdy7U9EL0BUYkRQMWCYxzlxzyto2_w22twp71tyloXtaRlDBY3BrhsjiCnrPM3gaz6IpfodUGUEIHExoLQIsB7k5QzXrDMlThAN_-Ao28nO8fUqIeHao7krL3V_jTioWxGLjE33RiTobHU9EnQf_cKitZRkf0leL-jB1AqQoh0LrmxSAdSGxDF_tRfTqAa9bWTmir4S1lYxy9AHStn46r50aIgcWGPEzLivyq1AKvBo3It8kKeQiiwzc1Mem3C5PtBBQusg-KPxkcC
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: BKsXXLckaL3ImiWSNFz2cuSFFwCO98BuWjVMNeNZOFBt7MGuQcwseMjmSqdWqj3OaPKEqhyHmiRitVHqgk2W8sbbwkdsC5AhkdMjbLNFU7g7Rt3qKE1fbb5WSwnwm_6usahZ9x6IxJl9Au37iaomAA08avgP_Z8KrXm7kA
        - kind: bookmark
          row_index: 49
          token: BKsXwMj2ULtqCqQYYTraKkjxo6qKqC-YmM8QJtm_io4Z8xhFmM8sEAOXml1w6szk6R1VfYENmyvaIWjyTehRPVM6D17yT4yHq2rdfR4b6be3-tzN9Yx7WcvsnOSM7066t1iyTFZXD249zwYElbZahogVx90N7F12e2hxZuHi2eMkbMQCLBgl5TBC8RJlkFDG__TztbgDrsmNG1dKp1_q69xV__uwJto-J9dl-OuPmG1Z-TR8L7fQtFf1xsIxB8v6EUyyH_B5W8wdnnvVAOWq3q-m
        - kind: next
          row_index: 103
          token: BKsXcIYP0PF67Ya3FU_khtEuB1_N0S98BBJ5kt-SqhOl71jTez5IRY9L6aPfOVhJHl9vNtpnlxfAdVjs4_Z4UPKuur5aLHHjAe__eeCsrXXZISQ5qhq6uWTzcPZGOcrVI1c3z0_DhZ5uAjnQQOCJklKdbztT0uALSpt-fS4z6WBunJHl3nNg26mA2w
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIhB3NhKSFt8TDgmtRwEwU9lNkg0WYvN71AXTOWTHWd0BPoyVhLql9ELVoQ5_fv6SmR8AReCOripJ2sLi3t6E9Y2HF8E7IvLQE3Yj3UB7ad_Zr-QCtVJmWMPq3eteB5ptVH9FJ7Ylmhg-t5O33lbILdDSxTjENSytkiMOig-ME77RXfGgLnNEDBU4jQ8IZSXSi-Bj8LlXPkG0Q44zjC3A_D6udkAYNMf5ha8ct5r3dyFhhqY9cUEvKTeEsOPGzi7oM9Ly2s3VA6KuePd9nx-Of1CGsYa6emv15bi7Th5Edigz13WeN4lW3F1JFZiA9Ne1P7XCsAmejcTYMw2k6Cd1JUqBLznZNHvdQZ6hZZ0xRdAJqzKNEj8JMtXhgwXhZMSuACFtOuB-vq1i5XPjcPY_oI_MEYS5Eq_TxhGt9amJAkXMgfN944ssIAiY3oTiH0m9FHgiokq5XE8vouGQp0f3xzJ3NyKG8F0EY1QTwdPER3hhpvxhI9HwBLvOhyK75QQ9bm9vQ39yq8K_g4mmAhBLGo2B1CqJUyMGHCbLn1OoEq3a8yrgGQLJfr3S2EnNG7HtILzcjZoiWIVl23Vd2rTGcYdI3VOvexE0_v6IifrkIJmD9CIsYXNVdeqnb3NzZ3iQoknfFGCiezMEz6oGsZUjXOKrNyMgphVcTnwz2vP5fbFDSop2Dj6BWxZ5SNUCPy_glWqVFvU
      tokens:
        - kind: next
          row_index: 4
          token: BKsXod6JbLesCPO7pdDR3f0bxBMDWvieXyKN21fO-MlIJbBNzJ7SDb0VbhCk_41nxCgKbfbM7zREPNkd7gcUIOaP3JahHiUd_xSpUwWpogiZTMdHzegLYamPDWTuE3L7Esbv1BFD_0bITMYDmvdV2El_iU0WWnhP1BcuOcdRynMXYBGn5vIlPaml3nB3KlyDaFXILGHH9_A-SNQ9d5oiTWU5cm0rDcM5zUfGnwapRsxRO4LvG3GiGJGwZy4BPPatHgMXD3OaxFfV9N2BvdH7MtNvtTIeuWpYTebD3--pVMlQo_Ie_HmKVlFSQ__UVcXOUIr4zXXpn39sLAR4EwsJRHAWvmeHjm6hW8ib
        - kind: bookmark
          row_index: 143
          token: BKsXvxU3GNXvWkcTzdn0grmtK8LtMFt51UZ6qmECgqrnAdPQkFSsj_x3MLgoEdpgvcKamFF8OlbHxY__banVgh83LiicHkOWxlCvf1aTsmOSEoWiogQYJBEaPn9G7He-kYDvH4oSBYTxLF9pgW3yycMwb0aUSN536wBt_0IooguKbTZsIHKFAD8dh0AauUm-bNBGp1Hqpv0KXnc3tkcSA4We2HJJR-30ZFP6IkTxl4Gfot8B2MJbNtuPi4UUIaDYEYF2hExJj6T61SUXT4oATJVRPZXIE9-ZYHUQrWK6Dgu38RtZBEi1ruR4eRIYJaqPBpWUwCmv_eMOlH4cOfYI0geDQOH0OJMZE09xzyrXB0p2FSQs2UjEKy4lXMbmrQukDl2SdB_4w26OMPSCOr-mGRoTIGJ_sod14DBQEVvE1e8D9NiAeznyKrvMmNmOaiNvDiVy_Py27Yig-Vqzuf5lsru6OzD1QfH_HPe2DxH4hTAGUwjPDQ2mkWAAlUqBSwRmrkFfwqyaPF43hXVOpepRj0NWrTPw9ARbRQm35PedaM52Na4Ou86GLJoG1UgXMnbem9pYFNjeIhPEH_cI3TUy3qXvFH6OEhngMWSk6Rh-OI-EaMO16lTAKEahTsmloJtS-79rGAO-lfkRSTgzsykTJXZQEZyKn6TU_826FsU2NiDIz68N2NZZMHgqgbqQBQXH5jKVmJsviQkDxNcDjMRFw5f4k0jGDHiKYVWAe8jxUzp_pjUZdhfvnu7iFTEeKGgW3jP8oDA0tSGCrOplNGO0qWzQfRTEq_mA76DyBIspLgfMM3qq9_YeGYReh4ivvhy99m-sidk9-87Nvt-r59TEo6AmY7aF49T0isWVMHwg39vuprq3G7ZVdJDAF2gg40ogj7YFOg-nkLEg-r7SHBonwymENfpDTwDihh9yLyEqYmyzHuvneboSaoDVV2gov7R1g4_SCiNMOUOL74RSln3uV3POINlXPxoGYpnrzauUYD244ZO9wuO14VnfO59gojYgX2F9jbO2qzNetrJuDcQvoOZ7oElY6B6ntN9FAxfBNv61DJdipEdYvOIaKLb2cxIFh-K0s3K23dP1RsA4gFmsky734DO7HVrFjiCUjimw4L4HDfKcUvfFkJb0ZgSzomVjWQts-CFzBznsFyJYr88AgLtHwyxhXnFAaNIEQAIsofjI4_70oo_BKIPNtRY9dvb9EOWCDi-zmtpOIWEXxGH4PvEu5Ut_vZ_epv60-XCswpd_hd266mxBedL7h-lWlQ
        - kind: next
          row_index: 298
          token: BKsXEr94kadNXHESZwQ0zlYdGhl5iDwlwcfPVeVV_IaHAsdDaEn3idj0g-OBSZj3HHaz4_iia0kJZfGJTYvIpQ6XIAq3mntPRitoG_xwfA-tE2_U7IMNER-K_C8z4UvIXOQP_6Khs1lmGzxefCOiEPmkScc60xER_hFPdimWup_z1z1P_lg2f2nefTgehvQvZPaRVDYp_9dOt1mZFTCuwPXaiL0FlH2JDxGXRjMuEdIEFcBfPVpYteRDpfazEzOfeUDmH7xr0hmwadIikyU2aVYWGbEKA4DNqDs9GM0B01xCGh_eRTvJhQi6ux0nqJnRicm6S9uJTGkksMLEVDm7ejL4MNBlFIA3MrpQf37Va1FGfI59GOEIXLVNqNUm8ew52yAcdFS3TiwipKgqY8e17anzBbtey6ggM8NIUxTk9r0VMpdNTMRTE7reuIzDf8M5DDZJ5-WMv8101AYCbRrFMLWHE4fi1ycqiRHf5DDfJKPDjZIkt4sHHp-Q4O9PL2dJg_kKTucVg0Cxsx6u0xrxZbgWGxYiSC6khe3q5EYSyzT78NLM1-xvXWBsvkn6-t_G3c8rWPv94lcUChdFnaA8uJgkzEhjtCrRFr38Zk5Ux53RC4kQXPyJL8N0ny6SJkg5yb-jKPOoMMEPYgc_j6r136PVjf2EwmzZ5mrUyk7BiVe5cOamCK0V4d7m4pcErnhpUgtghKrmXd9tHuKxX0CZSg8KkMCUyy2t140oLrn_2-fU70PAlh5cXUfsfY7fcUw2j62twkbmhawLREgFXbcNHnAkADHafTZBaKUJrI7NeX97fc5D3zH_l9H2xKrFh7paBGhn9PpiLSb6nBEXy-8zSqvVA-wgToILG2RkFXGEEAO7WcZgXotJj9ejEIAdmv5j1EnEQqOB2c0wlvgfbt_-jZ5XUQQUoWgpU1PkQkF0-5cksm3RWXFeI3CzT0DqfqGxnzTDa4YTJmgCb2sbVK1uDcmIVawRneEQCOGi-5ZDJeA-prIrhpgsDuNN5uo-xBjvK26WcMOdDmOQ6nRCyV7aHzPbuE5j2GETPkx-9Eltyw_SRMpK9lEZCX70C8LEcrHBbwLQz8oEUpYuHLDPrsT5ehR5qBRxo1FaZNWJ4nTwWA1yc4ieEnK4dZD9y0UqGOHBaT-pn_QWvOP69-KFUAGO02AJVBw5FUVD1gpO1Z6Z0iOWvCzxP2kRtN3aws68pOoUrxHNoIfK9KCmEtMIsnQBaYNomNIoX58-QwRccE4xC-pJ-5iRpLlCvOaaXxSbJyHiEc_tuWYVREg3hy6f3V0rKYnl7JuOZvt118KYkF1pAAD5qmJbnevRTXgOXJCA4ciiRPUGakOXdImwcO0g5XTAaUtROpxTY92GXar0nDvvMK0hSlC223_R6_Q5JJffVu1ZcilGPEUW5N1eN3GeYVFV5pgbCwSwpcv7Avt7YtcNjSpMpopNjFW_pvHoKbMwj95tESrgXDFRukaLINmrSlyhTTQSWlU_qKQHxGV_BQ8DyNzifQdZOFpJOfvbOuSCBSzG6jJPtqKw2uXQvihWlXsCQ2seHxMNawKOfCb61IlBSKGAJHEP32G2kBkvVOfhxUK362Y5alWbNa_it1OVnhe5d5wN6EfSurTibkCgRN8QgXs0WlcYbJP8QlR8yeib4RkV5KZbPZ51DGNpBP3GF7BZyKSwJYKePQLY6ed_leEsIVsgct6uv-nfJRN7Jf-laERvH_d9Hpy3413FBzpEy4RIgg_CeQ
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: BKsX1BpS__hoLY_sqdBQ9eq8clJpO8QZeIhNT-uG49hmJU82dWjMXoijIjcPvLjDpH_fpNMT4avgY9LV3o3TO4aZiYbkMNG-pxaLpNOqq4qpf2Hn3M5BBrY5b_p4s_vBvbPV3YdshFEdFoua8J-_kAwh06ZRVU32PdlH_LNdOhDVgvciIrwyfesQ-pSeoyGE9Zi3BYhC4HTr46LLXuveuW_LDBGppCk3bR5wA_Dj7-7sc7FZ2I4gzxsIcVe476VyyTPFWNFJpJzteXon4QImydanE8HZYhDxEsM2
        - kind: bookmark
          row_index: 143
          token: BKsXYSLlIvP4mF4j60c-UHTpnWiG_1hVa8E7W32tZrqw_isaMak2yZSOuv_7PhyiSstBgIADdPhNnYqPYsV8bUHe3uZAqfTEPGsmq8n9mZnWedJbAlrBRzCR7vOGRSL5ip6gy-GOwBFi1-H3hi6yGr4veNfcmmz5TW8yI6oDyklwCkvFyRSI2m7e7DUd0FWsb_9VAnDnZu_5EQeutErV8CzwRZVipvHhluFlTlDoXROoQ23Tb9t4_AJx-NoY9y13pNuw6VikUPHw3EjtcOnjrKkRSgY_dFJ6AkHbJbAEfwbLZ9wWFKvwXJvbPK4c0JeUSJt_q43CkRGpVUBJUnwid-1dMmJPOhsLahNCwKqXWcnZFhyEQAuRiG6C7YDUjI1rQdIbJTttb1p8AKK70D3fxYERTiVjL5SugaNVkZTVgaoMEhZ4zVg0soWRbcu0KBpfg7Q_iJ52mC6PrJji7JbEeTpF7DogJD0ECrLEjybMX5x2ZJrFZUNd6i3FbOeoFsgDJNV_Kuxr5kFSDg
        - kind: next
          row_index: 298
          token: BKsX3y2rGzcl7d9dllA0GQKPGSJmMH2JB22s1dXth8z0pyuaOCRm1SydCAPCHyVh2G4qEnpirEJ2JJGBjn8DD07plFvV0PUW1qZfK11mAtC1G22tcPDqTG87espQlurXzuIGrplh3w5yUNbXAYn6b7lQj510EczOkQdYTazA4-rzAA4AC-QaBDjn0JWwrWxijGAkDapxFUO_IKv4zz3MidtIlwyd7dBpyXJmd1FcPlakXz9BiRxYiMU7Er3ZM67MGtX81tr85B5yc0m51SuEM2Uvk3BOrEyj8G0YaGedf_l2Qi-PD2HvW6o0MrEfpPINlPQDwdUR5HVTBdEmU_ccwdD0Zg
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: BKsXx14X-ZRwsdW91PG5P2s9YhUU12xkMf1EFbg_xxLaM-ulV1YlqL8oseOoPosO1Lz96vPzXNPDaOJMinklk_xGmoc8PYPuAzh0yySk1aeOagX8QzNzXTNhHac-De-WaqmJOyrG8TBHRPDcZlsidqqumf_e69DBV2UMGcUrX59tKY2IxrBVeeD4Trwvy8Uo_N9jGosFxXOIvMmY3AfcUGgtXYbNXom84oAadjX5v0nevTtg4kmxbdzI5Gt8PYyI9Y8_qn8QSdkqVWH34VGz2LoHfrzaxd316Zm9WEjGnEpv
        - kind: bookmark
          row_index: 143
          token: BKsXKix80dIo1vysHYCwCclZZJVCyby6RaAtsDPm30_p158XZdvld0U5FG1FFGhc2j5asovIaA1rGW6eFltto3LMdxpYcGG3doYw30yIsLBlr7eK98fIfGbXPovZR4d7dakOA9p6OtVXGCKd2jEdu1Vn3LGBJhwdVvgaNbSGaY1qSq0NYPkys2YzR79WomBTdo_lZWAHHb1jyzYdhXvBCByd0Bqc29nI0quvbw8AIbNVe2m_OKnjGOXG_HIaYswg2rKcRZvQ2SOhRE2ZNOknNR2cMVwfpGfLxmLkC6BmFpT7FCHZFgbu02Y2sOWAeY7llpoTeDm2XJZPrdc2fgDkZiOXEahkl3g7oBtP38_d8WRUb6BRWwwpOPnETMJk0iQ79oPfY3yxYjixShEE-I0kLKxveDSi9Vi7S7fOJpinnzz8Mbs3liiAfTG9EPRDXypJaZq2_QCi0fx7rUeFdNUbzve0GsCHeUuvpZcFJhJ9-GJSFHPlIvqkMerfKSgg_uSFelkNjMuKATgf1hw2gAkO9iIRnJCt64IEbunIoaCNpi3SVZlja84
        - kind: next
          row_index: 298
          token: BKsXcUFEmGiX-bOwLxuO5AajME7edBgzPyfzolqbsoOuhMW_RF4QfxJPDGap1NggcXdU49FqbX3Kr51H8Knqex_iQAsQGU9WUSsgkUXwo1F69DQ4Uby4IM5qLu3isiNAUdr8iYA9YqL16WURn9mzB4vdwn_rFgkVwyfZn69gVicQpTBj8TY3YgJcQqvilQMXIYAjk7Q4vZY0eBTV2ljM2cq8lZTgc8J978nvuxTRXW4wJ5to7oYdi9tR-7N23ZTXVotz-bNqIXOwsX_XVvCLMBNDm8y7u-LdrcX8MmyNPfcNm6jxnPdGE75tPsnBTU56TzPY2rcIkGyVIz8bRwfHCV9PPLFWBlEN
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: BKsXlYtl8UT0ehtTy8FhcDAQr_QKCqCGsRRANRjLODrFv1lHd7QkfVjEbkKDZtzj9AySVDabP3YrrIS1PYM36LqDZfOVkXRu72-6aKsqvotoPDRWaT4tRgfPl0Td4Ac5BHNeBIJTfBoba57BhRpAafw3ZHlMWqmQTjF89w9kRi7w0F3nafSClQWJhQ4B_PT73mn0B-qba0i81pGhgw067IiulI-JV0sDPF1hCvZJcog9HdMT9H6MblBz2JgGXHqsp0hKzPGnAwjcdTSd0d452SxFiZxxk0_SD-ZsuRgn7ln7kyEVotW_Ky6RNvRZS2j_g-XTWB0YJ9fUHOWvze84SxCuZWciS-ROx08qk8QiT5NXhpVxnm24clFcMoQ9fD0Oba7IcIxEQY8syHDNP3gq8RO1S4b75HAfDVaaNXj-Z2-FaUEL5BigzYHltLNIWzxLp-0jU3jXpvc4Y1zL1gMIKieW5Iqbgi52ITwngr4c2Bw9ibFlAlemfgwwFJQyy2-_UCpIBJICc_W_H8TTalQ3jLB8t2PwekWVR4tcGph1IqAKEMUyJbNS72oMIIfIdARoum8mVqV4OiSEK9dYf-5IDeKGGQZbeB9bEUTncsli6s79penH_5r6fyK_WujRsVE1pNgAbPOrlVLlhWfVLdoyHfH1ImHG9KwWfccdOKDdqOHEV7x2Mieq8KI3DMwXETvHkWvycPuLWg8zRDhEC3TanA7FFEDNeS1wggiJm0dU88KVrVORs9BjfNjvpdzQrYAM7sB282TCHg-ZIbLDoi516OpFLJzJ7riAZ1U3uhNA97ewHyebgTrMHBvUp8LYLFWfURlcfn1X7n7yvasmXMEG_w2V8o3f9X33TD6g81XboNOO2UfGQT5BYhXTnPRPr52lcMWjbLgDaIklDxdNRBFRBDFDr2Ii8h92vN0SQ5jzO68TmwHZneHqT_CBbNa1vew84aWodZ5GCoS72jC25l1edqQUlN_X5jv3oJt0qBiJLsNS8E9Yy9yMZ2R_t8iGOfvA
        - kind: bookmark
          row_index: 2
          token: BKsXuvmkDNqoDQtUoetPSeP7jPJL_cn2SFRJ1lAU6lCV1mFlHXG3j0D5FR2wutRvOVdSj93MAWA5cazWWi9s5ZsFNblW1M6IGx3eeniLA20nRzPesyz32yEZvES1rO_ykRU-SoFMz5yt-V4OQhjofhY61J9pwM7yBtiI4YiPOx2BDoyEK7L9WdL7knQxShCa4u54i7zzLnF8VomdpmktrKG0Vog4c7HT5eN99070TXAEE-VRmuggynYcTZQudKf8rSSJBLfhEV32UBEqrbuzf93clCQX2LE4Thn548x2rlj8M-pBySzuMz-nMdOZyiUCUOe8ipmtuG2RG_8IQ5W28SbFWQtEWUveCw-2qpSVoYmKkzKE0H8cmVpBMVhnF371byDPTb-CDpb65g8TLzb08aO2bXxNnsKOi5RoWJrhVssf0cRxm3lJiASVTFEIUlvZM2gLzwyjcu9njRmlZf-u_XjHW30LwUE8Ah5Y97bHp9jCGNTTRZ9vLa2QRCuRGLrSsM0VF85BxIiaf-BAFb2fG-BZ-OCtFwZWqrEbXDspz8fIdUnK-zPsf5k-dUnrxJfeWh4r-fkpHoEHq3qOsWAvwguUKxjCwz7Rl8NJQkTq6fxUAJJr9ApIQbCVFdGXgphgdGr5OuyPPTkJGNmft-nOp9oMJULkHUIp47cob4JAQgfxI-HivcXCc-T98M7ZrQd_6BN6XtBuoT1j9wek3qhtrKkpgAkmAOVk87aqh83alsm2w-eQqZF5K2HKhxEjM1Owl2ThXKGkrw8pXXn75oEOI6tnN16ubyQybXSFJMrhHZGXwLTlwnc4i6bEKHIM0ZtWFlwKHEEQ5cNcWQecPVAaTm1-_6_9CYjf5fjeaGyqI0UACOQJ5DnA4ST7XJgKEDDcZXsjHZCqIr9XHf3u8qLZf_JYLmD_ugk8ulxbnkEYRkhB5sRZJQ1XGS3w_ZDRGdNcMwWYYNvwkznRdSoBNbfrKRDLoBn8cn5WNDbVzms9E1UXVZ5dXtVrQqx5s07peX01VJ1Vu-i2ojnexO27GcRkm3UCM7SOwkAJGGd4J1-UIFyep9SHHA9datfGRD9fjGWpoiaA6o9TDDrPpGgX_Uf7MWYVxfT7kHdP-41v4wc6oGLp6hjJpVK0jh5xErP3C6FAx-e6Cfp1Or6bXvbwLU6my1DFeOBcyumc7JKRWAjHrxq07aJzvS3oihHw278__bFFRUC8pl9ucP4I4hpP9O96l34kQpgQgWHqwPd5cVp9Desb0Ub8dJz4IRWg2XII1oHS7zfEk4rj6E0ABMTSibjD6tcLiN6v6YRbhY8ThiAJ-vLod8u0LGo53UJyJRiKEU_n_oREdUSqCafkb2TdGLPHr5cu5nObUIXTv0Ti9N2jBqXZJP3TQrdbCUvBCctdsKixiW3A5mkV4qF7t-3gGIS3bsB7ticObly_9sBeYQ-202lF_vrJj9xk3YrCORwdE1yLgQekI_wXwqvDKa4V_1yD9D-7LUzHdkzy9hdMLhAGEbr1F5YtFg1jrrzQ7b_CCw2x3Kgxd09RneRxxkWZXyJ_IAl98pvnIib5RaMo0UD3k64NE4KLVcnt7QzSQK-n2TuQFuGjRfNuoHQyf9c2ye7G6HMBVrOkI2PsWw6vzkDe0BMBTsjhuzWhusrsEqhlW6k_8JmXfLn5vwI4JVGtzNQPAna-_6tNphf4AFuR80L5aBzu74CFMvwPlsSFn-SXK5lNVl8xc4rlz4lj1d7PJBR5mrW4DVz7XZJR5pIu08M4-Ow8C7KGjcKL5ymHDjpEk79pUJwz0Gsy8A
        - kind: next
          row_index: 5
          token: BKsX3TDP1KEz_y3sklK1RiT22Dw-V1vogRdwtUE8x9WlSTJ13F-wlfR0Yw534v9vxTWMYC4Mz0eNAvWfeIqRikzshZxIf7wIreCQW6SlWbyvT0DeXU5xhpk6aryNhL1iOZ-yCepfk7-GdogFxWRmqGHUIBk9EU3LzJjYlGKX9UKdWhQWvecNmkvXpN1W9Mm4hXxnjTEb2RcC95ur7f0vbGnWKff4JIT_76utpix279X_C8qi2GZMwLW8CE1WqriOjLEdC6NRafvrg0fwdgTj7vPSAgqrgNQ_LAvn9ZCq-rwCBp6Bldx3JyiPGnnhvB2-pD6bcC7yf6EmX59XACKBWQ4ob4sVWehfddVIvBnW9dhbuCeDi8BJSjO1oyHC7PsJN2Wll2vFj5yPXWO-x6ptzVpwBED5TPmh83KY7m5p2rdQ6g101GcdB0rors4U-nEDGSsEQEM9vUuQsCI1AXaNwGjiBBNsLURXlRfKIBeRQycshPgvcX_d4u_pcbIdkAumhxzefRIGpsyOOKeBIo3kCGRUsn5dWaagUaNlo8_ZmIOLX20t0dfVnvV8MmmN9WOiYb5A6KxA4qqzhBAgdP0dAhaYawbj-H91HmTI7HmIV-O4Lk39suCDzBleL7fKsZtnKgXr9IfJfuvotiMWv7R-YOgFF5xm9MChRe-dVRDg3RGKt_88syGkj3Iam9biXBGvw-MJVjtxIos6ENJUL4_w06-yhHnZOSAH4kvnddqqqLMdwjQUSrUr33zildYj8SAiJqhSIqmpKrpBxgbNYsog9wq6rigSd7ef8xsSZl5wEEuCNoVPWj8Ro-49xSosRi_L84BjRH1BLb4Ksak5fsyGsBzOLXRxbHDmLxwnNVP9qvyqY-9SnVnjyvi02AeESFVXT9_hZKqDfUINco4Dbj4nApM46GEqOjZaBXzcz0wIWA90CT0PWUxURKB4dOn4CrSzQP5lqrnCLp-DSBTC5ghOuL9yPpOv7ryygJR0W9wvcqo_8wZQwX10UujtUAKMOKcmb01Z2C19OqGCHTMPOinBP-bAKEWYQQ5gG1RGScizNx1vry1QSz-7VT0g1eUCuUYWWHSu16hfW2eiD3rHtxAMbwlBNzuO9C9g3A
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qm-4e5bpHFpfxMOvwJxE3IAVYmOsvG
      tokens:
        - kind: next
          row_index: 4
          token: BKsXSlLDw_6duf1W_NHXmeWM8O4yjJqZn5fvXcyilyS30GOLSI3A19pwCfrwdOEirNdDh40LUwtYKzTj3C9m9jeA-ZmEmPmH2wsFMxMMR_AVWtf_xxg6HL_Rxg_CNKneJNBIvs32u8GXgFsl9G66GAGAXrioQc4D0ypyaixbJMTyxZuGhDEDBOm0F9cy68kSJg5KVPOpP7MCCyG5k9mfH0KTcQ-Px9nbjb1hIVrxyKQIEkGLXPqLDnvS3Et3yflVwEK7Fu5f-jcHTguRj-Cec4RqoHdgCSLQDDT0WBQwnnpDjMFmGyt-f0JWrqVEcSofiLz1-fehsdm4EIHGVUzcBHjY1NvsetRzpChsi9n_Hj01Et5cikxGIwVzPG2HnI6VUI5RN3qK3tlUGW-Xret4uGjq2YUfvYgpmTUq4KaaNVAvh18jrh8_5AqXDZ_zUNQlhxrJ_EesYBdcGigbSZkRzyxI_tUK655vmaWXLr4dz2MGXfEiGlUQziSbdoDoLz4UiKk_c8orUXlCHcGFF9Ru55T9O_pMh791iTo35HAv5UW30nJdQ-9lgIaaQjeIfOEYgebRIfPk7AZALiInVQILHnXDZeqJR2KhxocjLq8EmTkYVyR1pmC9srd9r434RzUpkWzxRqpwZpQhLw
        - kind: bookmark
          row_index: 6
          token: BKsX632mJmmWtU58GuL4nLx8cRC1GHkBYyjpgKNVmc071TX47nDuAKhNnuLv_EW0C3JwFJY-HFOodzJ6c2lb7JLS5WGtTa6kzbwkPlYIO0sMGd6chMW374CSlKSKUZy-BgJ2TGdW43rAlkKVDCSWVnacZ59l7JdTUldWbeDaZHbf9mgdGg3faiJPN8euG_qUdBkHwKPZfmuhAppEhYUuKhESsHr9otxD6BHQo1oGav58XDWEGqsmBg4mxDKIzsa-yEcbFSO6kwWapHjQn2ZupWpbf3eXXlb7mkkkmfWIKA-MowNo7z8KGLokX5x4nIT5_NnHas5e7FNUiAApdrNANzZSBEk1ukICBuOKU3sm4e2UOQ75XcmIb08uSV0-1s0XVtv8_pd8-mqatsBb4K4m2Vc-z0TTx0SuS8YABfBjJxjP7uZzXD0gth0sKLINgObauAXSZP7_Tv7ED64cYfuDiZ_XLX3snmk63XmtWjeknUyDh5i0FzdUOKViWF_30upvB2eYgvdd1UQWAOEInsV6NpKdcBGcbpFDoJxrLZQLG7SFKHi5SyrFZ2J1CfFGxIGc_Pbj7_R5hTp7Fc9pK9jzvRgADKyr6PD05TxQT5_SK3qDpdtuIYdF1HsuzwC4xQcHmVgpzx9TlKs2i-Vy_wKhNMulUuSno6S-zbzxDyGjXTXjvRlHqzpgPZUkGRTXysFLCktSE9fNm3dEhsMrAyTIZ_eFfVewo2lxssfJ88emtzL4n6zLzhgUm2JRyo2O_tMhx4CpzZky-PJXN2bCaBY7NjMGcayjKCBJWh-2KxWDGOlVxOInC1GMgasrCAVrhvOXx52Zuf_JP85-aqxDiNKb077Yv2Wp9-bR4Bx3aHHsWwqfJcVUz0veEblApJWMAlIm7cIlKjlfWHXaXJmivRLTFNmGcKZ2kreqTg7beXmHkQNvjxJh_XKGIBjyYacrZd-3t8KdSZB92-An0K3J6MvuF7Itr09SlCs_DoYFH0Ti66-rOPDs7ch1JSf-VqUb9ztE6QvZCEdlYv0rQ0qsDWEq-7Cp_wR3JwJNf9Vk-etdm1yLwFRObf4SdItTthWk9Bz-fuoZ9SkDpw1xZaBFTr4gpYT66ofJHGjBPyWsBaaGeTXyDMLV6agzRNFutOMjNbbW_X8agkD_sxjIcNHSFzKe3iAo4CILY4OapypobHlXrKHT_Xc30Eo5EVSTDyFvo_0BefHQtnyrfGCf5kvkssY3JP3M54SVMAgxrhEyb1rVjdxLay3V2TFuXHZSsxsAtJSAR2kVVBEdtipf01c9He9chzrb_WxmMhIgPq0umzcVA88qGFgrh7iEXlURJco6EKiwxJKZDAu3ifIrIrvo1plvn0b6bwFkEBlrFqka6Lufd_lxJEVnjsM3yf9VbfPuYXrjSQ8Xr4CZtAFn7J7lUkHkgo1yAGLscl2smCSGYCrR13j1bmLYqFc-JymCiggYA-eE78g6gnSsLTayO5tBLcLIA_RWHN4bNKiqiiO5odEhv-mWPTE4k9t3dQUu1G1CTjWNBeNZs8Ss1OwcNaJcA0AVn6eDwNa4mgwEE0ZeF1Y7isHhtN9unygnqKrAjQZX6_MzCKRATRfXc_ncjfawORe0ksAANCf2Ox6cAijQQJhuhbbyD56xYYkV9EUEuU7id4M5P239HCxVMbateasxvhV8CeJGTTUXd3KBJSxhXpYkKBLXPjErld5VuzdBWyMamX2W
        - kind: next
          row_index: 12
          token: BKsXvEtgb7yB1ZP1Z_5GByuZFunB-jpqPRdQDZUHNqooXmN0_KiySM_rw33BsKCnbVaKmTuez1q9SivZXaWnFaaPnOVN21FWBgZYQQ2-74KyNdAHTbDNtN_ZY4pxCvF1G0aByDQS2rZASGF3uJa3YuAjCF5mwEip8Bo37HGSk2Pwu_IksFN2oWQpOoPaRYFayEuQzNnELVX5t2gL4wFCbGjl9adgE2eIP6HFdP8dWInqvv1hJG1YnPjOjDiRdl8VDpUwVVFh4NDYZvpHk301xqzfu30zIeX7xAfmdcdZ_hN3gaWBm5LOJeXPJ86ky_OySHclP9pHsmbCdaV_GxVe33VhUa8eEHWCPeTRHmua24otlrZ3h6-yVh0i_BCzBUKMpGJmSLOunL-F7ffyHseVoAJkLiOUqVVAf7EOabbZSg5L-NZm3TYpCdtCSsOUnbv0g72bJem5wPWOpG46e5e9-jgmp8BeqhepIeISlHdPUkzZeqQHNVonAAZgmBdGm7qPiyfxBR0TlKg8yVPAwJxLBtSbysVMZL2GH9-pO4L4Ts5rGXjrPYip4Ao1CgPLys16t9LzKzmQP4eLyCB2GEBeb5HGFo5fpou8sun5sosFuyE0CZyUO-OLG2SxOy9wnqQp0-Vrxd_IU4was8DBCgxh93dM4b45AOwvMeRugDtMeAs4ThwdPQQpS2MNjSf4xA47l9PI2_5fAlwIVNbIzjxfEp2YonIXYbljl-dTJnVIVlHlULP9FO7_xzg6nDYV1Hx1UUGN0w-d67VmZqfIYfaA6_I7NIuKUuiCEPablheK_l_QpQlgn__035MAv0E895kWr4CCOv2WRHs22txWoBHoiw1t-d0ZPtVSReSt3wYpXtIk0Fx0X43ie50AtiNN5PoJubdSauzYzpw2hd1LDt2ZTrLb1KGjwK-Uic9DXTLQrZYzfrLE2bg1svraFFf7TaRZ7xhy8USTOY35lXyn6Kpalb6AesGZO1SvcRyBxhuAv3iIXmDsezJaWAxMRCUMi_cxWZKPtIT-NUvvBnzJ_f1VjuoO3M5H6aAefV10-5_UbY6ZWKo2iIW6jen7CQfN4q8In9v6GTUk_pxKgFXF1TN6KfUtE4O5lIP_34CXL83UrHFFzX8bk48JHDa2PZG6U2n0F1H59CPbL5ZWnA5Yf8nIwxkdsWhokore82cu3UXiK3vAjrPDREI_O7xPHcmIx983KGcfaYmrAFn2VmOsxG4-0ZXTIG5mZwUKSjwKuh35BjorDgYjrrkyITvzch6WtvQ_-QDkd1FI5WktgLxfJW8fkA51v-lVNRzX5ljBBXuUiF9_9WooBfkDm7-wA2Am-NtpTZA8aqD2LF1D3e5_U1ef4eJyi2GNk6IShMjPsX6DeGqv5PBBOJvmR0HfargJxYMHz79_0SlgvyXAxAiJ6qnPi5BT8CnnzlhdWtFMo0fczKbfwEZM5DP0quEVtgj5ubYgOeDxms2zhyWpVR--E0Afu-ddIrF9G2YnFjaVSP4koRFYmv-VCGNbG3QqO6hIdnsKwv-5ZVj4fMRVTfKTKAzPCg_xa53n-L3DNWi-10mVx9aTES8GHUTL0EuFot3xmH8YDH0-OYlUf1iREGgC6xdpoQr1YYZ8dW0wZPff8O154yo-QbFEWIgN8e1PmLaiRFJTU2hAFa1jaBtmLqqL14NS_cCuIGvtk6TYbyp5AUudwGo-W64m0wtuzf9NTylEUbQaEaQpmmTjKsZVH8MWxlfMuw
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: BKsXhVeLWQyrQj8BC5l44CReES_2f0lyveyCdwAHFXKSOCKLqP3kZmmo7oC1dRsUgLIIzTslUB9JM7fP2AiPxejGCfnfVJT2c0TVAP5Ixza9EdHtEOfS4wFIsQ8YsUbIhJDmlpYt5fZSWiQIZCZfOZY_WMLllEtlxyjOCHhQFXXL-59rDYzMG5qdwQaVF0dDYOOzg1w6S3IUcdTm6FGsImYfFpF81NcZFC_T6UvKkfvVwmfxu3bcHlvqsnYw-U5TXbPfw1ustIGkBDb2Fe4AIYMWYCAuKPmvlJ5uQmrSpTCBY_oyB3YnQtSJSA67eJrZewQU9rzSGm11zxZF4Uh7g6OPc4UrFh7zV7grxXOsy3zOlF1_loTfxkhIFPNZsiCLCThf9D9DyI_IJw
        - kind: bookmark
          row_index: 6
          token: BKsXTWYObg76wzMVNv5G7bz65FcWfLDB-AK0o_URTKfATbClgfEWCD5xX3GdilTUPQjvMEvHaGs3wY9-K_wanaWMJCjcCWt9T6zpLg9kLro9F5iY11zFqXU4QYPbW_7hdxuecqZtXQrPc913Ss-9J_qCUeSu2ru_mat5QpPplRJ_72-qCBwI-HIKDwGHhP-moe-fM3opc22l3ZjPgdpdTU1mkP8O8oWBH1h-NQkRac6wzKYQ6xGsmTjhwdU-mYz-mnPx_4E8pLaEh7Taus_b27Zmv7tXJGaxSyiWmLWzutyuA1c_H8OajDI5x6GF5B8_J8Pwaoti0bV2IUqJfo-pAz67m-0dqC5Zi52IyjRzszq2zqEKubQKPJ62QpoCElXwOaE1ajnBJ9QjNprbdYOR-GD_9qjW-AA1a40N1MBhJFyxhMw4gyBPSaGVgjmYzf2P651A7JHWNJ7NVXaNTnmyjL7zYhSW4gfo8lEyTE1wf_4zNYuNW_j7gDSb2kMuE-CTJyldUtRXk1hwPUXG3drHQz4WTXBEj0qe8P2xyRTr0jj_Us1bGjD07ECBwUBHvLUh9o-DY8unZUS8B66WWqe8Uuof_mNHiQi6OX4JycnMmgbSqBQcAQhLgh_ztFFGtL0D3bLDGYYSBRG6RzLq0GszU7Aba83k55gMwBm4jwu9errFQ-WDc3VbZpnnl_l6M9MHxh6hbLv0dhWDg_TtemLkx821RuzySSoT
        - kind: next
          row_index: 12
          token: BKsXJhCW-CO-1eBugLKmzPr6HAys1zmijq6WNXHrquPSkXysqJrm1dRbsVO59QUzzHLcDCXGdKwXEJNvNdsR3XfYuTBW8HRL0V5qap8pbABV03bsSE3teFeWhpnVhnT9tRWnjOrxUueW_-AaOzaMI13v1JDtawJk8riIPhoosE2eFKpWpMRfJGttoJzbSvFB8NIdlAgME5oOoStjEvV40SDw6kzWBVbhm4FYqKWnD1Hyf2YSyJrxTo13keRuEKBGBpHCphCWYTHvxDnoE6irD49QZcfG_2eFpQMZxImodnCAK_ye4zeXszcqB2Deue531wzARuy5ii3hIPYTOh3nZV0zHRD62TIX3x877HGmyuYJU9cFvaQ
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: BKsXiocv1bIPn8VQd7phCRTxCDCn3x0n5x1KJgVWIF-fAVxiOjjL_k3ONI9Tb9JEjk6lmfC5s1Hlg-pQ21p2m2arIzNbtVaiE8sFxqpB3NN6OmJBnRgz8GphAWQnzBDrzUQV4E5ZpoJrEdsRJ6I6f0xumSXEcaYrNP8vlmHCpmCnBgzGVjumGVnWFSq1CdIorQPOzJq5_NW61_gYtpmjYv87v8BWhbEsVnVtqIX2B7IkoqhCYOjVlhfTKHqeddHnSxS9Ca49tdvxJo7agfAxyqat8SL77KKWLFOIuMslXJ4KafvcgeWCQ4hgIkzAPb8OahcbFi4zXM-SDEAnKN5WSPIzsAF2sX4SFW5vShgEt6wCNOOC_Q
        - kind: bookmark
          row_index: 6
          token: BKsX5hyyROHFIctOhE7zDHaQYd5NtmLND9THS3g4s5G3OOMiWwwwq142fjXrjWBPauLo1I4W5DSSIKVpsiLPoaLAXUYmhd16c4PGZucU2unxd6893J_b0nacrJGO54ubWsxmkoDXCcU5iUrOGoAcntqX7RYbVC0Qe0A0n1ZuKkwZP7bh-GF64pohPSEEa6Hi6-miDqRHI283jLG1RBP3OECt2wgmU7mfSw1lBs3bRXoVAyY0JUaQmxA3MnaFr3gv3bHCAxX0aYRXBFdx0-HXRFgL5IMmCafkYS804Ph8snYXRkeeUDIvYOgRRG0uWR94ewZoicHIjVa7HwlVSdvlzHHubMswTiDwp8IDnXIRia8PXNx3bLiBRwpgc8gCCGDtY1qGixB3VPm1CE_La-7dXICD2n8u7md1xGXjcNCodsnENTHqbjYODAKZJqEWu1o2MfwvZvNUZqCROvIjQZgCocDQO6On4OfUKOoPoPUTz27f7ELYniVRctOtLs1mIPnvGkH0HQrFFTVBYBpCgC9zTR4hP54mhFFw0QiAAi7d6OYW9p-LZb36XsRMLxA_FnhWcXHiG02zoRLP4TL3RWyypqo4esiKzoG6qS5C76j6VnwQUK9gu7384Yq3Cb2yyIWN9tC7LFMysc530vmTL7FiKg
        - kind: next
          row_index: 12
          token: BKsXdvTHWjkwHUxraVCCWZRsK2_CNKRqbkMLX-l3TqVudy2oZnRV6IRY1OLg4kOHv46ddZiks2DaSXQKSKcpas7wuPcsfY_MjSfKntVFdOpkz8TJW2MG6USeSqX264bHiZ7rzsAxO2ewKFHci5krHiDN8rKvhHkMHsn5Ea7unknhLWpMvHwS3GF_9jOL58ftvQ--e3__TZKLao3H_qJOckS390OWmOOkCanhuHvF-rDAEkhnMcdW0U35UbBTSNeMHqYXISd82EUp0axR1A3x9hvSH7otg6Pb7lRS5R3RuJMz-G9UUb7_3bnfzDKI0EItbGYMoOel155q1qQSojhtDHlX
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: qPxStzPQuedkvFaeWIWH_PCQJKFMW5X8g49pkdRsUaEpffphFYFq00oaNR2xkoFzxes3YHsU_Ww6aXcebrNcIr68hB6QnUEJU-B5P_fy10PkHy
      tokens:
        - kind: next
          row_index: 4
          token: BKsXmu4cxevgKE8zkMwB5lmybMOcDFzOq7ppZCRkbiD57WrWbHa3ThHt7ymzcILRZzjaOgbD-RlFa6pBczB8lj7Cprm2Z-yr7wMS6rsUS0XINJvI9NwCXSQaQn48xb0HJMsYHQQf5pW2UA9pcvmNcW_tJNtv04emfaDKWb_r6ZIVBgyvQf3nsQQJevE-TVJDVj6ryXsZr0tEds_jFaS_UfAy_ElzjC9lULiXDwE1K8rD4vXuJQsog19Jm_q80Fphfg4clVCIVpzEaTEowoM7sNS8csBoitCV7_iug1zdsjDsspteJoda0A
        - kind: bookmark
          row_index: 22
          token: BKsXqyU5U7VH0ZS2_l4lxfCPSVR_PKIw6QXSEA5HtxpatTOQ_Jy0fzAwYbQKQgtb3efxeNfsZH-q-HUqF3AJQeFCK6S8jXeQpy32O6KiZIkH25c7CrdxqzNzV1z0srLSlSGc4DwBerocV0bLaqovwCs-XTFRju5dK7X6mYJFtChuRn-E5f46tEtvwXWBBrgTftoahuwxMvbtEzn9amfJ6TbRlE_PmmfYUmytQqbd6csxnqyerTIPpj6evduyEcyyHvV-_yboQIWLROmmuAfDvOWoDda0bdNciTUj0zczYMHpM3PebYn83VN1umJviYANABLKm6sPSNc_G-Sa0bmS_ccnwK3xNqryaeYfSuoMcMemEg_B58dfjUNRF5LKULJpUTkATPLhI3hLgDlRWalkm7rstzEitUYOBhABUR4IzoRD8LIhP8HMaF0-jIk2AZgm4eNlBQaJGsNXK9IMEO0uxseo0UYkjKn9Pn7xucRn-ctROZj8VWJliWfLGQ
        - kind: next
          row_index: 45
          token: BKsXa2SSHKSk3ZlId8wVH_cRzSKnetMkVh4KMdP1v87bimJOt2ktgNiWthwX_PTgHUhbDje-IdC_qNCesNLR-0IlzGVozsiy3YGu7ZfhSICklUt9jSp3PWyfAlg1q9xSKxkSdil04Hg4Rl7UAVSuVVMtOpm5RpeFtyplRMdQeraln25Q5HVmksIsmdu7Reg4oBIqtWDudVZ4OAZkK5bAawAEnW0FD1LOsd3xy-Fjn2mCz7JdqwrTsOb4JlCtwnxD87Ci9J0e7SGNcPX_P9x-IxXcTCa5sm7wZj0ZG_tQ0hh1h5Od98soBcx3cUSkqF36ur5aI1itEYKCPu4u363Z1Q
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: BKsXAGymO4lEMdvO_EJLtNNZJ60Li96X98Ijobz4edjJY4w8MV5r8XXWMLc0JYh-DcomCvDHZfsrKwv0WiTCXwSGT25OzvLocYLDnVImz7sQmD9xFsx_5W2a01Gzo9cJ2POIgnCT6qefNrqOFigEwnCZfWrCcQmE_oQ4_oVzlr7iS7MAG8kkXehMg5BVA_pUUORtT7_JhvH8gGn3jd53g2_mwHiJlWl5RgeyjWh5B1GiCJXUOYyN9Swse9EeNaE0b_sZ1g3Z7vKU3MQ1FHlYIyGMeK6xwf8
        - kind: bookmark
          row_index: 22
          token: BKsXQIAzsQMtBpzrKRY5B-w312AIzyzE9HYJTID75Kt5UAjMulGs2z8ng1BX95ttYxR3A7ycjG3tvUgCFcJS4qNuD2yVT2v4xuboQcTJPHa-loKXXT5dmQ54Bp1VuETHGt2b0TG4Myqd4FM5hTxhl8Y0rvBfMzh86ogAFyRLuOP2bVmllYZS08_ggMqgi15okQyNai6PYtvnyKsdqWA9UGqaL_suP43SdG4EMzBEuFfuc_dc-_pF9c2q_tcgtxLG1r9FQY9pubSFSBPEtch2TFjlFb5YjFj6C1A0t8jzNCQy8bUCm6wjl55nlOyw82eNigICn-gQ2S9kFJb1RTY84bZxb6s_hh7_upKUrBBgmKIQOhq_c5QLECTwRAkXOsWM__VpCUBpH0YZYanu9k_X5raFJh6-otdhTJF4vR-UPNnmBNPbJd3II50yDY7GLhwXecsFhdlI2oL-f6TmyaPPX29dlDMdGJqNUw6ew2cpGq2lJX2RvDBCH8PbessrQdw0LsxyxmqI1ICj7IadwEMDfL3vg7m_Vj4wCtKdCSKkL00-0IugcQ8wT462OJ06hQlGTyZanWu5fhDxs61t7TurE9nmV72XGt2HnM2qdpdB-pGwvbZ5uY3qn_NUPiiDZaRn
        - kind: next
          row_index: 45
          token: BKsXF8edvUW9xDsitrCs0SoXfr20A-sDDCi5gje6I_bCi2lHJOLzvQJkv0iWLt5WHxCviZ6fucc3ouiRYmxxcNq0MeWUq3piHF8mhxqHsNzAC_-yxDurp6Cm-ptHwtJXsCVD71TQfq8_Kbe-AUIHuatPDumxW9GWuDvx2gQglXCQyDDx3nJ3GN7lPAgUGw-GPH6FXVfpXCjJCgukKkKzfUqGyHb6xh8jEy_8Dn3-lJNaMzRPyiecPjSGNrQMNtQGeTDT5uMJ3rdunrloYU7ekivVTn4OrKF39UlBQaTfPcXqYbebhk8EfoC0dZOmlaa7Bm6lg8AKqNF7mxqeSNGdfxxuvb8
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: BKsX8lYW-NZpB7hcZmxQvNosYDrattSDpRSod-88D8GGhEP2rejnQ82YHZGAC3GW29ZKdqmsQmraR4mx7PhKPRHUf0xfxmfCbQ0jvJrZ9FfCOau1Jz65sAMtdAlNkzy0FmVncmIzqwmOuUmORkVrBTYWtYHsDkpezUJx9SJ4lY3vzH2IoOV_pIEJmJ9ik1OF_Zi-v_2MmXojyw49er26D7JXGSNOctpyCA-2fW-fOc6TDzjvAO4400_8p4EATxkBMwJSx0lAjq-fBW6xZrWfNQHsqz2jcISHJvP9pHmoo4QtwcbUiPH44sg7xoPjEUals3s--vspcE_AeVXiGyTv
        - kind: bookmark
          row_index: 22
          token: BKsXi2awbat3uN54ONHoi4r1hSKTnvv5KauuA0ZyQAd1J2Y3P4VDieBWpqEYCMwU7dkYud0gZhwWb_R1POm2WBtxWpgQlOoDKmfYt-3RzytUKamoNvJ30J0xOxAaJGGViE3dmSY80EQaiEIWG6hNogSA--YWb3KHagmB7aEx24bexFacAguaf3zESzoe9fPrY0CCdJxthbp11rQyS2wzDXdQ4a3Rh-vNHYSk-hAikdQOX6zGbBCrtMqZ0pagTrCXbnNWCrpdM658C0v4IGCAJzFNeF-5Aol3JueGsHGqagBFIBfUBcekZvwr8Md_5v-BEEgRx6r9BRk-ruLUBsCchfOf9sKv28WCJJQvdfD1eCEvl5qrz4fNshio3xLeC55i-6YhRK0lSbXPdNC5A528OM-J-c4yJlqjpEzNOL2grpLvTpB-okh3YcXu9VJfFOS4RrV2-qGxMvXsGkX-FddnsZfjHgGm1tZyLPq3oN2RT_FGCC57qEQJ46it4VLUzcEabuRwFtE6eqxYcEilq9JuIvhV0d5qrCrqprG68SRk0AsRfuBa0Q
        - kind: next
          row_index: 45
          token: BKsXYuDFRWyyn5aBQPzphLa4w6nFOHz7kSROFrSfwCbbT1-02LZXsYMtC2SF48qQq7hrZ9oiY7gRS36eNesAr5ZomaN80pNSlZItY2RmBNza27cpd5fDqmDXHyiyxIW5zRTpw7BSL8JhYu3pZt5NbYRU78jetsYgI1Tp3NOXOGjm_8dyasvZ9atiSwwMjxu6OBYoGIP4FHxA8IWfYjGqrRQ7fAPs5kVwE0udg4wqY5tj2RqePE9j-HFfncPK0U4eq6GiczFY-oZqdB9_BM5O2mZeM8BYwkEyMN8-AsvhyfMspi4_i64qQsJeRkw
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pGWS_YkH-3gj7OcItX0CJy63wmkXMmBmN-dNPrLCj3iDvAY6rKtkgNtyPBZcSKwNwRfobLe3rAA776f1c2L8o-e_cqA96LJz_O4nTmo0dZ9IS7j0Irrag4NAcwY-hVJvGFe7ZAdlPkN0JYna2EFdCEBmLBvjdIWHoH_nPj-jRMWblBJ2t4khi335lQreGfXUt2Zvqh_g-qLTYPydM66V6E0_vwiE6S0v4ahule82VNVe1SxtNhlwifO-nvcp735brTPum3cjuqs4b9Bjjb1HtzpmjVEf-j5YyZDEVhuEJYoV4sp37uIVYneMjglUuaiTLu9z3OjNQeW6YXY9UMV6nqhJcauh7_73fyEmu5-WCTXXatQIqsUOMl8jcrNPwyMyW7Pg2fYTl6BXWuMAeb83VhZh7JXDi546eflDoVvjXYux1eiUtkXgHiI1MLn7OmE4aEN0-hJD_x-9beH5sYPS6MQLGclvYCeykdLGaIrU-CVmEjNHLxhDIEIWstsPpJZ4ZOJbQwPyJsDs0lqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLaN8WxcB-fDGhbjr8eVJZI7Hy171maNS7FJEZWJF4OH9tHcgvQXNj9mDbxLbRmJ3DH9V5pGSfKa3Ax4soo_b9uav9hCdAyucWuC9zFmnlmNZHgev5sdYSUrKSc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: BKsX6Q-Lj-bvYP3Gw8nTDSX_f8k31M0AqNrbq3r_LEDQ79Pr0ydzyPGuRk5LJaRi4IsH3hn08hpPZmJU-bJNCbyfysCRLsra50LFdRXea915oTP4VppxgH4Q1DMkWMImcQi0qzq5AiPyQD2s3ouB0enAkBJAwJ4wg3c-r92wIjEtBDgZFUjHyR4jfNkHdzGfNHeDoTZF1GB0uCQuvKU2JMvuQ_Nv79Lsf6IS-j_xTqowuw
        - kind: bookmark
          row_index: 143
          token: BKsXuRfARfwDHnWMT_uPCFhPPchQ0KJLCJJnjZo6SD_11o7QHnlGMhA-UVN8xpS2fbAvIXW-jD9gay3WwU-22uMq4GAJtk8HZ4CRRUuWK3SUTfxg0Hw1KqLHd0x7sl2KEs0cX3p3aqvqGkioBNjEIoU0DV9Ixz-ezY7mF6LGqVm7DjosCW0Xxg2oZhNHP8P0pttp22KImRzyrcJPaAqBa_2gYwb4j8spqAJ-niwmk1V7dPpZSWckoyIpzIROBPTqJ5OIjntC9r_sBa3fm9bHnT4tv9ICllnA8kZstWTuVPucGektkza50v6UnYd7IeGXfH4SEnrxlZgMJu54a17ASZhd6x8EbxiOcHe9KidLvmG5ZQ1GP7TJfV6Y9gwxXMKn7yNRGiMpq-SrrJaeP3tB
        - kind: next
          row_index: 298
          token: BKsXO1ju_q-_Nb5niPDFQtsLBngz-zvjWxVOniDUMQpYcN3iR1t4XkvQi7h55ZtculZJV2o0Sy4mQLaZ5oCAp7lNOPWTU635fZ_KBmbVLfl8sdyo-BCDZbUA_pYb7PhRcF6hzEHX0c2nldg9fyAe5_-mUpD9zxTQq5nYNZ6bea6497d5ZjFCA0yzX_2tlJhSX69uxtbO_26tCz0x1ASFx2x2Kfpm32vbdRZ2yuL9YzP0907qVw
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXpKJ9TDchTdJ-fXjcAL3deg5TM8PY3H1Mk69Q-DhaGtb-yFTr8eOdI3egGRQSQCBNyei_QGdI6i0Z1hHHmXxlOtqfUId579QnFRcg5jxI2Bymwc9BLzfy4JKOldbD_v3oKCGVye73YsL1MvzE_UgHxJi-qrXEC7lFcvnUhpoDetoVKxJRWr6THF7QV5ChWbJCIzilgt_5JmElHwKAUw9ugvImyLh83p-KKH0lfxg_9pcOCOh8eK05Wlp_CN_fTcY
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BKsXapFnj8BGgZoA4eR0t3P0K3wCJyrB_yne-AbC8_UVyF7Zp89JkjZ4rmWRbOmXqnWVvbKgB0t1dtao8ulf93iq7aZ3Lls891axBGPWJM2FVO3OeVwejFyjFpMig4IkKEhLJ_p6FckXJxk15h4ZpZEZwBC8a8gyrvQyrlTGIyraWPSODUSc2tlRfh_gA0whcA1jxVFqPSpNWLyPO1O0hqeYBkpAE-J7joIIu2zyMdyBuyZW8pgM5WKkRIlRIv15DOB7xEJCcrLaP3W0cELQl-2Lg9UL3xizXP4rVd6oUYKBcsyjnHCdvO8AtNk8Amo5vNXvHYBxFVSVuTxW1UDlXt_tGtg35ySQ-fTN_jjgrS7W2mhX51jbGOtdcBcQ9R1uShqfRx_pH1Xqt-Y-JpQ83mBL9tBfGV7nhRhyLsSR4x9kIXGS7iH96AiB2Y37Awig-YTI0kHyP9slKUMiDwQ6h_ZZpHHPV1Q
        - kind: previous
          row_index: 139
          has_previous: true
          token: BKsX3iLYNSD-bMebzDwg0visnHLW4OmZ5fSW7A-yv2CAINMOVxOVvNVagSY4d2n_85qQy3hO6KZGkFOQeWp3KpejsHKC8xq75jYK_x3iXLJM7-4w-UH1J-VOR1_39UC_vPxEQ0FG7cvCnzeQbZjkkmkUP_BFkPA7NaJ7vTrJeJ9CpCgYGk3MB-IDfeLg_No0Whn2ihQacKpJZEj-vRN6HQ4yMP2WRhMbrAy-1d1ydKot0K_yhp9_rmWLEzPr
        - kind: next
          row_index: 298
          has_previous: true
          token: BKsXG5Qup3u5be-feXuK63HDVWYHk8wo0rPdUf6o637YOYNnJapuE0ppWYDkg0b58lJ_Axb0ZGkyW4a9OtaNb7E8wFl3MG0RXXjO3ZhzoiI9cv7rLQmv3ljJ7TgC5BHwoFLOdGGQZ6nhjtxmOzvZk-x6BOS2Ny8Bv6UzeJYydhJ7ypxYphtWSyYATDwy_7bgBZdziLnPWKOTvQUGtGWSbvGRgIzSUaWp3K7DyMmtYrv81mqtBBNMQMLEglxxnyVJnwIoZUrJSxVnRV0
        - kind: start_time bookmark
          row_index: 308
          has_previous: true
          token: BKsXawkC-eN7NhcbXWPQmUhdfJBuvoG_kGOxTEW_3gKW7upPr78LuvkLcIjMAgCYty8uPY4PtGgzTnxZrBgFlZO-pNcF01R0mZl6hbJyfv2Il7T5PE0XaxB6lAjQqTk2I06C5M51mJC_qRr6dOS69hThW-JWwSjRi5ru1LoiaQTyKFmoCKTOKdUknuCRQ46RQ-4k3QYXAOXdCeMHSD4rbMOAkeqnHDtoPSg3HZ4_evvosU2Y93YD409UyGN_15HqvcwBHyCwktvx5EeB0s1l-h6I_NJ14rhwYmHE_Z04yWvSr8eoewMheLNN5iDRwWIdbtIg2bDGeTx58UGum1OUfvvW_905cgYUc4VTddKEWoE8mzZuSZ5ZWX_IK41t6I1S6d3jzgmYW5hRwOdwfoer-SkVS1YgkDy7Webve28bGjsD8BsXdGVQAHbWphY
        - kind: start_time previous
          row_index: 304
          has_previous: true
          token: BKsX9B4r_O-CEDTE2RNi9m-QAqqCIE4UMYikg_oyhNnpbqgFR3MeqfEcEjzdKDQwl0LUNSnHu_fJDJQdyi7BT3xrkgOPMTy_m4VvimO6CUrNbYibcZB9jsxQvQnp6igc6ti07i6cXiYItbWL2eZpDsdgbUCgCWZA9sECxzFpN-0L2LkARCnw3NiecpgrDUzwsbxcEcD7XoVTsTRAV0kypt6cVcDzQ508kuMNZsMXYYS410GqbA
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXkGheGMDlJAOdlM2pzm3EFdb1NtAJeam63s7FpHkjXerCxQm-Rd5gseKehDHMQXNu5BUOFVK85npZLFCJMT749Avx4wog1f_buAxAy0z62mZMutqB3dxdT0pndMKGqFWME2QGtSwUpLkthmgo8Ytho5yhVhlet4DeJy25WDKk-xXpiv39vq9TWLvbtvu7nURTl_nWO9kW-TBbxaWFFTya-NEhHGlePh6pR07Df4gqVVgaMlx0Bo399m6YciXZeIA38wy1mcvl2FwoWpPu7qk
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BKsXda826JL9VeK20Zfugxh8v1DtvUKq9Zb_D9hLocY0tAIP_G4Ck_I5Q1cN8DR_bt8RdXyqa_X2hYbby_9boHDvixn74Ty4C5EOpWnqOb7fl3rDbIoLhB1oEJO9amZE1hYrLwL9r_eHT4oGaE-hGJOAD80N25ubWuVeLtOMy_XxyVBtvd1HMHRKcsSPne9-AC-X2T0kswDqq6e6j0rtZA8vVmG5hesSjIpIbaLkyZVTU-iAiXQBNi4fXvFoyW3mXSTZzue2sOH-4ZIDinYGUCPzOmJgcjFoeJQBiDDSWt490JutrJDZ3M_A_z1B1BueTn0-PqBpjLXUuLKbis26i9r1hSSxdBMYGQ7RKiAFz0FG-kRdMuOdQIk19bgOxCLaSmA03QXWq18ab_C8WI6V3lRmFx95jfDdoaA
        - kind: previous
          row_index: 139
          has_previous: true
          token: BKsXyrh8hkXXucrkG3LkvtGxuWKhOGWgbYE1aP0hPHDkr77kCIKtRGvSAq8f0J-N_K-UjuDgcTx_J7cYPBCxz_voDlBnuHMgAwWu33lZ9DFkX5Z--8_Z0YlkGzORDRna0R_EwWSLLATJul0KEBFGcUSu0cFMgwlsnjGCv9DyrkHq0qHWQb_wNZFbIUThSbmUiHHJ7aJfEuObaIXzlsq6Xg7T9szvBqYUhb8YdAYLd3Ldqw
        - kind: next
          row_index: 298
          has_previous: true
          token: BKsX0gH7hJdjevOgnam4eqaglsSjJt26Bp1D2yEZb999WgMs9-La9Lpa6Hejc7P-GQJ9VHEj3eaPy9qxOaUTqFr-wL6a2JprJp2gpLGNs7dZxo1lj-bRUla4Pct8QpclY5RhgJO9dxg9UZK14yBXrth3bDOV6TOsICec3WU-rdgguvfZ9O4lXXQF20AKNS8AJTwyqf_bYlpbTvFHzy2HWz1lKNfBp7LDE0heSJTYLEjqgHNqBsIQoxIwjUznGcTSoniJ18ef
        - kind: start_time bookmark
          row_index: 50
          has_previous: true
          token: BKsXpAcC6j01IKRiA8jtZiXZECMhGeP8oNo5jmwVYLdh6LzlqvPeaeERx3sYdwrUJrcqbnZWzk8p4FHZD3kP_XeqmMqHqjtuvDucuWY2O4tA6ErREORwcef2ErwghCNT74VQiS7qEkEnHHqLknJPwybGwh-QVFvFMn2owLMPOgKEuMGgarunQM9nFMVnrTJ4vP1s60BJ8OzpMGS9B3goGWAljtramcWgXr7TWiX5e33ucgiq2u5I7g3K2DW63GbAUEHi7nuvIEj-mwvbf629A4__XplGNUXba9DWVLYqHwnDrPl-hlCDIASFDmN_x2oQpEabttG6GKJKkmfvoh4SZ6Rha4eqQDGxwEnmX7NoS-BaOOcHEi51MqquiNyE5eH_dnA7ebO4eFqEP4b2Z8RF3g
        - kind: start_time previous
          row_index: 46
          has_previous: true
          token: BKsXfa4Te6QmQXcLIz43SNYBVhW_F-SqK5SxWbBFnNRbXyZpLRdM9kvM20iEMjt8I0LcLBotWKcjioMXI621lfyQHEiXbqsBDvwuIabHUoURpYzYz_DUNHNTBxhJlUnObzJC6B345MQFd_J5XUBCzNOraVtK2eRoEAWAOIvhbT9m1_Fbeod9Ldjni84c9qR-6QiJ3tJI5iZ3ZNzhqSxMjZ7aDCLB_Xx9FyWClcpsmpnBM3M
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFA14H3WfNHojG7-my2LGDVj7W3xXKmdcc7TcScwYqAXiZzY-F2aYEwgHv8yCdhI5Jk4rHCg_95Bnpe-VakF_0JwZlc814N_Z5a85ay15n9R5deuwqyk6sSOpQazQygKlN8aIxfRtg6UtjaJxtff32QblTFcHSdXlVAHq5fJr1VICs-3rjm38Uz6hSSvXnN-_XxcXypkSESlZQrR5_gGUU2KvwiVHm6mTxtbRpg27R6_tNL0amApH2oMdQi7sKsmQPQnXpXY4BDYIsWlECU0n30ia6kClK0OII6v02hNyegmtClNo5fIIupxRMSk_KYwL381MVag2ybiekx90j1x-7I597OTCKICEICmQRlSuZdY59yg9u1sI1g3lqkTG0vy5eVnwTxCoid4aTNwFfJ-nGQXjycEaPHgLVlCxLdOoQgwIB2oHKNPCZwi952xzENuFHUZqRHYQTVyaUT0VENgwTx-DR4NDXVrtwIF-G2j5NQYbtUjERGfWxzIn9b7eHCXu0pQj5jLAjnf1F-bwp2OixEqTIwslnDgmbNex6nIfoKTKYmTO_LCMV3BFAMJZhaWLx9X5NdIZomriq2eOrvHeLtdjjR8Hm9mw78yzYc-1SbVvCNS2mGO9oGJ9qyTSeJxvi28z680hqqPFNUI26EsP7TnZ2msH79SKX6bpOqH3oOhzF7ewC3FCwDX9fX4mD5IqqnlrBjMt6d9yAx2IsQBJsbENq42-iWwCgqQamNTcxL1KdKGFmLgigNu4CuO1kSz1mtizfYpVZujq1J1OyjzjEIiirF8ZTjP2-b-8wrbU5t3EgsA7hG--kZNE1CLjVpbGxm6UY2_Vt1hOKWAkYmQul78pack1FiB4o2T02MB2uv3u_RzdZghj0Tawz_2TJwyBBb-MFjj5eJQlHo27oL_4njaYLo0IRwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BKsXTyG_20KYp8qveXYG_y5mO1DN8DgoDHOby8FqGsomNT7KjC7ui1Y5xXf3woAAzk2lkyOYAyDQ5a2HCViLsx3Tgr-6ITUJ1ZTdkxnhZCribqYLoanVd1oUZEbs65tqsFavra-TSxgvoFlpbFpK54iIttoRPz1uzmgy8vUJjf3m0S89UFdRP2Y2Sc3PyPXiSvYaTSt18cV4ADgiYIAbCg
        - kind: bookmark
          row_index: 194
          token: BKsXCQJdxxXnbjNejADYfACgrnmEIXfGvn0PNiNwY5VjbSIiN5O_vSDYP3qGVfH-2RqbetK9Tks8K6mFLznfumy5G81iCZT_vt_InqysDfF6q8IvE9slmwzkW9HTCQrwJSvtcvoe9eW8JnZDZA0W_v77KziirxBqH98s19YPPE92vi5aX6-jioowgsSWYAttWbR_wEHIqh11DZmt3kX2P7iDLJ0sAKIZmEK9Nx0
        - kind: next
          row_index: 405
          token: BKsXhX1oX9n0RdbDkzJ19VCRk6TW5SEbCnErh3OLgS3ODlsAFkuX0hX12k19n8PnO1LhF5nUlUoFlm8SzgrYBpEyBgjVVrVJSjRB8DoypO93eb2uuqPTxz4r2xo__DVWeiqCLQGu_J6JIAhFtEZOXEaLx28cry-q5l2SncB1x5ypOdsZ5ywoTpZ9O0Fgpc5ofYGPtPPE7xLm0_Vm7eWBg-jr1MyF
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsX7brHgs8NfmLjQ-yM-cSCzuRDlBRRTj-lQoQO7nj5zNCH_9II83OjJmkRvZDTa6gLoQyqKlKo4R3IioM7asQpb-XQbZ8pIrTpZAUzhCawqBItLIruWD-Udj9mPfup7e4LWLjWXdRm6jQa_0Ne8v67tg1aGpVsDnErLMQf3taZSSfHi_dJmGMfPFMATvYaI9d2YgKKQxOH3H3GHpVNCAtuXay3Ucob0xpcxoH19A
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BKsXmh8r6MXG8CloMDkM8X3y0TOtSfNau4atdDe6sJrjgdzCl2ABySGWWCHOlF1tZPnW015K2VmmH-BpfuWN6AHyL3zW-jSvPpAHjmawh-_F6IPDjc--ffiWDxjxmp9LkRjyCb4jTNCCssk7jK1Kipxl-MVZC-0wk9pfwH1NKBX0wTG8b8UFM4dV96-R5MzRGrTx8jl6iGksWoREK6KIB7MjbP7Ypxq4S-3yEOefzS3feoibNE0
        - kind: previous
          row_index: 190
          has_previous: true
          token: BKsX1m8syL3uSZuswiEtvMB0bgGbaKSf5BB0ITdB6fFCy1GSHxk7WsKDc0q5030pYi3IQPfv9HMHLWv9TzqIa-hAuU3yMItNCKcPDGPXrD4SAWlcIhNcQCSC8FVNCy3ew_kVMxbksnzxVnlLlONXGTX5jQ1sQ-M_OpF_qY2QP_cSIq88fdwvqpudQy11EgEAW8vDfIvHkrExvJI9G2kR4ePD1fA7a_9vOlNI1ijGCIoLnNSO1Dw
        - kind: next
          row_index: 405
          has_previous: true
          token: BKsXnTyQ_Wep-1WLuwAJLk5E8XvIKCfr1BMGx1UimAW9ua5zS_bE_yarCYsKwv_sy2snghtcOKGmcm1gU7_gKnB0zmp2pYOKVjYWmgWtjrIwXuO8NWhGK864T_B37-W0B-qe6VP8ouQoVljPjV-PrGt_pWe1PfwyaMiFvQSnOQx8cFsM7tOhI0771xCQfZ8cfmMuNwyraWtqHzTgEebpjpfhKUNxuajgUdTnRk7CKpbVYrVMwsoCjTtzpoZicGc
        - kind: start_time bookmark
          row_index: 379
          has_previous: true
          token: BKsXV7dw2ZWdDejuPdgn4kqey1YX5BTZQWQLCemWLxN8-xQnq2bAE1Du6pPWkJTrPyyXVxhdV_sOFRNeLzHPZeqp7qZBytadotUt5-c3eEAfcXvapsRl85qP2vqkNgYwlenmIwCkehQl0Kd_-LeFNGwMHjZQ0-6K8ONhzMpGXFnsGtgqyHHzfehL6-NCAdnvz64hgf3lHe2X2h2q2R8DG5Q
        - kind: start_time previous
          row_index: 375
          has_previous: true
          token: BKsX_wPsTS4JGUG24vu-79Ko3JR8hhToeMZorIHTRltmtaSeAVp-WMvEgvZzR2TXjKI-rJCZaFhNguHA3nWt2Ol5A4LAwo0LR99Jd-dtcZFpVyD4r0-WjNXWFVOfzZ3hbiWy9K2W5BHFNuzwfqeFL7euifqEjs5pNHMIgB00eFRv0_vg-f292xFQQIK1Nl4RtPeLRTM6vaHDw0c2DIUlhmkqgBPYdj0HjUDo
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BKsXsdyTy_qo6UQu5szlyaXq93pMIGzA9cIlP46fjsU1CTt3J6d8i622Uzm9kZjL7xcUemvpbqrDFNZyQZdYQmZkjCg1M_jDEzyKsPCYKs2MYLVES2YHf4fur-Y_tEn7qGh5c8Qoy5LjoACeoEJF_vFUOCquwb8Tpp-JBZ0TqLIZJUZNb33-SQUsYBZNpUttCOz6MgurQP--w00lSODabdjoPLkYcTRWx6yUSo8
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BKsXa89F5ygngBD_AZvagTmvB4etr7GNzVxFVS0BBRvtwHuzGtw8cHjUSxMmZDl7KRdZeXotII1qSuURzQ7qV7ebuEREaa9b49nLHW1u3_jLMIs22O6IXOI9inPd5NxeH2MqrstcDelmT-qRLh3UMJEheDMEtkPQdGrVwo3MXBC_lbKhfRGxsMUlsVLMDEf3l-AsVM2kfrUsUy07JGYM4I7ieUyvF6HkABJSp2uCl4qta_ECj-Z6htd4oOn9UksL
        - kind: previous
          row_index: 190
          has_previous: true
          token: BKsXij8dKneet9GV_EdMvX8hJZa_n0k4eLeRaMm1W0YR89xjGqcqyo-eVOc1xHhz0Z8fTXvcnTF52_ptomOpKEgZhiuVBO-Dg5OIJj1IwN35Ry0oPDmOa5l0Nd7s-5wSuxm4hLkXm8zlrj_ndvGpaiLvzEAua5qjT-8RjKJM8OFiyPXLmNIUaVOTB-My8UTDm0FUPTossfrXNrvQ68_7evIaFhgpGQM
        - kind: next
          row_index: 405
          has_previous: true
          token: BKsXsIu3omo5mW6q7TZGSvSO5Eb54i1iRaCV3aDZSaayGnN9d3MviSnfvyEFZI19sJOIPvWLMc2XsppasY2eJ025vsjx1sGwAs1GMK8zGpTWEg-QpWl5p4NNgRydvK8K_2iIWX7RqSULIwIt5mB6lYMPQLcXUeps5UR3Rq_OtjVq5j3Iy6cRB7_5PPIo4J3rYngPe9S5k_rBb-uNw0gDYl9zE62VL6j9cg
        - kind: start_time bookmark
          row_index: 107
          has_previous: true
          token: BKsXOgcxqTIWeSagLka70EHuDH5jM6XyNj18TW76bu4Gv2btZ1xO77Q8PCaXRwvDv9qRHwsgjOtSHUbLcwbQHegMZq5rPDe9P3AFecJvX04aJ61lIPb0oNEPwsmSLM-wTc54fM6iNnYBr9PzsIuZ2pVL8zShlDhlrwY5QpNtuSGukvgg5htQ07ei9dvE5ebR6-udM1pkrmm47reG5IDlv94
        - kind: start_time previous
          row_index: 103
          has_previous: true
          token: BKsX6T9Y6l5uvyLd02WMddUJ3zvTue_D0TGnMtYdWAIJsHHM5wZi-1PAy8XdhxHD1QzrIP6EwIHJK9mVfvFksMxDe7IEY_AyBjDHaCBpxhnkfTmE80EAqRpHfB4mh9CHvdzsNWeAdgbiPq0p6MnoubQciOSO8u9h94rGNIcYp2mXI0tUHK43HWUMR1xNI-D7vnzjKECHWlRO0IqkBGw7zpN6CxXN8ih9
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BKsXHfheONsweGJXofDLHhltTSMA6JYBtxUNCpnm5_iz9YUmuVDWEpFo-ZDo61NXXfPj-vTsQL-pUq_HlY7NHt6T576O6oCFxR5VW03nTRnRJw
        - kind: bookmark
          row_index: 600
          token: BKsXh4weCNSJOe1gJ7O-QlLZgCXSZAvN5hTDX3P_k4cgKb7CL8PFIpFPgsgrK0_17SamFq7LYezFBXsh2l_JtKtLa9mXfFv7iHeLhUWnz2EpWJfZfcDfzJWrQZ4kzeqOyzHpER-9JhpVYY83N4TTh_uXvmMqZRcgD-PDYHtIkJXm_LXTMogXdLlT8IphBGbi62oGtyPWKAIcsfgUuNp9pN5OJbj3XNRSylSUsBTAbCYT2TWLvwtwjBI2oZJQ1NwEBI6verNfS8ujRgFlvsNRXbxx_nTWtI2gbnZ3bvMzrkPYP7xlI6e1Wg5nDwHnW7EVnqdtug4mKFQ06hCn
        - kind: next
          row_index: 1250
          token: BKsX1INDz_uDFkEf8QcguFkZl0HOzf5HmRmsZuRO_W_yEOqzwfbM7eK6xUaoEg9k2jrpb66biluU2xT1ERXgfk1Amd-Cni03K5wY5esCeLAQSwrQtPdm1Z_jRvY9AXpndP0lyQEs9If6960NQ6G4ZXbUJ1QO03v_L_jjxD4JVec8rUcpM1utKCo3DnpoteS3D0Rezb6xReN4LJYylAGf1ix_eTvIMZXoUiQg
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: BKsXMWGD_VTq1oys8OrnS4XlT4wvZyjUlIbW4oW9kba_zeSNpPmrmT62jAVQQBvkn2Uk-j06EI1rrnRiOZSDdRGC3NCFzPfc_sWlIhHUvq9a4EkLMHsg1aurIHuUq-U
        - kind: bookmark
          row_index: 600
          token: BKsXir1uBr2IVkonKNEobctB3z-wRnKw0M94pwDzlipCMunNVWA79jA276HQTU1eUm9fJwhmKjWUG4Q3M0Mok9QVgPfQZdJ4K1NUejwAMs_3_20Xdr1IaqbbRMHvOhUqdEWRJnU5efnoTl2P6toRtgBIy8Bz810iEa7ndvEn779mdB34utIrOEjun4OeiYBf5j6KAJGRcgTOCTvojKnGRWMOjQYmpe-VHroBhmWTxf-wNPE7ZtUZ4LotXaLGOvO3sROt90IljIFaUsw3vdm1LRWyq-pmdGecASdiQbcRYr8Kln8PgNJ82sg
        - kind: next
          row_index: 1250
          token: BKsX1cBsIoyLSokK5r1i4T36Nk5PQIyAmdlBDnhN_kN5-O3uC7fVjAOXkvS1dZJ9o1wzPkCfZhI1y9yUAFL5EAhfZzyn4TGWvYOC1CDwsPgADNwI21-mO6O3JeS8YSZs7WNQ0jmHXkdAzjZCHv_n1xTq6DYdr67xYZ0yHw0vk11NYNO09HnsBLlQXoGtPPS-XFxpmQW3wwU
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BKsXVZweWfU1Nv5NRQsGTv-LmuH-izAgslHwdowgD09QMrUyhG23D6-vzgYPr01crvFosp0EuiL6SUA92RsFdzFl4gHK1pNLHgG7r88NG80pXY_Xg9fTJwsk37g1g-U
        - kind: bookmark
          row_index: 600
          token: BKsXre-Xmpp6tDdB7jGqJ1bstOFozWcrSwS6HXoBSzcPnQ1Pt1kuj_01Tk9lh_ztiRz9_3BLPGoT_O7EZpbEaeUyW8OXN_XVAj08gS6qy_ZUeaJSZE9AhQMIn4I8Ib_eQFYrClYrqpEiefKlwpukr2ux2VhTBHFYpCU1XFXAT_1I6jaj-9PC4bWfJIgXIPRwdlK2l3WKF1cMgd_9Gh2iZJKaWsqiNSYUtTlKtk3gPsMacT7ZzFW8PRWBWeHAsnY1q-VXqilKGR1dUWGNlO1S5zU2J4N7fruttIf0XKofmLsvkTSiiF8
        - kind: next
          row_index: 1250
          token: BKsXxYjfV9jOO9_FfxGvnCZftnmMoRyjSrGwWTn1wxF4D-KK4FoGaAd4K4e6PPkNRM8cXCdvidKZ4V_NYQWJ85P7WNGrXVoKObc2tjJllJOfEcs0ZzSIQ3pMY3w8OnHAWeuDJMyoU_C4UPPubdSUUlpc7P1rilc2j49sQDwpdIoPq9u1xprGbQ1Qtp7r35EJw49ROqa9X8U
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
          "started_at": "2027-01-09T10:33:51Z",
          "page_token": "BKsXib2hYUb4zSAkS9omF5t4wEWZMg3ASCnRyzPgOvPhR_6y0MN7wI6DVsarKzqkNsXEJyFGtr_RzrLSJ9pALKk41RhXYAwOFuPtrwP-w3auvZQXtWiD0nVJMeBtT3mpbGRYYW-1pTqLDpp2xzbmwzheZXyVZPf4-rwLMB8g4JkjveWp4KH_N_YO7sV_2fJIz4KvGoXTouQ5Df0yxoJIqZxqID9uI78x_BIYIxOIJF-eR1P828a6g2NRDfkPg_TNit9_TR0TynE",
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
              "server": "http://127.0.0.1:40831",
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
          "started_at": "2027-01-09T10:33:51Z",
          "page_token": "BKsXSDG390Yv4_y181ikM4rySxZNnNDsT31PihbUpf0iknCDYe8nx5oGq3aFUZIMQBJ3Snhk2WbXeBp63PRG0HKrBWV-v7Mt9dA14dHP6aWwGjJa7ftv9s2UZfMr1-Ib0ceswpVJXlGvTEgaeNHZVQ15GZrOeItQg6QVHy8dUxmvJHUj5VT4KXhApXoZ5UzgBDNThKNMofWFpynUOQFqcRf25EX2oySbQBAM1BWOwdz9ihQICkpaIfozNEPdeWXDTOiRkOE4yQzaNeRVVvFyr07VO9JuRw",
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
              "server": "http://127.0.0.1:44199",
              "auth_mode": "none",
              "user_id": "127.0.0.1",
              "local_account": "root@vm"
            }
          ],
          "escapes_inner_formulas": true
        }
      sha256: de23e150512a0a30928f6e615b744b24ef1295e08265a11c544ebd950b66c0ef
